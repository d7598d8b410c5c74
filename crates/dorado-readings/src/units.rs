//! The units of the fields of the Weather Underground and Ecowitt protocols.

/// The fields that name the console or the program that has sent a reading.
pub const SENDER_TYPE_NAMES: [&str; 2] = ["stationtype", "softwaretype"];

/// Names that spell their unit, without the digits that number a sensor.
const SELF_DESCRIBING_NAMES: &[(&str, &[&str])] = &[
    (
        "degF",
        &["tempf", "tempinf", "indoortempf", "dewptf", "windchillf", "heatindexf", "soiltempf"],
    ),
    ("inHg", &["baromin", "absbaromin", "baromrelin", "baromabsin"]),
    ("mph", &["windspeedmph", "windgustmph", "windspdmph_avgm", "windgustmph_m"]),
    ("in/h", &["rainratein"]),
    (
        "in",
        &[
            "rainin",
            "eventrainin",
            "hourlyrainin",
            "lasthrainin",
            "dailyrainin",
            "weeklyrainin",
            "monthlyrainin",
            "yearlyrainin",
            "totalrainin",
        ],
    ),
];

/// Names whose unit only the protocols define.
const PROTOCOL_NAMES: &[(&str, &[&str])] = &[
    (
        "%",
        &[
            "humidity",
            "humidityin",
            "indoorhumidity",
            "soilmoisture",
            "leafwetness",
            "leafwetness_ch",
            "humi_co",
        ],
    ),
    ("deg", &["winddir", "windgustdir", "winddir_avgm", "windgustdir_m"]),
    ("degF", &["tf_ch", "tf_co"]),
    ("mph", &["maxdailygust"]),
    ("W/m2", &["solarradiation"]),
    ("ug/m3", &["aqpm.", "aqpm", "pm_ch", "pm_avg_h_ch", "pm_co", "pm_h_co"]),
    ("in/h", &["rrain_piezo"]),
    (
        "in",
        &["erain_piezo", "hrain_piezo", "drain_piezo", "wrain_piezo", "mrain_piezo", "yrain_piezo"],
    ),
    ("s", &["rtfreq", "interval", "runtime"]),
];

/// Returns the unit that `name` spells, as `tempf` does, or the empty string.
pub fn find_unit_in_name(name: &str) -> &'static str {
    find_unit(SELF_DESCRIBING_NAMES, name).unwrap_or_default()
}

/// Returns the unit of `name` in a reading of an Ambient Weather console, if that is not the one that `name`
/// spells. Ambient defines `hourlyrainin` as a rate, and Ecowitt as an amount.
pub fn find_ambient_unit(name: &str) -> Option<&'static str> {
    name.eq_ignore_ascii_case("hourlyrainin").then_some("in/h")
}

/// Returns true if `sender_type`, the value of one of [`SENDER_TYPE_NAMES`], names such a console.
pub fn is_ambient_sender(sender_type: &str) -> bool {
    sender_type.to_ascii_lowercase().starts_with("ambweather")
}

/// Returns the unit of the field `name` of an upload, or the empty string if it is unknown.
pub(crate) fn find_protocol_unit(name: &str) -> &'static str {
    find_unit(PROTOCOL_NAMES, name).unwrap_or_else(|| find_unit_in_name(name))
}

fn find_unit(table: &[(&'static str, &[&str])], name: &str) -> Option<&'static str> {
    let stem = name.replace(|c: char| c.is_ascii_digit(), "").to_ascii_lowercase();
    table.iter().find(|(_, names)| names.contains(&stem.as_str())).map(|(unit, _)| *unit)
}
