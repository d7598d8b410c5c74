//! Decides when each dial may start: by its destination's backoff, the dial rate and its class.
//!
//! A call waits for its dial, and is never failed from the memory of an earlier one. So
//! `Unreachable` is always the result of a dial that started after the call was submitted or was in
//! progress then, and a dial that waits too long for this peer's own limits is `Refused`.

use std::{net::SocketAddr, time::Duration};

use dorado_core::PeerId;
use dorado_net::{DIAL_BURST_SECONDS, Destination, FOREGROUND_DIAL_TOKENS, TrafficClass};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::TransportOptions;

/// The limit on dials that wait.
pub(crate) const MAX_WAITING_DIALS: usize = 1024;
/// The limit on destinations with a backoff.
const MAX_BACKOFF_COUNT: usize = 4096;
/// The failures after which a backoff has its maximum.
const BACKOFF_STEP_COUNT: u32 = 5;
/// A backoff is forgotten after this many timeouts without a failure.
const BACKOFF_MEMORY_TIMEOUTS: u32 = 10;

pub(crate) type DialKey = (SocketAddr, Option<PeerId>);

/// How much a failed connection has cost both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FailureCost {
    /// The kernel rejected the dial. The peer is down, and should be found soon after its restart.
    Low,
    /// A handshake was started, or the other end was silent. It may be overloaded.
    High,
}

struct Backoff {
    failure_count: u32,
    cost: FailureCost,
    retry_at: Instant,
}

/// Orders the waiting dials of the control and foreground classes.
#[derive(Clone, Copy, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum DialUrgency {
    /// Dials that have started wait for its destination to introduce them.
    Relay,
    Awaited,
    /// Its callers have left, as after a quorum, or it has no call.
    Unawaited,
}

struct WaitingDial {
    connection_id: u64,
    destination: Destination,
    /// The highest class among its calls.
    class: TrafficClass,
    urgency: DialUrgency,
    /// When it was queued or, if later, when its backoff ends.
    ready_at: Instant,
}

/// How many more dials the connection limits allow.
#[derive(Clone, Copy)]
pub(crate) struct DialCapacity {
    pub foreground_count: usize,
    pub background_count: usize,
}

/// The result of [`DialQueue::poll_dials`].
#[derive(Default)]
pub(crate) struct DialSchedule {
    pub started: Vec<(u64, Destination)>,
    /// The connections that have waited too long, and the limit that they waited for.
    pub expired: Vec<(u64, String)>,
    /// The dials that wait only for capacity.
    pub blocked_count: usize,
    /// When to poll again, if nothing else changes.
    pub next_poll_at: Option<Instant>,
}

pub(crate) struct DialQueue {
    dials_per_second: f64,
    timeout: Duration,
    tokens: f64,
    refilled_at: Instant,
    waiting: Vec<WaitingDial>,
    /// Control or foreground.
    last_started_class: TrafficClass,
    backoffs: FxHashMap<DialKey, Backoff>,
}

impl DialQueue {
    pub fn new(options: &TransportOptions) -> DialQueue {
        DialQueue {
            dials_per_second: options.dials_per_second.into(),
            timeout: options.silence_timeout,
            tokens: f64::INFINITY,
            refilled_at: Instant::now(),
            waiting: Vec::new(),
            last_started_class: TrafficClass::Foreground,
            backoffs: FxHashMap::default(),
        }
    }

    pub fn get_waiting_count(&self) -> usize {
        self.waiting.len()
    }

    /// Returns the number of control and foreground dials that wait, and not for their backoff.
    pub fn count_urgent_dials(&self) -> usize {
        let now = Instant::now();
        self.waiting
            .iter()
            .filter(|dial| !dial.class.is_background() && dial.ready_at <= now)
            .count()
    }

    pub fn push_dial(&mut self, connection_id: u64, destination: Destination, class: TrafficClass) {
        self.push_delayed_dial(connection_id, destination, class, Duration::ZERO);
    }

    pub fn push_delayed_dial(
        &mut self,
        connection_id: u64,
        destination: Destination,
        class: TrafficClass,
        delay: Duration,
    ) {
        let backoff = self.backoffs.get(&(destination.address, destination.peer));
        let ready_at = Instant::now() + delay;
        let ready_at = backoff.map_or(ready_at, |backoff| backoff.retry_at.max(ready_at));
        let urgency = DialUrgency::Awaited;
        self.waiting.push(WaitingDial { connection_id, destination, class, urgency, ready_at });
    }

    /// `get_urgency` takes the connection id and the destination of each waiting dial.
    pub fn update_urgencies(&mut self, get_urgency: impl Fn(u64, Destination) -> DialUrgency) {
        for dial in self.waiting.iter_mut().filter(|dial| !dial.class.is_background()) {
            dial.urgency = get_urgency(dial.connection_id, dial.destination);
        }
    }

    /// Sorts by class, but lets control and foreground dials of one urgency alternate. Otherwise a
    /// peer's gossip and surveys would take every socket that its client waits for.
    fn sort_dials(&mut self) {
        self.waiting.sort_by_key(|dial| (dial.class, dial.connection_id));
        let mut dial_counts = FxHashMap::default();
        self.waiting.sort_by_cached_key(|dial| {
            if dial.class.is_background() {
                return (Some(dial.class), DialUrgency::Awaited, 0, false);
            }
            let index = dial_counts.entry((dial.urgency, dial.class)).or_insert(0);
            *index += 1;
            (None, dial.urgency, *index, dial.class == self.last_started_class)
        });
    }

