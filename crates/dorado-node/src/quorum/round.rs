//! One round of requests to the holders of one descriptor.
//!
//! A round never mixes epochs: it ends once a newer descriptor is known for its keys. Until then it
//! retries every failed slot, so only the timeout of its [`Operation`] makes it fail.
//!
//! Long transfers are finished first. An answer that a holder gave at the round's epoch stays valid,
//! and a holder keeps a fragment that arrives too late, so neither is sent twice.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    SlotSet,
    quorum::{PAXOS_QUORUM, SLOT_COUNT},
    ring::RingPoint,
};
use dorado_net::{CallError, Progress};
use dorado_runtime::Instant;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};

use crate::{
    ring::{Ring, Route},
    rpc::{
        BlockingReason, Encoded, Operation, RpcError,
        messages::{Lookup, Message, RangeRequest, Refusal},
    },
};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(25);
const TICKS_PER_PROGRESS: u32 = 3;
const MAX_TRANSFER_TICKS: u32 = 6;
/// Transport errors of one slot after which its resent request still counts as progress.
const MAX_PROGRESS_RESENDS: u32 = 3;

/// When each slot answered a round.
pub type AnswerTimes = [Option<Instant>; SLOT_COUNT];

/// The holders that have answered a round, and those that have failed to.
pub struct Responders {
    answer_times: AnswerTimes,
    failed_slots: SlotSet,
}

/// A newer descriptor is known for some key of the route.
#[derive(Clone, Copy, Debug)]
pub struct Superseded;

pub enum RoundEvent<T> {
    Answer(usize, T),
    /// The slot's first attempt failed. It is being retried.
    Failure(usize),
}

enum Wakeup<T> {
    Response(usize, Result<T, RpcError>),
    /// A fenced holder has been asked for the newer descriptor.
    Redirect,
    Stall,
}

pub struct Round<'a, M: Message> {
    ring: &'a Arc<Ring>,
    operation: &'a Operation,
    route: &'a Route,
    progress: Option<Progress>,
    action: &'static str,
    required_count: usize,
    /// False while the operation waits for a later round, which then reports the blocking reason.
    is_blocking: bool,
    /// True if the holders keep what this round sends them, even after its epoch has ended.
    sends_fragments: bool,
    /// The answers of the round that this one repeats at a later epoch.
    earlier_answer_count: usize,
    wakeups: FuturesUnordered<BoxFuture<'static, Wakeup<M::Response>>>,
    requests: [Option<Encoded<M>>; SLOT_COUNT],
    failure_counts: [u32; SLOT_COUNT],
    /// The slots whose first attempt is outstanding.
    outstanding: SlotSet,
    /// The slots whose next answer, or refusal of the epoch, counts as progress.
    transfer_slots: SlotSet,
    /// The operation's chunk count at the last stall timeout.
    chunk_count: u64,
    /// The stall timeouts for which a transfer still counts as moving. Each one with progress adds
    /// several, so a long transfer may have longer gaps.
    transfer_ticks: u32,
    answered: SlotSet,
    /// When each slot of `answered` last showed that its answer holds, unless it has failed since.
    answer_times: AnswerTimes,
    /// When the stall timer is due.
    stall_time: Instant,
    /// How often that timer has been due.
    stall_count: u32,
    /// The start of a pause of this process, for each slot whose answer may have arrived during it.
    pause_times: AnswerTimes,
    /// The age up to which an answer counts as recent.
    max_answer_age: Duration,
    failed: SlotSet,
    not_synced: SlotSet,
    restored: SlotSet,
    full: SlotSet,
    overloaded: SlotSet,
    /// The slots that have refused the epoch without naming a newer descriptor.
    fenced: SlotSet,
    /// The slots that have named one.
    superseded: SlotSet,
    has_requested_redirect: bool,
    /// The slots that have refused the authority of the request, and the last reason.
    forbidden: (SlotSet, String),
}

