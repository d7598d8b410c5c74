//! Compares `--time-zone` with the columns that repeat each row's time as UTC, with an offset, or as a Unix time.
//!
//! A field such as the time of a gust is such a time too. So a column counts only if, in every row, it differs
//! from the row's time by the difference of two offsets, and by only a few different ones.

use std::collections::{BTreeMap, BTreeSet};

use dorado_readings::time::{HeaderZone, TimeOptions};
use jiff::Timestamp;

use super::{layout::FieldColumn, source::Cell};

/// Every offset is a multiple of this.
const OFFSET_STEP_S: i64 = 15 * 60;
const MAX_DIFFERENCE_S: i64 = 26 * 3600;
/// Either time may lack its seconds.
const TOLERANCE_S: i64 = 59;
/// Two zones change their offsets on different days.
const MAX_DIFFERENCE_COUNT: usize = 3;

/// By the index of a column, its differences from the rows' times in seconds. It has `None` once a row has
/// shown that the column does not repeat the time.
#[derive(Default)]
pub struct AbsoluteTimes(BTreeMap<usize, Option<BTreeSet<i64>>>);

/// Returns by how much `text` is after `time`, if both can be one local time in two zones.
fn find_difference_s(text: &str, header: &str, time: Timestamp) -> Option<i64> {
    let time_zone = match HeaderZone::from_header(header) {
        Some(HeaderZone::Offset(offset)) => Some(offset.to_time_zone()),
        _ => None,
    };
    let other = TimeOptions { time_zone, ..TimeOptions::default() }.parse_time(text).ok()?;
    let difference_s = other.as_second() - time.as_second();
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
            let state = self.0.entry(field.index).or_insert_with(|| Some(BTreeSet::new()));
            let Some(differences) = state else { continue };
            let text = cells[field.index].get_digits();
            if text.is_empty() {
                continue;
            }
            match find_difference_s(&text, &field.header, time) {
                Some(difference_s) if difference_s == 0 || uses_zone() => {
                    differences.insert(difference_s);
                    state.take_if(|differences| differences.len() > MAX_DIFFERENCE_COUNT);
                }
                _ => *state = None,
            }
        }
    }

    /// Returns a column that contradicts the zone, and by how many seconds.
    pub fn find_contradiction<'a>(
        &self,
        fields: &'a [FieldColumn],
    ) -> Option<(&'a FieldColumn, i64)> {
        fields.iter().find_map(|field| {
            let differences = self.0.get(&field.index)?.as_ref()?;
            Some((field, *differences.iter().find(|difference_s| **difference_s != 0)?))
        })
    }
}
