//! Salvages a store without discarding data whose read errors may end.
//!
//! The entries that a salvage drops never return, and a range needs those of 9 holders. So a store with
//! read errors stays closed until a survey shows that each affected range has enough other holders. Its
//! peer does not count for such a range from before that check until its next Sync. The last holder to
//! salvage has therefore seen 9 that keep their entries, however many have read errors, and for however long.
//! The salvage quarantines the affected files, whose fragments return once they are readable.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Direction, KeyInterval, Rectangle, SlotSet,
    quorum::{DATA_FRAGMENT_COUNT, MAX_RESTORED_MEMBERS, SLOT_COUNT, STORE_QUORUM, SYNC_QUORUM},
    restore::SurvivorKind,
    survey::RangeHealth,
};
use dorado_runtime::{Instant, Runtime};
use dorado_storage::{FileSystem, ReadErrorPolicy, StoreError, StoreOptions};
use futures::future::join;

use crate::{
    Environment, NodeConfig, RangeState,
    holder::{RegionStore, SalvagePlan, salvage_or_plan, salvage_store},
    peer::Peer,
    rpc::messages::CheckIntactEntries,
};

/// How long a file that stays unreadable is kept, provided that no range of the peer needs repair.
const QUARANTINE_RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);

/// Salvages the closed store of `failed`, which has been damaged since `failure_time`.
pub async fn salvage_failed_store(
    failed: &Peer,
    environment: &Environment,
    failure_time: Instant,
) -> Result<(), StoreError> {
    let Environment { file_system, runtime, .. } = environment.clone();
    let options = failed.ring.config.store.clone();
    let create_plan = move || salvage_or_plan(file_system, &*runtime, &options);
    let plan = environment.runtime.run_blocking(create_plan).await;
    failed.holder.regions.announce_plan(plan.as_ref().ok().and_then(Option::as_ref));
    let Some(plan) = plan? else { return Ok(()) };

    let deadline = failure_time + failed.rpc.timing.read_error_timeout;
    let has_timed_out = environment.runtime.now() >= deadline;
    // Until the timeout, a salvage must stay within the loss budget, for fragments too.
    let required_count = SYNC_QUORUM - if plan.has_loss { 0 } else { MAX_RESTORED_MEMBERS };
    let has_enough_holders = |range: &RangeState, intact_count| match has_timed_out {
        true => intact_count >= required_count,
        false => range.synced_count >= STORE_QUORUM && range.complete_count >= DATA_FRAGMENT_COUNT,
    };
    let describe_refusal = |reason| {
        StoreError::Unreadable(format!(
            "{}. The data is kept, because {reason}. If that does not change and the errors are \
             permanent, stop this peer and run `dorado salvage`",
            plan.finding
        ))
    };
    let mut pending = list_affected_rectangles(failed, &plan);
    let complete_count =
        check_ranges(failed, &mut pending, has_enough_holders).await.map_err(describe_refusal)?;
    // The other holders have a whole loss budget left, even if this one never gets its data back.
    let policy = match complete_count >= STORE_QUORUM {
        true => ReadErrorPolicy::QuarantineWithinLimit,
        false => ReadErrorPolicy::Quarantine,
    };
    let Environment { file_system, runtime, .. } = environment.clone();
    let options = failed.ring.config.store.clone();
    let apply_plan = move || plan.apply(file_system, &*runtime, &options, policy);
    environment.runtime.run_blocking(apply_plan).await
}

/// Returns the keys whose entries `plan` may drop.
fn list_affected_rectangles(failed: &Peer, plan: &SalvagePlan) -> Vec<Rectangle> {
    let mut rectangles = plan.rectangles.clone();
    if plan.has_lost_batches {
        let (all_keys, peer_id) = (Rectangle::default(), failed.ring.get_id());
        let mut descriptors = failed.holder.regions.list_descriptors();
        let directory = failed.ring.get_directory();
        descriptors.extend(directory.list_descriptors(&all_keys, Direction::Forward, usize::MAX));
        descriptors.retain(|descriptor| descriptor.find_slot(peer_id).is_some());
        rectangles.extend(descriptors.iter().map(|descriptor| descriptor.get_rectangle()));
        if rectangles.is_empty() {
            // Every peer may have lost its descriptors, so at least one range must work.
            rectangles.push(KeyInterval::from_key(&Default::default()).into());
        }
    }
    rectangles.sort_by_key(Rectangle::get_corner);
    rectangles.dedup();
    rectangles
}

