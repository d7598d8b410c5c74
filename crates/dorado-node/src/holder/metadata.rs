//! The version of the peer's metadata records, and the records of its regions.

use dorado_core::{Rectangle, packing, region::Region};
use dorado_storage::{Store, StoreError, WriteBatch};
use serde::de::DeserializeOwned;

/// The version of every metadata record that the peer keeps in its store.
const METADATA_VERSION: u32 = 2;
const VERSION_RECORD_NAME: &[u8] = b"version";
const REGION_RECORD_PREFIX: &[u8] = b"region/";

/// Decodes the metadata record `name`. It has passed its checksum, so a record that does not decode
/// is not damaged: another release wrote it.
pub fn decode_record<T: DeserializeOwned>(name: &[u8], record: &[u8]) -> Result<T, StoreError> {
    packing::decode(record).map_err(|error| {
        StoreError::UnknownFormat(format!("metadata record \"{}\": {error}", name.escape_ascii()))
    })
}

/// Refuses a store with metadata of another version, and records the version in a new one.
pub(super) fn check_metadata_version(store: &Store) -> Result<(), StoreError> {
    let Some((name, record)) =
        store.list_metadata().into_iter().find(|(name, _)| name == VERSION_RECORD_NAME)
    else {
        let mut batch = WriteBatch::default();
        batch.put_metadata(VERSION_RECORD_NAME.to_vec(), Some(packing::encode(&METADATA_VERSION)));
        return store.write_batch(batch).map(drop);
    };
    match decode_record(&name, &record)? {
        METADATA_VERSION => Ok(()),
        version => Err(StoreError::UnknownFormat(format!(
            "peer metadata has version {version}, this release reads version {METADATA_VERSION}"
        ))),
    }
}

/// Returns the name of the record of the region at `rectangle`.
pub fn get_region_record_name(rectangle: &Rectangle) -> Vec<u8> {
    [REGION_RECORD_PREFIX, &packing::encode(&rectangle.get_corner())].concat()
}

/// Adds the record of the region at `rectangle` to `batch`, or its deletion.
pub(super) fn save_region(batch: &mut WriteBatch, rectangle: &Rectangle, region: Option<&Region>) {
    let record = region.map(|region| packing::encode(&(rectangle, region)));
    batch.put_metadata(get_region_record_name(rectangle), record);
}

/// Returns every region in `store`.
pub(super) fn read_regions(store: &Store) -> Result<Vec<(Rectangle, Region)>, StoreError> {
    let records = store.list_metadata().into_iter();
    let records = records.filter(|(name, _)| name.starts_with(REGION_RECORD_PREFIX));
    records.map(|(name, record)| decode_record(&name, &record)).collect()
}
