//! The steps of background tasks: Sync, garbage collection, settling, handoff and leaving.
//!
//! A peer runs one Sync and one other task at a time, and may give either up for a task at another
//! descriptor. Adopting a newer descriptor cancels both.

use dorado_core::{Entry, WriteId, read_quorum::PagePurpose, region::Role, row::lacks_fragment};

use super::{
    ClusterModel, Event, Maintenance, Mutation, State, Step, Transitions,
    peer::{Fragment, Request, list_keys},
    round::Round,
};
use crate::{descriptors::get_peer_index, interner::Id};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Job {
    Sync,
    /// Inspects the row of an unreferenced fragment.
    Garbage(Fragment),
    /// Inspects that row again. It has the highest entry that the first inspection found.
    Reinspect(Fragment, Id),
    Settle,
    Handoff(Fragment),
    Leave,
    /// Reads the entries of slot 0 for its spare.
    Mirror,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Task {
    pub job: Job,
    pub round: Round,
}

impl Job {
    fn get_task_index(self) -> usize {
        usize::from(self != Job::Sync)
    }
}

impl ClusterModel {
    fn set_task(&mut self, state: &mut State, owner: usize, job: Job, round: Round) {
        state.tasks[owner][job.get_task_index()] =
            Some(self.tasks.intern_value(Task { job, round }));
    }

    pub(super) fn start_tasks(
        &mut self,
        state: &State,
        owner: usize,
        descriptor: Id,
        output: &mut Transitions,
    ) {
        let [is_syncing, is_maintaining] = state.tasks[owner]
            .map(|task| task.is_some_and(|task| self.tasks[task].round.descriptor == descriptor));
        let mut next = *state;
        if !is_syncing
            && self.deliver_request(&mut next, owner, descriptor, Request::BeginSync).is_some()
        {
            // The first holders of a generation are synced at once.
            let read = Request::Read(Role::Synced);
            if self.deliver_request(&mut next, owner, descriptor, read).is_none() {
                let round = Round::new(descriptor, Request::Read(Role::StandIn));
                self.set_task(&mut next, owner, Job::Sync, round);
            }
            output.push((Step::StartTask { owner: owner as u8, descriptor, job: Job::Sync }, next));
        }
        for &(_, kind) in self
            .configuration
            .maintenance
            .iter()
            .filter(|(peer, _)| *peer == owner && !is_maintaining)
        {
            self.start_maintenance(*state, owner, descriptor, kind, output);
        }
    }

    fn start_maintenance(
        &mut self,
        mut state: State,
        owner: usize,
        id: Id,
        kind: Maintenance,
        output: &mut Transitions,
    ) {
        let read = Request::Read(Role::Synced);
        let first_request = match kind {
            Maintenance::Garbage | Maintenance::Settle => read,
            Maintenance::DropTombstones => Request::DropTombstones,
            Maintenance::Handoff | Maintenance::Leave | Maintenance::Mirror => Request::Survey,
        };
        let previous = state.peers[owner];
        if self.deliver_request(&mut state, owner, id, first_request).is_none() {
            return;
        }
        if kind == Maintenance::Leave
            && self.configuration.counts_predecessors()
            && !self.configuration.has_mutation(Mutation::PredecessorLeaves)
            && self.deliver_request(&mut state, owner, id, Request::ReadPredecessor).is_some()
            && self.find_role(&mut state, 0, id) != Role::Synced
        {
            return;
        }
        // One complete pass per epoch is enough.
        let is_pass_due = kind == Maintenance::Settle && {
            let mut marked = state;
            self.deliver_request(&mut marked, owner, id, Request::MarkSettled);
            marked != state
                && !self.late_requests[state.late_requests].contains(&(id, Request::MarkSettled))
        };
        let (peer, descriptor) = (&self.peers[state.peers[owner]], &self.descriptors[id]);
        let slot_index = descriptor.find_slot(peer.id);
        let is_in_range = |fragment: &Fragment| {
            list_keys(descriptor.get_rectangle()).any(|key| key == fragment.key.into())
        };
        let list_fragments = || peer.list_fragments().filter(is_in_range);
        let jobs: Vec<_> = match kind {
            Maintenance::DropTombstones => {
                if peer.rows != self.peers[previous].rows {
                    self.witnesses.insert("tombstone dropped");
                    let request = first_request;
                    output
                        .push((Step::Local { owner: owner as u8, descriptor: id, request }, state));
                }
                return;
            }
            Maintenance::Garbage => {
                let is_unreferenced = |fragment: &Fragment| {
                    let version = peer.rows[usize::from(fragment.key)].get_version();
                    version
                        .is_none_or(|version| version.write_id != WriteId(fragment.write_id.into()))
                };
                list_fragments()
                    .filter(is_unreferenced)
                    .map(|fragment| (Job::Garbage(fragment), read))
                    .collect()
            }
            Maintenance::Settle if is_pass_due => {
                vec![(Job::Settle, read)]
            }
            Maintenance::Handoff => list_fragments()
                .filter(|fragment| Some(fragment.index.into()) != slot_index)
                .map(|fragment| (Job::Handoff(fragment), Request::Put(fragment)))
                .collect(),
            Maintenance::Leave if slot_index.is_none() => vec![(Job::Leave, Request::Survey)],
            Maintenance::Mirror if descriptor.find_spare(peer.id).is_some() => {
                vec![(Job::Mirror, read)]
            }
            Maintenance::Settle | Maintenance::Leave | Maintenance::Mirror => return,
        };
        let is_delisted =
            descriptor.earlier_holders.iter().all(|earlier| earlier.contact.id != peer.id);
        let has_only_copies =
            peer.disk.find_remainder(descriptor).is_some_and(|region| region.has_only_copies);
        for (job, request) in jobs {
            let mut next = state;
            if let Job::Handoff(fragment) = job
                && has_only_copies
            {
                self.witnesses.insert("copy deleted");
                let request = Request::DeleteFragment(fragment);
                self.deliver_request(&mut next, owner, id, request);
                output.push((Step::Local { owner: owner as u8, descriptor: id, request }, next));
                continue;
            }
            self.set_task(&mut next, owner, job, Round::new(id, request));
            if let Job::Handoff(fragment) = job
                && is_delisted
            {
                self.witnesses.insert("offer by a delisted peer");
                if self.configuration.has_mutation(Mutation::DeleteWhenDelisted) {
                    self.deliver_request(&mut next, owner, id, Request::DeleteFragment(fragment));
                }
            }
            output.push((Step::StartTask { owner: owner as u8, descriptor: id, job }, next));
        }
    }

    pub(super) fn advance_task(
        &mut self,
        state: &State,
        owner: usize,
        task: Id,
        output: &mut Transitions,
    ) {
        let Task { job, round } = self.tasks[task];
        let quorums = self.configuration.quorums;
        let (slot_indexes, minimum_count) = match job {
            Job::Sync => (0..quorums.slot_count, quorums.sync),
            Job::Garbage(_) | Job::Reinspect(..) => (0..quorums.slot_count, quorums.commit),
            Job::Settle => (0..quorums.slot_count, quorums.slot_count),
            Job::Handoff(Fragment { index, .. }) => (index.into()..usize::from(index) + 1, 1),
            Job::Mirror => (0..1, 1),
            Job::Leave => (0..quorums.slot_count, quorums.decision),
        };
        for slot_index in slot_indexes {
            if job == Job::Sync
                && let Some((mut next, round)) =
                    self.record_restored_holder(*state, round, slot_index)
            {
                self.witnesses.insert("restored holder in a Sync quorum");
                self.set_task(&mut next, owner, job, round);
                output.push((Step::deliver("a task's", slot_index, round), next));
            }
            if job == Job::Sync
                && let Some((mut next, round)) =
                    self.advance_predecessor_read(*state, round, slot_index)
            {
                let round = self.merge_replies(round);
                self.set_task(&mut next, owner, job, round);
                output.push((
                    Step::deliver("(for its predecessor) a task's", slot_index, round),
                    next,
                ));
            }
            let Some((mut next, round)) = self.advance_round(*state, round, slot_index) else {
                continue;
            };
            let read = Request::Read(Role::Synced);
            if job == Job::Sync
                && self.deliver_to_slot(&mut { next }, slot_index, round.descriptor, read).is_none()
            {
                self.witnesses.insert("stand-in as a source");
            }
            let is_merged = !matches!(job, Job::Garbage(_) | Job::Reinspect(..));
            let round = if is_merged { self.merge_replies(round) } else { round };
            self.set_task(&mut next, owner, job, round);
            output.push((Step::deliver("a task's", slot_index, round), next));
        }
        let has_quorum = match job {
            Job::Sync => self.configuration.has_read_quorum(PagePurpose::Sync, &round),
            _ => round.get_replies().len() >= minimum_count,
        };
        if has_quorum {
            let mut next = *state;
            next.tasks[owner][job.get_task_index()] = None;
            if job == Job::Sync && self.configuration.script.contains(&Event::ConfirmMove(owner)) {
                self.interrupt_sync(next, owner, round, output);
            }
            self.finish_task_round(&mut next, owner, job, round);
            output.push((Step::FinishRound { owner: owner as u8, job }, next));
        }
    }

    /// Ends a Sync after it has copied the entries, and before it has written its mark.
    fn interrupt_sync(
        &mut self,
        mut state: State,
        owner: usize,
        round: Round,
        output: &mut Transitions,
    ) {
        let newest = self.entries.intern_value(self.find_newest_entries(round.get_replies()));
        let (descriptor, request) = (round.descriptor, Request::CopyEntries(newest));
        if self.deliver_request(&mut state, owner, descriptor, request).is_some() {
            self.witnesses.insert("sync interrupted");
            output.push((Step::Local { owner: owner as u8, descriptor, request }, state));
        }
    }

    pub(super) fn finish_task_round(
        &mut self,
        state: &mut State,
        owner: usize,
        job: Job,
        round: Round,
    ) {
        let newest = self.entries.intern_value(self.find_newest_entries(round.get_replies()));
        let (request, witness) = match (job, round.request) {
            (Job::Sync, _) => (Request::FinishSync(newest), "sync finished"),
            (Job::Handoff(fragment), _) => {
                (Request::DeleteFragment(fragment), "fragment handed off")
            }
            (Job::Mirror, _) => {
                let holder = get_peer_index(&self.descriptors[round.descriptor], 0);
                let rows = self.peers[state.peers[holder]].rows.iter().zip(self.entries[newest]);
                let is_complete = rows.into_iter().all(|(row, entry)| {
                    !entry.is_some_and(|entry| lacks_fragment(&entry, &row.fragments, 0))
                });
                (Request::Mirror(newest, is_complete), "spare updated")
            }
            (Job::Leave, _) => (Request::Leave, "region forgotten"),
            (Job::Garbage(fragment), _) => {
                return self.collect_garbage(state, owner, fragment, None, round);
            }
            (Job::Reinspect(fragment, highest), _) => {
                return self.collect_garbage(state, owner, fragment, Some(highest), round);
            }
            (Job::Settle, Request::Read(_)) => {
                return self.set_task(
                    state,
                    owner,
                    job,
                    Round::new(round.descriptor, Request::Commit(newest)),
                );
            }
            (Job::Settle, _) => {
                return self
                    .add_late_request(state, Round::new(round.descriptor, Request::MarkSettled));
            }
        };
        if self.deliver_request(state, owner, round.descriptor, request).is_some() {
            self.witnesses.insert(witness);
        }
    }

    /// Acts on an inspection. If it is the second, `first_highest` is the first one's highest entry.
    fn collect_garbage(
        &mut self,
        state: &mut State,
        owner: usize,
        fragment: Fragment,
        first_highest: Option<Id>,
        round: Round,
    ) {
        let (quorums, id, key) =
            (self.configuration.quorums, round.descriptor, usize::from(fragment.key));
        let mut answers: Vec<_> =
            round.get_replies().iter().map(|reply| self.entries[*reply][key]).collect();
        let get_version = |entry: Option<Entry>| entry.map(|entry| entry.version);
        answers.sort_by_key(|entry| std::cmp::Reverse(get_version(*entry)));
        for (rank, entry) in answers.iter().flatten().enumerate() {
            let entries = self.intern_entry(fragment.key, *entry);
            self.deliver_request(state, owner, id, Request::Commit(entries));
            if rank + 1 == quorums.commit {
                self.deliver_request(state, owner, id, Request::Release(entries));
            }
        }
        let has_mutation = |mutation| self.configuration.has_mutation(mutation);
        let has_all_answers = first_highest.is_some()
            || answers.len() == quorums.slot_count
            || has_mutation(Mutation::RemoveWithoutAllAnswers);
        let is_recorded = self.descriptors[id].is_recorded_synced()
            || has_mutation(Mutation::RemoveBeforeRecorded);
        let highest = first_highest.map_or(answers[0], |highest| self.entries[highest][key]);
        let is_highest_committed = get_version(answers[quorums.commit - 1]) >= get_version(highest)
            || has_mutation(Mutation::RemoveBeforeHighestCommitted);
        let mut removed = *state;
        self.deliver_request(&mut removed, owner, id, Request::RemovePending(fragment));
        // A fragment that is not removable now does not become so within this epoch.
        if !has_all_answers || !is_recorded || removed == *state {
            return;
        }
        if is_highest_committed {
            *state = removed;
            self.witnesses.insert("pending fragment removed");
            self.witnesses.extend(first_highest.map(|_| "removal after a second inspection"));
        } else if let (None, Some(highest)) = (first_highest, highest) {
            let job = Job::Reinspect(fragment, self.intern_entry(fragment.key, highest));
            self.set_task(state, owner, job, Round::new(id, round.request));
        }
    }

    /// Cancels each task whose peer has adopted a newer descriptor.
    pub(super) fn cancel_stale_tasks(&mut self, state: &mut State) {
        if self.configuration.has_mutation(Mutation::DeleteWithoutFence) {
            return;
        }
        let current = *state;
        for (owner, tasks) in state.tasks.iter_mut().enumerate() {
            for task in tasks {
                task.take_if(|task| {
                    let descriptor = self.tasks[*task].round.descriptor;
                    self.deliver_request(&mut { current }, owner, descriptor, Request::Survey)
                        .is_none()
                });
            }
        }
    }
}
