//! The list of stations.

mod skip_scan;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use axum::{Extension, Json, response::IntoResponse};
use dorado_client::{Station, StationDetails, StationPage, Timestamp, format_reading_key};
use dorado_core::{
    Direction, Key, KeyInterval,
    loss::{ClosedLoss, unite_losses},
};
use dorado_node::{MissingCause, MissingInterval, Node, ScanEvent, ScanRequest, ScanSummary};
use dorado_readings::{decode_reading_key, region::Region};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use self::skip_scan::{CONCURRENT_SCAN_COUNT, FoundStations, find_stations};
use super::{
    registry::{RegionParameters, parse_region, read_entries, search_region},
    scan::{convert_closed_loss, convert_missing_interval, format_expiry_time},
};
use crate::request::{ApiRequest, ApiResult};

const DEFAULT_LIMIT: u64 = 1000;
const MAX_LIMIT: u64 = 10_000;
/// The memory of the concurrent scans of one page, and that of each of its stations.
const SCAN_BYTES: usize = CONCURRENT_SCAN_COUNT * (64 << 10);
const STATION_BYTES: usize = 2 << 10;
/// After one full timeout, each further scan of a page gets one in this many parts of it.
const RETRY_TIMEOUT_DIVISOR: u32 = 4;
/// A reading that is further ahead has a wrong time. No wrong time zone is that far off.
const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(86_400);
/// The keys of the successive scans that search for a reading among a station's other keys.
const SEARCH_KEY_COUNTS: [u64; 3] = [1, 64, 64];

/// List the stations, with the times of their first and last readings
#[utoipa::path(
    get, path = "/v1/stations", operation_id = "list_stations",
    params(
        ("start" = Option<String>, Query, description = "The `next_key` of the previous page"),
        (
            "limit" = Option<u64>, Query, minimum = 1, maximum = 10_000,
            description = "Maximum number of stations, by default 1000",
        ),
        ("no_times" = Option<bool>, Query, description = "Do not read the times, which is faster"),
        RegionParameters,
    ),
    responses((status = 200, description = "One page. Check `complete`.", body = StationPage)),
)]
pub async fn handle_stations(node: Node, request: ApiRequest) -> ApiResult {
    let limit = request.query.parse_integer("limit", 1..=MAX_LIMIT)?.unwrap_or(DEFAULT_LIMIT);
    let start = request.query.get_text("start").unwrap_or_default().into();
    let region = parse_region(&request.query)?;
    let has_times = !request.query.parse_flag("no_times")?;
    let account = request.body.get_account().clone();
    let charge = account.reserve_bytes(compute_page_bytes(limit as usize)).await;
    let lister = &Lister::new(node, request.timeout);
    let PageMembers { members, mut missing, next_key } =
        lister.list_members(start, region.as_ref(), limit as usize).await;
    let (stations, station_gaps): (Vec<_>, Vec<_>) = stream::iter(members)
        .map(|member| lister.describe_station(member, has_times))
        .buffered(CONCURRENT_SCAN_COUNT)
        .unzip()
        .await;
    missing.extend(station_gaps.into_iter().flatten());
    let closed_losses = lister.take_closed_losses();
    let page = StationPage {
        stations,
        complete: missing.is_empty(),
        missing: missing.into_iter().map(convert_missing_interval).collect(),
        closed_losses: closed_losses.into_iter().map(convert_closed_loss).collect(),
        expired_before: format_expiry_time(lister.get_expiry_time_s()),
        next_key: next_key.as_ref().map(Key::to_string),
    };
    Ok((Extension(Arc::new(charge)), Json(page)).into_response())
}

/// Returns the memory for listing a page of `station_count` stations.
pub fn compute_page_bytes(station_count: usize) -> usize {
    SCAN_BYTES + station_count * STATION_BYTES
}

/// A station of a page, before its times are read.
#[derive(Default)]
pub struct Member {
    pub station: String,
    first_key: Option<String>,
    details: Option<StationDetails>,
}

/// Every selected station below `next_key`, apart from those in `missing`.
pub struct PageMembers {
    pub members: Vec<Member>,
    pub missing: Vec<MissingInterval>,
    pub next_key: Option<Key>,
}

/// The scans of keys for one page of stations.
pub struct Lister {
    node: Node,
    timeout: Duration,
    has_timed_out: AtomicBool,
    closed_losses: Mutex<Vec<ClosedLoss>>,
    expired_before_s: AtomicU64,
}

impl Lister {
    pub fn new(node: Node, timeout: Duration) -> Lister {
        Lister {
            node,
            timeout,
            has_timed_out: false.into(),
            closed_losses: Mutex::default(),
            expired_before_s: 0.into(),
        }
    }

    pub async fn find_stations(&self, start: Key, limit: usize) -> FoundStations {
        let scan_keys =
            |interval, key_count| self.scan_keys(interval, Direction::Forward, key_count);
        find_stations(start, limit, scan_keys).await
    }

