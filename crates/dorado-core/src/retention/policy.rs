//! The operator's periods, and the cutoffs that they permit at a time.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::Cutoffs;
use crate::{
    KeyInterval, packing,
    reading_key::split_station,
    station_limits::{MAX_SUSPENDED_STATION_COUNT, StationLimits},
};

/// The stations of a policy that may have a period of their own.
pub(super) const MAX_STATION_PERIOD_COUNT: usize = 64;
/// The length of such a station. It occurs twice in the descriptor of a range that contains it.
const MAX_STATION_BYTES: usize = 128;
/// The encoded length of a policy. With its signature and in base64, it fits an admin request of 64 KiB.
const MAX_POLICY_BYTES: usize = 49_000;
/// The shortest period, in seconds.
const MIN_PERIOD_S: u64 = 60;
/// The holders of a range whose clocks must have passed a cutoff's period.
pub const CLOCK_QUORUM: usize = 9;
/// Each rise of a cutoff takes an epoch, so it rises this often per period, and at least daily.
const RISES_PER_PERIOD: u64 = 16;
const DAY_S: u64 = 24 * 60 * 60;

/// Why a policy is not valid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PolicyError {
    /// This many stations have a period of their own.
    #[error("{0} stations have a period of their own, the limit is {MAX_STATION_PERIOD_COUNT}")]
    TooManyStations(usize),
    /// No period can be set for this name.
    #[error("station {0:?} must have 1 to {MAX_STATION_BYTES} bytes and no `/`")]
    InvalidStation(String),
    /// A period has this many seconds.
    #[error("a period of {0} s is below {MIN_PERIOD_S} s")]
    ShortPeriod(u64),
    /// This many stations are suspended.
    #[error(
        "{0} stations are suspended, the limit is {MAX_SUSPENDED_STATION_COUNT}: revoke some instead"
    )]
    TooManySuspensions(usize),
    /// The encoded policy has this many bytes.
    #[error(
        "the policy has {0} bytes, the limit is {MAX_POLICY_BYTES}: revoke suspended stations with long names, and resume them"
    )]
    TooLarge(usize),
}

/// How long readings are kept, whether they have spares, and what stations may write.
/// A period is in seconds, and `None` is for ever.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionPolicy {
    /// The policy with the highest serial number applies.
    pub serial: u64,
    /// The period of every station that is not in `station_periods_s`.
    pub default_period_s: Option<u64>,
    /// The stations with a period of their own.
    pub station_periods_s: BTreeMap<String, Option<u64>>,
    /// True if no peer keeps spares. That doubles the space for values, but storms then lose ranges, so
    /// it is only for a network without churn. See `journal/admission.md`.
    #[serde(default)]
    pub disables_spares: bool,
    /// The default rate, and the suspended stations.
    #[serde(default)]
    pub station_limits: StationLimits,
}

fn get_rise_s(period_s: u64) -> u64 {
    (period_s / RISES_PER_PERIOD).clamp(1, DAY_S)
}

impl RetentionPolicy {
    /// Fails if a period, a station's name, the number of stations or the size is out of bounds.
    pub fn validate(&self) -> Result<(), PolicyError> {
        let suspended_count = self.station_limits.suspended_stations.len();
        if suspended_count > MAX_SUSPENDED_STATION_COUNT {
            return Err(PolicyError::TooManySuspensions(suspended_count));
        }
        let encoded_bytes = packing::encode(self).len();
        if encoded_bytes > MAX_POLICY_BYTES {
            return Err(PolicyError::TooLarge(encoded_bytes));
        }
        let mut stations = self.station_periods_s.keys();
        if stations.len() > MAX_STATION_PERIOD_COUNT {
            return Err(PolicyError::TooManyStations(stations.len()));
        }
        let is_valid =
            |name: &str| (1..=MAX_STATION_BYTES).contains(&name.len()) && !name.contains('/');
        if let Some(station) = stations.find(|name| !is_valid(name)) {
            return Err(PolicyError::InvalidStation(station.clone()));
        }
        let short_period_s = self.list_periods().find(|period_s| *period_s < MIN_PERIOD_S);
        short_period_s.map_or(Ok(()), |period_s| Err(PolicyError::ShortPeriod(period_s)))
    }

    fn list_periods(&self) -> impl Iterator<Item = u64> {
        self.station_periods_s.values().chain([&self.default_period_s]).flatten().copied()
    }

    /// Returns the period of `station`.
    pub fn get_period_s(&self, station: &str) -> Option<u64> {
        *self.station_periods_s.get(station).unwrap_or(&self.default_period_s)
    }

    /// Returns true if `other` keeps the readings of some station longer.
    pub fn has_shorter_period(&self, other: &RetentionPolicy) -> bool {
        let lengthened = self.lengthen_periods(other);
        lengthened.default_period_s != self.default_period_s
            || (lengthened.station_periods_s.iter())
                .any(|(station, period_s)| *period_s != self.get_period_s(station))
    }

    /// Returns this policy with the longer of its period and that of `other`, for each station.
    pub fn lengthen_periods(&self, other: &RetentionPolicy) -> RetentionPolicy {
        let select_longer = |own_s: Option<u64>, other_s: Option<u64>| Some(own_s?.max(other_s?));
        let stations = self.station_periods_s.keys().chain(other.station_periods_s.keys());
        let station_periods_s = stations.map(|name| {
            (name.clone(), select_longer(self.get_period_s(name), other.get_period_s(name)))
        });
        RetentionPolicy {
            default_period_s: select_longer(self.default_period_s, other.default_period_s),
            station_periods_s: station_periods_s.collect(),
            ..self.clone()
        }
    }

    /// Returns the shortest time between two rises of a cutoff, or `None` if nothing expires.
    pub fn get_rise_interval(&self) -> Option<Duration> {
        self.list_periods().min().map(|period_s| Duration::from_secs(get_rise_s(period_s)))
    }

    /// Returns the cutoffs of all keys at `unix_time`.
    pub fn compute_cutoffs(&self, unix_time: Duration) -> Cutoffs {
        let intervals = (self.station_periods_s.keys())
            .map(|station| KeyInterval::from_prefix(&format!("{station}/")));
        let bounds = intervals.flat_map(|interval| [Some(interval.start), interval.end]).flatten();
        Cutoffs::from_function(&KeyInterval::default(), bounds, |key| {
            let station = split_station(key).and_then(|(name, _)| str::from_utf8(name).ok());
            let period_s = station.map_or(self.default_period_s, |name| self.get_period_s(name));
            period_s.map_or(0, |period_s| {
                let cutoff_s = unix_time.as_secs().saturating_sub(period_s);
                cutoff_s - cutoff_s % get_rise_s(period_s)
            })
        })
    }
}

/// Returns the latest time that a [`CLOCK_QUORUM`] of `clocks` has reached.
pub fn select_agreed_time(mut clocks: Vec<Duration>) -> Option<Duration> {
    clocks.sort_by(|left, right| right.cmp(left));
    clocks.get(CLOCK_QUORUM - 1).copied()
}
