//! Round trips and limits of the row encodings.

use dorado_core::{
    Entry, Key, MAX_KEY_BYTES, ValueHash, Version, WriteId,
    packed_rows::{pack_row, unpack_rows},
    packing::{MAX_ROW_COUNT, Rows, decode, decode_shared, encode},
    register::Ballot,
};
use proptest::{collection::vec, prelude::*};

use crate::strategies::*;

fn build_entry(number: u64) -> Entry {
    Entry {
        version: Version { counter: number >> (number % 64), write_id: WriteId(!number) },
        is_tombstone: number.is_multiple_of(3),
        value_length: number as u32 >> (number % 31),
        value_hash: ValueHash::from_value(&number.to_le_bytes()),
        ballot: Ballot { epoch: number >> (number % 61), round: number as u32 >> (number % 29) },
        conditional_counter: number >> (number % 59),
        is_copy: number.is_multiple_of(5),
    }
}

fn pack_rows(rows: &[(Key, Entry)]) -> Vec<u8> {
    let mut packed = Vec::new();
    let mut previous_key: &[u8] = &[];
    for (key, value) in rows {
        pack_row(previous_key, key, value, &mut packed);
        previous_key = key;
    }
    packed
}

proptest! {
    #![proptest_config(build_config(500))]

    #[test]
    fn rows_round_trip_in_any_order(rows in vec(("a{0,200}[aé]{0,12}", any::<u64>()), 0..30)) {
        let rows: Rows<Entry> = rows.into_iter().map(|(key, value)| (key.into(), build_entry(value))).collect();
        prop_assert_eq!(&unpack_rows(&pack_rows(&rows.0))?, &rows.0);
        let encoded = encode(&rows);
        prop_assert_eq!(decode::<Rows<Entry>>(&encoded)?, rows);
        for length in 0..encoded.len() {
            prop_assert!(decode::<Rows<Entry>>(&encoded[..length]).is_err());
        }
        prop_assert!(decode::<Rows<Entry>>(&[&encoded[..], &[0]].concat()).is_err());
    }
}

#[test]
fn both_encodings_accept_their_limits_and_refuse_more() {
    for (key_length, row_count, is_valid) in [
        (MAX_KEY_BYTES, 2, true),
        (MAX_KEY_BYTES + 1, 1, false),
        (1, MAX_ROW_COUNT, true),
        (1, MAX_ROW_COUNT + 1, false),
    ] {
        let rows = vec![(Key::from("k".repeat(key_length)), build_entry(7)); row_count];
        let expected = is_valid.then(|| rows.clone());
        assert_eq!(unpack_rows(&pack_rows(&rows)).ok(), expected);
        assert_eq!(decode(&encode(&Rows(rows))).ok(), expected.map(Rows));
    }
}

#[test]
fn a_shared_prefix_without_a_previous_key_is_refused() {
    let mut packed = Vec::new();
    pack_row(b"ab", b"abc", &build_entry(0), &mut packed);
    assert!(unpack_rows(&packed).is_err());
}

#[test]
fn a_shared_field_is_a_slice_of_its_message_only_in_a_shared_decode() {
    #[derive(serde::Deserialize)]
    struct Message(
        #[serde(deserialize_with = "dorado_core::packing::deserialize_shared")] bytes::Bytes,
    );
    let encoded = encode(&bytes::Bytes::from("fragment"));
    for (Message(field), is_slice) in
        [(decode_shared(&encoded).unwrap(), true), (decode(&encoded).unwrap(), false)]
    {
        assert_eq!(field, "fragment");
        assert_eq!(encoded.as_ptr_range().contains(&field.as_ptr()), is_slice);
    }
}
