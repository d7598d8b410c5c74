//! How often the conditions of each key's writes have been false since one of them succeeded at this peer.
//!
//! A client that loses sends a new request, so only its coordinator can let its [draws](dorado_core::register::WriterRound)
//! rise. Clients with short round trips would otherwise take nearly every turn.

use std::hash::BuildHasher;

use dorado_core::{Key, register::Decision};
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;

use crate::recent_map::RecentMap;

const MAX_KEY_COUNT: usize = 4096;

pub struct ConflictCounts(Mutex<RecentMap<u64, u32>>);

impl Default for ConflictCounts {
    fn default() -> ConflictCounts {
        ConflictCounts(Mutex::new(RecentMap::new(MAX_KEY_COUNT)))
    }
}

impl ConflictCounts {
    pub(super) fn get_count(&self, key: &Key) -> u32 {
        self.0.lock().get(&FxBuildHasher.hash_one(key)).copied().unwrap_or(0)
    }

    /// Records the `decision` of a conditional write of `key`.
    pub(super) fn record_decision(&self, key: &Key, decision: Decision) {
        let (key_hash, mut counts) = (FxBuildHasher.hash_one(key), self.0.lock());
        match (decision, counts.get(&key_hash).copied()) {
            (Decision::Succeeded(_), None) => {}
            (Decision::Succeeded(_), Some(_)) => counts.insert(key_hash, 0),
            (_, count) => counts.insert(key_hash, count.unwrap_or(0).saturating_add(1)),
        }
    }
}
