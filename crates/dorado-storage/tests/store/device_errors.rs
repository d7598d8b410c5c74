//! The errors that Linux returns for a bad sector, a disconnected device and a disk quota.

use std::{
    io,
    ops::Range,
    pin::pin,
    sync::{
        Arc,
        mpsc::{Receiver, channel},
    },
    time::{Duration, Instant},
};

use dorado_storage::{
    File, FileSystem, MemoryFileSystem, ROLLBACK_RECORD_NAME, Store, StoreError, StoreOptions,
};
use futures::FutureExt;
use parking_lot::Mutex;
use rustix::io::Errno;

use crate::harness::*;

#[derive(Default)]
struct Faults {
    /// Reads of these offsets fail, in every file whose name has this suffix.
    unreadable: Option<(&'static str, Range<u64>)>,
    /// The number of those reads that fail, or `None` for all.
    failure_count: Option<u32>,
    /// The error of those reads, or `None` for `EIO`.
    read_error: Option<Errno>,
    /// A write to a part of those offsets fails, and a write to all of them makes them readable.
    is_page_uncached: bool,
    /// Another program takes all free space during each sync of the directory.
    is_filled_during_sync: bool,
    /// The same after each truncation.
    is_filled_after_truncation: bool,
    /// The next read blocks until the sender is dropped.
    read_stall: Option<Receiver<()>>,
    /// The same for the next open.
    open_stall: Option<Receiver<()>>,
    /// Opening the file of this name fails with `EIO`.
    unopenable_name: Option<String>,
    /// The duration of each read on a worker thread.
    timed_read_delay: Duration,
    /// Another probe of the device ends during each sync of the directory.
    is_probe_concurrent: bool,
    /// No file can be created.
    is_out_of_inodes: bool,
    /// Writes to the mark file lack space, as on a file system that copies on write.
    is_mark_unwritable: bool,
    /// Files below one page are read from cached metadata, as on btrfs.
    has_inline_files: bool,
    /// Every sync fails.
    is_disconnected: bool,
}

/// A disk whose capacity is a quota: `statvfs` does not show it, and exceeding it is `EDQUOT`.
#[derive(Clone, Default)]
struct FaultyDisk {
    disk: MemoryFileSystem,
    faults: Arc<Mutex<Faults>>,
}

struct FaultyFile {
    file: Arc<dyn File>,
    name: String,
    disk: MemoryFileSystem,
    faults: Arc<Mutex<Faults>>,
}

impl FaultyDisk {
    fn wrap_file(&self, name: &str, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(FaultyFile {
            file,
            name: name.into(),
            disk: self.disk.clone(),
            faults: self.faults.clone(),
        })
    }

    fn open_store(&self) -> Result<TestStore, StoreError> {
        self.open_store_with(StoreOptions { memtable_bytes: 600, ..StoreOptions::for_simulation() })
    }

    fn open_store_with(&self, options: StoreOptions) -> Result<TestStore, StoreError> {
        let runtime = Arc::new(ManualRuntime::default());
        Ok(TestStore {
            store: Store::open(Arc::new(self.clone()), runtime.clone(), options)?,
            runtime,
        })
    }
}

impl Faults {
    fn check_connected(&self) -> io::Result<()> {
        if self.is_disconnected { Err(Errno::IO.into()) } else { Ok(()) }
    }
}

impl FileSystem for FaultyDisk {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        self.disk.list_files()
    }

    fn can_block(&self) -> bool {
        true
    }

    fn has_file(&self, name: &str) -> io::Result<bool> {
        self.disk.has_file(name)
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        if self.faults.lock().is_out_of_inodes {
            return Err(Errno::NOSPC.into());
        }
        Ok(self.wrap_file(name, self.disk.create_file(name)?))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let open_stall = self.faults.lock().open_stall.take();
        open_stall.inspect(|receiver| _ = receiver.recv_timeout(Duration::from_secs(60)));
        if self.faults.lock().unopenable_name.as_deref() == Some(name) {
            return Err(Errno::IO.into());
        }
        Ok(self.wrap_file(name, self.disk.open_file(name)?))
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.disk.rename_file(source, target)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        if self.faults.lock().is_probe_concurrent {
            drop(self.disk.remove_file("store.probe"));
        }
        if self.faults.lock().is_filled_during_sync {
            self.disk.set_capacity(Some(self.disk.get_used_bytes()));
        }
        self.faults.lock().check_connected().and_then(|()| self.disk.sync_directory())
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }
}

