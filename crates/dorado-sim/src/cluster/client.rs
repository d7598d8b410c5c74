//! Client requests, recorded in the history.
//!
//! A request runs as a task of its peer's process, so it is paused and dies with the peer. The
//! task records the invocation just before it calls the peer and the response just after, which
//! gives the checkers the narrowest true interval. It goes on if its caller stops waiting.

use std::{ops::Range, pin::pin, time::Duration};

use bytes::Bytes;
use dorado_core::{
    Direction, Key, KeyInterval,
    quorum::{SLOT_COUNT, STORE_QUORUM},
};
use dorado_net::TrafficClass;
use dorado_node::{
    Condition, Location, Node, Record, RequestError, ScanEvent, ScanRequest, ScanSummary, Write,
    WriteReceipt, WriteRequest,
};
use futures::{StreamExt, channel::oneshot};

use super::Cluster;
use crate::{
    ViolationKind,
    checkers::check_durable_fragments,
    history::{GetOperation, ScanOperation, Tick, WriteOperation},
};

/// Request timeouts after which a request counts as hung. A pause or clock jump uses up only one.
pub(super) const HANG_TIMEOUT_COUNT: usize = 8;
/// The same for a scan, which may wait once for each range that it cannot read.
const SCAN_HANG_TIMEOUT_COUNT: usize = 400;
/// A put or a batch gets one more timeout for this many bytes, because a timeout bounds only the time without progress.
const VALUE_BYTES_PER_TIMEOUT: usize = 250_000;
/// Such a further timeout is granted only after one in which the peer has sent this many foreground bytes.
const MIN_TRANSFER_BYTES: u64 = 16 << 10;
/// Bytes at the start of a generated value that make it unique.
const VALUE_ID_BYTES: usize = 4;

/// Why a client has no answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// The peer was down, or died during the request.
    #[error("peer is down")]
    PeerDown,
    /// The peer returned an error.
    #[error(transparent)]
    Request(#[from] RequestError),
}

/// How long a request may run before it counts as hung.
#[derive(Clone, Copy)]
struct HangLimit {
    timeout_count: usize,
    /// The further timeouts that the request may spend sending.
    transfer_timeout_count: usize,
    /// Those that it may spend while a disk is slow. A batch commits the writes of one key one after the other.
    commit_timeout_count: usize,
}

impl HangLimit {
    fn from_timeout_count(timeout_count: usize) -> HangLimit {
        HangLimit { timeout_count, transfer_timeout_count: 0, commit_timeout_count: 0 }
    }
}

type WriteResult = Result<WriteReceipt, RequestError>;

impl Cluster {
    /// Returns a value of `length` bytes. It is unique in this run if `length` is at least 4.
    pub fn generate_value(&self, length: usize) -> Bytes {
        if length < VALUE_ID_BYTES {
            return vec![b'v'; length].into();
        }
        let state = &mut *self.0.state.lock();
        state.generated_value_count += 1;
        let id = state.generated_value_count.to_le_bytes();
        let padding =
            std::iter::repeat_with(|| state.random.generate_u64().to_le_bytes()).flatten();
        id.into_iter().chain(padding).take(length).collect()
    }

    /// Returns a forward scan of `interval`, with values and no limit.
    pub fn build_scan_request(&self, interval: KeyInterval) -> ScanRequest {
        let timeout = self.0.options.request_timeout;
        ScanRequest {
            interval,
            direction: Direction::Forward,
            limit: None,
            keys_only: false,
            timeout,
        }
    }

    /// Puts or deletes one key through `peer`.
    pub async fn write(
        &self,
        peer: usize,
        write: impl Into<WriteRequest>,
    ) -> Result<WriteReceipt, ClientError> {
        self.write_with_timeout(peer, write, self.0.options.request_timeout).await
    }

    /// Puts or deletes one key through `peer`, with a `timeout` of its own.
    pub async fn write_with_timeout(
        &self,
        peer: usize,
        request: impl Into<WriteRequest>,
        timeout: Duration,
    ) -> Result<WriteReceipt, ClientError> {
        let write: WriteRequest = request.into();
        let cluster = self.clone();
        let limit = self.compute_write_limit(std::slice::from_ref(&write), timeout);
        let request = self.run_with_hang_limit(peer, "write", limit, async move |node| {
            let invocation = cluster.record_writes(std::slice::from_ref(&write));
            let result = node.write(write, timeout).await;
            cluster.record_write_results(invocation, std::slice::from_ref(&result));
            result
        });
        request.await
    }

