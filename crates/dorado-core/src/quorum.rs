//! Code parameters and quorum sizes. Every quorum is counted at one epoch.

/// Slots of a range, and fragments of a value.
pub const SLOT_COUNT: usize = 14;
/// Fragments that decode a value.
pub const DATA_FRAGMENT_COUNT: usize = 10;
/// Holders that make a fragment durable before its write may commit.
pub const STORE_QUORUM: usize = 12;
/// Answers that cover an interval for a read or a scan.
pub const READ_QUORUM: usize = 10;
/// Holders that make an entry durable before its version is acknowledged or returned.
pub const COMMIT_QUORUM: usize = 9;
/// Sources from which a new holder copies entries.
pub const SYNC_QUORUM: usize = 9;
/// Acceptors that decide a descriptor. Two such quorums share 4.
pub const PAXOS_QUORUM: usize = 9;
/// Members of a Paxos or Sync quorum that may have restored disks. The other 6 meet every quorum.
pub const MAX_RESTORED_MEMBERS: usize = 2 * PAXOS_QUORUM - SLOT_COUNT - 1;
/// Slots of one descriptor that may name a peer that was never seen synced.
pub const MAX_JOINING_SLOTS: usize = 3;
/// Earlier holders that a descriptor lists: one for each slot of a partition that has just spread,
/// and a margin for failures.
pub const MAX_EARLIER_HOLDERS: usize = SLOT_COUNT + 2 * MAX_JOINING_SLOTS;
