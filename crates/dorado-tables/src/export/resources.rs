//! The threads, the temporary space and the output that an export may use.

use std::io::{self, Read, Seek, Write};

use tempfile::SpooledTempFile;

/// Enough to keep up with one scan.
const DEFAULT_THREAD_COUNT: usize = 6;
/// A table of up to this length needs no temporary file.
const MAX_MEMORY_SPOOL_BYTES: usize = 4 << 20;

/// What an export may use.
#[derive(Clone, Copy, Debug)]
pub enum Resources {
    /// Several threads, and a temporary file of any length.
    Unlimited,
    /// Only the caller's thread, and no file.
    InMemory {
        /// The limit of the table, and of the blocks that wait for its columns. Beyond it the export
        /// fails.
        max_bytes: usize,
    },
}

impl Resources {
    pub(super) fn get_thread_count(self) -> usize {
        match self {
            Resources::Unlimited => DEFAULT_THREAD_COUNT,
            Resources::InMemory { .. } => 0,
        }
    }

    pub(super) fn limit_writer<W>(self, inner: W) -> LimitedWriter<W> {
        let max_bytes = match self {
            Resources::Unlimited => usize::MAX,
            Resources::InMemory { max_bytes } => max_bytes,
        };
        LimitedWriter { inner, byte_count: 0, max_bytes }
    }

    pub(super) fn create_spool(self) -> Spool {
        Spool(self.limit_writer(SpooledTempFile::new(match self {
            Resources::Unlimited => MAX_MEMORY_SPOOL_BYTES,
            Resources::InMemory { .. } => usize::MAX,
        })))
    }
}

/// The blocks that wait for the columns of their table.
pub struct Spool(LimitedWriter<SpooledTempFile>);

impl Spool {
    pub fn append_bytes(&mut self, bytes: &[u8]) -> anyhow::Result<()> {
        self.0.write_all(bytes).map_err(|error| match error.kind() {
            io::ErrorKind::Other => error.into(),
            _ => anyhow::Error::from(error).context("cannot write a temporary file in TMPDIR"),
        })
    }

    pub fn get_length(&self) -> usize {
        self.0.byte_count
    }

    /// Returns a reader of all bytes.
    pub fn into_reader(mut self) -> io::Result<impl Read> {
        self.0.inner.rewind()?;
        Ok(self.0.inner)
    }
}

pub struct LimitedWriter<W> {
    inner: W,
    byte_count: usize,
    max_bytes: usize,
}

impl<W: Write> Write for LimitedWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if bytes.len() > self.max_bytes - self.byte_count {
            return Err(io::Error::other(format!("table has more than {} bytes", self.max_bytes)));
        }
        self.inner.write(bytes).inspect(|length| self.byte_count += length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}
