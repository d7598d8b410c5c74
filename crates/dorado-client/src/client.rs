//! The requests of the API.
//!
//! A request that may have reached the peer is never sent again, so one call is at most one write.
//!
//! The peer ends every request that makes no progress, and only the peer can see that progress: a
//! large put over a slow uplink is silent for a long time. So the client has no deadline of its
//! own. While a response is overdue it probes the peer, and fails only if a probe gets no answer.

use std::{
    fmt::{self, Display, Write},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use bytes::{Bytes, BytesMut};
use http_body_util::{BodyExt, Full};
use hyper::{
    Method, Request, Response,
    body::{Body, Incoming},
    header::{ACCEPT, AUTHORIZATION, CONTENT_TYPE},
    http::request::Builder,
};
use hyper_util::{
    client::legacy::{self, connect::HttpConnector},
    rt::TokioExecutor,
};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, PercentEncode, utf8_percent_encode};
use serde::de::DeserializeOwned;

use crate::{codec::StreamFormat, error::format_root_cause, *};

/// Maximum duration of the TCP handshake.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Maximum duration of a probe, which the peer answers from memory.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Idle connections that one client keeps.
const MAX_IDLE_CONNECTION_COUNT: usize = 1024;
/// Maximum memory that a `Content-Length` reserves before the body arrives.
const MAX_RESERVED_BYTES: u64 = 16 << 20;
/// The ASCII characters that are percent-encoded in paths and queries.
const ENCODED_CHARACTERS: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b':').remove(b'/');

/// A client of one peer. It connects on demand, with one connection for each concurrent request,
/// and keeps connections open. Clones share them. It never uses a proxy.
#[derive(Clone)]
pub struct Client {
    pool: legacy::Client<HttpConnector, Full<Bytes>>,
    address: SocketAddr,
    authorization: Arc<str>,
    timeout: Duration,
}

fn create_pool() -> legacy::Client<HttpConnector, Full<Bytes>> {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    legacy::Client::builder(TokioExecutor::new())
        .pool_max_idle_per_host(MAX_IDLE_CONNECTION_COUNT)
        // A write that races with the peer's close would have an unknown outcome.
        .pool_idle_timeout(IDLE_TIMEOUT / 2)
        .build(connector)
}

