//! Drives the tombstone purge of [`dorado_core::purge`], and drops the tombstones that it frees.

use std::{ops::ControlFlow, sync::Arc};

use dorado_core::{
    Contact, Direction, KeyInterval, SlotSet, purge::PurgeCounters, region::Role,
    row::RegionSummary, survey::Reports,
};
use dorado_net::TrafficClass;

use super::{Maintenance, task::RangeTask};
use crate::{
    quorum::rank_slots,
    rpc::{
        Encoded, Operation,
        messages::{FindArchives, Message, PeerRequest, ReadArchives, Refusal},
    },
};

/// A purge starts once one in this many entries is a tombstone.
const ENTRIES_PER_TOMBSTONE: u64 = 4;

impl Maintenance {
    /// Returns the counters after the purge's next step, if one is due. Every holder must be synced.
    ///
    /// `requested_floor` starts a purge even without tombstones, because a merge needs equal
    /// counters.
    pub(super) fn plan_purge(
        &self,
        task: &RangeTask,
        reports: &Reports,
        summary: &RegionSummary,
        requested_floor: u64,
    ) -> Option<PurgeCounters> {
        let descriptor = &task.route.descriptor;
        let counters = descriptor.counters;
        let is_epoch_mature = self.runtime.now() >= task.start_time + self.timing.mature_epoch_age;
        let is_settling = counters.purged < counters.sealed;
        // While a loss is open, only a tombstone can tell a deleted key from a lost one.
        if descriptor.has_open_loss || !(is_epoch_mature || is_settling) {
            return None;
        }
        let is_committing = task.state.lock().slow_writes.is_committing(self.runtime.now());
        if counters.sealed < counters.floor && is_committing {
            return None;
        }
        let has_many_tombstones =
            summary.tombstone_count * ENTRIES_PER_TOMBSTONE >= summary.entry_count.max(1);
        let tombstone_counter = (counters.is_idle() && has_many_tombstones)
            .then(|| self.find_highest_tombstone_counter(task));
        let settled_counter = reports
            .0
            .iter()
            .flatten()
            .map(|report| report.synced_mark.map_or(0, |mark| mark.settled_counter))
            .min()?;
        let next = counters
            .advance_step(requested_floor.max(tombstone_counter.unwrap_or(0)), settled_counter);
        if is_settling && next.is_none() {
            task.divergence.notify_one();
        }
        next
    }

    fn find_highest_tombstone_counter(&self, task: &RangeTask) -> u64 {
        let mut highest_counter = 0;
        let visited = self.regions.scan_rows(&task.range.rectangle, Direction::Forward, |row| {
            let tombstone = row.entry.filter(|entry| entry.is_tombstone);
            highest_counter =
                highest_counter.max(tombstone.map_or(0, |entry| entry.version.counter));
            ControlFlow::Continue(())
        });
        visited.map_or(0, |_| highest_counter)
    }

    /// Copies the archive of the purged tombstones from one of `sources`, so that it lasts as long as the range.
    /// Returns false if none has answered.
    pub(super) async fn copy_purge_archive(
        self: &Arc<Self>,
        task: &RangeTask,
        sources: SlotSet,
    ) -> Result<bool, Refusal> {
        let descriptor = &task.route.descriptor;
        if descriptor.get_generation() == 0 || descriptor.has_open_loss {
            return Ok(true);
        }
        for index in rank_slots(&self.ring, descriptor, SlotSet::EMPTY, |_| ()) {
            if sources.contains(index)
                && self.copy_archive_pages(task, descriptor.slots[index].contact).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn copy_archive_pages(&self, task: &RangeTask, source: Contact) -> Result<bool, Refusal> {
        let (interval, generation) =
            (&task.range.rectangle.interval, task.route.descriptor.get_generation());
        // The archives of earlier generations may be as large as the range. A full source refuses this request.
        let request = FindArchives { interval: interval.clone(), descriptors: Vec::new() };
        if let Some((states, _)) = self.call_source(task, source, request).await
            && states.iter().all(|state| state.archive.generation != generation)
        {
            return Ok(true);
        }
        let mut next_key = Some(interval.start.clone());
        while let Some(start) = next_key {
            let interval = KeyInterval { start, end: interval.end.clone() };
            let request = ReadArchives { interval, has_data: false };
            let Some((pages, end)) = self.call_source(task, source, request).await else {
                return Ok(false);
            };
            self.regions.copy_purged_tombstones(&task.range, pages)?;
            next_key = end;
        }
        Ok(true)
    }

    async fn call_source<M: Message + Into<PeerRequest> + 'static>(
        &self,
        task: &RangeTask,
        source: Contact,
        request: M,
    ) -> Option<M::Response> {
        let (ring, descriptor) = (&self.ring, &task.route.descriptor);
        let timeout = ring.extend_timeout(self.timing.sync_timeout, descriptor, SlotSet::ALL);
        let operation = Operation::new(&ring.rpc, TrafficClass::Foreground, timeout);
        let request = Encoded::for_peer(request);
        operation
            .run(ring.call_peer(source, &request, TrafficClass::Foreground, None))
            .await
            .ok()?
            .ok()
    }

    /// Deletes the rows of purged tombstones. No answer at this epoch shows them.
    pub(super) fn drop_purged_tombstones(&self, task: &RangeTask) -> Result<(), Refusal> {
        let counters = task.route.descriptor.counters;
        let summary = self.regions.get_summary(&task.range, Role::Synced)?;
        if counters.purged == 0 || summary.tombstone_count == 0 {
            return Ok(());
        }
        let is_purged = |entry| counters.is_purged(&entry);
        self.regions
            .edit_matching_rows(&task.range, is_purged, |row| row.purge_tombstone(&counters))
    }
}
