//! A simulated disk with the weakest crash behavior that [`FileSystem`] allows, and fault injection.
//!
//! Each file and the directory keep their durable state and the list of changes since their last
//! sync. A crash applies a seeded subset of those changes to the durable state.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread::{self, ThreadId},
    time::Duration,
};

use parking_lot::{Mutex, MutexGuard};
use rustix::io::Errno;

use crate::{File, FileStamp, FileSystem, MachineIdentity};

/// A handle to a simulated disk. Clones share the disk.
///
/// [`crash`](Self::crash) and [`kill_process`](Self::kill_process) invalidate every open file and
/// every other existing handle, so give each start of a peer a new clone. The fault injection
/// methods work through any handle.
#[derive(Default)]
pub struct MemoryFileSystem {
    disk: Arc<Mutex<Disk>>,
    process_id: AtomicU64,
}

#[derive(Clone, Default)]
struct Disk {
    process_id: u64,
    next_inode_id: u64,
    /// Added to the id of an inode, it gives the birth time. A copy of the files has another.
    birth_time_offset_ns: i64,
    location: Option<(u64, u32)>,
    machine_identity: MachineIdentity,
    inodes: BTreeMap<u64, Inode>,
    names: BTreeMap<String, u64>,
    durable_names: BTreeMap<String, u64>,
    name_changes: Vec<NameChange>,
    capacity_bytes: Option<u64>,
    atomic_write_bytes: Option<usize>,
    is_sync_disabled: bool,
    is_dead: bool,
    /// The thread of each read, while reads can block.
    reader_threads: Option<Vec<ThreadId>>,
    writes_until_failure: Option<u64>,
    syncs_until_failure: Option<u64>,
    opens_until_failure: Option<u64>,
    operations_until_halt: Option<u64>,
    operations_until_error: Option<(u64, io::ErrorKind)>,
}

#[derive(Clone, Default)]
struct Inode {
    contents: Vec<u8>,
    durable_contents: Vec<u8>,
    changes: Vec<ContentChange>,
    handle_count: usize,
    /// The time from its birth to its last change. The clock counts the creations of inodes.
    modification_age_ns: i64,
    /// Its length when it was last renamed. Until that changes, its change time is after its modification
    /// time: the times of a write become durable only together with a new length.
    renamed_length: Option<usize>,
    /// An unreadable offset, and the real time that a read of it takes to fail.
    bad_sector: Option<(usize, Duration)>,
    /// Reads that end after this offset fail at once.
    first_unreadable_offset: Option<usize>,
}

#[derive(Clone)]
enum ContentChange {
    Write(usize, Vec<u8>),
    SetLength(usize),
}

/// Atomically removes one name and adds another. A create or a remove has only one of the two.
#[derive(Clone)]
struct NameChange {
    inode_id: u64,
    removed: Option<String>,
    added: Option<String>,
}

impl ContentChange {
    fn apply_to(&self, contents: &mut Vec<u8>) {
        match self {
            ContentChange::Write(offset, data) => {
                contents.resize(contents.len().max(offset + data.len()), 0);
                contents[*offset..][..data.len()].copy_from_slice(data);
            }
            ContentChange::SetLength(length) => contents.resize(*length, 0),
        }
    }
}

impl NameChange {
    fn apply_to(&self, names: &mut BTreeMap<String, u64>) {
        if let Some(name) = &self.removed {
            names.remove(name);
        }
        if let Some(name) = &self.added {
            names.insert(name.clone(), self.inode_id);
        }
    }
}

/// SplitMix64, which makes a fault a pure function of its seed.
struct Random(u64);

impl Random {
    fn generate_below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        ((u128::from(mixed ^ (mixed >> 31)) * bound as u128) >> 64) as usize
    }
}

/// Counts one operation, and fails if it is the one that `countdown` selects.
fn count_toward_failure(countdown: &mut Option<u64>, operation: &str) -> io::Result<()> {
    let is_due = *countdown == Some(0);
    *countdown = countdown.and_then(|count| count.checked_sub(1));
    if is_due { Err(io::Error::other(format!("injected {operation} failure"))) } else { Ok(()) }
}

