//! A page of which some keys may still lack their result.
//!
//! A scan is not a snapshot, so each key's result may come from another read. A verified record is
//! therefore never read again: a [`Reread`] contributes only the results of its own keys.

use std::collections::BTreeMap;

use dorado_core::{
    Direction, Entry, Key, KeyInterval, SlotSet,
    coverage::{MissingCause, MissingInterval},
    loss::unite_losses,
    page::Page,
    quorum::DATA_FRAGMENT_COUNT,
};

use super::{MAX_RESUMED_PAGE_BYTES, RecordPage, retry::Reread};
use crate::quorum::FragmentSet;

const DECLARED_LOSS_REASON: &str = "an operator declared the earlier data of this interval lost";

/// A key that its reads so far have not resolved.
pub struct UnresolvedKey {
    /// The highest entry that its last read found.
    pub entry: Entry,
    /// The fragments of `entry` that the next read need not fetch.
    pub fragments: Option<FragmentSet>,
    fragment_count: usize,
    /// The reads that have found too few fragments of `entry`.
    pub failure_count: u32,
    /// True if the key was written during its last read, or since the one before.
    pub is_overwritten: bool,
}

impl UnresolvedKey {
    /// Returns the state of a key whose value cannot be decoded from `fragments`.
    pub fn from_fragments(entry: Entry, fragments: FragmentSet) -> UnresolvedKey {
        let fragment_count = fragments.count_fragments();
        // A set that has enough fragments and fails its hash is fetched anew.
        let fragments = Some(fragments).filter(|_| fragment_count < DATA_FRAGMENT_COUNT);
        UnresolvedKey { entry, fragments, fragment_count, failure_count: 1, is_overwritten: false }
    }

    /// Returns the state of a key for which another write was chosen instead of `entry`.
    pub fn from_preempted_entry(entry: Entry) -> UnresolvedKey {
        let (fragments, fragment_count, failure_count) = (None, 0, 0);
        UnresolvedKey { entry, fragments, fragment_count, failure_count, is_overwritten: true }
    }

    /// Only a version that stays undecodable is evidence against a value, which an operator may clear.
    fn describe_failure(&self, key: &Key) -> (MissingCause, String) {
        if self.is_overwritten {
            let reason = format!("key {key:?} is overwritten faster than it can be read");
            return (MissingCause::Unreadable, reason);
        }
        let reason = format!(
            "key {key:?} is unavailable: {} fragments were returned, {DATA_FRAGMENT_COUNT} intact \
             ones are required",
            self.fragment_count
        );
        (MissingCause::UnavailableValues, reason)
    }
}

/// The results of one read, and of the rereads that were merged into it.
pub struct PageDraft {
    /// Its `missing` and `unavailable` are empty until [`PageDraft::finish`].
    pub page: RecordPage,
    pub direction: Direction,
    pub unresolved: BTreeMap<Key, UnresolvedKey>,
    /// True if keys without a record may have had a value before a declared loss.
    pub has_open_loss: bool,
    /// The slots whose answers lacked a fragment that could not be fetched either.
    pub missed_slots: SlotSet,
    /// The entries of one answer, which a reread of the whole page is not sent again.
    pub entries: Option<Page>,
}

