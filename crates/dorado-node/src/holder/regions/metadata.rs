//! The names and the version of the peer's metadata records, and the records of its regions.

use bytes::Bytes;
use dorado_core::{Rectangle, Version, WriteId, packing, region::Region};
use dorado_net::{Revocation, SignedPolicy};
use dorado_storage::{
    Loss, Metadata, ROLLBACK_RECORD_NAME, Rollback, Store, StoreError, WriteBatch,
};

use super::{
    archive::{ARCHIVE_RECORD_PREFIX, load_archive, save_archive},
    history::{HISTORY_RECORD_NAME, History},
    migration::{METADATA_VERSION, check_version, decode_archive, decode_region},
    restore::{LINEAGE_RECORD_NAME, Lineage},
};
use crate::{
    metadata_record::decode_record,
    ring::{
        FORMER_HOLDERS_RECORD_NAME, FORMER_WITNESSES_RECORD_NAME, FormerHolders,
        POLICY_RECORD_NAME, REVOCATION_RECORD_PREFIX, RING_RECORD_NAME, SavedState, SavedWitnesses,
        WITNESS_RECORD_NAME,
    },
};

const VERSION_RECORD_NAME: &[u8] = b"version";
pub(super) const REGION_RECORD_PREFIX: &[u8] = b"region/";
/// An empty record that is saved with each region of a later generation than the first. Releases up to d77054e3 did
/// not write it, and purged the tombstones of such a region without archiving them.
const ARCHIVED_PURGES_RECORD_NAME: &[u8] = b"archived-purges";

/// Refuses `metadata` unless this release can read every record that it will use.
pub(super) fn check_metadata(metadata: &Metadata) -> Result<(), StoreError> {
    let version = read_version(metadata)?;
    check_version(version)?;
    // The lost batch may be a migration, which leaves regions of two versions. None of them is used.
    let has_regions = Loss::list_records(metadata)?.iter().all(|(_, loss)| *loss != Loss::Batches);
    for (name, record) in metadata {
        if name.starts_with(REGION_RECORD_PREFIX) && has_regions {
            decode_region(version, name, record)?;
        } else if name.starts_with(REVOCATION_RECORD_PREFIX) {
            decode_record::<Revocation>(name, record)?;
        } else if name == POLICY_RECORD_NAME {
            decode_record::<SignedPolicy>(name, record)?;
        } else if name.starts_with(ARCHIVE_RECORD_PREFIX) {
            decode_archive(name, record)?;
        } else if name == LINEAGE_RECORD_NAME {
            decode_record::<Lineage>(name, record)?;
        } else if name == ROLLBACK_RECORD_NAME {
            decode_record::<Rollback>(name, record)?;
        } else if name == HISTORY_RECORD_NAME {
            decode_record::<History>(name, record)?;
        } else if name == WITNESS_RECORD_NAME {
            decode_record::<SavedWitnesses>(name, record)?;
        } else if name == FORMER_WITNESSES_RECORD_NAME {
            decode_record::<Vec<dorado_core::Contact>>(name, record)?;
        } else if name == FORMER_HOLDERS_RECORD_NAME {
            decode_record::<FormerHolders>(name, record)?;
        } else if name == RING_RECORD_NAME {
            decode_record::<SavedState>(name, record)?;
        }
    }
    Ok(())
}

/// Returns the version of `metadata`, which a new store does not have yet.
pub(super) fn read_version(metadata: &Metadata) -> Result<u32, StoreError> {
    let record = metadata.get(VERSION_RECORD_NAME);
    record.map_or(Ok(METADATA_VERSION), |record| decode_record(VERSION_RECORD_NAME, record))
}

/// Rewrites the metadata of an earlier release in one batch, and records the version in a new store.
pub(super) fn migrate_metadata(store: &Store) -> Result<(), StoreError> {
    let records = Metadata::from_iter(store.list_metadata());
    let (version, mut batch) = (read_version(&records)?, WriteBatch::default());
    let has_archived_purges = records.contains_key(ARCHIVED_PURGES_RECORD_NAME);
    for (name, record) in records.iter().filter(|(name, _)| name.starts_with(REGION_RECORD_PREFIX))
    {
        let (rectangle, region) = decode_region(version, name, record)?;
        let descriptor = &region.descriptor;
        let generation = descriptor.get_generation();
        let sealed = Version { counter: descriptor.counters.sealed, write_id: WriteId(0) };
        let has_unrecorded_purges =
            !has_archived_purges && generation > 0 && !descriptor.is_inherited(sealed);
        if has_unrecorded_purges {
            // A client may have deleted any key that is absent.
            let mut archive = load_archive(store, generation, rectangle.clone())?;
            archive.record_purge(&rectangle.interval);
            save_archive(&mut batch, &archive);
        }
        if has_unrecorded_purges || version != METADATA_VERSION {
            save_region(&mut batch, &rectangle, Some(&region));
        }
    }
    if version != METADATA_VERSION || !records.contains_key(VERSION_RECORD_NAME) {
        batch.put_metadata(VERSION_RECORD_NAME.to_vec(), Some(packing::encode(&METADATA_VERSION)));
    }
    if batch.is_empty() { Ok(()) } else { store.write_batch(batch).map(drop) }
}

