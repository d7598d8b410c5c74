//! The bytes that requests may occupy.
//!
//! The pools share one budget, and each has a cap, so that one kind of load leaves room for the
//! others. Large reservations leave room for small ones, and clients leave room for the holder.

use std::fmt;

use super::Overload;

/// The default of `--memory-limit`.
pub const DEFAULT_MEMORY_LIMIT_BYTES: usize = 256_000_000;
/// The lowest limit at which the largest request body is admitted.
pub const MIN_MEMORY_LIMIT_BYTES: usize = 128_000_000;

/// The limit is divided into this many units.
const LIMIT_UNITS: usize = 26;
/// The units for requests. The others are for the program, the store, the cache, the connections,
/// and the buffers that exist only during one step of a request.
const BUDGET_UNITS: usize = 16;
/// The units that clients' requests leave for the holder.
const HOLDER_HEADROOM_UNITS: usize = 1;
/// The units that a large reservation leaves for small ones, in its pool and in the budget.
const SMALL_HEADROOM_UNITS: usize = 1;
const MIN_LARGE_BYTES: usize = 1 << 20;
/// The units of the scans' pool beyond which no page is read ahead.
const READ_AHEAD_UNITS: usize = 5;

/// What memory is used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryPool {
    /// The bodies of clients' requests.
    Bodies,
    /// The fragments of writes in progress, and the values of gets.
    Values,
    /// The pages of scans, until their reader has taken them.
    Pages,
    /// Other peers' writes until they are durable, and their pages until they are sent.
    Holder,
}

impl MemoryPool {
    fn get_cap_units(self) -> usize {
        match self {
            MemoryPool::Bodies => 9,
            MemoryPool::Values => 7,
            MemoryPool::Pages => 11,
            MemoryPool::Holder => 4,
        }
    }
}

impl fmt::Display for MemoryPool {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            MemoryPool::Bodies => "request bodies",
            MemoryPool::Values => "values in progress",
            MemoryPool::Pages => "pages of scans",
            MemoryPool::Holder => "requests of other peers",
        })
    }
}

/// The memory that requests use now.
#[derive(Debug)]
pub struct MemoryBudget {
    limit_bytes: usize,
    /// Indexed by [`MemoryPool`].
    used_bytes: [usize; 4],
}

impl MemoryBudget {
    pub(super) fn new(limit_bytes: usize) -> MemoryBudget {
        MemoryBudget { limit_bytes, used_bytes: [0; 4] }
    }

    fn convert_units(&self, unit_count: usize) -> usize {
        self.limit_bytes / LIMIT_UNITS * unit_count
    }

    /// Returns the bytes of all pools.
    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.iter().sum()
    }

    /// Returns the bytes that `pool` may add, if it leaves `headroom_units` free.
    fn get_free_bytes(&self, pool: MemoryPool, headroom_units: usize) -> usize {
        let budget_units = match pool {
            MemoryPool::Holder => BUDGET_UNITS,
            _ => BUDGET_UNITS - HOLDER_HEADROOM_UNITS,
        };
        let cap_bytes = self.convert_units(pool.get_cap_units() - headroom_units);
        let budget_bytes = self.convert_units(budget_units - headroom_units);
        (cap_bytes.saturating_sub(self.used_bytes[pool as usize]))
            .min(budget_bytes.saturating_sub(self.get_used_bytes()))
    }

    /// Succeeds if a reservation that has `held_bytes` may grow to `required_bytes`.
    pub fn check_growth(
        &self,
        pool: MemoryPool,
        held_bytes: usize,
        required_bytes: usize,
    ) -> Result<(), Overload> {
        let headroom_units = usize::from(required_bytes >= MIN_LARGE_BYTES) * SMALL_HEADROOM_UNITS;
        match required_bytes <= held_bytes + self.get_free_bytes(pool, headroom_units) {
            true => Ok(()),
            false => Err(Overload::Memory { pool, required_bytes, limit_bytes: self.limit_bytes }),
        }
    }

    /// Returns true if a scan may use `byte_count` more for a page that its reader does not await yet.
    pub fn has_read_ahead_room(&self, byte_count: usize) -> bool {
        let headroom_units = MemoryPool::Pages.get_cap_units() - READ_AHEAD_UNITS;
        byte_count <= self.get_free_bytes(MemoryPool::Pages, headroom_units)
    }

    /// Returns the bytes that the holder uses, and the most that it could use now.
    pub(super) fn get_holder_usage(&self) -> (usize, usize) {
        let used_bytes = self.used_bytes[MemoryPool::Holder as usize];
        (used_bytes, used_bytes + self.get_free_bytes(MemoryPool::Holder, 0))
    }

    pub(super) fn add_bytes(&mut self, pool: MemoryPool, byte_count: usize) {
        self.used_bytes[pool as usize] += byte_count;
    }

    pub(super) fn remove_bytes(&mut self, pool: MemoryPool, byte_count: usize) {
        self.used_bytes[pool as usize] -= byte_count;
    }
}
