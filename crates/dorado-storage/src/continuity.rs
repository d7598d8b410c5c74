//! Tells a restart from a restore: whether the files are the ones that the store last wrote.
//!
//! | What happened | Evidence |
//! | --- | --- |
//! | The files were replaced by copies | A new birth time |
//! | Copies were written over them | The loss of the reserved blocks, or a mark ahead of the log |
//! | The log was truncated, or replaced alone | It ends before the position in the mark file |
//! | A clone of the device is mounted elsewhere | Another device number and another path |
//! | The device, or a clone of it, is on another machine | Another [`MachineIdentity`] |
//! | Unknown, as for release a979d28 | The lack of an intact mark file |
//!
//! The mark file is replaced atomically, and a position is appended to it after each sync of the log.
//! A power loss can drop or tear the positions in the log's [last page](crate::last_page), but leaves the header
//! intact and no position ahead of the log.
//! The anchor file is never written, so its change time can be recorded.
//!
//! `chown` and `chmod` set change times too. So both files have blocks reserved past their end, which
//! such a command keeps, and a truncation frees. An earlier state of the mark file is shorter, so a
//! restore either truncates it or leaves later positions in it. `journal/restores.md` has the
//! alternatives.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use serde::{Deserialize, Serialize};

use crate::{
    File, FileStamp, FileSystem, MachineIdentity, StoreOptions,
    codec::{append_checksum, compute_checksum, verify_checksum},
    error::{IoContext, Result, is_out_of_space},
    files::Files,
    manifest::MANIFEST_NAME,
};

pub const MARK_NAME: &str = "store.mark";
const ANCHOR_NAME: &str = "store.anchor";
/// The length of the header. The mark file has it twice, so that one corrupt byte is harmless.
const MARK_BYTES: usize = 96;
/// The length of each position after the header.
const POSITION_BYTES: usize = 16;
/// The mark file is replaced at this length, so that a copy of it takes one block.
const MAX_MARK_FILE_BYTES: usize = 4096;
/// More than a block of data and a block of extended attributes.
const RESERVED_BYTES: u64 = 12 * 1024;

/// The metadata record in which an open saves the [`Rollback`] that it found. It precedes every other
/// batch of that process, and stays until the store's user deletes it.
pub const ROLLBACK_RECORD_NAME: &[u8] = b"rollback";

/// A point in the log. It never decreases in the life of a store.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogPosition {
    /// The log file.
    pub log_file_id: u64,
    /// The end of a frame in that log file.
    pub offset: u64,
}

/// Why a store may lack batches that it has reported as durable. The variants are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rollback {
    /// The files are copies. They may be old, or may only have been moved to another disk.
    Copied,
    /// The log ends before a position that was durable.
    Truncated,
}

/// The header of the mark file.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Mark {
    /// That of the manifest, so that a mark does not outlive an erased store.
    salt: u64,
    position: LogPosition,
    mark_birth_time_ns: Option<i64>,
    anchor_birth_time_ns: Option<i64>,
    /// 0 while the anchor file is being created.
    anchor_change_time_ns: i64,
    /// See [`FileSystem::get_location`].
    location: Option<(u64, u32)>,
    /// The zeros that pad the header of release c30ed86 decode as an unknown machine.
    machine: MachineIdentity,
}

impl Mark {
    fn new(salt: u64, position: LogPosition, mark: FileStamp, anchor: FileStamp) -> Mark {
        Mark {
            salt,
            position,
            mark_birth_time_ns: mark.birth_time_ns,
            anchor_birth_time_ns: anchor.birth_time_ns,
            anchor_change_time_ns: anchor.change_time_ns,
            location: None,
            machine: MachineIdentity::default(),
        }
    }

    fn encode(&self) -> Vec<u8> {
        let mut contents = postcard::to_vec(self).expect("a mark is serializable");
        contents.resize(MARK_BYTES - size_of::<u32>(), 0);
        append_checksum(&mut contents);
        contents
    }

    /// The checksum covers the header too, so that a stale block of another mark file is invalid.
    fn encode_position(&self, position: LogPosition) -> Vec<u8> {
        let mut entry = position.log_file_id.to_le_bytes().to_vec();
        entry.extend((position.offset as u32).to_le_bytes());
        let header = self.encode();
        let checksum =
            compute_checksum(&[&entry, &header[MARK_BYTES - size_of::<u32>()..]].concat());
        entry.extend(checksum.to_le_bytes());
        entry
    }

