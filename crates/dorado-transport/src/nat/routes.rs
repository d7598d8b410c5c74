//! Chooses the relay for the packets of a QUIC connection.
//!
//! A peer sends through its own relay, so the holders of a read or a repair use many relays' uplinks
//! and not only that of the receiver's. That relay reaches the receiver only if the receiver has
//! connected to it. So each end sends *announcements* through the other end's relay. They name the
//! sender's own relay, and their arrival shows that the route works. Without a recent one, packets
//! go through the receiver's relay. A connection so outlives either relay, however that fails.
//! Such a sender also requests an announcement through its own relay, in case the other has failed.
//!
//! A relay writes its free uplink into each announcement, and the receiver passes that on in its own.
//! So a sender knows that of both relays, and moves connections off its own if that has much less.

use std::{net::SocketAddr, ops::Range, time::Duration};

use dorado_core::PeerId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A route is forgotten after this time without use. A QUIC connection sends every 5 s.
const ROUTE_LIFETIME: Duration = Duration::from_secs(60);
/// The minimum time between two equal announcements. They are sent only together with packets.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);
/// Shorter than the silence timeout, so that a connection leaves a silent relay before it fails.
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_millis(1500);
/// A connection leaves its sender's relay if the free uplink of that, divided by that of the
/// receiver's relay, is below a threshold in this range. It is under 1, because all senders of a read
/// share the receiver's relay.
const MIN_FREE_RATIOS: Range<f64> = 0.2..0.6;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Announcement {
    /// The address of the sender's relay, and its free uplink in bytes per second, or 0 if unknown.
    pub relay_address: Option<SocketAddr>,
    pub relay_free_rate: u32,
    /// The free uplink of the relay that has passed this announcement on.
    pub forwarder_free_rate: u32,
    /// True if it went through the sender's own relay, and only asks for an announcement.
    pub is_request: bool,
}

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
    /// The free uplink of that relay, and of the other peer's.
    free_rates: [u32; 2],
    /// This connection's value in `MIN_FREE_RATIOS`. It is random, so that few move at a time.
    min_free_ratio: f64,
    /// The addresses of the two relays in this peer's last announcement, and its time.
    sent_announcement: Option<([Option<SocketAddr>; 2], Instant)>,
    used_at: Instant,
}

impl Route {
    /// Applies an announcement that has arrived through `last_relay`.
    pub fn record_announcement(&mut self, announcement: Announcement) {
        self.relay_address = announcement.relay_address.or(self.relay_address);
        if announcement.is_request {
            return;
        }
        self.free_rates = [announcement.forwarder_free_rate, announcement.relay_free_rate];
        self.received_announcement = Some((self.last_relay, Instant::now()));
    }

    /// Forgets the announcements of an earlier connection.
    pub fn restart(&mut self, relay_address: Option<SocketAddr>) {
        self.relay_address = relay_address.or(self.relay_address);
        (self.received_announcement, self.sent_announcement) = (None, None);
    }

    /// Returns the relay to which the other peer has recently shown a connection, unless the other
    /// peer's own relay is preferable by its free uplink.
    pub fn get_preferred_relay(&self) -> Option<PeerId> {
        let (relay, _) = self.received_announcement?;
        let [free_rate, other_free_rate] = self.free_rates.map(f64::from);
        (self.has_recent_announcement() && free_rate >= self.min_free_ratio * other_free_rate)
            .then_some(relay)
    }

    /// Returns the relay of the introduction until an announcement arrives. It is the only one known
    /// to reach the other peer, whose address may be that of an earlier process.
    pub fn get_initial_relay(&self) -> Option<PeerId> {
        self.received_announcement.is_none().then_some(self.last_relay)
    }

    pub fn has_recent_announcement(&self) -> bool {
        self.received_announcement.is_some_and(|(_, time)| time.elapsed() < ANNOUNCEMENT_LIFETIME)
    }

    /// Returns an announcement of `own_relay_address` if one is due, and records it as sent.
    pub fn take_announcement(
        &mut self,
        own_relay_address: Option<SocketAddr>,
    ) -> Option<Announcement> {
        let addresses = [own_relay_address, self.relay_address];
        let is_due = self.sent_announcement.is_none_or(|(sent_addresses, sent_at)| {
            sent_addresses != addresses || sent_at.elapsed() >= ANNOUNCEMENT_INTERVAL
        });
        is_due.then(|| {
            self.sent_announcement = Some((addresses, Instant::now()));
            Announcement {
                relay_address: own_relay_address,
                relay_free_rate: self.free_rates[0],
                forwarder_free_rate: 0,
                is_request: false,
            }
        })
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
            free_rates: [0; 2],
            min_free_ratio: rand::random_range(MIN_FREE_RATIOS),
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

    fn create_announcement(
        port: u16,
        [forwarder_free_rate, relay_free_rate]: [u32; 2],
    ) -> Announcement {
        Announcement {
            relay_address: create_address(port),
            relay_free_rate,
            forwarder_free_rate,
            is_request: false,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn connections_leave_a_relay_that_has_much_less_free_uplink() {
        for (free_rates, expected) in
            [([50, 0], 0..1), ([70, 100], 0..1), ([40, 100], 350..650), ([19, 100], 1000..1001)]
        {
            let has_moved = |_: &usize| {
                let mut routes = Routes::default();
                let route = routes.record_relay(PEER, RELAYS[0]);
                route.record_announcement(create_announcement(1, free_rates));
                assert_eq!(route.take_announcement(None).unwrap().relay_free_rate, free_rates[0]);
                route.get_preferred_relay().is_none()
            };
            let moved_count = (0..1000).filter(has_moved).count();
            assert!(
                expected.contains(&moved_count),
                "{moved_count} moved at free rates {free_rates:?}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_recent_announcement_confirms_a_relay() {
        let routes = &mut Routes::default();
        assert_eq!(routes.record_relay(PEER, RELAYS[0]).get_preferred_relay(), None);
        routes.record_relay(PEER, RELAYS[0]).record_announcement(create_announcement(1, [0, 0]));
        advance(ANNOUNCEMENT_LIFETIME / 2).await;
        assert_eq!(routes.record_relay(PEER, RELAYS[1]).get_preferred_relay(), Some(RELAYS[0]));
        advance(ANNOUNCEMENT_LIFETIME / 2).await;
        assert_eq!(routes.record_relay(PEER, RELAYS[0]).get_preferred_relay(), None);
    }

    #[tokio::test]
    async fn only_a_changed_contact_replaces_an_announced_address() {
        let routes = &mut Routes::default();
        for (contact_port, expected_port) in [(1, 1), (1, 2), (3, 3)] {
            routes
                .record_relay(PEER, RELAYS[0])
                .record_announcement(create_announcement(2, [0, 0]));
            routes.record_contact(PEER, create_address(contact_port).unwrap());
            let address = routes.find_route(PEER).unwrap().relay_address;
            assert_eq!(address, create_address(expected_port));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn announcement_is_due_after_its_interval_or_a_change_of_either_relay() {
        let mut routes = Routes::default();
        let route = routes.record_relay(PEER, RELAYS[0]);
        assert!(route.take_announcement(create_address(1)).is_some());
        assert!(route.take_announcement(create_address(1)).is_none());
        assert!(route.take_announcement(create_address(2)).is_some());
        route.record_announcement(create_announcement(3, [0, 0]));
        assert!(route.take_announcement(create_address(2)).is_some());
        assert!(route.take_announcement(create_address(2)).is_none());
        advance(ANNOUNCEMENT_INTERVAL).await;
        assert!(route.take_announcement(create_address(2)).is_some());
    }
}
