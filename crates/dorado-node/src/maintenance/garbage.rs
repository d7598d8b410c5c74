//! Removes unreferenced fragments: those of superseded versions, and those of writes that never committed.
//!
//! A superseded fragment goes once 9 holders have a later entry. A pending fragment goes only when
//! all 14 holders, all recorded as synced, answer with other entries, and the highest of those is on
//! 9 holders, so that no reader can still choose it; and only if no writer has stored it at this
//! epoch, so that no writer can still commit it without storing it again.
//!
//! One timer serves all ranges, so short epochs cannot postpone a collection. A pass calls the other
//! holders only about fragments that their answers would let it remove.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::Arc,
};

use dorado_core::{
    Epoch, FragmentInfo, Key, WriteId, rectangle::Corner, region::Role, row::is_referenced,
    survey::HolderReport,
};
use dorado_net::TrafficClass;
use futures::{
    StreamExt,
    future::{Either, select},
    stream,
};

use super::{Maintenance, inspection::Inspection, task::RangeTask};
use crate::rpc::messages::Refusal;

/// Ranges that are collected at a time.
const CONCURRENT_RANGE_COUNT: usize = 2;
/// Bounds the memory of [`Backlog::blocked_writes`]. One is enough to ask for an epoch.
const MAX_TRACKED_WRITES: usize = 64;
/// A new epoch delays a write that is still storing, so a large one is given more passes.
const FRAGMENT_BYTES_PER_PASS: u32 = 8 << 10;

/// What the last complete pass remembers about a range with unreferenced fragments.
struct Backlog {
    /// The epoch at that pass. Writers of earlier epochs have until the next pass to store again.
    epoch: Epoch,
    /// A sample of the pending writes of `epoch`, with the passes until each counts as abandoned.
    blocked_writes: BTreeMap<WriteId, u32>,
    /// True if a later pass found a holder unrecorded or silent, or its epoch ended. It is repeated
    /// at the start of the next epoch that records every holder.
    is_deferred: bool,
    /// The last pass, if it lacked the answer of some holder.
    incomplete_pass: Option<IncompletePass>,
}

/// A pass whose repetition would fail too, unless the holders or their entries have changed.
#[derive(PartialEq, Eq)]
struct IncompletePass {
    epoch: Epoch,
    /// The entry digest of each synced holder before that pass. Only a repetition surveys them.
    entry_digests: Vec<Option<u64>>,
}

impl Backlog {
    fn new(epoch: Epoch) -> Backlog {
        Backlog {
            epoch,
            blocked_writes: BTreeMap::new(),
            is_deferred: false,
            incomplete_pass: None,
        }
    }

    /// Counts one more pass for a pending fragment that only a later epoch can remove.
    fn record_blocked_write(&mut self, info: &FragmentInfo, previous: &Backlog) {
        let previous_count = previous.blocked_writes.get(&info.write_id);
        let pass_count = match previous_count.filter(|_| previous.epoch == self.epoch) {
            Some(count) => count.saturating_sub(1),
            None => 1 + info.length / FRAGMENT_BYTES_PER_PASS,
        };
        self.blocked_writes.insert(info.write_id, pass_count);
        // Write ids are random, so every pass keeps the same sample of the abandoned writes.
        if self.blocked_writes.len() > MAX_TRACKED_WRITES {
            self.blocked_writes.pop_last();
        }
    }
}

impl Maintenance {
    pub async fn run_garbage_collection(self: Arc<Self>) {
        let mut backlogs = BTreeMap::new();
        self.update_backlogs(&mut backlogs);
        // A process that keeps restarting would never reach its timer.
        backlogs.values_mut().for_each(|backlog| backlog.is_deferred = true);
        loop {
            let interval = self.timing.garbage_interval;
            let mut timer = pin!(self.sleep_with_jitter(interval));
            while let Either::Right(_) =
                select(&mut timer, pin!(self.garbage_wakeup.notified())).await
            {
                let is_due = |task: &RangeTask, backlog: &Backlog| {
                    backlog.is_deferred && self.may_remove_pending(task)
                };
                backlogs = self.run_garbage_passes(backlogs, is_due).await;
            }
            backlogs = self.run_garbage_passes(backlogs, |_, _| true).await;
            self.update_backlogs(&mut backlogs);
        }
    }

    /// Keeps a backlog for each range with unreferenced fragments. Writes in flight are unreferenced for a moment
    /// too, so a range has no pass until the next timer.
    fn update_backlogs(&self, backlogs: &mut BTreeMap<Corner, Backlog>) {
        for task in self.list_tasks() {
            let corner = task.range.rectangle.get_corner();
            if self.has_unreferenced_fragments(&task) {
                backlogs.entry(corner).or_insert_with(|| Backlog::new(task.range.epoch));
            } else {
                backlogs.remove(&corner);
                task.state.lock().needs_new_epoch = false;
            }
        }
    }

    /// Returns the backlogs of the ranges that are still held, after a pass over each that is due.
    async fn run_garbage_passes(
        self: &Arc<Self>,
        backlogs: BTreeMap<Corner, Backlog>,
        is_due: impl Fn(&RangeTask, &Backlog) -> bool,
    ) -> BTreeMap<Corner, Backlog> {
        let run_pass = async |(corner, mut backlog): (Corner, Backlog)| {
            let task = self.find_task(&corner.0, corner.1)?;
            if is_due(&task, &backlog) && self.has_unreferenced_fragments(&task) {
                backlog = self.run_garbage_pass(&task, backlog).await;
            }
            (task.range.rectangle.get_corner() == corner).then_some((corner, backlog))
        };
        let passes: Vec<_> = backlogs.into_iter().map(run_pass).collect();
        let passes = stream::iter(passes).buffer_unordered(CONCURRENT_RANGE_COUNT);
        passes.collect::<Vec<_>>().await.into_iter().flatten().collect()
    }

