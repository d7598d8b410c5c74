//! Packed rows. Whatever decodes is within the limits, and survives another round trip.

use dorado_core::{
    Entry, Key, MAX_KEY_BYTES, Version, WriteId,
    packed_rows::{pack_row, unpack_rows},
    packing::{MAX_ROW_COUNT, Rows, decode, encode},
};

use crate::Target;

pub const TARGET: Target = Target { name: "rows", check_input, build_seeds };

/// Returns the key, the entry and the value of the row with this `index`. Every fifth is a
/// tombstone, and every fourth ends a segment of a page.
pub fn build_row(index: u64) -> (Key, Entry, Option<Vec<u8>>) {
    let value = (index % 5 != 4).then(|| vec![index as u8; (index * 13 % 40) as usize]);
    let version = Version { counter: 1 + index % 3, write_id: WriteId(16 * (index + 1)) };
    let key = format!("station-{}/{index:03}", index / 8).into();
    (key, Entry::new(version, value.as_deref()), value)
}

fn pack_rows(rows: &[(Key, Entry)]) -> Vec<u8> {
    let (mut packed, mut previous_key) = (Vec::new(), &[][..]);
    for (key, entry) in rows {
        pack_row(std::mem::replace(&mut previous_key, key), key, entry, &mut packed);
    }
    packed
}

fn check_input(input: &[u8]) -> bool {
    let results = [unpack_rows(input), decode(input).map(|Rows(rows)| rows)];
    for rows in results.iter().flatten() {
        assert!(rows.len() <= MAX_ROW_COUNT);
        assert!(rows.iter().all(|(key, _): &(Key, Entry)| key.len() <= MAX_KEY_BYTES));
        assert_eq!(unpack_rows(&pack_rows(rows)).as_ref(), Ok(rows));
        assert_eq!(decode(&encode(&Rows(rows.clone()))), Ok(Rows(rows.clone())));
    }
    results.iter().any(Result::is_ok)
}

fn build_seeds() -> Vec<Vec<u8>> {
    let mut rows: Vec<_> = (0..10).map(build_row).map(|(key, entry, _)| (key, entry)).collect();
    rows.push(("k".repeat(MAX_KEY_BYTES).into(), rows[0].1));
    let encode_rows = |rows: &[(Key, Entry)]| [pack_rows(rows), encode(&Rows(rows.into())).into()];
    [&rows[..1], &rows[..10], &rows[9..]].into_iter().flat_map(encode_rows).collect()
}
