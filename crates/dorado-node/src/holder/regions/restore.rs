//! Flags the regions of a disk that may have lost durable state, until each has run Sync.
//!
//! The store finds copies and truncations. A snapshot of the whole device leaves no trace there, so
//! peers also show each other how far their logs are durable, and a restarted peer asks what it has
//! shown. [`dorado_core::restore`] has the quorums in which a flagged region counts.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use bytes::Bytes;
use dorado_core::{
    Incarnation, PeerId, Rectangle, packing,
    region::{Region, Role},
};
use dorado_runtime::Runtime;
use dorado_storage::{
    FileSystem, LogPosition, ROLLBACK_RECORD_NAME, ReadErrorPolicy, Rollback, Sequence, StoreError,
    StoreOptions, WriteBatch,
};
use futures::FutureExt;
use serde::{Deserialize, Serialize};

use super::{
    RegionState, RegionStore,
    history::{HISTORY_RECORD_NAME, History},
    metadata::save_region,
    salvage::salvage_store,
};
use crate::{
    metadata_record::find_record,
    ring::{SavedWitnesses, WITNESS_RECORD_NAME},
    rpc::messages::{PositionOrigin, ShownPosition},
};

pub(super) const LINEAGE_RECORD_NAME: &[u8] = b"lineage";
/// An empty record, which exists while regions are flagged because the directory named no witnesses.
const UNNAMED_WITNESSES_RECORD_NAME: &[u8] = b"unnamed-witnesses";

/// The history of a disk since it was created or last rolled back.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Lineage {
    pub id: u64,
    /// The strongest evidence against the regions that are still flagged.
    pub rollback: Option<Rollback>,
}

/// What this process knows about the continuity of its disk.
#[derive(Default)]
pub(super) struct Continuity {
    history: History,
    /// The batch that has saved `history`, or `None` if the store had no space for it or for a mark.
    sequence: Option<Sequence>,
    /// True if this process has started with an empty store.
    is_new: bool,
    /// True if this process has flagged every region that it found.
    has_flagged: bool,
    /// True if the flagged regions are from a directory that named no witnesses.
    has_unnamed_witnesses: bool,
    /// True once this process may have counted in a quorum. A disk that lacks what it wrote before that
    /// is not old, so the current disks stay trusted after a start from the wrong ones.
    has_counted: AtomicBool,
    /// The position to show while the store has this batch count.
    frozen_position: Option<(u64, LogPosition)>,
}

impl RegionStore {
    /// Loads the lineage, and flags every region if the store has found a rollback.
    pub(super) fn load_lineage(&self) -> Result<(), StoreError> {
        let records = self.store.list_metadata();
        let saved = find_record(&records, LINEAGE_RECORD_NAME)?;
        let state = &mut self.state.write();
        let has_regions = state.regions.iter().next().is_some();
        // Nobody could reveal a snapshot of a directory without witnesses, as of release 3119c58.
        let lacks_witnesses = has_regions && !self.has_record(WITNESS_RECORD_NAME);
        let rollback = find_record(&records, ROLLBACK_RECORD_NAME)?
            .or(lacks_witnesses.then_some(Rollback::Copied));
        state.lineage =
            saved.unwrap_or(Lineage { id: self.runtime.generate_u64(), rollback: None });
        let mut history: History = find_record(&records, HISTORY_RECORD_NAME)?.unwrap_or_default();
        let is_new = saved.is_none() && !has_regions;
        if is_new {
            history.flagged_rank = self.choose_rank(0);
        }
        let rank = history.get_rank().max(history.flagged_rank);
        history.start_segment(rank, self.store.get_initial_position(), self.incarnation);
        let has_flags = state.regions.iter().any(|piece| piece.value.region.is_restored);
        let has_unnamed_witnesses =
            lacks_witnesses || has_flags && self.has_record(UNNAMED_WITNESSES_RECORD_NAME);
        state.continuity =
            Continuity { history, is_new, has_unnamed_witnesses, ..Continuity::default() };
        match rollback {
            Some(rollback) => self.flag_regions(state, rollback, 0),
            // A peer must start on a full disk. It shows no position until it has saved its history.
            None => match self.save_lineage(state) {
                Err(StoreError::Full(_)) => Ok(()),
                result => result,
            },
        }
    }

