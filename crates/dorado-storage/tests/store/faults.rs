//! Corruption, failed operations and invalid input.

use std::{fs, sync::Arc};

use bytes::Bytes;
use dorado_storage::{
    DirectoryFileSystem, FileSystem, MemoryFileSystem, Store, StoreError, StoreOptions, WriteBatch,
};
use futures::FutureExt;

use crate::harness::*;

fn open_store(disk: &MemoryFileSystem) -> Result<TestStore, StoreError> {
    TestStore::open(disk, &StoreOptions::for_simulation())
}

/// Returns the disk of a killed store with tables, flushed log files and a log to replay.
fn create_populated_disk() -> (MemoryFileSystem, Rows) {
    let disk = MemoryFileSystem::new();
    let test = open_store(&disk).unwrap();
    for number in 0..66 {
        test.write_rows(create_rows([number], if number % 5 == 0 { 300 } else { 25 })).unwrap();
        let mut batch = WriteBatch::default();
        batch.put_metadata(b"name".to_vec(), Some(number.to_string().into()));
        test.store.write_batch(batch).unwrap();
    }
    test.runtime.run_until_idle();
    let rows = read_all_rows(&test.store).unwrap();
    disk.kill_process();
    (disk, rows)
}

#[test]
fn any_corrupt_byte_is_damage_or_one_missing_fragment_or_harmless() {
    let (original, expected) = create_populated_disk();
    let (mut damage_count, mut missing_count) = (0, 0);
    for (name, length) in original.list_files().unwrap() {
        for offset in 0..length {
            let disk = original.snapshot();
            assert!(disk.flip_byte(&name, offset));
            let result = open_store(&disk).and_then(|test| {
                assert_eq!(test.store.list_metadata(), [(b"name".to_vec(), Bytes::from("65"))]);
                let result = read_all_rows(&test.store);
                assert_eq!(test.get_failure().is_some(), result.is_err());
                result
            });
            let Ok(mut rows) = result else {
                assert!(matches!(result, Err(StoreError::Damaged(_))), "{name} {offset}");
                damage_count += 1;
                continue;
            };
            if let Some((key, row)) = rows.iter_mut().find(|(_, x)| x.fragments[0].data.is_none()) {
                row.fragments[0].data.clone_from(&expected[key].fragments[0].data);
                missing_count += 1;
            }
            assert!(rows == expected, "a flip at offset {offset} of {name} changed the rows");
        }
    }
    assert!(damage_count > 1000);
    assert_eq!(missing_count, 14 * 300, "each byte of a large fragment affects only that one");
}

#[test]
fn missing_file_never_yields_fewer_rows() {
    let (original, expected) = create_populated_disk();
    for (name, _) in original.list_files().unwrap() {
        let disk = original.snapshot();
        disk.remove_file(&name).unwrap();
        match open_store(&disk) {
            Ok(test) => assert!(read_all_rows(&test.store).unwrap().keys().eq(expected.keys())),
            Err(error) => assert!(matches!(error, StoreError::Damaged(_)), "{error}"),
        }
    }
}

#[test]
fn corrupt_fragment_stays_missing_after_relocation() {
    let disk = MemoryFileSystem::new();
    let test = open_store(&disk).unwrap();
    test.write_rows(create_rows(0..20, 1000)).unwrap();
    assert!(disk.flip_byte("store-00000001.log", 100));
    test.write_rows(create_deletions(2..20)).unwrap();
    assert!(!read_files(&disk).contains_key("store-00000001.log"));
    let mut expected = create_rows(0..2, 1000);
    expected.get_mut(&create_key(0)).unwrap().fragments[0].data = None;
    assert_eq!(read_all_rows(&test.store).unwrap(), expected);
    assert!(test.get_failure().is_none());
}

#[test]
fn transient_error_at_open_is_io_and_loses_nothing() {
    let (disk, expected) = create_populated_disk();
    for success_count in 0.. {
        disk.fail_open_after(success_count);
        let Err(error) = open_store(&disk) else {
            assert!(success_count >= 3);
            break;
        };
        assert!(matches!(error, StoreError::Io(_)), "{error}");
    }
    disk.kill_process();
    assert_eq!(read_all_rows(&open_store(&disk).unwrap().store).unwrap(), expected);
}

