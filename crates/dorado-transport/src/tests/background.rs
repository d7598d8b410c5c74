//! Credit, and the cancellation of background calls.

use futures::future::join_all;

use super::*;
use crate::credit::INITIAL_CREDIT_BYTES;

const LIMIT: Option<u64> = Some(1_000_000);

fn get_repair_bytes(counters: [u64; 4]) -> u64 {
    counters[Repair(Risk::Low).get_counter_index()]
}

async fn start_download_limited_peer() -> TestPeer {
    let options = create_options(LONG_TIMEOUT);
    TestPeer::start_with(TransportOptions { download_bytes_per_second: LIMIT, ..options }).await
}

#[tokio::test]
async fn download_limit_keeps_the_backlog_at_the_sender_and_serves_higher_risk_first() {
    let receiver = start_download_limited_peer().await;
    let senders = join_all((0..2).map(|_| TestPeer::start())).await;
    let request = create_command("sink", 1_000_000);
    let started_at = tokio::time::Instant::now();
    let low_call = senders[0].call(receiver.destination, Repair(Risk::Low), request.clone(), None);
    senders[1].call(receiver.destination, Repair(Risk::High), request, None).await.unwrap();
    senders[0].assert_echo(receiver.destination).await;
    let sent_bytes = get_repair_bytes(senders[0].get_counters().sent_bytes);
    assert!((INITIAL_CREDIT_BYTES as u64..500_000).contains(&sent_bytes), "{sent_bytes}");
    low_call.await.unwrap();
    // This is a lower bound on time, which a slow machine cannot violate.
    assert!(started_at.elapsed() > Duration::from_millis(1900));
}

#[tokio::test]
async fn control_call_overtakes_foreground_requests_that_wait_for_the_download_limit() {
    let options = create_options(LONG_TIMEOUT);
    // The foreground request takes 800 s.
    let options = TransportOptions { download_bytes_per_second: Some(10_000), ..options };
    let (sender, receiver) = (TestPeer::start().await, TestPeer::start_with(options).await);
    drop(sender.send_request(receiver.destination, create_command("sink", MAX_MESSAGE_BYTES)));
    let get_bytes = |counters: [u64; 4]| counters[Foreground.get_counter_index()];
    wait_until("the limit is saturated", || {
        get_bytes(receiver.get_counters().received_bytes) > INITIAL_CREDIT_BYTES as u64 + 4_000
    })
    .await;
    let sent_bytes = get_bytes(sender.get_counters().sent_bytes);
    let backlog_bytes = sent_bytes - get_bytes(receiver.get_counters().received_bytes);
    assert!(backlog_bytes < 2 * INITIAL_CREDIT_BYTES as u64, "{backlog_bytes}");
    let response = sender.call(receiver.destination, Control, "echo".into(), None).await;
    assert_eq!(response.unwrap(), "echo");
    assert_eq!(receiver.get_request_count(), 1);
}

#[tokio::test]
async fn dropped_calls_are_delivered_and_their_responses_are_cancelled() {
    let options = TransportOptions { upload_bytes_per_second: LIMIT, ..Default::default() };
    let (client, server) = (TestPeer::start().await, TestPeer::start_with(options).await);
    let start_call = |request| client.call(server.destination, Repair(Risk::Low), request, None);
    let request = create_payload(0, MAX_MESSAGE_BYTES);
    // Each round would fill the window, unless an abort releases it.
    for round in 1..=2 {
        let progress_before = get_repair_bytes(client.get_counters().received_bytes);
        let calls = [(); 3].map(|()| start_call(request.clone()));
        wait_until("the responses are queued", || {
            server.get_request_count() == 5 * round - 2
                && get_repair_bytes(client.get_counters().received_bytes) > progress_before + 50_000
        })
        .await;
        drop(calls);
        drop(start_call(request.clone()));
        drop(start_call("hold".into()));
        wait_until("the requests are handled", || server.get_request_count() == 5 * round).await;
    }
    server.release_requests();
    let request = create_payload(1, 300_000);
    assert!(start_call(request.clone()).await.unwrap() == request);
    wait_until("every call has ended", || client.is_idle() && server.is_idle()).await;
    assert!(get_repair_bytes(server.get_counters().sent_bytes) < 2 * MAX_MESSAGE_BYTES as u64);
    assert_eq!(client.get_counters().dial_count, 1);
}

#[tokio::test]
async fn upload_limit_finishes_messages_of_one_class_one_after_another() {
    let options = TransportOptions { upload_bytes_per_second: LIMIT, ..Default::default() };
    let client = TestPeer::start_with(options).await;
    let servers = join_all((0..4).map(|_| TestPeer::start())).await;
    join_all(servers.iter().map(|server| client.assert_echo(server.destination))).await;
    let request = create_command("sink", 400_000);
    let start_call = |server: &TestPeer| {
        client.call(server.destination, Repair(Risk::Low), request.clone(), None)
    };
    futures::future::select_all(servers.iter().map(start_call)).await.0.unwrap();
    // Equal shares would have sent 1,600,000 bytes.
    let sent_bytes = get_repair_bytes(client.get_counters().sent_bytes);
    assert!(sent_bytes < 1_200_000, "{sent_bytes}");
}

#[tokio::test]
async fn every_class_completes_under_a_download_limit_in_both_directions() {
    let peers = [start_download_limited_peer().await, start_download_limited_peer().await];
    let lengths = [0, 1, 1_023, 1_025, 9_000, 16_372, 16_373, 70_000];
    join_all((0..112).map(|index| {
        let request = create_payload(index, lengths[index / 14]);
        let (destination, class) = (peers[1 - index % 2].destination, TrafficClass::ALL[index % 7]);
        let response = peers[index % 2].call(destination, class, request.clone(), None);
        async move { assert!(response.await.unwrap() == request, "wrong response {index}") }
    }))
    .await;
}
