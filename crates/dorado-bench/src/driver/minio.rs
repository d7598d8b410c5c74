//! The driver of MinIO's S3 API, and a local MinIO server with 10 data and 4 parity drives.
//!
//! Requests are presigned, so MinIO hashes no payload for the signature. S3 has no range read with
//! values: a scan lists the keys, and gets them in parallel. A version is the object's ETag.

use std::{net::SocketAddr, path::Path, process::Stdio, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use dorado_client::ScanRecord;
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use http_body_util::{BodyExt, Full};
use hyper::{Method, Request, Response, StatusCode, header::ETAG};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle, actions::ListObjectsV2};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use super::{
    Acknowledgement, Driver, GetReply, ScanReply, ScanRequest, WriteReply, complete_request,
    find_free_addresses,
};
use crate::clock::retry_until_timeout;

const START_TIMEOUT: Duration = Duration::from_secs(60);
const SIGNATURE_LIFETIME: Duration = Duration::from_secs(600);
/// Gets that one scan has in flight.
const SCAN_CONCURRENCY: usize = 32;

/// A client of one bucket.
#[derive(Clone)]
pub struct MinioClient {
    pool: Client<HttpConnector, Full<Bytes>>,
    address: SocketAddr,
    bucket: Arc<Bucket>,
    credentials: Arc<Credentials>,
}

fn read_etag(response: &Response<Bytes>) -> Result<String, String> {
    let etag = response.headers().get(ETAG).and_then(|etag| etag.to_str().ok());
    Ok(etag.ok_or_else(|| format!("{} without an ETag", response.status()))?.to_owned())
}

impl MinioClient {
    fn new(address: SocketAddr, credentials: Arc<Credentials>) -> MinioClient {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let endpoint = format!("http://{address}").parse().expect("an address is a host");
        let bucket = Bucket::new(endpoint, UrlStyle::Path, "readings", "us-east-1");
        let bucket = Arc::new(bucket.expect("the endpoint has a scheme and a host"));
        MinioClient {
            pool: Client::builder(TokioExecutor::new()).build(connector),
            address,
            bucket,
            credentials,
        }
    }

    /// Returns a response whose status is 2xx or 404.
    async fn send_request(
        &self,
        method: Method,
        url: &str,
        body: Bytes,
    ) -> Result<Response<Bytes>, String> {
        complete_request(async {
            let request = Request::builder().method(method).uri(url).body(Full::new(body))?;
            let (head, body) = self.pool.request(request).await?.into_parts();
            let (status, body) = (head.status, body.collect().await?.to_bytes());
            let is_expected = status.is_success() || status == StatusCode::NOT_FOUND;
            ensure!(is_expected, "{status}: {}", String::from_utf8_lossy(&body));
            Ok(Response::from_parts(head, body))
        })
        .await
    }

    /// Lists the keys of `request`, whose bounds lie within one station.
    async fn list_keys(&self, request: &ScanRequest) -> Result<Vec<String>, String> {
        let prefix = request.start.split_inclusive('/').next().unwrap_or_default();
        let mut action = self.bucket.list_objects_v2(Some(&self.credentials));
        action.with_prefix(prefix);
        // The bound is exclusive, so this one is shorter than the first key.
        let mut start_after = request.start.clone();
        start_after.pop();
        if start_after.len() > prefix.len() {
            action.with_start_after(start_after);
        }
        let mut keys = Vec::new();
        loop {
            let url = action.sign(SIGNATURE_LIFETIME);
            let response = self.send_request(Method::GET, url.as_str(), Bytes::new()).await?;
            let page = ListObjectsV2::parse_response(&String::from_utf8_lossy(response.body()))
                .map_err(|error| format!("malformed listing: {error}"))?;
            keys.extend(page.contents.into_iter().map(|object| object.key));
            match page.next_continuation_token {
                Some(token) => action.with_continuation_token(token),
                None => break,
            }
        }
        keys.retain(|key| (&request.start..&request.end).contains(&key));
        Ok(keys)
    }

