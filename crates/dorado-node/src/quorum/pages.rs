//! Runs a [`ReadQuorum`] over the network.

use std::{pin::pin, sync::Arc};

use dorado_core::{
    Epoch, SlotSet, WriteId,
    hotspot::HOME_UPLOAD_BYTES_PER_SECOND,
    overload::Priority,
    page::{Digest, Page, PageQuery},
    quorum::SLOT_COUNT,
    read_quorum::{PageAnswer, PagePurpose, ReadAction, ReadOptions, ReadQuorum, ReadRule},
    referral::{Reader, Referral},
    region::Role,
    resolve::{Answers, KnownSegment},
};
use dorado_net::PathKind;
use futures::{
    StreamExt,
    future::{self, Either, select},
    stream::{self, FuturesUnordered},
};

use super::{
    HolderReports, Prefetch, Superseded,
    predecessors::read_predecessor_page,
    prefetch::PREFETCH_DELAY,
    referral::fetch_segments,
    round::{Round, RoundEvent},
    sources::choose_hedge_policy,
};
use crate::{
    ring::{Ring, Route},
    rpc::{
        Operation,
        messages::{PageReply, ReadPage},
    },
};

/// The answers of a quorum to one query.
pub struct QuorumAnswers {
    pub answers: Answers,
    /// The slots whose answers are merged.
    pub quorum: SlotSet,
    /// Those of them whose holders are synced.
    pub synced: SlotSet,
    /// For Sync, the lowest complete epoch among the answers of each slot's holder.
    pub complete_epochs: [Option<Epoch>; SLOT_COUNT],
    /// True if a busy holder may refer other readers to this peer.
    pub requests_caching: bool,
    /// True if one does so only once this peer has confirmed its page.
    pub requests_confirmation: bool,
    /// The slots that were sent the query, whether or not they have answered.
    pub asked: SlotSet,
    /// The caches that holders named instead of sending their segments, each with the holder's slot.
    pub referrals: Vec<(usize, Referral)>,
    /// It has reports only if the read has a `fragment_limit`.
    pub holders: HolderReports,
}

/// The answers of a round that a newer descriptor or an overload has ended. They are no quorum, but their
/// fragments are valid at any epoch.
pub struct PartialAnswers(pub Box<Answers>);

/// What a reader has of a page, so that the holders leave it out.
#[derive(Default)]
pub struct CachedContent {
    pub writes: Vec<WriteId>,
    pub segments: Vec<(Digest, KnownSegment)>,
}

/// The choices of a read. All but `required_slots` affect only its speed.
pub struct PageOptions {
    /// The slots that must answer in addition to a quorum. `spare_count` must cover them.
    pub required_slots: SlotSet,
    /// The holders that are asked at the start, beyond a quorum.
    pub spare_count: usize,
    /// The slots, in the order in which they are asked. Any other counts as unreachable.
    pub ranked_slots: Vec<usize>,
    /// The entries that this peer has already, from its store or from an earlier attempt.
    pub own_page: Option<Page>,
    /// `None` if no cache may be used, neither this peer's nor one that a busy holder names.
    pub cached: Option<CachedContent>,
    /// With a limit on the fragment bytes of an answer, all holders are asked. `usize::MAX` only asks
    /// for their reports.
    pub fragment_limit: Option<usize>,
}

