//! The HTTP layer's paths, queries and bodies, against a peer that has no range.
//!
//! An input is a line with the method and the URI, a line with the media type, and the body. Every
//! request must get a complete response, and every error a code and a message.

use std::{pin::pin, time::Duration};

use bytes::Bytes;
use dorado_client::{BatchResponse, BatchWrite, ErrorBody, codec::StreamFormat};
use dorado_core::Key;
use futures::future::{Either, select};
use http_body_util::{BodyExt, Full};
use hyper::{Method, Request, StatusCode, header};
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};

use crate::{
    Target,
    loopback::run_exchange,
    simulation::{Simulation, build_silent_responder},
};

pub const TARGET: Target = Target { name: "api_request", check_input, build_seeds };

const API_TOKEN: &str = "token";
/// Longer heads are refused by hyper, before they reach Dorado's code.
const MAX_LINE_BYTES: usize = 8192;

fn parse_request(input: &[u8]) -> Option<Request<Full<Bytes>>> {
    let mut lines = input.splitn(3, |byte| *byte == b'\n');
    let (request_line, media_type, body) = (lines.next()?, lines.next()?, lines.next()?);
    let (method, uri) = str::from_utf8(request_line).ok()?.split_once(' ')?;
    if !uri.starts_with('/') || request_line.len().max(media_type.len()) > MAX_LINE_BYTES {
        return None;
    }
    let request = Request::builder()
        .method(method)
        .uri(uri)
        .header(header::AUTHORIZATION, format!("Bearer {API_TOKEN}"))
        .header(header::CONTENT_TYPE, media_type)
        .header(header::ACCEPT, media_type);
    request.body(Full::new(Bytes::copy_from_slice(body))).ok()
}

async fn send_request(listener: TcpListener, request: Request<Full<Bytes>>) -> (StatusCode, Bytes) {
    let simulation = Simulation::new();
    let peer = simulation.start_peer(0, build_silent_responder());
    let address = listener.local_addr().expect("the listener is bound");
    let limits = dorado_http::ServerLimits::default();
    tokio::spawn(dorado_http::serve_api(
        listener,
        peer.node.clone(),
        API_TOKEN.into(),
        limits,
        Default::default(),
    ));
    let exchange = pin!(async {
        let stream = TcpStream::connect(address).await.expect("the listener accepts");
        stream.set_zero_linger().expect("the socket is open");
        let (mut sender, connection) =
            hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        let response = sender.send_request(request).await?;
        hyper::Result::Ok((response.status(), response.collect().await?.to_bytes()))
    });
    // The peer's timeouts elapse on virtual time, so no input waits for them.
    let drive_peer = pin!(async {
        loop {
            tokio::task::yield_now().await;
            simulation.advance_time(Duration::from_secs(2));
        }
    });
    let (Either::Left((result, _)) | Either::Right((result, _))) =
        select(exchange, drive_peer).await;
    result.expect("the server sends a complete response")
}

/// Returns true unless the request was refused as invalid.
fn check_input(input: &[u8]) -> bool {
    let Some(request) = parse_request(input) else { return false };
    let (is_head, is_batch) =
        (request.method() == Method::HEAD, request.uri().path() == "/v1/batch");
    let (status, body) = run_exchange(async |listener| send_request(listener, request).await);
    assert!(!status.is_server_error() || status == StatusCode::SERVICE_UNAVAILABLE, "{status}");
    if !status.is_success() && !is_head {
        let ErrorBody { error } = serde_json::from_slice(&body).expect("an error has a JSON body");
        assert!(!error.code.is_empty() && !error.message.is_empty());
    } else if status.is_success() && is_batch {
        let BatchResponse { results } = serde_json::from_slice(&body).expect("results are JSON");
        for result in results {
            let dorado_client::BatchResult::Failed { key, .. } = result else {
                panic!("a peer without a range acknowledged {result:?}");
            };
            assert_eq!(Key::from(key).validate(), Ok(()));
        }
    }
    !status.is_client_error()
}

fn build_seeds() -> Vec<Vec<u8>> {
    let texts = [
        "GET /v1/kv/8812/2027-01-07T15%3A00%C3%A9?timeout_ms=10\n\n",
        "PUT /v1/kv/a+b\ntext/plain\nvalue",
        "DELETE /v1/kv/a\n\n",
        "GET /v1/locate/a\n\n",
        "GET /v1/scan?start=a&end=b+c&limit=3&reverse=true\n\n",
        "GET /v1/scan?prefix=%F4%8F%BF%BF&keys_only=1\napplication/x-dorado-frames\n",
        "GET /v1/status\n\n",
        "GET /metrics\n\n",
        "POST /v1/admin/first-descriptor\n\n",
        "POST /v1/admin/descriptor\n\n{\"descriptor\":\"AAAB\",\"signature\":\"AAAA\"}",
        "POST /v1/batch\n\n{\"key\":\"\\u00e9\",\"version\":\"1\",\"size\":2,\"value\":\"YWI=\"}\r\n\n",
    ];
    let batches = [StreamFormat::JsonLines, StreamFormat::Frames].map(|format| {
        let mut seed = format!("POST /v1/batch\n{}\n", format.get_media_type()).into_bytes();
        for value in [Some("value"), Some(""), None] {
            let write = BatchWrite { key: "a/\"é".into(), value: value.map(Bytes::from) };
            format.append_write(&mut seed, &write);
        }
        seed
    });
    texts.map(Vec::from).into_iter().chain(batches).collect()
}
