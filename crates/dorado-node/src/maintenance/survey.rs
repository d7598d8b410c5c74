//! A survey asks every holder of a range for its state. It also spreads the descriptor, and finds
//! a newer one.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    RangeId,
    maintenance::MAX_IDLE_TIMEOUTS,
    quorum::READ_QUORUM,
    region::Role,
    survey::{FillState, HolderReport, RangeHealth, Reports},
};
use futures::future::{OptionFuture, join};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{
    Maintenance,
    task::{RangeTask, TaskState},
};
use crate::{
    holder::HeldRegion,
    quorum::collect_reports,
    ring::LocalStore,
    rpc::{
        Outcome, Reply,
        messages::{ShownPosition, Survey},
    },
};

/// Bounds the surveys in flight, so that their rate falls when the answers slow down. Otherwise a
/// mass restart, in which every holder surveys every range, keeps the network congested for good.
pub struct SurveyPermits {
    leaders: Semaphore,
    others: Semaphore,
    /// For repair, handoff and the other jobs.
    jobs: Semaphore,
}

impl Default for SurveyPermits {
    fn default() -> SurveyPermits {
        SurveyPermits {
            leaders: Semaphore::new(8),
            others: Semaphore::new(4),
            jobs: Semaphore::new(8),
        }
    }
}

impl SurveyPermits {
    /// A leader has its own queue, so a replacement never waits for the ranges that others lead.
    pub fn get_queue(&self, is_leader: bool) -> &Semaphore {
        if is_leader { &self.leaders } else { &self.others }
    }
}

impl Maintenance {
    /// Surveys the range for a job other than its leadership.
    pub(super) async fn survey_holders(self: &Arc<Self>, task: &RangeTask) -> Reports {
        self.run_survey(task, None, self.survey_permits.jobs.acquire().await.ok()).await
    }

    pub(super) async fn run_survey(
        self: &Arc<Self>,
        task: &RangeTask,
        leader_interval: Option<Duration>,
        permit: Option<SemaphorePermit<'_>>,
    ) -> Reports {
        let was_outdated = task.state.lock().is_survey_outdated;
        let must_catch_up =
            self.regions.read_region(&task.range, Role::Unsynced, HeldRegion::must_catch_up);
        let must_catch_up = must_catch_up.is_ok_and(|reply| reply.value);
        let descriptor = &task.route.descriptor;
        let create_survey = || Survey {
            leader_interval,
            log_position: Some(self.regions.get_shown_position()),
            health: task.state.lock().surveyed_health,
        };
        let poll = collect_reports(&self.ring, descriptor, create_survey(), permit);
        let consultation =
            OptionFuture::from(must_catch_up.then(|| self.ring.consult_witnesses(descriptor)));
        let (mut reports, _) = join(poll, consultation).await;
        let mut role = self.read_role(task);
        let has_regained_witnesses =
            must_catch_up && role == Role::StandIn && self.ring.has_exceeded_witness_timeout();
        if self.must_wait_for_witnesses(task) || has_regained_witnesses {
            while self.must_wait_for_witnesses(task) {
                self.runtime.sleep(self.timing.min_survey_interval).await;
            }
            role = self.read_role(task);
            let permit = self.survey_permits.get_queue(leader_interval.is_some()).acquire().await;
            self.ring.ask_witnesses_for_successors(descriptor).await;
            reports = collect_reports(&self.ring, descriptor, create_survey(), permit.ok()).await;
        }
        if must_catch_up || role != Role::StandIn {
            self.regions.mark_caught_up(&task.range, role);
        }
        let mut state = task.state.lock();
        state.largest_summary = reports.find_largest_summary();
        state.is_full = reports.is_range_full();
        state.is_survey_outdated &= !was_outdated;
        // Each epoch makes the holders that lack fragments look for them again, which proves nothing yet.
        let is_still_unreadable = state.surveyed_health == RangeHealth::Unreadable
            && reports.get_complete_slots().len() < READ_QUORUM;
        let health =
            if is_still_unreadable { RangeHealth::Unreadable } else { reports.assess_health() };
        self.record_health(&mut state, health);
        reports
    }

