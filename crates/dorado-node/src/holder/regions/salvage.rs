//! Keeps a holder whose store has lost data out of every quorum that relies on that data.
//!
//! A salvaged store may lack entries, and may have older ones in their place. It records that
//! atomically with the loss. Before the holder serves anything, one batch removes that record and
//! the synced marks that it refutes. A region without a mark neither answers nor votes. Its Sync
//! first discards every entry, and keeps the fragments.

use std::{sync::Arc, time::Duration};

use dorado_runtime::Runtime;
use dorado_storage::{
    FileSystem, Loss, ReadErrorPolicy, Store, StoreError, StoreOptions, WriteBatch,
};

use super::metadata::{REGION_RECORD_PREFIX, check_metadata, read_regions, save_region};

/// Makes a damaged store open again. It must not be open.
pub fn salvage_store(
    file_system: Arc<dyn FileSystem>,
    runtime: &dyn Runtime,
    options: &StoreOptions,
    policy: ReadErrorPolicy,
) -> Result<(), StoreError> {
    for finding in
        Store::salvage_with_policy(file_system, runtime, options, policy, check_metadata)?
    {
        tracing::warn!("salvaged the store: {finding}");
    }
    Ok(())
}

impl super::RegionStore {
    /// Runs [`Store::check_quarantine`], and stops the store if fragments can return.
    pub async fn check_quarantine(&self, max_age: Duration) -> Result<(), StoreError> {
        let store = self.store.clone();
        if store.may_have_quarantined_files()
            && !self.has_failed()
            && self.runtime.run_blocking(move || store.check_quarantine(max_age)).await?
        {
            self.record_failure(&mut self.state.write(), StoreError::ReadableAgain);
        }
        Ok(())
    }
}

fn list_losses(store: &Store) -> Result<Vec<(Vec<u8>, Loss)>, StoreError> {
    Loss::list_records(&store.list_metadata().into_iter().collect())
}

/// Deletes every region if a batch is lost, because it may have had any entry, vote or fence. The
/// peer is then like one with an empty disk, except that it has fragments. Returns true if it did.
pub(super) fn discard_regions_if_batches_are_lost(store: &Store) -> Result<bool, StoreError> {
    let mut batch = WriteBatch::default();
    for (name, _) in list_losses(store)?.into_iter().filter(|(_, loss)| *loss == Loss::Batches) {
        batch.put_metadata(name, None);
    }
    if batch.is_empty() {
        return Ok(false);
    }
    for (name, _) in store.list_metadata() {
        if name.starts_with(REGION_RECORD_PREFIX) {
            batch.put_metadata(name, None);
        }
    }
    tracing::warn!("the store has lost writes of unknown keys; every range will run Sync again");
    store.write_batch(batch).map(|_| true)
}

/// Deletes the synced mark of each region that overlaps lost rows. Returns true if any rows are lost.
pub(super) fn discard_marks_of_lost_rows(store: &Store) -> Result<bool, StoreError> {
    let mut batch = WriteBatch::default();
    let mut lost_intervals = Vec::new();
    for (name, loss) in list_losses(store)? {
        if let Loss::Rows(intervals) = loss {
            batch.put_metadata(name, None);
            lost_intervals.extend(intervals);
        }
    }
    if batch.is_empty() {
        return Ok(false);
    }
    for (rectangle, mut region) in read_regions(store)? {
        if lost_intervals.iter().any(|lost| lost.overlaps(&rectangle.interval)) {
            tracing::warn!(range = ?rectangle, "the store has lost rows; the range will run Sync again");
            region.discard_marks();
            save_region(&mut batch, &rectangle, Some(&region));
        }
    }
    store.write_batch(batch).map(|_| true)
}
