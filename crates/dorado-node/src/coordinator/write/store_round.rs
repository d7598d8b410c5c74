//! The first round of a write, in which the holders make its fragments durable.
//!
//! After an epoch change, a holder that kept its slot is only asked to confirm the fragments that it
//! was sent before. It gets them again if it lacks one.

use bytes::Bytes;
use dorado_core::{
    SlotSet,
    erasure::encode_value,
    quorum::{SLOT_COUNT, STORE_QUORUM},
};
use dorado_net::Progress;

use super::PendingWrite;
use crate::{
    coordinator::{Coordinator, credentials::Authority},
    quorum::{Round, RoundEvent, Superseded},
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
    /// The holders that have every fragment of the group on disk.
    stored_count: usize,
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
        StoreRound { authority, round, stored_count: 0, progress, transfer_slots }
    }

    /// Waits for a store quorum. Returns the highest committed counter of each key.
    pub async fn collect_counters(
        &mut self,
        group: &[PendingWrite],
    ) -> Result<Vec<u64>, Interruption> {
        let mut highest_counters = vec![0; group.len()];
        let mut fragments = None;
        while self.stored_count < STORE_QUORUM {
            let event = self.round.next_event().await?;
            let (RoundEvent::Answer(index, _) | RoundEvent::Failure(index)) = event;
            if self.transfer_slots.contains(index) {
                self.transfer_slots.remove(index);
                self.progress.record_chunk();
            }
            if let RoundEvent::Answer(index, answer) = event {
                let counters = self.record_answer(group, &mut fragments, index, answer);
                for (highest, counter) in highest_counters.iter_mut().zip(counters) {
                    *highest = counter.max(*highest);
                }
            } else if let Some(reason) = self.round.get_prohibition() {
                return Err(Interruption::Forbidden(reason));
            }
        }
        Ok(highest_counters)
    }

    /// Returns the number of holders that have stored `group` by now.
    pub fn finish(mut self, group: &[PendingWrite]) -> usize {
        let mut fragments = None;
        for (index, answer) in self.round.take_late_answers() {
            self.record_answer(group, &mut fragments, index, answer);
        }
        self.stored_count
    }

    /// Returns the counters of a holder that has stored `group`. Sends the fragments and the proof
    /// to one that lacks either, and returns no counters.
    fn record_answer(
        &mut self,
        group: &[PendingWrite],
        fragments: &mut Option<GroupFragments>,
        index: usize,
        answer: Option<Vec<u64>>,
    ) -> Vec<u64> {
        self.stored_count += usize::from(answer.is_some());
        answer.unwrap_or_else(|| {
            let fragments = fragments.get_or_insert_with(|| encode_group(group));
            let claim = self.authority.create_full_claim();
            self.round.replace_answer(index, create_request(claim, group, Some(fragments), index));
            Vec::new()
        })
    }
}
