//! Finds stations with a concurrent skip scan.
//!
//! A station's keys are contiguous. So after a few keys a step continues at the end of the last
//! station that it saw, and the cost depends on the number of stations, not on their readings.
//!
//! Each step also splits the rest of its interval, at the end of a prefix of that station's name.
//! Such a bound has no `/` before its last character, so it never divides a station. The intervals
//! are walked concurrently, lowest first. A page ends at or below the lowest unfinished one.

use std::collections::{BTreeMap, BTreeSet};

use dorado_core::{Key, KeyInterval};
use dorado_node::{MissingInterval, ScanSummary};
use futures::{StreamExt, stream::FuturesUnordered};

pub const CONCURRENT_SCAN_COUNT: usize = 64;
/// Keys of one step. More than one, so that a step passes several small stations.
const STEP_KEY_COUNT: u64 = 16;
/// Keys of a step after one that ended outside any station, where nothing can be skipped.
const LONG_STEP_KEY_COUNT: u64 = 1024;

/// Every station below `next_key`, apart from those in `missing`.
#[derive(Default)]
pub struct FoundStations {
    pub first_keys: Vec<String>,
    pub missing: Vec<MissingInterval>,
    pub next_key: Option<Key>,
}

/// Returns at most `limit` stations from `start`, after at most `limit` sequential steps.
/// `scan_keys` reads up to a number of keys of an interval.
pub async fn find_stations<F: Future<Output = (Vec<String>, ScanSummary)>>(
    start: Key,
    limit: usize,
    scan_keys: impl Fn(KeyInterval, u64) -> F,
) -> FoundStations {
    let mut walk = Walk::default();
    walk.pending_steps.insert(start, (None, STEP_KEY_COUNT));
    let (mut steps, mut sequential_count) = (FuturesUnordered::new(), 0);
    let next_key = loop {
        let frontier = walk.find_frontier();
        let excess_start = walk.first_keys.keys().nth(limit).cloned();
        let is_in_page = |start: &Key| excess_start.as_ref().is_none_or(|excess| start < excess);
        if sequential_count == limit || !frontier.as_ref().is_some_and(is_in_page) {
            break frontier.into_iter().chain(excess_start).min();
        }
        while steps.len() < CONCURRENT_SCAN_COUNT
            && let Some(entry) = walk.pending_steps.first_entry()
            && is_in_page(entry.key())
        {
            let (start, (end, key_count)) = entry.remove_entry();
            walk.running_starts.insert(start.clone());
            let interval = KeyInterval { start, end };
            let scan = scan_keys(interval.clone(), key_count);
            steps.push(async move { (interval, scan.await) });
        }
        let (interval, (keys, summary)) = steps.next().await.expect("an interval is unfinished");
        sequential_count += usize::from(frontier.as_ref() == Some(&interval.start));
        walk.finish_step(interval, keys, summary);
    };
    let is_in_page = |start: &Key| next_key.as_ref().is_none_or(|next| start < next);
    walk.first_keys.retain(|start, _| is_in_page(start));
    walk.missing.retain(|missing| is_in_page(&missing.interval.start));
    walk.missing.sort_by(|left, right| left.interval.start.cmp(&right.interval.start));
    FoundStations {
        first_keys: walk.first_keys.into_values().collect(),
        missing: walk.missing,
        next_key,
    }
}

#[derive(Default)]
struct Walk {
    /// By the start of the station's interval.
    first_keys: BTreeMap<Key, String>,
    missing: Vec<MissingInterval>,
    /// The end and the key count of each step that has not begun, by its start.
    pending_steps: BTreeMap<Key, (Option<Key>, u64)>,
    running_starts: BTreeSet<Key>,
}

impl Walk {
    /// Returns the start of the lowest unfinished interval.
    fn find_frontier(&self) -> Option<Key> {
        self.pending_steps
            .keys()
            .next()
            .into_iter()
            .chain(self.running_starts.first())
            .min()
            .cloned()
    }

