//! Keeps the summary of each region in the store, so that a start need not read the rows.
//!
//! Every batch that changes rows also has their region's new summary. A record is only a cache: a
//! region without one that decodes is summarized from its rows, and a salvage deletes them all.

use std::collections::BTreeMap;

use bytes::Bytes;
use dorado_core::{Rectangle, packing, row::RegionSummary};
use dorado_storage::{Store, WriteBatch};

const SUMMARY_RECORD_PREFIX: &[u8] = b"summary/";

fn get_record_name(rectangle: &Rectangle) -> Vec<u8> {
    [SUMMARY_RECORD_PREFIX, &packing::encode(&rectangle.get_corner())].concat()
}

/// Adds the summary of the region at `rectangle` to `batch`, or its deletion.
pub(super) fn save_summary(
    batch: &mut WriteBatch,
    rectangle: &Rectangle,
    summary: Option<&RegionSummary>,
) {
    batch.put_metadata(get_record_name(rectangle), summary.map(packing::encode));
}

pub(super) struct SavedSummaries(BTreeMap<Vec<u8>, Bytes>);

impl SavedSummaries {
    pub fn load(store: &Store) -> SavedSummaries {
        let records = store.list_metadata().into_iter();
        SavedSummaries(
            records.filter(|(name, _)| name.starts_with(SUMMARY_RECORD_PREFIX)).collect(),
        )
    }

    pub fn find_summary(&self, rectangle: &Rectangle) -> Option<RegionSummary> {
        packing::decode(self.0.get(&get_record_name(rectangle))?).ok()
    }

    /// Adds the deletion of every summary to `batch`.
    pub fn delete_records(self, batch: &mut WriteBatch) {
        self.0.into_keys().for_each(|name| batch.put_metadata(name, None));
    }
}
