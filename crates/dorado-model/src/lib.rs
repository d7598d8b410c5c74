//! Exhaustive, bounded model checks of the range protocol.
//!
//! The models call the rules in `dorado-core`, and replace the asynchronous code around them with
//! nondeterministic steps. `docs/testing/model-check.md` describes the models and their limits.

pub mod cluster;
pub mod decision;
mod descriptors;
mod holder;
mod interner;
pub mod publication;
pub mod register;
pub mod search;
