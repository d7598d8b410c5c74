//! Reads the ranges of one part concurrently, once a scan has had a failure.
//!
//! A part that was planned with a stale descriptor covers several ranges. Each damaged one takes
//! seconds, so none may wait for the one before it, or for the consumer.

use std::{pin::pin, sync::Arc};

use dorado_core::KeyInterval;
use futures::{
    FutureExt,
    future::{pending, select},
};
use tokio::sync::mpsc::Sender;

use super::{RecordPage, Scan, read_ahead::MAX_READ_AHEAD_RANGE_COUNT};

impl Scan {
    fn list_known_ranges(&self, unread: &KeyInterval) -> Vec<KeyInterval> {
        self.coordinator.ring.get_directory().divide_at_ranges(unread, self.request.direction)
    }

    /// Returns the known ranges of `unread`, if the scan has had a failure.
    ///
    /// It waits until `pages` has room or the scan has a failure. A piece of another part always waits for
    /// room, and needs several ranges, which bounds the number of tasks.
    pub(super) async fn divide_after_failure(
        &self,
        unread: &KeyInterval,
        is_piece: bool,
        pages: &Sender<RecordPage>,
    ) -> Option<Vec<KeyInterval>> {
        let failure =
            async { if is_piece { pending().await } else { self.has_failure.wait().await } };
        select(pin!(pages.reserve().map(drop)), pin!(failure)).await;
        self.has_failure.get()?;
        Some(self.list_known_ranges(unread)).filter(|parts| parts.len() > usize::from(is_piece))
    }

    /// Returns the ranges of `unread` once the scan has had a failure and several are known. A read with
    /// a `limit` is never divided.
    pub(super) async fn wait_for_division(
        &self,
        unread: &KeyInterval,
        limit: Option<u64>,
    ) -> Vec<KeyInterval> {
        if limit.is_some() {
            return pending().await;
        }
        self.has_failure.wait().await;
        loop {
            self.coordinator.runtime.sleep(self.coordinator.timing.max_retry_delay).await;
            let parts = self.list_known_ranges(unread);
            if parts.len() > 1 {
                return parts;
            }
        }
    }

    /// Sends the pages of `parts`, in order.
    pub(super) async fn read_damaged_ranges(
        self: &Arc<Self>,
        parts: Vec<KeyInterval>,
        pages: &Sender<RecordPage>,
    ) {
        self.read_ahead(parts, MAX_READ_AHEAD_RANGE_COUNT, pages, || self.create_progress()).await;
    }
}
