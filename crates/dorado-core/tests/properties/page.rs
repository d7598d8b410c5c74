//! Pages and their merge against the highest version of each key.

use std::collections::BTreeMap;

use bytes::Bytes;
use dorado_core::{
    Direction, Entry, HashInterval, Key, KeyInterval, SlotSet,
    erasure::encode_value,
    page::{PAGE_BYTES, Page, PageBuilder, PageContent, PageQuery},
    page_decoder::PageDecoder,
    resolve::Answers,
};
use proptest::{collection::vec, prelude::*, sample::subsequence};

use crate::strategies::*;

/// One holder's entry of each key, and its fragment unless it lacks that.
type HolderRows = BTreeMap<Key, (Entry, Option<Bytes>)>;

/// A write, and as bit masks the slots that missed its entry and its fragment.
#[derive(Clone, Debug)]
struct Write {
    key_index: usize,
    counter: u64,
    is_segment_boundary: bool,
    value_length: Option<usize>,
    missed_mask: u16,
    lacking_mask: u16,
}

fn build_key(index: usize) -> Key {
    format!("key{index:03}").into()
}

fn generate_write() -> impl Strategy<Value = Write> {
    let generate_mask = || prop_oneof![6 => Just(0), 1 => any::<u16>()];
    let value_length = prop::option::weighted(0.8, 0..35usize);
    let is_segment_boundary = prop::bool::weighted(0.15);
    (0..60usize, 1..4u64, is_segment_boundary, value_length, generate_mask(), generate_mask())
        .prop_map(|(key_index, counter, is_segment_boundary, value_length, missed, lacking)| {
            Write {
                key_index,
                counter,
                is_segment_boundary,
                value_length,
                missed_mask: missed,
                lacking_mask: lacking,
            }
        })
}

fn generate_query() -> impl Strategy<Value = PageQuery> {
    let generate_limit = || prop_oneof![0..20u32, Just(u32::MAX)];
    let bounds = (0..20usize, prop::option::of(20..60usize));
    (bounds, generate_direction(), generate_limit(), generate_limit(), any::<bool>()).prop_map(
        |((start, end), direction, entry_limit, value_limit, reads_values)| {
            let interval = KeyInterval { start: build_key(start), end: end.map(build_key) };
            PageQuery {
                hashes: HashInterval::ALL,
                byte_limit: PAGE_BYTES,
                interval,
                direction,
                entry_limit,
                value_limit,
                reads_values,
            }
        },
    )
}

fn apply_writes(holders: &mut [HolderRows; 14], writes: &[Write], first_sequence: u64) {
    for (write, sequence) in writes.iter().zip(first_sequence..) {
        let write_id = sequence * 64 + u64::from(!write.is_segment_boundary);
        let value = write.value_length.map(|length| build_value(write_id, length));
        let entry = build_entry(write.counter, write_id, value.as_deref());
        let key = build_key(write.key_index);
        for (index, fragment) in encode_value(&value.unwrap_or_default()).into_iter().enumerate() {
            let version = holders[index].get(&key).map(|(entry, _)| entry.version);
            if write.missed_mask >> index & 1 == 0 && version < Some(entry.version) {
                let fragment = (write.lacking_mask >> index & 1 == 0).then_some(fragment);
                holders[index].insert(key.clone(), (entry, fragment));
            }
        }
    }
}

fn build_page(rows: &HolderRows, query: &PageQuery, content: &PageContent) -> Page {
    let mut rows: Vec<_> =
        rows.iter().filter(|(key, _)| query.interval.contains_key(key)).collect();
    rows.sort_by(|first, second| query.direction.compare_keys(first.0, second.0));
    let mut builder = PageBuilder::new(query, content);
    for (key, (entry, fragment)) in rows {
        if builder.is_full() {
            break;
        }
        builder.push_entry(key, entry, |output| {
            fragment.as_ref().map(|fragment| output.extend_from_slice(fragment)).is_some()
        });
    }
    builder.finish()
}

/// Asks each of `slots` for its digests, and the first 10 for a share of the entries.
fn request_pages(holders: &[HolderRows; 14], slots: &[usize], query: &PageQuery) -> Answers {
    let mut answers = Answers::default();
    for (index, &slot) in slots.iter().enumerate() {
        let listed_parts = SlotSet::from_predicate(|share| share == index);
        let content = PageContent { listed_parts, known_segments: vec![] };
        answers.insert_page(slot, build_page(&holders[slot], query, &content)).unwrap();
    }
    answers
}

