//! Delay measurement and the rate controller.

use std::collections::VecDeque;

use futures::future::join_all;
use tokio::time::advance;

use super::*;
use crate::{
    delay::{DelayMeter, DelaySample},
    pacer::{INACTIVE_BYTES_PER_SECOND, LimitGate, Pacer, RateController, UPLOAD_TARGET_MS},
};

/// Runs `get_rate` for 40 s on a fluid link, with feedback that is two intervals late. Returns the
/// utilization and the maximum delay of the last 20 s.
fn simulate_link(mut get_rate: impl FnMut(f64, f64) -> f64, capacity: f64) -> (f64, f64) {
    let (mut queued_bytes, mut total_bytes, mut max_delay_ms) = (0.0, 0.0, 0.0f64);
    let mut feedback = VecDeque::from([(0.0, 0.0); 2]);
    for interval_index in 0..400 {
        let (delay_ms, delivered_rate) = feedback.pop_front().unwrap();
        let previous_bytes: f64 = queued_bytes;
        queued_bytes += get_rate(delay_ms, delivered_rate) / 10.0;
        let delivered_bytes = queued_bytes.min(capacity / 10.0);
        queued_bytes -= delivered_bytes;
        let delay_ms = previous_bytes.min(queued_bytes) * 1000.0 / capacity;
        feedback.push_back((delay_ms, delivered_bytes * 10.0));
        if interval_index >= 200 {
            total_bytes += delivered_bytes;
            max_delay_ms = max_delay_ms.max(delay_ms);
        }
    }
    (total_bytes / (20.0 * capacity), max_delay_ms)
}

