//! `dorado revoke`.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use clap::ValueEnum;
use dorado_client::Client;
use dorado_core::packing;
use dorado_net::{RootKey, Subject};

use super::{NetworkDirectory, OnlineNetwork, ledger::LedgerEntry};
use crate::create_usage_error;

/// How long ranges that have just been accepted may take until a revoked holder can be removed.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
const RECOVERY_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The arguments of `dorado revoke`.
#[derive(clap::Args)]
pub struct RevokeArguments {
    /// What to revoke
    kind: SubjectKind,
    /// Its id, from `dorado network list`, or a peer's from `dorado status` or `dorado locate`
    id: String,
    /// Also revoke an id that is not in the ledger, that this network directory itself uses, or
    /// without whose peers a range has too few holders
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    network: OnlineNetwork,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum SubjectKind {
    /// Every peer that joined with it, and any that would
    Invitation,
    /// One peer. Its owner can still start a new one with the same invitation
    Peer,
    /// A station's, a reader's or an operator's credential
    Credential,
}

fn parse_subject(kind: SubjectKind, id: &str) -> anyhow::Result<Subject> {
    let digit_count = if matches!(kind, SubjectKind::Peer) { 32 } else { 16 };
    if id.len() != digit_count || !id.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        // The text is not shown, because it may be the secret instead of its id.
        return Err(create_usage_error(format_args!(
            "expected an id of {digit_count} hexadecimal digits; see `dorado network list`"
        )));
    }
    Ok(match kind {
        SubjectKind::Invitation => Subject::Invitation(id.parse()?),
        SubjectKind::Peer => Subject::Peer(id.parse()?),
        SubjectKind::Credential => Subject::Credential(id.parse()?),
    })
}

/// Signs a revocation, and hands it to a running peer, which spreads it.
pub async fn run_revoke(arguments: RevokeArguments) -> anyhow::Result<()> {
    let RevokeArguments { kind, id, force, network } = arguments;
    let subject = parse_subject(kind, &id)?;
    let directory = network.resolve_directory()?;
    let root_key = directory.read_root_key()?;
    if !force {
        let own_subjects = directory.list_own_subjects();
        if let Some((_, file_name)) = own_subjects.iter().find(|(own, _)| *own == subject) {
            directory.record_own_subjects()?;
            bail!(
                "{subject} is {file_name} of this network directory, on which every peer that was \
                 started with the directory depends: replace that file, restart those peers and \
                 repeat this command, or pass --force. Replacing the file does not revoke it"
            );
        }
        ensure!(
            matches!(subject, Subject::Peer(_)) || directory.has_ledger_entry(subject),
            "{subject} is not in `dorado network list`: check the kind and the id, or pass --force"
        );
    }
    let client = network.target.connect().await?;
    let is_checked = !force && !matches!(subject, Subject::Credential(_));
    // Concurrent checks would each count the peers that the others revoke.
    let _lock = is_checked.then(|| directory.lock_root_key()).transpose()?;
    if is_checked {
        // Gossip may not have brought the previous ones to the selected peer yet.
        revoke_peers_again(&directory, &client).await?;
        check_ranges(&client, subject).await.context(
            "nothing was revoked, because that may lose data. Let the peers run `dorado leave`, \
             revoke them one at a time as repair finishes, or pass --force",
        )?;
    }
    let peer_count = send_revocation(&client, &root_key, subject).await?;
    directory.record_revocation(subject)?;
    println!(
        "Revoked {subject}. The selected peer and {peer_count} others have it; gossip does the rest."
    );
    if peer_count == 0 {
        eprintln!("warning: no other peer has confirmed it; repeat the command on another peer");
    }
    Ok(())
}

fn list_revoked_subjects(directory: &NetworkDirectory) -> anyhow::Result<Vec<Subject>> {
    let entries = directory.list_ledger_entries()?.into_iter().filter(|entry| entry.revoked);
    let parse_entry = |entry: LedgerEntry| {
        parse_subject(
            SubjectKind::from_str(&entry.kind, false).map_err(anyhow::Error::msg)?,
            &entry.id,
        )
    };
    entries.map(parse_entry).collect()
}

/// Sends the ledger's revocations of credentials again. Restored peers lack those since their backups.
pub(super) async fn revoke_credentials_again(
    directory: &NetworkDirectory,
    client: &Client,
) -> anyhow::Result<()> {
    let root_key = directory.read_root_key()?;
    for subject in list_revoked_subjects(directory)? {
        if let Subject::Credential(_) = subject {
            send_revocation(client, &root_key, subject).await?;
        }
    }
    Ok(())
}

/// Does the same for peers and invitations, once the ranges can spare the backups that those peers have.
pub(super) async fn revoke_peers_again(
    directory: &NetworkDirectory,
    client: &Client,
) -> anyhow::Result<()> {
    let root_key = directory.read_root_key()?;
    let mut subjects = list_revoked_subjects(directory)?;
    subjects.retain(|subject| !matches!(subject, Subject::Credential(_)));
    let status = client.get_status().await?;
    // A revoked peer can neither check nor spread another revocation, so the selected one is last.
    let selected_peer = Subject::Peer(status.peer_id.parse()?);
    subjects.sort_by_key(|subject| *subject == selected_peer);
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    loop {
        let (is_last_attempt, mut failures) = (Instant::now() >= deadline, Vec::new());
        for subject in std::mem::take(&mut subjects) {
            if subject == selected_peer && !subjects.is_empty() && !is_last_attempt {
                subjects.push(subject);
            } else if let Err(error) = check_ranges(client, subject).await {
                failures.push(format!("{error}; run `dorado revoke {subject}`"));
                subjects.push(subject);
            } else {
                send_revocation(client, &root_key, subject).await?;
            }
        }
        if subjects.is_empty() {
            return Ok(());
        }
        ensure!(
            !is_last_attempt,
            "the peers may have forgotten revocations, and repeating these now may lose data:\n{}",
            failures.join("\n")
        );
        tokio::time::sleep(RECOVERY_POLL_INTERVAL).await;
    }
}

/// Fails if a range has too few complete holders without the peers of `subject`.
async fn check_ranges(client: &Client, subject: Subject) -> anyhow::Result<()> {
    let id = match subject {
        Subject::Invitation(id) => id.to_string(),
        Subject::Peer(id) => id.to_string(),
        Subject::Credential(_) => return Ok(()),
    };
    let mut next_key = Some(String::new());
    while let Some(start) = next_key {
        next_key = client.check_revocation(&id, &start).await?;
    }
    Ok(())
}

/// Returns how many other peers have confirmed the revocation.
async fn send_revocation(
    client: &Client,
    root_key: &RootKey,
    subject: Subject,
) -> anyhow::Result<usize> {
    let revocation = packing::encode(&root_key.sign_revocation(subject));
    (client.install_revocation(&revocation).await)
        .with_context(|| format!("peer {} did not confirm the revocation", client.get_address()))
}
