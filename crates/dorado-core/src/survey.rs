//! What the holders of a range report about themselves, and what follows from their reports.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::{
    Contact, Descriptor, Incarnation, Slot, SlotSet,
    digest_changes::{DigestChanges, find_current_slots},
    hotspot::PeerTraffic,
    placement::PeerLoad,
    quorum::{DATA_FRAGMENT_COUNT, READ_QUORUM, SLOT_COUNT, STORE_QUORUM},
    region::{Role, SyncedMark},
    restore::{QuorumRule, SurvivingHolder, SurvivorKind, discount_role},
    row::RegionSummary,
};

/// The fragment of a reading of 100 KB.
pub const LARGE_FRAGMENT_BYTES: u64 = 10_000;

/// The state of one holder of a range.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HolderReport {
    /// The address that it advertises.
    pub address: SocketAddr,
    /// Its load over all ranges.
    pub load: PeerLoad,
    /// Its client traffic over all ranges.
    pub traffic: PeerTraffic,
    /// The bytes per second that clients have recently sent to, or asked of, its slot.
    pub range_load: u64,
    /// Its role in this range.
    pub role: Role,
    /// True if its disk was synced as the holder that the descriptor names.
    pub is_named_synced: bool,
    /// The totals of its rows in this range.
    pub summary: RegionSummary,
    /// How far its repair is.
    pub fill_state: FillState,
    /// The record of its last Sync.
    pub synced_mark: Option<SyncedMark>,
    /// True if it has an undecided proposal, or pending fragments that only a later epoch frees.
    pub needs_new_epoch: bool,
    /// The last changes of the entry digest in `summary`, if it has changed recently.
    pub digest_changes: Option<DigestChanges>,
    /// Its missing witnesses, if it counts as restored only because of them, or stands in although it
    /// lacks them. The list is empty if its directory names none.
    pub missing_witnesses: Option<Vec<Contact>>,
}

/// Returns the slot, the report and the [discounted](discount_role) role of each holder in `reports`, which
/// are in the order of the slots of `descriptor`.
pub fn discount_reports<'a>(
    descriptor: &'a Descriptor,
    reports: impl Iterator<Item = Option<&'a HolderReport>> + Clone,
) -> impl Iterator<Item = (&'a Slot, &'a HolderReport, Role)> {
    let answers = descriptor.slots.iter().zip(reports);
    let answers = answers.filter_map(|(slot, report)| Some((slot, report?)));
    answers.clone().map(move |(slot, report)| {
        let answered_slots = answers.clone().map(|(slot, _)| slot);
        let missing_witnesses = report.missing_witnesses.as_deref();
        (slot, report, discount_holder(report.role, missing_witnesses, answered_slots))
    })
}

/// Returns the [discounted](discount_role) `role` of a holder with these `missing_witnesses`, if the holders of
/// `answered_slots` have answered.
pub fn discount_holder<'a>(
    role: Role,
    missing_witnesses: Option<&[Contact]>,
    answered_slots: impl Iterator<Item = &'a Slot>,
) -> Role {
    missing_witnesses.map_or(role, |missing| {
        // A holder that has just returned may still reveal this one as old.
        let is_missing = |slot: &Slot| missing.iter().any(|x| x.id == slot.contact.id);
        discount_role(role, answered_slots.filter(|slot| !is_missing(slot)).count())
    })
}

/// What a survey shows of a range. A later variant is worse.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RangeHealth {
    /// All 14 holders are synced and have every fragment.
    Healthy,
    /// It is not known to be either of the others.
    #[default]
    Degraded,
    /// Fewer than 10 holders are synced, or fewer than 10 can obtain every fragment.
    Unreadable,
}

/// How far a holder is with obtaining the fragments of its slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FillState {
    /// Its first repair pass at this epoch has not ended.
    Filling,
    /// Its last pass found too few sources for some fragment.
    Incomplete,
    /// Its last pass obtained every fragment.
    Complete,
}

/// The holders' answers at one epoch, by slot.
#[derive(Clone, Debug)]
pub struct Reports(pub Vec<Option<HolderReport>>);

