//! Keeps the files with a read error, because the error may end.
//!
//! A salvage renames such a table before it replaces it. A log file keeps its name, since rows may still
//! refer to it, and a metadata record prevents its removal. That record is durable no later than the
//! change that drops the references. The frames of a log file name the key of each of its fragments, so
//! either kind of file can be read without any other, which [`crate::restoration`] does.

use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed, time::Duration};

use bytes::Bytes;

use crate::{
    Metadata, Store, WriteBatch,
    error::{IoContext, Result},
    files::{FileId, Files, Listing},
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
    /// It continues, and keeps the affected files for [`Store::restore_quarantined_fragments`]. It fails
    /// like `Refuse` if the storage limit has no room for those beside their replacements.
    Quarantine,
    /// The same for data that other peers can rebuild: it drops the tables for which there is no room.
    QuarantineWithinLimit,
}

#[derive(Clone)]
pub struct QuarantinedFile {
    pub id: FileId,
    pub name: String,
    pub start_unix_time: Duration,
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

impl Store {
    pub(crate) fn list_quarantined_files(&self) -> Result<Vec<QuarantinedFile>> {
        let listing = self.engine.files.list_files()?;
        let state = self.engine.state.read();
        Ok(list_tables(&listing).chain(list_log_files(&state.metadata)).collect())
    }

    /// Returns true if a file may be quarantined. It does not access the disk.
    pub fn may_have_quarantined_files(&self) -> bool {
        self.has_quarantined_table.load(Relaxed)
            || list_log_files(&self.engine.state.read().metadata).next().is_some()
    }

    /// Returns true if the store may have fragments that it cannot read now, and that may return.
    pub fn may_have_unreadable_fragments(&self) -> bool {
        let is_data_file = |name: &String| FileId::parse_name(name).is_some();
        self.may_have_quarantined_files()
            || self.engine.files.list_unreadable_names().iter().any(is_data_file)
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

    /// Removes a table, or lets the next flush remove a log file that no row refers to.
    pub(crate) fn release_file(&self, file: &QuarantinedFile) -> Result<()> {
        let files = &self.engine.files;
        files.forget_read_error(&file.name);
        if let FileId::LogFile(id) = file.id {
            let mut batch = WriteBatch::default();
            batch.put_metadata(get_record_name(id), None);
            return self.write_batch(batch).map(drop);
        }
        let mut listing = files.list_files()?;
        let length = listing.remove(&file.name).unwrap_or(0);
        files.remove_file_by_name(&file.name)?;
        self.has_quarantined_table.store(has_quarantined_table(&listing), Relaxed);
        self.engine.state.read().file_bytes.fetch_sub(length, Relaxed);
        Ok(())
    }
}
