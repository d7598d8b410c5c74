//! Decides which source sends its fragments of which block of a page.
//!
//! A block is a run of values, and needs the fragments of any 10 slots. So a page can be spread over
//! all holders and spares in proportion to their rates. Only time and traffic depend on this module.
//!
//! - Every poll plans all remaining requests anew, each for the source that would complete it first.
//!   Only those that fit in their source's window and in the reader's downlink are sent, so the others
//!   are bound late.
//! - While the downlink sets the time, the fastest sources take all that they can send within it. The
//!   blocks then complete in order, and a slow source is asked earlier by the time that it needs.
//! - A source's rate falls while its response is overdue. A request is hedged once another source
//!   would complete it much sooner, within a budget of extra bytes.
//! - A lost packet among the last responses would delay the page by a round trip or more. So a page that
//!   has waited for the downlink ends with one redundant request for each block that is still incomplete.
//!
//! Every time is a reading of one monotonic clock.

use std::time::Duration;

use crate::SlotSet;

/// The fragment bytes of one slot after which a block ends.
pub const BLOCK_BYTES: usize = 24 << 10;
/// A source gets a further request while it has fewer bytes outstanding. Ten such windows cover a
/// round trip of a home downlink.
const WINDOW_BYTES: usize = 128 << 10;
/// The initial rate of a source weighs as much as the transfer of this many bytes.
const PRIOR_BYTES: f64 = BLOCK_BYTES as f64;
/// A request is hedged if its expected remaining time is this multiple of another source's.
const HEDGE_FACTOR: f64 = 1.5;
/// A source is late after this time without a response, even if a dial or its estimated latency explains that.
const MAX_SILENCE_S: f64 = 0.3;
/// The sources that must have finished before any other counts as slow.
const MIN_FINISHED_SOURCE_COUNT: usize = 3;
/// The fraction of the required bytes that hedges may add before a timeout.
const MAX_EXTRA_FRACTION: f64 = 0.5;
/// Sources count as fast enough if they finish within this fraction of the time that the downlink needs.
const DEADLINE_FRACTION: f64 = 0.75;
/// Redundant requests may add this fraction of what the downlink has carried while the page waited for it.
const REDUNDANT_FRACTION: f64 = 0.08;

/// The state of the links at one poll.
#[derive(Clone, Copy, Debug)]
pub struct LinkConditions {
    /// The reader's downlink, which is infinite if it is not known.
    pub downlink_bytes_per_second: f64,
    /// True if the links cause the delays, so that a hedge cannot help.
    pub is_congested: bool,
}

/// The purpose of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    /// Its block lacks the fragments.
    Required,
    /// It replaces a late request, and so must not wait for the downlink.
    Hedge,
    /// It replaces any one outstanding request of its block, in case that will be late.
    Redundant,
}

/// A request that a poll offers to send.
#[derive(Clone, Copy, Debug)]
pub struct RequestOffer {
    /// Its source and block.
    pub request: BlockRequest,
    /// The length of its response.
    pub byte_count: usize,
    /// The time until the first byte of that.
    pub latency: Duration,
    /// Why it is sent.
    pub kind: RequestKind,
}

/// What a block still requires.
#[derive(Clone, Copy, Debug, Default)]
pub struct BlockDemand {
    /// The most fragments that one of its values lacks.
    pub lacking_count: usize,
    /// The slots whose fragment any incomplete value lacks.
    pub useful_slots: SlotSet,
    /// The length of one fragment of each incomplete value.
    pub byte_count: usize,
}

/// The expected speed of the responses of one peer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SourceSpeed {
    /// The time from a request to the first byte of its response.
    pub latency: Duration,
    /// The rate of the following bytes.
    pub bytes_per_second: f64,
}

/// A peer that may have the fragments of one slot.
#[derive(Clone, Debug)]
pub struct BlockSource {
    /// That slot.
    pub slot_index: usize,
    /// Its speed before the first response.
    pub speed: SourceSpeed,
    /// For each block, true if it probably fails or lacks a fragment. It is then asked last.
    pub is_unlikely: Vec<bool>,
}

