//! Benchmarks of placement and routing. See `docs/results.md`.

pub mod balance;
mod layout;
mod readings;
pub mod routing;
mod traffic;
