//! Chooses who delivers a page: this peer, or one of its mirrors.
//!
//! A popular station outgrows the uplinks of its 14 holders. But its readers' pages consist of the same
//! pieces, so a holder sends each piece once to a few **mirrors**, and from then on only a list of
//! hashes and the reader's address. A busy mirror does the same, so a tree grows under each slot until
//! its uplinks carry the load. Every read still passes through the holder, which builds a fresh page for
//! it. A mirror therefore knows nothing of versions or epochs, and can only cost time.
//!
//! A peer has as many mirrors for a page as its demand needs, up to a limit, and uses them in turn. So
//! the tree grows in breadth first, and no mirror is overrun while the news of its queue is on its way.
//! Every time is a reading of one monotonic clock.

use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{Contact, PeerId, delivery::Payload};

/// The mirrors of one peer. Each is sent every new piece.
const MAX_MIRROR_COUNT: usize = 12;
/// How long a mirror is assumed to have a piece after its last use. It keeps it for longer.
pub const PIECE_LIFETIME: Duration = Duration::from_secs(30);
/// The pieces that are remembered for one mirror, and of the recent pages.
const MAX_PIECE_COUNT: usize = 4096;
/// The time constant over which the demand for a page is averaged.
const DEMAND_WINDOW: Duration = Duration::from_secs(2);
/// The uses in that window below which a page is merely being read twice.
const MIN_POPULAR_USE_COUNT: f64 = 3.0;
/// The share of an uplink that the demand for a page takes for each mirror that it gets.
const LOAD_PER_MIRROR: f64 = 0.2;
/// The least recently used mirrors among which a page goes to the one that would finish it first.
const CANDIDATE_COUNT: usize = 3;
/// One in this many bytes of a page may be new to a mirror without counting against it.
const NEW_PIECE_DIVISOR: usize = 4;
/// A popular page occupies its sender for this multiple of its transfer, which leaves part of the uplink
/// to the pages that no other peer has, to writes and to repair.
const POPULAR_COST_FACTOR: u32 = 2;
/// The longest queue that is assumed. The rate may be an underestimate, and a real queue is bounded.
const MAX_BACKLOG: Duration = Duration::from_secs(1);
/// A mirror with a longer one gets no page. This peer's own queue then grows, and it refuses reads.
pub const MAX_MIRROR_BACKLOG: Duration = Duration::from_millis(400);

/// What a mirror expects of a further page like the one that it was just sent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Forecast {
    /// False if it has left that page to the sender, because its queue is too long.
    pub is_accepted: bool,
    /// The time until its transfer would start.
    pub wait: Duration,
    /// The rate of that transfer.
    pub bytes_per_second: u64,
}

/// A payload that is sent to a mirror.
#[derive(Debug)]
pub struct MirrorTransfer {
    /// The mirror.
    pub mirror: Contact,
    /// For each piece, true if the mirror lacks it.
    pub is_piece_sent: Vec<bool>,
    /// True if one of the others may still be on its way.
    pub follows_other_transfer: bool,
    /// The time until the sent pieces have left this peer.
    pub send_duration: Duration,
}

/// What is done with one page.
#[derive(Debug)]
pub struct DeliveryPlan {
    /// The mirror that delivers it, or `None` for this peer.
    pub delegation: Option<MirrorTransfer>,
    /// A mirror that is sent the pieces for later readers.
    pub replication: Option<MirrorTransfer>,
}

/// When each piece was last used, and its decayed count of uses then.
#[derive(Default)]
struct PieceUses(FxHashMap<u64, (Duration, f64)>);

impl PieceUses {
    fn has_piece(&self, hash: u64, now: Duration) -> bool {
        self.0.get(&hash).is_some_and(|(time, _)| now < *time + PIECE_LIFETIME)
    }

    fn count_lacking_bytes(&self, payload: &Payload, now: Duration) -> usize {
        let lacking = payload.pieces.iter().filter(|(hash, _)| !self.has_piece(*hash, now));
        lacking.map(|(_, piece)| piece.len()).sum()
    }

