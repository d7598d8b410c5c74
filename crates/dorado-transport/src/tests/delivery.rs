//! The progress of a request that has left the outbox, and is still on a slow link.

use super::*;

#[tokio::test]
async fn request_in_socket_buffers_makes_progress_while_it_is_received() {
    let client = TestPeer::start().await;
    let server = TestPeer::start_with(create_options(Duration::from_secs(5))).await;
    let proxy = Proxy::start(server.destination).await;
    client.assert_echo(proxy.destination).await;
    proxy.delay.send_replace(Duration::from_millis(200));
    // The request is one chunk, so the outbox counts no progress.
    let (request, progress) = (create_command("sink", 16_000), Progress::default());
    client.call(proxy.destination, Foreground, request, Some(progress.clone())).await.unwrap();
    assert_ne!(progress.get_chunk_count(), 0);
}
