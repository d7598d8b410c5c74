//! The chunks of a mirror, and the rule that decides between its row and the network's.
//!
//! A row that the network lacks, or has with another value, is taken for deleted or corrected only if a
//! scan has read its key, it has not expired, and it has been compared since each loss of that key.
//! Otherwise it is kept. A row that a loss may explain stays protected until the network has it again.

use std::collections::BTreeMap;

use bytes::Bytes;
use dorado_client::{ClosedLoss, Timestamp};
use dorado_core::KeyInterval;
use dorado_readings::split_reading_key;
use serde::{Deserialize, Deserializer, Serialize};

use super::fetch::FetchedChunk;
use crate::client::damage::create_interval;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Chunk {
    /// The digest of the rows that were fetched, if they were complete.
    digest: Option<String>,
    /// The closed losses with which its rows have been compared.
    #[serde(deserialize_with = "deserialize_losses")]
    known_losses: Vec<ClosedLoss>,
    /// True if all of its rows are protected.
    is_protected: bool,
    /// The last key of each sequence of protected rows, by its first key. They do not overlap.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    protected_spans: BTreeMap<String, String>,
    /// Its protected rows, and its expired ones.
    kept_count: u64,
}

/// Version 1 of the state has only the time of a loss.
fn deserialize_losses<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<ClosedLoss>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum StoredLoss {
        Time(String),
        Loss(ClosedLoss),
    }
    let convert_loss = |stored| match stored {
        StoredLoss::Time(closed_at) => ClosedLoss { closed_at, start: String::new(), end: None },
        StoredLoss::Loss(loss) => loss,
    };
    Ok(Vec::deserialize(input)?.into_iter().map(convert_loss).collect())
}

fn get_loss_interval(loss: &ClosedLoss) -> KeyInterval {
    create_interval(&loss.start, loss.end.as_deref())
}

fn contains_key(start: &str, end: Option<&str>, key: &str) -> bool {
    start <= key && end.is_none_or(|end| key < end)
}

