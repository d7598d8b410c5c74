//! Reads the next range of a scan with a limit while the values of this one arrive.
//!
//! The quorum's entries already show that the limit will not be reached in this range. The next read is
//! an ordinary one, and is used only if the scan then requires exactly that interval and limit.

use std::{pin::pin, sync::Arc};

use dorado_core::KeyInterval;
use dorado_net::Progress;
use futures::{
    FutureExt,
    future::{self, RemoteHandle, select},
};
use tokio::sync::SetOnce;

use super::{RangeEnd, RecordPage, Scan};

/// A read that has started before its turn. Dropping it cancels the read.
pub(super) struct NextRange {
    unread: KeyInterval,
    limit: u64,
    page: RemoteHandle<Option<RecordPage>>,
}

impl Scan {
    /// Returns the first page of `unread`, or `None` if its first keys are partitioned. It uses the read
    /// in `next_range` if that matches, and may leave another there.
    pub(super) async fn read_limited_page(
        self: &Arc<Self>,
        unread: &KeyInterval,
        unsent: &KeyInterval,
        limit: u64,
        progress: &Progress,
        next_range: &mut Option<NextRange>,
    ) -> Option<RecordPage> {
        if let Some(next) =
            next_range.take().filter(|next| next.unread == *unread && next.limit == limit)
        {
            return next.page.await;
        }
        let range_end = SetOnce::new();
        let read = self.read_partition(
            unread.clone().into(),
            unsent,
            Some(limit),
            false,
            progress.clone(),
            Some(&range_end),
        );
        let start_next_range = async {
            let RangeEnd { visited, record_count } = range_end.wait().await;
            let remainder = unread.get_remainder(visited, self.request.direction);
            if let Some(remainder) =
                remainder.filter(|keys| !keys.is_empty() && *record_count < limit)
            {
                *next_range = Some(self.start_read(remainder, limit - record_count));
            }
            future::pending().await
        };
        let ((_, page), _) = select(pin!(read), pin!(start_next_range)).await.factor_first();
        page
    }

    fn start_read(self: &Arc<Self>, unread: KeyInterval, limit: u64) -> NextRange {
        let (scan, unsent) = (self.clone(), unread.clone());
        let read = async move {
            let progress = scan.create_progress();
            scan.read_partition(unsent.clone().into(), &unsent, Some(limit), false, progress, None)
                .await
                .1
        };
        let (task, page) = read.remote_handle();
        self.coordinator.runtime.spawn(task);
        NextRange { unread, limit, page }
    }
}
