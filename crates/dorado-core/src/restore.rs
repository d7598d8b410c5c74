//! The quorums of a range in which some holders have restored disks.
//!
//! A restored holder may have forgotten any entry, vote or fence, so it proves nothing about the past.
//! Any 6 other holders do: they include a member of every earlier quorum of 9. A restored holder only
//! fills a quorum up to 9, which keeps that quorum large enough for the next one to meet.
//!
//! In Paxos a holder could vote, be restored, and vote again in a round that was already in flight.
//! Two rounds could then each overlook the other. So a proposer names its restored voters by
//! incarnation before it begins. Of two rounds, the earlier then has no voter that was restored after
//! a vote in the later, and the later has at most 3 of their 4 common members as restored voters.

use serde::{Deserialize, Serialize};

use crate::{
    Descriptor, Incarnation, Rectangle, SlotSet,
    descriptor::{EarlierHolder, GENERATION_EPOCH_BITS},
    loss::{ClosedLoss, add_losses, choose_closure_time_s},
    quorum::{MAX_RESTORED_MEMBERS, PAXOS_QUORUM, STORE_QUORUM},
    region::{Role, SyncedMark},
    retention::Cutoffs,
    survey::Reports,
    survivor_marks::is_generation_settled,
};

/// The size of the quorums of Paxos and Sync, and how many of their members may be restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QuorumRule {
    /// The members of a quorum.
    pub size: usize,
    /// The restored holders that count.
    pub max_restored_count: usize,
}

impl QuorumRule {
    /// The rule for 14 slots. The model check uses smaller ones.
    pub const DEFAULT: QuorumRule =
        QuorumRule { size: PAXOS_QUORUM, max_restored_count: MAX_RESTORED_MEMBERS };

    /// Returns how many of the holders with these `roles` count toward a quorum.
    pub fn count_members(self, roles: impl IntoIterator<Item = Role>) -> usize {
        let mut intact_count = 0;
        let mut restored_count = 0;
        for role in roles {
            intact_count += usize::from(role >= Role::StandIn);
            restored_count += usize::from(role == Role::Restored);
        }
        intact_count + restored_count.min(self.max_restored_count)
    }

    /// Returns true if the holders with these `roles` are a quorum.
    pub fn is_met(self, roles: impl IntoIterator<Item = Role>) -> bool {
        self.count_members(roles) >= self.size
    }

    /// Returns who votes on a proposal, given the `holders` that answered before it began. Stand-ins
    /// vote only if too few holders are synced, and restored holders only if those are too few too.
    pub fn select_voters(self, holders: &[(Role, Incarnation)]) -> Voters {
        let count_from =
            |minimum: Role| holders.iter().filter(|(role, _)| *role >= minimum).count();
        let is_synced_enough = count_from(Role::Synced) >= self.size;
        let missing_count = self.size.saturating_sub(count_from(Role::StandIn));
        let restored = holders.iter().filter(|(role, _)| *role == Role::Restored);
        Voters {
            minimum_role: if is_synced_enough { Role::Synced } else { Role::StandIn },
            restored: restored
                .map(|(_, incarnation)| *incarnation)
                .take(missing_count.min(self.max_restored_count))
                .collect(),
        }
    }
}

/// Returns the role in which a holder that [lacks witnesses] counts toward a decision, if `answer_count`
/// holders answer.
///
/// Such a stand-in may be a snapshot or a clone, which only the silent peers could
/// reveal. It counts in full only within the loss budget, where the range must serve.
///
/// [lacks witnesses]: crate::rollback_detector::RollbackDetector::lacks_witnesses
pub fn discount_role(role: Role, answer_count: usize) -> Role {
    match role {
        Role::StandIn if answer_count < STORE_QUORUM => Role::Restored,
        _ => role,
    }
}

/// The holders that may vote in both phases of one proposal.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voters {
    minimum_role: Role,
    restored: Vec<Incarnation>,
}

impl Voters {
    /// Returns the lowest role in which the process `incarnation` may vote.
    pub fn get_minimum_role(&self, incarnation: Incarnation) -> Role {
        if self.restored.contains(&incarnation) { Role::Restored } else { self.minimum_role }
    }
}

/// A holder whose disk was synced in a range at some time, as it answered a survey.
#[derive(Clone, Copy, Debug)]
pub struct SurvivingHolder {
    /// Its slot.
    pub slot_index: usize,
    /// Its running process.
    pub incarnation: Incarnation,
    /// Its last Sync.
    pub mark: SyncedMark,
    /// How current its entries are.
    pub kind: SurvivorKind,
}

