//! One host's share of the load and the churn.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use jiff::Timestamp;
use parking_lot::Mutex;

use super::{
    DirectoryOption, WORKLOAD_FILE_NAME,
    audit::audit_share,
    host::Host,
    record::{Absence, Completion, HostRecord, HostSample, Observations},
    schedule::{Plan, Request, WriteTimes},
};
use crate::{
    arrivals::send_open_loop,
    availability::RequestKind,
    checker::Checker,
    clock::{Clock, parse_duration, parse_positive_duration},
    cluster::{
        Cluster, Peer,
        churn::{ChurnOptions, Departure},
        monitor::Snapshot,
        process::{read_machine_cpu_ms, read_process_usage},
    },
    driver::{Driver, ScanRequest},
    history::encode_index_runs,
    log_progress,
    main_job::parse_load,
    workload::Reading,
};

/// How far another host's clock may be ahead before its write counts as a key that was never sent.
const MAX_CLOCK_LEAD: Duration = Duration::from_secs(1);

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

/// Sends one host's requests, and checks their replies as far as one host can.
pub struct Generator {
    /// The parameters.
    pub plan: Plan,
    /// This host's peers.
    pub cluster: Arc<Cluster>,
    /// The schedule of the writes of all hosts.
    pub write_times: WriteTimes,
    /// The replies so far.
    pub observations: Mutex<Observations>,
    checker: Checker,
    /// Its origin is the start of the load.
    clock: Clock,
}

/// A request of this host, with its index among those of its kind.
#[derive(Clone, Copy)]
enum Task {
    Write(usize, Reading),
    Scan(usize),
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
        seed: options.seed,
        start_time_ms: options.start_time.as_millisecond(),
    };
    let departures = plan.generate_departures(&options.churn, host.get_index())?;
    let (tasks, write_times, observations) = select_tasks(&plan, host.get_index());
    let cluster = host.attach().await?;
    let delay = Duration::try_from(options.start_time.duration_since(Timestamp::now()));
    tokio::time::sleep(delay.context("--start-time has passed")?).await;
    let generator = Arc::new(Generator {
        clock: Clock::start(),
        checker: Checker::new(plan.workload.clone()),
        observations: Mutex::new(observations),
        plan: plan.clone(),
        cluster,
        write_times,
    });
    // The appended readings would contradict the schedule of a second run.
    fs::remove_file(workload_path)?;

    log_progress(format_args!("sending {} requests, with {} kills", tasks.len(), departures.len()));
    let (sender, recorder) = (generator.clone(), generator.clone());
    let load = send_open_loop(
        tasks.into_iter().map(|(request, task)| (request.time, (request, task))),
        generator.clock,
        move |(request, task)| sender.clone().send_request(request, task),
        move |_, failure| recorder.observations.lock().request_errors.record(&failure),
    );
    let kills = departures.into_iter().map(|departure| generator.run_departure(&host, departure));
    tokio::join!(load, futures::future::join_all(kills), generator.record_samples(&host));
    audit_share(&generator, host.get_index(), options.recovery_timeout).await;

    let observations = std::mem::take(&mut *generator.observations.lock());
    let violations = generator.checker.get_violations();
    let record = HostRecord {
        plan,
        host_index: host.get_index(),
        core_count: std::thread::available_parallelism()?.get(),
        observations: Observations { violations, ..observations },
    };
    record.write(&options.output)
}

/// Returns the requests of host `host_index` in time order, the times of all hosts' writes, and
/// observations in which each of those requests has failed.
fn select_tasks(
    plan: &Plan,
    host_index: usize,
) -> (Vec<(Request, Task)>, WriteTimes, Observations) {
    let mut tasks = Vec::new();
    let write_times = WriteTimes::collect(plan, |request, reading| {
        if request.host_index == host_index {
            tasks.push((request, Task::Write(tasks.len(), reading)));
        }
    });
    let write_count = tasks.len();
    let scans = plan.generate_requests(RequestKind::Scan);
    let scans = scans.filter(|request| request.host_index == host_index);
    tasks.extend(scans.enumerate().map(|(index, request)| (request, Task::Scan(index))));
    tasks.sort_by_key(|(request, _)| request.time);
    let observations = Observations {
        writes: vec![Default::default(); write_count],
        scans: vec![Default::default(); tasks.len() - write_count],
        ..Observations::default()
    };
    (tasks, write_times, observations)
}

/// A complete scan.
pub struct CompleteScan {
    /// The number of records.
    pub record_count: u64,
    replied_at: Duration,
    is_warm: bool,
}

