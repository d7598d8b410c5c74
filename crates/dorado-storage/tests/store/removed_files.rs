//! Files that another program removes or erases.

use std::{io, path::Path, sync::Arc};

use dorado_storage::{
    DirectoryFileSystem, FileSystem, MemoryFileSystem, Store, StoreError, StoreOptions,
};

use crate::harness::*;

fn open_store(disk: &MemoryFileSystem) -> TestStore {
    TestStore::open(disk, &StoreOptions::for_simulation()).unwrap()
}

#[test]
fn batch_in_a_removed_directory_is_not_durable() {
    check_lost_directory(|path| std::fs::remove_dir_all(path));
}

#[test]
fn batch_in_a_renamed_directory_is_not_durable() {
    check_lost_directory(|path| std::fs::rename(path, path.with_file_name("other")));
}

fn check_lost_directory(remove_name: fn(&Path) -> io::Result<()>) {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("data");
    let file_system = Arc::new(DirectoryFileSystem::open(&path).unwrap());
    let runtime = Arc::new(ManualRuntime::default());
    let store = Store::open(file_system, runtime.clone(), StoreOptions::default()).unwrap();
    let test = TestStore { store, runtime };
    assert!(test.is_durable(test.write_rows(create_rows([0], 25)).unwrap()));
    remove_name(&path).unwrap();
    assert!(!test.is_durable(test.write_rows(create_rows([1], 25)).unwrap()));
    assert!(matches!(test.get_failure(), Some(StoreError::Io(_))));
}

#[test]
fn batch_in_a_removed_log_file_is_not_durable_and_earlier_rows_survive() {
    let disk = MemoryFileSystem::new();
    let test = open_store(&disk);
    let sequence = test.write_rows(create_rows([0], 25)).unwrap();
    disk.remove_file("store-00000001.log").unwrap();
    assert!(!test.is_durable(test.write_rows(create_rows([1], 500)).unwrap()));
    assert!(test.is_durable(sequence));
    assert!(matches!(test.get_failure(), Some(StoreError::Io(_))));
    disk.crash(0);
    let rows = read_all_rows(&open_store(&disk).store).unwrap();
    assert_eq!(rows[&create_key(0)], create_row(0, 25));
}

#[test]
fn fragments_of_a_removed_log_file_are_missing_after_a_scrub() {
    let disk = MemoryFileSystem::new();
    let test = open_store(&disk);
    test.write_rows(create_rows(0..2, 5000)).unwrap();
    // The read leaves the log file open.
    assert!(read_all_rows(&test.store).unwrap() == create_rows(0..2, 5000));
    disk.remove_file("store-00000001.log").unwrap();
    test.run_scrub().unwrap();
    let rows = read_all_rows(&test.store).unwrap();
    assert!(rows.len() == 2 && rows.values().all(|row| row.fragments[0].data.is_none()));
}

#[test]
fn file_of_erased_flash_is_salvaged() {
    let original = LayeredStore::create();
    // From any offset, so that the erased part also starts at the boundary of a block or a frame.
    for (name, offset) in original.list_offsets(3) {
        let disk = original.disk.snapshot();
        let file = disk.open_file(&name).unwrap();
        file.write_at(offset, &vec![0xff; (file.get_length().unwrap() - offset) as usize]).unwrap();
        let result = salvage_store(disk.clone());
        assert!(result.is_ok(), "offset {offset} of {name}: {result:?}");
        read_all_rows(&open_store(&disk).store).unwrap();
    }
}

#[test]
fn batch_in_a_renamed_log_file_is_not_durable() {
    let disk = MemoryFileSystem::new();
    let test = open_store(&disk);
    assert!(test.is_durable(test.write_rows(create_rows([0], 25)).unwrap()));
    disk.rename_file("store-00000001.log", "other").unwrap();
    let sequence = test.write_rows(create_rows([1], 25)).unwrap();
    assert!(!test.is_durable(sequence), "the batch is reported as durable");
}
