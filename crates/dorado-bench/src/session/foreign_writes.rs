//! The part of a session whose stations other processes write too. Only their records together
//! show whether an absent reading is a violation, so a scan's absences are kept for later.

use std::{ops::Range, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    checker::Checker,
    driver::{ScanReply, ScanRequest},
    history::encode_index_runs,
    load::plan::WriteTimes,
};

/// How far another host's clock may be ahead before its write counts as a key that was never sent.
const MAX_CLOCK_LEAD: Duration = Duration::from_secs(1);

/// The readings that one attempt of a scan claimed to be absent, though their writes were
/// scheduled before it began.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Absence {
    /// When the attempt began, from the start of the load.
    pub time: Duration,
    /// The station.
    pub station: u32,
    /// The first and last index of each run of readings.
    pub index_runs: Vec<(u32, u32)>,
}

/// The writes of all hosts, and the absences in this host's scans.
pub struct ForeignWrites {
    /// The schedule of the writes.
    pub write_times: WriteTimes,
    /// The absences so far.
    pub absences: Mutex<Vec<Absence>>,
}

impl ForeignWrites {
    /// Checks a scan within `station` as far as one host can, and records its absences.
    pub(super) fn check_scan(
        &self,
        checker: &Checker,
        station: u32,
        request: &ScanRequest,
        reply: &ScanReply,
        period: Range<Duration>,
    ) {
        let sent_count = self.write_times.count_readings(station, period.end + MAX_CLOCK_LEAD);
        let absent = checker.check_scan_of_foreign_writes(station, request, reply, sent_count);
        let earlier_count = self.write_times.count_readings(station, period.start);
        let index_runs = encode_index_runs(absent.into_iter().filter(|i| *i < earlier_count), 1);
        if !index_runs.is_empty() {
            self.absences.lock().push(Absence { time: period.start, station, index_runs });
        }
    }
}
