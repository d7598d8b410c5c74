//! Turns the cells of a row into a key and a stored reading.

use std::path::Path;

use anyhow::{Context, anyhow, bail};
use dorado_readings::{
    Field, MISSING_NUMBER, Number, Reading, Value, create_reading_key,
    time::{TimeError, TimeOptions},
};
use jiff::{Timestamp, tz::TimeZone};

use super::{
    DecimalMark, FileSummary, ImportOptions, ReadingSink, RepeatedHour,
    cells::{ColumnTypes, NumberMeanings, is_missing_spelling},
    layout::{Layout, quote_text},
    source::{Cell, MAX_ROW_BYTES, RowSink},
    survey,
};
use crate::formula::remove_apostrophe;

/// The result of a step that may reject its row, with the reason, or fail the whole file.
type RowResult<T> = anyhow::Result<Result<T, String>>;

pub struct Converter<'a> {
    layout: Layout,
    /// By column index.
    column_types: Vec<ColumnTypes>,
    times: TimeReader<'a>,
    values: ValueReader<'a>,
    options: &'a ImportOptions,
    sink: &'a mut dyn ReadingSink,
}

impl<'a> Converter<'a> {
    pub fn new(path: &'a Path, options: &'a ImportOptions, sink: &'a mut dyn ReadingSink) -> Self {
        Converter {
            layout: Layout::default(),
            column_types: Vec::new(),
            times: TimeReader { path, options, parser: options.time.clone(), previous: None },
            values: ValueReader { path, options, mark: options.decimal_mark, separator: None },
            options,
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
        let key = (self.times.read_time(&layout.join_time(cells), station)?)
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
        self.layout = Layout::new(headers, self.options)?;
        self.column_types.resize_with(headers.len(), ColumnTypes::default);
        if self.layout.is_utc {
            self.times.parser.time_zone = Some(TimeZone::UTC);
        }
        Ok(())
    }

    fn accept_row(&mut self, number: u64, cells: &[Cell]) -> anyhow::Result<()> {
        match self.convert_row(number, cells).with_context(|| format!("row {number}"))? {
            Ok((key, value)) => self.sink.accept_reading(number, &key, &value),
            Err(reason) => self.sink.reject_row(number, reason),
        }
    }

    fn reject_row(&mut self, number: u64, reason: String) -> anyhow::Result<()> {
        self.sink.reject_row(number, reason)
    }
}

struct TimeReader<'a> {
    path: &'a Path,
    options: &'a ImportOptions,
    parser: TimeOptions,
    /// The station and the time of the last valid row.
    previous: Option<(String, Timestamp)>,
}

impl TimeReader<'_> {
    fn read_time(&mut self, text: &str, station: &str) -> RowResult<Timestamp> {
        let result = self.parser.parse_time(text);
        let describe = |error: &TimeError| format!("time {} {error}", quote_text(text));
        let time = match &result {
            Ok(time) => *time,
            Err(_) if text.is_empty() => return Ok(Err("row has no time".into())),
            Err(error @ TimeError::UnknownDateOrder) => {
                let [order] = survey::list_date_orders(self.path, self.options)?[..] else {
                    bail!("{}: set --date-order to dmy, mdy or ymd", describe(error));
                };
                self.parser.date_order = Some(order);
                return self.read_time(text, station);
            }
            Err(error @ TimeError::UnknownTimeZone) => {
                bail!("{}: set --time-zone, such as UTC or Europe/Berlin", describe(error))
            }
            Err(error @ TimeError::UnknownUnit) => {
                let message = format!(
                    "{}: set --time-format to unix, unix-ms, spreadsheet or a pattern such as %Y%m%d%H",
                    describe(error)
                );
                return if self.previous.is_some() {
                    Ok(Err(message))
                } else {
                    Err(anyhow!(message))
                };
            }
            Err(error @ TimeError::Repeated { earlier, later }) => match self.options.repeated_hour
            {
                Some(RepeatedHour::Later) => *later,
                Some(RepeatedHour::FileOrder) if self.has_passed(station, *earlier, *later) => {
                    *later
                }
                Some(_) => *earlier,
                None => bail!(
                    "{}: set --repeated-hour to earlier, later or file-order",
                    describe(error)
                ),
            },
            Err(error @ TimeError::Skipped) => return Ok(Err(describe(error))),
            Err(error @ TimeError::Invalid) => {
                let hint = "; --time-column, --date-order or --time-format may apply";
                return Ok(Err(describe(error) + if self.previous.is_none() { hint } else { "" }));
            }
        };
        let (previous_station, previous_time) = self.previous.get_or_insert_default();
        station.clone_into(previous_station);
        *previous_time = time;
        Ok(Ok(time))
    }

    /// Returns true if the previous row shows that the instant `earlier` is over.
    fn has_passed(&self, station: &str, earlier: Timestamp, later: Timestamp) -> bool {
        self.previous.as_ref().is_some_and(|(previous_station, time)| {
            (earlier..=later).contains(time) && (*time > earlier || previous_station == station)
        })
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
        Ok((value.as_str() != MISSING_NUMBER).then_some(value))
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
