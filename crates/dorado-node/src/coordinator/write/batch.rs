//! Cuts a batch into groups by range, and retries each group until its writes have results.
//!
//! A write waits only for the previous write of its own key. So a range that refuses writes holds
//! up no other range.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use dorado_core::{Direction, Entry, Rectangle, packing::Rows, quorum::STORE_QUORUM};
use dorado_net::TrafficClass;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, select},
    stream::FuturesUnordered,
};

use super::{
    Group, PendingWrite, WriteResult, guard::GuardStatus, span_keys, store_round::Interruption,
    take_unrouted_writes,
};
use crate::{
    RequestError, WriteBase, WriteReceipt,
    coordinator::{Coordinator, credentials::Authority, expiry::find_expiry_error},
    ring::Route,
    rpc::{BlockingReason, Operation},
};

/// Groups of one batch that are in flight together, unless all of them are blocked.
const MAX_CONCURRENT_GROUPS: usize = 16;
/// How often per timeout a batch checks whether they are.
const STALL_CHECK_COUNT: u32 = 8;

/// The operation of a group has the progress of its batch, and a blocking reason of its own.
type GroupOperation = Arc<Operation>;

enum Step {
    /// The route of the group's first key is known.
    Routed(Route),
    /// The lookup of the first key has stalled, and the route of a later key is known.
    PartlyRouted,
    /// A success has the number of holders that stored the group.
    Attempted(Result<usize, Interruption>),
    /// The group has waited for the puts that it competes with, or for a purge.
    Delayed,
    /// The purge that sealed these deletes has ended, and their keys now have these bases.
    Purged(Vec<WriteBase>),
}

/// The writes of a batch that are not in flight.
struct Batch {
    operation: Arc<Operation>,
    results: Vec<Option<WriteResult>>,
    /// The operation of the last group of each write that has started.
    group_operations: Vec<Option<GroupOperation>>,
    /// The next write of a key, by the index of the write that it waits for.
    successors: BTreeMap<usize, PendingWrite>,
    unrouted: Vec<(Group, GroupOperation)>,
}

impl Batch {
    /// Queues `group`, which is sorted by key, with an operation of its own.
    fn add_group(&mut self, group: Group) {
        if !group.is_empty() {
            let operation = Arc::new(self.operation.create_part());
            for write in &group {
                self.group_operations[write.index] = Some(operation.clone());
            }
            self.unrouted.push((group, operation));
        }
    }

    /// Removes the writes of `group` for which `get_result` has a result, and queues their successors.
    fn finish_writes(
        &mut self,
        group: &mut Group,
        get_result: impl Fn(&PendingWrite) -> Option<WriteResult>,
    ) {
        let mut successors = Vec::new();
        group.retain(|write| {
            self.results[write.index] = match write.get_status() {
                GuardStatus::Conflict => {
                    Some(Err(create_conflict_error(write, BlockingReason::CompetingWrite)))
                }
                GuardStatus::NeedsBallot => None,
                GuardStatus::Valid => get_result(write),
            };
            let Some(result) = &self.results[write.index] else { return true };
            // The entry of a failed write may be on too few holders for a successor to outrank it.
            if result.is_ok() || write.entry.is_none() {
                successors.extend(self.successors.remove(&write.index));
            }
            false
        });
        self.add_group(successors);
    }

    /// Returns the results, and refuses the writes that have none.
    fn into_results(self) -> Vec<WriteResult> {
        let refuse_write = |operation: Option<GroupOperation>| {
            Err(RequestError::Unavailable(match operation {
                Some(operation) => format!("write refused: {}", operation.get_blocking_reason()),
                None => "write refused: the previous write of its key was not acknowledged".into(),
            }))
        };
        (self.results.into_iter().zip(self.group_operations))
            .map(|(result, operation)| result.unwrap_or_else(|| refuse_write(operation)))
            .collect()
    }
}

/// Removes and returns the puts of `group` that must store their fragments under a new ballot.
fn take_restarted_writes(group: &mut Group) -> Group {
    let restarted = group.extract_if(.., |write| write.get_status() == GuardStatus::NeedsBallot);
    restarted.map(|write| PendingWrite { last_descriptor: None, ..write }).collect()
}

/// Returns the error of a write whose version a purge may have forgotten, with a later tombstone.
fn find_sealing_error(write: &PendingWrite, route: &Route) -> Option<RequestError> {
    let counters = route.descriptor.counters;
    write.entry.filter(|entry| counters.is_sealed(entry.version))?;
    Some(create_conflict_error(write, BlockingReason::Purge))
}

