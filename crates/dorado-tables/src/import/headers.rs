//! Recognizes the station and the time by their headers, and the columns that flags name.

use std::collections::HashSet;

use anyhow::{Context, bail};
use dorado_readings::{Label, is_unit, time::HeaderZone};

use super::{ImportOptions, quote_text};
use crate::attributes::split_type_prefix;

// Each list is in order of preference, and is compared with the result of `normalize_name`.
const STATION_NAMES: &[&str] = &["station", "stationid", "sensorid", "boxid", "stationname"];
const TIMESTAMP_NAMES: &[&str] = &[
    "dateutc",
    "datetimeutc",
    "timestamputc",
    "obstimeutc",
    "datetime",
    "timestamp",
    "tmstamp",
    "createdat",
    "observedat",
    "unixtime",
    "epoch",
    "zeitstempel",
];
/// One of these is the time if no other header names it.
const RARE_TIMESTAMP_NAMES: &str = "valid validtime obstime obstimelocal observationtime \
    referencetime referencetimestamp messdatum utctime localtime timelocal localdatetime \
    datetimelocal measuredat recordedat yearmonth";
const DATE_NAMES: &[&str] = &["date", "datum"];
const TIME_NAMES: &[&str] = &["time", "timeutc", "zeit", "uhrzeit"];
const PART_NAMES: [&str; 6] = ["year", "month", "day", "hour", "minute", "second"];
/// Beside one of these, a year and a month are not the whole time.
const DAY_NAMES: &[&str] =
    &["d", "dd", "dy", "dom", "doy", "dayofmonth", "tag", "jour", "dia", "hour"];
// Most of these also name fields, such as a minimum or a relative humidity.
const HOUR_NAMES: &[&str] = &[
    "hour", "hr", "hh", "hh12", "hh24", "h24", "hhmm", "hhmi", "hhnn", "hh24mi", "hhmmss",
    "hh24miss", "stunde", "heure", "hora",
];
const DURATION_NAMES: &[&str] = &["hours", "hrs", "h"];
const MINUTE_NAMES: &[&str] = &["minute", "minutes", "min", "mins", "mi", "mm", "mn", "nn", "ii"];
const SECOND_NAMES: &[&str] = &["second", "seconds", "sec", "secs", "ss"];
const MERIDIEM_NAMES: &[&str] = &["ampm", "meridiem"];

/// Returns the indices of the columns of the time, from the most significant.
pub fn find_time_columns(headers: &[String], options: &ImportOptions) -> Option<Vec<usize>> {
    if !options.time_columns.is_empty() {
        return options.time_columns.iter().map(|name| find_header(headers, name)).collect();
    }
    // The line `Date,Time,Temp` is one header if it is split at another separator.
    let has_commas = |header: &str| header.contains(',') && !header.contains(", ");
    let names: Vec<String> = (headers.iter())
        .map(|header| {
            if has_commas(header) || is_ignored(header, options) {
                String::new()
            } else {
                normalize_name(strip_offset(header))
            }
        })
        .collect();
    let find = |candidates: &[&str]| find_name(&names, candidates);
    let find_parts =
        |parts: &[&str]| parts.iter().map_while(|part| find(&[part])).collect::<Vec<_>>();
    match (find(TIMESTAMP_NAMES), find(DATE_NAMES), find(TIME_NAMES)) {
        (_, None, Some(time)) if has_export_headers(headers) => Some(vec![time]),
        (Some(timestamp), ..) => Some(vec![timestamp]),
        (_, Some(date), Some(time)) => Some(vec![date, time]),
        // With a year beside it, the date is the whole time and the parts repeat it.
        (_, Some(date), None) if find(&["year"]).is_some() => Some(vec![date]),
        (_, Some(date), None) => Some([vec![date], find_parts(&PART_NAMES[3..])].concat()),
        (_, None, time) => {
            let date_parts = Some(find_parts(&PART_NAMES)).filter(|parts| {
                parts.len() >= 3
                    || parts.len() == 2
                        && !names.iter().any(|name| DAY_NAMES.contains(&name.as_str()))
            });
            match (date_parts, time) {
                (Some(parts), Some(time)) if parts.len() == 3 => Some([parts, vec![time]].concat()),
                (parts, time) => (time.map(|time| vec![time]).or(parts))
                    .or_else(|| find_rare_timestamp(&names))
                    .or_else(|| find_format_letters(headers, options)),
            }
        }
    }
}

