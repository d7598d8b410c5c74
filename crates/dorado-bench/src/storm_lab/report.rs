//! The figures of one storm, and the conditions under which they count.
//!
//! A loss is a result, not a failure. A run is invalid if it breaks a promise or its schedule.

use std::{fmt, ops::Range};

use serde::Serialize;

use super::{
    audit::{Audit, Return},
    range_map::Placement,
};
use crate::{
    cluster::{
        monitor::Settling,
        timeline::{Sample, Timeline},
    },
    faults::injector::{FaultReport, KillRecord},
    load::stations::Failures,
    report::{
        Report, Verdict,
        load::{LoadReport, Settings},
    },
    statistics::{MessageGroups, write_message_sections},
};

/// The text report lists this many samples, and the JSON report all of them.
const MAX_LISTED_SAMPLE_COUNT: usize = 25;

/// The figures that compare two runs. Requests count with their one retry.
#[derive(Default, Serialize)]
pub struct Summary {
    unreadable_range_count: usize,
    frozen_range_count: usize,
    unreadable_range_share: f64,
    calm_scan_p99_ms: f64,
    storm_scan_p99_ms: f64,
    scan_p99_ratio: f64,
    storm_acknowledged_write_rate: f64,
    /// From the storm's end until the backlog is at most its peak before the storm.
    time_to_calm_backlog_s: Option<f64>,
    /// From the storm's end until no fragment is missing, after the steady churn has ended too.
    time_to_empty_backlog_s: Option<f64>,
    repair_bytes_per_lost_byte: f64,
    rebalance_bytes_per_lost_byte: f64,
}

/// The figures of one run, in the order of its phases.
#[derive(Serialize)]
pub struct StormReport {
    /// The parameters of the load.
    pub settings: Settings,
    /// The flags of every peer.
    pub node_flags: Vec<String>,
    /// The storm, timed from the start of the load.
    pub storm_period_s: Range<f64>,
    /// The time to copy the prepared cluster.
    pub copy_s: f64,
    /// The time from then until every peer was ready.
    pub start_s: f64,
    /// The error of `cluster up`, if its peers became ready nevertheless.
    pub start_error: Option<String>,
    /// The wait between the start and the load.
    pub settling: Settling,
    /// The placement before the load.
    pub placement: Placement,
    /// The requests that were scheduled while the caches filled.
    pub warmup_load: LoadReport,
    /// Those from then until the storm.
    pub calm_load: LoadReport,
    /// Those during it.
    pub storm_load: LoadReport,
    /// Those after it.
    pub recovery_load: LoadReport,
    /// The failures of all of them.
    pub request_failures: Failures,
    /// The numbers of kills and joins.
    pub churn: FaultReport,
    /// Every kill.
    pub kills: Vec<KillRecord>,
    /// The backlog and the traffic.
    pub timeline: Timeline,
    /// The losses.
    pub audit: Audit,
    /// The indexes of the peers that did not answer after the audit, though they were not killed.
    pub unresponsive_peers: Vec<usize>,
    /// The outcome of `--return-after`.
    pub peer_return: Option<Return>,
    /// The broken promises of all phases.
    pub violations: MessageGroups,
    /// The duration of the run.
    pub total_s: f64,
    /// Derived from the other fields by [`StormReport::with_summary`].
    pub summary: Summary,
}

