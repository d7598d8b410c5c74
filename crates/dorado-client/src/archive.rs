//! The requests for the archived writes of superseded generations, and their bodies.

use hyper::Method;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Client, ClientError};

impl Client {
    /// With `is_backup`, a batch's puts that have a base restore a backup. A merge replaces them with any newer
    /// archived write.
    pub fn with_backup_origin(self, is_backup: bool) -> Client {
        Client { is_backup, ..self }
    }

    /// Returns the first archived writes from `start` to `end`.
    pub async fn list_archived_writes(
        &self,
        start: &str,
        end: Option<&str>,
    ) -> Result<ArchivedWritePage, ClientError> {
        self.fetch_page("/v1/admin/archive", Vec::new(), start, end).await
    }

    /// Merges the first archived writes from `start` into their ranges. Idempotent.
    pub async fn merge_archived_writes(
        &self,
        start: &str,
        end: Option<&str>,
        closure: Option<&MergeClosure>,
    ) -> Result<ArchiveMergeReport, ClientError> {
        let mut query = vec![("start", start.to_owned())];
        query.extend(end.map(|end| ("end", end.to_owned())));
        let body = serde_json::to_vec(&closure).expect("a closure has only strings and numbers");
        self.post_discard("/v1/admin/archive/merge", &query, body.into()).await
    }

    /// Merges the first archived writes from `start`, also the unconfirmed ones. Idempotent.
    pub async fn accept_archived_writes(
        &self,
        start: &str,
        end: Option<&str>,
    ) -> Result<ArchiveMergeReport, ClientError> {
        let mut query = vec![("start", start.to_owned()), ("accept", true.to_string())];
        query.extend(end.map(|end| ("end", end.to_owned())));
        self.post_discard("/v1/admin/archive/merge", &query, Default::default()).await
    }

    /// Applies those of the exported `writes` that are still the newest of their keys. Idempotent.
    pub async fn restore_archived_writes(
        &self,
        writes: &[ArchivedWrite],
    ) -> Result<RestoreReceipt, ClientError> {
        let body =
            serde_json::to_vec(writes).expect("a write has only strings, numbers and booleans");
        let request = self.build_request(Method::POST, "/v1/admin/archive/restore", &[]);
        self.fetch_json(request, body.into()).await
    }

    /// Deletes the archived writes with these `names`, and returns how many it found.
    pub async fn discard_archived_writes(
        &self,
        names: &[ArchivedWriteName],
    ) -> Result<usize, ClientError> {
        let body = serde_json::to_vec(names).expect("a name has only strings");
        let request = self.build_request(Method::POST, "/v1/admin/archive/discard", &[]);
        let receipt: DiscardReceipt = self.fetch_json(request, body.into()).await?;
        Ok(receipt.discarded_count)
    }
}

/// The first archived writes of an interval.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ArchivedWritePage {
    /// The writes, by key.
    pub writes: Vec<ArchivedWrite>,
    /// The `start` of the next page, or null after the last page.
    pub next_key: Option<String>,
}

/// The result of merging the first archived writes of an interval.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ArchiveMergeReport {
    /// The values that were written to their ranges.
    pub merged_count: usize,
    /// The keys outside an open loss whose outdated value was deleted, because too few archives have the newer one.
    #[serde(default)]
    pub retracted_count: usize,
    /// The writes that stay archived although their range has no open loss.
    pub remaining_count: usize,
    /// The `start` of the next request, or null once the interval is merged.
    pub next_key: Option<String>,
}

/// Lets a merge close the loss for the keys that it has merged, if the holders have no space for more.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MergeClosure {
    /// The first key of the loss. Every key from there to the request's `start` must have been merged.
    pub start: String,
    /// The generation of the ranges that may be closed.
    pub generation: u32,
    /// The date that scans report, in seconds since 1970.
    pub unix_time_s: u32,
}

/// A write in a superseded generation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ArchivedWrite {
    /// The key.
    pub key: String,
    /// The version of the write.
    pub version: String,
    /// The superseded generation.
    pub generation: u32,
    /// `mergeable`, `late`, `unconfirmed`, `applied`, `conflict` or `superseded`.
    pub status: String,
    /// True for a delete.
    pub deleted: bool,
    /// The value in base64. Null for a delete, or if the archives that answered have too few fragments.
    pub value: Option<String>,
}

/// Names an [`ArchivedWrite`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ArchivedWriteName {
    /// The key.
    pub key: String,
    /// The version of the write.
    pub version: String,
}

/// The result of discarding archived writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiscardReceipt {
    /// The named writes that were found.
    pub discarded_count: usize,
}

/// The keys of a restore of exported writes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RestoreReceipt {
    /// Those that were written.
    pub restored_count: usize,
    /// Those that have the write or a later one, or whose write is unconfirmed.
    pub skipped_count: usize,
    /// Those that have expired.
    pub expired_count: usize,
}
