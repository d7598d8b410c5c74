//! Reads many stations concurrently, and returns their rows in key order.

use std::{collections::VecDeque, sync::Arc};

use dorado_core::{
    Key, KeyInterval, loss::unite_losses, page::PAGE_BYTES, reading_key::split_station,
};
use dorado_node::{MemoryAccount, MemoryCharge, Node, Record, ScanEvent, ScanSummary};
use futures::{Stream, stream};
use tokio::{sync::mpsc, task::JoinHandle};

use super::{
    parameters::{Question, Rows},
    station::StationReader,
};
use crate::routes::stations::{Lister, compute_page_bytes};

/// The stations that are read at once. An account stops counting at 80 MiB, so the count also follows
/// from the length of the previous station's rows, and from the free part of the budget.
const MAX_CONCURRENT_STATION_COUNT: usize = 24;
const MIN_CONCURRENT_STATION_COUNT: usize = 2;
/// Each finished station allows this many more.
const STATION_COUNT_INCREMENT: usize = 4;
/// The limit of the rows of all stations that wait for the client.
const READ_AHEAD_BYTES: usize = 32 << 20;
/// The memory of a station besides its scan: the converted slices of a page, or the rows of
/// statistics that wait for its summary.
const STATION_BYTES: usize = PAGE_BYTES;
/// The same if only its latest reading is read.
const LATEST_READING_BYTES: usize = 64 << 10;
const LISTED_STATION_COUNT: usize = 1000;

struct StationTask {
    records: mpsc::Receiver<Vec<Record>>,
    summary: JoinHandle<ScanSummary>,
    byte_count: usize,
    _read_ahead_charge: Option<MemoryCharge>,
}

impl Drop for StationTask {
    fn drop(&mut self) {
        self.summary.abort();
    }
}

struct Answer {
    node: Node,
    account: Arc<MemoryAccount>,
    _reservation: MemoryCharge,
    station_bytes: usize,
    question: Arc<Question>,
    /// The stations that have not been started, and the key from which more are listed.
    stations: VecDeque<String>,
    listing_start: Option<Key>,
    tasks: VecDeque<StationTask>,
    concurrent_count: usize,
    summary: ScanSummary,
}

/// Returns the rows and then the summary. Dropping the stream ends every scan.
pub async fn answer_question(
    node: Node,
    account: Arc<MemoryAccount>,
    question: Question,
) -> impl Stream<Item = ScanEvent> + Send {
    let (station_bytes, concurrent_count) = match question.rows {
        Rows::All => (STATION_BYTES, STATION_COUNT_INCREMENT),
        Rows::Latest => (LATEST_READING_BYTES, MAX_CONCURRENT_STATION_COUNT),
        Rows::Statistics(_) => (STATION_BYTES, MAX_CONCURRENT_STATION_COUNT),
    };
    let is_listed = question.stations.is_empty() || question.region.is_some();
    let listing_bytes = if is_listed { compute_page_bytes(LISTED_STATION_COUNT) } else { 0 };
    let answer = Answer {
        node,
        _reservation: account.reserve_bytes(station_bytes + listing_bytes).await,
        account,
        station_bytes,
        stations: if is_listed { VecDeque::new() } else { question.stations.clone().into() },
        listing_start: is_listed.then(|| find_station_start(&question.bounds.start)),
        tasks: VecDeque::new(),
        concurrent_count,
        question: Arc::new(question),
        summary: ScanSummary::default(),
    };
    stream::unfold(Some(answer), async |answer| {
        let mut answer = answer?;
        Some(match answer.read_records().await {
            Some(records) => (ScanEvent::Records(records), Some(answer)),
            None => (ScanEvent::Summary(answer.into_summary()), None),
        })
    })
}

/// Returns the start of the station that has `key`, or else `key`.
fn find_station_start(key: &Key) -> Key {
    split_station(key).map_or(key.clone(), |(station, _)| key[..=station.len()].into())
}

