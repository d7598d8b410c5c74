//! Closes a loss: has each of its ranges decide a descriptor that records it, and then deletes the
//! keys in it that have too few fragments.
//!
//! The record comes first, so no scan omits a lost key without naming the loss. A request names the
//! generation that the operator saw, so it never closes a loss that was declared later. If it lists the
//! versions that the operator saw, it deletes no others.

use std::collections::BTreeMap;

use dorado_core::{
    Key, KeyInterval, Rectangle, Version,
    loss::{ClosedLoss, choose_closure_time_s},
};
use futures::{StreamExt, stream};

use super::{Recovery, unavailable::find_key_span};
use crate::{
    RangeState, RequestError, WriteReceipt,
    coordinator::{Authority, CONCURRENT_SURVEY_COUNT},
    quorum::{poll_holders, send_check_request},
    rpc::messages::RequestClosure,
};

/// Returns `loss` with a date that the records of `ranges` do not hide, whatever clock dated those. A
/// record of the same date is that of an earlier attempt, unless the request `deletes_keys` in it.
fn choose_closure_date(loss: &ClosedLoss, ranges: &[RangeState], deletes_keys: bool) -> ClosedLoss {
    let records = ranges.iter().flat_map(|range| &range.descriptor.closed_losses);
    let other_records = records.filter(|record| {
        record.unix_time_s != loss.unix_time_s
            || deletes_keys && record.interval.overlaps(&loss.interval)
    });
    let unix_time_s = choose_closure_time_s(loss.unix_time_s, other_records);
    ClosedLoss { unix_time_s, ..loss.clone() }
}

