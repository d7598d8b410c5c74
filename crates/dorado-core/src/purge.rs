//! When a tombstone may be forgotten.
//!
//! Forgetting one is safe only if nothing older can come back and nothing newer can sort below it.
//! Three counters in the descriptor establish that, each raised in an epoch of its own:
//!
//! 1. `floor`: every new version has a higher counter, so a write never loses to a tombstone that
//!    only some holders have forgotten.
//! 2. `sealed`: no writer proposes a version that is not above it, so step 3 finds every
//!    one that may be chosen. It is a separate step so that writes in flight during step 1 can finish.
//! 3. `purged`: raised once anti-entropy has given all 14 holders the chosen entry of every key,
//!    and each has recorded that as its settled counter. Tombstones up to it count as absent. A disk
//!    with a lower settled counter predates that pass, and may not stand in.

use serde::{Deserialize, Serialize};

use crate::{Entry, Version};

/// The version counters of a range's tombstone purge, with `purged <= sealed <= floor`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PurgeCounters {
    /// New versions have higher counters.
    pub floor: u64,
    /// No writer proposes a version with this counter or a lower one.
    pub sealed: u64,
    /// Tombstones with this counter or a lower one are forgotten.
    pub purged: u64,
}

impl PurgeCounters {
    /// Returns the counter of a new version, given the highest that a store quorum reported.
    pub fn choose_counter(&self, highest_counter: u64) -> u64 {
        highest_counter.max(self.floor).saturating_add(1)
    }

    /// Returns true if a writer may no longer propose `version`.
    pub fn is_sealed(&self, version: Version) -> bool {
        version.counter <= self.sealed
    }

    /// Returns true if `entry` is a tombstone that counts as absent.
    pub fn is_purged(&self, entry: &Entry) -> bool {
        entry.is_tombstone && entry.version.counter <= self.purged
    }

    /// Returns true unless a purge is under way.
    pub fn is_idle(&self) -> bool {
        self.purged == self.floor
    }

    /// Returns the counters after the next step, if one is possible. All 14 holders must be synced
    /// at this epoch, and `settled_counter` is the lowest that they report.
    pub fn advance_step(self, requested_floor: u64, settled_counter: u64) -> Option<PurgeCounters> {
        if self.sealed < self.floor {
            Some(PurgeCounters { sealed: self.floor, ..self })
        } else if self.purged < self.sealed {
            (settled_counter >= self.sealed)
                .then_some(PurgeCounters { purged: self.sealed, ..self })
        } else {
            (requested_floor > self.floor)
                .then_some(PurgeCounters { floor: requested_floor, ..self })
        }
    }
}