    fn decode_position(&self, entry: &[u8]) -> Option<LogPosition> {
        let (log_file_id, rest) = entry.split_first_chunk()?;
        let position = LogPosition {
            log_file_id: u64::from_le_bytes(*log_file_id),
            offset: u32::from_le_bytes(*rest.first_chunk()?).into(),
        };
        (self.encode_position(position) == entry).then_some(position)
    }

    /// Returns the header in the `contents` of a mark file, and the last intact position.
    fn decode(contents: &[u8]) -> Option<(Mark, LogPosition)> {
        let header = contents.chunks_exact(MARK_BYTES).take(2).find_map(verify_checksum)?;
        let mark: Mark = postcard::take_from_bytes(header).ok()?.0;
        let last =
            contents.chunks(POSITION_BYTES).rev().find_map(|entry| mark.decode_position(entry));
        Some((mark, last.unwrap_or(mark.position)))
    }

    /// Returns true if the files with these stamps are not the ones that this mark was written for.
    /// `has_position` says that a position follows the header of the mark file.
    fn is_copy(&self, mark: FileStamp, has_position: bool, anchor: Option<FileStamp>) -> bool {
        let has_reserved_blocks = |stamp: FileStamp| stamp.allocated_bytes >= RESERVED_BYTES;
        // The anchor is empty, so it shows whether the file system keeps reserved blocks.
        let keeps_reserved_blocks = anchor.is_some_and(has_reserved_blocks);
        let is_replaced = |recorded: Option<i64>, stamp: FileStamp| {
            let Some((recorded, found)) = recorded.zip(stamp.birth_time_ns) else { return false };
            // Older btrfs leaves any birth time in a file that it recovers from its log after a power loss.
            let is_recovered = keeps_reserved_blocks
                && has_reserved_blocks(stamp)
                && !(recorded..=stamp.change_time_ns).contains(&found);
            recorded != found && !is_recovered
        };
        let is_overwritten = |expected_change_time_ns: i64, stamp: FileStamp| {
            stamp.change_time_ns != expected_change_time_ns && !has_reserved_blocks(stamp)
        };
        let anchor = anchor.filter(|_| self.anchor_change_time_ns != 0);
        // A write sets both times of the mark file. A copy that preserves times sets only one, and so does
        // the rename of a new file, whose times are therefore no evidence until its first append.
        is_replaced(self.mark_birth_time_ns, mark)
            || has_position && is_overwritten(mark.modification_time_ns, mark)
            || anchor.is_some_and(|anchor| {
                is_replaced(self.anchor_birth_time_ns, anchor)
                    || is_overwritten(self.anchor_change_time_ns, anchor)
                    || keeps_reserved_blocks && !has_reserved_blocks(mark)
            })
    }
}

/// Returns the position in the mark file of `file_system`, if it has an intact one.
pub fn read_marked_position(file_system: &dyn FileSystem) -> Option<LogPosition> {
    Some(Mark::decode(&file_system.read_file(MARK_NAME).ok()?)?.1)
}

type StampedFile = (Arc<dyn File>, FileStamp);

fn open_if_present(files: &Files, name: &str) -> Result<Option<StampedFile>> {
    if !files.file_system.has_file(name).add_context("open", name)? {
        return Ok(None);
    }
    let file = files.open_by_name(name)?;
    let stamp = file.get_stamp().add_context("read the times of", name)?;
    Ok(Some((file, stamp)))
}

/// Returns the mark file, its stamp and its contents. A read error is damage, since it may end.
fn read_mark_file(files: &Files) -> Result<Option<(StampedFile, Vec<u8>)>> {
    let Some((file, stamp)) = open_if_present(files, MARK_NAME)? else { return Ok(None) };
    let length = file.get_length().add_context("read", MARK_NAME)?;
    let mut contents = vec![0; length.min(MAX_MARK_FILE_BYTES as u64) as usize];
    files.read_from_file(&*file, MARK_NAME, 0, &mut contents)?;
    Ok(Some(((file, stamp), contents)))
}

/// Fails with [`StoreError::Damaged`](crate::StoreError::Damaged) if the mark or the anchor file is unreadable.
pub fn check_mark_files(files: &Files) -> Result<()> {
    open_if_present(files, ANCHOR_NAME).and_then(|_| read_mark_file(files)).map(drop)
}

/// Removes the mark and anchor files, so that the next open takes the store for a copy.
pub fn remove_mark_files(files: &Files) -> Result<()> {
    for name in [MARK_NAME, ANCHOR_NAME] {
        files.remove_file_by_name(name)?;
        files.sync_directory()?;
    }
    Ok(())
}

