//! Requests blocks from the holders that have answered, while the quorum waits for the others.
//!
//! A cold reader has its first answers after one round trip and its tenth after five, and its downlink
//! would be idle in between. The entries of one holder only predict the page. The quorum still decides
//! every version, and a fragment is used only for a write that the quorum has named.

use std::{collections::VecDeque, ops::Range, sync::Arc, task::Poll, time::Duration};

use dorado_core::{
    Descriptor, SlotSet, block_schedule::BLOCK_BYTES, hotspot::HOME_UPLOAD_BYTES_PER_SECOND,
    page::PageQuery, page_decoder::PageDecoder, quorum::DATA_FRAGMENT_COUNT, resolve::Answers,
};
use dorado_net::PathKind;
use futures::{
    FutureExt,
    future::{self, BoxFuture},
};
use rustc_hash::FxHashMap;

use super::{
    FragmentSet, HolderReports, PageWindow, Source,
    blocks::{BlockResponse, divide_into_blocks, request_block},
    fetch::insert_fragments,
    page_window::ROOM_POLL_INTERVAL,
};
use crate::{ring::Ring, rpc::Operation};

/// The quorum is late this long after the first answer. An earlier one leaves the choice among all sources.
pub(super) const PREFETCH_DELAY: Duration = Duration::from_millis(30);
/// A holder is asked for at most this much time of its free uplink.
const MAX_TRANSFER_SECONDS: f64 = 0.2;

/// A request whose response has not arrived.
pub(super) struct PrefetchCall<'a> {
    pub slot_index: usize,
    pub block_index: usize,
    pub response: BoxFuture<'a, BlockResponse>,
}

/// A holder that has answered, and may be asked for further blocks.
struct PrefetchSource {
    slot_index: usize,
    latency: Duration,
    remaining_bytes: usize,
    is_asked: Vec<bool>,
}

/// The requests for one page before its quorum.
pub struct Prefetch<'a> {
    ring: &'a Arc<Ring>,
    descriptor: &'a Descriptor,
    query: &'a PageQuery,
    operation: &'a Operation,
    /// The predicted writes, in visiting order. They never get fragments.
    sets: Vec<FragmentSet>,
    blocks: Vec<Range<usize>>,
    window: PageWindow<'a>,
    /// The holders that are or were among `sources`.
    selected_slots: SlotSet,
    /// They take turns.
    sources: VecDeque<PrefetchSource>,
    /// The number of requests for each block.
    request_counts: Vec<usize>,
    calls: Vec<PrefetchCall<'a>>,
    /// The calls whose responses have arrived.
    completed_calls: Vec<PrefetchCall<'a>>,
}

impl<'a> Prefetch<'a> {
    pub fn new(
        ring: &'a Arc<Ring>,
        descriptor: &'a Descriptor,
        query: &'a PageQuery,
        window: PageWindow<'a>,
        operation: &'a Operation,
    ) -> Self {
        let (sets, blocks, sources, request_counts, calls, completed_calls) = Default::default();
        Prefetch {
            ring,
            descriptor,
            query,
            operation,
            sets,
            blocks,
            window,
            selected_slots: SlotSet::EMPTY,
            sources,
            request_counts,
            calls,
            completed_calls,
        }
    }