/// Asks each of `slots` for the segments that the reader does not know.
fn request_follow_ups(
    answers: &mut Answers,
    holders: &[HolderRows; 14],
    slots: SlotSet,
    query: &PageQuery,
) {
    for slot in slots {
        let known_segments = answers.list_known_segments(slot);
        let content = PageContent { listed_parts: SlotSet::ALL, known_segments };
        let page = build_page(&holders[slot], query, &content);
        for segment in page.segments.iter().filter(|s| content.known_segments.contains(&s.digest)) {
            assert!(segment.entries.is_empty() && segment.fragments.is_empty());
        }
        answers.insert_page(slot, page).unwrap();
    }
}

/// Checks the merge of all answers against the oracle, and returns its coverage.
fn check_merge(answers: &Answers, holders: &[HolderRows; 14], query: &PageQuery) -> KeyInterval {
    let slots = answers.get_answered_slots();
    assert_eq!(answers.get_resolved_slots(), slots);
    let merged = answers.merge_pages(slots, &query.interval, query.direction);
    let coverage = merged.coverage.clone();
    assert!(!coverage.is_empty() && query.interval.contains_interval(&coverage));
    let first_bound = query.interval.get_first_bound(query.direction);
    assert_eq!(coverage.get_first_bound(query.direction), first_bound);

    let mut expected = BTreeMap::new();
    let mut has_full_page = false;
    for slot in slots {
        let (mut entry_count, mut value_count) = (0, 0);
        for (key, (entry, _)) in holders[slot].iter().filter(|row| coverage.contains_key(row.0)) {
            let newest = expected.entry(key).or_insert(entry);
            *newest = std::cmp::max_by_key(*newest, entry, |entry| entry.version);
            entry_count += 1;
            value_count += u32::from(!entry.is_tombstone);
        }
        let (entry_limit, value_limit) = (query.entry_limit.max(1), query.value_limit.max(1));
        assert!(entry_count <= entry_limit && value_count <= value_limit);
        has_full_page |= entry_count == entry_limit || value_count == value_limit;
    }
    assert!(has_full_page || coverage == query.interval, "{coverage:?} ends before any limit");

    let mut rows: Vec<_> = merged.collect();
    let merged = answers.merge_pages(slots, &query.interval, query.direction);
    let decoded_rows: Vec<_> = PageDecoder::new(merged, query.reads_values).collect();
    assert_eq!(decoded_rows.len(), rows.len());
    for (decoded, row) in decoded_rows.into_iter().zip(&rows) {
        assert_eq!(
            (decoded.key, decoded.entry, decoded.holders),
            (row.key, row.entry, row.holders)
        );
        let length = if query.reads_values { row.entry.value_length as usize } else { 0 };
        let is_decodable = length == 0 || row.fragments.iter().flatten().count() >= 10;
        let expected = is_decodable.then(|| build_value(row.entry.version.write_id.0, length));
        assert_eq!(decoded.value.ok().map(Vec::from), expected);
    }
    if query.direction == Direction::Reverse {
        rows.reverse();
    }
    assert_eq!(
        Vec::from_iter(rows.iter().map(|row| (row.key, row.entry))),
        Vec::from_iter(expected)
    );
    for row in rows {
        for (slot, holder) in holders.iter().enumerate() {
            let stored =
                holder.get(row.key).filter(|(entry, _)| slots.contains(slot) && entry == row.entry);
            assert_eq!(row.holders.contains(slot), stored.is_some());
            if row.entry.value_length > 0 {
                let fragment = stored.and_then(|(_, fragment)| fragment.as_deref());
                assert_eq!(row.fragments[slot], fragment.filter(|_| query.reads_values));
            }
        }
    }
    coverage
}

