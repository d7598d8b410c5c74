//! Decides what becomes of the rows that a new generation has superseded.
//!
//! A peer copies its rows to an [`Archive`] before it adopts a higher generation. A merge gives each key the
//! newest write among the archives that it finds, unless a client has written the key since. It may run at any
//! time, and again whenever further peers return. Three records let it decide that without a guess:
//!
//! - An archive has [`HolderEvidence`], which shows whether its newest write is the last acknowledged one.
//! - An entry that no client has written has its [`Origin`] in its write id.
//! - Before a range purges a tombstone, its holders archive that under the range's own generation.
//!
//! In an open loss a merged value keeps its version, and a delete has the lowest version of the new generation.
//! Both are *provisional*: a read reports the key as missing. Elsewhere a merge makes a conditional write.

mod evidence;
mod merge;
mod origin;
mod overlap;
mod record;

pub use self::{
    evidence::HolderEvidence,
    merge::{ArchiveStatus, ArchivedKey, MergeStep},
    origin::Origin,
    record::{Archive, ArchivedReplica, select_last_entry, select_settled_counter},
};
