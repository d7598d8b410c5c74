//! Lets a peer find out from others that its disk is older than one on which it has run.
//!
//! A peer's witnesses are its nearest ring neighbours. It tells them when its log has advanced, and they
//! store the highest position. Gossip and surveys carry positions too. Each answer of a witness has what
//! it knows of the peer's other processes. This module makes those calls for the [`RollbackDetector`].

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
};

use dorado_core::{
    Contact, Descriptor, PeerId, packing,
    rollback_detector::{DiskState, RollbackDetector},
    witness_set::WITNESS_COUNT,
};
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
    messages::{CheckSubstitute, Publish, RecallPosition, RecalledPositions, ShownPosition},
};

pub const WITNESS_RECORD_NAME: &[u8] = b"witnesses";
pub const FORMER_WITNESSES_RECORD_NAME: &[u8] = b"former-witnesses";
/// The present and former witnesses whose own positions are stored.
const SAVED_POSITION_COUNT: usize = 3 * WITNESS_COUNT;
const MAX_FORMER_WITNESS_COUNT: usize = 2 * WITNESS_COUNT;
/// Records of an earlier process can outrank this peer's a few times. Only a running one goes on.
const MAX_CONFLICT_COUNT: u32 = 3;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct SavedWitnesses {
    pub contacts: Vec<Contact>,
    pub positions: Vec<SavedPosition>,
}

pub struct Witness {
    detector: RollbackDetector<LogPosition>,
    positions: SeenPositions,
    /// The saved peers that were not live when they left `saved`, and have not been since. Latest first.
    former_witnesses: Vec<Contact>,
    next_save_time: Instant,
    /// The version of this peer's ring record at the last tick. A second process with its key raises it.
    record_version: u64,
    /// The routing table's count of conflicts, and when it last rose or this process had not joined.
    last_conflict: (u32, Instant),
    saved: SavedWitnesses,
    /// The peers that have told this process what they remember.
    answered_peers: BTreeSet<PeerId>,
    /// The remembered addresses that have neither answered nor failed yet.
    pending_addresses: Vec<SocketAddr>,
    /// True if no earlier process of this directory was in an initialized network.
    is_new_peer: bool,
}

impl Witness {
    pub fn new(
        remembered_addresses: &[SocketAddr],
        saved: Option<SavedWitnesses>,
        former_witnesses: Vec<Contact>,
        is_new_peer: bool,
        now: Instant,
    ) -> Witness {
        let saved = saved.unwrap_or_default();
        Witness {
            detector: RollbackDetector::new(&saved.contacts, now),
            former_witnesses,
            positions: SeenPositions::new(&saved.positions),
            next_save_time: now,
            record_version: 0,
            last_conflict: (0, now),
            saved,
            answered_peers: BTreeSet::new(),
            pending_addresses: remembered_addresses.to_vec(),
            is_new_peer,
        }
    }

    /// Returns the record for the store. It keeps the positions of former witnesses, which may be stopped.
    fn create_record(&mut self) -> SavedWitnesses {
        let mut contacts: Vec<_> = self.detector.get_witnesses().list_contacts_to_save().collect();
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
        let peer = shown.origin.map(|origin| Subject::Peer(origin.peer_id));
        let known = peer.map_or(&[][..], |peer| witness.positions.list_positions(peer));
        // A process whose memory was rolled back too has shown higher positions itself.
        let of_peer =
            known.iter().filter(|seen| is_other(seen) || seen.shown.position > shown.position);
        let has_received = known.iter().filter(is_other).any(|seen| seen.is_received);
        let reply = RecalledPositions {
            of_lineage: of_lineage.map(|other| ShownPosition { origin: None, ..other }),
            of_peer: of_peer.map(|seen| seen.shown).collect(),
            is_current: has_received && !witness.detector.get_state().is_waiting(),
        };
        witness.positions.record_position(shown);
        reply
    }

    /// Returns true if this peer, found at the address of `witness_id`, is evidence that that one was erased.
    /// An earlier peer may instead have swapped addresses with it, or have been its relay.
    pub fn can_substitute(&self, witness_id: PeerId) -> bool {
        let is_new_peer = self.witness.lock().is_new_peer;
        is_new_peer
            && self.rpc.get_traffic_counters().reachability.is_direct()
            && !self.rpc.has_relayed(witness_id)
    }

