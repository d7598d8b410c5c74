//! The parameters of a scan, and the reader of its stream.
//!
//! A scan ends without an error only after a summary whose count equals the records received, so a
//! truncated stream is never taken for a complete one.

use std::collections::VecDeque;

use bytes::BytesMut;
use hyper::body::Incoming;

use crate::{
    Client, ClientError, ReadingsQuery, ScanRecord, ScanSummary, Timestamp,
    codec::{Frame, split_frame},
    format_reading_key,
};

/// What to scan. The default is every key, ascending, with values.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScanParameters {
    /// Inclusive lower bound.
    pub start: Option<String>,
    /// Exclusive upper bound. An empty string is no bound.
    pub end: Option<String>,
    /// Only keys with this prefix, within the bounds.
    pub prefix: Option<String>,
    /// The maximum number of records, at least 1.
    pub limit: Option<u64>,
    /// True for descending keys.
    pub reverse: bool,
    /// True to read no values.
    pub keys_only: bool,
    /// True to read values only from the holders' disks, so that no cache hides an unavailable key.
    pub no_cache: bool,
}

impl ScanParameters {
    /// Selects the keys that start with `prefix`.
    pub fn from_prefix(prefix: impl Into<String>) -> ScanParameters {
        ScanParameters { prefix: Some(prefix.into()), ..ScanParameters::default() }
    }

    /// Selects the readings of `station`: all, or those at `since` and later.
    pub fn from_station(station: &str, since: Option<Timestamp>) -> ScanParameters {
        let start = since.map(|timestamp| format_reading_key(station, timestamp));
        ScanParameters { start, ..ScanParameters::from_prefix(format!("{station}/")) }
    }

    /// Returns the query parameters that differ from their defaults.
    pub(crate) fn list_query_parameters(&self) -> Vec<(&'static str, String)> {
        let parameters = [
            ("start", self.start.clone()),
            ("end", self.end.clone()),
            ("prefix", self.prefix.clone()),
            ("limit", self.limit.map(|limit| limit.to_string())),
            ("reverse", self.reverse.then(|| true.to_string())),
            ("keys_only", self.keys_only.then(|| true.to_string())),
            ("no_cache", self.no_cache.then(|| true.to_string())),
        ];
        parameters.into_iter().filter_map(|(name, value)| Some((name, value?))).collect()
    }
}

/// A scan in progress. The peer reads only a bounded amount ahead. Dropping it ends the scan.
#[derive(Debug)]
pub struct Scan {
    client: Client,
    body: Incoming,
    buffer: BytesMut,
    record_count: u64,
    summary: Option<ScanSummary>,
    /// The further parts of a question, and the summary of those that have ended.
    later_queries: VecDeque<ReadingsQuery>,
    earlier_summary: Option<ScanSummary>,
}

impl Scan {
    pub(crate) fn new(client: Client, body: Incoming) -> Scan {
        Scan {
            client,
            body,
            buffer: BytesMut::new(),
            record_count: 0,
            summary: None,
            later_queries: VecDeque::new(),
            earlier_summary: None,
        }
    }

    pub(crate) fn with_later_queries(self, queries: Vec<ReadingsQuery>) -> Scan {
        Scan { later_queries: queries.into(), ..self }
    }

    /// Returns the next record, or `None` after the last one. Only [`Scan::finish`] tells whether
    /// the records are all that exist.
    pub async fn read_record(&mut self) -> Result<Option<ScanRecord>, ClientError> {
        while self.summary.is_none() {
            if let Some(frame) = split_frame(&mut self.buffer) {
                if let Ok(record) = serde_json::from_slice(&frame.header) {
                    self.record_count += 1;
                    return Ok(Some(ScanRecord { value: frame.value, ..record }));
                }
                let summary = self.read_summary(frame).await?;
                self.finish_part(summary).await?;
            } else if let Some(chunk) = self.client.read_chunk(&mut self.body).await? {
                self.buffer.extend_from_slice(&chunk);
            } else {
                let count = self.record_count;
                let cause = format!("scan ended after {count} records without a summary");
                return Err(self.client.create_response_error(cause));
            }
        }
        Ok(None)
    }

    /// Discards the remaining records, and returns the summary.
    pub async fn finish(mut self) -> Result<ScanSummary, ClientError> {
        while self.read_record().await?.is_some() {}
        Ok(self.summary.expect("read_record returns None only after the summary"))
    }

    /// Returns the remaining records and the summary.
    pub async fn collect_records(mut self) -> Result<(Vec<ScanRecord>, ScanSummary), ClientError> {
        let mut records = Vec::new();
        while let Some(record) = self.read_record().await? {
            records.push(record);
        }
        Ok((records, self.finish().await?))
    }

    /// Adds the summary of one request to the earlier ones, and starts the next request if there is one.
    async fn finish_part(&mut self, mut summary: ScanSummary) -> Result<(), ClientError> {
        if let Some(mut total) = self.earlier_summary.take() {
            total.count += summary.count;
            total.add_gaps(summary);
            summary = total;
        }
        match self.later_queries.pop_front() {
            None => self.summary = Some(summary),
            Some(query) => {
                (self.earlier_summary, self.record_count) = (Some(summary), 0);
                self.body = self.client.start_query(&query).await?;
            }
        }
        Ok(())
    }

    /// Parses the last frame, and reads the end of the body so that the connection is reused.
    async fn read_summary(&mut self, frame: Frame) -> Result<ScanSummary, ClientError> {
        let summary: ScanSummary = self.client.parse_json(&frame.header)?;
        let cause = if summary.count != self.record_count {
            format!("scan summary counts {} records, received {}", summary.count, self.record_count)
        } else if !self.buffer.is_empty() || self.client.read_chunk(&mut self.body).await?.is_some()
        {
            "scan continues after its summary".to_owned()
        } else {
            return Ok(summary);
        };
        Err(self.client.create_response_error(cause))
    }
}
