//! One host's share of the load and the churn.

use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use jiff::Timestamp;

use super::{
    DirectoryOption, WORKLOAD_FILE_NAME,
    audit::audit_share,
    host::{Host, HostProcesses},
    record::{HostRecord, HostSample, Observations},
};
use crate::{
    clock::{Clock, parse_duration, parse_positive_duration},
    cluster::{
        Cluster,
        monitor::{Snapshot, wait_until_settled},
        process::{read_machine_cpu_ms, read_process_usage},
    },
    faults::{
        churn::{ChurnOptions, Population},
        injector::Injector,
        schedule::{Fault, Schedule},
    },
    load::{
        parse_load,
        plan::{Plan, WriteTimes},
        stations::StationLoad,
    },
    log_progress,
    session::Session,
};

/// The flags of `multi-host run`. All but the paths are the same on every host.
#[derive(clap::Args)]
pub struct RunOptions {
    #[command(flatten)]
    host: DirectoryOption,
    /// When the load starts, as in 2027-01-07T15:00:00Z. Every preload must have ended by then
    #[arg(long, value_name = "TIME")]
    start_time: Timestamp,
    /// Multiple of the design load in each step, separated by commas
    #[arg(long, default_value = "1", value_delimiter = ',', value_parser = parse_load)]
    load: Vec<f64>,
    /// Duration of each step
    #[arg(long, default_value = "60s", value_parser = parse_positive_duration)]
    duration: Duration,
    /// Write each station's readings through one peer, as a station does, and not through random ones
    #[arg(long)]
    station_peers: bool,
    /// Let every scan read the most popular station
    #[arg(long)]
    popular_station: bool,
    /// Maximum wait for this host's peers to be repaired, after the load
    #[arg(long, default_value = "2m", value_parser = parse_duration)]
    recovery_timeout: Duration,
    /// Seed of the arrivals, the rankings and the churn
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// File for this host's record
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    churn: ChurnOptions,
}

/// Runs this host's share of the load, the churn and the audit, and writes its record.
pub async fn run_share(options: &RunOptions) -> Result<()> {
    let host = Host::open(&options.host.directory)?;
    let workload_path = options.host.directory.join(WORKLOAD_FILE_NAME);
    let workload = fs::read(&workload_path).context("each run requires its own preload")?;
    let plan = Plan {
        layout: host.get_layout(),
        workload: serde_json::from_slice(&workload)?,
        loads: options.load.clone(),
        step_duration: options.duration,
        storm_period: options.churn.get_storm_period(),
        has_station_peers: options.station_peers,
        scans_one_station: options.popular_station,
        seed: options.seed,
        start_time_ms: options.start_time.as_millisecond(),
    };
    let host_index = host.get_index();
    let cluster = host.attach().await?;
    let population = Population::new(plan.layout, 1, plan.layout.peers_per_host);
    let schedule =
        options.churn.generate_schedule(population, host_index, plan.get_duration(), plan.seed)?;
    let schedule = renumber_peers(schedule, &host, &cluster)?;
    let requests: Vec<_> =
        plan.generate_requests().filter(|r| r.host_index == host_index).collect();
    let write_times = WriteTimes::collect(&plan);
    let delay = Duration::try_from(options.start_time.duration_since(Timestamp::now()));
    tokio::time::sleep(delay.context("--start-time has passed")?).await;
    let session = Session::for_one_of_many_hosts(plan.workload.clone(), write_times);
    // The appended readings would contradict the schedule of a second run.
    fs::remove_file(workload_path)?;

    let kill_count = schedule.list_faults().count();
    log_progress(format_args!("sending {} requests, with {kill_count} kills", requests.len()));
    let processes = HostProcesses { host: &host, cluster: &cluster };
    let injector = Injector::with_processes(&cluster, &processes, session.clock);
    let (replies, churn, samples) = tokio::join!(
        StationLoad::new(&plan, &session, &cluster, Duration::ZERO).send_requests(requests),
        injector.run_schedule(&schedule),
        record_samples(&host, &cluster, session.clock, plan.get_duration()),
    );

    let mut observations = Observations { replies, churn, samples, ..Observations::default() };
    let health = wait_until_settled(&cluster, options.recovery_timeout).await.health;
    if health.unresponsive_peer_count > 0 {
        observations.run_failures.record("a peer that was not killed does not answer");
    }
    observations.final_missing_fragment_count = health.missing_fragment_count;
    let foreign_writes = session.foreign_writes.as_ref().expect("the session has foreign writes");
    let write_times = &foreign_writes.write_times;
    let host_count = plan.layout.host_count;
    for page in audit_share(&session, &cluster, write_times, host_index, host_count).await {
        match page {
            Ok(record_count) => observations.audited_count += record_count as u64,
            Err(message) => observations.run_failures.record(&format!("audit: {message}")),
        }
    }
    observations.absences = foreign_writes.absences.lock().clone();
    observations.violations = session.checker.get_violations();
    let core_count = std::thread::available_parallelism()?.get();
    HostRecord { plan, host_index, core_count, observations }.write(&options.output)
}

/// Returns `schedule` with the indexes of this host's peers. Every host draws it for the initial
/// layout, but an earlier run may have replaced peers.
fn renumber_peers(mut schedule: Schedule, host: &Host, cluster: &Cluster) -> Result<Schedule> {
    let live_peers = cluster.list_live_peers();
    let started_count = host.count_started_peers();
    let find_index = |index: usize| match index.checked_sub(host.get_layout().peers_per_host) {
        Some(fresh_number) => Some(started_count + fresh_number),
        None => live_peers.get(index).map(|peer| peer.entry.index),
    };
    for scheduled in schedule.sequences.iter_mut().flatten() {
        if let Fault::Departure { peer_index, .. } = &mut scheduled.fault {
            *peer_index = find_index(*peer_index)
                .context("the churn requires --peers-per-host live peers on each host")?;
        }
    }
    Ok(schedule)
}

/// The CPU time that has been used up to `time`.
struct CpuUse {
    time: Duration,
    machine_ms: u64,
    generator_ms: u64,
}

/// Returns one sample for each second of `duration`.
async fn record_samples(
    host: &Host,
    cluster: &Cluster,
    clock: Clock,
    duration: Duration,
) -> Vec<HostSample> {
    let read_cpu_use = || CpuUse {
        time: clock.now(),
        machine_ms: read_machine_cpu_ms().unwrap_or(0),
        generator_ms: read_process_usage(std::process::id()).unwrap_or_default().cpu_ms,
    };
    let mut samples = Vec::new();
    let mut previous = read_cpu_use();
    for second in 1..=duration.as_secs() {
        clock.sleep_until(Duration::from_secs(second)).await;
        let health = Snapshot::take(cluster).await.summarize_health();
        let current = read_cpu_use();
        let period_ms = (current.time - previous.time).as_millis().max(1) as f32;
        samples.push(HostSample {
            missing_fragment_count: health.missing_fragment_count,
            busy_cores: current.machine_ms.saturating_sub(previous.machine_ms) as f32 / period_ms,
            generator_cores: current.generator_ms.saturating_sub(previous.generator_ms) as f32
                / period_ms,
            max_rss_bytes: host.measure_max_rss_bytes(),
        });
        previous = current;
    }
    samples
}
