//! Each checker must accept a correct history and reject a wrong one.

mod conditions;
mod exhaustive_search;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use dorado_core::{
    Contact, Descriptor, Direction, Incarnation, KeyInterval, PeerId, Version, WriteId,
    purge::PurgeCounters, reconfiguration::merge_ranges,
};
use dorado_node::{MissingInterval, Record, ScanRequest, ScanSummary};

use super::*;
use crate::{
    ViolationKind::*,
    history::{GetOperation, ScanOperation, Tick, WriteOperation},
};

fn build_version(counter: u64) -> Version {
    Version { counter, write_id: WriteId(counter) }
}

/// The put with version `counter` always has this value.
fn build_record(key: &str, counter: u64) -> Record {
    let value = Bytes::from(format!("value {counter}"));
    Record {
        key: key.into(),
        version: build_version(counter),
        value_length: value.len() as u32,
        value,
    }
}

impl History {
    fn add_write(
        mut self,
        key: &str,
        value: Option<Bytes>,
        counter: u64,
        invoked: Tick,
        returned: Option<Tick>,
    ) -> History {
        let acknowledged = returned.map(|tick| (tick, build_version(counter)));
        self.writes.push(WriteOperation::new(key.into(), value, invoked, acknowledged));
        self
    }

    fn add_put(self, counter: u64, invoked: Tick, returned: Option<Tick>) -> History {
        self.add_write("k", Some(build_record("k", counter).value), counter, invoked, returned)
    }

    fn add_delete(self, counter: u64, invoked: Tick, returned: Option<Tick>) -> History {
        self.add_write("k", None, counter, invoked, returned)
    }

    fn add_get(mut self, counter: Option<u64>, invoked: Tick, returned: Tick) -> History {
        let record = counter.map(|counter| build_record("k", counter));
        self.gets.push(GetOperation { key: "k".into(), invoked, returned, record });
        self
    }

    fn find_violation(&self) -> Option<ViolationKind> {
        check_history(self).err().map(|violation| violation.kind)
    }
}

fn build_first_put() -> History {
    History::default().add_put(1, 1, Some(2))
}

#[test]
fn concurrent_read_may_return_either_version_but_not_go_back() {
    let history =
        build_first_put().add_put(2, 3, Some(20)).add_get(Some(1), 4, 5).add_get(Some(2), 6, 7);
    assert_eq!(history.find_violation(), None);
    assert_eq!(history.add_get(Some(1), 8, 9).find_violation(), Some(StaleRead));
}

#[test]
fn read_after_acknowledged_overwrite_or_delete_must_not_be_stale() {
    for history in
        [build_first_put().add_put(2, 3, Some(4)), build_first_put().add_delete(2, 3, Some(4))]
    {
        assert_eq!(history.add_get(Some(1), 5, 6).find_violation(), Some(StaleRead));
    }
}

#[test]
fn versions_must_follow_real_time_and_be_unique() {
    let history = History::default().add_put(2, 1, Some(3));
    assert_eq!(history.clone().add_put(1, 2, Some(4)).find_violation(), None);
    assert_eq!(history.clone().add_put(1, 4, Some(5)).find_violation(), Some(VersionOrder));
    assert_eq!(history.add_delete(2, 2, Some(4)).find_violation(), Some(VersionOrder));
    let read_before_write = History::default().add_get(Some(1), 1, 2).add_put(1, 3, None);
    assert_eq!(read_before_write.find_violation(), Some(VersionOrder));
}

#[test]
fn retried_write_must_not_take_a_second_version() {
    let mut history = History::default()
        .add_put(1, 1, None)
        .add_get(Some(1), 2, 3)
        .add_put(2, 4, Some(5))
        .add_get(Some(1), 6, 7);
    history.gets[1].record.as_mut().unwrap().version = build_version(3);
    assert_eq!(history.find_violation(), Some(WrongValue));
}

