//! A holder's answers to the repair and the garbage collection of other holders.

use bytes::Bytes;
use dorado_core::{
    Entry, RangeId, SlotSet, WriteId,
    erasure::compute_share,
    packing::{MAX_ROW_COUNT, Rows},
    quorum::SLOT_COUNT,
    region::Role,
    row::{find_fragment, is_referenced},
};
use dorado_net::MAX_MESSAGE_BYTES;

use super::{Holder, Outcome, Reply, read_intact_fragment};
use crate::{
    peer::Peer,
    rpc::messages::{
        FetchShares, InspectEntries, ListFragments, ListLooseFragments, LooseFragments, Refusal,
    },
};

impl Peer {
    pub fn handle_inspect_entries(
        &self,
        range: &RangeId,
        request: InspectEntries,
    ) -> Outcome<Vec<Option<Entry>>> {
        let state = self.holder.state.read();
        let held = state.check_range(range, Role::Synced)?;
        let keys = request.0.0.iter().map(|(key, ())| &**key);
        let (mut entries, mut sequence) = (vec![None; keys.len()], held.sequence);
        self.holder.store.read_rows(keys, |index, row| {
            sequence = sequence.max(row.sequence);
            entries[index] =
                row.entry.filter(|entry| !held.region.descriptor.counters.is_purged(entry));
        })?;
        Ok(Reply { value: entries, sequence })
    }
}

impl Holder {
    pub fn handle_fetch_shares(&self, request: FetchShares) -> Result<Vec<Bytes>, Refusal> {
        let FetchShares { writes: Rows(writes), helper_index, lost_index } = request;
        let mut shares = vec![Bytes::new(); writes.len()];
        let mut byte_count = 0;
        self.store.read_rows(writes.iter().map(|(key, _)| &**key), |row_index, row| {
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
        let ListFragments(Rows(writes)) = request;
        let mut fragment_indexes = vec![SlotSet::EMPTY; writes.len()];
        self.store.read_rows(writes.iter().map(|(key, _)| &**key), |row_index, row| {
            for (position, info) in row.fragments.iter().enumerate() {
                if info.write_id == writes[row_index].1
                    && read_intact_fragment(row, position).is_some()
                {
                    fragment_indexes[row_index].insert(usize::from(info.index) % SLOT_COUNT);
                }
            }
        })?;
        Ok(fragment_indexes)
    }

    pub fn handle_list_loose(
        &self,
        range: &RangeId,
        request: ListLooseFragments,
    ) -> Outcome<LooseFragments> {
        let mut loose = LooseFragments { remainder: None, fragments: Rows(Vec::new()) };
        if self.get_summary(range, Role::Synced)?.loose_count > 0 {
            let interval = request.0.intersect(&range.rectangle.interval);
            let batch = self.select_rows(&range.rectangle.with_interval(interval), |row| {
                let infos =
                    row.fragments.iter().filter(|info| !is_referenced(row.entry.as_ref(), info));
                // Only a row's newest fragments fit in the message. They are the likeliest to commit.
                let infos = infos.rev().take(MAX_ROW_COUNT / 2);
                let infos: Vec<_> = infos.map(|info| (info.write_id, info.length)).collect();
                let byte_count = infos.len() * size_of::<(WriteId, u32)>();
                (!infos.is_empty()).then_some((infos, byte_count))
            })?;
            loose.remainder = batch.remainder.map(|remainder| remainder.interval);
            for (key, infos) in batch.rows {
                loose.fragments.0.extend(infos.into_iter().map(|info| (key.clone(), info)));
            }
        }
        Ok(Reply { value: loose, sequence: 0 })
    }
}
