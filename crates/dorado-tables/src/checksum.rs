//! The checksum of a Parquet export.
//!
//! It is the BLAKE3 hash of the whole file, with [`PLACEHOLDER`] for its own digits. Page checksums
//! would leave out the footer, which has the names and the units.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom, Write},
};

use anyhow::{Context, ensure};

/// The key of the metadata that has the checksum.
pub const CHECKSUM_KEY: &str = "dorado.blake3";
pub const PLACEHOLDER: &str = "0000000000000000000000000000000000000000000000000000000000000000";
/// The length of the footer, and the magic number.
const TRAILER_BYTES: u64 = 8;

/// Hashes a file while it is written, and retains its footer until the hash is known.
pub struct ChecksumWriter<W> {
    output: W,
    hasher: blake3::Hasher,
    footer: Option<Vec<u8>>,
}

impl<W: Write> ChecksumWriter<W> {
    pub fn new(output: W) -> Self {
        ChecksumWriter { output, hasher: blake3::Hasher::new(), footer: None }
    }

    pub fn start_footer(&mut self) {
        self.footer = Some(Vec::new());
    }

    pub fn finish(mut self) -> anyhow::Result<()> {
        let mut footer = self.footer.unwrap_or_default();
        replace_last(&mut footer, PLACEHOLDER, &self.hasher.finalize().to_hex())?;
        Ok(self.output.write_all(&footer)?)
    }
}

impl<W: Write> Write for ChecksumWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.footer {
            Some(footer) => footer.extend_from_slice(bytes),
            None => self.output.write_all(bytes)?,
        }
        self.hasher.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

/// Fails unless `file` has the checksum `expected`, which its metadata states.
pub fn verify_checksum(mut file: &File, expected: &str) -> anyhow::Result<()> {
    let trailer_offset = file.seek(SeekFrom::End(-(TRAILER_BYTES as i64)))?;
    let mut footer_length = [0; 4];
    file.read_exact(&mut footer_length)?;
    let footer_offset = trailer_offset.saturating_sub(u32::from_le_bytes(footer_length).into());
    let (mut hasher, mut footer) = (blake3::Hasher::new(), Vec::new());
    file.rewind()?;
    hasher.update_reader(file.take(footer_offset))?;
    file.read_to_end(&mut footer)?;
    replace_last(&mut footer, expected, PLACEHOLDER)?;
    let actual = hasher.update(&footer).finalize().to_hex();
    ensure!(*actual == *expected, "its checksum is {actual}, expected {expected}");
    Ok(())
}

fn replace_last(footer: &mut [u8], old: &str, new: &str) -> anyhow::Result<()> {
    let offset = footer.windows(new.len()).rposition(|window| window == old.as_bytes());
    let offset = offset.context("the checksum in its footer is malformed")?;
    footer[offset..][..new.len()].copy_from_slice(new.as_bytes());
    Ok(())
}
