//! Converts measurements to metric or US units.

use std::{str::FromStr, sync::LazyLock};

use super::{UnknownChoice, parse_choice};
use crate::unit_symbols::normalize_unit;

/// The units of a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnitSystem {
    /// degC, hPa, m/s, mm, mm/h, m and km.
    Metric,
    /// degF, inHg, mph, in, in/h, ft and mi.
    Us,
}

impl FromStr for UnitSystem {
    type Err = UnknownChoice;

    fn from_str(text: &str) -> Result<UnitSystem, UnknownChoice> {
        parse_choice(text, &[("metric", UnitSystem::Metric), ("us", UnitSystem::Us)])
    }
}

/// A number `x` in this unit is `(x + offset) * scale` in the metric unit of its quantity.
struct Unit {
    /// The first is the one that results have.
    spellings: &'static [&'static str],
    scale: f64,
    offset: f64,
}

const fn scale_unit(spellings: &'static [&'static str], scale: f64) -> Unit {
    Unit { spellings, scale, offset: 0.0 }
}

/// The units of each quantity: the metric one, the US one, and then any others.
const QUANTITIES: [&[Unit]; 7] = [
    &[
        scale_unit(&["degC", "celsius", "degree_C", "Deg C"], 1.0),
        Unit {
            spellings: &["degF", "fahrenheit", "degree_F", "Deg F"],
            scale: 1.0 / 1.8,
            offset: -32.0,
        },
        Unit { spellings: &["K", "kelvin"], scale: 1.0, offset: -273.15 },
    ],
    &[
        scale_unit(&["hPa", "mbar", "mb", "millibar"], 1.0),
        scale_unit(&["inHg"], 33.863_886_403_41),
        scale_unit(&["Pa"], 0.01),
        scale_unit(&["kPa"], 10.0),
        scale_unit(&["mmHg"], 1.333_223_874_15),
    ],
    &[
        scale_unit(&["m/s", "mps", "m s-1"], 1.0),
        scale_unit(&["mph"], 0.447_04),
        scale_unit(&["km/h", "kph", "kmh"], 1.0 / 3.6),
        scale_unit(&["kt", "kn", "kts", "knot", "knots"], 1852.0 / 3600.0),
    ],
    &[
        scale_unit(&["mm"], 1.0),
        scale_unit(&["in", "inch", "inches"], 25.4),
        scale_unit(&["cm"], 10.0),
    ],
    &[
        scale_unit(&["mm/h", "mm/hr"], 1.0),
        scale_unit(&["in/h", "in/hr"], 25.4),
        scale_unit(&["cm/h", "cm/hr"], 10.0),
    ],
    &[scale_unit(&["m"], 1.0), scale_unit(&["ft", "feet"], 0.3048)],
    &[scale_unit(&["km"], 1.0), scale_unit(&["mi", "mile", "miles"], 1.609_344)],
];

/// Words of a name that has a pressure. Its `in` or `mm` is of mercury or of water, and no length.
const PRESSURE_WORDS: [&str; 8] = ["press", "baro", "altim", "slp", "qnh", "qfe", "druck", "presi"];

struct Spelling {
    text: &'static str,
    normalized: String,
    unit: &'static Unit,
    quantity: &'static [Unit],
}

/// Every new label is compared with each of these, so they are normalized only once.
static SPELLINGS: LazyLock<Vec<Spelling>> = LazyLock::new(|| {
    let mut spellings = Vec::new();
    for quantity in QUANTITIES {
        for unit in quantity {
            for text in unit.spellings {
                spellings.push(Spelling { text, normalized: normalize_unit(text), unit, quantity });
            }
        }
    }
    spellings
});

/// The conversion from one unit to another.
#[derive(Clone, Copy)]
pub(super) struct Conversion {
    source: &'static Unit,
    target: &'static Unit,
}

impl Conversion {
    /// Returns `None` if `unit` is unknown, or the same in both systems, as `%` is, or if the field `name`
    /// has another quantity than `unit`.
    pub fn find(name: &str, unit: &str, system: UnitSystem) -> Option<Conversion> {
        let normalized = normalize_unit(unit);
        // The letter case of one letter matters: `M` is no metre.
        let known = SPELLINGS.iter().find(|known| {
            known.normalized == normalized
                || unit.len() > 2 && known.text.eq_ignore_ascii_case(unit)
        })?;
        let is_pressure = || PRESSURE_WORDS.iter().any(|word| name.to_lowercase().contains(word));
        let is_column_height = ["mm", "mm/h"].contains(&known.quantity[0].spellings[0]);
        let target = &known.quantity[system as usize];
        (!is_column_height || !is_pressure()).then_some(Conversion { source: known.unit, target })
    }

    pub fn get_target_unit(self) -> &'static str {
        self.target.spellings[0]
    }

    /// Returns true if only the spelling of the unit may differ.
    pub fn is_identity(self) -> bool {
        self.source.spellings == self.target.spellings
    }

    pub fn convert_number(self, number: f64) -> f64 {
        (number + self.source.offset) * self.source.scale / self.target.scale - self.target.offset
    }
}
