//! Starting and crashing peers, changing their disks, and initializing the network.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use dorado_core::{Key, PeerId, row::RowState};
use dorado_node::{Environment, Node, NodeConfig};
use dorado_storage::{File, FileSystem, MemoryFileSystem, StoreError};

use super::{Cluster, Peer};
use crate::{
    LinkOptions, Process, ProcessOptions, Random, Slowness, Violation, ViolationKind,
    checkers::{check_store_opens, read_stored_row, read_stored_rows},
    network::get_host_address,
};

/// Peers that a starting peer is given to join through, besides peer 0.
const JOIN_ADDRESS_COUNT: usize = 3;
/// Failure timeouts within which a fault-free network must be initialized.
const INITIALIZATION_TIMEOUT_COUNT: u32 = 60;
/// Failure timeouts between scrubs, so that a recovery includes several.
const SCRUB_TIMEOUT_COUNT: u32 = 20;
const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(2 * 86_400);

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashKind {
    /// SIGKILL. Unsynced writes stay in the page cache, and calls are refused at once.
    Kill,
    /// Unsynced writes are dropped, kept or torn, and calls fail after the silence timeout.
    PowerLoss,
}

fn generate_peer_id(random: &mut Random) -> PeerId {
    PeerId(std::array::from_fn(|_| random.generate_u64() as u8))
}

fn open_position_record(system_disk: &MemoryFileSystem) -> Arc<dyn File> {
    let file = system_disk.open_file("position").or_else(|_| system_disk.create_file("position"));
    file.expect("a system disk has no injected failure")
}

impl Cluster {
    /// Starts `peer_count` peers on home connections, and initializes the network.
    pub async fn start_network(&self, peer_count: usize) -> Result<(), Violation> {
        for _ in 0..peer_count {
            self.add_peer(LinkOptions::default());
        }
        self.initialize_network().await
    }

    /// Starts a new peer with an empty disk, and returns its index.
    pub fn add_peer(&self, link: LinkOptions) -> usize {
        let peer = self.0.network.add_host(link);
        let id = generate_peer_id(&mut self.fork_random());
        self.0.state.lock().peers.push(Peer {
            id,
            disk: MemoryFileSystem::new(),
            system_disk: None,
            running: None,
            pending_restart: None,
            has_disk_fault: false,
            had_read_errors: false,
            has_replaced_disk: false,
            is_corrupted: false,
            last_store_failure: None,
            slowness: Slowness::default(),
        });
        self.start_peer(peer);
        peer
    }

    /// Starts the stopped `peer` at a new address, and returns its index there.
    pub fn move_peer(&self, peer: usize) -> usize {
        let target = self.add_peer(LinkOptions::default());
        self.crash_peer(target, CrashKind::Kill);
        self.0.state.lock().peers.swap(peer, target);
        self.start_peer(target);
        target
    }

    /// Starts a second process with the id of `peer` from `disk`, at a new address, and returns its index.
    pub fn add_duplicate(&self, peer: usize, disk: MemoryFileSystem) -> usize {
        let (id, duplicate) = (self.get_contact(peer).id, self.add_peer(LinkOptions::default()));
        self.replace_disk(duplicate, disk);
        self.update_peer(duplicate, |duplicate| duplicate.id = id);
        self.start_peer(duplicate);
        duplicate
    }

    /// Signs and installs the first descriptor, and waits until every running peer is ready.
    pub async fn initialize_network(&self) -> Result<(), Violation> {
        let super::ClusterOptions { failure_timeout, request_timeout, .. } = self.0.options;
        let deadline = self.get_time() + failure_timeout * INITIALIZATION_TIMEOUT_COUNT;
        let peer = self.choose_running_peer();
        let (mut proposal, mut is_installed) = (None::<Vec<u8>>, false);
        loop {
            let result = if is_installed {
                match self.check_peers_ready() {
                    Ok(()) => break,
                    unready => unready,
                }
            } else if let Some(descriptor) = proposal.clone() {
                let result = self.install_descriptor(peer, descriptor).await;
                result.map(|()| is_installed = true).map_err(|error| error.to_string())
            } else {
                let request = self.run_request(peer, "propose", async move |node| {
                    node.propose_first_descriptor(request_timeout).await
                });
                request.await.map(|bytes| proposal = Some(bytes)).map_err(|error| error.to_string())
            };
            if let Err(cause) = result {
                if self.get_time() >= deadline {
                    return Err(ViolationKind::NoInitialization.with_detail(cause));
                }
                self.sleep(failure_timeout / 4).await;
            }
        }
        tracing::info!("network is initialized");
        self.collect_descriptors();
        Ok(())
    }