/// One block from one source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockRequest {
    /// The index among the sources of the schedule.
    pub source_index: usize,
    /// The index among its blocks.
    pub block_index: usize,
}

struct OutstandingRequest {
    block_index: usize,
    byte_count: usize,
    start_s: f64,
    /// True once it no longer counts towards its block.
    is_hedged: bool,
    /// True if it was sent before `start_s`, so that its time does not show the latency.
    is_earlier: bool,
}

struct SourceState {
    source: BlockSource,
    is_asked: Vec<bool>,
    /// Oldest first.
    requests: Vec<OutstandingRequest>,
    received_bytes: usize,
    /// The time that those bytes took, without latencies.
    transfer_s: f64,
    last_response_s: f64,
    /// True if it was asked for blocks before the schedule began.
    is_prefetched: bool,
}

/// A source's queue during one poll, with the planned requests.
#[derive(Clone)]
struct Queue {
    seconds_per_byte: f64,
    /// When a further response would begin to arrive.
    free_s: f64,
    byte_count: usize,
    is_asked: Vec<bool>,
}

impl SourceState {
    /// Returns true if the source probably has no block, and has sent none.
    fn is_unproven(&self) -> bool {
        self.received_bytes == 0 && !self.source.is_unlikely.contains(&false)
    }

    /// Returns when the first byte of `request` was due.
    fn get_transfer_start_s(&self, request: &OutstandingRequest) -> f64 {
        let latency = if request.is_earlier { Duration::ZERO } else { self.source.speed.latency };
        self.last_response_s.max(request.start_s + latency.as_secs_f64())
    }

    /// Returns how long the source has owed a response and sent none. For a hedge, it is expected to take
    /// as long again, whatever its estimated speed.
    fn measure_silence_s(&self, now_s: f64) -> f64 {
        self.requests
            .first()
            .map_or(0.0, |request| now_s - request.start_s.max(self.last_response_s))
    }

    /// Returns the inverse rate, as if `byte_count` further bytes had taken `duration_s`.
    fn estimate_seconds_per_byte(&self, byte_count: usize, duration_s: f64) -> f64 {
        let prior_s = PRIOR_BYTES / self.source.speed.bytes_per_second;
        (prior_s + self.transfer_s + duration_s)
            / (PRIOR_BYTES + (self.received_bytes + byte_count) as f64)
    }

    /// Returns the queue at `now_s`, and when each outstanding request is expected to complete.
    fn predict_queue(&self, now_s: f64) -> (Queue, Vec<f64>) {
        let mut seconds_per_byte = self.estimate_seconds_per_byte(0, 0.0);
        let mut completions_s: Vec<f64> = Vec::new();
        for request in &self.requests {
            let start_s = self.get_transfer_start_s(request);
            let previous_s = completions_s.last().copied();
            let due_s = previous_s.map_or(start_s, |previous_s| previous_s.max(start_s))
                + request.byte_count as f64 * seconds_per_byte;
            if due_s < now_s {
                seconds_per_byte =
                    self.estimate_seconds_per_byte(request.byte_count, now_s - start_s);
            }
            // An overdue response is expected to take as long again as it is overdue.
            completions_s.push(now_s + (due_s - now_s).abs());
        }
        let idle_s = now_s + self.source.speed.latency.as_secs_f64();
        let queue = Queue {
            seconds_per_byte,
            free_s: completions_s.last().map_or(idle_s, |last_s| last_s.max(idle_s)),
            byte_count: self.requests.iter().map(|request| request.byte_count).sum(),
            is_asked: self.is_asked.clone(),
        };
        (queue, completions_s)
    }
}

/// The transfer of the blocks of one page.
pub struct BlockSchedule {
    blocks: Vec<BlockDemand>,
    sources: Vec<SourceState>,
    /// What hedges may still add.
    extra_bytes: usize,
    /// What redundant requests may still add.
    redundant_bytes: usize,
    /// The time of the last poll, if a required request found no room then.
    blocked_since_s: Option<f64>,
    timeout_count: u32,
}