impl Generator {
    /// Sends one scan within `station` through `peer`, checks it, and records its absences.
    pub async fn scan_station(
        self: &Arc<Self>,
        peer: &Peer,
        station: u32,
        request: ScanRequest,
    ) -> Result<CompleteScan, String> {
        let time = self.clock.now();
        let reply = peer.client.scan_range(&request).await;
        let (replied_at, generator) = (self.clock.now(), self.clone());
        // Checking takes milliseconds, which would delay other requests on this thread.
        let check = tokio::task::spawn_blocking(move || {
            let Generator { checker, write_times, observations, .. } = &*generator;
            let sent_count = write_times.count_readings(station, replied_at + MAX_CLOCK_LEAD);
            let absent =
                checker.check_scan_of_foreign_writes(station, &request, &reply, sent_count);
            let earlier_count = write_times.count_readings(station, time);
            let earlier = absent.into_iter().filter(|index| *index < earlier_count);
            let index_runs = encode_index_runs(earlier, 1);
            if !index_runs.is_empty() {
                observations.lock().absences.push(Absence { time, station, index_runs });
            }
            reply.describe_failure().map_or(Ok(()), Err)?;
            let is_warm = reply.summary.is_ok_and(|summary| !summary.cold_route);
            Ok(CompleteScan { record_count: reply.records.len() as u64, replied_at, is_warm })
        });
        check.await.expect("the checker does not panic")
    }

    async fn send_request(self: Arc<Self>, request: Request, task: Task) {
        let lag = self.clock.now().saturating_sub(request.time);
        let max_lag = self.observations.lock().max_generator_lag;
        if lag > max_lag {
            self.observations.lock().max_generator_lag = lag;
        }
        let mut peer = match task {
            Task::Write(..) if self.plan.has_station_peers => {
                let layout = self.plan.layout;
                let index = request.station as usize / layout.host_count % layout.peers_per_host;
                self.cluster.find_station_peer(index as u32)
            }
            _ => self.cluster.choose_peer(None),
        };
        for is_retry in [false, true] {
            let Err(error) = self.send_attempt(&peer, request, task, is_retry).await else { break };
            self.observations.lock().request_errors.record(&error);
            peer = self.cluster.choose_peer(Some(&peer));
        }
    }

    async fn send_attempt(
        self: &Arc<Self>,
        peer: &Peer,
        Request { time, station, .. }: Request,
        task: Task,
        is_retry: bool,
    ) -> Result<(), String> {
        let workload = &self.plan.workload;
        let complete_at =
            |replied_at: Duration| Completion::from_success(replied_at - time, is_retry);
        match task {
            Task::Write(index, reading) => {
                let (key, value) =
                    (workload.generate_key(reading), workload.generate_value(reading));
                let acknowledgement = peer.client.put_value(key, value).await?;
                self.observations.lock().writes[index] = complete_at(self.clock.now());
                self.checker.check_durable_count(reading, &acknowledgement);
            }
            Task::Scan(index) => {
                let request = self.write_times.build_scan(workload, station, time);
                let scan = self.scan_station(peer, station, request).await?;
                let is_short = scan.record_count < workload.profile.get_scan_count().into();
                let mut observations = self.observations.lock();
                observations.scans[index] =
                    (complete_at(scan.replied_at), scan.is_warm && !is_retry);
                observations.scanned_count += scan.record_count;
                observations.short_scan_count += u64::from(is_short);
            }
        }
        Ok(())
    }

    async fn run_departure(&self, host: &Host, departure: Departure) {
        self.clock.sleep_until(departure.time).await;
        let result = host.replace_peer(&self.cluster, departure.replacement).await;
        let mut observations = self.observations.lock();
        match result {
            Ok(()) => observations.kill_count += 1,
            Err(error) => observations.run_failures.record(&format!("churn: {error:#}")),
        }
    }

    async fn record_samples(&self, host: &Host) {
        let read_cpu_ms = || {
            let own_ms = read_process_usage(std::process::id()).unwrap_or_default().cpu_ms;
            (self.clock.now(), read_machine_cpu_ms().unwrap_or(0), own_ms)
        };
        let mut previous = read_cpu_ms();
        for second in 1..=self.plan.get_duration().as_secs() {
            self.clock.sleep_until(Duration::from_secs(second)).await;
            let health = Snapshot::take(&self.cluster).await.summarize_health();
            let current = read_cpu_ms();
            let period_ms = (current.0 - previous.0).as_millis().max(1) as f32;
            self.observations.lock().samples.push(HostSample {
                missing_fragment_count: health.missing_fragment_count,
                busy_cores: current.1.saturating_sub(previous.1) as f32 / period_ms,
                generator_cores: current.2.saturating_sub(previous.2) as f32 / period_ms,
                max_rss_bytes: host.measure_max_rss_bytes(),
            });
            previous = current;
        }
    }
}
