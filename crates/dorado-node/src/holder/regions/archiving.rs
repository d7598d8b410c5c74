//! Copies a region's rows to an archive before they are deleted: by the adoption of a higher generation, by a
//! closure, or by a purge that would hide a delete from a later merge.
//!
//! The archive's record is written after the rows and before the adoption, so an interrupted copy is
//! repeated. A store without space for the copy deletes the originals of the rows that it has copied, and
//! continues at the next attempt. Its region then no longer has every entry, and so loses its mark. Meanwhile the
//! remaining originals count as rows of the archive, so a merge needs no space on this peer.

use std::{collections::BTreeMap, ops::ControlFlow};

use dorado_core::{
    Direction, Entry, Key, KeyInterval, RangeId, Rectangle,
    archive::{Archive, HolderEvidence, Origin, select_last_entry, select_settled_counter},
    descriptor::find_counter_generation,
    range_map::{Piece, RangeMap},
    region::{Region, Role},
    restore::select_survivor_slots,
};
use dorado_storage::{Fragment, Row, SpaceClass, StoreError, WriteBatch};

use super::{
    HeldRegion, RegionState, RegionStore,
    archive::{
        StoredRows, copy_row, encode_key, exclude_archived_rows, list_archives, load_archive,
        save_archive, sum_fragment_bytes,
    },
    metadata::save_region,
};
use crate::rpc::{
    Outcome, Reply,
    messages::{ArchivePage, ArchiveRows, Refusal},
};

/// The purged tombstones of one range that a peer keeps. It records only the span of further ones.
const MAX_PURGED_TOMBSTONE_COUNT: usize = 8192;

/// Tombstones that are to be archived. Each map has at most one more than [`MAX_PURGED_TOMBSTONE_COUNT`].
#[derive(Default)]
struct PurgedTombstones {
    deletes: BTreeMap<Key, Entry>,
    /// The span of all deletes.
    span: Option<KeyInterval>,
    /// Every archived write supersedes these, so a span of them would only block its merge.
    closures: BTreeMap<Key, Entry>,
}

impl PurgedTombstones {
    fn add_tombstone(&mut self, key: Key, entry: Entry) {
        let mut rows = &mut self.closures;
        if entry.get_origin() != Origin::Closure {
            let interval = KeyInterval::from_key(&key);
            self.span = Some(self.span.as_ref().unwrap_or(&interval).extend(&interval));
            rows = &mut self.deletes;
        }
        if rows.len() <= MAX_PURGED_TOMBSTONE_COUNT {
            rows.insert(key, entry);
        }
    }

    fn is_empty(&self) -> bool {
        self.deletes.is_empty() && self.closures.is_empty()
    }
}

/// A part of a region for which a higher generation is adopted.
pub(super) struct SupersededPart<'a> {
    rectangle: Rectangle,
    previous: &'a Piece<HeldRegion>,
    next_generation: u32,
    /// True for a survivor of an accepted restore, whose rows continue in that generation.
    pub is_survivor: bool,
}

/// Returns the parts of `previous_regions` for which `regions` has a higher generation.
pub(super) fn list_superseded_parts<'a>(
    previous_regions: &'a RangeMap<HeldRegion>,
    regions: &RangeMap<HeldRegion>,
) -> Vec<SupersededPart<'a>> {
    let mut parts = Vec::new();
    for previous in previous_regions.iter() {
        for adopted in regions.find_overlapping(&previous.rectangle) {
            let descriptor = &adopted.value.region.descriptor;
            let next_generation = descriptor.get_generation();
            let is_survivor = (adopted.value.slot_index)
                .is_some_and(|index| select_survivor_slots(descriptor).contains(index.into()));
            if next_generation > previous.value.region.descriptor.get_generation()
                && let Some(rectangle) = adopted.rectangle.intersect(&previous.rectangle)
            {
                parts.push(SupersededPart { rectangle, previous, next_generation, is_survivor });
            }
        }
    }
    parts
}

/// Returns true if the region of `archive` still has the originals of rows that the archive lacks.
pub(super) fn has_originals(regions: &RangeMap<HeldRegion>, archive: &Archive) -> bool {
    let is_moving = |Piece { rectangle, value: HeldRegion { region, .. } }: &Piece<HeldRegion>| {
        region.descriptor.get_generation() == archive.generation
            && rectangle.contains_rectangle(&archive.rectangle)
            && Region::list_marks(&archive.rectangle, [(rectangle, region)]).is_empty()
    };
    archive.copy_id.is_none()
        && archive.next_generation > 0
        && regions.find_overlapping(&archive.rectangle).any(is_moving)
}

