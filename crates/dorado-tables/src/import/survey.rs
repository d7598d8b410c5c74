//! A second pass over a file, for a convention that the current row does not show.

use std::{collections::HashSet, path::Path};

use dorado_readings::{
    Value, is_missing_spelling,
    time::{DateOrder, TimeError, TimeOptions},
};

use super::{
    DecimalMark, HourFraction, ImportOptions,
    cells::NumberMeanings,
    hours::{FractionalHour, HourStatistics},
    layout::{FieldColumn, Layout},
    notation::{ColumnProfile, Notation, may_have_quality_code},
    source::{Cell, RowSink, read_rows},
    time_reader::is_time,
};

const DATE_ORDERS: [DateOrder; 3] = [DateOrder::Dmy, DateOrder::Mdy, DateOrder::Ymd];

/// Returns the orders in which every date of the file is valid, apart from dates that are valid in
/// none.
pub fn list_date_orders(path: &Path, options: &ImportOptions) -> anyhow::Result<Vec<DateOrder>> {
    let parsers =
        DATE_ORDERS.map(|order| TimeOptions { date_order: Some(order), ..TimeOptions::from_utc() });
    let mut orders = DATE_ORDERS.to_vec();
    visit_rows(path, options, |layout, cells| {
        // The meaning of a fraction does not affect the validity of the date.
        let hour = FractionalHour::parse(layout.get_time_of_day(cells)).map(|_| "0");
        // A sheet may have a row for 30 February, which must not rule out its order.
        let text = layout.join_time(cells, hour);
        let limit_day = |part: &str| match part.trim_end_matches(|c: char| !c.is_ascii_digit()) {
            "29" | "30" | "31" => format!("28{}", &part[2..]),
            _ => part.to_owned(),
        };
        let text: String =
            text.split_inclusive(|c: char| !c.is_ascii_digit()).map(limit_day).collect();
        let is_valid =
            parsers.each_ref().map(|parser| parser.parse_time(&text) != Err(TimeError::Invalid));
        if is_valid.contains(&true) {
            orders.retain(|order| is_valid[*order as usize]);
        }
        orders.is_empty()
    })?;
    Ok(orders)
}

/// Returns the mark of the first number that only one mark explains, in the columns that have no
/// mark of their own.
pub fn find_decimal_mark(
    path: &Path,
    options: &ImportOptions,
) -> anyhow::Result<Option<DecimalMark>> {
    let mut mark = None;
    visit_rows(path, options, |layout, cells| {
        mark = (layout.fields.iter())
            .filter(|field| field.decimal_mark.is_none() && !field.is_coordinate)
            .find_map(|field| Some(find_required_mark(cells[field.index].get_text())?.0));
        mark.is_some()
    })?;
    Ok(mark)
}

/// Returns the indices of the columns in which no number shows that the decimal mark is `mark`.
pub fn list_undecided_columns(
    path: &Path,
    options: &ImportOptions,
    mark: DecimalMark,
) -> anyhow::Result<HashSet<usize>> {
    let mut indices: Option<HashSet<usize>> = None;
    visit_rows(path, options, |layout, cells| {
        let indices =
            indices.get_or_insert_with(|| layout.fields.iter().map(|field| field.index).collect());
        for field in &layout.fields {
            if indices.contains(&field.index)
                && shows_mark(cells[field.index].get_text(), mark, field)
            {
                indices.remove(&field.index);
            }
        }
        indices.is_empty()
    })?;
    Ok(indices.unwrap_or_default())
}

/// Returns the only mark with which `text` is a number, and that number.
fn find_required_mark(text: &str) -> Option<(DecimalMark, Value<'static>)> {
    let notation = Notation::parse(text).filter(|_| !may_have_quality_code(text))?;
    let meanings = NumberMeanings::new(&notation.number);
    let mark = meanings.find_required_mark()?;
    Some((mark, Value::Number(meanings.into_number(mark)?.into_owned())))
}

/// Returns true if `text` is a measurement such as `998,5`, which only `mark` explains.
fn shows_mark(text: &str, mark: DecimalMark, field: &FieldColumn) -> bool {
    find_required_mark(text).is_some_and(|(required_mark, number)| {
        required_mark == mark && !field.is_missing_text(text) && !field.is_missing_number(&number)
    })
}

/// Returns the profile of each field, by column index.
pub fn profile_columns(path: &Path, options: &ImportOptions) -> anyhow::Result<Vec<ColumnProfile>> {
    let mut profiles = Vec::new();
    visit_rows(path, options, |layout, cells| {
        profiles.resize(cells.len(), ColumnProfile::default());
        for field in &layout.fields {
            let text = cells[field.index].get_text();
            let is_missing = field.is_missing_text(text)
                || is_missing_spelling(text)
                || field.is_missing_number(&Value::from_text(text, true));
            if !is_missing {
                profiles[field.index].add_cell(text);
            }
        }
        false
    })?;
    Ok(profiles)
}

/// Returns the meaning of the fractions of the hour column, if only one fits their distribution.
pub fn infer_hour_fraction(
    path: &Path,
    options: &ImportOptions,
) -> anyhow::Result<Option<HourFraction>> {
    let mut statistics = HourStatistics::default();
    visit_rows(path, options, |layout, cells| {
        statistics.count_cell(layout.get_time_of_day(cells));
        false
    })?;
    Ok(statistics.infer_fraction())
}

/// Returns true if some time has an hour that no 12-hour clock shows.
pub fn has_24_hour_time(path: &Path, options: &ImportOptions) -> anyhow::Result<bool> {
    let mut is_found = false;
    visit_rows(path, options, |layout, cells| {
        let time = layout.join_time(cells, None);
        // Some 12-hour clocks show 00:30.
        let has_nonzero_hour = time.split_once(':').is_some_and(|(start, _)| {
            start.bytes().rev().take(2).take_while(u8::is_ascii_digit).any(|digit| digit != b'0')
        });
        is_found = has_nonzero_hour && is_time(&time) && !is_time(&format!("{time} AM"));
        is_found
    })?;
    Ok(is_found)
}

/// Calls `visit` for each row until it returns true.
fn visit_rows(
    path: &Path,
    options: &ImportOptions,
    visit: impl FnMut(&Layout, &[Cell]) -> bool,
) -> anyhow::Result<()> {
    let mut visitor = Visitor { options, layout: Layout::default(), visit, is_finished: false };
    read_rows(path, options, Default::default(), &mut visitor)
}

struct Visitor<'a, F> {
    options: &'a ImportOptions,
    layout: Layout,
    visit: F,
    is_finished: bool,
}

impl<F: FnMut(&Layout, &[Cell]) -> bool> RowSink for Visitor<'_, F> {
    fn set_headers(&mut self, headers: &[String]) -> anyhow::Result<()> {
        self.layout = self.layout.add_columns(headers, self.options, false)?;
        Ok(())
    }

    fn accept_row(&mut self, _number: u64, cells: &[Cell]) -> anyhow::Result<()> {
        self.is_finished = self.is_finished || (self.visit)(&self.layout, cells);
        Ok(())
    }

    fn reject_row(&mut self, _number: u64, _reason: String) -> anyhow::Result<()> {
        Ok(())
    }

    fn is_finished(&self) -> bool {
        self.is_finished
    }
}
