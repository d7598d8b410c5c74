//! One attempt of a group of writes, at one epoch.
//!
//! 1. Store and prepare: 12 holders make a fragment durable, and 9 of them promise one ballot.
//! 2. Accept: 9 holders make the entry durable. A delete has nothing but its entry, so it waits for 12.
//!
//! The 12 answers must be recent, both before the accept and before the acknowledgement. An entry
//! therefore exists only for a value that can be decoded.
//!
//! A write without a ballot stays in its attempt. It polls its key, and prepares only a [drawn round](WriterRound).
//! The entry that it finds chosen often decides it.

use std::sync::Arc;

use dorado_core::{
    Descriptor, Entry, WriteId,
    packing::Rows,
    quorum::{COMMIT_QUORUM, SLOT_COUNT, STORE_QUORUM},
    register::{
        Ballot, Decision, KeyPromise, Release, WriterRound, find_chosen_entry, find_highest_entry,
        find_open_block, find_promised_ballot,
    },
};

use super::{
    Group, PendingWrite,
    store_round::{Interruption, MAX_PROGRESS_RETRIES, StoreRound},
};
use crate::{
    coordinator::{Coordinator, credentials::Authority},
    quorum::Registers,
    ring::Route,
    rpc::{
        BlockingReason, Encoded, Operation,
        messages::{Message, RangeRequest, ReleaseVersions, ReleaseWrites},
    },
};

/// The entries of an accept from which each holder's answer counts as progress.
const MIN_PROGRESS_ENTRIES: usize = 32;

/// For each write of a group, the chosen entry of its key or its absence, once the attempt knows that.
type ChosenEntries = Vec<Option<Option<Entry>>>;

/// Returns the holders that must accept a write of the group of `write`.
fn get_quorum_size(write: &PendingWrite) -> usize {
    if write.value.is_none() { STORE_QUORUM } else { COMMIT_QUORUM }
}

/// What the answers to a prepare mean for one write.
enum PrepareResult {
    /// This entry, or its absence, is chosen and affects the write.
    Chosen(Option<Entry>),
    Proposal(Entry),
    /// The write has no ballot.
    Preempted,
}

impl PendingWrite {
    fn handle_promises(
        &mut self,
        promises: &[KeyPromise],
        ballot: Option<Ballot>,
        descriptor: &Descriptor,
    ) -> PrepareResult {
        let entries = promises.iter().map(|promise| promise.entry);
        let highest = find_highest_entry(entries.clone());
        if self.depends_on_lost_entry(highest, descriptor) {
            return PrepareResult::Chosen(highest);
        }
        if let Some(entry) = highest.filter(|entry| descriptor.is_provisional(entry.version)) {
            self.proposer.set_provisional_version(entry.version);
        }
        if let Some(chosen) = find_chosen_entry(entries, get_quorum_size(self))
            && self.proposer.is_affected_by(chosen, &descriptor.counters)
        {
            return PrepareResult::Chosen(chosen);
        }
        let proposal = self.proposer.propose_entry(ballot, highest, &descriptor.counters);
        if self.proposer.has_proposal()
            && let Some(charge) = self.quota_charge.as_mut().filter(|_| proposal.is_some())
        {
            charge.spend_bytes();
        }
        proposal.map_or(PrepareResult::Preempted, PrepareResult::Proposal)
    }
}

