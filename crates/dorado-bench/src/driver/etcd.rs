//! The driver of etcd's gRPC API, and a local etcd cluster.
//!
//! The messages declare only the fields that are used, with the tags of etcd's `rpc.proto` and
//! `kv.proto`. A range read is linearizable because `serializable` is left false. A version is
//! etcd's revision, padded so that it sorts as a string. Writes go to the member that led at the
//! start, which spares etcd the forwarding of each value.

use std::{net::SocketAddr, path::Path, process::Stdio, time::Duration};

use anyhow::{Context, Result};
use bytes::Bytes;
use dorado_client::{ScanRecord, ScanSummary};
use prost::Message;
use tempfile::TempDir;
use tokio::process::{Child, Command};
use tonic::{client::Grpc, codegen::http::uri::PathAndQuery, transport::Channel};

use super::{
    Acknowledgement, Driver, GetReply, ScanReply, ScanRequest, WriteReply, complete_request,
    find_free_addresses,
};
use crate::clock::retry_until_timeout;

const MEMBER_COUNT: usize = 5;
const START_TIMEOUT: Duration = Duration::from_secs(30);
/// Larger than any reply, so that HTTP/2 flow control does not slow etcd down.
const MAX_REPLY_BYTES: u32 = 64 << 20;
/// The default quota of 2 GiB would end a run of large values.
const QUOTA_BYTES: u64 = 64 << 30;
const SORT_ORDER_DESCEND: i32 = 2;

#[derive(Message)]
struct RangeRequest {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(string, tag = "2")]
    range_end: String,
    #[prost(uint64, tag = "3")]
    limit: u64,
    #[prost(int32, tag = "5")]
    sort_order: i32,
}

#[derive(Message)]
struct RangeResponse {
    #[prost(message, repeated, tag = "2")]
    kvs: Vec<KeyValue>,
    #[prost(bool, tag = "3")]
    more: bool,
}

#[derive(Message)]
struct KeyValue {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(uint64, tag = "3")]
    mod_revision: u64,
    #[prost(bytes = "bytes", tag = "5")]
    value: Bytes,
}

#[derive(Message)]
struct PutRequest {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
}

#[derive(Message)]
struct RequestOp {
    #[prost(message, optional, tag = "2")]
    request_put: Option<PutRequest>,
}

#[derive(Message)]
struct TxnRequest {
    #[prost(message, repeated, tag = "2")]
    success: Vec<RequestOp>,
}

/// The common prefix of `PutResponse` and `TxnResponse`.
#[derive(Message)]
struct WriteResponse {
    #[prost(message, required, tag = "1")]
    header: ResponseHeader,
}

#[derive(Message)]
struct StatusRequest {}

#[derive(Message)]
struct StatusResponse {
    #[prost(message, required, tag = "1")]
    header: ResponseHeader,
    #[prost(uint64, tag = "4")]
    leader: u64,
}

#[derive(Message)]
struct ResponseHeader {
    #[prost(uint64, tag = "2")]
    member_id: u64,
    #[prost(uint64, tag = "3")]
    revision: u64,
}

fn format_version(revision: u64) -> String {
    format!("{revision:016x}")
}

fn create_channel(address: SocketAddr) -> Channel {
    Channel::from_shared(format!("http://{address}"))
        .expect("a socket address is a valid authority")
        .initial_stream_window_size(MAX_REPLY_BYTES)
        .initial_connection_window_size(MAX_REPLY_BYTES)
        .connect_lazy()
}

async fn call_method<Response: Message + Default + 'static>(
    channel: &Channel,
    path: &'static str,
    request: impl Message + 'static,
) -> Result<Response, String> {
    let mut grpc = Grpc::new(channel.clone()).max_decoding_message_size(MAX_REPLY_BYTES as usize);
    complete_request(async {
        grpc.ready().await?;
        let (path, codec) = (PathAndQuery::from_static(path), tonic_prost::ProstCodec::new());
        anyhow::Ok(grpc.unary(tonic::Request::new(request), path, codec).await?.into_inner())
    })
    .await
}

/// A client that reads through one etcd member, and writes through the leader.
#[derive(Clone)]
pub struct EtcdClient {
    channel: Channel,
    leader_channel: Channel,
    address: SocketAddr,
}

impl EtcdClient {
    async fn send_write(&self, path: &'static str, request: impl Message + 'static) -> WriteReply {
        let WriteResponse { header } = call_method(&self.leader_channel, path, request).await?;
        Ok(Acknowledgement { version: format_version(header.revision), durable_fragments: None })
    }
}

impl Driver for EtcdClient {
    /// The default of etcd's `--max-txn-ops`.
    const BATCH_WRITE_LIMIT: usize = 128;

    fn get_endpoint(&self) -> SocketAddr {
        self.address
    }

    async fn put_value(&self, key: String, value: Bytes) -> WriteReply {
        self.send_write("/etcdserverpb.KV/Put", PutRequest { key, value }).await
    }

