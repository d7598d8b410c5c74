//! Decides when a restarted peer may trust its disk.
//!
//! A snapshot of a whole device leaves no trace on it, so only a peer that has seen a later log position
//! can reveal a rollback. Each process therefore awaits the witnesses of the last one before it counts in a
//! quorum. A few may be lost, so their wait has a timeout. More may be running beyond a partition with
//! later writes, so the disk then counts as restored until enough of them answer. A disk that is confirmed
//! without more than 2 of them [lacks witnesses](RollbackDetector::lacks_witnesses) until its ranges are synced.
//! An erased witness can reveal nothing, so a new peer at its address answers as its substitute.

use std::time::Duration;

use crate::{
    Contact, PeerId,
    routing_table::RoutingTable,
    timing::Timing,
    witness_set::{MAX_MISSING_WITNESS_COUNT, WitnessSet},
};

/// The loss budget. More silent witnesses than this are awaited for longer.
const MAX_LOST_WITNESS_COUNT: usize = 2;

/// Whether the disk of a process is known to be current.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskState {
    /// A witness may still reveal the disk as old, so the peer must not stand in.
    AwaitingWitnesses,
    /// Too many witnesses were missing at the timeout, so the disk counts as restored.
    Unconfirmed,
    /// Enough witnesses answered in time, or no region needed them.
    Confirmed,
    /// The same, after the disk had been [`DiskState::Unconfirmed`].
    ConfirmedLate,
}

/// The state machine of one process. It sends witnesses the rank of its lineage and a log `Position`.
pub struct RollbackDetector<Position> {
    state: DiskState,
    witnesses: WitnessSet<Position>,
    /// True once an awaited witness has answered that outlived the last process.
    has_current_answer: bool,
    /// True once the disk is confirmed, and no region needs the witnesses that are still awaited.
    is_independent: bool,
    /// When this process joined the ring, or an awaited witness last answered.
    progress_time: Option<Duration>,
}

impl DiskState {
    /// Returns true while witnesses of the last process are awaited.
    pub fn is_waiting(self) -> bool {
        matches!(self, DiskState::AwaitingWitnesses | DiskState::Unconfirmed)
    }

    /// Returns true if the disk is or was [`DiskState::Unconfirmed`].
    pub fn has_exceeded_timeout(self) -> bool {
        matches!(self, DiskState::Unconfirmed | DiskState::ConfirmedLate)
    }
}

impl<Position: Copy + Default + Ord> RollbackDetector<Position> {
    /// Starts to await the `saved_witnesses` of the last process.
    pub fn new(saved_witnesses: &[Contact], now: Duration) -> Self {
        RollbackDetector {
            state: match saved_witnesses {
                [] => DiskState::Confirmed,
                _ => DiskState::AwaitingWitnesses,
            },
            witnesses: WitnessSet::new(saved_witnesses, now),
            has_current_answer: false,
            is_independent: false,
            progress_time: None,
        }
    }

    /// Returns the current state.
    pub fn get_state(&self) -> DiskState {
        self.state
    }

    /// Returns true while more witnesses are missing than the loss budget allows. The peer then stands in
    /// only as [`crate::restore::discount_role`] says.
    pub fn lacks_witnesses(&self) -> bool {
        !self.is_independent && self.witnesses.list_awaited().count() > MAX_LOST_WITNESS_COUNT
    }

    /// Returns the witnesses.
    pub fn get_witnesses(&self) -> &WitnessSet<Position> {
        &self.witnesses
    }

    /// Records that `peer_id` has stored `position`. `is_current` says that it outlived the last process.
    pub fn handle_answer(
        &mut self,
        peer_id: PeerId,
        position: (u64, Position),
        is_current: bool,
        now: Duration,
    ) {
        let Some(witness) = self.witnesses.find_witness(peer_id) else { return };
        witness.confirmed_position = witness.confirmed_position.max(position);
        if std::mem::take(&mut witness.is_awaited) {
            self.progress_time = Some(now);
            self.has_current_answer |= is_current;
            // A witness that never stopped may itself have been cut off from the missing ones.
            let allowed_count = if self.has_current_answer { MAX_MISSING_WITNESS_COUNT } else { 0 };
            if self.witnesses.list_awaited().count() <= allowed_count {
                self.confirm_disk();
            }
        }
    }

