//! Hash partitions. Keys 0 and 2 are in one of two, and key 1 is in the other.

use dorado_core::HashInterval;
use dorado_model::cluster::KEYS;

use super::*;

const PARTITION: Event = Decide(0, Partition);
const THREE_KEYS: Configuration = Configuration { initial_key_count: 3, ..BASE };

#[test]
fn neighbouring_keys_are_in_different_partitions() {
    let halves = KEYS.map(|key| HashInterval::from_key(key.as_bytes()).with_depth(1));
    assert!(halves[0] != halves[1] && halves[1] != halves[2], "{halves:?}");
}

#[test]
fn write_with_partial_knowledge_of_the_partitions() {
    let configuration = Configuration { script: &[Put(0), PARTITION, REPLACE], ..BASE };
    assert_safe(configuration, &["sync finished", "write retried with its version"]);
    assert_mutations_violate(configuration, &[PartialRegionServes], LINEARIZABLE);
}

#[test]
fn scan_while_its_range_is_partitioned() {
    let script = &[Delete(1), AwaitOperations, Scan(Forward, None), PARTITION];
    let configuration = Configuration { script, page_entry_limit: 2, ..THREE_KEYS };
    assert_safe(configuration, &["complete read", "page of a partition", "page ends early"]);
    assert_mutations_violate(configuration, &[PartitionCoversAllHashes], LINEARIZABLE);
}

#[test]
fn reverse_scan_with_a_limit_across_unaligned_partitions() {
    let script = &[PARTITION, Decide(0, Split(2)), Publish, Delete(2), Scan(Reverse, Some(2))];
    let configuration = Configuration { script, ..THREE_KEYS };
    assert_safe(configuration, &["page of a partition", "tombstone in a page"]);
    assert_mutations_violate(configuration, &[PartitionCoversAllHashes], LINEARIZABLE);
}

#[test]
fn scan_with_an_unreadable_partition() {
    let script = &[PARTITION, Publish, Scan(Forward, Some(2))];
    let configuration =
        Configuration { script, page_entry_limit: 1, allows_timeouts: true, ..THREE_KEYS };
    assert_safe(configuration, &["lookup failed", "page failed", "partial read"]);
    assert_mutations_violate(configuration, &[FailureIsAbsent], LINEARIZABLE);
}

#[test]
fn scan_and_write_while_partitions_merge() {
    let script = &[PARTITION, Publish, Put(1), Scan(Forward, None), Decide(1, Merge)];
    let configuration = Configuration { script, initial_key_count: 1, ..BASE };
    assert_safe(
        configuration,
        &["cursor narrower than its range", "write retried with its version"],
    );
}

#[test]
fn old_disk_from_before_a_partition_and_its_merge() {
    let script = &[PARTITION, Put(1), Decide(1, Merge), RestoreInitialDisk(0), Decide(0, Reenter)];
    let configuration = Configuration { quorums: FOUR_SLOTS, script, ..BASE };
    assert_safe(configuration, &["sync finished", "stand-in as a source"]);
}

#[test]
fn purge_of_one_partition_keeps_the_tombstones_of_the_other() {
    let script = &[PARTITION, Publish, Delete(0), AwaitOperations, Delete(1), PURGE, PURGE, PURGE];
    let maintenance = &[(1, Settle), (1, DropTombstones)];
    assert_safe(Configuration { script, maintenance, ..THREE_KEYS }, &["write acknowledged"]);
}

#[test]
fn handoff_of_one_partition_keeps_the_other() {
    let script = &[PARTITION, REPLACE];
    let maintenance = &[(0, Handoff), (0, Leave)];
    let quorums = Quorums { durable_fragment_count: 3, ..THREE_SLOTS };
    let configuration =
        Configuration { quorums, script, maintenance, initial_key_count: 2, ..FRAGMENTS };
    assert_safe(configuration, &["fragment handed off", "region forgotten"]);
    assert_mutations_violate(configuration, &[LeaveDeletesRemainder], DECODABLE);
}
