//! The holder: this peer's regions and rows, and its answers for them.
//!
//! One lock covers the regions. A request checks its epoch and reads or changes rows under that
//! lock, so no answer mixes two epochs. Changes are visible at once and durable later, so every
//! answer carries the sequence number that must be durable before it leaves.

mod adoption;
mod delegation;
pub mod metadata;
pub mod migration;
mod opening;
mod orphans;
mod page_visitor;
mod reads;
mod recent_writes;
mod relay;
mod repair_sources;
mod restore;
pub mod salvage;
mod scrub;
mod selection;
mod traffic;
mod transaction;
mod votes;
mod writes;

pub use reads::read_intact_fragment;

use std::{pin::pin, sync::Arc};

pub use delegation::Delegation;
use dorado_core::{
    Descriptor, Epoch, Incarnation, PeerId, RangeId, Rectangle,
    placement::estimate_slot_bytes,
    range_map::{Piece, RangeMap},
    region::{Region, Role},
    row::RegionSummary,
};
use dorado_runtime::Runtime;
use dorado_storage::{LogPosition, Sequence, Store, StoreError};
use futures::future::{Either, select};
use parking_lot::RwLock;
use recent_writes::RecentWrites;
pub use relay::RelayedFragments;
pub use restore::{Lineage, MoveError, confirm_move};
use tokio::sync::Notify;
pub use traffic::Traffic;

use crate::rpc::messages::Refusal;

/// Descriptors in one redirect.
pub const MAX_REDIRECT_COUNT: usize = 16;

/// An answer that is valid once `sequence` is durable.
pub struct Reply<T> {
    pub value: T,
    pub sequence: Sequence,
}

pub type Outcome<T> = Result<Reply<T>, Refusal>;

impl From<StoreError> for Refusal {
    fn from(error: StoreError) -> Refusal {
        match error {
            StoreError::Full(_) => Refusal::Full,
            error => Refusal::StorageFailed(error.to_string()),
        }
    }
}

/// A region, with what this process derives from it.
#[derive(Clone)]
pub struct HeldRegion {
    pub region: Region,
    /// This peer's slot, unless it is a former holder.
    pub slot_index: Option<u8>,
    pub role: Role,
    pub summary: RegionSummary,
    /// The batch that last wrote `region`.
    sequence: Sequence,
}

impl AsRef<Descriptor> for HeldRegion {
    fn as_ref(&self) -> &Descriptor {
        &self.region.descriptor
    }
}

#[derive(Default)]
struct HolderState {
    regions: RangeMap<HeldRegion>,
    recent_writes: RecentWrites,
    lineage: Lineage,
    /// The highest epoch of a region that this process has removed.
    highest_removed_epoch: Epoch,
    /// Set if `regions` is ahead of a disk that can no longer be written.
    failure: Option<StoreError>,
}

/// Sums over all regions.
#[derive(Default)]
pub struct HolderTotals {
    pub summary: RegionSummary,
    pub region_count: u64,
    pub slot_count: u64,
    pub load_bytes: u64,
}

pub struct Holder {
    pub store: Store,
    runtime: Arc<dyn Runtime>,
    peer_id: PeerId,
    incarnation: Incarnation,
    /// True if the store was salvaged with a loss since it was last open.
    has_lost_rows: bool,
    /// The end of the log that this process found.
    initial_position: LogPosition,
    state: RwLock<HolderState>,
    /// Signals that `state.failure` is set.
    failure_signal: Notify,
}

impl HolderState {
    /// The fence: returns the region only if `range` names its descriptor, none of whose keys has
    /// a newer one.
    fn check_range(&self, range: &RangeId, minimum_role: Role) -> Result<&HeldRegion, Refusal> {
        if let Some(error) = &self.failure {
            return Err(Refusal::StorageFailed(error.to_string()));
        }
        let is_current = |piece: &&Piece<HeldRegion>| {
            piece.value.region.descriptor.epoch == range.epoch && piece.is_whole()
        };
        if let Some(Piece { value, .. }) = self.regions.get(&range.rectangle).filter(is_current) {
            return match value.role {
                role if role >= minimum_role => Ok(value),
                Role::Restored => Err(Refusal::Restored),
                _ => Err(Refusal::NotSynced),
            };
        }
        let descriptors = self.regions.find_overlapping(&range.rectangle);
        let descriptors = descriptors.map(|piece| &piece.value.region.descriptor);
        let newer = descriptors.filter(|descriptor| descriptor.epoch > range.epoch);
        let newer: Vec<_> = newer.take(MAX_REDIRECT_COUNT).cloned().collect();
        Err(if newer.is_empty() { Refusal::UnknownRange } else { Refusal::Superseded(newer) })
    }
}

impl Holder {
    /// Calls `reader` with the region of `range`, if this peer has at least `minimum_role` in it.
    pub fn read_region<T>(
        &self,
        range: &RangeId,
        minimum_role: Role,
        reader: impl FnOnce(&HeldRegion) -> T,
    ) -> Outcome<T> {
        let state = self.state.read();
        let held = state.check_range(range, minimum_role)?;
        Ok(Reply { value: reader(held), sequence: held.sequence })
    }

    /// Returns the totals of `range`, if this peer has at least `minimum_role` in it.
    pub fn get_summary(
        &self,
        range: &RangeId,
        minimum_role: Role,
    ) -> Result<RegionSummary, Refusal> {
        Ok(self.state.read().check_range(range, minimum_role)?.summary)
    }

    /// Returns the value of `outcome` once the disk backs it.
    pub async fn wait_until_durable<T>(&self, outcome: Outcome<T>) -> Result<T, Refusal> {
        let Reply { value, sequence } = outcome?;
        if sequence > 0 {
            self.store.wait_until_durable(sequence).await?;
        }
        Ok(value)
    }

    /// Completes once this holder can no longer serve, and its store has stopped writing.
    pub async fn wait_for_failure(&self) -> StoreError {
        match select(pin!(self.store.wait_for_failure()), pin!(self.failure_signal.notified()))
            .await
        {
            Either::Left((error, _)) => self.state.write().failure.insert(error).clone(),
            Either::Right(_) => {
                self.store.close().await;
                self.state.read().failure.clone().expect("the signal follows the failure")
            }
        }
    }

    pub fn get_highest_removed_epoch(&self) -> Epoch {
        self.state.read().highest_removed_epoch
    }

    pub fn has_failed(&self) -> bool {
        self.state.read().failure.is_some()
    }

    /// Returns a copy of each region that overlaps `rectangle`.
    pub fn list_regions(&self, rectangle: &Rectangle) -> Vec<Piece<HeldRegion>> {
        self.state.read().regions.find_overlapping(rectangle).cloned().collect()
    }

    pub fn list_descriptors(&self) -> Vec<Arc<Descriptor>> {
        let state = self.state.read();
        state.regions.iter().map(|piece| piece.value.region.descriptor.clone()).collect()
    }

    pub fn get_totals(&self) -> HolderTotals {
        let mut totals = HolderTotals::default();
        for Piece { value: held, .. } in self.state.read().regions.iter() {
            totals.summary.add_totals(&held.summary);
            totals.region_count += 1;
            if held.slot_index.is_some() {
                totals.slot_count += 1;
                totals.load_bytes += estimate_slot_bytes(&held.summary);
            }
        }
        totals
    }

    /// Returns the first sequence number whose write may still be in flight at other holders.
    pub fn get_first_recent_sequence(&self) -> Sequence {
        self.state.read().recent_writes.get_first_sequence(self.runtime.now())
    }
}
