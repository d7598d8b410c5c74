//! Every base without a value that a client could have read, so that no client has to read one.

use dorado_core::{
    Entry, Version,
    purge::PurgeCounters,
    register::{Condition, get_base},
};

/// The bases so far, oldest first.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct BaseHistory {
    bases: Vec<Version>,
    /// The bases after whose read the key is known to have had a value.
    outdated_count: usize,
}

impl BaseHistory {
    pub fn count_bases(&self) -> usize {
        self.bases.len()
    }

    /// Records what a read finds now.
    pub fn record_chosen(&mut self, chosen: Option<Entry>, counters: &PurgeCounters) {
        let base = get_base(chosen.as_ref(), counters);
        if chosen.is_some_and(|entry| !entry.is_tombstone) {
            self.record_value(self.bases.len());
        } else if !self.bases.contains(&base) {
            self.bases.push(base);
        }
    }

    /// Records that the key had a value after the first `base_count` bases were read.
    pub fn record_value(&mut self, base_count: usize) {
        self.outdated_count = self.outdated_count.max(base_count);
    }

    /// Returns true if a write with an outdated base would replace `highest`.
    pub fn accepts_outdated_base(&self, highest: Option<Entry>, counters: &PurgeCounters) -> bool {
        let is_met = |base: &Version| Condition::HasBase(*base).is_met(highest.as_ref(), counters);
        self.bases[..self.outdated_count].iter().any(is_met)
    }
}
