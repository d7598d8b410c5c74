//! The mean, minimum and maximum of each numeric field, by hour or by day.

use std::{collections::BTreeMap, ops::Range, str::FromStr};

use jiff::{SignedDuration, Timestamp, tz::TimeZone};

use super::{UnknownChoice, parse_choice, round_result};
use crate::{Field, Label, Reading, Value};

const HOUR: SignedDuration = SignedDuration::from_hours(1);
/// Directions whose mean vector is shorter than this cancel out, and have no mean.
const MIN_MEAN_VECTOR_LENGTH: f64 = 1e-9;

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
            BucketSize::Day => [Ok(local.date()), local.date().tomorrow()]
                .map(|date| Ok(date?.to_zoned_datetime(self.time_zone.clone())?.timestamp())),
        };
        start.unwrap_or(Timestamp::MIN)..end.unwrap_or(Timestamp::MAX)
    }
}

#[derive(Clone, Copy)]
enum Accumulator {
    Scalar { count: f64, sum: f64, minimum: f64, maximum: f64 },
    Direction { count: f64, east: f64, north: f64 },
}

impl Accumulator {
    fn new(label: &Label) -> Accumulator {
        let name = label.get_name().to_ascii_lowercase();
        let is_direction = match label.get_unit() {
            "deg" | "°" | "degree" | "degrees" => name.contains("dir"),
            "" => name.ends_with("dir") || name.ends_with("direction"),
            _ => false,
        };
        match is_direction {
            true => Accumulator::Direction { count: 0.0, east: 0.0, north: 0.0 },
            false => Accumulator::Scalar {
                count: 0.0,
                sum: 0.0,
                minimum: f64::INFINITY,
                maximum: f64::NEG_INFINITY,
            },
        }
    }

    fn add_number(&mut self, number: f64) {
        match self {
            Accumulator::Scalar { count, sum, minimum, maximum } => {
                *count += 1.0;
                *sum += number;
                *minimum = minimum.min(number);
                *maximum = maximum.max(number);
            }
            Accumulator::Direction { count, east, north } => {
                *count += 1.0;
                *east += number.to_radians().sin();
                *north += number.to_radians().cos();
            }
        }
    }

    fn compute_statistic(self, statistic: Statistic) -> Option<f64> {
        match (self, statistic) {
            (Accumulator::Scalar { count, sum, .. }, Statistic::Mean) => {
                Some(round_result(sum / count))
            }
            (Accumulator::Scalar { minimum, .. }, Statistic::Min) => Some(minimum),
            (Accumulator::Scalar { maximum, .. }, Statistic::Max) => Some(maximum),
            (Accumulator::Direction { count, east, north }, Statistic::Mean) => {
                let degrees =
                    round_result(east.atan2(north).to_degrees().rem_euclid(360.0)) % 360.0;
                (east.hypot(north) > MIN_MEAN_VECTOR_LENGTH * count).then_some(degrees)
            }
            (Accumulator::Direction { .. }, _) => None,
        }
    }
}

/// Computes an [`Aggregation`] of one station's readings, which arrive in time order.
pub struct Aggregator {
    aggregation: Aggregation,
    bucket: Range<Timestamp>,
    reading_count: u32,
    accumulators: BTreeMap<String, (Label<'static>, Accumulator)>,
    rows: Vec<(Range<Timestamp>, Vec<u8>)>,
}

impl Aggregator {
    /// Returns an aggregator without readings.
    pub fn new(mut aggregation: Aggregation) -> Aggregator {
        aggregation.statistics.sort();
        aggregation.statistics.dedup();
        let bucket = Timestamp::MIN..Timestamp::MIN;
        let accumulators = BTreeMap::new();
        Aggregator { aggregation, bucket, reading_count: 0, accumulators, rows: Vec::new() }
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
            if let Some((_, accumulator)) = self.accumulators.get_mut(label.as_str()) {
                accumulator.add_number(number.to_f64());
            } else {
                let mut accumulator = Accumulator::new(label);
                accumulator.add_number(number.to_f64());
                self.accumulators
                    .insert(label.to_string(), (label.clone().into_owned(), accumulator));
            }
        }
    }

    fn finish_bucket(&mut self) {
        let reading_count = std::mem::take(&mut self.reading_count);
        if reading_count == 0 {
            return;
        }
        let mut numbers = vec![(Label::new("reading_count", ""), f64::from(reading_count))];
        for (label, accumulator) in std::mem::take(&mut self.accumulators).into_values() {
            for &statistic in &self.aggregation.statistics {
                let name = format!("{}_{}", label.get_name(), STATISTICS[statistic as usize].0);
                let number = accumulator.compute_statistic(statistic);
                numbers.extend(number.map(|number| (Label::new(&name, label.get_unit()), number)));
            }
        }
        let create_field = |(label, number)| Some(Field { label, value: Value::from_f64(number)? });
        let row = Reading::new(numbers.into_iter().filter_map(create_field).collect())
            .expect("the suffixes keep distinct labels distinct");
        self.rows.push((self.bucket.clone(), row.encode()));
    }

    /// Removes the rows of the buckets that precede that of the last reading.
    pub fn take_finished_rows(&mut self) -> Vec<(Range<Timestamp>, Vec<u8>)> {
        std::mem::take(&mut self.rows)
    }

    /// Returns each remaining bucket that has a reading, with its statistics in the stored form of
    /// a reading.
    pub fn finish(mut self) -> Vec<(Range<Timestamp>, Vec<u8>)> {
        self.finish_bucket();
        self.rows
    }
}
