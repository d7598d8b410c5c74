//! Extends the silence timeout while it mistakes slow peers for dead ones.
//!
//! Each mistake costs new handshakes, gossip and repair, which make more peers slow. A peer that
//! connects again soon after it was found silent shows such a mistake. One peer may simply have
//! paused, so only several distinct ones extend the timeout.

use std::{collections::VecDeque, time::Duration};

use dorado_core::PeerId;
use tokio::time::Instant;

/// How long a silence or a return is remembered, in configured timeouts.
const MEMORY_TIMEOUTS: u32 = 20;
/// Returned peers for each further timeout.
const RETURNS_PER_STEP: usize = 3;
const MAX_FACTOR: usize = 8;
const MAX_PEER_COUNT: usize = 256;

/// Distinct peers and when each was added, oldest first.
#[derive(Default)]
struct RecentPeers(VecDeque<(PeerId, Instant)>);

impl RecentPeers {
    fn insert_peer(&mut self, peer: PeerId) {
        self.remove_peer(peer);
        if self.0.len() == MAX_PEER_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((peer, Instant::now()));
    }

    fn remove_peer(&mut self, peer: PeerId) -> bool {
        let index = self.0.iter().position(|(other, _)| *other == peer);
        index.and_then(|index| self.0.remove(index)).is_some()
    }

    fn expire_peers(&mut self, max_age: Duration) {
        while self.0.pop_front_if(|(_, time)| time.elapsed() > max_age).is_some() {}
    }
}

pub(crate) struct SilenceHistory {
    configured_timeout: Duration,
    silent_peers: RecentPeers,
    returned_peers: RecentPeers,
}

impl SilenceHistory {
    pub fn new(configured_timeout: Duration) -> SilenceHistory {
        let (silent_peers, returned_peers) = Default::default();
        SilenceHistory { configured_timeout, silent_peers, returned_peers }
    }

    pub fn record_silence(&mut self, peer: PeerId) {
        self.silent_peers.insert_peer(peer);
    }

    pub fn record_handshake(&mut self, peer: PeerId) {
        self.silent_peers.expire_peers(self.configured_timeout * MEMORY_TIMEOUTS);
        if self.silent_peers.remove_peer(peer) {
            self.returned_peers.insert_peer(peer);
        }
    }

    /// Returns the silence timeout that applies now.
    pub fn get_timeout(&mut self) -> Duration {
        self.returned_peers.expire_peers(self.configured_timeout * MEMORY_TIMEOUTS);
        let factor = (1 + self.returned_peers.0.len() / RETURNS_PER_STEP).min(MAX_FACTOR);
        self.configured_timeout * factor as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(3);

    #[tokio::test(start_paused = true)]
    async fn only_distinct_silent_peers_that_return_soon_extend_the_timeout() {
        let mut history = SilenceHistory::new(TIMEOUT);
        let peers: Vec<_> = (0..100).map(|index| PeerId([index; 16])).collect();
        peers.iter().for_each(|peer| history.record_handshake(*peer));
        for _ in 0..10 {
            history.record_silence(peers[0]);
            history.record_handshake(peers[0]);
        }
        peers.iter().for_each(|peer| history.record_silence(*peer));
        assert_eq!(history.get_timeout(), TIMEOUT);

        peers[..3].iter().for_each(|peer| history.record_handshake(*peer));
        assert_eq!(history.get_timeout(), 2 * TIMEOUT);
        peers[3..50].iter().for_each(|peer| history.record_handshake(*peer));
        assert_eq!(history.get_timeout(), 8 * TIMEOUT);

        tokio::time::advance(21 * TIMEOUT).await;
        peers[50..].iter().for_each(|peer| history.record_handshake(*peer));
        assert_eq!(history.get_timeout(), TIMEOUT);
    }
}
