//! Turns the cells of a row into a key and a stored reading.

use std::{borrow::Cow, path::Path};

use anyhow::{Context, bail};
use dorado_readings::{Field, MISSING_NUMBER, Number, Reading, Value, create_reading_key};
use jiff::tz::TimeZone;

use super::{
    DecimalMark, FileSummary, ImportOptions, ReadingSink,
    cells::{ColumnTypes, NumberMeanings, is_missing_spelling},
    layout::{Layout, has_export_headers, quote_text},
    source::{Cell, MAX_ROW_BYTES, RowSink},
    survey,
    time_reader::{TimeReader, is_time},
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
            values: ValueReader { path, options, mark: options.decimal_mark, separator: None },
            options: Cow::Borrowed(options),
            sink,
        }
    }

    pub fn summarize_file(self) -> FileSummary {
        let inferred_order =
            self.times.parser.date_order.filter(|_| self.options.time.date_order.is_none());
        let order = inferred_order.map(|order| format!(", date order {order:?}").to_lowercase());
        let warnings = (self.layout.fields.iter())
            .filter_map(|column| self.column_types[column.index].describe_mixture(&column.label));
        FileSummary {
            warnings: warnings.collect(),
            unknown_names: self.layout.unknown_names,
            layout: self.layout.description + &order.unwrap_or_default(),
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
            let value = (self.values.read_value(&cells[column.index], column.has_unit))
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

struct ValueReader<'a> {
    path: &'a Path,
    options: &'a ImportOptions,
    mark: Option<DecimalMark>,
    separator: Option<u8>,
}

impl ValueReader<'_> {
    fn read_value<'c>(
        &mut self,
        cell: &'c Cell,
        has_unit: bool,
    ) -> anyhow::Result<Option<Value<'c>>> {
        let text = cell.get_text();
        if text.is_empty() || self.options.missing_values.iter().any(|missing| missing == text) {
            return Ok(None);
        }
        let value = match cell {
            Cell::Untyped(_) if is_missing_spelling(text) => return Ok(None),
            Cell::Untyped(raw) => match remove_apostrophe(raw) {
                Some(text) => return Ok(Some(Value::Text(text.into()))),
                None => self.parse_untyped(text, has_unit)?,
            },
            // Files often have numbers in string columns.
            Cell::Typed(Value::Text(text)) => Value::from_text(text, has_unit),
            Cell::Typed(value) => value.as_borrowed(),
            Cell::Missing => return Ok(None),
        };
        Ok((!self.is_missing_number(&value)).then_some(value))
    }

    /// Compares by value, so that `--missing -999` also applies to `-999.0` and `-999,0`.
    fn is_missing_number(&self, value: &Value) -> bool {
        let Value::Number(number) = value else { return false };
        value.as_str() == MISSING_NUMBER
            || (self.options.missing_values.iter())
                .any(|missing| Number::parse(missing).as_ref() == Some(number))
    }

    fn parse_untyped<'c>(&mut self, text: &'c str, has_unit: bool) -> anyhow::Result<Value<'c>> {
        if text.bytes().all(|byte| byte.is_ascii_digit()) {
            return Ok(Value::from_text(text, has_unit));
        }
        if self.mark == Some(DecimalMark::Point)
            && let Some(number) = Number::parse(text)
        {
            return Ok(Value::Number(number));
        }
        let meanings = NumberMeanings::new(text);
        let mark = match (self.mark, meanings.find_required_mark()) {
            _ if meanings.is_independent_of_mark() => DecimalMark::Point,
            (Some(mark), Some(required))
                if mark != required && self.options.decimal_mark.is_none() =>
            {
                bail!(
                    "{} has another decimal mark than other numbers in the file: set \
                     --decimal-mark to point or comma, and values with the other mark stay text",
                    quote_text(text)
                )
            }
            (Some(mark), _) => mark,
            (None, Some(required)) => *self.mark.insert(required),
            (None, None) => *self.mark.insert(self.infer_mark(text)?),
        };
        Ok(match meanings.into_number(mark) {
            Some(number) => Value::Number(number),
            None if text.eq_ignore_ascii_case("true") => Value::Boolean(true),
            None if text.eq_ignore_ascii_case("false") => Value::Boolean(false),
            None => Value::Text(text.into()),
        })
    }

    /// Returns the mark of the file, for `text` such as `1.234` that has two meanings.
    fn infer_mark(&self, text: &str) -> anyhow::Result<DecimalMark> {
        // Spreadsheets that write a decimal comma separate columns by semicolons or tabs.
        let implies_point = matches!(self.separator, Some(b',' | b'|')) && !text.contains(',');
        (survey::find_decimal_mark(self.path, self.options)?)
            .or(implies_point.then_some(DecimalMark::Point))
            .with_context(|| {
                let text = quote_text(text);
                format!("{text} may have a decimal mark or thousands: set --decimal-mark to point or comma")
            })
    }
}
