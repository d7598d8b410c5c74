//! Times in a `strptime` pattern, whose numbers the library accepts with any number of digits.

use jiff::fmt::strtime::BrokenDownTime;

use super::{HeaderZone, ZoneLabel, spelling::parse_offset};

/// Returns `None` unless `text` has every digit of a year, and of numbers without a separator. Only
/// a final time of day may lack its leading zeros, as `130` does for `%H%M`.
pub fn parse_with_pattern(pattern: &str, text: &str) -> Option<BrokenDownTime> {
    let date = text.trim_end_matches(|c: char| c.is_ascii_digit());
    let width = match pattern.rsplit([' ', 'T', '_', '-', ':']).next() {
        Some("%H%M") => 4,
        Some("%H%M%S") => 6,
        _ => 0,
    };
    let time_of_day = &text[date.len()..];
    let width = if time_of_day.is_empty() { 0 } else { width };
    let text = format!("{date}{time_of_day:0>width$}");
    let mut parts = BrokenDownTime::parse(pattern, &text).ok()?;
    // The digits of a fraction and of an offset may vary, and both come last.
    let expected = parts.to_string(pattern).unwrap_or_default();
    let final_count = ["f", "z"].iter().filter(|letter| pattern.contains(**letter)).count();
    let expected_widths = list_number_widths(&expected);
    let expected_widths = &expected_widths[..expected_widths.len().saturating_sub(final_count)];
    let is_short = |(width, expected): (usize, &usize)| *expected >= 4 && width < *expected;
    if is_month_or_year(pattern) {
        parts.set_month(parts.month().or(Some(1))).and(parts.set_day(Some(1))).ok()?;
    }
    (!list_number_widths(&text).into_iter().zip(expected_widths).any(is_short)).then_some(parts)
}

/// Returns true if `pattern` has no directive but those of a year and a month. Its time is their start.
fn is_month_or_year(pattern: &str) -> bool {
    pattern.split('%').skip(1).all(|directive| directive.starts_with(['Y', 'y', 'm', 'b', 'B']))
}

/// Returns the zone that the literal text of `pattern` states, as in `%H:%MZ` and `%T CET %Y`.
pub fn find_literal_zone(pattern: &str) -> Option<HeaderZone> {
    let parse_zone = |literal| {
        (parse_offset(literal).map(HeaderZone::Offset))
            .or_else(|| ZoneLabel::from_abbreviation(literal).map(HeaderZone::Label))
    };
    list_zone_candidates(pattern).find_map(parse_zone).or_else(|| {
        // Further text may qualify the zone, as in `UTC minus 5`, so `time_zone` must confirm it.
        let zone = list_zone_candidates(pattern)
            .find_map(|literal| parse_zone(literal.split([' ', ',', ')', '[']).next()?))?;
        Some(match zone {
            HeaderZone::Offset(offset) => HeaderZone::Label(ZoneLabel::Offset(offset)),
            label => label,
        })
    })
}

/// Returns the literal text of `pattern` from each index at which a zone may start.
fn list_zone_candidates(pattern: &str) -> impl Iterator<Item = &str> {
    let mut is_directive = false;
    let mut literal_start = 0;
    pattern.char_indices().filter_map(move |(index, character)| {
        if is_directive || character == '%' {
            is_directive = !is_directive || !character.is_ascii_alphabetic() && character != '%';
            literal_start = index + character.len_utf8();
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
                    || prefix.ends_with(' ') && !literal.starts_with("- ")
            }
            _ => {
                character.is_alphabetic() && !prefix[literal_start..].ends_with(char::is_alphabetic)
            }
        };
        may_start_zone.then_some(literal)
    })
}

fn list_number_widths(text: &str) -> Vec<usize> {
    text.split(|c: char| !c.is_ascii_digit()).map(str::len).filter(|width| *width > 0).collect()
}
