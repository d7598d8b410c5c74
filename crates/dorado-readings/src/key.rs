//! The key of a reading: `{station}/{UTC timestamp with milliseconds}`.

use dorado_client::format_reading_key;
use dorado_core::{
    MAX_KEY_BYTES,
    reading_key::{TIMESTAMP_BYTES, parse_timestamp, split_station},
};
use jiff::Timestamp;

/// The length of a station that leaves room for `/` and the timestamp.
const MAX_STATION_BYTES: usize = MAX_KEY_BYTES - 1 - TIMESTAMP_BYTES;
/// 0001-01-01T00:00:00Z. Python, R and SQL have no year 0.
pub(crate) const MIN_TIME: Timestamp = Timestamp::constant(-62_135_596_800, 0);

/// Why a station and a time have no key.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidKey {
    /// The station is the empty string.
    #[error("station is empty")]
    EmptyStation,
    /// The station contains the separator of a key.
    #[error("station {0:?} contains `/`")]
    SlashInStation(String),
    /// The station has this many bytes.
    #[error("station has {0} bytes, the limit is {MAX_STATION_BYTES}")]
    StationTooLong(usize),
    /// The time is before the year 1.
    #[error("time {0} is before the year 1")]
    TimeOutOfRange(Timestamp),
}

/// Checks that `station` can be the first part of a reading's key.
pub fn check_station(station: &str) -> Result<(), InvalidKey> {
    match station.len() {
        0 => Err(InvalidKey::EmptyStation),
        length if length > MAX_STATION_BYTES => Err(InvalidKey::StationTooLong(length)),
        _ if station.contains('/') => Err(InvalidKey::SlashInStation(station.to_owned())),
        _ => Ok(()),
    }
}

/// Returns the key of the reading of `station` at `time`, which is truncated to milliseconds.
pub fn create_reading_key(station: &str, time: Timestamp) -> Result<String, InvalidKey> {
    check_station(station)?;
    if time < MIN_TIME {
        return Err(InvalidKey::TimeOutOfRange(time));
    }
    Ok(format_reading_key(station, time))
}

/// Returns the station and the time of `key`, if [`create_reading_key`] could have returned it.
pub fn decode_reading_key(key: &str) -> Option<(&str, Timestamp)> {
    split_reading_key(key).filter(|(_, time)| *time >= MIN_TIME)
}

/// Does the same, and also accepts the year 0, as retention and the backups of earlier releases do.
pub fn split_reading_key(key: &str) -> Option<(&str, Timestamp)> {
    let (station, time) = split_station(key.as_bytes())?;
    Some((&key[..station.len()], parse_timestamp(time)?))
}
