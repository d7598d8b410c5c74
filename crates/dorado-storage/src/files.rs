//! The names of the store's files, and a bounded cache of open files.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fmt, io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;

use crate::{
    File, FileSystem, StoreError,
    bad_sectors::{read_with_retry, retry_after_probe},
    error::{IoContext, Result, catch_damage},
    late_reads::ReadRange,
    manifest::MANIFEST_NAME,
    reserve::{RESERVE_NAME, Reserve},
    reserving_file_system::Reserving,
    timed_reads::TimedReader,
};

const MAX_CACHED_FILES: usize = 24;
/// The unit in which the page cache reports a bad sector.
pub const PAGE_BYTES: usize = 4096;

/// The lengths of the files in the directory, by name.
pub type Listing = BTreeMap<String, u64>;

/// Returns the lengths of the log files in `listing`, by id.
pub fn list_log_files(listing: &Listing) -> BTreeMap<u64, u64> {
    let parse_log_file = |(name, length): (&String, &u64)| match FileId::parse_name(name)? {
        FileId::LogFile(id) => Some((id, *length)),
        FileId::Table(_) => None,
    };
    listing.iter().filter_map(parse_log_file).collect()
}

/// The contents of a file that may be damaged.
pub struct PartialContents {
    /// Has zeros in place of unreadable pages, and is empty for a missing file.
    pub bytes: Vec<u8>,
    pub is_complete: bool,
}

/// Names a numbered file of the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileId {
    LogFile(u64),
    Table(u64),
}

impl FileId {
    /// Returns `None` for the name of any other file.
    pub fn parse_name(name: &str) -> Option<FileId> {
        let number = name.strip_prefix("store-")?.split_once('.')?.0.parse().ok()?;
        let candidates = [FileId::LogFile(number), FileId::Table(number)];
        candidates.into_iter().find(|id| id.to_string() == name)
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            FileId::LogFile(number) => write!(formatter, "store-{number:08}.log"),
            FileId::Table(number) => write!(formatter, "store-{number:08}.table"),
        }
    }
}

#[derive(Default)]
struct FileCache {
    /// Open files, the most recently used first.
    files: VecDeque<(FileId, Arc<dyn File>)>,
    /// The number of times that files were closed. A name may have changed its file since an earlier open.
    closure_count: u64,
}

impl FileCache {
    fn find_file(&mut self, id: FileId) -> Option<Arc<dyn File>> {
        let index = self.files.iter().position(|(cached_id, _)| *cached_id == id)?;
        let (_, file) = self.files.remove(index)?;
        self.files.push_front((id, file.clone()));
        Some(file)
    }

    fn close_files(&mut self, is_closed: impl Fn(FileId) -> bool) {
        self.files.retain(|(id, _)| !is_closed(*id));
        self.closure_count += 1;
    }
}

/// The store's access to its directory. Clones share their state.
#[derive(Clone)]
pub struct Files {
    pub file_system: Arc<dyn FileSystem>,
    pub reserve: Arc<Reserve>,
    /// Performs [`Files::read_at`].
    pub reader: Arc<TimedReader>,
    cache: Arc<Mutex<FileCache>>,
    /// The file, offset and length of the last read whose error was not taken for damage.
    failed_read: Arc<Mutex<Option<(FileId, u64, u64)>>>,
    /// The files whose read error was reported as damage.
    unreadable_names: Arc<Mutex<BTreeSet<String>>>,
    sync_count: Arc<AtomicU64>,
}

impl Files {
    pub fn new(file_system: Arc<dyn FileSystem>) -> Files {
        let reserve = Arc::new(Reserve::new(file_system.clone()));
        Files {
            file_system: Arc::new(Reserving { inner: file_system, reserve: reserve.clone() }),
            reserve,
            reader: Arc::default(),
            cache: Arc::default(),
            failed_read: Arc::default(),
            unreadable_names: Arc::default(),
            sync_count: Arc::default(),
        }
    }

    /// Returns a clone whose read timeout is enabled separately.
    pub fn with_new_reader(&self) -> Files {
        Files { reader: Arc::new(self.reader.share_state()), ..self.clone() }
    }

    pub fn open_file(&self, id: FileId) -> Result<Arc<dyn File>> {
        let mut cache = self.cache.lock();
        if let Some(file) = cache.find_file(id) {
            return Ok(file);
        }
        let closure_count = cache.closure_count;
        // A hung open must not stop the reads of other files.
        drop(cache);
        let file = self.open_by_name(&id.to_string())?;
        let mut cache = self.cache.lock();
        if cache.closure_count == closure_count && cache.find_file(id).is_none() {
            cache.files.truncate(MAX_CACHED_FILES - 1);
            cache.files.push_front((id, file.clone()));
        }
        Ok(file)
    }

    pub fn open_by_name(&self, name: &str) -> Result<Arc<dyn File>> {
        match retry_after_probe(&*self.file_system, || self.file_system.open_file(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && self.is_missing(name)? => {
                Err(StoreError::Damaged(format!("{name} is missing")))
            }
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                self.unreadable_names.lock().insert(name.into());
                Err(StoreError::Damaged(format!("{name} is unreadable: {error}")))
            }
            result => result.add_context("open", name),
        }
    }

