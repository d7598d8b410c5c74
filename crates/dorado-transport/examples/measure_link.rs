//! Saturates one direction of a peer's link with repair traffic, and times other calls meanwhile.
//! `measure_link.sh` runs both roles in network namespaces.
//!
//!     measure_link serve <ip> <limit in bytes per second, or 0>
//!     measure_link <upload|download> <ip> <limit in bytes per second, or 0>

use std::{
    cell::RefCell,
    error::Error,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use dorado_core::{PeerId, repair_policy::Risk};
use dorado_net::*;
use dorado_transport::*;
use futures::future::{BoxFuture, try_join_all};
use tokio::time::{Instant, sleep, timeout};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const FIRST_PORT: u16 = 7000;
const SERVER_COUNT: u16 = 10;
const REPAIR_BYTES: usize = 256_000;
const FOREGROUND_BYTES: usize = 4_000;
const WARMUP: Duration = Duration::from_secs(4);
const DURATION: Duration = Duration::from_secs(10);

/// Responds with as many bytes as the first four bytes of the request state.
struct SizedResponse;

impl RequestHandler for SizedResponse {
    fn handle_request(&self, _: PeerId, request: Bytes) -> BoxFuture<'static, Bytes> {
        let length = request.first_chunk().map_or(0, |bytes| u32::from_le_bytes(*bytes));
        Box::pin(async move { vec![0; length as usize].into() })
    }
}

async fn start_peer(listen: SocketAddr, options: TransportOptions) -> Result<SocketTransport> {
    let invitation = Invitation::create(&RootKey::from_seed([0; 32]));
    let credentials = Credentials::new(&invitation, &PeerKey::generate());
    let transport = SocketTransport::bind(listen, credentials, options).await?;
    transport.start_serving(Arc::new(SizedResponse));
    Ok(transport)
}

struct Client {
    transport: SocketTransport,
    server_ip: IpAddr,
    is_upload: bool,
}

impl Client {
    /// Moves `byte_count` bytes in the measured direction, and returns the latency.
    async fn time_call(&self, index: u16, class: TrafficClass, byte_count: usize) -> Result<f64> {
        let request = match self.is_upload {
            true => vec![0; byte_count],
            false => (byte_count as u32).to_le_bytes().to_vec(),
        };
        let address = (self.server_ip, FIRST_PORT + index % SERVER_COUNT).into();
        let started_at = Instant::now();
        let destination = Destination { address, peer: None };
        self.transport.call(destination, class, request.into(), None).await?;
        Ok(started_at.elapsed().as_secs_f64() * 1000.0)
    }

    /// Calls every 50 ms or so for `duration`, and returns the median and the 99th percentile.
    async fn probe_latency(&self, class: TrafficClass, duration: Duration) -> Result<String> {
        let byte_count = if class == TrafficClass::Control { 100 } else { FOREGROUND_BYTES };
        let (deadline, mut latencies) = (Instant::now() + duration, Vec::new());
        while Instant::now() < deadline {
            latencies.push(self.time_call(latencies.len() as u16, class, byte_count).await?);
            sleep(Duration::from_millis(40 + latencies.len() as u64 % 23)).await;
        }
        Ok(format_percentiles(latencies))
    }

    fn get_repair_bytes(&self) -> u64 {
        let counters = self.transport.get_counters();
        let bytes = if self.is_upload { counters.sent_bytes } else { counters.received_bytes };
        bytes[TrafficClass::Repair(Risk::Low).get_counter_index()]
    }

    async fn measure_link(&self) -> Result<()> {
        try_join_all(
            (0..SERVER_COUNT).map(|index| self.time_call(index, TrafficClass::Control, 4)),
        )
        .await?;
        let calm = self.probe_latency(TrafficClass::Foreground, DURATION / 10).await?;
        let repair_latencies = &RefCell::new(Vec::new());
        let repair = try_join_all((0..SERVER_COUNT).map(|index| async move {
            loop {
                match self.time_call(index, TrafficClass::Repair(Risk::Low), REPAIR_BYTES).await {
                    Ok(latency) => repair_latencies.borrow_mut().push(latency),
                    Err(error) => return Err::<(), _>(error),
                }
            }
        }));
        let probe = async {
            let warmup = self.probe_latency(TrafficClass::Foreground, WARMUP).await?;
            let (started_at, bytes_before) = (Instant::now(), self.get_repair_bytes());
            let (foreground, control) = tokio::try_join!(
                self.probe_latency(TrafficClass::Foreground, DURATION),
                self.probe_latency(TrafficClass::Control, DURATION),
            )?;
            let bits = (self.get_repair_bytes() - bytes_before) as f64 * 8.0;
            println!(
                "repair {:.2} Mbit/s, first done in {:.0} ms; p50/p99 ms: calm {calm}, warmup \
                 {warmup}, foreground {foreground}, control {control}",
                bits / 1e6 / started_at.elapsed().as_secs_f64(),
                repair_latencies.borrow().first().unwrap_or(&f64::NAN),
            );
            Ok(())
        };
        tokio::select! {
            result = repair => result.map(drop),
            result = probe => result,
        }
    }
}

fn format_percentiles(mut values: Vec<f64>) -> String {
    values.sort_by(f64::total_cmp);
    format!("{:.1}/{:.1}", values[values.len() / 2], values[values.len() * 99 / 100])
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match &arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["serve", ip, limit] => {
            let (ip, limit) = (ip.parse::<IpAddr>()?, limit.parse::<u64>()?);
            let create_options = || TransportOptions {
                upload_bytes_per_second: (limit > 0).then_some(limit),
                download_bytes_per_second: (limit > 0).then_some(limit),
                ..Default::default()
            };
            let ports = FIRST_PORT..FIRST_PORT + SERVER_COUNT;
            let peers = ports.map(|port| start_peer((ip, port).into(), create_options()));
            let _peers = try_join_all(peers).await?;
            sleep(6 * DURATION).await;
            Ok(())
        }
        [direction @ ("upload" | "download"), ip, limit] => {
            let (is_upload, limit) = (*direction == "upload", limit.parse::<u64>()?);
            let options = TransportOptions {
                upload_bytes_per_second: (is_upload && limit > 0).then_some(limit),
                download_bytes_per_second: (!is_upload && limit > 0).then_some(limit),
                ..Default::default()
            };
            let transport = start_peer(([127, 0, 0, 1], 0).into(), options).await?;
            let client = Client { transport, server_ip: ip.parse()?, is_upload };
            timeout(5 * DURATION, client.measure_link()).await?
        }
        _ => Err("usage: measure_link <serve|upload|download> <ip> <limit>".into()),
    }
}
