//! Runs a [`ReadQuorum`] over the network.

use std::{pin::pin, sync::Arc};

use dorado_core::{
    SlotSet, WriteId,
    page::{Digest, Page, PageQuery},
    quorum::READ_QUORUM,
    read_quorum::{
        FORWARDED_HOLDER_COUNT, PagePurpose, ReadAction, ReadOptions, ReadQuorum, ReadRule,
    },
    region::Role,
    resolve::{Answers, KnownSegment},
};
use dorado_net::WaitPhase;
use futures::future::{self, Either, select};

use super::{
    Superseded,
    round::{Round, RoundEvent},
    sources::choose_hedge_policy,
};
use crate::{
    delivery::{Inbox, InboxEvent, PageSubscription},
    ring::{Ring, Route},
    rpc::{Operation, messages::ReadPage},
};

/// The answers of a quorum to one query.
pub struct QuorumAnswers {
    pub answers: Answers,
    /// The slots whose answers are merged.
    pub quorum: SlotSet,
}

/// The answers of a round that a newer descriptor has ended. They are no quorum, but their
/// fragments are valid at any epoch.
pub struct PartialAnswers(pub Box<Answers>);

/// What a reader has of a page, so that the holders leave it out.
#[derive(Default)]
pub struct CachedContent {
    pub writes: Vec<WriteId>,
    pub segments: Vec<(Digest, KnownSegment)>,
}

/// The choices of a read that affect only its speed.
pub struct PageOptions<'a> {
    /// The holders that are asked at the start, beyond a quorum.
    pub spare_count: usize,
    /// Every slot, in the order in which they are asked.
    pub ranked_slots: Vec<usize>,
    /// The entries that this peer has already, from its store or from an earlier attempt.
    pub listed_page: Option<Page>,
    /// `None` if only the holders' own responses count, and no cache.
    pub client: Option<(&'a Inbox, CachedContent)>,
}

/// Returns enough answers to `query` for `purpose`, all at the epoch of `route`.
pub async fn collect_answers(
    ring: &Arc<Ring>,
    route: &Route,
    query: &PageQuery,
    purpose: PagePurpose,
    options: PageOptions<'_>,
    operation: &Operation,
) -> Result<QuorumAnswers, PartialAnswers> {
    let get_peer = |index: usize| route.descriptor.slots[index].contact.id;
    let (inbox, cached) = options.client.unzip();
    let cached = cached.unwrap_or_default();
    let mut subscription = inbox.map(|inbox| inbox.subscribe_to_page(query, &route.descriptor));
    let is_forwarded = subscription.as_ref().is_some_and(PageSubscription::is_forwarded);
    let spare_count = if is_forwarded { 0 } else { options.spare_count };
    let options = ReadOptions {
        has_single_lister: purpose != PagePurpose::Read
            || get_peer(options.ranked_slots[0]) == ring.get_id(),
        ranked_slots: options.ranked_slots,
        own_page: options.listed_page,
        hedge: choose_hedge_policy(&ring.timing, operation, spare_count),
        cached_segments: cached.segments,
        forwarded_count: if is_forwarded { FORWARDED_HOLDER_COUNT } else { 0 },
        suspected: SlotSet::from_predicate(|index| {
            ring.rpc.get_health().get_failure_start(get_peer(index)).is_some()
        }),
    };
    let start = ring.runtime.now();
    let mut read = ReadQuorum::new(query.clone(), purpose, options, start);
    let required_count = ReadRule::DEFAULT.get_required_count(purpose);
    let mut round = Round::new(ring, operation, route, "answered", required_count);
    let minimum_role = if purpose == PagePurpose::Sync { Role::StandIn } else { Role::Synced };
    let known_page = read.get_known_page();
    // Until its first part, a delivery waits for the holder's queue and for its handshake.
    let mut delivery_phase = WaitPhase::Connection;
    let quorum = loop {
        match read.poll_action() {
            Some(ReadAction::Finish(quorum)) => break quorum,
            Some(ReadAction::RequestPage { slot_index, content, accepts_delivery }) => {
                let recipient = inbox.filter(|_| accepts_delivery).map(|inbox| inbox.recipient);
                let query = query.clone();
                let cached_writes = cached.writes.clone();
                let request = ReadPage {
                    query,
                    priority: operation.get_priority(),
                    content,
                    cached_writes,
                    minimum_role,
                    recipient,
                    known_page,
                };
                round.send(slot_index, request);
                continue;
            }
            None => {}
        }
        let awaits_delivery = read.awaits_delivery();
        let next_delivery = async {
            match &mut subscription {
                Some(page) if awaits_delivery => {
                    operation.progress.trace_wait(delivery_phase, page.next_event()).await
                }
                Some(page) => page.next_event().await,
                None => future::pending().await,
            }
        };
        let next_event = async {
            match select(pin!(next_delivery), pin!(round.next_event())).await {
                Either::Left((event, _)) => Either::Left(event),
                Either::Right((event, _)) => Either::Right(event),
            }
        };
        // The delay restarts with every chunk, so a slow link does not cause more requests.
        let event = operation.run_until_idle(read.get_hedge_delay(), next_event).await;
        let now = ring.runtime.now();
        match event {
            Some(Either::Left(InboxEvent::Progress)) if awaits_delivery => {
                delivery_phase = WaitPhase::Transfer;
                operation.progress.record_chunk();
            }
            Some(Either::Left(InboxEvent::Answer(index, answer))) => {
                round.record_answer(index, true);
                read.handle_delivery(index, answer, now);
            }
            Some(Either::Left(InboxEvent::Stale(index))) => read.handle_stale_delivery(index),
            Some(Either::Left(InboxEvent::Newer(count)))
                if FORWARDED_HOLDER_COUNT < READ_QUORUM + count
                    && ring.is_route_superseded(route) =>
            {
                return Err(PartialAnswers(read.into_answers().into()));
            }
            Some(Either::Left(InboxEvent::Abandoned(overloaded))) if awaits_delivery => {
                subscription.iter().for_each(PageSubscription::cancel_forwarding);
                round.record_overloaded_slots(overloaded);
                if !operation.is_refused() {
                    read.handle_timeout();
                }
            }
            Some(Either::Left(
                InboxEvent::Progress | InboxEvent::Newer(_) | InboxEvent::Abandoned(_),
            )) => {}
            Some(Either::Right(Ok(RoundEvent::Answer(index, Some(answer))))) => {
                read.handle_answer(index, answer, now);
            }
            Some(Either::Right(Ok(RoundEvent::Answer(index, None)))) => {
                round.record_answer(index, false);
                read.handle_delegation(index);
            }
            Some(Either::Right(Ok(RoundEvent::Failure(index)))) => read.handle_failure(index),
            Some(Either::Right(Err(Superseded))) => {
                return Err(PartialAnswers(read.into_answers().into()));
            }
            None => {
                tracing::trace!(
                    epoch = route.descriptor.epoch,
                    awaits_delivery,
                    "a page has timed out"
                );
                subscription.iter().for_each(PageSubscription::cancel_forwarding);
                read.handle_timeout();
            }
        }
        read.handle_refusals(round.get_failed_slots(), round.get_restored_slots());
    };
    subscription.into_iter().for_each(PageSubscription::finish);
    for index in read.get_overdue_slots() {
        ring.rpc
            .update_health(|health, now| health.handle_overdue_answer(get_peer(index), start, now));
    }
    Ok(QuorumAnswers { answers: read.into_answers(), quorum })
}
