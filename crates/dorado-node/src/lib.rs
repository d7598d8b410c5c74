//! The Dorado peer.
//!
//! Each component keeps its state private, and imports only from those before it in this table.
//! `docs/design/tour.md` follows a put, a scan and a repair through them.
//!
//! | Module | Job | State |
//! | --- | --- | --- |
//! | `rpc` | The messages between peers, and single calls. | The transport and the failure detector. |
//! | `ring` | Finds peers and descriptors. | The routing table, the known descriptors and the revocations. |
//! | `quorum` | Calls the holders of one range, with retries and hedging. | None. |
//! | `holder` | Answers for the ranges that this peer holds. | The store, the regions and their load. |
//! | `coordinator` | Serves puts, gets and scans for this peer's clients. | The cache, the work queues and verified credentials. |
//! | `recovery` | Serves an operator's requests: declarations, archives and closures. | The registered archives. |
//! | `maintenance` | Reconfigures, syncs and repairs the held ranges. It does not use `coordinator`. | One task for each region. |
//! | `peer` | Builds the components, and routes requests and notifications to them. | None. |
//!
//! The peer reaches the network, the disk, the clock and randomness only through an
//! [`Environment`], so the simulator runs this code unchanged.

mod api;
mod config;
mod coordinator;
mod holder;
mod isolation;
mod maintenance;
mod memory_budget;
mod metadata_record;
mod node;
mod operator_requests;
mod peer;
mod position_record;
mod quorum;
mod read_errors;
mod recent_map;
mod recovery;
mod recovery_results;
mod ring;
mod rpc;
mod spool_positions;
#[cfg(test)]
mod stored_records;
mod supervisor;
mod watched_value;

pub use api::*;
pub use config::{
    DEFAULT_FAILURE_TIMEOUT, DEFAULT_MEMORY_LIMIT_BYTES, Environment, FIRST_SCRUB_DELAY_DIVISOR,
    NodeConfig, RepairOrder,
};
pub use coordinator::IntervalDigest;
pub use holder::{MoveError, confirm_move};
pub use memory_budget::{MemoryAccount, MemoryBudget, MemoryCharge, attach_guard};
pub use node::Node;
pub use peer::{Diagnosis, MAX_PROBE_COUNT, Overview, PeerProbe, RingPeer};
pub use read_errors::force_salvage;
pub use recovery_results::*;
pub use rpc::messages;
