//! Restores and truncations are found, and restarts are never taken for them.

use std::{fs, os::unix::fs::MetadataExt, path::Path, process::Command, sync::Arc};

use dorado_core::packing;
use dorado_storage::{
    DirectoryFileSystem, FileSystem, InstallationAge, MachineIdentity, MemoryFileSystem,
    ROLLBACK_RECORD_NAME, Rollback, Store, StoreOptions, WriteBatch,
};

use crate::harness::*;

/// Returns the rollback that the open of `store` recorded, and deletes the record.
pub fn take_rollback(store: &TestStore) -> Option<Rollback> {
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

/// Writes a row, backs the store up and writes another row. `stop_store` then gets the disk, and the
/// changed files for which `is_restored` holds are overwritten in place. The disk cannot preallocate blocks.
fn assert_restore_in_place_is_evident(
    stop_store: fn(&MemoryFileSystem),
    is_restored: fn(&str) -> bool,
) {
    let disk = MemoryFileSystem::new();
    disk.set_atomic_write_bytes(4096);
    let store = TestStore::open(&disk, &StoreOptions::default()).unwrap();
    store.write_rows(create_rows([0], 10)).unwrap();
    let backup = disk.snapshot();
    store.write_rows(create_rows([1], 10)).unwrap();
    stop_store(&disk);
    for (name, length) in backup.list_files().unwrap() {
        let contents = backup.read_file(&name).unwrap();
        if is_restored(&name) && contents != disk.read_file(&name).unwrap() {
            let file = disk.open_file(&name).unwrap();
            file.set_length(length).unwrap();
            file.write_at(0, &contents).unwrap();
        }
    }
    let store = TestStore::open(&disk, &StoreOptions::default()).unwrap();
    assert!(take_rollback(&store).is_some(), "the restore is not recognized");
}

#[test]
fn restore_of_only_the_log_is_evident_after_a_crash_of_the_process() {
    assert_restore_in_place_is_evident(MemoryFileSystem::kill_process, |name| {
        name.ends_with(".log")
    });
}

#[test]
#[should_panic(expected = "the restore is not recognized")]
fn restore_of_only_the_log_is_evident_after_a_power_loss() {
    assert_restore_in_place_is_evident(MemoryFileSystem::lose_unsynced_changes, |name| {
        name.ends_with(".log")
    });
}

#[test]
#[should_panic(expected = "the restore is not recognized")]
fn restore_in_place_is_evident_without_preallocation() {
    assert_restore_in_place_is_evident(MemoryFileSystem::kill_process, |_| true);
}

/// Backs up a store, writes to it, runs `script` in the directory of both, and opens the store. One
/// process writes before and after the backup, which leaves the least evidence.
fn find_rollback_after(script: &str) -> Option<Rollback> {
    let directory = tempfile::tempdir().unwrap();
    let run_script = |script: &str| {
        let mut command = Command::new("sh");
        assert!(command.args(["-ec", script]).current_dir(&directory).status().unwrap().success());
    };
    let path = directory.path().join("store");
    let store = open_directory(&path);
    store.write_rows(create_rows([0], 10)).unwrap();
    run_script("cp -a store backup");
    store.write_rows(create_rows([1], 10)).unwrap();
    drop(store);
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
    ] {
        assert_eq!(find_rollback_after(script), None, "{script}");
    }
}

#[test]
fn restore_that_writes_into_the_existing_files_is_evident() {
    let overwrite = "dd if=$name of=../store/$name conv=notrunc status=none";
    let shorten =
        "[ $(wc -c <$name) = $(wc -c <../store/$name) ] || truncate -r $name ../store/$name";
    let set_times = "touch -r $name ../store/$name";
    for commands in [
        // restic
        format!("{shorten}; {overwrite}; {set_times}"),
        format!("{overwrite}; {set_times}"),
        overwrite.to_owned(),
        // rsync -r --inplace
        "cmp -s $name ../store/$name || cp $name ../store/$name".to_owned(),
    ] {
        let script = format!("cd backup; for name in *; do {commands}; done");
        assert!(find_rollback_after(&script).is_some(), "{script}");
    }
}