impl Chunk {
    /// Returns true if a loss may explain why the network lacks the row of `key`, or has another value.
    fn may_have_lost_row(&self, key: &str, losses: &[ClosedLoss]) -> bool {
        let has_key = |loss: &&ClosedLoss| contains_key(&loss.start, loss.end.as_deref(), key);
        let is_known = |loss: &ClosedLoss| {
            self.known_losses.iter().filter(has_key).any(|known| known.closed_at == loss.closed_at)
        };
        let span = self.protected_spans.range(..=key.to_owned()).next_back();
        self.is_protected
            || span.is_some_and(|(_, last_key)| key <= last_key.as_str())
            || !losses.iter().filter(has_key).all(is_known)
    }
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
        losses.iter().all(|loss| {
            self.0[start].known_losses.iter().any(|known| {
                known.closed_at == loss.closed_at
                    && get_loss_interval(known).contains_interval(&get_loss_interval(loss))
            })
        })
    }

    pub fn start_merge<'a>(
        &'a self,
        fetched: &'a FetchedChunk,
        should_prune: bool,
    ) -> anyhow::Result<RowMerger<'a>> {
        let expiry_time = fetched.summary.expired_before.as_deref().map(str::parse).transpose()?;
        let mut station_expiry_times = BTreeMap::new();
        for (station, time) in &fetched.station_expiry_times {
            station_expiry_times.insert(&**station, time.as_deref().map(str::parse).transpose()?);
        }
        Ok(RowMerger {
            chunks: self,
            fetched,
            should_prune,
            expiry_time,
            station_expiry_times,
            merged: MergedRows::default(),
            is_span_open: false,
        })
    }

    /// Returns the known losses of the chunks that overlap `fetched`, each within its chunk.
    fn list_known_losses(&self, fetched: &FetchedChunk) -> Vec<ClosedLoss> {
        let replaced = self.0.range(self.find_chunk(&fetched.start).0.clone()..);
        let ends = replaced.clone().skip(1).map(|(start, _)| Some(start.as_str())).chain([None]);
        let replaced = replaced.zip(ends).take_while(|((start, _), _)| fetched.ends_after(start));
        let losses = replaced.flat_map(|((start, chunk), end)| {
            chunk.known_losses.iter().filter_map(move |loss| {
                let part = get_loss_interval(loss).intersect(&create_interval(start, end));
                (!part.is_empty()).then(|| ClosedLoss {
                    closed_at: loss.closed_at.clone(),
                    start: part.start.to_string(),
                    end: part.end.map(|end| end.to_string()),
                })
            })
        });
        losses.collect()
    }

    /// Replaces the chunks of the keys of `fetched` by one.
    pub fn finish_merge(&mut self, fetched: &FetchedChunk, merged: MergedRows) {
        let mut known_losses = fetched.summary.closed_losses.clone();
        // A summary names no loss of the keys that were not read.
        if !fetched.summary.complete {
            known_losses.extend(self.list_known_losses(fetched));
            known_losses.sort();
            known_losses.dedup();
        }
        let MergedRows { mut protected_spans, kept_count } = merged;
        // The spans of the file of the other keys may overlap those of the readings.
        protected_spans.sort();
        protected_spans.dedup_by(|(first_key, last_key), (_, previous_last_key)| {
            let is_overlapping = first_key <= previous_last_key;
            if is_overlapping && last_key > previous_last_key {
                std::mem::swap(last_key, previous_last_key);
            }
            is_overlapping
        });
        let chunk = Chunk {
            digest: fetched.digest.clone(),
            known_losses,
            is_protected: false,
            protected_spans: protected_spans.into_iter().collect(),
            kept_count,
        };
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

/// The rows of one fetched chunk that differ from the network after its merge.
#[derive(Default)]
pub struct MergedRows {
    /// The first and the last key of each sequence of protected rows.
    protected_spans: Vec<(String, String)>,
    kept_count: u64,
}

/// Decides the rows of one fetched chunk.
pub struct RowMerger<'a> {
    /// The chunks with which the rows were last compared.
    chunks: &'a Chunks,
    fetched: &'a FetchedChunk,
    should_prune: bool,
    /// The time of a station that has none of its own.
    expiry_time: Option<Timestamp>,
    station_expiry_times: BTreeMap<&'a str, Option<Timestamp>>,
    merged: MergedRows,
    /// True if the previous row is protected.
    is_span_open: bool,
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
        let follows_protected_row = std::mem::take(&mut self.is_span_open);
        if local.is_none() || local == remote {
            counts.added_count += u64::from(local != remote);
            return remote;
        }
        let summary = &self.fetched.summary;
        let may_be_lost =
            self.chunks.find_chunk(key).1.may_have_lost_row(key, &summary.closed_losses);
        // An open loss is missing too, and its values may be older than the mirror's.
        let is_missing =
            summary.missing.iter().any(|gap| contains_key(&gap.start, gap.end.as_deref(), key));
        let is_kept =
            !self.should_prune && (may_be_lost || remote.is_none() && self.may_have_expired(key));
        if !is_missing && !is_kept {
            match remote {
                None => counts.removed_count += 1,
                Some(_) => counts.changed_count += 1,
            }
            return remote;
        }
        self.merged.kept_count += u64::from(!is_missing);
        if may_be_lost {
            self.protect_row(key, follows_protected_row);
        }
        local
    }

    fn may_have_expired(&self, key: &str) -> bool {
        split_reading_key(key).is_some_and(|(station, time)| {
            let limit = self.station_expiry_times.get(station).unwrap_or(&self.expiry_time);
            limit.is_some_and(|limit| time < limit)
        })
    }

    fn protect_row(&mut self, key: &str, follows_protected_row: bool) {
        self.is_span_open = true;
        match self.merged.protected_spans.last_mut() {
            Some((_, last_key)) if follows_protected_row && last_key.as_str() < key => {
                key.clone_into(last_key);
            }
            _ => self.merged.protected_spans.push((key.to_owned(), key.to_owned())),
        }
    }

    pub fn finish(self) -> MergedRows {
        self.merged
    }
}

#[cfg(test)]
mod tests {
    use dorado_client::{MissingCause, MissingInterval, ScanSummary};

    use super::*;

    const KEYS: [&str; 2] = ["a/2020-01-01T00:00:00.000Z", "b/2020-01-01T00:00:00.000Z"];

    fn create_loss(start: &str, end: &str) -> ClosedLoss {
        let closed_at = "2027-01-01T00:00:00Z".into();
        ClosedLoss { closed_at, start: start.into(), end: Some(end.into()) }
    }

