//! Tells a restart from a restore: whether the files are the ones that the store last wrote.
//!
//! | What happened | Evidence |
//! | --- | --- |
//! | The files were replaced by copies | A new birth time |
//! | Copies were written over them | A new change time, and the loss of the reserved blocks |
//! | The log was truncated, or replaced alone | It ends before the position in the mark file |
//!
//! The mark file is rewritten after each sync of the log, and is not synced itself. A power loss
//! can leave it older, torn or missing, but never ahead of the log, and none of those is evidence.
//! The anchor file is never written, so its change time can be recorded.
//!
//! `chown` and `chmod` set change times too. So both files have blocks reserved past their end, which
//! such a command keeps, and the truncation in a copy frees. `journal/restores.md` has the alternatives.

use std::{io, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    File, FileStamp, FileSystem,
    bad_sectors::read_with_retry,
    codec::{append_checksum, verify_checksum},
    error::{IoContext, Result, is_out_of_space},
    files::Files,
};

const MARK_NAME: &str = "store.mark";
const ANCHOR_NAME: &str = "store.anchor";
/// The length of the mark file, which is padded so that a rewrite does not change it.
const MARK_BYTES: usize = 96;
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

/// The contents of the mark file.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Mark {
    /// That of the manifest, so that a mark does not outlive an erased store.
    salt: u64,
    position: LogPosition,
    mark_birth_time_ns: Option<i64>,
    anchor_birth_time_ns: Option<i64>,
    anchor_change_time_ns: i64,
}

impl Mark {
    fn new(salt: u64, position: LogPosition, mark: FileStamp, anchor: FileStamp) -> Mark {
        Mark {
            salt,
            position,
            mark_birth_time_ns: mark.birth_time_ns,
            anchor_birth_time_ns: anchor.birth_time_ns,
            anchor_change_time_ns: anchor.change_time_ns,
        }
    }

    fn encode(&self) -> Vec<u8> {
        let mut contents = postcard::to_vec(self).expect("a mark is serializable");
        contents.resize(MARK_BYTES - size_of::<u32>(), 0);
        append_checksum(&mut contents);
        contents
    }

    fn decode(contents: &[u8]) -> Option<Mark> {
        Some(postcard::take_from_bytes(verify_checksum(contents)?).ok()?.0)
    }

    /// Returns true if the files with these stamps are not the ones that this mark was written for.
    fn is_copy(&self, mark: FileStamp, anchor: Option<FileStamp>) -> bool {
        let is_replaced = |recorded: Option<i64>, stamp: FileStamp| {
            recorded.zip(stamp.birth_time_ns).is_some_and(|(recorded, found)| recorded != found)
        };
        let is_overwritten = |expected_change_time_ns: i64, stamp: FileStamp| {
            stamp.change_time_ns != expected_change_time_ns
                && stamp.allocated_bytes < RESERVED_BYTES
        };
        // A write sets both times of the mark file. A copy that preserves times sets only one.
        is_replaced(self.mark_birth_time_ns, mark)
            || is_overwritten(mark.modification_time_ns, mark)
            || anchor.is_some_and(|anchor| {
                is_replaced(self.anchor_birth_time_ns, anchor)
                    || is_overwritten(self.anchor_change_time_ns, anchor)
            })
    }
}

/// Returns the position in the mark file of `file_system`, if it has an intact one.
pub fn read_marked_position(file_system: &dyn FileSystem) -> Option<LogPosition> {
    Some(Mark::decode(&file_system.read_file(MARK_NAME).ok()?)?.position)
}

fn open_if_present(files: &Files, name: &str) -> Result<Option<(Arc<dyn File>, FileStamp)>> {
    let file = match files.file_system.open_file(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.add_context("open", name)?,
    };
    let stamp = file.get_stamp().add_context("read the times of", name)?;
    Ok(Some((file, stamp)))
}

/// Keeps the mark file up to date. Only the commit job uses it.
pub struct MarkWriter {
    salt: u64,
    /// `None` until the files have been set up, which the next commit does.
    current: Option<(Arc<dyn File>, Mark)>,
}

impl MarkWriter {
    /// Compares the mark and anchor files with a recovered log that ends at `position`. It changes
    /// neither, so the evidence stays until a commit has made the rollback record durable.
    pub fn inspect_files(
        files: &Files,
        salt: u64,
        position: LogPosition,
    ) -> Result<(MarkWriter, Option<Rollback>)> {
        let mut writer = MarkWriter { salt, current: None };
        let Some((file, stamp)) = open_if_present(files, MARK_NAME)? else {
            return Ok((writer, None));
        };
        let mut contents = [0; MARK_BYTES];
        if file.get_length().add_context("read", MARK_NAME)? == MARK_BYTES as u64 {
            match read_with_retry(&*files.file_system, &*file, 0, &mut contents) {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {}
                result => result.add_context("read", MARK_NAME)?,
            }
        }
        let Some(mark) = Mark::decode(&contents).filter(|mark| mark.salt == salt) else {
            return Ok((writer, None));
        };
        let anchor = open_if_present(files, ANCHOR_NAME)?.map(|(_, stamp)| stamp);
        if position < mark.position {
            return Ok((writer, Some(Rollback::Truncated)));
        } else if mark.is_copy(stamp, anchor) {
            return Ok((writer, Some(Rollback::Copied)));
        }
        if anchor.is_some_and(|anchor| mark == Mark::new(salt, mark.position, stamp, anchor)) {
            writer.current = Some((file, mark));
        }
        Ok((writer, None))
    }

    /// Records that the log is durable up to `position`. A full disk leaves an older mark.
    pub fn write_mark(&mut self, files: &Files, position: LogPosition) -> Result<()> {
        let result = match &self.current {
            Some((file, mark)) => file.write_at(0, &Mark { position, ..*mark }.encode()),
            None => self.set_up_files(files, position),
        };
        match result {
            Err(error) if is_out_of_space(&error) => Ok(()),
            result => result.add_context("write", MARK_NAME),
        }
    }

    /// Replaces both files. The old mark goes first, because it would not match the new anchor.
    fn set_up_files(&mut self, files: &Files, position: LogPosition) -> io::Result<()> {
        let file_system = &*files.file_system;
        let create_reserved_file = |name| {
            let file = file_system.create_file(name)?;
            file.reserve_blocks(RESERVED_BYTES)?;
            file.sync()?;
            file_system.sync_directory()?;
            Ok::<_, io::Error>((file.get_stamp()?, file))
        };
        let (stamp, file) = create_reserved_file(MARK_NAME)?;
        let (anchor_stamp, _) = create_reserved_file(ANCHOR_NAME)?;
        let mark = Mark::new(self.salt, position, stamp, anchor_stamp);
        file.write_at(0, &mark.encode())?;
        // A backup of the device must find a mark, however soon it is taken.
        file.sync()?;
        self.current = Some((file, mark));
        Ok(())
    }
}
