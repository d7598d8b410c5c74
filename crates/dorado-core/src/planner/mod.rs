//! Turns a survey of a range into its next decree.
//!
//! Failed and restarted holders, slow ones that block writes, a split and the closing of a loss are handled in any state. The
//! optional steps wait until every holder is synced and has ended its first repair pass, and only
//! one is taken per epoch: the move of a leaving holder, or else a step of a merge, of a purge or of
//! rebalancing. New spares join whichever of those is taken.
//!
//! A step that needs other peers or the range's rows is left to the caller. After
//! [`Planner::handle_survey`] it takes the [`PlanStep`]s in turn, applies each to
//! [`Planner::get_successor`] or reports its result, and ends with a proposal or without one.

mod failures;

pub use failures::{HolderHealth, Silences};

use std::{collections::VecDeque, sync::Arc, time::Duration};

use crate::{
    Activity, Contact, Descriptor, Key, SlotSet,
    loss::ClosedLoss,
    maintenance::{MAX_SKIPPED_SURVEYS, has_window_changed},
    paxos::Decree,
    placement::{Candidate, MAX_ZONE_SLOTS, count_zone_members, estimate_slot_bytes},
    purge::PurgeCounters,
    quorum::{MAX_EARLIER_HOLDERS, MAX_JOINING_SLOTS, SLOT_COUNT, STORE_QUORUM},
    reconfiguration::Successor,
    region::Role,
    spares::SpareChange,
    survey::{FillState, Reports},
    timing::Timing,
};

/// Unreferenced fragments for which the holders are recorded as synced before they have settled.
pub const MIN_BLOCKED_UNREFERENCED_COUNT: u64 = 16;
/// Surveys for which an aligning range waits for the range before it.
const MAX_MERGE_RETRIES: u32 = 3;

/// What a leader knows after a survey. Times are readings of one monotonic clock.
pub struct SurveyResult {
    /// The holders' answers.
    pub reports: Reports,
    /// The failure detector's view of each holder.
    pub holder_health: [HolderHealth; SLOT_COUNT],
    /// How long a lone failed holder may take to return, if that is known.
    pub return_grace: Option<Duration>,
    /// The loss that an operator has asked to close.
    pub requested_closure: Option<ClosedLoss>,
    /// The changes of the spares that peers have asked for.
    pub spare_changes: Vec<SpareChange>,
    /// True if a holder's new address is no reason for an epoch yet. It then joins any other change.
    pub defers_addresses: bool,
    /// True if clients have recently sent fragments to the range.
    pub is_written: bool,
    /// The factor by which the leader's own lag extends its timeouts, at least 1.
    pub slowdown: f64,
    /// How long the survey took.
    pub duration: Duration,
    /// The time of the survey's end.
    pub now: Duration,
}

/// The next thing that the caller of a [`Planner`] must do.
#[derive(Debug)]
pub enum PlanStep {
    /// Gives these slots to other peers in the successor, as far as it can.
    ReplaceHolders(SlotSet),
    /// Gives up to this many of these slots to peers with much faster disks, in the successor.
    ReplaceSlowHolders(SlotSet, usize),
    /// Checks the range's size and load, for [`Planner::handle_division`].
    FindDivision,
    /// Asks the preceding range, if this one should merge, for [`Planner::handle_merge_step`].
    FindMergeStep,
    /// Keeps the range from trying to merge again soon.
    PostponeMerge,
    /// Finds the next counters of a purge that reaches at least this floor, for
    /// [`Planner::handle_purge_step`].
    FindPurgeStep(u64),
    /// Lists the peers that may hold the range, for [`Planner::handle_window`].
    FindWindow,
    /// Replaces at most one live holder in the successor.
    MoveHolder,
    /// Gives these slots a spare in the successor, as far as it can.
    AppointSpares(SlotSet),
    /// Has this decree decided. It is the last step.
    Propose(Decree),
}

/// The next step towards a merge.
#[derive(Debug)]
pub enum MergeStep {
    /// The holders are the same. The merge waits until both ranges have purged up to this counter.
    Purge(u64),
    /// Moves one or two slots to peers without a slot, or swaps the holders of two.
    Align(Vec<(usize, Candidate)>),
    /// The preceding range is busy or did not answer.
    Retry,
    /// The range wants to merge, but no step is possible.
    Impossible,
    /// Merges the ranges.
    Merge(Decree),
}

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

/// The planning of one epoch of one range, by its leader.
pub struct Planner {
    current: Arc<Descriptor>,
    timing: Arc<Timing>,
    silences: Silences,
    /// The window when the searches for a move last started over.
    window: Vec<Contact>,
    has_full_holder: bool,
    move_searches: SearchSchedule,
    spare_searches: SearchSchedule,
    disk_searches: SearchSchedule,
    merge_retry_count: u32,
    is_waiting: bool,
    round: Option<Round>,
}

