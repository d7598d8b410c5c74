//! Keeps the uploads that were not acknowledged, and writes them later.
//!
//! Each credential has a file and a task that replays it in order. Writing an upload again changes
//! nothing, so no progress is recorded: after a restart the file is replayed from its start.

use std::{
    collections::HashMap,
    fs, io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use dorado_net::StationToken;
use dorado_node::{Node, RequestError};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::{sync::Semaphore, task::spawn_blocking, time::sleep};

use super::{
    spool_file::{append_records, encode_credential, encode_upload, read_page},
    writer::{Upload, UploadWriter},
};

/// The uploads of one station that are replayed concurrently, and the stations that do so at once.
const PAGE_UPLOAD_COUNT: usize = 32;
const CONCURRENT_PAGE_COUNT: usize = 4;
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// A console that sends no time repeats a refused upload within this time after its first attempt.
const CONSOLE_RETRY_PERIOD: Duration = Duration::from_secs(30);

/// Where refused uploads wait.
#[derive(Clone, Debug)]
pub struct SpoolOptions {
    /// The directory of the spool's files. It is created when the first one is.
    pub directory: PathBuf,
    /// The limit of their total length. Further uploads are not kept.
    pub max_bytes: u64,
}

pub struct Spool {
    options: SpoolOptions,
    node: Node,
    pub writer: UploadWriter,
    used_bytes: AtomicU64,
    replay_permits: Semaphore,
    /// By token.
    queues: Mutex<HashMap<String, Arc<Queue>>>,
}

/// The uploads of one credential.
pub struct Queue {
    pub credential: StationToken,
    path: PathBuf,
    /// The last upload whose console has not been told of a success.
    unconfirmed_upload: Mutex<Option<Upload>>,
    /// Locked during every operation on the file.
    file: tokio::sync::Mutex<FileState>,
}

#[derive(Default)]
struct FileState {
    /// The bytes that count in `Spool::used_bytes`. A replay task runs unless this is 0.
    length: u64,
    /// True once a record with the credential is known to be intact.
    has_credential: bool,
    last_upload: Option<Upload>,
}

async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    spawn_blocking(operation).await?
}

impl Queue {
    /// Gives `upload` the time of its first attempt, if it is a console's retry without a time.
    pub fn restore_time(&self, upload: &mut Upload) {
        if let Some(earlier) = &*self.unconfirmed_upload.lock()
            && earlier.is_arrival_time
            && upload.is_arrival_time
            && earlier.value == upload.value
            && upload.time.duration_since(earlier.time).unsigned_abs() <= CONSOLE_RETRY_PERIOD
        {
            upload.time = earlier.time;
        }
    }

    pub fn set_unconfirmed_upload(&self, upload: Option<Upload>) {
        *self.unconfirmed_upload.lock() = upload;
    }

    /// Returns true if no upload waits.
    pub fn is_empty(&self) -> bool {
        self.file.try_lock().is_ok_and(|file| file.length == 0)
    }
}

