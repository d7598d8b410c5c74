//! Tells which holders have every acknowledged entry, also while commits are in flight.
//!
//! At most 5 synced holders lack an acknowledged entry, so 6 with the same entry digest lack none. In
//! a busy range each holder is at another point of the stream of commits. A digest is a sum, and a
//! commit adds the same amount at each holder, so the commits in flight can be added to the digests
//! of the holders that have not received them yet.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    SlotSet,
    quorum::{COMMIT_QUORUM, SLOT_COUNT},
};

/// The fewest holders that include one with each acknowledged entry.
const MIN_AGREEMENT_COUNT: usize = SLOT_COUNT - COMMIT_QUORUM + 1;

/// The amounts that a holder's last commits have added to the entry digest of one range.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DigestChanges {
    /// Those of the commits that may not have reached every other holder yet.
    pub in_flight: Vec<u64>,
    /// Those of the commits before, which a slower holder may still list as in flight.
    pub earlier: Vec<u64>,
}

/// The entry digest of a synced holder, and its last changes.
pub type HolderDigest<'a> = (u64, Option<&'a DigestChanges>);

/// Returns the slots that have every acknowledged entry, except for those still in flight.
pub fn find_current_slots(holders: [Option<HolderDigest>; SLOT_COUNT]) -> SlotSet {
    let all_changes = holders.iter().flatten().filter_map(|(_, changes)| *changes);
    let in_flight: BTreeSet<_> = all_changes.flat_map(|changes| &changes.in_flight).collect();
    let project_digest = |(digest, changes): HolderDigest| {
        let applied = changes.iter().flat_map(|own| own.in_flight.iter().chain(&own.earlier));
        let applied: BTreeSet<_> = applied.collect();
        in_flight.difference(&applied).fold(digest, |sum, change| sum.wrapping_add(**change))
    };
    // Overwrites of one key that arrive in different orders add different amounts, so equal digests
    // may have different projections.
    find_agreeing_slots(holders.map(|holder| Some(holder?.0)))
        | find_agreeing_slots(holders.map(|holder| holder.map(project_digest)))
}

fn find_agreeing_slots(digests: [Option<u64>; SLOT_COUNT]) -> SlotSet {
    SlotSet::from_predicate(|index| {
        let equal_digests =
            digests.iter().flatten().filter(|other| Some(**other) == digests[index]);
        equal_digests.count() >= MIN_AGREEMENT_COUNT
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Holder `index` has received only commit `index` of 14 in flight. Holder 0 also lacks `missed`.
    fn find_slots_of_busy_range(missed: u64) -> SlotSet {
        let changes: [_; SLOT_COUNT] = std::array::from_fn(|index| DigestChanges {
            in_flight: vec![1 << index],
            earlier: Vec::new(),
        });
        find_current_slots(std::array::from_fn(|index| {
            let digest = (1 << 30) + (1 << index) - if index == 0 { missed } else { 0 };
            Some((digest, Some(&changes[index])))
        }))
    }

    #[test]
    fn commits_in_flight_do_not_hide_a_missed_one() {
        assert_eq!(find_slots_of_busy_range(0), SlotSet::ALL);
        assert_eq!(find_slots_of_busy_range(1 << 20), SlotSet::from_predicate(|index| index > 0));
    }

    #[test]
    fn five_holders_with_one_digest_prove_nothing() {
        let holders = std::array::from_fn(|index| Some((u64::from(index < 5), None)));
        assert_eq!(find_current_slots(holders), SlotSet::from_predicate(|index| index >= 5));
    }
}
