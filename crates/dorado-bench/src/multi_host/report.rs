//! The figures of a run on many hosts, and the conditions under which they count.

use std::fmt;

use serde::Serialize;

use crate::{
    faults::injector::FaultReport,
    load::{plan::Plan, stations::Failures},
    report::{Report, Verdict, load::LoadReport},
    statistics::{MessageGroups, write_message_sections},
};

/// The figures of one step, or of the storm.
#[derive(Serialize)]
pub struct PeriodReport {
    pub name: String,
    pub load: LoadReport,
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
    pub churn: FaultReport,
    /// The hosts without a record. Their requests are in no figure.
    pub lost_host_count: usize,
    /// One for each step without the storm, then one for the storm.
    pub periods: Vec<PeriodReport>,
    pub audited_count: u64,
    pub final_missing_fragment_count: u64,
    pub is_backlog_growing: bool,
    pub request_failures: Failures,
    pub run_failures: MessageGroups,
    pub violations: MessageGroups,
}

impl Report for MultiHostReport {
    fn check_validity(&self, verdict: &mut Verdict) {
        verdict.require_empty(&self.violations, "violations");
        verdict.require_zero(self.lost_host_count, "hosts have no record");
        self.request_failures.check_validity(verdict);
        verdict.require_empty(&self.churn.errors, "steps of the churn script failed");
        verdict.require_empty(&self.run_failures, "failures of the recovery or the audit");
        self.periods.iter().for_each(|period| period.load.check_acknowledgements(verdict));
        verdict.require(!self.is_backlog_growing, "the repair backlog is growing");
    }
}

impl fmt::Display for MultiHostReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Plan { layout, workload, step_duration, seed, .. } = &self.plan;
        writeln!(
            output,
            "profile {:?}, {} peers on {} hosts with {} cores, {} stations, seed {seed}\n\
             steps of {step_duration:?}, {}",
            workload.profile,
            layout.count_peers(),
            layout.host_count,
            self.core_count,
            workload.station_count,
            self.churn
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
            write!(output, "{}", period.load)?;
        }
        writeln!(
            output,
            "\naudit:      {} readings scanned, with {} missing fragments at its start\n\
             safety:     {} violations",
            self.audited_count,
            self.final_missing_fragment_count,
            self.violations.count_messages()
        )?;
        write!(output, "{}", self.request_failures)?;
        write_message_sections(
            output,
            &[
                ("churn errors", &self.churn.errors),
                ("failures", &self.run_failures),
                ("violations", &self.violations),
            ],
        )
    }
}
