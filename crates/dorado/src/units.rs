//! Parsers for flag values that carry a unit. None of them accepts zero.

use std::time::Duration;

use bytesize::ByteSize;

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
    humantime::parse_duration(text).ok().filter(|duration| allowed_durations.contains(duration))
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
