//! Recognizes a table whose times are months, such as `2026-01`.
//!
//! Beside whole dates, such a cell is what remains of a row that was cut off.

use std::ops::RangeInclusive;

use jiff::{civil::Date, fmt::strtime};

use super::time_reader::is_time;

const MONTH_PATTERNS: [&str; 13] = [
    "%Y-%m", "%Y/%m", "%m/%Y", "%m-%Y", "%m.%Y", "%Y-%b", "%Y-%B", "%Y %b", "%Y %B", "%b %Y",
    "%B %Y", "%b-%Y", "%B-%Y",
];
const MAX_MONTH_BYTES: usize = "September 2026".len();
/// Other numbers of four digits are more likely to be fractions.
const PLAUSIBLE_YEARS: RangeInclusive<i16> = 1600..=2200;
/// The words of a header that name another division of the year.
const OTHER_PERIOD_WORDS: &str = "w ww www wk cw kw week weeks weekly isoweek yearweek yyyyww woche \
    kalenderwoche semaine semana q qq qtr quarter yyyyq quartal trimestre season pentad dekad doy ddd";
/// The words of a title, a comment or a field's name that show such a period, unless another names months.
const OTHER_PERIOD_TITLE_WORDS: &str = "week weeks weekly isoweek woche wochen wochenwerte wöchentlich \
    wöchentliche kalenderwoche semaine semaines hebdomadaire hebdomadaires semana semanas semanal semanales \
    settimana settimanale settimanali weken wekelijks vecka uke uge quarterly quartal trimestre pentad dekad";
const MONTH_WORDS: &str = "month months monthly monat monate monatswerte monatlich monatliche mois mensuel \
    mensuelles mes meses mensual mensuales mese mensile mensili maand månad måned";

fn has_word<'a>(mut texts: impl Iterator<Item = &'a String>, words: &str) -> bool {
    texts.any(|text| {
        (text.to_lowercase().split(|c: char| !c.is_alphabetic()))
            .any(|word| words.split(' ').any(|other| other == word))
    })
}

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

/// Returns true for two numbers of which one has four digits, as in `2026-37` and `0.2500`.
fn has_month_shape(text: &str) -> bool {
    text.split_once(['-', '/', '.']).is_some_and(|(left, right)| {
        left.bytes().chain(right.bytes()).all(|byte| byte.is_ascii_digit())
            && matches!((left.len(), right.len()), (4, 1..=3) | (1..=3, 4))
    })
}

/// What the times of a file show about months.
#[derive(Default)]
pub struct MonthTimes {
    /// True if some time is a whole date, or has the shape of a month without being one.
    has_other_time: bool,
    /// The pattern and the year of the first month.
    first_month: Option<(&'static str, i16)>,
    month_count: u64,
    /// The months that may be a season of two years, as `2001-02` may.
    season_count: u64,
    has_several_years: bool,
    /// True if some month is after the fourth, which no quarter is.
    has_late_month: bool,
    has_leading_zero: bool,
}

impl MonthTimes {
    pub fn add_time(&mut self, text: &str) {
        if self.has_other_time {
            return;
        }
        let Some((pattern, date)) = parse_month(text) else {
            self.has_other_time = has_month_shape(text) || is_time(text);
            return;
        };
        let is_padded = text.len() == "01.2026".len();
        self.has_other_time =
            !PLAUSIBLE_YEARS.contains(&date.year()) || pattern == "%m.%Y" && !is_padded;
        self.has_several_years |=
            self.first_month.get_or_insert((pattern, date.year())).1 != date.year();
        self.month_count += 1;
        self.season_count += u64::from(
            pattern.ends_with("%m") && (date.year() + 1) % 100 == i16::from(date.month()),
        );
        self.has_late_month |= date.month() > 4;
        self.has_leading_zero |= is_padded && date.month() < 10;
    }

    /// Returns the pattern of the times, if they are months and cannot be weeks, quarters, seasons or decimal
    /// numbers. `descriptions` are the file's titles, comments and names of fields.
    pub fn infer_pattern<'a>(
        &self,
        time_headers: &[String],
        descriptions: impl Iterator<Item = &'a String> + Clone,
    ) -> Option<&'static str> {
        let (pattern, _) = self.first_month.filter(|_| !self.has_other_time)?;
        let names_months = has_word(time_headers.iter(), MONTH_WORDS)
            || has_word(time_headers.iter(), "mm")
            || has_word(descriptions.clone(), MONTH_WORDS);
        let names_other_period = has_word(time_headers.iter(), OTHER_PERIOD_WORDS)
            || !names_months && has_word(descriptions, OTHER_PERIOD_TITLE_WORDS);
        let may_be_quarters =
            !self.has_late_month && (self.has_several_years || !self.has_leading_zero);
        let is_ambiguous = names_other_period
            || may_be_quarters
            || 2 * self.season_count > self.month_count
            || pattern == "%m.%Y" && !self.has_leading_zero;
        (!pattern.contains("%m") || !is_ambiguous).then_some(pattern)
    }
}
