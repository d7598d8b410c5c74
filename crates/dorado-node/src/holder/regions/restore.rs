//! Flags the regions of a disk that may have lost durable state, until each has run Sync.
//!
//! The store finds copies and truncations. A snapshot of the whole device leaves no trace there, so
//! peers also show each other how far their logs are durable, and a restarted peer asks what it has
//! shown. [`dorado_core::restore`] has the quorums in which a flagged region counts.

use std::sync::Arc;

use dorado_core::{Incarnation, PeerId, Rectangle, packing, region::Region};
use dorado_runtime::Runtime;
use dorado_storage::{
    FileSystem, ROLLBACK_RECORD_NAME, Rollback, StoreError, StoreOptions, WriteBatch,
};
use serde::{Deserialize, Serialize};

use super::{RegionState, RegionStore, metadata::save_region};
use crate::metadata_record::find_record;

pub(super) const LINEAGE_RECORD_NAME: &[u8] = b"lineage";

/// The history of a disk since it was created or last rolled back. Only positions of one lineage can
/// be compared.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Lineage {
    pub id: u64,
    /// The strongest evidence against the regions that are still flagged.
    pub rollback: Option<Rollback>,
}

impl RegionStore {
    /// Loads the lineage, and flags every region if the store has found a rollback.
    pub(super) fn load_lineage(&self) -> Result<(), StoreError> {
        let records = self.store.list_metadata();
        let saved = find_record(&records, LINEAGE_RECORD_NAME)?;
        let rollback = find_record(&records, ROLLBACK_RECORD_NAME)?;
        let state = &mut self.state.write();
        state.lineage =
            saved.unwrap_or(Lineage { id: self.runtime.generate_u64(), rollback: None });
        match rollback {
            Some(rollback) => self.flag_regions(state, rollback),
            None if saved.is_some() => Ok(()),
            // A peer must start on a full disk. Its next start then begins another lineage.
            None => match self.save_flags(state, |region| region.is_restored) {
                Err(StoreError::Full(_)) => Ok(()),
                result => result,
            },
        }
    }

    /// Returns why some regions are flagged, and how many of them have a slot.
    pub fn get_rollback(&self) -> Option<(Rollback, u64)> {
        let state = self.state.read();
        let flagged = state.regions.iter().map(|piece| &piece.value);
        let flagged = flagged.filter(|held| held.region.is_restored && held.slot_index.is_some());
        state.lineage.rollback.zip(Some(flagged.count() as u64).filter(|count| *count > 0))
    }

    pub(super) fn flag_regions(
        &self,
        state: &mut RegionState,
        rollback: Rollback,
    ) -> Result<(), StoreError> {
        tracing::warn!(
            ?rollback,
            "the data directory may be older than this peer's last run, so it catches up on each \
             range before it answers"
        );
        let has_flags = state.regions.iter().any(|piece| piece.value.region.is_restored);
        let earlier = state.lineage.rollback.filter(|_| has_flags);
        state.lineage =
            Lineage { id: self.runtime.generate_u64(), rollback: earlier.max(Some(rollback)) };
        self.save_flags(state, |region| {
            region.synced_mark.is_none_or(|mark| mark.incarnation != self.incarnation)
        })
    }

    /// Sets the flag of each region, and saves it with the lineage in place of the store's finding.
    fn save_flags(
        &self,
        state: &mut RegionState,
        is_restored: impl Fn(&Region) -> bool,
    ) -> Result<(), StoreError> {
        let mut batch = WriteBatch::default();
        batch.put_metadata(ROLLBACK_RECORD_NAME.to_vec(), None);
        batch.put_metadata(LINEAGE_RECORD_NAME.to_vec(), Some(packing::encode(&state.lineage)));
        let mut changed: Vec<(Rectangle, Region)> = Vec::new();
        for piece in state.regions.iter() {
            let region = &piece.value.region;
            if region.is_restored != is_restored(region) {
                let region = Region { is_restored: !region.is_restored, ..region.clone() };
                save_region(&mut batch, &piece.rectangle, Some(&region));
                changed.push((piece.rectangle.clone(), region));
            }
        }
        let sequence = self.store.write_batch(batch)?;
        for (rectangle, region) in changed {
            let held = state.regions.get_mut(&rectangle).expect("the region was just listed");
            self.update_region(held, region, sequence);
        }
        Ok(())
    }
}

/// Why [`confirm_move`] changed nothing.
#[derive(Debug, thiserror::Error)]
pub enum MoveError {
    /// The store is older than its last run, wherever its files came from.
    #[error("the store lacks writes that it had made durable, so it was not merely moved")]
    Truncated,
    /// The store cannot be opened or written.
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Records that the store of a stopped peer is a copy of its latest state. Returns the number of
/// ranges for which it had been taken for a restored one.
pub async fn confirm_move(
    peer_id: PeerId,
    file_system: Arc<dyn FileSystem>,
    runtime: Arc<dyn Runtime>,
) -> Result<u64, MoveError> {
    let incarnation = Incarnation(runtime.generate_u64());
    let store = RegionStore::open_store(&StoreOptions::default(), &file_system, &runtime)?;
    let regions = RegionStore::load(store, peer_id, incarnation, runtime)?;
    let result = match regions.get_rollback() {
        Some((Rollback::Truncated, _)) => Err(MoveError::Truncated),
        Some((Rollback::Copied, range_count)) => {
            regions.save_flags(&mut regions.state.write(), |region| {
                region.needs_flag_to_vote(peer_id)
            })?;
            Ok(range_count)
        }
        None => Ok(0),
    };
    regions.store.wait_until_durable(regions.store.get_last_sequence()).await?;
    regions.store.close().await;
    result
}
