//! A holder keeps its spares equal to its slot.
//!
//! It sends the rows that have changed, and with the last of them its totals. If a spare's totals then
//! differ, the two compare their rows in short intervals, and the holder sends those that differ. So a
//! new spare is copied, and one that was away gets what it missed. All rows go in the lowest class.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use dorado_core::{
    Contact, KeyInterval,
    region::Role,
    spares::{SpareChange, SpareTotals},
};
use dorado_net::TrafficClass;
use dorado_runtime::Instant;
use futures::future::{join_all, select};
use tokio::sync::{Notify, Semaphore};

use crate::{
    maintenance::{Maintenance, task::RangeTask},
    rpc::{
        Encoded, Operation,
        messages::{Message, UpdateSpare},
    },
};

/// Slots that send changed rows at a time, and slots that compare and copy. A copy takes long, so it
/// must not hold up the changes.
const CONCURRENT_UPDATE_COUNT: usize = 8;
const CONCURRENT_COPY_COUNT: usize = 4;
/// A single differing part is compared again, in about this many parts.
const REFINEMENT_DIVISOR: u64 = 16;

pub struct SpareTransfers {
    update_permits: Semaphore,
    copy_permits: Semaphore,
    /// The fragment bytes that were sent as changes, and after comparisons.
    updated_bytes: AtomicU64,
    copied_bytes: AtomicU64,
    /// Signals that this peer's spares have outgrown its budget.
    pub(super) excess_signal: Notify,
}

impl Default for SpareTransfers {
    fn default() -> SpareTransfers {
        SpareTransfers {
            update_permits: Semaphore::new(CONCURRENT_UPDATE_COUNT),
            copy_permits: Semaphore::new(CONCURRENT_COPY_COUNT),
            updated_bytes: AtomicU64::new(0),
            copied_bytes: AtomicU64::new(0),
            excess_signal: Notify::new(),
        }
    }
}

/// What a holder knows of one spare at one epoch.
struct SpareState {
    contact: Contact,
    /// The holder's totals that the spare last confirmed.
    confirmed_totals: Option<SpareTotals>,
    /// True if it has answered that it differs.
    needs_comparison: bool,
    next_comparison_time: Instant,
    /// It doubles with each comparison, until the spare confirms the totals.
    comparison_delay: Duration,
    next_check_time: Instant,
    /// Since when every call to it has failed or was refused.
    failure_start: Option<Instant>,
}

impl SpareState {
    fn record_outcome(&mut self, has_answered: bool, now: Instant) {
        self.failure_start = (!has_answered).then(|| self.failure_start.unwrap_or(now));
    }
}

fn count_fragment_bytes(update: &UpdateSpare) -> u64 {
    let fragments = update.rows.0.iter().filter_map(|(_, row)| row.as_ref()?.1.as_ref());
    fragments.map(|fragment| fragment.len() as u64).sum()
}

impl Maintenance {
    /// Returns the fragment bytes that were sent to spares as changes, and after comparisons.
    pub fn get_spare_sent_bytes(&self) -> [u64; 2] {
        let SpareTransfers { updated_bytes, copied_bytes, .. } = &self.spare_transfers;
        [updated_bytes, copied_bytes].map(|byte_count| byte_count.load(Ordering::Relaxed))
    }

    /// Counts this peer's slots with a spare that it does not suspect.
    pub fn count_slots_with_spare(&self) -> u64 {
        self.list_tasks().iter().filter(|task| self.has_live_spare(task)).count() as u64
    }

    /// Counts the fragment bytes of this peer's slots that such a spare has confirmed at this epoch.
    pub fn count_spared_bytes(&self) -> u64 {
        let get_spared_bytes = |task: &Arc<RangeTask>| {
            let summary = self.regions.get_summary(&task.range, Role::Synced).ok()?;
            let spared_bytes = task.state.lock().spared_bytes.min(summary.fragment_bytes);
            self.has_live_spare(task).then_some(spared_bytes)
        };
        self.list_tasks().iter().filter_map(get_spared_bytes).sum()
    }

    fn has_live_spare(&self, task: &RangeTask) -> bool {
        task.slot_index.is_some_and(|index| {
            let mut spares = task.route.descriptor.list_spares(index);
            spares.any(|spare| !self.ring.is_suspected(spare.contact.id))
        })
    }