impl File for FaultyFile {
    fn get_stamp(&self) -> io::Result<dorado_storage::FileStamp> {
        self.file.get_stamp()
    }

    fn reserve_blocks(&self, length: u64) -> io::Result<()> {
        self.file.reserve_blocks(length)
    }

    fn can_block(&self) -> bool {
        true
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if self.faults.lock().has_inline_files && self.file.read_at(4095, &mut [0]).is_err() {
            return self.file.read_at(offset, buffer);
        }
        let read_stall = self.faults.lock().read_stall.take();
        read_stall.inspect(|receiver| _ = receiver.recv_timeout(Duration::from_secs(60)));
        if std::thread::current().name() == Some("disk-read") {
            let delay = self.faults.lock().timed_read_delay;
            std::thread::sleep(delay);
        }
        let faults = &mut *self.faults.lock();
        let is_unreadable = faults.unreadable.as_ref().is_some_and(|(suffix, offsets)| {
            let overlaps = offset < offsets.end && offsets.start < offset + buffer.len() as u64;
            overlaps && self.name.ends_with(suffix)
        });
        if is_unreadable && faults.failure_count != Some(0) {
            faults.failure_count = faults.failure_count.map(|count| count - 1);
            return Err(faults.read_error.unwrap_or(Errno::IO).into());
        }
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let faults = &mut *self.faults.lock();
        if faults.is_mark_unwritable && self.name.starts_with("store.mark") {
            return Err(Errno::NOSPC.into());
        }
        if let Some((suffix, page)) = faults.unreadable.clone()
            && faults.is_page_uncached
            && self.name.ends_with(suffix)
        {
            let end = offset + data.len() as u64;
            if offset <= page.start && page.end <= end {
                faults.unreadable = None;
            } else if offset < page.end && page.start < end {
                return Err(Errno::IO.into());
            }
        }
        self.file.write_at(offset, data).map_err(|error| match error.kind() {
            io::ErrorKind::StorageFull => Errno::DQUOT.into(),
            _ => error,
        })
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_length(length)?;
        if self.faults.lock().is_filled_after_truncation {
            self.disk.set_capacity(Some(self.disk.get_used_bytes()));
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.faults.lock().check_connected().and_then(|()| self.file.sync())
    }
}

/// Returns a store that has `rows` in tables and in the log, and has nothing cached.
fn create_store(rows: Rows) -> (FaultyDisk, TestStore) {
    let disk = FaultyDisk::default();
    let test = disk.open_store().unwrap();
    assert!(test.is_durable(test.write_rows(rows).unwrap()));
    drop(test);
    let test = disk.open_store().unwrap();
    test.runtime.run_until_idle();
    (disk, test)
}

/// Returns true if the fragment of row 0 is intact, and false if it must be repaired.
fn verify_first_fragment(test: &TestStore) -> Result<bool, StoreError> {
    let result = test.store.read_row(&create_key(0), |row| row.verify_fragment(0));
    Ok(result?.unwrap()?.is_some())
}

#[test]
fn bad_sector_in_a_fragment_makes_only_that_fragment_corrupt() {
    let (disk, test) = create_store(create_rows(0..20, 5000));
    disk.faults.lock().unreadable = Some(("00000001.log", 512..1024));
    assert!(!verify_first_fragment(&test).unwrap());
    let mut expected = create_rows(0..20, 5000);
    expected.get_mut(&create_key(0)).unwrap().fragments[0].data = None;
    assert!(read_all_rows(&test.store).unwrap() == expected);
    assert!(test.get_failure().is_none());
}

#[test]
fn bad_sector_in_a_table_is_damage() {
    let (disk, test) = create_store(create_rows(0..200, 25));
    disk.faults.lock().unreadable = Some((".table", 0..512));
    assert!(matches!(read_all_rows(&test.store), Err(StoreError::Damaged(_))));
    assert!(matches!(test.get_failure(), Some(StoreError::Damaged(_))));
}

#[test]
fn bad_sector_in_any_file_is_salvaged() {
    for suffix in ["00000001.table", "00000002.log", ".manifest"] {
        let (disk, test) = create_store(create_rows(0..200, 25));
        test.write_rows(create_rows([200], 25)).unwrap();
        drop(test);
        disk.faults.lock().unreadable = Some((suffix, 0..512));
        let result = disk.open_store().and_then(|test| read_all_rows(&test.store));
        assert!(matches!(result, Err(StoreError::Damaged(_))), "{suffix}");
        assert!(matches!(salvage_store(disk.clone()), Err(StoreError::Unreadable(_))), "{suffix}");
        assert!(quarantine_store(disk.clone()).unwrap()[0].contains(suffix), "{suffix}");
        // The files that the salvage has written do not use the bad sector.
        *disk.faults.lock() = Faults::default();
        let test = disk.open_store().unwrap();
        assert_eq!(test.list_losses().len(), 1, "{suffix}");
        assert!(read_all_rows(&test.store).unwrap().len() > 170, "{suffix}");
    }
}

#[test]
fn single_read_error_or_a_disconnected_device_is_not_damage() {
    for suffix in [".log", ".table"] {
        for (failure_count, is_disconnected) in [(Some(1), false), (None, true)] {
            let (disk, test) = create_store(create_rows(0..20, 5000));
            let unreadable = Some((suffix, 0..u64::MAX));
            *disk.faults.lock() =
                Faults { unreadable, failure_count, is_disconnected, ..Faults::default() };
            match verify_first_fragment(&test) {
                Ok(is_intact) => assert!(is_intact && !is_disconnected),
                Err(error) => assert!(is_disconnected && matches!(error, StoreError::Io(_))),
            }
            *disk.faults.lock() = Faults::default();
            assert!(test.get_failure().is_none());
            assert!(read_all_rows(&test.store).unwrap() == create_rows(0..20, 5000));
        }
    }
}

/// Every file name has the empty suffix, so each read fails while writes and syncs succeed.
const ALL_OFFSETS_OF_ALL_FILES: Option<(&str, Range<u64>)> = Some(("", 0..u64::MAX));

#[test]
fn fragment_is_not_corrupt_while_every_read_fails() {
    // The one row is in the memtable, so only its fragment is read. The 20 rows are in a table.
    for row_count in [1, 20] {
        for is_disk_full in [false, true] {
            let (disk, test) = create_store(create_rows(0..row_count, 5000));
            *disk.faults.lock() = Faults {
                unreadable: ALL_OFFSETS_OF_ALL_FILES,
                is_filled_during_sync: is_disk_full,
                ..Faults::default()
            };
            let result = verify_first_fragment(&test);
            assert!(matches!(result, Err(StoreError::Io(_))), "row_count={row_count}: {result:?}");
            *disk.faults.lock() = Faults::default();
            assert!(read_all_rows(&test.store).unwrap() == create_rows(0..row_count, 5000));
        }
    }
}

#[test]
fn salvage_discards_nothing_while_every_read_fails() {
    let (disk, test) = create_store(create_rows(0..200, 25));
    drop(test);
    disk.faults.lock().unreadable = ALL_OFFSETS_OF_ALL_FILES;
    let result = salvage_store(disk.clone());
    assert!(matches!(result, Err(StoreError::Io(_))), "{result:?}");
    assert!(matches!(disk.open_store(), Err(StoreError::Io(_))));
    *disk.faults.lock() = Faults::default();
    let test = disk.open_store().unwrap();
    assert!(test.list_losses().is_empty());
    assert!(read_all_rows(&test.store).unwrap() == create_rows(0..200, 25));
}

#[test]
fn inline_manifest_does_not_show_that_the_device_serves_reads() {
    for is_disk_full in [false, true] {
        let (disk, test) = create_store(create_rows(0..20, 5000));
        *disk.faults.lock() = Faults {
            unreadable: ALL_OFFSETS_OF_ALL_FILES,
            has_inline_files: true,
            is_filled_during_sync: is_disk_full,
            ..Faults::default()
        };
        let result = verify_first_fragment(&test);
        assert!(
            matches!(result, Err(StoreError::Io(_))),
            "is_disk_full={is_disk_full}: {result:?}"
        );
    }
}

/// While the errors last, they equal those of bad sectors.
#[test]
fn salvage_discards_nothing_during_temporary_read_errors_of_the_tables() {
    let (disk, test) = create_store(create_rows(0..200, 25));
    drop(test);
    disk.faults.lock().unreadable = Some((".table", 0..u64::MAX));
    assert!(matches!(salvage_store(disk.clone()), Err(StoreError::Unreadable(_))));
    *disk.faults.lock() = Faults::default();
    let rows = read_all_rows(&disk.open_store().unwrap().store).unwrap();
    assert!(rows == create_rows(0..200, 25), "the salvage discarded intact rows");
}

#[test]
fn bad_sector_in_the_manifest_of_a_full_disk_is_damage() {
    let (disk, test) = create_store(create_rows(0..200, 25));
    drop(test);
    disk.remove_file("store.reserve").unwrap();
    disk.disk.set_capacity(Some(disk.disk.get_used_bytes()));
    disk.faults.lock().unreadable = Some((".manifest", 0..512));
    assert!(matches!(disk.open_store(), Err(StoreError::Damaged(_))));
}

#[test]
fn store_opens_and_reads_at_its_disk_quota() {
    let (disk, test) = create_store(create_rows(0..20, 5000));
    drop(test);
    disk.remove_file("store.reserve").unwrap();
    disk.disk.set_capacity(Some(disk.disk.get_used_bytes()));
    let test = disk.open_store().unwrap();
    assert!(test.get_failure().is_none());
    assert!(read_all_rows(&test.store).unwrap() == create_rows(0..20, 5000));
}

#[test]
fn file_system_corruption_makes_a_fragment_corrupt() {
    for error in [Errno::UCLEAN, Errno::BADMSG] {
        let (disk, test) = create_store(create_rows(0..20, 5000));
        let unreadable = Some(("00000001.log", 512..1024));
        *disk.faults.lock() = Faults { unreadable, read_error: Some(error), ..Faults::default() };
        assert!(!verify_first_fragment(&test).unwrap());
    }
}

#[test]
fn bad_sector_at_the_end_of_the_log_loses_no_batch() {
    for is_scrub_first in [true, false] {
        let (disk, test) = create_store(create_rows([0], 25));
        test.write_rows(create_rows([1], 25)).unwrap();
        let unreadable = Some(("00000001.log", 0..4096));
        *disk.faults.lock() = Faults { unreadable, is_page_uncached: true, ..Faults::default() };
        if is_scrub_first {
            assert_eq!(test.run_scrub().unwrap().len(), 1);
        }
        assert!(test.is_durable(test.write_rows(create_rows([2], 25)).unwrap()));
        drop(test);
        disk.disk.crash(0);
        assert!(read_all_rows(&disk.open_store().unwrap().store).unwrap() == create_rows(0..3, 25));
    }
}

#[test]
fn disk_check_fails_for_as_long_as_a_read_does() {
    let (disk, test) = create_store(create_rows(0..20, 5000));
    let check_disk = || {
        let mut check = std::pin::pin!(test.store.check_disk());
        assert!(check.as_mut().now_or_never().is_none());
        test.runtime.run_until_idle();
        check.now_or_never().unwrap()
    };
    let unreadable = Some(("00000001.log", 512..1024));
    *disk.faults.lock() =
        Faults { unreadable, read_error: Some(Errno::NODATA), ..Faults::default() };
    assert!(verify_first_fragment(&test).is_err());
    assert!(check_disk().is_err() && check_disk().is_err());
    *disk.faults.lock() = Faults::default();
    check_disk().unwrap();
    assert!(verify_first_fragment(&test).unwrap());
}

#[test]
fn disk_quota_refuses_rows_without_a_failure_and_admits_deletions() {
    let disk = FaultyDisk::default();
    disk.disk.set_capacity(Some(2 << 20));
    let runtime = Arc::new(ManualRuntime::default());
    let store = Store::open(Arc::new(disk), runtime.clone(), StoreOptions::default()).unwrap();
    let test = TestStore { store, runtime };
    test.runtime.run_until_idle();
    let write_row = |number| test.write_rows(create_rows([number], 10_000));
    let row_count = (0..).find(|number| write_row(*number).is_err()).unwrap();
    assert!(test.get_failure().is_none());
    assert!(test.is_durable(test.write_rows(create_deletions(0..row_count)).unwrap()));
    assert!(test.is_durable(write_row(0).unwrap()));
}

#[test]
fn flush_that_exceeds_the_disk_quota_does_not_fail_the_store() {
    for free_bytes in (0..6000).step_by(23) {
        let (disk, test) = create_store(create_rows([0], 25));
        disk.remove_file("store.reserve").unwrap();
        test.store.write_batch(create_batch(create_rows(1..80, 25))).unwrap();
        test.runtime.run_commits();
        disk.disk.set_capacity(Some(disk.disk.get_used_bytes() + free_bytes));
        assert!(test.get_failure().is_none(), "free_bytes={free_bytes}");
        drop(test);
        disk.disk.crash(free_bytes);
        assert!(
            read_all_rows(&disk.open_store().unwrap().store).unwrap() == create_rows(0..80, 25)
        );
    }
}

fn assert_deletion_succeeds_on_a_full_disk(faults: Faults) {
    let (disk, test) = create_store(create_rows(0..20, 25));
    disk.disk.set_capacity(Some(disk.disk.get_used_bytes()));
    *disk.faults.lock() = faults;
    let result = test.write_rows(create_deletions([0]));
    assert!(result.is_ok_and(|sequence| test.is_durable(sequence)), "the deletion is not durable");
}

#[test]
fn deletion_succeeds_although_another_program_takes_all_released_space() {
    assert_deletion_succeeds_on_a_full_disk(Faults {
        is_filled_during_sync: true,
        ..Faults::default()
    });
}

#[test]
#[should_panic(expected = "the deletion is not durable")]
fn deletion_succeeds_although_another_program_takes_released_space_at_once() {
    assert_deletion_succeeds_on_a_full_disk(Faults {
        is_filled_after_truncation: true,
        ..Faults::default()
    });
}

#[test]
fn store_without_free_inodes_stays_readable_and_flushes_once_some_are_freed() {
    let (disk, test) = create_store(create_rows(0..20, 25));
    disk.faults.lock().is_out_of_inodes = true;
    drop(test);
    let list_names = || Vec::from_iter(read_files(&disk.disk).into_keys());
    let (test, mut expected, names) =
        (disk.open_store().unwrap(), create_rows(0..20, 25), list_names());
    for number in 20..200 {
        match test.write_rows(create_rows([number], 100)) {
            Ok(sequence) => assert!(test.is_durable(sequence), "row {number} has failed the store"),
            Err(StoreError::Full(_)) => continue,
            Err(error) => panic!("row {number} has failed the store: {error}"),
        }
        expected.extend(create_rows([number], 100));
    }
    assert_eq!((read_all_rows(&test.store).unwrap(), list_names()), (expected, names.clone()));
    disk.faults.lock().is_out_of_inodes = false;
    assert!(test.is_durable(test.write_rows(create_deletions([0])).unwrap()));
    assert_ne!(list_names(), names, "the store has not flushed");
}

/// Returns true if an open reports the loss of the last frame of `test` after a power loss.
fn is_loss_of_last_frame_evident(disk: &FaultyDisk, test: &TestStore) -> bool {
    let (snapshot, end) = (disk.disk.snapshot(), test.store.get_durable_position());
    snapshot.crash(0);
    let log_file = snapshot.open_file(&format!("store-{:08}.log", end.log_file_id)).unwrap();
    log_file.set_length(end.offset - 1).unwrap();
    let reopened = TestStore::open(&snapshot, &StoreOptions::default()).unwrap();
    reopened.store.list_metadata().iter().any(|(name, _)| name == ROLLBACK_RECORD_NAME)
}

#[test]
fn mark_stays_current_while_its_file_cannot_be_replaced() {
    let disk = FaultyDisk::default();
    let test = disk.open_store_with(StoreOptions::default()).unwrap();
    test.write_rows(create_rows([0], 25)).unwrap();
    disk.faults.lock().is_out_of_inodes = true;
    for number in 1..260 {
        // A failed replacement releases the reserve file, and a refused batch makes it grow again.
        let write_row = || test.write_rows(create_rows([number], 25));
        assert!(test.is_durable(write_row().or_else(|_| write_row()).unwrap()));
        assert!(is_loss_of_last_frame_evident(&disk, &test), "commit {number} has no mark");
    }
}

#[test]
fn batch_is_not_durable_without_space_for_its_mark() {
    let (disk, test) = create_store(create_rows([0], 25));
    disk.faults.lock().is_mark_unwritable = true;
    assert!(!test.is_durable(test.write_rows(create_rows([1], 25)).unwrap()));
}

#[test]
fn hung_read_times_out_and_loses_nothing() {
    // The one row is in the memtable, so only its fragment is read. The 20 rows are in a table.
    for row_count in [1, 20] {
        let (disk, test) = create_store(create_rows(0..row_count, 5000));
        test.store.enable_read_timeout();
        let (sender, receiver) = channel();
        disk.faults.lock().read_stall = Some(receiver);
        assert!(matches!(read_all_rows(&test.store), Err(StoreError::ReadTimeout)));
        let result = test.store.read_row(&create_key(0), copy_row);
        assert!(matches!(result, Err(StoreError::ReadTimeout)));
        if row_count > 1 {
            assert!(matches!(test.write_rows(create_deletions([0])), Err(StoreError::ReadTimeout)));
        }
        drop(sender);
        let rows = retry_after_timeouts(|| read_all_rows(&test.store)).unwrap();
        assert!(rows == create_rows(0..row_count, 5000));
        assert!(test.get_failure().is_none());
    }
}

/// Returns the first result of `operation` that is no read timeout.
fn retry_after_timeouts<T>(
    mut operation: impl FnMut() -> Result<T, StoreError>,
) -> Result<T, StoreError> {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        match operation() {
            Err(StoreError::ReadTimeout) => assert!(Instant::now() < deadline, "no retry succeeds"),
            result => return result,
        }
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Makes each read exceed the read timeout. Like a FUSE file system, `disk` has no page cache.
fn slow_down_reads(disk: &FaultyDisk, test: &TestStore) {
    test.store.enable_read_timeout();
    disk.faults.lock().timed_read_delay = Duration::from_millis(1200);
}

fn check_disk(store: &Store, runtime: &ManualRuntime) -> Result<(), StoreError> {
    let mut check = pin!(store.check_disk());
    assert!(check.as_mut().now_or_never().is_none());
    runtime.run_until_idle();
    check.now_or_never().expect("the check has run")
}

#[test]
fn bad_sector_that_fails_slowly_is_damage() {
    for (suffix, row_count) in [(".log", 1), (".table", 20)] {
        let (disk, test) = create_store(create_rows(0..row_count, 5000));
        slow_down_reads(&disk, &test);
        disk.faults.lock().unreadable = Some((suffix, 0..1024));
        match retry_after_timeouts(|| verify_first_fragment(&test)) {
            Ok(is_intact) => assert!(!is_intact && suffix == ".log"),
            Err(error) => assert!(matches!(error, StoreError::Damaged(_)) && suffix == ".table"),
        }
    }
}

#[test]
fn slow_error_of_a_disconnected_device_lasts_only_until_the_next_check() {
    let (disk, test) = create_store(create_rows([0], 5000));
    *disk.faults.lock() =
        Faults { unreadable: Some((".log", 0..1024)), is_disconnected: true, ..Faults::default() };
    slow_down_reads(&disk, &test);
    let verify_fragment = || retry_after_timeouts(|| verify_first_fragment(&test));
    assert!(matches!(verify_fragment(), Err(StoreError::Io(_))));
    assert!(check_disk(&test.store, &test.runtime).is_err());
    *disk.faults.lock() = Faults::default();
    check_disk(&test.store, &test.runtime).unwrap();
    assert!(verify_fragment().unwrap());
}

#[test]
fn reads_and_writes_end_although_every_read_is_slow() {
    let (disk, test) = create_store(create_rows(0..20, 5000));
    slow_down_reads(&disk, &test);
    let read_row = |number| test.store.read_row(&create_key(number), copy_row);
    let rows = retry_after_timeouts(|| Ok([read_row(0)?, read_row(19)?])).unwrap();
    assert!(rows == [0, 19].map(|number| Some(create_row(number, 5000))));
    retry_after_timeouts(|| test.store.write_batch(create_batch(create_deletions([3])))).unwrap();
    assert!(read_row(3).unwrap().is_none());
}

#[test]
fn scrub_finds_damage_of_a_fragment_whose_read_was_slow() {
    let (disk, test) = create_store(create_rows([0], 5000));
    slow_down_reads(&disk, &test);
    assert!(retry_after_timeouts(|| verify_first_fragment(&test)).unwrap());
    assert!(disk.disk.flip_byte("store-00000001.log", 1000));
    test.run_scrub().unwrap();
    assert!(!retry_after_timeouts(|| verify_first_fragment(&test)).unwrap());
}

#[test]
fn log_collection_ends_although_every_read_is_slow() {
    let (disk, test) = create_store(create_rows(0..20, 5000));
    test.store.write_batch(create_batch(create_deletions(2..20))).unwrap();
    slow_down_reads(&disk, &test);
    let check_collection = || {
        check_disk(&test.store, &test.runtime)?;
        let is_collected = !disk.has_file("store-00000001.log").unwrap();
        is_collected.then_some(()).ok_or(StoreError::ReadTimeout)
    };
    test.runtime.run_until_idle();
    retry_after_timeouts(check_collection).unwrap();
    assert!(
        retry_after_timeouts(|| read_all_rows(&test.store)).unwrap() == create_rows(0..2, 5000)
    );
}

/// Such a read makes all other uncached reads fail, so the holder must count as failed.
#[test]
fn disk_check_does_not_pass_while_one_read_hangs() {
    let (disk, test) = create_store(create_rows([0], 5000));
    test.store.enable_read_timeout();
    let (stall_sender, stall_receiver) = channel();
    disk.faults.lock().read_stall = Some(stall_receiver);
    assert!(matches!(verify_first_fragment(&test), Err(StoreError::ReadTimeout)));
    let (sender, receiver) = channel();
    let (store, runtime) = (test.store.clone(), test.runtime.clone());
    std::thread::spawn(move || sender.send(check_disk(&store, &runtime)));
    assert!(receiver.recv_timeout(Duration::from_secs(1)).is_err(), "the check has ended");
    drop(stall_sender);
    receiver.recv().unwrap().unwrap();
}

#[test]
fn concurrent_probes_of_the_device_find_a_bad_sector() {
    let (disk, test) = create_store(create_rows([0], 5000));
    let unreadable = Some((".log", 0..1024));
    *disk.faults.lock() = Faults { unreadable, is_probe_concurrent: true, ..Faults::default() };
    assert!(!verify_first_fragment(&test).unwrap());
}

#[test]
fn read_times_out_on_a_hung_open() {
    let (disk, test) = create_store(create_rows(0..20, 5000));
    test.store.enable_read_timeout();
    let (stall_sender, stall_receiver) = channel();
    disk.faults.lock().open_stall = Some(stall_receiver);
    let result = read_all_rows(&test.store);
    assert!(matches!(result, Err(StoreError::ReadTimeout)), "the read waits for the hung open");
    drop(stall_sender);
    let rows = retry_after_timeouts(|| read_all_rows(&test.store)).unwrap();
    assert!(rows == create_rows(0..20, 5000));
}

#[test]
fn log_file_that_cannot_be_opened_is_quarantined() {
    let (disk, test) = create_store(create_rows(0..200, 25));
    test.write_rows(create_rows([200], 25)).unwrap();
    drop(test);
    disk.faults.lock().unopenable_name = Some("store-00000002.log".into());
    assert!(matches!(salvage_store(disk.clone()), Err(StoreError::Unreadable(_))));
    quarantine_store(disk.clone()).unwrap();
    let test = disk.open_store().unwrap();
    assert!(read_all_rows(&test.store).unwrap() == create_rows(0..200, 25));
    assert!(test.store.may_have_quarantined_files());
}

#[test]
fn unreadable_mark_counts_as_a_copy_only_after_a_salvage() {
    let has_rollback = |test: TestStore| {
        test.store.list_metadata().iter().any(|(name, _)| name == ROLLBACK_RECORD_NAME)
    };
    let create_faults = |name: Option<&str>| Faults {
        unreadable: name.is_none().then_some(("store.mark", 0..512)),
        unopenable_name: name.map(Into::into),
        ..Faults::default()
    };
    for unopenable_name in [None, Some("store.mark"), Some("store.anchor")] {
        for is_salvaged in [false, true] {
            let (disk, test) = create_store(create_rows(0..20, 25));
            drop(test);
            *disk.faults.lock() = create_faults(unopenable_name);
            assert!(matches!(disk.open_store(), Err(StoreError::Damaged(_))));
            assert!(matches!(salvage_store(disk.clone()), Err(StoreError::Unreadable(_))));
            match is_salvaged {
                true => drop(quarantine_store(disk.clone()).unwrap()),
                false => *disk.faults.lock() = Faults::default(),
            }
            let test = disk.open_store().unwrap();
            assert!(read_all_rows(&test.store).unwrap() == create_rows(0..20, 25));
            assert_eq!(has_rollback(test), is_salvaged, "{unopenable_name:?}");
        }
    }
}
