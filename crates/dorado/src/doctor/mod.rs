//! `dorado doctor`: explains why a peer is not healthy, and what to do. It changes no file.

mod archive;
pub mod capacity;
mod files;
pub mod finding;
mod machine;
mod ranges;
mod running;
mod uploads;

use std::{
    io::{self, Write},
    path::Path,
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::Context;
use dorado_client::{Client, Diagnosis, PeerFile, Status};
use rustix::process::Pid;

use self::finding::{Finding, Severity};
use crate::{
    node::{NodeArguments, find_running_peer},
    paths, units,
};

pub const UNHEALTHY_EXIT_CODE: u8 = 5;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// The flags of `dorado doctor`.
#[derive(clap::Args)]
pub struct DoctorArguments {
    /// Repeat the checks for up to this long, until they find no problem
    #[arg(long, value_name = "DURATION", value_parser = units::parse_timeout)]
    wait: Option<Duration>,
    #[command(flatten, next_help_heading = "The flags of the peer, as for `dorado node`")]
    node: NodeArguments,
}

/// Prints the findings. The exit code is 0 unless one of them is a problem.
pub async fn run_doctor(arguments: DoctorArguments) -> anyhow::Result<ExitCode> {
    let data_path = paths::resolve_directory(arguments.node.data_dir.clone(), "peer")?;
    let deadline = Instant::now() + arguments.wait.unwrap_or_default();
    loop {
        let findings = examine_peer(&arguments.node, &data_path).await;
        let is_healthy = findings.iter().all(|finding| finding.severity != Severity::Problem);
        if is_healthy || Instant::now() >= deadline {
            let report: String = findings.iter().map(ToString::to_string).collect();
            let verdict = if is_healthy { "healthy" } else { "not healthy" };
            writeln!(io::stdout(), "{report}The peer in {} is {verdict}.", data_path.display())
                .context("cannot write standard output")?;
            return Ok(if is_healthy { ExitCode::SUCCESS } else { UNHEALTHY_EXIT_CODE.into() });
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

async fn examine_peer(arguments: &NodeArguments, data_path: &Path) -> Vec<Finding> {
    let mut findings = vec![files::check_data_directory(data_path)];
    findings.extend(files::check_secrets(arguments, data_path));
    findings.extend(uploads::check_spool_files(data_path));
    // The first finding explains a lock file that this user cannot read.
    let Ok(pid) = find_running_peer(data_path) else { return findings };
    findings.push(machine::check_open_files(pid, arguments));
    let Some(pid) = pid else {
        let advice = "Start it with `dorado node` or `systemctl start dorado`. If it exits, its \
                      last line of output (`journalctl -u dorado`) names the cause.";
        findings.push(Finding::problem("process", "the peer is not running", advice));
        findings.extend(files::check_invitation(arguments, data_path));
        findings.extend(machine::check_ports(arguments));
        findings.extend(files::check_stopped_store(data_path));
        findings.extend(machine::check_free_space(data_path));
        findings.extend(running::check_clock(&[]));
        return findings;
    };
    match query_peer(data_path, pid).await {
        Ok((status, diagnosis, network_findings)) => {
            let summary = format!("process {pid} runs peer {}", status.peer_id);
            findings.push(Finding::ok("process", summary));
            findings.extend(running::check_running_peer(&status, &diagnosis));
            findings.extend(uploads::check_upload_listener(arguments, data_path));
            findings.extend(network_findings);
        }
        Err(error) => {
            let summary =
                format!("process {pid} is running, but its API does not answer: {error:#}");
            let advice = format!(
                "It may still be starting, or wait for a stalled disk. If it was suspended, as by \
                 Ctrl-Z, resume it with `kill -CONT {pid}`. Otherwise restart it."
            );
            findings.push(Finding::problem("process", summary, advice));
            findings.extend(machine::check_free_space(data_path));
        }
    }
    findings
}

/// A peer that is not ready, or that reaches no other, has no findings on the network. Both are problems already.
async fn query_peer(
    data_path: &Path,
    pid: Pid,
) -> anyhow::Result<(Status, Diagnosis, Vec<Finding>)> {
    let peer_file = PeerFile::read(data_path)?;
    let is_current = peer_file.pid == pid.as_raw_pid().cast_unsigned();
    anyhow::ensure!(is_current, "{} is from an earlier process", PeerFile::FILE_NAME);
    let client = Client::new(peer_file.api, peer_file.api_token);
    let diagnosis = client.get_diagnosis().await?;
    let status = client.get_status().await?;
    let mut findings = Vec::new();
    if status.ready && running::check_connections(&diagnosis.probes).is_ok() {
        let survey = ranges::survey_ranges(&client, &status.position);
        let (survey, health) = tokio::join!(survey, client.get_network_health());
        let survey = survey?;
        findings.extend(ranges::check_ranges(&status, &survey));
        findings.extend(archive::check_archives(&client, &survey).await);
        findings.push(capacity::check_capacity(&health));
    }
    Ok((status, diagnosis, findings))
}
