//! Compares `--time-zone` with the columns that repeat each row's time as UTC, with an offset, or as a Unix time.
//!
//! A field such as the time of a gust is such a time too. So a column counts only if, in every row, it differs
//! from the row's time by the difference of two offsets, and by only a few different ones.

use std::collections::{BTreeMap, BTreeSet};

use dorado_readings::time::{HeaderZone, TimeOptions};
use jiff::Timestamp;

use super::{layout::FieldColumn, profile::DATE_ORDERS, source::Cell};

/// Every offset is a multiple of this.
const OFFSET_STEP_S: i64 = 15 * 60;
const MAX_DIFFERENCE_S: i64 = 26 * 3600;
/// Either time may lack its seconds.
const TOLERANCE_S: i64 = 59;
/// Two zones change their offsets on different days.
const MAX_DIFFERENCE_COUNT: usize = 3;

/// The cells without a time, such as `NA`, after which a column that has had no time counts as another field.
const MAX_LEADING_TEXT_COUNT: usize = 100;

#[derive(Default)]
struct Column {
    /// From the rows' times, in seconds.
    differences: BTreeSet<i64>,
    text_count: usize,
    /// True once the rows have shown that the column does not repeat their times.
    is_unrelated: bool,
}

/// The columns by their indices.
#[derive(Default)]
pub struct AbsoluteTimes(BTreeMap<usize, Column>);

/// Returns the least number of seconds by which `text` is after or before `time`, in any date order.
fn find_difference_s(text: &str, header: &str, time: Timestamp) -> Option<i64> {
    let time_zone = match HeaderZone::from_header(header) {
        Some(HeaderZone::Offset(offset)) => Some(offset.to_time_zone()),
        _ => None,
    };
    let mut parser = TimeOptions { time_zone, ..TimeOptions::default() };
    let times = DATE_ORDERS.into_iter().filter_map(|order| {
        parser.date_order = Some(order);
        parser.parse_time(text).ok()
    });
    times.map(|other| other.as_second() - time.as_second()).min_by_key(|seconds| seconds.abs())
}

/// Returns the difference of two offsets that `difference_s` can be.
fn round_to_offset_s(difference_s: i64) -> Option<i64> {
    let rounded_s = (difference_s + TOLERANCE_S).div_euclid(OFFSET_STEP_S) * OFFSET_STEP_S;
    ((difference_s - rounded_s).abs() <= TOLERANCE_S && rounded_s.abs() <= MAX_DIFFERENCE_S)
        .then_some(rounded_s)
}

impl AbsoluteTimes {
    /// Adds the row with `cells` and `time`. It calls `uses_zone` only for a column that differs.
    pub fn add_row(
        &mut self,
        fields: &[FieldColumn],
        cells: &[Cell],
        time: Timestamp,
        uses_zone: impl Fn() -> bool,
    ) {
        for field in fields {
            let column = self.0.entry(field.index).or_default();
            if column.is_unrelated || cells[field.index].get_text().is_empty() {
                continue;
            }
            let text = cells[field.index].get_digits();
            column.is_unrelated =
                match find_difference_s(&text, &field.header, time).map(round_to_offset_s) {
                    None => {
                        column.text_count += 1;
                        column.differences.is_empty() && column.text_count > MAX_LEADING_TEXT_COUNT
                    }
                    Some(Some(difference_s)) if difference_s == 0 || uses_zone() => {
                        column.differences.insert(difference_s);
                        column.differences.len() > MAX_DIFFERENCE_COUNT
                    }
                    Some(_) => true,
                };
        }
    }

    /// Returns a column that contradicts the zone, and by how many seconds.
    pub fn find_contradiction<'a>(
        &self,
        fields: &'a [FieldColumn],
    ) -> Option<(&'a FieldColumn, i64)> {
        fields.iter().find_map(|field| {
            let column = self.0.get(&field.index).filter(|column| !column.is_unrelated)?;
            Some((field, *column.differences.iter().find(|difference_s| **difference_s != 0)?))
        })
    }
}
