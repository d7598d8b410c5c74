//! The reserve file, which holds disk space for the time when the disk or a quota is full.
//!
//! Admission counts its length as free space for the work that keeps a full store usable. The file
//! shrinks only when a write lacks space, and grows again as soon as maintenance has freed some, so
//! other programs have little chance to take it. Nothing reads its contents, so any state in which a
//! crash leaves it is valid. They are incompressible, because zeros have no blocks in a sparse copy or
//! on a compressing file system.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;

use crate::{
    File, FileSystem,
    engine::Engine,
    error::{IoContext, Result, is_out_of_space},
};

pub const RESERVE_NAME: &str = "store.reserve";
/// The most that one write adds to the file.
const MAX_GROWTH_BYTES: u64 = 256 << 10;
/// The unit in which the file shrinks for a write. Another program may take any surplus.
const RELEASE_UNIT_BYTES: u64 = 4096;
/// More than any file system needs in order to create an empty file.
const MAX_CREATION_BYTES: u64 = 1 << 20;

/// Returns `byte_count` incompressible bytes, which differ for each `offset`.
pub fn create_filler(offset: u64, byte_count: u64) -> Vec<u8> {
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    let words = (offset..).step_by(size_of::<u64>()).map(|offset| hasher.hash_one(offset));
    words.flat_map(u64::to_le_bytes).take(byte_count as usize).collect()
}

pub struct Reserve {
    file_system: Arc<dyn FileSystem>,
    /// Serializes the changes of the file. No other lock is taken while it is held.
    resize_lock: Mutex<()>,
    /// The length of the file, or 0 if there is none.
    pub length: AtomicU64,
    /// The length that maintenance last found it should have.
    pub target_length: AtomicU64,
    /// True from a write that lacked space until the file has its target length again.
    pub is_disk_exhausted: AtomicBool,
    /// The free space that the disk showed at that write, as it does beyond a quota. Otherwise 0.
    pub unusable_bytes: AtomicU64,
    /// True if the last creation of a file lacked space or an inode.
    pub has_creation_failed: AtomicBool,
}

impl Reserve {
    pub fn new(file_system: Arc<dyn FileSystem>) -> Reserve {
        Reserve {
            file_system,
            resize_lock: Mutex::default(),
            length: AtomicU64::new(0),
            target_length: AtomicU64::new(0),
            is_disk_exhausted: AtomicBool::new(false),
            unusable_bytes: AtomicU64::new(0),
            has_creation_failed: AtomicBool::new(false),
        }
    }

    /// Runs `write`, which adds up to `byte_count` bytes, with as much of the reserve as it needs.
    pub fn retry_with_space<T>(
        &self,
        byte_count: u64,
        write: impl Fn() -> io::Result<T>,
    ) -> io::Result<T> {
        let mut released_bytes = byte_count.max(1).next_multiple_of(RELEASE_UNIT_BYTES);
        let is_final = |result: &io::Result<T>| !result.as_ref().is_err_and(is_out_of_space);
        loop {
            let result = write();
            if is_final(&result) || self.length.load(Relaxed) == 0 {
                return result;
            }
            self.is_disk_exhausted.store(true, Relaxed);
            self.unusable_bytes.store(self.file_system.get_available_bytes()?, Relaxed);
            self.shrink_to(self.length.load(Relaxed).saturating_sub(released_bytes))?;
            // Another program can take the released blocks during the sync, so that is the last resort.
            let result = write();
            if is_final(&result) {
                return result;
            }
            self.file_system.sync_directory()?;
            released_bytes = released_bytes.saturating_mul(2);
        }
    }

