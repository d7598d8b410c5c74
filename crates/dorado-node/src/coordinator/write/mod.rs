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
//!
//! A guarded write also inspects the holders before and after its commit.

mod batch;
mod guard;
mod hot_route;
mod insert;
mod queue;
mod store_round;
mod window;

pub use queue::WriteQueue;
pub use window::WriteWindow;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use dorado_core::{
    Descriptor, Entry, Epoch, HashInterval, Key, KeyInterval, MAX_VALUE_BYTES, Rectangle, SlotSet,
    Version, WriteId,
    guard::create_unguarded_id,
    packing::Rows,
    quorum::{COMMIT_QUORUM, SLOT_COUNT, STORE_QUORUM},
};

use self::{
    guard::{Guard, GuardStatus},
    store_round::{Interruption, MAX_PROGRESS_RETRIES, StoreRound},
};
use super::{Coordinator, credentials::Authority};
use crate::{
    RequestError, Write, WriteReceipt, WriteRequest,
    quorum::{AnswerTimes, Round, Superseded},
    ring::Route,
    rpc::{
        Encoded, Operation,
        messages::{CommitEntries, Message, RangeRequest, ReleaseVersions, RequestEpoch},
    },
};

/// Limits of the writes that share their rounds.
const MAX_GROUP_WRITES: usize = 1024;
const MAX_GROUP_BYTES: usize = 4 << 20;
/// The entries of a commit from which each holder's answer counts as progress.
const MIN_PROGRESS_ENTRIES: usize = 32;

type WriteResult = Result<WriteReceipt, RequestError>;

pub(super) struct PendingWrite {
    /// The index of the write in its batch.
    index: usize,
    pub key: Key,
    pub value: Option<Bytes>,
    pub write_id: WriteId,
    guard: Option<Guard>,
    /// Chosen once, after the first store round that succeeds.
    entry: Option<Entry>,
    /// The epoch at which an unguarded write chose `entry`.
    version_epoch: Epoch,
    /// True if an unguarded put has found a guarded one that may replace it unseen.
    has_later_ballot: bool,
    /// True if the caller has chosen the version, so that the write never takes another.
    has_fixed_version: bool,
    /// The epochs that ended before this write did, and the descriptor of the last.
    pub retry_count: u32,
    pub last_descriptor: Option<Arc<Descriptor>>,
}

impl PendingWrite {
    fn new(index: usize, request: WriteRequest, write_id: WriteId) -> PendingWrite {
        let WriteRequest { write: Write { key, value }, base } = request;
        PendingWrite {
            guard: base.map(|base| Guard::new(base, value.is_none())),
            index,
            key,
            value,
            write_id,
            entry: None,
            version_epoch: 0,
            has_later_ballot: false,
            has_fixed_version: false,
            retry_count: 0,
            last_descriptor: None,
        }
    }
}

/// Writes of distinct keys, in key order.
type Group = Vec<PendingWrite>;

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

