//! Refers readers of a popular interval to its recent readers.
//!
//! A popular station outgrows the uplinks of its 14 holders, and would leave them nothing for
//! repair. So a busy holder still sends its digests, but names a cache instead of sending segments of
//! small values, and a forwarder instead of sending large fragments. The digests decide the version and
//! the value hash checks the bytes, so such a peer can cost time but never changes an answer.

use std::collections::VecDeque;

use dorado_core::{
    Contact, Descriptor, Direction, Rectangle,
    forwarders::{ForwarderPool, ForwardingRequest},
    page::{MEAN_SEGMENT_ENTRIES, PageQuery},
    referral::{
        Forwarding, MAX_ASKED_READER_COUNT, MAX_READER_COUNT, MIN_FORWARDED_BYTES,
        MIN_FORWARDED_ROW_BYTES, PageShares, Reader, Referral, UplinkCounters, UplinkMeter,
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
/// The fraction of the uplink up to which a holder that names a cache sends the fragments of the first
/// and the last segment itself. The reader would otherwise need another round trip for them.
const MAX_EDGE_UTILIZATION: f64 = 0.3;

/// A page that a reader has got.
#[derive(Clone)]
pub struct RecentReader {
    pub reader: Reader,
    /// From the lowest to the highest key of the page.
    pub keys: Rectangle,
    pub direction: Direction,
    pub page_bytes: usize,
    pub row_count: usize,
    /// The last write that the page reflects.
    pub sequence: Sequence,
}

impl RecentReader {
    pub fn has_large_rows(&self) -> bool {
        self.page_bytes >= self.row_count * MIN_FORWARDED_ROW_BYTES
    }
}

struct ConfirmedReader {
    reader: RecentReader,
    confirmation_time: Instant,
    /// When it may be named again.
    next_time: Instant,
}

/// The cache that a page will name.
pub struct CachePlan {
    cache: RecentReader,
    /// True if the page has the fragments of each segment that the cache does not have as a whole.
    pub sends_edges: bool,
}

impl CachePlan {
    /// Returns true if the named reader probably has the value of `row`.
    pub fn is_cached(&self, row: &RowView) -> bool {
        row.sequence <= self.cache.sequence && self.cache.keys.contains_key(row.key)
    }
}

/// What a holder has decided for a page before it has read the rows.
pub struct ReferralPlan {
    pub requests_caching: bool,
    pub cache: Option<CachePlan>,
    /// A reader that lacks more than the holder's share gets a forwarder.
    pub shares: Option<PageShares>,
    upload_rate: f64,
}

#[derive(Default)]
pub struct Referrals {
    asked_readers: VecDeque<RecentReader>,
    /// Only these are named. Age alone is no evidence: behind a long queue no reader has its page yet,
    /// and each miss makes the queue longer.
    readers: VecDeque<ConfirmedReader>,
    forwarders: ForwarderPool,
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

    /// Returns how the page of `query` is referred, or `None` if the capacity of the uplink is unknown.
    pub(super) fn plan_referral(&self, query: &PageQuery, reader: Contact) -> Option<ReferralPlan> {
        let (upload_rate, _) = self.measure_uplink()?;
        let Referrals { readers, uplink, .. } = &mut *self.referrals.lock();
        let now = self.runtime.now();
        if !uplink.requires_referrals(upload_rate) {
            let requests_caching = uplink.requires_caching(upload_rate);
            return Some(ReferralPlan { requests_caching, cache: None, shares: None, upload_rate });
        }
        let rectangle = query.get_rectangle();
        let mut candidates = Vec::new();
        for (index, confirmed) in readers.iter().enumerate().rev() {
            let ConfirmedReader { reader: earlier, confirmation_time, next_time } = confirmed;
            let age = now.saturating_sub(*confirmation_time);
            if (now >= *next_time || earlier.reader.contact == reader)
                && is_candidate_reader(age, candidates.len(), earlier.page_bytes, upload_rate)
                && earlier.direction == query.direction
                && earlier.keys.overlaps(&rectangle)
                && !self.ring.is_suspected(earlier.reader.contact.id)
            {
                candidates.push(index);
            }
        }
        let draw_candidate = || candidates.get(self.runtime.generate_below(candidates.len()));
        // The reader's own cache costs no transfer, and no further call if the holder sends the rest.
        let own = candidates.iter().find(|index| readers[**index].reader.reader.contact == reader);
        let cache = own.or(draw_candidate()).map(|&index| {
            let ConfirmedReader { reader: cache, next_time, .. } = &mut readers[index];
            if own.is_none() {
                *next_time = now + compute_naming_interval(cache.page_bytes, upload_rate);
            }
            let edge_fraction = 2.0 * MEAN_SEGMENT_ENTRIES as f64 / cache.row_count as f64;
            let edge_rate = uplink.get_demand_rate() * edge_fraction.min(1.0);
            let sends_edges = own.is_none() && edge_rate < upload_rate * MAX_EDGE_UTILIZATION;
            CachePlan { cache: cache.clone(), sends_edges }
        });
        let shares = Some(uplink.compute_page_shares(upload_rate));
        Some(ReferralPlan { requests_caching: true, cache, shares, upload_rate })
    }

    /// Records `page`, of whose fragments in `slot_index` the reader lacks `lacking_bytes`, and returns its referral.
    pub(super) fn finish_referral(
        &self,
        plan: ReferralPlan,
        page: RecentReader,
        (descriptor, slot_index): (&Descriptor, usize),
        lacking_bytes: usize,
    ) -> Option<Referral> {
        let Referrals { asked_readers, forwarders, uplink, .. } = &mut *self.referrals.lock();
        let now = self.runtime.now();
        uplink.record_demand(lacking_bytes);
        let name_forwarder = || {
            plan.shares.filter(|shares| {
                page.has_large_rows()
                    && lacking_bytes > MIN_FORWARDED_BYTES.max(shares.holder_bytes)
            })?;
            let (reader, keys) = (page.reader.contact.id, &page.keys.interval);
            let request = ForwardingRequest {
                reader,
                slot_index,
                keys,
                byte_count: lacking_bytes,
                upload_rate: plan.upload_rate,
            };
            let is_excluded =
                |peer| descriptor.find_slot(peer).is_some() || self.ring.is_suspected(peer);
            let mut forwarder = forwarders.assign_forwarder(now, &request, is_excluded)?;
            forwarder.upstreams.push(self.ring.get_contact());
            let forwarding = Forwarding {
                bytes_per_second: forwarder.estimate_reader_rate(now, lacking_bytes),
                upstreams: forwarder.upstreams,
            };
            Some(Referral { peer: forwarder.reader.contact, forwarding: Some(forwarding) })
        };
        let name_cache =
            |plan: &CachePlan| Referral { peer: plan.cache.reader.contact, forwarding: None };
        let referral = plan.cache.as_ref().map(name_cache).or_else(name_forwarder);
        if plan.requests_caching && page.has_large_rows() {
            forwarders.record_reader(now, page.reader, page.keys.interval);
        } else if plan.requests_caching {
            push_bounded(asked_readers, page, MAX_ASKED_READER_COUNT);
        }
        referral
    }

    /// Records that a reader has cached the keys in `request`, of the last page that it got of them.
    pub fn handle_confirm_caching(&self, request: ConfirmCaching) {
        let Referrals { asked_readers, readers, .. } = &mut *self.referrals.lock();
        let is_confirmed = |asked: &RecentReader| {
            asked.reader.contact.id == request.reader && asked.keys.overlaps(&request.keys)
        };
        let index = asked_readers.iter().rposition(is_confirmed);
        if let Some(mut reader) = index.and_then(|index| asked_readers.remove(index)) {
            reader.keys.interval = reader.keys.interval.intersect(&request.keys.interval);
            let now = self.runtime.now();
            let confirmed = ConfirmedReader { reader, confirmation_time: now, next_time: now };
            push_bounded(readers, confirmed, MAX_READER_COUNT);
        }
    }
}
