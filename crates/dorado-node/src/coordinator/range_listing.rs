//! Lists the ranges of an interval, each with the answers of its holders to a survey.
//!
//! Ranges are surveyed concurrently, and a holder that is known dead is not waited for. So the time
//! does not depend on how many ranges are unreadable. A survey changes no holder's state.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use dorado_core::{
    Descriptor, Direction, KeyInterval, Rectangle, SlotSet,
    coverage::MissingInterval,
    quorum::{PAXOS_QUORUM, READ_QUORUM, SLOT_COUNT},
    rectangle::Corner,
    region::Role,
    survey::{HolderReport, Reports},
};
use dorado_net::TrafficClass;
use futures::{StreamExt, stream::FuturesUnordered};

use crate::{
    RangePage, RangeState, RequestError,
    coordinator::Coordinator,
    ring::{Ring, Route},
    rpc::{BlockingReason, Encoded, Operation, RpcError, messages::Survey},
};

/// Ranges that are surveyed at a time.
pub const CONCURRENT_SURVEY_COUNT: usize = 32;
/// The ranges after which a page ends.
const PAGE_RANGE_COUNT: usize = 256;

impl Coordinator {
    pub async fn list_ranges(
        self: &Arc<Self>,
        interval: KeyInterval,
        timeout: Duration,
    ) -> Result<RangePage, RequestError> {
        self.require_initialized()?;
        let mut page = RangePage::default();
        let mut pending: BTreeMap<Corner, Rectangle> = BTreeMap::new();
        let add_pending = |pending: &mut BTreeMap<_, _>, parts: Vec<Rectangle>| {
            pending.extend(parts.into_iter().map(|part| (part.get_corner(), part)));
        };
        add_pending(&mut pending, Rectangle::from(interval.clone()).subtract_all([]));
        let mut surveys = FuturesUnordered::new();
        let mut started_count = 0;
        loop {
            // A page finishes every partition at its first key, or the next page would start there too.
            while surveys.len() < CONCURRENT_SURVEY_COUNT
                && let Some(entry) = pending.first_entry()
                && (started_count < PAGE_RANGE_COUNT || entry.key().0 == interval.start)
            {
                let rectangle = entry.remove();
                let part = self.find_first_part(&rectangle);
                add_pending(&mut pending, rectangle.subtract(&part));
                started_count += 1;
                surveys.push(async move {
                    let state = self.survey_first_range(&part, Direction::Forward, timeout).await;
                    (part, state)
                });
            }
            match surveys.next().await {
                Some((part, Ok(state))) => {
                    add_pending(&mut pending, part.subtract(&state.rectangle));
                    // A range that has merged is reached from each part that was known before.
                    if page.ranges.iter().all(|other| other.rectangle != state.rectangle) {
                        page.ranges.push(state);
                    }
                }
                Some((part, Err(blocking_reason))) => {
                    let gap = self.find_first_part(&part);
                    add_pending(&mut pending, part.subtract(&gap));
                    page.unknown.push(MissingInterval::from_failure(gap.interval, blocking_reason));
                }
                None => break,
            }
        }
        page.next_key = pending.pop_first().map(|((start, _), _)| start);
        let visited = KeyInterval { start: interval.start, end: page.next_key.clone() };
        page.ranges.retain(|state| visited.overlaps(&state.rectangle.interval));
        page.ranges.sort_by_key(|state| state.rectangle.get_corner());
        page.unknown.retain(|gap| visited.overlaps(&gap.interval));
        page.unknown.sort_by(|first, second| first.interval.start.cmp(&second.interval.start));
        Ok(page)
    }

    /// Returns the first part of `rectangle` that has one known descriptor, or none.
    fn find_first_part(&self, rectangle: &Rectangle) -> Rectangle {
        let directory = self.ring.get_directory();
        match directory.find_route(rectangle, Direction::Forward) {
            Some(route) => route.rectangle,
            None => {
                rectangle.with_interval(directory.find_leading_part(rectangle, Direction::Forward))
            }
        }
    }

    /// Returns the state of the range in which a scan of `rectangle` begins, under the newest
    /// descriptor that can be found. Fails if none is found, or too few holders answer, within `timeout`.
    pub async fn survey_first_range(
        self: &Arc<Self>,
        rectangle: &Rectangle,
        direction: Direction,
        timeout: Duration,
    ) -> Result<RangeState, BlockingReason> {
        let operation = Operation::new(&self.ring.rpc, TrafficClass::Control, timeout);
        loop {
            let mut route =
                operation.run(self.ring.find_route(rectangle, direction, &operation)).await?;
            // Part of the descriptor may have split off, and has a state of its own.
            let known_keys = self.ring.get_directory().find_known_keys(rectangle, direction);
            route.rectangle = known_keys.unwrap_or(route.rectangle);
            if let Some(reports) = self.survey_route(&route, timeout).await? {
                return Ok(RangeState::new(route.rectangle, route.descriptor, &reports));
            }
        }
    }

    /// Returns the reports of the holders, or `None` if `route` is superseded. Fails if the answers
    /// that are outstanding after `timeout` could show that the range is readable, or not lost.
    async fn survey_route(
        self: &Arc<Self>,
        route: &Route,
        timeout: Duration,
    ) -> Result<Option<Reports>, BlockingReason> {
        let permit = self.runtime.run_with_timeout(timeout, self.survey_permits.acquire()).await;
        let _permit = permit.ok_or(BlockingReason::Survey)?;
        let mut reports = Reports(vec![None; SLOT_COUNT]);
        // The second survey rules out a stale descriptor and one broken connection.
        for is_first in [true, false] {
            let suspected = self.ring.get_suspected_slots(&route.descriptor);
            let outcomes = survey_holders(&self.ring, &route.descriptor, timeout).await;
            let outstanding = SlotSet::from_predicate(|index| outcomes[index].is_none())
                - suspected
                - self.ring.get_suspected_slots(&route.descriptor);
            for (report, outcome) in reports.0.iter_mut().zip(outcomes) {
                *report = outcome.and_then(Result::ok).or(report.take());
            }
            if reports.get_slots_with_role(Role::Synced).len() >= READ_QUORUM {
                break;
            }
            if is_first && !reports.excludes_successor(&route.descriptor) {
                self.runtime.run_with_timeout(timeout, self.ring.refresh_route(route)).await;
            }
            if self.ring.is_route_superseded(route) {
                break;
            }
            if !outstanding.is_empty() {
                if reports.count_voters() + outstanding.len() >= PAXOS_QUORUM {
                    return Err(BlockingReason::Survey);
                }
                break;
            }
        }
        Ok((!self.ring.is_route_superseded(route)).then_some(reports))
    }
}

/// Returns the outcome of a survey of each slot, as [`Ring::collect_outcomes`] does.
pub async fn survey_holders(
    ring: &Arc<Ring>,
    descriptor: &Arc<Descriptor>,
    timeout: Duration,
) -> Vec<Option<Result<HolderReport, RpcError>>> {
    let request = Encoded::for_range(descriptor, Survey::default());
    let calls = descriptor.slots.iter().enumerate().map(|(index, slot)| {
        (slot.contact, ring.call_holder(descriptor, index, &request, TrafficClass::Control, None))
    });
    let outcomes = ring.collect_outcomes(calls.collect(), timeout).await;
    outcomes.into_iter().map(|outcome| Some(outcome?.map(|(report, _)| report))).collect()
}
