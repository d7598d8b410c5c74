//! Refuses a CSV file in which a row such as `#4,TIME,...` may be either data or a comment.

use anyhow::bail;

use super::{ImportOptions, quote_text};

/// The rows that have been read as data, by whether they start with a comment marker.
#[derive(Default)]
pub struct MarkedRowCheck {
    /// The line and the quoted first cell.
    first_marked_row: Option<(u64, String)>,
    has_unmarked_row: bool,
}

impl MarkedRowCheck {
    pub fn add_row(&mut self, line: u64, first_cell: &str, is_marked: bool) {
        if is_marked {
            self.first_marked_row.get_or_insert_with(|| (line, quote_text(first_cell)));
        }
        self.has_unmarked_row |= !is_marked;
    }

    /// Fails if only some of the rows are marked, and `options.marked_rows` is not set.
    pub fn check_file(&self, options: &ImportOptions) -> anyhow::Result<()> {
        match &self.first_marked_row {
            Some((line, cell)) if self.has_unmarked_row && options.marked_rows.is_none() => bail!(
                "line {line} starts with {cell}, so it may be commented out: set --marked-rows \
                 comment to skip such rows, or --marked-rows data to import them"
            ),
            _ => Ok(()),
        }
    }
}
