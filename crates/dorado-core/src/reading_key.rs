//! The parts of a reading's key: `{station}/{UTC timestamp with milliseconds}`.

use jiff::{Timestamp, civil::DateTime, tz::Offset};

use crate::Key;

/// Different readings that one station may upload with one time. They take consecutive milliseconds.
pub const MAX_READINGS_PER_TIME: i64 = 8;
/// The length of the timestamp of a key.
pub const TIMESTAMP_BYTES: usize = 24;
/// The timestamp of a key, with `0` for each digit.
const TIMESTAMP_PATTERN: &[u8; TIMESTAMP_BYTES] = b"0000-00-00T00:00:00.000Z";

/// Returns the bytes before and after the first `/` of `key`, unless the station is empty.
pub fn split_station(key: &[u8]) -> Option<(&[u8], &[u8])> {
    let index = key.iter().position(|byte| *byte == b'/').filter(|index| *index > 0)?;
    Some((&key[..index], &key[index + 1..]))
}

/// Parses the part of a reading's key that follows the `/`.
pub fn parse_timestamp(text: &[u8]) -> Option<Timestamp> {
    let time: &[u8; TIMESTAMP_BYTES] = text.try_into().ok()?;
    let matches_pattern = time.iter().zip(TIMESTAMP_PATTERN).all(|(&byte, &expected)| {
        if expected == b'0' { byte.is_ascii_digit() } else { byte == expected }
    });
    if !matches_pattern {
        return None;
    }
    let read_number = |offset: usize, length: usize| {
        time[offset..offset + length]
            .iter()
            .fold(0, |sum, digit| sum * 10 + i16::from(digit - b'0'))
    };
    let [month, day, hour, minute, second] = [5, 8, 11, 14, 17].map(|at| read_number(at, 2) as i8);
    let nanosecond = i32::from(read_number(20, 3)) * 1_000_000;
    let civil = DateTime::new(read_number(0, 4), month, day, hour, minute, second, nanosecond);
    Offset::UTC.to_timestamp(civil.ok()?).ok()
}

/// Returns the key of the reading `offset_ms` after that of `key`, if both are keys of readings.
pub fn shift_reading_key(key: &[u8], offset_ms: i64) -> Option<Key> {
    let (station, time) = split_station(key)?;
    let time = Timestamp::from_millisecond(parse_timestamp(time)?.as_millisecond() + offset_ms);
    let text = format!("{:.3}", time.ok()?);
    parse_timestamp(text.as_bytes())?;
    Some([station, b"/", text.as_bytes()].concat()[..].into())
}
