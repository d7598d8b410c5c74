//! Measures what a peer leaves to the rest of its home. The peer saturates one direction of a slow
//! link on 11 connections, first alone and then beside one TCP flow.

use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Result;
use clap::ValueEnum;
use dorado_core::repair_policy::Risk;
use dorado_net::{TrafficClass, TransportOptions};
use serde::Serialize;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::JoinSet,
};

use super::{
    endpoints::{Endpoint, create_home_options},
    machine::Machine,
};
use crate::{
    clock::parse_positive_duration,
    cluster::testbed::{Link, Queues, Router, create_internet},
    report::{Report, Verdict},
};

const SLOW_LINK: Link = Link { upload_mbit: 5, download_mbit: 25, loss_per_mille: 0 };
const FAST_LINK: Link = Link { upload_mbit: 100, download_mbit: 300, ..Link::HOME };
const OTHER_PEER_COUNT: usize = 11;
const MESSAGE_BYTES: u32 = 200_000;
const WARMUP_TIME: Duration = Duration::from_secs(5);
const MAX_LIMIT_SHARE: f64 = 1.05;
const MIN_TCP_SHARE: f64 = 1.0 / 3.0;

#[derive(Clone, Copy, Debug, Serialize, ValueEnum)]
enum Direction {
    Upload,
    Download,
}

#[derive(Clone, Copy, Debug, Serialize, ValueEnum)]
enum Traffic {
    Foreground,
    /// Repair at critical risk, which yields least
    Repair,
}

/// The flags of `shared-link`.
#[derive(Clone, Debug, clap::Args)]
pub struct SharedLinkOptions {
    /// The direction that the peer saturates
    #[arg(long, default_value = "upload")]
    direction: Direction,
    /// The direction of the TCP flow
    #[arg(long, default_value = "download")]
    tcp_direction: Direction,
    /// The class of the peer's traffic
    #[arg(long, default_value = "foreground")]
    traffic: Traffic,
    /// Set the peer's limits to this percentage of the link's rates [default: those of a home peer]
    #[arg(long, value_parser = clap::value_parser!(u64).range(10..))]
    limit_percent: Option<u64>,
    /// Duration of each of the two measurements
    #[arg(long, default_value = "20s", value_parser = parse_positive_duration)]
    duration: Duration,
}

/// The shares of the link, which count IP packets for the limits and payload otherwise.
#[derive(Serialize)]
pub struct SharedLinkReport {
    /// The use of the upload and the download limit, alone.
    limit_shares: [f64; 2],
    /// The peer's share of its direction, alone and beside TCP.
    peer_shares: [f64; 2],
    tcp_share: f64,
}

impl Report for SharedLinkReport {
    fn check_validity(&self, verdict: &mut Verdict) {
        let is_within_limits = self.limit_shares.iter().all(|share| *share <= MAX_LIMIT_SHARE);
        verdict.require(is_within_limits, "the peer has exceeded a limit by over 5%");
        verdict.require(self.tcp_share >= MIN_TCP_SHARE, "TCP kept under a third of the link");
    }
}

impl fmt::Display for SharedLinkReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [upload, download] = self.limit_shares.map(|share| 100.0 * share);
        let [alone, shared] = self.peer_shares.map(|share| 100.0 * share);
        writeln!(
            output,
            "alone: {alone:.0}% of the link, {upload:.1}% of the upload limit, {download:.1}% of \
             the download limit\nbeside TCP: {shared:.0}% of the link, and TCP {:.0}%",
            100.0 * self.tcp_share
        )
    }
}

fn get_link_bytes_per_second(direction: Direction) -> u64 {
    125_000 * u64::from([SLOW_LINK.upload_mbit, SLOW_LINK.download_mbit][direction as usize])
}

/// Starts a TCP flow between the home's machine and a server. Returns the counter of its payload.
fn start_tcp_flow(
    [machine, server]: [&Machine; 2],
    direction: Direction,
    tasks: &mut JoinSet<Result<()>>,
) -> Result<Arc<AtomicU64>> {
    [machine, server].iter().try_for_each(|end| end.home.configure_tcp("reno"))?;
    let address = server.home.get_public_address();
    let listener = server.run_task(async move { Ok(TcpListener::bind(address).await?) })?;
    let dialled = machine.run_task(async move { Ok(TcpStream::connect(address).await?) })?;
    let accepted = server.run_task(async move { Ok(listener.accept().await?.0) })?;
    let (mut sender, mut receiver) = match direction {
        Direction::Upload => (dialled, accepted),
        Direction::Download => (accepted, dialled),
    };
    let received_bytes = Arc::<AtomicU64>::default();
    let counter = received_bytes.clone();
    server.spawn_task(tasks, async move {
        let mut buffer = vec![0; 64 << 10];
        while let length @ 1.. = receiver.read(&mut buffer).await? {
            counter.fetch_add(length as u64, Ordering::Relaxed);
        }
        Ok(())
    });
    server.spawn_task(tasks, async move {
        loop {
            sender.write_all(&[0; 16 << 10]).await?;
        }
    });
    Ok(received_bytes)
}

