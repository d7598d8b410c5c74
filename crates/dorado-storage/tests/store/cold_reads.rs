//! Reads of data that is not in the page cache.

use std::{pin::pin, sync::Arc};

use dorado_runtime::TokioRuntime;
use dorado_storage::{DirectoryFileSystem, FileSystem, MemoryFileSystem, Store, StoreOptions};
use futures::FutureExt;

use crate::harness::*;

fn create_test_rows() -> Rows {
    create_rows(0..200, 25).into_iter().chain(create_rows(200..300, 300)).collect()
}

fn open_cold_store(disk: &MemoryFileSystem) -> TestStore {
    let test = TestStore::open(disk, &StoreOptions::for_simulation()).unwrap();
    test.write_rows(create_test_rows()).unwrap();
    disk.evict_all_pages();
    test
}

#[test]
fn attempts_return_every_row_and_never_wait_for_the_disk() {
    let disk = MemoryFileSystem::new();
    let test = open_cold_store(&disk);
    let mut read = pin!(test.store.start_attempts().run_to_end(|| read_all_rows(&test.store)));
    let mut job_count = 0;
    let rows = loop {
        match read.as_mut().now_or_never() {
            Some(rows) => break rows.unwrap(),
            None => test.runtime.run_until_idle(),
        }
        job_count += 1;
    };
    assert!(job_count > 1 && rows == create_test_rows());
    assert_eq!(disk.get_blocked_read_count(), 0);

    disk.evict_all_pages();
    assert!(read_all_rows(&test.store).unwrap() == rows);
    assert!(disk.get_blocked_read_count() > 0);
}

#[test]
fn no_batch_is_applied_after_a_miss() {
    let disk = MemoryFileSystem::new();
    let test = open_cold_store(&disk);
    let sequence = test.store.get_last_sequence();
    let output = test.store.start_attempts().run_attempt(|| {
        assert!(test.store.read_row(&create_key(0), |_| ()).is_err());
        assert!(test.store.write_batch(create_batch(create_rows([1000], 25))).is_err());
    });
    assert_eq!((output, test.store.get_last_sequence()), (None, sequence));
    assert!(test.get_failure().is_none());
}

#[test]
fn attempts_return_every_row_of_evicted_real_files() {
    let directory = tempfile::tempdir().unwrap();
    let file_system = Arc::new(DirectoryFileSystem::open(directory.path()).unwrap());
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
        let runtime = Arc::new(TokioRuntime::from_current());
        let store =
            Store::open(file_system.clone(), runtime, StoreOptions::for_simulation()).unwrap();
        let sequence = store.write_batch(create_batch(create_test_rows())).unwrap();
        store.wait_until_durable(sequence).await.unwrap();
        store.close().await;
        for (name, _) in file_system.list_files().unwrap() {
            file_system.open_file(&name).unwrap().evict_cached_pages().unwrap();
        }
        let rows = store.start_attempts().run_to_end(|| read_all_rows(&store)).await;
        assert!(rows.unwrap() == create_test_rows());
    });
}
