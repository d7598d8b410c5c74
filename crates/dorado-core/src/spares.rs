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

/// A peer takes spares while its slots and spares use under this part of what clients could fill,
/// and drops some above the second. The rest leaves time to drop them, and space for garbage.
const ACCEPTED_FILL: f64 = 0.5;
const MAX_FILL: f64 = 0.6;
/// Once clients may use less than this part, a peer drops all spares, whatever its estimates say.
const MIN_WRITABLE_FRACTION: f64 = 0.125;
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
    /// The bytes that clients may still store.
    pub writable_bytes: u64,
    /// The mean load for a peer of its capacity.
    pub share_bytes: u64,
    /// The size of a slot of a range that is about to split.
    pub max_slot_bytes: u64,
}

impl SpareBudget {
    /// Returns the bytes of further spares that the peer takes.
    pub fn get_room_bytes(&self) -> u64 {
        let room_bytes = self.get_limit_bytes(ACCEPTED_FILL, ACCEPTED_SHARE_FACTOR);
        let disk_room_bytes = self.scale_capacity(ACCEPTED_FILL).saturating_sub(self.disk_bytes);
        room_bytes.saturating_sub(self.spare_bytes).min(disk_room_bytes)
    }

    /// Returns the most bytes of spares that the peer keeps.
    pub fn get_max_bytes(&self) -> u64 {
        self.get_limit_bytes(MAX_FILL, MAX_SHARE_FACTOR)
    }

    fn get_limit_bytes(&self, fill: f64, share_factor: f64) -> u64 {
        if !self.is_enabled || self.writable_bytes < self.scale_capacity(MIN_WRITABLE_FRACTION) {
            return 0;
        }
        let share_limit_bytes =
            (self.share_bytes.saturating_add(self.max_slot_bytes) as f64 * share_factor) as u64;
        self.scale_capacity(fill).saturating_sub(self.load_bytes).min(share_limit_bytes)
    }

    fn scale_capacity(&self, fraction: f64) -> u64 {
        (self.disk_bytes.saturating_add(self.writable_bytes) as f64 * fraction) as u64
    }
}

/// Removes and returns the best of `candidates` as the spare of `holder`, for a slot of `slot_bytes`.
/// That is one outside the holder's zone, from the zone with the fewest `members`, with the fewest spares.
pub fn take_best_spare(
    candidates: &mut Vec<Candidate>,
    holder: &PeerLoad,
    members: &[PeerLoad],
    slot_bytes: u64,
) -> Option<Candidate> {
    candidates.retain(|(_, load)| load.can_keep_spare(slot_bytes));
    // A count rises with the appointment, while the bytes arrive only later.
    let rank = |load: &PeerLoad| {
        (
            count_zone_members(&load.zone, [holder]),
            count_zone_members(&load.zone, members),
            load.weight.normalize(load.spares.spare_count) as u64,
        )
    };
    let best_index = (0..candidates.len()).min_by_key(|&index| rank(&candidates[index].1))?;
    Some(candidates.swap_remove(best_index))
}
