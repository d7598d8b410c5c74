//! Stores, reads and deletes the archived rows of superseded generations. [`super::archiving`] creates them.
//!
//! An archived row is a row of the store whose key is `0xFF`, the generation and the original key. No
//! UTF-8 key has that byte, so those rows follow all others. A metadata record describes each archive. It outlives
//! its rows, because it shows that outdated archives which appear later must not be merged.

use std::{collections::BTreeMap, ops::ControlFlow, sync::atomic::Ordering::Relaxed};

use bytes::Bytes;
use dorado_core::{Direction, Key, KeyInterval, archive::Archive, packing};
use dorado_storage::{Fragment, Row, RowView, SpaceClass, Store, StoreError, WriteBatch};

use super::{
    RegionStore,
    selection::{MAX_BATCH_BYTES, MAX_BATCH_ROW_COUNT},
};
use crate::{
    metadata_record::decode_record,
    rpc::{
        Outcome, Reply,
        messages::{
            ArchiveDeletes, ArchivePage, ArchivedRow, DiscardArchivedRows, ReadArchives, Refusal,
        },
    },
};

/// The digit is the version of the record and of the layout of its rows.
pub(super) const ARCHIVE_RECORD_PREFIX: &[u8] = b"archive1/";
const ROW_PREFIX: [u8; 1] = [0xFF];
/// The length of `ROW_PREFIX` and a generation.
const ROW_HEADER_BYTES: usize = 5;

/// Rows in key order, and the key at which the next batch starts.
type StoredRows = (Vec<(Key, Row)>, Option<Key>);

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
    [ARCHIVE_RECORD_PREFIX, &packing::encode(&(archive.generation, &archive.rectangle))].concat()
}

pub(super) fn save_archive(batch: &mut WriteBatch, archive: &Archive) {
    batch.put_metadata(get_record_name(archive), Some(packing::encode(archive)));
}

pub(super) fn encode_key(archive: &Archive, key: &[u8]) -> Key {
    Key::from(&[&ROW_PREFIX[..], &archive.generation.to_be_bytes(), key].concat()[..])
}

pub(super) fn list_archives(store: &Store) -> Result<Vec<Archive>, StoreError> {
    let records = store.list_metadata().into_iter();
    let records = records.filter(|(name, _)| name.starts_with(ARCHIVE_RECORD_PREFIX));
    records.map(|(name, record)| decode_record(&name, &record)).collect()
}

/// Records that the archives may have lost rows, so that an absent key no longer shows a delete.
pub(super) fn discard_settled_counters(
    store: &Store,
    batch: &mut WriteBatch,
) -> Result<(), StoreError> {
    for archive in list_archives(store)? {
        save_archive(batch, &Archive { settled_counter: 0, ..archive });
    }
    Ok(())
}

impl RegionStore {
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

    fn read_archived_rows(
        &self,
        archive: &Archive,
        interval: &KeyInterval,
    ) -> Result<StoredRows, StoreError> {
        let start = encode_key(archive, &interval.start);
        let end = Some(encode_key(archive, interval.end.as_deref().unwrap_or(&ROW_PREFIX)));
        self.read_stored_rows(archive, &KeyInterval { start, end }, ROW_HEADER_BYTES)
    }

    /// Returns each archive, and whether it has rows left.
    pub fn list_archive_states(&self) -> Result<Vec<(Archive, bool)>, StoreError> {
        let add_state = |archive: Archive| {
            let (rows, _) = self.read_archived_rows(&archive, &archive.rectangle.interval)?;
            Ok((archive, rows.iter().any(|(_, row)| row.entry.is_some())))
        };
        list_archives(&self.store)?.into_iter().map(add_state).collect()
    }

    /// Returns true if an archive overlaps `interval`. Fails while the copy of one waits for space.
    pub fn has_archive(&self, interval: &KeyInterval) -> Result<bool, Refusal> {
        let state = self.state.read();
        let rectangle = interval.clone().into();
        if state.regions.find_overlapping(&rectangle).any(|piece| piece.value.is_superseded) {
            return Err(Refusal::Full);
        }
        let archives = list_archives(&self.store)?;
        Ok(archives.iter().any(|archive| archive.rectangle.interval.overlaps(interval)))
    }

