//! Keys that a benchmark names itself. Each has one value, and may then be deleted.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    ops::{Bound, Range},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::Xoshiro256PlusPlus};

use super::{Checker, Deletion, KeySpace, KeyState};
use crate::driver::{Acknowledgement, ScanReply, ScanRequest};

/// Returns the incompressible value of `key` that has `value_bytes` bytes.
pub fn generate_value(key: &str, value_bytes: usize) -> Bytes {
    let seed = BuildHasherDefault::<DefaultHasher>::default().hash_one(key);
    let mut value = vec![0; value_bytes];
    Xoshiro256PlusPlus::seed_from_u64(seed).fill_bytes(&mut value);
    value.into()
}

struct NamedKey {
    value_bytes: usize,
    state: KeyState,
}

/// The state of every key that was sent. An id is the key itself.
#[derive(Default)]
pub struct NamedKeys(Mutex<BTreeMap<String, NamedKey>>);

impl KeySpace for NamedKeys {
    type Id = String;

    fn parse_key(&self, key: &str) -> Option<String> {
        self.0.lock().contains_key(key).then(|| key.to_owned())
    }

    fn generate_key(&self, key: &String) -> String {
        key.clone()
    }

    fn is_value_of(&self, key: &String, value: &[u8]) -> bool {
        let value_bytes = self.0.lock()[key].value_bytes;
        generate_value(key, value_bytes) == value
    }

    fn list_ids(&self, interval: Range<&str>) -> Vec<String> {
        let keys = self.0.lock();
        let following = keys.range::<str, _>((Bound::Included(interval.start), Bound::Unbounded));
        following.map(|(key, _)| key).take_while(|key| ***key < *interval.end).cloned().collect()
    }

    fn visit_states<T>(
        &self,
        items: impl IntoIterator<Item = (String, T)>,
        mut visit: impl FnMut(&String, T, Option<&mut KeyState>),
    ) {
        let mut keys = self.0.lock();
        for (key, item) in items {
            visit(&key, item, keys.get_mut(&key).map(|named| &mut named.state));
        }
    }
}

impl Checker<NamedKeys> {
    /// Returns a checker for a store that has none of the keys that will be sent.
    pub fn for_named_keys() -> Checker<NamedKeys> {
        Checker::with_keys(NamedKeys::default())
    }

    /// Records that a put of `key` is about to be sent.
    pub fn record_put_attempt(&self, key: &str, value_bytes: usize) {
        let create_key = || NamedKey { value_bytes, state: KeyState::default() };
        self.keys.0.lock().entry(key.to_owned()).or_insert_with(create_key).state.attempt_count +=
            1;
    }

    /// Checks the acknowledgement of a put of `key` that was received before `time`.
    pub fn check_put_acknowledgement(&self, key: &str, reply: &Acknowledgement, time: Duration) {
        self.check_put(&self.keys, key.to_owned(), reply, time);
    }

    /// Records that a delete of `key` is about to be sent at `time`. The key must be one of
    /// [`Self::list_live_keys`] and have had one put, so that no late put can explain its return.
    pub fn record_delete_attempt(&self, key: &str, time: Duration) {
        let mut keys = self.keys.0.lock();
        let state = &mut keys.get_mut(key).expect("only a live key is deleted").state;
        state.deletion.get_or_insert(Box::new(Deletion { sent_at: time, acknowledged_at: None }));
    }

    /// Checks the acknowledgement of a delete of `key` that was received before `time`.
    pub fn check_delete_acknowledgement(&self, key: &str, reply: &Acknowledgement, time: Duration) {
        self.check_durable_count(&self.keys, &key.to_owned(), reply);
        let mut keys = self.keys.0.lock();
        let deletion = keys.get_mut(key).and_then(|named| named.state.deletion.as_mut());
        deletion.expect("the attempt was recorded").acknowledged_at.get_or_insert(time);
    }

    /// Returns the keys in `interval` with a confirmed put and no acknowledged delete.
    pub fn list_live_keys(&self, interval: Range<String>) -> Vec<String> {
        let is_live = |state: &KeyState| {
            !state.confirmations.is_empty() && !state.is_deleted_before(Duration::MAX)
        };
        let keys = self.keys.0.lock();
        let live = keys.range(interval).filter(|(_, named)| is_live(&named.state));
        live.map(|(key, _)| key.clone()).collect()
    }