/// The state of one poll.
#[derive(Clone)]
struct Plan {
    queues: Vec<Queue>,
    /// For each block, the useful slots of its outstanding and planned requests.
    awaited_slots: Vec<SlotSet>,
    now_s: f64,
    /// Completion before this time gains nothing.
    deadline_s: f64,
}

impl BlockSchedule {
    /// Starts the transfer of `blocks`. Of two equally fast `sources`, the earlier one is asked first.
    pub fn new(blocks: Vec<BlockDemand>, sources: Vec<BlockSource>) -> BlockSchedule {
        let create_state = |source| SourceState {
            source,
            is_asked: vec![false; blocks.len()],
            requests: Vec::new(),
            received_bytes: 0,
            transfer_s: 0.0,
            last_response_s: 0.0,
            is_prefetched: false,
        };
        let required_bytes: usize = blocks.iter().map(|x| x.lacking_count * x.byte_count).sum();
        BlockSchedule {
            sources: sources.into_iter().map(create_state).collect(),
            extra_bytes: (required_bytes as f64 * MAX_EXTRA_FRACTION) as usize,
            redundant_bytes: 0,
            blocked_since_s: None,
            timeout_count: 0,
            blocks,
        }
    }

    /// Records that a source was asked for blocks before this schedule began.
    pub fn record_prefetched_source(&mut self, source_index: usize) {
        self.sources[source_index].is_prefetched = true;
    }

    /// Records that `request` was sent before this schedule began, so that its response is due from `now`.
    pub fn record_earlier_request(&mut self, request: BlockRequest, now: Duration) {
        let BlockRequest { source_index, block_index } = request;
        let state = &mut self.sources[source_index];
        let byte_count = self.blocks[block_index].byte_count;
        let start_s = now.as_secs_f64();
        state.requests.push(OutstandingRequest {
            block_index,
            byte_count,
            start_s,
            is_hedged: false,
            is_earlier: true,
        });
        state.is_asked[block_index] = true;
    }

    /// Calls `send` for each request that is due, the most urgent first. It returns false for one that it has
    /// no room for, which a later poll offers again. Returns true if that has happened.
    pub fn poll_requests(
        &mut self,
        now: Duration,
        links: LinkConditions,
        mut send: impl FnMut(RequestOffer) -> bool,
    ) -> bool {
        let now_s = now.as_secs_f64();
        let mut awaited_slots = vec![SlotSet::EMPTY; self.blocks.len()];
        let (mut queues, mut completions) = (Vec::new(), Vec::new());
        for (source_index, state) in self.sources.iter().enumerate() {
            let (queue, completions_s) = state.predict_queue(now_s);
            queues.push(queue);
            let silence_end_s = now_s + state.measure_silence_s(now_s);
            for (index, request) in state.requests.iter().enumerate() {
                let slot_index = state.source.slot_index;
                if !request.is_hedged
                    && self.blocks[request.block_index].useful_slots.contains(slot_index)
                {
                    awaited_slots[request.block_index].insert(slot_index);
                    completions.push((
                        completions_s[index].max(silence_end_s),
                        source_index,
                        index,
                    ));
                }
            }
        }
        let mut arrival_s = 0.0;
        let add_block = |block: &BlockDemand| {
            arrival_s +=
                (block.lacking_count * block.byte_count) as f64 / links.downlink_bytes_per_second;
            arrival_s
        };
        let arrivals_s: Vec<_> = self.blocks.iter().map(add_block).collect();
        let deadline_s = now_s + arrival_s * DEADLINE_FRACTION;
        let mut plan = Plan { queues, awaited_slots, now_s, deadline_s };
        let (mut sent_plan, mut planned) = (plan.clone(), Vec::new());
        while let Some((request, _)) = self.find_earliest(&plan, |block_index| {
            let lacking_count = self.blocks[block_index].lacking_count;
            lacking_count.saturating_sub(plan.awaited_slots[block_index].len())
        }) {
            self.add_request(&mut plan, request);
            planned.push(request);
        }
        let mut is_blocked = false;
        for request in self.sort_by_urgency(planned, &plan, &arrivals_s) {
            if !is_blocked && self.has_room(request.source_index) {
                is_blocked = !self.offer_request(request, RequestKind::Required, now_s, &mut send);
                if !is_blocked {
                    self.add_request(&mut sent_plan, request);
                }
            }
        }
        // A hedge precedes the requests that are not sent yet, but must not take their slots.
        plan.queues = sent_plan.queues;
        plan.deadline_s = now_s;
        let is_finished = |state: &&SourceState| {
            (state.received_bytes > 0 || state.is_prefetched) && state.requests.is_empty()
        };
        if !links.is_congested
            && self.sources.iter().filter(is_finished).count() >= MIN_FINISHED_SOURCE_COUNT
        {
            completions.sort_by(|first, second| second.0.total_cmp(&first.0));
            let count_surplus = |(slots, block): (&SlotSet, &BlockDemand)| {
                slots.len().saturating_sub(block.lacking_count)
            };
            let mut surplus_counts: Vec<_> =
                plan.awaited_slots.iter().zip(&self.blocks).map(count_surplus).collect();
            for (completion_s, source_index, index) in completions {
                // A block does not wait for its latest requests, if it has more than it requires.
                let surplus_count =
                    &mut surplus_counts[self.sources[source_index].requests[index].block_index];
                if *surplus_count > 0 {
                    *surplus_count -= 1;
                } else if let Some(request) =
                    self.plan_hedge(&mut plan, source_index, index, completion_s)
                {
                    self.offer_request(request, RequestKind::Hedge, now_s, &mut send);
                }
            }
        }
        let elapsed_s = self.blocked_since_s.map_or(0.0, |since_s| now_s - since_s);
        self.blocked_since_s = is_blocked.then_some(now_s);
        if elapsed_s > 0.0 {
            self.redundant_bytes +=
                (elapsed_s * links.downlink_bytes_per_second * REDUNDANT_FRACTION) as usize;
        }
        is_blocked || !links.is_congested && self.offer_redundancy(&mut plan, &mut send)
    }

