//! Sync: a new or restarted holder copies from 9 sources every entry that it lacks.
//!
//! The sources answer at the epoch that names this holder, so they are fenced, and no write can
//! still be acknowledged at an earlier one. Each earlier acknowledged write is on 9 holders, so it
//! is among any 6 sources that have not lost it. Restored holders, which send nothing, and the
//! predecessors of new holders may be 3 of the 9.
//!
//! A holder keeps its mark and each of its entries until it has their replacement. If Sync loses its
//! sources, a restored holder therefore still has all that an operator could accept.

use std::sync::Arc;

use dorado_core::{
    Direction, Entry, Key, KeyInterval, SlotSet,
    page::{PAGE_BYTES, PageQuery},
    quorum::{DATA_FRAGMENT_COUNT, MAX_RESTORED_MEMBERS, SLOT_COUNT, SYNC_QUORUM},
    read_quorum::PagePurpose,
    region::{Region, Role, SyncedMark},
    register::is_never_chosen,
    restore::{QuorumRule, select_required_sources, select_survivor_slots, select_united_slots},
    row::RowState,
    survey::Reports,
    survivor_marks::SurvivorMarks,
};
use dorado_net::TrafficClass;

use super::{Maintenance, task::RangeTask};
use crate::{
    quorum::{PageOptions, QuorumAnswers, collect_answers, collect_reports, rank_slots},
    rpc::{
        Operation,
        messages::{Refusal, Survey},
    },
};

/// Why an attempt of Sync has ended early.
enum SyncError {
    StoreFull,
    /// Too few sources answered in time.
    NoQuorum,
    /// The sources changed, or the store failed.
    Interrupted,
}

