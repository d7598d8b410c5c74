//! Moves the archived readings that uploads have displaced. [`dorado_core::displaced_readings`] has the rules.

use dorado_core::{
    Entry, Key,
    archive::ArchivedKey,
    erasure::Decoder,
    reading_key::{MAX_READINGS_PER_TIME, shift_reading_key},
};

use super::{
    Recovery,
    archive_inventory::{ArchiveInventory, ArchiveSources},
};
use crate::{
    Condition, RequestError, Write, WriteRequest,
    coordinator::{Authority, KeyContent},
    rpc::messages::ArchivedWriteName,
};

impl Recovery {
    /// Moves the displaced values of `key`, and deletes its archived writes of their generations. Returns
    /// the number of those writes.
    pub(super) async fn move_displaced_readings(
        &self,
        (sources, inventory): (&ArchiveSources, &ArchiveInventory),
        key: &Key,
        archived: ArchivedKey<'_>,
        authority: &Authority,
    ) -> Result<usize, RequestError> {
        let mut generations = Vec::new();
        for (generation, entry) in archived.list_displaced_writes() {
            if self.move_reading(inventory, key, &archived, entry, authority).await? {
                generations.push(generation);
            }
        }
        if generations.is_empty() {
            return Ok(0);
        }
        let closed_generation = archived.descriptor.get_generation();
        let writes = archived.classify_writes().into_iter();
        let names = Vec::from_iter(writes.filter(|write| generations.contains(&write.0)).map(
            |(generation, Entry { version, .. }, _)| ArchivedWriteName {
                key: key.clone(),
                generation,
                version,
                closed_generation,
            },
        ));
        let write_count = names.len();
        self.delete_archived_writes(sources, names).await.map(|()| write_count)
    }

    /// Returns true once a key near `key` has the value of `entry`. Repeating it writes no second copy.
    async fn move_reading(
        &self,
        inventory: &ArchiveInventory,
        key: &Key,
        archived: &ArchivedKey<'_>,
        entry: Entry,
        authority: &Authority,
    ) -> Result<bool, RequestError> {
        let offsets = 1 - MAX_READINGS_PER_TIME..MAX_READINGS_PER_TIME;
        let keys = Vec::from_iter(offsets.filter_map(|offset| shift_reading_key(key, offset)));
        let Some(value) = inventory.decode_value(&mut Decoder::default(), key, &entry) else {
            return Ok(false);
        };
        let next_index = keys.partition_point(|other| other <= key);
        for _ in 0..MAX_READINGS_PER_TIME {
            let bases = self.coordinator.read_bases(&keys, self.timeout).await?;
            let states = Vec::from_iter(bases.iter().map(|base| (base.entry, base.purged_counter)));
            let is_copy = |other: Entry| other.is_upload() && other.value_hash == entry.value_hash;
            if let Some(index) = states.iter().position(|(other, _)| other.is_some_and(is_copy)) {
                let read =
                    self.coordinator.read_key(&keys[index], KeyContent::StoredValue, self.timeout);
                return Ok(read.await.is_ok_and(|page| page.missing.is_empty()));
            }
            let Some(offset) = archived.select_destination(&states[next_index..]) else { break };
            let index = next_index + offset;
            let write = Write { key: keys[index].clone(), value: Some(value.clone()) };
            let request =
                WriteRequest { write, condition: Condition::HasBase(bases[index].version) };
            let approve = async |_| true;
            match self.coordinator.write_upload(request, approve, authority, self.timeout).await {
                Err(RequestError::ConditionFailed { .. }) => {}
                // In a full network, merging the later pages frees space for another run.
                Err(
                    RequestError::Unavailable(_)
                    | RequestError::Backlogged
                    | RequestError::Overloaded(_),
                ) => break,
                result => return result.map(|_| true),
            }
        }
        Ok(false)
    }
}
