//! The grammar of durations in flags and in query parameters.

use std::time::Duration;

use fundu::{CustomDurationParserBuilder, CustomTimeUnit, Multiplier, TimeUnit};

/// A month has 30.44 days.
const MONTH_S: i64 = 2_630_016;

/// A year has 365.25 days.
const UNITS: [CustomTimeUnit; 10] = [
    CustomTimeUnit::with_default(TimeUnit::NanoSecond, &["ns", "nsec", "nanos"]),
    CustomTimeUnit::with_default(TimeUnit::MicroSecond, &["us", "µs", "usec"]),
    CustomTimeUnit::with_default(TimeUnit::MilliSecond, &["ms", "msec", "millis"]),
    CustomTimeUnit::with_default(TimeUnit::Second, &["s", "sec", "secs", "second", "seconds"]),
    CustomTimeUnit::with_default(TimeUnit::Minute, &["m", "min", "mins", "minute", "minutes"]),
    CustomTimeUnit::with_default(TimeUnit::Hour, &["h", "hr", "hrs", "hour", "hours"]),
    CustomTimeUnit::with_default(TimeUnit::Day, &["d", "day", "days"]),
    CustomTimeUnit::with_default(TimeUnit::Week, &["w", "wk", "wks", "week", "weeks"]),
    CustomTimeUnit::new(TimeUnit::Second, &["M", "month", "months"], Some(Multiplier(MONTH_S, 0))),
    CustomTimeUnit::with_default(TimeUnit::Year, &["y", "yr", "yrs", "year", "years"]),
];

/// A text that is not a duration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected a duration such as 30d, 1.5h or \"1h 30min\"")]
pub struct InvalidDuration;

/// Parses a sum of numbers with units, such as `30d` or `1h 30min`. Only `0` needs no unit.
pub fn parse_duration(text: &str) -> Result<Duration, InvalidDuration> {
    let text = text.trim();
    // The parser takes a number without a unit for seconds, so `400 000d` would be 400 s.
    let mut numbers =
        text.split(char::is_alphabetic).map(str::trim).filter(|part| !part.is_empty());
    let has_units =
        text.ends_with(char::is_alphabetic) && numbers.all(|number| number.parse::<f64>().is_ok());
    if text != "0" && !has_units {
        return Err(InvalidDuration);
    }
    let builder = CustomDurationParserBuilder::new().time_units(&UNITS).allow_time_unit_delimiter();
    let parser = builder.disable_exponent().disable_infinity().parse_multiple(None).build();
    let duration = parser.parse(text).ok().and_then(|duration| Duration::try_from(duration).ok());
    // The parser saturates on overflow.
    duration.filter(|duration| duration.as_secs() < u64::MAX).ok_or(InvalidDuration)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn released_spellings_keep_their_lengths() {
        for (text, expected_ms) in [
            ("0", 0),
            ("500ms", 500),
            ("2000µs", 2),
            ("60s", 60_000),
            ("90min", 5_400_000),
            ("1h 30m", 5_400_000),
            ("30m1h", 5_400_000),
            (" 2 hours ", 7_200_000),
            ("1.5d", 129_600_000),
            ("1w", 604_800_000),
            ("1M", 2_630_016_000),
            ("0.5months", 1_315_008_000),
            ("1y", 31_557_600_000),
        ] {
            assert_eq!(parse_duration(text), Ok(Duration::from_millis(expected_ms)), "{text}");
        }
    }

    #[test]
    fn overflow_and_numbers_without_units_are_errors() {
        for text in [
            "18446744073709551615s+1000ms",
            "18446744073709551615s 1000ms",
            "18446744073709551616y",
            "30",
            "1h 30",
            "400 000d",
            "1.2.3s",
            "-1d",
            "1e3s",
            "inf",
            "d",
            "",
        ] {
            assert_eq!(parse_duration(text), Err(InvalidDuration), "{text}");
        }
    }
}
