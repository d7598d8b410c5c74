//! The volatile state that a region's maintenance shares with the request handlers.

use std::sync::Arc;

use dorado_core::{
    Direction, Key, RangeId,
    loss::ClosedLoss,
    planner::Silences,
    range_map::Piece,
    region::Role,
    row::RegionSummary,
    spares::SpareChange,
    survey::{FillState, RangeHealth},
    timing::Timing,
};
use dorado_runtime::Instant;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::slow_writes::SlowWrites;
use crate::{holder::HeldRegion, ring::Route};

pub struct TaskState {
    /// When the leader's next survey is due at the latest.
    pub next_survey_time: Instant,
    /// True if another holder has asked this one to survey the range.
    pub is_check_requested: bool,
    /// What the last survey found, at this epoch or an earlier one.
    pub surveyed_health: RangeHealth,
    /// True if a holder has restarted since that survey.
    pub is_survey_outdated: bool,
    /// True if this holder's last survey found too many full holders for a put.
    pub is_full: bool,
    pub fill_state: FillState,
    /// The fragments that repair has stored at this epoch, from any peer.
    pub delivered_count: usize,
    pub needs_new_epoch: bool,
    pub slow_writes: SlowWrites,
    /// When a client's fragments last arrived, at this epoch or an earlier one.
    pub last_store_time: Option<Instant>,
    /// The largest totals that any holder reported in this holder's last survey.
    pub largest_summary: Option<RegionSummary>,
    /// The keys at which this partition must split in order to merge with its sibling.
    pub sibling_bounds: Vec<Key>,
    /// The loss that an operator has asked to close at this epoch.
    pub requested_closure: Option<ClosedLoss>,
    /// The key up to which an operator has asked to close the open loss.
    pub requested_split_key: Option<Key>,
    /// The changes of the spares that peers have asked for at this epoch.
    pub spare_changes: Vec<SpareChange>,
    /// The fragment bytes of this holder when a spare last confirmed its totals.
    pub spared_bytes: u64,
    /// When this spare last heard from its holder.
    pub last_update_time: Option<Instant>,
    /// The failing holders as of the last plan, at this epoch or an earlier one. Only a leader has it.
    pub silences: Option<Box<Silences>>,
}

pub struct RangeTask {
    pub range: RangeId,
    /// The keys of the region, and its descriptor.
    pub route: Route,
    pub slot_index: Option<usize>,
    pub spare_index: Option<usize>,
    /// True if the range stopped naming this peer while the peer was probably away.
    pub was_removed_in_absence: bool,
    /// Until then the range may have a later epoch that was decided before this process started.
    catch_up_deadline: Option<Instant>,
    /// This peer's role when the task started.
    pub initial_role: Role,
    pub start_time: Instant,
    /// Signals a change that the range's leader should look at.
    pub wakeup: Notify,
    /// Signals that the holders' entries differ.
    pub divergence: Notify,
    pub state: Mutex<TaskState>,
}

impl RangeTask {
    /// `predecessors` are the tasks of the same keys at the previous epoch. `is_from_disk` is true for a
    /// region that an earlier process has stored.
    pub fn new<'a>(
        now: Instant,
        timing: &Timing,
        piece: &Piece<HeldRegion>,
        predecessors: impl Iterator<Item = &'a Arc<RangeTask>> + Clone,
        is_from_disk: bool,
    ) -> RangeTask {
        let mut slow_writes = SlowWrites::default();
        predecessors
            .clone()
            .for_each(|task| slow_writes.add_predecessor(&task.state.lock().slow_writes, now));
        let previous_state = predecessors.clone().map(|task| task.state.lock().fill_state).min();
        let last_store_time =
            predecessors.clone().filter_map(|task| task.state.lock().last_store_time).max();
        let silences = predecessors.clone().find_map(|task| {
            let mut silences = task.state.lock().silences.clone()?;
            silences.handle_new_epoch(&task.route.descriptor, &piece.value.region.descriptor);
            Some(silences)
        });
        let epoch = piece.value.region.descriptor.epoch;
        // A former holder is not sent every epoch, so only a member's gap shows an absence.
        let shows_absence = |task: &Arc<RangeTask>| match task.slot_index.or(task.spare_index) {
            Some(_) => {
                task.range.epoch + 1 < epoch || task.catch_up_deadline.is_some_and(|end| now < end)
            }
            None => task.was_removed_in_absence,
        };
        let was_removed_in_absence = piece.value.get_fragment_index().is_none()
            && (is_from_disk || predecessors.clone().any(shows_absence));
        let surveyed_health = predecessors.map(|task| task.state.lock().surveyed_health).max();
        let held = &piece.value;
        let descriptor = held.region.descriptor.clone();
        let slot_index = held.slot_index.map(usize::from);
        let is_settled = held.role == Role::Synced
            && slot_index.is_some_and(|index| {
                descriptor.slots[index].is_recorded_synced() && !descriptor.is_slot_filling(index)
            });
        RangeTask {
            range: descriptor.get_id(),
            route: Route {
                rectangle: piece.rectangle.clone(),
                descriptor,
                direction: Direction::Forward,
            },
            slot_index,
            spare_index: held.spare_index.map(usize::from),
            was_removed_in_absence,
            catch_up_deadline: is_from_disk.then(|| now + timing.spare_grace),
            initial_role: held.role,
            start_time: now,
            wakeup: Notify::new(),
            divergence: Notify::new(),
            state: Mutex::new(TaskState {
                next_survey_time: now + timing.first_survey_deadline,
                is_check_requested: false,
                surveyed_health: surveyed_health.unwrap_or_default(),
                is_survey_outdated: false,
                is_full: false,
                fill_state: match is_settled {
                    true => previous_state.unwrap_or(FillState::Complete),
                    false => FillState::Filling,
                },
                delivered_count: 0,
                needs_new_epoch: false,
                slow_writes,
                last_store_time,
                largest_summary: None,
                sibling_bounds: Vec::new(),
                requested_closure: None,
                requested_split_key: None,
                spare_changes: Vec::new(),
                spared_bytes: 0,
                last_update_time: None,
                silences,
            }),
        }
    }

    pub fn is_for_region(&self, piece: &Piece<HeldRegion>) -> bool {
        self.route.rectangle == piece.rectangle
            && self.range.epoch == piece.value.region.descriptor.epoch
    }

    /// Returns true if this peer holds a slot of a range that has only a part of the keys.
    pub fn has_slot_in_divided_keys(&self) -> bool {
        self.slot_index.is_some() && self.range.rectangle.interval != Default::default()
    }

    pub fn request_check(&self) {
        self.state.lock().is_check_requested = true;
        self.wakeup.notify_one();
    }

    pub fn is_degraded(&self) -> bool {
        let state = self.state.lock();
        state.surveyed_health != RangeHealth::Healthy
            || state.is_survey_outdated
            || self.slot_index.is_some() && state.fill_state != FillState::Complete
    }
}
