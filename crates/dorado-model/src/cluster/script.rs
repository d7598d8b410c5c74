//! The events of a script: operations, restarts and decisions.
//!
//! A survey and its decision are one step. An older survey is the same as an earlier decision that
//! no holder has learned yet, and [`crate::decision`] checks that Paxos decides one successor.

use std::sync::Arc;

use dorado_core::{
    Descriptor, Direction, Epoch, Incarnation, Key, KeyInterval, Rectangle,
    descriptor::EarlierHolder,
    reconfiguration::{Successor, get_merge_floor, merge_ranges},
    region::Role,
    retention::Cutoffs,
    spares::SpareChange,
};

use super::{
    Change, ClusterModel, Event, KEYS, Mutation, SPARE_PEER, State, Step, Transitions,
    client::{Operation, Write},
    history::{ABSENT, Call, History, HistoryEvent, LOST},
    peer::{Peer, Request, list_keys},
    scan::Scan,
};
use crate::{
    descriptors::{create_contact, create_descriptor, get_peer_index},
    interner::Id,
};

impl ClusterModel {
    pub(super) fn advance_script(&mut self, state: &State, output: &mut Transitions) {
        let Some(&event) = self.configuration.script.get(usize::from(state.event_count)) else {
            self.witnesses.insert(super::SCRIPT_FINISHED);
            return;
        };
        let mut next = State { event_count: state.event_count + 1, ..*state };
        match event {
            Event::Put(key) => self.start_write(&mut next, key, false),
            Event::Delete(key) => self.start_write(&mut next, key, true),
            Event::Get(key) => {
                self.start_scan(
                    &mut next,
                    Rectangle::from_key(&KEYS[key].into()),
                    Direction::Forward,
                    None,
                );
            }
            Event::Scan(direction, limit) => {
                self.start_scan(&mut next, Rectangle::default(), direction, limit)
            }
            Event::AwaitOperations => {
                let is_running = |id: &Id| self.clients[*id].operation != Operation::Abandoned;
                if state.clients.iter().flatten().any(is_running) {
                    return;
                }
            }
            Event::AwaitClient(index) if state.clients[index].is_some() => return,
            Event::AwaitClient(_) => {}
            Event::CrashClients => {
                for (index, id) in state.clients.iter().enumerate() {
                    let Some(client) = id.map(|id| self.clients[id]) else { continue };
                    client.round.iter().for_each(|round| self.add_late_request(&mut next, *round));
                    self.set_client(&mut next, index, Operation::Abandoned, None);
                }
            }
            Event::Publish => {
                for id in self.descriptor_lists[state.decided].clone() {
                    for index in 0..state.peers.len() {
                        self.deliver_request(&mut next, index, id, Request::Survey);
                    }
                }
            }
            Event::TakeSnapshot(index) => next.snapshot = Some(state.peers[index]),
            Event::Restart(index) => self.restart_peer(&mut next, index, state.peers[index]),
            Event::RestoreSnapshot(index) => {
                let disk = next.snapshot.take().expect("a script takes a snapshot first");
                self.restart_peer(&mut next, index, disk);
            }
            Event::RestoreInitialDisk(index) => {
                self.restart_peer(&mut next, index, self.initial_peers[index])
            }
            Event::RestoreInitialFiles(index) => {
                let mut restored = self.peers[self.initial_peers[index]].clone();
                restored.disk.flag_regions();
                let disk = self.peers.intern_value(restored);
                self.restart_peer(&mut next, index, disk);
            }
            Event::MoveFiles(index) | Event::ConfirmMove(index) => {
                let mut moved = self.peers[state.peers[index]].clone();
                for region in moved.disk.find_overlapping(&Rectangle::default()) {
                    region.is_restored =
                        event == Event::MoveFiles(index) || region.needs_flag_to_vote(moved.id);
                }
                let disk = self.peers.intern_value(moved);
                self.restart_peer(&mut next, index, disk);
            }
            Event::Lose(index) => {
                // No descriptor names this peer, so it answers no request.
                let disk = self.peers.intern_value(Peer::new(state.peers.len()));
                self.restart_peer(&mut next, index, disk);
            }
            Event::Recover => next.is_unrecoverable = !self.can_recover(next),
            Event::Decide(key, Change::DeclareLoss) => self.declare_loss(&mut next, key),
            Event::Decide(key, change) => {
                // The survey reaches every slot, or all but one.
                for silent_slot in 0..=self.configuration.quorums.slot_count {
                    let decided = self.decide_successor(next, key, change, silent_slot);
                    output.extend(decided.map(|next| (Step::Script, next)));
                }
                return;
            }
        }
        output.push((Step::Script, next));
    }

