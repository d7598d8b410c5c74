//! Puts a value unless its key has another, as an upload does.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use dorado_core::{Key, WriteId};
use futures::{channel::oneshot, future::join};

use super::{PendingWrite, WriteResult};
use crate::{
    Condition, RequestError, Write, WriteRequest,
    coordinator::{Coordinator, credentials::Authority},
};

/// Returns false if the key of a put has another value.
fn interpret_result(result: WriteResult) -> Result<bool, RequestError> {
    match result {
        Err(RequestError::ConditionFailed { .. }) => Ok(false),
        result => result.map(|_| true),
    }
}

impl Coordinator {
    /// Puts `value`. Returns false if `key` has another value.
    pub async fn insert_value(
        self: &Arc<Self>,
        key: Key,
        value: &Bytes,
        authority: &Arc<Authority>,
        timeout: Duration,
    ) -> Result<bool, RequestError> {
        let write = Write { key, value: Some(value.clone()) };
        let condition = Condition::IsAbsentOrEqual;
        interpret_result(
            self.write_key(WriteRequest { write, condition }, authority, timeout).await,
        )
    }

    /// Like [`Coordinator::insert_value`], but runs `approval` concurrently with the store round. Returns
    /// `None`, and has no effect, if its output is false.
    pub async fn insert_value_if(
        self: &Arc<Self>,
        key: Key,
        value: &Bytes,
        approval: impl Future<Output = bool>,
        authority: &Authority,
        timeout: Duration,
    ) -> Option<Result<bool, RequestError>> {
        let write = Write { key, value: Some(value.clone()) };
        if let Err(error) = self.validate_write(&write, authority) {
            return Some(Err(error));
        }
        let request = WriteRequest { write, condition: Condition::IsAbsentOrEqual };
        let (sender, receiver) = oneshot::channel();
        let mut write = PendingWrite::new(0, request, WriteId(self.runtime.generate_u64()));
        write.approval = Some(receiver);
        let send_approval = async {
            let is_approved = approval.await;
            // The write may have timed out.
            let _ = sender.send(is_approved);
            is_approved
        };
        let batch = Box::pin(self.run_batch(vec![write], vec![None], authority, timeout));
        let (is_approved, mut results) = join(send_approval, batch).await;
        is_approved.then(|| interpret_result(results.remove(0)))
    }
}
