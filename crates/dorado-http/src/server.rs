//! Accepts connections, and bounds their number, their idle time and their blocked writes.
//!
//! A few sockets beyond the limit serve only to answer 503, for a bounded time. Further connections
//! wait in the kernel's backlog.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{Extension, Router, serve::Listener};
use dorado_client::IDLE_TIMEOUT;
use futures::TryFutureExt;
use hyper::{
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use rustix::process::{Resource, getrlimit};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, duplex, split},
    net::{TcpListener, TcpStream},
    sync::{Notify, Semaphore, watch},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_io_timeout::TimeoutWriter;

use crate::{
    body::DISCARD_TIMEOUT,
    console_connection::ConsoleConnection,
    console_request::forward_requests,
    tls::{TlsCertificate, TlsConnection},
};

/// Connections beyond the limit that are being refused at once.
const MAX_REFUSAL_COUNT: usize = 64;
/// Maximum lifetime of a refused connection.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
/// Its lifetime while further connections wait for a socket.
const MIN_REFUSAL_TIMEOUT: Duration = Duration::from_millis(250);
/// Time without input after which a closing connection is no longer drained, unless a body may follow.
const DRAIN_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// The buffers and the task of a plain connection. It has 11 KiB when idle, and 21 KiB in a request.
const CONNECTION_BYTES: usize = 30 << 10;
/// The same with the buffers of TLS.
const TLS_CONNECTION_BYTES: usize = 2 * CONNECTION_BYTES;
/// The rest is for the upload listener.
pub const API_DESCRIPTOR_PERCENTAGE: usize = 75;

/// Bounds on the resources that clients occupy.
#[derive(Clone, Copy, Debug)]
pub struct ServerLimits {
    /// Open connections. A request on a further one gets 503.
    pub max_connection_count: usize,
    /// Bytes of the buffers and tasks of all connections. It may lower the limit on connections.
    pub max_connection_bytes: usize,
    /// Bytes of the bodies of all unfinished requests. A further body gets 503.
    pub max_buffered_bytes: usize,
    /// Bytes that all reads hold until their responses are sent. A further read gets 503.
    pub max_read_bytes: usize,
    /// The most that one request counts for in either. Only a batch of many megabytes, or a scan of the
    /// largest values, reaches it.
    pub max_request_bytes: usize,
    /// File descriptors that the rest of the process needs.
    pub reserved_descriptor_count: usize,
    /// This listener's part of the other file descriptors. It may lower the limit on connections.
    pub descriptor_percentage: usize,
    /// Time from the start of a connection, or the end of a response, to the end of the next
    /// request's headers. The connection is closed after it.
    pub idle_timeout: Duration,
    /// Time for which a response is blocked because the client reads none of it. The connection is
    /// closed after it.
    pub write_timeout: Duration,
    /// Bytes of the request line and the headers of one request. A longer one gets 431. It is also
    /// the size of the buffers of a connection.
    pub max_header_bytes: usize,
    /// True if a request runs to its end although its client has closed the connection.
    pub allows_half_close: bool,
    /// True if an invalid target is repaired, and not refused.
    pub repairs_request_target: bool,
}

impl Default for ServerLimits {
    fn default() -> ServerLimits {
        ServerLimits::for_memory_limit(dorado_node::DEFAULT_MEMORY_LIMIT_BYTES)
    }
}

impl ServerLimits {
    /// Returns the default limits of a process that may use `memory_limit_bytes` in all.
    pub fn for_memory_limit(memory_limit_bytes: usize) -> ServerLimits {
        ServerLimits {
            max_connection_count: 4096,
            max_connection_bytes: memory_limit_bytes / 2,
            max_buffered_bytes: memory_limit_bytes / 4,
            max_read_bytes: memory_limit_bytes / 8 * 3,
            max_request_bytes: memory_limit_bytes / 32 * 5,
            reserved_descriptor_count: 0,
            descriptor_percentage: API_DESCRIPTOR_PERCENTAGE,
            idle_timeout: IDLE_TIMEOUT,
            write_timeout: Duration::from_secs(300),
            max_header_bytes: 16 << 10,
            allows_half_close: false,
            repairs_request_target: false,
        }
    }
}

