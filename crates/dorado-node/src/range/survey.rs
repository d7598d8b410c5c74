//! A survey asks every holder of a range for its state. It also spreads the descriptor, and finds
//! a newer one.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Descriptor, RangeId, SlotSet,
    maintenance::MAX_IDLE_TIMEOUTS,
    placement::PeerLoad,
    quorum::READ_QUORUM,
    region::Role,
    restore::{QuorumRule, SurvivingHolder},
    row::RegionSummary,
};
use futures::future::{OptionFuture, join};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{
    leader::choose_leader,
    task::{RangeTask, TaskState},
};
use crate::{
    RangeHealth,
    holder::Outcome,
    peer::Peer,
    rpc::messages::{FillState, HolderReport, Survey},
};

/// Bounds the surveys in flight, so that their rate falls when the answers slow down. Otherwise a
/// mass restart, in which every holder surveys every range, keeps the network congested for good.
pub struct SurveyPermits {
    leaders: Semaphore,
    others: Semaphore,
}

impl Default for SurveyPermits {
    fn default() -> SurveyPermits {
        SurveyPermits { leaders: Semaphore::new(8), others: Semaphore::new(4) }
    }
}

impl SurveyPermits {
    /// A leader has its own queue, so a replacement never waits for the ranges that others lead.
    pub fn get_queue(&self, is_leader: bool) -> &Semaphore {
        if is_leader { &self.leaders } else { &self.others }
    }
}

/// The holders' answers at one epoch, by slot.
pub struct Reports(pub Vec<Option<HolderReport>>);

impl Reports {
    /// Returns the slots that answered with a report for which `predicate` is true.
    pub fn select_slots(&self, predicate: impl Fn(&HolderReport) -> bool) -> SlotSet {
        SlotSet::from_predicate(|index| self.0[index].as_ref().is_some_and(&predicate))
    }

    pub fn get_slots_with_role(&self, minimum_role: Role) -> SlotSet {
        self.select_slots(|report| report.role >= minimum_role)
    }

    /// Returns true if the holders that answered can decide the next descriptor.
    pub fn has_quorum(&self) -> bool {
        self.count_voters() >= QuorumRule::DEFAULT.size
    }

    /// Returns the holders that have the range's entries, as of now or of a backup.
    pub fn list_surviving_holders(&self) -> Vec<SurvivingHolder> {
        let convert = |(slot_index, report): (usize, &Option<HolderReport>)| {
            let report = report.as_ref().filter(|report| report.role >= Role::Restored)?;
            Some(SurvivingHolder {
                slot_index,
                incarnation: report.load.incarnation,
                mark: report.synced_mark?,
            })
        };
        self.0.iter().enumerate().filter_map(convert).collect()
    }

    pub fn count_voters(&self) -> usize {
        QuorumRule::DEFAULT.count_members(self.0.iter().flatten().map(|report| report.role))
    }

    /// Returns the highest entry count and value bytes that any holder has.
    pub fn find_largest_summary(&self) -> Option<RegionSummary> {
        let summaries = self.0.iter().flatten().map(|report| report.summary);
        let value_bytes = summaries.clone().map(|summary| summary.value_bytes).max()?;
        Some(RegionSummary { value_bytes, ..summaries.max_by_key(|summary| summary.entry_count)? })
    }

    pub fn list_loads(&self) -> Vec<PeerLoad> {
        self.0.iter().flatten().map(|report| report.load.clone()).collect()
    }

    /// Returns the voter that should lead. By convention only it proposes.
    pub fn find_leader(&self, descriptor: &Descriptor) -> Option<usize> {
        choose_leader(descriptor, self.get_slots_with_role(Role::StandIn))
    }

    /// Returns the holders that are synced and have every fragment.
    pub fn get_complete_slots(&self) -> SlotSet {
        self.select_slots(|report| {
            report.role == Role::Synced && report.fill_state == FillState::Complete
        })
    }

    pub fn is_healthy(&self) -> bool {
        self.get_complete_slots() == SlotSet::ALL
    }

