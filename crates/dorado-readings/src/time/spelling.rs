//! The grammar of a written time: a date, then optionally a time of day and an offset.

use jiff::{
    SignedDuration,
    civil::{Date, DateTime, Time},
    tz::Offset,
};

use super::{DateOrder, TimeError, ZoneLabel};

const MONTH_NAMES: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];
const WEEKDAY_NAMES: [&str; 7] =
    ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];
/// As in POSIX, a two-digit year from here on is in the 20th century.
const CENTURY_PIVOT: i16 = 69;

/// A date and a time of day, and their offset if the text has one.
pub struct CivilTime {
    pub civil: DateTime,
    pub offset: Option<Offset>,
    pub label: Option<ZoneLabel>,
}

impl From<DateTime> for CivilTime {
    fn from(civil: DateTime) -> CivilTime {
        CivilTime { civil, offset: None, label: None }
    }
}

/// The digits of a part of a date, or the number of a month that was written as a name.
#[derive(Clone, Copy)]
enum DatePart<'a> {
    Digits(&'a str),
    Month(i8),
}

pub fn parse_spelling(text: &str, order: Option<DateOrder>) -> Result<CivilTime, TimeError> {
    let mut cursor = Cursor(text);
    let parts = cursor.read_date().ok_or(TimeError::Invalid)?;
    let time_of_day = cursor.read_time_of_day().ok_or(TimeError::Invalid)?;
    let offset = cursor.read_offset().ok_or(TimeError::Invalid)?;
    let label = match cursor.0 {
        "" => None,
        word => {
            let word = word.trim_start().trim_start_matches('(').trim_end_matches(')');
            Some(ZoneLabel::from_abbreviation(word).ok_or(TimeError::Invalid)?)
        }
    };
    let civil = resolve_date(parts, order)?.to_datetime(Time::midnight()).checked_add(time_of_day);
    Ok(CivilTime { civil: civil.map_err(|_| TimeError::Invalid)?, offset, label })
}

/// Parses `UTC`, `+01:00`, `GMT-3` and the like.
pub fn parse_offset(text: &str) -> Option<Offset> {
    let mut cursor = Cursor(text);
    cursor.read_offset()?.filter(|_| cursor.0.is_empty())
}

fn resolve_date(parts: [DatePart; 3], order: Option<DateOrder>) -> Result<Date, TimeError> {
    use DatePart::{Digits, Month};
    let [first, second, third] = parts;
    let candidates: &[DateOrder] = match (first, second, third, &order) {
        (Digits(year), ..) if year.len() == 4 => &[DateOrder::Ymd],
        (Month(_), ..) => &[DateOrder::Mdy],
        (_, Month(_), Digits(year), _) if year.len() == 4 => &[DateOrder::Dmy],
        (.., Some(order)) => std::slice::from_ref(order),
        _ => &[DateOrder::Dmy, DateOrder::Mdy, DateOrder::Ymd],
    };
    let date = candidates.iter().find_map(|order| match order {
        DateOrder::Dmy => create_date(third, second, first),
        DateOrder::Mdy => create_date(third, first, second),
        DateOrder::Ymd => create_date(first, second, third),
    });
    // One date never decides the order: 13/01/2027 may be an error in a file of US dates.
    match date {
        Some(_) if candidates.len() > 1 => Err(TimeError::UnknownDateOrder),
        _ => date.ok_or(TimeError::Invalid),
    }
}

fn create_date(year: DatePart, month: DatePart, day: DatePart) -> Option<Date> {
    let (DatePart::Digits(year), DatePart::Digits(day)) = (year, day) else { return None };
    let year = match (year.len(), year.parse().ok()?) {
        (4, year) => year,
        (2, year) if year < CENTURY_PIVOT => 2000 + year,
        (2, year) => 1900 + year,
        _ => return None,
    };
    let month = match month {
        DatePart::Digits(digits) => digits.parse().ok()?,
        DatePart::Month(month) => month,
    };
    Date::new(year, month, day.parse().ok()?).ok()
}

/// Returns the index of the name that `word` abbreviates to at least three letters.
fn find_name(names: &[&str], word: &str) -> Option<usize> {
    let is_abbreviated = |name: &&str| {
        word.len() >= 3 && name.get(..word.len()).is_some_and(|s| s.eq_ignore_ascii_case(word))
    };
    names.iter().position(is_abbreviated)
}

/// The text that is not yet read.
#[derive(Clone, Copy)]
struct Cursor<'a>(&'a str);

