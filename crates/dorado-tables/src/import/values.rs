//! Reads the value of each cell, with the decimal mark of its column or of its file.

use std::collections::HashSet;

use anyhow::{Context, bail, ensure};
use dorado_readings::{Number, Value, is_missing_spelling, is_same_unit};

use super::{
    DecimalMark, ImportOptions, Parentheses,
    cells::NumberMeanings,
    headers::{format_flag_value, normalize_name},
    layout::FieldColumn,
    notation::{Ambiguity, ColumnProfile, Notation, has_leading_zero, may_have_quality_code},
    quote_text,
    schema::ImportSchema,
    source::Cell,
};
use crate::{formula::remove_apostrophe, spelling::parse_unquoted_cell};

/// A longer integer with leading zeros is an identifier, and not a measurement of fixed width.
const MAX_PADDED_DIGIT_COUNT: usize = 4;
/// The ends of the names of columns whose integers are identifiers or times of day.
const CODE_SUFFIXES: [&str; 9] =
    ["id", "code", "flag", "no", "nr", "number", "zip", "time", "zeit"];

/// A value, and the unit that its cell has in place of the column's, or the empty string.
pub type CellValue<'c> = (Value<'c>, &'c str);

pub struct ValueReader<'a> {
    schema: &'a ImportSchema,
    options: &'a ImportOptions,
    /// The columns that have a warning about thousands.
    warned_indices: HashSet<usize>,
    /// True if the file is an export, whose text is not a number in another notation.
    pub is_export: bool,
    has_quality_codes: bool,
    pub warnings: Vec<String>,
}

impl<'a> ValueReader<'a> {
    pub fn new(schema: &'a ImportSchema, options: &'a ImportOptions, is_export: bool) -> Self {
        ValueReader {
            schema,
            options,
            warned_indices: HashSet::new(),
            is_export,
            has_quality_codes: false,
            warnings: Vec::new(),
        }
    }

