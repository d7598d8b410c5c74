//! Restores and truncations are found, and restarts are never taken for them.

use std::{fs, os::unix::fs::MetadataExt, path::Path, process::Command, sync::Arc};

use dorado_core::packing;
use dorado_storage::{
    DirectoryFileSystem, FileSystem, MemoryFileSystem, ROLLBACK_RECORD_NAME, Rollback, Store,
    StoreOptions, WriteBatch,
};

use crate::harness::*;

/// Returns the rollback that the open of `store` recorded, and deletes the record.
fn take_rollback(store: &TestStore) -> Option<Rollback> {
    let records = store.store.list_metadata();
    let record = records.into_iter().find(|(name, _)| name == ROLLBACK_RECORD_NAME);
    let mut batch = WriteBatch::default();
    batch.put_metadata(ROLLBACK_RECORD_NAME.to_vec(), None);
    store.store.write_batch(batch).unwrap();
    store.runtime.run_until_idle();
    record.map(|(_, value)| packing::decode(&value).unwrap())
}

fn open_memory(disk: &MemoryFileSystem) -> TestStore {
    TestStore::open(disk, &StoreOptions::for_simulation()).unwrap()
}

fn open_directory(path: &Path) -> TestStore {
    let runtime = Arc::new(ManualRuntime::default());
    let file_system = Arc::new(DirectoryFileSystem::open(path).unwrap());
    let store = Store::open(file_system, runtime.clone(), StoreOptions::default()).unwrap();
    TestStore { store, runtime }
}

#[test]
fn power_loss_at_any_operation_is_no_rollback() {
    for operation_count in 0..150 {
        for seed in 0..8 {
            let disk = MemoryFileSystem::new();
            disk.halt_after(operation_count);
            if let Ok(store) = TestStore::open(&disk, &StoreOptions::for_simulation()) {
                (0..12).for_each(|number| drop(store.write_rows(create_rows([number], 300))));
            }
            if seed % 2 == 0 {
                disk.crash(seed)
            } else {
                disk.crash_by_blocks(seed, 32)
            }
            assert_eq!(take_rollback(&open_memory(&disk)), None, "{operation_count}, {seed}");
        }
    }
}

#[test]
fn copy_stays_evident_through_a_power_loss_at_any_operation_of_its_first_start() {
    let original = MemoryFileSystem::new();
    open_memory(&original).write_rows(create_rows(0..3, 10)).unwrap();
    for operation_count in 0..60 {
        let disk = original.copy_files(1 << 40);
        disk.halt_after(operation_count);
        if let Ok(store) = TestStore::open(&disk, &StoreOptions::for_simulation()) {
            drop(store.write_rows(create_rows([5], 10)));
        }
        disk.crash(operation_count);
        assert_eq!(take_rollback(&open_memory(&disk)), Some(Rollback::Copied));
        assert_eq!(take_rollback(&open_memory(&disk)), None);
    }
}

#[test]
fn loss_of_the_last_frame_is_a_truncation() {
    let disk = MemoryFileSystem::new();
    let store = open_memory(&disk);
    store.write_rows(create_rows([0], 10)).unwrap();
    let position = store.store.get_durable_position();
    store.write_rows(create_rows([1], 10)).unwrap();
    drop(store);
    let log_file = disk.open_file(&format!("store-{:08}.log", position.log_file_id)).unwrap();
    log_file.set_length(position.offset).unwrap();
    assert_eq!(take_rollback(&open_memory(&disk)), Some(Rollback::Truncated));
    assert_eq!(take_rollback(&open_memory(&disk)), None);
}

/// Backs up a store, writes to it, runs `script` in the directory of both, and opens the store.
fn find_rollback_after(script: &str) -> Option<Rollback> {
    let directory = tempfile::tempdir().unwrap();
    let run_script = |script: &str| {
        let mut command = Command::new("sh");
        assert!(command.args(["-ec", script]).current_dir(&directory).status().unwrap().success());
    };
    let path = directory.path().join("store");
    open_directory(&path).write_rows(create_rows([0], 10)).unwrap();
    run_script("cp -a store backup");
    open_directory(&path).write_rows(create_rows([1], 10)).unwrap();
    // File times have the resolution of the kernel's tick.
    let get_change_time = |name: &str| {
        let metadata = fs::metadata(directory.path().join(name)).unwrap();
        (metadata.ctime(), metadata.ctime_nsec())
    };
    while {
        fs::write(directory.path().join("clock"), "tick").unwrap();
        get_change_time("clock") <= get_change_time("store/store.mark")
    } {}
    run_script(script);
    take_rollback(&open_directory(&path))
}

#[test]
fn every_way_to_copy_a_backup_back_is_evident() {
    for script in [
        "rm -r store; cp -r backup store",
        "rm -r store; cp -a backup store",
        "rm -r store; mv backup store",
        "cp -r backup/. store",
        "cp -a backup/. store",
        "tar -C backup -c . | tar -C store -x",
        // A program that skips unchanged files.
        "cp -a backup/store.mark backup/*.log store",
    ] {
        assert_eq!(find_rollback_after(script), Some(Rollback::Copied), "{script}");
    }
    assert_eq!(find_rollback_after("cp backup/*.log store"), Some(Rollback::Truncated));
}

#[test]
fn changes_of_owner_mode_or_path_are_no_rollback() {
    for script in [
        "true",
        "chown -R \"$(id -u)\" store",
        "chmod -R go-rwx store",
        "mv store renamed; mv renamed store",
        "rm store/store.mark",
    ] {
        assert_eq!(find_rollback_after(script), None, "{script}");
    }
}