    /// Returns true until every witness of the last process has answered, or all but a few. Those are
    /// awaited until a timeout, unless a witness has answered that outlived that process.
    pub fn is_waiting_for_witnesses(&self) -> bool {
        self.witness.lock().detector.get_state().is_waiting()
    }

    /// Returns true until the ring has had time to reveal another running process with this peer's key.
    pub fn may_have_duplicate(&self) -> bool {
        self.runtime.now() < self.witness.lock().last_conflict.1 + self.timing.duplicate_timeout
    }

    /// Returns true if this process has had to wait for witnesses beyond the timeout.
    pub fn has_exceeded_witness_timeout(&self) -> bool {
        self.witness.lock().detector.get_state().has_exceeded_timeout()
    }

    /// Returns the witnesses of the last process that have not answered this one, if it lacks them.
    pub fn list_missing_witnesses(&self) -> Option<Vec<Contact>> {
        let detector = &self.witness.lock().detector;
        detector.lacks_witnesses().then(|| detector.get_witnesses().list_awaited().collect())
    }

    /// Returns the saved present and former witnesses that are not live. Unlike the dead records of the
    /// routing table, they outlast a restart.
    pub fn list_absent_witnesses(&self) -> Vec<Contact> {
        let mut contacts = {
            let witness = self.witness.lock();
            [&witness.saved.contacts[..], &witness.former_witnesses].concat()
        };
        let table = self.get_table();
        contacts.retain(|contact| table.get_record(contact.id).is_none_or(|record| record.is_dead));
        contacts
    }

    /// Ends the wait after its timeout, unless too many witnesses are missing and some region needs them.
    fn update_wait(&self) {
        let (now, has_joined) = (self.runtime.now(), self.has_joined());
        let lacks_witnesses = self.witness.lock().detector.lacks_witnesses();
        let is_needed = lacks_witnesses && self.local_store.needs_witnesses();
        let mut witness = self.witness.lock();
        if has_joined {
            witness.detector.handle_tick(is_needed, &self.timing, now);
        }
        let is_unconfirmed = witness.detector.get_state() == DiskState::Unconfirmed;
        drop(witness);
        self.local_store.set_unconfirmed(is_unconfirmed);
    }

    /// Calls the witnesses that are awaited or lack this peer's position, and saves what has changed.
    pub(super) fn update_witnesses(self: &Arc<Self>) {
        self.update_wait();
        let now = self.runtime.now();
        let mut suspected_ids = self.list_witness_ids();
        let candidates = self.find_substitute_candidates();
        suspected_ids.retain(|id| self.is_suspected(*id) && !candidates.contains_key(id));
        let key = self.local_store.get_position_with_origin().get_sort_key();
        let conflict_count = self.get_table().get_conflict_count();
        let has_joined = self.has_joined();
        if conflict_count > MAX_CONFLICT_COUNT {
            self.local_store.report_duplicate();
        }
        let version = self.get_table().get_own_record().version;
        let mut witness = self.witness.lock();
        if !has_joined || conflict_count > witness.last_conflict.0 {
            witness.last_conflict = (conflict_count, now);
        }
        let may_have_clone = std::mem::replace(&mut witness.record_version, version) != version;
        let is_suspected = |id| suspected_ids.contains(&id);
        let due = witness.detector.poll_calls(key, may_have_clone, is_suspected, &self.timing, now);
        let is_save_due = now >= witness.next_save_time;
        drop(witness);
        for contact in due {
            self.start_witness_call(contact, candidates.get(&contact.id).copied());
        }
        if !self.is_waiting_for_witnesses() && (self.choose_witnesses() || is_save_due) {
            self.save_witnesses();
        }
    }

    fn list_witness_ids(&self) -> Vec<PeerId> {
        let witness = self.witness.lock();
        witness.detector.get_witnesses().list_contacts().map(|contact| contact.id).collect()
    }

