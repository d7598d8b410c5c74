//! The first round of a write, in which the holders make its fragments durable.
//!
//! After an epoch change, a holder that kept its slot is only asked to confirm the fragments that it
//! was sent before. It gets them again if it lacks one. A holder whose answer is no longer recent is
//! sent a request without rows, because it may have lost its disk while the write waited for others.

use std::pin::pin;

use bytes::Bytes;
use dorado_core::{
    SlotSet,
    erasure::encode_value,
    quorum::{SLOT_COUNT, STORE_QUORUM},
};
use dorado_net::Progress;
use futures::future::{Either, select};

use super::PendingWrite;
use crate::{
    coordinator::{Coordinator, credentials::Authority},
    quorum::{AnswerTimes, Round, RoundEvent, Superseded},
    ring::Route,
    rpc::{
        Operation,
        messages::{AuthorityClaim, StoreFragments, StoredFragment},
    },
};

/// Retries of a write whose transfers still count as progress.
const MAX_PROGRESS_RETRIES: u32 = 6;
/// The value bytes from which each holder's answer to a group's first attempt counts as progress.
const MIN_PROGRESS_BYTES: usize = 10 << 10;

/// The fragments of each write of a group. A delete has none.
type GroupFragments = Vec<Option<[Bytes; SLOT_COUNT]>>;

/// Why an attempt to write a group ended without an acknowledgement.
pub enum Interruption {
    Superseded,
    /// The holders refuse the credential, for this reason.
    Forbidden(String),
}

impl From<Superseded> for Interruption {
    fn from(_: Superseded) -> Interruption {
        Interruption::Superseded
    }
}

pub struct StoreRound<'a> {
    authority: &'a Authority,
    round: Round<'a, StoreFragments>,
    /// The highest committed counter of each key, among the answers so far.
    highest_counters: Vec<u64>,
    /// Encoded again once a holder lacks a fragment.
    resent_fragments: Option<GroupFragments>,
    progress: &'a Progress,
    /// The slots whose answers count as progress, because their first request is a transfer. The
    /// transport counts no request that fits in one chunk, but a batch of those may occupy a slow
    /// uplink for longer than the timeout.
    transfer_slots: SlotSet,
}

fn encode_group(group: &[PendingWrite]) -> GroupFragments {
    group.iter().map(|write| write.value.as_deref().map(encode_value)).collect()
}

/// Returns the request for slot `index`. Without `fragments`, it asks for a confirmation.
fn create_request(
    claim: AuthorityClaim,
    group: &[PendingWrite],
    fragments: Option<&GroupFragments>,
    index: usize,
) -> StoreFragments {
    let rows = group.iter().enumerate().map(|(row_index, write)| {
        let fragment = match fragments.and_then(|fragments| fragments[row_index].as_ref()) {
            Some(all) => StoredFragment::Data(write.write_id, all[index].clone()),
            None if write.value.is_some() => StoredFragment::SentEarlier(write.write_id),
            None => StoredFragment::Tombstone,
        };
        (write.key.clone(), fragment)
    });
    StoreFragments { claim, fragment_index: index as u8, rows: rows.collect() }
}

impl<'a> StoreRound<'a> {
    /// Sends `group`, whose writes have had the same attempts, to every holder of `route`.
    pub fn start(
        coordinator: &'a Coordinator,
        operation: &'a Operation,
        authority: &'a Authority,
        route: &'a Route,
        group: &[PendingWrite],
    ) -> StoreRound<'a> {
        let mut round =
            Round::new(&coordinator.ring, operation, route, "stored a fragment", STORE_QUORUM);
        // A range whose holders keep changing would otherwise extend the timeout for ever.
        if group[0].retry_count > MAX_PROGRESS_RETRIES {
            round.ignore_progress();
        }
        let mut fragments = None;
        for (index, slot) in route.descriptor.slots.iter().enumerate() {
            let is_new_holder = (group[0].last_descriptor.as_ref())
                .is_none_or(|last| last.slots[index].contact.id != slot.contact.id);
            let fragments =
                is_new_holder.then(|| &*fragments.get_or_insert_with(|| encode_group(group)));
            let claim = coordinator.create_claim(authority, slot.incarnation);
            round.send(index, create_request(claim, group, fragments, index));
        }
        let value_bytes: usize = group.iter().flat_map(|write| &write.value).map(Bytes::len).sum();
        let is_transfer = group[0].retry_count == 0 && value_bytes >= MIN_PROGRESS_BYTES;
        let transfer_slots = if is_transfer { SlotSet::ALL } else { SlotSet::EMPTY };
        let progress = &operation.progress;
        let highest_counters = vec![0; group.len()];
        StoreRound {
            authority,
            round,
            highest_counters,
            resent_fragments: None,
            progress,
            transfer_slots,
        }
    }

    /// Waits until a store quorum has recently had `group` on disk. Returns the number of those holders.
    pub async fn await_quorum(&mut self, group: &[PendingWrite]) -> Result<usize, Interruption> {
        loop {
            while !self.round.has_quorum() {
                self.handle_next_event(group).await?;
            }
            let recent_slots = self.round.get_recent_answers();
            let expired_slots = self.round.expire_answers(recent_slots);
            if expired_slots.is_empty() {
                return Ok(recent_slots.len());
            }
            for index in expired_slots {
                let claim = self.authority.create_full_claim();
                self.round.send(index, create_request(claim, &[], None, index));
            }
        }
    }

    /// Returns the highest committed counter of each key.
    pub fn get_counters(&self) -> Vec<u64> {
        self.highest_counters.clone()
    }

    /// Returns the output of `later_round`, and meanwhile records the answers of slower holders.
    pub async fn run_concurrently<T>(
        &mut self,
        group: &[PendingWrite],
        later_round: impl Future<Output = T>,
    ) -> T {
        self.round.set_is_blocking(false);
        let handle_events = async { while self.handle_next_event(group).await.is_ok() {} };
        let output = match select(pin!(handle_events), pin!(later_round)).await {
            Either::Left(((), later_round)) => later_round.await,
            Either::Right((output, _)) => output,
        };
        self.round.set_is_blocking(true);
        output
    }

    /// Records which holders have answered the commit, and which have failed to.
    pub fn record_commit(&mut self, (answer_times, failed_slots): (AnswerTimes, SlotSet)) {
        self.round.update_answer_times(answer_times, failed_slots);
    }

    /// Sends the fragments and the proof to a holder that lacks either.
    async fn handle_next_event(&mut self, group: &[PendingWrite]) -> Result<(), Interruption> {
        let event = self.round.next_event().await?;
        let (RoundEvent::Answer(index, _) | RoundEvent::Failure(index)) = event;
        if self.transfer_slots.contains(index) {
            self.progress.record_chunk();
        }
        match event {
            RoundEvent::Answer(_, Some(counters)) => {
                self.transfer_slots.remove(index);
                for (highest, counter) in self.highest_counters.iter_mut().zip(counters) {
                    *highest = counter.max(*highest);
                }
            }
            RoundEvent::Answer(_, None) => {
                let fragments = self.resent_fragments.get_or_insert_with(|| encode_group(group));
                let claim = self.authority.create_full_claim();
                self.round
                    .replace_answer(index, create_request(claim, group, Some(fragments), index));
            }
            RoundEvent::Failure(_) => {}
        }
        self.round.get_prohibition().map(Interruption::Forbidden).map_or(Ok(()), Err)
    }
}
