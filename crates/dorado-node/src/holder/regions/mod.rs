//! This peer's regions and their rows, on disk and in memory.
//!
//! One lock covers the regions. A request checks its epoch and reads or changes rows under that
//! lock, so no answer mixes two epochs. Changes are visible at once and durable later, so every
//! answer carries the sequence number that must be durable before it leaves.

mod adoption;
mod archive;
mod archive_copies;
mod archiving;
mod changed_keys;
mod digest_log;
mod expiry;
mod history;
mod load;
pub mod metadata;
pub mod migration;
mod opening;
mod orphans;
mod recent_writes;
mod restore;
mod salvage;
mod selection;
mod spare_backlog;
mod spare_rows;
mod spare_updates;
pub(in crate::holder) mod state_lock;
mod transaction;
mod unconfirmed;
mod unlisted;
mod votes;
mod writes;

pub use archive::exclude_archived_rows;
#[cfg(test)]
pub use history::History;
pub use load::StoreTotals;
pub use restore::{Lineage, MoveError, confirm_move};
pub use salvage::{SalvagePlan, salvage_or_plan, salvage_store};
pub use selection::read_intact_fragment;
pub use transaction::Transaction;

use std::{
    pin::pin,
    sync::{Arc, atomic::AtomicBool},
};

use bytes::Bytes;
use dorado_core::{
    Descriptor, Epoch, Incarnation, KeyInterval, PeerId, RangeId, Rectangle,
    admission::SpareBacklog,
    load::{LoadLevel, Weight, WriteHistory},
    range_map::{Piece, RangeMap},
    region::{Region, Role},
    retention::Cutoffs,
    row::RegionSummary,
};
use dorado_runtime::Runtime;
use dorado_storage::{Sequence, Store, StoreError, StoreUsage, WriteBatch};
use futures::future::{BoxFuture, Either, select};
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::{changed_keys::ChangedKeys, digest_log::DigestLog, recent_writes::RecentWrites};
use crate::{
    ring::LocalStore,
    rpc::{
        Outcome, Reply,
        messages::{MAX_REDIRECT_COUNT, Refusal, ShownPosition},
    },
};

/// A region, with what this process derives from it.
#[derive(Clone)]
pub struct HeldRegion {
    pub region: Region,
    /// This peer's slot, unless it is a spare or a former holder.
    pub slot_index: Option<u8>,
    /// The slot of which this peer is a spare.
    pub spare_index: Option<u8>,
    pub role: Role,
    pub summary: RegionSummary,
    /// True once this process has asked every reachable holder for a newer descriptor.
    is_caught_up: bool,
    /// True if a newer descriptor is known, for whose record the store had no space.
    is_superseded: bool,
    /// True if this spare's last update left it with everything of a holder that lacks nothing.
    has_matched_holder: bool,
    /// The cutoffs that a decree of this epoch may have. They are only in memory, because a restarted
    /// holder serves only later epochs.
    pub announced_cutoffs: Cutoffs,
    /// The batch that last wrote `region`.
    pub(in crate::holder) sequence: Sequence,
}

impl HeldRegion {
    /// Returns the index of the fragments that this peer should have.
    pub fn get_fragment_index(&self) -> Option<u8> {
        self.slot_index.or(self.spare_index)
    }

    /// Returns true if this peer holds a slot that has a spare.
    fn has_spare(&self) -> bool {
        self.slot_index.is_some_and(|index| self.region.descriptor.has_spare(index.into()))
    }

    /// Returns true while this peer has the range only from an earlier process, and has not looked
    /// for a newer descriptor. It counts in no quorum until then.
    pub fn must_catch_up(&self) -> bool {
        !self.is_caught_up && matches!(self.role, Role::StandIn | Role::Restored)
    }

    /// Returns the lowest role in which this peer counts, if the caller accepts `minimum_role`.
    pub fn restrict_role(&self, minimum_role: Role) -> Role {
        if self.must_catch_up() { Role::Synced } else { minimum_role }
    }

    /// Returns the slot for which `peer` answers a read that accepts `minimum_role`. With
    /// [`Role::Unsynced`], the reader asks it as a predecessor.
    pub fn check_read(&self, peer: PeerId, minimum_role: Role) -> Result<u8, Refusal> {
        if minimum_role == Role::Unsynced {
            let refusal =
                if self.region.is_restored { Refusal::Restored } else { Refusal::NotSynced };
            let slot_index = self.region.get_predecessor_slots(peer).first();
            return slot_index.map(|index| index as u8).ok_or(refusal);
        }
        self.check_role(minimum_role.max(Role::StandIn))?;
        if self.role < self.restrict_role(minimum_role) {
            return Err(Refusal::CatchingUp);
        }
        self.slot_index.ok_or(Refusal::NotSynced)
    }

    fn check_role(&self, minimum_role: Role) -> Result<&HeldRegion, Refusal> {
        match self.role {
            role if role >= minimum_role => Ok(self),
            Role::Restored => Err(Refusal::Restored),
            _ => Err(Refusal::NotSynced),
        }
    }
}

impl AsRef<Descriptor> for HeldRegion {
    fn as_ref(&self) -> &Descriptor {
        &self.region.descriptor
    }
}

#[derive(Default)]
pub(in crate::holder) struct RegionState {
    pub regions: RangeMap<HeldRegion>,
    pub recent_writes: RecentWrites,
    digest_log: DigestLog,
    lineage: Lineage,
    continuity: restore::Continuity,
    /// True while a salvage may have left rows outside every region.
    has_orphaned_rows: bool,
    /// True if damage has interrupted the load, so that `regions` may lack some of the store's.
    is_load_incomplete: bool,
    /// The highest epoch of a region that this process has removed.
    highest_removed_epoch: Epoch,
    /// Set if `regions` is ahead of a disk that can no longer be written.
    failure: Option<StoreError>,
}

