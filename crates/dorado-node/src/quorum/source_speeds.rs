//! Estimates how fast each source of a page will send.
//!
//! A cold reader knows only what the holders' answers have just shown: their response times and
//! their free uplinks. A warm one also remembers the rates of earlier transfers.

use std::time::Duration;

use dorado_core::{
    Descriptor, KeyInterval, PeerId, SlotSet,
    block_schedule::SourceSpeed,
    downlink_meter::DownlinkMeter,
    downlink_window::{DownlinkState, DownlinkWindow},
    hotspot::HOME_UPLOAD_BYTES_PER_SECOND,
    quorum::SLOT_COUNT,
    referral::Referral,
};
use dorado_net::{CHUNK_BYTES, PathKind, TrafficClass};
use dorado_runtime::Instant;
use parking_lot::Mutex;

use super::Source;
use crate::{recent_map::RecentMap, ring::Ring, rpc::messages::SourceReport};

/// The peers whose rates are remembered.
const RATE_CAPACITY: usize = 1024;
/// The age at which a rate is forgotten, so that a source that was slow is tried again.
const RATE_LIFETIME: Duration = Duration::from_secs(60);
/// The time for which a report of a busy uplink counts.
const BUSY_LIFETIME: Duration = Duration::from_secs(10);
/// The weight of the newest transfer in a remembered rate.
const SAMPLE_WEIGHT: f64 = 0.5;
/// The latency of a source without an answer, as a multiple of its round trip, or else of the slowest
/// answer of the quorum.
const UNANSWERED_LATENCY_FACTOR: f64 = 1.5;
/// The same for one whose path is relayed, or that needs a handshake first.
const INDIRECT_LATENCY_FACTOR: f64 = 3.0;
/// A relayed source counts with at most this fraction of the usual rate. It also loads its relay.
const RELAYED_RATE_FRACTION: f64 = 0.25;
/// Without a report, a published uplink counts as partly used.
const UNREPORTED_UPLINK_DIVISOR: u64 = 2;
/// A holder that sends its part of a page in this time delays a read less than a second step would.
const MAX_INLINE_TRANSFER_TIME: Duration = Duration::from_millis(200);
/// A measured rate understates an uplink: it includes slow start, and this peer's shared downlink.
const MEASURED_RATE_FACTOR: f64 = 4.0;
/// The connections that one page may use: its holders, spares and forwarders, and their relays.
const PAGE_CONNECTION_COUNT: usize = 4 * SLOT_COUNT;
/// With room for fewer, a dial first waits for other connections to close, and then closes some that are in use.
const EVICTING_DIAL_LATENCY: Duration = Duration::from_millis(600);
/// A reader's own store.
const LOCAL_SPEED: SourceSpeed = SourceSpeed { latency: Duration::ZERO, bytes_per_second: 1e9 };

/// What the answers to one query show about their holders.
#[derive(Default)]
pub struct HolderReports {
    /// For each slot, the response time of its holder's first answer, and the report in it.
    pub reports: [Option<(Duration, SourceReport)>; SLOT_COUNT],
    /// The slots whose holders had no connection, so that their response times include a dial.
    pub dialled_slots: SlotSet,
    /// For each slot, the forwarder that its holder has named.
    pub forwarders: [Option<Referral>; SLOT_COUNT],
}

impl HolderReports {
    /// Returns the slots whose answers have left out their fragments.
    pub fn get_omitting_slots(&self) -> SlotSet {
        SlotSet::from_predicate(|index| {
            self.reports[index].as_ref().is_some_and(|(_, report)| report.omits_fragments)
        })
    }

    pub(super) fn get_slowest_latency(&self) -> Duration {
        self.reports.iter().flatten().map(|(latency, _)| *latency).max().unwrap_or_default()
    }

    /// Returns the keys whose fragments a spare may not have received yet.
    pub fn unite_unspared_keys(&self) -> Option<KeyInterval> {
        let intervals = self.reports.iter().flatten().map(|(_, report)| &report.unspared_keys);
        intervals.flatten().cloned().reduce(|first, second| first.extend(&second))
    }
}

