//! Copies fragments from the earlier holders of a slot, which is much cheaper than a rebuild.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use dorado_core::{
    Entry, Key, quorum::DATA_FRAGMENT_COUNT, repair_plan::ValuePart, survey::FillState,
};
use dorado_net::TrafficClass;
use futures::future::{Either, select};

use super::{RepairJob, collect_fragments};
use crate::{
    maintenance::Maintenance,
    quorum::{FragmentSet, Source, fetch_fragments, list_sources},
    rpc::{Operation, messages::Refusal},
};

/// Below this rate of one batch, a copy takes longer than a rebuild from idle peers on any home link.
const MIN_COPY_BYTES_PER_SECOND: u64 = 16_000;

impl Maintenance {
    pub(super) async fn copy_from_earlier_holders(
        self: &Arc<Self>,
        job: &RepairJob<'_>,
        missing_count: usize,
    ) -> Result<(), Refusal> {
        let mut sources = list_sources(&job.task.route.descriptor, Vec::new(), Vec::new());
        sources.retain(|Source { holder, fragment_index, .. }| {
            *fragment_index == job.slot_index
                && holder.id != self.ring.get_id()
                && !self.ring.is_suspected(holder.id)
        });
        if sources.is_empty() {
            return Ok(());
        }
        let class = match missing_count {
            0 => TrafficClass::Rebalance,
            _ => self.classify_repair(missing_count),
        };
        let is_abandoned = AtomicBool::new(false);
        let copy_batch = |rows| self.copy_rows(job, rows, &sources, class, &is_abandoned);
        self.run_pass(job, class, ValuePart::ALL, copy_batch).await
    }

    /// Sets `is_abandoned` if it has waited for `sources` in vain. Every further batch would wait as
    /// long, so those are left to the rebuild.
    async fn copy_rows(
        self: &Arc<Self>,
        job: &RepairJob<'_>,
        rows: Vec<(Key, Entry)>,
        sources: &[Source],
        class: TrafficClass,
        is_abandoned: &AtomicBool,
    ) -> Result<(), Refusal> {
        let mut sources = sources.to_vec();
        sources.retain(|source| !self.ring.is_suspected(source.holder.id));
        if sources.is_empty() || is_abandoned.load(Ordering::Relaxed) {
            return Ok(());
        }
        let start = self.runtime.now();
        let mut sets: Vec<_> =
            rows.into_iter().map(|(key, entry)| FragmentSet::for_entry(key, &entry)).collect();
        let count_lacking =
            |set: &FragmentSet| usize::from(set.fragments[job.slot_index].is_none());
        let operation = Operation::for_maintenance(&self.ring.rpc, class);
        let byte_count = sets.iter().map(|set| set.length as u64).sum();
        let is_slow = {
            let fetch = fetch_fragments(&self.ring, &mut sets, &sources, count_lacking, &operation);
            let rebuild = Box::pin(self.wait_until_rebuild_is_faster(job, byte_count));
            matches!(select(pin!(fetch), rebuild).await, Either::Right(_))
        };
        let fragments = collect_fragments(&sets, job.slot_index);
        let is_late = self.runtime.now() >= start + self.timing.failure_timeout;
        if is_slow || fragments.0.is_empty() && is_late {
            is_abandoned.store(true, Ordering::Relaxed);
        }
        self.store_repaired(job.task, fragments).await
    }

    /// Completes once a copy of `byte_count` is overdue, while the holders that a rebuild reads from are
    /// idle. In a busy network a rebuild would only multiply the traffic.
    async fn wait_until_rebuild_is_faster(self: &Arc<Self>, job: &RepairJob<'_>, byte_count: u64) {
        let duration = Duration::from_secs(byte_count / MIN_COPY_BYTES_PER_SECOND);
        loop {
            let timeout = duration.max(self.timing.min_copy_timeout);
            self.runtime.sleep(self.ring.rpc.extend_for_lag(timeout)).await;
            let idle_slots = self.survey_holders(job.task).await.select_slots(|report| {
                report.fill_state == FillState::Complete && report.load.has_idle_uplink()
            });
            if (idle_slots - job.get_own_slot()).len() > DATA_FRAGMENT_COUNT {
                return;
            }
        }
    }
}