/// Adds to the `archived` row what `row` has, and returns true if that has changed it.
fn unite_rows(generation: u32, archived: &mut Row, row: Row) -> bool {
    let previous = (archived.entry, archived.fragments.len());
    archived.entry = select_last_entry(generation, row.entry.into_iter().chain(archived.entry));
    let get_name = |fragment: &Fragment| (fragment.info.write_id, fragment.info.index);
    for fragment in row.fragments {
        if archived.fragments.iter().all(|other| get_name(other) != get_name(&fragment)) {
            archived.fragments.push(fragment);
        }
    }
    previous != (archived.entry, archived.fragments.len())
}

impl RegionStore {
    fn describe_archive(&self, part: &SupersededPart) -> Result<Archive, StoreError> {
        let Piece { rectangle, value: HeldRegion { region, .. } } = part.previous;
        let (descriptor, generation) = (&region.descriptor, region.descriptor.get_generation());
        let settled_counter = (region.synced_mark)
            .filter(|mark| mark.get_generation() == generation && !descriptor.has_open_loss)
            .map_or(0, |mark| select_settled_counter(generation, mark.settled_counter));
        let marks = Region::list_marks(&part.rectangle, [(rectangle, region)]);
        let synced_mark = Region::combine_marks(&part.rectangle, &marks);
        let role =
            Region { synced_mark, ..region.clone() }.get_role(self.peer_id, self.incarnation);
        let entry_epoch =
            synced_mark.filter(|_| role >= Role::StandIn).map(|mark| mark.entry_epoch);
        let holder = descriptor.find_slot(self.peer_id).zip(entry_epoch);
        // An interrupted move has saved the evidence of the mark that it has discarded.
        let stored = load_archive(&self.store, generation, part.rectangle.clone())?;
        let evidence = stored.evidence.unite(HolderEvidence::new(descriptor, holder));
        Ok(Archive { settled_counter, evidence, next_generation: part.next_generation, ..stored })
    }

    /// Returns the archives whose originals may remain in `part`, because this peer has never had the entries of
    /// its generation. Those rows would otherwise count as writes of that generation.
    fn list_earlier_archives(&self, part: &SupersededPart) -> Result<Vec<Archive>, StoreError> {
        let Piece { rectangle, value: HeldRegion { region, .. } } = part.previous;
        let generation = region.descriptor.get_generation();
        let marks = Region::list_marks(&part.rectangle, [(rectangle, region)]);
        match marks.iter().any(|(_, mark)| mark.get_generation() == generation) {
            true => Ok(Vec::new()),
            false => self.list_own_archives_before(generation),
        }
    }

    /// Returns one of this peer's own archives for each generation before `generation`.
    fn list_own_archives_before(&self, generation: u32) -> Result<Vec<Archive>, StoreError> {
        let mut archives = list_archives(&self.store)?;
        archives.retain(|x| x.generation < generation && x.copy_id.is_none());
        archives.dedup_by_key(|archive| archive.generation);
        Ok(archives)
    }