    fn create_chunk(start: &str, end: Option<&str>, losses: &[ClosedLoss]) -> FetchedChunk {
        let summary =
            ScanSummary { complete: true, closed_losses: losses.into(), ..Default::default() };
        FetchedChunk {
            start: start.into(),
            end: end.map(str::to_owned),
            digest: None,
            rows: BTreeMap::new(),
            versions: Default::default(),
            summary,
            station_expiry_times: BTreeMap::new(),
        }
    }

    /// Merges `KEYS`, of which the network has `stored_keys`. Returns those that stay in the mirror.
    fn merge_chunk(
        chunks: &mut Chunks,
        fetched: &FetchedChunk,
        stored_keys: &[&str],
    ) -> Vec<&'static str> {
        let mut merger = chunks.start_merge(fetched, false).unwrap();
        let mut keys = Vec::from(KEYS);
        keys.retain(|key| contains_key(&fetched.start, fetched.end.as_deref(), key));
        keys.retain(|key| {
            let remote = stored_keys.contains(key).then(Bytes::new);
            merger.merge_row(key, Some(Bytes::new()), remote, &mut RowCounts::default()).is_some()
        });
        chunks.finish_merge(fetched, merger.finish());
        keys
    }

    #[test]
    fn lost_row_stays_protected_after_it_may_have_expired() {
        let mut chunks = Chunks::default();
        let mut fetched = create_chunk("", None, &[create_loss("b", "c")]);
        fetched.summary.expired_before = Some("2026-01-01T00:00:00Z".into());
        assert_eq!(merge_chunk(&mut chunks, &fetched, &[]), KEYS);
        fetched.station_expiry_times.insert("b".into(), None);
        assert_eq!(merge_chunk(&mut chunks, &fetched, &[]), KEYS);
    }

    #[test]
    fn outage_makes_no_known_loss_new() {
        let (mut chunks, mut unreadable) = (Chunks::default(), create_chunk("", None, &[]));
        let readable = create_chunk("", None, &[create_loss("a", "c")]);
        unreadable.summary.complete = false;
        let (start, reason) = Default::default();
        let cause = MissingCause::Unreadable;
        unreadable.summary.missing.push(MissingInterval { start, end: None, cause, reason });
        merge_chunk(&mut chunks, &readable, &KEYS);
        assert_eq!(merge_chunk(&mut chunks, &unreadable, &[]), KEYS);
        assert_eq!(merge_chunk(&mut chunks, &readable, &KEYS[..1]), KEYS[..1]);
    }

    #[test]
    fn known_loss_protects_no_row_of_a_joined_chunk() {
        let (mut chunks, losses) = (Chunks::default(), [create_loss("b", "c")]);
        merge_chunk(&mut chunks, &create_chunk("", Some("b"), &[]), &KEYS);
        merge_chunk(&mut chunks, &create_chunk("b", None, &losses), &KEYS);
        assert!(merge_chunk(&mut chunks, &create_chunk("", None, &losses), &[]).is_empty());
    }

    #[test]
    fn loss_that_grows_within_its_second_protects_only_its_new_keys() {
        let mut chunks = Chunks::default();
        merge_chunk(&mut chunks, &create_chunk("", None, &[create_loss("a", "b")]), &KEYS);
        let losses = [create_loss("a", "c")];
        assert!(!chunks.knows_losses("", &losses));
        for _ in 0..2 {
            assert_eq!(merge_chunk(&mut chunks, &create_chunk("", None, &losses), &[]), KEYS[1..]);
        }
    }

    #[test]
    fn chunks_of_version_1_keep_their_losses_and_protection() {
        let text = r#"{
            "": {"digest": "00", "known_losses": ["2027-01-01T00:00:00Z"], "is_protected": false, "kept_count": 0},
            "b": {"digest": "01", "known_losses": ["2027-01-01T00:00:00Z"], "is_protected": true, "kept_count": 1}
        }"#;
        let mut chunks = serde_json::from_str(text).unwrap();
        let fetched = create_chunk("", None, &[create_loss("a", "c")]);
        assert_eq!(merge_chunk(&mut chunks, &fetched, &[]), KEYS[1..]);
    }
}
