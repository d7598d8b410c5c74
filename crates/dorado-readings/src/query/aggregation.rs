//! The mean, minimum and maximum of each numeric field, by hour or by day.

use std::{collections::BTreeMap, ops::Range, str::FromStr};

use jiff::{SignedDuration, Timestamp, civil::Date, tz::TimeZone};

use super::{UnknownChoice, accumulator::Accumulator, parse_choice};
use crate::{
    Field, Label, Reading, Value,
    key::MIN_TIME,
    limits::{MAX_FIELD_COUNT, MAX_READING_BYTES},
};

const HOUR: SignedDuration = SignedDuration::from_hours(1);
/// The memory of a finished row besides its stored form.
const ROW_OVERHEAD_BYTES: usize = 128;

/// A function of the numbers of one field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Statistic {
    /// The arithmetic mean, or for a direction that of its unit vectors.
    Mean,
    /// The minimum. A direction has none.
    Min,
    /// The maximum. A direction has none.
    Max,
}

const STATISTICS: [(&str, Statistic); 3] =
    [("mean", Statistic::Mean), ("min", Statistic::Min), ("max", Statistic::Max)];

impl FromStr for Statistic {
    type Err = UnknownChoice;

    fn from_str(text: &str) -> Result<Statistic, UnknownChoice> {
        parse_choice(text, &STATISTICS)
    }
}

/// The period that one row of statistics covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BucketSize {
    /// An hour of the local clock.
    Hour,
    /// A day of the local calendar, which may have 23 or 25 hours.
    Day,
}

impl FromStr for BucketSize {
    type Err = UnknownChoice;

    fn from_str(text: &str) -> Result<BucketSize, UnknownChoice> {
        parse_choice(text, &[("hour", BucketSize::Hour), ("day", BucketSize::Day)])
    }
}

/// The statistics that a question asks for.
#[derive(Clone, Debug)]
pub struct Aggregation {
    /// The functions.
    pub statistics: Vec<Statistic>,
    /// The period of one row.
    pub bucket_size: BucketSize,
    /// The zone in which hours and days begin.
    pub time_zone: TimeZone,
}

impl Aggregation {
    /// Returns the bucket that contains `time`.
    fn find_bucket(&self, time: Timestamp) -> Range<Timestamp> {
        let local = time.to_zoned_datetime(self.time_zone.clone());
        let [start, end] = match self.bucket_size {
            BucketSize::Hour => {
                let seconds = 60 * i64::from(local.minute()) + i64::from(local.second());
                let start =
                    time.checked_sub(SignedDuration::new(seconds, local.subsec_nanosecond()));
                [start.clone(), start.and_then(|start| start.checked_add(HOUR))]
            }
            BucketSize::Day => {
                // Clocks that are set back across midnight repeat a part of the previous date.
                let tomorrow = local.date().tomorrow();
                let date = match tomorrow.clone().and_then(|date| self.find_day_start(date)) {
                    Ok(start) if start <= time => tomorrow,
                    _ => Ok(local.date()),
                };
                [date.clone(), date.and_then(Date::tomorrow)].map(|date| self.find_day_start(date?))
            }
        };
        start.unwrap_or(MIN_TIME).max(MIN_TIME)..end.unwrap_or(Timestamp::MAX)
    }

    /// Returns the first time at which the local date is `date` or later.
    fn find_day_start(&self, date: Date) -> Result<Timestamp, jiff::Error> {
        Ok(date.to_zoned_datetime(self.time_zone.clone())?.timestamp())
    }
}

/// Computes an [`Aggregation`] of one station's readings, which arrive in time order.
#[derive(Clone)]
pub struct Aggregator {
    aggregation: Aggregation,
    bucket: Range<Timestamp>,
    reading_count: u32,
    /// By label, for as many of the bucket's numeric fields as one reading can have.
    accumulators: BTreeMap<String, Accumulator>,
    /// The length of those labels in JSON.
    label_bytes: usize,
    /// The numbers of its other fields.
    omitted_value_count: u32,
    rows: Vec<(Range<Timestamp>, Vec<u8>)>,
    row_bytes: usize,
}

