//! The public handle of a store.

use std::{
    ops::ControlFlow,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use dorado_core::{Direction, KeyInterval, packed_block::PackedBlock, packing};
use dorado_runtime::Runtime;
use tokio::sync::oneshot;

use crate::{
    FileSystem, Metadata, ReadErrorPolicy, RowView, ScrubTarget, Sequence, StoreError,
    StoreOptions, WriteBatch,
    continuity::{LogPosition, ROLLBACK_RECORD_NAME},
    engine::Engine,
    files::Files,
    maintenance::Maintenance,
    recovery::{Recovered, recover_store},
    salvage::salvage_store,
    scrub::ScrubRequest,
    space::{Space, SpaceClass},
    state::BlockCache,
};

/// The disk use of a store.
#[derive(Clone, Copy, Debug, Default)]
pub struct StoreUsage {
    /// Disk space of all files, including queued writes and the most that the log may have preallocated.
    pub disk_bytes: u64,
    /// Bytes of clients' fragments that the storage limit still allows, or `None` without a limit.
    pub free_bytes: Option<u64>,
    /// Bytes of clients' fragments that both the storage limit and the disk allow.
    pub writable_bytes: u64,
    /// The same for fragments that repair adds, which may use the repair reserve.
    pub repairable_bytes: u64,
    /// The part of `disk_bytes` that garbage collection will free in the log if space is scarce.
    pub garbage_bytes: u64,
    /// True while flushes, collections or compactions make progress.
    pub is_reclaiming: bool,
    /// Number of file and directory syncs since the store was opened.
    pub sync_count: u64,
}

impl StoreUsage {
    /// Returns the size up to which repair may fill the store.
    pub fn get_capacity_bytes(&self) -> u64 {
        self.disk_bytes.saturating_add(self.repairable_bytes)
    }
}

/// Receives the rows of [`Store::scan_blocks`] in order. It must not call the store.
pub trait ScanVisitor {
    /// Returns false if no block should be offered.
    fn accepts_blocks(&self) -> bool;

    /// Offers the next rows as a `block` whose highest key is `last_key`. All of them are durable. If this
    /// returns false, they are visited one by one.
    fn take_block(&mut self, block: &PackedBlock, last_key: &[u8]) -> bool;

    /// Visits the next row.
    fn visit_row(&mut self, row: &RowView) -> ControlFlow<()>;
}

struct RowVisitor<F>(F);

impl<F: FnMut(&RowView<'_>) -> ControlFlow<()>> ScanVisitor for RowVisitor<F> {
    fn accepts_blocks(&self) -> bool {
        false
    }

    fn take_block(&mut self, _: &PackedBlock, _: &[u8]) -> bool {
        false
    }

    #[inline(always)]
    fn visit_row(&mut self, row: &RowView) -> ControlFlow<()> {
        self.0(row)
    }
}

/// A handle to an open store. Dropping the last clone closes the store.
#[derive(Clone)]
pub struct Store {
    pub(crate) engine: Arc<Engine>,
    /// True if the open found a quarantined table.
    pub(crate) has_quarantined_table: Arc<AtomicBool>,
    has_current_mark: Arc<AtomicBool>,
    initial_position: LogPosition,
    batch_count: Arc<AtomicU64>,
    _close_guard: Arc<CloseGuard>,
}

struct CloseGuard(Arc<Engine>);

impl Drop for CloseGuard {
    fn drop(&mut self) {
        self.0.update_status(|status| status.is_closed = true);
    }
}

impl Store {
    /// Recovers the store, makes what it recovered durable, and spawns its background task.
    /// Creates an empty store if `file_system` has none. Other files are left alone.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        runtime: Arc<dyn Runtime>,
        options: StoreOptions,
    ) -> Result<Store, StoreError> {
        Store::open_checked(file_system, runtime, options, |_| Ok(()))
    }

    /// Like [`Store::open`], but changes nothing if `check_metadata` refuses what was recovered.
    pub fn open_checked(
        file_system: Arc<dyn FileSystem>,
        runtime: Arc<dyn Runtime>,
        options: StoreOptions,
        check_metadata: impl Fn(&Metadata) -> Result<(), StoreError>,
    ) -> Result<Store, StoreError> {
        let files = Files::new(file_system);
        let options = options.fit_to_limit();
        let Recovered {
            manifest,
            state,
            log,
            log_writer,
            mark_writer,
            rollback,
            had_quarantined_table,
        } = recover_store(&files, &options, runtime.generate_u64(), &check_metadata)?;
        let initial_position = log.durable_position;
        let has_current_mark = mark_writer.has_current_mark.clone();
        let engine = Arc::new(Engine {
            mark_writer: mark_writer.into(),
            excess_allowance_bytes: Space::new(&state, &log, &options)
                .get_excess_allowance()
                .into(),
            timed_files: files.with_new_reader(),
            files,
            runtime,
            options,
            is_reclaiming: false.into(),
            state: state.into(),
            log: log.into(),
            log_writer: log_writer.into(),
            status: Default::default(),
            progress: Default::default(),
            maintenance_request: Default::default(),
        });
        if let Some(rollback) = rollback {
            let mut batch = WriteBatch::default();
            batch.put_metadata(ROLLBACK_RECORD_NAME.to_vec(), Some(packing::encode(&rollback)));
            engine.write_batch(&batch)?;
        }
        engine.runtime.spawn(Maintenance::new(engine.clone(), manifest).run_steps());
        Ok(Store {
            _close_guard: Arc::new(CloseGuard(engine.clone())),
            engine,
            has_quarantined_table: Arc::new(had_quarantined_table.into()),
            has_current_mark,
            initial_position,
            batch_count: Arc::default(),
        })
    }

    /// Makes later reads and batches fail with [`StoreError::ReadTimeout`], instead of blocking the calling
    /// thread for as long as the disk does.
    pub fn enable_read_timeout(&self) {
        self.engine.timed_files.reader.is_enabled.store(true, Relaxed);
    }

    /// Returns true if the store now has a mark file of its own. A commit succeeds without one if the
    /// disk has no space or no inode for it.
    pub fn has_current_mark(&self) -> bool {
        self.has_current_mark.load(Relaxed)
    }

    /// Makes a store that is [`StoreError::Damaged`] open again, with all its intact data and a
    /// record of the [`Loss`](crate::Loss), if there is any. Returns descriptions of the damage.
    /// It reads all tables, and changes nothing if `check_metadata` refuses the result.
    ///
    /// If a store is open on `file_system`, first await [`Store::wait_for_failure`] or
    /// [`Store::close`].
    pub fn salvage(
        file_system: Arc<dyn FileSystem>,
        runtime: &dyn Runtime,
        options: &StoreOptions,
        check_metadata: impl Fn(&Metadata) -> Result<(), StoreError>,
    ) -> Result<Vec<String>, StoreError> {
        Store::salvage_with_policy(
            file_system,
            runtime,
            options,
            ReadErrorPolicy::Refuse,
            check_metadata,
        )
    }

    /// Like [`Store::salvage`], whose `policy` is [`ReadErrorPolicy::Refuse`].
    pub fn salvage_with_policy(
        file_system: Arc<dyn FileSystem>,
        runtime: &dyn Runtime,
        options: &StoreOptions,
        policy: ReadErrorPolicy,
        check_metadata: impl Fn(&Metadata) -> Result<(), StoreError>,
    ) -> Result<Vec<String>, StoreError> {
        salvage_store(&Files::new(file_system), options, runtime, policy, &check_metadata)
    }

    /// Returns the parts of the store that a restart reads.
    pub fn list_scrub_targets(&self) -> Vec<ScrubTarget> {
        let state = self.engine.state.read();
        let tables = state.runs.iter().flat_map(|run| &run.tables);
        let tables = tables.map(|table| ScrubTarget::Table(table.info.id));
        [ScrubTarget::Manifest, ScrubTarget::Log].into_iter().chain(tables).collect()
    }

    /// Verifies `target` on the device. Returns the damage that it found, which the store heals from
    /// memory. A damaged block is not in memory, so it makes the store fail.
    pub async fn scrub_target(&self, target: ScrubTarget) -> Result<Option<String>, StoreError> {
        let (reply, receiver) = oneshot::channel();
        {
            let mut status = self.engine.status.lock();
            status.check_writable()?;
            status.scrub_requests.push(ScrubRequest { target, reply });
        }
        self.engine.maintenance_request.notify_one();
        match receiver.await {
            Ok(result) => result,
            Err(_) => {
                Err(StoreError::Io(format!("the store stopped before it verified {target:?}")))
            }
        }
    }

    /// Passes the row of `key`, if there is one, to `reader`, which must not call the store.
    pub fn read_row<T>(
        &self,
        key: &[u8],
        reader: impl FnOnce(&RowView<'_>) -> T,
    ) -> Result<Option<T>, StoreError> {
        let mut reader = Some(reader);
        let mut result = None;
        self.read_rows([key], |_, row| result = reader.take().map(|reader| reader(row)))?;
        Ok(result)
    }

    /// Passes the row of each of `keys` that has one to `reader`, with the key's index. Neighbouring
    /// keys share the decoding of their blocks. `reader` must not call the store.
    pub fn read_rows<'k>(
        &self,
        keys: impl IntoIterator<Item = &'k [u8]>,
        mut reader: impl FnMut(usize, &RowView<'_>),
    ) -> Result<(), StoreError> {
        let engine = &*self.engine;
        let state = engine.state.read();
        let mut cache = BlockCache::default();
        let mut scratch = Vec::new();
        let read = || {
            keys.into_iter().enumerate().try_for_each(|(index, key)| {
                let row = state
                    .find_row(&engine.timed_files, key, &mut cache)?
                    .filter(|row| !row.body.is_empty());
                row.map_or(Ok(()), |row| {
                    row.pass_view(engine, &mut scratch, |view| reader(index, view))
                })
            })
        };
        let result = engine.timed_files.reader.fail_on_timeout(read);
        result.inspect_err(|error| engine.record_if_permanent(error))
    }

    /// Visits rows in order. Returns a sequence whose durability makes durable all that the visit
    /// saw, deletions included.
    ///
    /// The visit sees one state of the store and blocks writers, so `visitor` should break after a
    /// bounded number of rows. It must not call the store.
    pub fn scan_rows(
        &self,
        interval: &KeyInterval,
        direction: Direction,
        visitor: impl FnMut(&RowView<'_>) -> ControlFlow<()>,
    ) -> Result<Sequence, StoreError> {
        self.scan_blocks(interval, direction, &mut RowVisitor(visitor))
    }

    /// Like [`Store::scan_rows`], but offers whole blocks without decoding their rows.
    pub fn scan_blocks<V: ScanVisitor>(
        &self,
        interval: &KeyInterval,
        direction: Direction,
        visitor: &mut V,
    ) -> Result<Sequence, StoreError> {
        let engine = &*self.engine;
        let state = engine.state.read();
        let mut sequence = 0;
        let mut scratch = Vec::new();
        let mut scan = state.start_scan(&engine.timed_files, interval, direction);
        if visitor.accepts_blocks() {
            scan.offer_blocks();
        }
        let visit = || {
            scan.visit_all(visitor, V::take_block, |visitor, row| {
                sequence = row.sequence.max(sequence);
                if row.body.is_empty() {
                    return Ok(ControlFlow::Continue(()));
                }
                row.pass_view(engine, &mut scratch, |view| visitor.visit_row(view))
            })
        };
        let result = engine.timed_files.reader.fail_on_timeout(visit);
        result.map(|()| sequence).inspect_err(|error| engine.record_if_permanent(error))
    }

    /// Returns every metadata record, ordered by name.
    pub fn list_metadata(&self) -> Vec<(Vec<u8>, Bytes)> {
        self.engine.state.read().metadata.clone().into_iter().collect()
    }

    /// Applies `batch` at once for readers, and queues it for the next group commit. A batch
    /// that changes nothing returns the last sequence.
    pub fn write_batch(&self, mut batch: WriteBatch) -> Result<Sequence, StoreError> {
        self.add_quarantine_records(&mut batch);
        self.engine.write_batch(&batch).inspect(|_| _ = self.batch_count.fetch_add(1, Relaxed))
    }

    /// Returns how many calls of [`Store::write_batch`] have succeeded. Background work advances the
    /// sequence too, but not this count.
    pub fn get_batch_count(&self) -> u64 {
        self.batch_count.load(Relaxed)
    }

    /// Returns the sequence of the last applied batch.
    pub fn get_last_sequence(&self) -> Sequence {
        self.engine.log.lock().last_sequence
    }

    /// Returns the sequence of the last durable batch.
    pub fn get_durable_sequence(&self) -> Sequence {
        self.engine.log.lock().durable_sequence
    }

    /// Returns the end of the log that the open found.
    pub fn get_initial_position(&self) -> LogPosition {
        self.initial_position
    }

    /// Returns the end of the durable part of the log.
    pub fn get_durable_position(&self) -> LogPosition {
        self.engine.log.lock().durable_position
    }

    /// Completes once every batch up to `sequence` is durable. After a failed write or sync it
    /// fails, as does every later write. While writers outpace flushes, it also waits for a flush.
    pub async fn wait_until_durable(&self, sequence: Sequence) -> Result<(), StoreError> {
        self.engine.wait_until_durable(sequence).await?;
        self.engine.wait_for_stall_end(sequence).await;
        match self.engine.log.lock().unlinked_log_file {
            Some(file) if sequence > file.last_confirmed_sequence => Err(file.to_error()),
            _ => Ok(()),
        }
    }

    /// Completes once the device has served a read and any overdue one. It fails for as long as the last
    /// read that failed keeps failing, and with [`StoreError::Damaged`] if the manifest needs a scrub.
    pub async fn check_disk(&self) -> Result<(), StoreError> {
        // The reserve file follows the free space of the disk, which other programs change.
        self.engine.maintenance_request.notify_one();
        let engine = self.engine.clone();
        let result = self.engine.runtime.run_blocking(move || engine.files.check_device()).await;
        if let Err(error @ StoreError::Replaced(_)) = &result {
            self.engine.record_failure(error);
        }
        result
    }

    /// Returns true if rows refer to a log file that was missing when the store was opened.
    pub fn has_missing_log_file(&self) -> bool {
        let state = self.engine.state.read();
        let log = self.engine.log.lock();
        state.live.log_file_bytes.keys().any(|id| log.get_log_file_bytes(*id) == 0)
    }

    /// Completes once a write or sync has failed, or a read or compaction has found damage. The
    /// store no longer modifies any file by then.
    pub async fn wait_for_failure(&self) -> StoreError {
        let poll = || {
            let status = self.engine.status.lock();
            status.failure.clone().filter(|_| status.have_jobs_ended())
        };
        self.engine.wait_until(poll).await
    }

    /// Refuses further batches, and completes once the queued ones are committed and the
    /// background task has ended. Durability never depends on this call.
    pub async fn close(&self) {
        self.engine.update_status(|status| status.is_closed = true);
        self.engine.wait_until(|| self.engine.status.lock().have_jobs_ended().then_some(())).await
    }

    /// Sets the bytes that the caller deletes when repair needs space. They count as repair reserve.
    pub fn set_evictable_bytes(&self, byte_count: u64) {
        self.engine
            .state
            .read()
            .evictable_bytes
            .store(byte_count, std::sync::atomic::Ordering::Relaxed);
    }

    /// Returns the number of file and directory syncs that have started since the store was opened.
    pub fn get_sync_count(&self) -> u64 {
        self.engine.files.get_sync_count()
    }

    /// Returns the bytes of the batches that wait for a commit.
    pub fn get_unwritten_bytes(&self) -> u64 {
        self.engine.log.lock().unwritten_bytes
    }

    /// Returns the current disk use.
    pub fn get_usage(&self) -> StoreUsage {
        let available_bytes = self.engine.files.get_available_bytes().unwrap_or(0);
        let state = self.engine.state.read();
        let log = self.engine.log.lock();
        let space = self.engine.measure_space(&state, &log);
        let garbage_bytes = crate::policy::estimate_log_garbage(&state, &log);
        drop(log);
        StoreUsage {
            garbage_bytes,
            is_reclaiming: space.is_reclaiming,
            disk_bytes: space.used_bytes + space.reserve_file_bytes,
            free_bytes: space.get_limit_free_bytes(SpaceClass::Client),
            writable_bytes: space.get_free_bytes(SpaceClass::Client, available_bytes),
            repairable_bytes: space.get_free_bytes(SpaceClass::Repair, available_bytes),
            sync_count: self.get_sync_count(),
        }
    }
}
