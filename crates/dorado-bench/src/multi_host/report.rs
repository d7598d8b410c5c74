//! The figures of a run on many hosts, and the conditions under which they count.

use std::fmt;

use serde::Serialize;

use super::schedule::Plan;
use crate::{
    Report,
    main_job::report::MIN_ACKNOWLEDGED_RATE,
    statistics::{MessageGroups, Percentiles, write_message_sections, write_percentile_table},
};

/// The figures of one step, or of the storm.
#[derive(Serialize)]
pub struct PeriodReport {
    pub name: String,
    pub rows: Vec<(&'static str, Percentiles)>,
    pub acknowledged_rate: f64,
    /// The mean cores that all processes of all hosts used.
    pub busy_cores: f64,
    /// Those that the generators used.
    pub generator_cores: f64,
    /// The mean share of its cores that the busiest host used.
    pub max_host_utilization: f64,
    pub max_rss_bytes: u64,
    pub max_missing_fragment_count: u64,
}

/// The figures of one run.
#[derive(Serialize)]
pub struct MultiHostReport {
    pub plan: Plan,
    pub core_count: usize,
    pub kill_count: usize,
    /// The hosts without a record. Their requests are in no figure.
    pub lost_host_count: usize,
    /// One for each step without the storm, then one for the storm.
    pub periods: Vec<PeriodReport>,
    pub mean_scan_length: f64,
    pub short_scan_count: u64,
    pub audited_count: u64,
    pub final_missing_fragment_count: u64,
    pub max_generator_lag_ms: f64,
    pub is_backlog_growing: bool,
    pub request_errors: MessageGroups,
    pub run_failures: MessageGroups,
    pub violations: MessageGroups,
}

impl Report for MultiHostReport {
    fn list_failures(&self) -> Vec<String> {
        let counts = [
            (self.violations.count_messages(), "violations"),
            (self.lost_host_count as u64, "hosts have no record"),
            (self.short_scan_count, "complete scans had fewer records than the profile's count"),
            (
                self.run_failures.count_messages(),
                "failures of the churn, the recovery or the audit",
            ),
        ];
        let nonzero_counts = counts.iter().filter(|(count, _)| *count > 0);
        let mut failures: Vec<String> =
            nonzero_counts.map(|(count, subject)| format!("{count} {subject}")).collect();
        for PeriodReport { name, acknowledged_rate, .. } in &self.periods[..self.plan.loads.len()] {
            if *acknowledged_rate < MIN_ACKNOWLEDGED_RATE {
                let percent = acknowledged_rate * 100.0;
                failures.push(format!("{percent:.3}% of writes were acknowledged at {name}"));
            }
        }
        if self.is_backlog_growing {
            failures.push("the repair backlog is growing".into());
        }
        failures
    }
}

impl fmt::Display for MultiHostReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Plan { layout, workload, step_duration, seed, .. } = &self.plan;
        writeln!(
            output,
            "profile {:?}, {} peers on {} hosts with {} cores, {} stations, seed {seed}\n\
             steps of {step_duration:?}, {} kills, generator lag at most {:.0} ms",
            workload.profile,
            layout.count_peers(),
            layout.host_count,
            self.core_count,
            workload.station_count,
            self.kill_count,
            self.max_generator_lag_ms
        )?;
        // The storm may cover a whole step.
        for period in self.periods.iter().filter(|period| !period.busy_cores.is_nan()) {
            writeln!(
                output,
                "\n{}: {:.1} cores busy, {:.1} of them in generators, busiest host {:.0}%; \
                 largest peer {:.0} MB; at most {} missing fragments",
                period.name,
                period.busy_cores,
                period.generator_cores,
                period.max_host_utilization * 100.0,
                period.max_rss_bytes as f64 / 1e6,
                period.max_missing_fragment_count
            )?;
            let rows: Vec<_> = period.rows.iter().map(|(name, row)| (*name, row)).collect();
            write_percentile_table(output, &rows)?;
        }
        writeln!(
            output,
            "\nscans:      {:.0} records on average\n\
             audit:      {} readings scanned, with {} missing fragments at its start\n\
             safety:     {} violations",
            self.mean_scan_length,
            self.audited_count,
            self.final_missing_fragment_count,
            self.violations.count_messages()
        )?;
        write_message_sections(
            output,
            &[
                ("request errors", &self.request_errors),
                ("failures", &self.run_failures),
                ("violations", &self.violations),
            ],
        )
    }
}
