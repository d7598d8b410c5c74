//! Finds the descriptor of a region that is left after this holder has adopted another part of a split.
//!
//! Lookups usually do. If only the proposer knew it and is gone, it is still in the votes: a successor
//! proves that the parent's instance is decided, and the highest proposal in any quorum of acceptors is
//! then the decided one. A declared loss needs no vote, so its generation proves nothing.

use std::sync::Arc;

use dorado_core::{
    RangeId, Slot, paxos::find_decided_split, region::Role, restore::QuorumRule,
    survey::discount_holder,
};
use futures::future::join_all;

use super::{Maintenance, task::RangeTask};
use crate::rpc::messages::{HolderVote, Publish, ReadVote};

/// The lookups between two reads of the votes.
const LOOKUP_COUNT: usize = 9;

impl Maintenance {
    /// Runs until a newer descriptor replaces the region, which ends `task`.
    pub(super) async fn find_remainder_descriptor(self: &Arc<Self>, task: &RangeTask) -> ! {
        loop {
            for _ in 0..LOOKUP_COUNT {
                self.ring.start_refresh(&task.route);
                self.sleep_with_jitter(self.timing.max_retry_delay).await;
            }
            self.learn_decided_split(task).await;
        }
    }

    /// An old disk may have forgotten its vote, so a stand-in counts as restored while it awaits witnesses.
    pub fn handle_read_vote(&self, range: &RangeId) -> Option<HolderVote> {
        let is_waiting = self.ring.is_waiting_for_witnesses();
        let missing_witnesses = self.ring.list_missing_witnesses();
        let (role, accepted, needs_witnesses) = self.regions.read_vote(range)?;
        Some(HolderVote {
            role: if needs_witnesses && is_waiting { role.min(Role::Restored) } else { role },
            accepted,
            missing_witnesses: missing_witnesses.filter(|_| needs_witnesses),
        })
    }

    async fn learn_decided_split(self: &Arc<Self>, task: &RangeTask) {
        let parent = &task.route.descriptor;
        let successors = self.ring.get_directory().list_newer(&task.range.rectangle, parent.epoch);
        if !successors.iter().any(|newer| newer.get_generation() == parent.get_generation()) {
            return;
        }
        let read_vote = async |slot: Slot| {
            // A holder that has missed the parent counts once it has adopted it. One that has left the
            // parent names its parts.
            let publication = self.ring.send_control(slot.contact, Publish(vec![parent.clone()]));
            self.ring.learn_descriptors(&publication.await.ok()?);
            let call = self.ring.send_control(slot.contact, ReadVote(task.range.clone()));
            Some((slot, call.await.ok()??))
        };
        let timeout = self.ring.rpc.extend_for_lag(self.timing.failure_timeout);
        let reads =
            parent.slots.map(|slot| self.runtime.run_with_timeout(timeout, read_vote(slot)));
        let votes: Vec<_> = join_all(reads).await.into_iter().flatten().flatten().collect();
        let roles = votes.iter().map(|(slot, vote)| {
            let answered_slots = votes.iter().map(|(slot, _)| slot);
            discount_holder(vote.role, vote.missing_witnesses.as_deref(), answered_slots)
                .for_vote(slot)
        });
        if QuorumRule::DEFAULT.is_met(roles)
            && let Some(split) =
                find_decided_split(votes.into_iter().map(|(_, vote)| vote.accepted))
        {
            tracing::debug!(range = ?task.range, "learned a split from its votes");
            self.ring.learn_descriptors(&split.successors);
        }
    }
}
