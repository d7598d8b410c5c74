//! The kills of a run, with their victims.
//!
//! The victims are drawn before the run, from the peers that the schedule itself makes live. So one
//! seed kills the same indexes at the same times, however long a join takes.

use std::{fmt, fs, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use dorado_client::ClusterPeer;
use parking_lot::Mutex;
use rand::{RngExt, rngs::StdRng};
use serde::Serialize;

use crate::{
    checker::FRAGMENT_COUNT,
    clock::{Clock, retry_until_timeout},
    cluster::{
        Cluster,
        churn::{ChurnReport, Departure, Replacement},
    },
};

/// The time from the start of a join until the fresh peer can be a victim.
const JOIN_PERIOD: Duration = Duration::from_secs(15);
/// The longest wait for a killed process to exit.
const EXIT_TIMEOUT: Duration = Duration::from_secs(30);

/// One scheduled kill.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kill {
    /// The time from the start of the load.
    time: Duration,
    peer_index: usize,
    /// The index of the fresh peer that joins at that time.
    fresh_index: Option<usize>,
}

impl fmt::Display for Kill {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(output, "{:.3} {}", self.time.as_secs_f64(), self.peer_index)?;
        self.fresh_index.map_or(Ok(()), |index| write!(output, " {index}"))
    }
}

/// One kill that took place.
#[derive(Clone, Debug, Serialize)]
pub struct KillRecord {
    /// The time from the start of the load.
    pub time_s: f64,
    /// The victim's index.
    pub peer_index: usize,
    /// The victim's id.
    pub peer_id: String,
    /// The means to restart it.
    #[serde(skip)]
    pub entry: ClusterPeer,
}

/// Gives each of `departures` a victim, in a cluster that starts with `peer_count` peers.
pub fn assign_victims(
    mut departures: Vec<Departure>,
    peer_count: usize,
    random: &mut StdRng,
) -> Result<Vec<Kill>> {
    departures.sort_by_key(|departure| departure.time);
    // Each peer's index and the time from which it can be a victim, in the order of both.
    let mut peers: Vec<(usize, Duration)> = (0..peer_count).map(|i| (i, Duration::ZERO)).collect();
    let mut next_index = peer_count;
    let mut kills = Vec::new();
    for Departure { time, replacement } in departures {
        let eligible_count = peers.partition_point(|(_, start)| *start <= time);
        ensure!(
            eligible_count > FRAGMENT_COUNT,
            "the churn leaves fewer than 14 peers at {time:?}"
        );
        let (peer_index, _) = peers.remove(random.random_range(0..eligible_count));
        let fresh_index = (replacement == Replacement::FreshPeer).then_some(next_index);
        if fresh_index.is_some() {
            peers.push((next_index, time + JOIN_PERIOD));
            next_index += 1;
        }
        kills.push(Kill { time, peer_index, fresh_index });
    }
    Ok(kills)
}

/// Runs `kills`, timed by `clock`. A victim's data is deleted unless `keeps_data` is true.
pub async fn run_kills(
    kills: Vec<Kill>,
    cluster: &Arc<Cluster>,
    clock: Clock,
    keeps_data: bool,
) -> (ChurnReport, Vec<KillRecord>) {
    let records = Mutex::new(Vec::new());
    let run_kill = async |Kill { time, peer_index, fresh_index }| {
        clock.sleep_until(time).await;
        let entry = cluster.kill_peer(peer_index)?;
        let (time_s, peer_id) = (clock.now().as_secs_f64(), entry.peer_id.clone());
        records.lock().push(KillRecord { time_s, peer_index, peer_id, entry: entry.clone() });
        if let Some(index) = fresh_index {
            cluster.add_scheduled_peer(index).await?;
        }
        if !keeps_data && cluster.is_local() {
            delete_peer_data(&entry).await?;
        }
        anyhow::Ok(fresh_index.is_some())
    };
    let mut report = ChurnReport::default();
    for outcome in futures::future::join_all(kills.into_iter().map(run_kill)).await {
        match outcome {
            Ok(is_replaced) => report.join_count += usize::from(is_replaced),
            Err(error) => report.errors.record(&format!("{error:#}")),
        }
    }
    let records = records.into_inner();
    report.kill_count = records.len();
    (report, records)
}

/// Waits for the exit of the killed `peer`, and deletes its data directory.
pub async fn delete_peer_data(peer: &ClusterPeer) -> Result<()> {
    let delete_directory = || {
        let (directory, pid) = (peer.data_dir.clone(), peer.pid);
        let task = tokio::task::spawn_blocking(move || {
            // The ports and files are released once the last thread has exited, reaped or not.
            let has_exited = fs::read_to_string(format!("/proc/{pid}/status"))
                .ok()
                .is_none_or(|s| s.contains("State:\tZ") && s.contains("Threads:\t1\n"));
            ensure!(has_exited, "process {pid} is running");
            Ok(fs::remove_dir_all(directory)?)
        });
        async { task.await? }
    };
    retry_until_timeout(EXIT_TIMEOUT, delete_directory)
        .await
        .with_context(|| format!("cannot delete {}", peer.data_dir.display()))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::SeedableRng;

    use super::*;
    use crate::cluster::churn::ChurnOptions;

    fn generate_kills(seed: u64) -> Vec<Kill> {
        let median_session = Some(Duration::from_secs(300));
        let options = ChurnOptions { median_session, ..ChurnOptions::default() };
        let mut random = StdRng::seed_from_u64(seed);
        let departures = options.generate_script(100, Duration::from_secs(600), &mut random);
        assign_victims(departures, 100, &mut random).unwrap()
    }

    #[test]
    fn seed_fixes_the_victims_and_each_is_live_when_it_is_killed() {
        let kills = generate_kills(1);
        assert_eq!(kills, generate_kills(1));
        assert_ne!(kills, generate_kills(2));
        let victims: HashSet<usize> = kills.iter().map(|kill| kill.peer_index).collect();
        assert_eq!(victims.len(), kills.len());
        let fresh_victims: Vec<&Kill> = kills.iter().filter(|k| k.peer_index >= 100).collect();
        assert!(!fresh_victims.is_empty());
        for kill in fresh_victims {
            assert!(kills[kill.peer_index - 100].time + JOIN_PERIOD <= kill.time);
        }
    }
}
