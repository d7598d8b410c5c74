//! Creates, recovers and erases a store.
//!
//! Recovery reads everything first, and modifies files only after all reads have succeeded, so
//! neither damage nor a transient error can make it discard data. What it reads may not be
//! durable yet if the last process was killed, so it syncs before anything depends on it.

use std::collections::BTreeMap;

use crate::{
    FileSystem, StoreError, StoreOptions,
    error::{IoContext, Result},
    files::{FileId, Files},
    log::{LogQueue, LogTail, LogWriter},
    manifest::{Checkpoint, MANIFEST_NAME, Manifest},
    replay::{Segment, SegmentExtent},
    reserve::{RESERVE_NAME, remove_reserve_file},
    state::State,
    table::{Run, Table},
};

const TEMPORARY_MANIFEST_NAME: &str = "store.manifest.tmp";
/// Exists while an erase is in progress, so that a partly erased store is never opened.
const ERASE_MARKER_NAME: &str = "store.erase";

/// The lengths of the files in the directory, by name.
type Listing = BTreeMap<String, u64>;

pub struct Recovered {
    pub manifest: Manifest,
    pub state: State,
    pub log: LogQueue,
    pub log_writer: LogWriter,
    pub reserve_bytes: u64,
}

fn list_files(file_system: &dyn FileSystem) -> Result<Listing> {
    Ok(file_system.list_files().add_context("list", "the data directory")?.into_iter().collect())
}

fn get_numbered_files(listing: &Listing) -> impl Iterator<Item = (FileId, u64)> {
    listing.iter().filter_map(|(name, length)| Some((FileId::parse_name(name)?, *length)))
}

pub fn erase_store(file_system: &dyn FileSystem) -> Result<()> {
    let sync_directory = || file_system.sync_directory().add_context("sync", "the data directory");
    let remove_file = |name: &str| file_system.remove_file(name).add_context("remove", name);
    // On a full disk, this makes space for the marker.
    if list_files(file_system)?.contains_key(RESERVE_NAME) {
        remove_file(RESERVE_NAME)?;
    }
    file_system.create_file(ERASE_MARKER_NAME).add_context("create", ERASE_MARKER_NAME)?;
    sync_directory()?;
    for name in list_files(file_system)?.keys() {
        let is_manifest = [MANIFEST_NAME, TEMPORARY_MANIFEST_NAME].contains(&&name[..]);
        if is_manifest || FileId::parse_name(name).is_some() {
            remove_file(name)?;
        }
    }
    sync_directory()?;
    remove_file(ERASE_MARKER_NAME)?;
    sync_directory()
}

fn create_store(files: &Files, listing: &Listing, salt: u64) -> Result<()> {
    // An interrupted creation leaves at most the first segment, and that is empty.
    let first_id = FileId::Segment(1);
    if let Some((id, _)) = get_numbered_files(listing).find(|file| *file != (first_id, 0)) {
        return Err(StoreError::Damaged(format!("{MANIFEST_NAME} is missing, but {id} exists")));
    }
    files.create_file(first_id)?;
    files.sync_directory()?;
    let checkpoint = Checkpoint { first_segment_id: 1, ..Checkpoint::default() };
    let manifest = Manifest::new(salt, 1, checkpoint, &[]);
    files.replace_file(MANIFEST_NAME, &manifest.encode())
}

/// Opens the store in `files`, or creates one with the random `salt`.
pub fn recover_store(files: &Files, options: &StoreOptions, salt: u64) -> Result<Recovered> {
    let file_system = &*files.file_system;
    let mut listing = list_files(file_system)?;
    if listing.contains_key(ERASE_MARKER_NAME) {
        erase_store(file_system)?;
        listing = list_files(file_system)?;
    }
    // Even overwriting the last frame can need space. A reserve of another length is created anew.
    if let Some(&length) = listing.get(RESERVE_NAME)
        && (length != options.get_reserve_file_bytes() || files.get_available_bytes()? < length)
    {
        remove_reserve_file(files)?;
        listing.remove(RESERVE_NAME);
    }
    if listing.contains_key(MANIFEST_NAME) {
        files.sync_directory()?;
    } else {
        create_store(files, &listing, salt)?;
        listing = list_files(file_system)?;
    }
    let contents = file_system.read_file(MANIFEST_NAME).add_context("read", MANIFEST_NAME)?;
    let manifest = Manifest::decode(&contents)?;
    let mut state = load_state(files, &manifest)?;
    let mut segments = BTreeMap::new();
    for (id, length) in get_numbered_files(&listing) {
        if let FileId::Segment(id) = id
            && !manifest.checkpoint.is_segment_obsolete(id)
        {
            segments.insert(id, length);
        }
    }
    let (tail, extent) = replay_log(files, &manifest, &segments, &mut state)?;

    state.manifest_bytes = contents.len() as u64;
    state.file_bytes = remove_unused_files(files, options, &manifest, &listing)?.into();
    let mut log_writer = LogWriter {
        salt: manifest.salt,
        options: options.clone(),
        file: files.open_file(FileId::Segment(tail.segment_id))?,
        file_bytes: 0,
        tail,
    };
    repair_tail(files, &mut log_writer, &extent)?;
    segments.remove(&tail.segment_id);
    let log = LogQueue::new(tail, segments, manifest.checkpoint.first_segment_id, options.clone());
    let reserve_bytes = listing.get(RESERVE_NAME).copied().unwrap_or(0);
    Ok(Recovered { manifest, state, log, log_writer, reserve_bytes })
}

