//! Decides which absent peers may still have the data of a range that seems lost.

use std::iter::repeat_n;

use super::{AbsentPeers, RangeState};
use crate::{
    PeerId,
    region::Role,
    restore::QuorumRule,
    search::PUBLICATION_COUNT,
    survey::{Reports, discount_reports},
    witness_set::MAX_MISSING_WITNESS_COUNT,
};

/// All that a peer has found out about the replicas of one range.
#[derive(Clone, Debug)]
pub struct ReplicaInventory {
    /// The range, with its unlisted replicas among the surviving holders.
    pub range: RangeState,
    /// The answers of its listed holders.
    pub reports: Reports,
    /// For each new holder that is not synced, the peer from which it may still obtain its vote.
    pub predecessors: Vec<PeerId>,
    /// The holders, predecessors and peers around the range that may be running, and did not answer.
    pub absent_members: AbsentPeers,
    /// The peers that did not say whether they have an unlisted replica.
    pub absent_unlisted: AbsentPeers,
}

/// Absent peers that forbid a new generation while `minimum_count` of them may be running.
#[derive(Clone, Debug)]
pub struct Obstacle {
    /// The peers.
    pub peers: AbsentPeers,
    /// 0 if the inventory already has all that a check of them could show.
    pub minimum_count: usize,
}

impl ReplicaInventory {
    /// Returns the reasons why the range may still have a quorum, a successor or enough survivors. With
    /// `needs_every_holder`, one absent holder is a reason, because it may have the latest writes.
    pub fn list_obstacles(&self, needs_every_holder: bool) -> Vec<Obstacle> {
        let ReplicaInventory { range, reports, absent_members: absent, .. } = self;
        let slots = || range.descriptor.slots.iter();
        let holder_count = (slots().zip(&reports.0))
            .filter(|(slot, report)| report.is_none() && absent.contains_peer(slot.contact.id))
            .count();
        let joining_count =
            self.predecessors.iter().filter(|peer| absent.contains_peer(**peer)).count();
        // An absent holder may end the discount of the others, but a predecessor does not.
        let roles = discount_reports(&range.descriptor, reports.0.iter().map(Option::as_ref))
            .map(|(_, report, role)| if holder_count > 0 { report.role } else { role });
        // In Sync, a predecessor counts as a restored holder does.
        let possible_roles = roles
            .chain(repeat_n(Role::Synced, holder_count))
            .chain(repeat_n(Role::Restored, joining_count));
        let may_have_successor = range.is_lost() && !reports.excludes_successor(&range.descriptor);
        let lacking_count = (range.count_required_survivors())
            .saturating_sub(range.surviving_holders.len() + holder_count);
        if range.is_lost()
            && holder_count + joining_count > 0
            && QuorumRule::DEFAULT.is_met(possible_roles)
            || !range.is_restorable() && lacking_count == 0
            || needs_every_holder && holder_count > 0
            || may_have_successor && absent.count_peers() >= PUBLICATION_COUNT
        {
            return vec![Obstacle { peers: absent.clone(), minimum_count: 0 }];
        }
        let mut obstacles = Vec::new();
        if needs_every_holder || !range.is_restorable() {
            obstacles.push(Obstacle { peers: self.list_absent_witnesses(), minimum_count: 1 });
        }
        if !range.is_restorable() {
            let mut peers = self.absent_unlisted.clone();
            for (index, slot) in slots().enumerate() {
                if absent.contains_peer(slot.contact.id)
                    || range.surviving_holders.iter().any(|holder| holder.slot_index == index)
                {
                    peers.peers.remove(&slot.contact.id);
                }
            }
            obstacles.push(Obstacle { peers, minimum_count: lacking_count });
        }
        obstacles.retain(|obstacle| obstacle.peers.count_peers() >= obstacle.minimum_count);
        obstacles
    }

