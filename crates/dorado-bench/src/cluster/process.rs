//! Signals to the local peers, and their resource use from Linux's `/proc`.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use dorado_client::ClusterPeer;
use rustix::process::{Pid, Signal, kill_process};

use crate::clock::retry_until_timeout;

/// The longest wait for a killed process to exit.
const EXIT_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns true if the pid of `peer` runs its command. It may belong to another process by now.
pub fn is_running(peer: &ClusterPeer) -> bool {
    let command_line =
        fs::read_to_string(format!("/proc/{}/cmdline", peer.pid)).unwrap_or_default();
    command_line.split_terminator('\0').eq(&peer.command)
}

/// Sends `signal` to `peer`, unless it has exited.
pub fn send_signal(peer: &ClusterPeer, signal: Signal) -> Result<()> {
    ensure!(is_running(peer), "peer {} with pid {} has exited", peer.index, peer.pid);
    let pid = Pid::from_raw(peer.pid.cast_signed()).context("pid is 0")?;
    Ok(kill_process(pid, signal)?)
}

/// Returns once the killed `peer` has released its ports and files.
pub async fn wait_for_exit(peer: &ClusterPeer) -> Result<()> {
    let check_exit = || async {
        // They are released once the last thread has exited, reaped or not.
        let has_exited = fs::read_to_string(format!("/proc/{}/status", peer.pid))
            .ok()
            .is_none_or(|status| status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
        ensure!(has_exited, "peer {} with pid {} has not exited", peer.index, peer.pid);
        Ok(())
    };
    retry_until_timeout(EXIT_TIMEOUT, check_exit).await
}

/// Kills `peer` if it has departed silently and is still stopped, and waits for its exit.
pub async fn release_departed_process(peer: &ClusterPeer) -> Result<()> {
    // This fails if the process has been killed already.
    send_signal(peer, Signal::KILL).ok();
    wait_for_exit(peer).await
}

/// Waits for the exit of the killed `peer`, and deletes its data directory.
pub async fn delete_peer_data(peer: &ClusterPeer) -> Result<()> {
    wait_for_exit(peer).await?;
    let directory = peer.data_dir.clone();
    let deletion = tokio::task::spawn_blocking(|| fs::remove_dir_all(directory)).await?;
    deletion.with_context(|| format!("cannot delete {}", peer.data_dir.display()))
}

/// The resource use of one process.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessUsage {
    /// User and system time since the process started.
    pub cpu_ms: u64,
    /// Resident memory.
    pub rss_bytes: u64,
}

/// Returns the resource use of process `pid`, or `None` if it has exited.
pub fn read_process_usage(pid: u32) -> Option<ProcessUsage> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // Field 2 is the name in parentheses, and may contain spaces. The numbers are those of proc(5).
    let fields: Vec<&str> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    let parse_field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let cpu_ticks = parse_field(14)? + parse_field(15)?;
    Some(ProcessUsage {
        cpu_ms: cpu_ticks * 1000 / rustix::param::clock_ticks_per_second(),
        rss_bytes: parse_field(24)? * rustix::param::page_size() as u64,
    })
}

/// Returns the CPU time of the whole machine since it started, with that of interrupts.
pub fn read_machine_cpu_ms() -> Option<u64> {
    let stat = fs::read_to_string("/proc/stat").ok()?;
    let fields = stat.split_whitespace().skip(1).map_while(|field| field.parse::<u64>().ok());
    let [user, nice, system, _idle, _io_wait, irq, soft_irq, ..] = fields.collect::<Vec<_>>()[..]
    else {
        return None;
    };
    Some((user + nice + system + irq + soft_irq) * 1000 / rustix::param::clock_ticks_per_second())
}

/// Returns the bytes that are allocated under `path`, as `du` does. A file that is deleted during
/// the walk counts as 0.
pub fn measure_disk_bytes(path: &Path) -> u64 {
    let own_bytes = fs::symlink_metadata(path).map_or(0, |metadata| metadata.blocks() * 512);
    let children = fs::read_dir(path).into_iter().flatten().filter_map(io::Result::ok);
    own_bytes + children.map(|child| measure_disk_bytes(&child.path())).sum::<u64>()
}

#[cfg(test)]
mod tests {
    use std::{os::unix::process::ExitStatusExt, process::Command};

    use super::*;

    #[tokio::test]
    async fn signals_only_a_process_that_runs_the_command_of_the_peer() {
        let mut child = Command::new("sleep").arg("60").spawn().unwrap();
        let mut peer = ClusterPeer {
            index: 0,
            pid: child.id(),
            peer_id: String::new(),
            api: ([127, 0, 0, 1], 0).into(),
            data_dir: "peer-0".into(),
            command: vec!["dorado".into(), "node".into()],
        };
        assert!(send_signal(&peer, Signal::TERM).is_err());
        peer.command = vec!["sleep".into(), "60".into()];
        // The command line is empty until `exec` has finished.
        let kill_peer = || async { send_signal(&peer, Signal::KILL) };
        retry_until_timeout(Duration::from_secs(30), kill_peer).await.unwrap();
        assert_eq!(child.wait().unwrap().signal(), Some(Signal::KILL.as_raw()));
    }
}
