//! Coverage against the set of keys that a scan read.

use dorado_core::{
    Direction, KeyInterval,
    coverage::{Coverage, MissingInterval},
};
use proptest::{prelude::*, sample::select};

use crate::strategies::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outcome {
    Read,
    /// Recorded as visited, with a missing interval.
    Failed,
    /// Never recorded.
    Skipped,
}

proptest! {
    #![proptest_config(build_config(3_000))]

    #[test]
    fn missing_intervals_are_exactly_the_unread_keys(
        request in generate_interval(),
        direction in generate_direction(),
        outcomes in prop::array::uniform16(prop_oneof![
            3 => Just(Outcome::Read),
            1 => select(&[Outcome::Failed, Outcome::Skipped][..]),
        ]),
        keys_per_page in 1..4usize,
        is_limit_reached: bool,
    ) {
        // Each unit interval reaches from one key to the next, so the units tile the request.
        let build_unit = |index: usize| KeyInterval {
            start: SMALL_KEYS[index].clone(),
            end: SMALL_KEYS.get(index + 1).cloned(),
        };
        let units = (0..SMALL_KEYS.len()).map(build_unit);
        let mut units: Vec<_> =
            units.filter(|unit| request.contains_key(&unit.start)).zip(outcomes).collect();
        if direction == Direction::Reverse {
            units.reverse();
        }

        let mut coverage = Coverage::new(request, direction);
        let runs = units.split(|(_, outcome)| *outcome == Outcome::Skipped);
        for page in runs.flat_map(|run| run.chunks(keys_per_page)) {
            let failed = page.iter().filter(|(_, outcome)| *outcome == Outcome::Failed);
            let missing = failed.map(|(unit, _)| MissingInterval {
cause: dorado_core::coverage::MissingCause::Unreadable,
                interval: unit.clone(),
                reason: "timeout".into(),
            });
            coverage.record_interval(&page[0].0.extend(&page[page.len() - 1].0), missing.collect());
        }
        let missing = coverage.finish(is_limit_reached);

        while is_limit_reached
            && units.pop_if(|(_, outcome)| *outcome == Outcome::Skipped).is_some()
        {}
        // Adjacent unread units are joined if and only if they have the same reason.
        let runs = units.chunk_by(|left, right| left.1 == right.1);
        let expected = runs.filter_map(|run| {
            let reason = match run[0].1 {
                Outcome::Read => return None,
                Outcome::Failed => "timeout",
                Outcome::Skipped => "the scan did not read this interval",
            };
            let interval = run[0].0.extend(&run[run.len() - 1].0);
            Some(MissingInterval::from_failure(interval, reason))
        });
        prop_assert_eq!(missing, Vec::from_iter(expected));
    }

    #[test]
    fn arbitrary_records_never_hide_an_unread_key(
        request in generate_interval(),
        direction in generate_direction(),
        recorded in prop::collection::vec(generate_nonempty_interval(), 0..5),
    ) {
        let mut coverage = Coverage::new(request.clone(), direction);
        for visited in &recorded {
            coverage.record_interval(visited, Vec::new());
        }
        let missing = coverage.finish(false);
        for key in list_keys(&request) {
            let is_read = recorded.iter().any(|visited| visited.contains_key(&key));
            prop_assert!(
                is_read || missing.iter().any(|missing| missing.interval.contains_key(&key))
            );
        }
    }
}