impl Reports {
    /// Returns the slots that answered with a report for which `predicate` is true.
    pub fn select_slots(&self, predicate: impl Fn(&HolderReport) -> bool) -> SlotSet {
        SlotSet::from_predicate(|index| self.0[index].as_ref().is_some_and(&predicate))
    }

    /// Returns the slots that answered with at least `minimum_role`.
    pub fn get_slots_with_role(&self, minimum_role: Role) -> SlotSet {
        self.select_slots(|report| report.role >= minimum_role)
    }

    /// Returns true if the holders that answered can decide the successor of `descriptor`.
    pub fn has_quorum(&self, descriptor: &Descriptor) -> bool {
        QuorumRule::DEFAULT.is_met(self.list_voters(descriptor).into_iter().map(|(role, _)| role))
    }

    /// Returns the role in which each holder that answered votes, and its process.
    pub fn list_voters(&self, descriptor: &Descriptor) -> Vec<(Role, Incarnation)> {
        discount_reports(descriptor, self.0.iter().map(Option::as_ref))
            .map(|(slot, report, role)| (role.for_vote(slot), report.load.incarnation))
            .collect()
    }

    /// Returns the holders that have the range's entries, as of now or of a backup.
    pub fn list_surviving_holders(&self, descriptor: &Descriptor) -> Vec<SurvivingHolder> {
        let convert = |(slot_index, report): (usize, &Option<HolderReport>)| {
            let report = report.as_ref().filter(|report| report.role >= Role::Restored)?;
            Some(SurvivingHolder {
                slot_index,
                incarnation: report.load.incarnation,
                mark: report.synced_mark?,
                kind: match report.role {
                    Role::Synced => SurvivorKind::Intact,
                    Role::Restored
                        if report.missing_witnesses.as_ref().is_none_or(Vec::is_empty) =>
                    {
                        SurvivorKind::Restored
                    }
                    _ if descriptor.is_demoted(slot_index) && !report.is_named_synced => {
                        SurvivorKind::Outdated
                    }
                    Role::Restored => SurvivorKind::Unconfirmed,
                    _ => SurvivorKind::Intact,
                },
            })
        };
        self.0.iter().enumerate().filter_map(convert).collect()
    }

    /// Returns the number of holders that answered and count towards a decision, apart from new
    /// holders that are not synced.
    pub fn count_voters(&self) -> usize {
        QuorumRule::DEFAULT.count_members(self.0.iter().flatten().map(|report| report.role))
    }

    /// The same, with the [discounted](discount_role) roles.
    pub fn count_discounted_voters(&self, descriptor: &Descriptor) -> usize {
        let holders = discount_reports(descriptor, self.0.iter().map(Option::as_ref));
        QuorumRule::DEFAULT.count_members(holders.map(|(_, _, role)| role))
    }

    /// Returns the number of holders that are synced, or stand in with their [discounted](discount_role) role.
    pub fn count_intact_holders(&self, descriptor: &Descriptor) -> usize {
        let holders = discount_reports(descriptor, self.0.iter().map(Option::as_ref));
        holders.filter(|(_, _, role)| *role >= Role::StandIn).count()
    }

    /// Returns the highest entry count, value bytes and key bytes that any holder has.
    pub fn find_largest_summary(&self) -> Option<RegionSummary> {
        let summaries = self.0.iter().flatten().map(|report| report.summary);
        let value_bytes = summaries.clone().map(|summary| summary.value_bytes).max()?;
        let long_key_bytes = summaries.clone().map(|summary| summary.long_key_bytes).max()?;
        let largest = summaries.max_by_key(|summary| summary.entry_count)?;
        Some(RegionSummary { value_bytes, long_key_bytes, ..largest })
    }

    /// Returns the loads of the holders that answered.
    pub fn list_loads(&self) -> Vec<PeerLoad> {
        self.0.iter().flatten().map(|report| report.load.clone()).collect()
    }

    /// Returns the voter that should lead. By convention only it proposes.
    pub fn find_leader(&self, descriptor: &Descriptor) -> Option<usize> {
        choose_leader(descriptor, self.get_slots_with_role(Role::StandIn))
    }

