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
            self.write_key(WriteRequest { write, condition }, authority, timeout, None).await,
        )
    }

    /// Writes `request` as an upload. See [`crate::Node::write_upload`].
    pub async fn write_upload<F: Future<Output = bool>>(
        self: &Arc<Self>,
        request: WriteRequest,
        approve: impl FnOnce(u64) -> F,
        authority: &Authority,
        timeout: Duration,
    ) -> WriteResult {
        self.validate_write(&request.write, authority)?;
        let write_id = WriteId(self.runtime.generate_u64())
            .with_upload_mark(true)
            .with_origin(self.choose_origin(&request, authority));
        let mut write = PendingWrite::new(0, request, write_id);
        let (counter_sender, counter_receiver) = oneshot::channel();
        let (approval_sender, approval_receiver) = oneshot::channel();
        write.approval = Some((counter_sender, approval_receiver));
        let send_approval = async {
            // The write may time out before its store round ends, or during `approve`.
            if let Ok(min_counter) = counter_receiver.await {
                let _ = approval_sender.send(approve(min_counter).await);
            }
        };
        let operation = self.create_write_operation(timeout);
        let batch = Box::pin(self.run_batch(vec![write], vec![None], authority, operation));
        join(send_approval, batch).await.1.remove(0)
    }
}
