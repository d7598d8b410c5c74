//! Has other peers call those that this one does not reach, because the fault may be its own.

use std::{sync::Arc, time::Duration};

use dorado_core::{Contact, peer_state::PeerState};
use dorado_net::CallError;
use futures::future::join_all;

use super::Ring;
use crate::rpc::{
    RpcError,
    messages::{CheckPeers, ReadClock},
};

/// The other peers that are asked, apart from possible relays of the checked ones.
const OBSERVER_COUNT: usize = 48;
/// The peers that one request checks.
const MAX_CONTACT_COUNT: usize = 64;

impl Ring {
    pub async fn handle_check_peers(self: &Arc<Self>, request: &CheckPeers) -> Vec<PeerState> {
        let timeout = request.timeout.min(self.timing.maintenance_timeout);
        let check_peer = async |contact: &Contact| {
            let contact = self.get_table().get_record(contact.id).map_or(*contact, |x| x.contact);
            let has_own_address = self.rpc.has_listened(contact);
            let call = self.send_control(contact, ReadClock);
            let failure = match self.runtime.run_with_timeout(timeout, call).await {
                Some(Ok(_) | Err(RpcError::Refused(_))) => return PeerState::Running,
                Some(Err(RpcError::Transport(CallError::Refused(_)))) => PeerState::Undetermined,
                Some(Err(RpcError::Transport(CallError::Absent(_)))) if has_own_address => {
                    PeerState::Stopped
                }
                Some(Err(RpcError::Transport(CallError::Absent(_)))) => PeerState::Absent,
                Some(Err(RpcError::Transport(_))) => PeerState::Silent,
                None if self.is_suspected(contact.id) => PeerState::Silent,
                None => PeerState::Undetermined,
            };
            if self.rpc.has_relayed(contact.id) { PeerState::Detached } else { failure }
        };
        join_all(request.contacts.iter().take(MAX_CONTACT_COUNT).map(check_peer)).await
    }

    /// Returns the state of each of `contacts`, as this peer and several others find it.
    pub async fn check_peers(
        self: &Arc<Self>,
        contacts: &[Contact],
        timeout: Duration,
    ) -> Vec<PeerState> {
        let mut states = Vec::new();
        for contacts in contacts.chunks(MAX_CONTACT_COUNT) {
            // The other half of the timeout is for the round trip to each observer.
            let request = CheckPeers { contacts: contacts.to_vec(), timeout: timeout / 2 };
            let ask_observer = |observer| (observer, self.send_control(observer, request.clone()));
            let calls = self.select_observers(contacts).into_iter().map(ask_observer).collect();
            let mut replies = self.collect_outcomes(calls, timeout).await;
            replies.retain(|reply| {
                !matches!(reply, Some(Err(RpcError::Transport(CallError::Absent(_)))))
            });
            states.extend((0..contacts.len()).map(|index| {
                let observations = replies.iter().map(|reply| match reply {
                    Some(Ok(states)) if states.len() == contacts.len() => states[index],
                    _ => PeerState::Undetermined,
                });
                PeerState::from_observations(&observations.collect::<Vec<_>>())
            }));
        }
        states
    }

    /// Returns the same peers each time, so that a repeated check finds the outcomes of calls that
    /// outlasted the first.
    fn select_observers(&self, contacts: &[Contact]) -> Vec<Contact> {
        let mut observers = vec![self.get_contact()];
        let table = self.get_table();
        let find_address = |contact: &Contact| {
            table.get_record(contact.id).map_or(contact.address, |record| record.contact.address)
        };
        let addresses: Vec<_> = contacts.iter().map(find_address).collect();
        for peer in table.walk_ids().filter(|peer| contacts.iter().all(|other| other.id != peer.id))
        {
            if observers.len() <= OBSERVER_COUNT || addresses.contains(&peer.address) {
                observers.push(peer);
            }
        }
        observers
    }
}