    fn has_most_of(&self, payload: &Payload, now: Duration) -> bool {
        self.count_lacking_bytes(payload, now) * 2 < payload.count_bytes()
    }

    /// Returns the uses of `payload` in [`DEMAND_WINDOW`], including this one. They are those of its
    /// median byte, and its other pieces take them over, so a new reading is as popular as its page.
    fn record_use(&mut self, payload: &Payload, now: Duration) -> f64 {
        let count_uses = |(hash, piece): &(u64, Bytes)| {
            let decay = |(time, count): &(Duration, f64)| {
                count * (-now.saturating_sub(*time).div_duration_f64(DEMAND_WINDOW)).exp()
            };
            (self.0.get(hash).map_or(0.0, decay), piece.len())
        };
        let mut counts: Vec<_> = payload.pieces.iter().map(count_uses).collect();
        counts.sort_unstable_by(|first, second| first.0.total_cmp(&second.0));
        let mut lower_bytes = payload.count_bytes() / 2;
        let median = counts.into_iter().find(|(_, length)| {
            let is_median = *length > lower_bytes;
            lower_bytes = lower_bytes.saturating_sub(*length);
            is_median
        });
        let use_count = 1.0 + median.map_or(0.0, |(count, _)| count);
        if self.0.len() >= MAX_PIECE_COUNT {
            let mut times: Vec<_> = self.0.values().map(|(time, _)| *time).collect();
            let median_time = *times.select_nth_unstable(self.0.len() / 2).1;
            self.0.retain(|_, (time, _)| *time > median_time);
        }
        self.0.extend(payload.pieces.iter().map(|(hash, _)| (*hash, (now, use_count))));
        use_count
    }
}

struct Mirror {
    contact: Contact,
    pieces: PieceUses,
    /// `None` until it has answered.
    forecast: Option<Forecast>,
    /// When it could start another transfer.
    idle_time: Duration,
    last_use_time: Duration,
    unacknowledged_count: usize,
    /// True while it is being sent a page behind this peer's own deliveries, or its answer is overdue.
    is_unavailable: bool,
}

/// The uplink of one peer, and its mirrors.
pub struct DeliveryPlanner {
    bytes_per_second: u64,
    /// When the uplink could start another page.
    idle_time: Duration,
    /// When it has sent the delegations so far, which precede the pages.
    delegation_idle_time: Duration,
    recent_pieces: PieceUses,
    mirrors: Vec<Mirror>,
}

fn compute_duration(byte_count: usize, bytes_per_second: u64) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / bytes_per_second.max(1) as f64)
}

fn extend_queue(idle_time: &mut Duration, duration: Duration, now: Duration) {
    *idle_time = ((*idle_time).max(now) + duration).min(now + MAX_BACKLOG);
}

impl DeliveryPlanner {
    /// Starts with an idle uplink of `bytes_per_second`, and no mirror.
    pub fn new(bytes_per_second: u64) -> DeliveryPlanner {
        DeliveryPlanner {
            bytes_per_second,
            idle_time: Duration::ZERO,
            delegation_idle_time: Duration::ZERO,
            recent_pieces: PieceUses::default(),
            mirrors: Vec::new(),
        }
    }

    /// Records that `byte_count` bytes of pages are unfinished. Those of a handshake and a round trip may
    /// have left, but any more prove that the uplink is busier than the planned pages alone make it.
    pub fn handle_backlog(&mut self, byte_count: usize, round_trip: Duration, now: Duration) {
        let duration = compute_duration(byte_count, self.bytes_per_second);
        let wait = duration.saturating_sub(2 * round_trip).min(MAX_BACKLOG);
        self.idle_time = self.idle_time.max(now + wait);
    }

