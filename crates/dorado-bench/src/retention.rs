//! The main job under a retention policy: disk use and ranges stay flat, and no reading expires early.
//!
//! A key has the time at which its write is due. Nothing expires in the first period, so that period
//! is the baseline of the traffic.

use std::{
    fmt,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Result, ensure};
use dorado_client::{Timestamp, format_reading_key};
use parking_lot::Mutex;
use serde::Serialize;

use crate::{
    clock::{Clock, parse_positive_duration},
    cluster::{
        Cluster, ClusterOptions,
        monitor::{Snapshot, Work, WorkMeter},
    },
    driver::{Driver, ScanRequest},
    faults::{churn::ChurnOptions, injector::Injector},
    load::{
        generator::run_open_loop,
        parse_load,
        plan::{Plan, RequestKind},
    },
    log_progress,
    report::{Report, Verdict},
    statistics::MessageGroups,
    workload::{Profile, Reading, Workload},
};

const SAMPLES_PER_PERIOD: usize = 10;
/// The sample from which the cluster counts as steady: half a period after the first expiry.
const FIRST_STEADY_INDEX: usize = SAMPLES_PER_PERIOD * 3 / 2;
/// The most by which the mean of the later steady samples may exceed that of the earlier ones.
const MAX_GROWTH: f64 = 1.15;
/// The most that expiry may add to the background traffic, as a fraction of the written fragments.
const MAX_EXPIRY_COST: f64 = 0.05;

/// The flags of `retention`.
#[derive(Clone, Debug, clap::Args)]
pub struct RetentionOptions {
    /// The size of a reading and the length of a scan
    #[arg(long, value_enum, default_value = "large")]
    profile: Profile,
    /// How long readings are kept
    #[arg(long, default_value = "5m", value_parser = parse_positive_duration)]
    period: Duration,
    /// Duration of the load in periods, including the first, which fills the cluster
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(2..))]
    periods: u32,
    /// Multiple of the design load, which is 0.75 writes/s and 0.125 scans/s for each peer
    #[arg(long, default_value_t = 1.0, value_parser = parse_load)]
    load: f64,
    #[command(flatten)]
    churn: ChurnOptions,
    /// The cluster.
    #[command(flatten)]
    pub cluster: ClusterOptions,
}

struct PlannedReading {
    key: String,
    time: Timestamp,
    acknowledged_at: OnceLock<Duration>,
}

struct Load {
    cluster: Arc<Cluster>,
    workload: Workload,
    clock: Clock,
    period: Duration,
    /// The readings of each station, in key order.
    readings: Vec<Vec<PlannedReading>>,
    violations: Mutex<MessageGroups>,
}

impl Load {
    async fn write_reading(&self, reading: Reading) -> Result<(), String> {
        let planned = &self.readings[reading.station as usize][reading.index as usize];
        let value = self.workload.generate_value(reading);
        self.cluster.choose_peer(None).client.put_value(planned.key.clone(), value).await?;
        planned.acknowledged_at.get_or_init(|| self.clock.now());
        Ok(())
    }

    /// Scans and checks the newest `limit` readings of `station`. Returns how many it had to return.
    async fn scan_station(&self, station: u32, limit: Option<u64>) -> Result<usize, String> {
        let request = ScanRequest {
            start: format!("{station}/"),
            end: format!("{station}0"),
            limit,
            reverse: true,
        };
        let sent_at = self.clock.now();
        let reply = self.cluster.choose_peer(None).client.scan_range(&request).await;
        let cutoff = Timestamp::now() - self.period;
        let readings = &self.readings[station as usize];
        let mut is_returned = vec![false; readings.len()];
        for record in &reply.records {
            let has_value =
                |index| self.workload.is_value_of(Reading { station, index }, &record.value);
            match readings.binary_search_by(|planned| planned.key.cmp(&record.key)) {
                Ok(index) if has_value(index as u32) => is_returned[index] = true,
                _ => self.violations.lock().record(&format!("wrong record {}", record.key)),
            }
        }
        reply.describe_failure().map_or(Ok(()), Err)?;
        let first_key = reply.summary?.next_key.unwrap_or_default();
        let required = readings.iter().zip(is_returned).filter(|(planned, _)| {
            let is_acknowledged = planned.acknowledged_at.get().is_some_and(|time| *time < sent_at);
            is_acknowledged && planned.time >= cutoff && planned.key >= first_key
        });
        for (planned, _) in required.clone().filter(|(_, is_returned)| !is_returned) {
            self.violations.lock().record(&format!("omitted key {}", planned.key));
        }
        Ok(required.count())
    }

