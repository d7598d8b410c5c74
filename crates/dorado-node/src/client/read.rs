//! Reads one page of verified records. A get and every step of a scan go through here.
//!
//! For each key, the highest version among 10 answers is at least the last acknowledged one. It
//! is committed on 9 holders before it is returned, so no later read can return a lower one. If
//! it cannot be decoded, the key is reported missing: an older version is never a substitute.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use dorado_core::{
    Direction, Entry, HashInterval, Key, KeyInterval, Rectangle,
    coverage::{MissingCause, MissingInterval},
    loss::ClosedLoss,
    packing::{MAX_ROW_COUNT, Rows},
    page::{Digest, PAGE_BYTES, PageQuery},
    page_decoder::PageDecoder,
    quorum::{COMMIT_QUORUM, DATA_FRAGMENT_COUNT},
    resolve::{KnownSegment, MergedPage},
};
use dorado_net::{Progress, TrafficClass};
use futures::future::try_join;
use parking_lot::Mutex;

use super::{Collection, FragmentSet, PagePurpose, Source, leftovers::Leftovers};
use crate::{
    Record, RequestError, ScanRequest,
    peer::Peer,
    rpc::{Operation, Route, Superseded},
};

/// Further reads of a page in which one version stays undecodable, because a holder may have been
/// briefly unreachable. They also end once half of the timeout has passed.
const MAX_REPEATED_FAILURES: u32 = 5;
/// Reads of one page in all. Their transfers count as progress, so the timeout does not end them.
const MAX_READ_COUNT: u32 = 256;
/// The value bytes after which a page ends that is completed from an earlier attempt's fragments.
const MAX_LEFTOVER_PAGE_BYTES: usize = 4 << 20;
/// The full pages that the pages of all partitions of an interval add up to.
const PARTITIONED_PAGE_COUNT: f64 = 2.0;
const FIRST_REREAD_DELAY: Duration = Duration::from_millis(10);

const DECLARED_LOSS_REASON: &str = "an operator declared the earlier data of this interval lost";

/// The outcome for the first part of an interval.
pub struct RecordPage {
    /// Every key in it is absent, in `records` or in `missing`.
    pub visited: KeyInterval,
    pub records: Vec<Record>,
    pub missing: Vec<MissingInterval>,
    /// The entries in `missing` whose fragments were not found.
    pub unavailable: BTreeMap<Key, Entry>,
    /// The closed losses of the range that answered.
    pub closed_losses: Vec<ClosedLoss>,
}

impl RecordPage {
    pub fn from_failure(interval: KeyInterval, reason: impl ToString) -> RecordPage {
        let missing = vec![MissingInterval::from_failure(interval.clone(), reason)];
        RecordPage {
            visited: interval,
            records: Vec::new(),
            missing,
            unavailable: BTreeMap::new(),
            closed_losses: Vec::new(),
        }
    }

    /// Returns true if the read retried in vain. A declared loss is missing without any retry.
    pub fn has_failure(&self) -> bool {
        !self.unavailable.is_empty()
            || self.missing.iter().any(|missing| missing.cause == MissingCause::Unreadable)
    }
}

/// A merged page, decoded as far as the fragments in its answers allow.
#[derive(Default)]
struct DecodedPage {
    coverage: KeyInterval,
    records: Vec<Record>,
    has_entries: bool,
    /// The segments that are worth caching.
    whole_segments: Vec<(Digest, KnownSegment)>,
    /// Entries that fewer than 9 of the answers had.
    uncommitted: Vec<(Key, Entry)>,
    /// For each record without a value: its index, its entry and the fragments at hand.
    undecoded_indexes: Vec<usize>,
    undecoded_entries: Vec<Entry>,
    undecoded_sets: Vec<FragmentSet>,
}

