//! Disks and CPUs that are slow for long. They may delay maintenance, but neither stop it nor cause it.

use dorado_sim::{Process, Slowness, check_idle_traffic};

use crate::fixture::*;

/// The two phases of Paxos exceed a failure timeout together, and most answers to a survey do alone.
const SLOW_DISK: Slowness =
    Slowness { commit_latency: Duration::from_millis(3600), poll_duration: Duration::ZERO };

fn list_peers(cluster: &Cluster) -> Vec<usize> {
    (0..cluster.get_peer_count()).collect()
}

/// Returns the holders of every range, by slot.
fn list_all_holders(cluster: &Cluster) -> Vec<Vec<dorado_core::PeerId>> {
    let list_ids = |range: &Arc<Descriptor>| range.slots.map(|slot| slot.contact.id).to_vec();
    cluster.list_ranges().iter().map(list_ids).collect()
}

/// Starts a put every `interval`, until the returned process is killed.
fn start_appends(cluster: &Cluster, interval: Duration) -> Process {
    let (process, cluster) = (cluster.create_process(), cluster.clone());
    let spawner = process.clone();
    process.as_runtime().spawn(async move {
        for number in 0.. {
            let (client, put) =
                (cluster.clone(), build_put(&cluster, &format!("{KEY}/{number:04}")));
            let request =
                async move { drop(client.write(client.choose_running_peer(), put).await) };
            spawner.as_runtime().spawn(request);
            cluster.sleep(interval).await;
        }
    });
    process
}

/// Waits until no slot has moved for longer than the searches for a move can be apart.
async fn wait_until_balanced(cluster: &Cluster) {
    for _ in 0..20 {
        let holders = list_all_holders(cluster);
        cluster.sleep(200 * FAILURE_TIMEOUT).await;
        if list_all_holders(cluster) == holders {
            return;
        }
    }
    panic!("slots keep moving");
}

#[test]
fn dead_holders_are_replaced_although_the_disks_of_a_quorum_are_slow() {
    for slow_count in [6, 22] {
        run_on_range(22, async |cluster, holders, outsiders| {
            let version = put_value(cluster, holders[0], KEY).await;
            cluster.set_slowness(&[holders, outsiders].concat()[..slow_count], SLOW_DISK);
            let load = start_appends(cluster, FAILURE_TIMEOUT / 4);
            for &peer in &holders[8..] {
                cluster.crash_peer(peer, CrashKind::Kill);
                let is_replaced = || !cluster.list_holders(KEY.as_bytes()).contains(&peer);
                let timeout = 20 * FAILURE_TIMEOUT;
                assert!(cluster.wait_until(timeout, is_replaced).await, "p{peer} has its slot");
                cluster.sleep(10 * FAILURE_TIMEOUT).await;
            }
            load.kill();
            check_idle_traffic(cluster, STEP_TIMEOUT).await.unwrap();
            assert_eq!(get_version(cluster, holders[0]).await, Ok(Some(version)));
            cluster.set_slowness(&list_peers(cluster), Slowness::default());
        });
    }
}

#[test]
fn written_range_leaves_slow_disks_but_an_idle_one_stays() {
    run_on_range(30, async |cluster, holders, _| {
        let slow_holders = &holders[..7];
        let count_slow_holders = || {
            let holders = cluster.list_holders(KEY.as_bytes());
            holders.iter().filter(|peer| slow_holders.contains(peer)).count()
        };
        cluster.set_slowness(slow_holders, SLOW_DISK);
        change_epoch(cluster, holders[13]).await;
        cluster.sleep(60 * FAILURE_TIMEOUT).await;
        assert_eq!(count_slow_holders(), 7);
        let load = start_appends(cluster, FAILURE_TIMEOUT / 4);
        let has_store_quorum = || count_slow_holders() <= 2;
        assert!(cluster.wait_until(20 * FAILURE_TIMEOUT, has_store_quorum).await);
        wait_until(cluster, "no holder is slow", || count_slow_holders() == 0).await;
        load.kill();
        check_idle_traffic(cluster, STEP_TIMEOUT).await.unwrap();
    });
}

