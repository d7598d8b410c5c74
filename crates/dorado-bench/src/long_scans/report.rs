//! The figures of `long-scans`, and the conditions under which they count.

use std::fmt;

use serde::Serialize;

use super::layout::{Extent, LayoutChanges};
use crate::{
    checker::Obligations,
    faults::injector::FaultReport,
    report::{Report, Verdict},
    statistics::{MessageGroups, Percentiles, write_message_sections, write_percentile_table},
};

const MIN_COMPLETE_RATE: f64 = 0.99;

/// The figures of one run.
#[derive(Clone, Debug, Serialize)]
pub struct LongScansReport {
    /// What each scan must cross.
    pub required_extent: Extent,
    /// The extent before the scans, at each survey during them, and after them.
    pub extents: Vec<Extent>,
    /// The time from the first scan to the end of the last.
    pub duration_s: f64,
    /// The times of the scans. An incomplete one is a failure, and is not retried.
    pub scans: Percentiles,
    /// The distinct peers through which scans entered.
    pub entry_peer_count: usize,
    /// The changes that were seen during the scans.
    pub changes: LayoutChanges,
    /// The kills and joins during the scans.
    pub churn: FaultReport,
    /// What the scans had to show.
    #[serde(flatten)]
    pub obligations: Obligations,
    /// The broken promises.
    pub violations: MessageGroups,
    /// Why scans were incomplete.
    pub scan_errors: MessageGroups,
    /// The puts and deletes that were not acknowledged.
    pub write_errors: MessageGroups,
    /// The indexes of the peers that did not answer at the end, though they were not killed.
    pub unresponsive_peers: Vec<usize>,
}

impl LongScansReport {
    fn find_minimum_extent(&self) -> Extent {
        let find_minimum =
            |get_count: fn(&Extent) -> usize| self.extents.iter().map(get_count).min().unwrap_or(0);
        Extent {
            range_count: find_minimum(|extent| extent.range_count),
            peer_count: find_minimum(|extent| extent.peer_count),
        }
    }
}

impl Report for LongScansReport {
    fn check_validity(&self, verdict: &mut Verdict) {
        let minimum = self.find_minimum_extent();
        let required = self.required_extent;
        verdict.require_empty(&self.violations, "violations");
        verdict.require(
            self.scans.success_rate >= MIN_COMPLETE_RATE,
            "fewer than 99% of scans are complete",
        );
        verdict
            .require(minimum.range_count >= required.range_count, "scans crossed too few ranges");
        verdict.require(minimum.peer_count >= required.peer_count, "scans crossed too few peers");
        verdict.require(self.changes.split_count > 0, "no range split");
        verdict.require(self.changes.merge_count > 0, "no ranges merged");
        verdict.require(self.changes.move_count > 0, "no slot moved");
        verdict.require(self.churn.join_count > 0, "no peer was killed and replaced");
        verdict.require_empty(&self.churn.errors, "steps of the churn script failed");
        verdict.require_responsive_peers(self.unresponsive_peers.len());
    }
}

impl fmt::Display for LongScansReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_percentile_table(output, &[("scan", &self.scans)])?;
        writeln!(
            output,
            "\nscans:      {:.0} s, through {} peers",
            self.duration_s, self.entry_peer_count
        )?;
        let minimum = self.find_minimum_extent();
        for (title, extent) in [
            ("before:", self.extents.first()),
            ("after:", self.extents.last()),
            ("minimum:", Some(&minimum)),
        ] {
            if let Some(Extent { range_count, peer_count }) = extent {
                writeln!(output, "{title:<12}{range_count} ranges on {peer_count} peers")?;
            }
        }
        let LayoutChanges { split_count, merge_count, move_count, replacement_count } =
            self.changes;
        let Obligations { required_key_count, forbidden_key_count } = self.obligations;
        writeln!(
            output,
            "changes:    {split_count} splits, {merge_count} merges, {move_count} slot moves, \
             {replacement_count} replacements of killed holders, in {} surveys\n\
             churn:      {}\n\
             safety:     {} violations; {required_key_count} keys had to be present, and \
             {forbidden_key_count} absent",
            self.extents.len(),
            self.churn,
            self.violations.count_messages()
        )?;
        write_message_sections(
            output,
            &[
                ("scan errors", &self.scan_errors),
                ("write errors", &self.write_errors),
                ("churn errors", &self.churn.errors),
                ("violations", &self.violations),
            ],
        )
    }
}
