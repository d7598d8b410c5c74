//! Runs a [`BlockSchedule`] over the network: fetches the fragments of a page whose entries are known.

use std::{ops::Range, sync::Arc, time::Duration};

use dorado_core::{
    Descriptor, HashInterval, KeyInterval, SlotSet,
    block_schedule::{
        BLOCK_BYTES, BlockDemand, BlockRequest, BlockSchedule, BlockSource, LinkConditions,
        RequestKind, RequestOffer,
    },
    quorum::{DATA_FRAGMENT_COUNT, SLOT_COUNT},
};
use futures::{
    FutureExt, StreamExt,
    future::{self, AbortHandle, Abortable, BoxFuture, abortable},
    stream::{self, FuturesUnordered},
};
use tokio::sync::{Mutex, MutexGuard};

use super::{
    FragmentSet, HolderReports, PageWindow, Prefetch, Source, SourceSpeeds,
    fetch::{IDLE_WAITS_PER_TIMEOUT, fetch_by_name, insert_fragments},
    interval_fetch::{MIN_BLOCK_WRITES, fetch_block},
    list_sources,
    page_window::{ROOM_POLL_INTERVAL, Reservation},
    prefetch::PrefetchCall,
    referral::{adjust_for_forwarders, fetch_referred_fragments, list_forwarding_sources},
    source_speeds::{adjust_for_connection_limit, count_received_bytes},
    sources::choose_hedge_policy,
};
use crate::{
    ring::Ring,
    rpc::{BlockingReason, Operation, messages::FetchedFragment},
};

/// How often the schedule looks for overdue responses.
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A page that has waited this long for the downlink sends one request without room, so that it does not time out.
const MAX_ROOM_WAIT: Duration = Duration::from_millis(250);

/// The part of a page that is outstanding when the next one is requested. It covers a round trip.
const OVERLAP_FRACTION: f64 = 0.75;

/// The indexes of the requested sets, and the fragments, whose rows are positions among those.
pub(super) type BlockResponse = (Vec<usize>, Vec<FetchedFragment>);

/// The holders and spares of one page.
pub struct BlockFetch<'a> {
    pub ring: &'a Arc<Ring>,
    pub descriptor: &'a Descriptor,
    /// All 14 slots. Of two equally fast holders, the earlier one is asked first.
    pub ranked_slots: Vec<usize>,
    pub holders: &'a HolderReports,
    pub speeds: &'a SourceSpeeds,
    pub window: PageWindow<'a>,
    pub prefetch: Option<Prefetch<'a>>,
    pub operation: &'a Operation,
}

/// It guards the count of received bytes at which the pages requested so far will have arrived.
pub type PendingGuard<'a> = BoxFuture<'a, MutexGuard<'a, u64>>;

/// Enters the queue of `lock` at once. With it, the pages of a scan send their requests in order. Pages
/// that shared the downlink would end together, and leave it idle until the next ones have their entries.
pub fn enqueue_for_lock(lock: &Mutex<u64>) -> PendingGuard<'_> {
    let mut pending = lock.lock().boxed();
    match (&mut pending).now_or_never() {
        Some(guard) => future::ready(guard).boxed(),
        None => pending,
    }
}

pub(super) fn divide_into_blocks(sets: &[FragmentSet], block_bytes: usize) -> Vec<Range<usize>> {
    let (mut blocks, mut start, mut byte_count) = (Vec::new(), 0, 0);
    for (index, set) in sets.iter().enumerate() {
        byte_count += set.length;
        if byte_count >= block_bytes || index + 1 == sets.len() {
            blocks.push(start..index + 1);
            (start, byte_count) = (index + 1, 0);
        }
    }
    blocks
}

fn measure_demand(sets: &[FragmentSet]) -> BlockDemand {
    let mut demand = BlockDemand::default();
    for set in sets {
        let absent_slots = SlotSet::from_predicate(|index| set.fragments[index].is_none());
        let lacking_count = absent_slots.len().saturating_sub(SLOT_COUNT - DATA_FRAGMENT_COUNT);
        if lacking_count > 0 {
            demand.lacking_count = demand.lacking_count.max(lacking_count);
            demand.useful_slots = demand.useful_slots | absent_slots;
            demand.byte_count += set.length;
        }
    }
    demand
}