    pub fn assess_health(&self) -> RangeHealth {
        // A holder that is still filling its slot may find every fragment on earlier holders.
        let sources = self.select_slots(|report| {
            report.role == Role::Synced && report.fill_state != FillState::Incomplete
        });
        match sources.len() {
            ..READ_QUORUM => RangeHealth::Unreadable,
            _ if self.is_healthy() => RangeHealth::Healthy,
            _ => RangeHealth::Degraded,
        }
    }

    /// Returns true if two synced holders have different entries.
    pub fn has_divergent_entries(&self) -> bool {
        let synced = self.0.iter().flatten().filter(|report| report.role == Role::Synced);
        let mut digests = synced.map(|report| report.summary.entry_digest);
        digests.next().is_some_and(|first| digests.any(|digest| digest != first))
    }
}

impl Peer {
    pub(super) async fn survey_holders(
        self: &Arc<Self>,
        task: &RangeTask,
        leader_interval: Option<Duration>,
        permit: Option<SemaphorePermit<'_>>,
    ) -> Reports {
        let was_outdated = task.state.lock().is_survey_outdated;
        let is_caught_up = task.state.lock().is_caught_up;
        let descriptor = &task.route.descriptor;
        let log_position = Some(self.holder.get_shown_position());
        let survey =
            Survey { leader_interval, health: task.state.lock().surveyed_health, log_position };
        let poll = self.poll_holders_with_permit(descriptor, survey, permit);
        let consultation =
            OptionFuture::from((!is_caught_up).then(|| self.consult_witnesses(descriptor)));
        let reports = Reports(join(poll, consultation).await.0);
        for report in reports.0.iter().flatten() {
            self.witness.lock().record_position(report.log_position);
        }
        let mut state = task.state.lock();
        state.is_caught_up = true;
        state.largest_summary = reports.find_largest_summary();
        state.is_survey_outdated &= !was_outdated;
        // Each epoch makes the holders that lack fragments look for them again, which proves nothing yet.
        let is_still_unreadable = state.surveyed_health == RangeHealth::Unreadable
            && reports.get_complete_slots().len() < READ_QUORUM;
        let health =
            if is_still_unreadable { RangeHealth::Unreadable } else { reports.assess_health() };
        self.record_health(&mut state, health);
        reports
    }

    fn record_health(&self, state: &mut TaskState, health: RangeHealth) {
        state.surveyed_health = health;
        if health == RangeHealth::Unreadable {
            self.tasks.health.wakeup.notify_one();
        }
    }

    pub fn handle_survey(&self, range: &RangeId, request: Survey) -> Outcome<HolderReport> {
        request
            .log_position
            .into_iter()
            .for_each(|shown| self.witness.lock().record_position(shown));
        let log_position = self.holder.get_shown_position();
        let load = self.get_load_for(&range.rectangle);
        let (traffic, range_load) = (self.get_traffic(), self.get_recent_load(&range.rectangle));
        let mut reply = self.holder.read_region(range, Role::Unsynced, |held| HolderReport {
            address: self.get_contact().address,
            load,
            traffic,
            range_load,
            log_position,
            role: held.role,
            is_named_synced: held.region.is_named_synced(self.get_id()),
            summary: held.summary,
            fill_state: FillState::Filling,
            synced_mark: held.region.synced_mark,
            // An accepted proposal that is left undecided would block a merge.
            needs_new_epoch: held.region.acceptor.has_accepted(),
        })?;
        let task = self.tasks.get_task(range)?;
        let mut state = task.state.lock();
        if let Some(interval) = request.leader_interval {
            // The leader adds up to a quarter as jitter.
            state.next_survey_time = self.runtime.now()
                + interval.min(self.config.failure_timeout * MAX_IDLE_TIMEOUTS) * 5 / 4;
            self.record_health(&mut state, request.health);
        }
        reply.value.fill_state = state.fill_state;
        reply.value.needs_new_epoch |= state.needs_new_epoch;
        Ok(reply)
    }
}
