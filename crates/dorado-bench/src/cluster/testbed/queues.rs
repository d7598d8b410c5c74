//! The counters of the queues at the two ends of a home's link, as `tc` reports them.

use std::collections::HashMap;

use anyhow::{Context, Result};
use serde::Deserialize;

use crate::cluster::firewall::run_program;

/// The state of the queue of one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct QueueCounters {
    /// The bytes that have left it.
    #[serde(rename = "bytes")]
    pub sent_bytes: u64,
    /// The packets that have left it.
    #[serde(rename = "packets")]
    pub sent_packet_count: u64,
    /// The packets for which it had no room.
    #[serde(rename = "drops")]
    pub dropped_packet_count: u64,
    /// The bytes that wait in it.
    #[serde(rename = "backlog")]
    pub queued_bytes: u64,
}

#[derive(Deserialize)]
struct Queue {
    dev: String,
    #[serde(flatten)]
    counters: QueueCounters,
}

/// The queues of the interfaces of one namespace.
pub struct Queues(HashMap<String, QueueCounters>);

impl Queues {
    /// Reads the queues of `namespace`, or else of the namespace of this process.
    pub fn read(namespace: Option<&str>) -> Result<Queues> {
        let mut arguments = namespace.map_or(Vec::new(), |name| vec!["-netns", name]);
        arguments.extend(["-statistics", "-json", "qdisc", "show"]);
        let queues: Vec<Queue> = serde_json::from_str(&run_program("tc", &arguments)?)?;
        Ok(Queues(queues.into_iter().map(|queue| (queue.dev, queue.counters)).collect()))
    }

    /// Returns the counters of `interface`.
    pub fn get_counters(&self, interface: &str) -> Result<QueueCounters> {
        self.0.get(interface).copied().with_context(|| format!("{interface} has no queue"))
    }
}
