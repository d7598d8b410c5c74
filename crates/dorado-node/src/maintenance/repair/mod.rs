//! Schedules the repair of a slot's missing fragments, most endangered values first.
//!
//! [`Maintenance::repair_slot`] takes the steps of a [`RepairPlan`]: it [`copy`]s fragments, or
//! [`rebuild`]s them, from [`shares`] if the value is large and lacks only one. Small values are read in
//! [`blocks`].
//!
//! A value that lacks too many fragments is not fetched; see [`availability`].
//!
//! A new holder then also rebuilds the [`unreferenced`] writes, which have no entry yet.
//!
//! Each risk has its own queue at this peer and its own traffic class on every link, so an urgent
//! repair never waits behind a routine one. Progress is in the store, so an interrupted pass
//! resumes where it stopped.

mod availability;
mod blocks;
mod copy;
mod queues;
mod rebuild;
mod shares;
mod unreferenced;

use std::{collections::BTreeSet, ops::ControlFlow, sync::Arc, time::Duration};

use bytes::Bytes;
use dorado_core::{
    Direction, Entry, Key, RangeId, SlotSet, WriteId,
    packing::Rows,
    region::Role,
    repair_plan::{Deficit, RepairPlan, RepairStep, ValuePart},
    repair_policy::Risk,
    row::lacks_fragment,
    survey::FillState,
};
use dorado_net::TrafficClass;
use dorado_storage::{RowView, Sequence, StoreError};
use futures::{TryStreamExt, stream};

use super::{Maintenance, task::RangeTask};
use crate::{
    RepairOrder,
    quorum::FragmentSet,
    rpc::{
        Outcome,
        messages::{PutFragments, Refusal},
    },
};

pub use queues::RepairQueues;

/// An upper bound on what a row stores beside its key and its fragment.
const ROW_OVERHEAD_BYTES: usize = 96;

type FragmentRows = Rows<(WriteId, Bytes)>;

/// Returns the fragments of `slot_index` that `sets` have.
fn collect_fragments(sets: &[FragmentSet], slot_index: usize) -> FragmentRows {
    let take_fragment = |set: &FragmentSet| {
        Some((set.key.clone(), (set.write_id, set.fragments[slot_index].clone()?)))
    };
    sets.iter().filter_map(take_fragment).collect()
}

/// Returns how many of the first `fragments`, given by key and length, fit in `free_bytes`. Any others
/// would be transferred again at every retry.
fn count_storable<'a>(fragments: impl Iterator<Item = (&'a Key, usize)>, free_bytes: u64) -> usize {
    let mut required_bytes = 0;
    let is_storable = |(key, length): &(&Key, usize)| {
        // A row needs space both in the log and in the next flush.
        required_bytes += 2 * (key.len() + length + ROW_OVERHEAD_BYTES) as u64;
        required_bytes <= free_bytes
    };
    fragments.take_while(is_storable).count()
}

/// The rows of one slot that a pass works on.
struct RepairJob<'a> {
    task: &'a RangeTask,
    slot_index: usize,
    /// Rows written at or after this sequence number are left out.
    end_sequence: Sequence,
    /// Except for the entries of these writes.
    overdue_writes: &'a BTreeSet<WriteId>,
}

impl Maintenance {
    /// Returns the traffic class for values that lack `missing_count` fragments.
    pub(super) fn classify_repair(&self, missing_count: usize) -> TrafficClass {
        TrafficClass::Repair(match self.config.repair_order {
            RepairOrder::Risk => Risk::from_missing_count(missing_count),
            RepairOrder::FirstCome => Risk::Low,
        })
    }

