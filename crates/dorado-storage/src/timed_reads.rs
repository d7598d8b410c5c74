//! Bounds the time for which a read of the disk can stop the thread that serves requests.
//!
//! A request reads under locks that make it atomic, so it cannot await the disk. Cached bytes are read
//! directly. Any other read runs on a worker thread, and the caller abandons it after a timeout. Until
//! it has ended, and so has filled the cache for a retry, further uncached reads fail at once.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc::{Receiver, Sender, TryRecvError, channel},
    },
    thread,
    time::Duration,
};

use parking_lot::Mutex;

use crate::{File, FileSystem, StoreError, bad_sectors::read_with_retry, error::Result};

pub const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// The timeout is counted in this many waits, so that a pause of the process uses up only one.
const WAIT_COUNT: u32 = 10;

/// A thread that reads a length from an offset of a file. It ends when this is dropped.
struct Worker {
    requests: Sender<(Arc<dyn File>, u64, usize)>,
    results: Receiver<io::Result<Vec<u8>>>,
}

impl Worker {
    fn spawn(file_system: &Arc<dyn FileSystem>) -> io::Result<Worker> {
        // An idle worker must not keep the directory locked.
        let file_system = Arc::downgrade(file_system);
        let ((requests, request_receiver), (result_sender, results)) = (channel(), channel());
        let worker = Worker { requests, results };
        thread::Builder::new().name("disk-read".into()).spawn(move || {
            for (file, offset, length) in request_receiver {
                let Some(file_system) = file_system.upgrade() else { return };
                let mut data = vec![0; length];
                let result = read_with_retry(&*file_system, &*file, offset, &mut data);
                drop(result_sender.send(result.map(|()| data)));
            }
        })?;
        Ok(worker)
    }
}

#[derive(Default)]
pub struct TimedReader {
    pub is_enabled: AtomicBool,
    idle_workers: Mutex<Vec<Worker>>,
    /// The workers whose read was abandoned.
    overdue_workers: Mutex<Vec<Worker>>,
    timeout_count: AtomicU64,
}

impl TimedReader {
    /// Like [`read_with_retry`], but fails with [`io::ErrorKind::WouldBlock`] after [`READ_TIMEOUT`].
    pub fn read_at(
        &self,
        file_system: &Arc<dyn FileSystem>,
        file: &Arc<dyn File>,
        offset: u64,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        if !self.is_enabled.load(Relaxed) || !file.can_block() {
            return read_with_retry(&**file_system, &**file, offset, buffer);
        }
        if file.read_cached_at(offset, buffer) {
            return Ok(());
        }
        if !self.has_overdue_read() {
            let idle_worker = self.idle_workers.lock().pop();
            let Some(worker) = idle_worker.or_else(|| Worker::spawn(file_system).ok()) else {
                // A process at its limit of threads must still read.
                return read_with_retry(&**file_system, &**file, offset, buffer);
            };
            drop(worker.requests.send((file.clone(), offset, buffer.len())));
            let wait = |_| worker.results.recv_timeout(READ_TIMEOUT / WAIT_COUNT).ok();
            if let Some(result) = (0..WAIT_COUNT).find_map(wait) {
                self.idle_workers.lock().push(worker);
                return result.map(|data| buffer.copy_from_slice(&data));
            }
            self.overdue_workers.lock().push(worker);
        }
        self.timeout_count.fetch_add(1, Relaxed);
        Err(io::ErrorKind::WouldBlock.into())
    }

    fn has_overdue_read(&self) -> bool {
        let mut workers = self.overdue_workers.lock();
        workers.retain(|worker| matches!(worker.results.try_recv(), Err(TryRecvError::Empty)));
        !workers.is_empty()
    }

    /// Fails if a read timed out during `visit`, which may have taken that fragment for a missing one.
    pub fn fail_on_timeout<T>(&self, visit: impl FnOnce() -> Result<T>) -> Result<T> {
        let initial_count = self.timeout_count.load(Relaxed);
        let output = visit()?;
        let is_complete = self.timeout_count.load(Relaxed) == initial_count;
        is_complete.then_some(output).ok_or(StoreError::ReadTimeout)
    }
}
