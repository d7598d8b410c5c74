//! Visits a region's rows, and cuts those that a maintenance job selects into batches.

use std::ops::ControlFlow;

use dorado_core::{Direction, Key, KeyInterval, Rectangle};
use dorado_storage::{RowView, Sequence, StoreError};

use super::RegionStore;

/// A batch ends at either limit, so that it fits in one message.
pub(super) const MAX_BATCH_ROW_COUNT: usize = 2048;
pub(super) const MAX_BATCH_BYTES: usize = 64 << 10;

/// Rows that a maintenance job selected, and the part of the rectangle that it has not visited.
pub struct RowBatch<T> {
    pub rows: Vec<(Key, T)>,
    pub remainder: Option<Rectangle>,
}

impl RegionStore {
    /// Visits the rows of `rectangle`. The store also has those of any other partitions of its keys.
    pub fn scan_rows(
        &self,
        rectangle: &Rectangle,
        direction: Direction,
        mut visit: impl FnMut(&RowView) -> ControlFlow<()>,
    ) -> Result<Sequence, StoreError> {
        self.store.scan_rows(&super::exclude_archived_rows(&rectangle.interval), direction, |row| {
            match rectangle.hashes.contains_key(row.key) {
                true => visit(row),
                false => ControlFlow::Continue(()),
            }
        })
    }

    /// Visits those of `keys` that have a row, each with its index.
    pub fn read_rows<'a>(
        &self,
        keys: impl ExactSizeIterator<Item = &'a [u8]>,
        visit: impl FnMut(usize, &RowView),
    ) -> Result<(), StoreError> {
        self.store.read_rows(keys, visit).map(drop)
    }

    /// Iterates over the batches of [`RegionStore::select_rows`] that are not empty. Each is selected
    /// only when it is needed, so it reflects the changes made until then.
    pub fn select_batches<T, F: FnMut(&RowView) -> Option<(T, usize)>>(
        &self,
        rectangle: &Rectangle,
        mut select: F,
    ) -> impl Iterator<Item = Result<Vec<(Key, T)>, StoreError>> + use<'_, T, F> {
        let mut remainder = Some(rectangle.clone());
        let batches = std::iter::from_fn(move || {
            let batch = self.select_rows(&remainder.take()?, &mut select);
            Some(batch.map(|batch| {
                remainder = batch.remainder;
                batch.rows
            }))
        });
        batches.filter(|rows| !rows.as_ref().is_ok_and(Vec::is_empty))
    }

    /// Collects rows of `rectangle` in key order, up to a batch that fits in one message. `select`
    /// returns a row's value and the bytes that processing it will transfer.
    pub fn select_rows<T>(
        &self,
        rectangle: &Rectangle,
        mut select: impl FnMut(&RowView) -> Option<(T, usize)>,
    ) -> Result<RowBatch<T>, StoreError> {
        let mut batch = RowBatch { rows: Vec::new(), remainder: None };
        let mut byte_count = 0;
        self.scan_rows(rectangle, Direction::Forward, |row| {
            if batch.rows.len() == MAX_BATCH_ROW_COUNT || byte_count >= MAX_BATCH_BYTES {
                let interval = KeyInterval { start: row.key.into(), ..rectangle.interval.clone() };
                batch.remainder = Some(rectangle.with_interval(interval));
                return ControlFlow::Break(());
            }
            if let Some((value, value_bytes)) = select(row) {
                byte_count += row.key.len() + value_bytes;
                batch.rows.push((row.key.into(), value));
            }
            ControlFlow::Continue(())
        })?;
        Ok(batch)
    }
}

/// Returns the data of `row.fragments[position]`, unless it cannot be read now.
pub fn read_intact_fragment(row: &RowView, position: usize) -> Option<Vec<u8>> {
    row.verify_fragment(position).ok().flatten()
}
