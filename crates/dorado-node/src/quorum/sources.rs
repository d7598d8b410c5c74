//! Which holders a read or a repair asks first, and how long it waits before it asks more.

use std::time::Duration;

use dorado_core::{
    Contact, Descriptor, SlotSet, hedge::HedgePolicy, quorum::SLOT_COUNT, referral::Referral,
    repair_policy::Risk, timing::Timing,
};
use dorado_net::TrafficClass;

use crate::{ring::Ring, rpc::Operation};

/// The least time that a slow source gets after half of the answers have arrived.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(25);
/// An operation has time for this many hedge delays: two until every source is asked, and the rest
/// for their answers and for its other steps.
const HEDGE_DELAYS_PER_TIMEOUT: u32 = 8;
/// Background transfers wait behind all others, so they get this larger part of their timeout.
const BACKGROUND_HEDGE_DELAYS_PER_TIMEOUT: u32 = 4;

/// A peer that probably has the fragments of one index.
#[derive(Clone)]
pub struct Source {
    pub holder: Contact,
    pub fragment_index: usize,
    /// Set if `holder` is an earlier reader, which the slot's busy holder has named.
    pub referral: Option<Referral>,
}

/// Orders the slots by how likely each is to answer soon with every fragment.
///
/// Last come the `unlikely` ones, and before them the suspected, the avoided and the filling ones.
/// Within each group the lowest `get_cost` is first. Ties start at this peer's own slot, or else at
/// one that its id selects. That spreads the readers of a range over all 14 holders, while each
/// reader keeps its order, and so its connections.
pub fn rank_slots<C: Ord>(
    ring: &Ring,
    descriptor: &Descriptor,
    unlikely: SlotSet,
    get_cost: impl Fn(usize) -> C,
) -> Vec<usize> {
    let first = descriptor.find_slot(ring.get_id()).unwrap_or(ring.get_id().0[0].into());
    let mut indexes: Vec<_> = (first..first + SLOT_COUNT).map(|index| index % SLOT_COUNT).collect();
    let suspected = ring.get_suspected_slots(descriptor);
    let now = ring.runtime.now();
    let health = ring.rpc.get_health();
    indexes.sort_by_cached_key(|&index| {
        let slot = &descriptor.slots[index];
        let is_filling = !slot.is_recorded_synced() || descriptor.is_slot_filling(index);
        let is_avoided = health.is_avoided(slot.contact.id, now);
        (
            unlikely.contains(index),
            suspected.contains(index),
            is_avoided,
            is_filling,
            get_cost(index),
        )
    });
    indexes
}

/// Lists the sources of the fragments of a range: the peers that `referrals` name, the holders in the
/// order of `ranked_slots`, and then the earlier holders and the spares.
pub fn list_sources(
    descriptor: &Descriptor,
    ranked_slots: Vec<usize>,
    referrals: Vec<(usize, Referral)>,
) -> Vec<Source> {
    let referred = referrals.into_iter().map(|(fragment_index, referral)| Source {
        holder: referral.peer,
        fragment_index,
        referral: Some(referral),
    });
    let present = ranked_slots.into_iter().map(|fragment_index| Source {
        holder: descriptor.slots[fragment_index].contact,
        fragment_index,
        referral: None,
    });
    let earlier = descriptor.list_fragment_sources().map(|earlier| Source {
        holder: earlier.contact,
        fragment_index: earlier.slot_index.into(),
        referral: None,
    });
    referred.chain(present).chain(earlier).collect()
}

/// Returns true if a fetch in `class` is worth a spare source, so that the slowest does not set its time.
pub fn is_urgent(class: TrafficClass) -> bool {
    class < TrafficClass::Repair(Risk::Low)
}

pub(super) fn choose_hedge_policy(
    timing: &Timing,
    operation: &Operation,
    spare_count: usize,
) -> HedgePolicy {
    if operation.class.is_background() {
        let delay = operation.timeout / BACKGROUND_HEDGE_DELAYS_PER_TIMEOUT;
        return HedgePolicy { spare_count, min_delay: delay, max_delay: delay };
    }
    let max_delay = timing.max_hedge_delay.min(operation.timeout / HEDGE_DELAYS_PER_TIMEOUT);
    HedgePolicy { spare_count, min_delay: MIN_HEDGE_DELAY, max_delay }
}
