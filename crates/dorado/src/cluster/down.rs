//! Stops the peers of a local cluster.
//!
//! No saved pid is ever signalled. Each signal goes to the process that the kernel has just named
//! as the owner of a peer's data directory.

use std::{
    collections::HashSet,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use rustix::{
    io::Errno,
    process::{Pid, Signal, kill_process},
};

use super::{ports::check_peer_ports_are_free, state::ClusterDirectory};
use crate::node::find_running_peer;

/// Time between SIGTERM and SIGKILL. A peer exits within 10 s of SIGTERM.
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(12);
/// Time after which a process that survives SIGKILL is an error.
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Stops every running peer, and waits for their exit. A peer whose lock cannot be queried, as on a
/// failed disk, is an error once the others have stopped.
pub async fn stop_peers(directory: &ClusterDirectory) -> anyhow::Result<()> {
    let start_time = Instant::now();
    let (mut signalled_pids, mut signalled_ports) = (HashSet::new(), Vec::new());
    loop {
        let (mut running_indexes, mut result) = (Vec::new(), Ok(()));
        // Read on each pass, to include the peers of a concurrent `cluster add`.
        for (index, peer) in directory.read_state()?.peers.iter().enumerate() {
            let pid = match find_running_peer(&directory.get_peer_path(index)) {
                Ok(Some(pid)) => pid,
                Ok(None) => continue,
                Err(error) => {
                    let pid =
                        peer.record.as_ref().map(|record| format!(" with pid {}", record.pid));
                    let message =
                        format!("peer {index} may still be running{}", pid.unwrap_or_default());
                    result = Err(error.context(message));
                    continue;
                }
            };
            running_indexes.push(index);
            if signalled_pids.insert(pid) {
                signalled_ports.push(peer.port);
                send_signal(pid, Signal::TERM)?;
                // A process that SIGSTOP has paused handles SIGTERM only once it continues.
                send_signal(pid, Signal::CONT)?;
            } else if start_time.elapsed() > TERMINATION_TIMEOUT {
                send_signal(pid, Signal::KILL)?;
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        if running_indexes.is_empty() {
            wait_for_free_ports(signalled_ports).await;
            return result;
        }
        ensure!(
            start_time.elapsed() < STOP_TIMEOUT,
            "peers {running_indexes:?} are still running after SIGKILL and {STOP_TIMEOUT:?}"
        );
    }
}

/// The kernel releases the lock of an exiting process before its sockets. The wait is bounded,
/// because another program may take one of `first_ports` meanwhile.
async fn wait_for_free_ports(first_ports: Vec<u16>) {
    let deadline = Instant::now() + PORT_RELEASE_TIMEOUT;
    for port in first_ports {
        while check_peer_ports_are_free(port).is_err() && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

fn send_signal(pid: Pid, signal: Signal) -> anyhow::Result<()> {
    match kill_process(pid, signal) {
        Err(Errno::SRCH) => Ok(()),
        result => result.with_context(|| format!("cannot signal process {pid}")),
    }
}
