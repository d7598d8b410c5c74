//! The interface to the disk, and its implementation on real files.
//!
//! The store assumes only this of a crash: file contents survive if [`File::sync`] returned, and
//! names survive if [`FileSystem::sync_directory`] returned. Anything else may be lost, reordered
//! or torn, except that a rename is atomic and that bytes outside a write are unaffected by it.

use std::{
    fs::{self, OpenOptions, TryLockError},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use parking_lot::Mutex;
use rustix::{
    fs::FallocateFlags,
    io::{Errno, ReadWriteFlags, preadv2},
};

use crate::{MachineIdentity, StoreError, codec::compute_checksum};

/// A reading of the free space is reused for [`SPACE_READING_LIFETIME`] if it is at least this
/// large, which is more than a disk can write in that time.
const MIN_REUSED_SPACE_BYTES: u64 = 1 << 30;
const SPACE_READING_LIFETIME: Duration = Duration::from_millis(50);

/// The files of one data directory.
pub trait FileSystem: Send + Sync + 'static {
    /// Returns the name and length of every file, ordered by name.
    fn list_files(&self) -> io::Result<Vec<(String, u64)>>;
    /// Creates an empty file, or truncates the existing one.
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Opens an existing file for reading and writing.
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Atomically renames `source`, replacing `target`.
    fn rename_file(&self, source: &str, target: &str) -> io::Result<()>;
    /// Removes a name. Open handles of the file stay readable.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Makes every earlier create, rename and remove durable.
    fn sync_directory(&self) -> io::Result<()>;
    /// Returns the unused capacity of the device.
    fn get_available_bytes(&self) -> io::Result<u64>;

    /// Returns true if [`FileSystem::open_file`] can wait for a device.
    fn can_block(&self) -> bool {
        false
    }

    /// Returns false if the next process would not find the file `name`.
    fn has_file(&self, name: &str) -> io::Result<bool> {
        match self.open_file(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Makes every file durable, whichever program has written it.
    fn sync_device(&self) -> io::Result<()> {
        self.list_files()?.iter().try_for_each(|(name, _)| self.open_file(name)?.sync())?;
        self.sync_directory()
    }

    /// Returns the number of the device and a checksum of the real path, if they are known.
    fn get_location(&self) -> Option<(u64, u32)> {
        None
    }

    /// Returns the size of the aligned blocks that a power loss is expected to leave entirely old or new.
    fn get_atomic_write_bytes(&self) -> u64 {
        1
    }

    /// Returns the identity of the machine that has opened the directory, as far as it is known.
    fn get_machine_identity(&self) -> MachineIdentity {
        MachineIdentity::default()
    }

    /// Returns the contents of the file `name`.
    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        let file = self.open_file(name)?;
        let mut contents = vec![0; file.get_length()? as usize];
        file.read_at(0, &mut contents)?;
        Ok(contents)
    }

    /// Durably and atomically replaces the file `name`, by way of `<name>.tmp`.
    fn replace_file(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        let temporary_name = format!("{name}.tmp");
        let file = self.create_file(&temporary_name)?;
        file.write_at(0, contents)?;
        file.sync()?;
        self.rename_file(&temporary_name, name)?;
        self.sync_directory()
    }
}

/// An open file.
pub trait File: Send + Sync + 'static {
    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all of `data` at `offset`.
    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()>;
    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;
    /// Truncates the file, or extends it with zeros.
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Makes the contents and the length durable, but not the name.
    fn sync(&self) -> io::Result<()>;

    /// Returns true if [`File::read_at`] can wait for a device.
    fn can_block(&self) -> bool {
        false
    }

    /// Fills `buffer` from `offset` and returns true, if that is possible without waiting for a device.
    fn read_cached_at(&self, _offset: u64, _buffer: &mut [u8]) -> bool {
        false
    }

    /// Makes later reads of synced contents come from the device, as they would after a reboot.
    fn evict_cached_pages(&self) -> io::Result<()> {
        Ok(())
    }

    /// Returns true if the file has no name any more, so that its contents end with this process.
    fn is_unlinked(&self) -> io::Result<bool> {
        Ok(false)
    }

    /// Returns the times and the allocation of the file.
    fn get_stamp(&self) -> io::Result<FileStamp>;
    /// Allocates the first `length` bytes without changing the length, if the file system can.
    fn reserve_blocks(&self, length: u64) -> io::Result<()>;
}

/// What the file system records about a file. Times are Unix times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FileStamp {
    /// When the file was created, if the file system records that.
    pub birth_time_ns: Option<i64>,
    /// When its contents or attributes last changed. No program can set this time.
    pub change_time_ns: i64,
    /// When its contents last changed, unless a program has set this time since.
    pub modification_time_ns: i64,
    /// The disk space that it takes.
    pub allocated_bytes: u64,
}

/// Real files in one directory, which is locked against other processes until this is dropped.
pub struct DirectoryFileSystem {
    path: PathBuf,
    directory: fs::File,
    machine_identity: MachineIdentity,
    /// The last reading of the free space, and its time. Every batch needs one.
    space_reading: Mutex<(u64, Instant)>,
}

impl Drop for DirectoryFileSystem {
    /// Closing the directory would not release the lock while a child process that another thread has
    /// just forked still has a copy of the descriptor.
    fn drop(&mut self) {
        drop(self.directory.unlock());
    }
}

