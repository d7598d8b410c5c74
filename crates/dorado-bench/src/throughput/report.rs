//! The figures of `throughput`: each store at the concurrency with its best median rate.

use std::fmt;

use serde::Serialize;

use super::{
    LoadOptions,
    generator::Operation,
    measurement::{Measurement, Period},
};
use crate::{
    report::{Report, Verdict},
    statistics::{MessageGroups, write_message_sections},
};

/// One measurement of one store.
#[derive(Clone, Debug, Serialize)]
pub struct Run {
    pub store: &'static str,
    pub operation: Operation,
    pub concurrency: usize,
    #[serde(flatten)]
    pub measurement: Measurement,
}

/// Every run, and every error and violation.
#[derive(Serialize)]
pub struct ThroughputReport {
    load: LoadOptions,
    runs: Vec<Run>,
    errors: MessageGroups,
    violations: Vec<(&'static str, MessageGroups)>,
}

impl ThroughputReport {
    pub fn new(load: LoadOptions) -> ThroughputReport {
        let (runs, errors, violations) = Default::default();
        ThroughputReport { load, runs, errors, violations }
    }

    pub fn add_run(&mut self, run: Run, period: &Period) {
        for failure in period.samples.iter().filter_map(|sample| sample.failure.as_ref()) {
            self.errors.record(&format!("{}: {failure}", run.store));
        }
        self.runs.push(run);
    }

    pub fn add_violations(&mut self, store: &'static str, violations: MessageGroups) {
        self.violations.push((store, violations));
    }

    /// Returns the rounds of each operation and store at its best concurrency, slowest first.
    fn list_best_runs(&self) -> Vec<Vec<&Run>> {
        let get_rate = |run: &Run| run.measurement.requests_per_second;
        let get_subject = |run: &Run| (run.operation as u8, run.store);
        let mut runs: Vec<&Run> = self.runs.iter().collect();
        runs.sort_by(|first, second| get_rate(first).total_cmp(&get_rate(second)));
        runs.sort_by_key(|run| (get_subject(run), run.concurrency));
        let subjects = runs.chunk_by(|first, second| get_subject(first) == get_subject(second));
        let select_best = |runs: &[&'_ Run]| {
            let series = runs.chunk_by(|first, second| first.concurrency == second.concurrency);
            let best = series.max_by(|first, second| {
                get_rate(get_median(first)).total_cmp(&get_rate(get_median(second)))
            });
            best.expect("a chunk is not empty")[0].concurrency
        };
        subjects
            .map(|runs| {
                let concurrency = select_best(runs);
                runs.iter().copied().filter(|run| run.concurrency == concurrency).collect()
            })
            .collect()
    }
}

fn get_median<'a>(sorted_runs: &[&'a Run]) -> &'a Run {
    sorted_runs[(sorted_runs.len() - 1) / 2]
}

impl fmt::Display for Run {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Measurement {
            requests_per_second,
            latency,
            store_cpu_us,
            store_cores,
            generator_cores,
        } = &self.measurement;
        write!(
            output,
            "{:<5}{:<7}{:>7}{requests_per_second:>11.2}{:>10.3}{:>10.2}{store_cpu_us:>9.0}{store_cores:>6.1}{generator_cores:>10.1}",
            format!("{:?}", self.operation).to_lowercase(),
            self.store,
            self.concurrency,
            latency.p50_ms,
            latency.p99_ms,
        )
    }
}

impl fmt::Display for ThroughputReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (value_bytes, scan_length) =
            (self.load.profile.get_value_bytes(), self.load.get_scan_length());
        writeln!(
            output,
            "{} stations, readings of {value_bytes} B, scans of {scan_length}\n",
            self.load.stations
        )?;
        writeln!(
            output,
            "{:>19}{:>11}{:>10}{:>10}{:>9}{:>6}{:>10}{:>11}",
            "clients", "median/s", "p50 ms", "p99 ms", "CPU us", "cores", "generator", "worst/s"
        )?;
        for runs in self.list_best_runs() {
            writeln!(
                output,
                "{}{:>11.2}",
                get_median(&runs),
                runs[0].measurement.requests_per_second
            )?;
        }
        let violations = self.violations.iter().map(|(store, groups)| (*store, groups));
        write_message_sections(
            output,
            &violations.chain([("errors", &self.errors)]).collect::<Vec<_>>(),
        )
    }
}

impl Report for ThroughputReport {
    /// An error lowers the rate, as it is not counted. Only a wrong answer makes the run invalid.
    fn check_validity(&self, verdict: &mut Verdict) {
        for (store, violations) in &self.violations {
            verdict.require_empty(violations, &format!("violations by {store}"));
        }
    }
}
