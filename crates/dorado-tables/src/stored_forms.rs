//! The bytes of the readings in a Parquet export that are not the canonical encoding of their fields.
//!
//! Only the same bytes have the hash by which an import recognizes an unavailable value. They lie
//! between the last row group and the footer, where other programs do not look. Each row has a length,
//! which is 0 for a canonical one, and its bytes. Each row group's are one Zstandard frame.

use std::{
    fs::File,
    io::{self, BufReader, Read, Seek, SeekFrom},
};

use anyhow::Context;

/// The key of the metadata that has their offset and length, separated by a comma.
pub const STORED_FORMS_KEY: &str = "dorado.stored_forms";

/// Appends the record of one row to `block`.
pub fn append_stored_form(block: &mut Vec<u8>, stored: &[u8]) {
    block.extend((stored.len() as u32).to_le_bytes());
    block.extend(stored);
}

pub fn compress_block(block: &[u8]) -> io::Result<Vec<u8>> {
    zstd::encode_all(block, zstd::DEFAULT_COMPRESSION_LEVEL)
}

pub struct StoredFormReader(Box<dyn Read>);

impl StoredFormReader {
    /// `location` is the value of [`STORED_FORMS_KEY`].
    pub fn new(mut file: File, location: &str) -> anyhow::Result<StoredFormReader> {
        let (offset, length) =
            location.split_once(',').with_context(|| format!("{STORED_FORMS_KEY} is malformed"))?;
        file.seek(SeekFrom::Start(offset.parse()?))?;
        let decoder = zstd::Decoder::new(file.take(length.parse()?))?;
        Ok(StoredFormReader(Box::new(BufReader::new(decoder))))
    }

    /// Returns the bytes of the next row, unless they are canonical.
    pub fn read_stored_form(&mut self) -> io::Result<Option<Vec<u8>>> {
        let (mut length, mut stored) = ([0; 4], Vec::new());
        self.0.read_exact(&mut length)?;
        let length = u32::from_le_bytes(length);
        match (&mut self.0).take(length.into()).read_to_end(&mut stored)? == length as usize {
            true => Ok((length > 0).then_some(stored)),
            false => Err(io::ErrorKind::UnexpectedEof.into()),
        }
    }
}