#[test]
fn holders_whose_answers_are_late_keep_their_slots() {
    run_on_range(20, async |cluster, holders, _| {
        cluster.get_network().add_filter({
            let late_holders = holders[5..8].to_vec();
            move |message| match message.decode_range_request() {
                Some(RangeRequest::Survey(_)) if late_holders.contains(&message.target) => {
                    Verdict::Delay(FAILURE_TIMEOUT * 5 / 4)
                }
                _ => Verdict::Deliver,
            }
        });
        cluster.sleep(100 * FAILURE_TIMEOUT).await;
        assert_eq!(cluster.list_holders(KEY.as_bytes()), holders);
        let status = cluster.get_node(holders[0]).unwrap().get_status();
        assert_eq!(status.degraded_range_count, 0);
    });
}

#[test]
fn load_spreads_and_then_no_slot_enters_or_leaves_a_slow_disk() {
    for slow_count in [10, 30] {
        run_script(build_options(32), async |cluster| {
            cluster.start_network(30).await.unwrap();
            wait_until_stable(cluster).await;
            cluster.set_slowness(&list_peers(cluster)[..slow_count], SLOW_DISK);
            let load = start_appends(cluster, FAILURE_TIMEOUT / 2);
            cluster.sleep(150 * FAILURE_TIMEOUT).await;
            load.kill();
            let ranges = cluster.list_ranges();
            assert!(ranges.len() >= 4, "the load has {} ranges", ranges.len());
            cluster.sleep(40 * FAILURE_TIMEOUT).await;
            let holders = list_all_holders(cluster);
            let peers = std::collections::BTreeSet::from_iter(holders.concat());
            assert!(peers.len() > 14, "the load has stayed on its first holders");
            cluster.sleep(100 * FAILURE_TIMEOUT).await;
            let slow_ids = Vec::from_iter((0..slow_count).map(|peer| cluster.get_contact(peer).id));
            for (old, new) in holders.concat().iter().zip(&list_all_holders(cluster).concat()) {
                let is_slow = slow_ids.contains(old) || slow_ids.contains(new);
                assert!(old == new || !is_slow, "a slot has moved after the load");
            }
            check_idle_traffic(cluster, STEP_TIMEOUT).await.unwrap();
            assert!(cluster.list_ranges().iter().all(|range| range.spares.len() >= 14));
            cluster.set_slowness(&list_peers(cluster), Slowness::default());
        });
    }
}

#[test]
fn puts_succeed_although_their_commits_together_exceed_the_timeout() {
    assert_puts_succeed_on_slow_disks(Duration::from_secs(4), 14, SLOW_DISK);
}

#[test]
fn puts_succeed_within_the_default_timeout_although_syncs_take_a_second() {
    let slowness = Slowness { commit_latency: Duration::from_millis(2400), ..SLOW_DISK };
    for slow_count in [3, 14] {
        assert_puts_succeed_on_slow_disks(Duration::from_secs(4), slow_count, slowness);
    }
}

#[test]
#[should_panic(expected = "puts fail on slow disks")]
fn puts_succeed_although_one_commit_takes_longer_than_their_timeout() {
    assert_puts_succeed_on_slow_disks(Duration::from_millis(1500), 14, SLOW_DISK);
}

fn assert_puts_succeed_on_slow_disks(
    request_timeout: Duration,
    slow_count: usize,
    slowness: Slowness,
) {
    run_script(ClusterOptions { request_timeout, ..ClusterOptions::default() }, async |cluster| {
        cluster.start_network(14).await.unwrap();
        wait_until_stable(cluster).await;
        cluster.set_slowness(&list_peers(cluster)[..slow_count], slowness);
        let load = start_appends(cluster, FAILURE_TIMEOUT / 4);
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        let mut failure_count = 0;
        for index in 0..40 {
            let put = build_put(cluster, &format!("checked/{index}"));
            failure_count += usize::from(cluster.write(13, put).await.is_err());
        }
        assert_eq!(failure_count, 0, "puts fail on slow disks");
        load.kill();
        cluster.set_slowness(&list_peers(cluster), Slowness::default());
    });
}