    pub fn read_value<'c>(
        &mut self,
        cell: &'c Cell,
        column: &FieldColumn,
    ) -> anyhow::Result<Option<CellValue<'c>>> {
        // Most cells are plain numbers, for which no other rule needs to be tried.
        if let Cell::Untyped(text) = cell
            && column.decimal_mark.or(self.schema.decimal_mark) == Some(DecimalMark::Point)
            && !has_leading_zero(text)
            && let Some(value) = Number::parse(text).map(Value::Number)
        {
            return Ok((!column.is_missing_number(&value)).then_some((value, "")));
        }
        let text = cell.get_text();
        if column.is_missing_text(text) {
            return Ok(None);
        }
        let value = match cell {
            Cell::Untyped(raw) if self.is_export && remove_apostrophe(raw).is_none() => {
                parse_unquoted_cell(raw).unwrap_or(Value::Text(text.into()))
            }
            Cell::Untyped(_) if is_missing_spelling(text) => return Ok(None),
            Cell::Untyped(raw) => match remove_apostrophe(raw) {
                Some(text) => Value::Text(text.into()),
                None => self.parse_untyped(text, column)?,
            },
            // Files often have numbers in string columns.
            Cell::Typed(Value::Text(text)) if !column.is_secondary && !self.is_export => {
                self.parse_plain(text, column)?
            }
            Cell::Typed(value) => value.as_borrowed(),
            Cell::Missing => return Ok(None),
        };
        let is_candidate = matches!(value, Value::Text(_)) && !self.is_export;
        let number = if is_candidate { self.parse_notation(cell, column)? } else { None };
        Ok(Some(number.unwrap_or((value, "")))
            .filter(|(value, _)| !column.is_missing_number(value)))
    }

    fn get_profile(&self, column: &FieldColumn) -> ColumnProfile {
        self.schema.get_column(column.index).profile
    }

    /// Parses a number with a decimal point. `045` is one if its column also has a number such as
    /// `180`, and is otherwise a code.
    fn parse_plain<'c>(
        &mut self,
        text: &'c str,
        column: &FieldColumn,
    ) -> anyhow::Result<Value<'c>> {
        let may_be_padded = !column.has_unit
            && has_leading_zero(text)
            && text.len() <= MAX_PADDED_DIGIT_COUNT
            && !self.is_export;
        let is_padded = may_be_padded && self.get_profile(column).has_plain_number && {
            let name = normalize_name(&column.header);
            name.ends_with("humid") || !CODE_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
        };
        Ok(Value::from_text(text, column.has_unit || is_padded))
    }

    /// Returns the number of a cell that is not a plain number, if its notation has one meaning.
    fn parse_notation<'c>(
        &mut self,
        cell: &'c Cell,
        column: &FieldColumn,
    ) -> anyhow::Result<Option<CellValue<'c>>> {
        let text = cell.get_text();
        let notation = Notation::parse(text).filter(|notation| notation.number != text);
        let Some(Notation { number, unit, ambiguity }) = notation else { return Ok(None) };
        let has_column_unit = is_same_unit(unit, column.label.get_unit());
        let is_number = match ambiguity {
            None => true,
            Some(Ambiguity::LetterUnit) if has_column_unit => true,
            Some(Ambiguity::LetterUnit) => {
                let profile = self.get_profile(column);
                !column.has_unit && !profile.has_plain_number && !profile.has_text
            }
            Some(Ambiguity::UnsignedExponent) => {
                let profile = self.get_profile(column);
                let is_normalized = number.trim_start_matches('-').find(['e', 'E']) == Some(1);
                !profile.has_text && (profile.has_plain_number || is_normalized || column.has_unit)
            }
            Some(Ambiguity::Parentheses) => match self.options.parentheses {
                Some(meaning) => meaning == Parentheses::Negative,
                None => {
                    let profile = self.get_profile(column);
                    ensure!(
                        profile.has_text && !profile.has_plain_number,
                        "{} is negative in a spreadsheet's accounting format, and elsewhere marks \
                         an uncertain value: set --parentheses to negative or text",
                        quote_text(text)
                    );
                    false
                }
            },
        };
        let value = match cell {
            _ if !is_number => return Ok(None),
            Cell::Untyped(_) => self.parse_untyped(&number, column)?,
            _ => self.parse_plain(&number, column)?,
        };
        let unit = if has_column_unit { "" } else { unit };
        Ok(matches!(value, Value::Number(_)).then(|| (value.into_owned(), unit)))
    }

    /// Returns true if the cells of `column`, of which `text` is one, end in a quality code.
    fn has_quality_code(&mut self, text: &str, column: &FieldColumn) -> anyhow::Result<bool> {
        // A file with decimal commas rarely has commas as its separator too.
        let has_code = column.decimal_mark.is_none()
            && may_have_quality_code(text)
            && self.get_profile(column).has_coded_form()
            && (self.schema.separator == Some(b',') && self.options.decimal_mark.is_none()
                || self.schema.has_padded_codes);
        if has_code && !std::mem::replace(&mut self.has_quality_codes, true) {
            self.warnings.push(format!(
                "cells such as {} in column {} are kept as text, as they have the form of a value \
                 and its quality code",
                quote_text(text),
                quote_text(&column.header)
            ));
        }
        Ok(has_code)
    }

    fn parse_untyped<'c>(
        &mut self,
        text: &'c str,
        column: &FieldColumn,
    ) -> anyhow::Result<Value<'c>> {
        if text.bytes().all(|byte| byte.is_ascii_digit()) {
            return self.parse_plain(text, column);
        }
        if column.decimal_mark.or(self.schema.decimal_mark) == Some(DecimalMark::Point)
            && let Some(number) = Number::parse(text)
        {
            return Ok(Value::Number(number));
        }
        if self.has_quality_code(text, column)? {
            return Ok(Value::Text(text.into()));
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
        let mark = match (self.schema.decimal_mark, required_mark) {
            (Some(mark), Some(required))
                if mark != required && self.options.decimal_mark.is_none() =>
            {
                let number_flag = format_column_flag(column, required);
                let advice = match required {
                    DecimalMark::Point => format!("set {number_flag}"),
                    // The comma may also separate a value from a code, or two values.
                    DecimalMark::Comma => format!(
                        "set {} to keep such cells as text, or, only if it is one number, \
                         {number_flag}",
                        format_column_flag(column, mark)
                    ),
                };
                bail!(
                    "{} has another decimal mark than other numbers in the file: {advice}",
                    quote_text(text)
                )
            }
            (Some(mark), _) => mark,
            (None, Some(required)) => required,
            (None, None) => self.get_default_mark(text)?,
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
        if self.schema.get_column(column.index).confirms_decimal_mark
            || self.warned_indices.contains(&column.index)
        {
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
        self.warned_indices.insert(column.index);
        self.warnings.push(format!(
            "column {} is read with thousands, as in {}; if those are three decimals, set \
             {decimals_flag}",
            quote_text(&column.header),
            quote_text(text)
        ));
        Ok(())
    }

    /// Returns the mark for `text` such as `1.234`, in a file in which no number shows it.
    fn get_default_mark(&self, text: &str) -> anyhow::Result<DecimalMark> {
        // Spreadsheets that write a decimal comma separate columns by semicolons or tabs.
        let implies_point =
            matches!(self.schema.separator, Some(b',' | b'|')) && !text.contains(',');
        implies_point.then_some(DecimalMark::Point).with_context(|| {
            let text = quote_text(text);
            format!(
                "{text} may have a decimal mark or thousands: set --decimal-mark to point or comma"
            )
        })
    }
}

/// Returns the mark that occurs in `text`, which has only one point or comma.
fn find_written_mark(text: &str) -> DecimalMark {
    if text.contains(',') { DecimalMark::Comma } else { DecimalMark::Point }
}

fn format_column_flag(column: &FieldColumn, mark: DecimalMark) -> String {
    let mark = format!("{mark:?}").to_lowercase();
    format!("--decimal-mark {}", format_flag_value(&column.header, &mark))
}
