//! Disk use, the storage limit, a full disk and the backlog limit.

use std::ops::Range;

use dorado_core::Entry;
use dorado_storage::{MemoryFileSystem, SpaceClass, StoreError, StoreOptions, WriteBatch};

use crate::harness::*;

const LIMIT_BYTES: u64 = 4 << 20;

fn create_limited_options(limit_bytes: u64) -> StoreOptions {
    StoreOptions { storage_limit_bytes: Some(limit_bytes), ..StoreOptions::default() }
}

/// Returns the space that the files would take in blocks of 4 KiB.
fn count_allocated_bytes(disk: &MemoryFileSystem) -> u64 {
    read_files(disk).values().map(|contents| contents.len().next_multiple_of(4096) as u64).sum()
}

fn write_in_class(test: &TestStore, rows: Rows, space_class: SpaceClass) -> Result<(), StoreError> {
    let mut batch = create_batch(rows);
    batch.set_space_class(space_class);
    let result = test.store.write_batch(batch);
    test.runtime.run_until_idle();
    result.map(drop).inspect_err(|error| assert!(matches!(error, StoreError::Full(_))))
}

/// Writes batches of 10 rows, numbered from `first_number`, until one is refused. Returns the
/// number of the first row that is not stored.
fn fill_class(
    test: &TestStore,
    first_number: u64,
    fragment_length: Option<u32>,
    space_class: SpaceClass,
) -> u64 {
    let is_refused = |&number: &u64| {
        let mut rows = create_rows(number..number + 10, fragment_length.unwrap_or(0));
        rows.values_mut().for_each(|row| row.fragments.truncate(fragment_length.iter().len()));
        write_in_class(test, rows, space_class).is_err()
    };
    (first_number..1_000_000).step_by(10).find(is_refused).expect("the store is never full")
}

fn write_until_full(test: &TestStore, first_number: u64, fragment_length: Option<u32>) -> u64 {
    fill_class(test, first_number, fragment_length, SpaceClass::Repair)
}

/// Replaces the entries of rows by tombstones, and then releases their fragments, as a delete does.
fn write_tombstones(test: &TestStore, numbers: Range<u64>, fragment_length: u32) {
    // A refusal starts the background work that frees space.
    let write_with_retry = |rows: Rows| {
        let write_rows = || write_in_class(test, rows.clone(), SpaceClass::Commit);
        write_rows().or_else(|_| write_rows()).unwrap()
    };
    for first_number in numbers.step_by(10) {
        let mut rows = create_rows(first_number..first_number + 10, fragment_length);
        for row in rows.values_mut() {
            row.entry = row.entry.map(|entry| Entry::new(entry.version, None));
            row.fragments[0].data = None;
        }
        write_with_retry(rows.clone());
        rows.values_mut().for_each(|row| row.fragments.clear());
        write_with_retry(rows);
    }
}

fn delete_rows(test: &TestStore, numbers: impl Iterator<Item = u64>) {
    for numbers in numbers.collect::<Vec<_>>().chunks(2000) {
        test.write_rows(create_deletions(numbers.iter().copied())).unwrap();
    }
}

#[test]
fn storage_limit_refuses_fragments_then_entries_but_not_deletions() {
    for fragment_length in [25, 1000, 10_000] {
        let disk = MemoryFileSystem::new();
        let test = TestStore::open(&disk, &create_limited_options(LIMIT_BYTES)).unwrap();
        let fragment_row_count = write_until_full(&test, 0, Some(fragment_length));
        assert!(count_allocated_bytes(&disk) > LIMIT_BYTES * 8 / 10);
        // An inline fragment needs space both in the log and in the next flush.
        let is_inline = fragment_length as usize <= StoreOptions::default().max_inline_bytes;
        let batch_bytes = 10 * u64::from(fragment_length) * if is_inline { 2 } else { 1 };
        assert!(test.store.get_usage().repairable_bytes < batch_bytes + 3000);
        let synced_row_count = fill_class(&test, fragment_row_count, None, SpaceClass::Sync);
        assert!(synced_row_count > fragment_row_count + 100);
        let row_count = fill_class(&test, synced_row_count, None, SpaceClass::Commit);
        assert!(row_count > synced_row_count + 100);
        assert_eq!(read_all_rows(&test.store).unwrap().len() as u64, row_count);
        assert!(count_allocated_bytes(&disk) <= LIMIT_BYTES);

        let mut batch = WriteBatch::default();
        batch.put_metadata(b"name".to_vec(), Some(vec![0; 1000].into()));
        test.store.write_batch(batch).unwrap();
        delete_rows(&test, (0..row_count).step_by(2));
        let end = write_until_full(&test, row_count, Some(fragment_length));
        assert!(
            end - row_count > fragment_row_count * 4 / 10,
            "{fragment_length}: {} of {fragment_row_count} rows fit in the deleted space",
            end - row_count
        );
    }
}

