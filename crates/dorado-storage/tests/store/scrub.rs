//! A scrub finds whatever damage a restart would, and heals all that is still in memory.

use std::collections::BTreeSet;

use dorado_storage::{FileSystem, MemoryFileSystem, StoreError, StoreOptions};

use crate::harness::*;

fn open_store(disk: &MemoryFileSystem) -> TestStore {
    let test = TestStore::open(disk, &StoreOptions::for_simulation()).unwrap();
    test.runtime.run_until_idle();
    test
}

/// Checks that after a power loss, `disk` opens with every entry and the metadata of `original`.
#[track_caller]
fn assert_restart_loses_no_entry(disk: &MemoryFileSystem, original: &LayeredStore, label: &str) {
    disk.crash(0);
    let test = TestStore::open(disk, &StoreOptions::for_simulation()).expect(label);
    let list_entries = |rows: &Rows| Vec::from_iter(rows.values().map(|row| row.entry));
    let rows = read_all_rows(&test.store).expect(label);
    assert!(list_entries(&rows) == list_entries(&original.rows), "{label}");
    let (name, value) = LayeredStore::METADATA;
    assert_eq!(test.store.list_metadata(), [(name.to_vec(), value.into())], "{label}");
}

#[test]
fn corrupt_byte_is_healed_unless_it_is_in_a_block() {
    let original = LayeredStore::create();
    let mut healed_extensions = BTreeSet::new();
    let mut block_count = 0;
    for (name, offset) in original.list_offsets(7) {
        let (disk, label) = (original.disk.snapshot(), format!("offset {offset} of {name}"));
        let test = open_store(&disk);
        disk.flip_byte(&name, offset);
        match test.run_scrub() {
            Ok(findings) => {
                assert!(findings.len() <= 1, "{label}: {findings:?}");
                let extension = name.rsplit('.').next().unwrap();
                healed_extensions.extend(findings.first().map(|_| extension.to_owned()));
                assert_eq!(test.run_scrub().unwrap(), [""; 0], "{label}");
                assert_restart_loses_no_entry(&disk, &original, &label);
            }
            Err(error) => {
                assert!(error.to_string().contains("1 of the"), "{label}: {error}");
                assert!(matches!(test.get_failure(), Some(StoreError::Damaged(_))), "{label}");
                block_count += 1;
            }
        }
    }
    assert_eq!(Vec::from_iter(healed_extensions), ["log", "manifest", "table"]);
    assert!(block_count > 0);
}

#[test]
fn missing_or_truncated_manifest_or_log_is_healed() {
    let original = LayeredStore::create();
    let names = original.disk.list_files().unwrap().into_iter().map(|(name, _)| name);
    let last_log_file = names.filter(|name| name.ends_with(".log")).max().unwrap();
    for name in [&last_log_file, "store.manifest"] {
        for is_removed in [true, false] {
            let disk = original.disk.snapshot();
            let test = open_store(&disk);
            match is_removed {
                true => disk.remove_file(name).unwrap(),
                false => disk.open_file(name).unwrap().set_length(50).unwrap(),
            }
            assert_eq!(test.run_scrub().unwrap().len(), 1, "{name}");
            assert_restart_loses_no_entry(&disk, &original, name);
        }
    }
}

#[test]
fn missing_log_file_without_frames_is_healed() {
    let disk = MemoryFileSystem::new();
    let test = open_store(&disk);
    disk.remove_file("store-00000001.log").unwrap();
    assert_eq!(test.run_scrub().unwrap().len(), 1);
    disk.crash(0);
    open_store(&disk);
}

#[test]
fn scrub_of_a_busy_intact_store_finds_nothing() {
    let test = open_store(&MemoryFileSystem::new());
    for number in 0..200 {
        test.store
            .write_batch(create_batch(create_rows([number % 90], 25 + number as u32)))
            .unwrap();
        (0..number % 3).for_each(|selector| _ = test.runtime.run_job(selector as usize));
        assert_eq!(test.run_scrub().unwrap(), [""; 0]);
    }
}