proptest! {
    #![proptest_config(build_config(300))]

    #[test]
    fn paged_scan_yields_the_highest_version_of_every_key(
        writes in vec(generate_write(), 0..100),
        slots in subsequence(Vec::from_iter(0..14), 10..=14).prop_shuffle(),
        mut query in generate_query(),
    ) {
        let mut holders = Default::default();
        apply_writes(&mut holders, &writes, 1);
        for page_count in 1.. {
            prop_assert!(page_count <= 61, "more pages than keys");
            let mut answers = request_pages(&holders, &slots, &query);
            let unresolved = answers.get_answered_slots() - answers.get_resolved_slots();
            request_follow_ups(&mut answers, &holders, unresolved, &query);
            let coverage = check_merge(&answers, &holders, &query);
            match query.interval.get_remainder(&coverage, query.direction) {
                Some(remainder) => query.interval = remainder,
                None => break,
            }
        }
    }

    #[test]
    fn follow_up_pages_reflect_writes_since_the_first_pages(
        writes in vec(generate_write(), 0..100),
        later_writes in vec(generate_write(), 0..4),
        query in generate_query(),
    ) {
        let mut holders = Default::default();
        apply_writes(&mut holders, &writes, 1);
        let mut answers = request_pages(&holders, &Vec::from_iter(0..14), &query);
        apply_writes(&mut holders, &later_writes, 1_000);
        request_follow_ups(&mut answers, &holders, SlotSet::ALL, &query);
        check_merge(&answers, &holders, &query);
    }

    #[test]
    fn cached_segments_change_no_result(
        writes in vec(generate_write(), 0..100),
        later_writes in vec(generate_write(), 0..4),
        query in generate_query(),
    ) {
        let (mut holders, slots) = (Default::default(), Vec::from_iter(0..14));
        let commit_everywhere = |write| Write { missed_mask: 0, ..write };
        apply_writes(&mut holders, &Vec::from_iter(writes.into_iter().map(commit_everywhere)), 1);
        let first_answers = request_pages(&holders, &slots, &query);
        let merged = first_answers.merge_pages(SlotSet::ALL, &query.interval, query.direction);
        let mut decoder = PageDecoder::new(merged, query.reads_values);
        decoder.by_ref().for_each(drop);
        let known_segments = decoder.whole_segments.iter().map(|(digest, _)| *digest).collect();
        let content = PageContent { listed_parts: SlotSet::ALL, known_segments };

        apply_writes(&mut holders, &later_writes, 1_000);
        let mut answers = Answers::from_cached(decoder.whole_segments);
        let mut uncached_answers = request_pages(&holders, &slots, &query);
        request_follow_ups(&mut uncached_answers, &holders, SlotSet::ALL, &query);
        for slot in slots {
            answers.insert_page(slot, build_page(&holders[slot], &query, &content))?;
        }
        let [rows, expected_rows] = [&answers, &uncached_answers].map(|answers| {
            let merged = answers.merge_pages(SlotSet::ALL, &query.interval, query.direction);
            Vec::from_iter(PageDecoder::new(merged, query.reads_values))
        });
        prop_assert_eq!(rows.len(), expected_rows.len());
        let cached_values = answers.index_cached_values();
        for (row, expected) in rows.into_iter().zip(expected_rows) {
            prop_assert_eq!((row.key, row.entry, row.holders), (expected.key, expected.entry, expected.holders));
            let cached_value = cached_values.get(&(row.key, row.entry.version.write_id)).cloned();
            if let Ok(expected_value) = expected.value {
                prop_assert_eq!(row.value.ok().or(cached_value), Some(expected_value));
            }
        }
    }

    #[test]
    fn holders_with_equal_entries_need_no_follow_up(
        mut writes in vec(generate_write(), 0..100),
        query in generate_query(),
    ) {
        writes.iter_mut().for_each(|write| write.missed_mask = 0);
        let mut holders = Default::default();
        apply_writes(&mut holders, &writes, 1);
        check_merge(&request_pages(&holders, &Vec::from_iter(0..14), &query), &holders, &query);
    }
}

fn build_unlimited_query(reads_values: bool) -> PageQuery {
    let (interval, direction) = Default::default();
    PageQuery {
        hashes: HashInterval::ALL,
        byte_limit: PAGE_BYTES,
        interval,
        direction,
        entry_limit: u32::MAX,
        value_limit: u32::MAX,
        reads_values,
    }
}

#[test]
fn one_missing_entry_changes_one_digest() {
    let build_row = |index| (build_key(index), (build_entry(1, index as u64 + 1, None), None));
    let mut rows: HolderRows = (0..640).map(build_row).collect();
    let query = build_unlimited_query(false);
    let complete = build_page(&rows, &query, &PageContent::default());
    rows.remove(&build_key(100));
    let incomplete = build_page(&rows, &query, &PageContent::default());
    let pairs = complete.segments.iter().zip(&incomplete.segments);
    assert_eq!(pairs.filter(|(first, second)| first.digest == second.digest).count(), 9);
}

#[test]
fn value_lengths_end_a_page_only_if_values_are_read() {
    let entry = Entry { value_length: PAGE_BYTES as u32 / 2, ..build_entry(1, 1, Some(b"")) };
    let rows: HolderRows = (0..5).map(|index| (build_key(index), (entry, None))).collect();
    for (reads_values, expected_end) in [(true, Some(build_key(1).get_successor())), (false, None)]
    {
        let page = build_page(&rows, &build_unlimited_query(reads_values), &PageContent::default());
        assert_eq!(page.coverage.end, expected_end);
    }
}
