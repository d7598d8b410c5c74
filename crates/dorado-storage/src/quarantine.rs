//! Keeps the files with a read error, because the error may end.
//!
//! A salvage renames such a table before it replaces it. A log file keeps its name, since rows may still
//! refer to it, and a metadata record prevents its removal. That record is durable no later than the
//! change that drops the references. The frames of a log file name the key of each of its fragments, so
//! either kind of file can be read without any other.
//!
//! Only fragments return to the rows. An entry could undo a delete whose tombstone is purged, whereas a
//! fragment has no effect without an entry of its write.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use bytes::Bytes;
use dorado_core::{FragmentInfo, Key};

use crate::{
    Fragment, Metadata, Row, SpaceClass, Store, WriteBatch,
    body::{Body, Payload},
    codec::compute_checksum,
    error::{IoContext, Result, catch_damage},
    files::{FileId, Files, Listing},
    frame::Record,
    manifest::Manifest,
    replay::replay_intact_frames,
    table_repair::visit_leading_rows,
};

/// Followed by the name of a log file. The value is the Unix time in milliseconds, as a little-endian u64.
const RECORD_PREFIX: &str = "quarantine-1/";
/// Follows the name of a table, a dot, and the Unix time in milliseconds.
const TABLE_SUFFIX: &str = ".quarantine";

/// What a salvage does if a read error would make it drop data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadErrorPolicy {
    /// It fails with [`StoreError::Unreadable`](crate::StoreError::Unreadable), and changes nothing.
    Refuse,
    /// It continues, and keeps the affected files for [`Store::restore_quarantined_fragments`].
    Quarantine,
}

#[derive(Clone)]
struct QuarantinedFile {
    id: FileId,
    name: String,
    start_unix_time: Duration,
}

/// What a quarantined file can add to the store.
struct Restoration {
    /// The current rows, with the fragments that they lack.
    rows: Vec<(Key, Row)>,
    /// True if the file had no read error.
    is_complete: bool,
}

fn get_record_name(log_file_id: u64) -> Vec<u8> {
    format!("{RECORD_PREFIX}{}", FileId::LogFile(log_file_id)).into()
}

/// Returns the name and the value of the record that quarantines a log file.
pub fn create_record(log_file_id: u64, unix_time: Duration) -> (Vec<u8>, Bytes) {
    let value = (unix_time.as_millis() as u64).to_le_bytes();
    (get_record_name(log_file_id), value.to_vec().into())
}

pub fn is_log_file_quarantined(metadata: &Metadata, log_file_id: u64) -> bool {
    metadata.contains_key(&get_record_name(log_file_id))
}

pub fn has_quarantined_table(listing: &Listing) -> bool {
    list_tables(listing).next().is_some()
}

/// Durably renames a table. With `replacement`, a table with those contents takes its name.
pub fn quarantine_table(
    files: &Files,
    table_id: u64,
    replacement: Option<&[u8]>,
    unix_time: Duration,
) -> Result<()> {
    let id = FileId::Table(table_id);
    if let Some(contents) = replacement {
        let file = files.file_system.create_file(&format!("{id}.tmp")).add_context("create", id)?;
        file.write_at(0, contents).add_context("write", id)?;
        files.sync_file(id, &*file)?;
    } else {
        files.remove_file_by_name(&format!("{id}.tmp"))?;
    }
    files.sync_directory()?;
    let name = format!("{id}.{}{TABLE_SUFFIX}", unix_time.as_millis());
    files.file_system.rename_file(&id.to_string(), &name).add_context("rename", id)?;
    files.close_all_files();
    files.sync_directory()?;
    finish_replacements(files)
}