/// Removes and returns the writes of `group` that do not go to `route` in one message. Puts and
/// deletes never share one, because a full holder refuses all of a message that has a fragment.
fn take_unrouted_writes(route: &Route, group: &mut Group) -> Group {
    let mut write_count = 0;
    let mut byte_count = 0;
    let is_delete = group[0].value.is_none();
    let is_unrouted = |write: &mut PendingWrite| {
        let is_routed = write_count < MAX_GROUP_WRITES
            && byte_count < MAX_GROUP_BYTES
            && write.value.is_none() == is_delete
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
        writes: Vec<WriteRequest>,
        authority: &Authority,
        timeout: Duration,
    ) -> Vec<Result<WriteReceipt, RequestError>> {
        let mut results = vec![None; writes.len()];
        let mut pending_writes = Vec::with_capacity(writes.len());
        for (index, request) in writes.into_iter().enumerate() {
            if let Err(error) =
                validate_write(&request.write, authority).and_then(|()| self.require_initialized())
            {
                results[index] = Some(Err(error));
                continue;
            }
            let write_id =
                create_unguarded_id(self.runtime.generate_u64(), request.write.value.is_none());
            pending_writes.push(PendingWrite::new(index, request, write_id));
        }
        self.run_batch(pending_writes, results, authority, timeout).await
    }

    /// Deletes `key` with a version that the caller has chosen.
    pub(super) async fn write_tombstone(
        self: &Arc<Self>,
        key: Key,
        version: Version,
        authority: &Authority,
        timeout: Duration,
    ) -> Result<WriteReceipt, RequestError> {
        let mut write = PendingWrite::new(0, Write { key, value: None }.into(), version.write_id);
        write.entry = Some(Entry::new(version, None));
        write.has_fixed_version = true;
        self.run_batch(vec![write], vec![None], authority, timeout).await.remove(0)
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
        if group.iter().zip(&counters).any(|(write, counter)| write.needs_inspection(*counter)) {
            let inspection = self.inspect_group(route, group, operation);
            let states = store_round.run_concurrently(group, inspection).await?;
            for (write, state) in group.iter_mut().zip(&states) {
                write.check_before_commit(state, &route.descriptor);
            }
            if group.iter().any(|write| write.needs_new_epoch(route.descriptor.epoch)) {
                self.notify_holders(route, RequestEpoch, operation);
            }
        }
        let (mut entries, mut overwrites) = (Vec::new(), Rows(Vec::new()));
        for (write, counter) in group.iter_mut().zip(counters) {
            if write.get_status() != GuardStatus::Valid {
                continue;
            }
            let version = Version {
                counter: route.descriptor.counters.choose_counter(counter),
                write_id: write.write_id,
            };
            if write.entry.is_none() {
                write.version_epoch = route.descriptor.epoch;
            }
            let entry =
                *write.entry.get_or_insert_with(|| Entry::new(version, write.value.as_deref()));
            entries.push((write.key.clone(), entry));
            overwrites.0.extend((counter > 0).then(|| (write.key.clone(), entry)));
        }
        if entries.is_empty() {
            return Ok(0);
        }
        let has_delete = entries.iter().any(|(_, entry)| entry.is_tombstone);
        let required_count = if has_delete { STORE_QUORUM } else { COMMIT_QUORUM };
        let is_transfer =
            entries.len() >= MIN_PROGRESS_ENTRIES && group[0].retry_count <= MAX_PROGRESS_RETRIES;
        let commit_round =
            self.run_commit_round(route, Rows(entries), required_count, is_transfer, operation);
        let commit_outcome = store_round.run_concurrently(group, commit_round).await?;
        store_round.record_commit(commit_outcome);
        if group.iter().any(PendingWrite::has_ballot) {
            let inspection = self.inspect_group(route, group, operation);
            let states = store_round.run_concurrently(group, inspection).await?;
            for (write, state) in group.iter_mut().zip(&states) {
                write.check_after_commit(state, &route.descriptor);
            }
        }
        let stored_count = store_round.await_quorum(group).await?;
        if !overwrites.0.is_empty() {
            // A holder that misses this finds the older fragments in its garbage collection.
            self.notify_holders(route, ReleaseVersions(overwrites), operation);
        }
        Ok(if has_delete { required_count } else { stored_count })
    }

    /// Sends `request` to every holder of `route`, and ignores the answers.
    fn notify_holders(
        &self,
        route: &Route,
        request: impl Message + Into<RangeRequest> + 'static,
        operation: &Operation,
    ) {
        let request = Encoded::for_range(&route.descriptor, request);
        for index in 0..SLOT_COUNT {
            drop(self.ring.call_holder(&route.descriptor, index, &request, operation.class, None));
        }
    }

    /// Spreads `entries` to a commit quorum.
    pub(super) async fn commit_entries(
        self: &Arc<Self>,
        route: &Route,
        entries: Rows<Entry>,
        operation: &Operation,
    ) -> Result<(), Superseded> {
        self.run_commit_round(route, entries, COMMIT_QUORUM, false, operation).await.map(drop)
    }

    /// Returns when each slot answered, and the slots that have failed.
    async fn run_commit_round(
        self: &Arc<Self>,
        route: &Route,
        entries: Rows<Entry>,
        required_count: usize,
        is_transfer: bool,
        operation: &Operation,
    ) -> Result<(AnswerTimes, SlotSet), Superseded> {
        let mut round =
            Round::new(&self.ring, operation, route, "committed the entry", required_count);
        if is_transfer {
            round.count_answers_as_progress();
        }
        round.broadcast(CommitEntries(entries));
        if required_count == STORE_QUORUM {
            round.await_recent_quorum(|| CommitEntries(Rows(Vec::new()))).await?;
        } else {
            round.collect_quorum().await?;
        }
        Ok((round.get_answer_times(), round.get_failed_slots()))
    }
}