/// What is known about the entries of a [`SurvivingHolder`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SurvivorKind {
    /// A present holder that is synced or stands in.
    Intact,
    /// A present holder that would stand in, if enough of its witnesses answered.
    Unconfirmed,
    /// A peer that has found evidence of a restore.
    Restored,
    /// A former or demoted holder, or one that has missed a purge.
    Outdated,
    /// A spare. Its mark records the last purge that it has seen, but not the writes since.
    Spare,
}

impl SurvivorKind {
    fn is_current(self) -> bool {
        matches!(self, SurvivorKind::Intact | SurvivorKind::Unconfirmed)
    }
}

/// Returns true if 6 of `survivors` are current holders, and so have every acknowledged write and delete.
/// Unconfirmed holders count only if the current ones outnumber the restored survivors. Otherwise they
/// may have been rolled back with those.
pub fn has_current_quorum(survivors: &[SurvivingHolder]) -> bool {
    let count_kind = |kind| survivors.iter().filter(|survivor| survivor.kind == kind).count();
    let required_count = PAXOS_QUORUM - MAX_RESTORED_MEMBERS;
    let intact_count = count_kind(SurvivorKind::Intact);
    let current_count = intact_count + count_kind(SurvivorKind::Unconfirmed);
    intact_count >= required_count
        || current_count >= required_count && current_count > count_kind(SurvivorKind::Restored)
}

/// The entries that a peer has of all keys of a rectangle, without counting as its holder.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct UnlistedReplica {
    /// Its running process.
    pub incarnation: Incarnation,
    /// Its last Sync.
    pub mark: SyncedMark,
    /// The index of its first fragment of those keys.
    pub fragment_index: Option<u8>,
    /// True if the entries may be from a backup.
    pub is_restored: bool,
}

/// Returns the descriptor, for the root key to sign, with which the keys of `rectangle` go on from
/// what the `survivors` of `blocked` have. Every scan of them then names a closed loss.
///
/// It starts a generation, so it outranks the later epochs and versions that absent holders may have.
/// Its slots let exactly the survivors stand in, and Sync then unites their entries. Beside a
/// [current quorum](has_current_quorum) the others could only add deleted keys, so they are demoted.
/// So is an outdated survivor whose whole generation another one has settled.
pub fn create_acceptance(
    blocked: &Descriptor,
    rectangle: Rectangle,
    generation: u32,
    survivors: &[SurvivingHolder],
    unix_time_s: u32,
) -> Descriptor {
    let unix_time_s = choose_closure_time_s(unix_time_s, &blocked.closed_losses);
    let loss = ClosedLoss { interval: rectangle.interval.clone(), unix_time_s };
    let holders = blocked.slots.map(|slot| (slot.contact, slot.incarnation));
    let mut accepted = Descriptor::start_generation(rectangle, generation, holders);
    accepted.earlier_holders.clone_from(&blocked.earlier_holders);
    let has_current_quorum = has_current_quorum(survivors);
    for SurvivingHolder { slot_index, incarnation, mark, kind } in survivors {
        let slot = &mut accepted.slots[*slot_index];
        // As its own earlier holder it counts as demoted, and Sync leaves out its entries.
        let demotion = EarlierHolder { contact: slot.contact, slot_index: *slot_index as u8 };
        accepted.earlier_holders.retain(|earlier| {
            (earlier.contact.id, earlier.slot_index) != (demotion.contact.id, demotion.slot_index)
        });
        let is_superseded = *kind == SurvivorKind::Outdated
            && survivors.iter().any(|other| is_generation_settled(mark, &other.mark));
        if has_current_quorum && !kind.is_current() || is_superseded {
            accepted.earlier_holders.push(demotion);
        }
        slot.incarnation = *incarnation;
        slot.synced_epoch = Some(mark.entry_epoch);
        accepted.counters.purged = accepted.counters.purged.min(mark.settled_counter);
    }
    // A spare may have fragments that the survivor in its slot lacks.
    accepted.spares.clone_from(&blocked.spares);
    accepted.spares.retain(|spare| blocked.find_slot(spare.contact.id).is_none());
    accepted.has_open_loss = blocked.has_open_loss;
    accepted.cutoffs = Cutoffs::combine(&[(&blocked.interval, &blocked.cutoffs)], &loss.interval);
    accepted.closed_losses.clone_from(&blocked.closed_losses);
    accepted.closed_losses.retain(|closed| closed.interval.overlaps(&loss.interval));
    add_losses(&mut accepted.closed_losses, &[loss]);
    accepted
}

fn is_in_generation(descriptor: &Descriptor, epoch: crate::Epoch) -> bool {
    epoch >> GENERATION_EPOCH_BITS == descriptor.epoch >> GENERATION_EPOCH_BITS
}

