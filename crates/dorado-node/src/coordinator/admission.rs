//! Asks a range's holders for [admission](dorado_core::admission) before fragments are sent to them.
//!
//! That costs a round trip, so each peer has an allowance of writes that need no grant, unless a holder
//! has lacked space. Only those writes use it up, so a bulk load does not delay a station on the same
//! peer. Deletes never wait.

use std::{collections::BTreeMap, slice, sync::Arc, time::Duration};

use dorado_core::{
    Descriptor, Direction, Key, MAX_VALUE_BYTES, RangeId, Rectangle, SlotSet,
    admission::Admission,
    overload::Priority,
    placement::estimate_value_bytes,
    quorum::{SLOT_COUNT, STORE_QUORUM},
};
use dorado_net::TrafficClass;
use dorado_runtime::Instant;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

use super::{Authority, Coordinator, WorkPermit};
use crate::{
    RequestError, Write, WriteReceipt, WriteRequest,
    quorum::send_check_request,
    rpc::{Encoded, FULL_STORAGE_ADVICE, Operation, messages::RequestAdmission},
};

/// The rate and the burst of the allowance, beyond which clients write in bulk. Both count the bytes of
/// one slot, which are about a tenth of those of the values.
const BULK_BYTES_PER_SECOND: f64 = 12_500.0;
const BULK_BURST: Duration = Duration::from_secs(10);
/// A batch of several writes is bulk in any case if it adds this much to a slot. Otherwise the bursts of
/// many peers would add up on one range.
const BULK_BATCH_BYTES: u64 = 25_000;
/// A put that fails takes its bytes from the allowance this many more times. Its client repeats it, and its
/// fragments are garbage on the holders.
const FAILED_PUT_WEIGHT: u64 = 8;
/// The ranges of one batch that are asked or written at a time.
const MAX_CONCURRENT_RANGES: usize = 32;

type WriteResult = Result<WriteReceipt, RequestError>;
/// Writes with their indexes in the batch, sorted by key.
type IndexedWrites = Vec<(usize, WriteRequest)>;
type IndexedResults = Vec<(usize, WriteResult)>;
/// What is left of the last answer of a range's holders, and when it expires. The writers of the range
/// queue for its lock, so that only one of them asks.
type SharedGrant = Arc<tokio::sync::Mutex<Option<(Admission, Instant)>>>;

#[derive(Default)]
pub struct AdmissionGate {
    /// When the writes without a grant would end at `BULK_BYTES_PER_SECOND`.
    drain_time: Instant,
    /// Until then every put needs admission, because one was refused for lack of space.
    restriction_end: Instant,
    grants: Vec<(RangeId, SharedGrant)>,
}

/// Returns the bytes that `write` adds to a slot. They are 0 for a delete and for an invalid write.
fn estimate_slot_growth(write: &Write, authority: &Authority) -> u64 {
    let is_valid = write.key.validate().is_ok() && authority.scope.check_write(&write.key).is_ok();
    let value = write.value.as_ref().filter(|value| is_valid && value.len() <= MAX_VALUE_BYTES);
    value.map_or(0, |value| estimate_value_bytes(value.len() as u64))
}

fn create_refusal(admission: Admission) -> RequestError {
    match admission {
        Admission::Full => RequestError::Unavailable(format!(
            "write refused: the storage of the range's holders is full (at least {} full of \
             {SLOT_COUNT}), {FULL_STORAGE_ADVICE}",
            SLOT_COUNT - STORE_QUORUM + 1
        )),
        _ => RequestError::Backlogged,
    }
}

impl Coordinator {
    /// Runs [`Coordinator::write_key`] once `request` is admitted.
    pub async fn admit_and_write_key(
        self: &Arc<Self>,
        request: WriteRequest,
        authority: &Arc<Authority>,
        timeout: Duration,
        permit: WorkPermit,
    ) -> WriteResult {
        let slot_bytes = estimate_slot_growth(&request.write, authority);
        if self.needs_admission(slot_bytes, false) {
            let key = &request.write.key;
            let grant = self.wait_for_grant(key, slot_bytes, slot_bytes, true, timeout);
            permit.run_throttled(Box::pin(grant)).await?;
        }
        let result = self.write_key(request, authority, timeout, Some(permit)).await;
        if matches!(result, Err(RequestError::Unavailable(_))) {
            self.reduce_allowance(slot_bytes * FAILED_PUT_WEIGHT);
        }
        result
    }

