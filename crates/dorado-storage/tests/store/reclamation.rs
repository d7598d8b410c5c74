//! A store without free space, on its disk or below a lowered limit, takes deletions and metadata.

use dorado_core::Entry;
use dorado_storage::{FileSystem, MemoryFileSystem, StoreError, StoreOptions, WriteBatch};

use crate::harness::*;

const FRAGMENT_LENGTH: u32 = 150;
const ROW_COUNT: u64 = 20_000;

fn open_store(disk: &MemoryFileSystem, storage_limit_bytes: Option<u64>) -> TestStore {
    disk.kill_process();
    TestStore::open(disk, &StoreOptions { storage_limit_bytes, ..StoreOptions::default() }).unwrap()
}

/// Writes up to `row_count` rows, and returns the number that fit.
fn fill_store(test: &TestStore, row_count: u64) -> u64 {
    let is_refused =
        |&first: &u64| test.write_rows(create_rows(first..first + 100, FRAGMENT_LENGTH)).is_err();
    (0..row_count).step_by(100).find(is_refused).unwrap_or(row_count)
}

/// Writes the batch of `create`. Background work runs only after a refusal, as under a heavy load, and
/// `observe` runs after each of its jobs.
fn write_with_retry(test: &TestStore, create: impl Fn() -> WriteBatch, observe: &mut impl FnMut()) {
    if let Err(StoreError::Full(_)) = test.store.write_batch(create()) {
        while test.runtime.run_job(0) {
            observe();
        }
        test.store.write_batch(create()).expect("the batch is refused again");
    }
}

/// Gives each row a tombstone and then releases its fragment, in an order unrelated to the keys.
fn delete_all_rows(test: &TestStore, row_count: u64, mut observe: impl FnMut()) {
    let batch_count = row_count / 20;
    for first in 0..batch_count {
        let mut rows =
            create_rows((first..row_count).step_by(batch_count as usize), FRAGMENT_LENGTH);
        for row in rows.values_mut() {
            row.entry = row.entry.map(|entry| Entry::new(entry.version, None));
            row.fragments[0].data = None;
        }
        write_with_retry(test, || create_batch(rows.clone()), &mut observe);
        rows.values_mut().for_each(|row| row.fragments.clear());
        write_with_retry(test, || create_batch(rows.clone()), &mut observe);
    }
    assert!(test.get_failure().is_none());
    let rows = read_all_rows(&test.store).unwrap();
    assert!(rows.len() as u64 == row_count && rows.values().all(|row| row.fragments.is_empty()));
}

/// Deletes all rows under a limit of `percent` of the store's size. Returns the highest size in
/// percent of the initial one.
fn measure_peak_under_lowered_limit(percent: u64) -> u64 {
    let disk = MemoryFileSystem::new();
    fill_store(&open_store(&disk, None), ROW_COUNT);
    disk.remove_file("store.reserve").unwrap();
    let initial_bytes = disk.get_used_bytes();
    let test = open_store(&disk, Some(initial_bytes * percent / 100));
    let mut peak_bytes = 0;
    let mut observe = || peak_bytes = disk.get_used_bytes().max(peak_bytes);
    while test.runtime.run_job(0) {
        observe();
    }
    delete_all_rows(&test, ROW_COUNT, observe);
    (peak_bytes * 100).div_ceil(initial_bytes)
}

#[test]
fn every_row_can_be_deleted_under_any_lowered_limit() {
    for percent in [50, 100, 101, 102, 104, 107, 112, 125, 150] {
        let peak_percent = measure_peak_under_lowered_limit(percent);
        assert!(peak_percent <= percent.max(115), "limit {percent}%, peak {peak_percent}%");
    }
}

