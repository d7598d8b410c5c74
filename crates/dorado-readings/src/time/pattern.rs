//! Times in a `strptime` pattern, whose numbers the library accepts with any number of digits.

use jiff::fmt::strtime::BrokenDownTime;

use super::{HeaderZone, ZoneLabel, spelling::parse_offset};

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

/// Returns the zone that the literal text of `pattern` states, as in `%H:%MZ` and `%T CET %Y`.
pub fn find_literal_zone(pattern: &str) -> Option<HeaderZone> {
    let mut is_directive = false;
    pattern.char_indices().find_map(|(index, character)| {
        if is_directive || character == '%' {
            is_directive = !is_directive || !character.is_ascii_alphabetic() && character != '%';
            return None;
        }
        let (prefix, suffix) = pattern.split_at(index);
        let literal = suffix.split('%').next()?.trim_end_matches(|c: char| !c.is_alphanumeric());
        let follows_any =
            |parts: &[&str]| parts.iter().any(|part| prefix.trim_end().ends_with(part));
        let may_start_zone = match character {
            '+' => true,
            // In `%Y-%m-01` and `%H-%M-00` the hyphen is a separator.
            '-' => {
                follows_any(&[":%M", ":%S", ":00", "%R", "%T", "%p", "f"])
                    || literal.len() >= 5 && follows_any(&["%M", "%S", "0", "("])
            }
            _ => {
                let stem = prefix.trim_end_matches(char::is_alphabetic);
                character.is_alphabetic()
                    && prefix.len() - stem.len() == usize::from(stem.ends_with('%'))
            }
        };
        let literal = may_start_zone.then_some(literal)?;
        (parse_offset(literal).map(HeaderZone::Offset))
            .or_else(|| ZoneLabel::from_abbreviation(literal).map(HeaderZone::Label))
    })
}

fn list_number_widths(text: &str) -> Vec<usize> {
    text.split(|c: char| !c.is_ascii_digit()).map(str::len).filter(|width| *width > 0).collect()
}
