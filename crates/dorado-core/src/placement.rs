//! Which peers should hold a range.

use serde::{Deserialize, Serialize};

use crate::{
    Contact, Entry, Incarnation, KeyInterval, MAX_KEY_BYTES, PeerId,
    key::count_shared_prefix,
    load::{LoadLevel, Weight},
    quorum::{DATA_FRAGMENT_COUNT, SLOT_COUNT},
    row::RegionSummary,
};

/// Disk bytes that an entry with a short key costs a holder, approximately.
const ENTRY_BYTES: u64 = 45;
/// The key length that `ENTRY_BYTES` and the margin of [`PeerLoad::has_capacity`] allow for.
const SHORT_KEY_BYTES: usize = 32;
/// The fixed cost of a slot, so that ranges spread before they are large.
const SLOT_BYTES: u64 = 4096;
/// The send queue up to which an uplink counts as idle.
const MAX_IDLE_QUEUE_BYTES: u64 = 16 << 10;

/// Peers that are probed for a replacement.
pub const REPLACEMENT_CANDIDATE_COUNT: usize = 8;
/// Peers that are probed for a move.
pub const MOVE_CANDIDATE_COUNT: usize = 4;

/// More steps than any alignment needs that ends.
const MAX_ALIGNMENT_STEPS: usize = 6 * SLOT_COUNT;

/// Slots of one range that a zone may hold, where there are enough zones.
pub const MAX_ZONE_SLOTS: usize = 2;

/// What a peer reports about itself when it is considered for a slot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerLoad {
    /// Its running process.
    pub incarnation: Incarnation,
    /// Its failure domain, or empty for one of its own.
    pub zone: String,
    /// The sum of [`estimate_slot_bytes`] over its slots, repaired or not.
    pub load_bytes: u64,
    /// The rate at which recent writes added to them.
    pub written_bytes_per_second: u64,
    /// Its capacity.
    pub weight: Weight,
    /// True if it finds its own position too far from the range in question.
    pub is_misplaced: bool,
    /// The number of its slots.
    pub slot_count: u64,
    /// Its spares.
    pub spares: crate::spares::SpareLoad,
    /// The bytes that clients may still store on it, or `None` if they are unknown.
    pub free_bytes: Option<u64>,
    /// The further bytes that clients may store once its garbage is collected and its agreed moves have ended.
    pub upcoming_free_bytes: u64,
    /// The free bytes that a new slot must leave, or the peer would be full for another of its slots.
    pub min_free_bytes: u64,
    /// The disk bytes that collections, handoffs and evictions of spares are about to free.
    pub releasing_bytes: u64,
    /// The further bytes that only repair may store.
    pub repair_reserve_bytes: u64,
    /// The bytes of the fragments that its slots still lack.
    pub backlog_bytes: u64,
    /// The ranges that it is rebuilding or has queued.
    pub rebuild_count: u64,
    /// The bytes that wait for its uplink.
    pub queued_bytes: u64,
    /// True while it hands off its slots in order to leave the network.
    pub is_leaving: bool,
    /// True if its syncs are too slow for puts, unless it refuses them for lack of space.
    pub has_slow_disk: bool,
}

impl PeerLoad {
    /// Returns the load relative to the peer's capacity.
    pub fn get_level(&self) -> LoadLevel {
        LoadLevel {
            bytes: self.weight.normalize(self.load_bytes),
            bytes_per_second: self.weight.normalize(self.written_bytes_per_second),
        }
    }

    /// Returns the bytes that repair may still store, or `u64::MAX` if they are unknown.
    pub fn get_repairable_bytes(&self) -> u64 {
        self.free_bytes.unwrap_or(u64::MAX).saturating_add(self.repair_reserve_bytes)
    }

    /// Returns the bytes that clients may store without a further move, or `u64::MAX` if they are unknown.
    pub fn get_eventual_free_bytes(&self) -> u64 {
        self.free_bytes.unwrap_or(u64::MAX).saturating_add(self.upcoming_free_bytes)
    }

