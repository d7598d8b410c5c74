//! Puts and deletes, in two rounds.
//!
//! 1. Store: 12 holders make a fragment durable, and report the key's highest counter.
//! 2. Commit: 9 holders make the entry durable, at the same epoch. A delete has nothing but its entry,
//!    so it waits for 12.
//!
//! The 12 answers must be recent, both before the commit and before the acknowledgement.
//!
//! An entry therefore exists only for a value that can be decoded. Any 12 holders include one
//! with every acknowledged entry, so the new version is higher than all of them. After an epoch
//! change both rounds are repeated with the same version: a reader may already have returned it,
//! and a second version would let the value come back after a later write.

mod hot_route;
mod queue;
mod store_round;
mod window;

pub use queue::WriteQueue;
pub use window::WriteWindow;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use dorado_core::{
    Descriptor, Direction, Entry, HashInterval, Key, KeyInterval, MAX_VALUE_BYTES, Rectangle,
    SlotSet, Version, WriteId,
    packing::Rows,
    quorum::{COMMIT_QUORUM, SLOT_COUNT, STORE_QUORUM},
};
use dorado_net::TrafficClass;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};

use self::store_round::{Interruption, StoreRound};
use super::{Coordinator, credentials::Authority};
use crate::{
    RequestError, Write, WriteReceipt,
    quorum::{AnswerTimes, Round, Superseded},
    ring::Route,
    rpc::{
        Encoded, Operation,
        messages::{CommitEntries, ReleaseVersions},
    },
};

/// Limits of the writes that share their rounds.
const MAX_GROUP_WRITES: usize = 1024;
const MAX_GROUP_BYTES: usize = 4 << 20;
/// Groups of one batch that are in flight together.
const MAX_CONCURRENT_GROUPS: usize = 16;

pub(super) struct PendingWrite {
    /// The index of the write in its batch.
    index: usize,
    pub key: Key,
    pub value: Option<Bytes>,
    pub write_id: WriteId,
    /// Chosen once, after the first store round that succeeds.
    entry: Option<Entry>,
    /// The epochs that ended before this write did, and the descriptor of the last.
    pub retry_count: u32,
    pub last_descriptor: Option<Arc<Descriptor>>,
}

impl PendingWrite {
    fn new(index: usize, Write { key, value }: Write, write_id: WriteId) -> PendingWrite {
        PendingWrite {
            index,
            key,
            value,
            write_id,
            entry: None,
            retry_count: 0,
            last_descriptor: None,
        }
    }
}

/// Writes of distinct keys, in key order.
type Group = Vec<PendingWrite>;

enum Step {
    /// The route of the group's first key is known.
    Routed(Route, Group),
    /// A success has the number of holders that stored the group.
    Attempted(Result<usize, Interruption>, Group),
}

fn validate_write(write: &Write, authority: &Authority) -> Result<(), RequestError> {
    write.key.validate()?;
    authority.scope.check_write(&write.key)?;
    match write.value.as_ref().map_or(0, Bytes::len) {
        length if length > MAX_VALUE_BYTES => Err(RequestError::ValueTooLarge(length)),
        _ => Ok(()),
    }
}

/// Returns the interval of the keys of `group`, and the hash of the first.
fn span_keys(group: &[PendingWrite]) -> Rectangle {
    let end = group.last().map(|last| last.key.get_successor());
    let first = &group[0].key;
    Rectangle {
        interval: KeyInterval { start: first.clone(), end },
        hashes: HashInterval::from_key(first),
    }
}

/// Removes and returns the writes of `group` that do not go to `route` in one message.
fn take_unrouted_writes(route: &Route, group: &mut Group) -> Group {
    let mut write_count = 0;
    let mut byte_count = 0;
    let is_unrouted = |write: &mut PendingWrite| {
        let is_routed = write_count < MAX_GROUP_WRITES
            && byte_count < MAX_GROUP_BYTES
            && route.rectangle.interval.contains_key(&write.key)
            && route.descriptor.hashes.contains_key(&write.key);
        if is_routed {
            write_count += 1;
            byte_count += write.value.as_ref().map_or(0, Bytes::len);
        }
        !is_routed
    };
    group.extract_if(.., is_unrouted).collect()
}

