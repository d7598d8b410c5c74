//! The 6:1 mix beyond the capacity, and at the capacity while one peer is paused or killed.

use std::{fmt, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use clap::builder::RangedU64ValueParser;
use serde::Serialize;

use super::{
    LoadOptions, SETTLE_TIMEOUT,
    cores::GeneratorCores,
    generator::{Arrivals, Operation, Sample},
    measurement::Period,
    prepare_dorado,
};
use crate::{
    cluster::{Cluster, ClusterOptions, monitor::wait_until_settled},
    faults::{
        injector::Injector,
        schedule::{Fault, Replacement, Schedule, ScheduledFault},
    },
    log_progress,
    report::{Report, Verdict},
    statistics::{
        Latencies, MessageGroups, Percentiles, write_message_sections, write_percentile_table,
    },
};

/// A slower success does not count as goodput.
const GOODPUT_DEADLINE: Duration = Duration::from_secs(2);

/// The flags of `overload`.
#[derive(Clone, Debug, clap::Args)]
pub struct OverloadOptions {
    #[command(flatten)]
    load: LoadOptions,
    /// Clients of the closed loop that finds the capacity, and of the load during the faults
    #[arg(long, default_value_t = 256, value_parser = RangedU64ValueParser::<usize>::new().range(1..=16_384))]
    concurrency: usize,
    /// Open-loop rates, in percent of the capacity
    #[arg(long, value_delimiter = ',', default_value = "50,100,150,200")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1000))]
    percentages: Vec<u32>,
    /// The cluster.
    #[command(flatten)]
    pub cluster: ClusterOptions,
}

/// One open-loop rate.
#[derive(Serialize)]
struct Step {
    /// The rate of the closed loop just before. It falls as the ranges multiply.
    capacity_per_second: f64,
    offered_per_second: f64,
    goodput_per_second: f64,
    successes: Percentiles,
    /// The time until an error, which is not infinite here.
    failures: Percentiles,
}

/// The figures of `overload`.
#[derive(Default, Serialize)]
pub struct OverloadReport {
    steps: Vec<Step>,
    /// The latency at the capacity, of the requests through the other peers, by fault and operation.
    faults: Vec<(String, Percentiles)>,
    errors: MessageGroups,
    violations: MessageGroups,
}

impl OverloadReport {
    fn add_step(&mut self, capacity_per_second: f64, offered_per_second: f64, period: &Period) {
        let (mut successes, mut failures) = (Latencies::default(), Latencies::default());
        for sample in period.list_measured() {
            let latencies = if sample.failure.is_none() { &mut successes } else { &mut failures };
            latencies.record(Some(sample.get_latency()));
            sample.failure.iter().for_each(|failure| self.errors.record(failure));
        }
        let is_good =
            |sample: &Sample| sample.failure.is_none() && sample.get_latency() <= GOODPUT_DEADLINE;
        self.steps.push(Step {
            capacity_per_second,
            offered_per_second,
            goodput_per_second: period.compute_rate(is_good),
            successes: successes.compute_percentiles(),
            failures: failures.compute_percentiles(),
        });
    }

    fn add_fault<'a>(&mut self, name: &str, samples: impl Iterator<Item = &'a Sample>) {
        let (mut puts, mut scans) = (Latencies::default(), Latencies::default());
        for sample in samples {
            let latencies = if sample.operation == Operation::Put { &mut puts } else { &mut scans };
            latencies.record(sample.failure.is_none().then(|| sample.get_latency()));
            sample
                .failure
                .iter()
                .for_each(|failure| self.errors.record(&format!("{name}: {failure}")));
        }
        self.faults.push((format!("{name}, puts"), puts.compute_percentiles()));
        self.faults.push((format!("{name}, scans"), scans.compute_percentiles()));
    }
}

/// Starts `cluster` and measures it.
pub async fn run_overload(
    options: &OverloadOptions,
    cluster: Arc<Cluster>,
) -> Result<OverloadReport> {
    let (load, mut report) = (&options.load, OverloadReport::default());
    let cores = GeneratorCores::reserve(load.store_cores)?;
    let (generator, pids) = prepare_dorado(&cluster, load, options.cluster.seed, cores).await?;
    let run_period = |arrivals| Period::run(&generator, &pids, load, Operation::Mix, arrivals);
    let closed_loop = Arrivals::ClosedLoop(options.concurrency);

    report.add_fault("no fault", run_period(closed_loop).await?.list_measured());
    for &percentage in &options.percentages {
        let capacity = run_period(closed_loop).await?.summarize().requests_per_second;
        let rate = capacity * f64::from(percentage) / 100.0;
        log_progress(format_args!("sending {rate:.0} requests per second"));
        report.add_step(capacity, rate, &run_period(Arrivals::OpenLoop(rate)).await?);
    }

    let peer = cluster.choose_peer(None);
    let peer_index = peer.entry.index;
    let fault_time = load.warmup + load.duration / 10;
    let pause = Fault::Pause { peer_index, duration: load.warmup + load.duration - fault_time };
    let kill = Fault::Departure { peer_index, is_silent: false, replacement: Replacement::None };
    let faults = [("one peer paused", pause), ("one peer killed", kill)];
    for (name, fault) in faults.into_iter().filter(|_| cluster.is_local()) {
        wait_until_settled(&cluster, SETTLE_TIMEOUT).await;
        let schedule = Schedule::from_independent_faults([ScheduledFault::at(fault_time, fault)]);
        let injector = Injector::new(&cluster, generator.session.clock);
        let exclude_peer = async {
            tokio::time::sleep(fault_time).await;
            generator.exclude_endpoint(Some(peer.entry.api));
        };
        let (period, faults, ()) =
            tokio::join!(run_period(closed_loop), injector.run_schedule(&schedule), exclude_peer);
        ensure!(
            faults.errors.count_messages() == 0,
            "cannot inject the fault: {:?}",
            faults.errors
        );
        generator.exclude_endpoint(None);
        let is_unaffected = |sample: &&Sample| sample.endpoint != Some(peer.entry.api);
        report.add_fault(name, period?.list_measured().filter(is_unaffected));
    }
    report.violations = generator.session.checker.get_violations();
    Ok(report)
}

impl Report for OverloadReport {
    fn check_validity(&self, verdict: &mut Verdict) {
        verdict.require_empty(&self.violations, "violations");
    }
}

impl fmt::Display for OverloadReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            output,
            "capacity/s  offered/s  goodput/s  success p50, p99 ms    failed  failure p50, p99 ms"
        )?;
        for Step {
            capacity_per_second,
            offered_per_second,
            goodput_per_second,
            successes,
            failures,
        } in &self.steps
        {
            writeln!(
                output,
                "{capacity_per_second:>10.0}{offered_per_second:>11.0}{goodput_per_second:>11.0}{:>13.1}{:>8.1}{:>10}{:>13.1}{:>8.1}",
                successes.p50_ms,
                successes.p99_ms,
                failures.count,
                failures.p50_ms,
                failures.p99_ms
            )?;
        }
        writeln!(output)?;
        let rows: Vec<_> =
            self.faults.iter().map(|(name, latency)| (name.as_str(), latency)).collect();
        write_percentile_table(output, &rows)?;
        write_message_sections(
            output,
            &[("errors", &self.errors), ("violations", &self.violations)],
        )
    }
}
