//! The state that readers, writers and background jobs share, and the write path.
//!
//! A reader holds the read lock of `state` for its whole operation. A file is removed only after
//! it was dropped from `state` under the write lock, so no reader can miss a file. A writer holds
//! the upgradable lock, which excludes other writers, and blocks readers only to insert into the
//! memtable. Commits take only `log`, so a long scan does not delay durability.
//!
//! The lock order is `state`, `log`, `status`.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use dorado_runtime::Runtime;
use parking_lot::{Mutex, RwLock, RwLockUpgradableReadGuard};
use tokio::sync::Notify;

use crate::{
    Sequence, StoreError, StoreOptions, WriteBatch,
    batch::{EncodedBatch, StagedRow, StagedRows},
    body::Location,
    continuity::MarkWriter,
    error::{IoContext, Result},
    files::{FileId, Files},
    frame::Frame,
    log::{LogQueue, LogWriter, UnlinkedLogFile},
    policy,
    reserve::RESERVE_NAME,
    scrub::ScrubRequest,
    space::{Space, SpaceClass},
    state::{BlockCache, State},
};

/// Keeps the lengths in a frame header within 32 bits.
const MAX_BATCH_BYTES: u64 = 1 << 30;

#[derive(Default)]
pub struct Status {
    /// The first failed write or detected damage. Nothing is written afterwards.
    pub failure: Option<StoreError>,
    pub is_closed: bool,
    /// True while a commit job is scheduled or running.
    pub is_committing: bool,
    pub has_maintenance_ended: bool,
    pub scrub_requests: Vec<ScrubRequest>,
}

impl Status {
    pub fn check_writable(&self) -> Result<()> {
        match &self.failure {
            Some(failure) => Err(failure.clone()),
            None if self.is_closed => Err(StoreError::Io("the store is closed".into())),
            None => Ok(()),
        }
    }

    pub fn have_jobs_ended(&self) -> bool {
        self.has_maintenance_ended && !self.is_committing
    }
}

pub struct Engine {
    pub files: Files,
    /// The same files with a read timeout, for every read under a lock on `state`.
    pub timed_files: Files,
    pub runtime: Arc<dyn Runtime>,
    pub options: StoreOptions,
    /// See [`Space::get_excess_allowance`]. Only the maintenance job changes it.
    pub excess_allowance_bytes: AtomicU64,
    /// True from a maintenance step that made progress until one that made none.
    pub is_reclaiming: AtomicBool,
    pub state: RwLock<State>,
    pub log: Mutex<LogQueue>,
    /// Only the one commit job locks this.
    pub log_writer: Mutex<LogWriter>,
    pub mark_writer: Mutex<MarkWriter>,
    pub status: Mutex<Status>,
    /// Signals a change of `status` or of the durable sequence.
    pub progress: Notify,
    pub maintenance_request: Notify,
}

