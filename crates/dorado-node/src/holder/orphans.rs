//! Gives a region to the rows that a salvage has left without one.
//!
//! A range that still names this peer brings its descriptor by itself. Any other one would never be
//! adopted, so its fragments would be neither handed off nor deleted.

use std::{ops::ControlFlow, sync::Arc};

use dorado_core::{Descriptor, Direction, Key, KeyInterval, Rectangle, range_map::RangeMap};
use dorado_storage::StoreError;

use super::Holder;
use crate::peer::Peer;

/// The longest wait between two attempts, in failure timeouts.
const MAX_RETRY_TIMEOUTS: u32 = 64;

impl Peer {
    /// Completes once every row lies in a region. Only a salvage leaves other rows, but the process
    /// that ran it may have ended before it had adopted them.
    pub(super) async fn adopt_orphaned_rows(self: &Arc<Self>) {
        let timeout = self.config.failure_timeout;
        let mut delay = timeout;
        while !self.try_adopting_orphaned_rows().await.unwrap_or(false) {
            self.runtime.sleep(delay).await;
            delay = (delay * 2).min(timeout * MAX_RETRY_TIMEOUTS);
        }
    }

    /// Returns false if the descriptor of some row was not found.
    async fn try_adopting_orphaned_rows(self: &Arc<Self>) -> Result<bool, StoreError> {
        let mut is_complete = true;
        let mut next_start = Some(Key::default());
        while let Some(start) = next_start
            && let Some(key) = self.holder.find_orphaned_key(start)?
        {
            let rectangle = Rectangle::from_key(&key);
            if let Ok(location) = self.locate_key(key.clone(), self.config.failure_timeout).await {
                let descriptor = Arc::new(location.descriptor);
                self.holder.adopt_without_region(&descriptor);
                self.restart_range_tasks(&descriptor.get_rectangle());
            }
            next_start = if self.holder.list_regions(&rectangle).is_empty() {
                is_complete = false;
                let known = self.directory.lock().find_known_keys(&rectangle, Direction::Forward);
                known.and_then(|known| known.interval.end)
            } else {
                Some(key.get_successor())
            };
        }
        Ok(is_complete)
    }
}

impl Holder {
    /// Returns the lowest key from `start` that has a row and no region.
    fn find_orphaned_key(&self, start: Key) -> Result<Option<Key>, StoreError> {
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

    /// Adopts `descriptor` even if it does not name this peer, unless a region overlaps it.
    fn adopt_without_region(&self, descriptor: &Arc<Descriptor>) {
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
