//! Passes a read along the routing links to a peer that is connected to the holders of its first keys.
//!
//! A reader that looked up the descriptor and then dialled the holders would wait for two handshakes in
//! turn. Here the query travels with the lookup on open connections, the holders dial the reader, and
//! the descriptor returns along the path meanwhile. Nothing here affects safety: the reader takes the
//! delivered pages as it takes responses, and asks the holders itself for any that do not arrive.

use std::sync::Arc;

use dorado_core::{
    Descriptor, HashInterval, KeyInterval, Rectangle,
    links::Hop,
    page::{PAGE_BYTES, PageQuery},
    read_quorum::FORWARDED_HOLDER_COUNT,
    region::Role,
    ring::RingPoint,
};
use dorado_net::{Progress, WaitPhase};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

use super::holder_requests::{MAX_CONTINUATION_COUNT, request_deliveries};
use crate::{
    ScanRequest,
    coordinator::Coordinator,
    delivery::Inbox,
    ring::Route,
    rpc::messages::{ForwardRead, ForwardReply, Refusal, RequestDelivery},
};

/// Twice the hops of the longest ordinary route.
const MAX_HOP_COUNT: u8 = 8;
/// The next hops that one peer tries.
const MAX_ATTEMPT_COUNT: usize = 3;
/// The ranges whose first pages are delivered.
const FORWARDED_RANGE_COUNT: usize = 2;
/// A read waits for its forwarding for one in this many parts of its timeout.
const FORWARDING_TIMEOUT_DIVISOR: u32 = 4;

impl Coordinator {
    /// Has the first pages of `scan` delivered to `inbox`, unless this peer reads them faster itself.
    pub(in crate::coordinator) async fn forward_read(
        self: &Arc<Self>,
        scan: &ScanRequest,
        hashes: HashInterval,
        inbox: &Inbox,
        progress: &Progress,
    ) {
        let query = self.create_query(
            scan,
            Rectangle { interval: scan.interval.clone(), hashes },
            PAGE_BYTES,
        );
        if query.interval.is_empty() || !self.ring.is_wide_area() {
            return;
        }
        // A get sends too little to burden a holder, and a cache is of use only in a direct request.
        let prefers_direct_request = self.config.read_cache_bytes.is_some()
            || query.interval == KeyInterval::from_key(&query.interval.start);
        let is_direct =
            |route: Route| prefers_direct_request || self.reaches_holders(&route.descriptor);
        if self.find_first_route(&query).is_some_and(is_direct) {
            return;
        }
        let request = ForwardRead {
            recipient: inbox.recipient,
            query: query.clone(),
            hop_count: 0,
            avoided_peers: Vec::new(),
        };
        let reply = progress.trace_wait(WaitPhase::Lookup, self.pass_read_on(request));
        let timeout = scan.timeout / FORWARDING_TIMEOUT_DIVISOR;
        let Some(Some(reply)) = self.runtime.run_with_timeout(timeout, reply).await else { return };
        for interval in reply.forwarded {
            inbox.expect_query(PageQuery { interval, ..query.clone() });
        }
        let holders = reply.descriptors.iter().flat_map(|descriptor| &descriptor.slots);
        holders.for_each(|slot| self.ring.rpc.expect_connection(slot.contact.into()));
    }

    pub async fn handle_forward_read(
        self: &Arc<Self>,
        request: ForwardRead,
    ) -> Result<ForwardReply, Refusal> {
        if request.query.interval.is_empty() {
            return Err(Refusal::Malformed("the interval of a forwarded read is empty".into()));
        }
        let route = self.find_first_route(&request.query);
        if route.is_none_or(|route| !self.reaches_holders(&route.descriptor))
            && let Some(reply) = self.pass_read_on(request.clone()).await
        {
            return Ok(reply);
        }
        Ok(self.pass_read_to_holders(request))
    }

    fn find_first_route(&self, query: &PageQuery) -> Option<Route> {
        self.ring.get_directory().find_route(&query.get_rectangle(), query.direction)
    }

