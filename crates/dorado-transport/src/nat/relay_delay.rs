//! Measures the delay through a client's own relay, whose offer may be wrong.
//!
//! Control calls overtake a relay's backlog. So they are late only where its offer says nothing: behind
//! a full router buffer, after loss, or on a starved CPU. A simultaneous call to another relay cancels
//! out the client's own link and CPU. See `journal/bug-slow-relay-attracts-clients.md`.

use std::{sync::atomic::Ordering, time::Duration};

use dorado_core::{Contact, PeerId};
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep, timeout};

use super::{
    registration::is_suitable_relay,
    service::{Request, call_connection},
};
use crate::transport::Shared;

/// An answer is late if it takes this much longer than the shortest round trip of its connection.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(150);
/// The pause between two samples while packets are relayed, or while the relay is suspected.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(300);
/// The same at other times.
const IDLE_SAMPLE_INTERVAL: Duration = Duration::from_secs(15);
/// The relayed bytes of one `SAMPLE_INTERVAL` that are more than keep-alives.
const MIN_ACTIVE_BYTES: u64 = 2 << 10;
/// A relay is slow once the samples in which only it was late outnumber its timely ones by this.
const MAX_LATE_COUNT: u32 = 4;
/// How long a slow relay is avoided. It doubles each time, because such a relay is fast without clients.
const AVOIDANCE_DURATIONS: std::ops::Range<Duration> =
    Duration::from_secs(60)..Duration::from_secs(86_400);

/// The relays that this client has left, each with the end and the duration of its avoidance.
#[derive(Default)]
pub(super) struct SlowRelays(FxHashMap<PeerId, (Instant, Duration)>);

impl SlowRelays {
    pub fn record_relay(&mut self, relay: PeerId) {
        let now = Instant::now();
        self.0.retain(|_, (end, _)| now < *end + AVOIDANCE_DURATIONS.end);
        let duration = (self.0.get(&relay))
            .map_or(AVOIDANCE_DURATIONS.start, |(_, last)| AVOIDANCE_DURATIONS.end.min(2 * *last));
        self.0.insert(relay, (now + duration, duration));
    }

    fn is_avoided(&self, relay: PeerId) -> bool {
        self.0.get(&relay).is_some_and(|(end, _)| Instant::now() < *end)
    }
}

/// Returns the relays to which a client of `relay` may move, in random order.
pub(super) fn list_other_relays(shared: &Shared, relay: PeerId) -> Vec<Contact> {
    let mut others = shared.pool.lock().list_listeners(&[]);
    others.retain(|other| is_suitable_relay(shared, other.address));
    let slow_relays = shared.nat.slow_relays.lock();
    others.retain(|other| other.id != relay && !slow_relays.is_avoided(other.id));
    others.shuffle(&mut rand::rng());
    others
}

/// Returns true if `peer` has a direct connection, and answers a control call without a long delay.
pub(super) async fn is_answer_timely(shared: &Shared, peer: PeerId) -> bool {
    let connection = shared.pool.lock().find_direct_connection(peer).cloned();
    let Some(connection) = connection else { return false };
    let max_time = connection.get_round_trip().unwrap_or_default() + MAX_QUEUE_DELAY;
    matches!(
        timeout(max_time, call_connection::<()>(&connection, &Request::Hello)).await,
        Ok(Ok(()))
    )
}

async fn wait_for_relayed_traffic(shared: &Shared) {
    loop {
        shared.nat.relayed_packet_bytes.store(0, Ordering::Relaxed);
        sleep(SAMPLE_INTERVAL).await;
        if shared.nat.relayed_packet_bytes.load(Ordering::Relaxed) >= MIN_ACTIVE_BYTES {
            return;
        }
    }
}

/// Waits until `relay` is persistently late while others are not, and returns one of those.
pub(super) async fn find_faster_relay(shared: &Shared, relay: PeerId) -> Contact {
    loop {
        let _ = timeout(IDLE_SAMPLE_INTERVAL, wait_for_relayed_traffic(shared)).await;
        let mut late_count = u32::from(!is_answer_timely(shared, relay).await);
        while late_count > 0 {
            sleep(SAMPLE_INTERVAL).await;
            let Some(other) = list_other_relays(shared, relay).pop() else { break };
            match tokio::join!(is_answer_timely(shared, relay), is_answer_timely(shared, other.id))
            {
                (true, _) => late_count -= 1,
                (false, true) if late_count + 1 == MAX_LATE_COUNT => return other,
                (false, is_other_timely) => late_count += u32::from(is_other_timely),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn relay_is_avoided_twice_as_long_each_time() {
        let (mut slow_relays, relay) = (SlowRelays::default(), PeerId([1; 16]));
        for seconds in [60, 120, 240] {
            slow_relays.record_relay(relay);
            tokio::time::advance(Duration::from_secs(seconds - 1)).await;
            assert!(slow_relays.is_avoided(relay));
            tokio::time::advance(Duration::from_secs(1)).await;
            assert!(!slow_relays.is_avoided(relay));
        }
    }
}
