//! The random run of one seed: rounds of faults under load, each followed by a recovery check.
//!
//! A round loses at most two disks, and the next one begins only when every value has 14
//! fragments again. The run thus stays within promise 1, and any failure to recover is a bug.

mod conditional_workload;
mod damage;
mod faults;
mod hot_workload;
mod network_faults;
mod plan;
mod protocol_faults;
mod restores;
mod retention;
mod workload;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use dorado_core::{Contact, KeyInterval, quorum::SLOT_COUNT};
use dorado_storage::MemoryFileSystem;
pub use faults::Fault;
use futures::future::join_all;
use parking_lot::Mutex;
use plan::{ExcessLoss, FinalCheck, Plan};

use crate::{
    Cluster, CrashKind, Process, Random, Report, Slowness, Violation, check_full_network,
    check_idle_traffic, check_leave, check_loss_recovery, check_recovery, check_repair_under_load,
    check_repair_without_sources, check_slow_peers, check_spares, run_scenario,
};

/// Failure timeouts within which the cluster must recover.
const RECOVERY_TIMEOUT_COUNT: u32 = 200;

/// What outlives a round.
#[derive(Default)]
struct RunState {
    reading_count: AtomicUsize,
    hot_key_count: AtomicUsize,
    policy_count: AtomicUsize,
    dead_peers: Mutex<BTreeSet<usize>>,
    /// Peers that have announced their departure, and have yet to exit.
    departing_peers: Mutex<BTreeSet<usize>>,
    /// The disks as they were when the network was initialized.
    first_snapshots: Mutex<BTreeMap<Contact, MemoryFileSystem>>,
}

/// One period of faults and load.
struct Round {
    cluster: Cluster,
    plan: Plan,
    shared: Arc<RunState>,
    /// Runs the clients and the faults. Killing it ends the round.
    process: Process,
    lost_disks: Mutex<Vec<usize>>,
}

/// Runs the cluster, workload and faults that `seed` draws, except `skipped_faults`.
pub fn run_seed(seed: u64, skipped_faults: &[Fault]) -> Report {
    // The complement keeps the plan independent of the cluster's streams.
    let plan = Plan::generate(&mut Random::from_seed(!seed), skipped_faults);
    run_scenario(seed, plan.build_cluster_options(), async |cluster| run_plan(cluster, &plan).await)
}

async fn run_plan(cluster: &Cluster, plan: &Plan) -> Result<(), Violation> {
    tracing::info!("{plan:?}");
    if plan.has_retention || plan.connection_capacity.is_some() {
        cluster.set_unix_time(Cluster::START_UNIX_TIME);
    }
    if let Some(capacity) = plan.connection_capacity {
        cluster.get_network().limit_connections(capacity);
    }
    let mut random = cluster.fork_random();
    for _ in 0..plan.peer_count {
        cluster.add_peer(plan.generate_link(&mut random));
        cluster.sleep(random.generate_skewed_duration(plan.failure_timeout / 4)).await;
    }
    cluster.initialize_network().await?;
    let shared = Arc::new(RunState::default());
    let take_snapshot = |peer| (cluster.get_contact(peer), cluster.snapshot_disk(peer));
    shared.first_snapshots.lock().extend((0..plan.peer_count).map(take_snapshot));
    let recovery_timeout = plan.failure_timeout * RECOVERY_TIMEOUT_COUNT;
    let slow_peers = plan.slow_peers.map(|(slowness, share)| {
        let count = (plan.peer_count as f64 * share) as usize;
        (random.sample_items((0..plan.peer_count).collect(), count), slowness)
    });
    for round_number in 1..=plan.round_count {
        tracing::info!("round {round_number} begins");
        slow_peers.iter().for_each(|(peers, slowness)| cluster.set_slowness(peers, *slowness));
        let round = Arc::new(Round {
            cluster: cluster.clone(),
            plan: plan.clone(),
            shared: shared.clone(),
            process: cluster.create_process(),
            lost_disks: Mutex::default(),
        });
        let exceeds_budget = plan.excess_loss.is_some() && round_number == plan.round_count;
        let runtime = round.process.as_runtime();
        runtime.spawn(round.clone().run_workload());
        runtime.spawn(round.clone().run_faults());
        if plan.has_retention {
            runtime.spawn(round.clone().run_retention());
        }
        if plan.has_station_cycles {
            runtime.spawn(round.clone().run_station_cycles());
        }
        if plan.hotspot_policy.is_some() {
            runtime.spawn(round.clone().run_hot_phases());
        }
        match plan.excess_loss.filter(|_| exceeds_budget) {
            Some(ExcessLoss::Deaths) => runtime.spawn(round.clone().run_excess_deaths()),
            Some(ExcessLoss::Damage) => runtime.spawn(round.clone().run_excess_damage()),
            Some(ExcessLoss::Restores) => runtime.spawn(round.start_restores()),
            None => {}
        }
        cluster.sleep(plan.round_duration).await;
        slow_peers.iter().for_each(|(peers, _)| cluster.set_slowness(peers, Slowness::default()));
        round.stop_faults(&mut random, exceeds_budget);
        if exceeds_budget {
            cluster.sleep(random.generate_duration(10 * plan.failure_timeout)).await;
            read_everything(cluster).await;
            if plan.has_loss_declarations {
                let dead_peers = Vec::from_iter(shared.dead_peers.lock().iter().copied());
                let count = random.generate_in(0..=dead_peers.len());
                let returning_peers = random.sample_items(dead_peers, count);
                check_loss_recovery(cluster, &returning_peers, recovery_timeout).await?;
                cluster.add_to_counter("run.loss_recoveries", 1);
            }
        } else {
            let recovery = check_recovery(cluster, recovery_timeout);
            match plan.recovery_load {
                Some(load) => {
                    load.run_during(cluster, &cluster.list_written_keys(), recovery).await?
                }
                None => recovery.await?,
            }
            cluster.add_to_counter("run.recoveries", 1);
        }
    }
    if let Some((peers, slowness)) = slow_peers.filter(|_| plan.excess_loss.is_none()) {
        cluster.add_to_counter("run.slow_phases", 1);
        check_slow_peers(cluster, &peers, slowness, recovery_timeout).await?;
    }
    if let Some(check) = plan.final_check {
        run_final_check(cluster, check, recovery_timeout).await?;
    }
    check_idle_traffic(cluster, recovery_timeout).await?;
    match plan.excess_loss {
        Some(_) => Ok(()),
        None => check_spares(cluster, recovery_timeout).await,
    }
}