    pub(super) fn has_record(&self, record_name: &[u8]) -> bool {
        self.store.list_metadata().iter().any(|(name, _)| name == record_name)
    }

    /// Returns true if any remembered address may be that of a witness of the flagged regions.
    pub fn has_unnamed_witnesses(&self) -> bool {
        self.state.read().continuity.has_unnamed_witnesses
    }

    /// Returns a rank above `known_rank`. The wall clock makes it exceed the ranks of lineages that this
    /// disk does not know, too. If it fails to, a witness names them, and the rank is raised again.
    fn choose_rank(&self, known_rank: u64) -> u64 {
        known_rank.saturating_add(1).max(self.runtime.get_unix_time().as_millis() as u64)
    }

    /// Starts a lineage that supersedes the current one, and the one of `other_rank`.
    fn start_lineage(&self, state: &mut RegionState, other_rank: u64) {
        state.lineage.id = self.runtime.generate_u64();
        let history = &mut state.continuity.history;
        history.flagged_rank = self.choose_rank(history.get_rank().max(other_rank));
        history.start_segment(
            history.flagged_rank,
            self.store.get_durable_position(),
            self.incarnation,
        );
    }

    fn is_durable(&self, sequence: Sequence) -> bool {
        matches!(self.store.wait_until_durable(sequence).now_or_never(), Some(Ok(())))
    }

    pub(super) fn compute_shown_position(&self) -> ShownPosition {
        let state = self.state.read();
        let Continuity { history, sequence, has_counted, .. } = &state.continuity;
        let mut regions = state.regions.iter().map(|piece| &piece.value);
        if !has_counted.load(Relaxed)
            && regions.any(|held| held.role >= Role::StandIn && !held.must_catch_up())
        {
            has_counted.store(true, Relaxed);
        }
        let is_saved = sequence.is_some_and(|sequence| self.is_durable(sequence));
        let (lineage_rank, position) = match has_counted.load(Relaxed) && is_saved {
            true => (history.get_rank(), self.get_position_to_show(&state)),
            false => Default::default(),
        };
        let origin =
            PositionOrigin { peer_id: self.peer_id, lineage_rank, refuted_by: history.refuted_by };
        let (lineage_id, incarnation) = (state.lineage.id, self.incarnation);
        ShownPosition { lineage_id, incarnation, position, origin: Some(origin) }
    }

    fn get_position_to_show(&self, state: &RegionState) -> LogPosition {
        match state.continuity.frozen_position {
            Some((batch_count, position)) if batch_count == self.store.get_batch_count() => {
                position
            }
            _ => self.store.get_durable_position(),
        }
    }

    pub(super) fn write_record_at_shown_position(&self, name: &[u8], record: Bytes) -> bool {
        let has_space = self.store.get_usage().repairable_bytes > 0;
        let state = &mut self.state.write();
        if state.failure.is_some()
            || state.continuity.sequence.is_none() && self.save_lineage(state).is_err()
            || !has_space
        {
            return false;
        }
        let batch_count = self.store.get_batch_count();
        let last_sequence = self.store.get_last_sequence();
        let position = self.is_durable(last_sequence).then(|| self.get_position_to_show(state));
        let mut batch = WriteBatch::default();
        batch.put_metadata(name.to_vec(), Some(record));
        if self.store.write_batch(batch).is_err() {
            return false;
        }
        state.continuity.frozen_position = position.map(|position| (batch_count + 1, position));
        true
    }