    /// Repairs the rows written before `end_sequence`, and those of `overdue_writes`. Returns true
    /// if none is left lacking.
    pub(super) async fn repair_slot(
        self: &Arc<Self>,
        task: &RangeTask,
        slot_index: usize,
        end_sequence: Sequence,
        overdue_writes: &BTreeSet<WriteId>,
    ) -> Result<bool, Refusal> {
        let job = RepairJob { task, slot_index, end_sequence, overdue_writes };
        let mut plan = RepairPlan::new(slot_index);
        let mut rebuild_guard = None;
        let mut last_step_duration = Duration::ZERO;
        while !self.is_job_complete(&job)? {
            let Some(step) = plan.poll_step() else { return Ok(false) };
            let deficit = plan.get_deficit();
            let start = self.runtime.now();
            match step {
                RepairStep::Survey => plan.handle_deficit(self.assess_deficit(&job).await),
                RepairStep::Copy { missing_count } => {
                    self.copy_from_earlier_holders(&job, missing_count).await?;
                    rebuild_guard = Some(self.holder.start_rebuild());
                }
                RepairStep::RebuildJointly { part, missing_count } => {
                    let rebuild_batch = |rows| self.rebuild_rows(&job, rows, deficit, true);
                    self.run_pass(&job, self.classify_repair(missing_count), part, rebuild_batch)
                        .await?;
                }
                RepairStep::AwaitDeliveries => {
                    self.wait_for_deliveries(&job, last_step_duration).await?
                }
                RepairStep::RebuildRemainder { missing_count } => {
                    let rebuild_batch = |rows| self.rebuild_rows(&job, rows, deficit, false);
                    self.run_pass(
                        &job,
                        self.classify_repair(missing_count),
                        ValuePart::ALL,
                        rebuild_batch,
                    )
                    .await?;
                }
            }
            last_step_duration = self.runtime.now() - start;
        }
        drop(rebuild_guard);
        Ok(true)
    }

    /// Waits while the other holders deliver their parts. They have links like this holder's, so they get
    /// as long for their next delivery as its whole part took. Taking over sooner would read the same
    /// values twice.
    ///
    /// Only a delivery extends the wait. The number of missing fragments also falls with each overwrite
    /// and delete, so clients could extend it for ever.
    async fn wait_for_deliveries(
        &self,
        job: &RepairJob<'_>,
        own_duration: Duration,
    ) -> Result<(), Refusal> {
        let idle_timeout =
            own_duration.clamp(self.timing.min_delivery_wait, self.timing.max_delivery_wait);
        let count_deliveries = || job.task.state.lock().delivered_count;
        // The writes that arrive from now on could also cause deliveries for ever.
        let final_count = count_deliveries() + self.count_missing(job)? as usize;
        let mut deadline = self.runtime.now() + idle_timeout;
        while self.count_missing(job)? > 0
            && count_deliveries() < final_count
            && self.runtime.now() < deadline
        {
            let previous_count = count_deliveries();
            self.runtime.sleep(self.timing.delivery_poll_interval).await;
            if count_deliveries() > previous_count {
                deadline = self.runtime.now() + idle_timeout;
            }
        }
        Ok(())
    }

    /// Waits in the queue of `class`, and then passes the lacking rows of `part` to `repair_batch`.
    async fn run_pass<F: Future<Output = Result<(), Refusal>>>(
        &self,
        job: &RepairJob<'_>,
        class: TrafficClass,
        part: ValuePart,
        repair_batch: impl Fn(Vec<(Key, Entry)>) -> F,
    ) -> Result<(), Refusal> {
        if self.count_missing(job)? == 0 {
            return Ok(());
        }
        let range = &job.task.range;
        let slot_index = job.slot_index;
        tracing::debug!(?range, slot_index, ?class, "queued a repair pass");
        let _permit = self.repair_queues.get_queue(class).acquire().await;
        tracing::debug!(?range, slot_index, ?class, "started a repair pass");
        let batches = stream::iter(self.select_storable_batches(job, part));
        let depth = self.repair_queues.choose_pipeline_depth(class);
        batches.map_err(Refusal::from).try_for_each_concurrent(depth, repair_batch).await
    }

    /// Iterates over the lacking rows of `part`, in batches, which are cut to the free space.
    fn select_storable_batches(
        &self,
        job: &RepairJob<'_>,
        part: ValuePart,
    ) -> impl Iterator<Item = Result<Vec<(Key, Entry)>, StoreError>> {
        let batches = self.regions.select_batches(&job.task.range.rectangle, move |row| {
            let entry = job
                .find_lacking_entry(row)
                .filter(|entry| part.contains_write(entry.version.write_id))?;
            Some((entry, entry.get_fragment_length()))
        });
        let truncate_batch = |mut rows: Vec<(Key, Entry)>| {
            let fragments = rows.iter().map(|(key, entry)| (key, entry.get_fragment_length()));
            rows.truncate(count_storable(fragments, self.get_repairable_bytes()));
            (!rows.is_empty()).then_some(rows)
        };
        batches.filter_map(move |batch| batch.map(truncate_batch).transpose())
    }

