//! Sends one request, and reads its response.
//!
//! A request that may have reached the peer is never sent again, so one call is at most one write.
//!
//! The peer ends every request that makes no progress, and only the peer can see that progress: a
//! large put over a slow uplink is silent for a long time. So the client has no deadline of its
//! own. While a response is overdue it probes the peer, and fails only if a probe gets no answer.

use std::{
    fmt::{Display, Write},
    net::SocketAddr,
    time::Duration,
};

use bytes::{Bytes, BytesMut};
use http_body_util::{BodyExt, Full};
use hyper::{
    Method, Request, Response,
    body::{Body, Incoming},
    header::{AUTHORIZATION, CONTENT_TYPE},
    http::request::Builder,
};
use hyper_rustls::HttpsConnector;
use hyper_util::{
    client::legacy::{self, connect::HttpConnector},
    rt::TokioExecutor,
};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, PercentEncode, utf8_percent_encode};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    ApiUrl, Client, ClientError, ErrorBody, ErrorDetail, IDLE_TIMEOUT,
    backlog::{BACKLOG_RETRY_DELAY, BACKLOG_TIMEOUT, BACKLOGGED_CODE},
    error::format_root_cause,
    url::FixedResolver,
};

/// The code of an error that has no body of Dorado's, as from a proxy.
pub(crate) const FOREIGN_ERROR_CODE: &str = "http_error";
/// Maximum duration of the TCP handshake.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Maximum duration of a probe, which the peer answers from memory.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the peer's kernel may acknowledge nothing.
const HALF_OPEN_TIMEOUT: Duration = Duration::from_secs(20);
/// Idle connections that one client keeps.
const MAX_IDLE_CONNECTION_COUNT: usize = 1024;
/// Maximum memory that a `Content-Length` reserves before the body arrives.
const MAX_RESERVED_BYTES: u64 = 16 << 20;
/// The ASCII characters that are percent-encoded in paths and queries.
const ENCODED_CHARACTERS: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b':').remove(b'/');

pub(crate) type Pool = legacy::Client<HttpsConnector<HttpConnector<FixedResolver>>, Full<Bytes>>;

pub(crate) fn create_pool(url: &ApiUrl, address: SocketAddr) -> Pool {
    let mut connector = HttpConnector::new_with_resolver(FixedResolver(address));
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    // A probe uses another connection, so it does not notice that this one is half-open.
    connector.set_keepalive(Some(HALF_OPEN_TIMEOUT / 4));
    connector.set_keepalive_interval(Some(HALF_OPEN_TIMEOUT / 4));
    connector.set_tcp_user_timeout(Some(HALF_OPEN_TIMEOUT));
    legacy::Client::builder(TokioExecutor::new())
        .pool_max_idle_per_host(MAX_IDLE_CONNECTION_COUNT)
        // A write that races with the peer's close would have an unknown outcome.
        .pool_idle_timeout(IDLE_TIMEOUT / 2)
        .build(HttpsConnector::from((connector, url.get_tls_config())))
}

impl Client {
    pub(crate) fn build_status_request(&self) -> Builder {
        self.build_request(Method::GET, "/v1/status", &[])
    }

    pub(crate) fn build_key_request(&self, method: Method, resource: &str, key: &str) -> Builder {
        self.build_request(method, format_args!("/v1/{resource}/{}", encode_text(key)), &[])
    }

    pub(crate) fn build_request(
        &self,
        method: Method,
        path: impl Display,
        query_parameters: &[(&str, String)],
    ) -> Builder {
        let mut uri = format!("{}{path}?timeout_ms={}", self.url, self.timeout.as_millis());
        for (name, value) in query_parameters {
            write!(uri, "&{name}={}", encode_text(value)).expect("writing to a String succeeds");
        }
        Request::builder().method(method).uri(uri).header(AUTHORIZATION, &*self.authorization)
    }

    pub(crate) async fn fetch_json<T: DeserializeOwned>(
        &self,
        request: Builder,
        body: Bytes,
    ) -> Result<T, ClientError> {
        self.parse_json(&self.read_body(self.send_request(request, body).await?).await?)
    }

    pub(crate) async fn post_json<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        let request =
            self.build_request(Method::POST, path, &[]).header(CONTENT_TYPE, "application/json");
        let body = serde_json::to_vec(body).expect("a struct of strings serializes");
        self.fetch_json(request, body.into()).await
    }

    /// Returns a response with a 2xx status, as soon as its headers have arrived.
    pub(crate) async fn send_request(
        &self,
        request: Builder,
        body: Bytes,
    ) -> Result<Response<Incoming>, ClientError> {
        let (request, start_time) = (attach_body(request, body)?, std::time::Instant::now());
        if request.method() != Method::PUT {
            return self.send_request_once(request).await;
        }
        loop {
            match self.send_request_once(request.clone()).await {
                Err(ClientError::Api { code, .. })
                    if code == BACKLOGGED_CODE && start_time.elapsed() < BACKLOG_TIMEOUT => {}
                result => return result,
            }
            tokio::time::sleep(BACKLOG_RETRY_DELAY).await;
        }
    }

    async fn send_request_once(
        &self,
        request: Request<Full<Bytes>>,
    ) -> Result<Response<Incoming>, ClientError> {
        let response = self.wait_while_responsive(self.exchange_headers(request)).await?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        // The HTTP parser answers a malformed request itself, without a JSON body.
        let ErrorDetail { code, message, .. } =
            match serde_json::from_slice(&self.read_body(response).await?) {
                Ok(ErrorBody { error }) => error,
                Err(_) => ErrorDetail {
                    code: FOREIGN_ERROR_CODE.into(),
                    message: status.to_string(),
                    current_version: None,
                    retry_after_s: None,
                },
            };
        Err(ClientError::Api { status: status.as_u16(), code, message })
    }

    async fn exchange_headers(
        &self,
        request: Request<Full<Bytes>>,
    ) -> Result<Response<Incoming>, ClientError> {
        self.pool.request(request).await.map_err(|error| {
            let cause = format_root_cause(&error);
            if error.is_connect() {
                ClientError::NotConnected { address: self.address, cause }
            } else {
                self.create_response_error(cause)
            }
        })
    }

    pub(crate) async fn read_body(
        &self,
        response: Response<Incoming>,
    ) -> Result<Bytes, ClientError> {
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
                let probe = async {
                    self.exchange_headers(attach_body(self.build_status_request(), Bytes::new())?)
                        .await
                };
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

fn attach_body(request: Builder, body: Bytes) -> Result<Request<Full<Bytes>>, ClientError> {
    request.body(Full::new(body)).map_err(|error| ClientError::InvalidRequest(error.to_string()))
}

fn encode_text(text: &str) -> PercentEncode<'_> {
    utf8_percent_encode(text, ENCODED_CHARACTERS)
}
