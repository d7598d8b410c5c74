//! The `dorado` command: a peer, local clusters of peers, and a client.

mod client;
mod cluster;
mod demo;
mod doctor;
mod files;
mod leave;
mod network;
mod node;
#[doc(hidden)]
pub mod parsers;
mod paths;
mod process;
mod systemd;
mod terminal;
mod units;

use std::process::ExitCode;

use anyhow::Context;
use clap::{Parser, Subcommand};
use dorado_net::code::redact_codes;
use tokio::runtime::{Builder, Runtime};

/// Threads for disk writes and syncs. Few, so that 1,000 peers fit on one machine.
const MAX_BLOCKING_THREAD_COUNT: usize = 4;
/// They never end, because a limit on tasks or memory may let no other start.
const BLOCKING_THREAD_IDLE_TIMEOUT: std::time::Duration =
    std::time::Duration::from_secs(u32::MAX as u64);

/// A peer-to-peer, order-preserving, erasure-coded key-value store.
#[derive(Parser)]
#[command(
    version,
    after_help = "Exit codes: 0 success, 1 error, 2 usage, 3 key not found, 4 scan incomplete, \
                  5 peer not healthy."
)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a temporary cluster, write readings, kill peers and verify a scan
    Demo,
    /// Run one peer in the foreground
    Node(Box<node::NodeArguments>),
    /// Explain why a peer is not healthy, and what to do
    Doctor(Box<doctor::DoctorArguments>),
    /// Record that a stopped peer's data directory was moved, and is no restored backup
    ConfirmMove(node::StoppedPeerArguments),
    /// Drop the unreadable parts of a stopped peer's store, although its ranges may need them
    Salvage(node::StoppedPeerArguments),
    /// Print a systemd unit that runs this user's peer in a sandbox
    SystemdUnit(systemd::UnitArguments),
    /// Hand off everything that one peer holds, then stop it
    Leave(leave::LeaveArguments),
    /// Start, extend or stop a cluster of peers on this machine
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    #[command(flatten)]
    Admission(network::AdmissionCommand),
    #[command(flatten)]
    Client(client::ClientCommand),
}

/// Runs the command in the arguments of this process.
pub fn run_command_line() -> ExitCode {
    let arguments =
        node::hide_invitation_code().and_then(|()| node::parse_command_line::<Arguments>());
    let error = match arguments.and_then(|arguments| run_on_runtime(arguments.command)) {
        Ok(exit_code) => return exit_code,
        Err(error) => error,
    };
    // A command returns a `clap::Error` for a usage error that depends on what is on disk.
    match error.downcast::<clap::Error>() {
        Ok(usage_error) if !usage_error.use_stderr() => usage_error.exit(),
        Ok(usage_error) => {
            eprint!("{}", redact_codes(&usage_error.to_string()));
            if !node::is_lookup_failure(&usage_error) {
                std::process::exit(usage_error.exit_code());
            }
        }
        Err(error) => eprintln!("error: {}", redact_codes(&format!("{error:#}"))),
    }
    ExitCode::FAILURE
}

fn run_on_runtime(command: Command) -> anyhow::Result<ExitCode> {
    process::raise_open_file_limit();
    let worker_count = match &command {
        Command::Node(arguments) => arguments.threads.get(),
        _ => 1,
    };
    #[cfg(target_env = "gnu")]
    if matches!(command, Command::Node(_)) {
        process::configure_allocator(worker_count + 1);
    }
    let runtime = create_runtime(worker_count).context("cannot start the runtime")?;
    if matches!(command, Command::Node(_)) {
        // Tokio panics if a blocking job finds no thread and none can start. This one serves them all then.
        runtime.spawn_blocking(|| {});
    }
    #[cfg(target_env = "gnu")]
    if matches!(command, Command::Node(_)) {
        runtime.spawn(process::trim_heaps_periodically());
    }
    let result = runtime.block_on(run_command(command));
    // Dropping the runtime would wait for blocking jobs, and so for a stalled disk.
    std::mem::forget(runtime);
    result
}

fn create_runtime(worker_count: usize) -> std::io::Result<Runtime> {
    // The multi-threaded scheduler runs a woken task next, so each message would get its own
    // socket write. This one runs tasks in order, and a connection writes all that they queued.
    let mut builder = match worker_count {
        1 => Builder::new_current_thread(),
        _ => Builder::new_multi_thread(),
    };
    builder
        .worker_threads(worker_count)
        .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
        .thread_keep_alive(BLOCKING_THREAD_IDLE_TIMEOUT)
        .enable_all()
        .build()
}

async fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Demo => demo::run_demo().await?,
        Command::Node(arguments) => node::run_node(*arguments).await?,
        Command::Doctor(arguments) => return doctor::run_doctor(*arguments).await,
        Command::ConfirmMove(arguments) => node::run_confirm_move(arguments).await?,
        Command::Salvage(arguments) => node::run_salvage(arguments)?,
        Command::SystemdUnit(arguments) => systemd::print_unit(arguments)?,
        Command::Leave(arguments) => leave::run_leave(arguments).await?,
        Command::Cluster(command) => cluster::run_cluster_command(command).await?,
        Command::Admission(command) => return network::run_admission_command(command).await,
        Command::Client(command) => return client::run_client_command(command).await,
    }
    Ok(ExitCode::SUCCESS)
}

/// Returns an error that ends the process with the exit code for usage errors.
fn create_usage_error(message: impl std::fmt::Display) -> anyhow::Error {
    clap::Error::raw(clap::error::ErrorKind::ValueValidation, format!("{message}\n")).into()
}

#[cfg(test)]
mod runtime_tests {
    use std::{thread, time::Duration};

    #[test]
    fn blocking_job_needs_no_new_thread_after_an_idle_period() {
        let runtime = super::create_runtime(1).unwrap();
        let run_job =
            || runtime.block_on(runtime.spawn_blocking(|| thread::current().id())).unwrap();
        let first_thread_id = run_job();
        // By default, Tokio ends a thread that is idle for 10 s.
        thread::sleep(Duration::from_secs(11));
        assert_eq!(run_job(), first_thread_id);
    }
}
