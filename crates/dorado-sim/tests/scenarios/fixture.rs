//! The steps that scenarios share. A step that does not happen in time panics.

pub use std::{sync::Arc, time::Duration};

pub use dorado_core::{Descriptor, Key, KeyInterval, Version};
pub use dorado_node::{RequestError, Write};
pub use dorado_sim::{
    ClientError, Cluster, ClusterOptions, CrashKind, FaultId, Message, Verdict,
    messages::{PeerRequest, RangeRequest, Request},
};
use dorado_sim::{Report, Violation, build_trace_subscriber, check_recovery};
pub use parking_lot::Mutex;

const SEED_VARIABLE: &str = "DORADO_SCENARIO_SEED";
/// Selects the events that a run prints, in the syntax of `RUST_LOG`.
const TRACE_VARIABLE: &str = "DORADO_SCENARIO_TRACE";
pub const KEY: &str = "key";
/// That of `ClusterOptions::default()`.
pub const FAILURE_TIMEOUT: Duration = Duration::from_secs(3);
/// The virtual time within which every awaited step must happen.
pub const STEP_TIMEOUT: Duration = Duration::from_secs(600);

/// Returns options under which a range splits at `entry_limit` entries.
pub fn build_options(entry_limit: u64) -> ClusterOptions {
    ClusterOptions {
        durability_check_share: 0.05,
        configure_node: Arc::new(move |config| {
            config.range_entry_limit = entry_limit;
            config.page_entry_limit = 8;
        }),
        ..ClusterOptions::default()
    }
}

/// Returns `options` for a network that has no room for spares. A new holder then starts without
/// fragments, and a former one hands off all of its own.
pub fn disable_spares(options: ClusterOptions) -> ClusterOptions {
    let configure_node = options.configure_node.clone();
    ClusterOptions {
        configure_node: Arc::new(move |config| {
            configure_node(config);
            config.keeps_spares = false;
        }),
        ..options
    }
}

thread_local! {
    static PINNED_SEED: std::cell::Cell<Option<u64>> = const { std::cell::Cell::new(None) };
}

/// Makes the calling test ignore `DORADO_SCENARIO_SEED`. It is only for the tests of a known issue
/// that does not show with every seed.
pub fn pin_seed(seed: u64) {
    PINNED_SEED.set(Some(seed));
}

/// Returns the pinned seed, or else that in `DORADO_SCENARIO_SEED`, or else 0.
pub fn get_seed() -> u64 {
    let seed = std::env::var(SEED_VARIABLE).map_or(0, |text| {
        text.parse().unwrap_or_else(|_| panic!("{SEED_VARIABLE} is {text:?}, expected an integer"))
    });
    PINNED_SEED.get().unwrap_or(seed)
}

/// Runs `scenario` with the seed of [`get_seed`].
pub fn run_scenario(
    options: ClusterOptions,
    scenario: impl AsyncFnOnce(&Cluster) -> Result<(), Violation>,
) -> Report {
    let seed = get_seed();
    // The test harness shows this line with each failure.
    println!("{SEED_VARIABLE}={seed}");
    let _subscriber = std::env::var(TRACE_VARIABLE).ok().map(|filter| {
        tracing::subscriber::set_default(build_trace_subscriber(filter.parse().unwrap()))
    });
    dorado_sim::run_scenario(seed, options, scenario)
}

/// Runs `script` on an empty cluster, and then checks that the cluster recovers.
pub fn run_script(options: ClusterOptions, script: impl AsyncFnOnce(&Cluster)) {
    let report = run_scenario(options, async |cluster| {
        script(cluster).await;
        cluster.get_network().remove_all_faults();
        check_recovery(cluster, STEP_TIMEOUT).await
    });
    assert_eq!(report.result, Ok(()));
}

/// Runs `script` on one range. It receives the 14 holders by slot, and the other peers, whose
/// requests all pass the network's filters. Up to 14 of those are spares.
pub fn run_on_range(peer_count: usize, script: impl AsyncFnOnce(&Cluster, &[usize], &[usize])) {
    run_on_first_range(build_options(1000), peer_count, (peer_count - 14).min(14), script)
}

/// Does the same in a network that has no room for spares.
pub fn run_on_range_without_spares(
    peer_count: usize,
    script: impl AsyncFnOnce(&Cluster, &[usize], &[usize]),
) {
    run_on_first_range(disable_spares(build_options(1000)), peer_count, 0, script)
}

