//! Adopts descriptors, and saves the regions that they change.

use std::{ops::ControlFlow, sync::Arc};

use dorado_core::{
    Descriptor, Direction, Rectangle,
    placement::estimate_key_bytes,
    range_map::{Piece, RangeMap},
    region::Region,
    row::RegionSummary,
};
use dorado_storage::{Sequence, StoreError, WriteBatch};

use super::{
    HeldRegion, RegionState, RegionStore, archiving::list_superseded_parts, metadata::save_region,
};

fn is_within_any(rectangle: &Rectangle, others: &[Rectangle]) -> bool {
    others.iter().any(|other| other.contains_rectangle(rectangle))
}

/// Replaces the regions in `changed` with `previous_regions`, and marks those as superseded.
fn revert_adoption(
    regions: &mut RangeMap<HeldRegion>,
    previous_regions: &RangeMap<HeldRegion>,
    changed: &[Rectangle],
) {
    let adopted = changed.iter().flat_map(|rectangle| regions.find_overlapping(rectangle));
    for rectangle in adopted.map(|piece| piece.rectangle.clone()).collect::<Vec<_>>() {
        regions.remove(&rectangle);
    }
    for Piece { rectangle, value } in previous_regions.iter().cloned() {
        regions.insert_disjoint(rectangle, HeldRegion { is_superseded: true, ..value });
    }
}

impl RegionStore {
    pub(super) fn record_failure(&self, state: &mut RegionState, error: StoreError) {
        state.failure.get_or_insert(error);
        self.failure_signal.notify_one();
    }

    /// Adopts each descriptor that names this peer or replaces one of its regions, which fences every
    /// older epoch. A piece has the keys for which no newer one is known. Returns the rectangles
    /// whose regions changed.
    ///
    /// If the store has no space for the records, or a read times out, the old regions stay but serve
    /// nothing. The next request for such a range shows its descriptor again.
    pub fn adopt_descriptors(&self, mut pieces: Vec<Piece<Arc<Descriptor>>>) -> Vec<Rectangle> {
        pieces.sort_by_key(|piece| piece.value.epoch);
        let mut state = self.state.write();
        if state.failure.is_some() {
            return Vec::new();
        }
        let mut previous_regions = RangeMap::default();
        let mut changed = Vec::new();
        for piece in pieces {
            for rectangle in self.find_adopted_parts(&state.regions, &piece) {
                for previous in state.regions.find_overlapping(&rectangle) {
                    // A region within `changed` was trimmed or created here, so it has no record yet.
                    if !is_within_any(&previous.rectangle, &changed) {
                        let Piece { rectangle, value } = previous.clone();
                        changed.push(rectangle.clone());
                        previous_regions.insert_disjoint(rectangle, value);
                    }
                }
                self.replace_region(&mut state, rectangle.clone(), &piece.value);
                if !is_within_any(&rectangle, &changed) {
                    changed.push(rectangle);
                }
            }
        }
        if changed.is_empty() {
            return changed;
        }
        if !self.save_adoption(&mut state, &previous_regions, &changed) {
            changed.clear();
        }
        if let Err(error) = self.check_later_processes(&state, &changed) {
            self.record_failure(&mut state, error);
        }
        changed
    }

    /// Saves the regions in `changed`. Returns false if it has reverted them for a later attempt.
    pub(super) fn save_adoption(
        &self,
        state: &mut RegionState,
        previous_regions: &RangeMap<HeldRegion>,
        changed: &[Rectangle],
    ) -> bool {
        match self.save_changes(state, previous_regions, changed) {
            Ok(()) => {}
            Err(cause @ (StoreError::Full(_) | StoreError::ReadTimeout)) => {
                tracing::debug!(?changed, "postponed an adoption: {cause}");
                let mut parts = list_superseded_parts(previous_regions, &state.regions);
                parts.retain(|part| !part.is_survivor && matches!(cause, StoreError::Full(_)));
                revert_adoption(&mut state.regions, previous_regions, changed);
                for part in parts {
                    match self.delete_archived_originals(state, part) {
                        Ok(()) | Err(StoreError::Full(_)) => {}
                        Err(error) => self.record_failure(state, error),
                    }
                }
                return false;
            }
            Err(error) => self.record_failure(state, error),
        }
        true
    }

    /// Returns the keys for which the descriptor of `piece` becomes this peer's region.
    ///
    /// One that is already superseded only replaces older regions. It may span much of the key space,
    /// and this peer would otherwise have to learn and leave every one of its descendants.
    fn find_adopted_parts(
        &self,
        regions: &RangeMap<HeldRegion>,
        piece: &Piece<Arc<Descriptor>>,
    ) -> Vec<Rectangle> {
        let descriptor = &piece.value;
        let overlapping = || regions.find_overlapping(&piece.rectangle);
        let is_older = |held: &&Piece<HeldRegion>| held.value.as_ref().epoch < descriptor.epoch;
        if piece.is_whole() && overlapping().all(|held| is_older(&held)) {
            let is_relevant = descriptor.list_members().any(|member| member.id == self.peer_id)
                || overlapping().next().is_some();
            return is_relevant.then(|| piece.rectangle.clone()).into_iter().collect();
        }
        overlapping()
            .filter(is_older)
            .filter_map(|held| held.rectangle.intersect(&piece.rectangle))
            .collect()
    }

