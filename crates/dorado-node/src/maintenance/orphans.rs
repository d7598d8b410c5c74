//! Gives a region to the rows that a salvage has left without one.
//!
//! A range that still names this peer brings its descriptor by itself. Any other one would never be
//! adopted, so its fragments would be neither handed off nor deleted.

use std::sync::Arc;

use dorado_core::{Direction, Key, Rectangle};
use dorado_storage::StoreError;

use super::Maintenance;
use crate::quorum::locate_key;

impl Maintenance {
    /// Completes once every row lies in a region. Only a salvage leaves other rows, but the process
    /// that ran it may have ended before it had adopted them.
    pub async fn adopt_orphaned_rows(self: &Arc<Self>) {
        let mut delay = self.timing.failure_timeout;
        while !self.try_adopting_orphaned_rows().await.unwrap_or(false) {
            self.runtime.sleep(delay).await;
            delay = (delay * 2).min(self.timing.max_orphan_search_delay);
        }
        self.regions.set_has_orphaned_rows(false);
    }

    /// Returns false if the descriptor of some row was not found.
    async fn try_adopting_orphaned_rows(self: &Arc<Self>) -> Result<bool, StoreError> {
        let mut is_complete = true;
        let mut next_start = Some(Key::default());
        while let Some(start) = next_start
            && let Some(key) = self.regions.find_orphaned_key(start)?
        {
            let rectangle = Rectangle::from_key(&key);
            if let Ok(location) =
                locate_key(&self.ring, key.clone(), self.timing.failure_timeout).await
            {
                let descriptor = Arc::new(location.descriptor);
                self.regions.adopt_without_region(&descriptor);
                self.restart_range_tasks(&descriptor.get_rectangle());
            }
            next_start = if self.regions.list_regions(&rectangle).is_empty() {
                is_complete = false;
                let known =
                    self.ring.get_directory().find_known_keys(&rectangle, Direction::Forward);
                known.and_then(|known| known.interval.end)
            } else {
                Some(key.get_successor())
            };
        }
        Ok(is_complete)
    }
}
