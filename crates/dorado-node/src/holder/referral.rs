//! Refers readers of a popular interval to its recent readers.
//!
//! A popular station outgrows the uplinks of its 14 holders, and would leave them nothing for
//! repair. So a busy holder still sends its digests, but names a recent reader instead of sending
//! the entries and fragments that this reader has, and a forwarder for large fragments that it lacks. The
//! digests decide the version and the value hash checks the bytes, so a cache can cost time but
//! never changes an answer.

use std::collections::VecDeque;

use dorado_core::{
    Contact, Direction, Entry, Rectangle, WriteId,
    page::PageQuery,
    referral::{
        CACHING_UTILIZATION, ForwarderPool, MAX_ASKED_READER_COUNT, MAX_READER_COUNT,
        MIN_FORWARDED_FRAGMENT_BYTES, Referral, UplinkCounters, UplinkMeter,
        compute_naming_interval, is_candidate_reader, push_bounded,
    },
    repair_policy::Risk,
};
use dorado_net::TrafficClass;
use dorado_runtime::Instant;
use dorado_storage::{RowView, Sequence};

use super::Holder;
use crate::rpc::messages::ConfirmCaching;

/// The fraction of a full uplink that a further response gets.
const MIN_FREE_FRACTION: f64 = 0.1;
/// The fraction of the uplink from which queues, and not rates, set the time of a scan.
const BUSY_UTILIZATION: f64 = 0.7;
/// The backlog that shows the same at once. The utilization is a mean over seconds.
const BUSY_BACKLOG_SECONDS: f64 = 0.5;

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
}

struct ConfirmedReader {
    reader: RecentReader,
    confirmation_time: Instant,
    /// When it may be named again.
    next_time: Instant,
}

/// The referral of a page that is being built.
pub struct ReferralPlan {
    cache: RecentReader,
    forwarder: Option<Contact>,
    forwarded_writes: Vec<WriteId>,
    forwarded_bytes: usize,
    upload_rate: f64,
}

impl ReferralPlan {
    /// Returns true if the named reader probably has the value of `row`.
    pub fn is_cached(&self, row: &RowView) -> bool {
        row.sequence <= self.cache.sequence && self.cache.keys.contains_key(row.key)
    }

    /// Leaves the fragment of `entry` to the forwarder, and returns true, if that is worth a call.
    pub fn forward_fragment(&mut self, entry: &Entry) -> bool {
        let length = entry.get_fragment_length();
        let is_forwarded = self.forwarder.is_some() && length >= MIN_FORWARDED_FRAGMENT_BYTES;
        if is_forwarded {
            self.forwarded_writes.push(entry.version.write_id);
            self.forwarded_bytes += length;
        }
        is_forwarded
    }
}

#[derive(Default)]
pub struct Referrals {
    asked_readers: VecDeque<RecentReader>,
    /// Only these are named. Age alone is no evidence: behind a long queue no reader has its page yet,
    /// and each miss makes the queue longer.
    readers: VecDeque<ConfirmedReader>,
    forwarders: ForwarderPool<Contact>,
    uplink: UplinkMeter,
}

impl Holder {
    /// Returns the capacity of the uplink, and the fraction of it that foreground traffic uses.
    fn measure_uplink(&self) -> Option<(f64, f64)> {
        let traffic = self.ring.rpc.get_traffic_counters();
        let limit = self.ring.get_uplink_rate();
        let counters = UplinkCounters {
            foreground_bytes: traffic.sent_bytes[TrafficClass::Foreground.get_counter_index()],
            repair_bytes: traffic.sent_bytes[TrafficClass::Repair(Risk::Low).get_counter_index()],
            total_bytes: traffic.sent_bytes.iter().sum(),
            queued_bytes: traffic.queued_bytes,
        };
        self.referrals.lock().uplink.measure_utilization(self.runtime.now(), counters, limit)
    }

    /// Returns the bytes per second that a further response would get, and true if the uplink is busy.
    pub(super) fn measure_free_uplink(&self) -> Option<(u64, bool)> {
        let (capacity, utilization) = self.measure_uplink()?;
        let free_rate = capacity * (1.0 - utilization).max(MIN_FREE_FRACTION);
        let has_backlog = self.count_backlog_bytes() as f64 >= capacity * BUSY_BACKLOG_SECONDS;
        Some((free_rate as u64, has_backlog || utilization >= BUSY_UTILIZATION))
    }

