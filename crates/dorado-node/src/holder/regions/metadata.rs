//! The names and the version of the peer's metadata records, and the records of its regions.

use bytes::Bytes;
use dorado_core::{Rectangle, packing, region::Region};
use dorado_net::{Revocation, SignedPolicy};
use dorado_storage::{
    Loss, Metadata, ROLLBACK_RECORD_NAME, Rollback, Store, StoreError, WriteBatch,
};

use super::{
    archive::ARCHIVE_RECORD_PREFIX,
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
    let records = store.list_metadata();
    let mut batch = WriteBatch::default();
    if let Some((name, record)) = records.iter().find(|(name, _)| name == VERSION_RECORD_NAME) {
        let version = decode_record(name, record)?;
        if version == METADATA_VERSION {
            return Ok(());
        }
        for (name, record) in
            records.iter().filter(|(name, _)| name.starts_with(REGION_RECORD_PREFIX))
        {
            let (rectangle, region) = decode_region(version, name, record)?;
            save_region(&mut batch, &rectangle, Some(&region));
        }
    }
    batch.put_metadata(VERSION_RECORD_NAME.to_vec(), Some(packing::encode(&METADATA_VERSION)));
    store.write_batch(batch).map(drop)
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
    let record = region.map(|region| encode_region(rectangle, region));
    batch.put_metadata(get_region_record_name(rectangle), record);
}

/// Returns every region in `store`.
pub(super) fn read_regions(store: &Store) -> Result<Vec<(Rectangle, Region)>, StoreError> {
    let records = store.list_metadata().into_iter();
    let records = records.filter(|(name, _)| name.starts_with(REGION_RECORD_PREFIX));
    records.map(|(name, record)| decode_region(METADATA_VERSION, &name, &record)).collect()
}