impl StormReport {
    /// Returns the report with its summary computed.
    pub fn with_summary(self) -> StormReport {
        let (ranges, timeline) = (&self.audit.unreadable_ranges, &self.timeline);
        let (storm, get_backlog) =
            (&self.storm_period_s, |s: &Sample| s.health.missing_fragment_count);
        let calm_samples = timeline.samples.iter().take_while(|sample| sample.time_s < storm.start);
        let calm_backlog = calm_samples.map(get_backlog).max().unwrap_or(0);
        let find_time_s = |backlog: u64| {
            let mut samples = timeline.samples.iter().filter(|sample| sample.time_s >= storm.end);
            samples.find(|sample| get_backlog(sample) <= backlog).map(|s| s.time_s - storm.end)
        };
        let calm_scan_p99_ms = self.calm_load.scans.with_retry.p99_ms;
        let storm_scan_p99_ms = self.storm_load.scans.with_retry.p99_ms;
        let lost_bytes = timeline.lost_fragment_bytes as f64;
        let summary = Summary {
            unreadable_range_count: ranges.len(),
            frozen_range_count: ranges.iter().filter(|range| range.is_frozen).count(),
            unreadable_range_share: ranges.len() as f64 / self.audit.range_count as f64,
            calm_scan_p99_ms,
            storm_scan_p99_ms,
            scan_p99_ratio: storm_scan_p99_ms / calm_scan_p99_ms,
            storm_acknowledged_write_rate: self.storm_load.writes.with_retry.success_rate,
            time_to_calm_backlog_s: find_time_s(calm_backlog),
            time_to_empty_backlog_s: find_time_s(0),
            repair_bytes_per_lost_byte: timeline.work.repair_sent_bytes as f64 / lost_bytes,
            rebalance_bytes_per_lost_byte: timeline.work.rebalance_sent_bytes as f64 / lost_bytes,
        };
        StormReport { summary, ..self }
    }

    fn list_loads(&self) -> [(&str, &LoadReport); 4] {
        [
            ("warm-up", &self.warmup_load),
            ("calm", &self.calm_load),
            ("storm", &self.storm_load),
            ("recovery", &self.recovery_load),
        ]
    }

    fn write_details(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(message) = &self.start_error {
            writeln!(output, "warning: {message}\n")?;
        }
        for (period, load) in self.list_loads() {
            write!(output, "\n{period}:\n{load}")?;
        }
        writeln!(
            output,
            "\n time (s)  peers  degraded slots  missing fragments  repair MB  rebalance MB"
        )?;
        let samples = &self.timeline.samples;
        for sample in samples.iter().step_by(samples.len().div_ceil(MAX_LISTED_SAMPLE_COUNT)) {
            writeln!(
                output,
                "{:>9.0}{:>7}{:>16}{:>19}{:>11}{:>14}",
                sample.time_s,
                sample.health.peer_count,
                sample.health.degraded_slot_count,
                sample.health.missing_fragment_count,
                sample.repair_sent_bytes / 1_000_000,
                sample.rebalance_sent_bytes / 1_000_000
            )?;
        }
        write!(output, "{}", self.request_failures)?;
        write_message_sections(
            output,
            &[
                ("churn errors", &self.churn.errors),
                ("errors of the audit's gets", &self.audit.read_errors),
                ("wrong replies", &self.audit.wrong_replies),
                ("violations", &self.violations),
            ],
        )
    }

