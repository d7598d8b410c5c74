//! Creates and recovers a store.
//!
//! Recovery reads everything first, and modifies files only after all reads have succeeded, so
//! neither damage nor a transient error can make it discard data. What it reads may not be
//! durable yet if the last process was killed, so it syncs before anything depends on it.

use std::{collections::BTreeMap, sync::atomic::Ordering::Relaxed};

use crate::{
    Metadata, StoreError, StoreOptions,
    continuity::{FileEvidence, LogPosition, MARK_NAME, MarkWriter, Rollback},
    error::{IoContext, Result},
    files::{FileId, Files, Listing, list_log_files},
    frame::{HEADER_BYTES, Record},
    log::{LogQueue, LogTail, LogWriter},
    manifest::{Checkpoint, MANIFEST_NAME, Manifest},
    quarantine::has_quarantined_table,
    replay::{LogFileExtent, find_last_contiguous_log_file, replay_log},
    reserve::RESERVE_NAME,
    state::{BlockCache, State},
    table::{Run, Table},
    table_split::finish_interrupted_splits,
};

/// Release a979d28 erased a damaged store, and created this file first.
const ERASE_MARKER_NAME: &str = "store.erase";

pub struct Recovered {
    pub manifest: Manifest,
    pub state: State,
    pub log: LogQueue,
    pub log_writer: LogWriter,
    pub mark_writer: MarkWriter,
    pub rollback: Option<Rollback>,
    pub had_quarantined_table: bool,
}

fn get_numbered_files(listing: &Listing) -> impl Iterator<Item = (FileId, u64)> {
    listing.iter().filter_map(|(name, length)| Some((FileId::parse_name(name)?, *length)))
}

/// Returns true for the name under which a manifest, a mark or a table is written before it is renamed.
fn is_temporary_name(name: &str) -> bool {
    name.strip_suffix(".tmp").is_some_and(|name| {
        [MANIFEST_NAME, MARK_NAME].contains(&name) || FileId::parse_name(name).is_some()
    })
}

/// Removes what an interrupted erase has left, which is an arbitrary part of a store.
fn finish_erase(files: &Files, listing: &Listing) -> Result<()> {
    files.sync_directory()?;
    for name in listing.keys() {
        if name == MANIFEST_NAME || FileId::parse_name(name).is_some() {
            files.remove_file_by_name(name)?;
        }
    }
    files.sync_directory()?;
    files.remove_file_by_name(ERASE_MARKER_NAME)?;
    files.sync_directory()
}

fn create_store(files: &Files, listing: &Listing, salt: u64) -> Result<()> {
    // An interrupted creation leaves at most the first log file, and that is empty.
    let first_id = FileId::LogFile(1);
    if let Some((id, _)) = get_numbered_files(listing).find(|file| *file != (first_id, 0)) {
        return Err(StoreError::Damaged(format!("{MANIFEST_NAME} is missing, but {id} exists")));
    }
    files.create_file(first_id)?;
    files.sync_directory()?;
    let checkpoint = Checkpoint { first_log_file_id: 1, ..Checkpoint::default() };
    let manifest = Manifest::new(salt, 1, checkpoint, &[]);
    files.replace_file(MANIFEST_NAME, &manifest.encode())
}

/// Opens the store in `files`, or creates one with the random `salt`. `check_metadata` can refuse an
/// existing store before anything has changed.
pub fn recover_store(
    files: &Files,
    options: &StoreOptions,
    salt: u64,
    check_metadata: &dyn Fn(&Metadata) -> Result<()>,
) -> Result<Recovered> {
    let mut listing = files.list_files()?;
    if listing.contains_key(ERASE_MARKER_NAME) {
        finish_erase(files, &listing)?;
        listing = files.list_files()?;
    }
    let is_existing_store = listing.contains_key(MANIFEST_NAME);
    if is_existing_store {
        files.sync_directory()?;
    } else {
        create_store(files, &listing, salt)?;
        listing = files.list_files()?;
    }
    let contents = files.read_manifest()?;
    let manifest = Manifest::decode(&contents)?;
    let (mut mark_writer, evidence) = MarkWriter::inspect_files(files, manifest.salt, options)?;
    let FileEvidence { is_copy, is_manifest_copied, marked_position } = evidence;
    let mut log_files = list_log_files(&listing);
    // A backup that is copied over a directory leaves the log files of the later state there.
    let may_be_overlaid = is_copy || is_manifest_copied;
    let mut has_leftover_log_files = false;
    let (mut state, tail, extent) = match replay_state(files, &manifest, &log_files) {
        Err(StoreError::Damaged(_)) if may_be_overlaid => {
            let last_id = find_last_contiguous_log_file(files, &manifest, &log_files)?;
            has_leftover_log_files = !log_files.split_off(&(last_id + 1)).is_empty();
            replay_state(files, &manifest, &log_files)?
        }
        result => result?,
    };
    check_metadata(&state.metadata)?;
    let position = LogPosition { log_file_id: tail.log_file_id, offset: tail.offset };
    // Only the store syncs what it writes. The program that has copied its files may not have.
    if is_existing_store && (is_copy || marked_position.is_none_or(|end| end > position)) {
        files.file_system.sync_device().add_context("sync", "the file system")?;
    }
    let rollback = match has_leftover_log_files || extent.has_damaged_frame {
        true => Some(Rollback::Truncated),
        false => evidence.find_rollback(position),
    };

    files.reserve.length.store(listing.remove(RESERVE_NAME).unwrap_or(0), Relaxed);
    if let lacking_bytes @ 1.. =
        options.get_spared_disk_bytes().saturating_sub(files.get_available_bytes()?)
    {
        files.reserve.release_bytes(lacking_bytes).add_context("truncate", RESERVE_NAME)?;
    }
    // The reserve may be absent, and its zeros are valid too.
    drop(files.reserve.replace_zeros());
    finish_interrupted_splits(files, &state.runs, &listing)?;
    // After a salvage, a row in the log can be the only one that refers to a flushed log file.
    log_files.retain(|id, _| {
        !manifest.checkpoint.is_log_file_obsolete(*id) || state.live.log_file_bytes.contains_key(id)
    });
    state.manifest_bytes = contents.len() as u64;
    let file_bytes = remove_unused_files(files, options, &manifest, &log_files, &listing)?;
    state.file_bytes = (file_bytes + mark_writer.get_max_file_bytes()).into();
    // This position keeps the evidence that `repair_tail` removes, until the rollback record is durable.
    if extent.has_damaged_frame {
        mark_writer.write_mark(files, LogPosition { offset: tail.offset + 1, ..position }, true)?;
    }
    let mut log_writer = LogWriter::open(files, manifest.salt, options.clone(), tail)?;
    repair_tail(files, &mut log_writer, &extent)?;
    log_files.remove(&tail.log_file_id);
    let log =
        LogQueue::new(tail, log_files, manifest.checkpoint.first_log_file_id, options.clone());
    // Otherwise a crash during the first commit of a new store would make it count as a copy.
    if marked_position.is_none() && rollback.is_none() {
        mark_writer.write_mark(files, position, true)?;
    }
    Ok(Recovered {
        manifest,
        state,
        log,
        log_writer,
        mark_writer,
        rollback,
        had_quarantined_table: has_quarantined_table(&listing),
    })
}

