//! One name for each quantity that the upload protocols and WeeWX name differently.

/// A common name, and the names that it replaces, in lower case and without a sensor's number.
const COMMON_NAMES: &[(&str, &[&str])] = &[
    ("temperature", &["tempf", "temp", "outtemp", "temperature"]),
    ("indoor_temperature", &["tempinf", "indoortempf", "intemp"]),
    ("soil_temperature", &["soiltempf", "soiltemp"]),
    ("dew_point", &["dewptf", "dewpoint"]),
    ("wind_chill", &["windchillf", "windchill"]),
    ("heat_index", &["heatindexf", "heatindex"]),
    ("humidity", &["humidity", "outhumidity"]),
    ("indoor_humidity", &["humidityin", "indoorhumidity", "inhumidity"]),
    ("sea_level_pressure", &["baromin", "baromrelin", "barometer"]),
    ("station_pressure", &["absbaromin", "baromabsin"]),
    ("wind_speed", &["windspeedmph", "windspeed"]),
    ("wind_gust", &["windgustmph", "windgust"]),
    ("daily_wind_gust", &["maxdailygust"]),
    ("wind_direction", &["winddir"]),
    ("wind_gust_direction", &["windgustdir"]),
    ("rain_rate", &["rainratein", "rainrate"]),
    ("hourly_rain", &["rainin", "hourlyrainin"]),
    ("daily_rain", &["dailyrainin"]),
    ("weekly_rain", &["weeklyrainin"]),
    ("monthly_rain", &["monthlyrainin"]),
    ("yearly_rain", &["yearlyrainin"]),
    ("event_rain", &["eventrainin"]),
    ("total_rain", &["totalrainin"]),
    ("solar_radiation", &["solarradiation"]),
    ("uv_index", &["uv"]),
];

/// Returns the common name of the field `name`. A sensor's number becomes a suffix, so that `temp2f`
/// is `temperature_2`.
pub(crate) fn find_common_name(name: &str) -> Option<String> {
    let name = name.to_ascii_lowercase();
    let (number, stem): (String, String) = name.chars().partition(char::is_ascii_digit);
    let (common_name, _) = COMMON_NAMES.iter().find(|(_, names)| names.contains(&stem.as_str()))?;
    Some(if number.is_empty() { (*common_name).into() } else { format!("{common_name}_{number}") })
}
