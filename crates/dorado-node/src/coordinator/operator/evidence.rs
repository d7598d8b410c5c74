//! Decides which of the peers that did not answer may still have their data.
//!
//! Silence, a timeout or a full queue shows nothing: this peer may be slow or partitioned. A peer
//! counts as stopped only if its host says so to a majority of the observers, and none of them
//! reaches it. The operator can assert the same of silent peers, but never of one that answers.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use dorado_core::{Contact, Descriptor, PeerId, peer_state::PeerState};
use dorado_runtime::Instant;
use tokio::sync::Mutex;

use crate::{
    RequestError,
    ring::{Ring, SilentAddressCache},
    rpc::{RpcError, messages::Refusal},
};

/// Checks of one peer, the second of which finds the outcomes of calls that outlasted the first.
const MAX_CHECK_COUNT: usize = 2;
/// The peers that an error names.
const MAX_NAMED_COUNT: usize = 14;

/// The checks of one request that discards data.
pub struct Evidence {
    pub(super) ring: Arc<Ring>,
    pub(super) timeout: Duration,
    /// True if the operator asserts that silent peers and failed stores will not return.
    pub(super) is_forced: bool,
    /// Recent results with their times. Many ranges have the same holders.
    states: Mutex<BTreeMap<PeerId, (PeerState, Instant)>>,
    /// The peers of each caller that waits for `states`.
    queued_contacts: parking_lot::Mutex<Vec<Weak<[Contact]>>>,
    pub(super) address_cache: SilentAddressCache,
}

/// The peers that did not answer with their data, and the silent addresses of peers with unknown ids.
#[derive(Clone, Default)]
pub(super) struct MissingPeers(BTreeMap<PeerId, (Contact, PeerState)>, BTreeSet<SocketAddr>);

impl MissingPeers {
    pub fn insert_unanswered(&mut self, contact: Contact) {
        self.0.entry(contact.id).or_insert((contact, PeerState::Undetermined));
    }

    pub fn insert_silent_addresses(&mut self, addresses: &BTreeSet<SocketAddr>) {
        self.1.extend(addresses);
    }

    pub fn get_silent_addresses(&self) -> &BTreeSet<SocketAddr> {
        &self.1
    }

    /// Returns the response in `outcome`. Without one it adds `contact`, unless that has answered
    /// that it does not hold the range.
    pub fn take_response<T>(
        &mut self,
        contact: Contact,
        outcome: Option<Result<T, RpcError>>,
    ) -> Option<T> {
        match outcome {
            Some(Ok(response)) => return Some(response),
            Some(Err(RpcError::Refused(Refusal::UnknownRange | Refusal::Superseded(_)))) => {}
            // Like a silent peer, a failed store may or may not return with its data.
            Some(Err(RpcError::Refused(Refusal::StorageFailed(_)))) => {
                self.0.insert(contact.id, (contact, PeerState::Silent));
            }
            _ => self.insert_unanswered(contact),
        }
        None
    }

    /// Marks the unanswered holders and spares of `descriptor` that share an address, as the clients of a relay do.
    /// A closed port there shows only that the relay has stopped.
    pub fn mark_relayed_holders(&mut self, descriptor: &Descriptor) {
        let contacts = descriptor.list_members();
        let contacts: Vec<_> = contacts.filter(|contact| self.contains_peer(contact.id)).collect();
        for contact in &contacts {
            if contacts.iter().any(|other| other.address == contact.address && other != contact)
                && let Some((_, state @ PeerState::Undetermined)) = self.0.get_mut(&contact.id)
            {
                *state = PeerState::Detached;
            }
        }
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        self.0.remove(&peer);
    }

    pub fn contains_peer(&self, peer: PeerId) -> bool {
        self.0.contains_key(&peer)
    }

    /// Returns true if `peer` is among these, and has not answered that its store has failed.
    pub fn is_unanswered(&self, peer: PeerId) -> bool {
        self.0.get(&peer).is_some_and(|(_, state)| *state != PeerState::Silent)
    }

    pub fn count_peers(&self) -> usize {
        self.0.len() + self.1.len()
    }

    /// Returns the error for `subject`, which these peers may still have.
    pub fn create_error(&self, subject: String) -> RequestError {
        let describe_peer = |(contact, state): &(Contact, PeerState)| {
            let state = match state {
                PeerState::Running => "is running",
                PeerState::Undetermined => "could not be checked by enough peers",
                _ => "is silent or has a failed store",
            };
            format!("{} at {} {state}", contact.id, contact.address)
        };
        let addresses = self.1.iter().map(|address| format!("the peer at {address} is silent"));
        let peers: Vec<_> =
            self.0.values().map(describe_peer).chain(addresses).take(MAX_NAMED_COUNT).collect();
        let has_silent_peer =
            !self.1.is_empty() || self.0.values().any(|(_, state)| *state == PeerState::Silent);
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

impl Evidence {
    pub fn new(ring: Arc<Ring>, is_forced: bool, timeout: Duration) -> Evidence {
        Evidence {
            ring,
            timeout,
            is_forced,
            states: Mutex::default(),
            queued_contacts: Default::default(),
            address_cache: SilentAddressCache::default(),
        }
    }

    /// Removes from `peers` those that count as stopped.
    pub(super) async fn remove_stopped_peers(&self, peers: &mut MissingPeers) {
        let Ring { runtime, timing, .. } = &*self.ring;
        let unanswered = peers.0.values().filter(|(_, state)| *state != PeerState::Silent);
        let queued: Arc<[Contact]> = unanswered.map(|(contact, _)| *contact).collect();
        self.queued_contacts.lock().push(Arc::downgrade(&queued));
        let mut states = self.states.lock().await;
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
        if self.is_forced {
            peers.1.clear();
        }
        peers.0.retain(|id, (_, state)| {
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
        let mut queued_contacts = self.queued_contacts.lock();
        queued_contacts.retain(|queued| queued.strong_count() > 0);
        for queued in queued_contacts.iter().filter_map(Weak::upgrade) {
            contacts.extend(queued.iter().filter(|contact| ids.insert(contact.id)));
        }
    }

    fn is_stopped(&self, state: PeerState) -> bool {
        state == PeerState::Stopped || self.is_forced && state == PeerState::Silent
    }
}
