//! Words of an aligned header with one space between them, which may be one name or two.
//!
//! `Wind Dir` above one value has the positions of `wind rain` above a blank cell and a value. Only a value that
//! lies below both words shows that they are one name.

use std::ops::Range;

use anyhow::bail;

use super::{
    aligned::{Spacing, find_column, list_positions, split_line},
    header::is_unambiguous_unit,
    sample_row::Row,
};
use crate::import::{headers::format_flag_names, quote_text};

/// Fails if a field's name in `header` has a space that `data_lines` allow to be the end of a column.
pub fn check_joined_names(
    header: &Row,
    time_indices: &[usize],
    data_lines: &[&str],
) -> anyhow::Result<()> {
    let list_values = |line: &&str| list_positions(line, &split_line(line, Spacing::Words));
    let mut values_by_name = vec![Vec::new(); header.positions.len()];
    let (mut value_count, mut named_count) = (0, 0);
    for value in data_lines.iter().flat_map(list_values) {
        value_count += 1;
        if let Some(index) = find_column(&header.positions, &value) {
            named_count += 1;
            values_by_name[index].push(value);
        }
    }
    // A row needs no padding if its values fill their columns, and only its last cells are blank.
    let fits_columns = (values_by_name.iter().enumerate())
        .all(|(index, values)| time_indices.contains(&index) || values.len() <= data_lines.len());
    let has_padding = fits_columns
        && header.positions.array_windows().any(|[a, b]| b.start > a.end + 1)
        || data_lines.iter().any(|line| line.contains("  "));
    // Rows that are not aligned with the header cannot show a blank cell, so their widths have decided.
    if 2 * named_count < value_count || !has_padding {
        return Ok(());
    }
    let mut split_names = Vec::new();
    let mut first_name = None;
    for (index, (name, values)) in header.cells.iter().zip(&values_by_name).enumerate() {
        let position = &header.positions[index];
        let is_quoted = position.len() > name.chars().count();
        let parts = match time_indices.contains(&index) || values.is_empty() || is_quoted {
            true => vec![name],
            false => split_name(name, position.start, values),
        };
        first_name = first_name.or(Some(name).filter(|_| parts.len() > 1));
        split_names.extend(parts);
    }
    let Some(name) = first_name else { return Ok(()) };
    bail!(
        "{} in the header may be one name or several, as no value lies below all its words: set \
         --columns {}, or --columns {}",
        quote_text(name),
        format_flag_names(&Vec::from_iter(&header.cells)),
        format_flag_names(&split_names)
    )
}

/// Splits `name`, which starts at the character `offset`, at each space that none of `values` spans.
fn split_name<'a>(name: &'a str, offset: usize, values: &[Range<usize>]) -> Vec<&'a str> {
    let spans = split_line(name, Spacing::Words);
    let mut parts: Vec<Range<usize>> = Vec::new();
    for (position, span) in list_positions(name, &spans).into_iter().zip(spans) {
        let (word, start) = (&name[span.clone()], offset + position.start);
        let continues_name = !word.starts_with(char::is_alphabetic)
            || word.len() > 1 && is_unambiguous_unit(word)
            || values.iter().any(|value| value.start + 1 < start && start < value.end);
        match parts.last_mut() {
            Some(last) if continues_name => last.end = span.end,
            _ => parts.push(span),
        }
    }
    parts.into_iter().map(|part| &name[part]).collect()
}

/// Returns the row `words` with one cell for each of `names`, if they spell it in any letter case.
pub fn assign_names(words: &Row, names: &[String]) -> Option<Row> {
    let mut remaining = words.cells.iter().zip(&words.positions);
    let mut positions = Vec::new();
    for name in names {
        let (word, position) = remaining.next()?;
        let (mut text, mut position) = (word.to_owned(), position.clone());
        while !text.eq_ignore_ascii_case(name) {
            let (word, next_position) = remaining.next().filter(|_| text.len() < name.len())?;
            (text, position.end) = (format!("{text} {word}"), next_position.end);
        }
        positions.push(position);
    }
    remaining.next().is_none().then(|| Row { cells: names.into(), positions, ..*words })
}