    /// Returns the stations of `region`, or else those that have a key or an entry in the registry.
    pub async fn list_members(
        &self,
        start: Key,
        region: Option<&Region>,
        limit: usize,
    ) -> PageMembers {
        let (node, mut bounds) = (&self.node, KeyInterval { start: start.clone(), end: None });
        let (found, entries) = match region {
            Some(region) => (
                FoundStations::default(),
                search_region(node, region, &bounds, limit, self.timeout).await,
            ),
            None => {
                let found = self.find_stations(start, limit).await;
                bounds.end.clone_from(&found.next_key);
                (found, read_entries(node, None, &bounds, limit, self.get_timeout()).await)
            }
        };
        self.closed_losses.lock().extend(entries.closed_losses);
        let mut members = BTreeMap::<Key, Member>::new();
        for key in found.first_keys {
            let (station, _) = key.split_once('/').expect("the key of a station has `/`");
            let (start, station) = (format!("{station}/").into(), station.to_owned());
            members.insert(start, Member { station, first_key: Some(key), details: None });
        }
        for (station, details) in entries.stations {
            let member = members.entry(format!("{station}/").into());
            member.or_insert(Member { station, ..Member::default() }).details = Some(details);
        }
        let next_keys = [found.next_key, entries.next_key, members.keys().nth(limit).cloned()];
        let next_key = next_keys.into_iter().flatten().min();
        members.retain(|start, _| next_key.as_ref().is_none_or(|next| start < next));
        // Without a region, a gap in the registry hides no station that has a key.
        let registry_gaps = match region {
            Some(_) => Vec::from_iter(entries.missing),
            None => entries.registry_gaps,
        };
        let missing = found.missing.into_iter().chain(registry_gaps).collect();
        PageMembers { members: members.into_values().collect(), missing, next_key }
    }

    fn get_timeout(&self) -> Duration {
        match self.has_timed_out.load(Ordering::Relaxed) {
            true => self.timeout / RETRY_TIMEOUT_DIVISOR,
            false => self.timeout,
        }
    }

    /// Returns the closed losses that the scans have met.
    pub fn take_closed_losses(&self) -> Vec<ClosedLoss> {
        let mut closed_losses = std::mem::take(&mut *self.closed_losses.lock());
        unite_losses(&mut closed_losses);
        closed_losses
    }

    /// Returns the latest expiry time that the scans have met. A station that is not listed may have had
    /// readings before it.
    pub fn get_expiry_time_s(&self) -> Option<u64> {
        Some(self.expired_before_s.load(Ordering::Relaxed)).filter(|time_s| *time_s > 0)
    }

    async fn describe_station(
        &self,
        member: Member,
        has_times: bool,
    ) -> (Station, Vec<MissingInterval>) {
        let Member { station, first_key, details } = member;
        if !has_times {
            return (Station { station, first_time: None, last_time: None, details }, Vec::new());
        }
        let name = &station;
        // The first year of a reading is 1, and `:` follows the digits.
        let select_keys = |end: String| KeyInterval {
            start: format!("{name}/0001").into(),
            end: Some(end.into()),
        };
        let all_times = select_keys(format!("{name}/:"));
        let past_times = select_keys(format_reading_key(name, Timestamp::now() + MAX_CLOCK_OFFSET));
        let (first_time, mut missing) = match first_key.as_deref().and_then(extract_time) {
            None => self.find_time(all_times.clone(), Direction::Forward).await,
            time => (time, Vec::new()),
        };
        let (last_time, last_missing) = match self.find_time(past_times, Direction::Reverse).await {
            (None, gaps) if gaps.is_empty() => self.find_time(all_times, Direction::Reverse).await,
            found => found,
        };
        missing.extend(last_missing);
        (Station { station, first_time, last_time, details }, missing)
    }

    /// Returns the time of the first reading of `interval` in `direction`, or the intervals that hide it.
    async fn find_time(
        &self,
        mut interval: KeyInterval,
        direction: Direction,
    ) -> (Option<String>, Vec<MissingInterval>) {
        for key_count in SEARCH_KEY_COUNTS {
            let (keys, summary) = self.scan_keys(interval.clone(), direction, key_count).await;
            match (keys.iter().find_map(|key| extract_time(key)), summary.next_key, direction) {
                _ if !summary.missing.is_empty() => return (None, summary.missing),
                (None, Some(key), Direction::Forward) => interval.start = key,
                (None, Some(key), Direction::Reverse) => interval.end = Some(key),
                (time, ..) => return (time, Vec::new()),
            }
        }
        (None, Vec::new())
    }

    async fn scan_keys(
        &self,
        interval: KeyInterval,
        direction: Direction,
        limit: u64,
    ) -> (Vec<String>, ScanSummary) {
        let (limit, timeout) = (Some(limit), self.get_timeout());
        let mut events =
            self.node.scan(ScanRequest { interval, direction, limit, keys_only: true, timeout });
        let mut keys = Vec::new();
        loop {
            match events.next().await.expect("a scan ends with its summary") {
                ScanEvent::Records(records) => {
                    keys.extend(records.iter().map(|record| record.key.to_string()));
                }
                ScanEvent::Summary(summary) => {
                    let has_timed_out =
                        summary.missing.iter().any(|gap| gap.cause == MissingCause::Unreadable);
                    self.has_timed_out.fetch_or(has_timed_out, Ordering::Relaxed);
                    self.closed_losses.lock().extend_from_slice(&summary.closed_losses);
                    let expired_before_s = summary.expired_before_s.unwrap_or(0);
                    self.expired_before_s.fetch_max(expired_before_s, Ordering::Relaxed);
                    return (keys, summary);
                }
            }
        }
    }
}

fn extract_time(key: &str) -> Option<String> {
    decode_reading_key(key).map(|(station, _)| key[station.len() + 1..].to_owned())
}