    /// Returns true if the directory has the store but not the file. `NotFound` alone does not
    /// prove that, because the directory may have been renamed or unmounted.
    fn is_missing(&self, name: &str) -> Result<bool> {
        let listing = self.list_files()?;
        Ok((name == MANIFEST_NAME || listing.contains_key(MANIFEST_NAME))
            && !listing.contains_key(name))
    }

    /// Waits for the overdue reads, reads a page of the manifest from the device, and repeats the last
    /// read that failed.
    pub fn check_device(&self) -> Result<()> {
        self.reader.wait_for_overdue_reads();
        self.read_from_file(&*self.open_manifest()?, MANIFEST_NAME, 0, &mut [0])?;
        self.reserve.refresh_length(u64::MAX).add_context("open", RESERVE_NAME)?;
        let failed_read = self.failed_read.lock().take();
        if let Some((id, offset, length)) = failed_read {
            _ = catch_damage(self.read_range(id, offset, length))?;
            // The device has recovered, so its earlier errors are outdated, unless they were damage.
            self.reader.forget_late_reads(|_, result| {
                result.as_ref().is_err_and(|error| !matches!(error, StoreError::Damaged(_)))
            });
        }
        Ok(())
    }

    pub fn list_files(&self) -> Result<Listing> {
        let listing = self.file_system.list_files().add_context("list", "the data directory")?;
        Ok(listing.into_iter().collect())
    }

    /// Makes later reads find what a restart would: the file under this name, on the device.
    pub fn evict_file(&self, id: FileId) -> Result<()> {
        self.close_file(id);
        self.open_file(id)?.evict_cached_pages().add_context("evict", id)
    }

    /// Makes later reads open each file by its name. An open file stays readable after its removal.
    pub fn close_all_files(&self) {
        self.cache.lock().close_files(|_| true);
    }

    fn close_file(&self, id: FileId) {
        self.cache.lock().close_files(|cached_id| cached_id == id);
        self.reader.forget_late_reads(|range, _| range.file_id == id);
    }

    pub fn read_at(&self, id: FileId, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let result = match self.reader.is_enabled.load(Relaxed) {
            true => self.read_with_timeout(id, offset, buffer),
            false => self.open_and_read(id, offset, buffer),
        };
        if let Err(StoreError::Io(_)) = result {
            *self.failed_read.lock() = Some((id, offset, buffer.len() as u64));
        }
        result
    }

    fn open_and_read(&self, id: FileId, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.read_from_file(&*self.open_file(id)?, id, offset, buffer)
    }

    fn read_with_timeout(&self, file_id: FileId, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let file = match self.file_system.can_block() {
            true => self.cache.lock().find_file(file_id),
            false => Some(self.open_file(file_id)?),
        };
        match file {
            Some(file) if !file.can_block() => {
                return self.read_from_file(&*file, file_id, offset, buffer);
            }
            Some(file) if file.read_cached_at(offset, buffer) => return Ok(()),
            _ => {}
        }
        let (files, length) = (self.clone(), buffer.len());
        self.reader.run_read(ReadRange { file_id, offset, length }, buffer, move || {
            let mut data = vec![0; length];
            files.open_and_read(file_id, offset, &mut data).map(|()| data)
        })
    }