    /// Writes a batch through `peer`.
    pub async fn write_batch(
        &self,
        peer: usize,
        writes: Vec<impl Into<WriteRequest>>,
    ) -> Result<Vec<WriteResult>, ClientError> {
        self.write_batch_with_timeout(peer, writes, self.0.options.request_timeout).await
    }

    /// Writes a batch through `peer`, with a `timeout` of its own.
    pub async fn write_batch_with_timeout(
        &self,
        peer: usize,
        writes: Vec<impl Into<WriteRequest>>,
        timeout: Duration,
    ) -> Result<Vec<WriteResult>, ClientError> {
        let writes: Vec<WriteRequest> = writes.into_iter().map(Into::into).collect();
        let cluster = self.clone();
        let limit = self.compute_write_limit(&writes, timeout);
        let request = self.run_with_hang_limit(peer, "write_batch", limit, async move |node| {
            let invocation = cluster.record_writes(&writes);
            let results = node.write_batch(writes, timeout).await;
            cluster.record_write_results(invocation, &results);
            Ok(results)
        });
        request.await
    }

    fn compute_write_limit(&self, writes: &[WriteRequest], timeout: Duration) -> HangLimit {
        let scale = timeout.div_duration_f64(self.0.options.request_timeout).ceil() as usize;
        let value_bytes: usize = writes.iter().flat_map(|x| &x.write.value).map(Bytes::len).sum();
        let mut keys = Vec::from_iter(writes.iter().map(|request| &request.write.key));
        keys.sort();
        let repetition_count =
            keys.chunk_by(PartialEq::eq).map(|run| run.len() - 1).max().unwrap_or(0);
        HangLimit {
            commit_timeout_count: HANG_TIMEOUT_COUNT * scale * repetition_count,
            timeout_count: HANG_TIMEOUT_COUNT * scale,
            transfer_timeout_count: value_bytes / VALUE_BYTES_PER_TIMEOUT,
        }
    }

    fn has_slow_disk(&self) -> bool {
        self.0.state.lock().peers.iter().any(|peer| !peer.slowness.commit_latency.is_zero())
    }

    /// Reads `key` through `peer`.
    pub async fn get(&self, peer: usize, key: Key) -> Result<Option<Record>, ClientError> {
        let (cluster, timeout) = (self.clone(), self.0.options.request_timeout);
        let request = self.run_request(peer, "get", async move |node| {
            let invoked = cluster.advance_tick();
            tracing::info!("#{invoked} get {key:?}");
            cluster.add_to_counter("gets.invoked", 1);
            let result = node.get(key.clone(), timeout).await;
            tracing::info!(
                "#{invoked} get {key:?} returned {:?}",
                result.as_ref().map(|record| record.as_ref().map(|r| r.version.to_string()))
            );
            let (record, returned) = (result.clone()?, cluster.advance_tick());
            cluster.add_to_counter("gets.answered", 1);
            cluster.0.state.lock().history.gets.push(GetOperation {
                key,
                invoked,
                returned,
                record,
            });
            result
        });
        request.await
    }

    /// Runs a scan to its end through `peer`.
    pub async fn scan(
        &self,
        peer: usize,
        request: ScanRequest,
    ) -> Result<(Vec<Record>, ScanSummary), ClientError> {
        let cluster = self.clone();
        let request = async move |node| Ok(cluster.record_scan(node, request).await);
        let limit = HangLimit::from_timeout_count(SCAN_HANG_TIMEOUT_COUNT);
        self.run_with_hang_limit(peer, "scan", limit, request).await
    }

    /// Returns true if the holders of `key` return too few fragments to `peer`.
    pub async fn is_key_unavailable(&self, peer: usize, key: &Key) -> Result<bool, ClientError> {
        let timeout = self.0.options.request_timeout;
        let interval = KeyInterval::from_key(key);
        let request = async move |node: Node| node.list_unavailable_keys(interval, timeout).await;
        Ok(!self.run_request(peer, "list_unavailable_keys", request).await?.entries.is_empty())
    }

