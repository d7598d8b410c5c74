//! Proposes the first descriptor, and the descriptors that declare ranges lost.

use dorado_core::{
    Descriptor, Direction, Key, KeyInterval, Rectangle, packing,
    quorum::{PAXOS_QUORUM, SLOT_COUNT},
    recovery::join_lost_ranges,
    retention::Cutoffs,
};
use futures::{FutureExt, StreamExt, stream};

use super::{Recovery, generations::Generations, holder_search::choose_holders};
use crate::{
    LossDeclaration, LossDeclarationPage, RangePage, RangeState, RequestError,
    coordinator::CONCURRENT_SURVEY_COUNT,
};

/// Listings of one page, each of which may find only that some descriptor was stale. None starts
/// after the timeout.
const MAX_LISTING_COUNT: usize = 4;

fn create_stale_listing_error() -> RequestError {
    RequestError::Unavailable("ranges that seemed lost have newer descriptors: try again".into())
}

impl Recovery {
    /// Returns the `lost` range joined with a neighbour that it must be
    /// declared with. It skips the neighbours within `joined_keys`, which the caller has examined.
    async fn join_lost_neighbour(
        &self,
        lost: &RangeState,
        joined_keys: Option<&KeyInterval>,
    ) -> Result<Option<RangeState>, RequestError> {
        let own = &lost.rectangle;
        let sibling = own
            .hashes
            .get_sibling()
            .filter(|_| joined_keys.is_none_or(|keys| !keys.contains_interval(&own.interval)))
            .map(|hashes| (own.with_hashes(hashes), Direction::Forward));
        let adjacent = [Direction::Forward, Direction::Reverse].map(|direction| {
            let beyond = KeyInterval::default().get_remainder(&own.interval, direction)?;
            let is_joined = joined_keys.is_some_and(|keys| keys.overlaps(&beyond));
            (!is_joined).then(|| (own.with_interval(beyond), direction))
        });
        for (beside, direction) in sibling.into_iter().chain(adjacent.into_iter().flatten()) {
            if let Ok(neighbour) =
                self.coordinator.survey_first_range(&beside, direction, self.timeout).await
                && neighbour.is_lost()
                && lost.join_keys(&neighbour).is_some()
                && let Some(parts) = self.confirm_single_range(&neighbour).await?
                && let Some(part) = (join_lost_ranges(parts).into_iter())
                    .find(|part| lost.join_keys(part).is_some())
            {
                return Ok(join_lost_ranges([part, lost.clone()]).pop());
            }
        }
        Ok(None)
    }

    /// Returns the first page of ranges in `interval`, with only those that are confirmed to be lost.
    /// With `is_restore` it has only the restorable ones, and those that may be restorable are unknown.
    pub(super) async fn list_lost_ranges(
        &self,
        interval: KeyInterval,
        is_restore: bool,
    ) -> Result<RangePage, RequestError> {
        let deadline = self.ring.runtime.now() + self.timeout;
        let is_selected = if is_restore { RangeState::is_restorable } else { RangeState::is_lost };
        for _ in 0..MAX_LISTING_COUNT {
            let mut page = self.coordinator.list_ranges(interval.clone(), self.timeout).await?;
            let unlisted = self.find_unlisted_replicas(&page.ranges).await;
            let mut listed: Vec<_> =
                page.ranges.iter().flat_map(|range| unlisted.split_range(range)).collect();
            if is_restore {
                page.unknown.extend(self.list_undetermined_ranges(&listed, &unlisted).await);
            }
            listed.retain(|part| match is_restore {
                true => unlisted.is_restorable(part),
                false => part.is_lost(),
            });
            if let Some(ranges) = self.confirm_ranges(&listed, &unlisted, is_restore).await? {
                page.ranges = ranges;
                page.ranges.retain(is_selected);
                return Ok(page);
            }
            if self.ring.runtime.now() >= deadline {
                break;
            }
        }
        Err(create_stale_listing_error())
    }

    /// Returns the declaration for the `lost` range and for the neighbours that it must include.
    async fn create_declaration(
        &self,
        mut lost: RangeState,
        generation: u32,
        joined_keys: Option<&KeyInterval>,
    ) -> Result<LossDeclaration, RequestError> {
        while let Some(joined) = self.join_lost_neighbour(&lost, joined_keys).await? {
            lost = joined;
        }
        // The command leaves a restorable range out.
        let is_restorable = lost.is_restorable();
        self.require_known_holders(
            &lost.rectangle,
            lost.may_have_unknown_successor && !is_restorable,
        )?;
        let cutoffs = self.coordinator.collect_cutoffs(&lost, self.timeout).await?;
        let empty = self.declare_rectangle(lost.rectangle.clone(), cutoffs, generation).await?;
        Ok(LossDeclaration { voter_count: lost.voter_count, is_restorable, ..empty })
    }

