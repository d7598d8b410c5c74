//! The status of a peer.

use std::{collections::BTreeMap, net::SocketAddr};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The state of one peer. Counters start at 0 with the process.
///
/// A field that not every release reports has its default value when it is absent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The peer.
    pub peer_id: String,
    /// True once the peer has joined an initialized network, and has announced its start. False again
    /// while no other peer answers.
    pub ready: bool,
    /// True once the peer has reached another peer, or has none to join.
    #[serde(default)]
    pub joined: bool,
    /// Its position on the ring.
    pub position: String,
    /// Live peers in its routing table, itself included.
    #[serde(default)]
    pub known_peer_count: u64,
    /// Bytes of the fragments that it stores, except as a spare.
    pub stored_bytes: u64,
    /// Bytes of the fragments that it stores as a spare.
    #[serde(default)]
    pub spare_bytes: u64,
    /// The part of `stored_bytes` that a spare on another peer has confirmed.
    #[serde(default)]
    pub spared_bytes: u64,
    /// Bytes of recent writes that have yet to reach a spare. Bulk writes wait for them.
    #[serde(default)]
    pub spare_backlog_bytes: u64,
    /// Bytes that clients may still add to its slots.
    #[serde(default)]
    pub client_space_bytes: u64,
    /// Ranges in which it is a spare.
    #[serde(default)]
    pub spare_count: u64,
    /// Bytes of the files of its store.
    #[serde(default)]
    pub disk_bytes: u64,
    /// Ranges in which it holds a slot.
    pub range_count: u64,
    /// Those of them with a holder that is not known to be reachable, synced and complete.
    pub degraded_range_count: u64,
    /// Those of the degraded ranges in which fewer than 10 holders can return every key.
    #[serde(default)]
    pub unreadable_range_count: u64,
    /// Held ranges in which it has not caught up since its data directory was copied or truncated.
    #[serde(default)]
    pub restored_range_count: u64,
    /// Ranges for which it holds a slot, or data that it has yet to hand off.
    #[serde(default)]
    pub region_count: u64,
    /// True while it hands off everything in order to leave the network.
    #[serde(default)]
    pub leaving: bool,
    /// Entries for which it lacks its fragment.
    #[serde(default)]
    pub missing_fragment_count: u64,
    /// Fragments stored for clients' writes.
    pub fragments_written: u64,
    /// Fragments rebuilt or copied from other peers.
    #[serde(default)]
    pub fragments_repaired: u64,
    /// Descriptors that it proposed and that were decided.
    #[serde(default)]
    pub reconfiguration_count: u64,
    /// Descriptor lookups that used the network.
    #[serde(default)]
    pub lookup_count: u64,
    /// Lookups without a cached descriptor that took 1, 2, ... hops. The last element also counts
    /// longer and failed ones.
    #[serde(default)]
    pub lookup_hop_counts: Vec<u64>,
    /// Revoked invitations, peers and credentials that it knows of.
    #[serde(default)]
    pub revocation_count: u64,
    /// Clients' requests that wait in the work queues.
    #[serde(default)]
    pub queued_request_count: u64,
    /// Clients' requests that those queues have refused.
    #[serde(default)]
    pub overloaded_request_count: u64,
    /// Memory of other peers' writes that are not durable, and of their pages that are not sent.
    #[serde(default)]
    pub holder_backlog_bytes: u64,
    /// Disk syncs.
    #[serde(default)]
    pub disk_sync_count: u64,
    /// Connections to other peers that are open now.
    #[serde(default)]
    pub open_connection_count: u64,
    /// Those of them that take a direct path through two NATs.
    #[serde(default)]
    pub punched_connection_count: u64,
    /// Those of them that pass through a relay.
    #[serde(default)]
    pub relayed_connection_count: u64,
    /// Connections that count against `--max-connections` now: open, or in a handshake.
    #[serde(default)]
    pub socket_count: u64,
    /// Incoming connections that it has refused for lack of room.
    #[serde(default)]
    pub refused_connection_count: u64,
    /// Dials that wait now for a backoff or a limit.
    #[serde(default)]
    pub waiting_dial_count: u64,
    /// How other peers reach it: `configured`, `direct`, `mapped`, `relayed` or `unknown`.
    #[serde(default)]
    pub reachability: String,
    /// The address that other peers dial, which is its relay's if it has one.
    #[schema(value_type = Option<String>)]
    pub advertised_address: Option<SocketAddr>,
    /// The newest version of the peer-to-peer protocol that it speaks.
    #[serde(default)]
    pub wire_version: u64,
    /// The lowest wire version that one of its open connections uses, or 0 without a connection.
    #[serde(default)]
    pub lowest_negotiated_wire_version: u64,
    /// The lower of its uplink's rate and its upload limit, or 0 until it has measured that.
    #[serde(default)]
    pub uplink_bytes_per_second: u64,
    /// Peers whose relay it is.
    #[serde(default)]
    pub relay_client_count: u64,
    /// Bytes that it has passed between other peers as a relay.
    #[serde(default)]
    pub forwarded_bytes: u64,
    /// Connections that it has dialled.
    #[serde(default)]
    pub dial_count: u64,
    /// Bytes sent to other peers, in every traffic class.
    #[serde(default)]
    pub peer_sent_bytes: u64,
    /// Bytes received from other peers, in every traffic class.
    #[serde(default)]
    pub peer_received_bytes: u64,
    /// Bytes sent to other peers for failure detection, lookups, Paxos and Sync.
    #[serde(default)]
    pub control_sent_bytes: u64,
    /// Bytes sent to other peers for clients' requests.
    #[serde(default)]
    pub foreground_sent_bytes: u64,
    /// Bytes sent to other peers for repair.
    pub repair_sent_bytes: u64,
    /// Bytes sent to other peers for rebalancing.
    pub rebalance_sent_bytes: u64,
    /// Bytes of the requests and responses that it has queued for other peers, by kind of request.
    /// The kinds are those of the peer-to-peer protocol, and may change with any release.
    #[serde(default)]
    pub request_sent_bytes: BTreeMap<String, u64>,
    /// The last error that made it reopen its store.
    pub last_store_failure: Option<String>,
}
