//! Guarded writes, which replace only the version that their client has read: their base.
//!
//! A guarded write has a version just above its base, and below that of any later unguarded write.
//! So it cannot replace such a write, however late its entry arrives.
//!
//! Guarded puts of one key compete as the proposers of Paxos do. The write id is the ballot, and the
//! pending fragment is the promise. A put inspects the holders after it has stored its fragments,
//! and again after it has committed its entry. It is acknowledged only if it found no higher ballot.
//! Any higher one is then stored later, so its put finds the entry and does not commit.
//!
//! A new holder may lack pending fragments. The epoch is therefore the upper part of a ballot, and a
//! ballot expires once too many holders have changed.
//!
//! An unguarded write that was concurrent with the base may have its counter, and a higher id. A put
//! with the next counter would outrank that write, so it waits while such a put has a pending fragment
//! of this epoch. An unguarded put of an earlier epoch stores again, and then looks for ballots itself.
//! An unguarded delete has no fragment, so its id is below that of every unguarded put.
//! It is above every ballot, so a put never commits a ballot whose successor would take the next counter.

use crate::{
    Descriptor, Entry, Epoch, FragmentInfo, ValueHash, Version, WriteId,
    descriptor::GENERATION_EPOCH_BITS,
};

/// Set in the id of every unguarded write.
const UNGUARDED_FLAG: u64 = 1 << 63;
/// Also set in the id of every unguarded put.
const UNGUARDED_PUT_FLAG: u64 = 1 << 62;
/// The number of ballots of one epoch.
const EPOCH_BALLOT_COUNT: u64 = 1 << 39;
/// The number of ids from which a put draws its ballot.
const BALLOT_CHOICE_COUNT: u64 = 1 << 34;
/// The number of ids after a base from which a delete draws its own. Every ballot is above them.
const DELETE_CHOICE_COUNT: u64 = 1 << 28;

/// Slots whose holders may change before a ballot expires. An inspection shares 7 holders with each
/// store quorum, which leaves 4 that report its fragments.
pub const MAX_CHANGED_SLOTS: usize = 3;

/// Returns the id of a write without a base.
pub fn create_unguarded_id(random: u64, is_delete: bool) -> WriteId {
    let put_flag = if is_delete { 0 } else { UNGUARDED_PUT_FLAG };
    WriteId((random % UNGUARDED_PUT_FLAG) | put_flag | UNGUARDED_FLAG)
}

fn get_first_ballot(epoch: Epoch) -> u64 {
    let last_index = UNGUARDED_FLAG / EPOCH_BALLOT_COUNT - 1;
    (epoch % (1 << GENERATION_EPOCH_BITS)).min(last_index) * EPOCH_BALLOT_COUNT
}

/// Returns true if a guarded write may have drawn `write_id` at `epoch` or before.
pub fn is_guarded(write_id: WriteId, epoch: Epoch) -> bool {
    write_id.0 < get_first_ballot(epoch) + EPOCH_BALLOT_COUNT
}

/// Returns true if [`get_lower_bound`] keeps the counter for a base with `ballot`, and for a delete of
/// that base. A put commits no other ballot.
pub fn is_committable(ballot: WriteId) -> bool {
    ballot.0 % EPOCH_BALLOT_COUNT + DELETE_CHOICE_COUNT < EPOCH_BALLOT_COUNT / 2
}

/// Returns the counter of a guarded write of `base`, with the id that it must exceed.
///
/// The counter may be below the floor, like that of a write that began before the floor rose.
pub fn get_lower_bound(base: Version, descriptor: &Descriptor) -> Version {
    let sealed = descriptor.counters.sealed;
    let has_free_ballots = is_guarded(base.write_id, descriptor.epoch)
        && base.write_id.0 % EPOCH_BALLOT_COUNT < EPOCH_BALLOT_COUNT / 2;
    match has_free_ballots && base.counter > sealed {
        true => base,
        false => {
            Version { counter: base.counter.max(sealed).saturating_add(1), write_id: WriteId(0) }
        }
    }
}

/// Returns the version of a guarded delete, which is below that of every guarded put of `base`.
///
/// It keeps the counter of `base` unless that is sealed, so it outranks no write that has that counter
/// too. Its id stays out of the next epoch's ballots, where [`get_lower_bound`] would depend on the epoch.
pub fn choose_delete_version(base: Version, descriptor: &Descriptor, random: u64) -> Version {
    let free_id_count = EPOCH_BALLOT_COUNT - 1 - base.write_id.0 % EPOCH_BALLOT_COUNT;
    let (bound, choice_count) = match free_id_count > 0 && !descriptor.counters.is_sealed(base) {
        true => (base, free_id_count.min(DELETE_CHOICE_COUNT)),
        false => (get_lower_bound(base, descriptor), DELETE_CHOICE_COUNT),
    };
    Version { write_id: WriteId(bound.write_id.0 + 1 + random % choice_count), ..bound }
}

