//! Decides which of the peers that did not answer may still have their data.
//!
//! Silence, a timeout or a full queue shows nothing: this peer may be slow or partitioned. A peer
//! counts as stopped only if its host says so to a majority of the observers, and none of them
//! reaches it. The operator can assert the same of silent peers, but never of one that answers.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
};

use dorado_core::{
    Contact, PeerId, Rectangle,
    peer_state::PeerState,
    quorum::{PAXOS_QUORUM, SLOT_COUNT},
    recovery::{AbsentPeers, Force},
};
use dorado_runtime::Instant;
use tokio::sync::Mutex;

use super::Recovery;
use crate::{
    RequestError,
    ring::Ring,
    rpc::{RpcError, messages::Refusal},
};

/// Checks of one peer, the second of which finds the outcomes of calls that outlasted the first.
const MAX_CHECK_COUNT: usize = 2;
/// The peers that an error names.
const MAX_NAMED_COUNT: usize = 14;

/// The checks of one request. Many ranges have the same holders.
#[derive(Default)]
pub(super) struct PeerStateCache {
    /// Recent results with their times.
    states: Mutex<BTreeMap<PeerId, (PeerState, Instant)>>,
    /// The peers of each caller that waits for `states`.
    queued_contacts: parking_lot::Mutex<Vec<Weak<[Contact]>>>,
}

/// Fills [`AbsentPeers`] from calls, and reports them.
pub(super) trait CallOutcomes {
    /// Returns the response in `outcome`. Without one it adds `contact`, unless that has answered
    /// that it does not hold the range.
    fn take_response<T>(
        &mut self,
        contact: Contact,
        outcome: Option<Result<T, RpcError>>,
    ) -> Option<T>;

    /// Returns the error for `subject`, which these peers may still have.
    fn create_error(&self, subject: String) -> RequestError;
}

impl CallOutcomes for AbsentPeers {
    fn take_response<T>(
        &mut self,
        contact: Contact,
        outcome: Option<Result<T, RpcError>>,
    ) -> Option<T> {
        match outcome {
            Some(Ok(response)) => return Some(response),
            Some(Err(RpcError::Refused(Refusal::UnknownRange | Refusal::Superseded(_)))) => {}
            // Like a silent peer, a failed store may or may not return with its data.
            Some(Err(RpcError::Refused(Refusal::StorageFailed(_)))) => {
                self.peers.insert(contact.id, (contact, PeerState::Silent));
            }
            _ => self.insert_unanswered(contact),
        }
        None
    }

    fn create_error(&self, subject: String) -> RequestError {
        let describe_peer = |(contact, state): &(Contact, PeerState)| {
            let state = match state {
                PeerState::Running => "is running",
                PeerState::Undetermined => "could not be checked by enough peers",
                _ => "is silent or has a failed store",
            };
            format!("{} at {} {state}", contact.id, contact.address)
        };
        let addresses =
            self.addresses.iter().map(|address| format!("the peer at {address} is silent"));
        let peers: Vec<_> =
            self.peers.values().map(describe_peer).chain(addresses).take(MAX_NAMED_COUNT).collect();
        let has_silent_peer = !self.addresses.is_empty()
            || self.peers.values().any(|(_, state)| *state == PeerState::Silent);
        let advice = match has_silent_peer {
            true => {
                "rule out a network partition, and pass --force (`force=true`) only if the silent \
                 peers will never return"
            }
            false => {
                "free space on full ones and upgrade those of an earlier release, or try again later, \
                 with a longer timeout, or through another peer"
            }
        };
        RequestError::Unavailable(format!(
            "{subject} is not known to be lost, because {} peers may still have its data ({}): {advice}",
            self.count_peers(),
            peers.join("; ")
        ))
    }
}

impl Recovery {
    /// Removes from `peers` those that count as stopped.
    pub(super) async fn remove_stopped_peers(&self, peers: &mut AbsentPeers) {
        let Ring { runtime, timing, .. } = &*self.ring;
        let unanswered = peers.peers.values().filter(|(_, state)| *state != PeerState::Silent);
        let queued: Arc<[Contact]> = unanswered.map(|(contact, _)| *contact).collect();
        self.peer_states.queued_contacts.lock().push(Arc::downgrade(&queued));
        let mut states = self.peer_states.states.lock().await;
        let mut contacts = queued.to_vec();
        drop(queued);
        states.retain(|_, (_, time)| runtime.now() < *time + timing.failure_retention);
        contacts.retain(|contact| !states.contains_key(&contact.id));
        if !contacts.is_empty() {
            self.add_queued_contacts(&mut contacts);
        }
        let start = runtime.now();
        for check_index in 0..MAX_CHECK_COUNT {
            let is_undetermined = |peer: &Contact| states[&peer.id].0 == PeerState::Undetermined;
            if check_index > 0 && contacts.iter().any(is_undetermined) {
                // A short `timeout` ends a check before the observers' calls have failed.
                runtime.sleep_until(start + timing.silence_detection_time).await;
            }
            let checked = self.ring.check_peers(&contacts, self.timeout).await;
            for (contact, state) in contacts.iter().zip(checked) {
                states.insert(contact.id, (state, runtime.now()));
            }
            contacts.retain(|contact| {
                let state = states[&contact.id].0;
                state != PeerState::Running && !self.is_stopped(state)
            });
        }
        if self.force == Force::SilentPeers {
            peers.addresses.clear();
        }
        peers.peers.retain(|id, (_, state)| {
            *state = match *state {
                PeerState::Detached if states[id].0 == PeerState::Stopped => PeerState::Silent,
                PeerState::Detached | PeerState::Undetermined => states[id].0,
                known => known,
            };
            !self.is_stopped(*state)
        });
    }

    /// Adds the peers of all waiting callers to `contacts`, so that one check serves them all. With a
    /// check for each caller, the first results would expire before the last callers could use them.
    fn add_queued_contacts(&self, contacts: &mut Vec<Contact>) {
        let mut ids: BTreeSet<_> = contacts.iter().map(|contact| contact.id).collect();
        let mut queued_contacts = self.peer_states.queued_contacts.lock();
        queued_contacts.retain(|queued| queued.strong_count() > 0);
        for queued in queued_contacts.iter().filter_map(Weak::upgrade) {
            contacts.extend(queued.iter().filter(|contact| ids.insert(contact.id)));
        }
    }

    /// Fails if the holders of `rectangle` may have handed it to peers that no reachable one knows, unless
    /// the request is forced. A closed port shows that a holder has stopped, but not that it had no successor.
    pub(super) fn require_known_holders(
        &self,
        rectangle: &Rectangle,
        may_have_unknown_successor: bool,
    ) -> Result<(), RequestError> {
        if self.force != Force::None || !may_have_unknown_successor {
            return Ok(());
        }
        Err(RequestError::Unavailable(format!(
            "range {rectangle:?} may have moved to unknown peers, because fewer than {} of its last known \
             holders answer with their current data: rule out a network partition, and pass \
             --force=unknown-peers (`force=unknown-peers`) only if this peer reaches every running peer",
            SLOT_COUNT - PAXOS_QUORUM + 1
        )))
    }

    fn is_stopped(&self, state: PeerState) -> bool {
        state == PeerState::Stopped
            || self.force == Force::SilentPeers && state == PeerState::Silent
    }
}
