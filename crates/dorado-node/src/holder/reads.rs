//! A holder's side of reads, and its answers about single rows and fragments.

use std::sync::Arc;

use dorado_core::{
    Descriptor, KeyInterval, RangeId,
    delivery::DeliveredPage,
    page::{Listing, MAX_LISTED_WRITES, Page, PageBuilder, PageContent, PageQuery},
    read_quorum::PageAnswer,
    region::Role,
};
use dorado_storage::Sequence;

use super::{Holder, page_visitor::PageVisitor, regions::read_intact_fragment};
use crate::rpc::{
    Outcome, Reply,
    messages::{InspectRows, InspectedRow, ReadPage, Refusal, RequestDelivery},
};

/// A holder's answer, before it is sent.
pub struct BuiltPage {
    pub page: DeliveredPage,
    value_count: u32,
    /// The span and the bytes of its values, if it is for a client.
    load: Option<(KeyInterval, usize)>,
}

impl Holder {
    /// Counts `built` in the load of its range.
    pub fn record_page(&self, built: &BuiltPage) {
        if let Some((span, byte_count)) = &built.load {
            self.record_read(span, built.page.query.hashes, *byte_count);
        }
    }

    pub fn handle_read(&self, range: &RangeId, request: &ReadPage) -> Outcome<BuiltPage> {
        let ReadPage { query, content, cached_writes, minimum_role, recipient, known_page, .. } =
            request;
        let cached_writes = &cached_writes[..cached_writes.len().min(MAX_LISTED_WRITES)];
        let minimum_role = *minimum_role;
        let state = self.regions.state.read();
        let held = state.check_range(range, minimum_role.max(Role::StandIn))?;
        if held.role < held.restrict_role(minimum_role) {
            return Err(Refusal::CatchingUp);
        }
        let slot_index = held.slot_index.ok_or(Refusal::NotSynced)?;
        let rectangle = query.get_rectangle();
        if query.interval.is_empty() || !range.rectangle.contains_rectangle(&rectangle) {
            return Err(Refusal::Malformed(format!("{rectangle:?} is not in the range")));
        }
        let mut visitor = PageVisitor {
            builder: PageBuilder::new(query, content),
            hashes: query.hashes,
            slot_index,
            descriptor: &held.region.descriptor,
            first_recent_sequence: state.recent_writes.get_first_sequence(self.runtime.now()),
            cached_writes,
            sequence: held.sequence,
        };
        self.regions.store.scan_blocks(&query.interval, query.direction, &mut visitor)?;
        let PageVisitor { builder, sequence, .. } = visitor;
        let role = held.role;
        let descriptor = held.region.descriptor.clone();
        drop(state);
        // Repair, and the second request of a read, name no recipient, and are no load of clients.
        let span = builder.get_key_span().filter(|_| query.reads_values && recipient.is_some());
        let load = span.map(|span| (span, builder.get_byte_count()));
        let value_count = builder.get_value_count();
        let page = Some(builder.finish())
            .filter(|page| known_page.is_none_or(|known| known != page.compute_digest()));
        let answer = PageAnswer { role, page };
        let page = DeliveredPage {
            descriptor,
            slot_index,
            query: query.clone(),
            continuation: None,
            answer,
        };
        Ok(Reply { value: BuiltPage { page, value_count, load }, sequence })
    }

    /// Answers a forwarded read as its reader's own request, at this holder's epoch. Also returns the
    /// descriptors that are newer than `range`.
    pub fn handle_delivery_request(
        &self,
        range: &RangeId,
        request: &RequestDelivery,
    ) -> Outcome<(BuiltPage, Vec<Arc<Descriptor>>)> {
        let RequestDelivery { recipient, query, continuation_count } = request;
        if query.interval.is_empty() {
            return Err(Refusal::Malformed(format!("the interval {:?} is empty", query.interval)));
        }
        let rectangle = query.get_rectangle();
        let state = self.regions.state.read();
        let held =
            state.regions.find_leading(&rectangle, query.direction).map(|piece| &piece.value);
        let (descriptor, slot_index) = held
            .and_then(|held| Some((held.region.descriptor.clone(), held.slot_index?)))
            .filter(|(descriptor, _)| descriptor.epoch >= range.epoch)
            .ok_or(Refusal::UnknownRange)?;
        drop(state);
        let interval = query.interval.intersect(&descriptor.interval);
        let remainder = query.interval.get_remainder(&interval, query.direction);
        let keys =
            range.rectangle.with_interval(query.interval.intersect(&range.rectangle.interval));
        let descriptors = self.ring.get_directory().list_newer(&keys, range.epoch);
        let read = ReadPage {
            query: PageQuery { interval, ..query.clone() },
            content: PageContent {
                listing: Listing::Coded(slot_index),
                known_segments: Vec::new(),
            },
            cached_writes: Vec::new(),
            minimum_role: Role::Synced,
            recipient: Some(*recipient),
            known_page: None,
            priority: recipient.get_priority(),
        };
        let Reply { value: BuiltPage { mut page, value_count, load }, sequence } =
            self.handle_read(&descriptor.get_id(), &read)?;
        let is_whole =
            page.answer.page.as_ref().is_some_and(|own| own.coverage == page.query.interval);
        if is_whole && value_count < query.value_limit && *continuation_count > 0 {
            let value_limit = query.value_limit - value_count;
            page.continuation =
                remainder.map(|interval| PageQuery { interval, value_limit, ..query.clone() });
        }
        Ok(Reply { value: (BuiltPage { page, value_count, load }, descriptors), sequence })
    }

    /// Returns this peer's own entries for `query`, all listed, whether or not it is synced. Its reads
    /// from the other holders then transfer only the entries that differ.
    pub fn list_own_page(&self, range: &RangeId, query: &PageQuery) -> Result<Page, Refusal> {
        let query = PageQuery { reads_values: false, ..query.clone() };
        let content = PageContent { listing: Listing::Whole, known_segments: Vec::new() };
        let state = self.regions.state.read();
        let held = state.check_range(range, Role::Unsynced)?;
        let mut visitor = PageVisitor {
            builder: PageBuilder::new(&query, &content),
            hashes: query.hashes,
            slot_index: held.slot_index.ok_or(Refusal::NotSynced)?,
            descriptor: &held.region.descriptor,
            first_recent_sequence: Sequence::MAX,
            cached_writes: &[],
            sequence: held.sequence,
        };
        self.regions.store.scan_blocks(&query.interval, query.direction, &mut visitor)?;
        Ok(visitor.builder.finish())
    }

    pub fn handle_inspect(
        &self,
        range: &RangeId,
        request: InspectRows,
    ) -> Outcome<(Role, Vec<InspectedRow>)> {
        let state = self.regions.state.read();
        let held = state.check_range(range, Role::Unsynced)?;
        let mut sequence = held.sequence;
        let mut rows = Vec::new();
        for (key, ()) in request.0.0 {
            let inspected = self.regions.store.read_row(&key, |row| {
                sequence = sequence.max(row.sequence);
                let intact = row.fragments.iter().enumerate().filter(|(position, fragment)| {
                    Some(fragment.index) == held.slot_index
                        && read_intact_fragment(row, *position).is_some()
                });
                let intact_writes = intact.map(|(_, fragment)| fragment.write_id).collect();
                let entry =
                    row.entry.filter(|entry| !held.region.descriptor.hides_entry(row.key, entry));
                InspectedRow { entry, intact_writes }
            })?;
            rows.push(inspected.unwrap_or_default());
        }
        Ok(Reply { value: (held.role, rows), sequence })
    }
}
