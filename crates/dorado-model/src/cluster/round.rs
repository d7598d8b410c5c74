//! Rounds: one request to the holders of one descriptor, delivered to one holder per step.

use dorado_core::{Entry, SlotSet, read_quorum::Tally, region::Role};

use super::{
    ClusterModel, Mutation, State,
    peer::{Entries, Request},
};
use crate::{
    descriptors::{MAX_SLOT_COUNT, get_peer_index},
    interner::Id,
};

const NO_REPLY: Id = Id::MAX;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Round {
    pub descriptor: Id,
    pub request: Request,
    /// A bit for each slot that has replied.
    answered_slots: u8,
    /// The same for the slots that have refused because they are restored.
    restored_slots: u8,
    /// The joining slots that have refused. Any reply for one of them is from its predecessor.
    joining_slots: u8,
    /// Sorted, because no rule depends on which slot sent which reply.
    replies: [Id; MAX_SLOT_COUNT],
}

impl Round {
    pub fn new(descriptor: Id, request: Request) -> Round {
        Round {
            descriptor,
            request,
            answered_slots: 0,
            restored_slots: 0,
            joining_slots: 0,
            replies: [NO_REPLY; MAX_SLOT_COUNT],
        }
    }

    pub fn get_replies(&self) -> &[Id] {
        &self.replies[..self.answered_slots.count_ones() as usize]
    }

    /// Returns the responses for [`dorado_core::read_quorum::ReadRule`]. A holder that has not
    /// responded may be unreachable. A reply counts as one from a stand-in if `accepts_stand_ins`.
    pub fn get_tally(&self, slot_count: usize, accepts_stand_ins: bool) -> Tally {
        let convert = |bits: u8| {
            SlotSet::from_predicate(|index| index < slot_count && bits >> index & 1 == 1)
        };
        let answered = convert(self.answered_slots & !self.joining_slots);
        let stand_ins = if accepts_stand_ins { answered } else { SlotSet::EMPTY };
        Tally {
            synced: answered - stand_ins,
            stand_ins,
            restored: convert(self.restored_slots),
            predecessors: convert(self.answered_slots & self.joining_slots),
            unreachable: convert(!self.answered_slots),
        }
    }

    fn add_reply(mut self, slot_index: usize, reply: Id) -> Round {
        self.answered_slots |= 1 << slot_index;
        self.restored_slots &= !(1 << slot_index);
        self.replies[MAX_SLOT_COUNT - 1] = reply;
        self.replies.sort_unstable();
        self
    }

    /// Returns this round with its replies, at another `descriptor`.
    pub fn replace_descriptor(self, descriptor: Id) -> Round {
        Round { descriptor, ..self }
    }
}

impl ClusterModel {
    /// Shows `descriptor` to a peer and runs its handler. A refusal leaves `state` unchanged.
    pub(super) fn deliver_request(
        &mut self,
        state: &mut State,
        peer_index: usize,
        descriptor: Id,
        request: Request,
    ) -> Option<Id> {
        let peer = &mut state.peers[peer_index];
        let outcome = self.outcomes.entry((*peer, descriptor, request)).or_insert_with(|| {
            let mut edited = self.peers[*peer].clone();
            let descriptor = &self.descriptors[descriptor];
            let reply =
                edited.handle_request(descriptor, request, &self.entries, &self.configuration)?;
            Some((self.peers.intern_value(edited), self.entries.intern_value(reply)))
        });
        let (edited, reply) = (*outcome)?;
        *peer = edited;
        Some(reply)
    }

    pub(super) fn deliver_to_slot(
        &mut self,
        state: &mut State,
        slot_index: usize,
        descriptor: Id,
        request: Request,
    ) -> Option<Id> {
        let peer_index = get_peer_index(&self.descriptors[descriptor], slot_index);
        self.deliver_request(state, peer_index, descriptor, request)
    }

    /// Shows `descriptor` to the holder of `slot_index`, and returns its role there.
    pub(super) fn find_role(
        &mut self,
        state: &mut State,
        slot_index: usize,
        descriptor: Id,
    ) -> Role {
        let has_role = |role: &Role| {
            self.deliver_to_slot(state, slot_index, descriptor, Request::Read(*role)).is_some()
        };
        [Role::Synced, Role::StandIn, Role::Restored]
            .into_iter()
            .find(has_role)
            .unwrap_or(Role::Unsynced)
    }

