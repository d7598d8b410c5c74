//! How much a station may write, and which stations are suspended.

use std::{collections::BTreeSet, fmt, num::NonZeroU64, time::Duration};

use serde::{Deserialize, Serialize};

/// The stations that may be suspended at once. Every peer stores their names.
pub const MAX_SUSPENDED_STATION_COUNT: usize = 1024;

/// A token bucket that holds `byte_count` bytes, and refills in `period_s` seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriteRate {
    /// The bytes of keys and values in one period.
    pub byte_count: NonZeroU64,
    /// The length of the period.
    pub period_s: NonZeroU64,
}

impl WriteRate {
    /// Returns the bytes that are earned in `elapsed`.
    pub fn compute_earned_bytes(self, elapsed: Duration) -> f64 {
        let period_count = elapsed.as_secs_f64() / self.period_s.get() as f64;
        period_count * self.byte_count.get() as f64
    }

    /// Returns the whole seconds in which `byte_count` bytes are earned, from 1 to one period.
    pub fn compute_wait_s(self, byte_count: u64) -> u64 {
        let byte_seconds = u128::from(byte_count) * u128::from(self.period_s.get());
        let wait_s = byte_seconds.div_ceil(self.byte_count.get().into());
        wait_s.clamp(1, self.period_s.get().into()) as u64
    }
}

impl fmt::Display for WriteRate {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} bytes in {} s", self.byte_count, self.period_s)
    }
}

/// The part of the network's policy that limits stations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StationLimits {
    /// The rate of each station whose credential has none.
    pub default_rate: Option<WriteRate>,
    /// The stations whose credentials write nothing.
    pub suspended_stations: BTreeSet<String>,
}
