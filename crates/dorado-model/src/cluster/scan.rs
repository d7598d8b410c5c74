//! A scan's progress, with the production pages, digests and coverage. A get is a scan of one key.

use dorado_core::{
    Descriptor, Direction, HashInterval, Key, KeyInterval, Rectangle, SlotSet,
    coverage::{Coverage, MissingInterval},
    page::{PAGE_BYTES, Page, PageBuilder, PageContent, PageQuery},
    partition_merge::{PartitionMerge, ScanPage, ScanRecord},
    resolve::Answers,
};

use super::{
    Configuration, KEYS, Mutation,
    history::{ABSENT, Value},
    peer::{Entries, list_keys},
};

#[derive(Clone, PartialEq, Eq, Hash)]
struct Record(Key, Value);

impl ScanRecord for Record {
    fn get_key(&self) -> &Key {
        &self.0
    }

    fn get_byte_count(&self) -> usize {
        1
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Scan {
    interval: KeyInterval,
    direction: Direction,
    /// Records that may still be emitted.
    limit: Option<u32>,
    merge: PartitionMerge<Record>,
    /// What the merge has returned: the visited keys, the missing ones among them, and the records.
    visited: Option<KeyInterval>,
    missing_keys: [bool; KEYS.len()],
    records: [Option<Value>; KEYS.len()],
}

/// The next page of one cursor.
struct PlannedRead {
    /// The scan, with its cursors split as the read needs.
    scan: Scan,
    rectangle: Rectangle,
    limit: Option<u64>,
}

fn find_key_index(key: &Key) -> usize {
    list_keys(Rectangle::from_key(key)).next().expect("a model key")
}

/// The outcome of one page.
pub struct PageOutcome {
    pub scan: Scan,
    /// The entries that must reach a commit quorum before the page counts.
    pub uncommitted: Entries,
    pub witnesses: Vec<&'static str>,
}

fn build_page(entries: &Entries, query: &PageQuery, content: &PageContent) -> Page {
    let mut keys: Vec<_> = list_keys(query.get_rectangle()).collect();
    if query.direction == Direction::Reverse {
        keys.reverse();
    }
    let mut builder = PageBuilder::new(query, content);
    for key in keys {
        if let Some(entry) = entries[key].as_ref().filter(|_| !builder.is_full()) {
            builder.push_entry(KEYS[key].as_bytes(), entry, |_| false);
        }
    }
    builder.finish()
}

impl Scan {
    pub fn new(rectangle: Rectangle, direction: Direction, limit: Option<u32>) -> Scan {
        let interval = rectangle.interval.clone();
        let merge = PartitionMerge::new(rectangle, direction, limit.map(u64::from));
        let (visited, missing_keys, records) = Default::default();
        Scan { interval, direction, limit, merge, visited, missing_keys, records }
    }

    pub fn is_finished(&self) -> bool {
        self.merge.is_finished()
    }

    /// Returns a read that is due and that `descriptor` answers. Without one, returns any that is due.
    fn plan_read(
        &self,
        descriptor: Option<&Descriptor>,
        configuration: &Configuration,
    ) -> Option<PlannedRead> {
        let mut owned = descriptor.map(Descriptor::get_rectangle).unwrap_or_default();
        if configuration.has_mutation(Mutation::PartitionCoversAllHashes) {
            owned.hashes = HashInterval::ALL;
        }
        let begins_here = |unread: &Rectangle| {
            let gap = unread.interval.get_remainder(&owned.interval, self.direction.reverse());
            gap.is_none() && unread.overlaps(&owned)
        };
        let mut scan = self.clone();
        let reads = scan.merge.plan_reads(|unread| begins_here(unread).then_some(owned.hashes));
        let (unread, limit) = reads.into_iter().find(|(unread, _)| begins_here(unread))?;
        Some(PlannedRead { scan, rectangle: unread.intersect(&owned)?, limit })
    }

    /// Returns true if the scan can continue at `descriptor`.
    pub fn has_route(&self, descriptor: &Descriptor, configuration: &Configuration) -> bool {
        self.plan_read(Some(descriptor), configuration).is_some()
    }

    fn record_page(&mut self, visited: Rectangle, records: Vec<Record>, is_missing: bool) {
        let interval = visited.interval;
        let missing = MissingInterval::from_failure(interval.clone(), "");
        let missing = is_missing.then_some(missing).into_iter().collect();
        self.merge
            .insert_page(visited.hashes, Some(ScanPage { visited: interval, records, missing }));
        let Some(page) = self.merge.take_page() else { return };
        for Record(key, value) in page.records {
            self.records[find_key_index(&key)] = Some(value);
            self.limit = self.limit.map(|limit| limit - 1);
        }
        let missing_keys =
            page.missing.into_iter().flat_map(|part| list_keys(part.interval.into()));
        missing_keys.for_each(|key| self.missing_keys[key] = true);
        self.visited = Some(self.visited.iter().fold(page.visited, |all, keys| all.extend(keys)));
    }

    /// Returns the scan after a timeout at `descriptor`, or without one after a failed lookup.
    pub fn fail_page(
        &self,
        descriptor: Option<&Descriptor>,
        configuration: &Configuration,
    ) -> Scan {
        let PlannedRead { mut scan, rectangle, .. } =
            self.plan_read(descriptor, configuration).expect("the scan is not finished");
        scan.record_page(
            rectangle,
            Vec::new(),
            !configuration.has_mutation(Mutation::FailureIsAbsent),
        );
        scan
    }

    /// Merges the `replies` of a quorum. The first holder lists its entries, and the others do so
    /// only if their digests do not match.
    pub fn read_page(
        &self,
        descriptor: &Descriptor,
        replies: &[&Entries],
        configuration: &Configuration,
    ) -> PageOutcome {
        let PlannedRead { mut scan, rectangle, limit } = self
            .plan_read(Some(descriptor), configuration)
            .expect("the round was routed to this descriptor");
        let query = PageQuery {
            interval: rectangle.interval.clone(),
            hashes: rectangle.hashes,
            direction: self.direction,
            entry_limit: configuration.page_entry_limit,
            value_limit: limit.map_or(u32::MAX, |limit| limit as u32),
            byte_limit: PAGE_BYTES,
            reads_values: false,
        };
        let (mut answers, mut witnesses) = (Answers::default(), Vec::new());
        for (index, entries) in replies.iter().enumerate() {
            for lists_entries in [index == 0, true] {
                if answers.get_resolved_slots().contains(index) {
                    break;
                }
                let known_segments = answers.list_known_segments(index);
                let is_reused = lists_entries && !known_segments.is_empty();
                witnesses.extend(is_reused.then_some("digest mismatch in one segment"));
                let listed_parts = SlotSet::from_predicate(|_| lists_entries);
                let page =
                    build_page(entries, &query, &PageContent { listed_parts, known_segments });
                let has_digest = page.segments.iter().any(|segment| segment.entries.is_empty());
                witnesses.extend(has_digest.then_some("digest without entries"));
                answers.insert_page(index, page).expect("the page was just built");
            }
        }
        let mut merged =
            answers.merge_pages(answers.get_resolved_slots(), &query.interval, query.direction);
        if configuration.has_mutation(Mutation::NoCoverageCheck) {
            merged.coverage = query.interval.clone();
        }
        let mut coverage = merged.coverage.clone();
        witnesses.extend((coverage != query.interval).then_some("page ends early"));
        let (mut records, mut uncommitted, mut has_entries) =
            (Vec::new(), Entries::default(), false);
        for row in merged {
            let key = find_key_index(row.key);
            has_entries = true;
            if row.holders.len() < configuration.quorums.commit {
                uncommitted[key] = Some(*row.entry);
            }
            if row.entry.is_tombstone {
                witnesses.push("tombstone in a page");
                continue;
            }
            records.push(Record(row.key.clone(), row.entry.version.write_id.0 as Value));
            if limit == Some(records.len() as u64) {
                witnesses.push("limit reached");
                coverage = coverage.truncate_after(row.key, query.direction);
                break;
            }
        }
        let is_lost = descriptor.has_open_loss
            && !(has_entries && coverage == KeyInterval::from_key(&coverage.start))
            && !configuration.has_mutation(Mutation::AbsentAfterLoss);
        witnesses.extend(is_lost.then_some("loss reported"));
        witnesses.extend(descriptor.is_partition().then_some("page of a partition"));
        let is_filtered =
            rectangle.hashes != descriptor.hashes && self.interval == KeyInterval::default();
        witnesses.extend(is_filtered.then_some("cursor narrower than its range"));
        scan.record_page(rectangle.with_interval(coverage), records, is_lost);
        PageOutcome { scan, uncommitted, witnesses }
    }

    /// Returns what a finished scan claims of each requested key. A key without a record is absent,
    /// unless it is reported missing or follows the last record that the limit allows.
    pub fn list_results(&self) -> Vec<(usize, Option<Value>)> {
        let mut coverage = Coverage::new(self.interval.clone(), self.direction);
        self.visited.iter().for_each(|visited| coverage.record_interval(visited, Vec::new()));
        let is_limit_reached = self.limit == Some(0);
        let missing = coverage.finish(is_limit_reached);
        let get_result = |key: usize| {
            let later = if self.direction == Direction::Reverse {
                &self.records[..key]
            } else {
                &self.records[key..]
            };
            let is_unknown = is_limit_reached && later.iter().all(Option::is_none)
                || self.missing_keys[key]
                || missing.iter().any(|part| part.interval.contains_key(KEYS[key].as_bytes()));
            self.records[key].or((!is_unknown).then_some(ABSENT))
        };
        list_keys(self.interval.clone().into()).map(|key| (key, get_result(key))).collect()
    }
}
