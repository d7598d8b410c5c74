//! Reads the log, and tells a torn tail from corruption.
//!
//! Only the last frame of the last log file can be torn, and then no valid header follows it. Any
//! other invalid frame is damage. Fragment data is verified only in a frame that may be torn:
//! elsewhere a corrupt fragment is merely a missing one.

use std::collections::BTreeMap;

use crate::{
    StoreError,
    codec::{Reader, compute_checksum},
    error::Result,
    files::{FileId, Files},
    frame::{HEADER_BYTES, Header, Record, compute_tag},
    last_page::is_frame_damaged,
    log::LogTail,
    manifest::Manifest,
};

/// Receives the records of the log in order.
pub type RecordVisitor<'a> = dyn FnMut(Record) -> Result<()> + 'a;

/// Replays the log files after the checkpoint, and returns the tail and extent of the last one.
pub fn replay_log(
    files: &Files,
    manifest: &Manifest,
    log_files: &BTreeMap<u64, u64>,
    visit: &mut RecordVisitor,
) -> Result<(LogTail, LogFileExtent)> {
    let first_id = manifest.checkpoint.first_log_file_id;
    let last_id = log_files.keys().fold(first_id, |last_id, id| last_id.max(*id));
    let mut tail = LogTail::default();
    let mut extent = LogFileExtent::default();
    let mut has_damaged_frame = false;
    let page_bytes = files.file_system.get_atomic_write_bytes();
    for id in first_id..=last_id {
        let file_id = FileId::LogFile(id);
        let length = *log_files
            .get(&id)
            .ok_or_else(|| StoreError::Damaged(format!("{file_id} is missing")))?;
        let log_file = LogFile { files, salt: manifest.salt, id, length, is_last: id == last_id };
        let previous_log_file_end = extent.end as u32;
        extent = log_file.replay_frames(visit)?;
        if let Some(expected_end) = extent.previous_log_file_end
            && id > first_id
            && expected_end != previous_log_file_end
        {
            return Err(StoreError::Damaged(format!(
                "{} is intact up to offset {previous_log_file_end}, expected {expected_end}",
                FileId::LogFile(id - 1)
            )));
        }
        tail = LogTail { log_file_id: id, offset: extent.end, previous_log_file_end };
        // The first header of this file confirms the end of the previous one.
        has_damaged_frame &= extent.previous_log_file_end.is_none();
        let tag = compute_tag(manifest.salt, id, extent.end);
        has_damaged_frame |= is_frame_damaged(&extent.rest, extent.end, tag, page_bytes);
    }
    Ok((tail, LogFileExtent { has_damaged_frame, ..extent }))
}

/// Returns the id of the log file after which the next one is missing, or does not continue it.
pub fn find_last_contiguous_log_file(
    files: &Files,
    manifest: &Manifest,
    log_files: &BTreeMap<u64, u64>,
) -> Result<u64> {
    let first_id = manifest.checkpoint.first_log_file_id;
    let (mut last_id, mut last_end) = (first_id, None);
    for (id, &length) in (first_id..).map_while(|id| Some((id, log_files.get(&id)?))) {
        let log_file = LogFile { files, salt: manifest.salt, id, length, is_last: false };
        let extent = log_file.replay_frames(&mut |_| Ok(()))?;
        if last_end.zip(extent.previous_log_file_end).is_some_and(|(end, expected)| end != expected)
        {
            break;
        }
        (last_id, last_end) = (id, Some(extent.end as u32));
    }
    Ok(last_id)
}

/// Replays every intact frame in the `contents` of a damaged log file.
pub fn replay_intact_frames(
    contents: &[u8],
    salt: u64,
    log_file_id: u64,
    visit: &mut RecordVisitor,
) -> Result<()> {
    let find_frame = |offset: usize| {
        let header =
            Header::decode(&contents[offset..], compute_tag(salt, log_file_id, offset as u64))?;
        let end = offset + header.get_frame_bytes() as usize;
        let records = contents.get(end - header.record_bytes as usize..end)?;
        (compute_checksum(records) == header.record_checksum).then_some((offset, records, end))
    };
    let mut start = 0;
    while let Some((offset, records, end)) = (start..contents.len()).find_map(find_frame) {
        visit_records(records, log_file_id, offset as u64, visit)?;
        start = end;
    }
    Ok(())
}

