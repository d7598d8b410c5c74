//! Pins the bytes of the manifest, the log and the tables.
//!
//! `tests/formats/store-<version>/` has the files that a release wrote. They never change: a new
//! encoding needs a new format version and a new directory, and the old one must still open.

use std::{collections::BTreeMap, fs, path::Path};

use bytes::Bytes;
use dorado_core::{Entry, Key};
use dorado_storage::{FileSystem, MemoryFileSystem, Row, StoreOptions, WriteBatch};

use crate::harness::*;

/// Sets every option that shapes a file, so that a new default changes no pinned byte.
fn create_options() -> StoreOptions {
    StoreOptions {
        memtable_bytes: 4096,
        table_bytes: 1024,
        log_file_bytes: 1 << 20,
        block_bytes: 256,
        max_inline_bytes: 64,
        ..StoreOptions::for_simulation()
    }
}

/// Returns one row of each layout, with keys that start with `prefix`.
fn create_general_rows(prefix: &str) -> Rows {
    let mut pending = create_row(1, 20);
    pending.entry = None;
    pending.fragments[0].info.counter = 0;
    pending.fragments[0].info.stored_epoch = 300;
    let entry = create_row(2, 20).entry;
    let tombstone = entry.map(|entry| Entry::new(entry.version, None));
    let mut two_fragments = create_row(3, 200);
    two_fragments.fragments.extend(create_row(4, 20).fragments);
    let rows = [
        ("compact", create_row(5, 20)),
        ("entry", Row { entry, fragments: Vec::new() }),
        ("logged", create_row(6, 300)),
        ("pending", pending),
        ("tombstone", Row { entry: tombstone, fragments: Vec::new() }),
        ("two", two_fragments),
    ];
    rows.into_iter().map(|(name, row)| (Key::from(format!("{prefix}/{name}")), row)).collect()
}

/// Rows with one fragment index fill packed blocks, and the others fill lists.
fn create_flushed_rows() -> Rows {
    let mut rows = create_rows((0..32).map(|number| number * 14), 25);
    rows.extend(create_general_rows("flushed"));
    // The first log file is then too live for any policy of garbage collection to select it.
    rows.insert("flushed/large".into(), create_row(7, 30_000));
    rows
}

fn create_metadata_batch(records: &[(&str, Option<&'static str>)]) -> WriteBatch {
    let mut batch = WriteBatch::default();
    for (name, value) in records {
        batch.put_metadata(name.as_bytes().to_vec(), value.map(Bytes::from));
    }
    batch
}

fn read_pinned_files(version: u32) -> BTreeMap<String, Vec<u8>> {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats");
    let entries = fs::read_dir(directory.join(format!("store-{version}"))).unwrap();
    let read_entry = |entry: fs::DirEntry| {
        (entry.file_name().into_string().unwrap(), fs::read(entry.path()).unwrap())
    };
    entries.map(Result::unwrap).map(read_entry).collect()
}

#[test]
fn store_writes_the_pinned_files() {
    let disk = MemoryFileSystem::new();
    let test = TestStore::open(&disk, &create_options()).unwrap();
    let flushed_records = [("flushed", Some("1")), ("deleted", Some("2"))];
    test.store.write_batch(create_metadata_batch(&flushed_records)).unwrap();
    test.write_rows(create_flushed_rows()).unwrap();
    let unflushed_records = [("unflushed", Some("3")), ("deleted", None)];
    test.store.write_batch(create_metadata_batch(&unflushed_records)).unwrap();
    test.write_rows(create_general_rows("unflushed")).unwrap();
    test.write_rows(create_deletions([0])).unwrap();

    let mut files = read_files(&disk);
    files.retain(|name, _| name.starts_with("store-") || name == "store.manifest");
    let pinned = read_pinned_files(2);
    assert_eq!(Vec::from_iter(files.keys()), Vec::from_iter(pinned.keys()));
    for (name, contents) in files {
        assert!(contents == pinned[&name], "the encoding of {name} has changed");
    }
}

#[test]
fn pinned_files_of_version_2_open_whole() {
    let disk = MemoryFileSystem::new();
    for (name, contents) in read_pinned_files(2) {
        disk.create_file(&name).unwrap().write_at(0, &contents).unwrap();
    }
    let test = TestStore::open(&disk, &create_options()).unwrap();
    let mut expected = create_flushed_rows();
    expected.extend(create_general_rows("unflushed"));
    expected.remove(&create_key(0));
    assert_eq!(read_all_rows(&test.store).unwrap(), expected);
    // A lookup depends on the Bloom filter's hash function, and a scan does not.
    for (key, row) in &expected {
        assert_eq!(test.store.read_row(key, copy_row).unwrap().as_ref(), Some(row));
    }
    // The files have no mark, so they count as a copy.
    let metadata = [
        (b"flushed".to_vec(), "1".into()),
        (b"rollback".to_vec(), "\0".into()),
        (b"unflushed".to_vec(), "3".into()),
    ];
    assert_eq!(test.store.list_metadata(), metadata);
}