fn run_on_first_range(
    options: ClusterOptions,
    peer_count: usize,
    spare_count: usize,
    script: impl AsyncFnOnce(&Cluster, &[usize], &[usize]),
) {
    run_script(ClusterOptions { durability_check_share: 1.0, ..options }, async |cluster| {
        cluster.start_network(peer_count).await.unwrap();
        wait_for_spare_count(cluster, spare_count).await;
        wait_until_stable(cluster).await;
        let holders = cluster.list_holders(KEY.as_bytes());
        let outsiders: Vec<_> = (0..peer_count).filter(|peer| !holders.contains(peer)).collect();
        script(cluster, &holders, &outsiders).await;
    });
}

pub async fn wait_until(cluster: &Cluster, description: &str, condition: impl FnMut() -> bool) {
    assert!(cluster.wait_until(STEP_TIMEOUT, condition).await, "timeout: {description}");
}

/// Waits until every holder is recorded as synced and no descriptor changes any more.
pub async fn wait_until_stable(cluster: &Cluster) {
    let mut last_change = (Vec::new(), cluster.get_time());
    let is_stable = || {
        let ranges = cluster.list_ranges();
        if ranges != last_change.0 || !ranges.iter().all(|range| range.is_recorded_synced()) {
            last_change = (ranges, cluster.get_time());
        }
        cluster.get_time() >= last_change.1 + 3 * FAILURE_TIMEOUT
    };
    wait_until(cluster, "the descriptors are stable", is_stable).await;
}

/// Waits until the range of `KEY` has `spare_count` spares. Each appointment changes the epoch.
pub async fn wait_for_spare_count(cluster: &Cluster, spare_count: usize) {
    let has_spares = || get_descriptor(cluster).spares.len() >= spare_count;
    wait_until(cluster, "the spares are appointed", has_spares).await;
}

/// Returns the holders of the range of `KEY`, first those whose slots have no spare.
pub fn sort_holders_by_spare_count(cluster: &Cluster) -> Vec<usize> {
    let (descriptor, mut holders) = (get_descriptor(cluster), cluster.list_holders(KEY.as_bytes()));
    holders.sort_by_key(|&peer| {
        let slot_index = descriptor.find_slot(cluster.get_contact(peer).id);
        descriptor.spares.iter().filter(|spare| Some(spare.slot_index.into()) == slot_index).count()
    });
    holders
}

pub async fn wait_until_ready(cluster: &Cluster, peer: usize) {
    let is_ready = || cluster.get_node(peer).unwrap().get_status().is_ready;
    wait_until(cluster, "the peer is ready", is_ready).await;
}

pub async fn wait_until_replaced(cluster: &Cluster, holder: usize) {
    let is_replaced = || !cluster.list_holders(KEY.as_bytes()).contains(&holder);
    wait_until(cluster, "the holder is replaced", is_replaced).await;
}

pub fn get_descriptor(cluster: &Cluster) -> Arc<Descriptor> {
    cluster.find_descriptor(KEY.as_bytes()).unwrap()
}

pub fn count_joining_slots(descriptor: &Descriptor) -> usize {
    descriptor.slots.iter().filter(|slot| slot.synced_epoch.is_none()).count()
}

pub fn build_put(cluster: &Cluster, key: &str) -> Write {
    Write { key: key.into(), value: Some(cluster.generate_value(100)) }
}

pub async fn put_value(cluster: &Cluster, peer: usize, key: &str) -> Version {
    cluster.write(peer, build_put(cluster, key)).await.unwrap().version
}

pub async fn delete_key(cluster: &Cluster, peer: usize, key: &str) -> Version {
    cluster.write(peer, Write { key: key.into(), value: None }).await.unwrap().version
}

/// Puts `key_count` values of `value_bytes` each, and returns their keys in order.
pub async fn put_values(
    cluster: &Cluster,
    peer: usize,
    key_count: usize,
    value_bytes: usize,
) -> Vec<Key> {
    let keys: Vec<Key> = (0..key_count).map(|index| format!("{KEY}/{index:04}").into()).collect();
    let build_write =
        |key: &Key| Write { key: key.clone(), value: Some(cluster.generate_value(value_bytes)) };
    let mut writes: Vec<_> = keys.iter().map(build_write).collect();
    let deadline = cluster.get_time() + STEP_TIMEOUT;
    // As the clients do, it sends backlogged writes again.
    while !writes.is_empty() {
        let mut results = cluster.write_batch(peer, writes.clone()).await.unwrap().into_iter();
        writes.retain(|_| match results.next().unwrap() {
            Err(dorado_node::RequestError::Backlogged) if cluster.get_time() < deadline => true,
            result => result.map(|_| false).unwrap(),
        });
    }
    keys
}