impl DirectoryFileSystem {
    /// Opens and locks the directory `path`, creating it durably if it is absent.
    pub fn open(path: &Path) -> Result<Self, StoreError> {
        let describe_error = |error: io::Error| {
            StoreError::Io(format!("cannot open data directory {}: {error}", path.display()))
        };
        let absolute_path = std::path::absolute(path).map_err(describe_error)?;
        let directory = create_directory(&absolute_path).map_err(describe_error)?;
        match directory.try_lock() {
            Ok(()) => {
                let space_reading = Mutex::new((0, Instant::now()));
                let machine_identity = MachineIdentity::read_from_system();
                Ok(DirectoryFileSystem {
                    path: absolute_path,
                    directory,
                    machine_identity,
                    space_reading,
                })
            }
            Err(TryLockError::WouldBlock) => Err(StoreError::Io(format!(
                "data directory {} is in use by another process",
                path.display()
            ))),
            Err(TryLockError::Error(error)) => Err(describe_error(error)),
        }
    }

    /// Returns the path of the directory. Fails with [`io::ErrorKind::StaleNetworkFileHandle`] if it
    /// no longer names the one that is locked, and that [`FileSystem::sync_directory`] syncs.
    fn verify_path(&self) -> io::Result<&Path> {
        let identify = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        let named = identify(fs::metadata(&self.path)?);
        // The descriptor of a directory on a file system that has failed may refuse every call.
        if self.directory.metadata().is_ok_and(|metadata| identify(metadata) == named) {
            return Ok(&self.path);
        }
        let message = format!("{} is not the directory that was opened", self.path.display());
        Err(io::Error::new(io::ErrorKind::StaleNetworkFileHandle, message))
    }

    fn open_with(&self, name: &str, options: &mut OpenOptions) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(options.read(true).write(true).open(self.verify_path()?.join(name))?))
    }
}

/// Creates and opens the directory `path`, and syncs the parent of each directory that it creates.
fn create_directory(path: &Path) -> io::Result<fs::File> {
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(path)?;
    for parent in path.ancestors().skip(1).take(missing_count) {
        fs::File::open(parent)?.sync_all()?;
    }
    fs::File::open(path)
}

impl FileSystem for DirectoryFileSystem {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(self.verify_path()?)? {
            let entry = entry?;
            let metadata = match entry.metadata() {
                // Other files of the directory may be renamed or removed during the listing.
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                result => result?,
            };
            if metadata.is_file() {
                files.push((entry.file_name().to_string_lossy().into_owned(), metadata.len()));
            }
        }
        files.sort();
        Ok(files)
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open_with(name, OpenOptions::new().create(true).truncate(true))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open_with(name, &mut OpenOptions::new())
    }

    fn can_block(&self) -> bool {
        true
    }

    /// This needs no free file descriptor.
    fn has_file(&self, name: &str) -> io::Result<bool> {
        self.verify_path()?.join(name).try_exists()
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        let path = self.verify_path()?;
        fs::rename(path.join(source), path.join(target))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.verify_path()?.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn get_location(&self) -> Option<(u64, u32)> {
        let path = self.path.canonicalize().ok()?.into_os_string();
        Some((self.directory.metadata().ok()?.dev(), compute_checksum(path.as_encoded_bytes())))
    }

    fn get_atomic_write_bytes(&self) -> u64 {
        crate::files::PAGE_BYTES as u64
    }

    fn get_machine_identity(&self) -> MachineIdentity {
        self.machine_identity
    }

    /// This includes the keys and the directories that were copied together with the store.
    fn sync_device(&self) -> io::Result<()> {
        Ok(rustix::fs::syncfs(&self.directory)?)
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let (available_bytes, time) = &mut *self.space_reading.lock();
        if *available_bytes < MIN_REUSED_SPACE_BYTES || time.elapsed() > SPACE_READING_LIFETIME {
            let statistics = rustix::fs::fstatvfs(&self.directory)?;
            *available_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
            *time = Instant::now();
        }
        Ok(*available_bytes)
    }
}

impl File for fs::File {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn can_block(&self) -> bool {
        true
    }

    fn read_cached_at(&self, offset: u64, buffer: &mut [u8]) -> bool {
        preadv2(self, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT)
            == Ok(buffer.len())
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.write_all_at(data, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn evict_cached_pages(&self) -> io::Result<()> {
        Ok(rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::DontNeed)?)
    }

    fn is_unlinked(&self) -> io::Result<bool> {
        Ok(self.metadata()?.nlink() == 0)
    }

    fn get_stamp(&self) -> io::Result<FileStamp> {
        // On a kernel without `statx`, the standard library uses `fstat`, which has no birth time.
        let metadata = self.metadata()?;
        let to_nanoseconds = |seconds: i64, nanoseconds: i64| {
            seconds.wrapping_mul(1_000_000_000).wrapping_add(nanoseconds)
        };
        let to_unix_time_ns = |time: SystemTime| match time.duration_since(UNIX_EPOCH) {
            Ok(duration) => duration.as_nanos() as i64,
            Err(error) => (error.duration().as_nanos() as i64).wrapping_neg(),
        };
        Ok(FileStamp {
            birth_time_ns: metadata.created().ok().map(to_unix_time_ns),
            change_time_ns: to_nanoseconds(metadata.ctime(), metadata.ctime_nsec()),
            modification_time_ns: to_nanoseconds(metadata.mtime(), metadata.mtime_nsec()),
            allocated_bytes: metadata.blocks() * 512,
        })
    }

    fn reserve_blocks(&self, length: u64) -> io::Result<()> {
        match rustix::fs::fallocate(self, FallocateFlags::KEEP_SIZE, 0, length) {
            Err(error) if is_unsupported_call(error) => Ok(()),
            result => Ok(result?),
        }
    }
}

/// Returns true for the errors with which a file system, a kernel or a seccomp filter declines a valid call.
fn is_unsupported_call(error: Errno) -> bool {
    [Errno::OPNOTSUPP, Errno::NOSYS, Errno::INVAL, Errno::PERM].contains(&error)
}
