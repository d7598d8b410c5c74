//! What one survey shows of a range.

use std::sync::Arc;

use crate::{
    Descriptor, Rectangle,
    quorum::{DATA_FRAGMENT_COUNT, MAX_RESTORED_MEMBERS, PAXOS_QUORUM, SLOT_COUNT},
    region::Role,
    restore::{SurvivingHolder, select_required_sources},
    survey::{RangeHealth, Reports},
};

/// A range, and the answers of its holders.
#[derive(Clone, Debug)]
pub struct RangeState {
    /// The keys for which `descriptor` is the newest that was found.
    pub rectangle: Rectangle,
    /// Its descriptor.
    pub descriptor: Arc<Descriptor>,
    /// The holders that answered and can vote.
    pub voter_count: usize,
    /// Those of them that can answer a read.
    pub synced_count: usize,
    /// Those of them that have every fragment.
    pub complete_count: usize,
    /// The holders that answered with its entries, which are old if they were restored.
    pub surviving_holders: Vec<SurvivingHolder>,
    /// True if Sync waits for a holder that an acceptance has counted, and that did not answer.
    pub is_survivor_missing: bool,
    /// True if so few holders are known to be at this epoch that peers with unknown names may serve a later one.
    pub may_have_unknown_successor: bool,
    /// The conclusion from the answers.
    pub health: RangeHealth,
}

impl RangeState {
    /// Returns the state of `rectangle` that the `reports` of the holders of `descriptor` show.
    pub fn new(rectangle: Rectangle, descriptor: Arc<Descriptor>, reports: &Reports) -> RangeState {
        let required_slots = select_required_sources(&descriptor, reports);
        let synced_count = reports.get_slots_with_role(Role::Synced).len();
        // A holder that has restarted may have an old disk, which has forgotten a successor.
        let current_count = reports
            .count_intact_holders(&descriptor)
            .saturating_sub(MAX_RESTORED_MEMBERS)
            .max(synced_count);
        RangeState {
            may_have_unknown_successor: current_count <= SLOT_COUNT - PAXOS_QUORUM,
            is_survivor_missing: !(required_slots - reports.select_slots(|_| true)).is_empty(),
            voter_count: reports.count_discounted_voters(&descriptor),
            surviving_holders: reports.list_surviving_holders(&descriptor),
            synced_count,
            complete_count: reports.count_assured_fragments(),
            health: reports.assess_health(),
            rectangle,
            descriptor,
        }
    }

    /// Returns the keys of this range and `other`, if they are adjacent and have the same holders.
    ///
    /// Such ranges may have merged unseen. Declaring only a part of a range would leave the rest unable
    /// to serve.
    pub fn join_keys(&self, other: &RangeState) -> Option<Rectangle> {
        let list_peers = |state: &RangeState| state.descriptor.slots.map(|slot| slot.contact.id);
        let may_have_merged = list_peers(self) == list_peers(other)
            && self.is_lost() == other.is_lost()
            && self.is_restorable() == other.is_restorable()
            && self.descriptor.get_generation() == other.descriptor.get_generation();
        let (first, second) = (&self.rectangle, &other.rectangle);
        first.join(second).or(second.join(first)).filter(|_| may_have_merged)
    }

    /// Returns false if every holder has every fragment, as far as it knows.
    pub fn may_have_unavailable_keys(&self) -> bool {
        self.complete_count < SLOT_COUNT
    }

    /// Returns true if too few holders answered to replace the others.
    pub fn is_lost(&self) -> bool {
        self.voter_count < PAXOS_QUORUM
    }

    /// Returns true if it is blocked, but could go on with the entries of its restored holders.
    pub fn is_restorable(&self) -> bool {
        (self.is_lost() || self.is_survivor_missing)
            && self.surviving_holders.len() >= self.count_required_survivors()
    }

    /// Returns the surviving holders with which it is restorable. A lost range that counts spares needs
    /// enough to decode a value: otherwise a declaration discards nothing that it would not without them.
    pub(super) fn count_required_survivors(&self) -> usize {
        let has_spare = self.surviving_holders.iter().any(|holder| holder.mark.is_copy());
        if has_spare && self.is_lost() { DATA_FRAGMENT_COUNT } else { PAXOS_QUORUM }
    }
}

/// Applies [`RangeState::join_keys`] to `ranges` until no two of them can be joined.
pub fn join_lost_ranges(ranges: impl IntoIterator<Item = RangeState>) -> Vec<RangeState> {
    let mut groups: Vec<RangeState> = Vec::new();
    for mut range in ranges {
        while let Some((index, joined)) = (groups.iter().enumerate())
            .find_map(|(index, group)| Some((index, group.join_keys(&range)?)))
        {
            range.may_have_unknown_successor |= groups.remove(index).may_have_unknown_successor;
            range.rectangle = joined;
        }
        groups.push(range);
    }
    groups
}

impl Reports {
    /// Returns true if so many intact holders are at the epoch of `descriptor` that no successor has a quorum.
    pub fn excludes_successor(&self, descriptor: &Descriptor) -> bool {
        self.count_intact_holders(descriptor) > SLOT_COUNT - PAXOS_QUORUM
    }
}
