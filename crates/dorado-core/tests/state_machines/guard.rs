//! What a guarded put concludes from an inspection.

use std::collections::BTreeMap;

use dorado_core::{
    Entry, ValueHash, Version, WriteId,
    guard::{KeyState, choose_ballot, hash_put},
};

use crate::fixture::create_descriptor;

/// Only 34 bits of an entry's ballot show its base.
#[test]
#[should_panic(expected = "a put is taken for the successor of a version that is not its base")]
fn put_is_the_successor_of_its_base_only() {
    let (key, value) = (b"key", b"value");
    let (descriptor, value_hash) = (create_descriptor(), ValueHash::from_value(value));
    let mut bases_by_ballot = BTreeMap::new();
    let mut bases = (1..).map(|counter| Version { counter, write_id: WriteId(1) });
    let collision = bases.find_map(|base| {
        let ballot = choose_ballot(base, &descriptor, None, hash_put(key, base, value_hash))?;
        Some((bases_by_ballot.insert(ballot, base)?, base, ballot))
    });
    let (other_version, base, write_id) = collision.unwrap();
    let mut state = KeyState::default();
    state.add_answer(Some(Entry::new(Version { write_id, ..base }, Some(value))), &[write_id]);
    assert!(state.has_successor_of(key, base));
    assert!(
        !state.has_successor_of(key, other_version),
        "a put is taken for the successor of a version that is not its base"
    );
}
