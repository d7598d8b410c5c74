//! Copies a region's rows to an archive, before the adoption of a higher generation deletes them.
//!
//! The archive's record is written after the rows and before the adoption, so an interrupted copy is
//! repeated. A store without space for the copy deletes the originals of the rows that it has copied, and
//! continues at the next attempt. Its region then no longer has every entry, and so loses its mark.

use std::sync::atomic::Ordering::Relaxed;

use dorado_core::{
    Key, KeyInterval, Rectangle,
    archive::{Archive, select_settled_counter},
    range_map::{Piece, RangeMap},
    region::Region,
    restore::select_survivor_slots,
};
use dorado_storage::{Fragment, Row, SpaceClass, StoreError, WriteBatch};

use super::{
    HeldRegion, RegionState, RegionStore,
    archive::{
        copy_row, encode_key, exclude_archived_rows, list_archives, save_archive,
        sum_fragment_bytes,
    },
    metadata::save_region,
};

/// Returns the parts of `previous_regions` for which `regions` has a higher generation. The survivors of an
/// accepted restore are exempt, because their rows continue in that generation.
pub(super) fn list_superseded_parts<'a>(
    previous_regions: &'a RangeMap<HeldRegion>,
    regions: &RangeMap<HeldRegion>,
) -> Vec<(Rectangle, &'a Piece<HeldRegion>)> {
    let mut parts = Vec::new();
    for previous in previous_regions.iter() {
        for adopted in regions.find_overlapping(&previous.rectangle) {
            let descriptor = &adopted.value.region.descriptor;
            let is_survivor = |index: u8| select_survivor_slots(descriptor).contains(index.into());
            if descriptor.get_generation() > previous.value.region.descriptor.get_generation()
                && !adopted.value.slot_index.is_some_and(is_survivor)
            {
                let part = adopted.rectangle.intersect(&previous.rectangle);
                parts.extend(part.map(|part| (part, previous)));
            }
        }
    }
    parts
}

/// Adds to the `archived` row what `row` has, and returns true if that has changed it.
fn unite_rows(archived: &mut Row, row: Row) -> bool {
    let previous = (archived.entry, archived.fragments.len());
    archived.entry = row.entry.into_iter().chain(archived.entry).max_by_key(|x| x.get_rank());
    let get_name = |fragment: &Fragment| (fragment.info.write_id, fragment.info.index);
    for fragment in row.fragments {
        if archived.fragments.iter().all(|other| get_name(other) != get_name(&fragment)) {
            archived.fragments.push(fragment);
        }
    }
    previous != (archived.entry, archived.fragments.len())
}

impl RegionStore {
    fn describe_archive(
        &self,
        rectangle: Rectangle,
        region: &Region,
    ) -> Result<Archive, StoreError> {
        let generation = region.descriptor.get_generation();
        let settled_counter = (region.synced_mark)
            .filter(|mark| mark.get_generation() == generation && !region.descriptor.has_open_loss)
            .map_or(0, |mark| select_settled_counter(generation, mark.settled_counter));
        let released = (list_archives(&self.store)?.into_iter())
            .find(|other| other.generation == generation && other.rectangle == rectangle)
            .and_then(|other| other.released);
        Ok(Archive { generation, rectangle, settled_counter, released })
    }

    /// Passes each row that `archive` is to have, with its archived row, to `visit` until that returns false.
    fn visit_original_rows(
        &self,
        archive: &Archive,
        mut visit: impl FnMut(Key, Row, Row) -> Result<bool, StoreError>,
    ) -> Result<(), StoreError> {
        let KeyInterval { start, end } = exclude_archived_rows(&archive.rectangle.interval);
        let mut next_key = Some(start);
        while let Some(start) = next_key {
            let rows;
            (rows, next_key) =
                self.read_stored_rows(archive, &KeyInterval { start, end: end.clone() }, 0)?;
            for (key, row) in rows {
                let archived = self.store.read_row(&encode_key(archive, &key), copy_row)?;
                if !visit(key, row, archived.transpose()?.unwrap_or_default())? {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    pub(super) fn create_archive(
        &self,
        part: Rectangle,
        region: &Region,
    ) -> Result<(), StoreError> {
        let archive = self.describe_archive(part, region)?;
        let mut has_rows = false;
        self.visit_original_rows(&archive, |key, row, mut archived| {
            has_rows = true;
            let previous_bytes = sum_fragment_bytes(&archived);
            if unite_rows(&mut archived, row) {
                let (added_bytes, mut batch) =
                    (sum_fragment_bytes(&archived) - previous_bytes, WriteBatch::default());
                // Repair may have used up its own reserve on the way to the loss.
                batch.set_space_class(SpaceClass::Sync);
                batch.put_row(encode_key(&archive, &key), archived);
                self.store.write_batch(batch)?;
                self.archived_bytes.fetch_add(added_bytes, Relaxed);
            }
            Ok(true)
        })?;
        if has_rows || archive.settled_counter > 0 {
            let mut batch = WriteBatch::default();
            save_archive(&mut batch, &archive);
            self.store.write_batch(batch)?;
        }
        Ok(())
    }

    /// Deletes the first rows of `part` that are archived. Its region, `rectangle`, serves nothing.
    pub(super) fn delete_archived_originals(
        &self,
        state: &mut RegionState,
        part: Rectangle,
        rectangle: &Rectangle,
    ) -> Result<(), StoreError> {
        let held = state.regions.get_mut(rectangle).expect("the adoption was reverted");
        let mut region = held.region.clone();
        let list_marks = |other| Region::list_marks(other, [(rectangle, &held.region)]);
        region.partial_marks = rectangle.subtract(&part).iter().flat_map(list_marks).collect();
        region.synced_mark = None;
        let archive = self.describe_archive(part, &region)?;
        let mut batch = WriteBatch::default();
        self.visit_original_rows(&archive, |key, row, mut archived| {
            let is_archived = !unite_rows(&mut archived, row);
            if is_archived {
                batch.put_row(key, Row::default());
            }
            Ok(is_archived)
        })?;
        if batch.is_empty() {
            return Ok(());
        }
        save_archive(&mut batch, &archive);
        save_region(&mut batch, rectangle, Some(&region));
        held.sequence = self.store.write_batch(batch)?;
        held.region = region;
        held.summary = self.summarize_rows(rectangle, held.get_fragment_index())?;
        Ok(())
    }
}