/// The planning that follows one survey.
struct Round {
    survey: SurveyResult,
    successor: Successor,
    steps: VecDeque<PlanStep>,
    /// The holders that are due for replacement.
    failed: SlotSet,
    split_keys: Vec<Key>,
    /// True if a merge or a purge is under way, which a move would set back.
    keeps_holders: bool,
    has_sought_spares: bool,
}

impl Round {
    /// Returns the slots that should get a spare now. A range that is about to split, spread or merge
    /// has none, and neither has one with a failed holder, whose replacement must not wait for probes.
    fn list_slots_without_spare(&self) -> SlotSet {
        let next = self.successor.get_descriptor();
        let is_stable = self.get_settled_slots() == SlotSet::ALL
            && self.split_keys.is_empty()
            && next.activity != Activity::Spreading
            && !next.is_merging;
        SlotSet::from_predicate(|index| is_stable && !next.has_spare(index))
    }

    fn get_settled_slots(&self) -> SlotSet {
        self.survey.reports.select_slots(|report| {
            report.role == Role::Synced && report.fill_state != FillState::Filling
        })
    }

    /// Returns the step for the slow holders, if clients write. While they prevent a store quorum, the
    /// range has no availability to lose, so several move at once and without waiting for repair.
    fn plan_slow_holders(&self) -> Option<PlanStep> {
        let reports = &self.survey.reports;
        let slots = reports.select_slots(|report| report.load.has_slow_disk);
        let max_count = match slots.len() > SLOT_COUNT - STORE_QUORUM {
            true => MAX_JOINING_SLOTS,
            false => usize::from(self.get_settled_slots() == SlotSet::ALL),
        };
        // The holders that may fail next must fit in the list too.
        let listed_count = self.successor.get_descriptor().earlier_holders.len() + max_count;
        let is_due = self.survey.is_written
            && slots.len().min(max_count) > 0
            && reports.get_slots_with_role(Role::Synced) == SlotSet::ALL
            && listed_count + MAX_JOINING_SLOTS <= MAX_EARLIER_HOLDERS;
        is_due.then_some(PlanStep::ReplaceSlowHolders(slots, max_count))
    }

    fn needs_new_epoch(&self) -> bool {
        let is_requested =
            !self.survey.reports.select_slots(|report| report.needs_new_epoch).is_empty();
        let settled = self.get_settled_slots();
        let is_settled = settled.len() >= STORE_QUORUM
            && settled == self.survey.reports.get_slots_with_role(Role::Unsynced);
        self.survey.requested_closure.is_some() || is_requested && is_settled
    }

    /// Demotes the silent holders for which no replacement was found, if repair may drop a pending write.
    ///
    /// Such a holder may have the only entry of that write. On its return, the entry would hide the
    /// acknowledged value behind one that has too few fragments.
    fn demote_silent_holders(&mut self, current: &Descriptor) {
        let reports = &self.survey.reports;
        let pending = reports.select_slots(|report| report.summary.unreferenced_count > 0);
        let joining = SlotSet::from_predicate(|index| current.slots[index].synced_epoch.is_none());
        if pending.is_empty() || (reports.get_complete_slots() - joining).len() >= SLOT_COUNT - 1 {
            return;
        }
        for index in self.failed - reports.get_slots_with_role(Role::Unsynced) {
            let next = self.successor.get_descriptor();
            if next.slots[index].entry_epoch < next.epoch {
                self.successor.demote_holder(index);
            }
        }
    }

    /// Returns the decree, if the successor differs from `current` by enough for a new epoch.
    fn finish(self, current: &Descriptor) -> Option<Decree> {
        let reports = &self.survey.reports;
        let next = self.successor.get_descriptor();
        let has_new_holder = next.slots.iter().any(|slot| slot.entry_epoch == next.epoch);
        let mut compared = Descriptor { epoch: current.epoch, ..next.clone() };
        if self.survey.defers_addresses {
            for (slot, current_slot) in compared.slots.iter_mut().zip(&current.slots) {
                slot.contact.address = current_slot.contact.address;
            }
        }
        // Every epoch costs clients a retry, so other changes wait until the holders have settled.
        let has_settled_change = self.get_settled_slots()
            == reports.get_slots_with_role(Role::Unsynced)
            && compared != *current;
        // Pending fragments stay until every holder is recorded, and they delay a holder's settling.
        let blocked = reports.select_slots(|report| {
            report.summary.unreferenced_count >= MIN_BLOCKED_UNREFERENCED_COUNT
        });
        let unblocks_garbage =
            next.is_recorded_synced() && !current.is_recorded_synced() && !blocked.is_empty();
        let is_due =
            has_new_holder || has_settled_change || self.needs_new_epoch() || unblocks_garbage;
        (is_due || !self.split_keys.is_empty()).then(|| self.successor.finish(&self.split_keys))
    }
}

