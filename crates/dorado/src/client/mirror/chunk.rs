//! The chunks of a mirror, and the rule that decides between its row and the network's.
//!
//! A row that the network lacks, or has with another value, was deleted or corrected, unless a loss may
//! explain it. A loss that is new to a chunk therefore protects the chunk, until it has no such row.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use dorado_client::{ClosedLoss, Timestamp};
use dorado_readings::split_reading_key;
use serde::{Deserialize, Serialize};

use super::fetch::FetchedChunk;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Chunk {
    /// The digest of the rows that were fetched, if they were complete.
    digest: Option<String>,
    /// The times of the closed losses with which its rows have been compared.
    known_losses: BTreeSet<String>,
    is_protected: bool,
    /// Its protected rows, and its expired ones.
    kept_count: u64,
}

/// The chunks by their starts. Each ends at the next, and the first starts at the empty key.
#[derive(Serialize, Deserialize)]
pub struct Chunks(BTreeMap<String, Chunk>);

impl Default for Chunks {
    fn default() -> Chunks {
        Chunks(BTreeMap::from([Default::default()]))
    }
}

/// The changes of one run.
#[derive(Default, Serialize)]
pub struct RowCounts {
    added_count: u64,
    changed_count: u64,
    removed_count: u64,
}

impl Chunks {
    /// Returns the start, the end and the digest of each chunk.
    pub fn list_digests(&self) -> Vec<(String, Option<String>, Option<String>)> {
        let ends = self.0.keys().skip(1).cloned().map(Some).chain([None]);
        let describe = |((start, chunk), end): ((&String, &Chunk), _)| {
            (start.clone(), end, chunk.digest.clone())
        };
        self.0.iter().zip(ends).map(describe).collect()
    }

    /// Returns false if no chunk has the first keys, which only a damaged state allows.
    pub fn has_first_chunk(&self) -> bool {
        self.0.contains_key("")
    }

    pub fn count_kept_rows(&self) -> u64 {
        self.0.values().map(|chunk| chunk.kept_count).sum()
    }

    /// Makes the next run fetch the keys that start with `prefix`. If their file `is_replaced`, it may
    /// be from a snapshot, so the network need not have deleted the rows that it lacks.
    pub fn forget_digests(&mut self, prefix: &str, is_replaced: bool) {
        let first_start = self.find_chunk(prefix).0.clone();
        let chunks = self.0.range_mut(first_start.clone()..);
        for (_, chunk) in
            chunks.take_while(|(start, _)| **start == first_start || start.starts_with(prefix))
        {
            chunk.digest = None;
            chunk.is_protected |= is_replaced;
        }
    }

    pub fn forget_digests_of_kept_rows(&mut self) {
        self.0
            .values_mut()
            .filter(|chunk| chunk.kept_count > 0)
            .for_each(|chunk| chunk.digest = None);
    }

    pub fn protect_all(&mut self) {
        self.0.values_mut().for_each(|chunk| (chunk.digest, chunk.is_protected) = (None, true));
    }

    /// Returns true if the rows of the chunk at `start` have been compared with each of `losses`. An equal
    /// digest is no such comparison: a loss is recorded before its unavailable keys are deleted.
    pub fn knows_losses(&self, start: &str, losses: &[ClosedLoss]) -> bool {
        list_times(losses).is_subset(&self.0[start].known_losses)
    }

    pub fn start_merge<'a>(
        &self,
        fetched: &'a FetchedChunk,
        should_prune: bool,
    ) -> anyhow::Result<RowMerger<'a>> {
        let FetchedChunk { start, summary, .. } = fetched;
        let replaced = self.0.range(self.find_chunk(start).0.clone()..);
        let (known_losses, mut is_protected) = (list_times(&summary.closed_losses), false);
        for (_, chunk) in replaced.take_while(|(start, _)| fetched.ends_after(start)) {
            is_protected |= chunk.is_protected || !known_losses.is_subset(&chunk.known_losses);
        }
        is_protected &= !should_prune;
        let expiry_time = summary.expired_before.as_deref().filter(|_| !should_prune);
        let chunk =
            Chunk { digest: fetched.digest.clone(), known_losses, is_protected, kept_count: 0 };
        let expiry_time = expiry_time.map(str::parse).transpose()?;
        let mut station_expiry_times = BTreeMap::new();
        for (station, time) in fetched.station_expiry_times.iter().filter(|_| !should_prune) {
            station_expiry_times.insert(&**station, time.as_deref().map(str::parse).transpose()?);
        }
        Ok(RowMerger {
            fetched,
            expiry_time,
            station_expiry_times,
            chunk,
            has_protected_row: false,
        })
    }

    pub fn finish_merge(&mut self, merger: RowMerger) {
        let RowMerger { fetched, mut chunk, has_protected_row, .. } = merger;
        chunk.is_protected &= has_protected_row;
        if let Some(end) = &fetched.end
            && !self.0.contains_key(end)
        {
            let rest = Chunk { digest: None, kept_count: 0, ..self.find_chunk(end).1.clone() };
            self.0.insert(end.clone(), rest);
        }
        let starts = self.0.range(fetched.start.clone()..).map(|(start, _)| start.clone());
        for start in Vec::from_iter(starts.take_while(|start| fetched.ends_after(start))) {
            self.0.remove(&start);
        }
        self.0.insert(fetched.start.clone(), chunk);
    }

    fn find_chunk(&self, key: &str) -> (&String, &Chunk) {
        self.0.range(..=key.to_owned()).next_back().expect("a chunk starts at the empty key")
    }
}

fn list_times(losses: &[ClosedLoss]) -> BTreeSet<String> {
    losses.iter().map(|loss| loss.closed_at.clone()).collect()
}

/// Decides the rows of one fetched chunk.
pub struct RowMerger<'a> {
    fetched: &'a FetchedChunk,
    /// The time of a station that has none of its own.
    expiry_time: Option<Timestamp>,
    station_expiry_times: BTreeMap<&'a str, Option<Timestamp>>,
    chunk: Chunk,
    has_protected_row: bool,
}

impl RowMerger<'_> {
    /// Returns the value that the mirror is to have.
    pub fn merge_row(
        &mut self,
        key: &str,
        local: Option<Bytes>,
        remote: Option<Bytes>,
        counts: &mut RowCounts,
    ) -> Option<Bytes> {
        let is_missing = || {
            let mut gaps = self.fetched.summary.missing.iter();
            gaps.any(|gap| *gap.start <= *key && gap.end.as_deref().is_none_or(|end| key < end))
        };
        let is_expired = || {
            split_reading_key(key).is_some_and(|(station, time)| {
                let limit = self.station_expiry_times.get(station).unwrap_or(&self.expiry_time);
                limit.is_some_and(|limit| time < limit)
            })
        };
        match (&local, &remote) {
            _ if local == remote => return local,
            (None, _) => counts.added_count += 1,
            // An open loss is missing too, and its values may be older than the mirror's.
            _ if is_missing() => {
                self.has_protected_row = true;
                return local;
            }
            (_, None) if is_expired() => {
                self.chunk.kept_count += 1;
                return local;
            }
            _ if self.chunk.is_protected => {
                self.has_protected_row = true;
                self.chunk.kept_count += 1;
                return local;
            }
            (_, None) => counts.removed_count += 1,
            (_, Some(_)) => counts.changed_count += 1,
        }
        remote
    }
}