impl Inode {
    fn lose_power(&mut self, random: &mut Random) {
        for change in std::mem::take(&mut self.changes) {
            match (random.generate_below(4), change) {
                (0, _) => {}
                (1, ContentChange::Write(offset, data)) => {
                    // Any subset of the pieces of a torn write may reach the disk.
                    let piece_length = 1 + random.generate_below(data.len());
                    for (index, piece) in data.chunks(piece_length).enumerate() {
                        if random.generate_below(2) == 0 {
                            ContentChange::Write(offset + index * piece_length, piece.to_vec())
                                .apply_to(&mut self.durable_contents);
                        }
                    }
                }
                (_, change) => change.apply_to(&mut self.durable_contents),
            }
        }
        self.contents.clone_from(&self.durable_contents);
    }

    /// Takes the length, and each block independently, from any version since the last sync. Where
    /// that version has no data, a block has zeros or the bytes of one of `stale_files`.
    fn lose_blocks(&mut self, random: &mut Random, block_bytes: usize, stale_files: &[Vec<u8>]) {
        let mut versions = vec![self.durable_contents.clone()];
        for change in std::mem::take(&mut self.changes) {
            change.apply_to(&mut self.durable_contents);
            versions.push(self.durable_contents.clone());
        }
        self.contents = vec![0; versions[random.generate_below(versions.len())].len()];
        for (index, block) in self.contents.chunks_mut(block_bytes).enumerate() {
            let stale = stale_files.get(random.generate_below(2 * stale_files.len()));
            let version = &versions[random.generate_below(versions.len())];
            for source in stale.into_iter().chain([version]) {
                let bytes = source.iter().skip(index * block_bytes);
                block.iter_mut().zip(bytes).for_each(|(target, byte)| *target = *byte);
            }
        }
        self.durable_contents.clone_from(&self.contents);
    }
}

impl Disk {
    fn get_inode(&mut self, inode_id: u64) -> &mut Inode {
        self.inodes.get_mut(&inode_id).expect("an inode outlives its names and handles")
    }

    fn find_inode_id(&self, name: &str) -> io::Result<u64> {
        self.names.get(name).copied().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn get_used_bytes(&self) -> u64 {
        self.names.values().map(|id| self.inodes[id].contents.len() as u64).sum()
    }

    fn change_name(&mut self, inode_id: u64, removed: Option<&str>, added: Option<&str>) {
        let removed = removed.map(String::from);
        let added = added.map(String::from);
        let change = NameChange { inode_id, removed, added };
        change.apply_to(&mut self.names);
        self.name_changes.push(change);
    }

    fn change_contents(&mut self, inode_id: u64, change: ContentChange) -> io::Result<()> {
        count_toward_failure(&mut self.writes_until_failure, "write")?;
        let end = match &change {
            ContentChange::Write(offset, data) => offset + data.len(),
            ContentChange::SetLength(length) => *length,
        };
        let growth = end.saturating_sub(self.get_inode(inode_id).contents.len()) as u64;
        let is_exceeded = |capacity_bytes| self.get_used_bytes() + growth > capacity_bytes;
        if growth > 0 && self.capacity_bytes.is_some_and(is_exceeded) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let modification_age_ns = (self.next_inode_id - inode_id) as i64;
        let inode = self.get_inode(inode_id);
        inode.modification_age_ns = modification_age_ns;
        change.apply_to(&mut inode.contents);
        inode.changes.push(change);
        Ok(())
    }

    /// Requires that there are no unsynced name changes.
    fn free_unreferenced_inodes(&mut self) {
        let named_ids: BTreeSet<_> = self.names.values().collect();
        self.inodes.retain(|id, inode| inode.handle_count > 0 || named_ids.contains(id));
    }

    fn end_process(&mut self) {
        self.process_id += 1;
        self.inodes.values_mut().for_each(|inode| inode.handle_count = 0);
        (self.writes_until_failure, self.syncs_until_failure) = (None, None);
        (self.opens_until_failure, self.operations_until_halt) = (None, None);
        self.operations_until_error = None;
        self.is_dead = false;
    }
}

/// Locks `disk` for one operation, unless the process `process_id` has ended or is halted.
fn begin_operation(disk: &Mutex<Disk>, process_id: u64) -> io::Result<MutexGuard<'_, Disk>> {
    let mut disk = disk.lock();
    if disk.process_id != process_id || disk.operations_until_halt == Some(0) {
        return Err(io::Error::other("the process that holds this handle has crashed"));
    }
    if disk.is_dead {
        return Err(Errno::IO.into());
    }
    disk.operations_until_halt = disk.operations_until_halt.map(|count| count - 1);
    match disk.operations_until_error.take() {
        Some((0, kind)) => return Err(kind.into()),
        pending => disk.operations_until_error = pending.map(|(count, kind)| (count - 1, kind)),
    }
    Ok(disk)
}

