//! Moves one slot between live peers, by the rules of [`dorado_core::rebalancing`].
//!
//! The leaders of many ranges decide at the same time, and from loads that are seconds old. So both peers
//! reserve a move, and it is proposed only if it is still useful after the moves that they reserved earlier.

use std::sync::Arc;

use dorado_core::{
    Contact, Descriptor, Direction, Key, KeyInterval, SlotSet,
    descriptor::EarlierHolder,
    placement::{
        Candidate, MAX_ZONE_SLOTS, MOVE_CANDIDATE_COUNT, PeerLoad, REPLACEMENT_CANDIDATE_COUNT,
        count_zone_members, estimate_slot_bytes,
    },
    rebalancing::{MoveContext, assess_move, choose_move},
    reconfiguration::Successor,
    row::RegionSummary,
    spares::{SpareChange, should_replace_spare},
    survey::Reports,
};
use futures::future::join3;

use super::Maintenance;
use crate::rpc::messages::Probe;

/// The moves that one survey tries to reserve.
const MAX_RESERVATION_ATTEMPTS: usize = 3;

impl Maintenance {
    /// Replaces at most one live holder. Every holder must be synced and past its first repair pass.
    pub(super) async fn move_one_holder(
        self: &Arc<Self>,
        current: &Descriptor,
        reports: &Reports,
        summary: &RegionSummary,
        successor: &mut Successor,
    ) {
        let mut loads = reports.list_loads();
        let is_crowded = |load: &PeerLoad| count_zone_members(&load.zone, &loads) > MAX_ZONE_SLOTS;
        let required_count =
            usize::from(loads.iter().any(|load| load.is_leaving || is_crowded(load)));
        let context = self.build_move_context(current, reports, summary);
        let mut candidates =
            self.find_move_candidates(current, &loads, required_count, context.slot_bytes).await;
        let size_filter = self.build_size_filter(current, reports, summary);
        let mut large_candidates = candidates.clone();
        large_candidates.retain(|(_, load)| size_filter.accepts_peer(load));
        // A small peer is better than none for a slot that cannot stay.
        let lacks_space = |load: &PeerLoad| {
            load.is_full(context.slot_bytes) || load.lacks_repair_space(context.slot_bytes)
        };
        let is_required = required_count > 0 || loads.iter().any(lacks_space);
        if !is_required || choose_move(&loads, &large_candidates, &context).is_some() {
            candidates = large_candidates;
        }
        for _ in 0..MAX_RESERVATION_ATTEMPTS {
            let Some((slot_index, candidate_index)) = choose_move(&loads, &candidates, &context)
            else {
                return;
            };
            // An exchange with the slot's spare moves no data, unless the spare has to pass the slot on.
            let spares = current.list_spares(slot_index).map(|spare| spare.contact);
            let spares = spares.filter(|contact| self.is_outsider(current, contact)).collect();
            let probed_spares = self.ring.probe_for_range(spares, Some(current)).await;
            let (best_contact, best_load) = &candidates[candidate_index];
            let mut spares = probed_spares.clone();
            spares.retain(|(_, load)| {
                is_required
                    || size_filter.accepts_peer(load) && !context.would_move_again(load, best_load)
            });
            let contact = match choose_move(&loads, &spares, &context) {
                Some((index, spare_index)) if index == slot_index => spares[spare_index].0,
                _ => *best_contact,
            };
            let reservation = self.reserve_move(current, &mut loads, slot_index, contact, &context);
            match reservation.await {
                Ok(load) => {
                    let (entering, slot_bytes) = ((contact, load), context.slot_bytes);
                    return apply_move(
                        successor,
                        loads,
                        slot_index,
                        entering,
                        &probed_spares,
                        slot_bytes,
                    );
                }
                Err(load) => {
                    candidates.retain(|(other, _)| other.id != contact.id);
                    candidates.extend(load.map(|load| (contact, load)));
                }
            }
        }
    }

    async fn find_move_candidates(
        self: &Arc<Self>,
        current: &Descriptor,
        loads: &[PeerLoad],
        required_count: usize,
        slot_bytes: u64,
    ) -> Vec<Candidate> {
        let staying: Vec<_> = loads.iter().filter(|load| !load.is_leaving).cloned().collect();
        let contacts =
            self.choose_contacts(current, &staying, required_count, MOVE_CANDIDATE_COUNT);
        let mut candidates = self.ring.probe_for_range(contacts.clone(), Some(current)).await;
        // A full window must not refuse writes while other peers have space.
        if loads.iter().any(|load| load.is_full(slot_bytes))
            && !candidates.iter().any(|(_, load)| load.has_capacity(slot_bytes))
        {
            let mut others = self.ring.sample_peers(usize::MAX);
            others.retain(|other| self.is_outsider(current, other) && !contacts.contains(other));
            let others = self.runtime.sample_items(others, REPLACEMENT_CANDIDATE_COUNT);
            candidates.extend(self.ring.probe_for_range(others, Some(current)).await);
        }
        candidates
    }

