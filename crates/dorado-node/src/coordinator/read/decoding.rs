//! Turns the merged answers of a quorum into records, and tracks those that still lack their value.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use dorado_core::{
    Entry, Key, KeyInterval, WriteId,
    erasure::{Decoder, MAX_COLUMN_VALUE_BYTES},
    page::{Digest, PageQuery, is_whole_segment},
    page_decoder::{PageDecoder, decode_rows},
    quorum::{COMMIT_QUORUM, DATA_FRAGMENT_COUNT},
    resolve::{KnownSegment, MergedPage},
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{MAX_RESUMED_PAGE_BYTES, partial_results::PartialResults};
use crate::{
    Record,
    quorum::{BlockFetch, FragmentSet, PendingGuard, Source, decode_values, fetch_fragments},
    ring::Ring,
    rpc::Operation,
};

/// A record whose value is not known yet.
pub struct UndecodedRow {
    record_index: usize,
    pub entry: Entry,
    pub fragments: FragmentSet,
}

/// A merged page, decoded as far as the fragments at hand allow.
#[derive(Default)]
pub struct DecodedPage {
    /// The keys that every answer of the quorum covers.
    pub coverage: KeyInterval,
    /// Every value is verified, except those of `undecoded`, which are empty.
    pub records: Vec<Record>,
    /// The version of the last entry, which may be a tombstone.
    pub last_version: Option<dorado_core::Version>,
    /// The segments that are worth caching with their values.
    pub whole_segments: Vec<(Digest, KnownSegment)>,
    /// Entries that fewer than 9 of the answers had accepted.
    pub uncommitted: Vec<(Key, Entry)>,
    pub undecoded: Vec<UndecodedRow>,
}

/// Returns true if both values are short, and have fragments of the same indexes.
fn are_decoded_together(first: &FragmentSet, second: &FragmentSet) -> bool {
    first.length.max(second.length) * DATA_FRAGMENT_COUNT <= MAX_COLUMN_VALUE_BYTES
        && first
            .fragments
            .iter()
            .map(Option::is_some)
            .eq(second.fragments.iter().map(Option::is_some))
}

/// Returns the concatenated and verified values of `entries`, whose `sets` are decoded together.
fn decode_run(decoder: &mut Decoder, entries: &[Entry], sets: &[FragmentSet]) -> Option<Bytes> {
    match sets {
        [] => None,
        [set] => {
            let mut value = Vec::new();
            decoder.decode_value(&entries[0], &set.get_slices(), &mut value).then(|| value.into())
        }
        _ => decode_rows(decoder, entries.iter().zip(sets.iter().map(FragmentSet::get_slices))),
    }
}

fn remove_marked<T>(items: &mut Vec<T>, is_marked: &[bool]) {
    let mut marks = is_marked.iter();
    items.retain(|_| marks.next() == Some(&false));
}

impl DecodedPage {
    /// Decodes `merged`. With the `partial` results of an earlier attempt, it has only entries.
    /// With `selected_keys`, it skips every other row.
    pub fn new(
        merged: MergedPage,
        query: &PageQuery,
        mut partial: Option<&mut PartialResults>,
        selected_keys: Option<&BTreeSet<Key>>,
    ) -> DecodedPage {
        let mut page = DecodedPage { coverage: merged.coverage.clone(), ..DecodedPage::default() };
        page.records.reserve(merged.count_most_entries());
        let mut value_bytes = 0;
        let mut decoder = PageDecoder::new(merged, query.reads_values);
        for row in &mut decoder {
            if selected_keys.is_some_and(|keys| !keys.contains(row.key)) {
                continue;
            }
            let Entry { version, value_length, is_tombstone, .. } = *row.entry;
            page.last_version = Some(version);
            if row.entry.is_copy || row.holders.len() < COMMIT_QUORUM {
                page.uncommitted.push((row.key.clone(), *row.entry));
            }
            if is_tombstone {
                continue;
            }
            let record_index = page.records.len();
            let mut push_undecoded = |fragments| {
                page.undecoded.push(UndecodedRow { record_index, entry: *row.entry, fragments });
                Bytes::new()
            };
            let value = match (&mut partial, row.value) {
                (None, Ok(value)) => value,
                (None, Err(fragments)) => {
                    push_undecoded(FragmentSet::from_slices(row.key, row.entry, &fragments))
                }
                (Some(partial), _) => push_undecoded(partial.take_fragments(row.key, row.entry)),
            };
            page.records.push(Record { key: row.key.clone(), version, value_length, value });
            // Holders do not count the values of a page of entries, and some may have grown since.
            value_bytes += value_length as usize;
            let is_full = partial.is_some() && value_bytes >= MAX_RESUMED_PAGE_BYTES;
            if is_full || page.records.len() == query.value_limit as usize {
                page.coverage = page.coverage.truncate_after(row.key, query.direction);
                break;
            }
        }
        page.whole_segments = decoder.whole_segments;
        page
    }

