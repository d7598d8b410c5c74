//! The rules by which a holder's row for one key changes.
//!
//! A row keeps only its highest entry, because no answer needs a lower one. Fragments of lower
//! versions stay until a later version is known to be on a commit quorum, since a reader that
//! does not hear from this holder may still choose them.

use serde::{Deserialize, Serialize};

use crate::{Entry, Epoch, FragmentInfo, Version, WriteId, purge::PurgeCounters};

/// What a holder records for one key, without the fragments' data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowState {
    /// The highest committed entry.
    pub entry: Option<Entry>,
    /// The stored fragments.
    pub fragments: Vec<FragmentInfo>,
}

impl RowState {
    /// Returns the highest committed version.
    pub fn get_version(&self) -> Option<Version> {
        self.entry.map(|entry| entry.version)
    }

    /// Returns the position of a fragment in `fragments`.
    pub fn find_fragment(&self, write_id: WriteId, index: u8) -> Option<usize> {
        find_fragment(&self.fragments, write_id, index)
    }

    /// Records a fragment. `stored_epoch` is the writer's epoch, or 0 for repair and handoff.
    pub fn add_fragment(&mut self, write_id: WriteId, index: u8, length: u32, stored_epoch: Epoch) {
        let position = self.find_fragment(write_id, index).unwrap_or_else(|| {
            self.fragments.push(FragmentInfo { write_id, index, counter: 0, stored_epoch, length });
            self.fragments.len() - 1
        });
        let fragment = &mut self.fragments[position];
        fragment.length = length;
        if fragment.counter == 0 {
            fragment.stored_epoch = fragment.stored_epoch.max(stored_epoch);
        }
        if let Some(entry) = self.entry {
            self.commit_entry(entry);
        }
    }

    /// Records a committed entry, with or without its fragment.
    pub fn commit_entry(&mut self, entry: Entry) {
        for fragment in &mut self.fragments {
            if fragment.write_id == entry.version.write_id {
                fragment.counter = entry.version.counter;
                fragment.stored_epoch = 0;
            }
        }
        if self.entry.is_none_or(|own| own.get_rank() < entry.get_rank()) {
            self.entry = Some(entry);
        }
    }

    /// Makes the fragments of versions above the entry pending again. A higher ballot has replaced their
    /// entries, and their writers may have stored them at `epoch` to propose them once more. A row
    /// without an entry has such fragments if they have returned from a quarantine after a purge.
    pub fn revert_preempted_fragments(&mut self, epoch: Epoch) {
        let version = self.get_version();
        for fragment in &mut self.fragments {
            if fragment.get_version() > version {
                (fragment.counter, fragment.stored_epoch) = (0, epoch);
            }
        }
    }

    /// Records a chosen entry, and drops the fragments of lower versions.
    pub fn release_older_versions(&mut self, entry: Entry) {
        self.commit_entry(entry);
        let is_older = |version| version < entry.version;
        self.fragments.retain(|fragment| !fragment.get_version().is_some_and(is_older));
    }

    /// Drops a fragment.
    pub fn remove_fragment(&mut self, write_id: WriteId, index: u8) {
        self.fragments.retain(|fragment| (fragment.write_id, fragment.index) != (write_id, index));
    }

    /// Drops the selected fragments that are still pending and that no writer has stored at `epoch`.
    pub fn remove_pending_fragments(
        &mut self,
        is_selected: impl Fn(WriteId) -> bool,
        epoch: Epoch,
    ) {
        self.fragments.retain(|fragment| {
            !is_selected(fragment.write_id)
                || fragment.counter > 0
                || fragment.stored_epoch >= epoch
        });
    }

    /// Forgets a purged tombstone, and the fragments that it superseded.
    pub fn purge_tombstone(&mut self, counters: &PurgeCounters) {
        if let Some(entry) = self.entry.filter(|entry| counters.is_purged(entry)) {
            self.release_older_versions(entry);
            self.entry = None;
        }
    }

    /// Sets the entry to `newest`, which Sync has read from its sources, even if that is lower.
    pub fn replace_entry(&mut self, newest: Option<Entry>) {
        if self.entry.as_ref().map(Entry::get_rank) > newest.as_ref().map(Entry::get_rank) {
            self.discard_entries();
        }
        newest.into_iter().for_each(|entry| self.commit_entry(entry));
    }

    /// Gives a spare's row the `entry` of its holder, whether that is newer or older. Only with
    /// `has_only_copies` does it drop the other fragments, which otherwise await a handoff.
    pub fn mirror_entry(&mut self, entry: Option<Entry>, slot_index: u8, has_only_copies: bool) {
        if self.entry != entry {
            self.discard_entries();
            entry.into_iter().for_each(|entry| self.commit_entry(entry));
        }
        self.fragments.retain(|fragment| {
            !has_only_copies
                || fragment.index == slot_index && is_referenced(entry.as_ref(), fragment)
        });
    }

    /// Forgets every commit, which leaves the fragments pending.
    pub fn discard_entries(&mut self) {
        self.entry = None;
        self.fragments.iter_mut().for_each(|fragment| fragment.counter = 0);
    }
}

/// Returns the position of a fragment in `fragments`.
pub fn find_fragment(fragments: &[FragmentInfo], write_id: WriteId, index: u8) -> Option<usize> {
    fragments.iter().position(|fragment| fragment.write_id == write_id && fragment.index == index)
}

