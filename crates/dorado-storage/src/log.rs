//! The log's queue of uncommitted frames, and the writer that commits them.
//!
//! Frames are written and synced one at a time and in order, so the durable batches are always a
//! prefix. Batches join the last frame until the writer takes it. Offsets are assigned when a
//! batch is queued, which lets its rows refer to fragments that are not written yet.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;

use crate::{
    File, LogPosition, Sequence, StoreOptions,
    error::{IoContext, Result, is_out_of_space},
    files::{FileId, Files},
    frame::{Frame, HEADER_BYTES, Header, compute_tag},
};

/// The position at which the next frame starts.
#[derive(Clone, Copy, Default)]
pub struct LogTail {
    pub log_file_id: u64,
    pub offset: u64,
    pub previous_log_file_end: u32,
}

#[derive(Default)]
pub struct LogQueue {
    /// The end of the last queued frame.
    tail: LogTail,
    frames: VecDeque<Frame>,
    /// Large fragments of uncommitted frames, by log file id and offset.
    unwritten_fragments: BTreeMap<(u64, u64), Bytes>,
    /// The length of each log file before the current one.
    pub sealed_log_files: BTreeMap<u64, u64>,
    /// The disk space of `sealed_log_files`.
    sealed_bytes: u64,
    options: StoreOptions,
    pub unwritten_bytes: u64,
    pub last_sequence: Sequence,
    pub durable_sequence: Sequence,
    pub durable_position: LogPosition,
    /// Callers are not told that later batches are durable, until maintenance has caught up.
    pub stall_sequence: Option<Sequence>,
    /// The first log file that has changes of the current memtable.
    pub memtable_log_file_id: u64,
}

impl LogQueue {
    pub fn new(
        tail: LogTail,
        sealed_log_files: BTreeMap<u64, u64>,
        memtable_log_file_id: u64,
        options: StoreOptions,
    ) -> LogQueue {
        let lengths = sealed_log_files.values();
        let sealed_bytes = lengths.map(|&length| options.get_allocated_bytes(length)).sum();
        LogQueue {
            tail,
            durable_position: LogPosition { log_file_id: tail.log_file_id, offset: tail.offset },
            sealed_log_files,
            sealed_bytes,
            options,
            memtable_log_file_id,
            ..LogQueue::default()
        }
    }

    /// Returns the size of all log files once the queue is written, without preallocation.
    pub fn get_total_bytes(&self) -> u64 {
        self.sealed_bytes + self.tail.offset + HEADER_BYTES
    }

    /// Returns the length of a log file once the queue is written, or 0 if it does not exist.
    pub fn get_log_file_bytes(&self, log_file_id: u64) -> u64 {
        let tail_bytes = if log_file_id == self.tail.log_file_id { self.tail.offset } else { 0 };
        self.sealed_log_files.get(&log_file_id).copied().unwrap_or(tail_bytes)
    }

    pub fn has_memtable_filled_log_file(&self) -> bool {
        self.tail.log_file_id > self.memtable_log_file_id
    }

    /// Returns the log file id and offset of the first large fragment of the next batch.
    pub fn get_next_data_position(&self) -> (u64, u64) {
        let start = self.frames.back().map_or(self.tail.offset, |x| x.offset + x.data_bytes);
        (self.tail.log_file_id, start + HEADER_BYTES)
    }

    /// Queues a batch, and returns its sequence.
    pub fn append_batch(&mut self, fragments: Vec<Bytes>, records: &[u8]) -> Sequence {
        if self.frames.is_empty() {
            self.start_frame();
        }
        let frame = self.frames.back_mut().expect("a frame was just started");
        for data in fragments {
            let offset = frame.offset + HEADER_BYTES + frame.data_bytes;
            self.unwritten_fragments.insert((frame.log_file_id, offset), data.clone());
            frame.data_bytes += data.len() as u64;
            frame.fragments.push(data);
        }
        frame.records.extend_from_slice(records);
        self.last_sequence += 1;
        frame.last_sequence = self.last_sequence;
        let end = frame.offset + frame.get_length();
        self.unwritten_bytes += end - self.tail.offset;
        self.tail.offset = end;
        self.last_sequence
    }

    fn start_frame(&mut self) {
        let LogTail { log_file_id, offset, previous_log_file_end } = self.tail;
        let last_sequence = self.last_sequence;
        let frame =
            Frame { log_file_id, offset, previous_log_file_end, last_sequence, ..Frame::default() };
        self.frames.push_back(frame);
    }

