//! The ring neighbours to which a peer sends its log position, and which its next process awaits.
//!
//! Stopped witnesses stay members, because they may continue a range without this peer. They expire, or are
//! omitted after announcing their departure, only while this peer is not among the last few that it reaches.

use std::{cmp::Reverse, time::Duration};

use crate::{
    Contact, PeerId,
    quorum::{PAXOS_QUORUM, SLOT_COUNT},
    routing_table::RoutingTable,
    timing::Timing,
};

/// More than the other holders of a range, so that some witnesses hold no slot in it.
pub const WITNESS_COUNT: usize = 16;
/// The other holders of one range.
const MIN_WITNESS_COUNT: usize = SLOT_COUNT - 1;
/// The holders without which a range still recovers. The wait for more witnesses has no timeout.
pub const MAX_MISSING_WITNESS_COUNT: usize = SLOT_COUNT - PAXOS_QUORUM;

pub(crate) struct Witness<Position> {
    pub contact: Contact,
    /// The highest lineage rank and position that it has confirmed.
    pub confirmed_position: (u64, Position),
    /// True if it was a witness of the last process, and has not answered this one.
    pub is_awaited: bool,
    /// When the last call ended, or `None` while one is in flight.
    pub idle_time: Option<Duration>,
    /// When it was last among the live neighbours.
    live_time: Duration,
    /// The version of its last live ring record that this process has seen.
    live_version: Option<u64>,
    /// True if it has announced its departure, and the next process need not await it.
    is_omitted: bool,
}

impl<Position: Default> Witness<Position> {
    fn new(contact: Contact, is_awaited: bool, now: Duration) -> Self {
        Witness {
            contact,
            confirmed_position: Default::default(),
            is_awaited,
            idle_time: Some(now),
            live_time: now,
            live_version: None,
            is_omitted: false,
        }
    }
}

/// The witnesses of one process.
pub struct WitnessSet<Position> {
    pub(crate) members: Vec<Witness<Position>>,
}

impl<Position: Default> WitnessSet<Position> {
    pub(crate) fn new(awaited: &[Contact], now: Duration) -> Self {
        WitnessSet {
            members: awaited.iter().map(|&contact| Witness::new(contact, true, now)).collect(),
        }
    }

    pub(crate) fn find_witness(&mut self, peer_id: PeerId) -> Option<&mut Witness<Position>> {
        self.members.iter_mut().find(|witness| witness.contact.id == peer_id)
    }

    /// Awaits `substitute` instead of the awaited witness `peer_id`. Returns false if there is no such
    /// witness, or if `substitute` is a witness already.
    pub(crate) fn replace_awaited(
        &mut self,
        peer_id: PeerId,
        substitute: Contact,
        now: Duration,
    ) -> bool {
        let is_member = self.find_witness(substitute.id).is_some();
        let witness = self.find_witness(peer_id).filter(|witness| witness.is_awaited && !is_member);
        witness.map(|witness| *witness = Witness::new(substitute, true, now)).is_some()
    }

    /// Returns each awaited witness whose address belongs to one peer of `table`, and that peer. An address
    /// that is shared, as that of a relay is, shows nothing about the witness.
    pub(crate) fn list_address_successors(&self, table: &RoutingTable) -> Vec<(PeerId, Contact)> {
        let locate = |contact: Contact| table.get_record(contact.id).map_or(contact, |x| x.contact);
        let live_records = || table.list_others().filter(|record| !record.is_dead);
        let find_successor = |witness: Contact| {
            let others = self.list_contacts().map(locate).chain([table.get_own_record().contact]);
            let is_other =
                |peer: &Contact| peer.address == witness.address && peer.id != witness.id;
            let mut peers = live_records().map(|record| record.contact).filter(is_other);
            let successor = peers.next().filter(|_| peers.next().is_none())?;
            (others.filter(is_other).count() == 0).then_some((witness.id, successor))
        };
        self.list_awaited().map(locate).filter_map(find_successor).collect()
    }

    /// Returns every witness.
    pub fn list_contacts(&self) -> impl Iterator<Item = Contact> {
        self.members.iter().map(|witness| witness.contact)
    }

    /// Returns the witnesses of the last process that have not answered this one.
    pub fn list_awaited(&self) -> impl Iterator<Item = Contact> {
        self.members.iter().filter(|witness| witness.is_awaited).map(|witness| witness.contact)
    }

    /// Returns the witnesses that [`Self::list_awaited`] does not.
    pub fn list_unawaited(&self) -> impl Iterator<Item = Contact> {
        self.members.iter().filter(|witness| !witness.is_awaited).map(|witness| witness.contact)
    }

    /// Returns the witnesses that the next process must await.
    pub fn list_contacts_to_save(&self) -> impl Iterator<Item = Contact> {
        self.members.iter().filter(|witness| !witness.is_omitted).map(|witness| witness.contact)
    }

    pub(crate) fn update_members(
        &mut self,
        neighbours: &[Contact],
        get_record: impl Fn(PeerId) -> Option<(u64, bool)>,
        timing: &Timing,
        now: Duration,
    ) -> bool {
        let (previous_count, live_count) = (self.members.len(), neighbours.len());
        let previous_saved_count = self.list_contacts_to_save().count();
        for &contact in neighbours {
            match self.find_witness(contact.id) {
                Some(witness) => (witness.contact, witness.live_time) = (contact, now),
                None => self.members.push(Witness::new(contact, false, now)),
            }
        }
        let members = &mut self.members;
        for witness in members.iter_mut() {
            let record = get_record(witness.contact.id);
            if let Some((version, false)) = record {
                witness.live_version = Some(version);
            }
            // Only a peer itself raises its version. A report of its death keeps the version.
            let has_departed =
                record.zip(witness.live_version).is_some_and(|((version, _), live)| version > live);
            witness.is_omitted =
                has_departed && live_count >= WITNESS_COUNT - MAX_MISSING_WITNESS_COUNT;
        }
        if live_count >= MIN_WITNESS_COUNT {
            members.retain(|witness| now < witness.live_time + timing.witness_retention);
        }
        members.sort_by_key(|witness| {
            let is_address_taken = witness.live_time < now
                && neighbours.iter().any(|live| live.address == witness.contact.address);
            (is_address_taken, witness.is_omitted, Reverse(witness.live_time))
        });
        // Each new neighbour replaces a stopped one, which would otherwise count as missing after a restart.
        members.truncate(previous_count.min(WITNESS_COUNT).max(live_count));
        members.iter_mut().take(MIN_WITNESS_COUNT).for_each(|witness| witness.is_omitted = false);
        self.list_contacts_to_save().count() > previous_saved_count
    }
}
