//! Rate limits and queue bounds.

use std::future::poll_fn;

use futures::{FutureExt, future::join_all};
use tokio::time::Instant;

use super::*;
use crate::{
    connection::MAX_OUTSTANDING_CALLS,
    frame::FrameKind,
    limiter::{RateLimiter, Ticket},
    outbox::{Message, Outbox, TotalLimits, TotalQueuedBytes},
};

/// Returns the bytes that one always-ready sender for each of `classes` gets in 20 simulated
/// seconds. Each uses 10% more than it reserves, as TLS overhead does.
async fn measure_shares(bytes_per_second: u64, classes: &[TrafficClass]) -> Vec<f64> {
    let limiter = &RateLimiter::new(bytes_per_second);
    let deadline = Instant::now() + Duration::from_secs(20);
    join_all(classes.iter().map(|&class| async move {
        let (mut ticket, mut total_bytes) = (Ticket::default(), 0);
        while let Ok(reserved_bytes) = tokio::time::timeout_at(
            deadline,
            poll_fn(|context| limiter.poll_reserve(context, &mut ticket, class, usize::MAX, 0)),
        )
        .await
        {
            let used_bytes = reserved_bytes * 11 / 10;
            limiter.settle_reservation(reserved_bytes, used_bytes);
            total_bytes += used_bytes;
        }
        total_bytes as f64 / (20 * bytes_per_second) as f64
    }))
    .await
}

#[tokio::test(start_paused = true)]
async fn limiter_keeps_its_rate_and_serves_classes_in_priority() {
    for bytes_per_second in [250_000, 2_500_000, 12_500_000] {
        let shares =
            measure_shares(bytes_per_second, &[Rebalance, Repair(Risk::Low), Foreground]).await;
        assert!((shares.iter().sum::<f64>() - 1.0).abs() < 0.01, "{shares:?}");
        assert!(shares[2] > 0.85 && shares[0] > 0.025 && shares[1] > 0.025, "{shares:?}");
        let shares = measure_shares(bytes_per_second, &TrafficClass::ALL[1..]).await;
        assert!(shares[0] > 0.52 && shares[1] > 0.32, "{shares:?}");
        let shares = measure_shares(bytes_per_second, &[Repair(Risk::Low); 2]).await;
        assert!(shares.iter().all(|share| (share - 0.5).abs() < 0.01), "{shares:?}");
    }
}

#[tokio::test]
async fn bytes_on_the_wire_of_all_connections_stay_within_the_limits() {
    let (limit, unlimited) = (400_000, create_options(LONG_TIMEOUT));
    let upload = TransportOptions { upload_bytes_per_second: Some(limit), ..unlimited.clone() };
    let download = TransportOptions { download_bytes_per_second: Some(limit), ..unlimited.clone() };
    // The initial credit of 4 connections is 64 KiB, which is 3.3% of the download.
    let cases = [(upload, true, 100_000), (download, false, 500_000)];
    for (options, is_sender, request_bytes) in cases {
        let started_at = Instant::now();
        let limited = TestPeer::start_with(options).await;
        let others = join_all((0..4).map(|_| TestPeer::start())).await;
        let calls = others.iter().map(|other| {
            let (sender, receiver) = if is_sender { (&limited, other) } else { (other, &limited) };
            sender.send_request(receiver.destination, create_command("sink", request_bytes))
        });
        assert!(join_all(calls).await.iter().all(Result::is_ok));
        // This is a lower bound on time, which a slow machine cannot violate.
        let allowed_bytes = started_at.elapsed().as_secs_f64() * limit as f64;
        let allowed_share = allowed_bytes / (others.len() * request_bytes) as f64;
        assert!(allowed_share > 0.95, "is_sender={is_sender}, allowed_share={allowed_share:.3}");
    }
}

#[tokio::test]
async fn upload_limit_serves_classes_in_priority_across_connections() {
    let limit = Some(1_000_000);
    let options = TransportOptions { upload_bytes_per_second: limit, ..Default::default() };
    let client = TestPeer::start_with(options).await;
    let servers = join_all((0..2).map(|_| TestPeer::start())).await;
    let progress = Progress::default();
    let request = create_command("sink", 1_000_000);
    drop(client.call(servers[0].destination, Rebalance, request.clone(), Some(progress.clone())));
    client.call(servers[1].destination, Foreground, request, None).await.unwrap();
    // Equal shares would give 125 chunks.
    assert!((1..40).contains(&progress.get_chunk_count()), "{progress:?}");
}

/// Queues calls without yielding, so that none is sent. Returns how many were admitted.
fn fill_queue(
    client: &TestPeer,
    destination: Destination,
    class: TrafficClass,
    request: &Bytes,
) -> usize {
    let is_admitted = |_: &usize| {
        let result = client.call(destination, class, request.clone(), None).now_or_never();
        result.map(|result| assert_error(result, CallError::Refused, "limit")).is_none()
    };
    (0..2 * MAX_OUTSTANDING_CALLS).take_while(is_admitted).count()
}

