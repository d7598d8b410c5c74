//! Invalid input closes its own connection, and no other.

use std::future::poll_fn;

use super::*;
use crate::{
    connection::MAX_OUTSTANDING_CALLS,
    frame::{FrameKind, Header},
    outbox::Chunk,
    tls::Session,
};

fn create_chunk(kind: FrameKind, call_id: u32, remaining_bytes: u32) -> Chunk {
    let header = Header { kind, class: Control, chunk_bytes: 4, call_id, remaining_bytes };
    Chunk { header, payload: "hold".into() }
}

#[tokio::test]
async fn invalid_frames_close_only_their_connection() {
    let (client, server) = (TestPeer::start().await, TestPeer::start().await);
    let held_call = client.send_request(server.destination, "hold");
    let too_many_calls = (0..=MAX_OUTSTANDING_CALLS as u32)
        .map(|call_id| create_chunk(FrameKind::Request, call_id, 0))
        .collect();
    for batch in [
        vec![create_chunk(FrameKind::Request, 1, u32::MAX)],
        vec![create_chunk(FrameKind::Ping, 0, 0)],
        vec![create_chunk(FrameKind::Response, 1, 0)],
        too_many_calls,
    ] {
        let session = Session::dial(server.destination.address, &create_credentials()).await;
        let mut stream = session.unwrap().stream;
        stream.encrypt_batch(&batch).unwrap();
        poll_fn(|context| stream.poll_flush(context)).await.unwrap();
        assert!(poll_fn(|context| stream.poll_receive(context, 1024, |_| Ok(()))).await.is_err());
    }
    server.release_requests();
    assert_eq!(held_call.await.unwrap(), "released");
}

#[tokio::test]
async fn clients_that_do_not_speak_tls_are_closed_and_release_their_permits() {
    let (client, server) = (TestPeer::start().await, TestPeer::start().await);
    for _ in 0..=TransportOptions::default().get_connection_limits().handshake_count {
        let mut socket = TcpStream::connect(server.destination.address).await.unwrap();
        socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        let mut reply = Vec::new();
        socket.read_to_end(&mut reply).await.unwrap();
        assert_eq!(reply[0], u8::from(rustls::ContentType::Alert));
    }
    client.assert_echo(server.destination).await;
}

#[tokio::test]
async fn server_that_does_not_speak_tls_is_incompatible() {
    let client = TestPeer::start().await;
    let listener = TcpListener::bind(get_loopback_address()).await.unwrap();
    let destination = Destination { address: listener.local_addr().unwrap(), peer: None };
    let call = client.send_request(destination, "echo");
    let (mut socket, _) = listener.accept().await.unwrap();
    socket.write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n").await.unwrap();
    assert_error(call.await, CallError::Incompatible, "TLS handshake failed");
}
