//! Bounds the requests for blocks of all pages of one reader, so that their responses fit its downlink.
//!
//! The sources of a page together exceed a slow downlink several times, and its router drops what it
//! cannot buffer. The reader knows the length of each response, so it keeps one round trip and a short
//! queue outstanding, and sends a further request as a response arrives. The oldest page goes first,
//! because pages that shared the link would all end as late as the last.
//!
//! Every time is a reading of one monotonic clock. See `journal/slow-downlinks.md`.

use std::{collections::BTreeMap, time::Duration};

/// The queue that the outstanding responses may form in the router.
pub const QUEUE_DELAY: Duration = Duration::from_millis(50);
/// Requests that are sent together ask for at most this much time of the link, as their responses
/// arrive together.
const MAX_BURST: Duration = Duration::from_millis(60);
/// Further requests follow at up to this multiple of the link's rate.
const PACING_GAIN: f64 = 1.33;
/// The router keeps the order of packets. So once a response has arrived that was due this much
/// later than another, that one waits for its source or for a retransmission.
const MAX_REORDERING: Duration = Duration::from_millis(25);
/// A busy uplink lengthens the round trip, and so the window by this factor.
const BUSY_UPLINK_FACTOR: f64 = 1.35;
/// That applies only while the downlink carries less than this fraction of its capacity, and so has no queue.
const FULL_FRACTION: f64 = 0.9;
/// A page that has found no room precedes newer ones for this long, unless it asks again.
const WAITER_LIFETIME: Duration = Duration::from_millis(50);

/// What the reader has measured of its downlink.
#[derive(Clone, Copy, Debug)]
pub struct DownlinkState {
    /// The estimate of its capacity.
    pub bytes_per_second: f64,
    /// False if it is mostly idle, and so cannot be the cause of a late response.
    pub is_busy: bool,
    /// The recent rate of its bytes.
    pub used_bytes_per_second: f64,
    /// True if the reader has a backlog to send, which queues its requests in the router.
    pub is_uplink_busy: bool,
}

/// Identifies a request in a [`DownlinkWindow`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestId {
    /// When its response would arrive without any queue.
    due_time: Duration,
    sequence_number: u64,
}

/// The requests whose responses are expected to cross the downlink next.
#[derive(Debug, Default)]
pub struct DownlinkWindow {
    /// The rate that each would reach if it were repeated at every response.
    request_rates: BTreeMap<RequestId, f64>,
    request_count: u64,
    /// When the requests so far will have been paid for at the pacing rate.
    pacing_time: Duration,
    /// The latest due time of any answered request.
    answered_due_time: Duration,
    /// The start of the oldest page that waits for room, and when it last asked.
    waiter: Option<(Duration, Duration)>,
}

impl DownlinkWindow {
    /// Returns true if the page that began at `page_start` may send a request.
    pub fn poll_room(&mut self, page_start: Duration, link: DownlinkState, now: Duration) -> bool {
        self.waiter.take_if(|(start, time)| *start >= page_start || *time + WAITER_LIFETIME < now);
        if self.waiter.is_some() {
            return false;
        }
        let overtaken_time = self.answered_due_time.saturating_sub(MAX_REORDERING);
        let min_due_time = match link.is_busy {
            true => overtaken_time,
            false => overtaken_time.max(now.saturating_sub(QUEUE_DELAY)),
        };
        self.request_rates.retain(|id, _| id.due_time >= min_due_time);
        let is_full = link.used_bytes_per_second >= FULL_FRACTION * link.bytes_per_second;
        let factor = if link.is_uplink_busy && !is_full { BUSY_UPLINK_FACTOR } else { 1.0 };
        let has_room = self.request_rates.values().sum::<f64>() < factor * link.bytes_per_second
            && self.pacing_time < now + MAX_BURST.div_f64(PACING_GAIN);
        self.waiter = (!has_room).then_some((page_start, now));
        has_room
    }

    /// Adds a request for `byte_count` bytes from a source at a distance of `latency`, with or without room.
    pub fn insert_request(
        &mut self,
        byte_count: usize,
        latency: Duration,
        link: DownlinkState,
        now: Duration,
    ) -> RequestId {
        let pacing_s = byte_count as f64 / (link.bytes_per_second * PACING_GAIN);
        self.pacing_time = self.pacing_time.max(now) + Duration::from_secs_f64(pacing_s);
        self.request_count += 1;
        let id = RequestId { due_time: now + latency, sequence_number: self.request_count };
        self.request_rates.insert(id, byte_count as f64 / (latency + QUEUE_DELAY).as_secs_f64());
        id
    }

    /// Records that the response to request `id` has arrived at `now`.
    pub fn record_response(&mut self, id: RequestId, now: Duration) {
        self.answered_due_time = self.answered_due_time.max(id.due_time.min(now));
    }

    /// Removes a request that has ended in any way.
    pub fn remove_request(&mut self, id: RequestId) {
        self.request_rates.remove(&id);
    }

    /// Returns true if a recent response has shown that the downlink's queue is short.
    pub fn has_short_queue(&self, now: Duration) -> bool {
        now < self.answered_due_time + 3 * QUEUE_DELAY
    }
}
