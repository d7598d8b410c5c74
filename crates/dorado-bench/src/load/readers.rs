//! Peers through which scans are cold, also in a small network.
//!
//! An ordinary peer of a small network soon has every descriptor and a connection to most holders.
//! A reader has no room for data and few connections, serves one scan, and is then restarted. So it
//! has only the connections that it opened to join the ring.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::task::JoinSet;

use crate::{
    cluster::{
        Cluster, Peer,
        process::{send_signal, wait_for_exit},
    },
    statistics::MessageGroups,
};

/// The lowest limits that a peer accepts.
const READER_FLAGS: [&str; 2] = ["--storage-limit=1MB", "--max-connections=32"];
/// The time from a reader's readiness to its scan, in which it opens its routing links.
const JOIN_DELAY: Duration = Duration::from_secs(2);

/// Fails if `node_flags` has a flag that a reader sets, which a peer would refuse as repeated.
pub fn check_node_flags(node_flags: &[String]) -> Result<()> {
    for (name, _) in READER_FLAGS.iter().filter_map(|flag| flag.split_once('=')) {
        let is_set = node_flags.iter().any(|flag| flag.starts_with(name));
        ensure!(!is_set, "--cold-scans and --readers cannot be used with the node flag {name}");
    }
    Ok(())
}

/// The readers of a cluster. They are not among its live peers, so no other request or fault
/// reaches them.
pub struct ReaderPool {
    /// True if a scan for which no reader is ready is left out.
    pub is_exclusive: bool,
    cluster: Arc<Cluster>,
    ready_readers: Mutex<Vec<Arc<Peer>>>,
    restarts: Mutex<JoinSet<Result<()>>>,
}

/// The use of a reader for one scan. Dropping it restarts the reader.
pub struct ReaderLease {
    pool: Arc<ReaderPool>,
    peer: Arc<Peer>,
}

impl ReaderLease {
    /// Returns the reader.
    pub fn get_peer(&self) -> Arc<Peer> {
        self.peer.clone()
    }
}

impl Drop for ReaderLease {
    fn drop(&mut self) {
        let restart = self.pool.clone().restart_reader(self.peer.clone(), &[]);
        self.pool.restarts.lock().spawn(restart);
    }
}

impl ReaderPool {
    /// Adds `reader_count` readers to `cluster`, and returns once they are ready.
    pub async fn start(
        cluster: &Arc<Cluster>,
        reader_count: usize,
        is_exclusive: bool,
    ) -> Result<Arc<ReaderPool>> {
        let pool = Arc::new(ReaderPool {
            is_exclusive,
            cluster: cluster.clone(),
            ready_readers: Mutex::default(),
            restarts: Mutex::default(),
        });
        let first_index = cluster.count_started_peers();
        try_join_all((0..reader_count).map(|_| cluster.add_peer())).await?;
        // `cluster add` gives every peer the same flags, so a reader gets its own by a restart.
        let convert_peer = async |index| {
            let peer = cluster.withdraw_peer(index).await?;
            pool.clone().restart_reader(peer, &READER_FLAGS).await
        };
        try_join_all((first_index..first_index + reader_count).map(convert_peer)).await?;
        Ok(pool)
    }

    /// Returns a reader that has served no scan since it started, if one is ready.
    pub fn take_reader(self: &Arc<Self>) -> Option<ReaderLease> {
        let peer = self.ready_readers.lock().pop()?;
        Some(ReaderLease { pool: self.clone(), peer })
    }

    /// Waits for the restarts in progress, and returns the errors of all restarts.
    pub async fn finish_restarts(&self) -> MessageGroups {
        let restarts = std::mem::take(&mut *self.restarts.lock());
        let mut errors = MessageGroups::default();
        for error in restarts.join_all().await.into_iter().filter_map(Result::err) {
            errors.record(&format!("{error:#}"));
        }
        errors
    }

    async fn restart_reader(self: Arc<Self>, peer: Arc<Peer>, new_flags: &[&str]) -> Result<()> {
        let mut entry = peer.entry.clone();
        send_signal(&entry, Signal::KILL)?;
        wait_for_exit(&entry).await?;
        entry.command.extend(new_flags.iter().map(ToString::to_string));
        let reader = self.cluster.restart_process(&entry).await?;
        tokio::time::sleep(JOIN_DELAY).await;
        self.ready_readers.lock().push(reader);
        Ok(())
    }
}