#[tokio::test]
async fn each_class_has_its_own_queue_limits_and_failed_connections_release_them() {
    // This upload limit gives the foreground queues their maximum size.
    let upload_bytes_per_second = Some(1 << 40);
    let options = TransportOptions { upload_bytes_per_second, ..create_options(LONG_TIMEOUT) };
    let client = TestPeer::start_with(options).await;
    let servers = join_all((0..14).map(|_| TestPeer::start())).await;
    let fragment = create_command("sink", 1_700_000);
    let counts = TrafficClass::ALL
        .map(|class| fill_queue(&client, servers[0].destination, class, &fragment));
    assert_eq!(counts, [19, 39, 19, 19, 19, 19, 19]);
    let fill = |server: &TestPeer| fill_queue(&client, server.destination, Foreground, &fragment);
    assert_eq!(counts[1] + servers.iter().map(fill).sum::<usize>(), 276);

    let start_call =
        |server: &TestPeer| client.call(server.destination, Repair(Risk::Low), "hold".into(), None);
    let last_calls = join_all(servers.iter().map(start_call));
    drop(servers);
    assert!(last_calls.await.iter().all(Result::is_err));
    assert_eq!(fill(&TestPeer::start().await), 39);
}

#[tokio::test]
async fn foreground_queue_limit_follows_the_upload_limit() {
    let servers = join_all((0..14).map(|_| TestPeer::start())).await;
    let request = create_command("sink", (1 << 20) - FRAME_HEADER_BYTES);
    for (bytes_per_second, expected_mib) in [(2_500_000, 128), (50 << 20, 200), (u64::MAX, 448)] {
        let upload_bytes_per_second = Some(bytes_per_second);
        let options = TransportOptions { upload_bytes_per_second, ..create_options(LONG_TIMEOUT) };
        let client = TestPeer::start_with(options).await;
        let counts = servers
            .iter()
            .map(|server| fill_queue(&client, server.destination, Foreground, &request));
        assert_eq!(counts.sum::<usize>(), expected_mib, "bytes_per_second={bytes_per_second}");
    }
}

#[tokio::test]
async fn foreground_queue_without_an_upload_limit_starts_at_its_minimum() {
    let client = TestPeer::start().await;
    let servers = join_all((0..14).map(|_| TestPeer::start())).await;
    let request = create_command("sink", (1 << 20) - FRAME_HEADER_BYTES);
    let fill = |server: &TestPeer| fill_queue(&client, server.destination, Foreground, &request);
    assert_eq!(servers.iter().map(fill).sum::<usize>(), 128);
}

#[tokio::test(start_paused = true)]
async fn foreground_queue_limit_follows_the_measured_upload() {
    let total_queued_bytes = TotalQueuedBytes::default();
    total_queued_bytes[Foreground.get_priority_index()].store(200 << 20, Ordering::Relaxed);
    let mut outbox = Outbox::new(total_queued_bytes, TotalLimits::new(None));
    let (kind, class) = (FrameKind::Request, Foreground);
    let payload = create_command("sink", 1 << 20);
    // Each step is one second.
    let steps = [(60, false), (60, false), (60, false), (60, true), (60, true), (0, false)];
    for (sent_mib, has_capacity) in steps {
        for call_id in 0..sent_mib {
            let payload = payload.clone();
            outbox.push_message(Message { kind, class, call_id, payload, progress: None });
            outbox.add_credit(class, 2 << 20);
            outbox.pop_batch([usize::MAX; 7], usize::MAX, &mut Vec::new());
        }
        assert_eq!(outbox.check_capacity(class, 1).is_ok(), has_capacity);
        tokio::time::advance(Duration::from_secs(1)).await;
    }
}

/// Returns the outboxes of one transport's connections to 14 holders.
fn create_holder_outboxes(upload_bytes_per_second: Option<u64>) -> [Outbox; 14] {
    let total_queued_bytes = TotalQueuedBytes::default();
    let total_limits = TotalLimits::new(upload_bytes_per_second);
    std::array::from_fn(|_| Outbox::new(total_queued_bytes.clone(), total_limits.clone()))
}

/// Queues a foreground request. Returns false if `outbox` has no capacity for `payload`.
fn try_push_request(outbox: &mut Outbox, payload: &Bytes) -> bool {
    let (kind, class, payload) = (FrameKind::Request, Foreground, payload.clone());
    let has_capacity = outbox.check_capacity(class, payload.len()).is_ok();
    if has_capacity {
        outbox.push_message(Message { kind, class, call_id: 0, payload, progress: None });
    }
    has_capacity
}

/// Fills 2 of `outboxes`, and asserts that each other one admits a fragment of the largest value.
fn assert_capacity_with_two_slow_connections(outboxes: &mut [Outbox]) {
    let (slow_outboxes, fast_outboxes) = outboxes.split_at_mut(2);
    let fragment = create_command("sink", 50_000);
    for outbox in slow_outboxes.iter_mut() {
        while try_push_request(outbox, &fragment) {}
    }
    let largest_fragment = create_command("sink", 1_700_000);
    for (index, outbox) in fast_outboxes.iter_mut().enumerate() {
        assert!(try_push_request(outbox, &largest_fragment), "empty outbox {index} refused");
    }
    assert_eq!(slow_outboxes[1].check_capacity(Foreground, 100), Ok(()));
}