/// What the mark and anchor files show, before the log is read.
pub struct FileEvidence {
    /// True if the files are not the ones that the store last wrote.
    pub is_copy: bool,
    /// True if the manifest was modified before its birth, which only a copy of it can be. That stays
    /// so after a move, until the next flush.
    pub is_manifest_copied: bool,
    /// The last position in the mark file, or `None` if there is no intact one.
    pub marked_position: Option<LogPosition>,
}

impl FileEvidence {
    /// Returns the finding for a recovered log that ends at `position`.
    pub fn find_rollback(&self, position: LogPosition) -> Option<Rollback> {
        let is_empty = position == LogPosition { log_file_id: 1, offset: 0 };
        if Some(position) < self.marked_position {
            Some(Rollback::Truncated)
        } else {
            (self.is_copy && !is_empty).then_some(Rollback::Copied)
        }
    }
}

/// A mark file that belongs to the store.
struct MarkFile {
    file: Arc<dyn File>,
    mark: Mark,
    length: usize,
}

/// Keeps the mark file up to date. Only the commit job uses it.
pub struct MarkWriter {
    salt: u64,
    max_length: usize,
    options: StoreOptions,
    machine: MachineIdentity,
    /// `None` until the next commit has replaced a missing or copied mark file.
    current: Option<MarkFile>,
    /// `None` until the next commit has replaced an anchor file that does not match the mark.
    anchor: Option<FileStamp>,
    /// Each process replaces the mark file once the disk has space, so every backup from before it has
    /// another birth time.
    is_inherited: bool,
    /// True once `current` is set. It can be read while a commit waits for the disk.
    pub has_current_mark: Arc<AtomicBool>,
}

impl MarkWriter {
    /// Reads the mark and anchor files. It changes neither, so the evidence stays until a commit has
    /// made the rollback record durable.
    pub fn inspect_files(
        files: &Files,
        salt: u64,
        options: &StoreOptions,
    ) -> Result<(MarkWriter, FileEvidence)> {
        let max_length = options.block_bytes.clamp(4 * MARK_BYTES, MAX_MARK_FILE_BYTES);
        let mut writer = MarkWriter {
            salt,
            max_length,
            options: options.clone(),
            machine: files.file_system.get_machine_identity(),
            current: None,
            anchor: None,
            is_inherited: true,
            has_current_mark: Arc::default(),
        };
        let anchor = open_if_present(files, ANCHOR_NAME)?.map(|(_, stamp)| stamp);
        let manifest =
            open_if_present(files, MANIFEST_NAME)?.map(|(_, stamp)| stamp).unwrap_or_default();
        let is_manifest_copied = manifest.birth_time_ns > Some(manifest.modification_time_ns);
        let mut evidence =
            FileEvidence { is_copy: true, is_manifest_copied, marked_position: None };
        let Some(((file, stamp), contents)) = read_mark_file(files)? else {
            return Ok((writer, evidence));
        };
        let Some((mark, position)) = Mark::decode(&contents).filter(|(mark, _)| mark.salt == salt)
        else {
            return Ok((writer, evidence));
        };
        evidence.marked_position = Some(position);
        // A rename changes only the path, and a reboot only the number of the device.
        let is_mounted_elsewhere = (mark.location.zip(files.file_system.get_location()))
            .is_some_and(|(recorded, found)| recorded.0 != found.0 && recorded.1 != found.1);
        let is_on_another_machine = mark.machine.differs_from(writer.machine);
        writer.machine = mark.machine.update_with(writer.machine);
        evidence.is_copy = mark.is_copy(stamp, contents.len() > 2 * MARK_BYTES, anchor)
            || is_mounted_elsewhere
            || is_on_another_machine;
        if !evidence.is_copy {
            let length = contents.len().next_multiple_of(POSITION_BYTES);
            writer.current = Some(MarkFile { file, mark, length });
            writer.has_current_mark.store(true, Relaxed);
            writer.anchor = anchor.filter(|anchor| {
                Mark { location: None, machine: MachineIdentity::default(), ..mark }
                    == Mark::new(salt, mark.position, stamp, *anchor)
            });
        }
        Ok((writer, evidence))
    }

    /// Returns the most that the mark file and its replacement can have together.
    pub fn get_max_file_bytes(&self) -> u64 {
        (self.max_length + 2 * MARK_BYTES) as u64
    }

