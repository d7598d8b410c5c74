//! Runs the hosts in parallel, one step of virtual time after another.
//!
//! Each host has an executor of its own. A step is as long as the one-way latency, so no packet
//! arrives in the step in which it was sent, and the result does not depend on the threads.

use std::{sync::Arc, time::Duration};

use dorado_core::{Contact, hotspot::HotspotPolicy};
use dorado_node::{Environment, Node, NodeConfig};
use dorado_storage::StoreError;
use futures::channel::oneshot;
use rayon::prelude::*;

use super::{
    critical_path::TracingRuntime,
    file_system::SparseFileSystem,
    network::{Endpoint, Network, Presence},
};
use crate::{Executor, Process, ProcessOptions, Random, network::get_host_address};

/// The longest blocking disk job. As in a seeded run, the magnitudes are spread over 8 powers of two.
const MAX_DISK_DELAY: Duration = Duration::from_millis(20);

/// One machine.
pub(super) struct Host {
    pub index: usize,
    pub disk: Arc<SparseFileSystem>,
    /// The present or the last process.
    pub process: Process,
    pub endpoint: Endpoint,
    pub node: Option<Node>,
    executor: Arc<Executor>,
    network: Arc<Network>,
    random: Random,
}

impl Host {
    fn new(network: &Arc<Network>, index: usize, mut random: Random) -> Host {
        let executor = Executor::new(random.fork_stream());
        let (process, endpoint) = create_process(network, index, &executor, &mut random);
        Host {
            index,
            disk: Arc::default(),
            process,
            endpoint,
            node: None,
            executor,
            network: network.clone(),
            random,
        }
    }

    /// Starts a peer from this host's disk. `config` gets the host's identity and link rates.
    pub fn start_node(&mut self, mut config: NodeConfig, token: &str) -> Result<(), StoreError> {
        self.process.kill();
        (self.process, self.endpoint) =
            create_process(&self.network, self.index, &self.executor, &mut self.random);
        let site = &self.network.sites[self.index];
        config.contact = get_contact(&self.network, self.index);
        config.upload_bytes_per_second = Some(site.link.uplink_bytes_per_second);
        config.hotspot_policy = HotspotPolicy::for_limits(
            config.upload_bytes_per_second,
            Some(site.link.downlink_bytes_per_second),
        );
        let environment = Environment {
            runtime: Arc::new(TracingRuntime(self.process.clone())),
            transport: Arc::new(self.endpoint.clone()),
            file_system: self.disk.clone(),
            position_record: None,
        };
        let node = Node::start(config, environment)?;
        self.node = Some(node.authorize(token).expect("the root key has issued the token"));
        *site.presence.write() = Presence::Running;
        Ok(())
    }

    /// Runs `task` in this host's process. The receiver is cancelled if the process is killed first.
    pub fn spawn_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        self.process.as_runtime().spawn(async move { drop(sender.send(task.await)) });
        receiver
    }

    fn stop_process(&mut self) {
        self.process.kill();
        self.endpoint.close();
        self.node = None;
    }

    fn run_step(&self, departed_indexes: &[usize], end_ns: u64) {
        if !departed_indexes.is_empty() {
            self.endpoint.handle_departures(departed_indexes);
        }
        for packet in self.network.take_packets(self.index, end_ns) {
            self.endpoint.schedule_arrival(packet);
        }
        self.executor.run_until(end_ns);
    }
}

/// Tasks, handlers and events all refer to the host's state.
impl Drop for Host {
    fn drop(&mut self) {
        self.stop_process();
        self.executor.clear_queues();
    }
}

fn create_process(
    network: &Arc<Network>,
    index: usize,
    executor: &Arc<Executor>,
    random: &mut Random,
) -> (Process, Endpoint) {
    let options = ProcessOptions {
        label: Some((index, network.sites[index].peer_id)),
        max_disk_delay: MAX_DISK_DELAY,
        ..ProcessOptions::default()
    };
    let process = Process::new(executor, random.fork_stream(), options);
    let endpoint = Endpoint::new(network, index, executor, &process, random.fork_stream());
    (process, endpoint)
}