/// Gives each replacement the name of its table, if [`quarantine_table`] has already renamed that.
pub fn finish_replacements(files: &Files) -> Result<()> {
    let listing = files.list_files()?;
    for id in list_tables(&listing).map(|file| file.id).collect::<BTreeSet<_>>() {
        let (name, temporary_name) = (id.to_string(), format!("{id}.tmp"));
        if listing.contains_key(&temporary_name) && !listing.contains_key(&name) {
            files.file_system.rename_file(&temporary_name, &name).add_context("rename", id)?;
            files.sync_directory()?;
        }
    }
    Ok(())
}

fn list_tables(listing: &Listing) -> impl Iterator<Item = QuarantinedFile> {
    listing.keys().filter_map(|name| {
        let (table_name, time_ms) = name.strip_suffix(TABLE_SUFFIX)?.rsplit_once('.')?;
        let id = FileId::parse_name(table_name)?;
        let start_unix_time = Duration::from_millis(time_ms.parse().ok()?);
        Some(QuarantinedFile { id, name: name.clone(), start_unix_time })
    })
}

fn list_log_files(metadata: &Metadata) -> impl Iterator<Item = QuarantinedFile> {
    metadata.iter().filter_map(|(record_name, value)| {
        let name = str::from_utf8(record_name.strip_prefix(RECORD_PREFIX.as_bytes())?).ok()?;
        let start_unix_time = Duration::from_millis(u64::from_le_bytes(*value.first_chunk()?));
        Some(QuarantinedFile { id: FileId::parse_name(name)?, name: name.into(), start_unix_time })
    })
}

fn is_same_fragment(left: &FragmentInfo, right: &FragmentInfo) -> bool {
    (left.write_id, left.index) == (right.write_id, right.index)
}

/// Returns the intact fragments whose data is in the `contents` of the file `id`.
fn extract_fragments(
    files: &Files,
    id: FileId,
    contents: &[u8],
) -> Result<BTreeMap<Key, Vec<Fragment>>> {
    let mut rows = BTreeMap::<Key, Vec<Fragment>>::new();
    let mut add_row = |key: &[u8], body: &[u8]| {
        for (info, payload) in Body::decode(body)?.fragments {
            let data = match payload {
                Payload::Inline(data) => Some(data),
                Payload::Logged(location) if FileId::LogFile(location.log_file_id) != id => None,
                Payload::Logged(location) => (contents.get(location.offset as usize..))
                    .and_then(|rest| rest.get(..info.length as usize))
                    .filter(|data| compute_checksum(data) == location.checksum),
            };
            let Some(data) = data else { continue };
            let fragments = rows.entry(key.into()).or_default();
            fragments.retain(|earlier| !is_same_fragment(&earlier.info, &info));
            fragments.push(Fragment { info, data: Some(Bytes::copy_from_slice(data)) });
        }
        Ok(())
    };
    match id {
        FileId::Table(table_id) => visit_leading_rows(table_id, contents, &mut add_row)?,
        FileId::LogFile(log_file_id) => {
            let salt = Manifest::decode(&files.read_manifest()?)?.salt;
            replay_intact_frames(contents, salt, log_file_id, &mut |record| match record {
                Record::Row { key, body } => add_row(key, body),
                Record::Metadata { .. } => Ok(()),
            })?
        }
    }
    Ok(rows)
}

impl Store {
    fn list_quarantined_files(&self) -> Result<Vec<QuarantinedFile>> {
        let listing = self.engine.files.list_files()?;
        let state = self.engine.state.read();
        Ok(list_tables(&listing).chain(list_log_files(&state.metadata)).collect())
    }

    /// Returns true if a file may be quarantined. It does not access the disk.
    pub fn may_have_quarantined_files(&self) -> bool {
        self.had_quarantined_table
            || list_log_files(&self.engine.state.read().metadata).next().is_some()
    }

