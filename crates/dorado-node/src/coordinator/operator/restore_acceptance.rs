//! Proposes that ranges which have too many restored holders go on with what those holders have.

use std::{sync::Arc, time::Duration};

use dorado_core::{Key, KeyInterval, packing, restore::create_acceptance};

use super::choose_generation;
use crate::{LossDeclaration, LossDeclarationPage, RequestError, coordinator::Coordinator};

impl Coordinator {
    pub async fn propose_restore_acceptances(
        self: &Arc<Self>,
        start: Key,
        minimum_generation: u16,
        timeout: Duration,
    ) -> Result<LossDeclarationPage, RequestError> {
        let page = self.list_ranges(KeyInterval { start, end: None }, timeout).await?;
        let unix_time_s = self.runtime.get_unix_time().as_secs() as u32;
        let mut generation = minimum_generation.saturating_sub(1);
        let mut declarations = Vec::new();
        for range in page.ranges.into_iter().filter(|range| range.is_restorable()) {
            generation = choose_generation(&range, generation)?;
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
