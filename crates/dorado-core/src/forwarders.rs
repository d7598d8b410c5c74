//! Which earlier readers send a busy holder's large fragments in its place.
//!
//! A **forwarder** serves one slot. It encodes the fragments of the values that it has read, and fetches
//! any other once from its **upstream**: the holder, or an earlier forwarder of that slot. So it can be
//! named before its own read has ended, and stays current while the station appends.
//!
//! Each holder builds the tree of its slot alone, so no forwarders wait for each other in a cycle. A peer's
//! id selects one slot, whose holder prefers it. The 14 trees thus use different uplinks.

use std::{collections::VecDeque, time::Duration};

use crate::{
    Contact, KeyInterval, PeerId,
    hotspot::HOME_UPLOAD_BYTES_PER_SECOND,
    quorum::SLOT_COUNT,
    referral::{MAX_ASKED_READER_COUNT, Reader, push_bounded},
};

/// The most forwarders between a holder and one that it names.
pub const MAX_UPSTREAM_COUNT: usize = 3;
/// The forwarders that fetch from one upstream.
const MAX_CHILD_COUNT: usize = 6;
const MAX_FORWARDER_COUNT: usize = 256;
/// A holder also takes a finished reader that belongs to one of this many following slots.
const MAX_SLOT_DISTANCE: usize = 2;
/// The fraction of a forwarder's uplink that a holder uses, and the backlog up to which it adds to that.
const FORWARDER_UTILIZATION: f64 = 0.4;
const MAX_FORWARDER_BACKLOG: Duration = Duration::from_millis(100);
/// A reader expects no more than this part of an uplink. Ten of those fill a home downlink.
const MIN_SHARING_READER_COUNT: f64 = 2.0;
/// The uplinks that send a slot's fragments without a forwarder: the holder's and a spare's.
const HOLDER_UPLINK_COUNT: f64 = 2.0;
/// Their backlog up to which a reader is not referred to a forwarder that has a long one.
const MAX_HOLDER_BACKLOG: Duration = Duration::from_millis(300);
/// The time for which a forwarder is named. The holder does not hear if it fails meanwhile.
const FORWARDER_LIFETIME: Duration = Duration::from_secs(5);
/// The same for the reader of another slot, which other holders may have taken too.
const BORROWED_LIFETIME: Duration = Duration::from_secs(1);
/// The age from which a reader probably has its page, and that at which it may have evicted it.
const FINISHED_READER_AGE: Duration = Duration::from_secs(1);
const MAX_READER_AGE: Duration = Duration::from_secs(10);
/// A reader with a slower uplink is taken only if there is no other.
const MIN_PREFERRED_BYTES_PER_SECOND: u64 = HOME_UPLOAD_BYTES_PER_SECOND / 2;

/// The page for which a reader needs a forwarder.
pub struct ForwardingRequest<'a> {
    /// The id of that reader.
    pub reader: PeerId,
    /// The holder's slot.
    pub slot_index: usize,
    /// From the lowest to the highest key of the page.
    pub keys: &'a KeyInterval,
    /// The bytes of the slot's fragments that the reader lacks.
    pub byte_count: usize,
    /// The capacity of the holder's uplink, in bytes per second.
    pub upload_rate: f64,
}

/// A reader that a holder names.
#[derive(Clone, Debug)]
pub struct Forwarder {
    /// What it told the holder.
    pub reader: Reader,
    /// The forwarders between it and the holder, nearest to it first.
    pub upstreams: Vec<Contact>,
    keys: KeyInterval,
    slot_index: usize,
    expiry_time: Duration,
    /// When its fraction of the uplink has sent all that readers were referred to it for.
    idle_time: Duration,
}

impl Forwarder {
    fn get_id(&self) -> PeerId {
        self.reader.contact.id
    }

    /// Returns the rate that the last of its readers gets, whose page has `byte_count` bytes. The others
    /// share its uplink for as long as its backlog lasts.
    pub fn estimate_reader_rate(&self, now: Duration, byte_count: usize) -> u64 {
        let rate = self.reader.uplink_bytes_per_second.max(1) as f64;
        let backlog = self.idle_time.saturating_sub(now);
        let reader_count = backlog.div_duration_f64(compute_cost(byte_count.max(1), rate));
        (rate / reader_count.max(MIN_SHARING_READER_COUNT)) as u64
    }

    fn charge_bytes(&mut self, now: Duration, byte_count: usize) {
        let rate = self.reader.uplink_bytes_per_second.max(1) as f64;
        self.idle_time = self.idle_time.max(now) + compute_cost(byte_count, rate);
    }
}

/// Returns the time that the used fraction of an uplink of `upload_rate` needs for `byte_count` bytes.
fn compute_cost(byte_count: usize, upload_rate: f64) -> Duration {
    let seconds = byte_count as f64 / upload_rate / FORWARDER_UTILIZATION;
    Duration::from_secs_f64(seconds.min(FORWARDER_LIFETIME.as_secs_f64()))
}

struct Candidate {
    reader: Reader,
    keys: KeyInterval,
    read_time: Duration,
}

/// A holder's forwarders. They are as few as their uplinks allow, since each new row is sent to every one.
#[derive(Default)]
pub struct ForwarderPool {
    /// Oldest first.
    candidates: VecDeque<Candidate>,
    forwarders: Vec<Forwarder>,
    /// When the holder and its spare have sent the pages that named no forwarder.
    holder_idle_time: Duration,
}

/// Returns how many slots lie between the one that `peer` selects and `slot_index`.
fn compute_slot_distance(peer: PeerId, slot_index: usize) -> usize {
    let selector = usize::from(u16::from_le_bytes([peer.0[0], peer.0[1]]));
    (selector + SLOT_COUNT - slot_index) % SLOT_COUNT
}