/// Returns true if `fragment` belongs to `entry`. Any other fragment is unreferenced: pending, or of a
/// superseded version.
pub fn is_referenced(entry: Option<&Entry>, fragment: &FragmentInfo) -> bool {
    entry.is_some_and(|entry| entry.version.write_id == fragment.write_id)
}

/// Returns true if the holder of `slot_index` needs a fragment for `entry` and has none.
pub fn lacks_fragment(entry: &Entry, fragments: &[FragmentInfo], slot_index: u8) -> bool {
    !entry.is_tombstone && find_fragment(fragments, entry.version.write_id, slot_index).is_none()
}

/// Returns the share of `entry` in [`RegionSummary::entry_digest`]. Write ids are random, so a product
/// with one needs no further hashing.
pub fn compute_entry_digest(entry: &Entry) -> u64 {
    let Entry { version: Version { write_id: WriteId(id), .. }, ballot, is_copy, .. } = *entry;
    let state = ballot.epoch.rotate_left(17) ^ (u64::from(ballot.round) << 1 | u64::from(is_copy));
    id.wrapping_add(state.wrapping_mul(id.rotate_left(32) | 1))
}

/// Totals over the rows of a region, which a holder updates with every change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionSummary {
    /// A sum of hashes of the entries. Holders with equal entries have equal digests.
    pub entry_digest: u64,
    /// Entries, tombstones included.
    pub entry_count: u64,
    /// Tombstones.
    pub tombstone_count: u64,
    /// Total length of the entries' values.
    pub value_bytes: u64,
    /// Total length of the stored fragments.
    pub fragment_bytes: u64,
    /// Entries for which the fragment of this holder's slot is missing.
    pub missing_count: u64,
    /// The part of `entry_digest` from those entries.
    pub missing_digest: u64,
    /// Fragments of this holder's slot that do not belong to their row's entry.
    pub unreferenced_count: u64,
    /// Fragments of other slots, which await handoff.
    pub foreign_count: u64,
    /// The sum of [`estimate_key_bytes`](crate::placement::estimate_key_bytes) over the entries.
    pub long_key_bytes: u64,
}

impl RegionSummary {
    /// Returns the totals of one row at the holder or a spare of `slot_index`, or at a former holder.
    pub fn from_row(
        entry: Option<&Entry>,
        fragments: &[FragmentInfo],
        slot_index: Option<u8>,
    ) -> Self {
        let mut summary = RegionSummary::default();
        if let Some(entry) = entry {
            summary.entry_digest = compute_entry_digest(entry);
            summary.entry_count = 1;
            summary.tombstone_count = entry.is_tombstone.into();
            summary.value_bytes = entry.value_length.into();
            let is_missing =
                slot_index.is_some_and(|index| lacks_fragment(entry, fragments, index));
            summary.missing_count = is_missing.into();
            summary.missing_digest = if is_missing { summary.entry_digest } else { 0 };
        }
        for fragment in fragments {
            summary.fragment_bytes += u64::from(fragment.length);
            if Some(fragment.index) != slot_index {
                summary.foreign_count += 1;
            } else if !is_referenced(entry, fragment) {
                summary.unreferenced_count += 1;
            }
        }
        summary
    }

    /// Returns the totals of one row, with `key_bytes` as `long_key_bytes` if the row has an entry.
    pub fn with_key_bytes(self, key_bytes: u64) -> Self {
        RegionSummary { long_key_bytes: if self.entry_count > 0 { key_bytes } else { 0 }, ..self }
    }

    /// Adds the totals of `other`.
    pub fn add_totals(&mut self, other: &RegionSummary) {
        self.combine_totals(other, u64::wrapping_add);
    }

    /// Subtracts the totals of `other`.
    pub fn subtract_totals(&mut self, other: &RegionSummary) {
        self.combine_totals(other, u64::wrapping_sub);
    }

    fn combine_totals(&mut self, other: &RegionSummary, combine: impl Fn(u64, u64) -> u64) {
        *self = RegionSummary {
            entry_digest: combine(self.entry_digest, other.entry_digest),
            entry_count: combine(self.entry_count, other.entry_count),
            tombstone_count: combine(self.tombstone_count, other.tombstone_count),
            value_bytes: combine(self.value_bytes, other.value_bytes),
            fragment_bytes: combine(self.fragment_bytes, other.fragment_bytes),
            missing_count: combine(self.missing_count, other.missing_count),
            missing_digest: combine(self.missing_digest, other.missing_digest),
            unreferenced_count: combine(self.unreferenced_count, other.unreferenced_count),
            foreign_count: combine(self.foreign_count, other.foreign_count),
            long_key_bytes: combine(self.long_key_bytes, other.long_key_bytes),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn committed_fragment_without_an_entry_can_be_collected() {
        let fragment =
            FragmentInfo { write_id: WriteId(7), index: 0, counter: 3, stored_epoch: 0, length: 1 };
        let mut row = RowState { entry: None, fragments: vec![fragment] };
        row.revert_preempted_fragments(5);
        row.remove_pending_fragments(|_| true, 5);
        assert_eq!(row.fragments.len(), 1);
        row.remove_pending_fragments(|_| true, 6);
        assert_eq!(row, RowState::default());
    }
}
