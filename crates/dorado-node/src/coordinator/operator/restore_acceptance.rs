//! Proposes that ranges which have too many restored holders go on with what those holders have.

use std::sync::Arc;

use dorado_core::{Key, coverage::MissingInterval, packing, restore::create_acceptance};
use futures::{StreamExt, stream};

use super::{
    Evidence, Generations, range_listing::CONCURRENT_SURVEY_COUNT,
    stranded_holders::StrandedHolders,
};
use crate::{
    LossDeclaration, LossDeclarationPage, RangeState, RequestError, coordinator::Coordinator,
};

impl Evidence {
    /// Returns the lost ranges of `listed` that have too few survivors, while peers that may be running
    /// could have their data. Each reason names those peers.
    pub(super) async fn list_undetermined_ranges(
        &self,
        listed: &[RangeState],
        stranded: &StrandedHolders,
    ) -> Vec<MissingInterval> {
        let mut checks = Vec::new();
        for range in listed.iter().filter(|range| range.is_lost() && !stranded.is_restorable(range))
        {
            checks.push(async move {
                let error = self.confirm_range(range, stranded, false).await.err()?;
                Some(MissingInterval::from_failure(range.rectangle.interval.clone(), error))
            });
        }
        let checks = stream::iter(checks).buffered(CONCURRENT_SURVEY_COUNT);
        checks.collect::<Vec<_>>().await.into_iter().flatten().collect()
    }
}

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
            let mut descriptor = create_acceptance(
                &range.descriptor,
                range.rectangle.clone(),
                generation,
                &range.surviving_holders,
                unix_time_s,
            );
            descriptor.cutoffs = self.collect_cutoffs(&range, evidence.timeout).await?;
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
