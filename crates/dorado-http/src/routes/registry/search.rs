//! Reads the entries of an interval of stations, or of a region.

use std::{collections::BTreeSet, time::Duration};

use dorado_client::StationDetails;
use dorado_core::{
    Direction, Key, KeyInterval,
    loss::ClosedLoss,
    registry_key::{REGISTRY_PREFIX, format_registry_key, split_registry_key},
};
use dorado_node::{
    MissingInterval, Node, Record, RequestError, ScanEvent, ScanRequest, ScanSummary,
};
use dorado_readings::region::Region;
use futures::{StreamExt, future::join_all, stream};
use utoipa::IntoParams;

use super::{ENTRY_SECTION, decode_entry, find_position};
use crate::{
    error::{ApiError, ErrorCode},
    uri::Query,
};

/// A region with more intervals of cells, or more stations in them, is one scan of the entries.
const MAX_INDEX_SCAN_COUNT: usize = 16;
const MAX_CANDIDATE_COUNT: usize = 256;
const CONCURRENT_GET_COUNT: usize = 64;

/// The parameters that select a region.
#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
#[expect(dead_code, reason = "a description of parameters that `parse_region` parses")]
pub struct RegionParameters {
    /// `LATITUDE,LONGITUDE`: only the stations within `radius` of it
    #[param(nullable = false)]
    near: Option<String>,
    /// A distance such as `50km`, `30mi` or `500m`
    #[param(nullable = false)]
    radius: Option<String>,
    /// `WEST,SOUTH,EAST,NORTH`: only the stations in that box
    #[param(nullable = false)]
    bbox: Option<String>,
}

pub fn parse_region(query: &Query) -> Result<Option<Region>, ApiError> {
    let [near, radius, bbox] = ["near", "radius", "bbox"].map(|name| query.get_text(name));
    Region::parse(near, radius, bbox)
        .map_err(|cause| ErrorCode::InvalidParameter.with_message(cause))
}

/// The registered stations of an interval, up to a limit.
#[derive(Default)]
pub struct Entries {
    /// In the order of their readings.
    pub stations: Vec<(String, StationDetails)>,
    /// The whole interval if a part of the registry is unreadable, as any station may be in that part.
    pub missing: Option<MissingInterval>,
    /// The keys of the registry that its scans could not read.
    pub registry_gaps: Vec<MissingInterval>,
    pub closed_losses: Vec<ClosedLoss>,
    /// The start of the first station beyond the limit.
    pub next_key: Option<Key>,
}

impl Entries {
    /// Adds the entry in `record` if it is in `region`, and nothing once there are `limit`.
    fn add_record(&mut self, record: &Record, region: Option<&Region>, limit: usize) {
        let is_selected = |details: &StationDetails| {
            region.is_none_or(|region| find_position(details).is_some_and(|at| region.contains(at)))
        };
        if self.next_key.is_none()
            && let Some((_, station)) = split_registry_key(&record.key)
            && let Some(details) = decode_entry(&record.value).filter(is_selected)
        {
            match self.stations.len() < limit {
                true => self.stations.push((station.to_owned(), details)),
                false => self.next_key = Some(format!("{station}/").into()),
            }
        }
    }

    fn add_summary(&mut self, summary: ScanSummary, bounds: &KeyInterval) {
        summary.missing.iter().for_each(|gap| self.add_failure(bounds, &gap.reason));
        self.registry_gaps.extend(summary.missing);
        self.closed_losses.extend(summary.closed_losses);
    }

    fn add_failure(&mut self, bounds: &KeyInterval, reason: &str) {
        let reason = format!("cannot read the station registry: {reason}");
        self.missing = Some(MissingInterval::from_failure(bounds.clone(), reason));
    }
}

