//! Checks every reply of a run against the promises.
//!
//! A version of a reading is *confirmed* once an acknowledgement or a finished scan has shown it.
//! A scan that begins after a confirmation must return that version or a newer one, unless the key
//! is outside the interval that the scan claims to cover. A confirmation's time is read after its
//! reply and a scan's start before its request, so the checker never demands what is not promised.
//! A write with an unknown outcome may appear or not, until it is confirmed.

mod scan;
#[cfg(test)]
mod tests;

use std::time::Duration;

use parking_lot::Mutex;

use crate::{
    driver::Acknowledgement,
    statistics::MessageGroups,
    workload::{Reading, Workload},
};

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
    /// A scan returned a version older than a confirmed one.
    StaleVersion,
    /// A key has shown more versions than it had write attempts.
    InconsistentVersion,
}

/// What is known of one reading.
#[derive(Default)]
struct ReadingState {
    attempt_count: usize,
    /// Each version that was seen, with the earliest time. At most `attempt_count` of them.
    confirmations: Vec<(Box<str>, Duration)>,
}

impl ReadingState {
    /// Returns the newest version that was confirmed before `time`.
    fn get_version_before(&self, time: Duration) -> Option<&str> {
        let earlier = self.confirmations.iter().filter(|(_, confirmed_at)| *confirmed_at < time);
        earlier.map(|(version, _)| &**version).max()
    }

    /// Returns false if `version` is one more than the attempts can explain.
    fn confirm_version(&mut self, version: &str, time: Duration) -> bool {
        if let Some((_, earliest)) = self.confirmations.iter_mut().find(|(v, _)| **v == *version) {
            *earliest = time.min(*earliest);
        } else if self.confirmations.len() < self.attempt_count {
            // Millions of readings have exactly one version, and `push` would allocate for four.
            self.confirmations.reserve_exact(1);
            self.confirmations.push((version.into(), time));
        } else {
            return false;
        }
        true
    }
}

/// The state of every reading of a run, and the violations so far.
pub struct Checker {
    workload: Workload,
    /// Indexed by station, then by the reading's index.
    stations: Vec<Mutex<Vec<ReadingState>>>,
    violations: Mutex<MessageGroups>,
}

impl Checker {
    /// Returns a checker for a store that has no reading of `workload`.
    pub fn new(workload: Workload) -> Checker {
        let stations = (0..workload.station_count).map(|_| Mutex::default()).collect();
        Checker { workload, stations, violations: Mutex::default() }
    }

    /// Returns the workload whose replies are checked.
    pub fn get_workload(&self) -> &Workload {
        &self.workload
    }

    /// Returns the next reading of `station`.
    pub fn allocate_reading(&self, station: u32) -> Reading {
        let mut states = self.stations[station as usize].lock();
        states.push(ReadingState::default());
        Reading { station, index: states.len() as u32 - 1 }
    }

    /// Records that a write of `reading` is about to be sent.
    pub fn record_attempt(&self, reading: Reading) {
        self.stations[reading.station as usize].lock()[reading.index as usize].attempt_count += 1;
    }

    /// Checks the acknowledgement of a write of `reading` that was received before `time`.
    pub fn check_acknowledgement(&self, reading: Reading, reply: &Acknowledgement, time: Duration) {
        self.check_durable_count(reading, reply);
        let mut states = self.stations[reading.station as usize].lock();
        self.confirm_version(reading, &mut states[reading.index as usize], &reply.version, time);
    }

    /// Checks the part of an acknowledgement that does not depend on other requests.
    pub fn check_durable_count(&self, reading: Reading, reply: &Acknowledgement) {
        if let Some(count) = reply.durable_fragments
            && !(WRITE_QUORUM..=FRAGMENT_COUNT).contains(&count)
        {
            let key = self.workload.generate_key(reading);
            self.report(Violation::WrongDurableCount, format!("{key} has {count} fragments"));
        }
    }

    /// Returns the readings of `station` that were acknowledged or read.
    pub fn list_confirmed_readings(&self, station: u32) -> Vec<Reading> {
        let states = self.stations[station as usize].lock();
        let confirmed = (0..).zip(states.iter()).filter(|(_, s)| !s.confirmations.is_empty());
        confirmed.map(|(index, _)| Reading { station, index }).collect()
    }

    /// Returns the violations so far, grouped by kind.
    pub fn get_violations(&self) -> MessageGroups {
        self.violations.lock().clone()
    }

    fn confirm_version(
        &self,
        reading: Reading,
        state: &mut ReadingState,
        version: &str,
        time: Duration,
    ) {
        if !state.confirm_version(version, time) {
            let key = self.workload.generate_key(reading);
            let ReadingState { attempt_count, confirmations } = state;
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
