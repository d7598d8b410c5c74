//! Decides which unresolved keys of a page are read again, and how.
//!
//! A version that stays undecodable needs only its lacking fragments. A key that is overwritten needs its
//! entry and its fragments in one answer, because its next write releases them. It is therefore read
//! by itself, or with its neighbours, and each round leaves fewer such keys.

use std::{collections::BTreeSet, time::Duration};

use dorado_core::{Key, KeyInterval};
use dorado_runtime::Instant;

use super::{
    draft::{PageDraft, UnresolvedKey},
    partial_results::{MIN_KEPT_BYTES, PartialResults},
};
use crate::Record;

/// Reads of a version that stays undecodable, because a holder may have been briefly unreachable. They
/// also end once half of the timeout has passed.
const MAX_FAILURE_COUNT: u32 = 6;
/// Rounds that resolve no key, after which the timeout applies even if their transfers make progress.
const MIN_ROUND_COUNT: u32 = 8;
/// Rounds of one page, and epochs of one read.
pub const MAX_READ_COUNT: u32 = 256;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(10);
/// Resolved records of this size cost about as much to read again as the messages of another read.
const MAX_GAP_BYTES: usize = 4 << 10;
/// A larger reread delays the fetch of a lacking fragment until the next write may have released it.
const MAX_GROUP_BYTES: usize = 64 << 10;

/// A read of `interval` that resolves only `keys`.
pub struct Reread {
    pub interval: KeyInterval,
    pub keys: BTreeSet<Key>,
}

/// The rereads that run concurrently.
pub struct RereadRound {
    pub delay: Duration,
    /// A reread with partial results asks only for entries, and then fetches the lacking fragments.
    pub rereads: Vec<(Reread, Option<PartialResults>)>,
}

/// The rounds that are left for one page.
pub struct RetryBudget {
    round_count: u32,
    timeout: Duration,
    /// When repeated failures stop being retried.
    failure_deadline: Instant,
    /// The time and the `round_count` at which a key was last resolved.
    last_progress: (Instant, u32),
}

fn measure_records(records: &[Record]) -> usize {
    records.iter().map(|record| size_of::<Record>() + record.key.len() + record.value.len()).sum()
}

/// Returns the rereads of the overwritten keys of `draft`.
fn group_overwritten_keys(draft: &PageDraft) -> Vec<Reread> {
    let mut groups: Vec<Reread> = Vec::new();
    let (mut group_bytes, mut last_index) = (0, 0);
    for (key, state) in draft.unresolved.iter().filter(|(_, state)| state.is_overwritten) {
        let index = draft.count_records_before(key);
        let gap = &draft.page.records[index.min(last_index)..index.max(last_index)];
        let (gap_bytes, value_bytes) = (measure_records(gap), state.entry.get_value_bytes());
        let interval = KeyInterval::from_key(key);
        group_bytes += gap_bytes + value_bytes;
        last_index = index;
        match groups.last_mut() {
            Some(group) if gap_bytes <= MAX_GAP_BYTES && group_bytes <= MAX_GROUP_BYTES => {
                group.interval.end = interval.end;
                group.keys.insert(key.clone());
            }
            _ => {
                groups.push(Reread { interval, keys: [key.clone()].into() });
                group_bytes = value_bytes;
            }
        }
    }
    groups
}

/// Returns the reread of `keys`, whose versions may stay undecodable, and moves their fragments into it.
fn plan_resumption(draft: &mut PageDraft, keys: BTreeSet<Key>) -> (Reread, Option<PartialResults>) {
    let states = draft.unresolved.iter_mut().filter(|(key, _)| keys.contains(*key));
    let sets = Vec::from_iter(states.filter_map(|(_, state)| state.fragments.take()));
    let kept_bytes = measure_records(&draft.page.records)
        + sets.iter().map(|set| set.count_fragments() * set.length).sum::<usize>();
    let interval = draft.page.visited.clone();
    let partial = (kept_bytes >= MIN_KEPT_BYTES)
        .then(|| PartialResults::new(interval.clone(), draft.entries.take(), sets));
    (Reread { interval, keys }, partial)
}

impl RetryBudget {
    pub fn new(now: Instant, timeout: Duration) -> RetryBudget {
        let failure_deadline = now + timeout / 2;
        RetryBudget { round_count: 0, timeout, failure_deadline, last_progress: (now, 0) }
    }

    /// Records that a reread has resolved a key.
    pub fn handle_progress(&mut self, now: Instant) {
        self.last_progress = (now, self.round_count);
    }

    /// Returns the next round, or `None` if `draft` is the result.
    pub fn plan_round(&mut self, draft: &mut PageDraft, now: Instant) -> Option<RereadRound> {
        let (progress_time, progress_round) = self.last_progress;
        let is_stalled = self.round_count >= progress_round + MIN_ROUND_COUNT
            && now >= progress_time + self.timeout;
        if is_stalled || self.round_count == MAX_READ_COUNT {
            return None;
        }
        self.round_count += 1;
        // A version that failed only once has probably been overwritten since it was chosen.
        let max_failure_count = if now < self.failure_deadline { MAX_FAILURE_COUNT } else { 2 };
        let is_resumed = |state: &UnresolvedKey| {
            !state.is_overwritten && state.failure_count < max_failure_count
        };
        let resumed = draft.unresolved.iter().filter(|(_, state)| is_resumed(state));
        let delay = match resumed.clone().map(|(_, state)| state.failure_count).max() {
            Some(failure_count @ 2..) => FIRST_RETRY_DELAY * (1 << (failure_count - 1)),
            _ => Duration::ZERO,
        };
        let keys = BTreeSet::from_iter(resumed.map(|(key, _)| key.clone()));
        let resumption = (!keys.is_empty()).then(|| plan_resumption(draft, keys));
        let groups = group_overwritten_keys(draft).into_iter().map(|group| (group, None));
        let rereads = Vec::from_iter(resumption.into_iter().chain(groups));
        (!rereads.is_empty()).then_some(RereadRound { delay, rereads })
    }
}
