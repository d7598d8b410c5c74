//! The record of what a scan has and has not read.
//!
//! A scan reports itself complete only through this type. Intervals are recorded in visiting
//! order, and whatever lies between or after them becomes missing, so a skipped interval is never
//! silent.

use crate::{Direction, KeyInterval};

const NOT_READ_REASON: &str = "the scan did not read this interval";

/// What is known about the keys of a missing interval. A later variant says less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum MissingCause {
    /// The keys are known, but too few fragments of their values were found.
    UnavailableValues,
    /// The keys written since a declared loss are known. Any other may have had a value before it.
    DeclaredLoss,
    /// Too few holders answered, so even the keys are unknown.
    Unreadable,
}

/// An interval that a scan could not read.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct MissingInterval {
    /// The keys that may have been omitted.
    pub interval: KeyInterval,
    /// The cause, for programs.
    pub cause: MissingCause,
    /// The cause, for people.
    pub reason: String,
}

impl MissingInterval {
    /// Returns an interval whose keys are unknown.
    pub fn from_failure(interval: KeyInterval, reason: impl ToString) -> MissingInterval {
        MissingInterval { interval, cause: MissingCause::Unreadable, reason: reason.to_string() }
    }
}

/// Tracks how much of a requested interval has been read.
pub struct Coverage {
    remainder: Option<KeyInterval>,
    direction: Direction,
    missing: Vec<MissingInterval>,
}

impl Coverage {
    /// Starts with nothing of `interval` read.
    pub fn new(interval: KeyInterval, direction: Direction) -> Coverage {
        let remainder = Some(interval).filter(|interval| !interval.is_empty());
        Coverage { remainder, direction, missing: Vec::new() }
    }

    /// Records the next visited interval, and the parts of it that could not be read.
    pub fn record_interval(&mut self, visited: &KeyInterval, missing: Vec<MissingInterval>) {
        let Some(remainder) = self.remainder.take() else { return };
        if let Some(interval) = remainder.get_remainder(visited, self.direction.reverse()) {
            self.push_missing(MissingInterval::from_failure(interval, NOT_READ_REASON));
        }
        missing.into_iter().for_each(|interval| self.push_missing(interval));
        self.remainder = remainder.get_remainder(visited, self.direction);
    }

    /// Returns the missing intervals. The unvisited remainder is one, unless a limit ended the scan.
    pub fn finish(mut self, is_limit_reached: bool) -> Vec<MissingInterval> {
        if let Some(interval) = self.remainder.take().filter(|_| !is_limit_reached) {
            self.push_missing(MissingInterval::from_failure(interval, NOT_READ_REASON));
        }
        self.missing
    }

    /// Joins adjacent intervals with one reason, so that memory follows the number of gaps and not of pages.
    fn push_missing(&mut self, next: MissingInterval) {
        let last = self.missing.last_mut().filter(|last| last.reason == next.reason);
        match last.map(|last| &mut last.interval) {
            Some(last) if last.end.as_ref() == Some(&next.interval.start) => {
                last.end = next.interval.end;
            }
            Some(last) if next.interval.end.as_ref() == Some(&last.start) => {
                last.start = next.interval.start;
            }
            _ => self.missing.push(next),
        }
    }
}
