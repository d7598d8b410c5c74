//! Generators that the tests share.
//!
//! Bounds come from a small key space, so that equal, adjacent and nested intervals are common,
//! and an oracle can check an interval operation key by key.

use std::{net::SocketAddr, sync::LazyLock};

use dorado_core::{
    Contact, Direction, Entry, HashInterval, Key, KeyInterval, PeerId, Rectangle, Version, WriteId,
};
use proptest::{prelude::*, sample::select, test_runner::RngSeed};

/// Every bound that [`generate_key`] returns, in ascending order. Each non-empty interval of such
/// bounds contains one of them, namely its start.
pub static SMALL_KEYS: LazyLock<Vec<Key>> = LazyLock::new(|| {
    let texts = ["", "\0", "a", "a\0", "a\0\0", "aa", "ab", "b", "b\0", "c", "é", "éa", "ê", "語"];
    texts.map(Key::from).to_vec()
});

pub fn build_config(case_count: u32) -> ProptestConfig {
    ProptestConfig {
        cases: case_count,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    }
}

pub fn generate_key() -> impl Strategy<Value = Key> {
    select(SMALL_KEYS.clone())
}

/// Includes empty and inverted intervals.
pub fn generate_interval() -> impl Strategy<Value = KeyInterval> {
    (generate_key(), prop::option::weighted(0.8, generate_key()))
        .prop_map(|(start, end)| KeyInterval { start, end })
}

pub fn generate_nonempty_interval() -> impl Strategy<Value = KeyInterval> {
    (0..SMALL_KEYS.len(), 0..SMALL_KEYS.len()).prop_map(|(first, second)| KeyInterval {
        start: SMALL_KEYS[first.min(second)].clone(),
        end: SMALL_KEYS.get(first.max(second) + 1).cloned(),
    })
}

pub fn generate_direction() -> impl Strategy<Value = Direction> {
    select(&[Direction::Forward, Direction::Reverse][..])
}

/// Text of the characters at which UTF-8 changes its length, or skips the surrogates.
pub fn generate_text(max_character_count: usize) -> impl Strategy<Value = String> {
    let characters = "\0a\x7f\u{80}é\u{7ff}\u{800}\u{d7ff}\u{e000}\u{ffff}\u{10000}\u{10fffe}";
    let characters: Vec<_> = characters.chars().chain([char::MAX]).collect();
    prop::collection::vec(select(characters), 0..=max_character_count).prop_map(String::from_iter)
}

/// Returns the keys of [`SMALL_KEYS`] that are in `interval`.
pub fn list_keys(interval: &KeyInterval) -> Vec<Key> {
    let is_inside =
        |key: &&Key| interval.start <= **key && interval.end.as_ref().is_none_or(|end| *key < end);
    SMALL_KEYS.iter().filter(is_inside).cloned().collect()
}

/// Returns a contact whose id sorts by `index`.
pub fn build_contact(index: usize) -> Contact {
    let id = PeerId((index as u128 + 1).to_be_bytes());
    Contact { id, address: SocketAddr::from(([127, 0, 0, 1], index as u16)) }
}

/// Returns a contact whose id is a hash, as real ones are.
pub fn build_hashed_contact(index: usize) -> Contact {
    let id = PeerId(dorado_core::ValueHash::from_value(&index.to_le_bytes()).0);
    Contact { id, ..build_contact(index) }
}

pub fn build_entry(counter: u64, write_id: u64, value: Option<&[u8]>) -> Entry {
    Entry::new(Version { counter, write_id: WriteId(write_id) }, value)
}

/// Returns `length` pseudorandom bytes.
pub fn build_value(seed: u64, length: usize) -> Vec<u8> {
    let mut value = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut value);
    value
}

/// The depth of the narrowest interval that [`generate_hashes`] returns.
pub const POINT_DEPTH: u32 = 3;

/// A key of [`SMALL_KEYS`], and a hash interval of [`POINT_DEPTH`].
pub type Point = (Key, HashInterval);

pub fn generate_hashes() -> impl Strategy<Value = HashInterval> {
    let list_parts = |depth| select(Vec::from_iter(HashInterval::ALL.list_parts(depth)));
    (0..=POINT_DEPTH).prop_flat_map(list_parts)
}

pub fn generate_rectangle() -> impl Strategy<Value = Rectangle> {
    (generate_nonempty_interval(), generate_hashes())
        .prop_map(|(interval, hashes)| Rectangle { interval, hashes })
}

/// Returns the sorted points of `rectangles`. A point that is in several is repeated.
pub fn list_points<'a>(rectangles: impl IntoIterator<Item = &'a Rectangle>) -> Vec<Point> {
    let mut points = Vec::new();
    for Rectangle { interval, hashes } in rectangles {
        for part in hashes.list_parts(POINT_DEPTH - hashes.get_depth()) {
            points.extend(list_keys(interval).into_iter().map(|key| (key, part)));
        }
    }
    points.sort();
    points
}
