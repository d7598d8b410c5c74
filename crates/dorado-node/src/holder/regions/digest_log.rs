//! Remembers the last changes of the regions' entry digests, for [`dorado_core::digest_changes`].

use std::{collections::VecDeque, hash::BuildHasher, time::Duration};

use dorado_core::{
    RangeId, Rectangle, digest_changes::DigestChanges, region::Role, row::RegionSummary,
};
use dorado_runtime::Instant;
use rustc_hash::FxBuildHasher;

use super::RegionStore;
use crate::rpc::messages::Refusal;

/// How long after its arrival here a commit may still be on its way to another holder.
const IN_FLIGHT_DURATION: Duration = Duration::from_millis(500);
const MAX_IN_FLIGHT_COUNT: usize = 64;
/// The bounds of a report are this many times those, because the holders' times of arrival differ.
const RETENTION_FACTOR: u32 = 4;
/// Changes of all regions together.
const CAPACITY: usize = 4096;

struct Change {
    time: Instant,
    rectangle_hash: u64,
    amount: u64,
}

#[derive(Default)]
pub struct DigestLog(VecDeque<Change>);

impl Change {
    fn is_retained(&self, now: Instant) -> bool {
        now < self.time + IN_FLIGHT_DURATION * RETENTION_FACTOR
    }
}

impl DigestLog {
    pub fn record_change(&mut self, now: Instant, rectangle: &Rectangle, amount: u64) {
        if amount == 0 {
            return;
        }
        while self.0.len() >= CAPACITY || self.0.front().is_some_and(|old| !old.is_retained(now)) {
            self.0.pop_front();
        }
        let rectangle_hash = FxBuildHasher.hash_one(rectangle);
        self.0.push_back(Change { time: now, rectangle_hash, amount });
    }

    /// Returns `None` if the digest of `rectangle` has not changed recently.
    pub fn list_changes(&self, now: Instant, rectangle: &Rectangle) -> Option<DigestChanges> {
        let rectangle_hash = FxBuildHasher.hash_one(rectangle);
        let retained = self.0.iter().rev().take_while(|change| change.is_retained(now));
        let matching = retained.filter(|change| change.rectangle_hash == rectangle_hash);
        let mut changes = None;
        for change in matching.take(MAX_IN_FLIGHT_COUNT * RETENTION_FACTOR as usize) {
            let DigestChanges { in_flight, earlier } = changes.get_or_insert_default();
            let is_in_flight =
                now < change.time + IN_FLIGHT_DURATION && in_flight.len() < MAX_IN_FLIGHT_COUNT;
            if is_in_flight { in_flight } else { earlier }.push(change.amount);
        }
        changes
    }
}

impl RegionStore {
    /// Returns the totals of `range`, and the changes that have led to its entry digest.
    pub fn get_summary_with_changes(
        &self,
        range: &RangeId,
    ) -> Result<(RegionSummary, Option<DigestChanges>), Refusal> {
        let state = self.state.read();
        let summary = state.check_range(range, Role::Unsynced)?.summary;
        Ok((summary, state.digest_log.list_changes(self.runtime.now(), &range.rectangle)))
    }
}
