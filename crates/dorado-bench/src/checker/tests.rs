//! Each test alters a correct history in one way, and expects exactly the matching violations.

use bytes::Bytes;
use dorado_client::{MissingInterval, ScanRecord, ScanSummary};

use super::*;
use crate::{
    driver::{ScanReply, ScanRequest},
    workload::{Profile, Reading, Workload},
};

/// One station whose readings 0 to 4 were acknowledged at second 1 with version `v5`.
struct Fixture {
    checker: Checker,
    request: ScanRequest,
}

impl Fixture {
    fn new() -> Fixture {
        let workload = Workload::new(Profile::Small, 1);
        let request = workload.build_full_scan(0);
        let fixture = Fixture { checker: Checker::new(workload), request };
        for _ in 0..5 {
            fixture.acknowledge_write(fixture.send_write(), "v5", 12, 1);
        }
        fixture
    }

    fn send_write(&self) -> Reading {
        let reading = self.checker.allocate_reading(0);
        self.checker.record_attempt(reading);
        reading
    }

    fn acknowledge_write(&self, reading: Reading, version: &str, count: usize, time_s: u64) {
        let reply = Acknowledgement { version: version.into(), durable_fragments: Some(count) };
        self.checker.check_acknowledgement(reading, &reply, Duration::from_secs(time_s));
    }

    fn generate_key(&self, index: u32) -> String {
        self.checker.get_workload().generate_key(Reading { station: 0, index })
    }

    fn build_reply(&self, indexes: &[u32]) -> ScanReply {
        let build_record = |&index: &u32| ScanRecord {
            key: self.generate_key(index),
            version: "v5".into(),
            size: 250,
            value: self.checker.get_workload().generate_value(Reading { station: 0, index }),
        };
        let count = indexes.len() as u64;
        ScanReply {
            records: indexes.iter().map(build_record).collect(),
            summary: Ok(ScanSummary { complete: true, count, ..ScanSummary::default() }),
        }
    }

    fn build_page(&self, indexes: &[u32], next_index: u32) -> ScanReply {
        let mut reply = self.build_reply(indexes);
        reply.summary.as_mut().unwrap().next_key = Some(self.generate_key(next_index));
        reply
    }

    /// Checks a scan that lasts one second, and asserts the kinds of all violations so far.
    #[track_caller]
    fn assert_scan(&self, reply: &ScanReply, start_s: u64, expected: &[Violation]) {
        let period = Duration::from_secs(start_s)..Duration::from_secs(start_s + 1);
        self.checker.check_scan(0, &self.request, reply, period);
        let expected: Vec<String> = expected.iter().map(|kind| format!("{kind:?}")).collect();
        assert_eq!(self.checker.get_violations().list_groups(), expected);
    }
}

const ALL: &[u32] = &[0, 1, 2, 3, 4];

#[test]
fn accepts_correct_scans_in_both_directions() {
    let mut fixture = Fixture::new();
    fixture.assert_scan(&fixture.build_reply(ALL), 2, &[]);
    fixture.request.limit = Some(2);
    fixture.assert_scan(&fixture.build_page(&[0, 1], 2), 2, &[]);
    fixture.request.reverse = true;
    fixture.assert_scan(&fixture.build_page(&[4, 3], 3), 2, &[]);
}

#[test]
fn detects_acknowledgement_below_the_quorum() {
    let fixture = Fixture::new();
    fixture.acknowledge_write(fixture.send_write(), "v5", 11, 9);
    fixture.assert_scan(&fixture.build_reply(ALL), 2, &[Violation::WrongDurableCount]);
}

#[test]
fn detects_one_flipped_bit_also_without_a_summary() {
    let fixture = Fixture::new();
    let mut reply = fixture.build_reply(&[0, 1]);
    reply.summary = Err("connection reset".into());
    fixture.assert_scan(&reply, 2, &[]);
    let mut value = reply.records[1].value.to_vec();
    value[249] ^= 1;
    reply.records[1].value = Bytes::from(value);
    fixture.assert_scan(&reply, 2, &[Violation::WrongValue]);
}

#[test]
fn detects_reading_that_was_never_sent() {
    let fixture = Fixture::new();
    fixture.assert_scan(&fixture.build_reply(&[0, 1, 2, 3, 4, 5]), 2, &[Violation::UnwrittenKey]);
}

#[test]
fn detects_foreign_key() {
    let fixture = Fixture::new();
    let mut reply = fixture.build_reply(&[0, 1, 2, 3, 4, 4]);
    reply.records[5].key.push('x');
    fixture.assert_scan(&reply, 2, &[Violation::UnwrittenKey]);
}

