//! Partitions between local peers, as nftables rules in a private network namespace.
//!
//! All peers share one address, so each runs with a group id of its own. A connection is marked
//! with its dialler when it opens, and its listening port names the other end. A rule therefore
//! knows the sender and the receiver of every packet, also on connections older than the rule.
//! No rule names an API port, so clients reach every peer.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use dorado_client::ClusterPeer;

const FIRST_GROUP_ID: u32 = 40_000;

/// Returns the group id with which `peer` must run.
pub fn get_group_id(peer: &ClusterPeer) -> u32 {
    FIRST_GROUP_ID + peer.index as u32
}

/// Brings loopback up. Refuses a namespace with an interface that is up, as it may be in use.
pub fn claim_namespace(flag: &str) -> Result<()> {
    ensure!(
        run_program("ip", &["-oneline", "link", "show", "up"])?.trim().is_empty(),
        "{flag} requires a new network namespace: run `unshare --net dorado-bench ...` as root"
    );
    run_program("ip", &["link", "set", "lo", "up"]).map(drop)
}

/// The rules of a network namespace that nothing else uses. They end with the namespace.
pub struct Firewall {
    /// The marked peers, by index.
    peers: Vec<ClusterPeer>,
}

impl Firewall {
    /// Creates the chains, in a namespace that must be new.
    pub fn claim_namespace() -> Result<Firewall> {
        claim_namespace("--partitions")?;
        run_nft(
            "add table ip dorado
             add counter ip dorado dropped
             add chain ip dorado output { type filter hook output priority 0; }
             add chain ip dorado input { type filter hook input priority 0; }",
        )?;
        Ok(Firewall { peers: Vec::new() })
    }

    /// Marks the connections that `peer` dials from now on with its group id. The peers must be
    /// marked in the order of their indexes.
    pub fn mark_connections(&mut self, peer: &ClusterPeer) -> Result<()> {
        self.peers.push(peer.clone());
        let id = get_group_id(peer);
        run_nft(&format!("add rule ip dorado output ct state new meta skgid {id} ct mark set {id}"))
    }

    /// Silently drops every packet from one of `senders` to one of `receivers`.
    pub fn drop_packets(&self, senders: &[usize], receivers: &[usize]) -> Result<()> {
        let format_rule = |direction, diallers: &[usize], field, listeners: &[usize]| {
            let marks = self.format_set(diallers, get_group_id);
            // `cluster up` gives a peer the port before that of its API.
            let ports = self.format_set(listeners, |peer| u32::from(peer.api.port()) - 1);
            format!(
                "add rule ip dorado input ct direction {direction} ct mark {marks} \
                 tcp {field} {ports} counter name dropped drop\n"
            )
        };
        let original = format_rule("original", senders, "dport", receivers);
        run_nft(&(original + &format_rule("reply", receivers, "sport", senders)))
    }

    /// Ends the partition, and returns the number of packets that it dropped.
    pub fn heal_partition(&self) -> Result<u64> {
        run_nft("flush chain ip dorado input")?;
        let json = run_program("nft", &["--json", "reset counter ip dorado dropped"])?;
        let count = serde_json::from_str::<serde_json::Value>(&json)?
            .pointer("/nftables/1/counter/packets")
            .and_then(serde_json::Value::as_u64);
        count.with_context(|| format!("nft printed no counter: {json}"))
    }

    fn format_set(&self, indexes: &[usize], get_element: impl Fn(&ClusterPeer) -> u32) -> String {
        let format_element = |&index: &usize| get_element(&self.peers[index]).to_string();
        format!("{{ {} }}", indexes.iter().map(format_element).collect::<Vec<_>>().join(", "))
    }
}

fn run_nft(commands: &str) -> Result<()> {
    run_program("nft", &[commands]).map(drop)
}

/// Returns the output of `program`, or its error message if it fails.
pub fn run_program(program: &str, arguments: &[&str]) -> Result<String> {
    let output = Command::new(program).args(arguments).output();
    let output = output.with_context(|| format!("cannot run {program}"))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program} failed, {}: {}", output.status, message.trim());
    Ok(String::from_utf8(output.stdout)?)
}
