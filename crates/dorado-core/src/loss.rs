//! The record that an operator gave up the data that was not restored after a loss.
//!
//! A declared loss is open at first: a key without an entry may have had a value, so it is reported
//! as missing. Closing it makes such a key absent. That is a step of the range's Paxos, so the fence
//! keeps every later read at a descriptor that has the record, and a scan names the record in its
//! summary. The parts of a split and the result of a merge keep the records of their keys.

use serde::{Deserialize, Serialize};

use crate::KeyInterval;

/// The closed losses that one descriptor lists.
const MAX_CLOSED_LOSS_COUNT: usize = 4;

/// Keys of which some may have been lost, and then count as deleted.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClosedLoss {
    /// The bounds of the keys.
    pub interval: KeyInterval,
    /// When the operator closed it, in seconds since 1970. No decision of a peer depends on its value.
    pub unix_time_s: u32,
}

impl ClosedLoss {
    /// Returns true if this record has the keys of `other`, and is no older.
    pub fn includes(&self, other: &ClosedLoss) -> bool {
        self.unix_time_s >= other.unix_time_s && self.interval.contains_interval(&other.interval)
    }
}

/// Returns `unix_time_s`, or else the first second after all of `losses`. A record with a later date
/// could include a new one, and readers would then see no new loss.
pub fn choose_closure_time_s<'a>(
    unix_time_s: u32,
    losses: impl IntoIterator<Item = &'a ClosedLoss>,
) -> u32 {
    losses.into_iter().map(|loss| loss.unix_time_s.saturating_add(1)).fold(unix_time_s, u32::max)
}

/// Sorts `losses` by time and key, and joins those of one time that overlap or are adjacent.
pub fn unite_losses(losses: &mut Vec<ClosedLoss>) {
    losses.sort_by_key(|loss| (loss.unix_time_s, loss.interval.start.clone()));
    losses.dedup_by(|next, last| {
        let is_contiguous =
            last.interval.end.as_ref().is_none_or(|end| *end >= next.interval.start);
        let is_joined = is_contiguous && last.unix_time_s == next.unix_time_s;
        if is_joined {
            last.interval = last.interval.extend(&next.interval);
        }
        is_joined
    });
}

/// Adds `added` to the `losses` of a descriptor. Beyond the limit, the oldest record becomes part of
/// the next one, so each key remains in some record.
pub(crate) fn add_losses(losses: &mut Vec<ClosedLoss>, added: &[ClosedLoss]) {
    losses.extend_from_slice(added);
    unite_losses(losses);
    while losses.len() > MAX_CLOSED_LOSS_COUNT {
        let oldest = losses.remove(0);
        losses[0].interval = losses[0].interval.extend(&oldest.interval);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_loss(start: &str, end: &str, unix_time_s: u32) -> ClosedLoss {
        ClosedLoss {
            interval: KeyInterval { start: start.into(), end: Some(end.into()) },
            unix_time_s,
        }
    }

    #[test]
    fn only_contiguous_losses_of_one_time_are_joined() {
        let mut losses =
            [("c", "d", 1), ("d", "e", 2), ("a", "c", 1), ("x", "y", 1), ("a", "b", 1)]
                .map(|(start, end, time)| create_loss(start, end, time))
                .into();
        unite_losses(&mut losses);
        assert_eq!(
            losses,
            [create_loss("a", "d", 1), create_loss("x", "y", 1), create_loss("d", "e", 2)]
        );
    }

    #[test]
    fn every_loss_stays_included_beyond_the_limit() {
        let added: Vec<_> = (0..10)
            .map(|index| create_loss(&format!("{index}a"), &format!("{index}b"), index * 7 % 10))
            .collect();
        let mut losses = Vec::new();
        added.chunks(1).for_each(|loss| add_losses(&mut losses, loss));
        assert_eq!(losses.len(), MAX_CLOSED_LOSS_COUNT);
        assert!(
            added.iter().all(|loss| losses.iter().any(|kept| kept.includes(loss))),
            "{losses:?}"
        );
    }
}
