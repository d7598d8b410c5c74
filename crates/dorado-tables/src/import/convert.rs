//! Turns the cells of a row into a key and a stored reading.

use std::{borrow::Cow, path::Path};

use anyhow::Context;
use dorado_readings::{Field, Reading, create_reading_key};
use jiff::tz::TimeZone;

use super::{
    FileSummary, ImportOptions, ReadingSink,
    cells::ColumnTypes,
    headers::has_export_headers,
    layout::Layout,
    quote_text,
    source::{Cell, MAX_ROW_BYTES, RowSink},
    time_reader::{TimeReader, is_time},
    values::ValueReader,
};
use crate::formula::remove_apostrophe;

/// The result of a step that may reject its row, with the reason, or fail the whole file.
pub type RowResult<T> = anyhow::Result<Result<T, String>>;

pub struct Converter<'a> {
    layout: Layout,
    /// The headers, until a row has shown whether the file is an export.
    undecided_headers: Option<Vec<String>>,
    /// By column index.
    column_types: Vec<ColumnTypes>,
    times: TimeReader<'a>,
    values: ValueReader<'a>,
    options: Cow<'a, ImportOptions>,
    sink: &'a mut dyn ReadingSink,
}

impl<'a> Converter<'a> {
    pub fn new(path: &'a Path, options: &'a ImportOptions, sink: &'a mut dyn ReadingSink) -> Self {
        Converter {
            layout: Layout::default(),
            undecided_headers: None,
            column_types: Vec::new(),
            times: TimeReader::new(path, options),
            values: ValueReader::new(path, options),
            options: Cow::Borrowed(options),
            sink,
        }
    }

    pub fn summarize_file(self) -> FileSummary {
        let inferred_order =
            self.times.parser.date_order.filter(|_| self.options.time.date_order.is_none());
        let order = inferred_order.map(|order| format!(", date order {order:?}").to_lowercase());
        let fraction = (self.times.inferred_hour_fraction)
            .map(|fraction| format!(", hour fraction {fraction:?}").to_lowercase());
        let warnings = (self.layout.fields.iter())
            .filter_map(|column| self.column_types[column.index].describe_mixture(&column.label));
        FileSummary {
            warnings: warnings.chain(self.values.warnings).collect(),
            unknown_names: self.layout.unknown_names,
            layout: self.layout.description
                + &order.unwrap_or_default()
                + &fraction.unwrap_or_default(),
        }
    }

    fn convert_row(&mut self, number: u64, cells: &[Cell]) -> RowResult<(String, Vec<u8>)> {
        let layout = &self.layout;
        if layout.other_value_indices.iter().any(|index| !cells[*index].get_text().is_empty()) {
            return Ok(Err("row was exported from a value that is not a reading".into()));
        }
        let station = match layout.station_index.map(|index| &cells[index]) {
            Some(cell @ Cell::Untyped(text)) => remove_apostrophe(text).unwrap_or(cell.get_text()),
            Some(cell) => cell.get_text(),
            None => self.options.station.as_deref().unwrap_or_default(),
        };
        let key = (self.times.read_time(layout, cells, station)?)
            .and_then(|time| create_reading_key(station, time).map_err(|error| error.to_string()));
        let key = match key {
            Ok(key) => key,
            Err(reason) => return Ok(Err(reason)),
        };
        let mut fields = Vec::with_capacity(layout.fields.len());
        for column in &layout.fields {
            let value = (self.values.read_value(&cells[column.index], column))
                .with_context(|| format!("column {}", quote_text(column.label.as_str())))?;
            if let Some(value) = value {
                self.column_types[column.index].count_value(number, &value);
                fields.push(Field { label: column.label.as_borrowed(), value });
            }
        }
        let value = Reading::new(fields)?.encode();
        if value.len() > MAX_ROW_BYTES {
            return Ok(Err(format!(
                "reading has {} bytes, the limit is {MAX_ROW_BYTES}",
                value.len()
            )));
        }
        Ok(Ok((key, value)))
    }
}

impl RowSink for Converter<'_> {
    fn set_separator(&mut self, separator: u8) {
        self.values.separator = Some(separator);
    }

    fn set_headers(&mut self, headers: &[String]) -> anyhow::Result<()> {
        self.layout = Layout::new(headers, &self.options)?;
        let is_undecided = self.options.time_columns.is_empty() && has_export_headers(headers);
        self.undecided_headers = is_undecided.then(|| headers.to_vec());
        self.column_types.resize_with(headers.len(), ColumnTypes::default);
        if self.layout.is_utc {
            self.times.parser.time_zone = Some(TimeZone::UTC);
        }
        Ok(())
    }

    fn accept_row(&mut self, number: u64, cells: &[Cell]) -> anyhow::Result<()> {
        // In an export, `time` is the whole time, and a column such as `date` is a field.
        if let Some(headers) = self.undecided_headers.take()
            && cells[1].get_text().ends_with('Z')
            && is_time(cells[1].get_text())
        {
            self.options.to_mut().time_columns = vec![headers[1].clone()];
            self.set_headers(&headers)?;
        }
        match self.convert_row(number, cells).with_context(|| format!("row {number}"))? {
            Ok((key, value)) => self.sink.accept_reading(number, &key, &value),
            Err(reason) => self.sink.reject_row(number, reason),
        }
    }

    fn reject_row(&mut self, number: u64, reason: String) -> anyhow::Result<()> {
        self.sink.reject_row(number, reason)
    }
}
