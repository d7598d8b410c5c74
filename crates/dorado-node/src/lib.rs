//! The Dorado peer.
//!
//! | Module | Job |
//! | --- | --- |
//! | `access` | Authorizes writes, and spreads revocations. |
//! | `client` | Coordinates puts, gets and scans for this peer's clients. |
//! | `holder` | Answers for the ranges that this peer holds, and owns the store. |
//! | `range` | Maintains each held range: reconfiguration, Sync, repair and handoff. |
//! | `ring` | Finds peers and descriptors. It affects speed, never safety. |
//! | `rpc` | The messages between peers, and rounds of them with retries and timeouts. |
//!
//! The peer reaches the network, the disk, the clock and randomness only through an
//! [`Environment`], so the simulator runs this code unchanged.

mod access;
mod api;
mod client;
mod config;
mod diagnosis;
mod holder;
mod node;
mod overview;
mod peer;
mod range;
mod recovery;
mod ring;
mod rpc;
#[cfg(test)]
mod stored_records;
mod supervisor;

pub use api::*;
pub use config::{
    DEFAULT_FAILURE_TIMEOUT, Environment, FIRST_SCRUB_DELAY_DIVISOR, NodeConfig, RepairOrder,
};
pub use diagnosis::{Diagnosis, PeerProbe};
pub use holder::{MoveError, confirm_move};
pub use node::Node;
pub use overview::{HeldRange, MAX_PROBE_COUNT, Overview, RingPeer};
pub use recovery::*;
