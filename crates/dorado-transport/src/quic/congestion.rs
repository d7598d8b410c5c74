//! CUBIC, with a first window that fills the path at once.
//!
//! The handshake measures the round trip. The first window is that time at the peer's *start rate*,
//! and QUIC paces it over the round trip. The upload limit and the receiver's credit bound what is
//! written, so the window does not override either. The start rate is shared by all connections:
//! a loss in a first window halves it, and a full first window without loss raises it. So a link that
//! is slower than its configured limit is not overrun by every new connection.

use std::{
    any::Any,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use noq::congestion::{Controller, ControllerFactory, ControllerMetrics, CubicConfig};
use noq_proto::RttEstimator;

use super::MAX_UPLOAD_BYTES_PER_SECOND;

/// The start rate of a peer without an upload limit, until it has learned one: 5 Mbit/s.
const DEFAULT_BYTES_PER_SECOND: u64 = 625_000;
/// At this rate, the first window is the standard one for any round trip up to 100 ms.
const MIN_BYTES_PER_SECOND: u64 = 120_000;
/// The standard first window (RFC 9002, section 7.2).
const MIN_WINDOW_BYTES: u64 = 12_000;
const MAX_WINDOW_BYTES: u64 = 512 << 10;
/// A first window without loss raises the start rate by the inverse of this.
const INCREASE_DIVISOR: u64 = 8;

#[derive(Debug)]
pub(super) struct JumpStartFactory {
    bytes_per_second: AtomicU64,
    max_bytes_per_second: u64,
}

impl JumpStartFactory {
    pub fn new(upload_bytes_per_second: Option<u64>) -> Arc<JumpStartFactory> {
        let clamp_rate = |rate: u64| rate.clamp(MIN_BYTES_PER_SECOND, MAX_UPLOAD_BYTES_PER_SECOND);
        let limit = upload_bytes_per_second.map(clamp_rate);
        Arc::new(JumpStartFactory {
            bytes_per_second: limit.unwrap_or(DEFAULT_BYTES_PER_SECOND).into(),
            max_bytes_per_second: limit.unwrap_or(MAX_UPLOAD_BYTES_PER_SECOND),
        })
    }
}

impl ControllerFactory for JumpStartFactory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let cubic = build_cubic(MIN_WINDOW_BYTES, now, mtu);
        Box::new(JumpStart { factory: self, cubic, mtu, phase: Phase::Handshake })
    }
}

fn build_cubic(window_bytes: u64, now: Instant, mtu: u16) -> Box<dyn Controller> {
    let mut config = CubicConfig::default();
    config.initial_window(window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES));
    Arc::new(config).build(now, mtu)
}

#[derive(Clone, Copy, Debug)]
enum Phase {
    /// The round trip is not known yet.
    Handshake,
    /// Less than the first window has been acknowledged.
    FirstWindow { bytes_per_second: u64, acknowledged_bytes: u64 },
    /// CUBIC alone controls the window.
    Steady,
}

#[derive(Debug)]
struct JumpStart {
    factory: Arc<JumpStartFactory>,
    cubic: Box<dyn Controller>,
    mtu: u16,
    phase: Phase,
}

impl JumpStart {
    /// Returns true if the acknowledgement belongs to the handshake or to the first window.
    fn advance_phase(&mut self, now: Instant, round_trip: Duration, byte_count: u64) -> bool {
        let JumpStartFactory { bytes_per_second: start_rate, max_bytes_per_second } =
            &*self.factory;
        match &mut self.phase {
            Phase::Handshake => {
                let bytes_per_second = start_rate.load(Ordering::Relaxed);
                let window_bytes = bytes_per_second as f64 * round_trip.as_secs_f64();
                self.cubic = build_cubic(window_bytes as u64, now, self.mtu);
                self.phase = Phase::FirstWindow { bytes_per_second, acknowledged_bytes: 0 };
            }
            Phase::FirstWindow { bytes_per_second, acknowledged_bytes } => {
                *acknowledged_bytes += byte_count;
                if *acknowledged_bytes >= self.cubic.initial_window() {
                    let rate = *bytes_per_second + *bytes_per_second / INCREASE_DIVISOR;
                    // Another connection may have lowered the rate since this one read it.
                    let _ = start_rate.compare_exchange(
                        *bytes_per_second,
                        rate.min(*max_bytes_per_second),
                        Ordering::Relaxed,
                        Ordering::Relaxed,
                    );
                    self.phase = Phase::Steady;
                }
            }
            Phase::Steady => return false,
        }
        true
    }
}

impl Controller for JumpStart {
    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        byte_count: u64,
        packet_number: u64,
        is_app_limited: bool,
        round_trip: &RttEstimator,
    ) {
        // The window does not grow before the first one has proved that the path carries it.
        if !self.advance_phase(now, now - sent, byte_count) {
            self.cubic.on_ack(now, sent, byte_count, packet_number, is_app_limited, round_trip);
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
        if let Phase::FirstWindow { bytes_per_second, .. } = self.phase {
            let rate = (bytes_per_second / 2).max(MIN_BYTES_PER_SECOND);
            self.factory.bytes_per_second.fetch_min(rate, Ordering::Relaxed);
            self.cubic = build_cubic(self.cubic.initial_window() / 2, now, self.mtu);
        }
        self.phase = Phase::Steady;
        self.cubic.on_congestion_event(now, sent, is_persistent, is_ecn, lost_bytes, packet_number);
    }

    fn on_spurious_congestion_event(&mut self) {
        self.cubic.on_spurious_congestion_event();
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.mtu = mtu;
        self.cubic.on_mtu_update(mtu);
    }

    fn window(&self) -> u64 {
        self.cubic.window()
    }

    fn metrics(&self) -> ControllerMetrics {
        self.cubic.metrics()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(JumpStart {
            factory: self.factory.clone(),
            cubic: self.cubic.clone_box(),
            ..*self
        })
    }

    fn initial_window(&self) -> u64 {
        self.cubic.initial_window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(80);

    fn complete_handshake(factory: &Arc<JumpStartFactory>) -> JumpStart {
        let controller = factory.clone().build(Instant::now(), 1200);
        let mut controller: JumpStart = *controller.into_any().downcast().unwrap();
        assert_eq!(controller.window(), MIN_WINDOW_BYTES);
        controller.advance_phase(Instant::now(), ROUND_TRIP, 1200);
        controller
    }

    #[test]
    fn first_window_is_one_round_trip_at_the_upload_limit() {
        for (limit, expected) in [(Some(2_500_000), 200_000), (None, 50_000), (Some(1), 12_000)] {
            assert_eq!(complete_handshake(&JumpStartFactory::new(limit)).window(), expected);
        }
    }

    #[test]
    fn loss_in_a_first_window_halves_the_next_and_success_restores_it_up_to_the_limit() {
        let (factory, now) = (JumpStartFactory::new(Some(2_500_000)), Instant::now());
        let mut controller = complete_handshake(&factory);
        controller.on_congestion_event(now, now, false, false, 1200, 1);
        assert!(controller.window() < 100_000, "{}", controller.window());
        let windows = Vec::from_iter((0..8).map(|_| {
            let mut controller = complete_handshake(&factory);
            controller.advance_phase(now, ROUND_TRIP, controller.window());
            controller.window()
        }));
        assert_eq!((windows[0], windows[1], windows[7]), (100_000, 112_500, 200_000));
    }
}
