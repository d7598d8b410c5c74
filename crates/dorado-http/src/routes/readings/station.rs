//! The rows of one station.
//!
//! A row that depends on a key that could not be read would be wrong, so it is omitted: the latest
//! reading if a later key is missing, and the statistics of a bucket that overlaps a missing interval.

use std::{ops::Range, sync::Arc};

use dorado_client::format_reading_key;
use dorado_core::{Direction, Key, KeyInterval, Version, WriteId};
use dorado_node::{
    MemoryAccount, MissingInterval, Node, Record, ScanEvent, ScanRequest, ScanSummary, attach_guard,
};
use dorado_readings::{
    Decoder, decode_reading_key,
    query::{Aggregation, Aggregator, Period, Projection, Projector},
};
use futures::{StreamExt, stream::BoxStream};
use jiff::{SignedDuration, Timestamp};
use tokio::{sync::mpsc::Sender, time::timeout};

use super::parameters::{Question, Rows};
use crate::conversion::{JOB_BYTES, RecordSlice, run_conversion, split_page};

/// The readings of one scan for statistics. Its rows wait in memory for its gaps, which only its
/// summary names.
const AGGREGATED_READING_COUNT: u64 = 10_000;
/// A scan whose rows exceed this is repeated with a lower limit.
const MAX_WAITING_ROW_BYTES: usize = 1 << 20;
const MILLISECOND: SignedDuration = SignedDuration::from_millis(1);

struct ReadingScan(BoxStream<'static, ScanEvent>);

impl ReadingScan {
    async fn read_event(&mut self) -> ScanEvent {
        let mut event = self.0.next().await.expect("a scan ends with its summary");
        if let ScanEvent::Records(records) = &mut event {
            let last_value = records.last().map(|record| record.value.clone());
            records.retain(|record| find_time(&record.key).is_some());
            attach_charge(records, last_value);
        }
        event
    }
}

/// Reads one station, and sends its rows.
pub struct StationReader<'a> {
    pub node: &'a Node,
    pub account: &'a Arc<MemoryAccount>,
    pub question: &'a Question,
    pub station: &'a str,
    pub sender: &'a Sender<Vec<Record>>,
}