/// Returns the first `limit` entries in `region` of the stations whose readings start in `bounds`.
pub async fn search_region(
    node: &Node,
    region: &Region,
    bounds: &KeyInterval,
    limit: usize,
    timeout: Duration,
) -> Entries {
    let cells = region.list_cells();
    if cells.len() > MAX_INDEX_SCAN_COUNT {
        return read_entries(node, Some(region), bounds, limit, timeout).await;
    }
    let scans = cells.iter().map(async |cells| {
        // `0` follows the `/` after the cell.
        let [start, end] = [
            format!("{REGISTRY_PREFIX}{}", cells.start()),
            format!("{REGISTRY_PREFIX}{}0", cells.end()),
        ];
        let interval = KeyInterval { start: start.into(), end: Some(end.into()) };
        let limit = Some(MAX_CANDIDATE_COUNT as u64);
        let request = ScanRequest {
            interval,
            direction: Direction::Forward,
            limit,
            keys_only: true,
            timeout,
        };
        let mut starts = Vec::new();
        let add_start = |record: &Record| {
            starts
                .extend(split_registry_key(&record.key).map(|(_, station)| format!("{station}/")));
        };
        let summary = visit_records(node, request, add_start).await;
        (starts, summary)
    });
    let (mut entries, mut starts, mut is_truncated) = (Entries::default(), BTreeSet::new(), false);
    for (found, summary) in join_all(scans).await {
        starts.extend(found.into_iter().filter(|start| bounds.contains_key(start.as_bytes())));
        is_truncated |= summary.next_key.is_some();
        entries.add_summary(summary, bounds);
    }
    if is_truncated || starts.len() > MAX_CANDIDATE_COUNT {
        return read_entries(node, Some(region), bounds, limit, timeout).await;
    }
    let read_entry = async |start: String| {
        let key = Key::from(format_registry_key(ENTRY_SECTION, start.trim_end_matches('/')));
        let mut entry = node.get(key.clone(), timeout).await?;
        let mut summary = ScanSummary::default();
        // Only a scan names a closed loss that may have removed the entry.
        if entry.is_none() {
            let (interval, direction) = (KeyInterval::from_key(&key), Direction::Forward);
            let request =
                ScanRequest { interval, direction, limit: None, keys_only: false, timeout };
            summary = visit_records(node, request, |record| entry = Some(record.clone())).await;
        }
        Ok::<_, RequestError>((entry, summary))
    };
    let mut results = stream::iter(starts).map(read_entry).buffered(CONCURRENT_GET_COUNT);
    while let Some(result) = results.next().await {
        match result {
            Ok((entry, summary)) => {
                entry.iter().for_each(|record| entries.add_record(record, Some(region), limit));
                entries.add_summary(summary, bounds);
            }
            Err(error) => entries.add_failure(bounds, &error.to_string()),
        }
    }
    entries
}

/// Does the same without the index, and also without a region.
pub async fn read_entries(
    node: &Node,
    region: Option<&Region>,
    bounds: &KeyInterval,
    limit: usize,
    timeout: Duration,
) -> Entries {
    let prefix = format!("{REGISTRY_PREFIX}{ENTRY_SECTION}/");
    let add_prefix = |key: &Key| Key::from(format!("{prefix}{key}"));
    let interval =
        KeyInterval { start: add_prefix(&bounds.start), end: bounds.end.as_ref().map(add_prefix) };
    let mut remainder = Some(interval.intersect(&KeyInterval::from_prefix(&prefix)));
    let mut entries = Entries::default();
    while let Some(interval) = remainder.take().filter(|_| entries.next_key.is_none()) {
        let (end, record_limit) = (interval.end.clone(), Some(limit as u64 + 1));
        let direction = Direction::Forward;
        let request =
            ScanRequest { interval, direction, limit: record_limit, keys_only: false, timeout };
        let mut summary =
            visit_records(node, request, |record| entries.add_record(record, region, limit)).await;
        remainder = summary.next_key.take().map(|start| KeyInterval { start, end });
        entries.add_summary(summary, bounds);
    }
    entries
}

async fn visit_records(
    node: &Node,
    request: ScanRequest,
    mut visit: impl FnMut(&Record),
) -> ScanSummary {
    let mut events = node.scan(request);
    loop {
        match events.next().await.expect("a scan ends with its summary") {
            ScanEvent::Records(records) => records.iter().for_each(&mut visit),
            ScanEvent::Summary(summary) => return summary,
        }
    }
}