    fn finish_step(&mut self, interval: KeyInterval, keys: Vec<String>, summary: ScanSummary) {
        self.running_starts.remove(&interval.start);
        self.missing.extend(summary.missing);
        for key in &keys {
            if let Some(name) = extract_station(key) {
                self.first_keys.entry(create_interval(name).start).or_insert_with(|| key.clone());
            }
        }
        let Some(next_key) = summary.next_key else { return };
        let mut end = interval.end;
        let (start, key_count) = match keys.last().and_then(|key| extract_station(key)) {
            // No station has these keys, of which the registry has two for each.
            None if next_key.starts_with(b"/") => ("0".into(), STEP_KEY_COUNT),
            None => (next_key, LONG_STEP_KEY_COUNT),
            Some(name) => {
                if let Some(bound) = find_split_bound(name, end.as_ref()) {
                    self.pending_steps.insert(bound.clone(), (end.replace(bound), STEP_KEY_COUNT));
                }
                (create_interval(name).end.expect("`/` has a successor"), STEP_KEY_COUNT)
            }
        };
        if end.as_ref().is_none_or(|end| start < *end) {
            self.pending_steps.insert(start, (end, key_count));
        }
    }
}

/// Returns the end of the shortest proper prefix of `name` that ends below `end`.
fn find_split_bound(name: &str, end: Option<&Key>) -> Option<Key> {
    (name.char_indices().skip(1))
        .filter_map(|(length, _)| KeyInterval::from_prefix(&name[..length]).end)
        .find(|bound| end.is_none_or(|end| bound < end))
}

fn extract_station(key: &str) -> Option<&str> {
    key.split_once('/').map(|(name, _)| name).filter(|name| !name.is_empty())
}

fn create_interval(station: &str) -> KeyInterval {
    KeyInterval::from_prefix(&format!("{station}/"))
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, ops::Bound, time::Duration};

    use proptest::{collection::btree_set, prelude::*, test_runner::RngSeed};
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Returns the first keys of all pages, the scan count, and the simulated duration.
    fn list_stations(keys: &BTreeSet<String>, limit: usize) -> (Vec<String>, u64, Duration) {
        let scan_count = &Cell::new(0);
        let scan_keys = |interval: KeyInterval, key_count: u64| async move {
            scan_count.set(scan_count.get() + 1);
            // Around 80 ms, so that steps end out of order.
            sleep(Duration::from_millis(60 + scan_count.get() * 7 % 41)).await;
            let end = interval.end.map_or(Bound::Unbounded, |end| Bound::Excluded(end.to_string()));
            let range = keys.range((Bound::Included(interval.start.to_string()), end));
            let found: Vec<_> = range.take(key_count as usize).cloned().collect();
            let last = found.last().filter(|_| found.len() as u64 == key_count);
            let next_key = last.map(|key| format!("{key}\0").into());
            (found, ScanSummary { next_key, ..Default::default() })
        };
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .build()
            .unwrap();
        runtime.block_on(async {
            let (start_time, mut first_keys, mut next_key) =
                (Instant::now(), Vec::new(), Some("".into()));
            while let Some(start) = next_key {
                let page = find_stations(start, limit, scan_keys).await;
                assert!(page.first_keys.len() <= limit);
                first_keys.extend(page.first_keys);
                next_key = page.next_key;
            }
            (first_keys, scan_count.get(), start_time.elapsed())
        })
    }

    fn generate_keys(prefixes: impl IntoIterator<Item = String>) -> BTreeSet<String> {
        let generate = |prefix| (0..STEP_KEY_COUNT).map(move |index| format!("{prefix}{index}"));
        prefixes.into_iter().flat_map(generate).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn pages_have_the_first_key_of_each_station_once(
            prefixes in btree_set("[-./0aé\u{10ffff}]{1,4}/?", 0..60),
            limit in 1..40usize,
        ) {
            let keys = generate_keys(prefixes);
            let mut expected: Vec<_> = keys.iter().filter(|key| extract_station(key).is_some()).cloned().collect();
            expected.dedup_by(|right, left| extract_station(left) == extract_station(right));
            prop_assert_eq!(list_stations(&keys, limit).0, expected);
        }
    }

    #[test]
    fn steps_overlap_for_sequential_and_random_names() {
        const STATION_COUNT: u64 = 4000;
        let formats: [fn(u64) -> String; 3] = [
            |index| format!("{index}/"),
            |index| format!("station-{index:06}/"),
            |index| format!("{:016x}/", index.wrapping_mul(0x9e37_79b9_7f4a_7c15)),
        ];
        for format_name in formats {
            let keys = generate_keys((0..STATION_COUNT).map(format_name));
            let (first_keys, scan_count, duration) = list_stations(&keys, 1000);
            println!("{}: {scan_count} scans in {duration:?}", format_name(1));
            assert_eq!(first_keys.len() as u64, STATION_COUNT);
            assert!(scan_count < 3 * STATION_COUNT);
            assert!(duration < Duration::from_millis(80 * STATION_COUNT) / 10);
        }
    }
}