    /// Returns true if a read of the range needs no handshake from this peer, and probably no redirect.
    fn reaches_holders(&self, descriptor: &Descriptor) -> bool {
        // A former holder may still have the descriptor of a range that has split many times since.
        let is_held =
            self.holder.regions.read_region(&descriptor.get_id(), Role::Unsynced, |_| ()).is_ok();
        if !is_held && !self.ring.has_recent_read(descriptor) {
            return false;
        }
        let holders = descriptor.slots.iter().map(|slot| slot.contact.id);
        let connected =
            holders.filter(|&id| self.ring.rpc.is_connected(id) && !self.ring.is_suspected(id));
        connected.count() >= FORWARDED_HOLDER_COUNT
    }

    /// Returns the first reply of a peer that is nearer to the keys, unless there is none in time.
    async fn pass_read_on(self: &Arc<Self>, mut request: ForwardRead) -> Option<ForwardReply> {
        let ring = &self.ring;
        request.hop_count =
            request.hop_count.checked_add(1).filter(|count| *count <= MAX_HOP_COUNT)?;
        let PageQuery { interval, direction, .. } = &request.query;
        let target = RingPoint::from_end(interval.get_first_bound(*direction));
        // Two tables that disagree would otherwise pass the read back and forth.
        request.avoided_peers.push(ring.get_id());
        let mut calls = FuturesUnordered::new();
        for _ in 0..MAX_ATTEMPT_COUNT {
            let Some(hop) = ring.find_next_hop(&target, &request.avoided_peers) else { break };
            let handshake_count = u32::from(!ring.rpc.is_connected(hop.contact.id));
            let round_trip_count = 1 + handshake_count + hop.count_further_hops(&ring.get_table());
            let timeout = ring.get_round_trips().get_timeout(round_trip_count);
            let start = self.runtime.now();
            calls.push(ring.send_control(hop.contact, request.clone()).map(move |r| (hop, r)));
            match self.runtime.run_with_timeout(timeout, calls.next()).await.flatten() {
                Some((hop, Ok(reply))) => {
                    return Some(self.record_reply(hop, &request.query, reply));
                }
                Some((_, Err(_))) => {}
                None => ring.rpc.update_health(|health, now| {
                    health.handle_overdue_answer(hop.contact.id, start, now);
                }),
            }
            request.avoided_peers.push(hop.contact.id);
        }
        None
    }

    fn record_reply(&self, hop: Hop, query: &PageQuery, reply: ForwardReply) -> ForwardReply {
        self.ring.learn_descriptors(&reply.descriptors);
        if let Some(descriptor) = reply.descriptors.first().filter(|_| hop.distance == 0) {
            self.ring.record_read(descriptor, query.get_rectangle(), query.direction);
        }
        reply
    }

    /// Asks the holders of the first ranges to deliver their pages. A read with a limit goes on to the
    /// second range only if the first has too few values. Partitions are left to the reader.
    fn pass_read_to_holders(self: &Arc<Self>, request: ForwardRead) -> ForwardReply {
        let ForwardRead { recipient, query, .. } = request;
        let mut reply = ForwardReply::default();
        let mut remainder = Some(query.interval.clone());
        while reply.descriptors.len() < FORWARDED_RANGE_COUNT
            && let Some(interval) = remainder.take()
            && let Some(route) =
                self.find_first_route(&PageQuery { interval: interval.clone(), ..query.clone() })
        {
            reply.descriptors.push(route.descriptor.clone());
            if route.rectangle.hashes == query.hashes {
                remainder = interval.get_remainder(&route.rectangle.interval, query.direction);
                reply.forwarded.push(route.rectangle.interval);
            }
        }
        if let Some(descriptor) = reply.descriptors.first() {
            self.ring.record_read(descriptor, query.get_rectangle(), query.direction);
        }
        if query.value_limit < u32::MAX {
            reply.forwarded =
                reply.forwarded.into_iter().reduce(|a, b| a.extend(&b)).into_iter().collect();
        }
        for interval in &reply.forwarded {
            let query = PageQuery { interval: interval.clone(), ..query.clone() };
            let request =
                RequestDelivery { recipient, query, continuation_count: MAX_CONTINUATION_COUNT };
            self.runtime.spawn(request_deliveries(self.ring.clone(), request));
        }
        reply
    }
}