    /// Asks `peer` where the fragments of `key` are.
    pub async fn locate(&self, peer: usize, key: Key) -> Result<Location, ClientError> {
        let timeout = self.0.options.request_timeout;
        self.run_request(peer, "locate", async move |node| node.locate(key, timeout).await).await
    }

    /// Runs `request` in the process of `peer`, without recording it.
    pub async fn run_request<T: Send + 'static, F>(
        &self,
        peer: usize,
        name: &'static str,
        request: impl FnOnce(Node) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, RequestError>> + Send + 'static,
    {
        let limit = HangLimit::from_timeout_count(HANG_TIMEOUT_COUNT);
        self.run_with_hang_limit(peer, name, limit, request).await
    }

    async fn run_with_hang_limit<T: Send + 'static, F>(
        &self,
        peer: usize,
        name: &'static str,
        mut limit: HangLimit,
        request: impl FnOnce(Node) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, RequestError>> + Send + 'static,
    {
        let (process, node) =
            self.get_process(peer).zip(self.get_node(peer)).ok_or(ClientError::PeerDown)?;
        let (cluster, future) = (self.clone(), request(node));
        let (sender, receiver) = oneshot::channel();
        process.clone().as_runtime().spawn(async move {
            let (started, timeout) = (cluster.get_time(), cluster.0.options.request_timeout);
            let mut future = pin!(future);
            let get_sent_bytes =
                || cluster.get_network().get_sent_bytes(peer, TrafficClass::Foreground);
            while limit.timeout_count > 0 {
                let previous_bytes = get_sent_bytes();
                if let Some(result) =
                    process.as_runtime().run_with_timeout(timeout, &mut future).await
                {
                    return drop(sender.send(result));
                }
                let is_sending = get_sent_bytes() >= previous_bytes + MIN_TRANSFER_BYTES;
                if is_sending && limit.transfer_timeout_count > 0 {
                    limit.transfer_timeout_count -= 1;
                } else if limit.commit_timeout_count > 0 && cluster.has_slow_disk() {
                    limit.commit_timeout_count -= 1;
                } else {
                    limit.timeout_count -= 1;
                }
            }
            let detail = format!("{name} through p{peer} at {started:?}, with timeout {timeout:?}");
            cluster.abort_run(ViolationKind::RequestHang, detail);
        });
        Ok(receiver.await.map_err(|oneshot::Canceled| ClientError::PeerDown)??)
    }

    pub(crate) fn advance_tick(&self) -> Tick {
        self.0.state.lock().history.advance_tick()
    }

    /// Returns the indexes of `writes` in the history, and the current `disk_loss_count`.
    pub(super) fn record_writes(&self, writes: &[WriteRequest]) -> (Range<usize>, u64) {
        self.add_to_counter("writes.invoked", writes.len() as u64);
        let state = &mut *self.0.state.lock();
        let first_index = state.history.writes.len();
        for WriteRequest { write: Write { key, value }, condition } in writes.iter().cloned() {
            let invoked = state.history.advance_tick();
            match &value {
                Some(value) => {
                    tracing::info!("#{invoked} put {key:?}, {} B, {condition:?}", value.len())
                }
                None => tracing::info!("#{invoked} delete {key:?}, {condition:?}"),
            }
            let write = WriteOperation::new(key, value, invoked, None);
            state.history.writes.push(WriteOperation { condition, ..write });
        }
        (first_index..state.history.writes.len(), state.disk_loss_count)
    }

