//! Readings that expire. Every run also checks that no cutoff falls or exceeds the policy.

use dorado_core::retention::RetentionPolicy;

use crate::{
    fixture::*,
    hotspots::{build_hotspot_options, partition_station},
    loss_evidence::{propose_acceptances, restore_peers},
};

const DAY_S: u64 = 24 * 3600;
const YEAR_S: i64 = 365 * DAY_S as i64;
/// A run starts on 2027-01-01. All of these keys are in the range of [`KEY`].
const OLD_KEY: &str = "a/2026-01-01T00:00:00.000Z";
const LATER_OLD_KEY: &str = "a/2026-02-01T00:00:00.000Z";
const RECENT_KEY: &str = "a/2026-12-30T00:00:00.000Z";
const KEPT_KEYS: [&str; 4] = ["a/2026", RECENT_KEY, "a/notes", "b/2020-01-01T00:00:00.000Z"];

/// Keeps station `b` for ever.
fn create_policy(serial: u64, default_period_s: Option<u64>) -> RetentionPolicy {
    RetentionPolicy {
        serial,
        default_period_s,
        station_periods_s: [("b".into(), None)].into(),
        ..Default::default()
    }
}

async fn put_readings(cluster: &Cluster) {
    cluster.set_unix_time(Cluster::START_UNIX_TIME);
    for key in KEPT_KEYS.iter().chain([&OLD_KEY]) {
        put_value(cluster, 0, key).await;
    }
}

fn count_rows(cluster: &Cluster, key: &str) -> usize {
    let has_row =
        |peer: &usize| cluster.read_durable_row(*peer, key.as_bytes()) != Default::default();
    cluster.list_running_peers().into_iter().filter(has_row).count()
}

async fn wait_until_expired(cluster: &Cluster) {
    wait_until(cluster, "no disk has the old reading", || count_rows(cluster, OLD_KEY) == 0).await;
    assert_eq!(scan_all(cluster, cluster.choose_running_peer()).await, KEPT_KEYS.map(Key::from));
}

#[test]
fn old_reading_leaves_holders_and_spares_and_cannot_be_written_again() {
    run_on_range(20, async |cluster, _, outsiders| {
        put_readings(cluster).await;
        wait_until(cluster, "a spare has the reading", || count_rows(cluster, OLD_KEY) > 14).await;
        cluster.install_policy(outsiders[0], create_policy(1, Some(30 * DAY_S))).await.unwrap();
        wait_until_expired(cluster).await;
        for (prefix, has_cutoff) in [("a/", true), ("b/", false), (RECENT_KEY, false)] {
            let request = cluster.build_scan_request(KeyInterval::from_prefix(prefix));
            let (_, summary) = cluster.scan(outsiders[1], request).await.unwrap();
            let expected_s = cluster.get_unix_time().as_secs() / DAY_S * DAY_S - 30 * DAY_S;
            assert_eq!(summary.expired_before_s, has_cutoff.then_some(expected_s), "{prefix}");
        }

        cluster.install_policy(outsiders[0], create_policy(2, None)).await.unwrap();
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        let error = cluster.write(outsiders[2], build_put(cluster, OLD_KEY)).await.unwrap_err();
        let ClientError::Request(RequestError::Rejected(reason)) = error else { panic!("{error}") };
        assert!(reason.contains("expired"), "{reason}");
        put_value(cluster, outsiders[2], RECENT_KEY).await;
    });
}

#[test]
fn old_disks_bring_nothing_back() {
    run_on_range(14, async |cluster, holders, _| {
        put_readings(cluster).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        let snapshots: Vec<_> =
            holders[..3].iter().map(|&p| (p, cluster.snapshot_disk(p))).collect();
        cluster.install_policy(0, create_policy(1, Some(30 * DAY_S))).await.unwrap();
        wait_until_expired(cluster).await;
        snapshots.into_iter().for_each(|(peer, snapshot)| cluster.replace_disk(peer, snapshot));
        restart_peers(cluster, holders);
        assert_eq!(count_rows(cluster, OLD_KEY), 3);
        wait_until(cluster, "the rows are deleted", || count_rows(cluster, OLD_KEY) == 0).await;
        wait_until_stable(cluster).await;
        wait_until_expired(cluster).await;
    });
}

