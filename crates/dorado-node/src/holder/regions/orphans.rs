//! Finds the rows that a salvage has left without a region, and adopts descriptors for them.

use std::{ops::ControlFlow, sync::Arc};

use dorado_core::{Descriptor, Direction, Key, KeyInterval, Rectangle, range_map::RangeMap};
use dorado_storage::StoreError;

use super::RegionStore;
use crate::rpc::messages::Refusal;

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

    /// Returns intervals that contain every row and every region.
    pub fn list_held_intervals(&self) -> Result<Vec<KeyInterval>, Refusal> {
        if let Some(error) = &self.state.read().failure {
            return Err(Refusal::StorageFailed(error.to_string()));
        }
        let orphaned_key = self.find_orphaned_key(Key::default())?;
        let orphaned_interval = orphaned_key.map(|start| KeyInterval { start, end: None });
        let regions = self.list_regions(&Rectangle::default()).into_iter();
        Ok(regions.map(|piece| piece.rectangle.interval).chain(orphaned_interval).collect())
    }

    /// Records whether some rows have no region. They count as one region, so that a leave waits for them.
    pub fn set_has_orphaned_rows(&self, has_orphaned_rows: bool) {
        self.state.write().has_orphaned_rows = has_orphaned_rows;
    }

    /// Adopts `descriptor` even if it does not name this peer, unless a region overlaps it. After a
    /// full store or a read timeout, the rows still have no region.
    pub fn adopt_without_region(&self, descriptor: &Arc<Descriptor>) {
        let mut state = self.state.write();
        let rectangle = descriptor.get_rectangle();
        if state.failure.is_some() || state.regions.find_overlapping(&rectangle).next().is_some() {
            return;
        }
        self.replace_region(&mut state, rectangle.clone(), descriptor);
        self.save_adoption(&mut state, &RangeMap::default(), &[rectangle]);
    }
}

#[cfg(test)]
mod tests {
    use dorado_core::{Contact, Incarnation, PeerId};
    use dorado_runtime::{Runtime, TokioRuntime};
    use dorado_storage::{FileSystem, MemoryFileSystem, StoreOptions};

    use super::*;

    #[test]
    fn adoption_that_the_store_refuses_does_not_fail_it() {
        let executor = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let _context = executor.enter();
        let runtime: Arc<dyn Runtime> = Arc::new(TokioRuntime::from_current());
        let file_system: Arc<dyn FileSystem> = Arc::new(MemoryFileSystem::new());
        let options =
            StoreOptions { storage_limit_bytes: Some(1 << 20), ..StoreOptions::for_simulation() };
        let store = RegionStore::open_store(&options, &file_system, &runtime).unwrap();
        let regions = RegionStore::load(store, PeerId([99; 16]), Incarnation(1), runtime).unwrap();
        let holders = std::array::from_fn(|index| {
            (Contact { id: PeerId([index as u8; 16]), address: ([0; 4], 1).into() }, Incarnation(1))
        });
        let is_refused = |index| {
            let rectangle: Rectangle = KeyInterval::from_key(&format!("{index:900}").into()).into();
            let descriptor = Descriptor::start_generation(rectangle.clone(), 0, holders);
            regions.adopt_without_region(&Arc::new(descriptor));
            assert!(!regions.has_failed(), "the store has failed");
            regions.list_regions(&rectangle).is_empty()
        };
        assert!((0..5000).any(is_refused), "the store is not full");
    }
}