    /// Returns true if this peer would stand in with a disk that a witness may still reveal as old.
    fn must_wait_for_witnesses(&self, task: &RangeTask) -> bool {
        let needs_witnesses = |held: &HeldRegion| {
            held.role == Role::StandIn
                && held.region.needs_witnesses(self.ring.get_id(), self.ring.incarnation)
        };
        self.ring.is_waiting_for_witnesses()
            && !self.regions.has_flagged_regions()
            && (self.regions.read_region(&task.range, Role::Unsynced, needs_witnesses))
                .is_ok_and(|reply| reply.value)
    }

    fn read_role(&self, task: &RangeTask) -> Role {
        let reply = self.regions.read_region(&task.range, Role::Unsynced, |held| held.role);
        reply.map_or(Role::Unsynced, |reply| reply.value)
    }

    fn record_health(&self, state: &mut TaskState, health: RangeHealth) {
        state.surveyed_health = health;
        if health == RangeHealth::Unreadable {
            self.health.wakeup.notify_one();
        }
    }

    pub fn handle_survey(
        &self,
        range: &RangeId,
        request: Survey,
    ) -> Outcome<(HolderReport, ShownPosition)> {
        if let Some(shown) = request.log_position {
            self.ring.record_shown_position(shown);
        }
        let load = self.holder.get_load_for(&range.rectangle);
        let traffic = self.holder.get_traffic();
        let range_load = self.holder.get_recent_load(&range.rectangle);
        let (summary, digest_changes) = self.regions.get_summary_with_changes(range)?;
        let missing_witnesses = self.ring.list_missing_witnesses();
        let has_unnamed_witnesses = self.regions.has_unnamed_witnesses();
        let mut reply = self.regions.read_region(range, Role::Unsynced, |held| HolderReport {
            address: self.ring.get_contact().address,
            load,
            traffic,
            range_load,
            role: held.role,
            is_named_synced: held.region.is_named_synced(self.ring.get_id()),
            summary,
            digest_changes,
            missing_witnesses: match held.region.is_restored {
                true => has_unnamed_witnesses.then(Vec::new),
                false => missing_witnesses.filter(|_| {
                    held.region.needs_witnesses(self.ring.get_id(), self.ring.incarnation)
                }),
            },
            fill_state: FillState::Filling,
            synced_mark: held.region.synced_mark,
            // An accepted proposal that is left undecided would block a merge, and an abandoned rise
            // of the cutoffs would refuse writes.
            needs_new_epoch: held.region.acceptor.has_accepted()
                || held.announced_cutoffs.get_step_count() > 0,
        })?;
        let task = self.get_task(range)?;
        // A holder that has regained its witnesses catches up by a survey of its own.
        let must_catch_up =
            || self.regions.read_region(range, Role::Unsynced, HeldRegion::must_catch_up);
        if self.ring.has_exceeded_witness_timeout() && must_catch_up()?.value {
            task.request_check();
        }
        let mut state = task.state.lock();
        if let Some(interval) = request.leader_interval {
            // The leader adds up to a quarter as jitter.
            state.next_survey_time = self.runtime.now()
                + interval.min(self.timing.failure_timeout * MAX_IDLE_TIMEOUTS) * 5 / 4;
            self.record_health(&mut state, request.health);
        }
        if let Some(fault) = self.holder.get_disk_fault() {
            return Err(fault.into());
        }
        reply.value.fill_state = state.fill_state;
        reply.value.needs_new_epoch |= state.needs_new_epoch;
        Ok(Reply {
            value: (reply.value, self.regions.get_shown_position()),
            sequence: reply.sequence,
        })
    }
}
