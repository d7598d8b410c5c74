//! The bounds of one search of the cluster model.

use dorado_core::{
    Direction,
    read_quorum::{PagePurpose, ReadRule},
    restore::QuorumRule,
};

use super::round::Round;

/// The keys. Events name them by index.
pub const KEYS: [&str; 3] = ["a", "b", "c"];
/// The peer that starts without a slot.
pub const SPARE_PEER: usize = 4;

/// Quorum sizes.
#[derive(Clone, Copy, Debug)]
pub struct Quorums {
    /// Slots of a range, at most 4.
    pub slot_count: usize,
    /// Holders that store a fragment before a write commits.
    pub store: usize,
    /// Answers that cover an interval.
    pub read: usize,
    /// Holders that commit an entry.
    pub commit: usize,
    /// Sources of a Sync.
    pub sync: usize,
    /// Holders that decide a descriptor.
    pub decision: usize,
    /// Fragments that decode a value, plus the disks whose loss it must survive.
    pub durable_fragment_count: usize,
}

impl Quorums {
    /// Returns quorums of all but one of `slot_count` holders. With 3 slots, two quorums share 1
    /// holder. With 4 they share 2, which allows 1 old disk.
    pub const fn new(slot_count: usize) -> Quorums {
        let size = slot_count - 1;
        Quorums {
            slot_count,
            store: size,
            read: size,
            commit: size,
            sync: size,
            decision: size,
            durable_fragment_count: size,
        }
    }
}

/// A change of a range's descriptor. Each also records what the surveyed holders report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// Lets restarted holders enter their slots again.
    Reenter,
    /// Starts an epoch, whether or not every holder is synced.
    Renew,
    /// Starts an epoch in which every holder is recorded as synced.
    RecordSynced,
    /// Gives slot 0 to the peer with this index.
    Replace(usize),
    /// Makes the holder of slot 0 enter it again, with a Sync that drops the entries that its sources lack.
    Demote,
    /// Delists the earlier holders of slot 0, whether or not its holder has every fragment.
    Delist,
    /// Lists the peer with this index as a spare of slot 0.
    AddSpare(usize),
    /// Splits the range before the key with this index.
    Split(usize),
    /// Splits the range into two partitions. The second key is in one, and the others in the other.
    Partition,
    /// Merges the range with the one that has the first key.
    Merge,
    /// Takes the next step of a purge, up to the highest tombstone or the floor that a merge needs.
    Purge,
    /// Raises the cutoff of the key that the event names, so that it expires.
    Expire,
    /// Starts a generation, in which the spare peer replaces the holder of slot 0.
    DeclareLoss,
}

/// One line of a script. Events happen in order, each at any time at which it is possible. An
/// event starts an operation and does not wait for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// Starts a write of a new value to a key.
    Put(usize),
    /// Starts a delete of a key.
    Delete(usize),
    /// Starts a read of a key.
    Get(usize),
    /// Starts a scan of all keys, with a limit.
    Scan(Direction, Option<u32>),
    /// Waits until every started operation has ended.
    AwaitOperations,
    /// Waits until the client with this index is idle. An operation goes to the first idle client.
    AwaitClient(usize),
    /// Ends every operation without a reply, as a crash of its peer does.
    CrashClients,
    /// Decides the successor of the newest descriptor of a key.
    Decide(usize, Change),
    /// Shows every decided descriptor to every peer, which bounds how far a peer may lag.
    Publish,
    /// Restarts a peer with its disk intact.
    Restart(usize),
    /// Copies a peer's disk.
    TakeSnapshot(usize),
    /// Restarts a peer with the copy of its disk.
    RestoreSnapshot(usize),
    /// Restarts a peer with the disk that it started with.
    RestoreInitialDisk(usize),
    /// Does the same, and the peer finds that out and flags its regions.
    RestoreInitialFiles(usize),
    /// Restarts a peer with a copy of its latest disk, so that it flags its regions.
    MoveFiles(usize),
    /// Restarts a peer after an operator has confirmed that its disk is its latest.
    ConfirmMove(usize),
    /// Ends a peer for good, with its disk.
    Lose(usize),
    /// Lets the remaining holders enter their slots again and run Sync, without further faults.
    Recover,
}

/// Background work that a peer may start at any time. Every peer may run Sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Maintenance {
    /// Removes superseded and pending fragments.
    Garbage,
    /// Runs the anti-entropy pass that settles a purge.
    Settle,
    /// Deletes the rows of purged tombstones and of expired keys.
    DropTombstones,
    /// Hands off the fragments of slots that the peer does not hold.
    Handoff,
    /// Forgets a range that no longer names the peer.
    Leave,
    /// Takes the rows of the slot of which the peer is a spare.
    Mirror,
}

