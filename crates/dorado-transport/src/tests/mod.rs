//! Tests of the transport, and the fixtures that they share. All traffic stays on loopback.

mod access;
mod background;
mod calls;
mod compression;
mod connection_limits;
mod delivery;
mod dials;
mod framing;
mod identity;
mod invalid_input;
mod limits;
mod liveness;
mod nat;
mod pacing;
mod pool;
mod quic;
mod relays;
mod revocation;
mod withdrawal;

use std::{
    net::SocketAddr,
    ops::Deref,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use dorado_core::{PeerId, repair_policy::Risk};
use dorado_net::{TrafficClass::*, *};
use futures::future::BoxFuture;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
};

use crate::*;

/// Longer than any test runs, so that a timeout cannot be what makes a test pass or fail.
const LONG_TIMEOUT: Duration = Duration::from_secs(3600);
const SHORT_TIMEOUT: Duration = Duration::from_millis(600);

static INVITATION: LazyLock<Invitation> =
    LazyLock::new(|| Invitation::create(&RootKey::from_seed([1; 32])));

fn get_loopback_address() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

fn create_credentials() -> Credentials {
    Credentials::new(&INVITATION, &PeerKey::generate())
}

fn create_options(silence_timeout: Duration) -> TransportOptions {
    TransportOptions { silence_timeout, ..TransportOptions::default() }
}

/// Returns pseudorandom bytes that `seed` determines.
fn create_payload(seed: usize, length: usize) -> Bytes {
    let mut payload = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut payload);
    payload.into()
}

async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    for _ in 0..12_000 {
        if condition() {
            return;
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    panic!("timed out waiting until {description}");
}

#[track_caller]
fn assert_error(result: Result<Bytes, CallError>, variant: fn(String) -> CallError, text: &str) {
    let error = result.map(|response| response.len()).unwrap_err();
    let expected = std::mem::discriminant(&variant(String::new()));
    assert_eq!(std::mem::discriminant(&error), expected, "{error}");
    assert!(error.to_string().contains(text), "expected {text:?} in: {error}");
}

/// Echoes a request, except for the commands in `handle_request`.
struct TestHandler {
    request_count: AtomicUsize,
    is_released: watch::Sender<bool>,
}

impl RequestHandler for TestHandler {
    fn handle_request(&self, sender: PeerId, request: Bytes) -> BoxFuture<'static, Bytes> {
        self.request_count.fetch_add(1, Ordering::Relaxed);
        let mut is_released = self.is_released.subscribe();
        Box::pin(async move {
            match &request[..] {
                b"sender" => Bytes::copy_from_slice(&sender.0),
                b"oversize" => vec![0; MAX_MESSAGE_BYTES + 1].into(),
                b"panic" => panic!("requested by the test"),
                [b's', b'i', b'n', b'k', ..] => Bytes::new(),
                [b'h', b'o', b'l', b'd', ..] => {
                    let _ = is_released.wait_for(|is_released| *is_released).await;
                    Bytes::from("released")
                }
                _ => request,
            }
        })
    }
}

/// Returns an incompressible request of `length` bytes that starts with `command`.
fn create_command(command: &str, length: usize) -> Bytes {
    let mut request = [command.as_bytes(), &create_payload(0, length)].concat();
    request.truncate(length);
    request.into()
}

struct TestPeer {
    transport: SocketTransport,
    handler: Arc<TestHandler>,
    destination: Destination,
}

impl Deref for TestPeer {
    type Target = SocketTransport;

    fn deref(&self) -> &SocketTransport {
        &self.transport
    }
}

impl TestPeer {
    async fn start() -> TestPeer {
        TestPeer::start_with(create_options(LONG_TIMEOUT)).await
    }

    async fn start_with(options: TransportOptions) -> TestPeer {
        TestPeer::bind(get_loopback_address(), create_credentials(), options).await
    }

    async fn bind(
        listen: SocketAddr,
        credentials: Credentials,
        options: TransportOptions,
    ) -> TestPeer {
        let peer = Some(credentials.get_peer_id());
        let transport = SocketTransport::bind(listen, credentials, options).await.unwrap();
        let handler =
            Arc::new(TestHandler { request_count: 0.into(), is_released: Default::default() });
        transport.start_serving(handler.clone());
        let destination = Destination { address: transport.get_local_address(), peer };
        TestPeer { transport, handler, destination }
    }

    fn send_request(
        &self,
        destination: Destination,
        request: impl Into<Bytes>,
    ) -> BoxFuture<'static, Result<Bytes, CallError>> {
        self.call(destination, Foreground, request.into(), None)
    }

    async fn assert_echo(&self, destination: Destination) {
        assert_eq!(self.send_request(destination, "echo").await.unwrap(), "echo");
    }

    fn get_request_count(&self) -> usize {
        self.handler.request_count.load(Ordering::Relaxed)
    }

    fn get_connection_count(&self) -> u64 {
        self.get_counters().open_connection_count
    }

    fn release_requests(&self) {
        self.handler.is_released.send_replace(true);
    }
}

/// Relays connections to a peer. It counts the bytes, and can slow or stop them.
struct Proxy {
    destination: Destination,
    /// The delay before each read of up to 1 KiB is forwarded. `LONG_TIMEOUT` is a partition.
    delay: watch::Sender<Duration>,
    relayed_bytes: Arc<AtomicUsize>,
}

impl Proxy {
    async fn start(target: Destination) -> Proxy {
        Proxy::start_on(TcpListener::bind(get_loopback_address()).await.unwrap(), target)
    }

    fn start_on(listener: TcpListener, target: Destination) -> Proxy {
        let proxy = Proxy {
            destination: Destination { address: listener.local_addr().unwrap(), ..target },
            delay: Default::default(),
            relayed_bytes: Arc::default(),
        };
        let (delay, relayed_bytes) = (proxy.delay.subscribe(), proxy.relayed_bytes.clone());
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let client = client.into_split();
                let server = TcpStream::connect(target.address).await.unwrap().into_split();
                for (mut source, mut sink) in [(client.0, server.1), (server.0, client.1)] {
                    let (delay, relayed_bytes) = (delay.clone(), relayed_bytes.clone());
                    tokio::spawn(async move {
                        let mut buffer = [0; 1024];
                        while let Ok(length @ 1..) = source.read(&mut buffer).await {
                            let delay = *delay.borrow();
                            if !delay.is_zero() {
                                tokio::time::sleep(delay).await;
                            }
                            relayed_bytes.fetch_add(length, Ordering::Relaxed);
                            let _ = sink.write_all(&buffer[..length]).await;
                        }
                    });
                }
            }
        });
        proxy
    }

    fn get_relayed_bytes(&self) -> usize {
        self.relayed_bytes.load(Ordering::Relaxed)
    }
}
