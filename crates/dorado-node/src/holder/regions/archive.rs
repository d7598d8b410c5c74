//! Stores, reads and deletes the archived rows of superseded generations. [`super::archiving`] creates them.
//!
//! An archived row is a row of the store whose key is `0xFF`, the generation and the original key. No
//! UTF-8 key has that byte, so those rows follow all others. A copy of another peer's archive has `u32::MAX` and
//! its id instead of the generation. A metadata record describes each archive. It outlives
//! its rows, because it shows that outdated archives which appear later must not be merged.

use std::{collections::BTreeMap, ops::ControlFlow, sync::atomic::Ordering::Relaxed};

use bytes::Bytes;
use dorado_core::{Direction, Key, KeyInterval, Rectangle, archive::Archive, packing};
use dorado_storage::{Fragment, Row, RowView, Store, StoreError, WriteBatch};

use super::{
    RegionState, RegionStore,
    archiving::has_originals,
    migration::decode_archive,
    selection::{MAX_BATCH_BYTES, MAX_BATCH_ROW_COUNT},
};
use crate::rpc::{
    Outcome, Reply,
    messages::{
        ArchivePage, ArchiveState, ArchivedRow, ArchivedWriteName, DiscardArchivedRows,
        FindArchives, ReadArchives, Refusal,
    },
};

/// The digit is the version of the layout of its rows.
pub(super) const ARCHIVE_RECORD_PREFIX: &[u8] = b"archive1/";
const ROW_PREFIX: [u8; 1] = [0xFF];

/// Rows in key order, and the key at which the next batch starts.
pub(super) type StoredRows = (Vec<(Key, Row)>, Option<Key>);

/// Returns the part of `interval` that precedes the archived rows.
pub fn exclude_archived_rows(interval: &KeyInterval) -> KeyInterval {
    let end = interval.end.clone().or_else(|| Some(Key::from(&ROW_PREFIX[..])));
    KeyInterval { start: interval.start.clone(), end }
}

/// Returns `row` with the data of its intact fragments.
pub(super) fn copy_row(row: &RowView) -> Result<Row, StoreError> {
    let mut fragments = Vec::new();
    for (position, &info) in row.fragments.iter().enumerate() {
        let data = row.verify_fragment(position)?;
        fragments.extend(data.map(|data| Fragment { info, data: Some(Bytes::from(data)) }));
    }
    Ok(Row { fragments, ..row.to_row() })
}

pub(super) fn sum_fragment_bytes(row: &Row) -> i64 {
    row.fragments.iter().map(|fragment| i64::from(fragment.info.length)).sum()
}

fn get_record_name(archive: &Archive) -> Vec<u8> {
    let copy_id = Vec::from_iter(archive.copy_id.into_iter().flat_map(u64::to_be_bytes));
    [ARCHIVE_RECORD_PREFIX, &packing::encode(&(archive.generation, &archive.rectangle)), &copy_id]
        .concat()
}

pub(super) fn save_archive(batch: &mut WriteBatch, archive: &Archive) {
    batch.put_metadata(get_record_name(archive), Some(packing::encode(archive)));
}

pub(super) fn encode_key(archive: &Archive, key: &[u8]) -> Key {
    let encoded = match archive.copy_id {
        Some(id) => [&ROW_PREFIX[..], &u32::MAX.to_be_bytes(), &id.to_be_bytes(), key].concat(),
        None => [&ROW_PREFIX[..], &archive.generation.to_be_bytes(), key].concat(),
    };
    Key::from(&encoded[..])
}

pub(super) fn list_archives(store: &Store) -> Result<Vec<Archive>, StoreError> {
    let records = store.list_metadata().into_iter();
    let records = records.filter(|(name, _)| name.starts_with(ARCHIVE_RECORD_PREFIX));
    records.map(|(name, record)| decode_archive(&name, &record)).collect()
}

/// Returns this peer's own archive of `generation` and `rectangle`, which may not be stored yet.
pub(super) fn load_archive(
    store: &Store,
    generation: u32,
    rectangle: Rectangle,
) -> Result<Archive, StoreError> {
    let stored = list_archives(store)?.into_iter().find(|other| {
        (other.generation, &other.rectangle, other.copy_id) == (generation, &rectangle, None)
    });
    Ok(stored.unwrap_or(Archive { generation, rectangle, ..Archive::default() }))
}

/// Records that the archives may have lost rows, so that an absent key no longer shows a delete.
pub(super) fn discard_settled_counters(
    store: &Store,
    batch: &mut WriteBatch,
) -> Result<(), StoreError> {
    for archive in list_archives(store)? {
        save_archive(batch, &archive.to_incomplete());
    }
    Ok(())
}

pub(super) fn create_page(archive: Archive, rows: Vec<(Key, Row)>, has_data: bool) -> ArchivePage {
    let convert_fragment = |Fragment { info, data }| {
        Some((info.write_id, info.index, if has_data { data? } else { Bytes::new() }))
    };
    let convert_row = |(key, row): (Key, Row)| {
        let fragments = row.fragments.into_iter().filter_map(convert_fragment).collect();
        ArchivedRow { key, entry: row.entry, fragments }
    };
    ArchivePage { archive, rows: rows.into_iter().map(convert_row).collect() }
}