    /// Runs until the epoch ends, unless the slot has no spare.
    pub(in crate::maintenance) async fn update_spares(
        self: &Arc<Self>,
        task: &RangeTask,
        slot_index: usize,
    ) {
        let create_state = |contact| SpareState {
            contact,
            confirmed_totals: None,
            needs_comparison: false,
            next_comparison_time: self.runtime.now(),
            comparison_delay: Duration::ZERO,
            next_check_time: self.runtime.now(),
            failure_start: None,
        };
        let spares = task.route.descriptor.list_spares(slot_index);
        let mut spares: Vec<_> = spares.map(|spare| create_state(spare.contact)).collect();
        let mut failed_spares = Vec::new();
        while !spares.is_empty() || !failed_spares.is_empty() {
            let (mut suspected, mut reachable): (Vec<_>, Vec<_>) =
                spares.iter_mut().partition(|spare| self.ring.is_suspected(spare.contact.id));
            if self.is_update_due(task, &reachable) {
                self.send_changed_rows(task, &mut reachable).await;
            }
            let mut is_copied = false;
            for spare in reachable {
                if spare.needs_comparison && spare.next_comparison_time <= self.runtime.now() {
                    self.compare_spare(task, spare).await;
                    is_copied = true;
                }
            }
            // A silent peer would keep a permit until the call times out, so it is sent no row.
            self.send_update(task, &mut suspected, UpdateSpare::default()).await;
            failed_spares.extend(spares.extract_if(.., |spare| self.has_exceeded_grace(spare)));
            for spare in &failed_spares {
                self.request_spare_change(task, SpareChange::Remove(spare.contact.id));
            }
            let is_failing = spares.iter().all(|spare| spare.failure_start.is_some());
            let wait_for_backlog = async {
                self.holder.backlog_signal.notified().await;
                while is_failing || !is_copied && !self.regions.has_changed_rows(&task.range) {
                    self.holder.backlog_signal.notified().await;
                }
            };
            let interval = self.sleep_with_jitter(self.timing.spare_update_interval);
            select(pin!(interval), pin!(wait_for_backlog)).await;
        }
    }

    async fn compare_spare(self: &Arc<Self>, task: &RangeTask, spare: &mut SpareState) {
        let is_copied = self.copy_differences(task, spare.contact).await.is_some();
        tracing::debug!(range = ?task.range, spare = ?spare.contact.id, is_copied, "compared a spare");
        let now = self.runtime.now();
        spare.record_outcome(is_copied, now);
        spare.needs_comparison = false;
        // A difference can persist, as with a corrupt fragment that the scrub has yet to find.
        spare.next_comparison_time = now + spare.comparison_delay;
        spare.comparison_delay = (spare.comparison_delay * 2)
            .clamp(self.timing.spare_update_interval, self.timing.max_suspension);
    }

    fn is_update_due(&self, task: &RangeTask, spares: &[&mut SpareState]) -> bool {
        let totals = self.regions.get_summary(&task.range, Role::Synced).ok().map(Into::into);
        let is_due = |spare: &&mut SpareState| {
            spare.confirmed_totals != totals || spare.next_check_time <= self.runtime.now()
        };
        spares.iter().any(is_due)
            || !spares.is_empty() && self.regions.has_changed_rows(&task.range)
    }

    /// The failure detector also remembers the failures of earlier epochs.
    fn has_exceeded_grace(&self, spare: &SpareState) -> bool {
        let earlier_start = self.ring.rpc.get_health().get_failure_start(spare.contact.id);
        let mut starts = spare.failure_start.into_iter().chain(earlier_start);
        let grace = self.ring.rpc.extend_for_lag(self.timing.spare_grace);
        starts.any(|start| self.runtime.now() >= start + grace)
    }

    async fn send_changed_rows(self: &Arc<Self>, task: &RangeTask, spares: &mut [&mut SpareState]) {
        let _permit = match self.regions.has_changed_rows(&task.range) {
            true => Some(self.spare_transfers.update_permits.acquire().await),
            false => None,
        };
        loop {
            let snapshot_time = self.runtime.now();
            let summary = self.regions.get_summary(&task.range, Role::Synced).unwrap_or_default();
            let batch = self.regions.take_changed_rows(&task.range);
            let Ok(update) = self.regions.wait_until_durable(batch).await else { return };
            let is_last = update.totals.is_some();
            let byte_count = count_fragment_bytes(&update) * spares.len() as u64;
            self.spare_transfers.updated_bytes.fetch_add(byte_count, Ordering::Relaxed);
            let answer_count = self.send_update(task, spares, update).await;
            if spares.iter().any(|spare| spare.confirmed_totals.is_some()) {
                self.regions.confirm_spare(&task.range.rectangle, snapshot_time, &self.timing);
                task.state.lock().spared_bytes = summary.fragment_bytes;
            }
            if is_last || answer_count == 0 {
                return;
            }
        }
    }

