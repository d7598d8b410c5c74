//! A declaration destroys no write: the rows of the superseded generation are merged or stay exportable.
//!
//! Both sides of a partition serve the range, so the requests here stay out of the history.

mod departures;
mod late_returns;
mod overlaps;
mod repaired_copies;

use std::collections::{BTreeMap, BTreeSet};

use dorado_core::loss::ClosedLoss;
use dorado_node::{ArchiveStatus, ArchivedWrite, Condition, MergeClosure, Node, WriteRequest};
use dorado_sim::Fill;
use futures::future::join;

use crate::{
    fixture::*,
    remembered_addresses::hand_off_range,
    repair_progress::{LARGE_FILL, SMALL_FILL, build_limited_options},
};

async fn read_value(cluster: &Cluster, peer: usize, key: &str) -> Result<Option<String>, String> {
    let key = Key::from(key);
    let get = async move |node: Node| node.get(key, 10 * FAILURE_TIMEOUT).await;
    let record = cluster.run_request(peer, "get", get).await.map_err(|error| error.to_string())?;
    Ok(record.map(|record| String::from_utf8(record.value.to_vec()).unwrap()))
}

async fn write_value(cluster: &Cluster, peer: usize, key: &str, value: Option<&str>) -> Version {
    let write = Write { key: key.into(), value: value.map(|value| value.to_owned().into()) };
    let put = async move |node: Node| node.write(write, STEP_TIMEOUT).await;
    cluster.run_request(peer, "write", put).await.unwrap().version
}

async fn assert_values(cluster: &Cluster, peer: usize, expected: &[(&str, Option<&str>)]) {
    for (key, value) in expected {
        assert_eq!(read_value(cluster, peer, key).await, Ok(value.map(String::from)), "{key}");
    }
}

async fn declare_loss(cluster: &Cluster, peer: usize, generation: u32, is_forced: bool) {
    let timeout = cluster.get_options().request_timeout;
    let propose = async move |node: Node| {
        node.propose_loss_declaration(KEY.into(), generation, timeout).await
    };
    let propose =
        move |node: Node| dorado_sim::confirm_known_holders(node.with_force(is_forced), propose);
    let declaration = cluster.run_request(peer, "propose_loss", propose).await.unwrap();
    cluster.install_descriptor(peer, declaration.descriptor).await.unwrap();
}

async fn close_loss(cluster: &Cluster, peer: usize, generation: u32) {
    let loss = ClosedLoss { interval: KeyInterval::default(), unix_time_s: generation };
    cluster.close_loss(peer, loss, generation).await.unwrap();
}

/// Takes the steps of `dorado network close-loss`.
pub async fn merge_and_close(cluster: &Cluster, peer: usize, generation: u32) {
    let closure = MergeClosure { start: Key::default(), generation, unix_time_s: generation };
    cluster.merge_archives_with_closure(peer, KeyInterval::default(), Some(closure)).await.unwrap();
    close_loss(cluster, peer, generation).await;
    cluster.merge_archives(peer, KeyInterval::default()).await.unwrap();
}

/// Takes the last step of `dorado network accept-restore`, and returns the number of merged values.
async fn accept_archives(cluster: &Cluster, peer: usize) -> usize {
    let accept = async |node: Node| {
        let (node, mut next_key, mut merged_count) =
            (node.with_force(true), Some(Key::default()), 0);
        while let Some(start) = next_key {
            let interval = KeyInterval { start, end: None };
            let report = node.accept_archived_writes(interval, STEP_TIMEOUT).await?;
            (next_key, merged_count) = (report.next_key, merged_count + report.merged_count);
        }
        Ok(merged_count)
    };
    cluster.run_request(peer, "accept", accept).await.unwrap()
}

/// Returns the key, status and value of each archived write.
async fn export_archives(cluster: &Cluster, peer: usize) -> Vec<(String, ArchiveStatus, String)> {
    let writes = cluster.list_archived_writes(peer).await.unwrap().into_iter();
    let get_text = |value: Option<&[u8]>| String::from_utf8_lossy(value.unwrap_or_default()).into();
    writes.map(|x| (x.key.to_string(), x.status, get_text(x.value.as_deref()))).collect()
}

