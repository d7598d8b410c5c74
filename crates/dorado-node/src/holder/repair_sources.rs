//! A holder's answers to the repair and the garbage collection of other holders.

use dorado_core::{
    Entry, RangeId, WriteId,
    packing::{MAX_ROW_COUNT, Rows},
    region::Role,
    row::is_referenced,
};

use super::Holder;
use crate::rpc::{
    Outcome, Reply,
    messages::{InspectEntries, ListUnreferencedFragments, UnreferencedFragments},
};

impl Holder {
    pub fn handle_inspect_entries(
        &self,
        range: &RangeId,
        request: InspectEntries,
    ) -> Outcome<Vec<Option<Entry>>> {
        let state = self.regions.state.read();
        let held = state.check_range(range, Role::Synced)?;
        let keys = request.0.0.iter().map(|(key, ())| &**key);
        let mut entries = vec![None; keys.len()];
        let mut sequence = held.sequence;
        self.regions.store.read_rows(keys, |index, row| {
            sequence = sequence.max(row.sequence);
            entries[index] =
                row.entry.filter(|entry| !held.region.descriptor.hides_entry(row.key, entry));
        })?;
        Ok(Reply { value: entries, sequence })
    }

    pub fn handle_list_unreferenced(
        &self,
        range: &RangeId,
        request: ListUnreferencedFragments,
    ) -> Outcome<UnreferencedFragments> {
        let mut unreferenced =
            UnreferencedFragments { remainder: None, fragments: Rows(Vec::new()) };
        if self.regions.get_summary(range, Role::Synced)?.unreferenced_count > 0 {
            let interval = request.0.intersect(&range.rectangle.interval);
            let batch =
                self.regions.select_rows(&range.rectangle.with_interval(interval), |row| {
                    let infos = row
                        .fragments
                        .iter()
                        .filter(|info| !is_referenced(row.entry.as_ref(), info));
                    // Only a row's newest fragments fit in the message. They are the likeliest to commit.
                    let infos = infos.rev().take(MAX_ROW_COUNT / 2);
                    let infos: Vec<_> = infos.map(|info| (info.write_id, info.length)).collect();
                    let byte_count = infos.len() * size_of::<(WriteId, u32)>();
                    (!infos.is_empty()).then_some((infos, byte_count))
                })?;
            unreferenced.remainder = batch.remainder.map(|remainder| remainder.interval);
            for (key, infos) in batch.rows {
                unreferenced.fragments.0.extend(infos.into_iter().map(|info| (key.clone(), info)));
            }
        }
        Ok(Reply { value: unreferenced, sequence: 0 })
    }
}
