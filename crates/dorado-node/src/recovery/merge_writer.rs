//! Writes the values that a merge has planned, also if the holders have no space for a second copy of all.
//!
//! No archived row may be deleted while its loss is open. So once the holders are full, the loss is closed
//! for the keys that are merged, whose archived rows then make space for the next ones.

use dorado_core::{Key, KeyInterval, Version, loss::ClosedLoss};

use super::Recovery;
use crate::{MergeClosure, RequestError, Write, coordinator::Authority};

/// The writes of one request.
pub(super) struct MergeWriter<'a> {
    recovery: &'a Recovery,
    closure: Option<&'a MergeClosure>,
    authority: &'a Authority,
    /// The writes of the next batch. It doubles from 1, because a holder refuses a batch as a whole.
    batch_size: usize,
    /// The values that were written.
    pub merged_count: usize,
}

impl<'a> MergeWriter<'a> {
    pub fn new(
        recovery: &'a Recovery,
        closure: Option<&'a MergeClosure>,
        authority: &'a Authority,
    ) -> Self {
        MergeWriter { recovery, closure, authority, batch_size: 1, merged_count: 0 }
    }

    /// Writes all of `writes`, which are in key order, or else closes the loss up to the first that lacks
    /// space. It then returns the first key that it has closed.
    pub async fn write_page(
        &mut self,
        writes: Vec<(Write, Version)>,
    ) -> Result<Option<Key>, RequestError> {
        let Recovery { ring, coordinator, timeout, .. } = self.recovery;
        let (mut remaining, mut progress_time) = (&writes[..], ring.runtime.now());
        while !remaining.is_empty() {
            let batch = &remaining[..self.batch_size.min(remaining.len())];
            let results =
                coordinator.write_fixed_versions(batch.to_vec(), self.authority, *timeout).await;
            // A key may expire during its merge.
            let is_failed = |index: &usize| {
                results[*index].is_err() && !self.recovery.is_key_expired(&batch[*index].0.key)
            };
            let written = batch.iter().zip(&results).filter(|(_, result)| result.is_ok());
            let value_count = written.filter(|((write, _), _)| write.value.is_some()).count();
            let failure = (0..batch.len())
                .find(is_failed)
                .and_then(|index| Some((index, results[index].clone().err()?)));
            let Some((failed_index, error)) = failure else {
                self.merged_count += value_count;
                (remaining, progress_time) = (&remaining[batch.len()..], ring.runtime.now());
                self.batch_size = self.batch_size.max(2 * batch.len());
                continue;
            };
            let is_full =
                matches!(error, RequestError::Unavailable(_)) && ring.has_recent_space_refusal();
            let Some(closure) = self.closure.filter(|_| is_full) else { return Err(error) };
            if let Some(key) = self.close_before(closure, &batch[failed_index].0.key).await? {
                self.merged_count += value_count;
                return Ok(Some(key));
            }
            // Meanwhile the holders evict spares, collect garbage and move slots.
            if ring.runtime.now() >= progress_time + ring.timing.recovery_space_timeout {
                return Err(error);
            }
            self.batch_size = 1;
        }
        Ok(None)
    }

    async fn close_before(
        &self,
        closure: &MergeClosure,
        end: &Key,
    ) -> Result<Option<Key>, RequestError> {
        let interval = KeyInterval { start: closure.start.clone(), end: Some(end.clone()) };
        let loss = ClosedLoss { interval, unix_time_s: closure.unix_time_s };
        self.recovery.close_merged_keys(&loss, closure.generation).await
    }
}