impl Planner {
    /// Starts to plan the successor of `current`, with the `silences` of the epoch before.
    pub fn new(current: Arc<Descriptor>, silences: Silences, timing: Arc<Timing>) -> Planner {
        Planner {
            current,
            timing,
            silences,
            window: Vec::new(),
            has_full_holder: false,
            move_searches: SearchSchedule::default(),
            spare_searches: SearchSchedule::default(),
            disk_searches: SearchSchedule::default(),
            merge_retry_count: 0,
            is_waiting: false,
            round: None,
        }
    }

    /// Starts a round of planning.
    pub fn handle_survey(&mut self, survey: SurveyResult) {
        let reports = &survey.reports;
        let mut successor = Successor::new(&self.current);
        for (index, report) in reports.0.iter().enumerate() {
            let Some(report) = report else { continue };
            successor.record_holder(index, report.is_named_synced, report.load.incarnation);
            successor.update_address(index, report.address);
        }
        for index in reports.get_filled_slots() {
            successor.delist_earlier_holders(index);
        }
        survey.spare_changes.iter().for_each(|change| successor.change_spares(*change));
        if let Some(loss) = &survey.requested_closure {
            successor.close_loss(loss);
        }
        let failed = self.silences.find_failed_slots(&survey, &self.timing);
        let replaced = successor.select_replaceable(failed);
        let mut steps = VecDeque::from([PlanStep::FindDivision]);
        if !replaced.is_empty() {
            steps.push_front(PlanStep::ReplaceHolders(replaced));
        }
        let mut round = Round {
            survey,
            successor,
            steps,
            failed,
            split_keys: Vec::new(),
            keeps_holders: false,
            has_sought_spares: false,
        };
        if let Some(step) = round.plan_slow_holders().filter(|_| self.disk_searches.is_due()) {
            round.steps.push_front(step);
        }
        self.round = Some(round);
    }

    /// Records that slow holders were replaced, which leaves the other steps to the next epoch.
    pub fn handle_slow_replacement(&mut self) {
        let Some(round) = &mut self.round else { return };
        round.steps.clear();
        round.has_sought_spares = true;
    }

    /// Records the keys at which the range splits for its size, and the decree if its load changes it.
    /// `partner_floor` is the counter floor of the following range, if this one has agreed to take it in.
    pub fn handle_division(
        &mut self,
        split_keys: Vec<Key>,
        load_decree: Option<Decree>,
        partner_floor: Option<u64>,
    ) {
        let Some(round) = &mut self.round else { return };
        round.split_keys = split_keys;
        if let Some(decree) = load_decree {
            return round.steps.push_back(PlanStep::Propose(decree));
        }
        if !round.split_keys.is_empty()
            || round.get_settled_slots() != SlotSet::ALL
            || round.needs_new_epoch()
        {
            return;
        }
        if !round.survey.reports.select_slots(|report| report.load.is_leaving).is_empty() {
            self.is_waiting = true;
            return round.steps.push_back(PlanStep::MoveHolder);
        }
        round.successor.set_merging(false);
        round.keeps_holders = partner_floor.is_some() || !self.current.counters.is_idle();
        self.is_waiting = round.keeps_holders;
        let may_merge = self.current.counters.is_idle() || self.current.is_merging;
        round.steps.push_back(match partner_floor {
            None if may_merge => PlanStep::FindMergeStep,
            floor => PlanStep::FindPurgeStep(floor.unwrap_or(0)),
        });
    }

