//! Carries out a [`Schedule`], and reports what took place.

use std::{fmt, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use dorado_client::ClusterPeer;
use futures::future::join_all;
use parking_lot::Mutex;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use super::schedule::{Fault, Replacement, Schedule, ScheduledFault};
use crate::{
    clock::Clock,
    cluster::{
        Cluster,
        firewall::Firewall,
        process::{delete_peer_data, send_signal},
    },
    history::{Event, History},
    log_progress,
    statistics::MessageGroups,
};

/// Ends and starts the processes of a cluster's peers.
pub trait ProcessControl {
    /// Kills `peer`. If `is_silent`, nothing may close or refuse its connections.
    fn end_peer(&self, peer: &ClusterPeer, is_silent: bool) -> Result<()>;

    /// Starts a fresh peer that should get `peer_index`, and returns once it is live.
    async fn start_fresh_peer(&self, peer_index: usize) -> Result<()>;

    /// Restarts the departed `peer` with its disk, and returns once it is live.
    async fn restart_peer(&self, peer: &ClusterPeer) -> Result<()>;
}

/// The faults that took place.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FaultReport {
    /// Peers that departed.
    pub kill_count: usize,
    /// Those that departed silently.
    pub silent_kill_count: usize,
    /// Fresh peers that joined.
    pub join_count: usize,
    /// Departed peers that restarted with their disks.
    pub restart_count: usize,
    /// Peers that were paused.
    pub pause_count: usize,
    /// Partitions that dropped the packets of both directions.
    pub two_way_partition_count: usize,
    /// The other partitions.
    pub one_way_partition_count: usize,
    /// The packets that all partitions dropped.
    pub dropped_packet_count: u64,
    /// The faults that could not be injected or ended.
    pub errors: MessageGroups,
}

impl FaultReport {
    /// Adds the faults of `other`.
    pub fn merge(&mut self, other: &FaultReport) {
        self.kill_count += other.kill_count;
        self.silent_kill_count += other.silent_kill_count;
        self.join_count += other.join_count;
        self.restart_count += other.restart_count;
        self.pause_count += other.pause_count;
        self.two_way_partition_count += other.two_way_partition_count;
        self.one_way_partition_count += other.one_way_partition_count;
        self.dropped_packet_count += other.dropped_packet_count;
        self.errors.merge(&other.errors);
    }
}

impl fmt::Display for FaultReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(output, "{} kills ({} silent)", self.kill_count, self.silent_kill_count)?;
        let counts = [
            (self.join_count as u64, "joins"),
            (self.restart_count as u64, "restarts"),
            (self.pause_count as u64, "pauses"),
            (self.two_way_partition_count as u64, "two-way partitions"),
            (self.one_way_partition_count as u64, "one-way partitions"),
            (self.dropped_packet_count, "packets dropped"),
        ];
        let mut nonzero_counts = counts.iter().filter(|(count, _)| *count > 0);
        nonzero_counts.try_for_each(|(count, subject)| write!(output, ", {count} {subject}"))
    }
}

/// One departure that took place.
#[derive(Clone, Debug, Serialize)]
pub struct KillRecord {
    /// The time from the start of the load.
    pub time_s: f64,
    /// The peer's index.
    pub peer_index: usize,
    /// The peer's id.
    pub peer_id: String,
    /// The means to restart it.
    #[serde(skip)]
    pub entry: ClusterPeer,
}

/// Injects faults into one cluster.
pub struct Injector<'a, P = Cluster> {
    cluster: &'a Cluster,
    processes: &'a P,
    clock: Clock,
    /// The time on `clock` from which a schedule's times count.
    start: Duration,
    /// Receives each kill, join and restart.
    pub history: Arc<History>,
    /// Partitions require it.
    pub firewall: Option<Firewall>,
    /// True to delete the data of each killed peer that does not restart.
    pub deletes_data: bool,
    report: Mutex<FaultReport>,
    kills: Mutex<Vec<KillRecord>>,
}

impl<'a> Injector<'a> {
    /// Returns an injector whose schedule starts now on `clock`.
    pub fn new(cluster: &'a Cluster, clock: Clock) -> Injector<'a> {
        Injector::with_processes(cluster, cluster, clock)
    }
}

impl<'a, P: ProcessControl> Injector<'a, P> {
    /// Does the same for an attached cluster whose processes `processes` owns.
    pub fn with_processes(cluster: &'a Cluster, processes: &'a P, clock: Clock) -> Self {
        Injector {
            cluster,
            processes,
            clock,
            start: clock.now(),
            history: Arc::default(),
            firewall: None,
            deletes_data: false,
            report: Mutex::default(),
            kills: Mutex::default(),
        }
    }

