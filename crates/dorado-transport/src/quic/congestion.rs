//! CUBIC, with a first window that fills the path at once and no reaction to random loss.
//!
//! The handshake measures the round trip, and the first window is that time at the rate of the
//! peer's [`Link`]. The upload limit and the receiver's credit bound what is written, so the window
//! overrides neither. A second after its last congestion, a connection returns to the first window,
//! so an open connection is never slower than a new one. A busy one does that by slow start.
//!
//! Several lost packets in one round trip are congestion, and the window then falls to what the path
//! has carried of the last flight. A single loss is congestion only with a queue, and only for a peer
//! without an upload limit: with one, the [`Link`] keeps the queue short for all connections.

use std::{
    any::Any,
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use noq::congestion::{Controller, ControllerFactory, ControllerMetrics, CubicConfig};
use noq_proto::RttEstimator;

use super::PACKET_BYTES;
use crate::{
    link::{Delivery, Link},
    udp::Flow,
};

/// The standard first window (RFC 9002, section 7.2).
const STANDARD_WINDOW_BYTES: u64 = 10 * PACKET_BYTES as u64;
const MAX_FIRST_WINDOW_BYTES: u64 = 1 << 20;
/// The first window in round trips at the link's rate. Acknowledgements may wait in queues.
const FIRST_WINDOW_ROUND_TRIPS: f64 = 1.5;
/// The time without congestion after which the first window applies again.
const RESTART_INTERVAL: Duration = Duration::from_secs(1);
/// A loss with at least this queueing delay is congestion.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(25);
/// So are this many lost bytes in one round trip, with any delay.
const CONGESTION_LOSS_BYTES: u64 = 3 * PACKET_BYTES as u64;
/// The lost bytes in one round trip that are reported to the receiver as an overflow.
const OVERFLOW_LOSS_BYTES: u64 = 6 * PACKET_BYTES as u64;
/// The most by which one round trip's losses divide the window. A short flight says little about it.
const MAX_REDUCTION_DIVISOR: u64 = 8;
/// The pacing rate in windows for each shortest round trip (RFC 9002, section 7.7).
const PACING_GAIN: f64 = 1.25;
/// What CUBIC leaves of its window at a loss (RFC 9438, section 4.6).
const CUBIC_BETA: f64 = 0.7;

/// Builds the controller of one connection.
#[derive(Clone)]
pub(super) struct JumpStartFactory {
    pub uplink: Arc<Link>,
    pub flow: Arc<Flow>,
}

impl std::fmt::Debug for JumpStartFactory {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.flow.fmt(formatter)
    }
}

impl ControllerFactory for JumpStartFactory {
    fn build(self: Arc<Self>, now: Instant, _mtu: u16) -> Box<dyn Controller> {
        Box::new(JumpStart {
            factory: self,
            cubic: build_cubic(STANDARD_WINDOW_BYTES, now),
            min_round_trip: None,
            queue_delay: Duration::ZERO,
            flight_bytes: 0,
            peak_flight_bytes: 0,
            delivery: None,
            changed_at: now,
            filled_at: None,
            loss_round: None,
        })
    }
}

fn build_cubic(window_bytes: u64, now: Instant) -> Box<dyn Controller> {
    let mut config = CubicConfig::default();
    config.initial_window(window_bytes);
    Arc::new(config).build(now, PACKET_BYTES)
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
    cubic: Box<dyn Controller>,
    min_round_trip: Option<Duration>,
    queue_delay: Duration,
    flight_bytes: u64,
    /// The most bytes in flight since the last loss round or restart.
    peak_flight_bytes: u64,
    /// The packets of the acknowledgement that is being applied.
    delivery: Option<Delivery>,
    /// When the window was last reduced or restarted, and when it was last half full.
    changed_at: Instant,
    filled_at: Option<Instant>,
    loss_round: Option<LossRound>,
}