impl Aggregator {
    /// Returns an aggregator without readings.
    pub fn new(mut aggregation: Aggregation) -> Aggregator {
        aggregation.statistics.sort();
        aggregation.statistics.dedup();
        let bucket = Timestamp::MIN..Timestamp::MIN;
        let (reading_count, accumulators, label_bytes, omitted_value_count, rows, row_bytes) =
            Default::default();
        Aggregator {
            aggregation,
            bucket,
            reading_count,
            accumulators,
            label_bytes,
            omitted_value_count,
            rows,
            row_bytes,
        }
    }

    /// Adds the numbers of the reading at `time`.
    pub fn add_reading(&mut self, time: Timestamp, reading: &Reading) {
        if !self.bucket.contains(&time) {
            self.finish_bucket();
            let previous_end = self.bucket.end;
            self.bucket = self.aggregation.find_bucket(time);
            // Hours would overlap where the clocks are set back by half an hour.
            self.bucket.start = self.bucket.start.max(previous_end);
        }
        self.reading_count += 1;
        for Field { label, value } in reading.get_fields() {
            let Value::Number(number) = value else { continue };
            if let Some(accumulator) = self.accumulators.get_mut(label.as_str()) {
                accumulator.add_number(number.to_f64());
            } else if self.accumulators.len() < MAX_FIELD_COUNT
                && self.label_bytes < MAX_READING_BYTES
            {
                self.label_bytes += serde_json::Value::from(label.as_str()).to_string().len();
                let mut accumulator = Accumulator::new(label);
                accumulator.add_number(number.to_f64());
                self.accumulators.insert(label.to_string(), accumulator);
            } else {
                self.omitted_value_count = self.omitted_value_count.saturating_add(1);
            }
        }
    }

    /// Returns the memory of the rows that [`Aggregator::take_finished_rows`] would return.
    pub fn get_row_bytes(&self) -> usize {
        self.row_bytes
    }

    fn finish_bucket(&mut self) {
        let reading_count = std::mem::take(&mut self.reading_count);
        if reading_count == 0 {
            return;
        }
        self.label_bytes = 0;
        let mut numbers = vec![(Label::new("reading_count", ""), f64::from(reading_count))];
        if let count @ 1.. = std::mem::take(&mut self.omitted_value_count) {
            numbers.push((Label::new("omitted_value_count", ""), f64::from(count)));
        }
        for (label, accumulator) in std::mem::take(&mut self.accumulators) {
            let label = Label(label.into());
            for &statistic in &self.aggregation.statistics {
                let name = format!("{}_{}", label.get_name(), STATISTICS[statistic as usize].0);
                let number = accumulator.compute_statistic(statistic);
                numbers.extend(number.map(|number| (Label::new(&name, label.get_unit()), number)));
            }
        }
        let create_field = |(label, number)| Some(Field { label, value: Value::from_f64(number)? });
        let row = Reading::new(numbers.into_iter().filter_map(create_field).collect())
            .expect("the suffixes keep distinct labels distinct");
        let mut stored = row.encode();
        stored.shrink_to_fit();
        self.row_bytes += ROW_OVERHEAD_BYTES + stored.len();
        self.rows.push((self.bucket.clone(), stored));
    }

    /// Removes the rows of the buckets that precede that of the last reading.
    pub fn take_finished_rows(&mut self) -> Vec<(Range<Timestamp>, Vec<u8>)> {
        self.row_bytes = 0;
        std::mem::take(&mut self.rows)
    }

    /// Returns each remaining bucket that has a reading, with its statistics in the stored form of
    /// a reading.
    pub fn finish(mut self) -> Vec<(Range<Timestamp>, Vec<u8>)> {
        self.finish_bucket();
        self.rows
    }
}
