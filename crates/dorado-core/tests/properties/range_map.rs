//! The range map against a map from each key and hash to its highest epoch.

use std::collections::BTreeMap;

use dorado_core::{Descriptor, Direction, Incarnation, Rectangle, range_map::RangeMap};
use proptest::{collection::vec, prelude::*};

use crate::strategies::*;

proptest! {
    #![proptest_config(build_config(1_000))]

    #[test]
    fn each_key_keeps_its_first_descriptor_of_the_highest_epoch(
        updates in vec((generate_rectangle(), 1..6u64), 0..10),
        (interval, hashes) in (generate_interval(), generate_hashes()),
        direction in generate_direction(),
    ) {
        let holders = std::array::from_fn(|index| (build_contact(index), Incarnation(1)));
        let mut map = RangeMap::<Box<Descriptor>>::default();
        let mut model = BTreeMap::<Point, Box<Descriptor>>::new();
        for (rectangle, epoch) in updates {
            let mut outdated = list_points([&rectangle]);
            outdated.retain(|point| model.get(point).is_none_or(|known| known.epoch < epoch));
            let descriptor =
                Box::new(Descriptor { epoch, ..Descriptor::start_generation(rectangle, 0, holders) });
            let parts = map.find_outdated_parts(&descriptor);
            prop_assert_eq!(&list_points(&parts), &outdated);
            model.extend(outdated.into_iter().map(|point| (point, descriptor.clone())));
            parts.into_iter().for_each(|part| map.insert(part, descriptor.clone()));
        }

        let mut actual = Vec::new();
        for piece in map.iter() {
            let points = list_points([&piece.rectangle]);
            prop_assert!(!points.is_empty());
            prop_assert_eq!(piece.is_whole(), points == list_points([&piece.value.get_rectangle()]));
            actual.extend(points.into_iter().map(|point| (point, piece.value.clone())));
        }
        actual.sort_by_key(|(point, _)| point.clone());
        prop_assert_eq!(actual, Vec::from_iter(model));

        let query = Rectangle { interval, hashes };
        let mut visited = list_points([&query]);
        if direction == Direction::Reverse {
            visited.sort_by(|first, second| second.0.cmp(&first.0));
        }
        let find_visit_index = |rectangle: &Rectangle| {
            let points = list_points([rectangle]);
            visited.iter().position(|point| points.contains(point))
        };
        let mut expected: Vec<_> = map.iter().map(|piece| &piece.rectangle).collect();
        expected.retain(|rectangle| find_visit_index(rectangle).is_some());
        let overlapping = map.find_overlapping(&query).map(|piece| &piece.rectangle);
        prop_assert_eq!(&Vec::from_iter(overlapping), &expected);
        expected.sort_by_key(|rectangle| find_visit_index(rectangle));
        expected.truncate(3);
        let first = map.list_first(&query, direction, 3).into_iter().map(|piece| &piece.rectangle);
        prop_assert_eq!(&Vec::from_iter(first), &expected);
        let leading = expected.first().copied().filter(|first| find_visit_index(first) == Some(0));
        prop_assert_eq!(map.find_leading(&query, direction).map(|piece| &piece.rectangle), leading);
    }
}
