//! Admission against the storage limit and the free space of the disk.
//!
//! Every byte is admitted here before it is written, so the directory stays within the limit. The
//! exception is a store that opens with a lowered limit: it can grow to 115% of its size at the start.
//! Each [`SpaceClass`] must leave part of a headroom unused, and the classes that free space must
//! leave the least. A full store can therefore still delete and compact. Clients must also leave a
//! repair reserve, so a network that refuses their writes can still replace lost holders.

use std::sync::atomic::Ordering::Relaxed;

use crate::{StoreOptions, frame::HEADER_BYTES, log::LogQueue, state::State};

/// Clients leave space for the store to grow by one part in this many. If 15% of the peers are lost,
/// the others grow by 17.6% on average. The rest allows for uneven loads and for garbage.
const REPAIR_RESERVE_DIVISOR: u64 = 4;
/// Evictable rows count towards that reserve, but one part in this many stays free for their growth.
const MIN_RESERVE_DIVISOR: u64 = 24;

/// The files that are counted by their length, each of which takes up to one more allocation unit:
/// two manifests, the reserve file, the last log file and its successor.
const UNROUNDED_FILE_COUNT: u64 = 5;

/// The reserve file has space for this many copies of the metadata. A restart rewrites every record, in
/// the log and then in a new manifest.
const METADATA_COPY_COUNT: u64 = 8;

/// What space is needed for, from the last to be refused to the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum SpaceClass {
    /// Tables and manifests.
    Maintenance,
    /// Named records alone. A holder stops if one is refused.
    Metadata,
    /// Tombstones of stored rows, and rows that are deleted or do not grow.
    Deletion,
    /// Copies of live fragments that garbage collection makes.
    Relocation,
    /// Entries that a writer commits, a reader writes back, or a restarted holder has missed.
    Commit,
    /// Entries that a new holder copies.
    Sync,
    /// Fragments that are rebuilt, copied or handed off, and the rows of spares.
    Repair,
    /// Fragments of clients' writes.
    #[default]
    Client,
}

impl SpaceClass {
    /// Returns the part of the headroom that must stay free.
    fn get_reserve_bytes(self, options: &StoreOptions, capacity_bytes: u64) -> u64 {
        let eighth_count = match self {
            SpaceClass::Maintenance => 0,
            SpaceClass::Metadata => 1,
            SpaceClass::Deletion => 2,
            SpaceClass::Relocation => 4,
            SpaceClass::Commit => 5,
            SpaceClass::Sync => 6,
            SpaceClass::Repair | SpaceClass::Client => 8,
        };
        options.get_headroom_bytes(capacity_bytes) / 8 * eighth_count
    }
}

/// The use of disk space at one moment.
#[derive(Clone, Copy)]
pub struct Space<'a> {
    /// An upper bound on the disk space of the files once the log queue is written, without the reserve file.
    pub used_bytes: u64,
    /// The part of `used_bytes` that is not on the disk yet, without preallocation.
    unwritten_bytes: u64,
    options: &'a StoreOptions,
    /// The part of `used_bytes` that is not in the log.
    table_bytes: u64,
    /// The part of `used_bytes` that the owner of the store deletes when repair needs space.
    evictable_bytes: u64,
    /// What flushing the memtables will add.
    flush_bytes: u64,
    /// See [`Space::get_excess_allowance`].
    pub excess_bytes: u64,
    pub reserve_file_bytes: u64,
    pub reserve_target_bytes: u64,
    /// True while maintenance makes progress, for which deletions must leave it space.
    pub is_reclaiming: bool,
}

impl<'a> Space<'a> {
    pub fn new(state: &State, log: &LogQueue, options: &'a StoreOptions) -> Self {
        // Starting a log file adds an end marker without admission.
        let slack_bytes = options.get_preallocation_bytes()
            + 2 * HEADER_BYTES
            + UNROUNDED_FILE_COUNT * options.allocation_unit_bytes;
        let memtable_bytes: u64 = state.get_memtables().map(|memtable| memtable.flush_bytes).sum();
        Space {
            used_bytes: state.file_bytes.load(Relaxed) + log.get_total_bytes() + slack_bytes,
            unwritten_bytes: log.unwritten_bytes + 2 * HEADER_BYTES,
            options,
            table_bytes: state.file_bytes.load(Relaxed),
            flush_bytes: memtable_bytes + state.manifest_bytes,
            evictable_bytes: state.evictable_bytes.load(Relaxed),
            excess_bytes: 0,
            reserve_file_bytes: 0,
            reserve_target_bytes: 0,
            is_reclaiming: false,
        }
    }

