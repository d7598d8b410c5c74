//! Chooses the relay for the packets of a QUIC connection.
//!
//! A peer sends through its own relay, so the holders of a read or a repair use many relays' uplinks
//! and not only that of the receiver's. That relay reaches the receiver only if the receiver has
//! connected to it. So each end sends *announcements* through the other end's relay. They name the
//! sender's own relay, and their arrival shows that the route works. Without a recent one, packets
//! go through the receiver's relay. A connection so outlives either relay, however that fails.
//!
//! A relay writes its load into each announcement, and the receiver passes that on in its own. So a
//! sender knows the load of both relays, and moves a share of its connections off the busier one.

use std::{net::SocketAddr, time::Duration};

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
/// Up to this load, a peer sends everything through its own relay.
const LIGHT_LOAD_PERCENT: u8 = 50;
/// The excess of its own relay's load at which a peer sends everything through the receivers'.
const MAX_EXCESS_PERCENT: u8 = 40;

#[derive(Serialize, Deserialize)]
pub(super) struct Announcement {
    /// The address and the load of the sender's relay.
    pub relay_address: Option<SocketAddr>,
    pub relay_load_percent: u8,
    /// The load of the relay that has passed this announcement on.
    pub forwarder_load_percent: u8,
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
    /// The load of that relay, and of the other peer's.
    load_percents: [u8; 2],
    /// The excess load above which this connection moves. It is random, so that few move at a time.
    tolerated_excess_percent: u8,
    /// The addresses of the two relays in this peer's last announcement, and its time.
    sent_announcement: Option<([Option<SocketAddr>; 2], Instant)>,
    used_at: Instant,
}

impl Route {
    /// Applies an announcement that has arrived through `last_relay`.
    pub fn record_announcement(&mut self, announcement: Announcement) {
        self.relay_address = announcement.relay_address.or(self.relay_address);
        self.load_percents = [announcement.forwarder_load_percent, announcement.relay_load_percent];
        self.received_announcement = Some((self.last_relay, Instant::now()));
    }

    /// Forgets the announcements of an earlier connection.
    pub fn restart(&mut self, relay_address: Option<SocketAddr>) {
        self.relay_address = relay_address.or(self.relay_address);
        (self.received_announcement, self.sent_announcement) = (None, None);
    }

    /// Returns the relay to which the other peer has recently shown a connection, unless the other
    /// peer's own relay is preferable by its load.
    pub fn get_preferred_relay(&self) -> Option<PeerId> {
        let (relay, received_at) = self.received_announcement?;
        let [load, other_load] = self.load_percents;
        let excess = load.saturating_sub(other_load.max(LIGHT_LOAD_PERCENT));
        (received_at.elapsed() < ANNOUNCEMENT_LIFETIME && excess <= self.tolerated_excess_percent)
            .then_some(relay)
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
                relay_load_percent: self.load_percents[0],
                forwarder_load_percent: 0,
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
            load_percents: [0; 2],
            tolerated_excess_percent: rand::random_range(0..MAX_EXCESS_PERCENT),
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
        [forwarder_load_percent, relay_load_percent]: [u8; 2],
    ) -> Announcement {
        Announcement {
            relay_address: create_address(port),
            relay_load_percent,
            forwarder_load_percent,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn connections_leave_a_busy_relay_in_proportion_to_its_excess_load() {
        for (loads, expected) in
            [([50, 0], 0..1), ([90, 90], 0..1), ([90, 70], 350..650), ([95, 20], 1000..1001)]
        {
            let has_moved = |_: &usize| {
                let mut routes = Routes::default();
                let route = routes.record_relay(PEER, RELAYS[0]);
                route.record_announcement(create_announcement(1, loads));
                assert_eq!(route.take_announcement(None).unwrap().relay_load_percent, loads[0]);
                route.get_preferred_relay().is_none()
            };
            let moved_count = (0..1000).filter(has_moved).count();
            assert!(expected.contains(&moved_count), "{moved_count} moved at loads {loads:?}");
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
