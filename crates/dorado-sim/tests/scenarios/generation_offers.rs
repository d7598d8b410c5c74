//! A declaration whose installation is interrupted takes effect within seconds or never.

use std::sync::atomic::{AtomicUsize, Ordering};

use dorado_core::loss::ClosedLoss;
use dorado_node::Node;

use crate::{
    archives::{merge_and_close, run_outside_history},
    fixture::*,
    loss_evidence::{delay_requests, propose_cancellations},
};

/// A range that has lost 6 holders, and its declaration before it is installed.
struct Declaration {
    encoded: Vec<u8>,
    old_holders: Vec<usize>,
    operator: usize,
    /// The new holders other than `operator` that have no slot in the lost range.
    new_holders: Vec<usize>,
}

async fn propose_declaration(cluster: &Cluster) -> Declaration {
    cluster.start_network(28).await.unwrap();
    wait_until_stable(cluster).await;
    let old_holders = cluster.list_holders(KEY.as_bytes());
    let mut others = (0..28).filter(|peer| !old_holders.contains(peer));
    let operator = others.next().unwrap();
    old_holders[..6].iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
    cluster.sleep(20 * FAILURE_TIMEOUT).await;
    let encoded =
        cluster.propose_loss_declaration(operator, KEY.into(), 1).await.unwrap().descriptor;
    let declared: Descriptor = dorado_core::packing::decode(&encoded).unwrap();
    let new_holders =
        others.filter(|&peer| declared.find_slot(cluster.get_contact(peer).id).is_some()).collect();
    Declaration { encoded, old_holders, operator, new_holders }
}

fn is_offer(request: &Request) -> bool {
    matches!(request, Request::Peer(PeerRequest::OfferGeneration(_) | PeerRequest::CheckOffer(_)))
}

async fn get_generation(cluster: &Cluster, peer: usize) -> u32 {
    let list = async |node: Node| node.list_ranges(Default::default(), STEP_TIMEOUT).await;
    cluster.run_request(peer, "list_ranges", list).await.unwrap().ranges[0]
        .descriptor
        .get_generation()
}

#[test]
fn isolation_of_six_holders_at_any_time_postpones_no_declaration() {
    let mut generations = std::collections::BTreeSet::new();
    for offer_count in [1, 14, 20, 28, 60, 150, 200] {
        run_outside_history(disable_spares(build_options(1000)), async |cluster| {
            let Declaration { encoded, old_holders, operator, new_holders } =
                propose_declaration(cluster).await;
            let isolated = [&[operator], &new_holders[..5]].concat();
            let sent_count = AtomicUsize::new(0);
            let partition = cluster.get_network().add_filter(move |message| {
                let is_counted = message.decode_request().is_some_and(|request| is_offer(&request));
                let is_cut =
                    sent_count.fetch_add(is_counted.into(), Ordering::Relaxed) >= offer_count;
                match isolated.contains(&message.source) != isolated.contains(&message.target) {
                    true if is_cut => Verdict::Drop,
                    _ => Verdict::Deliver,
                }
            });
            drop(cluster.install_descriptor(operator, encoded).await);
            cluster.sleep(10 * FAILURE_TIMEOUT).await;
            old_holders[..6].iter().for_each(|&peer| cluster.start_peer(peer));
            cluster.sleep(20 * FAILURE_TIMEOUT).await;
            let generation = get_generation(cluster, old_holders[0]).await;
            cluster.get_network().remove_fault(partition);
            cluster.sleep(STEP_TIMEOUT).await;
            assert_eq!(get_generation(cluster, operator).await, generation, "{offer_count}");
            generations.insert(generation);
        });
    }
    assert_eq!(Vec::from_iter(generations), [0, 1]);
}

#[test]
fn offer_that_arrives_after_the_installation_has_failed_has_no_effect() {
    run_outside_history(disable_spares(build_options(1000)), async |cluster| {
        let Declaration { encoded, old_holders, operator, .. } = propose_declaration(cluster).await;
        delay_requests(cluster, 20 * FAILURE_TIMEOUT, move |message, request| {
            message.source == operator && is_offer(request)
        });
        cluster.install_descriptor(operator, encoded).await.unwrap_err();
        old_holders[..6].iter().for_each(|&peer| cluster.start_peer(peer));
        cluster.sleep(40 * FAILURE_TIMEOUT).await;
        assert_eq!(get_descriptor(cluster).get_generation(), 0);
    });
}

#[test]
fn declaration_that_eight_isolated_holders_have_learned_acknowledges_and_loses_no_write() {
    assert!(!isolate_eight_holders_of_declaration());
}

