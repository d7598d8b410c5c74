//! Finds times whose meaning only a comparison of several rows puts in doubt.

use anyhow::{bail, ensure};
use jiff::civil::DateTime;

use super::{quote_text, time_reader::is_time};

const MINUTES_PER_DAY: i32 = 24 * 60;

#[derive(Default)]
pub struct TimeForms {
    /// The digits of the first time of day that is a number, or 2 for an hour.
    digit_count: Option<usize>,
    /// The first time that ends like `06:00-07:00`, and its two parts in minutes.
    first_interval: Option<(String, i32, i32)>,
    has_other_end: bool,
    has_other_length: bool,
    /// The times that are Unix times in seconds or milliseconds, and those of them that are dates too.
    unix_time_count: u64,
    compact_time_count: u64,
    first_compact_time: Option<String>,
}

impl TimeForms {
    /// Fails for `15` beside `2330`, which is 00:15 and not 15:00.
    pub fn add_time(&mut self, text: &str) -> anyhow::Result<()> {
        if [9, 10, 13].contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_digit()) {
            self.count_unix_time(text);
        }
        if let Some((start, end)) = split_interval(text) {
            let (_, first_start, first_end) =
                self.first_interval.get_or_insert_with(|| (text.to_owned(), start, end));
            self.has_other_end |= end != *first_end;
            self.has_other_length |=
                (end - start - *first_end + *first_start) % MINUTES_PER_DAY != 0;
        }
        let date = text.trim_end_matches(|c: char| c.is_ascii_digit());
        let digit_count = (text.len() - date.len()).max(2);
        if date.ends_with([' ', 'T', '_']) && self.digit_count != Some(digit_count) && is_time(date)
        {
            ensure!(
                self.digit_count.replace(digit_count).is_none(),
                "time {} has another number of digits than the times before it, so zeros may be \
                 missing: set --time-format, as in '%Y-%m-%d %H%M'",
                quote_text(text)
            );
        }
        Ok(())
    }

    fn count_unix_time(&mut self, digits: &str) {
        let matches_pattern =
            |length, pattern| digits.len() == length && DateTime::strptime(pattern, digits).is_ok();
        // 13 digits below `19` are milliseconds before 2030, and count as that.
        let is_date = is_compact_time(digits)
            || matches_pattern(9, "%y%j%H%M")
            || ("19".."21").contains(&digits) && matches_pattern(13, "%Y%j%H%M%S");
        let is_ordinal_hour = ("17".."21").contains(&digits) && matches_pattern(9, "%Y%j%H");
        // Every whole hour as a Unix time ends in a valid `%H`, so it is evidence for neither meaning.
        let is_whole_hour =
            || digits.parse().is_ok_and(|seconds: u32| seconds.is_multiple_of(3600));
        if is_ordinal_hour && !is_date && is_whole_hour() {
            self.first_compact_time.get_or_insert_with(|| digits.to_owned());
            return;
        }
        self.unix_time_count += 1;
        if is_date || is_ordinal_hour {
            self.compact_time_count += 1;
            self.first_compact_time.get_or_insert_with(|| digits.to_owned());
        }
    }

    /// Fails if at least 90% of what seemed to be Unix times are dates too.
    pub fn check_unix_times(&self) -> anyhow::Result<()> {
        match &self.first_compact_time {
            Some(text) if 10 * self.compact_time_count >= 9 * self.unix_time_count => bail!(
                "time {} may be a Unix time or a date: set --time-format to unix, to unix-ms, or to \
                 a pattern such as %y%m%d%H%M, %Y%m%d%H or %Y%j%H",
                quote_text(text)
            ),
            _ => Ok(()),
        }
    }

    /// Fails if what seemed to be offsets has changed with the time of day.
    pub fn check_intervals(&self) -> anyhow::Result<()> {
        match &self.first_interval {
            Some((text, ..)) if self.has_other_end && !self.has_other_length => bail!(
                "time {} is an interval: keep only its start or its end in the file",
                quote_text(text)
            ),
            _ => Ok(()),
        }
    }
}

/// Returns true for `2601071200`, `1893010106` and `3107202610`. A spreadsheet drops a leading zero.
/// A whole minute of the years 2023 to 2030 as a Unix time, as a logger writes it, counts as that.
fn is_compact_time(digits: &str) -> bool {
    let digits = format!("{digits:0>10}");
    let is_recent_minute = digits.parse().is_ok_and(|seconds: u64| {
        (1_700_000_000..1_900_000_000).contains(&seconds) && seconds.is_multiple_of(60)
    });
    let matches_pattern = |pattern| DateTime::strptime(pattern, &digits).is_ok();
    !is_recent_minute
        && (["%y%m%d%H%M", "%m%d%y%H%M"].into_iter().any(matches_pattern)
            || digits.as_str() >= "17" && matches_pattern("%Y%m%d%H")
            || matches!(&digits[4..6], "19" | "20")
                && ["%d%m%Y%H", "%m%d%Y%H"].into_iter().any(matches_pattern))
}

fn split_interval(text: &str) -> Option<(i32, i32)> {
    let parse_minutes = |time: &str| {
        let digits = (4..=5).contains(&time.len()).then(|| time.replacen(':', "", 1))?;
        digits.parse::<i32>().ok().map(|number| number / 100 * 60 + number % 100)
    };
    let (start, end) = text.rsplit_once(['-', '–', '−'])?;
    let end = parse_minutes(end)?;
    Some((parse_minutes(start.trim_end().rsplit([' ', 'T', '_']).next()?)?, end))
}
