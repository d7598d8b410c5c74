//! The store's error type.

use std::{fmt::Display, io};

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
    /// The files were written in a format that this build does not read.
    #[error("unknown store format: {0}")]
    UnknownFormat(String),
    /// A file operation failed, the store is closed, or a batch is invalid.
    #[error("store operation failed: {0}")]
    Io(String),
}

pub(crate) type Result<T> = std::result::Result<T, StoreError>;

/// Converts I/O errors, naming the operation and the file.
pub(crate) trait IoContext<T> {
    /// Never reports damage: any error of a system call may be transient, even `NotFound`.
    fn add_context(self, operation: &str, file: impl Display) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &str, file: impl Display) -> Result<T> {
        self.map_err(|error| StoreError::Io(format!("cannot {operation} {file}: {error}")))
    }
}

/// Returns true if a write failed because the disk is full or a disk quota is reached.
pub(crate) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