    /// Returns whether `reader` should cache the page of `query`, and the peers to refer it to.
    pub(super) fn plan_referral(
        &self,
        query: &PageQuery,
        reader: Option<Contact>,
    ) -> (bool, Option<ReferralPlan>) {
        let Some(reader) = reader.filter(|_| query.reads_values) else { return (false, None) };
        let Some((upload_rate, utilization)) = self.measure_uplink() else { return (false, None) };
        let mut state = self.referrals.lock();
        let now = self.runtime.now();
        if !state.uplink.requires_referrals(upload_rate) {
            return (utilization >= CACHING_UTILIZATION, None);
        }
        let rectangle = query.get_rectangle();
        let mut candidates = Vec::new();
        let Referrals { readers, forwarders, .. } = &mut *state;
        for (index, confirmed) in readers.iter().enumerate().rev() {
            let ConfirmedReader { reader: earlier, confirmation_time, next_time } = confirmed;
            let age = now.saturating_sub(*confirmation_time);
            if (now >= *next_time || earlier.contact == reader)
                && is_candidate_reader(age, candidates.len(), earlier.page_bytes, upload_rate)
                && earlier.direction == query.direction
                && earlier.keys.overlaps(&rectangle)
                && !self.ring.is_suspected(earlier.contact.id)
            {
                candidates.push(index);
            }
        }
        let get_contact = |index: &usize| readers[*index].reader.contact;
        let draw_candidate = || candidates.get(self.runtime.generate_below(candidates.len()));
        // The reader's own cache costs no transfer, and no further call if the holder sends the rest.
        let own = candidates.iter().find(|index| get_contact(index) == reader);
        let spare = draw_candidate().filter(|_| own.is_none()).map(get_contact);
        let forwarder = spare.and_then(|spare| forwarders.choose_forwarder(now, spare));
        let cache = own.or(draw_candidate()).map(|&index| {
            let ConfirmedReader { reader: cache, next_time, .. } = &mut readers[index];
            if own.is_none() {
                *next_time = now + compute_naming_interval(cache.page_bytes, upload_rate);
            }
            cache.clone()
        });
        drop(state);
        let plan = cache.map(|cache| {
            let forwarder = forwarder.filter(|forwarder| !self.ring.is_suspected(forwarder.id));
            ReferralPlan {
                cache,
                forwarder,
                forwarded_writes: Vec::new(),
                forwarded_bytes: 0,
                upload_rate,
            }
        });
        (true, plan)
    }

    /// Returns the referral of a finished page.
    pub(super) fn finish_referral(&self, plan: ReferralPlan) -> Referral {
        let forwarder = plan.forwarder.filter(|_| plan.forwarded_bytes > 0);
        if let Some(forwarder) = forwarder {
            let forwarders = &mut self.referrals.lock().forwarders;
            let now = self.runtime.now();
            forwarders.charge_forwarder(now, forwarder, plan.forwarded_bytes, plan.upload_rate);
        }
        Referral {
            cache: plan.cache.contact,
            forwarder: forwarder.map(|peer| (peer, plan.forwarded_writes)),
        }
    }

    /// Records that a reader has cached the keys in `request`, of the last page that it got of them.
    pub fn handle_confirm_caching(&self, request: ConfirmCaching) {
        let Referrals { asked_readers, readers, .. } = &mut *self.referrals.lock();
        let is_confirmed = |asked: &RecentReader| {
            asked.contact.id == request.reader && asked.keys.overlaps(&request.keys)
        };
        let index = asked_readers.iter().rposition(is_confirmed);
        if let Some(mut reader) = index.and_then(|index| asked_readers.remove(index)) {
            reader.keys.interval = reader.keys.interval.intersect(&request.keys.interval);
            let now = self.runtime.now();
            let confirmed = ConfirmedReader { reader, confirmation_time: now, next_time: now };
            push_bounded(readers, confirmed, MAX_READER_COUNT);
        }
    }

    pub(super) fn record_reader(&self, reader: RecentReader) {
        push_bounded(&mut self.referrals.lock().asked_readers, reader, MAX_ASKED_READER_COUNT);
    }
}
