//! Reads the whole store in the background, so that corruption is found before a second fault.
//!
//! A fragment that fails its checksum is removed from its row, which makes it a missing fragment
//! for repair. A row that fails its checksum makes the store fail, and the peer restart.

use std::sync::Arc;

use dorado_core::{FragmentInfo, RangeId, Rectangle, region::Role};

use super::Holder;
use crate::{peer::Peer, rpc::messages::Refusal};

impl Peer {
    pub async fn run_scrub(self: Arc<Self>) {
        // The first pass starts early, because most processes run for less than one interval.
        let mut delay = self.config.scrub_interval / 16;
        loop {
            self.runtime.sleep(self.runtime.add_jitter(delay)).await;
            delay = self.config.scrub_interval;
            let mut remainders = vec![Rectangle::default()];
            while let Some(rectangle) = remainders.pop() {
                if let Some(visited) = self.holder.scrub_first_rows(&rectangle) {
                    remainders.extend(rectangle.subtract(&visited));
                    self.runtime.sleep(self.config.failure_timeout / 60).await;
                }
            }
        }
    }
}

impl Holder {
    /// Verifies one batch of rows. Returns the part of `rectangle` that it visited, or `None` if
    /// there is no region in it.
    fn scrub_first_rows(&self, rectangle: &Rectangle) -> Option<Rectangle> {
        let state = self.state.read();
        let piece = state.regions.find_overlapping(rectangle).next()?;
        let (range, mut keys) =
            (piece.value.region.descriptor.get_id(), piece.rectangle.intersect(rectangle)?);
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
        let mut batch = self.select_rows(keys, |row| {
            let corrupt = row.fragments.iter().enumerate().filter(|(position, _)| {
                data.clear();
                !row.read_fragment(*position, &mut data)
            });
            let corrupt: Vec<FragmentInfo> = corrupt.map(|(_, info)| *info).collect();
            Some((corrupt, row.fragments.iter().map(|info| info.length as usize).sum()))
        })?;
        batch.rows.retain(|(_, corrupt)| !corrupt.is_empty());
        self.edit_region(range, Role::Unsynced, |transaction| {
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