    /// Returns how far work that frees space may exceed the limit from the start. It is zero unless the
    /// store was opened with a limit that has no space for a flush, so that it could not shrink otherwise.
    pub fn get_excess_allowance(&self) -> u64 {
        if self.get_unused_limit_bytes() < self.flush_bytes {
            self.get_required_allowance()
        } else {
            0
        }
    }

    /// Returns the allowance with which deletions may add 5/8 of the headroom.
    pub fn get_required_allowance(&self) -> u64 {
        let grown_bytes = self.used_bytes
            + self.flush_bytes
            + SpaceClass::Commit.get_reserve_bytes(self.options, self.used_bytes);
        let required_bytes =
            grown_bytes + SpaceClass::Deletion.get_reserve_bytes(self.options, grown_bytes);
        required_bytes.saturating_sub(self.options.storage_limit_bytes.unwrap_or(u64::MAX))
    }

    /// Returns the part of the storage limit that the reserve file may take.
    pub fn get_unused_limit_bytes(&self) -> u64 {
        self.options.storage_limit_bytes.unwrap_or(u64::MAX).saturating_sub(self.used_bytes)
    }

    /// Returns the length that the reserve file should have. It has the least space with which a
    /// compaction can run, and more once the disk runs low.
    pub fn compute_reserve_target(&self, metadata_bytes: u64, available_bytes: u64) -> u64 {
        let step_bytes = self.options.get_preallocation_bytes();
        let headroom_bytes = self.options.get_headroom_bytes(self.table_bytes);
        let compaction_bytes = match self.options.is_disk_low(available_bytes) {
            true => 4 * step_bytes + headroom_bytes / 2,
            false => step_bytes + headroom_bytes / 4,
        };
        let target_bytes =
            METADATA_COPY_COUNT * metadata_bytes + 2 * self.flush_bytes + compaction_bytes;
        target_bytes.next_multiple_of(step_bytes / 8).min(self.get_unused_limit_bytes() / 2)
    }

    /// Returns true if the memtable has outgrown the reserve file since its target length was computed.
    pub fn is_reserve_target_outdated(&self) -> bool {
        let required_bytes = 2 * self.flush_bytes + self.options.get_preallocation_bytes() / 4;
        self.reserve_target_bytes < required_bytes.min(self.get_unused_limit_bytes() / 2)
    }

    /// Returns the size of a table for which the headroom of the storage limit is laid out. That of a
    /// store above its limit follows from its size.
    pub fn get_max_table_bytes(&self) -> u64 {
        let table_bytes = match self.excess_bytes {
            0 => self.options.table_bytes,
            _ => {
                self.options.table_bytes.max(self.options.get_headroom_bytes(self.used_bytes) / 32)
            }
        };
        self.options.get_allocated_bytes(table_bytes)
    }

    /// Returns the size of the tables that a compaction writes. It needs space on the disk for a few per
    /// run. The lower bound keeps the manifest small.
    pub fn choose_table_bytes(&self, available_bytes: u64) -> u64 {
        let free_bytes = self.get_disk_free_bytes(SpaceClass::Maintenance, available_bytes);
        let table_bytes = (free_bytes / 32).max(self.used_bytes / 512).max(1);
        self.options.get_allocated_bytes(table_bytes).min(self.get_max_table_bytes())
    }

    /// Returns the garbage in tables that must be reclaimed before deletions are refused, or `None`
    /// if they are far from that. A deletion causes at least as much garbage as it takes space.
    pub fn get_urgent_garbage_bytes(&self, available_bytes: u64) -> Option<u64> {
        let is_urgent = self.get_free_bytes(SpaceClass::Relocation, available_bytes) == 0;
        is_urgent.then(|| self.options.get_headroom_bytes(self.used_bytes) / 8)
    }

    /// Returns true if the storage limit stops deletions before they have made urgent garbage.
    pub fn are_deletions_blocked(&self) -> bool {
        let min_free_bytes = self.options.get_headroom_bytes(self.used_bytes) / 5;
        self.get_limit_free_bytes(SpaceClass::Deletion).is_some_and(|bytes| bytes < min_free_bytes)
    }