#[test]
fn failed_write_or_sync_poisons_the_store() {
    for inject_failure in [MemoryFileSystem::fail_write_after, MemoryFileSystem::fail_sync_after] {
        let disk = MemoryFileSystem::new();
        let test = open_store(&disk).unwrap();
        let durable_sequence = test.write_rows(create_rows([0], 25)).unwrap();
        inject_failure(&disk, 0);
        let sequence = test.write_rows(create_rows([1], 25)).unwrap();
        let result = test.store.wait_until_durable(sequence).now_or_never();
        assert!(matches!(result, Some(Err(StoreError::Io(_)))));
        assert!(test.is_durable(durable_sequence));
        assert!(matches!(test.write_rows(create_rows([2], 25)), Err(StoreError::Io(_))));
        assert!(matches!(test.get_failure(), Some(StoreError::Io(_))));
    }
}

#[test]
fn erase_that_an_earlier_release_began_is_finished() {
    let (original, _) = create_populated_disk();
    original.replace_file("identity", b"not the store's").unwrap();
    original.replace_file("store.erase", b"").unwrap();
    for seed in 0..400 {
        let disk = original.snapshot();
        disk.halt_after(seed / 8);
        let is_open = open_store(&disk).is_ok();
        assert!(is_open || seed < 392, "the last seeds must cover a complete erase");
        disk.crash(seed);
        assert!(
            read_all_rows(&open_store(&disk).unwrap().store).unwrap().is_empty(),
            "seed {seed}"
        );
        assert_eq!(disk.read_file("identity").unwrap(), b"not the store's");
    }
}

#[test]
fn invalid_batch_applies_nothing() {
    let test = open_store(&MemoryFileSystem::new()).unwrap();
    for data in [None, Some(Bytes::from("too short"))] {
        let mut rows = create_rows(0..2, 25);
        rows.get_mut(&create_key(1)).unwrap().fragments[0].data = data;
        let message = test.write_rows(rows).unwrap_err().to_string();
        assert!(message.contains("expected 25 bytes"), "{message}");
        assert!(read_all_rows(&test.store).unwrap().is_empty());
    }
    assert!(test.is_durable(test.write_rows(create_rows(0..2, 25)).unwrap()));
}

#[test]
fn queued_batches_share_one_commit() {
    let test = TestStore::open(&MemoryFileSystem::new(), &StoreOptions::default()).unwrap();
    let sync_count = test.store.get_usage().sync_count;
    for number in 0..100 {
        let sequence = test.store.write_batch(create_batch(create_rows([number], 2000))).unwrap();
        assert!(!test.is_durable(sequence));
    }
    test.runtime.run_until_idle();
    assert!(test.is_durable(100));
    // The log and the mark.
    assert_eq!(test.store.get_usage().sync_count, sync_count + 2);
}

#[test]
fn data_directory_is_locked_until_dropped() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("peers/0");
    let first = DirectoryFileSystem::open(&path).unwrap();
    let message = DirectoryFileSystem::open(&path).err().unwrap().to_string();
    assert!(message.contains("peers/0 is in use by another process"), "{message}");
    drop(first);
    DirectoryFileSystem::open(&path).unwrap();
}

#[test]
fn directory_that_replaces_the_locked_one_is_refused_and_left_alone() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("data");
    let file_system = Arc::new(DirectoryFileSystem::open(&path).unwrap());
    let open_store = || {
        let runtime = Arc::new(ManualRuntime::default());
        let options = StoreOptions::for_simulation();
        Ok(TestStore {
            store: Store::open(file_system.clone(), runtime.clone(), options)?,
            runtime,
        })
    };
    let test = open_store().unwrap();
    test.write_rows(create_rows([0], 25)).unwrap();
    fs::rename(&path, parent.path().join("unmounted")).unwrap();
    fs::create_dir(&path).unwrap();
    drop(test.write_rows(create_rows(0..200, 25)));
    assert!(matches!(test.get_failure(), Some(StoreError::Replaced(_))));
    assert!(matches!(open_store(), Err(StoreError::Replaced(_))));
    assert_eq!(fs::read_dir(&path).unwrap().count(), 0);
}
