//! Lets a peer find out from others that its disk is older than one on which it has run.
//!
//! A peer's witnesses are its nearest ring neighbours. It tells them when its log has advanced, and they
//! store the highest position. Gossip and surveys carry positions too. Each answer of a witness has what
//! it knows of the peer's other processes, and a restarted peer waits for those answers before it stands in.

use std::{collections::BTreeSet, net::SocketAddr, sync::Arc};

use dorado_core::{Contact, Descriptor, PeerId, packing, wire::Added};
use dorado_net::{Destination, TrafficClass};
use dorado_runtime::Instant;
use dorado_storage::LogPosition;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::{
    Ring,
    seen_positions::{SavedPosition, SeenPosition, SeenPositions, Subject},
};
use crate::rpc::{
    Encoded,
    messages::{Publish, RecallPosition, RecalledPositions, ShownPosition},
};

pub const WITNESS_RECORD_NAME: &[u8] = b"witnesses";
/// More than the other holders of a range, so that some witnesses hold no slot in it.
const WITNESS_COUNT: usize = 16;
/// The present and former witnesses whose own positions are stored.
const SAVED_POSITION_COUNT: usize = 3 * WITNESS_COUNT;
/// The loss budget. More silent witnesses than this are awaited for longer.
const MAX_LOST_WITNESS_COUNT: usize = 2;
/// Records of an earlier process can outrank this peer's a few times. Only a running one goes on.
const MAX_CONFLICT_COUNT: u32 = 3;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct SavedWitnesses {
    pub contacts: Vec<Contact>,
    pub positions: Vec<SavedPosition>,
}

/// One of this peer's witnesses.
#[derive(Clone)]
struct WitnessLink {
    contact: Contact,
    /// The sort key of the last position that it has confirmed.
    confirmed_key: (u64, LogPosition),
    /// True if it was a witness of the last process, and has not answered this one.
    is_awaited: bool,
    /// When the last call ended, or `None` while one is in flight.
    idle_time: Option<Instant>,
    /// When it was last among the live neighbours.
    live_time: Instant,
}

impl WitnessLink {
    fn new(contact: Contact, is_awaited: bool, now: Instant) -> WitnessLink {
        let confirmed_key = Default::default();
        WitnessLink { contact, confirmed_key, is_awaited, idle_time: Some(now), live_time: now }
    }
}

pub struct Witness {
    positions: SeenPositions,
    links: Vec<WitnessLink>,
    /// True while this process must not stand in, because a witness may still reveal its disk as old.
    is_waiting: bool,
    /// When this process joined the ring, or an awaited witness last answered.
    progress_time: Option<Instant>,
    next_save_time: Instant,
    /// The version of this peer's ring record at the last tick. A second process with its key raises it.
    record_version: u64,
    saved: SavedWitnesses,
    /// The peers that have told this process what they remember.
    answered_peers: BTreeSet<PeerId>,
    /// The remembered addresses that have neither answered nor failed yet.
    pending_addresses: Vec<SocketAddr>,
}

impl Witness {
    pub fn new(
        remembered_addresses: &[SocketAddr],
        saved: SavedWitnesses,
        now: Instant,
    ) -> Witness {
        Witness {
            positions: SeenPositions::new(&saved.positions),
            links: saved
                .contacts
                .iter()
                .map(|&contact| WitnessLink::new(contact, true, now))
                .collect(),
            is_waiting: !saved.contacts.is_empty(),
            progress_time: None,
            next_save_time: now,
            record_version: 0,
            saved,
            answered_peers: BTreeSet::new(),
            pending_addresses: remembered_addresses.to_vec(),
        }
    }

    fn count_awaited(&self) -> usize {
        self.links.iter().filter(|link| link.is_awaited).count()
    }

    /// Records the answer of `peer_id` to `shown`.
    fn record_answer(
        &mut self,
        peer_id: PeerId,
        shown: ShownPosition,
        is_current: bool,
        now: Instant,
    ) {
        self.answered_peers.insert(peer_id);
        let Some(link) = self.links.iter_mut().find(|link| link.contact.id == peer_id) else {
            return;
        };
        link.confirmed_key = link.confirmed_key.max(shown.get_sort_key());
        if std::mem::take(&mut link.is_awaited) {
            self.progress_time = Some(now);
            self.is_waiting &= !is_current && self.count_awaited() > 0;
        }
    }

