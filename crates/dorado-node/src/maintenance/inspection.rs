//! Compares the holders' entries of single keys, to tell which unreferenced fragments are garbage.

use std::sync::Arc;

use dorado_core::{
    Entry, Key, WriteId,
    quorum::{COMMIT_QUORUM, SLOT_COUNT},
    register::{find_chosen_entry, find_highest_entry},
    row::RowState,
};
use dorado_net::TrafficClass;

use super::{Maintenance, task::RangeTask};
use crate::rpc::messages::InspectEntries;

/// The entries of one key on the synced holders that answered at one epoch.
#[derive(Clone, Default)]
pub struct Inspection(Vec<Option<Entry>>);

impl Inspection {
    /// Returns true if all 14 holders answered.
    pub fn is_complete(&self) -> bool {
        self.0.len() == SLOT_COUNT
    }

    /// Returns true if all 14 holders answered, and `later` shows a chosen entry that is not below any of
    /// theirs. Any other write can then be chosen only if its writer stores it again.
    pub fn is_settled_by(&self, later: &Inspection) -> bool {
        let get_rank = |entry: Option<Entry>| entry.as_ref().map(Entry::get_rank);
        let highest_rank = get_rank(find_highest_entry(self.0.iter().copied()));
        self.is_complete()
            && later.find_chosen_entry().is_some_and(|chosen| get_rank(chosen) >= highest_rank)
    }

    /// Returns true if some holder has the entry of `write_id`.
    pub fn has_write(&self, write_id: WriteId) -> bool {
        self.0.iter().flatten().any(|entry| entry.version.write_id == write_id)
    }

    /// Gives `row` the chosen entry, if the answers show one, and releases the versions below it.
    pub fn apply_to_row(&self, row: &mut RowState) {
        if let Some(entry) = self.find_chosen_entry().flatten() {
            row.release_older_versions(entry);
        }
    }

    fn find_chosen_entry(&self) -> Option<Option<Entry>> {
        find_chosen_entry(self.0.iter().copied(), COMMIT_QUORUM)
    }
}

impl Maintenance {
    /// Returns an inspection for the key of each of `rows`.
    pub(super) async fn inspect_keys<T>(
        self: &Arc<Self>,
        task: &RangeTask,
        rows: &[(Key, T)],
        class: TrafficClass,
    ) -> Vec<Inspection> {
        let request = InspectEntries(rows.iter().map(|(key, _)| (key.clone(), ())).collect());
        let mut inspections = vec![Inspection::default(); rows.len()];
        for entries in self.call_live_slots(task, request, class).await {
            for (inspection, entry) in inspections.iter_mut().zip(entries) {
                inspection.0.push(entry);
            }
        }
        inspections
    }
}
