//! The role of each column: the station, a part of the time, or a field with a label.

use std::borrow::Cow;

use anyhow::{Context, bail, ensure};
use dorado_readings::{Label, MISSING_NUMBER, Number, Value, find_unit_in_name, time::HeaderZone};
use jiff::civil::Date;

use super::{
    DecimalMark, ImportOptions,
    cells::NumberMeanings,
    headers::{
        check_creation_time, check_next_time_part, check_time_zones, create_distinct_headers,
        find_header, find_station_column, find_time_columns, is_duration_header, is_ignored,
        is_minute_name, is_month_name, is_time_of_day_name, list_headers, matches_header,
        normalize_name,
    },
    months::parse_month,
    row_units::RowUnit,
    source::Cell,
    time_reader::is_zone,
    zone_columns::ZoneColumn,
};
use crate::{MAX_COLUMN_COUNT, attributes::split_type_prefix, spelling::parse_exported_number};

const COORDINATE_NAMES: &[&str] = &["lat", "latitude", "lon", "lng", "long", "longitude"];
/// The columns in which an export puts what is not a reading.
const OTHER_VALUE_HEADERS: [&str; 3] = ["$key", "$text", "$base64"];

/// The role of each column, by index.
#[derive(Default)]
pub struct Layout {
    pub station_index: Option<usize>,
    time_indices: Vec<usize>,
    pub time_headers: Vec<String>,
    /// What those headers say about the time zone.
    pub header_zone: Option<HeaderZone>,
    /// The one of those headers, after the date, whose unit is seconds or minutes.
    pub duration_header: Option<String>,
    /// True if the second of those headers names a month.
    has_month_header: bool,
    /// True if the first also names a year, so that two digits in it are one.
    has_year_header: bool,
    /// The index of a station or time column, and that of a field that repeats its header.
    pub repeated_key_indices: Vec<(usize, usize)>,
    /// Sorted by label.
    pub fields: Vec<FieldColumn>,
    pub other_value_indices: Vec<usize>,
    /// The columns with an upload's credential, which are not fields.
    pub secret_indices: Vec<usize>,
    /// The messages for what the headers leave open.
    pub ambiguities: Vec<String>,
    pub description: String,
    /// The names in `--unit`, `--decimal-mark` and `--ignore-column` that match no header.
    pub unknown_names: Vec<String>,
}

pub struct FieldColumn {
    pub index: usize,
    /// The name by which flags and messages refer to the column.
    pub header: String,
    pub label: Label<'static>,
    pub has_unit: bool,
    pub row_unit: Option<RowUnit>,
    /// From `--decimal-mark NAME=MARK`.
    pub decimal_mark: Option<DecimalMark>,
    /// True for a latitude or a longitude, which is below 1,000 and so has no thousands.
    pub is_coordinate: bool,
    pub is_time_of_day: bool,
    pub is_minute: bool,
    pub zone_column: ZoneColumn,
    /// True if an export has put in this column the values of a field that are not of its main type.
    pub is_secondary: bool,
    /// From `--missing`.
    missing_texts: Vec<String>,
    missing_numbers: Vec<Value<'static>>,
    /// A `--missing` such as `999,9` is one number or a list of two. This has that number with each part.
    pub doubtful_numbers: Vec<(Value<'static>, Value<'static>)>,
    /// From `--not-missing`.
    pub valid_numbers: Vec<Value<'static>>,
}

impl FieldColumn {
    pub fn new(
        index: usize,
        headers: &[String],
        options: &ImportOptions,
        is_export: bool,
    ) -> FieldColumn {
        let header = &headers[index];
        let (prefix, name) = split_type_prefix(header);
        let label = create_label(name, options, is_export, is_minimum(name, headers));
        let has_unit_flag = options.units.iter().any(|(other, _)| matches_header(name, other));
        let select_values = |values: &[String]| -> Vec<String> {
            let select = |text: &String| match text.rsplit_once('=') {
                Some((name, value)) if matches_header(header, name) => value.to_owned(),
                _ => text.clone(),
            };
            values.iter().map(select).collect()
        };
        let missing_texts = select_values(&options.missing_values);
        let valid_texts = select_values(&options.valid_numbers);
        // `-9999,9999` spells one number too.
        let valid_parts = (valid_texts.iter().flat_map(|text| text.split(','))).filter(|part| {
            !missing_texts.iter().any(|text| text.split(',').any(|other| other == *part))
        });
        let valid_numbers: Vec<Value> = valid_texts
            .iter()
            .map(String::as_str)
            .chain(valid_parts)
            .flat_map(parse_flag_numbers)
            .collect();
        let default_number = (!is_export).then_some(MISSING_NUMBER);
        let missing_numbers = (missing_texts.iter().map(String::as_str).chain(default_number))
            .flat_map(parse_flag_numbers)
            .filter(|number| !valid_numbers.contains(number))
            .collect();
        let doubtful_numbers = (missing_texts.iter())
            .filter_map(|text| Some((text, parse_comma_number(text)?)))
            .flat_map(|(text, number)| {
                text.split(',').flat_map(parse_flag_numbers).map(move |part| (number.clone(), part))
            })
            .collect();
        FieldColumn {
            doubtful_numbers,
            index,
            header: header.to_owned(),
            row_unit: RowUnit::find(name, headers).filter(|_| !is_export && !has_unit_flag),
            has_unit: !label.get_unit().is_empty(),
            label,
            decimal_mark: (options.column_decimal_marks.iter())
                .find_map(|(name, mark)| matches_header(header, name).then_some(*mark)),
            is_coordinate: COORDINATE_NAMES.contains(&normalize_name(header).as_str()),
            is_time_of_day: is_time_of_day_name(header),
            is_minute: is_minute_name(header),
            zone_column: ZoneColumn::from_header(header),
            is_secondary: !prefix.is_empty(),
            missing_texts,
            missing_numbers,
            valid_numbers,
        }
    }