impl MemoryFileSystem {
    /// Returns an empty disk of unlimited capacity.
    pub fn new() -> MemoryFileSystem {
        MemoryFileSystem::default()
    }

    /// Simulates a power loss: each unsynced change is dropped, kept or torn according to `seed`.
    /// Cancels injected failures that are still pending.
    pub fn crash(&self, seed: u64) {
        let atomic_write_bytes = self.disk.lock().atomic_write_bytes;
        self.crash_with(seed, |inode, random| match atomic_write_bytes {
            Some(block_bytes) => inode.lose_blocks(random, block_bytes, &[]),
            None => inode.lose_power(random),
        });
    }

    /// Simulates a power loss under a page cache: blocks of `block_bytes` and file lengths reach
    /// the disk in any order, and allocated blocks may keep zeros or the data of other files.
    pub fn crash_by_blocks(&self, seed: u64, block_bytes: usize) {
        let stale_files: Vec<_> =
            self.disk.lock().inodes.values().map(|inode| inode.durable_contents.clone()).collect();
        self.crash_with(seed, |inode, random| inode.lose_blocks(random, block_bytes, &stale_files));
    }

    /// Makes [`crash`](Self::crash) tear no block of `block_bytes`.
    pub fn set_atomic_write_bytes(&self, block_bytes: usize) {
        self.disk.lock().atomic_write_bytes = Some(block_bytes);
    }

    /// Simulates a power loss that drops every unsynced change to the contents of files.
    pub fn lose_unsynced_changes(&self) {
        self.crash_with(0, |inode, _| {
            inode.changes.clear();
            inode.contents.clone_from(&inode.durable_contents);
        });
    }

    fn crash_with(&self, seed: u64, lose_changes: impl Fn(&mut Inode, &mut Random)) {
        self.kill_process();
        let disk = &mut *self.disk.lock();
        let mut random = Random(seed);
        for change in std::mem::take(&mut disk.name_changes) {
            if random.generate_below(2) == 0 {
                change.apply_to(&mut disk.durable_names);
            }
        }
        disk.names.clone_from(&disk.durable_names);
        disk.free_unreferenced_inodes();
        disk.inodes.values_mut().for_each(|inode| lose_changes(inode, &mut random));
    }

    /// Simulates SIGKILL: unsynced changes stay visible and stay unsynced. Cancels injected
    /// failures that are still pending.
    pub fn kill_process(&self) {
        let mut disk = self.disk.lock();
        disk.end_process();
        self.process_id.store(disk.process_id, Relaxed);
    }

    /// Returns an independent copy of the disk, with its unsynced changes but no temporary read errors.
    pub fn snapshot(&self) -> MemoryFileSystem {
        let mut disk = self.disk.lock().clone();
        disk.inodes.values_mut().for_each(|inode| inode.first_unreadable_offset = None);
        disk.end_process();
        MemoryFileSystem { process_id: disk.process_id.into(), disk: Arc::new(Mutex::new(disk)) }
    }

