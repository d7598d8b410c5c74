//! One attempt of a group of writes, at one epoch.
//!
//! 1. Store and prepare: 12 holders make a fragment durable, and 9 of them promise one ballot.
//! 2. Accept: 9 holders make the entry durable. A delete has nothing but its entry, so it waits for 12.
//!
//! The 12 answers must be recent, both before the accept and before the acknowledgement. An entry
//! therefore exists only for a value that can be decoded.
//!
//! A write that another has preempted polls its key for a random time, because a further prepare would
//! preempt the other in turn. The entry that it then finds chosen often decides it.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Entry, Key, WriteId,
    packing::Rows,
    quorum::{COMMIT_QUORUM, SLOT_COUNT, STORE_QUORUM},
    register::{Decision, Release, find_chosen_entry, find_highest_entry, find_promised_ballot},
};

use super::{
    Group, PendingWrite,
    store_round::{Interruption, MAX_PROGRESS_RETRIES, StoreRound},
};
use crate::{
    coordinator::{Coordinator, credentials::Authority},
    quorum::{Registers, Superseded},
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
        let quorum_size = if group[0].value.is_none() { STORE_QUORUM } else { COMMIT_QUORUM };
        let is_first_attempt = group[0].retry_count == 0;
        if is_first_attempt {
            group[0].minimum_round = self.first_rounds.get_round(descriptor.epoch);
        }
        let start_time = self.runtime.now();
        let mut store_round = StoreRound::start(self, operation, authority, route, group);
        store_round.await_quorum(group).await?;
        let round_time = self.runtime.now() - start_time;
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

        let mut chosen: ChosenEntries = vec![None; group.len()];
        let mut is_overwrite = vec![false; group.len()];
        let (mut proposals, mut proposal_indexes) = (Vec::new(), Vec::new());
        for (index, write) in group.iter_mut().enumerate() {
            let promises = store_round.list_promises(index);
            let entries = promises.iter().map(|promise| promise.entry);
            let highest = find_highest_entry(entries.clone());
            let highest_round = promises.iter().map(|promise| promise.round).max().unwrap_or(0);
            write.minimum_round = registers.choose_minimum_round(highest_round);
            is_overwrite[index] = highest.is_some();
            if write.depends_on_lost_entry(highest, descriptor) {
                chosen[index] = Some(highest);
                continue;
            }
            if let Some(entry) = highest.filter(|entry| descriptor.is_provisional(entry.version)) {
                write.proposer.set_provisional_version(entry.version);
            }
            chosen[index] = find_chosen_entry(entries, quorum_size)
                .filter(|entry| write.proposer.is_affected_by(*entry, &descriptor.counters));
            if chosen[index].is_some() {
                continue;
            }
            let ballot = find_promised_ballot(&promises, descriptor.epoch, COMMIT_QUORUM);
            if ballot.is_none() && is_first_attempt {
                self.first_rounds.record_unequal_promises(descriptor.epoch, &promises);
            }
            if let Some(entry) = write.proposer.propose_entry(ballot, highest, &descriptor.counters)
            {
                proposals.push((write.key.clone(), entry));
                proposal_indexes.push(index);
                if write.proposer.has_proposal()
                    && let Some(charge) = &mut write.quota_charge
                {
                    charge.spend_bytes();
                }
            }
        }

        if !proposals.is_empty() {
            let is_transfer = proposals.len() >= MIN_PROGRESS_ENTRIES
                && group[0].retry_count <= MAX_PROGRESS_RETRIES;
            let accept =
                registers.accept_entries(&proposals, quorum_size, STORE_QUORUM, is_transfer);
            let outcome = store_round.run_concurrently(group, accept).await?;
            store_round.record_commit(&outcome);
            for ((index, (_, entry)), is_chosen) in
                proposal_indexes.into_iter().zip(proposals).zip(outcome.is_chosen)
            {
                chosen[index] = is_chosen.then_some(Some(entry));
            }
        }

        // The decided writes of a group do not wait for the others, which make their next attempt at once.
        if chosen.iter().all(Option::is_none) {
            let accept_time = self.runtime.now() - start_time - round_time;
            let backoff = registers.choose_backoff(round_time, accept_time, group[0].retry_count);
            let poll =
                self.poll_competing_writes(registers, group, quorum_size, round_time, backoff);
            chosen = store_round.run_concurrently(group, poll).await?;
        }
        let stored_count = store_round.await_quorum(group).await?;
        self.apply_chosen_entries(registers, group, chosen, is_overwrite);
        Ok(stored_count)
    }

    /// Returns once a chosen entry affects some write of `group`, or after `backoff`.
    async fn poll_competing_writes(
        &self,
        registers: Registers<'_>,
        group: &[PendingWrite],
        quorum_size: usize,
        round_time: Duration,
        backoff: Duration,
    ) -> Result<ChosenEntries, Superseded> {
        let counters = &registers.route.descriptor.counters;
        let keys: Vec<Key> = group.iter().map(|write| write.key.clone()).collect();
        let deadline = self.runtime.now() + backoff;
        loop {
            registers.operation.set_blocking_reason(BlockingReason::CompetingWrite);
            self.runtime.sleep((round_time / 2).clamp(backoff / 8, backoff)).await;
            let answers = registers.inspect_entries(&keys, STORE_QUORUM).await?;
            let find_entry = |(write, entries): (&PendingWrite, Vec<Option<Entry>>)| {
                find_chosen_entry(entries.iter().copied(), quorum_size)
                    .filter(|entry| write.proposer.is_affected_by(*entry, counters))
            };
            let chosen: ChosenEntries = group.iter().zip(answers).map(find_entry).collect();
            if chosen.iter().any(Option::is_some) || self.runtime.now() >= deadline {
                return Ok(chosen);
            }
        }
    }

    /// Passes each chosen entry to its write, and releases the fragments that it makes garbage. A holder
    /// that misses the release finds them in its garbage collection.
    fn apply_chosen_entries(
        &self,
        registers: Registers,
        group: &mut Group,
        chosen: ChosenEntries,
        is_overwrite: Vec<bool>,
    ) {
        let counters = &registers.route.descriptor.counters;
        let (mut overwrites, mut abandoned_writes) = (Vec::new(), Vec::new());
        for ((write, chosen), is_overwrite) in group.iter_mut().zip(chosen).zip(is_overwrite) {
            let Some(chosen) = chosen else { continue };
            let write_id = write.proposer.get_write_id();
            write.is_key_lost = write.depends_on_lost_entry(chosen, &registers.route.descriptor);
            let generate_id = || {
                WriteId(self.runtime.generate_u64()).with_upload_mark(write_id.has_upload_mark())
            };
            write.decision = match write.is_key_lost {
                true if write.proposer.has_proposal() => Some(Decision::Unknown),
                true => Some(Decision::Failed(None)),
                false => write.proposer.handle_chosen(chosen, counters, generate_id),
            };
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
