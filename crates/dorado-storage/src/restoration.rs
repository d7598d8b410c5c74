//! Returns the fragments of [quarantined](crate::quarantine) files to the rows, and releases those files.
//!
//! Only fragments return. An entry could undo a delete whose tombstone is purged, whereas a fragment has no
//! effect without an entry of its write. A log file that is wholly readable keeps its fragments, and the rows
//! refer to them again. That needs almost no space, which repair may have taken in the meantime.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use dorado_core::{FragmentInfo, Key};

use crate::{
    Fragment, SpaceClass, Store, StoreError, WriteBatch,
    batch::RowChange,
    body::{Body, Location, Payload},
    codec::compute_checksum,
    error::{Result, catch_damage},
    files::FileId,
    frame::{Header, Record},
    quarantine::QuarantinedFile,
    replay::replay_intact_frames,
    table_repair::visit_leading_rows,
};

/// Followed by the name of a file that had read errors at its last restoration. The value is the number of
/// fragments that were intact then, as a little-endian u64.
const RESTORED_RECORD_PREFIX: &str = "restored-1/";
/// An upper bound on the bytes of a row, apart from its key and the data of its fragments.
const ROW_OVERHEAD_BYTES: usize = 128;

/// An intact fragment in a quarantined file.
struct FoundFragment {
    info: FragmentInfo,
    data: Bytes,
    location: Option<Location>,
}

type FoundFragments = BTreeMap<Key, Vec<FoundFragment>>;

/// What a quarantined file can add to the store.
#[derive(Default)]
struct Restoration {
    /// The fragments that the rows lack.
    lacking: FoundFragments,
    intact_count: u64,
    /// True if the file was read and parsed without an error, so that it can have nothing else.
    is_complete: bool,
}

impl Restoration {
    fn list_lacking(&self) -> impl Iterator<Item = (&Key, &FoundFragment)> {
        self.lacking.iter().flat_map(|(key, found)| found.iter().map(move |found| (key, found)))
    }

    /// A file that still has read errors may soon have more, so its fragments are copied out of it.
    fn get_kept_location(&self, fragment: &FoundFragment) -> Option<Location> {
        fragment.location.filter(|_| self.is_complete)
    }

    /// A complete file is released afterwards, so its restoration only moves data.
    fn get_space_class(&self) -> SpaceClass {
        if self.is_complete { SpaceClass::Relocation } else { SpaceClass::Repair }
    }

    /// A row takes space in the log and in a table, and so does an inline fragment.
    fn estimate_required_bytes(&self) -> u64 {
        let measure_fragment = |(key, fragment): (&Key, &FoundFragment)| {
            let is_copied = self.get_kept_location(fragment).is_none();
            key.len() + ROW_OVERHEAD_BYTES + if is_copied { fragment.data.len() } else { 0 }
        };
        2 * self.list_lacking().map(measure_fragment).sum::<usize>() as u64
    }
}

fn get_restored_record_name(file: &QuarantinedFile) -> Vec<u8> {
    format!("{RESTORED_RECORD_PREFIX}{}", file.name).into()
}

fn is_same_fragment(left: &FragmentInfo, right: &FragmentInfo) -> bool {
    (left.write_id, left.index) == (right.write_id, right.index)
}

/// Returns the intact fragments whose data is in the `contents` of the file `id`, or `None` if `contents`
/// are not recognized as such a file.
fn extract_fragments(id: FileId, contents: &Bytes) -> Result<Option<FoundFragments>> {
    let mut rows = FoundFragments::new();
    let mut has_row = false;
    let mut add_row = |key: &[u8], body: &[u8]| {
        has_row = true;
        for (info, payload) in Body::decode(body)?.fragments {
            let (data, location) = match payload {
                Payload::Inline(data) => (Bytes::copy_from_slice(data), None),
                Payload::Logged(location) => {
                    let data = (contents.get(location.offset as usize..))
                        .filter(|_| FileId::LogFile(location.log_file_id) == id)
                        .and_then(|rest| rest.get(..info.length as usize))
                        .filter(|data| compute_checksum(data) == location.checksum);
                    let Some(data) = data else { continue };
                    (contents.slice_ref(data), Some(location))
                }
            };
            let fragments = rows.entry(key.into()).or_default();
            fragments.retain(|earlier| !is_same_fragment(&earlier.info, &info));
            fragments.push(FoundFragment { info, data, location });
        }
        Ok(())
    };
    let is_recognized = match id {
        FileId::Table(table_id) => {
            visit_leading_rows(table_id, contents, &mut add_row)?;
            has_row
        }
        FileId::LogFile(log_file_id) => {
            // The manifest has another salt if a salvage could read neither it nor any log file.
            let salt = (0..contents.len()).find_map(|offset| {
                Header::recover_salt(&contents[offset..], log_file_id, offset as u64)
            });
            if let Some(salt) = salt {
                replay_intact_frames(contents, salt, log_file_id, &mut |record| match record {
                    Record::Row { key, body } => add_row(key, body),
                    Record::Metadata { .. } => Ok(()),
                })?;
            }
            salt.is_some()
        }
    };
    Ok((is_recognized || contents.is_empty()).then_some(rows))
}

