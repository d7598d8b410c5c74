//! Sync: a new or restarted holder copies from 9 sources every entry that it lacks.
//!
//! The sources answer at the epoch that names this holder, so they are fenced, and no write can
//! still be acknowledged at an earlier one. Each earlier acknowledged write is on 9 holders, so it
//! is among any 6 sources that have not lost it. Restored holders send nothing, and may be 3 of the 9.
//!
//! A holder that may not stand in, such as a promoted spare, ends with exactly the sources' entries. Its
//! own only save their transfer.

use std::{ops::ControlFlow, sync::Arc};

use dorado_core::{
    Direction, Entry, Key, KeyInterval, SlotSet,
    page::{PAGE_BYTES, PageQuery},
    quorum::SLOT_COUNT,
    read_quorum::PagePurpose,
    region::{Region, Role, SyncedMark},
    row::RowState,
};
use dorado_net::TrafficClass;

use super::{Maintenance, task::RangeTask};
use crate::{
    quorum::{PageOptions, QuorumAnswers, collect_answers, rank_slots},
    rpc::{Operation, messages::Refusal},
};

/// With fewer entries, the digests of all holders fit in a few packets.
const MIN_PREFETCHED_ENTRY_COUNT: u64 = 1024;

impl Maintenance {
    /// Completes once this holder is synced. A restarted peer first has to enter its slot again,
    /// which starts another task.
    pub(super) async fn sync_range(self: &Arc<Self>, task: &RangeTask, slot_index: usize) {
        let slot = &task.route.descriptor.slots[slot_index];
        if slot.incarnation != self.ring.incarnation {
            return std::future::pending().await;
        }
        if task.initial_role == Role::Synced {
            return;
        }
        let mark = SyncedMark::new(&task.route.descriptor, slot_index);
        let mut delay = self.timing.max_retry_delay;
        while let Err(refusal) = self.copy_entries(task, mark).await {
            // Each attempt transfers a page, which a full store cannot take.
            delay = match refusal {
                Refusal::Full => (delay * 2).min(self.timing.max_full_sync_delay),
                _ => self.timing.max_retry_delay,
            };
            self.sleep_with_jitter(delay).await;
        }
        tracing::debug!(range = ?task.range, "synced");
    }

    async fn copy_entries(
        self: &Arc<Self>,
        task: &RangeTask,
        mark: SyncedMark,
    ) -> Result<(), Refusal> {
        // A generation starts empty, so its first holders have nothing to copy. That does not hold
        // for a process that has already left the range, and has forgotten its votes with it.
        let is_empty = task.route.descriptor.starts_empty()
            && self.regions.get_highest_removed_epoch() < task.range.epoch;
        // An empty range takes no permit: the lost ranges beside it may hold them all.
        let _permit = if is_empty { None } else { Some(self.sync_permits.acquire().await) };
        let keeps_entries = task.initial_role >= Role::StandIn;
        match (keeps_entries, is_empty) {
            (true, _) => {}
            (false, true) => self.discard_entries(task)?,
            (false, false) => self.edit_synced_state(task, |region| region.synced_mark = None)?,
        }
        let mut remainder = (!is_empty).then(|| task.range.rectangle.interval.clone());
        let mut should_prefetch = self.is_prefetch_useful(task);
        while let Some(interval) = remainder {
            let query = self.create_entry_query(task, interval);
            let copy_page = async |purpose, timeout| {
                let operation = Operation::new(&self.ring.rpc, TrafficClass::Foreground, timeout);
                let answers = self.compare_entries(task, &query, purpose, &operation).await;
                let QuorumAnswers { answers, quorum, .. } = answers.ok_or(Refusal::NotSynced)?;
                let merged = answers.merge_pages(quorum, &query.interval, query.direction);
                let coverage = merged.coverage.clone();
                let entries = merged.map(|row| (row.key.clone(), *row.entry)).collect();
                self.apply_page(task, &coverage, entries, keeps_entries).map(|()| coverage)
            };
            should_prefetch = should_prefetch
                && copy_page(PagePurpose::Prefetch, self.timing.optional_call_timeout)
                    .await
                    .is_ok();
            let coverage = copy_page(PagePurpose::Sync, self.timing.sync_timeout).await?;
            remainder = query.interval.get_remainder(&coverage, query.direction);
        }
        self.edit_synced_state(task, |region| region.finish_sync(mark))
    }

