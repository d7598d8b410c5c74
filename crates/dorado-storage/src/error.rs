//! The store's error type.

use std::{fmt::Display, io};

use crate::timed_reads::READ_TIMEOUT;

/// Why an operation of the store failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// The batch would exceed the storage limit or the backlog limit, or the disk is full. Nothing
    /// was applied.
    #[error("store is full: {0}")]
    Full(String),
    /// Rows, metadata or the manifest failed a checksum or are missing.
    #[error("store is damaged: {0}")]
    Damaged(String),
    /// A salvage would drop data because of read errors, which may end. Nothing was changed.
    #[error("store has read errors: {0}")]
    Unreadable(String),
    /// A quarantined file has fragments that the rows lack. The store must be reopened to restore them.
    #[error("a file that had read errors is readable again")]
    ReadableAgain,
    /// The files have another format version, or data that passes its checksum but does not decode.
    #[error("unknown store format: {0}")]
    UnknownFormat(String),
    /// The path of the store now names another directory than the one that this process locked, as
    /// after its disk was mounted again. Only a new process can use it.
    #[error("the data directory was replaced or mounted again: {0}")]
    Replaced(String),
    /// Another peer has seen durable state that the store lacks. It must be opened again.
    #[error("the store lacks writes that this peer has made durable, as after a rollback")]
    Outdated,
    /// Another running process has a copy of the store, and acts as the same peer.
    #[error(
        "another running process has the key of this peer, as from a copy of its data directory; \
         empty one of the two directories"
    )]
    Duplicated,
    /// The disk has not served a read in time. Nothing was applied, and a retry may succeed.
    #[error("a read of the disk has not ended within {READ_TIMEOUT:?}")]
    ReadTimeout,
    /// A file operation failed, the store is closed, or a batch is invalid.
    #[error("store operation failed: {0}")]
    Io(String),
}

pub(crate) type Result<T> = std::result::Result<T, StoreError>;

/// Returns the damage that `result` reports as the inner error, and any other error as the outer.
pub(crate) fn catch_damage<T>(result: Result<T>) -> Result<std::result::Result<T, String>> {
    match result {
        Err(StoreError::Damaged(description)) => Ok(Err(description)),
        result => result.map(Ok),
    }
}

/// Converts I/O errors, naming the operation and the file.
pub(crate) trait IoContext<T> {
    /// Never reports damage: any error of a system call may be transient, even `NotFound`.
    fn add_context(self, operation: &str, file: impl Display) -> Result<T>;

    /// The same for a file that is not part of the store yet. A lack of space is [`StoreError::Full`],
    /// after which the caller removes the file.
    fn add_context_or_full(self, operation: &str, file: impl Display) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context_or_full(self, operation: &str, file: impl Display) -> Result<T> {
        let is_full = self.as_ref().is_err_and(is_out_of_space);
        match self.add_context(operation, file) {
            Err(StoreError::Io(message)) if is_full => Err(StoreError::Full(message)),
            result => result,
        }
    }

    fn add_context(self, operation: &str, file: impl Display) -> Result<T> {
        self.map_err(|error| {
            let message = format!("cannot {operation} {file}: {error}");
            match error.kind() {
                io::ErrorKind::StaleNetworkFileHandle => StoreError::Replaced(message),
                _ => StoreError::Io(message),
            }
        })
    }
}

/// Returns true if a write failed because the disk is full or a disk quota is reached.
pub(crate) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
