//! Verifies fragments for an answer that is evidence of their loss.

use dorado_storage::{RowView, StoreError};

use super::regions::RegionStore;
use crate::rpc::messages::Refusal;

/// Tells a corrupt fragment from one that cannot be read now.
pub struct FragmentVerifier<'a> {
    regions: &'a RegionStore,
    error: Option<StoreError>,
}

impl FragmentVerifier<'_> {
    pub fn new(regions: &RegionStore) -> FragmentVerifier<'_> {
        FragmentVerifier { regions, error: None }
    }

    /// Returns true if `row.fragments[position]` is intact. False is valid only if `finish` succeeds.
    pub fn is_intact(&mut self, row: &RowView, position: usize) -> bool {
        let result = row.verify_fragment(position).map_err(|error| self.error = Some(error));
        matches!(result, Ok(Some(_)))
    }

    /// Fails after a read error that may pass, or if the store has failed: its files may return. The
    /// caller must not hold the lock of the regions' state.
    pub fn finish(self) -> Result<(), Refusal> {
        match self.error {
            Some(error) => Err(Refusal::StorageFailed(error.to_string())),
            None if self.regions.has_failed() => {
                Err(Refusal::StorageFailed("the store has not been opened again".into()))
            }
            None => Ok(()),
        }
    }
}
