//! Reads the whole store in the background, so that corruption is found before a second fault.
//!
//! The store heals its manifest, its log and its indexes from memory. A fragment that fails its
//! checksum is removed from its row, which makes it a missing fragment for repair. A block of rows
//! that fails its checksum makes the store fail, and the supervisor salvage it.

use std::sync::Arc;

use dorado_core::{FragmentInfo, RangeId, Rectangle, region::Role};

use super::Holder;
use crate::{FIRST_SCRUB_DELAY_DIVISOR, rpc::messages::Refusal};

impl Holder {
    pub async fn run_scrub(self: Arc<Self>) {
        let mut delay = self.config.scrub_interval / FIRST_SCRUB_DELAY_DIVISOR;
        if self.regions.has_lost_rows {
            // The older rows that took their place may refer to fragments that are gone.
            delay = delay.min(self.timing.scrub_delay_after_loss);
        }
        loop {
            self.runtime.sleep(self.runtime.add_jitter(delay)).await;
            delay = self.config.scrub_interval;
            self.scrub_files().await;
            self.scrub_fragments().await;
        }
    }

    async fn scrub_files(&self) {
        for target in self.regions.store.list_scrub_targets() {
            match self.regions.store.scrub_target(target).await {
                Ok(None) => {}
                Ok(Some(finding)) => tracing::warn!("{finding}; writing it again from memory"),
                Err(error) => tracing::warn!("cannot scrub the store: {error}"),
            }
            self.pause_scrub().await;
        }
    }

    async fn scrub_fragments(&self) {
        let mut remainders = vec![Rectangle::default()];
        while let Some(rectangle) = remainders.pop() {
            if let Some(visited) = self.scrub_first_rows(&rectangle) {
                remainders.extend(rectangle.subtract(&visited));
                self.pause_scrub().await;
            }
        }
    }

    async fn pause_scrub(&self) {
        self.runtime.sleep(self.timing.scrub_pause).await;
    }

    /// Verifies one batch of rows. Returns the part of `rectangle` that it visited, or `None` if
    /// there is no region in it.
    fn scrub_first_rows(&self, rectangle: &Rectangle) -> Option<Rectangle> {
        let state = self.regions.state.read();
        let piece = state.regions.find_overlapping(rectangle).next()?;
        let range = piece.value.region.descriptor.get_id();
        let mut keys = piece.rectangle.intersect(rectangle)?;
        drop(state);
        // The next pass covers a region that is changing or has failed.
        if let Ok(Some(remainder)) = self.remove_corrupt_fragments(&range, &keys) {
            keys.interval.end = Some(remainder.interval.start);
        }
        Some(keys)
    }

    fn remove_corrupt_fragments(
        &self,
        range: &RangeId,
        keys: &Rectangle,
    ) -> Result<Option<Rectangle>, Refusal> {
        let mut data = Vec::new();
        let mut batch = self.regions.select_rows(keys, |row| {
            let corrupt = row.fragments.iter().enumerate().filter(|(position, _)| {
                data.clear();
                !row.read_fragment(*position, &mut data)
            });
            let corrupt: Vec<FragmentInfo> = corrupt.map(|(_, info)| *info).collect();
            Some((corrupt, row.fragments.iter().map(|info| info.length as usize).sum()))
        })?;
        batch.rows.retain(|(_, corrupt)| !corrupt.is_empty());
        self.regions.edit_region(range, Role::Unsynced, |transaction| {
            for (key, corrupt) in batch.rows {
                for info in corrupt {
                    // A writer may have stored it again since it was read.
                    if transaction.remove_if_corrupt(&key, info.write_id, info.index)? {
                        tracing::warn!(%key, index = info.index, "removing a corrupt fragment");
                    }
                }
            }
            Ok(())
        })?;
        Ok(batch.remainder)
    }
}
