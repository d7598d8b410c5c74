//! When a slot moves from one live peer to another.
//!
//! A move costs the bytes that the slot has, and shifts those that it will get too. So the slots of
//! an empty or fast-growing range move for a small gain, and those of a full, cold one only for a
//! large gain.
//!
//! Without writes and failures, moves end. Each lowers one of these, and raises none before it: the slots on
//! leaving peers, the slots whose holders are full for them, the pairs of holders in one zone, the misplaced
//! slots, and the sum of load² / weight. Only a move for a leave or a repair may fill its receiver. That holds
//! for concurrent moves too, because both peers reserve a move before it is proposed. And the copies that a
//! move leaves behind only delay further ones: they take a candidate's space, but make no holder full.

use std::time::Duration;

use crate::{
    PeerId, SlotSet,
    load::LoadLevel,
    placement::{Candidate, MAX_ZONE_SLOTS, PeerLoad, count_zone_members},
    quorum::{SLOT_COUNT, STORE_QUORUM},
};

/// The growth of the network that a move prepares for. A longer forecast mostly follows noise.
const FORECAST_GROWTH: f32 = 0.015;
/// A peer gives up a cold slot once it exceeds the mean load by this fraction.
const MAX_EXCESS: f32 = 0.35;
/// A peer below this fraction of the mean load gets slots from any peer above the mean.
const MIN_FILL: f32 = 0.4;
/// A written slot leaves a peer above the mean whose free space is under this fraction of its load.
const MIN_FREE_FRACTION: f32 = 0.15;
/// The least difference between two loads that is worth a move, as a fraction of the greater one.
const MIN_GAP: f32 = 0.15;
/// The holders that an empty range may share with the one before it. A range shares more the fuller
/// it is, and any number from a fullness of about 0.6.
const MIN_SHARED_COUNT: f64 = 6.0;

/// A put has 4 s by default. Each of its two rounds waits for two commits, of up to two syncs each.
pub const MAX_SYNC_LATENCY: Duration = Duration::from_millis(500);
/// The measurements of each disk from which [`is_disk_faster`] decides.
pub const SYNC_SAMPLE_COUNT: u32 = 3;
/// A disk counts as faster if a slow one's syncs take this many times as long.
const MIN_SYNC_SPEEDUP: u32 = 4;

/// Returns true if all `candidate_latencies` are fast, and most `holder_latencies` are slow and far above them.
pub fn is_disk_faster(candidate_latencies: &[Duration], holder_latencies: &[Duration]) -> bool {
    candidate_latencies.iter().max().is_some_and(|&latency| {
        let threshold = MAX_SYNC_LATENCY.max(latency.saturating_mul(MIN_SYNC_SPEEDUP));
        let slow_count = holder_latencies.iter().filter(|sample| **sample > threshold).count();
        latency < MAX_SYNC_LATENCY && 2 * slow_count > holder_latencies.len()
    })
}

/// What a leader knows about its range when it looks for a move.
#[derive(Clone, Copy, Debug, Default)]
pub struct MoveContext {
    /// The size of one slot.
    pub slot_bytes: u64,
    /// The rate at which recent writes added to one slot.
    pub written_bytes_per_second: u64,
    /// The size of the range, where 1 is the size at which it splits.
    pub fullness: f64,
    /// The peer in each slot.
    pub holders: [PeerId; SLOT_COUNT],
    /// The slots whose holders could not obtain every fragment.
    pub incomplete_slots: SlotSet,
    /// The holders of the range before it, with which it should not fail together.
    pub preceding_holders: Option<[PeerId; SLOT_COUNT]>,
    /// The mean load of all peers.
    pub mean: LoadLevel,
    /// True if the range has not changed for long. A holder without space for its repairs then needs a
    /// candidate with only 1.25 times the slot, instead of twice.
    pub is_settled: bool,
    /// True if clients have recently sent fragments to the range.
    pub is_written: bool,
}

/// The effect of one move on the balance.
struct LoadChange {
    /// The holder's forecast load above the candidate's, apart from this range's coming writes.
    load_gap: f32,
    /// True if the move makes the loads more even, and if it does so by enough to justify its cost.
    is_narrowing: bool,
    is_worthwhile: bool,
}

