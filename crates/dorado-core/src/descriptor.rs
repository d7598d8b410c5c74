//! Range descriptors: which peers hold a rectangle of keys and hashes at one epoch.

use serde::{Deserialize, Serialize};

use crate::{
    Contact, Entry, HashInterval, Incarnation, Key, KeyInterval, PeerId, Rectangle,
    loss::ClosedLoss, purge::PurgeCounters, quorum::SLOT_COUNT, retention::Cutoffs,
};

/// Orders the descriptors that have owned a key. The first descriptor has epoch 1.
pub type Epoch = u64;

/// The bits of an epoch, and of a version's counter, that lie below the generation.
pub(crate) const GENERATION_EPOCH_BITS: u32 = 32;
const GENERATION_COUNTER_BITS: u32 = 48;
/// The generations from this one on are Unix times, and each has fewer counters.
const FIRST_TIMED_GENERATION: u32 = 1 << 15;
const TIMED_GENERATION_COUNTER_BITS: u32 = 31;
/// The years 2026 to 2099, in Unix time. A later generation would leave too few above it.
pub const PLAUSIBLE_TIMES: std::ops::Range<i64> = 1_767_225_600..4_102_444_800;

/// Returns the counter above which the versions of `generation` begin.
pub(crate) fn compute_first_counter(generation: u32) -> u64 {
    let untimed_count = generation.min(FIRST_TIMED_GENERATION);
    (u64::from(untimed_count) << GENERATION_COUNTER_BITS)
        + (u64::from(generation - untimed_count) << TIMED_GENERATION_COUNTER_BITS)
}

/// Returns the generation that has written a version with `counter`.
pub fn find_counter_generation(counter: u64) -> u32 {
    let offset = counter.saturating_sub(1);
    match offset.checked_sub(compute_first_counter(FIRST_TIMED_GENERATION)) {
        Some(timed) => {
            FIRST_TIMED_GENERATION.saturating_add((timed >> TIMED_GENERATION_COUNTER_BITS) as u32)
        }
        None => (offset >> GENERATION_COUNTER_BITS) as u32,
    }
}

/// Returns true for the epoch of a descriptor that the root key signed.
pub(crate) fn is_first_of_generation(epoch: Epoch) -> bool {
    epoch % (1 << GENERATION_EPOCH_BITS) == 1
}

/// Names one descriptor.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RangeId {
    /// The keys of the range.
    pub rectangle: Rectangle,
    /// The epoch of the descriptor.
    pub epoch: Epoch,
}

/// The holder of one fragment index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Slot {
    /// The peer.
    pub contact: Contact,
    /// The only incarnation of the peer that may serve reads and writes in this slot.
    pub incarnation: Incarnation,
    /// The epoch at which that incarnation entered the slot.
    pub entry_epoch: Epoch,
    /// The entry epoch of the peer's last incarnation that a proposer saw synced.
    pub synced_epoch: Option<Epoch>,
}

impl Slot {
    /// Returns true if a proposer saw the named incarnation synced.
    pub fn is_recorded_synced(&self) -> bool {
        self.synced_epoch == Some(self.entry_epoch)
    }
}

/// A former holder that may still have fragments, or a spare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EarlierHolder {
    /// The peer.
    pub contact: Contact,
    /// The slot whose fragments it has.
    pub slot_index: u8,
}

/// Whether a range was split for its load. It steers placement, and has no part in safety.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Activity {
    /// It is placed by its keys and its size, and may merge.
    #[default]
    Cold,
    /// It is hot, and its slots are moving in quick succession.
    Spreading,
    /// It avoids the holders of other hot ranges, and does not merge.
    Hot,
}

/// The holders of a range at one epoch. It is stored and signed: see [`crate::descriptor_versions`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Descriptor {
    /// The bounds of the range's keys.
    pub interval: KeyInterval,
    /// The bounds of their hashes. Only a partition has fewer than all.
    pub hashes: HashInterval,
    /// Higher than the epoch of every earlier descriptor of any of these keys.
    pub epoch: Epoch,
    /// Slot `i` holds fragment `i` of every value. The peers are distinct.
    pub slots: [Slot; SLOT_COUNT],
    /// Former holders whose successors may lack fragments, oldest first.
    pub earlier_holders: Vec<EarlierHolder>,
    /// The progress of the tombstone purge.
    pub counters: PurgeCounters,
    /// The epoch at which `counters.floor` last rose.
    pub floor_epoch: Epoch,
    /// True while the slots move to the holders of the preceding range, in order to merge with it.
    pub is_merging: bool,
    /// Whether the range was split for its load, and still has it.
    pub activity: Activity,
    /// True from the declaration of a loss until it is closed. A key without an entry is then missing.
    pub has_open_loss: bool,
    /// The closed losses that overlap the range, oldest first.
    pub closed_losses: Vec<ClosedLoss>,
    /// The peers that keep a copy of one slot each. None of them holds a slot.
    pub spares: Vec<EarlierHolder>,
    /// The times below which readings have expired. They only rise.
    pub cutoffs: Cutoffs,
}

impl Descriptor {
    /// Returns the first descriptor of a network. It owns every key.
    pub fn new_first(holders: [(Contact, Incarnation); SLOT_COUNT]) -> Descriptor {
        Descriptor::start_generation(Rectangle::default(), 0, holders)
    }

