//! A holder's side of reads, and its answers about single rows and fragments.

use std::{cell::Cell, sync::Arc};

use bytes::Bytes;
use dorado_core::{RangeId, erasure::encode_value, packing::Rows, page::PageBuilder, region::Role};
use dorado_net::MAX_MESSAGE_BYTES;
use dorado_storage::RowView;

use super::{Holder, Outcome, Reply, delegation::RecentReader, page_visitor::PageVisitor};
use crate::rpc::messages::{
    FetchFragments, FetchedFragment, InspectRows, InspectedRow, PageReply, ReadPage, Refusal,
};
use crate::{client::MAX_LISTED_WRITES, peer::Peer};

/// Returns the data of `row.fragments[position]`, unless it cannot be read now.
pub fn read_intact_fragment(row: &RowView, position: usize) -> Option<Vec<u8>> {
    row.verify_fragment(position).ok().flatten()
}

impl Peer {
    pub fn handle_read(self: &Arc<Self>, range: &RangeId, request: ReadPage) -> Outcome<PageReply> {
        let ReadPage { query, content, mut cached_writes, minimum_role, reader } = request;
        cached_writes.truncate(MAX_LISTED_WRITES);
        let restricted_role = self.restrict_role(range, minimum_role);
        let (requests_caching, mut referral) = self.plan_delegation(&query, reader);
        let state = self.holder.state.read();
        let held = state.check_range(range, minimum_role.max(Role::StandIn))?;
        if held.role < restricted_role {
            return Err(Refusal::CatchingUp);
        }
        let slot_index = held.slot_index.ok_or(Refusal::NotSynced)?;
        let rectangle = query.get_rectangle();
        if query.interval.is_empty() || !range.rectangle.contains_rectangle(&rectangle) {
            return Err(Refusal::Malformed(format!("{rectangle:?} is not in the range")));
        }
        let now = self.runtime.now();
        let mut visitor = PageVisitor {
            builder: PageBuilder::new(&query, &content),
            hashes: query.hashes,
            slot_index,
            counters: held.region.descriptor.counters,
            first_recent_sequence: state.recent_writes.get_first_sequence(now),
            referral: referral.as_mut(),
            cached_writes: &cached_writes,
            sequence: held.sequence,
        };
        self.holder.store.scan_blocks(&query.interval, query.direction, &mut visitor)?;
        let PageVisitor { builder, sequence, .. } = visitor;
        let role = held.role;
        drop(state);
        let span = builder.get_key_span().filter(|_| query.reads_values);
        span.iter().for_each(|span| self.record_read(span, query.hashes, builder.get_byte_count()));
        if let Some((contact, keys)) = reader.zip(span).filter(|_| requests_caching) {
            let (keys, page_bytes) = (rectangle.with_interval(keys), builder.get_byte_count());
            self.record_reader(RecentReader {
                contact,
                keys,
                direction: query.direction,
                sequence,
                page_bytes,
            });
        }
        let page = builder.finish();
        let referral = referral.map(|plan| self.finish_referral(plan));
        Ok(Reply { value: PageReply { role, page, requests_caching, referral }, sequence })
    }

    /// Returns the requested fragments that this peer has stored or can encode from its cache, as
    /// far as they fit in one message.
    pub fn handle_fetch(&self, request: FetchFragments) -> Result<Vec<FetchedFragment>, Refusal> {
        let FetchFragments { writes: Rows(writes), fragment_index } = request;
        let mut fragments = Vec::new();
        let mut has_index = vec![false; writes.len()];
        let byte_count = Cell::new(0);
        let has_space = || byte_count.get() < MAX_MESSAGE_BYTES / 2;
        let mut push_fragment = |row_index: usize, fragment_index: u8, data: Bytes| {
            byte_count.update(|count| count + data.len());
            fragments.push(FetchedFragment { row_index: row_index as u32, fragment_index, data });
        };
        self.holder.store.read_rows(writes.iter().map(|(key, _)| &**key), |row_index, row| {
            for (position, info) in row.fragments.iter().enumerate() {
                if info.write_id == writes[row_index].1
                    && has_space()
                    && let Some(data) = read_intact_fragment(row, position)
                {
                    has_index[row_index] |= info.index == fragment_index;
                    push_fragment(row_index, info.index, data.into());
                }
            }
        })?;
        for (row_index, (key, write_id)) in writes.iter().enumerate() {
            let value = (!has_index[row_index] && has_space())
                .then(|| self.cache.lock().find_value(key, *write_id));
            if let Some(value) = value.flatten()
                && let Some(data) = encode_value(&value).get(usize::from(fragment_index))
            {
                push_fragment(row_index, fragment_index, Bytes::copy_from_slice(data));
            }
        }
        Ok(fragments)
    }
}

impl Holder {
    pub fn handle_inspect(
        &self,
        range: &RangeId,
        request: InspectRows,
    ) -> Outcome<(Role, Vec<InspectedRow>)> {
        let state = self.state.read();
        let held = state.check_range(range, Role::Unsynced)?;
        let mut sequence = held.sequence;
        let mut rows = Vec::new();
        for (key, ()) in request.0.0 {
            let inspected = self.store.read_row(&key, |row| {
                sequence = sequence.max(row.sequence);
                let intact = row.fragments.iter().enumerate().filter(|(position, fragment)| {
                    Some(fragment.index) == held.slot_index
                        && read_intact_fragment(row, *position).is_some()
                });
                let intact_writes = intact.map(|(_, fragment)| fragment.write_id).collect();
                let entry =
                    row.entry.filter(|entry| !held.region.descriptor.counters.is_purged(entry));
                InspectedRow { entry, intact_writes }
            })?;
            rows.push(inspected.unwrap_or_default());
        }
        Ok(Reply { value: (held.role, rows), sequence })
    }
}
