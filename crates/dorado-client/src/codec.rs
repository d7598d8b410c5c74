//! The two stream formats of scans and batches: JSON lines, and binary frames.
//!
//! A frame is a big-endian u32 header length, a big-endian u32 value length, a JSON header and the
//! value. The encoders append to the caller's buffer and allocate nothing else.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::Serialize;

use crate::{BatchCondition, BatchWrite, ScanSummary};

/// Bytes of the two lengths that start a frame.
const FRAME_PREFIX_BYTES: usize = 8;

/// How a sequence of records or writes is encoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamFormat {
    /// One JSON object on each line, with values in base64.
    JsonLines,
    /// Length-prefixed frames, with values as they are.
    Frames,
}

/// A borrowed record of a scan.
#[derive(Clone, Copy, Debug)]
pub struct RecordView<'a> {
    /// The key.
    pub key: &'a str,
    /// The version. It is written without escaping, as versions are hexadecimal.
    pub version: &'a str,
    /// Length of the value in bytes.
    pub size: u32,
    /// The value, or `None` in a scan of keys only.
    pub value: Option<&'a [u8]>,
}

/// One decoded frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// A JSON object.
    pub header: Bytes,
    /// The value.
    pub value: Bytes,
}

impl StreamFormat {
    /// Returns the name of the format in `Accept` and `Content-Type`.
    pub const fn get_media_type(self) -> &'static str {
        match self {
            StreamFormat::JsonLines => "application/x-ndjson",
            StreamFormat::Frames => "application/x-dorado-frames",
        }
    }

    /// Appends one record of a scan.
    pub fn append_record(self, output: &mut Vec<u8>, record: RecordView<'_>) {
        self.append_item(output, record.value, |output| append_record_fields(output, record));
    }

    /// Appends the summary of a scan.
    pub fn append_summary(self, output: &mut Vec<u8>, summary: &ScanSummary) {
        self.append_item(output, None, |output| {
            append_json(output, summary);
            output.pop();
        });
    }

    /// Appends one write of a batch.
    pub fn append_write(self, output: &mut Vec<u8>, write: &BatchWrite) {
        self.append_conditional_write(output, write, None);
    }

    /// Appends one write of a batch, with its `condition` if it has one.
    pub fn append_conditional_write(
        self,
        output: &mut Vec<u8>,
        write: &BatchWrite,
        condition: Option<&BatchCondition>,
    ) {
        self.append_item(output, write.value.as_deref(), |output| {
            output.extend_from_slice(b"{\"key\":");
            append_json(output, &write.key);
            if let Some((name, value)) = condition.map(BatchCondition::get_field) {
                output.push(b',');
                append_string(output, name);
                output.push(b':');
                append_string(output, value);
            }
            if write.value.is_none() {
                output.extend_from_slice(b",\"delete\":true");
            }
        });
    }

    /// Appends one line or frame. `append_fields` appends a JSON object without its closing brace.
    fn append_item(
        self,
        output: &mut Vec<u8>,
        value: Option<&[u8]>,
        append_fields: impl FnOnce(&mut Vec<u8>),
    ) {
        match self {
            StreamFormat::JsonLines => {
                append_fields(output);
                if let Some(value) = value {
                    output.extend_from_slice(b",\"value\":\"");
                    base64_simd::STANDARD.encode_append(value, output);
                    output.push(b'"');
                }
                output.extend_from_slice(b"}\n");
            }
            StreamFormat::Frames => {
                let value = value.unwrap_or_default();
                append_header(output, value.len(), append_fields);
                output.extend_from_slice(value);
            }
        }
    }
}

/// Appends the frame of a record of a scan up to its value, which the caller must send next.
pub fn append_frame_header(output: &mut Vec<u8>, record: RecordView<'_>) {
    let value_length = record.value.map_or(0, <[u8]>::len);
    append_header(output, value_length, |output| append_record_fields(output, record));
}

fn append_header(
    output: &mut Vec<u8>,
    value_length: usize,
    append_fields: impl FnOnce(&mut Vec<u8>),
) {
    let frame_offset = output.len();
    output.extend_from_slice(&[0; FRAME_PREFIX_BYTES]);
    append_fields(output);
    output.push(b'}');
    let (mut prefix, header) = output[frame_offset..].split_at_mut(FRAME_PREFIX_BYTES);
    prefix.put_u32(header.len() as u32);
    prefix.put_u32(value_length as u32);
}

fn append_record_fields(output: &mut Vec<u8>, record: RecordView<'_>) {
    output.extend_from_slice(b"{\"key\":");
    append_string(output, record.key);
    output.extend_from_slice(b",\"version\":\"");
    output.extend_from_slice(record.version.as_bytes());
    output.extend_from_slice(b"\",\"size\":");
    output.extend_from_slice(itoa::Buffer::new().format(record.size).as_bytes());
}

/// Appends `text` as JSON. Few keys need an escape, and the check for one is vectorized.
fn append_string(output: &mut Vec<u8>, text: &str) {
    let needs_escape = |byte: u8| (byte < b' ') | (byte == b'"') | (byte == b'\\');
    if text.bytes().fold(false, |found, byte| found | needs_escape(byte)) {
        return append_json(output, text);
    }
    output.push(b'"');
    output.extend_from_slice(text.as_bytes());
    output.push(b'"');
}

fn append_json(output: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    serde_json::to_writer(output, value).expect("strings and structs serialize into a Vec");
}

/// Removes the first frame from `buffer`, or returns `None` if `buffer` has only a part of it.
pub fn split_frame(buffer: &mut BytesMut) -> Option<Frame> {
    let mut prefix = buffer.get(..FRAME_PREFIX_BYTES)?;
    let (header_length, value_length) = (prefix.get_u32() as usize, prefix.get_u32() as usize);
    if buffer.len() - FRAME_PREFIX_BYTES < header_length.saturating_add(value_length) {
        return None;
    }
    buffer.advance(FRAME_PREFIX_BYTES);
    let header = buffer.split_to(header_length).freeze();
    Some(Frame { header, value: buffer.split_to(value_length).freeze() })
}

/// Serializes bytes as a base64 string.
pub(crate) mod base64_field {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&base64_simd::STANDARD.encode_to_string(bytes))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
        base64_simd::STANDARD
            .decode_to_vec(String::deserialize(deserializer)?)
            .map_err(|_| D::Error::custom("string is not valid base64"))
    }
}