#[tokio::test(start_paused = true)]
async fn two_slow_connections_leave_foreground_capacity_for_the_others() {
    for upload_bytes_per_second in [None, Some(2_500_000), Some(32_500_000), Some(u64::MAX)] {
        let mut outboxes = create_holder_outboxes(upload_bytes_per_second);
        assert_capacity_with_two_slow_connections(&mut outboxes);
    }
}

#[tokio::test(start_paused = true)]
async fn two_slow_connections_leave_foreground_capacity_after_the_measured_upload_falls() {
    let mut outboxes = create_holder_outboxes(None);
    let payload = create_command("sink", 1 << 20);
    for _ in 0..448 {
        assert!(try_push_request(&mut outboxes[2], &payload));
        outboxes[2].add_credit(Foreground, 2 << 20);
        outboxes[2].pop_batch([usize::MAX; 7], usize::MAX, &mut Vec::new());
    }
    for outbox in &mut outboxes[..2] {
        while try_push_request(outbox, &payload) {}
    }
    tokio::time::advance(Duration::from_secs(5)).await;
    assert_capacity_with_two_slow_connections(&mut outboxes);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "an empty outbox refused a fragment")]
async fn five_slow_connections_leave_foreground_capacity_for_the_largest_put() {
    let (total_queued_bytes, total_limits) = (TotalQueuedBytes::default(), TotalLimits::new(None));
    let create_outbox = |_| Outbox::new(total_queued_bytes.clone(), total_limits.clone());
    let mut slow_outboxes: [Outbox; 5] = std::array::from_fn(create_outbox);
    let mut fast_outboxes: [Outbox; 12] = std::array::from_fn(create_outbox);
    let fragment = create_command("sink", 50_000);
    for outbox in &mut slow_outboxes {
        while try_push_request(outbox, &fragment) {}
    }
    let largest_fragment = create_command("sink", 1_700_000);
    for outbox in &mut fast_outboxes {
        assert!(try_push_request(outbox, &largest_fragment), "an empty outbox refused a fragment");
    }
}

#[tokio::test]
async fn outstanding_calls_are_bounded_and_the_bound_is_usable() {
    let (client, server) = (TestPeer::start().await, TestPeer::start().await);
    let counts = TrafficClass::ALL
        .map(|class| fill_queue(&client, server.destination, class, &"hold".into()));
    assert_eq!(counts, [MAX_OUTSTANDING_CALLS; 7]);
    wait_until("all are handled", || server.get_request_count() == 7 * MAX_OUTSTANDING_CALLS).await;
    server.release_requests();
    wait_until("all are answered", || client.is_idle()).await;
    client.assert_echo(server.destination).await;
    assert_eq!(client.get_counters().dial_count, 1);
}

#[tokio::test]
async fn request_bytes_in_handlers_are_bounded() {
    let (client, server) = (TestPeer::start().await, TestPeer::start().await);
    let request = create_command("hold", MAX_MESSAGE_BYTES);
    let start_call = || client.call(server.destination, Rebalance, request.clone(), None);
    let mut held_calls = Vec::new();
    for count in 1..=8 {
        held_calls.push(start_call());
        wait_until("the request is handled", || server.get_request_count() == count).await;
    }
    assert_error(start_call().await, CallError::Refused, "requests in progress");
    server.release_requests();
    assert!(join_all(held_calls).await.iter().all(Result::is_ok));
    start_call().await.unwrap();
}

#[tokio::test]
async fn marker_of_an_uplink_probe_does_not_wait_for_the_upload_limit() {
    let upload_bytes_per_second = Some(32_000);
    let options = TransportOptions { upload_bytes_per_second, ..create_options(LONG_TIMEOUT) };
    let (client, server) = (TestPeer::start_with(options).await, TestPeer::start().await);
    client.assert_echo(server.destination).await;
    let shared = client.get_shared();
    let connection = shared.pool.lock().find_connection(server.destination).unwrap().clone();
    shared.upload_limiter.as_ref().unwrap().settle_reservation(0, 1 << 30);
    let marker = tokio::spawn(crate::uplink::send_marker(&connection));
    wait_until("the marker is answered", || marker.is_finished()).await;
    marker.await.unwrap().unwrap();
}

#[tokio::test]
async fn long_message_does_not_use_the_grant_of_a_short_one() {
    let outbox = Outbox::new(Arc::default(), TotalLimits::new(None));
    let connection = Arc::new(crate::connection::Connection::new(0, outbox));
    let _calls = [100_000, 300].map(|length| {
        connection.submit_call(FrameKind::Request, Foreground, create_payload(0, length), None)
    });
    let call_ids = [(); 2].map(|()| {
        let (batch, _) = connection.pop_batch([2048; _], true);
        Vec::from_iter(batch.iter().map(|chunk| chunk.header.call_id))
    });
    assert_eq!(call_ids, [[2], [1]]);
}
