//! Admission against the storage limit and the free space of the disk.
//!
//! Every byte is admitted here before it is written, so the directory never exceeds the limit.
//! Each [`Purpose`] must leave part of a headroom unused, and the purposes that free space must
//! leave the least. A full store can therefore still delete and compact.

use std::sync::atomic::Ordering::Relaxed;

use crate::{StoreOptions, frame::HEADER_BYTES, log::LogQueue, state::State};

const MAX_HEADROOM_BYTES: u64 = 128 << 20;

/// The files that are counted by their length, each of which takes up to one more allocation unit:
/// two manifests, the reserve file, the last segment and its successor.
const UNROUNDED_FILE_COUNT: u64 = 5;

/// What space is needed for, from the last to be refused to the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// Tables and manifests.
    Maintenance,
    /// Metadata, and rows that are deleted or do not grow.
    Deletion,
    /// Copies of live fragments that garbage collection makes.
    Relocation,
    Entries,
    Fragments,
}

impl Purpose {
    fn get_reserve_bytes(self, capacity_bytes: u64) -> u64 {
        let headroom_bytes = (capacity_bytes / 8).min(MAX_HEADROOM_BYTES);
        headroom_bytes / 4 * self as u64
    }
}

/// The use of disk space at one moment.
#[derive(Clone, Copy)]
pub struct Space<'a> {
    /// An upper bound on the disk space of the files once the log queue is written.
    pub used_bytes: u64,
    /// The part of `used_bytes` that is not on the disk yet, without preallocation.
    unwritten_bytes: u64,
    options: &'a StoreOptions,
    /// What flushing the memtables will add.
    flush_bytes: u64,
    /// See [`Space::get_excess_allowance`].
    excess_bytes: u64,
}

impl<'a> Space<'a> {
    pub fn new(
        state: &State,
        log: &LogQueue,
        options: &'a StoreOptions,
        excess_bytes: u64,
    ) -> Self {
        // Starting a segment adds an end marker without admission.
        let slack_bytes = options.get_preallocation_bytes()
            + 2 * HEADER_BYTES
            + UNROUNDED_FILE_COUNT * options.allocation_unit_bytes;
        let memtable_bytes: u64 = state.get_memtables().map(|memtable| memtable.flush_bytes).sum();
        Space {
            used_bytes: state.file_bytes.load(Relaxed) + log.get_total_bytes() + slack_bytes,
            unwritten_bytes: log.unwritten_bytes + 2 * HEADER_BYTES,
            options,
            flush_bytes: memtable_bytes + state.manifest_bytes,
            excess_bytes,
        }
    }

    /// Returns how far work that frees space may exceed the limit. It is zero unless the store
    /// was opened with a limit below its size, in which case it could not shrink otherwise.
    pub fn get_excess_allowance(&self) -> u64 {
        match self.options.storage_limit_bytes {
            Some(limit_bytes) if self.used_bytes > limit_bytes => {
                let reserve_bytes = Purpose::Fragments.get_reserve_bytes(self.used_bytes);
                self.used_bytes + self.flush_bytes + reserve_bytes - limit_bytes
            }
            _ => 0,
        }
    }

    fn get_flush_bytes(&self, purpose: Purpose) -> u64 {
        if purpose == Purpose::Maintenance { 0 } else { self.flush_bytes }
    }

    /// Returns the bytes that the storage limit allows for `purpose`, or `None` without a limit.
    pub fn get_limit_free_bytes(&self, purpose: Purpose) -> Option<u64> {
        let excess_bytes = if purpose <= Purpose::Relocation { self.excess_bytes } else { 0 };
        let limit_bytes = self.options.storage_limit_bytes? + excess_bytes;
        let reserve_bytes = self.get_flush_bytes(purpose) + purpose.get_reserve_bytes(limit_bytes);
        Some(limit_bytes.saturating_sub(self.used_bytes + reserve_bytes))
    }

    /// Returns the bytes that a disk with `available_bytes` allows for `purpose`.
    pub fn get_disk_free_bytes(&self, purpose: Purpose, available_bytes: u64) -> u64 {
        let preallocation_bytes = self.options.get_preallocation_bytes();
        let is_nearly_full = self.options.is_disk_nearly_full(available_bytes);
        let slack_bytes = match purpose {
            // The log does not preallocate then, but new files are rounded up to whole blocks.
            Purpose::Maintenance if is_nearly_full => preallocation_bytes / 8,
            Purpose::Deletion if is_nearly_full => 0,
            _ => preallocation_bytes,
        };
        // Other programs can use up the headroom and the space for a flush, which must not prevent
        // deletions.
        let reserve_bytes = match purpose {
            Purpose::Maintenance => 0,
            Purpose::Deletion if !self.can_flush(available_bytes) => 0,
            Purpose::Deletion => self.flush_bytes,
            _ => self.flush_bytes + purpose.get_reserve_bytes(self.used_bytes),
        };
        available_bytes.saturating_sub(self.unwritten_bytes + slack_bytes + reserve_bytes)
    }

    fn can_flush(&self, available_bytes: u64) -> bool {
        self.get_disk_free_bytes(Purpose::Maintenance, available_bytes) >= self.flush_bytes
    }

    /// Returns true if the disk has space for a flush now, but may not after further batches.
    pub fn is_flush_urgent(&self, available_bytes: u64) -> bool {
        self.can_flush(available_bytes) && !self.can_flush(available_bytes / 2)
    }

    /// Returns the bytes that both the storage limit and the disk allow for `purpose`.
    pub fn get_free_bytes(&self, purpose: Purpose, available_bytes: u64) -> u64 {
        let limit_free_bytes = self.get_limit_free_bytes(purpose).unwrap_or(u64::MAX);
        limit_free_bytes.min(self.get_disk_free_bytes(purpose, available_bytes))
    }

    /// Returns true if the store is so nearly full that even a little garbage is worth reclaiming.
    pub fn is_scarce(&self, available_bytes: u64) -> bool {
        self.get_free_bytes(Purpose::Fragments, available_bytes) < self.used_bytes / 16
    }
}