    fn get_repairable_bytes(&self) -> u64 {
        self.regions.get_usage().repairable_bytes
    }

    /// Stores fragments that this or another holder has rebuilt or copied.
    pub fn handle_put(&self, range: &RangeId, request: PutFragments) -> Outcome<()> {
        let fragment_count = request.0.0.len();
        let reply = self.holder.store_repaired_fragments(range, request)?;
        if let Ok(task) = self.get_task(range) {
            task.state.lock().delivered_count += fragment_count;
        }
        Ok(reply)
    }

    async fn store_repaired(&self, task: &RangeTask, rows: FragmentRows) -> Result<(), Refusal> {
        self.regions.wait_until_durable(self.handle_put(&task.range, PutFragments(rows))).await
    }

    /// Returns the lacking writes of the rows that were written at or after `first_sequence`.
    pub(super) fn list_recent_lacking_writes(
        &self,
        task: &RangeTask,
        slot_index: usize,
        first_sequence: Sequence,
    ) -> Result<BTreeSet<WriteId>, Refusal> {
        let job = RepairJob::for_all_rows(task, slot_index);
        let mut write_ids = BTreeSet::new();
        if first_sequence < Sequence::MAX && self.count_missing(&job)? > 0 {
            self.regions.scan_rows(&task.range.rectangle, Direction::Forward, |row| {
                let entry = job.find_lacking_entry(row).filter(|_| row.sequence >= first_sequence);
                write_ids.extend(entry.map(|entry| entry.version.write_id));
                ControlFlow::Continue(())
            })?;
        }
        Ok(write_ids)
    }

    fn count_missing(&self, job: &RepairJob) -> Result<u64, Refusal> {
        Ok(self.regions.get_summary(&job.task.range, Role::Synced)?.missing_count)
    }

    fn is_job_complete(&self, job: &RepairJob) -> Result<bool, Refusal> {
        let mut is_complete = true;
        if self.count_missing(job)? > 0 {
            self.regions.scan_rows(&job.task.range.rectangle, Direction::Forward, |row| {
                is_complete = job.find_lacking_entry(row).is_none();
                if is_complete { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            })?;
        }
        Ok(is_complete)
    }

    /// Finds the other slots that lack fragments. A holder that merely missed a few writes does
    /// not ask, because that is frequent and rarely shared.
    async fn assess_deficit(self: &Arc<Self>, job: &RepairJob<'_>) -> Deficit {
        let others = SlotSet::ALL - job.get_own_slot();
        if job.task.state.lock().fill_state == FillState::Complete {
            return Deficit {
                silent: self.ring.get_suspected_slots(&job.task.route.descriptor) & others,
                ..Deficit::default()
            };
        }
        Deficit::from_reports(&self.survey_holders(job.task).await, job.slot_index)
    }
}

impl<'a> RepairJob<'a> {
    fn for_all_rows(task: &'a RangeTask, slot_index: usize) -> Self {
        RepairJob {
            task,
            slot_index,
            end_sequence: Sequence::MAX,
            overdue_writes: const { &BTreeSet::new() },
        }
    }

    fn get_own_slot(&self) -> SlotSet {
        SlotSet::from_predicate(|index| index == self.slot_index)
    }

    fn find_lacking_entry(&self, row: &RowView) -> Option<Entry> {
        let is_lacking =
            |entry: &Entry| lacks_fragment(entry, row.fragments, self.slot_index as u8);
        let is_due = |entry: &Entry| {
            row.sequence < self.end_sequence
                || self.overdue_writes.contains(&entry.version.write_id)
        };
        row.entry.filter(|entry| is_due(entry) && is_lacking(entry))
    }
}
