//! Data that passes its checksum but does not decode is refused, and never discarded.

use std::{ops::Range, sync::Arc};

use dorado_storage::{FileSystem, MemoryFileSystem, Store, StoreError, StoreOptions};

use crate::harness::*;

const CHECKSUM_BYTES: usize = 4;
const HEADER_BYTES: usize = 32;
/// The offset of the checksum of the records in a frame's header.
const RECORD_CHECKSUM_OFFSET: usize = 20;

fn open_store(disk: &MemoryFileSystem) -> Result<TestStore, StoreError> {
    TestStore::open(disk, &StoreOptions::for_simulation())
}

/// Returns a stopped store with one row in a table of one block, and one in a frame of the log.
fn create_disk() -> MemoryFileSystem {
    let disk = MemoryFileSystem::new();
    let test = open_store(&disk).unwrap();
    test.write_rows(create_rows([0], 9000)).unwrap();
    test.write_rows(create_rows([1], 25)).unwrap();
    disk.kill_process();
    disk
}

fn edit_file(disk: &MemoryFileSystem, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut contents = disk.read_file(name).unwrap();
    edit(&mut contents);
    disk.replace_file(name, &contents).unwrap();
}

fn write_checksum(contents: &mut [u8], covered: Range<usize>, offset: usize) {
    let checksum = crc_fast::crc32_iscsi(&contents[covered]).to_le_bytes();
    contents[offset..][..CHECKSUM_BYTES].copy_from_slice(&checksum);
}

/// Checks that a salvage refuses `disk`, also if other damage makes it start, and changes nothing.
#[track_caller]
fn assert_salvage_refuses(disk: &MemoryFileSystem, expected_message: &str) {
    let files = read_files(disk);
    let result = salvage_store(disk.clone());
    let Err(StoreError::UnknownFormat(message)) = result else { panic!("{result:?}") };
    assert!(message.contains(expected_message), "{message}");
    assert!(read_files(disk) == files);
}

#[track_caller]
fn assert_open_refuses(disk: &MemoryFileSystem, expected_message: &str) {
    let files = read_files(disk);
    let result = open_store(disk).map(drop);
    let Err(StoreError::UnknownFormat(message)) = result else { panic!("{result:?}") };
    assert!(message.contains(expected_message), "{message}");
    assert!(read_files(disk) == files);
    assert_salvage_refuses(disk, expected_message);
}

#[test]
fn manifest_with_another_version_or_another_length_is_refused() {
    let assert_refused = |expected_message, edit: fn(&mut Vec<u8>)| {
        let disk = create_disk();
        edit_file(&disk, "store.manifest", |contents| {
            edit(contents);
            let end = contents.len() - CHECKSUM_BYTES;
            write_checksum(contents, 0..end, end);
        });
        assert_open_refuses(&disk, expected_message);
    };
    assert_refused("format version 3", |contents| contents[8] = 3);
    assert_refused("store.manifest", |contents| contents.push(0));
    assert_refused("store.manifest", |contents| _ = contents.pop());
}

#[test]
fn frame_with_an_unknown_record_or_row_layout_is_refused() {
    let body_offset = 3 + create_key(1).len();
    for (offset, expected_message) in [(0, "frame at offset 0"), (body_offset, "a row of")] {
        let disk = create_disk();
        edit_file(&disk, "store-00000002.log", |contents| {
            let records = HEADER_BYTES..HEADER_BYTES + usize::from(contents[12]);
            contents[records.start + offset] = 3;
            write_checksum(contents, records, RECORD_CHECKSUM_OFFSET);
            let end = HEADER_BYTES - CHECKSUM_BYTES;
            write_checksum(contents, 0..end, end);
        });
        assert_open_refuses(&disk, expected_message);
        disk.remove_file("store.manifest").unwrap();
        assert_salvage_refuses(&disk, expected_message);
    }
}

#[test]
fn block_of_an_unknown_kind_is_refused() {
    let disk = create_disk();
    edit_file(&disk, "store-00000001.table", |contents| {
        let is_end = |end: &usize| {
            contents[*end..].starts_with(&crc_fast::crc32_iscsi(&contents[..*end]).to_le_bytes())
        };
        let end = (1..contents.len()).find(is_end).unwrap();
        contents[0] = 2;
        write_checksum(contents, 0..end, end);
    });
    let test = open_store(&disk).unwrap();
    assert!(matches!(read_all_rows(&test.store), Err(StoreError::UnknownFormat(_))));
    assert!(matches!(test.get_failure(), Some(StoreError::UnknownFormat(_))));
    assert_salvage_refuses(&disk, "the block at offset 0");
    disk.remove_file("store.manifest").unwrap();
    assert_salvage_refuses(&disk, "the block at offset 0");
}

#[test]
fn refused_metadata_leaves_every_file_unchanged() {
    let disk = create_disk();
    let runtime = Arc::new(ManualRuntime::default());
    let options = StoreOptions::for_simulation();
    let refuse = |_: &_| Err(StoreError::UnknownFormat("refused".into()));
    let files = read_files(&disk);
    let result =
        Store::open_checked(Arc::new(disk.clone()), runtime.clone(), options.clone(), refuse);
    assert!(matches!(result, Err(StoreError::UnknownFormat(_))));
    assert!(read_files(&disk) == files);

    assert!(disk.flip_byte("store-00000001.table", 0));
    let files = read_files(&disk);
    let result = Store::salvage(Arc::new(disk.clone()), &*runtime, &options, refuse);
    assert!(matches!(result, Err(StoreError::UnknownFormat(_))));
    assert!(read_files(&disk) == files);
}
