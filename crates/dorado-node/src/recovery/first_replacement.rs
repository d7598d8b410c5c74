//! Replaces a first descriptor that can never be served, because its holders restarted before they
//! received it. No write was accepted, so the replacement declares no loss.

use dorado_core::{
    Descriptor, Direction, Rectangle, packing,
    quorum::{PAXOS_QUORUM, SLOT_COUNT},
    region::Role,
};

use super::{Recovery, generations::Generations, holder_search::choose_holders};
use crate::{RequestError, coordinator::survey_holders};

impl Recovery {
    pub async fn propose_first_replacement(
        &self,
        minimum_generation: u32,
    ) -> Result<Vec<u8>, RequestError> {
        self.coordinator.require_initialized()?;
        let all_keys = Rectangle::default();
        let range = (self
            .coordinator
            .survey_first_range(&all_keys, Direction::Forward, self.timeout)
            .await)
            .map_err(|reason| RequestError::Unavailable(reason.to_string()))?;
        let first = &range.descriptor;
        let (mut restarted_count, mut entry_count) = (0, 0);
        for (slot, outcome) in
            first.slots.iter().zip(survey_holders(&self.ring, first, self.timeout).await)
        {
            let Some(Ok(report)) = outcome else { continue };
            let has_restarted = report.load.incarnation != slot.incarnation;
            restarted_count += usize::from(has_restarted && report.role == Role::Unsynced);
            entry_count += report.summary.entry_count;
        }
        let is_unused = first.starts_empty()
            && !first.has_open_loss
            && range.rectangle == all_keys
            && SLOT_COUNT - restarted_count < PAXOS_QUORUM
            && entry_count == 0
            && self
                .confirm_range(&range, &Default::default(), true)
                .await?
                .is_some_and(|range| range.is_lost());
        if !is_unused {
            let message = "the first descriptor has been served, or may still be";
            return Err(RequestError::Rejected(message.into()));
        }
        let holders = choose_holders(self.probe_random_peers().await)
            .map_err(|peer_count| RequestError::NotInitialized { peer_count })?;
        let generation = Generations::from_clocks(&self.ring, minimum_generation)
            .await?
            .take_next(Some(first))?;
        let replacement = Descriptor::start_generation(all_keys, generation, holders);
        Ok(packing::encode(&Descriptor { has_open_loss: false, ..replacement }).into())
    }
}
