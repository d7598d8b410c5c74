//! A local cluster, driven only through its public interface.

use std::{collections::BTreeSet, ops::Deref, process::Command, time::Duration};

use anyhow::ensure;
use dorado_client::{Client, ClusterFile, ClusterPeer, Status};
use dorado_core::quorum::SLOT_COUNT;
use rustix::process::Signal;

use super::{
    Process, Records, Sandbox, assert_contents, ports::is_port_free, send_signal, wait_until,
    write_records,
};

/// The `timeout_ms` of requests that must succeed.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the bytes that a peer has sent to rebuild or to copy fragments.
pub fn get_maintenance_bytes(status: &Status) -> u64 {
    status.repair_sent_bytes + status.rebalance_sent_bytes
}

/// Waits until the peer of `client` knows exactly `peer_count` live peers, itself included.
pub async fn wait_for_peer_count(client: &Client, peer_count: usize) {
    wait_until(&format!("the peer knows {peer_count} peers"), async || {
        let status = client.get_status().await?;
        ensure!(status.known_peer_count == peer_count as u64, "{status:?}");
        Ok(())
    })
    .await;
}

/// The default cluster of a sandbox, with detached peers.
pub struct Cluster {
    /// Peers that the test restarted. Declared first, so that they end before the sandbox does.
    restarted_peers: Vec<Process>,
    sandbox: Sandbox,
    /// The only environment variables of the peers that the test restarts.
    pub restart_variables: Vec<(&'static str, std::path::PathBuf)>,
}

impl Deref for Cluster {
    type Target = Sandbox;

    fn deref(&self) -> &Sandbox {
        &self.sandbox
    }
}

impl Cluster {
    pub async fn start(peer_count: usize, node_flags: &str) -> Cluster {
        let sandbox = Sandbox::new();
        let base_port = sandbox.get_base_port();
        let arguments = format!(
            "cluster up --peers {peer_count} --base-port {base_port} --detach -- {node_flags}"
        );
        sandbox.run_dorado(&arguments).await.assert_success();
        Cluster { restarted_peers: Vec::new(), sandbox, restart_variables: Vec::new() }
    }

    /// Starts the stopped default cluster of `sandbox`.
    pub async fn restart(sandbox: Sandbox) -> Cluster {
        sandbox.run_dorado("cluster up --detach").await.assert_success();
        Cluster { restarted_peers: Vec::new(), sandbox, restart_variables: Vec::new() }
    }

    pub fn read_cluster_file(&self) -> ClusterFile {
        ClusterFile::read(&self.get_path("cluster")).unwrap()
    }

    pub fn get_peer(&self, index: usize) -> ClusterPeer {
        self.read_cluster_file().peers.swap_remove(index)
    }

    pub fn create_client(&self, index: usize) -> Client {
        let file = self.read_cluster_file();
        Client::new(file.peers[index].api, file.api_token).with_timeout(REQUEST_TIMEOUT)
    }

    /// Returns the pid of the running process of peer `index`.
    pub fn get_pid(&self, index: usize) -> u32 {
        dorado_client::PeerFile::read(&self.get_peer(index).data_dir).unwrap().pid
    }

    /// Returns the sum of `get_counter` over the peers `indexes`, which must be running.
    pub async fn sum_counter(&self, indexes: &[usize], get_counter: fn(&Status) -> u64) -> u64 {
        let mut sum = 0;
        for &index in indexes {
            sum += get_counter(&self.create_client(index).get_status().await.unwrap());
        }
        sum
    }

    /// Waits until none of the peers `indexes` has anything to repair or to hand off.
    pub async fn wait_until_settled(&self, indexes: &[usize]) {
        wait_until("repairs and handoffs have finished", async || {
            for &index in indexes {
                let status = self.create_client(index).get_status().await?;
                let backlog = status.degraded_range_count + status.missing_fragment_count;
                ensure!(backlog == 0 && status.region_count == status.range_count, "{status:?}");
            }
            Ok(())
        })
        .await;
    }

    /// Makes the peers `indexes`, which hold no slot, give up their spares and refuse all data.
    pub async fn start_leaves(&self, indexes: &[usize]) {
        for &index in indexes {
            self.create_client(index).start_leave().await.unwrap();
        }
        self.wait_until_settled(indexes).await;
    }