    /// Returns true if the round trip of a prefetch is worth the digests that it saves: each holder
    /// sends those of a whole page if one entry differs. A range with a second failure has no time for it.
    fn is_prefetch_useful(&self, task: &RangeTask) -> bool {
        let descriptor = &task.route.descriptor;
        let summary = self.regions.get_summary(&task.range, Role::Unsynced);
        summary.is_ok_and(|summary| summary.entry_count >= MIN_PREFETCHED_ENTRY_COUNT)
            && descriptor.slots.iter().filter(|slot| !slot.is_recorded_synced()).count() == 1
            && self.ring.get_suspected_slots(descriptor).is_empty()
    }

    /// Commits those of the quorum's `entries` for `coverage` that this holder lacks. Without
    /// `keeps_entries` it first discards its others: the holders may have removed the fragments of an
    /// entry that only this disk has, or purged the tombstone that superseded it.
    fn apply_page(
        &self,
        task: &RangeTask,
        coverage: &KeyInterval,
        entries: Vec<(Key, Entry)>,
        keeps_entries: bool,
    ) -> Result<(), Refusal> {
        let mut entries = entries.into_iter().peekable();
        let mut lacking_entries = Vec::new();
        let mut other_rows = Vec::new();
        let rectangle = task.range.rectangle.with_interval(coverage.clone());
        self.regions.scan_rows(&rectangle, Direction::Forward, |row| {
            let mut is_equal = false;
            while let Some((key, entry)) = entries.next_if(|(key, _)| key[..] <= *row.key) {
                is_equal = key[..] == *row.key && row.entry == Some(entry);
                lacking_entries.extend((!is_equal).then_some((key, entry)));
            }
            if !keeps_entries && !is_equal && row.entry.is_some() {
                other_rows.push((Key::from(row.key), ()));
            }
            ControlFlow::Continue(())
        })?;
        lacking_entries.extend(entries);
        for rows in other_rows.chunks(self.config.page_entry_limit as usize) {
            self.regions.edit_rows(
                &task.range,
                Role::Unsynced,
                rows,
                &|transaction, key, ()| transaction.edit_row(key).map(RowState::discard_entries),
            )?;
        }
        self.regions.commit_entries(&task.range, Role::Unsynced, lacking_entries).map(drop)
    }

    /// Forgets the synced mark and the entries of an earlier stay in this range.
    pub(super) fn discard_entries(&self, task: &RangeTask) -> Result<(), Refusal> {
        self.edit_synced_state(task, |region| region.synced_mark = None)?;
        self.regions.edit_matching_rows(&task.range, |_| true, RowState::discard_entries)
    }

    /// The log is ordered, so a mark is never durable before the entries that were copied first.
    fn edit_synced_state(
        &self,
        task: &RangeTask,
        edit: impl FnOnce(&mut Region),
    ) -> Result<(), Refusal> {
        let outcome = self.regions.edit_region(&task.range, Role::Unsynced, |transaction| {
            edit(&mut transaction.region);
            Ok(())
        });
        outcome.map(drop)
    }

    /// Returns the answers to `query` that `purpose` needs. They have only the entries that
    /// differ from this holder's.
    pub(super) async fn compare_entries(
        &self,
        task: &RangeTask,
        query: &PageQuery,
        purpose: PagePurpose,
        operation: &Operation,
    ) -> Option<QuorumAnswers> {
        let is_prefetch = purpose == PagePurpose::Prefetch;
        let unlikely =
            SlotSet::from_predicate(|index| is_prefetch && Some(index) == task.slot_index);
        let options = PageOptions {
            spare_count: if is_prefetch { 0 } else { SLOT_COUNT },
            ranked_slots: rank_slots(&self.ring, &task.route.descriptor, unlikely, |_| ()),
            listed_page: Some(self.holder.list_own_page(&task.range, query).ok()?),
            client: None,
        };
        let answers = collect_answers(&self.ring, &task.route, query, purpose, options, operation);
        operation.run(answers).await.ok()?.ok()
    }

    /// Returns the query for the first page of the range's entries in `interval`.
    pub(super) fn create_entry_query(&self, task: &RangeTask, interval: KeyInterval) -> PageQuery {
        PageQuery {
            interval,
            hashes: task.range.rectangle.hashes,
            direction: Direction::Forward,
            entry_limit: self.config.page_entry_limit,
            value_limit: u32::MAX,
            byte_limit: PAGE_BYTES,
            reads_values: false,
        }
    }
}
