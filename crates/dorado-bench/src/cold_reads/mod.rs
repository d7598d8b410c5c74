//! Times the transport's part of a scan on `home` links: one reader fetches a tenth of the bytes from
//! each of 10 holders. It shows what handshakes and slow start cost, over TCP and over QUIC.

mod endpoints;

use std::{fmt, time::Duration};

use anyhow::Result;
use dorado_net::Destination;
use futures::future::try_join_all;
use iroh::EndpointAddr;
use serde::Serialize;
use tokio::{runtime::Runtime, sync::OnceCell, time::Instant};

use self::endpoints::{QuicEndpoint, TcpEndpoint};
use crate::{
    cluster::testbed::{Home, HomeKind, Link, Router, create_internet},
    report::{Report, Verdict},
};

const HOLDER_COUNT: u32 = 10;
/// One packet from each holder, and the scans of the two profiles.
const READ_BYTES: [u32; 3] = [1_000, 1_250_000, 2_000_000];
/// Long enough for TCP to return to its initial window.
const IDLE_TIME: Duration = Duration::from_secs(2);
/// An initial window that holds a whole response, in packets.
const LARGE_WINDOW_PACKETS: u64 = 160;
const PACKET_BYTES: u64 = 1_400;

/// The flags of `cold-reads`.
#[derive(Clone, Debug, clap::Args)]
pub struct ColdReadsOptions {
    /// Runs of each transport and size, which alternate
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    runs: u16,
    /// TCP congestion controls, from net.ipv4.tcp_allowed_congestion_control
    #[arg(long, value_delimiter = ',', default_value = "reno")]
    congestion_controls: Vec<String>,
}

/// A transport and its settings.
#[derive(Clone, Serialize)]
struct Variant {
    /// `None` for QUIC.
    tcp_congestion_control: Option<String>,
    has_large_window: bool,
}

#[derive(Serialize)]
struct Row {
    variant: Variant,
    byte_count: u32,
    /// The times of each run: on new connections, right after that, and after `IDLE_TIME`.
    times_ms: Vec<[u128; 3]>,
}

/// The times of every transport and size.
#[derive(Serialize)]
pub struct ColdReadsReport {
    rows: Vec<Row>,
}

impl Report for ColdReadsReport {
    fn check_validity(&self, _: &mut Verdict) {}
}

impl fmt::Display for ColdReadsReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(output, "transport, initial window, bytes: ms when cold, warm and idle")?;
        for Row { variant, byte_count, times_ms } in &self.rows {
            let name = variant.tcp_congestion_control.as_deref().unwrap_or("QUIC");
            let window = if variant.has_large_window { "large" } else { "default" };
            let [cold, warm, idle] = [0, 1, 2]
                .map(|index| times_ms.iter().map(|times| times[index]).collect::<Vec<_>>());
            writeln!(output, "{name}, {window}, {byte_count}: {cold:?} {warm:?} {idle:?}")?;
        }
        Ok(())
    }
}

/// A home, and a thread whose sockets are in it.
struct Machine {
    runtime: Runtime,
    home: Home,
}

impl Machine {
    fn create(index: usize) -> Result<Machine> {
        let home = Home::create(index, HomeKind { router: Router::None, link: Some(Link::HOME) })?;
        Ok(Machine { runtime: home.create_runtime()?, home })
    }

    /// Runs `task` on the machine's thread.
    fn run_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.runtime.block_on(self.runtime.spawn(task))?
    }
}

/// The servers of one holder. `quic` has that with the default and that with the large window.
struct Holder {
    tcp: TcpEndpoint,
    quic: [EndpointAddr; 2],
}

/// Returns the time of `read` at once, again, and after `IDLE_TIME`.
async fn time_reads<F: Future<Output = Result<Vec<()>>>>(
    read: impl Fn() -> F,
) -> Result<[u128; 3]> {
    let mut times_ms = [0; 3];
    for (time_ms, delay) in times_ms.iter_mut().zip([Duration::ZERO, Duration::ZERO, IDLE_TIME]) {
        tokio::time::sleep(delay).await;
        let started_at = Instant::now();
        read().await?;
        *time_ms = started_at.elapsed().as_millis();
    }
    Ok(times_ms)
}

fn measure_run(reader: &Machine, holders: &[(Holder, Machine)], row: &Row) -> Result<[u128; 3]> {
    let (address, byte_count) = (reader.home.get_public_address(), row.byte_count / HOLDER_COUNT);
    let Variant { tcp_congestion_control, has_large_window } = &row.variant;
    let Some(congestion_control) = tcp_congestion_control else {
        let get_address = |holder: &Holder| holder.quic[usize::from(*has_large_window)].clone();
        let targets: Vec<_> =
            holders.iter().map(|(holder, _)| (get_address(holder), OnceCell::new())).collect();
        return reader.run_task(async move {
            let quic = QuicEndpoint::bind(address, None).await?;
            let read = || try_join_all(targets.iter().map(|to| quic.read_bytes(to, byte_count)));
            let times_ms = time_reads(read).await;
            quic.endpoint.close().await;
            times_ms
        });
    };
    let window_packets = has_large_window.then_some(LARGE_WINDOW_PACKETS);
    for machine in holders.iter().map(|(_, machine)| machine).chain([reader]) {
        machine.home.configure_tcp(congestion_control, window_packets)?;
    }
    let targets: Vec<Destination> =
        holders.iter().map(|(holder, _)| holder.tcp.destination).collect();
    reader.run_task(async move {
        let tcp = TcpEndpoint::bind(address).await?;
        time_reads(|| try_join_all(targets.iter().map(|to| tcp.read_bytes(*to, byte_count)))).await
    })
}

/// Measures every transport and size. It blocks, and must not be called from a task.
pub fn run_cold_reads(options: &ColdReadsOptions) -> Result<ColdReadsReport> {
    create_internet("cold-reads", true)?;
    let reader = Machine::create(0)?;
    let start_holder = |index| {
        let machine = Machine::create(index)?;
        let address = machine.home.get_public_address();
        let holder = machine.run_task(async move {
            let default = QuicEndpoint::bind(address, None).await?;
            let large = QuicEndpoint::bind(address, Some(LARGE_WINDOW_PACKETS * PACKET_BYTES));
            let quic = [default, large.await?].map(QuicEndpoint::start_serving);
            Ok(Holder { tcp: TcpEndpoint::bind(address).await?, quic })
        })?;
        Ok((holder, machine))
    };
    let holders = (1..=HOLDER_COUNT as usize).map(start_holder).collect::<Result<Vec<_>>>()?;
    let mut rows = Vec::new();
    for name in options.congestion_controls.iter().cloned().map(Some).chain([None]) {
        for has_large_window in [false, true] {
            let variant = Variant { tcp_congestion_control: name.clone(), has_large_window };
            // A window does not affect a single packet.
            for &byte_count in &READ_BYTES[usize::from(has_large_window)..] {
                rows.push(Row { variant: variant.clone(), byte_count, times_ms: Vec::new() });
            }
        }
    }
    for _ in 0..options.runs {
        for row in &mut rows {
            let times_ms = measure_run(&reader, &holders, row)?;
            row.times_ms.push(times_ms);
        }
    }
    Ok(ColdReadsReport { rows })
}
