//! A disk that other programs have filled completely.

use std::sync::Arc;

use dorado_storage::{
    FileSystem, MemoryFileSystem, ReadErrorPolicy, Store, StoreError, StoreOptions, WriteBatch,
};

use crate::harness::*;

const RESERVE_NAME: &str = "store.reserve";

fn fill_disk(disk: &MemoryFileSystem) {
    disk.set_capacity(Some(disk.get_used_bytes()));
}

#[test]
fn store_opens_and_reads_without_space_or_reserve_after_any_crash() {
    let options = StoreOptions { memtable_bytes: 600, ..StoreOptions::for_simulation() };
    for operation_count in 0..150 {
        let disk = MemoryFileSystem::new();
        let test = TestStore::open(&disk, &options).unwrap();
        disk.halt_after(operation_count);
        (0..20).for_each(|number| drop(test.write_rows(create_rows([number], 500))));
        disk.crash(operation_count);
        let expected = read_all_rows(&TestStore::open(&disk.snapshot(), &options).unwrap().store);

        drop(disk.remove_file(RESERVE_NAME));
        disk.set_capacity(Some(0));
        let test = TestStore::open(&disk, &options).unwrap();
        assert!(matches!(test.write_rows(create_rows([99], 25)), Err(StoreError::Full(_))));
        assert!(test.get_failure().is_none(), "failed after {operation_count} operations");
        assert_eq!(read_all_rows(&test.store).unwrap(), expected.unwrap());
    }
}

#[test]
fn reserve_admits_metadata_and_deletions_and_is_restored() {
    for (should_reopen, row_count, length) in
        [(false, 400, 10_000), (true, 400, 10_000), (true, 9000, 25)]
    {
        let (disk, options) = (MemoryFileSystem::new(), StoreOptions::default());
        let mut test = TestStore::open(&disk, &options).unwrap();
        test.write_rows(create_rows(0..row_count, length)).unwrap();
        fill_disk(&disk);
        if should_reopen {
            disk.kill_process();
            test = TestStore::open(&disk, &options).unwrap();
        }
        let mut batch = WriteBatch::default();
        batch.put_metadata(b"name".to_vec(), Some(vec![1; 1000].into()));
        test.store.write_batch(batch).unwrap();
        assert!(matches!(test.write_rows(create_rows([row_count], 25)), Err(StoreError::Full(_))));
        assert!(test.is_durable(test.write_rows(create_deletions(0..400)).unwrap()));
        assert_eq!(read_all_rows(&test.store).unwrap(), create_rows(400..row_count, length));

        assert!(length == 25 || disk.get_used_bytes() < 1_000_000, "deletions freed no space");

        disk.set_capacity(None);
        test.write_rows(create_rows(0..2000, 10_000)).unwrap();
        assert!(disk.open_file(RESERVE_NAME).is_ok());
        assert!(test.get_failure().is_none());
    }
}

#[test]
fn damaged_tables_are_salvaged_on_a_full_disk() {
    for (row_count, has_read_errors) in
        [(4500, false), (6500, false), (12_000, false), (12_000, true), (30_000, true)]
    {
        let (disk, options) = (MemoryFileSystem::new(), StoreOptions::default());
        disk.set_capacity(Some(500 << 20));
        let test = TestStore::open(&disk, &options).unwrap();
        for start in (0..row_count).step_by(500) {
            test.write_rows(create_rows(start..start + 500, 1000)).unwrap();
        }
        disk.kill_process();
        fill_disk(&disk);
        let mut tables = disk.list_files().unwrap();
        tables.retain(|(name, _)| name.ends_with(".table"));
        for (name, length) in &tables {
            match has_read_errors {
                true => disk.set_bad_sector(name, length / 2, Default::default()).unwrap(),
                false => assert!(disk.flip_byte(name, length / 2)),
            }
        }
        let (runtime, policy) = (ManualRuntime::default(), ReadErrorPolicy::QuarantineWithinLimit);
        Store::salvage_with_policy(Arc::new(disk.clone()), &runtime, &options, policy, |_| Ok(()))
            .unwrap_or_else(|error| panic!("row_count={row_count}: {error}"));
        let rows = read_all_rows(&TestStore::open(&disk, &options).unwrap().store).unwrap();
        assert!(rows.len() >= row_count as usize - 20 * tables.len(), "{} rows remain", rows.len());
    }
}
