//! The names and the version of the peer's metadata records, and the records of its regions.

use bytes::Bytes;
use dorado_core::{Rectangle, packing, region::Region};
use dorado_net::{Revocation, SignedPolicy};
use dorado_storage::{
    Loss, Metadata, ROLLBACK_RECORD_NAME, Rollback, Store, StoreError, WriteBatch,
};

use super::{
    archive::{ARCHIVE_RECORD_PREFIX, list_archives, load_archive, save_archive},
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
    // A client may have deleted any key of these that is absent.
    let mut purged_archives = if has_archived_purges { Vec::new() } else { list_archives(store)? };
    // A settled counter stands for the purged tombstones only until rows are released.
    purged_archives.retain(|x| {
        x.generation > 0 && x.settled_counter > 0 && x.released.is_some() && x.copy_id.is_none()
    });
    for (name, record) in records.iter().filter(|(name, _)| name.starts_with(REGION_RECORD_PREFIX))
    {
        let (rectangle, region) = decode_region(version, name, record)?;
        let has_unrecorded_purges =
            !has_archived_purges && region.descriptor.may_have_purged_since_first_generation();
        if has_unrecorded_purges {
            let generation = region.descriptor.get_generation();
            purged_archives.push(load_archive(store, generation, rectangle.clone())?);
        }
        if has_unrecorded_purges || version != METADATA_VERSION {
            save_region(&mut batch, &rectangle, Some(&region));
        }
    }
    for mut archive in purged_archives {
        archive.record_purge(&archive.rectangle.interval.clone());
        save_archive(&mut batch, &archive);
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
        Contact, Descriptor, Entry, Incarnation, KeyInterval, PeerId, Version, WriteId,
        archive::{Archive, ArchivedKey, ArchivedReplica},
        loss::ClosedLoss,
        purge::PurgeCounters,
    };
    use dorado_runtime::TokioRuntime;
    use dorado_storage::MemoryFileSystem;

    use super::*;

    /// Returns the descriptor of `generation` after its loss is closed, and `purged_counter_count` counters are purged.
    fn create_descriptor(generation: u32, purged_counter_count: u64) -> Descriptor {
        let holder = (Contact { id: PeerId([0; 16]), address: ([0; 4], 0).into() }, Incarnation(1));
        let descriptor =
            Descriptor::start_generation(Rectangle::default(), generation, [holder; 14]);
        let purged = descriptor.counters.purged + purged_counter_count;
        Descriptor {
            counters: PurgeCounters { floor: purged, sealed: purged, purged },
            has_open_loss: false,
            closed_losses: vec![ClosedLoss {
                interval: KeyInterval::default(),
                unix_time_s: generation,
            }],
            ..descriptor
        }
    }

    /// Opens a store with a region of `descriptor`, and with `archive`. Returns true if an acceptance then writes
    /// a value of generation 0 to an absent key.
    fn is_value_accepted(
        is_released_store: bool,
        descriptor: &Descriptor,
        archive: Option<Archive>,
    ) -> bool {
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
        archive.iter().for_each(|archive| save_archive(&mut batch, archive));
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
            descriptor,
            accepts_unconfirmed: true,
        };
        key.plan_merge(|_| true).is_some()
    }

    #[tokio::test]
    async fn accepted_archive_of_d77054e3_revives_no_key_that_was_purged_before_the_upgrade() {
        let descriptor = create_descriptor(1, 5);
        assert!(!is_value_accepted(true, &descriptor, None), "the key may have been deleted");
        assert!(is_value_accepted(true, &create_descriptor(1, 0), None));
        assert!(is_value_accepted(false, &descriptor, None));
    }

    #[tokio::test]
    async fn key_that_d77054e3_purged_in_an_intermediate_generation_is_not_revived() {
        let (intermediate, declared) = (create_descriptor(1, 5), create_descriptor(2, 0));
        let mut accepted = declared.clone();
        accepted.closed_losses.extend_from_slice(&intermediate.closed_losses);
        let mut continued = declared.clone();
        continued.counters.purged = intermediate.counters.purged;
        let settled_counter = intermediate.counters.purged;
        let released = Some((KeyInterval::default(), 2));
        let archive = Archive { generation: 1, settled_counter, released, ..Archive::default() };
        let cases = [(&accepted, None), (&continued, None), (&declared, Some(archive))];
        let results =
            cases.map(|(descriptor, archive)| is_value_accepted(true, descriptor, archive));
        assert_eq!(results, [false; 3]);
        assert!(is_value_accepted(true, &declared, None));
    }
}
