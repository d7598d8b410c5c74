//! Decides which source sends its fragments of which block of a page.
//!
//! A block is a run of values, and needs the fragments of any 10 slots. So a page can be spread over
//! all holders and spares in proportion to their rates. Only time and traffic depend on this module.
//!
//! - Every poll plans all remaining requests anew, each for the source that would complete it first.
//!   Only those that fit in their source's window are sent, so the others are bound late.
//! - A source's rate falls while its response is overdue. A request is hedged once another source
//!   would complete it much sooner, within a budget of extra bytes.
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
/// The sources that must have finished before any other counts as slow.
const MIN_FINISHED_SOURCE_COUNT: usize = 3;
/// The fraction of the required bytes that hedges may add before a timeout.
const MAX_EXTRA_FRACTION: f64 = 0.5;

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
    timeout_count: u32,
}

/// The state of one poll.
struct Plan {
    queues: Vec<Queue>,
    /// For each block, the useful slots of its outstanding and planned requests.
    awaited_slots: Vec<SlotSet>,
    requests: Vec<BlockRequest>,
    now_s: f64,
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

    /// Returns the requests to send now. A hedge cannot help while the links are `is_congested`.
    pub fn poll_requests(&mut self, now: Duration, is_congested: bool) -> Vec<BlockRequest> {
        let now_s = now.as_secs_f64();
        let mut awaited_slots = vec![SlotSet::EMPTY; self.blocks.len()];
        let (mut queues, mut completions) = (Vec::new(), Vec::new());
        for (source_index, state) in self.sources.iter().enumerate() {
            let (queue, completions_s) = state.predict_queue(now_s);
            queues.push(queue);
            for (index, request) in state.requests.iter().enumerate() {
                let slot_index = state.source.slot_index;
                if !request.is_hedged
                    && self.blocks[request.block_index].useful_slots.contains(slot_index)
                {
                    awaited_slots[request.block_index].insert(slot_index);
                    completions.push((completions_s[index], source_index, index));
                }
            }
        }
        let mut plan = Plan { queues, awaited_slots, requests: Vec::new(), now_s };
        while let Some((request, _)) = self.find_earliest(&plan, |block_index| {
            let lacking_count = self.blocks[block_index].lacking_count;
            lacking_count.saturating_sub(plan.awaited_slots[block_index].len())
        }) {
            self.add_request(&mut plan, request);
        }
        let is_finished = |state: &&SourceState| {
            (state.received_bytes > 0 || state.is_prefetched) && state.requests.is_empty()
        };
        if !is_congested
            && self.sources.iter().filter(is_finished).count() >= MIN_FINISHED_SOURCE_COUNT
        {
            completions.sort_by(|first, second| second.0.total_cmp(&first.0));
            for (completion_s, source_index, index) in completions {
                self.hedge_request(&mut plan, source_index, index, completion_s);
            }
        }
        plan.requests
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
            let byte_count = self.blocks[block_index].byte_count as f64;
            let completion_s = queue.free_s + byte_count * queue.seconds_per_byte;
            let request = BlockRequest { source_index, block_index };
            Some((source.is_unlikely[block_index], request, completion_s))
        };
        (plan.queues.iter().enumerate().filter_map(find_request))
            .min_by(|first, second| first.0.cmp(&second.0).then(first.2.total_cmp(&second.2)))
            .map(|(_, request, completion_s)| (request, completion_s))
    }

    /// Adds `request` to the plan, and sends it if its source's window has room.
    fn add_request(&mut self, plan: &mut Plan, request: BlockRequest) {
        let BlockRequest { source_index, block_index } = request;
        let (state, queue) = (&mut self.sources[source_index], &mut plan.queues[source_index]);
        let byte_count = self.blocks[block_index].byte_count;
        let asks_all_sources = self.timeout_count > 1;
        let window_bytes = if state.is_unproven() { 1 } else { WINDOW_BYTES };
        if queue.byte_count < window_bytes || asks_all_sources {
            let (start_s, is_hedged) = (plan.now_s, asks_all_sources);
            state.requests.push(OutstandingRequest {
                block_index,
                byte_count,
                start_s,
                is_hedged,
                is_earlier: false,
            });
            state.is_asked[block_index] = true;
            plan.requests.push(request);
        }
        if !asks_all_sources {
            plan.awaited_slots[block_index].insert(state.source.slot_index);
        }
        queue.is_asked[block_index] = true;
        queue.byte_count += byte_count;
        queue.free_s += byte_count as f64 * queue.seconds_per_byte;
    }

    /// Hedges request `index` of a source, which is expected at `completion_s`, if that is worthwhile.
    fn hedge_request(
        &mut self,
        plan: &mut Plan,
        source_index: usize,
        index: usize,
        completion_s: f64,
    ) {
        let state = &self.sources[source_index];
        let (slot_index, block_index) =
            (state.source.slot_index, state.requests[index].block_index);
        let BlockDemand { lacking_count, byte_count, .. } = self.blocks[block_index];
        let is_late = state.get_transfer_start_s(&state.requests[0]) < plan.now_s;
        if !is_late
            || byte_count > self.extra_bytes
            || plan.awaited_slots[block_index].len() > lacking_count
        {
            return;
        }
        plan.awaited_slots[block_index].remove(slot_index);
        match self.find_earliest(plan, |other_index| usize::from(other_index == block_index)) {
            Some((request, hedge_s))
                if (hedge_s - plan.now_s) * HEDGE_FACTOR < completion_s - plan.now_s
                    && plan.queues[request.source_index].byte_count < WINDOW_BYTES
                    && !self.sources[request.source_index].source.is_unlikely[block_index] =>
            {
                self.sources[source_index].requests[index].is_hedged = true;
                self.extra_bytes -= byte_count;
                self.add_request(plan, request);
            }
            _ => plan.awaited_slots[block_index].insert(slot_index),
        }
    }
}