    /// Returns the declaration for `rectangle`, as if none of its holders had answered.
    async fn declare_rectangle(
        &self,
        rectangle: Rectangle,
        cutoffs: Cutoffs,
        generation: u32,
    ) -> Result<LossDeclaration, RequestError> {
        let holders = choose_holders(self.probe_random_peers().await).map_err(|peer_count| {
            RequestError::Unavailable(format!(
                "{peer_count} peers answered within {:?}, a range requires {SLOT_COUNT}: \
                     start more peers, or check that the running ones can be reached",
                self.timeout
            ))
        })?;
        let descriptor = Descriptor {
            cutoffs,
            ..Descriptor::start_generation(rectangle.clone(), generation, holders)
        };
        let descriptor = packing::encode(&descriptor).into();
        Ok(LossDeclaration {
            rectangle,
            generation,
            voter_count: 0,
            is_restorable: false,
            descriptor,
        })
    }

    pub async fn propose_first_descriptor(&self) -> Result<Vec<u8>, RequestError> {
        let candidates = match self.ring.is_initialized() {
            true => Vec::new(),
            false => self.probe_random_peers().await,
        };
        if self.ring.is_initialized() || candidates.iter().any(|(_, load)| load.slot_count > 0) {
            return Err(RequestError::Rejected("network is already initialized".into()));
        }
        let holders = choose_holders(candidates)
            .map_err(|peer_count| RequestError::NotInitialized { peer_count })?;
        Ok(packing::encode(&Descriptor::new_first(holders)).into())
    }

    pub async fn propose_loss_declaration(
        &self,
        key: Key,
        minimum_generation: u32,
    ) -> Result<LossDeclaration, RequestError> {
        self.coordinator.require_initialized()?;
        let rectangle = Rectangle::from_key(&key);
        let deadline = self.ring.runtime.now() + self.timeout;
        for _ in 0..MAX_LISTING_COUNT {
            let listed = match self
                .coordinator
                .survey_first_range(&rectangle, Direction::Forward, self.timeout)
                .await
            {
                Ok(listed) => listed,
                Err(reason) => {
                    let gap = (self.find_unknown_range(&key).await?)
                        .ok_or_else(|| RequestError::Unavailable(format!("{reason}: try again")))?;
                    self.require_known_holders(&gap, true)?;
                    let generation = Generations::from_clocks(&self.ring, minimum_generation)
                        .await?
                        .take_next(None)?;
                    return self.declare_rectangle(gap, Cutoffs::default(), generation).await;
                }
            };
            let confirmed = match listed.is_lost() {
                true => self.confirm_single_range(&listed).await?.and_then(|parts| {
                    let mut parts = join_lost_ranges(parts).into_iter();
                    parts.find(|part| part.rectangle.contains_key(&key))
                }),
                false => Some(listed),
            };
            let range = match confirmed {
                Some(range) => range,
                None if self.ring.runtime.now() < deadline => continue,
                None => break,
            };
            if !range.is_lost() {
                return Err(RequestError::Rejected(format!(
                    "range {:?} is not lost: {} of its holders can vote, and {PAXOS_QUORUM} recover it",
                    range.rectangle, range.voter_count
                )));
            }
            let generation = Generations::from_clocks(&self.ring, minimum_generation)
                .await?
                .take_next(Some(&range.descriptor))?;
            return self.create_declaration(range, generation, None).await;
        }
        Err(create_stale_listing_error())
    }

    pub async fn propose_loss_declarations(
        &self,
        interval: KeyInterval,
        minimum_generation: u32,
    ) -> Result<LossDeclarationPage, RequestError> {
        let mut page = self.list_lost_ranges(interval.clone(), false).await?;
        let listed_keys = KeyInterval { end: page.next_key.clone().or(interval.end), ..interval };
        let gaps = self.take_unknown_ranges(&mut page.unknown).await?;
        let mut generations = Generations::from_clocks(&self.ring, minimum_generation).await?;
        let mut proposals = Vec::new();
        for lost in join_lost_ranges(page.ranges) {
            let generation = generations.take_next(Some(&lost.descriptor))?;
            proposals
                .push(self.create_declaration(lost, generation, Some(&listed_keys)).left_future());
        }
        for gap in gaps {
            self.require_known_holders(&gap, true)?;
            let generation = generations.take_next(None)?;
            proposals
                .push(self.declare_rectangle(gap, Cutoffs::default(), generation).right_future());
        }
        let mut proposals = stream::iter(proposals).buffered(CONCURRENT_SURVEY_COUNT);
        let mut declarations: Vec<LossDeclaration> = Vec::new();
        while let Some(declaration) = proposals.next().await.transpose()? {
            // Two of them overlap if the range between them was lost after it was listed.
            if declarations.iter().all(|other| !other.rectangle.overlaps(&declaration.rectangle)) {
                declarations.push(declaration);
            }
        }
        Ok(LossDeclarationPage { declarations, unknown: page.unknown, next_key: page.next_key })
    }
}
