//! A token bucket that all connections share, served in class priority.
//!
//! A connection reserves bytes before it uses the socket, and afterwards settles the difference
//! between the reservation and the real count. The balance may be negative, and nothing is granted
//! until it is repaid. So every byte is paid for, including pings and handshakes, which are charged
//! without waiting. Control and foreground traffic have a bounded overdraft, so they do not wait
//! for the debt of a background grant.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use dorado_net::TrafficClass;
use parking_lot::{Mutex, MutexGuard};
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, timeout},
};

use crate::{
    priority::{ClassSelector, PerClass, ShortestFirstQueue},
    tls::MAX_IO_BYTES,
};

/// The bucket holds this much time's worth of bytes, which absorbs late timers.
const BURST_SECONDS: f64 = 0.02;
/// Control and foreground traffic are served until the debt is this much time's worth of bytes.
/// The two differ by more than a grant, so control traffic does not wait for a foreground one.
const OVERDRAFT_SECONDS: [f64; 2] = [0.04, 0.025];
/// A grant is this much time's worth of bytes: longer than the timer's resolution, so that grants
/// are made one at a time and priority decides each.
const QUANTUM_SECONDS: f64 = 0.008;
/// The lower bound on a full grant, which keeps the framing overhead under 2%.
const MIN_QUANTUM_BYTES: usize = 2 << 10;

/// A request for tokens that waits in a [`RateLimiter`].
#[derive(Default)]
pub(crate) struct Ticket(Option<(oneshot::Receiver<usize>, Arc<AtomicUsize>)>);

impl Ticket {
    pub fn is_waiting(&self) -> bool {
        self.0.is_some()
    }
}

struct Waiter {
    byte_count: usize,
    /// The ticket updates this, because a shorter message may arrive during the wait.
    remaining_bytes: Arc<AtomicUsize>,
    sender: oneshot::Sender<usize>,
}

struct Bucket {
    bytes_per_second: f64,
    /// The fraction of `bytes_per_second` that is earned.
    share: f64,
    balance_bytes: f64,
    /// What acknowledgements may still be charged.
    acknowledgement_bytes: f64,
    refilled_at: Instant,
    /// At most one waiter for each connection and class.
    waiters: PerClass<ShortestFirstQueue<Waiter>>,
    selector: ClassSelector,
    is_dispatching: bool,
}

impl Bucket {
    fn get_waiting_classes(&self) -> PerClass<bool> {
        self.waiters.each_ref().map(|waiters| !waiters.is_empty())
    }

    /// Returns the bytes that must be earned before the next grant to the classes in `is_ready`.
    ///
    /// A background class that takes its turn ahead of foreground traffic shares the overdraft, so
    /// that the foreground traffic waits only for that turn.
    fn get_shortfall_bytes(&self, is_ready: PerClass<bool>) -> f64 {
        let overdraft_seconds = (OVERDRAFT_SECONDS.into_iter().zip(is_ready))
            .find_map(|(seconds, is_ready)| is_ready.then_some(seconds))
            .unwrap_or(0.0);
        -self.balance_bytes - overdraft_seconds * self.bytes_per_second
    }

    fn record_grant(&mut self, is_ready: PerClass<bool>, index: usize, byte_count: usize) {
        self.balance_bytes -= byte_count as f64;
        self.selector.record_turn(is_ready, index, byte_count);
    }
}

pub(crate) struct RateLimiter {
    bucket: Mutex<Bucket>,
    /// Ends the dispatcher's sleep when a waiter with an overdraft arrives.
    dispatcher_wakeup: Notify,
}

impl RateLimiter {
    pub fn new(bytes_per_second: u64) -> Arc<RateLimiter> {
        let bucket = Mutex::new(Bucket {
            bytes_per_second: bytes_per_second as f64,
            share: 1.0,
            balance_bytes: 0.0,
            acknowledgement_bytes: 0.0,
            refilled_at: Instant::now(),
            waiters: Default::default(),
            selector: ClassSelector::default(),
            is_dispatching: false,
        });
        Arc::new(RateLimiter { bucket, dispatcher_wakeup: Notify::new() })
    }

    pub fn get_bytes_per_second(&self) -> f64 {
        self.bucket.lock().bytes_per_second
    }

    pub fn set_bytes_per_second(&self, bytes_per_second: f64) {
        self.lock_and_refill().bytes_per_second = bytes_per_second;
    }

    /// Grants only the fraction `share` of the rate, which stays as it is.
    pub fn set_share(&self, share: f64) {
        self.lock_and_refill().share = share;
    }

    /// Returns the bytes that were charged and are not yet earned.
    pub fn get_debt_bytes(&self) -> f64 {
        -self.lock_and_refill().balance_bytes.min(0.0)
    }

    pub fn is_class_waiting(&self, class: TrafficClass) -> bool {
        !self.bucket.lock().waiters[class.get_priority_index()].is_empty()
    }