impl Store {
    fn plan_restoration(&self, file: &QuarantinedFile) -> Result<Restoration> {
        let files = &self.engine.files;
        if !files.list_files()?.contains_key(&file.name) {
            return Ok(Restoration { is_complete: true, ..Restoration::default() });
        }
        let contents = files.read_partially_by_name(&file.name)?;
        let Some(found) = extract_fragments(file.id, &contents.bytes.into())? else {
            return Ok(Restoration::default());
        };
        let is_complete = contents.is_complete;
        let mut restoration = Restoration { is_complete, ..Restoration::default() };
        for (key, mut fragments) in found {
            restoration.intact_count += fragments.len() as u64;
            let row = self.read_row(&key, |row| row.to_row())?.unwrap_or_default();
            // A file with a bad sector is read repeatedly, so its garbage must not return.
            fragments.retain(|FoundFragment { info, .. }| {
                let is_current =
                    row.entry.is_some_and(|entry| entry.version.write_id == info.write_id);
                (is_current || is_complete)
                    && row.fragments.iter().all(|stored| !is_same_fragment(&stored.info, info))
            });
            if !fragments.is_empty() {
                restoration.lacking.insert(key, fragments);
            }
        }
        Ok(restoration)
    }

    fn get_restored_count(&self, file: &QuarantinedFile) -> Option<u64> {
        let state = self.engine.state.read();
        let record = state.metadata.get(&get_restored_record_name(file))?;
        Some(u64::from_le_bytes(*record.first_chunk()?))
    }

    fn end_quarantine(&self, file: &QuarantinedFile) -> Result<()> {
        if self.get_restored_count(file).is_some() {
            let mut batch = WriteBatch::default();
            batch.put_metadata(get_restored_record_name(file), None);
            self.write_batch(batch)?;
        }
        self.release_file(file)
    }

    fn has_space_for(&self, restoration: &Restoration) -> Result<bool> {
        let available_bytes = self.engine.files.get_available_bytes()?;
        let state = self.engine.state.read();
        let space = self.engine.measure_space(&state, &self.engine.log.lock());
        let free_bytes = space.get_free_bytes(restoration.get_space_class(), available_bytes);
        Ok(free_bytes >= restoration.estimate_required_bytes())
    }

    /// Reads the quarantined files on the calling thread. Returns true if one has fragments for
    /// [`Store::restore_quarantined_fragments`], and the store has space for them. Releases each other file
    /// that is readable again and has none, or whose quarantine is older than `max_age`.
    ///
    /// The owner may delete a restored fragment again, unless `is_retained` accepts its key and index. So a
    /// file with a permanent read error counts for other fragments only when more of it has become readable.
    pub fn check_quarantine(
        &self,
        max_age: Duration,
        is_retained: impl Fn(&Key, u8) -> bool,
    ) -> Result<bool> {
        let mut can_restore = false;
        for file in self.list_quarantined_files()? {
            let Ok(restoration) = catch_damage(self.plan_restoration(&file))? else { continue };
            let age = self.engine.runtime.get_unix_time().saturating_sub(file.start_unix_time);
            let is_new = restoration.is_complete
                || Some(restoration.intact_count) > self.get_restored_count(&file);
            let is_due = (restoration.list_lacking())
                .any(|(key, fragment)| is_new || is_retained(key, fragment.info.index));
            if is_due && self.has_space_for(&restoration)? {
                can_restore = true;
            } else if restoration.is_complete && !is_due || age >= max_age {
                self.end_quarantine(&file)?;
            }
        }
        Ok(can_restore)
    }

    fn create_restoration_batch(
        &self,
        file: &QuarantinedFile,
        restoration: &Restoration,
    ) -> Result<WriteBatch> {
        let mut batch = WriteBatch::default();
        batch.set_space_class(restoration.get_space_class());
        for (key, fragments) in &restoration.lacking {
            let mut row = self.read_row(key, |row| row.to_row())?.unwrap_or_default();
            let mut reattachments = Vec::new();
            for fragment @ FoundFragment { info, data, .. } in fragments {
                match restoration.get_kept_location(fragment) {
                    Some(location) => reattachments.push(RowChange::Reattach(*info, location)),
                    None => row.fragments.push(Fragment { info: *info, data: Some(data.clone()) }),
                }
            }
            batch.put_row(key.clone(), row);
            batch.rows.extend(reattachments.into_iter().map(|change| (key.clone(), change)));
        }
        if !restoration.is_complete && !restoration.lacking.is_empty() {
            let count = Some(restoration.intact_count).max(self.get_restored_count(file));
            let record = count.map(|count| count.to_le_bytes().to_vec().into());
            batch.put_metadata(get_restored_record_name(file), record);
        }
        Ok(batch)
    }

    /// Adds to the rows the readable fragments of each quarantined file for which there is space, and
    /// releases it if it had no read error. Nothing else may write rows meanwhile. Returns the number of
    /// changed rows.
    pub async fn restore_quarantined_fragments(&self) -> Result<usize> {
        let mut row_count = 0;
        for file in self.list_quarantined_files()? {
            let (store, planned_file) = (self.clone(), file.clone());
            let plan = move || {
                let restoration = store.plan_restoration(&planned_file)?;
                Ok((store.create_restoration_batch(&planned_file, &restoration)?, restoration))
            };
            let (batch, restoration) = self.engine.runtime.run_blocking(plan).await?;
            match self.write_batch(batch) {
                Err(StoreError::Full(_)) => continue,
                sequence => self.wait_until_durable(sequence?).await?,
            }
            row_count += restoration.lacking.len();
            if restoration.is_complete {
                self.end_quarantine(&file)?;
            }
        }
        Ok(row_count)
    }
}