impl ForwarderPool {
    /// Records that `reader` was asked to cache a page with `keys`.
    pub fn record_reader(&mut self, now: Duration, reader: Reader, keys: KeyInterval) {
        while self.candidates.pop_front_if(|x| now >= x.read_time + MAX_READER_AGE).is_some() {}
        let candidate = Candidate { reader, keys, read_time: now };
        push_bounded(&mut self.candidates, candidate, MAX_ASKED_READER_COUNT);
    }

    /// Returns a forwarder with a short backlog, else a new one, else the one with the shortest backlog.
    /// No peer for which `is_excluded` holds is returned.
    pub fn assign_forwarder(
        &mut self,
        now: Duration,
        request: &ForwardingRequest,
        is_excluded: impl Fn(PeerId) -> bool,
    ) -> Option<Forwarder> {
        self.forwarders.retain(|forwarder| now < forwarder.expiry_time);
        let is_usable = |peer| peer != request.reader && !is_excluded(peer);
        let is_member = |&index: &usize| {
            let forwarder = &self.forwarders[index];
            forwarder.slot_index == request.slot_index
                && forwarder.keys.overlaps(request.keys)
                && is_usable(forwarder.get_id())
        };
        let members: Vec<_> = (0..self.forwarders.len()).filter(is_member).collect();
        let get_idle_time = |index: &usize| self.forwarders[*index].idle_time;
        let least_loaded = members.iter().copied().min_by_key(get_idle_time);
        let index = least_loaded
            .filter(|index| get_idle_time(index) <= now + MAX_FORWARDER_BACKLOG)
            .or_else(|| self.add_forwarder(now, request, &members, is_usable))
            .or(least_loaded.filter(|_| self.holder_idle_time > now + MAX_HOLDER_BACKLOG));
        let Some(index) = index else {
            let cost = compute_cost(request.byte_count, request.upload_rate * HOLDER_UPLINK_COUNT);
            self.holder_idle_time =
                (self.holder_idle_time.max(now) + cost).min(now + FORWARDER_LIFETIME);
            return None;
        };
        let forwarder = &mut self.forwarders[index];
        forwarder.keys = forwarder.keys.extend(request.keys);
        forwarder.charge_bytes(now, request.byte_count);
        Some(forwarder.clone())
    }

    /// Makes the best candidate a forwarder below the holder or one of `members`, and returns its index.
    fn add_forwarder(
        &mut self,
        now: Duration,
        request: &ForwardingRequest,
        members: &[usize],
        is_usable: impl Fn(PeerId) -> bool,
    ) -> Option<usize> {
        if self.forwarders.len() == MAX_FORWARDER_COUNT {
            return None;
        }
        let get_distance =
            |reader: &Reader| compute_slot_distance(reader.contact.id, request.slot_index);
        let is_eligible = |Candidate { reader, keys, read_time }: &&Candidate| {
            let age = now.saturating_sub(*read_time);
            // In a crowd's first seconds, all holders would take the same few readers.
            let max_distance = match age {
                _ if age < FINISHED_READER_AGE => 0,
                _ if age < 2 * FINISHED_READER_AGE || !members.is_empty() => MAX_SLOT_DISTANCE,
                _ => SLOT_COUNT,
            };
            get_distance(reader) <= max_distance
                && age < MAX_READER_AGE
                && keys.overlaps(request.keys)
                && members.iter().all(|&index| self.forwarders[index].get_id() != reader.contact.id)
                && is_usable(reader.contact.id)
        };
        // The youngest reader that has its page lacks the fewest rows.
        let get_cost = |Candidate { reader, read_time, .. }: &&Candidate| {
            let finish_time = *read_time + FINISHED_READER_AGE;
            let is_slow = reader.uplink_bytes_per_second < MIN_PREFERRED_BYTES_PER_SECOND;
            let link_cost = (is_slow, !reader.is_reachable);
            (link_cost, get_distance(reader), now < finish_time, now.abs_diff(finish_time))
        };
        let &Candidate { reader, read_time, .. } =
            self.candidates.iter().filter(is_eligible).min_by_key(get_cost)?;
        let mut upstreams = Vec::new();
        if let Some(index) = self.choose_upstream(members) {
            let upstream = &mut self.forwarders[index];
            if now < read_time + FINISHED_READER_AGE {
                upstream.charge_bytes(now, request.byte_count);
            }
            upstreams = [&[upstream.reader.contact], &upstream.upstreams[..]].concat();
        }
        let is_borrowed = get_distance(&reader) > 0;
        self.forwarders.push(Forwarder {
            reader,
            upstreams,
            keys: request.keys.clone(),
            slot_index: request.slot_index,
            expiry_time: now + if is_borrowed { BORROWED_LIFETIME } else { FORWARDER_LIFETIME },
            idle_time: now,
        });
        Some(self.forwarders.len() - 1)
    }

    /// Returns the one of `members` that is nearest to the holder and has room for a child, unless the
    /// holder has room itself.
    fn choose_upstream(&self, members: &[usize]) -> Option<usize> {
        let has_room = |upstream: Option<&Contact>| {
            let is_child = |index: &&usize| self.forwarders[**index].upstreams.first() == upstream;
            members.iter().filter(is_child).count() < MAX_CHILD_COUNT
        };
        if has_room(None) {
            return None;
        }
        let forwarders = members.iter().map(|&index| (index, &self.forwarders[index]));
        forwarders
            .filter(|(_, x)| {
                x.upstreams.len() < MAX_UPSTREAM_COUNT && has_room(Some(&x.reader.contact))
            })
            .min_by_key(|(_, forwarder)| (forwarder.upstreams.len(), forwarder.idle_time))
            .map(|(index, _)| index)
    }
}