/// What a reader has measured in earlier transfers.
pub struct SourceSpeeds {
    /// The seconds per byte of each peer, and when they were measured.
    rates: Mutex<RecentMap<PeerId, (f64, Instant)>>,
    /// Until when each holder counts as busy.
    busy_ends: Mutex<RecentMap<PeerId, Instant>>,
    downlink: Mutex<DownlinkMeter>,
    pub(super) window: Mutex<DownlinkWindow>,
}

impl Default for SourceSpeeds {
    fn default() -> SourceSpeeds {
        SourceSpeeds {
            rates: RecentMap::new(RATE_CAPACITY).into(),
            busy_ends: RecentMap::new(RATE_CAPACITY).into(),
            downlink: Mutex::default(),
            window: Mutex::default(),
        }
    }
}

pub(super) fn count_received_bytes(ring: &Ring) -> u64 {
    ring.rpc.get_traffic_counters().received_bytes[TrafficClass::Foreground.get_counter_index()]
}

fn find_median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}

impl SourceSpeeds {
    fn find_seconds_per_byte(&self, peer: PeerId, now: Instant) -> Option<f64> {
        let (seconds_per_byte, time) = *self.rates.lock().get(&peer)?;
        (now < time + RATE_LIFETIME).then_some(seconds_per_byte)
    }

    pub(super) fn record_transfer(&self, peer: PeerId, seconds_per_byte: f64, now: Instant) {
        let earlier = self.find_seconds_per_byte(peer, now).unwrap_or(seconds_per_byte);
        let mean = earlier + (seconds_per_byte - earlier) * SAMPLE_WEIGHT;
        self.rates.lock().insert(peer, (mean, now));
    }

    pub fn record_reports(&self, descriptor: &Descriptor, holders: &HolderReports, now: Instant) {
        for (slot, answer) in descriptor.slots.iter().zip(&holders.reports) {
            if answer.as_ref().is_some_and(|(_, report)| report.is_uplink_busy) {
                self.busy_ends.lock().insert(slot.contact.id, now + BUSY_LIFETIME);
            }
        }
    }

    /// Returns true if most holders of `descriptor` have recently reported a busy uplink.
    pub fn are_uplinks_busy(&self, descriptor: &Descriptor, now: Instant) -> bool {
        let busy_ends = &mut *self.busy_ends.lock();
        let ids = descriptor.slots.iter().map(|slot| slot.contact.id);
        ids.filter(|id| busy_ends.get(id).is_some_and(|end| now < *end)).count() > SLOT_COUNT / 2
    }

    /// Returns the slots whose holders should not be asked for `byte_count` bytes before the quorum,
    /// because they are relayed or suspected, or have a low published or measured rate.
    pub fn find_slow_slots(
        &self,
        ring: &Ring,
        descriptor: &Descriptor,
        byte_count: usize,
    ) -> SlotSet {
        let now = ring.runtime.now();
        let min_rate = byte_count as f64 / MAX_INLINE_TRANSFER_TIME.as_secs_f64();
        ring.get_suspected_slots(descriptor)
            | SlotSet::from_predicate(|index| {
                let peer = descriptor.slots[index].contact.id;
                let published =
                    ring.get_table().get_record(peer).and_then(|x| x.uplink_bytes_per_second);
                let measured = self.find_seconds_per_byte(peer, now).map(f64::recip);
                published.is_some_and(|rate| (rate as f64) < min_rate)
                    || measured.is_some_and(|rate| rate * MEASURED_RATE_FACTOR < min_rate)
                    || ring.rpc.find_path(peer) == Some(PathKind::Relayed)
            })
    }

    /// Returns the state of the downlink, if the transport has an estimate of it, and true if it is busy.
    pub(super) fn measure_downlink(&self, ring: &Ring) -> (Option<DownlinkState>, bool) {
        let counters = ring.rpc.get_traffic_counters();
        let received_bytes = counters.received_bytes[TrafficClass::Foreground.get_counter_index()];
        let meter = &mut *self.downlink.lock();
        let is_busy = meter.record_sample(ring.runtime.now(), received_bytes);
        let create_state = |rate: u64| DownlinkState {
            bytes_per_second: rate.max(1) as f64,
            is_busy,
            used_bytes_per_second: meter.get_bytes_per_second(),
            is_uplink_busy: counters.queued_bytes > CHUNK_BYTES as u64,
        };
        (counters.downlink_bytes_per_second.map(create_state), is_busy)
    }