impl Client {
    /// Returns a client of the API at `api_address`. It makes no connection yet.
    pub fn new(api_address: SocketAddr, api_token: impl AsRef<str>) -> Client {
        let authorization = format!("Bearer {}", api_token.as_ref()).into();
        Client {
            pool: create_pool(),
            address: api_address,
            authorization,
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
        Client { pool: create_pool(), ..self.clone() }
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
        let request = self
            .build_request(Method::POST, "/v1/batch", &[])
            .header(CONTENT_TYPE, StreamFormat::Frames.get_media_type());
        let BatchResponse { results } = self.fetch_json(request, body.into()).await?;
        if results.len() != writes.len() {
            let cause = format!("{} results for {} writes", results.len(), writes.len());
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

    /// Returns the page of stations from `start`: the empty string, or a page's `next_key`.
    pub async fn list_stations(&self, start: &str) -> Result<StationPage, ClientError> {
        let request = self.build_request(Method::GET, "/v1/stations", &[("start", start.into())]);
        self.fetch_json(request, Bytes::new()).await
    }

    /// Returns the range that owns `key`, and its holders.
    pub async fn locate(&self, key: &str) -> Result<Location, ClientError> {
        self.fetch_json(self.build_key_request(Method::GET, "locate", key), Bytes::new()).await
    }

    /// Returns the state of the peer.
    pub async fn get_status(&self) -> Result<Status, ClientError> {
        self.fetch_json(self.build_status_request(), Bytes::new()).await
    }

    /// Makes the peer call a few others, and returns the results with the state of its store.
    pub async fn get_diagnosis(&self) -> Result<crate::Diagnosis, ClientError> {
        self.fetch_json(self.build_request(Method::GET, "/v1/admin/diagnosis", &[]), Bytes::new())
            .await
    }

    /// Returns the peer's metrics in the Prometheus text format.
    pub async fn get_metrics(&self) -> Result<String, ClientError> {
        let request = self.build_request(Method::GET, "/metrics", &[]);
        let body = self.read_body(self.send_request(request, Bytes::new()).await?).await?;
        String::from_utf8(body.into()).map_err(|error| self.create_response_error(error))
    }

    /// Returns the encoded first descriptor of a new network, for the root key to sign. The status
    /// is 503 while the peer knows fewer than 14 peers, and 409 if the network is initialized.
    pub async fn propose_first_descriptor(&self) -> Result<Vec<u8>, ClientError> {
        let request = self.build_request(Method::POST, "/v1/admin/first-descriptor", &[]);
        let ProposedDescriptor { descriptor } = self.fetch_json(request, Bytes::new()).await?;
        Ok(descriptor)
    }

    /// Returns the declaration that the range of `key` is lost, with at least `minimum_generation`,
    /// for the root key to sign. The status is 409 while the range can recover by itself.
    pub async fn propose_loss_declaration(
        &self,
        key: &str,
        minimum_generation: u16,
    ) -> Result<ProposedLossDeclaration, ClientError> {
        let query = [("key", key.into()), ("minimum_generation", minimum_generation.to_string())];
        let request = self.build_request(Method::POST, "/v1/admin/loss-declaration", &query);
        self.fetch_json(request, Bytes::new()).await
    }

    /// Deletes `key` if too few of its fragments are found. The status is 409 if it is readable or
    /// absent.
    pub async fn clear_unavailable_key(&self, key: &str) -> Result<WriteReceipt, ClientError> {
        let request = self.build_request(Method::POST, "/v1/admin/clear", &[("key", key.into())]);
        self.fetch_json(request, Bytes::new()).await
    }

    /// Delivers a descriptor with the root key's signature to its holders. Idempotent.
    pub async fn install_signed_descriptor(
        &self,
        descriptor: &[u8],
        signature: &[u8],
    ) -> Result<(), ClientError> {
        let body = SignedDescriptor { descriptor: descriptor.into(), signature: signature.into() };
        let body = serde_json::to_vec(&body).expect("a struct of strings serializes");
        let request = self
            .build_request(Method::POST, "/v1/admin/descriptor", &[])
            .header(CONTENT_TYPE, "application/json");
        self.read_body(self.send_request(request, body.into()).await?).await.map(drop)
    }

    /// Returns the peer-to-peer addresses of the peer and of a few other live ones.
    pub async fn list_join_addresses(&self) -> Result<Vec<SocketAddr>, ClientError> {
        let request = self.build_request(Method::GET, "/v1/admin/join-addresses", &[]);
        let JoinAddresses { addresses } = self.fetch_json(request, Bytes::new()).await?;
        Ok(addresses)
    }

    /// Delivers an encoded revocation, and returns how many other peers confirmed it. Idempotent.
    pub async fn install_revocation(&self, revocation: &[u8]) -> Result<usize, ClientError> {
        let body = serde_json::to_vec(&SignedRevocation { revocation: revocation.into() });
        let body = body.expect("a struct of strings serializes");
        let request = self
            .build_request(Method::POST, "/v1/admin/revocation", &[])
            .header(CONTENT_TYPE, "application/json");
        let receipt: RevocationReceipt = self.fetch_json(request, body.into()).await?;
        Ok(receipt.confirmed_peer_count)
    }

    /// Starts handing off everything that the peer holds, and returns its status. Idempotent. The
    /// handoff is complete when [`Status::region_count`] is 0.
    pub async fn start_leave(&self) -> Result<Status, ClientError> {
        self.fetch_json(self.build_request(Method::PUT, "/v1/admin/leave", &[]), Bytes::new()).await
    }

    /// Makes the peer keep its remaining slots and accept new ones. Idempotent.
    pub async fn cancel_leave(&self) -> Result<Status, ClientError> {
        let request = self.build_request(Method::DELETE, "/v1/admin/leave", &[]);
        self.fetch_json(request, Bytes::new()).await
    }

    /// Makes the peer announce its departure and exit. The HTTP status is 409 unless it is leaving
    /// and its handoff is complete.
    pub async fn finish_leave(&self) -> Result<Status, ClientError> {
        let request = self.build_request(Method::POST, "/v1/admin/leave/finish", &[]);
        self.fetch_json(request, Bytes::new()).await
    }

    fn build_status_request(&self) -> Builder {
        self.build_request(Method::GET, "/v1/status", &[])
    }

    fn build_key_request(&self, method: Method, resource: &str, key: &str) -> Builder {
        self.build_request(method, format_args!("/v1/{resource}/{}", encode_text(key)), &[])
    }

    fn build_request(
        &self,
        method: Method,
        path: impl Display,
        query_parameters: &[(&str, String)],
    ) -> Builder {
        let mut uri =
            format!("http://{}{path}?timeout_ms={}", self.address, self.timeout.as_millis());
        for (name, value) in query_parameters {
            write!(uri, "&{name}={}", encode_text(value)).expect("writing to a String succeeds");
        }
        Request::builder().method(method).uri(uri).header(AUTHORIZATION, &*self.authorization)
    }

    async fn fetch_json<T: DeserializeOwned>(
        &self,
        request: Builder,
        body: Bytes,
    ) -> Result<T, ClientError> {
        self.parse_json(&self.read_body(self.send_request(request, body).await?).await?)
    }

    /// Returns a response with a 2xx status, as soon as its headers have arrived.
    async fn send_request(
        &self,
        request: Builder,
        body: Bytes,
    ) -> Result<Response<Incoming>, ClientError> {
        let response = self.wait_while_responsive(self.exchange_headers(request, body)).await?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        // The HTTP parser answers a malformed request itself, without a JSON body.
        let ErrorDetail { code, message } =
            match serde_json::from_slice(&self.read_body(response).await?) {
                Ok(ErrorBody { error }) => error,
                Err(_) => ErrorDetail { code: "http_error".into(), message: status.to_string() },
            };
        Err(ClientError::Api { status: status.as_u16(), code, message })
    }

    async fn exchange_headers(
        &self,
        request: Builder,
        body: Bytes,
    ) -> Result<Response<Incoming>, ClientError> {
        let request = (request.body(Full::new(body)))
            .map_err(|error| ClientError::InvalidRequest(error.to_string()))?;
        self.pool.request(request).await.map_err(|error| {
            let cause = format_root_cause(&error);
            if error.is_connect() {
                ClientError::NotConnected { address: self.address, cause }
            } else {
                self.create_response_error(cause)
            }
        })
    }

    async fn read_body(&self, response: Response<Incoming>) -> Result<Bytes, ClientError> {
        let mut body = response.into_body();
        let mut buffer =
            BytesMut::with_capacity(body.size_hint().lower().min(MAX_RESERVED_BYTES) as usize);
        while let Some(chunk) = self.read_chunk(&mut body).await? {
            buffer.extend_from_slice(&chunk);
        }
        Ok(buffer.freeze())
    }

    /// Returns the next part of a response's body, or `None` at its end.
    pub(crate) async fn read_chunk(
        &self,
        body: &mut Incoming,
    ) -> Result<Option<Bytes>, ClientError> {
        self.wait_while_responsive(async {
            let frame = (body.frame().await.transpose())
                .map_err(|error| self.create_response_error(format_root_cause(&error)))?;
            Ok(frame.and_then(|frame| frame.into_data().ok()))
        })
        .await
    }

    /// Returns the result of `operation`, unless the peer stops answering probes first.
    async fn wait_while_responsive<T>(
        &self,
        operation: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        let wait_until_unresponsive = async {
            loop {
                tokio::time::sleep(self.timeout).await;
                let probe = self.exchange_headers(self.build_status_request(), Bytes::new());
                // Probes are rare, so the box keeps their state out of every request's future.
                if !matches!(Box::pin(tokio::time::timeout(PROBE_TIMEOUT, probe)).await, Ok(Ok(_)))
                {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            result = operation => result,
            () = wait_until_unresponsive => Err(self.create_response_error(format_args!(
                "no data for {} ms, and no answer to a status request",
                self.timeout.as_millis(),
            ))),
        }
    }

    pub(crate) fn parse_json<T: DeserializeOwned>(&self, json: &[u8]) -> Result<T, ClientError> {
        serde_json::from_slice(json)
            .map_err(|error| self.create_response_error(format_args!("malformed JSON: {error}")))
    }

    pub(crate) fn create_response_error(&self, cause: impl Display) -> ClientError {
        ClientError::UnknownOutcome { address: self.address, cause: cause.to_string() }
    }
}

/// Omits the token.
impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Client").field("address", &self.address).finish_non_exhaustive()
    }
}

fn encode_text(text: &str) -> PercentEncode<'_> {
    utf8_percent_encode(text, ENCODED_CHARACTERS)
}
