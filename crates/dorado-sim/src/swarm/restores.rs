//! Restores or truncates the disks of any number of holders at once.
//!
//! That exceeds the loss budget, so the round checks only safety and an operator's recovery. Each
//! restore leaves evidence in the file system, and the round has no snapshots that would leave none.

use std::sync::Arc;

use dorado_core::{
    KeyInterval,
    quorum::{COMMIT_QUORUM, SLOT_COUNT},
};
use dorado_node::Write;

use super::Round;
use crate::{CrashKind, Random, Verdict, messages::RangeRequest};

/// Reads of the key after a restore, one for each failure timeout.
const READ_COUNT: usize = 6;

impl Round {
    /// Uses up the round's budget of lost disks at once, and returns the task that restores them.
    pub(super) fn start_restores(self: &Arc<Self>) -> impl Future<Output = ()> + use<> {
        while self.reserve_disk_loss(0) {}
        self.clone().run_restores()
    }

    async fn run_restores(self: Arc<Self>) {
        let mut random = self.cluster.fork_random();
        loop {
            self.cluster.sleep(random.generate_duration(self.plan.round_duration / 4)).await;
            self.restore_holders(&mut random).await;
        }
    }

    /// Commits a write on few holders, takes some of those back to before it, and hides the others.
    async fn restore_holders(self: &Arc<Self>, random: &mut Random) {
        let (cluster, network) = (&self.cluster, self.cluster.get_network());
        let key = self.choose_contended_key(random);
        drop(
            cluster
                .write(cluster.choose_running_peer(), self.generate_put(key.clone(), random))
                .await,
        );
        let holders = random.sample_items(cluster.list_holders(&key), SLOT_COUNT);
        let restored_count = random.generate_in(1..=SLOT_COUNT);
        let (restored, others) = holders.split_at(restored_count);
        let (hidden, lagging) = others.split_at(COMMIT_QUORUM.saturating_sub(restored_count));
        let backups: Vec<_> = restored
            .iter()
            .filter_map(|&peer| Some((peer, cluster.back_up_files(peer)?)))
            .collect();

        let lagging_peers = if random.generate_bool(0.7) { lagging.to_vec() } else { Vec::new() };
        let filter = network.add_filter(move |message| match message.decode_range_request() {
            Some(RangeRequest::CommitEntries(_) | RangeRequest::ReleaseVersions(_))
                if lagging_peers.contains(&message.target) =>
            {
                Verdict::Reset
            }
            _ => Verdict::Deliver,
        });
        self.start_burst(&key, random);
        let write = match random.generate_bool(0.8) {
            true => self.generate_put(key.clone(), random),
            false => Write { key: key.clone(), value: None },
        };
        drop(cluster.write(cluster.choose_running_peer(), write).await);
        cluster.sleep(random.generate_skewed_duration(self.plan.round_duration / 4)).await;

        let peers: Vec<_> = (0..cluster.get_peer_count()).collect();
        let partition = random.generate_bool(0.7).then(|| network.add_partition(hidden, &peers));
        let truncation_share = random.choose_item(&[0.0, 0.5, 1.0]);
        for (peer, backup) in backups {
            if random.generate_bool(truncation_share) {
                cluster.add_to_counter(
                    "faults.truncations",
                    cluster.truncate_log(peer, &backup).into(),
                );
            } else {
                cluster
                    .add_to_counter("faults.restores", cluster.restore_files(peer, backup).into());
            }
        }
        // A restart makes the other peers forget which positions the restored ones have shown.
        if random.generate_bool(0.5) {
            peers.iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        }
        peers.iter().for_each(|&peer| self.restart_peer(peer));
        network.remove_fault(filter);
        for _ in 0..READ_COUNT {
            let read =
                cluster.scan_keys(cluster.choose_running_peer(), KeyInterval::from_key(&key));
            drop(futures::future::join(read, cluster.sleep(self.plan.failure_timeout)).await);
        }
        partition.into_iter().for_each(|partition| network.remove_fault(partition));
    }
}
