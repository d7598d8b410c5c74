//! `dorado leave`: hands off everything that one peer holds, then stops that peer.
//!
//! Success is reported only after the peer has confirmed that it holds nothing. A peer that merely
//! stops answering is an error. A signal or a stall cancels the leave, so that the peer does not
//! continue to hand off its slots after the command has failed.

mod progress;
mod spool;

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use dorado_client::{Client, ClientError, Status};

use self::{
    progress::{
        ProgressDisplay, describe_remainder, explain_stall, has_progressed, lacks_spare_peer,
    },
    spool::wait_for_spool,
};
use crate::{client::SinglePeerTarget, node::find_running_peer, process::StopSignals, units};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Time without progress after which the probable cause is printed. The lack of a spare peer is
/// an error only after it, because a peer that has just started knows few others.
const STALL_WARNING_DELAY: Duration = Duration::from_secs(15);
/// A peer exits within 10 s of starting its departure.
const EXIT_TIMEOUT: Duration = Duration::from_secs(12);

/// The flags of `dorado leave`.
#[derive(clap::Args)]
#[command(after_help = "Without --data-dir or --api, the default peer leaves. Ctrl-C cancels.")]
pub struct LeaveArguments {
    #[command(flatten)]
    peer: SinglePeerTarget,
    /// Cancel a leave that is in progress. The peer keeps running
    #[arg(long)]
    cancel: bool,
    /// Time without progress after which the leave is cancelled
    #[arg(long, value_name = "DURATION", default_value = "5m", conflicts_with = "cancel")]
    #[arg(value_parser = units::parse_timeout)]
    stall_timeout: Duration,
}

/// Runs the command. All its output goes to standard error.
pub async fn run_leave(arguments: LeaveArguments) -> anyhow::Result<()> {
    let client = match arguments.peer.connect().await {
        Err(error) if arguments.peer.is_default() => {
            bail!("no default peer is running, so select one with --data-dir or --api: {error:#}")
        }
        result => result?,
    };
    // A copy of a directory has the `peer.json` of the original.
    if let Some(directory) = arguments.peer.get_data_directory()?
        && matches!(find_running_peer(&directory), Ok(None))
    {
        bail!("the peer in {} is not running", directory.display());
    }
    if arguments.cancel {
        return cancel_leave(&client).await;
    }
    let mut signals = StopSignals::register()?;
    let directory = arguments.peer.get_data_directory()?;
    let status =
        wait_for_spool(arguments.stall_timeout, Some(&mut signals), || client.start_leave());
    let status = status.await?.context("cannot start the leave")?;
    let peer_id = status.peer_id.clone();
    eprintln!("Peer {peer_id} is leaving. Press Ctrl-C to cancel.");
    let handoff = complete_handoff(&client, status, arguments.stall_timeout);
    if let Err(error) = signals.run_until_signal(handoff).await {
        if let Err(cancel_error) = signals.run_until_signal(cancel_leave(&client)).await {
            eprintln!(
                "warning: if the peer is running, it may still be leaving; run this command \
                 again, with --cancel to cancel: {cancel_error:#}"
            );
        }
        return Err(error);
    }
    if let Some(directory) = directory {
        signals.run_until_signal(wait_for_exit(&directory)).await?;
    }
    eprintln!("Peer {peer_id} has handed off everything and left the network.");
    Ok(())
}

async fn cancel_leave(client: &Client) -> anyhow::Result<()> {
    let was_leaving = client.get_status().await?.leaving;
    let Status { peer_id, range_count, .. } = client.cancel_leave().await?;
    let outcome = if was_leaving { "The leave is cancelled" } else { "No leave is in progress" };
    eprintln!("{outcome}. Peer {peer_id} keeps running (ranges held: {range_count}).");
    Ok(())
}

/// Reports the handoff from `status` on, and returns once the peer has agreed to exit.
async fn complete_handoff(
    client: &Client,
    mut status: Status,
    stall_timeout: Duration,
) -> anyhow::Result<()> {
    if lacks_spare_peer(&status) {
        let cause = explain_stall(&status);
        eprintln!("warning: waiting up to {STALL_WARNING_DELAY:?} for a spare peer: {cause}");
    }
    let mut display = ProgressDisplay::new(&status);
    let (mut last_progress_status, mut last_progress_time) = (status.clone(), Instant::now());
    let mut has_warned = false;
    loop {
        ensure!(status.leaving, "another command cancelled the leave, or the peer restarted");
        display.show_status(&status);
        if status.region_count == 0 {
            match wait_for_spool(stall_timeout, None, || client.finish_leave()).await? {
                // The peer has received a slot or a cancellation since `status`.
                Err(ClientError::Api { status: 409, message, .. })
                    if message.contains("region_count") => {}
                result => return result.map(drop).context("cannot stop the peer"),
            }
        }
        let stall_duration = last_progress_time.elapsed();
        if has_progressed(&last_progress_status, &status) {
            (last_progress_status, last_progress_time) = (status.clone(), Instant::now());
            has_warned = false;
        } else if stall_duration >= stall_timeout {
            bail!("no progress for --stall-timeout {stall_timeout:?}: {}", explain_stall(&status));
        } else if stall_duration >= STALL_WARNING_DELAY && lacks_spare_peer(&status) {
            bail!("no peer can take this peer's slots: {}", explain_stall(&status));
        } else if stall_duration >= STALL_WARNING_DELAY && !has_warned {
            let cause = explain_stall(&status);
            display.print_warning(&format!("no progress for {STALL_WARNING_DELAY:?}: {cause}"));
            has_warned = true;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        status = client.get_status().await.with_context(|| {
            format!("the peer stopped answering with {}", describe_remainder(&status))
        })?;
    }
}

/// Waits until no process uses `data_directory`, so that the caller may remove it.
async fn wait_for_exit(data_directory: &Path) -> anyhow::Result<()> {
    let deadline = Instant::now() + EXIT_TIMEOUT;
    while find_running_peer(data_directory)?.is_some() {
        ensure!(
            Instant::now() < deadline,
            "the handoff is complete, but {} is still in use after {EXIT_TIMEOUT:?}",
            data_directory.display()
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