/// Returns the adjacent columns that spell a format, as `YYYY MM DD hh mm` does.
fn find_format_letters(headers: &[String], options: &ImportOptions) -> Option<Vec<usize>> {
    // The minute is `MM_2` if the month has the same header.
    const PARTS: [&[&str]; 6] =
        [&["yyyy", "yy"], &["mm"], &["dd"], &["hh"], &["mm", "mm_2"], &["ss"]];
    let is_part = |(header, names): &(&String, &[&str])| {
        names.contains(&header.trim_matches(['#', ' ']).to_lowercase().as_str())
            && !is_ignored(header, options)
    };
    (0..headers.len()).find_map(|start| {
        let count = headers[start..].iter().zip(PARTS).take_while(is_part).count();
        (count >= 3).then(|| (start..start + count).collect())
    })
}

/// Returns the index of the only one of `names` that is in [`RARE_TIMESTAMP_NAMES`].
fn find_rare_timestamp(names: &[String]) -> Option<Vec<usize>> {
    let is_rare = |index: &usize| RARE_TIMESTAMP_NAMES.split(' ').any(|name| name == names[*index]);
    Some(Vec::from_iter((0..names.len()).filter(is_rare))).filter(|indices| indices.len() == 1)
}

/// Fails if the time would be `created_at` although the file has another. A database gives that name
/// to the time of the insert, and some services to the time of the observation.
pub fn check_creation_time(
    headers: &[String],
    time_indices: &[usize],
    options: &ImportOptions,
) -> anyhow::Result<()> {
    let header = &headers[time_indices[0]];
    if !options.time_columns.is_empty() || normalize_name(header) != "createdat" {
        return Ok(());
    }
    let mut options = options.clone();
    options.ignored_columns.push(header.clone());
    let Some(indices) = find_time_columns(headers, &options) else { return Ok(()) };
    let others: Vec<&str> = indices.iter().map(|index| headers[*index].as_str()).collect();
    bail!(
        "the file has two times: set --time-column {}, or {} if that is the time of the observation",
        format_flag_names(&others),
        format_flag_names(&[header])
    )
}

/// Returns the normalized name without a zone, as `minute` for `minute_utc`.
fn normalize_part_name(header: &str) -> String {
    let name = normalize_name(header);
    let stem = ["utc", "gmt", "lst", "local"]
        .iter()
        .find_map(|zone| name.strip_suffix(zone).or(name.strip_prefix(zone)));
    stem.unwrap_or(&name).to_owned()
}

/// Returns true for a header such as `hour` and `Time UTC`.
pub fn is_time_of_day_name(header: &str) -> bool {
    let name = normalize_part_name(header);
    HOUR_NAMES.contains(&name.as_str()) || TIME_NAMES.contains(&name.as_str())
}

/// Returns true for a header such as `month`, `MM`, `mes` and `obs_mo`.
pub fn is_month_name(header: &str) -> bool {
    let name = header.to_lowercase();
    name.contains("mon")
        || name.split(|c: char| !c.is_alphabetic()).any(|word| word.starts_with('m'))
}

/// Returns true for a header such as `minute` and `min`.
pub fn is_minute_name(header: &str) -> bool {
    MINUTE_NAMES.contains(&normalize_part_name(header).as_str())
}

/// Returns true for a header such as `Time (s)`, whose numbers are not hours.
pub fn is_duration_header(header: &str) -> bool {
    TIME_NAMES.contains(&normalize_part_name(header).as_str())
        && ["s", "ms", "sec", "min"].contains(&Label::from_header(header).get_unit())
}

