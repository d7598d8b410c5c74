//! Many writers of one key, at the round trips of home connections.

use dorado_node::{Condition, WriteRequest};
use futures::future::{join, join_all};

use crate::fixture::*;

const PEER_COUNT: usize = 16;
const PUTS_PER_SECOND: u32 = 50;
/// The default of the HTTP API.
const TIMEOUT: Duration = Duration::from_secs(10);

/// Gives each link a round trip from 40 to 160 ms. The higher a peer's index is, the longer are its links.
fn delay_links(cluster: &Cluster) {
    cluster.get_network().add_filter(|message| {
        Verdict::Delay(Duration::from_millis(20 + 2 * (message.source + message.target) as u64))
    });
}

/// Starts a write of `KEY` from `create_write` at a constant rate, through the first `peer_count` peers, and
/// requires that each succeeds, as well as concurrent gets and scans.
fn check_constant_load(peer_count: usize, create_write: impl Fn(&Cluster, u32) -> Write) {
    run_on_range(PEER_COUNT, async |cluster, _, _| {
        let key_count = put_values(cluster, 0, 8, 100).await.len();
        put_value(cluster, 0, KEY).await;
        delay_links(cluster);
        let writes = (0..10 * PUTS_PER_SECOND).map(async |index| {
            cluster.sleep(Duration::from_secs(1) * index / PUTS_PER_SECOND).await;
            let (write, start_time) = (create_write(cluster, index), cluster.get_time());
            cluster.write_with_timeout(index as usize % peer_count, write, TIMEOUT).await.unwrap();
            cluster.get_time() - start_time
        });
        let reads = (0..50).map(async |index| {
            cluster.sleep(Duration::from_millis(200) * index).await;
            let peer = index as usize % PEER_COUNT;
            get_version(cluster, peer).await.unwrap();
            assert!(scan_all(cluster, peer).await.len() >= key_count);
        });
        let (mut durations, _) = join(join_all(writes), join_all(reads)).await;
        durations.sort();
        println!("median {:?}, maximum {:?}", durations[durations.len() / 2], durations.last());
    });
}

#[test]
fn puts_of_one_key_through_many_peers_all_succeed() {
    check_constant_load(PEER_COUNT, |cluster, _| build_put(cluster, KEY));
}

#[test]
fn puts_of_one_key_through_one_peer_all_succeed() {
    check_constant_load(1, |cluster, _| build_put(cluster, KEY));
}

#[test]
fn puts_and_deletes_of_one_key_all_succeed() {
    check_constant_load(PEER_COUNT, |cluster, index| match index % 3 {
        0 => Write { key: KEY.into(), value: None },
        _ => build_put(cluster, KEY),
    });
}

/// Runs a client at each of `peers` that replaces the version that it last saw. A winner continues from its
/// own version at once, whereas the others first get the key.
fn check_conditional_shares(peers: [usize; 8]) {
    run_on_range(PEER_COUNT, async |cluster, _, _| {
        put_value(cluster, 0, KEY).await;
        delay_links(cluster);
        let deadline = cluster.get_time() + Duration::from_secs(400);
        let clients = peers.map(async |peer| {
            let (mut own_version, mut success_count) = (None, 0);
            while cluster.get_time() < deadline {
                let version = match own_version.take() {
                    Some(version) => version,
                    None => get_version(cluster, peer).await.unwrap().unwrap(),
                };
                let condition = Condition::HasVersion(version);
                let request = WriteRequest { write: build_put(cluster, KEY), condition };
                match cluster.write_with_timeout(peer, request, TIMEOUT).await {
                    Err(ClientError::Request(RequestError::ConditionFailed { .. })) => {}
                    result => {
                        own_version = Some(result.unwrap().version);
                        success_count += 1;
                    }
                }
            }
            success_count
        });
        let counts: Vec<usize> = join_all(clients).await;
        println!("{counts:?}");
        let total_count: usize = counts.iter().sum();
        assert!(counts.iter().all(|count| 4 * count * peers.len() > total_count), "{counts:?}");
    });
}

#[test]
fn conditional_writers_at_unequal_distances_each_get_a_quarter_of_an_equal_share() {
    check_conditional_shares([0, 2, 4, 6, 9, 11, 13, 15]);
}

#[test]
fn conditional_writers_of_one_peer_each_get_a_quarter_of_an_equal_share() {
    check_conditional_shares([3; 8]);
}

#[test]
fn put_of_a_present_key_gets_a_ballot_among_unconditional_puts() {
    run_on_range(PEER_COUNT, async |cluster, _, _| {
        put_value(cluster, 0, KEY).await;
        delay_links(cluster);
        let puts = (0..20 * PUTS_PER_SECOND).map(async |index| {
            cluster.sleep(Duration::from_secs(1) * index / PUTS_PER_SECOND).await;
            // The conditional write hides whether a preempted put has taken effect.
            drop(cluster.write(index as usize % PEER_COUNT, build_put(cluster, KEY)).await);
        });
        let put_if_present = async {
            cluster.sleep(Duration::from_secs(1)).await;
            let request =
                WriteRequest { write: build_put(cluster, KEY), condition: Condition::IsPresent };
            cluster.write_with_timeout(0, request, TIMEOUT).await
        };
        // A put that preempts its accept hides its outcome.
        if let Err(error) = join(join_all(puts), put_if_present).await.1 {
            assert!(error.to_string().contains("hide whether"), "{error}");
        }
    });
}

#[test]
fn write_that_times_out_behind_competitors_names_them() {
    run_on_range(PEER_COUNT, async |cluster, _, _| {
        put_value(cluster, 0, KEY).await;
        delay_links(cluster);
        let writes = (0..40).map(async |index| {
            let timeout = Duration::from_millis(350 + 5 * index as u64);
            cluster.write_with_timeout(index % PEER_COUNT, build_put(cluster, KEY), timeout).await
        });
        let errors = Vec::from_iter(join_all(writes).await.into_iter().filter_map(Result::err));
        assert!(!errors.is_empty());
        for error in errors {
            assert!(error.to_string().contains("other writes of its key"), "{error}");
        }
    });
}