    /// Starts `peer` from its disk, unless it has a process. If its store does not open, it is
    /// restarted as a supervisor would.
    pub fn start_peer(&self, peer: usize) {
        if self.get_process(peer).is_some() {
            return;
        }
        tracing::info!("start p{peer}");
        if let Some(disk) =
            self.update_peer(peer, |peer| (!peer.is_corrupted).then(|| peer.disk.clone()))
        {
            self.abort_on_violation(check_store_opens(peer, &disk));
        }
        let (options, contact) = (&self.0.options, self.get_contact(peer));
        let mut random = self.fork_random();
        let process_options = ProcessOptions {
            label: Some((peer, contact.id)),
            clock_offset: random.generate_duration(MAX_CLOCK_OFFSET),
            clock_drift: options.max_clock_drift * (2.0 * random.generate_fraction() - 1.0),
            wall_clock_error_s: options.wall_clock_errors_s.get(peer).copied().unwrap_or(0),
            max_disk_delay: options.max_disk_delay,
        };
        let process = Process::new(&self.0.executor, random.fork_stream(), process_options);
        process.set_slowness(self.update_peer(peer, |peer| peer.slowness));
        let mut config = NodeConfig::new(contact, self.0.root_key.get_public_key());
        config.failure_timeout = options.failure_timeout;
        config.scrub_interval = options.failure_timeout * SCRUB_TIMEOUT_COUNT;
        config.join_addresses = self.choose_join_peers(peer).map(get_host_address).collect();
        (options.configure_node)(&mut config);
        let environment = Environment {
            runtime: Arc::new(process.clone()),
            transport: self.0.network.attach_process(peer, contact.id, &process),
            file_system: Arc::new(self.update_peer(peer, |peer| peer.disk.clone())),
            position_record: self
                .update_peer(peer, |peer| peer.system_disk.as_ref().map(open_position_record)),
        };
        self.update_peer(peer, |peer| peer.pending_restart = None);
        process.set_trace_context();
        let result = Node::start(config, environment).map(|node| {
            // It fails only in a scenario that revokes the operator's credential.
            node.authorize(&self.0.operator_token).unwrap_or(node)
        });
        self.0.process.set_trace_context();
        match result {
            Ok(node) => self.update_peer(peer, |peer| peer.running = Some((process, node))),
            Err(error) => {
                self.0.network.detach_process(peer, false);
                process.kill();
                self.check_store_failure(peer, &error);
                self.restart_failed_peer(peer, &error);
            }
        }
    }

    /// Returns a few peers, preferably ready ones, and peer 0 as a well-known peer would be.
    fn choose_join_peers(&self, peer: usize) -> impl Iterator<Item = usize> {
        let mut peers = Vec::new();
        for candidate in (0..4 * JOIN_ADDRESS_COUNT).map(|_| self.choose_running_peer()) {
            if candidate != 0 && candidate != peer && !peers.contains(&candidate) {
                peers.push(candidate);
            }
        }
        peers.sort_by_cached_key(|&candidate| !self.is_ready(candidate));
        peers.into_iter().take(JOIN_ADDRESS_COUNT).chain((peer != 0).then_some(0))
    }

    pub(super) fn check_store_failure(&self, peer: usize, error: &StoreError) {
        tracing::warn!("store of p{peer} failed: {error}");
        self.add_to_counter("peers.store_failures", 1);
        let is_explained = self.update_peer(peer, |peer| match error {
            StoreError::Damaged(_) => peer.is_corrupted || peer.had_read_errors,
            StoreError::UnknownFormat(_) => peer.is_corrupted,
            StoreError::Unreadable(_) | StoreError::ReadableAgain => peer.had_read_errors,
            StoreError::Full(_) | StoreError::ReadTimeout | StoreError::Io(_) => {
                peer.has_disk_fault
            }
            StoreError::Outdated => peer.has_replaced_disk || peer.is_corrupted,
            StoreError::Replaced(_) | StoreError::Duplicated => false,
        });
        if !is_explained {
            self.abort_run(ViolationKind::StoreFailure, format!("p{peer}: {error}"));
        }
    }