/// Keeps one message in flight between `peer` and `other`, and adds its bytes to `counter`.
async fn transfer_messages(
    SharedLinkOptions { direction, traffic, .. }: SharedLinkOptions,
    [peer, other]: [Arc<Endpoint>; 2],
    counter: Arc<AtomicU64>,
) -> Result<()> {
    let class = match traffic {
        Traffic::Foreground => TrafficClass::Foreground,
        Traffic::Repair => TrafficClass::Repair(Risk::Critical),
    };
    let destination = other.get_destination()?;
    loop {
        match direction {
            Direction::Upload => peer.deliver_bytes(destination, class, MESSAGE_BYTES).await?,
            Direction::Download => peer.fetch_bytes(destination, class, MESSAGE_BYTES).await?,
        }
        counter.fetch_add(MESSAGE_BYTES.into(), Ordering::Relaxed);
    }
}

/// Returns the increase per second of each counter over `duration`, after a warm-up.
fn measure_rates<const N: usize>(
    duration: Duration,
    read_counters: impl Fn() -> Result<[u64; N]>,
) -> Result<[f64; N]> {
    sleep(WARMUP_TIME);
    let (started_at, first) = (Instant::now(), read_counters()?);
    sleep(duration);
    let (last, seconds) = (read_counters()?, started_at.elapsed().as_secs_f64());
    Ok(std::array::from_fn(|index| (last[index] - first[index]) as f64 / seconds))
}

/// Runs both measurements. It blocks, and must not be called from a task.
pub fn run_shared_link(options: &SharedLinkOptions) -> Result<SharedLinkReport> {
    create_internet("shared-link", true)?;
    let mut transport = create_home_options();
    if let Some(percent) = options.limit_percent {
        let compute_limit = |direction| Some(get_link_bytes_per_second(direction) * percent / 100);
        transport = TransportOptions {
            upload_bytes_per_second: compute_limit(Direction::Upload),
            download_bytes_per_second: compute_limit(Direction::Download),
            ..transport
        };
    }
    let limits = [transport.upload_bytes_per_second, transport.download_bytes_per_second];
    // The router has the buffer. A machine's own kernel would hold TCP back before it overflows.
    let machine = Machine::create(0, Router::Cone, SLOW_LINK)?;
    let server = Machine::create(1, Router::None, FAST_LINK)?;
    let other_machines = (2..2 + OTHER_PEER_COUNT)
        .map(|index| Machine::create(index, Router::None, Link::HOME))
        .collect::<Result<Vec<_>>>()?;
    let peer = Arc::new(machine.run_task(Endpoint::bind(([0, 0, 0, 0], 0).into(), transport))?);
    let (mut tasks, peer_bytes) = (JoinSet::new(), Arc::<AtomicU64>::default());
    for other_machine in &other_machines {
        let endpoints = [peer.clone(), other_machine.start_endpoint(create_home_options(), &[])?];
        machine.spawn_task(
            &mut tasks,
            transfer_messages(options.clone(), endpoints, peer_bytes.clone()),
        );
    }
    let [alone_rate, upload_rate, download_rate] = measure_rates(options.duration, || {
        let sent_bytes = machine.home.read_upload_queue()?.sent_bytes;
        let received_bytes =
            Queues::read(None)?.get_counters(&machine.home.get_port_name())?.sent_bytes;
        Ok([peer_bytes.load(Ordering::Relaxed), sent_bytes, received_bytes])
    })?;
    let tcp_bytes = start_tcp_flow([&machine, &server], options.tcp_direction, &mut tasks)?;
    let [shared_rate, tcp_rate] = measure_rates(options.duration, || {
        Ok([&peer_bytes, &tcp_bytes].map(|counter| counter.load(Ordering::Relaxed)))
    })?;
    // No task ends without an error.
    tasks.try_join_next().transpose()?.transpose()?;
    let link_rate = get_link_bytes_per_second(options.direction) as f64;
    let [upload_limit, download_limit] =
        limits.map(|limit| limit.map_or(f64::INFINITY, |limit| limit as f64));
    Ok(SharedLinkReport {
        limit_shares: [upload_rate / upload_limit, download_rate / download_limit],
        peer_shares: [alone_rate / link_rate, shared_rate / link_rate],
        tcp_share: tcp_rate / get_link_bytes_per_second(options.tcp_direction) as f64,
    })
}