    /// Completes the records for which `find_value` returns a verified value, in their order.
    pub fn insert_values(&mut self, mut find_value: impl FnMut(&Key, WriteId) -> Option<Bytes>) {
        self.undecoded.retain(|row| {
            let record = &mut self.records[row.record_index];
            find_value(&record.key, record.version.write_id)
                .map(|value| record.value = value)
                .is_none()
        });
    }

    /// Completes the records whose values can be decoded with more fragments from `sources`. Those
    /// are asked in their order, unless there is a `block_fetch`.
    pub async fn fetch_values(
        &mut self,
        ring: &Arc<Ring>,
        sources: &[Source],
        block_fetch: Option<(BlockFetch<'_>, Option<PendingGuard<'_>>)>,
        operation: &Operation,
    ) {
        let rows = std::mem::take(&mut self.undecoded);
        let mut record_indexes: Vec<_> = rows.iter().map(|row| row.record_index).collect();
        let (mut entries, mut sets): (Vec<_>, Vec<_>) =
            rows.into_iter().map(|row| (row.entry, row.fragments)).unzip();
        let (mut decoder, mut is_decoded) = (Decoder::default(), vec![false; sets.len()]);
        let mut decode_sets = |mut start: usize, sets: &[FragmentSet]| {
            for run in sets.chunk_by(are_decoded_together) {
                let rows = start..start + run.len();
                start = rows.end;
                let skipped_count = is_decoded[rows.clone()].iter().take_while(|x| **x).count();
                let (rows, run) = (rows.start + skipped_count..rows.end, &run[skipped_count..]);
                let Some(mut values) = decode_run(&mut decoder, &entries[rows.clone()], run) else {
                    continue;
                };
                for row in rows {
                    is_decoded[row] = true;
                    self.records[record_indexes[row]].value =
                        values.split_to(entries[row].get_value_bytes());
                }
            }
        };
        match block_fetch {
            // The blocks complete in order, so all but the last are decoded while others arrive.
            Some((block_fetch, guard)) => {
                block_fetch.fetch_blocks(&mut sets, guard, &mut decode_sets).await
            }
            None => {
                fetch_fragments(ring, &mut sets, sources, FragmentSet::count_lacking, operation)
                    .await;
            }
        }
        decode_sets(0, &sets);
        remove_marked(&mut record_indexes, &is_decoded);
        remove_marked(&mut entries, &is_decoded);
        remove_marked(&mut sets, &is_decoded);
        let mut values =
            decode_values(ring, &entries, &mut sets, sources, operation).await.into_iter();
        for ((record_index, entry), fragments) in record_indexes.into_iter().zip(entries).zip(sets)
        {
            self.undecoded.push(UndecodedRow { record_index, entry, fragments });
        }
        self.insert_values(|_, _| values.next()?.map(Bytes::from));
    }

    /// Adds to `whole_segments` those of `segments` whose values were fetched one by one.
    pub fn complete_segments(&mut self, segments: &[(Digest, KnownSegment)]) {
        let records: FxHashMap<_, _> =
            self.records.iter().map(|x| ((&x.key, x.version.write_id), &x.value[..])).collect();
        let first_key = self.records.first().map(|record| &record.key);
        let whole: FxHashSet<_> = self.whole_segments.iter().map(|(digest, _)| *digest).collect();
        for (digest, KnownSegment { entries, .. }) in segments {
            let find_value = |(key, entry): &(Key, Entry)| match entry.is_tombstone {
                true => Some(&[][..]),
                // The query's bound may have cut the segment of the first key.
                false if Some(key) == first_key => None,
                false if entry.value_length as usize > MAX_COLUMN_VALUE_BYTES => None,
                false => records.get(&(key, entry.version.write_id)).copied(),
            };
            if is_whole_segment(entries)
                && !whole.contains(digest)
                && let Some(values) = entries.iter().map(find_value).collect::<Option<Vec<_>>>()
            {
                let values = Some(values.concat().into());
                self.whole_segments
                    .push((*digest, KnownSegment { entries: entries.clone(), values }));
            }
        }
    }

    /// Removes the records that have no value, and returns their rows.
    pub fn remove_undecoded_records(&mut self) -> Vec<UndecodedRow> {
        let undecoded = std::mem::take(&mut self.undecoded);
        let mut removed = undecoded.iter().map(|row| &row.fragments.key).peekable();
        self.records.retain(|record| removed.next_if(|key| **key == record.key).is_none());
        undecoded
    }
}