    /// Restarts the peers that cannot reopen a store whose format version was corrupted.
    pub(super) fn replace_unknown_stores(&self) {
        for peer in 0..self.get_peer_count() {
            let failure = self.update_peer(peer, |peer| peer.last_store_failure.clone());
            if let Some(error @ StoreError::UnknownFormat(_)) = failure {
                self.restart_failed_peer(peer, &error);
            }
        }
    }

    fn restart_failed_peer(&self, peer: usize, error: &StoreError) {
        let mut random = self.fork_random();
        self.crash_peer(peer, random.choose_item(&[CrashKind::Kill, CrashKind::PowerLoss]));
        // A peer must not discard files that a newer release may have written. An operator does.
        if matches!(error, StoreError::UnknownFormat(_)) {
            self.replace_disk(peer, MemoryFileSystem::new());
        }
        let failure_timeout = self.0.options.failure_timeout;
        let delay = failure_timeout / 4 + random.generate_duration(failure_timeout);
        let (cluster, restart_time) = (self.clone(), self.get_time() + delay);
        self.update_peer(peer, |peer| peer.pending_restart = Some((restart_time, error.clone())));
        self.0.process.as_runtime().spawn(async move {
            cluster.sleep(delay).await;
            let pending_restart = cluster.update_peer(peer, |peer| peer.pending_restart.clone());
            if pending_restart.is_some_and(|(time, _)| time == restart_time) {
                cluster.start_peer(peer);
            }
        });
    }

    /// Ends the process of `peer`, with its clients. The peer stays down until it is started.
    pub fn crash_peer(&self, peer: usize, kind: CrashKind) {
        tracing::info!("crash p{peer}: {kind:?}");
        self.collect_peer_descriptors(peer);
        self.stop_process(peer, kind == CrashKind::PowerLoss);
        let seed = self.fork_random().generate_u64();
        self.update_peer(peer, |peer| {
            for disk in [&peer.disk].into_iter().chain(&peer.system_disk) {
                match kind {
                    CrashKind::Kill => disk.kill_process(),
                    CrashKind::PowerLoss => disk.crash(seed),
                }
            }
        });
    }

    pub(super) fn stop_process(&self, peer: usize, is_silent: bool) {
        let running = self.update_peer(peer, |peer| {
            (peer.pending_restart, peer.last_store_failure) = (None, None);
            // The destructors of a crashed process would not have run, so they must not write.
            peer.disk.halt_after(0);
            peer.running.take()
        });
        self.0.network.detach_process(peer, is_silent);
        if let Some((process, _node)) = running {
            process.kill();
        }
    }

    /// Stops `peer` as SIGTERM does: it announces its departure, and exits.
    pub async fn shut_down_peer(&self, peer: usize) {
        tracing::info!("shut down p{peer}");
        let request = self.run_request(peer, "announce_departure", async |node| {
            node.announce_departure().await;
            Ok(())
        });
        if request.await.is_ok() {
            self.crash_peer(peer, CrashKind::Kill);
        }
    }

    /// Returns a copy of the disk of `peer`, as a power loss now would leave it.
    pub fn snapshot_disk(&self, peer: usize) -> MemoryFileSystem {
        let snapshot = self.update_peer(peer, |peer| peer.disk.snapshot());
        snapshot.crash(self.fork_random().generate_u64());
        snapshot
    }

    /// Returns the row of `key` that a power loss now would leave on the uncorrupted disk of `peer`.
    pub fn read_durable_row(&self, peer: usize, key: &[u8]) -> RowState {
        read_stored_row(self.snapshot_disk(peer), key).expect("an uncorrupted store opens")
    }

    /// Returns every such row.
    pub fn read_durable_rows(&self, peer: usize) -> BTreeMap<Key, RowState> {
        read_stored_rows(self.snapshot_disk(peer)).expect("an uncorrupted store opens")
    }

    /// Kills `peer` and gives it `disk`: an empty one, or an earlier snapshot. It keeps its id.
    pub fn replace_disk(&self, peer: usize, disk: MemoryFileSystem) {
        self.crash_peer(peer, CrashKind::Kill);
        self.0.state.lock().disk_loss_count += 1;
        self.update_peer(peer, |peer| {
            peer.disk = disk;
            peer.has_replaced_disk = true;
        });
    }