    /// Returns the state and the round after a restored holder has refused `round`, if that is new.
    pub(super) fn record_restored_holder(
        &mut self,
        mut state: State,
        mut round: Round,
        slot_index: usize,
    ) -> Option<(State, Round)> {
        let is_new = (round.answered_slots | round.restored_slots) & 1 << slot_index == 0;
        (is_new && self.find_role(&mut state, slot_index, round.descriptor) == Role::Restored)
            .then_some(())?;
        round.restored_slots |= 1 << slot_index;
        Some((state, round))
    }

    /// Returns the state and the round after a reply from `slot_index`, if it gives a new one.
    pub(super) fn advance_round(
        &mut self,
        mut state: State,
        mut round: Round,
        slot_index: usize,
    ) -> Option<(State, Round)> {
        (round.answered_slots & 1 << slot_index == 0).then_some(())?;
        let reply =
            self.deliver_to_slot(&mut state, slot_index, round.descriptor, round.request)?;
        round.joining_slots &= !(1 << slot_index);
        Some((state, round.add_reply(slot_index, reply)))
    }

    /// Returns the state and the round of a Sync after the next step towards the predecessor of
    /// `slot_index`: the refusal of the slot's holder, and then the predecessor's reply.
    pub(super) fn advance_predecessor_read(
        &mut self,
        mut state: State,
        mut round: Round,
        slot_index: usize,
    ) -> Option<(State, Round)> {
        let (configuration, id) = (self.configuration, round.descriptor);
        let predecessors: Vec<_> = self.descriptors[id].list_predecessors(slot_index).collect();
        if predecessors.is_empty()
            || round.answered_slots & 1 << slot_index != 0
            || !configuration.counts_predecessors()
        {
            return None;
        }
        if round.joining_slots & 1 << slot_index == 0 {
            self.deliver_to_slot(&mut state, slot_index, id, Request::Survey)?;
            round.joining_slots |= 1 << slot_index;
            let is_refused = self.find_role(&mut state, slot_index, id) == Role::Unsynced
                || configuration.has_mutation(Mutation::PredecessorOfSyncedHolder);
            return is_refused.then_some((state, round));
        }
        for contact in predecessors {
            // A lost peer does not answer.
            let index = state.peers.iter().position(|peer| self.peers[*peer].id == contact.id)?;
            if let Some(reply) =
                self.deliver_request(&mut state, index, id, Request::ReadPredecessor)
            {
                self.witnesses.insert("predecessor as a source");
                let reply = match configuration.has_mutation(Mutation::IgnorePredecessorEntries) {
                    true => self.entries.intern_value(Entries::default()),
                    false => reply,
                };
                return Some((state, round.add_reply(slot_index, reply)));
            }
        }
        None
    }

    /// Lets the request of an ended `round` reach any holder later, any number of times.
    pub(super) fn add_late_request(&mut self, state: &mut State, round: Round) {
        if !matches!(round.request, Request::Read(_) | Request::Store { write_id: None, .. }) {
            let mut late_requests = self.late_requests[state.late_requests].clone();
            late_requests.insert((round.descriptor, round.request));
            state.late_requests = self.late_requests.intern_value(late_requests);
        }
    }

    /// Replaces each reply with the highest entries so far, for a round that needs no more.
    pub(super) fn merge_replies(&mut self, mut round: Round) -> Round {
        let replies = round.get_replies();
        let reply_count = replies.len();
        if replies.first() != replies.last() {
            let newest = self.entries.intern_value(self.find_newest_entries(replies));
            round.replies[..reply_count].fill(newest);
        }
        round
    }

    /// Returns the highest entry of each key among `replies`.
    pub(super) fn find_newest_entries(&self, replies: &[Id]) -> Entries {
        std::array::from_fn(|key| {
            let entries = replies.iter().filter_map(|reply| self.entries[*reply][key]);
            entries.max_by_key(|entry| entry.version)
        })
    }

    pub(super) fn intern_entry(&mut self, key: u8, entry: Entry) -> Id {
        let mut entries = Entries::default();
        entries[usize::from(key)] = Some(entry);
        self.entries.intern_value(entries)
    }
}
