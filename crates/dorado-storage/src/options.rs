//! Limits and size parameters.

/// The configuration of a store. Any value may change between runs on the same files.
#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// Cap on the total size of the data directory. A small limit also lowers `memtable_bytes`,
    /// `table_bytes` and `log_file_bytes`.
    pub storage_limit_bytes: Option<u64>,
    /// Cap on the headroom, which is otherwise an eighth of the storage limit. It must hold a few
    /// memtables and tables.
    pub max_headroom_bytes: u64,
    /// The unit in which the file system allocates space. Each file counts toward the storage limit
    /// as a multiple of it.
    pub allocation_unit_bytes: u64,
    /// The memtable is flushed after this many bytes of changes.
    pub memtable_bytes: u64,
    /// Target size of a table file, which is also the output of one compaction step.
    pub table_bytes: u64,
    /// Target size of a log file.
    pub log_file_bytes: u64,
    /// Target size of a table block.
    pub block_bytes: usize,
    /// A fragment up to this length is stored in its row. A longer one stays in the log.
    pub max_inline_bytes: usize,
    /// Rows are refused while this many bytes in memory await a commit or a flush. Deletions are
    /// refused at twice as many, and metadata at three times.
    pub backlog_limit_bytes: u64,
}

impl Default for StoreOptions {
    fn default() -> StoreOptions {
        StoreOptions {
            storage_limit_bytes: None,
            max_headroom_bytes: 128 << 20,
            allocation_unit_bytes: 4096,
            memtable_bytes: 2 << 20,
            table_bytes: 4 << 20,
            log_file_bytes: 16 << 20,
            block_bytes: 4096,
            max_inline_bytes: 1024,
            backlog_limit_bytes: 64 << 20,
        }
    }
}

impl StoreOptions {
    /// Returns options under which a few dozen writes cause flushes, compactions and garbage
    /// collection.
    pub fn for_simulation() -> StoreOptions {
        StoreOptions {
            allocation_unit_bytes: 16,
            memtable_bytes: 4096,
            table_bytes: 1024,
            log_file_bytes: 8192,
            block_bytes: 256,
            max_inline_bytes: 64,
            ..StoreOptions::default()
        }
    }

    /// Lowers the sizes so that background work fits in the headroom of the storage limit.
    pub(crate) fn fit_to_limit(mut self) -> StoreOptions {
        let limit_bytes = self.storage_limit_bytes.unwrap_or(u64::MAX);
        self.memtable_bytes = self.memtable_bytes.min(limit_bytes / 64).max(256);
        self.table_bytes = self.table_bytes.min(limit_bytes / 256).max(256);
        self.log_file_bytes = self.log_file_bytes.min(limit_bytes / 32).max(256);
        self
    }

    /// Returns the space that fragments must leave free in a store of `capacity_bytes`.
    pub(crate) fn get_headroom_bytes(&self, capacity_bytes: u64) -> u64 {
        (capacity_bytes / 8).min(self.max_headroom_bytes)
    }

    /// Returns the disk space of a file of `length` bytes.
    pub(crate) fn get_allocated_bytes(&self, length: u64) -> u64 {
        length.next_multiple_of(self.allocation_unit_bytes)
    }

    /// Returns how many bytes are written ahead of the end of the log.
    pub(crate) fn get_preallocation_bytes(&self) -> u64 {
        self.memtable_bytes / 16
    }

    /// Returns the disk space that the reserve file leaves for the other files of a starting peer.
    pub(crate) fn get_spared_disk_bytes(&self) -> u64 {
        8 * self.allocation_unit_bytes
    }

    /// Returns true if `available_bytes` is so little that the reserve file should be larger.
    pub(crate) fn is_disk_low(&self, available_bytes: u64) -> bool {
        available_bytes / 8 < self.max_headroom_bytes
    }

    /// Returns true if `available_bytes` is too little to preallocate.
    pub(crate) fn is_disk_nearly_full(&self, available_bytes: u64) -> bool {
        available_bytes < self.memtable_bytes / 4
    }
}
