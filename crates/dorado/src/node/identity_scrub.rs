//! Heals the files outside the store that say who a peer is.
//!
//! Only a start reads them, and they have no checksum: with one flipped bit in its key, a peer comes
//! back as a stranger. They never change, so the running peer compares them with what it has read.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use dorado_node::FIRST_SCRUB_DELAY_DIVISOR;
use rustix::fs::{Advice, fadvise};

use crate::files;

/// A file that never changes, with the contents that it had at the start.
pub struct ScrubbedFile {
    path: PathBuf,
    /// Keeps the inode from being reused, so that no other file is taken for this one.
    file: File,
    /// The same for its directory.
    directory: File,
    contents: Vec<u8>,
}

impl ScrubbedFile {
    /// Reads the file at `path`.
    pub fn open(path: PathBuf) -> anyhow::Result<ScrubbedFile> {
        let read_file = || {
            // Healing replaces the target of a symbolic link, and keeps the link.
            let path = path.canonicalize()?;
            let (file, directory) = (File::open(&path)?, File::open(get_directory(&path))?);
            io::Result::Ok(ScrubbedFile { contents: fs::read(&path)?, path, file, directory })
        };
        read_file().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Verifies the file every `interval`.
    pub async fn run_scrub(mut self, interval: Duration) {
        let mut delay = interval / FIRST_SCRUB_DELAY_DIVISOR;
        loop {
            tokio::time::sleep(std::mem::replace(&mut delay, interval)).await;
            let job = tokio::task::spawn_blocking(move || (self.heal_contents(), self));
            let result;
            (result, self) = job.await.expect("a panic ends the process");
            let path = self.path.display();
            match result {
                Ok(false) => {}
                Ok(true) => tracing::warn!("{path} was damaged; wrote it again from memory"),
                Err(error) => tracing::warn!("cannot scrub {path}: {error:#}"),
            }
        }
    }

    /// Returns true if the file was damaged or missing. A file or a directory that someone has put in
    /// its place is left alone.
    fn heal_contents(&mut self) -> anyhow::Result<bool> {
        let identify = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        let is_same_inode = |path: &Path, file: &File| {
            io::Result::Ok(identify(fs::metadata(path)?) == identify(file.metadata()?))
        };
        fadvise(&self.file, 0, None, Advice::DontNeed)?;
        if fs::read(&self.path).is_ok_and(|contents| contents == self.contents) {
            return Ok(false);
        }
        let is_damaged = match is_same_inode(&self.path, &self.file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                is_same_inode(get_directory(&self.path), &self.directory)?
            }
            result => result?,
        };
        if is_damaged {
            // A write in place would have to read the rest of its block, which may be a bad sector.
            files::replace_file(&self.path, &self.contents)?;
            self.file = File::open(&self.path)?;
        }
        Ok(is_damaged)
    }
}

fn get_directory(path: &Path) -> &Path {
    path.parent().expect("the path of a file has a parent")
}

#[cfg(test)]
mod tests {
    use super::*;

    const CONTENTS: &[u8] = b"contents";

    fn create_file() -> (tempfile::TempDir, PathBuf, ScrubbedFile) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("peer.key");
        fs::write(&path, CONTENTS).unwrap();
        (directory, path.clone(), ScrubbedFile::open(path).unwrap())
    }

    /// A write to a part of a bad sector fails.
    #[test]
    fn damaged_file_is_healed_without_a_write_to_its_blocks() {
        let (_directory, path, mut scrubbed) = create_file();
        for _ in 0..2 {
            fs::write(&path, "damaged").unwrap();
            let damaged_file = File::open(&path).unwrap();
            assert!(scrubbed.heal_contents().unwrap());
            assert_eq!(fs::read(&path).unwrap(), CONTENTS);
            assert_eq!(io::read_to_string(damaged_file).unwrap(), "damaged");
            assert!(!scrubbed.heal_contents().unwrap());
        }
    }

    #[test]
    fn removed_file_is_healed_only_in_its_own_directory() {
        let (directory, path, mut scrubbed) = create_file();
        fs::remove_file(&path).unwrap();
        assert!(scrubbed.heal_contents().unwrap());
        assert_eq!(fs::read(&path).unwrap(), CONTENTS);

        fs::remove_dir_all(&directory).unwrap();
        fs::create_dir(&directory).unwrap();
        assert!(!scrubbed.heal_contents().unwrap() && !path.exists());
    }

    #[test]
    fn replaced_file_is_left_alone() {
        let (_directory, path, mut scrubbed) = create_file();
        crate::files::replace_file(&path, b"other").unwrap();
        assert!(!scrubbed.heal_contents().unwrap());
        assert_eq!(fs::read(&path).unwrap(), b"other");
    }
}
