//! Reads the fragments of many small values as one page.
//!
//! A request that names a key and its write id, with the framing of its answer, is about as long as
//! the fragment of a small reading. A page has only the fragments and a digest for each segment,
//! and this holder has the entries already.

use dorado_core::{
    KeyInterval, packing::MAX_ROW_COUNT, page::PageQuery, quorum::READ_QUORUM,
    read_quorum::PagePurpose,
};

use crate::{
    maintenance::{Maintenance, task::RangeTask},
    quorum::{FragmentSet, PageOptions, QuorumAnswers, collect_answers, is_urgent},
    rpc::Operation,
};

/// Fewer rows are named in a few packets.
const MIN_ROW_COUNT: usize = 128;
/// A page also has the rows between the requested ones. It is read if at most one in this many is such.
const ROWS_PER_UNREQUESTED_ROW: usize = 5;

impl Maintenance {
    /// Adds fragments to `sets`, which are in key order, if they are many and nearly adjacent. The
    /// first `source_count` of `ranked_slots` probably have them.
    pub(super) async fn fetch_block(
        &self,
        task: &RangeTask,
        sets: &mut [FragmentSet],
        ranked_slots: Vec<usize>,
        source_count: usize,
        operation: &Operation,
    ) {
        if sets.len() < MIN_ROW_COUNT || source_count < READ_QUORUM {
            return;
        }
        let interval = KeyInterval::from_key(&sets[0].key)
            .extend(&KeyInterval::from_key(&sets[sets.len() - 1].key));
        let max_value_count = sets.len() + sets.len() / (ROWS_PER_UNREQUESTED_ROW - 1);
        let query = PageQuery {
            value_limit: max_value_count as u32,
            entry_limit: MAX_ROW_COUNT as u32,
            reads_values: true,
            ..self.create_entry_query(task, interval)
        };
        let own_page = self.holder.list_own_page(&task.range, &query).ok();
        if own_page.as_ref().is_none_or(|page| page.coverage != query.interval) {
            return;
        }
        let spare_count = usize::from(source_count > READ_QUORUM && is_urgent(operation.class));
        let options = PageOptions {
            fragment_limit: None,
            spare_count,
            ranked_slots,
            own_page,
            cached: None,
            required_slots: Default::default(),
        };
        let read_page = collect_answers(
            &self.ring,
            &task.route,
            &query,
            PagePurpose::Read,
            options,
            None,
            operation,
        );
        let Ok(Ok(QuorumAnswers { answers, quorum, .. })) = operation.run(read_page).await else {
            return;
        };
        for row in answers.merge_pages(quorum, &query.interval, query.direction) {
            if let Ok(index) = sets.binary_search_by(|set| set.key.cmp(row.key))
                && sets[index].write_id == row.entry.version.write_id
                && sets[index].length > 0
            {
                sets[index] = FragmentSet::from_slices(row.key, row.entry, &row.fragments);
            }
        }
    }
}