/// Returns the state after the frames of `log_files`, and the tail and extent of the last one.
fn replay_state(
    files: &Files,
    manifest: &Manifest,
    log_files: &BTreeMap<u64, u64>,
) -> Result<(State, LogTail, LogFileExtent)> {
    let mut state = load_state(files, manifest)?;
    let mut cache = BlockCache::default();
    let (tail, extent) = replay_log(files, manifest, log_files, &mut |record| match record {
        Record::Row { key, body } => {
            let old_body = state.copy_body(files, key, &mut cache)?;
            state.apply_row(key, &old_body, body.into(), 0)
        }
        Record::Metadata { name, value } => {
            state.apply_metadata(name, value);
            Ok(())
        }
    })?;
    Ok((state, tail, extent))
}

fn load_state(files: &Files, manifest: &Manifest) -> Result<State> {
    let Checkpoint { live, metadata, .. } = manifest.checkpoint.clone();
    let mut state = State { live, metadata, ..State::default() };
    for (start, tables) in &manifest.runs {
        let mut run = Run { start: start.clone(), tables: Vec::new() };
        for info in tables {
            run.push_table(Table::open(files, *info)?);
        }
        state.runs.push(run);
    }
    Ok(state)
}

/// Removes the files that an interrupted step left. Returns the size of the remaining files,
/// except for log files.
fn remove_unused_files(
    files: &Files,
    options: &StoreOptions,
    manifest: &Manifest,
    used_log_files: &BTreeMap<u64, u64>,
    listing: &Listing,
) -> Result<u64> {
    let tables = manifest.get_tables();
    let mut file_bytes = tables.map(|table| options.get_allocated_bytes(table.file_bytes)).sum();
    for (name, length) in listing {
        let is_unused = match FileId::parse_name(name) {
            Some(FileId::LogFile(id)) => !used_log_files.contains_key(&id),
            Some(FileId::Table(id)) => !manifest.has_table(id),
            None if is_temporary_name(name) => true,
            None if name == MARK_NAME => false,
            None => {
                file_bytes += length;
                false
            }
        };
        if is_unused {
            files.remove_file_by_name(name)?;
        }
    }
    Ok(file_bytes)
}

/// Makes the replayed frames durable, and removes a torn frame after them.
fn repair_tail(files: &Files, writer: &mut LogWriter, extent: &LogFileExtent) -> Result<()> {
    let id = FileId::LogFile(writer.tail.log_file_id);
    let file = &*writer.file;
    // An end marker proves that the frames were synced.
    let length = file.get_length().add_context("read", id)?;
    if !extent.has_end_marker && length > 0 {
        // After a failed sync, the page cache can hold data that it will not write again, and
        // can evict it at any time, so the frame is not read a second time.
        let frame = &extent.unsynced_frame;
        if !frame.is_empty() {
            file.write_at(extent.end - frame.len() as u64, frame).add_context("write", id)?;
        }
        // No part of these steps may look like a damaged frame to the next open.
        let header_end = length.min(extent.end + HEADER_BYTES);
        let page_end = extent.end.next_multiple_of(files.file_system.get_atomic_write_bytes());
        let zeros = vec![0; (page_end.clamp(header_end, length) - extent.end) as usize];
        if !zeros.is_empty() {
            file.write_at(extent.end, &zeros).add_context("write", id)?;
        }
        file.set_length(header_end).add_context("truncate", id)?;
        files.sync_file(id, file)?;
    }
    writer.write_end_marker()?;
    writer.trim_log_file()
}
