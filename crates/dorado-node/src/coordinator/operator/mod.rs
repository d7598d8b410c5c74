//! An operator's requests: to create the first range, and to declare ranges lost.
//!
//! A peer only proposes a descriptor that has no predecessor. The root key must sign it, so no peer
//! ever creates a range because it found none.

mod archive_inventory;
mod archives;
mod cancellation;
mod closure;
mod evidence;
mod first_replacement;
mod fragment_evidence;
mod generations;
mod holder_search;
mod installation_check;
mod range_evidence;
mod range_listing;
mod restore_acceptance;
mod revocation_impact;
mod spare_survivors;
mod stranded_holders;
mod unavailable;
mod unknown_ranges;

pub use evidence::Evidence;

use std::{sync::Arc, time::Duration};

use dorado_core::{
    Contact, Descriptor, Direction, Incarnation, Key, KeyInterval, Rectangle,
    descriptor_versions::decode_signed_descriptor,
    packing,
    placement::{Candidate, take_best_candidate},
    quorum::{PAXOS_QUORUM, SLOT_COUNT, STORE_QUORUM},
    region::Role,
    retention::Cutoffs,
};
use futures::{FutureExt, StreamExt, stream};

use self::stranded_holders::StrandedHolders;
use self::{generations::Generations, range_listing::CONCURRENT_SURVEY_COUNT};
use super::Coordinator;
use crate::{
    LossDeclaration, LossDeclarationPage, RangePage, RangeState, RequestError,
    quorum::collect_reports,
    ring::Route,
    rpc::messages::{Publish, Survey},
};

/// Listings of one page, each of which may find only that some descriptor was stale. None starts
/// after the timeout.
const MAX_LISTING_COUNT: usize = 4;

const INSTALLATION_POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Returns 14 of `candidates`, or their number if there are too few.
fn choose_holders(
    mut candidates: Vec<Candidate>,
) -> Result<[(Contact, Incarnation); SLOT_COUNT], usize> {
    let candidate_count = candidates.len();
    let mut holders = Vec::new();
    let mut loads = Vec::new();
    while holders.len() < SLOT_COUNT
        && let Some((contact, load)) = take_best_candidate(&mut candidates, &loads, 0)
    {
        holders.push((contact, load.incarnation));
        loads.push(load);
    }
    holders.try_into().map_err(|_| candidate_count)
}

/// Returns the keys of two lost ranges, if they are adjacent and have the same holders.
///
/// Such ranges may have merged unseen. Declaring only a part of a range would leave the rest unable
/// to serve.
fn join_lost_ranges(first: &RangeState, second: &RangeState) -> Option<Rectangle> {
    let list_peers = |state: &RangeState| state.descriptor.slots.map(|slot| slot.contact.id);
    let may_have_merged = list_peers(first) == list_peers(second)
        && first.is_lost() == second.is_lost()
        && first.is_restorable() == second.is_restorable()
        && first.descriptor.get_generation() == second.descriptor.get_generation();
    let first = &first.rectangle;
    let second = &second.rectangle;
    first.join(second).or(second.join(first)).filter(|_| may_have_merged)
}

/// Applies [`join_lost_ranges`] to `ranges` until no two of them can be joined.
fn join_all_lost_ranges(ranges: impl IntoIterator<Item = RangeState>) -> Vec<RangeState> {
    let mut groups: Vec<RangeState> = Vec::new();
    for mut range in ranges {
        while let Some((index, joined)) = (groups.iter().enumerate())
            .find_map(|(index, group)| Some((index, join_lost_ranges(group, &range)?)))
        {
            groups.remove(index);
            range.rectangle = joined;
        }
        groups.push(range);
    }
    groups
}

fn create_stale_listing_error() -> RequestError {
    RequestError::Unavailable("ranges that seemed lost have newer descriptors: try again".into())
}

