//! A period of time, and its keys in one station.

use std::time::Duration;

use dorado_client::format_reading_key;
use jiff::{RoundMode, Timestamp, TimestampRound, Unit};

use crate::key::MIN_TIME;

/// How far a period up to now reaches past the current time, as a station's clock may be ahead.
pub const MAX_CLOCK_SKEW: Duration = Duration::from_secs(60);

/// The times from `since` to before `until`. `None` is no bound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Period {
    /// The inclusive start.
    pub since: Option<Timestamp>,
    /// The exclusive end.
    pub until: Option<Timestamp>,
}

/// Why bounds are not a period.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidPeriod {
    /// Both bounds of the start are set.
    #[error("`last` and `since` are mutually exclusive")]
    TwoStarts,
    /// The start is after the end.
    #[error("the period starts at {0}, which is after its end {1}")]
    Reversed(Timestamp, Timestamp),
}

impl Period {
    /// Returns the period from `since`, or from `last` before `now`, to `until`. With `last` it ends
    /// [`MAX_CLOCK_SKEW`] after `now` by default.
    pub fn new(
        last: Option<Duration>,
        since: Option<Timestamp>,
        until: Option<Timestamp>,
        now: Timestamp,
    ) -> Result<Period, InvalidPeriod> {
        let period = match (last, since) {
            (Some(_), Some(_)) => return Err(InvalidPeriod::TwoStarts),
            (Some(duration), None) => Period {
                since: now.checked_sub(duration).ok().filter(|time| *time >= MIN_TIME),
                until: until.or(Some(now + MAX_CLOCK_SKEW)),
            },
            (None, since) => Period { since, until },
        };
        match period.since.zip(period.until) {
            Some((since, until)) if since > until => Err(InvalidPeriod::Reversed(since, until)),
            _ => Ok(period),
        }
    }

    /// Returns the inclusive and the exclusive bound of the keys of `station`.
    pub fn format_bounds(&self, station: &str) -> [String; 2] {
        // A time starts with a digit, so the defaults exclude keys such as `8812/notes`.
        [(self.since, '0'), (self.until, ':')].map(|(time, default)| match time {
            Some(time) => format_reading_key(station, round_bound(time)),
            None => format!("{station}/{default}"),
        })
    }
}

/// Keys have whole milliseconds, so a bound between two is rounded up.
fn round_bound(time: Timestamp) -> Timestamp {
    let rounding = TimestampRound::new().smallest(Unit::Millisecond).mode(RoundMode::Ceil);
    time.round(rounding).unwrap_or(time)
}