impl Answer {
    async fn read_records(&mut self) -> Option<Vec<Record>> {
        loop {
            self.start_tasks().await;
            let task = self.tasks.front_mut()?;
            if let Some(records) = task.records.recv().await {
                let count_bytes =
                    |row: &Record| size_of::<Record>() + row.key.len() + row.value.len();
                task.byte_count += records.iter().map(count_bytes).sum::<usize>();
                self.summary.record_count += records.len() as u64;
                return Some(records);
            }
            let summary =
                (&mut task.summary).await.expect("the reader of a station does not panic");
            let fitting_count = READ_AHEAD_BYTES / task.byte_count.max(1);
            self.concurrent_count = (self.concurrent_count + STATION_COUNT_INCREMENT)
                .min(fitting_count)
                .clamp(MIN_CONCURRENT_STATION_COUNT, MAX_CONCURRENT_STATION_COUNT);
            self.tasks.pop_front();
            self.summary.missing.extend(summary.missing);
            self.summary.closed_losses.extend(summary.closed_losses);
            self.summary.expired_before_s =
                self.summary.expired_before_s.max(summary.expired_before_s);
        }
    }

    async fn start_tasks(&mut self) {
        while self.tasks.len() < self.concurrent_count {
            // Only the station that the client waits for competes with other requests for memory.
            let charge = self.account.try_charge_read_ahead(self.station_bytes);
            if charge.is_none() && !self.tasks.is_empty() {
                return;
            }
            if let Some(station) = self.stations.pop_front() {
                let (sender, records) = mpsc::channel(1);
                let (node, account) = (self.node.clone(), self.account.clone());
                let question = self.question.clone();
                let summary = tokio::spawn(async move {
                    StationReader {
                        node: &node,
                        account: &account,
                        question: &question,
                        station: &station,
                        sender: &sender,
                    }
                    .send_rows()
                    .await
                });
                self.tasks.push_back(StationTask {
                    records,
                    summary,
                    byte_count: 0,
                    _read_ahead_charge: charge,
                });
            } else if let Some(start) = self.listing_start.take() {
                self.list_stations(start).await;
            } else {
                return;
            }
        }
    }

    async fn list_stations(&mut self, start: Key) {
        let bounds = &self.question.bounds;
        let lister = Lister::new(self.node.clone(), self.question.timeout);
        let (missing, next_key) = match &self.question.region {
            Some(region) => {
                let page = lister.list_members(start, Some(region), LISTED_STATION_COUNT).await;
                let named = &self.question.stations;
                let names = page.members.into_iter().map(|member| member.station);
                self.stations.extend(names.filter(|name| named.is_empty() || named.contains(name)));
                (page.missing, page.next_key)
            }
            None => {
                let found = lister.find_stations(start, LISTED_STATION_COUNT).await;
                let names = found.first_keys.iter().filter_map(|key| key.split_once('/'));
                self.stations.extend(names.map(|(station, _)| station.to_owned()));
                (found.missing, found.next_key)
            }
        };
        self.listing_start = next_key.filter(|key| bounds.ends_after(key));
        let is_selected = |interval: &KeyInterval| interval.overlaps(bounds);
        (self.summary.missing).extend(missing.into_iter().filter(|gap| is_selected(&gap.interval)));
        let since_s = self.question.period.since.map_or(0, |since| since.as_second());
        let expiry_time_s = lister.get_expiry_time_s().filter(|time_s| *time_s as i64 > since_s);
        self.summary.expired_before_s = self.summary.expired_before_s.max(expiry_time_s);
        let losses = lister.take_closed_losses().into_iter();
        self.summary.closed_losses.extend(losses.filter(|loss| {
            // A loss in the registry may have removed any station from a region.
            self.question.region.is_some() || is_selected(&loss.interval)
        }));
    }

    fn into_summary(mut self) -> ScanSummary {
        self.summary.missing.sort_by(|left, right| left.interval.start.cmp(&right.interval.start));
        self.summary
            .missing
            .dedup_by(|right, left| left.interval.contains_interval(&right.interval));
        unite_losses(&mut self.summary.closed_losses);
        self.summary
    }
}
