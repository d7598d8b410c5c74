//! The sequential specification of one key: a register that is empty or holds one value.
//!
//! A write with an unknown outcome never returns, so it may take effect at any later time, or after
//! every read, which is the same as never. A failed read constrains nothing and is not recorded.

use std::{collections::HashSet, ops::Range, time::Duration};

use porcupine_rs::{CheckResult, Model, Operation};
use serde::Serialize;

/// Bounds the search for one key.
const CHECK_TIMEOUT: Duration = Duration::from_secs(20);

/// An operation on one key. Each put has a value of its own, named by an id. `None` is no value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Access {
    /// A put, or a delete.
    Write(Option<u64>),
    /// A get, or a scan that covered the key.
    Read(Option<u64>),
}

/// One operation and its real-time bounds.
#[derive(Clone, Debug, Serialize)]
pub struct TimedAccess {
    /// The operation and its result.
    pub access: Access,
    /// The time of the call.
    pub called_us: i64,
    /// The time of the return, or `None` if the outcome is unknown.
    pub returned_us: Option<i64>,
}

impl TimedAccess {
    /// Returns an operation that was in flight during `period`, and may have taken effect later
    /// unless it `has_returned`.
    pub fn new(access: Access, period: &Range<Duration>, has_returned: bool) -> TimedAccess {
        let returned_us = has_returned.then_some(period.end.as_micros() as i64);
        TimedAccess { access, called_us: period.start.as_micros() as i64, returned_us }
    }
}

#[derive(Clone)]
struct Register;

impl Model for Register {
    type State = Option<u64>;
    type Op = Access;
    type Metadata = ();

    fn init() -> Option<u64> {
        None
    }

    fn step(state: &Option<u64>, access: &Access) -> (bool, Option<u64>) {
        match *access {
            Access::Write(value) => (true, value),
            Access::Read(value) => (value == *state, *state),
        }
    }
}

/// Checks whether the operations on one initially empty key are linearizable.
pub fn check_register(history: &[TimedAccess]) -> CheckResult {
    let read_values: HashSet<Option<u64>> = (history.iter())
        .filter_map(|timed| if let Access::Read(value) = timed.access { Some(value) } else { None })
        .collect();
    // An open write whose value no read returned can be ordered last. Each would double the search.
    let is_relevant = |timed: &&TimedAccess| match timed.access {
        Access::Write(value) if timed.returned_us.is_none() => read_values.contains(&value),
        _ => true,
    };
    let build_operation = |timed: &TimedAccess| Operation::<Register> {
        client_id: None,
        call_time: timed.called_us,
        return_time: timed.returned_us.unwrap_or(i64::MAX),
        op: timed.access,
        metadata: None,
    };
    let operations: Vec<_> = history.iter().filter(is_relevant).map(build_operation).collect();
    porcupine_rs::check_operations_timeout(&operations, CHECK_TIMEOUT)
}

#[cfg(test)]
mod tests {
    use super::{Access::*, *};

    /// Checks operations that follow each other without overlap. False marks an unknown outcome.
    fn check_sequence(accesses: &[(Access, bool)]) -> CheckResult {
        let build_access = |(index, &(access, has_returned)): (u64, _)| {
            let period = Duration::from_secs(2 * index)..Duration::from_secs(2 * index + 1);
            TimedAccess::new(access, &period, has_returned)
        };
        check_register(&(0..).zip(accesses).map(build_access).collect::<Vec<_>>())
    }

    #[test]
    fn rejects_a_stale_read() {
        let check_read = |value| {
            check_sequence(&[(Write(Some(1)), true), (Write(Some(2)), true), (Read(value), true)])
        };
        assert_eq!(check_read(Some(2)), CheckResult::Ok);
        assert_eq!(check_read(Some(1)), CheckResult::Illegal);
        assert_eq!(check_read(None), CheckResult::Illegal);
    }

    #[test]
    fn rejects_a_value_that_returns_after_its_delete() {
        let history = [(Write(Some(1)), true), (Write(None), true), (Read(Some(1)), true)];
        assert_eq!(check_sequence(&history), CheckResult::Illegal);
    }

    #[test]
    fn unknown_write_may_take_effect_late_but_only_once() {
        let mut history = vec![
            (Write(Some(1)), true),
            (Write(Some(2)), false),
            (Read(Some(1)), true),
            (Read(Some(2)), true),
            (Write(Some(3)), true),
        ];
        assert_eq!(check_sequence(&history), CheckResult::Ok);
        history.push((Read(Some(2)), true));
        assert_eq!(check_sequence(&history), CheckResult::Illegal);
    }
}