    async fn put_batch(&self, writes: Vec<(String, Bytes)>) -> Result<Vec<WriteReply>, String> {
        let write_count = writes.len();
        let build_put = |(key, value)| RequestOp { request_put: Some(PutRequest { key, value }) };
        let request = TxnRequest { success: writes.into_iter().map(build_put).collect() };
        Ok(vec![Ok(self.send_write("/etcdserverpb.KV/Txn", request).await?); write_count])
    }

    async fn get_record(&self, key: String) -> GetReply {
        // An empty `range_end` selects one key.
        let request = ScanRequest { start: key, end: String::new(), limit: None, reverse: false };
        let ScanReply { mut records, summary } = self.scan_range(&request).await;
        summary.map(|_| records.pop())
    }

    async fn scan_range(&self, request: &ScanRequest) -> ScanReply {
        let range_request = RangeRequest {
            key: request.start.clone(),
            range_end: request.end.clone(),
            limit: request.limit.unwrap_or(0),
            sort_order: if request.reverse { SORT_ORDER_DESCEND } else { 0 },
        };
        let RangeResponse { kvs, more } =
            match call_method(&self.channel, "/etcdserverpb.KV/Range", range_request).await {
                Ok(response) => response,
                Err(message) => return ScanReply { records: Vec::new(), summary: Err(message) },
            };
        let successor_suffix = if request.reverse { "" } else { "\0" };
        let next_key = kvs.last().filter(|_| more).map(|last| last.key.clone() + successor_suffix);
        let summary =
            ScanSummary { complete: true, count: kvs.len() as u64, next_key, ..Default::default() };
        let build_record = |KeyValue { key, mod_revision, value }| ScanRecord {
            key,
            version: format_version(mod_revision),
            size: value.len() as u32,
            value,
        };
        ScanReply { records: kvs.into_iter().map(build_record).collect(), summary: Ok(summary) }
    }
}

/// Five etcd members on loopback with default settings, except for the quota. Dropping it kills
/// them and deletes their data.
pub struct EtcdCluster {
    addresses: Vec<SocketAddr>,
    leader_index: usize,
    members: Vec<Child>,
    _directory: TempDir,
}

impl EtcdCluster {
    /// Starts `binary` five times, with data under `data_root`, and waits for a quorum.
    pub async fn start(binary: &Path, data_root: &Path) -> Result<EtcdCluster> {
        let directory = TempDir::with_prefix_in("dorado-bench-etcd-", data_root)?;
        let addresses = find_free_addresses(2 * MEMBER_COUNT)?;
        let (client_addresses, peer_addresses) = addresses.split_at(MEMBER_COUNT);
        let initial_cluster: Vec<String> =
            (0..MEMBER_COUNT).map(|i| format!("member-{i}=http://{}", peer_addresses[i])).collect();
        let start_member = |index: usize| {
            Command::new(binary)
                .arg(format!("--data-dir={}/member-{index}", directory.path().display()))
                .arg(format!("--name=member-{index}"))
                .arg(format!("--initial-cluster={}", initial_cluster.join(",")))
                .arg(format!("--listen-client-urls=http://{}", client_addresses[index]))
                .arg(format!("--advertise-client-urls=http://{}", client_addresses[index]))
                .arg(format!("--listen-peer-urls=http://{}", peer_addresses[index]))
                .arg(format!("--initial-advertise-peer-urls=http://{}", peer_addresses[index]))
                .arg(format!("--quota-backend-bytes={QUOTA_BYTES}"))
                .stdout(Stdio::null())
                .stderr(Stdio::null())
                .kill_on_drop(true)
                .spawn()
                .with_context(|| format!("cannot run {}", binary.display()))
        };
        let members = (0..MEMBER_COUNT).map(start_member).collect::<Result<_>>()?;
        let addresses = client_addresses.to_vec();
        let mut cluster =
            EtcdCluster { addresses, leader_index: 0, members, _directory: directory };
        let probe = ScanRequest { start: "a".into(), end: "b".into(), limit: None, reverse: false };
        for (index, client) in cluster.get_client_factory()().iter().enumerate() {
            let read_status = || async {
                client.scan_range(&probe).await.summary?;
                call_method(&client.channel, "/etcdserverpb.Maintenance/Status", StatusRequest {})
                    .await
            };
            let StatusResponse { header, leader } =
                (retry_until_timeout(START_TIMEOUT, read_status).await).map_err(|error| {
                    anyhow::anyhow!("etcd at {} is not ready: {error}", client.address)
                })?;
            if header.member_id == leader {
                cluster.leader_index = index;
            }
        }
        Ok(cluster)
    }

    /// Returns a function that creates a client of each member, with new connections.
    pub fn get_client_factory(&self) -> impl Fn() -> Vec<EtcdClient> + use<> {
        let (addresses, leader_index) = (self.addresses.clone(), self.leader_index);
        move || {
            let leader_channel = create_channel(addresses[leader_index]);
            let create_client = |&address| EtcdClient {
                channel: create_channel(address),
                leader_channel: leader_channel.clone(),
                address,
            };
            addresses.iter().map(create_client).collect()
        }
    }

    /// Returns the process id of each member.
    pub fn list_pids(&self) -> Vec<u32> {
        self.members.iter().filter_map(Child::id).collect()
    }
}
