//! Merges a small range into the one before it, and a cold partition into its lower sibling.
//!
//! The right range drives the merge. It asks the left range's leader to keep its holders, moves
//! its own slots to those holders one or two at a time, and then proposes the merge in both instances.
//! Siblings first split at each other's bounds, which about halves them, so their size is no limit.
//! Only the last step affects safety, and [`dorado_core::paxos`] has its argument.

use std::{collections::BTreeSet, sync::Arc};

use dorado_core::{
    Activity, Descriptor, Direction, HashInterval, Key, KeyInterval, RangeId, Rectangle, SlotSet,
    placement::{estimate_slot_bytes, plan_alignment},
    planner::MergeStep,
    quorum::SLOT_COUNT,
    reconfiguration::{
        are_mergeable, do_cutoffs_allow_merge, do_losses_allow_merge, get_merge_floor, merge_ranges,
    },
    region::Role,
    row::RegionSummary,
    survey::Reports,
};
use dorado_net::TrafficClass;
use dorado_runtime::Instant;
use futures::future::join;

use super::{Maintenance, task::RangeTask};
use crate::rpc::{
    Encoded, Operation, Outcome, Reply,
    messages::{MergeAnswer, RequestMerge},
};

/// The fullness below which a range tries to merge, and the most that a merge may produce. Both are
/// well below 1, at which a range splits.
const MAX_OWN_FULLNESS: f64 = 0.25;
const MAX_MERGED_FULLNESS: f64 = 0.4;
/// Peers that are probed for holding a slot temporarily.
const SPARE_COUNT: usize = 4;

/// The following range's request to merge into a range. It outlives that range's epochs, or the
/// range would resume rebalancing, away from the holders that the other is moving to.
#[derive(Clone, Copy)]
pub struct MergeRequest {
    expiry_time: Instant,
    /// The following range's counter floor, which this range must reach.
    pub floor: u64,
}

fn get_request_id(range: &RangeId) -> (Option<Key>, HashInterval) {
    (range.rectangle.interval.end.clone(), range.rectangle.hashes)
}

/// Returns the keys, and the direction of a scan of them, that begins in the range that `right` merges
/// into. There is none for the first range and for a lower sibling.
fn find_partner_keys(right: &Descriptor) -> Option<(Rectangle, Direction)> {
    let own = right.get_rectangle();
    match right.hashes.get_sibling() {
        Some(sibling) => {
            (sibling < right.hashes).then(|| (own.with_hashes(sibling), Direction::Forward))
        }
        None => {
            let preceding =
                KeyInterval::default().get_remainder(&own.interval, Direction::Reverse)?;
            Some((preceding.into(), Direction::Reverse))
        }
    }
}

/// Makes the partition of `task` split at those bounds of `sibling` that lie inside it.
fn request_sibling_split(task: &RangeTask, sibling: &KeyInterval) {
    let own = &task.range.rectangle.interval;
    let bounds = [Some(&sibling.start), sibling.end.as_ref()].into_iter().flatten();
    let bounds: Vec<_> = bounds.filter(|key| own.is_split_key(key)).cloned().collect();
    if !bounds.is_empty() && !sibling.is_empty() {
        task.state.lock().sibling_bounds = bounds;
        task.request_check();
    }
}

impl Maintenance {
    /// Returns true if a range with `summary` should look for a merge.
    pub(super) fn is_merge_candidate(
        &self,
        task: &RangeTask,
        reports: &Reports,
        summary: &RegionSummary,
    ) -> bool {
        let descriptor = &task.route.descriptor;
        let is_due = match descriptor.is_partition() {
            true => {
                // One busy period delays the start of a merge, but does not end it.
                let is_warm = match descriptor.is_merging {
                    true => self.has_sustained_load(task),
                    false => (self.config.hotspot_policy)
                        .is_warm(reports.find_range_load(), descriptor.hashes),
                };
                !is_warm && !self.has_busy_holder(reports)
            }
            false => self.compute_fullness(summary) < MAX_OWN_FULLNESS,
        };
        let mut cooldowns = self.merge_cooldowns.lock();
        cooldowns.retain(|_, end_time| self.runtime.now() < *end_time);
        is_due
            && (descriptor.is_merging
                || !cooldowns.contains_key(&task.range.rectangle.get_corner()))
            && find_partner_keys(descriptor).is_some()
            && descriptor.activity == Activity::Cold
            && !descriptor.has_open_loss
    }

    /// Keeps a range whose alignment has become impossible from starting again at once. Alignment
    /// and rebalancing would otherwise undo each other's moves.
    pub(super) fn postpone_merge(&self, task: &RangeTask) {
        let end_time = self.runtime.now() + self.timing.merge_cooldown;
        self.merge_cooldowns.lock().insert(task.range.rectangle.get_corner(), end_time);
    }

    /// Returns the request of the following range, if this range has granted one recently.
    pub(super) fn get_merge_request(&self, task: &RangeTask) -> Option<MergeRequest> {
        let mut requests = self.merge_requests.lock();
        requests.retain(|_, request| self.runtime.now() < request.expiry_time);
        requests.get(&get_request_id(&task.range)).copied()
    }

