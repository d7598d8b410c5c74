//! The role of each column: the station, a part of the time, or a field with a label.

use std::borrow::Cow;

use anyhow::{Context, bail, ensure};
use dorado_readings::{Label, find_unit_in_name};

use super::{
    DecimalMark, ImportOptions,
    headers::{
        find_header, find_station_column, find_time_columns, is_ignored, is_utc_header,
        list_headers, matches_header, normalize_name,
    },
    source::Cell,
};
use crate::MAX_COLUMN_COUNT;

const COORDINATE_NAMES: &[&str] = &["lat", "latitude", "lon", "lng", "long", "longitude"];
/// The columns in which an export puts what is not a reading.
const OTHER_VALUE_HEADERS: [&str; 3] = ["$key", "$text", "$base64"];

/// The role of each column, by index.
#[derive(Default)]
pub struct Layout {
    pub station_index: Option<usize>,
    time_indices: Vec<usize>,
    /// True if the header of the time says that it is UTC.
    pub is_utc: bool,
    /// Sorted by label.
    pub fields: Vec<FieldColumn>,
    pub other_value_indices: Vec<usize>,
    pub description: String,
    /// The names in `--unit`, `--decimal-mark` and `--ignore-column` that match no header.
    pub unknown_names: Vec<String>,
}

pub struct FieldColumn {
    pub index: usize,
    pub label: Label<'static>,
    pub has_unit: bool,
    /// From `--decimal-mark NAME=MARK`.
    pub decimal_mark: Option<DecimalMark>,
    /// True for a latitude or a longitude, which is below 1,000 and so has no thousands.
    pub is_coordinate: bool,
}

impl Layout {
    pub fn new(headers: &[String], options: &ImportOptions) -> anyhow::Result<Layout> {
        ensure!(
            headers.len() <= MAX_COLUMN_COUNT,
            "file has {} columns, the limit is {MAX_COLUMN_COUNT}",
            headers.len()
        );
        let time_indices = find_time_columns(headers, options).with_context(|| {
            format!(
                "cannot find the time among the columns {}: set --time-column",
                list_headers(headers)
            )
        })?;
        let station_index = find_station_column(headers, options)?;
        let get_header = |index: &usize| format!("{:?}", headers[*index]);
        let time_headers = time_indices.iter().map(get_header).collect::<Vec<_>>().join(" and ");
        let unknown_names =
            (options.units.iter().map(|(name, _)| name).chain(&options.ignored_columns))
                .chain(options.column_decimal_marks.iter().map(|(name, _)| name))
                .filter(|name| find_header(headers, name).is_none());
        let mut layout = Layout {
            unknown_names: unknown_names.cloned().collect(),
            is_utc: time_indices.iter().any(|index| is_utc_header(&headers[*index])),
            description: match &station_index {
                Some(index) => format!("station in {}, time in {time_headers}", get_header(index)),
                None => format!("time in {time_headers}"),
            },
            station_index,
            time_indices,
            ..Layout::default()
        };
        for (index, header) in headers.iter().enumerate() {
            if OTHER_VALUE_HEADERS.contains(&header.as_str()) {
                layout.other_value_indices.push(index);
            } else if station_index != Some(index)
                && !layout.time_indices.contains(&index)
                && !is_ignored(header, options)
            {
                let label = create_label(index, header, options);
                let has_unit = !label.get_unit().is_empty();
                let decimal_mark = (options.column_decimal_marks.iter())
                    .find_map(|(name, mark)| matches_header(header, name).then_some(*mark));
                let is_coordinate = COORDINATE_NAMES.contains(&normalize_name(header).as_str());
                layout.fields.push(FieldColumn {
                    index,
                    label,
                    has_unit,
                    decimal_mark,
                    is_coordinate,
                });
            }
        }
        layout.fields.sort_by(|left, right| left.label.cmp(&right.label));
        if let Some([first, second]) =
            layout.fields.array_windows().find(|[a, b]| a.label == b.label)
        {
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

    /// Returns 3 if the date is a year, a month and a day, and otherwise 1.
    fn count_date_columns(&self, cells: &[Cell]) -> usize {
        match self.time_indices[..] {
            [year_index, _, _, ..] if cells[year_index].get_text().len() == 4 => 3,
            _ => 1,
        }
    }

    /// Returns the time of a row as one text. `time_of_day` replaces the cell that follows the date.
    pub fn join_time<'a>(&self, cells: &'a [Cell], time_of_day: Option<&str>) -> Cow<'a, str> {
        if let [index] = self.time_indices[..] {
            return cells[index].get_text().into();
        }
        let mut parts: Vec<&str> =
            self.time_indices.iter().map(|at| cells[*at].get_text()).collect();
        let date_column_count = self.count_date_columns(cells);
        if let Some(time_of_day) = time_of_day {
            parts[date_column_count] = time_of_day;
        }
        match &parts[..] {
            _ if parts.contains(&"") => "".into(),
            [year, month, day, time @ ..] if date_column_count == 3 => {
                format!("{year}-{month}-{day} {}", time.join(":")).into()
            }
            _ => {
                // A spreadsheet or a data frame may have turned the date into its midnight.
                let midnights = [" 00:00:00", "T00:00:00"];
                let date = midnights.iter().find_map(|midnight| parts[0].strip_suffix(midnight));
                format!("{} {}", date.unwrap_or(parts[0]), parts[1..].join(":")).into()
            }
        }
    }
}

fn create_label(index: usize, header: &str, options: &ImportOptions) -> Label<'static> {
    if header.trim().is_empty() {
        return Label::new(&format!("column_{}", index + 1), "");
    }
    let label = Label::from_header(header);
    let unit = match options.units.iter().find(|(name, _)| matches_header(header, name)) {
        Some((_, unit)) => unit,
        None if label.get_unit().is_empty() => find_unit_in_name(label.get_name()),
        None => return label,
    };
    Label::new(label.get_name(), unit)
}