    /// Returns true if clients have so little space left that a slot of `slot_bytes` must move away.
    /// Space that is about to be freed counts, because each move takes more of that for a while.
    pub fn is_full(&self, slot_bytes: u64) -> bool {
        self.get_eventual_free_bytes() < compute_min_free_bytes(slot_bytes)
    }

    /// Returns true if the peer has too little space for the fragments that its slots lack, apart from a
    /// margin for a slot of `slot_bytes`.
    pub fn lacks_repair_space(&self, slot_bytes: u64) -> bool {
        let repairable_bytes = self.get_repairable_bytes().saturating_add(self.releasing_bytes);
        repairable_bytes.saturating_sub(self.backlog_bytes)
            < self.backlog_bytes.clamp(slot_bytes / 4, slot_bytes)
    }

    /// Returns true if the peer can take a slot of `slot_bytes` now, clients can then double the slot, and
    /// the peer is then full for none of its slots.
    pub fn has_capacity(&self, slot_bytes: u64) -> bool {
        let further_bytes = self.min_free_bytes.saturating_sub(slot_bytes);
        let free_bytes = self.free_bytes.unwrap_or(u64::MAX).saturating_sub(further_bytes);
        self.fits_slot(slot_bytes, free_bytes)
    }

    /// Returns true if the peer can take a slot of `slot_bytes` with the help of its repair reserve.
    pub fn has_repair_capacity(&self, slot_bytes: u64) -> bool {
        self.fits_slot(slot_bytes, self.get_repairable_bytes())
    }

    /// Returns true if the peer would send a copy in the lowest traffic class without a long wait.
    pub fn has_idle_uplink(&self) -> bool {
        self.queued_bytes <= MAX_IDLE_QUEUE_BYTES
    }

    /// Returns true if the peer takes a spare of `slot_bytes`.
    pub fn can_keep_spare(&self, slot_bytes: u64) -> bool {
        self.spares.room_bytes >= slot_bytes
    }

    fn fits_slot(&self, slot_bytes: u64, free_bytes: u64) -> bool {
        !self.is_leaving && free_bytes.saturating_sub(self.backlog_bytes) / 2 >= slot_bytes
    }
}

/// Returns the free bytes below which a holder is full for a slot of `slot_bytes`.
pub fn compute_min_free_bytes(slot_bytes: u64) -> u64 {
    slot_bytes / 4
}

/// Counts the peers among `loads` that would fail together with a peer of `zone`.
pub fn count_zone_members<'a>(zone: &str, loads: impl IntoIterator<Item = &'a PeerLoad>) -> usize {
    loads.into_iter().filter(|load| !zone.is_empty() && load.zone == zone).count()
}

/// A peer that answered a probe.
pub type Candidate = (Contact, PeerLoad);

/// Finds the candidates that would soon have to pass a slot on. An empty peer has the lowest load
/// however small it is, so it would otherwise be the first choice.
#[derive(Clone, Copy, Debug)]
pub struct SizeFilter {
    /// The size that the slot will reach at its present rate, before its range splits.
    expected_bytes: u64,
    mean_bytes: f32,
    /// False if most holders lack the space for that size too.
    requires_space: bool,
}

impl SizeFilter {
    /// Returns the filter for a slot of `holders` that will reach `expected_bytes`, in a network whose
    /// mean load is `mean`.
    pub fn new(expected_bytes: u64, mean: LoadLevel, holders: &[PeerLoad]) -> SizeFilter {
        let fitting_count = holders.iter().filter(|load| load.has_capacity(expected_bytes)).count();
        let requires_space = 2 * fitting_count > holders.len();
        SizeFilter { expected_bytes, mean_bytes: mean.bytes, requires_space }
    }

