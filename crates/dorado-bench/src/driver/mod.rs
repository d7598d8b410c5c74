//! The requests that a benchmark sends to a store, so that Dorado and a rival share one load
//! generator and one checker.

mod dorado;
pub mod etcd;
pub mod minio;

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    time::Duration,
};

use bytes::Bytes;
use dorado_client::{ScanRecord, ScanSummary};
use serde::Serialize;

/// Bounds one request. The peers give up much sooner on a request that makes no progress.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// The reply to a successful write.
#[derive(Clone, Debug, Serialize)]
pub struct Acknowledgement {
    /// For one key, a later version sorts after an earlier one. It is empty if the reply has none.
    pub version: String,
    /// `None` for a store that has no fragments.
    pub durable_fragments: Option<usize>,
}

/// The acknowledgement of a write, or the message of its error.
pub type WriteReply = Result<Acknowledgement, String>;

/// The record of a key if it has one, or the message of the error.
pub type GetReply = Result<Option<ScanRecord>, String>;

/// The parameters of a scan.
#[derive(Clone, Debug, Serialize)]
pub struct ScanRequest {
    /// Inclusive lower bound.
    pub start: String,
    /// Exclusive upper bound.
    pub end: String,
    /// The maximum number of records.
    pub limit: Option<u64>,
    /// True for descending keys.
    pub reverse: bool,
}

/// Everything that a scan received.
#[derive(Clone, Debug)]
pub struct ScanReply {
    /// The records, also those that preceded an error.
    pub records: Vec<ScanRecord>,
    /// The summary, or the message of the error that ended the scan.
    pub summary: Result<ScanSummary, String>,
}

impl ScanReply {
    /// Returns the reply of a store that either returns every record or fails.
    pub fn from_records(records: Result<Vec<ScanRecord>, String>) -> ScanReply {
        let summary = records.as_ref().map_err(String::clone).map(|records| ScanSummary {
            complete: true,
            count: records.len() as u64,
            ..ScanSummary::default()
        });
        ScanReply { records: records.unwrap_or_default(), summary }
    }

    /// Returns the error or the reason for incompleteness, or `None` for a complete scan.
    pub fn describe_failure(&self) -> Option<String> {
        match &self.summary {
            Ok(summary) if summary.complete => None,
            Ok(summary) => {
                let reason = summary.missing.first().map_or("no reason", |first| &first.reason);
                Some(format!("incomplete: {reason}"))
            }
            Err(message) => Some(message.clone()),
        }
    }
}

/// Returns true if `key` is inside one of the `missing` intervals of `summary`.
pub fn is_reported_missing(summary: &ScanSummary, key: &str) -> bool {
    summary.missing.iter().any(|interval| {
        interval.start.as_str() <= key && interval.end.as_deref().is_none_or(|end| key < end)
    })
}

/// A client of one process of a store. No method retries.
pub trait Driver: Clone + Send + Sync + 'static {
    /// The maximum number of writes in one batch.
    const BATCH_WRITE_LIMIT: usize;

    /// Returns the address of the process, for the history.
    fn get_endpoint(&self) -> SocketAddr;

    /// Writes one value durably.
    fn put_value(&self, key: String, value: Bytes) -> impl Future<Output = WriteReply> + Send;

    /// Writes values durably in one request, and returns one reply for each, in order.
    fn put_batch(
        &self,
        writes: Vec<(String, Bytes)>,
    ) -> impl Future<Output = Result<Vec<WriteReply>, String>> + Send;

    /// Reads one key consistently.
    fn get_record(&self, key: String) -> impl Future<Output = GetReply> + Send;

    /// Returns when the last byte of a consistent scan has been received and decoded.
    fn scan_range(&self, request: &ScanRequest) -> impl Future<Output = ScanReply> + Send;
}

/// Runs `request` for at most [`REQUEST_TIMEOUT`], and reduces an error to its message.
pub async fn complete_request<T, E: std::fmt::Display>(
    request: impl Future<Output = Result<T, E>>,
) -> Result<T, String> {
    match tokio::time::timeout(REQUEST_TIMEOUT, request).await {
        Ok(result) => result.map_err(|error| error.to_string()),
        Err(_) => Err(format!("no complete reply within {REQUEST_TIMEOUT:?}")),
    }
}

fn find_free_addresses(count: usize) -> std::io::Result<Vec<SocketAddr>> {
    let listeners: Vec<_> =
        (0..count).map(|_| TcpListener::bind((Ipv4Addr::LOCALHOST, 0))).collect();
    listeners.into_iter().map(|listener| listener?.local_addr()).collect()
}
