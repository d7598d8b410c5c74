//! `dorado network declare-lost` and `accept-restore`, which start a generation for lost ranges.
//!
//! A declaration makes whatever the range holds unreadable, so it must never rest on an old observation.
//! Runs take turns under a lock, each signs only a proposal that it obtained under that lock, and a
//! saved declaration is never sent again.

use anyhow::{Context, ensure};
use dorado_client::{Client, MissingInterval, ProposedLossDeclaration, ProposedLossDeclarations};
use dorado_core::{
    Descriptor, Key, KeyInterval, Rectangle, packing,
    quorum::{PAXOS_QUORUM, SLOT_COUNT},
};
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    NetworkDirectory,
    acceptance::wait_for_sync,
    policy_change::send_policy_again,
    revoke::{revoke_credentials_again, revoke_peers_again},
};
use crate::{
    client::{damage::create_interval, format_interval},
    terminal::{check_input_is_terminal, read_answer},
};

/// Declarations that are installed at a time.
const CONCURRENT_INSTALLATION_COUNT: usize = 16;

/// What becomes of the data of a lost range.
#[derive(Clone, Copy)]
pub enum Remedy<'a> {
    /// It is archived, in the range of this key or else in every lost range.
    DeclareLoss(Option<&'a str>),
    /// It is what the restored holders have, in every range that has enough of them.
    AcceptRestore,
}

/// What a command prints.
struct Messages {
    nothing_found: &'static str,
    consequence: &'static str,
    question: &'static str,
    outcome: &'static str,
    next_step: &'static str,
}

impl Remedy<'_> {
    fn get_messages(self) -> Messages {
        match self {
            Remedy::DeclareLoss(_) => Messages {
                nothing_found: "No range is lost.",
                consequence: "Declaring a range lost makes its keys unreadable. `close-loss` restores those \
                              whose holders return.",
                question: "Type \"yes\" to declare the loss:",
                outcome: "is declared lost",
                next_step: "Restore what you can from a backup, and then run `dorado network close-loss`.",
            },
            Remedy::AcceptRestore => Messages {
                nothing_found: "No range waits for a restore to be accepted.",
                consequence: "Accepting a restore takes a range back to its backups and spares: later \
                              writes and deletes may be undone. `close-loss` restores those whose \
                              holders return.",
                question: "Type \"yes\" to accept the restored data:",
                outcome: "continues from its restored data",
                next_step: "Run `dorado unavailable list` to find the keys that the backups have only in part.",
            },
        }
    }
}

/// A proposal whose descriptor matches its other fields.
struct Proposal {
    fields: ProposedLossDeclaration,
    rectangle: Rectangle,
}

impl Proposal {
    /// Returns the keys that it gives up, and their partition if they have several.
    fn describe_range(&self) -> String {
        let interval = format_interval(&self.fields.start, self.fields.end.as_deref());
        match self.rectangle.hashes.get_depth() {
            0 => interval,
            _ => format!("{interval}, hash partition {:?}", self.rectangle.hashes),
        }
    }
}

/// Fetches the proposals for the range of one key, or for every lost range a page at a time.
struct ProposalPages<'a> {
    network: &'a NetworkDirectory,
    client: &'a Client,
    remedy: Remedy<'a>,
    /// The intervals that are still to be examined, last one first.
    pending: Vec<KeyInterval>,
    /// For each page so far that had a finding, the span of its findings.
    affected: Vec<KeyInterval>,
    /// The intervals so far for which no descriptor was found.
    unknown: Vec<MissingInterval>,
    /// The ranges so far that are left out, because their restored holders or spares still have the data.
    restorable: Vec<String>,
}

impl<'a> ProposalPages<'a> {
    fn new(
        network: &'a NetworkDirectory,
        client: &'a Client,
        remedy: Remedy<'a>,
        intervals: Vec<KeyInterval>,
    ) -> Self {
        ProposalPages {
            network,
            client,
            remedy,
            pending: intervals.into_iter().rev().collect(),
            affected: Vec::new(),
            unknown: Vec::new(),
            restorable: Vec::new(),
        }
    }