    /// Returns false if the slot would outgrow the space of `load`, or the share of a small weight.
    pub fn accepts_peer(&self, load: &PeerLoad) -> bool {
        let level_bytes = load.get_level().bytes + load.weight.normalize(self.expected_bytes);
        (load.weight >= Weight::default() || level_bytes <= self.mean_bytes)
            && (!self.requires_space || load.has_capacity(self.expected_bytes))
    }
}

/// Returns the disk bytes that one slot of a range takes.
pub fn estimate_slot_bytes(summary: &RegionSummary) -> u64 {
    SLOT_BYTES
        + summary.entry_count * ENTRY_BYTES
        + summary.long_key_bytes
        + summary.value_bytes / DATA_FRAGMENT_COUNT as u64
}

/// Returns the disk bytes that `key` adds to a slot of `interval`, beyond [`estimate_entry_bytes`].
/// That is 0 for a key of up to 32 bytes.
///
/// A table omits the prefix that a key shares with its neighbour, which is at least the prefix that
/// it shares with a bound of `interval`. But each block starts with a whole key, and the index has
/// another. The longer the keys, the fewer rows share that cost: a key of 1,000 bytes takes about
/// 1.3 times its length in large tables, and 3 times under the lowest storage limit.
pub fn estimate_key_bytes(key: &[u8], interval: &KeyInterval) -> u64 {
    let bounds = [&interval.start].into_iter().chain(&interval.end);
    let prefix_bytes = bounds.map(|bound| count_shared_prefix(bound, key)).fold(0, usize::max);
    let row_bytes = (key.len() - prefix_bytes + prefix_bytes / 16).saturating_sub(SHORT_KEY_BYTES);
    (row_bytes + row_bytes * key.len() / MAX_KEY_BYTES) as u64
}

/// Returns the disk bytes that `entry` adds to a slot, if its key is short.
pub fn estimate_entry_bytes(entry: &Entry) -> u64 {
    estimate_value_bytes(entry.value_length.into())
}

/// Returns the same for a value of `value_length` bytes.
pub fn estimate_value_bytes(value_length: u64) -> u64 {
    ENTRY_BYTES + value_length / DATA_FRAGMENT_COUNT as u64
}

/// Removes and returns the best of `candidates` for a slot of `slot_bytes` beside `holders`: one
/// with space to repair it, from the zone with the fewest holders, with space for clients' writes, with a fast disk, with
/// the shortest repair queue, near the range, and with the least load. The queue comes first, or every range would wait for the same newly joined peer.
pub fn take_best_candidate(
    candidates: &mut Vec<Candidate>,
    holders: &[PeerLoad],
    slot_bytes: u64,
) -> Option<Candidate> {
    let rank = |load: &PeerLoad| {
        (
            !load.has_repair_capacity(slot_bytes),
            count_zone_members(&load.zone, holders),
            !load.has_capacity(slot_bytes),
            load.has_slow_disk,
            load.rebuild_count,
            load.is_misplaced,
            load.get_level().bytes as u64,
        )
    };
    let best_index = (0..candidates.len()).min_by_key(|&index| rank(&candidates[index].1))?;
    Some(candidates.swap_remove(best_index))
}

/// Removes and returns the best of `candidates` for the slot of a failed holder.
///
/// One of the slot's `earlier_holders` may still have its fragments, so it comes first if it has space. But
/// if there are several, they come last, or two failing peers could take the slot in turn for ever.
pub fn take_replacement(
    candidates: &mut Vec<Candidate>,
    holders: &[PeerLoad],
    earlier_holders: &[PeerId],
    slot_bytes: u64,
) -> Option<Candidate> {
    let is_preferred = |(contact, load): &mut Candidate| {
        load.has_repair_capacity(slot_bytes)
            && match earlier_holders {
                [] => false,
                [earlier] => {
                    *earlier == contact.id
                        && count_zone_members(&load.zone, holders) < MAX_ZONE_SLOTS
                }
                _ => !earlier_holders.contains(&contact.id),
            }
    };
    let mut preferred = candidates.extract_if(.., is_preferred).collect();
    let best = take_best_candidate(&mut preferred, holders, slot_bytes);
    candidates.append(&mut preferred);
    best.or_else(|| take_best_candidate(candidates, holders, slot_bytes))
}