async fn run_final_check(
    cluster: &Cluster,
    check: FinalCheck,
    timeout: Duration,
) -> Result<(), Violation> {
    tracing::info!("{check:?} begins");
    match check {
        FinalCheck::RepairUnderLoad(load) => {
            cluster.add_to_counter("run.repairs_under_load", 1);
            check_repair_under_load(cluster, load).await
        }
        FinalCheck::LeaveUnderLoad(load) => {
            cluster.add_to_counter("run.leaves_under_load", 1);
            let keys = cluster.list_written_keys();
            load.run_during(cluster, &keys, check_leave(cluster, timeout)).await?;
            check_recovery(cluster, timeout).await
        }
        FinalCheck::RepairWithoutSources => {
            cluster.add_to_counter("run.repairs_without_sources", 1);
            check_repair_without_sources(cluster, timeout).await
        }
        FinalCheck::FullNetwork(fill) => {
            cluster.add_to_counter("run.full_networks", 1);
            check_full_network(cluster, fill, timeout).await
        }
    }
}

/// Reads every key and scans them all, for the history. Errors are acceptable.
async fn read_everything(cluster: &Cluster) {
    let keys = cluster.list_written_keys();
    join_all(keys.into_iter().map(|key| cluster.get(cluster.choose_running_peer(), key))).await;
    let request = cluster.build_scan_request(KeyInterval::default());
    drop(cluster.scan(cluster.choose_running_peer(), request).await);
}

impl Round {
    /// Undoes every fault that can be undone, and adds peers if fewer than 14 are left.
    fn stop_faults(&self, random: &mut Random, exceeds_budget: bool) {
        tracing::info!("faults stop");
        let cluster = &self.cluster;
        self.process.kill();
        for peer in std::mem::take(&mut *self.shared.departing_peers.lock()) {
            cluster.crash_peer(peer, CrashKind::Kill);
        }
        cluster.get_network().remove_all_faults();
        for peer in 0..cluster.get_peer_count() {
            cluster.clear_disk_faults(peer);
            cluster.get_process(peer).inspect(|process| process.resume());
            // A peer whose join addresses all died before it reached one needs new ones.
            let is_stranded =
                cluster.get_node(peer).is_some_and(|node| !node.get_status().has_joined);
            if is_stranded && exceeds_budget {
                cluster.crash_peer(peer, CrashKind::Kill);
            }
            self.restart_peer(peer);
        }
        let live_peer_count = cluster.get_peer_count() - self.shared.dead_peers.lock().len();
        for _ in live_peer_count..SLOT_COUNT {
            cluster.add_peer(self.plan.generate_link(random));
        }
    }
}