/// Returns 8 puts that need a grant together.
fn build_bulk_batch(cluster: &Cluster, number: usize) -> Vec<Write> {
    let build_write = |index| Write {
        key: format!("{KEY}/{number:04}/{index}").into(),
        value: Some(cluster.generate_value(50_000)),
    };
    (0..8).map(build_write).collect()
}

#[test]
fn bulk_write_waits_for_the_grants_of_slow_holders() {
    run_on_range(15, async |cluster, _, outsiders| {
        let writer = outsiders[0];
        put_value(cluster, writer, KEY).await;
        let requests = record_requests(cluster, |message, request| match request {
            Request::Range(_, RangeRequest::RequestAdmission(_)) => Some((false, message.time)),
            Request::Range(_, RangeRequest::StoreFragments(_)) => Some((true, message.time)),
            _ => None,
        });
        cluster.get_network().add_filter(|message| match message.decode_range_request() {
            Some(RangeRequest::RequestAdmission(_)) => Verdict::Delay(FAILURE_TIMEOUT),
            _ => Verdict::Deliver,
        });
        let results = cluster.write_batch(writer, build_bulk_batch(cluster, 0)).await.unwrap();
        assert!(results[0].is_ok(), "{results:?}");
        let find_time = |is_store| requests.lock().iter().find(|r| r.0 == is_store).unwrap().1;
        assert!(find_time(true) >= find_time(false) + FAILURE_TIMEOUT, "no holder had granted");
    });
}

/// Starts 20 peers with a dozen balanced ranges, and returns their keys.
async fn start_balanced_network(cluster: &Cluster) -> Vec<Key> {
    cluster.start_network(20).await.unwrap();
    let keys = put_values(cluster, 0, 120, 100).await;
    wait_until_balanced(cluster).await;
    keys
}

fn set_poll_duration(cluster: &Cluster, milliseconds: u64) {
    let poll_duration = Duration::from_millis(milliseconds);
    cluster.set_slowness(&list_peers(cluster), Slowness { poll_duration, ..Slowness::default() });
}

/// Starts `client_count` clients that get `keys` in turn, until the returned process is killed.
fn start_gets(cluster: &Cluster, keys: &[Key], client_count: usize) -> Process {
    let process = cluster.create_process();
    for index in 0..client_count {
        let (cluster, keys) = (cluster.clone(), keys.to_vec());
        process.as_runtime().spawn(async move {
            for key in keys.iter().cycle().skip(index * 7) {
                let get = cluster.get(cluster.choose_running_peer(), key.clone());
                drop(futures::future::join(get, cluster.sleep(FAILURE_TIMEOUT / 3)).await);
            }
        });
    }
    process
}

#[test]
fn starved_cpus_replace_no_live_holder() {
    for (poll_duration_ms, client_count) in [(20, 200), (50, 40), (100, 20)] {
        run_script(build_options(16), async |cluster| {
            let keys = start_balanced_network(cluster).await;
            let holders = list_all_holders(cluster);
            set_poll_duration(cluster, poll_duration_ms);
            let load = start_gets(cluster, &keys, client_count);
            cluster.sleep(40 * FAILURE_TIMEOUT).await;
            load.kill();
            // That is about twice the CPU time that an idle peer needs.
            set_poll_duration(cluster, 10);
            cluster.sleep(10 * FAILURE_TIMEOUT).await;
            assert!(list_all_holders(cluster) == holders, "a live holder was replaced");
            for peer in list_peers(cluster) {
                let status = cluster.get_node(peer).unwrap().get_status();
                assert_eq!(status.degraded_range_count, 0, "the degraded ranges of p{peer}");
            }
            check_idle_traffic(cluster, STEP_TIMEOUT).await.unwrap();
        });
    }
}

