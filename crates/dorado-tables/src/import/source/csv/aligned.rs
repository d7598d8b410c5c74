//! Columns that are separated by spaces.
//!
//! A row with a blank cell has fewer words than the table has columns, and only the positions of its
//! words show which cell is blank. If they do not, the row is rejected.

use std::ops::Range;

use dorado_readings::{is_missing_spelling, is_unit};

use crate::import::time_reader::is_time;

/// Which spaces separate two cells.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Spacing {
    /// Any space, except before a unit or `am`.
    Words,
    /// The same, and a date with the time of day after it is one cell.
    WordsAndTimestamps,
    /// Two spaces or more.
    Wide,
}

/// Returns the byte range of each cell of `line`, with any quotes.
pub fn split_line(line: &str, spacing: Spacing) -> Vec<Range<usize>> {
    let is_space = |c: char| c == ' ' || c == '\t';
    let mut spans: Vec<Range<usize>> = Vec::new();
    let mut offset = 0;
    while let Some(gap_length) = line[offset..].find(|c| !is_space(c)) {
        let start = offset + gap_length;
        let rest = &line[start..];
        let quoted_text = rest.strip_prefix('"').and_then(|rest| rest.split_once('"'));
        let quoted_length = quoted_text.map_or(0, |(text, _)| text.len() + 2);
        let word_length = rest[quoted_length..].find(is_space).map(|index| quoted_length + index);
        let end = start + word_length.unwrap_or(rest.len());
        match spans.last_mut() {
            Some(last)
                if continues_cell(&line[last.clone()], &line[start..end], gap_length, spacing) =>
            {
                last.end = end
            }
            _ => spans.push(start..end),
        }
        offset = end;
    }
    spans
}

fn continues_cell(cell: &str, word: &str, gap_length: usize, spacing: Spacing) -> bool {
    if spacing == Spacing::WordsAndTimestamps && word.contains(':') && !cell.contains(':') {
        return is_time(&format!("{cell} {word}"));
    }
    let follows_digit = cell.ends_with(|c: char| c.is_ascii_digit());
    let is_meridiem = || {
        let meridiems = ["a", "p", "am", "pm", "a.m.", "p.m."];
        cell.contains(':') && meridiems.iter().any(|other| other.eq_ignore_ascii_case(word))
    };
    // A single letter is more often a quality flag, and a word after a name is another name.
    let is_value_unit = || {
        let is_number = cell.starts_with(|c: char| c.is_ascii_digit() || "+-".contains(c));
        is_number
            && !word.starts_with(|c: char| c.is_ascii_digit())
            && (word.len() > 1 || word == "%")
            && is_unit(word)
    };
    let has_open_bracket = cell.rfind(['(', '[']) > cell.rfind([')', ']']);
    let is_header_unit = word.starts_with(['(', '['])
        && cell.starts_with(char::is_alphabetic)
        && !is_missing_spelling(cell);
    gap_length == 1
        && (spacing == Spacing::Wide
            || has_open_bracket
            || is_header_unit
            || follows_digit && (is_meridiem() || is_value_unit()))
}

/// Returns the text of the cell at `span`, without quotes.
pub fn get_cell<'a>(line: &'a str, span: &Range<usize>) -> &'a str {
    let cell = &line[span.clone()];
    cell.strip_prefix('"').and_then(|cell| cell.strip_suffix('"')).unwrap_or(cell)
}

/// Converts byte ranges of `line` to ranges of characters, in which its columns are aligned.
pub fn list_positions(line: &str, spans: &[Range<usize>]) -> Vec<Range<usize>> {
    let (mut offset, mut position) = (0, 0);
    let mut advance = |new_offset: usize| {
        position += line[offset..new_offset].chars().count();
        offset = new_offset;
        position
    };
    spans.iter().map(|span| advance(span.start)..advance(span.end)).collect()
}

/// Returns the index of the only one of `columns`, which are sorted, that `position` overlaps.
pub fn find_column(columns: &[Range<usize>], position: &Range<usize>) -> Option<usize> {
    let index = columns.partition_point(|column| column.end <= position.start);
    let overlaps = |index: usize| columns.get(index).is_some_and(|c| c.start < position.end);
    (overlaps(index) && !overlaps(index + 1)).then_some(index)
}

