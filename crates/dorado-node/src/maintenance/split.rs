//! Decides when and where a range splits.

use std::ops::ControlFlow;

use dorado_core::{
    Direction, Key, RangeId,
    region::Role,
    row::RegionSummary,
    split::{SplitFinder, count_split_parts},
};

use super::{Maintenance, task::RangeTask};

impl Maintenance {
    /// Returns the fractions of the entry limit and of the size limit that a range would use.
    fn compute_fractions(&self, entry_count: u64, value_bytes: u64) -> [f64; 2] {
        [
            entry_count as f64 / self.config.range_entry_limit as f64,
            value_bytes as f64 / self.config.range_size_bytes as f64,
        ]
    }

    /// Returns the size of a range, where 1 is the size at which it splits.
    pub(super) fn compute_fullness(&self, summary: &RegionSummary) -> f64 {
        let [by_entries, by_bytes] =
            self.compute_fractions(summary.entry_count, summary.value_bytes);
        by_entries.max(by_bytes)
    }

    /// Returns the number of ranges that a range with `summary` should become.
    fn count_split_parts(&self, summary: &RegionSummary) -> usize {
        let fullness = self.compute_fullness(summary);
        if fullness < 1.0 || summary.entry_count < 2 {
            return 1;
        }
        count_split_parts(fullness)
    }

    /// Wakes the task of `range` if the range should split.
    pub fn check_range_size(&self, range: &RangeId) {
        let part_count = self
            .regions
            .read_region(range, Role::Synced, |held| self.count_split_parts(&held.summary));
        if part_count.is_ok_and(|reply| reply.value > 1)
            && let Ok(task) = self.get_task(range)
        {
            task.wakeup.notify_one();
        }
    }

    /// Returns the keys at which the range splits, given the largest summary among its holders.
    pub(super) fn find_split_keys(&self, task: &RangeTask, largest: &RegionSummary) -> Vec<Key> {
        if let Some(key) = task.state.lock().requested_split_key.clone() {
            return vec![key];
        }
        let sibling_bounds = task.state.lock().sibling_bounds.clone();
        if !sibling_bounds.is_empty() {
            return sibling_bounds;
        }
        let part_count = self.count_split_parts(largest);
        let own = self.regions.read_region(&task.range, Role::StandIn, |held| held.summary);
        let Some(own) = own.ok().filter(|_| part_count > 1) else { return Vec::new() };
        let weigh = |entry_count, value_bytes| {
            self.compute_fractions(entry_count, value_bytes).iter().sum()
        };
        let mut finder =
            SplitFinder::new(weigh(own.value.entry_count, own.value.value_bytes), part_count);
        let recent_keys = self.regions.list_recent_keys(&task.range.rectangle.interval);
        finder.set_recent_keys(recent_keys.into_iter(), self.compute_fullness(&own.value));
        let visited = self.regions.scan_rows(&task.range.rectangle, Direction::Forward, |row| {
            if let Some(entry) = row.entry {
                finder.push_row(row.key, weigh(1, entry.value_length.into()));
            }
            ControlFlow::Continue(())
        });
        visited.map(|_| finder.finish()).unwrap_or_default()
    }
}