    /// Returns the witnesses whose absence alone blocks the range. They may also know of later writes.
    fn list_absent_witnesses(&self) -> AbsentPeers {
        let reports = || self.reports.0.iter().flatten();
        let confirmed_roles = reports().map(|report| match report.missing_witnesses {
            Some(_) => Role::StandIn,
            None => report.role,
        });
        let mut witnesses = AbsentPeers::default();
        let predecessor_roles = repeat_n(Role::Restored, self.predecessors.len());
        if !QuorumRule::DEFAULT.is_met(confirmed_roles.chain(predecessor_roles)) {
            return witnesses;
        }
        for contacts in reports().filter_map(|report| report.missing_witnesses.as_ref()) {
            contacts.iter().for_each(|contact| witnesses.insert_unanswered(*contact));
            // These alone would not block the holder, so it also awaits witnesses that it cannot name.
            if contacts.len() <= MAX_MISSING_WITNESS_COUNT {
                witnesses.addresses.extend(&self.absent_members.addresses);
            }
        }
        witnesses
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{
        Contact, Descriptor, Incarnation, Rectangle,
        quorum::{PAXOS_QUORUM, SLOT_COUNT},
        region::SyncedMark,
        survey::{FillState, HolderReport},
    };

    /// Returns the inventory of a range whose first holders answer with `roles`. The next `absent_count`
    /// may be running, and the others have stopped.
    fn create_inventory(roles: &[Role], absent_count: usize) -> ReplicaInventory {
        let create_holder = |index: usize| {
            let address = ([127, 0, 0, 1], index as u16).into();
            (Contact { id: PeerId([index as u8; 16]), address }, Incarnation(1))
        };
        let descriptor = Arc::new(Descriptor::new_first(std::array::from_fn(create_holder)));
        let create_report = |index: usize| {
            let role = *roles.get(index)?;
            Some(HolderReport {
                address: descriptor.slots[index].contact.address,
                load: Default::default(),
                traffic: Default::default(),
                range_load: 0,
                role,
                is_named_synced: role == Role::Synced,
                summary: Default::default(),
                fill_state: FillState::Complete,
                synced_mark: (role > Role::Unsynced).then(|| SyncedMark::new(&descriptor, index)),
                needs_new_epoch: false,
                digest_changes: None,
                missing_witnesses: None,
            })
        };
        let reports = Reports((0..SLOT_COUNT).map(create_report).collect());
        let mut absent_members = AbsentPeers::default();
        for slot in &descriptor.slots[roles.len()..][..absent_count] {
            absent_members.insert_unanswered(slot.contact);
        }
        ReplicaInventory {
            range: RangeState::new(Rectangle::default(), descriptor, &reports),
            reports,
            predecessors: Vec::new(),
            absent_members,
            absent_unlisted: AbsentPeers::default(),
        }
    }

    #[test]
    fn stand_ins_that_lack_witnesses_exclude_no_successor() {
        for (stand_in_count, lacks_witnesses, expected) in
            [(11, false, true), (11, true, false), (12, true, true)]
        {
            let ReplicaInventory { mut reports, range, .. } =
                create_inventory(&vec![Role::StandIn; stand_in_count], 0);
            for report in reports.0.iter_mut().flatten() {
                report.missing_witnesses = lacks_witnesses.then(Vec::new);
            }
            assert_eq!(reports.excludes_successor(&range.descriptor), expected);
            let range = RangeState::new(range.rectangle, range.descriptor, &reports);
            assert_eq!(range.may_have_unknown_successor, !expected);
        }
    }

    /// The 8 stand-ins and the predecessor would be a quorum without the discount.
    #[test]
    fn only_missing_witnesses_are_an_obstacle_if_a_predecessor_cannot_complete_a_quorum() {
        let mut inventory =
            create_inventory(&[&[Role::StandIn; 8][..], &[Role::Unsynced]].concat(), 0);
        let descriptor = inventory.range.descriptor.clone();
        let witnesses = Vec::from_iter(descriptor.slots[9..].iter().map(|slot| slot.contact));
        let predecessor = Contact { id: PeerId([99; 16]), ..witnesses[0] };
        inventory.predecessors.push(predecessor.id);
        inventory.absent_members.insert_unanswered(predecessor);
        let list_obstacle_ids = |inventory: &ReplicaInventory| {
            let obstacles = inventory.list_obstacles(true).into_iter();
            Vec::from_iter(obstacles.flat_map(|obstacle| obstacle.peers.peers.into_keys()))
        };
        assert_eq!(list_obstacle_ids(&inventory), [predecessor.id]);

        for report in inventory.reports.0[..8].iter_mut().flatten() {
            report.missing_witnesses = Some(witnesses.clone());
        }
        inventory.range = RangeState::new(Rectangle::default(), descriptor, &inventory.reports);
        let expected = Vec::from_iter(witnesses.iter().map(|witness| witness.id));
        assert_eq!(list_obstacle_ids(&inventory), expected);
    }

    #[test]
    fn every_lost_range_has_an_obstacle_while_its_old_generation_may_have_a_quorum() {
        let mut checked_count = 0;
        for code in 0..(SLOT_COUNT + 1).pow(4) {
            let counts =
                [0, 1, 2, 3].map(|digit| code / (SLOT_COUNT + 1).pow(digit) % (SLOT_COUNT + 1));
            let [intact_count, restored_count, empty_count, absent_count] = counts;
            if counts.iter().sum::<usize>() > SLOT_COUNT {
                continue;
            }
            let roles = repeat_n(Role::Synced, intact_count)
                .chain(repeat_n(Role::Restored, restored_count))
                .chain(repeat_n(Role::Unsynced, empty_count));
            let inventory = create_inventory(&Vec::from_iter(roles), absent_count);
            if !inventory.range.is_lost() {
                continue;
            }
            checked_count += 1;
            let has_obstacle = !inventory.list_obstacles(false).is_empty();
            let may_have_quorum =
                intact_count + absent_count + restored_count.min(3) >= PAXOS_QUORUM;
            assert!(has_obstacle || !may_have_quorum, "{counts:?}");
            assert!(!has_obstacle || absent_count > 0, "{counts:?}");
            assert_eq!(inventory.list_obstacles(true).is_empty(), absent_count == 0, "{counts:?}");
        }
        assert!(checked_count > 2000);
    }
}