    fn record_write_results(&self, invocation: (Range<usize>, u64), results: &[WriteResult]) {
        let (indexes, disk_loss_count) = invocation;
        assert_eq!(results.len(), indexes.len(), "expected one result per write");
        for (index, result) in indexes.clone().zip(results) {
            let returned = self.advance_tick();
            let mut state = self.0.state.lock();
            let write = &mut state.history.writes[index];
            write.acknowledged = result.as_ref().ok().map(|receipt| (returned, receipt.version));
            write.is_rejected = matches!(
                result,
                Err(RequestError::ConditionFailed { .. } | RequestError::Overloaded(_))
            );
            let write = write.clone();
            tracing::info!(
                "#{} write {:?} returned {:?}",
                write.invoked,
                write.key,
                result.as_ref().map(|r| (r.version.to_string(), r.durable_fragment_count))
            );
            let is_reordered = state.history.writes[indexes.start..index].iter().any(|earlier| {
                let versions = earlier.acknowledged.zip(write.acknowledged);
                earlier.key == write.key && versions.is_some_and(|(a, b)| a.1 >= b.1)
            });
            drop(state);
            if is_reordered {
                let detail =
                    format!("write #{} is below an earlier one of its batch", write.invoked);
                self.abort_run(ViolationKind::VersionOrder, detail);
            }
            match *result {
                Ok(receipt) => {
                    let is_conditional = write.condition != Condition::Always;
                    self.add_to_counter("writes.acknowledged", 1);
                    self.add_to_counter("writes.conditions_true", is_conditional.into());
                    self.check_receipt(&write, receipt, disk_loss_count);
                }
                Err(RequestError::ConditionFailed { current }) => {
                    self.record_rejection(write.key, write.condition, write.invoked, current);
                }
                Err(_) => {}
            }
        }
    }

    fn check_receipt(&self, write: &WriteOperation, receipt: WriteReceipt, disk_loss_count: u64) {
        if !(STORE_QUORUM..=SLOT_COUNT).contains(&receipt.durable_fragment_count) {
            let detail = format!("write #{} was acknowledged with {receipt:?}", write.invoked);
            return self.abort_run(ViolationKind::NotDurable, detail);
        }
        let mut random = self.fork_random();
        let state = self.0.state.lock();
        // An overwrite lets holders drop the fragments, and a corrupted disk may not open.
        if !random.generate_bool(self.0.options.durability_check_share)
            || write.value.as_ref().is_none_or(Bytes::is_empty)
            || state.disk_loss_count != disk_loss_count
            || state.history.find_expiry_tick(&write.key).is_some()
            || state.peers.iter().any(|peer| peer.is_corrupted)
            || state.history.writes.iter().filter(|other| other.key == write.key).count() > 1
        {
            return;
        }
        let disks: Vec<_> = state.peers.iter().map(|peer| peer.disk.clone()).collect();
        drop(state);
        self.add_to_counter("writes.checked_on_disk", 1);
        self.abort_on_violation(check_durable_fragments(&disks, &write.key, receipt, &mut random));
    }

    /// Lists the keys in `interval` through `peer`, which needs no fragments.
    pub async fn scan_keys(
        &self,
        peer: usize,
        interval: KeyInterval,
    ) -> Result<(Vec<Record>, ScanSummary), ClientError> {
        self.scan(peer, ScanRequest { keys_only: true, ..self.build_scan_request(interval) }).await
    }

    async fn record_scan(&self, node: Node, request: ScanRequest) -> (Vec<Record>, ScanSummary) {
        let invoked = self.advance_tick();
        tracing::info!("#{invoked} scan {request:?}");
        self.add_to_counter("scans.invoked", 1);
        let mut events = node.scan(request.clone());
        let index = {
            let scans = &mut self.0.state.lock().history.scans;
            scans.push(ScanOperation { request, invoked, records: Vec::new(), summary: None });
            scans.len() - 1
        };
        let mut all_records = Vec::new();
        let summary = loop {
            let records = match events.next().await.expect("a scan ends with its summary") {
                ScanEvent::Records(records) => records,
                ScanEvent::Summary(summary) => break summary,
            };
            assert!(!records.is_empty(), "scan #{invoked} returned an empty batch of records");
            tracing::debug!(
                "#{invoked} scan returned {:?}",
                records.iter().map(|r| format!("{} {}", r.key, r.version)).collect::<Vec<_>>()
            );
            let returned = self.advance_tick();
            let timed_records = records.iter().map(|record| (returned, record.clone()));
            self.0.state.lock().history.scans[index].records.extend(timed_records);
            all_records.extend(records);
        };
        tracing::info!("#{invoked} scan returned {summary:?}");
        self.add_to_counter("scans.complete", u64::from(summary.missing.is_empty()));
        self.add_to_counter("scans.records", summary.record_count);
        let returned = self.advance_tick();
        self.0.state.lock().history.scans[index].summary = Some((returned, summary.clone()));
        (all_records, summary)
    }
}
