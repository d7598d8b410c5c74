//! Locates the file for [`dorado_node::Environment::position_record`].

use std::{
    fs::{DirBuilder, File, OpenOptions},
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use anyhow::Context;

use crate::paths;

/// Creates and returns `positions` in the default directory. Returns `None` if that is on the file system
/// of `store_path`, because a snapshot of the store would then include the record.
pub fn create_position_directory(store_path: &Path) -> anyhow::Result<Option<PathBuf>> {
    let directory = paths::resolve_directory(None, "positions")?;
    let get_device =
        |path: &Path| path.ancestors().find_map(|path| Some(path.metadata().ok()?.dev()));
    if get_device(&directory) == get_device(store_path) {
        return Ok(None);
    }
    (DirBuilder::new().recursive(true).mode(0o700).create(&directory))
        .with_context(|| format!("cannot create {}", directory.display()))?;
    Ok(Some(directory))
}

/// Opens the record of the store at `store_path`. Its name derives from that path, so peers on one machine
/// share none, and a directory that is erased and reused leaves none behind.
pub fn open_position_file(store_path: &Path) -> anyhow::Result<Option<File>> {
    let Some(directory) = create_position_directory(store_path)? else { return Ok(None) };
    let hash = blake3::hash(store_path.canonicalize()?.as_os_str().as_encoded_bytes());
    let path = directory.join(&hash.to_hex()[..32]);
    let file = OpenOptions::new()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(&path);
    file.map(Some).with_context(|| format!("cannot open {}", path.display()))
}