    /// Returns a copy of the files, as a backup program makes it. Unlike those of a
    /// [`snapshot`](Self::snapshot), they have new birth times, which `seed` selects.
    pub fn copy_files(&self, seed: u64) -> MemoryFileSystem {
        let copy = self.snapshot();
        copy.disk.lock().birth_time_offset_ns = (seed >> 2) as i64;
        copy.sync_all();
        copy
    }

    /// Sets the result of [`FileSystem::get_location`].
    pub fn set_location(&self, device_number: u64, path_checksum: u32) {
        self.disk.lock().location = Some((device_number, path_checksum));
    }

    /// Attaches the disk to the machine with `identity`.
    pub fn set_machine_identity(&self, identity: MachineIdentity) {
        self.disk.lock().machine_identity = identity;
    }

    /// Makes every change durable, as the kernel does after a while.
    pub fn sync_all(&self) {
        let disk = &mut *self.disk.lock();
        disk.name_changes.clear();
        disk.durable_names.clone_from(&disk.names);
        for inode in disk.inodes.values_mut() {
            inode.changes.clear();
            inode.durable_contents.clone_from(&inode.contents);
        }
    }

    /// Inverts the byte at `offset` of the file `name`. Returns false if there is no such byte.
    pub fn flip_byte(&self, name: &str, offset: u64) -> bool {
        let mut disk = self.disk.lock();
        let Ok(inode_id) = disk.find_inode_id(name) else { return false };
        let inode = disk.get_inode(inode_id);
        let flip = |contents: &mut Vec<u8>| contents.get_mut(offset as usize).map(|x| *x = !*x);
        flip(&mut inode.durable_contents);
        flip(&mut inode.contents).is_some()
    }

    /// Makes each read of `offset` of the file `name` fail with `EIO`, after `delay` of real time.
    pub fn set_bad_sector(&self, name: &str, offset: u64, delay: Duration) -> io::Result<()> {
        let mut disk = self.disk.lock();
        let inode_id = disk.find_inode_id(name)?;
        disk.get_inode(inode_id).bad_sector = Some((offset as usize, delay));
        Ok(())
    }

    /// Makes the file `name` fail with `EIO` from `offset` on, until [`end_read_errors`](Self::end_read_errors).
    pub fn start_read_errors(&self, name: &str, offset: u64) -> io::Result<()> {
        let mut disk = self.disk.lock();
        let inode_id = disk.find_inode_id(name)?;
        disk.get_inode(inode_id).first_unreadable_offset = Some(offset as usize);
        Ok(())
    }

    /// Undoes every call of [`start_read_errors`](Self::start_read_errors).
    pub fn end_read_errors(&self) {
        self.disk.lock().inodes.values_mut().for_each(|inode| inode.first_unreadable_offset = None);
    }

    /// Inverts one byte, chosen uniformly by `seed` among the bytes of all files. Returns its file
    /// name and offset, or `None` if the disk is empty.
    pub fn flip_random_byte(&self, seed: u64) -> Option<(String, u64)> {
        let mut offset = Random(seed).generate_below(self.get_used_bytes() as usize) as u64;
        for (name, length) in self.get_file_lengths() {
            if self.flip_byte(&name, offset) {
                return Some((name, offset));
            }
            offset -= length;
        }
        None
    }

    /// Returns the total length of all files.
    pub fn get_used_bytes(&self) -> u64 {
        self.disk.lock().get_used_bytes()
    }

