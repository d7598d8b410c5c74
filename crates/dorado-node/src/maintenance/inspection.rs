//! Compares the holders' entries of single keys, to tell which unreferenced fragments are garbage.

use std::sync::Arc;

use dorado_core::{
    Entry, Key, Version, WriteId,
    quorum::{COMMIT_QUORUM, SLOT_COUNT},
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

    /// Returns true if all 14 holders answered, and by the time of `later` a commit quorum has
    /// reached the highest of their entries. No reader can then choose a write that none of them had.
    pub fn is_settled_by(&self, later: &Inspection) -> bool {
        let highest = self.list_versions().max().flatten();
        let reached_count = later.list_versions().filter(|version| *version >= highest).count();
        self.is_complete() && reached_count >= COMMIT_QUORUM
    }

    /// Returns true if some holder has the entry of `write_id`.
    pub fn has_write(&self, write_id: WriteId) -> bool {
        self.list_versions().flatten().any(|version| version.write_id == write_id)
    }

    /// Commits every entry in `row`, and releases the versions below the highest that a commit
    /// quorum has reached.
    pub fn apply_to_row(&self, row: &mut RowState) {
        let mut entries: Vec<_> = self.0.iter().flatten().copied().collect();
        entries.sort_by_key(|entry| std::cmp::Reverse(entry.version));
        entries.iter().for_each(|entry| row.commit_entry(*entry));
        if let Some(entry) = entries.get(COMMIT_QUORUM - 1) {
            row.release_older_versions(*entry);
        }
    }

    fn list_versions(&self) -> impl Iterator<Item = Option<Version>> {
        self.0.iter().map(|entry| entry.map(|entry| entry.version))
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