    /// Plans the delivery of `payload`, and counts it in the queues. `draw_peer` returns a peer that may
    /// become a mirror. With `may_delegate` false, this peer is the sender.
    pub fn plan_delivery(
        &mut self,
        payload: &Payload,
        may_delegate: bool,
        draw_peer: impl FnOnce() -> Option<Contact>,
        round_trip: Duration,
        now: Duration,
    ) -> DeliveryPlan {
        self.mirrors.retain(|mirror| now < mirror.last_use_time + PIECE_LIFETIME);
        let own_duration = compute_duration(payload.count_bytes(), self.bytes_per_second);
        let use_count = self.recent_pieces.record_use(payload, now);
        let load = use_count * own_duration.div_duration_f64(DEMAND_WINDOW);
        let is_popular = use_count >= MIN_POPULAR_USE_COUNT && load >= LOAD_PER_MIRROR;
        let mut plan = DeliveryPlan { delegation: None, replication: None };
        if may_delegate {
            let mut sender = None;
            let mut end_time = self.idle_time.max(now) + own_duration;
            let (sharing_count, candidates) = self.list_candidates(payload, now);
            for index in candidates {
                let mirror_end_time = self.estimate_end_time(index, payload, round_trip, now);
                if mirror_end_time < end_time {
                    (sender, end_time) = (Some(index), mirror_end_time);
                }
            }
            if is_popular
                && sharing_count < (load / LOAD_PER_MIRROR) as usize
                && let Some(index) = self.find_unused_mirror(payload, draw_peer, now)
            {
                // Behind a long queue, a mirror that is sent the whole page still finishes it first.
                // A replication delays this peer's own pages, so one runs at a time.
                if self.estimate_end_time(index, payload, round_trip, now) < end_time {
                    sender = Some(index);
                } else if self.mirrors.iter().all(|mirror| !mirror.is_unavailable) {
                    plan.replication = Some(self.start_transfer(index, payload, false, now));
                }
            }
            plan.delegation = sender.map(|index| self.start_transfer(index, payload, true, now));
        }
        if plan.delegation.is_none() {
            let factor = if is_popular { POPULAR_COST_FACTOR } else { 1 };
            extend_queue(&mut self.idle_time, own_duration * factor, now);
        }
        plan
    }

    /// Returns true if some mirror has most of `payload`.
    pub fn has_mirror(&self, payload: &Payload, now: Duration) -> bool {
        self.mirrors.iter().any(|mirror| mirror.pieces.has_most_of(payload, now))
    }

    /// Returns the time until a further page like `payload` would start, here or, with `may_delegate`,
    /// at a mirror.
    pub fn estimate_wait(&self, payload: &Payload, may_delegate: bool, now: Duration) -> Duration {
        let mirrors =
            self.mirrors.iter().filter(|m| may_delegate && m.pieces.has_most_of(payload, now));
        let idle_time = mirrors.map(|mirror| mirror.idle_time).fold(self.idle_time, Duration::min);
        idle_time.saturating_sub(now)
    }

    /// Records the answer of `mirror` to a transfer.
    pub fn handle_forecast(&mut self, mirror: PeerId, forecast: Forecast, now: Duration) {
        if let Some(mirror) = self.mirrors.iter_mut().find(|known| known.contact.id == mirror) {
            mirror.unacknowledged_count = mirror.unacknowledged_count.saturating_sub(1);
            mirror.is_unavailable &= mirror.unacknowledged_count > 0;
            mirror.forecast = Some(forecast);
            mirror.idle_time = mirror.idle_time.max(now + forecast.wait.min(MAX_BACKLOG));
        }
    }

    /// Records that `mirror` has not answered a transfer in time. It gets no other until it has.
    pub fn handle_timeout(&mut self, mirror: PeerId) {
        let known = self.mirrors.iter_mut().filter(|known| known.contact.id == mirror);
        known.for_each(|mirror| mirror.is_unavailable = true);
    }

    /// Forgets `mirror`, which is unreachable or has lost its pieces.
    pub fn handle_failure(&mut self, mirror: PeerId) {
        self.mirrors.retain(|known| known.contact.id != mirror);
    }

    /// Returns how many mirrors have most of `payload`, and the indexes of those whose turn it is.
    fn list_candidates(&self, payload: &Payload, now: Duration) -> (usize, Vec<usize>) {
        let mut indexes = Vec::from_iter(0..self.mirrors.len());
        indexes.retain(|&index| self.mirrors[index].pieces.has_most_of(payload, now));
        let sharing_count = indexes.len();
        let is_usable = |mirror: &Mirror| {
            !mirror.is_unavailable
                && mirror.idle_time < self.delegation_idle_time.max(now) + MAX_MIRROR_BACKLOG
        };
        indexes.retain(|&index| is_usable(&self.mirrors[index]));
        indexes.sort_by_key(|&index| self.mirrors[index].last_use_time);
        indexes.truncate(CANDIDATE_COUNT);
        (sharing_count, indexes)
    }

