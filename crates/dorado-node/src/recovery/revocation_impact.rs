//! Finds the ranges that a revocation would leave with too few complete holders.

use dorado_core::{
    Key, KeyInterval, PeerId,
    quorum::{DATA_FRAGMENT_COUNT, STORE_QUORUM},
    region::Role,
    survey::FillState,
};
use dorado_net::Subject;
use futures::{StreamExt, TryStreamExt, stream};

use super::Recovery;
use crate::{
    RangeState, RequestError,
    coordinator::{CONCURRENT_SURVEY_COUNT, survey_holders},
};

/// The regions of a peer after which a page ends.
const PAGE_INTERVAL_COUNT: usize = 256;
/// How often the descriptor of one range may change during its check.
const MAX_CHANGE_COUNT: usize = 4;

impl Recovery {
    pub async fn check_revocation(
        &self,
        subject: Subject,
        start: Key,
    ) -> Result<Option<Key>, RequestError> {
        if self.ring.config.revocations.contains(subject)
            || self.ring.has_joined() && !self.ring.is_initialized()
        {
            return Ok(None);
        }
        let held_intervals = match subject {
            Subject::Peer(id) => self.ring.fetch_held_intervals(id, self.timeout).await,
            _ => None,
        };
        let remainder = KeyInterval { start, end: None };
        let Some(held_intervals) = held_intervals else {
            // The subject may have fragments of any range.
            return self.check_first_ranges(remainder, subject).await;
        };
        let mut intervals: Vec<_> =
            held_intervals.iter().map(|interval| interval.intersect(&remainder)).collect();
        intervals.retain(|interval| !interval.is_empty());
        intervals.sort_by(|first, second| first.start.cmp(&second.start));
        intervals.dedup();
        // A page has every interval that begins at its start, so the next page begins later.
        let first_count = intervals.partition_point(|interval| interval.start == remainder.start);
        let page_length = first_count.max(PAGE_INTERVAL_COUNT);
        let next_start = intervals.get(page_length).map(|interval| interval.start.clone());
        let checks: Vec<_> = (intervals.into_iter().take(page_length))
            .map(|interval| self.check_first_ranges(interval, subject))
            .collect();
        let next_keys: Vec<_> =
            stream::iter(checks).buffer_unordered(CONCURRENT_SURVEY_COUNT).try_collect().await?;
        Ok(next_keys.into_iter().flatten().chain(next_start).min())
    }

    /// Checks one page of the ranges of `interval`, and returns the start of the next.
    async fn check_first_ranges(
        &self,
        interval: KeyInterval,
        subject: Subject,
    ) -> Result<Option<Key>, RequestError> {
        let mut pending = vec![(interval, 0)];
        let mut next_keys = Vec::new();
        while let Some((interval, change_count)) = pending.pop() {
            if change_count > MAX_CHANGE_COUNT {
                return Err(RequestError::Unavailable(format!(
                    "the holders of range {interval:?} have changed during {change_count} \
                     consecutive surveys: try again"
                )));
            }
            let mut page = self.coordinator.list_ranges(interval, self.timeout).await?;
            if let Some(gap) = page.unknown.pop() {
                return Err(RequestError::Unavailable(gap.reason));
            }
            next_keys.extend(page.next_key);
            let checks: Vec<_> = (page.ranges.iter())
                .map(|range| self.check_remaining_holders(range, subject))
                .collect();
            let changed: Vec<_> =
                stream::iter(checks).buffered(CONCURRENT_SURVEY_COUNT).try_collect().await?;
            pending.extend(changed.into_iter().flatten().map(|keys| (keys, change_count + 1)));
            pending.dedup();
        }
        Ok(next_keys.into_iter().min())
    }

    /// Returns the interval of `range` if its descriptor is superseded, so that it needs another check.
    async fn check_remaining_holders(
        &self,
        range: &RangeState,
        subject: Subject,
    ) -> Result<Option<KeyInterval>, RequestError> {
        // Only a connection shows a peer's invitation, so a holder without one may have any.
        let may_be_revoked = |peer: PeerId| match subject {
            Subject::Peer(id) => peer == id,
            Subject::Invitation(id) => {
                self.ring.rpc.find_invitation(peer).is_none_or(|own| own == id)
            }
            Subject::Credential(_) => false,
        };
        let outcomes = survey_holders(&self.ring, &range.descriptor, self.timeout).await;
        let earlier_holders = range.descriptor.list_fragment_sources();
        let mut revoked_count =
            earlier_holders.filter(|holder| may_be_revoked(holder.contact.id)).count();
        let mut remaining_count = 0;
        for (slot, outcome) in range.descriptor.slots.iter().zip(outcomes) {
            if may_be_revoked(slot.contact.id) {
                revoked_count += 1;
            } else if let Some(Ok(report)) = outcome {
                let is_filled =
                    report.fill_state == FillState::Complete || report.summary.missing_count == 0;
                remaining_count += usize::from(report.role == Role::Synced && is_filled);
            }
        }
        let rectangle = &range.rectangle;
        if !self.ring.get_directory().list_newer(rectangle, range.descriptor.epoch).is_empty() {
            return Ok(Some(rectangle.interval.clone()));
        }
        let required_count = match subject {
            Subject::Credential(_) => 0,
            // A peer that the descriptor no longer lists may have the fragment that a value lacks.
            _ if revoked_count == 0 => DATA_FRAGMENT_COUNT,
            _ => STORE_QUORUM,
        };
        if remaining_count >= required_count {
            return Ok(None);
        }
        Err(RequestError::Rejected(format!(
            "range {rectangle:?} would keep {remaining_count} holders that are known to have every \
             fragment, and {required_count} are required"
        )))
    }
}
