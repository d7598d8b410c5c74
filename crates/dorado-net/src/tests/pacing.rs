//! Delay measurement and the rate controller.

use std::collections::VecDeque;

use futures::future::join_all;
use tokio::time::advance;

use super::*;
use crate::{
    delay::{DelayMeter, DelaySample},
    pacer::{Pacer, RateController, UPLOAD_TARGET_MS},
};

/// Runs `controller` for 40 s on a fluid link, with feedback that is two intervals late. Returns the
/// utilization and the maximum delay of the last 20 s.
fn simulate_link(controller: &mut RateController, capacity: f64) -> (f64, f64) {
    let (mut queued_bytes, mut total_bytes, mut max_delay_ms) = (0.0, 0.0, 0.0f64);
    let mut feedback = VecDeque::from([(0.0, 0.0); 2]);
    for interval_index in 0..400 {
        let (delay_ms, delivered_rate) = feedback.pop_front().unwrap();
        let previous_bytes: f64 = queued_bytes;
        queued_bytes += controller.update_rate(delay_ms, delivered_rate, 0.0) / 10.0;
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
        let (utilization, max_delay_ms) = simulate_link(&mut controller, capacity);
        assert!(utilization > 0.95 && max_delay_ms < 150.0, "{utilization} {max_delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn pacer_reacts_only_to_delay_on_most_connections_and_keeps_a_minimum_rate() {
    for (delays_ms, is_slowed) in [([0, 0, 900], false), ([0, 900, 900], true)] {
        let pacer = Pacer::new(UPLOAD_TARGET_MS);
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
        [&sender.upload_pacer, &receiver.download_pacer]
            .map(|pacer| pacer.limiter.get_bytes_per_second())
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