    /// Returns the record for the store. It keeps the positions of former witnesses, which may be stopped.
    fn create_record(&mut self) -> SavedWitnesses {
        let mut contacts: Vec<_> = self.links.iter().map(|link| link.contact).collect();
        contacts.sort();
        let former_ids = self.saved.positions.iter().map(|saved| saved.origin.peer_id);
        let former_ids = former_ids.filter(|id| contacts.iter().all(|contact| contact.id != *id));
        let ids = contacts.iter().map(|contact| contact.id).chain(former_ids);
        let positions = ids.filter_map(|id| self.positions.get_highest_position(id));
        SavedWitnesses { positions: positions.take(SAVED_POSITION_COUNT).collect(), contacts }
    }
}

impl Ring {
    pub fn record_shown_position(&self, shown: ShownPosition) {
        self.witness.lock().positions.record_position(shown);
    }

    pub fn handle_recall_position(
        &self,
        RecallPosition(shown): RecallPosition,
    ) -> RecalledPositions {
        let witness = &mut *self.witness.lock();
        let is_other = |seen: &&SeenPosition| seen.shown.incarnation != shown.incarnation;
        let in_lineage = witness.positions.list_positions(Subject::Lineage(shown.lineage_id));
        let of_lineage = in_lineage.iter().find(is_other).map(|seen| seen.shown);
        let peer = shown.origin.0.map(|origin| Subject::Peer(origin.peer_id));
        let known = peer.map_or(&[][..], |peer| witness.positions.list_positions(peer));
        // A process whose memory was rolled back too has shown higher positions itself.
        let of_peer =
            known.iter().filter(|seen| is_other(seen) || seen.shown.position > shown.position);
        let has_received = known.iter().filter(is_other).any(|seen| seen.is_received);
        let reply = RecalledPositions {
            of_lineage: of_lineage.map(|other| ShownPosition { origin: Added(None), ..other }),
            of_peer: Added(Some(of_peer.map(|seen| seen.shown).collect())),
            is_current: Added(Some(has_received && !witness.is_waiting)),
        };
        witness.positions.record_position(shown);
        reply
    }

    /// Returns true until every witness of the last process has answered, one has that outlived that
    /// process, or the others have been silent for too long.
    pub fn is_waiting_for_witnesses(&self) -> bool {
        self.witness.lock().is_waiting
    }

    /// Calls the witnesses that are awaited or lack this peer's position, and saves what has changed.
    pub(super) fn update_witnesses(self: &Arc<Self>) {
        let (now, has_joined) = (self.runtime.now(), self.has_joined());
        let key = self.local_store.get_position_with_origin().get_sort_key();
        if self.get_table().get_conflict_count() > MAX_CONFLICT_COUNT {
            self.local_store.report_duplicate();
        }
        let version = self.get_table().get_own_record().version;
        let mut witness = self.witness.lock();
        let may_have_clone = std::mem::replace(&mut witness.record_version, version) != version;
        if witness.is_waiting && has_joined {
            let timeout = match witness.count_awaited() {
                ..=MAX_LOST_WITNESS_COUNT => self.timing.min_witness_timeout,
                _ => self.timing.max_witness_timeout,
            };
            witness.is_waiting = now < *witness.progress_time.get_or_insert(now) + timeout;
        }
        let is_waiting = witness.is_waiting;
        let is_due = |link: &&WitnessLink| {
            let interval = match link.confirmed_key {
                _ if link.is_awaited && is_waiting => Default::default(),
                confirmed_key if confirmed_key >= key => return false,
                (rank, _) if rank < key.0 || may_have_clone => self.timing.max_retry_delay,
                _ => self.timing.witness_update_interval,
            };
            link.idle_time.is_some_and(|time| now >= time + interval)
        };
        let due: Vec<_> = witness.links.iter().filter(is_due).map(|link| link.contact).collect();
        let is_save_due = now >= witness.next_save_time;
        drop(witness);
        for contact in due.into_iter().filter(|x| is_waiting || !self.is_suspected(x.id)) {
            self.start_witness_call(contact);
        }
        if !is_waiting && (self.choose_witnesses() || is_save_due) {
            self.save_witnesses();
        }
    }

    fn start_witness_call(self: &Arc<Self>, contact: Contact) {
        let set_idle_time = move |ring: &Ring, idle_time| {
            let links = &mut ring.witness.lock().links;
            let links = links.iter_mut().filter(|link| link.contact.id == contact.id);
            links.for_each(|link| link.idle_time = idle_time);
        };
        set_idle_time(self, None);
        let contact =
            self.get_table().get_record(contact.id).map_or(contact, |known| known.contact);
        let ring = self.clone();
        self.runtime.spawn(async move {
            ring.consult_witness(contact.into()).await;
            set_idle_time(&ring, Some(ring.runtime.now()));
        });
    }

