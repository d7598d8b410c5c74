//! Faults of reads and writes that comparable systems have shipped.

use dorado_storage::MemoryFileSystem;
use futures::future::join;

use crate::fixture::*;

#[test]
fn scan_with_paused_holders_returns_every_key_or_names_the_gap() {
    for (paused_count, is_complete) in [(4, true), (5, false)] {
        run_on_range(15, async |cluster, holders, outsiders| {
            let keys = put_values(cluster, outsiders[0], 80, 100).await;
            let processes =
                holders[..paused_count].iter().map(|&p| cluster.get_process(p).unwrap());
            let pause = async {
                cluster.sleep(Duration::from_millis(300)).await;
                processes.clone().for_each(|process| process.pause());
                cluster.get_time()
            };
            // With a replacement, 10 holders would answer again.
            block_sync(cluster);
            let scan = async {
                let request = cluster.build_scan_request(KeyInterval::default());
                (cluster.scan(outsiders[0], request).await.unwrap(), cluster.get_time())
            };
            let (((records, summary), end_time), pause_time) = join(scan, pause).await;
            assert!(!records.is_empty() && pause_time < end_time, "expected a pause in mid-scan");
            assert_eq!(summary.missing.is_empty(), is_complete);
            for key in &keys {
                let is_missing = summary.missing.iter().any(|gap| gap.interval.contains_key(key));
                assert_ne!(records.iter().any(|record| record.key == *key), is_missing, "{key}");
            }
            processes.for_each(|process| process.resume());
        });
    }
}

#[test]
fn scan_through_every_peer_ignores_an_emptied_holder() {
    run_on_range(15, async |cluster, holders, _| {
        let keys = put_values(cluster, holders[0], 20, 100).await;
        block_sync(cluster);
        cluster.replace_disk(holders[0], MemoryFileSystem::new());
        cluster.start_peer(holders[0]);
        wait_until_ready(cluster, holders[0]).await;
        for peer in 0..cluster.get_peer_count() {
            assert_eq!(scan_all(cluster, peer).await, keys);
        }
        assert_eq!(cluster.list_holders(&keys[0]), holders);
        assert_eq!(cluster.read_durable_row(holders[0], &keys[0]).entry, None);
    });
}

#[test]
fn scan_with_a_stale_route_returns_every_key() {
    run_script(build_options(12), async |cluster| {
        cluster.start_network(15).await.unwrap();
        wait_for_spare_count(cluster, 1).await;
        wait_until_stable(cluster).await;
        let (cached, holders) = (get_descriptor(cluster), cluster.list_holders(KEY.as_bytes()));
        let reader = (0..15).find(|peer| !holders.contains(peer)).unwrap();
        assert!(scan_all(cluster, reader).await.is_empty());
        let partition = isolate_peers(cluster, &[reader]);
        let keys = put_values(cluster, holders[0], 60, 100).await;
        for _ in 0..10 {
            cluster.add_peer(Default::default());
        }
        let has_moved = || cluster.list_ranges().iter().all(|range| range.slots != cached.slots);
        wait_until(cluster, "the range splits", || cluster.list_ranges().len() >= 4).await;
        // Rebalancing alone may leave one part on its first holders.
        cluster.get_node(holders[13]).unwrap().set_leaving(true);
        wait_until(cluster, "every part moves", has_moved).await;
        let read_ranges = record_requests(cluster, move |message, request| match request {
            Request::Range(range, _) if message.source == reader => Some(range),
            _ => None,
        });
        cluster.get_network().remove_fault(partition);
        assert_eq!(scan_all(cluster, reader).await, keys);
        assert_eq!(read_ranges.lock()[0], cached.get_id());
    });
}

#[test]
fn overwrite_through_a_peer_with_an_earlier_clock_wins() {
    const DAY: Duration = Duration::from_secs(86_400);
    run_on_range(16, async |cluster, holders, outsiders| {
        let [ahead, behind] = [0, 1].map(|index| cluster.get_process(outsiders[index]).unwrap());
        ahead.advance_clock(4 * DAY);
        assert!(ahead.as_runtime().now() >= behind.as_runtime().now() + 2 * DAY);
        put_value(cluster, outsiders[0], KEY).await;
        let second = put_value(cluster, outsiders[1], KEY).await;
        for peer in [outsiders[0], outsiders[1], holders[0]] {
            assert_eq!(get_version(cluster, peer).await, Ok(Some(second)));
        }
    });
}

#[test]
fn key_deleted_while_a_holder_was_down_stays_absent() {
    run_on_range(14, async |cluster, holders, _| {
        let version = put_value(cluster, holders[0], KEY).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        cluster.crash_peer(holders[0], CrashKind::Kill);
        delete_key(cluster, holders[1], KEY).await;
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        assert_eq!(read_durable_version(cluster, holders[0]), Some(version));
        cluster.start_peer(holders[0]);
        wait_until_ready(cluster, holders[0]).await;
        for peer in holders.iter().chain(holders) {
            assert!(scan_all(cluster, *peer).await.is_empty());
            cluster.sleep(FAILURE_TIMEOUT / 2).await;
        }
    });
}

