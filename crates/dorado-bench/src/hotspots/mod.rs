//! The two hotspots of an ordered store: a single append point, and a popular station.

mod append;
mod popular;
mod report;

use std::{fs::File, process::ExitCode};

use anyhow::Result;

use crate::run_benchmark;

/// The subcommands of `hotspots`.
#[derive(Clone, Debug, clap::Subcommand)]
pub enum HotspotsCommand {
    /// Compare the write throughput of time-first keys with that of random keys, on capped links
    Append(append::AppendOptions),
    /// Compare the scan latency of the most popular station with that of a median one
    Popular(popular::PopularOptions),
}

/// Runs `command`, and publishes its report.
pub async fn run_hotspots(command: &HotspotsCommand, json_file: Option<File>) -> Result<ExitCode> {
    match command {
        HotspotsCommand::Append(options) => {
            let run = |cluster| append::run_append(options, cluster);
            run_benchmark(&options.cluster, run, json_file).await
        }
        HotspotsCommand::Popular(options) => {
            let run = |cluster| popular::run_popular(options, cluster);
            run_benchmark(&options.cluster, run, json_file).await
        }
    }
}