    /// Gives `rectangle` to `descriptor`.
    pub(super) fn replace_region(
        &self,
        state: &mut RegionState,
        rectangle: Rectangle,
        descriptor: &Arc<Descriptor>,
    ) {
        let predecessors = state.regions.find_overlapping(&rectangle);
        let predecessors = predecessors.map(|piece| (&piece.rectangle, &piece.value.region));
        let mut region = Region::adopt_descriptor(descriptor.clone(), &rectangle, predecessors);
        // A backup lacks the ranges that this peer has entered since. It is a restored holder of those too.
        let slot = descriptor.find_slot(self.peer_id).map(|index| descriptor.slots[index]);
        region.is_restored |= state.lineage.rollback.is_some()
            && state.regions.find_overlapping(&rectangle).next().is_none()
            && slot.is_some_and(|slot| {
                slot.incarnation != self.incarnation && slot.synced_epoch.is_some()
            });
        region.flag_if_displaced(self.peer_id, self.incarnation);
        region.accept_restore(self.peer_id, self.incarnation);
        region.record_complete_epoch(self.peer_id, self.incarnation);
        // A spare of another slot would drop these fragments unasked, although their holder may be gone.
        let keeps_slot = descriptor.find_spare(self.peer_id).is_none_or(|index| {
            let mut previous = state.regions.find_overlapping(&rectangle);
            previous.all(|piece| piece.value.spare_index == Some(index as u8))
        });
        region.has_only_copies &= slot.is_none() && keeps_slot;
        let held = self.hold_region(region, RegionSummary::default());
        if !held.has_spare() {
            self.changed_keys.lock().remove_rectangle(&rectangle);
        }
        if held.slot_index.is_none() {
            self.write_history.lock().remove_writes(&rectangle);
        }
        state.regions.insert(rectangle, held);
    }

    /// Replaces the records of `previous_regions` with those of the regions in `changed`, in one
    /// batch, and brings their summaries up to date.
    fn save_changes(
        &self,
        state: &mut RegionState,
        previous_regions: &RangeMap<HeldRegion>,
        changed: &[Rectangle],
    ) -> Result<(), StoreError> {
        for part in list_superseded_parts(previous_regions, &state.regions) {
            self.create_archive(part)?;
        }
        let mut batch = WriteBatch::default();
        let mut summaries = RangeMap::default();
        previous_regions.iter().for_each(|piece| save_region(&mut batch, &piece.rectangle, None));
        for piece in changed.iter().flat_map(|keys| state.regions.find_overlapping(keys)) {
            if summaries.get(&piece.rectangle).is_some() {
                continue;
            }
            save_region(&mut batch, &piece.rectangle, Some(&piece.value.region));
            let slot_index = piece.value.get_fragment_index();
            let summary = match previous_regions.get(&piece.rectangle) {
                Some(old) if old.value.get_fragment_index() == slot_index => old.value.summary,
                _ => self.summarize_rows(&piece.rectangle, slot_index)?,
            };
            summaries.insert_disjoint(piece.rectangle.clone(), summary);
        }
        let sequence = self.store.write_batch(batch)?;
        for Piece { rectangle, value: summary } in summaries.iter() {
            let held = state.regions.get_mut(rectangle).expect("the region was just listed");
            (held.summary, held.sequence) = (*summary, sequence);
        }
        Ok(())
    }

    pub(super) fn hold_region(&self, region: Region, summary: RegionSummary) -> HeldRegion {
        HeldRegion {
            slot_index: region.descriptor.find_slot(self.peer_id).map(|index| index as u8),
            spare_index: region.descriptor.find_spare(self.peer_id).map(|index| index as u8),
            role: self.compute_role(&region),
            region,
            summary,
            is_caught_up: false,
            is_superseded: false,
            has_matched_holder: false,
            announced_cutoffs: Default::default(),
            sequence: 0,
        }
    }

    /// Gives `held` a changed `region` of the same epoch, which the batch `sequence` has written.
    pub(super) fn update_region(&self, held: &mut HeldRegion, region: Region, sequence: Sequence) {
        *held = HeldRegion {
            is_caught_up: held.is_caught_up,
            announced_cutoffs: std::mem::take(&mut held.announced_cutoffs),
            sequence,
            ..self.hold_region(region, held.summary)
        };
    }

    pub(super) fn summarize_rows(
        &self,
        rectangle: &Rectangle,
        slot_index: Option<u8>,
    ) -> Result<RegionSummary, StoreError> {
        let mut summary = RegionSummary::default();
        self.scan_rows(rectangle, Direction::Forward, |row| {
            let totals = RegionSummary::from_row(row.entry.as_ref(), row.fragments, slot_index);
            let key_bytes = estimate_key_bytes(row.key, &rectangle.interval);
            summary.add_totals(&totals.with_key_bytes(key_bytes));
            ControlFlow::Continue(())
        })?;
        Ok(summary)
    }
}
