//! Times the transport's part of a scan: one reader gets a tenth of the bytes from each of 10 holders.
//! It shows what handshakes, slow start, NATs and loss cost, over TCP and over QUIC.

mod endpoints;
mod machine;
pub mod shared_link;

use std::{fmt, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use dorado_net::{TrafficClass::Foreground, Transport, TransportOptions};
use futures::{TryStreamExt, stream::FuturesUnordered};
use serde::Serialize;
use tokio::time::Instant;

use self::{
    endpoints::{Endpoint, create_home_options},
    machine::Machine,
};
use crate::{
    clock::retry_until_timeout,
    cluster::testbed::{Link, Router, create_internet},
    report::{Report, Verdict},
};

const REQUIRED_HOLDER_COUNT: usize = 10;
const RELAY_COUNT: usize = 6;
/// Long enough for TCP to return to its initial window.
const IDLE_TIME: Duration = Duration::from_secs(2);
const SETUP_TIMEOUT: Duration = Duration::from_secs(60);

/// Which end dials.
#[derive(Clone, Copy, Debug, Serialize, ValueEnum)]
enum Direction {
    /// The reader calls the holders, and the bytes are their responses
    Fetch,
    /// The holders call the reader, which expects them, and the bytes are their requests
    Deliver,
}

/// The flags of `cold-reads`.
#[derive(Clone, Debug, clap::Args)]
pub struct ColdReadsOptions {
    /// Runs of each transport, direction and size, which alternate
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    runs: u16,
    /// Also measure TCP with these congestion controls, from net.ipv4.tcp_allowed_congestion_control
    #[arg(long, value_delimiter = ',')]
    congestion_controls: Vec<String>,
    /// The bytes of a read. The defaults are one packet from each holder, and the two profiles' scans
    #[arg(long, value_delimiter = ',', default_value = "1000,1250000,2000000")]
    #[arg(value_parser = clap::value_parser!(u32).range(100..=80_000_000))]
    sizes: Vec<u32>,
    /// Which end dials
    #[arg(long, value_delimiter = ',', default_value = "fetch,deliver")]
    directions: Vec<Direction>,
    /// Holders that send. A read ends with the tenth
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u8).range(10..=14))]
    holders: u8,
    /// The reader's router
    #[arg(long, default_value = "none")]
    reader_router: Router,
    /// The holders' router
    #[arg(long, default_value = "none")]
    holder_router: Router,
    /// The reader's downlink in Mbit/s. Its limit stays at 100
    #[arg(long, default_value_t = Link::HOME.download_mbit)]
    reader_download: u32,
    /// The holders' uplinks in Mbit/s. Their limits stay at 20
    #[arg(long, default_value_t = Link::HOME.upload_mbit)]
    holder_upload: u32,
    /// Lost packets in every 1,000 that a home sends
    #[arg(long, default_value_t = 0)]
    loss_per_mille: u32,
}

#[derive(Serialize)]
struct Row {
    /// `None` for QUIC.
    tcp_congestion_control: Option<String>,
    direction: Direction,
    byte_count: u32,
    /// The times of each run: on new connections, right after that, and after `IDLE_TIME`.
    times_ms: Vec<[u128; 3]>,
}

/// The times of every transport, direction and size.
#[derive(Serialize)]
pub struct ColdReadsReport {
    rows: Vec<Row>,
}

impl Report for ColdReadsReport {
    fn check_validity(&self, _: &mut Verdict) {}
}

impl fmt::Display for ColdReadsReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(output, "transport, direction, bytes: ms when cold, warm and idle")?;
        for Row { tcp_congestion_control, direction, byte_count, times_ms } in &self.rows {
            let name = tcp_congestion_control.as_deref().unwrap_or("QUIC");
            let [cold, warm, idle] = [0, 1, 2]
                .map(|index| times_ms.iter().map(|times| times[index]).collect::<Vec<_>>());
            writeln!(output, "{name}, {direction:?}, {byte_count}: {cold:?} {warm:?} {idle:?}")?;
        }
        Ok(())
    }
}

/// The endpoints of one transport. They keep what they have learned of their links between runs.
#[derive(Clone)]
struct Endpoints {
    reader: Arc<Endpoint>,
    holders: Vec<Arc<Endpoint>>,
}

