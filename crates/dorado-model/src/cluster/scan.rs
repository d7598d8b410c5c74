//! A scan's progress, with the production pages, digests and coverage. A get is a scan of one key.

use dorado_core::{
    Descriptor, Direction, KeyInterval, Rectangle,
    coverage::{Coverage, MissingInterval},
    page::{PAGE_BYTES, Page, PageBuilder, PageContent, PageQuery},
    resolve::Answers,
};

use super::{
    Configuration, KEYS, Mutation,
    history::{ABSENT, Value},
    peer::{Entries, list_keys},
};

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Scan {
    interval: KeyInterval,
    is_reverse: bool,
    /// Records that may still be emitted.
    limit: Option<u32>,
    remainder: Option<KeyInterval>,
    /// The visited intervals, and whether each is missing. Consecutive pages that agree are joined.
    pages: Vec<(KeyInterval, bool)>,
    records: [Option<Value>; KEYS.len()],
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
    pub fn new(interval: KeyInterval, direction: Direction, limit: Option<u32>) -> Scan {
        let (remainder, is_reverse) = (Some(interval.clone()), direction == Direction::Reverse);
        Scan { interval, is_reverse, limit, remainder, pages: vec![], records: [None; KEYS.len()] }
    }

    fn get_direction(&self) -> Direction {
        if self.is_reverse { Direction::Reverse } else { Direction::Forward }
    }

    pub fn is_finished(&self) -> bool {
        self.remainder.is_none() || self.limit == Some(0)
    }

    /// Returns the part of the remainder that `descriptor` has, if the scan continues there.
    pub fn find_route(&self, descriptor: &Descriptor) -> Option<KeyInterval> {
        let remainder = self.remainder.as_ref()?;
        let gap = remainder.get_remainder(&descriptor.interval, self.get_direction().reverse());
        Some(remainder.intersect(&descriptor.interval))
            .filter(|route| gap.is_none() && !route.is_empty())
    }

    fn record_page(&mut self, visited: KeyInterval, is_missing: bool) {
        let remainder = self.remainder.take();
        self.remainder =
            remainder.and_then(|keys| keys.get_remainder(&visited, self.get_direction()));
        match self.pages.last_mut() {
            Some((last, was_missing)) if *was_missing == is_missing => {
                *last = last.extend(&visited)
            }
            _ => self.pages.push((visited, is_missing)),
        }
    }

    /// Returns the scan after a timeout at `descriptor`, or without one after a failed lookup.
    pub fn fail_page(
        &self,
        descriptor: Option<&Descriptor>,
        configuration: &Configuration,
    ) -> Scan {
        let route = descriptor.and_then(|descriptor| self.find_route(descriptor));
        let failed = route.or(self.remainder.clone()).expect("the scan is not finished");
        let mut next = self.clone();
        next.record_page(failed, !configuration.has_mutation(Mutation::FailureIsAbsent));
        next
    }

    /// Merges the `replies` of a quorum. The first holder lists its entries, and the others do so
    /// only if their digests do not match.
    pub fn read_page(
        &self,
        descriptor: &Descriptor,
        replies: &[&Entries],
        configuration: &Configuration,
    ) -> PageOutcome {
        let query = PageQuery {
            interval: self.find_route(descriptor).expect("the round was routed to this descriptor"),
            direction: self.get_direction(),
            entry_limit: configuration.page_entry_limit,
            value_limit: self.limit.unwrap_or(u32::MAX),
            hashes: descriptor.hashes,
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
                let page =
                    build_page(entries, &query, &PageContent { lists_entries, known_segments });
                let has_digest = page.segments.iter().any(|segment| segment.entries.is_none());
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
        let (mut scan, mut uncommitted, mut has_entries) =
            (self.clone(), Entries::default(), false);
        for row in merged {
            let key = list_keys(Rectangle::from_key(row.key)).next().expect("a model key");
            has_entries = true;
            if row.holders.len() < configuration.quorums.commit {
                uncommitted[key] = Some(*row.entry);
            }
            if row.entry.is_tombstone {
                witnesses.push("tombstone in a page");
                continue;
            }
            scan.records[key] = Some(row.entry.version.write_id.0 as Value);
            scan.limit = scan.limit.map(|limit| limit - 1);
            if scan.limit == Some(0) {
                witnesses.push("limit reached");
                coverage = coverage.truncate_after(row.key, query.direction);
                break;
            }
        }
        let is_lost = descriptor.get_generation() > 0
            && !(has_entries && coverage == KeyInterval::from_key(&coverage.start))
            && !configuration.has_mutation(Mutation::AbsentAfterLoss);
        witnesses.extend(is_lost.then_some("loss reported"));
        scan.record_page(coverage, is_lost);
        PageOutcome { scan, uncommitted, witnesses }
    }

    /// Returns what a finished scan claims of each requested key. A key without a record is absent,
    /// unless it is reported missing or follows the last record that the limit allows.
    pub fn list_results(&self) -> Vec<(usize, Option<Value>)> {
        let mut coverage = Coverage::new(self.interval.clone(), self.get_direction());
        for (visited, is_missing) in &self.pages {
            let missing = MissingInterval { interval: visited.clone(), reason: String::new() };
            coverage.record_interval(visited, is_missing.then_some(missing).into_iter().collect());
        }
        let is_limit_reached = self.limit == Some(0);
        let missing = coverage.finish(is_limit_reached);
        let get_result = |key: usize| {
            let later = if self.is_reverse { &self.records[..key] } else { &self.records[key..] };
            let is_unknown = is_limit_reached && later.iter().all(Option::is_none)
                || missing.iter().any(|part| part.interval.contains_key(KEYS[key].as_bytes()));
            self.records[key].or((!is_unknown).then_some(ABSENT))
        };
        list_keys(self.interval.clone().into()).map(|key| (key, get_result(key))).collect()
    }
}