    /// Returns the synced holders whose last repair pass obtained every fragment.
    pub fn get_complete_slots(&self) -> SlotSet {
        self.select_slots(|report| {
            report.role == Role::Synced && report.fill_state == FillState::Complete
        })
    }

    /// Returns the complete holders that have the entry and the fragment of every acknowledged write.
    /// A holder cannot tell that by itself, because it knows nothing of a write that it has missed.
    pub fn get_repaired_slots(&self) -> SlotSet {
        let current_slots = find_current_slots(std::array::from_fn(|index| {
            let report = self.0[index].as_ref().filter(|report| report.role == Role::Synced)?;
            Some((report.summary.entry_digest, report.digest_changes.as_ref()))
        }));
        current_slots & self.get_filled_slots()
    }

    /// Returns the complete holders that have the fragment of each of their entries, however recent.
    pub fn get_filled_slots(&self) -> SlotSet {
        self.get_complete_slots() & self.select_slots(|report| report.summary.missing_count == 0)
    }

    /// Returns how many fragments each acknowledged value has at least on the complete holders. More
    /// than 2 of them may have missed writes, but not the same one.
    pub fn count_assured_fragments(&self) -> usize {
        let stored_count =
            self.get_complete_slots().len().saturating_sub(SLOT_COUNT - STORE_QUORUM);
        self.get_repaired_slots().len().max(stored_count)
    }

    /// Returns true if every holder is synced and has every fragment.
    pub fn is_healthy(&self) -> bool {
        self.get_repaired_slots() == SlotSet::ALL
    }

    /// Returns the health that these answers show.
    pub fn assess_health(&self) -> RangeHealth {
        // A holder that is still filling its slot may find every fragment on earlier holders.
        let sources = self.select_slots(|report| {
            report.role == Role::Synced && report.fill_state != FillState::Incomplete
        });
        match sources.len() {
            ..READ_QUORUM => RangeHealth::Unreadable,
            _ if self.is_healthy() => RangeHealth::Healthy,
            _ => RangeHealth::Degraded,
        }
    }

    /// Returns true if a put gets no store quorum for lack of space. It adds the bytes of the range's
    /// mean entry to each slot, and at least those of a large reading.
    pub fn is_range_full(&self) -> bool {
        let mean_bytes = self.find_largest_summary().and_then(|summary| {
            (summary.value_bytes / DATA_FRAGMENT_COUNT as u64).checked_div(summary.entry_count)
        });
        let required_bytes = LARGE_FRAGMENT_BYTES.max(mean_bytes.unwrap_or(0));
        let full_slots = self.select_slots(|HolderReport { load, .. }| {
            !load.has_slow_disk && load.get_eventual_free_bytes() < required_bytes
        });
        full_slots.len() > SLOT_COUNT - STORE_QUORUM
    }

    /// Returns true if two synced holders have different entries.
    pub fn has_divergent_entries(&self) -> bool {
        let synced = self.0.iter().flatten().filter(|report| report.role == Role::Synced);
        let mut digests = synced.map(|report| report.summary.entry_digest);
        digests.next().is_some_and(|first| digests.any(|digest| digest != first))
    }

    /// Returns the highest load of the range that a holder has measured. A new one has no history.
    pub fn find_range_load(&self) -> f64 {
        self.0.iter().flatten().map(|report| report.range_load).max().unwrap_or(0) as f64
    }
}

/// Returns the position of a slot in the order of leadership. The order starts at a slot that the
/// range's corner selects, so the children of a split, which have the same holders, have different
/// leaders.
pub fn get_leader_rank(descriptor: &Descriptor, slot_index: usize) -> usize {
    let start_sum: usize = descriptor.interval.start.iter().map(|byte| usize::from(*byte)).sum();
    let first_index = (start_sum + usize::from(descriptor.hashes.get_index())) % SLOT_COUNT;
    (slot_index + SLOT_COUNT - first_index) % SLOT_COUNT
}

/// Returns the first of `slots` in the order of leadership whose peer has been seen synced.
pub fn choose_leader(descriptor: &Descriptor, slots: SlotSet) -> Option<usize> {
    let established =
        slots.into_iter().filter(|&index| descriptor.slots[index].synced_epoch.is_some());
    established.min_by_key(|&index| get_leader_rank(descriptor, index))
}