/// Returns the error of a write that may not commit its version. An unguarded one names `reason`.
fn create_conflict_error(write: &PendingWrite, reason: BlockingReason) -> RequestError {
    match write.guard {
        Some(_) => RequestError::Conflict { version: write.entry.map(|entry| entry.version) },
        None => RequestError::Unavailable(format!("write refused: {reason}")),
    }
}

/// Removes and returns the sealed deletes of `group` whose outcome the end of the purge will show.
/// A new generation seals versions too, but settles no entry.
fn take_sealed_deletes(route: &Route, group: &mut Group) -> Group {
    let generation = route.descriptor.get_generation();
    let is_selected = |write: &mut PendingWrite| {
        write.value.is_none()
            && write.guard.is_none()
            && find_sealing_error(write, route).is_some()
            && write
                .last_descriptor
                .as_ref()
                .is_some_and(|last| last.get_generation() == generation)
            && !write.has_fixed_version
    };
    group.extract_if(.., is_selected).collect()
}

fn get_attempt_result(
    write: &PendingWrite,
    outcome: &Result<usize, Interruption>,
) -> Option<WriteResult> {
    match (outcome, write.entry) {
        (Err(Interruption::Superseded), _) => None,
        // An earlier attempt may have committed a write that has an entry.
        (Err(Interruption::Forbidden(reason)), Some(_)) => {
            Some(Err(RequestError::Unavailable(format!("write refused: {reason}"))))
        }
        (Err(Interruption::Forbidden(reason)), None) => {
            Some(Err(RequestError::Forbidden(reason.clone())))
        }
        (&Ok(durable_fragment_count), entry) => {
            entry.map(|Entry { version, .. }| Ok(WriteReceipt { version, durable_fragment_count }))
        }
    }
}

impl Coordinator {
    /// Runs `writes`, which are in the order of their indexes, and completes `results` with theirs.
    pub(super) async fn run_batch(
        self: &Arc<Self>,
        writes: Vec<PendingWrite>,
        results: Vec<Option<WriteResult>>,
        authority: &Authority,
        timeout: Duration,
    ) -> Vec<WriteResult> {
        let operation = Arc::new(Operation::new(&self.ring.rpc, TrafficClass::Foreground, timeout));
        let mut batch = Batch {
            operation: operation.clone(),
            group_operations: vec![None; results.len()],
            results,
            successors: BTreeMap::new(),
            unrouted: Vec::new(),
        };
        let (mut first_writes, mut last_indexes) = (Vec::new(), BTreeMap::new());
        for write in writes {
            match last_indexes.insert(write.key.clone(), write.index) {
                Some(previous_index) => batch.successors.extend([(previous_index, write)]),
                None => first_writes.push(write),
            }
        }
        first_writes.sort_by(|first, second| first.key.cmp(&second.key));
        batch.add_group(first_writes);
        // After a timeout, each group reports its own blocking reason.
        let _ = operation.run_or_withdraw(self.run_groups(&mut batch, authority)).await;
        batch.into_results()
    }

    async fn run_groups(self: &Arc<Self>, batch: &mut Batch, authority: &Authority) {
        let mut steps = FuturesUnordered::<BoxFuture<(Step, Group, GroupOperation)>>::new();
        let mut max_step_count = MAX_CONCURRENT_GROUPS;
        loop {
            while steps.len() < max_step_count
                && let Some((group, operation)) = batch.unrouted.pop()
            {
                steps.push(self.route_group(group, operation).boxed());
            }
            let next = if batch.unrouted.is_empty() {
                steps.next().await
            } else {
                let Operation { progress, timeout, .. } = &*batch.operation;
                let (chunk_count, interval) =
                    (progress.get_chunk_count(), *timeout / STALL_CHECK_COUNT);
                let Some(next) = self.runtime.run_with_timeout(interval, steps.next()).await else {
                    if progress.get_chunk_count() == chunk_count {
                        max_step_count *= 2;
                    }
                    continue;
                };
                next
            };
            let Some((step, mut group, operation)) = next else { return };
            match step {
                Step::Routed(route) => {
                    batch.add_group(take_unrouted_writes(&route, &mut group));
                    batch.finish_writes(&mut group, |write| {
                        find_expiry_error(&route.descriptor, &write.key, write.entry.is_some())
                            .map(Err)
                    });
                    let sealed = take_sealed_deletes(&route, &mut group);
                    if !sealed.is_empty() {
                        steps.push(
                            self.await_purge(route.clone(), sealed, operation.clone()).boxed(),
                        );
                    }
                    for write in &mut group {
                        write.update_ballot(&route.descriptor);
                    }
                    batch.finish_writes(&mut group, |write| {
                        find_sealing_error(write, &route).map(Err)
                    });
                    batch.add_group(take_restarted_writes(&mut group));
                    if !group.is_empty() {
                        steps.push(self.attempt_group(route, group, authority, operation).boxed());
                    }
                }
                Step::Attempted(outcome) => {
                    if outcome.is_ok()
                        && group.iter().any(|write| write.get_status() != GuardStatus::NeedsBallot)
                    {
                        operation.progress.record_chunk();
                    }
                    batch.finish_writes(&mut group, |write| get_attempt_result(write, &outcome));
                    let restarted = take_restarted_writes(&mut group);
                    if !restarted.is_empty() {
                        operation.set_blocking_reason(BlockingReason::CompetingWrite);
                        let delay = self.runtime.add_jitter(self.timing.ballot_retry_delay);
                        let step = (Step::Delayed, restarted, operation.clone());
                        steps.push(self.runtime.sleep(delay).map(|()| step).boxed());
                    }
                    batch.unrouted.extend((!group.is_empty()).then_some((group, operation)));
                }
                Step::Purged(bases) => {
                    // All 14 holders have had every sealed entry. So nobody has seen a tombstone
                    // above the key's version, or ever will, and its delete may take a new one.
                    for (write, base) in group.iter_mut().zip(bases) {
                        write.entry.take_if(|entry| entry.version > base.version);
                    }
                    batch.finish_writes(&mut group, |write| {
                        get_attempt_result(write, &Ok(STORE_QUORUM))
                    });
                    batch.add_group(group);
                }
                Step::PartlyRouted => {
                    let has_route = |write: &PendingWrite| {
                        self.ring
                            .get_directory()
                            .find_route(&Rectangle::from_key(&write.key), Direction::Forward)
                            .is_some()
                    };
                    let (routed, unrouted) = group.into_iter().partition(has_route);
                    batch.add_group(unrouted);
                    batch.add_group(routed);
                }
                Step::Delayed => batch.unrouted.push((group, operation)),
            }
        }
    }

