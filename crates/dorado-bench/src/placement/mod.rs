//! Benchmarks of placement and routing. See `docs/placement.md`.

pub mod balance;
mod readings;
pub mod routing;