    fn start_operation(
        &mut self,
        state: &mut State,
        operation: Operation,
        keys: &KeyInterval,
        call: Call,
    ) {
        let index = state.clients.iter().position(Option::is_none);
        let index = index.expect("a script has at most 3 operations in flight");
        self.set_client(state, index, operation, None);
        list_keys(keys.clone().into())
            .for_each(|key| self.record_event(state, index, key, HistoryEvent::Invoke(call)));
    }

    fn start_write(&mut self, state: &mut State, key: usize, is_delete: bool) {
        let write_id = state.event_count;
        let write =
            Write { key: key as u8, write_id, is_delete, counter: None, needs_release: false };
        let call = Call::Write(if is_delete { ABSENT } else { write_id });
        self.start_operation(
            state,
            Operation::Write(write),
            &KeyInterval::from_key(&KEYS[key].into()),
            call,
        );
    }

    fn start_scan(
        &mut self,
        state: &mut State,
        rectangle: Rectangle,
        direction: Direction,
        limit: Option<u32>,
    ) {
        let scan = self.scans.intern_value(Scan::new(rectangle.clone(), direction, limit));
        self.start_operation(
            state,
            Operation::Scan { scan, next: None },
            &rectangle.interval,
            Call::Read,
        );
    }

    fn restart_peer(&mut self, state: &mut State, index: usize, disk: Id) {
        let incarnation = Incarnation(self.peers[state.peers[index]].incarnation.0 + 1);
        let restarted = Peer { incarnation, highest_removed_epoch: 0, ..self.peers[disk].clone() };
        let is_lost = |fragment| restarted.list_fragments().all(|kept| kept != fragment);
        state.loss_count += u8::from(self.peers[state.peers[index]].list_fragments().any(is_lost));
        state.peers[index] = self.peers.intern_value(restarted);
        state.tasks[index] = [None; 2];
    }

    pub(super) fn find_newest_descriptor(&self, state: &State, key: usize) -> Id {
        let has_key = |id: &&Id| self.descriptors[**id].contains_key(KEYS[key].as_bytes());
        *self.descriptor_lists[state.decided].iter().rfind(has_key).expect("ranges tile the keys")
    }

    /// Replaces all decided descriptors. A client of the lost generation is outside the promise.
    fn declare_loss(&mut self, state: &mut State, key: usize) {
        let lost = &self.descriptors[self.find_newest_descriptor(state, key)];
        let mut declared = create_descriptor(Rectangle::default(), lost.get_generation() + 1);
        declared.slots[0].contact = create_contact(SPARE_PEER);
        let declared = self.descriptors.intern_value(Arc::new(declared));
        state.decided = self.descriptor_lists.intern_value(vec![declared]);
        state.histories.fill(self.histories.intern_value(History::new(LOST)));
    }

    pub(super) fn decide_successor(
        &mut self,
        mut state: State,
        key: usize,
        change: Change,
        silent_slot: usize,
    ) -> Option<State> {
        let quorums = self.configuration.quorums;
        let own = self.find_newest_descriptor(&state, key);
        let left =
            if change == Change::Merge { self.find_newest_descriptor(&state, 0) } else { own };
        let needs_all_synced = matches!(change, Change::Purge | Change::Merge);
        let mut roles = Vec::new();
        for index in (0..quorums.slot_count).filter(|index| *index != silent_slot) {
            self.deliver_to_slot(&mut state, index, own, Request::Survey)?;
            let role =
                [own, left].map(|id| self.find_role(&mut state, index, id)).into_iter().min();
            let role = match self.configuration.has_mutation(Mutation::NoJoiningVote) {
                true => role,
                false => role.map(|role| role.for_vote(&self.descriptors[own].slots[index])),
            };
            roles.extend(role.filter(|role| *role == Role::Synced || !needs_all_synced));
        }
        let size = if change == Change::Purge { quorums.slot_count } else { quorums.decision };
        self.configuration.get_quorum_rule(size, quorums.decision).is_met(roles).then_some(())?;
        let cache_key = (state.peers, state.decided, state.event_count, silent_slot);
        if !self.decisions.contains_key(&cache_key) {
            let decided = self.plan_successors(&state, [left, own], key, change, silent_slot).map(
                |successors| {
                    let mut decided = self.descriptor_lists[state.decided].clone();
                    decided.extend(
                        successors.into_iter().map(|next| self.descriptors.intern_value(next)),
                    );
                    self.descriptor_lists.intern_value(decided)
                },
            );
            self.decisions.insert(cache_key, decided);
        }
        if change == Change::Expire {
            let history = self.histories[state.histories[key]].allow_expiry();
            state.histories[key] = self.histories.intern_value(history);
        }
        Some(State { decided: self.decisions[&cache_key]?, ..state })
    }

