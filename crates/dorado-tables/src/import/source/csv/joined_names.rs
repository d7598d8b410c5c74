//! Words of an aligned header with one space between them, which may be one name or two.
//!
//! `Wind Dir` above one value has the positions of `wind rain` above a blank cell and a value. Only a value that
//! lies below both words shows that they are one name, unless it has overflowed the column of the first.

use std::ops::Range;

use anyhow::bail;

use super::{
    aligned::{Spacing, find_column, list_positions, split_line},
    header::is_unambiguous_unit,
    sample_row::Row,
};
use crate::import::{headers::format_flag_names, quote_text};

/// A word of a row, with the position of the next one.
#[derive(Clone)]
struct Value<'a> {
    text: &'a str,
    position: Range<usize>,
    next_position: Option<Range<usize>>,
}

impl Value<'_> {
    fn is_number(&self) -> bool {
        self.text.trim_start_matches(['+', '-']).starts_with(|c: char| c.is_ascii_digit())
    }

    /// Returns its start, its end and the end of its integer part. A column is aligned on one of them.
    fn list_anchors(&self) -> [usize; 3] {
        let integer_length = self.text.chars().take_while(|c| !['.', ','].contains(c)).count();
        [self.position.start, self.position.end, self.position.start + integer_length]
    }
}

/// What the whole table shows about the values that overflow a column.
struct Columns<'a> {
    name_positions: &'a [Range<usize>],
    /// True if the numbers below the names of one word end with them, and some start elsewhere.
    is_right_aligned: bool,
}

impl Columns<'_> {
    fn is_aligned(&self, position: &Range<usize>) -> bool {
        let has_edge =
            |name: &Range<usize>| name.start == position.start || name.end == position.end;
        find_column(self.name_positions, position)
            .is_some_and(|index| has_edge(&self.name_positions[index]))
    }

    /// Returns true if `values` show that the space at `space_offset` is inside the name at `name`.
    fn is_space_inside_name(
        &self,
        name: &Range<usize>,
        space_offset: usize,
        values: &[Value],
    ) -> bool {
        let spanning = values.iter().filter(|value| {
            value.position.start < space_offset && space_offset + 1 < value.position.end
        });
        let Some(first) = spanning.clone().next() else { return false };
        let has_one_alignment = (0..3).any(|index| {
            values.iter().all(|value| value.list_anchors()[index] == first.list_anchors()[index])
        });
        // A value that is too wide for its column starts with it, and moves the rest of its row to the right.
        let may_overflow = spanning.clone().all(|value| value.position.start <= name.start);
        let shows_overflow = |value: &Value| {
            let excess = value.position.end - space_offset;
            self.is_right_aligned && value.is_number() && value.position.end < name.end
                || value.next_position.as_ref().is_some_and(|next| {
                    !self.is_aligned(next)
                        && self.is_aligned(&(next.start - excess..next.end - excess))
                })
        };
        let is_below_one_word = |value: &Value| {
            value.position.end <= space_offset || value.position.start > space_offset
        };
        !may_overflow
            || (has_one_alignment || !values.iter().any(is_below_one_word))
                && !spanning.clone().all(shows_overflow)
    }
}

/// Fails if a field's name in `header` has a space that `data_lines` allow to be the end of a column.
pub fn check_joined_names(
    header: &Row,
    time_indices: &[usize],
    data_lines: &[&str],
) -> anyhow::Result<()> {
    let mut values_by_name = vec![Vec::new(); header.positions.len()];
    let (mut value_count, mut named_count) = (0, 0);
    for line in data_lines {
        let spans = split_line(line, Spacing::Words);
        let positions = list_positions(line, &spans);
        for (value_index, (position, span)) in positions.iter().zip(spans).enumerate() {
            value_count += 1;
            if let Some(index) = find_column(&header.positions, position) {
                named_count += 1;
                let next_position = positions.get(value_index + 1).cloned();
                values_by_name[index].push(Value {
                    text: &line[span],
                    position: position.clone(),
                    next_position,
                });
            }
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
    let numbers = (header.cells.iter().zip(&header.positions).zip(&values_by_name).enumerate())
        .filter(|(index, ((name, _), _))| !time_indices.contains(index) && !name.contains(' '))
        .flat_map(|(_, ((_, name), values))| values.iter().map(move |value| (name, value)))
        .filter(|(_, value)| value.is_number());
    let numbers = Vec::from_iter(numbers);
    let is_right_aligned = numbers.iter().all(|(name, value)| value.position.end >= name.end)
        && numbers.iter().any(|(name, value)| {
            value.position.end == name.end && value.position.start != name.start
        });
    let columns = Columns { name_positions: &header.positions, is_right_aligned };
    let mut split_names = Vec::new();
    let mut first_name = None;
    for (index, (name, values)) in header.cells.iter().zip(&values_by_name).enumerate() {
        let position = &header.positions[index];
        let is_quoted = position.len() > name.chars().count();
        let parts = match time_indices.contains(&index) || values.is_empty() || is_quoted {
            true => vec![name],
            false => split_name(name, position, values, &columns),
        };
        first_name = first_name.or(Some(name).filter(|_| parts.len() > 1));
        split_names.extend(parts);
    }
    let Some(name) = first_name else { return Ok(()) };
    bail!(
        "{} in the header may be one name or several, as its values fit one column or several: set \
         --columns {}, or --columns {}",
        quote_text(name),
        format_flag_names(&Vec::from_iter(&header.cells)),
        format_flag_names(&split_names)
    )
}

/// Splits `name` at each space that `values` allow to be the end of a column.
fn split_name<'a>(
    name: &'a str,
    name_position: &Range<usize>,
    values: &[Value],
    columns: &Columns,
) -> Vec<&'a str> {
    let spans = split_line(name, Spacing::Words);
    let mut parts: Vec<Range<usize>> = Vec::new();
    for (position, span) in list_positions(name, &spans).into_iter().zip(spans) {
        let (word, start) = (&name[span.clone()], name_position.start + position.start);
        let continues_name = !word.starts_with(char::is_alphabetic)
            || word.len() > 1 && is_unambiguous_unit(word)
            || position.start > 0 && columns.is_space_inside_name(name_position, start - 1, values);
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