    /// Starts a new log file if the current one has at least `min_bytes`, which must be positive.
    /// Returns the id of the current log file.
    pub fn rotate_log_file(&mut self, min_bytes: u64) -> u64 {
        let LogTail { log_file_id, offset, .. } = self.tail;
        if offset >= min_bytes {
            self.sealed_log_files.insert(log_file_id, offset + HEADER_BYTES);
            self.sealed_bytes += self.options.get_allocated_bytes(offset + HEADER_BYTES);
            let previous_log_file_end = offset as u32;
            self.tail = LogTail { log_file_id: log_file_id + 1, offset: 0, previous_log_file_end };
            self.start_frame();
        }
        self.tail.log_file_id
    }

    pub fn remove_log_file(&mut self, log_file_id: u64) {
        let length = self.sealed_log_files.remove(&log_file_id).unwrap_or(0);
        self.sealed_bytes -= self.options.get_allocated_bytes(length);
    }

    pub fn find_unwritten_fragment(&self, log_file_id: u64, offset: u64) -> Option<Bytes> {
        self.unwritten_fragments.get(&(log_file_id, offset)).cloned()
    }

    pub fn take_frame(&mut self) -> Option<Frame> {
        self.frames.pop_front()
    }

    pub fn mark_durable(&mut self, frame: &Frame) {
        let end = frame.get_end();
        self.unwritten_fragments =
            self.unwritten_fragments.split_off(&(end.log_file_id, end.offset));
        self.durable_position = end;
        self.unwritten_bytes -= frame.get_length();
        self.durable_sequence = frame.last_sequence;
    }
}

/// Writes frames to the current log file.
pub struct LogWriter {
    pub salt: u64,
    pub options: StoreOptions,
    pub file: Arc<dyn File>,
    pub file_bytes: u64,
    /// The end of the last written frame.
    pub tail: LogTail,
}

impl LogWriter {
    /// Makes `frame` durable.
    pub fn commit_frame(&mut self, files: &Files, frame: &Frame) -> Result<()> {
        let id = FileId::LogFile(frame.log_file_id);
        if frame.log_file_id != self.tail.log_file_id {
            self.trim_log_file()?;
            (self.file, self.file_bytes) = (files.create_file(id)?, 0);
            files.sync_directory()?;
        }
        let end = frame.offset + frame.get_length();
        if end > frame.offset {
            let mut contents = frame.encode(self.salt);
            if end + HEADER_BYTES > self.file_bytes {
                // A sync that changes no file metadata is faster, so zeros are written ahead,
                // unless frames are so large that few would benefit.
                let preallocation_bytes = self.options.get_preallocation_bytes();
                let should_preallocate = frame.get_length() < preallocation_bytes / 4
                    && !self.options.is_disk_nearly_full(files.get_available_bytes()?);
                let zero_bytes =
                    HEADER_BYTES + if should_preallocate { preallocation_bytes } else { 0 };
                contents.resize(contents.len() + zero_bytes as usize, 0);
                self.file_bytes = end + zero_bytes;
            }
            self.file.write_at(frame.offset, &contents).add_context("write", id)?;
            files.sync_file(id, &*self.file)?;
        }
        let Frame { log_file_id, previous_log_file_end, .. } = *frame;
        self.tail = LogTail { log_file_id, offset: end, previous_log_file_end };
        self.write_end_marker()
    }

    /// Requires everything below the tail to be durable. Recovery does not depend on the marker, so
    /// it needs no sync, and a full disk may prevent it.
    pub fn write_end_marker(&self) -> Result<()> {
        let LogTail { log_file_id, offset, previous_log_file_end } = self.tail;
        let marker = Header { previous_log_file_end, ..Header::default() };
        let marker = marker.encode(compute_tag(self.salt, log_file_id, offset));
        match self.file.write_at(offset, &marker) {
            Err(error) if is_out_of_space(&error) => Ok(()),
            result => result.add_context("write", FileId::LogFile(log_file_id)),
        }
    }

    /// Removes everything after the end marker.
    pub fn trim_log_file(&mut self) -> Result<()> {
        let id = FileId::LogFile(self.tail.log_file_id);
        let length = self.file.get_length().add_context("read", id)?;
        self.file_bytes = length.min(self.tail.offset + HEADER_BYTES);
        self.file.set_length(self.file_bytes).add_context("truncate", id)
    }
}
