//! Finds numbers such as -999 that an archive may write for a missing value.
//!
//! Many of them are also a valid measurement of something: 999.9 is a pressure, and -99 a signal
//! level. So most are reported only if they lie far outside the other values of their column, or
//! far from those in the rows before and after them. The user then decides.

use dorado_readings::Value;

use super::{headers::format_flag_value, layout::FieldColumn, quote_text};

/// With either sign: runs of nines, the codes of loggers and agencies, and the limits of integers.
const MAGNITUDES: [f64; 28] = [
    99.0, 99.9, 99.99, 99.999, 327.67, 327.68, 999.0, 999.9, 999.99, 999.999, 3276.7, 3276.8,
    6553.5, 6999.0, 7777.0, 7999.0, 8888.0, 9998.0, 9999.0, 9999.9, 9999.99, 32767.0, 32768.0,
    65535.0, 99999.0, 99999.9, 999999.0, 9999999.0,
];
/// Only negative: the error of a DS18B20 sensor, absolute zero, and agencies' codes for the reason.
const NEGATIVE_MAGNITUDES: [f64; 16] = [
    127.0, 273.15, 555.0, 666.0, 777.0, 888.0, 888.8, 990.0, 996.0, 997.0, 998.0, 5555.0, 6666.0,
    9990.0, 9996.0, 9997.0,
];
/// No weather station measures this number or a lower one.
const MAX_IMPLAUSIBLE_NUMBER: f64 = -999.0;
/// The fill values of netCDF and the limits of floats are at least this large.
const MIN_FILL_MAGNITUDE: f64 = 1e20;
/// A sentinel is reported if its spike exceeds this multiple of the largest among the other numbers,
/// and this fraction of its magnitude.
const MAX_SPIKE_RATIO: f64 = 2.0;
const MAX_SPIKE_FRACTION: f64 = 0.005;
/// From this magnitude, a spike is reported even if the column has too few numbers for a comparison.
const MIN_RARE_MAGNITUDE: f64 = 999.0;
const MAX_CANDIDATE_COUNT: usize = 16;
/// Words in the labels of columns that normally reach a magnitude of 100.
const PERCENTAGE_WORDS: &str = "% hum rh feucht moist cloud cover batt dir rssi signal dbm";
/// Words in the labels of columns that normally reach 1,000.
const PRESSURE_WORDS: &str = "press baro druck hpa mbar slp qnh qff qfe rad solar w/m co2";

struct Candidate {
    number: f64,
    first_row: u64,
    count: u64,
    /// The last other number before the sentinel's latest occurrence, until one follows that.
    pending_neighbor: Option<Option<f64>>,
    max_spike: f64,
}

impl Candidate {
    /// Returns the largest spike, if `next` is the number after the latest occurrence.
    fn compute_max_spike(&self, next: Option<f64>) -> f64 {
        let spike = self.pending_neighbor.and_then(|last| measure_spike(last, self.number, next));
        self.max_spike.max(spike.unwrap_or(0.0))
    }
}

/// Returns the distance of `number` from the nearer of its neighbors. A gap in time causes no spike.
fn measure_spike(previous: Option<f64>, number: f64, next: Option<f64>) -> Option<f64> {
    previous.into_iter().chain(next).map(|neighbor| (neighbor - number).abs()).reduce(f64::min)
}

/// The sentinels that occur in one column, and the range of its other numbers.
pub struct SentinelStatistics {
    candidates: Vec<Candidate>,
    minimum: f64,
    maximum: f64,
    /// The last two of those numbers, and the largest spike among them all.
    last_numbers: [Option<f64>; 2],
    max_spike: Option<f64>,
}

impl Default for SentinelStatistics {
    fn default() -> Self {
        SentinelStatistics {
            candidates: Vec::new(),
            minimum: f64::INFINITY,
            maximum: f64::NEG_INFINITY,
            last_numbers: [None; 2],
            max_spike: None,
        }
    }
}

impl SentinelStatistics {
    pub fn add_number(&mut self, row_number: u64, number: f64) {
        let pending_neighbor = Some(self.last_numbers[1]);
        if !is_sentinel(number) {
            self.add_measurement(number);
        } else if let Some(known) = self.candidates.iter_mut().find(|other| other.number == number)
        {
            known.count += 1;
            known.pending_neighbor = pending_neighbor;
        } else if self.candidates.len() < MAX_CANDIDATE_COUNT {
            let first_row = row_number;
            let candidate =
                Candidate { number, first_row, count: 1, pending_neighbor, max_spike: 0.0 };
            self.candidates.push(candidate);
        }
    }