impl StationReader<'_> {
    /// Returns the summary, in which only the gaps are meaningful.
    pub async fn send_rows(&self) -> ScanSummary {
        let period_keys = self.find_interval(self.question.period);
        let interval = period_keys.intersect(&self.question.bounds);
        match &self.question.rows {
            _ if interval.is_empty() => ScanSummary::default(),
            Rows::All => self.send_readings(interval).await,
            Rows::Latest => self.send_latest_reading(interval).await,
            // The bounds select whole buckets.
            Rows::Statistics(aggregation) => self.send_statistics(period_keys, aggregation).await,
        }
    }

    fn find_interval(&self, period: Period) -> KeyInterval {
        let [start, end] = period.format_bounds(self.station);
        KeyInterval { start: start.into(), end: Some(end.into()) }
    }

    /// Scans `interval`, and keeps the records whose keys are those of readings.
    fn scan_readings(
        &self,
        interval: KeyInterval,
        direction: Direction,
        limit: Option<u64>,
    ) -> ReadingScan {
        let Question { keys_only, timeout, .. } = *self.question;
        ReadingScan(self.node.scan(ScanRequest { interval, direction, limit, keys_only, timeout }))
    }

    async fn send_records(&self, records: Vec<Record>) {
        // Once the receiver is closed, this task is being cancelled.
        if !records.is_empty() {
            _ = self.sender.send(records).await;
        }
    }

    /// Converts one slice at a time, so that the copies fit in the station's memory.
    async fn send_projection(&self, records: Vec<Record>) {
        if self.question.projection == Projection::default() {
            return self.send_records(records).await;
        }
        for slice in split_page(records, JOB_BYTES) {
            let projector = Projector::new(&self.question.projection);
            let records =
                run_conversion(slice.byte_count, || project_records(slice, projector)).await;
            self.send_records(records).await;
        }
    }

    async fn send_readings(&self, interval: KeyInterval) -> ScanSummary {
        let mut scan = self.scan_readings(interval, Direction::Forward, None);
        loop {
            match scan.read_event().await {
                ScanEvent::Records(records) => self.send_projection(records).await,
                ScanEvent::Summary(summary) => return summary,
            }
        }
    }

    async fn send_latest_reading(&self, mut interval: KeyInterval) -> ScanSummary {
        let mut limit = 1;
        let (mut closed_losses, mut expired_before_s) = (Vec::new(), None);
        loop {
            let mut latest: Option<Record> = None;
            let mut scan = self.scan_readings(interval.clone(), Direction::Reverse, Some(limit));
            let mut summary = loop {
                match scan.read_event().await {
                    ScanEvent::Records(records) if latest.is_none() => {
                        latest = records.into_iter().next();
                    }
                    ScanEvent::Records(_) => {}
                    ScanEvent::Summary(summary) => break summary,
                }
            };
            closed_losses.append(&mut summary.closed_losses);
            expired_before_s = expired_before_s.max(summary.expired_before_s);
            summary.expired_before_s = expired_before_s;
            if let Some(latest) = &latest {
                retain_later_gaps(&mut summary, &latest.key);
            }
            match (latest, summary.next_key.take()) {
                _ if !summary.missing.is_empty() => {}
                (Some(latest), _) => self.send_projection(vec![latest]).await,
                // The last keys were not those of readings.
                (None, Some(next_end)) => {
                    interval.end = Some(next_end);
                    limit = limit.saturating_mul(16);
                    continue;
                }
                (None, None) => {}
            }
            return ScanSummary { closed_losses, ..summary };
        }
    }

    async fn send_statistics(
        &self,
        mut interval: KeyInterval,
        aggregation: &Aggregation,
    ) -> ScanSummary {
        let mut aggregator = Aggregator::new(aggregation.clone());
        let mut total = ScanSummary::default();
        let (selected, mut limit) = (interval.clone(), AGGREGATED_READING_COUNT);
        loop {
            let summary;
            (aggregator, summary) =
                match self.aggregate_scan(aggregator.clone(), interval.clone(), limit).await {
                    Ok(result) => result,
                    Err(fitting_count) => {
                        limit = (fitting_count / 2).max(1);
                        continue;
                    }
                };
            if aggregator.get_row_bytes() < MAX_WAITING_ROW_BYTES / 3 {
                limit = AGGREGATED_READING_COUNT.min(2 * limit);
            }
            total.missing.extend(summary.missing);
            total.closed_losses.extend(summary.closed_losses);
            total.expired_before_s = total.expired_before_s.max(summary.expired_before_s);
            let Some(next_key) = summary.next_key else {
                self.send_buckets(aggregator.finish(), &selected, &mut total).await;
                return total;
            };
            self.send_buckets(aggregator.take_finished_rows(), &selected, &mut total).await;
            interval.start = next_key;
        }
    }

    /// Adds up to `limit` readings. If their rows do not fit in memory, the error is the number of
    /// readings that do, which is less than `limit`.
    async fn aggregate_scan(
        &self,
        mut aggregator: Aggregator,
        interval: KeyInterval,
        limit: u64,
    ) -> Result<(Aggregator, ScanSummary), u64> {
        let mut scan = self.scan_readings(interval, Direction::Forward, Some(limit));
        let mut reading_count = 0;
        loop {
            let records = match scan.read_event().await {
                ScanEvent::Records(records) => records,
                ScanEvent::Summary(summary) => return Ok((aggregator, summary)),
            };
            for slice in split_page(records, JOB_BYTES) {
                let projector = Projector::new(&self.question.projection);
                let (byte_count, record_count) = (slice.byte_count, slice.records.len() as u64);
                let add_records = move || aggregate_records(slice, projector, aggregator);
                aggregator = (run_conversion(byte_count, add_records).await)
                    .map_err(|added_count| reading_count + added_count)?;
                reading_count += record_count;
            }
        }
    }

    /// Sends the `rows` that no gap of `summary` affects. Without memory for them, `selected` is a gap.
    async fn send_buckets(
        &self,
        rows: Vec<(Range<Timestamp>, Vec<u8>)>,
        selected: &KeyInterval,
        summary: &mut ScanSummary,
    ) {
        let (mut records, mut byte_count) = (Vec::new(), 0);
        for (bucket, value) in rows {
            let keys = find_bucket_keys(self.station, &bucket);
            if keys.overlaps(&self.question.bounds)
                && !summary.missing.iter().any(|gap| gap.interval.overlaps(&keys))
            {
                byte_count += size_of::<Record>() + keys.start.len() + value.capacity();
                records.push(Record {
                    key: keys.start,
                    version: Version { counter: 0, write_id: WriteId(0) },
                    value_length: value.len() as u32,
                    value: value.into(),
                });
            }
        }
        match timeout(self.question.timeout, self.account.charge_bytes(byte_count)).await {
            Ok(charge) => {
                attach_charge(&mut records, charge);
                self.send_records(records).await;
            }
            Err(_) => {
                let reason = "this peer is overloaded: it has no memory for the statistics";
                summary.missing.push(MissingInterval::from_failure(selected.clone(), reason));
            }
        }
    }
}

