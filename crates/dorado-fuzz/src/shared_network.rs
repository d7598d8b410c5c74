//! A network of 14 peers that serves many inputs, because its start takes longer than most requests.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::{Request, StatusCode};

use crate::{
    api_request::{create_request, send_requests},
    simulation::{SimulatedPeer, Simulation},
};

/// The last key of the network, and its value.
pub const ORDINARY_KEY: &str = "z/2020-01-01T00:00:00.000Z";
const ORDINARY_VALUE: &str = r#"{"$v":1,"tempf[degF]":41,"winddir[deg]":350}"#;
const TIME_STEP: Duration = Duration::from_millis(40);

thread_local! {
    /// It is never dropped, because the simulator's own thread-local state may be dropped first.
    static NETWORK: &'static (Vec<SimulatedPeer>, Simulation) = Box::leak(Box::new(start_network()));
}

fn start_network() -> (Vec<SimulatedPeer>, Simulation) {
    let simulation = Simulation::new();
    let peers = simulation.start_network();
    let position = r#"{"latitude":52.5,"longitude":13.4}"#;
    let requests = vec![
        create_request("PUT", &format!("/v1/kv/{ORDINARY_KEY}"), "", ORDINARY_VALUE.into()),
        create_request("POST", "/v1/registry?station=z", "", position.into()),
    ];
    let responses = send_requests(&simulation, &peers[1].node, requests, TIME_STEP);
    assert!(responses.iter().all(|(status, _)| status.is_success()), "{responses:?}");
    (peers, simulation)
}

/// Sends `requests` in turn. The caller must undo its writes, so that each input fails on its own.
pub fn send_to_network(requests: Vec<Request<Full<Bytes>>>) -> Vec<(StatusCode, Bytes)> {
    // The transport names peer 1 as the sender of every call.
    NETWORK
        .with(|(peers, simulation)| send_requests(simulation, &peers[1].node, requests, TIME_STEP))
}
