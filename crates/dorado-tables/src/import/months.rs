//! Recognizes a table whose times are months, such as `2026-01`.
//!
//! Beside whole dates, such a cell is what remains of a row that was cut off.

use jiff::{civil::Date, fmt::strtime};

use super::time_reader::is_time;

const MONTH_PATTERNS: [&str; 13] = [
    "%Y-%m", "%Y/%m", "%m/%Y", "%m-%Y", "%m.%Y", "%Y-%b", "%Y-%B", "%Y %b", "%Y %B", "%b %Y",
    "%B %Y", "%b-%Y", "%B-%Y",
];
const MAX_MONTH_BYTES: usize = "September 2026".len();

/// Returns the pattern of `text` and its first day, if it is a month with a year of four digits.
pub fn parse_month(text: &str) -> Option<(&'static str, Date)> {
    let mut numbers = text.split(|c: char| !c.is_ascii_digit()).filter(|part| !part.is_empty());
    if text.len() > MAX_MONTH_BYTES
        || numbers.clone().count() > 2
        || !numbers.any(|number| number.len() == 4)
    {
        return None;
    }
    MONTH_PATTERNS.into_iter().find_map(|pattern| {
        let parts = strtime::parse(pattern, text).ok()?;
        Some((pattern, Date::new(parts.year()?, parts.month()?, 1).ok()?))
    })
}

/// What the times of a file show about months.
#[derive(Default)]
pub struct MonthTimes {
    has_whole_date: bool,
    first_pattern: Option<&'static str>,
    /// True if some month cannot be a season of two years, as `2001-02` can.
    excludes_seasons: bool,
}

impl MonthTimes {
    pub fn add_time(&mut self, text: &str) {
        if self.has_whole_date {
            return;
        }
        let Some((pattern, date)) = parse_month(text) else {
            self.has_whole_date = is_time(text);
            return;
        };
        self.first_pattern.get_or_insert(pattern);
        self.excludes_seasons |=
            !pattern.ends_with("%m") || (date.year() + 1) % 100 != i16::from(date.month());
    }

    /// Returns the pattern of the times, if they are months.
    pub fn infer_pattern(&self) -> Option<&'static str> {
        self.first_pattern.filter(|_| self.excludes_seasons && !self.has_whole_date)
    }
}