/// Reads `KEY` through `peer`.
pub async fn get_version(cluster: &Cluster, peer: usize) -> Result<Option<Version>, ClientError> {
    Ok(cluster.get(peer, KEY.into()).await?.map(|record| record.version))
}

/// Returns the version of the entry of `KEY` on the disk of `peer`.
pub fn read_durable_version(cluster: &Cluster, peer: usize) -> Option<Version> {
    cluster.read_durable_row(peer, KEY.as_bytes()).get_version()
}

/// Returns the keys of a full scan through `peer`, which must be complete.
pub async fn scan_all(cluster: &Cluster, peer: usize) -> Vec<Key> {
    let request = cluster.build_scan_request(KeyInterval::default());
    let (records, summary) = cluster.scan(peer, request).await.unwrap();
    assert_eq!(summary.missing, [], "scan through p{peer}");
    records.into_iter().map(|record| record.key).collect()
}

pub fn restart_peers(cluster: &Cluster, peers: &[usize]) {
    peers.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::PowerLoss));
    peers.iter().for_each(|&peer| cluster.start_peer(peer));
}

/// Restarts `peers` with empty disks.
pub fn empty_disks(cluster: &Cluster, peers: std::ops::Range<usize>) {
    peers.clone().for_each(|peer| cluster.replace_disk(peer, Default::default()));
    peers.for_each(|peer| cluster.start_peer(peer));
}

/// Restarts `holder`, and waits until it has entered its slot again.
pub async fn change_epoch(cluster: &Cluster, holder: usize) {
    let epoch = get_descriptor(cluster).epoch;
    cluster.crash_peer(holder, CrashKind::Kill);
    cluster.start_peer(holder);
    let has_entered = || get_descriptor(cluster).slots.iter().any(|slot| slot.entry_epoch > epoch);
    wait_until(cluster, "the holder enters its slot", has_entered).await;
}

/// Partitions `peers` from all others, also from those that are added later.
pub fn isolate_peers(cluster: &Cluster, peers: &[usize]) -> FaultId {
    let others: Vec<_> = (0..cluster.get_peer_count() + 100).collect();
    cluster.get_network().add_partition(peers, &others)
}

/// Resets the calls to holders that `is_blocked` selects.
pub fn block_requests(
    cluster: &Cluster,
    mut is_blocked: impl FnMut(&Message<'_>, &RangeRequest) -> bool + Send + 'static,
) -> FaultId {
    cluster.get_network().add_filter(move |message| match message.decode_range_request() {
        Some(request) if is_blocked(message, &request) => Verdict::Reset,
        _ => Verdict::Deliver,
    })
}

/// Keeps every new or restarted holder from completing Sync, which alone accepts stand-ins.
pub fn block_sync(cluster: &Cluster) -> FaultId {
    block_requests(cluster, |_, request| {
        matches!(request, RangeRequest::ReadPage(read)
            if read.minimum_role == dorado_core::region::Role::StandIn)
    })
}

/// Keeps rebalancing and repair from giving `peer` a slot.
pub fn block_placement(cluster: &Cluster, peer: usize) -> FaultId {
    cluster.get_network().add_filter(move |message| match message.decode_request() {
        Some(Request::Peer(PeerRequest::Probe(_))) if message.target == peer => Verdict::Reset,
        _ => Verdict::Deliver,
    })
}

/// Collects what `select` returns for each request. Add it before the filters that would hide one.
pub fn record_requests<T: Send + 'static>(
    cluster: &Cluster,
    select: impl Fn(&Message<'_>, Request) -> Option<T> + Send + 'static,
) -> Arc<Mutex<Vec<T>>> {
    let records = Arc::new(Mutex::new(Vec::new()));
    let writer = records.clone();
    cluster.get_network().add_filter(move |message| {
        writer.lock().extend(message.decode_request().and_then(|request| select(message, request)));
        Verdict::Deliver
    });
    records
}