#[test]
fn clients_leave_space_to_repair_the_loss_of_15_percent_of_the_peers() {
    for (fragment_length, is_disk_limited) in [(25, false), (10_000, false), (10_000, true)] {
        let disk = MemoryFileSystem::new();
        let mut options = create_limited_options(LIMIT_BYTES);
        if is_disk_limited {
            disk.set_capacity(options.storage_limit_bytes.take());
        }
        let test = TestStore::open(&disk, &options).unwrap();
        let client_count = fill_class(&test, 0, Some(fragment_length), SpaceClass::Client);
        assert!(count_allocated_bytes(&disk) > LIMIT_BYTES * 6 / 10);
        let row_count = fill_class(&test, client_count, Some(fragment_length), SpaceClass::Repair);
        assert!(row_count * 85 > client_count * 100, "{client_count} of {row_count} rows");
    }
}

#[test]
fn tombstones_free_space_in_a_store_that_refuses_entries() {
    let test =
        TestStore::open(&MemoryFileSystem::new(), &create_limited_options(LIMIT_BYTES)).unwrap();
    let row_count = fill_class(&test, 0, Some(25), SpaceClass::Commit);
    write_tombstones(&test, 0..row_count, 25);
    assert!(test.store.get_usage().writable_bytes > 0);
}

#[test]
fn tombstones_are_admitted_although_the_headroom_is_a_small_share_of_the_tables() {
    let options = StoreOptions {
        storage_limit_bytes: Some(LIMIT_BYTES),
        max_headroom_bytes: LIMIT_BYTES / 32,
        memtable_bytes: 16 << 10,
        table_bytes: 4 << 10,
        allocation_unit_bytes: 16,
        ..StoreOptions::default()
    };
    let test = TestStore::open(&MemoryFileSystem::new(), &options).unwrap();
    let row_count = fill_class(&test, 0, Some(25), SpaceClass::Commit);
    write_tombstones(&test, 0..row_count / 10, 25);
}

#[test]
fn metadata_is_admitted_after_deletions_have_used_up_their_space() {
    let test =
        TestStore::open(&MemoryFileSystem::new(), &create_limited_options(LIMIT_BYTES)).unwrap();
    let row_count = fill_class(&test, 0, Some(25), SpaceClass::Commit);
    // No background job runs, so the deletions free nothing.
    let is_refused =
        |number| test.store.write_batch(create_batch(create_deletions([number]))).is_err();
    assert!((0..row_count).any(is_refused));
    let mut batch = WriteBatch::default();
    batch.put_metadata(b"name".to_vec(), Some(vec![0; 10_000].into()));
    test.store.write_batch(batch).unwrap();
}

/// Returns a store with one large table of `row_count` small rows, opened with half its size as the limit.
fn open_with_lowered_limit(disk: &MemoryFileSystem, row_count: u64) -> TestStore {
    let test = TestStore::open(disk, &StoreOptions::default()).unwrap();
    test.write_rows(create_rows(0..row_count, 25)).unwrap();
    disk.kill_process();
    TestStore::open(disk, &create_limited_options(disk.get_used_bytes() / 2)).unwrap()
}

#[test]
fn store_above_a_lowered_limit_shrinks_without_first_copying_its_tables() {
    let disk = MemoryFileSystem::new();
    let test = open_with_lowered_limit(&disk, 50_000);
    let initial_bytes = count_allocated_bytes(&disk);
    let mut keys: Vec<_> = create_deletions(0..50_000).into_iter().collect();
    while !keys.is_empty() {
        test.store.write_batch(create_batch(keys.drain(..500))).unwrap();
        while test.runtime.run_job(0) {
            let used_bytes = count_allocated_bytes(&disk);
            assert!(used_bytes < initial_bytes * 7 / 6, "{initial_bytes} grew to {used_bytes}");
        }
    }
    assert!(test.store.get_usage().writable_bytes > 0);
}

#[test]
fn store_above_a_lowered_limit_takes_a_tombstone_for_every_row() {
    let test = open_with_lowered_limit(&MemoryFileSystem::new(), 50_000);
    write_tombstones(&test, 0..50_000, 25);
}

#[test]
fn full_disk_refuses_batches_without_poisoning() {
    let disk = MemoryFileSystem::new();
    disk.set_capacity(Some(LIMIT_BYTES));
    let test = TestStore::open(&disk, &StoreOptions::default()).unwrap();
    let row_count = write_until_full(&test, 0, Some(10_000));
    assert_eq!(read_all_rows(&test.store).unwrap(), create_rows(0..row_count, 10_000));
    delete_rows(&test, 0..row_count);
    assert!(write_until_full(&test, 0, Some(10_000)) > row_count * 9 / 10);
    assert!(test.get_failure().is_none());
}

