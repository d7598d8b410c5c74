//! Refers readers of a popular interval to its recent readers.
//!
//! A popular station outgrows the uplinks of its 14 holders, and would leave them nothing for
//! repair. So a busy holder still sends its digests, but names a recent reader instead of sending
//! the entries and fragments that this reader has. The digests decide the version and the value hash
//! checks the bytes, so a cache can cost time but never changes an answer.

use std::{collections::VecDeque, time::Duration};

use dorado_core::{
    Contact, Direction, PeerId, Rectangle,
    page::PageQuery,
    referral::{
        CACHING_UTILIZATION, CANDIDATE_READER_COUNT, REFERRAL_UTILIZATION, get_reader_ages,
    },
};
use dorado_net::TrafficClass;
use dorado_runtime::Instant;
use dorado_storage::{RowView, Sequence};

use crate::peer::Peer;

/// The time over which the upload rate is averaged.
const RATE_WINDOW: Duration = Duration::from_secs(3);
/// Enough for the readers of a station with 1,000 scans a second to reach the age of a referral.
const MAX_READER_COUNT: usize = 1024;

/// A peer that was asked to cache a page.
#[derive(Clone)]
pub struct RecentReader {
    pub contact: Contact,
    /// From the lowest to the highest key of the page.
    pub keys: Rectangle,
    pub direction: Direction,
    pub page_bytes: usize,
    /// The last write that the page reflects.
    pub sequence: Sequence,
    pub time: Instant,
    /// When it reported that it has the page.
    pub confirmation_time: Option<Instant>,
}

impl RecentReader {
    /// Returns true if later readers may be referred to this one. Age alone is no evidence: behind a
    /// long queue no reader has its page yet, and each miss makes the queue longer.
    fn has_page(&self, now: Instant, upload_bytes_per_second: u64) -> bool {
        let ages = get_reader_ages(self.page_bytes, upload_bytes_per_second);
        now >= self.time + ages.start
            && self.confirmation_time.is_some_and(|time| now < time + ages.end)
    }

    /// Returns true if this reader probably has the value of `row`.
    pub fn has_row(&self, row: &RowView) -> bool {
        row.sequence <= self.sequence && self.keys.contains_key(row.key)
    }
}

#[derive(Default)]
pub struct Delegation {
    readers: VecDeque<RecentReader>,
    sample_time: Instant,
    sampled_bytes: u64,
    bytes_per_second: f64,
}

impl Peer {
    /// Returns whether `reader` should cache the page of `query`, and a reader to refer it to.
    pub(super) fn plan_delegation(
        &self,
        query: &PageQuery,
        reader: Option<Contact>,
    ) -> (bool, Option<RecentReader>) {
        let limit = self.config.upload_bytes_per_second.filter(|_| query.reads_values);
        let Some((limit, reader)) = limit.zip(reader) else { return (false, None) };
        let sent_bytes =
            self.transport.get_counters().sent_bytes[TrafficClass::Foreground.get_counter_index()];
        let mut state = self.delegation.lock();
        let now = self.runtime.now();
        let elapsed = now.saturating_sub(state.sample_time).as_secs_f64();
        let added_bytes = sent_bytes.saturating_sub(state.sampled_bytes) as f64;
        let window = RATE_WINDOW.as_secs_f64();
        state.bytes_per_second =
            (state.bytes_per_second * window + added_bytes) / (window + elapsed);
        (state.sample_time, state.sampled_bytes) = (now, sent_bytes.max(state.sampled_bytes));
        let utilization = state.bytes_per_second / limit as f64;
        if utilization < REFERRAL_UTILIZATION {
            return (utilization >= CACHING_UTILIZATION, None);
        }
        let rectangle = query.get_rectangle();
        let is_useful = |earlier: &&RecentReader| {
            earlier.direction == query.direction
                && earlier.keys.overlaps(&rectangle)
                && earlier.has_page(now, limit)
        };
        let useful = state.readers.iter().rev().filter(is_useful);
        let candidates: Vec<_> = useful.take(CANDIDATE_READER_COUNT).collect();
        // The reader's own cache costs no transfer.
        let own = candidates.iter().find(|earlier| earlier.contact == reader);
        let chosen = own.or(candidates.get(self.runtime.generate_below(candidates.len())));
        let chosen = chosen.copied().cloned();
        drop(state);
        (true, chosen.filter(|earlier| !self.is_suspected(earlier.contact.id)))
    }

    /// Records that `reader` has the latest page that it had not confirmed.
    pub fn confirm_reader(&self, reader: PeerId) {
        let readers = &mut self.delegation.lock().readers;
        let is_unconfirmed = |earlier: &&mut RecentReader| {
            earlier.contact.id == reader && earlier.confirmation_time.is_none()
        };
        if let Some(earlier) = readers.iter_mut().rfind(is_unconfirmed) {
            earlier.confirmation_time = Some(self.runtime.now());
        }
    }

    pub(super) fn record_reader(&self, reader: RecentReader) {
        let readers = &mut self.delegation.lock().readers;
        // Under a very high rate, a full list would otherwise hold only readers that are too young.
        if readers.len() == MAX_READER_COUNT {
            readers.remove(self.runtime.generate_below(MAX_READER_COUNT));
        }
        readers.push_back(reader);
    }
}