    /// Writes the reading `index` of `station`, or scans the station without one.
    async fn send_attempt(&self, station: u32, index: Option<u32>) -> Result<usize, String> {
        match index {
            Some(index) => self.write_reading(Reading { station, index }).await.map(|()| 0),
            None => {
                self.scan_station(station, Some(self.workload.profile.get_scan_count().into()))
                    .await
            }
        }
    }

    async fn record_samples(&self, sample_count: u32) -> Vec<Sample> {
        let mut meter = WorkMeter::new(Snapshot::take(&self.cluster).await);
        let mut samples = Vec::new();
        for number in 0..=sample_count {
            self.clock.sleep_until(self.period * number / SAMPLES_PER_PERIOD as u32).await;
            let snapshot = Snapshot::take(&self.cluster).await;
            let disk_bytes = snapshot.sum_field(|status| status.disk_bytes);
            let stored_bytes = snapshot.sum_field(|status| status.stored_bytes);
            let range_count = snapshot.summarize_health().range_count;
            meter.add_snapshot(snapshot);
            let readings = self.readings.iter().flatten();
            let sample = Sample {
                time_s: self.clock.now().as_secs(),
                write_count: readings
                    .filter(|planned| planned.acknowledged_at.get().is_some())
                    .count(),
                disk_bytes,
                stored_bytes,
                range_count,
                work: meter.work.clone(),
            };
            log_progress(&sample);
            samples.push(sample);
        }
        samples
    }
}

/// The state of the cluster, and its totals since the load began.
#[derive(Serialize)]
struct Sample {
    time_s: u64,
    write_count: usize,
    disk_bytes: u64,
    stored_bytes: u64,
    range_count: u64,
    work: Work,
}

impl fmt::Display for Sample {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Sample { time_s, write_count, range_count, .. } = self;
        let [stored_mb, disk_mb] =
            [self.stored_bytes, self.disk_bytes].map(|bytes| bytes as f64 / 1e6);
        write!(
            output,
            "{time_s:5} s: {write_count} writes, {range_count} ranges, {stored_mb:.1} MB stored, {disk_mb:.1} MB on disk"
        )
    }
}

/// The figures of `retention`.
#[derive(Serialize)]
pub struct RetentionReport {
    samples: Vec<Sample>,
    /// The bytes of one reading's 14 fragments, which is the least that its write sends.
    write_bytes: f64,
    /// The readings that complete scans had to return.
    required_count: usize,
    /// The requests of which both attempts failed.
    request_failures: MessageGroups,
    violations: MessageGroups,
}

impl RetentionReport {
    /// Returns the bytes per write before the first expiry, and in the steady state.
    fn compute_bytes_per_write(&self, get_bytes: fn(&Work) -> u64) -> [f64; 2] {
        [(0, SAMPLES_PER_PERIOD), (FIRST_STEADY_INDEX, self.samples.len() - 1)].map(|indexes| {
            let (first, last) = (&self.samples[indexes.0], &self.samples[indexes.1]);
            (get_bytes(&last.work) as f64 - get_bytes(&first.work) as f64)
                / (last.write_count - first.write_count) as f64
        })
    }

    /// Returns the rise of the traffic other than clients', as a fraction of the written fragments.
    fn compute_expiry_cost(&self) -> f64 {
        let [before, during] = self.compute_bytes_per_write(|work| {
            work.peer_sent_bytes.saturating_sub(work.foreground_sent_bytes)
        });
        (during - before) / self.write_bytes
    }

    /// Returns the ratio of the later steady samples to the earlier ones, for the disks and the ranges.
    fn compute_growth(&self) -> [f64; 2] {
        let steady = &self.samples[FIRST_STEADY_INDEX..];
        let fields: [fn(&Sample) -> u64; 2] =
            [|sample| sample.disk_bytes, |sample| sample.range_count];
        fields.map(|get_field| {
            let values = steady.iter().map(get_field);
            let later_sum: u64 = values.clone().rev().take(steady.len() / 2).sum();
            later_sum as f64 / values.take(steady.len() / 2).sum::<u64>() as f64
        })
    }
}

