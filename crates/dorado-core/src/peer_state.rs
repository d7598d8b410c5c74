//! What the calls of several observers show about a peer, before its data is given up.

use serde::{Deserialize, Serialize};

/// The fewest observers that must agree.
const MIN_OBSERVER_COUNT: usize = 3;

/// What one call to a peer shows, or the calls of several observers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerState {
    /// It has answered.
    Running,
    /// Its host has answered that it is no longer at an address at which it has listened.
    Stopped,
    /// The call has failed in another way. It may be running beyond a partition.
    Silent,
    /// The call has failed, and the peer has used a relay. Its address then says nothing about it.
    Detached,
    /// The call is still outstanding, or a full queue has refused it.
    Undetermined,
    /// It is not at its address, which the observer cannot tell from that of a relay.
    Absent,
}

impl PeerState {
    /// Returns the conclusion from `observations`, which has one element for each observer that was
    /// asked. One answer of the peer outweighs all failures. A failure counts if a majority saw it.
    pub fn from_observations(observations: &[PeerState]) -> PeerState {
        use PeerState::*;
        let required_count = (observations.len() / 2 + 1).max(MIN_OBSERVER_COUNT);
        let count_state = |state| observations.iter().filter(|other| **other == state).count();
        if count_state(Running) > 0 {
            Running
        } else if count_state(Stopped) > 0
            && count_state(Stopped) + count_state(Absent) >= required_count
            && count_state(Detached) == 0
        {
            Stopped
        } else if observations.len() - count_state(Undetermined) >= required_count {
            Silent
        } else {
            Undetermined
        }
    }
}

#[cfg(test)]
mod tests {
    use super::PeerState::{self, *};

    #[test]
    fn failure_needs_a_majority_of_at_least_three_and_no_answer() {
        let cases: [(&[PeerState], PeerState); 8] = [
            (&[Stopped, Absent, Absent, Undetermined], Stopped),
            (&[Absent, Absent, Absent], Silent),
            (&[Stopped, Stopped, Stopped, Undetermined], Stopped),
            (&[Stopped, Stopped, Stopped, Running], Running),
            (&[Stopped, Stopped, Stopped, Detached], Silent),
            (&[Stopped, Stopped, Silent, Silent], Silent),
            (&[Stopped, Stopped], Undetermined),
            (&[Silent, Silent, Silent, Undetermined, Undetermined, Undetermined], Undetermined),
        ];
        for (observations, expected) in cases {
            assert_eq!(PeerState::from_observations(observations), expected, "{observations:?}");
        }
    }
}