    /// Reserves the move of the slot at `slot_index` to `contact`, and updates its holder in `loads`. Returns
    /// the load of `contact`. That is an error if the move is no longer useful, with `None` if it is silent.
    async fn reserve_move(
        self: &Arc<Self>,
        current: &Descriptor,
        loads: &mut [PeerLoad],
        slot_index: usize,
        contact: Contact,
        context: &MoveContext,
    ) -> Result<PeerLoad, Option<PeerLoad>> {
        let holder = current.slots[slot_index].contact;
        let send_probe = |peer: Contact, reserved_bytes| {
            let (rectangle, is_departure) = (Some(current.get_rectangle()), peer == holder);
            let probe = Probe { rectangle, reserved_bytes, is_departure, ..Probe::default() };
            self.ring.send_control(peer, probe)
        };
        let reserve = |peer| self.ring.rpc.await_briefly(send_probe(peer, context.slot_bytes));
        let (departure, arrival, has_slow_disk) =
            join3(reserve(holder), reserve(contact), self.has_slow_disk(contact)).await;
        // A holder that is too busy to answer must still be able to lose its slots.
        if let Some(reply) = departure {
            loads[slot_index] = reply.load;
        }
        let load = arrival.map(|reply| PeerLoad {
            has_slow_disk: has_slow_disk || reply.load.has_slow_disk,
            ..reply.load
        });
        if let Some(load) = &load
            && let Some(chosen) = assess_move(loads, slot_index, &(contact, load.clone()), context)
        {
            tracing::debug!(
                reason = ?chosen.reason,
                slot_bytes = context.slot_bytes,
                holder_bytes = loads[slot_index].get_level().bytes,
                candidate_bytes = load.get_level().bytes,
                mean_bytes = context.mean.bytes,
                is_exchange = current.find_spare(contact.id) == Some(slot_index),
                "chose a move"
            );
            return Ok(load.clone());
        }
        drop([holder, contact].map(|peer| send_probe(peer, 0)));
        Err(load)
    }

    fn build_move_context(
        &self,
        current: &Descriptor,
        reports: &Reports,
        summary: &RegionSummary,
    ) -> MoveContext {
        let preceding_keys =
            KeyInterval { start: Key::default(), end: Some(current.interval.start.clone()) };
        // A stale descriptor only makes the mixing less useful. Partitions align to merge again.
        let preceding = (!preceding_keys.is_empty() && !current.is_partition())
            .then(|| {
                self.ring.get_directory().find_route(&preceding_keys.into(), Direction::Reverse)
            })
            .flatten();
        let list_holders = |descriptor: &Descriptor| descriptor.slots.map(|slot| slot.contact.id);
        let task = self.get_task(&current.get_id());
        MoveContext {
            slot_bytes: estimate_slot_bytes(summary),
            written_bytes_per_second: self.regions.compute_write_rate(&current.interval),
            fullness: self.compute_fullness(summary),
            holders: list_holders(current),
            incomplete_slots: SlotSet::ALL - reports.get_complete_slots(),
            preceding_holders: preceding.map(|route| list_holders(&route.descriptor)),
            mean: self.ring.get_mean_load(),
            is_settled: task.as_ref().is_ok_and(|task| {
                self.runtime.now() > task.start_time + self.timing.stalled_repair_delay
            }),
            is_written: task.is_ok_and(|task| self.is_range_written(&task)),
        }
    }
}

/// Gives the slot at `slot_index` to the entering peer. The outgoing one stays as a spare, if it has room
/// and is a better one than the slot's `spares`.
fn apply_move(
    successor: &mut Successor,
    mut loads: Vec<PeerLoad>,
    slot_index: usize,
    (contact, load): Candidate,
    spares: &[Candidate],
    slot_bytes: u64,
) {
    let outgoing = successor.get_descriptor().slots[slot_index].contact;
    successor.replace_holder(slot_index, contact, load.incarnation);
    let outgoing_load = loads.remove(slot_index);
    if !outgoing_load.can_keep_spare(slot_bytes) {
        return successor.change_spares(SpareChange::Remove(outgoing.id));
    }
    for (spare, spare_load) in spares {
        if successor.get_descriptor().find_spare(spare.id) == Some(slot_index)
            && should_replace_spare(&outgoing_load, spare_load, &load, &loads)
        {
            successor.change_spares(SpareChange::Remove(spare.id));
        }
    }
    if !successor.get_descriptor().has_spare(slot_index) {
        let spare = EarlierHolder { contact: outgoing, slot_index: slot_index as u8 };
        successor.change_spares(SpareChange::Add(spare));
    }
}