    /// Returns the missing witnesses whose address another peer of `table` has, each with that peer.
    ///
    /// Substitutes end only the lack of 3 to 5 witnesses. A witness that has merely moved has a failure
    /// timeout in which to answer from its new address.
    pub fn list_substitute_candidates(
        &self,
        table: &RoutingTable,
        timing: &Timing,
        now: Duration,
    ) -> Vec<(PeerId, Contact)> {
        let is_due = self.lacks_witnesses()
            && self.witnesses.list_awaited().count() <= MAX_MISSING_WITNESS_COUNT
            && self.progress_time.is_some_and(|time| now >= time + timing.failure_timeout);
        if is_due { self.witnesses.list_address_successors(table) } else { Vec::new() }
    }

    /// Records that `substitute` is a new peer at the address of the witness `peer_id`. Returns true if the
    /// witnesses to save have changed.
    pub fn handle_substitute(
        &mut self,
        peer_id: PeerId,
        substitute: Contact,
        now: Duration,
    ) -> bool {
        self.witnesses.replace_awaited(peer_id, substitute, now)
    }

    /// Records that a call from [`Self::poll_calls`] has ended, with or without an answer.
    pub fn handle_call_end(&mut self, peer_id: PeerId, now: Duration) {
        if let Some(witness) = self.witnesses.find_witness(peer_id) {
            witness.idle_time = Some(now);
        }
    }

    /// Applies the timeout, which starts at the first call. `needs_witnesses` says that some region would
    /// stand in with the state of an earlier process.
    pub fn handle_tick(&mut self, needs_witnesses: bool, timing: &Timing, now: Duration) {
        let missing_count = self.witnesses.list_awaited().count();
        let timeout = match missing_count {
            ..=MAX_LOST_WITNESS_COUNT => timing.min_witness_timeout,
            _ => timing.max_witness_timeout,
        };
        if self.state.is_waiting() && now >= *self.progress_time.get_or_insert(now) + timeout {
            match needs_witnesses && missing_count > MAX_MISSING_WITNESS_COUNT {
                true => self.state = DiskState::Unconfirmed,
                false => self.confirm_disk(),
            }
        }
        self.is_independent |= !self.state.is_waiting() && !needs_witnesses;
    }

    /// Takes the live `neighbours` as witnesses once the wait has ended. `get_record` returns the version
    /// of a peer's ring record, and whether it is dead. Returns true if there are more witnesses to save.
    pub fn handle_neighbours(
        &mut self,
        neighbours: &[Contact],
        get_record: impl Fn(PeerId) -> Option<(u64, bool)>,
        timing: &Timing,
        now: Duration,
    ) -> bool {
        // A new neighbour would replace a missing witness, also for the next process.
        !self.state.is_waiting()
            && !self.lacks_witnesses()
            && self.witnesses.update_members(neighbours, get_record, timing, now)
    }

    /// Returns the witnesses to which `position` must be sent now. `may_have_clone` makes that urgent.
    pub fn poll_calls(
        &mut self,
        position: (u64, Position),
        may_have_clone: bool,
        is_suspected: impl Fn(PeerId) -> bool,
        timing: &Timing,
        now: Duration,
    ) -> Vec<Contact> {
        let (mut contacts, lacks_witnesses) = (Vec::new(), self.lacks_witnesses());
        for witness in &mut self.witnesses.members {
            let interval = match self.state {
                DiskState::AwaitingWitnesses if witness.is_awaited => Duration::ZERO,
                _ if witness.is_awaited && lacks_witnesses => timing.max_retry_delay,
                _ if witness.confirmed_position >= position => continue,
                _ if witness.confirmed_position.0 < position.0 || may_have_clone => {
                    timing.max_retry_delay
                }
                _ => timing.witness_update_interval,
            };
            if (self.state.is_waiting() || !is_suspected(witness.contact.id))
                && witness.idle_time.take_if(|time| now >= *time + interval).is_some()
            {
                contacts.push(witness.contact);
            }
        }
        contacts
    }