#[test]
fn killed_holder_is_replaced_although_the_cpus_are_starved() {
    run_script(build_options(16), async |cluster| {
        let keys = start_balanced_network(cluster).await;
        let peer = cluster.list_holders(KEY.as_bytes())[3];
        set_poll_duration(cluster, 50);
        let load = start_gets(cluster, &keys, 40);
        cluster.sleep(10 * FAILURE_TIMEOUT).await;
        cluster.crash_peer(peer, CrashKind::Kill);
        wait_until_replaced(cluster, peer).await;
        load.kill();
        set_poll_duration(cluster, 0);
    });
}

#[test]
fn coordinator_on_a_saturated_machine_refuses_without_calls_while_repair_continues() {
    run_on_range(18, async |cluster, holders, outsiders| {
        let peer = outsiders[0];
        let version = put_value(cluster, peer, KEY).await;
        let duration = 40 * FAILURE_TIMEOUT;
        for process in list_peers(cluster).into_iter().filter_map(|p| cluster.get_process(p)) {
            process.report_cpu_contention(duration);
        }
        // The contention alone refuses no request.
        for _ in 0..3 {
            cluster.sleep(Duration::from_secs(1)).await;
            assert_eq!(get_version(cluster, peer).await, Ok(Some(version)));
        }

        let is_store = |request: &RangeRequest| matches!(request, RangeRequest::StoreFragments(_));
        let fault = block_requests(cluster, move |_, request| is_store(request));
        let slow_put = cluster.write(peer, build_put(cluster, "slow"));
        let later_get = async {
            cluster.sleep(Duration::from_millis(1200)).await;
            get_version(cluster, peer).await
        };
        let (_, result) = futures::future::join(slow_put, later_get).await;
        let is_refusal = |error: Option<ClientError>| {
            matches!(error, Some(ClientError::Request(RequestError::Overloaded(reason)))
                if reason.contains("waits for a CPU"))
        };
        assert!(is_refusal(result.err()));
        cluster.get_network().remove_fault(fault);

        let stores = record_requests(cluster, move |message, request| {
            matches!(request, Request::Range(_, request) if message.source == peer && is_store(&request))
                .then_some(())
        });
        assert!(is_refusal(cluster.write(peer, build_put(cluster, KEY)).await.err()));
        assert!(stores.lock().is_empty());
        cluster.crash_peer(holders[13], CrashKind::Kill);
        let is_replaced = || !cluster.list_holders(KEY.as_bytes()).contains(&holders[13]);
        assert!(cluster.wait_until(duration / 2, is_replaced).await);

        cluster.sleep(duration).await;
        assert_eq!(get_version(cluster, peer).await, Ok(Some(version)));
    });
}

/// Each wake-up of the coordinator is a whole timeout late, as on a starved CPU.
#[test]
fn put_ends_near_its_timeout_although_its_coordinator_is_starved() {
    run_on_range(14, async |cluster, holders, _| {
        put_value(cluster, holders[0], KEY).await;
        holders[9..].iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::PowerLoss));
        let (process, timeout) =
            (cluster.get_process(holders[0]).unwrap(), cluster.get_options().request_timeout);
        let put = cluster.write(holders[0], build_put(cluster, KEY));
        let starve_coordinator = async {
            for _ in 0..4 {
                cluster.sleep(Duration::from_millis(1)).await;
                process.pause();
                cluster.sleep(timeout).await;
                process.resume();
            }
        };
        let first = futures::future::select(Box::pin(put), Box::pin(starve_coordinator)).await;
        let has_ended = matches!(first, futures::future::Either::Left(_));
        drop(first);
        assert!(has_ended, "the put took 4 timeouts");
        process.resume();
        holders[9..].iter().for_each(|&peer| cluster.start_peer(peer));
    });
}