    /// Makes each holder in `answers` a source if it is fast.
    pub(super) fn add_sources(&mut self, answers: &Answers, holders: &HolderReports) {
        for slot_index in answers.get_resolved_slots() - self.selected_slots {
            let holder = self.descriptor.slots[slot_index].contact;
            let Some((latency, report)) = &holders.reports[slot_index] else { continue };
            let free_rate = report.free_bytes_per_second.unwrap_or(HOME_UPLOAD_BYTES_PER_SECOND);
            if !report.omits_fragments
                || report.is_uplink_busy
                || holders.forwarders[slot_index].is_some()
                || report.lacking_keys.is_some()
                || self.ring.rpc.find_path(holder.id) == Some(PathKind::Relayed)
                || self.selected_slots.len() == DATA_FRAGMENT_COUNT
            {
                continue;
            }
            if self.selected_slots.is_empty() {
                self.predict_page(answers, slot_index);
            }
            self.selected_slots.insert(slot_index);
            let is_dialled = holders.dialled_slots.contains(slot_index);
            let round_trip = self.ring.rpc.find_round_trip(holder.id).filter(|_| is_dialled);
            self.sources.push_front(PrefetchSource {
                slot_index,
                latency: round_trip.unwrap_or(*latency),
                remaining_bytes: (free_rate as f64 * MAX_TRANSFER_SECONDS) as usize,
                is_asked: vec![false; self.blocks.len()],
            });
        }
    }

    /// Requests blocks from the sources as the downlink has room. It never ends, and may be cancelled at any time.
    pub(super) async fn run_requests(&mut self) {
        loop {
            self.request_blocks();
            let poll_calls = future::poll_fn(|context| {
                for index in 0..self.calls.len() {
                    if let Poll::Ready(result) = self.calls[index].response.poll_unpin(context) {
                        let response = future::ready(result).boxed();
                        self.completed_calls
                            .push(PrefetchCall { response, ..self.calls.remove(index) });
                        return Poll::Ready(());
                    }
                }
                Poll::Pending
            });
            match self.sources.is_empty() {
                true => poll_calls.await,
                false => {
                    _ = self.ring.runtime.run_with_timeout(ROOM_POLL_INTERVAL, poll_calls).await
                }
            }
        }
    }

    fn request_blocks(&mut self) {
        if self.sources.is_empty() {
            return;
        }
        let link = self.window.measure_link();
        while let Some(mut source) = self.sources.pop_front() {
            // Slow holders send different blocks.
            let unasked = (0..self.blocks.len()).filter(|&index| !source.is_asked[index]);
            let Some(block_index) = unasked.min_by_key(|&index| self.request_counts[index]) else {
                continue;
            };
            let block = self.blocks[block_index].clone();
            let byte_count = self.sets[block.clone()].iter().map(|set| set.length).sum();
            if byte_count > source.remaining_bytes {
                continue;
            }
            let PrefetchSource { slot_index, latency, .. } = source;
            let (holder, hashes) =
                (self.descriptor.slots[slot_index].contact, self.descriptor.hashes);
            let Some(reservation) =
                self.window.reserve_response(link, (holder.id, latency), byte_count, false)
            else {
                return self.sources.push_front(source);
            };
            source.remaining_bytes -= byte_count;
            source.is_asked[block_index] = true;
            self.sources.push_back(source);
            self.request_counts[block_index] += 1;
            let source = Source { holder, fragment_index: slot_index, referral: None };
            let response = request_block(
                self.ring,
                source,
                hashes,
                &self.sets,
                block,
                reservation,
                self.operation,
            );
            self.calls.push(PrefetchCall { slot_index, block_index, response: response.boxed() });
        }
    }

    pub(super) fn get_asked_slots(&self) -> SlotSet {
        let calls = self.calls.iter().chain(&self.completed_calls);
        SlotSet::from_predicate(|index| calls.clone().any(|call| call.slot_index == index))
    }

    fn predict_page(&mut self, answers: &Answers, slot_index: usize) {
        let PageQuery { interval, direction, .. } = self.query;
        let slots = SlotSet::from_predicate(|index| index == slot_index);
        let rows = PageDecoder::new(answers.merge_pages(slots, interval, *direction), false);
        let rows = rows.filter(|row| row.entry.value_length > 0);
        self.sets = rows.map(|row| FragmentSet::for_entry(row.key.clone(), row.entry)).collect();
        self.blocks = divide_into_blocks(&self.sets, BLOCK_BYTES);
        self.request_counts = vec![0; self.blocks.len()];
    }

