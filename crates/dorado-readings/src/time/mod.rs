//! Parses times as stations, loggers and spreadsheets spell them.
//!
//! Nothing is guessed. Text with two meanings is an error that names the option that decides.

mod pattern;
mod spelling;
mod zone;

use jiff::{
    SignedDuration, Timestamp,
    civil::{DateTime, date},
    tz::{AmbiguousOffset, Offset, TimeZone},
};

use self::spelling::{CivilTime, parse_spelling};
pub use self::zone::{HeaderZone, InvalidZone, ZoneLabel, find_named_zone, parse_time_zone};

/// The order of the parts of a date that has only numbers and does not start with a full year.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateOrder {
    /// Day, month, year.
    Dmy,
    /// Month, day, year.
    Mdy,
    /// Year, month, day.
    Ymd,
}

/// How times are written.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum TimeFormat {
    /// Any spelling that has one meaning.
    #[default]
    Automatic,
    /// Seconds since 1970 in UTC.
    UnixSeconds,
    /// Milliseconds since 1970 in UTC.
    UnixMilliseconds,
    /// Days since 1899-12-30 in local time, as in a spreadsheet.
    SpreadsheetDays,
    /// A `strptime` pattern.
    Pattern(String),
}

/// What the text of a time does not say.
#[derive(Clone, Debug, Default)]
pub struct TimeOptions {
    /// The format.
    pub format: TimeFormat,
    /// The order of a date such as `07/01/27`.
    pub date_order: Option<DateOrder>,
    /// The zone of a time without an offset.
    pub time_zone: Option<TimeZone>,
    /// What a header says about times without an offset. `time_zone` must agree with it.
    pub zone_label: Option<ZoneLabel>,
}

/// Why text is not one instant. The message is the predicate of a sentence about the text.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TimeError {
    /// No option gives the text a meaning.
    #[error("is not a valid date and time")]
    Invalid,
    /// The meaning depends on [`TimeOptions::date_order`].
    #[error("does not show the order of day, month and year")]
    UnknownDateOrder,
    /// The meaning depends on [`TimeOptions::time_zone`].
    #[error("has no UTC offset")]
    UnknownTimeZone,
    /// The meaning depends on [`TimeOptions::format`].
    #[error("is a number whose unit is ambiguous")]
    UnknownUnit,
    /// The clocks were set back, and showed this time at both instants.
    #[error("occurs twice, as the clocks were set back")]
    Repeated {
        /// The first instant.
        earlier: Timestamp,
        /// The second instant.
        later: Timestamp,
    },
    /// The time or its header has a label that [`TimeOptions::time_zone`] contradicts.
    #[error("is in {}, which the time zone does not have at that time", label.get_name())]
    ZoneMismatch {
        /// The label.
        label: ZoneLabel,
        /// The offset that the label means, if it has only one.
        offset: Option<Offset>,
    },
    /// The clocks were set forward past this time.
    #[error("does not exist in the time zone, as the clocks were set forward")]
    Skipped,
}

impl TimeOptions {
    /// Returns the options for times in UTC.
    pub fn from_utc() -> TimeOptions {
        TimeOptions { time_zone: Some(TimeZone::UTC), ..TimeOptions::default() }
    }

    /// Returns the instant that `text` spells.
    pub fn parse_time(&self, text: &str) -> Result<Timestamp, TimeError> {
        let text = text.trim();
        match &self.format {
            TimeFormat::Automatic if is_number(text) => self.parse_number(text),
            TimeFormat::Automatic => self.resolve_zone(parse_spelling(text, self.date_order)?),
            TimeFormat::UnixSeconds => parse_unix_time(text, 9),
            TimeFormat::UnixMilliseconds => parse_unix_time(text, 6),
            TimeFormat::SpreadsheetDays => {
                let civil = parse_spreadsheet_days(text).ok_or(TimeError::Invalid)?;
                self.resolve_zone(civil.into())
            }
            TimeFormat::Pattern(pattern) => {
                let parts = pattern::parse_with_pattern(pattern, text).ok_or(TimeError::Invalid)?;
                parts.to_timestamp().or_else(|_| {
                    let civil = parts.to_datetime().map_err(|_| TimeError::Invalid)?;
                    if let Some(name) = parts.iana_time_zone() {
                        // The database's `CET` has daylight saving time, unlike the abbreviation.
                        if let label @ Some(_) = ZoneLabel::from_abbreviation(name) {
                            return self.resolve_zone(CivilTime { civil, offset: None, label });
                        }
                        let time_zone = Some(TimeZone::get(name).map_err(|_| TimeError::Invalid)?);
                        let options = TimeOptions { time_zone, ..TimeOptions::default() };
                        return options.resolve_zone(civil.into());
                    }
                    let (offset, label) = match pattern::find_literal_zone(pattern) {
                        Some(HeaderZone::Offset(offset)) => (Some(offset), None),
                        Some(HeaderZone::Label(label)) => (None, Some(label)),
                        None => (None, None),
                    };
                    self.resolve_zone(CivilTime { civil, offset, label })
                })
            }
        }
    }

