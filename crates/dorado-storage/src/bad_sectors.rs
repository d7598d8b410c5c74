//! Tells a bad sector from a device that is temporarily unavailable.
//!
//! Linux returns `EIO` for both, and btrfs and ZFS return it for a failed checksum instead of the
//! corrupt bytes. ext4, XFS and F2FS return `EUCLEAN` or `EBADMSG` for their own corrupt metadata.
//! Data that is never reported as damaged is never repaired, but a false report discards it. So an
//! open or a read counts as damage only if it fails before and after a sync and a read of another
//! file that both succeed.

use std::io;

use rustix::io::Errno;

use crate::{
    File, FileSystem,
    error::is_out_of_space,
    files::{FileId, PAGE_BYTES},
    manifest::MANIFEST_NAME,
    reserve::create_filler,
};

/// A stale one takes at most one page, until the next probe.
const PROBE_NAME: &str = "store.probe";

/// Like [`File::read_at`]. Fails with [`io::ErrorKind::InvalidData`] if the device works, but cannot
/// read these bytes.
pub fn read_with_retry(
    file_system: &dyn FileSystem,
    file: &dyn File,
    offset: u64,
    buffer: &mut [u8],
) -> io::Result<()> {
    retry_after_probe(file_system, || file.read_at(offset, buffer))
}

/// Runs `operation`. Fails with [`io::ErrorKind::InvalidData`] if the device works, but the data that
/// `operation` needs is unreadable.
pub fn retry_after_probe<T>(
    file_system: &dyn FileSystem,
    mut operation: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    match operation() {
        Err(error) if is_device_error(&error) && probe_device(file_system).is_ok() => {}
        result => return result,
    }
    operation().map_err(|error| match is_device_error(&error) {
        true => io::Error::new(io::ErrorKind::InvalidData, error),
        false => error,
    })
}

pub fn is_device_error(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::UCLEAN | Errno::BADMSG))
}

/// Makes a new name durable, because a sync without any change need not reach the device.
fn probe_device(file_system: &dyn FileSystem) -> io::Result<()> {
    // A concurrent probe may have created or removed the name, and a crash may have left it.
    let remove_probe = || match file_system.remove_file(PROBE_NAME) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    };
    remove_probe()?;
    let probe = file_system.create_file(PROBE_NAME)?;
    let result = file_system.sync_directory().and_then(|()| probe_reads(file_system, &*probe));
    remove_probe().and(result)
}

/// Succeeds if the device serves a read. A device can fail every read while its syncs succeed.
fn probe_reads(file_system: &dyn FileSystem, probe: &dyn File) -> io::Result<()> {
    let is_readable =
        |name: &str| file_system.open_file(name).and_then(|file| read_first_byte(&*file)).is_ok();
    // btrfs inlines a file below one page in its metadata, which stays cached.
    let mut files = file_system.list_files()?;
    if files.iter().any(|(name, length)| {
        name == MANIFEST_NAME && *length >= PAGE_BYTES as u64 && is_readable(name)
    }) {
        return Ok(());
    }
    // Any existing file may have a bad sector. An incompressible page is too large to be inlined.
    let page = create_filler(0, PAGE_BYTES as u64);
    match probe.write_at(0, &page).and_then(|()| probe.sync()) {
        Ok(()) => read_first_byte(probe),
        Err(error) if is_out_of_space(&error) => {
            files.retain(|(name, _)| FileId::parse_name(name).is_some());
            let min_length = files.iter().map(|(_, length)| (*length).min(PAGE_BYTES as u64)).max();
            let has_readable_file =
                files.iter().any(|(name, length)| Some(*length) >= min_length && is_readable(name));
            if has_readable_file { Ok(()) } else { Err(error) }
        }
        Err(error) => Err(error),
    }
}

/// Reads offset 0 of `file` from the device, not from the page cache.
fn read_first_byte(file: &dyn File) -> io::Result<()> {
    file.evict_cached_pages()?;
    file.read_at(0, &mut [0])
}
