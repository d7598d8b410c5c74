//! Keeps a holder whose store has lost data out of every quorum that relies on that data.
//!
//! A salvaged store may lack entries, and may have older ones in their place. It records that
//! atomically with the loss. Before the holder serves anything, one batch removes that record and
//! the synced marks that it refutes. A region without a mark neither answers nor votes. Its Sync
//! first discards every entry, and keeps the fragments.

use std::{cell::RefCell, sync::Arc, time::Duration};

use bytes::Bytes;
use dorado_core::{
    Descriptor, Incarnation, Key, Rectangle,
    region::{Region, Role},
};
use dorado_runtime::Runtime;
use dorado_storage::{
    FileSystem, Loss, Metadata, ROLLBACK_RECORD_NAME, ReadErrorPolicy, Store, StoreError,
    StoreOptions, WriteBatch,
};

use super::{
    metadata::{REGION_RECORD_PREFIX, check_metadata, read_regions, read_version, save_region},
    migration::decode_region,
};

/// An empty record, which exists while quarantined files may have required fragments of forgotten ranges.
const ORPHANED_QUARANTINE_RECORD_NAME: &[u8] = b"orphaned-quarantine";

/// What a salvage would drop because of read errors.
#[derive(Clone)]
pub struct SalvagePlan {
    /// Describes the first read error.
    pub finding: String,
    /// The metadata that is readable.
    pub metadata: Metadata,
    /// The regions that would lose their marks, or be flagged as restored.
    pub rectangles: Vec<Rectangle>,
    /// The other regions that have marks.
    pub intact_regions: Vec<(Rectangle, Region)>,
    /// False if only the mark files are unreadable, so that the regions would merely be flagged.
    pub has_loss: bool,
    /// True if every region would be lost, also any that `rectangles` lacks.
    pub has_lost_batches: bool,
}

impl SalvagePlan {
    fn new(finding: String, metadata: Metadata) -> Result<SalvagePlan, StoreError> {
        let (version, losses) = (read_version(&metadata)?, Loss::list_records(&metadata)?);
        let has_lost_batches = losses.iter().any(|(_, loss)| *loss == Loss::Batches);
        let is_affected = |rectangle: &Rectangle| {
            metadata.contains_key(ROLLBACK_RECORD_NAME)
                || losses.iter().any(|(_, loss)| match loss {
                    Loss::Rows(lost) => lost.iter().any(|lost| lost.overlaps(&rectangle.interval)),
                    Loss::Batches => true,
                })
        };
        // After the loss of a migration's batch, some regions have another version.
        let (affected_regions, intact_regions): (Vec<_>, Vec<_>) = (metadata.iter())
            .filter(|(name, _)| name.starts_with(REGION_RECORD_PREFIX))
            .filter_map(|(name, record)| decode_region(version, name, record).ok())
            .filter(|(_, region)| region.has_marks())
            .partition(|(rectangle, _)| is_affected(rectangle));
        Ok(SalvagePlan {
            finding,
            metadata,
            rectangles: affected_regions.into_iter().map(|(rectangle, _)| rectangle).collect(),
            intact_regions,
            has_loss: !losses.is_empty(),
            has_lost_batches,
        })
    }

    /// Salvages the store, unless its read errors now affect a region that this plan lacks.
    pub fn apply(
        &self,
        file_system: Arc<dyn FileSystem>,
        runtime: &dyn Runtime,
        options: &StoreOptions,
        policy: ReadErrorPolicy,
    ) -> Result<(), StoreError> {
        let check_plan = |metadata: &Metadata| {
            let current = SalvagePlan::new(self.finding.clone(), metadata.clone())?;
            let is_covered = current.has_lost_batches <= self.has_lost_batches
                && current.has_loss <= self.has_loss
                && current.rectangles.iter().all(|rectangle| self.rectangles.contains(rectangle));
            if is_covered { Ok(()) } else { Err(StoreError::Unreadable(current.finding)) }
        };
        run_salvage(file_system, runtime, options, policy, check_plan)
    }
}

fn run_salvage(
    file_system: Arc<dyn FileSystem>,
    runtime: &dyn Runtime,
    options: &StoreOptions,
    policy: ReadErrorPolicy,
    check_result: impl Fn(&Metadata) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    let check =
        |metadata: &Metadata| check_metadata(metadata).and_then(|()| check_result(metadata));
    for finding in Store::salvage_with_policy(file_system, runtime, options, policy, check)? {
        tracing::warn!("salvaged the store: {finding}");
    }
    Ok(())
}

