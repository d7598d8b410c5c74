//! When a holder refers a reader to other peers, and to which.
//!
//! Small values come in whole segments from the **cache** of an earlier reader. The fragments of large
//! ones come from [forwarders](crate::forwarders).

use std::{collections::VecDeque, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Contact, hotspot::HOME_UPLOAD_BYTES_PER_SECOND};

/// The fraction of the uplink that foreground traffic must use before readers are asked to cache.
const CACHING_UTILIZATION: f64 = 0.15;
/// The same for the demand, which one page in the last third of a second reaches on a home link.
const CACHING_DEMAND_FRACTION: f64 = 0.08;
/// The fraction from which readers are referred to each other. Below it, the queue at the uplink is
/// shorter than the handshakes and the slow start of a call to a cache.
const REFERRAL_UTILIZATION: f64 = 0.55;
/// The lower fraction from which they are referred while repair uses as much, so that it gets more.
const REPAIR_REFERRAL_UTILIZATION: f64 = 0.3;
/// The readers that a holder remembers once they have confirmed their page, and before. Behind a long
/// queue the unconfirmed ones are many, and must not displace those that could shorten it.
pub const MAX_READER_COUNT: usize = 1024;
/// See [`MAX_READER_COUNT`].
pub const MAX_ASKED_READER_COUNT: usize = 4096;
/// Fewer fragment bytes cost the holder less than the handshake with a forwarder costs the reader.
pub const MIN_FORWARDED_BYTES: usize = 2000;
/// The mean length of a page's rows from which it is forwarded. A reader names each row to a forwarder.
pub const MIN_FORWARDED_ROW_BYTES: usize = 4 << 10;

/// The time in which the weight of a page in the demand falls by a factor of e. A crowd shows in the
/// demand before its bytes have been sent, and stays there when other peers send them.
const DEMAND_WINDOW: Duration = Duration::from_millis(500);
/// The time for which referrals go on after a high demand. Near the threshold, some holders of a page would
/// otherwise name a cache while the others send their parts of the same segments.
const REFERRAL_PERIOD: Duration = Duration::from_secs(2);
/// The use of its uplink up to which a holder that names forwarders still sends fragments itself.
const TARGET_UTILIZATION: f64 = 0.7;
/// The least and the most of the uplink that those fragments get.
const SHARED_FRACTIONS: (f64, f64) = (0.02, 0.5);

/// The time over which the upload rate is averaged.
const RATE_WINDOW: Duration = Duration::from_secs(3);
/// An uplink without a limit is full if it has queued this much of its rate for a whole `RATE_WINDOW`.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(250);
/// The time for which the rate of a full uplink then counts as its capacity.
const CAPACITY_LIFETIME: Duration = Duration::from_secs(60);

/// The youngest readers that may be named at any scan rate. A scan uses 10, which should differ.
const MIN_CANDIDATE_COUNT: usize = 32;
/// The fraction of a reader's uplink that later readers take while it may be named.
const CACHE_UTILIZATION: f64 = 0.33;
/// The age at which a reader may have evicted its page or left.
const MAX_READER_AGE: Duration = Duration::from_secs(30);

/// The sender of a read, to which the holder may refer later readers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reader {
    /// Its id and address.
    pub contact: Contact,
    /// The rate of its uplink, or that of a home link if it knows none.
    pub uplink_bytes_per_second: u64,
    /// True if other peers can dial it without an introduction.
    pub is_reachable: bool,
}

/// A peer that sends what a page leaves out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Referral {
    /// An earlier reader.
    pub peer: Contact,
    /// `None` if `peer` is a cache, which sends only what it has.
    pub forwarding: Option<Forwarding>,
}

/// What a reader needs in order to use a forwarder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forwarding {
    /// The peers through which it gets a fragment that it lacks, nearest first. The last is the holder.
    pub upstreams: Vec<Contact>,
    /// The rate at which it is expected to send to this reader.
    pub bytes_per_second: u64,
}

/// The fragment bytes that the peers of a slot can send to each reader of a crowd.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PageShares {
    /// Those of the holder.
    pub holder_bytes: usize,
    /// Those of a spare with the same uplink, which sends nothing to forwarders.
    pub spare_bytes: usize,
}

/// What a peer has sent since it started, and what waits to be sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct UplinkCounters {
    /// The bytes sent for clients' requests.
    pub foreground_bytes: u64,
    /// The bytes sent for repair.
    pub repair_bytes: u64,
    /// The bytes sent in every class.
    pub total_bytes: u64,
    /// The bytes in the send queues.
    pub queued_bytes: u64,
}

/// The recent use of a peer's uplink.
#[derive(Debug, Default)]
pub struct UplinkMeter {
    last_sample: (Duration, UplinkCounters),
    foreground_rate: f64,
    repair_rate: f64,
    total_rate: f64,
    /// The bytes per second that this peer's slots would send if no reader were referred.
    demand_rate: f64,
    /// The pages per second in `demand_rate`, without the shortest.
    page_rate: f64,
    /// The end of the `REFERRAL_PERIOD`.
    referral_end: Duration,
    /// Since when every sample has had a long queue.
    queue_start: Option<Duration>,
    /// The rate of an uplink without a limit when it was last full, and that time.
    measured_capacity: Option<(f64, Duration)>,
}

