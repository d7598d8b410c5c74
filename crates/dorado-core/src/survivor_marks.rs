//! Which entries Sync takes from each survivor of an accepted restore.
//!
//! A survivor that has missed a purge may have keys whose tombstones the others have forgotten. But up to
//! its settled counter, a disk has the newest entry of every key. So any other entry with such a counter
//! is superseded, and only the survivors with the highest settled counter supply those versions.

use std::collections::BTreeMap;

use crate::{
    Descriptor, Direction, Entry, Key, KeyInterval, SlotSet,
    descriptor::compute_first_counter,
    quorum::SLOT_COUNT,
    region::SyncedMark,
    resolve::Answers,
    restore::{select_survivor_slots, select_united_slots},
    survey::Reports,
};

/// Returns true if the settled counter of `other` is above every version of the generation of `mark`.
pub(crate) fn is_generation_settled(mark: &SyncedMark, other: &SyncedMark) -> bool {
    mark.get_generation() < other.get_generation()
        && other.settled_counter >= compute_first_counter(mark.get_generation() + 1)
}

/// The synced marks that the holders of a range reported before a Sync.
pub struct SurvivorMarks {
    marks: [Option<SyncedMark>; SLOT_COUNT],
    /// The survivors that had not completed a Sync in this generation, or sent no report.
    pending_slots: SlotSet,
    united_slots: SlotSet,
    demoted_slots: SlotSet,
    reported_slots: SlotSet,
    /// The versions of this generation have higher counters.
    first_counter: u64,
}

impl SurvivorMarks {
    /// Takes the marks from `reports`. A `descriptor` without survivor slots needs no reports.
    pub fn new(descriptor: &Descriptor, reports: &Reports) -> SurvivorMarks {
        let united_slots = select_united_slots(descriptor, reports);
        SurvivorMarks {
            marks: std::array::from_fn(|index| reports.0[index].as_ref()?.synced_mark),
            pending_slots: select_survivor_slots(descriptor) - united_slots,
            united_slots,
            demoted_slots: SlotSet::from_predicate(|index| descriptor.is_demoted(index)),
            reported_slots: reports.select_slots(|_| true),
            first_counter: compute_first_counter(descriptor.get_generation()),
        }
    }

    /// Returns false if `sources` include a survivor that sent no report.
    pub fn includes_sources(&self, sources: SlotSet) -> bool {
        ((sources & self.pending_slots) - self.reported_slots).is_empty()
    }

    /// Returns the counter up to which `sources` supersede the entries of `slot_index`, if they do.
    ///
    /// A purge in a later generation than the survivor's counts only if that one is demoted. Otherwise it
    /// may be a backup of keys that the later generation has lost.
    pub fn find_superseded_counter(&self, slot_index: usize, sources: SlotSet) -> Option<u64> {
        if !self.pending_slots.contains(slot_index) {
            return None;
        }
        if !(sources & self.united_slots).is_empty() {
            return Some(self.first_counter);
        }
        let mark = self.marks[slot_index]?;
        let others = sources.into_iter().filter_map(|index| self.marks[index]);
        let newer_marks = others.filter(|other| {
            other.settled_counter > mark.settled_counter
                && other.get_generation() >= mark.get_generation()
                && (self.demoted_slots.contains(slot_index) || !is_generation_settled(&mark, other))
        });
        newer_marks.map(|other| other.settled_counter).max()
    }

    /// Returns the highest settled counter of `sources` that precedes this generation, or 0.
    pub fn find_settled_counter(&self, sources: SlotSet) -> u64 {
        let counters =
            sources.into_iter().filter_map(|index| Some(self.marks[index]?.settled_counter));
        counters.filter(|counter| *counter < self.first_counter).max().unwrap_or(0)
    }

