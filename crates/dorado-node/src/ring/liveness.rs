//! The failure detector: this peer's own record of calls that failed.
//!
//! Only the transport's verdict counts: a refused or broken connection, or one that stayed silent
//! although it was pinged. A peer that is merely slow to answer is alive. Treating it as dead would
//! add repair to its neighbours' load, and make them slow too.

use std::{collections::BTreeMap, time::Duration};

use dorado_core::{Descriptor, PeerId, SlotSet, repair_policy::ReturnModel};
use dorado_runtime::Instant;

use crate::peer::Peer;

/// The longest that a range waits for a lone failed holder to return, in failure timeouts.
const MAX_GRACE_TIMEOUTS: u32 = 100;

/// Consecutive failed calls to one peer.
struct Failures {
    /// When the first of them was sent.
    start: Instant,
    /// When the first of them failed.
    first_end: Instant,
    /// When the last of them failed.
    end: Instant,
    /// True once a call has failed that was sent after `first_end`.
    is_repeated: bool,
}

pub struct Liveness {
    failure_timeout: Duration,
    failures: BTreeMap<PeerId, Failures>,
    last_success: Instant,
    /// When each peer last answered, if that was recently.
    answer_times: BTreeMap<PeerId, Instant>,
    /// The peers that were silent throughout a read, and until when other reads avoid them.
    avoidance_ends: BTreeMap<PeerId, Instant>,
    pub returns: ReturnModel,
}

impl Liveness {
    pub fn new(failure_timeout: Duration) -> Liveness {
        let (failures, last_success, answer_times, avoidance_ends, returns) = Default::default();
        Liveness { failure_timeout, failures, last_success, answer_times, avoidance_ends, returns }
    }

    /// Lets reads avoid `peer` briefly, unless it has answered any call since `start`. A paused peer
    /// would otherwise delay every read until it is suspected, and then resume with their backlog.
    pub fn avoid_if_silent(&mut self, peer: PeerId, start: Instant, now: Instant) {
        if self.answer_times.get(&peer).is_none_or(|time| *time <= start) {
            self.avoidance_ends.insert(peer, now + self.failure_timeout / 3);
        }
    }

    pub fn is_avoided(&self, peer: PeerId, now: Instant) -> bool {
        self.avoidance_ends.get(&peer).is_some_and(|end| now < *end)
    }

    /// Returns since when every call to `peer` has failed.
    pub fn get_failure_start(&self, peer: PeerId) -> Option<Instant> {
        self.failures.get(&peer).map(|failures| failures.start)
    }

    /// Returns true if others should be told that `peer` is dead. A peer that reaches nobody waits
    /// longer, because the fault is probably its own.
    pub fn should_report_death(&self, peer: PeerId) -> bool {
        self.failures.get(&peer).is_some_and(|Failures { start, end, .. }| {
            let is_connected = self.last_success > *start;
            end.saturating_sub(*start)
                >= if is_connected { self.failure_timeout / 20 } else { self.failure_timeout * 3 }
        })
    }

    /// Returns how long a lone failed holder may take to return.
    pub fn get_return_grace(&self, now: Instant) -> Option<Duration> {
        self.returns.choose_grace(now, self.failure_timeout * MAX_GRACE_TIMEOUTS)
    }

    pub fn list_suspects(&self) -> Vec<PeerId> {
        self.failures.keys().copied().collect()
    }

    pub fn forget_peer(&mut self, peer: PeerId) {
        self.failures.remove(&peer);
    }

    /// Forgets failures that have not recurred, so that a later one starts anew.
    pub fn expire_failures(&mut self, now: Instant) {
        self.failures.retain(|_, failures| now < failures.end + self.failure_timeout * 5);
        self.answer_times.retain(|_, time| now < *time + self.failure_timeout * 2);
        self.avoidance_ends.retain(|_, end| now < *end);
    }
}

impl Peer {
    pub fn record_success(&self, peer: PeerId) {
        if peer != self.get_id() {
            let mut liveness = self.liveness.lock();
            liveness.forget_peer(peer);
            liveness.avoidance_ends.remove(&peer);
            liveness.last_success = self.runtime.now();
            liveness.answer_times.insert(peer, self.runtime.now());
        }
    }

    /// Records that a call to `peer`, sent at `start`, has failed.
    pub fn record_failure(&self, peer: PeerId, start: Instant) {
        let mut liveness = self.liveness.lock();
        let end = self.runtime.now();
        liveness.answer_times.remove(&peer);
        let is_first = !liveness.failures.contains_key(&peer);
        let first = Failures { start, first_end: end, end, is_repeated: false };
        let failures = liveness.failures.entry(peer).or_insert(first);
        failures.end = end;
        failures.is_repeated |= !is_first && start >= failures.first_end;
        drop(liveness);
        if is_first {
            self.tasks.notify_suspicion(peer);
        }
    }

    /// Returns true if the last call to `peer` failed, or gossip says that it is dead.
    pub fn is_suspected(&self, peer: PeerId) -> bool {
        let has_failed = self.liveness.lock().failures.contains_key(&peer);
        has_failed || self.is_reported_dead(peer)
    }

    /// Returns true if `peer` is suspected for more than one broken connection: a later call has
    /// failed too, or gossip says that it is dead.
    pub fn is_failure_confirmed(&self, peer: PeerId) -> bool {
        let is_repeated = self.liveness.lock().failures.get(&peer).is_some_and(|f| f.is_repeated);
        is_repeated || self.is_reported_dead(peer)
    }

    fn is_reported_dead(&self, peer: PeerId) -> bool {
        self.membership.lock().table.get_record(peer).is_some_and(|record| record.is_dead)
    }

    /// Returns the slots whose peers have answered a call within the last two failure timeouts.
    pub fn get_responsive_slots(&self, descriptor: &Descriptor) -> SlotSet {
        let liveness = self.liveness.lock();
        SlotSet::from_predicate(|index| {
            liveness.answer_times.contains_key(&descriptor.slots[index].contact.id)
        })
    }

    pub fn get_suspected_slots(&self, descriptor: &Descriptor) -> SlotSet {
        SlotSet::from_predicate(|index| self.is_suspected(descriptor.slots[index].contact.id))
    }
}
