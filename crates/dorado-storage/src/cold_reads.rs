//! Keeps reads that would wait for the disk off the calling thread, and outside every lock.
//!
//! A caller runs its code as an *attempt*, in which the store reads only from the page cache. A read
//! that misses it fails, and is recorded. The attempt's result is then discarded, another thread loads
//! what was missed, and the attempt is repeated. After a miss no batch is applied, so nothing is
//! written that depends on a failed read.

use std::{
    cell::RefCell,
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::sync::Semaphore;

use crate::{File, StoreError, engine::Engine, error::Result, files::FileId};

/// The loads that run at a time. Commits and compactions need threads too.
pub const MAX_LOAD_THREAD_COUNT: usize = 4;
/// The extents of one job. A long read then takes turns with the others.
const EXTENTS_PER_JOB: usize = 8;
/// A miss in a table ends an attempt, so the next blocks are loaded with it: none at first, and then
/// this many bytes in both directions, times the square of the earlier loads.
const TABLE_READAHEAD_BYTES: u64 = 32 << 10;
const MAX_TABLE_READAHEAD_BYTES: u64 = 1 << 20;
/// The weight of the newest job in the mean time of a load is one in this many.
const MEAN_DIVISOR: u64 = 8;

struct Extent {
    id: FileId,
    file: Arc<dyn File>,
    offset: u64,
    length: u64,
}

#[derive(Default)]
struct Attempt {
    misses: Vec<Extent>,
    /// The reads that were loaded for earlier attempts. They may block, so that the attempts end even
    /// if the data is unreadable, or has been evicted again.
    loaded: BTreeSet<(FileId, u64)>,
}

thread_local! {
    static CURRENT_ATTEMPT: RefCell<Option<Attempt>> = const { RefCell::new(None) };
}

fn create_miss_error() -> StoreError {
    StoreError::Io("the data is not in the page cache".into())
}

/// Fills `buffer` if an attempt is running, or records the miss and fails. Returns false if the
/// caller must read it instead.
pub(crate) fn read_in_attempt(
    id: FileId,
    file: &Arc<dyn File>,
    offset: u64,
    buffer: &mut [u8],
) -> Result<bool> {
    CURRENT_ATTEMPT.with_borrow_mut(|attempt| {
        let Some(attempt) = attempt else { return Ok(false) };
        match file.read_cached_at(offset, buffer) {
            Ok(true) => Ok(true),
            Ok(false) if !attempt.loaded.contains(&(id, offset)) => {
                let length = buffer.len() as u64;
                attempt.misses.push(Extent { id, file: file.clone(), offset, length });
                Err(create_miss_error())
            }
            // The ordinary read reports the error, and works on every file system.
            Ok(false) | Err(_) => Ok(false),
        }
    })
}

/// Fails if the running attempt has missed the page cache.
pub(crate) fn check_no_miss() -> Result<()> {
    CURRENT_ATTEMPT.with_borrow(|attempt| match attempt {
        Some(attempt) if !attempt.misses.is_empty() => Err(create_miss_error()),
        _ => Ok(()),
    })
}

/// The loads of one store.
pub(crate) struct LoadQueue {
    threads: Semaphore,
    extent_count: AtomicU64,
    /// The time from the end of one extent's load to that of the next, while loads wait.
    mean_interval_ns: AtomicU64,
}

impl Default for LoadQueue {
    fn default() -> LoadQueue {
        LoadQueue {
            threads: Semaphore::new(MAX_LOAD_THREAD_COUNT),
            extent_count: AtomicU64::new(0),
            mean_interval_ns: AtomicU64::new(0),
        }
    }
}

impl LoadQueue {
    pub fn estimate_delay(&self) -> Duration {
        Duration::from_nanos(self.extent_count.load(Relaxed) * self.mean_interval_ns.load(Relaxed))
    }

    fn record_job(&self, extent_count: usize, duration: Duration) {
        let sample_ns = duration.as_nanos() as u64 / (extent_count * MAX_LOAD_THREAD_COUNT) as u64;
        let mean_ns = self.mean_interval_ns.load(Relaxed);
        self.mean_interval_ns
            .store((mean_ns * (MEAN_DIVISOR - 1) + sample_ns) / MEAN_DIVISOR, Relaxed);
    }
}

/// Counts extents in a [`LoadQueue`] until it is dropped.
struct QueuedExtents<'a>(&'a LoadQueue, u64);