    /// Sends `update` to each of `spares`, and returns how many answered.
    async fn send_update(
        self: &Arc<Self>,
        task: &RangeTask,
        spares: &mut [&mut SpareState],
        update: UpdateSpare,
    ) -> usize {
        let totals = update.totals;
        let class =
            if update.rows.0.is_empty() { TrafficClass::Control } else { TrafficClass::Rebalance };
        let request = Encoded::for_range(&task.route.descriptor, update);
        let call_spare =
            |spare: &&mut SpareState| self.call_spare(task, spare.contact, &request, class);
        let calls: Vec<_> = spares.iter().map(call_spare).collect();
        let answers = join_all(calls).await;
        let now = self.runtime.now();
        for (spare, answer) in spares.iter_mut().zip(&answers) {
            spare.confirmed_totals = totals.filter(|_| *answer == Some(true));
            spare.needs_comparison = totals.is_some() && *answer == Some(false);
            if spare.confirmed_totals.is_some() {
                spare.comparison_delay = Duration::ZERO;
            }
            spare.next_check_time = now + self.runtime.add_jitter(self.timing.spare_check_interval);
            // Only the comparison shows whether a spare that differs can still store rows.
            if !spare.needs_comparison {
                spare.record_outcome(answer.is_some(), now);
            }
        }
        answers.iter().flatten().count()
    }

    /// Compares all rows with those of a spare, and sends it the intervals that differ.
    async fn copy_differences(self: &Arc<Self>, task: &RangeTask, contact: Contact) -> Option<()> {
        let _permit = self.spare_transfers.copy_permits.acquire().await;
        let mut pending = vec![(task.range.rectangle.interval.clone(), 1)];
        while let Some((interval, divisor)) = pending.pop() {
            let (comparison, remainder) =
                self.regions.list_compared_totals(&task.range, interval, divisor).ok()?;
            pending.extend(remainder.map(|remainder| (remainder, divisor)));
            let parts: Vec<_> = comparison.0.iter().map(|(part, _)| part.clone()).collect();
            let request = Encoded::for_range(&task.route.descriptor, comparison);
            let are_equal =
                self.call_spare(task, contact, &request, TrafficClass::Rebalance).await?;
            let parts: Vec<_> = parts.into_iter().zip(are_equal).collect();
            for run in parts.chunk_by(|first, second| first.1 == second.1) {
                match run {
                    // Beside equal parts, one that differs probably does so in few rows.
                    [(part, false)] if divisor == 1 && parts.len() > 1 => {
                        pending.push((part.clone(), REFINEMENT_DIVISOR));
                    }
                    [(first, false), ..] => {
                        let interval = first.extend(&run[run.len() - 1].0);
                        self.copy_interval(task, contact, interval).await?;
                    }
                    _ => {}
                }
            }
        }
        Some(())
    }

    async fn copy_interval(
        self: &Arc<Self>,
        task: &RangeTask,
        contact: Contact,
        interval: KeyInterval,
    ) -> Option<()> {
        let mut remainder = Some(interval);
        while let Some(interval) = remainder {
            let update;
            (update, remainder) = self.regions.read_spare_rows(&task.range, interval).ok()?;
            let byte_count = count_fragment_bytes(&update);
            self.spare_transfers.copied_bytes.fetch_add(byte_count, Ordering::Relaxed);
            let request = Encoded::for_range(&task.route.descriptor, update);
            self.call_spare(task, contact, &request, TrafficClass::Rebalance).await?;
        }
        Some(())
    }

    async fn call_spare<M: Message + 'static>(
        self: &Arc<Self>,
        task: &RangeTask,
        contact: Contact,
        request: &Encoded<M>,
        class: TrafficClass,
    ) -> Option<M::Response> {
        let operation = Operation::for_maintenance(&self.ring.rpc, class);
        let progress = Some(operation.progress.clone());
        let call = self.ring.call_with_descriptor(
            contact,
            &task.route.descriptor,
            request,
            class,
            progress,
        );
        operation.run(call).await.ok()?.ok()
    }
}