#[test]
fn controller_fills_the_link_with_a_short_queue_as_its_capacity_changes() {
    let mut controller = RateController::new(UPLOAD_TARGET_MS);
    for capacity in [712_500.0, 2_500_000.0, 125_000.0, 125_000_000.0] {
        let get_rate = |delay_ms, rate| controller.update_rate(delay_ms, rate, 0.0);
        let (utilization, max_delay_ms) = simulate_link(get_rate, capacity);
        assert!(utilization > 0.95 && max_delay_ms < 150.0, "{utilization} {max_delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn pacer_reacts_only_to_delay_on_most_connections_and_keeps_a_minimum_rate() {
    for (delays_ms, is_slowed) in [([0, 0, 900], false), ([0, 900, 900], true)] {
        let pacer = Pacer::new(UPLOAD_TARGET_MS, None);
        let initial_rate = pacer.limiter.get_bytes_per_second();
        for step in 0..100 {
            advance(Duration::from_millis(20)).await;
            for (connection_id, delay_ms) in (0..).zip(delays_ms) {
                // Every other sample was delayed by a pause.
                let delay_ms = delay_ms + step % 2 * 500;
                pacer.record_sample(connection_id, DelaySample { delay_ms, delivered_bytes: 1 }, 0);
            }
        }
        let expected_rate = if is_slowed { 32_000.0 } else { initial_rate };
        assert_eq!(pacer.limiter.get_bytes_per_second(), expected_rate);
    }
}

#[tokio::test(start_paused = true)]
async fn meter_reports_the_excess_over_a_minimum_that_expires() {
    let mut meter = DelayMeter::new();
    // The other end's clock wraps during the test.
    let mut timestamp_us = u32::MAX - 1_500_000;
    let mut delays_ms = Vec::new();
    for (elapsed_ms, sender_elapsed_ms) in
        [(0, 0), (1000, 1005), (1030, 1000), (31_000, 31_000), (31_000, 31_000)]
    {
        advance(Duration::from_millis(elapsed_ms)).await;
        timestamp_us = timestamp_us.wrapping_add(sender_elapsed_ms * 1000);
        meter.record_delivery(2048);
        let sample = meter.record_timestamp(timestamp_us);
        let mut signals = Vec::new();
        meter.append_signals(false, &mut signals);
        assert_eq!(DelaySample::decode(signals[0].call_id), sample);
        delays_ms.push(sample.delay_ms);
    }
    assert_eq!(delays_ms, [0, 0, 30, 30, 0]);
}

#[tokio::test]
async fn paced_connections_carry_every_class_and_adjust_both_rates() {
    let peers = [TestPeer::start().await, TestPeer::start().await];
    let get_rates = || {
        let (sender, receiver) = (peers[0].get_shared(), peers[1].get_shared());
        [&sender.upload_pacers, &receiver.download_pacers]
            .map(|pacers| pacers.get_pacer(false).limiter.get_bytes_per_second())
    };
    let initial_rates = get_rates();
    for peer in &peers {
        peer.get_shared().is_loopback_paced.store(true, Ordering::Relaxed);
    }
    join_all(TrafficClass::ALL.map(|class| {
        let request = create_payload(class.get_priority_index(), 200_000);
        let response = peers[0].call(peers[1].destination, class, request.clone(), None);
        async move { assert!(response.await.unwrap() == request) }
    }))
    .await;
    assert!(get_rates().into_iter().zip(initial_rates).all(|(rate, initial)| rate != initial));
}

/// Returns the control law below `limit`, as a function of the delay and the delivered rate.
fn create_limited_controller(limit: f64) -> impl FnMut(f64, f64) -> f64 {
    let (mut gate, mut controller) = (LimitGate::new(limit), RateController::new(UPLOAD_TARGET_MS));
    move |delay_ms, rate| gate.update_rate(&mut controller, delay_ms, rate, 0.0).min(limit)
}

#[test]
fn limited_controller_keeps_a_short_queue_on_a_slow_link_and_returns_to_the_limit() {
    let limit = 2_500_000.0;
    let mut get_rate = create_limited_controller(limit);
    for capacity in [712_500.0, 2_000_000.0, 500_000.0] {
        let (utilization, max_delay_ms) = simulate_link(&mut get_rate, capacity);
        assert!(utilization > 0.95 && max_delay_ms < 150.0, "{utilization} {max_delay_ms}");
    }
    assert_eq!(simulate_link(&mut get_rate, 2.0 * limit), (0.5, 0.0));
}

#[test]
fn limited_controller_tolerates_scheduling_delay() {
    let limit = 712_500.0;
    let mut get_rate = create_limited_controller(limit);
    for delay_ms in [90.0, 400.0, 400.0, 400.0, 400.0].repeat(20) {
        assert_eq!(get_rate(delay_ms, limit), limit);
    }
    // The fifth consecutive delay activates the pacer. The rate then has a lower bound.
    let mut rate = get_rate(400.0, limit);
    assert!(rate < limit);
    for _ in 0..100 {
        rate = get_rate(60.0, rate);
        assert!(rate >= 0.8 * limit, "{rate}");
    }
}

#[tokio::test]
async fn lower_of_pacer_and_limit_bounds_the_rate_and_serves_higher_risk_first() {
    for (is_upload, pacer_rate, limit) in [
        (true, 1e6, 1_000_000_000),
        (false, 1e6, 1_000_000_000),
        (true, INACTIVE_BYTES_PER_SECOND, 1_000_000),
        (false, INACTIVE_BYTES_PER_SECOND, 1_000_000),
    ] {
        let peer = TestPeer::start_with(TransportOptions {
            upload_bytes_per_second: is_upload.then_some(limit),
            download_bytes_per_second: (!is_upload).then_some(limit),
            ..create_options(LONG_TIMEOUT)
        })
        .await;
        // The other ends are not paced and send no samples, so `pacer_rate` stays constant.
        let others = [TestPeer::start().await, TestPeer::start().await];
        let shared = peer.get_shared();
        shared.is_loopback_paced.store(true, Ordering::Relaxed);
        let pacers = if is_upload { &shared.upload_pacers } else { &shared.download_pacers };
        pacers.get_pacer(false).limiter.set_bytes_per_second(pacer_rate);
        join_all(others.iter().map(|other| peer.assert_echo(other.destination))).await;
        let start_call = |other: &TestPeer, risk| {
            let (sender, receiver) = if is_upload { (&peer, other) } else { (other, &peer) };
            sender.call(receiver.destination, Repair(risk), create_command("sink", 500_000), None)
        };
        let started_at = tokio::time::Instant::now();
        let low_call = start_call(&others[0], Risk::Low);
        start_call(&others[1], Risk::High).await.unwrap();
        let counters = others[0].get_counters();
        let counters = if is_upload { counters.received_bytes } else { counters.sent_bytes };
        let low_bytes = counters[Repair(Risk::Low).get_counter_index()];
        assert!(low_bytes < 400_000, "{is_upload} {pacer_rate}: {low_bytes}");
        low_call.await.unwrap();
        // This is a lower bound on time, which a slow machine cannot violate.
        assert!(started_at.elapsed() > Duration::from_millis(850), "{is_upload} {pacer_rate}");
    }
}
