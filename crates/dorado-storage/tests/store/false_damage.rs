//! A salvage costs a peer its synced marks, so no power loss and no transient error may be reported as damage.

use std::{io::ErrorKind, sync::Arc};

use dorado_storage::{
    DirectoryFileSystem, FileSystem, MemoryFileSystem, Store, StoreError, StoreOptions,
};

use crate::harness::*;

const BATCH_COUNT: u64 = 16;

fn create_options() -> StoreOptions {
    StoreOptions { memtable_bytes: 600, ..StoreOptions::for_simulation() }
}

/// Each batch adds a row whose frame spans blocks. Every second one also deletes the previous row.
fn create_changes(number: u64) -> Rows {
    let mut rows = create_rows([number], 5000);
    rows.extend(create_deletions((number % 2 == 1).then(|| number - 1)));
    rows
}

fn create_expected_rows(batch_count: u64) -> Rows {
    create_rows(
        (0..batch_count).filter(|number| number % 2 == 1 || number + 1 == batch_count),
        5000,
    )
}

/// Creates a store and writes to it, reopening it once. Counts the durable batches.
fn run_workload(disk: &MemoryFileSystem, durable_count: &mut u64) -> Result<(), StoreError> {
    for end in [BATCH_COUNT / 2, BATCH_COUNT] {
        let test = TestStore::open(disk, &create_options())?;
        while *durable_count < end {
            let sequence = test.write_rows(create_changes(*durable_count))?;
            *durable_count += u64::from(test.is_durable(sequence));
            test.get_failure().map_or(Ok(()), Err)?;
        }
    }
    Ok(())
}

fn check_recovery(disk: &MemoryFileSystem, durable_count: u64, label: &str) {
    let result = TestStore::open(disk, &create_options()).and_then(|x| read_all_rows(&x.store));
    let rows = result.unwrap_or_else(|error| panic!("{label}: {error}"));
    let expected = [durable_count, durable_count + 1].map(create_expected_rows);
    assert!(expected.contains(&rows), "{label}: recovered wrong rows");
}

#[test]
fn lost_reordered_and_stale_blocks_are_never_damage() {
    for operation_count in 0.. {
        let (halted_disk, mut durable_count) = (MemoryFileSystem::new(), 0);
        halted_disk.halt_after(operation_count);
        let result = run_workload(&halted_disk, &mut durable_count);
        for index in 0..8 {
            let (disk, seed) = (halted_disk.snapshot(), 8 * operation_count + index);
            let block_bytes = [512, 4096][index as usize % 2];
            if index > 1 {
                disk.crash_by_blocks(seed, block_bytes);
            }
            // The power fails again during or soon after recovery.
            disk.halt_after(seed % 61);
            drop(TestStore::open(&disk, &create_options()).map(|test| test.get_failure()));
            disk.crash_by_blocks(!seed, block_bytes);
            check_recovery(&disk, durable_count, &format!("seed {seed}"));
        }
        if result.is_ok() {
            break;
        }
    }
}

#[test]
fn transient_error_of_any_operation_is_never_damage() {
    // EIO and EMFILE have no stable `ErrorKind`, and are handled like `Other`.
    for kind in
        [ErrorKind::NotFound, ErrorKind::OutOfMemory, ErrorKind::StorageFull, ErrorKind::Other]
    {
        for success_count in 0.. {
            let (disk, mut durable_count) = (MemoryFileSystem::new(), 0);
            disk.fail_operation_after(success_count, kind);
            let result = run_workload(&disk, &mut durable_count);
            let label = format!("{kind:?} after {success_count} operations");
            assert!(!matches!(result, Err(StoreError::Damaged(_))), "{label}: {result:?}");
            // A pending error shows that the workload has fewer operations.
            let is_pending = result.is_ok() && disk.sync_directory().is_err();
            disk.kill_process();
            check_recovery(&disk, durable_count, &label);
            if is_pending {
                break;
            }
        }
    }
}

#[test]
fn renamed_data_directory_is_not_damage() {
    let parent = tempfile::tempdir().unwrap();
    let (path, other_path) = (parent.path().join("data"), parent.path().join("renamed"));
    let file_system = Arc::new(DirectoryFileSystem::open(&path).unwrap());
    let open_store = || {
        let runtime = Arc::new(ManualRuntime::default());
        let store = Store::open(file_system.clone(), runtime.clone(), create_options())?;
        Ok::<_, StoreError>(TestStore { store, runtime })
    };
    let test = open_store().unwrap();
    test.write_rows(create_rows(0..20, 25)).unwrap();
    std::fs::rename(&path, &other_path).unwrap();
    drop(test.write_rows(create_rows(0..20, 26)));
    assert!(!matches!(test.get_failure(), Some(StoreError::Damaged(_))));
    assert!(matches!(open_store(), Err(StoreError::Io(_))));
    std::fs::rename(&other_path, &path).unwrap();
    assert_eq!(read_all_rows(&open_store().unwrap().store).unwrap().len(), 20);
}