    /// Returns true if `text` is empty, or is a value of `--missing` that is not a number.
    pub fn is_missing_text(&self, text: &str) -> bool {
        text.is_empty()
            || self.missing_texts.iter().any(|missing| missing == text)
                && !self.valid_numbers.contains(&Value::from_text(text, true))
    }

    /// Compares by value, so that `--missing -999` also applies to `-999.0` and `-999,0`.
    pub fn is_missing_number(&self, value: &Value) -> bool {
        self.missing_numbers.iter().any(|missing| missing == value)
    }
}

impl Layout {
    /// Returns the layout of `headers`, which begin with those of this one. A column that a later
    /// row adds does not become the station or the time.
    pub fn add_columns(
        &self,
        headers: &[String],
        options: &ImportOptions,
        is_export: bool,
    ) -> anyhow::Result<Layout> {
        let mut options = options.clone();
        if !self.time_indices.is_empty() {
            options.time_columns.clone_from(&self.time_headers);
            options.station_column = self.station_index.map(|index| headers[index].clone());
        }
        let mut layout = Layout::new(headers, &options, is_export)?;
        if !self.ambiguities.is_empty() {
            layout.ambiguities.clone_from(&self.ambiguities);
        }
        Ok(layout)
    }

    /// If `is_export`, the headers are labels, and nothing is inferred from them.
    fn new(headers: &[String], options: &ImportOptions, is_export: bool) -> anyhow::Result<Layout> {
        ensure!(
            headers.len() <= MAX_COLUMN_COUNT,
            "file has {} columns, the limit is {MAX_COLUMN_COUNT}",
            headers.len()
        );
        let original_headers = headers;
        let headers = &create_distinct_headers(headers);
        let time_indices = find_time_columns(headers, options).with_context(|| {
            format!(
                "cannot find the time among the columns {}: set --time-column",
                list_headers(headers)
            )
        })?;
        let checks = [check_creation_time, check_next_time_part, check_time_zones];
        let mut errors = Vec::from_iter(
            checks.iter().filter_map(|check| check(headers, &time_indices, options).err()),
        );
        let station_index = find_station_column(headers, options).unwrap_or_else(|error| {
            errors.push(error);
            None
        });
        let get_header = |index: &usize| format!("{:?}", headers[*index]);
        let time_headers: Vec<String> =
            time_indices.iter().map(|at| headers[*at].clone()).collect();
        let time_names = time_indices.iter().map(get_header).collect::<Vec<_>>().join(" and ");
        let number_flags = options.missing_values.iter().chain(&options.valid_numbers);
        let named_numbers =
            (number_flags.filter_map(|text| text.rsplit_once('='))).filter(|(name, number)| {
                name.contains(char::is_alphabetic) && !parse_flag_numbers(number).is_empty()
            });
        let unknown_names =
            (options.units.iter().map(|(name, _)| name).chain(&options.ignored_columns))
                .chain(options.column_decimal_marks.iter().map(|(name, _)| name))
                .map(String::as_str)
                .chain(named_numbers.map(|(name, _)| name))
                .filter(|name| find_header(headers, name).is_none());
        let mut layout = Layout {
            ambiguities: errors.iter().map(ToString::to_string).collect(),
            unknown_names: unknown_names.map(String::from).collect(),
            header_zone: HeaderZone::from_header(&time_headers.join("; ")),
            duration_header: time_headers[1..]
                .iter()
                .find(|header| is_duration_header(header))
                .cloned(),
            has_month_header: time_headers.get(1).is_some_and(|header| is_month_name(header)),
            has_year_header: ["yy", "year"].contains(&normalize_name(&time_headers[0]).as_str()),
            time_headers,
            description: match &station_index {
                Some(index) => format!("station in {}, time in {time_names}", get_header(index)),
                None => format!("time in {time_names}"),
            },
            station_index,
            time_indices,
            ..Layout::default()
        };
        for (index, header) in headers.iter().enumerate() {
            if OTHER_VALUE_HEADERS.contains(&header.as_str()) {
                layout.other_value_indices.push(index);
            } else if !is_export && is_secret_name(header) && station_index != Some(index) {
                layout.secret_indices.push(index);
            } else if station_index != Some(index)
                && !layout.time_indices.contains(&index)
                && !is_ignored(header, options)
            {
                layout.fields.push(FieldColumn::new(index, headers, options, is_export));
                let mut key_indices = layout.time_indices.iter().copied().chain(station_index);
                let repeated_index =
                    key_indices.find(|other| original_headers[*other] == original_headers[index]);
                layout.repeated_key_indices.extend(repeated_index.map(|other| (other, index)));
            }
        }
        layout.fields.sort_by(|left, right| left.label.cmp(&right.label));
        let fields: Vec<_> = layout.fields.iter().filter(|field| !field.is_secondary).collect();
        if let Some([first, second]) = fields.array_windows().find(|[a, b]| a.label == b.label) {
            bail!(
                "columns {} and {} are both named {:?}: rename one",
                first.index + 1,
                second.index + 1,
                first.label.as_str()
            );
        }
        Ok(layout)
    }

