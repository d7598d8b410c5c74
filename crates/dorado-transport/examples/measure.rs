//! Measures the transport on loopback, on Linux. Both ends run on one thread, so every CPU and
//! memory figure is the sum of the caller's and the callee's.

use std::{
    error::Error,
    fs,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use dorado_core::{PeerId, repair_policy::Risk};
use dorado_net::*;
use dorado_transport::*;
use futures::future::{BoxFuture, try_join_all};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const RESPONSE: &[u8] = &[7; 32];

struct FixedResponse;

impl RequestHandler for FixedResponse {
    fn handle_request(&self, _: PeerId, _: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(async { Bytes::from_static(RESPONSE) })
    }
}

struct Peer {
    transport: SocketTransport,
    destination: Destination,
}

impl Peer {
    async fn start(options: TransportOptions) -> Result<Peer> {
        let invitation = Invitation::create(&RootKey::from_seed([0; 32]));
        let credentials = Credentials::new(&invitation, &PeerKey::generate());
        let peer = Some(credentials.get_peer_id());
        let transport =
            SocketTransport::bind(([127, 0, 0, 1], 0).into(), credentials, options).await?;
        transport.start_serving(Arc::new(FixedResponse));
        let destination = Destination { address: transport.get_local_address(), peer };
        Ok(Peer { transport, destination })
    }

    async fn start_many(peer_count: usize) -> Result<Vec<Peer>> {
        try_join_all((0..peer_count).map(|_| Peer::start(Default::default()))).await
    }

    async fn call_peer(&self, other: &Peer, class: TrafficClass, request: &Bytes) -> Result<()> {
        let response = self.transport.call(other.destination, class, request.clone(), None).await?;
        if response == RESPONSE { Ok(()) } else { Err("unexpected response".into()) }
    }
}

/// Returns the number in field `index` of a file of the proc filesystem.
fn read_field(path: &str, index: usize) -> Result<f64> {
    let text = fs::read_to_string(path)?;
    Ok(text.split_whitespace().nth(index).ok_or("missing field")?.parse()?)
}

fn get_cpu_microseconds() -> Result<f64> {
    Ok(read_field("/proc/thread-self/schedstat", 0)? / 1000.0)
}

fn get_resident_kibibytes() -> Result<f64> {
    Ok(read_field("/proc/self/statm", 1)? * 4.0)
}

async fn measure_connections() -> Result<()> {
    // With a short timeout, connections become idle during the loop and their memory is reused.
    let options =
        TransportOptions { silence_timeout: Duration::from_millis(100), ..Default::default() };
    let peers = try_join_all((0..30).map(|_| Peer::start(options.clone()))).await?;
    let request = Bytes::from(vec![1; 10_000]);
    let (cpu_before, memory_before) = (get_cpu_microseconds()?, get_resident_kibibytes()?);
    for (index, caller) in peers.iter().enumerate() {
        for callee in &peers[..index] {
            caller.call_peer(callee, TrafficClass::Foreground, &request).await?;
        }
    }
    let connection_count = (peers.len() * (peers.len() - 1) / 2) as f64;
    let cpu = (get_cpu_microseconds()? - cpu_before) / connection_count;
    tokio::time::sleep(Duration::from_millis(100)).await;
    let memory = (get_resident_kibibytes()? - memory_before) / connection_count;
    println!("handshake and first call: {cpu:.0} µs of CPU; idle connection: {memory:.1} KiB");
    Ok(())
}

async fn measure_calls(request_bytes: usize, concurrency: usize, call_count: usize) -> Result<()> {
    let peers = Peer::start_many(2).await?;
    let request = Bytes::from(vec![1; request_bytes]);
    let call_peer = || peers[0].call_peer(&peers[1], TrafficClass::Foreground, &request);
    call_peer().await?;
    let cpu_before = get_cpu_microseconds()?;
    for _ in 0..call_count / concurrency {
        try_join_all((0..concurrency).map(|_| call_peer())).await?;
    }
    let cpu = (get_cpu_microseconds()? - cpu_before) / call_count as f64;
    println!("{request_bytes} B request, {concurrency} at a time: {cpu:.2} µs of CPU per call");
    Ok(())
}

/// The lower bound for one call at a time: the same bytes with no TLS and no frames.
async fn measure_plain_tcp(request_bytes: usize, call_count: usize) -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let mut client = TcpStream::connect(listener.local_addr()?).await?;
    let (mut server, _) = listener.accept().await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (mut request, mut response) = (vec![1; request_bytes], RESPONSE.to_vec());
    let cpu_before = get_cpu_microseconds()?;
    for _ in 0..call_count {
        client.write_all(&request).await?;
        server.read_exact(&mut request).await?;
        server.write_all(&response).await?;
        client.read_exact(&mut response).await?;
    }
    let cpu = (get_cpu_microseconds()? - cpu_before) / call_count as f64;
    println!("{request_bytes} B request over plain TCP: {cpu:.2} µs of CPU per call");
    Ok(())
}

/// Saturates a limit with traffic of `class` on 14 connections, and times control calls meanwhile.
async fn measure_limit(bytes_per_second: u64, is_upload: bool, class: TrafficClass) -> Result<()> {
    let limited = Peer::start(TransportOptions {
        upload_bytes_per_second: is_upload.then_some(bytes_per_second),
        download_bytes_per_second: (!is_upload).then_some(bytes_per_second),
        ..Default::default()
    });
    let (limited, others) = (limited.await?, Peer::start_many(14).await?);
    let pairs: Vec<_> = (others.iter())
        .map(|other| if is_upload { (&limited, other) } else { (other, &limited) })
        .collect();
    let request = Bytes::from(vec![1; bytes_per_second as usize * 3 / pairs.len()]);
    let started_at = Instant::now();
    let transfers = pairs.iter().map(|(from, to)| from.call_peer(to, class, &request));
    let probe = async {
        let mut max_latency = Duration::ZERO;
        for _ in 0..20 {
            tokio::time::sleep(Duration::from_millis(50)).await;
            let sent_at = Instant::now();
            pairs[0].0.call_peer(pairs[0].1, TrafficClass::Control, &Bytes::new()).await?;
            max_latency = max_latency.max(sent_at.elapsed());
        }
        Ok(max_latency)
    };
    let transfer = async { try_join_all(transfers).await.map(|_| started_at.elapsed()) };
    let (elapsed, max_latency) = tokio::try_join!(transfer, probe)?;
    let percent = 100.0 * 3.0 / elapsed.as_secs_f64();
    println!(
        "{} limit of {bytes_per_second} B/s, {class:?}: payload rate {percent:.1}% of it, slowest \
         control call {max_latency:.1?}",
        if is_upload { "upload" } else { "download" }
    );
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    measure_connections().await?;
    measure_plain_tcp(100, 100_000).await?;
    measure_plain_tcp(10_000, 50_000).await?;
    measure_calls(100, 1, 100_000).await?;
    measure_calls(100, 16, 640_000).await?;
    measure_calls(10_000, 1, 50_000).await?;
    measure_calls(10_000, 16, 160_000).await?;
    measure_calls(1_700_000, 1, 500).await?;
    for class in [TrafficClass::Repair(Risk::Low), TrafficClass::Foreground] {
        measure_limit(2_500_000, true, class).await?;
        measure_limit(12_500_000, false, class).await?;
    }
    Ok(())
}
