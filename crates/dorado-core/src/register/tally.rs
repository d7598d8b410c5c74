//! What the answers of distinct synced holders at one epoch show about one key.

use super::{Ballot, KeyPromise};
use crate::{Entry, Epoch, purge::PurgeCounters};

/// Returns the entry of the highest ballot.
pub fn find_highest_entry(entries: impl IntoIterator<Item = Option<Entry>>) -> Option<Entry> {
    entries.into_iter().flatten().max_by_key(Entry::get_rank)
}

/// Returns the entry that `quorum_size` of `entries` have accepted, or `Some(None)` if as many have none.
pub fn find_chosen_entry(
    entries: impl Iterator<Item = Option<Entry>> + Clone,
    quorum_size: usize,
) -> Option<Option<Entry>> {
    let accepted = entries.filter(|entry| entry.is_none_or(|entry| !entry.is_copy));
    find_majority(accepted, quorum_size)
}

/// Returns the ballot that `quorum_size` of `promises` have, unless one of them shows a higher entry.
pub fn find_promised_ballot(
    promises: &[KeyPromise],
    epoch: Epoch,
    quorum_size: usize,
) -> Option<Ballot> {
    let rounds = promises.iter().map(|promise| promise.round).filter(|round| *round > 0);
    let ballot = Ballot { epoch, round: find_majority(rounds, quorum_size)? };
    let mut entries = promises.iter().flat_map(|promise| &promise.entry);
    entries.all(|entry| entry.ballot < ballot).then_some(ballot)
}

/// Returns true if a reader may return `highest`, the highest entry of its quorum, now that `chosen` is chosen.
/// A write up to the floor may take another version, so it never counts as overwritten.
pub fn confirms_read(chosen: &Entry, highest: &Entry, counters: &PurgeCounters) -> bool {
    chosen.version == highest.version
        || chosen.supersedes(highest.version)
            && !highest.is_conditional()
            && highest.version.counter > counters.floor
}

/// Returns true if no entry is chosen at `ballot`, given the [complete epochs](crate::region::Region::complete_epoch)
/// of holders that have only lower ones. Any `overlap_count` holders include a member of every commit quorum.
pub fn is_never_chosen(
    ballot: Ballot,
    complete_epochs: impl Iterator<Item = Epoch>,
    overlap_count: usize,
) -> bool {
    complete_epochs.filter(|epoch| *epoch > ballot.epoch).count() >= overlap_count
}

fn find_majority<T: PartialEq>(items: impl Iterator<Item = T> + Clone, count: usize) -> Option<T> {
    items.clone().find(|item| items.clone().filter(|other| other == item).count() >= count)
}
