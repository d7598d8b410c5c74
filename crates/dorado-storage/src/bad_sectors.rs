//! Tells a bad sector from a device that is temporarily unavailable.
//!
//! Linux returns `EIO` for both, and btrfs and ZFS return it for a failed checksum instead of the
//! corrupt bytes. ext4, XFS and F2FS return `EUCLEAN` or `EBADMSG` for their own corrupt metadata.
//! Data that is never reported as damaged is never repaired, but a false report discards it. So an
//! open or a read counts as damage only if it fails before and after a sync that succeeds.

use std::io;

use rustix::io::Errno;

use crate::{File, FileSystem};

/// It is empty, so a stale one takes no space.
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
    file_system.create_file(PROBE_NAME)?;
    let result = file_system.sync_directory();
    remove_probe().and(result)
}
