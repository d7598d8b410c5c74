//! Spares: their promotion, and the fragments that they may drop.

use super::*;

const ADD_SPARE: Event = Decide(0, AddSpare(SPARE_PEER));

#[test]
fn spare_that_missed_a_purge_is_promoted() {
    let script = &[
        ADD_SPARE,
        Delete(0),
        AwaitOperations,
        PURGE,
        Publish,
        PURGE,
        Publish,
        PURGE,
        Publish,
        REPLACE,
    ];
    let maintenance = &[(SPARE_PEER, Mirror), (1, Settle)];
    let configuration = Configuration { script, maintenance, initial_key_count: 1, ..BASE };
    assert_safe(configuration, &["spare updated", "sync finished"]);
    assert_mutations_violate(configuration, &[SyncKeepsEntries], LINEARIZABLE);
}

#[test]
fn holder_and_spare_change_places_twice_and_drop_their_copies() {
    let script = &[ADD_SPARE, Put(0), AwaitOperations, REPLACE, RETURN];
    let maintenance = &[(0, Mirror), (0, Handoff), (SPARE_PEER, Mirror), (SPARE_PEER, Handoff)];
    let configuration = Configuration { script, maintenance, ..FRAGMENTS };
    assert_safe(configuration, &["spare updated", "copy deleted", "fragment handed off"]);
    assert_mutations_violate(configuration, &[CopiesWithoutHolder], DECODABLE);
}

/// The entry of a crashed writer is on one holder, which the promoted spare's Sync does not hear.
#[test]
fn former_holder_keeps_a_fragment_for_which_its_successor_has_no_entry() {
    let configuration = Configuration {
        quorums: Quorums { store: 3, commit: 3, sync: 1, durable_fragment_count: 3, ..THREE_SLOTS },
        script: &[ADD_SPARE, Put(0), CrashClients, REPLACE],
        maintenance: &[(0, Mirror), (0, Handoff)],
        ..FRAGMENTS
    };
    assert_safe(configuration, &["spare updated", "fragment handed off"]);
    assert_mutations_violate(configuration, &[SpareDropsFormerFragments], DECODABLE);
}
