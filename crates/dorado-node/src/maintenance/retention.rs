//! Raises the cutoffs of [`dorado_core::retention`], and deletes the rows below them.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Activity, Descriptor, KeyInterval, Rectangle, SlotSet,
    paxos::Decree,
    reconfiguration::Successor,
    region::Role,
    retention::{Cutoffs, select_agreed_time},
    survey::{FillState, Reports},
};
use dorado_runtime::Instant;

use super::{Maintenance, task::RangeTask};
use crate::rpc::messages::Refusal;

/// The pause between two batches, in which other tasks run.
const BATCH_DELAY: Duration = Duration::from_millis(1);

/// When a leader next looks for expired rows, unless another policy arrives first.
pub struct ExpiryCheck {
    serial: u64,
    time: Instant,
}

/// Returns true if `decree` raises no cutoff of `own`, or of its partner in a merge, above `permitted`.
fn is_rise_within(own: &Arc<Descriptor>, decree: &Decree, permitted: &Cutoffs) -> bool {
    let parents = decree.merged.as_ref().map_or(std::slice::from_ref(own), |parents| parents);
    parents.iter().all(|parent| {
        decree.successors.iter().all(|next| {
            let interval = parent.interval.intersect(&next.interval);
            interval.is_empty()
                || next.cutoffs.is_within(&parent.cutoffs.raise(permitted, &interval), &interval)
        })
    })
}

/// Returns the cutoffs of `decree`, valid for all keys, if it raises one.
pub(super) fn find_raised_cutoffs(own: &Arc<Descriptor>, decree: &Decree) -> Option<Cutoffs> {
    let parts = decree.successors.iter().map(|next| (&next.interval, &next.cutoffs));
    (!is_rise_within(own, decree, &Cutoffs::default()))
        .then(|| Cutoffs::combine(&Vec::from_iter(parts), &KeyInterval::default()))
}

impl Maintenance {
    /// Has each range that this peer leads apply a new policy.
    pub(super) async fn watch_policy(&self) {
        loop {
            self.ring.wait_for_new_policy().await;
            for task in self.list_tasks() {
                if task.slot_index.is_some_and(|index| self.is_first_live(&task, index)) {
                    task.request_check();
                }
            }
        }
    }

    /// Returns the time until the cutoffs may rise. A new epoch restarts the timeouts of a purge, a
    /// merge and a Sync, so those come first.
    fn get_expiry_delay(&self, task: &RangeTask, reports: &Reports) -> Duration {
        let settled = reports.select_slots(|report| {
            report.role == Role::Synced && report.fill_state != FillState::Filling
        });
        let min_epoch_age = match settled {
            SlotSet::ALL => self.timing.expiry_epoch_age,
            _ => 2 * self.timing.unsynced_holder_timeout,
        };
        (task.start_time + min_epoch_age).saturating_sub(self.runtime.now())
    }

    /// Returns the longest time until the leader's next survey that the policy allows.
    pub(super) fn get_expiry_interval(
        &self,
        task: &RangeTask,
        reports: &Reports,
    ) -> Option<Duration> {
        let rise_interval = self.ring.get_policy()?.policy.get_rise_interval()?;
        let delay = self.get_expiry_delay(task, reports);
        Some(if delay.is_zero() { rise_interval } else { delay })
    }

    /// Returns the range's cutoffs at `unix_time`, if they are higher than its present ones.
    fn compute_cutoffs(&self, task: &RangeTask, unix_time: Duration) -> Option<Cutoffs> {
        let descriptor = &task.route.descriptor;
        let current = descriptor.cutoffs.restrict(&descriptor.interval);
        let permitted = self.ring.get_policy()?.policy.compute_cutoffs(unix_time);
        Some(current.raise(&permitted, &descriptor.interval)).filter(|raised| *raised != current)
    }

    /// Returns true if `cutoffs` would delete a row, or shorten the descriptor.
    async fn are_cutoffs_useful(&self, task: &RangeTask, cutoffs: &Cutoffs) -> bool {
        if cutoffs.get_step_count() < task.route.descriptor.cutoffs.get_step_count() {
            return true;
        }
        let mut remainder = Some(task.range.rectangle.clone());
        while let Some(keys) = remainder
            && let Ok(batch) = self.regions.select_expired_rows(&keys, cutoffs)
        {
            if !batch.rows.is_empty() {
                return true;
            }
            remainder = batch.remainder;
            self.runtime.sleep(BATCH_DELAY).await;
        }
        false
    }

    /// Returns the time that a quorum of the holders' clocks has passed. This peer then also has the
    /// newest of their policies.
    async fn fetch_agreed_time(
        self: &Arc<Self>,
        task: &RangeTask,
        reports: &Reports,
    ) -> Option<Duration> {
        let answering = reports.get_slots_with_role(Role::Unsynced).into_iter();
        let holders = answering.map(|index| task.route.descriptor.slots[index].contact).collect();
        select_agreed_time(self.ring.exchange_policies(holders).await)
    }

