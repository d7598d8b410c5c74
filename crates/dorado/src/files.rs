//! Small files that are written atomically and durably, with mode 0600.
//!
//! Contents are synced under a temporary name and then renamed, so a reader or a crash sees the
//! whole file or none of it.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::Path,
};

use anyhow::Context;
use serde::{Serialize, de::DeserializeOwned};
use tempfile::NamedTempFile;

/// Replaces the file at `path`, or creates it.
pub fn replace_file(path: &Path, contents: &[u8]) -> anyhow::Result<()> {
    write_durably(path, contents, |file| Ok(file.persist(path).map(drop)?))
}

/// Writes into the existing file at `path`, which needs no free block. That is atomic only if
/// `contents` differs from the file within one sector.
pub fn overwrite_file(path: &Path, contents: &[u8]) -> anyhow::Result<()> {
    let write = || {
        let mut file = File::options().write(true).open(path)?;
        file.write_all(contents)?;
        file.set_len(contents.len() as u64)?;
        file.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Creates the file at `path` unless it exists. Of concurrent callers, exactly one writes it.
pub fn create_file_if_absent(path: &Path, contents: &[u8]) -> anyhow::Result<()> {
    write_durably(path, contents, |file| match file.persist_noclobber(path) {
        Err(failure) if failure.error.kind() != io::ErrorKind::AlreadyExists => Err(failure.error),
        _ => Ok(()),
    })
}

fn write_durably(
    path: &Path,
    contents: &[u8],
    rename: impl FnOnce(NamedTempFile) -> io::Result<()>,
) -> anyhow::Result<()> {
    let directory = path.parent().expect("the path of a file has a parent");
    let write = || {
        let mut file = NamedTempFile::new_in(directory)?;
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        rename(file)?;
        sync_directory(directory)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Makes the names in `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Creates the absolute path `directory` and its missing ancestors durably.
pub fn create_directory(directory: &Path) -> anyhow::Result<()> {
    let missing_count = directory.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(directory)
        .and_then(|()| {
            directory.ancestors().skip(1).take(missing_count).try_for_each(sync_directory)
        })
        .with_context(|| format!("cannot create directory {}", directory.display()))
}

/// Like [`create_directory`], with mode 0700 for `directory` itself.
pub fn create_private_directory(directory: &Path) -> anyhow::Result<()> {
    create_directory(directory)?;
    fs::set_permissions(directory, fs::Permissions::from_mode(0o700))
        .with_context(|| format!("cannot restrict the permissions of {}", directory.display()))
}

/// Opens the file at `path` for appending or locking, and creates it if it is absent.
pub fn open_or_create_file(path: &Path) -> anyhow::Result<File> {
    (File::options().create(true).append(true).mode(0o600).open(path))
        .with_context(|| format!("cannot open {}", path.display()))
}

/// Returns the result of `parse` for the text of the file at `path`. An error names the path.
pub fn parse_file<T, E: Into<anyhow::Error>>(
    path: &Path,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> anyhow::Result<T> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    (parse(&text).map_err(Into::into))
        .with_context(|| format!("{} is damaged or has an unknown format", path.display()))
}

/// Parses the JSON file at `path`. Returns `None` if there is no such file.
pub fn read_json_if_present<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Option<T>> {
    let exists = path.try_exists().with_context(|| format!("cannot read {}", path.display()))?;
    exists.then(|| parse_file(path, |text| serde_json::from_str(text))).transpose()
}

/// Returns the contents of a JSON file for `value`.
pub fn encode_json(value: &impl Serialize) -> anyhow::Result<Vec<u8>> {
    Ok((serde_json::to_string_pretty(value)? + "\n").into_bytes())
}