fn kill_peers(cluster: &Cluster, peers: &[usize]) {
    peers.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
}

fn start_peers(cluster: &Cluster, peers: &[usize]) {
    peers.iter().for_each(|&peer| cluster.start_peer(peer));
}

pub fn run_outside_history(options: ClusterOptions, script: impl AsyncFnOnce(&Cluster)) {
    let report = run_scenario(options, async |cluster| {
        script(cluster).await;
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}

/// Returns the holders of the only range, and the other peers among the first 28.
async fn start_range(cluster: &Cluster, peer_count: usize) -> (Vec<usize>, Vec<usize>) {
    cluster.start_network(peer_count).await.unwrap();
    wait_until_stable(cluster).await;
    let holders = cluster.list_holders(KEY.as_bytes());
    for key in ["before", "deleted/new", "deleted/old"] {
        write_value(cluster, holders[0], key, Some("before")).await;
    }
    let others = (0..28).filter(|peer| !holders.contains(peer)).collect();
    (holders, others)
}

/// The archives of 20 such values take several pages.
fn create_large_value(index: usize) -> String {
    format!("{index:02}").repeat(50_000)
}

/// Writes through a peer of each generation, and heals the partition between them.
async fn write_on_both_sides(cluster: &Cluster, old_peer: usize, new_peer: usize) {
    for (peer, side) in [(old_peer, "old"), (new_peer, "new")] {
        write_value(cluster, peer, "both", Some(side)).await;
        for index in 0..20 {
            let value = create_large_value(index);
            write_value(cluster, peer, &format!("{side}/{index}"), Some(&value)).await;
        }
        write_value(cluster, peer, &format!("deleted/{side}"), None).await;
    }
    cluster.get_network().remove_all_faults();
    cluster.sleep(STEP_TIMEOUT / 2).await;
}

/// Closes the loss, and checks that only the writes which lost a conflict are not readable.
async fn assert_both_sides_are_merged(cluster: &Cluster, peer: usize) {
    merge_and_close(cluster, peer, 1).await;
    for (side, index) in (0..20).flat_map(|index| [("old", index), ("new", index)]) {
        let value = read_value(cluster, peer, &format!("{side}/{index}")).await;
        assert!(value == Ok(Some(create_large_value(index))), "{side}/{index}");
    }
    let values = [("before", Some("before")), ("both", Some("new"))];
    assert_values(cluster, peer, &values).await;
    assert_values(cluster, peer, &[("deleted/new", None), ("deleted/old", None)]).await;
    let mut exported = export_archives(cluster, peer).await;
    // Outdated spares may have a value whose tombstone the holders have purged.
    exported.retain(|write| {
        *write != ("deleted/old".into(), ArchiveStatus::Superseded, write.2.clone())
    });
    let expected = [("both", "old"), ("deleted/new", "before")]
        .map(|(key, value)| (key.into(), ArchiveStatus::Conflict, value.into()));
    assert_eq!(exported, expected);
}

/// Forces a declaration during a partition, writes on both sides and heals it. Returns the operator's peer.
async fn fork_range(cluster: &Cluster) -> usize {
    let (holders, others) = start_range(cluster, 28).await;
    cluster.get_network().add_partition(&holders, &others);
    cluster.sleep(20 * FAILURE_TIMEOUT).await;
    declare_loss(cluster, others[0], 1, true).await;
    write_on_both_sides(cluster, holders[0], others[0]).await;
    others[0]
}

#[test]
fn periodic_surveys_of_archives_send_short_requests() {
    run_outside_history(ClusterOptions::default(), async |cluster| {
        fork_range(cluster).await;
        let lengths = record_requests(cluster, |message, request| {
            let is_survey = matches!(request, Request::Peer(PeerRequest::FindArchives(_)));
            is_survey.then_some(message.payload.len())
        });
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        let max_length = lengths.lock().iter().copied().max().unwrap();
        assert!(max_length < 100, "a request has {max_length} bytes");
    });
}

#[test]
fn forced_declaration_during_a_partition_loses_no_write() {
    run_outside_history(build_options(1000), async |cluster| {
        let peer = fork_range(cluster).await;
        restart_peers(cluster, &Vec::from_iter(0..28));
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        assert_both_sides_are_merged(cluster, peer).await;
    });
}

/// A holder that has settled a counter misses the put, so its archive must not stand for a purged delete.
#[test]
fn merge_keeps_a_slow_put_that_a_purge_has_overtaken() {
    run_outside_history(disable_spares(build_options(1000)), async |cluster| {
        let (holders, others) = start_range(cluster, 28).await;
        let (writer, lagging) = (holders[0], holders[13]);
        block_requests(cluster, move |message, request| match request {
            RangeRequest::Accept(accept) => {
                accept.proposal.decree.successors[0].counters.purged > 0
            }
            RangeRequest::CommitEntries(commit) if message.target == lagging => {
                commit.0.0.iter().any(|(key, _)| *key == Key::from("slow"))
            }
            _ => false,
        });
        let settlements = record_requests(cluster, |_, request| {
            matches!(request, Request::Range(_, RangeRequest::MarkSettled(_))).then_some(())
        });
        let fault = block_requests(cluster, |_, request| {
            matches!(request, RangeRequest::CommitEntries(commit)
                if commit.0.0.iter().any(|(key, _)| *key == Key::from("slow")))
        });
        let slow_writer = others[0];
        let put = Write { key: "slow".into(), value: Some("slow".into()) };
        let put = cluster.run_request(slow_writer, "write", async move |node: Node| {
            node.write(put, STEP_TIMEOUT).await
        });
        let run_purge = async {
            cluster.sleep(FAILURE_TIMEOUT).await;
            write_value(cluster, writer, "deleted/old", None).await;
            wait_until(cluster, "the holders have settled", || !settlements.lock().is_empty())
                .await;
            cluster.sleep(FAILURE_TIMEOUT).await;
            cluster.get_network().remove_fault(fault);
        };
        let (result, ()) = join(put, run_purge).await;
        if result.is_err() {
            write_value(cluster, slow_writer, "slow", Some("slow")).await;
        }

        let holders = cluster.list_holders(KEY.as_bytes());
        let others = Vec::from_iter((0..28).filter(|peer| !holders.contains(peer)));
        assert!(holders.contains(&lagging));
        assert_eq!(cluster.read_durable_row(lagging, b"slow").entry, None);
        let partition = cluster.get_network().add_partition(&holders, &others);
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        declare_loss(cluster, others[0], 1, true).await;
        cluster.get_network().remove_fault(partition);
        cluster.sleep(STEP_TIMEOUT / 2).await;
        cluster.get_network().remove_all_faults();
        merge_and_close(cluster, others[0], 1).await;
        assert_values(cluster, others[0], &[("slow", Some("slow")), ("deleted/old", None)]).await;
    });
}

#[test]
fn former_holders_that_restart_with_most_of_their_witnesses_lose_no_write() {
    run_outside_history(build_options(1000), async |cluster| {
        let (holders, others) = start_range(cluster, 16).await;
        kill_peers(cluster, &holders);
        (16..28).for_each(|_| _ = cluster.add_peer(Default::default()));
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        declare_loss(cluster, others[0], 1, false).await;
        cluster.get_network().add_partition(&holders, &others);
        start_peers(cluster, &holders);
        write_on_both_sides(cluster, holders[0], others[0]).await;
        assert_both_sides_are_merged(cluster, others[0]).await;
    });
}

#[test]
fn declaration_by_peers_that_never_knew_the_silent_holders_loses_no_write() {
    run_outside_history(disable_spares(build_options(1000)), async |cluster| {
        let (founders, outsiders) = start_range(cluster, 28).await;
        cluster.sleep(4 * FAILURE_TIMEOUT).await;
        kill_peers(cluster, &outsiders);
        let successors: Vec<_> = (0..14).map(|_| cluster.add_peer(Default::default())).collect();
        hand_off_range(cluster, &founders).await;
        kill_peers(cluster, &founders);
        cluster.get_network().add_partition(&successors, &outsiders);
        cluster.sleep(FAILURE_TIMEOUT).await;
        start_peers(cluster, &outsiders);
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        declare_loss(cluster, outsiders[0], 1, false).await;
        write_on_both_sides(cluster, successors[0], outsiders[0]).await;
        assert_both_sides_are_merged(cluster, outsiders[0]).await;
    });
}

#[test]
fn archived_write_is_discarded_only_by_its_name_after_the_closure() {
    run_outside_history(build_options(1000), async |cluster| {
        let peer = fork_range(cluster).await;
        let writes = cluster.list_archived_writes(peer).await.unwrap();
        let version = writes.iter().find(|write| *write.key == *b"both").unwrap().entry.version;
        let discard_writes = async || {
            // The second name has the version of another key.
            let names = BTreeMap::from(["both", "deleted/new"].map(|x| (x.into(), vec![version])));
            let discard =
                async move |node: Node| node.discard_archived_writes(&names, STEP_TIMEOUT).await;
            cluster.run_request(peer, "discard", discard).await
        };
        assert!(discard_writes().await.unwrap_err().to_string().contains("is open"));
        merge_and_close(cluster, peer, 1).await;
        assert_eq!(discard_writes().await, Ok(1));
        let exported = export_archives(cluster, peer).await;
        assert!(exported.iter().all(|write| write.0 != "both"), "{exported:?}");
        assert!(exported.iter().any(|write| write.0 == "deleted/new" && write.2 == "before"));
    });
}

#[test]
fn archive_that_is_found_after_the_closure_is_late_until_the_next_merge() {
    run_outside_history(build_options(1000), async |cluster| {
        let peer = fork_range(cluster).await;
        close_loss(cluster, peer, 1).await;
        assert_values(cluster, peer, &[("before", None)]).await;
        let expected = ("before".into(), ArchiveStatus::Late, "before".into());
        assert_eq!(export_archives(cluster, peer).await[0], expected);
        assert_both_sides_are_merged(cluster, peer).await;
    });
}

#[test]
fn value_that_a_later_generation_has_deleted_stays_a_conflict_after_the_purge() {
    run_outside_history(build_options(1000), async |cluster| {
        let peer = fork_range(cluster).await;
        merge_and_close(cluster, peer, 1).await;
        let counter = get_descriptor(cluster).counters.purged;
        for index in 0..20 {
            write_value(cluster, peer, &format!("new/{index}"), None).await;
        }
        wait_until(cluster, "a purge", || get_descriptor(cluster).counters.purged > counter).await;
        cluster.merge_archives(peer, KeyInterval::default()).await.unwrap();
        let expected = ("deleted/new".into(), ArchiveStatus::Conflict, "before".into());
        let exported = export_archives(cluster, peer).await;
        assert!(exported.contains(&expected), "{exported:?}");

        let mut names = BTreeMap::<_, Vec<_>>::new();
        for write in cluster.list_archived_writes(peer).await.unwrap() {
            names.entry(write.key).or_default().push(write.entry.version);
        }
        let discard =
            async move |node: Node| node.discard_archived_writes(&names, STEP_TIMEOUT).await;
        assert_eq!(cluster.run_request(peer, "discard", discard).await, Ok(exported.len()));
        assert_eq!(export_archives(cluster, peer).await, []);
    });
}

/// Stops the spares of a range, changes its keys, and stops its holders too. The tombstone
/// of `purged` is purged before that. Returns the spares, the holders and 14 new peers.
async fn stop_range_with_outdated_spares(cluster: &Cluster) -> [Vec<usize>; 3] {
    let (holders, spares) = start_range(cluster, 28).await;
    for key in ["overwritten", "purged", "deleted"] {
        write_value(cluster, holders[0], key, Some("before")).await;
    }
    wait_for_spare_count(cluster, 14).await;
    dorado_sim::check_spares(cluster, STEP_TIMEOUT).await.unwrap();
    let holders = cluster.list_holders(KEY.as_bytes());
    assert!(spares.iter().all(|spare| !holders.contains(spare)));
    kill_peers(cluster, &spares);
    write_value(cluster, holders[0], "overwritten", Some("after")).await;
    let counter = write_value(cluster, holders[0], "purged", None).await.counter;
    // A purge starts once a quarter of the entries are tombstones.
    write_value(cluster, holders[0], "deleted/old", None).await;
    wait_until(cluster, "a purge", || get_descriptor(cluster).counters.purged >= counter).await;
    write_value(cluster, holders[0], "deleted", Some("after")).await;
    write_value(cluster, holders[0], "deleted", None).await;
    kill_peers(cluster, &holders[1..]);
    let added: Vec<_> = (0..14).map(|_| cluster.add_peer(Default::default())).collect();
    cluster.sleep(20 * FAILURE_TIMEOUT).await;
    kill_peers(cluster, &holders[..1]);
    cluster.sleep(20 * FAILURE_TIMEOUT).await;
    [spares, holders, added]
}

/// Does the same, and declares the range lost.
async fn declare_loss_with_outdated_spares(cluster: &Cluster) -> [Vec<usize>; 3] {
    let [spares, holders, added] = stop_range_with_outdated_spares(cluster).await;
    declare_loss(cluster, added[0], 1, true).await;
    [spares, holders, added]
}

#[test]
fn condition_on_a_key_of_an_open_loss_is_refused_until_the_key_is_written() {
    use dorado_node::{Condition::*, WriteRequest};
    run_outside_history(build_options(1000), async |cluster| {
        let [_, holders, added] = declare_loss_with_outdated_spares(cluster).await;
        let put_value = async |key: &str, condition| {
            let request = WriteRequest { write: build_put(cluster, key), condition };
            let put = async move |node: Node| node.write(request, STEP_TIMEOUT).await;
            cluster.run_request(added[0], "write", put).await.map_err(|error| error.to_string())
        };
        let version = write_value(cluster, added[0], "rewritten", Some("after")).await;
        put_value("rewritten", HasVersion(version)).await.unwrap();
        put_value("uploaded", IsAbsentOrEqual).await.unwrap();
        let assert_refusals = async || {
            for condition in [IsAbsent, IsPresent, HasVersion(version)] {
                let result = put_value("before", condition).await;
                let is_refused = result.as_ref().is_err_and(|error| error.contains("declared"));
                assert!(is_refused, "{condition:?}: {result:?}");
            }
        };
        assert_refusals().await;
        start_peers(cluster, &holders);
        cluster.sleep(STEP_TIMEOUT / 2).await;
        cluster.merge_archives(added[0], KeyInterval::default()).await.unwrap();
        assert_refusals().await;

        merge_and_close(cluster, added[0], 1).await;
        assert_values(cluster, added[0], &[("before", Some("before"))]).await;
        put_value("before", IsPresent).await.unwrap();
        put_value("unwritten", IsAbsent).await.unwrap();
    });
}

#[test]
fn later_archive_retracts_an_earlier_merge() {
    run_outside_history(build_options(1000), async |cluster| {
        let [spares, holders, added] = declare_loss_with_outdated_spares(cluster).await;
        start_peers(cluster, &spares);
        cluster.sleep(STEP_TIMEOUT / 2).await;
        assert_eq!(accept_archives(cluster, added[0]).await, 6);
        let error = read_value(cluster, added[0], "overwritten").await.unwrap_err();
        assert!(error.contains("declared"), "{error}");
        spares.iter().for_each(|&peer| cluster.get_node(peer).unwrap().set_leaving(true));
        let has_left =
            |peer: &usize| cluster.get_node(*peer).unwrap().get_status().region_count == 0;
        wait_until(cluster, "the spares leave", || spares.iter().all(has_left)).await;
        kill_peers(cluster, &spares);
        start_peers(cluster, &holders);
        cluster.sleep(STEP_TIMEOUT / 2).await;
        merge_and_close(cluster, added[0], 1).await;
        let values = [("before", Some("before")), ("overwritten", Some("after"))];
        assert_values(cluster, added[0], &values).await;
        assert_values(cluster, added[0], &[("purged", None), ("deleted", None)]).await;
    });
}

#[test]
fn second_declaration_undoes_no_archived_delete() {
    run_outside_history(build_options(1000), async |cluster| {
        let [spares, holders, added] = declare_loss_with_outdated_spares(cluster).await;
        holders.iter().for_each(|&peer| _ = block_placement(cluster, peer));
        start_peers(cluster, &holders);
        cluster.sleep(STEP_TIMEOUT / 2).await;
        merge_and_close(cluster, added[0], 1).await;
        assert_eq!(export_archives(cluster, added[0]).await, []);
        added.iter().for_each(|&peer| empty_disks(cluster, peer..peer + 1));
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        cluster.get_network().remove_all_faults();
        declare_loss(cluster, holders[0], 2, true).await;
        start_peers(cluster, &spares);
        cluster.sleep(STEP_TIMEOUT / 2).await;
        merge_and_close(cluster, holders[0], 2).await;
        assert_values(cluster, holders[0], &[("purged", None), ("deleted", None)]).await;
        let exported = export_archives(cluster, holders[0]).await;
        assert!(exported.iter().any(|x| x.0 == "deleted" && x.2 == "before"), "{exported:?}");
    });
}

#[test]
fn acknowledgement_of_an_equal_value_does_not_rest_on_a_merged_one() {
    run_outside_history(build_options(1000), async |cluster| {
        let [spares, holders, added] = declare_loss_with_outdated_spares(cluster).await;
        start_peers(cluster, &spares);
        cluster.sleep(STEP_TIMEOUT / 2).await;
        accept_archives(cluster, added[0]).await;
        let upload = async |node: Node| {
            node.write_unless_occupied("deleted".into(), &"before".into(), STEP_TIMEOUT).await
        };
        assert_eq!(cluster.run_request(added[0], "upload", upload).await, Ok(true));
        start_peers(cluster, &holders);
        cluster.sleep(STEP_TIMEOUT / 2).await;
        merge_and_close(cluster, added[0], 1).await;
        assert_values(cluster, added[0], &[("deleted", Some("before"))]).await;
    });
}

#[test]
fn registered_archive_is_awaited_while_its_peer_is_silent() {
    run_outside_history(build_options(1000), async |cluster| {
        let peer = fork_range(cluster).await;
        let silent = Vec::from_iter((0..28).filter(|other| *other != peer).take(2));
        let partition = isolate_peers(cluster, &silent);
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        // A restart removes the silent peers from the routing table.
        restart_peers(cluster, &[peer]);
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        let timeout = cluster.get_options().request_timeout;
        let merge = async move |node: Node| {
            node.merge_archived_writes(KeyInterval::default(), None, timeout).await
        };
        let error = cluster.run_request(peer, "merge", merge).await.unwrap_err().to_string();
        assert!(error.contains("--force"), "{error}");
        cluster.get_network().remove_fault(partition);
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        assert_both_sides_are_merged(cluster, peer).await;
    });
}

/// Fills `peer_count` peers until they refuse, and returns the keys.
async fn fill_network(cluster: &Cluster, peer_count: usize, fill: Fill) -> Vec<Key> {
    cluster.start_network(peer_count).await.unwrap();
    fill.write_until_refused(cluster).await.unwrap();
    wait_until_stable(cluster).await;
    scan_all(cluster, 0).await
}

async fn declare_every_range_lost(cluster: &Cluster) {
    let holders = get_descriptor(cluster).slots.map(|slot| (slot.contact, slot.incarnation));
    let declared = Descriptor::start_generation(Default::default(), 1, holders);
    let encoded = Vec::from(dorado_core::packing::encode(&declared));
    cluster.install_descriptor(0, encoded).await.unwrap();
    cluster.sleep(STEP_TIMEOUT / 2).await;
}

async fn declare_full_network_lost(cluster: &Cluster, peer_count: usize, fill: Fill) -> Vec<Key> {
    let keys = fill_network(cluster, peer_count, fill).await;
    declare_every_range_lost(cluster).await;
    keys
}

#[test]
fn full_network_accepts_a_declaration_and_keeps_its_values_exportable() {
    run_outside_history(build_limited_options(200_000), async |cluster| {
        let keys = declare_full_network_lost(cluster, 14, SMALL_FILL).await;
        close_loss(cluster, 0, 1).await;
        let writes = cluster.list_archived_writes(0).await.unwrap();
        let is_exported = |key: &Key| writes.iter().any(|x| x.key == *key && x.value.is_some());
        assert!(!keys.is_empty() && keys.iter().all(is_exported));
    });
}

fn assert_full_network_merges(peer_count: usize, limit_bytes: u64, fill: Fill) {
    run_outside_history(build_limited_options(limit_bytes), async |cluster| {
        let keys = declare_full_network_lost(cluster, peer_count, fill).await;
        assert_keys_are_merged(cluster, &keys).await;
    });
}

async fn assert_keys_are_merged(cluster: &Cluster, keys: &[Key]) {
    merge_and_close(cluster, 0, 1).await;
    let readable_keys = BTreeSet::from_iter(scan_all(cluster, 0).await);
    assert!(!keys.is_empty() && keys.iter().all(|key| readable_keys.contains(key)));
    assert_eq!(export_archives(cluster, 0).await, []);
}

/// The archives take 80% of the capacity, so the merge must delete them as it goes.
#[test]
fn full_network_merges_its_archives() {
    assert_full_network_merges(14, 200_000, SMALL_FILL);
}

/// The 14 new holders have no space for the values of 28 peers, so slots must move during the merge.
#[test]
fn full_network_with_spares_merges_its_archives() {
    assert_full_network_merges(28, 500_000, LARGE_FILL);
}

/// Declares a full network lost while one peer has no space for the records of that. `script` gets the keys,
/// that peer, and the limit of the peers that start later.
fn run_with_overfull_peer(script: impl AsyncFnOnce(&Cluster, &[Key], usize, &Mutex<u64>)) {
    let limit_bytes = Arc::new(Mutex::new(200_000));
    let shared_limit_bytes = limit_bytes.clone();
    let mut options = build_limited_options(*limit_bytes.lock());
    let configure_node = options.configure_node;
    options.configure_node = Arc::new(move |config| {
        configure_node(config);
        config.store.storage_limit_bytes = Some(*shared_limit_bytes.lock());
    });
    run_outside_history(options, async |cluster| {
        let (keys, peer) = (fill_network(cluster, 14, SMALL_FILL).await, 13);
        *limit_bytes.lock() = cluster.get_node(peer).unwrap().get_status().disk_bytes;
        restart_peers(cluster, &[peer]);
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        declare_every_range_lost(cluster).await;
        script(cluster, &keys, peer, &limit_bytes).await;
    });
}

#[test]
fn peer_without_space_for_a_declaration_lets_its_archive_be_merged() {
    run_with_overfull_peer(async |cluster, keys, _, _| assert_keys_are_merged(cluster, keys).await);
}

#[test]
fn peer_without_space_for_a_declaration_loses_nothing_once_its_limit_is_raised() {
    run_with_overfull_peer(async |cluster, keys, peer, limit_bytes| {
        // Every value then needs the fragment of `peer`.
        *limit_bytes.lock() = 200_000;
        empty_disks(cluster, 1..5);
        cluster.sleep(40 * FAILURE_TIMEOUT).await;
        let writes = cluster.list_archived_writes(0).await.unwrap();
        let is_exported = |key: &Key| writes.iter().any(|x| x.key == *key && x.value.is_some());
        assert!(keys.iter().all(is_exported));
        *limit_bytes.lock() = 240_000;
        restart_peers(cluster, &[peer]);
        cluster.sleep(STEP_TIMEOUT / 2).await;
        assert_keys_are_merged(cluster, keys).await;
    });
}

fn format_reading_key(second: usize, millisecond: usize) -> String {
    format!("8812/2027-01-07T15:00:{second:02}.{millisecond:03}Z")
}

/// Without the loss, the second upload would find the first and move to the next millisecond.
#[test]
fn upload_in_an_open_loss_displaces_no_archived_reading_of_its_time() {
    // The archived values of each second, its writes in the open loss, and its expected values.
    let cases: [(&[&str], &[&str], &[&str]); 8] = [
        (&["a"], &["upload u"], &["u", "a"]),
        (&["a", "b"], &["upload u"], &["u", "b", "a"]),
        (&["a"], &["upload a"], &["a"]),
        (&["a"], &["upload u", "upload a"], &["u", "a"]),
        (&["a", "b"], &["upload b"], &["b", "a"]),
        (&["a"], &["put p"], &["p"]),
        (&["a"], &["import i"], &["i"]),
        (&["a"], &["delete -", "upload u"], &["u"]),
    ];
    run_outside_history(build_options(1000), async |cluster| {
        let (holders, others) = start_range(cluster, 28).await;
        for (second, (archived, _, _)) in cases.iter().enumerate() {
            for (millisecond, value) in archived.iter().enumerate() {
                let key = format_reading_key(second, millisecond);
                write_value(cluster, holders[0], &key, Some(value)).await;
            }
        }
        cluster.get_network().add_partition(&holders, &others);
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let peer = others[0];
        declare_loss(cluster, peer, 1, true).await;
        for (second, (_, writes, _)) in cases.iter().enumerate() {
            for write in *writes {
                let (kind, value) = write.split_once(' ').unwrap();
                let write = async move |node: Node| write_reading(node, second, kind, value).await;
                cluster.run_request(peer, "write", write).await.unwrap();
            }
        }
        cluster.get_network().remove_all_faults();
        cluster.sleep(STEP_TIMEOUT / 2).await;
        merge_and_close(cluster, peer, 1).await;
        // A repeated merge neither copies a moved reading nor undoes its delete.
        assert_values(cluster, peer, &[(&format_reading_key(0, 1), Some("a"))]).await;
        write_value(cluster, peer, &format_reading_key(0, 1), None).await;
        cluster.merge_archives(peer, KeyInterval::default()).await.unwrap();

        for (second, (_, _, expected)) in cases.iter().enumerate() {
            for millisecond in 0..4 {
                let value = expected.get(millisecond).filter(|_| (second, millisecond) != (0, 1));
                let key = format_reading_key(second, millisecond);
                assert_values(cluster, peer, &[(&key, value.copied())]).await;
            }
        }
        let exported = export_archives(cluster, peer).await;
        let keys = Vec::from_iter(exported.into_iter().map(|write| write.0));
        assert_eq!(keys, [5, 6, 7].map(|second| format_reading_key(second, 0)));
    });
}

/// Writes `value` at `second` as an upload, an import, a put or a delete does.
async fn write_reading(
    node: Node,
    second: usize,
    kind: &str,
    value: &'static str,
) -> Result<(), dorado_node::RequestError> {
    let create_key = |millisecond| Key::from(format_reading_key(second, millisecond));
    if kind == "upload" {
        let (mut millisecond, value) = (0, value.into());
        while !node.write_unless_occupied(create_key(millisecond), &value, STEP_TIMEOUT).await? {
            millisecond += 1;
        }
        return Ok(());
    }
    let base = node.read_bases(&[create_key(0)], STEP_TIMEOUT).await?[0].version;
    let condition = if kind == "import" { Condition::HasBase(base) } else { Condition::Always };
    let write = Write { key: create_key(0), value: (kind != "delete").then(|| value.into()) };
    node.write(WriteRequest { write, condition }, STEP_TIMEOUT).await.map(drop)
}
