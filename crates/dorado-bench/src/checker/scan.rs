//! The checks of one scan.
//!
//! A summary claims coverage of the requested interval, cut at `next_key`, less the `missing`
//! intervals. Every record must lie before the cut and every confirmed key in the coverage must be
//! a record, so a continuation from `next_key` can neither repeat nor skip a key.

use std::{ops::Range, time::Duration};

use dorado_client::{ScanRecord, ScanSummary};

use super::{Checker, Violation};
use crate::{
    driver::{ScanReply, ScanRequest, is_reported_missing},
    workload::Reading,
};

impl Checker {
    /// Checks `reply`, the answer to a scan within `station` that was in flight during `period`.
    pub fn check_scan(
        &self,
        station: u32,
        request: &ScanRequest,
        reply: &ScanReply,
        period: Range<Duration>,
    ) {
        let readings = self.check_records(station, request, &reply.records);
        self.check_versions(station, &readings, &period);
        let reading_count = self.stations[station as usize].lock().len() as u32;
        let absent_indexes =
            self.find_absent_indexes(station, request, reply, &readings, reading_count);
        let states = self.stations[station as usize].lock();
        for index in absent_indexes {
            if states[index as usize].get_version_before(period.start).is_some() {
                let key = self.workload.generate_key(Reading { station, index });
                let detail = format!("{key}, by a scan at {:?}", period.start);
                self.report(Violation::OmittedKey, format!("{detail} with {:?}", reply.summary));
            }
        }
    }

    /// Checks a scan within `station`, of which other processes have sent at most `reading_count`
    /// readings. Returns the indexes of those that the reply claims to be absent: whether that is
    /// a violation depends on their acknowledgements.
    pub fn check_scan_of_foreign_writes(
        &self,
        station: u32,
        request: &ScanRequest,
        reply: &ScanReply,
        reading_count: u32,
    ) -> Vec<u32> {
        let readings = self.check_records(station, request, &reply.records);
        for (_, record) in readings.iter().filter(|(reading, _)| reading.index >= reading_count) {
            self.report(Violation::UnwrittenKey, record.key.clone());
        }
        self.find_absent_indexes(station, request, reply, &readings, reading_count)
    }

    /// Returns the reading of each record that belongs to `station`, sorted by index.
    fn check_records<'a>(
        &self,
        station: u32,
        request: &ScanRequest,
        records: &'a [ScanRecord],
    ) -> Vec<(Reading, &'a ScanRecord)> {
        self.check_key_sequence(request, records);
        let check_record = |record| Some((self.check_content(station, record)?, record));
        let mut readings: Vec<_> = records.iter().filter_map(check_record).collect();
        readings.sort_unstable_by_key(|(reading, _)| reading.index);
        readings
    }

    fn check_key_sequence(&self, request: &ScanRequest, records: &[ScanRecord]) {
        for [first, second] in records.array_windows() {
            let (lower, upper) = if request.reverse { (second, first) } else { (first, second) };
            if lower.key >= upper.key {
                self.report(Violation::WrongOrder, format!("{} follows {}", second.key, first.key));
            }
        }
        for ScanRecord { key, .. } in records {
            if !(&request.start..&request.end).contains(&key) {
                self.report(Violation::OutOfBounds, format!("{key} in {request:?}"));
            }
        }
        if request.limit.is_some_and(|limit| records.len() as u64 > limit) {
            self.report(Violation::WrongCount, format!("{} records in {request:?}", records.len()));
        }
    }

    /// Returns the reading that `record` holds, unless its key is foreign to the station.
    fn check_content(&self, station: u32, record: &ScanRecord) -> Option<Reading> {
        let Some(reading) = self.workload.parse_key(station, &record.key) else {
            self.report(Violation::UnwrittenKey, record.key.clone());
            return None;
        };
        let (size, length) = (record.size as usize, record.value.len());
        if size != length || !self.workload.is_value_of(reading, &record.value) {
            let detail = format!("{}, with size {size} and {length} bytes", record.key);
            self.report(Violation::WrongValue, detail);
        }
        Some(reading)
    }

    fn check_versions(
        &self,
        station: u32,
        readings: &[(Reading, &ScanRecord)],
        period: &Range<Duration>,
    ) {
        let mut states = self.stations[station as usize].lock();
        for &(reading, ScanRecord { key, version, .. }) in readings {
            let state = states.get_mut(reading.index as usize);
            let Some(state) = state.filter(|state| state.attempt_count > 0) else {
                self.report(Violation::UnwrittenKey, key.clone());
                continue;
            };
            match state.get_version_before(period.start) {
                Some(confirmed) if version.as_str() < confirmed => {
                    let detail = format!("{key} has {version} after {confirmed} was confirmed");
                    self.report(Violation::StaleVersion, detail);
                }
                _ => self.confirm_version(reading, state, version, period.end),
            }
        }
    }

    /// Returns the requested interval, cut at `next_key`.
    fn check_summary<'a>(
        &self,
        request: &'a ScanRequest,
        records: &[ScanRecord],
        summary: &'a ScanSummary,
    ) -> Range<&'a str> {
        let record_count = records.len() as u64;
        if summary.count != record_count {
            self.report(Violation::WrongCount, format!("{record_count} records in {summary:?}"));
        }
        if summary.complete != summary.missing.is_empty() {
            self.report(Violation::WrongCompleteFlag, format!("{summary:?}"));
        }
        let (start, end) = (request.start.as_str(), request.end.as_str());
        let Some(next_key) = summary.next_key.as_deref() else { return start..end };
        let coverage = if request.reverse { next_key..end } else { start..next_key };
        let is_at_limit = request.limit.is_some_and(|limit| record_count >= limit);
        let is_past_records = records.last().is_none_or(|last| coverage.contains(&&*last.key));
        if !is_at_limit || !is_past_records || !(start..=end).contains(&next_key) {
            let detail = format!("{next_key} after {record_count} records in {request:?}");
            self.report(Violation::WrongNextKey, detail);
        }
        coverage
    }

    /// Checks the summary, and returns the indexes below `reading_count` that it covers and that
    /// are not among `readings`, which is sorted by index.
    fn find_absent_indexes(
        &self,
        station: u32,
        request: &ScanRequest,
        reply: &ScanReply,
        readings: &[(Reading, &ScanRecord)],
        reading_count: u32,
    ) -> Vec<u32> {
        // A stream that ends without a summary claims no coverage.
        let Ok(summary) = &reply.summary else { return Vec::new() };
        let coverage = self.check_summary(request, &reply.records, summary);
        let [start, end] = [coverage.start, coverage.end]
            .map(|bound| self.workload.count_keys_below(station, reading_count, bound));
        let mut returned = readings.iter().map(|(reading, _)| reading.index).peekable();
        let mut is_returned = |index: u32| {
            while returned.next_if(|other| *other < index).is_some() {}
            returned.peek() == Some(&index)
        };
        let is_missing = |index| {
            is_reported_missing(summary, &self.workload.generate_key(Reading { station, index }))
        };
        (start..end).filter(|&index| !is_returned(index) && !is_missing(index)).collect()
    }
}