    /// Acts on a position that another peer remembers, if this disk lacks it. After an error, this
    /// incarnation must not serve.
    pub(super) fn compare_position(
        &self,
        state: &mut RegionState,
        shown: ShownPosition,
        is_recent: bool,
    ) -> Result<(), StoreError> {
        let Continuity { ref mut history, is_new, has_flagged, .. } = state.continuity;
        let rank = match shown.origin {
            Some(origin) => origin.lineage_rank,
            None if shown.lineage_id == state.lineage.id => history.get_rank(),
            None => return Ok(()),
        };
        let end = self.store.get_durable_position();
        if state.failure.is_some()
            || shown.position == LogPosition::default()
            || !history.lacks_position(rank, shown.position, shown.incarnation, end)
        {
            return Ok(());
        }
        if state.lineage.rollback == Some(Rollback::Copied) && rank >= history.unflagged_rank {
            // The copy is older than its original, so it must not be confirmed as a move.
            state.lineage.rollback = Some(Rollback::Truncated);
            self.save_lineage(state)?;
        }
        if rank < state.continuity.history.flagged_rank {
            return Ok(());
        }
        state.continuity.history.refuted_by = Some(shown.incarnation);
        // The other process has learned of this one, so both are running. The one that was flagged first exits.
        let is_duplicate = has_flagged
            && shown.origin.is_some_and(|origin| origin.refuted_by == Some(self.incarnation));
        if (is_new || has_flagged) && !is_recent && !is_duplicate {
            self.start_lineage(state, rank);
            return self.save_lineage(state);
        }
        if !is_duplicate && !self.has_synced(state) {
            return self.flag_regions(state, Rollback::Truncated, rank);
        }
        let mut history = state.continuity.history.clone();
        history.flagged_rank = rank;
        self.save_rollback(history)?;
        Err(if is_duplicate { StoreError::Duplicated } else { StoreError::Outdated })
    }

    fn has_synced(&self, state: &RegionState) -> bool {
        (state.regions.iter().filter_map(|piece| piece.value.region.synced_mark))
            .any(|mark| mark.incarnation == self.incarnation)
    }

    /// Stops this process for a running copy, unless its disk was trusted or it has run Sync. That Sync
    /// has made every other copy an old disk, which stops instead.
    pub(super) fn yield_to_duplicate(&self) {
        let state = &mut self.state.write();
        if state.continuity.has_flagged && !self.has_synced(state) {
            self.record_failure(state, StoreError::Duplicated);
        }
    }

    /// Fails if a region in `rectangles` shows that a copy of this disk has run Sync in its place. That copy
    /// may have stopped before it showed a position to any witness.
    pub(super) fn check_later_processes(
        &self,
        state: &RegionState,
        rectangles: &[Rectangle],
    ) -> Result<(), StoreError> {
        let refuted_by = (rectangles.iter().flat_map(|keys| state.regions.find_overlapping(keys)))
            .find_map(|piece| {
                piece.value.region.find_later_process(self.peer_id, self.incarnation)
            });
        if refuted_by.is_none() {
            return Ok(());
        }
        let mut history = state.continuity.history.clone();
        history.refuted_by = refuted_by;
        self.save_rollback(history)?;
        Err(StoreError::Outdated)
    }

    /// Makes the next incarnation flag every region. A Sync of this process may have relied on other old
    /// disks, and only a new incarnation repeats it.
    fn save_rollback(&self, history: History) -> Result<(), StoreError> {
        let mut batch = WriteBatch::default();
        batch.put_metadata(
            ROLLBACK_RECORD_NAME.to_vec(),
            Some(packing::encode(&Rollback::Truncated)),
        );
        batch.put_metadata(HISTORY_RECORD_NAME.to_vec(), Some(packing::encode(&history)));
        self.store.write_batch(batch).map(drop)
    }

    /// Returns true if this process has flagged its regions, so that no witness can add anything.
    pub fn has_flagged_regions(&self) -> bool {
        self.state.read().continuity.has_flagged
    }

    pub fn get_flagged_rank(&self) -> u64 {
        self.state.read().continuity.history.flagged_rank
    }

    /// Returns why some regions are flagged, and how many of them have a slot.
    pub fn get_rollback(&self) -> Option<(Rollback, u64)> {
        let state = self.state.read();
        let flagged = state.regions.iter().map(|piece| &piece.value);
        let flagged = flagged.filter(|held| held.region.is_restored && held.slot_index.is_some());
        state.lineage.rollback.zip(Some(flagged.count() as u64).filter(|count| *count > 0))
    }