    fn write_summary(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let StormReport { summary, audit, timeline, .. } = self;
        let format_time =
            |time_s: Option<f64>| time_s.map_or("never".into(), |s| format!("{s:.0} s"));
        let last_sample = timeline.samples.last().expect("a timeline has a sample");
        let [calm_scans, storm_scans] =
            [&self.calm_load, &self.storm_load].map(|load| &load.scans.with_retry);
        write!(
            output,
            "\nrun:        {} peers, seed {}, {} kills, {} joins, {}\n\
             time:       {:.0} s: copy {:.0}, start {:.0}, settle {:.0}, audit {:.0}; \
             peers used {:.1} cores\n\
             placement:  {}\n",
            self.settings.peer_count,
            self.settings.seed,
            self.churn.kill_count,
            self.churn.join_count,
            self.node_flags.join(" "),
            self.total_s,
            self.copy_s,
            self.start_s,
            self.settling.duration_s,
            audit.duration_s,
            timeline.work.cpu_ms as f64 / 1e3 / last_sample.time_s,
            self.placement,
        )?;
        write!(
            output,
            "unreadable: {} of {} ranges ({:.3}%), {} frozen; at most {} of {} readings\n\
             safety:     {} violations, {} wrong replies, {} losses with at most 2 holders killed\n",
            summary.unreadable_range_count,
            audit.range_count,
            summary.unreadable_range_share * 100.0,
            summary.frozen_range_count,
            audit.list_unreadable_readings().len(),
            audit.reading_count,
            self.violations.count_messages(),
            audit.wrong_replies.count_messages(),
            audit.count_covered_losses(),
        )?;
        write!(
            output,
            "scans:      p99 {:.0} ms calm, {:.0} ms storm, ratio {:.2}; p50 {:.0} and {:.0} ms; \
             {:.2}% and {:.2}% complete\n\
             writes:     {:.3}% acknowledged calm, {:.3}% storm ({:.3}% at the first attempt)\n",
            summary.calm_scan_p99_ms,
            summary.storm_scan_p99_ms,
            summary.scan_p99_ratio,
            calm_scans.p50_ms,
            storm_scans.p50_ms,
            calm_scans.success_rate * 100.0,
            storm_scans.success_rate * 100.0,
            self.calm_load.writes.with_retry.success_rate * 100.0,
            summary.storm_acknowledged_write_rate * 100.0,
            self.storm_load.writes.first_attempt.success_rate * 100.0,
        )?;
        write!(
            output,
            "backlog:    after the storm, calm level {}, empty {}; {} fragments missing after {:.0} s\n\
             traffic:    {:.2} repair and {:.2} rebalance bytes per lost byte; {:.0} MB lost",
            format_time(summary.time_to_calm_backlog_s),
            format_time(summary.time_to_empty_backlog_s),
            last_sample.health.missing_fragment_count,
            last_sample.time_s - self.storm_period_s.end,
            summary.repair_bytes_per_lost_byte,
            summary.rebalance_bytes_per_lost_byte,
            timeline.lost_fragment_bytes as f64 / 1e6,
        )?;
        let work = &timeline.work;
        let [foreground, repair, rebalance, total] = [
            work.foreground_sent_bytes,
            work.repair_sent_bytes,
            work.rebalance_sent_bytes,
            work.peer_sent_bytes,
        ]
        .map(|bytes| bytes as f64 * 8e-6 / last_sample.time_s / self.settings.peer_count as f64);
        write!(
            output,
            "\nuplink:     {total:.2} Mbit/s per peer: {foreground:.2} foreground, {repair:.2} \
             repair, {rebalance:.2} rebalance, {:.2} control",
            total - foreground - repair - rebalance
        )?;
        let Some(Return { peer_count, duration_s, unreadable_count, .. }) = self.peer_return else {
            return Ok(());
        };
        write!(
            output,
            "\nreturn:     {unreadable_count} readings unreadable {duration_s:.0} s after \
             {peer_count} peers returned"
        )
    }
}

impl Report for StormReport {
    fn check_validity(&self, verdict: &mut Verdict) {
        verdict.require_empty(&self.violations, "violations");
        verdict.require_empty(&self.audit.wrong_replies, "gets hid a loss or had a wrong value");
        verdict.require_zero(
            self.audit.count_covered_losses(),
            "lost ranges had at most 2 holders killed",
        );
        self.request_failures.check_validity(verdict);
        let calm_writes = &self.calm_load.writes.with_retry;
        verdict
            .require(calm_writes.success_rate != 0.0, "no write was acknowledged before the storm");
        verdict.require_empty(&self.churn.errors, "steps of the churn script failed");
        verdict.require_responsive_peers(self.unresponsive_peers.len());
        if let Some(Return { wrong_replies, unreadable_count, .. }) = &self.peer_return {
            verdict.require_empty(wrong_replies, "gets were wrong after the peers returned");
            verdict.require_zero(
                *unreadable_count,
                "readings are unreadable after the peers returned",
            );
        }
    }
}

impl fmt::Display for StormReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_details(output)?;
        self.write_summary(output)
    }
}
