//! Simulates placement and routing with the policies of `dorado-core`. See `docs/design/placement.md`.
//!
//! `dorado-bench` runs the same [`traffic`] on real processes, and computes the same [`layout`]
//! figures.

pub mod layout;
pub mod placement;
pub mod routing;
pub mod traffic;