    /// Runs [`Coordinator::write_batch`] for each part of `writes` that is admitted.
    pub async fn admit_and_write_batch(
        self: &Arc<Self>,
        writes: Vec<WriteRequest>,
        authority: &Authority,
        timeout: Duration,
        permit: &WorkPermit,
    ) -> Vec<WriteResult> {
        let sizes = writes.iter().map(|request| estimate_slot_growth(&request.write, authority));
        let slot_bytes = sizes.sum();
        if !self.needs_admission(slot_bytes, writes.len() > 1 && slot_bytes >= BULK_BATCH_BYTES) {
            return self
                .write_batch(writes, authority, timeout, slice::from_ref(permit), Priority::HIGHEST)
                .await;
        }
        let mut writes: IndexedWrites = writes.into_iter().enumerate().collect();
        writes.sort_by(|(_, first), (_, second)| first.write.key.cmp(&second.write.key));
        let mut results = Vec::with_capacity(writes.len());
        let (mut groups, mut steps) = (self.group_by_range(writes), FuturesUnordered::new());
        loop {
            while steps.len() < MAX_CONCURRENT_RANGES
                && let Some(group) = groups.pop()
            {
                steps.push(self.write_admitted_prefix(group, authority, timeout, permit));
            }
            let Some((finished, remainder)) = steps.next().await else { break };
            results.extend(finished);
            groups.extend(self.group_by_range(remainder));
        }
        results.sort_by_key(|(index, _)| *index);
        results.into_iter().map(|(_, result)| result).collect()
    }

    /// Returns true if `slot_bytes` need a grant. Otherwise it takes them from the allowance.
    fn needs_admission(&self, slot_bytes: u64, is_bulk: bool) -> bool {
        slot_bytes > 0
            && self.ring.is_initialized()
            && (is_bulk || self.ring.has_recent_space_refusal() || !self.take_allowance(slot_bytes))
    }

    /// Takes `slot_bytes` from the allowance and returns true, if it has that many.
    fn take_allowance(&self, slot_bytes: u64) -> bool {
        let now = self.runtime.now();
        let duration = Duration::from_secs_f64(slot_bytes as f64 / BULK_BYTES_PER_SECOND);
        let mut gate = self.admission_gate.lock();
        let drain_time = gate.drain_time.max(now) + duration;
        let is_allowed = drain_time <= now + BULK_BURST && now >= gate.restriction_end;
        if is_allowed {
            gate.drain_time = drain_time;
        }
        is_allowed
    }

    /// Takes `slot_bytes` from the allowance, even if that leaves it empty for up to a `backlog_period`.
    fn reduce_allowance(&self, slot_bytes: u64) {
        let now = self.runtime.now();
        let duration = Duration::from_secs_f64(slot_bytes as f64 / BULK_BYTES_PER_SECOND);
        let drain_time = &mut self.admission_gate.lock().drain_time;
        *drain_time =
            (now.max(*drain_time) + duration).min(now + BULK_BURST + self.timing.backlog_period);
    }

    /// Empties the allowance for a `backlog_period`. Those of many peers have added up on a holder.
    pub(super) fn suspend_allowance(&self) {
        let drain_time = self.runtime.now() + BULK_BURST + self.timing.backlog_period;
        self.admission_gate.lock().drain_time = drain_time;
    }

    fn find_cached_descriptor(&self, key: &Key) -> Option<Arc<Descriptor>> {
        let keys = Rectangle::from_key(key);
        Some(self.ring.get_directory().find_route(&keys, Direction::Forward)?.descriptor)
    }

    /// The writes without a cached descriptor form one group.
    fn group_by_range(&self, writes: IndexedWrites) -> Vec<IndexedWrites> {
        let mut groups = BTreeMap::<_, IndexedWrites>::new();
        // One lock for all, so that the writes of a key stay in one group.
        let directory = self.ring.get_directory();
        for (index, request) in writes {
            let keys = Rectangle::from_key(&request.write.key);
            let route = directory.find_route(&keys, Direction::Forward);
            // The rest of a stale descriptor can have the same corner as its successor.
            let group_key = route.map(|route| {
                (route.descriptor.get_rectangle().get_corner(), route.descriptor.epoch)
            });
            groups.entry(group_key).or_default().push((index, request));
        }
        groups.into_values().collect()
    }

    /// Removes and returns the `writes` outside the range of `key`, if its descriptor is cached.
    fn take_other_ranges(&self, key: &Key, writes: &mut IndexedWrites) -> IndexedWrites {
        let Some(descriptor) = self.find_cached_descriptor(key) else { return Vec::new() };
        let rectangle = descriptor.get_rectangle();
        writes.extract_if(.., |(_, request)| !rectangle.contains_key(&request.write.key)).collect()
    }

