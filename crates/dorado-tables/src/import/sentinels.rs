//! Finds numbers such as -999 that an archive may write for a missing value.
//!
//! Many of them are also a valid measurement of something: 999.9 is a pressure, and -99 a signal
//! level. So most are reported only if they lie far outside the other values of their column, or
//! are a spike between their neighbors, or have other decimals than those, and the user decides.

use dorado_readings::Value;

use super::{
    decimal_counts::{DecimalCounts, Decimals},
    headers::format_flag_value,
    layout::FieldColumn,
    quote_text,
    spikes::SpikeHistogram,
};

/// With either sign: runs of nines, the codes of loggers and agencies, and the limits of integers.
const MAGNITUDES: [f64; 32] = [
    99.0,
    99.9,
    99.99,
    99.999,
    327.67,
    327.68,
    999.0,
    999.9,
    999.99,
    999.999,
    3276.7,
    3276.8,
    6553.5,
    6999.0,
    7777.0,
    7999.0,
    8888.0,
    9998.0,
    9999.0,
    9999.9,
    9999.99,
    32767.0,
    32768.0,
    65535.0,
    99999.0,
    99999.9,
    999999.0,
    9999999.0,
    i32::MAX as f64,
    -(i32::MIN as f64),
    u32::MAX as f64,
    i64::MAX as f64,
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
/// A smaller spike, relative to the sentinel, is ordinary weather: 3 hPa at 999.9.
const MIN_SPIKE_FRACTION: f64 = 0.003;
/// A sentinel's spike exceeds this multiple of the ordinary ones among the other numbers.
const MIN_SPIKE_RATIO: f64 = 2.0;
const MAX_CANDIDATE_COUNT: usize = 16;
/// Words in the labels of columns that normally reach a magnitude of 100.
const PERCENTAGE_WORDS: &str = "% hum rh feucht moist cloud cover batt dir rssi signal dbm";
/// Words in the labels of columns that normally reach 1,000.
const PRESSURE_WORDS: &str = "press baro druck hpa mbar slp qnh qff qfe rad solar w/m co2";

#[derive(Clone, Copy)]
struct Candidate {
    number: f64,
    first_row: u64,
    count: u64,
    /// The largest distance of an occurrence from the nearer of its neighbors.
    max_spike: f64,
    /// True until another number follows the latest occurrence.
    is_pending: bool,
    /// The lowest and the highest count of decimals of its occurrences.
    decimal_counts: Option<[u8; 2]>,
}

/// The sentinels that occur in one column, and the range of its other numbers.
pub struct SentinelStatistics {
    candidates: Vec<Candidate>,
    minimum: f64,
    /// The row of `minimum`, and the next higher number.
    minimum_row: u64,
    second_minimum: f64,
    maximum: f64,
    /// The last of the other numbers, and its distance from the one before.
    last_number: Option<f64>,
    last_step: Option<f64>,
    spikes: SpikeHistogram,
    decimal_counts: DecimalCounts,
}

impl Candidate {
    fn new(number: f64, first_row: u64) -> Candidate {
        Candidate {
            number,
            first_row,
            count: 1,
            max_spike: 0.0,
            is_pending: true,
            decimal_counts: None,
        }
    }

    fn add_decimals(&mut self, decimals: Option<Decimals>) {
        if let Some(Decimals { count, .. }) = decimals {
            let [lowest, highest] = self.decimal_counts.unwrap_or([count; 2]);
            self.decimal_counts = Some([lowest.min(count), highest.max(count)]);
        }
    }
}

impl Default for SentinelStatistics {
    fn default() -> Self {
        let candidates = Vec::new();
        SentinelStatistics {
            candidates,
            minimum: f64::INFINITY,
            minimum_row: 0,
            second_minimum: f64::INFINITY,
            maximum: f64::NEG_INFINITY,
            last_number: None,
            last_step: None,
            spikes: SpikeHistogram::default(),
            decimal_counts: DecimalCounts::default(),
        }
    }
}

impl SentinelStatistics {
    /// `decimals` is `None` if the file does not keep the digits of `number`.
    pub fn add_number(&mut self, row_number: u64, number: f64, decimals: Option<Decimals>) {
        if !is_sentinel(number) {
            self.decimal_counts.add_number(decimals, self.last_number != Some(number));
            if number < self.minimum {
                (self.second_minimum, self.minimum, self.minimum_row) =
                    (self.minimum, number, row_number);
            } else if number > self.minimum {
                self.second_minimum = self.second_minimum.min(number);
            }
            self.maximum = self.maximum.max(number);
            self.measure_spikes(number);
        } else if let Some(known) = self.candidates.iter_mut().find(|other| other.number == number)
        {
            known.count += 1;
            known.is_pending = true;
            known.add_decimals(decimals);
        } else if self.candidates.len() < MAX_CANDIDATE_COUNT {
            let mut candidate = Candidate::new(number, row_number);
            candidate.add_decimals(decimals);
            self.candidates.push(candidate);
        }
    }

    /// Measures the spikes of the numbers before `next`, which is not a sentinel.
    fn measure_spikes(&mut self, next: f64) {
        let previous = self.last_number.replace(next);
        for candidate in self.candidates.iter_mut().filter(|candidate| candidate.is_pending) {
            let [left, right] = [previous.unwrap_or(next), next]
                .map(|neighbor| (neighbor - candidate.number).abs());
            candidate.max_spike = candidate.max_spike.max(left.min(right));
            candidate.is_pending = false;
        }
        if let Some(step) = previous.map(|previous| (next - previous).abs()) {
            self.spikes.add_spike(step.min(self.last_step.replace(step).unwrap_or(step)));
        }
    }

    fn is_spike(&self, candidate: &Candidate, ordinary_limit: f64) -> bool {
        let final_neighbor = self.last_number.filter(|_| candidate.is_pending);
        let spike = final_neighbor
            .map_or(0.0, |neighbor| (neighbor - candidate.number).abs())
            .max(candidate.max_spike);
        // Rain, radiation and visibility have true spikes to 99.9, 999 and 9999.
        candidate.number > 999.0
            && candidate.number.fract() != 0.0
            && spike > MIN_SPIKE_FRACTION * candidate.number
            && spike > MIN_SPIKE_RATIO * ordinary_limit
    }

    fn is_distant(&self, number: f64) -> bool {
        (self.minimum - number).max(number - self.maximum) > number.abs() / 2.0
    }

    /// Returns false if these numbers have no outlier, whatever rows precede and follow them.
    pub fn may_have_outlier(&self) -> bool {
        self.minimum <= MAX_IMPLAUSIBLE_NUMBER
            || self.candidates.len() == MAX_CANDIDATE_COUNT
            || self.candidates.iter().any(|candidate| {
                candidate.number <= MAX_IMPLAUSIBLE_NUMBER
                    || self.is_distant(candidate.number)
                    || self.is_spike(candidate, 0.0)
            })
    }

    /// Returns the sentinels that are outliers, except those that `--not-missing` names.
    pub fn list_outliers<'a>(
        &'a self,
        column: &'a FieldColumn,
    ) -> impl Iterator<Item = Outlier<'a>> {
        let candidates = self.candidates.iter().filter(|other| self.is_outlier(other, column));
        // No list has every archive's code.
        let is_isolated = self.minimum <= MAX_IMPLAUSIBLE_NUMBER
            && (self.minimum / 2.0..f64::INFINITY).contains(&self.second_minimum);
        let minimum = Candidate::new(self.minimum, self.minimum_row);
        candidates
            .copied()
            .chain(is_isolated.then_some(minimum))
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
        let has_word = |words| contains_word(column.label.as_str(), words);
        let is_plausible = match number.abs() {
            ..=180.0 if column.is_coordinate => true,
            ..=127.0 if number < 0.0 => has_word("rssi signal dbm"),
            ..100.0 => has_word(PERCENTAGE_WORDS) || number == 99.0 && count == 1,
            _ => false,
        };
        if self.minimum > self.maximum {
            // A column without other numbers may be that of an absent sensor.
            let is_pressure = (999.0..1000.0).contains(&number) && has_word(PRESSURE_WORDS);
            return !is_plausible && !is_pressure && !(0.0..=999.0).contains(&number);
        }
        let has_other_decimals = (candidate.decimal_counts.into_iter().flatten())
            .any(|count| self.decimal_counts.excludes_count(count));
        !is_plausible && (self.is_distant(number) || has_other_decimals)
            || self.is_spike(candidate, self.spikes.compute_ordinary_limit())
    }
}