/// Passes its `promises` and its ballot to each write of `group`, and has the resulting proposals accepted.
async fn accept_proposals(
    registers: Registers<'_>,
    store_round: &mut StoreRound<'_>,
    group: &mut Group,
    promises: &[Vec<KeyPromise>],
    ballots: Vec<Option<Ballot>>,
) -> Result<ChosenEntries, Interruption> {
    let mut chosen: ChosenEntries = vec![None; group.len()];
    let (mut proposals, mut proposal_indexes) = (Vec::new(), Vec::new());
    for (index, (write, ballot)) in group.iter_mut().zip(ballots).enumerate() {
        match write.handle_promises(&promises[index], ballot, &registers.route.descriptor) {
            PrepareResult::Chosen(entry) => chosen[index] = Some(entry),
            PrepareResult::Proposal(entry) => {
                proposals.push((write.key.clone(), entry));
                proposal_indexes.push(index);
            }
            PrepareResult::Preempted => {}
        }
    }
    if !proposals.is_empty() {
        let is_transfer = (proposals.len() >= MIN_PROGRESS_ENTRIES || store_round.has_slow_disk())
            && group[0].retry_count + group[0].refused_accept_count <= MAX_PROGRESS_RETRIES;
        let accept = registers.accept_entries(
            &proposals,
            get_quorum_size(&group[0]),
            STORE_QUORUM,
            is_transfer,
        );
        let outcome = store_round.run_concurrently(group, accept).await;
        // The epoch may have ended with a purge.
        let outcome = outcome.inspect_err(|_| store_round.report_unanimous_entries(group))?;
        store_round.record_responders(outcome.responders);
        group[0].refused_accept_count += u32::from(!outcome.is_chosen.contains(&true));
        for ((index, (_, entry)), is_chosen) in
            proposal_indexes.into_iter().zip(proposals).zip(outcome.is_chosen)
        {
            chosen[index] = is_chosen.then_some(Some(entry));
        }
    }
    Ok(chosen)
}

impl Coordinator {
    /// Makes one attempt at the epoch of `route`, and gives a decision to each write that needs no
    /// further one. Returns how many holders have stored the group.
    pub(super) async fn write_group(
        self: &Arc<Self>,
        route: &Route,
        group: &mut Group,
        authority: &Authority,
        operation: &Operation,
    ) -> Result<usize, Interruption> {
        let descriptor = &route.descriptor;
        let registers = Registers { ring: &self.ring, route, operation };
        let epoch = descriptor.epoch;
        group[0].minimum_round = self.first_rounds.get_round(epoch);
        let start_time = self.runtime.now();
        let mut store_round = StoreRound::start(self, operation, authority, route, group);
        store_round.await_quorum(group).await?;
        // A large value says little about the round trip of a prepare.
        let store_time = (self.runtime.now() - start_time).min(self.timing.ballot_retry_delay);
        if let Some((counter_sender, approval)) = group[0].approval.take() {
            let _ = counter_sender.send(descriptor.counters.choose_counter(0));
            if store_round.run_concurrently(group, approval).await != Ok(true) {
                let write = &mut group[0];
                let release = Rows(vec![(write.key.clone(), write.proposer.get_write_id())]);
                self.notify_holders(registers, ReleaseWrites(release));
                write.decision = Some(Decision::Failed(None));
                return Ok(0);
            }
            store_round.await_quorum(group).await?;
        }

        if group.iter().any(|write| write.proposer.needs_all_holders(&descriptor.counters)) {
            store_round.await_remaining_holders(group).await?;
            store_round.report_unanimous_entries(group);
            store_round.await_quorum(group).await?;
        }
        let mut promises =
            Vec::from_iter((0..group.len()).map(|index| store_round.list_promises(index)));
        let find_ballot = |promises: &Vec<_>| find_promised_ballot(promises, epoch, COMMIT_QUORUM);
        let mut ballots = Vec::from_iter(promises.iter().map(find_ballot));
        for (promises, _) in promises.iter().zip(&ballots).filter(|(_, ballot)| ballot.is_none()) {
            self.first_rounds.record_unequal_promises(epoch, promises);
        }
        let is_conditional = group.iter().all(|write| write.proposer.is_conditional());
        let mut own_round = match is_conditional {
            true => WriterRound::for_conditional_write(
                self.conflict_counts.get_count(&group[0].key).saturating_add(group[0].retry_count),
            ),
            false => WriterRound::for_unconditional_write(group[0].retry_count),
        };
        let mut round_trip = store_time;
        let chosen = loop {
            let accept_start_time = self.runtime.now();
            let chosen =
                accept_proposals(registers, &mut store_round, group, &promises, ballots).await?;
            // The decided writes of a group do not wait for the others, which make their next attempt at once.
            if chosen.iter().any(Option::is_some) {
                break chosen;
            }
            operation.set_blocking_reason(BlockingReason::CompetingWrite);
            let open_blocks =
                promises.iter().map(|promises| find_open_block(promises, epoch, COMMIT_QUORUM));
            let (now, random) = (self.runtime.now(), self.runtime.generate_u64());
            let open_block = open_blocks.max().unwrap_or(0);
            let step =
                own_round.choose_step(open_block, round_trip, now - accept_start_time, now, random);
            let keys = group.iter().map(|write| write.key.clone()).collect();
            let prepare = async {
                self.runtime.sleep_until(step.time).await;
                registers.prepare_keys(keys, step.round.unwrap_or(0), STORE_QUORUM).await
            };
            let outcome = store_round.run_concurrently(group, prepare).await?;
            store_round.record_responders(outcome.responders);
            store_round.await_quorum(group).await?;
            (promises, round_trip) = (outcome.promises, outcome.round_trip.max(store_time));
            // Any other round is the promise to a competitor.
            let is_own = |ballot: &Ballot| Some(ballot.round) == step.round;
            ballots =
                promises.iter().map(|promises| find_ballot(promises).filter(is_own)).collect();
        };
        let stored_count = store_round.await_quorum(group).await?;
        self.apply_chosen_entries(registers, group, chosen, &promises);
        Ok(stored_count)
    }