    async fn read_records(&self, request: &ScanRequest) -> Result<Vec<ScanRecord>, String> {
        if request.reverse || request.limit.is_some() {
            return Err("the S3 driver supports neither reverse nor limit".into());
        }
        let gets = stream::iter(self.list_keys(request).await?).map(|key| self.get_record(key));
        let records: Vec<_> = gets.buffered(SCAN_CONCURRENCY).try_collect().await?;
        Ok(records.into_iter().flatten().collect())
    }
}

impl Driver for MinioClient {
    /// S3 has no batch, so these are parallel puts.
    const BATCH_WRITE_LIMIT: usize = 8;

    fn get_endpoint(&self) -> SocketAddr {
        self.address
    }

    async fn put_value(&self, key: String, value: Bytes) -> WriteReply {
        let url = self.bucket.put_object(Some(&self.credentials), &key).sign(SIGNATURE_LIFETIME);
        let response = self.send_request(Method::PUT, url.as_str(), value).await?;
        Ok(Acknowledgement { version: read_etag(&response)?, durable_fragments: None })
    }

    async fn put_batch(&self, writes: Vec<(String, Bytes)>) -> Result<Vec<WriteReply>, String> {
        Ok(join_all(writes.into_iter().map(|(key, value)| self.put_value(key, value))).await)
    }

    async fn get_record(&self, key: String) -> GetReply {
        let url = self.bucket.get_object(Some(&self.credentials), &key).sign(SIGNATURE_LIFETIME);
        let response = self.send_request(Method::GET, url.as_str(), Bytes::new()).await?;
        if response.status() == StatusCode::NOT_FOUND {
            return Ok(None);
        }
        let (version, value) = (read_etag(&response)?, response.into_body());
        Ok(Some(ScanRecord { key, version, size: value.len() as u32, value }))
    }

    async fn scan_range(&self, request: &ScanRequest) -> ScanReply {
        ScanReply::from_records(self.read_records(request).await)
    }
}

/// One MinIO process on loopback, with 14 directories as its drives. Dropping it kills the process
/// and deletes its data.
pub struct MinioServer {
    address: SocketAddr,
    credentials: Arc<Credentials>,
    process: Child,
    _directory: TempDir,
}

impl MinioServer {
    /// Starts `binary` with data under `data_root`, and creates a bucket.
    pub async fn start(binary: &Path, data_root: &Path) -> Result<MinioServer> {
        let directory = TempDir::with_prefix_in("dorado-bench-minio-", data_root)?;
        let address = find_free_addresses(1)?[0];
        let (user, password) = ("dorado-bench", format!("{:032x}", rand::random::<u128>()));
        let process = Command::new(binary)
            .args(["server", "--quiet", &format!("--address={address}")])
            .arg(directory.path().join("drive-{1...14}"))
            .env("HOME", directory.path())
            .envs([("MINIO_ROOT_USER", user), ("MINIO_ROOT_PASSWORD", &password)])
            .env("MINIO_STORAGE_CLASS_STANDARD", "EC:4")
            .envs(
                ["MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"]
                    .map(|name| (name, "off")),
            )
            // MinIO's setting for drives that are directories of the root file system.
            .env("MINIO_CI_CD", "on")
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot run {}", binary.display()))?;
        let credentials = Arc::new(Credentials::new(user, password));
        let server = MinioServer { address, credentials, process, _directory: directory };
        let client = MinioClient::new(address, server.credentials.clone());
        let url = client.bucket.create_bucket(&server.credentials).sign(SIGNATURE_LIFETIME);
        retry_until_timeout(START_TIMEOUT, || {
            client.send_request(Method::PUT, url.as_str(), Bytes::new())
        })
        .await
        .map_err(|error| anyhow!("MinIO at {address} is not ready: {error}"))?;
        Ok(server)
    }

    /// Returns a function that creates the one client, with new connections.
    pub fn get_client_factory(&self) -> impl Fn() -> Vec<MinioClient> + use<> {
        let (address, credentials) = (self.address, self.credentials.clone());
        move || vec![MinioClient::new(address, credentials.clone())]
    }

    /// Returns the id of the process.
    pub fn list_pids(&self) -> Vec<u32> {
        self.process.id().into_iter().collect()
    }
}
