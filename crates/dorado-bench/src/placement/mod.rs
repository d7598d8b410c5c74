//! Benchmarks of placement and routing. See `docs/results.md`.

pub mod balance;
mod readings;
pub mod routing;
