//! Bounds the value bytes that single puts have in flight.
//!
//! A write that is overtaken by a split repeats both rounds, and a range that takes large values
//! splits often. Under overload, writes therefore wait here, where they cost nothing, and not in the
//! queues of the holders, where most of them would be overtaken.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::{Either, select};
use tokio::sync::Semaphore;

use crate::{
    RequestError, WriteReceipt, WriteRequest,
    coordinator::{Coordinator, credentials::Authority},
};

const WINDOW_BYTES: usize = 2 << 20;
/// Writes with fewer bytes do not wait behind large ones.
const MIN_COUNTED_BYTES: usize = 16 << 10;
pub struct WriteWindow(Semaphore);

impl Default for WriteWindow {
    fn default() -> WriteWindow {
        WriteWindow(Semaphore::new(WINDOW_BYTES))
    }
}

impl Coordinator {
    /// Runs [`Coordinator::write_batch`] once the window has room. The wait has a `timeout` of its own.
    pub(super) async fn write_in_window(
        self: &Arc<Self>,
        writes: Vec<WriteRequest>,
        authority: &Authority,
        timeout: Duration,
    ) -> Vec<Result<WriteReceipt, RequestError>> {
        let values = writes.iter().filter_map(|request| request.write.value.as_ref());
        let value_bytes = values.map(Bytes::len).sum::<usize>();
        let write_count = writes.len();
        let write_batch = pin!(self.write_batch(writes, authority, timeout));
        if value_bytes < MIN_COUNTED_BYTES {
            return write_batch.await;
        }
        let permit = self.write_window.0.acquire_many(value_bytes.min(WINDOW_BYTES) as u32);
        let Some(permit) = self.runtime.run_with_timeout(timeout, permit).await else {
            let reason = "write refused: earlier writes through this peer took its whole timeout";
            return vec![Err(RequestError::Unavailable(reason.into())); write_count];
        };
        let lease = self.runtime.sleep(self.timing.write_window_lease);
        let outcome = select(write_batch, lease).await;
        drop(permit);
        match outcome {
            Either::Left((results, _)) => results,
            Either::Right(((), write_batch)) => write_batch.await,
        }
    }
}
