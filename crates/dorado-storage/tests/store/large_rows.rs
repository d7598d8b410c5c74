//! Rows with many fragments, as concurrent or refused writes of one key leave them.

use dorado_core::WriteId;
use dorado_storage::{MemoryFileSystem, StoreOptions};

use crate::harness::*;

#[test]
fn adding_a_fragment_does_not_rewrite_the_data_of_all_others() {
    let disk = MemoryFileSystem::default();
    let test = TestStore::open(&disk, &StoreOptions::default()).unwrap();
    let mut row = create_row(0, 900);
    let mut fragment = row.fragments.remove(0);
    fragment.data =
        Some((0..900_u32).map(|index| (index.wrapping_pow(7) >> 11) as u8 | 1).collect());
    for number in 0..50 {
        fragment.info.write_id = WriteId(number);
        row.fragments.push(fragment.clone());
        test.store.write_batch(create_batch([(create_key(0), row.clone())])).unwrap();
        test.runtime.run_commits();
        row.fragments.last_mut().unwrap().data = None;
    }
    let stored = read_all_rows(&test.store).unwrap().remove(&create_key(0)).unwrap().fragments;
    assert!(stored.len() == 50 && stored.iter().all(|stored| stored.data == fragment.data));
    let written_bytes = read_files(&disk).values().flatten().filter(|byte| **byte != 0).count();
    assert!(written_bytes < 6 * 50 * 900, "{written_bytes} bytes for 50 fragments of 900");
}