/// Fails for `Date` and `Time UTC` beside `Local Time`, to which the date may belong.
pub fn check_time_zones(
    headers: &[String],
    time_indices: &[usize],
    options: &ImportOptions,
) -> anyhow::Result<()> {
    let [date, time] = *time_indices else { return Ok(()) };
    let is_other_part = |index: &usize| {
        let name = normalize_part_name(&headers[*index]);
        !time_indices.contains(index)
            && !is_ignored(&headers[*index], options)
            && [DATE_NAMES, TIME_NAMES].concat().contains(&name.as_str())
    };
    if options.time_columns.is_empty()
        && HeaderZone::from_header(&headers[date]) != HeaderZone::from_header(&headers[time])
        && let Some(other) = (0..headers.len()).find(is_other_part)
    {
        bail!(
            "columns {} and {} may be in different zones, as the file also has {}: set \
             --time-column to a date and a time of one zone",
            quote_text(&headers[date]),
            quote_text(&headers[time]),
            quote_text(&headers[other])
        );
    }
    Ok(())
}

/// Fails if the column after those of the time may be its next part, as `min` after `hour`.
pub fn check_next_time_part(
    headers: &[String],
    time_indices: &[usize],
    options: &ImportOptions,
) -> anyhow::Result<()> {
    let Some([last, following @ ..]) = time_indices.last().map(|index| &headers[*index..]) else {
        return Ok(());
    };
    let mut previous = normalize_part_name(last);
    if previous == "dd" {
        previous = "day".into();
    }
    let is_date = previous == "day" || DATE_NAMES.contains(&previous.as_str());
    let is_next_part = |header: &&String| {
        let name = normalize_part_name(header);
        let is_among = |name: &str, names: &[&str]| names.contains(&name);
        let is_hour = |name: &str| is_among(name, HOUR_NAMES) || is_among(name, DURATION_NAMES);
        let is_part = (previous == "day" || is_among(&previous, DATE_NAMES)) && is_hour(&name)
            || is_hour(&previous) && is_among(&name, MINUTE_NAMES)
            || is_among(&previous, MINUTE_NAMES) && is_among(&name, SECOND_NAMES)
            || is_among(&name, MERIDIEM_NAMES);
        previous = name;
        is_part && !is_ignored(header, options)
    };
    let parts: Vec<_> = following.iter().take_while(is_next_part).collect();
    // An hour without a minute is judged by its values.
    if options.time_columns.is_empty() && parts.len() > usize::from(is_date) {
        let next = parts[0];
        let names = time_indices.iter().map(|index| &headers[*index]).chain(parts);
        bail!(
            "column {} may be a part of the time: set --time-column {}; if that is a field, leave \
             it out of the flag",
            quote_text(next),
            format_flag_names(&names.map(String::as_str).collect::<Vec<_>>())
        );
    }
    Ok(())
}

pub fn has_export_headers(headers: &[String]) -> bool {
    matches!(headers, [station, time, ..] if station == "station" && time == "time")
}

pub fn find_station_column(
    headers: &[String],
    options: &ImportOptions,
) -> anyhow::Result<Option<usize>> {
    // `Station (hPa)` is the pressure at the station.
    let is_measurement = |header: &str| is_unit(Label::from_header(header).get_unit());
    let names: Vec<String> = (headers.iter())
        .map(|header| {
            if is_ignored(header, options) || is_measurement(header) {
                String::new()
            } else {
                normalize_name(header)
            }
        })
        .collect();
    let index = match (&options.station, &options.station_column) {
        (Some(_), _) => return Ok(None),
        (None, Some(name)) => find_header(headers, name),
        (None, None) => find_name(&names, STATION_NAMES),
    };
    index.map(Some).with_context(|| {
        format!(
            "cannot find the station among the columns {}: set --station or --station-column",
            list_headers(headers)
        )
    })
}

pub fn is_ignored(header: &str, options: &ImportOptions) -> bool {
    options.ignored_columns.iter().any(|name| matches_header(header, name))
}

/// Returns true if a flag's `name` is `header`, with or without its unit, in any letter case. Flags
/// separate names by commas, so a name may omit those of its header. `t` also matches `$text:t`.
pub fn matches_header(header: &str, name: &str) -> bool {
    let (prefix, field_header) = split_type_prefix(header);
    matches_whole_header(header, name)
        || !prefix.is_empty() && matches_whole_header(field_header, name)
}

