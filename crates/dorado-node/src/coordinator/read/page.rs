//! Reads one page at one epoch. The numbered steps are the safety rules of every get and scan.
//!
//! For each key, the highest entry among 10 answers is at least the last acknowledged one. It is
//! chosen, or overwritten, before it is returned, so no later read can return a lower one. Its value
//! may come from anywhere, because the entry has its hash. If none is found, the key is reported
//! missing: an older version is never a substitute.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use dorado_core::{
    Descriptor, Entry, HashInterval, Key, KeyInterval, Rectangle, SlotSet,
    coverage::{MissingCause, MissingInterval},
    loss::ClosedLoss,
    page::{PAGE_BYTES, PageQuery},
    quorum::{DATA_FRAGMENT_COUNT, READ_QUORUM, SLOT_COUNT},
    read_quorum::PagePurpose,
    register::confirms_read,
    resolve::Answers,
};
use futures::future::try_join;

use super::{
    PageRequest, RangeEnd,
    decoding::DecodedPage,
    draft::{PageDraft, UnresolvedKey},
    partial_results::PartialResults,
};
use crate::{
    Record, ScanRequest,
    coordinator::Coordinator,
    quorum::{
        BlockFetch, PageOptions, PageWindow, Prefetch, QuorumAnswers, Registers, Superseded,
        collect_answers, enqueue_for_lock, list_sources, rank_slots,
    },
    ring::Route,
    rpc::Operation,
};

/// The full pages that the pages of all partitions of an interval add up to.
const PARTITIONED_PAGE_COUNT: f64 = 2.0;

/// The fragments that a holder sends with its digests. More would let a slow link delay the quorum.
const MAX_INLINE_FRAGMENT_BYTES: usize = 16 << 10;

/// The outcome for the first part of an interval.
pub struct RecordPage {
    /// Every key in it is absent, in `records` or in `missing`.
    pub visited: KeyInterval,
    pub records: Vec<Record>,
    pub missing: Vec<MissingInterval>,
    /// The entries in `missing` whose fragments were not found.
    pub unavailable: BTreeMap<Key, Entry>,
    /// The keys in `missing` that have a merged value.
    pub provisional_keys: Vec<Key>,
    /// The closed losses of the range that answered.
    pub closed_losses: Vec<ClosedLoss>,
    /// The highest cutoff of the keys in `visited`, if any of them may have expired.
    pub expired_before_s: Option<u64>,
    /// True if overloaded holders have refused the read. All of `visited` is then missing.
    pub is_refused: bool,
}

impl RecordPage {
    pub fn from_failure(interval: KeyInterval, reason: impl ToString) -> RecordPage {
        let missing = vec![MissingInterval::from_failure(interval.clone(), reason)];
        RecordPage {
            visited: interval,
            records: Vec::new(),
            missing,
            unavailable: BTreeMap::new(),
            provisional_keys: Vec::new(),
            closed_losses: Vec::new(),
            expired_before_s: None,
            is_refused: false,
        }
    }

    /// Returns true if the read retried in vain. A declared loss is missing without any retry.
    pub fn has_failure(&self) -> bool {
        !self.unavailable.is_empty()
            || self.missing.iter().any(|missing| missing.cause == MissingCause::Unreadable)
    }
}

/// What the earlier reads of a page have left for a reread.
#[derive(Clone, Copy, Default)]
pub(super) struct RereadContext<'a> {
    /// The keys that lack their result. It is `None` for the first read.
    pub keys: Option<&'a BTreeSet<Key>>,
    /// For each slot, the rounds in which its answer lacked a fragment that could not be fetched either.
    pub miss_counts: [u32; SLOT_COUNT],
}

/// Returns the key and value bytes after which a page of the partition with `hashes` ends. A scan
/// holds one page of every partition.
pub(super) fn compute_byte_limit(hashes: HashInterval) -> usize {
    (PAGE_BYTES as f64 * (hashes.get_fraction() * PARTITIONED_PAGE_COUNT).min(1.0)) as usize
}