    fn add_measurement(&mut self, number: f64) {
        self.minimum = self.minimum.min(number);
        self.maximum = self.maximum.max(number);
        if let [previous @ Some(_), Some(last)] = self.last_numbers {
            let spike = measure_spike(previous, last, Some(number));
            self.max_spike = self.max_spike.into_iter().chain(spike).reduce(f64::max);
        }
        self.last_numbers = [self.last_numbers[1], Some(number)];
        for candidate in &mut self.candidates {
            candidate.max_spike = candidate.compute_max_spike(Some(number));
            candidate.pending_neighbor = None;
        }
    }

    /// Returns the sentinels that are outliers, except those that `--not-missing` names.
    pub fn list_outliers<'a>(
        &'a self,
        column: &'a FieldColumn,
    ) -> impl Iterator<Item = Outlier<'a>> {
        let candidates = self.candidates.iter().filter(|other| self.is_outlier(other, column));
        candidates
            .filter_map(move |candidate| {
                let value = Value::from_f64(candidate.number)?;
                Some(Outlier { column, value, row_number: candidate.first_row })
            })
            .filter(|outlier| !column.valid_numbers.contains(&outlier.value))
    }

    fn is_outlier(&self, candidate: &Candidate, column: &FieldColumn) -> bool {
        let Candidate { number, count, .. } = *candidate;
        if number <= MAX_IMPLAUSIBLE_NUMBER {
            return true;
        }
        let label = column.label.as_str().to_lowercase();
        let has_word = |words: &str| words.split(' ').any(|word| label.contains(word));
        let is_plausible = match number.abs() {
            ..=180.0 if column.is_coordinate => true,
            ..=127.0 if number < 0.0 => has_word("rssi signal dbm"),
            ..100.0 => has_word(PERCENTAGE_WORDS) || number == 99.0 && count == 1,
            ..1000.0 => number > 0.0 && has_word(PRESSURE_WORDS) && self.maximum >= 100.0,
            _ => false,
        };
        if self.minimum > self.maximum {
            // A column without other numbers may be that of an absent sensor.
            return number.abs() >= MIN_RARE_MAGNITUDE || number < 0.0 && !is_plausible;
        }
        let distance = (self.minimum - number).max(number - self.maximum);
        !is_plausible && distance > number.abs() / 2.0 || self.is_spike(candidate)
    }

    fn is_spike(&self, candidate: &Candidate) -> bool {
        let magnitude = candidate.number.abs();
        let spike = candidate.compute_max_spike(None);
        spike > MAX_SPIKE_FRACTION * magnitude
            && match self.max_spike {
                Some(other_spike) => spike > MAX_SPIKE_RATIO * other_spike,
                None => magnitude >= MIN_RARE_MAGNITUDE,
            }
    }
}

fn is_sentinel(number: f64) -> bool {
    let magnitude = number.abs();
    let is_among = |sorted: &[f64]| sorted.binary_search_by(|at| at.total_cmp(&magnitude)).is_ok();
    magnitude >= MAGNITUDES[0]
        && (magnitude >= MIN_FILL_MAGNITUDE
            || is_among(&MAGNITUDES)
            || number < 0.0 && is_among(&NEGATIVE_MAGNITUDES))
}

pub struct Outlier<'a> {
    column: &'a FieldColumn,
    value: Value<'static>,
    row_number: u64,
}

/// Returns a message with the flags for all `outliers`, or `None` if there are none.
pub fn describe_outliers(outliers: &[Outlier]) -> Option<String> {
    let first = outliers.first()?;
    let mut flags = Vec::new();
    for Outlier { column, value, .. } in outliers {
        // Another column may have a smaller magnitude, or a positive number, as a measurement.
        let is_general =
            matches!(value, Value::Number(number) if number.to_f64() <= MAX_IMPLAUSIBLE_NUMBER);
        let flag = match is_general {
            true => format!("--missing {}", value.as_str()),
            false => {
                format!("--missing {}", format_flag_value(&column.header, value.as_str()))
            }
        };
        if !flags.contains(&flag) {
            flags.push(flag);
        }
    }
    Some(format!(
        "column {} has {} in row {}, which archives write for a missing value: set {} to omit such \
         numbers; --not-missing takes the same values, for a number that was really measured",
        quote_text(&first.column.header),
        first.value.as_str(),
        first.row_number,
        flags.join(" ")
    ))
}
