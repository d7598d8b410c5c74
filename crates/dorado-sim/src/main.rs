//! The simulator's command line.

use std::{
    collections::BTreeMap,
    num::NonZeroUsize,
    ops::Range,
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use clap::{Args, Parser};
use dorado_sim::{
    Counters, Fault, Report, ViolationKind, build_trace_subscriber, run_seed,
    scale::{ScaleOptions, run_main_job},
};
use parking_lot::Mutex;
use tracing_subscriber::filter::Targets;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// Failures of one kind whose seeds are listed.
const LISTED_FAILURE_COUNT: usize = 30;

/// Runs Dorado's peers on virtual time under random faults, and checks their answers.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Runs seeds and prints a summary. Exits with 1 if any seed fails.
    Run(RunArguments),
    /// Runs the main job on a large network, and prints its latencies. Exits with 1 after a wrong
    /// answer.
    Scale(ScaleOptions),
}

#[derive(Args)]
struct RunArguments {
    /// A half-open range of seeds, such as 0..1000.
    #[arg(long, value_parser = parse_seed_range, required_unless_present = "seed")]
    seeds: Option<Range<u64>>,
    /// One seed.
    #[arg(long, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// Seeds to run in parallel. The default is the number of cores.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Faults not to inject, separated by commas. It narrows down the cause of a failure.
    #[arg(long, value_delimiter = ',')]
    skip_faults: Vec<Fault>,
    /// Starts no further seed after the first safety violation.
    #[arg(long)]
    stop_on_unsafe: bool,
    /// Failures of each kind to print in full.
    #[arg(long, default_value_t = 5)]
    details: usize,
    /// Prints the faults, the client operations and the peers' events of one seed.
    #[arg(long, requires = "seed")]
    trace: bool,
    /// The events that --trace prints, such as `info,dorado_node=trace`.
    #[arg(long, env = "RUST_LOG", default_value = "debug")]
    filter: Targets,
}

fn parse_seed_range(text: &str) -> Result<Range<u64>, String> {
    let bounds = text.split_once("..").map(|(start, end)| (start.parse(), end.parse()));
    match bounds {
        Some((Ok(start), Ok(end))) if start < end => Ok(start..end),
        _ => Err("expected START..END with START below END, such as 0..1000".into()),
    }
}

#[derive(Default)]
struct Summary {
    seed_count: u64,
    counters: Counters,
    failures: BTreeMap<ViolationKind, BTreeMap<u64, String>>,
    /// The sum of the seeds' hashes, which does not depend on the order in which they finish.
    trace_hash: u64,
    /// The duration and seed of the slowest run.
    slowest_run: (Duration, u64),
    total_duration: Duration,
}

impl Summary {
    fn add_report(&mut self, seed: u64, report: Report, duration: Duration) {
        self.seed_count += 1;
        self.trace_hash = self.trace_hash.wrapping_add(report.trace_hash);
        self.slowest_run = self.slowest_run.max((duration, seed));
        self.total_duration += duration;
        for (name, count) in report.counters {
            *self.counters.entry(name).or_default() += count;
        }
        if let Err(violation) = report.result {
            self.failures.entry(violation.kind).or_default().insert(seed, violation.detail);
        }
    }

    fn count_failures(&self) -> usize {
        self.failures.values().map(BTreeMap::len).sum()
    }

    /// Returns the lowest seed with a safety violation.
    fn find_first_unsafe(&self) -> Option<(u64, ViolationKind)> {
        let failures = self.failures.iter().filter(|(kind, _)| kind.is_safety());
        failures.filter_map(|(kind, details)| Some((*details.keys().next()?, *kind))).min()
    }

    fn print_summary(&self, detail_count: usize) {
        for (name, count) in &self.counters {
            let group = name.split('.').next().unwrap_or_default();
            let invoked_count = self.counters.get(format!("{group}.invoked").as_str());
            let share = invoked_count
                .filter(|_| {
                    matches!(*name, "writes.acknowledged" | "gets.answered" | "scans.complete")
                })
                .map(|&total| format!(" ({:.1}%)", 100.0 * *count as f64 / total as f64));
            println!("{name:42}{count:>14}{}", share.unwrap_or_default());
        }
        for (kind, details) in &self.failures {
            let seeds: Vec<_> = details.keys().take(LISTED_FAILURE_COUNT).collect();
            println!("\n{kind:?}: {} seeds, first {seeds:?}", details.len());
            for (seed, detail) in details.iter().take(detail_count) {
                println!("  seed {seed}: {}", detail.replace('\n', " "));
            }
        }
        if let Some((seed, kind)) = self.find_first_unsafe() {
            println!("\nfirst safety violation: {kind:?} in seed {seed}");
        }
        println!(
            "\n{} seeds, {} failed, trace hash {:016x}, {:.3} s per seed, slowest {:.1?} (seed {})",
            self.seed_count,
            self.count_failures(),
            self.trace_hash,
            self.total_duration.as_secs_f64() / self.seed_count as f64,
            self.slowest_run.0,
            self.slowest_run.1,
        );
    }
}

fn run_seeds(arguments: &RunArguments) -> Summary {
    let thread_count = arguments.threads.or(thread::available_parallelism().ok());
    let thread_count = thread_count.map_or(1, NonZeroUsize::get);
    let seeds = arguments.seeds.clone().into_iter().flatten().chain(arguments.seed);
    let (seeds, summary) = (Mutex::new(seeds), Mutex::new(Summary::default()));
    let last_progress = Mutex::new(Instant::now());
    let run_worker = || {
        for seed in std::iter::from_fn(|| seeds.lock().next()) {
            let started = Instant::now();
            let report = run_seed(seed, &arguments.skip_faults);
            if let Err(violation) = &report.result {
                // The summary is lost if the run is killed.
                eprintln!("seed {seed} failed: {}", violation.to_string().replace('\n', " "));
            }
            let mut summary = summary.lock();
            summary.add_report(seed, report, started.elapsed());
            if arguments.stop_on_unsafe && summary.find_first_unsafe().is_some() {
                return;
            }
            let mut last_progress = last_progress.lock();
            if last_progress.elapsed() >= PROGRESS_INTERVAL {
                *last_progress = Instant::now();
                eprintln!("{} seeds, {} failed", summary.seed_count, summary.count_failures());
            }
        }
    };
    // `--threads 1` starts no thread, which a build without atomic instructions requires.
    thread::scope(|scope| {
        (1..thread_count).for_each(|_| drop(scope.spawn(run_worker)));
        run_worker();
    });
    summary.into_inner()
}

fn main() -> ExitCode {
    match Command::parse() {
        Command::Run(arguments) => run_swarm(&arguments),
        Command::Scale(options) => run_scale(&options),
    }
}

fn run_scale(options: &ScaleOptions) -> ExitCode {
    let started = Instant::now();
    match run_main_job(options, |line| {
        eprintln!("{:6.0} s  {line}", started.elapsed().as_secs_f64())
    }) {
        Ok(report) => {
            print!("{report}");
            if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
        }
        Err(error) => {
            eprintln!("error: {error}");
            ExitCode::FAILURE
        }
    }
}

fn run_swarm(arguments: &RunArguments) -> ExitCode {
    if arguments.trace {
        tracing::subscriber::set_global_default(build_trace_subscriber(arguments.filter.clone()))
            .expect("no subscriber is set yet");
    }
    let summary = run_seeds(arguments);
    summary.print_summary(arguments.details);
    if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
