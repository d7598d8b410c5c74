//! The storm lab: the main job on capped links, while 15% of the peers leave within a minute.
//!
//! Building an aged cluster takes longer than a storm, so `prepare` builds one and every `run`
//! starts from a copy of it. See `docs/testing/storm-lab.md`.

mod aging;
mod audit;
mod manifest;
mod prepare;
mod range_map;
mod report;
mod run;

use std::{fs::File, process::ExitCode};

use anyhow::Result;

use self::manifest::Manifest;
use crate::run_benchmark;

/// The values that fill a range.
const RANGE_VALUE_COUNT: usize = 40;
/// The node flag for that many values of the large profile.
const RANGE_SIZE_FLAG: &str = "--range-size=4MB";

/// The subcommands of `storm-lab`.
#[derive(clap::Subcommand)]
pub enum StormLabCommand {
    /// Build a stopped cluster that is loaded and aged by churn
    Prepare(prepare::PrepareOptions),
    /// Run the main job through a storm on a copy of that cluster, and count the unreadable ranges
    Run(Box<run::RunOptions>),
}

/// Runs a subcommand of `storm-lab`.
pub async fn run_storm_lab(command: &StormLabCommand, json_file: Option<File>) -> Result<ExitCode> {
    match command {
        StormLabCommand::Prepare(options) => {
            options.create_directory()?;
            let run = |cluster| prepare::prepare_cluster(options, cluster);
            run_benchmark(&options.build_cluster_options(), run, json_file).await
        }
        StormLabCommand::Run(options) => {
            let manifest = Manifest::read(&options.from)?;
            if options.print_schedule {
                run::print_schedule(&options.generate_schedule(manifest.peer_count)?);
                return Ok(ExitCode::SUCCESS);
            }
            let run = |cluster| run::run_storm(options, &manifest, cluster);
            run_benchmark(&options.build_cluster_options(&manifest), run, json_file).await
        }
    }
}