impl ServerLimits {
    /// Returns how many connections may be served, and how many may be open. The process's limit on
    /// file descriptors can change while it runs.
    pub(crate) fn compute_connection_limits(&self, has_tls: bool) -> (usize, usize) {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 24) as usize;
        let free_count = limit.saturating_sub(self.reserved_descriptor_count).max(limit / 4);
        let socket_count = (free_count * self.descriptor_percentage).div_ceil(100);
        let refusal_count = MAX_REFUSAL_COUNT.min(socket_count / 3);
        let connection_bytes = if has_tls { TLS_CONNECTION_BYTES } else { CONNECTION_BYTES };
        let served_count = (self.max_connection_count.min(socket_count - refusal_count))
            .min(self.max_connection_bytes / connection_bytes);
        (served_count, served_count + refusal_count)
    }
}

/// A request extension that ends the request's connection, also while a write to it is blocked.
#[derive(Clone, Default)]
pub struct ConnectionAbort(Arc<Notify>);

impl ConnectionAbort {
    pub fn abort_connection(&self) {
        self.0.notify_one();
    }
}

/// A response extension that stops the server once the response's connection has closed.
#[derive(Clone, Copy)]
pub struct FinalResponse;

/// Serves connections with `router`, and those beyond the limit with `refusal_router`. Returns
/// after a [`FinalResponse`] was sent.
pub async fn serve_connections(
    mut listener: TcpListener,
    limits: ServerLimits,
    certificate: Option<TlsCertificate>,
    router: Router,
    refusal_router: Router,
) {
    let service_permits = Arc::new(Semaphore::new(limits.max_connection_count));
    let (mut connections, is_full) = (JoinSet::new(), watch::Sender::new(false));
    loop {
        let (max_served_count, max_open_count) =
            limits.compute_connection_limits(certificate.is_some());
        let has_room = connections.len() < max_open_count;
        is_full.send_replace(!has_room);
        let (mut stream, address) = tokio::select! {
            // This method retries after an error, such as a lack of file descriptors.
            accepted = Listener::accept(&mut listener), if has_room => accepted,
            Some(has_final_response) = connections.join_next() => match has_final_response {
                Ok(true) => return connections.detach_all(),
                _ => continue,
            },
        };
        let served_count = limits.max_connection_count - service_permits.available_permits();
        let service_permit = service_permits.clone().try_acquire_owned().ok();
        let service_permit = service_permit.filter(|_| served_count < max_served_count);
        let router = if service_permit.is_some() { &router } else { &refusal_router }.clone();
        let (mut is_full, certificate) = (is_full.subscribe(), certificate.clone());
        connections.spawn(async move {
            let serve = async {
                let outcome =
                    serve_connection(&mut stream, address, limits, certificate, router).await;
                if !outcome.has_final_response {
                    drop(timeout(DISCARD_TIMEOUT, drain_connection(&mut stream, &outcome)).await);
                }
                outcome.has_final_response
            };
            let end_refusal = timeout(REFUSAL_TIMEOUT, async {
                sleep(MIN_REFUSAL_TIMEOUT).await;
                drop(is_full.wait_for(|is_full| *is_full).await);
            });
            tokio::select! {
                biased;
                has_final_response = serve => has_final_response,
                _ = end_refusal, if service_permit.is_none() => false,
            }
        });
    }
}

#[derive(Default)]
struct ConnectionOutcome {
    /// True if the router returned a [`FinalResponse`].
    has_final_response: bool,
    /// True if the last request had `Expect` and was refused. Its body has not been discarded.
    may_send_body: bool,
}

