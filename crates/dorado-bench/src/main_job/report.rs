//! The figures of one run of the main job, and the conditions under which they count.

use std::fmt;

use serde::Serialize;

use super::{audit::AuditReport, links::LinkReport, slowest::SlowestReport};
use crate::{
    cluster::{
        monitor::{Health, Paths, Settling},
        timeline::Timeline,
    },
    faults::injector::FaultReport,
    load::stations::Failures,
    report::{
        Report, Verdict,
        load::{LoadReport, Settings},
    },
    statistics::{MessageGroups, write_message_sections},
};

/// Periods into which the text report divides the backlog's samples.
const BACKLOG_PERIOD_COUNT: usize = 15;

/// The figures of one run, in the order of its phases.
#[derive(Clone, Debug, Serialize)]
pub struct MainJobReport {
    /// The parameters.
    pub settings: Settings,
    /// True if availability during the load does not decide whether the run is valid.
    pub expects_outages: bool,
    /// True if the cluster has readers.
    pub expects_cold_scans: bool,
    /// The time until every peer was ready.
    pub start_s: f64,
    /// The duration of the preload.
    pub preload_s: f64,
    /// The writes of the preload that failed and were repeated.
    pub preload_errors: MessageGroups,
    /// The wait between the preload and the load.
    pub settling_before: Settling,
    /// The latencies.
    pub load: LoadReport,
    /// The latencies by class of peer, and the slowest requests.
    pub slowest: SlowestReport,
    /// The use of the links.
    pub links: LinkReport,
    /// The failures of its attempts.
    pub request_failures: Failures,
    /// The restarts of readers that failed.
    pub reader_errors: MessageGroups,
    /// The kills, joins and restarts.
    pub churn: FaultReport,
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
    fn check_validity(&self, verdict: &mut Verdict) {
        verdict.require_empty(&self.violations, "violations");
        verdict.require_zero(self.audit.lost_count, "confirmed readings are lost");
        verdict.require_empty(&self.audit.write_failures, "stations refuse writes after the load");
        self.request_failures.check_validity(verdict);
        verdict.require_empty(&self.churn.errors, "steps of the churn script failed");
        verdict.require_empty(&self.reader_errors, "restarts of readers failed");
        verdict.require(
            !self.expects_cold_scans || self.load.cold_scans.count > 0,
            "no scan was cold: the readers knew every range, so use more peers or a smaller --range-size",
        );
        verdict.require_responsive_peers(self.unresponsive_peers.len());
        verdict
            .require_empty(&self.audit.scan_failures, "stations cannot be scanned after the load");
        verdict.require_empty(&self.audit.placement_failures, "values lack 14 placed fragments");
        verdict.require_zero(
            self.final_health.missing_fragment_count,
            "fragments are missing at the end",
        );
        if self.expects_outages {
            let acknowledged_rate = self.load.writes.outside_storm.success_rate;
            verdict.require(acknowledged_rate != 0.0, "no write of the load was acknowledged");
            verdict
                .require(self.settling_after.health.is_repaired(), "the cluster did not recover");
        } else {
            self.load.check_acknowledgements(verdict);
            verdict.require(!self.timeline.is_backlog_growing, "the repair backlog is growing");
        }
    }
}

impl fmt::Display for MainJobReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            output,
            "{}\n\
             churn:      {}\n\
             setup:      ready in {:.1} s, preloaded in {:.1} s, {}\n\n\
             {}",
            self.settings,
            self.churn,
            self.start_s,
            self.preload_s,
            self.settling_before,
            self.load
        )?;
        self.write_resources(output)?;
        let AuditReport {
            scanned_count,
            lost_count,
            appended_count,
            preloaded_count,
            located_preloaded_count,
            ..
        } = self.audit;
        writeln!(
            output,
            "recovery:   {}\n\
             audit:      {scanned_count} readings scanned; {appended_count} appended and \
             {located_preloaded_count} of {preloaded_count} preloaded readings located\n\
             safety:     {} violations, {lost_count} confirmed readings lost",
            self.settling_after,
            self.violations.count_messages(),
        )?;
        if !self.unresponsive_peers.is_empty() {
            writeln!(output, "unresponsive peers: {:?}", self.unresponsive_peers)?;
        }
        write!(output, "{}{}{}", self.links, self.slowest, self.request_failures)?;
        write_message_sections(
            output,
            &[
                ("preload errors", &self.preload_errors),
                ("reader errors", &self.reader_errors),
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
    fn write_resources(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Timeline { samples, is_backlog_growing, work, median_rss_bytes, max_rss_bytes, .. } =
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
