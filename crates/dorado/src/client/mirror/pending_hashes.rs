//! The hashes of the files that were written since the state was saved.
//!
//! They tell a file of an interrupted run from one that a user has restored from a snapshot. A lost
//! hash only makes the mirror keep more rows.

use std::{
    fs::File,
    io::{self, Read, Write},
    path::Path,
};

pub struct PendingHashes {
    file: File,
    /// The hashes of earlier runs.
    inherited: String,
}

impl PendingHashes {
    pub fn open(directory: &Path) -> io::Result<PendingHashes> {
        let path = directory.join("mirror.pending");
        let mut file = File::options().create(true).read(true).append(true).open(path)?;
        let mut contents = Vec::new();
        file.read_to_end(&mut contents)?;
        Ok(PendingHashes { file, inherited: String::from_utf8_lossy(&contents).into_owned() })
    }

    pub fn contains_hash(&self, hash: &str) -> bool {
        self.inherited.contains(hash)
    }

    pub fn add_hash(&mut self, hash: &str) -> io::Result<()> {
        writeln!(self.file, "{hash}")?;
        self.file.sync_data()
    }

    pub fn clear(&mut self) -> io::Result<()> {
        self.file.set_len(0)
    }
}