    /// Returns the decree that raises the cutoffs, if one is due.
    pub(super) async fn plan_expiry(
        self: &Arc<Self>,
        task: &RangeTask,
        reports: &Reports,
        next_check: &mut Option<ExpiryCheck>,
    ) -> Option<Decree> {
        let signed = self.ring.get_policy()?;
        let (serial, now) = (signed.policy.serial, self.runtime.now());
        // Half, so that no survey of `get_expiry_interval` comes too early.
        let check_interval = signed.policy.get_rise_interval()? / 2;
        let is_early =
            next_check.as_ref().is_some_and(|next| next.serial == serial && now < next.time);
        if is_early || !self.get_expiry_delay(task, reports).is_zero() {
            return None;
        }
        let cutoffs = self.compute_cutoffs(task, self.fetch_agreed_time(task, reports).await?);
        if let Some(cutoffs) = cutoffs
            && self.are_cutoffs_useful(task, &cutoffs).await
        {
            let mut successor = Successor::new(&task.route.descriptor);
            successor.raise_cutoffs(&cutoffs);
            return Some(successor.finish(&[]));
        }
        *next_check = Some(ExpiryCheck { serial, time: now + check_interval });
        None
    }

    /// Raises the cutoffs in a `decree` that is due for another reason, or a range that keeps changing
    /// would delete nothing. The exchange with the holders delays no replacement and no spreading.
    pub(super) async fn add_expiry(
        self: &Arc<Self>,
        task: &RangeTask,
        reports: &Reports,
        mut decree: Decree,
    ) -> Decree {
        if decree.merged.is_none()
            && reports.get_slots_with_role(Role::Unsynced) == SlotSet::ALL
            && decree.successors.iter().all(|next| next.activity != Activity::Spreading)
            && self.compute_cutoffs(task, self.runtime.get_unix_time()).is_some()
            && let Some(unix_time) = self.fetch_agreed_time(task, reports).await
            && let Some(cutoffs) = self.compute_cutoffs(task, unix_time)
        {
            for next in decree.successors.iter_mut().map(Arc::make_mut) {
                next.cutoffs = next.cutoffs.raise(&cutoffs, &next.interval);
            }
        }
        decree
    }

    /// Returns true unless a merge with `left` would expire a reading that the policy keeps. Sibling
    /// partitions take the higher of their cutoffs, which a shorter period may have set in only one.
    pub(super) async fn does_policy_allow_merge(
        self: &Arc<Self>,
        task: &RangeTask,
        reports: &Reports,
        left: &Descriptor,
    ) -> bool {
        let Descriptor { interval, cutoffs, .. } = &*task.route.descriptor;
        let is_permitted = |permitted: &Cutoffs| {
            [(cutoffs, &left.cutoffs), (&left.cutoffs, cutoffs)]
                .into_iter()
                .all(|(own, other)| other.is_within(&own.raise(permitted, interval), interval))
        };
        left.interval != *interval || self.does_policy_allow(task, reports, is_permitted).await
    }

    /// Returns true unless `decree` would expire a reading that the holders' newest policy keeps.
    pub(super) async fn does_policy_allow_decree(
        self: &Arc<Self>,
        task: &RangeTask,
        reports: &Reports,
        decree: &Decree,
    ) -> bool {
        let is_permitted =
            |permitted: &Cutoffs| is_rise_within(&task.route.descriptor, decree, permitted);
        self.does_policy_allow(task, reports, is_permitted).await
    }

    /// Applies `is_permitted` to the cutoffs of the holders' newest policy, if the answer depends on them.
    async fn does_policy_allow(
        self: &Arc<Self>,
        task: &RangeTask,
        reports: &Reports,
        is_permitted: impl Fn(&Cutoffs) -> bool,
    ) -> bool {
        if is_permitted(&Cutoffs::default()) {
            return true;
        }
        let unix_time = self.fetch_agreed_time(task, reports).await;
        (unix_time.zip(self.ring.get_policy()))
            .is_some_and(|(time, signed)| is_permitted(&signed.policy.compute_cutoffs(time)))
    }

    /// Deletes the rows of expired readings. No answer at this epoch shows them.
    pub(super) async fn drop_expired_rows(&self, task: &RangeTask) {
        let cutoffs = &task.route.descriptor.cutoffs;
        let mut remainder = (cutoffs.get_step_count() > 0).then(|| task.range.rectangle.clone());
        while let Some(keys) = &remainder {
            match self.drop_expired_batch(task, keys).await {
                Ok(None) => return,
                Ok(later_keys) => remainder = later_keys,
                Err(_) => self.sleep_with_jitter(self.timing.repair_interval).await,
            }
            self.runtime.sleep(BATCH_DELAY).await;
        }
    }

    /// Returns the part of `keys` that it has not visited.
    async fn drop_expired_batch(
        &self,
        task: &RangeTask,
        keys: &Rectangle,
    ) -> Result<Option<Rectangle>, Refusal> {
        let cutoffs = &task.route.descriptor.cutoffs;
        let batch = self.regions.select_expired_rows(keys, cutoffs)?;
        // A transaction deletes every expired row that it has loaded.
        self.regions.edit_rows(&task.range, Role::Unsynced, &batch.rows, &|_, _, ()| Ok(()))?;
        Ok(batch.remainder)
    }
}