impl DecodedPage {
    /// Completes the records for which `find_value` returns a verified value.
    fn insert_values(&mut self, mut find_value: impl FnMut(&Key, &Entry) -> Option<Bytes>) {
        let indexes = std::mem::take(&mut self.undecoded_indexes);
        let entries = std::mem::take(&mut self.undecoded_entries);
        for ((index, entry), set) in
            indexes.into_iter().zip(entries).zip(std::mem::take(&mut self.undecoded_sets))
        {
            if let Some(value) = find_value(&set.key, &entry) {
                self.records[index].value = value;
            } else {
                self.undecoded_indexes.push(index);
                self.undecoded_entries.push(entry);
                self.undecoded_sets.push(set);
            }
        }
    }
}

fn decode_page(
    merged: MergedPage,
    query: &PageQuery,
    mut leftovers: Option<&mut Leftovers>,
) -> DecodedPage {
    let mut page = DecodedPage { coverage: merged.coverage.clone(), ..DecodedPage::default() };
    page.records.reserve(merged.count_most_entries());
    let mut value_bytes = 0;
    let mut decoder = PageDecoder::new(merged, query.reads_values);
    for row in &mut decoder {
        let Entry { version, value_length, is_tombstone, .. } = *row.entry;
        page.has_entries = true;
        if row.holders.len() < COMMIT_QUORUM {
            page.uncommitted.push((row.key.clone(), *row.entry));
        }
        if is_tombstone {
            continue;
        }
        let index = page.records.len();
        let mut push_undecoded = |set| {
            page.undecoded_indexes.push(index);
            page.undecoded_entries.push(*row.entry);
            page.undecoded_sets.push(set);
            Bytes::new()
        };
        let value = match (&mut leftovers, row.value) {
            (None, Ok(value)) => value,
            (None, Err(fragments)) => {
                push_undecoded(FragmentSet::from_slices(row.key, row.entry, &fragments))
            }
            (Some(leftovers), _) => push_undecoded(leftovers.take_fragments(row.key, row.entry)),
        };
        page.records.push(Record { key: row.key.clone(), version, value_length, value });
        // Holders do not count the values of a page of entries, and some may have grown since.
        value_bytes += value_length as usize;
        let is_full = leftovers.is_some() && value_bytes >= MAX_LEFTOVER_PAGE_BYTES;
        if is_full || page.records.len() == query.value_limit as usize {
            page.coverage = page.coverage.truncate_after(row.key, query.direction);
            break;
        }
    }
    page.whole_segments = decoder.whole_segments;
    page
}

impl Peer {
    pub async fn get_record(
        self: &Arc<Self>,
        key: Key,
        timeout: Duration,
    ) -> Result<Option<Record>, RequestError> {
        let mut page = self.read_key(&key, false, timeout).await?;
        match page.missing.pop() {
            None => Ok(page.records.pop()),
            Some(missing) => {
                Err(RequestError::Unavailable(format!("read failed: {}", missing.reason)))
            }
        }
    }

    pub(super) async fn read_key(
        self: &Arc<Self>,
        key: &Key,
        keys_only: bool,
        timeout: Duration,
    ) -> Result<RecordPage, RequestError> {
        key.validate()?;
        self.require_initialized()?;
        let (interval, direction) = (KeyInterval::from_key(key), Direction::Forward);
        let request = ScanRequest { interval, direction, limit: None, keys_only, timeout };
        let page = self.read_page(&request, HashInterval::from_key(key), Progress::default()).await;
        Ok(page.expect("the hash of one key is in one partition"))
    }