    /// Offers one request more than each incomplete block requires. Returns true if `send` had no room.
    fn offer_redundancy(
        &mut self,
        plan: &mut Plan,
        send: &mut impl FnMut(RequestOffer) -> bool,
    ) -> bool {
        for block_index in (0..self.blocks.len()).rev() {
            let BlockDemand { lacking_count, byte_count, .. } = self.blocks[block_index];
            if lacking_count > 0
                && plan.awaited_slots[block_index].len() == lacking_count
                && byte_count <= self.redundant_bytes.min(self.extra_bytes)
                && let Some((request, _)) =
                    self.find_earliest(plan, |index| usize::from(index == block_index))
                && !self.sources[request.source_index].source.is_unlikely[block_index]
                && self.has_room(request.source_index)
            {
                if !self.offer_request(request, RequestKind::Redundant, plan.now_s, send) {
                    return true;
                }
                self.add_request(plan, request);
                self.redundant_bytes -= byte_count;
                self.extra_bytes -= byte_count;
            }
        }
        false
    }

    /// Records that `request` has ended with `received_bytes`, after which its block has `demand`.
    /// Returns the outstanding requests that have become useless.
    pub fn handle_response(
        &mut self,
        request: BlockRequest,
        received_bytes: usize,
        demand: BlockDemand,
        now: Duration,
    ) -> Vec<BlockRequest> {
        let BlockRequest { source_index, block_index } = request;
        let now_s = now.as_secs_f64();
        self.blocks[block_index] = demand;
        let state = &mut self.sources[source_index];
        if let Some(index) = state.requests.iter().position(|x| x.block_index == block_index) {
            let outstanding = state.requests.remove(index);
            if received_bytes == 0 {
                // The second sign of a failed or empty source ends its use.
                if state.is_unproven() {
                    state.is_asked.fill(true);
                }
                state.source.is_unlikely.fill(true);
            } else {
                let latency = &mut state.source.speed.latency;
                if !outstanding.is_earlier {
                    *latency = Duration::from_secs_f64(now_s - outstanding.start_s).min(*latency);
                }
                state.transfer_s += (now_s - state.get_transfer_start_s(&outstanding)).max(0.0);
                state.received_bytes += received_bytes;
                state.last_response_s = now_s;
            }
        }
        let mut cancelled = Vec::new();
        for (source_index, state) in self.sources.iter_mut().enumerate() {
            if !demand.useful_slots.contains(state.source.slot_index)
                && let Some(index) =
                    state.requests.iter().position(|x| x.block_index == block_index)
            {
                // The time without a response shows that the source is slow.
                let start_s = state.get_transfer_start_s(&state.requests[0]);
                if start_s < now_s {
                    state.transfer_s += now_s - start_s;
                    state.last_response_s = now_s;
                }
                state.requests.remove(index);
                cancelled.push(BlockRequest { source_index, block_index });
            }
        }
        cancelled
    }