impl Drop for QueuedExtents<'_> {
    fn drop(&mut self) {
        self.0.extent_count.fetch_sub(self.1, Relaxed);
    }
}

/// The attempts of one operation.
pub struct Attempts {
    engine: Arc<Engine>,
    attempt: Attempt,
    load_count: u64,
}

impl Attempts {
    pub(crate) fn new(engine: Arc<Engine>) -> Attempts {
        Attempts { engine, attempt: Attempt::default(), load_count: 0 }
    }

    /// Returns the output of `operation`, unless it has missed the page cache. It must be safe to
    /// repeat, and must not take an I/O error for a failure of the store.
    pub fn run_attempt<T>(&mut self, operation: impl FnOnce() -> T) -> Option<T> {
        let outer_attempt = CURRENT_ATTEMPT.replace(Some(std::mem::take(&mut self.attempt)));
        let output = operation();
        self.attempt = CURRENT_ATTEMPT.replace(outer_attempt).expect("the attempt was just set");
        self.attempt.misses.is_empty().then_some(output)
    }

    /// Returns what to load for the last attempt's misses, in the order of the files.
    fn take_extents(&mut self) -> Vec<Extent> {
        let readahead_bytes =
            (TABLE_READAHEAD_BYTES * self.load_count.pow(2)).min(MAX_TABLE_READAHEAD_BYTES);
        self.load_count += 1;
        let mut extents = std::mem::take(&mut self.attempt.misses);
        extents.sort_by_key(|extent| (extent.id, extent.offset));
        for extent in &mut extents {
            self.attempt.loaded.insert((extent.id, extent.offset));
            if let FileId::Table(_) = extent.id {
                let start = extent.offset.saturating_sub(readahead_bytes);
                extent.length += extent.offset - start + readahead_bytes;
                extent.offset = start;
            }
        }
        extents
    }

    /// Loads what the last attempt has missed into the page cache, on other threads.
    pub async fn load_misses(&mut self) {
        let mut extents = self.take_extents();
        let Engine { runtime, load_queue, .. } = &*self.engine;
        load_queue.extent_count.fetch_add(extents.len() as u64, Relaxed);
        let _queued = QueuedExtents(load_queue, extents.len() as u64);
        while !extents.is_empty() {
            let job: Vec<_> = extents.drain(..EXTENTS_PER_JOB.min(extents.len())).collect();
            let extent_count = job.len();
            let _permit = load_queue.threads.acquire().await;
            let start_time = runtime.now();
            runtime.run_blocking(move || load_extents(&job)).await;
            load_queue.record_job(extent_count, runtime.now() - start_time);
        }
    }

    /// Repeats `operation` until it has not missed the page cache.
    pub async fn run_to_end<T>(mut self, mut operation: impl FnMut() -> T) -> T {
        loop {
            if let Some(output) = self.run_attempt(&mut operation) {
                return output;
            }
            self.load_misses().await;
        }
    }

    /// Does the same on a thread that may block, for an `operation` that takes locks.
    pub(crate) fn run_to_end_blocking<T>(mut self, mut operation: impl FnMut() -> T) -> T {
        loop {
            if let Some(output) = self.run_attempt(&mut operation) {
                return output;
            }
            load_extents(&self.take_extents());
        }
    }
}

fn load_extents(extents: &[Extent]) {
    for extent in extents {
        // The next attempt repeats the read, and reports its error.
        drop(extent.file.load_pages(extent.offset, extent.length));
    }
}