impl From<Refusal> for SyncError {
    fn from(refusal: Refusal) -> SyncError {
        match refusal {
            Refusal::Full => SyncError::StoreFull,
            _ => SyncError::Interrupted,
        }
    }
}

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
        // The Sync of a copy makes its original an old disk, so a copy that will exit must not run it.
        while self.regions.has_flagged_regions() && self.ring.may_have_duplicate() {
            self.runtime.sleep(self.timing.max_retry_delay).await;
        }
        let mark = SyncedMark::new(&task.route.descriptor, slot_index);
        let mut delay = self.timing.max_retry_delay;
        while let Err(error) = self.copy_entries(task, mark).await {
            self.sleep_with_jitter(delay).await;
            delay = match error {
                SyncError::StoreFull => (delay * 2).min(self.timing.max_repair_delay),
                SyncError::Interrupted => self.timing.max_retry_delay,
                SyncError::NoQuorum => {
                    // This measures the slow holders, for which the next attempt waits.
                    self.survey_holders(task).await;
                    self.timing.max_retry_delay
                }
            };
        }
        tracing::debug!(range = ?task.range, "synced");
    }

    async fn copy_entries(
        self: &Arc<Self>,
        task: &RangeTask,
        mark: SyncedMark,
    ) -> Result<(), SyncError> {
        // A generation starts empty, so its first holders have nothing to copy. That does not hold
        // for a process that has already left the range, and has forgotten its votes with it.
        // One that has missed the offer needs sources too, because the old range may be serving again.
        let is_empty = task.route.descriptor.starts_empty()
            && self.regions.get_highest_removed_epoch() < task.range.epoch
            && (task.route.descriptor.get_generation() == 0
                || self.ring.is_offer_confirmed(&task.range));
        // An empty range takes no permit: the lost ranges beside it may hold them all.
        let _permit = if is_empty { None } else { Some(self.sync_permits.acquire().await) };
        let reports = self.survey_survivors(task).await;
        let required_slots = select_required_sources(&task.route.descriptor, &reports);
        let united_slots = select_united_slots(&task.route.descriptor, &reports);
        let survivor_marks = SurvivorMarks::new(&task.route.descriptor, &reports);
        let (mut source_counter, mut archive_sources) = (None, SlotSet::EMPTY);
        let demoted = SlotSet::from_predicate(|index| task.route.descriptor.is_demoted(index));
        let stale_slots = (demoted & select_survivor_slots(&task.route.descriptor)) - united_slots;
        let is_outdated = task.initial_role < Role::StandIn
            || task.slot_index.is_some_and(|index| demoted.contains(index));
        if is_empty && is_outdated {
            self.discard_entries(task)?;
        }
        let mut remainder = (!is_empty).then(|| task.range.rectangle.interval.clone());
        while let Some(interval) = remainder {
            let query = self.create_entry_query(task, interval);
            let mut omitted = SlotSet::EMPTY;
            let (answers, sources) = loop {
                let (descriptor, timeout) = (&task.route.descriptor, self.timing.sync_timeout);
                let timeout = self.ring.extend_timeout(timeout, descriptor, SlotSet::ALL);
                let operation = Operation::new(&self.ring.rpc, TrafficClass::Foreground, timeout);
                let required = required_slots - omitted;
                let read_page = self.compare_entries(
                    task,
                    &query,
                    PagePurpose::Sync,
                    required,
                    omitted,
                    &operation,
                );
                let answers = read_page.await.ok_or(SyncError::NoQuorum)?;
                // A demoted survivor may have deleted keys, and has acknowledged no write in this
                // generation. Its entries are used only if the current survivors have lost theirs.
                let current = answers.quorum - (stale_slots - answers.synced);
                if current != answers.quorum
                    && (current.len() >= SYNC_QUORUM - MAX_RESTORED_MEMBERS
                        || !(current & united_slots).is_empty())
                {
                    break (answers, current);
                }
                match self.select_sources(task, &answers, &query, demoted, omitted).await {
                    Ok(sources) => break (answers, sources),
                    Err(excluded) => omitted = omitted | excluded,
                }
            };
            if !survivor_marks.includes_sources(sources) {
                return Err(SyncError::Interrupted);
            }
            archive_sources = sources;
            // The sources were selected only for the keys that every answer covers.
            let covered = answers
                .answers
                .merge_pages(answers.quorum, &query.interval, query.direction)
                .coverage;
            let (coverage, entries) =
                survivor_marks.merge_entries(&answers.answers, sources, &covered);
            remainder = query.interval.get_remainder(&coverage, query.direction);
            let page_counter = survivor_marks.find_settled_counter(sources);
            source_counter = Some(page_counter.min(source_counter.unwrap_or(u64::MAX)));
            let has_superseded_entries =
                |index| survivor_marks.find_superseded_counter(index, sources).is_some();
            if is_outdated || task.slot_index.is_some_and(has_superseded_entries) {
                self.replace_unknown_entries(task, coverage, &entries)?;
            }
            self.regions.commit_entries(&task.range, Role::Unsynced, entries)?;
        }
        if is_outdated && !is_empty && !self.copy_purge_archive(task, archive_sources).await? {
            return Err(SyncError::NoQuorum);
        }
        // A second acceptance may compare this holder with survivors that have not run Sync.
        let settled_counter = mark.settled_counter.max(source_counter.unwrap_or(0));
        let mark = SyncedMark { settled_counter, ..mark };
        Ok(self.edit_synced_state(task, |region| {
            region.finish_sync(mark);
            region.record_complete_epoch(self.ring.get_id(), self.ring.incarnation);
        })?)
    }

    /// Returns the slots whose entries are copied, or else those without which Sync should read again.
    ///
    /// Repair may have dropped a write whose entry only `demoted` holders have. They are left out if
    /// the other sources suffice to show every acknowledged write.
    async fn select_sources(
        self: &Arc<Self>,
        task: &RangeTask,
        &QuorumAnswers { ref answers, quorum, synced, ref complete_epochs, .. }: &QuorumAnswers,
        query: &PageQuery,
        demoted: SlotSet,
        omitted: SlotSet,
    ) -> Result<SlotSet, SlotSet> {
        // A synced holder has run since its Sync, so its disk is not one of the 3 that may be old.
        if (quorum & demoted).is_empty()
            || (quorum - demoted).len() >= SYNC_QUORUM
            || (synced - demoted).len() >= SYNC_QUORUM - MAX_RESTORED_MEMBERS
        {
            return Ok(quorum - demoted);
        }
        let is_accepted = !select_survivor_slots(&task.route.descriptor).is_empty();
        // The complete epoch of an acceptance's survivor may be from another slot or generation.
        let has_chosen_entries = |sources: SlotSet| {
            let mut rows = answers.merge_pages(quorum, &query.interval, query.direction);
            !is_accepted
                && rows.all(|row| {
                    let epochs = sources.into_iter().filter_map(|index| complete_epochs[index]);
                    !(row.holders & sources).is_empty()
                        || is_never_chosen(
                            row.entry.ballot,
                            epochs,
                            SYNC_QUORUM - MAX_RESTORED_MEMBERS,
                        )
                })
        };
        let mut excluded = SlotSet::EMPTY;
        loop {
            let rows = answers.merge_pages(quorum - excluded, &query.interval, query.direction);
            let mut row_holders = rows.map(|row| row.holders);
            let Some(holders) = row_holders.find(|holders| (*holders - demoted).is_empty()) else {
                return Ok(quorum - excluded);
            };
            excluded = excluded | holders;
            if (quorum - excluded).len() < SYNC_QUORUM && !has_chosen_entries(quorum - excluded) {
                break;
            }
        }
        let reports = self.survey_holders(task).await;
        let others = (SlotSet::ALL - excluded - omitted).into_iter();
        let expects_sources = QuorumRule::DEFAULT
            .is_met(others.filter_map(|index| Some(reports.0[index].as_ref()?.role)));
        // While too few disks are present to decode a value, Sync waits for any source that may return.
        let can_decode = reports.get_slots_with_role(Role::Restored).len() >= DATA_FRAGMENT_COUNT;
        let slots = &task.route.descriptor.slots;
        let joining = SlotSet::from_predicate(|index| slots[index].synced_epoch.is_none());
        let has_all_holders = reports.get_slots_with_role(Role::Unsynced) - joining == SlotSet::ALL;
        if !expects_sources {
            if can_decode || has_all_holders || is_accepted {
                return Ok(quorum);
            }
            let peers = Vec::from_iter(excluded.into_iter().map(|index| slots[index].contact.id));
            tracing::warn!(
                range = ?task.range,
                "waiting for another holder to return, because only the peers {peers:?} have some \
                 entries; if none will, stop those peers and run `dorado network declare-lost`"
            );
        }
        Err(excluded)
    }

    /// Returns the holders' reports while the survivors of an acceptance run Sync, and otherwise none.
    async fn survey_survivors(&self, task: &RangeTask) -> Reports {
        let descriptor = &task.route.descriptor;
        if select_survivor_slots(descriptor).is_empty() {
            return Reports(vec![None; SLOT_COUNT]);
        }
        collect_reports(&self.ring, descriptor, Survey::default(), None).await
    }

    /// Replaces each entry in `coverage` that is above the sources' `entries`, which are sorted by key.
    /// The other holders may have removed the fragments of an entry that only this disk has, or purged
    /// the tombstone that superseded it.
    fn replace_unknown_entries(
        &self,
        task: &RangeTask,
        coverage: KeyInterval,
        entries: &[(Key, Entry)],
    ) -> Result<(), Refusal> {
        let rectangle = task.range.rectangle.with_interval(coverage);
        let batches = self.regions.select_batches(&rectangle, |row| {
            let position = entries.binary_search_by(|(key, _)| (**key).cmp(row.key));
            let newest = position.ok().map(|position| entries[position].1);
            (Some(row.entry?.get_rank()) > newest.as_ref().map(Entry::get_rank))
                .then_some((newest, 0))
        });
        for rows in batches {
            self.regions.edit_rows(
                &task.range,
                Role::Unsynced,
                &rows?,
                &|transaction, key, newest| {
                    transaction.edit_row(key).map(|row| row.replace_entry(*newest))
                },
            )?;
        }
        Ok(())
    }

    /// Forgets the synced mark and every entry of this range.
    pub(super) fn discard_entries(&self, task: &RangeTask) -> Result<(), Refusal> {
        self.edit_synced_state(task, Region::discard_marks)?;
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

    /// Returns the answers of every reachable holder outside `omitted_slots` to `query`. They send only the entries that
    /// differ from this holder's.
    pub(super) async fn compare_entries(
        &self,
        task: &RangeTask,
        query: &PageQuery,
        purpose: PagePurpose,
        required_slots: SlotSet,
        omitted_slots: SlotSet,
        operation: &Operation,
    ) -> Option<QuorumAnswers> {
        let mut ranked_slots =
            rank_slots(&self.ring, &task.route.descriptor, SlotSet::EMPTY, |_| ());
        ranked_slots.retain(|index| !omitted_slots.contains(*index));
        let options = PageOptions {
            fragment_limit: None,
            required_slots,
            spare_count: SLOT_COUNT,
            ranked_slots,
            own_page: Some(self.holder.list_own_page(&task.range, query).ok()?),
            cached: None,
        };
        let answers =
            collect_answers(&self.ring, &task.route, query, purpose, options, None, operation);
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