    async fn route_group(
        self: &Arc<Self>,
        group: Group,
        operation: GroupOperation,
    ) -> (Step, Group, GroupOperation) {
        let keys = span_keys(&group);
        if group[0].retry_count == 0 {
            let values = group.iter().flat_map(|write| &write.value);
            self.wait_for_hot_route(&keys, values, &operation).await;
        }
        let step = {
            let lookup =
                self.ring.find_route(&keys, Direction::Forward, &operation).map(Step::Routed);
            let later_lookups =
                self.find_later_route(&group[1..], &operation).map(|()| Step::PartlyRouted);
            select(pin!(lookup), pin!(later_lookups)).await.factor_first().0
        };
        (step, group, operation)
    }

    /// Returns once one of `writes` has a route. It starts one more lookup at each stall check: for the
    /// last key, and then for random ones.
    async fn find_later_route(&self, writes: &[PendingWrite], operation: &Operation) {
        let Some(mut write) = writes.last() else { return std::future::pending().await };
        let interval = operation.timeout / STALL_CHECK_COUNT;
        self.runtime.sleep(interval).await;
        let mut lookups = FuturesUnordered::new();
        loop {
            let keys = Rectangle::from_key(&write.key);
            lookups.push(async move {
                self.ring.find_route(&keys, Direction::Forward, operation).await
            });
            if self.runtime.run_with_timeout(interval, lookups.next()).await.is_some() {
                return;
            }
            write = &writes[self.runtime.generate_below(writes.len())];
        }
    }

    /// Reads the keys of sealed deletes if `route` has purged their versions, and otherwise waits.
    async fn await_purge(
        self: &Arc<Self>,
        mut route: Route,
        group: Group,
        operation: GroupOperation,
    ) -> (Step, Group, GroupOperation) {
        route.rectangle = span_keys(&group);
        let counters = route.descriptor.counters;
        let step =
            if group.iter().flat_map(|write| &write.entry).all(|entry| counters.is_purged(entry)) {
                self.read_group_bases(&route, &group, &operation)
                    .await
                    .map_or(Step::Delayed, Step::Purged)
            } else {
                // A round without entries finds out whether the epoch has ended.
                if self.commit_entries(&route, Rows(Vec::new()), &operation).await.is_ok() {
                    operation.set_blocking_reason(BlockingReason::Purge);
                    self.runtime.sleep(self.timing.stall_interval).await;
                }
                Step::Delayed
            };
        (step, group, operation)
    }

    async fn attempt_group(
        self: &Arc<Self>,
        mut route: Route,
        mut group: Group,
        authority: &Authority,
        operation: GroupOperation,
    ) -> (Step, Group, GroupOperation) {
        route.rectangle = span_keys(&group);
        let outcome = self.write_group(&route, &mut group, authority, &operation).await;
        for write in &mut group {
            write.retry_count += 1;
            write.last_descriptor = Some(route.descriptor.clone());
        }
        (Step::Attempted(outcome), group, operation)
    }
}