#[test]
fn detects_swapped_and_duplicate_keys() {
    for indexes in [&[0, 2, 1, 3, 4][..], &[0, 1, 1, 2, 3, 4]] {
        let fixture = Fixture::new();
        fixture.assert_scan(&fixture.build_reply(indexes), 2, &[Violation::WrongOrder]);
    }
}

#[test]
fn detects_keys_outside_either_bound() {
    for indexes in [[0, 1, 2, 3], [1, 2, 3, 4]] {
        let mut fixture = Fixture::new();
        fixture.request.start = fixture.generate_key(1);
        fixture.request.end = fixture.generate_key(4);
        fixture.assert_scan(&fixture.build_reply(&[1, 2, 3]), 2, &[]);
        fixture.assert_scan(&fixture.build_reply(&indexes), 2, &[Violation::OutOfBounds]);
    }
}

#[test]
fn detects_wrong_summary_count() {
    let fixture = Fixture::new();
    let mut reply = fixture.build_reply(ALL);
    reply.summary.as_mut().unwrap().count = 6;
    fixture.assert_scan(&reply, 2, &[Violation::WrongCount]);
}

#[test]
fn detects_records_past_the_limit() {
    let mut fixture = Fixture::new();
    fixture.request.limit = Some(4);
    fixture.assert_scan(&fixture.build_reply(ALL), 2, &[Violation::WrongCount]);
}

#[test]
fn detects_next_key_that_repeats_skips_or_precedes_the_limit() {
    for (limit, next_index, expected) in [
        (2, 1, Violation::WrongNextKey),
        (2, 3, Violation::OmittedKey),
        (3, 2, Violation::WrongNextKey),
    ] {
        let mut fixture = Fixture::new();
        fixture.request.limit = Some(limit);
        fixture.assert_scan(&fixture.build_page(&[0, 1], next_index), 2, &[expected]);
    }
}

#[test]
fn detects_reverse_scan_that_omits_the_newest_reading() {
    let mut fixture = Fixture::new();
    (fixture.request.limit, fixture.request.reverse) = (Some(2), true);
    fixture.assert_scan(&fixture.build_page(&[3, 2], 2), 2, &[Violation::OmittedKey]);
}

#[test]
fn detects_omitted_first_middle_and_last_key() {
    for indexes in [[1, 2, 3, 4], [0, 1, 3, 4], [0, 1, 2, 3]] {
        let fixture = Fixture::new();
        fixture.assert_scan(&fixture.build_reply(&indexes), 2, &[Violation::OmittedKey]);
    }
}

#[test]
fn excuses_only_the_keys_inside_a_missing_interval() {
    for (end_index, complete, expected) in [
        (3, false, &[][..]),
        (2, false, &[Violation::OmittedKey]),
        (3, true, &[Violation::WrongCompleteFlag]),
    ] {
        let fixture = Fixture::new();
        let mut reply = fixture.build_reply(&[0, 3, 4]);
        let (start, end) = (fixture.generate_key(1), Some(fixture.generate_key(end_index)));
        let summary = reply.summary.as_mut().unwrap();
        summary.complete = complete;
        summary.missing.push(MissingInterval { start, end, ..Default::default() });
        fixture.assert_scan(&reply, 2, expected);
    }
}

#[test]
fn requires_a_write_only_after_its_acknowledgement() {
    let fixture = Fixture::new();
    fixture.acknowledge_write(fixture.send_write(), "v5", 14, 3);
    fixture.assert_scan(&fixture.build_reply(ALL), 2, &[]);
    fixture.assert_scan(&fixture.build_reply(ALL), 4, &[Violation::OmittedKey]);
}

#[test]
fn requires_an_unacknowledged_write_once_it_was_read() {
    let fixture = Fixture::new();
    fixture.send_write();
    fixture.assert_scan(&fixture.build_reply(ALL), 2, &[]);
    fixture.assert_scan(&fixture.build_reply(&[0, 1, 2, 3, 4, 5]), 4, &[]);
    fixture.assert_scan(&fixture.build_reply(ALL), 6, &[Violation::OmittedKey]);
}

#[test]
fn detects_version_older_than_an_acknowledged_one() {
    let fixture = Fixture::new();
    let reading = Reading { station: 0, index: 2 };
    fixture.checker.record_attempt(reading);
    fixture.acknowledge_write(reading, "v6", 14, 3);
    fixture.assert_scan(&fixture.build_reply(ALL), 2, &[]);
    fixture.assert_scan(&fixture.build_reply(ALL), 4, &[Violation::StaleVersion]);
}

#[test]
fn detects_two_versions_of_one_attempt() {
    let fixture = Fixture::new();
    let mut reply = fixture.build_reply(ALL);
    reply.records[2].version = "v6".into();
    fixture.assert_scan(&reply, 2, &[Violation::InconsistentVersion]);
}
