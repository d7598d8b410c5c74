//! Checks every reply of a run against the promises.
//!
//! A version of a key is *confirmed* once an acknowledgement or a finished scan has shown it.
//! A scan that begins after a confirmation must return that version or a newer one, unless the key
//! is outside the interval that the scan claims to cover. A confirmation's time is read after its
//! reply and a scan's start before its request, so the checker never demands what is not promised.
//! A write with an unknown outcome may appear or not, until it is confirmed. A key may be absent
//! once its delete has been sent, and must be absent once that has been acknowledged.
//!
//! The rules are written once, over a [`KeySpace`]. Keys that are overwritten concurrently need a
//! search instead: see [`linearizability`].

pub mod linearizability;
pub mod named_keys;
mod scan;
mod stations;
#[cfg(test)]
mod tests;

use std::{ops::Range, time::Duration};

use parking_lot::Mutex;
use serde::Serialize;

use self::stations::Stations;
use crate::{driver::Acknowledgement, statistics::MessageGroups};

/// The number of fragments that decode a value.
pub const DATA_FRAGMENT_COUNT: usize = 10;
/// The number of fragments of a value.
pub const FRAGMENT_COUNT: usize = 14;
/// The number of durable fragments that an acknowledgement promises.
const WRITE_QUORUM: usize = 12;

/// A way in which a reply breaks a promise or the API's contract.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Violation {
    /// An acknowledgement reports fewer than 12 or more than 14 durable fragments.
    WrongDurableCount,
    /// A value differs from the one that was written.
    WrongValue,
    /// A scan returned a key that had not been sent.
    UnwrittenKey,
    /// A scan returned a key twice, or out of order.
    WrongOrder,
    /// A scan returned a key outside its bounds.
    OutOfBounds,
    /// A scan returned more records than its limit, or another number than its summary's.
    WrongCount,
    /// `next_key` does not continue the scan.
    WrongNextKey,
    /// `complete` contradicts `missing`.
    WrongCompleteFlag,
    /// A scan silently omitted a confirmed key.
    OmittedKey,
    /// A scan returned a key whose delete had been acknowledged.
    ResurrectedKey,
    /// A scan returned a version older than a confirmed one.
    StaleVersion,
    /// A key has shown more versions than it had write attempts.
    InconsistentVersion,
}

struct Deletion {
    sent_at: Duration,
    acknowledged_at: Option<Duration>,
}

/// What is known of one key.
#[derive(Default)]
struct KeyState {
    attempt_count: usize,
    /// Each version that was seen, with the earliest time. At most `attempt_count` of them,
    /// and the empty one of an acknowledgement that names none.
    confirmations: Vec<(Box<str>, Duration)>,
    deletion: Option<Box<Deletion>>,
}

impl KeyState {
    /// Returns true if a scan that covers the key during `period` must return it.
    fn is_required(&self, period: &Range<Duration>) -> bool {
        self.get_version_before(period.start).is_some()
            && self.deletion.as_ref().is_none_or(|deletion| deletion.sent_at > period.end)
    }

    fn is_deleted_before(&self, time: Duration) -> bool {
        let acknowledged_at = self.deletion.as_ref().and_then(|deletion| deletion.acknowledged_at);
        acknowledged_at.is_some_and(|acknowledged_at| acknowledged_at < time)
    }

    /// Returns the newest version that was confirmed before `time`.
    fn get_version_before(&self, time: Duration) -> Option<&str> {
        let earlier = self.confirmations.iter().filter(|(_, confirmed_at)| *confirmed_at < time);
        earlier.map(|(version, _)| &**version).max()
    }

    /// Returns false if `version` is one more than the attempts can explain.
    fn confirm_version(&mut self, version: &str, time: Duration) -> bool {
        if let Some((_, earliest)) = self.confirmations.iter_mut().find(|(v, _)| **v == *version) {
            *earliest = time.min(*earliest);
        } else if version.is_empty()
            || self.confirmations.iter().filter(|(v, _)| !v.is_empty()).count() < self.attempt_count
        {
            // Millions of readings have exactly one version, and `push` would allocate for four.
            self.confirmations.reserve_exact(1);
            self.confirmations.push((version.into(), time));
        } else {
            return false;
        }
        true
    }
}

/// The keys that one scan may return, with their values and their states.
trait KeySpace {
    /// The name of a key. Ids sort as their keys do.
    type Id: Ord;

    /// Returns the id of `key`, unless it is foreign.
    fn parse_key(&self, key: &str) -> Option<Self::Id>;

    fn generate_key(&self, id: &Self::Id) -> String;

    fn is_value_of(&self, id: &Self::Id, value: &[u8]) -> bool;

    /// Returns the ids in `interval` that may have been written, in order.
    fn list_ids(&self, interval: Range<&str>) -> Vec<Self::Id>;

    /// Shows each of `items` to `visit` with the state of its key, under one lock.
    fn visit_states<T>(
        &self,
        items: impl IntoIterator<Item = (Self::Id, T)>,
        visit: impl FnMut(&Self::Id, T, Option<&mut KeyState>),
    );
}

/// What the scans had to show. It tells whether a run without violations checked anything.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Obligations {
    /// The sum over the scans of the keys that had to be present.
    pub required_key_count: u64,
    /// The sum over the scans of the deleted keys that had to be absent.
    pub forbidden_key_count: u64,
}

/// The state of every key of a run, and the violations so far.
pub struct Checker<Keys = Stations> {
    keys: Keys,
    obligations: Mutex<Obligations>,
    violations: Mutex<MessageGroups>,
}

impl<Keys> Checker<Keys> {
    fn with_keys(keys: Keys) -> Checker<Keys> {
        Checker { keys, obligations: Mutex::default(), violations: Mutex::default() }
    }

    /// Returns the violations so far, grouped by kind.
    pub fn get_violations(&self) -> MessageGroups {
        self.violations.lock().clone()
    }

    /// Returns what the scans so far had to show.
    pub fn get_obligations(&self) -> Obligations {
        *self.obligations.lock()
    }

    fn check_put<K: KeySpace>(&self, keys: &K, id: K::Id, reply: &Acknowledgement, time: Duration) {
        self.check_durable_count(keys, &id, reply);
        keys.visit_states([(id, ())], |id, (), state| {
            let state = state.expect("the attempt was recorded");
            self.confirm_version(|| keys.generate_key(id), state, &reply.version, time);
        });
    }

    fn check_durable_count<K: KeySpace>(&self, keys: &K, id: &K::Id, reply: &Acknowledgement) {
        if let Some(count) = reply.durable_fragments
            && !(WRITE_QUORUM..=FRAGMENT_COUNT).contains(&count)
        {
            let key = keys.generate_key(id);
            self.report(Violation::WrongDurableCount, format!("{key} has {count} fragments"));
        }
    }

    fn confirm_version(
        &self,
        generate_key: impl FnOnce() -> String,
        state: &mut KeyState,
        version: &str,
        time: Duration,
    ) {
        if !state.confirm_version(version, time) {
            let key = generate_key();
            let KeyState { attempt_count, confirmations, .. } = state;
            self.report(
                Violation::InconsistentVersion,
                format!("{key} has {version} after {confirmations:?}, in {attempt_count} attempts"),
            );
        }
    }

    fn report(&self, violation: Violation, detail: String) {
        let message = format!("{violation:?}: {detail}");
        self.violations.lock().record_in_group(format!("{violation:?}"), &message);
    }
}
