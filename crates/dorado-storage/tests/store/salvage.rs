//! A salvage keeps what is intact, and records every loss.

use std::collections::{BTreeMap, BTreeSet};

use dorado_core::{Key, KeyInterval, packing};
use dorado_storage::{FileSystem, Loss, MemoryFileSystem, StoreError, StoreOptions, WriteBatch};

use crate::harness::*;

/// The most rows in a block of 256 bytes.
const MAX_BLOCK_ROW_COUNT: usize = 7;

fn open_store(disk: &MemoryFileSystem) -> Result<TestStore, StoreError> {
    TestStore::open(disk, &StoreOptions::for_simulation())
}

fn salvage_and_open(disk: &MemoryFileSystem) -> TestStore {
    salvage_store(disk.clone()).unwrap();
    open_store(disk).unwrap()
}

fn is_key_lost(losses: &[Loss], key: &Key) -> bool {
    losses.iter().any(|loss| match loss {
        Loss::Rows(intervals) => intervals.iter().any(|interval| interval.contains_key(key)),
        Loss::Batches => true,
    })
}

/// Checks that `test` has recorded a loss for whatever differs from `original`, and that it has
/// invented no row. Returns the number of keys that lack their row or one of its fragments.
#[track_caller]
fn count_changed_rows(test: &TestStore, original: &LayeredStore, label: &str) -> usize {
    let (rows, losses) = (read_all_rows(&test.store).unwrap(), test.list_losses());
    let mut changed_count = 0;
    for (key, history) in &original.history {
        let (row, expected) = (rows.get(key), original.rows.get(key));
        changed_count += usize::from(row != expected);
        let entry = row.and_then(|row| row.entry);
        if entry != expected.and_then(|row| row.entry) {
            assert!(is_key_lost(&losses, key), "{label}: {key} has changed outside {losses:?}");
            assert!(row.is_none() || history.iter().any(|old| old.entry == entry), "{label}");
        }
    }
    assert!(rows.keys().all(|key| original.history.contains_key(key)), "{label}");
    let has_metadata = (test.store.list_metadata().iter())
        .any(|(name, value)| (&name[..], &value[..]) == LayeredStore::METADATA);
    assert!(has_metadata || losses.contains(&Loss::Batches), "{label}");
    changed_count
}

#[test]
fn corrupt_byte_costs_only_its_block_or_frame() {
    let original = LayeredStore::create();
    let mut outcomes = BTreeSet::new();
    for (name, offset) in original.list_offsets(7) {
        let (disk, label) = (original.disk.snapshot(), format!("offset {offset} of {name}"));
        assert!(disk.flip_byte(&name, offset));
        let test = salvage_and_open(&disk);
        let changed_count = count_changed_rows(&test, &original, &label);
        let extension = name.rsplit('.').next().unwrap();
        let (outcome, max_changed_count) = match (extension, &test.list_losses()[..]) {
            ("table", []) => ("index", 0),
            ("table", [Loss::Rows(intervals)]) if intervals.len() == 1 => {
                ("block", MAX_BLOCK_ROW_COUNT)
            }
            ("log", []) => ("fragment or garbage", 1),
            ("log", [Loss::Batches]) => ("frame", 1),
            ("manifest", [Loss::Batches]) => ("manifest", 0),
            (_, losses) => panic!("{label}: {losses:?}"),
        };
        assert!(changed_count <= max_changed_count, "{label}: {changed_count} rows have changed");
        outcomes.insert(outcome);
    }
    assert_eq!(outcomes.len(), 5, "{outcomes:?}");
}

#[test]
fn missing_or_truncated_table_costs_only_the_keys_between_its_neighbours() {
    let original = LayeredStore::create();
    let mut bounded_count = 0;
    for (name, length) in original.disk.list_files().unwrap() {
        for new_length in [None, Some(length / 2)].into_iter().filter(|_| name.ends_with(".table"))
        {
            let disk = original.disk.snapshot();
            match new_length {
                None => disk.remove_file(&name).unwrap(),
                Some(length) => disk.open_file(&name).unwrap().set_length(length).unwrap(),
            }
            let test = salvage_and_open(&disk);
            count_changed_rows(&test, &original, &name);
            let [Loss::Rows(intervals)] = &test.list_losses()[..] else { panic!("{name}") };
            bounded_count += usize::from(*intervals != [KeyInterval::default()]);
        }
    }
    assert!(bounded_count >= 4);
}

#[test]
fn missing_manifest_costs_no_row() {
    let original = LayeredStore::create();
    original.disk.remove_file("store.manifest").unwrap();
    let test = salvage_and_open(&original.disk);
    assert_eq!(count_changed_rows(&test, &original, "no manifest"), 0);
    assert_eq!(test.list_losses(), [Loss::Batches]);
}

