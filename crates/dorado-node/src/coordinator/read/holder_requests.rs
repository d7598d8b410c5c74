//! Asks the holders of a range to deliver a page to a reader elsewhere.
//!
//! The reader could tell a silent holder from a slow link only at the end of the transfer. This peer
//! knows after one round trip, so it is the one that asks a substitute.

use std::sync::Arc;

use dorado_core::{
    SlotSet,
    hedge::{Hedge, HedgePolicy},
    quorum::{READ_QUORUM, SLOT_COUNT},
    read_quorum::FORWARDED_HOLDER_COUNT,
};
use dorado_net::TrafficClass;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};

use crate::{
    quorum::rank_slots_for_reader,
    ring::Ring,
    rpc::{
        Encoded, RpcError,
        messages::{AbandonForwarding, Refusal, RequestDelivery},
    },
};

/// The further ranges to which one request may lead: one for a limit, and one for an unknown split.
pub const MAX_CONTINUATION_COUNT: u8 = 2;
/// The timeouts after which every holder has been asked, and the reader is left to itself.
const MAX_TIMEOUT_COUNT: usize = 3;
/// The requests in all, however often the descriptor changes meanwhile.
const MAX_REQUEST_COUNT: usize = 28;

pub fn request_deliveries(ring: Arc<Ring>, request: RequestDelivery) -> BoxFuture<'static, ()> {
    async move { _ = run_requests(&ring, &request).await }.boxed()
}

async fn run_requests(ring: &Arc<Ring>, request: &RequestDelivery) -> Option<()> {
    let RequestDelivery { recipient, query, continuation_count } = request;
    let find_descriptor = || {
        let route = ring.get_directory().find_route(&query.get_rectangle(), query.direction);
        route.map(|route| route.descriptor)
    };
    let start = ring.runtime.now();
    let is_connected = |id| ring.rpc.is_connected(id);
    let connected = find_descriptor()?.slots.map(|slot| is_connected(slot.contact.id));
    let needs_handshake =
        connected.iter().filter(|is_open| **is_open).count() < FORWARDED_HOLDER_COUNT;
    let delay = ring.get_round_trips().get_timeout(1 + u32::from(needs_handshake));
    let policy = HedgePolicy { spare_count: 0, min_delay: delay, max_delay: delay };
    let mut hedge = Hedge::new(policy, FORWARDED_HOLDER_COUNT, start);
    let mut deadline = start + delay;
    let mut asked_peers = Vec::new();
    let mut accepted_count = 0;
    let mut overloaded = SlotSet::EMPTY;
    let mut timeout_count = 0;
    let mut may_continue = *continuation_count > 0;
    let mut calls = FuturesUnordered::new();
    while accepted_count < FORWARDED_HOLDER_COUNT && timeout_count < MAX_TIMEOUT_COUNT {
        let is_due = |calls: &FuturesUnordered<_>| {
            hedge.is_request_due(FORWARDED_HOLDER_COUNT, accepted_count + calls.len())
        };
        if is_due(&calls) {
            // A holder with a newer descriptor answers at that epoch, so none is asked twice.
            let descriptor = find_descriptor()?;
            let get_peer = |index: usize| descriptor.slots[index].contact.id;
            let encoded = Encoded::for_range(&descriptor, request.clone());
            let needs_handshake = |index| !is_connected(get_peer(index));
            let reader = recipient.contact.id;
            for index in
                rank_slots_for_reader(ring, &descriptor, reader, SlotSet::EMPTY, needs_handshake)
            {
                let peer = get_peer(index);
                if is_due(&calls)
                    && asked_peers.len() < MAX_REQUEST_COUNT
                    && !asked_peers.contains(&peer)
                {
                    asked_peers.push(peer);
                    let call =
                        ring.call_holder(&descriptor, index, &encoded, TrafficClass::Control, None);
                    calls.push(call.map(move |result| (index, result)));
                }
            }
        }
        let timeout = deadline.saturating_sub(ring.runtime.now());
        match ring.runtime.run_with_timeout(timeout, calls.next()).await {
            Some(Some((_, Ok(receipt)))) => {
                accepted_count += 1;
                ring.learn_descriptors(&receipt.descriptors);
                if let Some(query) = receipt.continuation.filter(|_| may_continue) {
                    may_continue = false;
                    let continuation_count = continuation_count - 1;
                    let next = RequestDelivery { recipient: *recipient, query, continuation_count };
                    ring.runtime.spawn(request_deliveries(ring.clone(), next));
                }
            }
            Some(Some((index, Err(error)))) => {
                if matches!(error, RpcError::Refused(Refusal::Overloaded)) {
                    overloaded.insert(index);
                }
                if overloaded.len() > SLOT_COUNT - READ_QUORUM {
                    break;
                }
                deadline = ring.runtime.now() + delay;
            }
            Some(None) => break,
            None => {
                hedge.handle_timeout(calls.len());
                timeout_count += 1;
                deadline += delay;
            }
        }
    }
    if accepted_count < READ_QUORUM {
        let request =
            AbandonForwarding { nonce: recipient.nonce, query: query.clone(), overloaded };
        drop(ring.send_control(recipient.contact, request));
    }
    Some(())
}