impl Spool {
    /// Starts to replay the files of an earlier process.
    pub async fn open(node: Node, options: SpoolOptions) -> Arc<Spool> {
        let spool = Arc::new(Spool {
            options,
            node,
            writer: UploadWriter::default(),
            used_bytes: AtomicU64::new(0),
            replay_permits: Semaphore::new(CONCURRENT_PAGE_COUNT),
            queues: Mutex::default(),
        });
        let directory = spool.options.directory.clone();
        let list_paths = || fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect();
        let paths: Vec<PathBuf> = run_blocking(list_paths).await.unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, "cannot list {}", spool.options.directory.display());
            }
            Vec::new()
        });
        for path in paths {
            if let Err(error) = spool.resume_file(path.clone()).await {
                tracing::warn!(%error, "cannot replay the uploads in {}", path.display());
            }
        }
        spool
    }

    async fn resume_file(self: &Arc<Self>, path: PathBuf) -> io::Result<()> {
        let file_path = path.clone();
        let mut page = run_blocking(move || read_page(&file_path, 0, usize::MAX)).await?;
        self.used_bytes.fetch_add(page.end_offset, Ordering::Relaxed);
        let credential = page.credential.ok_or(io::Error::other("its credential is damaged"))?;
        let queue = self.get_queue(credential);
        if queue.path != path {
            return Err(io::Error::other(format!("expected the name {}", queue.path.display())));
        }
        let last_upload = page.uploads.pop();
        queue.set_unconfirmed_upload(last_upload.clone());
        *queue.file.lock().await =
            FileState { length: page.end_offset, has_credential: true, last_upload };
        tokio::spawn(self.clone().replay_queue(queue));
        Ok(())
    }

    pub fn get_queue(&self, credential: StationToken) -> Arc<Queue> {
        let token = credential.token.clone();
        let create_queue = || {
            let name = blake3::hash(credential.token.as_bytes()).to_hex();
            let path = self.options.directory.join(name.as_str());
            Arc::new(Queue {
                credential,
                path,
                unconfirmed_upload: None.into(),
                file: Default::default(),
            })
        };
        self.queues.lock().entry(token).or_insert_with(create_queue).clone()
    }

    /// Makes `upload` durable in `queue`.
    pub async fn add_upload(
        self: &Arc<Self>,
        queue: &Arc<Queue>,
        upload: &Upload,
    ) -> io::Result<()> {
        let mut file = queue.file.lock().await;
        if file.last_upload.as_ref() == Some(upload) {
            return Ok(());
        }
        let credential = (!file.has_credential).then(|| encode_credential(&queue.credential));
        let records = credential.unwrap_or_default() + &encode_upload(upload);
        let length = records.len() as u64;
        let max_bytes = self.options.max_bytes;
        let reserve_bytes = |used_bytes| Some(used_bytes + length).filter(|sum| *sum <= max_bytes);
        if self
            .used_bytes
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, reserve_bytes)
            .is_err()
        {
            return Err(io::Error::other(format!(
                "the spool is at its limit of {max_bytes} bytes"
            )));
        }
        if file.length == 0 {
            tokio::spawn(self.clone().replay_queue(queue.clone()));
        }
        // A failed append may have written any part of the records.
        file.length += length;
        let path = queue.path.clone();
        run_blocking(move || append_records(&path, &records)).await?;
        file.has_credential = true;
        file.last_upload = Some(upload.clone());
        Ok(())
    }

    /// Writes the uploads of `queue`, and then deletes its file.
    async fn replay_queue(self: Arc<Self>, queue: Arc<Queue>) {
        let mut offset = 0;
        loop {
            match self.take_page(&queue, &mut offset).await {
                Ok(Some(uploads)) => self.replay_uploads(&queue.credential, uploads).await,
                Ok(None) => return,
                Err(error) => {
                    tracing::warn!(%error, "cannot replay the uploads in {}", queue.path.display());
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    /// Returns the uploads from `offset`. If there are none, deletes the file.
    async fn take_page(&self, queue: &Queue, offset: &mut u64) -> io::Result<Option<Vec<Upload>>> {
        let mut file = queue.file.lock().await;
        let path = queue.path.clone();
        let start_offset = *offset;
        let read_or_delete = move || {
            let page = read_page(&path, start_offset, PAGE_UPLOAD_COUNT)?;
            if page.uploads.is_empty() {
                fs::remove_file(path)?;
            }
            Ok(page)
        };
        let page = match run_blocking(read_or_delete).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Default::default(),
            result => result?,
        };
        *offset = page.end_offset;
        if page.uploads.is_empty() {
            self.used_bytes.fetch_sub(std::mem::take(&mut *file).length, Ordering::Relaxed);
        }
        Ok(Some(page.uploads).filter(|uploads| !uploads.is_empty()))
    }

    /// Returns once each of `uploads` is acknowledged, or can never be.
    async fn replay_uploads(&self, credential: &StationToken, mut uploads: Vec<Upload>) {
        let StationToken { station, token } = credential;
        let is_pending = async |upload: &Upload| {
            let result = match self.node.authorize(token) {
                Ok(node) => self.writer.write_upload(&node, station, upload).await,
                Err(error) => Err(error.into()),
            };
            match result {
                Err(error) if is_temporary(&error) => return true,
                Err(error) => tracing::warn!(%error, station, "discarded an upload from the spool"),
                Ok(()) => {}
            }
            false
        };
        // During an outage only the first upload is tried.
        while !uploads.is_empty() {
            if is_pending(&uploads[0]).await {
                sleep(RETRY_DELAY).await;
                continue;
            }
            uploads.remove(0);
            let _permit = self.replay_permits.acquire().await;
            let mut outcomes = join_all(uploads.iter().map(is_pending)).await.into_iter();
            uploads.retain(|_| outcomes.next() == Some(true));
        }
    }
}

/// Returns true if the same write may succeed later.
pub fn is_temporary(error: &RequestError) -> bool {
    matches!(
        error,
        RequestError::Unavailable(_)
            | RequestError::Overloaded(_)
            | RequestError::NotInitialized { .. }
    )
}
