//! Builds the descriptors that a proposer may propose.
//!
//! Paxos makes any proposal safe against forks. The limits here keep a range able to decide its
//! next one: at least 11 slots always name a peer that was seen synced. After 5 failures 6 of those
//! are left, and the joining slots fill them up to a quorum.

use std::{net::SocketAddr, sync::Arc};

use crate::{
    Activity, Contact, Descriptor, Incarnation, Key, KeyInterval, Rectangle, Slot, SlotSet,
    descriptor::EarlierHolder,
    loss::{ClosedLoss, add_losses},
    paxos::Decree,
    purge::PurgeCounters,
    quorum::{MAX_EARLIER_HOLDERS, MAX_JOINING_SLOTS, SLOT_COUNT},
    retention::{Cutoffs, MAX_MERGED_STEP_COUNT},
    spares::SpareChange,
};

/// The next descriptor of a range, under construction.
#[derive(Clone, Debug)]
pub struct Successor(Descriptor);

impl Successor {
    /// Starts with the holders of `current`, at the next epoch.
    pub fn new(current: &Descriptor) -> Successor {
        Successor(Descriptor { epoch: current.epoch + 1, ..current.clone() })
    }

    /// Returns the descriptor so far.
    pub fn get_descriptor(&self) -> &Descriptor {
        &self.0
    }

    /// Applies a holder's answer at the current epoch: whether its disk was synced as the named
    /// holder, and its running incarnation, which enters the slot if it is a new one.
    pub fn record_holder(&mut self, index: usize, is_named_synced: bool, running: Incarnation) {
        let slot = &mut self.0.slots[index];
        if is_named_synced {
            slot.synced_epoch = Some(slot.entry_epoch);
        }
        if slot.incarnation != running {
            slot.incarnation = running;
            slot.entry_epoch = self.0.epoch;
        }
    }

    /// Records the address at which the slot's holder answered.
    pub fn update_address(&mut self, index: usize, address: SocketAddr) {
        self.0.slots[index].contact.address = address;
    }

    /// Delists the earlier holders of a slot whose holder has every fragment.
    pub fn delist_earlier_holders(&mut self, index: usize) {
        self.0.earlier_holders.retain(|earlier| usize::from(earlier.slot_index) != index);
    }

    /// Returns true if the slot may get a new peer without exceeding [`MAX_JOINING_SLOTS`].
    pub fn can_replace(&self, index: usize) -> bool {
        let joining_count = self.0.slots.iter().filter(|slot| slot.synced_epoch.is_none()).count();
        self.0.slots[index].synced_epoch.is_none() || joining_count < MAX_JOINING_SLOTS
    }

    /// Returns the first of `slots` that may all get new peers in this descriptor.
    pub fn select_replaceable(&self, slots: SlotSet) -> SlotSet {
        let mut trial = self.clone();
        let mut selected = SlotSet::EMPTY;
        for index in slots {
            if trial.can_replace(index) {
                trial.0.slots[index].synced_epoch = None;
                selected.insert(index);
            }
        }
        selected
    }

    /// Gives a slot to a peer that holds none in the current descriptor or in this one.
    pub fn replace_holder(&mut self, index: usize, contact: Contact, incarnation: Incarnation) {
        assert!(self.0.find_slot(contact.id).is_none(), "peer {} already has a slot", contact.id);
        self.enter_slot(index, contact, incarnation);
    }

    /// Makes two synced holders swap their slots.
    ///
    /// Each is also listed as the newest predecessor of its new slot, because it keeps its entries.
    /// The loss of one would otherwise take two sources from Sync.
    pub fn swap_holders(&mut self, first_index: usize, second_index: usize) {
        let slots = self.0.slots;
        for (index, Slot { contact, incarnation, .. }) in
            [(first_index, slots[second_index]), (second_index, slots[first_index])]
        {
            self.enter_slot(index, contact, incarnation);
            list_earlier_holder(&mut self.0, EarlierHolder { contact, slot_index: index as u8 });
        }
    }

    fn enter_slot(&mut self, index: usize, contact: Contact, incarnation: Incarnation) {
        assert!(self.can_replace(index), "slot {index} exceeds the limit of joining slots");
        let outgoing =
            EarlierHolder { contact: self.0.slots[index].contact, slot_index: index as u8 };
        list_earlier_holder(&mut self.0, outgoing);
        // Even a former holder starts unrecorded: it may have handed off its entries.
        self.0.slots[index] =
            Slot { contact, incarnation, entry_epoch: self.0.epoch, synced_epoch: None };
        // The holder that its own spare replaces keeps its copy.
        let is_promotion = self.0.find_spare(contact.id) == Some(index);
        self.change_spares(SpareChange::Remove(contact.id));
        if is_promotion {
            self.change_spares(SpareChange::Add(outgoing));
        }
    }