    /// Returns the peers that may substitute for missing witnesses, by the id of the witness.
    fn find_substitute_candidates(&self) -> BTreeMap<PeerId, Contact> {
        let table = self.get_table();
        let detector = &self.witness.lock().detector;
        let now = self.runtime.now();
        detector.list_substitute_candidates(&table, &self.timing, now).into_iter().collect()
    }

    /// Makes `candidate` a witness instead of `witness_id`, if it confirms that it is a substitute.
    async fn consult_candidate(self: &Arc<Self>, witness_id: PeerId, candidate: Contact) {
        let call = self.send_control(candidate, CheckSubstitute(witness_id));
        let reply = self.runtime.run_with_timeout(self.timing.failure_timeout, call).await;
        let now = self.runtime.now();
        if matches!(reply, Some(Ok(true)))
            && self.witness.lock().detector.handle_substitute(witness_id, candidate, now)
        {
            tracing::info!(
                ?witness_id,
                ?candidate,
                "a new peer has the address of a missing witness"
            );
            // The candidate is no longer new after its next start.
            self.save_witnesses();
        }
    }

    fn start_witness_call(self: &Arc<Self>, contact: Contact, candidate: Option<Contact>) {
        let contact =
            self.get_table().get_record(contact.id).map_or(contact, |known| known.contact);
        let ring = self.clone();
        self.runtime.spawn(async move {
            ring.consult_witness(contact.into()).await;
            if let Some(candidate) = candidate {
                ring.consult_candidate(contact.id, candidate).await;
            }
            ring.witness.lock().detector.handle_call_end(contact.id, ring.runtime.now());
        });
    }

    /// Takes the live neighbours as witnesses, and returns true if there are more witnesses than before.
    fn choose_witnesses(&self) -> bool {
        let (neighbours, now) = (self.list_neighbours(WITNESS_COUNT), self.runtime.now());
        let ids = neighbours.iter().map(|contact| contact.id).chain(self.list_witness_ids());
        let records: BTreeMap<_, _> = {
            let table = self.get_table();
            let records = ids.filter_map(|id| table.get_record(id));
            records.map(|record| (record.contact.id, (record.version, record.is_dead))).collect()
        };
        let get_record = |id| records.get(&id).copied();
        self.witness.lock().detector.handle_neighbours(&neighbours, get_record, &self.timing, now)
    }

    /// Saves the witnesses and their positions, if they have changed.
    pub(super) fn save_witnesses(&self) {
        let mut former = self.list_absent_witnesses();
        let mut witness = self.witness.lock();
        witness.next_save_time = self.runtime.now() + self.timing.witness_save_interval;
        let record = witness.create_record();
        former.retain(|absent| record.contacts.iter().all(|contact| contact.id != absent.id));
        let mut listed_ids = BTreeSet::new();
        former.retain(|contact| listed_ids.insert(contact.id));
        former.truncate(MAX_FORMER_WITNESS_COUNT);
        if former != witness.former_witnesses
            && self
                .local_store
                .write_unshown_record(FORMER_WITNESSES_RECORD_NAME, packing::encode(&former))
        {
            witness.former_witnesses = former;
        }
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
        let reply = reply.and_then(Result::ok);
        if let Some(RecalledPositions { of_lineage, of_peer, is_current }) = reply {
            for recalled in of_peer.into_iter().chain(of_lineage) {
                self.local_store.check_earlier_position(recalled, has_answered);
            }
            if let Some(id) = destination.peer {
                let mut witness = self.witness.lock();
                let key = shown.get_sort_key();
                witness.answered_peers.insert(id);
                witness.detector.handle_answer(id, key, is_current, self.runtime.now());
            }
        }
        if destination.peer.is_none() {
            self.witness.lock().pending_addresses.retain(|other| *other != destination.address);
        }
    }

    /// Learns from the witnesses outside `descriptor` whether it is superseded. Holders that have only
    /// reached each other may not know of a generation that was declared without them.
    pub async fn ask_witnesses_for_successors(self: &Arc<Self>, descriptor: &Arc<Descriptor>) {
        let contacts: Vec<_> = (self.witness.lock().detector.get_witnesses().list_unawaited())
            .filter(|contact| descriptor.find_slot(contact.id).is_none())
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