#[test]
#[should_panic(expected = "the range needs an operator")]
fn range_resumes_after_a_declaration_that_eight_isolated_holders_have_learned() {
    assert!(isolate_eight_holders_of_declaration(), "the range needs an operator");
}

/// Installs the declaration `encoded` while `operator` reaches only 8 of its holders. Returns that partition.
async fn isolate_majority(
    cluster: &Cluster,
    encoded: &[u8],
    operator: usize,
    new_holders: &[usize],
) -> dorado_sim::FaultId {
    let declared: Descriptor = dorado_core::packing::decode(encoded).unwrap();
    let has_slot = declared.find_slot(cluster.get_contact(operator).id).is_some();
    let isolated = [&[operator], &new_holders[..8 - usize::from(has_slot)]].concat();
    let others: Vec<_> = (0..28).filter(|peer| !isolated.contains(peer)).collect();
    let partition = cluster.get_network().add_partition(&isolated, &others);
    let error = cluster.install_descriptor(operator, encoded.into()).await.unwrap_err().to_string();
    assert!(error.contains("8 of 14 holders adopted"), "{error}");
    partition
}

/// A majority of the new holders learns the declaration in a partition. The old holders learn it last.
/// Returns true if the range is readable after the partition, without a command.
fn isolate_eight_holders_of_declaration() -> bool {
    let mut is_readable = false;
    run_outside_history(disable_spares(build_options(1000)), async |cluster| {
        let Declaration { encoded, old_holders, operator, new_holders } =
            propose_declaration(cluster).await;
        let partition = isolate_majority(cluster, &encoded, operator, &new_holders).await;
        old_holders[..6].iter().for_each(|&peer| cluster.start_peer(peer));
        cluster.sleep(40 * FAILURE_TIMEOUT).await;
        let written = put_value(cluster, old_holders[0], KEY).await;
        cluster.get_network().remove_fault(partition);
        cluster.sleep(STEP_TIMEOUT).await;
        assert_eq!(get_generation(cluster, old_holders[0]).await, 1);
        cluster.write(operator, build_put(cluster, KEY)).await.unwrap_err();
        is_readable = get_version(cluster, operator).await.is_ok();

        let lost = cluster.propose_loss_declaration(operator, KEY.into(), 2).await.unwrap();
        cluster.install_descriptor(operator, lost.descriptor).await.unwrap();
        merge_and_close(cluster, operator, 2).await;
        assert_eq!(get_version(cluster, operator).await, Ok(Some(written)));
    });
    is_readable
}

/// Only the operator's peer has kept the declaration. It returns between the proposal and the installation of the
/// cancellation.
#[test]
fn declaration_that_returns_during_its_cancellation_forks_no_range() {
    for delay in [0, 1, 20].map(|count| count * FAILURE_TIMEOUT) {
        run_outside_history(disable_spares(build_options(1000)), async |cluster| {
            let Declaration { encoded, old_holders, operator, new_holders } =
                propose_declaration(cluster).await;
            let disks = Vec::from_iter(new_holders.iter().map(|&x| (x, cluster.snapshot_disk(x))));
            let partition = isolate_majority(cluster, &encoded, operator, &new_holders).await;
            let isolation = isolate_peers(cluster, &[operator]);
            disks.into_iter().for_each(|(peer, disk)| cluster.replace_disk(peer, disk));
            cluster.sleep(FAILURE_TIMEOUT).await;
            cluster.get_network().remove_fault(partition);
            new_holders.iter().chain(&old_holders[..6]).for_each(|&peer| cluster.start_peer(peer));
            cluster.sleep(40 * FAILURE_TIMEOUT).await;
            let peer = old_holders[0];
            // The checker allows a lower purge counter after the declaration only in a range with a closed loss.
            let loss =
                ClosedLoss { interval: KeyInterval::from_key(&"other".into()), unix_time_s: 1 };
            cluster.close_loss(peer, loss, 0).await.unwrap();
            let written = put_value(cluster, peer, KEY).await;
            let mut page = propose_cancellations(cluster, peer, &encoded).await.unwrap();
            cluster.get_network().remove_fault(isolation);
            drop(get_version(cluster, operator).await);
            cluster.sleep(delay).await;
            cluster.write(operator, build_put(cluster, KEY)).await.unwrap_err();
            drop(cluster.install_descriptor(peer, page.declarations.remove(0).descriptor).await);
            cluster.sleep(40 * FAILURE_TIMEOUT).await;
            for peer in [operator, peer] {
                assert_eq!(get_version(cluster, peer).await, Ok(Some(written)));
            }
        });
    }
}