    /// Reserves up to `max_bytes` and returns the count. `ticket` keeps the position in the queue.
    /// Within `class`, the waiter whose message has the fewest `remaining_bytes` goes first.
    pub fn poll_reserve(
        self: &Arc<Self>,
        context: &mut Context,
        ticket: &mut Ticket,
        class: TrafficClass,
        max_bytes: usize,
        remaining_bytes: usize,
    ) -> Poll<usize> {
        let (receiver, shared_remaining_bytes) = match &mut ticket.0 {
            Some(waiting) => waiting,
            None => {
                let mut bucket = self.lock_and_refill();
                let quantum_bytes = (bucket.bytes_per_second * QUANTUM_SECONDS) as usize;
                let byte_count =
                    max_bytes.min(quantum_bytes.clamp(MIN_QUANTUM_BYTES, MAX_IO_BYTES));
                let (index, mut is_ready) =
                    (class.get_priority_index(), bucket.get_waiting_classes());
                let has_waiters = std::mem::replace(&mut is_ready[index], true);
                if !has_waiters
                    && bucket.selector.select_class(is_ready) == Some(index)
                    && bucket.get_shortfall_bytes(is_ready) <= 0.0
                {
                    bucket.record_grant(is_ready, index, byte_count);
                    return Poll::Ready(byte_count);
                }
                let (sender, receiver) = oneshot::channel();
                let remaining_bytes = Arc::new(AtomicUsize::new(remaining_bytes));
                let waiter =
                    Waiter { byte_count, remaining_bytes: remaining_bytes.clone(), sender };
                bucket.waiters[index].push_item(waiter);
                if !std::mem::replace(&mut bucket.is_dispatching, true) {
                    tokio::spawn(self.clone().dispatch_grants());
                } else if !has_waiters && !class.is_background() {
                    self.dispatcher_wakeup.notify_one();
                }
                ticket.0.insert((receiver, remaining_bytes))
            }
        };
        shared_remaining_bytes.store(remaining_bytes, Ordering::Relaxed);
        // The sender lives in `self` until it has sent.
        let byte_count = ready!(Pin::new(receiver).poll(context)).unwrap_or_default();
        ticket.0 = None;
        Poll::Ready(byte_count)
    }

    /// Charges `used_bytes` in place of `reserved_bytes`.
    pub fn settle_reservation(&self, reserved_bytes: usize, used_bytes: usize) {
        let mut bucket = self.lock_and_refill();
        bucket.balance_bytes += reserved_bytes as f64 - used_bytes as f64;
        if reserved_bytes > used_bytes {
            let is_ready = bucket.get_waiting_classes();
            bucket.selector.record_refund(is_ready, reserved_bytes - used_bytes);
        }
    }

    /// Charges the acknowledgements of the other direction's packets. They cannot be held back, so
    /// they are charged only up to half the rate, or they could starve this direction.
    pub fn charge_acknowledgements(&self, byte_count: usize) {
        if byte_count > 0 {
            let mut bucket = self.lock_and_refill();
            let charged_bytes = bucket.acknowledgement_bytes.min(byte_count as f64);
            bucket.acknowledgement_bytes -= charged_bytes;
            bucket.balance_bytes -= charged_bytes;
        }
    }

    fn lock_and_refill(&self) -> MutexGuard<'_, Bucket> {
        let mut bucket = self.bucket.lock();
        let now = Instant::now();
        let earned_bytes =
            (now - bucket.refilled_at).as_secs_f64() * bucket.bytes_per_second * bucket.share;
        bucket.balance_bytes =
            (bucket.balance_bytes + earned_bytes).min(bucket.bytes_per_second * BURST_SECONDS);
        bucket.acknowledgement_bytes = (bucket.acknowledgement_bytes + earned_bytes / 2.0)
            .min(bucket.bytes_per_second * BURST_SECONDS);
        bucket.refilled_at = now;
        bucket
    }

    /// Serves the waiters until none is left.
    async fn dispatch_grants(self: Arc<Self>) {
        while let Some(delay) = self.grant_next_waiter() {
            match delay {
                // The connection that was just served must queue again before the next choice.
                Duration::ZERO => tokio::task::yield_now().await,
                delay => drop(timeout(delay, self.dispatcher_wakeup.notified()).await),
            }
        }
    }

    /// Serves one waiter if the balance allows. Returns the delay before the next attempt, or
    /// `None` if nothing waits.
    fn grant_next_waiter(&self) -> Option<Duration> {
        let mut bucket = self.lock_and_refill();
        let is_ready = bucket.get_waiting_classes();
        let Some(index) = bucket.selector.select_class(is_ready) else {
            bucket.is_dispatching = false;
            return None;
        };
        let seconds = bucket.get_shortfall_bytes(is_ready) / bucket.bytes_per_second;
        if seconds > 0.0 {
            // A settlement may repay the debt sooner, so the sleep is no longer than a quantum.
            return Some(Duration::from_secs_f64(seconds.clamp(1e-6, QUANTUM_SECONDS)));
        }
        if let Some(Waiter { byte_count, sender, .. }) =
            bucket.waiters[index].pop_item(|waiter| waiter.remaining_bytes.load(Ordering::Relaxed))
            && sender.send(byte_count).is_ok()
        {
            bucket.record_grant(is_ready, index, byte_count);
        }
        Some(Duration::ZERO)
    }
}
