//! The figures of the hotspot benchmarks.

use std::fmt;

use serde::Serialize;

use crate::{
    cluster::monitor::Settling,
    load::stations::Failures,
    report::{
        Report, Verdict,
        load::{LoadReport, Settings},
    },
    statistics::{MessageGroups, Percentiles, write_message_sections, write_percentile_table},
};

/// The writes of one interval.
#[derive(Serialize)]
pub struct WriteRate {
    /// The end of the interval, from the start of its phase.
    pub end_s: f64,
    pub writes_per_second: f64,
    pub refused_count: u64,
    /// The fragments that the busiest peer stored, over the mean of all peers.
    pub max_to_mean_load: f64,
    /// The share of the peers' traffic that served clients.
    pub foreground_share: f64,
    pub epoch_count: u64,
}

impl fmt::Display for WriteRate {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            output,
            "until {:3.0} s: {:7.1} writes/s, max/mean load {:5.2}, {} refused, {} epochs, {:.0}% foreground",
            self.end_s,
            self.writes_per_second,
            self.max_to_mean_load,
            self.refused_count,
            self.epoch_count,
            self.foreground_share * 100.0
        )
    }
}

/// The writes of one key pattern.
#[derive(Serialize)]
pub struct PhaseReport {
    pub name: String,
    pub measured: WriteRate,
    /// The partitions at the newest key when the phase ended.
    pub partition_count: Option<u64>,
    /// The scans of the newest records while the links were saturated.
    pub scans: Percentiles,
    pub timeline: Vec<WriteRate>,
}

/// Scans of the newest records on an idle cluster.
#[derive(Serialize)]
pub struct ScanCost {
    pub latencies: Percentiles,
    pub bytes_per_scan: u64,
    /// The partitions of the scanned keys when the last scan ended.
    pub partition_count: Option<u64>,
}

/// The figures of `hotspots append`.
#[derive(Serialize)]
pub struct AppendReport {
    pub peer_count: usize,
    pub value_bytes: usize,
    /// The first has random keys.
    pub phases: Vec<PhaseReport>,
    pub partitioned_scans: ScanCost,
    pub plain_scans: ScanCost,
    /// The wait until no appended key was in a partition, if it ended.
    pub merge_s: Option<f64>,
    pub audited_record_count: usize,
    pub incomplete_audit_count: usize,
    pub errors: MessageGroups,
    pub violations: MessageGroups,
}

fn format_count(count: Option<u64>) -> String {
    count.map_or("unknown".into(), |count| count.to_string())
}

impl fmt::Display for AppendReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(output, "{} peers, values of {} B\n", self.peer_count, self.value_bytes)?;
        for PhaseReport { name, measured, partition_count, .. } in &self.phases {
            let share = measured.writes_per_second / self.phases[0].measured.writes_per_second;
            let count = format_count(*partition_count);
            writeln!(
                output,
                "{name:<14}{measured}; {:.0}% of random, partitions: {count}",
                share * 100.0
            )?;
        }
        let idle = [
            ("idle, appended keys", &self.partitioned_scans),
            ("idle, random keys", &self.plain_scans),
        ];
        writeln!(output, "\nScans of the newest 20 records")?;
        let loaded = self.phases.iter().map(|phase| (&*phase.name, &phase.scans));
        let rows: Vec<_> = loaded.chain(idle.map(|(name, cost)| (name, &cost.latencies))).collect();
        write_percentile_table(output, &rows)?;
        for (name, cost) in idle {
            let count = format_count(cost.partition_count);
            writeln!(
                output,
                "{name}: {} B between peers per scan, partitions: {count}",
                cost.bytes_per_scan
            )?;
        }
        if let Some(merge_s) = self.merge_s {
            writeln!(output, "The partitions had merged after a further {merge_s:.0} s")?;
        }
        writeln!(output, "The audit read {} appended records", self.audited_record_count)?;
        write_message_sections(
            output,
            &[("Errors", &self.errors), ("Violations", &self.violations)],
        )
    }
}

impl Report for AppendReport {
    fn check_validity(&self, verdict: &mut Verdict) {
        verdict.require_empty(&self.violations, "violations");
        verdict.require_zero(self.incomplete_audit_count, "scans of the audit were incomplete");
    }
}

/// The figures of `hotspots popular`.
#[derive(Serialize)]
pub struct PopularReport {
    pub settings: Settings,
    pub settling: Settling,
    /// The requests after the warm-up.
    pub load: LoadReport,
    pub foreground_sent_bytes: u64,
    pub request_failures: Failures,
    pub violations: MessageGroups,
}

impl fmt::Display for PopularReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let PopularReport { settings, settling, load, .. } = self;
        writeln!(output, "{settings}\nsetup:      {settling}\n\n{load}")?;
        let ratio = load.most_popular_scans.p99_ms / load.median_station_scans.p99_ms;
        writeln!(output, "Ratio of the p99s: {ratio:.2}")?;
        writeln!(output, "Foreground traffic: {} MB", self.foreground_sent_bytes / 1_000_000)?;
        write!(output, "{}", self.request_failures)?;
        write_message_sections(output, &[("violations", &self.violations)])
    }
}

impl Report for PopularReport {
    fn check_validity(&self, verdict: &mut Verdict) {
        verdict.require_empty(&self.violations, "violations");
        self.request_failures.check_validity(verdict);
    }
}