    /// Records that no byte has arrived for a long time. Every outstanding request is then hedged,
    /// whatever the budget. From the second timeout on, every source is asked.
    pub fn handle_timeout(&mut self) {
        self.timeout_count += 1;
        for state in self.sources.iter_mut().filter(|state| !state.requests.is_empty()) {
            state.requests.iter_mut().for_each(|request| request.is_hedged = true);
            state.source.is_unlikely.fill(true);
        }
    }

    /// Returns the inverse rate of each source that has been measured, in seconds per byte.
    pub fn list_measurements(&self) -> impl Iterator<Item = (usize, f64)> {
        let measured = self.sources.iter().enumerate().filter(|(_, state)| state.transfer_s > 0.0);
        measured.map(|(index, state)| (index, state.estimate_seconds_per_byte(0, 0.0)))
    }

    /// Returns the request that would complete first, and its completion time, among the blocks for
    /// which `count_unassigned` is not 0. Each source takes the block with the highest count, so
    /// that no block is left with only the slow sources.
    fn find_earliest(
        &self,
        plan: &Plan,
        count_unassigned: impl Fn(usize) -> usize,
    ) -> Option<(BlockRequest, f64)> {
        let mut block_indexes: Vec<_> =
            (0..self.blocks.len()).filter(|&index| count_unassigned(index) > 0).collect();
        block_indexes.sort_by_key(|&index| std::cmp::Reverse(count_unassigned(index)));
        let find_request = |(source_index, queue): (usize, &Queue)| {
            let source = &self.sources[source_index].source;
            let is_useful = |&&index: &&usize| {
                let slots = self.blocks[index].useful_slots - plan.awaited_slots[index];
                !queue.is_asked[index] && slots.contains(source.slot_index)
            };
            let useful = block_indexes.iter().filter(is_useful);
            let block_index = *useful.min_by_key(|&&index| source.is_unlikely[index])?;
            let transfer_s = self.blocks[block_index].byte_count as f64 * queue.seconds_per_byte;
            let completion_s = queue.free_s + transfer_s;
            let rank = (
                completion_s.max(plan.deadline_s),
                source.speed.latency.as_secs_f64() + transfer_s,
            );
            let request = BlockRequest { source_index, block_index };
            Some(((source.is_unlikely[block_index], rank), request, completion_s))
        };
        (plan.queues.iter().enumerate().filter_map(find_request))
            .reduce(|best, other| if other.0 < best.0 { other } else { best })
            .map(|(_, request, completion_s)| (request, completion_s))
    }

    fn add_request(&self, plan: &mut Plan, request: BlockRequest) {
        let BlockRequest { source_index, block_index } = request;
        let queue = &mut plan.queues[source_index];
        let byte_count = self.blocks[block_index].byte_count;
        if !self.asks_all_sources() {
            plan.awaited_slots[block_index].insert(self.sources[source_index].source.slot_index);
        }
        queue.is_asked[block_index] = true;
        queue.byte_count += byte_count;
        queue.free_s += byte_count as f64 * queue.seconds_per_byte;
    }

    fn asks_all_sources(&self) -> bool {
        self.timeout_count > 1
    }

    /// Returns true if the window of a source has room for a request.
    fn has_room(&self, source_index: usize) -> bool {
        let state = &self.sources[source_index];
        let window_bytes = if state.is_unproven() { 1 } else { WINDOW_BYTES };
        state.requests.iter().map(|request| request.byte_count).sum::<usize>() < window_bytes
            || self.asks_all_sources()
    }

