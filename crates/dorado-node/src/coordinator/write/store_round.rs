//! The first round of a write, in which the holders make its fragments durable and promise a ballot.
//!
//! In a later attempt, a holder that kept its slot is only asked to confirm the fragments that it
//! was sent before. It gets them again if it lacks one. A holder whose answer is no longer recent is
//! sent a request without rows, because it may have lost its disk while the write waited for others.

use std::pin::pin;

use bytes::Bytes;
use dorado_core::{
    SlotSet, WriteId,
    erasure::encode_value,
    overload::Priority,
    packing::Rows,
    quorum::{SLOT_COUNT, STORE_QUORUM},
    register::{KeyPromise, find_chosen_entry},
    wire::Added,
};
use dorado_net::TrafficClass;
use dorado_runtime::Instant;
use futures::future::{Either, select};

use super::PendingWrite;
use crate::{
    coordinator::{Coordinator, credentials::Authority},
    quorum::{Responders, Round, RoundEvent, Superseded},
    ring::Route,
    rpc::{
        BlockingReason, Encoded, Operation,
        messages::{
            AuthorityClaim, DiscardFragments, Message, RangeRequest, StoreFragments, StoreReply,
            StoredFragment,
        },
    },
};

/// Retries of a write whose transfers still count as progress.
pub const MAX_PROGRESS_RETRIES: u32 = 6;
/// The value bytes from which each holder's answer to a group counts as progress.
const MIN_PROGRESS_BYTES: usize = 10 << 10;

/// The fragments of each write of a group. A delete has none.
type GroupFragments = Vec<Option<[Bytes; SLOT_COUNT]>>;

/// Why an attempt to write a group ended without an acknowledgement.
pub enum Interruption {
    Superseded,
    /// The holders refuse the credential, for this reason.
    Forbidden(String),
    /// The holders refuse the first store round of the group. No entry has been proposed for it.
    Overloaded(BlockingReason),
}

impl From<Superseded> for Interruption {
    fn from(_: Superseded) -> Interruption {
        Interruption::Superseded
    }
}

pub struct StoreRound<'a> {
    coordinator: &'a Coordinator,
    route: &'a Route,
    /// The puts that no entry refers to, until the round has an outcome.
    unversioned_writes: Rows<WriteId>,
    /// When a round with many bytes next tells the holders to keep its fragments.
    keepalive_time: Option<Instant>,
    /// True during the first attempt of a client's writes, until it has a quorum.
    is_refusable: bool,
    authority: &'a Authority,
    round: Round<'a, StoreFragments>,
    /// The answer of each slot, which has a promise for each key or is empty.
    promises: [Vec<KeyPromise>; SLOT_COUNT],
    /// False if the timeout is under the failure timeout. Slow commits would multiply it many times.
    waits_for_slow_disks: bool,
    /// The slots that have answered from a slow disk, if the write waits for those.
    slow_slots: SlotSet,
    /// Encoded again once a holder lacks a fragment.
    resent_fragments: Option<GroupFragments>,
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
            Some(all) => StoredFragment::Data(write.proposer.get_write_id(), all[index].clone()),
            None if write.value.is_some() => {
                StoredFragment::SentEarlier(write.proposer.get_write_id())
            }
            None => StoredFragment::Tombstone,
        };
        (write.key.clone(), fragment)
    });
    let minimum_round = group.first().map_or(0, |write| write.minimum_round);
    let is_merge =
        group.iter().any(|write| write.value.is_some() && write.proposer.has_fixed_version());
    StoreFragments {
        claim,
        fragment_index: index as u8,
        minimum_round,
        priority: Priority::HIGHEST,
        rows: rows.collect(),
        is_merge,
        may_be_declined: Added(Some(true)),
    }
}

