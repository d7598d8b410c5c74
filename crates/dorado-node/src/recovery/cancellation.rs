//! Cancels a signed descriptor whose installation failed.
//!
//! Some peer may have it, and it would outrank every later epoch of the range whenever that peer
//! returned. So a range that has recovered continues in a higher generation, with all its data.

use dorado_core::{
    Descriptor, Direction, Epoch, Incarnation, Key, KeyInterval, Rectangle, Slot, packing,
    quorum::{PAXOS_QUORUM, READ_QUORUM},
    region::Role,
    restore::{SurvivingHolder, create_acceptance},
    survey::Reports,
};

use super::{Recovery, generations::Generations};
use crate::{
    LossDeclaration, LossDeclarationPage, RequestError, coordinator::survey_holders,
    rpc::messages::Lookup,
};

/// Returns the descriptor with which `current` continues in `generation`. Unlike the acceptance of a
/// restore it records no loss, and the holders other than the `survivors` keep their votes.
fn create_continuation(
    current: &Descriptor,
    generation: u32,
    survivors: &[SurvivingHolder],
) -> Descriptor {
    let mut continued =
        create_acceptance(current, current.get_rectangle(), generation, survivors, 0);
    continued.closed_losses.clone_from(&current.closed_losses);
    continued.counters.purged = current.counters.purged;
    for (index, (slot, old)) in continued.slots.iter_mut().zip(current.slots).enumerate() {
        if survivors.iter().all(|survivor| survivor.slot_index != index) {
            *slot = match old.synced_epoch {
                None => old,
                // Naming its process would accept its disk, which may be restored.
                synced_epoch => Slot { synced_epoch, incarnation: Incarnation::default(), ..*slot },
            };
        }
    }
    continued
}

impl Recovery {
    pub async fn propose_cancellations(
        &self,
        pending: &Descriptor,
        start: Key,
        minimum_generation: u32,
    ) -> Result<LossDeclarationPage, RequestError> {
        let cancelled_generation = pending.get_generation();
        let interval = pending.interval.intersect(&KeyInterval { start, end: None });
        let page = self.coordinator.list_ranges(interval, self.timeout).await?;
        let minimum_generation = minimum_generation.max(cancelled_generation.saturating_add(1));
        let mut generations = Generations::from_clocks(&self.ring, minimum_generation).await?;
        let mut declarations = Vec::new();
        for range in page.ranges {
            let current = &range.descriptor;
            let Some(shared) = current.get_rectangle().intersect(&pending.get_rectangle()) else {
                continue;
            };
            if current.get_generation() >= cancelled_generation && !range.is_lost() {
                continue;
            }
            let outcomes = survey_holders(&self.ring, current, self.timeout).await.into_iter();
            let synced =
                outcomes.map(|outcome| outcome?.ok().filter(|report| report.role == Role::Synced));
            let survivors = Reports(synced.collect()).list_surviving_holders(current);
            if survivors.len() < READ_QUORUM {
                let advice = match range.is_lost() {
                    true => ": start the others, or run `dorado network declare-lost` again",
                    false => "",
                };
                return Err(RequestError::Unavailable(format!(
                    "range {:?} has {} synced holders, {READ_QUORUM} required{advice}",
                    range.rectangle,
                    survivors.len()
                )));
            }
            self.require_unused_generation(pending, shared, current.epoch).await?;
            let generation = generations.take_next(Some(current))?;
            let continued = create_continuation(current, generation, &survivors);
            declarations.push(LossDeclaration {
                rectangle: continued.get_rectangle(),
                generation,
                voter_count: range.voter_count,
                is_restorable: true,
                descriptor: packing::encode(&continued).into(),
            });
        }
        Ok(LossDeclarationPage { declarations, unknown: page.unknown, next_key: page.next_key })
    }

    /// Fails if `pending` may have taken effect in `rectangle`. A write or a successor needs at least 9 of
    /// its holders, so 9 must answer, and none with a descriptor above `known_epoch`.
    async fn require_unused_generation(
        &self,
        pending: &Descriptor,
        rectangle: Rectangle,
        known_epoch: Epoch,
    ) -> Result<(), RequestError> {
        let lookup = Lookup {
            rectangle: rectangle.clone(),
            direction: Direction::Forward,
            target: self.ring.get_table().get_own_point(),
            known_epoch,
        };
        let calls = (pending.slots.iter())
            .map(|slot| (slot.contact, self.ring.send_control(slot.contact, lookup.clone())));
        let outcomes = self.ring.collect_outcomes(calls.collect(), self.timeout).await;
        let replies: Vec<_> = outcomes.into_iter().flatten().flatten().collect();
        if replies.iter().any(|reply| !reply.descriptors.is_empty()) {
            let message = format!("range {rectangle:?} has a newer descriptor: try again");
            return Err(RequestError::Unavailable(message));
        }
        if replies.len() < PAXOS_QUORUM {
            return Err(RequestError::Unavailable(format!(
                "generation {} of range {rectangle:?} may have acknowledged writes: {} of its \
                 holders answered, {PAXOS_QUORUM} required; start or reconnect the others",
                pending.get_generation(),
                replies.len()
            )));
        }
        Ok(())
    }
}
