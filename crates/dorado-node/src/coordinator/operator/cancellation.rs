//! Cancels a signed descriptor whose installation failed.
//!
//! Some peer may have it, and it would outrank every later epoch of the range whenever that peer
//! returned. So a range that has recovered continues in a higher generation, with all its data.

use std::{sync::Arc, time::Duration};

use dorado_core::{
    KeyInterval, packing, quorum::READ_QUORUM, region::Role, restore::create_acceptance,
    survey::Reports,
};

use super::{Generations, range_listing::survey_holders};
use crate::{LossDeclaration, LossDeclarationPage, RequestError, coordinator::Coordinator};

impl Coordinator {
    pub async fn propose_cancellations(
        self: &Arc<Self>,
        interval: KeyInterval,
        cancelled_generation: u32,
        minimum_generation: u32,
        timeout: Duration,
    ) -> Result<LossDeclarationPage, RequestError> {
        let page = self.list_ranges(interval, timeout).await?;
        let mut generations =
            Generations::new(minimum_generation.max(cancelled_generation.saturating_add(1)));
        let mut declarations = Vec::new();
        for range in page.ranges {
            let current = &range.descriptor;
            if current.get_generation() >= cancelled_generation && !range.is_lost() {
                continue;
            }
            let outcomes = survey_holders(&self.ring, current, timeout).await.into_iter();
            let synced =
                outcomes.map(|outcome| outcome?.ok().filter(|report| report.role == Role::Synced));
            let survivors = Reports(synced.collect()).list_surviving_holders();
            if survivors.len() < READ_QUORUM {
                return Err(RequestError::Unavailable(format!(
                    "range {:?} has {} synced holders, {READ_QUORUM} required",
                    range.rectangle,
                    survivors.len()
                )));
            }
            let generation = generations.take_next(Some(current))?;
            let mut continued =
                create_acceptance(current, current.get_rectangle(), generation, &survivors, 0);
            // These holders are not restored, so the continuation records no loss.
            continued.closed_losses.clone_from(&current.closed_losses);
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
}
