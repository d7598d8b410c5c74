//! The HTTP layer's paths, queries and bodies, against a peer that has no range, and against a network.
//!
//! A request is a line with the method and the URI, a line with the media type and further headers between
//! tabs, and the body. An input of a session is several, each ended by [`DELIMITER`]. Every request must get
//! a complete response, and every error a code and a message.

use std::{pin::pin, time::Duration};

use bytes::Bytes;
use dorado_client::{BatchResponse, BatchWrite, ErrorBody, codec::StreamFormat};
use dorado_core::Key;
use dorado_node::Node;
use futures::future::{Either, select};
use http_body_util::{BodyExt, Full};
use hyper::{Method, Request, StatusCode, header, http::request};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;

use crate::{
    Target,
    loopback::run_exchange,
    peer::{DELIMITER, split_messages},
    simulation::{Simulation, build_silent_responder},
};

pub const TARGET: Target = Target { name: "api_request", check_input, build_seeds };
pub const SESSION_TARGET: Target =
    Target { name: "api_session", check_input: check_session, build_seeds: build_session_seeds };

const API_TOKEN: &str = "token";
/// Longer heads are refused by hyper, before they reach Dorado's code.
const MAX_LINE_BYTES: usize = 8192;
/// With one of these, the client may not send the request that the input describes.
const TRANSFER_HEADER_NAMES: [&str; 6] =
    ["content-length", "transfer-encoding", "connection", "upgrade", "expect", "te"];

const READINGS_REQUESTS: [&str; 3] = [
    "GET /v1/readings?station=a&since=2027-01-01&until=2027-02-01T00:00%2B01:00&aggregate=mean&aggregate=max&every=day&time_zone=Europe/Berlin&units=metric&field=temperature\n\n",
    "GET /v1/readings?latest=true&until=2030-01-01&format=parquet&allow_losses=true&start=a&end=b\n\tAccept-Encoding:br, gzip;q=0.5\n",
    "GET /v1/readings?near=52.5,13.3&radius=50km&last=3000d&keys_only=true\ntext/csv\n",
];
const REGISTRY_REQUEST: &str = "POST /v1/registry?station=a\n\n{\"latitude\":52.5,\"longitude\":13.4,\"elevation\":38,\"name\":\"Hill\"}";
const CONDITIONAL_BATCH: &str = "POST /v1/batch\n\n{\"key\":\"a\",\"value\":\"YQ==\",\"if_none_match\":\"*\"}\n{\"key\":\"b\",\"value\":\"\",\"if_match\":\"*\"}\n{\"key\":\"c\",\"value\":\"\",\"base\":\"00000000000000000000000000000000\"}";

fn parse_request(input: &[u8]) -> Option<Request<Full<Bytes>>> {
    let mut lines = input.splitn(3, |byte| *byte == b'\n');
    let (request_line, media_type, body) = (lines.next()?, lines.next()?, lines.next()?);
    let (method, uri) = str::from_utf8(request_line).ok()?.split_once(' ')?;
    if !uri.starts_with('/') || request_line.len().max(media_type.len()) > MAX_LINE_BYTES {
        return None;
    }
    let mut headers = media_type.split(|byte| *byte == b'\t');
    let mut request = start_request(method, uri, headers.next()?);
    for line in headers {
        let (name, value) = str::from_utf8(line).ok()?.split_once(':')?;
        if TRANSFER_HEADER_NAMES.iter().any(|other| other.eq_ignore_ascii_case(name)) {
            return None;
        }
        request = request.header(name, value);
    }
    request.body(Full::new(Bytes::copy_from_slice(body))).ok()
}

/// Returns an authorized request. `uri` must be percent-encoded.
pub fn create_request(
    method: &str,
    uri: &str,
    media_type: &str,
    body: Vec<u8>,
) -> Request<Full<Bytes>> {
    let request = start_request(method, uri, media_type.as_bytes());
    request.body(Full::new(body.into())).expect("the method and the URI are valid")
}

fn start_request(method: &str, uri: &str, media_type: &[u8]) -> request::Builder {
    Request::builder()
        .method(method)
        .uri(uri)
        .header(header::AUTHORIZATION, format!("Bearer {API_TOKEN}"))
        .header(header::CONTENT_TYPE, media_type)
        .header(header::ACCEPT, media_type)
}

/// Sends `requests` to `node` in turn. Virtual time advances by `time_step` whenever the client waits.
pub fn send_requests(
    simulation: &Simulation,
    node: &Node,
    requests: Vec<Request<Full<Bytes>>>,
    time_step: Duration,
) -> Vec<(StatusCode, Bytes)> {
    run_exchange(async |listener| {
        let address = listener.local_addr().expect("the listener is bound");
        let (limits, statistics) = Default::default();
        tokio::spawn(dorado_http::serve_api(
            listener,
            node.clone(),
            API_TOKEN.into(),
            limits,
            statistics,
        ));
        let exchange = pin!(async {
            let mut responses = Vec::new();
            for request in requests {
                let is_head = request.method() == Method::HEAD;
                let stream = TcpStream::connect(address).await.expect("the listener accepts");
                stream.set_zero_linger().expect("the socket is open");
                let (mut sender, connection) =
                    hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
                tokio::spawn(connection);
                let response = sender.send_request(request).await?;
                let (status, body) = (response.status(), response.collect().await?.to_bytes());
                check_status(status, (!is_head).then_some(&body));
                responses.push((status, body));
            }
            hyper::Result::Ok(responses)
        });
        // The peer's timeouts elapse on virtual time, so no input waits for them.
        let drive_peer = pin!(async {
            loop {
                tokio::task::yield_now().await;
                simulation.advance_time(time_step);
            }
        });
        let (Either::Left((result, _)) | Either::Right((result, _))) =
            select(exchange, drive_peer).await;
        result.expect("the server sends a complete response")
    })
}

