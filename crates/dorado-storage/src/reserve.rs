//! The reserve file, which holds disk space for the time when other programs have filled the disk.
//!
//! It has no data, so it needs no sync, and any state in which a crash leaves it is valid. Its
//! space is too small for admission to grant it to anything but deletions, metadata and flushes.

use std::sync::atomic::Ordering::Relaxed;

use crate::{
    engine::Engine,
    error::{IoContext, Result, is_out_of_space},
    files::Files,
};

pub const RESERVE_NAME: &str = "store.reserve";

/// Removes the reserve file, and makes its space available.
pub fn remove_reserve_file(files: &Files) -> Result<()> {
    files.remove_file_by_name(RESERVE_NAME)?;
    // A journaling file system reuses the blocks only once the removal is committed.
    files.sync_directory()
}

impl Engine {
    /// Frees the reserved space. Returns false if there was none.
    pub fn release_reserve(&self) -> Result<bool> {
        let mut reserve_bytes = self.reserve_bytes.lock();
        if *reserve_bytes == 0 {
            return Ok(false);
        }
        remove_reserve_file(&self.files)?;
        self.state.read().file_bytes.fetch_sub(std::mem::take(&mut reserve_bytes), Relaxed);
        Ok(true)
    }

    /// Creates the reserve file if it is absent and the disk is not nearly full.
    pub fn restore_reserve(&self) -> Result<()> {
        let mut reserve_bytes = self.reserve_bytes.lock();
        if *reserve_bytes > 0 || self.options.is_disk_nearly_full(self.files.get_available_bytes()?)
        {
            return Ok(());
        }
        let length = self.options.get_reserve_file_bytes();
        self.reserve_space(length)?;
        let file = self.files.file_system.create_file(RESERVE_NAME);
        let result = file.and_then(|file| file.write_at(0, &vec![0; length as usize]));
        *reserve_bytes = length;
        drop(reserve_bytes);
        match result {
            Err(error) if is_out_of_space(&error) => self.release_reserve().map(drop),
            result => result.add_context("write", RESERVE_NAME),
        }
    }
}