/// Makes `response` yield its `request` too, and returns the handle that cancels it.
fn track_call<'a>(
    request: BlockRequest,
    response: BoxFuture<'a, BlockResponse>,
) -> (Abortable<impl Future<Output = (BlockRequest, BlockResponse)> + use<'a>>, AbortHandle) {
    abortable(response.map(move |response| (request, response)))
}

impl BlockFetch<'_> {
    /// Adds fragments to `sets`, which are in visiting order, until each has 10 or no source is left.
    /// `request_guard` is held until the first part of them has arrived. `handle_block` is called with the
    /// index of the first set and the sets of each block that a response completes.
    pub async fn fetch_blocks(
        mut self,
        sets: &mut [FragmentSet],
        request_guard: Option<PendingGuard<'_>>,
        mut handle_block: impl FnMut(usize, &[FragmentSet]),
    ) {
        let BlockFetch { ring, window, operation, .. } = self;
        operation.set_blocking_reason(BlockingReason::Fragments);
        // A later page is one block, so that all of it arrives before the next page.
        let block_bytes = request_guard.as_ref().map_or(BLOCK_BYTES, |_| usize::MAX);
        let is_later_page = request_guard.is_some();
        let prefetched_slots =
            self.prefetch.as_ref().map_or(SlotSet::EMPTY, Prefetch::get_asked_slots);
        let (blocks, prefetch_calls) = match self.prefetch.take() {
            Some(prefetch) => prefetch.apply_to_page(sets),
            None => (divide_into_blocks(sets, block_bytes), Vec::new()),
        };
        let mut sources = list_sources(self.descriptor, self.ranked_slots.clone(), Vec::new());
        sources.extend(list_forwarding_sources(self.holders));
        let mut schedule = self.create_schedule(sets, &blocks, &sources);
        let hedge_delay = choose_hedge_policy(&ring.timing, operation, 0).max_delay;
        let mut request_guard = match request_guard {
            Some(guard) => ring.runtime.run_with_timeout(hedge_delay, guard).await,
            None => None,
        };
        let (mut calls, mut outstanding) = (FuturesUnordered::new(), Vec::new());
        let find_source_index = |slot_index| {
            sources
                .iter()
                .position(|x| x.fragment_index == slot_index)
                .expect("each slot is a source")
        };
        for slot_index in prefetched_slots {
            schedule.record_prefetched_source(find_source_index(slot_index));
        }
        for PrefetchCall { slot_index, block_index, response } in prefetch_calls {
            let request = BlockRequest { source_index: find_source_index(slot_index), block_index };
            if measure_demand(&sets[blocks[block_index].clone()]).useful_slots.contains(slot_index)
            {
                schedule.record_earlier_request(request, ring.runtime.now());
                let (call, handle) = track_call(request, response);
                calls.push(call);
                outstanding.push((request, handle));
            }
        }
        let mut chunk_count = operation.progress.get_chunk_count();
        let start = ring.runtime.now();
        let (mut poll_time, mut progress_time, mut timeout_time) =
            (start, start, start + hedge_delay);
        let quorum_time = self.holders.get_slowest_latency();
        tracing::trace!(?start, ?quorum_time, row_count = sets.len(), "fetching blocks");
        let are_uplinks_busy = self.speeds.are_uplinks_busy(self.descriptor, start)
            && sources.iter().all(|source| source.referral.is_none());
        let required_bytes =
            sets.iter().map(|set| set.count_lacking() * set.length).sum::<usize>() as u64;
        let overlap_bytes = (required_bytes as f64 * OVERLAP_FRACTION) as u64;
        if let Some(end) = &mut request_guard {
            let received_bytes = count_received_bytes(ring);
            **end = (**end).clamp(received_bytes, received_bytes + overlap_bytes) + required_bytes;
        }
        loop {
            let (link, is_downlink_busy) = self.speeds.measure_downlink(ring);
            let link = link.filter(|_| !is_later_page);
            let now = ring.runtime.now();
            // After a stall of this process, the responses that seem late wait in its sockets.
            let has_stalled = now > std::mem::replace(&mut poll_time, now) + 2 * POLL_INTERVAL;
            let links = LinkConditions {
                downlink_bytes_per_second: link.map_or(f64::INFINITY, |link| link.bytes_per_second),
                is_congested: are_uplinks_busy
                    || has_stalled
                    || is_downlink_busy && !window.has_short_queue(),
            };
            let is_starved = now >= progress_time + MAX_ROOM_WAIT.min(hedge_delay / 2);
            let is_blocked = schedule.poll_requests(now, links, |offer| {
                let RequestOffer { request, byte_count, latency, kind } = offer;
                let source = &sources[request.source_index];
                let is_forced = kind == RequestKind::Hedge
                    || kind == RequestKind::Required && is_starved && outstanding.is_empty();
                // A redundant request follows those of every other page.
                let window = if kind == RequestKind::Redundant {
                    PageWindow::new(ring, self.speeds)
                } else {
                    window
                };
                let reservation = window.reserve_response(
                    link,
                    (source.holder.id, latency),
                    byte_count,
                    is_forced,
                );
                let Some(reservation) = reservation else { return false };
                let (hashes, block) = (self.descriptor.hashes, blocks[request.block_index].clone());
                let call = request_block(
                    ring,
                    source.clone(),
                    hashes,
                    sets,
                    block,
                    reservation,
                    operation,
                );
                let (call, handle) = track_call(request, call.boxed());
                calls.push(call);
                tracing::trace!(?start, ?offer, ?link, "requested a block");
                outstanding.push((request, handle));
                true
            });
            request_guard.take_if(|end| count_received_bytes(ring) + overlap_bytes >= **end);
            if outstanding.is_empty() && !is_blocked {
                break;
            }
            let mut next = None;
            let interval = if is_blocked { ROOM_POLL_INTERVAL } else { POLL_INTERVAL };
            // A plan takes far more work than a look at the window.
            for _ in 0..POLL_INTERVAL.as_millis() / interval.as_millis() {
                let mut responses = calls.by_ref().chain(stream::pending());
                next = ring.runtime.run_with_timeout(interval, responses.next()).await;
                if next.is_some() || is_blocked && window.poll_room(link) {
                    break;
                }
            }
            let now = ring.runtime.now();
            while let Some(Some(result)) = next {
                if let Ok((request, (set_indexes, fetched))) = result {
                    let byte_count: usize =
                        fetched.iter().map(|fragment| fragment.data.len()).sum();
                    // The transport does not count the last chunk of a response.
                    if byte_count > 0 {
                        operation.progress.record_chunk();
                    }
                    tracing::trace!(?start, ?request, byte_count, "received a block");
                    insert_fragments(sets, &set_indexes, fetched);
                    let block = blocks[request.block_index].clone();
                    let demand = measure_demand(&sets[block.clone()]);
                    if demand.lacking_count == 0 {
                        handle_block(block.start, &sets[block]);
                    }
                    let cancelled = schedule.handle_response(request, byte_count, demand, now);
                    let has_ended = |other: &_| *other == request || cancelled.contains(other);
                    let ended = outstanding.extract_if(.., |(other, _)| has_ended(other));
                    ended.for_each(|(_, handle)| handle.abort());
                }
                next = calls.next().now_or_never();
            }
            if std::mem::replace(&mut chunk_count, operation.progress.get_chunk_count())
                != chunk_count
            {
                (progress_time, timeout_time) = (now, now + hedge_delay);
            } else if now >= timeout_time {
                schedule.handle_timeout();
                timeout_time = now + hedge_delay;
            }
            // A slow source is not a lost one, so the read waits for it while it has time.
            let is_suspected = |(request, _): &(BlockRequest, _)| {
                ring.is_suspected(sources[request.source_index].holder.id)
            };
            let idle_timeout = 2 * hedge_delay + operation.timeout / IDLE_WAITS_PER_TIMEOUT;
            if operation.get_remaining_time().is_zero()
                || now >= progress_time + idle_timeout
                    && !is_blocked
                    && outstanding.iter().all(is_suspected)
            {
                break;
            }
        }
        for (index, seconds_per_byte) in schedule.list_measurements() {
            let peer = sources[index].holder.id;
            self.speeds.record_transfer(peer, seconds_per_byte, ring.runtime.now());
        }
    }

    fn create_schedule(
        &self,
        sets: &[FragmentSet],
        blocks: &[Range<usize>],
        sources: &[Source],
    ) -> BlockSchedule {
        let BlockFetch { ring, descriptor, holders, .. } = *self;
        let get_span = |block: &Range<usize>| {
            let [first, last] = [block.start, block.end - 1].map(|index| &sets[index].key);
            KeyInterval::from_key(first).extend(&KeyInterval::from_key(last))
        };
        let spans: Vec<_> = blocks.iter().map(get_span).collect();
        let (all_keys, unspared_keys) = (KeyInterval::default(), holders.unite_unspared_keys());
        let mut speeds = self.speeds.estimate_speeds(ring, sources, holders);
        let is_saturated = adjust_for_forwarders(ring, descriptor, holders, sources, &mut speeds);
        adjust_for_connection_limit(ring, holders, sources, &mut speeds);
        let describe_source = |(index, source): (usize, &Source)| {
            let (peer, slot_index) = (source.holder.id, source.fragment_index);
            let is_avoided = ring.rpc.get_health().is_avoided(peer, ring.runtime.now());
            let lacking_keys = match &holders.reports[slot_index] {
                _ if is_saturated[index] => Some(&all_keys),
                Some((_, report)) if index < SLOT_COUNT => report.lacking_keys.as_ref(),
                _ if is_avoided || ring.is_suspected(peer) => Some(&all_keys),
                _ if source.referral.is_some() => None,
                _ if index >= SLOT_COUNT => unspared_keys.as_ref(),
                _ if descriptor.is_slot_filling(slot_index) => Some(&all_keys),
                _ => None,
            };
            let is_unlikely = |span| lacking_keys.is_some_and(|keys| keys.overlaps(span));
            let is_unlikely = spans.iter().map(is_unlikely).collect();
            BlockSource { slot_index, speed: speeds[index], is_unlikely }
        };
        BlockSchedule::new(
            blocks.iter().map(|block| measure_demand(&sets[block.clone()])).collect(),
            sources.iter().enumerate().map(describe_source).collect(),
        )
    }
}