/// Returns the id and the address of the peer on the host `index`.
pub(super) fn get_contact(network: &Network, index: usize) -> Contact {
    Contact { id: network.sites[index].peer_id, address: get_host_address(index) }
}

/// Every host of a run, those that join later included.
pub(super) struct Simulation {
    pub network: Arc<Network>,
    pub hosts: Vec<Host>,
    /// The lookups of the killed processes, by their hops.
    pub departed_hop_counts: [u64; 8],
    now_ns: u64,
    /// The hosts that were killed since the last step.
    departed_indexes: Vec<usize>,
}

impl Simulation {
    pub fn new(network: Network, random: &mut Random) -> Simulation {
        let network = Arc::new(network);
        let create_host = |index| Host::new(&network, index, random.fork_stream());
        let hosts = (0..network.sites.len()).map(create_host).collect();
        Simulation {
            network,
            hosts,
            departed_hop_counts: [0; _],
            now_ns: 0,
            departed_indexes: Vec::new(),
        }
    }

    pub fn get_time(&self) -> Duration {
        Duration::from_nanos(self.now_ns)
    }

    /// Returns the time at which the next step ends.
    pub fn get_step_end(&self) -> Duration {
        Duration::from_nanos(self.now_ns + self.network.latency_ns)
    }

    /// Returns the running peers.
    pub fn list_nodes(&self) -> impl Iterator<Item = &Node> {
        self.hosts.iter().filter_map(|host| host.node.as_ref())
    }

    /// Returns the first running host from `index` on, and its peer.
    pub fn find_running_host(&self, index: usize) -> (&Host, Node) {
        let (before, after) = self.hosts.split_at(index % self.hosts.len());
        let mut hosts = after.iter().chain(before);
        hosts.find_map(|host| Some((host, host.node.clone()?))).expect("churn leaves a peer")
    }

    /// Returns a running host, drawn uniformly, and its peer.
    pub fn choose_running_host(&self, random: &mut Random) -> (&Host, Node) {
        loop {
            let host = &self.hosts[random.generate_below(self.hosts.len())];
            if let Some(node) = &host.node {
                return (host, node.clone());
            }
        }
    }

    /// Ends the process of the host `index`, which then answers dials with `presence`.
    pub fn kill_host(&mut self, index: usize, presence: Presence) {
        let hop_counts =
            self.hosts[index].node.iter().flat_map(|n| n.get_status().lookup_hop_counts);
        self.departed_hop_counts
            .iter_mut()
            .zip(hop_counts)
            .for_each(|(total, count)| *total += count);
        self.hosts[index].stop_process();
        *self.network.sites[index].presence.write() = presence;
        self.departed_indexes.push(index);
    }

    pub fn run_step(&mut self) {
        self.now_ns += self.network.latency_ns;
        let departed_indexes = std::mem::take(&mut self.departed_indexes);
        // A few hosts are far busier than the rest, so the threads take small batches.
        let hosts = self.hosts.par_iter().with_max_len(8);
        hosts.for_each(|host| host.run_step(&departed_indexes, self.now_ns));
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.get_time() + duration;
        while self.get_time() < end {
            self.run_step();
        }
    }

    /// Runs until each task has ended. Returns `None` for one whose process was killed.
    pub fn run_tasks<T>(&mut self, tasks: Vec<oneshot::Receiver<T>>) -> Vec<Option<T>> {
        let wait_for_task = |mut task: oneshot::Receiver<T>| loop {
            match task.try_recv() {
                Ok(None) => self.run_step(),
                result => return result.ok().flatten(),
            }
        };
        tasks.into_iter().map(wait_for_task).collect()
    }
}
