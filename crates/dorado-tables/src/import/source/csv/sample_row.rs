//! A row near the header, and the columns to which its cells belong.

use std::ops::Range;

use csv::StringRecord;

use super::aligned::{Spacing, find_column, list_positions, split_line};

/// A row of the sample.
pub struct Row {
    pub cells: StringRecord,
    /// The characters that each cell occupies, if the columns are aligned.
    pub positions: Vec<Range<usize>>,
    /// True if the line starts with `"1"`.
    pub has_first_row_name: bool,
}

impl Row {
    /// Returns the cells by the columns of `header`.
    pub fn align_cells(&self, header: &Row) -> Option<StringRecord> {
        self.assign_columns(header).or_else(|| self.split_into_words()?.assign_columns(header))
    }

    /// Returns an aligned row with one cell for each word. One space can separate two of its names.
    fn split_into_words(&self) -> Option<Row> {
        let (mut cells, mut positions) = (StringRecord::new(), Vec::new());
        for (cell, position) in self.cells.iter().zip(&self.positions) {
            let spans = split_line(cell, Spacing::Words);
            spans.iter().for_each(|span| cells.push_field(&cell[span.clone()]));
            let words = list_positions(cell, &spans).into_iter();
            positions
                .extend(words.map(|word| position.start + word.start..position.start + word.end));
        }
        (positions.len() > self.positions.len()).then_some(Row { cells, positions, ..*self })
    }

    fn assign_columns(&self, header: &Row) -> Option<StringRecord> {
        let mut cells = vec![String::new(); header.cells.len()];
        // Names of two words can make up for blank cells.
        let is_indented = (self.positions.first().zip(header.positions.get(1)))
            .is_some_and(|(first, second_name)| first.start >= second_name.start);
        let is_positioned = self.cells.len() != cells.len() || is_indented;
        for (index, cell) in self.cells.iter().enumerate() {
            let index = match self.positions.get(index) {
                Some(position) if is_positioned => (find_column(&header.positions, position))
                    .or_else(|| self.find_column_of_neighbour(index, header))?,
                _ => index,
            };
            if !cell.trim().is_empty() {
                let target = cells.get_mut(index)?;
                *target = join_words(target, cell);
            }
        }
        Some(cells.into())
    }

    /// Returns the column of the word at `index` if it lies between two names of `header`, as the `Hi` of
    /// `Hi Solar` does above `Rad.`. Its neighbour must start or end where a name does, as most words must.
    fn find_column_of_neighbour(&self, index: usize, header: &Row) -> Option<usize> {
        let word = &self.positions[index];
        if header.positions.iter().any(|name| name.start < word.end && word.start < name.end) {
            return None;
        }
        let find_aligned = |word: &Range<usize>, get_bound: fn(&Range<usize>) -> usize| {
            header.positions.binary_search_by_key(&get_bound(word), get_bound).ok()
        };
        let count_aligned = |get_bound| {
            self.positions.iter().filter(|word| find_aligned(word, get_bound).is_some()).count()
        };
        let (left_count, right_count) = (count_aligned(|x| x.start), count_aligned(|x| x.end));
        if 2 * left_count.max(right_count) <= self.positions.len() {
            return None;
        }
        match right_count >= left_count {
            true => {
                let next =
                    self.positions.get(index + 1).filter(|next| next.start == word.end + 1)?;
                find_aligned(next, |x| x.end)
            }
            false => {
                let previous =
                    self.positions[..index].last().filter(|x| x.end + 1 == word.start)?;
                find_aligned(previous, |x| x.start)
            }
        }
    }

    /// Returns true if the row has several words, of which none is a number or lies in a column of the time.
    pub fn may_continue_names(&self, header: &Row, time_indices: &[usize]) -> bool {
        let times = time_indices.iter().filter_map(|index| header.positions.get(*index));
        let is_outside_times = |word: &Range<usize>| {
            times.clone().all(|time| word.end <= time.start || time.end <= word.start)
        };
        self.positions.len() > 1
            && self.positions.iter().all(is_outside_times)
            && self.cells.iter().all(|cell| cell.contains(char::is_alphabetic))
    }
}

pub fn join_words(first: &str, second: &str) -> String {
    format!("{} {}", first.trim(), second.trim()).trim().to_owned()
}
