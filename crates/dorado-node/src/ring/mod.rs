//! The ring: who the other peers are, whether they are alive, and who knows which descriptor.
//!
//! Everything here is a hint. A wrong one costs time, because holders check every epoch.

mod address;
mod arc;
mod directory;
mod gossip;
mod liveness;
mod load;
mod lookup;
mod membership;
mod relocation;
mod search;
mod witness;

pub use directory::Directory;
pub use liveness::Liveness;
pub use load::Reservation;
pub use membership::{Membership, REMEMBERED_PEER_COUNT, SavedState};
pub use witness::Witness;
