//! The faults of a random run, and those among them that strike processes and disks.
//!
//! Each fault is a task that injects it, waits, and undoes it. Faults overlap freely, except that
//! those which destroy data draw on the round's budget of two disks.

use std::{sync::Arc, time::Duration};

use dorado_core::Key;
use dorado_storage::MemoryFileSystem;

use super::Round;
use crate::{CrashKind, Random};

/// Disks that may be lost, rolled back or corrupted between two full recoveries.
const DISK_LOSS_BUDGET: usize = 2;
const MAX_PEER_COUNT: usize = 48;

macro_rules! define_faults {
    ($($variant:ident => $name:literal,)*) => {
        /// A kind of fault that a seed may enable.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
        pub enum Fault { $(#[doc = $name] #[value(name = $name, help = None)] $variant,)* }

        impl Fault {
            pub(super) const ALL: &[Fault] = &[$(Fault::$variant,)*];

            fn get_counter_name(self) -> &'static str {
                match self { $(Fault::$variant => concat!("faults.", $name),)* }
            }
        }
    };
}

define_faults! {
    Restart => "restart",
    GracefulRestart => "graceful_restart",
    MassRestart => "mass_restart",
    DoubleMassRestart => "double_mass_restart",
    PowerLossAfterAcknowledgement => "power_loss_after_acknowledgement",
    CrashDuringDiskOperation => "crash_during_disk_operation",
    Pause => "pause",
    ClockJump => "clock_jump",
    Join => "join",
    FailedSync => "failed_sync",
    FailedWrite => "failed_write",
    FailedStart => "failed_start",
    FullDisk => "full_disk",
    DeadDisk => "dead_disk",
    HungDisk => "hung_disk",
    ReadErrors => "read_errors",
    OldDisk => "old_disk",
    EmptyDisk => "empty_disk",
    NewIdentity => "new_identity",
    Corruption => "corruption",
    Death => "death",
    Partition => "partition",
    OneWayPartition => "one_way_partition",
    Loss => "loss",
    Delay => "delay",
    Duplication => "duplication",
    MinimalQuorum => "minimal_quorum",
    MinimalOverlap => "minimal_overlap",
    InterruptedDecision => "interrupted_decision",
    SlowWriter => "slow_writer",
    OldDiskAfterPurge => "old_disk_after_purge",
    StaleSpare => "stale_spare",
    CounterRace => "counter_race",
}

/// One injection of a fault.
pub(super) struct Injection {
    pub(super) round: Arc<Round>,
    pub(super) random: Random,
    /// The key whose holders the fault prefers.
    pub(super) key: Key,
    pub(super) duration: Duration,
}

impl Round {
    pub(super) async fn run_faults(self: Arc<Self>) {
        let mut random = self.cluster.fork_random();
        loop {
            self.cluster.sleep(random.generate_duration(2 * self.plan.mean_fault_gap)).await;
            let fault = random.choose_weighted(&self.plan.fault_weights).expect("one is enabled");
            let max_duration = self.plan.max_fault_duration / random.choose_item(&[1, 1, 1, 16]);
            let injection = Injection {
                round: self.clone(),
                key: self.choose_contended_key(&mut random),
                duration: random.generate_duration(max_duration),
                random: random.fork_stream(),
            };
            if !self.plan.skipped_faults.contains(&fault) {
                self.process.as_runtime().spawn(injection.run_fault(fault));
            }
        }
    }

    /// Kills up to two thirds of the peers for good, at random times in the round.
    pub(super) async fn run_excess_deaths(self: Arc<Self>) {
        let mut random = self.cluster.fork_random();
        let death_count = random.generate_in(3..=self.plan.peer_count * 2 / 3);
        let max_gap = self.plan.round_duration / death_count as u32 / random.choose_item(&[1, 50]);
        self.cluster.sleep(self.plan.round_duration / 4).await;
        for _ in 0..death_count {
            self.cluster.add_to_counter("faults.excess_death", 1);
            self.kill_permanently(self.cluster.choose_running_peer(), CrashKind::PowerLoss);
            self.cluster.sleep(random.generate_duration(max_gap)).await;
        }
    }

    fn kill_permanently(&self, peer: usize, kind: CrashKind) {
        tracing::info!("p{peer} will not return");
        self.shared.dead_peers.lock().insert(peer);
        self.cluster.crash_peer(peer, kind);
    }

    pub(super) fn restart_peer(&self, peer: usize) {
        if !self.shared.dead_peers.lock().contains(&peer) {
            self.cluster.start_peer(peer);
        }
    }

    /// Returns false if one more lost disk would exceed the budget. A peer's second loss counts too,
    /// because it may have been handed other slots' fragments since its first.
    pub(super) fn reserve_disk_loss(&self, peer: usize) -> bool {
        let mut lost_disks = self.lost_disks.lock();
        let is_within_budget = lost_disks.len() < DISK_LOSS_BUDGET;
        lost_disks.extend(is_within_budget.then_some(peer));
        is_within_budget
    }
}

impl Injection {
    /// Returns up to `count` running peers, usually among the holders of the fault's key.
    pub(super) fn choose_peers(&mut self, count: usize) -> Vec<usize> {
        let cluster = &self.round.cluster;
        let mut peers = match self.random.generate_bool(0.7) {
            true => cluster.list_holders(&self.key),
            false => cluster.list_running_peers(),
        };
        peers.retain(|&peer| cluster.is_running(peer));
        self.random.sample_items(peers, count)
    }

    /// Returns a number of peers on either side of what the quorums tolerate.
    pub(super) fn choose_peer_count(&mut self) -> usize {
        self.random.choose_item(&[1, 1, 1, 2, 2, 3, 4, 5, 6])
    }

    fn choose_crash_kind(&mut self) -> CrashKind {
        self.random.choose_item(&[CrashKind::Kill, CrashKind::PowerLoss])
    }

    async fn run_fault(mut self, fault: Fault) {
        let round = self.round.clone();
        let (cluster, plan) = (&round.cluster, &round.plan);
        if self.random.generate_bool(0.5) {
            round.start_burst(&self.key, &mut self.random);
            cluster.sleep(self.random.generate_duration(8 * plan.max_latency)).await;
        }
        let peer_count = self.choose_peer_count();
        let peers = self.choose_peers(peer_count);
        let Some(&peer) = peers.first() else { return };
        use Fault::*;
        if matches!(
            fault,
            OldDisk | OldDiskAfterPurge | EmptyDisk | NewIdentity | Corruption | Death
        ) && !round.reserve_disk_loss(peer)
        {
            return;
        }
        tracing::info!("fault {fault:?} for {:?}", self.duration);
        cluster.add_to_counter(fault.get_counter_name(), 1);
        match fault {
            Restart => self.restart_peers(peers, None).await,
            GracefulRestart => {
                self.round.shared.departing_peers.lock().insert(peer);
                cluster.shut_down_peer(peer).await;
                self.round.shared.departing_peers.lock().remove(&peer);
                self.restart_after_delay(peer);
            }
            MassRestart => self.restart_most_peers().await,
            DoubleMassRestart => {
                self.restart_most_peers().await;
                cluster.sleep(self.random.generate_skewed_duration(4 * plan.failure_timeout)).await;
                self.restart_most_peers().await;
            }
            PowerLossAfterAcknowledgement => {
                if cluster.write(peer, round.generate_append(&mut self.random)).await.is_ok() {
                    self.restart_peers(cluster.list_running_peers(), Some(CrashKind::PowerLoss))
                        .await;
                }
            }
            CrashDuringDiskOperation => {
                self.inject_countdown(&peers, MemoryFileSystem::halt_after);
                cluster.sleep(self.duration).await;
                self.restart_peers(peers, None).await;
            }
            FailedSync => self.inject_countdown(&peers, MemoryFileSystem::fail_sync_after),
            FailedWrite => self.inject_countdown(&peers, MemoryFileSystem::fail_write_after),
            FailedStart => {
                let inject = [MemoryFileSystem::fail_open_after, MemoryFileSystem::halt_after];
                let inject = self.random.choose_item(&inject);
                peers.iter().for_each(|&peer| cluster.crash_peer(peer, self.choose_crash_kind()));
                self.inject_countdown(&peers, inject);
                peers.iter().for_each(|&peer| round.restart_peer(peer));
                cluster.sleep(self.duration).await;
                self.restart_peers(peers, None).await;
            }
            Pause => {
                tracing::info!("pause {peers:?}");
                let processes: Vec<_> =
                    peers.iter().filter_map(|&p| cluster.get_process(p)).collect();
                processes.iter().for_each(|process| process.pause());
                cluster.sleep(self.duration).await;
                tracing::info!("resume {peers:?}");
                processes.iter().for_each(|process| process.resume());
            }
            ClockJump => {
                let jump = self.duration * self.random.choose_item(&[1, 10, 100_000]);
                tracing::info!("advance the clocks of {peers:?} by {jump:?}");
                let processes = peers.iter().filter_map(|&peer| cluster.get_process(peer));
                processes.for_each(|process| process.advance_clock(jump));
            }
            Join => {
                for _ in 0..peer_count.min(MAX_PEER_COUNT.saturating_sub(cluster.get_peer_count()))
                {
                    cluster.add_peer(plan.generate_link(&mut self.random));
                }
            }
            FullDisk => {
                let free_bytes = self.random.generate_below(2000) as u64;
                tracing::info!("leave {free_bytes} B free on {peers:?}");
                let set_capacity = |peer, is_full: bool| {
                    cluster.inject_disk_fault(peer, |disk| {
                        disk.set_capacity(is_full.then(|| disk.get_used_bytes() + free_bytes));
                    });
                };
                peers.iter().for_each(|&peer| set_capacity(peer, true));
                cluster.sleep(self.duration).await;
                peers.iter().for_each(|&peer| set_capacity(peer, false));
            }
            DeadDisk => {
                tracing::info!("the disks of {peers:?} fail every operation");
                let set_dead =
                    |peer, is_dead| cluster.inject_disk_fault(peer, |disk| disk.set_dead(is_dead));
                peers.iter().for_each(|&peer| set_dead(peer, true));
                cluster.sleep(self.duration).await;
                peers.iter().for_each(|&peer| set_dead(peer, false));
            }
            ReadErrors => {
                let suffix = self.random.choose_item(&[".table", ".log", ".manifest"]);
                tracing::info!("reads of the {suffix} files of {peers:?} fail");
                peers.iter().for_each(|&peer| cluster.start_read_errors(peer, suffix));
                cluster.sleep(self.duration).await;
                for peer in peers {
                    cluster.inject_disk_fault(peer, MemoryFileSystem::end_read_errors);
                }
            }
            HungDisk => {
                tracing::info!("the disks of {peers:?} hang");
                peers.iter().for_each(|&peer| cluster.stall_disk(peer, u64::MAX, self.duration));
            }
            OldDisk => self.roll_back_disk(peer).await,
            EmptyDisk => {
                cluster.replace_disk(peer, MemoryFileSystem::new());
                self.restart_after_delay(peer);
            }
            NewIdentity => {
                cluster.replace_identity(peer);
                self.restart_after_delay(peer);
            }
            Corruption => {
                self.corrupt_bytes(peer);
                if self.random.generate_bool(0.5) {
                    self.restart_peers(vec![peer], None).await;
                }
            }
            Death => round.kill_permanently(peer, self.choose_crash_kind()),
            Partition => self.partition_network(true).await,
            OneWayPartition => self.partition_network(false).await,
            Loss | Delay | Duplication => self.disturb_messages(fault).await,
            MinimalQuorum => self.restrict_to_minimal_quorums().await,
            MinimalOverlap => self.minimize_quorum_overlap().await,
            InterruptedDecision => self.interrupt_decision().await,
            SlowWriter => self.delay_commit_past_purge(peer).await,
            CounterRace => self.race_at_one_counter(peer).await,
            StaleSpare => self.promote_stale_spare(peer).await,
            OldDiskAfterPurge => self.roll_back_disk_after_purge(peer).await,
        }
    }

    /// Makes a disk operation of each peer fail soon.
    fn inject_countdown(&mut self, peers: &[usize], inject: fn(&MemoryFileSystem, u64)) {
        for &peer in peers {
            let success_count = self.random.generate_below(12) as u64;
            tracing::info!("the disk of p{peer} fails after {success_count} operations");
            self.round.cluster.inject_disk_fault(peer, |disk| inject(disk, success_count));
        }
    }

    fn restart_after_delay(&mut self, peer: usize) {
        let (round, delay) = (self.round.clone(), self.random.generate_duration(self.duration));
        self.round.process.as_runtime().spawn(async move {
            round.cluster.sleep(delay).await;
            round.restart_peer(peer);
        });
    }

    /// Crashes `peers` at one instant, and restarts each within the fault's duration.
    async fn restart_peers(&mut self, peers: Vec<usize>, kind: Option<CrashKind>) {
        for peer in peers {
            let kind = kind.unwrap_or_else(|| self.choose_crash_kind());
            self.round.cluster.crash_peer(peer, kind);
            self.restart_after_delay(peer);
        }
        self.round.cluster.sleep(self.duration).await;
    }

    async fn restart_most_peers(&mut self) {
        let peers = self.round.cluster.list_running_peers();
        let count = peers.len() * self.random.choose_item(&[4, 7, 10, 10]) / 10;
        let peers = self.random.sample_items(peers, count);
        self.restart_peers(peers, None).await;
    }

    /// Restores a snapshot from the start of the run, or one that is taken now and restored later.
    async fn roll_back_disk(&mut self, peer: usize) {
        let round = self.round.clone();
        let cluster = &round.cluster;
        let contact = cluster.get_contact(peer);
        let first_snapshot = round.shared.first_snapshots.lock().remove(&contact);
        let snapshot = match first_snapshot.filter(|_| self.random.generate_bool(0.3)) {
            Some(snapshot) => snapshot,
            None => {
                let snapshot = cluster.snapshot_disk(peer);
                round.start_burst(&self.key, &mut self.random);
                cluster.sleep(self.random.generate_duration(round.plan.round_duration / 3)).await;
                snapshot
            }
        };
        if cluster.get_contact(peer) == contact {
            tracing::info!("roll back the disk of p{peer}");
            cluster.replace_disk(peer, snapshot);
            self.restart_after_delay(peer);
        }
    }
}
