//! Batched hashing against the BLAKE3 library, and batched decoding of damaged pages.

use dorado_core::{
    Direction, HashInterval, KeyInterval, SlotSet, ValueHash,
    batch_hash::{LANE_COUNT, MAX_LANE_BYTES, hash_short_values},
    erasure::encode_value,
    page::{PAGE_BYTES, PageBuilder, PageContent, PageQuery},
    page_decoder::PageDecoder,
    resolve::Answers,
};
use proptest::{collection::vec, prelude::*};

use crate::strategies::*;

#[test]
fn every_short_length_has_the_hash_of_the_library_in_every_lane() {
    for first_length in 0..=MAX_LANE_BYTES {
        let values: [_; LANE_COUNT] = std::array::from_fn(|lane| {
            build_value(
                (first_length + lane) as u64,
                (first_length + lane * 67) % (MAX_LANE_BYTES + 1),
            )
        });
        let values = values.each_ref().map(|value| &value[..]);
        assert_eq!(hash_short_values(&values), values.map(ValueHash::from_value), "{first_length}");
    }
}

proptest! {
    #![proptest_config(build_config(100))]

    /// With 11 answers, one corrupt fragment leaves a value decodable, and two do not.
    #[test]
    fn a_row_has_its_value_exactly_if_10_fragments_are_intact(
        rows in vec((prop_oneof![8 => 10..700usize, 1 => 1000..1100usize], prop_oneof![20 => Just(0usize), 1 => 1..3usize]), 0..60),
    ) {
        let query = PageQuery {
            interval: KeyInterval::default(),
            hashes: HashInterval::ALL,
            direction: Direction::Forward,
            entry_limit: u32::MAX,
            value_limit: u32::MAX,
            byte_limit: PAGE_BYTES,
            reads_values: true,
        };
        let values: Vec<_> = (0..).zip(&rows).map(|(seed, row)| build_value(seed, row.0)).collect();
        let (mut answers, content) = (Answers::default(), PageContent { listed_parts: SlotSet::ALL, ..Default::default() });
        for slot in 0..11 {
            let mut builder = PageBuilder::new(&query, &content);
            for (index, (value, (_, corrupt_count))) in values.iter().zip(&rows).enumerate() {
                let mut fragment = encode_value(value)[slot].to_vec();
                fragment[0] ^= u8::from(slot < *corrupt_count);
                let entry = build_entry(1, index as u64 * 8, Some(value));
                builder.push_entry(format!("{index:03}").as_bytes(), &entry, |output| {
                    output.extend(fragment);
                    true
                });
            }
            answers.insert_page(slot, builder.finish())?;
        }
        let slots = SlotSet::from_predicate(|slot| slot < 11);
        let decoder = PageDecoder::new(answers.merge_pages(slots, &query.interval, query.direction), true);
        let decoded: Vec<_> = decoder.map(|row| row.value.ok().map(Vec::from)).collect();
        let expected: Vec<_> = values.iter().zip(&rows).map(|(value, row)| (row.1 < 2).then(|| value.to_vec())).collect();
        prop_assert_eq!(decoded, expected);
    }
}
