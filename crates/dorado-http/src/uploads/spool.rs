//! Keeps each upload on disk from its arrival until its write is acknowledged, and retries it.
//!
//! An attempt is on disk before it is sent, and an acknowledgement before the console learns of it.
//! So the replay after a crash undoes no delete: it discards the upload, or sets it aside if in doubt. If the
//! disk fails, the uploads that the file may contain wait for it, and later ones are written from memory.
//! The peer's store has the number of attempts, so a file from a backup counts as attempted.
//! A file that cannot be read is never replaced. It is renamed, and is a spool of its own once it is readable.

use std::{
    collections::{BTreeMap, HashSet},
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use dorado_node::{Node, RequestError};
use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{
    key_selection::{Attempt, UploadHistory},
    spool_file::{
        FileFingerprint, Record, SpoolPosition, append_records, read_records, replace_records,
    },
    spool_state::{FileUpdate, SpoolEntry, SpoolState},
    undecided::UndecidedFile,
    unreadable::{list_unreadable_spools, rename_unreadable_spool},
    writer::{Upload, UploadError, list_free_offsets, write_upload},
};

/// A console that sends no time repeats a refused upload within this time after its first attempt.
pub const CONSOLE_RETRY_PERIOD: Duration = Duration::from_secs(30);
/// The uploads of one station that are replayed concurrently, and the stations that do so at once.
const CONCURRENT_UPLOAD_COUNT: usize = 16;
const CONCURRENT_STATION_COUNT: usize = 8;
const REPLAY_INTERVAL: Duration = Duration::from_secs(2);
/// The share of a queue between the first entries of two passes. The golden ratio spreads them evenly.
const REPLAY_STRIDE: f64 = 0.618_033_988_75;
/// The longest wait for the disk, so that a hung disk stops no upload.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

/// The longest interval between two reads of an unreadable file.
const MAX_READ_INTERVAL: Duration = Duration::from_secs(300);

/// The ids from this one on are those of renamed files without a position, and derive from their names.
const FIRST_DERIVED_SPOOL_ID: u64 = 1 << 63;

/// Where uploads wait for their acknowledgement.
#[derive(Clone, Debug)]
pub struct SpoolOptions {
    /// The spool's file, in an existing directory.
    pub path: PathBuf,
    /// The limit of its disk use. A third is for uploads, and the rest for compaction.
    pub max_disk_bytes: usize,
}

/// Returns the number of unacknowledged uploads in the spool's file at `path`.
pub fn count_spooled_uploads(path: &Path) -> io::Result<usize> {
    list_spooled_ids(path).map(|ids| ids.len())
}

/// Returns the ids of those uploads.
pub(crate) fn list_spooled_ids(path: &Path) -> io::Result<HashSet<u64>> {
    // The peer calls this beside its own spool, so it must not load the uploads again.
    read_records(path, |records| {
        let mut ids = HashSet::new();
        for record in records {
            match record {
                Record::Added { id, .. } => ids.insert(id),
                Record::Acknowledged { id } | Record::Removed { id } => ids.remove(&id),
                Record::FormatVersion(_) | Record::Attempted { .. } => continue,
            };
        }
        ids
    })
}

fn load_state(path: &Path, max_disk_bytes: usize) -> io::Result<SpoolState> {
    read_records(path, |records| SpoolState::new(records, max_disk_bytes))
}

pub struct Spool {
    node: Node,
    state: Mutex<SpoolState>,
    options: SpoolOptions,
    /// The highest attempt count that the store has been given.
    saved_attempt_count: Mutex<u64>,
    /// The highest one that it has synced.
    durable_attempt_count: Mutex<Option<u64>>,
    /// True if the store's last sync of a count has timed out.
    is_position_late: AtomicBool,
    /// That of the file after the last update.
    fingerprint: Mutex<Option<FileFingerprint>>,
    /// True while the file at the spool's path is one that could not be read.
    needs_rename: AtomicBool,
    /// Locked during each update of a file. All spools of a directory share it.
    undecided_file: Arc<tokio::sync::Mutex<UndecidedFile>>,
}

impl Spool {
    /// Loads the uploads of an earlier process. See also [`Spool::replay_unreadable_files`].
    pub async fn open(node: Node, options: SpoolOptions) -> Arc<Spool> {
        let SpoolOptions { path, max_disk_bytes } = options.clone();
        let load = move || load_state(&path, max_disk_bytes);
        let state = spawn_blocking(move || load().or_else(|_| load())).await;
        let state = state.expect("loading does not panic").inspect_err(|error| {
            tracing::error!(%error, "cannot read {}; starting a new spool", options.path.display());
        });
        let needs_rename = state.is_err();
        let mut state = state.unwrap_or_else(|_| SpoolState::new([], max_disk_bytes));
        let saved_counts = node.list_spool_positions();
        let last_id =
            saved_counts.range(..FIRST_DERIVED_SPOOL_ID).next_back().map_or(0, |(id, _)| *id);
        // Uploads without a position are from before the first one was saved.
        let spool_id = if state.is_empty() { last_id + u64::from(needs_rename) } else { 0 };
        state.check_position(&saved_counts, spool_id);
        let spool = Arc::new(Spool {
            node,
            needs_rename: needs_rename.into(),
            state: state.into(),
            saved_attempt_count: 0.into(),
            durable_attempt_count: None.into(),
            is_position_late: false.into(),
            fingerprint: None.into(),
            undecided_file: Arc::new(UndecidedFile::new(&options.path).into()),
            options,
        });
        if needs_rename {
            spool.save_position(SpoolPosition { spool_id, attempt_count: 0 }).await;
        }
        spool
    }

    /// Stores the uploads of each file that a start could not read, as soon as it is readable.
    pub async fn replay_unreadable_files(&self) {
        // The next flush renames the file.
        while self.needs_rename.load(Relaxed) {
            sleep(REPLAY_INTERVAL).await;
        }
        let paths = retry_file_operation(&self.options.path, list_unreadable_spools).await;
        join_all(paths.into_iter().map(|path| self.replay_unreadable_file(path))).await;
    }

    /// The file records its own attempts, so no crash leaves an upload in two spools.
    async fn replay_unreadable_file(&self, path: PathBuf) {
        let max_disk_bytes = self.options.max_disk_bytes;
        let mut state =
            retry_file_operation(&path, move |path| load_state(path, max_disk_bytes)).await;
        let name_hash = blake3::hash(path.file_name().unwrap_or_default().as_encoded_bytes());
        let derived_id =
            u64::from_be_bytes(*name_hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        state
            .check_position(&self.node.list_spool_positions(), derived_id | FIRST_DERIVED_SPOOL_ID);
        let spool = Arc::new(Spool {
            node: self.node.clone(),
            state: state.into(),
            options: SpoolOptions { path, max_disk_bytes },
            saved_attempt_count: 0.into(),
            durable_attempt_count: None.into(),
            is_position_late: false.into(),
            fingerprint: None.into(),
            needs_rename: false.into(),
            undecided_file: self.undecided_file.clone(),
        });
        for pass_index in 0.. {
            let _ = spool.run_replay_pass(pass_index).await;
            // A flush that timed out may still create the file, and this one follows it.
            let is_empty = spool.state.lock().list_entries(false).next().is_none();
            if is_empty && spool.flush_records().await.is_ok() {
                break;
            }
            sleep(REPLAY_INTERVAL).await;
        }
        retry_file_operation(&spool.options.path, |path| std::fs::remove_file(path)).await;
        tracing::info!("replayed and removed {}", spool.options.path.display());
    }

    /// Returns the entry of `upload`. See [`SpoolState::add_upload`].
    pub fn add_upload(&self, upload: Upload, retry_period: Duration) -> SpoolEntry {
        // Without a rank, an upload counts as attempted in every copy of the file. So it needs no count in the store.
        let can_save_position =
            self.node.can_save_spool_position() && !self.is_position_late.load(Relaxed);
        let restore_rank = can_save_position.then(|| self.node.get_restore_rank());
        self.state.lock().add_upload(upload, retry_period, restore_rank)
    }

    pub fn contains_entry(&self, entry: &SpoolEntry) -> bool {
        self.state.lock().contains_entry(entry.id)
    }

    /// Makes `entry` durable.
    pub async fn flush_entry(self: &Arc<Self>, entry: &SpoolEntry) -> io::Result<()> {
        if !self.contains_entry(entry) {
            return Err(io::Error::other("the spool is full"));
        }
        self.flush_records().await
    }

    /// Undoes [`Spool::confirm_entry`] from the next flush on, unless the spool is full.
    pub fn restore_entry(&self, entry: &SpoolEntry) {
        let mut state = self.state.lock();
        if state.has_space_for(entry) {
            state.restore_acknowledged_entry(entry);
        }
    }

    /// Removes the acknowledged `entry` before its console is told `success`. An equal upload is then a new
    /// one, also after a restart. Fails, and keeps the entry for the console's retry, if the next process could
    /// take a later reading for that retry.
    pub async fn confirm_entry(self: &Arc<Self>, entry: &SpoolEntry) -> io::Result<()> {
        let is_in_file = || self.state.lock().may_file_contain_entry(entry.id);
        let was_in_file = is_in_file() && self.state.lock().contains_entry(entry.id);
        self.state.lock().apply_record(Record::Removed { id: entry.id });
        match self.flush_records().await {
            Err(error) if entry.upload.is_arrival_time && was_in_file && is_in_file() => {
                let mut state = self.state.lock();
                state.request_replacement();
                state.restore_acknowledged_entry(entry);
                return Err(error);
            }
            Err(error) => tracing::warn!(%error, "cannot write the upload spool"),
            Ok(()) => {}
        }
        Ok(())
    }

    /// Writes `entry` after the earlier entries with its station and time, so that their keys are in
    /// the order of arrival.
    pub async fn write_entry(self: &Arc<Self>, entry: &SpoolEntry) -> Result<(), UploadError> {
        let find_predecessor = || self.state.lock().find_predecessor(entry);
        while let Some(predecessor) = find_predecessor() {
            match self.attempt_write(&predecessor).await {
                Err(error) if !error.is_final() => {
                    entry.is_deferred.store(true, Relaxed);
                    return Err(error);
                }
                _ => {}
            }
        }
        self.attempt_write(entry).await
    }

    /// Attempts to write `entry`, unless its result is final. The attempt outlives this future.
    async fn attempt_write(self: &Arc<Self>, entry: &SpoolEntry) -> Result<(), UploadError> {
        let mut outcome = entry.outcome.clone().lock_owned().await;
        if let Some(result) = &*outcome {
            return result.clone();
        }
        if entry.is_loaded && self.node.is_waiting_for_witnesses() {
            return Err(UploadError::Unconfirmed);
        }
        let is_restored =
            entry.is_loaded && entry.restore_rank != Some(self.node.get_restore_rank());
        let (spool, id, upload) = (self.clone(), entry.id, entry.upload.clone());
        let (is_loaded, is_deferred) = (entry.is_loaded, entry.is_deferred.clone());
        let has_succeeded = entry.has_succeeded.clone();
        let write = tokio::spawn(async move {
            let last_attempt = spool.state.lock().get_last_attempt(id);
            let record_attempt = |attempt| spool.save_attempt(id, attempt);
            let history = UploadHistory { last_attempt, is_restored, is_loaded };
            let result = write_upload(&spool.node, &upload, history, record_attempt).await;
            let set_aside_offset_ms = match &result {
                Err(UploadError::Undecided(offset_ms)) => Some(*offset_ms),
                // The reading arrived before its credential was suspended, revoked or expired.
                Err(UploadError::Request(RequestError::Forbidden(_))) => {
                    (is_loaded || is_deferred.load(Relaxed)).then_some(0)
                }
                _ => None,
            };
            match (&result, set_aside_offset_ms) {
                (Ok(()), _) => {
                    has_succeeded.store(true, Relaxed);
                    spool.save_record(Record::Acknowledged { id }).await;
                }
                (Err(error), Some(offset_ms)) => {
                    spool.set_aside_upload(upload.clone(), offset_ms).await?;
                    tracing::warn!(%error, upload.station, upload.unix_time_ms, "set an upload aside");
                    spool.save_record(Record::Removed { id }).await;
                }
                (Err(error), None) if error.is_final() => {
                    tracing::warn!(%error, upload.station, upload.unix_time_ms, "discarded an upload");
                    spool.save_record(Record::Removed { id }).await;
                }
                (Err(_), None) => {
                    is_deferred.store(true, Relaxed);
                    return result;
                }
            }
            outcome.insert(result).clone()
        });
        match write.await {
            Ok(result) => result,
            // The runtime is stopping.
            Err(error) if error.is_cancelled() => std::future::pending().await,
            Err(error) => std::panic::resume_unwind(error.into_panic()),
        }
    }

    /// Fails if the file may have the upload without `attempt`, or if a backup may and the store cannot reveal that.
    /// After a restart, that upload would count as never written, and would undo a delete.
    async fn save_attempt(self: &Arc<Self>, id: u64, attempt: Attempt) -> Result<(), UploadError> {
        let position = self.state.lock().add_attempt(id, attempt);
        let is_outdated = || self.state.lock().may_file_lack_attempt(id);
        // An update that starts later includes the attempt, and one that fails may add nothing.
        let was_outdated = is_outdated();
        let flush_result = self.flush_records().await;
        let file_position = match &flush_result {
            Ok(()) => Some(position),
            Err(error) if was_outdated && is_outdated() => {
                return Err(UploadError::Unrecorded(error.to_string()));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot write the upload spool");
                self.state.lock().get_loaded_position(id)
            }
        };
        if let Some(position) = file_position
            && !self.save_position(position).await
            && self.state.lock().needs_saved_position(id)
        {
            return Err(UploadError::Unrecorded(
                "this peer's store is full, failed or slow".into(),
            ));
        }
        if flush_result.is_ok() {
            self.state.lock().mark_attempt_saved(id);
        }
        Ok(())
    }

    /// Gives the store `position`, which the file has. Returns true if that is durable.
    async fn save_position(self: &Arc<Self>, position: SpoolPosition) -> bool {
        let (attempt_count, sync) = {
            let mut saved_count = self.saved_attempt_count.lock();
            if *self.durable_attempt_count.lock() >= Some(position.attempt_count) {
                return true;
            }
            *saved_count = position.attempt_count.max(*saved_count);
            (*saved_count, self.node.save_spool_position(position.spool_id, *saved_count))
        };
        let spool = self.clone();
        // A sync that outlasts the timeout still serves the next attempt.
        let sync = tokio::spawn(async move {
            let is_durable = sync.await;
            let mut durable_count = spool.durable_attempt_count.lock();
            *durable_count = durable_count.max(is_durable.then_some(attempt_count));
            is_durable
        });
        let result = timeout(FLUSH_TIMEOUT, sync).await;
        self.is_position_late.store(result.is_err(), Relaxed);
        matches!(result, Ok(Ok(true)))
    }

    /// Gives the row a time that no other reading has, so that an import replaces none. Prefers `offset_ms`.
    async fn set_aside_upload(
        &self,
        upload: Arc<Upload>,
        offset_ms: usize,
    ) -> Result<(), UploadError> {
        let append_row = async {
            let offsets_ms = list_free_offsets(&self.node, &upload, offset_ms)
                .await
                .map_err(io::Error::other)?;
            let mut file = timeout(FLUSH_TIMEOUT, self.undecided_file.clone().lock_owned()).await?;
            spawn_blocking(move || file.append_upload(&upload, offsets_ms)).await?
        };
        append_row.await.map_err(|error| UploadError::Unrecorded(error.to_string()))
    }

    async fn save_record(self: &Arc<Self>, record: Record) {
        self.state.lock().apply_record(record);
        self.flush_or_warn().await;
    }

    pub async fn flush_or_warn(self: &Arc<Self>) {
        if let Err(error) = self.flush_records().await {
            tracing::warn!(%error, "cannot write the upload spool");
        }
    }

    /// Makes every earlier change durable. Concurrent callers share a sync.
    async fn flush_records(self: &Arc<Self>) -> io::Result<()> {
        let update_file = async {
            let (spool, guard) = (self.clone(), self.undecided_file.clone().lock_owned().await);
            let write_update = move || {
                let (_guard, path) = (guard, &spool.options.path);
                if spool.needs_rename.load(Relaxed) {
                    rename_unreadable_spool(path)?;
                    spool.needs_rename.store(false, Relaxed);
                }
                // After an append, a backup that was copied over the file would have the current position.
                let expected = *spool.fingerprint.lock();
                if std::fs::metadata(path).is_ok_and(|metadata| Some(metadata.into()) != expected) {
                    spool.state.lock().request_replacement();
                }
                let Some(update) = spool.state.lock().take_update() else { return Ok(()) };
                let result = match &update {
                    FileUpdate::Append(records) => append_records(path, records, expected),
                    FileUpdate::Replace(records) => replace_records(path, records),
                };
                let fingerprint =
                    result.inspect_err(|_| spool.state.lock().handle_failed_update(&update))?;
                *spool.fingerprint.lock() = Some(fingerprint);
                Ok(())
            };
            spawn_blocking(write_update).await?
        };
        timeout(FLUSH_TIMEOUT, update_file).await?
    }

    /// Retries the unacknowledged uploads, until the future is dropped.
    pub async fn run_replay(self: &Arc<Self>) {
        let mut was_refused = false;
        for pass_index in 0.. {
            let error = self.run_replay_pass(pass_index).await.err();
            match (&error, was_refused) {
                (Some(error), false) => tracing::warn!(%error, "keeping uploads in the spool"),
                (None, true) => tracing::info!("spooled uploads are being stored again"),
                _ => {}
            }
            was_refused = error.is_some();
            self.flush_or_warn().await;
            sleep(REPLAY_INTERVAL).await;
        }
    }

    /// Retries the uploads of each station, and returns an error that has stopped one of them.
    async fn run_replay_pass(self: &Arc<Self>, pass_index: usize) -> Result<(), UploadError> {
        let mut queues: BTreeMap<String, Vec<SpoolEntry>> = BTreeMap::new();
        for entry in self.state.lock().list_entries(false) {
            queues.entry(entry.upload.station.clone()).or_default().push(entry.clone());
        }
        let replay_queue = |entries| self.replay_entries(entries, pass_index);
        let replays = stream::iter(queues.into_values()).map(replay_queue);
        let results: Vec<_> = replays.buffer_unordered(CONCURRENT_STATION_COUNT).collect().await;
        results.into_iter().collect()
    }

    /// Writes one entry, and then the others for as long as some finish. Each pass starts at another
    /// entry, so that one whose range is unavailable blocks no other.
    async fn replay_entries(
        self: &Arc<Self>,
        mut entries: Vec<SpoolEntry>,
        pass_index: usize,
    ) -> Result<(), UploadError> {
        let first_index = (pass_index as f64 * REPLAY_STRIDE).fract() * entries.len() as f64;
        entries.rotate_left(first_index as usize);
        let (first, others) = entries.split_at(1);
        for chunk in [first].into_iter().chain(others.chunks(CONCURRENT_UPLOAD_COUNT)) {
            let results = join_all(chunk.iter().map(|entry| self.write_entry(entry))).await;
            if results.iter().all(|result| result.as_ref().is_err_and(|error| !error.is_final())) {
                return results[0].clone();
            }
        }
        Ok(())
    }

    /// Removes each acknowledged entry once its console can no longer retry it, until the future is
    /// dropped.
    pub async fn run_expiry(&self) {
        loop {
            let ids: Vec<_> = self.state.lock().list_entries(true).map(|entry| entry.id).collect();
            sleep(CONSOLE_RETRY_PERIOD).await;
            ids.into_iter().for_each(|id| self.state.lock().apply_record(Record::Removed { id }));
        }
    }
}

/// Calls `operation` with `path` at growing intervals, until it succeeds.
async fn retry_file_operation<T: Send + 'static>(
    path: &Path,
    operation: impl Fn(&Path) -> io::Result<T> + Copy + Send + 'static,
) -> T {
    let mut interval = REPLAY_INTERVAL;
    loop {
        let owned_path = path.to_owned();
        let result = spawn_blocking(move || operation(&owned_path)).await;
        match result.unwrap_or_else(|error| Err(error.into())) {
            Ok(output) => return output,
            Err(error) => tracing::warn!(%error, "cannot replay {} yet", path.display()),
        }
        sleep(interval).await;
        interval = MAX_READ_INTERVAL.min(2 * interval);
    }
}
