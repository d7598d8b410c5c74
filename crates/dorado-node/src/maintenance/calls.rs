//! The calls with which a range's maintenance reaches its holders.

use std::sync::Arc;

use dorado_core::SlotSet;
use dorado_net::TrafficClass;
use futures::future::join_all;

use super::{Maintenance, task::RangeTask};
use crate::rpc::{
    Encoded, Operation,
    messages::{Message, RangeRequest},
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
        let mut count = 0;
        let mut byte_count = 0;
        while count < items.len().min(max_count) && byte_count < max_bytes {
            byte_count += get_bytes(&items[count]);
            count += 1;
        }
        batches.extend(items.split_off(..count));
    }
    batches
}

impl Maintenance {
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
        let slots = SlotSet::ALL - self.ring.get_suspected_slots(&task.route.descriptor);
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
        let operation = Operation::for_maintenance(&self.ring.rpc, class);
        let progress = Some(operation.progress.clone());
        let call = self.ring.call_holder(&task.route.descriptor, index, request, class, progress);
        operation.run(call).await.ok()?.ok()
    }
}
