//! Accepts connections, and bounds their number, their idle time and their blocked writes.
//!
//! Every open socket owns a permit. A few permits beyond the limit serve only to answer 503, for a
//! bounded time. Without a free permit, connections wait in the kernel's backlog.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{Router, serve::Listener};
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
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, copy, duplex, sink, split},
    net::{TcpListener, TcpStream},
    sync::{Notify, Semaphore},
    time::timeout,
};
use tokio_io_timeout::TimeoutWriter;

use crate::console_request::forward_requests;

/// Connections beyond the limit that are being refused at once.
const MAX_REFUSAL_COUNT: usize = 64;
/// Maximum lifetime of a refused connection.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);

/// Bounds on the resources that clients occupy.
#[derive(Clone, Copy, Debug)]
pub struct ServerLimits {
    /// Open connections. A request on a further one gets 503.
    pub max_connection_count: usize,
    /// Bytes of the bodies of all unfinished requests. A further body gets 503.
    pub max_buffered_bytes: usize,
    /// Time from the start of a connection, or the end of a response, to the end of the next
    /// request's headers. The connection is closed after it.
    pub idle_timeout: Duration,
    /// Time for which a response is blocked because the client reads none of it. The connection is
    /// closed after it.
    pub write_timeout: Duration,
    /// Bytes of the request line and the headers of one request. A longer one gets 431.
    pub max_header_bytes: usize,
    /// True if a request runs to its end although its client has closed the connection.
    pub allows_half_close: bool,
    /// True if an invalid target is repaired, and not refused.
    pub repairs_request_target: bool,
}

impl Default for ServerLimits {
    fn default() -> ServerLimits {
        ServerLimits {
            max_connection_count: 4096,
            max_buffered_bytes: 512 << 20,
            idle_timeout: IDLE_TIMEOUT,
            write_timeout: Duration::from_secs(300),
            max_header_bytes: 128 << 10,
            allows_half_close: false,
            repairs_request_target: false,
        }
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
    router: Router,
    refusal_router: Router,
) {
    let socket_permits = Arc::new(Semaphore::new(limits.max_connection_count + MAX_REFUSAL_COUNT));
    let service_permits = Arc::new(Semaphore::new(limits.max_connection_count));
    let shutdown = Arc::new(Notify::new());
    loop {
        let accept_connection = async {
            let permit = socket_permits.clone().acquire_owned().await;
            // This method retries after an error, such as a lack of file descriptors.
            let (stream, address) = Listener::accept(&mut listener).await;
            (stream, address, permit.expect("the semaphore is never closed"))
        };
        let (stream, address, socket_permit) = tokio::select! {
            accepted = accept_connection => accepted,
            () = shutdown.notified() => return,
        };
        let service_permit = service_permits.clone().try_acquire_owned();
        let (router, lifetime) = match service_permit {
            Ok(_) => (router.clone(), Duration::MAX),
            Err(_) => (refusal_router.clone(), REFUSAL_TIMEOUT),
        };
        let shutdown = shutdown.clone();
        tokio::spawn(async move {
            if timeout(lifetime, serve_connection(stream, address, limits, router)).await
                == Ok(true)
            {
                shutdown.notify_one();
            }
            drop((service_permit, socket_permit));
        });
    }
}

/// Serves `stream` until it closes. Returns true if `router` returned a [`FinalResponse`].
async fn serve_connection(
    mut stream: TcpStream,
    address: SocketAddr,
    limits: ServerLimits,
    router: Router,
) -> bool {
    if let Err(error) = configure_socket(&stream) {
        tracing::debug!(%error, "cannot set the options of an API connection");
    }
    if !limits.repairs_request_target {
        return serve_requests(stream, address, limits, router).await;
    }
    let (reader, mut writer) = stream.split();
    let (server_end, console_end) = duplex(limits.max_header_bytes);
    let (mut responses, mut requests) = split(console_end);
    let read_requests = async {
        // A reset ends the input too, and what has arrived before it is still served.
        let max_head_bytes = limits.max_header_bytes as u64;
        _ = forward_requests(BufReader::new(reader), &mut requests, max_head_bytes).await;
        _ = requests.shutdown().await;
        std::future::pending().await
    };
    let write_responses = async {
        let mut writer = TimeoutWriter::new(&mut writer);
        writer.set_timeout(Some(limits.write_timeout));
        match copy(&mut responses, &mut Box::pin(writer)).await {
            Err(error) if error.kind() != io::ErrorKind::TimedOut => {
                _ = copy(&mut responses, &mut sink()).await
            }
            _ => {}
        }
    };
    let serve = async {
        serve_requests(server_end, address, limits, router).await;
        std::future::pending().await
    };
    tokio::select! {
        () = write_responses => false,
        never = serve => never,
        never = read_requests => never,
    }
}

async fn serve_requests(
    stream: impl AsyncRead + AsyncWrite,
    address: SocketAddr,
    limits: ServerLimits,
    router: Router,
) -> bool {
    let mut stream = TimeoutWriter::new(stream);
    stream.set_timeout(Some(limits.write_timeout));
    let (service, has_final_response) = (TowerToHyperService::new(router), AtomicBool::new(false));
    let handle_request = |mut request: hyper::Request<hyper::body::Incoming>| {
        request.extensions_mut().insert(address);
        service.call(request).inspect_ok(|response| {
            if response.extensions().get::<FinalResponse>().is_some() {
                has_final_response.store(true, Relaxed);
            }
        })
    };
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(limits.idle_timeout)
        .max_header_size(limits.max_header_bytes)
        .half_close(limits.allows_half_close)
        .serve_connection(TokioIo::new(Box::pin(stream)), service_fn(handle_request));
    if let Err(error) = connection.await {
        tracing::debug!(%error, "an API connection failed");
    }
    has_final_response.load(Relaxed)
}

fn configure_socket(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    // Linux otherwise reports a socket as writable only once a third of its send buffer, which
    // grows to 4 MiB, is free. The write timeout would then miss the progress of a slow reader.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(stream).set_tcp_notsent_lowat(256 << 10)?;
    Ok(())
}
