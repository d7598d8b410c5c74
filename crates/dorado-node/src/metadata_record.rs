//! Reads the records that the ring and the holder keep in the metadata of the store.

use bytes::Bytes;
use dorado_core::packing;
use dorado_storage::StoreError;
use serde::de::DeserializeOwned;

/// Decodes the metadata record `name`. It has passed its checksum, so a record that does not decode
/// is not damaged: another release wrote it.
pub fn decode_record<T: DeserializeOwned>(name: &[u8], record: &[u8]) -> Result<T, StoreError> {
    packing::decode(record).map_err(|error| {
        StoreError::UnknownFormat(format!("metadata record \"{}\": {error}", name.escape_ascii()))
    })
}

/// Returns the record `name`, if it is among `records`.
pub fn find_record<T: DeserializeOwned>(
    records: &[(Vec<u8>, Bytes)],
    name: &[u8],
) -> Result<Option<T>, StoreError> {
    let record = records.iter().find(|(found, _)| found == name);
    record.map(|(_, record)| decode_record(name, record)).transpose()
}
