//! Checks scans of keys that are put once and then possibly deleted.
//!
//! A key must be in a scan if its put was acknowledged before the scan began and no delete was sent
//! before it ended. It must be absent if a delete was acknowledged before the scan began. Only keys
//! with an acknowledged put are deleted, so no late put can explain a key's return. A send is timed
//! before its request and an acknowledgement after its reply, so nothing unpromised is demanded.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use bytes::Bytes;
use serde::Serialize;

use crate::{
    driver::{ScanReply, is_reported_missing},
    statistics::MessageGroups,
};

/// Returns the value of `key`.
pub fn generate_value(key: &str) -> Bytes {
    key.repeat(4).into()
}

#[derive(Default)]
struct KeyState {
    put_acknowledged_at: Option<Duration>,
    delete_sent_at: Option<Duration>,
    delete_acknowledged_at: Option<Duration>,
}

/// What the scans were required to show, and the violations.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    /// The sum over the scans of the keys that had to be present.
    pub required_key_count: u64,
    /// The sum over the scans of the deleted keys that had to be absent.
    pub forbidden_key_count: u64,
    /// The broken promises, grouped by kind.
    pub violations: MessageGroups,
}

/// The state of every key that was sent.
#[derive(Default)]
pub struct KeyChecker {
    states: BTreeMap<String, KeyState>,
    /// The outcome so far.
    pub verdict: Verdict,
}

impl KeyChecker {
    /// Records that a put, or a delete, of `key` is about to be sent at `time`.
    pub fn record_attempt(&mut self, key: &str, is_delete: bool, time: Duration) {
        let state = self.states.entry(key.to_owned()).or_default();
        if is_delete {
            state.delete_sent_at.get_or_insert(time);
        }
    }

    /// Records that a put, or a delete, of `key` was acknowledged before `time`.
    pub fn record_acknowledgement(&mut self, key: &str, is_delete: bool, time: Duration) {
        let state = self.states.entry(key.to_owned()).or_default();
        if is_delete {
            state.delete_acknowledged_at.get_or_insert(time);
        } else {
            state.put_acknowledged_at.get_or_insert(time);
        }
    }

    /// Returns the keys in `interval` with an acknowledged put and no acknowledged delete.
    pub fn list_live_keys(&self, interval: Range<String>) -> Vec<String> {
        let is_live = |state: &KeyState| {
            state.put_acknowledged_at.is_some() && state.delete_acknowledged_at.is_none()
        };
        let live = self.states.range(interval).filter(|(_, state)| is_live(state));
        live.map(|(key, _)| key.clone()).collect()
    }

    /// Checks `reply`, the answer to a scan of all keys that was in flight during `period`.
    pub fn check_scan(&mut self, reply: &ScanReply, reverse: bool, period: Range<Duration>) {
        let Verdict { required_key_count, forbidden_key_count, violations } = &mut self.verdict;
        let mut report_violation = |kind: &str, key: &str| {
            let message =
                format!("{kind}: {key}, in a scan during {period:?}, reverse = {reverse}");
            violations.record_in_group(kind.to_owned(), &message);
        };
        for [first, second] in reply.records.array_windows() {
            if first.key == second.key || (first.key > second.key) != reverse {
                report_violation("WrongOrder", &second.key);
            }
        }
        for record in &reply.records {
            if !self.states.contains_key(&record.key) {
                report_violation("UnwrittenKey", &record.key);
            } else if record.value != generate_value(&record.key) {
                report_violation("WrongValue", &record.key);
            }
        }
        // A stream that ends without a summary claims no coverage.
        let summary = reply.summary.as_ref().ok();
        if summary.is_some_and(|summary| summary.complete != summary.missing.is_empty()) {
            report_violation("WrongCompleteFlag", "the summary");
        }
        let mut keys: Vec<&str> = reply.records.iter().map(|record| record.key.as_str()).collect();
        keys.sort_unstable();
        let is_before = |event: Option<Duration>, time| event.is_some_and(|event| event < time);
        for (key, state) in &self.states {
            let is_returned = keys.binary_search(&key.as_str()).is_ok();
            if is_before(state.delete_acknowledged_at, period.start) {
                *forbidden_key_count += 1;
                if is_returned {
                    report_violation("ResurrectedKey", key);
                }
            } else if is_before(state.put_acknowledged_at, period.start)
                && state.delete_sent_at.is_none_or(|time| time > period.end)
                && summary.is_some_and(|summary| !is_reported_missing(summary, key))
            {
                *required_key_count += 1;
                if !is_returned {
                    report_violation("OmittedKey", key);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use dorado_client::{MissingInterval, ScanRecord, ScanSummary};

    use super::*;

    /// Checks a forward scan during seconds 10 to 20. `a` and `b` are live, `c` is deleted, the
    /// delete of `d` is concurrent, and the put of `e` has an unknown outcome.
    fn list_violations(keys: &[&str], missing: Vec<MissingInterval>) -> Vec<String> {
        let to_time = Duration::from_secs;
        let mut checker = KeyChecker::default();
        for key in ["a", "b", "c", "d"] {
            checker.record_acknowledgement(key, false, to_time(1));
        }
        checker.record_attempt("c", true, to_time(2));
        checker.record_acknowledgement("c", true, to_time(3));
        checker.record_attempt("d", true, to_time(15));
        checker.record_attempt("e", false, to_time(1));
        let build_record = |key: &&str| ScanRecord {
            key: key.to_string(),
            version: String::new(),
            size: 4,
            value: generate_value(key),
        };
        let summary = ScanSummary { complete: missing.is_empty(), missing, ..Default::default() };
        let reply =
            ScanReply { records: keys.iter().map(build_record).collect(), summary: Ok(summary) };
        checker.check_scan(&reply, false, to_time(10)..to_time(20));
        checker.verdict.violations.list_groups().into_iter().map(String::from).collect()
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
        assert_eq!(list_violations(&["a", "b", "z"], vec![]), ["UnwrittenKey"]);
        assert_eq!(list_violations(&["b", "a"], vec![]), ["WrongOrder"]);
    }
}