    /// Orders `requests` by the latest time at which each can be sent, if the downlink is to carry the
    /// blocks in order and to complete them at `arrivals_s`.
    fn sort_by_urgency(
        &self,
        mut requests: Vec<BlockRequest>,
        plan: &Plan,
        arrivals_s: &[f64],
    ) -> Vec<BlockRequest> {
        requests.sort_by_key(|request| request.block_index);
        let mut starts_s = vec![f64::INFINITY; self.sources.len()];
        let add_send_time = |request: BlockRequest| {
            let BlockRequest { source_index, block_index } = request;
            let byte_count = self.blocks[block_index].byte_count as f64;
            let start_s = &mut starts_s[source_index];
            *start_s = start_s.min(arrivals_s[block_index])
                - byte_count * plan.queues[source_index].seconds_per_byte;
            (*start_s - self.sources[source_index].source.speed.latency.as_secs_f64(), request)
        };
        let mut timed: Vec<_> = requests.into_iter().rev().map(add_send_time).collect();
        timed.sort_by(|first, second| second.0.total_cmp(&first.0));
        timed.into_iter().rev().map(|(_, request)| request).collect()
    }

    /// Returns true if `send` has sent `request`, which is then outstanding.
    fn offer_request(
        &mut self,
        request: BlockRequest,
        kind: RequestKind,
        now_s: f64,
        send: &mut impl FnMut(RequestOffer) -> bool,
    ) -> bool {
        let BlockRequest { source_index, block_index } = request;
        let (byte_count, is_hedged) =
            (self.blocks[block_index].byte_count, self.asks_all_sources());
        let state = &mut self.sources[source_index];
        let latency = state.source.speed.latency;
        let is_sent = send(RequestOffer { request, byte_count, latency, kind });
        if is_sent {
            state.requests.push(OutstandingRequest {
                block_index,
                byte_count,
                start_s: now_s,
                is_hedged,
                is_earlier: false,
            });
            state.is_asked[block_index] = true;
        }
        is_sent
    }

    /// Returns the hedge for request `index` of a source, which is expected at `completion_s`, if one is worthwhile.
    fn plan_hedge(
        &mut self,
        plan: &mut Plan,
        source_index: usize,
        index: usize,
        completion_s: f64,
    ) -> Option<BlockRequest> {
        let state = &self.sources[source_index];
        let (slot_index, block_index) =
            (state.source.slot_index, state.requests[index].block_index);
        let byte_count = self.blocks[block_index].byte_count;
        let silence_s = state.measure_silence_s(plan.now_s);
        let is_silent = silence_s > MAX_SILENCE_S;
        let is_late = is_silent || state.get_transfer_start_s(&state.requests[0]) < plan.now_s;
        if !is_late || byte_count > self.extra_bytes {
            return None;
        }
        plan.awaited_slots[block_index].remove(slot_index);
        let is_faster = |source_index: usize, hedge_s: f64| {
            // A measured rate includes bottlenecks that the sources shared, and that are idle by now.
            let is_latency_bound = is_silent
                && byte_count <= 2 * BLOCK_BYTES
                && plan.queues[source_index].byte_count == 0;
            let latency_s = self.sources[source_index].source.speed.latency.as_secs_f64();
            (hedge_s - plan.now_s) * HEDGE_FACTOR < completion_s - plan.now_s
                || is_latency_bound && latency_s * HEDGE_FACTOR < silence_s
        };
        match self.find_earliest(plan, |other_index| usize::from(other_index == block_index)) {
            Some((request, hedge_s))
                if is_faster(request.source_index, hedge_s)
                    && plan.queues[request.source_index].byte_count < WINDOW_BYTES
                    && !self.sources[request.source_index].source.is_unlikely[block_index] =>
            {
                self.sources[source_index].requests[index].is_hedged = true;
                self.extra_bytes -= byte_count;
                self.add_request(plan, request);
                Some(request)
            }
            _ => {
                plan.awaited_slots[block_index].insert(slot_index);
                None
            }
        }
    }
}
