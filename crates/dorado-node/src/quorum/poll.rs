//! Control calls to all the holders of a range, or to its leader.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Descriptor, SlotSet,
    quorum::{PAXOS_QUORUM, READ_QUORUM, SLOT_COUNT},
    restore::QuorumRule,
    survey::{HolderReport, Reports, discount_reports},
    timing::Timing,
};
use dorado_net::TrafficClass;
use dorado_runtime::Instant;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::sync::SemaphorePermit;

use crate::{
    ring::{CONNECTION_ROUND_TRIPS, Ring},
    rpc::{
        Encoded,
        messages::{Message, RangeRequest, RequestCheck, Survey},
    },
};

/// Calls every holder once in the control class, and returns the responses by slot. It waits up
/// to the failure timeout, longer for slow holders, and only briefly for those that are already suspected.
///
/// That class precedes all other traffic, so the size of `request` and of its response must not
/// grow with the data.
pub async fn poll_holders<M: Message + Into<RangeRequest> + 'static>(
    ring: &Arc<Ring>,
    descriptor: &Arc<Descriptor>,
    request: M,
) -> Vec<Option<M::Response>> {
    let has_quorum =
        |responses: &[Option<M::Response>]| responses.iter().flatten().count() >= PAXOS_QUORUM;
    poll_holders_with_permit(ring, descriptor, request, has_quorum, None).await
}

/// Does the same, and releases `permit` once 10 calls have ended. Slow answers from all holders
/// then delay the next poll, but a few unresponsive holders do not.
async fn poll_holders_with_permit<M: Message + Into<RangeRequest> + 'static>(
    ring: &Arc<Ring>,
    descriptor: &Arc<Descriptor>,
    request: M,
    has_quorum: impl Fn(&[Option<M::Response>]) -> bool,
    mut permit: Option<SemaphorePermit<'_>>,
) -> Vec<Option<M::Response>> {
    let request = Encoded::for_range(descriptor, request);
    let poll_slot = |index| {
        ring.call_holder(descriptor, index, &request, TrafficClass::Control, None)
            .map(move |result| (index, result))
    };
    let mut calls: FuturesUnordered<_> = (0..SLOT_COUNT).map(poll_slot).collect();
    let mut responses: Vec<_> = (0..SLOT_COUNT).map(|_| None).collect();
    let mut awaited = SlotSet::ALL - ring.get_suspected_slots(descriptor);
    let start = ring.runtime.now();
    let Timing { failure_timeout, min_suspect_wait, max_suspect_wait, .. } = *ring.timing;
    let max_suspect_wait = ring.rpc.extend_for_lag(max_suspect_wait);
    let mut suspect_wait = max_suspect_wait;
    while !calls.is_empty() {
        let answer_count = responses.iter().flatten().count();
        let timeout = match awaited.is_empty() {
            true => suspect_wait,
            false => {
                choose_timeout(ring, descriptor, awaited, answer_count, has_quorum(&responses))
            }
        };
        // The timeout is chosen again at intervals, because the lag and the suspects change.
        let wait = (start + timeout).saturating_sub(ring.runtime.now()).min(max_suspect_wait);
        let (index, result) = match ring.runtime.run_with_timeout(wait, calls.next()).await {
            Some(Some(outcome)) => outcome,
            _ if wait.is_zero() => break,
            _ => {
                // Another call may have failed meanwhile, while this one waits for a lost response.
                awaited = awaited - ring.get_suspected_slots(descriptor);
                continue;
            }
        };
        let latency = ring.runtime.now() - start;
        if result.is_ok() && latency > failure_timeout / 2 {
            record_late_answer(ring, descriptor, index, start);
        }
        responses[index] = result.ok();
        permit.take_if(|_| SLOT_COUNT - calls.len() >= READ_QUORUM);
        if awaited.contains(index) {
            awaited.remove(index);
            suspect_wait =
                (latency * CONNECTION_ROUND_TRIPS).clamp(min_suspect_wait, max_suspect_wait);
        }
    }
    if !calls.is_empty() {
        let (observer, descriptor) = (ring.clone(), descriptor.clone());
        ring.runtime.spawn(calls.for_each(move |(index, result)| {
            if result.is_ok() {
                record_late_answer(&observer, &descriptor, index, start);
            }
            std::future::ready(())
        }));
    }
    responses
}

/// Returns how long a poll waits in all for the unsuspected holders of `awaited`. The transport fails the
/// call to a silent peer, so a timeout above the failure timeout is spent only on slow ones.
fn choose_timeout(
    ring: &Ring,
    descriptor: &Descriptor,
    awaited: SlotSet,
    answer_count: usize,
    has_quorum: bool,
) -> Duration {
    let Timing { failure_timeout, maintenance_timeout, unresponsive_holder_timeout, .. } =
        *ring.timing;
    let now = ring.runtime.now();
    let has_new_failure = descriptor.slots.iter().any(|slot| {
        let failure_start = ring.rpc.get_health().get_failure_start(slot.contact.id);
        failure_start.is_some_and(|start| now < start + unresponsive_holder_timeout)
    });
    match (has_quorum, has_new_failure) {
        _ if answer_count + awaited.len() < PAXOS_QUORUM => {
            ring.rpc.extend_for_lag(failure_timeout)
        }
        // The replacement of a failed holder waits for no slow one that it does not need.
        (true, true) => ring.rpc.extend_for_lag(failure_timeout),
        (true, false) if answer_count >= READ_QUORUM => {
            ring.extend_timeout(failure_timeout, descriptor, awaited)
        }
        _ => ring.rpc.extend_for_lag(maintenance_timeout),
    }
}

fn record_late_answer(ring: &Ring, descriptor: &Descriptor, slot_index: usize, start: Instant) {
    let (peer, now) = (descriptor.slots[slot_index].contact.id, ring.runtime.now());
    ring.rpc.slowdown_meter.lock().handle_late_answer(peer, now - start, now);
}

/// Asks `leader`, or else the holder that seems to lead, to survey the range.
pub fn send_check_request(ring: &Arc<Ring>, descriptor: &Arc<Descriptor>, leader: Option<usize>) {
    if let Some(index) = leader.or_else(|| ring.guess_leader(descriptor)) {
        let request = Encoded::for_range(descriptor, RequestCheck);
        drop(ring.call_holder(descriptor, index, &request, TrafficClass::Control, None));
    }
}

/// Asks every holder for its state. This also spreads the descriptor, and finds a newer one.
pub async fn collect_reports(
    ring: &Arc<Ring>,
    descriptor: &Arc<Descriptor>,
    survey: Survey,
    permit: Option<SemaphorePermit<'_>>,
) -> Reports {
    let take_report = |(report, log_position)| {
        ring.record_shown_position(log_position);
        report
    };
    let has_quorum = |replies: &[Option<(HolderReport, _)>]| {
        let reports = replies.iter().map(|reply| reply.as_ref().map(|(report, _)| report));
        let holders = discount_reports(descriptor, reports);
        QuorumRule::DEFAULT.is_met(holders.map(|(slot, _, role)| role.for_vote(slot)))
    };
    let replies = poll_holders_with_permit(ring, descriptor, survey, has_quorum, permit).await;
    Reports(replies.into_iter().map(|reply| reply.map(take_report)).collect())
}
