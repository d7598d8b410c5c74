//! Lets a peer find out from others that its disk is older than one on which it has run.
//!
//! A peer's witnesses are its nearest ring neighbours. It tells them when its log has advanced, and they
//! store the highest position. Gossip and surveys carry positions too. Each answer of a witness has what
//! it knows of the peer's other processes, and a restarted peer waits for those answers before it stands in.
//! While too many witnesses are missing, it counts as restored: they may be running beyond a partition.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use dorado_core::{
    Contact, Descriptor, PeerId, packing,
    quorum::{PAXOS_QUORUM, SLOT_COUNT},
    wire::Added,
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
    Encoded, RpcError,
    messages::{Publish, RecallPosition, RecalledPositions, Refusal, ShownPosition},
};

pub const WITNESS_RECORD_NAME: &[u8] = b"witnesses";
pub const FORMER_WITNESSES_RECORD_NAME: &[u8] = b"former-witnesses";
/// More than the other holders of a range, so that some witnesses hold no slot in it.
const WITNESS_COUNT: usize = 16;
/// The other holders of one range.
const MIN_WITNESS_COUNT: usize = SLOT_COUNT - 1;
/// The present and former witnesses whose own positions are stored.
const SAVED_POSITION_COUNT: usize = 3 * WITNESS_COUNT;
const MAX_FORMER_WITNESS_COUNT: usize = 2 * WITNESS_COUNT;
/// The loss budget. More silent witnesses than this are awaited for longer.
const MAX_LOST_WITNESS_COUNT: usize = 2;
/// The holders without which a range still recovers. The wait for more witnesses has no timeout.
pub const MAX_MISSING_WITNESS_COUNT: usize = SLOT_COUNT - PAXOS_QUORUM;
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
    /// The version of its last live ring record that this process has seen.
    live_version: Option<u64>,
    /// True if it has announced its departure, and the next process need not await it.
    is_omitted: bool,
}

impl WitnessLink {
    fn new(contact: Contact, is_awaited: bool, now: Instant) -> WitnessLink {
        let confirmed_key = Default::default();
        WitnessLink {
            contact,
            confirmed_key,
            is_awaited,
            idle_time: Some(now),
            live_time: now,
            live_version: None,
            is_omitted: false,
        }
    }
}

pub struct Witness {
    positions: SeenPositions,
    links: Vec<WitnessLink>,
    /// For a disk without saved witnesses, as of an earlier release, the number of further neighbours
    /// that are awaited in their place.
    unnamed_count: Option<usize>,
    /// The other peers' addresses on the disk at the start, from which `unnamed_count` is derived.
    initial_addresses: Vec<SocketAddr>,
    /// The holders and spares in the descriptors on the disk at the start.
    initial_member_ids: BTreeSet<PeerId>,
    /// The saved peers that were not live when they left `saved`, and have not been since. Latest first.
    former_witnesses: Vec<Contact>,
    /// True while this process must not stand in, because a witness may still reveal its disk as old.
    is_waiting: bool,
    /// True once an awaited witness has answered that outlived the last process.
    has_current_answer: bool,
    /// True once the wait has outlasted its timeout, because too many witnesses were missing.
    has_exceeded_timeout: bool,
    /// When this process joined the ring, or an awaited witness last answered.
    progress_time: Option<Instant>,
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
}

impl Witness {
    pub fn new(
        own_address: SocketAddr,
        remembered_addresses: &[SocketAddr],
        initial_member_ids: BTreeSet<PeerId>,
        saved: Option<SavedWitnesses>,
        former_witnesses: Vec<Contact>,
        now: Instant,
    ) -> Witness {
        let mut initial_addresses = remembered_addresses.to_vec();
        initial_addresses.retain(|address| *address != own_address);
        let remembered_count = initial_addresses.len();
        let unnamed_count = (saved.is_none() && remembered_count > 0)
            .then_some(remembered_count.min(WITNESS_COUNT));
        let saved = saved.unwrap_or_default();
        Witness {
            unnamed_count,
            initial_addresses,
            initial_member_ids,
            former_witnesses,
            positions: SeenPositions::new(&saved.positions),
            links: saved
                .contacts
                .iter()
                .map(|&contact| WitnessLink::new(contact, true, now))
                .collect(),
            is_waiting: !saved.contacts.is_empty() || unnamed_count.is_some(),
            has_current_answer: false,
            has_exceeded_timeout: false,
            progress_time: None,
            next_save_time: now,
            record_version: 0,
            last_conflict: (0, now),
            saved,
            answered_peers: BTreeSet::new(),
            pending_addresses: remembered_addresses.to_vec(),
        }
    }

