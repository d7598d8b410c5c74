//! Spares: second copies of a range's slots, on peers that hold no slot of it.
//!
//! A spare counts in no quorum, so nothing here affects safety. It is a source of fragments, which the
//! value hash verifies, and the first candidate for its slot. In that slot it starts unsynced, like any
//! new holder.

use serde::{Deserialize, Serialize};

use crate::{
    Contact, Descriptor, PeerId,
    descriptor::EarlierHolder,
    placement::{Candidate, PeerLoad, count_zone_members},
    quorum::SLOT_COUNT,
    row::RegionSummary,
};

/// A leader appoints one spare for a slot. The others are peers that returned with their copy.
pub const MAX_SPARES_PER_SLOT: usize = 3;
/// Peers that are probed for new spares, beyond one for each slot.
pub const EXTRA_CANDIDATE_COUNT: usize = 4;

/// A peer takes spares while its slots and spares use under this part of its capacity, and drops some
/// above the second. Clients stop below both, so only the repair of slots evicts the network's spares.
const ACCEPTED_FILL: f64 = 0.87;
const MAX_FILL: f64 = 0.92;
/// Above this fill its spares take no more rows. Below it they stay current until they are delisted.
const MAX_UPDATED_FILL: f64 = 0.97;
/// The part of its capacity that spares leave free beside the slot limit. Garbage and the store's own
/// reserves would otherwise refuse clients before the slots have reached that limit.
const OVERHEAD_FRACTION: f64 = 0.04;
/// The part of its capacity that a new spare must leave free on the disk.
const MIN_FREE_FRACTION: f64 = 0.03;
/// Above this fill a peer keeps no second or third spare of a slot.
const MAX_REDUNDANT_FILL: f64 = 0.75;
/// The same two limits on its spares alone, as multiples of its share of the network's slots. The
/// parts of a split inherit their spares, which would otherwise all stay on the first few peers.
/// Where most peers return, their copies bring the mean to nearly 2.
const ACCEPTED_SHARE_FACTOR: f64 = 2.25;
const MAX_SHARE_FACTOR: f64 = 3.0;

impl Descriptor {
    /// Returns the spares of one slot, oldest first.
    pub fn list_spares(&self, slot_index: usize) -> impl Iterator<Item = &EarlierHolder> {
        let spares = self.spares.iter();
        spares.filter(move |spare| usize::from(spare.slot_index) == slot_index)
    }

    /// Returns the index of the slot of which `peer` is a spare.
    pub fn find_spare(&self, peer: PeerId) -> Option<usize> {
        let spare = self.spares.iter().find(|spare| spare.contact.id == peer);
        spare.map(|spare| spare.slot_index.into())
    }

    /// Returns true if the slot has a spare.
    pub fn has_spare(&self, slot_index: usize) -> bool {
        self.list_spares(slot_index).next().is_some()
    }

    /// Returns true unless `spare` is a holder or a spare already, or one too many for its slot.
    pub fn can_add_spare(&self, spare: &EarlierHolder) -> bool {
        let slot_index = usize::from(spare.slot_index);
        self.list_members().all(|member| member.id != spare.contact.id)
            && slot_index < SLOT_COUNT
            && self.list_spares(slot_index).count() < MAX_SPARES_PER_SLOT
    }

    /// Returns the holders and the spares.
    pub fn list_members(&self) -> impl Iterator<Item = Contact> {
        let spares = self.spares.iter().map(|spare| spare.contact);
        self.slots.iter().map(|slot| slot.contact).chain(spares)
    }

    /// Returns the peers that may have fragments beside the holders: the earlier holders, latest
    /// first, and then the other spares.
    pub fn list_fragment_sources(&self) -> impl Iterator<Item = &EarlierHolder> {
        let spares = self.spares.iter();
        let other_spares = spares.filter(|spare| !self.earlier_holders.contains(spare));
        self.earlier_holders.iter().rev().chain(other_spares)
    }
}

/// A change of the spares that a peer asks a range's leader for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SpareChange {
    /// Lists a peer that has returned with a copy of a slot.
    Add(EarlierHolder),
    /// Delists a spare that has failed, or that needs its space.
    Remove(PeerId),
}

