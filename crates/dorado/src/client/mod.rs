//! The client commands. Standard output carries only the result: a value's bytes, or JSON.

pub mod bounds;
pub mod damage;
mod dashboard;
mod delete_range;
mod follow;
mod import;
pub mod mirror;
mod output;
mod precondition;
mod readings;
mod retry;
mod scan;
mod selection;
mod station;
mod stations;
mod target;
mod unavailable;

use std::{
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, ensure};
use clap::CommandFactory;
use dorado_client::{ClientError, WriteReceipt};
use dorado_core::MAX_VALUE_BYTES;

use self::precondition::PreconditionFlags;
pub use self::{
    bounds::parse_station,
    scan::INCOMPLETE_EXIT_CODE,
    target::{SinglePeerTarget, Target, connect_to_peer},
};
use crate::terminal::{print_json, write_output};

/// The exit code of a get of a key that provably has no value.
const KEY_NOT_FOUND_EXIT_CODE: u8 = 3;
/// The exit code of a write whose condition is false.
const PRECONDITION_FAILED_EXIT_CODE: u8 = 6;

/// A request to a peer's HTTP API.
#[derive(Debug, clap::Subcommand)]
pub enum ClientCommand {
    /// Write a value, and print its version
    Put {
        #[command(flatten)]
        request: KeyRequest,
        /// File that contains the value, up to 16 MiB [default: standard input]
        file: Option<PathBuf>,
        #[command(flatten)]
        precondition: PreconditionFlags,
    },
    /// Print the value of a key, or exit with 3 if it has none
    Get {
        #[command(flatten)]
        request: KeyRequest,
        /// Write the version of the value to this file, for a later --if-match
        #[arg(long, value_name = "FILE")]
        version_file: Option<PathBuf>,
    },
    /// Delete a key, and print the version of its tombstone
    Delete {
        #[command(flatten)]
        request: KeyRequest,
        #[command(flatten)]
        precondition: PreconditionFlags,
    },
    /// Delete every key within bounds, such as one station's readings before a date
    DeleteRange(delete_range::DeleteRangeArguments),
    /// Print or export keys and values in key order, and exit with 4 if some may be missing
    Scan(scan::ScanArguments),
    /// Print or export readings of several stations, their latest ones, or hourly or daily statistics
    Readings(readings::ReadingsArguments),
    /// Keep Parquet files in a directory equal to the network, fetching only what has changed
    Mirror(mirror::MirrorArguments),
    /// List the stations, with the times of their first and last readings
    Stations(stations::StationsArguments),
    /// Set or remove a station's coordinates, elevation and name
    #[command(subcommand)]
    Station(station::StationCommand),
    /// Store the readings in CSV, JSON Lines or Parquet files. Run it again to resume
    Import(Box<import::ImportArguments>),
    /// Print the completion script for a shell
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
    /// Print the range that owns a key, and its holders
    Locate(KeyRequest),
    /// Print the status of one peer
    Status(Target),
    /// Print the address of a peer's dashboard, which contains its token
    Dashboard(Target),
    /// List or clear keys that have too few fragments to be read
    #[command(subcommand)]
    Unavailable(unavailable::UnavailableCommand),
}

/// The arguments of a command on one key.
#[derive(Debug, clap::Args)]
pub struct KeyRequest {
    /// UTF-8 text of 1 to 1024 bytes
    key: String,
    #[command(flatten)]
    target: Target,
}

/// Runs `command`. The caller prints an error and exits with 1.
pub async fn run_client_command(command: ClientCommand) -> anyhow::Result<ExitCode> {
    match command {
        ClientCommand::Put { request: KeyRequest { key, target }, file, precondition } => {
            let value = read_value(file.as_deref())?;
            let client = target.connect().await?;
            report_write_result(match precondition.create_precondition() {
                Some(precondition) => client.put_if(&key, value, &precondition).await,
                None => client.put(&key, value).await,
            })
        }
        ClientCommand::Get { request: KeyRequest { key, target }, version_file } => {
            let Some(found) = target.connect().await?.get(&key).await? else {
                eprintln!("key {key:?} not found");
                return Ok(ExitCode::from(KEY_NOT_FOUND_EXIT_CODE));
            };
            if let Some(path) = version_file {
                fs::write(&path, found.version + "\n")
                    .with_context(|| format!("cannot write --version-file {}", path.display()))?;
            }
            write_output(&found.value).map(|_| ExitCode::SUCCESS)
        }
        ClientCommand::Delete { request: KeyRequest { key, target }, precondition } => {
            let client = target.connect().await?;
            report_write_result(match precondition.create_precondition() {
                Some(precondition) => client.delete_if(&key, &precondition).await,
                None => client.delete(&key).await,
            })
        }
        ClientCommand::DeleteRange(arguments) => delete_range::run_delete_range(arguments).await,
        ClientCommand::Station(command) => station::run_station_command(command).await,
        ClientCommand::Mirror(arguments) => mirror::run_mirror(arguments).await,
        ClientCommand::Stations(arguments) => stations::run_stations(arguments).await,
        ClientCommand::Import(arguments) => import::run_import(*arguments).await,
        ClientCommand::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut crate::Arguments::command(), "dorado", &mut script);
            write_output(&script).map(|_| ExitCode::SUCCESS)
        }
        ClientCommand::Readings(arguments) => readings::run_readings(arguments).await,
        ClientCommand::Scan(arguments) => scan::run_scan(arguments).await,
        ClientCommand::Locate(KeyRequest { key, target }) => {
            print_json(&target.connect().await?.locate(&key).await?)
        }
        ClientCommand::Status(target) => print_json(&target.connect().await?.get_status().await?),
        ClientCommand::Dashboard(target) => dashboard::print_dashboard_address(target).await,
        ClientCommand::Unavailable(command) => unavailable::run_unavailable_command(command).await,
    }
}

/// Returns the half-open interval from `start` to `end`, for messages.
pub fn format_interval(start: &str, end: Option<&str>) -> String {
    format!("[{start:?}, {})", end.map_or("unbounded".to_owned(), |end| format!("{end:?}")))
}

/// Reads `file`, or standard input if it is absent or `-`, and stops at the value limit.
fn read_value(file: Option<&Path>) -> anyhow::Result<Vec<u8>> {
    let (source_name, source): (String, Box<dyn Read>) = match file {
        Some(path) if path != "-" => {
            let file =
                File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
            (path.display().to_string(), Box::new(file))
        }
        _ => ("standard input".to_owned(), Box::new(io::stdin())),
    };
    let mut value = Vec::new();
    (source.take(MAX_VALUE_BYTES as u64 + 1).read_to_end(&mut value))
        .with_context(|| format!("cannot read {source_name}"))?;
    ensure!(
        value.len() <= MAX_VALUE_BYTES,
        "{source_name} has more than {MAX_VALUE_BYTES} bytes, the limit of a value"
    );
    Ok(value)
}

fn report_write_result(result: Result<WriteReceipt, ClientError>) -> anyhow::Result<ExitCode> {
    match result {
        Err(error) if error.is_precondition_failure() => {
            eprintln!("nothing was written: {error}");
            Ok(ExitCode::from(PRECONDITION_FAILED_EXIT_CODE))
        }
        result => print_json(&result.map_err(explain_write_error)?),
    }
}

fn explain_write_error(error: ClientError) -> anyhow::Error {
    let context = match error.may_take_effect() {
        true => "write was not acknowledged, and may or may not take effect",
        false => "nothing was written",
    };
    anyhow::Error::new(error).context(context)
}
