use std::{collections::BTreeSet, time::Duration};

use dorado_core::{
    Key, KeyInterval,
    retention::{Cutoffs, RetentionPolicy, select_agreed_time},
};
use proptest::prelude::*;

const DAY_S: u64 = 86_400;

/// Returns readings of the first days of 1970 and other keys, of stations that are prefixes of others.
fn list_keys() -> Vec<Key> {
    let times = (1..=4).map(|day| format!("1970-01-0{day}T00:00:00.000Z"));
    let others = ["", "1970", "1970-01-02T00:00:00.000Z/x", "notes"].map(String::from);
    let suffixes: Vec<_> = times.chain(others).collect();
    let keys = ["a", "a-", "a0", "b"]
        .map(|name| suffixes.iter().map(move |rest| format!("{name}/{rest}")));
    keys.into_iter().flatten().map(Key::from).collect::<BTreeSet<_>>().into_iter().collect()
}

fn generate_interval() -> impl Strategy<Value = KeyInterval> {
    prop::sample::subsequence(list_keys(), 2)
        .prop_map(|keys| KeyInterval { start: keys[0].clone(), end: Some(keys[1].clone()) })
}

fn generate_cutoffs() -> impl Strategy<Value = Cutoffs> {
    prop::collection::vec((generate_interval(), 0..5_u64), 0..4).prop_map(|parts| {
        parts.iter().fold(Cutoffs::default(), |cutoffs, (interval, day_count)| {
            cutoffs.raise(
                &Cutoffs::from_interval(interval, day_count * DAY_S),
                &KeyInterval::default(),
            )
        })
    })
}

proptest! {
    #[test]
    fn raise_takes_the_higher_cutoff_of_each_key(
        first in generate_cutoffs(), second in generate_cutoffs(), interval in generate_interval(),
    ) {
        let raised = first.raise(&second, &interval);
        for key in list_keys().iter().filter(|key| interval.contains_key(key)) {
            assert_eq!(raised.get_cutoff_s(key), first.get_cutoff_s(key).max(second.get_cutoff_s(key)));
        }
        assert_eq!(raised, second.restrict(&interval).raise(&first, &interval));
    }

    #[test]
    fn cutoff_of_a_range_applies_to_no_key_of_another(
        parts in prop::collection::vec((generate_interval(), generate_cutoffs()), 0..4),
    ) {
        let restricted = Vec::from_iter(parts.iter().map(|(keys, cutoffs)| cutoffs.restrict(keys)));
        let ranges = Vec::from_iter(parts.iter().map(|(keys, _)| keys).zip(&restricted));
        let combined = Cutoffs::combine(&ranges, &KeyInterval::default());
        for key in list_keys() {
            let owners = parts.iter().filter(|(keys, _)| keys.contains_key(&key));
            let expected_s = owners.map(|(_, cutoffs)| cutoffs.get_cutoff_s(&key)).max();
            assert_eq!(combined.get_cutoff_s(&key), expected_s.unwrap_or(0), "{key:?}");
        }
    }

    #[test]
    fn shortcuts_skip_no_expired_key(cutoffs in generate_cutoffs(), interval in generate_interval()) {
        let highest_s = cutoffs.find_highest_cutoff_s(&interval.start, |key| interval.ends_after(key));
        let next = cutoffs.find_next_candidate(&interval.start);
        assert!(next.as_ref().is_none_or(|next| *next > interval.start));
        for key in list_keys().iter().filter(|key| **key >= interval.start && cutoffs.is_expired(key)) {
            assert!(!interval.ends_after(key) || highest_s >= Some(cutoffs.get_cutoff_s(key)));
            assert!(next.as_ref().is_none_or(|next| key >= next), "{key:?} is before {next:?}");
        }
    }
}

#[test]
fn only_valid_times_are_those_of_readings() {
    for (key, expected_s) in [
        ("a/1970-01-01T00:00:01.999Z", Some(1)),
        ("a/1969-12-31T23:59:59.000Z", Some(0)),
        ("a/2000-02-29T12:00:00.000Z", Some(951_825_600)),
        ("a/2024-12-31T23:59:59.000Z", Some(1_735_689_599)),
        ("a/2100-03-01T00:00:00.000Z", Some(4_107_542_400)),
        ("a/2100-02-29T00:00:00.000Z", None),
        ("a/2020-00-01T00:00:00.000Z", None),
        ("a/2020-13-01T00:00:00.000Z", None),
        ("a/2020-01-01T24:00:00.000Z", None),
        ("a/2020-01-01T00:00:00Z", None),
        ("a/b/2020-01-01T00:00:00.000Z", None),
        ("/2020-01-01T00:00:00.000Z", None),
    ] {
        let is_expired_at = |cutoff_s| {
            Cutoffs::from_interval(&KeyInterval::default(), cutoff_s).is_expired(key.as_bytes())
        };
        assert!(!is_expired_at(expected_s.unwrap_or(u64::MAX)), "{key}");
        assert!(expected_s.is_none_or(|time_s| is_expired_at(time_s + 1)), "{key}");
    }
}

#[test]
fn period_of_a_station_applies_to_no_other() {
    let station_periods_s = [("a".into(), None), ("b".into(), Some(DAY_S))].into();
    let policy = RetentionPolicy {
        serial: 1,
        default_period_s: Some(2 * DAY_S),
        station_periods_s,
        ..Default::default()
    };
    let cutoffs = policy.compute_cutoffs(Duration::from_secs(3 * DAY_S));
    let expired = list_keys().into_iter().filter(|key| cutoffs.is_expired(key));
    let expected = ["a-/1970-01-01", "a0/1970-01-01", "b/1970-01-01", "b/1970-01-02"];
    assert_eq!(
        Vec::from_iter(expired),
        expected.map(|day| Key::from(format!("{day}T00:00:00.000Z")))
    );
    assert_eq!(RetentionPolicy::default().compute_cutoffs(Duration::MAX), Cutoffs::default());
}

#[test]
fn agreed_time_is_the_ninth_highest() {
    let create_clocks = |count| (1..=count).map(Duration::from_secs).collect();
    assert_eq!(select_agreed_time(create_clocks(14)), Some(Duration::from_secs(6)));
    assert_eq!(select_agreed_time(create_clocks(8)), None);
}