/// What a holder and its spare compare of some rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpareTotals {
    /// See [`RegionSummary::entry_digest`].
    pub entry_digest: u64,
    /// The entries without their fragment.
    pub missing_count: u64,
}

impl From<RegionSummary> for SpareTotals {
    fn from(summary: RegionSummary) -> SpareTotals {
        SpareTotals { entry_digest: summary.entry_digest, missing_count: summary.missing_count }
    }
}

impl SpareTotals {
    /// Returns true if a spare with these totals needs nothing from a holder with `holder`. It may
    /// have fragments that the holder lacks, and the holder's repair then fetches those.
    pub fn includes(self, holder: SpareTotals) -> bool {
        self.entry_digest == holder.entry_digest && self.missing_count <= holder.missing_count
    }
}

/// What a peer reports about its spares.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpareLoad {
    /// The ranges in which it is a spare.
    pub spare_count: u64,
    /// The bytes of further spares that it takes.
    pub room_bytes: u64,
}

/// The space of one peer, from which follows how many bytes of spares it keeps.
#[derive(Clone, Copy, Debug, Default)]
pub struct SpareBudget {
    /// False if the peer keeps no spare at all.
    pub is_enabled: bool,
    /// The estimated size of its slots.
    pub load_bytes: u64,
    /// The estimated size of its spares. Unlike `disk_bytes`, it falls as soon as one is delisted.
    pub spare_bytes: u64,
    /// The size of its store.
    pub disk_bytes: u64,
    /// The part of that which is about to be freed.
    pub garbage_bytes: u64,
    /// The size up to which repair may fill its store.
    pub capacity_bytes: u64,
    /// The size up to which clients may fill its slots. Spares leave that space to them.
    pub slot_limit_bytes: u64,
    /// The bytes of the fragments that its slots lack.
    pub missing_bytes: u64,
    /// The mean load for a peer of its capacity.
    pub share_bytes: u64,
    /// The size of a slot of a range that is about to split.
    pub max_slot_bytes: u64,
}

impl SpareBudget {
    /// Returns the bytes of further spares that the peer takes.
    pub fn get_room_bytes(&self) -> u64 {
        let room_bytes = self.get_limit_bytes(ACCEPTED_FILL, ACCEPTED_SHARE_FACTOR);
        let disk_room_bytes = (self.scale_capacity(1.0 - MIN_FREE_FRACTION))
            .saturating_sub(self.disk_bytes + self.missing_bytes);
        room_bytes.saturating_sub(self.spare_bytes).min(disk_room_bytes)
    }

    /// Returns the most bytes of spares that the peer keeps.
    pub fn get_max_bytes(&self) -> u64 {
        let limit_bytes = self.get_limit_bytes(MAX_FILL, MAX_SHARE_FACTOR);
        // The estimates may be too low, so the space that repair really lacks counts too.
        match self.get_lacking_bytes() {
            0 => limit_bytes,
            lacking_bytes => limit_bytes.min(self.spare_bytes.saturating_sub(lacking_bytes)),
        }
    }

    /// Returns the bytes of spares that the peer gives up now. That leaves the others room to grow.
    pub fn get_excess_bytes(&self) -> u64 {
        let max_bytes = self.get_max_bytes();
        let kept_bytes = self.get_limit_bytes(ACCEPTED_FILL, ACCEPTED_SHARE_FACTOR).min(max_bytes);
        if self.spare_bytes > max_bytes { self.spare_bytes - kept_bytes } else { 0 }
    }

    /// Returns true if the peer stores further rows of its spares.
    pub fn accepts_updates(&self) -> bool {
        self.is_enabled
            && self.get_lacking_bytes() == 0
            && self.spare_bytes <= self.get_space_bytes(MAX_UPDATED_FILL)
    }

    /// An evicted spare becomes garbage. If that counted, each eviction would cause the next.
    fn get_lacking_bytes(&self) -> u64 {
        (self.disk_bytes + self.missing_bytes)
            .saturating_sub(self.capacity_bytes.saturating_add(self.garbage_bytes))
    }

    /// Returns true if the peer has space for spares of slots that have another.
    pub fn keeps_redundant_spares(&self) -> bool {
        self.spare_bytes <= self.get_space_bytes(MAX_REDUNDANT_FILL)
    }

