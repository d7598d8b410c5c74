//! The entry of clients' writes, which wait in a [work queue](dorado_core::overload) before they start.
//!
//! A write keeps its permit while it waits for the holders' [grant](crate::coordinator::admission). So
//! the queue measures the rate that they allow, and refuses the excess on arrival.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use dorado_core::{
    overload::{WorkClass, WorkRequest},
    quorum::{DATA_FRAGMENT_COUNT, SLOT_COUNT, STORE_QUORUM},
};

use super::{Group, WriteResult, store_round::Interruption};
use crate::{
    RequestError, WriteRequest,
    coordinator::{Coordinator, WorkPermit, credentials::Authority},
    ring::Route,
    rpc::{BlockingReason, Operation},
};

/// What the rows of one write in both rounds cost, besides its key and its fragments.
const WRITE_OVERHEAD_BYTES: usize = 1536;

fn estimate_cost_bytes(WriteRequest { write, .. }: &WriteRequest) -> usize {
    let value_bytes = write.value.as_ref().map_or(0, Bytes::len);
    WRITE_OVERHEAD_BYTES + SLOT_COUNT * (write.key.len() + value_bytes / DATA_FRAGMENT_COUNT)
}

impl Coordinator {
    async fn acquire_write_permit(
        &self,
        writes: &[WriteRequest],
        timeout: Duration,
    ) -> Result<WorkPermit, RequestError> {
        let cost_bytes = writes.iter().map(estimate_cost_bytes).sum();
        let class = WorkClass::for_write(cost_bytes);
        let request = WorkRequest { class, cost_bytes, timeout: Some(timeout) };
        Ok(self.work_queues.admit_request(request).await?)
    }

    /// Runs [`Coordinator::write_group`], unless the holders have just refused a higher priority.
    pub(super) async fn write_unless_refused(
        self: &Arc<Self>,
        route: &Route,
        group: &mut Group,
        authority: &Authority,
        operation: &Operation,
    ) -> Result<usize, Interruption> {
        let (range, priority) = (route.descriptor.get_id(), operation.priority);
        if group[0].retry_count == 0
            && self.write_refusals.lock().predict_refusal(&range, priority, self.runtime.now())
        {
            let holder_count = SLOT_COUNT - STORE_QUORUM + 1;
            return Err(Interruption::Overloaded(BlockingReason::Overload { holder_count }));
        }
        let outcome = self.write_group(route, group, authority, operation).await;
        if let Err(Interruption::Overloaded(_)) = outcome {
            self.write_refusals.lock().handle_refusal(range, priority, self.runtime.now());
        }
        outcome
    }

    /// Puts or deletes one key for a client.
    pub async fn submit_write(
        self: &Arc<Self>,
        write: WriteRequest,
        authority: &Arc<Authority>,
        timeout: Duration,
    ) -> WriteResult {
        let permit = self.acquire_write_permit(std::slice::from_ref(&write), timeout).await?;
        self.admit_and_write_key(write, authority, timeout, permit).await
    }

    /// Runs a client's batch. Either all of its writes are refused as overloaded, or none is.
    pub async fn submit_batch(
        self: &Arc<Self>,
        writes: Vec<WriteRequest>,
        authority: &Authority,
        timeout: Duration,
    ) -> Vec<WriteResult> {
        match self.acquire_write_permit(&writes, timeout).await {
            Ok(permit) => self.admit_and_write_batch(writes, authority, timeout, &permit).await,
            Err(error) => vec![Err(error); writes.len()],
        }
    }
}
