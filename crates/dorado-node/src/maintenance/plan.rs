//! Turns a survey into the next decree.
//!
//! Failed and restarted holders, a split and the closing of a loss are handled in any state. The optional steps wait until
//! every holder is synced and has ended its first repair pass, and only one is taken per epoch.

use std::sync::Arc;

use dorado_core::{
    Contact, Descriptor, RangeId, SlotSet,
    maintenance::{MAX_SKIPPED_SURVEYS, has_window_changed},
    paxos::Decree,
    reconfiguration::Successor,
    region::Role,
    row::RegionSummary,
    survey::{FillState, Reports},
};

use super::{Maintenance, failures::Silences, merge::MergeStep, task::RangeTask};
use crate::rpc::messages::{Refusal, RequestClosure};

/// Unreferenced fragments for which the holders are recorded as synced before they have settled.
pub const MIN_BLOCKED_UNREFERENCED_COUNT: u64 = 16;

/// Surveys for which an aligning range waits for the range before it.
const MAX_MERGE_RETRIES: u32 = 3;

/// Spaces out searches while they find nothing.
#[derive(Default)]
struct SearchSchedule {
    empty_search_count: u32,
    skipped_count: u32,
}

impl SearchSchedule {
    fn is_due(&mut self) -> bool {
        let is_due = self.skipped_count >= self.empty_search_count.min(MAX_SKIPPED_SURVEYS);
        self.skipped_count = if is_due { 0 } else { self.skipped_count + 1 };
        self.empty_search_count += u32::from(is_due);
        is_due
    }
}

/// What a leader remembers between the surveys of one epoch.
#[derive(Default)]
pub struct Planner {
    pub silences: Silences,
    /// The window when the searches for a move last started over.
    window: Vec<Contact>,
    move_searches: SearchSchedule,
    merge_retry_count: u32,
    zone_retry_count: u32,
    /// True if the last survey found a step that is due but not yet possible.
    pub is_waiting: bool,
}

impl Maintenance {
    /// Returns the decree to propose, or `None` if the range should stay as it is.
    pub(super) async fn plan_decree(
        self: &Arc<Self>,
        task: &RangeTask,
        reports: &Reports,
        planner: &mut Planner,
    ) -> Option<Decree> {
        let current = &task.route.descriptor;
        let mut successor = Successor::new(current);
        for (index, report) in reports.0.iter().enumerate() {
            let Some(report) = report else { continue };
            successor.record_holder(index, report.is_named_synced, report.load.incarnation);
            successor.update_address(index, report.address);
        }
        for index in reports.get_complete_slots() {
            successor.delist_earlier_holders(index);
        }
        let closure = task.state.lock().requested_closure.clone();
        if let Some(loss) = &closure {
            successor.close_loss(loss);
        }
        let summary = reports.find_largest_summary()?;
        let failed = self.find_failed_slots(task, reports, &mut planner.silences);
        let retry_count = &mut planner.zone_retry_count;
        self.replace_holders(current, failed, reports, &summary, &mut successor, retry_count).await;
        let split_keys = self.find_split_keys(task, &summary);
        if let Some(decree) = self.plan_hotspot(task, reports, &successor, &split_keys).await {
            return Some(decree);
        }
        let settled = reports.select_slots(|report| {
            report.role == Role::Synced && report.fill_state != FillState::Filling
        });
        let needs_new_epoch = closure.is_some()
            || settled == SlotSet::ALL
                && !reports.select_slots(|report| report.needs_new_epoch).is_empty();
        if split_keys.is_empty() && settled == SlotSet::ALL && !needs_new_epoch {
            let merge =
                self.take_optional_step(task, reports, &summary, &mut successor, planner).await;
            if merge.is_some() {
                return merge;
            }
        }
        let next = successor.get_descriptor();
        let has_new_holder = next.slots.iter().any(|slot| slot.entry_epoch == next.epoch);
        // Every epoch costs clients a retry, so other changes wait until the holders have settled.
        let has_settled_change = settled == reports.get_slots_with_role(Role::Unsynced)
            && Descriptor { epoch: current.epoch, ..next.clone() } != **current;
        // Pending fragments stay until every holder is recorded, and they delay a holder's settling.
        let unblocks_garbage = next.is_recorded_synced()
            && !current.is_recorded_synced()
            && reports
                .0
                .iter()
                .flatten()
                .any(|r| r.summary.unreferenced_count >= MIN_BLOCKED_UNREFERENCED_COUNT);
        let is_due = has_new_holder || has_settled_change || needs_new_epoch || unblocks_garbage;
        (is_due || !split_keys.is_empty()).then(|| successor.finish(&split_keys))
    }

