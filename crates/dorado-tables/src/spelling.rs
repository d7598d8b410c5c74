//! The spellings by which an export and its import agree on the type of a value.

use dorado_readings::{Label, Number, Value, is_missing_spelling};
use serde::de::IgnoredAny;

use crate::import::{is_impossible_sentinel, is_number_notation, may_be_outlier};

/// An export quotes a station that starts with one of these, so that its row is no comment.
pub const COMMENT_MARKERS: [char; 2] = ['#', '%'];

/// Returns the number that an export has written as `text`. Text such as `007`, `12E3` and an
/// integer of 2^53 or more is none, because earlier releases wrote it without quotes.
pub fn parse_exported_number(text: &str) -> Option<Number<'_>> {
    let is_canonical = |number: &Number| Value::Number(number.clone()).as_str() == text;
    let number = Number::parse(text)
        .or_else(|| Number::from_f64(text.parse().ok()?).filter(is_canonical))?;
    (is_canonical(&number) || serde_json::from_str::<IgnoredAny>(text).is_ok()).then_some(number)
}

/// Returns the value of a CSV cell without quotes, or `None` for an absent field.
pub fn parse_unquoted_cell(cell: &str) -> Option<Value<'_>> {
    match cell {
        "" => None,
        "true" | "false" => Some(Value::Boolean(cell == "true")),
        _ => Some(parse_exported_number(cell).map_or(Value::Text(cell.into()), Value::Number)),
    }
}

/// Returns true for a cell such as `NA` or ` 3.5`, which neither a CSV import nor an upload stores.
/// An export quotes it, so without quotes it shows that another program wrote the file.
pub fn is_foreign_spelling(cell: &str) -> bool {
    is_missing_spelling(cell) && !cell.contains(',')
        || cell.trim() != cell && Number::parse(cell.trim()).is_some()
}

/// Returns true for a value such as 999.9 or the text `.5`, which can have another meaning in a file that
/// is not an export. An export marks it as literal: CSV by quotes around its label, and JSON Lines by
/// a space after its row. Other programs do not write those marks, and drop them from a file.
pub fn needs_literal_mark(label: &str, value: &Value) -> bool {
    !label.starts_with('$')
        && match value {
            Value::Number(number) => {
                // Most numbers are below 99, which their first digits show without a conversion.
                let digits = value.as_str().trim_start_matches('-');
                let is_small = matches!(
                    digits.as_bytes(),
                    [_] | [_, b'.', ..] | [..b'9', _] | [..b'9', _, b'.', ..]
                );
                (!is_small || digits.contains(['e', 'E'])) && may_be_outlier(label, number.to_f64())
            }
            _ => has_other_meaning(value),
        }
}

/// Returns true if a value that [needs a mark](needs_literal_mark) has another meaning in other
/// files whatever the rest of its column is.
pub fn has_other_meaning(value: &Value) -> bool {
    match value {
        Value::Number(number) => {
            let text = value.as_str();
            text.len() > 3 && text.starts_with('-') && is_impossible_sentinel(number.to_f64())
        }
        Value::Text(text) => {
            is_number_notation(text)
                || ["true", "false"].iter().any(|word| text.eq_ignore_ascii_case(word))
        }
        Value::Boolean(_) => false,
    }
}

/// Returns true for a header such as `temp [°C]`, which neither an import nor an upload stores as a
/// label. An export quotes it, so without quotes it shows that another program wrote the file.
pub fn has_spaced_unit(header: &str) -> bool {
    header.contains(' ') && !Label::is_stored_header(header)
}
