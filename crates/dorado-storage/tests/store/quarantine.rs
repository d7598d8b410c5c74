//! Read errors that outlast a salvage, or the removal of a fragment.

use std::{pin::pin, sync::Arc, time::Duration};

use dorado_storage::{
    FileSystem, MemoryFileSystem, ReadErrorPolicy, Row, SpaceClass, Store, StoreError, StoreOptions,
};
use futures::FutureExt;

use crate::harness::*;

fn open_store(disk: &MemoryFileSystem) -> TestStore {
    TestStore::open(disk, &StoreOptions::for_simulation()).unwrap()
}

/// Returns a disk with inline and large fragments, both in tables and in the log to replay.
fn create_disk() -> (MemoryFileSystem, Rows) {
    let (disk, mut expected) = (MemoryFileSystem::new(), Rows::new());
    let test = open_store(&disk);
    for (numbers, length) in [(0..30, 300), (30..130, 25), (130..132, 300), (132..134, 25)] {
        assert!(test.is_durable(test.write_rows(create_rows(numbers.clone(), length)).unwrap()));
        expected.extend(create_rows(numbers, length));
    }
    (disk, expected)
}

fn start_read_errors(disk: &MemoryFileSystem, suffix: &str) {
    let files = disk.list_files().unwrap().into_iter().filter(|(name, _)| name.ends_with(suffix));
    files.for_each(|(name, _)| disk.start_read_errors(&name, 0).unwrap());
}

fn count_quarantined_files(disk: &MemoryFileSystem, test: &TestStore) -> usize {
    let (files, records) = (disk.list_files().unwrap(), test.store.list_metadata());
    files.iter().filter(|(name, _)| name.ends_with(".quarantine")).count()
        + records.iter().filter(|(name, _)| name.starts_with(b"quarantine")).count()
}

fn restore_fragments(test: &TestStore) -> bool {
    let mut restoration = pin!(test.store.restore_quarantined_fragments());
    loop {
        if let Some(result) = restoration.as_mut().now_or_never() {
            return result.is_ok();
        }
        test.runtime.run_until_idle();
    }
}

fn assert_fragments_return(disk: &MemoryFileSystem, expected: &Rows) {
    let test = open_store(disk);
    assert!(restore_fragments(&test));
    let rows = read_all_rows(&test.store).unwrap();
    for (key, row) in expected {
        assert_eq!(rows.get(key).map(|row| &row.fragments), Some(&row.fragments), "{key:?}");
    }
    assert_eq!(count_quarantined_files(disk, &test), 0);
}

/// Crashes a salvage of `original` at each operation, while `start_errors` is in effect.
fn assert_salvage_survives_crashes(
    (original, expected): (MemoryFileSystem, Rows),
    start_errors: impl Fn(&MemoryFileSystem),
) {
    let mut row_counts = std::collections::BTreeSet::new();
    for operation_count in 0.. {
        let disk = original.snapshot();
        start_errors(&disk);
        disk.halt_after(operation_count);
        let is_finished = quarantine_store(disk.clone()).is_ok();
        disk.crash(operation_count);
        quarantine_store(disk.clone()).unwrap();
        let test = open_store(&disk);
        test.runtime.run_until_idle();
        assert!(!test.list_losses().is_empty());
        row_counts.insert(read_all_rows(&test.store).unwrap().len());
        drop(test);
        disk.crash(operation_count);
        disk.end_read_errors();
        assert_fragments_return(&disk, &expected);
        if is_finished {
            return assert_eq!(row_counts.len(), 1, "a crash has changed the rows: {row_counts:?}");
        }
    }
}

#[test]
fn fragments_return_after_a_crash_at_each_step_of_the_salvage() {
    for suffix in [".table", ".log"] {
        assert_salvage_survives_crashes(create_disk(), |disk| start_read_errors(disk, suffix));
    }
}

#[test]
fn readable_blocks_of_a_quarantined_table_survive_a_crash_at_each_step() {
    let (disk, expected) = (MemoryFileSystem::new(), create_rows(0..300, 25));
    let options = StoreOptions { table_bytes: 1 << 20, ..StoreOptions::for_simulation() };
    TestStore::open(&disk, &options).unwrap().write_rows(expected.clone()).unwrap();
    assert_salvage_survives_crashes((disk, expected), |disk| {
        disk.start_read_errors("store-00000001.table", 5000).unwrap()
    });
}

#[test]
fn fragments_but_no_entries_return_after_a_crash_at_each_step_of_the_restoration() {
    let (original, expected) = create_disk();
    start_read_errors(&original, ".table");
    quarantine_store(original.clone()).unwrap();
    original.end_read_errors();
    for operation_count in 0.. {
        let disk = original.snapshot();
        let test = open_store(&disk);
        disk.halt_after(operation_count);
        let is_finished = restore_fragments(&test);
        drop(test);
        disk.crash(operation_count);
        assert_fragments_return(&disk, &expected);
        if is_finished {
            let rows = read_all_rows(&open_store(&disk).store).unwrap();
            return assert_eq!(rows[&create_key(0)].entry, None);
        }
    }
}

#[test]
fn unreadable_fragments_return_after_their_removal_and_a_flush() {
    let (disk, expected) = create_disk();
    let test = open_store(&disk);
    start_read_errors(&disk, "00000001.log");
    assert!(read_all_rows(&test.store).unwrap() != expected);
    test.write_rows(create_deletions(0..30)).unwrap();
    test.write_rows(create_rows(200..400, 25)).unwrap();
    assert!(!test.store.check_quarantine(Duration::MAX, |_, _| false).unwrap());
    disk.end_read_errors();
    assert!(test.store.check_quarantine(Duration::MAX, |_, _| false).unwrap());
    drop(test);
    disk.crash(0);
    assert_fragments_return(&disk, &expected);
}

