//! What an operator's commands conclude about a range from the answers of peers.
//!
//! A peer collects a [`ReplicaInventory`] for each range that seems lost. Whether the range is lost, which
//! peers could continue it, and which absent ones may still have its data are functions of that alone.

mod absent_peers;
mod force;
mod inventory;
mod range_state;
mod spare_survivors;
mod unlisted;

pub use self::{
    absent_peers::AbsentPeers,
    force::Force,
    inventory::{Obstacle, ReplicaInventory},
    range_state::{RangeState, join_lost_ranges},
    unlisted::UnlistedReplicas,
};
