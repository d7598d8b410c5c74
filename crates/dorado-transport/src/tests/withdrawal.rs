//! Requests and responses that nobody needs any more, while they wait for the uplink.

use futures::future::join_all;

use super::*;

#[tokio::test]
async fn withdrawn_requests_are_not_sent_and_release_the_window() {
    let options = create_options(LONG_TIMEOUT);
    let options = TransportOptions { upload_bytes_per_second: Some(1_000_000), ..options };
    let (client, server) = (TestPeer::start_with(options).await, TestPeer::start().await);
    client.assert_echo(server.destination).await;
    let get_sent_bytes = || client.get_counters().sent_bytes[Foreground.get_counter_index()];
    // Each round starts two of the largest messages, which fill the receiver's window.
    for _ in 0..2 {
        let (progress, previous_bytes) = (Progress::default(), get_sent_bytes());
        let start_call = |length| {
            let request = create_payload(0, length);
            client.call(server.destination, Foreground, request, Some(progress.clone()))
        };
        let calls = [MAX_MESSAGE_BYTES; 3].map(start_call);
        wait_until("two have started", || get_sent_bytes() > previous_bytes + 200_000).await;
        progress.withdraw_requests();
        for result in join_all(calls.into_iter().chain([start_call(100)])).await {
            assert!(matches!(result, Err(CallError::Refused(_))), "{result:?}");
        }
    }
    assert_eq!((server.get_request_count(), client.get_counters().queued_bytes), (1, 0));
    let request = create_payload(1, 100_000);
    let call = client.call(server.destination, Foreground, request.clone(), None);
    assert!(call.await.unwrap() == request);
    wait_until("every call has ended", || client.is_idle() && server.is_idle()).await;
    assert_eq!(client.get_counters().dial_count, 1);
}

#[tokio::test]
async fn queued_responses_to_dropped_foreground_calls_are_not_sent() {
    let options = create_options(LONG_TIMEOUT);
    let options = TransportOptions { upload_bytes_per_second: Some(1_000_000), ..options };
    let (client, server) = (TestPeer::start().await, TestPeer::start_with(options).await);
    let request = create_payload(0, 1_000_000);
    let start_call = || client.call(server.destination, Foreground, request.clone(), None);
    let calls = [(); 10].map(|()| start_call());
    wait_until("the responses are queued", || server.get_request_count() == 10).await;
    drop(calls);
    wait_until("every call has ended", || client.is_idle() && server.is_idle()).await;
    let sent_bytes = server.get_counters().sent_bytes[Foreground.get_counter_index()];
    assert!(sent_bytes < 9_000_000, "{sent_bytes}");
    assert!(start_call().await.unwrap() == request);
    assert_eq!(client.get_counters().dial_count, 1);
}
