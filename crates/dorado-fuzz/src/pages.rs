//! Pages, their merge, and the decoding of their fragments.
//!
//! An input is a direction and a list of pages with their slots. The merge must end, stay inside
//! every page's coverage, and decode only values that match their entry.

use dorado_core::{
    Direction, HashInterval, KeyInterval, SlotSet, ValueHash,
    erasure::{Decoder, encode_value},
    packing::{decode, encode},
    page::{PAGE_BYTES, Page, PageBuilder, PageContent, PageQuery},
    page_decoder::PageDecoder,
    quorum::SLOT_COUNT,
    resolve::Answers,
};

use crate::{Target, rows::build_row};

pub const TARGET: Target = Target { name: "pages", check_input, build_seeds };

fn check_input(input: &[u8]) -> bool {
    let Ok((direction, pages)) = decode::<(Direction, Vec<(usize, Page)>)>(input) else {
        return false;
    };
    let mut answers = Answers::default();
    let mut coverages: [KeyInterval; SLOT_COUNT] = Default::default();
    for (slot_index, page) in pages {
        let slot_index = slot_index % SLOT_COUNT;
        coverages[slot_index] = page.coverage.clone();
        let is_inserted = answers.insert_page(slot_index, page).is_ok();
        assert_eq!(answers.get_answered_slots().contains(slot_index), is_inserted);
    }
    let slots = answers.get_resolved_slots();
    let (mut decoder, mut has_decoded_value) = (Decoder::default(), false);
    for row in answers.merge_pages(slots, &KeyInterval::default(), direction) {
        assert!(!row.holders.is_empty() && (row.holders - slots).is_empty());
        assert!(slots.into_iter().all(|slot_index| coverages[slot_index].contains_key(row.key)));
        let mut value = Vec::new();
        if decoder.decode_value(row.entry, &row.fragments, &mut value) {
            assert_eq!(value.len(), row.entry.value_length as usize);
            assert_eq!(ValueHash::from_value(&value), row.entry.value_hash);
            has_decoded_value |= !value.is_empty();
        } else {
            assert!(value.is_empty());
        }
    }
    let merged = answers.merge_pages(slots, &KeyInterval::default(), direction);
    for row in PageDecoder::new(merged, true).filter(|row| !row.entry.is_tombstone) {
        let is_valid = |value: &[u8]| ValueHash::from_value(value) == row.entry.value_hash;
        assert!(row.value.as_deref().ok().is_none_or(is_valid));
    }
    has_decoded_value
}

/// Slot 3 lists its entries, slot 4 lacks a fragment, and slot 5 lacks an entry.
fn build_page(slot_index: usize, direction: Direction, row_count: u64) -> Page {
    let interval = KeyInterval::from_prefix("station");
    let query = PageQuery {
        interval,
        hashes: HashInterval::ALL,
        byte_limit: PAGE_BYTES,
        direction,
        entry_limit: 8,
        value_limit: 8,
        reads_values: true,
    };
    let listed_parts = SlotSet::from_predicate(|_| matches!(slot_index, 3 | 5));
    let content = PageContent { listed_parts, known_segments: vec![] };
    let mut rows: Vec<_> =
        (0..row_count).filter(|index| (slot_index, *index) != (5, 2)).map(build_row).collect();
    rows.sort_by(|first, second| direction.compare_keys(&first.0, &second.0));
    let mut builder = PageBuilder::new(&query, &content);
    for (key, entry, value) in rows {
        if builder.is_full() {
            break;
        }
        builder.push_entry(&key, &entry, |output| {
            let has_fragment = slot_index != 4 || entry.version.counter != 1;
            if has_fragment {
                output.extend_from_slice(&encode_value(&value.unwrap_or_default())[slot_index]);
            }
            has_fragment
        });
    }
    builder.finish()
}

fn build_seeds() -> Vec<Vec<u8>> {
    let build_seed = |(direction, row_count)| {
        let pages = (3..SLOT_COUNT).map(|index| (index, build_page(index, direction, row_count)));
        encode(&(direction, Vec::from_iter(pages))).into()
    };
    [(Direction::Forward, 2), (Direction::Forward, 10), (Direction::Reverse, 6)]
        .map(build_seed)
        .into()
}
