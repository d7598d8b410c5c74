//! Cuts a batch into groups by range, and retries each group until its writes have results.
//!
//! A write waits only for the previous write of its own key. So a range that refuses writes holds
//! up no other range.

use std::{collections::BTreeMap, pin::pin, sync::Arc};

use dorado_core::{Direction, Rectangle, quorum::STORE_QUORUM, register::Decision};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, select},
    stream::FuturesUnordered,
};

use super::{
    Group, PendingWrite, WriteResult, span_keys, store_round::Interruption, take_unrouted_writes,
};
use crate::{
    RequestError, WriteReceipt,
    coordinator::{Coordinator, credentials::Authority, expiry::find_expiry_error},
    ring::Route,
    rpc::Operation,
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
            self.results[write.index] = get_result(write);
            let Some(result) = &self.results[write.index] else { return true };
            // The entry of a failed write may still be chosen, so the order of the two is not known.
            if result.is_ok() || !write.proposer.has_proposal() {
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

/// Returns the error of a write that cannot make an attempt at `route`. A new generation may have lost
/// the entries that would show the outcome of its proposal.
fn find_route_error(write: &PendingWrite, route: &Route) -> Option<RequestError> {
    let has_proposal = write.proposer.has_proposal();
    if let Some(error) = find_expiry_error(&route.descriptor, &write.key, has_proposal) {
        return Some(error);
    }
    if write.proposer.has_fixed_version()
        && write.value.is_some()
        && !route.descriptor.has_open_loss
    {
        return Some(RequestError::Unavailable("merge refused: the loss has been closed".into()));
    }
    let last = write.last_descriptor.as_ref().filter(|_| has_proposal)?;
    (last.get_generation() != route.descriptor.get_generation()).then(|| {
        RequestError::Unavailable("write refused: its range has started a new generation".into())
    })
}

fn get_attempt_result(
    write: &PendingWrite,
    outcome: &Result<usize, Interruption>,
) -> Option<WriteResult> {
    let refuse_write = |reason: &dyn std::fmt::Display| {
        RequestError::Unavailable(format!("write refused: {reason}"))
    };
    Some(match outcome {
        Err(Interruption::Superseded) => return None,
        Err(Interruption::Overloaded(reason)) => Err(RequestError::Overloaded(reason.to_string())),
        Err(Interruption::Forbidden(reason)) if write.proposer.has_proposal() => {
            Err(refuse_write(reason))
        }
        Err(Interruption::Forbidden(reason)) => Err(RequestError::Forbidden(reason.clone())),
        Ok(_) if write.is_key_lost => Err(refuse_write(
            &"its condition depends on earlier data that an operator declared lost",
        )),
        &Ok(stored_count) => match write.decision? {
            Decision::Succeeded(version) => {
                let durable_fragment_count =
                    write.value.as_ref().map_or(STORE_QUORUM, |_| stored_count);
                Ok(WriteReceipt { version, durable_fragment_count })
            }
            Decision::Failed(current) => Err(RequestError::ConditionFailed { current }),
            Decision::Unknown => Err(refuse_write(
                &"a purge or other writes of its key hide whether it has taken effect",
            )),
        },
    })
}

impl Coordinator {
    /// Runs `writes`, which are in the order of their indexes, and completes `results` with theirs.
    pub(super) async fn run_batch(
        self: &Arc<Self>,
        mut writes: Vec<PendingWrite>,
        mut results: Vec<Option<WriteResult>>,
        authority: &Authority,
        operation: Operation,
    ) -> Vec<WriteResult> {
        let _refund =
            self.charge_writes(&mut writes, &mut results, authority, operation.timeout).await;
        let operation = Arc::new(operation);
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
                        find_route_error(write, &route).map(Err)
                    });
                    if !group.is_empty() {
                        steps.push(self.attempt_group(route, group, authority, operation).boxed());
                    }
                }
                Step::Attempted(outcome) => {
                    if outcome.is_ok() && group.iter().any(|write| write.decision.is_some()) {
                        operation.progress.record_chunk();
                    }
                    batch.finish_writes(&mut group, |write| get_attempt_result(write, &outcome));
                    let (restarted, group): (Group, Group) =
                        group.into_iter().partition(|write| write.has_new_id);
                    let groups = [restarted, group].into_iter().filter(|group| !group.is_empty());
                    batch.unrouted.extend(groups.map(|group| (group, operation.clone())));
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

    async fn attempt_group(
        self: &Arc<Self>,
        mut route: Route,
        mut group: Group,
        authority: &Authority,
        operation: GroupOperation,
    ) -> (Step, Group, GroupOperation) {
        route.rectangle = span_keys(&group);
        let write_ids = Vec::from_iter(group.iter().map(|write| write.proposer.get_write_id()));
        let outcome = self.write_unless_refused(&route, &mut group, authority, &operation).await;
        for (write, write_id) in group.iter_mut().zip(write_ids) {
            write.has_new_id = write.proposer.get_write_id() != write_id;
            write.retry_count += 1;
            write.last_descriptor = Some(route.descriptor.clone());
        }
        (Step::Attempted(outcome), group, operation)
    }
}