#[test]
fn eight_fast_clocks_delete_nothing_early() {
    let options = ClusterOptions { wall_clock_errors_s: vec![YEAR_S; 8], ..build_options(1000) };
    run_script(options, async |cluster| {
        cluster.start_network(14).await.unwrap();
        put_readings(cluster).await;
        cluster.install_policy(0, create_policy(1, Some(30 * DAY_S))).await.unwrap();
        // Each restart changes the epoch, and some change the leader.
        for peer in 0..14 {
            change_epoch(cluster, peer).await;
            cluster.sleep(10 * FAILURE_TIMEOUT).await;
        }
        wait_until_expired(cluster).await;
    });
}

#[test]
fn slow_clock_of_the_leader_delays_nothing() {
    for first_slow_peer in [0, 5, 9] {
        let wall_clock_errors_s = [vec![0; first_slow_peer], vec![-5 * YEAR_S; 5]].concat();
        run_script(
            ClusterOptions { wall_clock_errors_s, ..build_options(1000) },
            async |cluster| {
                cluster.start_network(14).await.unwrap();
                put_readings(cluster).await;
                cluster.install_policy(0, create_policy(1, Some(30 * DAY_S))).await.unwrap();
                wait_until_expired(cluster).await;
            },
        );
    }
}

#[test]
fn newest_policy_reaches_a_returning_peer_and_survives_a_restart_of_all() {
    run_on_range(16, async |cluster, _, outsiders| {
        let (older, newer) = (create_policy(1, Some(DAY_S)), create_policy(2, None));
        cluster.install_policy(0, older.clone()).await.unwrap();
        cluster.sleep(5 * FAILURE_TIMEOUT).await;
        cluster.crash_peer(outsiders[0], CrashKind::Kill);
        cluster.install_policy(outsiders[1], newer.clone()).await.unwrap();
        cluster.sleep(FAILURE_TIMEOUT).await;
        restart_peers(cluster, &Vec::from_iter(0..16));
        cluster.sleep(10 * FAILURE_TIMEOUT).await;

        let isolation = isolate_peers(cluster, &outsiders[..1]);
        let read_policy = async |node: dorado_node::Node| Ok(node.read_retention_policy().await);
        assert_eq!(cluster.run_request(outsiders[0], "read_policy", read_policy).await, Ok(newer));
        cluster.get_network().remove_fault(isolation);
        let error = cluster.install_policy(outsiders[0], older).await.unwrap_err();
        assert!(error.to_string().contains("serial 2 is newer"), "{error}");
    });
}

#[test]
fn policy_of_another_root_key_is_refused() {
    run_on_range(14, async |cluster, _, _| {
        let signed =
            dorado_net::RootKey::from_seed([1; 32]).sign_policy(create_policy(1, Some(DAY_S)));
        let signed = dorado_core::packing::encode(&signed);
        let install = async move |node: dorado_node::Node| {
            node.install_retention_policy(&signed, STEP_TIMEOUT).await
        };
        let error = cluster.run_request(0, "install_policy", install).await.unwrap_err();
        assert!(error.to_string().contains("root key"), "{error}");
    });
}

#[test]
fn steady_writes_keep_the_rows_and_ranges_flat() {
    const PERIOD_S: u64 = 300;
    const WRITE_INTERVAL_S: u64 = 5;
    const STATIONS: [&str; 3] = ["a", "c", "d"];
    run_script(build_options(48), async |cluster| {
        cluster.set_unix_time(Cluster::START_UNIX_TIME);
        cluster.start_network(16).await.unwrap();
        cluster.install_policy(0, create_policy(1, Some(PERIOD_S))).await.unwrap();
        let mut range_counts = Vec::new();
        while cluster.get_time().as_secs() < 6 * PERIOD_S {
            let (minute, second) =
                (cluster.get_time().as_secs() / 60, cluster.get_time().as_secs() % 60);
            let create_put = |name| {
                build_put(cluster, &format!("{name}/2027-01-01T00:{minute:02}:{second:02}.000Z"))
            };
            let results = cluster.write_batch(0, STATIONS.map(create_put).into()).await.unwrap();
            assert!(results.iter().all(Result::is_ok), "{results:?}");
            cluster.sleep(Duration::from_secs(WRITE_INTERVAL_S)).await;
            range_counts.push(cluster.list_ranges().len());
        }
        let kept_count = STATIONS.len() * (PERIOD_S / WRITE_INTERVAL_S) as usize;
        let key_count = scan_all(cluster, 1).await.len();
        assert!((kept_count * 9 / 10..kept_count * 5 / 4).contains(&key_count), "{key_count} keys");
        let (earlier, later) = range_counts.split_at(range_counts.len() / 2);
        assert!(
            later.iter().max() <= earlier.iter().max().map(|count| count + 2).as_ref(),
            "{range_counts:?}"
        );
        cluster.install_policy(0, create_policy(2, None)).await.unwrap();
    });
}

