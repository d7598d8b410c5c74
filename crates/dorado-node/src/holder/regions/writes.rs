//! Adds fragments and entries to a region.

use dorado_core::{Entry, Epoch, Key, RangeId, region::Role};

use super::RegionStore;
use crate::rpc::{Outcome, messages::PutFragments};

impl RegionStore {
    pub fn put_fragments(
        &self,
        range: &RangeId,
        request: PutFragments,
        stored_epoch: Epoch,
    ) -> Outcome<()> {
        self.edit_rows(
            range,
            Role::Unsynced,
            &request.0.0,
            &|transaction, key, (write_id, data)| {
                transaction.add_fragment(key, *write_id, data.clone(), stored_epoch).map(drop)
            },
        )
    }

    pub fn commit_entries(
        &self,
        range: &RangeId,
        minimum_role: Role,
        entries: Vec<(Key, Entry)>,
    ) -> Outcome<()> {
        self.edit_rows(range, minimum_role, &entries, &|transaction, key, entry| {
            transaction.edit_row(key).map(|row| row.commit_entry(*entry))
        })
    }
}