    /// Returns true if one of `earlier_archives` has all of `row`.
    fn is_leftover_row(
        &self,
        earlier_archives: &[Archive],
        key: &Key,
        row: &Row,
    ) -> Result<bool, StoreError> {
        for earlier in earlier_archives {
            let mut archived = self.read_archived_row(earlier, key)?;
            if archived.entry == row.entry
                && !unite_rows(earlier.generation, &mut archived, row.clone())
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn read_archived_row(&self, archive: &Archive, key: &Key) -> Result<Row, StoreError> {
        let row = self.store.read_row(&encode_key(archive, key), copy_row)?;
        Ok(row.transpose()?.unwrap_or_default())
    }

    /// Passes each row of `part` that `archive` is to have, with its archived row, to `visit` until that returns false.
    fn visit_original_rows(
        &self,
        part: &SupersededPart,
        archive: &Archive,
        mut visit: impl FnMut(Key, Row, Row) -> Result<bool, StoreError>,
    ) -> Result<(), StoreError> {
        let KeyInterval { start, end } = exclude_archived_rows(&archive.rectangle.interval);
        let (mut next_key, earlier_archives) = (Some(start), self.list_earlier_archives(part)?);
        while let Some(start) = next_key {
            let rows;
            (rows, next_key) =
                self.read_stored_rows(archive, &KeyInterval { start, end: end.clone() }, 0)?;
            for (key, row) in rows {
                let is_leftover = self.is_leftover_row(&earlier_archives, &key, &row)?;
                let archived = self.read_archived_row(archive, &key)?;
                if !is_leftover && !visit(key, row, archived)? {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Reads a batch of the rows of `archive` in `interval`, each united with its original.
    pub(super) fn read_rows_with_originals(
        &self,
        archive: &Archive,
        interval: &KeyInterval,
    ) -> Result<StoredRows, StoreError> {
        let (archived, archived_end) = self.read_archived_rows(archive, interval)?;
        let (originals, end) =
            self.read_stored_rows(archive, &exclude_archived_rows(interval), 0)?;
        let (mut rows, end) =
            (BTreeMap::from_iter(archived), end.into_iter().chain(archived_end).min());
        // A region that is moving its rows has no mark.
        let earlier_archives = self.list_own_archives_before(archive.generation)?;
        for (key, row) in originals {
            if !self.is_leftover_row(&earlier_archives, &key, &row)? {
                unite_rows(archive.generation, rows.entry(key).or_default(), row);
            }
        }
        rows.retain(|key, _| end.as_ref().is_none_or(|end| key < end));
        Ok((rows.into_iter().collect(), end))
    }

    fn copy_to_archive(
        &self,
        archive: &Archive,
        key: &Key,
        row: Row,
        mut archived: Row,
    ) -> Result<(), StoreError> {
        let previous_bytes = sum_fragment_bytes(&archived);
        if !unite_rows(archive.generation, &mut archived, row) {
            return Ok(());
        }
        let (added_bytes, mut batch) =
            (sum_fragment_bytes(&archived) - previous_bytes, WriteBatch::default());
        // Repair may have used up its own reserve on the way to the loss.
        batch.set_space_class(SpaceClass::Sync);
        batch.put_row(encode_key(archive, key), archived);
        self.write_archive_batch(batch, added_bytes)
    }

    fn save_archive_record(&self, archive: &Archive) -> Result<(), StoreError> {
        let mut batch = WriteBatch::default();
        save_archive(&mut batch, archive);
        self.write_archive_batch(batch, 0)
    }

    pub(super) fn create_archive(&self, part: SupersededPart) -> Result<(), StoreError> {
        let mut archive = self.describe_archive(&part)?;
        let mut has_rows = false;
        if part.is_survivor {
            archive.settled_counter = 0;
            archive.record_release(&part.rectangle.interval, part.next_generation);
        } else {
            self.visit_original_rows(&part, &archive, |key, row, archived| {
                has_rows = true;
                self.copy_to_archive(&archive, &key, row, archived).map(|()| true)
            })?;
        }
        if has_rows || archive.settled_counter > 0 || archive.evidence.count_holders() > 0 {
            self.save_archive_record(&archive)?;
        }
        Ok(())
    }

    /// Each row goes to the archive of the generation that has written it.
    pub fn handle_archive_rows(&self, ArchiveRows(versions): ArchiveRows) -> Outcome<()> {
        let state = self.state.write();
        let mut archives = list_archives(&self.store)?;
        for (key, version) in versions.into_iter().filter(|(key, _)| key.validate().is_ok()) {
            let row = self.store.read_row(&key, copy_row)?.transpose()?.unwrap_or_default();
            let key_rectangle = Rectangle::from_key(&key);
            let Some(piece) = (state.regions.find_overlapping(&key_rectangle).next())
                .filter(|_| row.entry.is_some_and(|entry| entry.version == version))
            else {
                continue;
            };
            let (generation, rectangle) =
                (find_counter_generation(version.counter), piece.rectangle.clone());
            let archive = Archive { generation, rectangle, ..Archive::default() };
            let covers_key = |other: &Archive| {
                (other.generation, other.copy_id) == (generation, None)
                    && other.rectangle.contains_key(&key)
            };
            if !archives.iter().any(covers_key) {
                self.save_archive_record(&archive)?;
                archives.push(archive.clone());
            }
            self.copy_to_archive(&archive, &key, row, self.read_archived_row(&archive, &key)?)?;
        }
        Ok(Reply { value: (), sequence: self.store.get_last_sequence() })
    }

    /// Archives the tombstones that the next step of a purge removes, if an earlier generation of `range` may have
    /// archives. Every holder does so before that step.
    pub fn archive_sealed_tombstones(&self, range: &RangeId) -> Result<(), Refusal> {
        let state = self.state.write();
        let descriptor = &state.check_range(range, Role::Synced)?.region.descriptor;
        if descriptor.get_generation() == 0 {
            return Ok(());
        }
        let mut tombstones = PurgedTombstones::default();
        self.scan_rows(&range.rectangle, Direction::Forward, |row| {
            if let Some(entry) =
                row.entry.filter(|x| x.is_tombstone && descriptor.counters.is_sealed(x.version))
            {
                tombstones.add_tombstone(Key::from(row.key), entry);
            }
            ControlFlow::Continue(())
        })?;
        if tombstones.is_empty() {
            return Ok(());
        }
        let archive =
            load_archive(&self.store, descriptor.get_generation(), range.rectangle.clone())?;
        Ok(self.archive_tombstones(archive, tombstones)?)
    }

    /// Adds what another holder's `pages` show of the purges in the generation of `range` to this peer's archive.
    pub fn copy_purged_tombstones(
        &self,
        range: &RangeId,
        pages: Vec<ArchivePage>,
    ) -> Result<(), Refusal> {
        let state = self.state.write();
        let descriptor = &state.check_range(range, Role::Unsynced)?.region.descriptor;
        let (generation, rectangle) = (descriptor.get_generation(), &range.rectangle);
        let stored = load_archive(&self.store, generation, rectangle.clone())?;
        let (mut archive, mut entries) = (stored.clone(), Vec::<(Key, Entry)>::new());
        for ArchivePage { archive: source, rows } in pages {
            if source.generation == generation && source.rectangle.overlaps(rectangle) {
                let span = source.purged_span.map(|span| span.intersect(&rectangle.interval));
                span.iter().filter(|x| !x.is_empty()).for_each(|x| archive.record_purge(x));
                entries.extend(rows.into_iter().filter_map(|row| Some((row.key, row.entry?))));
            }
        }
        entries.sort_by(|x, y| (&x.0, y.1.version).cmp(&(&y.0, x.1.version)));
        entries.dedup_by(|next, newest| next.0 == newest.0);
        let mut tombstones = PurgedTombstones::default();
        for (key, entry) in entries {
            if entry.is_tombstone && key.validate().is_ok() && rectangle.contains_key(&key) {
                let own = self.read_archived_row(&archive, &key)?.entry;
                if own.is_none_or(|own| own.version < entry.version) {
                    tombstones.add_tombstone(key, entry);
                }
            }
        }
        if !tombstones.is_empty() || archive != stored {
            self.archive_tombstones(archive, tombstones)?;
        }
        Ok(())
    }

    /// Saves `archive` with `tombstones`. It records only the span of the deletes if they are too many, or have no space.
    fn archive_tombstones(
        &self,
        mut archive: Archive,
        PurgedTombstones { mut deletes, span, closures }: PurgedTombstones,
    ) -> Result<(), StoreError> {
        let KeyInterval { start, end } = archive.rectangle.interval.clone();
        let (mut delete_count, mut closure_count, mut next_key) = (deletes.len(), 0, Some(start));
        while let Some(start) = next_key {
            let rows;
            (rows, next_key) =
                self.read_archived_rows(&archive, &KeyInterval { start, end: end.clone() })?;
            for (_, row) in rows.iter().filter(|(key, _)| !deletes.contains_key(key)) {
                match row.entry.map(|entry| entry.get_origin()) {
                    Some(Origin::Closure) => closure_count += 1,
                    _ => delete_count += 1,
                }
            }
        }
        if delete_count > MAX_PURGED_TOMBSTONE_COUNT {
            span.iter().for_each(|span| archive.record_purge(span));
            deletes.clear();
        }
        let free_count = MAX_PURGED_TOMBSTONE_COUNT.saturating_sub(closure_count);
        let mut batch = WriteBatch::default();
        for (key, entry) in deletes.into_iter().chain(closures.into_iter().take(free_count)) {
            batch.put_row(
                encode_key(&archive, &key),
                Row { entry: Some(entry), fragments: Vec::new() },
            );
        }
        save_archive(&mut batch, &archive);
        match self.write_archive_batch(batch, 0) {
            // A purge must free space on a full peer.
            Err(StoreError::Full(_)) => {}
            result => return result,
        }
        span.iter().for_each(|span| archive.record_purge(span));
        self.save_archive_record(&archive)
    }

    /// Deletes the first rows of `part` that are archived. Its region serves nothing.
    pub(super) fn delete_archived_originals(
        &self,
        state: &mut RegionState,
        part: SupersededPart,
    ) -> Result<(), StoreError> {
        let rectangle = &part.previous.rectangle;
        let held = state.regions.get_mut(rectangle).expect("the adoption was reverted");
        let mut region = held.region.clone();
        let list_marks = |other| Region::list_marks(other, [(rectangle, &held.region)]);
        region.partial_marks =
            rectangle.subtract(&part.rectangle).iter().flat_map(list_marks).collect();
        region.synced_mark = None;
        let archive = Archive { settled_counter: 0, ..self.describe_archive(&part)? };
        let mut batch = WriteBatch::default();
        self.visit_original_rows(&part, &archive, |key, row, mut archived| {
            let is_archived = !unite_rows(archive.generation, &mut archived, row);
            if is_archived {
                batch.put_row(key, Row::default());
            }
            Ok(is_archived)
        })?;
        if batch.is_empty()
            && region == held.region
            && list_archives(&self.store)?.contains(&archive)
        {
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use dorado_core::{Contact, Descriptor, FragmentInfo, Incarnation, PeerId, Version, WriteId};
    use dorado_runtime::{Runtime, TokioRuntime};
    use dorado_storage::{FileSystem, MemoryFileSystem, StoreOptions};

    use super::*;
    use crate::rpc::messages::ReadArchives;

    #[test]
    fn full_peer_offers_no_leftover_row_as_a_write_of_the_next_generation() {
        let executor = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let _context = executor.enter();
        let runtime: Arc<dyn Runtime> = Arc::new(TokioRuntime::from_current());
        let file_system: Arc<dyn FileSystem> = Arc::new(MemoryFileSystem::new());
        let options =
            StoreOptions { storage_limit_bytes: Some(1 << 20), ..StoreOptions::for_simulation() };
        let store = RegionStore::open_store(&options, &file_system, &runtime).unwrap();
        let regions = RegionStore::load(store, PeerId([0; 16]), Incarnation(1), runtime).unwrap();
        let holders = std::array::from_fn(|index| {
            (Contact { id: PeerId([index as u8; 16]), address: ([0; 4], 1).into() }, Incarnation(1))
        });
        let adopt_generation = |generation| {
            let rectangle = Rectangle::default();
            let value = Descriptor::start_generation(rectangle.clone(), generation, holders).into();
            !regions.adopt_descriptors(vec![Piece { rectangle, value }]).is_empty()
        };
        let put_row = |key: String| {
            let (data, write_id) = (vec![0; 1000], WriteId(7));
            let entry = Some(Entry::new(Version { counter: 1, write_id }, Some(&data)));
            let info =
                FragmentInfo { write_id, index: 0, counter: 1, stored_epoch: 0, length: 1000 };
            let fragments = vec![Fragment { info, data: Some(data.into()) }];
            let mut batch = WriteBatch::default();
            batch.put_row(Key::from(key), Row { entry, fragments });
            regions.store.write_batch(batch).is_ok()
        };
        assert!(adopt_generation(0) && put_row("leftover".into()) && adopt_generation(1));
        assert!((0..2000).any(|index| !put_row(format!("new/{index}"))), "the store is not full");
        assert!(!adopt_generation(2), "the adoption is not postponed");

        let request = ReadArchives { interval: KeyInterval::default(), has_data: false };
        let (pages, _) = regions.handle_read_archives(request).unwrap();
        let first_keys = pages.iter().map(|x| (x.archive.generation, x.rows[0].key.to_string()));
        assert_eq!(Vec::from_iter(first_keys), [(0, "leftover".into()), (1, "new/0".into())]);
    }
}
