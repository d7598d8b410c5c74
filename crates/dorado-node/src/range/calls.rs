//! The calls with which a range's maintenance reaches its holders.

use std::sync::Arc;

use dorado_core::{
    Descriptor, SlotSet,
    quorum::{READ_QUORUM, SLOT_COUNT},
};
use dorado_net::TrafficClass;
use futures::{
    FutureExt, StreamExt,
    future::{Either, join_all, select},
    stream::FuturesUnordered,
};
use tokio::sync::SemaphorePermit;

use super::task::RangeTask;
use crate::{
    peer::Peer,
    rpc::{
        Encoded, Operation,
        messages::{Message, RangeRequest},
    },
};

/// Cuts `items` into batches of up to `max_count`. A batch also ends once it has `max_bytes`.
pub fn split_into_batches<T>(
    mut items: &[T],
    max_count: usize,
    max_bytes: usize,
    get_bytes: impl Fn(&T) -> usize,
) -> Vec<&[T]> {
    let mut batches = Vec::new();
    while !items.is_empty() {
        let (mut count, mut byte_count) = (0, 0);
        while count < items.len().min(max_count) && byte_count < max_bytes {
            byte_count += get_bytes(&items[count]);
            count += 1;
        }
        batches.extend(items.split_off(..count));
    }
    batches
}

impl Peer {
    /// Calls every holder once in the control class, and returns the responses by slot. It waits up
    /// to the failure timeout, but only briefly for holders that are already suspected.
    ///
    /// That class precedes all other traffic, so the size of `request` and of its response must not
    /// grow with the data.
    pub async fn poll_holders<M: Message + Into<RangeRequest> + 'static>(
        self: &Arc<Self>,
        descriptor: &Arc<Descriptor>,
        request: M,
    ) -> Vec<Option<M::Response>> {
        self.poll_holders_with_permit(descriptor, request, None).await
    }

    /// Does the same, and releases `permit` once 10 calls have ended. Slow answers from all holders
    /// then delay the next poll, but a few unresponsive holders do not.
    pub(super) async fn poll_holders_with_permit<M: Message + Into<RangeRequest> + 'static>(
        self: &Arc<Self>,
        descriptor: &Arc<Descriptor>,
        request: M,
        mut permit: Option<SemaphorePermit<'_>>,
    ) -> Vec<Option<M::Response>> {
        let request = Encoded::for_range(descriptor, request);
        let poll_slot = |index| {
            self.call_holder(descriptor, index, &request, TrafficClass::Control, None)
                .map(move |result| (index, result))
        };
        let mut calls: FuturesUnordered<_> = (0..SLOT_COUNT).map(poll_slot).collect();
        let mut responses: Vec<_> = (0..SLOT_COUNT).map(|_| None).collect();
        let mut awaited = SlotSet::ALL - self.get_suspected_slots(descriptor);
        let (start, timeout) = (self.runtime.now(), self.config.failure_timeout);
        let first_timeout = if awaited.is_empty() { timeout / 6 } else { timeout };
        let mut timer = self.runtime.sleep(first_timeout);
        while let Either::Left((Some((index, result)), _)) = select(calls.next(), &mut timer).await
        {
            responses[index] = result.ok();
            permit.take_if(|_| SLOT_COUNT - calls.len() >= READ_QUORUM);
            if awaited.contains(index) && awaited.len() == 1 && !calls.is_empty() {
                // A suspect that is alive needs a new connection, which takes a few round trips.
                let duration = ((self.runtime.now() - start) * 4).clamp(timeout / 30, timeout / 6);
                timer = self.runtime.sleep_until(start + duration);
            }
            awaited.remove(index);
        }
        responses
    }

    /// Calls one holder, and waits as long as the call makes progress.
    pub(super) async fn call_slot<M: Message + Into<RangeRequest> + 'static>(
        self: &Arc<Self>,
        task: &RangeTask,
        index: usize,
        request: M,
        class: TrafficClass,
    ) -> Option<M::Response> {
        let request = Encoded::for_range(&task.route.descriptor, request);
        self.call_while_progressing(task, index, &request, class).await
    }

    /// Does the same for every holder that is not suspected. Returns the responses that arrive.
    pub(super) async fn call_live_slots<M: Message + Into<RangeRequest> + 'static>(
        self: &Arc<Self>,
        task: &RangeTask,
        request: M,
        class: TrafficClass,
    ) -> Vec<M::Response> {
        let request = Encoded::for_range(&task.route.descriptor, request);
        let slots = SlotSet::ALL - self.get_suspected_slots(&task.route.descriptor);
        let call_slot = |index| self.call_while_progressing(task, index, &request, class);
        join_all(slots.into_iter().map(call_slot)).await.into_iter().flatten().collect()
    }

    async fn call_while_progressing<M: Message + 'static>(
        self: &Arc<Self>,
        task: &RangeTask,
        index: usize,
        request: &Encoded<M>,
        class: TrafficClass,
    ) -> Option<M::Response> {
        let operation = Operation::for_maintenance(self, class);
        let progress = Some(operation.progress.clone());
        let call = self.call_holder(&task.route.descriptor, index, request, class, progress);
        operation.run(call).await.ok()?.ok()
    }
}
