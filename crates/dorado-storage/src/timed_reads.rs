//! Bounds the time for which a read of the disk can stop the thread that serves requests.
//!
//! A request reads under locks that make it atomic, so it cannot await the disk. Cached bytes are read
//! directly. Any other read, with the opening of its file, runs on a worker thread, and the caller abandons it
//! after a timeout. Until it has ended, further uncached reads fail at once. A retry then gets its result from [`LateReads`].

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc::{Receiver, Sender, TryRecvError, channel},
    },
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use crate::{
    StoreError,
    error::Result,
    late_reads::{LateReads, ReadRange, ReadResult},
};

pub const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// The timeout is counted in this many waits, so that a pause of the process uses up only one.
const WAIT_COUNT: u32 = 10;
const WAIT_DURATION: Duration = READ_TIMEOUT.checked_div(WAIT_COUNT).unwrap();

/// A thread that runs reads. It ends when this is dropped.
struct Worker {
    requests: Sender<Box<dyn FnOnce() -> ReadResult + Send>>,
    /// Each result, with the duration of its read.
    results: Receiver<(ReadResult, Duration)>,
}

impl Worker {
    fn spawn() -> io::Result<Worker> {
        let ((requests, request_receiver), (result_sender, results)) = (channel(), channel());
        let worker = Worker { requests, results };
        thread::Builder::new().name("disk-read".into()).spawn(move || {
            for read in request_receiver {
                let start_time = Instant::now();
                drop(result_sender.send((read(), start_time.elapsed())));
            }
        })?;
        Ok(worker)
    }
}

#[derive(Default)]
struct ReaderState {
    idle_workers: Vec<Worker>,
    /// The workers whose read was abandoned.
    overdue_workers: Vec<(ReadRange, Worker)>,
    late_reads: LateReads,
    /// True if the last read exceeded [`READ_TIMEOUT`]. The next one is then abandoned after one wait, so
    /// that retries on a slow disk leave the calling thread to other work.
    is_disk_slow: bool,
}

impl ReaderState {
    /// Moves the results of the overdue reads that have ended to `late_reads`.
    fn collect_results(&mut self) {
        self.overdue_workers.retain(|(range, worker)| match worker.results.try_recv() {
            Ok((result, duration)) => {
                self.is_disk_slow = duration >= READ_TIMEOUT;
                self.late_reads.insert_result(*range, result);
                false
            }
            Err(error) => error == TryRecvError::Empty,
        });
    }
}

#[derive(Default)]
pub struct TimedReader {
    pub is_enabled: AtomicBool,
    state: Arc<Mutex<ReaderState>>,
    timeout_count: AtomicU64,
}

impl TimedReader {
    /// Returns a disabled reader that has the same overdue and late reads.
    pub fn share_state(&self) -> TimedReader {
        TimedReader { state: self.state.clone(), ..TimedReader::default() }
    }

    /// Fills `buffer` with the bytes of `range`, which `read` returns. Fails with
    /// [`StoreError::ReadTimeout`] after [`READ_TIMEOUT`].
    pub fn run_read(
        &self,
        range: ReadRange,
        buffer: &mut [u8],
        read: impl FnOnce() -> ReadResult + Send + 'static,
    ) -> Result<()> {
        let mut state = self.state.lock();
        state.collect_results();
        if let Some(result) = state.late_reads.copy_result(range, buffer) {
            return result;
        }
        if state.overdue_workers.is_empty() {
            let idle_worker = state.idle_workers.pop();
            let wait_count = if state.is_disk_slow { 1 } else { WAIT_COUNT };
            drop(state);
            let Some(worker) = idle_worker.or_else(|| Worker::spawn().ok()) else {
                // A process at its limit of threads must still read.
                return read().map(|data| buffer.copy_from_slice(&data));
            };
            drop(worker.requests.send(Box::new(read)));
            let wait = |_| worker.results.recv_timeout(WAIT_DURATION).ok();
            let result = (0..wait_count).find_map(wait);
            let mut state = self.state.lock();
            if let Some((result, _)) = result {
                state.is_disk_slow = false;
                state.idle_workers.push(worker);
                return result.map(|data| buffer.copy_from_slice(&data));
            }
            state.overdue_workers.push((range, worker));
        }
        self.timeout_count.fetch_add(1, Relaxed);
        Err(StoreError::ReadTimeout)
    }

    /// Blocks until the reads that are overdue now have ended.
    pub fn wait_for_overdue_reads(&self) {
        let list_overdue_ranges = || {
            let mut state = self.state.lock();
            state.collect_results();
            state.late_reads.remove_expired_results();
            state.overdue_workers.iter().map(|(range, _)| *range).collect::<Vec<_>>()
        };
        let awaited_ranges = list_overdue_ranges();
        while list_overdue_ranges().iter().any(|range| awaited_ranges.contains(range)) {
            thread::sleep(WAIT_DURATION);
        }
    }

    /// Makes the selected reads, which were late, reach the device again.
    pub fn forget_late_reads(&self, is_selected: impl Fn(&ReadRange, &ReadResult) -> bool) {
        let mut state = self.state.lock();
        state.collect_results();
        state.late_reads.remove_results(is_selected);
    }

    /// Fails if a read timed out during `visit`, which may have taken that fragment for a missing one.
    pub fn fail_on_timeout<T>(&self, visit: impl FnOnce() -> Result<T>) -> Result<T> {
        let initial_count = self.timeout_count.load(Relaxed);
        let output = visit()?;
        let is_complete = self.timeout_count.load(Relaxed) == initial_count;
        is_complete.then_some(output).ok_or(StoreError::ReadTimeout)
    }
}