    /// Creates the file `name`. Released blocks cannot replace an inode, so a repeated failure on a disk
    /// with free blocks releases none.
    pub fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let create = || self.file_system.create_file(name);
        let lacks_inodes = self.has_creation_failed.load(Relaxed)
            && self.file_system.get_available_bytes()? >= MAX_CREATION_BYTES;
        let result = if lacks_inodes { create() } else { self.retry_with_space(0, create) };
        self.has_creation_failed.store(result.as_ref().is_err_and(is_out_of_space), Relaxed);
        result
    }

    /// Makes up to `byte_count` bytes of the file available to other writes.
    pub fn release_bytes(&self, byte_count: u64) -> io::Result<()> {
        self.shrink_to(self.length.load(Relaxed).saturating_sub(byte_count))?;
        // A journaling file system reuses the blocks only once their release is committed.
        self.file_system.sync_directory()
    }

    pub fn shrink_to(&self, max_length: u64) -> io::Result<()> {
        if self.length.load(Relaxed) > max_length {
            self.refresh_length(max_length)
        } else {
            Ok(())
        }
    }

    /// Reads the length of the file, which another program may have removed, and truncates it to
    /// `max_length`.
    pub fn refresh_length(&self, max_length: u64) -> io::Result<()> {
        let _guard = self.resize_lock.lock();
        let length = match self.file_system.open_file(RESERVE_NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
            result => {
                let file = result?;
                if file.get_length()? > max_length {
                    file.set_length(max_length)?;
                }
                file.get_length()?
            }
        };
        self.length.store(length, Relaxed);
        Ok(())
    }

    /// Overwrites the zeros of an earlier release. The start is written last, so a crash repeats that.
    pub fn replace_zeros(&self) -> io::Result<()> {
        let file = self.file_system.open_file(RESERVE_NAME)?;
        let (length, mut start) = (file.get_length()?, [0; size_of::<u64>()]);
        file.read_at(0, &mut start)?;
        if u64::from_le_bytes(start) == 0 {
            for offset in (0..length.div_ceil(MAX_GROWTH_BYTES)).rev().map(|n| n * MAX_GROWTH_BYTES)
            {
                file.write_at(
                    offset,
                    &create_filler(offset, MAX_GROWTH_BYTES.min(length - offset)),
                )?;
            }
        }
        Ok(())
    }

    /// Appends `byte_count` bytes at `offset`, or as many as fit. Returns the resulting length.
    fn append_filler(&self, offset: u64, byte_count: u64) -> io::Result<u64> {
        let file = match self.file_system.open_file(RESERVE_NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.file_system.create_file(RESERVE_NAME)
            }
            result => result,
        };
        let file = match file {
            Err(error) if is_out_of_space(&error) => return Ok(0),
            result => result?,
        };
        match file.write_at(offset.min(file.get_length()?), &create_filler(offset, byte_count)) {
            Err(error) if !is_out_of_space(&error) => Err(error),
            _ => file.get_length(),
        }
    }
}

impl Engine {
    /// Brings the reserve file as close to its target length as the disk allows.
    pub fn resize_reserve(&self) -> Result<()> {
        let reserve = &*self.files.reserve;
        loop {
            let available_bytes = self.files.get_device_available_bytes()?;
            let state = self.state.read();
            let metadata_bytes = state.metadata.values().map(|value| value.len() as u64).sum();
            let log = self.log.lock();
            let space = self.measure_space(&state, &log);
            let target_length = space.compute_reserve_target(metadata_bytes, available_bytes);
            reserve.target_length.store(target_length, Relaxed);
            let guard = reserve.resize_lock.lock();
            let length = reserve.length.load(Relaxed);
            if length >= target_length {
                drop((guard, log, state));
                reserve.is_disk_exhausted.store(false, Relaxed);
                reserve.unusable_bytes.store(0, Relaxed);
                // Space that is released on such a disk may not come back.
                let factor = if self.options.is_disk_low(available_bytes) { 4 } else { 1 };
                return reserve
                    .shrink_to(factor * target_length)
                    .add_context("truncate", RESERVE_NAME);
            }
            let spared_bytes = match reserve.is_disk_exhausted.load(Relaxed) {
                true => 0,
                false => self.options.get_spared_disk_bytes(),
            };
            let added_bytes = (target_length - length)
                .min(available_bytes.saturating_sub(spared_bytes))
                .min(MAX_GROWTH_BYTES);
            if added_bytes == 0 {
                return Ok(());
            }
            // Counted under the lock of the log, so that admission keeps the total within the limit.
            reserve.length.store(length + added_bytes, Relaxed);
            drop((log, state));
            let new_length =
                reserve.append_filler(length, added_bytes).add_context("write", RESERVE_NAME)?;
            if reserve.length.swap(new_length, Relaxed) != new_length {
                return Ok(());
            }
        }
    }
}
