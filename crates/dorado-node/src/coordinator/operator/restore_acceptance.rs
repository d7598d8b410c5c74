//! Proposes that ranges which have too many restored holders go on with what those holders have.

use std::sync::Arc;

use dorado_core::{Key, packing, restore::create_acceptance};

use super::{Evidence, Generations};
use crate::{LossDeclaration, LossDeclarationPage, RequestError, coordinator::Coordinator};

impl Coordinator {
    pub async fn propose_restore_acceptances(
        self: &Arc<Self>,
        start: Key,
        minimum_generation: u32,
        evidence: &Evidence,
    ) -> Result<LossDeclarationPage, RequestError> {
        let page = self.list_lost_ranges(start, true, evidence).await?;
        let unix_time_s = self.runtime.get_unix_time().as_secs() as u32;
        let mut generations = Generations::from_clocks(&self.ring, minimum_generation).await?;
        let mut declarations = Vec::new();
        for range in page.ranges {
            let generation = generations.take_next(Some(&range.descriptor))?;
            let descriptor = create_acceptance(
                &range.descriptor,
                range.rectangle.clone(),
                generation,
                &range.surviving_holders,
                unix_time_s,
            );
            declarations.push(LossDeclaration {
                rectangle: range.rectangle,
                generation,
                voter_count: range.voter_count,
                is_restorable: true,
                descriptor: packing::encode(&descriptor).into(),
            });
        }
        Ok(LossDeclarationPage { declarations, unknown: page.unknown, next_key: page.next_key })
    }
}