    /// Tells Unix times from dates without separators by their length.
    fn parse_number(&self, text: &str) -> Result<Timestamp, TimeError> {
        let digit_count = text.bytes().take_while(u8::is_ascii_digit).count();
        let has_century = text.starts_with("19") || text.starts_with("20");
        let compact = has_century.then(|| parse_spelling(text, None).ok()).flatten();
        match (digit_count, compact) {
            // 2027010715 is an hour in 2027, and a Unix time in 2034.
            (10, Some(_)) => Err(TimeError::UnknownUnit),
            (8 | 12 | 14, Some(compact)) => self.resolve_zone(compact),
            (9 | 10, _) => parse_unix_time(text, 9),
            (13, _) => parse_unix_time(text, 6),
            (16, _) => parse_unix_time(text, 3),
            (19, _) => parse_unix_time(text, 0),
            _ => Err(TimeError::UnknownUnit),
        }
    }

    fn resolve_zone(&self, time: CivilTime) -> Result<Timestamp, TimeError> {
        let CivilTime { civil, offset, label } = time;
        let convert = |offset: Offset| offset.to_timestamp(civil).map_err(|_| TimeError::Invalid);
        if let Some(offset) = offset {
            return convert(offset);
        }
        let zone = self.time_zone.as_ref().ok_or(TimeError::UnknownTimeZone)?;
        let offsets = zone.to_ambiguous_timestamp(civil).offset();
        if let Some(label) = label.or(self.zone_label) {
            let candidates = match offsets {
                AmbiguousOffset::Unambiguous { offset } => [Some(offset), None],
                AmbiguousOffset::Gap { .. } => [None, None],
                AmbiguousOffset::Fold { before, after } => [Some(before), Some(after)],
            };
            let is_allowed = |offset: &Offset| label.allows_offset(*offset, zone, civil);
            return match candidates.into_iter().flatten().find(is_allowed) {
                Some(offset) => convert(offset),
                None => {
                    Err(TimeError::ZoneMismatch { label, offset: label.find_offset(zone, civil) })
                }
            };
        }
        match offsets {
            AmbiguousOffset::Unambiguous { offset } => convert(offset),
            AmbiguousOffset::Gap { .. } => Err(TimeError::Skipped),
            AmbiguousOffset::Fold { before, after } => {
                Err(TimeError::Repeated { earlier: convert(before)?, later: convert(after)? })
            }
        }
    }
}

fn is_number(text: &str) -> bool {
    let unsigned = text.strip_prefix('-').unwrap_or(text);
    let (integer, fraction) = unsigned.split_once(['.', ',']).unwrap_or((unsigned, "0"));
    [integer, fraction]
        .iter()
        .all(|part| !part.is_empty() && part.bytes().all(|b| b.is_ascii_digit()))
}

/// Parses a count of units of `10^unit_exponent` nanoseconds, without rounding through a float.
fn parse_unix_time(text: &str, unit_exponent: usize) -> Result<Timestamp, TimeError> {
    let (integer, fraction) = text.split_once(['.', ',']).unwrap_or((text, ""));
    (is_number(text).then(|| format!("{integer}{fraction:0<unit_exponent$.unit_exponent$}")))
        .and_then(|nanoseconds| Timestamp::from_nanosecond(nanoseconds.parse().ok()?).ok())
        .ok_or(TimeError::Invalid)
}

/// Rounds to seconds, as a spreadsheet saves too few digits for more.
fn parse_spreadsheet_days(text: &str) -> Option<DateTime> {
    let days: f64 = text.replace(',', ".").parse().ok().filter(|_| is_number(text))?;
    let duration = SignedDuration::from_secs((days * 86_400.0).round() as i64);
    date(1899, 12, 30).at(0, 0, 0, 0).checked_add(duration).ok()
}