    /// Returns the part of `free_bytes` that `class` may use.
    fn deduct_repair_reserve(&self, class: SpaceClass, free_bytes: u64) -> u64 {
        if class <= SpaceClass::Repair {
            return free_bytes;
        }
        let reserve_bytes = (self.used_bytes / REPAIR_RESERVE_DIVISOR)
            .saturating_sub(self.evictable_bytes)
            .max(self.used_bytes / MIN_RESERVE_DIVISOR);
        let excess_bytes = free_bytes.saturating_sub(reserve_bytes);
        // The added bytes need their own share of the reserve.
        excess_bytes - excess_bytes / (REPAIR_RESERVE_DIVISOR + 1)
    }

    fn get_flush_bytes(&self, class: SpaceClass) -> u64 {
        if class == SpaceClass::Maintenance { 0 } else { self.flush_bytes }
    }

    /// Returns the bytes that the storage limit allows for `class`, or `None` without a limit.
    pub fn get_limit_free_bytes(&self, class: SpaceClass) -> Option<u64> {
        let excess_bytes = if class <= SpaceClass::Relocation { self.excess_bytes } else { 0 };
        let limit_bytes = self.options.storage_limit_bytes? + excess_bytes;
        let reserve_bytes =
            self.get_flush_bytes(class) + class.get_reserve_bytes(self.options, limit_bytes);
        let free_bytes = limit_bytes.saturating_sub(self.used_bytes + reserve_bytes);
        Some(self.deduct_repair_reserve(class, free_bytes))
    }

    /// Returns the bytes that a disk with `available_bytes` allows for `class`.
    pub fn get_disk_free_bytes(&self, class: SpaceClass, available_bytes: u64) -> u64 {
        let preallocation_bytes = self.options.get_preallocation_bytes();
        let is_nearly_full = self.options.is_disk_nearly_full(available_bytes);
        let slack_bytes = match class {
            // The log does not preallocate then, but new files are rounded up to whole blocks.
            SpaceClass::Maintenance if is_nearly_full => preallocation_bytes / 8,
            SpaceClass::Metadata | SpaceClass::Deletion if is_nearly_full => 0,
            _ => preallocation_bytes,
        };
        // Other programs may take some of the space for a flush before it starts.
        let flush_bytes = self.flush_bytes * 3 / 2 + preallocation_bytes / 8;
        let headroom_bytes = class.get_reserve_bytes(self.options, self.used_bytes);
        let reserve_bytes = match class {
            SpaceClass::Maintenance => 0,
            SpaceClass::Deletion if self.is_reclaiming => {
                flush_bytes + self.reserve_target_bytes / 3
            }
            // Other programs can use up the space for a flush, which must not prevent deletions.
            SpaceClass::Metadata | SpaceClass::Deletion
                if !self.is_reclaiming && !self.can_flush(available_bytes) =>
            {
                0
            }
            SpaceClass::Metadata | SpaceClass::Deletion => flush_bytes,
            SpaceClass::Relocation => flush_bytes + self.reserve_target_bytes / 2,
            _ => (self.flush_bytes + headroom_bytes).max(self.reserve_file_bytes),
        };
        let usable_bytes = available_bytes.saturating_add(self.reserve_file_bytes);
        let free_bytes =
            usable_bytes.saturating_sub(self.unwritten_bytes + slack_bytes + reserve_bytes);
        self.deduct_repair_reserve(class, free_bytes)
    }

    fn can_flush(&self, available_bytes: u64) -> bool {
        self.get_disk_free_bytes(SpaceClass::Maintenance, available_bytes) >= self.flush_bytes
    }

    /// Returns true if the disk has space for a flush now, but may not after further batches.
    pub fn is_flush_urgent(&self, available_bytes: u64) -> bool {
        let free_bytes = self.get_disk_free_bytes(SpaceClass::Maintenance, available_bytes);
        (free_bytes / 3..=free_bytes).contains(&self.flush_bytes)
    }

    /// Returns the bytes that both the storage limit and the disk allow for `class`.
    pub fn get_free_bytes(&self, class: SpaceClass, available_bytes: u64) -> u64 {
        let limit_free_bytes = self.get_limit_free_bytes(class).unwrap_or(u64::MAX);
        limit_free_bytes.min(self.get_disk_free_bytes(class, available_bytes))
    }

    /// Returns true if the store is so nearly full that even a little garbage is worth reclaiming.
    pub fn is_scarce(&self, available_bytes: u64) -> bool {
        let space = Space { evictable_bytes: 0, ..*self };
        space.get_free_bytes(SpaceClass::Client, available_bytes) < self.used_bytes / 16
    }
}