    /// Returns the cell that follows the date, or the empty string if the time has no such column.
    pub fn get_time_of_day<'a>(&self, cells: &'a [Cell]) -> &'a str {
        let index = self.time_indices.get(self.count_date_columns(cells));
        index.map_or("", |index| cells[*index].get_text())
    }

    /// Returns the cell with the date, if the time of day has a column of its own.
    pub fn find_date<'a>(&self, cells: &'a [Cell]) -> Option<&'a str> {
        let has_date_column = self.time_indices.len() > 1
            && self.count_date_columns(cells) == 1
            && !["year", "day"].contains(&normalize_name(&self.time_headers[1]).as_str());
        has_date_column.then(|| cells[self.time_indices[0]].get_text())
    }

    /// Returns true if the column after a year would be read as the month, but has another header.
    pub fn lacks_month_header(&self, cells: &[Cell]) -> bool {
        !self.has_month_header && self.count_date_columns(cells) == 3
    }

    /// Returns the indices of the time, and the first day of its month, if it has only a year and a month.
    pub fn find_month(&self, cells: &[Cell]) -> Option<(&[usize], Date)> {
        let first_day = match self.time_indices[..] {
            [index] => parse_month(cells[index].get_text())?.1,
            [year, month] if self.count_date_columns(cells) == 2 => {
                let [year, month] =
                    [year, month].map(|index| trim_fraction(cells[index].get_text()));
                parse_month(&format!("{year}-{month}"))?.1
            }
            _ => return None,
        };
        Some((&self.time_indices, first_day))
    }

    /// Returns 3 if the date is a year, a month and a day, 2 if it has no day, and otherwise 1.
    fn count_date_columns(&self, cells: &[Cell]) -> usize {
        let year = self.time_indices.first().map_or("", |at| trim_fraction(cells[*at].get_text()));
        let is_short_year =
            || self.has_year_header && self.has_month_header && expand_year(year).is_some();
        match self.time_indices.len() {
            3.. if year.len() == 4 || is_short_year() => 3,
            2 if year.len() == 4 && self.has_month_header => 2,
            _ => 1,
        }
    }

    /// Returns the time of a row as one text. `time_of_day` replaces the cell that follows the date.
    pub fn join_time<'a>(&self, cells: &'a [Cell], time_of_day: Option<&str>) -> Cow<'a, str> {
        if let [index] = self.time_indices[..] {
            return cells[index].get_digits();
        }
        let mut parts: Vec<&str> =
            self.time_indices.iter().map(|at| cells[*at].get_text()).collect();
        let date_column_count = self.count_date_columns(cells);
        if date_column_count > 1 {
            // The fraction of an hour may be its minutes.
            let whole_parts = parts.iter_mut().enumerate().filter(|(index, _)| *index != 3);
            whole_parts.for_each(|(_, part)| *part = trim_fraction(part));
        }
        if let Some(time_of_day) = time_of_day {
            parts[date_column_count] = time_of_day;
        }
        let year = parts.first().filter(|_| date_column_count == 3).and_then(|y| expand_year(y));
        if let Some(year) = &year {
            parts[0] = year;
        }
        let zone = parts.pop_if(|part| is_zone(part));
        let meridiem =
            parts.pop_if(|part| is_meridiem(part) || ["a", "p", "A", "P"].contains(part));
        let time: Cow<str> = match &parts[..] {
            _ if parts.is_empty() || parts.contains(&"") => "".into(),
            [time] if zone.is_some() => time.to_string().into(),
            [year, month] if date_column_count == 2 => format!("{year}-{month}-1").into(),
            [year, month, day] if date_column_count == 3 => format!("{year}-{month}-{day}").into(),
            [year, month, day, time @ ..] if date_column_count == 3 => {
                format!("{year}-{month}-{day} {}", time.join(":")).into()
            }
            _ => {
                let date = strip_midnight(parts[0]).unwrap_or(parts[0]);
                format!("{date} {}", parts[1..].join(":")).into()
            }
        };
        meridiem
            .into_iter()
            .chain(zone)
            .fold(time, |time, suffix| format!("{time} {suffix}").into())
    }
}