#[test]
fn many_faults_at_once_leave_a_store_that_keeps_its_fragments_through_maintenance() {
    let original = LayeredStore::create();
    for seed in 0..300 {
        let disk = original.disk.snapshot();
        (0..2 + seed % 12).for_each(|index| drop(disk.flip_random_byte(seed * 100 + index)));
        let test = salvage_and_open(&disk);
        count_changed_rows(&test, &original, &format!("seed {seed}"));
        let mut expected = read_all_rows(&test.store).unwrap();
        for key in original.history.keys().skip(seed as usize % 2).step_by(2) {
            test.write_rows([(key.clone(), Default::default())]).unwrap();
            expected.remove(key);
        }
        assert!(read_all_rows(&test.store).unwrap() == expected, "seed {seed}");
    }
}

#[test]
fn fragment_stays_if_only_the_log_still_refers_to_it() {
    let disk = MemoryFileSystem::new();
    let test = open_store(&disk).unwrap();
    let mut rows = create_rows([0], 9000);
    test.write_rows(rows.clone()).unwrap();
    let mut row = test.store.read_row(&create_key(0), |row| row.to_row()).unwrap().unwrap();
    row.entry = None;
    test.write_rows([(create_key(0), row)]).unwrap();
    disk.kill_process();
    assert!(disk.flip_byte("store-00000001.table", 0));
    rows.get_mut(&create_key(0)).unwrap().entry = None;
    assert!(read_all_rows(&salvage_and_open(&disk).store).unwrap() == rows);
}

#[test]
fn deleting_a_row_that_has_reappeared_frees_no_other_fragment() {
    let disk = MemoryFileSystem::new();
    let test = open_store(&disk).unwrap();
    // A large fragment fills its log file, which causes a flush.
    let first_rows = [create_rows([0], 100), create_rows([1], 70), create_rows([2], 9000)];
    test.write_rows(first_rows.into_iter().flatten()).unwrap();
    test.write_rows(create_deletions([0]).into_iter().chain(create_rows([3], 9000))).unwrap();
    disk.kill_process();
    assert!(disk.flip_byte("store-00000002.table", 0));
    let test = salvage_and_open(&disk);
    assert!(read_all_rows(&test.store).unwrap().contains_key(&create_key(0)));
    test.write_rows(create_deletions([0, 2])).unwrap();
    assert!(read_all_rows(&test.store).unwrap() == create_rows([1], 70));
}

#[test]
fn power_loss_during_a_salvage_hides_no_loss_and_adds_none() {
    let original = LayeredStore::create();
    // A power loss must not bring back the files that the store had removed.
    original.disk.sync_directory().unwrap();
    let files = BTreeMap::from_iter(original.disk.list_files().unwrap());
    let last_log_file = files.keys().rfind(|name| name.ends_with(".log")).unwrap();
    let tables = files.keys().filter(|name| name.ends_with(".table"));
    for other_file in [None, Some(&last_log_file[..]), Some("store.manifest")] {
        let damaged = original.disk.snapshot();
        tables
            .clone()
            .step_by(2)
            .for_each(|name| assert!(damaged.flip_byte(name, 300) || files[name] <= 300));
        other_file.inspect(|name| assert!(damaged.flip_byte(name, 40)));
        let expected = read_all_rows(&salvage_and_open(&damaged.snapshot()).store).unwrap();
        for operation_count in 0.. {
            let disk = damaged.snapshot();
            disk.halt_after(operation_count);
            let is_complete = salvage_store(disk.clone()).is_ok();
            disk.crash(operation_count);
            let label = format!("{other_file:?} after {operation_count} operations");
            // A store that opens and scans is taken as it is, as a peer takes it.
            let test = (open_store(&disk).ok().filter(|test| read_all_rows(&test.store).is_ok()))
                .unwrap_or_else(|| salvage_and_open(&disk));
            count_changed_rows(&test, &original, &label);
            assert!(read_all_rows(&test.store).unwrap() == expected, "{label}");
            if is_complete {
                break;
            }
        }
    }
}

#[test]
fn record_of_a_loss_stays_until_it_is_deleted_and_keeps_its_encoding() {
    let disk = MemoryFileSystem::new();
    open_store(&disk).unwrap().write_rows(create_rows([0], 9000)).unwrap();
    assert!(disk.flip_byte("store-00000001.table", 0));
    drop(salvage_and_open(&disk));
    let test = open_store(&disk).unwrap();
    let [(name, record)] = &test.store.list_metadata()[..] else { panic!("expected one record") };
    assert_eq!(name, b"loss/5eed5eed5eed5eed");
    let key = b"0/2027-01-07T00:00:00.000Z";
    assert_eq!(*record, [&[0, 1, 26][..], key, &[1, 27], key, &[0]].concat());
    assert_eq!(packing::encode(&Loss::Batches), [1][..]);

    let mut batch = WriteBatch::default();
    batch.put_metadata(name.clone(), None);
    test.store.write_batch(batch).unwrap();
    assert!(test.get_failure().is_none());
    drop(test);
    assert_eq!(open_store(&disk).unwrap().list_losses(), []);
}

#[test]
fn intact_store_is_not_changed() {
    let original = LayeredStore::create();
    let files = read_files(&original.disk);
    assert_eq!(salvage_store(original.disk.clone()).unwrap(), [""; 0]);
    assert!(read_files(&original.disk) == files);
}