impl<'a> Cursor<'a> {
    fn read_while(&mut self, max_length: usize, predicate: impl Fn(&u8) -> bool) -> &'a str {
        let (head, tail) =
            self.0.split_at(self.0.bytes().take(max_length).take_while(predicate).count());
        self.0 = tail;
        head
    }

    fn read_digits(&mut self, max_count: usize) -> &'a str {
        self.read_while(max_count, u8::is_ascii_digit)
    }

    fn read_word(&mut self) -> &'a str {
        self.read_while(usize::MAX, u8::is_ascii_alphabetic)
    }

    /// Skips whitespace and any of `separators`.
    fn skip_separators(&mut self, separators: &[char]) {
        self.0 = self.0.trim_start_matches(|c: char| c.is_whitespace() || separators.contains(&c));
    }

    /// Reads the first of `literals` that matches in any letter case, and returns its index.
    fn read_literal(&mut self, literals: &[&str]) -> Option<usize> {
        let index = literals.iter().position(|literal| {
            self.0.get(..literal.len()).is_some_and(|head| head.eq_ignore_ascii_case(literal))
        })?;
        self.0 = &self.0[literals[index].len()..];
        Some(index)
    }

    fn count_digits(mut self) -> usize {
        self.read_digits(usize::MAX).len()
    }

    fn read_date(&mut self) -> Option<[DatePart<'a>; 3]> {
        if self.count_digits() >= 8 {
            let parts = [4, 2, 2].map(|length| DatePart::Digits(self.read_digits(length)));
            self.0 = self.0.strip_prefix(':').filter(|time| time.len() >= 4).unwrap_or(self.0);
            return Some(parts);
        }
        let mut after_weekday = *self;
        if find_name(&WEEKDAY_NAMES, after_weekday.read_word()).is_some() {
            *self = after_weekday;
            self.skip_separators(&[',', '.']);
        }
        let mut parts = [DatePart::Month(0); 3];
        for (index, part) in parts.iter_mut().enumerate() {
            if index > 0 {
                self.skip_separators(&['-', '/', '.', ',']);
            }
            *part = match self.read_digits(usize::MAX) {
                "" => DatePart::Month(find_name(&MONTH_NAMES, self.read_word())? as i8 + 1),
                digits if digits.len() > 4 => return None,
                digits => {
                    self.read_literal(&["st", "nd", "rd", "th"]);
                    DatePart::Digits(digits)
                }
            };
        }
        Some(parts)
    }

    /// Returns the time since midnight, which is zero at the end of the text.
    fn read_time_of_day(&mut self) -> Option<SignedDuration> {
        self.skip_separators(&['T', 't', '_', ',', '.']);
        if self.0.is_empty() {
            return Some(SignedDuration::ZERO);
        }
        let is_compact = matches!(self.count_digits(), 4 | 6);
        let mut hour: i64 = self.read_digits(2).parse().ok()?;
        let mut minute_and_second = [0, 0];
        let mut part_count = 0;
        // In 15:30.5 the point starts a fraction of a minute, and not the second.
        let has_minute_fraction = (self.0.strip_prefix(':')).is_some_and(|minute| {
            minute.trim_start_matches(|c: char| c.is_ascii_digit()).starts_with('.')
        });
        // 10.5 is 10:30 in ISO 8601, and 10:50 in a spreadsheet.
        if self.0.strip_prefix('.').is_some_and(|minute| Cursor(minute).count_digits() == 1) {
            return None;
        }
        while part_count < 2
            && if is_compact {
                self.count_digits() > 0
            } else {
                self.read_literal(&[":", "."]).is_some()
            }
        {
            minute_and_second[part_count] =
                self.read_digits(2).parse().ok().filter(|part| *part < 60)?;
            part_count += 1;
        }
        let mut nanosecond = 0;
        if part_count == 2 && self.read_literal(&[".", ","]).is_some() {
            let digits = self.read_digits(9);
            nanosecond = digits.parse::<i32>().ok()? * 10i32.pow(9 - digits.len() as u32);
        }
        self.skip_separators(&[]);
        if let Some(index) = self.read_meridiem() {
            hour = (1..=12).contains(&hour).then_some(hour % 12 + index as i64 * 12)?;
        }
        // `10-05` has minutes, and `06:00 - 07:00` is an interval. Neither has an offset.
        if let Some(rest) = self.0.trim_start().strip_prefix(['-', '−', '–'])
            && (part_count == 0 && rest.len() <= 2 || rest.starts_with(char::is_whitespace))
        {
            return None;
        }
        let [minute, second]: [i64; 2] = minute_and_second;
        if has_minute_fraction && (second, nanosecond) != (0, 0) {
            return None;
        }
        let duration = SignedDuration::new(hour * 3600 + minute * 60 + second, nanosecond);
        // 24:00 is the end of the day.
        (duration <= SignedDuration::from_hours(24)).then_some(duration)
    }

    /// Returns 0 for `am`, `a.m.` or `a`, and 1 for the afternoon. `AST` and `PST` are neither.
    fn read_meridiem(&mut self) -> Option<usize> {
        if !self.0.starts_with(['a', 'p', 'A', 'P']) {
            return None;
        }
        let mut rest = *self;
        let literals = ["a.m.", "p.m.", "a. m.", "p. m.", "a.m", "p.m", "am", "pm", "a", "p"];
        let index = rest.read_literal(&literals)?;
        if rest.0.starts_with(|c: char| c.is_ascii_alphabetic() && c != 'Z') {
            return None;
        }
        *self = rest;
        Some(index % 2)
    }

    /// Returns `None` for a malformed offset.
    fn read_offset(&mut self) -> Option<Option<Offset>> {
        self.skip_separators(&[]);
        let is_utc = self.read_literal(&["Z", "UTC", "GMT"]).is_some();
        self.skip_separators(&[]);
        let Some(sign_index) = self.read_literal(&["+", "-", "−", "–"]) else {
            return Some(is_utc.then_some(Offset::UTC));
        };
        self.skip_separators(&[]);
        let hour_digit_count = if self.count_digits() == 3 { 1 } else { 2 };
        let hours: i32 =
            self.read_digits(hour_digit_count).parse().ok().filter(|hours| *hours <= 14)?;
        self.read_literal(&[":"]);
        let minutes: i32 = match self.read_digits(2) {
            "" => 0,
            digits => digits.parse().ok().filter(|minutes| digits.len() == 2 && *minutes < 60)?,
        };
        self.skip_separators(&[]);
        self.read_literal(&["UTC"]);
        Offset::from_seconds((hours * 3600 + minutes * 60) * if sign_index == 0 { 1 } else { -1 })
            .ok()
            .map(Some)
    }
}
