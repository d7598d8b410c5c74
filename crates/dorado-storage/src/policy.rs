//! Decides when to flush, compact and collect garbage. These choices affect cost, not contents.
//!
//! Each trigger for garbage needs both a minimum amount and a minimum fraction. The work that it
//! starts is then proportional to the space that it frees, and it stops once that space is free.

use std::collections::BTreeSet;

use crate::{
    StoreOptions,
    log::LogQueue,
    manifest::Manifest,
    space::{Space, SpaceClass},
    state::State,
    table::Run,
};

/// While space is scarce, a file is collected once one byte in this many is garbage.
const SCARCE_GARBAGE_DIVISOR: u64 = 16;
const MIN_COMPACTION_RUNS: usize = 4;
/// With this many runs, compaction takes priority over flushing, which slows writers down.
pub const MAX_RUNS: usize = 24;
/// Writers stall once the memtable has this many times its target size.
const STALL_MEMTABLE_COUNT: u64 = 3;
/// One pass of garbage collection relocates at most this many log files' worth of fragments.
const MAX_COLLECTED_LOG_FILES: u64 = 4;

/// How much garbage is worth reclaiming.
pub struct GarbageThreshold {
    min_bytes: u64,
    /// At least one byte in this many must be garbage.
    divisor: u64,
    /// Garbage in tables that is reclaimed whatever its fraction.
    urgent_bytes: Option<u64>,
}

impl GarbageThreshold {
    pub fn new(options: &StoreOptions, space: &Space, available_bytes: u64) -> GarbageThreshold {
        let min_bytes = options.memtable_bytes / 16;
        let urgent_bytes = space.get_urgent_garbage_bytes(available_bytes);
        if space.is_scarce(available_bytes) {
            GarbageThreshold { min_bytes, divisor: SCARCE_GARBAGE_DIVISOR, urgent_bytes }
        } else {
            let min_bytes = min_bytes.max(space.used_bytes / 16);
            GarbageThreshold { min_bytes, divisor: 4, urgent_bytes }
        }
    }

    fn is_fraction_reached(&self, live_bytes: u64, total_bytes: u64) -> bool {
        total_bytes.saturating_sub(live_bytes) * self.divisor >= total_bytes
    }
}

/// Returns a lower bound on the bytes that collections free in a store whose space is scarce.
pub fn estimate_log_garbage(state: &State, log: &LogQueue) -> u64 {
    let total_bytes = log.get_total_bytes();
    let live_bytes = state.live.log_file_bytes.values().sum();
    (total_bytes - total_bytes / SCARCE_GARBAGE_DIVISOR).saturating_sub(live_bytes)
}

/// A collection in progress requests a flush at its end. Flushing for each of its steps would start
/// a new, small log file each time.
pub fn is_flush_due(
    state: &State,
    log: &LogQueue,
    options: &StoreOptions,
    space: &Space,
    available_bytes: u64,
    is_collecting: bool,
) -> bool {
    let threshold = GarbageThreshold::new(options, space, available_bytes);
    let released_bytes = state.memtable.released_bytes;
    state.memtable.change_bytes >= options.memtable_bytes
        || log.has_memtable_filled_log_file()
        || released_bytes >= threshold.min_bytes && !is_collecting
        || state.memtable.change_bytes > 0 && space.is_flush_urgent(available_bytes)
}

/// Returns true if writers outpace flushes. Delaying their acknowledgements then bounds the
/// memtable far below the backlog limit, without refusing a batch.
pub fn should_stall_writers(state: &State, options: &StoreOptions) -> bool {
    state.memtable.change_bytes >= STALL_MEMTABLE_COUNT * options.memtable_bytes
}

/// Returns true if the runs have enough shadowed and deleted rows to compact all of them.
pub fn is_full_compaction_due(manifest: &Manifest, threshold: &GarbageThreshold) -> bool {
    let total_bytes: u64 = manifest.get_tables().map(|table| table.row_bytes).sum();
    let live_bytes = manifest.checkpoint.live.row_bytes;
    let is_urgent = threshold.urgent_bytes.is_some_and(|bytes| total_bytes >= live_bytes + bytes);
    total_bytes >= live_bytes + threshold.min_bytes
        && (is_urgent || threshold.is_fraction_reached(live_bytes, total_bytes))
}

/// Returns the index of the oldest run that the newer runs together outweigh. Merging from there
/// at least doubles that run, so the run count and the rewrites of a row are logarithmic.
pub fn find_compaction_start(runs: &[Run]) -> Option<usize> {
    let mut newer_bytes: u64 = runs.iter().map(Run::get_file_bytes).sum();
    runs[..runs.len().checked_sub(MIN_COMPACTION_RUNS - 1)?].iter().position(|run| {
        newer_bytes -= run.get_file_bytes();
        run.get_file_bytes() <= newer_bytes
    })
}

/// Returns the flushed log files whose fragments should be relocated, preferring the emptiest.
/// Never selects one of `collected_ids`.
pub fn select_log_files_to_collect(
    state: &State,
    log: &LogQueue,
    options: &StoreOptions,
    space: &Space,
    available_bytes: u64,
    collected_ids: &BTreeSet<u64>,
) -> BTreeSet<u64> {
    let threshold = GarbageThreshold::new(options, space, available_bytes);
    let get_live_bytes = |id| state.live.log_file_bytes.get(&id).copied().unwrap_or(0);
    let mut candidates: Vec<(u64, u64, u64)> =
        (log.sealed_log_files.range(..log.memtable_log_file_id))
            .map(|(&id, &length)| (id, get_live_bytes(id), length))
            // A truncated log file can be shorter than its live bytes.
            .filter(|(id, live_bytes, length)| live_bytes < length && !collected_ids.contains(id))
            .filter(|&(_, live_bytes, length)| threshold.is_fraction_reached(live_bytes, length))
            .collect();
    let garbage_bytes: u64 = candidates.iter().map(|(_, live, length)| length - live).sum();
    let mut selected = BTreeSet::new();
    if garbage_bytes >= threshold.min_bytes {
        candidates.sort_by_key(|(_, live_bytes, length)| live_bytes * 1024 / length);
        let free_bytes = space.get_free_bytes(SpaceClass::Relocation, available_bytes);
        let mut relocated_bytes = 0;
        for (id, live_bytes, _) in candidates {
            // A pass that runs out of space may free no file, so other writes get a margin.
            let max_bytes = if selected.is_empty() { free_bytes } else { free_bytes / 2 };
            if relocated_bytes < MAX_COLLECTED_LOG_FILES * options.log_file_bytes
                && relocated_bytes + live_bytes <= max_bytes
            {
                relocated_bytes += live_bytes;
                selected.insert(id);
            }
        }
    }
    selected
}