    fn get_limit_bytes(&self, fill: f64, share_factor: f64) -> u64 {
        if !self.is_enabled {
            return 0;
        }
        let share_limit_bytes =
            (self.share_bytes.saturating_add(self.max_slot_bytes) as f64 * share_factor) as u64;
        self.get_space_bytes(fill).min(share_limit_bytes)
    }

    fn get_space_bytes(&self, fill: f64) -> u64 {
        let client_bytes = self.slot_limit_bytes + self.scale_capacity(OVERHEAD_FRACTION);
        self.scale_capacity(fill).saturating_sub(self.load_bytes.max(client_bytes))
    }

    fn scale_capacity(&self, fraction: f64) -> u64 {
        (self.capacity_bytes as f64 * fraction) as u64
    }
}

/// Removes and returns the best of `candidates` as the spare of `holder`, for a slot of `slot_bytes`.
/// That is one outside the holder's zone, from the zone with the fewest `members`, near the range,
/// with the fewest spares.
pub fn take_best_spare(
    candidates: &mut Vec<Candidate>,
    holder: &PeerLoad,
    members: &[PeerLoad],
    slot_bytes: u64,
) -> Option<Candidate> {
    candidates.retain(|(_, load)| load.can_keep_spare(slot_bytes));
    let best_index = (0..candidates.len())
        .min_by_key(|&index| rank_spare(&candidates[index].1, holder, members))?;
    Some(candidates.swap_remove(best_index))
}

/// Returns true if `outgoing`, whose slot moves to `holder`, should take the place of the slot's `spare`.
///
/// It has the copy already, so this spreads the spares that splits inherit without any transfer.
pub fn should_replace_spare(
    outgoing: &PeerLoad,
    spare: &PeerLoad,
    holder: &PeerLoad,
    members: &[PeerLoad],
) -> bool {
    let mut outgoing = outgoing.clone();
    outgoing.spares.spare_count += 1;
    outgoing.spares.spare_count < spare.spares.spare_count
        && rank_spare(&outgoing, holder, members) < rank_spare(spare, holder, members)
}

/// A count rises with the appointment, while the bytes arrive only later.
fn rank_spare(load: &PeerLoad, holder: &PeerLoad, members: &[PeerLoad]) -> impl Ord + use<> {
    (
        count_zone_members(&load.zone, [holder]),
        count_zone_members(&load.zone, members),
        load.has_slow_disk,
        load.is_misplaced,
        load.weight.normalize(load.spares.spare_count) as u64,
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repair_evicts_spares_only_for_space_that_no_collection_frees() {
        let budget = SpareBudget {
            is_enabled: true,
            load_bytes: 400,
            spare_bytes: 400,
            disk_bytes: 1000,
            capacity_bytes: 1000,
            slot_limit_bytes: 400,
            missing_bytes: 50,
            share_bytes: 400,
            ..SpareBudget::default()
        };
        assert_eq!((budget.get_excess_bytes(), budget.accepts_updates()), (50, false));
        let budget = SpareBudget { garbage_bytes: 200, ..budget };
        assert_eq!((budget.get_excess_bytes(), budget.accepts_updates()), (0, true));
    }

    #[test]
    fn eviction_leaves_the_other_spares_room_to_grow() {
        let create_budget = |spare_bytes| SpareBudget {
            is_enabled: true,
            spare_bytes,
            capacity_bytes: 100_000,
            share_bytes: 100,
            ..SpareBudget::default()
        };
        assert_eq!(create_budget(300).get_excess_bytes(), 0);
        assert_eq!(create_budget(301).get_excess_bytes(), 76);
        assert!(create_budget(301).accepts_updates());
    }

    #[test]
    fn outgoing_holder_replaces_a_spare_with_more_spares_unless_it_shares_the_zone() {
        let create_load = |zone: &str, spare_count| PeerLoad {
            zone: zone.into(),
            spares: SpareLoad { spare_count, room_bytes: 0 },
            ..PeerLoad::default()
        };
        let (spare, holder) = (create_load("a", 5), create_load("b", 0));
        for (zone, spare_count, expected) in [("c", 3, true), ("c", 4, false), ("b", 0, false)] {
            let outgoing = create_load(zone, spare_count);
            assert_eq!(should_replace_spare(&outgoing, &spare, &holder, &[]), expected);
        }
    }
}