    /// Makes writes fail with [`io::ErrorKind::StorageFull`] beyond a total of `capacity_bytes`.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.disk.lock().capacity_bytes = capacity_bytes;
    }

    /// Makes one write fail, after `success_count` more have succeeded.
    pub fn fail_write_after(&self, success_count: u64) {
        self.disk.lock().writes_until_failure = Some(success_count);
    }

    /// Makes one file or directory sync fail, after `success_count` more have succeeded.
    pub fn fail_sync_after(&self, success_count: u64) {
        self.disk.lock().syncs_until_failure = Some(success_count);
    }

    /// Makes one open or create fail, after `success_count` more have succeeded.
    pub fn fail_open_after(&self, success_count: u64) {
        self.disk.lock().opens_until_failure = Some(success_count);
    }

    /// Makes one operation of any type fail with `kind`, after `success_count` more have succeeded.
    pub fn fail_operation_after(&self, success_count: u64, kind: io::ErrorKind) {
        self.disk.lock().operations_until_error = Some((success_count, kind));
    }

    /// Makes every operation fail after `operation_count` more, until the next crash or kill. This
    /// fixes the exact operation at which that crash takes effect.
    pub fn halt_after(&self, operation_count: u64) {
        self.disk.lock().operations_until_halt = Some(operation_count);
    }

    /// Makes every operation fail with `EIO`, until the next crash or kill.
    pub fn set_dead(&self, is_dead: bool) {
        self.disk.lock().is_dead = is_dead;
    }

    /// Makes [`File::can_block`] true, and records the thread of each read.
    pub fn record_reader_threads(&self) {
        self.disk.lock().reader_threads = Some(Vec::new());
    }

    /// Ends that, and returns the record.
    pub fn take_reader_threads(&self) -> Vec<ThreadId> {
        self.disk.lock().reader_threads.take().unwrap_or_default()
    }

    /// Makes syncs succeed without effect, to check that a test detects a missing sync.
    pub fn set_sync_disabled(&self, is_disabled: bool) {
        self.disk.lock().is_sync_disabled = is_disabled;
    }

    fn get_file_lengths(&self) -> Vec<(String, u64)> {
        let disk = self.disk.lock();
        let get_length = |id| disk.inodes[id].contents.len() as u64;
        disk.names.iter().map(|(name, id)| (name.clone(), get_length(id))).collect()
    }

    fn begin_operation(&self) -> io::Result<MutexGuard<'_, Disk>> {
        begin_operation(&self.disk, self.process_id.load(Relaxed))
    }

    fn create_handle(&self, disk: &mut Disk, inode_id: u64) -> Arc<dyn File> {
        disk.get_inode(inode_id).handle_count += 1;
        Arc::new(MemoryFile { disk: self.disk.clone(), process_id: disk.process_id, inode_id })
    }
}

/// The clone belongs to the current process, even if `self` was invalidated.
impl Clone for MemoryFileSystem {
    fn clone(&self) -> MemoryFileSystem {
        MemoryFileSystem { disk: self.disk.clone(), process_id: self.disk.lock().process_id.into() }
    }
}

impl FileSystem for MemoryFileSystem {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        drop(self.begin_operation()?);
        Ok(self.get_file_lengths())
    }

    /// Like `is_unlinked`, this is answered from the kernel's cache, and so is no disk operation.
    fn has_file(&self, name: &str) -> io::Result<bool> {
        Ok(self.disk.lock().names.contains_key(name))
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut disk = self.begin_operation()?;
        count_toward_failure(&mut disk.opens_until_failure, "open")?;
        if let Ok(inode_id) = disk.find_inode_id(name) {
            disk.change_contents(inode_id, ContentChange::SetLength(0))?;
            return Ok(self.create_handle(&mut disk, inode_id));
        }
        let inode_id = disk.next_inode_id;
        disk.next_inode_id += 1;
        disk.inodes.insert(inode_id, Inode::default());
        disk.change_name(inode_id, None, Some(name));
        Ok(self.create_handle(&mut disk, inode_id))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut disk = self.begin_operation()?;
        count_toward_failure(&mut disk.opens_until_failure, "open")?;
        let inode_id = disk.find_inode_id(name)?;
        Ok(self.create_handle(&mut disk, inode_id))
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        let mut disk = self.begin_operation()?;
        let inode_id = disk.find_inode_id(source)?;
        let inode = disk.get_inode(inode_id);
        inode.renamed_length = Some(inode.contents.len());
        disk.change_name(inode_id, Some(source), Some(target));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut disk = self.begin_operation()?;
        let inode_id = disk.find_inode_id(name)?;
        disk.change_name(inode_id, Some(name), None);
        Ok(())
    }

    fn get_atomic_write_bytes(&self) -> u64 {
        self.disk.lock().atomic_write_bytes.unwrap_or(1) as u64
    }

    fn get_machine_identity(&self) -> MachineIdentity {
        self.disk.lock().machine_identity
    }

    fn get_location(&self) -> Option<(u64, u32)> {
        self.disk.lock().location
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        let disk = self.disk.lock();
        Ok(disk
            .capacity_bytes
            .map_or(u64::MAX, |bytes| bytes.saturating_sub(disk.get_used_bytes())))
    }

    fn sync_directory(&self) -> io::Result<()> {
        let disk = &mut *self.begin_operation()?;
        count_toward_failure(&mut disk.syncs_until_failure, "sync")?;
        if !disk.is_sync_disabled {
            for change in std::mem::take(&mut disk.name_changes) {
                change.apply_to(&mut disk.durable_names);
            }
            disk.free_unreferenced_inodes();
        }
        Ok(())
    }
}