impl PageDraft {
    /// Takes the results of the keys of `reread` from `other`. Returns true if it has resolved any.
    pub fn merge_reread(&mut self, reread: &Reread, mut other: PageDraft) -> bool {
        let unresolved_count = self.unresolved.len();
        let visited = &other.page.visited;
        if reread.interval == self.page.visited {
            // A further reread would stop at the same key.
            self.truncate_page(visited.clone());
            self.entries = other.entries;
        }
        let is_pending = |key: &Key| self.unresolved.contains_key(key);
        self.page.records.extend(other.page.records.into_iter().filter(|x| is_pending(&x.key)));
        (self.page.provisional_keys)
            .extend(other.page.provisional_keys.into_iter().filter(is_pending));
        for key in reread.keys.iter().filter(|key| visited.contains_key(key)) {
            if let Some(earlier) = self.unresolved.remove(key)
                && let Some(mut later) = other.unresolved.remove(key)
            {
                match earlier.entry.version == later.entry.version {
                    true => later.failure_count += earlier.failure_count,
                    false => later.is_overwritten = true,
                }
                self.unresolved.insert(key.clone(), later);
            }
        }
        // Any other key's result is from an earlier read, at which the loss may have been open.
        let replaces_page =
            reread.keys.iter().any(|key| KeyInterval::from_key(key) == self.page.visited)
                && visited.contains_interval(&self.page.visited);
        self.has_open_loss = other.has_open_loss || self.has_open_loss && !replaces_page;
        self.page.expired_before_s = self.page.expired_before_s.max(other.page.expired_before_s);
        self.page.closed_losses.extend(other.page.closed_losses);
        unite_losses(&mut self.page.closed_losses);
        let direction = self.direction;
        self.page.records.sort_by(|first, second| direction.compare_keys(&first.key, &second.key));
        self.limit_value_bytes();
        self.unresolved.len() < unresolved_count
    }

    /// Ends the page early if its values have grown since the first read.
    fn limit_value_bytes(&mut self) {
        let mut value_bytes = 0;
        let last = self.page.records.iter().find(|record| {
            value_bytes += record.value.len();
            value_bytes >= MAX_RESUMED_PAGE_BYTES
        });
        if let Some(last) = last.filter(|_| self.page.records.len() > 1) {
            self.truncate_page(self.page.visited.truncate_after(&last.key, self.direction));
        }
    }

    /// Keeps only the keys in `visited`, which begins where the page does.
    fn truncate_page(&mut self, visited: KeyInterval) {
        self.page.records.retain(|record| visited.contains_key(&record.key));
        self.page.provisional_keys.retain(|key| visited.contains_key(key));
        self.unresolved.retain(|key, _| visited.contains_key(key));
        self.page.visited = visited;
    }

    /// Returns the number of records that precede `key` in the order of the scan.
    pub fn count_records_before(&self, key: &Key) -> usize {
        (self.page.records).partition_point(|x| self.direction.compare_keys(&x.key, key).is_lt())
    }

    /// Returns one interval for each run of unresolved keys with the same cause, in the order of the scan.
    fn list_missing_intervals(&self) -> Vec<MissingInterval> {
        let mut keys = Vec::from_iter(&self.unresolved);
        keys.sort_by(|(first, _), (second, _)| self.direction.compare_keys(first, second));
        let runs = keys.chunk_by(|(first_key, first), (second_key, second)| {
            first.is_overwritten == second.is_overwritten
                && self.count_records_before(first_key) == self.count_records_before(second_key)
        });
        let describe_run = |run: &[(&Key, &UnresolvedKey)]| {
            let ((first_key, first), (last_key, _)) = (run[0], run[run.len() - 1]);
            let interval =
                KeyInterval::from_key(first_key).extend(&KeyInterval::from_key(last_key));
            let (cause, reason) = first.describe_failure(first_key);
            MissingInterval { interval, cause, reason }
        };
        runs.map(describe_run).collect()
    }

    /// Returns the page, in which each key that is still unresolved is missing.
    pub fn finish(self) -> RecordPage {
        let mut missing = self.list_missing_intervals();
        if self.has_open_loss {
            let unreadable = missing.into_iter().find(|gap| gap.cause == MissingCause::Unreadable);
            let (cause, reason) = unreadable.map_or_else(
                || (MissingCause::DeclaredLoss, DECLARED_LOSS_REASON.into()),
                |gap| (gap.cause, gap.reason),
            );
            missing = vec![MissingInterval { interval: self.page.visited.clone(), cause, reason }];
        }
        let unavailable = self.unresolved.into_iter().filter(|(_, state)| !state.is_overwritten);
        let unavailable = unavailable.map(|(key, state)| (key, state.entry)).collect();
        RecordPage { missing, unavailable, ..self.page }
    }
}
