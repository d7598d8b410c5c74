//! CUBIC, with a window that fills the path at once and no reaction to random loss.
//!
//! Without congestion, the window is at least 1.5 round trips at the rate of the upload limiter, so
//! neither a new nor an idle connection has a slow start. That limiter and the receiver's credit keep
//! the queues of the two access links short, for all connections together.
//!
//! Other bottlenecks show as several lost packets in one round trip. The window then falls to what
//! the path has carried, and CUBIC alone controls it until the congestion has ended. Without an
//! upload limit, a single loss with a queue is congestion too. See `journal/transport-congestion.md`.

use std::{
    any::Any,
    fmt,
    sync::Arc,
    time::{Duration, Instant},
};

use noq::congestion::{Controller, ControllerFactory, ControllerMetrics, CubicConfig};
use noq_proto::RttEstimator;

use super::{link_share::LinkShare, min_round_trip::MinRoundTrip};

/// The rate of the first window without an upload limit: 5 Mbit/s.
const DEFAULT_BYTES_PER_SECOND: f64 = 625_000.0;
/// The round trip of a path before its first acknowledgement.
const DEFAULT_ROUND_TRIP: Duration = Duration::from_millis(50);
/// The standard first window (RFC 9002, section 7.2).
const STANDARD_WINDOW_BYTES: u64 = 12_000;
const MAX_FIRST_WINDOW_BYTES: u64 = 1 << 20;
/// The first window in round trips. Acknowledgements may wait in queues.
const FIRST_WINDOW_ROUND_TRIPS: f64 = 1.5;
/// Congestion has ended when it has not recurred for this long.
const CONGESTION_MEMORY: Duration = Duration::from_secs(1);
/// Without an upload limit, a loss with this queueing delay is congestion.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(25);
/// The losses of one round trip are congestion if they reach both these packets and the bytes in
/// flight divided by `LOSS_DIVISOR`.
const MIN_LOST_PACKET_COUNT: u64 = 3;
const LOSS_DIVISOR: u64 = 40;
/// The most by which one round trip's losses divide the window. A short flight says little about it.
const MAX_REDUCTION_DIVISOR: u64 = 8;
/// The pacing rate in windows for each shortest round trip (RFC 9002, section 7.7).
const PACING_GAIN: f64 = 1.25;
/// What CUBIC leaves of its window at a loss (RFC 9438, section 4.6).
const CUBIC_BETA: f64 = 0.7;

/// Builds the controllers of all paths of one endpoint.
pub(crate) struct JumpStartFactory {
    /// `None` without an upload limit.
    uplink: Option<Arc<LinkShare>>,
    /// True for the endpoint whose paths may cross a relay.
    is_traversal: bool,
}

impl JumpStartFactory {
    pub fn new(uplink: Option<Arc<LinkShare>>, is_traversal: bool) -> Arc<JumpStartFactory> {
        Arc::new(JumpStartFactory { uplink, is_traversal })
    }
}

impl fmt::Debug for JumpStartFactory {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("JumpStartFactory").finish_non_exhaustive()
    }
}

impl ControllerFactory for JumpStartFactory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let mut controller = JumpStart {
            path_id: (!self.is_traversal).then(rand::random),
            factory: self,
            cubic: build_cubic(STANDARD_WINDOW_BYTES, now, mtu),
            mtu,
            first_window_bytes: 0,
            min_round_trip: None,
            queue_delay: Duration::ZERO,
            acknowledged_bytes: 0,
            flight_bytes: 0,
            peak_flight_bytes: 0,
            congested_at: None,
            filled_at: now,
            loss_round: None,
        };
        controller.update_first_window();
        Box::new(controller)
    }
}

fn build_cubic(window_bytes: u64, now: Instant, mtu: u16) -> Box<dyn Controller> {
    let mut config = CubicConfig::default();
    config.initial_window(window_bytes);
    Arc::new(config).build(now, mtu)
}

/// The losses among the packets that were in flight at `started_at`.
#[derive(Clone, Copy, Debug)]
struct LossRound {
    started_at: Instant,
    window_bytes: u64,
    flight_bytes: u64,
    lost_bytes: u64,
}

#[derive(Debug)]
struct JumpStart {
    factory: Arc<JumpStartFactory>,
    /// `None` if the path may cross a relay.
    path_id: Option<u64>,
    cubic: Box<dyn Controller>,
    mtu: u16,
    first_window_bytes: u64,
    min_round_trip: Option<MinRoundTrip>,
    /// What the last round trip took longer than the shortest.
    queue_delay: Duration,
    /// The bytes of the acknowledgement that is being applied.
    acknowledged_bytes: u64,
    flight_bytes: u64,
    /// The most bytes in flight since the last loss round, or since none were in flight.
    peak_flight_bytes: u64,
    /// The last congestion, while CUBIC alone controls the window.
    congested_at: Option<Instant>,
    /// When the window was last half full.
    filled_at: Instant,
    loss_round: Option<LossRound>,
}