/// The columns of a table, as its complete rows show them.
pub struct Alignment {
    pub spacing: Spacing,
    column_count: usize,
    /// The characters that each column occupies. Empty if the rows are not aligned.
    columns: Vec<Range<usize>>,
    /// True if a complete row has a run of spaces, which therefore is not an empty cell.
    is_padded: bool,
    /// The median start and end of the cells of each column.
    usual_positions: Vec<Range<usize>>,
    /// The positions of the header's names. Empty unless most words lie below one name each.
    name_positions: Vec<Range<usize>>,
    /// True if a name of the header has several words, which may be several names.
    has_joined_names: bool,
}

/// Returns the index of the name that starts or ends where `word` does.
fn find_aligned_name(name_positions: &[Range<usize>], word: &Range<usize>) -> Option<usize> {
    (name_positions.binary_search_by_key(&word.start, |name| name.start))
        .or_else(|_| name_positions.binary_search_by_key(&word.end, |name| name.end))
        .ok()
}

/// Returns true if a name has no word below it, and a word lies below the name of another column. In a
/// row with short cells and no padding every word moves left, so that takes an exact alignment.
fn is_displaced(positions: &[Range<usize>], name_positions: &[Range<usize>]) -> bool {
    let is_blank = |name: &Range<usize>| {
        let index = positions.partition_point(|word| word.end <= name.start);
        positions.get(index).is_none_or(|word| word.start >= name.end)
    };
    let aligned_indices = Vec::from_iter(
        positions
            .iter()
            .enumerate()
            .filter_map(|(index, word)| Some((index, find_aligned_name(name_positions, word)?))),
    );
    let has_moved_right = |(word, [name, next]): (&Range<usize>, &[Range<usize>; 2])| {
        word.end > next.start && is_blank(name)
    };
    positions.iter().zip(name_positions.array_windows()).any(has_moved_right)
        || name_positions.iter().any(is_blank)
            && 2 * aligned_indices.len() > positions.len()
            && aligned_indices.iter().any(|(index, name_index)| index != name_index)
}

/// Returns true if one space separates two words that may be one cell: a name, or a time and its offset.
fn has_joinable_words(line: &str, spacing: Spacing) -> bool {
    split_line(line, spacing).array_windows().any(|[first, second]| {
        let is_joinable = || {
            let (first, second) = (&line[first.clone()], &line[second.clone()]);
            first.starts_with(char::is_alphabetic) && second.starts_with(char::is_alphabetic)
                || first.contains(':') && is_time(&format!("{first} {second}"))
        };
        second.start == first.end + 1 && is_joinable()
    })
}