    /// Applies `change`, as far as [`Descriptor::can_add_spare`] allows. A predecessor becomes no spare
    /// of another slot, whose holder would overwrite the entries that Sync may still need.
    pub fn change_spares(&mut self, change: SpareChange) {
        let precedes_other_slot = |spare: &EarlierHolder| {
            let mut others =
                (0..SLOT_COUNT).filter(|index| *index != usize::from(spare.slot_index));
            others.any(|index| {
                self.0.list_predecessors(index).any(|peer| peer.id == spare.contact.id)
            })
        };
        match change {
            SpareChange::Remove(peer) => self.0.spares.retain(|spare| spare.contact.id != peer),
            SpareChange::Add(spare)
                if self.0.can_add_spare(&spare) && !precedes_other_slot(&spare) =>
            {
                self.0.spares.push(spare)
            }
            SpareChange::Add(_) => {}
        }
    }

    /// Makes the holder of a slot enter it again, as [`Descriptor::is_demoted`] says. It keeps its vote
    /// and may stand in. A joining holder could do neither, so it is left as it is.
    pub fn demote_holder(&mut self, index: usize) {
        let Slot { contact, synced_epoch, .. } = self.0.slots[index];
        if synced_epoch.is_some() && !self.0.is_demoted(index) {
            list_earlier_holder(&mut self.0, EarlierHolder { contact, slot_index: index as u8 });
            self.0.slots[index].entry_epoch = self.0.epoch;
        }
    }

    /// Sets the counters of the tombstone purge.
    pub fn set_counters(&mut self, counters: PurgeCounters) {
        if counters.floor > self.0.counters.floor {
            self.0.floor_epoch = self.0.epoch;
        }
        self.0.counters = counters;
    }

    /// Raises each key's cutoff to that in `cutoffs`.
    pub fn raise_cutoffs(&mut self, cutoffs: &Cutoffs) {
        self.0.cutoffs = self.0.cutoffs.raise(cutoffs, &self.0.interval);
    }

    /// Sets whether the range is preparing to merge with the one before it.
    pub fn set_merging(&mut self, is_merging: bool) {
        self.0.is_merging = is_merging;
    }

    /// Records `loss`, after which a key without an entry is absent.
    pub fn close_loss(&mut self, loss: &ClosedLoss) {
        assert!(self.0.can_close_loss(loss), "{loss:?} is only a part of the open loss");
        self.0.has_open_loss = false;
        add_losses(&mut self.0.closed_losses, std::slice::from_ref(loss));
    }

    /// Sets whether the range is hot.
    pub fn set_activity(&mut self, activity: Activity) {
        self.0.activity = activity;
    }

    /// Returns the decree for one descriptor, and one more for each of `split_keys`, which are
    /// ascending and inside the range.
    pub fn finish(self, split_keys: &[Key]) -> Decree {
        let activity = self.0.activity;
        self.finish_with_parts(split_keys, |_| (activity, 0))
    }

    /// Like [`Successor::finish`]. For each interval, `plan_part` returns its activity and the
    /// number of further hash bits by which it is partitioned.
    pub fn finish_with_parts(
        self,
        split_keys: &[Key],
        plan_part: impl Fn(&KeyInterval) -> (Activity, u32),
    ) -> Decree {
        let KeyInterval { start, end } = &self.0.interval;
        let starts = std::iter::once(start).chain(split_keys).cloned();
        let ends = split_keys.iter().cloned().map(Some).chain([end.clone()]);
        let mut successors = Vec::new();
        for (start, end) in starts.zip(ends) {
            let interval = KeyInterval { start, end };
            assert!(!interval.is_empty(), "split keys {split_keys:?} leave an empty range");
            let (activity, added_depth) = plan_part(&interval);
            let mut closed_losses = self.0.closed_losses.clone();
            closed_losses.retain(|loss| loss.interval.overlaps(&interval));
            // The same few peers would otherwise receive the writes of every partition.
            let spares = if added_depth == 0 { &self.0.spares[..] } else { &[] };
            successors.extend(self.0.hashes.list_parts(added_depth).map(|hashes| {
                Arc::new(Descriptor {
                    interval: interval.clone(),
                    hashes,
                    activity,
                    closed_losses: closed_losses.clone(),
                    cutoffs: self.0.cutoffs.restrict(&interval),
                    spares: spares.to_vec(),
                    ..self.0.clone()
                })
            }));
        }
        Decree { successors, merged: None }
    }
}