    /// Reads the first page of `request`, whose interval is not empty and whose limit is not 0, among
    /// the keys with `hashes`. Returns `None` if its first keys are in several partitions.
    pub(super) async fn read_page(
        self: &Arc<Self>,
        request: &ScanRequest,
        hashes: HashInterval,
        progress: Progress,
    ) -> Option<RecordPage> {
        let rectangle = Rectangle { interval: request.interval.clone(), hashes };
        let mut operation = Operation::new(self, TrafficClass::Foreground, request.timeout);
        operation.progress = progress;
        let mut last_page = None;
        let read_with_retries = async {
            let (mut failure_count, mut leftovers) = (0, None);
            let start_time = self.runtime.now();
            for _ in 0..MAX_READ_COUNT {
                let route = self.find_route(&rectangle, request.direction, &operation).await;
                if route.rectangle.hashes != hashes {
                    return None;
                }
                let Ok(page) =
                    self.read_at_epoch(&route, request, &mut leftovers, &operation).await
                else {
                    continue;
                };
                // A version that failed only once has probably been overwritten since it was chosen.
                let is_repeated = last_page.as_ref().is_some_and(|last: &RecordPage| {
                    page.unavailable
                        .iter()
                        .any(|(key, entry)| last.unavailable.get(key) == Some(entry))
                });
                failure_count += u32::from(is_repeated);
                // A key that is overwritten often needs its entry and its fragments in one answer.
                leftovers.take_if(|_| last_page.is_some() && !is_repeated);
                let is_late = self.runtime.now() - start_time >= request.timeout / 2;
                if last_page.insert(page).unavailable.is_empty()
                    || failure_count == MAX_REPEATED_FAILURES
                    || (is_repeated && is_late)
                {
                    break;
                }
                if is_repeated {
                    self.runtime.sleep(FIRST_REREAD_DELAY * (1 << failure_count)).await;
                }
            }
            Some(())
        };
        let obstacle =
            operation.run(read_with_retries).await.transpose()?.err().unwrap_or_default();
        Some(last_page.unwrap_or_else(|| {
            let interval = self.directory.lock().find_leading_part(&rectangle, request.direction);
            RecordPage::from_failure(interval, obstacle)
        }))
    }

