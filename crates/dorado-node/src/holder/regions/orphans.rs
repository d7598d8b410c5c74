//! Finds the rows that a salvage has left without a region, and adopts descriptors for them.

use std::{ops::ControlFlow, sync::Arc};

use dorado_core::{Descriptor, Direction, Key, KeyInterval, Rectangle, range_map::RangeMap};
use dorado_storage::StoreError;

use super::RegionStore;

impl RegionStore {
    /// Returns the lowest key from `start` that has a row and no region.
    pub fn find_orphaned_key(&self, start: Key) -> Result<Option<Key>, StoreError> {
        let state = self.state.read();
        let rectangle = Rectangle::default().with_interval(KeyInterval { start, end: None });
        let covered = state.regions.find_overlapping(&rectangle).map(|piece| &piece.rectangle);
        let mut first_keys = Vec::new();
        for gap in rectangle.subtract_all(covered) {
            self.scan_rows(&gap, Direction::Forward, |row| {
                first_keys.push(Key::from(row.key));
                ControlFlow::Break(())
            })?;
        }
        Ok(first_keys.into_iter().min())
    }

    /// Records whether some rows have no region. They count as one region, so that a leave waits for them.
    pub fn set_has_orphaned_rows(&self, has_orphaned_rows: bool) {
        self.state.write().has_orphaned_rows = has_orphaned_rows;
    }

    /// Adopts `descriptor` even if it does not name this peer, unless a region overlaps it.
    pub fn adopt_without_region(&self, descriptor: &Arc<Descriptor>) {
        let mut state = self.state.write();
        let rectangle = descriptor.get_rectangle();
        if state.failure.is_some() || state.regions.find_overlapping(&rectangle).next().is_some() {
            return;
        }
        self.replace_region(&mut state, rectangle.clone(), descriptor);
        if let Err(error) = self.save_changes(&mut state, &RangeMap::default(), &[rectangle]) {
            self.record_failure(&mut state, error);
        }
    }
}