    fn plan_successors(
        &self,
        state: &State,
        [left, own]: [Id; 2],
        key: usize,
        change: Change,
        silent_slot: usize,
    ) -> Option<Vec<Arc<Descriptor>>> {
        let current = &self.descriptors[own];
        let mut successor = Successor::new(current);
        let (mut settled_counter, mut tombstone_counter) = (u64::MAX, 0);
        for index in
            (0..self.configuration.quorums.slot_count).filter(|index| *index != silent_slot)
        {
            let mut peer = self.peers[state.peers[get_peer_index(current, index)]].clone();
            let region = peer.open_region(current, &self.configuration)?;
            successor.record_holder(index, region.is_named_synced(peer.id), peer.incarnation);
            settled_counter =
                settled_counter.min(region.synced_mark.map_or(0, |mark| mark.settled_counter));
            let entries = list_keys(current.get_rectangle()).filter_map(|key| peer.rows[key].entry);
            let tombstones = entries.filter(|entry| entry.is_tombstone);
            tombstone_counter = tombstones
                .fold(tombstone_counter, |highest, entry| entry.version.counter.max(highest));
        }
        let next = successor.get_descriptor();
        match change {
            Change::Renew => {}
            Change::Reenter => {
                next.slots.iter().any(|slot| slot.entry_epoch == next.epoch).then_some(())?
            }
            Change::RecordSynced => next.is_recorded_synced().then_some(())?,
            Change::Replace(index) => {
                successor.replace_holder(
                    0,
                    create_contact(index),
                    self.peers[state.peers[index]].incarnation,
                );
            }
            Change::Demote => successor.demote_holder(0),
            Change::AddSpare(index) => {
                let spare = EarlierHolder { contact: create_contact(index), slot_index: 0 };
                successor.change_spares(SpareChange::Add(spare));
            }
            Change::Expire => {
                let end = KEYS.get(key + 1).map(|next| Key::from(*next));
                let interval = KeyInterval {
                    start: if key == 0 { Key::default() } else { KEYS[key].into() },
                    end,
                };
                successor.raise_cutoffs(&Cutoffs::from_interval(&interval, 1));
            }
            Change::Delist => successor.delist_earlier_holders(0),
            Change::Split(key) => {
                return Some(successor.finish(&[Key::from(KEYS[key])]).successors);
            }
            Change::Partition => {
                return Some(
                    successor.finish_with_parts(&[], |_| (current.activity, 1)).successors,
                );
            }
            Change::Merge => {
                let mut parents = [left, own].map(|id| self.descriptors[id].clone());
                parents.sort_by_key(|parent| parent.get_rectangle().get_corner());
                if self.configuration.has_mutation(Mutation::MergeWithoutPurge) {
                    parents
                        .iter_mut()
                        .for_each(|parent| Arc::make_mut(parent).floor_epoch = Epoch::MAX);
                }
                if self.configuration.has_mutation(Mutation::MergeKeepsLeftCutoffs) {
                    Arc::make_mut(&mut parents[1]).cutoffs = parents[0].cutoffs.clone();
                }
                return Some(merge_ranges(&parents[0], &parents[1])?.successors);
            }
            Change::Purge => {
                let ranges = (0..KEYS.len()).map(|key| self.find_newest_descriptor(state, key));
                let merge_floors =
                    ranges.map(|other| get_merge_floor(current, &self.descriptors[other]));
                let requested_floor = merge_floors.fold(tombstone_counter, u64::max);
                if self.configuration.has_mutation(Mutation::PurgeWithoutSettling) {
                    settled_counter = u64::MAX;
                }
                successor
                    .set_counters(current.counters.advance_step(requested_floor, settled_counter)?);
            }
            Change::DeclareLoss => unreachable!("no holder votes on a declaration"),
        }
        Some(successor.finish(&[]).successors)
    }
}
