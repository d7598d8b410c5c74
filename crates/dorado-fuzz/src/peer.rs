//! The messages between peers, against one production peer that is a synced holder with a few rows.
//!
//! An input is a list of messages, each ended by [`DELIMITER`], so that a mutation may change a
//! message's length. The peer must answer every request, and neither it nor its background tasks
//! may panic or hang.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use dorado_core::{RangeId, Rectangle, packing::encode};
use dorado_node::messages::{PeerRequest, RangeRequest};
use futures::FutureExt;

use crate::{
    Target,
    recording::{
        Call, RANGE_REQUEST_PREFIX, RECORDING, is_served, parse_request_kind, read_rows,
        split_range_request, write_rows,
    },
    simulation::{Responder, SimulatedPeer, Simulation, build_silent_responder},
};

pub const REQUEST_TARGET: Target =
    Target { name: "peer_requests", check_input: check_requests, build_seeds: build_request_seeds };
pub const RESPONSE_TARGET: Target = Target {
    name: "peer_responses",
    check_input: check_responses,
    build_seeds: build_response_seeds,
};

pub const DELIMITER: &[u8; 4] = b"<EM>";
/// A seed has a response for each request kind, and one refusal.
const MAX_MESSAGE_COUNT: usize =
    (PeerRequest::VARIANT_COUNT + RangeRequest::VARIANT_COUNT + 1) as usize;
/// Exceeds the failure timeout, so that the peer acts on what it was told.
const MAINTENANCE_TIME: Duration = Duration::from_secs(4);

pub fn split_messages(mut input: &[u8]) -> Vec<Bytes> {
    let take_message = || {
        let length = input.windows(DELIMITER.len()).position(|window| window == DELIMITER)?;
        Some(Bytes::copy_from_slice(&input.split_off(..length + DELIMITER.len())?[..length]))
    };
    std::iter::from_fn(take_message).take(MAX_MESSAGE_COUNT).collect()
}

fn start_holder(simulation: &Simulation, responder: Responder) -> SimulatedPeer {
    let peer = simulation.start_peer(0, responder);
    let (descriptor, signature) = (RECORDING.descriptor.clone(), RECORDING.signature.clone());
    // The peer adopts the descriptor whether or not the other holders answer.
    let timeout = Duration::from_millis(1);
    drop(
        simulation.run_future(peer.node.install_signed_descriptor(descriptor, signature, timeout)),
    );
    for call in RECORDING.write_calls.iter().filter(|call| call.peer_index == 0) {
        simulation.run_future(peer.transport.deliver_request(call.request.clone()));
    }
    peer
}

/// Returns true if the peer served the last request.
fn check_requests(input: &[u8]) -> bool {
    let simulation = Simulation::new();
    let peer = start_holder(&simulation, build_silent_responder());
    let mut is_accepted = false;
    for request in split_messages(input) {
        let response = peer.transport.deliver_request(request);
        let runtime = simulation.get_runtime();
        let response = simulation.run_future(runtime.run_with_timeout(MAINTENANCE_TIME, response));
        is_accepted = is_served(&response.flatten().expect("the peer answers every request"));
    }
    simulation.advance_time(MAINTENANCE_TIME);
    peer.node.get_status();
    is_accepted
}

/// A message is a request kind and the response that every other peer gives to that kind. Returns
/// true if the peer acknowledged the write of a new key.
fn check_responses(input: &[u8]) -> bool {
    let messages = split_messages(input);
    let responder: Responder = Arc::new(move |_, request| {
        let kind = parse_request_kind(&request).expect("the peer sends valid requests");
        let message = messages.iter().find(|message| message.first() == Some(&kind));
        std::future::ready(message.map(|message| message.slice(1..))).boxed()
    });
    let simulation = Simulation::new();
    let peer = start_holder(&simulation, responder);
    simulation.run_future(read_rows(&peer.node));
    simulation.run_future(write_rows(&peer.node, 0..6));
    // A repeated promise is not above the entries that the peer has, so only a new key gets a ballot.
    let is_acknowledged = simulation.run_future(write_rows(&peer.node, 6..7));
    simulation.advance_time(MAINTENANCE_TIME);
    is_acknowledged
}

/// Returns the served calls by request kind, in the order of the recording.
fn group_calls() -> BTreeMap<u8, Vec<&'static Call>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for call in RECORDING.calls.iter().filter(|call| is_served(&call.response)) {
        let kind = parse_request_kind(&call.request).expect("a served request has a kind");
        groups.entry(kind).or_default().push(call);
    }
    groups
}

/// Returns the first, the middle and the last request of each kind, addressed to the first range.
fn build_request_seeds() -> Vec<Vec<u8>> {
    let first_range = encode(&RangeId { rectangle: Rectangle::default(), epoch: 1 });
    let build_seed = |call: &Call| match split_range_request(&call.request) {
        Some(body) => [&RANGE_REQUEST_PREFIX[..], &first_range, body, DELIMITER].concat(),
        None => [&call.request[..], DELIMITER].concat(),
    };
    let sample_calls =
        |calls: Vec<_>| [0, calls.len() / 2, calls.len() - 1].map(|index| calls[index]);
    group_calls().into_values().flat_map(sample_calls).map(build_seed).collect()
}

/// Returns a seed with the first response of each kind, and one with a refusal in front for each
/// kind that has one.
fn build_response_seeds() -> Vec<Vec<u8>> {
    let build_message = |kind: u8, call: &Call| [&[kind][..], &call.response, DELIMITER].concat();
    let groups = group_calls();
    let served: Vec<_> =
        groups.iter().flat_map(|(kind, calls)| build_message(*kind, calls[0])).collect();
    let refusals = groups.keys().filter_map(|&kind| {
        let mut calls = RECORDING.calls.iter().filter(|call| !is_served(&call.response));
        let call = calls.rfind(|call| parse_request_kind(&call.request) == Some(kind))?;
        Some([build_message(kind, call), served.clone()].concat())
    });
    refusals.chain([served.clone()]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recording::RANGE_KIND_BIT;

    #[test]
    fn seeds_cover_every_request_kind() {
        let peer_kinds = 0..PeerRequest::VARIANT_COUNT as u8;
        let range_kinds =
            (0..RangeRequest::VARIANT_COUNT as u8).map(|index| index | RANGE_KIND_BIT);
        let expected = Vec::from_iter(peer_kinds.chain(range_kinds));
        assert_eq!(Vec::from_iter(group_calls().into_keys()), expected);
    }
}