#[test]
fn store_above_a_lowered_limit_can_shrink() {
    let disk = MemoryFileSystem::new();
    let test = TestStore::open(&disk, &create_limited_options(LIMIT_BYTES)).unwrap();
    let row_count = write_until_full(&test, 0, Some(500));
    disk.kill_process();
    let test = TestStore::open(&disk, &create_limited_options(LIMIT_BYTES / 2)).unwrap();
    assert_eq!(write_until_full(&test, row_count, Some(500)), row_count);
    delete_rows(&test, 100..row_count);
    assert!(write_until_full(&test, row_count, Some(500)) > row_count);
}

#[test]
fn disk_use_is_compact_and_returns_to_near_empty() {
    for (row_count, fragment_length, max_row_bytes) in [(100_000, 25, 70), (2000, 10_000, 10_700)] {
        let disk = MemoryFileSystem::new();
        let options = StoreOptions { memtable_bytes: 256 << 10, ..StoreOptions::default() };
        let test = TestStore::open(&disk, &options).unwrap();
        for number in (0..row_count).step_by(10) {
            test.write_rows(create_rows(number..number + 10, fragment_length)).unwrap();
        }
        assert!(disk.get_used_bytes() <= row_count * max_row_bytes, "{}", disk.get_used_bytes());
        delete_rows(&test, (0..row_count).filter(|number| number % 4 > 0));
        assert!(disk.get_used_bytes() <= row_count * max_row_bytes / 2);
        let expected = create_rows((0..row_count).step_by(4), fragment_length);
        assert!(read_all_rows(&test.store).unwrap() == expected);
        delete_rows(&test, (0..row_count).step_by(4));
        assert!(disk.get_used_bytes() < 100_000, "{} bytes remain", disk.get_used_bytes());
    }
}

#[test]
fn backlog_is_bounded_while_the_disk_lags() {
    let options = StoreOptions { backlog_limit_bytes: 50_000, ..StoreOptions::for_simulation() };
    let test = TestStore::open(&MemoryFileSystem::new(), &options).unwrap();
    let write_row = |number| test.store.write_batch(create_batch(create_rows([number], 25)));
    let error = (0..1000).find_map(|number| write_row(number).err());
    assert!(matches!(error, Some(StoreError::Full(_))));
    test.write_rows(create_deletions(0..10)).unwrap();
    write_row(1000).unwrap();
}

#[test]
fn writer_that_outpaces_flushes_waits_for_one_unless_it_lacks_space() {
    for has_space in [true, false] {
        let disk = MemoryFileSystem::new();
        let test = TestStore::open(&disk, &StoreOptions::for_simulation()).unwrap();
        let find_stall = |number| {
            let sequence = test.store.write_batch(create_batch(create_rows([number], 25))).unwrap();
            test.runtime.run_commits();
            (!test.is_durable(sequence)).then_some(sequence)
        };
        // Each row counts as about 130 bytes, and the memtable's target is 4,096.
        let sequence = (0..120).find_map(find_stall).expect("the writer stalls");
        assert!(sequence > 64 && test.is_durable(sequence - 1), "{sequence}");
        disk.set_capacity((!has_space).then(|| disk.get_used_bytes()));
        test.runtime.run_until_idle();
        assert!(test.is_durable(sequence));
    }
}

#[test]
fn flush_without_space_leaves_no_files_and_is_retried() {
    let disk = MemoryFileSystem::new();
    let test = TestStore::open(&disk, &StoreOptions::for_simulation()).unwrap();
    let count_tables = || read_files(&disk).keys().filter(|name| name.ends_with(".table")).count();
    test.store.write_batch(create_batch(create_rows(0..100, 25))).unwrap();
    test.runtime.run_job(0);
    disk.set_capacity(Some(disk.get_used_bytes() + 3000));
    assert!(test.get_failure().is_none());
    assert_eq!(count_tables(), 0);
    assert!(matches!(test.write_rows(create_rows([100], 25)), Err(StoreError::Full(_))));

    disk.set_capacity(None);
    test.write_rows(create_rows(100..200, 25)).unwrap();
    assert!(count_tables() > 0);
    assert_eq!(read_all_rows(&test.store).unwrap(), create_rows(0..200, 25));
}

/// On a slow disk, the number of syncs is what limits the rate of the collection.
#[test]
fn collection_in_a_small_store_relocates_many_fragments_for_each_sync() {
    let disk = MemoryFileSystem::new();
    let test = TestStore::open(&disk, &create_limited_options(LIMIT_BYTES)).unwrap();
    let row_count = write_until_full(&test, 0, Some(2000));
    let first_count = test.store.get_sync_count();
    delete_rows(&test, (0..row_count).step_by(2));
    let usage = test.store.get_usage();
    assert!(usage.disk_bytes < LIMIT_BYTES * 2 / 3, "{usage:?}");
    let sync_count = usage.sync_count - first_count;
    assert!(sync_count < row_count / 8, "{sync_count} syncs for {} fragments", row_count / 2);
}
