//! Measures the client traffic of this holder, and reports it to the leaders of hot ranges.

use std::time::Duration;

use dorado_core::{
    HashInterval, KeyInterval, Rectangle,
    hotspot::PeerTraffic,
    quorum::DATA_FRAGMENT_COUNT,
    traffic::{MIN_BATCH_WRITES, TrafficMeter},
};
use dorado_runtime::Instant;

use super::Holder;
use crate::rpc::messages::{ProbeTraffic, StoreFragments, StoredFragment, TrafficReply};

const MAX_RESERVATION_COUNT: usize = 64;

#[derive(Default)]
pub struct Traffic {
    meter: TrafficMeter,
    period_start: Instant,
    /// True from the end of a period until its ranges have been checked.
    is_check_due: bool,
    /// The hot ranges that are about to give this peer a slot, and when each promise expires.
    reservations: Vec<(Rectangle, Instant)>,
    /// When the fraction of the uplink for redirects has paid for those sent so far.
    pub redirects_paid_until: Instant,
    /// See [`PeerTraffic::waiting_bytes`].
    waiting_bytes: u64,
}

/// Counts a waiting write in the peer's traffic until it is dropped.
pub struct WaitingGuard<'a>(&'a Holder, u64);

impl Drop for WaitingGuard<'_> {
    fn drop(&mut self) {
        self.0.traffic.lock().waiting_bytes -= self.1;
    }
}

impl Holder {
    /// Converts the meter's bytes per period to a load, in bytes per second.
    pub fn convert_to_load(&self, byte_count: f64) -> f64 {
        byte_count / self.timing.traffic_period.as_secs_f64()
    }

    /// Calls `access` with the meter, whose current period includes the present.
    pub fn access_meter<T>(&self, access: impl FnOnce(&mut TrafficMeter) -> T) -> T {
        let traffic = &mut *self.traffic.lock();
        let period = self.timing.traffic_period;
        let now = self.runtime.now();
        let elapsed_ns = now.saturating_sub(traffic.period_start).as_nanos();
        let ended_count = elapsed_ns / period.as_nanos().max(1);
        if ended_count > 0 {
            traffic.meter.end_periods(usize::try_from(ended_count).unwrap_or(usize::MAX));
            let excess_ns = elapsed_ns - ended_count * period.as_nanos();
            traffic.period_start = now - Duration::from_nanos(excess_ns as u64);
            traffic.is_check_due = true;
        }
        access(&mut traffic.meter)
    }

    /// Returns the recent load in `rectangle`.
    pub fn get_recent_load(&self, rectangle: &Rectangle) -> u64 {
        self.convert_to_load(self.access_meter(|meter| meter.get_recent_bytes(rectangle))) as u64
    }

    /// Counts the writes of `request`, whether or not they are refused. A repeated one counts once.
    /// With `is_batch_part` they count as a batch, however few they are.
    pub fn record_writes(&self, request: &StoreFragments, is_batch_part: bool) {
        let write_count =
            request.rows.0.len().max(if is_batch_part { MIN_BATCH_WRITES } else { 1 });
        self.access_meter(|meter| {
            for (key, fragment) in &request.rows.0 {
                let byte_count = match fragment {
                    StoredFragment::Data(_, data) => data.len(),
                    StoredFragment::Tombstone => 0,
                    StoredFragment::SentEarlier(_) => continue,
                };
                meter.record_write(key, byte_count as u64, write_count);
            }
        });
    }

    /// Counts a page of `span` with `value_bytes`, as if no cache had a part of it.
    pub fn record_read(&self, span: &KeyInterval, hashes: HashInterval, value_bytes: usize) {
        let byte_count = (value_bytes / DATA_FRAGMENT_COUNT) as u64;
        self.access_meter(|meter| meter.record_read(span, hashes, byte_count));
    }

    /// Returns true once for each period of the meter that has ended.
    pub fn take_ended_period(&self) -> bool {
        std::mem::take(&mut self.traffic.lock().is_check_due)
    }

    /// Counts a write of `byte_count` that waits for a moving partition, until the guard is dropped.
    pub fn count_waiting_write(&self, byte_count: u64) -> WaitingGuard<'_> {
        self.traffic.lock().waiting_bytes += byte_count;
        WaitingGuard(self, byte_count)
    }

    pub fn get_traffic(&self) -> PeerTraffic {
        let hot_slots = self.regions.list_hot_slots();
        let load = self
            .convert_to_load(self.access_meter(|meter| meter.get_last_bytes(&Rectangle::default())))
            as u64;
        let (Traffic { reservations, waiting_bytes, .. }, now) =
            (&mut *self.traffic.lock(), self.runtime.now());
        reservations.retain(|(reserved, expiry_time)| {
            now < *expiry_time && !hot_slots.iter().any(|held| held.overlaps(reserved))
        });
        PeerTraffic {
            load,
            hot_slot_count: (hot_slots.len() + reservations.len()) as u32,
            waiting_bytes: *waiting_bytes,
        }
    }

    /// Returns this peer's loads from before the reservation in `request`.
    pub fn handle_probe_traffic(&self, request: ProbeTraffic) -> TrafficReply {
        let load = self.get_load();
        let _order = self.reservations.lock();
        let traffic = self.get_traffic();
        let reservations = &mut self.traffic.lock().reservations;
        if let Some((rectangle, max_count)) = request.reservation
            && traffic.hot_slot_count <= max_count
            && reservations.len() < MAX_RESERVATION_COUNT
        {
            reservations.push((rectangle, self.runtime.now() + self.timing.reservation_lifetime));
        }
        TrafficReply { load, traffic }
    }
}
