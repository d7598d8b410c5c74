//! The share of the peer's budgets that a put or a batch needs.

use std::time::Duration;

use bytes::Bytes;
use dorado_core::{
    admission::{MemoryPool, WorkClass, WorkRequest},
    quorum::{DATA_FRAGMENT_COUNT, SLOT_COUNT},
};

use crate::{
    RequestError, Write,
    admission::{MemoryPermit, WorkPermit},
    coordinator::Coordinator,
};

/// The entry of a write and its other fields, in the messages to all holders.
const WRITE_COST_BYTES: usize = 1 << 10;

/// Admitted writes.
pub struct WritePermit {
    pub work: WorkPermit,
    _memory: MemoryPermit,
}

/// Returns the bytes of the messages for `write`. They are in memory until it ends.
fn compute_cost(write: &Write) -> usize {
    let fragment_bytes = write.value.as_ref().map_or(0, Bytes::len) / DATA_FRAGMENT_COUNT;
    WRITE_COST_BYTES + SLOT_COUNT * (write.key.len() + fragment_bytes)
}

impl Coordinator {
    /// Completes when `writes` may start, or are refused.
    pub(super) async fn admit_writes(
        &self,
        writes: &[Write],
        timeout: Duration,
    ) -> Result<WritePermit, RequestError> {
        let cost_bytes = writes.iter().map(compute_cost).sum();
        let admission = self.budgets.admit_request(WorkRequest {
            class: WorkClass::for_write(cost_bytes),
            cost_bytes,
            memory: (MemoryPool::Values, cost_bytes),
            timeout: Some(timeout),
        });
        let (work, memory) = admission.await?;
        Ok(WritePermit { work, _memory: memory })
    }
}