/// Keeps what may hide a later reading than that of `key`. Ranges raise their cutoffs at different
/// times, so a reading can outlive later ones.
fn retain_later_gaps(summary: &mut ScanSummary, key: &Key) {
    summary.missing.retain(|gap| gap.interval.ends_after(key));
    let time_s = find_time(key).map_or(i64::MIN, |time| time.as_second());
    summary.expired_before_s.take_if(|cutoff_s| i128::from(*cutoff_s) <= time_s.into());
}

/// Ends with the last key of `bucket`. A gap may start between that and the first key of the next
/// bucket, because ranges split at prefixes such as `8812/2027-01-07`.
fn find_bucket_keys(station: &str, bucket: &Range<Timestamp>) -> KeyInterval {
    let [first_key, last_key] = [bucket.start, bucket.end - MILLISECOND]
        .map(|time| Key::from(format_reading_key(station, time)));
    KeyInterval { start: first_key, end: Some(last_key.get_successor()) }
}

fn find_time(key: &Key) -> Option<Timestamp> {
    Some(decode_reading_key(str::from_utf8(key).ok()?)?.1)
}

/// Fails with the number of added records once the finished rows are too long.
fn aggregate_records(
    slice: RecordSlice,
    mut projector: Projector,
    mut aggregator: Aggregator,
) -> Result<Aggregator, u64> {
    let mut decoder = Decoder::default();
    for (added_count, record) in (0..).zip(&slice.records) {
        if aggregator.get_row_bytes() > MAX_WAITING_ROW_BYTES {
            return Err(added_count);
        }
        if let Some(time) = find_time(&record.key)
            && let Ok((reading, _)) = decoder.decode_reading(&record.value)
        {
            aggregator.add_reading(time, &projector.project_reading(&reading));
        }
    }
    Ok(aggregator)
}

/// A value that is not a reading stays as it is.
fn project_records(slice: RecordSlice, mut projector: Projector) -> Vec<Record> {
    let RecordSlice { mut records, guard, .. } = slice;
    let mut decoder = Decoder::default();
    let values: Vec<_> = (records.iter())
        .map(|record| {
            let (reading, _) = decoder.decode_reading(&record.value).ok()?;
            Some(projector.project_reading(&reading).encode())
        })
        .collect();
    for (record, value) in records.iter_mut().zip(values) {
        if let Some(value) = value {
            record.value_length = value.len() as u32;
            record.value = value.into();
        }
    }
    attach_charge(&mut records, guard);
    records
}

/// Makes the last value carry `charge`, as that of a scan's page does.
fn attach_charge(records: &mut [Record], charge: impl Send + 'static) {
    if let Some(last) = records.last_mut() {
        last.value = attach_guard(std::mem::take(&mut last.value), charge);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latest_reading_reports_only_an_expiry_of_later_ones() {
        for (cutoff_s, expected) in [(60, None), (61, Some(61))] {
            let mut summary =
                ScanSummary { expired_before_s: Some(cutoff_s), ..Default::default() };
            retain_later_gaps(&mut summary, &"a/1970-01-01T00:01:00.500Z".into());
            assert_eq!(summary.expired_before_s, expected);
        }
    }

    #[test]
    fn gap_overlaps_a_bucket_only_if_it_has_one_of_its_keys() {
        let bucket = "2027-01-06T23:00Z".parse().unwrap().."2027-01-07T00:00Z".parse().unwrap();
        let keys = find_bucket_keys("a", &bucket);
        for (start, expected) in [("a/2027-01-07", false), ("a/2027-01-06T23:59:59.999Z", true)] {
            assert_eq!(KeyInterval { start: start.into(), end: None }.overlaps(&keys), expected);
        }
    }
}
