//! The result of a handler. It leaves the peer only once the disk backs it.

use dorado_net::AccessError;
use dorado_storage::{Sequence, StoreError};

use super::messages::Refusal;

/// An answer that is valid once `sequence` is durable.
pub struct Reply<T> {
    pub value: T,
    pub sequence: Sequence,
}

pub type Outcome<T> = Result<Reply<T>, Refusal>;

impl From<StoreError> for Refusal {
    fn from(error: StoreError) -> Refusal {
        match error {
            StoreError::Full(_) => Refusal::Full,
            error => Refusal::StorageFailed(error.to_string()),
        }
    }
}

impl From<AccessError> for Refusal {
    fn from(error: AccessError) -> Refusal {
        Refusal::Forbidden(error.to_string())
    }
}

/// An answer that does not depend on the disk.
impl<T> From<T> for Reply<T> {
    fn from(value: T) -> Reply<T> {
        Reply { value, sequence: Sequence::default() }
    }
}
