//! The results of the requests with which an operator finds damage and gives data up.

use std::collections::BTreeMap;

use dorado_core::{Entry, Key, Rectangle, coverage::MissingInterval};
pub use dorado_core::{archive::ArchiveStatus, recovery::RangeState, survey::RangeHealth};

/// A write in a superseded generation.
#[derive(Clone, Debug)]
pub struct ArchivedWrite {
    /// The key.
    pub key: Key,
    /// The superseded generation.
    pub generation: u32,
    /// The entry of the write.
    pub entry: Entry,
    /// Its relation to the current state of `key`.
    pub status: ArchiveStatus,
    /// `None` for a delete, or if the archives that answered have too few fragments.
    pub value: Option<bytes::Bytes>,
}

/// The first archived writes of an interval.
#[derive(Clone, Debug)]
pub struct ArchivedWritePage {
    /// The writes, by key.
    pub writes: Vec<ArchivedWrite>,
    /// The start of the next page, unless this is the last.
    pub next_key: Option<Key>,
}

/// The result of merging the first archived writes of an interval.
#[derive(Clone, Debug, Default)]
pub struct ArchiveMergeReport {
    /// The values that were written to their ranges.
    pub merged_count: usize,
    /// The keys outside an open loss whose outdated value was deleted, because too few archives have the newer one.
    pub retracted_count: usize,
    /// The writes that stay archived although their range has no open loss.
    pub remaining_count: usize,
    /// The start of the next request. After a [`MergeClosure`] it may precede that of this one.
    pub next_key: Option<Key>,
}

/// The keys of a restore of exported writes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ArchiveRestoreReport {
    /// Those that were written.
    pub restored_count: usize,
    /// Those that have the write or a later one, or whose write is unconfirmed.
    pub skipped_count: usize,
    /// Those that have expired.
    pub expired_count: usize,
}

/// Lets a merge close the loss for the keys that it has merged, if the holders have no space for more.
#[derive(Clone, Debug)]
pub struct MergeClosure {
    /// The first key of the loss. The caller has merged every key from there to the request's interval.
    pub start: Key,
    /// The generation of the ranges that may be closed.
    pub generation: u32,
    /// The date that scans report, in seconds since 1970.
    pub unix_time_s: u32,
}

/// The first ranges of an interval.
#[derive(Clone, Debug, Default)]
pub struct RangePage {
    /// The ranges, by their start. A partition that reaches beyond `next_key` is in the next page too.
    pub ranges: Vec<RangeState>,
    /// The intervals for which no descriptor was found.
    pub unknown: Vec<MissingInterval>,
    /// The start of the next page, unless this is the last.
    pub next_key: Option<Key>,
}

/// The keys with too few fragments in the first part of an interval.
#[derive(Clone, Debug)]
pub struct UnavailablePage {
    /// The newest entry of each.
    pub entries: BTreeMap<Key, Entry>,
    /// The part, if too few holders answered to know all of its keys.
    pub unreadable: Option<MissingInterval>,
    /// The start of the next page, unless this is the last.
    pub next_key: Option<Key>,
}

/// A descriptor that starts a lost range again, empty or from its restored holders, once the root key
/// has signed it.
#[derive(Clone, Debug)]
pub struct LossDeclaration {
    /// The keys whose data is given up.
    pub rectangle: Rectangle,
    /// The generation that it starts. The root key must sign at most one descriptor for each
    /// key and generation.
    pub generation: u32,
    /// The holders of the lost range that answered and can vote. A range needs 9.
    pub voter_count: usize,
    /// True if the range could go on with the entries of its restored holders.
    pub is_restorable: bool,
    /// The encoded descriptor.
    pub descriptor: Vec<u8>,
}

/// The declarations for the lost ranges of one [`RangePage`].
#[derive(Clone, Debug)]
pub struct LossDeclarationPage {
    /// The declarations. They are disjoint, and their generations are at least the requested minimum.
    pub declarations: Vec<LossDeclaration>,
    /// The intervals for which no descriptor was found.
    pub unknown: Vec<MissingInterval>,
    /// The start of the next page, unless this is the last.
    pub next_key: Option<Key>,
}