impl Engine {
    pub fn measure_space(&self, state: &State, log: &LogQueue) -> Space<'_> {
        let mut space = Space::new(state, log, &self.options);
        space.excess_bytes = self.excess_allowance_bytes.load(Relaxed);
        space.reserve_file_bytes = self.files.reserve.length.load(Relaxed);
        space.reserve_target_bytes = self.files.reserve.target_length.load(Relaxed);
        space.is_reclaiming = self.is_reclaiming.load(Relaxed);
        space
    }

    /// Shrinks the reserve file to the part of the storage limit that `added_bytes` leave unused.
    fn fit_reserve_to_limit(&self, space: &Space, added_bytes: u64) -> Result<()> {
        let max_length = space.get_unused_limit_bytes().saturating_sub(added_bytes);
        self.files.reserve.shrink_to(max_length).add_context("truncate", RESERVE_NAME)
    }

    /// Admits `required_bytes` of a new table or manifest.
    pub fn reserve_space(&self, required_bytes: u64) -> Result<()> {
        let available_bytes = self.files.get_available_bytes()?;
        let state = self.state.read();
        let log = self.log.lock();
        let space = self.measure_space(&state, &log);
        if space.get_free_bytes(SpaceClass::Maintenance, available_bytes) < required_bytes {
            return Err(StoreError::Full(format!("maintenance needs {required_bytes} bytes")));
        }
        self.fit_reserve_to_limit(&space, required_bytes)?;
        state.file_bytes.fetch_add(required_bytes, Relaxed);
        Ok(())
    }

    pub fn update_status(&self, update: impl FnOnce(&mut Status)) {
        update(&mut self.status.lock());
        self.progress.notify_waiters();
        self.maintenance_request.notify_one();
    }

    pub fn record_failure(&self, error: &StoreError) {
        self.update_status(|status| _ = status.failure.get_or_insert_with(|| error.clone()));
    }

    /// Records `error` unless a retry may succeed.
    pub fn record_if_permanent(&self, error: &StoreError) {
        if !matches!(error, StoreError::Io(_) | StoreError::Full(_) | StoreError::ReadTimeout) {
            self.record_failure(error);
        }
    }

    /// Completes once `poll` returns a value.
    pub async fn wait_until<T>(&self, poll: impl Fn() -> Option<T>) -> T {
        loop {
            // Created first, so that it receives a notification sent during `poll`.
            let notified = pin!(self.progress.notified());
            if let Some(output) = poll() {
                return output;
            }
            notified.await;
        }
    }

    pub async fn wait_until_durable(&self, sequence: Sequence) -> Result<()> {
        let poll = || {
            let is_durable = self.log.lock().durable_sequence >= sequence;
            if is_durable { Some(Ok(())) } else { self.status.lock().failure.clone().map(Err) }
        };
        self.wait_until(poll).await
    }

    /// Completes once no stall covers `sequence`. Maintenance must not call this.
    pub async fn wait_for_stall_end(&self, sequence: Sequence) {
        let is_stalled = || self.log.lock().stall_sequence.is_some_and(|last| sequence > last);
        let poll = || (!is_stalled() || self.status.lock().has_maintenance_ended).then_some(());
        self.wait_until(poll).await;
    }

    pub fn end_stall(&self) {
        if self.log.lock().stall_sequence.take().is_some() {
            self.progress.notify_waiters();
        }
    }

    /// Appends a large fragment to `output` without verifying it. The caller holds a lock on
    /// `state`, or is the maintenance job, which alone removes files.
    pub fn read_logged(&self, location: Location, length: u32, output: &mut Vec<u8>) -> Result<()> {
        let Location { log_file_id, offset, .. } = location;
        let id = FileId::LogFile(log_file_id);
        let log = self.log.lock();
        let unwritten = log.find_unwritten_fragment(log_file_id, offset);
        let log_file_bytes = log.get_log_file_bytes(log_file_id);
        drop(log);
        match unwritten {
            Some(data) if data.len() == length as usize => {
                output.extend_from_slice(&data);
                Ok(())
            }
            None if offset.saturating_add(length.into()) <= log_file_bytes => {
                let start = output.len();
                output.resize(start + length as usize, 0);
                self.timed_files.read_at(id, offset, &mut output[start..])
            }
            _ => Err(StoreError::Damaged(format!("{id} has no {length} bytes at offset {offset}"))),
        }
    }

    pub fn write_batch(self: &Arc<Self>, batch: &WriteBatch) -> Result<Sequence> {
        let result = self.apply_batch(batch);
        match &result {
            Ok(_) => self.schedule_commit(),
            Err(StoreError::Full(_)) => self.maintenance_request.notify_one(),
            Err(error) => self.record_if_permanent(error),
        }
        result
    }

    fn apply_batch(&self, batch: &WriteBatch) -> Result<Sequence> {
        self.status.lock().check_writable()?;
        let available_bytes = self.files.get_available_bytes()?;
        let state = self.state.upgradable_read();
        let mut rows = StagedRows::new();
        let mut cache = BlockCache::default();
        for (key, _) in &batch.rows {
            let old_body = state.copy_body(&self.timed_files, key, &mut cache)?;
            rows.insert(key, StagedRow { old_body, body: None });
        }

        let mut log = self.log.lock();
        let position = log.get_next_data_position();
        let encoded = EncodedBatch::new(batch, &mut rows, position, self.options.max_inline_bytes)?;
        if encoded.records.is_empty() {
            return Ok(log.last_sequence);
        }
        self.admit_batch(&encoded, &state, &log, available_bytes)?;
        let sequence = log.append_batch(encoded.fragments, &encoded.records);
        // A failure to start the next log file would fail the store.
        if !self.files.reserve.has_creation_failed.load(Relaxed) {
            log.rotate_log_file(self.options.log_file_bytes);
        }
        drop(log);

        let mut state = RwLockUpgradableReadGuard::upgrade(state);
        for (key, row) in rows {
            state.apply_row(key, &row.old_body, row.body.unwrap_or_default(), sequence)?;
        }
        for (name, value) in &batch.metadata {
            state.apply_metadata(name, value.as_deref());
        }
        let mut log = self.log.lock();
        if policy::should_stall_writers(&state, &self.options) {
            log.stall_sequence.get_or_insert(sequence);
        }
        let space = self.measure_space(&state, &log);
        if policy::is_flush_due(&state, &log, &self.options, &space, available_bytes, false)
            || space.is_reserve_target_outdated()
        {
            self.maintenance_request.notify_one();
        }
        Ok(sequence)
    }

    fn admit_batch(
        &self,
        batch: &EncodedBatch,
        state: &State,
        log: &LogQueue,
        available_bytes: u64,
    ) -> Result<()> {
        let EncodedBatch { class, required_bytes, .. } = *batch;
        let space = self.measure_space(state, log);
        let memtable_bytes: u64 = state.get_memtables().map(|memtable| memtable.change_bytes).sum();
        let backlog_bytes = memtable_bytes + log.unwritten_bytes;
        // Bulk deletions must not crowd out metadata, whose refusal stops a holder.
        let backlog_factor = 1
            + u64::from(class <= SpaceClass::Relocation)
            + u64::from(class == SpaceClass::Metadata);
        let backlog_limit_bytes = self.options.backlog_limit_bytes.min(MAX_BATCH_BYTES);
        let reason = if required_bytes > MAX_BATCH_BYTES {
            format!("the limit of a batch is {MAX_BATCH_BYTES} bytes")
        } else if space.get_limit_free_bytes(class).is_some_and(|bytes| bytes < required_bytes) {
            let limit_bytes = self.options.storage_limit_bytes.unwrap_or_default();
            format!("{} bytes are used of a storage limit of {limit_bytes}", space.used_bytes)
        } else if space.get_disk_free_bytes(class, available_bytes) < required_bytes {
            format!("the disk has {available_bytes} bytes available")
        } else if self.files.reserve.has_creation_failed.load(Relaxed)
            && log.get_next_data_position().1 >= backlog_factor * backlog_limit_bytes
        {
            "the disk has no inode or no space for the next log file".into()
        } else if backlog_bytes >= backlog_factor * backlog_limit_bytes {
            format!("{backlog_bytes} bytes await the disk, the limit is {backlog_limit_bytes}")
        } else {
            return self.fit_reserve_to_limit(&space, required_bytes);
        };
        Err(StoreError::Full(format!("cannot add a batch of {required_bytes} bytes: {reason}")))
    }

    /// Starts a commit job unless one is running, which will then find the queued frames. It starts
    /// from the run queue, so that the requests which are ready now join its first frame.
    pub fn schedule_commit(self: &Arc<Self>) {
        if !std::mem::replace(&mut self.status.lock().is_committing, true) {
            let engine = self.clone();
            self.runtime.defer_job(Box::new(move || {
                let runtime = engine.runtime.clone();
                runtime.spawn_blocking(Box::new(move || while engine.commit_next_frame() {}));
            }));
        }
    }

    fn commit_frame(&self, frame: &Frame) -> Result<()> {
        let mut writer = self.log_writer.lock();
        let must_sync_mark = writer.commit_frame(&self.files, frame)?;
        let is_unlinked = writer.is_file_unlinked(&self.files)?;
        drop(writer);
        self.mark_writer.lock().write_mark(&self.files, frame.get_end(), must_sync_mark)?;
        let mut log = self.log.lock();
        if is_unlinked {
            let file = UnlinkedLogFile {
                id: frame.log_file_id,
                last_confirmed_sequence: log.durable_sequence,
            };
            log.unlinked_log_file.get_or_insert(file);
            self.maintenance_request.notify_one();
        }
        log.mark_durable(frame);
        Ok(())
    }

    /// Returns false if the commit job has ended.
    fn commit_next_frame(self: &Arc<Self>) -> bool {
        let mut log = self.log.lock();
        let mut status = self.status.lock();
        let frame = if status.failure.is_none() { log.take_frame() } else { None };
        status.is_committing = frame.is_some();
        let is_stopping = status.failure.is_some() || status.is_closed;
        drop((log, status));
        let Some(frame) = frame else {
            if is_stopping {
                self.progress.notify_waiters();
            }
            return false;
        };
        if let Err(error) = self.commit_frame(&frame) {
            self.record_failure(&error);
        }
        // Each wakeup from this thread costs a system call, and its reply would leave alone. One job
        // wakes all waiters instead, so each connection sends its replies in one write.
        let engine = self.clone();
        self.runtime.defer_job(Box::new(move || engine.progress.notify_waiters()));
        true
    }
}
