//! Identifies the machine on which a store is open, so that a clone of its disk counts as a copy elsewhere.
//!
//! A false difference on all peers at once stops the network until `dorado confirm-move`. So a value is
//! used only if a reboot, a new container and a new network interface keep it, and a value that either
//! process could not read is no evidence. `journal/machine-state.md` has the alternatives.

use std::{
    env, fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use crate::codec::compute_checksum;

/// The SMBIOS UUID. Only root can read it, so the systemd unit passes it as a credential.
pub const SMBIOS_UUID_PATH: &str = "/sys/class/dmi/id/product_uuid";
const SERIAL_NUMBER_PATH: &str = "/sys/firmware/devicetree/base/serial-number";
const MACHINE_ID_PATH: &str = "/etc/machine-id";
const KERNEL_STATISTICS_PATH: &str = "/proc/stat";
const CREDENTIAL_NAME: &str = "machine-uuid";
/// The value of the credential on a machine without an SMBIOS UUID.
const ABSENT_CREDENTIAL: &str = "unknown";

/// Checksums of the identifiers of a machine, each `None` if it is unknown. The fields are stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineIdentity {
    /// Of the SMBIOS UUID, or else of the serial number in the device tree.
    pub hardware: Option<u32>,
    /// Of `/etc/machine-id`.
    pub installation: Option<u32>,
    /// Of the serial number. It is the `hardware` of a process that cannot read the SMBIOS UUID.
    pub serial_number: Option<u32>,
    /// Whether `installation` can be expected to outlast a boot.
    pub installation_age: InstallationAge,
}

/// When `/etc/machine-id` was written. The variants are stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum InstallationAge {
    /// Before this boot, or at an unknown time.
    #[default]
    EarlierBoot,
    /// During this boot.
    CurrentBoot,
    /// During this boot, in place of an id that was not from an earlier boot either.
    EveryBoot,
}

impl MachineIdentity {
    /// Returns what this process can read of the identity of its machine.
    pub(crate) fn read_from_system() -> MachineIdentity {
        read_identity(Path::new("/"), env::var_os("CREDENTIALS_DIRECTORY").map(PathBuf::from))
    }

    /// Returns true if `other` is evidently another machine. A reinstalled one is the same machine.
    pub(crate) fn differs_from(self, other: MachineIdentity) -> bool {
        if self.hardware.is_some() && other.hardware.is_some() {
            return ![other.hardware, other.serial_number].contains(&self.hardware)
                && self.serial_number != other.hardware;
        }
        let is_regenerated = self.installation_age == InstallationAge::EveryBoot
            && other.installation_age == InstallationAge::CurrentBoot;
        !is_regenerated
            && self.installation.zip(other.installation).is_some_and(|(old, new)| old != new)
    }

    /// Returns the identity to record in place of this one, for a process that has read `found`.
    pub(crate) fn update_with(self, found: MachineIdentity) -> MachineIdentity {
        use InstallationAge::*;
        let installation_age = match (self.installation_age, found.installation_age) {
            (EveryBoot, CurrentBoot) => EveryBoot,
            (CurrentBoot, CurrentBoot) if self.installation != found.installation => EveryBoot,
            (_, age) => age,
        };
        MachineIdentity { installation_age, ..found }
    }
}

fn read_identity(root: &Path, credentials_directory: Option<PathBuf>) -> MachineIdentity {
    let resolve_path = |path: &str| root.join(path.trim_start_matches('/'));
    let credential_path = credentials_directory.map(|directory| directory.join(CREDENTIAL_NAME));
    let mut hardware_paths =
        credential_path.into_iter().chain([SMBIOS_UUID_PATH, SERIAL_NUMBER_PATH].map(resolve_path));
    // The id in a container belongs to its image, or is generated at each start.
    let is_systemd_host = resolve_path("/run/systemd/system").exists()
        && !resolve_path("/run/systemd/container").exists();
    let machine_id_path = resolve_path(MACHINE_ID_PATH);
    let installation = read_checksum(&machine_id_path)
        .filter(|_| is_systemd_host && is_persistent(&machine_id_path));
    let is_new = installation.is_some()
        && (fs::metadata(&machine_id_path).ok())
            .zip(read_boot_time_s(&resolve_path(KERNEL_STATISTICS_PATH)))
            .is_some_and(|(metadata, boot_time_s)| metadata.mtime() >= boot_time_s);
    MachineIdentity {
        hardware: hardware_paths.find_map(|path| read_checksum(&path)),
        installation,
        serial_number: read_checksum(&resolve_path(SERIAL_NUMBER_PATH)),
        installation_age: match is_new {
            true => InstallationAge::CurrentBoot,
            false => InstallationAge::EarlierBoot,
        },
    }
}