    /// Keeps the request for this epoch, in case this holder leads it.
    pub fn handle_request_closure(
        &self,
        range: &RangeId,
        RequestClosure(loss): RequestClosure,
    ) -> Result<(), Refusal> {
        let task = self.get_task(range)?;
        let descriptor = &task.route.descriptor;
        if !descriptor.can_close_loss(&loss) || !descriptor.interval.overlaps(&loss.interval) {
            return Err(Refusal::Malformed(format!(
                "{loss:?} does not cover the loss of {range:?}"
            )));
        }
        task.state.lock().requested_closure = Some(loss);
        Ok(())
    }

    /// Applies to `successor` the move of a leaving holder, or a step of a merge, of a purge or of
    /// rebalancing, in that order of preference. Returns the decree if the step is the merge itself.
    async fn take_optional_step(
        self: &Arc<Self>,
        task: &RangeTask,
        reports: &Reports,
        summary: &RegionSummary,
        successor: &mut Successor,
        planner: &mut Planner,
    ) -> Option<Decree> {
        let current = &task.route.descriptor;
        planner.is_waiting = !reports.select_slots(|report| report.load.is_leaving).is_empty();
        if planner.is_waiting {
            self.move_one_holder(current, reports, summary, successor).await;
            return None;
        }
        let merge_request = self.get_merge_request(task);
        let mut requested_floor = merge_request.map_or(0, |request| request.floor);
        let mut keeps_holders = merge_request.is_some() || !current.counters.is_idle();
        successor.set_merging(false);
        planner.is_waiting = keeps_holders;
        if merge_request.is_none()
            && (current.counters.is_idle() || current.is_merging)
            && self.is_merge_candidate(task, reports, summary)
        {
            let step = self.plan_merge(task, reports, summary).await;
            planner.is_waiting |= step.is_some();
            match step {
                Some(MergeStep::Merge(decree)) => return Some(decree),
                Some(MergeStep::Align(index, (contact, load))) => {
                    successor.replace_holder(index, contact, load.incarnation);
                    successor.set_merging(true);
                    return None;
                }
                Some(MergeStep::Purge(floor)) => {
                    successor.set_merging(true);
                    (requested_floor, keeps_holders) = (floor, true);
                }
                // A few retries keep the alignment. A left range that stays away releases it.
                Some(MergeStep::Retry)
                    if current.is_merging && planner.merge_retry_count < MAX_MERGE_RETRIES =>
                {
                    planner.merge_retry_count += 1;
                    successor.set_merging(true);
                    keeps_holders = true;
                }
                _ if current.is_merging => self.postpone_merge(task),
                Some(MergeStep::Retry) | None => {}
            }
        }
        let is_epoch_mature = self.runtime.now() >= task.start_time + self.timing.mature_epoch_age;
        if let Some(counters) =
            self.plan_purge(task, reports, summary, requested_floor, is_epoch_mature)
        {
            successor.set_counters(counters);
        } else if !keeps_holders && !self.is_placed_by_load(task, reports) {
            let window = self.find_window(current);
            if has_window_changed(&planner.window, &window) {
                (planner.window, planner.move_searches) = (window, SearchSchedule::default());
            }
            if planner.move_searches.is_due() {
                self.move_one_holder(current, reports, summary, successor).await;
            }
        }
        None
    }
}