    /// Records the next step of a merge, or `None` if the range should not merge.
    pub fn handle_merge_step(&mut self, step: Option<MergeStep>) {
        let Some(round) = &mut self.round else { return };
        self.is_waiting |= !matches!(step, None | Some(MergeStep::Impossible));
        let mut floor = 0;
        match step {
            Some(MergeStep::Merge(decree)) => {
                return round.steps.push_back(PlanStep::Propose(decree));
            }
            Some(MergeStep::Align(moves)) => {
                if let [(first, (entering, _)), (second, _)] = moves.as_slice()
                    && self.current.find_slot(entering.id) == Some(*second)
                {
                    round.successor.swap_holders(*first, *second);
                } else {
                    for (index, (contact, load)) in moves {
                        round.successor.replace_holder(index, contact, load.incarnation);
                    }
                }
                return round.successor.set_merging(true);
            }
            Some(MergeStep::Purge(merge_floor)) => {
                round.successor.set_merging(true);
                round.keeps_holders = true;
                floor = merge_floor;
            }
            // A few retries keep the alignment. A preceding range that stays away releases it.
            Some(MergeStep::Retry)
                if self.current.is_merging && self.merge_retry_count < MAX_MERGE_RETRIES =>
            {
                self.merge_retry_count += 1;
                round.successor.set_merging(true);
                round.keeps_holders = true;
            }
            Some(_) if self.current.is_merging => round.steps.push_back(PlanStep::PostponeMerge),
            Some(MergeStep::Retry | MergeStep::Impossible) | None => {}
        }
        round.steps.push_back(PlanStep::FindPurgeStep(floor));
    }

    /// Records the counters after the next step of a purge, if one is due.
    pub fn handle_purge_step(&mut self, counters: Option<PurgeCounters>) {
        let Some(round) = &mut self.round else { return };
        match counters {
            Some(counters) => round.successor.set_counters(counters),
            // A full holder may lack the entries for which a purge waits.
            None if has_full_holder(&round.survey.reports) => {
                round.steps.push_back(PlanStep::FindWindow)
            }
            None if round.keeps_holders
                || is_placed_by_load(&self.current, &round.survey.reports) => {}
            None => round.steps.push_back(PlanStep::FindWindow),
        }
    }

    /// Records the peers that may hold the range. Searches for a move get rarer while they stay the same.
    pub fn handle_window(&mut self, window: Vec<Contact>) {
        let Some(round) = &mut self.round else { return };
        let has_full_holder = has_full_holder(&round.survey.reports);
        let had_full_holder = std::mem::replace(&mut self.has_full_holder, has_full_holder);
        if has_window_changed(&self.window, &window) || has_full_holder && !had_full_holder {
            self.window = window;
            self.move_searches = SearchSchedule::default();
        }
        if self.move_searches.is_due() {
            round.steps.push_back(PlanStep::MoveHolder);
        }
    }

    /// Returns the next step, or `None` if the round has ended.
    pub fn poll_step(&mut self) -> Option<PlanStep> {
        let round = self.round.as_mut()?;
        if round.steps.is_empty() && !std::mem::replace(&mut round.has_sought_spares, true) {
            let slots = round.list_slots_without_spare();
            if !slots.is_empty() && self.spare_searches.is_due() {
                return Some(PlanStep::AppointSpares(slots));
            }
        }
        match round.steps.pop_front() {
            Some(PlanStep::FindDivision) => {
                self.round.as_mut()?.demote_silent_holders(&self.current);
                Some(PlanStep::FindDivision)
            }
            Some(step) => {
                self.round.take_if(|_| matches!(step, PlanStep::Propose(_)));
                Some(step)
            }
            None => self.round.take()?.finish(&self.current).map(PlanStep::Propose),
        }
    }

    /// Returns the next descriptor as far as it is planned.
    ///
    /// # Panics
    ///
    /// Panics unless the last step came from [`Planner::poll_step`], and was no proposal.
    pub fn get_successor(&mut self) -> &mut Successor {
        &mut self.round.as_mut().expect("a round is in progress").successor
    }

    /// Returns true if the last round found a step that is due but not yet possible.
    pub fn is_waiting(&self) -> bool {
        self.is_waiting
    }

    /// Returns what the planner of the next epoch starts with.
    pub fn get_silences(&self) -> &Silences {
        &self.silences
    }

    /// Returns when the next silent holder becomes due for replacement.
    pub fn get_next_replacement_time(&self) -> Option<Duration> {
        self.silences.next_due_time
    }
}

fn has_full_holder(reports: &Reports) -> bool {
    let slot_bytes = estimate_slot_bytes(&reports.find_largest_summary().unwrap_or_default());
    !reports.select_slots(|report| report.load.is_full(slot_bytes)).is_empty()
}

/// Returns true if the range's slots must not move by size or by key order, which would undo the
/// moves by load. A full holder or a crowded zone is still relieved.
fn is_placed_by_load(descriptor: &Descriptor, reports: &Reports) -> bool {
    let loads = reports.list_loads();
    let needs_relief = reports.select_slots(|report| {
        !report.load.has_capacity(estimate_slot_bytes(&report.summary) / 8)
            || count_zone_members(&report.load.zone, &loads) > MAX_ZONE_SLOTS
    });
    (descriptor.activity != Activity::Cold || descriptor.is_partition()) && needs_relief.is_empty()
}
