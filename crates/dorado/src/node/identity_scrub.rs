//! Heals the files outside the store that say who a peer is.
//!
//! Only a start reads them, and they have no checksum: with one flipped bit in its key, a peer comes
//! back as a stranger. They never change, so the running peer compares them with what it has read.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use dorado_node::FIRST_SCRUB_DELAY_DIVISOR;
use rustix::fs::{Advice, fadvise};

/// A file that never changes, with the contents that it had at the start.
pub struct ScrubbedFile {
    path: PathBuf,
    /// Keeps the inode from being reused, so that no other file is taken for this one.
    file: File,
    contents: Vec<u8>,
}

impl ScrubbedFile {
    /// Reads the file at `path`.
    pub fn open(path: PathBuf) -> anyhow::Result<ScrubbedFile> {
        let read_file = || io::Result::Ok((File::open(&path)?, fs::read(&path)?));
        let (file, contents) =
            read_file().with_context(|| format!("cannot read {}", path.display()))?;
        Ok(ScrubbedFile { path, file, contents })
    }

    /// Verifies the file every `interval`.
    pub async fn run_scrub(self, interval: Duration) {
        let scrubbed = Arc::new(self);
        let mut delay = interval / FIRST_SCRUB_DELAY_DIVISOR;
        loop {
            tokio::time::sleep(std::mem::replace(&mut delay, interval)).await;
            let (job_file, path) = (scrubbed.clone(), scrubbed.path.display());
            let result = tokio::task::spawn_blocking(move || job_file.heal_contents()).await;
            match result.expect("a panic ends the process") {
                Ok(false) => {}
                Ok(true) => tracing::warn!("{path} was damaged; wrote it again from memory"),
                Err(error) => tracing::warn!("cannot scrub {path}: {error}"),
            }
        }
    }

    /// Returns true if the file was damaged. A file that someone has put in its place is left alone.
    fn heal_contents(&self) -> io::Result<bool> {
        let identify = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        fadvise(&self.file, 0, None, Advice::DontNeed)?;
        if fs::read(&self.path).is_ok_and(|contents| contents == self.contents) {
            return Ok(false);
        }
        let file = File::options().write(true).open(&self.path)?;
        if identify(file.metadata()?) != identify(self.file.metadata()?) {
            return Ok(false);
        }
        file.write_all_at(&self.contents, 0)?;
        file.set_len(self.contents.len() as u64)?;
        file.sync_all().map(|()| true)
    }
}