/// Returns `2026` for `2026.0`, as a data frame writes each integer of a column that has a missing value.
fn trim_fraction(text: &str) -> &str {
    text.strip_suffix(".0").unwrap_or(text)
}

/// Returns the year from 1969 to 2068 that ends with `text`, if that is two digits.
fn expand_year(text: &str) -> Option<String> {
    (text.len() == 2 && text.bytes().all(|byte| byte.is_ascii_digit()))
        .then(|| format!("{}{text}", if text < "69" { 20 } else { 19 }))
}

/// Returns the date that a spreadsheet or a data frame may have turned into the midnight `time`.
pub fn strip_midnight(time: &str) -> Option<&str> {
    let midnights = [" 00:00:00", "T00:00:00", " 00:00", " 0:00", "T00:00:00.000"];
    midnights.iter().find_map(|midnight| time.strip_suffix(midnight))
}

pub fn is_meridiem(text: &str) -> bool {
    ["am", "pm", "a.m.", "p.m."].iter().any(|meridiem| meridiem.eq_ignore_ascii_case(text))
}

/// Returns the number that `text` spells with a decimal comma, or else with commas as group separators.
pub fn parse_comma_number(text: &str) -> Option<Value<'static>> {
    let meanings = text.contains(',').then(|| NumberMeanings::new(text))?;
    let mark = meanings.find_required_mark().unwrap_or(DecimalMark::Comma);
    Some(Value::Number(meanings.into_number(mark)?.into_owned()))
}

/// Returns the number that a flag spells with either decimal mark, or else its list of numbers.
fn parse_flag_numbers(text: &str) -> Vec<Value<'static>> {
    let meanings = NumberMeanings::new(text);
    let numbers = match meanings.find_required_mark() {
        // A message names a fill value as `1e30`, which in a cell may be an identifier.
        _ if text.contains('e')
            && let Some(number) = parse_exported_number(text) =>
        {
            Some(vec![number])
        }
        Some(mark) => meanings.into_number(mark).map(|number| vec![number]),
        None if meanings.is_number() => Number::parse(text).map(|number| vec![number]),
        None => text.split(',').map(|part| Number::parse(part.trim())).collect(),
    };
    numbers.into_iter().flatten().map(|number| Value::Number(number.into_owned())).collect()
}

/// Returns true for `BaroMin`, and for `baromin` beside `baromax`. Neither is in inches.
fn is_minimum(header: &str, headers: &[String]) -> bool {
    let has_maximum =
        |stem: &str| headers.iter().any(|other| other.eq_ignore_ascii_case(&format!("{stem}max")));
    header.ends_with("Min") || header.to_lowercase().strip_suffix("min").is_some_and(has_maximum)
}

fn create_label(
    header: &str,
    options: &ImportOptions,
    is_export: bool,
    is_minimum: bool,
) -> Label<'static> {
    let label = match is_export {
        true => Label::from_exported_header(header),
        false => Label::from_header(header),
    };
    let unit = match options.units.iter().find(|(name, _)| matches_header(header, name)) {
        Some((_, unit)) => unit,
        None if label.get_unit().is_empty() && !is_export && !is_minimum => {
            find_unit_in_name(label.get_name())
        }
        None => return label,
    };
    Label::new(label.get_name(), unit)
}

/// Returns true for `PASSKEY`, and for a nested member such as `device.password`.
fn is_secret_name(header: &str) -> bool {
    let name = normalize_name(header);
    ["passkey", "password"].iter().any(|suffix| name.ends_with(suffix))
}