    /// Returns the pages of the archives that overlap `interval`, and the key from which they are incomplete.
    pub fn handle_read_archives(
        &self,
        ReadArchives(mut interval): ReadArchives,
    ) -> Result<(Vec<ArchivePage>, Option<Key>), Refusal> {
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
            let (rows, end) = self.read_archived_rows(&archive, &part)?;
            next_key = end.or(next_key);
            interval.end = next_key.clone().or(interval.end);
            let convert_row = |(key, row): (Key, Row)| {
                let fragments = (row.fragments.into_iter())
                    .filter_map(|Fragment { info, data }| Some((info.write_id, info.index, data?)));
                ArchivedRow { key, entry: row.entry, fragments: fragments.collect() }
            };
            pages.push(ArchivePage { archive, rows: rows.into_iter().map(convert_row).collect() });
        }
        Ok((pages, next_key))
    }

    /// Stores each tombstone whose key is within an archive of an earlier generation.
    pub fn handle_archive_deletes(&self, request: ArchiveDeletes) -> Outcome<()> {
        let _state = self.state.write();
        let (mut archives, mut batch) = (list_archives(&self.store)?, WriteBatch::default());
        batch.set_space_class(SpaceClass::Sync);
        for (key, generation, tombstone) in request.0 {
            let covering = || archives.iter().filter(|other| other.rectangle.contains_key(&key));
            let Some(earlier) = covering().find(|other| other.generation < generation) else {
                continue;
            };
            let rectangle = earlier.rectangle.clone();
            let archive = Archive { generation, rectangle, settled_counter: 0, released: None };
            let row_key = encode_key(&archive, &key);
            let mut row = self.store.read_row(&row_key, |row| row.to_row())?.unwrap_or_default();
            if row.entry.is_some_and(|entry| entry.get_rank() >= tombstone.get_rank()) {
                continue;
            }
            row.entry = Some(tombstone);
            batch.put_row(row_key, row);
            if covering().all(|other| other.generation != generation) {
                save_archive(&mut batch, &archive);
                archives.push(archive);
            }
        }
        if !batch.is_empty() {
            self.store.write_batch(batch)?;
        }
        Ok(Reply { value: (), sequence: self.store.get_last_sequence() })
    }

    /// Deletes the entry and the fragments of each named write. A row may also have fragments of a write
    /// whose entries are on peers that have not returned.
    pub fn handle_discard_archived_rows(&self, request: DiscardArchivedRows) -> Outcome<()> {
        let _state = self.state.write();
        let (mut batch, mut rows, mut removed_bytes) = (WriteBatch::default(), BTreeMap::new(), 0);
        for mut archive in list_archives(&self.store)? {
            let previous = archive.clone();
            for name in request.0.iter().filter(|name| {
                name.generation == previous.generation && previous.rectangle.contains_key(&name.key)
            }) {
                let key = encode_key(&archive, &name.key);
                let mut row: Row = match rows.remove(&key) {
                    Some(row) => row,
                    None => self.store.read_row(&key, |row| row.to_row())?.unwrap_or_default(),
                };
                removed_bytes += sum_fragment_bytes(&row);
                row.entry.take_if(|entry| entry.version == name.version);
                row.fragments.retain(|fragment| fragment.info.write_id != name.version.write_id);
                removed_bytes -= sum_fragment_bytes(&row);
                rows.insert(key, row);
                // The range's own generation has only the rows of `handle_archive_deletes`.
                if name.generation < name.closed_generation {
                    archive.record_release(&name.key, name.closed_generation);
                }
            }
            if archive != previous {
                save_archive(&mut batch, &archive);
            }
        }
        rows.into_iter().for_each(|(key, row)| batch.put_row(key, row));
        if !batch.is_empty() {
            self.store.write_batch(batch)?;
            self.archived_bytes.fetch_sub(removed_bytes, Relaxed);
        }
        Ok(Reply { value: (), sequence: self.store.get_last_sequence() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_of_records_and_rows_keep_their_encoding() {
        let rectangle = KeyInterval { start: "a".into(), end: Some("m".into()) }.into();
        let archive = Archive { generation: 300, rectangle, settled_counter: 4, released: None };
        assert_eq!(get_record_name(&archive), b"archive1/\xac\x02\x01a\x01\x01m\x01");
        assert_eq!(*encode_key(&archive, b"key"), *b"\xff\x00\x00\x01\x2ckey");
    }
}