    async fn read_at_epoch(
        self: &Arc<Self>,
        route: &Route,
        request: &ScanRequest,
        leftovers: &mut Option<Leftovers>,
        operation: &Operation,
    ) -> Result<RecordPage, Superseded> {
        // Both intervals begin with the first key of the request.
        let kept_keys = leftovers.as_ref().map(|leftovers| &leftovers.coverage);
        let Rectangle { interval, hashes } = &route.rectangle;
        // A scan holds one page of every partition.
        let page_share = route.descriptor.hashes.get_share() * PARTITIONED_PAGE_COUNT;
        let query = PageQuery {
            interval: interval.intersect(kept_keys.unwrap_or(interval)),
            hashes: *hashes,
            byte_limit: (PAGE_BYTES as f64 * page_share.min(1.0)) as usize,
            direction: request.direction,
            entry_limit: self.config.page_entry_limit,
            value_limit: request.limit.and_then(|limit| limit.try_into().ok()).unwrap_or(u32::MAX),
            reads_values: !request.keys_only && leftovers.is_none(),
        };
        let collection = self.collect_answers(route, &query, PagePurpose::Read, operation).await;
        let Collection { answers, quorum, requests_caching, asked, referrals, mut cached_values } =
            collection.map_err(|answers| {
                *leftovers = leftovers.take().or_else(|| Leftovers::from_answers(answers, &query));
                Superseded
            })?;
        let merged = answers.merge_pages(quorum, &query.interval, query.direction);
        let mut page = decode_page(merged, &query, leftovers.as_mut());
        if let Some(mut kept) = leftovers.take() {
            page.insert_values(|key, entry| kept.take_value(key, entry));
        }
        if !page.undecoded_sets.is_empty() {
            let values = answers.index_cached_values();
            page.insert_values(|key, entry| values.get(&(key, entry.version.write_id)).cloned());
        }
        let segments = requests_caching.then(|| answers.into_segments());
        page.insert_values(|key, entry| {
            cached_values
                .take_value(entry)
                .or_else(|| self.cache.lock().find_value(key, entry.version.write_id))
        });
        let uncommitted = std::mem::take(&mut page.uncommitted);
        if let Some(cache) = &self.read_cache {
            page.insert_values(|key, entry| cache.lock().find_value(key, entry.version.write_id));
        }
        let commit_entries = async {
            for entries in uncommitted.chunks(MAX_ROW_COUNT / 4) {
                self.commit_entries(route, Rows(entries.to_vec()), operation).await?;
            }
            Ok(())
        };
        // The fetch does not wait for the commit, or a later write could release the version first.
        let complete_records = async {
            if page.undecoded_sets.is_empty() {
                return Ok(Default::default());
            }
            let sets = &mut page.undecoded_sets;
            self.fetch_referred_fragments(sets, &route.descriptor, &referrals, operation).await;
            let sources = self.list_sources(&route.descriptor, quorum);
            Ok(self.complete_records(&mut page, &sources, operation).await)
        };
        let ((), (mut missing, unavailable)) = try_join(commit_entries, complete_records).await?;
        if !unavailable.is_empty() {
            *leftovers =
                Leftovers::from_page(page.coverage.clone(), &page.records, page.undecoded_sets);
        }
        if let Some(segments) = segments {
            self.cache.lock().insert_page(page.records.clone(), segments);
            let keys = route.rectangle.with_interval(page.coverage.clone());
            self.confirm_caching(&route.descriptor, asked, keys);
        }
        if let Some(mut cache) = self.read_cache.as_ref().map(Mutex::lock) {
            cache.insert_records(&page.records);
            for (digest, segment) in page.whole_segments {
                cache.insert_segment(query.direction, digest, segment);
            }
        }
        // While a loss is open, any key without an entry may have had a value.
        let has_all_entries =
            page.has_entries && page.coverage == KeyInterval::from_key(&page.coverage.start);
        if route.descriptor.has_open_loss && !has_all_entries {
            missing = vec![MissingInterval {
                interval: page.coverage.clone(),
                cause: MissingCause::DeclaredLoss,
                reason: DECLARED_LOSS_REASON.into(),
            }];
        }
        Ok(RecordPage {
            visited: page.coverage,
            records: page.records,
            missing,
            unavailable,
            closed_losses: route.descriptor.closed_losses.clone(),
        })
    }

    /// Fetches the values that the answers did not decode. Removes the records that
    /// remain without one, and returns their intervals and entries.
    async fn complete_records(
        self: &Arc<Self>,
        page: &mut DecodedPage,
        sources: &[Source],
        operation: &Operation,
    ) -> (Vec<MissingInterval>, BTreeMap<Key, Entry>) {
        let mut missing: Vec<MissingInterval> = Vec::new();
        let sets = &mut page.undecoded_sets;
        let values = self.recover_values(&page.undecoded_entries, sets, sources, operation).await;
        let mut unavailable = BTreeMap::new();
        let mut is_unavailable = vec![false; page.records.len()];
        let undecoded = page.undecoded_indexes.iter().zip(&page.undecoded_entries).zip(sets);
        for (((&index, entry), set), value) in undecoded.zip(values) {
            if let Some(value) = value {
                page.records[index].value = value.into();
                continue;
            }
            is_unavailable[index] = true;
            unavailable.insert(set.key.clone(), *entry);
            let interval = KeyInterval::from_key(&set.key);
            match missing.last_mut() {
                Some(last) if is_unavailable[index - 1] => {
                    last.interval = last.interval.extend(&interval)
                }
                _ => {
                    let reason = format!(
                        "key {:?} is unavailable: {} fragments were returned, {DATA_FRAGMENT_COUNT} \
                         intact ones are required",
                        set.key,
                        set.count_fragments()
                    );
                    let cause = MissingCause::UnavailableValues;
                    missing.push(MissingInterval { interval, cause, reason });
                }
            }
        }
        let mut flags = is_unavailable.into_iter();
        page.records.retain(|_| flags.next() == Some(false));
        (missing, unavailable)
    }
}