    /// Raises the class of a waiting dial to `class`. Returns true if that changed it.
    pub fn raise_class(&mut self, connection_id: u64, class: TrafficClass) -> bool {
        let dial = self.waiting.iter_mut().find(|dial| dial.connection_id == connection_id);
        dial.filter(|dial| class < dial.class).map(|dial| dial.class = class).is_some()
    }

    pub fn remove_dial(&mut self, connection_id: u64) {
        self.waiting.retain(|dial| dial.connection_id != connection_id);
    }

    /// Removes a waiting dial to `peer`, and returns its connection id.
    pub fn take_dial(&mut self, peer: PeerId) -> Option<u64> {
        let index = self.waiting.iter().position(|dial| dial.destination.peer == Some(peer))?;
        Some(self.waiting.remove(index).connection_id)
    }

    /// Returns true if the host of `key` has rejected so many dials that their backoff has stopped growing.
    pub fn is_rejecting(&self, key: DialKey) -> bool {
        self.backoffs.get(&key).is_some_and(|backoff| {
            backoff.cost == FailureCost::Low && backoff.failure_count > BACKOFF_STEP_COUNT
        })
    }

    pub fn clear_backoff(&mut self, key: DialKey) {
        if self.backoffs.remove(&key).is_some() {
            let has_key =
                |dial: &&mut WaitingDial| (dial.destination.address, dial.destination.peer) == key;
            self.waiting.iter_mut().filter(has_key).for_each(|dial| dial.ready_at = Instant::now());
        }
    }

    /// Delays the next dial to `key`. The first retry is immediate, so that a failure is confirmed
    /// quickly. `jitter` is between 0 and 1.
    pub fn record_failure(&mut self, key: DialKey, cost: FailureCost, jitter: f64) {
        let (now, memory) = (Instant::now(), self.timeout * BACKOFF_MEMORY_TIMEOUTS);
        if self.backoffs.len() >= MAX_BACKOFF_COUNT {
            self.backoffs.retain(|_, backoff| backoff.retry_at > now);
        }
        if self.backoffs.len() >= MAX_BACKOFF_COUNT {
            return;
        }
        let previous = self.backoffs.get(&key).filter(|backoff| now < backoff.retry_at + memory);
        // A rejected dial shows that the process of an earlier handshake has ended.
        let previous = previous
            .filter(|backoff| backoff.cost == FailureCost::Low || cost == FailureCost::High);
        let failure_count = previous.map_or(0, |backoff| backoff.failure_count).saturating_add(1);
        let max_delay = match cost {
            FailureCost::Low => self.timeout / 8,
            FailureCost::High => self.timeout,
        };
        let delay = match failure_count {
            1 => Duration::ZERO,
            count => max_delay / (1 << BACKOFF_STEP_COUNT.saturating_sub(count)),
        };
        let retry_at = now + delay.mul_f64(1.0 - jitter / 2.0);
        self.backoffs.insert(key, Backoff { failure_count, cost, retry_at });
    }

    /// Removes the dials that start now, and those that have waited too long.
    pub fn poll_dials(&mut self, capacity: DialCapacity) -> DialSchedule {
        let now = Instant::now();
        let elapsed_seconds = (now - std::mem::replace(&mut self.refilled_at, now)).as_secs_f64();
        let max_tokens = FOREGROUND_DIAL_TOKENS + DIAL_BURST_SECONDS * self.dials_per_second;
        self.tokens = max_tokens.min(self.tokens + elapsed_seconds * self.dials_per_second);
        let mut schedule = DialSchedule::default();
        self.sort_dials();
        self.waiting.retain(|dial| {
            let (required_tokens, max_count) = match dial.class.is_background() {
                true => (FOREGROUND_DIAL_TOKENS + 1.0, capacity.background_count),
                false => (1.0, capacity.foreground_count),
            };
            let has_token = self.tokens >= required_tokens;
            let deadline = dial.ready_at + self.timeout;
            let poll_at = if now < dial.ready_at {
                dial.ready_at
            } else if has_token && schedule.started.len() < max_count {
                self.tokens -= 1.0;
                if !dial.class.is_background() {
                    self.last_started_class = dial.class;
                }
                schedule.started.push((dial.connection_id, dial.destination));
                return false;
            } else if now >= deadline {
                let limit = match has_token {
                    true => "connection limit".to_owned(),
                    false => format!("limit of {} dials per second", self.dials_per_second),
                };
                let reason = format!("the dial waited {:?} for this peer's {limit}", self.timeout);
                schedule.expired.push((dial.connection_id, reason));
                return false;
            } else if has_token {
                schedule.blocked_count += 1;
                deadline
            } else {
                let seconds = (required_tokens - self.tokens) / self.dials_per_second;
                deadline.min(now + Duration::from_secs_f64(seconds).max(Duration::from_millis(1)))
            };
            schedule.next_poll_at = Some(schedule.next_poll_at.unwrap_or(poll_at).min(poll_at));
            true
        });
        schedule
    }
}
