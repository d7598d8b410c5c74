//! The faults of a random run that are timed by the protocol's own steps.
//!
//! Each needs several events in one order, which independent faults almost never produce. None
//! asserts anything: other faults may interfere, and the history is checked either way.

use std::time::Duration;

use dorado_core::{
    Key, KeyInterval,
    quorum::{COMMIT_QUORUM, MAX_JOINING_SLOTS, SLOT_COUNT},
};
use dorado_node::Write;
use futures::future::join;

use super::faults::Injection;
use crate::{CounterRace, PurgeStep, Verdict, messages::RangeRequest};

/// Failure timeouts for which a fault waits for a purge or a replacement.
const STEP_TIMEOUT_COUNT: u32 = 20;
/// Reads with which a fault looks at its effect.
const READ_COUNT: usize = 4;

impl Injection {
    fn get_step_timeout(&self) -> Duration {
        self.round.plan.failure_timeout * STEP_TIMEOUT_COUNT
    }

    /// Returns true if a put of the fault's key through `peer` is acknowledged.
    async fn put_key(&mut self, peer: usize) -> bool {
        let write = self.round.generate_put(self.key.clone(), &mut self.random);
        self.round.cluster.write(peer, write).await.is_ok()
    }

    async fn read_key_repeatedly(&self, peer: usize) {
        let cluster = &self.round.cluster;
        for _ in 0..READ_COUNT {
            drop(cluster.scan_keys(peer, KeyInterval::from_key(&self.key)).await);
            cluster.sleep(self.round.plan.failure_timeout / 2).await;
        }
    }

    /// Overwrites the fault's key, deletes its range, and waits until the tombstone is purged.
    async fn delete_and_purge(&mut self, peer: usize) {
        self.put_key(peer).await;
        let (round, key) = (&self.round, &self.key);
        let cluster = &round.cluster;
        let deletion = cluster.write(peer, Write { key: key.clone(), value: None }).await;
        let (Ok(receipt), Some(range)) = (deletion, cluster.find_descriptor(key)) else { return };
        round.delete_interval(&range.interval).await;
        let is_purged = || {
            cluster
                .find_descriptor(key)
                .is_some_and(|d| d.counters.purged >= receipt.version.counter)
        };
        let is_purged = cluster.wait_until(self.get_step_timeout(), is_purged).await;
        cluster.add_to_counter("faults.purge_races", u64::from(is_purged));
    }

    /// Holds back the commit round of a put until a later delete of its key has been purged.
    pub(super) async fn delay_commit_past_purge(&mut self, writer: usize) {
        self.key = format!("{}/slow", self.key).into();
        let (round, key) = (self.round.clone(), self.key.clone());
        let cluster = &round.cluster;
        let write = round.generate_put(key.clone(), &mut self.random);
        let id = cluster.get_network().add_filter(move |message| {
            match (message.source == writer).then(|| message.decode_range_request()).flatten() {
                Some(RangeRequest::CommitEntries(entries))
                    if entries.0.0.iter().any(|(row_key, _)| *row_key == key) =>
                {
                    Verdict::Reset
                }
                _ => Verdict::Deliver,
            }
        });
        let slow_write = cluster.write_with_timeout(writer, write, 2 * self.get_step_timeout());
        let purge = async {
            cluster.sleep(round.plan.failure_timeout / 2).await;
            self.delete_and_purge(cluster.choose_running_peer()).await;
            cluster.get_network().remove_fault(id);
        };
        drop(join(slow_write, purge).await);
        self.read_key_repeatedly(cluster.choose_running_peer()).await;
    }

    /// Lets three writes that share a counter take effect in turn, perhaps during a purge.
    pub(super) async fn race_at_one_counter(&mut self, reader: usize) {
        let key: Key = format!("{}/race{}", self.key, self.random.generate_below(1000)).into();
        let (round, cluster) = (&self.round, &self.round.cluster);
        let peers = self.random.sample_items(cluster.list_running_peers(), 3);
        let writers =
            Vec::from_iter(peers.into_iter().map(|peer| (peer, self.random.generate_bool(0.5))));
        let purge_step =
            self.random.choose_item(&[None, Some(PurgeStep::Floor), Some(PurgeStep::Seal)]);
        let Some(range) = cluster.find_descriptor(&key) else { return };
        let race = CounterRace { key, writers, reader, purge_step };
        let is_ordered =
            cluster.run_counter_race(&race, round.delete_interval(&range.interval)).await;
        cluster.add_to_counter("faults.ordered_counter_races", u64::from(is_ordered));
    }

    /// Restores a disk that has a value, after the tombstone of that value has been purged.
    pub(super) async fn roll_back_disk_after_purge(&mut self, peer: usize) {
        self.key = format!("{}/old", self.key).into();
        let cluster = self.round.cluster.clone();
        self.put_key(peer).await;
        let (contact, snapshot) = (cluster.get_contact(peer), cluster.snapshot_disk(peer));
        self.delete_and_purge(cluster.choose_running_peer()).await;
        if cluster.get_contact(peer) == contact {
            tracing::info!("roll back the disk of p{peer}");
            cluster.replace_disk(peer, snapshot);
            self.round.restart_peer(peer);
            self.read_key_repeatedly(peer).await;
        }
    }

