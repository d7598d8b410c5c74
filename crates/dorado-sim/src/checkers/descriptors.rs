//! Agreement on descriptors: the descriptors of a key form one chain.
//!
//! A successor has the next epoch, so a fork shows as two descriptors of one epoch. A merge skips
//! the epochs between those of its parents, so it also forks if a descriptor has one of those.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use dorado_core::{
    Activity, Descriptor, Epoch,
    loss::ClosedLoss,
    paxos::Decree,
    quorum::{MAX_JOINING_SLOTS, SLOT_COUNT},
    rectangle::Corner,
};

use crate::{Counters, Violation, ViolationKind};

/// Remembers every descriptor that any peer was seen to have adopted.
#[derive(Default)]
pub struct DescriptorChecker {
    descriptors: BTreeMap<(Epoch, Corner), Arc<Descriptor>>,
    corners: BTreeSet<Corner>,
    /// Every proposed merge. Different parents may give the same result.
    merge_proposals: Vec<Decree>,
    counters: Counters,
}

fn is_ordered(earlier: &Descriptor, later: &Descriptor) -> bool {
    // An accepted restore returns to the purge of its backups.
    let may_undo_purge =
        earlier.get_generation() < later.get_generation() && !later.closed_losses.is_empty();
    let (earlier, later) = (earlier.counters, later.counters);
    earlier.floor <= later.floor
        && earlier.sealed <= later.sealed
        && (earlier.purged <= later.purged || may_undo_purge)
}

fn get_index_key(descriptor: &Descriptor) -> (Epoch, Corner) {
    (descriptor.epoch, (descriptor.interval.start.clone(), descriptor.hashes))
}

fn check_counters(descriptor: &Descriptor, overlapping: &[Arc<Descriptor>]) -> Result<(), String> {
    let counters = descriptor.counters;
    if counters.purged > counters.sealed || counters.sealed > counters.floor {
        return Err(format!("expected purged <= sealed <= floor: {descriptor:?}"));
    }
    let is_unordered = |known: &&Arc<Descriptor>| match known.epoch < descriptor.epoch {
        true => !is_ordered(known, descriptor),
        false => !is_ordered(descriptor, known),
    };
    match overlapping.iter().find(is_unordered) {
        Some(known) => Err(format!("a purge counter decreased: {known:?} and {descriptor:?}")),
        None => Ok(()),
    }
}

/// Fails if a descriptor reopens or forgets a loss that an earlier one of its generation has closed.
fn check_closed_losses(
    descriptor: &Descriptor,
    overlapping: &[Arc<Descriptor>],
) -> Result<(), String> {
    for known in
        overlapping.iter().filter(|known| known.get_generation() == descriptor.get_generation())
    {
        let (earlier, later) = match known.epoch < descriptor.epoch {
            true => (&**known, descriptor),
            false => (descriptor, &**known),
        };
        let shared = earlier.interval.intersect(&later.interval);
        let is_kept = |loss: &ClosedLoss| {
            let part = ClosedLoss { interval: loss.interval.intersect(&shared), ..*loss };
            part.interval.is_empty() || later.has_closed_loss(&part)
        };
        if later.has_open_loss && !earlier.has_open_loss
            || !earlier.closed_losses.iter().all(is_kept)
        {
            return Err(format!("a closed loss was undone: {earlier:?} and {later:?}"));
        }
    }
    Ok(())
}

impl DescriptorChecker {
    /// Checks that `descriptor` is valid and agrees with every descriptor seen so far.
    pub fn check_descriptor(&mut self, descriptor: &Arc<Descriptor>) -> Result<(), Violation> {
        let report = |detail| Err(ViolationKind::InvalidDescriptor.with_detail(detail));
        let id = get_index_key(descriptor);
        if self.descriptors.get(&id) == Some(descriptor) {
            return Ok(());
        }
        let overlapping: Vec<_> = self.list_overlapping(descriptor).cloned().collect();
        if let Some(known) = overlapping.iter().find(|known| known.epoch == descriptor.epoch) {
            return report(format!("two were decided: {known:?} and {descriptor:?}"));
        }
        let peers: BTreeSet<_> = descriptor.list_members().map(|contact| contact.id).collect();
        let joining_count = descriptor.slots.iter().filter(|s| s.synced_epoch.is_none()).count();
        if peers.len() < SLOT_COUNT + descriptor.spares.len()
            || joining_count > MAX_JOINING_SLOTS
            || descriptor.interval.is_empty()
        {
            return report(format!(
                "expected a nonempty interval, distinct holders and spares, and at most \
                 {MAX_JOINING_SLOTS} joining slots, found {} and {joining_count}: {descriptor:?}",
                peers.len()
            ));
        }
        check_counters(descriptor, &overlapping).or_else(report)?;
        check_closed_losses(descriptor, &overlapping).or_else(report)?;
        super::retention::check_cutoffs_rise(descriptor, &overlapping).or_else(report)?;
        self.count_change(descriptor, &overlapping);
        self.corners.insert(id.1.clone());
        self.descriptors.insert(id, descriptor.clone());
        // Only a merge that skips the epoch of `descriptor`, or `descriptor` itself, can have a new conflict.
        let later = overlapping.iter().filter(|known| known.epoch > descriptor.epoch);
        later.chain([descriptor]).try_for_each(|merged| self.check_merge(merged)).or_else(report)
    }

