//! Which fragments of a range exist.
//!
//! A range is divided in key order into at most 64 stripes of equal size, so a holder's fragments
//! are one bit mask. In a range of at most 64 values, a stripe is a value. A partly repaired slot
//! therefore protects exactly the values that it has.

use dorado_core::{
    SlotSet,
    quorum::{DATA_FRAGMENT_COUNT, PAXOS_QUORUM, SLOT_COUNT},
};

use crate::{batch::BatchKey, job::JobKey};

/// A set of stripes.
pub type Stripes = u64;

/// The missing fragments at which a value is unreadable.
pub const UNREADABLE_LEVEL: usize = SLOT_COUNT - DATA_FRAGMENT_COUNT + 1;
const LEVEL_COUNT: usize = UNREADABLE_LEVEL + 1;
/// The slots without a synced holder at which a range can neither replace one nor run Sync.
pub const NO_QUORUM_LEVEL: usize = SLOT_COUNT - PAXOS_QUORUM + 1;

/// The fragments of one slot on one disk.
#[derive(Clone, Copy)]
pub struct Disk {
    /// `None` once the peer has left permanently.
    pub peer: Option<u32>,
    pub is_online: bool,
    pub stripes: Stripes,
    /// True if the descriptor lists it as a spare.
    pub is_spare: bool,
    /// The copy that a spare is receiving.
    pub batch: Option<BatchKey>,
    /// When the leader delists an offline spare.
    pub expiry_s: f64,
}

impl Disk {
    pub const ABSENT: Disk = Disk {
        peer: None,
        is_online: false,
        stripes: 0,
        is_spare: false,
        batch: None,
        expiry_s: 0.0,
    };

    pub fn new(peer: usize, stripes: Stripes) -> Disk {
        Disk { peer: Some(peer as u32), is_online: true, stripes, ..Disk::ABSENT }
    }

    pub fn get_online_peer(&self) -> Option<usize> {
        self.peer.filter(|_| self.is_online).map(|peer| peer as usize)
    }

    pub fn get_online_stripes(&self) -> Stripes {
        if self.is_online { self.stripes } else { 0 }
    }
}

#[derive(Clone, Copy)]
pub struct Slot {
    pub disk: Disk,
    /// When an online holder is synced, or when the leader notices an offline one.
    pub transition_s: f64,
    pub job: Option<JobKey>,
}

pub struct Range {
    pub slots: [Slot; SLOT_COUNT],
    /// The spares, and the former holders and spares that still have their copy, by slot index.
    pub earlier_disks: Vec<(usize, Disk)>,
    pub all_stripes: Stripes,
    /// The size of one stripe in one slot.
    pub stripe_bytes: f32,
    /// The most fragments that any value lacks, up to [`UNREADABLE_LEVEL`].
    pub level: usize,
    /// The slots without a synced holder, up to [`NO_QUORUM_LEVEL`].
    pub quorum_level: usize,
    /// The online holders when it lost its quorum.
    pub stuck_online_count: usize,
    pub was_unreadable: bool,
    pub has_lost_quorum: bool,
    /// True from a proposal until its epoch starts.
    pub is_proposing: bool,
    /// The earliest check that is scheduled, if it is in the future.
    pub next_check_s: f64,
    /// Until then, batches wait for a silent holder that is not yet suspected.
    pub stall_end_s: f64,
}

impl Range {
    pub fn get_slot_bytes(&self) -> u64 {
        self.count_bytes(self.all_stripes) as u64
    }

    pub fn count_bytes(&self, stripes: Stripes) -> f32 {
        self.stripe_bytes * stripes.count_ones() as f32
    }

    pub fn select_slots(&self, predicate: impl Fn(&Slot) -> bool) -> SlotSet {
        SlotSet::from_predicate(|index| predicate(&self.slots[index]))
    }

    pub fn get_lacking_stripes(&self, slot_index: usize) -> Stripes {
        self.all_stripes & !self.slots[slot_index].disk.stripes
    }

    /// Returns the slots whose holder is online and synced at `now_s`, and has every fragment.
    pub fn get_complete_slots(&self, now_s: f64) -> SlotSet {
        self.select_slots(|slot| {
            slot.disk.get_online_stripes() == self.all_stripes && slot.transition_s <= now_s
        })
    }

    pub fn has_holder(&self, peer: usize) -> bool {
        self.slots.iter().any(|slot| slot.disk.peer == Some(peer as u32))
    }

    /// Returns true if `peer` has a slot, or a copy of one.
    pub fn has_member(&self, peer: usize) -> bool {
        self.has_holder(peer)
            || self.earlier_disks.iter().any(|(_, disk)| disk.peer == Some(peer as u32))
    }

    pub fn list_spares(&self, slot_index: usize) -> impl Iterator<Item = &Disk> {
        let disks = self.earlier_disks.iter();
        disks
            .filter(move |(index, disk)| *index == slot_index && disk.is_spare)
            .map(|(_, disk)| disk)
    }

    pub fn get_spared_slots(&self) -> SlotSet {
        SlotSet::from_predicate(|index| self.list_spares(index).next().is_some())
    }

    /// Returns the online spare or earlier holder of a slot that has the most of `stripes`, if any has one.
    pub fn find_copy_source(&self, slot_index: usize, stripes: Stripes) -> Option<Disk> {
        let disks = self.earlier_disks.iter().filter(|(index, _)| *index == slot_index);
        let count_stripes = |disk: &Disk| (disk.get_online_stripes() & stripes).count_ones();
        disks
            .map(|(_, disk)| *disk)
            .filter(|disk| count_stripes(disk) > 0)
            .max_by_key(count_stripes)
    }

    /// Returns, at each index, the stripes that lack at least that many fragments on online disks.
    pub fn group_by_level(&self) -> [Stripes; LEVEL_COUNT] {
        let mut available = self.slots.each_ref().map(|slot| slot.disk.get_online_stripes());
        for (index, disk) in &self.earlier_disks {
            available[*index] |= disk.get_online_stripes();
        }
        let mut groups = [0; LEVEL_COUNT];
        groups[0] = self.all_stripes;
        for stripes in available.into_iter().filter(|stripes| *stripes != self.all_stripes) {
            for level in (1..LEVEL_COUNT).rev() {
                groups[level] |= groups[level - 1] & !stripes;
            }
        }
        groups
    }
}