/// Serves `stream` until it closes.
async fn serve_connection(
    stream: &mut TcpStream,
    address: SocketAddr,
    limits: ServerLimits,
    certificate: Option<TlsCertificate>,
    router: Router,
) -> ConnectionOutcome {
    if let Err(error) = configure_socket(stream) {
        tracing::debug!(%error, "cannot set the options of an API connection");
    }
    if let Some(certificate) = certificate {
        // The boxes keep the state of TLS out of the task of a plain connection.
        let handshake =
            Box::pin(timeout(limits.idle_timeout, certificate.accept_connection(stream)));
        match handshake.await.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(Some(session)) => {
                return Box::pin(serve_requests(
                    session,
                    address,
                    limits,
                    router,
                    Some(TlsConnection),
                ))
                .await;
            }
            Ok(None) => {}
            Err(error) => {
                tracing::debug!(%error, "a TLS handshake failed");
                return ConnectionOutcome::default();
            }
        }
    }
    if !limits.repairs_request_target {
        return serve_requests(stream, address, limits, router, None).await;
    }
    let (reader, writer) = stream.split();
    let (server_end, console_end) = duplex(limits.max_header_bytes);
    let (responses, mut requests) = split(console_end);
    let connection = Arc::new(ConsoleConnection::default());
    let read_requests = async {
        // A reset ends the input too, and what has arrived before it is still served.
        let max_head_bytes = limits.max_header_bytes as u64;
        let result = forward_requests(BufReader::new(reader), &mut requests, max_head_bytes).await;
        connection.end_input(result);
        _ = requests.shutdown().await;
        std::future::pending().await
    };
    let write_responses = connection.write_responses(responses, writer, limits.write_timeout);
    let router = router.layer(Extension(connection.clone()));
    let serve = async {
        serve_requests(server_end, address, limits, router, None).await;
        std::future::pending().await
    };
    tokio::select! {
        () = write_responses => ConnectionOutcome::default(),
        never = serve => never,
        never = read_requests => never,
    }
}

async fn serve_requests(
    stream: impl AsyncRead + AsyncWrite,
    address: SocketAddr,
    limits: ServerLimits,
    router: Router,
    tls: Option<TlsConnection>,
) -> ConnectionOutcome {
    let mut stream = TimeoutWriter::new(stream);
    stream.set_timeout(Some(limits.write_timeout));
    let (service, has_final_response) = (TowerToHyperService::new(router), AtomicBool::new(false));
    let (abort, may_send_body) = (ConnectionAbort::default(), AtomicBool::new(false));
    let handle_request = |mut request: hyper::Request<hyper::body::Incoming>| {
        request.extensions_mut().insert(address);
        request.extensions_mut().insert(abort.clone());
        if let Some(tls) = tls {
            request.extensions_mut().insert(tls);
        }
        may_send_body.store(request.headers().contains_key(hyper::header::EXPECT), Relaxed);
        service.call(request).inspect_ok(|response| {
            may_send_body.fetch_and(!response.status().is_success(), Relaxed);
            if response.extensions().get::<FinalResponse>().is_some() {
                has_final_response.store(true, Relaxed);
            }
        })
    };
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(limits.idle_timeout)
        .max_header_size(limits.max_header_bytes)
        .max_buf_size(limits.max_header_bytes)
        .half_close(limits.allows_half_close)
        .serve_connection(TokioIo::new(Box::pin(stream)), service_fn(handle_request));
    let result = tokio::select! {
        biased;
        () = abort.0.notified() => Ok(()),
        result = connection => result,
    };
    if let Err(error) = result {
        tracing::debug!(%error, "an API connection failed");
    }
    ConnectionOutcome {
        has_final_response: has_final_response.load(Relaxed),
        may_send_body: may_send_body.load(Relaxed),
    }
}

/// Ends the output of `stream` and discards its input. Closing it with unread input would send a
/// reset, which can destroy the last response before a client that is still sending reads it.
async fn drain_connection(stream: &mut TcpStream, outcome: &ConnectionOutcome) -> io::Result<()> {
    let idle_timeout = if outcome.may_send_body { DISCARD_TIMEOUT } else { DRAIN_IDLE_TIMEOUT };
    stream.shutdown().await?;
    let mut buffer = vec![0; 16 << 10];
    while timeout(idle_timeout, stream.read(&mut buffer)).await?? > 0 {}
    Ok(())
}

fn configure_socket(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    // Linux otherwise reports a socket as writable only once a third of its send buffer, which
    // grows to 4 MiB, is free. The write timeout would then miss the progress of a slow reader.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(stream).set_tcp_notsent_lowat(256 << 10)?;
    Ok(())
}
