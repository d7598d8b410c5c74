//! Delay-based pacing of the background classes, for one direction of a link.
//!
//! While a queue stands, the delivered rate is what the link leaves for background traffic. So above
//! the target delay the rate is set just under that, and below the target it grows.
//!
//! The delay of an interval is the median over connections of each one's minimum. The minimum ignores
//! pauses of either process, because the newest timestamp after a pause has waited for nothing. The
//! median ignores the other end's link, which only some connections cross.
//!
//! Below a configured limit the pacer is inactive until a standing queue shows that the link is slower
//! than the limit, because a busy CPU also causes delay above the target.

use std::{sync::Arc, time::Duration};

use dorado_core::repair_policy::Risk;
use dorado_net::TrafficClass;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::{delay::DelaySample, limiter::RateLimiter, priority::SHARE_DIVISORS};

pub(crate) const UPLOAD_TARGET_MS: f64 = 20.0;
/// Above the upload target, so that a receiver does not react to queues that its senders control.
pub(crate) const DOWNLOAD_TARGET_MS: f64 = 35.0;
/// Added to both targets on relayed connections. A relay queues the bursts of all its clients, and
/// QUIC spreads each burst over part of a round trip, so their delay is rarely below the targets.
const RELAY_DELAY_MS: f64 = 130.0;
/// Relayed repair keeps one byte for this many of the foreground. A repair waits for
/// its slowest source, so with the usual share one saturated relay would stall most repairs.
const RELAYED_SHARE_DIVISOR: isize = 3;

const INITIAL_BYTES_PER_SECOND: f64 = 500_000.0;
/// Background traffic never stops, whatever causes the delay.
const MIN_BYTES_PER_SECOND: f64 = 32_000.0;
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// A longer interval had no continuous traffic, and says nothing about the link's rate.
const MAX_UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// The time in which an error in the delay is corrected.
const CORRECTION_MS: f64 = 500.0;
const MAX_GROWTH: f64 = 1.5;
/// The bound on growth while the delay is above the target.
const MAX_RECOVERY: f64 = 1.25;
const MAX_REDUCTION: f64 = 0.5;
/// A standing queue is emptied once in this many intervals, so that connections that were opened
/// meanwhile learn their true minimum delay.
const DRAIN_PERIOD_INTERVALS: u32 = 50;
/// A queue is standing if the delay exceeds this in `STANDING_INTERVAL_COUNT` consecutive intervals.
const STANDING_DELAY_MS: f64 = 100.0;
const STANDING_INTERVAL_COUNT: u32 = 5;
/// Below a limit, a delay up to `STANDING_DELAY_MS` leaves at least this share of the link's rate.
const MIN_LINK_SHARE: f64 = 0.8;
/// The rate of an inactive pacer, at which no request waits.
pub(crate) const INACTIVE_BYTES_PER_SECOND: f64 = 1e12;

/// The control law, with no clock and no I/O.
pub(crate) struct RateController {
    target_ms: f64,
    bytes_per_second: f64,
    /// Consecutive intervals with no queue. Growth accelerates with them.
    empty_interval_count: u32,
    queued_interval_count: u32,
}

impl RateController {
    pub fn new(target_ms: f64) -> RateController {
        RateController {
            target_ms,
            bytes_per_second: INITIAL_BYTES_PER_SECOND,
            empty_interval_count: 0,
            queued_interval_count: 0,
        }
    }

    /// Applies one interval's measurements, and returns the rate for the next. Rates are in bytes
    /// per second.
    pub fn update_rate(&mut self, delay_ms: f64, delivered_rate: f64, min_rate: f64) -> f64 {
        let rate = self.bytes_per_second;
        let correction = (self.target_ms - delay_ms) / CORRECTION_MS;
        let is_queue_empty = delay_ms <= self.target_ms / 2.0;
        let new_rate = if delay_ms > self.target_ms {
            // Feedback is late, so reductions of `rate` itself would compound and empty the link.
            (delivered_rate * (1.0 + correction)).clamp(rate * MAX_REDUCTION, rate * MAX_RECOVERY)
        } else if delivered_rate < rate / 2.0 {
            // An unused rate is no evidence that the link can carry more.
            rate
        } else {
            let acceleration = (self.empty_interval_count / 2).max(1);
            rate * (1.0 + correction * f64::from(acceleration)).min(MAX_GROWTH)
        };
        (self.empty_interval_count, self.queued_interval_count) = match is_queue_empty {
            true => (self.empty_interval_count.saturating_add(1), 0),
            false => (0, (self.queued_interval_count + 1) % DRAIN_PERIOD_INTERVALS),
        };
        let min_rate = min_rate.max(MIN_BYTES_PER_SECOND);
        self.bytes_per_second = new_rate.max(min_rate);
        match self.queued_interval_count == DRAIN_PERIOD_INTERVALS - 1 {
            true => (new_rate * MAX_REDUCTION).max(min_rate),
            false => self.bytes_per_second,
        }
    }
}

/// Decides when a [`RateController`] applies below a configured limit.
pub(crate) struct LimitGate {
    limit_bytes_per_second: f64,
    /// The lowest delivered rate during a standing queue. `None` while the pacer is inactive.
    link_bytes_per_second: Option<f64>,
    /// Consecutive intervals above `STANDING_DELAY_MS`, and the sum of their delivered rates.
    delayed_intervals: (u32, f64),
}

impl LimitGate {
    pub fn new(limit_bytes_per_second: f64) -> LimitGate {
        LimitGate {
            limit_bytes_per_second,
            link_bytes_per_second: None,
            delayed_intervals: (0, 0.0),
        }
    }

