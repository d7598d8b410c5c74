//! The safety rule of a read: which answers of one epoch are enough.
//!
//! An acknowledged entry is on 9 of the 14 holders. So it is among the answers of any 10 synced
//! holders, which also have enough fragments to decode it. Sync needs only entries; see
//! [`crate::restore`] for its quorum.
//!
//! A slot whose new holder is not synced has its entries on its predecessor, so that peer is a source
//! of Sync. The new holder may have been synced, and have lost writes that the predecessor never had. So
//! a predecessor counts as a restored holder does, and its entries only add to those of 6 others. They matter
//! only if some of those are stand-ins, whose disks may be old. Otherwise they are left out, because repair
//! may have dropped a write whose entry only the predecessor has.

use crate::{
    SlotSet,
    quorum::{READ_QUORUM, SLOT_COUNT},
    region::Role,
    restore::QuorumRule,
};

/// Why a page is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PagePurpose {
    /// A client's read needs any 10 synced holders.
    Read,
    /// Sync needs any 9 synced holders, or else every reachable stand-in, if restored holders and
    /// predecessors fill them up to a quorum.
    Sync,
    /// Anti-entropy needs every reachable synced holder, and at least 9.
    AntiEntropy,
}

/// How the holders have responded to one query, by slot.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    /// The synced holders whose entries are known.
    pub synced: SlotSet,
    /// The stand-ins whose entries are known.
    pub stand_ins: SlotSet,
    /// The holders that refuse because their disks were restored.
    pub restored: SlotSet,
    /// The joining slots whose entries are known from their predecessors.
    pub predecessors: SlotSet,
    /// The holders that are not waited for.
    pub unreachable: SlotSet,
}

/// The sizes of the quorums of reads.
#[derive(Clone, Copy, Debug)]
pub struct ReadRule {
    /// The slots of a range.
    pub slot_count: usize,
    /// The answers that a client's read needs.
    pub read_count: usize,
    /// The quorum of Sync.
    pub sync_rule: QuorumRule,
}

impl ReadRule {
    /// The rule for 14 slots. The model check uses smaller ones.
    pub const DEFAULT: ReadRule = ReadRule {
        slot_count: SLOT_COUNT,
        read_count: READ_QUORUM,
        sync_rule: QuorumRule::DEFAULT,
    };

    /// Returns the fewest responses that can be a quorum for `purpose`.
    pub fn get_required_count(self, purpose: PagePurpose) -> usize {
        if purpose == PagePurpose::Read { self.read_count } else { self.sync_rule.size }
    }

    /// Returns the slots whose pages are merged, if `tally` has a quorum for `purpose`.
    pub fn select_quorum(self, purpose: PagePurpose, tally: Tally) -> Option<SlotSet> {
        let Tally { synced, stand_ins, restored, predecessors, unreachable } = tally;
        let has_enough_synced = synced.len() >= self.get_required_count(purpose);
        let has_all_reachable =
            (synced | stand_ins | restored | predecessors | unreachable).len() == self.slot_count;
        match purpose {
            PagePurpose::Read => has_enough_synced.then_some(synced),
            PagePurpose::AntiEntropy => (has_enough_synced && has_all_reachable).then_some(synced),
            PagePurpose::Sync if has_enough_synced => Some(synced),
            PagePurpose::Sync => {
                let sources = synced | stand_ins;
                let roles = sources.into_iter().map(|_| Role::StandIn);
                let others = (restored | predecessors) - sources;
                let roles = roles.chain(others.into_iter().map(|_| Role::Restored));
                let intact_count = self.sync_rule.size - self.sync_rule.max_restored_count;
                let merged =
                    if synced.len() < intact_count { sources | predecessors } else { sources };
                (has_all_reachable && self.sync_rule.is_met(roles)).then_some(merged)
            }
        }
    }
}