impl Endpoints {
    /// Returns the time until the reader has the bytes of 10 holders, once all calls have ended.
    async fn time_read(&self, direction: Direction, byte_count: u32) -> Result<Duration> {
        let (reader, started_at) = (&self.reader, Instant::now());
        let transfer_bytes = async |holder: &Arc<Endpoint>| match direction {
            Direction::Fetch => {
                reader.fetch_bytes(holder.get_destination()?, Foreground, byte_count).await
            }
            Direction::Deliver => {
                reader.transport.expect_connection(holder.get_destination()?);
                holder.deliver_bytes(reader.get_destination()?, Foreground, byte_count).await
            }
        };
        let mut delivery_count = reader.delivery_count.clone();
        let required_count = *delivery_count.borrow() + REQUIRED_HOLDER_COUNT;
        let calls = FuturesUnordered::from_iter(self.holders.iter().map(transfer_bytes));
        let call_times = calls.map_ok(|()| started_at.elapsed()).try_collect::<Vec<_>>();
        let Direction::Deliver = direction else {
            return Ok(call_times.await?[REQUIRED_HOLDER_COUNT - 1]);
        };
        let time_deliveries = async {
            delivery_count.wait_for(|count| *count >= required_count).await?;
            Ok(started_at.elapsed())
        };
        Ok(tokio::try_join!(time_deliveries, call_times)?.0)
    }

    /// Returns the time of a read on new connections, right after that, and after `IDLE_TIME`.
    async fn time_reads(self, direction: Direction, byte_count: u32) -> Result<[u128; 3]> {
        let check_connections = || async {
            let is_connected =
                |holder: &Arc<Endpoint>| self.reader.transport.is_connected(holder.peer);
            ensure!(!self.holders.iter().any(is_connected), "a holder is still connected");
            Ok(())
        };
        retry_until_timeout(SETUP_TIMEOUT, check_connections).await?;
        let mut times_ms = [0; 3];
        // The first delay lets the connections to other peers' relays close too.
        let delays = [2 * IDLE_TIME, Duration::ZERO, IDLE_TIME];
        for (time_ms, delay) in times_ms.iter_mut().zip(delays) {
            tokio::time::sleep(delay).await;
            *time_ms = self.time_read(direction, byte_count).await?.as_millis();
        }
        Ok(times_ms)
    }
}

/// Measures every transport, direction and size. It blocks, and must not be called from a task.
pub fn run_cold_reads(options: &ColdReadsOptions) -> Result<ColdReadsReport> {
    let has_nat = [options.reader_router, options.holder_router] != [Router::None; 2];
    ensure!(
        !has_nat || options.congestion_controls.is_empty(),
        "--congestion-controls requires peers without routers"
    );
    create_internet("cold-reads", true)?;
    let link = Link { loss_per_mille: options.loss_per_mille, ..Link::HOME };
    let reader_link = Link { download_mbit: options.reader_download, ..link };
    let holder_link = Link { upload_mbit: options.holder_upload, ..link };
    let relay_count = if has_nat { RELAY_COUNT } else { 0 };
    let kinds = std::iter::repeat_n((Router::None, link), relay_count)
        .chain([(options.reader_router, reader_link)])
        .chain(std::iter::repeat_n((options.holder_router, holder_link), options.holders.into()));
    let machines =
        kinds.enumerate().map(|(index, (router, link))| Machine::create(index, router, link));
    let machines = machines.collect::<Result<Vec<_>>>()?;
    let (relay_machines, machines) = machines.split_at(relay_count);
    let relays =
        relay_machines.iter().map(|machine| machine.start_endpoint(create_home_options(), &[]));
    let relays = relays.collect::<Result<Vec<_>>>()?;

    let mut rows = Vec::new();
    for name in options.congestion_controls.iter().cloned().map(Some).chain([None]) {
        let transport =
            TransportOptions { is_quic_enabled: name.is_none(), ..create_home_options() };
        let mut holders = std::thread::scope(|scope| {
            let threads =
                Vec::from_iter(machines.iter().map(|machine| {
                    scope.spawn(|| machine.start_endpoint(transport.clone(), &relays))
                }));
            let results =
                threads.into_iter().map(|thread| thread.join().expect("it does not panic"));
            results.collect::<Result<Vec<_>>>()
        })?;
        let endpoints = Endpoints { reader: holders.remove(0), holders };
        for &direction in &options.directions {
            for &byte_count in &options.sizes {
                let tcp_congestion_control = name.clone();
                let row =
                    Row { tcp_congestion_control, direction, byte_count, times_ms: Vec::new() };
                rows.push((row, endpoints.clone()));
            }
        }
    }
    for _ in 0..options.runs {
        for (row, endpoints) in &mut rows {
            if let Some(name) = &row.tcp_congestion_control {
                machines.iter().try_for_each(|machine| machine.home.configure_tcp(name))?;
            }
            let byte_count = row.byte_count / REQUIRED_HOLDER_COUNT as u32;
            let reads = endpoints.clone().time_reads(row.direction, byte_count);
            row.times_ms.push(machines[0].run_task(reads)?);
        }
    }
    Ok(ColdReadsReport { rows: rows.into_iter().map(|(row, _)| row).collect() })
}
