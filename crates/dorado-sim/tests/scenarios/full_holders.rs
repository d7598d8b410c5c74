//! How often maintenance repeats the work that a full holder has refused.

use dorado_core::region::Role;
use dorado_sim::LinkOptions;

use crate::{
    fixture::*,
    repair_progress::{fill_disk, postpone_adoption},
};

#[test]
fn full_holder_repeats_sync_with_a_backoff() {
    run_on_range(14, async |cluster, holders, _| {
        let full_holder = holders[13];
        put_value(cluster, holders[0], KEY).await;
        let fault = block_sync(cluster);
        cluster.replace_disk(full_holder, Default::default());
        change_epoch(cluster, full_holder).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        fill_disk(cluster, full_holder);
        cluster.get_network().remove_fault(fault);
        let reads = record_requests(cluster, |_, request| {
            matches!(request, Request::Range(_, RangeRequest::ReadPage(read))
                if read.minimum_role == Role::StandIn)
            .then_some(())
        });
        cluster.sleep(100 * FAILURE_TIMEOUT).await;
        assert_eq!(read_durable_version(cluster, full_holder), None);
        let attempt_count = reads.lock().len() / holders.len();
        assert!(
            attempt_count <= 50,
            "a full holder repeats Sync without a backoff: {attempt_count} times in 100 timeouts"
        );
        cluster.clear_disk_faults(full_holder);
    });
}

#[test]
fn handoff_resumes_after_its_receiver_was_full_between_two_observations() {
    run_on_range_without_spares(15, async |cluster, holders, outsiders| {
        let (sender, receiver) = (holders[13], outsiders[0]);
        let has_fragment =
            |peer| !cluster.read_durable_row(peer, KEY.as_bytes()).fragments.is_empty();
        put_value(cluster, holders[0], KEY).await;
        wait_until(cluster, "the sender has its fragment", || has_fragment(sender)).await;
        // Without sources, the receiver cannot rebuild the fragment itself.
        cluster.get_network().add_filter(move |message| match message.decode_request() {
            Some(Request::Peer(PeerRequest::FetchShares(_) | PeerRequest::FetchFragments(_)))
                if message.source == receiver =>
            {
                Verdict::Reset
            }
            _ => Verdict::Deliver,
        });
        let repair_fault =
            block_requests(cluster, |_, request| matches!(request, RangeRequest::PutFragments(_)));
        cluster.crash_peer(sender, CrashKind::Kill);
        wait_until_replaced(cluster, sender).await;
        wait_until_stable(cluster).await;
        assert!(!has_fragment(receiver), "expected no repair before the handoff");
        cluster.get_network().remove_fault(repair_fault);

        // The disk is full only from each `PutFragments` until the sender's next request.
        let refusal_time = Arc::new(Mutex::new(None));
        let mut disk_fault = None;
        cluster.inject_disk_fault(receiver, |disk| {
            let (disk, refusal_time) = (disk.clone(), refusal_time.clone());
            disk_fault = Some(block_requests(cluster, move |message, request| {
                let is_put = matches!(request, RangeRequest::PutFragments(_));
                if (message.source, message.target) == (sender, receiver) {
                    disk.set_capacity(is_put.then(|| disk.get_used_bytes()));
                    if is_put {
                        *refusal_time.lock() = Some(message.time);
                    }
                }
                is_put && message.source != sender
            }));
        });
        // A leader that sees the full receiver would otherwise return the slot to the sender.
        block_placement(cluster, sender);
        cluster.start_peer(sender);
        let is_suspended = || {
            refusal_time.lock().is_some_and(|time| cluster.get_time() > time + 10 * FAILURE_TIMEOUT)
        };
        wait_until(cluster, "the handoff is suspended", is_suspended).await;
        cluster.get_network().remove_fault(disk_fault.unwrap());
        cluster.clear_disk_faults(receiver);
        let has_resumed = cluster.wait_until(100 * FAILURE_TIMEOUT, || !has_fragment(sender)).await;
        assert!(has_resumed, "a handoff stays suspended although its receiver has space");
    });
}

/// No holder of the adopted descriptor still has the range, so none refuses a survey as superseded.
#[test]
fn former_holder_adopts_a_postponed_descriptor_without_being_shown_it_again() {
    run_on_range(15, async |cluster, holders, _| {
        let former_holder = holders[13];
        put_value(cluster, holders[0], KEY).await;
        let survey_fault = block_requests(cluster, move |message, request| {
            message.source == former_holder && matches!(request, RangeRequest::Survey(_))
        });
        let node = cluster.get_node(former_holder).unwrap();
        node.set_leaving(true);
        wait_until_replaced(cluster, former_holder).await;
        postpone_adoption(cluster, former_holder, holders[0]).await;
        for peer in cluster.list_holders(KEY.as_bytes()) {
            cluster.add_peer(LinkOptions::default());
            let leaving = cluster.get_node(peer).unwrap();
            leaving.set_leaving(true);
            wait_until(cluster, "the holder leaves", || leaving.get_status().region_count == 0)
                .await;
            cluster.shut_down_peer(peer).await;
        }
        cluster.sleep(20 * FAILURE_TIMEOUT).await;
        // In a larger network, few peers are publication targets of a range.
        cluster.get_network().add_filter(move |message| match message.decode_request() {
            Some(Request::Peer(PeerRequest::Publish(_))) if message.target == former_holder => {
                Verdict::Reset
            }
            _ => Verdict::Deliver,
        });
        cluster.sleep(FAILURE_TIMEOUT).await;
        cluster.clear_disk_faults(former_holder);
        cluster.get_network().remove_fault(survey_fault);
        wait_until(cluster, "the former holder leaves", || node.get_status().region_count == 0)
            .await;
    });
}
