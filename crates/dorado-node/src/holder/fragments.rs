//! Serves stored fragments. A fragment never changes, so these requests need no epoch.

use std::ops::ControlFlow;

use bytes::Bytes;
use dorado_core::{
    Direction, Key, SlotSet,
    erasure::compute_share,
    packing::{MAX_ROW_COUNT, Rows},
    page::compute_write_checksum,
    quorum::SLOT_COUNT,
    row::find_fragment,
    wire::Added,
};
use dorado_net::MAX_MESSAGE_BYTES;

use super::{
    Holder,
    block_visitor::BlockVisitor,
    fragment_verifier::FragmentVerifier,
    regions::{exclude_archived_rows, read_intact_fragment},
};
use crate::rpc::messages::{
    BlockFragments, FetchBlock, FetchFragments, FetchInterval, FetchShares, FetchedFragment,
    IntervalFragments, ListFragments, Refusal,
};

/// The most rows that a source visits for one request.
const MAX_VISITED_ROWS: usize = 4 * MAX_ROW_COUNT;

impl Holder {
    /// Returns the requested fragments that this peer has stored, as far as they fit in one message.
    pub fn handle_fetch(&self, request: FetchFragments) -> Result<Vec<FetchedFragment>, Refusal> {
        let FetchFragments(Rows(writes), _) = request;
        let mut fragments = Vec::new();
        let mut byte_count = 0;
        self.regions.store.read_rows(writes.iter().map(|(key, _)| &**key), |row_index, row| {
            for (position, info) in row.fragments.iter().enumerate() {
                if info.write_id == writes[row_index].1
                    && byte_count < MAX_MESSAGE_BYTES / 2
                    && let Some(data) = read_intact_fragment(row, position)
                {
                    byte_count += data.len();
                    fragments.push(FetchedFragment {
                        row_index: row_index as u32,
                        fragment_index: info.index,
                        data: data.into(),
                    });
                }
            }
        })?;
        Ok(fragments)
    }

    /// Returns every stored fragment in the interval. Returns `None` if they exceed a limit. A limit of 0
    /// asks whether there is any, so those in files with read errors count too.
    pub fn handle_fetch_interval(
        &self,
        FetchInterval { interval, byte_limit }: FetchInterval,
    ) -> Result<Option<IntervalFragments>, Refusal> {
        if interval.is_empty() {
            return Err(Refusal::Malformed(format!("the interval {interval:?} is empty")));
        }
        let mut fragments = Vec::new();
        let mut row_count = 0;
        let mut key_bytes = 0;
        let mut data_bytes = 0;
        if byte_limit == 0 && self.regions.may_have_unreadable_fragments() {
            return Ok(None);
        }
        let mut is_complete = true;
        self.regions.scan_rows(&interval.into(), Direction::Forward, |row| {
            row_count += 1;
            is_complete = row_count <= MAX_VISITED_ROWS;
            for (position, info) in row.fragments.iter().enumerate() {
                key_bytes += row.key.len();
                data_bytes += info.length as usize;
                is_complete &= data_bytes <= byte_limit
                    && key_bytes + data_bytes < MAX_MESSAGE_BYTES / 2
                    && fragments.len() < MAX_ROW_COUNT;
                if is_complete && let Some(data) = read_intact_fragment(row, position) {
                    fragments.push((Key::from(row.key), (info.write_id, info.index, data.into())));
                }
            }
            if is_complete { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(is_complete.then_some(Rows(fragments)))
    }

    /// Returns the fragments of a block, without their names if they are the expected ones.
    pub fn handle_fetch_block(&self, request: FetchBlock) -> Result<BlockFragments, Refusal> {
        let FetchBlock { rectangle, fragment_index, checksum, byte_limit } = request;
        let mut visitor = BlockVisitor {
            hashes: rectangle.hashes,
            fragment_index,
            byte_limit: byte_limit.min(MAX_MESSAGE_BYTES / 2),
            remaining_row_count: MAX_VISITED_ROWS,
            data: Vec::new(),
            write_ids: Vec::new(),
        };
        if !rectangle.interval.is_empty() {
            let interval = exclude_archived_rows(&rectangle.interval);
            self.regions.store.scan_blocks(&interval, Direction::Forward, &mut visitor)?;
        }
        if compute_write_checksum(visitor.write_ids) == checksum {
            return Ok(BlockFragments::Concatenated(visitor.data.into()));
        }
        let request = FetchInterval { interval: rectangle.interval, byte_limit };
        self.handle_fetch_interval(request).map(BlockFragments::Listed)
    }

    pub fn handle_fetch_shares(&self, request: FetchShares) -> Result<Vec<Bytes>, Refusal> {
        let FetchShares { writes: Rows(writes), helper_index, lost_index } = request;
        let mut shares = vec![Bytes::new(); writes.len()];
        let mut byte_count = 0;
        self.regions.store.read_rows(writes.iter().map(|(key, _)| &**key), |row_index, row| {
            let position = find_fragment(row.fragments, writes[row_index].1, helper_index);
            let position = position.filter(|_| byte_count < MAX_MESSAGE_BYTES / 2);
            if let Some(fragment) =
                position.and_then(|position| read_intact_fragment(row, position))
            {
                let mut share = Vec::new();
                compute_share(lost_index.into(), helper_index.into(), &fragment, &mut share);
                byte_count += share.len();
                shares[row_index] = share.into();
            }
        })?;
        Ok(shares)
    }

    pub fn handle_list_fragments(&self, request: ListFragments) -> Result<Vec<SlotSet>, Refusal> {
        let ListFragments(Rows(writes), Added(is_evidence)) = request;
        let mut fragment_indexes = vec![SlotSet::EMPTY; writes.len()];
        let mut verifier = FragmentVerifier::new(&self.regions);
        self.regions.store.read_rows(writes.iter().map(|(key, _)| &**key), |row_index, row| {
            for (position, info) in row.fragments.iter().enumerate() {
                if info.write_id == writes[row_index].1 && verifier.is_intact(row, position) {
                    fragment_indexes[row_index].insert(usize::from(info.index) % SLOT_COUNT);
                }
            }
        })?;
        if is_evidence == Some(true)
            && fragment_indexes.contains(&SlotSet::EMPTY)
            && self.regions.may_have_unreadable_fragments()
        {
            return Err(Refusal::StorageFailed("a file of the store has read errors".into()));
        }
        verifier.finish().map(|()| fragment_indexes)
    }
}