impl Coordinator {
    pub async fn write_batch(
        self: &Arc<Self>,
        writes: Vec<Write>,
        authority: &Authority,
        timeout: Duration,
    ) -> Vec<Result<WriteReceipt, RequestError>> {
        let mut results = vec![None; writes.len()];
        // The nth write of a key is in stage n, and a stage starts when the one before is acknowledged.
        let mut stages: Vec<Group> = Vec::new();
        let mut write_counts = BTreeMap::new();
        for (index, write) in writes.into_iter().enumerate() {
            if let Err(error) =
                validate_write(&write, authority).and_then(|()| self.require_initialized())
            {
                results[index] = Some(Err(error));
                continue;
            }
            let write_count = write_counts.entry(write.key.clone());
            let stage_index = *write_count.and_modify(|count| *count += 1).or_insert(0);
            stages.resize_with(stages.len().max(stage_index + 1), Vec::new);
            let write_id = WriteId(self.runtime.generate_u64());
            stages[stage_index].push(PendingWrite::new(index, write, write_id));
        }
        self.write_stages(stages, results, authority, timeout).await
    }

    /// Deletes `key` with a version that the caller has chosen.
    pub(super) async fn write_tombstone(
        self: &Arc<Self>,
        key: Key,
        version: Version,
        authority: &Authority,
        timeout: Duration,
    ) -> Result<WriteReceipt, RequestError> {
        let mut write = PendingWrite::new(0, Write { key, value: None }, version.write_id);
        write.entry = Some(Entry::new(version, None));
        self.write_stages(vec![vec![write]], vec![None], authority, timeout).await.remove(0)
    }

    async fn write_stages(
        self: &Arc<Self>,
        stages: Vec<Group>,
        mut results: Vec<Option<Result<WriteReceipt, RequestError>>>,
        authority: &Authority,
        timeout: Duration,
    ) -> Vec<Result<WriteReceipt, RequestError>> {
        let operation = Operation::new(&self.ring.rpc, TrafficClass::Foreground, timeout);
        let write_stages = async {
            for mut stage in stages {
                stage.sort_by(|first, second| first.key.cmp(&second.key));
                self.write_stage(stage, authority, &operation, &mut results).await;
            }
        };
        let blocking_reason =
            operation.run_or_withdraw(write_stages).await.err().unwrap_or_default();
        let refuse_write =
            || Err(RequestError::Unavailable(format!("write refused: {blocking_reason}")));
        results.into_iter().map(|result| result.unwrap_or_else(refuse_write)).collect()
    }

    /// Cuts `stage` into groups by range, and retries each group until it is acknowledged.
    async fn write_stage(
        self: &Arc<Self>,
        stage: Group,
        authority: &Authority,
        operation: &Operation,
        results: &mut [Option<Result<WriteReceipt, RequestError>>],
    ) {
        let mut unrouted = vec![stage];
        let mut steps = FuturesUnordered::<BoxFuture<Step>>::new();
        loop {
            while steps.len() < MAX_CONCURRENT_GROUPS
                && let Some(group) = unrouted.pop()
            {
                steps.push(Box::pin(async move {
                    let keys = span_keys(&group);
                    if group[0].retry_count == 0 {
                        let values = group.iter().flat_map(|write| &write.value);
                        self.wait_for_hot_route(&keys, values, operation).await;
                    }
                    let route = self.ring.find_route(&keys, Direction::Forward, operation).await;
                    Step::Routed(route, group)
                }));
            }
            match steps.next().await {
                None => return,
                Some(Step::Routed(mut route, mut group)) => {
                    let remainder = take_unrouted_writes(&route, &mut group);
                    unrouted.extend(Some(remainder).filter(|remainder| !remainder.is_empty()));
                    // A purge may have forgotten this version, and a later tombstone with it.
                    let counters = route.descriptor.counters;
                    let is_sealed = |write: &mut PendingWrite| {
                        write.entry.is_some_and(|entry| counters.is_sealed(entry.version))
                    };
                    for write in group.extract_if(.., is_sealed) {
                        let reason = "write refused: a tombstone purge overtook it, so its outcome is unknown";
                        results[write.index] = Some(Err(RequestError::Unavailable(reason.into())));
                    }
                    if group.is_empty() {
                        continue;
                    }
                    route.rectangle = span_keys(&group);
                    let attempt = async move {
                        let result =
                            self.write_group(&route, &mut group, authority, operation).await;
                        for write in &mut group {
                            write.retry_count += 1;
                            write.last_descriptor = Some(route.descriptor.clone());
                        }
                        Step::Attempted(result, group)
                    };
                    steps.push(attempt.boxed());
                }
                Some(Step::Attempted(Err(Interruption::Superseded), group)) => unrouted.push(group),
                Some(Step::Attempted(Err(Interruption::Forbidden(reason)), group)) => {
                    for write in group {
                        // An earlier attempt may have committed a write that has an entry.
                        results[write.index] = Some(Err(match write.entry {
                            Some(_) => {
                                RequestError::Unavailable(format!("write refused: {reason}"))
                            }
                            None => RequestError::Forbidden(reason.clone()),
                        }));
                    }
                }
                Some(Step::Attempted(Ok(durable_fragment_count), group)) => {
                    operation.progress.record_chunk();
                    for write in group {
                        results[write.index] = write.entry.map(|Entry { version, .. }| {
                            Ok(WriteReceipt { version, durable_fragment_count })
                        });
                    }
                }
            }
        }
    }

