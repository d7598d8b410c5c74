//! Parsers for flag values that carry a unit. None of them accepts zero.

use std::time::Duration;

use bytesize::ByteSize;
use dorado_core::{duration::parse_duration, station_limits::WriteRate};

/// Returns the bytes of a size such as `4MB` or `1.5GiB`.
pub fn parse_size(text: &str) -> Result<u64, String> {
    parse_positive_quantity(text)
        .ok_or_else(|| "expected a positive size in B, KB, MB, GB, KiB, MiB or GiB".to_owned())
}

/// Returns the bytes per second of a rate such as `20Mbit` or `2.5MB`, with an optional `/s`.
pub fn parse_rate(text: &str) -> Result<u64, String> {
    let text = text.trim();
    let text = text.strip_suffix("/s").unwrap_or(text);
    if ["Kb", "Mb", "Gb"].iter().any(|unit| text.ends_with(unit)) {
        return Err("the unit is ambiguous: write Mbit for bits or MB for bytes".to_owned());
    }
    let text = text.strip_suffix("bps").map_or(text.to_owned(), |number| format!("{number}bit"));
    let text = text.to_ascii_lowercase();
    let byte_rate = match text.strip_suffix("bit") {
        Some(bit_rate) => parse_positive_quantity(bit_rate).map(|bit_rate| bit_rate.div_ceil(8)),
        None => parse_positive_quantity(&text),
    };
    byte_rate.ok_or_else(|| {
        "expected a positive rate in kbit, Mbit, Gbit, KB, MB, GB, KiB, MiB or GiB".to_owned()
    })
}

/// Returns the rate of `SIZE/PERIOD`, such as `10MB/day` or `500KB/10min`.
pub fn parse_write_rate(text: &str) -> Result<WriteRate, String> {
    const EXPECTATION: &str =
        "expected SIZE/PERIOD with a period of whole seconds, such as 10MB/day";
    let (size, period) = text.split_once('/').ok_or(EXPECTATION)?;
    if !size.contains(char::is_alphabetic) {
        return Err(format!("the size has no unit: {EXPECTATION}"));
    }
    let count = if period.trim().starts_with(char::is_alphabetic) { "1" } else { "" };
    let period = parse_long_duration(&format!("{count}{}", period.trim()))?;
    let period_s = Some(period.as_secs()).filter(|_| period.subsec_nanos() == 0);
    Ok(WriteRate {
        byte_count: parse_size(size.trim())?.try_into().map_err(|_| EXPECTATION)?,
        period_s: period_s.and_then(|seconds| seconds.try_into().ok()).ok_or(EXPECTATION)?,
    })
}

/// Returns a text that [`parse_write_rate`] accepts.
pub fn format_write_rate(rate: WriteRate) -> String {
    let period_s = rate.period_s.get();
    let units = [(86_400, "day"), (3600, "h"), (60, "min")];
    let (unit_s, unit) =
        units.into_iter().find(|(unit_s, _)| period_s.is_multiple_of(*unit_s)).unwrap_or((1, "s"));
    let period =
        if period_s == unit_s { unit.into() } else { format!("{}{unit}", period_s / unit_s) };
    format!("{}/{period}", ByteSize(rate.byte_count.get()).display().si())
}

/// Returns a duration such as `90min` or `1y`, from 1 s to 100 years.
pub fn parse_long_duration(text: &str) -> Result<Duration, String> {
    let text = text.to_lowercase();
    if text.split(|c: char| !c.is_alphabetic()).any(|unit| unit == "m") {
        return Err("`m` is ambiguous: write min or months".into());
    }
    (parse_duration_up_to(&text, Duration::from_secs(36_525 * 86_400)))
        .filter(|duration| duration.as_secs() > 0)
        .ok_or_else(|| "expected a duration from 1s to 100y, such as 12h or 30d".to_owned())
}

/// Returns a duration such as `3s` or `500ms`, from 10 ms to 1 hour.
pub fn parse_timeout(text: &str) -> Result<Duration, String> {
    parse_duration_up_to(text, Duration::from_secs(3600))
        .ok_or_else(|| "expected a duration from 10ms to 1h, such as 3s".to_owned())
}

/// Returns a duration such as `6h` or `7d`, from 10 ms to 365 days.
pub fn parse_interval(text: &str) -> Result<Duration, String> {
    parse_duration_up_to(text, Duration::from_secs(365 * 86_400))
        .ok_or_else(|| "expected a duration from 10ms to 365d, such as 6h".to_owned())
}

fn parse_duration_up_to(text: &str, maximum: Duration) -> Option<Duration> {
    let allowed_durations = Duration::from_millis(10)..=maximum;
    parse_duration(text).ok().filter(|duration| allowed_durations.contains(duration))
}

fn parse_positive_quantity(text: &str) -> Option<u64> {
    text.parse::<ByteSize>().ok().map(|size| size.as_u64()).filter(|&quantity| quantity > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_have_decimal_and_binary_units() {
        let cases = [("512", 512), ("4KB", 4000), ("4 mb", 4_000_000), ("1.5GiB", 3 << 29)];
        for (text, expected_bytes) in cases {
            assert_eq!(parse_size(text), Ok(expected_bytes), "{text}");
        }
    }

    #[test]
    fn rates_convert_bits_to_bytes() {
        let cases =
            [("20Mbit", 2_500_000), ("8 kbps", 1000), ("1Gbit/s", 125_000_000), ("2MiB", 2 << 20)];
        for (text, expected_byte_rate) in cases {
            assert_eq!(parse_rate(text), Ok(expected_byte_rate), "{text}");
        }
    }

    #[test]
    fn write_rate_has_a_size_and_a_period() {
        for (text, expected) in [
            ("10MB/day", (10_000_000, 86_400)),
            ("10 mb / Day", (10_000_000, 86_400)),
            ("500KB/10min", (500_000, 600)),
            ("1KB/s", (1000, 1)),
        ] {
            let rate = parse_write_rate(text).unwrap();
            assert_eq!((rate.byte_count.get(), rate.period_s.get()), expected, "{text}");
            assert_eq!(parse_write_rate(&format_write_rate(rate)), Ok(rate));
        }
        for text in ["10MB", "10/day", "0MB/day", "1MB/0s", "1MB/m", "1MB/1500ms", "1MB/"] {
            assert!(parse_write_rate(text).is_err(), "{text}");
        }
    }

    #[test]
    fn invalid_values_are_refused() {
        for text in ["", "0", "0MB", "-1KB", "MB", "4XB", "20Mbit"] {
            assert!(parse_size(text).is_err(), "{text}");
        }
        for text in ["", "0Mbit", "fast", "bit", "20Mb/s"] {
            assert!(parse_rate(text).is_err(), "{text}");
        }
        for text in ["3", "0s", "2h"] {
            assert!(parse_timeout(text).is_err(), "{text}");
        }
    }
}
