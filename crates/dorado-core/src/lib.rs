//! Dorado's pure logic. Nothing in this crate performs I/O, reads a clock or draws a random number.

pub mod batch_hash;
pub mod coverage;
pub mod descriptor;
pub mod entry;
pub mod erasure;
pub mod hotspot;
pub mod key;
pub mod packing;
pub mod page;
pub mod page_decoder;
pub mod partition_cursors;
pub mod partition_merge;
pub mod paxos;
pub mod peer;
pub mod placement;
pub mod purge;
pub mod quorum;
pub mod range_map;
pub mod reconfiguration;
pub mod rectangle;
pub mod region;
pub mod repair_policy;
pub mod resolve;
pub mod ring;
pub mod routing_table;
pub mod row;
pub mod slot_set;
pub mod split;
pub mod traffic;

pub use descriptor::{Activity, Descriptor, Epoch, RangeId, Slot};
pub use entry::{Entry, FragmentInfo, MAX_VALUE_BYTES, ValueHash, Version, WriteId};
pub use key::{Direction, Key, KeyInterval, MAX_KEY_BYTES};
pub use peer::{Contact, Incarnation, PeerId};
pub use rectangle::{HashInterval, Rectangle};
pub use slot_set::SlotSet;