    /// Returns disjoint proposals for unused generations, or `None` after the last page.
    async fn fetch_page(&mut self) -> anyhow::Result<Option<Vec<Proposal>>> {
        let Some(interval) = self.pending.pop() else { return Ok(None) };
        let (start, end) = (interval.start.to_string(), interval.end.as_ref().map(Key::to_string));
        let minimum_generation = self.network.choose_minimum_generation(self.client).await?;
        let page = match self.remedy {
            Remedy::AcceptRestore => {
                self.client
                    .propose_restore_acceptances(&start, end.as_deref(), minimum_generation)
                    .await?
            }
            Remedy::DeclareLoss(None) => {
                self.client
                    .propose_loss_declarations(&start, end.as_deref(), minimum_generation)
                    .await?
            }
            Remedy::DeclareLoss(Some(key)) => ProposedLossDeclarations {
                declarations: vec![
                    self.client.propose_loss_declaration(key, minimum_generation).await?,
                ],
                ..Default::default()
            },
        };
        let visited = create_interval(&start, page.next_key.as_deref().or(end.as_deref()));
        self.pending.extend(page.next_key.map(|start| create_interval(&start, end.as_deref())));
        let findings = (page.declarations.iter().map(|found| (&found.start, &found.end)))
            .chain(page.unknown.iter().map(|gap| (&gap.start, &gap.end)))
            .map(|(start, end)| create_interval(start, end.as_deref()));
        let span = findings.reduce(|span, next| span.extend(&next));
        self.affected.extend(span.map(|span| span.intersect(&visited)));
        self.unknown.extend(page.unknown);
        let mut proposals: Vec<Proposal> = Vec::new();
        let cutoff_record = self.network.read_cutoff_record()?;
        for mut fields in page.declarations {
            let is_consistent = |descriptor: &Descriptor| {
                descriptor.is_generation_start()
                    && descriptor.starts_empty() == matches!(self.remedy, Remedy::DeclareLoss(_))
                    && descriptor.get_generation() == fields.generation
                    && fields.generation >= minimum_generation
                    && proposals
                        .iter()
                        .all(|other| !other.rectangle.overlaps(&descriptor.get_rectangle()))
                    && descriptor.interval.start.to_string() == fields.start
                    && descriptor.interval.end.as_ref().map(Key::to_string) == fields.end
            };
            let descriptor = packing::decode(&fields.descriptor).ok().filter(is_consistent);
            let mut descriptor = descriptor.with_context(|| {
                format!(
                    "peer {} proposed a descriptor with an unexpected format, interval or generation",
                    self.client.get_address()
                )
            })?;
            cutoff_record.raise_cutoffs(&mut descriptor);
            fields.descriptor = packing::encode(&descriptor).into();
            proposals.push(Proposal { fields, rectangle: descriptor.get_rectangle() });
        }
        if matches!(self.remedy, Remedy::DeclareLoss(_)) {
            let restorable = proposals.extract_if(.., |proposal| proposal.fields.restorable);
            self.restorable.extend(restorable.map(|proposal| proposal.describe_range()));
        }
        Ok(Some(proposals))
    }

    fn check_all_found(&self) -> anyhow::Result<()> {
        let format_gap = |gap: &MissingInterval| {
            format!("{} ({})", format_interval(&gap.start, gap.end.as_deref()), gap.reason)
        };
        let intervals: Vec<_> = self.unknown.iter().map(format_gap).collect();
        ensure!(
            intervals.is_empty(),
            "cannot examine {}; run this command again, or through another peer",
            intervals.join(", ")
        );
        ensure!(
            self.restorable.is_empty(),
            "{} was not declared lost, because at least {PAXOS_QUORUM} holders or spares answer with \
             copies of its data: start the missing peers, or run `dorado confirm-move` for directories \
             that were moved, or `dorado network accept-restore`",
            self.restorable.join(", ")
        );
        Ok(())
    }
}

/// Applies `remedy` to the lost ranges of `interval`. Asks first, unless `is_confirmed`. Only the search for
/// them surveys the other ranges.
pub async fn start_generations(
    network: &NetworkDirectory,
    client: &Client,
    remedy: Remedy<'_>,
    interval: KeyInterval,
    is_confirmed: bool,
) -> anyhow::Result<()> {
    let messages = remedy.get_messages();
    revoke_credentials_again(network, client).await?;
    send_policy_again(network, client, matches!(remedy, Remedy::AcceptRestore)).await?;
    let mut shown: Vec<Rectangle> = Vec::new();
    let mut pages = ProposalPages::new(network, client, remedy, vec![interval]);
    while let Some(proposals) = pages.fetch_page().await.context("nothing was signed")? {
        // A proposal may reach into the next page.
        for proposal in proposals {
            if !shown.contains(&proposal.rectangle) {
                println!(
                    "Range {}: {} of its {SLOT_COUNT} holders answer with their data, and \
                     {PAXOS_QUORUM} would recover it.",
                    proposal.describe_range(),
                    proposal.fields.voter_count
                );
                shown.push(proposal.rectangle);
            }
        }
    }
    if shown.is_empty() {
        network.cancel_pending_generations(client).await?;
        pages.check_all_found()?;
        println!("{}", messages.nothing_found);
        return revoke_peers_again(network, client).await;
    }
    println!("{}", messages.consequence);
    if !is_confirmed {
        check_input_is_terminal()?;
        let answer = read_answer(messages.question)?;
        ensure!(answer == "yes", "not confirmed; nothing was signed");
    }

    let lock = network.lock_root_key()?;
    let (mut generations, earlier) = (Vec::new(), network.read_saved_generations()?);
    let affected = pages.affected;
    let mut pages = ProposalPages::new(network, client, remedy, affected.clone());
    while let Some(proposals) = pages.fetch_page().await? {
        for proposal in &proposals {
            ensure!(
                proposal.rectangle.subtract_all(&shown).is_empty(),
                "range {} is lost too, and was not shown; run this command again",
                proposal.describe_range()
            );
        }
        generations.extend(proposals.iter().map(|proposal| proposal.fields.generation));
        let install = async |(index, proposal): (usize, Proposal)| {
            let (interval, outcome) = (proposal.describe_range(), messages.outcome);
            let ProposedLossDeclaration { generation, descriptor, .. } = proposal.fields;
            network.install_generation(client, descriptor, generation, index, &earlier).await?;
            println!("Range {interval} {outcome} in generation {generation}, and accepts writes.");
            anyhow::Ok(())
        };
        stream::iter(proposals)
            .enumerate()
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_INSTALLATION_COUNT, install)
            .await?;
    }
    drop(lock);
    if matches!(remedy, Remedy::AcceptRestore) {
        wait_for_sync(client, &affected, &generations).await?;
    }
    network.cancel_pending_generations(client).await?;
    println!("{}", messages.next_step);
    revoke_peers_again(network, client).await?;
    pages.check_all_found()
}