    /// Flags every region, in a lineage that supersedes the one of `other_rank`.
    fn flag_regions(
        &self,
        state: &mut RegionState,
        rollback: Rollback,
        other_rank: u64,
    ) -> Result<(), StoreError> {
        tracing::warn!(
            ?rollback,
            "the data directory may be older than this peer's last run, so it catches up on each \
             range before it answers"
        );
        let has_flags = state.regions.iter().any(|piece| piece.value.region.is_restored);
        let earlier = state.lineage.rollback.filter(|_| has_flags);
        state.lineage.rollback = earlier.max(Some(rollback));
        let Continuity { history, has_flagged, .. } = &mut state.continuity;
        *has_flagged = true;
        if !has_flags {
            history.unflagged_rank = history.flagged_rank;
        }
        self.start_lineage(state, other_rank);
        self.save_flags(state, |_| true)
    }

    fn save_lineage(&self, state: &mut RegionState) -> Result<(), StoreError> {
        self.save_flags(state, |region| region.is_restored)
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
        let history = packing::encode(&state.continuity.history);
        batch.put_metadata(HISTORY_RECORD_NAME.to_vec(), Some(history));
        let has_unnamed_witnesses = state.continuity.has_unnamed_witnesses;
        if has_unnamed_witnesses != self.has_record(UNNAMED_WITNESSES_RECORD_NAME) {
            let record = has_unnamed_witnesses.then(Bytes::new);
            batch.put_metadata(UNNAMED_WITNESSES_RECORD_NAME.to_vec(), record);
        }
        if !self.has_record(WITNESS_RECORD_NAME) {
            // The store is new or is flagged by this batch, so the next process need not flag it.
            let record = packing::encode(&SavedWitnesses::default());
            batch.put_metadata(WITNESS_RECORD_NAME.to_vec(), Some(record));
        }
        let mut changed: Vec<(Rectangle, Region)> = Vec::new();
        for piece in state.regions.iter() {
            let region = &piece.value.region;
            if region.is_restored != is_restored(region) {
                let region = Region { is_restored: !region.is_restored, ..region.clone() };
                save_region(&mut batch, &piece.rectangle, Some(&region));
                changed.push((piece.rectangle.clone(), region));
            }
        }
        state.continuity.sequence = None;
        let sequence = self.store.write_batch(batch)?;
        state.continuity.sequence = Some(sequence);
        for (rectangle, region) in changed {
            let held = state.regions.get_mut(&rectangle).expect("the region was just listed");
            self.update_region(held, region, sequence);
        }
        Ok(())
    }
}

/// Why [`confirm_move`] has not confirmed the move.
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
    let options = StoreOptions::default();
    let load_regions = || {
        let store = RegionStore::open_store(&options, &file_system, &runtime)?;
        RegionStore::load(store, peer_id, incarnation, runtime.clone())
    };
    let mut regions = load_regions()?;
    // The load has found a damaged block, so neither the regions nor the lineage are known.
    if regions.has_failed() {
        regions.wait_for_failure().await;
        salvage_store(file_system.clone(), &*runtime, &options, ReadErrorPolicy::Refuse)?;
        regions = load_regions()?;
    }
    if regions.has_failed() {
        return Err(regions.wait_for_failure().await.into());
    }
    let result = match regions.get_rollback() {
        Some((Rollback::Truncated, _)) => Err(MoveError::Truncated),
        Some((Rollback::Copied, range_count)) => {
            let state = &mut regions.state.write();
            // Witnesses can then still reveal the copy as a backup.
            state.continuity.history.flagged_rank = state.continuity.history.unflagged_rank;
            // A flag that stays only gives an unsynced region its vote, and is no evidence of a restore.
            state.lineage.rollback = None;
            state.continuity.has_unnamed_witnesses = false;
            regions.save_flags(state, |region| region.needs_flag_to_vote(peer_id))?;
            Ok(range_count)
        }
        None => Ok(0),
    };
    regions.store.wait_until_durable(regions.store.get_last_sequence()).await?;
    regions.store.close().await;
    if matches!(result, Ok(1..)) && !regions.store.has_current_mark() {
        // The next open would find the copied mark, and flag the regions again.
        return Err(StoreError::Full("the disk has no space for a new store.mark".into()).into());
    }
    result
}
