//! The Paxos acceptor of each region.

use dorado_core::{
    RangeId,
    paxos::{Acceptor, Proposal},
    region::Role,
};
use dorado_storage::WriteBatch;

use super::{RegionStore, metadata::save_region};
use crate::rpc::{Outcome, Reply, messages::Refusal};

impl RegionStore {
    /// Returns this peer's role in `range`, what it has accepted there, and whether that role needs
    /// witnesses, if it still has the range or a remainder of it.
    pub fn read_vote(&self, range: &RangeId) -> Option<(Role, Option<Proposal>, bool)> {
        let state = self.state.read();
        let mut regions =
            state.regions.find_overlapping(&range.rectangle).map(|piece| &piece.value);
        let held = regions.find(|held| held.region.descriptor.get_id() == *range)?;
        let accepted = held.region.acceptor.get_accepted().cloned();
        let needs_witnesses = held.region.needs_witnesses(self.peer_id, self.incarnation);
        state.failure.is_none().then_some((held.role, accepted, needs_witnesses))
    }

    /// Applies `edit` atomically to the acceptors of `ranges`, in which this peer must count with at
    /// least `minimum_role`.
    pub(in crate::holder) fn edit_acceptors<T>(
        &self,
        ranges: &[RangeId],
        minimum_role: Role,
        edit: impl FnOnce(&mut [Acceptor]) -> T,
    ) -> Outcome<T> {
        let mut state = self.state.write();
        let get_region = |range| {
            let held = state.check_range(range, Role::Unsynced)?;
            let slot_index = held.slot_index.ok_or(Refusal::NotSynced)?;
            let role = held.role.for_vote(&held.region.descriptor.slots[usize::from(slot_index)]);
            let may_vote = role >= held.restrict_role(minimum_role.max(Role::Restored));
            may_vote.then(|| held.region.clone()).ok_or(Refusal::NotSynced)
        };
        let regions = ranges.iter().map(get_region);
        let mut regions = regions.collect::<Result<Vec<_>, Refusal>>()?;
        let mut acceptors: Vec<_> = regions.iter().map(|region| region.acceptor.clone()).collect();
        let value = edit(&mut acceptors);
        let mut batch = WriteBatch::default();
        for (region, acceptor) in regions.iter_mut().zip(acceptors) {
            region.acceptor = acceptor;
            save_region(&mut batch, &region.descriptor.get_rectangle(), Some(region));
        }
        let sequence = self.store.write_batch(batch)?;
        for region in regions {
            let held = state
                .regions
                .get_mut(&region.descriptor.get_rectangle())
                .expect("the range was checked");
            (held.region, held.sequence) = (region, sequence);
        }
        Ok(Reply { value, sequence })
    }
}
