//! What this peer reports about its ranges. A range is healthy only on the evidence of a survey.
//!
//! A peer that restarts with an empty or older disk does not know what it lacks, and the other holders
//! have not seen it fail yet. So it announces its start before it reports itself ready. The holders
//! that hear it count their ranges with that peer as degraded until they have surveyed them.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use dorado_core::{
    Slot, SlotSet,
    census::Census,
    quorum::{READ_QUORUM, SLOT_COUNT},
    region::Role,
    survey::RangeHealth,
};
use futures::future::join_all;
use tokio::sync::Notify;

use super::{Maintenance, task::RangeTask};
use crate::rpc::messages::AnnounceStart;

/// The ring neighbours to which a start is announced. The other holders learn of it from surveys.
const ANNOUNCEMENT_COUNT: usize = 16;

#[derive(Default)]
pub struct HealthMonitor {
    /// Signals that the health of a range may have changed.
    pub wakeup: Notify,
    has_announced_start: AtomicBool,
}

impl Maintenance {
    pub fn has_announced_start(&self) -> bool {
        self.health.has_announced_start.load(Ordering::Relaxed)
    }

    /// Announces this peer's start, and then logs each change of the number of unreadable ranges.
    pub async fn run_health_monitor(self: Arc<Self>) {
        let monitor = &self.health;
        self.ring.wait_until_joined().await;
        self.announce_start().await;
        monitor.has_announced_start.store(true, Ordering::Relaxed);
        let mut logged_count = 0;
        loop {
            // The end of a suspicion signals nothing, so a count above 0 is polled.
            if logged_count == 0 {
                monitor.wakeup.notified().await;
            }
            self.runtime.sleep(self.timing.failure_timeout).await;
            let count = self.count_ranges(RangeHealth::Unreadable);
            match count {
                _ if count == logged_count => {}
                0 => tracing::info!("no range of this peer is unreadable any more"),
                _ => tracing::warn!(
                    "{count} of this peer's {} ranges are unreadable; run `dorado doctor`",
                    self.regions.get_totals().slot_count
                ),
            }
            logged_count = count;
        }
    }

    async fn announce_start(self: &Arc<Self>) {
        let neighbours = self.ring.list_neighbours(ANNOUNCEMENT_COUNT);
        let announcement =
            AnnounceStart { contact: self.ring.get_contact(), incarnation: self.ring.incarnation };
        let calls = neighbours.into_iter().map(|contact| {
            self.ring.rpc.await_briefly(self.ring.send_control(contact, announcement))
        });
        join_all(calls).await;
    }

    pub fn handle_announce_start(&self, AnnounceStart { contact, incarnation }: AnnounceStart) {
        // An emptied peer has a new id, and probably the address of its earlier one.
        let is_earlier_process = |slot: &Slot| {
            (slot.contact.id == contact.id || slot.contact.address == contact.address)
                && slot.incarnation != incarnation
                && slot.contact.id != self.ring.get_id()
        };
        for task in self.list_tasks().iter().filter(|task| task.slot_index.is_some()) {
            if task.route.descriptor.slots.iter().any(is_earlier_process) {
                task.state.lock().is_survey_outdated = true;
                task.request_check();
            }
        }
    }

    /// Counts the ranges in which this peer holds a slot, and whose health is `health` or worse.
    pub fn count_ranges(&self, health: RangeHealth) -> u64 {
        let tasks = self.list_tasks();
        let held = tasks.iter().filter(|task| task.slot_index.is_some());
        held.filter(|task| self.estimate_health(task) >= health).count() as u64
    }

    /// Returns this peer's part of the network's totals. A range's first live holder counts it.
    pub fn count_range_totals(&self) -> Census {
        let mut census = Census::default();
        for task in self.list_tasks() {
            let Some(slot_index) = task.slot_index else { continue };
            let descriptor = &task.route.descriptor;
            let live_slots = SlotSet::ALL - self.ring.get_suspected_slots(descriptor);
            let is_counted = live_slots.into_iter().next() == Some(slot_index);
            let health = self.estimate_health(&task);
            census.range_count += u64::from(is_counted);
            census.degraded_range_count += u64::from(is_counted && health >= RangeHealth::Degraded);
            if is_counted && let Ok(summary) = self.regions.get_summary(&task.range, Role::Unsynced)
            {
                census.data_sample.add_range(&task.range.rectangle, summary.value_bytes);
            }
            if health == RangeHealth::Unreadable {
                census.unreadable_ranges.add_range(&descriptor.interval, is_counted);
            }
            if descriptor.has_open_loss {
                census.lost_ranges.add_range(&descriptor.interval, is_counted);
            }
            // Only the leader's survey is recent. An idle range is surveyed rarely, so it is repeated.
            if self.is_first_live(&task, slot_index) && task.state.lock().is_full {
                census.full_ranges.add_range(&descriptor.interval, true);
                task.request_check();
            }
        }
        census
    }

    /// Combines the last survey with what the failure detector has found since.
    fn estimate_health(&self, task: &RangeTask) -> RangeHealth {
        let descriptor = &task.route.descriptor;
        let live_count = SLOT_COUNT - self.ring.get_suspected_slots(descriptor).len();
        let surveyed_health = task.state.lock().surveyed_health;
        if live_count < READ_QUORUM || surveyed_health == RangeHealth::Unreadable {
            RangeHealth::Unreadable
        } else if live_count < SLOT_COUNT || task.is_degraded() || !descriptor.is_recorded_synced()
        {
            RangeHealth::Degraded
        } else {
            RangeHealth::Healthy
        }
    }
}
