//! Requests and responses between peers that work.

use dorado_net::{Trace, WaitPhase};
use futures::future::join_all;

use super::*;
use crate::frame::{CHUNK_BYTES, HEADER_BYTES};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_calls_in_both_directions_return_their_own_responses() {
    let peers = [TestPeer::start().await, TestPeer::start().await];
    let lengths = [0, 1, 250, CHUNK_BYTES - 1, CHUNK_BYTES, CHUNK_BYTES + 1, 2 * CHUNK_BYTES];
    let lengths = lengths.into_iter().cycle().take(560).chain([MAX_MESSAGE_BYTES; 8]);
    join_all(lengths.enumerate().map(|(index, length)| {
        let request = create_payload(index, length);
        let (destination, class) =
            (peers[1 - index % 2].destination, TrafficClass::ALL[index / 2 % 7]);
        let response = peers[index % 2].call(destination, class, request.clone(), None);
        async move { assert!(response.await.unwrap() == request, "wrong response {index}") }
    }))
    .await;
}

#[tokio::test]
async fn handler_receives_the_authenticated_sender_in_both_directions() {
    let (client, server) = (TestPeer::start().await, TestPeer::start().await);
    for (caller, callee) in [(&client, &server), (&server, &client), (&client, &client)] {
        let response = caller.send_request(callee.destination, "sender").await.unwrap();
        assert_eq!(response[..], caller.destination.peer.unwrap().0);
    }
    assert_eq!(server.get_counters().dial_count, 0);
}

#[tokio::test]
async fn progress_and_counters_count_chunks() {
    let (client, server) = (TestPeer::start().await, TestPeer::start().await);
    for (length, expected_count) in [(CHUNK_BYTES, 0), (3 * CHUNK_BYTES + 1, 6)] {
        let progress = Progress::default();
        let request = create_payload(0, length);
        client.call(server.destination, Foreground, request, Some(progress.clone())).await.unwrap();
        assert_eq!(progress.get_chunk_count(), expected_count);
    }
    // Five chunks and the first credit.
    let expected_bytes = [0, (4 * CHUNK_BYTES + 1 + 6 * HEADER_BYTES) as u64, 0, 0];
    for counters in [client.get_counters(), server.get_counters()] {
        assert_eq!(
            (counters.sent_bytes, counters.received_bytes),
            (expected_bytes, expected_bytes)
        );
    }
}

/// The chunks before the last one have fewer bytes than the meter's limit.
#[tokio::test]
async fn meter_counts_the_whole_buffer_of_an_unfinished_response() {
    let (client, server) = (TestPeer::start().await, TestPeer::start().await);
    for (length, expected) in [(3 * CHUNK_BYTES, false), (3 * CHUNK_BYTES + 1, true)] {
        let meter = Arc::new(ResponseMeter::new(3 * CHUNK_BYTES));
        let progress = Progress::default().with_meter(meter.clone());
        let request = create_payload(0, length);
        client.call(server.destination, Foreground, request, Some(progress)).await.unwrap();
        assert_eq!(futures::FutureExt::now_or_never(meter.wait_for_excess()).is_some(), expected);
    }
}

#[tokio::test]
async fn trace_has_a_connection_phase_for_a_dial_and_a_transfer_phase_for_a_long_response() {
    let client = TestPeer::start().await;
    let server = TestPeer::start().await;
    let phases = [WaitPhase::Connection, WaitPhase::Queue, WaitPhase::Transfer];
    for (length, dial_count, expected) in
        [(1, 1, [true, true, false]), (3 * CHUNK_BYTES, 0, [false, true, true])]
    {
        let start = std::time::Instant::now();
        let trace = Trace::new(move || start.elapsed());
        let mut progress = Progress::with_trace(trace.clone());
        let span = progress.start_call_span().unwrap();
        let request = create_payload(0, length);
        let response = client.call(server.destination, Foreground, request, Some(progress));
        response.await.unwrap();
        span.finish();
        let path = trace.get_critical_path();
        assert_eq!(phases.map(|phase| !path.get_duration(phase).is_zero()), expected, "{path:?}");
        assert_eq!(path.new_connection_count, dial_count);
    }
}

#[tokio::test]
async fn request_is_sent_when_its_future_is_dropped() {
    let (client, server) = (TestPeer::start().await, TestPeer::start().await);
    drop(client.send_request(server.destination, "echo"));
    wait_until("the request is handled", || server.get_request_count() == 1).await;
    client.assert_echo(server.destination).await;
    assert_eq!(client.get_counters().dial_count, 1);
}

#[tokio::test]
async fn short_calls_overtake_a_long_request() {
    let (client, server) = (TestPeer::start().await, TestPeer::start().await);
    let request = create_command("sink", MAX_MESSAGE_BYTES);
    let long_call = client.call(server.destination, Foreground, request, None);
    let classes = [Control, Foreground, Repair(Risk::Critical), Rebalance];
    // After one round trip the long request is partly sent. No call overtakes what the kernel has
    // buffered, so successive calls could wait for all of it.
    client.assert_echo(server.destination).await;
    let calls = classes.map(|class| client.call(server.destination, class, "echo".into(), None));
    futures::future::try_join_all(calls).await.unwrap();
    assert_eq!(server.get_request_count(), 1 + classes.len());
    long_call.await.unwrap();
}

#[tokio::test]
async fn refusals_name_their_cause_and_keep_the_connection() {
    let (client, server) = (TestPeer::start().await, TestPeer::start().await);
    for (request, expected) in [
        (vec![0; MAX_MESSAGE_BYTES + 1], "8388609 bytes exceeds the limit"),
        (b"oversize".to_vec(), "no response was sent"),
        (b"panic".to_vec(), "handler did not complete"),
    ] {
        let result = client.send_request(server.destination, request).await;
        assert_error(result, CallError::Refused, expected);
        client.assert_echo(server.destination).await;
    }
    assert_eq!(client.get_counters().dial_count, 1);
}

#[tokio::test]
async fn requests_are_refused_until_start_serving() {
    let client = TestPeer::start().await;
    let options = create_options(LONG_TIMEOUT);
    let server =
        SocketTransport::bind(get_loopback_address(), create_credentials(), options).await.unwrap();
    let destination = Destination { address: server.get_local_address(), peer: None };
    assert_error(client.send_request(destination, "echo").await, CallError::Refused, "not serving");
    server.start_serving(client.handler.clone());
    client.assert_echo(destination).await;
}

#[tokio::test]
async fn bind_errors_name_their_cause() {
    let peer = TestPeer::start().await;
    let address = peer.get_local_address();
    let zero_limit = TransportOptions { upload_bytes_per_second: Some(0), ..Default::default() };
    for (options, expected) in [
        (TransportOptions::default(), address.to_string()),
        (zero_limit, "upload_bytes_per_second".to_owned()),
    ] {
        let error =
            SocketTransport::bind(address, create_credentials(), options).await.err().unwrap();
        assert!(error.to_string().contains(&expected), "{error}");
    }
}

#[tokio::test]
async fn answer_that_follows_the_closure_is_no_protocol_violation() {
    use crate::{connection::Connection, frame::*, outbox::*};
    let connection =
        Arc::new(Connection::new(0, Outbox::new(Arc::default(), TotalLimits::new(None))));
    let _call = connection.submit_call(FrameKind::Request, Control, Bytes::new(), None).unwrap();
    connection.close(&CallError::Refused("this peer was paused".into()));
    let header = Header { call_id: 1, ..Header::new_signal(FrameKind::Response) };
    connection.handle_answer(Frame { header, message: Some(Bytes::new()) }).unwrap();
}
