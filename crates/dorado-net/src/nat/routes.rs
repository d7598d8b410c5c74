//! Chooses the relay for the packets of a QUIC connection.
//!
//! A peer sends through its own relay, so the holders of a read or a repair use many relays' uplinks
//! and not only that of the receiver's. That relay reaches the receiver only if the receiver has
//! connected to it. So each end sends *announcements* through the other end's relay. They name the
//! sender's own relay, and their arrival shows that the route works. Without a recent one, packets
//! go through the receiver's relay. A connection so outlives either relay, however that fails.

use std::{net::SocketAddr, time::Duration};

use dorado_core::PeerId;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// A route is forgotten after this time without use. A QUIC connection sends every 5 s.
const ROUTE_LIFETIME: Duration = Duration::from_secs(60);
/// The minimum time between two equal announcements. They are sent only together with packets.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);
/// Shorter than the silence timeout, so that a connection leaves a silent relay before it fails.
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_millis(1500);

/// What this peer knows about reaching one other.
pub(super) struct Route {
    /// The address of the other peer's relay.
    pub relay_address: Option<SocketAddr>,
    /// The address in the other peer's contact, which may be older than its announcements.
    contact_address: Option<SocketAddr>,
    /// The relay through which the other peer was last heard.
    pub last_relay: PeerId,
    /// The relay and the time of the other peer's last announcement.
    received_announcement: Option<(PeerId, Instant)>,
    /// The addresses of the two relays in this peer's last announcement, and its time.
    sent_announcement: Option<([Option<SocketAddr>; 2], Instant)>,
    used_at: Instant,
}

impl Route {
    /// Applies an announcement of `relay_address` that has arrived through `last_relay`.
    pub fn record_announcement(&mut self, relay_address: Option<SocketAddr>) {
        self.relay_address = relay_address.or(self.relay_address);
        self.received_announcement = Some((self.last_relay, Instant::now()));
    }

    /// Forgets the announcements of an earlier connection.
    pub fn restart(&mut self, relay_address: Option<SocketAddr>) {
        self.relay_address = relay_address.or(self.relay_address);
        (self.received_announcement, self.sent_announcement) = (None, None);
    }

    /// Returns the relay to which the other peer has recently shown a connection.
    pub fn get_confirmed_relay(&self) -> Option<PeerId> {
        let (relay, received_at) = self.received_announcement?;
        (received_at.elapsed() < ANNOUNCEMENT_LIFETIME).then_some(relay)
    }

    /// Returns true if an announcement of `own_relay_address` is due, and records it as sent.
    pub fn claim_announcement(&mut self, own_relay_address: Option<SocketAddr>) -> bool {
        let addresses = [own_relay_address, self.relay_address];
        let is_due = self.sent_announcement.is_none_or(|(sent_addresses, sent_at)| {
            sent_addresses != addresses || sent_at.elapsed() >= ANNOUNCEMENT_INTERVAL
        });
        if is_due {
            self.sent_announcement = Some((addresses, Instant::now()));
        }
        is_due
    }
}

#[derive(Default)]
pub(crate) struct Routes(FxHashMap<PeerId, Route>);

impl Routes {
    pub(super) fn find_route(&mut self, peer: PeerId) -> Option<&mut Route> {
        self.0.get_mut(&peer)
    }

    /// Records the address at which a caller expects `peer`. A change replaces the route's address,
    /// which restores a route whose relays have both failed.
    pub fn record_contact(&mut self, peer: PeerId, address: SocketAddr) {
        if let Some(route) = self.0.get_mut(&peer)
            && route.contact_address.replace(address) != Some(address)
        {
            route.relay_address = Some(address);
        }
    }

    /// Records that `peer` was heard through `relay`, and returns its route.
    pub(super) fn record_relay(&mut self, peer: PeerId, relay: PeerId) -> &mut Route {
        let now = Instant::now();
        if self.0.len() == self.0.capacity() && !self.0.contains_key(&peer) {
            self.0.retain(|_, route| now - route.used_at < ROUTE_LIFETIME);
        }
        let route = self.0.entry(peer).or_insert(Route {
            relay_address: None,
            contact_address: None,
            last_relay: relay,
            received_announcement: None,
            sent_announcement: None,
            used_at: now,
        });
        (route.last_relay, route.used_at) = (relay, now);
        route
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const PEER: PeerId = PeerId([1; 16]);
    const RELAYS: [PeerId; 2] = [PeerId([2; 16]), PeerId([3; 16])];

    fn create_address(port: u16) -> Option<SocketAddr> {
        Some(([127, 0, 0, 1], port).into())
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_recent_announcement_confirms_a_relay() {
        let routes = &mut Routes::default();
        assert_eq!(routes.record_relay(PEER, RELAYS[0]).get_confirmed_relay(), None);
        routes.record_relay(PEER, RELAYS[0]).record_announcement(create_address(1));
        advance(ANNOUNCEMENT_LIFETIME / 2).await;
        assert_eq!(routes.record_relay(PEER, RELAYS[1]).get_confirmed_relay(), Some(RELAYS[0]));
        advance(ANNOUNCEMENT_LIFETIME / 2).await;
        assert_eq!(routes.record_relay(PEER, RELAYS[0]).get_confirmed_relay(), None);
    }

    #[tokio::test]
    async fn only_a_changed_contact_replaces_an_announced_address() {
        let routes = &mut Routes::default();
        for (contact_port, expected_port) in [(1, 1), (1, 2), (3, 3)] {
            routes.record_relay(PEER, RELAYS[0]).record_announcement(create_address(2));
            routes.record_contact(PEER, create_address(contact_port).unwrap());
            let address = routes.find_route(PEER).unwrap().relay_address;
            assert_eq!(address, create_address(expected_port));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn announcement_is_due_after_its_interval_or_a_change_of_either_relay() {
        let mut routes = Routes::default();
        let route = routes.record_relay(PEER, RELAYS[0]);
        assert!(route.claim_announcement(create_address(1)));
        assert!(!route.claim_announcement(create_address(1)));
        assert!(route.claim_announcement(create_address(2)));
        route.record_announcement(create_address(3));
        assert!(route.claim_announcement(create_address(2)));
        assert!(!route.claim_announcement(create_address(2)));
        advance(ANNOUNCEMENT_INTERVAL).await;
        assert!(route.claim_announcement(create_address(2)));
    }
}
