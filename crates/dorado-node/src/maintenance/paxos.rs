//! Decides a range's next descriptors: the proposer's side of Paxos.

use std::sync::{Arc, atomic::Ordering};

use dorado_core::{
    Descriptor,
    paxos::{Ballot, Choice, Decree, Proposal, choose_decree},
    quorum::{PAXOS_QUORUM, SLOT_COUNT},
    restore::QuorumRule,
    survey::Reports,
    wire::Added,
};
use dorado_net::TrafficClass;

use super::{Maintenance, retention::find_raised_cutoffs, task::RangeTask};
use crate::{
    quorum::{Round, RoundEvent},
    rpc::{
        Operation,
        messages::{Accept, Message, Prepare, Publish, RangeRequest},
    },
};

impl Maintenance {
    /// Tries once to have `preferred` decided. An earlier proposal may be decided instead.
    pub(super) async fn propose_decree(
        self: &Arc<Self>,
        task: &RangeTask,
        reports: &Reports,
        preferred: Decree,
    ) {
        let own = &task.route.descriptor;
        let voters = QuorumRule::DEFAULT.select_voters(&reports.list_voters(own));
        let operation = Operation::for_maintenance(&self.ring.rpc, TrafficClass::Control);
        let run_phases = async {
            let mut partner = preferred.find_partner(own).cloned();
            let proposal = loop {
                let counter = self.ballot_counter.fetch_add(1, Ordering::Relaxed) + 1;
                let ballot = Ballot {
                    counter,
                    peer: self.ring.get_id(),
                    incarnation: self.ring.incarnation,
                };
                let prepare = Prepare {
                    ballot,
                    partner: partner.clone(),
                    voters: voters.clone(),
                    cutoffs: Added(find_raised_cutoffs(own, &preferred)),
                };
                let promises = self.collect_votes(task, prepare, &operation).await?;
                match choose_decree(own, partner.as_ref(), &promises, &preferred) {
                    Choice::Propose(decree) => break Proposal { ballot, decree },
                    Choice::PreparePartner(other) => partner = Some(other),
                    Choice::Abandon => return None,
                }
            };
            // Up to their promises, the holders may have stored old readings under a longer period.
            if proposal.decree == preferred
                && !Box::pin(self.does_policy_allow_decree(task, reports, &preferred)).await
            {
                return None;
            }
            let successors = proposal.decree.successors.clone();
            self.collect_votes(task, Accept { proposal, voters }, &operation).await?;
            Some(successors)
        };
        if let Ok(Some(successors)) = operation.run(run_phases).await {
            self.announce_decision(own, successors);
        }
    }

    /// Returns 9 votes for `request`, or `None` if a higher ballot or a decision exists, or too many
    /// holders fail. Each vote waits for a commit, so holders that are only slow get their time.
    async fn collect_votes<M, T>(
        self: &Arc<Self>,
        task: &RangeTask,
        request: M,
        operation: &Operation,
    ) -> Option<Vec<T>>
    where
        M: Message<Response = Result<T, Ballot>> + Into<RangeRequest> + 'static,
    {
        let mut round = Round::new(&self.ring, operation, &task.route, "voted", PAXOS_QUORUM);
        round.count_answers_as_progress();
        round.broadcast(request);
        let (start, mut votes) = (self.runtime.now(), Vec::new());
        while votes.len() < PAXOS_QUORUM {
            let timeout = self.ring.rpc.extend_for_lag(self.timing.failure_timeout);
            let Some(event) = self.runtime.run_with_timeout(timeout, round.next_event()).await
            else {
                if SLOT_COUNT - round.get_failed_slots().len() < PAXOS_QUORUM {
                    return None;
                }
                continue;
            };
            match event.ok()? {
                RoundEvent::Answer(_, Ok(vote)) => votes.push(vote),
                RoundEvent::Answer(_, Err(promised)) => {
                    self.ballot_counter.fetch_max(promised.counter, Ordering::Relaxed);
                    // The other proposer needs about this long for each of its two phases.
                    let phase_duration = self.runtime.now() - start;
                    self.runtime.sleep(self.runtime.add_jitter(2 * phase_duration)).await;
                    return None;
                }
                RoundEvent::Failure(_) => {}
            }
        }
        Some(votes)
    }

    /// Shows the decision to the old and the new holders and spares. Adopting it ends the calling task.
    fn announce_decision(
        self: &Arc<Self>,
        previous: &Descriptor,
        successors: Vec<Arc<Descriptor>>,
    ) {
        self.reconfiguration_count.fetch_add(1, Ordering::Relaxed);
        let descriptors = successors.iter().map(|successor| &**successor).chain([previous]);
        let mut contacts: Vec<_> =
            descriptors.flat_map(|descriptor| descriptor.list_members()).collect();
        contacts.sort();
        contacts.dedup();
        let changes = successors[0].slots.iter().zip(&previous.slots).enumerate();
        let changes = changes.filter(|(_, (slot, _))| slot.entry_epoch > previous.epoch);
        let changes = changes.map(|(index, (new, old))| (index, old.contact.id, new.contact.id));
        let count_spares_only_in = |first: &Descriptor, second: &Descriptor| {
            first.spares.iter().filter(|spare| !second.spares.contains(spare)).count()
        };
        tracing::debug!(
            range = ?successors[0].get_rectangle(),
            counters = ?successors[0].counters,
            epoch = successors[0].epoch,
            part_count = successors.len(),
            is_merging = successors[0].is_merging,
            activity = ?successors[0].activity,
            spare_count = successors[0].spares.len(),
            added_spare_count = count_spares_only_in(&successors[0], previous),
            removed_spare_count = count_spares_only_in(previous, &successors[0]),
            replacements = ?changes.collect::<Vec<_>>(),
            "decided a descriptor"
        );
        for contact in contacts.into_iter().filter(|contact| contact.id != self.ring.get_id()) {
            drop(self.ring.send_control(contact, Publish(successors.clone())));
        }
        self.ring.learn_descriptors(&successors);
    }
}
