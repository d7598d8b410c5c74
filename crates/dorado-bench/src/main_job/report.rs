//! The figures of one run of the main job, and the conditions under which they count.

use std::fmt;

use serde::Serialize;

use super::{audit::AuditReport, load::LoadReport, timeline::Timeline};
use crate::{
    Report,
    cluster::{
        churn::ChurnReport,
        monitor::{Health, Paths, Settling},
    },
    statistics::{MessageGroups, write_message_sections, write_percentile_table},
    workload::Profile,
};

/// The share of writes that must be acknowledged outside a storm.
pub const MIN_ACKNOWLEDGED_RATE: f64 = 0.999;
/// Periods into which the text report divides the backlog's samples.
const BACKLOG_PERIOD_COUNT: usize = 15;

/// The parameters of the load.
#[derive(Clone, Debug, Serialize)]
pub struct Settings {
    /// The size of a reading and the form of a scan.
    pub profile: Profile,
    /// The peers at the start.
    pub peer_count: usize,
    /// The stations.
    pub station_count: u32,
    /// The multiple of the design load.
    pub load: f64,
    /// Writes per second.
    pub write_rate: f64,
    /// Scans per second.
    pub scan_rate: f64,
    /// The duration of the load.
    pub duration_s: f64,
    /// The seed of the schedule.
    pub seed: u64,
    /// True if availability during the load does not decide whether the run is valid.
    pub expects_outages: bool,
}

/// The figures of one run, in the order of its phases.
#[derive(Clone, Debug, Serialize)]
pub struct MainJobReport {
    /// The parameters.
    pub settings: Settings,
    /// The time until every peer was ready.
    pub start_s: f64,
    /// The duration of the preload.
    pub preload_s: f64,
    /// The writes of the preload that failed and were repeated.
    pub preload_errors: MessageGroups,
    /// The wait between the preload and the load.
    pub settling_before: Settling,
    /// The latencies and failures.
    pub load: LoadReport,
    /// The kills, joins and restarts.
    pub churn: ChurnReport,
    /// The repair backlog and the peers' resource use.
    pub timeline: Timeline,
    /// The wait for repair after the load.
    pub settling_after: Settling,
    /// The checks after that wait.
    pub audit: AuditReport,
    /// The state after those checks.
    pub final_health: Health,
    /// The connections at that time.
    pub paths: Paths,
    /// The indexes of the peers that did not answer then, though they were not killed.
    pub unresponsive_peers: Vec<usize>,
    /// The disk use of the live peers over the bytes of this run's values.
    pub disk_bytes_per_value_byte: f64,
    /// The broken promises of all phases.
    pub violations: MessageGroups,
}

impl Report for MainJobReport {
    fn list_failures(&self) -> Vec<String> {
        let counts = [
            (self.violations.count_messages(), "violations"),
            (self.audit.lost_count as u64, "confirmed readings are lost"),
            (self.audit.write_failures.count_messages(), "stations refuse writes after the load"),
            (
                self.load.short_scan_count,
                "complete scans had fewer records than the profile's count",
            ),
            (self.churn.errors.count_messages(), "steps of the churn script failed"),
            (self.unresponsive_peers.len() as u64, "peers that were not killed do not answer"),
            (
                self.audit.scan_failures.count_messages(),
                "stations cannot be scanned after the load",
            ),
            (self.audit.placement_failures.count_messages(), "values lack 14 placed fragments"),
            (self.final_health.missing_fragment_count, "fragments are missing at the end"),
        ];
        let nonzero_counts = counts.iter().filter(|(count, _)| *count > 0);
        let mut failures: Vec<String> =
            nonzero_counts.map(|(count, subject)| format!("{count} {subject}")).collect();
        let acknowledged_rate = self.load.writes.outside_storm.success_rate;
        if self.settings.expects_outages {
            if acknowledged_rate == 0.0 {
                failures.push("no write of the load was acknowledged".into());
            }
            if !self.settling_after.health.is_repaired() {
                failures.push("the cluster did not recover".into());
            }
            return failures;
        }
        if acknowledged_rate < MIN_ACKNOWLEDGED_RATE {
            let percent = acknowledged_rate * 100.0;
            failures.push(format!("{percent:.3}% of writes were acknowledged, 99.9% required"));
        }
        if self.timeline.is_backlog_growing {
            failures.push("the repair backlog is growing".into());
        }
        failures
    }
}

