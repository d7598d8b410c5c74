//! Rebuilds a large value's only missing fragment from shares, which the Clay code allows.

use super::RepairJob;
use std::sync::Arc;

use dorado_core::{
    Entry, Key, erasure::Decoder, packing::Rows, quorum::SLOT_COUNT,
    repair_policy::get_share_repair_risk,
};
use dorado_net::TrafficClass;
use futures::future::try_join_all;

use crate::{
    maintenance::Maintenance,
    rpc::{
        Encoded, Operation,
        messages::{FetchShares, Refusal},
    },
};

impl Maintenance {
    /// Rebuilds large values' fragments from a quarter of each of the 13 others. Returns the rows
    /// for which a share was missing or wrong.
    pub(super) async fn rebuild_from_shares(
        self: &Arc<Self>,
        job: &RepairJob<'_>,
        mut rows: Vec<(Key, Entry)>,
    ) -> Result<Vec<(Key, Entry)>, Refusal> {
        if rows.is_empty() {
            return Ok(rows);
        }
        let risk = get_share_repair_risk(self.ring.rpc.get_health().is_storm(self.runtime.now()));
        let operation = Operation::for_maintenance(&self.ring.rpc, TrafficClass::Repair(risk));
        let writes: Rows<_> =
            rows.iter().map(|(key, entry)| (key.clone(), entry.version.write_id)).collect();
        let fetch_shares = async |index: usize| {
            if index == job.slot_index {
                return Ok(Vec::new());
            }
            let request = FetchShares {
                writes: writes.clone(),
                helper_index: index as u8,
                lost_index: job.slot_index as u8,
            };
            let contact = job.task.route.descriptor.slots[index].contact;
            self.ring
                .call_peer(
                    contact,
                    &Encoded::for_peer(request),
                    operation.class,
                    Some(operation.progress.clone()),
                )
                .await
        };
        let Ok(Ok(shares)) = operation.run(try_join_all((0..SLOT_COUNT).map(fetch_shares))).await
        else {
            return Ok(rows);
        };
        let mut decoder = Decoder::default();
        let mut repaired = Vec::new();
        let mut row_index = 0;
        rows.retain(|(key, entry)| {
            let shares = std::array::from_fn(|index| {
                shares[index].get(row_index).map_or(&[][..], |share| share)
            });
            row_index += 1;
            let fragment =
                decoder.rebuild_fragment(job.slot_index, &shares, entry.get_fragment_length());
            fragment
                .map(|data| repaired.push((key.clone(), (entry.version.write_id, data.into()))))
                .is_none()
        });
        self.store_repaired(job.task, Rows(repaired)).await?;
        Ok(rows)
    }
}
