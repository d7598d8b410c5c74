//! The client, and the requests that every token may make.

use std::{
    fmt,
    net::SocketAddr,
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use bytes::Bytes;
use hyper::{
    Method,
    header::{ACCEPT, CONTENT_TYPE},
};

use crate::{
    codec::StreamFormat,
    exchange::{Pool, create_pool},
    *,
};

/// A client of one peer. It connects on demand, with one connection for each concurrent request,
/// and keeps connections open. Clones share them. It never uses a forward proxy.
#[derive(Clone)]
pub struct Client {
    pub(crate) pool: Pool,
    pub(crate) address: SocketAddr,
    pub(crate) url: Arc<ApiUrl>,
    /// Below the limit of a proxy, once that has refused a body.
    pub(crate) max_body_bytes: Arc<AtomicUsize>,
    pub(crate) authorization: Arc<str>,
    pub(crate) timeout: Duration,
    pub(crate) force: &'static str,
    pub(crate) is_backup: bool,
}

impl Client {
    /// Returns a client of the API at `api_address`. It makes no connection yet.
    pub fn new(api_address: SocketAddr, api_token: impl AsRef<str>) -> Client {
        Client::from_url(api_address.into(), api_address, api_token)
    }

    /// Returns a client of the API at `url`, whose host resolves to `address`.
    pub fn from_url(url: ApiUrl, address: SocketAddr, api_token: impl AsRef<str>) -> Client {
        Client {
            pool: create_pool(&url, address),
            address,
            url: url.into(),
            max_body_bytes: Arc::new(usize::MAX.into()),
            authorization: format!("Bearer {}", api_token.as_ref()).into(),
            force: "false",
            is_backup: false,
            timeout: DEFAULT_TIMEOUT,
        }
    }

    /// Sets `timeout_ms`: how long the peer tries without progress. It does not bound the duration
    /// of a call. A peer that has stopped answering is detected 3 s after this timeout.
    pub fn with_timeout(self, timeout: Duration) -> Client {
        Client { timeout, ..self }
    }

    /// Returns a client that shares no connection with this one, as for use on another runtime.
    pub fn with_new_pool(&self) -> Client {
        Client { pool: create_pool(&self.url, self.address), ..self.clone() }
    }

    /// Returns a client of the same API that sends `api_token`.
    pub fn with_token(&self, api_token: impl AsRef<str>) -> Client {
        Client { authorization: format!("Bearer {}", api_token.as_ref()).into(), ..self.clone() }
    }

    /// Returns the URL of the API.
    pub fn get_url(&self) -> &ApiUrl {
        &self.url
    }

    /// Returns the address of the API.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the bearer token.
    pub fn get_token(&self) -> &str {
        &self.authorization["Bearer ".len()..]
    }

    /// Writes `value` under `key`.
    pub async fn put(
        &self,
        key: &str,
        value: impl Into<Bytes>,
    ) -> Result<WriteReceipt, ClientError> {
        self.fetch_json(self.build_key_request(Method::PUT, "kv", key), value.into()).await
    }

    /// Reads `key`. Returns `None` only if it provably has no acknowledged value.
    pub async fn get(&self, key: &str) -> Result<Option<VersionedValue>, ClientError> {
        let request = self.build_key_request(Method::GET, "kv", key);
        let response = match self.send_request(request, Bytes::new()).await {
            Err(ClientError::Api { code, .. }) if code == KEY_NOT_FOUND_CODE => return Ok(None),
            result => result?,
        };
        let version = (response.headers().get(VERSION_HEADER))
            .and_then(|version| version.to_str().ok())
            .ok_or_else(|| self.create_response_error("response has no Dorado-Version header"))?
            .to_owned();
        Ok(Some(VersionedValue { version, value: self.read_body(response).await? }))
    }

    /// Deletes `key`, whether or not it has a value.
    pub async fn delete(&self, key: &str) -> Result<WriteReceipt, ClientError> {
        self.fetch_json(self.build_key_request(Method::DELETE, "kv", key), Bytes::new()).await
    }

    /// Sends `writes` in one request, and returns one result for each, in order. Not atomic.
    /// The limits are [`MAX_BATCH_WRITE_COUNT`] and [`MAX_BATCH_BYTES`].
    pub async fn write_batch(
        &self,
        writes: &[BatchWrite],
    ) -> Result<Vec<Result<WriteReceipt, ErrorDetail>>, ClientError> {
        let mut body = Vec::new();
        for write in writes {
            StreamFormat::Frames.append_write(&mut body, write);
        }
        self.send_batch(body, writes.len()).await
    }

    /// Sends `body`, which has the frames of `write_count` writes.
    pub(crate) async fn send_batch_part(
        &self,
        body: Bytes,
        write_count: usize,
    ) -> Result<Vec<Result<WriteReceipt, ErrorDetail>>, ClientError> {
        let query = self.is_backup.then(|| ("backup", true.to_string()));
        let request = self
            .build_request(Method::POST, "/v1/batch", query.as_slice())
            .header(CONTENT_TYPE, StreamFormat::Frames.get_media_type());
        let BatchResponse { results } = self.fetch_json(request, body).await?;
        if results.len() != write_count {
            let cause = format!("{} results for {write_count} writes", results.len());
            return Err(self.create_response_error(cause));
        }
        Ok(results.into_iter().map(BatchResult::into_receipt).collect())
    }

    /// Starts a scan.
    pub async fn scan(&self, parameters: &ScanParameters) -> Result<Scan, ClientError> {
        let request = self
            .build_request(Method::GET, "/v1/scan", &parameters.list_query_parameters())
            .header(ACCEPT, StreamFormat::Frames.get_media_type());
        let response = self.send_request(request, Bytes::new()).await?;
        Ok(Scan::new(self.clone(), response.into_body()))
    }

    /// Returns the range that owns `key`, and its holders.
    pub async fn locate(&self, key: &str) -> Result<Location, ClientError> {
        self.fetch_json(self.build_key_request(Method::GET, "locate", key), Bytes::new()).await
    }

    /// Returns the state of the peer.
    pub async fn get_status(&self) -> Result<Status, ClientError> {
        self.fetch_json(self.build_status_request(), Bytes::new()).await
    }

    /// Returns the peer's metrics in the Prometheus text format.
    pub async fn get_metrics(&self) -> Result<String, ClientError> {
        let request = self.build_request(Method::GET, "/metrics", &[]);
        let body = self.read_body(self.send_request(request, Bytes::new()).await?).await?;
        String::from_utf8(body.into()).map_err(|error| self.create_response_error(error))
    }
}

/// Omits the token.
impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Client").field("address", &self.address).finish_non_exhaustive()
    }
}