impl JumpStart {
    fn restart_window(&mut self, now: Instant) {
        let Some(round_trip) = self.min_round_trip else { return };
        let seconds = round_trip.as_secs_f64() * FIRST_WINDOW_ROUND_TRIPS;
        let window_bytes = (self.factory.uplink.get_bytes_per_second() * seconds) as u64;
        let window_bytes = window_bytes.min(MAX_FIRST_WINDOW_BYTES);
        if window_bytes > self.cubic.window() {
            let is_busy = self.filled_at.is_some_and(|time| now - time < RESTART_INTERVAL);
            self.cubic = build_cubic(if is_busy { self.cubic.window() } else { window_bytes }, now);
        }
        self.changed_at = now;
        self.peak_flight_bytes = self.flight_bytes;
    }

    fn record_round_trip(&mut self, round_trip: Duration, now: Instant) {
        let previous = self.min_round_trip;
        self.min_round_trip = Some(round_trip);
        if previous.is_none() {
            self.restart_window(now);
        }
    }
}

impl Controller for JumpStart {
    fn on_packet_sent(&mut self, now: Instant, byte_count: u16, _packet_number: u64) {
        if now - self.changed_at > RESTART_INTERVAL {
            self.restart_window(now);
        }
        self.factory.flow.is_answer_required.store(true, Ordering::Relaxed);
        self.flight_bytes += u64::from(byte_count);
        self.peak_flight_bytes = self.peak_flight_bytes.max(self.flight_bytes);
        if 2 * self.flight_bytes >= self.cubic.window() && self.min_round_trip.is_some() {
            self.filled_at = Some(now);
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
        // The estimator is updated after this call, so the first time it has only its initial value.
        let min_round_trip = self.min_round_trip.map_or(now - sent, |_| round_trip.min());
        self.record_round_trip(min_round_trip, now);
        self.queue_delay = round_trip.get().saturating_sub(min_round_trip);
        let packet = Delivery {
            byte_count: byte_count as usize,
            first_sent_at: sent.into(),
            crossed_by: (sent + (now - sent).saturating_sub(min_round_trip)).into(),
        };
        self.delivery = Some(self.delivery.map_or(packet, |earlier| earlier.merge(packet)));
        let is_unused = is_app_limited || 2 * self.peak_flight_bytes < self.cubic.window();
        self.cubic.on_ack(now, sent, byte_count, packet_number, is_unused, round_trip);
    }

    fn on_end_acks(&mut self, _: Instant, flight_bytes: u64, _: bool, _: Option<u64>) {
        self.flight_bytes = flight_bytes;
        // Relayed bytes are counted by the connection to the relay.
        if let Some(delivery) = self.delivery.take().filter(|_| !self.factory.flow.is_relayed()) {
            self.factory.uplink.record_delivery(delivery);
        }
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
        let JumpStartFactory { uplink, flow } = &*self.factory;
        self.loss_round.take_if(|round| sent > round.started_at);
        let round = self.loss_round.get_or_insert_with(|| {
            let peak_bytes = std::mem::take(&mut self.peak_flight_bytes);
            let flight_bytes = peak_bytes.max(self.flight_bytes).min(self.cubic.window());
            LossRound {
                started_at: now,
                window_bytes: self.cubic.window(),
                flight_bytes,
                lost_bytes: 0,
            }
        });
        round.lost_bytes += lost_bytes;
        if !flow.is_relayed() {
            uplink.record_loss(lost_bytes as usize);
            flow.has_overflowed
                .fetch_or(round.lost_bytes >= OVERFLOW_LOSS_BYTES, Ordering::Relaxed);
        }
        let has_queue = self.queue_delay >= MIN_QUEUE_DELAY && uplink.limiter.is_none();
        if is_persistent || is_ecn || has_queue || round.lost_bytes >= CONGESTION_LOSS_BYTES {
            let carried_bytes = round.flight_bytes.saturating_sub(round.lost_bytes);
            let full_bytes = round.flight_bytes.min((carried_bytes as f64 / CUBIC_BETA) as u64);
            let min_bytes =
                (round.window_bytes / MAX_REDUCTION_DIVISOR).max(STANDARD_WINDOW_BYTES / 2);
            // The event makes the new CUBIC leave slow start, and multiplies its window by beta.
            self.cubic = build_cubic(full_bytes.max(min_bytes), now);
            self.cubic.on_congestion_event(now, sent, is_persistent, is_ecn, 0, packet_number);
            self.changed_at = now;
        }
    }

    fn on_mtu_update(&mut self, _mtu: u16) {}

    fn window(&self) -> u64 {
        self.cubic.window()
    }

    /// QUIC's own pacing uses the smoothed round trip, which one stall inflates for seconds.
    fn metrics(&self) -> ControllerMetrics {
        let mut metrics = self.cubic.metrics();
        let window_bytes = PACING_GAIN * self.cubic.window() as f64;
        metrics.pacing_rate =
            self.min_round_trip.map(|time| (window_bytes / time.as_secs_f64().max(1e-4)) as u64);
        metrics
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(JumpStart {
            factory: self.factory.clone(),
            cubic: self.cubic.clone_box(),
            ..*self
        })
    }

    fn initial_window(&self) -> u64 {
        STANDARD_WINDOW_BYTES
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::udp::{DirectPath, FlowId, FlowTable};

    const ROUND_TRIP: Duration = Duration::from_millis(80);
    const LIMIT: Option<u64> = Some(2_500_000);
    const FIRST_WINDOW_BYTES: u64 = 300_000;

    /// Returns a controller at 20 Mbit/s that has sent 240 KB after its handshake.
    fn send_first_flight(limit: Option<u64>, now: Instant) -> JumpStart {
        let path = DirectPath::new(true, now.into());
        let flow = Arc::<FlowTable>::default().add_flow(FlowId(0), path, None);
        let factory = Arc::new(JumpStartFactory { uplink: Link::new(limit), flow });
        let mut controller: JumpStart =
            *factory.build(now, PACKET_BYTES).into_any().downcast().unwrap();
        assert_eq!(controller.window(), STANDARD_WINDOW_BYTES);
        controller.record_round_trip(ROUND_TRIP, now);
        (0..200).for_each(|index| controller.on_packet_sent(now, PACKET_BYTES, index));
        controller
    }

    #[test]
    fn single_loss_reduces_the_first_window_only_with_a_queue_and_no_limit() {
        for (queue_delay, limit, expected) in [
            (Duration::ZERO, None, FIRST_WINDOW_BYTES),
            (ROUND_TRIP, LIMIT, FIRST_WINDOW_BYTES),
            (ROUND_TRIP, None, 168_000),
        ] {
            let now = Instant::now();
            let mut controller = JumpStart { queue_delay, ..send_first_flight(limit, now) };
            controller.on_congestion_event(now + ROUND_TRIP, now, false, false, 1200, 1);
            assert!(controller.window().abs_diff(expected) <= 1, "{}", controller.window());
        }
    }

    #[test]
    fn lost_short_flight_leaves_a_usable_window_and_pacing_rate() {
        let now = Instant::now();
        let mut controller = JumpStart {
            flight_bytes: 3600,
            peak_flight_bytes: 3600,
            ..send_first_flight(LIMIT, now)
        };
        controller.on_congestion_event(now + ROUND_TRIP, now, false, false, 3600, 1);
        assert!(controller.window().abs_diff(26_250) <= 1, "{}", controller.window());
        assert!(controller.metrics().pacing_rate.is_some_and(|rate| rate > 400_000));
    }

    #[test]
    fn heavy_loss_leaves_the_carried_bytes_until_the_connection_has_been_idle() {
        let now = Instant::now();
        let mut controller = send_first_flight(LIMIT, now);
        for _ in 0..3 {
            controller.on_congestion_event(now + ROUND_TRIP, now, false, false, 60_000, 1);
        }
        assert!(controller.window().abs_diff(60_000) <= 1, "{}", controller.window());
        assert!(controller.factory.flow.has_overflowed.load(Ordering::Relaxed));
        controller.on_packet_sent(now + 2 * RESTART_INTERVAL, PACKET_BYTES, 200);
        // The loss has halved the link's rate.
        assert!(controller.window().abs_diff(FIRST_WINDOW_BYTES / 2) <= 1);
    }
}
