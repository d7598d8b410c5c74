//! The figures of `long-scans`, and the conditions under which they count.

use std::fmt;

use serde::Serialize;

use super::{
    checker::Verdict,
    layout::{Extent, LayoutChanges},
};
use crate::{
    Report,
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
    /// The peers that were killed during the scans.
    pub kill_count: usize,
    /// The peers that joined during the scans.
    pub join_count: usize,
    /// The checker's verdict.
    #[serde(flatten)]
    pub verdict: Verdict,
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
    fn list_failures(&self) -> Vec<String> {
        let (minimum, required) = (self.find_minimum_extent(), self.required_extent);
        let conditions = [
            (self.verdict.violations.count_messages() > 0, "there are violations"),
            (self.scans.success_rate < MIN_COMPLETE_RATE, "fewer than 99% of scans are complete"),
            (minimum.range_count < required.range_count, "scans crossed too few ranges"),
            (minimum.peer_count < required.peer_count, "scans crossed too few peers"),
            (self.changes.split_count == 0, "no range split"),
            (self.changes.merge_count == 0, "no ranges merged"),
            (self.changes.move_count == 0, "no slot moved"),
            (self.kill_count == 0 || self.join_count == 0, "no peer was killed and replaced"),
            (!self.unresponsive_peers.is_empty(), "peers that were not killed do not answer"),
        ];
        conditions.into_iter().filter(|(holds, _)| *holds).map(|(_, m)| m.to_owned()).collect()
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
        let Verdict { required_key_count, forbidden_key_count, violations } = &self.verdict;
        writeln!(
            output,
            "changes:    {split_count} splits, {merge_count} merges, {move_count} slot moves, \
             {replacement_count} replacements of killed holders, in {} surveys\n\
             churn:      {} kills, {} joins\n\
             safety:     {} violations; {required_key_count} keys had to be present, and \
             {forbidden_key_count} absent",
            self.extents.len(),
            self.kill_count,
            self.join_count,
            violations.count_messages()
        )?;
        write_message_sections(
            output,
            &[
                ("scan errors", &self.scan_errors),
                ("write errors", &self.write_errors),
                ("violations", violations),
            ],
        )
    }
}