/// A round that is dropped without an outcome has timed out, or was refused or cancelled, which ends its writes.
impl Drop for StoreRound<'_> {
    fn drop(&mut self) {
        let writes = Rows(std::mem::take(&mut self.unversioned_writes.0));
        if !writes.0.is_empty() {
            self.notify_delivered_slots(DiscardFragments(writes));
        }
    }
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
        let priority =
            if group[0].retry_count == 0 { operation.priority } else { Priority::HIGHEST };
        let mut fragments = None;
        for (index, slot) in route.descriptor.slots.iter().enumerate() {
            let lacks_fragments = group[0].has_new_id
                || (group[0].last_descriptor.as_ref())
                    .is_none_or(|last| last.slots[index].contact.id != slot.contact.id);
            let fragments =
                lacks_fragments.then(|| &*fragments.get_or_insert_with(|| encode_group(group)));
            let claim = coordinator.create_claim(authority, slot.incarnation);
            round.send(
                index,
                StoreFragments { priority, ..create_request(claim, group, fragments, index) },
            );
        }
        let value_bytes: usize = group.iter().flat_map(|write| &write.value).map(Bytes::len).sum();
        round.set_sends_fragments(value_bytes >= MIN_PROGRESS_BYTES);
        if fragments.is_some() && value_bytes >= MIN_PROGRESS_BYTES {
            round.count_answers_as_progress();
        }
        let unversioned =
            group.iter().filter(|write| write.value.is_some() && write.proposer.owns_fragments());
        StoreRound {
            coordinator,
            route,
            unversioned_writes: unversioned
                .map(|write| (write.key.clone(), write.proposer.get_write_id()))
                .collect(),
            keepalive_time: (value_bytes >= MIN_PROGRESS_BYTES)
                .then(|| coordinator.runtime.now() + coordinator.timing.store_keepalive_interval),
            is_refusable: priority.is_refusable(),
            authority,
            round,
            promises: Default::default(),
            waits_for_slow_disks: operation.timeout >= coordinator.timing.failure_timeout,
            slow_slots: SlotSet::EMPTY,
            resent_fragments: None,
        }
    }

    /// Waits until a store quorum has recently had `group` on disk. Returns the number of those holders.
    pub async fn await_quorum(&mut self, group: &[PendingWrite]) -> Result<usize, Interruption> {
        loop {
            while !self.round.has_quorum() {
                self.handle_next_event(group)
                    .await
                    .inspect_err(|_| self.unversioned_writes.0.clear())?;
                if let Some(overload) = self.round.get_overload().filter(|_| self.is_refusable) {
                    return Err(Interruption::Overloaded(overload));
                }
            }
            self.is_refusable = false;
            self.unversioned_writes.0.clear();
            let recent_slots = self.round.get_recent_answers();
            let expired_slots = self.round.expire_answers(recent_slots);
            if expired_slots.is_empty() {
                return Ok(recent_slots.len());
            }
            for index in expired_slots {
                let claim = self.authority.create_short_claim();
                self.round.send(index, create_request(claim, &[], None, index));
            }
        }
    }

    /// Tells the holders that have their fragments to keep them, by a request without rows.
    fn send_keepalives(&mut self) {
        let Coordinator { runtime, timing, .. } = self.coordinator;
        self.keepalive_time = Some(runtime.now() + timing.store_keepalive_interval);
        let request = create_request(self.authority.create_short_claim(), &[], None, 0);
        self.notify_delivered_slots(request);
    }

    fn notify_delivered_slots(&self, request: impl Message + Into<RangeRequest> + 'static) {
        let (ring, descriptor) = (self.coordinator.ring.clone(), self.route.descriptor.clone());
        let (request, slots) =
            (Encoded::for_range(&descriptor, request), self.round.get_delivered_slots());
        // A task, so that a round that is dropped with its process sends nothing.
        self.coordinator.runtime.spawn(async move {
            for index in slots {
                drop(ring.call_holder(
                    &descriptor,
                    index,
                    &request,
                    TrafficClass::Foreground,
                    None,
                ));
            }
        });
    }

    /// Returns true if a holder has answered from a slow disk.
    pub fn has_slow_disk(&self) -> bool {
        !self.slow_slots.is_empty()
    }

    /// Returns the promises so far for the write at `row_index` of the group.
    pub fn list_promises(&self, row_index: usize) -> Vec<KeyPromise> {
        self.promises.iter().filter_map(|answer| answer.get(row_index).copied()).collect()
    }

    /// Waits for the holders beyond the quorum, but not for one that has failed or stalled.
    pub async fn await_remaining_holders(
        &mut self,
        group: &[PendingWrite],
    ) -> Result<(), Interruption> {
        let Coordinator { runtime, timing, .. } = self.coordinator;
        let handle_events = async {
            while !self.round.is_settled() {
                self.handle_next_event(group).await?;
            }
            Ok(())
        };
        runtime.run_with_timeout(timing.stall_interval, handle_events).await.unwrap_or(Ok(()))
    }

    /// Tells each write of `group` the entry of its key, if all 14 holders have answered with one.
    pub fn report_unanimous_entries(&self, group: &mut [PendingWrite]) {
        let descriptor = &self.route.descriptor;
        if descriptor.counters.sealed == 0 || !descriptor.is_recorded_synced() {
            return;
        }
        for (index, write) in group.iter_mut().enumerate() {
            let entries = self.promises.iter().filter_map(|answer| Some(answer.get(index)?.entry));
            if let Some(entry) = find_chosen_entry(entries, SLOT_COUNT) {
                write.proposer.handle_unanimous_entry(
                    entry,
                    descriptor.epoch,
                    &descriptor.counters,
                );
            }
        }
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

    /// Records which holders have answered a later round, and which have failed to.
    pub fn record_responders(&mut self, responders: Responders) {
        self.round.update_answer_times(responders);
    }

    /// Sends the fragments and the proof to a holder that lacks either.
    async fn handle_next_event(&mut self, group: &[PendingWrite]) -> Result<(), Interruption> {
        let runtime = &self.coordinator.runtime;
        let event = match self.keepalive_time {
            Some(time) => {
                match select(pin!(self.round.next_event()), runtime.sleep_until(time)).await {
                    Either::Left((event, _)) => Some(event?),
                    Either::Right(_) => None,
                }
            }
            None => Some(self.round.next_event().await?),
        };
        let Some(event) = event else {
            self.send_keepalives();
            return Ok(());
        };
        if matches!(event, RoundEvent::Answer(_, StoreReply { is_overrun: true, .. })) {
            self.coordinator.suspend_allowance();
        }
        if let RoundEvent::Answer(index, StoreReply { has_slow_disk: true, .. }) = event
            && self.waits_for_slow_disks
            && !self.slow_slots.contains(index)
        {
            self.slow_slots.insert(index);
            self.round.record_progress();
        }
        match event {
            RoundEvent::Answer(index, StoreReply { promises: Some(promises), .. }) => {
                if !promises.is_empty() {
                    self.promises[index] = promises;
                }
            }
            RoundEvent::Answer(index, StoreReply { promises: None, .. }) => {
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