    /// Writes as many of `writes` as one grant allows. Returns their results, and the other writes.
    async fn write_admitted_prefix(
        self: &Arc<Self>,
        mut writes: IndexedWrites,
        authority: &Authority,
        timeout: Duration,
        permit: &WorkPermit,
    ) -> (IndexedResults, IndexedWrites) {
        let get_size =
            |(_, request): &(usize, WriteRequest)| estimate_slot_growth(&request.write, authority);
        let Some(first_put) = writes.iter().find(|write| get_size(write) > 0) else {
            return (self.write_indexed(writes, authority, timeout, permit).await, Vec::new());
        };
        let (key, required_bytes) = (first_put.1.write.key.clone(), get_size(first_put));
        // Without a route, the batch itself goes on searching and reports the failure.
        if self.look_up_descriptor(&key, timeout).await.is_none() {
            return (self.write_indexed(writes, authority, timeout, permit).await, Vec::new());
        }
        // A range that refuses writes must not delay the others.
        let mut remainder = self.take_other_ranges(&key, &mut writes);
        if !remainder.is_empty() {
            remainder.append(&mut writes);
            return (Vec::new(), remainder);
        }
        let total_bytes = writes.iter().map(get_size).sum();
        let grant = self.wait_for_grant(&key, required_bytes, total_bytes, false, timeout);
        let grant = permit.run_throttled(grant).await;
        let mut results = Vec::new();
        let mut error = grant.clone().err();
        if let Ok(granted_bytes) = grant {
            // The writes of one key stay together, because each depends on the previous outcome.
            let (mut write_count, mut slot_bytes) = (0, 0);
            for run in writes.chunk_by(|first, second| first.1.write.key == second.1.write.key) {
                slot_bytes += run.iter().map(get_size).sum::<u64>();
                write_count += run.len();
                if slot_bytes >= granted_bytes.max(1) {
                    break;
                }
            }
            results =
                self.write_indexed(writes.drain(..write_count), authority, timeout, permit).await;
            // Each further part for an unavailable range would take another timeout.
            if results.iter().all(|(_, result)| matches!(result, Err(RequestError::Unavailable(_))))
            {
                error = results[0].1.clone().err();
            }
        }
        let Some(error) = error else { return (results, writes) };
        // The range may have split meanwhile.
        let remainder = self.take_other_ranges(&key, &mut writes);
        // A client sends a backlogged put again, so no later write of its key may overtake it.
        let mut delayed_key = None;
        let refused = writes.extract_if(.., |write| {
            let (is_put, key) = (get_size(write) > 0, &write.1.write.key);
            if is_put && error == RequestError::Backlogged {
                delayed_key = Some(key.clone());
            }
            is_put || delayed_key.as_ref() == Some(key)
        });
        results.extend(refused.map(|(index, _)| (index, Err(error.clone()))));
        results.extend(self.write_indexed(writes, authority, timeout, permit).await);
        (results, remainder)
    }

    async fn write_indexed(
        self: &Arc<Self>,
        writes: impl IntoIterator<Item = (usize, WriteRequest)>,
        authority: &Authority,
        timeout: Duration,
        permit: &WorkPermit,
    ) -> IndexedResults {
        let (indexes, requests): (Vec<_>, Vec<_>) = writes.into_iter().unzip();
        indexes
            .into_iter()
            .zip(
                self.write_batch(
                    requests,
                    authority,
                    timeout,
                    slice::from_ref(permit),
                    Priority::HIGHEST,
                )
                .await,
            )
            .collect()
    }

    /// Waits until the range of `key` admits `required_bytes`. Returns the bytes that may be added to
    /// each slot, up to `requested_bytes`. If it `uses_allowance`, a backlog delays it only until that
    /// has `required_bytes`.
    async fn wait_for_grant(
        self: &Arc<Self>,
        key: &Key,
        required_bytes: u64,
        requested_bytes: u64,
        uses_allowance: bool,
        timeout: Duration,
    ) -> Result<u64, RequestError> {
        let deadline = self.runtime.now() + timeout;
        loop {
            // Without a route, the write itself goes on searching and reports the failure.
            let Some(descriptor) = self.look_up_descriptor(key, timeout).await else {
                return Ok(requested_bytes);
            };
            let shared_grant = self.get_shared_grant(descriptor.get_id());
            let remaining_time = deadline.saturating_sub(self.runtime.now());
            let lock = self.runtime.run_with_timeout(remaining_time, shared_grant.lock());
            let mut grant = lock.await.ok_or(RequestError::Backlogged)?;
            let is_stale =
                || self.find_cached_descriptor(key).is_some_and(|new| new.epoch > descriptor.epoch);
            grant.take_if(|(admission, expiry_time)| {
                *expiry_time <= self.runtime.now() || *admission == Admission::Granted(0)
            });
            if grant.is_none() && !is_stale() {
                let request =
                    RequestAdmission { required_bytes, is_batch: requested_bytes > required_bytes };
                let request = self.request_admission(&descriptor, request, timeout, deadline);
                *grant = Some(request.await.ok_or(RequestError::Backlogged)?);
            }
            let refusal = match grant.as_mut().filter(|_| !is_stale()) {
                Some((Admission::Granted(remaining_bytes), _)) => {
                    let granted_bytes = requested_bytes.min(*remaining_bytes);
                    *remaining_bytes -= granted_bytes;
                    return Ok(granted_bytes);
                }
                Some((refusal, _)) => *refusal,
                None if self.runtime.now() < deadline => continue,
                None => Admission::Backlogged,
            };
            drop(grant);
            let now = self.runtime.now();
            if refusal != Admission::Backlogged {
                self.admission_gate.lock().restriction_end = now + self.timing.backlog_lifetime;
            } else if uses_allowance && self.take_allowance(required_bytes) {
                return Ok(required_bytes);
            }
            if now + self.timing.admission_retry_delay >= deadline {
                return Err(create_refusal(refusal));
            }
            self.runtime.sleep(self.timing.admission_retry_delay).await;
        }
    }

