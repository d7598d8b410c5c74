//! The failure detector: one peer's record of how its calls to the others have ended.
//!
//! Only the transport's verdict counts: a refused or broken connection, or one that stayed silent
//! although it was pinged. A peer that is merely slow to answer is alive. Treating it as dead would
//! add repair to its neighbours' load, and make them slow too.
//!
//! Every time is a reading of one monotonic clock.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use crate::{PeerId, repair_policy::ReturnModel, timing::Timing};

/// Consecutive failed calls to one peer.
struct Failures {
    /// When the first of them was sent.
    start: Duration,
    /// When the first of them failed.
    first_end: Duration,
    /// When the last of them failed.
    end: Duration,
    /// True once a call has failed that was sent after `first_end`.
    is_repeated: bool,
    /// True if the host has answered one of them: the peer's process is not running.
    is_absent: bool,
}

/// The evidence that a peer has failed. A later variant is stronger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Suspicion {
    /// The last call did not fail.
    None,
    /// One connection has broken, which may have failed several calls.
    Suspected,
    /// A later call has failed too, or gossip says that the peer is dead.
    Confirmed,
}

/// What one peer knows of the health of the others.
pub struct PeerHealth {
    timing: Arc<Timing>,
    failures: BTreeMap<PeerId, Failures>,
    last_answer_time: Duration,
    /// When each peer last answered, if that was recently.
    answer_times: BTreeMap<PeerId, Duration>,
    /// The peers that were silent throughout a read, and until when other reads avoid them.
    avoidance_ends: BTreeMap<PeerId, Duration>,
    returns: ReturnModel,
    new_suspects: VecDeque<PeerId>,
}

impl PeerHealth {
    /// Starts without any suspicion.
    pub fn new(timing: Arc<Timing>) -> PeerHealth {
        PeerHealth {
            timing,
            failures: BTreeMap::new(),
            last_answer_time: Duration::ZERO,
            answer_times: BTreeMap::new(),
            avoidance_ends: BTreeMap::new(),
            returns: ReturnModel::default(),
            new_suspects: VecDeque::new(),
        }
    }

    /// Records that `peer` has answered a call, even if with a refusal.
    pub fn handle_answer(&mut self, peer: PeerId, now: Duration) {
        self.failures.remove(&peer);
        self.avoidance_ends.remove(&peer);
        self.last_answer_time = now;
        self.answer_times.insert(peer, now);
    }

    /// Records that a call to `peer`, sent at `start`, has failed.
    pub fn handle_failure(&mut self, peer: PeerId, start: Duration, now: Duration) {
        self.answer_times.remove(&peer);
        if let Some(failures) = self.failures.get_mut(&peer) {
            failures.end = now;
            failures.is_repeated |= start >= failures.first_end;
        } else {
            let failures =
                Failures { start, first_end: now, end: now, is_repeated: false, is_absent: false };
            self.failures.insert(peer, failures);
            self.new_suspects.push_back(peer);
        }
    }

    /// Records that the last failed call to `peer` was refused by its host. Slowness cannot cause that.
    pub fn handle_absence(&mut self, peer: PeerId) {
        self.failures.entry(peer).and_modify(|failures| failures.is_absent = true);
    }

    /// Records that a read which began at `start` has ended without `peer`. Unless it has answered
    /// another call since, reads avoid it briefly. A paused peer would otherwise delay every read
    /// until it is suspected, and then resume with their backlog.
    pub fn handle_overdue_answer(&mut self, peer: PeerId, start: Duration, now: Duration) {
        // An answer in the first half of the read may have been sent before it began.
        if self.answer_times.get(&peer).is_none_or(|time| *time < (start + now) / 2) {
            self.avoidance_ends.insert(peer, now + self.timing.avoidance_duration);
        }
    }

    /// Records that gossip has brought a new record of `peer`.
    pub fn handle_gossip(&mut self, peer: PeerId, is_dead: bool, now: Duration) {
        if is_dead {
            self.returns.record_departure(peer, now);
            self.new_suspects.push_back(peer);
        } else {
            self.returns.record_return(peer, now);
            self.failures.remove(&peer);
        }
    }

    /// Forgets the failures that have not recurred, so that a later one starts anew.
    pub fn handle_tick(&mut self, now: Duration) {
        self.failures.retain(|_, failures| now < failures.end + self.timing.failure_retention);
        self.answer_times.retain(|_, time| now < *time + self.timing.answer_retention);
        self.avoidance_ends.retain(|_, end| now < *end);
    }

    /// Returns the next peer that has begun to fail, or has been reported dead.
    pub fn poll_new_suspect(&mut self) -> Option<PeerId> {
        self.new_suspects.pop_front()
    }

    /// Returns the evidence of this peer's own calls against `peer`.
    pub fn get_suspicion(&self, peer: PeerId) -> Suspicion {
        match self.failures.get(&peer) {
            None => Suspicion::None,
            Some(failures) if failures.is_repeated => Suspicion::Confirmed,
            Some(_) => Suspicion::Suspected,
        }
    }

    /// Returns since when every call to `peer` has failed.
    pub fn get_failure_start(&self, peer: PeerId) -> Option<Duration> {
        self.failures.get(&peer).map(|failures| failures.start)
    }

    /// Returns true if the host of `peer` has refused a call since the peer last answered.
    pub fn is_absent(&self, peer: PeerId) -> bool {
        self.failures.get(&peer).is_some_and(|failures| failures.is_absent)
    }

    /// Returns the peers whose last call failed.
    pub fn list_suspects(&self) -> Vec<PeerId> {
        self.failures.keys().copied().collect()
    }

    /// Returns true if reads should rank `peer` last.
    pub fn is_avoided(&self, peer: PeerId, now: Duration) -> bool {
        self.avoidance_ends.get(&peer).is_some_and(|end| now < *end)
    }

    /// Returns true if `peer` has answered recently, and has not failed since.
    pub fn is_responsive(&self, peer: PeerId) -> bool {
        self.answer_times.contains_key(&peer)
    }

    /// Returns true if peers have answered before, but none for longer than a silent one takes to fail.
    pub fn is_isolated(&self, now: Duration) -> bool {
        !self.last_answer_time.is_zero()
            && now > self.last_answer_time + self.timing.silence_detection_time
    }

    /// Returns true if others should be told that `peer` is dead. A peer that reaches nobody waits
    /// longer, because the fault is probably its own.
    pub fn should_report_death(&self, peer: PeerId) -> bool {
        self.failures.get(&peer).is_some_and(|Failures { start, end, .. }| {
            let delay = match self.last_answer_time > *start {
                true => self.timing.death_report_delay,
                false => self.timing.isolated_death_report_delay,
            };
            end.saturating_sub(*start) >= delay
        })
    }

    /// Returns how long a lone failed holder may take to return; see [`ReturnModel::choose_grace`].
    pub fn get_return_grace(&self, now: Duration) -> Option<Duration> {
        self.returns.choose_grace(now, self.timing.max_return_grace)
    }

    /// Returns true if peers are leaving much faster than usual.
    pub fn is_storm(&self, now: Duration) -> bool {
        self.returns.is_storm(now)
    }
}
