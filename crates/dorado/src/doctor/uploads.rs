//! The checks for uploads that the peer does not store by itself.

use std::path::Path;

use dorado_client::PeerFile;
use dorado_http::{
    count_spooled_uploads, count_undecided_uploads, get_undecided_path, list_unreadable_spools,
};

use super::finding::Finding;
use crate::{
    network::NetworkDirectory,
    node::{DataDirectory, NodeArguments, read_upload_address, select_network_directory},
};

/// Returns a warning if the running peer in `data_path` has no listener, although it has consoles or spooled uploads.
pub fn check_upload_listener(arguments: &NodeArguments, data_path: &Path) -> Option<Finding> {
    if PeerFile::read(data_path).ok()?.uploads.is_some() {
        return None;
    }
    let earlier_address = read_upload_address(data_path).ok().flatten();
    // The peers of an operator share their logins, and only some of them may take uploads.
    let network = match earlier_address {
        Some(_) => select_network_directory(arguments, data_path).ok()?,
        None => NetworkDirectory::for_invited_peer(data_path),
    };
    let spool_path = DataDirectory::get_spool_path_in(data_path);
    let summary = match count_spooled_uploads(&spool_path).unwrap_or_default() {
        0 if !network.has_station_logins().ok()? => return None,
        0 => "the peer has station logins, but runs without --uploads".to_owned(),
        count => format!("the peer has {count} spooled uploads, but runs without --uploads"),
    };
    let address = earlier_address.map_or("0.0.0.0:7402".into(), |address| address.to_string());
    let advice = format!(
        "Add `uploads = \"{address}\"` to its configuration file, and restart it. `dorado login remove` \
         removes a login that no console uses."
    );
    Some(Finding::warning("uploads", summary, advice))
}

/// Returns a warning for each file beside the spool of `data_path` that may have the only copy of uploads.
pub fn check_spool_files(data_path: &Path) -> Vec<Finding> {
    let spool_path = DataDirectory::get_spool_path_in(data_path);
    // The check of the data directory reports one that cannot be listed.
    let paths = list_unreadable_spools(&spool_path).unwrap_or_default();
    let warnings = paths.iter().map(|path| {
        let summary =
            format!("{} was unreadable at a start, and may have unstored uploads", path.display());
        let advice = "With --uploads, the peer stores them once it can read the file, and then removes \
                      it. If the file stays, the log names the error.";
        Finding::warning("spool", summary, advice)
    });
    warnings.chain(check_undecided_uploads(&spool_path)).collect()
}

/// Returns a warning while the spool has set readings aside.
fn check_undecided_uploads(spool_path: &Path) -> Option<Finding> {
    // The check of the data directory reports an unreadable file.
    let upload_count = count_undecided_uploads(spool_path).ok().filter(|count| *count > 0)?;
    let summary = format!(
        "{upload_count} uploaded readings are set aside, because they may have been stored and deleted, or their \
         credential was refused"
    );
    let advice = format!(
        "Remove the lines of deleted readings from {}, store the others with `dorado import`, and \
         delete the file.",
        get_undecided_path(spool_path).display()
    );
    Some(Finding::warning("spool", summary, advice))
}
