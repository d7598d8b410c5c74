//! Which writes of clients a holder admits.
//!
//! Two limits keep acknowledged values durable. The slot limit leaves space for a spare of every slot.
//! It depends only on space, so the loss of spares in a storm refuses no write. The backlog limit
//! delays bulk writes while earlier ones have not reached their spares.

use std::{collections::VecDeque, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Rectangle,
    load::RecentWrite,
    quorum::{SLOT_COUNT, STORE_QUORUM},
    timing::Timing,
};

/// The fraction of a peer's capacity that clients may fill with slots and their spares.
const CLIENT_FILL: f64 = 0.8;
/// A network has space for a full holder's slots while its mean load is under this part of the slot limit.
const MAX_REBALANCED_FILL: f64 = 0.85;
/// The backlog limit of a holder whose spares have confirmed nothing recently.
pub const MIN_BACKLOG_LIMIT_BYTES: u64 = 256 << 10;
/// Smaller writes share one record of the backlog, which has the key of the last.
const MIN_RECORD_BYTES: u64 = 8 << 10;
const MAX_RECORD_COUNT: usize = 4096;

/// Returns the fraction of the slots that can have a spare in a network of `peer_count` peers.
pub fn compute_spare_ratio(peer_count: usize) -> f64 {
    peer_count.saturating_sub(SLOT_COUNT).min(SLOT_COUNT) as f64 / SLOT_COUNT as f64
}

/// Returns the size of its slots at which a peer with `capacity_bytes` refuses clients' fragments.
pub fn compute_slot_limit(capacity_bytes: u64, spare_ratio: f64) -> u64 {
    (capacity_bytes as f64 * CLIENT_FILL / (1.0 + spare_ratio)) as u64
}

/// Returns true if other peers can take slots of `slot_bytes` from a holder that has no client space.
/// `mean_load_bytes` is the network's mean, scaled to the capacity of that holder.
pub fn can_rebalance(mean_load_bytes: u64, slot_limit_bytes: u64, slot_bytes: u64) -> bool {
    (mean_load_bytes as f64) < slot_limit_bytes as f64 * MAX_REBALANCED_FILL
        && mean_load_bytes.saturating_add(2 * slot_bytes) <= slot_limit_bytes
}

/// The answer to a writer that has yet to send its fragments. A greater one admits more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Admission {
    /// Clients have no space left.
    Full,
    /// The same, until garbage is collected, or slots have moved to the peers that have space.
    Rebalancing,
    /// Earlier writes must reach their spares first.
    Backlogged,
    /// The writer may add this many bytes to each slot, and at least one value.
    Granted(u64),
}

impl Admission {
    /// Returns the most that a store quorum admits, or `None` if `answers` are too few to limit it.
    /// A holder without an answer limits nothing, because the write itself reports such failures.
    pub fn combine_answers(answers: &mut [Admission]) -> Option<Admission> {
        answers.sort_unstable();
        answers.get(SLOT_COUNT - STORE_QUORUM).copied()
    }
}

/// The bytes that writes have added to a holder's slots, and that no spare has confirmed.
///
/// Its limit is what the spares have confirmed in about one `backlog_period`. So it follows the rate
/// that the uplink, the disks and the competing traffic really allow.
#[derive(Debug, Default)]
pub struct SpareBacklog {
    /// Oldest first.
    records: VecDeque<RecentWrite>,
    unrecorded_bytes: u64,
    /// The exponentially decaying sum of the confirmed bytes, as of `confirmation_time`.
    confirmed_bytes: f64,
    confirmation_time: Duration,
}

impl SpareBacklog {
    /// Adds a batch of writes.
    pub fn record_write(&mut self, write: &RecentWrite) {
        self.unrecorded_bytes += write.slot_bytes;
        if self.unrecorded_bytes < MIN_RECORD_BYTES {
            return;
        }
        let mut slot_bytes = std::mem::take(&mut self.unrecorded_bytes);
        if self.records.len() == MAX_RECORD_COUNT {
            slot_bytes += self.records.pop_back().map_or(0, |last| last.slot_bytes);
        }
        self.records.push_back(RecentWrite { slot_bytes, ..write.clone() });
    }

