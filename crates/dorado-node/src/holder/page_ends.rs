//! Tells a long scan where its pages will probably end, so that it can read several at a time.

use std::ops::ControlFlow;

use dorado_core::Key;

use super::Holder;
use crate::rpc::messages::{ListPageEnds, Refusal};

/// Both are twice what a range has by default.
const MAX_END_COUNT: usize = 64;

const MAX_VISITED_ROWS: usize = 1 << 16;

impl Holder {
    pub fn handle_list_page_ends(
        &self,
        ListPageEnds(query): ListPageEnds,
    ) -> Result<Vec<Key>, Refusal> {
        if query.interval.is_empty() {
            return Err(Refusal::Malformed(format!("the interval {:?} is empty", query.interval)));
        }
        let mut ends = Vec::new();
        let mut row_count = 0;
        let mut entry_count = 0;
        let mut byte_count = 0;
        self.regions.scan_rows(&query.get_rectangle(), query.direction, |row| {
            row_count += 1;
            if let Some(entry) = row.entry {
                entry_count += 1;
                byte_count +=
                    row.key.len() + usize::from(query.reads_values) * entry.get_value_bytes();
            }
            if query.is_page_full(entry_count, 0, byte_count) {
                ends.push(row.key.into());
                (entry_count, byte_count) = (0, 0);
            }
            match ends.len() < MAX_END_COUNT && row_count < MAX_VISITED_ROWS {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            }
        })?;
        Ok(ends)
    }
}
