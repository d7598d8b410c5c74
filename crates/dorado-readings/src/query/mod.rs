//! The parts of a question about readings: its period, its fields and units, and its statistics.

mod accumulator;
mod aggregation;
mod common_names;
mod conversion;
mod period;
mod projection;

pub(crate) use self::common_names::find_common_name;
pub use self::{
    aggregation::{Aggregation, Aggregator, BucketSize, Statistic},
    conversion::UnitSystem,
    period::{InvalidPeriod, MAX_CLOCK_SKEW, Period},
    projection::{Projection, Projector},
};

/// A word that is none of the values of an option.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("is {text:?}, expected one of: {expected}")]
pub struct UnknownChoice {
    text: String,
    expected: String,
}

fn parse_choice<T: Copy>(text: &str, choices: &[(&str, T)]) -> Result<T, UnknownChoice> {
    let found = choices.iter().find(|(name, _)| name.eq_ignore_ascii_case(text));
    found.map(|(_, choice)| *choice).ok_or_else(|| UnknownChoice {
        text: text.into(),
        expected: choices.iter().map(|(name, _)| *name).collect::<Vec<_>>().join(", "),
    })
}

/// Rounds a computed number to 6 decimals, so that 41 °F is 5 °C and not 5.000000000000001.
fn round_result(number: f64) -> f64 {
    if number.abs() < 1e9 { (number * 1e6).round() / 1e6 } else { number }
}
