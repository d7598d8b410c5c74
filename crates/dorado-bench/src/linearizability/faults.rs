//! The faults that `linearizability` injects. Each has ended when its loop returns.

use std::{fmt, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use dorado_client::ClusterPeer;
use rand::{RngExt, rngs::StdRng, seq::SliceRandom};
use rustix::process::Signal;
use serde::Serialize;

use super::Run;
use crate::{
    cluster::{firewall::Firewall, process::send_signal},
    log_progress,
};

/// A fault lasts up to this long, so that some end before the failure timeout and some after it.
const MAX_FAULT_DURATION: Duration = Duration::from_secs(8);
/// A partition lasts from 1 s to this long, and the next one follows after up to as long.
const MAX_PARTITION_DURATION: Duration = Duration::from_secs(10);
const MIN_PARTITION_DURATION: Duration = Duration::from_secs(1);
/// Faults start for this long between two quiet periods.
const FAULT_PERIOD: Duration = Duration::from_secs(30);

/// The faults that took place.
#[derive(Clone, Debug, Default, Serialize)]
pub struct FaultCounts {
    kill_count: usize,
    pause_count: usize,
    two_way_partition_count: usize,
    one_way_partition_count: usize,
    dropped_packet_count: u64,
}

impl fmt::Display for FaultCounts {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            output,
            "{} kills and restarts, {} pauses, {} two-way and {} one-way partitions, {} packets dropped",
            self.kill_count,
            self.pause_count,
            self.two_way_partition_count,
            self.one_way_partition_count,
            self.dropped_packet_count
        )
    }
}

impl Run {
    /// Sleeps through a quiet period, and returns false once the load has ended.
    async fn wait_for_fault_period(&self) -> bool {
        let (now, cycle) = (self.clock.now(), FAULT_PERIOD + self.options.quiet_period);
        let cycle_start = cycle * now.div_duration_f64(cycle) as u32;
        if now >= cycle_start + FAULT_PERIOD {
            self.clock.sleep_until(self.options.duration.min(cycle_start + cycle)).await;
        }
        self.clock.now() < self.options.duration
    }

    /// Repeatedly divides `peers` into two random sides, in one or both directions.
    pub(super) async fn inject_partitions(
        self: Arc<Self>,
        firewall: Firewall,
        mut peers: Vec<ClusterPeer>,
        mut random: StdRng,
    ) -> Result<()> {
        while self.wait_for_fault_period().await {
            peers.shuffle(&mut random);
            // Ranges keep their quorums without a small side, and may lose them on both large ones.
            let max_size = if random.random() { 3 } else { peers.len() / 2 };
            let (minority, majority) = peers.split_at(random.random_range(1..=max_size));
            let (senders, receivers) =
                if random.random() { (minority, majority) } else { (majority, minority) };
            let is_two_way: bool = random.random();
            let duration = random.random_range(MIN_PARTITION_DURATION..MAX_PARTITION_DURATION);
            firewall.drop_packets(senders, receivers)?;
            if is_two_way {
                firewall.drop_packets(receivers, senders)?;
            }
            let indexes: Vec<usize> = minority.iter().map(|peer| peer.index).collect();
            log_progress(format_args!(
                "partition of peers {indexes:?} for {duration:.1?}: {} senders, two-way = {is_two_way}",
                senders.len()
            ));
            tokio::time::sleep(duration).await;
            let packet_count = firewall.heal_partition()?;
            {
                let mut faults = self.faults.lock();
                faults.dropped_packet_count += packet_count;
                faults.two_way_partition_count += usize::from(is_two_way);
                faults.one_way_partition_count += usize::from(!is_two_way);
            }
            tokio::time::sleep(MAX_PARTITION_DURATION.mul_f64(random.random())).await;
        }
        ensure!(self.faults.lock().dropped_packet_count > 0, "the partitions dropped no packet");
        Ok(())
    }

    /// Keeps one peer killed or paused, a different one each time.
    pub(super) async fn inject_process_faults(self: Arc<Self>, mut random: StdRng) -> Result<()> {
        while self.wait_for_fault_period().await {
            let fault_duration = MAX_FAULT_DURATION.mul_f64(random.random());
            if random.random() {
                let victim = self.cluster.kill_random_peer()?;
                tokio::time::sleep(fault_duration).await;
                self.cluster.restart_peer(&victim).await?;
                self.faults.lock().kill_count += 1;
            } else {
                // Clients leave a paused peer alone, or soon all of them would be waiting for it.
                // Its requests in flight resume with it.
                let victim = self.cluster.withdraw_random_peer(Signal::STOP)?;
                tokio::time::sleep(fault_duration).await;
                send_signal(&victim.entry, Signal::CONT)?;
                self.cluster.insert_live_peer(victim);
                self.faults.lock().pause_count += 1;
            }
        }
        Ok(())
    }
}
