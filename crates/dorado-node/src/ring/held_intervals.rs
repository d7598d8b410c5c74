//! Finds a peer by its id, and asks it for which keys it has data.
//!
//! Every routing table has the peers nearest to its own in id, so each hop comes nearer to the id.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use dorado_core::{Contact, KeyInterval, PeerId, horizon::compute_id_distance};

use super::Ring;
use crate::rpc::messages::{HeldIntervals, ListHeldIntervals};

/// The contacts in one reply.
const NEAREST_PEER_COUNT: usize = 4;
/// The peers that one search asks, at most.
const MAX_QUERY_COUNT: usize = 16;

impl Ring {
    /// Returns the live peers, this one included, whose ids are nearest to `target`.
    pub fn list_nearest_ids(&self, target: PeerId) -> Vec<Contact> {
        let mut contacts = vec![self.get_contact()];
        contacts.extend(self.get_table().walk_ids());
        contacts.sort_by_key(|contact| compute_id_distance(contact.id, target));
        contacts.truncate(NEAREST_PEER_COUNT);
        contacts
    }

    /// Returns the intervals of the regions of `target`, or `None` unless it lists them within `timeout`.
    pub async fn fetch_held_intervals(
        self: &Arc<Self>,
        target: PeerId,
        timeout: Duration,
    ) -> Option<Vec<KeyInterval>> {
        let mut candidates = self.list_nearest_ids(target);
        let mut queried_peers = BTreeSet::new();
        let search = async {
            while queried_peers.len() < MAX_QUERY_COUNT && !queried_peers.contains(&target) {
                candidates.retain(|contact| !queried_peers.contains(&contact.id));
                let nearest = *(candidates.iter())
                    .min_by_key(|contact| compute_id_distance(contact.id, target))?;
                queried_peers.insert(nearest.id);
                let query = self.send_control(nearest, ListHeldIntervals(target));
                let reply = match nearest.id == target {
                    true => query.await.ok(),
                    false => self.rpc.await_briefly(query).await,
                };
                match reply {
                    Some(HeldIntervals::Listed(intervals)) => return Some(intervals),
                    Some(HeldIntervals::NearestPeers(contacts)) => candidates.extend(contacts),
                    None => {}
                }
            }
            None
        };
        self.runtime.run_with_timeout(timeout, search).await.flatten()
    }
}
