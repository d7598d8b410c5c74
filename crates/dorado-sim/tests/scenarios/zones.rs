//! The zone limit while failed holders are replaced.

use std::{collections::BTreeSet, net::SocketAddr};

use dorado_core::placement::MAX_ZONE_SLOTS;
use dorado_sim::LinkOptions;

use crate::fixture::*;

const ZONE_COUNT: usize = 7;
/// Longer than the wait for a probe, and shorter than the transport's silence timeout.
const PROBE_DELAY: Duration = Duration::from_millis(1500);

fn get_zone(address: SocketAddr) -> usize {
    let SocketAddr::V4(address) = address else { panic!("{address} is not simulated") };
    usize::from(address.ip().octets()[3]) % ZONE_COUNT
}

/// Runs `script` on one range with 2 holders in each zone. Peer `i` is in zone `i % ZONE_COUNT`, so
/// the spare peer of zone `z` is `14 + z`, and a second one is `21 + z`.
fn run_with_zones(peer_count: usize, script: impl AsyncFnOnce(&Cluster, &[usize])) {
    let options = ClusterOptions {
        configure_node: Arc::new(|config| {
            config.zone = format!("zone{}", get_zone(config.contact.address));
            config.range_entry_limit = 16;
        }),
        ..ClusterOptions::default()
    };
    run_script(options, async |cluster| {
        cluster.start_network(14).await.unwrap();
        for _ in 14..peer_count {
            wait_until_ready(cluster, cluster.add_peer(LinkOptions::default())).await;
        }
        wait_until_stable(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        assert!(holders.iter().all(|&peer| peer < 14), "a spare peer is among {holders:?}");
        script(cluster, &holders).await;
    });
}

fn list_zones(descriptor: &Descriptor) -> [usize; 14] {
    descriptor.slots.map(|slot| get_zone(slot.contact.address))
}

fn assert_zone_limit_held(cluster: &Cluster) {
    assert_within_zone_limit(cluster.list_descriptors());
}

fn assert_within_zone_limit(descriptors: Vec<Arc<Descriptor>>) {
    for descriptor in descriptors {
        let zones = list_zones(&descriptor);
        let count_slots = |zone| zones.iter().filter(|&other| other == zone).count();
        let is_within_limit = zones.iter().all(|zone| count_slots(zone) <= MAX_ZONE_SLOTS);
        assert!(is_within_limit, "epoch {} has the zones {zones:?}", descriptor.epoch);
    }
}

/// Applies `get_verdict` to the placement probes of `spare`. It receives the sending peer.
fn filter_probes(
    cluster: &Cluster,
    spare: usize,
    mut get_verdict: impl FnMut(usize) -> Verdict + Send + 'static,
) {
    cluster.get_network().add_filter(move |message| match message.decode_request() {
        Some(Request::Peer(PeerRequest::Probe(probe)))
            if message.target == spare && !probe.includes_site =>
        {
            get_verdict(message.source)
        }
        _ => Verdict::Deliver,
    });
}

/// Only 3 slots get new peers in one epoch. A whole zone is silent in two later slots.
/// The leader survives: a new one would confirm the failures in several groups.
fn list_failing_holders(holders: &[usize]) -> [usize; 5] {
    let silent_zone = holders[6] % ZONE_COUNT;
    [holders[1], holders[2], holders[3], silent_zone, silent_zone + ZONE_COUNT]
}

/// With a delay, the whole zone fails while the first 3 holders are being replaced, or just after that.
#[test]
fn silent_holders_count_in_their_zone_although_epochs_pass_between_their_failures() {
    for step_count in 0..8 {
        run_with_zones(28, async |cluster, holders| {
            let failed = list_failing_holders(holders);
            failed[..3].iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
            cluster.sleep(FAILURE_TIMEOUT / 8 * step_count).await;
            failed[3..].iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
            for peer in failed {
                wait_until_replaced(cluster, peer).await;
            }
            assert_zone_limit_held(cluster);
        });
    }
}

#[test]
fn silent_holders_that_keep_their_slots_count_in_their_zone() {
    run_with_zones(28, async |cluster, holders| {
        let failed = list_failing_holders(holders);
        // No epoch starts before all 5 failures are confirmed, or their order would select the slots.
        let paxos_fault =
            block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
        failed.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        cluster.sleep(3 * FAILURE_TIMEOUT).await;
        cluster.get_network().remove_fault(paxos_fault);
        for peer in failed {
            wait_until_replaced(cluster, peer).await;
        }
        let has_only_silent_zone_left = |descriptor: &Arc<Descriptor>| {
            let is_holder = |peer| descriptor.find_slot(cluster.get_contact(peer).id).is_some();
            failed.map(is_holder) == [false, false, false, true, true]
        };
        assert!(cluster.list_descriptors().iter().any(has_only_silent_zone_left));
        assert_zone_limit_held(cluster);
    });
}

#[test]
fn replacement_waits_for_a_slow_peer_within_the_zone_limit() {
    run_with_zones(21, async |cluster, holders| {
        let fitting_spare = 14 + holders[13] % ZONE_COUNT;
        let probing_peers = Arc::new(Mutex::new(BTreeSet::new()));
        let writer = probing_peers.clone();
        filter_probes(cluster, fitting_spare, move |source| match writer.lock().insert(source) {
            true => Verdict::Delay(PROBE_DELAY),
            false => Verdict::Deliver,
        });
        cluster.crash_peer(holders[13], CrashKind::Kill);
        wait_until_replaced(cluster, holders[13]).await;
        assert!(!probing_peers.lock().is_empty(), "expected a delayed probe");
        assert_eq!(cluster.list_holders(KEY.as_bytes())[13], fitting_spare);
        assert_zone_limit_held(cluster);
    });
}

#[test]
fn replacement_exceeds_the_zone_limit_if_the_fitting_peer_is_dead() {
    run_with_zones(21, async |cluster, holders| {
        cluster.crash_peer(14 + holders[13] % ZONE_COUNT, CrashKind::PowerLoss);
        cluster.crash_peer(holders[13], CrashKind::Kill);
        wait_until_replaced(cluster, holders[13]).await;
    });
}

/// The only spare peer in the failed holder's zone answers gossip, so it is never reported dead.
#[test]
fn replacement_exceeds_the_zone_limit_if_the_fitting_peer_misses_every_probe() {
    for verdict in [Verdict::Delay(PROBE_DELAY), Verdict::Drop] {
        run_with_zones(21, async |cluster, holders| {
            filter_probes(cluster, 14 + holders[13] % ZONE_COUNT, move |_| verdict);
            cluster.crash_peer(holders[13], CrashKind::Kill);
            wait_until_replaced(cluster, holders[13]).await;
        });
    }
}

#[test]
fn ranges_merge_although_their_slots_have_different_zones() {
    run_with_zones(21, async |cluster, _| {
        let keys = put_values(cluster, 0, 40, 100).await;
        wait_until_stable(cluster).await;
        let have_same_zones = || {
            let ranges = cluster.list_ranges();
            ranges.iter().all(|range| list_zones(range) == list_zones(&ranges[0]))
        };
        while have_same_zones() {
            let holders = cluster.list_holders(KEY.as_bytes());
            let find_holder =
                |zone| *holders.iter().rfind(|&peer| peer % ZONE_COUNT == zone).unwrap();
            let failed = [1, 2, 3].map(find_holder);
            failed.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
            wait_until_stable(cluster).await;
            failed.iter().for_each(|&peer| cluster.start_peer(peer));
            wait_until_stable(cluster).await;
        }
        let earlier_descriptors = cluster.list_descriptors();
        for key in &keys[1..] {
            delete_key(cluster, 0, &key.to_string()).await;
        }
        wait_until(cluster, "the ranges merge", || cluster.list_ranges().len() == 1).await;
        let mut descriptors = cluster.list_descriptors();
        descriptors.retain(|descriptor| !earlier_descriptors.contains(descriptor));
        assert_within_zone_limit(descriptors);
    });
}

#[test]
fn zone_limit_holds_when_the_leader_fails_with_four_others() {
    run_with_zones(28, async |cluster, holders| {
        let silent_zone = holders[6] % ZONE_COUNT;
        let failed = [holders[0], holders[1], holders[2], silent_zone, silent_zone + ZONE_COUNT];
        failed.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        for peer in failed {
            wait_until_replaced(cluster, peer).await;
        }
        assert_zone_limit_held(cluster);
    });
}

/// Leaves 14 of 17 peers, which hold several ranges in different orders. Returns the keys.
async fn create_unaligned_ranges(cluster: &Cluster) -> Vec<Key> {
    let keys = put_values(cluster, 3, 40, 100).await;
    wait_until_stable(cluster).await;
    let count_zone_orders =
        || BTreeSet::from_iter(cluster.list_ranges().iter().map(|range| list_zones(range))).len();
    // Each range assigns the spare peers of zones 0 to 2 to its vacant slots independently.
    while count_zone_orders() == 1 {
        let holders = cluster.list_holders(KEY.as_bytes());
        let failed =
            [0, 1, 2].map(|zone| *holders.iter().rfind(|&peer| peer % ZONE_COUNT == zone).unwrap());
        failed.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        wait_until_stable(cluster).await;
        failed.iter().for_each(|&peer| cluster.start_peer(peer));
        wait_until_stable(cluster).await;
    }
    for spare in 14..17 {
        cluster.crash_peer(spare, CrashKind::Kill);
        // The returns above may have taught the leaders to wait for it.
        let id = cluster.get_contact(spare).id;
        let is_replaced =
            || cluster.list_ranges().iter().all(|range| range.find_slot(id).is_none());
        wait_until(cluster, "it has no slot", is_replaced).await;
        wait_until_stable(cluster).await;
    }
    assert!(count_zone_orders() > 1, "expected slots with different zones");
    keys
}

#[test]
fn ranges_whose_slots_have_different_zones_merge_without_spare_peers() {
    run_with_zones(17, async |cluster, _| {
        let keys = create_unaligned_ranges(cluster).await;
        for key in &keys[1..] {
            delete_key(cluster, 3, &key.to_string()).await;
        }
        let has_merged =
            cluster.wait_until(STEP_TIMEOUT, || cluster.list_ranges().len() == 1).await;
        assert!(has_merged, "ranges do not merge without spare peers");
    });
}

#[test]
fn range_survives_five_losses_during_a_swap_of_slots() {
    run_with_zones(17, async |cluster, _| {
        let keys = create_unaligned_ranges(cluster).await;
        let sync_fault = block_sync(cluster);
        for key in &keys {
            delete_key(cluster, 3, &key.to_string()).await;
        }
        let find_swap =
            || cluster.list_ranges().into_iter().find(|range| count_joining_slots(range) == 2);
        wait_until(cluster, "two holders swap their slots", || find_swap().is_some()).await;
        let is_joining = |range: &Descriptor, peer| {
            let index = range.find_slot(cluster.get_contact(peer).id).unwrap();
            range.slots[index].synced_epoch.is_none()
        };
        let swapped = (0..14).find(|&peer| is_joining(&find_swap().unwrap(), peer));
        let ranges = cluster.list_ranges();
        let others = (0..14).filter(|&peer| !ranges.iter().any(|range| is_joining(range, peer)));
        let lost: Vec<_> = others.rev().take(4).chain(swapped).collect();
        lost.iter().for_each(|&peer| cluster.replace_identity(peer));
        cluster.get_network().remove_fault(sync_fault);
        lost.iter().for_each(|&peer| cluster.start_peer(peer));
    });
}

/// The spare peers that the leader has probed first are suspected, and no others fit.
#[test]
fn zone_limit_holds_after_dropped_probes() {
    run_with_zones(28, async |cluster, holders| {
        let silent_zone = holders[6] % ZONE_COUNT;
        let failed = [holders[0], holders[1], holders[2], silent_zone, silent_zone + ZONE_COUNT];
        let fault =
            cluster.get_network().add_filter(move |message| match message.decode_request() {
                Some(Request::Peer(PeerRequest::Probe(probe)))
                    if message.target >= 14 && !probe.includes_site =>
                {
                    Verdict::Drop
                }
                _ => Verdict::Deliver,
            });
        failed.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        cluster.sleep(2 * FAILURE_TIMEOUT).await;
        cluster.get_network().remove_fault(fault);
        for peer in failed {
            wait_until_replaced(cluster, peer).await;
        }
        assert_zone_limit_held(cluster);
    });
}