impl fmt::Display for MainJobReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Settings {
            profile,
            peer_count,
            station_count,
            load,
            write_rate,
            scan_rate,
            duration_s,
            seed,
            ..
        } = self.settings;
        let ChurnReport { kill_count, join_count, restart_count, .. } = self.churn;
        writeln!(
            output,
            "profile {profile:?}, {peer_count} peers, {station_count} stations, seed {seed}\n\
             load:       {load}x for {duration_s} s: {write_rate:.1} writes/s, {scan_rate:.1} scans/s\n\
             churn:      {kill_count} kills, {join_count} joins, {restart_count} restarts\n\
             setup:      ready in {:.1} s, preloaded in {:.1} s, {}\n",
            self.start_s, self.preload_s, self.settling_before
        )?;
        self.write_latencies(output)?;
        self.write_resources(output)?;
        let AuditReport {
            scanned_count,
            lost_count,
            appended_count,
            preloaded_count,
            located_preloaded_count,
            ..
        } = self.audit;
        write!(
            output,
            "recovery:   {}\n\
             audit:      {scanned_count} readings scanned; {appended_count} appended and \
             {located_preloaded_count} of {preloaded_count} preloaded readings located\n\
             safety:     {} violations, {lost_count} confirmed readings lost\n\
             {}",
            self.settling_after,
            self.violations.count_messages(),
            self.load.availability
        )?;
        if !self.unresponsive_peers.is_empty() {
            writeln!(output, "unresponsive peers: {:?}", self.unresponsive_peers)?;
        }
        write_message_sections(
            output,
            &[
                ("preload errors", &self.preload_errors),
                ("write errors", &self.load.writes.errors),
                ("scan errors", &self.load.scans.errors),
                ("churn errors", &self.churn.errors),
                ("audit write failures", &self.audit.write_failures),
                ("audit scan failures", &self.audit.scan_failures),
                ("placement failures", &self.audit.placement_failures),
                ("violations", &self.violations),
            ],
        )
    }
}

impl MainJobReport {
    fn write_latencies(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let LoadReport { writes, scans, warm_scans, cold_scans, generator_lag, .. } = &self.load;
        let mut rows = vec![
            ("scan, first attempt", &scans.first_attempt),
            ("  warm route", warm_scans),
            ("  cold route", cold_scans),
            ("scan, with retry", &scans.with_retry),
            ("write, first attempt", &writes.first_attempt),
            ("write, with retry", &writes.with_retry),
        ];
        if writes.outside_storm.count != writes.with_retry.count {
            rows.push(("scan, outside the storm", &scans.outside_storm));
            rows.push(("write, outside the storm", &writes.outside_storm));
        }
        rows.push(("generator lag", generator_lag));
        write_percentile_table(output, &rows)?;
        let hit_percent = 100.0 * warm_scans.count as f64 / scans.first_attempt.count as f64;
        writeln!(output, "\nroutes:     {hit_percent:.1}% of scans found their descriptor cached")
    }

    fn write_resources(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Timeline { samples, is_backlog_growing, work, median_rss_bytes, max_rss_bytes } =
            &self.timeline;
        let backlog_peaks: Vec<u64> = samples
            .chunks(samples.len().div_ceil(BACKLOG_PERIOD_COUNT).max(1))
            .filter_map(|period| period.iter().map(|s| s.health.missing_fragment_count).max())
            .collect();
        let trend = if *is_backlog_growing { "GROWING" } else { "not growing" };
        writeln!(output, "backlog:    {trend}; peaks of missing fragments {backlog_peaks:?}")?;
        let to_megabytes = |bytes: u64| bytes as f64 / 1e6;
        let class_bytes =
            work.foreground_sent_bytes + work.repair_sent_bytes + work.rebalance_sent_bytes;
        writeln!(
            output,
            "traffic:    {:.1} MB foreground, {:.1} MB repair, {:.1} MB rebalance, {:.1} MB other\n\
             work:       {} reconfigurations, {} lookups, {} disk syncs\n\
             disk:       {:.2} bytes per value byte",
            to_megabytes(work.foreground_sent_bytes),
            to_megabytes(work.repair_sent_bytes),
            to_megabytes(work.rebalance_sent_bytes),
            to_megabytes(work.peer_sent_bytes.saturating_sub(class_bytes)),
            work.reconfiguration_count,
            work.lookup_count,
            work.disk_sync_count,
            self.disk_bytes_per_value_byte
        )?;
        writeln!(output, "paths:      {}", self.paths)?;
        if *max_rss_bytes > 0 {
            writeln!(
                output,
                "peers:      {:.2} cores in all; RSS {:.1} MB median, {:.1} MB maximum",
                work.cpu_ms as f64 / 1e3 / self.settings.duration_s,
                to_megabytes(*median_rss_bytes),
                to_megabytes(*max_rss_bytes)
            )?;
        }
        Ok(())
    }
}
