//! The record of what a salvage could not recover.
//!
//! It is a metadata record in the same manifest that drops the damaged data, so no crash can leave a
//! store that lacks data and does not say so. It stays until the store's user deletes it, in the
//! batch that acts on it.

use dorado_core::{KeyInterval, packing};
use serde::{Deserialize, Serialize};

use crate::{Metadata, StoreError, error::Result};

const RECORD_PREFIX: &str = "loss/";

/// The changes that a store may have lost, although it had reported them as durable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    /// A key in these intervals may have no row, or an older one. All else is as it was written.
    Rows(Vec<KeyInterval>),
    /// Any row and any metadata record may be absent or older.
    Batches,
}

impl Loss {
    /// Returns the losses in `metadata`, each with the name of its record.
    pub fn list_records(metadata: &Metadata) -> Result<Vec<(Vec<u8>, Loss)>> {
        let records =
            metadata.iter().filter(|(name, _)| name.starts_with(RECORD_PREFIX.as_bytes()));
        let decode_record = |(name, record): (&Vec<u8>, &bytes::Bytes)| {
            let loss = packing::decode(record).map_err(|error| {
                StoreError::UnknownFormat(format!("record \"{}\": {error}", name.escape_ascii()))
            });
            Ok((name.clone(), loss?))
        };
        records.map(decode_record).collect()
    }

    /// The name has a `random_id`, because the log may still have the deletion of an earlier record.
    pub(crate) fn insert_record(&self, metadata: &mut Metadata, random_id: u64) {
        metadata.insert(format!("{RECORD_PREFIX}{random_id:016x}").into(), packing::encode(self));
    }
}
