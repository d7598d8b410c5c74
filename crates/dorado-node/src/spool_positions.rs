//! The store's record of how far each upload spool has come. It reveals a spool that alone is rolled back.

use std::collections::BTreeMap;

use crate::{Node, ring::LocalStore};

/// The id of a spool follows, and the record has its position. Both are big-endian.
const RECORD_PREFIX: &[u8] = b"spool-1/";

impl Node {
    /// Returns the last saved position of each spool, by its id.
    pub fn list_spool_positions(&self) -> BTreeMap<u64, u64> {
        let parse_number = |bytes: &[u8]| bytes.try_into().ok().map(u64::from_be_bytes);
        let records = self.supervisor.get_peer().holder.regions.list_records();
        let positions = records.iter().filter_map(|(name, record)| {
            parse_number(name.strip_prefix(RECORD_PREFIX)?).zip(parse_number(record))
        });
        positions.collect()
    }

    /// Returns false if the store is full or has failed.
    pub fn can_save_spool_position(&self) -> bool {
        let regions = &self.supervisor.get_peer().holder.regions;
        !regions.has_failed() && regions.get_usage().repairable_bytes > 0
    }

    /// Writes `position` at once. The output is true once it is durable, and false if the store is full or has failed.
    pub fn save_spool_position(
        &self,
        spool_id: u64,
        position: u64,
    ) -> impl Future<Output = bool> + use<> {
        let regions = self.supervisor.get_peer().holder.regions.clone();
        let name = [RECORD_PREFIX, &spool_id.to_be_bytes()].concat();
        let is_written =
            regions.write_unshown_record(&name, position.to_be_bytes().to_vec().into());
        async move { is_written && regions.wait_for_earlier_writes().await.is_ok() }
    }
}
