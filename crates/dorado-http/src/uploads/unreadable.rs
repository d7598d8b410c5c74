//! The spools that a peer could not read at a start. Each keeps a name of its own until its uploads are stored.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use dorado_client::Timestamp;

const EXTENSION_PREFIX: &str = "unreadable-";

/// Returns the files that were the spool at `spool_path`, and may still have the only copy of uploads.
pub fn list_unreadable_spools(spool_path: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in spool_path.parent().map(fs::read_dir).transpose()?.into_iter().flatten() {
        let path = entry?.path();
        let extension = path.extension().unwrap_or_default().to_string_lossy();
        if path.file_stem() == spool_path.file_stem() && extension.starts_with(EXTENSION_PREFIX) {
            paths.push(path);
        }
    }
    Ok(paths)
}

/// Moves the file at `spool_path`, if there is one, to a new name that [`list_unreadable_spools`] returns.
pub fn rename_unreadable_spool(spool_path: &Path) -> io::Result<()> {
    let earlier_paths = list_unreadable_spools(spool_path)?;
    // A machine without a battery for its clock starts at the same time again.
    let new_path = (Timestamp::now().as_second()..)
        .map(|time_s| spool_path.with_extension(format!("{EXTENSION_PREFIX}{time_s}")))
        .find(|path| !earlier_paths.contains(path));
    match fs::rename(spool_path, new_path.expect("a directory has finitely many files")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
