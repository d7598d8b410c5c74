//! A file system whose writes take space from the [`Reserve`] instead of failing for lack of it.

use std::{io, sync::Arc};

use crate::{File, FileStamp, FileSystem, MachineIdentity, reserve::Reserve};

/// Wraps a [`FileSystem`], or one of its files.
pub struct Reserving<T: ?Sized> {
    pub inner: Arc<T>,
    pub reserve: Arc<Reserve>,
}

impl Reserving<dyn FileSystem> {
    fn wrap_file(&self, inner: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Reserving { inner, reserve: self.reserve.clone() })
    }
}

impl FileSystem for Reserving<dyn FileSystem> {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        self.inner.list_files()
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(self.reserve.create_file(name)?))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(self.inner.open_file(name)?))
    }

    fn can_block(&self) -> bool {
        self.inner.can_block()
    }

    fn has_file(&self, name: &str) -> io::Result<bool> {
        self.inner.has_file(name)
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.reserve.retry_with_space(0, || self.inner.rename_file(source, target))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.inner.sync_directory()
    }

    fn sync_device(&self) -> io::Result<()> {
        self.inner.sync_device()
    }

    fn get_atomic_write_bytes(&self) -> u64 {
        self.inner.get_atomic_write_bytes()
    }

    fn get_machine_identity(&self) -> MachineIdentity {
        self.inner.get_machine_identity()
    }

    fn get_location(&self) -> Option<(u64, u32)> {
        self.inner.get_location()
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.inner.get_available_bytes()
    }
}

impl File for Reserving<dyn File> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.inner.read_at(offset, buffer)
    }

    fn can_block(&self) -> bool {
        self.inner.can_block()
    }

    fn read_cached_at(&self, offset: u64, buffer: &mut [u8]) -> bool {
        self.inner.read_cached_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.reserve.retry_with_space(data.len() as u64, || self.inner.write_at(offset, data))
    }

    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.inner.set_length(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }

    fn evict_cached_pages(&self) -> io::Result<()> {
        self.inner.evict_cached_pages()
    }

    fn is_unlinked(&self) -> io::Result<bool> {
        self.inner.is_unlinked()
    }

    fn get_stamp(&self) -> io::Result<FileStamp> {
        self.inner.get_stamp()
    }

    fn reserve_blocks(&self, length: u64) -> io::Result<()> {
        self.reserve.retry_with_space(length, || self.inner.reserve_blocks(length))
    }
}
