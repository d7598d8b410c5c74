//! Puts a value unless its key has another, as an upload does.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use dorado_core::Key;

use crate::{
    Condition, RequestError, Write, WriteRequest,
    coordinator::{Coordinator, credentials::Authority},
};

impl Coordinator {
    /// Puts `value` if `condition` holds. Returns false if `key` has another value.
    pub async fn insert_value(
        self: &Arc<Self>,
        key: Key,
        value: &Bytes,
        condition: Condition,
        authority: &Arc<Authority>,
        timeout: Duration,
    ) -> Result<bool, RequestError> {
        let write = Write { key, value: Some(value.clone()) };
        match self.write_key(WriteRequest { write, condition }, authority, timeout).await {
            Err(RequestError::ConditionFailed { current }) => Ok(current.is_none()),
            result => result.map(|_| true),
        }
    }
}
