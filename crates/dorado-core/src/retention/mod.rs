//! When a reading expires.
//!
//! An operator's [`RetentionPolicy`] and the clocks only decide what a leader proposes. What has
//! expired follows from the [`Cutoffs`] of a range's descriptor alone, so all holders of an epoch agree
//! on it, whatever rows they still have. The cutoff of a key never falls, so an expired key needs
//! no tombstone.

mod cutoffs;
mod policy;

pub use cutoffs::{Cutoffs, MAX_MERGED_STEP_COUNT};
pub use policy::{CLOCK_QUORUM, PolicyError, RetentionPolicy, select_agreed_time};
