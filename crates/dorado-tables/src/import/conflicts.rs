//! Refuses an import whose rows share their keys systematically.
//!
//! Only the first row of a key is stored. That is right for a few corrections, but would store half
//! of a table that has a row for each variable, or the rows of several stations under one name.

use std::io;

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

/// Reads all `rows`, and returns their first conflict if conflicts are systematic.
pub fn find_systematic_conflict(mut rows: SortedRows) -> io::Result<Option<Conflict>> {
    let Some(mut first) = rows.read_row()? else { return Ok(None) };
    let mut conflict: Option<Conflict> = None;
    let mut row_count = 1;
    let mut has_variable_rows = false;
    while let Some(row) = rows.read_row()? {
        row_count += 1;
        if row.key != first.key {
            first = row;
        } else if row.value != first.value {
            has_variable_rows = has_variable_rows || find_variable(&row) != find_variable(&first);
            let create = || Conflict { first: first.clone(), second: row, row_count: 0 };
            conflict.get_or_insert_with(create).row_count += 1;
        }
    }
    Ok(conflict.filter(|conflict| {
        has_variable_rows || conflict.row_count as f64 >= MIN_SYSTEMATIC_SHARE * row_count as f64
    }))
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
