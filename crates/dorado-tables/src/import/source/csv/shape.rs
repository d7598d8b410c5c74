//! What the first rows of a table have in common, against which an unusual row is judged.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashSet},
};

use csv::StringRecord;

use super::rows::has_time;
use crate::import::source::is_comment;

#[derive(Default)]
pub struct TableShape {
    /// The most frequent number of cells.
    pub width: Option<usize>,
    /// True if every row of that width ends with an empty cell.
    has_trailing_separator: bool,
    /// True if all rows start like a comment, as with the station `#4`.
    is_marker_usual: bool,
    first_cells: HashSet<String>,
}

impl TableShape {
    /// Of equally frequent widths, the one nearest to `name_count` is the table's.
    pub fn new(records: &[&StringRecord], time_indices: &[usize], name_count: usize) -> TableShape {
        let has_digit = |record: &&StringRecord| {
            let cell = time_indices.first().and_then(|index| record.get(*index));
            cell.is_some_and(|cell| cell.contains(|c: char| c.is_ascii_digit()))
                && !record.as_slice().contains('\0')
        };
        let (marked, plain): (Vec<_>, Vec<_>) =
            records.iter().copied().filter(has_digit).partition(|record| is_comment(&record[0]));
        let mut counts: BTreeMap<usize, usize> = BTreeMap::new();
        plain.iter().for_each(|record| *counts.entry(record.len()).or_default() += 1);
        let rank = |(width, count): &(usize, usize)| (*count, Reverse(width.abs_diff(name_count)));
        let width = counts.into_iter().max_by_key(rank).map(|(width, _)| width);
        let mut usual_records = plain.iter().filter(|record| Some(record.len()) == width);
        let marked_count = marked.iter().filter(|record| has_time(record, time_indices)).count();
        TableShape {
            width,
            has_trailing_separator: usual_records.all(|record| has_empty_end(record)),
            is_marker_usual: marked_count > 0 && plain.is_empty(),
            first_cells: plain.iter().map(|record| record[0].trim().to_owned()).collect(),
        }
    }

    /// Returns the width that `record` should have, if a cell of it may be in another's column. The
    /// header has `cell_count` cells, of which the first `named_count` end with a name.
    pub fn find_expected_width(
        &self,
        record: &StringRecord,
        named_count: usize,
        cell_count: usize,
    ) -> Option<usize> {
        let width = self
            .width
            .filter(|width| {
                *width >= named_count && (*width <= cell_count || self.has_trailing_separator)
            })
            .unwrap_or(cell_count);
        let lacks_only_separator = self.has_trailing_separator && !has_empty_end(record);
        let is_valid = record.len() == width
            || record.len() + 1 == width && lacks_only_separator
            || (width..=cell_count).contains(&record.len());
        (!is_valid).then_some(width)
    }

    /// Returns true if `first_cell`, which starts like a comment, is a value of its column.
    pub fn is_marked_value(&self, first_cell: &str, is_station_column: bool) -> bool {
        self.is_marker_usual
            || is_station_column && !self.first_cells.contains(remove_marker(first_cell))
    }
}

fn remove_marker(first_cell: &str) -> &str {
    first_cell.trim().trim_start_matches(['#', '/', '%', ' '])
}

/// Returns true if `first_cell`, which starts like a comment, is an error such as `#N/A`.
pub fn is_spreadsheet_error(first_cell: &str) -> bool {
    let unmarked = remove_marker(first_cell);
    ["", "NV"].contains(&unmarked) || unmarked.contains('/') || unmarked.ends_with(['!', '?'])
}

fn has_empty_end(record: &StringRecord) -> bool {
    record.iter().next_back().is_some_and(|cell| cell.trim().is_empty())
}