fn check_status(status: StatusCode, body: Option<&Bytes>) {
    assert!(!status.is_server_error() || status == StatusCode::SERVICE_UNAVAILABLE, "{status}");
    if let Some(body) = body.filter(|_| status.is_client_error() || status.is_server_error()) {
        let ErrorBody { error } = serde_json::from_slice(body).expect("an error has a JSON body");
        assert!(!error.code.is_empty() && !error.message.is_empty());
    }
}

/// Returns true unless the request was refused as invalid.
fn check_input(input: &[u8]) -> bool {
    let Some(request) = parse_request(input) else { return false };
    let is_batch = request.method() == Method::POST && request.uri().path() == "/v1/batch";
    let simulation = Simulation::new();
    let peer = simulation.start_peer(0, build_silent_responder());
    let (status, body) =
        send_requests(&simulation, &peer.node, vec![request], Duration::from_secs(2)).remove(0);
    if status.is_success() && is_batch {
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

/// Returns true if every request has succeeded.
fn check_session(input: &[u8]) -> bool {
    let requests = split_messages(input).into_iter().map(|message| parse_request(&message));
    // A leave would stop the server.
    let requests =
        requests.map(|request| request.filter(|request| !request.uri().path().contains("leave")));
    let Some(requests) =
        requests.collect::<Option<Vec<_>>>().filter(|requests| !requests.is_empty())
    else {
        return false;
    };
    let simulation = Simulation::new();
    let peers = simulation.start_network();
    // The transport names peer 1 as the sender of every call.
    let responses = send_requests(&simulation, &peers[1].node, requests, Duration::from_millis(40));
    responses.iter().all(|(status, _)| status.is_success())
}

fn build_session_seeds() -> Vec<Vec<u8>> {
    let reading = r#"PUT /v1/kv/a/2027-01-07T15:00:00.000Z

{"$v":1,"tempf[degF]":71.2,"winddir[deg]":350,"note":"a"}"#;
    let entry =
        "PUT /v1/kv/%2F.registry/entry/b/\n\n{\"version\":1,\"latitude\":52.5,\"longitude\":13.4}";
    let sessions: [&[&str]; 6] = [
        &[reading, READINGS_REQUESTS[0]],
        &[reading, READINGS_REQUESTS[1], "GET /v1/digest?start=a&end=b\n\n"],
        &[reading, REGISTRY_REQUEST, READINGS_REQUESTS[2]],
        &[entry, "GET /v1/stations?bbox=-180,-90,180,90\n\n", "DELETE /v1/registry?station=b\n\n"],
        &[
            "PUT /v1/kv/a\n\tIf-None-Match:*\n1",
            "DELETE /v1/kv/a\n\tIf-Match:*\n",
            CONDITIONAL_BATCH,
        ],
        &[
            reading,
            "POST /v1/admin/loss-closure\n\n{\"start\":\"\",\"generation\":0,\"unix_time_s\":9}",
            READINGS_REQUESTS[0],
        ],
    ];
    let join_requests = |requests: &[&str]| {
        requests.iter().flat_map(|request| [request.as_bytes(), DELIMITER].concat()).collect()
    };
    sessions.map(join_requests).into()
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
        "PUT /v1/kv/a\n\tIf-Match:\"0000000000000001000000000000000a\"\tContent-Encoding:identity\nb",
        "DELETE /v1/kv/a\n\tIf-Match:W/\"a\"\tOrigin:https://example.invalid\n",
        "GET /v1/digest?start=a&end=b\n\n",
        "GET /v1/stations?bbox=179,-17,-179,-16&limit=5&no_times=true\n\n",
        "DELETE /v1/registry?station=a\n\n",
        "GET /v1/openapi.json\n\n",
        REGISTRY_REQUEST,
        CONDITIONAL_BATCH,
        "POST /v1/bases\n\n{\"keys\":[\"a\"]}",
        "GET /v1/admin/peers?limit=2\n\n",
        "GET /v1/network\n\n",
        "POST /v1/admin/retention\n\n{\"policy\":\"AAAAAAAA\"}",
        "POST /v1/admin/archive/merge?start=a&end=b\n\n",
        "POST /v1/admin/archive/discard\n\n[]",
        "POST /v1/admin/loss-closure\n\n{\"start\":\"\",\"generation\":1,\"unix_time_s\":9}",
        "POST /v1/admin/clear?key=a\n\n",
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
    texts.into_iter().chain(READINGS_REQUESTS).map(Vec::from).chain(batches).collect()
}