impl<'a, M: Message + Into<RangeRequest> + 'static> Round<'a, M> {
    /// Starts a round that needs `required_count` answers. `action` names it in errors.
    pub fn new(
        ring: &'a Arc<Ring>,
        operation: &'a Operation,
        route: &'a Route,
        action: &'static str,
        required_count: usize,
    ) -> Self {
        let mut round = Round {
            ring,
            operation,
            route,
            action,
            required_count,
            is_blocking: true,
            sends_fragments: false,
            earlier_answer_count: operation.count_insufficient_answers(action),
            progress: Some(operation.progress.clone()),
            wakeups: FuturesUnordered::new(),
            requests: Default::default(),
            failure_counts: [0; SLOT_COUNT],
            outstanding: SlotSet::EMPTY,
            chunk_count: operation.progress.get_chunk_count(),
            transfer_ticks: 0,
            transfer_slots: SlotSet::EMPTY,
            answered: SlotSet::EMPTY,
            answer_times: [None; SLOT_COUNT],
            stall_time: ring.runtime.now(),
            stall_count: 0,
            pause_times: [None; SLOT_COUNT],
            max_answer_age: ring.timing.max_answer_age,
            failed: SlotSet::EMPTY,
            not_synced: SlotSet::EMPTY,
            restored: SlotSet::EMPTY,
            full: SlotSet::EMPTY,
            overloaded: SlotSet::EMPTY,
            fenced: SlotSet::EMPTY,
            superseded: SlotSet::EMPTY,
            has_requested_redirect: false,
            forbidden: (SlotSet::EMPTY, String::new()),
        };
        round.start_stall_timer();
        if round.earlier_answer_count == 0 {
            round.report_blocking_reason();
        }
        round
    }

    /// Stops counting this round's transfers as progress of its operation.
    pub fn ignore_progress(&mut self) {
        self.progress = None;
    }

    /// Counts each slot's first answer as progress. The transport counts no request that fits in one
    /// chunk, but 14 of those may occupy a slow uplink for longer than the timeout.
    pub fn count_answers_as_progress(&mut self) {
        self.transfer_slots = SlotSet::ALL;
    }

    /// Restarts the timeout of the operation, unless this round's progress is ignored.
    pub fn record_progress(&self) {
        self.progress.iter().for_each(Progress::record_chunk);
    }

    /// Returns the progress of one call. A call that does not count is still withdrawn with its operation.
    fn get_call_progress(&self, is_counted: bool) -> Progress {
        let progress = self.progress.clone().filter(|_| is_counted);
        progress.unwrap_or_else(|| self.operation.progress.to_uncounted())
    }

    fn record_delivery(&mut self, index: usize) {
        if self.transfer_slots.contains(index) {
            self.transfer_slots.remove(index);
            self.record_progress();
        }
    }

    pub fn set_sends_fragments(&mut self, sends_fragments: bool) {
        self.sends_fragments = sends_fragments;
    }

    /// Returns the slots whose holders have answered or are fenced, and so have received their requests.
    pub fn get_delivered_slots(&self) -> SlotSet {
        self.answered | self.fenced | self.superseded
    }

    pub fn set_is_blocking(&mut self, is_blocking: bool) {
        self.is_blocking = is_blocking;
    }

    /// Sends `request` to a slot that has no request outstanding.
    pub fn send(&mut self, slot_index: usize, request: M) {
        self.send_encoded(slot_index, Encoded::for_range(&self.route.descriptor, request));
    }

    /// Sends `request` to every slot.
    pub fn broadcast(&mut self, request: M) {
        let request = Encoded::for_range(&self.route.descriptor, request);
        (0..SLOT_COUNT).for_each(|index| self.send_encoded(index, request.clone()));
    }

    fn send_encoded(&mut self, index: usize, request: Encoded<M>) {
        let class = self.operation.class;
        let progress = Some(self.get_call_progress(true));
        let descriptor = &self.route.descriptor;
        let call = self.ring.call_holder(descriptor, index, &request, class, progress);
        self.wakeups.push(call.map(move |result| Wakeup::Response(index, result)).boxed());
        self.requests[index] = Some(request);
        self.failure_counts[index] = 0;
        self.outstanding.insert(index);
    }

    /// Returns when each slot answered.
    pub fn get_answer_times(&self) -> AnswerTimes {
        self.answer_times
    }

    pub fn get_responders(&self) -> Responders {
        Responders { answer_times: self.answer_times, failed_slots: self.failed }
    }

    /// Applies the outcome of a later round at this epoch. A holder that has answered it still has
    /// its disk, because a restarted holder is not synced until a later epoch.
    pub fn update_answer_times(&mut self, later: Responders) {
        let Responders { answer_times: later_times, failed_slots } = later;
        for index in self.answered {
            let time = self.answer_times[index].max(later_times[index]);
            self.answer_times[index] = time.filter(|_| !failed_slots.contains(index));
        }
    }

    /// Returns the slots whose answers are recent.
    pub fn get_recent_answers(&self) -> SlotSet {
        let now = self.ring.runtime.now();
        let is_recent = |time| now <= time + self.max_answer_age;
        self.answered
            & SlotSet::from_predicate(|index| self.answer_times[index].is_some_and(is_recent))
    }

    /// Returns the slots to ask again, because a holder may have lost its disk since it answered.
    /// There is none if the `recent` answers are a quorum. Otherwise the allowed age doubles, so that
    /// a round ends although its holders answer at different speeds.
    pub fn expire_answers(&mut self, recent: SlotSet) -> SlotSet {
        if recent.len() >= self.required_count {
            return SlotSet::EMPTY;
        }
        if (self.answered - recent).into_iter().any(|index| self.answer_times[index].is_some()) {
            self.max_answer_age *= 2;
            // Each attempt of a preempted write repeats these steps, and would restart its timeout.
            if self.operation.record_answer_age(self.action, self.max_answer_age) {
                self.record_progress();
            }
        }
        let expired = std::mem::replace(&mut self.answered, recent) - recent;
        self.report_blocking_reason();
        expired
    }

    /// Sends `request` to a slot whose answer does not count.
    pub fn replace_answer(&mut self, slot_index: usize, request: M) {
        self.answered.remove(slot_index);
        self.send(slot_index, request);
    }

    /// Returns true once every slot has answered or has failed at least once.
    pub fn is_settled(&self) -> bool {
        self.answered | self.failed == SlotSet::ALL
    }

    /// Returns the slots whose last attempt failed, except those that will answer shortly.
    pub fn get_failed_slots(&self) -> SlotSet {
        self.failed
    }

    /// Returns the slots whose holders are at this epoch, but refuse because their disks were restored.
    pub fn get_restored_slots(&self) -> SlotSet {
        self.restored - self.answered
    }

    /// Returns the slots whose holders were never seen synced, and refuse because they are not.
    pub fn get_joining_slots(&self) -> SlotSet {
        let slots = &self.route.descriptor.slots;
        self.not_synced & SlotSet::from_predicate(|index| slots[index].synced_epoch.is_none())
    }

    /// Returns the reason if so many holders refuse the request's authority that no quorum is left.
    pub fn get_prohibition(&self) -> Option<String> {
        let (slots, reason) = &self.forbidden;
        (SLOT_COUNT - slots.len() < self.required_count)
            .then(|| format!("holders say that {reason}"))
    }

    /// Returns the reason to refuse a client, if the overloaded holders are what prevents a quorum.
    pub fn get_overload(&self) -> Option<BlockingReason> {
        let (overloaded, spare_count) =
            (self.overloaded - self.answered, SLOT_COUNT - self.required_count);
        (self.failed.len() <= spare_count && (self.failed | overloaded).len() > spare_count)
            .then(|| BlockingReason::Overload { holder_count: overloaded.len() })
    }

    /// Waits for the next answer or first failure. Dropping the future loses no event.
    pub async fn next_event(&mut self) -> Result<RoundEvent<M::Response>, Superseded> {
        loop {
            self.request_missing_redirect()?;
            let wakeup = self.wakeups.next().await.expect("the stall timer is always pending");
            self.detect_pause();
            match wakeup {
                Wakeup::Response(index, Ok(response)) => {
                    // The last chunk of a transfer is not counted as progress.
                    self.transfer_ticks += u32::from(self.transfer_ticks > 0);
                    self.outstanding.remove(index);
                    self.record_delivery(index);
                    self.answered.insert(index);
                    self.answer_times[index] =
                        self.pause_times[index].take().or(Some(self.ring.runtime.now()));
                    self.failed.remove(index);
                    self.report_blocking_reason();
                    return Ok(RoundEvent::Answer(index, response));
                }
                Wakeup::Response(index, Err(error)) => {
                    self.outstanding.remove(index);
                    self.record_failure(index, &error);
                    self.check_route()?;
                    if self.failure_counts[index] == 1 || self.get_prohibition().is_some() {
                        return Ok(RoundEvent::Failure(index));
                    }
                }
                Wakeup::Redirect => self.check_route()?,
                Wakeup::Stall => {
                    self.start_stall_timer();
                    self.stall_count += 1;
                    if self.operation.has_competing_write() {
                        self.report_blocking_reason();
                    }
                    self.update_transfer_ticks();
                    self.check_route()?;
                    // Holders that answer would name a successor, unless they are a cut-off minority.
                    // So would congested ones, and searches by all their clients would add to the congestion.
                    let responsive =
                        self.ring.get_responsive_slots(&self.route.descriptor) - self.failed;
                    // A search that finds nothing takes dozens of dials, so a peer that lacks CPU time waits longer.
                    let is_due =
                        f64::from(self.stall_count) >= self.ring.rpc.get_slowdown().floor();
                    if is_due && (self.answered | responsive).len() < PAXOS_QUORUM {
                        self.ring.start_refresh(self.route);
                    }
                }
            }
        }
    }

    /// Waits for the required number of answers. Slower holders still receive the request.
    pub async fn collect_quorum(&mut self) -> Result<Vec<M::Response>, Superseded> {
        let mut responses = Vec::with_capacity(self.required_count);
        while responses.len() < self.required_count {
            if let RoundEvent::Answer(_, response) = self.next_event().await? {
                responses.push(response);
            }
        }
        Ok(responses)
    }

    /// Waits for the required number of recent answers. A holder whose answer is older is sent a
    /// request from `create_probe`.
    pub async fn await_recent_quorum(
        &mut self,
        create_probe: impl Fn() -> M,
    ) -> Result<(), Superseded> {
        loop {
            while !self.has_quorum() {
                self.next_event().await?;
            }
            let expired_slots = self.expire_answers(self.get_recent_answers());
            if expired_slots.is_empty() {
                return Ok(());
            }
            expired_slots.into_iter().for_each(|index| self.send(index, create_probe()));
        }
    }

    pub fn has_quorum(&self) -> bool {
        self.answered.len() >= self.required_count
    }

    /// Asks one fenced holder for the newer descriptor, once enough holders have replied and none has
    /// sent it. Holders ration their redirects at random, so all 14 may leave it to the others.
    fn request_missing_redirect(&mut self) -> Result<(), Superseded> {
        if self.fenced.is_empty()
            || self.has_requested_redirect
            || (self.answered | self.fenced).len() < self.required_count
        {
            return Ok(());
        }
        self.has_requested_redirect = true;
        self.check_route()?;
        let slots = self.ring.runtime.sample_items(self.fenced.into_iter().collect(), 1);
        let Route { rectangle, descriptor, direction } = self.route.clone();
        let target = RingPoint::from_end(rectangle.interval.get_first_bound(direction));
        let lookup = Lookup { rectangle, direction, target, known_epoch: descriptor.epoch };
        let ring = self.ring.clone();
        let contact = descriptor.slots[slots[0]].contact;
        let call = ring.call_peer(contact, &Encoded::for_peer(lookup), self.operation.class, None);
        self.wakeups.push(Box::pin(async move {
            if let Ok(reply) = call.await {
                ring.learn_descriptors(&reply.descriptors);
            }
            Wakeup::Redirect
        }));
        Ok(())
    }

    fn update_transfer_ticks(&mut self) {
        let chunk_count = self.progress.as_ref().map_or(0, Progress::get_chunk_count);
        let has_progress = chunk_count > std::mem::replace(&mut self.chunk_count, chunk_count);
        let ticks = self.transfer_ticks + if has_progress { TICKS_PER_PROGRESS } else { 0 };
        self.transfer_ticks = ticks.saturating_sub(1).min(MAX_TRANSFER_TICKS);
    }

    fn check_route(&self) -> Result<(), Superseded> {
        let is_finishing = self.transfer_ticks > 0 && !self.outstanding.is_empty();
        match !is_finishing
            && self.ring.is_route_superseded(self.route)
            && !self.is_transfer_needed()
        {
            true => Err(Superseded),
            false => Ok(()),
        }
    }

    /// Returns true if the next epoch has no quorum without holders whose fragments are on their way.
    /// Its small requests would overtake those, and everything would be sent again.
    fn is_transfer_needed(&self) -> bool {
        let Route { rectangle, descriptor, direction } = self.route;
        self.sends_fragments
            && self.ring.get_directory().find_route(rectangle, *direction).is_some_and(|next| {
                let is_kept = |index: usize| {
                    next.descriptor.slots[index].contact.id == descriptor.slots[index].contact.id
                };
                (self.outstanding & SlotSet::from_predicate(is_kept)).len()
                    > SLOT_COUNT - self.required_count
            })
    }

    /// Records a pause of this process, which shows as an overdue stall timer.
    fn detect_pause(&mut self) {
        if self.ring.runtime.now() > self.stall_time + self.max_answer_age {
            for index in SlotSet::ALL - self.answered {
                self.pause_times[index].get_or_insert(self.stall_time);
            }
        }
    }

    fn start_stall_timer(&mut self) {
        self.stall_time = self.ring.runtime.now() + self.ring.timing.stall_interval;
        let timer = self.ring.runtime.sleep_until(self.stall_time);
        self.wakeups.push(timer.map(|()| Wakeup::Stall).boxed());
    }

    fn record_failure(&mut self, index: usize, error: &RpcError) {
        tracing::trace!(range = ?self.route.rectangle, slot = index, %error, "{} failed", self.action);
        self.failed.insert(index);
        self.not_synced.remove(index);
        self.restored.remove(index);
        self.full.remove(index);
        self.overloaded.remove(index);
        match error {
            RpcError::Refused(Refusal::NotSynced) => self.not_synced.insert(index),
            RpcError::Refused(Refusal::Restored) => self.restored.insert(index),
            RpcError::Refused(Refusal::CatchingUp | Refusal::Fenced)
            | RpcError::Transport(CallError::Refused(_)) => self.failed.remove(index),
            RpcError::Refused(Refusal::Superseded(_)) => self.superseded.insert(index),
            RpcError::Refused(Refusal::Full) => self.full.insert(index),
            RpcError::Refused(Refusal::Overloaded) => {
                self.failed.remove(index);
                self.overloaded.insert(index);
                let now = self.ring.runtime.now();
                self.ring.rpc.contention_meter.lock().handle_holder_refusal(now);
            }
            RpcError::Refused(Refusal::Forbidden(reason)) => {
                self.forbidden.0.insert(index);
                self.forbidden.1.clone_from(reason);
            }
            _ => {}
        }
        self.report_blocking_reason();
        // The holders of a stale descriptor may all have left, so none can name the newer one.
        if SLOT_COUNT - self.failed.len() < self.required_count {
            self.ring.start_refresh(self.route);
        }
        let delay = FIRST_RETRY_DELAY * (1 << self.failure_counts[index].min(8));
        // Another holder's redirect is probably on its way.
        let is_fenced = matches!(error, RpcError::Refused(Refusal::Fenced));
        if is_fenced {
            self.fenced.insert(index);
        }
        let delay = match error {
            RpcError::Refused(Refusal::Fenced) => self.ring.timing.fenced_retry_delay,
            RpcError::Refused(Refusal::Overloaded) => self.ring.timing.overloaded_retry_delay,
            _ => delay,
        };
        let delay = self.ring.runtime.sleep(delay.min(self.ring.timing.max_retry_delay));
        self.failure_counts[index] += 1;
        // The holder is fenced, and would refuse the request again.
        if matches!(error, RpcError::Refused(Refusal::Superseded(_) | Refusal::Fenced)) {
            self.record_delivery(index);
            if self.ring.is_route_superseded(self.route) {
                return;
            }
        }
        let request = self.requests[index].clone().expect("a failed slot was sent a request");
        let ring = self.ring.clone();
        let route = self.route.clone();
        let class = self.operation.class;
        // A payload that is resent without limit is not progress, or a refused write would never time out.
        let is_interrupted = matches!(error, RpcError::Transport(_))
            && self.failure_counts[index] <= MAX_PROGRESS_RESENDS;
        let progress = Some(self.get_call_progress(is_interrupted));
        self.wakeups.push(Box::pin(async move {
            delay.await;
            if is_fenced && ring.is_route_superseded(&route) {
                return Wakeup::Redirect;
            }
            Wakeup::Response(
                index,
                ring.call_holder(&route.descriptor, index, &request, class, progress).await,
            )
        }));
    }

    fn report_blocking_reason(&self) {
        if !self.is_blocking {
            return;
        }
        // A proposer that other writers delay is nearly always within a round, whose holders are not the cause.
        let refusal_count = (self.failed | (self.overloaded - self.answered)).len();
        let is_blocked = self.stall_count > 0 || SLOT_COUNT - refusal_count < self.required_count;
        if (self.has_quorum() || !is_blocked) && self.operation.has_competing_write() {
            return;
        }
        // A round that starts just before the timeout would call the holders unreachable whose answers
        // are on their way. The earlier round's count stands while this one may still reach it.
        if self.answered.len() < self.earlier_answer_count
            && (self.answered | self.outstanding).len() >= self.earlier_answer_count
        {
            return;
        }
        self.operation.set_blocking_reason(BlockingReason::Quorum {
            action: self.action,
            required_count: self.required_count,
            answer_count: self.answered.len(),
            not_synced_count: (self.not_synced - self.answered).len(),
            restored_count: self.get_restored_slots().len(),
            full_count: (self.full - self.answered).len(),
            overloaded_count: (self.overloaded - self.answered).len(),
        });
    }
}