    /// Checks `reply`, the answer to a scan that was in flight during `period`.
    pub fn check_scan(&self, request: &ScanRequest, reply: &ScanReply, period: Range<Duration>) {
        self.check_scan_of_keys(&self.keys, request, reply, &period);
    }
}

#[cfg(test)]
mod tests {
    use dorado_client::{MissingInterval, ScanRecord, ScanSummary};

    use super::*;

    fn build_reply(keys: &[&str], missing: Vec<MissingInterval>) -> ScanReply {
        let build_record = |key: &&str| ScanRecord {
            key: key.to_string(),
            version: "v1".into(),
            size: 4,
            value: generate_value(key, 4),
        };
        let summary = ScanSummary {
            complete: missing.is_empty(),
            count: keys.len() as u64,
            missing,
            ..ScanSummary::default()
        };
        ScanReply { records: keys.iter().map(build_record).collect(), summary: Ok(summary) }
    }

    /// Checks a scan during seconds 10 to 20. `a` and `b` are live, `c` is deleted, the delete of
    /// `d` is concurrent, and the put of `e` has an unknown outcome.
    fn check_reply(reply: &ScanReply, limit: Option<u64>, reverse: bool) -> Vec<String> {
        let to_time = Duration::from_secs;
        let checker = Checker::for_named_keys();
        let acknowledgement = Acknowledgement { version: "v1".into(), durable_fragments: Some(12) };
        for key in ["a", "b", "c", "d"] {
            checker.record_put_attempt(key, 4);
            checker.check_put_acknowledgement(key, &acknowledgement, to_time(1));
        }
        checker.record_delete_attempt("c", to_time(2));
        checker.check_delete_acknowledgement("c", &acknowledgement, to_time(3));
        checker.record_delete_attempt("d", to_time(15));
        checker.record_put_attempt("e", 4);
        let request = ScanRequest { start: "a".into(), end: "z".into(), limit, reverse };
        checker.check_scan(&request, reply, to_time(10)..to_time(20));
        checker.get_violations().list_groups().into_iter().map(String::from).collect()
    }

    fn list_violations(keys: &[&str], missing: Vec<MissingInterval>) -> Vec<String> {
        check_reply(&build_reply(keys, missing), None, false)
    }

    #[test]
    fn accepts_either_outcome_of_an_open_write() {
        assert!(list_violations(&["a", "b"], vec![]).is_empty());
        assert!(list_violations(&["a", "b", "d", "e"], vec![]).is_empty());
    }

    #[test]
    fn rejects_an_omission_unless_it_is_reported() {
        assert_eq!(list_violations(&["a"], vec![]), ["OmittedKey"]);
        let missing = vec![MissingInterval { start: "b".into(), ..Default::default() }];
        assert!(list_violations(&["a"], missing.clone()).is_empty());
        assert_eq!(list_violations(&[], missing), ["OmittedKey"]);
    }

    #[test]
    fn rejects_deleted_unwritten_and_misordered_keys() {
        assert_eq!(list_violations(&["a", "b", "c"], vec![]), ["ResurrectedKey"]);
        assert_eq!(list_violations(&["a", "b", "y"], vec![]), ["UnwrittenKey"]);
        assert_eq!(list_violations(&["b", "a"], vec![]), ["WrongOrder"]);
    }

    #[test]
    fn rejects_a_wrong_value() {
        let mut reply = build_reply(&["a", "b"], vec![]);
        reply.records[1].value = generate_value("a", 4);
        assert_eq!(check_reply(&reply, None, false), ["WrongValue"]);
    }

    #[test]
    fn reverse_scan_with_a_limit_covers_the_keys_down_to_its_last() {
        let check_page = |keys: &[&str]| {
            let mut reply = build_reply(keys, vec![]);
            reply.summary.as_mut().unwrap().next_key = Some(keys[1].into());
            check_reply(&reply, Some(2), true)
        };
        assert!(check_page(&["d", "b"]).is_empty());
        assert_eq!(check_page(&["d", "a"]), ["OmittedKey"]);
    }
}