/// Returns the number from which a put draws its ballots. Identical puts of one base draw the same
/// ones, so they act as one write and do not compete.
pub fn hash_put(key: &[u8], base: Version, value_hash: ValueHash) -> u64 {
    let mut hasher = blake3::Hasher::new();
    for number in [base.counter, base.write_id.0, key.len() as u64] {
        hasher.update(&number.to_le_bytes());
    }
    hasher.update(key).update(&value_hash.0);
    u64::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0])
}

/// Returns true if `entry` is that of a guarded put of `base`, which the low bits of its ballot show.
pub fn has_base(entry: &Entry, key: &[u8], base: Version) -> bool {
    let hash = hash_put(key, base, entry.value_hash);
    !entry.is_tombstone && (entry.version.write_id.0 ^ hash).is_multiple_of(BALLOT_CHOICE_COUNT)
}

/// Returns a ballot for a put of `base` that outranks `competing_ballot`, unless the epoch has none left.
pub fn choose_ballot(
    base: Version,
    descriptor: &Descriptor,
    competing_ballot: Option<WriteId>,
    hash: u64,
) -> Option<WriteId> {
    let bound =
        get_lower_bound(base, descriptor).write_id.max(competing_ballot.unwrap_or_default());
    let bound = bound.0.max(get_first_ballot(descriptor.epoch));
    // The low bits are those of `hash`, so different puts share no ballot whatever they outbid.
    let lowest = bound + DELETE_CHOICE_COUNT + 1;
    let ballot = WriteId(lowest + hash.wrapping_sub(lowest) % BALLOT_CHOICE_COUNT);
    is_guarded(ballot, descriptor.epoch).then_some(ballot)
}

/// Returns true if `ballot` is above `other_ballot`, and above every delete whose base that is.
pub fn outranks_ballot(ballot: WriteId, other_ballot: WriteId) -> bool {
    ballot.0 > other_ballot.0 + DELETE_CHOICE_COUNT
}

/// Returns the number of slots that a holder has entered between `earlier` and `later`.
pub fn count_changed_slots(earlier: &Descriptor, later: &Descriptor) -> usize {
    let slots = earlier.slots.iter().zip(&later.slots);
    slots
        .filter(|(old, new)| (old.contact.id, old.entry_epoch) != (new.contact.id, new.entry_epoch))
        .count()
}

/// What a quorum of synced holders has for one key, at one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct KeyState {
    /// The highest entry that is not a purged tombstone.
    pub entry: Option<Entry>,
    /// The lowest version among the answers, which is `Some(None)` if one has no entry.
    lowest_version: Option<Option<Version>>,
    /// The writes of the fragments, pending or not, in ascending order.
    write_ids: Vec<WriteId>,
    /// The write of each pending fragment, and the last epoch at which its writer stored it.
    pending_writes: Vec<(WriteId, Epoch)>,
}

impl KeyState {
    /// Adds the answer of one holder.
    pub fn add_answer(&mut self, entry: Option<Entry>, write_ids: &[WriteId]) {
        self.entry = self.entry.into_iter().chain(entry).max_by_key(|entry| entry.version);
        let version = entry.map(|entry| entry.version);
        self.lowest_version = Some(self.lowest_version.unwrap_or(version).min(version));
        self.write_ids.extend(write_ids);
        self.write_ids.sort_unstable();
        self.write_ids.dedup();
    }

    /// Adds those of one holder's `fragments` that are pending.
    pub fn add_pending_writes(&mut self, fragments: &[FragmentInfo]) {
        let pending = fragments.iter().filter(|info| info.get_version().is_none());
        self.pending_writes.extend(pending.map(|info| (info.write_id, info.stored_epoch)));
    }

    /// Returns true if an unguarded put may commit at this epoch between `base` and a guarded put of it.
    ///
    /// Such a put was stored on 7 of the holders that have `base`, and an inspection includes 2 of those.
    pub fn has_intervening_put(&self, base: Version, descriptor: &Descriptor) -> bool {
        let is_intervening = |&(write_id, stored_epoch): &(WriteId, Epoch)| {
            stored_epoch == descriptor.epoch
                && write_id > base.write_id
                && !is_guarded(write_id, descriptor.epoch)
        };
        !descriptor.counters.is_sealed(base)
            && get_lower_bound(base, descriptor).counter > base.counter
            && self.pending_writes.iter().any(is_intervening)
    }