    /// Gives the machine of `peer` a second device, on which its later processes keep a position record.
    pub fn add_system_disk(&self, peer: usize) {
        self.update_peer(peer, |peer| peer.system_disk = Some(MemoryFileSystem::new()));
    }

    /// Kills `peer` and gives it an empty disk and a new id. It keeps its address.
    pub fn replace_identity(&self, peer: usize) {
        self.replace_disk(peer, MemoryFileSystem::new());
        let id = generate_peer_id(&mut self.fork_random());
        self.update_peer(peer, |peer| peer.id = id);
    }

    /// Lets `inject` make the disk of `peer` fail or fill up. Its store may fail from now on.
    pub fn inject_disk_fault(&self, peer: usize, inject: impl FnOnce(&MemoryFileSystem)) {
        self.update_peer(peer, |peer| {
            peer.has_disk_fault = true;
            inject(&peer.disk);
        });
    }

    /// Makes reads fail with `EIO` in each existing file of `peer` whose name ends in `suffix`.
    pub fn start_read_errors(&self, peer: usize, suffix: &str) {
        self.update_peer(peer, |peer| peer.had_read_errors = true);
        self.inject_disk_fault(peer, |disk| {
            let files = disk.snapshot().list_files().expect("a snapshot has no injected failure");
            for (name, _) in files.iter().filter(|(name, _)| name.ends_with(suffix)) {
                disk.start_read_errors(name, 0).expect("the file was just listed");
            }
        });
    }

    /// Makes the next commit that `peer` starts while it reopens its store hang until `duration` has passed.
    pub fn stall_commit_of_reopening(&self, peer: usize, duration: Duration) {
        self.get_process(peer).inspect(|process| process.stall_nested_job(duration));
    }

    /// Makes `offset` of the file `name` of `peer` permanently unreadable.
    pub fn set_bad_sector(&self, peer: usize, name: &str, offset: u64) {
        self.update_peer(peer, |peer| peer.had_read_errors = true);
        self.inject_disk_fault(peer, |disk| {
            disk.set_bad_sector(name, offset, Duration::ZERO).expect("the file exists")
        });
    }

    /// Makes the next `job_count` disk jobs of the process of `peer` hang until `duration` has passed.
    pub fn stall_disk(&self, peer: usize, job_count: u64, duration: Duration) {
        self.update_peer(peer, |peer| peer.has_disk_fault = true);
        if let Some(process) = self.get_process(peer) {
            process.stall_disk(job_count, duration);
        }
    }

    /// Sets the speed of the disk and of the CPU of each of `peers`, also for its later processes.
    pub fn set_slowness(&self, peers: &[usize], slowness: Slowness) {
        tracing::info!("{slowness:?} for {peers:?}");
        for &peer in peers {
            self.update_peer(peer, |peer| peer.slowness = slowness);
            self.get_process(peer).inspect(|process| process.set_slowness(slowness));
        }
    }

    /// Lets `corrupt` change bytes on the disk of `peer`, and return their file name and offset.
    pub fn corrupt_disk(
        &self,
        peer: usize,
        corrupt: impl FnOnce(&MemoryFileSystem) -> Option<(String, u64)>,
    ) {
        self.0.state.lock().disk_loss_count += 1;
        self.update_peer(peer, |peer| peer.is_corrupted = true);
        self.inject_disk_fault(peer, |disk| {
            let location = corrupt(disk);
            tracing::info!("corrupt p{peer} at {location:?}");
        });
    }

    /// Frees the disk of `peer`, and cancels the failures that were injected but have not struck.
    pub fn clear_disk_faults(&self, peer: usize) {
        self.get_process(peer).inspect(|process| process.stall_disk(0, Duration::ZERO));
        self.update_peer(peer, |Peer { disk, .. }| {
            disk.set_capacity(None);
            disk.set_dead(false);
            disk.end_read_errors();
            disk.fail_write_after(u64::MAX);
            disk.fail_sync_after(u64::MAX);
            disk.fail_open_after(u64::MAX);
            disk.halt_after(u64::MAX);
        });
    }

    pub(super) fn update_peer<T>(&self, peer: usize, update: impl FnOnce(&mut Peer) -> T) -> T {
        update(&mut self.0.state.lock().peers[peer])
    }
}