struct MemoryFile {
    disk: Arc<Mutex<Disk>>,
    process_id: u64,
    inode_id: u64,
}

impl MemoryFile {
    fn begin_operation(&self) -> io::Result<MutexGuard<'_, Disk>> {
        begin_operation(&self.disk, self.process_id)
    }
}

impl File for MemoryFile {
    fn can_block(&self) -> bool {
        let disk = self.disk.lock();
        let has_bad_sector =
            disk.inodes.get(&self.inode_id).is_some_and(|inode| inode.bad_sector.is_some());
        has_bad_sector || disk.reader_threads.is_some()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut disk = self.begin_operation()?;
        if let Some(threads) = &mut disk.reader_threads {
            threads.push(thread::current().id());
        }
        let range = offset as usize..offset as usize + buffer.len();
        if disk
            .get_inode(self.inode_id)
            .first_unreadable_offset
            .is_some_and(|first| range.end > first)
        {
            return Err(Errno::IO.into());
        }
        if let Some((offset, delay)) = disk.get_inode(self.inode_id).bad_sector
            && range.contains(&offset)
        {
            drop(disk);
            thread::sleep(delay);
            return Err(Errno::IO.into());
        }
        let contents = &disk.get_inode(self.inode_id).contents;
        buffer.copy_from_slice(contents.get(range).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let change = ContentChange::Write(offset as usize, data.to_vec());
        self.begin_operation()?.change_contents(self.inode_id, change)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.begin_operation()?.get_inode(self.inode_id).contents.len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let change = ContentChange::SetLength(length as usize);
        self.begin_operation()?.change_contents(self.inode_id, change)
    }

    fn is_unlinked(&self) -> io::Result<bool> {
        Ok(!self.disk.lock().names.values().any(|id| *id == self.inode_id))
    }

    fn get_stamp(&self) -> io::Result<FileStamp> {
        let mut disk = self.begin_operation()?;
        let birth_time_ns = disk.birth_time_offset_ns + self.inode_id as i64;
        let inode = disk.get_inode(self.inode_id);
        let modification_time_ns = birth_time_ns + inode.modification_age_ns;
        let is_renamed = inode.renamed_length == Some(inode.contents.len());
        Ok(FileStamp {
            birth_time_ns: Some(birth_time_ns),
            change_time_ns: modification_time_ns + i64::from(is_renamed),
            modification_time_ns,
            allocated_bytes: 0,
        })
    }

    fn reserve_blocks(&self, _length: u64) -> io::Result<()> {
        self.begin_operation().map(drop)
    }

    fn sync(&self) -> io::Result<()> {
        let mut disk = self.begin_operation()?;
        count_toward_failure(&mut disk.syncs_until_failure, "sync")?;
        if !disk.is_sync_disabled {
            let inode = disk.get_inode(self.inode_id);
            for change in std::mem::take(&mut inode.changes) {
                change.apply_to(&mut inode.durable_contents);
            }
        }
        Ok(())
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        let mut disk = self.disk.lock();
        if disk.process_id == self.process_id {
            disk.get_inode(self.inode_id).handle_count -= 1;
        }
    }
}
