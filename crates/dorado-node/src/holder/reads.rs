//! A holder's side of reads, and its answers about single rows and fragments.

use dorado_core::{
    RangeId, SlotSet,
    page::{MAX_LISTED_WRITES, Page, PageBuilder, PageContent, PageQuery},
    region::Role,
};
use dorado_storage::Sequence;

use super::{
    Holder, fragment_verifier::FragmentVerifier, page_visitor::PageVisitor, referral::RecentReader,
};
use crate::rpc::{
    Outcome, Reply,
    messages::{InspectRows, InspectedRow, PageReply, ReadPage, Refusal, SourceReport},
};

impl Holder {
    pub fn handle_read(&self, range: &RangeId, request: ReadPage) -> Outcome<PageReply> {
        let ReadPage {
            query,
            content,
            mut cached_writes,
            minimum_role,
            reader,
            known_page,
            fragment_limit,
            ..
        } = request;
        cached_writes.truncate(MAX_LISTED_WRITES);
        let (requests_caching, mut referral) = self.plan_referral(&query, reader);
        let state = self.regions.state.read();
        let held = state.check_range(range, Role::Unsynced)?;
        let slot_index = held.check_read(self.ring.get_id(), minimum_role)?;
        let rectangle = query.get_rectangle();
        if query.interval.is_empty() || !range.rectangle.contains_rectangle(&rectangle) {
            return Err(Refusal::Malformed(format!("{rectangle:?} is not in the range")));
        }
        let now = self.runtime.now();
        // No answer has shown an entry that is not durable. So a client's read need not wait for that of a
        // new key: it is served as if it had overtaken the accept. That holds only within one state of the
        // region, and an overwritten entry is no longer known.
        let base_sequence = self.regions.store.get_durable_sequence().max(held.sequence);
        let omitted_keys = match minimum_role == Role::Synced && query.reads_values {
            true => state.recent_writes.list_keys_inserted_after(base_sequence),
            false => Vec::new(),
        };
        let mut visitor = PageVisitor {
            builder: PageBuilder::new(&query, &content),
            hashes: query.hashes,
            slot_index,
            descriptor: &held.region.descriptor,
            first_recent_sequence: state.recent_writes.get_first_sequence(now),
            referral: referral.as_mut(),
            cached_writes: &cached_writes,
            base_sequence,
            omitted_keys: &omitted_keys,
            sequence: held.sequence,
            lacking_keys: None,
        };
        // A referral has already left out what the reader can get elsewhere.
        if let Some(byte_limit) = fragment_limit.filter(|_| visitor.referral.is_none()) {
            visitor.builder.limit_fragments(byte_limit);
        }
        let interval = super::regions::exclude_archived_rows(&query.interval);
        self.regions.store.scan_blocks(&interval, query.direction, &mut visitor)?;
        let PageVisitor { builder, sequence, lacking_keys, .. } = visitor;
        let role = held.role;
        let complete_epoch =
            if minimum_role == Role::StandIn { held.region.complete_epoch } else { 0 };
        drop(state);
        // Repair, and the second request of a read, name no reader, and are no load of clients.
        let span = builder.get_key_span().filter(|_| query.reads_values && reader.is_some());
        span.iter().for_each(|span| self.record_read(span, query.hashes, builder.get_byte_count()));
        if let Some((contact, keys)) = reader.zip(span).filter(|_| requests_caching) {
            let keys = rectangle.with_interval(keys);
            let page_bytes = builder.get_byte_count();
            self.record_reader(RecentReader {
                contact,
                keys,
                direction: query.direction,
                sequence,
                page_bytes,
            });
        }
        let (page, omits_fragments) = builder.finish_limited();
        let free_uplink = fragment_limit.and_then(|_| self.measure_free_uplink());
        let report = fragment_limit.map(|_| SourceReport {
            omits_fragments,
            free_bytes_per_second: free_uplink.map(|(rate, _)| rate),
            is_uplink_busy: free_uplink.is_some_and(|(_, is_busy)| is_busy),
            lacking_keys,
            unspared_keys: (self.regions)
                .find_changed_interval(&rectangle.with_interval(page.coverage.clone())),
        });
        let page =
            Some(page).filter(|page| known_page.is_none_or(|known| known != page.compute_digest()));
        let referral = referral.map(|plan| self.finish_referral(plan));
        Ok(Reply {
            value: PageReply { role, complete_epoch, page, requests_caching, referral, report },
            sequence,
        })
    }

    /// Returns this peer's own entries for `query`, all listed, whether or not it is synced. Its reads
    /// from the other holders then transfer only the entries that differ.
    pub fn list_own_page(&self, range: &RangeId, query: &PageQuery) -> Result<Page, Refusal> {
        let query = PageQuery { reads_values: false, ..query.clone() };
        let content = PageContent { listed_parts: SlotSet::ALL, known_segments: Vec::new() };
        let state = self.regions.state.read();
        let held = state.check_range(range, Role::Unsynced)?;
        let mut visitor = PageVisitor {
            builder: PageBuilder::new(&query, &content),
            hashes: query.hashes,
            slot_index: held.slot_index.ok_or(Refusal::NotSynced)?,
            descriptor: &held.region.descriptor,
            first_recent_sequence: Sequence::MAX,
            referral: None,
            cached_writes: &[],
            base_sequence: Sequence::MAX,
            omitted_keys: &[],
            sequence: held.sequence,
            lacking_keys: None,
        };
        let interval = super::regions::exclude_archived_rows(&query.interval);
        self.regions.store.scan_blocks(&interval, query.direction, &mut visitor)?;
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
        let mut verifier = FragmentVerifier::new(&self.regions);
        for (key, ()) in request.0.0 {
            let inspected = self.regions.store.read_row(&key, |row| {
                sequence = sequence.max(row.sequence);
                let intact = row.fragments.iter().enumerate().filter(|(position, fragment)| {
                    Some(fragment.index) == held.slot_index && verifier.is_intact(row, *position)
                });
                let intact_writes = intact.map(|(_, fragment)| fragment.write_id).collect();
                let entry =
                    row.entry.filter(|entry| !held.region.descriptor.hides_entry(row.key, entry));
                InspectedRow { entry, intact_writes }
            })?;
            rows.push(inspected.unwrap_or_default());
        }
        let role = held.role;
        drop(state);
        verifier.finish()?;
        Ok(Reply { value: (role, rows), sequence })
    }
}
