//! Surveys a range, and acts on what it finds.
//!
//! The first live holder leads: it surveys the others, publishes the descriptor and proposes the
//! next one. The others take over in order when its surveys stop. Leadership only avoids
//! duplicate work. Two leaders are safe, because Paxos decides.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Contact, RangeId, maintenance::REPUBLICATION_SURVEY_COUNT, quorum::COMMIT_QUORUM, region::Role,
    survey::Reports,
};

use super::{Maintenance, plan::Planning, schedule::SurveySchedule, task::RangeTask};
use crate::{
    quorum::send_check_request,
    rpc::messages::{Publish, Refusal},
};

/// Surveys after which a holder stops deferring to a leader that changes nothing. That leader may
/// be unable to reach a quorum that this holder reaches.
const MAX_DEFERRAL_COUNT: u32 = 4;

/// The longest survey interval of a range without a quorum, in the steps of a degraded range.
const MAX_STEPS_WITHOUT_QUORUM: u32 = 9;

/// Below this, anti-entropy costs little more than a survey.
const SMALL_RANGE_ENTRIES: u64 = 256;

struct Leadership {
    is_leading: bool,
    survey_count: u32,
    deferral_count: u32,
    /// Consecutive surveys in which the holders' entries differed.
    divergence_count: u32,
    publication_targets: Vec<Contact>,
    planning: Planning,
    schedule: SurveySchedule,
}

impl Maintenance {
    pub(super) async fn lead_range(self: &Arc<Self>, task: &RangeTask, slot_index: usize) {
        let mut leadership = Leadership {
            is_leading: self.is_first_live(task, slot_index),
            survey_count: 0,
            deferral_count: 0,
            divergence_count: 0,
            publication_targets: Vec::new(),
            planning: Planning::new(task, self.timing.clone()),
            schedule: SurveySchedule::default(),
        };
        // A restarted peer surveys at once, to catch up and to make its new incarnation known.
        let is_restarted = task.initial_role == Role::StandIn
            || task.route.descriptor.slots[slot_index].incarnation != self.ring.incarnation;
        // A leader with a failed store is not suspected, so each epoch would wait for another takeover.
        let silences = leadership.planning.planner.get_silences();
        let is_leader_silent = (self.ring.guess_leader(&task.route.descriptor))
            .is_some_and(|leader| silences.is_silent(leader, self.runtime.now(), &self.timing));
        let mut interval =
            (leadership.is_leading || is_restarted || is_leader_silent).then_some(Duration::ZERO);
        loop {
            self.wait_for_turn(task, slot_index, interval).await;
            let is_leader = leadership.is_leading || self.is_first_live(task, slot_index);
            let permit = self.survey_permits.get_queue(is_leader).acquire().await;
            let leader_interval =
                leadership.is_leading.then(|| leadership.schedule.get_next_limit(&self.timing));
            let announced_health = task.state.lock().surveyed_health;
            leadership.planning.survey_start_time = self.runtime.now();
            let reports = self.run_survey(task, leader_interval, permit.ok()).await;
            interval = self.act_on_survey(task, slot_index, &reports, &mut leadership).await;
            // The other holders learn the result of one survey from the next.
            if leadership.is_leading && task.state.lock().surveyed_health != announced_health {
                interval = interval.min(Some(self.timing.follow_up_survey_delay));
            }
            let pause = self.ring.rpc.extend_for_lag(self.timing.min_survey_interval);
            self.sleep_with_jitter(pause).await;
        }
    }

    /// Returns true unless a holder that precedes this one as leader seems alive.
    pub(super) fn is_first_live(&self, task: &RangeTask, slot_index: usize) -> bool {
        self.ring.guess_leader(&task.route.descriptor) == Some(slot_index)
    }