    fn has_unreferenced_fragments(&self, task: &RangeTask) -> bool {
        let summary = self.regions.get_summary(&task.range, Role::Unsynced);
        summary.is_ok_and(|summary| summary.unreferenced_count > 0)
    }

    fn may_remove_pending(&self, task: &RangeTask) -> bool {
        let descriptor = &task.route.descriptor;
        descriptor.is_recorded_synced() && self.ring.get_suspected_slots(descriptor).is_empty()
    }

    /// Removes what it can, and asks for a new epoch if only that frees an abandoned write.
    async fn run_garbage_pass(
        self: &Arc<Self>,
        task: &RangeTask,
        mut previous: Backlog,
    ) -> Backlog {
        let Ok(Some(backlog)) = self.collect_garbage(task, &mut previous).await else {
            return Backlog { is_deferred: true, ..previous };
        };
        let now = self.runtime.now();
        // A new epoch would make a slow write repeat its rounds, but steady ones must not prevent it.
        let awaits_write = now < task.start_time + self.timing.max_garbage_delay
            && task.state.lock().slow_writes.list_storing_epochs(now).contains(&task.range.epoch);
        let needs_new_epoch =
            !awaits_write && backlog.blocked_writes.values().any(|pass_count| *pass_count == 0);
        let was_needed = std::mem::replace(&mut task.state.lock().needs_new_epoch, needs_new_epoch);
        if needs_new_epoch && !was_needed {
            self.request_leader_check(task, None);
        }
        backlog
    }

    /// Returns `None` if it could not collect pending fragments.
    async fn collect_garbage(
        self: &Arc<Self>,
        task: &RangeTask,
        previous: &mut Backlog,
    ) -> Result<Option<Backlog>, Refusal> {
        // An unsynced holder could not apply the result.
        self.regions.get_summary(&task.range, Role::Synced)?;
        let may_remove_pending = self.may_remove_pending(task);
        let mut pass = IncompletePass { epoch: task.range.epoch, entry_digests: Vec::new() };
        if previous.incomplete_pass.as_ref().is_some_and(|last| last.epoch == pass.epoch) {
            let reports = self.survey_holders(task).await;
            let get_digest = |report: Option<HolderReport>| {
                Some(report.filter(|report| report.role == Role::Synced)?.summary.entry_digest)
            };
            pass.entry_digests = reports.0.into_iter().map(get_digest).collect();
            if pass.entry_digests.contains(&None)
                && previous.incomplete_pass.as_ref() == Some(&pass)
            {
                return Ok(None);
            }
        }
        let mut backlog = Backlog::new(task.range.epoch);
        let storing_epochs = task.state.lock().slow_writes.list_storing_epochs(self.runtime.now());
        let batches = self.regions.select_batches(&task.range.rectangle, |row| {
            let mut has_superseded = false;
            let mut pending_writes = BTreeSet::new();
            for info in row.fragments.iter().filter(|info| !is_referenced(row.entry.as_ref(), info))
            {
                if info.counter > 0 {
                    has_superseded = true;
                } else if info.stored_epoch >= task.range.epoch {
                    backlog.record_blocked_write(info, previous);
                } else if may_remove_pending
                    && info.stored_epoch < previous.epoch
                    && !storing_epochs.contains(&info.stored_epoch)
                {
                    pending_writes.insert(info.write_id);
                }
            }
            (has_superseded || !pending_writes.is_empty()).then_some((pending_writes, 0))
        });
        let mut has_all_answers = true;
        for rows in batches {
            has_all_answers &= self.collect_rows(task, rows?).await?;
        }
        previous.incomplete_pass = (!has_all_answers).then_some(pass);
        Ok((may_remove_pending && has_all_answers).then_some(backlog))
    }

    /// Releases the superseded fragments of `rows`, and removes the pending writes that each names.
    /// Returns false if a holder did not answer, as one that has just restarted.
    async fn collect_rows(
        self: &Arc<Self>,
        task: &RangeTask,
        rows: Vec<(Key, BTreeSet<WriteId>)>,
    ) -> Result<bool, Refusal> {
        let first = self.inspect_keys(task, &rows, TrafficClass::Rebalance).await;
        // The holders of a key that is written constantly never agree, but they soon catch up.
        let is_lagging = rows.iter().zip(&first).any(|((_, pending_writes), first)| {
            !pending_writes.is_empty() && first.is_complete() && !first.is_settled_by(first)
        });
        let later = match is_lagging {
            true => &self.inspect_keys(task, &rows, TrafficClass::Rebalance).await,
            false => &first,
        };
        let inspected_rows: Vec<_> = (rows.into_iter().zip(first.iter().zip(later)))
            .map(|((key, pending_writes), (first, later))| (key, (pending_writes, first, later)))
            .collect();
        let range = &task.range;
        self.regions.edit_rows(
            range,
            Role::Synced,
            &inspected_rows,
            &|transaction, key, inspected| {
                let (pending_writes, first, later) = inspected;
                let row = transaction.edit_row(key)?;
                first.apply_to_row(row);
                later.apply_to_row(row);
                if first.is_settled_by(later) {
                    let is_selected = |write_id| pending_writes.contains(&write_id);
                    row.remove_pending_fragments(is_selected, range.epoch);
                }
                Ok(())
            },
        )?;
        Ok(first.iter().all(Inspection::is_complete))
    }
}