/// Visits the `records` of the frame at `offset`, which have passed their checksum.
fn visit_records(
    records: &[u8],
    log_file_id: u64,
    offset: u64,
    visit: &mut RecordVisitor,
) -> Result<()> {
    let mut reader = Reader(records);
    while !reader.0.is_empty() {
        visit(Record::decode(&mut reader).ok_or_else(|| {
            let id = FileId::LogFile(log_file_id);
            StoreError::UnknownFormat(format!(
                "the frame at offset {offset} of {id} does not decode"
            ))
        })?)?;
    }
    Ok(())
}

/// A log file to replay.
struct LogFile<'a> {
    files: &'a Files,
    salt: u64,
    id: u64,
    length: u64,
    is_last: bool,
}

/// The extent of the intact frames of a log file.
#[derive(Default)]
pub struct LogFileExtent {
    /// The verified bytes of the frame before `end`, unless a later header proves it durable.
    pub unsynced_frame: Vec<u8>,
    pub end: u64,
    pub has_end_marker: bool,
    /// The bytes from `end` to the end of the file.
    rest: Vec<u8>,
    /// True if a frame that may have been reported as durable is invalid, and no header follows it.
    pub has_damaged_frame: bool,
    /// From the first header, if that is intact.
    pub previous_log_file_end: Option<u32>,
}

impl LogFile<'_> {
    fn replay_frames(&self, visit: &mut RecordVisitor) -> Result<LogFileExtent> {
        let mut next_header = self.read_header(0)?;
        let previous_log_file_end = next_header.map(|header| header.previous_log_file_end);
        let mut extent = LogFileExtent { previous_log_file_end, ..LogFileExtent::default() };
        while let Some(header) = next_header {
            extent.has_end_marker = header.is_end_marker();
            let offset = extent.end;
            let end = extent.end + header.get_frame_bytes();
            if extent.has_end_marker || end > self.length {
                break;
            }
            next_header = self.read_header(end)?;
            let record_bytes = u64::from(header.record_bytes);
            let records = self.read_range(end - record_bytes, record_bytes)?;
            if compute_checksum(&records) != header.record_checksum {
                break;
            }
            if self.is_last && next_header.is_none() {
                let data = self.read_range(offset + HEADER_BYTES, header.data_bytes.into())?;
                if compute_checksum(&data) != header.data_checksum {
                    break;
                }
                let encoded_header = header.encode(compute_tag(self.salt, self.id, offset));
                extent.unsynced_frame = [&encoded_header[..], &data, &records].concat();
            }
            visit_records(&records, self.id, offset, visit)?;
            extent.end = end;
        }
        let rest = self.read_range(extent.end, self.length - extent.end)?;
        let is_header_at = |index: usize| {
            let tag = compute_tag(self.salt, self.id, extent.end + index as u64);
            Header::decode(&rest[index..], tag).is_some()
        };
        if (1..rest.len()).any(is_header_at) {
            return Err(self.describe_damage(extent.end));
        }
        Ok(LogFileExtent { rest, ..extent })
    }

    fn read_range(&self, offset: u64, length: u64) -> Result<Vec<u8>> {
        self.files.read_range(FileId::LogFile(self.id), offset, length)
    }

    fn read_header(&self, offset: u64) -> Result<Option<Header>> {
        let data = self.read_range(offset, HEADER_BYTES.min(self.length - offset))?;
        Ok(Header::decode(&data, compute_tag(self.salt, self.id, offset)))
    }

    fn describe_damage(&self, offset: u64) -> StoreError {
        let id = FileId::LogFile(self.id);
        StoreError::Damaged(format!("the frame at offset {offset} of {id} fails its checksum"))
    }
}