    /// Takes the live neighbours as witnesses, and returns true if there are more witnesses than before.
    /// Stopped ones fill the list for a while, or the last peer of a network to stop would await none.
    fn choose_witnesses(&self) -> bool {
        let (neighbours, now) = (self.list_neighbours(WITNESS_COUNT), self.runtime.now());
        let links = &mut self.witness.lock().links;
        let previous_count = links.len();
        for contact in neighbours {
            match links.iter_mut().find(|link| link.contact.id == contact.id) {
                Some(link) => (link.contact, link.live_time) = (contact, now),
                None => links.push(WitnessLink::new(contact, false, now)),
            }
        }
        links.retain(|link| now < link.live_time + self.timing.witness_retention);
        links.sort_by_key(|link| std::cmp::Reverse(link.live_time));
        links.truncate(WITNESS_COUNT);
        links.len() > previous_count
    }

    /// Saves the witnesses and their positions, if they have changed.
    pub(super) fn save_witnesses(&self) {
        let mut witness = self.witness.lock();
        witness.next_save_time = self.runtime.now() + self.timing.witness_save_interval;
        let record = witness.create_record();
        if record != witness.saved
            && self.local_store.write_unshown_record(WITNESS_RECORD_NAME, packing::encode(&record))
        {
            witness.saved = record;
        }
    }

    /// Shows `destination` this peer's position, and checks the disk against what it remembers.
    async fn consult_witness(&self, destination: Destination) {
        let shown = self.local_store.get_position_with_origin();
        let has_answered =
            destination.peer.is_some_and(|id| self.witness.lock().answered_peers.contains(&id));
        let request = Encoded::for_peer(RecallPosition(shown));
        let call = self.rpc.call_destination(destination, &request, TrafficClass::Control, None);
        let reply = self.runtime.run_with_timeout(self.timing.failure_timeout, call).await;
        if let Some(Ok(RecalledPositions { of_lineage, of_peer, is_current })) = reply {
            for recalled in of_peer.0.into_iter().flatten().chain(of_lineage) {
                self.local_store.check_earlier_position(recalled, has_answered);
            }
            if let Some(id) = destination.peer {
                let is_current = is_current.0 == Some(true);
                self.witness.lock().record_answer(id, shown, is_current, self.runtime.now());
            }
        }
        if destination.peer.is_none() {
            self.witness.lock().pending_addresses.retain(|other| *other != destination.address);
        }
    }

    /// Learns from the witnesses outside `descriptor` whether it is superseded. Holders that have only
    /// reached each other may not know of a generation that was declared without them.
    pub async fn ask_witnesses_for_successors(self: &Arc<Self>, descriptor: &Arc<Descriptor>) {
        let contacts: Vec<_> = (self.witness.lock().links.iter())
            .filter(|link| !link.is_awaited && descriptor.find_slot(link.contact.id).is_none())
            .map(|link| link.contact)
            .collect();
        let start_call =
            |contact| (contact, self.send_control(contact, Publish(vec![descriptor.clone()])));
        let calls = contacts.into_iter().map(start_call).collect();
        let outcomes = self.collect_outcomes(calls, self.timing.failure_timeout).await;
        outcomes.iter().flatten().flatten().for_each(|newer| self.learn_descriptors(newer));
    }

    /// Asks the holders of `descriptor`, and the peers that this one remembers, which position it has
    /// shown them. It waits up to the failure timeout, but not for holders that are suspected.
    pub async fn consult_witnesses(self: &Arc<Self>, descriptor: &Descriptor) {
        let suspected = self.get_suspected_slots(descriptor);
        let holders = (descriptor.slots.iter().enumerate())
            .filter(|(index, slot)| !suspected.contains(*index) && slot.contact.id != self.get_id())
            .map(|(_, slot)| Destination::from(slot.contact));
        let destinations: Vec<_> = {
            let witness = self.witness.lock();
            let addresses = witness.pending_addresses.iter();
            holders
                .filter(|holder| {
                    holder.peer.is_some_and(|id| !witness.answered_peers.contains(&id))
                })
                .chain(addresses.map(|&address| Destination { address, peer: None }))
                .collect()
        };
        join_all(destinations.into_iter().map(|destination| self.consult_witness(destination)))
            .await;
    }
}
