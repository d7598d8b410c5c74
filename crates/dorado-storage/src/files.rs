//! The names of the store's files, and a bounded cache of open files.

use std::{
    collections::VecDeque,
    fmt, io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;

use crate::{
    File, FileSystem, StoreError,
    bad_sectors::read_with_retry,
    error::{IoContext, Result},
    manifest::MANIFEST_NAME,
};

const MAX_CACHED_FILES: usize = 24;

/// Names a numbered file of the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileId {
    Segment(u64),
    Table(u64),
}

impl FileId {
    /// Returns `None` for the name of any other file.
    pub fn parse_name(name: &str) -> Option<FileId> {
        let number = name.strip_prefix("store-")?.split_once('.')?.0.parse().ok()?;
        let candidates = [FileId::Segment(number), FileId::Table(number)];
        candidates.into_iter().find(|id| id.to_string() == name)
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            FileId::Segment(number) => write!(formatter, "store-{number:08}.log"),
            FileId::Table(number) => write!(formatter, "store-{number:08}.table"),
        }
    }
}

/// The store's access to its directory.
pub struct Files {
    pub file_system: Arc<dyn FileSystem>,
    /// Open files, the most recently used first.
    cache: Mutex<VecDeque<(FileId, Arc<dyn File>)>>,
    sync_count: AtomicU64,
}

impl Files {
    pub fn new(file_system: Arc<dyn FileSystem>) -> Files {
        Files { file_system, cache: Mutex::default(), sync_count: AtomicU64::new(0) }
    }

    pub fn open_file(&self, id: FileId) -> Result<Arc<dyn File>> {
        let mut cache = self.cache.lock();
        let index = cache.iter().position(|(cached_id, _)| *cached_id == id);
        let file = match index.and_then(|index| cache.remove(index)) {
            Some((_, file)) => file,
            None => match self.file_system.open_file(&id.to_string()) {
                Err(error) if error.kind() == io::ErrorKind::NotFound && self.is_missing(id)? => {
                    return Err(StoreError::Damaged(format!("{id} is missing")));
                }
                result => result.add_context("open", id)?,
            },
        };
        cache.truncate(MAX_CACHED_FILES - 1);
        cache.push_front((id, file.clone()));
        Ok(file)
    }

    /// Returns true if the directory has the store but not the file. `NotFound` alone does not
    /// prove that, because the directory may have been renamed or unmounted.
    fn is_missing(&self, id: FileId) -> Result<bool> {
        let listing = self.file_system.list_files().add_context("list", "the data directory")?;
        let has_file = |name: &str| listing.iter().any(|(listed_name, _)| listed_name == name);
        Ok(has_file(MANIFEST_NAME) && !has_file(&id.to_string()))
    }

    pub fn read_at(&self, id: FileId, offset: u64, buffer: &mut [u8]) -> Result<()> {
        match read_with_retry(&*self.file_system, &*self.open_file(id)?, offset, buffer) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                Err(StoreError::Damaged(format!("{id} is unreadable at offset {offset}: {error}")))
            }
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                let end = offset + buffer.len() as u64;
                Err(StoreError::Damaged(format!("{id} ends before offset {end}")))
            }
            result => result.add_context("read", id),
        }
    }

    pub fn read_range(&self, id: FileId, offset: u64, length: u64) -> Result<Vec<u8>> {
        let mut buffer = vec![0; length as usize];
        self.read_at(id, offset, &mut buffer).map(|()| buffer)
    }

    pub fn create_file(&self, id: FileId) -> Result<Arc<dyn File>> {
        self.file_system.create_file(&id.to_string()).add_context("create", id)
    }

    pub fn remove_file(&self, id: FileId) -> Result<()> {
        self.cache.lock().retain(|(cached_id, _)| *cached_id != id);
        self.remove_file_by_name(&id.to_string())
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

    pub fn sync_file(&self, id: FileId, file: &dyn File) -> Result<()> {
        self.sync_count.fetch_add(1, Relaxed);
        file.sync().add_context("sync", id)
    }

    pub fn sync_directory(&self) -> Result<()> {
        self.sync_count.fetch_add(1, Relaxed);
        self.file_system.sync_directory().add_context("sync", "the data directory")
    }

    pub fn get_available_bytes(&self) -> Result<u64> {
        self.file_system.get_available_bytes().add_context("get the free space of", "the disk")
    }

    pub fn get_sync_count(&self) -> u64 {
        self.sync_count.load(Relaxed)
    }
}