    /// Removes the writes to `rectangle` up to `snapshot_time`, which a spare has confirmed.
    pub fn confirm_writes(
        &mut self,
        rectangle: &Rectangle,
        snapshot_time: Duration,
        now: Duration,
        timing: &Timing,
    ) {
        self.confirmed_bytes = self.decay_confirmed_bytes(now, timing);
        self.confirmation_time = now;
        self.records.retain(|record| {
            let is_confirmed = record.time <= snapshot_time && rectangle.contains_key(&record.key);
            if is_confirmed {
                self.confirmed_bytes += record.slot_bytes as f64;
            }
            !is_confirmed
        });
    }

    /// Returns the writes of the backlog. It first forgets those for which `awaits_spare` is false, and
    /// those older than `backlog_lifetime`, so that a slot without a spare blocks no load for ever.
    pub fn list_writes(
        &mut self,
        awaits_spare: impl Fn(&RecentWrite) -> bool,
        now: Duration,
        timing: &Timing,
    ) -> impl Iterator<Item = &RecentWrite> {
        self.records
            .retain(|record| now < record.time + timing.backlog_lifetime && awaits_spare(record));
        self.records.iter()
    }

    /// Returns the size from which bulk writes wait.
    pub fn get_limit_bytes(&self, now: Duration, timing: &Timing) -> u64 {
        MIN_BACKLOG_LIMIT_BYTES.max(self.decay_confirmed_bytes(now, timing) as u64)
    }

    fn decay_confirmed_bytes(&self, now: Duration, timing: &Timing) -> f64 {
        let age = now.saturating_sub(self.confirmation_time);
        self.confirmed_bytes * (-age.div_duration_f64(timing.backlog_period)).exp()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::KeyInterval;

    #[test]
    fn slot_limit_leaves_space_for_the_possible_spares() {
        let limits = [3, 14, 21, 28, 40_000]
            .map(|peer_count| compute_slot_limit(1500, compute_spare_ratio(peer_count)));
        assert_eq!(limits, [1200, 1200, 800, 600, 600]);
    }

    #[test]
    fn two_holders_cannot_refuse_a_write() {
        use Admission::{Backlogged, Full, Granted};
        assert_eq!(Admission::combine_answers(&mut [Full, Full]), None);
        let mut answers = [Granted(9), Full, Granted(5), Backlogged];
        assert_eq!(Admission::combine_answers(&mut answers), Some(Granted(5)));
        let mut answers = [Granted(9), Full, Backlogged, Full];
        assert_eq!(Admission::combine_answers(&mut answers), Some(Backlogged));
    }

    #[test]
    fn confirmation_covers_only_earlier_writes_of_its_range() {
        let timing = Timing::new(Duration::from_secs(3));
        let mut backlog = SpareBacklog::default();
        for (seconds, key, slot_bytes) in [(1, "a", 900_000), (1, "b", 20_000), (3, "a", 10_000)] {
            let time = Duration::from_secs(seconds);
            backlog.record_write(&RecentWrite { time, key: key.into(), slot_bytes });
        }
        let (rectangle, now) = (KeyInterval::from_key(&"a".into()).into(), Duration::from_secs(4));
        backlog.confirm_writes(&rectangle, Duration::from_secs(2), now, &timing);
        let sizes = backlog.list_writes(|_| true, now, &timing).map(|write| write.slot_bytes);
        assert_eq!(Vec::from_iter(sizes), [20_000, 10_000]);
        assert_eq!(backlog.get_limit_bytes(now, &timing), 900_000);
        let later = now + timing.backlog_lifetime;
        assert_eq!(backlog.list_writes(|_| true, later, &timing).count(), 0);
        assert_eq!(backlog.get_limit_bytes(later, &timing), MIN_BACKLOG_LIMIT_BYTES);
    }
}
