//! Small commits take one sync, and their corruption after a power loss is still evident.

use dorado_storage::{FileSystem, MemoryFileSystem, StoreError, StoreOptions, WriteBatch};

use crate::{continuity::take_rollback, harness::*};

const PAGE_BYTES: usize = 4096;

fn create_disk() -> MemoryFileSystem {
    let disk = MemoryFileSystem::new();
    disk.set_atomic_write_bytes(PAGE_BYTES);
    disk
}

fn open_store(disk: &MemoryFileSystem) -> Result<TestStore, StoreError> {
    TestStore::open(disk, &StoreOptions::default())
}

/// Returns a disk after `commit_count` small commits and a power loss that keeps only what was synced, with
/// the name of its log file, and the start and the end of the last frame.
fn commit_and_lose_power(commit_count: u64) -> (MemoryFileSystem, String, u64, u64) {
    let disk = create_disk();
    let test = open_store(&disk).unwrap();
    let mut start = 0;
    for number in 0..commit_count {
        start = test.store.get_durable_position().offset;
        test.write_rows(create_rows([number], 25)).unwrap();
    }
    let end = test.store.get_durable_position();
    disk.lose_unsynced_changes();
    (disk, format!("store-{:08}.log", end.log_file_id), start, end.offset)
}

/// Asserts that the store either has all `row_count` rows, or knows that it may lack some.
#[track_caller]
fn assert_loss_is_evident(disk: &MemoryFileSystem, row_count: u64, context: &str) {
    match open_store(disk) {
        Ok(test) if take_rollback(&test).is_none() => {
            assert_eq!(read_all_rows(&test.store).unwrap().len() as u64, row_count, "{context}")
        }
        Ok(_) | Err(StoreError::Damaged(_)) => {}
        Err(error) => panic!("{context}: {error}"),
    }
}

#[test]
fn small_commit_takes_about_one_sync() {
    let test = open_store(&create_disk()).unwrap();
    let first_count = test.store.get_usage().sync_count;
    (0..1000).for_each(|number| _ = test.write_rows(create_rows([number], 25)).unwrap());
    let sync_count = test.store.get_usage().sync_count - first_count;
    assert!((1000..1100).contains(&sync_count), "{sync_count}");
}

#[test]
fn each_corrupt_byte_of_the_last_frame_is_evident_after_a_power_loss() {
    for commit_count in [2, 3, 20] {
        let (original, name, start, end) = commit_and_lose_power(commit_count);
        for offset in start..end {
            let disk = original.snapshot();
            assert!(disk.flip_byte(&name, offset));
            assert_loss_is_evident(&disk, commit_count, &format!("{commit_count}, {offset}"));
        }
    }
}

#[test]
fn zeroed_sector_or_page_and_truncation_are_evident_after_a_power_loss() {
    for commit_count in 1..100 {
        let (original, name, start, end) = commit_and_lose_power(commit_count);
        for unit_bytes in [512, PAGE_BYTES as u64] {
            for offset in [start, end - 1].map(|offset| offset - offset % unit_bytes) {
                let disk = original.snapshot();
                let file = disk.open_file(&name).unwrap();
                file.write_at(offset, &vec![0; unit_bytes as usize]).unwrap();
                assert_loss_is_evident(&disk, commit_count, &format!("{commit_count}, {offset}"));
            }
        }
        for length in [start, start + 1, end - 1] {
            let disk = original.snapshot();
            disk.open_file(&name).unwrap().set_length(length).unwrap();
            assert_loss_is_evident(
                &disk,
                commit_count,
                &format!("{commit_count}, length {length}"),
            );
        }
    }
}

#[test]
fn zeroed_sector_is_evident_although_the_previous_frame_ends_in_zeros() {
    let disk = create_disk();
    let test = open_store(&disk).unwrap();
    let mut batch = WriteBatch::default();
    batch.put_metadata(b"zeros".to_vec(), Some(vec![0; 600].into()));
    test.store.write_batch(batch).unwrap();
    test.runtime.run_until_idle();
    test.write_rows(create_rows([0], 25)).unwrap();
    let end = test.store.get_durable_position();
    assert_eq!(end.offset / 512, 1);
    disk.lose_unsynced_changes();
    let file = disk.open_file(&format!("store-{:08}.log", end.log_file_id)).unwrap();
    file.write_at(512, &[0; 512]).unwrap();
    assert_loss_is_evident(&disk, 1, "the last frame is dropped");
}

