//! Write batches, and their translation to log records.
//!
//! Translation changes nothing in the store, so a batch that is invalid or refused has no effect.

use std::collections::BTreeMap;

use bytes::Bytes;
use dorado_core::{FragmentInfo, Key};

use crate::{
    Fragment, Row, StoreError,
    body::{Body, Location, Payload, get_row_bytes},
    codec::compute_checksum,
    error::Result,
    frame::{HEADER_BYTES, Record},
    space::SpaceClass,
};

/// Changes that survive a crash together or not at all, applied in order.
#[derive(Default)]
pub struct WriteBatch {
    pub(crate) rows: Vec<(Key, RowChange)>,
    pub(crate) metadata: Vec<(Vec<u8>, Option<Bytes>)>,
    space_class: SpaceClass,
}

pub(crate) enum RowChange {
    Put(Row),
    /// Moves the fragment at this location to the end of the log, if the row still refers to it.
    Relocate(Location, Bytes),
    /// Adds a fragment whose data is still at this location, in a quarantined log file.
    Reattach(FragmentInfo, Location),
}

impl WriteBatch {
    /// Replaces the row of `key`. A row without entry and fragments is deleted.
    pub fn put_row(&mut self, key: Key, row: Row) {
        self.rows.push((key, RowChange::Put(row)));
    }

    /// Sets or deletes a small named record.
    pub fn put_metadata(&mut self, name: Vec<u8>, value: Option<Bytes>) {
        self.metadata.push((name, value));
    }

    /// Sets the class in which the batch is admitted if it adds fragments or enlarges rows. The default
    /// is [`SpaceClass::Client`]. Any other batch counts as a deletion, or as metadata.
    pub fn set_space_class(&mut self, space_class: SpaceClass) {
        self.space_class = space_class;
    }

    /// Returns true if the batch has no changes.
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.metadata.is_empty()
    }
}

/// The body of a row before a batch, and after it unless the batch leaves the row alone.
pub(crate) struct StagedRow {
    pub old_body: Box<[u8]>,
    pub body: Option<Box<[u8]>>,
}

pub(crate) type StagedRows<'a> = BTreeMap<&'a [u8], StagedRow>;

/// A batch as it is appended to the log.
pub(crate) struct EncodedBatch {
    pub fragments: Vec<Bytes>,
    pub records: Vec<u8>,
    pub class: SpaceClass,
    /// The disk space that the batch needs in the log and in the next flush.
    pub required_bytes: u64,
    /// The log file id and offset of the next large fragment.
    data_position: (u64, u64),
    max_inline_bytes: usize,
}

/// A row with more fragments gets no further inline one, because each change rewrites all of those.
const MAX_INLINE_FRAGMENTS: usize = 3;

impl EncodedBatch {
    /// Encodes `batch`, and sets the new bodies in `rows`, which must have each of its keys.
    pub fn new(
        batch: &WriteBatch,
        rows: &mut StagedRows,
        data_position: (u64, u64),
        max_inline_bytes: usize,
    ) -> Result<EncodedBatch> {
        let mut encoded = EncodedBatch {
            fragments: Vec::new(),
            records: Vec::new(),
            class: if batch.rows.is_empty() { SpaceClass::Metadata } else { SpaceClass::Deletion },
            required_bytes: HEADER_BYTES,
            data_position,
            max_inline_bytes,
        };
        for (key, change) in &batch.rows {
            let row = rows.get_mut(&key[..]).expect("every key of the batch is staged");
            let current = Body::decode(row.body.as_ref().unwrap_or(&row.old_body))?;
            let body = match change {
                RowChange::Put(new_row) => {
                    let body = encoded.encode_put(key, &current, new_row)?;
                    if is_growth(&row.old_body, new_row, &body) {
                        encoded.class = encoded.class.max(batch.space_class);
                    }
                    Some(body)
                }
                RowChange::Relocate(source, data) => encoded.encode_move(current, *source, data),
                RowChange::Reattach(info, location) => {
                    let mut body = current;
                    body.fragments.push((*info, Payload::Logged(*location)));
                    encoded.class = encoded.class.max(batch.space_class);
                    Some(body.encode())
                }
            };
            row.body = body.or(row.body.take());
        }
        rows.retain(|_, row| row.body.as_ref().is_some_and(|body| *body != row.old_body));
        for (key, row) in rows {
            let body = row.body.as_deref().unwrap_or_default();
            Record::Row { key, body }.append_to(&mut encoded.records);
            encoded.required_bytes += get_row_bytes(key, body);
        }
        for (name, value) in &batch.metadata {
            Record::Metadata { name, value: value.as_deref() }.append_to(&mut encoded.records);
            encoded.required_bytes += get_row_bytes(name, value.as_deref().unwrap_or_default());
        }
        encoded.required_bytes += encoded.records.len() as u64;
        Ok(encoded)
    }