    /// Returns the index of a mirror that lacks most of `payload`: the least busy, or else a new one.
    fn find_unused_mirror(
        &mut self,
        payload: &Payload,
        draw_peer: impl FnOnce() -> Option<Contact>,
        now: Duration,
    ) -> Option<usize> {
        let unused =
            (0..self.mirrors.len()).filter(|&i| !self.mirrors[i].pieces.has_most_of(payload, now));
        let unused = unused.min_by_key(|&index| self.mirrors[index].last_use_time);
        if unused.is_some() || self.mirrors.len() == MAX_MIRROR_COUNT {
            return unused;
        }
        let is_new = |peer: &Contact| self.mirrors.iter().all(|known| known.contact.id != peer.id);
        self.mirrors.push(Mirror {
            contact: draw_peer().filter(is_new)?,
            pieces: PieceUses::default(),
            forecast: None,
            idle_time: now,
            last_use_time: now,
            unacknowledged_count: 0,
            is_unavailable: false,
        });
        Some(self.mirrors.len() - 1)
    }

    fn estimate_end_time(
        &self,
        index: usize,
        payload: &Payload,
        round_trip: Duration,
        now: Duration,
    ) -> Duration {
        let mirror = &self.mirrors[index];
        let lacking_bytes = mirror.pieces.count_lacking_bytes(payload, now);
        // Every mirror needs the newest pieces. If they counted, one that lacked more would never catch up.
        let lacking_bytes = lacking_bytes.saturating_sub(payload.count_bytes() / NEW_PIECE_DIVISOR);
        let handshake = if mirror.forecast.is_some() { Duration::ZERO } else { round_trip };
        let arrival_time = self.delegation_idle_time.max(now + handshake)
            + compute_duration(lacking_bytes, self.bytes_per_second)
            + round_trip / 2;
        let rate = mirror.forecast.map_or(self.bytes_per_second, |known| known.bytes_per_second);
        arrival_time.max(mirror.idle_time) + compute_duration(payload.count_bytes(), rate)
    }

    fn start_transfer(
        &mut self,
        index: usize,
        payload: &Payload,
        is_delegation: bool,
        now: Duration,
    ) -> MirrorTransfer {
        // Once the mirrors are all there may be, they get their own, and only their forecasts say how
        // busy they are.
        let may_grow = self.list_candidates(payload, now).0 < MAX_MIRROR_COUNT;
        let mirror = &mut self.mirrors[index];
        let lacking_bytes = mirror.pieces.count_lacking_bytes(payload, now);
        let duration = compute_duration(lacking_bytes, self.bytes_per_second);
        extend_queue(&mut self.idle_time, duration, now);
        let mut sent_time = self.idle_time;
        if is_delegation {
            extend_queue(&mut self.delegation_idle_time, duration, now);
            sent_time = self.delegation_idle_time;
            let rate =
                mirror.forecast.map_or(self.bytes_per_second, |known| known.bytes_per_second);
            let cost = compute_duration(payload.count_bytes(), rate);
            if may_grow {
                extend_queue(&mut mirror.idle_time, cost, sent_time);
            }
        }
        let is_lacking = |(hash, _): &(u64, _)| !mirror.pieces.has_piece(*hash, now);
        let transfer = MirrorTransfer {
            mirror: mirror.contact,
            is_piece_sent: payload.pieces.iter().map(is_lacking).collect(),
            follows_other_transfer: mirror.unacknowledged_count > 0,
            send_duration: sent_time - now,
        };
        mirror.pieces.record_use(payload, now);
        mirror.unacknowledged_count += 1;
        mirror.is_unavailable |= !is_delegation;
        mirror.last_use_time = now;
        transfer
    }
}