/// Returns the moves of the first of the steps that turn `holders` into `targets`.
///
/// One of `spares` breaks each cycle of slots. No step may put more slots into a zone than are allowed
/// or than `targets` have. So a step is one move, or two that exchange the zones of their slots. Without
/// a suitable spare, two holders swap their slots. If a later step is blocked, there is no first one
/// either, because rebalancing would only undo it.
pub fn plan_alignment<'a>(
    holders: &[Candidate],
    targets: &'a [Candidate],
    spares: &'a [Candidate],
    slot_bytes: u64,
) -> Option<Vec<(usize, &'a Candidate)>> {
    let mut holders: Vec<&Candidate> = holders.iter().collect();
    let count_members = |zone: &str, peers: &[&Candidate]| {
        count_zone_members(zone, peers.iter().map(|(_, load)| load))
    };
    let target_loads = || targets.iter().map(|(_, load)| load);
    let zone_counts = target_loads().map(|load| count_zone_members(&load.zone, target_loads()));
    let allowed_count = zone_counts.fold(MAX_ZONE_SLOTS, usize::max);
    let mut first_moves = None;
    for _ in 0..MAX_ALIGNMENT_STEPS {
        let differing =
            (0..holders.len()).filter(|&index| holders[index].0.id != targets[index].0.id);
        if differing.clone().next().is_none() {
            return first_moves;
        }
        let can_enter = |(contact, load): &Candidate| {
            holders.iter().all(|(holder, _)| holder.id != contact.id)
                && load.has_capacity(slot_bytes)
        };
        let direct_moves = differing.clone().map(|index| (index, &targets[index]));
        let is_target =
            |index: &usize| targets.iter().any(|(contact, _)| contact.id == holders[*index].0.id);
        let spare_moves = (differing.clone().filter(is_target))
            .flat_map(|index| spares.iter().map(move |spare| (index, spare)));
        let single_move = direct_moves.chain(spare_moves).find(|(index, entering)| {
            let zone = &entering.1.zone;
            let staying_count =
                count_members(zone, &holders) - count_members(zone, &holders[*index..=*index]);
            can_enter(entering) && staying_count < allowed_count
        });
        let find_move = |index: usize, zone: &str| {
            let mut peers = [&targets[index]].into_iter().chain(spares).chain(targets);
            Some((index, peers.find(|peer| peer.1.zone == zone && can_enter(peer))?))
        };
        let get_zone = |index: usize| &holders[index].1.zone;
        let wrong_zones =
            differing.clone().filter(|&index| *get_zone(index) != targets[index].1.zone);
        let find_exchange = |first: usize| {
            let second =
                wrong_zones.clone().find(|&index| *get_zone(index) == targets[first].1.zone)?;
            Some(vec![find_move(first, get_zone(second))?, find_move(second, get_zone(first))?])
        };
        let find_swap = |first: usize| {
            let second = holders.iter().position(|(holder, _)| holder.id == targets[first].0.id)?;
            let outgoing =
                targets.iter().chain(spares).find(|(peer, _)| peer.id == holders[first].0.id)?;
            let moves = vec![(first, &targets[first]), (second, outgoing)];
            moves.iter().all(|(_, (_, load))| load.has_capacity(slot_bytes)).then_some(moves)
        };
        let moves = (single_move.map(|single_move| vec![single_move]))
            .or_else(|| wrong_zones.clone().find_map(find_exchange))
            .or_else(|| differing.clone().find_map(find_swap))?;
        moves.iter().for_each(|&(index, entering)| holders[index] = entering);
        first_moves.get_or_insert(moves);
    }
    None
}