impl MoveContext {
    fn compare_loads(&self, holder: &PeerLoad, candidate: &PeerLoad) -> LoadChange {
        let seconds = self.mean.compute_growth_seconds(FORECAST_GROWTH);
        // The leader's and the holder's measurements of one rate differ, and the forecast amplifies that.
        let written_bytes_per_second = match holder.slot_count {
            1 => holder.written_bytes_per_second,
            _ => self.written_bytes_per_second,
        };
        let growth_bytes = (written_bytes_per_second as f32 * seconds) as u64;
        let [holder_bytes, candidate_bytes, mean_bytes] =
            [holder.get_level(), candidate.get_level(), self.mean]
                .map(|level| level.forecast_bytes(seconds));
        let load_gap = holder_bytes - holder.weight.normalize(growth_bytes) - candidate_bytes;
        let break_even_gap = (holder.weight.normalize(self.slot_bytes)
            + candidate.weight.normalize(self.slot_bytes))
            / 2.0;
        let written_fraction =
            self.slot_bytes as f32 / self.slot_bytes.saturating_add(growth_bytes).max(1) as f32;
        let is_filling = self.is_written
            && (holder.get_eventual_free_bytes() as f32)
                < holder.load_bytes as f32 * MIN_FREE_FRACTION;
        let is_needed = holder_bytes > mean_bytes * (1.0 + MAX_EXCESS * written_fraction)
            || holder_bytes > mean_bytes && (is_filling || candidate_bytes < mean_bytes * MIN_FILL);
        let min_gap = (1.5 * break_even_gap).max(holder.get_level().bytes * MIN_GAP);
        LoadChange {
            load_gap,
            is_narrowing: load_gap > break_even_gap,
            is_worthwhile: is_needed && load_gap > min_gap,
        }
    }

    /// Returns true if the slot, once `entering` has it, would move on to `candidate` for their loads.
    pub fn would_move_again(&self, entering: &PeerLoad, candidate: &PeerLoad) -> bool {
        let holder = PeerLoad {
            load_bytes: entering.load_bytes.saturating_add(self.slot_bytes),
            written_bytes_per_second: (entering.written_bytes_per_second)
                .saturating_add(self.written_bytes_per_second),
            ..entering.clone()
        };
        self.compare_loads(&holder, candidate).is_worthwhile
    }

    fn is_shared(&self, peer: PeerId) -> bool {
        self.preceding_holders.is_some_and(|peers| peers.contains(&peer))
    }

    /// An idle range stops trying. Its rare searches would otherwise find a move long after the writes.
    fn needs_mixing(&self) -> bool {
        let shared_count = self.holders.iter().filter(|peer| self.is_shared(**peer)).count();
        (self.is_written || !self.is_settled)
            && shared_count as f64 > MIN_SHARED_COUNT + SLOT_COUNT as f64 * self.fullness
    }
}

/// Why a slot moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MoveReason {
    /// Its holder is leaving.
    Leave,
    /// Its holder has no space for its repairs.
    RepairSpace,
    /// Its holder has no space for clients' writes.
    ClientSpace,
    /// Its holder shares a zone with another.
    Zone,
    /// Its holder is far from the range.
    Position,
    /// Its holder has more load than the candidate.
    Load,
    /// Its holder also has a slot of the preceding range.
    Mixing,
}

/// A useful move of one slot to one candidate.
pub struct Move {
    /// The most urgent of its reasons.
    pub reason: MoveReason,
    urgency: (bool, bool, bool, i64),
    gain: (bool, bool, i64),
}

/// Returns the most useful move of one live holder's slot, as a slot index and a candidate index.
pub fn choose_move(
    holders: &[PeerLoad],
    candidates: &[Candidate],
    context: &MoveContext,
) -> Option<(usize, usize)> {
    let pairs = (0..holders.len())
        .flat_map(|slot_index| (0..candidates.len()).map(move |index| (slot_index, index)));
    let rank_pair = |(slot_index, candidate_index): (usize, usize)| {
        let Move { urgency, gain, .. } =
            assess_move(holders, slot_index, &candidates[candidate_index], context)?;
        Some((urgency, gain, (slot_index, candidate_index)))
    };
    pairs.filter_map(rank_pair).max().map(|(.., pair)| pair)
}