/// Returns enough answers to `query` for `purpose`, all at the epoch of `route`. While they are late,
/// `prefetch` requests blocks from the holders that have answered.
pub async fn collect_answers(
    ring: &Arc<Ring>,
    route: &Route,
    query: &PageQuery,
    purpose: PagePurpose,
    options: PageOptions,
    mut prefetch: Option<&mut Prefetch<'_>>,
    operation: &Operation,
) -> Result<QuorumAnswers, PartialAnswers> {
    let get_peer = |index: usize| route.descriptor.slots[index].contact.id;
    let accepts_referrals = options.cached.is_some();
    let PageOptions { required_slots, fragment_limit, .. } = options;
    let cached = options.cached.unwrap_or_default();
    let asks_all_slots = fragment_limit.is_some_and(|limit| limit < usize::MAX);
    let options = ReadOptions {
        connected_slots: SlotSet::from_predicate(|index| {
            asks_all_slots && ring.rpc.find_path(get_peer(index)) == Some(PathKind::Direct)
        }),
        has_single_lister: purpose != PagePurpose::Read
            || get_peer(options.ranked_slots[0]) == ring.get_id(),
        ranked_slots: options.ranked_slots,
        own_page: options.own_page,
        hedge: choose_hedge_policy(&ring.timing, operation, options.spare_count),
        cached_segments: cached.segments,
        accepts_referrals,
        suspected: SlotSet::from_predicate(|index| {
            ring.rpc.get_health().get_failure_start(get_peer(index)).is_some()
        }),
    };
    let start = ring.runtime.now();
    let mut read = ReadQuorum::new(query.clone(), purpose, options, start);
    read.require_slots(required_slots);
    if asks_all_slots {
        read.request_all_slots();
    }
    let mut holders = HolderReports::default();
    if fragment_limit.is_some() {
        read.ignore_few_referrals();
        holders.dialled_slots =
            SlotSet::from_predicate(|index| ring.rpc.find_path(get_peer(index)).is_none());
    }
    let required_count = ReadRule::DEFAULT.get_required_count(purpose);
    let mut round = Round::new(ring, operation, route, "answered", required_count);
    let minimum_role = if purpose == PagePurpose::Sync { Role::StandIn } else { Role::Synced };
    let known_page = read.get_known_page();
    let (mut requests_caching, mut requests_confirmation) = (false, false);
    let reader = Reader {
        contact: ring.get_contact(),
        uplink_bytes_per_second: ring.get_uplink_rate().unwrap_or(HOME_UPLOAD_BYTES_PER_SECOND),
        is_reachable: ring.rpc.get_traffic_counters().reachability.is_direct(),
    };
    let mut complete_epochs = [None; SLOT_COUNT];
    let mut predecessor_reads = FuturesUnordered::new();
    let mut prefetch_time = None;
    let quorum = loop {
        match read.poll_action() {
            Some(ReadAction::Finish(quorum)) => break quorum,
            Some(ReadAction::RequestPage { slot_index, content, accepts_referral }) => {
                let reader = accepts_referral.then_some(reader);
                let cached_writes = cached.writes.clone();
                // The refusal of a second request would waste the answers so far.
                let priority = round.get_answer_times()[slot_index]
                    .map_or(operation.priority, |_| Priority::HIGHEST);
                round.send(
                    slot_index,
                    ReadPage {
                        query: query.clone(),
                        content,
                        cached_writes,
                        minimum_role,
                        reader,
                        known_page,
                        priority,
                        fragment_limit,
                    },
                );
            }
            Some(ReadAction::FetchSegments(caches, digests)) => {
                fetch_segments(ring, &mut read, caches, &digests, operation).await;
            }
            Some(ReadAction::ReadPredecessor(index)) => predecessor_reads
                .push(read_predecessor_page(ring, &route.descriptor, index, query, operation)),
            None => {
                let now = ring.runtime.now();
                if let Some(prefetch) =
                    prefetch.as_mut().filter(|_| !holders.get_omitting_slots().is_empty())
                    && now >= *prefetch_time.get_or_insert(now + PREFETCH_DELAY)
                {
                    prefetch.add_sources(read.get_answers(), &holders);
                }
                let prefetch_timer = pin!(async {
                    match (prefetch_time, prefetch.as_mut()) {
                        (Some(time), _) if now < time => ring.runtime.sleep_until(time).await,
                        (_, Some(prefetch)) => prefetch.run_requests().await,
                        _ => future::pending().await,
                    }
                });
                // The delay restarts with every chunk, so a slow link does not cause more requests.
                let event = operation.run_until_idle(read.get_hedge_delay(), round.next_event());
                let mut pages = predecessor_reads.by_ref().chain(stream::pending());
                let event = match select(pin!(event), select(pages.next(), prefetch_timer)).await {
                    Either::Left((event, _)) => event,
                    Either::Right((Either::Right(_), _)) => continue,
                    Either::Right((Either::Left((page, _)), _)) => {
                        let (index, page) = page.expect("the stream of pages never ends");
                        read.handle_predecessor_page(index, page);
                        continue;
                    }
                };
                match event {
                    Some(Ok(RoundEvent::Answer(index, reply))) => {
                        let PageReply { role, page, mut referral, report, .. } = reply;
                        if let Some(forwarder) = referral.take_if(|x| x.forwarding.is_some()) {
                            holders.forwarders[index] = Some(forwarder);
                        }
                        if let Some(report) = report {
                            let latency = ring.runtime.now() - start;
                            holders.reports[index].get_or_insert((latency, report));
                        }
                        requests_caching |= reply.requests_caching;
                        requests_confirmation |= reply.requests_confirmation;
                        let lowest = complete_epochs[index].get_or_insert(reply.complete_epoch);
                        *lowest = reply.complete_epoch.min(*lowest);
                        read.handle_answer(
                            index,
                            PageAnswer { role, page, referral },
                            ring.runtime.now(),
                        );
                    }
                    Some(Ok(RoundEvent::Failure(_)))
                        if operation.priority.is_refusable()
                            && let Some(overload) = round.get_overload() =>
                    {
                        operation.set_blocking_reason(overload);
                        return Err(PartialAnswers(read.into_answers().0.into()));
                    }
                    Some(Ok(RoundEvent::Failure(index))) => read.handle_failure(index),
                    Some(Err(Superseded)) => {
                        return Err(PartialAnswers(read.into_answers().0.into()));
                    }
                    None => read.handle_timeout(),
                }
                read.handle_refusals(
                    round.get_failed_slots(),
                    round.get_restored_slots(),
                    round.get_joining_slots(),
                );
            }
        }
    };
    for index in read.get_overdue_slots() {
        ring.rpc
            .update_health(|health, now| health.handle_overdue_answer(get_peer(index), start, now));
    }
    let (asked, synced) = (read.get_asked_slots(), read.get_tally().synced);
    let (answers, referrals) = read.into_answers();
    Ok(QuorumAnswers {
        answers,
        quorum,
        synced,
        complete_epochs,
        requests_caching,
        requests_confirmation,
        asked,
        referrals,
        holders,
    })
}
