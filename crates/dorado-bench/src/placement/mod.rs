//! Benchmarks of placement and routing. See `docs/design/placement.md`.

pub mod balance;
mod readings;
pub mod routing;