#[test]
fn corrupt_frame_stays_evident_through_a_power_loss_at_any_operation_of_the_next_start() {
    let (original, name, _, end) = commit_and_lose_power(3);
    assert!(original.flip_byte(&name, end - 1));
    for operation_count in 0..60 {
        let disk = original.snapshot();
        disk.halt_after(operation_count);
        if let Ok(test) = open_store(&disk) {
            test.runtime.run_until_idle();
        }
        disk.crash(operation_count);
        assert!(take_rollback(&open_store(&disk).unwrap()).is_some(), "{operation_count}");
    }
}

#[test]
fn power_losses_that_tear_no_page_are_no_rollback() {
    for operation_count in 0..150 {
        for seed in 0..4 {
            let disk = create_disk();
            let mut row_count = 0;
            // The second power loss may interrupt the repair of the first.
            for operation_count in [operation_count, operation_count % 50] {
                disk.halt_after(operation_count);
                if let Ok(test) = open_store(&disk) {
                    for length in [25, 25, 5000, 25, 900].into_iter().cycle().take(20) {
                        let result = test.write_rows(create_rows([row_count], length));
                        row_count += u64::from(result.is_ok_and(|last| test.is_durable(last)));
                    }
                }
                disk.crash(8 * operation_count + seed);
            }
            let test = open_store(&disk).unwrap();
            assert_eq!(take_rollback(&test), None, "{operation_count}, {seed}");
            assert!(read_all_rows(&test.store).unwrap().len() as u64 >= row_count);
        }
    }
}

#[test]
fn frame_that_is_torn_between_its_sectors_is_no_rollback() {
    let mut torn_count = 0;
    for (commit_count, length) in (2..60).flat_map(|count| [(count, 25), (count, 900)]) {
        let disk = create_disk();
        let test = open_store(&disk).unwrap();
        (0..commit_count)
            .for_each(|number| _ = test.write_rows(create_rows([number], 25)).unwrap());
        let (original, start) = (disk.snapshot(), test.store.get_durable_position());
        test.write_rows(create_rows([commit_count], length)).unwrap();
        let end = test.store.get_durable_position().offset as usize;
        let name = format!("store-{:08}.log", start.log_file_id);
        let (old, mut new) = (original.read_file(&name).unwrap(), disk.read_file(&name).unwrap());
        // The end marker is written only after the sync.
        new[end..].copy_from_slice(&old[end..]);
        let sectors = start.offset as usize / 512..end.div_ceil(512);
        for written_mask in 1..(1 << sectors.len()) - 1 {
            for has_end_marker in [false, true] {
                let torn = original.snapshot();
                if !has_end_marker {
                    torn.lose_unsynced_changes();
                }
                let file = torn.open_file(&name).unwrap();
                for (_, index) in
                    sectors.clone().enumerate().filter(|(bit, _)| written_mask >> bit & 1 == 1)
                {
                    file.write_at(index as u64 * 512, &new[index * 512..][..512]).unwrap();
                }
                let context = format!("{commit_count}, {length}, {written_mask:b}");
                assert_eq!(take_rollback(&open_store(&torn).unwrap()), None, "{context}");
                torn_count += 1;
            }
        }
    }
    assert!(torn_count > 300, "{torn_count}");
}

#[test]
fn corruption_is_evident_in_a_frame_whose_data_equals_the_filler() {
    let disk = create_disk();
    let test = open_store(&disk).unwrap();
    test.write_rows(create_rows([0], 25)).unwrap();
    let start = test.store.get_durable_position();
    let mut batch = create_batch(create_rows([1], 25));
    batch.put_metadata(b"filler".to_vec(), Some(vec![0xa5; 1500].into()));
    test.store.write_batch(batch).unwrap();
    test.runtime.run_until_idle();
    disk.lose_unsynced_changes();
    assert!(disk.flip_byte(&format!("store-{:08}.log", start.log_file_id), start.offset + 40));
    assert_loss_is_evident(&disk, 2, "the last frame is dropped");
}