/// Returns true if `number` is a sentinel whatever the other numbers of its column are.
pub fn is_impossible_sentinel(number: f64) -> bool {
    number <= MAX_IMPLAUSIBLE_NUMBER && is_sentinel(number)
}

/// Returns true if the other numbers of the column `label` can make `number` an outlier.
pub fn may_be_outlier(label: &str, number: f64) -> bool {
    number <= MAX_IMPLAUSIBLE_NUMBER
        || is_sentinel(number)
            && !((0.0..100.0).contains(&number) && contains_word(label, PERCENTAGE_WORDS))
}

fn contains_word(label: &str, words: &str) -> bool {
    let label = label.to_lowercase();
    words.split(' ').any(|word| label.contains(word))
}

fn is_sentinel(number: f64) -> bool {
    let magnitude = number.abs();
    let is_among = |sorted: &[f64]| sorted.binary_search_by(|at| at.total_cmp(&magnitude)).is_ok();
    magnitude >= MAGNITUDES[0]
        && (magnitude >= MIN_FILL_MAGNITUDE
            || is_among(&MAGNITUDES)
            || is_run_of_nines(magnitude)
            || number < 0.0 && is_among(&NEGATIVE_MAGNITUDES))
}

fn is_run_of_nines(magnitude: f64) -> bool {
    magnitude.trunc() % 1000.0 == 999.0 && magnitude.to_string().trim_matches(['9', '.']).is_empty()
}

pub struct Outlier<'a> {
    pub column: &'a FieldColumn,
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
