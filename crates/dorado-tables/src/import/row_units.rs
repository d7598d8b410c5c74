//! Units that another cell of the row selects: WeeWX's `usUnits`, and the type of the console.

use dorado_readings::{SENDER_TYPE_NAMES, find_ambient_unit, is_ambient_sender};

use super::source::Cell;

/// Fields that only the API of Ambient Weather has, whose rows name no console.
const AMBIENT_API_NAMES: [&str; 2] = ["feelsLike", "lastRain"];
/// The values of `usUnits` for US, METRIC and METRICWX.
pub const UNIT_SYSTEMS: [i64; 3] = [0x01, 0x10, 0x11];
/// The unit in each system, and its columns without a sensor's number, from `weewx.units` of 5.5.2.
const UNIT_GROUPS: &[([&str; 3], &str)] = &[
    (
        ["degF", "degC", "degC"],
        "appTemp dewpoint extraTemp heatindex heatingTemp highOutTemp humidex inDewpoint inTemp \
         leafTemp lowOutTemp outTemp outWetbulb soilTemp THSW windchill",
    ),
    (["inHg", "mbar", "mbar"], "altimeter barometer pressure"),
    (["inHg/h", "mbar/h", "mbar/h"], "altimeterRate barometerRate pressureRate"),
    (["ft", "m", "m"], "altitude cloudbase"),
    (
        ["in", "cm", "mm"],
        "dayRain ET hail hourRain monthRain rain rain24 snow snowDepth stormRain totalRain yearRain",
    ),
    (["in/h", "cm/h", "mm/h"], "hailRate rainRate snowRate"),
    (["mi", "km", "km"], "lightning_distance windrun"),
    (["mph", "km/h", "m/s"], "wind windGust windSpeed windSpeed10"),
    (["%"; 3], "cloudcover extraHumid inHumidity outHumidity pop rxCheckPercent snowMoisture"),
    (["ppm"; 3], "co co2 nh3 o3 pb so2"),
    (["V"; 3], "consBatteryVoltage heatingVoltage referenceVoltage supplyVoltage"),
    (["s"; 3], "daySunshineDur rainDur sunshineDur"),
    (["deg"; 3], "gustdir vecdir windDir windDir10 windGustDir"),
    (["lx"; 3], "illuminance"),
    (["min"; 3], "interval"),
    (["W/m2"; 3], "maxSolarRad radiation"),
    (["ug/m3"; 3], "no2 pm1_0 pm2_5 pm10_0"),
    (["dB"; 3], "noise"),
    (["cbar"; 3], "soilMoist"),
];

/// Returns the unit of the column `name` in each system, or empty strings if WeeWX defines none.
pub fn find_weewx_units(name: &str) -> [&'static str; 3] {
    let stem = name.strip_suffix(|c: char| c.is_ascii_digit()).unwrap_or(name);
    let has_name = |names: &str| names.split(' ').any(|other| other == name || other == stem);
    UNIT_GROUPS.iter().find(|(_, names)| has_name(names)).map_or([""; 3], |(units, _)| *units)
}

/// How the unit of a column follows from its row.
pub enum RowUnit {
    /// The index of `usUnits`, and the unit in each of [`UNIT_SYSTEMS`].
    Weewx(usize, [&'static str; 3]),
    /// The unit of an Ambient Weather console, and the indices of the columns that may name one. Without any,
    /// every row is from one.
    Ambient(&'static str, Vec<usize>),
}

impl RowUnit {
    /// Returns the rule for the column `name`, whose header and flags give no unit.
    pub fn find(name: &str, headers: &[String]) -> Option<RowUnit> {
        let list_indices = |names: &[&str]| {
            let is_named = |header: &String| names.iter().any(|x| x.eq_ignore_ascii_case(header));
            Vec::from_iter((0..headers.len()).filter(|index| is_named(&headers[*index])))
        };
        if let Some(unit) = find_ambient_unit(name) {
            let indices = list_indices(&SENDER_TYPE_NAMES);
            let is_possible = !indices.is_empty() || !list_indices(&AMBIENT_API_NAMES).is_empty();
            return is_possible.then_some(RowUnit::Ambient(unit, indices));
        }
        let units = Some(find_weewx_units(name)).filter(|units| !units[0].is_empty())?;
        Some(RowUnit::Weewx(*list_indices(&["usUnits"]).first()?, units))
    }

    /// Returns the unit in the row with `cells`, if that selects one.
    pub fn select_unit(&self, cells: &[Cell]) -> Option<&'static str> {
        match self {
            RowUnit::Weewx(index, units) => {
                let id: f64 = cells[*index].get_text().parse().ok()?;
                Some(units[UNIT_SYSTEMS.iter().position(|system| *system as f64 == id)?])
            }
            RowUnit::Ambient(unit, indices) => {
                let is_ambient = |index: &usize| is_ambient_sender(cells[*index].get_text());
                (indices.is_empty() || indices.iter().any(is_ambient)).then_some(*unit)
            }
        }
    }
}
