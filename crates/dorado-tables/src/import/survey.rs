//! A second pass over a file, for a convention that the current row does not show.

use std::{collections::HashSet, path::Path};

use dorado_readings::time::{DateOrder, TimeError, TimeOptions};

use super::{
    DecimalMark, HourFraction, ImportOptions,
    cells::{NumberMeanings, requires_mark},
    hours::{FractionalHour, HourStatistics},
    layout::Layout,
    source::{Cell, RowSink, read_rows},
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
        let text = layout.join_time(cells, hour);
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
        let mut texts = (layout.fields.iter())
            .filter(|field| field.decimal_mark.is_none() && !field.is_coordinate)
            .map(|field| cells[field.index].get_text());
        mark = texts.find_map(|text| NumberMeanings::new(text).find_required_mark());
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
        indices.retain(|index| !requires_mark(cells[*index].get_text(), mark, options));
        indices.is_empty()
    })?;
    Ok(indices.unwrap_or_default())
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
        self.layout = Layout::new(headers, self.options)?;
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