    fn count_awaited(&self) -> usize {
        self.links.iter().filter(|link| link.is_awaited).count() + self.unnamed_count.unwrap_or(0)
    }

    /// Awaits the first of `neighbours` in place of the witnesses that the disk does not name. One of which
    /// the disk has neither address nor id is awaited too, but replaces none: it may have joined since.
    fn name_witnesses(&mut self, neighbours: Vec<Contact>, now: Instant) {
        for (index, contact) in neighbours.into_iter().enumerate() {
            let is_known = self.initial_addresses.contains(&contact.address)
                || self.initial_member_ids.contains(&contact.id);
            if let Some(count @ 1..) = &mut self.unnamed_count
                && (is_known || index < WITNESS_COUNT)
                && self.links.iter().all(|link| link.contact.id != contact.id)
            {
                *count -= usize::from(is_known);
                self.links.push(WitnessLink::new(contact, true, now));
            }
        }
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
            self.has_current_answer |= is_current;
            self.end_wait_if_answered();
        }
    }

    fn end_wait_if_answered(&mut self) {
        // A witness that never stopped may itself have been cut off from the missing ones.
        let allowed_count = if self.has_current_answer { MAX_MISSING_WITNESS_COUNT } else { 0 };
        self.is_waiting &= self.count_awaited() > allowed_count;
    }

    /// Returns the record for the store. It keeps the positions of former witnesses, which may be stopped.
    fn create_record(&mut self) -> SavedWitnesses {
        let links = self.links.iter().filter(|link| !link.is_omitted);
        let mut contacts: Vec<_> = links.map(|link| link.contact).collect();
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

    /// Returns true until every witness of the last process has answered, or all but a few. Those are
    /// awaited until a timeout, unless a witness has answered that outlived that process.
    pub fn is_waiting_for_witnesses(&self) -> bool {
        self.witness.lock().is_waiting
    }

    /// Returns true while a process that started without saved witnesses is waiting.
    pub(super) fn is_waiting_for_unnamed_witnesses(&self) -> bool {
        let witness = self.witness.lock();
        witness.is_waiting && witness.unnamed_count.is_some()
    }

    /// Returns true until the ring has had time to reveal another running process with this peer's key.
    pub fn may_have_duplicate(&self) -> bool {
        self.runtime.now() < self.witness.lock().last_conflict.1 + self.timing.duplicate_timeout
    }

    /// Returns true if this process has had to wait for witnesses beyond the timeout.
    pub fn has_exceeded_witness_timeout(&self) -> bool {
        self.witness.lock().has_exceeded_timeout
    }

    /// Returns the witnesses of the last process that have not answered this one.
    pub fn list_missing_witnesses(&self) -> Vec<Contact> {
        let links = &self.witness.lock().links;
        links.iter().filter(|link| link.is_awaited).map(|link| link.contact).collect()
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
        let is_needed = self.is_waiting_for_witnesses() && self.local_store.needs_witnesses();
        let mut witness = self.witness.lock();
        if witness.is_waiting && has_joined {
            let missing_count = witness.count_awaited();
            let timeout = match missing_count {
                ..=MAX_LOST_WITNESS_COUNT => self.timing.min_witness_timeout,
                _ => self.timing.max_witness_timeout,
            };
            if now >= *witness.progress_time.get_or_insert(now) + timeout {
                witness.is_waiting = is_needed && missing_count > MAX_MISSING_WITNESS_COUNT;
                witness.has_exceeded_timeout |= witness.is_waiting;
            }
        }
        let is_unconfirmed = witness.is_waiting && witness.has_exceeded_timeout;
        drop(witness);
        self.local_store.set_unconfirmed(is_unconfirmed);
    }

    /// Calls the witnesses that are awaited or lack this peer's position, and saves what has changed.
    pub(super) fn update_witnesses(self: &Arc<Self>) {
        self.update_wait();
        let now = self.runtime.now();
        if self.is_waiting_for_unnamed_witnesses() {
            let neighbours = self.list_neighbours(usize::MAX);
            self.witness.lock().name_witnesses(neighbours, now);
        }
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
        let is_waiting = witness.is_waiting;
        let retry_delay =
            if witness.has_exceeded_timeout { self.timing.max_retry_delay } else { Duration::ZERO };
        let is_due = |link: &&WitnessLink| {
            let interval = match link.confirmed_key {
                _ if link.is_awaited && is_waiting => retry_delay,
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
    /// Stopped ones fill the list, because they may continue a range without this peer. They expire, or are
    /// omitted after announcing their departure, only while this peer is not among the last few that it reaches.
    fn choose_witnesses(&self) -> bool {
        let (neighbours, now) = (self.list_neighbours(WITNESS_COUNT), self.runtime.now());
        let mut contacts = neighbours.clone();
        contacts.extend(self.witness.lock().links.iter().map(|link| link.contact));
        let records: BTreeMap<_, _> = {
            let table = self.get_table();
            let records = contacts.iter().filter_map(|contact| table.get_record(contact.id));
            records.map(|record| (record.contact.id, (record.version, record.is_dead))).collect()
        };
        let links = &mut self.witness.lock().links;
        let count_saved =
            |links: &[WitnessLink]| links.iter().filter(|link| !link.is_omitted).count();
        let (previous_count, live_count) = (links.len(), neighbours.len());
        let previous_saved_count = count_saved(links);
        for &contact in &neighbours {
            match links.iter_mut().find(|link| link.contact.id == contact.id) {
                Some(link) => (link.contact, link.live_time) = (contact, now),
                None => links.push(WitnessLink::new(contact, false, now)),
            }
        }
        for link in links.iter_mut() {
            let record = records.get(&link.contact.id).copied();
            if let Some((version, false)) = record {
                link.live_version = Some(version);
            }
            // Only a peer itself raises its version. A report of its death keeps the version.
            let has_departed =
                record.zip(link.live_version).is_some_and(|((version, _), live)| version > live);
            link.is_omitted =
                has_departed && live_count >= WITNESS_COUNT - MAX_MISSING_WITNESS_COUNT;
        }
        if live_count >= MIN_WITNESS_COUNT {
            links.retain(|link| now < link.live_time + self.timing.witness_retention);
        }
        let is_address_taken = |link: &WitnessLink| {
            link.live_time < now
                && neighbours.iter().any(|live| live.address == link.contact.address)
        };
        links.sort_by_key(|link| {
            (is_address_taken(link), link.is_omitted, std::cmp::Reverse(link.live_time))
        });
        // Each new neighbour replaces a stopped one, which would otherwise count as missing after a restart.
        links.truncate(previous_count.min(WITNESS_COUNT).max(live_count));
        links.iter_mut().take(MIN_WITNESS_COUNT).for_each(|link| link.is_omitted = false);
        count_saved(links) > previous_saved_count
    }

    /// Saves the witnesses and their positions, if they have changed.
    pub(super) fn save_witnesses(&self) {
        // The next process would await only the witnesses that are named so far.
        if self.is_waiting_for_unnamed_witnesses() {
            return;
        }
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
        let reply = match reply {
            // A release that stores no positions has nothing to reveal.
            Some(Err(RpcError::Refused(Refusal::Unsupported))) => Some(Default::default()),
            reply => reply.and_then(Result::ok),
        };
        if let Some(RecalledPositions { of_lineage, of_peer, is_current }) = reply {
            for recalled in of_peer.0.into_iter().flatten().chain(of_lineage) {
                self.local_store.check_earlier_position(recalled, has_answered);
            }
            if let Some(id) = destination.peer {
                let mut witness = self.witness.lock();
                // A process of an earlier release has shown only its lineage.
                let is_current = is_current.0 == Some(true)
                    || witness.unnamed_count.is_some() && of_lineage.is_some();
                witness.record_answer(id, shown, is_current, self.runtime.now());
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
