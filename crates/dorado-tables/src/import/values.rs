//! Reads the value of each cell, with the decimal mark of its column or of its file.

use std::{collections::HashSet, path::Path};

use anyhow::{Context, bail, ensure};
use dorado_readings::{Number, Value};

use super::{
    DecimalMark, ImportOptions,
    cells::{NumberMeanings, is_missing_number, is_missing_spelling},
    layout::FieldColumn,
    quote_text,
    source::Cell,
    survey,
};
use crate::formula::remove_apostrophe;

pub struct ValueReader<'a> {
    path: &'a Path,
    options: &'a ImportOptions,
    mark: Option<DecimalMark>,
    pub separator: Option<u8>,
    /// The columns that do not show their mark. Finding them takes a pass over the file.
    undecided_indices: Option<HashSet<usize>>,
    pub warnings: Vec<String>,
}

impl<'a> ValueReader<'a> {
    pub fn new(path: &'a Path, options: &'a ImportOptions) -> Self {
        let (mark, warnings) = (options.decimal_mark, Vec::new());
        ValueReader { path, options, mark, separator: None, undecided_indices: None, warnings }
    }

    pub fn read_value<'c>(
        &mut self,
        cell: &'c Cell,
        column: &FieldColumn,
    ) -> anyhow::Result<Option<Value<'c>>> {
        let text = cell.get_text();
        if text.is_empty() || self.options.missing_values.iter().any(|missing| missing == text) {
            return Ok(None);
        }
        let value = match cell {
            Cell::Untyped(_) if is_missing_spelling(text) => return Ok(None),
            Cell::Untyped(raw) => match remove_apostrophe(raw) {
                Some(text) => return Ok(Some(Value::Text(text.into()))),
                None => self.parse_untyped(text, column)?,
            },
            // Files often have numbers in string columns.
            Cell::Typed(Value::Text(text)) => Value::from_text(text, column.has_unit),
            Cell::Typed(value) => value.as_borrowed(),
            Cell::Missing => return Ok(None),
        };
        Ok((!is_missing_number(&value, self.options)).then_some(value))
    }

    fn parse_untyped<'c>(
        &mut self,
        text: &'c str,
        column: &FieldColumn,
    ) -> anyhow::Result<Value<'c>> {
        if text.bytes().all(|byte| byte.is_ascii_digit()) {
            return Ok(Value::from_text(text, column.has_unit));
        }
        if column.decimal_mark.or(self.mark) == Some(DecimalMark::Point)
            && let Some(number) = Number::parse(text)
        {
            return Ok(Value::Number(number));
        }
        let meanings = NumberMeanings::new(text);
        let mark = match column.decimal_mark {
            Some(mark) => mark,
            None if meanings.is_independent_of_mark() => DecimalMark::Point,
            None if column.is_coordinate => {
                meanings.find_required_mark().unwrap_or(find_written_mark(text))
            }
            None => self.select_file_mark(text, meanings.find_required_mark(), column)?,
        };
        Ok(match meanings.into_number(mark) {
            Some(number) => Value::Number(number),
            None if text.eq_ignore_ascii_case("true") => Value::Boolean(true),
            None if text.eq_ignore_ascii_case("false") => Value::Boolean(false),
            None => Value::Text(text.into()),
        })
    }

    /// Returns the mark of the file, or fails if `text` may have the other one.
    fn select_file_mark(
        &mut self,
        text: &str,
        required_mark: Option<DecimalMark>,
        column: &FieldColumn,
    ) -> anyhow::Result<DecimalMark> {
        let mark = match (self.mark, required_mark) {
            (Some(mark), Some(required))
                if mark != required && self.options.decimal_mark.is_none() =>
            {
                bail!(
                    "{} has another decimal mark than other numbers in the file: set {} for this \
                     column, or --decimal-mark to point or comma, and values with the other mark \
                     stay text",
                    quote_text(text),
                    format_column_flag(column, required)
                )
            }
            (Some(mark), _) => mark,
            (None, Some(required)) => *self.mark.insert(required),
            (None, None) => *self.mark.insert(self.infer_mark(text)?),
        };
        if required_mark.is_none() && find_written_mark(text) != mark {
            self.check_thousands(text, mark, column)?;
        }
        Ok(mark)
    }

    /// Fails unless `column` or a flag shows that `text`, such as `48.137`, has thousands. Other
    /// columns do not show it, as a file with `mark` may have one column with the other mark.
    fn check_thousands(
        &mut self,
        text: &str,
        mark: DecimalMark,
        column: &FieldColumn,
    ) -> anyhow::Result<()> {
        let indices = match &mut self.undecided_indices {
            Some(indices) => indices,
            absent => absent.insert(survey::list_undecided_columns(self.path, self.options, mark)?),
        };
        // The index is removed, so that a column gets at most one warning.
        if !indices.remove(&column.index) {
            return Ok(());
        }
        let decimals_flag = format_column_flag(column, find_written_mark(text));
        ensure!(
            self.options.decimal_mark.is_some(),
            "{} may have three decimals or thousands, and no number in its column decides: set \
             {decimals_flag} for decimals, or {} for thousands",
            quote_text(text),
            format_column_flag(column, mark)
        );
        self.warnings.push(format!(
            "column {} is read with thousands, as in {}; if those are three decimals, set \
             {decimals_flag}",
            quote_text(column.label.as_str()),
            quote_text(text)
        ));
        Ok(())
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

/// Returns the mark that occurs in `text`, which has only one point or comma.
fn find_written_mark(text: &str) -> DecimalMark {
    if text.contains(',') { DecimalMark::Comma } else { DecimalMark::Point }
}

fn format_column_flag(column: &FieldColumn, mark: DecimalMark) -> String {
    let value = format!("{}={}", column.label.get_name(), format!("{mark:?}").to_lowercase());
    format!("--decimal-mark {value:?}")
}
