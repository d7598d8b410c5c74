//! Runs one setting with several seeds, and prints the simulated figures.

use std::{num::NonZeroUsize, process::ExitCode};

use clap::{Parser, ValueEnum};
use dorado_flow_sim::{
    CalmReport, Config, ConfigError, LevelSums, Report, StormReport, durability, run_simulation,
};

#[derive(Clone, Copy, ValueEnum)]
enum Setting {
    /// 40,000 peers and 20 TB on home links
    Home,
    /// 1,000 peers with 20 MB each, and time compressed tenfold
    StormLab,
}

/// Simulates repair under churn and in a storm
#[derive(Parser)]
struct Options {
    /// The preset
    setting: Setting,
    /// Parameters that differ from the preset; --print-config lists them
    #[arg(value_name = "NAME=VALUE")]
    assignments: Vec<String>,
    /// Number of runs, with the seeds 1, 2, ...
    #[arg(long, default_value = "1")]
    seeds: NonZeroUsize,
    /// Runs at a time
    #[arg(long, default_value = "1")]
    threads: NonZeroUsize,
    /// Print the parameters, and do not run
    #[arg(long)]
    print_config: bool,
}

fn main() -> ExitCode {
    match run_command(&Options::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error}");
            ExitCode::FAILURE
        }
    }
}

fn run_command(options: &Options) -> Result<(), ConfigError> {
    let preset = match options.setting {
        Setting::Home => Config::for_home(),
        Setting::StormLab => Config::for_storm_lab(),
    };
    let config = options
        .assignments
        .iter()
        .try_fold(preset, |config, text| config.apply_assignment(text))?;
    if options.print_config {
        println!("{}", serde_json::json!(config));
        return Ok(());
    }
    let reports = run_seeds(&config, options.seeds.get(), options.threads.get())?;
    let (peer_count, range_count) = (config.peer_count, config.get_range_count());
    println!("simulated:  {peer_count} peers, {range_count} ranges, {} seeds", reports.len());
    print_calm(&config, &reports);
    let storms: Vec<_> = reports.iter().filter_map(|report| report.storm.as_ref()).collect();
    if !storms.is_empty() {
        print_storms(range_count, &storms);
    }
    Ok(())
}

fn run_seeds(
    config: &Config,
    seed_count: usize,
    thread_count: usize,
) -> Result<Vec<Report>, ConfigError> {
    std::thread::scope(|scope| {
        let spawn_thread = |first_seed: usize| {
            let seeds = (first_seed..=seed_count).step_by(thread_count);
            scope
                .spawn(|| seeds.map(|seed| run_simulation(config, seed as u64)).collect::<Vec<_>>())
        };
        let threads: Vec<_> = (1..=thread_count.min(seed_count)).map(spawn_thread).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("a run panicked")).collect()
    })
}

/// Formats the mean of one figure per seed, its 95% normal confidence interval, and the maximum.
/// The seed is the unit because the losses within one run are correlated.
fn format_samples(samples: impl Iterator<Item = f64>, precision: usize) -> String {
    let samples: Vec<_> = samples.collect();
    let count = samples.len() as f64;
    let mean = samples.iter().sum::<f64>() / count;
    let variance =
        samples.iter().map(|sample| (sample - mean).powi(2)).sum::<f64>() / (count - 1.0);
    let (margin, max) =
        (1.96 * (variance / count).sqrt(), samples.iter().copied().fold(0.0, f64::max));
    match samples.len() {
        0 => "none".into(),
        1 => format!("{mean:.precision$}"),
        _ => format!("{mean:.precision$} ± {margin:.precision$} (worst {max:.precision$})"),
    }
}

fn print_calm(config: &Config, reports: &[Report]) {
    let format_rate = |get_bytes: fn(&CalmReport) -> f64| {
        format_samples(reports.iter().map(|r| r.calm.compute_mbit_s(get_bytes(&r.calm))), 2)
    };
    let mut calm = CalmReport::default();
    reports.iter().for_each(|report| calm.add_report(&report.calm));
    println!(
        "traffic:    repair {}, copies to spares {}, rebalance {} Mbit/s per peer; grace up to {:.0} s",
        format_rate(|calm| calm.repair_bytes),
        format_rate(|calm| calm.spare_copy_bytes),
        format_rate(|calm| calm.rebalance_bytes),
        calm.grace_s
    );
    let spares_per_slot = calm.spare_seconds / calm.online_seconds;
    println!(
        "spares:     {spares_per_slot:.2} per slot; their new writes take {:.2} Mbit/s per peer",
        spares_per_slot * 1.4 * config.get_write_bytes_s() / 125e3
    );
    print_levels("fragments", &calm.fragments);
    print_levels("voters", &calm.voters);
    println!(
        "permanent:  {:.1e} of the unreadable ranges",
        durability::compute_permanent_share(config)
    );
}

fn print_levels(name: &str, sums: &LevelSums) {
    for level in 1..=durability::find_anchor_level(sums).unwrap_or(0) {
        println!(
            "{level} of 14 {name} missing: {} entries, {:.1} s each, {:.2e} of ranges; predicts {:.2e} unreadable per range and year",
            sums.entry_counts[level],
            sums.seconds[level] / sums.entry_counts[level] as f64,
            sums.compute_level_share(level),
            durability::estimate_unreadable_rate(sums, level)
        );
    }
    let observed_count = sums.entry_counts[sums.get_loss_level()];
    println!(
        "too few {name}: {observed_count} observed, {:.2e} per range and year",
        durability::convert_to_yearly_rate(sums, observed_count as f64)
    );
}

fn print_storms(range_count: usize, storms: &[&StormReport]) {
    let counts = storms.iter().map(|storm| storm.unreadable_count);
    println!(
        "unreadable: {} in all, {} of them without a quorum, {} per 100,000 ranges; {:.0} per run reached 4 missing",
        counts.clone().sum::<usize>(),
        storms.iter().map(|storm| storm.no_quorum_count).sum::<usize>(),
        format_samples(counts.map(|count| count as f64 * 1e5 / range_count as f64), 2),
        storms.iter().map(|storm| storm.critical_count as f64).sum::<f64>() / storms.len() as f64
    );
    println!(
        "recovery:   {} s, for 2 or more missing {} s; {} runs did not recover",
        format_samples(storms.iter().filter_map(|storm| storm.recovery_s), 0),
        format_samples(storms.iter().filter_map(|storm| storm.elevated_recovery_s), 0),
        storms.iter().filter(|storm| storm.recovery_s.is_none()).count()
    );
}
