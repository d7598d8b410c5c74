//! Divides intervals into chunks, and fetches their rows.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use anyhow::ensure;
use bytes::Bytes;
use dorado_client::{
    Client, ClientError, IntervalDigest, MissingInterval, ScanParameters, ScanSummary,
};
use futures::{Stream, StreamExt, TryStreamExt, stream};

use super::continuity::VersionSample;
use crate::client::retry::RetryingClient;

const CONCURRENT_FETCH_COUNT: usize = 8;

pub struct FetchedChunk {
    pub start: String,
    pub end: Option<String>,
    /// The digest, if it was the same before and after a complete scan.
    pub digest: Option<String>,
    pub rows: BTreeMap<String, Bytes>,
    pub versions: VersionSample,
    pub summary: ScanSummary,
    /// The expiry times of single stations. That of the summary is the latest of the whole chunk.
    pub station_expiry_times: BTreeMap<String, Option<String>>,
}

impl FetchedChunk {
    pub fn ends_after(&self, key: &str) -> bool {
        self.end.as_deref().is_none_or(|end| key < end)
    }
}

pub async fn read_digest(
    client: &RetryingClient,
    start: &str,
    end: Option<&str>,
) -> Result<IntervalDigest, ClientError> {
    client.retry_read(|client| async move { client.read_digest(start, end).await }).await
}

/// Returns the generations of the first pages of ranges, up to one that has any of `expected`. Fails with the
/// intervals without a descriptor if no range is found.
pub async fn list_generations(
    client: &RetryingClient,
    expected: &BTreeSet<u32>,
) -> Result<Result<BTreeSet<u32>, Vec<MissingInterval>>, ClientError> {
    let (mut generations, mut gaps) = (BTreeSet::new(), Vec::new());
    let mut next_key = Some(String::new());
    while let Some(start) = next_key.as_deref() {
        let list_ranges = |client: Client| async move { client.list_ranges(start, None).await };
        let page = client.retry_read(list_ranges).await?;
        generations.extend(page.ranges.iter().map(|range| range.generation));
        if !generations.is_disjoint(expected) {
            break;
        }
        gaps.extend(page.unknown);
        next_key = page.next_key;
    }
    Ok(if generations.is_empty() { Err(gaps) } else { Ok(generations) })
}

/// Returns the chunks of `intervals` in key order. Fails if a peer of another `network` answers.
///
/// `file_prefixes` are those of the mirror's files, such as `8812/2027-01`.
pub fn fetch_chunks(
    client: &RetryingClient,
    intervals: Vec<(String, Option<String>)>,
    network: &str,
    file_prefixes: &BTreeSet<String>,
) -> impl Stream<Item = anyhow::Result<FetchedChunk>> {
    let parts = stream::try_unfold(VecDeque::from(intervals), async move |mut intervals| {
        let Some((start, mut end)) = intervals.pop_front() else { return anyhow::Ok(None) };
        let IntervalDigest { digest, next_key, .. } =
            read_digest(client, &start, end.as_deref()).await?;
        if let Some(next_key) = next_key.filter(|key| end.as_ref() != Some(key)) {
            intervals.push_front((next_key.clone(), end.replace(next_key)));
        }
        Ok(Some(((start, end, digest), intervals)))
    });
    let fetch_chunk =
        async move |(start, end, digest): (String, Option<String>, Option<String>)| {
            let parameters = ScanParameters {
                start: Some(start.clone()),
                end: end.clone(),
                // A cached page may predate the record of a loss.
                no_cache: true,
                ..Default::default()
            };
            let (rows, versions, mut summary) =
                client.retry_read(|client| scan_rows(client, &parameters)).await?;
            let stations = list_expiring_stations(file_prefixes, &start, end.as_deref(), &summary);
            let expiry_times = stream::iter(stations)
                .map(|station| read_expiry_time(client, station, &parameters))
                .buffer_unordered(CONCURRENT_FETCH_COUNT);
            let expiry_times: Vec<_> = expiry_times.try_collect().await?;
            let mut station_expiry_times = BTreeMap::new();
            for (station, part) in expiry_times {
                if part.complete {
                    station_expiry_times.insert(station, part.expired_before);
                } else if summary.complete {
                    (summary.complete, summary.missing) = (false, part.missing);
                }
            }
            // A write may have been in the scan, and be undone without a trace before the next run.
            let later = read_digest(client, &start, end.as_deref()).await?;
            ensure!(later.network == network, "the peers of --api are of different networks");
            let digest =
                digest.filter(|digest| summary.complete && later.digest.as_ref() == Some(digest));
            Ok(FetchedChunk { start, end, digest, rows, versions, summary, station_expiry_times })
        };
    parts
        .map_ok(move |part| async move { fetch_chunk(part).await })
        .try_buffered(CONCURRENT_FETCH_COUNT)
}

/// Returns a sample of the versions from `start` to before `end`, if they still have `digest` after the scan.
pub async fn sample_versions(
    client: &RetryingClient,
    (start, end): &(String, Option<String>),
    digest: &str,
) -> Result<Option<VersionSample>, ClientError> {
    let parameters = ScanParameters {
        start: Some(start.clone()),
        end: end.clone(),
        keys_only: true,
        no_cache: true,
        ..Default::default()
    };
    let (_, versions, _) = client.retry_read(|client| scan_rows(client, &parameters)).await?;
    let later = read_digest(client, start, end.as_deref()).await?;
    Ok((later.digest.as_deref() == Some(digest)).then_some(versions))
}

/// Returns the stations of a chunk that have a file from before the expiry time of its `summary`.
fn list_expiring_stations<'a>(
    file_prefixes: &'a BTreeSet<String>,
    start: &str,
    end: Option<&str>,
    summary: &ScanSummary,
) -> BTreeSet<&'a str> {
    let Some(expiry_time) = summary.expired_before.as_deref() else { return BTreeSet::new() };
    let first_prefix = file_prefixes.range(..start.to_owned()).next_back();
    (file_prefixes.range(start.to_owned()..))
        .take_while(|prefix| end.is_none_or(|end| prefix.as_str() < end))
        .chain(first_prefix.filter(|prefix| start.starts_with(*prefix)))
        .filter_map(|prefix| prefix.split_once('/'))
        .filter_map(|(station, month)| (month < expiry_time).then_some(station))
        .collect()
}

/// Returns `station` and the summary of its readings in `chunk`, which has their expiry time if it is complete.
///
/// An expiry time never decreases, so it also holds for an earlier scan.
async fn read_expiry_time(
    client: &RetryingClient,
    station: &str,
    chunk: &ScanParameters,
) -> Result<(String, ScanSummary), ClientError> {
    // A time starts with a digit, and `:` follows the digits.
    let parameters = ScanParameters {
        start: chunk.start.clone().max(Some(format!("{station}/0"))),
        end: chunk.end.iter().cloned().chain([format!("{station}/:")]).min(),
        keys_only: true,
        no_cache: true,
        ..Default::default()
    };
    let (.., summary) = client.retry_read(|client| scan_rows(client, &parameters)).await?;
    Ok((station.to_owned(), summary))
}

async fn scan_rows(
    client: Client,
    parameters: &ScanParameters,
) -> Result<(BTreeMap<String, Bytes>, VersionSample, ScanSummary), ClientError> {
    let (mut scan, mut rows) = (client.scan(parameters).await?, BTreeMap::new());
    let mut versions = VersionSample::default();
    while let Some(record) = scan.read_record().await? {
        versions.add_version(&record.key, &record.version);
        rows.insert(record.key, record.value);
    }
    Ok((rows, versions, scan.finish().await?))
}
