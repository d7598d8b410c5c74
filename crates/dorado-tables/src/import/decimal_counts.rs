//! Finds out whether a column is written with a fixed number of decimals. A number with another
//! count was then not formatted as a measurement, as `999.9` between `1000.02` and `999.80`.

/// After this many changes of the number, it is no chance that none had a further decimal.
const MIN_CHANGE_COUNT: u32 = 20;

/// The decimals of one number, as its cell has them.
#[derive(Clone, Copy)]
pub struct Decimals {
    pub count: u8,
    has_trailing_zero: bool,
}

impl Decimals {
    /// Returns `None` unless `text` is `number` in plain digits, without thousands or an exponent.
    pub fn from_text(text: &str, number: f64) -> Option<Decimals> {
        let digits = text.trim_start_matches(['-', '+']);
        let (integer, fraction) = digits.split_once(['.', ',']).unwrap_or((digits, ""));
        let is_plain = fraction.bytes().all(|byte| byte.is_ascii_digit())
            && integer.parse::<u64>().ok()? == number.abs() as u64;
        let count = fraction.len().try_into().ok().filter(|_| is_plain)?;
        Some(Decimals { count, has_trailing_zero: fraction.ends_with('0') })
    }
}

/// The decimals of the numbers of one column that are not sentinels.
#[derive(Default)]
pub struct DecimalCounts {
    first_count: Option<u8>,
    is_variable: bool,
    has_trailing_zero: bool,
    change_count: u32,
}

impl DecimalCounts {
    /// `is_change` is true if the number differs from the one before.
    pub fn add_number(&mut self, decimals: Option<Decimals>, is_change: bool) {
        self.is_variable |= decimals.is_none_or(|decimals| {
            *self.first_count.get_or_insert(decimals.count) != decimals.count
        });
        self.has_trailing_zero |= decimals.is_some_and(|decimals| decimals.has_trailing_zero);
        self.change_count = self.change_count.saturating_add(is_change.into());
    }

    /// Returns true if the column's writer would not have given a measurement `count` decimals.
    pub fn excludes_count(&self, count: u8) -> bool {
        match self.first_count.filter(|_| !self.is_variable) {
            // A writer that drops trailing zeros writes a measured 999.90 as `999.9`.
            Some(fixed_count) if count < fixed_count => self.has_trailing_zero,
            // Python writes `1000.0` and `999.99`, so one trailing zero does not limit the count.
            Some(fixed_count) if count > fixed_count => {
                self.has_trailing_zero && fixed_count > 1 || self.change_count >= MIN_CHANGE_COUNT
            }
            _ => false,
        }
    }
}
