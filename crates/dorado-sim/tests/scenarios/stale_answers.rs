//! Writes that wait for their last holder, while holders that have answered lose their disks.

use futures::future::join;

use crate::fixture::*;

/// Runs a write whose twelfth answer to the requests that `is_delayed` selects comes after the
/// disks of `lost_count` other holders were erased. Returns its result, and the number of holders
/// that were sent its entry.
async fn write_across_disk_losses(
    cluster: &Cluster,
    (holders, writer): (&[usize], usize),
    write: Write,
    is_delayed: fn(&RangeRequest) -> bool,
    lost_count: usize,
) -> (Result<dorado_node::WriteReceipt, ClientError>, usize) {
    block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
    cluster.get_network().add_partition(&[writer], &holders[12..]);
    let commits = record_requests(cluster, move |message, request| {
        let is_commit = matches!(request, Request::Range(_, RangeRequest::CommitEntries(_)));
        (is_commit && message.source == writer).then_some(())
    });
    let slow_holder = holders[11];
    cluster.get_network().add_filter(move |message| match message.decode_range_request() {
        Some(request) if message.target == slow_holder && is_delayed(&request) => {
            Verdict::Delay(FAILURE_TIMEOUT * 2 / 3)
        }
        _ => Verdict::Deliver,
    });
    let erase_disks = async {
        cluster.sleep(FAILURE_TIMEOUT / 3).await;
        for holder in &holders[..lost_count] {
            cluster.replace_disk(*holder, Default::default());
        }
    };
    let (result, ()) = join(cluster.write(writer, write), erase_disks).await;
    holders[..lost_count].iter().for_each(|holder| cluster.start_peer(*holder));
    (result, commits.lock().len())
}

#[test]
fn put_is_not_committed_after_holders_that_stored_it_are_lost() {
    for lost_count in [1, 3] {
        run_on_range(15, async |cluster, holders, outsiders| {
            let (result, commit_count) = write_across_disk_losses(
                cluster,
                (holders, outsiders[0]),
                build_put(cluster, KEY),
                |request| matches!(request, RangeRequest::StoreFragments(_)),
                lost_count,
            )
            .await;
            assert!(result.is_err(), "{} fragments exist: {result:?}", 12 - lost_count);
            assert_eq!(commit_count, 0);
        });
    }
}

#[test]
fn delete_is_not_acknowledged_after_a_holder_of_its_tombstone_is_lost() {
    run_on_range(15, async |cluster, holders, outsiders| {
        let (result, _) = write_across_disk_losses(
            cluster,
            (holders, outsiders[0]),
            Write { key: KEY.into(), value: None },
            |request| matches!(request, RangeRequest::CommitEntries(_)),
            1,
        )
        .await;
        assert!(result.is_err(), "11 tombstones exist: {result:?}");
    });
}

#[test]
fn put_is_not_acknowledged_after_a_holder_is_lost_between_its_rounds() {
    run_on_range(15, async |cluster, holders, outsiders| {
        block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
        cluster.get_network().add_partition(outsiders, &holders[12..]);
        let commits = record_requests(cluster, |_, request| {
            matches!(request, Request::Range(_, RangeRequest::CommitEntries(_))).then_some(())
        });
        cluster.get_network().add_filter(|message| match message.decode_range_request() {
            Some(RangeRequest::CommitEntries(_)) => Verdict::Delay(FAILURE_TIMEOUT / 2),
            _ => Verdict::Deliver,
        });
        let erase_disk = async {
            wait_until(cluster, "the commit is sent", || !commits.lock().is_empty()).await;
            cluster.replace_disk(holders[0], Default::default());
        };
        let put = cluster.write(outsiders[0], build_put(cluster, KEY));
        let (result, ()) = join(put, erase_disk).await;
        assert!(result.is_err(), "11 fragments exist: {result:?}");
        cluster.start_peer(holders[0]);
    });
}

/// A power loss closes no connection, and an answer counts for a sixth of the failure timeout.
#[test]
#[should_panic(expected = "a put with 11 fragments is acknowledged")]
fn put_is_not_acknowledged_after_a_holder_is_lost_silently_just_after_its_answer() {
    run_on_range(15, async |cluster, holders, outsiders| {
        block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
        cluster.get_network().add_partition(outsiders, &holders[12..]);
        let slow_holder = holders[11];
        cluster.get_network().add_filter(move |message| match message.decode_range_request() {
            Some(RangeRequest::CommitEntries(_)) if message.target == slow_holder => {
                Verdict::Delay(FAILURE_TIMEOUT / 20)
            }
            _ => Verdict::Deliver,
        });
        let has_entry = |holder: &usize| read_durable_version(cluster, *holder).is_some();
        let erase_disk = async {
            let deadline = cluster.get_time() + cluster.get_options().request_timeout;
            while !holders.iter().any(has_entry) && cluster.get_time() < deadline {
                cluster.sleep(Duration::from_millis(10)).await;
            }
            let lost_holder = holders.iter().copied().find(has_entry).unwrap();
            cluster.sleep(FAILURE_TIMEOUT / 30).await;
            assert!(!has_entry(&slow_holder), "expected the loss before the twelfth commit");
            cluster.crash_peer(lost_holder, CrashKind::PowerLoss);
            cluster.replace_disk(lost_holder, Default::default());
            lost_holder
        };
        let put = cluster.write(outsiders[0], build_put(cluster, KEY));
        let (result, lost_holder) = join(put, erase_disk).await;
        assert!(result.is_err(), "a put with 11 fragments is acknowledged: {result:?}");
        cluster.start_peer(lost_holder);
    });
}

/// The answers arrive while the coordinator is paused, and it handles them after the loss.
#[test]
fn put_is_not_committed_after_holders_are_lost_while_its_coordinator_is_paused() {
    run_on_range(15, async |cluster, holders, outsiders| {
        let writer = outsiders[0];
        block_requests(cluster, |_, request| matches!(request, RangeRequest::Prepare(_)));
        let version = put_value(cluster, writer, KEY).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        cluster.get_network().add_partition(&[writer], &holders[12..]);
        let fault =
            cluster.get_network().add_filter(|message| match message.decode_range_request() {
                Some(RangeRequest::StoreFragments(_)) => Verdict::Delay(FAILURE_TIMEOUT / 3),
                _ => Verdict::Deliver,
            });
        let erase_disks = async {
            cluster.sleep(FAILURE_TIMEOUT / 4).await;
            cluster.get_network().remove_fault(fault);
            let process = cluster.get_process(writer).unwrap();
            process.pause();
            cluster.sleep(FAILURE_TIMEOUT).await;
            for &holder in &holders[..3] {
                assert_eq!(cluster.read_durable_row(holder, KEY.as_bytes()).fragments.len(), 2);
                cluster.crash_peer(holder, CrashKind::PowerLoss);
                cluster.replace_disk(holder, Default::default());
            }
            process.resume();
        };
        let (result, ()) = join(cluster.write(writer, build_put(cluster, KEY)), erase_disks).await;
        assert!(result.is_err(), "9 fragments exist: {result:?}");
        assert_eq!(read_durable_version(cluster, holders[3]), Some(version));
        holders[..3].iter().for_each(|&holder| cluster.start_peer(holder));
    });
}