    /// Returns a descriptor that the root key signs. Its range starts empty, and its epoch and
    /// versions outrank those of every lower generation.
    pub fn start_generation(
        rectangle: Rectangle,
        generation: u32,
        holders: [(Contact, Incarnation); SLOT_COUNT],
    ) -> Descriptor {
        let epoch = (Epoch::from(generation) << GENERATION_EPOCH_BITS) + 1;
        let slots = holders.map(|(contact, incarnation)| Slot {
            contact,
            incarnation,
            entry_epoch: epoch,
            synced_epoch: Some(epoch),
        });
        let counter = compute_first_counter(generation);
        let counters = PurgeCounters { floor: counter, sealed: counter, purged: counter };
        Descriptor {
            interval: rectangle.interval,
            hashes: rectangle.hashes,
            epoch,
            slots,
            earlier_holders: vec![],
            counters,
            floor_epoch: 0,
            is_merging: false,
            activity: Activity::Cold,
            has_open_loss: generation > 0,
            closed_losses: Vec::new(),
            spares: Vec::new(),
            cutoffs: Default::default(),
        }
    }

    /// Returns 0, or the generation in which an operator declared this range's data lost.
    pub fn get_generation(&self) -> u32 {
        (self.epoch >> GENERATION_EPOCH_BITS) as u32
    }

    /// Returns true if the versions of `generation` would outrank those of this range.
    pub fn precedes_generation(&self, generation: u32) -> bool {
        self.counters.floor < compute_first_counter(generation)
    }

    /// Returns true for a descriptor that the root key signed. No Paxos instance decided it.
    pub fn is_generation_start(&self) -> bool {
        is_first_of_generation(self.epoch)
    }

    /// Returns true for a signed descriptor whose holders have nothing to copy. That is any but the
    /// acceptance of a restore.
    pub fn starts_empty(&self) -> bool {
        self.is_generation_start() && self.is_recorded_synced()
    }

    /// Returns true if the range's keys in `loss` are recorded as closed.
    pub fn has_closed_loss(&self, loss: &ClosedLoss) -> bool {
        let part = ClosedLoss { interval: loss.interval.intersect(&self.interval), ..*loss };
        self.closed_losses.iter().any(|closed| closed.includes(&part))
    }

    /// Returns true unless the range has an open loss of which `loss` is only a part.
    pub fn can_close_loss(&self, loss: &ClosedLoss) -> bool {
        !self.has_open_loss || loss.interval.contains_interval(&self.interval)
    }

    /// Returns the key at which the range must split, if `loss` is only the first part of its open loss.
    pub fn find_closure_split_key<'a>(&self, loss: &'a ClosedLoss) -> Option<&'a Key> {
        let is_prefix = self.has_open_loss && loss.interval.contains_key(&self.interval.start);
        loss.interval.end.as_ref().filter(|end| is_prefix && self.interval.contains_key(end))
    }

    /// Returns true if a proposer saw every named holder synced.
    pub fn is_recorded_synced(&self) -> bool {
        self.slots.iter().all(Slot::is_recorded_synced)
    }

    /// Returns the name of this descriptor.
    pub fn get_id(&self) -> RangeId {
        RangeId { rectangle: self.get_rectangle(), epoch: self.epoch }
    }

    /// Returns the keys of the range.
    pub fn get_rectangle(&self) -> Rectangle {
        Rectangle { interval: self.interval.clone(), hashes: self.hashes }
    }

    /// Returns true if the range owns `key`.
    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.interval.contains_key(key) && self.hashes.contains_key(key)
    }

    /// Returns true if `entry` of `key` counts as absent: it is a purged tombstone, or has expired.
    pub fn hides_entry(&self, key: &[u8], entry: &Entry) -> bool {
        self.counters.is_purged(entry) || self.cutoffs.is_expired(key)
    }

    /// Returns true if the range shares its interval with others, by key hash.
    pub fn is_partition(&self) -> bool {
        self.hashes != HashInterval::ALL
    }

    /// Returns the index of the slot that `peer` holds.
    pub fn find_slot(&self, peer: PeerId) -> Option<usize> {
        self.slots.iter().position(|slot| slot.contact.id == peer)
    }

    /// Iterates over the earlier holders of `slot_index`, newest first, while its present holder has
    /// never been seen synced. One of them answers Sync in its place.
    pub fn list_predecessors(&self, slot_index: usize) -> impl Iterator<Item = Contact> {
        let is_joining = self.slots[slot_index].synced_epoch.is_none();
        (self.earlier_holders.iter().rev())
            .filter(move |earlier| is_joining && usize::from(earlier.slot_index) == slot_index)
            .map(|earlier| earlier.contact)
    }

    /// Returns true if the holder of `slot_index` may have the entry of a write that repair has dropped.
    /// It is then listed as its own earlier holder, and not yet recorded as synced again.
    pub fn is_demoted(&self, slot_index: usize) -> bool {
        let slot = &self.slots[slot_index];
        !slot.is_recorded_synced()
            && self.earlier_holders.iter().any(|earlier| {
                (earlier.contact.id, usize::from(earlier.slot_index))
                    == (slot.contact.id, slot_index)
            })
    }

    /// Returns true if the holder of `slot_index` may not have every fragment yet.
    pub fn is_slot_filling(&self, slot_index: usize) -> bool {
        self.earlier_holders.iter().any(|earlier| usize::from(earlier.slot_index) == slot_index)
    }
}