fn load_state(files: &Files, manifest: &Manifest) -> Result<State> {
    let Checkpoint { liveness, metadata, .. } = manifest.checkpoint.clone();
    let mut state = State { liveness, metadata, ..State::default() };
    for (start, tables) in &manifest.runs {
        let mut run = Run { start: start.clone(), tables: Vec::new() };
        for info in tables {
            run.push_table(Table::open(files, *info)?);
        }
        state.runs.push(run);
    }
    Ok(state)
}

/// Replays the segments after the checkpoint, and returns the tail and extent of the last one.
fn replay_log(
    files: &Files,
    manifest: &Manifest,
    segments: &BTreeMap<u64, u64>,
    state: &mut State,
) -> Result<(LogTail, SegmentExtent)> {
    let first_id = manifest.checkpoint.first_segment_id;
    let last_id = segments.keys().fold(first_id, |last_id, id| last_id.max(*id));
    let (mut tail, mut extent) = (LogTail::default(), SegmentExtent::default());
    for id in first_id..=last_id {
        let file_id = FileId::Segment(id);
        let length = *segments
            .get(&id)
            .ok_or_else(|| StoreError::Damaged(format!("{file_id} is missing")))?;
        let segment = Segment { files, salt: manifest.salt, id, length, is_last: id == last_id };
        let previous_segment_end = extent.end as u32;
        extent = segment.replay_frames(state)?;
        if let Some(expected_end) = extent.previous_segment_end
            && id > first_id
            && expected_end != previous_segment_end
        {
            return Err(StoreError::Damaged(format!(
                "{} is intact up to offset {previous_segment_end}, expected {expected_end}",
                FileId::Segment(id - 1)
            )));
        }
        tail = LogTail { segment_id: id, offset: extent.end, previous_segment_end };
    }
    Ok((tail, extent))
}

/// Removes the files that an interrupted step left. Returns the size of the remaining files,
/// except for log segments.
fn remove_unused_files(
    files: &Files,
    options: &StoreOptions,
    manifest: &Manifest,
    listing: &Listing,
) -> Result<u64> {
    let tables = manifest.get_tables();
    let mut file_bytes = tables.map(|table| options.get_allocated_bytes(table.file_bytes)).sum();
    for (name, length) in listing {
        let is_unused = match FileId::parse_name(name) {
            Some(FileId::Segment(id)) => manifest.checkpoint.is_segment_obsolete(id),
            Some(FileId::Table(id)) => !manifest.has_table(id),
            None if name == TEMPORARY_MANIFEST_NAME => true,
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
fn repair_tail(files: &Files, writer: &mut LogWriter, extent: &SegmentExtent) -> Result<()> {
    let (id, file) = (FileId::Segment(writer.tail.segment_id), &*writer.file);
    // An end marker proves that the frames were synced.
    if !extent.has_end_marker && file.get_length().add_context("read", id)? > 0 {
        // After a failed sync, the page cache can hold data that it will not write again, and
        // can evict it at any time, so the frame is not read a second time.
        let frame = &extent.unsynced_frame;
        if !frame.is_empty() {
            file.write_at(extent.end - frame.len() as u64, frame).add_context("write", id)?;
        }
        file.set_length(extent.end).add_context("truncate", id)?;
        files.sync_file(id, file)?;
    }
    writer.write_end_marker()?;
    writer.trim_segment()
}
