//! The load generator. Every benchmark sends its load through [`generator`], and every variant of
//! the main job draws its requests from a [`plan::Plan`] and sends them as a [`stations::StationLoad`].

pub mod arrivals;
pub mod generator;
pub mod plan;
pub mod priority;
pub mod readers;
pub mod stations;
pub mod uploads;

use anyhow::{Result, ensure};

/// Parses a multiple of the design load.
pub fn parse_load(text: &str) -> Result<f64> {
    let load = text.parse()?;
    ensure!(load > 0.0 && load <= 10_000.0, "load must be above 0 and at most 10000");
    Ok(load)
}