/// A deliberately broken rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A holder commits an entry when it stores the fragment.
    OneRoundWrite,
    /// A writer chooses a new version after an epoch change.
    NewVersionOnRetry,
    /// A reader returns a version without committing it on a quorum.
    NoWriteBack,
    /// A holder drops older versions without recording the later entry.
    ReleaseWithoutEntry,
    /// A holder serves epochs below the one that it has adopted.
    NoFence,
    /// A holder that knows one child of a split still serves the parent.
    PartialRegionServes,
    /// A holder counts as synced if its incarnation ever was.
    MarkIgnoresEntryEpoch,
    /// A restarted peer answers reads and writes.
    StandInServesClients,
    /// Sync keeps the entries of a disk that may not stand in.
    SyncKeepsEntries,
    /// Sync marks every region of the peer.
    SyncMarksAllRegions,
    /// A merged region takes the mark of its first part.
    MergeKeepsFirstMark,
    /// Ranges merge without a purge after their last change of holders.
    MergeWithoutPurge,
    /// A first holder that has left its range marks itself synced again.
    IgnoreRemovedEpoch,
    /// A merged page covers the whole query, although an answer ends earlier.
    NoCoverageCheck,
    /// The page of one partition counts for every hash.
    PartitionCoversAllHashes,
    /// Answers leave out tombstones.
    OmitTombstones,
    /// A reader keeps its answers after an epoch change.
    MixEpochs,
    /// A scan counts an interval whose lookup or page failed as empty.
    FailureIsAbsent,
    /// A key without an entry is absent after a declared loss.
    AbsentAfterLoss,
    /// An outgoing holder deletes a fragment at an epoch other than that of its handoff.
    DeleteWithoutFence,
    /// A delisted holder deletes its fragments.
    DeleteWhenDelisted,
    /// A holder that knows one child of a split deletes the rest of the parent when it leaves.
    LeaveDeletesRemainder,
    /// A pending fragment is removed although a writer has stored it at this epoch.
    RemoveWithoutEpochCheck,
    /// A pending fragment is removed after answers from a commit quorum only.
    RemoveWithoutAllAnswers,
    /// A pending fragment is removed before every holder is recorded as synced.
    RemoveBeforeRecorded,
    /// A pending fragment is removed before the highest inspected entry is on a commit quorum.
    RemoveBeforeHighestCommitted,
    /// New versions ignore the floor.
    NoFloor,
    /// A writer commits a sealed version.
    NoSealing,
    /// A purge ends without an anti-entropy pass.
    PurgeWithoutSettling,
    /// A disk stands in whatever its settled counter.
    NoSettledCounter,
    /// Any number of restored holders count in the quorums of Sync and of decisions.
    NoRestoredLimit,
    /// A restored holder stands in.
    IgnoreRestoreFlag,
    /// A holder answers with an expired entry until it has deleted the row.
    ExpiredRowsVisible,
    /// A writer ignores the cutoff. That alone is safe, because the holders refuse it.
    WriterIgnoresCutoff,
    /// A writer ignores the cutoff, and the holders acknowledge the rows that they discard.
    WriteBelowCutoff,
    /// A merged range has the cutoffs of its left parent.
    MergeKeepsLeftCutoffs,
    /// A spare drops a fragment that it has from its time as the holder, without a handoff.
    SpareDropsFormerFragments,
    /// A spare counts its fragments as copies although the holder lacks some of them.
    CopiesWithoutHolder,
    /// Sync discards the mark and the entries of a disk that may not stand in before it copies any.
    SyncDiscardsFirst,
    /// Sync asks no predecessor.
    NoPredecessor,
    /// Sync counts a predecessor without copying its entries.
    IgnorePredecessorEntries,
    /// Sync asks a predecessor although the slot's new holder may be synced.
    PredecessorOfSyncedHolder,
    /// A predecessor forgets the range before the slot's new holder is synced.
    PredecessorLeaves,
    /// A new holder does not vote until it is synced.
    NoJoiningVote,
}

/// The bounds of one search.
#[derive(Clone, Copy, Debug)]
pub struct Configuration {
    /// The quorum sizes.
    pub quorums: Quorums,
    /// The first this many keys start with a value on every holder.
    pub initial_key_count: usize,
    /// False to model entries only, which leaves far fewer states and no check of decodability.
    pub tracks_fragments: bool,
    /// Maximum entries in the page of a scan.
    pub page_entry_limit: u32,
    /// True if any lookup or page of a read may time out.
    pub allows_timeouts: bool,
    /// The events, with at most 3 operations in flight.
    pub script: &'static [Event],
    /// The background work, and the index of the peer that may start it.
    pub maintenance: &'static [(usize, Maintenance)],
    /// The rule to break.
    pub mutation: Option<Mutation>,
}

impl Configuration {
    /// Returns the rule for quorums of `size`, which must meet those of `other_size`.
    pub(super) fn get_quorum_rule(&self, size: usize, other_size: usize) -> QuorumRule {
        let limit = (size + other_size).saturating_sub(self.quorums.slot_count + 1);
        let is_limited = !self.has_mutation(Mutation::NoRestoredLimit);
        QuorumRule { size, max_restored_count: if is_limited { limit } else { size } }
    }

    /// Returns true if the responses of `round` are enough for `purpose`.
    pub(super) fn has_read_quorum(&self, purpose: PagePurpose, round: &Round) -> bool {
        let Quorums { slot_count, read, sync, commit, .. } = self.quorums;
        let rule = ReadRule {
            slot_count,
            read_count: read,
            sync_rule: self.get_quorum_rule(sync, commit),
        };
        rule.select_quorum(purpose, round.get_tally(slot_count, purpose == PagePurpose::Sync))
            .is_some()
    }

    /// Returns true if a Sync quorum may have a predecessor, which takes 4 slots.
    pub(super) fn counts_predecessors(&self) -> bool {
        self.get_quorum_rule(self.quorums.sync, self.quorums.commit).max_restored_count > 0
            && !self.has_mutation(Mutation::NoPredecessor)
    }

    pub(super) fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }
}