#[test]
fn bytes_must_match_the_write() {
    let mut history = build_first_put().add_get(Some(1), 3, 4);
    history.gets[0].record.as_mut().unwrap().value = "value X".into();
    assert_eq!(history.find_violation(), Some(WrongValue));
    assert_eq!(History::default().add_get(Some(1), 1, 2).find_violation(), Some(WrongValue));
}

#[test]
fn absent_answer_requires_a_delete() {
    assert_eq!(build_first_put().add_get(None, 3, 4).find_violation(), Some(MissingKey));
    let late_delete = build_first_put().add_get(None, 3, 4).add_delete(2, 5, None);
    assert_eq!(late_delete.find_violation(), Some(MissingKey));
    let history = build_first_put().add_delete(2, 3, None).add_get(None, 4, 5).add_get(None, 6, 7);
    assert_eq!(history.find_violation(), None);
    assert_eq!(history.clone().add_get(Some(1), 8, 9).find_violation(), Some(MissingKey));
    let delete_applied_twice = history.add_put(3, 8, Some(9)).add_get(None, 10, 11);
    assert_eq!(delete_applied_twice.find_violation(), Some(MissingKey));
}

/// Scans `[b, y)` after puts of a, b, c, d and z. `adjust` edits a scan that returned `keys`.
fn check_scan(
    keys: &[&str],
    adjust: impl FnOnce(&mut ScanRequest, &mut ScanSummary),
) -> Option<ViolationKind> {
    let mut history = History::default();
    for key in ["a", "b", "c", "d", "z"] {
        history = history.add_write(key, Some(build_record(key, 1).value), 1, 1, Some(2));
    }
    let mut request = ScanRequest {
        interval: build_interval("b", Some("y")),
        direction: Direction::Forward,
        limit: None,
        keys_only: false,
        timeout: Duration::ZERO,
    };
    let mut summary = ScanSummary { record_count: keys.len() as u64, ..Default::default() };
    adjust(&mut request, &mut summary);
    let records = keys.iter().map(|key| (4, build_record(key, 1))).collect();
    history.scans.push(ScanOperation { request, invoked: 3, records, summary: Some((5, summary)) });
    history.find_violation()
}

fn build_interval(start: &str, end: Option<&str>) -> KeyInterval {
    KeyInterval { start: start.into(), end: end.map(Key::from) }
}

#[test]
fn scan_may_omit_keys_only_inside_missing() {
    let declare_missing = |start, end| {
        move |_: &mut ScanRequest, summary: &mut ScanSummary| {
            let interval = build_interval(start, Some(end));
            summary.missing.push(MissingInterval::from_failure(interval, ""));
        }
    };
    assert_eq!(check_scan(&["b", "c", "d"], |_, _| {}), None);
    assert_eq!(check_scan(&["b", "d"], |_, _| {}), Some(MissingKey));
    assert_eq!(check_scan(&["b", "d"], declare_missing("c", "d")), None);
    assert_eq!(check_scan(&["b"], declare_missing("c", "d")), Some(MissingKey));
    assert_eq!(check_scan(&["b"], declare_missing("c", "zz")), Some(MalformedScan));
}

#[test]
fn scan_must_respect_order_bounds_and_keys_only() {
    assert_eq!(check_scan(&["b", "d", "c"], |_, _| {}), Some(MalformedScan));
    assert_eq!(check_scan(&["b", "c", "c", "d"], |_, _| {}), Some(MalformedScan));
    assert_eq!(check_scan(&["b", "c", "d", "z"], |_, _| {}), Some(MalformedScan));
    assert_eq!(
        check_scan(&["b", "c", "d"], |_, summary| summary.record_count = 2),
        Some(MalformedScan)
    );
    assert_eq!(
        check_scan(&["b", "c", "d"], |request, _| request.keys_only = true),
        Some(WrongValue)
    );
    assert_eq!(
        check_scan(&["d", "c", "b"], |request, _| request.direction = Direction::Reverse),
        None
    );
}

