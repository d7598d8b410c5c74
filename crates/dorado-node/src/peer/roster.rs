//! Lists the peers of an interval of ids, along the tree of the [census](dorado_core::census).
//!
//! A live peer describes itself. An absent one is reported by its gossip partners, which know its
//! invitation and its last answer, and by the peer with the nearest id.

use std::{collections::BTreeMap, time::Duration};

use dorado_core::{Contact, PeerId, census::IdInterval};
use futures::future::join_all;

use super::Peer;
use crate::rpc::messages::{CollectRoster, PeerDetails, Roster, RosterEntry};

impl Roster {
    /// Keeps the better entry of each peer: its own, or else the latest.
    fn add_entries(&mut self, entries: impl IntoIterator<Item = (PeerId, RosterEntry)>) {
        let get_rank = |entry: &RosterEntry| (entry.details.is_some(), entry.last_contact_s);
        for (id, entry) in entries {
            if self.peers.get(&id).is_none_or(|known| get_rank(known) < get_rank(&entry)) {
                self.peers.insert(id, entry);
            }
        }
    }
}

impl Peer {
    /// Returns about `peer_count` peers from the id `start` on, and the start of the next page.
    pub async fn list_peers(&self, start: PeerId, peer_count: usize) -> (Roster, Option<PeerId>) {
        let total_count = self.ring.get_table().estimate_peer_count();
        let (page, next_start) = IdInterval::create_page(start, total_count.div_ceil(peer_count));
        let timeout = self.rpc.timing.census_timeout;
        (self.collect_roster(CollectRoster { page, ids: page, timeout }).await, next_start)
    }

    pub(super) async fn collect_roster(&self, request: CollectRoster) -> Roster {
        let CollectRoster { page, ids, timeout } = request;
        let timeout = timeout.min(self.rpc.timing.census_timeout);
        let own_id = self.ring.get_id();
        if !ids.contains_id(own_id) {
            return self.request_roster(page, ids, timeout).await;
        }
        let (own_ids, other_parts) = self.ring.get_table().divide_ids(ids);
        let requests = other_parts.into_iter().map(|part| self.request_roster(page, part, timeout));
        let parts = join_all(requests).await;
        let peers = BTreeMap::from([(own_id, self.describe_own_peer())]);
        let mut roster = Roster { is_partial: false, peers };
        roster.add_entries(self.list_absent_peers(page, own_ids));
        for part in parts {
            roster.is_partial |= part.is_partial;
            roster.add_entries(part.peers);
        }
        roster
    }

    async fn request_roster(&self, page: IdInterval, ids: IdInterval, timeout: Duration) -> Roster {
        let create_request = |timeout| CollectRoster { page, ids, timeout };
        match self.ask_collectors(ids, timeout, create_request).await {
            Ok(roster) => roster,
            Err(is_empty) => Roster {
                is_partial: !is_empty,
                peers: match is_empty {
                    true => self.list_absent_peers(ids, ids).into_iter().collect(),
                    false => BTreeMap::new(),
                },
            },
        }
    }

    /// Returns the known peers of `silent_ids`, in which no other peer answers, and the gossip partners
    /// within `page` that have failed.
    fn list_absent_peers(
        &self,
        page: IdInterval,
        silent_ids: IdInterval,
    ) -> Vec<(PeerId, RosterEntry)> {
        let records: Vec<(Contact, bool)> = (self.ring.get_table().list_others())
            .filter(|record| page.contains_id(record.contact.id))
            .map(|record| (record.contact, record.is_dead))
            .collect();
        let describe_peer = |(Contact { id, address }, is_dead): (Contact, bool)| {
            let last_answer = self.ring.find_last_answer(id);
            let is_failed_partner =
                last_answer.is_some() && (is_dead || self.ring.is_suspected(id));
            let entry = RosterEntry {
                address,
                invitation: last_answer.and_then(|answer| answer.invitation),
                last_contact_s: last_answer.map(|answer| answer.unix_time_s),
                details: None,
            };
            (is_failed_partner || silent_ids.contains_id(id)).then_some((id, entry))
        };
        records.into_iter().filter_map(describe_peer).collect()
    }

    fn describe_own_peer(&self) -> RosterEntry {
        let contact = self.ring.get_table().get_own_record().contact;
        let load = self.holder.get_load();
        let details = PeerDetails {
            release: env!("CARGO_PKG_VERSION").into(),
            has_store_failed: self.has_store_failed(),
            is_leaving: load.is_leaving,
            used_bytes: self.holder.regions.get_usage().disk_bytes,
            free_bytes: load.free_bytes.unwrap_or(0),
            upload_bytes_per_second: self.ring.get_uplink_rate(),
        };
        RosterEntry {
            address: contact.address,
            invitation: self.rpc.find_invitation(contact.id),
            last_contact_s: Some(self.rpc.runtime.get_unix_time().as_secs()),
            details: Some(details),
        }
    }
}
