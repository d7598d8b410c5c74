//! Lists stations with a skip scan.
//!
//! A station's keys are contiguous. So after a few keys the scan continues at the end of the last
//! station that it saw, and the cost depends on the number of stations, not on their readings.

use std::time::Duration;

use axum::{Json, response::IntoResponse};
use dorado_client::{Station, StationPage};
use dorado_core::{Direction, Key, KeyInterval};
use dorado_node::{MissingInterval, Node, ScanEvent, ScanRequest, ScanSummary};
use dorado_readings::split_reading_key;
use futures::{StreamExt, stream};

use super::scan::convert_missing_interval;
use crate::request::{ApiRequest, ApiResult};

const DEFAULT_LIMIT: u64 = 1000;
const MAX_LIMIT: u64 = 10_000;
/// Keys of one step. More than one, so that a step passes several small stations.
const STEP_KEY_COUNT: u64 = 16;
/// Keys of a step after one that ended outside any station, where nothing can be skipped.
const LONG_STEP_KEY_COUNT: u64 = 1024;
/// Stations whose last key is read at once.
const CONCURRENT_SCAN_COUNT: usize = 32;

/// List the stations, with the times of their first and last readings
#[utoipa::path(
    get, path = "/v1/stations", operation_id = "list_stations",
    params(
        ("start" = Option<String>, Query, description = "The `next_key` of the previous page"),
        (
            "limit" = Option<u64>, Query, minimum = 1, maximum = 10_000,
            description = "Maximum number of stations, by default 1000",
        ),
    ),
    responses((status = 200, description = "One page. Check `complete`.", body = StationPage)),
)]
pub async fn handle_stations(node: Node, request: ApiRequest) -> ApiResult {
    let limit = request.query.parse_integer("limit", 1..=MAX_LIMIT)?.unwrap_or(DEFAULT_LIMIT);
    let start = request.query.get_text("start").unwrap_or_default().into();
    let lister = &Lister { node, timeout: request.timeout };
    let mut missing = Vec::new();
    let (mut stations, next_key) = lister.find_stations(start, limit as usize, &mut missing).await;
    let intervals: Vec<_> = stations.iter().map(|found| create_interval(&found.station)).collect();
    let mut last_keys = stream::iter(intervals)
        .map(|interval| lister.scan_keys(interval, Direction::Reverse, 1))
        .buffered(CONCURRENT_SCAN_COUNT);
    for station in &mut stations {
        let (keys, summary) = last_keys.next().await.expect("each station has a scan");
        if summary.missing.is_empty() {
            station.last_time = keys.first().and_then(|key| extract_time(key));
        }
        missing.extend(summary.missing);
    }
    let page = StationPage {
        stations,
        complete: missing.is_empty(),
        missing: missing.into_iter().map(convert_missing_interval).collect(),
        next_key: next_key.as_ref().map(Key::to_string),
    };
    Ok(Json(page).into_response())
}

struct Lister {
    node: Node,
    timeout: Duration,
}

impl Lister {
    /// Returns the stations that at most `limit` steps find from `start`, and the next `start`.
    async fn find_stations(
        &self,
        mut start: Key,
        limit: usize,
        missing: &mut Vec<MissingInterval>,
    ) -> (Vec<Station>, Option<Key>) {
        let mut stations: Vec<Station> = Vec::new();
        let mut key_count = STEP_KEY_COUNT;
        for _ in 0..limit {
            let interval = KeyInterval { start: start.clone(), end: None };
            let (keys, summary) = self.scan_keys(interval, Direction::Forward, key_count).await;
            missing.extend(summary.missing);
            for key in &keys {
                match key.split_once('/').filter(|(name, _)| !name.is_empty()) {
                    None => {
                        (start, key_count) = (format!("{key}\0").into(), LONG_STEP_KEY_COUNT);
                    }
                    Some((name, _)) if stations.last().is_some_and(|last| last.station == name) => {
                    }
                    Some(_) if stations.len() == limit => return (stations, Some(start)),
                    Some((name, _)) => {
                        let end = create_interval(name).end.expect("`/` has a successor");
                        (start, key_count) = (end, STEP_KEY_COUNT);
                        let first_time = extract_time(key);
                        stations.push(Station {
                            station: name.into(),
                            first_time,
                            last_time: None,
                        });
                    }
                }
            }
            if summary.next_key.is_none() {
                return (stations, None);
            }
        }
        (stations, Some(start))
    }

    async fn scan_keys(
        &self,
        interval: KeyInterval,
        direction: Direction,
        limit: u64,
    ) -> (Vec<String>, ScanSummary) {
        let (limit, timeout) = (Some(limit), self.timeout);
        let mut events =
            self.node.scan(ScanRequest { interval, direction, limit, keys_only: true, timeout });
        let mut keys = Vec::new();
        loop {
            match events.next().await.expect("a scan ends with its summary") {
                ScanEvent::Records(records) => {
                    keys.extend(records.iter().map(|record| record.key.to_string()));
                }
                ScanEvent::Summary(summary) => return (keys, summary),
            }
        }
    }
}

fn create_interval(station: &str) -> KeyInterval {
    KeyInterval::from_prefix(&format!("{station}/"))
}

fn extract_time(key: &str) -> Option<String> {
    split_reading_key(key).map(|(station, _)| key[station.len() + 1..].to_owned())
}