#[test]
fn peer_with_an_empty_or_old_disk_serves_the_newest_value() {
    for is_empty in [true, false] {
        run_on_range(14, async |cluster, holders, _| {
            let peer = holders[0];
            let old_version = put_value(cluster, peer, KEY).await;
            let disk = if is_empty { MemoryFileSystem::new() } else { cluster.snapshot_disk(peer) };
            let version = put_value(cluster, peer, KEY).await;
            let sync_fault = block_sync(cluster);
            cluster.replace_disk(peer, disk);
            assert_eq!(read_durable_version(cluster, peer), (!is_empty).then_some(old_version));
            cluster.start_peer(peer);
            let first_answer = get_version(cluster, peer).await;
            assert!(first_answer.is_err() || first_answer == Ok(Some(version)), "{first_answer:?}");
            wait_until_ready(cluster, peer).await;
            assert_eq!(get_version(cluster, peer).await, Ok(Some(version)));
            cluster.get_network().remove_fault(sync_fault);
            let is_synced = || read_durable_version(cluster, peer) == Some(version);
            wait_until(cluster, "the disk has the newest entry", is_synced).await;
        });
    }
}

#[test]
fn acknowledged_write_survives_power_loss_on_every_peer() {
    run_on_range(15, async |cluster, holders, outsiders| {
        let version = put_value(cluster, outsiders[0], KEY).await;
        restart_peers(cluster, &[holders, outsiders].concat());
        let epoch = get_descriptor(cluster).epoch;
        wait_until(cluster, "the holders return", || get_descriptor(cluster).epoch > epoch).await;
        wait_until_stable(cluster).await;
        assert_eq!(get_version(cluster, holders[0]).await, Ok(Some(version)));
    });
}

#[test]
fn write_that_reaches_eleven_holders_is_refused() {
    run_on_range(15, async |cluster, holders, outsiders| {
        block_placement(cluster, outsiders[0]);
        cluster.get_network().add_partition(outsiders, &holders[12..]);
        put_value(cluster, outsiders[0], KEY).await;
        cluster.get_network().add_partition(outsiders, &holders[11..]);
        let error = cluster.write(outsiders[0], build_put(cluster, KEY)).await.unwrap_err();
        assert!(matches!(error, ClientError::Request(RequestError::Unavailable(_))), "{error:?}");
        assert!(error.to_string().contains("11 of 14"), "{error}");
    });
}

#[test]
fn refusal_counts_the_reachable_holders_although_an_epoch_has_just_begun() {
    run_on_range(15, async |cluster, holders, outsiders| {
        let writer = outsiders[0];
        let epoch = get_descriptor(cluster).epoch;
        block_placement(cluster, writer);
        let is_repeated = Arc::new(Mutex::new(false));
        let flag = is_repeated.clone();
        cluster.get_network().add_filter(move |message| match message.decode_request() {
            Some(Request::Range(range, RangeRequest::StoreFragments(_))) if range.epoch > epoch => {
                *flag.lock() = true;
                Verdict::Delay(FAILURE_TIMEOUT)
            }
            _ => Verdict::Deliver,
        });
        let unreachable = holders[11..].to_vec();
        let fault = block_requests(cluster, move |message, request| {
            matches!(request, RangeRequest::StoreFragments(_))
                && unreachable.contains(&message.target)
        });
        let restarting = holders[13];
        let survey_times = record_requests(cluster, move |message, request| {
            let is_survey = matches!(request, Request::Range(_, RangeRequest::Survey(_)));
            (is_survey && message.target == restarting).then_some(message.time)
        });
        let change_epoch_late = async {
            cluster.sleep(cluster.get_options().request_timeout - FAILURE_TIMEOUT).await;
            // A survey whose reply is lost with the process would delay the epoch by its timeout.
            let is_answered = |time: &Duration| cluster.get_time() > *time + FAILURE_TIMEOUT / 30;
            wait_until(cluster, "no survey is in flight", || {
                survey_times.lock().iter().all(is_answered)
            })
            .await;
            change_epoch(cluster, restarting).await;
            // Once the three have the new descriptor, they redirect the writer's next retry.
            cluster.sleep(FAILURE_TIMEOUT / 10).await;
            cluster.get_network().remove_fault(fault);
        };
        let write = cluster.write(writer, build_put(cluster, KEY));
        let error = futures::future::join(write, change_epoch_late).await.0.unwrap_err();
        assert!(*is_repeated.lock(), "the writer did not learn the new epoch");
        assert!(error.to_string().contains("11 of 14"), "{error}");
    });
}
