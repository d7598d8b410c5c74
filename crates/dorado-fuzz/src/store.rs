//! The store's files. An input is a list of edits to a valid store with tables, a log and a manifest.
//!
//! After plain damage, every row that the store returns must be one that was written. To get past
//! the checksums and into the parsers, an edit can also be made invisible to CRC-32C. The store may
//! then return anything, but must not panic or hang.

use std::{
    collections::BTreeMap,
    ops::ControlFlow,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::Bytes;
use dorado_core::{Direction, FragmentInfo, Key, KeyInterval};
use dorado_storage::{
    FileSystem, Fragment, MemoryFileSystem, ROLLBACK_RECORD_NAME, Row, RowView, Store, StoreError,
    StoreOptions, WriteBatch,
};

use crate::{Target, rows::build_row, simulation::Simulation};

pub const DAMAGE_TARGET: Target =
    Target { name: "store_damage", check_input: |input| check_edits(input, false), build_seeds };
pub const FORMAT_TARGET: Target =
    Target { name: "store_format", check_input: |input| check_edits(input, true), build_seeds };

const ROW_COUNT: u64 = 90;
const MAX_EDIT_COUNT: usize = 8;
/// The CRC-32C polynomial, bit-reversed.
const POLYNOMIAL: u32 = 0x82f6_3b78;

static ROWS: LazyLock<BTreeMap<Key, Row>> =
    LazyLock::new(|| (0..ROW_COUNT).map(build_stored_row).collect());
static FILES: LazyLock<Vec<(String, Vec<u8>)>> = LazyLock::new(build_files);

/// Rows have up to two fragments, which are inline or in the log, and committed or pending.
fn build_stored_row(index: u64) -> (Key, Row) {
    let (key, entry, _) = build_row(index);
    let build_fragment = |fragment_index: u64| {
        let length = if index.is_multiple_of(7) { 70 } else { entry.get_fragment_length() };
        let info = FragmentInfo {
            write_id: entry.version.write_id,
            index: fragment_index as u8,
            counter: if fragment_index == 0 { entry.version.counter } else { 0 },
            stored_epoch: fragment_index,
            length: length as u32,
        };
        Fragment { info, data: Some(vec![index as u8; length].into()) }
    };
    (key, Row { entry: Some(entry), fragments: (0..index % 3).map(build_fragment).collect() })
}

/// Writes every `step`th row, each in a batch of its own with one metadata record.
async fn write_rows(store: &Store, step: usize) -> Result<(), StoreError> {
    for (key, row) in ROWS.iter().step_by(step) {
        let mut batch = WriteBatch::default();
        batch.put_row(key.clone(), row.clone());
        batch.put_metadata(key[..9].to_vec(), Some(Bytes::copy_from_slice(&key[..9])));
        store.wait_until_durable(store.write_batch(batch)?).await?;
    }
    Ok(())
}

fn create_options() -> StoreOptions {
    StoreOptions { memtable_bytes: 2048, log_file_bytes: 2048, ..StoreOptions::for_simulation() }
}

fn open_store(simulation: &Simulation, files: Arc<MemoryFileSystem>) -> Result<Store, StoreError> {
    Store::open(files, simulation.get_runtime(), create_options())
}

fn build_files() -> Vec<(String, Vec<u8>)> {
    let (simulation, files) = (Simulation::new(), Arc::new(MemoryFileSystem::new()));
    let store = open_store(&simulation, files.clone()).expect("an empty disk opens");
    simulation.run_future(write_rows(&store, 1)).expect("the disk has no faults");
    simulation.run_future(store.close());
    let names = files.list_files().expect("the disk has no faults").into_iter();
    let read_file = |name: &str| files.read_file(name).expect("the file was listed");
    // The other files have no rows, and the store opens without them.
    let names = names.filter(|(name, _)| name.starts_with("store-") || name == "store.manifest");
    names.map(|(name, _)| (name.clone(), read_file(&name))).collect()
}

/// Applies an edit of five bytes: a file index, an offset (two bytes), a mask and a distance.
///
/// The mask is XORed into the byte at the offset, and a mask of 0 truncates the file there. A CRC
/// is linear, so the change to its state can be cancelled by XORing four bytes at any distance
/// after the offset. If those bytes are the checksum itself, that is the same as recomputing it.
fn apply_edit(files: &mut [(String, Vec<u8>)], edit: [u8; 5], preserves_checksums: bool) {
    let [file_index, offset_low, offset_high, mask, distance] = edit;
    let (_, contents) = &mut files[usize::from(file_index) % files.len()];
    let offset = usize::from(u16::from_le_bytes([offset_low, offset_high])) % (contents.len() + 1);
    if mask == 0 || offset == contents.len() {
        return contents.truncate(offset);
    }
    contents[offset] ^= mask;
    let following = &mut contents[offset + 1..];
    if preserves_checksums && let Some(max_distance) = following.len().checked_sub(4) {
        let distance = usize::from(distance).min(max_distance);
        let shift_state = |state: u32, _| (state >> 1) ^ ((state & 1) * POLYNOMIAL);
        let difference = (0..8 * (distance + 1)).fold(mask.into(), shift_state);
        let pairs = following[distance..].iter_mut().zip(difference.to_le_bytes());
        pairs.for_each(|(byte, difference)| *byte ^= difference);
    }
}

/// Returns true if the row, and each of its fragments that is readable, is as it was written.
fn is_written_row(view: &RowView) -> bool {
    let (mut row, expected) = (view.to_row(), ROWS.get(view.key));
    for (index, fragment) in row.fragments.iter_mut().enumerate() {
        let mut data = Vec::new();
        fragment.data = match view.read_fragment(index, &mut data) {
            true => Some(data.into()),
            false => expected.and_then(|row| row.fragments.get(index)?.data.clone()),
        };
    }
    expected == Some(&row)
}

/// Reads everything. Returns the number of rows, and whether all that was read is as written.
fn read_store(store: &Store) -> (u64, bool) {
    // The store itself records its losses, and that its files are a copy.
    let is_own_record = |name: &[u8]| name.starts_with(b"loss/") || name == ROLLBACK_RECORD_NAME;
    let mut is_unchanged =
        store.list_metadata().iter().all(|(name, value)| name == value || is_own_record(name));
    let mut row_count = 0;
    for direction in [Direction::Forward, Direction::Reverse] {
        row_count = 0;
        drop(store.scan_rows(&KeyInterval::default(), direction, |view| {
            row_count += 1;
            assert!(row_count <= 100 * ROW_COUNT, "the scan does not end");
            is_unchanged &= is_written_row(view);
            ControlFlow::Continue(())
        }));
    }
    for key in ROWS.keys().step_by(3) {
        is_unchanged &= !matches!(store.read_row(key, is_written_row), Ok(Some(false)));
    }
    (row_count, is_unchanged)
}

/// Returns true if the store opened, and a scan returned every row.
fn check_edits(input: &[u8], preserves_checksums: bool) -> bool {
    let mut files = FILES.clone();
    for edit in input.as_chunks().0.iter().take(MAX_EDIT_COUNT) {
        apply_edit(&mut files, *edit, preserves_checksums);
    }
    let (simulation, file_system) = (Simulation::new(), Arc::new(MemoryFileSystem::new()));
    for (name, contents) in &files {
        file_system.replace_file(name, contents).expect("the disk has no faults");
    }
    let salvaged = Arc::new(file_system.snapshot());
    let runtime = simulation.get_runtime();
    if Store::salvage(salvaged.clone(), &*runtime, &create_options(), |_| Ok(())).is_ok() {
        let result = open_store(&simulation, salvaged);
        assert!(result.is_ok() || preserves_checksums, "a salvaged store does not open");
        result
            .into_iter()
            .for_each(|store| _ = check_store(&simulation, &store, preserves_checksums));
    }
    open_store(&simulation, file_system)
        .is_ok_and(|store| check_store(&simulation, &store, preserves_checksums))
}

/// Returns true if a scan returned every row.
fn check_store(simulation: &Simulation, store: &Store, preserves_checksums: bool) -> bool {
    let (row_count, is_unchanged) = read_store(store);
    // Further writes make compaction and garbage collection read the edited files.
    drop(simulation.run_future(write_rows(store, 2)));
    simulation.advance_time(Duration::from_secs(1));
    let is_unchanged = read_store(store).1 && is_unchanged;
    assert!(is_unchanged || preserves_checksums, "the store returned data that was never written");
    simulation.run_future(store.close());
    row_count == ROW_COUNT
}

fn build_seeds() -> Vec<Vec<u8>> {
    let edits = (0..FILES.len()).map(|file_index| vec![file_index as u8, 40, 0, 1, u8::MAX]);
    edits.chain([Vec::new()]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn truncated_segment_with_live_fragments_keeps_its_rows() {
        assert!(check_edits(b"\x00\x00\x00\x00\x24", false));
    }

    /// For each block of a table, its end in the file and the end of its last key.
    type BlockEnds = Vec<(u32, u32)>;
    /// The encoding of a table's index: first key, last keys, block ends and filter.
    type TableIndex = (Vec<u8>, Vec<u8>, BlockEnds, Vec<[u8; 8]>);

    /// Returns the offset and the contents of the index, which starts where its last block ends.
    fn find_table_index(table: &[u8]) -> Option<(usize, TableIndex)> {
        (0..table.len()).find_map(|offset| {
            let index: TableIndex = postcard::from_bytes(&table[offset..]).ok()?;
            let is_index = index.2.last()?.0 as usize == offset
                && postcard::to_vec(&index).unwrap() == table[offset..];
            is_index.then_some((offset, index))
        })
    }

    /// Opens the store after `edit` has changed the index of `FILES[file_index]`. The index keeps
    /// its checksum: the compensation goes into the last 4 bytes of the filter.
    fn open_with_edited_index(
        file_index: usize,
        edit: impl FnOnce(&mut TableIndex),
    ) -> Result<(), StoreError> {
        let (mut files, table) = (FILES.clone(), &FILES[file_index].1);
        let (index_offset, mut index) = find_table_index(table).unwrap();
        edit(&mut index);
        let edited = postcard::to_vec(&index).unwrap();
        assert_eq!(index_offset + edited.len(), table.len());
        for (offset, byte) in (index_offset..).zip(edited).filter(|(i, byte)| table[*i] != *byte) {
            let [low, high] = u16::try_from(offset).unwrap().to_le_bytes();
            let distance = u8::try_from(table.len() - offset - 5).unwrap();
            let edit = [0, low, high, table[offset] ^ byte, distance];
            apply_edit(&mut files[file_index..], edit, true);
        }
        let (simulation, file_system) = (Simulation::new(), Arc::new(MemoryFileSystem::new()));
        files.iter().for_each(|(name, data)| file_system.replace_file(name, data).unwrap());
        open_store(&simulation, file_system).map(drop)
    }

    #[test]
    fn table_index_with_invalid_offsets_is_refused() {
        let has_three_blocks = |(name, table): &(String, Vec<u8>)| {
            name.ends_with(".table") && find_table_index(table).unwrap().1.2.len() >= 3
        };
        let file_index = FILES.iter().position(has_three_blocks).expect("a table has 3 blocks");
        // A valid edit passes the checksum, so only the offsets can cause the errors below.
        open_with_edited_index(file_index, |index| index.3[0][0] ^= 1).unwrap();

        let assert_refused = |description: &str, edit: fn(&mut BlockEnds)| {
            let result = open_with_edited_index(file_index, |index| edit(&mut index.2));
            let expected = format!("the index of {} does not decode", FILES[file_index].0);
            assert!(
                matches!(&result, Err(StoreError::UnknownFormat(message)) if *message == expected),
                "{description}: {result:?}"
            );
        };
        assert_refused("wrong last block end", |ends| ends.last_mut().unwrap().0 ^= 1);
        assert_refused("wrong last key end", |ends| ends.last_mut().unwrap().1 ^= 1);
        assert_refused("descending block ends", |ends| {
            (ends[0].0, ends[1].0) = (ends[1].0, ends[0].0);
        });
        assert_refused("descending key ends", |ends| {
            (ends[0].1, ends[1].1) = (ends[1].1, ends[0].1);
        });
    }

    #[test]
    fn wrong_live_byte_counts_cause_no_panic_and_no_endless_maintenance() {
        assert!(check_edits(b"\x28\x01\x13\x01\x07", true));
        // These edits also hide rows. `check_edits` panics if maintenance does not end.
        for input in [b"\x28\xfb\x03\x03\x03", b"\x39\x3d\x01\x0a\x0a"] {
            check_edits(input, true);
        }
    }

    #[test]
    fn an_edit_that_preserves_checksums_reaches_the_rows() {
        let is_changed_row_returned = |offset: u8, file_index: usize| {
            let mut files = FILES.clone();
            apply_edit(&mut files, [file_index as u8, offset, 0, 1, 0], true);
            let (simulation, file_system) = (Simulation::new(), Arc::new(MemoryFileSystem::new()));
            files.iter().for_each(|(name, data)| file_system.replace_file(name, data).unwrap());
            open_store(&simulation, file_system).is_ok_and(|store| !read_store(&store).1)
        };
        let mut edits = (60..100).flat_map(|offset| (0..FILES.len()).map(move |i| (offset, i)));
        assert!(edits.any(|(offset, file_index)| is_changed_row_returned(offset, file_index)));
    }
}