impl Recovery {
    pub async fn close_loss(
        &self,
        loss: ClosedLoss,
        generation: u32,
        listed: Option<&BTreeMap<Key, Version>>,
        authority: &Authority,
    ) -> Result<Vec<(Key, WriteReceipt)>, RequestError> {
        let span = listed.map_or(Some(KeyInterval::default()), find_key_span);
        let span = span.map(|span| span.intersect(&loss.interval));
        let mut has_range = false;
        let mut receipts = Vec::new();
        let mut next_key = Some(loss.interval.start.clone());
        while let Some(start) = next_key {
            let mut interval = KeyInterval { start, end: loss.interval.end.clone() };
            let ranges;
            (ranges, next_key) = self.list_generation(generation, &interval).await?;
            interval.end = next_key.clone().or(interval.end);
            has_range |= !ranges.is_empty();
            let mut candidates = Vec::new();
            // A listed key may have corrupt fragments that its holders still count as stored.
            for range in
                ranges.iter().filter(|range| listed.is_some() || range.may_have_unavailable_keys())
            {
                let Some(span) = &span else { break };
                let is_selected = |key: &Key, version| {
                    range.rectangle.contains_key(key)
                        && listed.is_none_or(|listed| listed.get(key) == Some(&version))
                };
                let keys = range.rectangle.interval.intersect(span);
                candidates.push(self.find_lost_values(keys, is_selected).await?);
            }
            let has_candidates = candidates.iter().any(|keys| !keys.is_empty());
            // The listed keys may all have become readable again.
            let has_loss = listed.is_none()
                || has_candidates
                || ranges.iter().any(|range| range.descriptor.has_open_loss);
            let dated_loss = choose_closure_date(&loss, &ranges, has_candidates);
            let mut unrecorded_key = has_loss.then_some(interval.start);
            while let Some(start) = unrecorded_key {
                let unrecorded = KeyInterval { start, end: interval.end.clone() };
                unrecorded_key =
                    self.record_closure(&dated_loss, generation, unrecorded.into(), false).await?;
            }
            for keys in candidates {
                receipts.extend(self.clear_unavailable_keys(keys, authority).await?);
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

    /// Records the span of `keys` in each of their ranges as a closed loss. An open loss is recorded when it is closed.
    pub(super) async fn record_lost_keys(&self, mut keys: Vec<Key>) -> Result<(), RequestError> {
        while let Some(key) = keys.first().cloned() {
            let mut interval = KeyInterval::from_key(&key);
            let mut page = self.coordinator.list_ranges(interval.clone(), self.timeout).await?;
            if let Some(gap) = page.unknown.pop() {
                return Err(RequestError::Unavailable(gap.reason));
            }
            let range = page.ranges.iter().find(|range| range.rectangle.contains_key(&key));
            let descriptor = &range.expect("the ranges and the gaps cover the interval").descriptor;
            for key in keys.extract_if(.., |key| descriptor.contains_key(key)) {
                interval = interval.extend(&KeyInterval::from_key(&key));
            }
            let now_s = self.ring.runtime.get_unix_time().as_secs().try_into().unwrap_or(u32::MAX);
            let unix_time_s = choose_closure_time_s(now_s, &descriptor.closed_losses);
            let loss = ClosedLoss { interval: interval.clone(), unix_time_s };
            let mut next_key = (!descriptor.has_open_loss).then_some(interval.start);
            while let Some(start) = next_key {
                let interval = KeyInterval { start, end: loss.interval.end.clone() };
                let keys = descriptor.get_rectangle().with_interval(interval);
                next_key =
                    self.record_closure(&loss, descriptor.get_generation(), keys, false).await?;
            }
        }
        Ok(())
    }

    /// Closes the open ranges of `loss`, and splits the one that reaches beyond its end. It deletes no key.
    /// Returns the first key that it has closed.
    pub(super) async fn close_merged_keys(
        &self,
        loss: &ClosedLoss,
        generation: u32,
    ) -> Result<Option<Key>, RequestError> {
        let mut first_key = None;
        let mut next_key = Some(loss.interval.start.clone()).filter(|_| !loss.interval.is_empty());
        while let Some(start) = next_key {
            let interval = KeyInterval { start, end: loss.interval.end.clone() };
            let (ranges, _) = self.list_generation(generation, &interval).await?;
            let is_closed = |RangeState { descriptor, .. }: &RangeState| {
                descriptor.has_open_loss && descriptor.interval.start >= loss.interval.start
            };
            let open = ranges.into_iter().filter(is_closed);
            first_key = first_key.or(open.map(|range| range.rectangle.interval.start).min());
            next_key = self.record_closure(loss, generation, interval.into(), true).await?;
        }
        Ok(first_key)
    }

    /// Returns those of the first page of ranges in `interval` that have `generation`, and the start
    /// of the next page.
    async fn list_generation(
        &self,
        generation: u32,
        interval: &KeyInterval,
    ) -> Result<(Vec<RangeState>, Option<Key>), RequestError> {
        let mut page = self.coordinator.list_ranges(interval.clone(), self.timeout).await?;
        if let Some(gap) = page.unknown.pop() {
            return Err(RequestError::Unavailable(gap.reason));
        }
        page.ranges.retain(|range| range.descriptor.get_generation() == generation);
        Ok((page.ranges, page.next_key))
    }

    /// Records `loss` in the first page of the ranges in `keys`. Returns the start of the next page.
    async fn record_closure(
        &self,
        loss: &ClosedLoss,
        generation: u32,
        keys: Rectangle,
        may_split: bool,
    ) -> Result<Option<Key>, RequestError> {
        let can_close = |RangeState { descriptor, .. }: &RangeState| {
            descriptor.can_close_loss(loss)
                || may_split && descriptor.find_closure_split_key(loss).is_some()
        };
        // A full leader may not have adopted the descriptor, so the split and the closure each wait for a takeover.
        let timeout = match may_split {
            true => self.timeout.max(self.ring.timing.recovery_space_timeout),
            false => self.timeout,
        };
        let mut lowest_open_count = usize::MAX;
        let mut progress_time = self.ring.runtime.now();
        loop {
            let (mut open, next_key) = self.list_generation(generation, &keys.interval).await?;
            open.retain(|range| range.rectangle.overlaps(&keys));
            // An accepted restore adds a record, possibly with a later date, and leaves a loss open.
            open.retain(|RangeState { descriptor, .. }| {
                descriptor.has_open_loss || !descriptor.has_closed_loss(loss)
            });
            // Partitions split at different keys, and each has a closure of its own.
            open.retain(|range| can_close(range) || !range.descriptor.is_partition());
            let Some(first) = open.first() else { return Ok(next_key) };
            if let Some(range) = open.iter().find(|range| !can_close(range)) {
                return Err(RequestError::Rejected(format!(
                    "{:?} is only a part of the lost range {:?}",
                    loss.interval, range.rectangle
                )));
            }
            if open.len() < lowest_open_count {
                lowest_open_count = open.len();
                progress_time = self.ring.runtime.now();
            } else if self.ring.runtime.now() >= progress_time + timeout {
                return Err(RequestError::Unavailable(format!(
                    "range {:?} has not decided to close the loss: {} of its holders can vote",
                    first.rectangle, first.voter_count
                )));
            }
            let requests: Vec<_> =
                open.iter().map(|range| self.request_closure(range, loss)).collect();
            stream::iter(requests).buffer_unordered(CONCURRENT_SURVEY_COUNT).count().await;
            self.ring.runtime.sleep(self.ring.timing.closure_poll_interval).await;
        }
    }

    async fn request_closure(&self, range: &RangeState, loss: &ClosedLoss) {
        let descriptor = &range.descriptor;
        poll_holders(&self.ring, descriptor, RequestClosure(loss.clone())).await;
        send_check_request(&self.ring, descriptor, None);
    }
}
