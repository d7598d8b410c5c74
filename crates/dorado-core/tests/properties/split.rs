//! Split keys against the weights of the parts that they produce.

use dorado_core::{Key, split::SplitFinder};
use proptest::{collection::btree_map, prelude::*};

use crate::strategies::*;

/// Returns the split keys, and the index of the first row of each part but the first.
fn split_rows(rows: &[(String, f64)], part_count: usize) -> (Vec<Key>, Vec<usize>) {
    let mut finder = SplitFinder::new(rows.iter().map(|row| row.1).sum(), part_count);
    rows.iter().for_each(|(key, weight)| finder.push_row(key.as_bytes(), *weight));
    let split_keys = finder.finish();
    let find_row = |split_key: &Key| rows.partition_point(|row| row.0.as_bytes() < &**split_key);
    let row_indexes = split_keys.iter().map(find_row).collect();
    (split_keys, row_indexes)
}

proptest! {
    #![proptest_config(build_config(300))]

    #[test]
    fn every_part_has_a_row_at_any_weights(
        rows in btree_map("[aéê]{1,4}", prop_oneof![Just(0.0), 0.0..2.0, 1e3..1e9], 0..30),
        part_count in 2..9usize,
    ) {
        let rows = Vec::from_iter(rows);
        let (split_keys, row_indexes) = split_rows(&rows, part_count);
        prop_assert!(split_keys.len() < part_count);
        prop_assert_eq!(split_keys.is_empty(), rows.len() < 2);
        prop_assert!(split_keys.iter().all(|key| key.validate().is_ok()));
        prop_assert!(row_indexes.is_sorted_by(|first, second| first < second));
        prop_assert!(row_indexes.iter().all(|index| (1..rows.len()).contains(index)));
    }

    #[test]
    fn light_rows_split_near_equal_shares(
        rows in btree_map("[a-dé]{1,6}", 1.0..2.0, 100..200),
        part_count in 2..9usize,
    ) {
        let rows = Vec::from_iter(rows);
        let sum_weights = |rows: &[(String, f64)]| rows.iter().map(|row| row.1).sum::<f64>();
        let (_, row_indexes) = split_rows(&rows, part_count);
        prop_assert_eq!(row_indexes.len(), part_count - 1);
        for (row_index, part) in row_indexes.into_iter().zip(1..) {
            let position = sum_weights(&rows[..row_index]) / sum_weights(&rows) * part_count as f64;
            prop_assert!((position - f64::from(part)).abs() < 0.301, "part {part} at {position}");
        }
    }
}

#[test]
fn a_split_prefers_the_boundary_between_two_prefixes() {
    let build_row = |index| (format!("{}/{index:03}", if index < 40 { "a" } else { "b" }), 1.0);
    assert_eq!(split_rows(&Vec::from_iter((0..100).map(build_row)), 2).0, [Key::from("b")]);
}

/// Returns the split of 100 rows, of which the first `first_count` belong to one station.
fn split_after_writes(first_count: usize, recent_indexes: [usize; 8]) -> Vec<Key> {
    let format_key = |index| format!("{}/{index:03}", if index < first_count { "a" } else { "b" });
    let mut finder = SplitFinder::new(100.0, 2);
    finder.set_recent_keys(recent_indexes.into_iter().map(|index| format_key(index).into()), 1.0);
    (0..100).for_each(|index| finder.push_row(format_key(index).as_bytes(), 1.0));
    finder.finish()
}

#[test]
fn a_range_splits_shortly_before_an_append_point_near_its_end() {
    let list_appends = |last: usize| std::array::from_fn(|age| last - age);
    assert_eq!(split_after_writes(100, list_appends(99)), [Key::from("a/089")]);
    assert_eq!(split_after_writes(80, list_appends(79)), [Key::from("a/069")]);
    // An append point near the middle, and scattered writes, leave the split at the middle.
    assert_eq!(split_after_writes(50, list_appends(49)), [Key::from("b")]);
    assert_eq!(split_after_writes(50, [3, 97, 41, 66, 12, 85, 29, 58]), [Key::from("b")]);
}
