//! Finds another key for an archived reading whose key an upload has taken during an open loss.
//!
//! An upload replaces no reading: it takes the next free millisecond. In an open loss it cannot see the
//! archived ones, so after the closure a merge moves the archived reading instead.

use std::collections::BTreeSet;

use crate::{
    Entry,
    archive::{ArchivedKey, ArchivedReplica},
    descriptor::compute_first_counter,
};

/// Returns true for an upload that found no entry of `generation` at its key.
fn is_first_upload(entry: &Entry, generation: u32) -> bool {
    entry.is_upload() && entry.version.counter == compute_first_counter(generation) + 1
}

impl ArchivedKey<'_> {
    /// Returns each archived value, with its generation, that only uploads have followed. A put, an import
    /// or a delete of a later generation replaces the value, and so does a delete of its own.
    pub fn list_displaced_writes(&self) -> Vec<(u32, Entry)> {
        let current_generation = self.descriptor.get_generation();
        let Some(current) = self.current.filter(|_| !self.descriptor.has_open_loss) else {
            return Vec::new();
        };
        // A released row was merged, moved or discarded, so its absence counts as a delete too.
        let clear_release =
            |replica: &ArchivedReplica| ArchivedReplica { closed_generation: None, ..*replica };
        let replicas = Vec::from_iter(self.replicas.iter().map(clear_release));
        let unreleased = ArchivedKey { replicas: &replicas, ..*self };
        let earlier_closure = (self.replicas.iter())
            .filter_map(|replica| replica.closed_generation)
            .filter(|closed| *closed < current_generation)
            .max();
        let generations = BTreeSet::from_iter(replicas.iter().map(|replica| replica.generation));

        let (mut successor, mut displaced) = ((current_generation, current), Vec::new());
        for &generation in generations.range(..current_generation).rev() {
            let Some(entry) = unreleased.find_last_write(generation) else { continue };
            let is_accepted = self.accepts_unconfirmed || self.is_confirmed(generation);
            if entry.is_tombstone || Some(generation) < earlier_closure || !is_accepted {
                break;
            }
            // Otherwise the successor is the merged copy of `entry`.
            if entry.version != successor.1.version {
                if !is_first_upload(&successor.1, successor.0) {
                    break;
                }
                if entry.value_hash != current.value_hash {
                    displaced.push((generation, entry));
                }
            }
            successor = (generation, entry);
        }
        displaced
    }

    /// Returns the index of the key to which a displaced value moves, given the entries and purged counters of the
    /// following milliseconds. Returns `None` if none is free, or if a client may have deleted or replaced the moved value.
    pub fn select_destination(&self, states: &[(Option<Entry>, u64)]) -> Option<usize> {
        let first_counter = compute_first_counter(self.descriptor.get_generation());
        for (index, (entry, purged_counter)) in states.iter().enumerate() {
            let Some(entry) = entry else {
                return (*purged_counter <= first_counter + 1).then_some(index);
            };
            if entry.may_follow_conditional_write(first_counter + 1) {
                return None;
            }
            // The upload has repeated the reading that was merged at this key.
            let is_duplicate = entry.version.counter <= first_counter
                && self.current.is_some_and(|current| current.value_hash == entry.value_hash);
            if entry.is_tombstone || is_duplicate {
                return Some(index);
            }
        }
        None
    }
}
