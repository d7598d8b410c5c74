//! The record of what a scan has and has not read.
//!
//! A scan reports itself complete only through this type. Intervals are recorded in visiting
//! order, and whatever lies between or after them becomes missing, so a skipped interval is never
//! silent.

use crate::{Direction, KeyInterval};

const NOT_READ_REASON: &str = "the scan did not read this interval";

/// An interval that a scan could not read.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct MissingInterval {
    /// The keys that may have been omitted.
    pub interval: KeyInterval,
    /// The cause.
    pub reason: String,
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
            self.push_missing(MissingInterval { interval, reason: NOT_READ_REASON.into() });
        }
        missing.into_iter().for_each(|interval| self.push_missing(interval));
        self.remainder = remainder.get_remainder(visited, self.direction);
    }

    /// Returns the missing intervals. The unvisited remainder is one, unless a limit ended the scan.
    pub fn finish(mut self, is_limit_reached: bool) -> Vec<MissingInterval> {
        if let Some(interval) = self.remainder.take().filter(|_| !is_limit_reached) {
            self.push_missing(MissingInterval { interval, reason: NOT_READ_REASON.into() });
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
