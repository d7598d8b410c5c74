//! Expiry without tombstones.

use super::*;

const EXPIRE: Event = Decide(0, Expire);

#[test]
fn expiry_against_a_writer_and_a_reader() {
    let script = &[Put(0), EXPIRE, Get(0)];
    let maintenance = &[(0, DropTombstones), (1, DropTombstones)];
    let configuration = Configuration { script, maintenance, initial_key_count: 1, ..FRAGMENTS };
    assert_safe(configuration, &["write acknowledged", "write of an expired key refused"]);
    assert_mutations_violate(
        Configuration { tracks_fragments: false, ..configuration },
        &[ExpiredRowsVisible],
        LINEARIZABLE,
    );
}

#[test]
fn write_after_an_expiry() {
    let script = &[EXPIRE, Get(0), AwaitOperations, Put(0)];
    let configuration = Configuration { script, initial_key_count: 1, ..BASE };
    assert_safe(configuration, &["write of an expired key refused"]);
    assert_safe(Configuration { mutation: Some(WriterIgnoresCutoff), ..configuration }, &[]);
    assert_mutations_violate(configuration, &[WriteBelowCutoff], LINEARIZABLE);
}

#[test]
fn expiry_against_an_old_disk() {
    let script = &[EXPIRE, Get(0), AwaitOperations, RestoreInitialDisk(0), Decide(0, Reenter)];
    let maintenance = &[(0, DropTombstones), (1, DropTombstones)];
    assert_safe(
        Configuration { quorums: FOUR_SLOTS, script, maintenance, initial_key_count: 2, ..BASE },
        &["tombstone dropped", "sync finished"],
    );
}

#[test]
fn merge_keeps_the_cutoff_of_each_key() {
    for script in [
        &[Decide(0, Split(1)), EXPIRE, Decide(1, Merge), Scan(Forward, None)],
        &[Decide(0, Split(1)), Decide(1, Expire), Decide(1, Merge), Scan(Forward, None)],
        &[Decide(0, Partition), Decide(1, Expire), Decide(1, Merge), Scan(Forward, None)],
    ] {
        let maintenance = &[(0, DropTombstones)];
        let configuration = Configuration { script, maintenance, initial_key_count: 2, ..BASE };
        assert_safe(configuration, &["tombstone dropped", "complete read"]);
    }
}

#[test]
fn merge_gives_no_key_the_cutoff_of_its_neighbour() {
    let script = &[Decide(0, Split(1)), EXPIRE, Decide(1, Merge), Get(1)];
    let configuration = Configuration { script, initial_key_count: 2, ..BASE };
    assert_safe(configuration, &["complete read"]);
    assert_mutations_violate(configuration, &[MergeKeepsLeftCutoffs], LINEARIZABLE);
}