/// Returns the name of the record of the region at `rectangle`.
pub fn get_region_record_name(rectangle: &Rectangle) -> Vec<u8> {
    [REGION_RECORD_PREFIX, &packing::encode(&rectangle.get_corner())].concat()
}

/// Returns the record of the region at `rectangle`.
pub fn encode_region(rectangle: &Rectangle, region: &Region) -> Bytes {
    packing::encode(&(rectangle, region))
}

/// Adds the record of the region at `rectangle` to `batch`, or its deletion.
pub(super) fn save_region(batch: &mut WriteBatch, rectangle: &Rectangle, region: Option<&Region>) {
    if region.is_some_and(|region| region.descriptor.get_generation() > 0) {
        batch.put_metadata(ARCHIVED_PURGES_RECORD_NAME.to_vec(), Some(Bytes::new()));
    }
    let record = region.map(|region| encode_region(rectangle, region));
    batch.put_metadata(get_region_record_name(rectangle), record);
}

/// Returns every region in `store`.
pub(super) fn read_regions(store: &Store) -> Result<Vec<(Rectangle, Region)>, StoreError> {
    let records = store.list_metadata().into_iter();
    let records = records.filter(|(name, _)| name.starts_with(REGION_RECORD_PREFIX));
    records.map(|(name, record)| decode_region(METADATA_VERSION, &name, &record)).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use dorado_core::{
        Contact, Descriptor, Entry, Incarnation, PeerId,
        archive::{ArchivedKey, ArchivedReplica},
        purge::PurgeCounters,
    };
    use dorado_runtime::TokioRuntime;
    use dorado_storage::MemoryFileSystem;

    use super::*;
    use crate::holder::regions::archive::list_archives;

    /// Opens a store with a region of generation 1, which has purged `purged_counter_count` counters. Returns true
    /// if an acceptance then writes an archived value of an absent key.
    fn is_value_accepted(is_released_store: bool, purged_counter_count: u64) -> bool {
        let holder = (Contact { id: PeerId([0; 16]), address: ([0; 4], 0).into() }, Incarnation(1));
        let mut descriptor = Descriptor::start_generation(Rectangle::default(), 1, [holder; 14]);
        let purged = descriptor.counters.purged + purged_counter_count;
        descriptor.counters = PurgeCounters { floor: purged, sealed: purged, purged };
        descriptor.has_open_loss = false;
        let store = Store::open(
            Arc::new(MemoryFileSystem::new()),
            Arc::new(TokioRuntime::from_current()),
            Default::default(),
        )
        .unwrap();
        let mut batch = WriteBatch::default();
        let region = Region {
            descriptor: Arc::new(descriptor.clone()),
            synced_mark: None,
            acceptor: Default::default(),
            is_restored: false,
            partial_marks: Vec::new(),
            complete_epoch: 0,
            has_only_copies: false,
        };
        save_region(&mut batch, &Rectangle::default(), Some(&region));
        store.write_batch(batch).unwrap();
        if is_released_store {
            let mut batch = WriteBatch::default();
            batch.put_metadata(ARCHIVED_PURGES_RECORD_NAME.to_vec(), None);
            store.write_batch(batch).unwrap();
        }
        migrate_metadata(&store).unwrap();

        let entry = Some(Entry::new(Version { counter: 1, write_id: WriteId(7) }, Some(b"value")));
        let mut replicas = vec![ArchivedReplica { entry, ..Default::default() }];
        let archives = list_archives(&store).unwrap();
        replicas.extend(archives.iter().map(|archive| archive.create_replica(&"key".into(), None)));
        let key = ArchivedKey {
            replicas: &replicas,
            current: None,
            descriptor: &descriptor,
            accepts_unconfirmed: true,
        };
        key.plan_merge(|_| true).is_some()
    }

    #[tokio::test]
    async fn accepted_archive_of_d77054e3_revives_no_key_that_was_purged_before_the_upgrade() {
        assert!(!is_value_accepted(true, 5), "the key may have been deleted");
        assert!(is_value_accepted(true, 0) && is_value_accepted(false, 5));
    }
}
