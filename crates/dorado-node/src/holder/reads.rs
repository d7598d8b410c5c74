//! A holder's side of reads, and its answers about single rows and fragments.

use dorado_core::{
    RangeId, SlotSet,
    page::{MAX_LISTED_WRITES, Page, PageBuilder, PageContent, PageQuery, Segment},
    quorum::DATA_FRAGMENT_COUNT,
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
        let reader = reader.filter(|_| query.reads_values);
        let plan = reader.and_then(|reader| self.plan_referral(&query, reader.contact));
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
            cache: plan.as_ref().and_then(|plan| plan.cache.as_ref()),
            cached_writes: &cached_writes,
            cached_bytes: 0,
            base_sequence,
            omitted_keys: &omitted_keys,
            sequence: held.sequence,
            lacking_keys: None,
        };
        // A page that names a cache already leaves out what the reader can get there.
        if let Some(byte_limit) = fragment_limit.filter(|_| visitor.cache.is_none()) {
            visitor.builder.limit_fragments(byte_limit);
        }
        let interval = super::regions::exclude_archived_rows(&query.interval);
        self.regions.store.scan_blocks(&interval, query.direction, &mut visitor)?;
        let PageVisitor { builder, sequence, lacking_keys, cached_bytes, .. } = visitor;
        let descriptor = held.region.descriptor.clone();
        let role = held.role;
        let complete_epoch =
            if minimum_role == Role::StandIn { held.region.complete_epoch } else { 0 };
        drop(state);
        // Repair, and the second request of a read, name no reader, and are no load of clients.
        let span = builder.get_key_span().filter(|_| reader.is_some());
        let (page_bytes, row_count) = (builder.get_byte_count(), builder.get_entry_count());
        span.iter().for_each(|span| self.record_read(span, query.hashes, page_bytes));
        let (mut page, mut omits_fragments) = builder.finish_limited();
        let requests_caching = plan.as_ref().is_some_and(|plan| plan.requests_caching);
        let shares = plan.as_ref().and_then(|plan| plan.shares);
        let (mut referral, mut requests_confirmation) = (None, false);
        if let Some(((plan, reader), keys)) = plan.zip(reader).zip(span) {
            let (keys, direction) = (rectangle.with_interval(keys), query.direction);
            let recent = RecentReader { reader, keys, direction, page_bytes, row_count, sequence };
            requests_confirmation = requests_caching && !recent.has_large_rows();
            let is_lacking = |x: &&Segment| !content.known_segments.contains(&x.digest);
            let lacking_count = page.segments.iter().filter(is_lacking).count();
            let lacking_bytes = (page_bytes - cached_bytes) / DATA_FRAGMENT_COUNT * lacking_count
                / page.segments.len();
            let slot = (&*descriptor, slot_index.into());
            referral = self.finish_referral(plan, recent, slot, lacking_bytes);
        }
        if referral.as_ref().is_some_and(|referral| referral.forwarding.is_some()) {
            omits_fragments = true;
            for segment in &mut page.segments {
                (segment.fragments, segment.lacking_indexes) = Default::default();
            }
        }
        let free_uplink = fragment_limit.and_then(|_| self.measure_free_uplink());
        let report = fragment_limit.map(|_| SourceReport {
            omits_fragments,
            free_bytes_per_second: free_uplink.map(|(rate, _)| rate),
            is_uplink_busy: free_uplink.is_some_and(|(_, is_busy)| is_busy),
            shares,
            lacking_keys,
            unspared_keys: (self.regions)
                .find_changed_interval(&rectangle.with_interval(page.coverage.clone())),
        });
        let page =
            Some(page).filter(|page| known_page.is_none_or(|known| known != page.compute_digest()));
        Ok(Reply {
            value: PageReply {
                role,
                complete_epoch,
                page,
                requests_caching,
                requests_confirmation,
                referral,
                report,
            },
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
            cache: None,
            cached_writes: &[],
            cached_bytes: 0,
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