#[test]
fn backup_without_an_intact_mark_is_a_copy() {
    for damage in ["rm", "truncate -s 0", "printf 0123456789abcdef 1<>"] {
        let script = format!("{damage} backup/store.mark; rm -r store; cp -r backup store");
        assert_eq!(find_rollback_after(&script), Some(Rollback::Copied), "{script}");
    }
}

#[test]
fn device_clone_is_a_copy_only_if_both_machines_are_known_to_differ() {
    let (unknown, copied) = ((None, None), Some(Rollback::Copied));
    for (recorded, found, expected) in [
        ((Some(1), Some(1)), (Some(2), Some(1)), copied),
        ((Some(1), Some(1)), (None, Some(2)), copied),
        ((Some(1), Some(1)), (Some(1), Some(2)), None),
        ((Some(1), Some(1)), (None, Some(1)), None),
        ((Some(1), None), (None, Some(2)), None),
        ((Some(1), Some(1)), unknown, None),
        (unknown, (Some(u32::MAX), Some(u32::MAX)), None),
    ] {
        let disk = MemoryFileSystem::new();
        let open_on_machine = |(hardware, installation)| {
            disk.set_machine_identity(MachineIdentity {
                hardware,
                installation,
                ..Default::default()
            });
            open_memory(&disk)
        };
        open_on_machine(recorded).write_rows(create_rows([0], 10)).unwrap();
        assert_eq!(take_rollback(&open_on_machine(found)), expected, "{recorded:?}, {found:?}");
        assert_eq!(take_rollback(&open_on_machine(found)), None, "{recorded:?}, {found:?}");
    }
}

/// Its first change equals the start of a clone of a machine that is in its first boot.
#[test]
fn machine_id_that_each_boot_generates_is_evidence_only_once() {
    use InstallationAge::*;
    let disk = MemoryFileSystem::new();
    for (id, installation_age, is_copy) in [
        (1, CurrentBoot, false),
        (2, CurrentBoot, true),
        (2, CurrentBoot, false),
        (3, CurrentBoot, false),
        (4, CurrentBoot, false),
        (4, EarlierBoot, false),
        (5, CurrentBoot, true),
        (6, CurrentBoot, true),
    ] {
        let installation = Some(id);
        let identity = MachineIdentity { installation, installation_age, ..Default::default() };
        disk.set_machine_identity(identity);
        let test = open_memory(&disk);
        assert_eq!(take_rollback(&test).is_some(), is_copy, "{identity:?}");
        test.write_rows(create_rows([0], 10)).unwrap();
    }
}

#[test]
fn backup_of_a_release_without_marks_is_a_copy() {
    let script = "rm backup/store.mark backup/store.anchor; rm -r store; cp -a backup store";
    assert_eq!(find_rollback_after(script), Some(Rollback::Copied));
}

#[test]
fn moved_files_survive_a_power_loss_after_the_first_open() {
    let original = MemoryFileSystem::new();
    let store = open_memory(&original);
    (0..200).for_each(|number| _ = store.write_rows(create_rows([number], 300)).unwrap());
    let expected = read_all_rows(&store.store).unwrap();
    for seed in 0..8 {
        let disk = MemoryFileSystem::new();
        copy_files_over(&original, &disk);
        drop(open_memory(&disk));
        disk.crash(seed);
        assert_eq!(read_all_rows(&open_memory(&disk).store).unwrap(), expected);
    }
}

/// Writes each file of `source` to `target` without a sync, and leaves the other files there.
fn copy_files_over(source: &MemoryFileSystem, target: &MemoryFileSystem) {
    for (name, _) in source.list_files().unwrap() {
        let file = target.create_file("copy").unwrap();
        file.write_at(0, &source.read_file(&name).unwrap()).unwrap();
        target.rename_file("copy", &name).unwrap();
    }
}

#[test]
fn backup_that_is_copied_over_newer_log_files_opens_with_its_rows() {
    let disk = MemoryFileSystem::new();
    let store = open_memory(&disk);
    (0..50).for_each(|number| _ = store.write_rows(create_rows([number], 300)).unwrap());
    let (backup, expected) = (disk.snapshot(), read_all_rows(&store.store).unwrap());
    let first_id = store.store.get_durable_position().log_file_id;
    for number in 50..300 {
        store.write_rows(create_rows([number], 300)).unwrap();
        let restored_disk = disk.snapshot();
        copy_files_over(&backup, &restored_disk);
        let restored = open_memory(&restored_disk);
        assert_eq!(read_all_rows(&restored.store).unwrap(), expected);
        assert!(take_rollback(&restored).is_some());
    }
    assert!(store.store.get_durable_position().log_file_id > first_id + 2);
}

