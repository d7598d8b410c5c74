//! Control calls to all the holders of a range, or to its leader.

use std::sync::Arc;

use dorado_core::{
    Descriptor, SlotSet,
    quorum::{READ_QUORUM, SLOT_COUNT},
    survey::Reports,
    timing::Timing,
};
use dorado_net::TrafficClass;
use futures::{
    FutureExt, StreamExt,
    future::{Either, select},
    stream::FuturesUnordered,
};
use tokio::sync::SemaphorePermit;

use crate::{
    ring::{CONNECTION_ROUND_TRIPS, Ring},
    rpc::{
        Encoded,
        messages::{Message, RangeRequest, RequestCheck, Survey},
    },
};

/// Calls every holder once in the control class, and returns the responses by slot. It waits up
/// to the failure timeout, but only briefly for holders that are already suspected.
///
/// That class precedes all other traffic, so the size of `request` and of its response must not
/// grow with the data.
pub async fn poll_holders<M: Message + Into<RangeRequest> + 'static>(
    ring: &Arc<Ring>,
    descriptor: &Arc<Descriptor>,
    request: M,
) -> Vec<Option<M::Response>> {
    poll_holders_with_permit(ring, descriptor, request, None).await
}

/// Does the same, and releases `permit` once 10 calls have ended. Slow answers from all holders
/// then delay the next poll, but a few unresponsive holders do not.
pub async fn poll_holders_with_permit<M: Message + Into<RangeRequest> + 'static>(
    ring: &Arc<Ring>,
    descriptor: &Arc<Descriptor>,
    request: M,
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
    let first_timeout = if awaited.is_empty() { max_suspect_wait } else { failure_timeout };
    let mut timer = ring.runtime.sleep(first_timeout);
    while let Either::Left((Some((index, result)), _)) = select(calls.next(), &mut timer).await {
        responses[index] = result.ok();
        permit.take_if(|_| SLOT_COUNT - calls.len() >= READ_QUORUM);
        if awaited.contains(index) && awaited.len() == 1 && !calls.is_empty() {
            let duration = ((ring.runtime.now() - start) * CONNECTION_ROUND_TRIPS)
                .clamp(min_suspect_wait, max_suspect_wait);
            timer = ring.runtime.sleep_until(start + duration);
        }
        awaited.remove(index);
    }
    responses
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
    let replies = poll_holders_with_permit(ring, descriptor, survey, permit).await;
    Reports(replies.into_iter().map(|reply| reply.map(take_report)).collect())
}