/// Returns the move of the slot at `slot_index` to a candidate, if it is useful and fits.
///
/// A move must relieve a leaving or full peer, or separate two holders of one zone. Between peers
/// that have no repairs to do, it may also bring a slot back into the window, even out the load, or
/// replace a holder of the preceding range. It may use the candidate's repair reserve only if the holder
/// is leaving or has no space for its repairs, because some range would otherwise lack a fragment. If that
/// is another range, the move must also even out the load, so that no slot circles among full peers.
///
/// A slot goes from a fast disk to a slow one only if it cannot stay. A move takes long on slow disks, so
/// they even out only the load that is still growing.
pub fn assess_move(
    holders: &[PeerLoad],
    slot_index: usize,
    (contact, candidate): &Candidate,
    context: &MoveContext,
) -> Option<Move> {
    let (holder, slot_bytes) = (&holders[slot_index], context.slot_bytes);
    let slow_count = holders.iter().filter(|holder| holder.has_slow_disk).count();
    let is_range_slow = slow_count > SLOT_COUNT - STORE_QUORUM;
    let list_others = || holders[..slot_index].iter().chain(&holders[slot_index + 1..]);
    let [holder_zone_count, candidate_zone_count] =
        [holder, candidate].map(|load| count_zone_members(&load.zone, list_others()));
    let zone_gain = holder_zone_count as i64 - candidate_zone_count as i64;
    let is_full = holder.is_full(slot_bytes);
    let lacks_repair_space = holder.lacks_repair_space(slot_bytes);
    let is_exhausted = lacks_repair_space && context.incomplete_slots.contains(slot_index);
    let change = context.compare_loads(holder, candidate);
    // Mixing relieves no uplink, and its copy would wait behind clients' traffic and delay the spares.
    let is_mixing = change.is_narrowing
        && holder.has_idle_uplink()
        && candidate.has_idle_uplink()
        && context.is_shared(context.holders[slot_index])
        && !context.is_shared(contact.id)
        && context.needs_mixing();
    // A peer with far too much load never catches up with its repairs unless it is relieved.
    let is_overloaded = holder.get_level().bytes / 4.0 > candidate.get_level().bytes;
    let is_repairing = candidate.rebuild_count > 0 || holder.rebuild_count > 0 && !is_overloaded;
    let is_slower = candidate.has_slow_disk && !holder.has_slow_disk;
    let may_optimize = zone_gain == 0
        && !is_slower
        && (context.is_written || !(holder.has_slow_disk || is_range_slow))
        && !is_repairing
        && !candidate.is_misplaced;
    // A slow holder still stores its fragments, so it does not justify exceeding the zone limit.
    let fits_zone = zone_gain >= 0 || candidate_zone_count < MAX_ZONE_SLOTS;
    let is_separating = zone_gain > 0 && (!is_slower || holder_zone_count >= MAX_ZONE_SLOTS);
    let frees_repair_space = lacks_repair_space && holder.backlog_bytes > 0 && change.is_narrowing;
    let is_stalled = context.is_settled
        && !holder.is_leaving
        && holder.rebuild_count == 0
        && candidate.backlog_bytes == 0;
    let fits_reserve =
        candidate.has_repair_capacity(if is_stalled { slot_bytes * 5 / 8 } else { slot_bytes });
    let fits = candidate.has_capacity(slot_bytes);
    let reasons = [
        (MoveReason::Leave, fits_reserve && holder.is_leaving),
        (MoveReason::RepairSpace, fits_reserve && (is_exhausted || frees_repair_space)),
        (MoveReason::ClientSpace, fits && is_full && (fits_zone || !holder.has_slow_disk)),
        (MoveReason::Zone, fits && is_separating),
        (MoveReason::Position, fits && may_optimize && holder.is_misplaced),
        (MoveReason::Load, fits && may_optimize && change.is_worthwhile),
        (MoveReason::Mixing, fits && may_optimize && is_mixing),
    ];
    let (reason, _) = reasons.into_iter().find(|(_, applies)| *applies)?;
    Some(Move {
        reason,
        urgency: (holder.is_leaving, is_exhausted, is_full, zone_gain),
        gain: (holder.is_misplaced, !candidate.has_slow_disk, change.load_gap as i64),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Contact;

    #[test]
    fn stalled_repair_moves_to_a_peer_with_less_than_twice_the_slot() {
        let create_load = |repair_reserve_bytes, backlog_bytes| PeerLoad {
            free_bytes: Some(0),
            repair_reserve_bytes,
            backlog_bytes,
            ..PeerLoad::default()
        };
        let mut holders = vec![create_load(30_000, 0); SLOT_COUNT];
        holders[2] = create_load(6_000, 16_000);
        let contact = Contact { id: PeerId([1; 16]), address: ([127, 0, 0, 1], 1).into() };
        for (is_settled, reserve_bytes, expected) in
            [(true, 31_000, Some((2, 0))), (false, 31_000, None), (true, 24_000, None)]
        {
            let context = MoveContext {
                slot_bytes: 20_000,
                incomplete_slots: SlotSet::from_predicate(|index| index == 2),
                is_settled,
                ..MoveContext::default()
            };
            let candidates = [(contact, create_load(reserve_bytes, 0))];
            assert_eq!(choose_move(&holders, &candidates, &context), expected);
        }
    }

    #[test]
    fn only_slot_of_a_holder_does_not_move_to_an_empty_peer_for_its_growth() {
        let holder = PeerLoad {
            load_bytes: 350_000,
            written_bytes_per_second: 170_000,
            slot_count: 1,
            ..PeerLoad::default()
        };
        let context = MoveContext {
            slot_bytes: holder.load_bytes,
            written_bytes_per_second: 160_000,
            mean: LoadLevel { bytes: 250_000.0, bytes_per_second: 0.0 },
            ..MoveContext::default()
        };
        let contact = Contact { id: PeerId([1; 16]), address: ([127, 0, 0, 1], 1).into() };
        let candidates = [(contact, PeerLoad::default())];
        assert_eq!(choose_move(&vec![holder; SLOT_COUNT], &candidates, &context), None);
    }

    #[test]
    fn mixing_waits_for_idle_uplinks_and_ends_in_an_idle_range() {
        let contact = Contact { id: PeerId([1; 16]), address: ([127, 0, 0, 1], 1).into() };
        let find_reason = |[holder_queue_bytes, queued_bytes]: [u64; 2], is_settled| {
            let holder = PeerLoad {
                load_bytes: 1000,
                queued_bytes: holder_queue_bytes,
                ..PeerLoad::default()
            };
            let candidate = PeerLoad { load_bytes: 900, queued_bytes, ..PeerLoad::default() };
            let context = MoveContext {
                slot_bytes: 10,
                preceding_holders: Some(Default::default()),
                mean: LoadLevel { bytes: 1000.0, bytes_per_second: 0.0 },
                is_settled,
                ..MoveContext::default()
            };
            assess_move(&[holder], 0, &(contact, candidate), &context).map(|chosen| chosen.reason)
        };
        assert_eq!(find_reason([0, 0], false), Some(MoveReason::Mixing));
        assert_eq!(find_reason([100_000, 0], false), None);
        assert_eq!(find_reason([0, 100_000], false), None);
        assert_eq!(find_reason([0, 0], true), None);
    }

    #[test]
    fn slot_would_move_again_only_from_a_peer_that_it_overloads() {
        let create_load = |load_bytes| PeerLoad { load_bytes, ..PeerLoad::default() };
        let mean = LoadLevel { bytes: 1000.0, bytes_per_second: 0.0 };
        let context = MoveContext { slot_bytes: 100, mean, ..MoveContext::default() };
        assert!(!context.would_move_again(&create_load(1200), &create_load(700)));
        assert!(context.would_move_again(&create_load(1300), &create_load(700)));
    }
}
