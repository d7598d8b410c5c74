//! The load half of the distribution model: what peers store, and how fast that grows.
//!
//! Every figure is relative to the network's mean, which each peer learns by gossip. Decisions use
//! the load that recent writes predict, so that capacity arrives before the data.

use std::{collections::VecDeque, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Key, KeyInterval, Rectangle};

/// The fraction of its own load that a peer of the median weight mixes into its estimate at each exchange.
const OWN_FRACTION: f32 = 0.05;
/// A trend is measured and forecast over at most this time.
const MAX_TREND_PERIOD: Duration = Duration::from_secs(900);
/// The batches of writes that a peer remembers.
const HISTORY_LENGTH: usize = 256;
/// A rate is measured over at least this time, so that one burst does not count as a trend.
const MIN_RATE_PERIOD: Duration = Duration::from_secs(1);

/// A peer's capacity, in percent of the median peer's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Weight(u16);

impl Default for Weight {
    fn default() -> Weight {
        Weight(100)
    }
}

impl Weight {
    /// Traffic grows with stored bytes, and a large disk does not come with a faster link.
    const MAX_PERCENT: u64 = 400;

    /// Returns the weight of a peer with `capacity_bytes`, where the median is `median_bytes`.
    pub fn from_capacity(capacity_bytes: u64, median_bytes: u64) -> Weight {
        let percent = capacity_bytes.saturating_mul(100) / median_bytes.max(1);
        Weight(percent.clamp(1, Weight::MAX_PERCENT) as u16)
    }

    /// Returns `bytes` as they would load a peer of the median capacity.
    pub fn normalize(self, bytes: u64) -> f32 {
        bytes as f32 * 100.0 / f32::from(self.0.max(1))
    }
}

/// A load and its trend, for a peer of the median capacity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadLevel {
    /// The bytes of its slots.
    pub bytes: f32,
    /// The rate of recent writes to them.
    pub bytes_per_second: f32,
}

impl LoadLevel {
    /// Returns the bytes after `seconds` at the present rate.
    pub fn forecast_bytes(self, seconds: f32) -> f32 {
        self.bytes + self.bytes_per_second * seconds
    }

    /// Returns the seconds in which the bytes grow by `fraction`.
    pub fn compute_growth_seconds(self, fraction: f32) -> f32 {
        (fraction * self.bytes / self.bytes_per_second.max(1.0)).min(MAX_TREND_PERIOD.as_secs_f32())
    }

    /// Returns true if the bytes grow by over 3% a minute, so that an estimate of them ages quickly.
    pub fn is_growing_fast(self) -> bool {
        self.forecast_bytes(60.0) > 1.03 * self.bytes
    }

    fn mix_level(self, other: LoadLevel, other_fraction: f32) -> LoadLevel {
        let mix = |own: f32, other: f32| own + (other - own) * other_fraction;
        LoadLevel {
            bytes: mix(self.bytes, other.bytes),
            bytes_per_second: mix(self.bytes_per_second, other.bytes_per_second),
        }
    }
}

/// One peer's estimate of the mean load of all peers.
///
/// Partners average their estimates, and each mixes in a little of its own load. An estimate is thus
/// a mean over some hundred peers, and forgets the peers that have left.
///
/// That alone would lag behind writes. So each peer also adds the bytes by which writes have changed its
/// own slots, and the averaging spreads them. Unlike an extrapolation, that ends with the writes.
#[derive(Clone, Copy, Debug, Default)]
pub struct MeanLoad {
    /// The estimate, and the peer's `growth_bytes` when it was made.
    last_estimate: Option<(LoadLevel, i64)>,
}

impl MeanLoad {
    /// Returns the estimate, which is 0 before the first exchange. `growth_bytes` are the net bytes that
    /// writes have added to this peer's slots so far.
    pub fn get_level(&self, growth_bytes: i64) -> LoadLevel {
        self.last_estimate.map_or_else(LoadLevel::default, |(level, included_bytes)| LoadLevel {
            bytes: (level.bytes + (growth_bytes - included_bytes) as f32).max(0.0),
            ..level
        })
    }

    /// Merges the estimate of a partner that was chosen regardless of its position.
    ///
    /// `own_load` counts by `own_weight`, because one slot on a small peer makes its load very high.
    pub fn merge_estimate(
        &mut self,
        partner: LoadLevel,
        own_load: LoadLevel,
        own_weight: Weight,
        growth_bytes: i64,
    ) {
        let is_valid = |number: f32| (0.0..u64::MAX as f32).contains(&number);
        if is_valid(partner.bytes) && is_valid(partner.bytes_per_second) {
            let partner_fraction = if self.last_estimate.is_some() { 0.5 } else { 1.0 };
            let level = self.get_level(growth_bytes).mix_level(partner, partner_fraction);
            let own_fraction = OWN_FRACTION / own_weight.normalize(1);
            self.last_estimate = Some((level.mix_level(own_load, own_fraction), growth_bytes));
        }
    }
}

/// One batch of writes.
#[derive(Clone, Debug)]
pub struct RecentWrite {
    /// When it was committed.
    pub time: Duration,
    /// One of its keys.
    pub key: Key,
    /// The bytes that it added to a slot.
    pub slot_bytes: u64,
}

/// A holder's last writes. Their number is fixed, so the period adapts to the rate.
#[derive(Debug, Default)]
pub struct WriteHistory {
    writes: VecDeque<RecentWrite>,
}

impl WriteHistory {
    /// Records a batch, and forgets the oldest.
    pub fn record_write(&mut self, write: RecentWrite) {
        if self.writes.len() == HISTORY_LENGTH {
            self.writes.pop_front();
        }
        self.writes.push_back(write);
    }

    /// Forgets the batches in `rectangle`, whose further writes go to another peer.
    pub fn remove_writes(&mut self, rectangle: &Rectangle) {
        self.writes.retain(|write| !rectangle.contains_key(&write.key));
    }

    /// Iterates over the recent batches in `interval`, newest first.
    pub fn list_writes(
        &self,
        interval: &KeyInterval,
        now: Duration,
    ) -> impl Iterator<Item = &RecentWrite> {
        let old_count = self.writes.partition_point(|write| write.time + MAX_TREND_PERIOD <= now);
        self.writes.range(old_count..).rev().filter(|write| interval.contains_key(&write.key))
    }

    /// Returns the bytes per second that were written to `interval`. It falls once writes stop.
    pub fn compute_rate(&self, interval: &KeyInterval, now: Duration) -> u64 {
        let mut byte_count = 0;
        let mut start = now;
        let mut oldest_bytes = 0;
        for write in self.list_writes(interval, now) {
            // The oldest batch only marks the start of the period.
            (byte_count, oldest_bytes, start) =
                (byte_count + oldest_bytes, write.slot_bytes, write.time);
        }
        (byte_count as f64 / now.saturating_sub(start).max(MIN_RATE_PERIOD).as_secs_f64()) as u64
    }
}