    /// Returns the part of `interval` that the forward pages of `sources` cover, and in it the newest
    /// entry of each key that is not superseded, in key order.
    pub fn merge_entries(
        &self,
        answers: &Answers,
        sources: SlotSet,
        interval: &KeyInterval,
    ) -> (KeyInterval, Vec<(Key, Entry)>) {
        let merged = answers.merge_pages(sources, interval, Direction::Forward);
        let coverage = merged.coverage.clone();
        if sources.into_iter().all(|index| self.find_superseded_counter(index, sources).is_none()) {
            return (
                coverage,
                merged
                    .map(|row| {
                        (
                            row.key.clone(),
                            row.entry.to_synced(row.holders.len() >= crate::quorum::COMMIT_QUORUM),
                        )
                    })
                    .collect(),
            );
        }
        let mut entries: BTreeMap<&Key, &Entry> = BTreeMap::new();
        for slot_index in sources {
            let superseded_counter = self.find_superseded_counter(slot_index, sources);
            let source = SlotSet::from_predicate(|index| index == slot_index);
            let rows = answers.merge_pages(source, &coverage, Direction::Forward);
            for row in rows.filter(|row| Some(row.entry.version.counter) > superseded_counter) {
                let newest = entries.entry(row.key).or_insert(row.entry);
                if newest.get_rank() < row.entry.get_rank() {
                    *newest = row.entry;
                }
            }
        }
        (
            coverage,
            entries.into_iter().map(|(key, entry)| (key.clone(), entry.to_synced(false))).collect(),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns pending survivors with these generations and settled counters, accepted in generation 3.
    fn create_marks(survivors: &[(u64, u64)]) -> SurvivorMarks {
        let create_mark = |&(generation, settled_counter): &(u64, u64)| SyncedMark {
            settled_counter,
            ..SyncedMark::for_copy(generation << crate::descriptor::GENERATION_EPOCH_BITS)
        };
        let slots = SlotSet::from_predicate(|index| index < survivors.len());
        SurvivorMarks {
            marks: std::array::from_fn(|index| survivors.get(index).map(create_mark)),
            pending_slots: slots,
            united_slots: SlotSet::EMPTY,
            demoted_slots: SlotSet::EMPTY,
            reported_slots: slots,
            first_counter: compute_first_counter(3),
        }
    }

    fn list_superseded_counters(marks: &SurvivorMarks) -> Vec<Option<u64>> {
        let sources = marks.reported_slots;
        sources.into_iter().map(|index| marks.find_superseded_counter(index, sources)).collect()
    }

    #[test]
    fn highest_settled_counter_of_the_sources_supersedes_the_others() {
        let marks = create_marks(&[(0, 0), (0, 4), (0, 9), (0, 9)]);
        assert_eq!(list_superseded_counters(&marks), [Some(9), Some(9), None, None]);
        let sources = SlotSet::from_predicate(|index| index < 2);
        assert_eq!(marks.find_superseded_counter(0, sources), Some(4));
    }

    #[test]
    fn purge_in_a_later_generation_supersedes_only_a_demoted_survivor() {
        let counter = compute_first_counter(1);
        let mut marks = create_marks(&[(0, 4), (0, 4), (1, counter)]);
        marks.demoted_slots.insert(1);
        assert_eq!(list_superseded_counters(&marks), [None, Some(counter), None]);
    }

    #[test]
    fn purge_that_an_earlier_acceptance_has_undone_supersedes_nothing() {
        assert_eq!(list_superseded_counters(&create_marks(&[(0, 9), (1, 4)])), [None, None]);
        assert_eq!(list_superseded_counters(&create_marks(&[(0, 4), (1, 9)])), [Some(9), None]);
    }

    #[test]
    fn united_holder_supersedes_every_version_of_the_earlier_generations() {
        let mut marks = create_marks(&[(0, 9), (3, 4)]);
        marks.pending_slots.remove(1);
        marks.united_slots.insert(1);
        assert_eq!(list_superseded_counters(&marks), [Some(marks.first_counter), None]);
    }
}