    /// Quarantines with `batch` each log file with a read error, since it may drop fragments of those.
    pub(crate) fn add_quarantine_records(&self, batch: &mut WriteBatch) {
        for name in self.engine.files.list_unreadable_names() {
            if let Some(FileId::LogFile(id)) = FileId::parse_name(&name)
                && !batch.rows.is_empty()
                && !is_log_file_quarantined(&self.engine.state.read().metadata, id)
            {
                let (name, value) = create_record(id, self.engine.runtime.get_unix_time());
                batch.put_metadata(name, Some(value));
            }
        }
    }

    fn plan_restoration(&self, file: &QuarantinedFile) -> Result<Restoration> {
        let files = &self.engine.files;
        if !files.list_files()?.contains_key(&file.name) {
            return Ok(Restoration { rows: Vec::new(), is_complete: true });
        }
        let contents = files.read_partially_by_name(&file.name)?;
        let mut rows = Vec::new();
        for (key, mut fragments) in extract_fragments(files, file.id, &contents.bytes)? {
            let mut row = self.read_row(&key, |row| row.to_row())?.unwrap_or_default();
            // A file with a bad sector is read repeatedly, so its garbage must not return.
            fragments.retain(|Fragment { info, .. }| {
                let is_current =
                    row.entry.is_some_and(|entry| entry.version.write_id == info.write_id);
                (is_current || contents.is_complete)
                    && row.fragments.iter().all(|stored| !is_same_fragment(&stored.info, info))
            });
            if !fragments.is_empty() {
                row.fragments.extend(fragments);
                rows.push((key, row));
            }
        }
        Ok(Restoration { rows, is_complete: contents.is_complete })
    }

    fn release_file(&self, file: &QuarantinedFile) -> Result<()> {
        let files = &self.engine.files;
        files.forget_read_error(&file.name);
        if let FileId::LogFile(id) = file.id {
            let mut batch = WriteBatch::default();
            batch.put_metadata(get_record_name(id), None);
            return self.write_batch(batch).map(drop);
        }
        let length = files.list_files()?.remove(&file.name).unwrap_or(0);
        files.remove_file_by_name(&file.name)?;
        self.engine.state.read().file_bytes.fetch_sub(length, Relaxed);
        Ok(())
    }

    /// Reads the quarantined files on the calling thread. Returns true if one has fragments for
    /// [`Store::restore_quarantined_fragments`], and the store has space for them. Releases each file
    /// without any that is readable again, or whose quarantine is older than `max_age`.
    pub fn check_quarantine(&self, max_age: Duration) -> Result<bool> {
        let mut can_restore = false;
        for file in self.list_quarantined_files()? {
            let Ok(restoration) = catch_damage(self.plan_restoration(&file))? else { continue };
            let age = self.engine.runtime.get_unix_time().saturating_sub(file.start_unix_time);
            if !restoration.rows.is_empty() {
                let length = self.engine.files.list_files()?.remove(&file.name).unwrap_or(0);
                // A row takes space in the log and in a table, and is not compressed in the log.
                can_restore |= self.get_usage().repairable_bytes >= 4 * length;
            } else if restoration.is_complete || age >= max_age {
                self.release_file(&file)?;
            }
        }
        Ok(can_restore)
    }

    /// Adds to the rows the readable fragments of the quarantined files, and releases each file that had
    /// no read error. Nothing else may write rows meanwhile. Returns the number of changed rows.
    pub async fn restore_quarantined_fragments(&self) -> Result<usize> {
        let mut row_count = 0;
        for file in self.list_quarantined_files()? {
            let (store, planned_file) = (self.clone(), file.clone());
            let plan = move || store.plan_restoration(&planned_file);
            let Restoration { rows, is_complete } = self.engine.runtime.run_blocking(plan).await?;
            row_count += rows.len();
            let mut batch = WriteBatch::default();
            batch.set_space_class(SpaceClass::Repair);
            rows.into_iter().for_each(|(key, row)| batch.put_row(key, row));
            self.wait_until_durable(self.write_batch(batch)?).await?;
            if is_complete {
                self.release_file(&file)?;
            }
        }
        Ok(row_count)
    }
}
