//! Load beyond the capacity, the recovery from it, and load at the capacity while one peer is paused or killed.

use std::{fmt, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use clap::builder::RangedU64ValueParser;
use dorado_client::Client;
use serde::Serialize;

use super::{
    LoadOptions, SETTLE_TIMEOUT,
    cores::GeneratorCores,
    generator::{Arrivals, Generator, Operation, Sample},
    measurement::Period,
    prepare_dorado,
};
use crate::{
    cluster::{Cluster, ClusterOptions, monitor::wait_until_settled, process::read_process_usage},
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
const GOODPUT_DEADLINE: Duration = dorado_client::DEFAULT_TIMEOUT;
/// After a step, half of the capacity is offered for this long before its latency is measured.
const RECOVERY_DURATION: Duration = Duration::from_secs(5);
const RECOVERY_MEASUREMENT_DURATION: Duration = Duration::from_secs(2);

/// The flags of `overload`.
#[derive(Clone, Debug, clap::Args)]
pub struct OverloadOptions {
    #[command(flatten)]
    load: LoadOptions,
    /// The kinds of load, in this order. The faults are injected during the last
    #[arg(long, value_enum, value_delimiter = ',', default_value = "mix")]
    operations: Vec<Operation>,
    /// Clients of the closed loop that finds the capacity, and of the load during the faults
    #[arg(long, default_value_t = 256, value_parser = RangedU64ValueParser::<usize>::new().range(1..=16_384))]
    concurrency: usize,
    /// Open-loop rates, in percent of the capacity
    #[arg(long, value_delimiter = ',', default_value = "50,300,1000")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1000))]
    percentages: Vec<u32>,
    /// The cluster.
    #[command(flatten)]
    pub cluster: ClusterOptions,
}

/// One open-loop rate.
#[derive(Serialize)]
struct Step {
    operation: Operation,
    /// The rate of the closed loop just before. It falls as the ranges multiply.
    capacity_per_second: f64,
    offered_per_second: f64,
    goodput_per_second: f64,
    /// The same with the slower successes.
    successes_per_second: f64,
    successes: Percentiles,
    /// The time until an error, which is not infinite here.
    failures: Percentiles,
    /// The failures that are not a refusal with `overloaded`.
    other_failure_count: usize,
    /// The latency at half of the capacity afterwards.
    recovery: Percentiles,
    /// The resident memory of the largest peer at the end of the step.
    max_rss_bytes: u64,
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
    async fn measure_step(
        &mut self,
        generator: &Arc<Generator<Client>>,
        pids: &[u32],
        options: &OverloadOptions,
        operation: Operation,
        percentage: u32,
    ) -> Result<()> {
        let run_period = |load, arrivals| Period::run(generator, pids, load, operation, arrivals);
        let closed_loop = run_period(&options.load, Arrivals::ClosedLoop(options.concurrency));
        let capacity_per_second = closed_loop.await?.summarize().requests_per_second;
        let offered_per_second = capacity_per_second * f64::from(percentage) / 100.0;
        log_progress(format_args!("sending {offered_per_second:.0} requests per second"));
        let recovery_options = LoadOptions {
            warmup: RECOVERY_DURATION,
            duration: RECOVERY_MEASUREMENT_DURATION,
            ..options.load.clone()
        };
        // The lower load starts at the end of the step, while its last requests are still queued.
        let run_recovery = async {
            tokio::time::sleep(options.load.warmup + options.load.duration).await;
            let usages = pids.iter().filter_map(|pid| read_process_usage(*pid));
            let max_rss_bytes = usages.map(|usage| usage.rss_bytes).max().unwrap_or_default();
            let arrivals = Arrivals::OpenLoop(capacity_per_second / 2.0);
            Ok((max_rss_bytes, run_period(&recovery_options, arrivals).await?))
        };
        let (period, (max_rss_bytes, recovery)) = tokio::try_join!(
            run_period(&options.load, Arrivals::OpenLoop(offered_per_second)),
            run_recovery
        )?;
        let messages = period.list_measured().filter_map(|sample| sample.failure.as_ref());
        let other_failure_count = messages.filter(|text| !text.contains("overloaded")).count();
        let (mut successes, mut failures) = (Latencies::default(), Latencies::default());
        for sample in period.list_measured() {
            let latencies = if sample.failure.is_none() { &mut successes } else { &mut failures };
            latencies.record(Some(sample.get_latency()));
            sample.failure.iter().for_each(|failure| self.errors.record(failure));
        }
        let is_good =
            |sample: &Sample| sample.failure.is_none() && sample.get_latency() <= GOODPUT_DEADLINE;
        self.steps.push(Step {
            operation,
            capacity_per_second,
            offered_per_second,
            goodput_per_second: period.compute_rate(is_good),
            successes_per_second: period.compute_rate(|sample| sample.failure.is_none()),
            successes: successes.compute_percentiles(),
            failures: failures.compute_percentiles(),
            other_failure_count,
            recovery: recovery.summarize().latency,
            max_rss_bytes,
        });
        Ok(())
    }

    fn add_fault<'a>(&mut self, name: &str, samples: impl Iterator<Item = &'a Sample>) {
        let (mut puts, mut scans) = (Latencies::default(), Latencies::default());
        for sample in samples {
            let is_write = matches!(sample.operation, Operation::Put | Operation::Batch);
            let latencies = if is_write { &mut puts } else { &mut scans };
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
    for &operation in &options.operations {
        for &percentage in &options.percentages {
            report.measure_step(&generator, &pids, options, operation, percentage).await?;
        }
    }

    let operation = *options.operations.last().expect("the flag has a default");
    let run_period = |arrivals| Period::run(&generator, &pids, load, operation, arrivals);
    let closed_loop = Arrivals::ClosedLoop(options.concurrency);
    report.add_fault("no fault", run_period(closed_loop).await?.list_measured());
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
            "load   capacity/s  offered/s  goodput/s  successes/s  success p99 ms   failed  not refused  \
             failure p50, p99 ms  recovered p99 ms  memory MB"
        )?;
        for step in &self.steps {
            writeln!(
                output,
                "{:<7}{:>10.0}{:>11.0}{:>11.0}{:>13.0}{:>16.1}{:>9}{:>13}{:>13.1}{:>8.1}{:>18.1}{:>11}",
                format!("{:?}", step.operation).to_lowercase(),
                step.capacity_per_second,
                step.offered_per_second,
                step.goodput_per_second,
                step.successes_per_second,
                step.successes.p99_ms,
                step.failures.count,
                step.other_failure_count,
                step.failures.p50_ms,
                step.failures.p99_ms,
                step.recovery.p99_ms,
                step.max_rss_bytes / 1_000_000,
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
