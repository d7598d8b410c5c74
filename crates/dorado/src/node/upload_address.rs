//! The record of a peer's `--uploads`, for `dorado systemd-unit` and `dorado doctor`.
//!
//! It never starts the listener by itself, because then no flag would stop it.

use std::{fs, net::SocketAddr, path::Path};

use crate::{files, network::NetworkDirectory};

const FILE_NAME: &str = "upload-address";

/// Returns the `--uploads` with which the peer in `data_path` last ran, unless it has since run with neither that
/// flag nor a login.
pub fn read_upload_address(data_path: &Path) -> anyhow::Result<Option<SocketAddr>> {
    let path = data_path.join(FILE_NAME);
    path.try_exists()?
        .then(|| files::parse_file(&path, |text| text.trim().parse::<SocketAddr>()))
        .transpose()
}

/// Records the `--uploads` of a peer that starts with the logins of `network`.
pub fn save_upload_address(
    data_path: &Path,
    address: Option<SocketAddr>,
    network: &NetworkDirectory,
) -> anyhow::Result<()> {
    let path = data_path.join(FILE_NAME);
    match address {
        _ if read_upload_address(data_path).is_ok_and(|saved| saved == address) => Ok(()),
        Some(address) => files::replace_file(&path, format!("{address}\n").as_bytes()),
        None if network.has_station_logins()? => Ok(()),
        None => Ok(fs::remove_file(path)?),
    }
}
