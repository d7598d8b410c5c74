//! Turns the cells of a row into a key and a stored reading.

use std::borrow::Cow;

use anyhow::{anyhow, ensure};
use dorado_readings::{Field, Label, Reading, Value, create_reading_key};

use super::{
    FileSummary, ImportOptions, ReadingSink,
    ambiguities::Ambiguities,
    cells::ColumnTypes,
    decimal_counts::Decimals,
    headers::has_export_headers,
    layout::{Layout, parse_comma_number},
    quote_text,
    schema::ImportSchema,
    sentinels::{SentinelStatistics, describe_outliers},
    source::{Cell, RowSink},
    time_reader::{PreviousTimes, TimeReader, is_time},
    values::ValueReader,
};
use crate::formula::remove_apostrophe;

/// The result of a step that may reject its row, with the reason, or fail the whole file.
pub type RowResult<T> = anyhow::Result<Result<T, String>>;

/// A shorter secret may occur in a field by chance.
const MIN_DISTINCTIVE_SECRET_BYTES: usize = 8;

pub struct Converter<'a> {
    layout: Layout,
    ambiguities: Ambiguities,
    /// The headers, until a row has shown whether the file is an export.
    undecided_headers: Option<Vec<String>>,
    /// By column index.
    column_types: Vec<ColumnTypes>,
    /// By column index.
    sentinels: Vec<SentinelStatistics>,
    /// Each `--missing` such as `999,9` of which the file has a part, with the message for that.
    doubtful_flags: Vec<(Value<'static>, String)>,
    /// The missing values that the file spells with a comma. Their flags are not lists.
    missing_comma_numbers: Vec<Value<'static>>,
    note_count: u64,
    /// The line of the first comment that has the cells of a row, and the number of such comments.
    commented_rows: Option<(u64, u64)>,
    /// The line and the quoted start of the first note.
    first_note: Option<(u64, String)>,
    times: TimeReader<'a>,
    values: ValueReader<'a>,
    options: Cow<'a, ImportOptions>,
    sink: &'a mut dyn ReadingSink,
}

impl<'a> Converter<'a> {
    pub fn new(
        schema: &'a ImportSchema,
        options: &'a ImportOptions,
        is_export: bool,
        previous_times: &'a mut PreviousTimes,
        sink: &'a mut dyn ReadingSink,
    ) -> Self {
        Converter {
            layout: Layout::default(),
            ambiguities: Ambiguities::default(),
            undecided_headers: None,
            column_types: Vec::new(),
            sentinels: Vec::new(),
            doubtful_flags: Vec::new(),
            missing_comma_numbers: Vec::new(),
            note_count: 0,
            commented_rows: None,
            first_note: None,
            times: TimeReader::new(schema, options, previous_times),
            values: ValueReader::new(schema, options, is_export),
            options: Cow::Borrowed(options),
            sink,
        }
    }

    pub fn summarize_file(mut self) -> anyhow::Result<FileSummary> {
        let flag_messages = (self.doubtful_flags.iter())
            .filter(|(number, _)| !self.missing_comma_numbers.contains(number))
            .map(|(_, message)| message);
        let errors = (self.layout.ambiguities.iter().chain(flag_messages))
            .map(|message| anyhow!("{message}"));
        for error in errors.chain(self.times.check_file(&self.layout).err()) {
            self.ambiguities.add_error(None, &error);
        }
        let outliers: Vec<_> = (self.layout.fields.iter())
            .flat_map(|column| self.sentinels[column.index].list_outliers(column))
            .collect();
        let sentinel_warning = match describe_outliers(&outliers) {
            // A backup is restored as it was stored.
            Some(message) if !self.values.is_export => {
                self.ambiguities.add_error(
                    outliers.first().map(|outlier| outlier.column.index),
                    &anyhow!(message),
                );
                None
            }
            warning => warning,
        };
        self.ambiguities.check_file()?;
        let secret_warning = (!self.layout.secret_indices.is_empty()).then(|| {
            "passkeys and passwords were omitted, and so were the cells that contain one".to_owned()
        });
        let note_warning = self.first_note.map(|(line, text)| {
            format!(
                "lines without a time were skipped as notes: {}, from {text} in line {line}",
                self.note_count
            )
        });
        let comment_warning = self.commented_rows.map(|(line, count)| {
            format!("rows that start like a comment were skipped: {count}, from line {line}")
        });
        let warnings = (self.layout.fields.iter())
            .filter_map(|column| self.column_types[column.index].describe_mixture(&column.header))
            .chain(self.values.warnings)
            .chain(sentinel_warning)
            .chain(secret_warning)
            .chain(note_warning)
            .chain(comment_warning);
        Ok(FileSummary {
            is_backup: false,
            warnings: warnings.collect(),
            unknown_names: self.layout.unknown_names,
            layout: self.layout.description,
        })
    }