impl Coordinator {
    /// Returns the keys of the `lost` range together with those of a neighbour that it must be
    /// declared with. It skips the neighbours within `joined_keys`, which the caller has examined.
    async fn join_lost_neighbour(
        self: &Arc<Self>,
        lost: &RangeState,
        joined_keys: Option<&KeyInterval>,
        evidence: &Evidence,
    ) -> Result<Option<Rectangle>, RequestError> {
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
                self.survey_first_range(&beside, direction, evidence.timeout).await
                && neighbour.is_lost()
                && join_lost_ranges(lost, &neighbour).is_some()
                && let Some(parts) = evidence.confirm_single_range(&neighbour).await?
                && let Some(joined) = (join_all_lost_ranges(parts).iter())
                    .find_map(|part| join_lost_ranges(lost, part))
            {
                return Ok(Some(joined));
            }
        }
        Ok(None)
    }

    /// Returns the first page of ranges from `start`, with only those that are confirmed to be lost.
    /// With `is_restore` it has only the restorable ones, and those that may be restorable are unknown.
    async fn list_lost_ranges(
        self: &Arc<Self>,
        start: Key,
        is_restore: bool,
        evidence: &Evidence,
    ) -> Result<RangePage, RequestError> {
        let deadline = self.runtime.now() + evidence.timeout;
        let interval = KeyInterval { start, end: None };
        let is_selected = if is_restore { RangeState::is_restorable } else { RangeState::is_lost };
        for _ in 0..MAX_LISTING_COUNT {
            let mut page = self.list_ranges(interval.clone(), evidence.timeout).await?;
            let stranded = StrandedHolders::find(evidence, &page.ranges).await;
            let mut listed: Vec<_> =
                page.ranges.iter().flat_map(|range| stranded.split_range(range)).collect();
            if is_restore {
                page.unknown.extend(evidence.list_undetermined_ranges(&listed, &stranded).await);
            }
            listed.retain(|part| match is_restore {
                true => stranded.is_restorable(part),
                false => part.is_lost(),
            });
            if let Some(ranges) = evidence.confirm_ranges(&listed, &stranded, is_restore).await? {
                page.ranges = ranges;
                page.ranges.retain(is_selected);
                return Ok(page);
            }
            if self.runtime.now() >= deadline {
                break;
            }
        }
        Err(create_stale_listing_error())
    }

    /// Returns the declaration for the `lost` range and for the neighbours that it must include.
    async fn create_declaration(
        self: &Arc<Self>,
        mut lost: RangeState,
        generation: u32,
        joined_keys: Option<&KeyInterval>,
        evidence: &Evidence,
    ) -> Result<LossDeclaration, RequestError> {
        let timeout = evidence.timeout;
        while let Some(joined) = self.join_lost_neighbour(&lost, joined_keys, evidence).await? {
            lost.rectangle = joined;
        }
        let cutoffs = self.collect_cutoffs(&lost, timeout).await?;
        let empty =
            self.declare_rectangle(lost.rectangle.clone(), cutoffs, generation, timeout).await?;
        let is_restorable = lost.is_restorable();
        Ok(LossDeclaration { voter_count: lost.voter_count, is_restorable, ..empty })
    }

    /// Returns the declaration for `rectangle`, as if none of its holders had answered.
    async fn declare_rectangle(
        self: &Arc<Self>,
        rectangle: Rectangle,
        cutoffs: Cutoffs,
        generation: u32,
        timeout: Duration,
    ) -> Result<LossDeclaration, RequestError> {
        let holders =
            choose_holders(self.probe_random_peers(timeout).await).map_err(|peer_count| {
                RequestError::Unavailable(format!(
                    "{peer_count} peers answered within {timeout:?}, a range requires {SLOT_COUNT}: \
                     start more peers, or check that the running ones can be reached"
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

    pub async fn propose_first_descriptor(
        self: &Arc<Self>,
        timeout: Duration,
    ) -> Result<Vec<u8>, RequestError> {
        let candidates = match self.ring.is_initialized() {
            true => Vec::new(),
            false => self.probe_random_peers(timeout).await,
        };
        if self.ring.is_initialized() || candidates.iter().any(|(_, load)| load.slot_count > 0) {
            return Err(RequestError::Rejected("network is already initialized".into()));
        }
        let holders = choose_holders(candidates)
            .map_err(|peer_count| RequestError::NotInitialized { peer_count })?;
        Ok(packing::encode(&Descriptor::new_first(holders)).into())
    }

    pub async fn propose_loss_declaration(
        self: &Arc<Self>,
        key: Key,
        minimum_generation: u32,
        evidence: &Evidence,
    ) -> Result<LossDeclaration, RequestError> {
        self.require_initialized()?;
        let (rectangle, timeout) = (Rectangle::from_key(&key), evidence.timeout);
        let deadline = self.runtime.now() + timeout;
        for _ in 0..MAX_LISTING_COUNT {
            let listed = match self
                .survey_first_range(&rectangle, Direction::Forward, timeout)
                .await
            {
                Ok(listed) => listed,
                Err(reason) => {
                    let gap = (self.find_unknown_range(&key, evidence).await?)
                        .ok_or_else(|| RequestError::Unavailable(format!("{reason}: try again")))?;
                    let generation = Generations::from_clocks(&self.ring, minimum_generation)
                        .await?
                        .take_next(None)?;
                    return self
                        .declare_rectangle(gap, Cutoffs::default(), generation, timeout)
                        .await;
                }
            };
            let confirmed = match listed.is_lost() {
                true => evidence.confirm_single_range(&listed).await?.and_then(|parts| {
                    let mut parts = join_all_lost_ranges(parts).into_iter();
                    parts.find(|part| part.rectangle.contains_key(&key))
                }),
                false => Some(listed),
            };
            let range = match confirmed {
                Some(range) => range,
                None if self.runtime.now() < deadline => continue,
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
            return self.create_declaration(range, generation, None, evidence).await;
        }
        Err(create_stale_listing_error())
    }

    pub async fn propose_loss_declarations(
        self: &Arc<Self>,
        start: Key,
        minimum_generation: u32,
        evidence: &Evidence,
    ) -> Result<LossDeclarationPage, RequestError> {
        let timeout = evidence.timeout;
        let mut page = self.list_lost_ranges(start.clone(), false, evidence).await?;
        let listed_keys = KeyInterval { start, end: page.next_key.clone() };
        let gaps = self.take_unknown_ranges(&mut page.unknown, evidence).await?;
        let mut generations = Generations::from_clocks(&self.ring, minimum_generation).await?;
        let mut proposals = Vec::new();
        for lost in join_all_lost_ranges(page.ranges) {
            let generation = generations.take_next(Some(&lost.descriptor))?;
            proposals.push(
                self.create_declaration(lost, generation, Some(&listed_keys), evidence)
                    .left_future(),
            );
        }
        for gap in gaps {
            let generation = generations.take_next(None)?;
            proposals.push(
                self.declare_rectangle(gap, Cutoffs::default(), generation, timeout).right_future(),
            );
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

    fn verify_descriptor(
        &self,
        encoded: &[u8],
        signature: &[u8],
    ) -> Result<Descriptor, RequestError> {
        if !self.config.root_public_key.verify_signature(encoded, signature) {
            let message = "descriptor is not signed by this network's root key";
            return Err(RequestError::Rejected(message.into()));
        }
        decode_signed_descriptor(encoded).map_err(|error| RequestError::Rejected(error.to_string()))
    }

    pub async fn install_signed_descriptor(
        self: &Arc<Self>,
        encoded: &[u8],
        signature: &[u8],
        timeout: Duration,
    ) -> Result<(), RequestError> {
        let descriptor = Arc::new(self.verify_descriptor(encoded, signature)?);
        let replaced = self.ring.get_directory().list_descriptors(
            &descriptor.get_rectangle(),
            Direction::Forward,
            1,
        );
        self.send_policy_to_holders(&descriptor).await?;
        self.send_to_other_holders(&descriptor, timeout).await?;
        for slot in replaced.iter().flat_map(|replaced| &replaced.slots) {
            drop(self.ring.send_control(slot.contact, Publish(vec![descriptor.clone()])));
        }
        self.ring.learn_descriptors(std::slice::from_ref(&descriptor));
        let route = Route::for_whole_range(descriptor);
        let mut holder_count = 0;
        let wait_for_holders = async {
            // A descriptor that has a successor was installed before.
            while holder_count < STORE_QUORUM && !self.ring.is_route_superseded(&route) {
                self.runtime.sleep(INSTALLATION_POLL_INTERVAL).await;
                let reports =
                    collect_reports(&self.ring, &route.descriptor, Survey::default(), None).await;
                holder_count = reports.get_slots_with_role(Role::StandIn).len();
            }
        };
        self.runtime.run_with_timeout(timeout, wait_for_holders).await.ok_or_else(|| {
            RequestError::Unavailable(format!(
                "installation failed: {holder_count} of {SLOT_COUNT} holders adopted the descriptor, {STORE_QUORUM} required"
            ))
        })
    }
}