impl Coordinator {
    /// Reads the first page of `route`. `partial` has what an earlier attempt received, and is given
    /// what this one receives if its epoch ends.
    pub(super) async fn read_at_epoch(
        self: &Arc<Self>,
        route: &Route,
        request: &PageRequest<'_>,
        partial: &mut Option<PartialResults>,
        context: RereadContext<'_>,
        operation: &Operation,
    ) -> Result<PageDraft, Superseded> {
        let descriptor = &route.descriptor;
        let query = self.create_query(route, request.scan, partial.as_ref());

        // 1. Ten synced holders answer at this epoch. The page covers only what all of them cover.
        let options = PageOptions {
            own_page: partial.as_ref().and_then(|partial| partial.entries.clone()),
            ..self.choose_page_options(descriptor, &query, request.uses_caches, context, operation)
        };
        let ranked_slots = options.fragment_limit.map(|_| options.ranked_slots.clone());
        let is_later_page =
            request.scan.limit.is_none() && operation.progress.get_chunk_count() > 0;
        let request_lock = request.block_request_lock.filter(|_| is_later_page);
        let request_guard = request_lock.filter(|_| ranked_slots.is_some()).map(enqueue_for_lock);
        // A later page waits for its turn on the downlink, and a cache may have the values.
        let has_cached_values = (options.cached.iter())
            .any(|cached| !cached.writes.is_empty() || !cached.segments.is_empty());
        let window = PageWindow::new(&self.ring, &self.source_speeds);
        let mut prefetch = (ranked_slots.is_some() && !is_later_page && !has_cached_values)
            .then(|| Prefetch::new(&self.ring, descriptor, &query, window, operation));
        let start = self.runtime.now();
        let result = collect_answers(
            &self.ring,
            route,
            &query,
            PagePurpose::Read,
            options,
            prefetch.as_mut(),
            operation,
        )
        .await;
        let QuorumAnswers {
            answers,
            quorum,
            requests_caching,
            requests_confirmation,
            asked,
            mut referrals,
            holders,
            ..
        } = result.map_err(|answers| {
            *partial = partial.take().or_else(|| PartialResults::from_answers(answers, &query));
            Superseded
        })?;
        self.read_statistics.record_quorum_time(self.runtime.now() - start);
        self.source_speeds.record_reports(descriptor, &holders, self.runtime.now());

        // 2. Each key has its highest version among them, and only a value with the hash of that version.
        let merged = answers.merge_pages(quorum, &query.interval, query.direction);
        let mut page = DecodedPage::new(merged, &query, partial.take().as_mut(), context.keys);
        self.insert_known_values(&mut page, &answers, request.uses_caches);
        let is_cached = request.uses_caches
            && context.keys.is_none()
            && (requests_caching || self.config.read_cache_bytes.is_some());
        let answers = (is_cached || !page.undecoded.is_empty()).then_some(answers);
        if let Some(range_end) = request.range_end
            && page.coverage == route.rectangle.interval
            && !page.undecoded.is_empty()
        {
            let (visited, record_count) = (page.coverage.clone(), page.records.len() as u64);
            drop(range_end.set(RangeEnd { visited, record_count }));
        }

        // 3. An entry that fewer than 9 of them had accepted is decided. The fetch of lacking fragments
        // does not wait for that, or a later write could release the version first.
        let uncommitted = std::mem::take(&mut page.uncommitted);
        let commit_entries = async {
            let registers = Registers { ring: &self.ring, route, operation };
            let chosen = registers.decide_entries(&uncommitted, READ_QUORUM).await?;
            let pairs = uncommitted.iter().zip(chosen);
            let preempted = pairs
                .filter(|((_, entry), chosen)| !confirms_read(chosen, entry, &descriptor.counters));
            Ok::<_, Superseded>(Vec::from_iter(preempted.map(|(row, _)| row.clone())))
        };
        let fetch_values = async {
            if !page.undecoded.is_empty() {
                let block_fetch =
                    ranked_slots.filter(|_| referrals.is_empty()).map(|ranked_slots| BlockFetch {
                        ring: &self.ring,
                        descriptor,
                        ranked_slots,
                        holders: &holders,
                        speeds: &self.source_speeds,
                        window,
                        prefetch,
                        operation,
                    });
                let exhausted = quorum - holders.get_omitting_slots();
                let ranked_slots = rank_slots(&self.ring, descriptor, exhausted, |index| {
                    index >= DATA_FRAGMENT_COUNT
                });
                referrals.extend(holders.list_forwarders());
                let sources = list_sources(descriptor, ranked_slots, referrals);
                let block_fetch = block_fetch.map(|block_fetch| (block_fetch, request_guard));
                page.fetch_values(&self.ring, &sources, block_fetch, operation).await;
            }
            Ok(())
        };
        let (preempted, ()) = try_join(commit_entries, fetch_values).await?;

        // 4. A key is unresolved without a verified value, or if a competing write was chosen instead.
        let mut unresolved = BTreeMap::new();
        let mut missed_slots = SlotSet::EMPTY;
        for row in page.remove_undecoded_records() {
            missed_slots = missed_slots
                | quorum
                    & SlotSet::from_predicate(|index| row.fragments.fragments[index].is_none());
            let key = row.fragments.key.clone();
            unresolved.insert(key, UnresolvedKey::from_fragments(row.entry, row.fragments));
        }
        let entries = (answers.as_ref().filter(|_| !unresolved.is_empty()))
            .and_then(|answers| quorum.into_iter().find_map(|index| answers.list_entries(index)));
        if !preempted.is_empty() {
            for (key, entry) in preempted {
                unresolved.insert(key, UnresolvedKey::from_preempted_entry(entry));
            }
            page.records.retain(|record| !unresolved.contains_key(&record.key));
        }

        // 5. While a loss is open, any key without an entry may have had a value, and is missing too. So is
        // one with a merged entry, which a later archive may supersede. An expired key has no value.
        let has_entry = page.last_version.is_some_and(|last| !descriptor.is_provisional(last));
        let has_all_entries = page.coverage == KeyInterval::from_key(&page.coverage.start)
            && (has_entry || descriptor.cutoffs.is_expired(&page.coverage.start));
        let has_open_loss = descriptor.has_open_loss && !has_all_entries;

        if let Some(answers) = answers.filter(|_| is_cached && !request.scan.keys_only) {
            let segments = answers.into_segments();
            if !holders.get_omitting_slots().is_empty() {
                page.complete_segments(&segments);
            }
            self.cache.lock().insert_page(query.direction, &page, segments);
            if requests_confirmation {
                self.confirm_caching(
                    descriptor,
                    asked,
                    route.rectangle.with_interval(page.coverage.clone()),
                );
            }
        }
        let provisional = page.records.extract_if(.., |x| descriptor.is_provisional(x.version));
        let page = RecordPage {
            expired_before_s: (descriptor.cutoffs)
                .find_highest_cutoff_s(&page.coverage.start, |key| page.coverage.ends_after(key)),
            provisional_keys: provisional.map(|record| record.key).collect(),
            visited: page.coverage,
            records: page.records,
            missing: Vec::new(),
            unavailable: BTreeMap::new(),
            closed_losses: descriptor.closed_losses.clone(),
            is_refused: false,
        };
        let direction = query.direction;
        Ok(PageDraft { page, direction, unresolved, has_open_loss, missed_slots, entries })
    }