#[test]
fn file_that_stays_unreadable_is_released_only_at_its_maximum_age() {
    let disk = MemoryFileSystem::new();
    open_store(&disk).write_rows(create_rows(0..100, 25)).unwrap();
    start_read_errors(&disk, ".table");
    quarantine_store(disk.clone()).unwrap();
    let test = open_store(&disk);
    for (max_age, is_kept) in [(Duration::MAX, true), (Duration::ZERO, false)] {
        assert!(!test.store.check_quarantine(max_age, |_, _| false).unwrap());
        assert_eq!(count_quarantined_files(&disk, &test) > 0, is_kept);
    }
}

#[test]
fn fragments_return_after_a_salvage_that_could_read_no_file() {
    assert_salvage_survives_crashes(create_disk(), |disk| {
        // A crash would bring back a removed log file, which has no read errors.
        disk.sync_all();
        [".table", ".log", ".manifest"].iter().for_each(|suffix| start_read_errors(disk, suffix))
    });
}

#[test]
fn log_file_without_a_recognizable_frame_is_kept() {
    let (disk, expected) = create_disk();
    [".table", ".log", ".manifest"].iter().for_each(|suffix| start_read_errors(&disk, suffix));
    quarantine_store(disk.clone()).unwrap();
    disk.end_read_errors();
    // The device returns zeros for a while, without an error.
    let name = "store-00000001.log";
    let contents = disk.read_file(name).unwrap();
    disk.open_file(name).unwrap().write_at(0, &vec![0; contents.len()]).unwrap();
    assert!(restore_fragments(&open_store(&disk)));
    disk.open_file(name).unwrap().write_at(0, &contents).unwrap();
    assert_fragments_return(&disk, &expected);
}

#[test]
fn fragment_that_its_owner_deletes_returns_only_once_from_a_file_with_a_bad_sector() {
    let (disk, rows) = (MemoryFileSystem::new(), create_rows(0..20, 2000));
    let test = TestStore::open(&disk, &StoreOptions::default()).unwrap();
    rows.iter().for_each(|(key, row)| _ = test.write_rows([(key.clone(), row.clone())]).unwrap());
    disk.set_bad_sector("store-00000001.log", 5000, Duration::ZERO).unwrap();
    assert!(rows.iter().any(|(key, row)| read_all_rows(&test.store).unwrap()[key] != *row));
    let delete_fragments = || {
        let rows = rows.clone().into_iter();
        test.write_rows(rows.map(|(key, row)| (key, Row { fragments: Vec::new(), ..row }))).unwrap()
    };
    let can_restore =
        |is_retained| test.store.check_quarantine(Duration::MAX, |_, _| is_retained).unwrap();
    delete_fragments();
    assert!(can_restore(false));
    assert!(restore_fragments(&test));
    assert!(!can_restore(true));
    delete_fragments();
    assert_eq!((can_restore(false), can_restore(true)), (false, true));
}

fn create_limited_options(limit_bytes: u64) -> StoreOptions {
    StoreOptions { storage_limit_bytes: Some(limit_bytes), ..StoreOptions::for_simulation() }
}

#[test]
fn fragments_return_to_a_store_that_repair_has_filled() {
    const LIMIT_BYTES: u64 = 400_000;
    let (disk, expected) = (MemoryFileSystem::new(), create_rows(0..80, 2000));
    let test = TestStore::open(&disk, &create_limited_options(LIMIT_BYTES)).unwrap();
    expected.clone().into_iter().for_each(|row| _ = test.write_rows([row]).unwrap());
    test.write_rows(create_rows(200..400, 25)).unwrap();
    start_read_errors(&disk, ".log");
    read_all_rows(&test.store).unwrap();
    test.write_rows(create_deletions(0..80)).unwrap();
    disk.end_read_errors();
    for number in 1000.. {
        let mut batch = create_batch(create_rows([number], 2000));
        batch.set_space_class(SpaceClass::Repair);
        let is_full = test.store.write_batch(batch).is_err();
        test.runtime.run_until_idle();
        if is_full {
            break;
        }
    }
    assert!(test.store.check_quarantine(Duration::MAX, |_, _| false).unwrap());
    assert!(restore_fragments(&test));
    test.runtime.run_until_idle();
    assert!(disk.get_used_bytes() <= LIMIT_BYTES);
    drop(test);
    disk.crash(0);
    assert_fragments_return(&disk, &expected);
}

#[test]
fn quarantined_tables_stay_within_the_storage_limit() {
    let disk = MemoryFileSystem::new();
    let options = StoreOptions { table_bytes: 5000, ..StoreOptions::for_simulation() };
    let test = TestStore::open(&disk, &options).unwrap();
    (0..2000).for_each(|number| _ = test.write_rows(create_rows([number], 25)).unwrap());
    drop(test);
    for (name, _) in read_files(&disk).into_iter().filter(|(name, _)| name.ends_with(".table")) {
        disk.start_read_errors(&name, 4096).unwrap();
    }
    let options = create_limited_options(disk.get_used_bytes() * 3 / 2);
    let salvage = |policy| {
        let (disk, runtime) = (Arc::new(disk.clone()), ManualRuntime::default());
        Store::salvage_with_policy(disk, &runtime, &options, policy, |_| Ok(()))
    };
    assert!(matches!(salvage(ReadErrorPolicy::Quarantine), Err(StoreError::Unreadable(_))));
    salvage(ReadErrorPolicy::QuarantineWithinLimit).unwrap();
    assert!(Some(disk.get_used_bytes()) < options.storage_limit_bytes);
    assert!(count_quarantined_files(&disk, &TestStore::open(&disk, &options).unwrap()) > 0);
}
