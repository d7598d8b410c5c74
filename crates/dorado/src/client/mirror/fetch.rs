//! Divides intervals into chunks, and fetches their rows.

use std::collections::{BTreeMap, VecDeque};

use anyhow::ensure;
use bytes::Bytes;
use dorado_client::{Client, ClientError, IntervalDigest, ScanParameters, ScanSummary};
use futures::{Stream, TryStreamExt, stream};

use crate::client::retry::RetryingClient;

const CONCURRENT_FETCH_COUNT: usize = 8;

pub struct FetchedChunk {
    pub start: String,
    pub end: Option<String>,
    /// The digest, if it was the same before and after a complete scan.
    pub digest: Option<String>,
    pub rows: BTreeMap<String, Bytes>,
    pub summary: ScanSummary,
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

/// Returns the chunks of `intervals` in key order. Fails if a peer of another `network` answers.
pub fn fetch_chunks(
    client: &RetryingClient,
    intervals: Vec<(String, Option<String>)>,
    network: &str,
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
                ..Default::default()
            };
            let (rows, summary) =
                client.retry_read(|client| scan_rows(client, &parameters)).await?;
            // A write may have been in the scan, and be undone without a trace before the next run.
            let later = read_digest(client, &start, end.as_deref()).await?;
            ensure!(later.network == network, "the peers of --api are of different networks");
            let digest =
                digest.filter(|digest| summary.complete && later.digest.as_ref() == Some(digest));
            Ok(FetchedChunk { start, end, digest, rows, summary })
        };
    parts
        .map_ok(move |part| async move { fetch_chunk(part).await })
        .try_buffered(CONCURRENT_FETCH_COUNT)
}

async fn scan_rows(
    client: Client,
    parameters: &ScanParameters,
) -> Result<(BTreeMap<String, Bytes>, ScanSummary), ClientError> {
    let (mut scan, mut rows) = (client.scan(parameters).await?, BTreeMap::new());
    while let Some(record) = scan.read_record().await? {
        rows.insert(record.key, record.value);
    }
    Ok((rows, scan.finish().await?))
}