/// Returns true if `left` and `right` are the two parts of a rectangle, by key or by hash, and
/// may merge as far as losses and cutoffs are concerned.
pub fn are_mergeable(left: &Descriptor, right: &Descriptor) -> bool {
    left.get_rectangle().join(&right.get_rectangle()).is_some()
        && do_losses_allow_merge(left, right)
        && do_cutoffs_allow_merge(left, right)
}

/// Returns true unless the merged descriptor could grow too large.
pub fn do_cutoffs_allow_merge(left: &Descriptor, right: &Descriptor) -> bool {
    left.cutoffs.get_step_count() + right.cutoffs.get_step_count() <= MAX_MERGED_STEP_COUNT
}

/// Returns true if neither range has an open loss, and both descend from one signed descriptor. A
/// merged range has one generation, and the argument of [`crate::paxos`] compares epochs within it.
pub fn do_losses_allow_merge(left: &Descriptor, right: &Descriptor) -> bool {
    !left.has_open_loss && !right.has_open_loss && left.get_generation() == right.get_generation()
}

/// Returns the counter up to which two ranges with the same holders must purge before they merge.
///
/// A merged slot has the lower of its two entry epochs. In the range that its holder entered later,
/// a disk from an earlier stay could then pass for the current one. A purge that began after the
/// holder entered rules that out, because such a disk has a lower settled counter.
pub fn get_merge_floor(left: &Descriptor, right: &Descriptor) -> u64 {
    let get_required_floor = |own: &Descriptor, other: &Descriptor| {
        let has_later_entry = (own.slots.iter().zip(&other.slots))
            .any(|(slot, other)| slot.entry_epoch > other.entry_epoch.max(own.floor_epoch));
        own.counters.floor.saturating_add(has_later_entry.into())
    };
    get_required_floor(left, right).max(get_required_floor(right, left))
}

/// Returns the decree that joins two ranges, if they are mergeable, have purged up to their merge
/// floor, and have the same holder in every slot, recorded as synced. It moves no data.
pub fn merge_ranges(left: &Arc<Descriptor>, right: &Arc<Descriptor>) -> Option<Decree> {
    let Rectangle { interval, hashes } = left.get_rectangle().join(&right.get_rectangle())?;
    let mut merged = Descriptor {
        interval,
        hashes,
        epoch: left.epoch.max(right.epoch) + 1,
        floor_epoch: left.floor_epoch.min(right.floor_epoch),
        is_merging: false,
        ..Descriptor::clone(left)
    };
    for (slot, other) in merged.slots.iter_mut().zip(&right.slots) {
        if (slot.contact.id, slot.incarnation) != (other.contact.id, other.incarnation) {
            return None;
        }
        slot.entry_epoch = slot.entry_epoch.min(other.entry_epoch);
        slot.synced_epoch = Some(slot.entry_epoch);
    }
    right.earlier_holders.iter().for_each(|holder| list_earlier_holder(&mut merged, *holder));
    add_losses(&mut merged.closed_losses, &right.closed_losses);
    let cutoffs = [left, right].map(|parent| (&parent.interval, &parent.cutoffs));
    merged.cutoffs = Cutoffs::combine(&cutoffs, &merged.interval);
    let required_floor = get_merge_floor(left, right);
    let is_ready = |parent: &Descriptor| {
        parent.is_recorded_synced() && parent.counters.purged == required_floor
    };
    (are_mergeable(left, right) && is_ready(left) && is_ready(right)).then(|| Decree {
        successors: vec![Arc::new(merged)],
        merged: Some([left.clone(), right.clone()]),
    })
}

/// Lists `holder` as the newest earlier holder, and delists the oldest beyond the limit.
fn list_earlier_holder(descriptor: &mut Descriptor, holder: EarlierHolder) {
    let earlier_holders = &mut descriptor.earlier_holders;
    earlier_holders.retain(|earlier| *earlier != holder);
    earlier_holders.push(holder);
    earlier_holders.drain(..earlier_holders.len().saturating_sub(MAX_EARLIER_HOLDERS));
}
