//! Proposes that ranges which have too many restored holders go on with what those holders have.

use dorado_core::{
    KeyInterval, coverage::MissingInterval, packing, recovery::UnlistedReplicas,
    restore::create_acceptance,
};
use futures::{StreamExt, stream};

use super::{Recovery, generations::Generations};
use crate::{
    LossDeclaration, LossDeclarationPage, RangeState, RequestError,
    coordinator::CONCURRENT_SURVEY_COUNT,
};

impl Recovery {
    /// Returns the lost ranges of `listed` that have too few survivors, while peers that may be running
    /// could have their data. Each reason names those peers.
    pub(super) async fn list_undetermined_ranges(
        &self,
        listed: &[RangeState],
        unlisted: &UnlistedReplicas,
    ) -> Vec<MissingInterval> {
        let mut checks = Vec::new();
        for range in listed.iter().filter(|range| range.is_lost() && !unlisted.is_restorable(range))
        {
            checks.push(async move {
                let error = self.confirm_range(range, unlisted, false).await.err()?;
                Some(MissingInterval::from_failure(range.rectangle.interval.clone(), error))
            });
        }
        let checks = stream::iter(checks).buffered(CONCURRENT_SURVEY_COUNT);
        checks.collect::<Vec<_>>().await.into_iter().flatten().collect()
    }

    pub async fn propose_restore_acceptances(
        &self,
        interval: KeyInterval,
        minimum_generation: u32,
    ) -> Result<LossDeclarationPage, RequestError> {
        let page = self.list_lost_ranges(interval, true).await?;
        let unix_time_s = self.ring.runtime.get_unix_time().as_secs() as u32;
        let mut generations = Generations::from_clocks(&self.ring, minimum_generation).await?;
        let mut declarations = Vec::new();
        for range in page.ranges {
            self.require_known_holders(&range.rectangle, range.may_have_unknown_successor)?;
            let generation = generations.take_next(Some(&range.descriptor))?;
            let mut descriptor = create_acceptance(
                &range.descriptor,
                range.rectangle.clone(),
                generation,
                &range.surviving_holders,
                unix_time_s,
            );
            descriptor.cutoffs = self.coordinator.collect_cutoffs(&range, self.timeout).await?;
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