    /// Returns once every fault of `schedule` has ended or failed.
    pub async fn run_schedule(&self, schedule: &Schedule) -> FaultReport {
        join_all(schedule.sequences.iter().map(|sequence| self.run_sequence(sequence))).await;
        self.get_report()
    }

    /// Returns the faults so far.
    pub fn get_report(&self) -> FaultReport {
        self.report.lock().clone()
    }

    /// Returns the departures so far.
    pub fn list_kills(&self) -> Vec<KillRecord> {
        self.kills.lock().clone()
    }

    async fn run_sequence(&self, sequence: &[ScheduledFault]) {
        for ScheduledFault { start_period, fault } in sequence {
            self.clock.sleep_until(self.start + start_period.start).await;
            if self.clock.now() - self.start < start_period.end
                && let Err(error) = self.inject_fault(fault).await
            {
                self.report.lock().errors.record(&format!("{error:#}"));
            }
        }
    }

    async fn inject_fault(&self, fault: &Fault) -> Result<()> {
        match *fault {
            Fault::Departure { peer_index, is_silent, replacement } => {
                let peer = self.remove_peer(peer_index, is_silent).await?;
                self.replace_peer(&peer, replacement).await
            }
            Fault::Pause { peer_index, duration } => self.pause_peer(peer_index, duration).await,
            Fault::Partition { ref senders, ref receivers, is_two_way, duration } => {
                self.partition_peers(senders, receivers, is_two_way, duration).await
            }
        }
    }

    async fn remove_peer(&self, peer_index: usize, is_silent: bool) -> Result<ClusterPeer> {
        let peer = self.cluster.withdraw_peer(peer_index).await?;
        self.processes.end_peer(&peer.entry, is_silent)?;
        self.cluster.record_departure(&peer, is_silent);
        self.record_event("kill", Some(peer_index));
        self.kills.lock().push(KillRecord {
            time_s: (self.clock.now() - self.start).as_secs_f64(),
            peer_index,
            peer_id: peer.entry.peer_id.clone(),
            entry: peer.entry.clone(),
        });
        let mut report = self.report.lock();
        report.kill_count += 1;
        report.silent_kill_count += usize::from(is_silent);
        Ok(peer.entry.clone())
    }

    async fn replace_peer(&self, peer: &ClusterPeer, replacement: Replacement) -> Result<()> {
        match replacement {
            Replacement::None => {}
            Replacement::FreshPeer { peer_index } => {
                self.processes.start_fresh_peer(peer_index).await?;
                self.record_event("join", None);
                self.report.lock().join_count += 1;
            }
            Replacement::Restart { delay } => {
                tokio::time::sleep(delay).await;
                self.processes.restart_peer(peer).await?;
                self.record_event("restart", Some(peer.index));
                self.report.lock().restart_count += 1;
                return Ok(());
            }
        }
        if self.deletes_data { delete_peer_data(peer).await } else { Ok(()) }
    }

    /// Clients send nothing to a paused peer, or soon all of them would be waiting for it. Its
    /// requests in flight resume with it.
    async fn pause_peer(&self, peer_index: usize, duration: Duration) -> Result<()> {
        let peer = self.cluster.withdraw_peer(peer_index).await?;
        send_signal(&peer.entry, Signal::STOP)?;
        tokio::time::sleep(duration).await;
        send_signal(&peer.entry, Signal::CONT)?;
        self.cluster.insert_live_peer(peer);
        self.report.lock().pause_count += 1;
        Ok(())
    }

    async fn partition_peers(
        &self,
        senders: &[usize],
        receivers: &[usize],
        is_two_way: bool,
        duration: Duration,
    ) -> Result<()> {
        let firewall = self.firewall.as_ref().context("a partition requires a firewall")?;
        firewall.drop_packets(senders, receivers)?;
        if is_two_way {
            firewall.drop_packets(receivers, senders)?;
        }
        log_progress(format_args!(
            "partition from peers {senders:?} to the others for {duration:.1?}, two-way = {is_two_way}"
        ));
        tokio::time::sleep(duration).await;
        let packet_count = firewall.heal_partition()?;
        let mut report = self.report.lock();
        report.dropped_packet_count += packet_count;
        report.two_way_partition_count += usize::from(is_two_way);
        report.one_way_partition_count += usize::from(!is_two_way);
        Ok(())
    }

    fn record_event(&self, action: &'static str, peer: Option<usize>) {
        self.history.record(&Event::Churn { time_us: self.clock.now().as_micros(), action, peer });
    }
}