impl fmt::Display for RetentionReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.samples.iter().try_for_each(|sample| writeln!(output, "{sample}"))?;
        for (index, name) in ["before", "during"].into_iter().enumerate() {
            let compute_cost = |get_bytes| self.compute_bytes_per_write(get_bytes)[index];
            let total = compute_cost(|work| work.peer_sent_bytes);
            let foreground = compute_cost(|work| work.foreground_sent_bytes);
            let copies = compute_cost(|work| work.repair_sent_bytes + work.rebalance_sent_bytes);
            let other = total - foreground - copies;
            writeln!(
                output,
                "sent per write {name} expiry: {total:.0} B: {foreground:.0} for clients, {copies:.0} for repair, spares and rebalancing, {other:.0} other"
            )?;
        }
        let percent = 100.0 * self.compute_expiry_cost();
        writeln!(output, "background traffic changed by {percent:+.1}% of the written fragments")?;
        let [disk_growth, range_growth] = self.compute_growth();
        writeln!(output, "steady growth: disks {disk_growth:.2}x, ranges {range_growth:.2}x")?;
        writeln!(output, "scans had to return {} readings", self.required_count)?;
        write!(
            output,
            "failed requests: {:?}\nviolations: {:?}",
            self.request_failures, self.violations
        )
    }
}

impl Report for RetentionReport {
    fn check_validity(&self, verdict: &mut Verdict) {
        verdict.require_empty(&self.violations, "violations");
        verdict.require_empty(&self.request_failures, "failed requests");
        verdict.require(self.required_count > 0, "no scan had to return a reading");
        let cost = self.compute_expiry_cost();
        verdict.require(
            cost < MAX_EXPIRY_COST,
            format_args!("expiry cost {:.1}% of the written fragments", 100.0 * cost),
        );
        for (growth, subject) in self.compute_growth().into_iter().zip(["disk use", "range count"])
        {
            verdict.require(growth <= MAX_GROWTH, format_args!("the {subject} grew {growth:.2}x"));
        }
    }
}

/// Starts `cluster`, sets the policy, and runs the load.
pub async fn run_retention(
    options: &RetentionOptions,
    cluster: Arc<Cluster>,
) -> Result<RetentionReport> {
    let (period, duration, seed) =
        (options.period, options.period * options.periods, options.cluster.seed);
    cluster.start().await?;
    let output = tokio::process::Command::new(&options.cluster.dorado)
        .args([
            "network",
            "retention",
            "set",
            &format!("{}s", period.as_secs()),
            "--yes",
            "--cluster",
        ])
        .arg(cluster.get_directory()?)
        .output()
        .await?;
    ensure!(
        output.status.success(),
        "cannot set the policy: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    let schedule = options.churn.generate_schedule(cluster.get_population(), 0, duration, seed)?;
    let station_count = options.cluster.peers;
    let workload = Workload::new(options.profile, station_count);
    let plan = Plan::new(workload.clone(), station_count as usize, options.load, duration, seed);
    let mut readings = Vec::from_iter((0..station_count).map(|_| Vec::<PlannedReading>::new()));
    let (start, clock, mut requests) = (Timestamp::now(), Clock::start(), Vec::new());
    for request in plan.generate_requests() {
        let earlier = &mut readings[request.station as usize];
        let index = (request.kind == RequestKind::Write).then_some(earlier.len() as u32);
        if index.is_some() {
            let first_free_ms = earlier.last().map_or(0, |last| last.time.as_millisecond() + 1);
            let time = Timestamp::from_millisecond(
                (start + request.time).as_millisecond().max(first_free_ms),
            )?;
            let key = format_reading_key(&request.station.to_string(), time);
            earlier.push(PlannedReading { key, time, acknowledged_at: OnceLock::new() });
        }
        requests.push((request.time, (request.station, index)));
    }
    let load = Arc::new(Load {
        cluster: cluster.clone(),
        workload,
        clock,
        period,
        readings,
        violations: Mutex::default(),
    });
    let sender = load.clone();
    let send_request = move |(station, index)| {
        let load = sender.clone();
        async move {
            let result = load.send_attempt(station, index).await;
            if result.is_ok() { result } else { load.send_attempt(station, index).await }
        }
    };
    let injector = Injector::new(&cluster, clock);
    let (mut results, _, samples) = tokio::join!(
        run_open_loop(clock, requests.into_iter(), send_request, |_, message| Err(message)),
        injector.run_schedule(&schedule),
        load.record_samples(options.periods * SAMPLES_PER_PERIOD as u32),
    );
    for station in 0..station_count {
        results.push(load.scan_station(station, None).await);
    }
    let mut request_failures = MessageGroups::default();
    results
        .iter()
        .filter_map(|result| result.as_ref().err())
        .for_each(|error| request_failures.record(error));
    let violations = load.violations.lock().clone();
    Ok(RetentionReport {
        samples,
        write_bytes: 1.4 * options.profile.get_value_bytes() as f64,
        required_count: results.iter().flatten().sum(),
        request_failures,
        violations,
    })
}
