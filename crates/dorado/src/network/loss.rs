//! `dorado network declare-lost`.
//!
//! Two descriptors of one generation would be two histories of the same keys. So a signature leaves
//! this process only after it was read back from that generation's file, which is created once.
//!
//! A declaration discards whatever the range holds, so it must never rest on an old observation.
//! Runs take turns under a lock, each signs only a proposal that it obtained under that lock, and a
//! saved declaration is never sent again.

use std::{
    fs::{self, File},
    io,
};

use anyhow::{Context, ensure};
use dorado_client::{Client, ProposedLossDeclaration, SignedDescriptor};
use dorado_core::{
    Descriptor, Key, packing,
    quorum::{PAXOS_QUORUM, SLOT_COUNT},
};

use super::{NetworkDirectory, ROOT_KEY_NAME};
use crate::{
    client::format_interval,
    files,
    terminal::{check_input_is_terminal, read_answer},
};

const DECLARATION_PREFIX: &str = "loss-declaration-";
const DECLARATION_SUFFIX: &str = ".json";

/// Gives the range of `key` new, empty holders. Asks first, unless `is_confirmed`.
pub async fn declare_loss(
    network: &NetworkDirectory,
    client: &Client,
    key: &str,
    is_confirmed: bool,
) -> anyhow::Result<()> {
    let root_key = network.read_root_key()?;
    let shown = fetch_proposal(network, client, key).await?;
    let interval = describe_range(&shown)?;
    println!(
        "Range {interval}: {} of its {SLOT_COUNT} holders answer with their data, and \
         {PAXOS_QUORUM} would recover it.\n\
         Declaring it lost discards all its keys permanently, even if its holders return.",
        shown.voter_count
    );
    if !is_confirmed {
        check_input_is_terminal()?;
        let answer = read_answer("Type \"yes\" to declare it lost:")?;
        ensure!(answer == "yes", "not confirmed; nothing was signed");
    }

    let _lock = File::open(network.path.join(ROOT_KEY_NAME))
        .and_then(|file| file.lock().map(|()| file))
        .with_context(|| format!("cannot lock {ROOT_KEY_NAME} in {}", network.path.display()))?;
    let proposal = fetch_proposal(network, client, key).await?;
    let current = describe_range(&proposal)?;
    ensure!(
        current == interval,
        "the range has changed from {interval} to {current}; nothing was signed"
    );
    let ProposedLossDeclaration { generation, descriptor, .. } = proposal;
    let signed = SignedDescriptor { signature: root_key.sign_message(&descriptor), descriptor };
    let path = network.path.join(format!("{DECLARATION_PREFIX}{generation}{DECLARATION_SUFFIX}"));
    files::create_file_if_absent(&path, &files::encode_json(&signed)?)?;
    let saved: SignedDescriptor = files::parse_file(&path, |text| serde_json::from_str(text))?;
    ensure!(saved == signed, "{} has another declaration; nothing was sent", path.display());
    (client.install_signed_descriptor(&saved.descriptor, &saved.signature).await)
        .context("the declaration may or may not take effect; run this command again")?;
    println!("Range {interval} is declared lost in generation {generation}, and accepts writes.");
    Ok(())
}

/// Returns the keys that `proposal` gives up, and their partition if they have several.
fn describe_range(proposal: &ProposedLossDeclaration) -> anyhow::Result<String> {
    let descriptor: Descriptor = packing::decode(&proposal.descriptor)?;
    let interval = format_interval(&proposal.start, proposal.end.as_deref());
    Ok(match descriptor.is_partition() {
        true => format!("{interval}, hash partition {:?}", descriptor.hashes),
        false => interval,
    })
}

/// Returns a proposal for an unused generation, whose descriptor matches its other fields.
async fn fetch_proposal(
    network: &NetworkDirectory,
    client: &Client,
    key: &str,
) -> anyhow::Result<ProposedLossDeclaration> {
    let highest_generation = find_highest_generation(network)
        .with_context(|| format!("cannot list {}", network.path.display()))?;
    let minimum_generation = highest_generation.checked_add(1).context("no generation is left")?;
    let proposal = (client.propose_loss_declaration(key, minimum_generation).await)
        .context("nothing was signed")?;
    let is_consistent = |descriptor: Descriptor| {
        descriptor.is_generation_start()
            && descriptor.get_generation() == proposal.generation
            && proposal.generation >= minimum_generation
            && descriptor.interval.start.to_string() == proposal.start
            && descriptor.interval.end.as_ref().map(Key::to_string) == proposal.end
    };
    ensure!(
        packing::decode(&proposal.descriptor).is_ok_and(is_consistent),
        "peer {} proposed a descriptor with an unexpected format, interval or generation; nothing \
         was signed",
        client.get_address()
    );
    Ok(proposal)
}

/// Returns the highest generation of a saved declaration, or 0, that of the first descriptor.
fn find_highest_generation(network: &NetworkDirectory) -> io::Result<u16> {
    let parse_generation = |name: &str| {
        name.strip_prefix(DECLARATION_PREFIX)?.strip_suffix(DECLARATION_SUFFIX)?.parse().ok()
    };
    fs::read_dir(&network.path)?.try_fold(0, |highest: u16, entry| {
        Ok(highest.max(entry?.file_name().to_str().and_then(parse_generation).unwrap_or(0)))
    })
}