    /// Returns true if a guarded put may replace the unguarded put of `version` without having found
    /// it, because its ballot was stored after `version_epoch`, at which `version` was chosen.
    pub fn has_later_ballot(&self, version: Version, version_epoch: Epoch, epoch: Epoch) -> bool {
        let is_later = |&(write_id, stored_epoch): &(WriteId, Epoch)| {
            stored_epoch > version_epoch && is_guarded(write_id, epoch)
        };
        self.pending_writes.iter().any(is_later)
            || self.entry.is_some_and(|entry| {
                entry.version.counter > version.counter && is_guarded(entry.version.write_id, epoch)
            })
    }

    /// Returns true if the guarded put of `version` was replaced by a write whose base it is.
    ///
    /// An unguarded write shows nothing: it may have replaced a competing put, and released its fragments.
    /// So may the delete of a competing put, which is why every answer must have the entry of a put.
    pub fn has_successor_of(&self, key: &[u8], version: Version) -> bool {
        self.entry.filter(|entry| entry.version > version).is_some_and(|entry| {
            let Version { counter, write_id } = entry.version;
            let is_adjacent =
                counter == version.counter && !outranks_ballot(write_id, version.write_id);
            entry.is_tombstone && is_adjacent
                || has_base(&entry, key, version)
                    && self.lowest_version == Some(Some(entry.version))
        })
    }

    /// Returns the entry if it is that of a put of `base` and `value_hash`, its ballot has not expired,
    /// and only identical puts have a higher one. A retry of that put adopts it, and takes no second version.
    pub fn find_identical_put(
        &self,
        key: &[u8],
        base: Version,
        value_hash: ValueHash,
        descriptor: &Descriptor,
    ) -> Option<Entry> {
        let entry = self.entry.filter(|entry| entry.value_hash == value_hash)?;
        let ballot = entry.version.write_id;
        let changed_slots =
            descriptor.slots.iter().filter(|slot| get_first_ballot(slot.entry_epoch) > ballot.0);
        let is_competing = |id: &WriteId| {
            *id > ballot
                && *id != base.write_id
                && is_guarded(*id, descriptor.epoch)
                && !(id.0 ^ ballot.0).is_multiple_of(BALLOT_CHOICE_COUNT)
        };
        (entry.version > base
            && has_base(&entry, key, base)
            && is_guarded(ballot, descriptor.epoch)
            && changed_slots.count() <= MAX_CHANGED_SLOTS
            && !self.write_ids.iter().any(is_competing))
        .then_some(entry)
    }

    /// Returns true if the put of `version` also has fragments under a higher ballot. That attempt may
    /// have committed on holders outside the inspection, and would outrank a guarded delete of `version`.
    ///
    /// An attempt that stores after a commit quorum has `version` finds it, and commits no other ballot.
    pub fn has_higher_identical_ballot(&self, version: Version, epoch: Epoch) -> bool {
        self.write_ids.iter().any(|id| {
            *id > version.write_id
                && is_guarded(*id, epoch)
                && (id.0 ^ version.write_id.0).is_multiple_of(BALLOT_CHOICE_COUNT)
        })
    }

    /// Returns the base of a write that is to replace this state. The base of a key without an entry
    /// changes with each purge, because the key may have been written and deleted.
    pub fn get_base(&self, descriptor: &Descriptor) -> Version {
        let absent = Version { counter: descriptor.counters.purged, write_id: WriteId(u64::MAX) };
        self.entry.map_or(absent, |entry| entry.version)
    }

    /// Returns the highest ballot other than `own_ballot`, that of `base`, and that of a put which has
    /// read and replaced `own_version`.
    pub fn find_competing_ballot(
        &self,
        key: &[u8],
        own_ballot: WriteId,
        own_version: Option<Version>,
        base: Version,
        epoch: Epoch,
    ) -> Option<WriteId> {
        let successor = (self.entry)
            .filter(|entry| own_version.is_some_and(|version| has_base(entry, key, version)))
            .map(|entry| entry.version.write_id);
        let is_competing = |id: &WriteId| {
            is_guarded(*id, epoch)
                && ![own_ballot, base.write_id].contains(id)
                && Some(*id) != successor
        };
        self.write_ids.iter().copied().rfind(is_competing)
    }
}