/// Without a flush to make at its start, the store gets its allowance only once it is idle.
#[test]
fn every_row_of_a_flushed_store_can_be_deleted_under_a_limit_just_above_its_size() {
    for percent in [103, 105] {
        let disk = MemoryFileSystem::new();
        let test = open_store(&disk, None);
        fill_store(&test, ROW_COUNT);
        test.runtime.run_until_idle();
        drop(test);
        open_store(&disk, Some(2 * disk.get_used_bytes())).runtime.run_until_idle();
        disk.remove_file("store.reserve").unwrap();
        let test = open_store(&disk, Some(disk.get_used_bytes() * percent / 100));
        test.runtime.run_until_idle();
        delete_all_rows(&test, ROW_COUNT, || {});
    }
}

#[test]
#[should_panic(expected = "the store grew above its limit")]
fn store_above_a_lowered_limit_does_not_grow() {
    assert!(measure_peak_under_lowered_limit(50) <= 100, "the store grew above its limit");
}

#[test]
fn every_row_can_be_deleted_from_a_small_disk_that_clients_have_filled() {
    for capacity_bytes in [2 << 20, 4 << 20, 8 << 20, 13 << 20] {
        let disk = MemoryFileSystem::new();
        disk.set_capacity(Some(capacity_bytes));
        let test = open_store(&disk, None);
        delete_all_rows(&test, fill_store(&test, u64::MAX), || {});
    }
}

#[test]
fn every_row_can_be_deleted_while_another_program_keeps_the_disk_full() {
    let row_counts = [2000, 6000, ROW_COUNT, 4 * ROW_COUNT];
    for (row_count, capacity_bytes) in
        row_counts.into_iter().flat_map(|count| [(count, 100 << 20), (count, 100 << 30)])
    {
        let disk = MemoryFileSystem::new();
        disk.set_capacity(Some(capacity_bytes));
        let test = open_store(&disk, None);
        fill_store(&test, row_count);
        println!("row_count={row_count}, capacity_bytes={capacity_bytes}");
        let fill_disk = || disk.set_capacity(Some(disk.get_used_bytes()));
        fill_disk();
        delete_all_rows(&test, row_count, fill_disk);
    }
}

#[test]
fn every_metadata_record_can_be_rewritten_after_each_restart_on_a_full_disk() {
    let disk = MemoryFileSystem::new();
    for restart_count in 0..6 {
        let test = open_store(&disk, None);
        for index in 0..1500 {
            let create = || {
                let mut batch = WriteBatch::default();
                batch.put_metadata(format!("{}", index % 300).into(), Some(vec![1; 1000].into()));
                batch
            };
            write_with_retry(&test, create, &mut || {});
        }
        assert!(test.get_failure().is_none());
        if restart_count == 0 {
            disk.set_capacity(Some(disk.get_used_bytes()));
        }
    }
}

#[test]
fn power_loss_while_a_table_is_split_is_no_damage_and_leaks_no_space() {
    let original = MemoryFileSystem::new();
    let options = StoreOptions {
        memtable_bytes: 32 << 10,
        table_bytes: 1 << 20,
        ..StoreOptions::for_simulation()
    };
    let test = TestStore::open(&original, &options).unwrap();
    test.write_rows(create_rows(0..1500, 60)).unwrap();
    test.store.write_batch(create_batch(create_deletions(0..500))).unwrap();
    test.runtime.run_commits();
    original.sync_all();
    let initial_bytes = original.get_used_bytes();
    let options = StoreOptions { storage_limit_bytes: Some(initial_bytes * 5 / 4), ..options };
    let expected = create_rows(500..1500, 60);
    for operation_count in 0..400 {
        let disk = original.snapshot();
        disk.halt_after(operation_count);
        drop(TestStore::open(&disk, &options).map(|test| test.get_failure()));
        disk.crash(operation_count);
        let test = TestStore::open(&disk, &options).unwrap();
        assert!(read_all_rows(&test.store).unwrap() == expected, "{operation_count}");
        assert_eq!(test.run_scrub().unwrap(), [""; 0], "{operation_count}");
        assert!(disk.get_used_bytes() <= test.store.get_usage().disk_bytes, "{operation_count}");
        assert!(!read_files(&disk).contains_key("store-00000001.table"), "{operation_count}");
    }
}