    /// Runs both rounds at the epoch of `route`. Returns how many holders have stored the group.
    async fn write_group(
        self: &Arc<Self>,
        route: &Route,
        group: &mut Group,
        authority: &Authority,
        operation: &Operation,
    ) -> Result<usize, Interruption> {
        let mut store_round = StoreRound::start(self, operation, authority, route, group);
        store_round.await_quorum(group).await?;
        let counters = store_round.get_counters();
        let mut entries = Vec::with_capacity(group.len());
        for (write, counter) in group.iter_mut().zip(&counters) {
            let version = Version {
                counter: route.descriptor.counters.choose_counter(*counter),
                write_id: write.write_id,
            };
            let entry =
                write.entry.get_or_insert_with(|| Entry::new(version, write.value.as_deref()));
            entries.push((write.key.clone(), *entry));
        }
        let overwrites = entries.iter().zip(&counters).filter(|(_, counter)| **counter > 0);
        let overwrites: Rows<Entry> = overwrites.map(|(row, _)| row.clone()).collect();
        let has_delete = group.iter().any(|write| write.value.is_none());
        let required_count = if has_delete { STORE_QUORUM } else { COMMIT_QUORUM };
        let commit_round = self.run_commit_round(route, Rows(entries), required_count, operation);
        let commit_outcome = store_round.run_concurrently(group, commit_round).await?;
        store_round.record_commit(commit_outcome);
        let stored_count = store_round.await_quorum(group).await?;
        if !overwrites.0.is_empty() {
            // A holder that misses this finds the older fragments in its garbage collection.
            let release = Encoded::for_range(&route.descriptor, ReleaseVersions(overwrites));
            for index in 0..SLOT_COUNT {
                drop(self.ring.call_holder(
                    &route.descriptor,
                    index,
                    &release,
                    operation.class,
                    None,
                ));
            }
        }
        Ok(if has_delete { required_count } else { stored_count })
    }

    /// Spreads `entries` to a commit quorum.
    pub(super) async fn commit_entries(
        self: &Arc<Self>,
        route: &Route,
        entries: Rows<Entry>,
        operation: &Operation,
    ) -> Result<(), Superseded> {
        self.run_commit_round(route, entries, COMMIT_QUORUM, operation).await.map(drop)
    }

    /// Returns when each slot answered, and the slots that have failed.
    async fn run_commit_round(
        self: &Arc<Self>,
        route: &Route,
        entries: Rows<Entry>,
        required_count: usize,
        operation: &Operation,
    ) -> Result<(AnswerTimes, SlotSet), Superseded> {
        let mut round =
            Round::new(&self.ring, operation, route, "committed the entry", required_count);
        round.broadcast(CommitEntries(entries));
        if required_count == STORE_QUORUM {
            round.await_recent_quorum(|| CommitEntries(Rows(Vec::new()))).await?;
        } else {
            round.collect_quorum().await?;
        }
        Ok((round.get_answer_times(), round.get_failed_slots()))
    }
}
