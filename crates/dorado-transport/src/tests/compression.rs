//! The compression of requests and responses.

use super::*;
use crate::compression::{decode_message, encode_message};

#[tokio::test]
async fn messages_are_compressed_on_a_slow_link_only_if_they_shrink() {
    let options =
        TransportOptions { upload_bytes_per_second: Some(1 << 24), ..create_options(LONG_TIMEOUT) };
    let client = TestPeer::start_with(options.clone()).await;
    let server = TestPeer::start_with(options).await;
    for peer in [&client, &server] {
        peer.get_shared().is_loopback_paced.store(true, Ordering::Relaxed);
    }
    let get_sent_bytes = |peer: &TestPeer| peer.get_counters().sent_bytes[1];
    for (request, expected_bytes) in [
        (Bytes::from(vec![0; 500_000]), 1..1000),
        (create_payload(0, 500_000), 500_000..510_000),
        // A message that is itself a zstd frame must arrive as that frame.
        (encode_message(Bytes::from(vec![0; 500_000]), true), 1..1000),
    ] {
        let bytes_before = [&client, &server].map(get_sent_bytes);
        let response = client.send_request(server.destination, request.clone()).await;
        assert!(response.unwrap() == request);
        for (peer, bytes_before) in [&client, &server].into_iter().zip(bytes_before) {
            let sent_bytes = get_sent_bytes(peer) - bytes_before;
            assert!(expected_bytes.contains(&sent_bytes), "{sent_bytes} not in {expected_bytes:?}");
        }
    }
    let result = client.send_request(server.destination, "oversize").await;
    assert_error(result, CallError::Refused, "exceeds the limit");
}

#[test]
fn oversized_truncated_and_concatenated_payloads_are_errors() {
    let compress = |length| zstd::bulk::compress(&vec![0; length], 1).unwrap();
    let largest = compress(MAX_MESSAGE_BYTES);
    assert_eq!(decode_message(largest.clone().into()).unwrap().len(), MAX_MESSAGE_BYTES);
    for (payload, expected) in [
        (compress(MAX_MESSAGE_BYTES + 1), "states no length"),
        (zstd::stream::encode_all(&[0; 1 << 20][..], 1).unwrap(), "states no length"),
        (largest[..4].to_vec(), "states no length"),
        (largest[..largest.len() - 1].to_vec(), "is malformed"),
        ([compress(10), largest].concat(), "is malformed"),
    ] {
        let error = decode_message(payload.into()).map(|message| message.len()).unwrap_err();
        assert!(error.to_string().contains(expected), "expected {expected:?} in: {error}");
    }
}

/// Answers with text that shrinks by half. Each unsent payload holds a reference to the `Arc`.
struct ChargingHandler(Arc<()>);

struct ChargedPayload {
    payload: Bytes,
    _charge: Arc<()>,
}

impl AsRef<[u8]> for ChargedPayload {
    fn as_ref(&self) -> &[u8] {
        &self.payload
    }
}

impl RequestHandler for ChargingHandler {
    fn handle_request(&self, sender: PeerId, request: Bytes) -> BoxFuture<'static, Bytes> {
        self.create_payload(sender, request, std::convert::identity)
    }

    fn create_payload(
        &self,
        _: PeerId,
        _: Bytes,
        encode: ResponseEncoder,
    ) -> BoxFuture<'static, Bytes> {
        let text = create_payload(0, 4 << 20).iter().map(|byte| b'a' + byte % 16).collect();
        let payload = ChargedPayload { payload: encode(text), _charge: self.0.clone() };
        Box::pin(std::future::ready(Bytes::from_owner(payload)))
    }
}

#[tokio::test]
async fn charge_of_a_compressed_response_lasts_until_it_leaves_the_send_queue() {
    let options =
        TransportOptions { upload_bytes_per_second: Some(1000), ..create_options(LONG_TIMEOUT) };
    let (client, server) = (TestPeer::start().await, TestPeer::start_with(options).await);
    server.get_shared().is_loopback_paced.store(true, Ordering::Relaxed);
    let handler = Arc::new(ChargingHandler(Arc::default()));
    server.start_serving(handler.clone());
    let call = client.send_request(server.destination, "page");
    wait_until("the response is queued", || server.get_counters().queued_bytes > 1 << 20).await;
    assert!(server.get_counters().queued_bytes < 3 << 20, "the response is not compressed");
    assert_eq!(Arc::strong_count(&handler.0), 2, "the queued response has no charge");
    drop((call, client));
    wait_until("the charge is released", || Arc::strong_count(&handler.0) == 1).await;
}

#[tokio::test]
async fn requests_of_all_connections_share_a_limit_that_counts_their_expansion() {
    let rate = Some(1 << 30);
    let options = TransportOptions {
        upload_bytes_per_second: rate,
        download_bytes_per_second: rate,
        ..create_options(LONG_TIMEOUT)
    };
    let server = TestPeer::start_with(options.clone()).await;
    let largest = Bytes::from([&b"hold"[..], &vec![0; MAX_MESSAGE_BYTES - 4]].concat());
    let (mut clients, mut held_calls) = (Vec::new(), Vec::new());
    for _ in 0..4 {
        let client = TestPeer::start_with(options.clone()).await;
        client.get_shared().is_loopback_paced.store(true, Ordering::Relaxed);
        held_calls
            .extend([(); 4].map(|()| client.send_request(server.destination, largest.clone())));
        clients.push(client);
    }
    wait_until("128 MiB are in handlers", || server.get_request_count() == 16).await;
    let long_requests = [Bytes::from(vec![0; 100_000]), create_payload(0, 100_000)];
    for request in long_requests.clone() {
        let result = clients[0].send_request(server.destination, request).await;
        assert_error(result, CallError::Refused, "all connections");
    }
    clients[0].assert_echo(server.destination).await;
    server.release_requests();
    futures::future::try_join_all(held_calls).await.unwrap();
    for request in long_requests {
        assert!(
            clients[0].send_request(server.destination, request.clone()).await.unwrap() == request
        );
    }
}
