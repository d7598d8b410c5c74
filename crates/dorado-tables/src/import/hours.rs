//! An hour with a fraction, such as `15.25`, which is 15:15 or 15:25.

use super::HourFraction;

/// A fraction of 60 hundredths or more is not a count of minutes.
const MINUTES_PER_HOUR: u32 = 60;

/// A number with one or two digits before a point or a comma.
pub struct FractionalHour<'a> {
    hour: u32,
    fraction_digits: &'a str,
}

impl<'a> FractionalHour<'a> {
    pub fn parse(text: &'a str) -> Option<FractionalHour<'a>> {
        let (integer, fraction_digits) = text.split_once(['.', ','])?;
        let is_number = integer.bytes().chain(fraction_digits.bytes()).all(|b| b.is_ascii_digit());
        let hour = integer.parse().ok().filter(|_| is_number && integer.len() <= 2)?;
        Some(FractionalHour { hour, fraction_digits })
    }

    /// Returns the hour if the fraction is zero, which has one meaning.
    pub fn get_whole_hour(&self) -> Option<u32> {
        self.fraction_digits.bytes().all(|byte| byte == b'0').then_some(self.hour)
    }

    /// Returns `H:MM:SS`, rounded to seconds, or `None` if the fraction is invalid for `meaning`.
    pub fn format_time(&self, meaning: HourFraction) -> Option<String> {
        let second_count = match meaning {
            HourFraction::Decimal => {
                let fraction: f64 = format!("0.{}", self.fraction_digits).parse().ok()?;
                (fraction * 3600.0).round() as u32
            }
            HourFraction::Minutes => self.get_minute()? * 60,
        };
        let total = self.hour * 3600 + second_count;
        Some(format!("{}:{:02}:{:02}", total / 3600, total / 60 % 60, total % 60))
    }

    /// `15.3` has minute 30, as a spreadsheet or a typed column drops the trailing zero.
    fn get_minute(&self) -> Option<u32> {
        Some(self.get_hundredths())
            .filter(|minute| self.fraction_digits.len() <= 2 && *minute < MINUTES_PER_HOUR)
    }

    fn get_hundredths(&self) -> u32 {
        let digits = self.fraction_digits.bytes().chain(*b"00").take(2);
        digits.fold(0, |hundredths, digit| hundredths * 10 + u32::from(digit - b'0'))
    }
}

/// The distribution of the hours and the fractions of one column.
#[derive(Default)]
pub struct HourStatistics {
    /// Bit N is set if hour N occurs.
    hour_mask: u128,
    /// Bit N is set if a fraction that is valid as minute N occurs.
    minute_mask: u64,
    fraction_count: u64,
    /// Fractions of 60 hundredths or more.
    large_fraction_count: u64,
    has_invalid_minute: bool,
}

impl HourStatistics {
    pub fn count_cell(&mut self, text: &str) {
        let whole_hour = (text.parse().ok().filter(|_| text.len() <= 2))
            .map(|hour| FractionalHour { hour, fraction_digits: "" });
        let Some(value) = FractionalHour::parse(text).or(whole_hour) else { return };
        self.hour_mask |= 1 << value.hour;
        self.fraction_count += u64::from(value.get_whole_hour().is_none());
        self.large_fraction_count += u64::from(value.get_hundredths() >= MINUTES_PER_HOUR);
        match value.get_minute() {
            Some(minute) => self.minute_mask |= 1 << minute,
            None => self.has_invalid_minute = true,
        }
    }

    /// Returns `None` if the column fits both meanings, or neither.
    pub fn infer_fraction(&self) -> Option<HourFraction> {
        // With no hour above 1, the column may have fractions of a day.
        if self.hour_mask >> 2 == 0 {
            return None;
        }
        if self.has_invalid_minute {
            // Uniform decimal fractions are large in 2 of 5 rows. A few may be typing errors.
            return (self.large_fraction_count * 4 >= self.fraction_count)
                .then_some(HourFraction::Decimal);
        }
        // As decimal hours, minutes that repeat within 60 would have a gap in every hour.
        let is_periodic = (1..MINUTES_PER_HOUR).any(|period| {
            let rotated =
                self.minute_mask << period | self.minute_mask >> (MINUTES_PER_HOUR - period);
            rotated & ((1 << MINUTES_PER_HOUR) - 1) == self.minute_mask
        });
        (is_periodic && self.hour_mask.count_ones() > 1).then_some(HourFraction::Minutes)
    }
}
