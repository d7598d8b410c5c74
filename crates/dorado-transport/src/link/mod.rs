//! One direction of this peer's link: its rate, and the limiter that all connections share.

mod estimate;
mod sampling;
mod share;

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;

pub(crate) use self::sampling::Delivery;
use self::{
    estimate::Estimate,
    sampling::{ArrivalSampler, BurstSampler},
    share::Share,
};
use crate::limiter::RateLimiter;

struct State {
    estimate: Estimate,
    share: Share,
    /// The downlink uses the first, and the uplink the second.
    samplers: (ArrivalSampler, BurstSampler),
}

impl State {
    fn record_delivery(&mut self, byte_count: usize, sample: Option<f64>, now: Instant) {
        self.estimate.record_delivery(byte_count, sample, now);
        self.share.record_delivery(byte_count, now);
    }

    fn get_allowed_rate(&self) -> f64 {
        self.estimate.get_rate().min(self.share.get_cap())
    }
}

pub(crate) struct Link {
    /// `None` without a limit. It runs at this peer's share of the link's rate.
    pub limiter: Option<Arc<RateLimiter>>,
    state: Mutex<State>,
}

impl Link {
    pub fn new(limit_bytes_per_second: Option<u64>) -> Arc<Link> {
        let now = Instant::now();
        let estimate = Estimate::new(limit_bytes_per_second.map(|limit| limit as f64));
        Arc::new(Link {
            limiter: limit_bytes_per_second.map(RateLimiter::new),
            state: Mutex::new(State {
                estimate,
                share: Share::new(now),
                samplers: (ArrivalSampler::new(now), BurstSampler::default()),
            }),
        })
    }

    /// Returns the estimated rate of the link, or the limit if that is lower.
    pub fn get_bytes_per_second(&self) -> f64 {
        self.state.lock().estimate.get_rate()
    }

    /// Returns true if the link has overflowed, so that bursts above its rate are not safe.
    pub fn has_overflowed(&self) -> bool {
        self.state.lock().estimate.has_overflowed()
    }

    fn update_state(&self, update: impl FnOnce(&mut State, Instant)) {
        let mut state = self.state.lock();
        let old_rate = state.get_allowed_rate();
        update(&mut state, Instant::now());
        let rate = state.get_allowed_rate();
        state.estimate.is_capped = rate < state.estimate.get_rate();
        if let Some(limiter) = self.limiter.as_ref().filter(|_| rate != old_rate) {
            limiter.set_bytes_per_second(rate);
        }
    }

    /// Records bytes of QUIC packets that have arrived on the downlink.
    pub fn record_arrival(&self, byte_count: usize) {
        self.update_state(|state, now| {
            let sample = state.samplers.0.record_arrival(byte_count, now);
            state.record_delivery(byte_count, sample, now);
        });
    }

    /// Records QUIC packets that have crossed the uplink.
    pub fn record_delivery(&self, delivery: Delivery) {
        self.update_state(|state, now| {
            let sample = state.samplers.1.record_delivery(delivery, state.estimate.get_rate());
            state.record_delivery(delivery.byte_count, sample, now);
        });
    }

    /// Records the queueing delay of a connection in this direction.
    pub fn record_delay(&self, delay_ms: u16) {
        self.update_state(|state, now| {
            state.share.record_delay(delay_ms, state.estimate.get_peak_rate(), now);
        });
    }

    /// Records bytes that this peer has sent and lost. Sending them again counts against the limit.
    pub fn record_loss(&self, byte_count: usize) {
        self.update_state(|state, now| state.estimate.record_loss(byte_count, now));
        self.limiter.iter().for_each(|limiter| limiter.settle_reservation(0, byte_count));
    }

    /// Records that the sender `reporter` has lost many packets to this peer.
    pub fn record_overflow_report(&self, reporter: u64) {
        self.update_state(|state, now| state.estimate.record_overflow_report(reporter, now));
    }
}
