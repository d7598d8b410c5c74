//! Compares `--time-zone` with a field that states the zone of its row.

use dorado_readings::time::{ZoneLabel, parse_time_zone};
use jiff::{Timestamp, tz::Offset};

use super::{headers::normalize_name, time_reader::is_zone};

/// How strongly the header of a field indicates a time zone.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ZoneColumn {
    /// As for `utc_offset` and `tz_cd`.
    Explicit,
    /// As for `offset`, `zone` and `T_zone`, in which a plain number has another meaning.
    Ambiguous,
}

impl ZoneColumn {
    pub fn from_header(header: &str) -> Option<ZoneColumn> {
        let name = normalize_name(header);
        let parts =
            ["timezone", "zeitzone", "utcoff", "gmtoff", "zoneoffset", "offsetutc", "fromutc"];
        let first_word = header.split(|c: char| !c.is_alphanumeric()).next();
        if matches!(first_word, Some("tz" | "TZ"))
            || first_word.is_some_and(|word| word.eq_ignore_ascii_case("tzone"))
            || name.starts_with("tzoff")
            || parts.iter().any(|part| name.contains(part))
        {
            return Some(ZoneColumn::Explicit);
        }
        (name.starts_with("tz") || ["offset", "timeoffset", "zone"].contains(&name.as_str()))
            .then_some(ZoneColumn::Ambiguous)
    }

    /// Returns true if the cell `text` is a zone that does not have `offset` at `time`. A number may
    /// count hours, minutes or seconds.
    pub fn contradicts_offset(self, text: &str, offset: Offset, time: Timestamp) -> bool {
        // `West` and `wet` are words, unlike the abbreviations `WEST` and `WET`.
        let is_word =
            text.contains(char::is_lowercase) && ZoneLabel::from_abbreviation(text).is_some();
        if self == ZoneColumn::Ambiguous && (is_word || !is_zone(text)) && !text.contains('/') {
            return false;
        }
        if let Some(ZoneLabel::Abbreviation(_, minutes)) = ZoneLabel::from_abbreviation(text) {
            return !minutes.contains(&(offset.seconds() / 60));
        }
        let matches_number = text.replace(',', ".").parse::<f64>().ok().map(|number| {
            [3600.0, 60.0, 1.0].iter().any(|unit| number * unit == f64::from(offset.seconds()))
        });
        let matches_zone = || parse_time_zone(text).ok().map(|zone| zone.to_offset(time) == offset);
        matches_number != Some(true) && matches_zone().or(matches_number) == Some(false)
    }
}