impl JumpStart {
    fn update_first_window(&mut self) {
        let limiter = self.factory.uplink.as_ref().map(|uplink| &uplink.limiter);
        let rate = limiter.map_or(DEFAULT_BYTES_PER_SECOND, |limit| limit.get_bytes_per_second());
        let seconds = self
            .min_round_trip
            .map_or(DEFAULT_ROUND_TRIP, MinRoundTrip::get_duration)
            .as_secs_f64();
        self.first_window_bytes = ((rate * seconds * FIRST_WINDOW_ROUND_TRIPS) as u64)
            .clamp(STANDARD_WINDOW_BYTES, MAX_FIRST_WINDOW_BYTES);
    }

    fn record_round_trip(&mut self, now: Instant, round_trip: Duration) {
        let minimum = self.min_round_trip.get_or_insert(MinRoundTrip::new(now, round_trip));
        minimum.record_sample(now, round_trip);
        self.queue_delay = round_trip - minimum.get_duration();
        self.update_first_window();
        if self.congested_at.is_none() && self.cubic.window() < self.first_window_bytes {
            self.cubic = build_cubic(self.first_window_bytes, now, self.mtu);
        }
    }
}

impl Controller for JumpStart {
    fn on_packet_sent(&mut self, now: Instant, byte_count: u16, _packet_number: u64) {
        if self.congested_at.is_some_and(|time| now - time > CONGESTION_MEMORY) {
            // A busy connection returns to the first window by slow start, and an idle one at once.
            let is_busy = now - self.filled_at < CONGESTION_MEMORY;
            let is_small = self.cubic.window() < self.first_window_bytes;
            if is_small {
                self.cubic = build_cubic(self.cubic.window(), now, self.mtu);
            }
            self.congested_at = (is_busy && is_small).then_some(now);
        }
        if self.flight_bytes == 0 {
            self.peak_flight_bytes = 0;
        }
        self.flight_bytes += u64::from(byte_count);
        self.peak_flight_bytes = self.peak_flight_bytes.max(self.flight_bytes);
        if 2 * self.flight_bytes >= self.window() {
            self.filled_at = now;
        }
    }

    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        byte_count: u64,
        packet_number: u64,
        is_app_limited: bool,
        round_trip: &RttEstimator,
    ) {
        self.acknowledged_bytes += byte_count;
        self.record_round_trip(now, now - sent);
        let is_unused = is_app_limited || 2 * self.peak_flight_bytes < self.window();
        self.cubic.on_ack(now, sent, byte_count, packet_number, is_unused, round_trip);
    }

    fn on_end_acks(&mut self, now: Instant, flight_bytes: u64, _: bool, _: Option<u64>) {
        if let Some(uplink) = self.factory.uplink.as_ref().filter(|_| self.acknowledged_bytes > 0) {
            let byte_count = std::mem::take(&mut self.acknowledged_bytes);
            uplink.record_acknowledgement(self.path_id, byte_count, self.queue_delay, now);
        }
        self.flight_bytes = flight_bytes;
    }

    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent: Instant,
        is_persistent: bool,
        is_ecn: bool,
        lost_bytes: u64,
        packet_number: u64,
    ) {
        if let Some((uplink, path_id)) = self.factory.uplink.as_ref().zip(self.path_id) {
            uplink.record_loss(path_id, lost_bytes);
        }
        let window_bytes = self.window();
        self.loss_round.take_if(|round| sent > round.started_at);
        let round = self.loss_round.get_or_insert_with(|| {
            let peak_bytes = std::mem::take(&mut self.peak_flight_bytes);
            let flight_bytes = peak_bytes.max(self.flight_bytes).min(window_bytes);
            LossRound { started_at: now, window_bytes, flight_bytes, lost_bytes: 0 }
        });
        round.lost_bytes += lost_bytes;
        self.flight_bytes = self.flight_bytes.saturating_sub(lost_bytes);
        let is_heavy = round.lost_bytes > (MIN_LOST_PACKET_COUNT - 1) * u64::from(self.mtu)
            && round.lost_bytes >= round.flight_bytes / LOSS_DIVISOR;
        let has_queue = self.queue_delay >= MIN_QUEUE_DELAY && self.factory.uplink.is_none();
        if is_persistent || is_ecn || is_heavy || has_queue {
            let carried_bytes = round.flight_bytes.saturating_sub(round.lost_bytes);
            let full_bytes = round.flight_bytes.min((carried_bytes as f64 / CUBIC_BETA) as u64);
            let min_bytes =
                (round.window_bytes / MAX_REDUCTION_DIVISOR).max(STANDARD_WINDOW_BYTES / 2);
            // The event makes the new CUBIC leave slow start, and multiplies its window by beta.
            self.cubic = build_cubic(full_bytes.max(min_bytes), now, self.mtu);
            self.cubic.on_congestion_event(now, sent, is_persistent, is_ecn, 0, packet_number);
            self.congested_at = Some(now);
        }
    }

    /// Packets that have changed relays arrive out of order, and seem lost.
    fn on_spurious_congestion_event(&mut self) {
        (self.congested_at, self.loss_round) = (None, None);
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.mtu = mtu;
        self.cubic.on_mtu_update(mtu);
    }

    fn window(&self) -> u64 {
        match self.congested_at {
            Some(_) => self.cubic.window(),
            None => self.cubic.window().max(self.first_window_bytes),
        }
    }

    /// QUIC's own pacing uses the smoothed round trip, which one stall inflates for seconds.
    fn metrics(&self) -> ControllerMetrics {
        let mut metrics = self.cubic.metrics();
        metrics.congestion_window = self.window();
        let paced_bytes = PACING_GAIN * self.window() as f64;
        metrics.pacing_rate = self
            .min_round_trip
            .map(|time| (paced_bytes / time.get_duration().as_secs_f64().max(1e-4)) as u64);
        metrics
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        let (factory, cubic) = (self.factory.clone(), self.cubic.clone_box());
        Box::new(JumpStart { factory, cubic, ..*self })
    }

    fn initial_window(&self) -> u64 {
        self.first_window_bytes
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limiter::RateLimiter;

    const ROUND_TRIP: Duration = Duration::from_millis(80);
    const PACKET_BYTES: u16 = 1200;
    const LIMIT: Option<u64> = Some(2_500_000);
    const FIRST_WINDOW_BYTES: u64 = 300_000;

    /// Returns a controller that has sent `packet_count` packets after its handshake.
    fn send_first_flight(limit: Option<u64>, packet_count: u64, now: Instant) -> JumpStart {
        let factory = JumpStartFactory::new(limit.map(RateLimiter::new).map(LinkShare::new), false);
        let mut controller: JumpStart =
            *factory.build(now, PACKET_BYTES).into_any().downcast().unwrap();
        controller.record_round_trip(now, ROUND_TRIP);
        (0..packet_count).for_each(|index| controller.on_packet_sent(now, PACKET_BYTES, index));
        controller
    }

    /// Loses `packet_count` packets of the flight that was sent at `sent`. Returns the window.
    fn lose_packets(controller: &mut JumpStart, packet_count: u64, sent: Instant) -> u64 {
        let lost_bytes = packet_count * u64::from(PACKET_BYTES);
        controller.on_congestion_event(sent + ROUND_TRIP, sent, false, false, lost_bytes, 1);
        controller.on_end_acks(sent + ROUND_TRIP, 0, true, None);
        controller.window()
    }

    #[test]
    fn first_window_follows_the_upload_limit() {
        for (limit, expected) in [(LIMIT, FIRST_WINDOW_BYTES), (None, 75_000), (Some(1), 12_000)] {
            assert_eq!(send_first_flight(limit, 0, Instant::now()).window(), expected);
        }
    }

    #[test]
    fn random_loss_reduces_the_window_only_with_a_queue_and_no_limit() {
        for (queue_delay, limit, expected) in [
            (Duration::ZERO, None, 75_000),
            (ROUND_TRIP, LIMIT, FIRST_WINDOW_BYTES),
            (ROUND_TRIP, None, 52_500),
        ] {
            let now = Instant::now();
            let controller = &mut JumpStart { queue_delay, ..send_first_flight(limit, 200, now) };
            assert!(lose_packets(controller, 2, now).abs_diff(expected) <= 1, "{controller:?}");
        }
    }

    #[test]
    fn longer_route_counts_as_a_queue_for_at_most_a_minute() {
        let now = Instant::now();
        let controller = &mut send_first_flight(LIMIT, 0, now);
        for second in 1..=60 {
            controller.record_round_trip(now + Duration::from_secs(second), 2 * ROUND_TRIP);
            assert_eq!(controller.queue_delay, ROUND_TRIP * u32::from(second < 60), "{second} s");
        }
    }

    #[test]
    fn lost_short_flight_leaves_a_usable_window_and_pacing_rate() {
        let now = Instant::now();
        let controller = &mut send_first_flight(LIMIT, 3, now);
        assert!(lose_packets(controller, 3, now).abs_diff(26_250) <= 1, "{controller:?}");
        assert!(controller.metrics().pacing_rate.is_some_and(|rate| rate > 400_000));
    }

    #[test]
    fn heavy_loss_leaves_the_carried_bytes_until_the_connection_has_been_idle() {
        let now = Instant::now();
        let controller = &mut send_first_flight(LIMIT, 200, now);
        assert!(lose_packets(controller, 150, now).abs_diff(60_000) <= 1, "{controller:?}");
        let mut idle: JumpStart = *controller.clone_box().into_any().downcast().unwrap();
        let later = now + 2 * CONGESTION_MEMORY;
        idle.on_packet_sent(later, PACKET_BYTES, 200);
        assert_eq!(idle.window(), FIRST_WINDOW_BYTES);
        controller.filled_at = later;
        controller.on_packet_sent(later, PACKET_BYTES, 200);
        assert!(controller.window() <= 60_000, "{controller:?}");
    }
}