    /// Records a decree that was sent to acceptors, because a merged descriptor names no parents.
    pub fn record_proposal(&mut self, decree: &Decree) {
        if decree.merged.is_some() && !self.merge_proposals.contains(decree) {
            self.merge_proposals.push(decree.clone());
        }
    }

    /// Returns the known descriptors that share a key with `descriptor`, in epoch order.
    fn list_overlapping<'a>(
        &'a self,
        descriptor: &'a Descriptor,
    ) -> impl DoubleEndedIterator<Item = &'a Arc<Descriptor>> {
        self.descriptors.values().filter(|known| {
            known.hashes.intersect(descriptor.hashes).is_some()
                && known.interval.overlaps(&descriptor.interval)
        })
    }

    /// Fails if `merged` is a merge, and each proposal of it has a parent with another successor.
    fn check_merge(&self, merged: &Arc<Descriptor>) -> Result<(), String> {
        let find_conflict = |decree: &Decree| {
            decree.merged.iter().flatten().find_map(|parent| {
                let skipped_epochs = parent.epoch + 1..merged.epoch;
                let mut successors = self.list_overlapping(parent);
                successors.find(|known| skipped_epochs.contains(&known.epoch)).map(|d| d.get_id())
            })
        };
        let proposals = self.merge_proposals.iter().filter(|d| d.successors.contains(merged));
        match proposals.map(find_conflict).collect::<Option<Vec<_>>>().as_deref() {
            Some([conflict, ..]) => {
                Err(format!("two were decided: the merge {:?} and {conflict:?}", merged.get_id()))
            }
            _ => Ok(()),
        }
    }

    fn count_change(&mut self, descriptor: &Descriptor, overlapping: &[Arc<Descriptor>]) {
        let interval = &descriptor.interval;
        let previous = overlapping.iter().rfind(|d| d.epoch < descriptor.epoch);
        let previous = previous.filter(|_| !descriptor.is_generation_start());
        let is_merge = previous.is_some_and(|d| !d.interval.contains_interval(interval));
        let is_split = previous.is_some_and(|d| d.interval.start < interval.start);
        let is_purge = previous.is_some_and(|d| d.counters.purged < descriptor.counters.purged);
        let depth = descriptor.hashes.get_depth();
        let depth_change = previous.map(|d| depth.cmp(&d.hashes.get_depth()));
        let was_cold = previous.is_some_and(|d| d.activity == Activity::Cold);
        let is_hot = descriptor.activity != Activity::Cold;
        let has_newcomer = descriptor.slots.iter().any(|slot| slot.synced_epoch.is_none());
        let has_promotion = descriptor.slots.iter().enumerate().any(|(index, slot)| {
            previous.is_some_and(|d| d.find_spare(slot.contact.id) == Some(index))
        });
        for (name, is_counted) in [
            ("ranges.promotions", has_promotion),
            ("ranges.partitions", depth_change.is_some_and(Ordering::is_gt)),
            ("ranges.partition_merges", depth_change.is_some_and(Ordering::is_lt)),
            ("ranges.splits_by_load", is_split && was_cold && descriptor.activity == Activity::Hot),
            ("ranges.hot_newcomers", is_hot && has_newcomer),
            ("ranges.descriptors", true),
            ("ranges.merges", is_merge),
            ("ranges.splits", is_split),
            ("ranges.purges", is_purge),
        ] {
            *self.counters.entry(name).or_default() += u64::from(is_counted);
        }
    }

    /// Returns the descriptor of `key` with the highest epoch.
    pub fn find_latest(&self, key: &[u8]) -> Option<&Arc<Descriptor>> {
        self.descriptors.values().rfind(|descriptor| descriptor.contains_key(key))
    }

    /// Returns every descriptor, in epoch order.
    pub fn list_descriptors(&self) -> Vec<Arc<Descriptor>> {
        self.descriptors.values().cloned().collect()
    }

    /// Returns the numbers of distinct descriptors, and of the splits, merges and purges among them.
    pub fn get_counters(&self) -> Counters {
        self.counters.clone()
    }

    /// Returns the start and the hashes of every range that there has been.
    pub fn get_corners(&self) -> &BTreeSet<Corner> {
        &self.corners
    }
}