#[test]
fn expired_key_is_absent_in_an_open_loss() {
    let report = run_scenario(disable_spares(build_options(1000)), async |cluster| {
        cluster.start_network(28).await.unwrap();
        put_readings(cluster).await;
        cluster.install_policy(0, create_policy(1, Some(30 * DAY_S))).await.unwrap();
        wait_until_expired(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        let outsiders: Vec<_> = (0..28).filter(|peer| !holders.contains(peer)).collect();
        holders[..6].iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        let declaration = cluster.propose_loss_declaration(outsiders[0], KEY.into(), 1).await;
        cluster.install_descriptor(outsiders[0], declaration.unwrap().descriptor).await.unwrap();
        put_value(cluster, outsiders[0], KEY).await;
        assert!(cluster.get(outsiders[0], RECENT_KEY.into()).await.is_err());
        assert_eq!(cluster.get(outsiders[0], OLD_KEY.into()).await, Ok(None));
        Ok(())
    });
    assert_eq!(report.result, Ok(()));
}

#[test]
fn merge_of_partitions_expires_no_reading_that_the_policy_keeps() {
    run_script(build_hotspot_options(), async |cluster| {
        cluster.set_unix_time(Cluster::START_UNIX_TIME);
        let writers = partition_station(cluster).await;
        let merge_block =
            block_requests(cluster, |_, request| matches!(request, RangeRequest::RequestMerge(_)));
        writers.kill();
        cluster.sleep(100 * FAILURE_TIMEOUT).await;
        let old_keys = (0..60).map(|second| format!("b/2026-01-01T00:00:{second:02}.000Z"));
        let old_keys: Vec<_> = old_keys.collect();
        put_value(cluster, 0, &old_keys[0]).await;
        let policy =
            RetentionPolicy { serial: 1, default_period_s: Some(DAY_S), ..Default::default() };
        cluster.install_policy(0, policy).await.unwrap();
        wait_until(cluster, "the reading is deleted", || count_rows(cluster, &old_keys[0]) == 0)
            .await;
        cluster.install_policy(0, create_policy(2, None)).await.unwrap();
        cluster.sleep(10 * FAILURE_TIMEOUT).await;

        // The other partitions had nothing to delete, so they still accept old readings.
        let ranges = cluster.list_ranges();
        let is_writable = |key: &&String| {
            let key = key.as_bytes();
            ranges.iter().any(|range| range.contains_key(key) && !range.cutoffs.is_expired(key))
        };
        let kept_keys: Vec<_> = old_keys.iter().filter(is_writable).collect();
        assert!(!kept_keys.is_empty(), "{ranges:?}");
        for key in &kept_keys {
            put_value(cluster, 0, key).await;
        }
        cluster.get_network().remove_fault(merge_block);
        cluster.sleep(200 * FAILURE_TIMEOUT).await;
        for key in kept_keys {
            assert!(cluster.get(0, key.as_str().into()).await.unwrap().is_some(), "{key}");
        }

        let policy =
            RetentionPolicy { serial: 3, default_period_s: Some(DAY_S), ..Default::default() };
        cluster.install_policy(0, policy).await.unwrap();
        let is_merged = || cluster.list_ranges().iter().all(|range| !range.is_partition());
        assert!(cluster.wait_until(300 * FAILURE_TIMEOUT, is_merged).await);
    });
}

#[test]
fn acceptance_applies_a_policy_that_no_backup_has() {
    let options = ClusterOptions { wall_clock_errors_s: vec![YEAR_S; 8], ..build_options(1000) };
    run_script(options, async |cluster| {
        cluster.start_network(14).await.unwrap();
        put_readings(cluster).await;
        restore_peers(cluster, &Vec::from_iter(0..14));
        cluster.sleep(12 * FAILURE_TIMEOUT).await;
        cluster.install_policy(0, create_policy(1, Some(30 * DAY_S))).await.unwrap();
        let acceptance = propose_acceptances(cluster, 0, 1).await.unwrap().declarations.remove(0);
        let accepted: Descriptor = dorado_core::packing::decode(&acceptance.descriptor).unwrap();
        assert!(accepted.cutoffs.is_expired(OLD_KEY.as_bytes()), "{accepted:?}");
        cluster.install_descriptor(0, acceptance.descriptor).await.unwrap();
        wait_until_expired(cluster).await;
    });
}

/// Leaves a rise of the cutoff accepted by `acceptor_count` holders, lengthens the period, and puts an old
/// reading. That must be refused, or else outlast the decision.
fn check_put_during_undecided_rise(acceptor_count: usize) {
    run_on_range(14, async move |cluster, holders, _| {
        put_readings(cluster).await;
        cluster.sleep(100 * FAILURE_TIMEOUT).await;
        let is_accept = |request: &RangeRequest| matches!(request, RangeRequest::Accept(_));
        let accepts = record_requests(cluster, move |_, request| {
            matches!(request, Request::Range(_, request) if is_accept(&request)).then_some(())
        });
        let blocked_peers = holders[acceptor_count..].to_vec();
        let block = block_requests(cluster, move |message, request| {
            is_accept(request) && blocked_peers.contains(&message.target)
        });
        cluster.install_policy(0, create_policy(1, Some(30 * DAY_S))).await.unwrap();
        wait_until(cluster, "the rise is proposed", || !accepts.lock().is_empty()).await;
        cluster.install_policy(0, create_policy(2, None)).await.unwrap();
        cluster.sleep(10 * FAILURE_TIMEOUT).await;

        let key = LATER_OLD_KEY;
        let is_acknowledged = cluster.write(0, build_put(cluster, key)).await.is_ok();
        cluster.get_network().remove_fault(block);
        cluster.sleep(100 * FAILURE_TIMEOUT).await;
        let is_stored = cluster.get(0, key.into()).await.unwrap().is_some();
        assert!(is_stored || !is_acknowledged, "an acknowledged reading expired under `forever`");
    });
}

#[test]
fn undecided_rise_deletes_no_reading_that_is_acknowledged_later() {
    check_put_during_undecided_rise(8);
}

#[test]
fn rise_that_only_two_holders_have_accepted_deletes_no_later_reading() {
    check_put_during_undecided_rise(2);
}

/// The rise is planned under the shorter period, but no holder hears of it before the put.
#[test]
fn rise_whose_prepare_is_delayed_deletes_no_later_reading() {
    run_on_range(14, async |cluster, _, _| {
        put_readings(cluster).await;
        cluster.sleep(100 * FAILURE_TIMEOUT).await;
        let prepares = record_requests(cluster, |_, request| {
            matches!(request, Request::Range(_, RangeRequest::Prepare(_))).then_some(())
        });
        cluster.get_network().add_filter(|message| match message.decode_range_request() {
            Some(RangeRequest::Prepare(_)) => Verdict::Delay(FAILURE_TIMEOUT),
            _ => Verdict::Deliver,
        });
        cluster.install_policy(0, create_policy(1, Some(30 * DAY_S))).await.unwrap();
        wait_until(cluster, "the rise is prepared", || !prepares.lock().is_empty()).await;
        cluster.install_policy(0, create_policy(2, None)).await.unwrap();
        put_value(cluster, 0, LATER_OLD_KEY).await;
        cluster.sleep(100 * FAILURE_TIMEOUT).await;
        let record = cluster.get(0, LATER_OLD_KEY.into()).await.unwrap();
        assert!(record.is_some(), "an acknowledged reading expired under `forever`");
        // The abandoned rise refuses no write any more.
        put_value(cluster, 0, OLD_KEY).await;
    });
}
