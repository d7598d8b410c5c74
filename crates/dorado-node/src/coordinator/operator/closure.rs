//! Closes a loss: has each of its ranges decide a descriptor that records it, and then deletes the
//! keys in it that have too few fragments.
//!
//! The record comes first, so no scan omits a lost key without naming the loss. A request names the
//! generation that the operator saw, so it never closes a loss that was declared later.

use std::{sync::Arc, time::Duration};

use dorado_core::{Key, KeyInterval, loss::ClosedLoss};
use futures::{StreamExt, stream};

use super::range_listing::CONCURRENT_SURVEY_COUNT;
use crate::{
    RangeState, RequestError, WriteReceipt,
    coordinator::{Coordinator, credentials::Authority},
    quorum::{poll_holders, send_check_request},
    rpc::messages::RequestClosure,
};

impl Coordinator {
    pub async fn close_loss(
        self: &Arc<Self>,
        loss: ClosedLoss,
        generation: u16,
        authority: &Authority,
        timeout: Duration,
    ) -> Result<Vec<(Key, WriteReceipt)>, RequestError> {
        let mut has_range = false;
        let mut receipts = Vec::new();
        let mut next_key = Some(loss.interval.start.clone());
        while let Some(start) = next_key {
            let interval = KeyInterval { start, end: loss.interval.end.clone() };
            let ranges;
            (ranges, next_key) = self.record_closure(&loss, generation, interval, timeout).await?;
            has_range |= !ranges.is_empty();
            for range in ranges.iter().filter(|range| range.may_have_unavailable_keys()) {
                let keys = range
                    .rectangle
                    .with_interval(range.rectangle.interval.intersect(&loss.interval));
                receipts.extend(self.clear_unavailable_keys(&keys, authority, timeout).await?);
            }
        }
        match has_range {
            true => Ok(receipts),
            false => Err(RequestError::Rejected(format!(
                "no range in {:?} has generation {generation}",
                loss.interval
            ))),
        }
    }

    /// Records `loss` in the first page of the ranges in `interval`. Returns those of `generation`, and
    /// the start of the next page.
    async fn record_closure(
        self: &Arc<Self>,
        loss: &ClosedLoss,
        generation: u16,
        interval: KeyInterval,
        timeout: Duration,
    ) -> Result<(Vec<RangeState>, Option<Key>), RequestError> {
        let mut lowest_open_count = usize::MAX;
        let mut progress_time = self.runtime.now();
        loop {
            let mut page = self.list_ranges(interval.clone(), timeout).await?;
            if let Some(gap) = page.unknown.pop() {
                return Err(RequestError::Unavailable(gap.reason));
            }
            page.ranges.retain(|range| range.descriptor.get_generation() == generation);
            let is_open = |range: &&RangeState| !range.descriptor.has_closed_loss(loss);
            let open: Vec<_> = page.ranges.iter().filter(is_open).collect();
            let Some(first) = open.first() else { return Ok((page.ranges, page.next_key)) };
            if let Some(range) = open.iter().find(|range| !range.descriptor.can_close_loss(loss)) {
                return Err(RequestError::Rejected(format!(
                    "{:?} is only a part of the lost range {:?}",
                    loss.interval, range.rectangle
                )));
            }
            if open.len() < lowest_open_count {
                lowest_open_count = open.len();
                progress_time = self.runtime.now();
            } else if self.runtime.now() >= progress_time + timeout {
                return Err(RequestError::Unavailable(format!(
                    "range {:?} has not decided to close the loss: {} of its holders can vote",
                    first.rectangle, first.voter_count
                )));
            }
            let requests: Vec<_> =
                open.iter().map(|range| self.request_closure(range, loss)).collect();
            stream::iter(requests).buffer_unordered(CONCURRENT_SURVEY_COUNT).count().await;
            self.runtime.sleep(self.timing.closure_poll_interval).await;
        }
    }

    async fn request_closure(self: &Arc<Self>, range: &RangeState, loss: &ClosedLoss) {
        let descriptor = &range.descriptor;
        poll_holders(&self.ring, descriptor, RequestClosure(loss.clone())).await;
        send_check_request(&self.ring, descriptor, None);
    }
}
