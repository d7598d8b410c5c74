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

#[tokio::test]
async fn withdrawn_requests_are_freed_before_their_turn() {
    let options = create_options(Duration::from_secs(20));
    let options = TransportOptions { upload_bytes_per_second: Some(20_000), ..options };
    let (client, server) = (TestPeer::start_with(options).await, TestPeer::start().await);
    let (request, progress) = (create_command("sink", MAX_MESSAGE_BYTES), Progress::default());
    let start_call =
        |request| client.call(server.destination, Foreground, request, Some(progress.clone()));
    // These take minutes, during which no request of `MAX_MESSAGE_BYTES` fits in the window.
    let _live_calls =
        [(); 2].map(|()| client.send_request(server.destination, request.slice(..6 << 20)));
    let calls = [request.slice(..3 << 20), request.clone(), request].map(start_call);
    wait_until("the shortest has started", || progress.get_chunk_count() > 0).await;
    progress.withdraw_requests();
    let get_queued_bytes = || client.get_counters().queued_bytes as usize;
    wait_until("only the live calls are queued", || get_queued_bytes() < 13 << 20).await;
    for result in join_all(calls).await {
        assert_error(result, CallError::Refused, "withdrawn");
    }
    // Both ends have released the window of the started request.
    let (request, progress) = (create_command("sink", 3 << 20), Progress::default());
    let _next_call = client.call(server.destination, Foreground, request, Some(progress.clone()));
    wait_until("the next request has started", || progress.get_chunk_count() > 0).await;
    client.assert_echo(server.destination).await;
    assert_eq!((server.get_request_count(), client.get_counters().dial_count), (1, 1));
}
