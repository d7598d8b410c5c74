//! The format of the log.
//!
//! A log file is a sequence of frames, one per group commit: a header, the data of large fragments,
//! and records. A header with both lengths zero is an end marker. It is written after each sync,
//! and the next frame overwrites it. No header is written before everything below its offset is
//! durable, so a valid header proves that an invalid frame below it is corrupt rather than torn.

use bytes::Bytes;

use crate::{
    Sequence,
    codec::{Reader, append_checksum, compute_checksum, verify_checksum, write_slice},
};

pub const HEADER_BYTES: u64 = 32;

/// Identifies a header by its position. The store's random `salt` keeps stored values from
/// imitating a header.
pub fn compute_tag(salt: u64, log_file_id: u64, offset: u64) -> [u8; 8] {
    (salt ^ (log_file_id << 32).wrapping_add(offset)).to_le_bytes()
}

#[derive(Clone, Copy, Default)]
pub struct Header {
    pub data_bytes: u32,
    pub record_bytes: u32,
    pub data_checksum: u32,
    pub record_checksum: u32,
    /// The end of the last frame of the previous log file, which exposes a gap between log files.
    pub previous_log_file_end: u32,
}

impl Header {
    pub fn encode(&self, tag: [u8; 8]) -> Vec<u8> {
        let mut output = tag.to_vec();
        let Header { data_bytes, record_bytes, data_checksum, record_checksum, .. } = *self;
        let fields =
            [data_bytes, record_bytes, data_checksum, record_checksum, self.previous_log_file_end];
        output.extend(fields.into_iter().flat_map(u32::to_le_bytes));
        append_checksum(&mut output);
        output
    }

    /// Returns the header at the start of `data`, if it is intact and has this `tag`.
    pub fn decode(data: &[u8], tag: [u8; 8]) -> Option<Header> {
        let header = data.get(..HEADER_BYTES as usize).filter(|data| data.starts_with(&tag))?;
        let mut reader = Reader(&verify_checksum(header)?[tag.len()..]);
        let mut read_field = || reader.read_array().map(u32::from_le_bytes);
        Some(Header {
            data_bytes: read_field()?,
            record_bytes: read_field()?,
            data_checksum: read_field()?,
            record_checksum: read_field()?,
            previous_log_file_end: read_field()?,
        })
    }

    /// Returns the salt for which `data` starts with an intact header at `offset` of this log file.
    pub fn recover_salt(data: &[u8], log_file_id: u64, offset: u64) -> Option<u64> {
        let tag = *data.first_chunk()?;
        let salt = u64::from_le_bytes(compute_tag(u64::from_le_bytes(tag), log_file_id, offset));
        Header::decode(data, tag).map(|_| salt)
    }

    pub fn is_end_marker(&self) -> bool {
        self.record_bytes == 0
    }

    pub fn get_frame_bytes(&self) -> u64 {
        HEADER_BYTES + u64::from(self.data_bytes) + u64::from(self.record_bytes)
    }
}

/// One change in a frame.
pub enum Record<'a> {
    Row { key: &'a [u8], body: &'a [u8] },
    Metadata { name: &'a [u8], value: Option<&'a [u8]> },
}

impl<'a> Record<'a> {
    pub fn append_to(&self, output: &mut Vec<u8>) {
        let (kind, key, value) = match *self {
            Record::Row { key, body } => (0, key, body),
            Record::Metadata { name, value: Some(value) } => (1, name, value),
            Record::Metadata { name, value: None } => (2, name, &[][..]),
        };
        output.push(kind);
        write_slice(output, key);
        write_slice(output, value);
    }

    pub fn decode(reader: &mut Reader<'a>) -> Option<Record<'a>> {
        match (reader.read_byte()?, reader.read_slice()?, reader.read_slice()?) {
            (0, key, body) => Some(Record::Row { key, body }),
            (1, name, value) => Some(Record::Metadata { name, value: Some(value) }),
            (2, name, []) => Some(Record::Metadata { name, value: None }),
            _ => None,
        }
    }
}

/// The batches of one group commit. A frame without records writes only an end marker.
#[derive(Default)]
pub struct Frame {
    pub log_file_id: u64,
    pub offset: u64,
    pub previous_log_file_end: u32,
    pub fragments: Vec<Bytes>,
    pub data_bytes: u64,
    pub records: Vec<u8>,
    pub last_sequence: Sequence,
}

impl Frame {
    pub fn get_end(&self) -> crate::LogPosition {
        crate::LogPosition {
            log_file_id: self.log_file_id,
            offset: self.offset + self.get_length(),
        }
    }

    pub fn get_length(&self) -> u64 {
        let content_bytes = self.data_bytes + self.records.len() as u64;
        if content_bytes == 0 { 0 } else { HEADER_BYTES + content_bytes }
    }

    pub fn encode(&self, salt: u64) -> Vec<u8> {
        let mut output = Vec::with_capacity((self.get_length() + HEADER_BYTES) as usize);
        output.resize(HEADER_BYTES as usize, 0);
        self.fragments.iter().for_each(|data| output.extend_from_slice(data));
        let header = Header {
            data_bytes: self.data_bytes as u32,
            record_bytes: self.records.len() as u32,
            data_checksum: compute_checksum(&output[HEADER_BYTES as usize..]),
            record_checksum: compute_checksum(&self.records),
            previous_log_file_end: self.previous_log_file_end,
        };
        let tag = compute_tag(salt, self.log_file_id, self.offset);
        output[..HEADER_BYTES as usize].copy_from_slice(&header.encode(tag));
        output.extend_from_slice(&self.records);
        output
    }
}
