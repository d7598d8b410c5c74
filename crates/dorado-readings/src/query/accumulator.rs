//! The statistics of one field in one bucket.
//!
//! The arithmetic mean of 350° and 10° points the wrong way, and the mean of unit vectors is right only
//! for degrees. So a field that may be a direction has a mean only if its scale is known.

use super::{Statistic, round_result};
use crate::{Label, is_unit};

/// Directions whose mean vector is shorter than this cancel out, and have no mean.
const MIN_MEAN_VECTOR_LENGTH: f64 = 1e-9;
/// Some vanes count on past 360°. A larger number is a code, such as 990 for a variable wind.
const MAX_DEGREES: f64 = 720.0;
/// Numbers without a unit that stay within this may be points of the compass, tens of degrees or radians.
const MAX_SECTOR_NUMBER: f64 = 36.0;

/// In lower case, and without separators.
const DEGREE_UNITS: [&str; 4] = ["degree", "deg", "°", "º"];
/// What may follow one of those: the plural, and the direction of reference.
const DEGREE_SUFFIXES: [&str; 11] =
    ["", "t", "m", "n", "true", "magnetic", "north", "fromnorth", "compass", "az", "east"];
const RADIAN_UNITS: [&str; 3] = ["rad", "radian", "radians"];
/// Parts of the name of a direction, and its abbreviations.
const DIRECTION_PARTS: [&str; 8] =
    ["dir", "richtung", "bearing", "azimuth", "heading", "vane", "風向", "风向"];
const DIRECTION_WORDS: [&str; 5] = ["wd", "mwd", "dd", "drct", "wdr"];
/// Words of the name of a quantity in degrees that does not wrap around.
const LINEAR_WORDS: [&str; 9] =
    ["sd", "std", "stdev", "stddev", "sigma", "deviation", "zenith", "elevation", "latitude"];
const TEMPERATURE_PARTS: [&str; 2] = ["temp", "dew"];

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Linear,
    /// A direction, with the number of its unit in a degree.
    Direction(f64),
    /// A direction without a unit, which is in degrees if its numbers exclude the other scales.
    UnitlessDirection,
    /// An angle that may or may not wrap around, or a direction on an unknown scale.
    UnknownAngle,
}

fn classify_field(label: &Label) -> Kind {
    let name = label.get_name().to_lowercase();
    let unit = label.get_unit().to_lowercase().replace([' ', '_', '.', '-', '(', ')', ','], "");
    let has_word = |words: &[&str]| {
        name.split(|character: char| !character.is_alphabetic()).any(|word| words.contains(&word))
    };
    // `direct` is a kind of radiation.
    let stem = name.replace("direction", "dir").replace("direct", "");
    let is_direction =
        DIRECTION_PARTS.iter().any(|part| stem.contains(part)) || has_word(&DIRECTION_WORDS);
    let is_degrees = unit == "grad"
        || DEGREE_UNITS
            .iter()
            .filter_map(|start| unit.strip_prefix(start))
            .any(|rest| DEGREE_SUFFIXES.contains(&rest.strip_prefix('s').unwrap_or(rest)));
    let is_radians = RADIAN_UNITS.contains(&unit.as_str());
    match is_direction {
        _ if has_word(&LINEAR_WORDS) => Kind::Linear,
        true if is_degrees => Kind::Direction(1.0),
        true if is_radians => Kind::Direction(1f64.to_radians()),
        true if unit.is_empty() => Kind::UnitlessDirection,
        // `SWDIR[W/m2]` is no direction, but `winddir[16 points]` is one.
        true if !is_unit(label.get_unit()) => Kind::UnknownAngle,
        false if TEMPERATURE_PARTS.iter().any(|part| name.contains(part)) => Kind::Linear,
        false if is_degrees || is_radians => Kind::UnknownAngle,
        _ => Kind::Linear,
    }
}

#[derive(Clone, Copy)]
pub(super) struct Accumulator {
    kind: Kind,
    count: f64,
    sum: f64,
    minimum: f64,
    maximum: f64,
    east: f64,
    north: f64,
}

impl Accumulator {
    pub fn new(label: &Label) -> Accumulator {
        let (kind, minimum, maximum) = (classify_field(label), f64::INFINITY, f64::NEG_INFINITY);
        Accumulator { kind, count: 0.0, sum: 0.0, minimum, maximum, east: 0.0, north: 0.0 }
    }

    /// Returns the number of the field's unit in a degree, if it is a direction.
    fn get_scale(&self) -> Option<f64> {
        match self.kind {
            Kind::Direction(scale) => Some(scale),
            Kind::UnitlessDirection => Some(1.0),
            Kind::Linear | Kind::UnknownAngle => None,
        }
    }

    pub fn add_number(&mut self, number: f64) {
        self.count += 1.0;
        self.sum += number;
        self.minimum = self.minimum.min(number);
        self.maximum = self.maximum.max(number);
        if let Some(scale) = self.get_scale() {
            let (east, north) = (number / scale).to_radians().sin_cos();
            self.east += east;
            self.north += north;
        }
    }

    pub fn compute_statistic(&self, statistic: Statistic) -> Option<f64> {
        match (statistic, self.get_scale()) {
            (Statistic::Mean, Some(scale)) => self.compute_mean_direction(scale),
            (Statistic::Mean, None) => {
                (self.kind == Kind::Linear).then(|| round_result(self.sum / self.count))
            }
            (Statistic::Min, None) => Some(self.minimum),
            (Statistic::Max, None) => Some(self.maximum),
            (Statistic::Min | Statistic::Max, Some(_)) => None,
        }
    }

    fn compute_mean_direction(&self, scale: f64) -> Option<f64> {
        let largest_degrees = self.maximum.max(-self.minimum) / scale;
        let is_scale_known = match self.kind {
            Kind::UnitlessDirection => {
                largest_degrees > MAX_SECTOR_NUMBER && largest_degrees <= 360.0
            }
            _ => largest_degrees <= MAX_DEGREES,
        };
        let degrees = self.east.atan2(self.north).to_degrees().rem_euclid(360.0);
        let has_length = self.east.hypot(self.north) > MIN_MEAN_VECTOR_LENGTH * self.count;
        (is_scale_known && has_length).then(|| round_result(round_result(degrees) % 360.0 * scale))
    }
}