#[test]
fn power_loss_during_a_replacement_of_the_mark_is_no_rollback() {
    let original = MemoryFileSystem::new();
    open_memory(&original).write_rows(create_rows([0], 10)).unwrap();
    for operation_count in 0..50 {
        for seed in 0..8 {
            let disk = original.snapshot();
            disk.halt_after(operation_count);
            if let Ok(store) = TestStore::open(&disk, &StoreOptions::for_simulation()) {
                (1..4).for_each(|number| drop(store.write_rows(create_rows([number], 10))));
            }
            disk.crash_by_blocks(8 * operation_count + seed, 32);
            assert_eq!(take_rollback(&open_memory(&disk)), None, "{operation_count}, {seed}");
        }
    }
}

#[test]
fn corrupt_last_frame_after_a_power_loss_is_evident() {
    for seed in 0..32 {
        let disk = MemoryFileSystem::new();
        let store = open_memory(&disk);
        (0..2).for_each(|number| _ = store.write_rows(create_rows([number], 10)).unwrap());
        let end = store.store.get_durable_position();
        disk.crash(seed);
        assert!(disk.flip_byte(&format!("store-{:08}.log", end.log_file_id), end.offset - 1));
        match TestStore::open(&disk, &StoreOptions::for_simulation()) {
            Ok(store) => assert_eq!(take_rollback(&store), Some(Rollback::Truncated), "{seed}"),
            Err(error) => assert!(matches!(error, dorado_storage::StoreError::Damaged(_))),
        }
    }
}

#[test]
fn device_clone_is_a_copy_only_with_another_device_number_and_another_path() {
    let original = MemoryFileSystem::new();
    original.set_location(1, 1);
    open_memory(&original).write_rows(create_rows([0], 10)).unwrap();
    for (device_number, path_checksum, expected) in
        [(2, 1, None), (1, 2, None), (2, 2, Some(Rollback::Copied))]
    {
        let disk = original.snapshot();
        disk.set_location(device_number, path_checksum);
        assert_eq!(take_rollback(&open_memory(&disk)), expected);
        assert_eq!(take_rollback(&open_memory(&disk)), None);
    }
}

#[test]
fn backup_of_a_release_without_marks_is_a_copy_without_its_times() {
    for row_count in [1, 200] {
        let (original, copy) = (MemoryFileSystem::new(), MemoryFileSystem::new());
        let store = open_memory(&original);
        (0..row_count).for_each(|number| _ = store.write_rows(create_rows([number], 300)).unwrap());
        drop(store);
        ["store.mark", "store.anchor"].iter().for_each(|name| original.remove_file(name).unwrap());
        copy_files_over(&original, &copy);
        assert_eq!(take_rollback(&open_memory(&copy)), Some(Rollback::Copied));
        assert_eq!(take_rollback(&open_memory(&original)), Some(Rollback::Copied));
    }
}

/// The log of such a copy is completed after later files, like that of a store which has run there.
#[test]
fn concurrent_copy_of_a_release_without_marks_is_evident() {
    let script = "rm backup/store.mark backup/store.anchor; rm -r store; cp -r backup store; touch -d '1 second' store/*.log";
    assert!(find_rollback_after(script).is_some(), "the backup is trusted");
}

#[test]
fn backup_by_hard_links_is_evident_once_the_store_has_run_without_it() {
    let directory = tempfile::tempdir().unwrap();
    let [path, backup_path] = ["store", "backup"].map(|name| directory.path().join(name));
    open_directory(&path).write_rows(create_rows([0], 10)).unwrap();
    assert!(Command::new("cp").arg("-al").args([&path, &backup_path]).status().unwrap().success());
    open_directory(&path).write_rows(create_rows([1], 10)).unwrap();
    assert_eq!(take_rollback(&open_directory(&path)), None);
    assert_eq!(take_rollback(&open_directory(&backup_path)), Some(Rollback::Copied));
}