    /// Returns the next step of a merge, or `None` if none is possible.
    pub(super) async fn plan_merge(
        self: &Arc<Self>,
        task: &RangeTask,
        reports: &Reports,
        summary: &RegionSummary,
    ) -> Option<MergeStep> {
        let right = &task.route.descriptor;
        let left = match self.request_merge(right, summary).await {
            Some((left, MergeAnswer::Granted)) => left,
            Some((_, MergeAnswer::Declined)) => return None,
            Some((_, MergeAnswer::Busy)) | None => return Some(MergeStep::Retry),
        };
        if !are_mergeable(&left, right) {
            request_sibling_split(task, &left.interval);
            return Some(MergeStep::Retry);
        }
        if !self.does_policy_allow_merge(task, reports, &left).await {
            self.postpone_merge(task);
            return None;
        }
        if let Some(decree) = merge_ranges(&left, right) {
            return Some(MergeStep::Merge(decree));
        }
        if (left.slots.iter().zip(&right.slots))
            .all(|(left, right)| left.contact.id == right.contact.id)
        {
            return Some(MergeStep::Purge(get_merge_floor(&left, right)));
        }
        let loads = reports.list_loads();
        let mut spares = self.choose_contacts(right, &loads, 1, usize::MAX);
        spares.retain(|contact| left.find_slot(contact.id).is_none());
        // If each zone has as many slots as it may, a slot can only pass through a spare of its zone.
        let mut zones: BTreeSet<_> = loads.iter().map(|load| load.zone.clone()).collect();
        let mut spare_count = 0;
        spares.retain(|contact| {
            spare_count += 1;
            zones.remove(&self.get_zone(contact)) || spare_count <= SPARE_COUNT
        });
        let targets = left.slots.iter().map(|slot| slot.contact).collect();
        let (targets, mut spares) =
            join(self.ring.probe_candidates(targets), self.ring.probe_candidates(spares)).await;
        let holders: Vec<_> = right.slots.iter().map(|slot| slot.contact).zip(loads).collect();
        // A holder that is no target can serve as a spare once it has left its slot.
        spares.extend(
            holders.iter().filter(|(contact, _)| left.find_slot(contact.id).is_none()).cloned(),
        );
        let has_all_targets = targets.len() == SLOT_COUNT;
        let moves = has_all_targets
            .then(|| plan_alignment(&holders, &targets, &spares, estimate_slot_bytes(summary)))?;
        let Some(moves) = moves else {
            // Each request keeps the other range from moving its slots.
            self.postpone_merge(task);
            return None;
        };
        // The next leader may end the merge and move the slot back. This peer would not know why.
        if moves.iter().any(|(index, _)| Some(*index) == task.slot_index) {
            self.postpone_merge(task);
        }
        Some(MergeStep::Align(
            moves.into_iter().map(|(index, peer)| (index, peer.clone())).collect(),
        ))
    }

    /// Returns the descriptor of the range to merge with, and its leader's answer.
    async fn request_merge(
        self: &Arc<Self>,
        right: &Descriptor,
        summary: &RegionSummary,
    ) -> Option<(Arc<Descriptor>, MergeAnswer)> {
        let (partner_keys, direction) = find_partner_keys(right)?;
        let timeout =
            self.ring.extend_timeout(self.timing.merge_request_timeout, right, SlotSet::ALL);
        let operation = Operation::new(&self.ring.rpc, TrafficClass::Control, timeout);
        let request_with_retries = async {
            loop {
                let route = self.ring.find_route(&partner_keys, direction, &operation).await;
                let left = &route.descriptor;
                if !do_losses_allow_merge(left, right) || !do_cutoffs_allow_merge(left, right) {
                    return Some((route.descriptor, MergeAnswer::Declined));
                }
                // The leader also corrects a stale descriptor.
                if let Some(index) = self.ring.guess_leader(left) {
                    let request = Encoded::for_range(
                        left,
                        RequestMerge {
                            rectangle: right.get_rectangle(),
                            summary: *summary,
                            floor: right.counters.floor,
                        },
                    );
                    if let Ok(answer) =
                        self.ring.call_holder(left, index, &request, operation.class, None).await
                    {
                        return Some((route.descriptor, answer));
                    }
                }
                if !self.ring.is_route_superseded(&route) {
                    self.ring.start_refresh(&route);
                    return None;
                }
            }
        };
        operation.run(request_with_retries).await.ok()?
    }

    /// Decides whether this range takes in the sender of `request`.
    pub fn handle_request_merge(
        &self,
        range: &RangeId,
        request: RequestMerge,
    ) -> Outcome<MergeAnswer> {
        let sequence = self.regions.read_region(range, Role::Synced, |_| ())?.sequence;
        let task = self.get_task(range)?;
        let descriptor = &task.route.descriptor;
        // This holder may have missed entries, and the merged range would then split again at once.
        let surveyed = task.state.lock().largest_summary;
        let Some(mut merged) = surveyed else {
            task.request_check();
            return Ok(Reply { value: MergeAnswer::Busy, sequence });
        };
        merged.add_totals(&request.summary);
        let own = &range.rectangle;
        let other = &request.rectangle;
        let is_sibling = own.hashes.get_sibling() == Some(other.hashes);
        let value = if descriptor.activity != Activity::Cold {
            MergeAnswer::Declined
        } else if descriptor.is_merging {
            MergeAnswer::Busy
        } else if is_sibling && own.interval != other.interval {
            request_sibling_split(&task, &other.interval);
            MergeAnswer::Granted
        } else if own.join(other).is_none() {
            // This side has narrower partitions, which merge first.
            if other.hashes == HashInterval::ALL {
                MergeAnswer::Declined
            } else {
                MergeAnswer::Busy
            }
        } else if !is_sibling && self.compute_fullness(&merged) >= MAX_MERGED_FULLNESS {
            MergeAnswer::Declined
        } else {
            let expiry_time = self.runtime.now() + self.timing.merge_request_lifetime;
            let granted = MergeRequest { expiry_time, floor: request.floor };
            self.merge_requests.lock().insert(get_request_id(range), granted);
            if request.floor > descriptor.counters.floor {
                task.request_check();
            }
            MergeAnswer::Granted
        };
        Ok(Reply { value, sequence })
    }
}