impl UplinkMeter {
    /// Records `counters`. Returns the capacity in bytes per second, and the fraction of it that
    /// foreground traffic uses. Without a `limit` there is none unless the uplink was recently full.
    pub fn measure_utilization(
        &mut self,
        now: Duration,
        counters: UplinkCounters,
        limit: Option<u64>,
    ) -> Option<(f64, f64)> {
        let (last_time, last) = std::mem::replace(&mut self.last_sample, (now, counters));
        let window = RATE_WINDOW.as_secs_f64();
        let elapsed = now.saturating_sub(last_time);
        let update_rate = |rate: &mut f64, added_bytes: u64| {
            *rate = (*rate * window + added_bytes as f64) / (window + elapsed.as_secs_f64());
        };
        let foreground_bytes = counters.foreground_bytes.saturating_sub(last.foreground_bytes);
        update_rate(&mut self.foreground_rate, foreground_bytes);
        update_rate(&mut self.repair_rate, counters.repair_bytes.saturating_sub(last.repair_bytes));
        update_rate(&mut self.total_rate, counters.total_bytes.saturating_sub(last.total_bytes));
        let decay = (-elapsed.div_duration_f64(DEMAND_WINDOW)).exp();
        self.demand_rate *= decay;
        self.page_rate *= decay;
        // A queue also forms before one slow receiver, so a low rate is no evidence of the capacity.
        let rate = self.total_rate.max(HOME_UPLOAD_BYTES_PER_SECOND as f64);
        let has_queue = counters.queued_bytes as f64 >= rate * MIN_QUEUE_DELAY.as_secs_f64();
        self.queue_start =
            has_queue.then(|| self.queue_start.filter(|_| elapsed < RATE_WINDOW).unwrap_or(now));
        if self.queue_start.is_some_and(|start| now >= start + RATE_WINDOW) {
            self.measured_capacity = Some((rate, now));
        }
        self.measured_capacity.take_if(|(_, time)| now >= *time + CAPACITY_LIFETIME);
        let measured = self.measured_capacity.map(|(capacity, _)| capacity.max(rate));
        let capacity = limit.map(|limit| limit.max(1) as f64).or(measured)?;
        if self.demand_rate / capacity >= REFERRAL_UTILIZATION {
            self.referral_end = now + REFERRAL_PERIOD;
        }
        Some((capacity, self.foreground_rate / capacity))
    }

    /// Records a page of which the reader lacks `byte_count` bytes of this peer's slot.
    pub fn record_demand(&mut self, byte_count: usize) {
        self.demand_rate += byte_count as f64 / DEMAND_WINDOW.as_secs_f64();
        if byte_count >= MIN_FORWARDED_BYTES {
            self.page_rate += DEMAND_WINDOW.as_secs_f64().recip();
        }
    }

    /// Returns the bytes per second that this peer would send if it referred no reader.
    pub fn get_demand_rate(&self) -> f64 {
        self.demand_rate
    }

    /// Returns the bytes that an uplink of `capacity` can send for each page.
    pub fn compute_page_shares(&self, capacity: f64) -> PageShares {
        let (min_fraction, max_fraction) = SHARED_FRACTIONS;
        let free_fraction =
            TARGET_UTILIZATION - (self.foreground_rate + self.repair_rate) / capacity;
        let compute_share =
            |fraction: f64| (capacity * fraction / self.page_rate.max(1.0)) as usize;
        PageShares {
            holder_bytes: compute_share(free_fraction.clamp(min_fraction, max_fraction)),
            spare_bytes: compute_share(max_fraction),
        }
    }

    /// Returns true if an uplink of `capacity` was busy enough for caching at the last measurement.
    pub fn requires_caching(&self, capacity: f64) -> bool {
        self.foreground_rate / capacity >= CACHING_UTILIZATION
            || self.demand_rate / capacity >= CACHING_DEMAND_FRACTION
    }

    /// Returns true if it was busy enough for referrals.
    pub fn requires_referrals(&self, capacity: f64) -> bool {
        self.last_sample.0 < self.referral_end
            || self.foreground_rate / capacity >= REFERRAL_UTILIZATION
            || self.foreground_rate.min(self.repair_rate) / capacity >= REPAIR_REFERRAL_UTILIZATION
    }
}

/// Returns true if a holder may name a reader that confirmed a page of `page_bytes` at this `age`,
/// and after which `younger_count` others did. `upload_rate` stands for that reader's.
///
/// Each reader passes on about one page. Those of a very popular station must therefore be named for
/// longer than that takes, or its requests would arrive at once and wait for each other.
pub fn is_candidate_reader(
    age: Duration,
    younger_count: usize,
    page_bytes: usize,
    upload_rate: f64,
) -> bool {
    let is_young = age.as_secs_f64() * upload_rate * CACHE_UTILIZATION < page_bytes as f64;
    age < MAX_READER_AGE && (is_young || younger_count < MIN_CANDIDATE_COUNT)
}

/// Returns the time for which a holder does not name a reader again. If all 10 holders name it that
/// often, its uplink is full. A sudden crowd would otherwise queue at the first few readers.
pub fn compute_naming_interval(page_bytes: usize, upload_rate: f64) -> Duration {
    Duration::from_secs_f64(page_bytes as f64 / upload_rate)
}

/// Appends `reader`, and removes the oldest beyond `max_count`.
pub fn push_bounded<R>(readers: &mut VecDeque<R>, reader: R, max_count: usize) {
    readers.drain(..(readers.len() + 1).saturating_sub(max_count));
    readers.push_back(reader);
}