    /// Returns the time until this holder's next survey, or `None` if another holder leads.
    async fn act_on_survey(
        self: &Arc<Self>,
        task: &RangeTask,
        slot_index: usize,
        reports: &Reports,
        leadership: &mut Leadership,
    ) -> Option<Duration> {
        let descriptor = &task.route.descriptor;
        let leader = reports.find_leader(descriptor);
        if leader == Some(slot_index) {
            self.publish_descriptor(task, leadership);
        }
        if !reports.has_quorum(descriptor) {
            // The other holders may have left because this descriptor is superseded.
            leadership.is_leading = false;
            self.ring.start_refresh(&task.route);
            leadership.deferral_count += 1;
            return Some(self.runtime.add_jitter(
                self.timing.degraded_survey_step
                    * leadership.deferral_count.min(MAX_STEPS_WITHOUT_QUORUM),
            ));
        }
        leadership.is_leading = leader == Some(slot_index);
        if !leadership.is_leading && leadership.deferral_count < MAX_DEFERRAL_COUNT {
            self.request_leader_check(task, leader);
            leadership.deferral_count += 1;
            return None;
        }
        leadership.deferral_count = 0;
        leadership.divergence_count =
            if reports.has_divergent_entries() { leadership.divergence_count + 1 } else { 0 };
        // Writes in flight make digests differ for a moment, so one difference means little.
        let is_small = reports
            .find_largest_summary()
            .is_some_and(|summary| summary.entry_count < SMALL_RANGE_ENTRIES);
        // New and restarted holders count in the leader's quorum, but not in that of anti-entropy.
        let can_compare = reports.get_slots_with_role(Role::Synced).len() >= COMMIT_QUORUM;
        if can_compare && leadership.divergence_count >= if is_small { 1 } else { 2 } {
            task.divergence.notify_one();
        }
        if let Some(decree) = self.plan_decree(task, reports, &mut leadership.planning).await {
            self.propose_decree(task, reports, decree).await;
            return Some(self.runtime.add_jitter(self.timing.follow_up_survey_delay));
        }
        let Leadership { planning: Planning { planner, .. }, schedule, .. } = leadership;
        let interval = self.runtime.add_jitter(schedule.record_survey(
            reports,
            planner.is_waiting(),
            &self.timing,
        ));
        let until_replacement =
            planner.get_next_replacement_time().map(|time| time.saturating_sub(self.runtime.now()));
        let limits = [until_replacement, self.get_expiry_interval(task, reports)];
        leadership.is_leading.then(|| limits.into_iter().flatten().fold(interval, Duration::min))
    }

    fn publish_descriptor(self: &Arc<Self>, task: &RangeTask, leadership: &mut Leadership) {
        if leadership.survey_count.is_multiple_of(REPUBLICATION_SURVEY_COUNT) {
            leadership.publication_targets.clear();
        }
        leadership.survey_count += 1;
        let targets = self.ring.list_publication_targets(&task.route.descriptor);
        for contact in
            targets.iter().filter(|contact| !leadership.publication_targets.contains(contact))
        {
            let publication =
                self.ring.send_control(*contact, Publish(vec![task.route.descriptor.clone()]));
            // Only the ring can tell a group of returning holders that their range was declared lost.
            let maintenance = self.clone();
            self.runtime.spawn(async move {
                maintenance.ring.learn_descriptors(&publication.await.unwrap_or_default())
            });
        }
        leadership.publication_targets = targets;
    }

    pub fn handle_request_check(&self, range: &RangeId) -> Result<(), Refusal> {
        self.get_task(range).map(|task| task.request_check())
    }

    /// Asks the leader of every held range to survey it.
    pub fn request_all_leader_checks(self: &Arc<Self>) {
        self.list_tasks().iter().for_each(|task| self.request_leader_check(task, None));
    }

    /// Asks `leader`, or else the holder that seems to lead, to survey the range.
    pub(super) fn request_leader_check(self: &Arc<Self>, task: &RangeTask, leader: Option<usize>) {
        send_check_request(&self.ring, &task.route.descriptor, leader);
    }
}
