//! A merge that has found only outdated spares undoes nothing that a concurrent merge has found.

use super::{
    late_returns::{LAST_VALUES, return_and_merge},
    *,
};

/// Blocks the requests of an acceptance that `is_blocked` selects, while the holders return and are merged. With
/// `stops_spares`, that merge does not find the spares.
fn assert_overlap_undoes_no_write(is_blocked: fn(&RangeRequest) -> bool, stops_spares: bool) {
    let options = ClusterOptions { request_timeout: STEP_TIMEOUT, ..build_options(1000) };
    run_outside_history(options, async |cluster| {
        let [spares, holders, mut added] = declare_loss_with_outdated_spares(cluster).await;
        merge_and_close(cluster, added[0], 1).await;
        let stopped = if stops_spares { &spares[..] } else { &[] };
        stopped.iter().for_each(|&peer| _ = block_placement(cluster, peer));
        added.extend(stops_spares.then(|| cluster.add_peer(Default::default())));
        start_peers(cluster, &spares);
        cluster.sleep(STEP_TIMEOUT / 2).await;
        let range_holders = cluster.list_holders(KEY.as_bytes());
        let is_outsider = |peer: &&usize| !range_holders.contains(peer) && !stopped.contains(peer);
        let peer = *spares.iter().chain(&added).find(is_outsider).unwrap();
        block_placement(cluster, peer);
        let blocked_count = Arc::new(Mutex::new(0));
        let shared_count = blocked_count.clone();
        let fault = block_requests(cluster, move |message, request| {
            let is_blocked = message.source == peer && is_blocked(request);
            *shared_count.lock() += usize::from(is_blocked);
            is_blocked
        });
        let merge_holders = async {
            wait_until(cluster, "the acceptance is blocked", || *blocked_count.lock() > 0).await;
            kill_peers(cluster, stopped);
            return_and_merge(cluster, &holders, range_holders[0]).await;
            cluster.get_network().remove_fault(fault);
        };
        join(accept_archives(cluster, peer), merge_holders).await;
        assert_values(cluster, peer, &LAST_VALUES).await;
    });
}

fn is_write_request(request: &RangeRequest) -> bool {
    matches!(request, RangeRequest::PrepareKeys(_) | RangeRequest::StoreFragments(_))
}

#[test]
fn acceptance_that_overlaps_the_merge_of_returning_holders_undoes_no_delete() {
    assert_overlap_undoes_no_write(is_write_request, false);
}

#[test]
fn acceptance_whose_spares_stop_before_its_write_undoes_no_delete() {
    assert_overlap_undoes_no_write(is_write_request, true);
}

#[test]
fn acceptance_that_reads_its_keys_after_the_merge_of_returning_holders_undoes_no_delete() {
    let is_blocked = |request: &RangeRequest| matches!(request, RangeRequest::InspectEntries(_));
    assert_overlap_undoes_no_write(is_blocked, false);
}

#[test]
fn value_replaces_the_retraction_of_an_open_loss_after_the_closure() {
    run_outside_history(build_options(1000), async |cluster| {
        let [spares, holders, added] = declare_loss_with_outdated_spares(cluster).await;
        return_and_merge(cluster, &spares, added[0]).await;
        accept_archives(cluster, added[0]).await;
        return_and_merge(cluster, &holders[..2], added[0]).await;
        merge_and_close(cluster, added[0], 1).await;
        assert_values(cluster, added[0], &[("overwritten", None)]).await;
        return_and_merge(cluster, &holders[2..], added[0]).await;
        assert_values(cluster, added[0], &LAST_VALUES).await;
    });
}