    fn confirm_disk(&mut self) {
        self.state = match self.state.has_exceeded_timeout() {
            true => DiskState::ConfirmedLate,
            false => DiskState::Confirmed,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::{DiskState::*, *};
    use crate::routing_table::PeerRecord;

    fn create_detector(answer_count: u8, is_current: bool) -> RollbackDetector<u64> {
        let create_contact =
            |index| Contact { id: PeerId([index; 16]), address: ([0; 4], 1).into() };
        let contacts = Vec::from_iter((0..16).map(create_contact));
        let mut detector = RollbackDetector::new(&contacts, Duration::ZERO);
        for index in 0..answer_count {
            detector.handle_answer(PeerId([index; 16]), (1, 1), is_current, Duration::ZERO);
        }
        detector
    }

    #[test]
    fn state_depends_on_the_missing_witnesses_and_the_time() {
        let timing = Timing::new(Duration::from_secs(3));
        for (answer_count, is_current, now, expected) in [
            (16, false, Duration::ZERO, Confirmed),
            (11, true, Duration::ZERO, Confirmed),
            (15, false, Duration::ZERO, AwaitingWitnesses),
            (14, false, timing.min_witness_timeout, Confirmed),
            (13, false, timing.min_witness_timeout, AwaitingWitnesses),
            (11, false, timing.max_witness_timeout, Confirmed),
            (10, true, timing.max_witness_timeout, Unconfirmed),
        ] {
            let mut detector = create_detector(answer_count, is_current);
            detector.handle_tick(true, &timing, now);
            assert_eq!(detector.get_state(), expected, "{answer_count} answers at {now:?}");
        }
    }

    #[test]
    fn confirmed_disk_lacks_witnesses_until_they_answer_or_no_region_needs_them() {
        let timing = Timing::new(Duration::from_secs(3));
        for needs_witnesses in [true, false] {
            let mut detector = create_detector(13, true);
            detector.handle_tick(needs_witnesses, &timing, Duration::ZERO);
            assert_eq!(detector.get_state(), Confirmed);
            assert_eq!(detector.lacks_witnesses(), needs_witnesses);
            detector.handle_answer(PeerId([13; 16]), (1, 1), false, Duration::ZERO);
            assert!(!detector.lacks_witnesses());
        }
    }

    /// Returns the candidates of a detector with `answer_count` answers, whose table has the `peers`, each
    /// as its id and port. The port of each witness is its id, except for `shared_port_id`, which has 15.
    fn list_candidates(answer_count: u8, shared_port_id: u8, peers: &[(u8, u16)]) -> Vec<[u8; 2]> {
        let create_record = |&(id, port): &(u8, u16)| PeerRecord {
            contact: Contact { id: PeerId([id; 16]), address: ([10, 0, 0, 1], port).into() },
            position: Default::default(),
            zone: String::new(),
            source_ip: Default::default(),
            capacity_bytes: None,
            uplink_bytes_per_second: None,
            version: 1,
            is_dead: false,
        };
        let get_port = |id| if id == shared_port_id { 15 } else { u16::from(id) };
        let contacts = Vec::from_iter((0..16).map(|id| create_record(&(id, get_port(id))).contact));
        let mut detector = RollbackDetector::new(&contacts, Duration::ZERO);
        for contact in &contacts[..answer_count.into()] {
            detector.handle_answer(contact.id, (1, 1), false, Duration::ZERO);
        }
        let mut table = RoutingTable::new(create_record(&(99, 99)), 64);
        table.merge_records(&Vec::from_iter(peers.iter().map(create_record)));
        let timing = Timing::new(Duration::from_secs(3));
        assert_eq!(detector.list_substitute_candidates(&table, &timing, Duration::ZERO), []);
        let candidates =
            detector.list_substitute_candidates(&table, &timing, timing.failure_timeout);
        candidates.iter().map(|(witness, candidate)| [witness.0[0], candidate.id.0[0]]).collect()
    }

    #[test]
    fn only_the_sole_peer_at_the_address_of_one_of_three_to_five_witnesses_is_a_candidate() {
        for answer_count in 10..=14 {
            let candidates = list_candidates(answer_count, 15, &[(20, 15), (21, 21)]);
            let is_expected = (11..=13).contains(&answer_count);
            assert_eq!(candidates, Vec::from_iter(is_expected.then_some([15, 20])));
        }
        for (description, shared_port_id, peers) in [
            ("a relay of two witnesses", 14, &[(20, 15)][..]),
            ("a relay with another client", 15, &[(20, 15), (21, 15)]),
            ("another witness has taken the address", 15, &[(3, 15)]),
            ("the witness has moved", 15, &[(20, 15), (15, 30)]),
        ] {
            assert!(list_candidates(13, shared_port_id, peers).is_empty(), "{description}");
        }
    }

    #[test]
    fn late_answer_confirms_an_unconfirmed_disk() {
        let (mut detector, timing) =
            (create_detector(10, true), Timing::new(Duration::from_secs(3)));
        let now = timing.max_witness_timeout;
        detector.handle_tick(true, &timing, now);
        for expected_count in [6, 0] {
            assert_eq!(
                detector.poll_calls((1, 1), false, |_| true, &timing, now).len(),
                expected_count
            );
        }
        detector.handle_answer(PeerId([10; 16]), (1, 1), false, now);
        assert_eq!(detector.get_state(), ConfirmedLate);
    }
}
