//! Decides between forwarding a call and dialling its destination.
//!
//! Forwarding saves the CPU time of a handshake, but doubles a call's round trip and its bytes on links.
//! A peer therefore forwards only among nearby peers, and dials a destination once the calls to it have
//! cost as much as a handshake. See `journal/forwarded-calls.md`.

use std::time::Duration;

use dorado_core::{Contact, PeerId};
use dorado_runtime::Instant;

use crate::recent_map::RecentMap;

/// The destinations whose costs are remembered.
const USAGE_CAPACITY: usize = 2048;
/// The proxies whose last responses are remembered.
const ACTIVITY_CAPACITY: usize = 512;
/// The CPU time of a handshake, as the bytes that can be forwarded in that time.
const DIAL_COST_BYTES: usize = 512 << 10;
/// The same for forwarding one call without a payload.
const CALL_COST_BYTES: usize = 32 << 10;
/// A peer is nearby if its shortest call has taken at most this.
const MAX_NEARBY_ROUND_TRIP: Duration = Duration::from_millis(10);

/// The calls that were recently forwarded to one destination.
#[derive(Clone, Copy)]
struct Usage {
    /// The proxy of the last one.
    proxy: Contact,
    cost_bytes: usize,
    expiry_time: Instant,
}

/// The last signs of life along the paths through one proxy, which all its calls share.
#[derive(Clone, Copy, Default)]
pub(super) struct ProxyActivity {
    /// When a destination last answered through it.
    pub response_time: Instant,
    pub ping_time: Instant,
}

pub struct ForwardingPolicy {
    usages: RecentMap<PeerId, Usage>,
    activities: RecentMap<PeerId, ProxyActivity>,
    /// A bit for each of the last measured round trips, which is set if the peer was nearby.
    nearby_history: u16,
}

impl Default for ForwardingPolicy {
    fn default() -> ForwardingPolicy {
        ForwardingPolicy {
            usages: RecentMap::new(USAGE_CAPACITY),
            activities: RecentMap::new(ACTIVITY_CAPACITY),
            nearby_history: 0,
        }
    }
}

impl ForwardingPolicy {
    /// Records the shortest call on a long-lived connection. Unlike that on a new one, load does not raise it.
    pub fn record_round_trip(&mut self, round_trip: Duration) {
        let is_nearby = round_trip <= MAX_NEARBY_ROUND_TRIP;
        self.nearby_history = self.nearby_history << 1 | u16::from(is_nearby);
    }

    pub fn are_peers_nearby(&self) -> bool {
        self.nearby_history.count_ones() > u16::BITS / 2
    }

    /// Returns the proxy of the last call to `destination`, if that was recent.
    pub fn find_last_proxy(&mut self, destination: PeerId, now: Instant) -> Option<Contact> {
        self.find_usage(destination, now).map(|usage| usage.proxy)
    }

    fn find_usage(&mut self, destination: PeerId, now: Instant) -> Option<Usage> {
        self.usages.get(&destination).copied().filter(|usage| now < usage.expiry_time)
    }

    /// Returns true if the calls to `destination` go through a proxy that has returned a response
    /// within `timeout`.
    pub fn has_live_proxy(&mut self, destination: PeerId, now: Instant, timeout: Duration) -> bool {
        let usage = self.find_usage(destination, now).filter(|x| x.cost_bytes <= DIAL_COST_BYTES);
        let activity = usage.and_then(|usage| self.activities.get(&usage.proxy.id));
        activity.is_some_and(|activity| now < activity.response_time + timeout)
    }

    /// Calls `update` with the activity of `proxy`, and returns its output.
    pub(super) fn update_activity<T>(
        &mut self,
        proxy: PeerId,
        update: impl FnOnce(&mut ProxyActivity) -> T,
    ) -> T {
        let mut activity = self.activities.get(&proxy).copied().unwrap_or_default();
        let output = update(&mut activity);
        self.activities.insert(proxy, activity);
        output
    }

    /// Counts a request of `byte_count` bytes, and returns false if a dial is cheaper. The costs of a
    /// destination are forgotten `period` after its first call.
    pub fn admit_call(
        &mut self,
        destination: PeerId,
        proxy: Contact,
        byte_count: usize,
        now: Instant,
        period: Duration,
    ) -> bool {
        let (earlier_bytes, expiry_time) = (self.find_usage(destination, now))
            .map_or((0, now + period), |usage| (usage.cost_bytes, usage.expiry_time));
        let cost_bytes = earlier_bytes + CALL_COST_BYTES + byte_count;
        self.usages.insert(destination, Usage { proxy, cost_bytes, expiry_time });
        cost_bytes <= DIAL_COST_BYTES
    }

    /// Counts a response of `byte_count` bytes from `destination`.
    pub(super) fn record_response(&mut self, destination: PeerId, byte_count: usize) {
        if let Some(&usage) = self.usages.get(&destination) {
            let cost_bytes = usage.cost_bytes + byte_count;
            self.usages.insert(destination, Usage { cost_bytes, ..usage });
        }
    }

    /// Makes the calls to `destination` direct for the rest of its period.
    pub(super) fn record_failure(&mut self, destination: PeerId) {
        self.record_response(destination, DIAL_COST_BYTES);
    }
}
