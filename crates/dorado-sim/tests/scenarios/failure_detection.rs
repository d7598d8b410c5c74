//! How a range's leader learns of a failure, and when it replaces the holder.

use std::collections::BTreeSet;

use crate::fixture::*;

fn is_survey(request: &Request) -> bool {
    matches!(request, Request::Range(_, RangeRequest::Survey(_)))
}

/// Waits for the next survey of an idle range, and returns its sender.
async fn find_leader(cluster: &Cluster) -> usize {
    let surveyors =
        record_requests(cluster, |message, request| is_survey(&request).then_some(message.source));
    wait_until(cluster, "the leader surveys", || !surveyors.lock().is_empty()).await;
    cluster.sleep(FAILURE_TIMEOUT / 3).await;
    surveyors.lock()[0]
}

/// Delays the selected surveys beyond their timeout, but not so long that the call fails.
fn delay_surveys(
    cluster: &Cluster,
    is_selected: impl Fn(&Message<'_>) -> bool + Send + 'static,
) -> FaultId {
    cluster.get_network().add_filter(move |message| match message.decode_request() {
        Some(request) if is_survey(&request) && is_selected(message) => {
            Verdict::Delay(FAILURE_TIMEOUT * 3 / 2)
        }
        _ => Verdict::Deliver,
    })
}

#[test]
fn followers_keep_reporting_a_failure_to_a_leader_whose_survey_does_not_arrive() {
    run_on_range(20, async |cluster, holders, _| {
        cluster.sleep(FAILURE_TIMEOUT * 30).await;
        let leader = find_leader(cluster).await;
        let failed_peer = *holders.iter().find(|holder| **holder != leader).unwrap();
        // To the followers, this looks like a leader that has not heard of the failure.
        let delay = delay_surveys(cluster, |_| true);
        let reminders = record_requests(cluster, |message, request| {
            matches!(request, Request::Range(_, RangeRequest::RequestCheck(_))).then_some((
                message.source,
                message.target,
                message.time,
            ))
        });
        let epoch = get_descriptor(cluster).epoch;
        cluster.crash_peer(failed_peer, CrashKind::PowerLoss);
        wait_until(cluster, "a follower asks for a survey", || !reminders.lock().is_empty()).await;
        let (follower, target, time) = reminders.lock()[0];
        assert_eq!((target, get_descriptor(cluster).epoch), (leader, epoch));
        let is_repeated = || {
            reminders.lock().iter().any(|&(source, _, later_time)| {
                source == follower && later_time > time + FAILURE_TIMEOUT / 2
            })
        };
        let timeout = FAILURE_TIMEOUT * 5 / 4;
        assert!(cluster.wait_until(timeout, is_repeated).await, "p{follower} asked only once");
        cluster.get_network().remove_fault(delay);
        wait_until_replaced(cluster, failed_peer).await;
    });
}

#[test]
fn one_failed_call_does_not_replace_a_holder_although_the_return_grace_is_zero() {
    assert_only_a_kill_replaces_a_holder_at_once(false);
}

#[test]
fn holder_that_is_killed_during_a_survey_and_a_put_is_replaced_at_once() {
    assert_only_a_kill_replaces_a_holder_at_once(true);
}

fn assert_only_a_kill_replaces_a_holder_at_once(puts_after_kill: bool) {
    run_on_range(32, async |cluster, _, outsiders| {
        // The grace is zero once 16 peers have stayed away.
        outsiders[..16].iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        cluster.sleep(FAILURE_TIMEOUT * 30).await;
        wait_until_stable(cluster).await;
        let (leader, descriptor) = (find_leader(cluster).await, get_descriptor(cluster));
        let holders = cluster.list_holders(KEY.as_bytes());
        let failed_peer = *holders.iter().find(|holder| **holder != leader).unwrap();
        let has_failed = Arc::new(Mutex::new(false));
        let writer = has_failed.clone();
        block_requests(cluster, move |message, request| {
            message.target == failed_peer
                && matches!(request, RangeRequest::Survey(_))
                && !std::mem::replace(&mut writer.lock(), true)
        });
        wait_until(cluster, "a survey fails", || *has_failed.lock()).await;
        cluster.sleep(FAILURE_TIMEOUT * 3).await;
        assert_eq!(get_descriptor(cluster), descriptor);

        if puts_after_kill {
            let surveys = record_requests(cluster, move |message, request| {
                (is_survey(&request) && message.target == failed_peer).then_some(())
            });
            // The answer to that survey is still on its way at the kill, and so is lost.
            cluster.get_network().add_filter(move |message| {
                match (message.source, message.target) == (failed_peer, leader) {
                    true => Verdict::Delay(FAILURE_TIMEOUT / 6),
                    false => Verdict::Deliver,
                }
            });
            wait_until(cluster, "the leader surveys", || !surveys.lock().is_empty()).await;
            cluster.sleep(FAILURE_TIMEOUT / 40).await;
        }
        // In an idle network, almost a failure timeout can pass before any peer calls the holder.
        let call_times = record_requests(cluster, move |message, _| {
            (message.target == failed_peer).then_some(message.time)
        });
        let kill_time = cluster.get_time();
        cluster.crash_peer(failed_peer, CrashKind::Kill);
        if puts_after_kill {
            put_value(cluster, leader, KEY).await;
        }
        wait_until_replaced(cluster, failed_peer).await;
        let call_time = call_times.lock()[0];
        assert!(call_time < kill_time + FAILURE_TIMEOUT, "the first call was at {call_time:?}");
        let delay = cluster.get_time() - call_time;
        assert!(delay < FAILURE_TIMEOUT, "expected a grace of zero, but waited {delay:?}");
    });
}

#[test]
fn unresponsive_holder_does_not_delay_the_surveys_of_other_ranges() {
    run_script(build_options(8), async |cluster| {
        cluster.start_network(14).await.unwrap();
        put_values(cluster, 0, 200, 10).await;
        wait_until_stable(cluster).await;
        let (unresponsive, restarted, range_count) = (1, 2, cluster.list_ranges().len());
        assert!(range_count >= 24, "{range_count} ranges do not fill the survey queues");
        let surveyed = record_requests(cluster, move |message, request| match request {
            Request::Range(range, RangeRequest::Survey(_)) if message.source == restarted => {
                Some(range.rectangle.interval.start)
            }
            _ => None,
        });
        delay_surveys(cluster, move |message| message.target == unresponsive);
        // A restarted holder surveys all its ranges.
        restart_peers(cluster, &[restarted]);
        cluster.sleep(FAILURE_TIMEOUT / 2).await;
        assert_eq!(BTreeSet::from_iter(surveyed.lock().clone()).len(), range_count);
    });
}

#[test]
fn only_a_peer_that_has_lost_the_network_counts_as_isolated() {
    run_on_range(15, async |cluster, _, outsiders| {
        let list_isolated_peers = || {
            Vec::from_iter((0..15).filter(|peer| cluster.get_node(*peer).unwrap().is_isolated()))
        };
        let others = Vec::from_iter((0..15).filter(|peer| *peer != outsiders[0]));
        let partition = cluster.get_network().add_partition(&outsiders[..1], &others);
        cluster.sleep(2 * FAILURE_TIMEOUT).await;
        for _ in 0..20 {
            cluster.sleep(FAILURE_TIMEOUT).await;
            assert_eq!(list_isolated_peers(), [outsiders[0]]);
        }
        cluster.get_network().remove_fault(partition);
        wait_until(cluster, "the peer has the network", || list_isolated_peers().is_empty()).await;
    });
}

#[test]
fn reads_avoid_silent_holders_before_they_are_suspected() {
    run_on_range(15, async |cluster, holders, outsiders| {
        let reader = outsiders[0];
        // One more than the spare holder of a read can replace.
        let silent_holders = [holders[3], holders[4]];
        let version = put_value(cluster, reader, KEY).await;
        let reads = record_requests(cluster, move |message, request| {
            let is_read = matches!(request, Request::Range(_, RangeRequest::ReadPage(_)));
            (is_read && message.source == reader && silent_holders.contains(&message.target))
                .then_some(())
        });
        cluster.sleep(FAILURE_TIMEOUT).await;
        let processes = silent_holders.map(|holder| cluster.get_process(holder).unwrap());
        processes.iter().for_each(|process| process.pause());
        for _ in 0..5 {
            assert_eq!(get_version(cluster, reader).await.unwrap(), Some(version));
        }
        assert_eq!(reads.lock().len(), 2);
        processes.iter().for_each(|process| process.resume());
        cluster.sleep(FAILURE_TIMEOUT).await;
        assert_eq!(get_version(cluster, reader).await.unwrap(), Some(version));
        assert_eq!(reads.lock().len(), 4);
    });
}

/// The first pause makes a check of the disk due, and the second interrupts it.
#[test]
fn pause_during_a_disk_check_is_no_disk_fault() {
    run_on_range(14, async |cluster, holders, _| {
        let processes = holders.iter().map(|&peer| cluster.get_process(peer).unwrap());
        for _ in 0..2 {
            processes.clone().for_each(|process| process.pause());
            cluster.sleep(3 * FAILURE_TIMEOUT).await;
            processes.clone().for_each(|process| process.resume());
            cluster.sleep(Duration::from_micros(100)).await;
        }
        for &peer in holders {
            let failure = cluster.get_node(peer).unwrap().get_status().last_store_failure;
            assert!(failure.is_none(), "p{peer} reports {failure:?}");
        }
    });
}