    /// Records that the log is durable up to `position`. Without space for another position, it overwrites
    /// the last one. Unless `must_sync`, a power loss may undo that.
    pub fn write_mark(
        &mut self,
        files: &Files,
        position: LogPosition,
        must_sync: bool,
    ) -> Result<()> {
        let max_length = self.max_length;
        let has_space = |current: &MarkFile| current.length + POSITION_BYTES <= max_length;
        // On a full disk a new file costs blocks of the reserve, which other programs may then take.
        let must_renew = self.is_inherited
            && (self.anchor.is_none()
                || !self.options.is_disk_nearly_full(files.get_available_bytes()?));
        if must_renew || !self.current.as_ref().is_some_and(has_space) {
            match self.set_up_files(files, position) {
                Err(error) if is_out_of_space(&error) => {}
                result => result.add_context("write", MARK_NAME)?,
            }
        }
        // Without a mark file of its own, the next start takes the store for a copy.
        let Some(current) = &mut self.current else { return Ok(()) };
        let entry = current.mark.encode_position(position);
        let is_first_position = current.length == 2 * MARK_BYTES;
        // After the rename of a new file, this write also makes its two times equal again.
        let appended = match has_space(current) {
            true => current.file.write_at(current.length as u64, &entry),
            false => Err(io::ErrorKind::StorageFull.into()),
        };
        let result = match appended {
            Err(error) if is_out_of_space(&error) && current.length > 2 * MARK_BYTES => {
                current.file.write_at((current.length - POSITION_BYTES) as u64, &entry)
            }
            result => result.map(|()| current.length += POSITION_BYTES),
        };
        result.add_context("write", MARK_NAME)?;
        // An inherited file may lack the position of the last page, if its process was killed.
        if must_sync || self.is_inherited || is_first_position {
            files.count_syncs(1);
            current.file.sync().add_context("write", MARK_NAME)?;
        }
        Ok(())
    }

    /// Replaces the mark file, and the anchor file unless it is current.
    fn set_up_files(&mut self, files: &Files, position: LogPosition) -> io::Result<()> {
        let file_system = &*files.file_system;
        let anchor = match self.anchor {
            Some(anchor) => anchor,
            None => {
                // The old mark goes first, because it would not match the new anchor.
                self.replace_mark(files, position, FileStamp::default())?;
                let file = file_system.create_file(ANCHOR_NAME)?;
                file.reserve_blocks(RESERVED_BYTES)?;
                files.count_syncs(2);
                file.sync()?;
                file_system.sync_directory()?;
                *self.anchor.insert(file.get_stamp()?)
            }
        };
        self.replace_mark(files, position, anchor)?;
        self.is_inherited = false;
        Ok(())
    }

    fn replace_mark(
        &mut self,
        files: &Files,
        position: LogPosition,
        anchor: FileStamp,
    ) -> io::Result<()> {
        let file_system = &*files.file_system;
        files.count_syncs(2);
        let temporary_name = format!("{MARK_NAME}.tmp");
        let file = file_system.create_file(&temporary_name)?;
        file.reserve_blocks(RESERVED_BYTES)?;
        let mark = Mark::new(self.salt, position, file.get_stamp()?, anchor);
        let mark = Mark { location: file_system.get_location(), machine: self.machine, ..mark };
        file.write_at(0, &mark.encode().repeat(2))?;
        file.sync()?;
        file_system.rename_file(&temporary_name, MARK_NAME)?;
        let replaced = self.current.replace(MarkFile { file, mark, length: 2 * MARK_BYTES });
        // The caller must not ignore this error as a lack of space: the new file's name may not be durable.
        file_system.sync_directory().map_err(io::Error::other)?;
        self.has_current_mark.store(true, Relaxed);
        // A backup by hard links still has the replaced file, which must not stay valid there.
        replaced.map_or(Ok(()), |replaced| replaced.file.set_length(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn implausible_birth_time_is_evidence_only_without_reserved_blocks() {
        let create_stamp = |birth_time_ns, allocated_bytes| FileStamp {
            birth_time_ns: Some(birth_time_ns),
            change_time_ns: 200,
            modification_time_ns: 200,
            allocated_bytes,
        };
        for (birth_time_ns, allocated_bytes, expected) in [
            (0, RESERVED_BYTES, false),
            (i64::MAX, RESERVED_BYTES, false),
            (150, RESERVED_BYTES, true),
            (0, 0, true),
        ] {
            let original = create_stamp(100, allocated_bytes);
            let mark = Mark::new(1, LogPosition::default(), original, original);
            let found = create_stamp(birth_time_ns, allocated_bytes);
            assert_eq!(mark.is_copy(found, true, Some(original)), expected, "{found:?}");
            assert_eq!(mark.is_copy(original, true, Some(found)), expected, "{found:?}");
        }
    }
}