    pub fn read_from_file(
        &self,
        file: &dyn File,
        name: impl fmt::Display,
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<()> {
        let result = read_with_retry(&*self.file_system, file, offset, buffer);
        self.convert_read_result(result, name, offset, buffer.len())
    }

    /// Opens the manifest, for reads that reach the device.
    fn open_manifest(&self) -> Result<Arc<dyn File>> {
        let file = self.open_by_name(MANIFEST_NAME)?;
        file.evict_cached_pages().add_context("evict", MANIFEST_NAME).map(|()| file)
    }

    /// Reads the manifest from the device.
    pub fn read_manifest(&self) -> Result<Vec<u8>> {
        let file = self.open_manifest()?;
        let mut contents = vec![0; file.get_length().add_context("read", MANIFEST_NAME)? as usize];
        self.read_from_file(&*file, MANIFEST_NAME, 0, &mut contents).map(|()| contents)
    }

    /// Reads as much as possible of the first `max_length` bytes of a file.
    pub fn read_partially(&self, id: FileId, max_length: u64) -> Result<PartialContents> {
        self.read_pages(self.open_file(id), &id.to_string(), max_length)
    }

    /// Reads as much as possible of the file `name`.
    pub fn read_partially_by_name(&self, name: &str) -> Result<PartialContents> {
        self.read_pages(self.open_by_name(name), name, u64::MAX)
    }

    fn read_pages(
        &self,
        file: Result<Arc<dyn File>>,
        name: &str,
        max_length: u64,
    ) -> Result<PartialContents> {
        let Ok(file) = catch_damage(file)? else {
            return Ok(PartialContents { bytes: Vec::new(), is_complete: false });
        };
        let length = file.get_length().add_context("read", name)?.min(max_length);
        let mut bytes = vec![0; length as usize];
        let is_complete = catch_damage(self.read_from_file(&*file, name, 0, &mut bytes))?.is_ok();
        if !is_complete {
            for (offset, page) in (0..).step_by(PAGE_BYTES).zip(bytes.chunks_mut(PAGE_BYTES)) {
                if catch_damage(self.read_from_file(&*file, name, offset, page))?.is_err() {
                    page.fill(0);
                }
            }
        }
        Ok(PartialContents { bytes, is_complete })
    }

    pub fn read_range(&self, id: FileId, offset: u64, length: u64) -> Result<Vec<u8>> {
        let mut buffer = vec![0; length as usize];
        self.read_at(id, offset, &mut buffer).map(|()| buffer)
    }

    pub fn create_file(&self, id: FileId) -> Result<Arc<dyn File>> {
        self.file_system.create_file(&id.to_string()).add_context("create", id)
    }

    /// Fails with [`StoreError::Full`] if the disk has no space or no inode for a new file.
    pub fn check_file_creation(&self) -> Result<()> {
        // Only a maintenance step uses this name while the store is open, and an open removes it.
        let name = format!("{MANIFEST_NAME}.tmp");
        self.file_system.create_file(&name).add_context_or_full("create", &name)?;
        self.remove_file_by_name(&name)
    }

    pub fn remove_file(&self, id: FileId) -> Result<()> {
        // A concurrent open would keep the blocks of a file that was closed before its removal.
        let result = self.remove_file_by_name(&id.to_string());
        self.close_file(id);
        result
    }

    /// Succeeds if the file is absent. Requires that the file is not cached.
    pub fn remove_file_by_name(&self, name: &str) -> Result<()> {
        match self.file_system.remove_file(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.add_context("remove", name),
        }
    }

    pub fn replace_file(&self, name: &str, contents: &[u8]) -> Result<()> {
        self.sync_count.fetch_add(2, Relaxed);
        self.file_system.replace_file(name, contents).add_context("replace", name)
    }

    /// Like [`Files::replace_file`], but fails with [`StoreError::Full`] and has no effect if the disk
    /// has no space for `contents`.
    pub fn replace_file_if_space(&self, name: &str, contents: &[u8]) -> Result<()> {
        self.sync_count.fetch_add(2, Relaxed);
        let result =
            self.file_system.replace_file(name, contents).add_context_or_full("replace", name);
        match result {
            // Without the temporary file, the rename may have happened.
            Err(StoreError::Full(message))
                if self.file_system.remove_file(&format!("{name}.tmp")).is_err() =>
            {
                Err(StoreError::Io(message))
            }
            result => result,
        }
    }

    /// Durably and atomically creates or replaces a table.
    pub fn replace_table(&self, table_id: u64, contents: &[u8]) -> Result<()> {
        let id = FileId::Table(table_id);
        self.replace_file(&id.to_string(), contents).map(|()| self.close_file(id))
    }

    pub fn sync_file(&self, id: FileId, file: &dyn File) -> Result<()> {
        self.sync_count.fetch_add(1, Relaxed);
        file.sync().add_context("sync", id)
    }

    pub fn sync_directory(&self) -> Result<()> {
        self.sync_count.fetch_add(1, Relaxed);
        self.file_system.sync_directory().add_context("sync", "the data directory")
    }

    /// Returns the bytes that can be written without the reserve.
    pub fn get_available_bytes(&self) -> Result<u64> {
        Ok(self
            .get_device_available_bytes()?
            .saturating_sub(self.reserve.unusable_bytes.load(Relaxed)))
    }

    pub fn get_device_available_bytes(&self) -> Result<u64> {
        self.file_system.get_available_bytes().add_context("get the free space of", "the disk")
    }

    /// Counts syncs that did not go through the other methods.
    pub fn count_syncs(&self, sync_count: u64) {
        self.sync_count.fetch_add(sync_count, Relaxed);
    }

    pub fn get_sync_count(&self) -> u64 {
        self.sync_count.load(Relaxed)
    }

    /// Returns the files whose read error was reported as damage.
    pub fn list_unreadable_names(&self) -> BTreeSet<String> {
        self.unreadable_names.lock().clone()
    }

    pub fn forget_read_error(&self, name: &str) {
        self.unreadable_names.lock().remove(name);
    }

    fn convert_read_result(
        &self,
        result: io::Result<()>,
        name: impl fmt::Display,
        offset: u64,
        length: usize,
    ) -> Result<()> {
        match result {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                self.unreadable_names.lock().insert(name.to_string());
                Err(StoreError::Damaged(format!(
                    "{name} is unreadable at offset {offset}: {error}"
                )))
            }
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                let end = offset + length as u64;
                Err(StoreError::Damaged(format!("{name} ends before offset {end}")))
            }
            result => result.add_context("read", name),
        }
    }
}