/// Returns the slots of the survivors of an acceptance that are not yet recorded as synced since.
pub fn select_survivor_slots(descriptor: &Descriptor) -> SlotSet {
    SlotSet::from_predicate(|index| {
        let slot = &descriptor.slots[index];
        // A cancellation names no process for a holder that was offline.
        slot.incarnation != Incarnation::default()
            && slot.synced_epoch.is_some_and(|epoch| !is_in_generation(descriptor, epoch))
    })
}

/// Returns the slots whose holders have completed a Sync in the generation of `descriptor`.
pub fn select_united_slots(descriptor: &Descriptor, reports: &Reports) -> SlotSet {
    reports.select_slots(|report| {
        report.role >= Role::StandIn
            && report.synced_mark.is_some_and(|mark| is_in_generation(descriptor, mark.entry_epoch))
    })
}

/// Returns the slots that together have the entries of every survivor: one that has already united
/// them, or else each survivor that is not known to have lost its disk. A quorum does not suffice,
/// because a single survivor may have the newest entry of a key.
pub fn select_required_sources(descriptor: &Descriptor, reports: &Reports) -> SlotSet {
    match select_united_slots(descriptor, reports).first() {
        Some(first) => SlotSet::from_predicate(|index| index == first),
        None => {
            select_survivor_slots(descriptor)
                - reports.select_slots(|report| report.role < Role::StandIn)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_holders(counts: &[(Role, usize)]) -> Vec<(Role, Incarnation)> {
        let roles = counts.iter().flat_map(|&(role, count)| std::iter::repeat_n(role, count));
        roles.zip((0..).map(Incarnation)).collect()
    }

    #[test]
    fn quorum_needs_six_holders_that_are_not_restored() {
        for (intact_count, restored_count, expected) in
            [(9, 0, true), (6, 3, true), (6, 8, true), (5, 9, false), (6, 2, false), (8, 0, false)]
        {
            let holders = list_holders(&[
                (Role::StandIn, intact_count),
                (Role::Restored, restored_count),
                (Role::Unsynced, 14 - intact_count - restored_count),
            ]);
            let roles = holders.iter().map(|(role, _)| *role);
            assert_eq!(QuorumRule::DEFAULT.is_met(roles), expected);
            let voters = QuorumRule::DEFAULT.select_voters(&holders);
            let can_vote =
                |&&(role, id): &&(Role, Incarnation)| role >= voters.get_minimum_role(id);
            assert_eq!(holders.iter().filter(can_vote).count() >= PAXOS_QUORUM, expected);
        }
    }

    #[test]
    fn survivor_that_returns_to_its_former_slot_is_not_demoted() {
        let create_holder = |index: usize| {
            let id = crate::PeerId([index as u8; 16]);
            (crate::Contact { id, address: ([0; 4], 1).into() }, Incarnation(1))
        };
        let mut blocked = Descriptor::new_first(std::array::from_fn(create_holder));
        let contact = blocked.slots[3].contact;
        blocked.earlier_holders.push(EarlierHolder { contact, slot_index: 3 });
        let mark = SyncedMark::new(&blocked, 3);
        let survivor = SurvivingHolder {
            slot_index: 3,
            incarnation: Incarnation(2),
            mark,
            kind: SurvivorKind::Restored,
        };
        assert!(
            !create_acceptance(&blocked, Rectangle::default(), 1, &[survivor], 0).is_demoted(3)
        );
    }

    #[test]
    fn unconfirmed_holders_are_current_only_if_they_outnumber_restored_survivors() {
        use SurvivorKind::*;
        for (counts, expected) in [
            ([(Intact, 6), (Restored, 8)], true),
            ([(Intact, 5), (Spare, 9)], false),
            ([(Intact, 5), (Unconfirmed, 1)], true),
            ([(Unconfirmed, 6), (Outdated, 8)], true),
            ([(Unconfirmed, 8), (Restored, 6)], true),
            ([(Unconfirmed, 7), (Restored, 7)], false),
        ] {
            let kinds = counts.iter().flat_map(|&(kind, count)| std::iter::repeat_n(kind, count));
            let (incarnation, mark) = (Incarnation(1), SyncedMark::for_copy(1));
            let survivors: Vec<_> = (kinds.enumerate())
                .map(|(slot_index, kind)| SurvivingHolder { slot_index, incarnation, mark, kind })
                .collect();
            assert_eq!(has_current_quorum(&survivors), expected, "{counts:?}");
        }
    }

    #[test]
    fn restored_holder_that_the_proposer_has_not_seen_cannot_vote() {
        let holders = list_holders(&[(Role::Synced, 6), (Role::Restored, 1)]);
        let voters = QuorumRule::DEFAULT.select_voters(&holders);
        assert_eq!(voters.get_minimum_role(Incarnation(6)), Role::Restored);
        assert_eq!(voters.get_minimum_role(Incarnation(99)), Role::StandIn);
    }
}
