//! Resolves a local time that occurs twice by the order of its station's rows.

use std::collections::HashSet;

use jiff::{SignedDuration, Timestamp};

const DUPLICATE_REASON: &str = "two equal rows of its station may be a duplicate or two readings \
    in ascending time order: remove the duplicate, or split the file there and set --repeated-hour \
    to earlier and later";

/// The valid rows of one station so far.
#[derive(Default)]
pub struct StationHistory {
    last_time: Option<Timestamp>,
    /// The difference of the last two distinct times.
    interval: Option<SignedDuration>,
    /// The time and the fields of each row in the first pass through the repeated hour.
    earlier_rows: HashSet<(Timestamp, Vec<String>)>,
    /// True if the last row equals the one before, and was taken for the next hourly reading.
    may_end_with_duplicate: bool,
    last_fields: Vec<String>,
    /// True if two consecutive rows with different times had equal fields.
    has_constant_readings: bool,
}

impl StationHistory {
    pub fn add_time(&mut self, time: Timestamp, fields: Vec<String>) {
        if let Some(previous) = self.last_time.replace(time).filter(|previous| *previous != time) {
            self.interval = Some(time.duration_since(previous));
            self.has_constant_readings |= fields == self.last_fields;
        }
        self.last_fields = fields;
    }

    pub fn is_last_time(&self, time: Timestamp) -> bool {
        self.last_time == Some(time)
    }

    /// Returns `earlier` or `later` for the next row, or the reason why the order does not decide.
    pub fn select_time(
        &mut self,
        earlier: Timestamp,
        later: Timestamp,
        fields: Vec<String>,
    ) -> Result<Timestamp, &'static str> {
        let row = (earlier, fields);
        let Some(previous) = self.last_time.filter(|previous| *previous >= earlier) else {
            self.earlier_rows.insert(row);
            self.may_end_with_duplicate = false;
            return Ok(earlier);
        };
        if previous > later {
            return Err("the rows of its station are not in ascending time order, which \
                        --repeated-hour file-order requires");
        } else if self.may_end_with_duplicate {
            return Err(DUPLICATE_REASON);
        }
        if self.earlier_rows.contains(&row) {
            // An equal row is another reading only if it continues the station's interval. A copy of the
            // row before also requires a station whose readings have repeated before.
            let (shift, step) = (later.duration_since(earlier), later.duration_since(previous));
            let is_adjacent = previous == earlier;
            match self.interval {
                Some(interval)
                    if (step..=shift).contains(&interval)
                        && (!is_adjacent || self.has_constant_readings) =>
                {
                    self.may_end_with_duplicate = is_adjacent
                }
                Some(interval) if is_adjacent && interval < shift => return Ok(earlier),
                _ => return Err(DUPLICATE_REASON),
            }
        }
        self.earlier_rows.clear();
        Ok(later)
    }
}