    /// Adds the fragments that have arrived to `sets`, which the quorum has named. Returns blocks of `sets`
    /// that follow the predicted ones, and the outstanding calls for those. Any other call is cancelled.
    pub(super) fn apply_to_page(
        self,
        sets: &mut [FragmentSet],
    ) -> (Vec<Range<usize>>, Vec<PrefetchCall<'a>>) {
        let indexes_by_write: FxHashMap<_, _> =
            sets.iter().enumerate().map(|(index, set)| ((&set.key, set.write_id), index)).collect();
        let find_index =
            |set: &FragmentSet| indexes_by_write.get(&(&set.key, set.write_id)).copied();
        let set_indexes: Arc<[_]> = self.sets.iter().map(find_index).collect();
        let (blocks, block_indexes) = align_blocks(sets, &self.blocks, &set_indexes);
        let mut calls = Vec::new();
        for PrefetchCall { slot_index, block_index, response } in
            self.completed_calls.into_iter().chain(self.calls)
        {
            let set_indexes = set_indexes.clone();
            let translate_indexes = move |(predicted_indexes, fragments): BlockResponse| {
                // A fragment with an index beyond the sets is ignored.
                let translate = |index: usize| set_indexes[index].unwrap_or(usize::MAX);
                (predicted_indexes.into_iter().map(translate).collect::<Vec<_>>(), fragments)
            };
            let mut response = response.map(translate_indexes).boxed();
            match ((&mut response).now_or_never(), block_indexes[block_index]) {
                (Some((set_indexes, fragments)), _) => {
                    insert_fragments(sets, &set_indexes, fragments)
                }
                (None, Some(block_index)) => {
                    calls.push(PrefetchCall { slot_index, block_index, response })
                }
                (None, None) => {}
            }
        }
        (blocks, calls)
    }
}

/// Divides `sets` into blocks. `set_indexes` has the index in `sets` of each predicted write. Also returns, for
/// each of `predicted_blocks`, the index of the block with its first consecutive writes, if `sets` has any.
fn align_blocks(
    sets: &[FragmentSet],
    predicted_blocks: &[Range<usize>],
    set_indexes: &[Option<usize>],
) -> (Vec<Range<usize>>, Vec<Option<usize>>) {
    let mut predicted_indexes = vec![None; sets.len()];
    for (index, block) in predicted_blocks.iter().enumerate() {
        for &set_index in set_indexes[block.clone()].iter().flatten() {
            predicted_indexes[set_index] = Some(index);
        }
    }
    let (mut blocks, mut block_indexes, mut start) =
        (Vec::new(), vec![None; predicted_blocks.len()], 0);
    for run in predicted_indexes.chunk_by(|first, second| first == second) {
        let end = start + run.len();
        match run[0] {
            Some(index) => {
                block_indexes[index].get_or_insert(blocks.len());
                blocks.push(start..end);
            }
            None => {
                let parts = divide_into_blocks(&sets[start..end], BLOCK_BYTES);
                blocks.extend(parts.into_iter().map(|part| start + part.start..start + part.end));
            }
        }
        start = end;
    }
    (blocks, block_indexes)
}

#[cfg(test)]
mod tests {
    use dorado_core::{Key, WriteId};

    use super::*;

    #[test]
    fn blocks_follow_the_prediction_around_new_replaced_and_absent_writes() {
        let create_set = |_| FragmentSet::new(Key::default(), WriteId::default(), BLOCK_BYTES / 2);
        let sets: Vec<_> = (0..8).map(create_set).collect();
        // The page has 3 new writes first, lacks the second predicted block, and has replaced write 6.
        let set_indexes = [Some(3), Some(4), None, None, Some(5), None, Some(7)];
        let (blocks, block_indexes) = align_blocks(&sets, &[0..2, 2..4, 4..7], &set_indexes);
        assert_eq!(blocks, [0..2, 2..3, 3..5, 5..6, 6..7, 7..8]);
        assert_eq!(block_indexes, [Some(2), None, Some(3)]);
    }
}
