//! The check for uploads that the spool has set aside.

use std::path::Path;

use dorado_http::{count_undecided_uploads, get_undecided_path};

use super::finding::Finding;
use crate::node::DataDirectory;

/// Returns a warning while `data_path` has readings that may have been stored and deleted.
pub fn check_undecided_uploads(data_path: &Path) -> Option<Finding> {
    let spool_path = DataDirectory::get_spool_path_in(data_path);
    // The check of the data directory reports an unreadable file.
    let upload_count = count_undecided_uploads(&spool_path).ok().filter(|count| *count > 0)?;
    let summary = format!(
        "{upload_count} uploaded readings are set aside, because they may have been stored and deleted, or their \
         credential was refused"
    );
    let advice = format!(
        "Remove the lines of deleted readings from {}, store the others with `dorado import`, and \
         delete the file.",
        get_undecided_path(&spool_path).display()
    );
    Some(Finding::warning("spool", summary, advice))
}