    fn encode_put(&mut self, key: &Key, current: &Body, row: &Row) -> Result<Box<[u8]>> {
        let mut body = Body { entry: row.entry, fragments: Vec::new() };
        for Fragment { info, data } in &row.fragments {
            let payload = match data {
                None => find_stored_payload(key, current, info)?,
                Some(data) if data.len() != info.length as usize => {
                    return Err(describe_invalid(key, info, &format!("{} bytes", data.len())));
                }
                Some(data) => {
                    // An empty fragment in the log would share its offset with the next one.
                    if data.is_empty()
                        || data.len() <= self.max_inline_bytes
                            && row.fragments.len() <= MAX_INLINE_FRAGMENTS
                    {
                        Payload::Inline(data)
                    } else {
                        self.add_fragment(data, compute_checksum(data))
                    }
                }
            };
            body.fragments.push((*info, payload));
        }
        Ok(body.encode())
    }

    fn encode_move(&mut self, mut body: Body, source: Location, data: &Bytes) -> Option<Box<[u8]>> {
        let (_, payload) =
            body.fragments.iter_mut().find(|(_, payload)| *payload == Payload::Logged(source))?;
        // Keeping the checksum keeps a corrupt fragment detectable.
        *payload = self.add_fragment(data, source.checksum);
        self.class = self.class.max(SpaceClass::Relocation);
        Some(body.encode())
    }

    fn add_fragment(&mut self, data: &Bytes, checksum: u32) -> Payload<'static> {
        let (log_file_id, offset) = self.data_position;
        self.data_position.1 += data.len() as u64;
        self.required_bytes += data.len() as u64;
        self.fragments.push(data.clone());
        Payload::Logged(Location { log_file_id, offset, checksum })
    }
}

/// Returns true if `row`, encoded as `body`, needs more space than `old_body` for good. A tombstone
/// enlarges a row only until the fragments that it supersedes are released.
fn is_growth(old_body: &[u8], row: &Row, body: &[u8]) -> bool {
    let is_deletion = !old_body.is_empty() && row.entry.is_some_and(|entry| entry.is_tombstone);
    row.fragments.iter().any(|fragment| fragment.data.is_some())
        || body.len() > old_body.len() && !is_deletion
}

fn find_stored_payload<'a>(key: &Key, body: &Body<'a>, info: &FragmentInfo) -> Result<Payload<'a>> {
    let identify = |info: &FragmentInfo| (info.write_id, info.index, info.length);
    let stored = body.fragments.iter().find(|(stored, _)| identify(stored) == identify(info));
    stored.map(|(_, payload)| *payload).ok_or_else(|| describe_invalid(key, info, "no stored data"))
}

fn describe_invalid(key: &Key, info: &FragmentInfo, actual: &str) -> StoreError {
    let FragmentInfo { index, write_id, length, .. } = info;
    StoreError::Io(format!(
        "invalid batch: fragment {index} of write {:016x} of key {key:?} has {actual}, expected \
         {length} bytes",
        write_id.0
    ))
}