    /// Returns the speed of each of `sources`, of which the first 14 are the holders.
    pub(super) fn estimate_speeds(
        &self,
        ring: &Ring,
        sources: &[Source],
        holders: &HolderReports,
    ) -> Vec<SourceSpeed> {
        let now = ring.runtime.now();
        let find_rate =
            |source: &Source| self.find_seconds_per_byte(source.holder.id, now).map(f64::recip);
        let slowest_latency = holders.get_slowest_latency();
        let free_rates =
            holders.reports.iter().flatten().filter_map(|(_, report)| report.free_bytes_per_second);
        let usual_free_rate = find_median(free_rates.map(|rate| rate as f64))
            .unwrap_or(HOME_UPLOAD_BYTES_PER_SECOND as f64);
        // Measured rates include this peer's downlink, which also limits the sources without one.
        let usual_rate =
            find_median(sources.iter().filter_map(find_rate)).unwrap_or(usual_free_rate);
        let estimate_speed = |(index, source): (usize, &Source)| {
            if source.holder.id == ring.get_id() {
                return LOCAL_SPEED;
            }
            let answer =
                holders.reports[source.fragment_index].as_ref().filter(|_| index < SLOT_COUNT);
            let free_rate = answer.and_then(|(_, report)| report.free_bytes_per_second);
            let find_published_rate = || {
                let rate = ring.get_table().get_record(source.holder.id)?.uplink_bytes_per_second?;
                Some(rate / UNREPORTED_UPLINK_DIVISOR)
            };
            let free_rate = free_rate.or_else(find_published_rate);
            let free_rate = free_rate.map_or(f64::INFINITY, |rate| rate.max(1) as f64);
            let path = ring.rpc.find_path(source.holder.id);
            // Only a holder that was connected has shown its queue, by its response time or its silence.
            let has_shown_queue =
                index < SLOT_COUNT && !holders.dialled_slots.contains(source.fragment_index);
            let queue_latency = if has_shown_queue { slowest_latency } else { Duration::ZERO };
            let latency = match (answer, ring.rpc.find_round_trip(source.holder.id)) {
                (Some(_), Some(round_trip)) if !has_shown_queue => round_trip,
                (Some((latency, _)), _) => *latency,
                (None, Some(round_trip)) => {
                    round_trip.max(queue_latency).mul_f64(UNANSWERED_LATENCY_FACTOR)
                }
                (None, None) if path == Some(PathKind::Direct) => {
                    slowest_latency.mul_f64(UNANSWERED_LATENCY_FACTOR)
                }
                (None, None) => slowest_latency.mul_f64(INDIRECT_LATENCY_FACTOR),
            };
            let free_rate = match path {
                Some(PathKind::Relayed) => free_rate.min(usual_rate * RELAYED_RATE_FRACTION),
                _ => free_rate,
            };
            let bytes_per_second = find_rate(source).unwrap_or(usual_rate).min(free_rate);
            SourceSpeed { latency, bytes_per_second }
        };
        sources.iter().enumerate().map(estimate_speed).collect()
    }
}

/// Adds to `speeds` the time that each of `sources` without a connection waits for this peer's connection limit.
pub(super) fn adjust_for_connection_limit(
    ring: &Ring,
    holders: &HolderReports,
    sources: &[Source],
    speeds: &mut [SourceSpeed],
) {
    let required_count = PAGE_CONNECTION_COUNT.min(ring.get_table().estimate_peer_count());
    if ring.rpc.get_connection_capacity() >= required_count {
        return;
    }
    for (index, (Source { holder, .. }, speed)) in sources.iter().zip(speeds).enumerate() {
        // A holder may have answered through a proxy.
        let has_answered = holders.reports.get(index).is_some_and(Option::is_some);
        if holder.id != ring.get_id() && !has_answered && !ring.is_connected(holder.id) {
            speed.latency += EVICTING_DIAL_LATENCY;
        }
    }
}