/// Returns a copy of a store of release a979d28.
fn copy_store_without_mark(row_count: u64) -> MemoryFileSystem {
    let (original, copy) = (MemoryFileSystem::new(), MemoryFileSystem::new());
    let store = open_memory(&original);
    (0..row_count).for_each(|number| _ = store.write_rows(create_rows([number], 300)).unwrap());
    drop(store);
    ["store.mark", "store.anchor"].iter().for_each(|name| original.remove_file(name).unwrap());
    copy_files_over(&original, &copy);
    copy.sync_all();
    copy
}

#[test]
fn copy_without_a_mark_stays_evident_through_a_crash_at_any_operation_of_its_first_start() {
    let copy = copy_store_without_mark(3);
    for operation_count in 0..100 {
        for seed in 0..4 {
            let disk = copy.snapshot();
            disk.halt_after(operation_count);
            if let Ok(store) = TestStore::open(&disk, &StoreOptions::for_simulation()) {
                drop(store.write_rows(create_rows([5], 10)));
            }
            if seed == 0 {
                disk.kill_process()
            } else {
                disk.crash(4 * operation_count + seed)
            }
            let rollback = take_rollback(&open_memory(&disk));
            assert_eq!(rollback, Some(Rollback::Copied), "{operation_count}, {seed}");
            assert_eq!(take_rollback(&open_memory(&disk)), None);
        }
    }
}

#[test]
fn copy_without_a_mark_stays_evident_through_a_salvage() {
    let directory = tempfile::tempdir().unwrap();
    let copy = copy_store_without_mark(200);
    let (table_name, length) =
        copy.list_files().unwrap().into_iter().find(|(name, _)| name.ends_with(".table")).unwrap();
    assert!(copy.flip_byte(&table_name, length - 1));
    for (name, _) in copy.list_files().unwrap() {
        let path = directory.path().join(&name);
        fs::write(&path, copy.read_file(&name).unwrap()).unwrap();
        fs::File::open(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    assert!(
        !salvage_store(DirectoryFileSystem::open(directory.path()).unwrap()).unwrap().is_empty()
    );
    drop(open_directory(directory.path()));
    assert_eq!(take_rollback(&open_directory(directory.path())), Some(Rollback::Copied));
}

#[test]
fn restart_on_a_full_disk_keeps_its_mark_file_until_space_is_freed() {
    let disk = MemoryFileSystem::new();
    open_memory(&disk).write_rows(create_rows([0], 10)).unwrap();
    let get_birth_time =
        || disk.open_file("store.mark").unwrap().get_stamp().unwrap().birth_time_ns;
    let birth_time = get_birth_time();
    disk.set_capacity(Some(disk.get_used_bytes()));
    let test = open_memory(&disk);
    assert_eq!((take_rollback(&test), get_birth_time()), (None, birth_time));
    disk.set_capacity(None);
    test.write_rows(create_rows([1], 10)).unwrap();
    assert_ne!(get_birth_time(), birth_time);
}

#[test]
fn sparse_copy_keeps_the_blocks_of_the_reserve() {
    let directory = tempfile::tempdir().unwrap();
    let [reserve, copy] = ["store.reserve", "copy"].map(|name| directory.path().join(name));
    for has_zeros_of_an_earlier_release in [false, true] {
        if has_zeros_of_an_earlier_release {
            fs::write(&reserve, vec![0; reserve.metadata().unwrap().len() as usize]).unwrap();
        }
        open_directory(directory.path()).write_rows(create_rows([0], 10)).unwrap();
        let mut command = Command::new("cp");
        assert!(command.arg("--sparse=always").args([&reserve, &copy]).status().unwrap().success());
        let metadata = copy.metadata().unwrap();
        assert!((1..=512 * metadata.blocks()).contains(&metadata.len()), "{metadata:?}");
    }
}

/// A sparse copy of a directory of release c30ed86 has a `store.reserve` without blocks.
#[test]
#[should_panic(expected = "the copy does not open")]
fn copy_without_a_reserve_opens_on_a_full_disk() {
    let original = MemoryFileSystem::new();
    open_memory(&original).write_rows(create_rows([0], 10)).unwrap();
    drop(open_memory(&original));
    let disk = original.copy_files(1 << 40);
    disk.remove_file("store.reserve").unwrap();
    disk.set_capacity(Some(disk.get_used_bytes()));
    if let Err(error) = TestStore::open(&disk, &StoreOptions::for_simulation()) {
        panic!("the copy does not open: {error}");
    }
}