#[test]
fn next_key_must_neither_skip_nor_repeat_a_key() {
    use Direction::{Forward, Reverse};
    for (direction, keys, limit, next_key, expected) in [
        (Forward, ["b", "c"], 2, Some("d"), None),
        (Forward, ["b", "c"], 2, Some("c"), Some(MalformedScan)),
        (Forward, ["b", "c"], 2, Some("e"), Some(MissingKey)),
        (Forward, ["b", "c"], 2, None, Some(MissingKey)),
        (Forward, ["b", "c"], 1, Some("d"), Some(MalformedScan)),
        (Forward, ["b", "c"], 3, Some("d"), Some(MalformedScan)),
        (Reverse, ["d", "c"], 2, Some("c"), None),
        (Reverse, ["d", "c"], 2, Some("b"), Some(MissingKey)),
    ] {
        let actual = check_scan(&keys, |request, summary| {
            (request.direction, request.limit) = (direction, Some(limit));
            summary.next_key = next_key.map(Key::from);
        });
        assert_eq!(actual, expected, "{direction:?} {limit} {next_key:?}");
    }
}

fn build_descriptor(epoch: u64, start: &str, end: Option<&str>) -> Descriptor {
    let address = SocketAddr::from(([127, 0, 0, 1], 1));
    let holders = std::array::from_fn(|index| {
        (Contact { id: PeerId([index as u8; 16]), address }, Incarnation(1))
    });
    Descriptor { epoch, interval: build_interval(start, end), ..Descriptor::new_first(holders) }
}

#[test]
fn parent_of_a_merge_must_have_no_other_successor() {
    let [left, next_left, right] = [(2, "", Some("m")), (3, "", Some("m")), (5, "m", None)]
        .map(|(epoch, start, end)| Arc::new(build_descriptor(epoch, start, end)));
    let mut checker = DescriptorChecker::default();
    let decree = merge_ranges(&left, &right).unwrap();
    checker.record_proposal(&decree);
    for descriptor in [&left, &right, &decree.successors[0]] {
        assert_eq!(checker.check_descriptor(descriptor), Ok(()));
    }
    assert_eq!(checker.get_counters()["ranges.merges"], 1);
    assert_eq!(checker.check_descriptor(&next_left).unwrap_err().kind, InvalidDescriptor);
}

#[test]
fn purge_counters_must_be_ordered_and_never_decrease() {
    let mut checker = DescriptorChecker::default();
    let mut is_accepted = |epoch, [floor, sealed, purged]: [u64; 3]| {
        let counters = PurgeCounters { floor, sealed, purged };
        let descriptor = Descriptor { counters, ..build_descriptor(epoch, "", None) };
        checker.check_descriptor(&Arc::new(descriptor)).is_ok()
    };
    assert!(is_accepted(3, [5, 5, 0]));
    assert!(!is_accepted(4, [5, 6, 0]));
    assert!(!is_accepted(4, [5, 0, 0]));
    assert!(!is_accepted(2, [6, 0, 0]));
    assert!(is_accepted(4, [5, 5, 5]));
}

#[test]
fn descriptors_of_one_epoch_must_not_overlap() {
    let mut checker = DescriptorChecker::default();
    let mut is_accepted = |epoch, start, end, adjust: fn(&mut Descriptor)| {
        let mut descriptor = build_descriptor(epoch, start, end);
        adjust(&mut descriptor);
        checker.check_descriptor(&Arc::new(descriptor)).is_ok()
    };
    assert!(is_accepted(1, "", None, |_| {}));
    assert!(is_accepted(1, "", None, |_| {}));
    assert!(
        !is_accepted(1, "", None, |descriptor| descriptor.slots[0].incarnation = Incarnation(2))
    );
    assert!(is_accepted(2, "m", Some("t"), |_| {}));
    assert!(!is_accepted(2, "", Some("n"), |_| {}));
    assert!(!is_accepted(2, "s", None, |_| {}));
    assert!(is_accepted(2, "", Some("m"), |_| {}));
    assert!(!is_accepted(3, "", None, |descriptor| descriptor.slots[0] = descriptor.slots[1]));
    assert!(!is_accepted(3, "", None, |descriptor| descriptor.slots[..4]
        .iter_mut()
        .for_each(|slot| slot.synced_epoch = None)));
}