fn read_boot_time_s(statistics_path: &Path) -> Option<i64> {
    let statistics = fs::read_to_string(statistics_path).ok()?;
    statistics.lines().find_map(|line| line.strip_prefix("btime ")?.parse().ok())
}

fn read_checksum(path: &Path) -> Option<u32> {
    let text = fs::read_to_string(path).ok()?.trim().to_lowercase();
    (!text.is_empty() && text != ABSENT_CREDENTIAL).then(|| compute_checksum(text.as_bytes()))
}

/// Returns false for a file of a stateless or live system, which each boot may generate again.
fn is_persistent(path: &Path) -> bool {
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    const OVERLAYFS_MAGIC: rustix::fs::FsWord = 0x794c_7630;
    rustix::fs::statfs(path)
        .is_ok_and(|status| ![TMPFS_MAGIC, OVERLAYFS_MAGIC].contains(&status.f_type))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write_file(root: &Path, path: &str, text: &str) {
        let path = root.join(path.trim_start_matches('/'));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }

    #[test]
    fn credential_and_firmware_give_the_same_hardware_identity() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        let read_hardware = || read_identity(root, Some(root.into())).hardware;
        write_file(root, CREDENTIAL_NAME, ABSENT_CREDENTIAL);
        assert_eq!(read_hardware(), None);
        write_file(root, SERIAL_NUMBER_PATH, "1000");
        assert_eq!(read_hardware(), Some(compute_checksum(b"1000")));
        write_file(root, SMBIOS_UUID_PATH, "AB-CD\n");
        assert_eq!(read_hardware(), Some(compute_checksum(b"ab-cd")));
        write_file(root, SMBIOS_UUID_PATH, "");
        write_file(root, CREDENTIAL_NAME, "ab-cd\n");
        assert_eq!(read_hardware(), Some(compute_checksum(b"ab-cd")));
    }

    #[test]
    fn board_is_the_same_machine_whether_or_not_its_uuid_is_readable() {
        let read_board = |uuid, serial_number| {
            let directory = tempfile::tempdir().unwrap();
            write_file(directory.path(), SMBIOS_UUID_PATH, uuid);
            write_file(directory.path(), SERIAL_NUMBER_PATH, serial_number);
            read_identity(directory.path(), None)
        };
        let board = read_board("ab-cd", "1000");
        for (uuid, serial_number, expected) in
            [("", "1000", false), ("", "1001", true), ("ab-ce", "1000", true)]
        {
            let other = read_board(uuid, serial_number);
            assert_eq!([board.differs_from(other), other.differs_from(board)], [expected; 2]);
        }
    }

    #[test]
    fn age_of_the_machine_id_follows_from_the_boot_time() {
        let directory = tempfile::tempdir_in(env!("CARGO_MANIFEST_DIR")).unwrap();
        let root = directory.path();
        write_file(root, MACHINE_ID_PATH, "0123\n");
        write_file(root, "/run/systemd/system/unit", "");
        for (boot_time_s, is_new) in [(0, true), (i64::MAX, false)] {
            write_file(root, KERNEL_STATISTICS_PATH, &format!("ctxt 1\nbtime {boot_time_s}\n"));
            let age = read_identity(root, None).installation_age;
            assert_eq!(age == InstallationAge::CurrentBoot, is_new && is_persistent(root));
        }
    }

    #[test]
    fn machine_id_is_ignored_in_containers_and_on_tmpfs() {
        for parent in [env::temp_dir(), "/dev/shm".into()] {
            let directory = tempfile::tempdir_in(parent).unwrap();
            let root = directory.path();
            let has_installation = || read_identity(root, None).installation.is_some();
            write_file(root, MACHINE_ID_PATH, "0123\n");
            assert!(!has_installation());
            write_file(root, "/run/systemd/system/unit", "");
            assert_eq!(has_installation(), !root.starts_with("/dev/shm") && is_persistent(root));
            write_file(root, "/run/systemd/container", "docker");
            assert!(!has_installation());
        }
    }
}
