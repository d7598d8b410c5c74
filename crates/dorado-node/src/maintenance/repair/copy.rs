//! Copies fragments from the earlier holders of a slot, which is much cheaper than a rebuild.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use dorado_core::{Entry, Key, repair_plan::ValuePart};
use dorado_net::TrafficClass;

use super::{RepairJob, collect_fragments};
use crate::{
    maintenance::Maintenance,
    quorum::{FragmentSet, Source, fetch_fragments, list_sources},
    rpc::{Operation, messages::Refusal},
};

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
        fetch_fragments(&self.ring, &mut sets, &sources, count_lacking, &operation).await;
        let fragments = collect_fragments(&sets, job.slot_index);
        if fragments.0.is_empty() && self.runtime.now() >= start + self.timing.failure_timeout {
            is_abandoned.store(true, Ordering::Relaxed);
        }
        self.store_repaired(job.task, fragments).await
    }
}
