//! One fault-free schedule of the steps by which a range recovers. It turns liveness into a property
//! of a single state.

use dorado_core::{read_quorum::PagePurpose, region::Role};

use super::{Change, ClusterModel, State, maintenance::Job, peer::Request, round::Round};
use crate::interner::Id;

impl ClusterModel {
    /// Returns true if the first key's range has a read quorum once its restarted holders have entered
    /// again, and every holder has run Sync. At most one holder may be lost.
    pub(super) fn can_recover(&mut self, state: State) -> bool {
        let quorums = self.configuration.quorums;
        let reentered = (0..=quorums.slot_count)
            .rev()
            .find_map(|silent_slot| self.decide_successor(state, 0, Change::Reenter, silent_slot));
        let mut state = reentered.unwrap_or(state);
        let descriptor = self.find_newest_descriptor(&state, 0);
        for owner in 0..state.peers.len() {
            state = self.run_sync(state, owner, descriptor).unwrap_or(state);
        }
        let is_synced =
            |index: &usize| self.find_role(&mut state, *index, descriptor) == Role::Synced;
        (0..quorums.slot_count).filter(is_synced).count() >= quorums.read
    }

    /// Returns the state after a whole Sync of `owner`, if it needs one and finds a quorum.
    fn run_sync(&mut self, mut state: State, owner: usize, descriptor: Id) -> Option<State> {
        self.deliver_request(&mut state, owner, descriptor, Request::BeginSync)?;
        let mut round = Round::new(descriptor, Request::Read(Role::StandIn));
        for slot_index in 0..self.configuration.quorums.slot_count {
            for take_step in [
                Self::advance_round,
                Self::record_restored_holder,
                Self::advance_predecessor_read,
                Self::advance_predecessor_read,
            ] {
                (state, round) =
                    take_step(self, state, round, slot_index).unwrap_or((state, round));
            }
        }
        self.configuration.has_read_quorum(PagePurpose::Sync, &round).then_some(())?;
        self.finish_task_round(&mut state, owner, Job::Sync, round);
        Some(state)
    }
}
