//! An operator's requests while links are slow or partitioned. None of them may discard intact data.

use dorado_core::loss::ClosedLoss;
use dorado_node::{LossDeclarationPage, Node};
use dorado_sim::confirm_known_holders;
use futures::future::join_all;

use crate::{fixture::*, repair_progress::postpone_adoption};

/// Longer than the failure timeout, and shorter than the silence timeout.
const LONG_DELAY: Duration = Duration::from_millis(3500);

/// Delays each request that `is_delayed` selects by `delay`.
pub fn delay_requests(
    cluster: &Cluster,
    delay: Duration,
    is_delayed: impl Fn(&Message<'_>, &Request) -> bool + Send + 'static,
) -> FaultId {
    cluster.get_network().add_filter(move |message| match message.decode_request() {
        Some(request) if is_delayed(message, &request) => Verdict::Delay(delay),
        _ => Verdict::Deliver,
    })
}

/// Starts several ranges, and a peer that holds none of them. Returns that peer and the keys.
async fn start_ranges_and_outsider(cluster: &Cluster, peer_count: usize) -> (usize, Vec<Key>) {
    cluster.start_network(peer_count).await.unwrap();
    let keys = put_values(cluster, 0, 96, 100).await;
    wait_until_stable(cluster).await;
    block_placement(cluster, peer_count);
    let outsider = cluster.add_peer(Default::default());
    wait_until_ready(cluster, outsider).await;
    (outsider, keys)
}

async fn assert_no_declaration(cluster: &Cluster, peer: usize, keys: &[Key]) {
    let propose = |key: &Key| cluster.propose_loss_declaration(peer, key.clone(), 1);
    for result in join_all(keys.iter().step_by(8).map(propose)).await {
        assert!(result.is_err(), "proposed {:?}", result.map(|lost| lost.rectangle));
    }
    if let Ok(page) = cluster.propose_loss_declarations(peer, Key::default(), 1).await {
        assert_eq!(page.declarations.len(), 0);
    }
}

pub async fn propose_acceptances(
    cluster: &Cluster,
    peer: usize,
    generation: u32,
) -> Result<LossDeclarationPage, ClientError> {
    let timeout = cluster.get_options().request_timeout;
    let propose = async move |node: Node| {
        node.propose_restore_acceptances(KeyInterval::default(), generation, timeout).await
    };
    cluster
        .run_request(peer, "propose_acceptances", |node| confirm_known_holders(node, propose))
        .await
}

/// Asserts that `error` asks for force because of silent peers. Too few known holders need it too.
pub fn assert_silence_requires_force(error: &str) {
    assert!(error.contains("--force") && !error.contains("unknown peers"), "{error}");
}

/// Restarts `peers` from copies of their files.
pub fn restore_peers(cluster: &Cluster, peers: &[usize]) {
    for &peer in peers {
        assert!(cluster.restore_files(peer, cluster.back_up_files(peer).unwrap()));
    }
    peers.iter().for_each(|&peer| cluster.start_peer(peer));
}

/// Writes `KEY`, and leaves its fragments only on the first 10 of `holders`.
pub async fn keep_ten_fragments(cluster: &Cluster, holders: &[usize]) -> Version {
    let version = put_value(cluster, holders[0], KEY).await;
    cluster.sleep(FAILURE_TIMEOUT).await;
    cluster.get_network().add_filter(|message| match message.decode_request() {
        _ if !message.class.is_background() => Verdict::Deliver,
        Some(Request::Range(_, RangeRequest::ReadPage(read))) if !read.query.reads_values => {
            Verdict::Deliver
        }
        Some(_) => Verdict::Reset,
        None => Verdict::Deliver,
    });
    holders[10..].iter().for_each(|&peer| empty_disks(cluster, peer..peer + 1));
    cluster.sleep(FAILURE_TIMEOUT).await;
    wait_until_stable(cluster).await;
    let location = cluster.locate(holders[0], KEY.into()).await.unwrap();
    assert_eq!(location.has_fragment[10..], [Some(false); 4]);
    version
}

pub async fn assert_no_deletion(cluster: &Cluster, peer: usize) {
    let timeout = cluster.get_options().request_timeout;
    let clear = async move |node: Node| node.clear_unavailable_key(KEY.into(), timeout).await;
    cluster.run_request(peer, "clear", clear).await.unwrap_err();
    let loss = ClosedLoss { interval: KeyInterval::default(), unix_time_s: 7 };
    let close = async move |node: Node| node.close_loss(loss, 0, None, timeout).await;
    assert_eq!(cluster.run_request(peer, "close_loss", close).await.unwrap_or_default().len(), 0);
}

#[test]
fn slow_peer_declares_no_range_whose_cached_holders_have_left() {
    run_script(build_options(16), async |cluster| {
        let (operator, keys) = start_ranges_and_outsider(cluster, 14).await;
        scan_all(cluster, operator).await;
        // Each answer that could name a successor is late.
        delay_requests(cluster, LONG_DELAY, move |message, request| {
            message.source == operator && matches!(request, Request::Peer(PeerRequest::Lookup(_)))
        });
        (0..22).for_each(|_| _ = cluster.add_peer(Default::default()));
        let founders: Vec<_> = (0..14).map(|peer| cluster.get_node(peer).unwrap()).collect();
        founders.iter().for_each(|node| node.set_leaving(true));
        let has_left = || founders.iter().all(|node| node.get_status().region_count == 0);
        wait_until(cluster, "the founders leave", has_left).await;
        (0..14).for_each(|peer| cluster.crash_peer(peer, CrashKind::Kill));
        cluster.sleep(3 * FAILURE_TIMEOUT).await;
        assert_no_declaration(cluster, operator, &keys).await;
    });
}

#[test]
fn unanswered_lookups_confirm_no_gap() {
    run_script(build_options(16), async |cluster| {
        let (operator, keys) = start_ranges_and_outsider(cluster, 30).await;
        cluster.get_network().add_filter(move |message| match message.decode_request() {
            Some(Request::Peer(PeerRequest::Lookup(_))) if message.source == operator => {
                Verdict::Drop
            }
            _ => Verdict::Deliver,
        });
        assert_no_declaration(cluster, operator, &keys).await;
    });
}

#[test]
fn late_or_lost_surveys_make_no_range_lost() {
    for delay in [LONG_DELAY, STEP_TIMEOUT] {
        run_on_range(18, async |cluster, holders, _| {
            let operator = holders[13];
            delay_requests(cluster, delay, move |message, request| {
                message.source == operator
                    && matches!(request, Request::Range(_, RangeRequest::Survey(_)))
            });
            assert_no_declaration(cluster, operator, &[KEY.into()]).await;
        });
    }
}

#[test]
fn partition_makes_no_range_lost() {
    for hidden_count in [7, 14] {
        run_on_range(28, async |cluster, holders, outsiders| {
            put_value(cluster, outsiders[0], KEY).await;
            let (hidden, visible) = holders.split_at(hidden_count);
            cluster.get_network().add_partition(hidden, &[visible, outsiders].concat());
            for _ in 0..2 {
                assert_no_declaration(cluster, outsiders[0], &[KEY.into()]).await;
                cluster.sleep(20 * FAILURE_TIMEOUT).await;
            }
        });
    }
}

#[test]
fn restore_is_not_accepted_while_intact_holders_are_partitioned() {
    run_on_range(14, async |cluster, holders, _| {
        put_value(cluster, holders[0], KEY).await;
        let (restored, hidden) = holders.split_at(4);
        isolate_peers(cluster, &hidden[..5]);
        restore_peers(cluster, restored);
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        let error = propose_acceptances(cluster, restored[0], 1).await.map(drop).unwrap_err();
        assert!(error.to_string().contains("silent"), "{error}");
    });
}

#[test]
fn value_whose_tenth_fragment_is_on_a_slow_holder_is_read_and_not_deleted() {
    run_on_range(14, async |cluster, holders, _| {
        let version = keep_ten_fragments(cluster, holders).await;
        let link = (holders[0], holders[9]);
        delay_requests(cluster, LONG_DELAY, move |message, _| {
            (message.source, message.target) == link
        });
        assert_no_deletion(cluster, holders[0]).await;
        assert_eq!(get_version(cluster, holders[0]).await, Ok(Some(version)));
    });
}

#[test]
fn value_whose_tenth_fragment_is_on_an_unreachable_holder_is_not_deleted() {
    for cut_link_count in [1, 14] {
        run_on_range(14, async |cluster, holders, _| {
            keep_ten_fragments(cluster, holders).await;
            cluster.get_network().add_partition(&holders[9..10], &holders[..cut_link_count]);
            assert_no_deletion(cluster, holders[0]).await;
            assert_eq!(get_descriptor(cluster).closed_losses, []);
        });
    }
}

#[test]
fn loss_is_closed_although_an_accepted_restore_has_a_later_date() {
    run_on_range(14, async |cluster, holders, _| {
        empty_disks(cluster, 8..14);
        cluster.sleep(3 * FAILURE_TIMEOUT).await;
        let declaration = cluster.propose_loss_declaration(0, KEY.into(), 1).await.unwrap();
        cluster.install_descriptor(0, declaration.descriptor).await.unwrap();
        wait_until_stable(cluster).await;
        restore_peers(cluster, holders);
        cluster.sleep(5 * FAILURE_TIMEOUT).await;
        let acceptance = propose_acceptances(cluster, 0, 2).await.unwrap().declarations.remove(0);
        cluster.install_descriptor(0, acceptance.descriptor).await.unwrap();
        wait_until_stable(cluster).await;
        assert!(get_descriptor(cluster).has_open_loss);
        let loss = ClosedLoss { interval: KeyInterval::default(), unix_time_s: 0 };
        cluster.close_loss(0, loss, 2).await.unwrap();
        assert_eq!(get_version(cluster, 0).await, Ok(None));
    });
}

#[test]
fn listing_ends_at_its_timeout_and_calls_no_slow_range_lost() {
    for slow_count in [1, 8] {
        run_on_range(14, async |cluster, holders, _| {
            let (operator, slow) = (holders[13], holders[..slow_count].to_vec());
            delay_requests(cluster, LONG_DELAY, move |message, _| {
                message.source == operator && slow.contains(&message.target)
            });
            let (start_time, timeout) = (cluster.get_time(), Duration::from_millis(300));
            let list = async move |node: Node| node.list_ranges(Default::default(), timeout).await;
            let page = cluster.run_request(operator, "list_ranges", list).await.unwrap();
            let duration = cluster.get_time() - start_time;
            assert!(duration < 5 * timeout, "{duration:?}");
            assert!(page.ranges.iter().all(|range| !range.is_lost()));
        });
    }
}

#[test]
fn force_counts_silent_holders_as_lost_but_none_that_another_peer_reaches() {
    run_on_range(22, async |cluster, holders, outsiders| {
        let (operator, timeout) = (outsiders[0], cluster.get_options().request_timeout);
        let propose = |is_forced| {
            cluster.run_request(operator, "propose_loss", async move |node| {
                node.with_force(is_forced).propose_loss_declaration(KEY.into(), 1, timeout).await
            })
        };
        put_value(cluster, operator, KEY).await;
        let partition = cluster.get_network().add_partition(&[operator], &holders[..6]);
        let error = propose(true).await.unwrap_err().to_string();
        assert!(error.contains("is running"), "{error}");
        cluster.get_network().remove_fault(partition);
        wait_until_stable(cluster).await;

        let holders = cluster.list_holders(KEY.as_bytes());
        let failed = holders.iter().filter(|&&peer| peer != operator).take(6);
        failed.for_each(|&peer| cluster.crash_peer(peer, CrashKind::PowerLoss));
        let error = propose(false).await.unwrap_err().to_string();
        assert_silence_requires_force(&error);
        assert_eq!(propose(true).await.unwrap().voter_count, 8);
        holders.iter().for_each(|&peer| cluster.start_peer(peer));
    });
}

#[test]
fn closing_deletes_only_the_versions_that_were_listed() {
    run_on_range(14, async |cluster, _, _| {
        let mut listed = std::collections::BTreeMap::new();
        for key in ["a", "c"] {
            listed.insert(Key::from(key), put_value(cluster, 0, key).await);
        }
        for key in ["b", "c"] {
            put_value(cluster, 0, key).await;
        }
        cluster.sleep(FAILURE_TIMEOUT).await;
        empty_disks(cluster, 9..14);
        cluster.sleep(5 * FAILURE_TIMEOUT).await;
        wait_until_stable(cluster).await;
        let loss = ClosedLoss { interval: KeyInterval::default(), unix_time_s: 7 };
        let close =
            async move |node: Node| node.close_loss(loss, 0, Some(&listed), STEP_TIMEOUT).await;
        let receipts = cluster.run_request(0, "close_loss", close).await.unwrap();
        assert_eq!(Vec::from_iter(receipts.into_iter().map(|(key, _)| key)), [Key::from("a")]);
        for key in ["a", "b", "c"] {
            put_value(cluster, 0, key).await;
        }
    });
}

/// No observation tells this partition from the destruction of the 14 machines.
#[test]
#[should_panic(expected = "a former holder returned the overwritten version")]
fn forced_declaration_during_a_partition_causes_no_stale_read() {
    let mut versions = None;
    run_scenario(build_options(1000), async |cluster| {
        cluster.start_network(28).await?;
        wait_until_stable(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        let others: Vec<_> = (0..28).filter(|peer| !holders.contains(peer)).collect();
        put_value(cluster, others[0], KEY).await;
        cluster.get_network().add_partition(&holders, &others);
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let propose = async |node: Node| {
            node.with_force(true).propose_loss_declaration(KEY.into(), 1, STEP_TIMEOUT).await
        };
        let declaration = cluster.run_request(others[0], "propose_loss", propose).await.unwrap();
        cluster.install_descriptor(others[0], declaration.descriptor).await.unwrap();
        let written = put_value(cluster, others[0], KEY).await;
        versions = Some((written, get_version(cluster, holders[0]).await));
        Ok(())
    });
    let (written, read) = versions.unwrap();
    let is_stale = read.is_ok_and(|read| read != Some(written));
    assert!(!is_stale, "a former holder returned the overwritten version");
}

/// Declares the range lost in each of `generations`, the second time while the holders of the first
/// are offline. Returns true if the last write is read after their return. The peers' wall clocks start
/// at `unix_time_s`, or else in 1970.
fn is_write_kept_after_declarations(
    generations: [u32; 2],
    unix_time_s: Option<u64>,
    checks_archives: bool,
) -> bool {
    let mut is_kept = None;
    let report = run_scenario(build_options(1000), async |cluster| {
        if let Some(unix_time_s) = unix_time_s {
            cluster.set_unix_time(Duration::from_secs(unix_time_s));
        }
        cluster.start_network(14).await?;
        wait_until_stable(cluster).await;
        let first = dorado_core::packing::encode(&get_descriptor(cluster));
        let declare_loss = async |peer, generation| {
            cluster.sleep(10 * FAILURE_TIMEOUT).await;
            let lost = cluster.propose_loss_declaration(peer, KEY.into(), generation).await;
            cluster.install_descriptor(peer, lost.unwrap().descriptor).await.unwrap();
            wait_until_stable(cluster).await;
            put_value(cluster, peer, KEY).await
        };
        empty_disks(cluster, 8..14);
        declare_loss(0, generations[0]).await;
        let disks: Vec<_> = (0..14).map(|peer| cluster.snapshot_disk(peer)).collect();
        (0..14).for_each(|_| _ = cluster.add_peer(Default::default()));
        empty_disks(cluster, 0..28);
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        (0..14).zip(disks).for_each(|(peer, disk)| cluster.replace_disk(peer, disk));
        drop(cluster.install_descriptor(14, first.into()).await);
        let version = declare_loss(14, generations[1]).await;
        (0..14).for_each(|peer| cluster.start_peer(peer));
        cluster.sleep(40 * FAILURE_TIMEOUT).await;
        is_kept = Some(match checks_archives {
            true => is_write_exportable(cluster, version).await,
            false => get_version(cluster, 0).await.unwrap() == Some(version),
        });
        Ok(())
    });
    // A lost write also makes the history invalid.
    if checks_archives {
        // The later write has the lower generation, and so the lower version.
        assert_eq!(report.result.unwrap_err().kind, dorado_sim::ViolationKind::VersionOrder);
    } else if is_kept != Some(false) {
        assert_eq!(report.result, Ok(()));
    }
    is_kept.expect("the scenario reaches its end")
}

#[test]
fn generation_of_a_later_time_outranks_one_that_no_running_peer_knew() {
    assert!(is_write_kept_after_declarations([1_800_000_000, 1_800_000_001], None, false));
}

/// An older network directory asks for this if the clock of its machine is behind.
#[test]
fn generation_of_an_earlier_time_loses_no_write() {
    let is_kept = is_write_kept_after_declarations(
        [1_800_000_001, 1_800_000_000],
        Some(1_800_000_000),
        false,
    );
    assert!(is_kept, "the acknowledged write is lost");
}

/// The peers' clocks are in 1970, so they cannot raise the generation.
#[test]
#[should_panic(expected = "the acknowledged write is lost")]
fn generation_of_an_earlier_time_loses_no_write_although_the_peers_clocks_are_behind() {
    let is_kept = is_write_kept_after_declarations([1_800_000_001, 1_800_000_000], None, false);
    assert!(is_kept, "the acknowledged write is lost");
}

async fn is_write_exportable(cluster: &Cluster, version: Version) -> bool {
    let writes = cluster.list_archived_writes(0).await.unwrap();
    writes.iter().any(|write| write.entry.version == version && write.value.is_some())
}

/// Both generations have written the key, so the write of the lower one loses the conflict.
#[test]
fn write_in_a_generation_of_an_earlier_time_stays_exportable() {
    assert!(is_write_kept_after_declarations([1_800_000_001, 1_800_000_000], None, true));
}

#[test]
fn value_whose_tenth_fragment_is_on_a_delisted_holder_is_not_deleted() {
    run_on_range(15, async |cluster, holders, _| {
        put_value(cluster, holders[0], KEY).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        let former = holders[8];
        cluster.crash_peer(former, CrashKind::Kill);
        wait_until_replaced(cluster, former).await;
        let is_delisted = || get_descriptor(cluster).earlier_holders.is_empty();
        wait_until(cluster, "the holder is delisted", is_delisted).await;
        let emptied = &cluster.list_holders(KEY.as_bytes())[8..13];
        emptied.iter().for_each(|&peer| empty_disks(cluster, peer..peer + 1));
        block_placement(cluster, former);
        block_requests(cluster, move |message, _| message.source == former);
        cluster.start_peer(former);
        cluster.sleep(5 * FAILURE_TIMEOUT).await;
        wait_until_stable(cluster).await;
        assert_no_deletion(cluster, holders[0]).await;
    });
}

#[test]
fn range_that_a_new_holder_can_recover_from_its_predecessor_is_not_lost() {
    run_on_range(21, async |cluster, holders, _| {
        put_value(cluster, holders[0], KEY).await;
        block_requests(cluster, |_, request| matches!(request, RangeRequest::ReadPage(_)));
        cluster.get_node(holders[8]).unwrap().set_leaving(true);
        wait_until_replaced(cluster, holders[8]).await;
        holders[9..].iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        assert_no_declaration(cluster, holders[0], &[KEY.into()]).await;
        cluster.get_node(holders[8]).unwrap().set_leaving(false);
        holders[9..].iter().for_each(|&peer| cluster.start_peer(peer));
    });
}

/// Restores the first holders from before their range moved, or with `has_backups` false restarts them after
/// their handoff, while the present holders are beyond a partition.
fn assert_restarted_peers_count_silent_holders(has_backups: bool) {
    run_on_range_without_spares(28, async |cluster, founders, successors| {
        let backups: Vec<_> = founders.iter().map(|&peer| cluster.back_up_files(peer)).collect();
        founders.iter().for_each(|&peer| cluster.get_node(peer).unwrap().set_leaving(true));
        let has_left =
            |peer: &usize| cluster.get_node(*peer).unwrap().get_status().region_count == 0;
        wait_until(cluster, "the first holders have left", || founders.iter().all(has_left)).await;
        put_value(cluster, successors[0], KEY).await;
        founders.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        let reachable = [founders, &[28, 29, 30]].concat();
        cluster.get_network().add_partition(successors, &reachable);
        cluster.sleep(FAILURE_TIMEOUT).await;
        for (&peer, backup) in founders.iter().zip(backups).filter(|_| has_backups) {
            assert!(cluster.restore_files(peer, backup.unwrap()));
        }
        for has_new_neighbours in [false, true] {
            if has_new_neighbours {
                (28..31).for_each(|_| _ = cluster.add_peer(Default::default()));
                cluster.sleep(20 * FAILURE_TIMEOUT).await;
            }
            restart_peers(cluster, &reachable[..cluster.get_peer_count() - 14]);
            cluster.sleep(20 * FAILURE_TIMEOUT).await;
            let proposal =
                cluster.run_request(founders[0], "propose", async move |node| match has_backups {
                    true => {
                        node.propose_restore_acceptances(
                            KeyInterval::default(),
                            1,
                            STEP_TIMEOUT / 10,
                        )
                        .await
                    }
                    false => {
                        node.propose_loss_declarations(KeyInterval::default(), 1, STEP_TIMEOUT / 10)
                            .await
                    }
                });
            let count = proposal.await.map(|page| page.declarations.len());
            let error = count.expect_err("the later writes are discarded").to_string();
            assert_silence_requires_force(&error);
        }
    });
}

#[test]
fn restarted_peers_declare_no_loss_while_the_holders_are_silent() {
    assert_restarted_peers_count_silent_holders(false);
}

#[test]
fn restored_peers_accept_no_restore_while_later_holders_are_silent() {
    assert_restarted_peers_count_silent_holders(true);
}

/// Declares the range lost while its holders are stopped, and restarts `returning_count` of them in a
/// partition. The network has `peer_count` peers until they stop, and then 28.
fn assert_former_holders_serve_nothing(peer_count: usize, returning_count: usize) {
    let mut versions = None;
    run_scenario(build_options(1000), async |cluster| {
        cluster.start_network(peer_count).await?;
        wait_until_stable(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        let others: Vec<_> = (0..28).filter(|peer| !holders.contains(peer)).collect();
        put_value(cluster, others[0], KEY).await;
        holders.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        (peer_count..28).for_each(|_| _ = cluster.add_peer(Default::default()));
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let declaration = cluster.propose_loss_declaration(others[0], KEY.into(), 1).await.unwrap();
        cluster.install_descriptor(others[0], declaration.descriptor).await.unwrap();
        let written = put_value(cluster, others[0], KEY).await;
        let partition = cluster.get_network().add_partition(&holders, &others);
        holders[..returning_count].iter().for_each(|&peer| cluster.start_peer(peer));
        cluster.sleep(2 * STEP_TIMEOUT).await;
        let mut reads = vec![get_version(cluster, holders[0]).await];
        cluster.get_network().remove_fault(partition);
        for _ in 0..100 {
            reads.push(get_version(cluster, holders[0]).await);
            cluster.sleep(FAILURE_TIMEOUT / 10).await;
        }
        versions = Some((written, reads));
        Ok(())
    });
    let (written, reads) = versions.unwrap();
    let is_stale = reads.iter().flatten().any(|read| *read != Some(written));
    assert!(!is_stale, "a former holder returned the overwritten version");
    assert_eq!(reads.last(), Some(&Ok(Some(written))));
}

#[test]
fn former_holders_that_restart_in_a_long_partition_cause_no_stale_read() {
    assert_former_holders_serve_nothing(28, 14);
}

#[test]
fn eleven_former_holders_that_restart_with_most_of_their_witnesses_cause_no_stale_read() {
    assert_former_holders_serve_nothing(16, 11);
}

/// The former holders cannot tell this from a power loss that has destroyed two machines.
#[test]
#[should_panic(expected = "a former holder returned the overwritten version")]
fn former_holders_that_restart_with_most_of_their_witnesses_cause_no_stale_read() {
    assert_former_holders_serve_nothing(16, 14);
}

#[test]
fn former_holders_serve_nothing_although_witnesses_beside_them_never_stopped() {
    let mut read = None;
    run_scenario(build_options(1000), async |cluster| {
        cluster.start_network(28).await?;
        wait_until_stable(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        let others: Vec<_> = (0..28).filter(|peer| !holders.contains(peer)).collect();
        put_value(cluster, others[2], KEY).await;
        let isolated = [&holders[..12], &others[..2]].concat();
        holders[..12].iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        let connected = [&holders[12..], &others[2..]].concat();
        cluster.get_network().add_partition(&others[..2], &connected);
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let declaration = cluster.propose_loss_declaration(others[2], KEY.into(), 1).await.unwrap();
        cluster.install_descriptor(others[2], declaration.descriptor).await.unwrap();
        put_value(cluster, others[2], KEY).await;
        cluster.get_network().add_partition(&isolated, &connected);
        holders.iter().for_each(|&peer| cluster.start_peer(peer));
        cluster.sleep(STEP_TIMEOUT).await;
        read = Some(get_version(cluster, holders[0]).await);
        Ok(())
    });
    assert!(read.unwrap().is_err(), "a former holder returned the overwritten version");
}

/// Cuts off the operator's peer as it sends a declaration, together with the first `receiver_count` peers
/// that it sends to. The range recovers and takes a write, which must outlast the end of the partition.
fn assert_interrupted_declaration_loses_no_write(receiver_count: usize) {
    let mut is_kept = None;
    run_scenario(build_options(1000), async |cluster| {
        cluster.start_network(21).await?;
        wait_until_stable(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        let operator = (0..21).find(|peer| !holders.contains(peer)).unwrap();
        holders[..6].iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let lost = cluster.propose_loss_declaration(operator, KEY.into(), 1).await.unwrap();
        let declared: Descriptor = dorado_core::packing::decode(&lost.descriptor).unwrap();
        let is_receiver = |peer: &usize| {
            *peer != operator
                && !holders.contains(peer)
                && declared.find_slot(cluster.get_contact(*peer).id).is_some()
        };
        let receivers = (0..21).filter(is_receiver).take(receiver_count);
        let isolated: Vec<_> = receivers.chain([operator]).collect();
        let others: Vec<_> = (0..21).filter(|peer| !isolated.contains(peer)).collect();
        let partition = cluster.get_network().add_partition(&isolated, &others);
        cluster.install_descriptor(operator, lost.descriptor).await.unwrap_err();
        holders[..6].iter().for_each(|&peer| cluster.start_peer(peer));
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let written = put_value(cluster, holders[0], KEY).await;
        cluster.get_network().remove_fault(partition);
        cluster.sleep(STEP_TIMEOUT).await;
        is_kept = Some(get_version(cluster, operator).await == Ok(Some(written)));
        Ok(())
    });
    assert!(is_kept.unwrap(), "the declaration has discarded a later write");
}

#[test]
fn declaration_that_reached_no_holder_has_no_later_effect() {
    assert_interrupted_declaration_loses_no_write(0);
}

#[test]
fn declaration_that_reached_only_an_isolated_holder_has_no_later_effect() {
    assert_interrupted_declaration_loses_no_write(1);
}

pub async fn propose_cancellations(
    cluster: &Cluster,
    peer: usize,
    encoded: &[u8],
) -> Result<LossDeclarationPage, ClientError> {
    let pending = dorado_core::packing::decode(encoded).unwrap();
    let timeout = cluster.get_options().request_timeout;
    let propose = async move |node: Node| {
        node.propose_cancellations(&pending, Key::default(), 1, timeout).await
    };
    cluster.run_request(peer, "propose_cancellations", propose).await
}

#[test]
fn installed_generation_is_not_cancelled_while_its_holders_do_not_answer() {
    // Among 16 peers the former holders miss 2 witnesses, and resume. Among 28 they usually miss too many.
    for (peer_count, is_stopped) in [(16, false), (16, true), (28, false), (28, true)] {
        let mut outcome = None;
        let report = run_scenario(build_options(1000), async |cluster| {
            cluster.start_network(peer_count).await?;
            wait_until_stable(cluster).await;
            let holders = cluster.list_holders(KEY.as_bytes());
            let others: Vec<_> = (0..28).filter(|peer| !holders.contains(peer)).collect();
            holders.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
            (peer_count..28).for_each(|_| _ = cluster.add_peer(Default::default()));
            cluster.sleep(20 * FAILURE_TIMEOUT).await;
            let lost = cluster.propose_loss_declaration(others[0], KEY.into(), 1).await.unwrap();
            cluster.install_descriptor(others[0], lost.descriptor.clone()).await.unwrap();
            put_value(cluster, others[0], KEY).await;
            if is_stopped {
                others.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
            } else {
                cluster.get_network().add_partition(&holders, &others);
            }
            holders.iter().for_each(|&peer| cluster.start_peer(peer));
            cluster.sleep(2 * STEP_TIMEOUT).await;
            outcome = Some(propose_cancellations(cluster, holders[0], &lost.descriptor).await);
            Ok(())
        });
        assert_eq!(report.result, Ok(()));
        let error = outcome.unwrap().map(|page| page.declarations.len()).unwrap_err().to_string();
        let is_blocked = peer_count == 28 && error.contains("synced holders, 10 required");
        assert!(is_blocked || error.contains("may have acknowledged writes"), "{error}");
    }
}

#[test]
fn cancellation_keeps_the_votes_of_offline_holders() {
    for is_stopped in [true, false] {
        let mut versions = None;
        let report = run_scenario(build_options(1000), async |cluster| {
            cluster.start_network(14).await?;
            wait_until_stable(cluster).await;
            let written = put_value(cluster, 0, KEY).await;
            cluster.sleep(FAILURE_TIMEOUT).await;
            let holders =
                get_descriptor(cluster).slots.map(|slot| (slot.contact, slot.incarnation));
            let pending = dorado_core::Descriptor::start_generation(Default::default(), 1, holders);
            let peers = Vec::from_iter(0..14);
            let partition = cluster.get_network().add_partition(&peers[..10], &peers[10..]);
            if is_stopped {
                (10..14).for_each(|peer| cluster.crash_peer(peer, CrashKind::Kill));
            }
            cluster.sleep(3 * FAILURE_TIMEOUT).await;
            let encoded = dorado_core::packing::encode(&pending);
            let mut page = propose_cancellations(cluster, 0, &encoded).await.unwrap();
            drop(cluster.install_descriptor(0, page.declarations.remove(0).descriptor).await);
            cluster.sleep(5 * FAILURE_TIMEOUT).await;
            assert_eq!(get_descriptor(cluster).get_generation(), 2);
            empty_disks(cluster, 8..10);
            cluster.get_network().remove_fault(partition);
            (10..14).for_each(|peer| cluster.start_peer(peer));
            cluster.sleep(40 * FAILURE_TIMEOUT).await;
            versions = Some((written, get_version(cluster, 0).await));
            Ok(())
        });
        assert_eq!(report.result, Ok(()));
        let (written, read) = versions.unwrap();
        assert_eq!(read, Ok(Some(written)));
    }
}

async fn check_revocation(
    cluster: &Cluster,
    peer: usize,
    revoked: dorado_core::PeerId,
) -> Result<Option<Key>, ClientError> {
    let (subject, timeout) =
        (dorado_net::Subject::Peer(revoked), cluster.get_options().request_timeout);
    let check =
        async move |node: Node| node.check_revocation(subject, Key::default(), timeout).await;
    cluster.run_request(peer, "check_revocation", check).await
}

/// Isolates the holder of a tenth fragment, and replaces 3 other holders `round_count` times.
fn assert_replaced_silent_holder_counts(round_count: usize) {
    run_on_range_without_spares(15, async |cluster, holders, _| {
        put_value(cluster, holders[0], KEY).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        let silent_id = get_descriptor(cluster).slots[9].contact.id;
        isolate_peers(cluster, &holders[9..10]);
        holders[10..].iter().for_each(|&peer| empty_disks(cluster, peer..peer + 1));
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        for _ in 0..round_count {
            for &peer in &cluster.list_holders(KEY.as_bytes())[11..] {
                cluster.crash_peer(peer, CrashKind::Kill);
                cluster.add_peer(Default::default());
            }
            cluster.sleep(20 * FAILURE_TIMEOUT).await;
        }
        // A restart removes the record of the silent peer from the routing table.
        cluster.crash_peer(holders[0], CrashKind::Kill);
        cluster.start_peer(holders[0]);
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let earlier_holders = get_descriptor(cluster).earlier_holders.clone();
        let is_listed = earlier_holders.iter().any(|holder| holder.contact.id == silent_id);
        assert_eq!(is_listed, round_count == 0);
        assert_no_deletion(cluster, holders[0]).await;
        let error = check_revocation(cluster, holders[0], silent_id).await.unwrap_err();
        assert!(error.to_string().contains("would keep"), "{error}");
    });
}

#[test]
fn replaced_silent_holder_of_a_tenth_fragment_prevents_deletion_and_revocation() {
    assert_replaced_silent_holder_counts(0);
}

#[test]
fn replaced_silent_holder_counts_after_its_eviction_from_the_earlier_holders() {
    assert_replaced_silent_holder_counts(8);
}

#[test]
fn value_whose_tenth_fragment_is_on_a_silent_delisted_holder_is_not_deleted() {
    run_on_range(15, async |cluster, holders, _| {
        put_value(cluster, holders[0], KEY).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        isolate_peers(cluster, &holders[8..9]);
        wait_until_replaced(cluster, holders[8]).await;
        let is_delisted = || get_descriptor(cluster).earlier_holders.is_empty();
        wait_until(cluster, "the holder is delisted", is_delisted).await;
        let emptied = &cluster.list_holders(KEY.as_bytes())[8..13];
        emptied.iter().for_each(|&peer| empty_disks(cluster, peer..peer + 1));
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        assert_no_deletion(cluster, holders[0]).await;
    });
}

/// Isolates a holder until it is delisted, and then moves `moved_count` slots to new peers and stops their
/// holders. Five disks are lost, and a restart of every reachable peer empties the routing tables. The
/// first `failed_count` requests of each peer for a record of former holders fail.
fn assert_delisted_holder_counts_after_restarts(moved_count: usize, failed_count: usize) {
    run_on_range(15, async |cluster, holders, _| {
        put_value(cluster, holders[0], KEY).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        let silent_id = cluster.get_contact(holders[8]).id;
        isolate_peers(cluster, &holders[8..9]);
        wait_until_replaced(cluster, holders[8]).await;
        let is_delisted = || get_descriptor(cluster).earlier_holders.is_empty();
        wait_until(cluster, "the holder is delisted", is_delisted).await;

        let mut request_counts = std::collections::BTreeMap::<usize, usize>::new();
        cluster.get_network().add_filter(move |message| match message.decode_request() {
            Some(Request::Peer(PeerRequest::ListFormerHolders(_))) => {
                let request_count = request_counts.entry(message.source).or_default();
                *request_count += 1;
                if *request_count <= failed_count { Verdict::Reset } else { Verdict::Deliver }
            }
            _ => Verdict::Deliver,
        });
        let leaving = &cluster.list_holders(KEY.as_bytes())[..moved_count];
        leaving.iter().for_each(|_| _ = cluster.add_peer(Default::default()));
        let nodes: Vec<_> = leaving.iter().map(|&peer| cluster.get_node(peer).unwrap()).collect();
        nodes.iter().for_each(|node| node.set_leaving(true));
        let has_left = || nodes.iter().all(|node| node.get_status().region_count == 0);
        wait_until(cluster, "the holders leave", has_left).await;
        wait_until_stable(cluster).await;
        leaving.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));

        let holders = cluster.list_holders(KEY.as_bytes());
        holders[8..13].iter().for_each(|&peer| empty_disks(cluster, peer..peer + 1));
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        restart_peers(cluster, &holders);
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        let operator = holders[8];
        assert_no_deletion(cluster, operator).await;
        let clear_key = |is_forced| {
            cluster.run_request(operator, "clear", async move |node| {
                node.with_force(is_forced)
                    .clear_unavailable_key(KEY.into(), 4 * FAILURE_TIMEOUT)
                    .await
            })
        };
        let error = clear_key(false).await.unwrap_err().to_string();
        assert!(error.contains(&silent_id.to_string()) && error.contains("--force"), "{error}");
        clear_key(true).await.unwrap();
        put_value(cluster, operator, KEY).await;
    });
}

#[test]
fn silent_delisted_holder_counts_after_a_restart_of_all_other_peers() {
    assert_delisted_holder_counts_after_restarts(0, 0);
}

#[test]
fn silent_delisted_holder_counts_after_the_departure_of_all_other_holders() {
    assert_delisted_holder_counts_after_restarts(14, 0);
}

#[test]
fn silent_delisted_holder_counts_although_the_first_copies_of_its_record_fail() {
    assert_delisted_holder_counts_after_restarts(14, 6);
}

#[test]
fn restore_is_accepted_although_a_joining_slot_has_a_running_predecessor() {
    let mut outcome = None;
    let report = run_scenario(build_options(1000), async |cluster| {
        cluster.start_network(15).await?;
        wait_until_stable(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        put_value(cluster, holders[0], KEY).await;
        block_requests(cluster, |_, request| matches!(request, RangeRequest::ReadPage(_)));
        cluster.get_node(holders[8]).unwrap().set_leaving(true);
        wait_until_replaced(cluster, holders[8]).await;
        restore_peers(cluster, &holders[..8]);
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        assert_eq!(count_joining_slots(&get_descriptor(cluster)), 1);
        outcome = Some(propose_acceptances(cluster, holders[9], 1).await);
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
    assert_eq!(outcome.unwrap().map(|page| page.declarations.len()), Ok(1));
}

/// The clients of a relay have its address. Peers that have restarted know that only from a descriptor.
#[test]
fn holders_at_the_address_of_a_stopped_relay_count_as_silent() {
    assert_relayed_holders_are_silent([13; 6]);
}

#[test]
fn holders_with_a_running_or_stopped_relay_each_count_as_silent() {
    assert_relayed_holders_are_silent([0, 1, 2, 3, 4, 13]);
}

/// Gives 6 unreachable holders the addresses of the peers in `relay_indices`, of which 13 has stopped.
fn assert_relayed_holders_are_silent(relay_indices: [usize; 6]) {
    let mut outcomes = Vec::new();
    let report = run_scenario(build_options(1000), async |cluster| {
        cluster.start_network(15).await?;
        wait_until_stable(cluster).await;
        let peers = cluster.list_holders(KEY.as_bytes());
        let mut holders =
            get_descriptor(cluster).slots.map(|slot| (slot.contact, slot.incarnation));
        let relay_addresses = relay_indices.map(|index| holders[index].0.address);
        for ((contact, _), relay_address) in holders[8..].iter_mut().zip(relay_addresses) {
            contact.id.0[0] ^= 1;
            contact.address = relay_address;
        }
        cluster.crash_peer(peers[13], CrashKind::Kill);
        let descriptor = dorado_core::Descriptor::start_generation(Default::default(), 1, holders);
        let encoded = dorado_core::packing::encode(&descriptor);
        drop(cluster.install_descriptor(peers[0], encoded.into()).await);
        for is_forced in [false, true] {
            let propose = async move |node: Node| {
                let node = node.with_force(is_forced);
                node.propose_loss_declaration(KEY.into(), 2, STEP_TIMEOUT).await
            };
            outcomes.push(cluster.run_request(peers[0], "propose_loss", propose).await.map(drop));
        }
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
    let error = outcomes.remove(0).unwrap_err().to_string();
    assert_silence_requires_force(&error);
    assert_eq!(outcomes, [Ok(())]);
}

#[test]
fn holder_that_has_postponed_an_adoption_counts_as_having_its_data() {
    for is_restore in [false, true] {
        run_on_range(14, async |cluster, holders, _| {
            put_value(cluster, holders[0], KEY).await;
            postpone_adoption(cluster, holders[13], holders[0]).await;
            wait_until_stable(cluster).await;
            let result = if is_restore {
                restore_peers(cluster, &holders[..8]);
                cluster.sleep(10 * FAILURE_TIMEOUT).await;
                propose_acceptances(cluster, holders[8], 1).await.map(drop)
            } else {
                holders[..5].iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
                (0..5).for_each(|_| _ = cluster.add_peer(Default::default()));
                cluster.sleep(10 * FAILURE_TIMEOUT).await;
                cluster.propose_loss_declaration(holders[8], KEY.into(), 1).await.map(drop)
            };
            let error = result.expect_err("the full holder is passed over").to_string();
            assert!(error.contains("is running"), "{error}");
            cluster.clear_disk_faults(holders[13]);
            holders.iter().for_each(|&peer| cluster.start_peer(peer));
        });
    }
}

#[test]
fn forced_declaration_succeeds_with_a_timeout_below_the_silence_timeout() {
    let report = run_scenario(disable_spares(build_options(1000)), async |cluster| {
        cluster.start_network(28).await?;
        wait_until_stable(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        let operator = holders[13];
        put_value(cluster, operator, KEY).await;
        // The operator's calls fail at once, and the observers' only after the silence timeout.
        cluster.get_network().add_filter(move |message| {
            let is_lost = |peer| holders[..10].contains(&peer);
            match is_lost(message.source) || is_lost(message.target) {
                true if message.source == operator => Verdict::Reset,
                true => Verdict::Drop,
                false => Verdict::Deliver,
            }
        });
        delay_requests(cluster, LONG_DELAY, |_, request| {
            matches!(request, Request::Peer(PeerRequest::Gossip(_)))
        });
        let propose = async |node: Node| {
            node.with_force(true).propose_loss_declaration(KEY.into(), 1, FAILURE_TIMEOUT / 6).await
        };
        let declaration = cluster.run_request(operator, "propose_loss", propose).await.unwrap();
        assert_eq!(declaration.voter_count, 4);
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}