pub struct RegionStore {
    pub(in crate::holder) store: Store,
    runtime: Arc<dyn Runtime>,
    peer_id: PeerId,
    pub incarnation: Incarnation,
    /// True if the store was salvaged with a loss since it was last open.
    pub(in crate::holder) has_lost_rows: bool,
    /// The regions that the planned salvage of this failed store leaves as they are.
    intact_regions: Mutex<Vec<(Rectangle, Region)>>,
    /// True while too many witnesses are missing. It changes only under the write lock of `state`.
    is_unconfirmed: AtomicBool,
    /// The total length of the archived fragments.
    archived_bytes: std::sync::atomic::AtomicI64,
    /// The archives that other peers have stored since this one began to leave.
    handed_off_archives: Mutex<Vec<dorado_core::archive::Archive>>,
    pub(in crate::holder) state: state_lock::StateLock<RegionState>,
    caches: load::LoadCaches,
    write_history: Mutex<WriteHistory>,
    growth_bytes: std::sync::atomic::AtomicI64,
    /// It is locked after `state`.
    spare_backlog: Mutex<SpareBacklog>,
    /// It is locked after `state`.
    changed_keys: Mutex<ChangedKeys>,
    /// Signals that `state.failure` is set.
    failure_signal: Notify,
}

impl RegionState {
    /// The fence: returns the region only if `range` names its descriptor, none of whose keys has
    /// a newer one.
    pub fn check_range(&self, range: &RangeId, minimum_role: Role) -> Result<&HeldRegion, Refusal> {
        if let Some(error) = &self.failure {
            return Err(Refusal::StorageFailed(error.to_string()));
        }
        let is_current = |piece: &&Piece<HeldRegion>| {
            piece.value.region.descriptor.epoch == range.epoch
                && piece.is_whole()
                && !piece.value.is_superseded
        };
        if let Some(Piece { value, .. }) = self.regions.get(&range.rectangle).filter(is_current) {
            return value.check_role(minimum_role);
        }
        let descriptors = self.regions.find_overlapping(&range.rectangle);
        let descriptors = descriptors.map(|piece| &piece.value.region.descriptor);
        let newer = descriptors.filter(|descriptor| descriptor.epoch > range.epoch);
        let newer: Vec<_> = newer.take(MAX_REDIRECT_COUNT).cloned().collect();
        Err(if newer.is_empty() { Refusal::UnknownRange } else { Refusal::Superseded(newer) })
    }
}

impl RegionStore {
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

    pub fn get_usage(&self) -> StoreUsage {
        self.store.get_usage()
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

    /// Records that every reachable holder of `range` has been asked for a newer descriptor, unless
    /// this peer's role has since risen above `role`.
    pub fn mark_caught_up(&self, range: &RangeId, role: Role) {
        let mut state = self.state.write();
        if let Some(held) = state.regions.get_mut(&range.rectangle)
            && held.region.descriptor.epoch == range.epoch
            && held.role <= role
        {
            held.is_caught_up = true;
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

    /// Returns the first sequence number whose write may still be in flight at other holders.
    pub fn get_first_recent_sequence(&self) -> Sequence {
        self.state.read().recent_writes.get_first_sequence(self.runtime.now())
    }
}

impl LocalStore for RegionStore {
    fn list_records(&self) -> Vec<(Vec<u8>, Bytes)> {
        self.store.list_metadata()
    }

    fn write_records(&self, records: Vec<(Vec<u8>, Bytes)>) -> Result<(), StoreError> {
        let mut batch = WriteBatch::default();
        records.into_iter().for_each(|(name, record)| batch.put_metadata(name, Some(record)));
        self.store.write_batch(batch).map(drop)
    }

    fn get_last_sequence(&self) -> Sequence {
        self.store.get_last_sequence()
    }

    fn wait_for_earlier_writes(&self) -> BoxFuture<'_, Result<(), StoreError>> {
        Box::pin(self.store.wait_until_durable(self.store.get_last_sequence()))
    }

    fn get_position_with_origin(&self) -> ShownPosition {
        self.compute_shown_position()
    }

    fn check_earlier_position(&self, shown: ShownPosition, is_recent: bool) {
        let state = &mut self.state.write();
        if let Err(error) = self.compare_position(state, shown, is_recent) {
            self.record_failure(state, error);
        }
    }

    fn needs_witnesses(&self) -> bool {
        let needs_witnesses =
            |region: &Region| region.needs_witnesses(self.peer_id, self.incarnation);
        self.state.read().regions.iter().any(|piece| needs_witnesses(&piece.value.region))
    }

    fn set_unconfirmed(&self, is_unconfirmed: bool) {
        self.update_confirmation(is_unconfirmed);
    }

    fn report_duplicate(&self) {
        self.yield_to_duplicate();
    }

    fn write_unshown_record(&self, name: &[u8], record: Bytes) -> bool {
        self.write_record_at_shown_position(name, record)
    }

    fn get_load_level(&self, weight: Weight) -> LoadLevel {
        LoadLevel {
            bytes: weight.normalize(self.get_totals().load_bytes),
            bytes_per_second: weight.normalize(self.compute_write_rate(&KeyInterval::default())),
        }
    }

    fn get_growth_bytes(&self) -> i64 {
        RegionStore::get_growth_bytes(self)
    }
}