impl RegionStore {
    /// Writes `batch`, which adds `added_bytes` of archived fragments.
    pub(super) fn write_archive_batch(
        &self,
        batch: WriteBatch,
        added_bytes: i64,
    ) -> Result<(), StoreError> {
        if !batch.is_empty() {
            self.store.write_batch(batch)?;
            self.archived_bytes.fetch_add(added_bytes, Relaxed);
        }
        Ok(())
    }

    pub fn get_archived_bytes(&self) -> u64 {
        self.archived_bytes.load(Relaxed) as u64
    }

    pub(super) fn load_archived_bytes(&self) -> Result<(), StoreError> {
        let interval = KeyInterval { start: Key::from(&ROW_PREFIX[..]), end: None };
        let count_row = |row: &RowView| {
            self.archived_bytes.fetch_add(sum_fragment_bytes(&row.to_row()), Relaxed);
            ControlFlow::Continue(())
        };
        self.store.scan_rows(&interval, Direction::Forward, count_row).map(drop)
    }

    /// Reads a batch of the store's rows in `interval` that have the hashes of `archive`. It removes
    /// `header_bytes` from each key.
    pub(super) fn read_stored_rows(
        &self,
        archive: &Archive,
        interval: &KeyInterval,
        header_bytes: usize,
    ) -> Result<StoredRows, StoreError> {
        let (mut rows, mut next_key, mut byte_count) = (Vec::new(), None, 0);
        self.store.scan_rows(interval, Direction::Forward, |row| {
            let key = &row.key[header_bytes..];
            if rows.len() == MAX_BATCH_ROW_COUNT || byte_count >= MAX_BATCH_BYTES {
                next_key = Some(Key::from(key));
                return ControlFlow::Break(());
            }
            if archive.rectangle.hashes.contains_key(key) {
                let lengths = row.fragments.iter().map(|info| info.length as usize);
                byte_count += key.len() + lengths.sum::<usize>();
                rows.push(copy_row(row).map(|row| (Key::from(key), row)));
            }
            ControlFlow::Continue(())
        })?;
        Ok((rows.into_iter().collect::<Result<_, _>>()?, next_key))
    }

    pub(super) fn read_archived_rows(
        &self,
        archive: &Archive,
        interval: &KeyInterval,
    ) -> Result<StoredRows, StoreError> {
        let start = encode_key(archive, &interval.start);
        let end = Some(encode_key(archive, interval.end.as_deref().unwrap_or(&ROW_PREFIX)));
        self.read_stored_rows(archive, &KeyInterval { start, end }, encode_key(archive, &[]).len())
    }

    pub fn list_archive_intervals(&self) -> Result<Vec<KeyInterval>, StoreError> {
        Ok(list_archives(&self.store)?
            .into_iter()
            .map(|archive| archive.rectangle.interval)
            .collect())
    }

