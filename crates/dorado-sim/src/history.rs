//! What the clients sent and received.

use bytes::Bytes;
use dorado_core::{
    Key, Version,
    retention::{Cutoffs, RetentionPolicy},
};
use dorado_node::{Condition, Record, ScanRequest, ScanSummary};

/// Numbers invocations and responses in the exact order in which they happened.
pub type Tick = u64;

/// A put or a delete.
#[derive(Clone, Debug)]
pub struct WriteOperation {
    /// The key.
    pub key: Key,
    /// The value, or `None` for a delete.
    pub value: Option<Bytes>,
    /// When the client sent it. The trace calls the operation by this number.
    pub invoked: Tick,
    /// When it was acknowledged, and its version. With `None`, it may take effect at any time.
    pub acknowledged: Option<(Tick, Version)>,
    /// The state that the key must have.
    pub condition: Condition,
    /// True if its condition was false, so that it never takes effect.
    pub is_rejected: bool,
}

impl WriteOperation {
    /// Returns an unconditional write.
    pub fn new(
        key: Key,
        value: Option<Bytes>,
        invoked: Tick,
        acknowledged: Option<(Tick, Version)>,
    ) -> WriteOperation {
        let condition = Condition::Always;
        WriteOperation { key, value, invoked, acknowledged, condition, is_rejected: false }
    }
}

/// The answer that the condition of a write is false.
#[derive(Clone, Debug)]
pub struct Rejection {
    /// The key.
    pub key: Key,
    /// The condition.
    pub condition: Condition,
    /// When the client sent the write.
    pub invoked: Tick,
    /// When the answer arrived.
    pub returned: Tick,
    /// The version of the value that the write found, if it found one.
    pub current: Option<Version>,
}

/// A get that returned an answer. A failed get constrains nothing.
#[derive(Clone, Debug)]
pub struct GetOperation {
    /// The key.
    pub key: Key,
    /// When the client sent it.
    pub invoked: Tick,
    /// When the answer arrived.
    pub returned: Tick,
    /// The answer.
    pub record: Option<Record>,
}

/// A read of a base that found no value.
#[derive(Clone, Debug)]
pub struct AbsentBase {
    /// The key.
    pub key: Key,
    /// When the answer arrived.
    pub returned: Tick,
    /// The base.
    pub base: Version,
}

/// A scan.
#[derive(Clone, Debug)]
pub struct ScanOperation {
    /// The parameters.
    pub request: ScanRequest,
    /// When the client sent it.
    pub invoked: Tick,
    /// Each record, and when it arrived.
    pub records: Vec<(Tick, Record)>,
    /// The summary and when it arrived, or `None` if the peer died first.
    pub summary: Option<(Tick, ScanSummary)>,
}

/// Every client operation of a run.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// Puts and deletes, in the order of invocation.
    pub writes: Vec<WriteOperation>,
    /// The answers to the writes whose conditions were false.
    pub rejections: Vec<Rejection>,
    /// Answered gets.
    pub gets: Vec<GetOperation>,
    /// The bases without a value, in the order of their answers.
    pub absent_bases: Vec<AbsentBase>,
    /// Scans, in the order of invocation.
    pub scans: Vec<ScanOperation>,
    /// Every retention policy that the operator has signed.
    pub policies: Vec<RetentionPolicy>,
    /// The highest cutoffs that any leader had proposed, after each rise.
    pub proposed_cutoffs: Vec<(Tick, Cutoffs)>,
    last_tick: Tick,
}

impl History {
    /// Returns when a leader first proposed a cutoff at which `key` expires.
    pub fn find_expiry_tick(&self, key: &Key) -> Option<Tick> {
        let index = self.proposed_cutoffs.partition_point(|(_, cutoffs)| !cutoffs.is_expired(key));
        self.proposed_cutoffs.get(index).map(|(tick, _)| *tick)
    }

    /// Returns a tick that is later than every earlier one.
    pub fn advance_tick(&mut self) -> Tick {
        self.last_tick += 1;
        self.last_tick
    }
}
