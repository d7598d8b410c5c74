//! Times in a `strptime` pattern, whose numbers the library accepts with any number of digits.

use jiff::fmt::strtime::BrokenDownTime;

/// Returns `None` unless `text` has every digit of a year, and of numbers without a separator. Only
/// a final time of day may lack its leading zeros, as `130` does for `%H%M`.
pub fn parse_with_pattern(pattern: &str, text: &str) -> Option<BrokenDownTime> {
    let date = text.trim_end_matches(|c: char| c.is_ascii_digit());
    let width = match pattern.rsplit([' ', 'T', '_']).next() {
        Some("%H%M") => 4,
        Some("%H%M%S") => 6,
        _ => 0,
    };
    let time_of_day = &text[date.len()..];
    let width = if time_of_day.is_empty() { 0 } else { width };
    let text = format!("{date}{time_of_day:0>width$}");
    let parts = BrokenDownTime::parse(pattern, &text).ok()?;
    // The digits of a fraction and of an offset may vary, and both come last.
    let expected = parts.to_string(pattern).unwrap_or_default();
    let final_count = ["f", "z"].iter().filter(|letter| pattern.contains(**letter)).count();
    let expected_widths = list_number_widths(&expected);
    let expected_widths = &expected_widths[..expected_widths.len().saturating_sub(final_count)];
    let is_short = |(width, expected): (usize, &usize)| *expected >= 4 && width < *expected;
    (!list_number_widths(&text).into_iter().zip(expected_widths).any(is_short)).then_some(parts)
}

fn list_number_widths(text: &str) -> Vec<usize> {
    text.split(|c: char| !c.is_ascii_digit()).map(str::len).filter(|width| *width > 0).collect()
}
