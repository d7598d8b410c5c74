//! Starts the processes of a local cluster, and waits for them.
//!
//! A launcher owns its children and kills them when it is dropped, so an error or a signal during
//! the start leaves no process behind. A child's pid cannot be reused until the launcher reaps it.

use std::{
    collections::{BTreeMap, BTreeSet},
    env, fs,
    ops::Range,
    os::unix::process::CommandExt,
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use dorado_client::{Client, ClusterPeer, Status};
use dorado_net::Subject;
use futures::{StreamExt, stream};

use super::{
    ports::check_peer_ports_are_free,
    state::{ClusterDirectory, ClusterState},
};
use crate::files;

/// A wait fails when no further peer has met its condition for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(45);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const CONCURRENT_REQUEST_COUNT: usize = 64;
/// New peers that start at once for each running peer, which bounds the joins that one serves.
const GROWTH_FACTOR: usize = 16;
const LOG_TAIL_LINE_COUNT: usize = 10;

/// Starts the peers of one cluster.
pub struct Launcher {
    directory: ClusterDirectory,
    api_token: String,
    program: String,
    is_detached: bool,
    children: BTreeMap<usize, Child>,
    revoked_indexes: BTreeSet<usize>,
    has_timed_out: bool,
}

impl Launcher {
    /// Returns a launcher without children. Detached peers each get a session of their own.
    pub fn new(directory: &ClusterDirectory, is_detached: bool) -> anyhow::Result<Launcher> {
        let program = env::current_exe().context("cannot find the path of this program")?;
        let program = program.to_str().with_context(|| format!("{program:?} is not UTF-8"))?;
        Ok(Launcher {
            directory: directory.clone(),
            api_token: directory.get_network().read_api_token()?,
            program: program.to_owned(),
            is_detached,
            children: BTreeMap::new(),
            revoked_indexes: BTreeSet::new(),
            has_timed_out: false,
        })
    }

    /// Returns true if peer `index` was found to be revoked when it started.
    pub fn is_revoked(&self, index: usize) -> bool {
        self.revoked_indexes.contains(&index)
    }

    /// Returns true if a wait has failed although no peer has exited.
    pub fn has_timed_out(&self) -> bool {
        self.has_timed_out
    }

    /// Returns a client of peer `index`.
    pub fn create_client(&self, state: &ClusterState, index: usize) -> Client {
        Client::new(state.peers[index].get_api_address(), &self.api_token)
    }

    /// Starts those of `indexes` that are not running, and returns when all have joined.
    ///
    /// Peers that have joined before start together, as they know each other. New ones follow in
    /// groups, and each group is listed as join addresses before the next one starts.
    pub async fn start_peers(&mut self, indexes: Range<usize>) -> anyhow::Result<()> {
        let state = self.directory.read_state()?;
        // An interrupted start may not have recorded a peer that a recorded one waits to hear from.
        let has_join_address = state.peers.iter().any(|peer| peer.record.is_some());
        let (old_indexes, new_indexes): (Vec<usize>, Vec<usize>) = indexes.partition(|&index| {
            state.peers[index].record.is_some()
                || has_join_address && self.directory.get_peer_path(index).exists()
        });
        self.start_group(&state, &old_indexes).await?;
        let mut joined_count = state.peers.iter().filter(|peer| peer.record.is_some()).count();
        let mut remaining_indexes = new_indexes.as_slice();
        while !remaining_indexes.is_empty() {
            let group_size = (GROWTH_FACTOR * joined_count).clamp(1, remaining_indexes.len());
            let (group, later_indexes) = remaining_indexes.split_at(group_size);
            self.start_group(&state, group).await?;
            joined_count += group_size;
            remaining_indexes = later_indexes;
        }
        Ok(())
    }

    async fn start_group(&mut self, state: &ClusterState, indexes: &[usize]) -> anyhow::Result<()> {
        if indexes.is_empty() {
            return Ok(());
        }
        let mut pids = BTreeMap::new();
        for &index in indexes {
            let pid = match self.directory.find_peer_pid(index)? {
                Some(pid) => pid,
                None => (self.spawn_peer(state, index))
                    .with_context(|| format!("cannot start peer {index}"))?,
            };
            pids.insert(index, pid);
        }
        // The recorded id is outdated if the data directory was replaced, so each peer is asked.
        let network = self.directory.get_network();
        let is_revoked = |status: &Status| {
            status.peer_id.parse().is_ok_and(|id| network.is_revoked(Subject::Peer(id)))
        };
        let has_settled = |status: &Status| status.joined || is_revoked(status);
        let statuses = self.wait_for_peers(state, indexes, "joined", has_settled).await?;
        for (index, _) in statuses.iter().filter(|(_, status)| is_revoked(status)) {
            eprintln!("warning: peer {index} is revoked, so the cluster runs without it");
            self.revoked_indexes.insert(*index);
            if self.children.contains_key(index) {
                self.kill_peer(*index)?;
            }
        }
        self.directory.update_state(|state| {
            for (index, status) in statuses {
                state.peers[index].record = Some(ClusterPeer {
                    index,
                    pid: pids[&index],
                    peer_id: status.peer_id,
                    api: state.peers[index].get_api_address(),
                    data_dir: self.directory.get_peer_path(index),
                    command: build_node_command(&self.program, &self.directory, state, index),
                });
            }
            Ok(())
        })
    }

    /// Starts the process of peer `index`, and returns its pid.
    fn spawn_peer(&mut self, state: &ClusterState, index: usize) -> anyhow::Result<u32> {
        check_peer_ports_are_free(state.peers[index].port)?;
        let log_path = self.directory.get_log_path(index);
        files::create_directory(log_path.parent().expect("a log file has a parent"))?;
        let log = files::open_or_create_file(&log_path)?;
        let words = build_node_command(&self.program, &self.directory, state, index);
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        if self.is_detached {
            // SAFETY: the closure makes one async-signal-safe system call and does not allocate.
            #[allow(unsafe_code)]
            unsafe {
                command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?));
            }
        }
        let child = command.spawn().with_context(|| format!("cannot run {}", self.program))?;
        let pid = child.id();
        self.children.insert(index, child);
        Ok(pid)
    }

    /// Returns the first status of each of `indexes` that meets `condition`. Fails if one of them
    /// exits before that.
    pub async fn wait_for_peers(
        &mut self,
        state: &ClusterState,
        indexes: &[usize],
        condition_name: &str,
        condition: impl Fn(&Status) -> bool,
    ) -> anyhow::Result<Vec<(usize, Status)>> {
        let mut pending: BTreeMap<usize, Client> =
            indexes.iter().map(|&index| (index, self.create_client(state, index))).collect();
        let mut statuses = Vec::new();
        let mut progress_time = Instant::now();
        loop {
            let results: Vec<_> = stream::iter(&pending)
                .map(|(&index, client)| async move { (index, client.get_status().await) })
                .buffer_unordered(CONCURRENT_REQUEST_COUNT)
                .collect()
                .await;
            for (index, result) in results {
                match result {
                    Ok(status) if condition(&status) => {
                        pending.remove(&index);
                        statuses.push((index, status));
                        progress_time = Instant::now();
                    }
                    _ => self.check_child_is_running(index)?,
                }
            }
            let Some(&index) = pending.keys().next() else { return Ok(statuses) };
            if progress_time.elapsed() > PROGRESS_TIMEOUT {
                self.has_timed_out = true;
                bail!(
                    "{} of {} peers are not {condition_name} after {PROGRESS_TIMEOUT:?} without \
                     progress, among them peer {index}\n{}",
                    pending.len(),
                    indexes.len(),
                    self.format_log_tail(index)
                );
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn check_child_is_running(&mut self, index: usize) -> anyhow::Result<()> {
        match self.children.get_mut(&index).map(Child::try_wait).transpose()?.flatten() {
            Some(status) => bail!("peer {index} ended ({status})\n{}", self.format_log_tail(index)),
            None => Ok(()),
        }
    }

    fn format_log_tail(&self, index: usize) -> String {
        let path = self.directory.get_log_path(index);
        let log = fs::read_to_string(&path).unwrap_or_else(|error| error.to_string());
        let mut lines: Vec<&str> = log.lines().rev().take(LOG_TAIL_LINE_COUNT).collect();
        lines.reverse();
        format!("end of {}:\n  {}", path.display(), lines.join("\n  "))
    }

    /// Sends SIGKILL to peer `index`, and waits for its exit.
    pub fn kill_peer(&mut self, index: usize) -> anyhow::Result<()> {
        let mut child =
            self.children.remove(&index).with_context(|| format!("peer {index} is not running"))?;
        child.kill().and_then(|()| child.wait())?;
        Ok(())
    }

    /// Collects the exit status of children that have ended, so that their pids disappear.
    pub fn reap_children(&mut self) {
        self.children.retain(|_, child| matches!(child.try_wait(), Ok(None)));
    }

    /// Lets the children outlive this process.
    pub fn release_children(mut self) {
        self.children.clear();
    }
}

impl Drop for Launcher {
    fn drop(&mut self) {
        // Peers tolerate SIGKILL at any moment. Both calls fail only for a child that is gone.
        for child in self.children.values_mut() {
            let _ = child.kill();
        }
        for child in self.children.values_mut() {
            let _ = child.wait();
        }
    }
}

/// Returns the program and the arguments that run peer `index`, from any working directory.
pub fn build_node_command(
    program: &str,
    directory: &ClusterDirectory,
    state: &ClusterState,
    index: usize,
) -> Vec<String> {
    let peer = &state.peers[index];
    let flags = [
        ("--data-dir", directory.get_peer_path(index).display().to_string()),
        ("--listen", peer.get_listen_address().to_string()),
        ("--api", peer.get_api_address().to_string()),
        ("--network", directory.get_network().get_path().display().to_string()),
        ("--join-file", directory.get_join_path().display().to_string()),
    ];
    let mut words = vec![program.to_owned(), "node".to_owned(), "--no-config".to_owned()];
    words.extend(flags.into_iter().flat_map(|(flag, value)| [flag.to_owned(), value]));
    words.extend_from_slice(&state.node_flags);
    words
}
