//! Remembers whose the gossip partners are, and when they last gossiped, for the list of peers.

use dorado_core::PeerId;
use dorado_net::KeyId;

use super::Ring;

/// The partners that are remembered.
pub(super) const LAST_ANSWER_CAPACITY: usize = 256;

#[derive(Clone, Copy)]
pub struct LastAnswer {
    pub invitation: Option<KeyId>,
    pub unix_time_s: u64,
}

impl Ring {
    pub fn record_gossip_answer(&self, peer: PeerId) {
        let invitation =
            self.rpc.find_invitation(peer).or_else(|| self.find_last_answer(peer)?.invitation);
        let unix_time_s = self.runtime.get_unix_time().as_secs();
        self.last_answers.lock().insert(peer, LastAnswer { invitation, unix_time_s });
        if let Some(round_trip) = self.rpc.find_round_trip(peer) {
            self.rpc.forwarding.policy.lock().record_round_trip(round_trip);
        }
    }

    pub fn find_last_answer(&self, peer: PeerId) -> Option<LastAnswer> {
        self.last_answers.lock().get(&peer).copied()
    }
}