    /// Returns each archive that overlaps `interval`.
    pub fn list_archive_states(
        &self,
        interval: &KeyInterval,
    ) -> Result<Vec<ArchiveState>, StoreError> {
        let add_state = |archive: Archive| {
            let KeyInterval { start, end } = &archive.rectangle.interval;
            let start = encode_key(&archive, start);
            let end = Some(encode_key(&archive, end.as_deref().unwrap_or(&ROW_PREFIX)));
            let (header_bytes, mut has_rows) = (encode_key(&archive, &[]).len(), false);
            self.store.scan_rows(&KeyInterval { start, end }, Direction::Forward, |row| {
                has_rows = archive.rectangle.hashes.contains_key(&row.key[header_bytes..]);
                if has_rows { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            })?;
            Ok(ArchiveState { archive, has_rows })
        };
        let archives = list_archives(&self.store)?.into_iter();
        archives
            .filter(|archive| archive.rectangle.interval.overlaps(interval))
            .map(add_state)
            .collect()
    }

    /// Does the same, but fails while an adoption waits for space, unless archives stand for the superseded rows.
    /// A request with an empty interval waits for the adoption of its descriptors.
    pub fn find_archives(&self, request: &FindArchives) -> Result<Vec<ArchiveState>, Refusal> {
        let state = self.state.read();
        let (mut archives, mut recorded) =
            (self.list_archive_states(&request.interval)?, Vec::new());
        for ArchiveState { archive, has_rows } in &mut archives {
            if has_originals(&state.regions, archive) {
                *has_rows = true;
                recorded.push(archive.rectangle.clone());
            }
        }
        let unrecorded = match request.interval.is_empty() {
            true => request.descriptors.iter().map(|x| x.get_rectangle()).collect(),
            false => Rectangle::from(request.interval.clone()).subtract_all(&recorded),
        };
        let mut regions = unrecorded.iter().flat_map(|part| state.regions.find_overlapping(part));
        if regions.any(|piece| piece.value.is_superseded) {
            return Err(Refusal::Full);
        }
        Ok(archives)
    }

    /// Returns the pages of the archives that overlap `interval`, and the key from which they are incomplete.
    pub fn handle_read_archives(
        &self,
        ReadArchives { mut interval, has_data }: ReadArchives,
    ) -> Result<(Vec<ArchivePage>, Option<Key>), Refusal> {
        // A row that is released after the read of its record would look like a purged delete.
        let state = self.state.read();
        let mut archives = list_archives(&self.store)?;
        archives.sort_by_key(|archive| archive.rectangle.get_corner());
        let (mut pages, mut next_key) = (Vec::<ArchivePage>::new(), None);
        for archive in archives {
            let part = interval.intersect(&archive.rectangle.interval);
            if part.is_empty() {
                continue;
            }
            // Only archives with a common first key share a reply, which bounds its size.
            if pages.iter().any(|page| page.rows.first().is_some_and(|row| row.key < part.start)) {
                return Ok((pages, Some(part.start)));
            }
            let (rows, end) = match has_originals(&state.regions, &archive) {
                true => self.read_rows_with_originals(&archive, &part)?,
                false => self.read_archived_rows(&archive, &part)?,
            };
            next_key = end.or(next_key);
            interval.end = next_key.clone().or(interval.end);
            pages.push(create_page(archive, rows, has_data));
        }
        Ok((pages, next_key))
    }

    /// Deletes the entry and the fragments of each named write. A row may also have fragments of a write
    /// whose entries are on peers that have not returned.
    /// A full store deletes as many as fit.
    pub fn handle_discard_archived_rows(&self, request: DiscardArchivedRows) -> Outcome<()> {
        let mut state = self.state.write();
        let (mut names, mut batch_size) = (&request.0[..], request.0.len());
        while let Some(batch) = names.chunks(batch_size.max(1)).next() {
            match self.discard_archived_rows(&mut state, batch) {
                Ok(()) => names = &names[batch.len()..],
                Err(StoreError::Full(_)) if batch.len() > 1 => batch_size = batch.len() / 2,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(Reply { value: (), sequence: self.store.get_last_sequence() })
    }

    fn discard_archived_rows(
        &self,
        state: &mut RegionState,
        names: &[ArchivedWriteName],
    ) -> Result<(), StoreError> {
        let mut changed_rectangles = Vec::new();
        let (mut batch, mut rows, mut removed_bytes) = (WriteBatch::default(), BTreeMap::new(), 0);
        for mut archive in list_archives(&self.store)? {
            let (previous, has_originals) =
                (archive.clone(), has_originals(&state.regions, &archive));
            let regions =
                state.regions.find_overlapping(&archive.rectangle).filter(|_| has_originals);
            changed_rectangles.extend(regions.map(|piece| piece.rectangle.clone()));
            for name in names.iter().filter(|name| {
                previous.accepts_release(name.generation, name.closed_generation)
                    && previous.rectangle.contains_key(&name.key)
            }) {
                let original_key = has_originals.then(|| name.key.clone());
                for key in original_key.into_iter().chain([encode_key(&archive, &name.key)]) {
                    let mut row: Row = match rows.remove(&key) {
                        Some(row) => row,
                        None => self.store.read_row(&key, |row| row.to_row())?.unwrap_or_default(),
                    };
                    let previous_bytes = sum_fragment_bytes(&row);
                    row.entry.take_if(|entry| entry.version == name.version);
                    row.fragments.retain(|x| x.info.write_id != name.version.write_id);
                    if key != name.key {
                        removed_bytes += previous_bytes - sum_fragment_bytes(&row);
                    }
                    rows.insert(key, row);
                }
                // The range's own generation has only the rows of `archive_sealed_tombstones`.
                if name.generation < name.closed_generation {
                    archive
                        .record_release(&KeyInterval::from_key(&name.key), name.closed_generation);
                }
            }
            if archive != previous {
                save_archive(&mut batch, &archive);
            }
        }
        rows.into_iter().for_each(|(key, row)| batch.put_row(key, row));
        self.write_archive_batch(batch, -removed_bytes)?;
        for rectangle in changed_rectangles {
            let held = state.regions.get_mut(&rectangle).expect("the region was just listed");
            held.summary = self.summarize_rows(&rectangle, held.get_fragment_index())?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_of_records_and_rows_keep_their_encoding() {
        let rectangle = KeyInterval { start: "a".into(), end: Some("m".into()) }.into();
        let archive = Archive { generation: 300, rectangle, ..Archive::default() };
        assert_eq!(get_record_name(&archive), b"archive1/\xac\x02\x01a\x01\x01m\x01");
        assert_eq!(*encode_key(&archive, b"key"), *b"\xff\x00\x00\x01\x2ckey");
        let copy = Archive { copy_id: Some(7), ..archive };
        assert_eq!(
            get_record_name(&copy),
            b"archive1/\xac\x02\x01a\x01\x01m\x01\0\0\0\0\0\0\0\x07"
        );
        assert_eq!(*encode_key(&copy, b"key"), *b"\xff\xff\xff\xff\xff\0\0\0\0\0\0\0\x07key");
    }
}
