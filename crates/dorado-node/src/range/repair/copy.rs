//! Copies fragments from the earlier holders of a slot, which is much cheaper than a rebuild.

use std::sync::Arc;

use dorado_core::{Entry, Key, SlotSet};
use dorado_net::TrafficClass;

use super::{Deficit, RepairJob, collect_fragments};
use crate::{
    client::{FragmentSet, Source},
    peer::Peer,
    rpc::{Operation, messages::Refusal},
};

impl Peer {
    pub(super) async fn copy_from_earlier_holders(
        self: &Arc<Self>,
        job: &RepairJob<'_>,
        deficit: Deficit,
    ) -> Result<(), Refusal> {
        let mut sources = self.list_sources(&job.task.route.descriptor, SlotSet::EMPTY);
        sources.retain(|(contact, index)| {
            *index == job.slot_index
                && contact.id != self.get_id()
                && !self.is_suspected(contact.id)
        });
        if sources.is_empty() {
            return Ok(());
        }
        let class = match (deficit.silent | deficit.lacking).len() {
            0 => TrafficClass::Rebalance,
            other_count => self.classify_repair(other_count + 1),
        };
        self.run_pass(job, class, |_| true, |rows| self.copy_rows(job, rows, &sources, class)).await
    }

    async fn copy_rows(
        self: &Arc<Self>,
        job: &RepairJob<'_>,
        rows: Vec<(Key, Entry)>,
        sources: &[Source],
        class: TrafficClass,
    ) -> Result<(), Refusal> {
        let mut sets: Vec<_> =
            rows.into_iter().map(|(key, entry)| FragmentSet::for_entry(key, &entry)).collect();
        let count_lacking =
            |set: &FragmentSet| usize::from(set.fragments[job.slot_index].is_none());
        let operation = Operation::for_maintenance(self, class);
        self.fetch_fragments(&mut sets, sources, count_lacking, &operation).await;
        self.store_repaired(job.task, collect_fragments(&sets, job.slot_index)).await
    }
}
