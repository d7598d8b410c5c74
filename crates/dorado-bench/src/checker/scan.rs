//! The checks of one scan.
//!
//! A summary claims coverage of the requested interval, cut at `next_key`, less the `missing`
//! intervals. Every record must lie before the cut and every confirmed key in the coverage must be
//! a record, so a continuation from `next_key` can neither repeat nor skip a key.

use std::{ops::Range, time::Duration};

use dorado_client::{ScanRecord, ScanSummary};

use super::{Checker, KeySpace, KeyState, Obligations, Violation};
use crate::driver::{ScanReply, ScanRequest, is_reported_missing};

impl<Keys> Checker<Keys> {
    /// Checks `reply`, the answer to a scan within `keys` that was in flight during `period`.
    pub(super) fn check_scan_of_keys<K: KeySpace>(
        &self,
        keys: &K,
        request: &ScanRequest,
        reply: &ScanReply,
        period: &Range<Duration>,
    ) {
        let records = self.check_records(keys, request, &reply.records);
        let absent_ids = self.find_absent_ids(keys, request, reply, &records);
        let present = records.into_iter().map(|(id, record)| (id, Some(record)));
        let absent = absent_ids.into_iter().map(|id| (id, None));
        let mut obligations = Obligations::default();
        keys.visit_states(present.chain(absent), |id, record, state| {
            let Some(state) = state.filter(|state| state.attempt_count > 0) else {
                return record.into_iter().for_each(|record| {
                    self.report(Violation::UnwrittenKey, record.key.clone());
                });
            };
            let is_required = state.is_required(period);
            obligations.required_key_count += u64::from(is_required);
            obligations.forbidden_key_count += u64::from(state.is_deleted_before(period.start));
            match record {
                Some(record) => self.check_version(record, state, period),
                None if is_required => {
                    let detail =
                        format!("{}, by a scan at {:?}", keys.generate_key(id), period.start);
                    self.report(
                        Violation::OmittedKey,
                        format!("{detail} with {:?}", reply.summary),
                    );
                }
                None => {}
            }
        });
        let mut totals = self.obligations.lock();
        totals.required_key_count += obligations.required_key_count;
        totals.forbidden_key_count += obligations.forbidden_key_count;
    }

    /// Returns each record that belongs to `keys` with its id, sorted by id.
    pub(super) fn check_records<'a, K: KeySpace>(
        &self,
        keys: &K,
        request: &ScanRequest,
        records: &'a [ScanRecord],
    ) -> Vec<(K::Id, &'a ScanRecord)> {
        self.check_key_sequence(request, records);
        let check_record = |record| Some((self.check_content(keys, record)?, record));
        let mut records: Vec<_> = records.iter().filter_map(check_record).collect();
        records.sort_unstable_by(|(first, _), (second, _)| first.cmp(second));
        records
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

    /// Returns the id of `record`, unless its key is foreign to `keys`.
    fn check_content<K: KeySpace>(&self, keys: &K, record: &ScanRecord) -> Option<K::Id> {
        let Some(id) = keys.parse_key(&record.key) else {
            self.report(Violation::UnwrittenKey, record.key.clone());
            return None;
        };
        let ScanRecord { key, size, value, .. } = record;
        if *size as usize != value.len() || !keys.is_value_of(&id, value) {
            let detail = format!("{key}, with size {size} and {} bytes", value.len());
            self.report(Violation::WrongValue, detail);
        }
        Some(id)
    }

    fn check_version(&self, record: &ScanRecord, state: &mut KeyState, period: &Range<Duration>) {
        let ScanRecord { key, version, .. } = record;
        match state.get_version_before(period.start) {
            _ if state.is_deleted_before(period.start) => {
                self.report(
                    Violation::ResurrectedKey,
                    format!("{key}, in a scan during {period:?}"),
                );
            }
            Some(confirmed) if version.as_str() < confirmed => {
                let detail = format!("{key} has {version} after {confirmed} was confirmed");
                self.report(Violation::StaleVersion, detail);
            }
            _ => self.confirm_version(|| key.clone(), state, version, period.end),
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

    /// Checks the summary, and returns the ids that it covers and that are not among `records`,
    /// which is sorted by id.
    pub(super) fn find_absent_ids<K: KeySpace>(
        &self,
        keys: &K,
        request: &ScanRequest,
        reply: &ScanReply,
        records: &[(K::Id, &ScanRecord)],
    ) -> Vec<K::Id> {
        // A stream that ends without a summary claims no coverage.
        let Ok(summary) = &reply.summary else { return Vec::new() };
        let mut ids = keys.list_ids(self.check_summary(request, &reply.records, summary));
        let mut returned = records.iter().map(|(id, _)| id).peekable();
        ids.retain(|id| {
            while returned.next_if(|other| *other < id).is_some() {}
            returned.peek() != Some(&id) && !is_reported_missing(summary, &keys.generate_key(id))
        });
        ids
    }
}
