//! Finds the candidates for the slots of a descriptor that has no predecessor.
//!
//! The routing table may lack running peers: new ones may have joined only each other, and returned
//! ones may not have refuted their deaths yet. A probe may also fail on a connection that broke earlier.

use std::collections::BTreeSet;

use dorado_core::{
    Contact, Incarnation,
    placement::{Candidate, take_best_candidate},
    quorum::SLOT_COUNT,
};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

use super::Recovery;
use crate::rpc::messages::Probe;

/// Other peers that are probed for 14 slots, so that several zones are among them.
const MAX_CANDIDATE_COUNT: usize = 4 * SLOT_COUNT;

/// Returns 14 of `candidates`, or their number if there are too few.
pub(super) fn choose_holders(
    mut candidates: Vec<Candidate>,
) -> Result<[(Contact, Incarnation); SLOT_COUNT], usize> {
    let candidate_count = candidates.len();
    let mut holders = Vec::new();
    let mut loads = Vec::new();
    while holders.len() < SLOT_COUNT
        && let Some((contact, load)) = take_best_candidate(&mut candidates, &loads, 0)
    {
        holders.push((contact, load.incarnation));
        loads.push(load);
    }
    holders.try_into().map_err(|_| candidate_count)
}

impl Recovery {
    /// Waits for each probed peer, because the descriptor may need every one of them. While fewer than
    /// 14 have answered, it searches for more peers and repeats the failed probes. It ends at `timeout`.
    pub(super) async fn probe_random_peers(&self) -> Vec<Candidate> {
        let interval = self.ring.timing.gossip_interval;
        let mut candidates = Vec::new();
        let mut probes = FuturesUnordered::new();
        // The peers that have answered, or whose probe is outstanding.
        let mut probed_peers = BTreeSet::new();
        let search = async {
            while candidates.len() < SLOT_COUNT {
                let contacts = self.ring.sample_peers(MAX_CANDIDATE_COUNT);
                let has_all_known_peers = contacts.len() < MAX_CANDIDATE_COUNT;
                for contact in [self.ring.get_contact()].into_iter().chain(contacts) {
                    if probed_peers.len() <= MAX_CANDIDATE_COUNT && probed_peers.insert(contact.id)
                    {
                        let probe = self.ring.send_control(contact, Probe::default());
                        probes.push(probe.map(move |result| (contact, result)));
                    }
                }
                let collect_answers = async {
                    while let Some((contact, result)) = probes.next().await {
                        match result {
                            Ok(reply) => candidates.push((contact, reply.load)),
                            Err(_) => _ = probed_peers.remove(&contact.id),
                        }
                    }
                    if candidates.len() < SLOT_COUNT {
                        std::future::pending::<()>().await;
                    }
                };
                self.ring.runtime.run_with_timeout(interval, collect_answers).await;
                if candidates.len() < SLOT_COUNT && has_all_known_peers {
                    self.ring.request_peer_search();
                }
            }
            while let Some((contact, result)) = probes.next().await {
                candidates.extend(result.map(|reply| (contact, reply.load)));
            }
        };
        self.ring.runtime.run_with_timeout(self.timeout, search).await;
        // The order of the answers would prefer the nearest peers among equal candidates.
        let count = candidates.len();
        self.ring.runtime.sample_items(candidates, count)
    }
}
