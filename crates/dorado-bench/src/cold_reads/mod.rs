//! Times the transport's part of a scan on `home` links: one reader fetches a tenth of the bytes from
//! each of 10 holders. It shows what handshakes and slow start cost, over TCP and over QUIC.

mod endpoints;

use std::{fmt, time::Duration};

use anyhow::Result;
use dorado_net::Destination;
use futures::future::try_join_all;
use serde::Serialize;
use tokio::{runtime::Runtime, time::Instant};

use self::endpoints::Endpoint;
use crate::{
    cluster::testbed::{Home, HomeKind, Link, Router, create_internet},
    report::{Report, Verdict},
};

const HOLDER_COUNT: u32 = 10;
/// One packet from each holder, and the scans of the two profiles.
const READ_BYTES: [u32; 3] = [1_000, 1_250_000, 2_000_000];
/// Long enough for TCP to return to its initial window.
const IDLE_TIME: Duration = Duration::from_secs(2);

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

fn measure_run(reader: &Machine, holders: &[(Endpoint, Machine)], row: &Row) -> Result<[u128; 3]> {
    let address = reader.home.get_public_address();
    let byte_count = row.byte_count / HOLDER_COUNT;
    if let Some(congestion_control) = &row.tcp_congestion_control {
        for machine in holders.iter().map(|(_, machine)| machine).chain([reader]) {
            machine.home.configure_tcp(congestion_control)?;
        }
    }
    let is_quic_enabled = row.tcp_congestion_control.is_none();
    let targets: Vec<Destination> = holders.iter().map(|(holder, _)| holder.destination).collect();
    reader.run_task(async move {
        let endpoint = Endpoint::bind(address, is_quic_enabled).await?;
        time_reads(|| try_join_all(targets.iter().map(|to| endpoint.read_bytes(*to, byte_count))))
            .await
    })
}

/// Measures every transport and size. It blocks, and must not be called from a task.
pub fn run_cold_reads(options: &ColdReadsOptions) -> Result<ColdReadsReport> {
    create_internet("cold-reads", true)?;
    let reader = Machine::create(0)?;
    let start_holder = |index| {
        let machine = Machine::create(index)?;
        let address = machine.home.get_public_address();
        let holder = machine.run_task(Endpoint::bind(address, true))?;
        Ok((holder, machine))
    };
    let holders = (1..=HOLDER_COUNT as usize).map(start_holder).collect::<Result<Vec<_>>>()?;
    let mut rows = Vec::new();
    for name in options.congestion_controls.iter().cloned().map(Some).chain([None]) {
        for byte_count in READ_BYTES {
            rows.push(Row {
                tcp_congestion_control: name.clone(),
                byte_count,
                times_ms: Vec::new(),
            });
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