impl Alignment {
    pub fn new<'a>(
        lines: impl Iterator<Item = &'a str>,
        spacing: Spacing,
        column_count: usize,
        name_positions: &[Range<usize>],
        has_joined_names: bool,
    ) -> Alignment {
        let lines = Vec::from_iter(
            lines.map(|line| (line, list_positions(line, &split_line(line, spacing)))),
        );
        let words = lines.iter().flat_map(|(_, positions)| positions);
        let named_words = words.clone().filter(|word| find_column(name_positions, word).is_some());
        let has_aligned_names = lines.iter().any(|(line, _)| line.trim().contains("  "))
            && 2 * named_words.count() > words.count();
        let name_positions = if has_aligned_names { name_positions.to_vec() } else { Vec::new() };
        let mut columns: Vec<Range<usize>> = Vec::new();
        let mut is_padded = false;
        let mut rows = Vec::new();
        for (line, positions) in lines {
            if positions.len() == column_count
                && !(is_displaced(&positions, &name_positions)
                    && (has_joined_names || has_joinable_words(line, spacing)))
            {
                is_padded |= line.starts_with(' ') || line.trim_end().contains("  ");
                rows.push(positions.clone());
                if columns.is_empty() {
                    columns.clone_from(&positions);
                }
                for (column, position) in columns.iter_mut().zip(positions) {
                    *column = column.start.min(position.start)..column.end.max(position.end);
                }
            }
        }
        if columns.array_windows().any(|[left, right]| left.end > right.start) {
            columns.clear();
        }
        let find_median = |get_bound: &dyn Fn(&Vec<Range<usize>>) -> usize| {
            let mut bounds: Vec<usize> = rows.iter().map(get_bound).collect();
            bounds.sort_unstable();
            bounds.get(bounds.len() / 2).copied().unwrap_or_default()
        };
        let usual_positions = (0..column_count)
            .map(|index| find_median(&|row| row[index].start)..find_median(&|row| row[index].end))
            .collect();
        Alignment {
            spacing,
            column_count,
            columns,
            is_padded,
            usual_positions,
            name_positions,
            has_joined_names,
        }
    }

    /// Returns true if two words of `line` that may be one cell leave a column of theirs blank. A
    /// cell that is too wide moves the next one to the right, and leaves none blank.
    pub fn has_split_name(&self, line: &str) -> bool {
        let spans = split_line(line, self.spacing);
        let positions = list_positions(line, &spans);
        // A number after a short word has only moved left if the rest of its row has too.
        let has_aligned_end = (positions.last().zip(self.usual_positions.last()))
            .is_some_and(|(last, usual)| last.start == usual.start || last.end == usual.end);
        let pairs = positions.array_windows().zip(self.usual_positions.array_windows());
        let mut named_pairs = positions.array_windows().zip(&self.name_positions).zip(&spans);
        let starts_after_its_name = named_pairs.any(|(([first, second], name), span)| {
            first.start >= name.end
                && second.start == first.end + 1
                && line[span.clone()].starts_with(char::is_alphabetic)
                && line[..span.start].ends_with("  ")
        });
        let is_displaced = is_displaced(&positions, &self.name_positions);
        (starts_after_its_name || is_displaced) && has_joinable_words(line, self.spacing)
            || is_displaced && self.has_joined_names
            || self.is_padded
                && pairs.zip(&spans).any(
                    |(([first, second], [first_column, second_column]), span)| {
                        let follows_blank =
                            line[..span.start].ends_with("  ") && first.start >= first_column.end;
                        let rest = line[span.end + 1..].trim_start_matches(|c| c != ' ');
                        let precedes_blank = second.end <= second_column.start
                            && (has_aligned_end
                                || line[span.end + 1..].starts_with(char::is_alphabetic))
                            && (rest.is_empty() || rest.starts_with("  "));
                        line[span.clone()].starts_with(char::is_alphabetic)
                            && second.start == first.end + 1
                            && (follows_blank || precedes_blank)
                    },
                )
    }

    /// Returns the columns that the names of a header occupy, for a table without a complete row.
    pub fn from_header(columns: Vec<Range<usize>>, spacing: Spacing) -> Alignment {
        Alignment {
            spacing,
            column_count: columns.len(),
            usual_positions: columns.clone(),
            name_positions: columns.clone(),
            columns,
            is_padded: true,
            has_joined_names: false,
        }
    }

    /// Returns the cells of a line with too few words, up to the last column that the line reaches.
    pub fn arrange_cells<'a>(&self, line: &'a str) -> Option<Vec<&'a str>> {
        if !self.is_padded && !line.contains('"') && line.split(' ').count() == self.column_count {
            return Some(line.split(' ').collect());
        }
        let spans = split_line(line, self.spacing);
        let mut cells = Vec::with_capacity(self.column_count);
        for (span, position) in spans.iter().zip(list_positions(line, &spans)) {
            let index = find_column(&self.columns, &position).filter(|at| *at >= cells.len())?;
            let column = &self.columns[index];
            if position.start < column.start && position.end != column.end
                || position.end > column.end && position.start != column.start
            {
                return None;
            }
            cells.resize(index, "");
            cells.push(get_cell(line, span));
        }
        let line_length = line.chars().count();
        let reached_count = self.columns.partition_point(|column| column.end <= line_length);
        cells.resize(reached_count.max(cells.len()), "");
        Some(cells)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quoted_cell_may_end_with_any_character() {
        let line = r#""Orléans é" "a " 5"#;
        let spans = split_line(line, Spacing::Words);
        let cells = Vec::from_iter(spans.iter().map(|span| get_cell(line, span)));
        assert_eq!(cells, ["Orléans é", "a ", "5"]);
    }
}