/// Returns the call for what the sets of `block` lack of `source`.
pub(super) fn request_block<'a>(
    ring: &'a Arc<Ring>,
    source: Source,
    hashes: HashInterval,
    sets: &[FragmentSet],
    block: Range<usize>,
    reservation: Reservation<'a>,
    operation: &'a Operation,
) -> impl Future<Output = BlockResponse> + use<'a> {
    let is_needed = |&index: &usize| {
        sets[index].count_lacking() > 0 && sets[index].fragments[source.fragment_index].is_none()
    };
    let set_indexes: Vec<_> = block.filter(is_needed).collect();
    let needed = set_indexes.iter().map(|&index| &sets[index]);
    let lengths: Vec<_> = needed.clone().map(|set| set.length).collect();
    let mut writes: Vec<_> = needed.map(|set| (set.key.clone(), set.write_id)).collect();
    async move {
        let reserved_bytes = reservation.get_byte_count();
        let mut fetched = None;
        if source.referral.is_some() {
            let (rows, byte_count) = (std::mem::take(&mut writes), lengths.iter().sum());
            let call = fetch_referred_fragments(
                ring,
                &source,
                rows,
                byte_count,
                reserved_bytes,
                operation,
            );
            fetched = Some(call.await);
        } else if writes.len() >= MIN_BLOCK_WRITES {
            fetched =
                fetch_block(ring, &source, hashes, &writes, &lengths, reserved_bytes, operation)
                    .await;
        }
        let fetched = match fetched {
            Some(fetched) => fetched,
            None => fetch_by_name(ring, source.holder, writes, reserved_bytes, operation).await,
        };
        if !fetched.is_empty() {
            reservation.record_response(ring.runtime.now());
        }
        (set_indexes, fetched)
    }
}