    fn convert_row(&mut self, number: u64, cells: &[Cell]) -> RowResult<(String, Vec<u8>)> {
        let layout = &self.layout;
        if layout.other_value_indices.iter().any(|index| !cells[*index].get_text().is_empty()) {
            return Ok(Err("row was exported from a value that is not a reading".into()));
        }
        check_repeated_keys(layout, cells)?;
        let station = match layout.station_index.map(|index| &cells[index]) {
            Some(cell @ Cell::Untyped(text)) => {
                remove_apostrophe(text).unwrap_or(cell.get_text()).into()
            }
            Some(cell) => cell.get_digits(),
            None => self.options.station.as_deref().unwrap_or_default().into(),
        };
        let station = &*station;
        let time = self.times.read_time(layout, cells, station);
        let (time, error) = match time {
            Ok(time) => (time, None),
            // The fields of the row may have further ambiguities.
            Err(error) => (Ok(jiff::Timestamp::UNIX_EPOCH), Some(error)),
        };
        for error in self.times.ambiguities.drain(..).chain(error) {
            self.ambiguities.add_error(None, &error.context(format!("row {number}")));
        }
        let key = match time.map(|time| create_reading_key(station, time)) {
            Ok(Ok(key)) => key,
            Ok(Err(_)) if !layout.ambiguities.is_empty() => String::new(),
            Ok(Err(error)) => return Ok(Err(error.to_string())),
            Err(reason) => return Ok(Err(reason)),
        };
        let secrets: Vec<String> = (layout.secret_indices.iter())
            .map(|index| cells[*index].get_text().to_ascii_lowercase())
            .filter(|secret| secret.len() >= MIN_DISTINCTIVE_SECRET_BYTES)
            .collect();
        let mut fields = Vec::with_capacity(layout.fields.len());
        for column in &layout.fields {
            let cell = &cells[column.index];
            if secrets.iter().any(|secret| cell.get_text().to_ascii_lowercase().contains(secret)) {
                continue;
            }
            let value = match self.values.read_value(cell, column) {
                Ok(value) => value,
                Err(error) => {
                    let origin = format!("row {number}: column {}", quote_text(&column.header));
                    self.ambiguities.add_error(Some(column.index), &error.context(origin));
                    continue;
                }
            };
            let Some((value, cell_unit)) = value else {
                let number = parse_comma_number(cells[column.index].get_text())
                    .filter(|number| !self.missing_comma_numbers.contains(number));
                self.missing_comma_numbers.extend(number);
                continue;
            };
            self.column_types[column.index].count_value(number, &value);
            for (flag_number, part) in &column.doubtful_numbers {
                if *part == value
                    && self.doubtful_flags.iter().all(|(other, _)| other != flag_number)
                {
                    let message = format!(
                        "column {} has {} in row {number}, which is a part of a --missing with a comma: \
                         repeat --missing for each number, and write each with a decimal point",
                        quote_text(&column.header),
                        value.as_str()
                    );
                    self.doubtful_flags.push((flag_number.clone(), message));
                }
            }
            if let Value::Number(value) = &value {
                let value = value.to_f64();
                let decimals = match cell {
                    Cell::Untyped(text) => Decimals::from_text(text.trim(), value),
                    _ => None,
                };
                self.sentinels[column.index].add_number(number, value, decimals);
            }
            let row_unit = || column.row_unit.as_ref()?.select_unit(cells);
            let label = match Some(cell_unit).filter(|unit| !unit.is_empty()).or_else(row_unit) {
                Some(unit) => Label::new(column.label.get_name(), unit),
                None => column.label.as_borrowed(),
            };
            fields.push(Field { label, value });
        }
        let reading = Reading::new(fields)?;
        let value = reading.encode();
        if let Err(error) = reading.check_limits(value.len()) {
            return Ok(Err(error.to_string()));
        }
        Ok(Ok((key, value)))
    }
}

/// Fails if a repeated station or time column has another value, as two tables side by side have.
fn check_repeated_keys(layout: &Layout, cells: &[Cell]) -> anyhow::Result<()> {
    for &(key_index, index) in &layout.repeated_key_indices {
        let (expected, text) = (cells[key_index].get_text(), cells[index].get_text());
        ensure!(
            text == expected || text.is_empty(),
            "columns {} and {} have one name, and the values {} and {}: split the file if it has \
             two tables, or else rename column {}",
            key_index + 1,
            index + 1,
            quote_text(expected),
            quote_text(text),
            index + 1
        );
    }
    Ok(())
}

impl RowSink for Converter<'_> {
    fn skip_note(&mut self, number: u64, quoted_text: String) {
        self.note_count += 1;
        self.first_note.get_or_insert((number, quoted_text));
    }

    fn skip_commented_row(&mut self, number: u64) {
        self.commented_rows.get_or_insert((number, 0)).1 += 1;
    }

    fn set_headers(&mut self, headers: &[String]) -> anyhow::Result<()> {
        self.layout = self.layout.add_columns(headers, &self.options, self.values.is_export)?;
        let is_undecided = self.options.time_columns.is_empty() && has_export_headers(headers);
        self.undecided_headers = is_undecided.then(|| headers.to_vec());
        self.column_types.resize_with(headers.len(), ColumnTypes::default);
        self.sentinels.resize_with(headers.len(), SentinelStatistics::default);
        self.times.set_header_zone(&self.layout);
        Ok(())
    }

    fn accept_row(&mut self, number: u64, cells: &[Cell]) -> anyhow::Result<()> {
        // In an edited export, `time` is the whole time, and a column such as `date` is a field.
        if let Some(headers) = self.undecided_headers.take()
            && cells[1].get_text().ends_with('Z')
            && is_time(cells[1].get_text())
        {
            self.options.to_mut().time_columns = vec![headers[1].clone()];
            self.layout = Layout::default();
            self.set_headers(&headers)?;
        }
        if self.ambiguities.is_empty() {
            for message in &self.layout.ambiguities {
                self.ambiguities.add_error(None, &anyhow!("{message}"));
            }
        }
        match self
            .convert_row(number, cells)
            .map_err(|error| error.context(format!("row {number}")))?
        {
            _ if !self.ambiguities.is_empty() => Ok(()),
            Ok((key, value)) => self.sink.accept_reading(number, &key, &value),
            Err(reason) => self.sink.reject_row(number, reason),
        }
    }

    fn reject_row(&mut self, number: u64, reason: String) -> anyhow::Result<()> {
        self.sink.reject_row(number, reason)
    }
}