    fn create_query(
        &self,
        route: &Route,
        request: &ScanRequest,
        partial: Option<&PartialResults>,
    ) -> PageQuery {
        let Rectangle { interval, hashes } = &route.rectangle;
        PageQuery {
            // Both intervals begin with the first key of the request.
            interval: interval.intersect(partial.map_or(interval, |partial| &partial.coverage)),
            hashes: *hashes,
            byte_limit: compute_byte_limit(route.descriptor.hashes),
            direction: request.direction,
            entry_limit: self.config.page_entry_limit,
            value_limit: request.limit.and_then(|limit| limit.try_into().ok()).unwrap_or(u32::MAX),
            reads_values: !request.keys_only && partial.is_none(),
        }
    }

    /// Weighs waiting against work. Where quorums take long, one spare answer and the decoding of
    /// parity cost less than the wait for the slowest or the busiest of ten particular holders.
    fn choose_page_options(
        &self,
        descriptor: &Descriptor,
        query: &PageQuery,
        uses_caches: bool,
        RereadContext { keys, miss_counts }: RereadContext<'_>,
        operation: &Operation,
    ) -> PageOptions {
        let is_network_bound = self.read_statistics.is_network_bound();
        // Later pages are bound by this peer's downlink, which a spare answer would waste.
        let is_first_page = operation.progress.get_chunk_count() == 0;
        let is_scan = query.interval.end != Some(query.interval.start.get_successor());
        let is_parity_cheap = is_network_bound || self.read_statistics.has_small_values();
        let avoids_parity = !(query.reads_values && is_scan && is_parity_cheap);
        // Blocks of small values cost a round trip and work for each row, to save little time on links.
        let slow_slots = (self.read_statistics.find_small_fragment_bytes())
            .or_else(|| self.estimate_first_fragment_bytes())
            .filter(|_| is_scan)
            .map(|byte_count| {
                self.source_speeds.find_slow_slots(&self.ring, descriptor, byte_count)
            })
            .filter(|slots| SLOT_COUNT - slots.len() > READ_QUORUM);
        // An often overwritten key is decoded only from 10 holders that all receive its writes.
        let get_cost = |index: usize| {
            let is_slow = slow_slots.is_some_and(|slots| slots.contains(index));
            (miss_counts[index], is_slow, avoids_parity && index >= DATA_FRAGMENT_COUNT)
        };
        let fetches_blocks = is_network_bound && is_scan && query.reads_values && keys.is_none();
        // Busy holders admit pages by their backlog, in which later requests for blocks would not count.
        let get_fragment_limit = || match slow_slots.is_some()
            || self.source_speeds.are_uplinks_busy(descriptor, self.runtime.now())
        {
            true => usize::MAX,
            false => MAX_INLINE_FRAGMENT_BYTES,
        };
        PageOptions {
            fragment_limit: fetches_blocks.then(get_fragment_limit),
            required_slots: SlotSet::EMPTY,
            spare_count: usize::from(is_network_bound && is_first_page),
            ranked_slots: rank_slots(&self.ring, descriptor, SlotSet::EMPTY, get_cost),
            own_page: None,
            cached: uses_caches.then(|| self.cache.lock().list_content(query)),
        }
    }

    /// Returns the fragment bytes of a full page, if this peer does not know the size of its values yet,
    /// and its links are so fast that blocks would only add work.
    fn estimate_first_fragment_bytes(&self) -> Option<usize> {
        (self.read_statistics.lacks_page_samples()
            && self.config.download_bytes_per_second.is_none()
            && self.ring.avoids_dials())
        .then_some(PAGE_BYTES / DATA_FRAGMENT_COUNT)
    }

    /// Completes the records whose verified values this peer already has.
    fn insert_known_values(&self, page: &mut DecodedPage, answers: &Answers, uses_caches: bool) {
        if page.undecoded.is_empty() {
            return;
        }
        let segment_values = answers.index_cached_values();
        let cache = uses_caches.then(|| self.cache.lock());
        page.insert_values(|key, write_id| {
            (segment_values.get(&(key, write_id)).cloned())
                .or_else(|| cache.as_ref()?.find_value(key, write_id))
        });
    }
}
