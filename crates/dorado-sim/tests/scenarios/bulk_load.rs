//! A storm during or after a bulk load, which lands on the holders of the first range.

use dorado_sim::{FragmentLedger, LinkOptions, Slowness};

use crate::fixture::*;

const PEER_COUNT: usize = 40;
/// 15% of the peers.
const DEPARTURE_COUNT: usize = 6;
const DEPARTURE_INTERVAL: Duration = Duration::from_secs(9);

/// Loads 30 MB, waits for `storm_delay`, kills holders of the first range, and reads every value.
fn run_storm_after_load(storm_delay: Duration) {
    let options = ClusterOptions { durability_check_share: 0.0, ..build_options(20) };
    run_script(options, async |cluster| {
        for _ in 0..PEER_COUNT {
            cluster
                .add_peer(LinkOptions { uplink_bytes_per_second: 100_000, ..Default::default() });
        }
        cluster.initialize_network().await.unwrap();
        let first_holders = cluster.list_holders(KEY.as_bytes());
        let link = LinkOptions { uplink_bytes_per_second: 100_000_000, ..Default::default() };
        let client = cluster.add_peer(link);
        block_placement(cluster, client);
        wait_until_ready(cluster, client).await;
        let keys = put_values(cluster, client, 300, 100_000).await;
        cluster.sleep(storm_delay).await;
        for &peer in &first_holders[..DEPARTURE_COUNT] {
            cluster.crash_peer(peer, CrashKind::Kill);
            cluster.sleep(DEPARTURE_INTERVAL).await;
        }
        cluster.sleep(40 * FAILURE_TIMEOUT).await;
        for key in keys {
            let result = cluster.get(client, key).await.map(drop);
            assert!(result.is_ok(), "a value is lost in a storm after a bulk load: {result:?}");
        }
    });
}

#[test]
fn storm_loses_no_value_once_a_bulk_load_has_spread() {
    run_storm_after_load(100 * FAILURE_TIMEOUT);
}

#[test]
fn storm_loses_no_value_immediately_after_a_bulk_load() {
    run_storm_after_load(Duration::ZERO);
}

/// Each writer stays within the allowance of its peer, so none asks for a grant by itself. Together they
/// send each first holder fragments at 90% of its uplink, which also carries the moves and the repairs.
#[test]
fn storm_loses_no_value_during_a_load_within_the_allowances() {
    const WRITER_COUNT: usize = 9;
    const UPLINK_BYTES_PER_SECOND: u64 = 100_000;
    let configure_node = build_options(20).configure_node;
    let options = ClusterOptions {
        durability_check_share: 0.0,
        configure_node: Arc::new(move |config| {
            configure_node(config);
            config.upload_bytes_per_second = Some(UPLINK_BYTES_PER_SECOND);
        }),
        ..ClusterOptions::default()
    };
    run_script(options, async |cluster| {
        let add_peer = |uplink_bytes_per_second| {
            cluster.add_peer(LinkOptions { uplink_bytes_per_second, ..Default::default() })
        };
        let peers = Vec::from_iter((0..PEER_COUNT).map(|_| add_peer(UPLINK_BYTES_PER_SECOND)));
        cluster.initialize_network().await.unwrap();
        let first_holders = cluster.list_holders(KEY.as_bytes());
        let slowness = Slowness {
            commit_latency: Duration::from_millis(100),
            poll_duration: Duration::from_micros(500),
        };
        cluster.set_slowness(&peers, slowness);
        let writers = Vec::from_iter((0..WRITER_COUNT).map(|_| add_peer(100_000_000)));
        writers.iter().for_each(|writer| _ = block_placement(cluster, *writer));
        let (ledger, load) =
            (Arc::new(Mutex::new(FragmentLedger::default())), cluster.create_process());
        for writer in writers {
            wait_until_ready(cluster, writer).await;
            load.as_runtime().spawn(append_values(cluster.clone(), writer, ledger.clone()));
        }
        cluster.sleep(15 * FAILURE_TIMEOUT).await;
        ledger.lock().audit_disks(cluster, &[]).unwrap();
        for &peer in &first_holders[..DEPARTURE_COUNT] {
            cluster.crash_peer(peer, CrashKind::Kill);
            cluster.sleep(Duration::from_secs(4)).await;
            ledger.lock().audit_disks(cluster, &[peer]).unwrap();
        }
        load.kill();
        cluster.sleep(40 * FAILURE_TIMEOUT).await;
        let mut ledger = ledger.lock();
        ledger.audit_disks(cluster, &[]).unwrap();
        for (key, account) in ledger.list_accounts() {
            assert_eq!(account.stored_indexes, dorado_core::SlotSet::ALL, "{key:?}: {account:?}");
        }
    });
}

/// Starts a put of 100 KB through `writer` each second, or once the last one has ended.
async fn append_values(cluster: Cluster, writer: usize, ledger: Arc<Mutex<FragmentLedger>>) {
    for index in 0.. {
        let key = Key::from(format!("{writer}/{index:04}"));
        let put = Write { key: key.clone(), value: Some(cluster.generate_value(100_000)) };
        let interval = cluster.sleep(Duration::from_secs(1));
        if let (Ok(receipt), ()) = futures::join!(cluster.write(writer, put), interval) {
            ledger.lock().record_write(key, receipt.version.write_id);
        }
    }
}