/// Makes a damaged store open again. It must not be open.
pub fn salvage_store(
    file_system: Arc<dyn FileSystem>,
    runtime: &dyn Runtime,
    options: &StoreOptions,
    policy: ReadErrorPolicy,
) -> Result<(), StoreError> {
    run_salvage(file_system, runtime, options, policy, |_| Ok(()))
}

/// Like [`salvage_store`], but changes nothing and returns a plan if read errors would make it drop data.
pub fn salvage_or_plan(
    file_system: Arc<dyn FileSystem>,
    runtime: &dyn Runtime,
    options: &StoreOptions,
) -> Result<Option<SalvagePlan>, StoreError> {
    let readable_metadata = RefCell::default();
    let copy_metadata = |metadata: &Metadata| {
        readable_metadata.replace(metadata.clone());
        Ok(())
    };
    match run_salvage(file_system, runtime, options, ReadErrorPolicy::Refuse, copy_metadata) {
        Err(StoreError::Unreadable(finding)) => {
            SalvagePlan::new(finding, readable_metadata.take()).map(Some)
        }
        result => result.map(|()| None),
    }
}

impl super::RegionStore {
    /// See [`Store::may_have_unreadable_fragments`].
    pub fn may_have_unreadable_fragments(&self) -> bool {
        self.store.may_have_unreadable_fragments()
    }

    /// Lets other holders rely on the intact regions of `plan`, and on no others.
    pub fn announce_plan(&self, plan: Option<&SalvagePlan>) {
        *self.intact_regions.lock() = plan.map_or(Vec::new(), |plan| plan.intact_regions.clone());
    }

    /// Returns true if this peer would stand in for `descriptor` after the announced salvage.
    pub fn has_intact_entries(&self, descriptor: Arc<Descriptor>) -> bool {
        let (rectangle, regions) = (descriptor.get_rectangle(), self.intact_regions.lock());
        let regions = regions.iter().map(|(keys, region)| (keys, region));
        let overlapping = regions.filter(|(keys, _)| keys.intersect(&rectangle).is_some());
        let region = Region::adopt_descriptor(descriptor, &rectangle, overlapping);
        region.get_role(self.peer_id, Incarnation::default()) >= Role::StandIn
    }

    /// Returns true if quarantined files may have required fragments of ranges that a salvage has forgotten.
    pub fn has_orphaned_quarantine(&self) -> bool {
        self.store.may_have_quarantined_files() && self.has_record(ORPHANED_QUARANTINE_RECORD_NAME)
    }

    /// Records that no range requires the fragments in the quarantined files.
    pub fn release_orphaned_quarantine(&self) -> Result<(), StoreError> {
        let mut batch = WriteBatch::default();
        batch.put_metadata(ORPHANED_QUARANTINE_RECORD_NAME.to_vec(), None);
        self.store.write_batch(batch).map(drop)
    }

    /// Runs [`Store::check_quarantine`], and stops the store if fragments can return.
    pub async fn check_quarantine(&self, max_age: Duration) -> Result<(), StoreError> {
        let store = self.store.clone();
        if !store.may_have_quarantined_files() || self.has_failed() {
            return Ok(());
        }
        let slots = Vec::from_iter(
            self.state
                .read()
                .regions
                .iter()
                .filter_map(|piece| Some((piece.rectangle.clone(), piece.value.slot_index?))),
        );
        // Handoff deletes the fragments of other slots, and repair evicts those of spares.
        let is_retained = move |key: &Key, index: u8| {
            slots.iter().any(|(rectangle, slot)| *slot == index && rectangle.contains_key(key))
        };
        if self.runtime.run_blocking(move || store.check_quarantine(max_age, is_retained)).await? {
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
    if store.may_have_quarantined_files() {
        batch.put_metadata(ORPHANED_QUARANTINE_RECORD_NAME.to_vec(), Some(Bytes::new()));
    }
    super::archive::discard_settled_counters(store, &mut batch)?;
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
    super::archive::discard_settled_counters(store, &mut batch)?;
    for (rectangle, mut region) in read_regions(store)? {
        if lost_intervals.iter().any(|lost| lost.overlaps(&rectangle.interval)) {
            tracing::warn!(range = ?rectangle, "the store has lost rows; the range will run Sync again");
            region.discard_marks();
            save_region(&mut batch, &rectangle, Some(&region));
        }
    }
    store.write_batch(batch).map(|_| true)
}
