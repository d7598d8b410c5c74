//! Rectangles and partition cursors against sets of points.

use std::collections::BTreeSet;

use dorado_core::{
    Direction, HashInterval, KeyInterval, Rectangle, partition_cursors::PartitionCursors,
};
use proptest::{collection::vec, prelude::*, sample::Index};

use crate::strategies::*;

/// A key's partition is stored on disk, so its hash must never change.
#[test]
fn key_hash_matches_the_xxh3_test_vector() {
    let hashes = HashInterval::from_key(b"");
    assert_eq!(hashes.get_start(), 0x2d06_8005_38d3_94c2 >> 49 << 49);
    assert_eq!(hashes.get_end(), Some(hashes.get_start() + (1 << 49)));
    assert_eq!((HashInterval::ALL.get_start(), HashInterval::ALL.get_end()), (0, None));
}

proptest! {
    #![proptest_config(build_config(1_000))]

    #[test]
    fn a_key_is_in_one_partition_of_each_depth(key in generate_text(8), depth in 0..6u32) {
        let parts = HashInterval::ALL.list_parts(depth);
        let owners: Vec<_> = parts.filter(|part| part.contains_key(key.as_bytes())).collect();
        prop_assert_eq!(owners, [HashInterval::from_key(key.as_bytes()).with_depth(depth)]);
    }

    #[test]
    fn set_operations_match_those_of_points(
        first in generate_rectangle(),
        second in generate_rectangle(),
    ) {
        let other_points = list_points([&second]);
        let (shared, rest): (Vec<_>, Vec<_>) =
            list_points([&first]).into_iter().partition(|point| other_points.contains(point));
        prop_assert_eq!(first.overlaps(&second), !shared.is_empty());
        prop_assert_eq!(second.contains_rectangle(&first), rest.is_empty());
        prop_assert_eq!(list_points(&first.intersect(&second)), shared);
        prop_assert_eq!(list_points(&first.subtract(&second)), rest);
        if let Some(joined) = first.join(&second) {
            prop_assert_eq!(list_points([&joined]), list_points([&first, &second]));
        }
    }

    #[test]
    fn a_key_is_covered_once_every_hash_is_visited_up_to_it(
        interval in generate_nonempty_interval(),
        direction in generate_direction(),
        steps in vec((0..4u8, any::<Index>(), any::<Index>()), 0..40),
    ) {
        let mut cursors = PartitionCursors::new(interval.clone().into(), direction);
        let (mut visited, mut covered) = (BTreeSet::new(), BTreeSet::new());
        for (action, cursor_index, key_index) in steps {
            let unread = cursors.list_unread();
            if unread.is_empty() {
                break;
            }
            let unread = cursor_index.get(&unread);
            match action {
                0 if unread.hashes.get_depth() < POINT_DEPTH => cursors.split_cursor(unread.hashes),
                1 => cursors.join_cursors(),
                _ => {
                    // A page ends at a bound from the small key space, or at the end of the scan.
                    let keys = list_keys(&unread.interval);
                    let mut rest = unread.interval.clone();
                    match direction {
                        Direction::Forward => rest.start = key_index.get(&keys).clone(),
                        Direction::Reverse => rest.end = Some(key_index.get(&keys).clone()),
                    }
                    let page = unread.interval.get_remainder(&rest, direction.reverse());
                    let page = unread.with_interval(page.unwrap_or(unread.interval.clone()));
                    cursors.record_page(&page);
                    for point in list_points([&page]) {
                        prop_assert!(visited.insert(point), "a point was visited twice");
                    }
                }
            }
            covered.extend(cursors.take_covered().iter().flat_map(list_keys));
            for key in list_keys(&interval) {
                let points = list_points([&Rectangle::from(KeyInterval::from_key(&key))]);
                prop_assert_eq!(covered.contains(&key), points.iter().all(|p| visited.contains(p)));
            }
        }
    }
}
