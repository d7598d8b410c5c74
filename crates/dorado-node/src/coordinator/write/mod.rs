//! Puts and deletes, each a proposer of its key's [register](dorado_core::register).
//!
//! [`batch`] groups the writes by range, and repeats an [`attempt`] of each group until it has a result.

mod attempt;
mod bases;
mod batch;
mod conflict_counts;
mod first_rounds;
mod hot_route;
mod insert;
mod origins;
mod permits;
mod queue;
mod quota;
mod store_round;

pub use conflict_counts::ConflictCounts;
pub use first_rounds::FirstRounds;
pub use queue::WriteQueue;
pub use quota::QuotaLeases;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use dorado_core::{
    Descriptor, Entry, HashInterval, Key, KeyInterval, MAX_VALUE_BYTES, Rectangle, Version,
    WriteId,
    archive::Origin,
    overload::Priority,
    quorum::STORE_QUORUM,
    register::{Condition, Decision, Proposer},
};
use dorado_net::TrafficClass;
use futures::channel::oneshot;

use super::{Coordinator, WorkPermit, credentials::Authority};
use crate::{RequestError, Write, WriteReceipt, WriteRequest, ring::Route, rpc::Operation};

/// Limits of the writes that share their rounds.
const MAX_GROUP_WRITES: usize = 1024;
const MAX_GROUP_BYTES: usize = 4 << 20;

type WriteResult = Result<WriteReceipt, RequestError>;

pub(super) struct PendingWrite {
    /// The index of the write in its batch.
    index: usize,
    pub key: Key,
    pub value: Option<Bytes>,
    proposer: Proposer,
    /// The outcome of the last attempt, if it has decided the write.
    decision: Option<Decision>,
    /// The [first round](FirstRounds) of the epoch of its attempt, if it is the first write of its group.
    minimum_round: u32,
    /// The attempts so far, and the descriptor of the last.
    pub retry_count: u32,
    pub last_descriptor: Option<Arc<Descriptor>>,
    /// The accepts that a competitor has preempted, if it is the first write of its group.
    refused_accept_count: u32,
    /// True if the write id has changed since the fragments were sent.
    has_new_id: bool,
    /// After its first store round, a write that is alone in its batch sends the lowest counter that it can
    /// propose, and receives whether it may go on.
    approval: Option<(oneshot::Sender<u64>, oneshot::Receiver<bool>)>,
    /// True if the condition of the write cannot be decided, because its key was declared lost.
    is_key_lost: bool,
    /// The payment of a station that has a rate.
    quota_charge: Option<quota::QuotaCharge>,
}

impl PendingWrite {
    fn new(index: usize, request: WriteRequest, write_id: WriteId) -> PendingWrite {
        let WriteRequest { write: Write { key, value }, condition } = request;
        PendingWrite {
            proposer: Proposer::new(condition, value.as_deref(), write_id),
            index,
            key,
            value,
            decision: None,
            minimum_round: 0,
            retry_count: 0,
            last_descriptor: None,
            refused_accept_count: 0,
            has_new_id: false,
            approval: None,
            is_key_lost: false,
            quota_charge: None,
        }
    }

    /// Returns true if an archive may have an entry above `entry` that would decide the condition.
    fn depends_on_lost_entry(&self, entry: Option<Entry>, descriptor: &Descriptor) -> bool {
        self.proposer.needs_known_state()
            && descriptor.has_open_loss
            && entry.is_none_or(|entry| descriptor.is_provisional(entry.version))
    }
}

/// Writes of distinct keys, in key order.
type Group = Vec<PendingWrite>;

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
    fn validate_write(&self, write: &Write, authority: &Authority) -> Result<(), RequestError> {
        write.key.validate()?;
        authority.scope.check_write(&write.key)?;
        self.ring.check_not_suspended(&authority.scope)?;
        match write.value.as_ref().map_or(0, Bytes::len) {
            length if length > MAX_VALUE_BYTES => Err(RequestError::ValueTooLarge(length)),
            _ => self.require_initialized(),
        }
    }

    /// Runs `writes`, whose transfers count as progress of `permits`. With a refusable `priority`,
    /// their keys must be distinct.
    pub async fn write_batch(
        self: &Arc<Self>,
        writes: Vec<WriteRequest>,
        authority: &Authority,
        mut timeout: Duration,
        permits: &[WorkPermit],
        priority: Priority,
    ) -> Vec<Result<WriteReceipt, RequestError>> {
        let mut origins = BTreeMap::new();
        if authority.origin == Origin::Backup {
            let deadline = self.runtime.now() + timeout;
            match Box::pin(self.read_import_origins(&writes, timeout)).await {
                Ok(found) => origins = found,
                Err(error) => return vec![Err(error); writes.len()],
            }
            timeout = deadline.saturating_sub(self.runtime.now());
        }
        let mut results = vec![None; writes.len()];
        let mut pending_writes = Vec::with_capacity(writes.len());
        for (index, request) in writes.into_iter().enumerate() {
            if let Err(error) = self.validate_write(&request.write, authority) {
                results[index] = Some(Err(error));
                continue;
            }
            let origin = (origins.remove(&request.write.key))
                .unwrap_or_else(|| self.choose_origin(&request, authority));
            let mut write_id = WriteId(self.runtime.generate_u64()).with_origin(origin);
            if request.condition != Condition::Always {
                write_id =
                    write_id.with_upload_mark(request.condition == Condition::IsAbsentOrEqual);
            }
            pending_writes.push(PendingWrite::new(index, request, write_id));
        }
        let mut operation = self.create_write_operation(timeout);
        operation.priority = priority;
        permits.iter().for_each(|permit| permit.watch_progress(&operation.progress));
        self.run_batch(pending_writes, results, authority, operation).await
    }

    fn create_write_operation(&self, timeout: Duration) -> Operation {
        Operation::new(&self.ring.rpc, TrafficClass::Foreground, timeout)
    }

    /// Writes each of `writes` with its version, unless its key has a higher one. A put is the merge of an
    /// archived value, and is refused unless its range has an open loss.
    pub async fn write_fixed_versions(
        self: &Arc<Self>,
        writes: Vec<(Write, Version)>,
        authority: &Authority,
        timeout: Duration,
    ) -> Vec<WriteResult> {
        let versions: Vec<_> = writes.iter().map(|(_, version)| *version).collect();
        let create_write = |(index, (write, version)): (usize, (Write, Version))| {
            let request = WriteRequest { write, condition: Condition::IsBelow(version) };
            PendingWrite::new(index, request, version.write_id)
        };
        let writes = writes.into_iter().enumerate().map(create_write).collect();
        let operation = self.create_write_operation(timeout);
        let results =
            self.run_batch(writes, vec![None; versions.len()], authority, operation).await;
        let convert_result = |(result, version)| match result {
            Err(RequestError::ConditionFailed { .. }) => {
                Ok(WriteReceipt { version, durable_fragment_count: STORE_QUORUM })
            }
            result => result,
        };
        results.into_iter().zip(versions).map(convert_result).collect()
    }

    /// Deletes `key` with a version that the caller has chosen, unless the key has a higher one.
    pub async fn write_tombstone(
        self: &Arc<Self>,
        key: Key,
        version: Version,
        authority: &Authority,
        timeout: Duration,
    ) -> Result<WriteReceipt, RequestError> {
        let writes = vec![(Write { key, value: None }, version)];
        self.write_fixed_versions(writes, authority, timeout).await.remove(0)
    }
}
