//! Refuses an import whose rows share their keys systematically.
//!
//! Only the first row of a key is stored. That is right for a few corrections, but would store half
//! of a table that has a row for each variable, or the rows of several stations under one name.

use std::{collections::BTreeMap, io};

use dorado_readings::Reading;

use super::{SortedRow, SortedRows, headers::normalize_name};

/// From this share of the rows on, conflicts are the form of the table. Two variables give a half.
const MIN_SYSTEMATIC_SHARE: f64 = 0.4;
/// In a table with a row for each variable, the names of the columns with the variable's name.
const VARIABLE_NAMES: &str =
    "field variable parameter parametername element name metric phenomenon quantity datatype key";

/// Two rows with one key and different values, in an import that has many such rows.
pub struct Conflict {
    /// The row that would be stored.
    pub first: SortedRow,
    /// The row that would be rejected.
    pub second: SortedRow,
    /// The number of rows that would be rejected.
    pub row_count: u64,
}

/// The conflicts among some of the rows.
#[derive(Default)]
struct ConflictCounter {
    /// The first row with the latest key.
    first: Option<SortedRow>,
    conflict: Option<Conflict>,
    row_count: u64,
    has_variable_rows: bool,
}

impl ConflictCounter {
    fn add_row(&mut self, row: &SortedRow) {
        self.row_count += 1;
        match self.first.as_ref().filter(|first| first.key == row.key) {
            None => self.first = Some(row.clone()),
            Some(first) if first.value == row.value => {}
            Some(first) => {
                self.has_variable_rows =
                    self.has_variable_rows || find_variable(row) != find_variable(first);
                let create =
                    || Conflict { first: first.clone(), second: row.clone(), row_count: 0 };
                self.conflict.get_or_insert_with(create).row_count += 1;
            }
        }
    }

    fn into_systematic_conflict(self) -> Option<Conflict> {
        self.conflict.filter(|conflict| {
            self.has_variable_rows
                || conflict.row_count as f64 >= MIN_SYSTEMATIC_SHARE * self.row_count as f64
        })
    }
}

/// Reads all `rows`, and returns the first conflict if conflicts are systematic among all of them,
/// or within one file.
pub fn find_systematic_conflict(mut rows: SortedRows) -> io::Result<Option<Conflict>> {
    let mut total = ConflictCounter::default();
    let mut counters_by_file: BTreeMap<u32, ConflictCounter> = BTreeMap::new();
    while let Some(row) = rows.read_row()? {
        total.add_row(&row);
        counters_by_file.entry(row.origin.file_index).or_default().add_row(&row);
    }
    let mut counters = [total].into_iter().chain(counters_by_file.into_values());
    Ok(counters.find_map(ConflictCounter::into_systematic_conflict))
}

/// Returns the name of the variable of a row that has only one.
fn find_variable(row: &SortedRow) -> Option<String> {
    let reading = Reading::decode(&row.value).ok()?;
    let field = reading.get_fields().iter().find(|field| {
        let name = normalize_name(field.label.get_name().trim_start_matches('_'));
        VARIABLE_NAMES.split(' ').any(|other| other == name)
    })?;
    Some(field.value.as_str().to_owned())
}
