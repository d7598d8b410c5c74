//! What one end of a flow knows about reaching the other through relays. It is handed the time.
//!
//! A peer sends through its own relay, so the holders of a read or a repair use many relays' uplinks
//! and not only that of the receiver's. That works once the receiver has announced that it connects
//! to that relay. Otherwise packets go through the receiver's relay.

use std::{net::SocketAddr, time::Duration};

use dorado_core::PeerId;
use dorado_net::{RelayedAddress, get_listener_address};
use tokio::time::Instant;

use super::envelope::Announcement;

/// How long a flow that may get a direct path goes without a connection to the other end's relay.
/// It is over a usual round trip through a relay, and under QUIC's first retransmission.
const PUNCH_DELAY: Duration = Duration::from_millis(150);
/// How long this peer's relay is avoided after it has found the other end not connected.
const AVOIDANCE_TIME: Duration = Duration::from_secs(5);
/// After a pause of this length, the other end may have closed its connection to this end's relay.
const MIN_PAUSE: Duration = Duration::from_secs(1);
/// Up to this load, a peer sends everything through its own relay.
const LIGHT_LOAD_PERCENT: u8 = 50;
/// The excess of its own relay's load at which a peer sends everything through the receivers'.
const MAX_EXCESS_PERCENT: u8 = 40;

#[derive(Clone)]
pub(crate) struct Route {
    pub(super) peer: PeerId,
    /// The other end's last announcement, or what its contact says.
    pub(super) other: Announcement,
    /// The address in the other end's contact, which may be older than its announcements.
    contact_address: Option<SocketAddr>,
    /// The relay through which the other end was last heard.
    pub(super) last_relay: Option<PeerId>,
    created_at: Instant,
    sent_at: Instant,
    own_relay_failed_at: Option<Instant>,
    /// The excess load above which this flow moves. It is random, so that few move at a time.
    tolerated_excess_percent: u8,
}

/// Returns true if two ends need a relay for good: both are behind NATs, and one is unpunchable.
pub(super) fn is_punching_futile(own: &Announcement, other: &Announcement) -> bool {
    own.relay.is_some() && other.relay.is_some() && (own.is_unpunchable || other.is_unpunchable)
}

impl From<RelayedAddress> for Announcement {
    fn from(RelayedAddress { relay, mapped }: RelayedAddress) -> Announcement {
        Announcement {
            udp_address: mapped,
            relay: Some(relay),
            is_unpunchable: mapped.is_none(),
            ..Announcement::default()
        }
    }
}

impl Route {
    pub(super) fn new(peer: PeerId, now: Instant) -> Route {
        Route {
            peer,
            other: Announcement::default(),
            contact_address: None,
            last_relay: None,
            created_at: now,
            sent_at: now,
            own_relay_failed_at: None,
            tolerated_excess_percent: rand::random_range(0..MAX_EXCESS_PERCENT),
        }
    }

    pub fn for_dial(peer: PeerId, address: RelayedAddress, now: Instant) -> Route {
        let contact_address = Some(address.pack());
        Route { other: address.into(), contact_address, ..Route::new(peer, now) }
    }

    /// Records the address at which a caller expects the other end, and returns true if it is new.
    /// That restores a route whose relays have both failed.
    pub fn record_contact(&mut self, address: SocketAddr) -> bool {
        let is_new = self.contact_address.replace(address) != Some(address);
        if is_new {
            self.other.relay = Some(get_listener_address(address));
        }
        is_new
    }

    /// Records that packets are sent, and returns true if they are the first after a pause.
    pub(super) fn record_send(&mut self, now: Instant) -> bool {
        now - std::mem::replace(&mut self.sent_at, now) >= MIN_PAUSE
    }

    pub(super) fn record_own_relay_failure(&mut self, now: Instant) {
        self.own_relay_failed_at = Some(now);
    }

    /// Returns true if the flow should have a connection to the other end's relay by now.
    pub(super) fn is_relay_needed(&self, own: &Announcement, now: Instant) -> bool {
        is_punching_futile(own, &self.other) || now - self.created_at >= PUNCH_DELAY
    }

    /// Returns true if this end's relay reaches the other end, and is not much busier than its.
    pub(super) fn is_own_relay_preferred(&self, own: &Announcement, now: Instant) -> bool {
        let tolerated_load = self.other.relay_load_percent.max(LIGHT_LOAD_PERCENT);
        let excess = own.relay_load_percent.saturating_sub(tolerated_load);
        own.relay.is_some()
            && own.relay == self.other.linked_relay
            && excess <= self.tolerated_excess_percent
            && self.own_relay_failed_at.is_none_or(|time| now - time > AVOIDANCE_TIME)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: PeerId = PeerId([1; 16]);

    fn create_address(port: u16) -> SocketAddr {
        ([127, 0, 0, 1], port).into()
    }

    fn create_announcement(relay_port: u16, relay_load_percent: u8) -> Announcement {
        let relay = Some(create_address(relay_port));
        Announcement { relay, relay_load_percent, ..Announcement::default() }
    }

    /// Returns a route whose other end is connected to the relay at port 1.
    fn create_linked_route(other_load_percent: u8, now: Instant) -> Route {
        let linked_relay = Some(create_address(1));
        let other = Announcement { linked_relay, ..create_announcement(2, other_load_percent) };
        Route { other, ..Route::new(PEER, now) }
    }

    #[test]
    fn flows_leave_a_busy_relay_in_proportion_to_its_excess_load() {
        let now = Instant::now();
        for ([own_load, other_load], expected) in
            [([50, 0], 0..1), ([90, 90], 0..1), ([90, 70], 350..650), ([95, 20], 1000..1001)]
        {
            let own = create_announcement(1, own_load);
            let has_moved =
                |_: &usize| !create_linked_route(other_load, now).is_own_relay_preferred(&own, now);
            let moved_count = (0..1000).filter(has_moved).count();
            assert!(expected.contains(&moved_count), "{moved_count} moved at {own_load}%");
        }
    }

    #[test]
    fn own_relay_is_used_only_if_the_other_end_is_linked_to_it() {
        let now = Instant::now();
        let mut route = create_linked_route(0, now);
        assert!(!route.is_own_relay_preferred(&create_announcement(3, 0), now));
        let own = create_announcement(1, 0);
        route.record_own_relay_failure(now);
        assert!(!route.is_own_relay_preferred(&own, now + AVOIDANCE_TIME));
        assert!(route.is_own_relay_preferred(&own, now + 2 * AVOIDANCE_TIME));
    }

    #[test]
    fn only_a_changed_contact_replaces_an_announced_relay() {
        let mut route = Route::new(PEER, Instant::now());
        for (contact_port, expected_port) in [(1, 1), (1, 2), (3, 3)] {
            route.other = create_announcement(2, 0);
            route.record_contact(create_address(contact_port));
            assert_eq!(route.other.relay, Some(create_address(expected_port)));
        }
    }

    #[test]
    fn relay_is_needed_at_once_only_if_punching_is_futile() {
        let now = Instant::now();
        let relay = create_address(2);
        let [cone, symmetric] = [Some(relay), None]
            .map(|mapped| Route::for_dial(PEER, RelayedAddress { relay, mapped }, now));
        let own = create_announcement(1, 0);
        assert!(symmetric.is_relay_needed(&own, now));
        assert!(!symmetric.is_relay_needed(&Announcement::default(), now));
        assert!(!cone.is_relay_needed(&own, now));
        assert!(cone.is_relay_needed(&own, now + PUNCH_DELAY));
    }
}
