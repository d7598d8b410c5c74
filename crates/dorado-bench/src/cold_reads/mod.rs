//! Times the transport's part of a scan: one reader fetches a tenth of the bytes from each of 10
//! holders. It shows what handshakes, slow start, NATs and loss cost, over TCP and over QUIC.

mod endpoints;
mod machine;
pub mod shared_link;

use std::{fmt, iter, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use dorado_net::{Destination, TrafficClass::Foreground, TransportOptions};
use futures::{StreamExt, TryStreamExt, stream::FuturesUnordered};
use serde::Serialize;
use tokio::time::Instant;

use self::{
    endpoints::{Endpoint, create_home_options},
    machine::Machine,
};
use crate::{
    cluster::testbed::{Link, Router, create_internet},
    report::{Report, Verdict},
};

const REQUIRED_HOLDER_COUNT: usize = 10;
const RELAY_COUNT: usize = 6;
/// Long enough for TCP to return to its initial window.
const IDLE_TIME: Duration = Duration::from_secs(2);
const SETUP_TIMEOUT: Duration = Duration::from_secs(60);

/// The flags of `cold-reads`.
#[derive(Clone, Debug, clap::Args)]
pub struct ColdReadsOptions {
    /// Runs of each transport and size, which alternate
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    runs: u16,
    /// Also measure TCP with these congestion controls, from net.ipv4.tcp_allowed_congestion_control
    #[arg(long, value_delimiter = ',')]
    congestion_controls: Vec<String>,
    /// The bytes of a read. The defaults are one packet from each holder, and the two profiles' scans
    #[arg(long, value_delimiter = ',', default_value = "1000,1250000,2000000")]
    #[arg(value_parser = clap::value_parser!(u32).range(100..=80_000_000))]
    sizes: Vec<u32>,
    /// Holders that send. A read ends with the tenth
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u8).range(10..=28))]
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
    /// Lost packets in every 1,000 that a home sends
    #[arg(long, default_value_t = 0)]
    loss_per_mille: u32,
}

#[derive(Serialize)]
struct Row {
    /// `None` for QUIC.
    tcp_congestion_control: Option<String>,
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
        writeln!(output, "transport, bytes: ms when cold, warm and idle")?;
        for Row { tcp_congestion_control, byte_count, times_ms } in &self.rows {
            let name = tcp_congestion_control.as_deref().unwrap_or("QUIC");
            let [cold, warm, idle] = [0, 1, 2]
                .map(|index| times_ms.iter().map(|times| times[index]).collect::<Vec<_>>());
            writeln!(output, "{name}, {byte_count}: {cold:?} {warm:?} {idle:?}")?;
        }
        Ok(())
    }
}

/// Returns the time until `reader` has the responses of 10 `holders`. It drops the other calls.
async fn time_read(reader: &Endpoint, holders: &[Destination], byte_count: u32) -> Result<u128> {
    let started_at = Instant::now();
    let calls = holders.iter().map(|holder| reader.fetch_bytes(*holder, Foreground, byte_count));
    FuturesUnordered::from_iter(calls).take(REQUIRED_HOLDER_COUNT).try_collect::<()>().await?;
    Ok(started_at.elapsed().as_millis())
}

/// Returns the time of a new reader's first read, of one right after that, and after `IDLE_TIME`.
fn measure_run(
    machine: &Machine,
    relays: &[Arc<Endpoint>],
    holders: Vec<Destination>,
    row: &Row,
) -> Result<[u128; 3]> {
    let is_quic_enabled = row.tcp_congestion_control.is_none();
    let options = TransportOptions { is_quic_enabled, ..create_home_options() };
    let reader = machine.start_endpoint(options, relays)?;
    let byte_count = row.byte_count / REQUIRED_HOLDER_COUNT as u32;
    machine.run_task(async move {
        let mut times_ms = [0; 3];
        for (time_ms, delay) in times_ms.iter_mut().zip([IDLE_TIME, Duration::ZERO, IDLE_TIME]) {
            tokio::time::sleep(delay).await;
            *time_ms = time_read(&reader, &holders, byte_count).await?;
        }
        Ok(times_ms)
    })
}

/// Measures every transport and size. It blocks, and must not be called from a task.
pub fn run_cold_reads(options: &ColdReadsOptions) -> Result<ColdReadsReport> {
    let has_nat = [options.reader_router, options.holder_router] != [Router::None; 2];
    ensure!(
        !has_nat || options.congestion_controls.is_empty(),
        "--congestion-controls requires peers without routers"
    );
    create_internet("cold-reads", true)?;
    let link = Link { loss_per_mille: options.loss_per_mille, ..Link::HOME };
    let reader_link = Link { download_mbit: options.reader_download, ..link };
    let relay_count = if has_nat { RELAY_COUNT } else { 0 };
    let kinds = iter::repeat_n((Router::None, link), relay_count)
        .chain([(options.reader_router, reader_link)])
        .chain(iter::repeat_n((options.holder_router, link), options.holders.into()));
    let machines =
        kinds.enumerate().map(|(index, (router, link))| Machine::create(index, router, link));
    let machines = machines.collect::<Result<Vec<_>>>()?;
    let (relay_machines, machines) = machines.split_at(relay_count);
    let start_endpoints = |machines: &[Machine], relays: &[Arc<Endpoint>]| -> Result<Vec<_>> {
        machines
            .iter()
            .map(|machine| machine.start_endpoint(create_home_options(), relays))
            .collect()
    };
    let relays = start_endpoints(relay_machines, &[])?;
    let holders = start_endpoints(&machines[1..], &relays)?;
    let mut rows = Vec::new();
    for name in options.congestion_controls.iter().cloned().map(Some).chain([None]) {
        rows.extend(options.sizes.iter().map(|&byte_count| Row {
            tcp_congestion_control: name.clone(),
            byte_count,
            times_ms: Vec::new(),
        }));
    }
    for _ in 0..options.runs {
        for row in &mut rows {
            if let Some(name) = &row.tcp_congestion_control {
                machines.iter().try_for_each(|machine| machine.home.configure_tcp(name))?;
            }
            let holders = holders.iter().map(|holder| holder.get_destination());
            let times_ms =
                measure_run(&machines[0], &relays, holders.collect::<Result<_>>()?, row)?;
            row.times_ms.push(times_ms);
        }
    }
    Ok(ColdReadsReport { rows })
}