    /// Returns the part of a write's `timeout` that one lookup or one request for admission may take.
    fn limit_call_timeout(&self, timeout: Duration) -> Duration {
        self.timing.optional_call_timeout.min(timeout / 4)
    }

    async fn look_up_descriptor(&self, key: &Key, timeout: Duration) -> Option<Arc<Descriptor>> {
        if let Some(descriptor) = self.find_cached_descriptor(key) {
            return Some(descriptor);
        }
        let timeout = self.limit_call_timeout(timeout);
        let operation = Operation::new(&self.ring.rpc, TrafficClass::Foreground, timeout);
        let keys = Rectangle::from_key(key);
        let lookup = self.ring.find_route(&keys, Direction::Forward, &operation);
        Some(self.runtime.run_with_timeout(timeout, lookup).await?.descriptor)
    }

    fn get_shared_grant(&self, range: RangeId) -> SharedGrant {
        let grants = &mut self.admission_gate.lock().grants;
        if let Some((_, grant)) = grants.iter().find(|(other, _)| *other == range) {
            return grant.clone();
        }
        let now = self.runtime.now();
        grants.retain(|(_, grant)| {
            Arc::strong_count(grant) > 1
                || grant.try_lock().is_ok_and(|grant| grant.is_some_and(|(_, expiry)| now < expiry))
        });
        let grant = SharedGrant::default();
        grants.push((range, grant.clone()));
        grant
    }

    /// Asks every holder. Returns their combined answer, and when it expires. Returns `None` if at
    /// `deadline` it still depends on slow holders, which are the ones that most need the back-pressure.
    async fn request_admission(
        &self,
        descriptor: &Arc<Descriptor>,
        request: RequestAdmission,
        timeout: Duration,
        deadline: Instant,
    ) -> Option<(Admission, Instant)> {
        let request = Encoded::for_range(descriptor, request);
        let call_holder = |index| {
            let call =
                self.ring.call_holder(descriptor, index, &request, TrafficClass::Control, None);
            call.map(move |answer| (index, answer))
        };
        let mut calls: FuturesUnordered<_> = (0..SLOT_COUNT).map(call_holder).collect();
        let mut awaited = SlotSet::ALL - self.ring.get_suspected_slots(descriptor);
        let short_deadline = self.runtime.now() + self.limit_call_timeout(timeout);
        let (mut answers, mut grant_count) = (Vec::new(), 0);
        while grant_count < STORE_QUORUM {
            let (refusal_count, max_count) =
                (answers.len() - grant_count, SLOT_COUNT - STORE_QUORUM);
            let is_open = refusal_count <= max_count && refusal_count + awaited.len() > max_count;
            let end_time = if is_open { deadline.max(short_deadline) } else { short_deadline };
            let wait = end_time.saturating_sub(self.runtime.now());
            match self.runtime.run_with_timeout(wait, calls.next()).await.flatten() {
                Some((index, answer)) => {
                    awaited.remove(index);
                    grant_count += usize::from(matches!(answer, Ok(Admission::Granted(_))));
                    answers.extend(answer);
                }
                None if is_open => return None,
                None => break,
            }
        }
        let admission =
            Admission::combine_answers(&mut answers).unwrap_or(Admission::Granted(u64::MAX));
        if admission <= Admission::Rebalancing {
            // The leader surveys a range without writes rarely, but must move its slots now.
            send_check_request(&self.ring, descriptor, None);
        }
        let lifetime = match admission {
            Admission::Granted(_) => self.timing.admission_lifetime,
            _ => self.timing.admission_retry_delay,
        };
        Some((admission, self.runtime.now() + lifetime))
    }
}
