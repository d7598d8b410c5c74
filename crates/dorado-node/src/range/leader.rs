//! Surveys a range, and acts on what it finds.
//!
//! The first live holder leads: it surveys the others, publishes the descriptor and proposes the
//! next one. The others take over in order when its surveys stop. Leadership only avoids
//! duplicate work. Two leaders are safe, because Paxos decides.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Contact, Descriptor, SlotSet, maintenance::REPUBLICATION_SURVEY_COUNT, quorum::SLOT_COUNT,
    region::Role,
};
use dorado_net::TrafficClass;

use super::{plan::Planner, schedule::SurveySchedule, survey::Reports, task::RangeTask};
use crate::{
    peer::Peer,
    rpc::{
        Encoded,
        messages::{Publish, RequestCheck},
    },
};

/// Surveys after which a holder stops deferring to a leader that changes nothing. That leader may
/// be unable to reach a quorum that this holder reaches.
const MAX_DEFERRAL_COUNT: u32 = 4;

/// A change of health reaches the other holders after one in this many parts of the failure timeout.
const HEALTH_UPDATE_DIVISOR: u32 = 6;

/// Below this, anti-entropy costs little more than a survey.
const SMALL_RANGE_ENTRIES: u64 = 256;

#[derive(Default)]
struct Leadership {
    is_leading: bool,
    survey_count: u32,
    deferral_count: u32,
    /// Consecutive surveys in which the holders' entries differed.
    divergence_count: u32,
    publication_targets: Vec<Contact>,
    planner: Planner,
    schedule: SurveySchedule,
}

/// Returns the position of a slot in the order of leadership. The order starts at a slot that the
/// range's corner selects, so the children of a split, which have the same holders, have different
/// leaders.
pub fn get_leader_rank(descriptor: &Descriptor, slot_index: usize) -> usize {
    let start_sum: usize = descriptor.interval.start.iter().map(|byte| usize::from(*byte)).sum();
    let first_index = (start_sum + usize::from(descriptor.hashes.get_index())) % SLOT_COUNT;
    (slot_index + SLOT_COUNT - first_index) % SLOT_COUNT
}

/// Returns the first of `slots` in the order of leadership whose peer has been seen synced.
pub fn choose_leader(descriptor: &Descriptor, slots: SlotSet) -> Option<usize> {
    let established =
        slots.into_iter().filter(|&index| descriptor.slots[index].synced_epoch.is_some());
    established.min_by_key(|&index| get_leader_rank(descriptor, index))
}

impl Peer {
    pub(super) async fn lead_range(self: &Arc<Self>, task: &RangeTask, slot_index: usize) {
        let timeout = self.config.failure_timeout;
        let mut leadership = Leadership {
            is_leading: self.is_first_live(task, slot_index),
            ..Leadership::default()
        };
        // A restarted peer surveys at once, to catch up and to make its new incarnation known.
        let is_restarted = task.initial_role == Role::StandIn
            || task.route.descriptor.slots[slot_index].incarnation != self.incarnation;
        let mut interval = (leadership.is_leading || is_restarted).then_some(Duration::ZERO);
        loop {
            self.wait_for_turn(task, slot_index, interval).await;
            let is_leader = leadership.is_leading || self.is_first_live(task, slot_index);
            let permit = self.tasks.survey_permits.get_queue(is_leader).acquire().await;
            let leader_interval =
                leadership.is_leading.then(|| leadership.schedule.get_next_limit(timeout));
            let announced_health = task.state.lock().surveyed_health;
            let reports = self.survey_holders(task, leader_interval, permit.ok()).await;
            interval = self.act_on_survey(task, slot_index, &reports, &mut leadership).await;
            // The other holders learn the result of one survey from the next.
            if leadership.is_leading && task.state.lock().surveyed_health != announced_health {
                interval = interval.min(Some(timeout / HEALTH_UPDATE_DIVISOR));
            }
            self.sleep_with_jitter(timeout / 12).await;
        }
    }

    /// Returns true unless a holder that precedes this one as leader seems alive.
    pub(super) fn is_first_live(&self, task: &RangeTask, slot_index: usize) -> bool {
        self.guess_leader(&task.route.descriptor) == Some(slot_index)
    }

    pub(super) fn guess_leader(&self, descriptor: &Descriptor) -> Option<usize> {
        choose_leader(descriptor, SlotSet::ALL - self.get_suspected_slots(descriptor))
    }

    /// Returns the time until this holder's next survey, or `None` if another holder leads.
    async fn act_on_survey(
        self: &Arc<Self>,
        task: &RangeTask,
        slot_index: usize,
        reports: &Reports,
        leadership: &mut Leadership,
    ) -> Option<Duration> {
        let timeout = self.config.failure_timeout;
        let descriptor = &task.route.descriptor;
        let leader = reports.find_leader(descriptor);
        if leader == Some(slot_index) {
            self.publish_descriptor(task, leadership);
        }
        if !reports.has_quorum() {
            // The other holders may have left because this descriptor is superseded.
            leadership.is_leading = false;
            self.start_refresh(&task.route);
            leadership.deferral_count += 1;
            return Some(self.runtime.add_jitter(timeout * leadership.deferral_count.min(9) / 3));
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
        if leadership.divergence_count >= if is_small { 1 } else { 2 } {
            task.divergence.notify_one();
        }
        if let Some(decree) = self.plan_decree(task, reports, &mut leadership.planner).await {
            self.propose_decree(task, reports, decree).await;
            return Some(self.runtime.add_jitter(timeout / 6));
        }
        let Leadership { planner, schedule, .. } = leadership;
        let interval =
            self.runtime.add_jitter(schedule.record_survey(reports, planner.is_waiting, timeout));
        let until_replacement =
            planner.silences.next_due_time.map(|time| time.saturating_sub(self.runtime.now()));
        leadership.is_leading.then(|| interval.min(until_replacement.unwrap_or(interval)))
    }

    fn publish_descriptor(self: &Arc<Self>, task: &RangeTask, leadership: &mut Leadership) {
        if leadership.survey_count.is_multiple_of(REPUBLICATION_SURVEY_COUNT) {
            leadership.publication_targets.clear();
        }
        leadership.survey_count += 1;
        let targets = self.list_publication_targets(&task.route.descriptor);
        for contact in
            targets.iter().filter(|contact| !leadership.publication_targets.contains(contact))
        {
            let publication =
                self.send_control(*contact, Publish(vec![task.route.descriptor.clone()]));
            // Only the ring can tell a group of returning holders that their range was declared lost.
            let peer = self.clone();
            self.runtime.spawn(async move {
                peer.learn_descriptors(&publication.await.unwrap_or_default())
            });
        }
        leadership.publication_targets = targets;
    }

    /// Asks the leader of every held range to survey it.
    pub fn request_all_leader_checks(self: &Arc<Self>) {
        self.tasks.list_tasks().iter().for_each(|task| self.request_leader_check(task, None));
    }

    /// Asks `leader`, or else the holder that seems to lead, to survey the range.
    pub(super) fn request_leader_check(self: &Arc<Self>, task: &RangeTask, leader: Option<usize>) {
        self.send_check_request(&task.route.descriptor, leader);
    }

    /// Does the same for a range that this peer need not hold.
    pub fn send_check_request(
        self: &Arc<Self>,
        descriptor: &Arc<Descriptor>,
        leader: Option<usize>,
    ) {
        if let Some(index) = leader.or_else(|| self.guess_leader(descriptor)) {
            let request = Encoded::for_range(descriptor, RequestCheck);
            drop(self.call_holder(descriptor, index, &request, TrafficClass::Control, None));
        }
    }
}