fn matches_whole_header(header: &str, name: &str) -> bool {
    let (label, name) = (Label::from_header(header), name.trim());
    [header.trim(), &header.trim().replace(',', ""), label.as_str()]
        .iter()
        .any(|spelling| spelling.eq_ignore_ascii_case(name))
        || label.get_name().eq_ignore_ascii_case(Label::new(name, "").as_str())
}

pub fn find_header(headers: &[String], name: &str) -> Option<usize> {
    (headers.iter().position(|header| header == name))
        .or_else(|| headers.iter().position(|header| matches_header(header, name)))
        .or_else(|| {
            let index = name.strip_prefix("column_")?.parse::<usize>().ok()?.checked_sub(1)?;
            headers.get(index)?.is_empty().then_some(index)
        })
}

/// Returns `NAME=VALUE` for the column `header`, quoted for a shell.
pub fn format_flag_value(header: &str, value: &str) -> String {
    quote_argument(&format!("{}={value}", header.replace(',', "")))
}

/// Returns the value of a flag that names several columns, quoted for a shell.
pub fn format_flag_names(headers: &[&str]) -> String {
    let names: Vec<String> = headers.iter().map(|header| header.replace(',', "")).collect();
    quote_argument(&names.join(","))
}

fn quote_argument(text: &str) -> String {
    let text = text.replace(char::is_control, "?");
    match text.chars().all(|c| c.is_alphanumeric() || "_-.,=".contains(c)) {
        true => text,
        false => format!("'{}'", text.replace('\'', r"'\''")),
    }
}

/// Returns a distinct header for each column: `column_N` for an empty one, and `name_2`, `name_3`
/// and so on for repetitions.
pub fn create_distinct_headers(headers: &[String]) -> Vec<String> {
    let mut taken_headers: HashSet<String> = headers.iter().cloned().collect();
    let mut seen_headers = HashSet::new();
    let create_header = |(index, header): (usize, &String)| {
        if header.trim().is_empty() {
            return format!("column_{}", index + 1);
        } else if seen_headers.insert(header.clone()) {
            return header.clone();
        }
        let label = Label::from_header(header);
        let name = if label.get_unit().is_empty() { header } else { label.get_name() };
        (2..)
            .map(|ordinal| Label::new(&format!("{name}_{ordinal}"), label.get_unit()).to_string())
            .find(|candidate| taken_headers.insert(candidate.clone()))
            .expect("the headers are finite")
    };
    headers.iter().enumerate().map(create_header).collect()
}

fn find_name(names: &[String], candidates: &[&str]) -> Option<usize> {
    candidates.iter().find_map(|candidate| names.iter().position(|name| name == candidate))
}

/// Returns the letters and digits before any bracket or comma, in lower case.
pub fn normalize_name(header: &str) -> String {
    // An export writes a field with a reserved name as `_time`.
    if header.starts_with('_') {
        return header.to_owned();
    }
    let name = header.split(['(', '[', ',']).next().unwrap_or_default();
    name.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}

pub fn list_headers(headers: &[String]) -> String {
    const MAX_LISTED_COUNT: usize = 20;
    let listed: Vec<_> =
        headers.iter().take(MAX_LISTED_COUNT).map(|name| quote_text(name)).collect();
    listed.join(", ") + if headers.len() > MAX_LISTED_COUNT { ", ..." } else { "" }
}

/// Returns `Date Time` for `Date Time - GMT +02:00`.
fn strip_offset(header: &str) -> &str {
    let index = [" GMT", " UTC"].iter().find_map(|zone| header.find(zone));
    let has_sign = |index: &usize| header[index + 4..].trim_start().starts_with(['+', '-']);
    &header[..index.filter(has_sign).unwrap_or(header.len())]
}

/// Returns true if `header` alone names a measured quantity that is not a duration.
pub fn is_quantity_name(header: &str) -> bool {
    const NAMES: &str = "t u p rh temp temperature hum humidity pres press pressure baro wind rain \
                         precip prcp snow dewpoint";
    let name = normalize_name(header);
    NAMES.split(' ').any(|other| other == name)
}
