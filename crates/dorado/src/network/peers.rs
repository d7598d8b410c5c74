//! `dorado network peers`: every peer, with the name that the operator's ledger has for its invitation.

use std::{collections::BTreeMap, process::ExitCode};

use dorado_client::{ListedPeer, Timestamp};
use dorado_tables::export::escape_for_terminal;
use serde::Serialize;

use super::OnlineNetwork;
use crate::{client::INCOMPLETE_EXIT_CODE, doctor::finding::format_size, terminal::write_output};

/// The arguments of `network peers`.
#[derive(clap::Args)]
pub struct PeersArguments {
    /// Print a JSON object on each line instead of a table
    #[arg(long)]
    json: bool,
    /// The approximate number of peers that are asked at a time
    #[arg(long, value_name = "N", default_value_t = 500, value_parser = clap::value_parser!(u64).range(1..=1000))]
    page_size: u64,
    #[command(flatten)]
    network: OnlineNetwork,
}

#[derive(Serialize)]
struct NamedPeer<'a> {
    name: Option<&'a str>,
    #[serde(flatten)]
    peer: &'a ListedPeer,
}

/// The name is last, as only its width is unbounded.
fn format_row([id, state, release, used, free, upload, contact, name]: [&str; 8]) -> String {
    format!(
        "{id:32}  {state:7}  {release:8}  {used:>9}  {free:>9}  {upload:>12}  {contact:20}  {name}\n"
    )
}

fn format_peer(NamedPeer { name, peer }: &NamedPeer) -> String {
    let upload = match peer.upload_bytes_per_second {
        Some(rate) => Some(format!("{} Mbit/s", rate as f64 / 125_000.0)),
        None => peer.version.as_ref().map(|_| "unlimited".into()),
    };
    let format_time = |time_s: u64| Timestamp::from_second(time_s.try_into().ok()?).ok();
    let cells = [
        Some(peer.peer_id.clone()),
        Some(peer.state.clone()),
        peer.version.clone(),
        peer.used_bytes.map(format_size),
        peer.free_bytes.map(format_size),
        upload,
        peer.last_contact_s.and_then(format_time).map(|time| time.to_string()),
        name.or(peer.invitation_id.as_deref()).map(str::to_owned),
    ];
    let cells = cells.map(|cell| escape_for_terminal(cell.as_deref().unwrap_or("-")).to_string());
    format_row(cells.each_ref().map(String::as_str))
}

/// Prints the peers, a page at a time.
pub async fn run_peers(arguments: PeersArguments) -> anyhow::Result<ExitCode> {
    let PeersArguments { json, page_size, network } = arguments;
    let client = network.target.connect().await?;
    let directory = network.resolve_directory()?;
    let entries = match directory.has_invitation() {
        true => directory.list_ledger_entries()?,
        false => Vec::new(),
    };
    let names: BTreeMap<_, _> =
        entries.into_iter().filter_map(|entry| Some((entry.id, entry.name?))).collect();
    let header = ["peer", "state", "release", "used", "free", "upload", "last contact", "name"];
    let mut text = if json { String::new() } else { format_row(header) };
    let (mut start, mut exit_code) = (None, ExitCode::SUCCESS);
    loop {
        let page = client.list_peers(start.as_deref(), page_size).await?;
        for peer in &page.peers {
            let name = peer.invitation_id.as_ref().and_then(|id| names.get(id));
            let named = NamedPeer { name: name.map(String::as_str), peer };
            text += &if json { serde_json::to_string(&named)? + "\n" } else { format_peer(&named) };
        }
        let is_output_open = write_output(std::mem::take(&mut text).as_bytes())?;
        if !page.complete {
            eprintln!("list is incomplete: some peers did not answer in time; repeat the command");
            exit_code = ExitCode::from(INCOMPLETE_EXIT_CODE);
        }
        start = page.next_start.filter(|_| is_output_open);
        if start.is_none() {
            return Ok(exit_code);
        }
    }
}