/// Returns the holders of `range` that have its entries. They may have restarted, or await a salvage of
/// other keys.
async fn count_intact_holders(peer: &Peer, range: &RangeState) -> usize {
    let survivors = range.surviving_holders.iter().filter(|x| x.kind == SurvivorKind::Intact);
    let intact_slots =
        SlotSet::from_predicate(|index| survivors.clone().any(|x| x.slot_index == index));
    let calls = (SlotSet::ALL - intact_slots).into_iter().map(|index| {
        let contact = range.descriptor.slots[index].contact;
        (contact, peer.ring.send_control(contact, CheckIntactEntries(range.descriptor.clone())))
    });
    let outcomes =
        peer.ring.collect_outcomes(calls.collect(), peer.rpc.timing.failure_timeout).await;
    intact_slots.len() + outcomes.iter().filter(|outcome| matches!(outcome, Some(Ok(true)))).count()
}

/// Surveys the ranges of `pending`, and removes those that pass `has_enough_holders` with their count of
/// intact holders. Returns their least number of complete holders, or describes the first that fails.
async fn check_ranges(
    peer: &Peer,
    pending: &mut Vec<Rectangle>,
    has_enough_holders: impl Fn(&RangeState, usize) -> bool,
) -> Result<usize, String> {
    let mut min_complete_count = SLOT_COUNT;
    let timeout = peer.rpc.timing.failure_timeout;
    while let Some(rectangle) = pending.last().cloned() {
        let survey = peer.coordinator.survey_first_range(&rectangle, Direction::Forward, timeout);
        match survey.await {
            Ok(range) if has_enough_holders(&range, count_intact_holders(peer, &range).await) => {
                pending.pop();
                min_complete_count = min_complete_count.min(range.complete_count);
                pending.extend(rectangle.subtract(&range.rectangle))
            }
            Ok(RangeState { rectangle, synced_count, complete_count, .. }) => {
                return Err(format!(
                    "range {rectangle:?} has only {synced_count} readable holders, of which \
                     {complete_count} have every fragment"
                ));
            }
            Err(reason) => {
                return Err(format!("the survey of {rectangle:?} has failed ({reason})"));
            }
        }
    }
    Ok(min_complete_count)
}

/// Salvages the store of a stopped peer whatever its ranges need, and quarantines its unreadable files.
pub fn force_salvage(
    file_system: Arc<dyn FileSystem>,
    runtime: &dyn Runtime,
) -> Result<(), StoreError> {
    salvage_store(file_system, runtime, &StoreOptions::default(), ReadErrorPolicy::Quarantine)
}

/// Restores the quarantined fragments of a closed store. The next load counts them in its regions.
pub async fn restore_quarantined_fragments(
    config: &NodeConfig,
    environment: &Environment,
) -> Result<(), StoreError> {
    let Environment { file_system, runtime, .. } = environment.clone();
    let options = config.store.clone();
    let open = move || RegionStore::open_store(&options, &file_system, &runtime);
    let store = environment.runtime.run_blocking(open).await?;
    match store.restore_quarantined_fragments().await {
        Ok(row_count) => tracing::info!("restored the quarantined fragments of {row_count} keys"),
        Err(error) => tracing::warn!("cannot restore the quarantined fragments yet: {error}"),
    }
    store.close().await;
    Ok(())
}

/// Runs the background jobs for the quarantined files.
pub async fn run_quarantine_checks(peer: Arc<Peer>) {
    join(reread_quarantined_files(&peer), survey_for_orphaned_quarantine(&peer)).await;
}

/// Lets a leave end once every range has done without the quarantined files. Their keys are unknown.
async fn survey_for_orphaned_quarantine(peer: &Peer) {
    let regions = &peer.holder.regions;
    let mut pending = vec![Rectangle::default()];
    let has_enough_holders = |range: &RangeState, _| {
        range.complete_count >= STORE_QUORUM && !range.descriptor.has_open_loss
    };
    while regions.has_orphaned_quarantine() {
        peer.rpc.runtime.sleep(peer.rpc.timing.max_repair_delay).await;
        if peer.holder.is_leaving() {
            let release = |_| regions.release_orphaned_quarantine().map_err(|x| x.to_string());
            let result = check_ranges(peer, &mut pending, has_enough_holders).await;
            if let Err(reason) = result.and_then(release) {
                tracing::warn!("cannot leave with the quarantined files, because {reason}");
            }
        }
    }
}

/// Rereads the quarantined files, and makes the supervisor reopen the store once fragments can return.
async fn reread_quarantined_files(peer: &Peer) {
    let (runtime, timing) = (&peer.rpc.runtime, &peer.rpc.timing);
    let regions = &peer.holder.regions;
    let mut delay = timing.scrub_delay_after_loss;
    loop {
        runtime.sleep(delay).await;
        delay = (delay * 2).min(timing.max_quarantine_check_interval);
        let needs_repair = regions.get_totals().summary.missing_count > 0
            || peer.maintenance.count_ranges(RangeHealth::Degraded) > 0;
        let max_age = if needs_repair { Duration::MAX } else { QUARANTINE_RETENTION };
        if let Err(error) = regions.check_quarantine(max_age).await {
            tracing::warn!("cannot check the quarantined files: {error}");
        }
    }
}