    /// Lets the peers `indexes` take slots again.
    pub async fn cancel_leaves(&self, indexes: &[usize]) {
        let cancel_leave = async |index: &usize| self.create_client(*index).cancel_leave().await;
        futures::future::try_join_all(indexes.iter().map(cancel_leave)).await.unwrap();
    }

    /// Sends SIGKILL to all of `indexes`, then waits until they have exited.
    pub async fn kill_peers(&self, indexes: impl IntoIterator<Item = usize>) {
        let targets: Vec<_> = indexes
            .into_iter()
            .map(|index| (self.get_pid(index), self.get_peer(index).api))
            .collect();
        targets.iter().for_each(|&(pid, _)| send_signal(pid, Signal::KILL));
        wait_until("the killed peers release their ports", async || {
            let mut ports = targets.iter().flat_map(|(_, api)| [api.port() - 1, api.port()]);
            ports.find(|&port| !is_port_free(port)).map_or(Ok(()), Err)
        })
        .await;
    }

    /// Runs the `command` of each of `indexes` without any environment, and waits until all are
    /// ready.
    pub async fn restart_peers(&mut self, indexes: impl IntoIterator<Item = usize>) {
        self.restart_peers_with_flags(indexes, "").await;
    }

    /// Like `restart_peers`, with `flags` after each command.
    pub async fn restart_peers_with_flags(
        &mut self,
        indexes: impl IntoIterator<Item = usize>,
        flags: &str,
    ) {
        let mut processes = Vec::new();
        for index in indexes {
            let words = self.get_peer(index).command;
            let mut command = Command::new(&words[0]);
            command.args(&words[1..]).args(flags.split_whitespace()).env_clear().current_dir("/");
            command.envs(self.restart_variables.clone());
            processes.push((index, self.spawn_command(command)));
        }
        for (index, mut process) in processes {
            let client = self.create_client(index);
            wait_until(&format!("peer {index} is ready"), async || {
                process.assert_running();
                ensure!(client.get_status().await?.ready, "{}", process.read_text());
                Ok(())
            })
            .await;
            self.restarted_peers.push(process);
        }
    }

    /// Waits until 14 distinct live peers have a fragment of `key`, as peer `index` sees it.
    /// Returns their ids by fragment index.
    pub async fn wait_for_all_fragments(&self, index: usize, key: &str) -> Vec<String> {
        let client = self.create_client(index);
        wait_until(&format!("{key} has all its fragments"), async || {
            let holders = client.locate(key).await?.holders;
            let full_holders = holders.iter().filter(|holder| holder.has_fragment == Some(true));
            let peer_ids: BTreeSet<_> = full_holders.map(|holder| &holder.peer_id).collect();
            ensure!(peer_ids.len() == SLOT_COUNT, "{holders:?}");
            Ok(holders.into_iter().map(|holder| holder.peer_id).collect())
        })
        .await
    }

    /// Waits until each of `records` has all its fragments, as peer `index` sees it.
    pub async fn wait_for_repair(&self, index: usize, records: &Records) {
        for key in records.keys() {
            self.wait_for_all_fragments(index, key).await;
        }
    }

    /// Writes `records` through peer `index`, and waits until each has all its fragments.
    pub async fn write_all_fragments(&self, index: usize, records: &Records) {
        write_records(&self.create_client(index), records).await;
        self.wait_for_repair(index, records).await;
    }

    /// Checks the contents of a cluster of 14 after killing 4 peers other than `index`, so that
    /// every read requires the entries and the fragments of that peer.
    pub async fn assert_contents_with_fragments_of(&self, index: usize, expected: &Records) {
        self.kill_peers((0..SLOT_COUNT).filter(|&other| other != index).take(4)).await;
        assert_contents(&self.create_client(index), expected).await;
    }

    /// Like `wait_for_all_fragments`, and returns the indexes that `cluster.json` gives the holders.
    pub async fn find_holders(&self, key: &str) -> Vec<usize> {
        let peers = self.read_cluster_file().peers;
        let find_index = |id: &String| peers.iter().position(|peer| peer.peer_id == *id).unwrap();
        self.wait_for_all_fragments(0, key).await.iter().map(find_index).collect()
    }
}
