//! The rows of one station.
//!
//! A row that depends on a key that could not be read would be wrong, so it is omitted: the latest
//! reading if a later key is missing, and the statistics of a bucket that overlaps a missing interval.

use std::{ops::Range, sync::Arc};

use dorado_client::format_reading_key;
use dorado_core::{Direction, KeyInterval, Version, WriteId};
use dorado_node::{
    MemoryAccount, MissingInterval, Node, Record, ScanEvent, ScanRequest, ScanSummary, attach_guard,
};
use dorado_readings::{
    Decoder,
    query::{Aggregation, Aggregator, Period, Projection, Projector},
    split_reading_key,
};
use futures::StreamExt;
use jiff::Timestamp;
use tokio::{sync::mpsc::Sender, time::timeout};

use super::parameters::{Question, Rows};

/// The readings of one scan for statistics. Its rows wait in memory for its gaps, which only its
/// summary names.
const AGGREGATED_READING_COUNT: u64 = 10_000;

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
        let interval = self.find_interval(self.question.period).intersect(&self.question.bounds);
        match &self.question.rows {
            _ if interval.is_empty() => ScanSummary::default(),
            Rows::All => self.send_readings(interval).await,
            Rows::Latest => self.send_latest_reading(interval).await,
            Rows::Statistics(aggregation) => self.send_statistics(interval, aggregation).await,
        }
    }

    fn find_interval(&self, period: Period) -> KeyInterval {
        let [start, end] = period.format_bounds(self.station);
        KeyInterval { start: start.into(), end: Some(end.into()) }
    }

    /// Scans `interval`, and passes on the records whose keys are those of readings.
    async fn scan_readings<F: Future<Output = ()>>(
        &self,
        interval: KeyInterval,
        direction: Direction,
        limit: Option<u64>,
        mut handle_records: impl FnMut(Vec<Record>) -> F,
    ) -> ScanSummary {
        let Question { keys_only, timeout, .. } = *self.question;
        let mut events =
            self.node.scan(ScanRequest { interval, direction, limit, keys_only, timeout });
        loop {
            match events.next().await.expect("a scan ends with its summary") {
                ScanEvent::Records(mut records) => {
                    let last_value = records.last().map(|record| record.value.clone());
                    records.retain(|record| find_time(record).is_some());
                    attach_charge(&mut records, last_value);
                    handle_records(records).await;
                }
                ScanEvent::Summary(summary) => return summary,
            }
        }
    }

    async fn send_records(&self, records: Vec<Record>) {
        // Once the receiver is closed, this task is being cancelled.
        if !records.is_empty() {
            _ = self.sender.send(records).await;
        }
    }

    async fn send_readings(&self, interval: KeyInterval) -> ScanSummary {
        let send = |records| self.send_records(project_records(records, &self.question.projection));
        self.scan_readings(interval, Direction::Forward, None, send).await
    }

    async fn send_latest_reading(&self, mut interval: KeyInterval) -> ScanSummary {
        let mut limit = 1;
        let mut closed_losses = Vec::new();
        loop {
            let mut latest = None;
            let keep_first = |records: Vec<Record>| {
                latest = latest.take().or(records.into_iter().next());
                std::future::ready(())
            };
            let mut summary = self
                .scan_readings(interval.clone(), Direction::Reverse, Some(limit), keep_first)
                .await;
            closed_losses.append(&mut summary.closed_losses);
            if let Some(latest) = &latest {
                summary.missing.retain(|gap| gap.interval.ends_after(&latest.key));
                // Readings expire oldest first.
                summary.expired_before_s = None;
            }
            match (latest, summary.next_key.take()) {
                _ if !summary.missing.is_empty() => {}
                (Some(latest), _) => {
                    self.send_records(project_records(vec![latest], &self.question.projection))
                        .await;
                }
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
        let mut projector = Projector::new(self.question.projection.clone());
        let mut aggregator = Aggregator::new(aggregation.clone());
        let mut total = ScanSummary::default();
        let selected = interval.clone();
        loop {
            let add_records = |records: Vec<Record>| {
                let mut decoder = Decoder::default();
                for record in &records {
                    if let Some(time) = find_time(record)
                        && let Ok((reading, _)) = decoder.decode_reading(&record.value)
                    {
                        aggregator.add_reading(time, &projector.project_reading(&reading));
                    }
                }
                // Other requests run between the pages.
                tokio::task::yield_now()
            };
            let limit = Some(AGGREGATED_READING_COUNT);
            let summary =
                self.scan_readings(interval.clone(), Direction::Forward, limit, add_records).await;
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

    /// Sends the `rows` that no gap of `summary` affects. Without memory for them, `selected` is a gap.
    async fn send_buckets(
        &self,
        rows: Vec<(Range<Timestamp>, Vec<u8>)>,
        selected: &KeyInterval,
        summary: &mut ScanSummary,
    ) {
        let (mut records, mut byte_count) = (Vec::new(), 0);
        for (bucket, value) in rows {
            let keys =
                self.find_interval(Period { since: Some(bucket.start), until: Some(bucket.end) });
            if !summary.missing.iter().any(|gap| gap.interval.overlaps(&keys)) {
                byte_count += size_of::<Record>() + keys.start.len() + value.capacity();
                records.push(Record {
                    key: format_reading_key(self.station, bucket.start).into(),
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

fn find_time(record: &Record) -> Option<Timestamp> {
    Some(split_reading_key(str::from_utf8(&record.key).ok()?)?.1)
}

/// A value that is not a reading stays as it is.
fn project_records(mut records: Vec<Record>, projection: &Projection) -> Vec<Record> {
    if *projection == Projection::default() {
        return records;
    }
    let last_value = records.last().map(|record| record.value.clone());
    let mut projector = Projector::new(projection.clone());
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
    attach_charge(&mut records, last_value);
    records
}

/// Makes the last value carry `charge`, as that of a scan's page does.
fn attach_charge(records: &mut [Record], charge: impl Send + 'static) {
    if let Some(last) = records.last_mut() {
        last.value = attach_guard(std::mem::take(&mut last.value), charge);
    }
}