    /// Wraps [`RateController::update_rate`].
    pub fn update_rate(
        &mut self,
        controller: &mut RateController,
        delay_ms: f64,
        delivered_rate: f64,
        min_rate: f64,
    ) -> f64 {
        let is_delayed = delay_ms > STANDING_DELAY_MS;
        let (interval_count, rate_sum) = std::mem::take(&mut self.delayed_intervals);
        let (interval_count, rate_sum) = (interval_count + 1, rate_sum + delivered_rate);
        if is_delayed && interval_count < STANDING_INTERVAL_COUNT {
            self.delayed_intervals = (interval_count, rate_sum);
        } else if is_delayed {
            let link_rate = rate_sum / f64::from(interval_count);
            if self.link_bytes_per_second.is_none() {
                controller.bytes_per_second = link_rate;
            }
            // After a loss TCP delivers in bursts, so a later measurement may exceed the link's rate.
            let previous_rate = self.link_bytes_per_second.unwrap_or(f64::INFINITY);
            self.link_bytes_per_second = Some(link_rate.min(previous_rate));
        }
        let Some(link_rate) = self.link_bytes_per_second else { return INACTIVE_BYTES_PER_SECOND };
        let min_rate = if is_delayed { min_rate } else { min_rate.max(link_rate * MIN_LINK_SHARE) };
        let rate = controller.update_rate(delay_ms, delivered_rate, min_rate);
        if rate >= self.limit_bytes_per_second && delay_ms <= controller.target_ms {
            self.link_bytes_per_second = None;
            return INACTIVE_BYTES_PER_SECOND;
        }
        rate
    }
}

struct Interval {
    started_at: Instant,
    /// The minimum for each connection id.
    delays_ms: FxHashMap<u64, u16>,
    delivered_bytes: usize,
    /// The foreground traffic counter at `started_at`.
    foreground_bytes: u64,
}

impl Interval {
    fn new(foreground_bytes: u64) -> Interval {
        let (started_at, delays_ms) = (Instant::now(), FxHashMap::default());
        Interval { started_at, delays_ms, delivered_bytes: 0, foreground_bytes }
    }
}

pub(crate) struct Pacer {
    /// Serves the background classes at the controller's rate.
    pub limiter: Arc<RateLimiter>,
    /// The limit on the [`SHARE_DIVISORS`] of the repair classes.
    max_repair_divisor: isize,
    state: Mutex<(RateController, Option<LimitGate>, Interval)>,
}

impl Pacer {
    pub fn new(target_ms: f64, limit_bytes_per_second: Option<u64>) -> Pacer {
        let gate = limit_bytes_per_second.map(|limit| LimitGate::new(limit as f64));
        let rate =
            if gate.is_some() { INACTIVE_BYTES_PER_SECOND } else { INITIAL_BYTES_PER_SECOND };
        Pacer {
            limiter: RateLimiter::new(rate as u64),
            max_repair_divisor: isize::MAX,
            state: Mutex::new((RateController::new(target_ms), gate, Interval::new(0))),
        }
    }

    /// Records a sample of one connection. `foreground_bytes` is this direction's traffic counter.
    pub fn record_sample(&self, connection_id: u64, sample: DelaySample, foreground_bytes: u64) {
        let (controller, gate, interval) = &mut *self.state.lock();
        let delay_ms = interval.delays_ms.entry(connection_id).or_insert(u16::MAX);
        *delay_ms = sample.delay_ms.min(*delay_ms);
        interval.delivered_bytes += sample.delivered_bytes;
        let elapsed = interval.started_at.elapsed();
        if elapsed < UPDATE_INTERVAL {
            return;
        }
        let ended = std::mem::replace(interval, Interval::new(foreground_bytes));
        if elapsed > MAX_UPDATE_INTERVAL {
            return;
        }
        let mut delays_ms: Vec<u16> = ended.delays_ms.into_values().collect();
        delays_ms.sort_unstable();
        let delay_ms = f64::from(delays_ms[(delays_ms.len() - 1) / 2]);
        // Foreground traffic is not paced and may fill the queue, so the share is kept here.
        let waiting_repair = (Risk::ALL.into_iter().map(TrafficClass::Repair))
            .filter(|class| self.limiter.is_class_waiting(*class))
            .min();
        let get_divisor = |class: TrafficClass| SHARE_DIVISORS[class.get_priority_index()];
        let divisor = waiting_repair.map_or(get_divisor(TrafficClass::Rebalance), |class| {
            get_divisor(class).min(self.max_repair_divisor)
        });
        let share_bytes =
            foreground_bytes.saturating_sub(ended.foreground_bytes) as f64 / divisor as f64;
        let seconds = elapsed.as_secs_f64();
        let delivered_rate = ended.delivered_bytes as f64 / seconds;
        let min_rate = share_bytes / seconds;
        self.limiter.set_bytes_per_second(match gate {
            Some(gate) => gate.update_rate(controller, delay_ms, delivered_rate, min_rate),
            None => controller.update_rate(delay_ms, delivered_rate, min_rate),
        });
    }
}

/// The pacers of one direction.
pub(crate) struct Pacers {
    direct: Pacer,
    /// No limit describes a relay's spare capacity, so this one is always active.
    relayed: Pacer,
}

impl Pacers {
    pub fn new(target_ms: f64, limit_bytes_per_second: Option<u64>) -> Pacers {
        Pacers {
            direct: Pacer::new(target_ms, limit_bytes_per_second),
            relayed: Pacer {
                max_repair_divisor: RELAYED_SHARE_DIVISOR,
                ..Pacer::new(target_ms + RELAY_DELAY_MS, None)
            },
        }
    }

    pub fn get_pacer(&self, is_relayed: bool) -> &Pacer {
        if is_relayed { &self.relayed } else { &self.direct }
    }
}