    /// Passes each chosen entry to its write, and releases the fragments that it makes garbage. A holder
    /// that misses the release finds them in its garbage collection.
    fn apply_chosen_entries(
        &self,
        registers: Registers,
        group: &mut Group,
        chosen: ChosenEntries,
        promises: &[Vec<KeyPromise>],
    ) {
        let counters = &registers.route.descriptor.counters;
        let (mut overwrites, mut abandoned_writes) = (Vec::new(), Vec::new());
        for ((write, chosen), promises) in group.iter_mut().zip(chosen).zip(promises) {
            let Some(chosen) = chosen else { continue };
            let is_overwrite = promises.iter().any(|promise| promise.entry.is_some());
            let write_id = write.proposer.get_write_id();
            write.is_key_lost = write.depends_on_lost_entry(chosen, &registers.route.descriptor);
            let generate_id = || {
                let new_id =
                    WriteId(self.runtime.generate_u64()).with_origin(write_id.get_origin());
                new_id.with_upload_mark(write_id.has_upload_mark())
            };
            write.decision = match write.is_key_lost {
                true if write.proposer.has_proposal() => Some(Decision::Unknown),
                true => Some(Decision::Failed(None)),
                false => write.proposer.handle_chosen(chosen, counters, generate_id),
            };
            if let Some(decision) = write.decision.filter(|_| write.proposer.is_conditional()) {
                self.conflict_counts.record_decision(&write.key, decision);
            }
            match write.proposer.find_release(write_id, chosen, write.decision) {
                Some(Release::OlderVersions(entry)) if is_overwrite => {
                    overwrites.push((write.key.clone(), entry));
                }
                Some(Release::Write(write_id)) if write.value.is_some() => {
                    abandoned_writes.push((write.key.clone(), write_id));
                }
                _ => {}
            }
        }
        if !overwrites.is_empty() {
            self.notify_holders(registers, ReleaseVersions(Rows(overwrites)));
        }
        if !abandoned_writes.is_empty() {
            self.notify_holders(registers, ReleaseWrites(Rows(abandoned_writes)));
        }
    }

    /// Sends `request` to every holder, and ignores the answers.
    fn notify_holders(
        &self,
        Registers { route, operation, .. }: Registers,
        request: impl Message + Into<RangeRequest> + 'static,
    ) {
        let request = Encoded::for_range(&route.descriptor, request);
        for index in 0..SLOT_COUNT {
            drop(self.ring.call_holder(&route.descriptor, index, &request, operation.class, None));
        }
    }
}