    /// Keeps the spares from learning that a value was deleted and purged, and then has one promoted.
    pub(super) async fn promote_stale_spare(&mut self, peer: usize) {
        self.key = format!("{}/stale", self.key).into();
        let round = self.round.clone();
        let (cluster, network) = (&round.cluster, round.cluster.get_network());
        self.put_key(peer).await;
        cluster.sleep(3 * round.plan.failure_timeout).await;
        let filter = network.add_filter(|message| match message.decode_range_request() {
            Some(RangeRequest::UpdateSpare(update))
                if !update.rows.0.is_empty() || update.interval.is_some() =>
            {
                Verdict::Drop
            }
            _ => Verdict::Deliver,
        });
        self.delete_and_purge(cluster.choose_running_peer()).await;
        let holders = cluster.list_holders(&self.key);
        let range = cluster.find_descriptor(&self.key);
        if let Some(spare) = range.and_then(|range| range.spares.first().copied()) {
            let holder = holders[usize::from(spare.slot_index)];
            let peers: Vec<_> = (0..cluster.get_peer_count()).collect();
            let partition = network.add_partition(&[holder], &peers);
            let is_replaced = || !cluster.list_holders(&self.key).contains(&holder);
            if cluster.wait_until(self.get_step_timeout(), is_replaced).await {
                self.read_key_repeatedly(cluster.choose_running_peer()).await;
            }
            network.remove_fault(partition);
        }
        network.remove_fault(filter);
    }

    /// Silences the next proposer, or the next one of a merge, once it has sent its proposal. It
    /// may learn a decision that nobody else hears of.
    pub(super) async fn interrupt_decision(&mut self) {
        let plan = &self.round.plan;
        let has_merges = plan.has_station_cycles || plan.hotspot_policy.is_some();
        let requires_merge = has_merges && self.random.generate_bool(0.7);
        let loss_share = self.random.choose_item(&[0.0, 0.0, 0.4]);
        let silence_duration = self.duration + 4 * self.round.plan.failure_timeout;
        let (cluster, mut random) = (self.round.cluster.clone(), self.random.fork_stream());
        let mut silence = None;
        self.round.cluster.get_network().add_filter(move |message| {
            if silence.is_some_and(|(peer, end)| message.source != peer || message.time >= end) {
                return Verdict::Deliver;
            }
            let Some(RangeRequest::Accept(accept)) = message.decode_range_request() else {
                return silence.map_or(Verdict::Deliver, |_| Verdict::Reset);
            };
            let is_merge = accept.proposal.decree.merged.is_some();
            if silence.is_none() && (is_merge || !requires_merge) {
                tracing::info!("silence the proposer p{}", message.source);
                cluster.add_to_counter("faults.interrupted_merges", u64::from(is_merge));
                silence = Some((message.source, message.time + silence_duration));
            }
            match silence.is_some() && random.generate_bool(loss_share) {
                true => Verdict::Reset,
                false => Verdict::Deliver,
            }
        });
    }

    /// Commits a put on 9 holders, has 3 of them replaced, empties up to 2, and hides the others
    /// from reads. Up to 10 reachable holders then lack the entry, but only 5 of them are synced.
    pub(super) async fn minimize_quorum_overlap(&mut self) {
        let round = self.round.clone();
        let (cluster, network) = (&round.cluster, round.cluster.get_network());
        let holders = self.random.sample_items(cluster.list_holders(&self.key), SLOT_COUNT);
        let (committed, lacking) = holders.split_at(COMMIT_QUORUM);
        let (isolated, others) = committed.split_at(MAX_JOINING_SLOTS);
        let (emptied, hidden) = others.split_at(2);
        let sides = (lacking.to_vec(), hidden.to_vec());
        let filter = network.add_filter(move |message| match message.decode_range_request() {
            Some(RangeRequest::CommitEntries(_)) if sides.0.contains(&message.target) => {
                Verdict::Reset
            }
            Some(RangeRequest::ReleaseVersions(_)) => Verdict::Reset,
            Some(RangeRequest::ReadPage(_) | RangeRequest::InspectEntries(_))
                if sides.1.contains(&message.target) =>
            {
                Verdict::Reset
            }
            _ => Verdict::Deliver,
        });
        if self.put_key(hidden[0]).await {
            let peers: Vec<_> = (0..cluster.get_peer_count()).collect();
            let partition = network.add_partition(isolated, &peers);
            for &peer in emptied.iter().filter(|&&peer| round.reserve_disk_loss(peer)) {
                cluster.replace_disk(peer, Default::default());
                round.restart_peer(peer);
            }
            let is_replaced =
                || !cluster.list_holders(&self.key).iter().any(|p| isolated.contains(p));
            if cluster.wait_until(self.get_step_timeout() / 2, is_replaced).await {
                self.read_key_repeatedly(lacking[0]).await;
            }
            network.remove_fault(partition);
        }
        network.remove_fault(filter);
    }
}
