//! The log's queue of uncommitted frames, and the writer that commits them.
//!
//! Frames are written and synced one at a time and in order, so the durable batches are always a
//! prefix. Batches join the last frame until the writer takes it. Offsets are assigned when a
//! batch is queued, which lets its rows refer to fragments that are not written yet.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;

use crate::{
    File, LogPosition, Sequence, StoreError, StoreOptions,
    bad_sectors::is_device_error,
    error::{IoContext, Result, is_out_of_space},
    files::{FileId, Files, PAGE_BYTES},
    frame::{Frame, HEADER_BYTES, Header, compute_tag},
    last_page::{FILLER_BYTE, is_damage_evident},
};

/// The position at which the next frame starts.
#[derive(Clone, Copy, Default)]
pub struct LogTail {
    pub log_file_id: u64,
    pub offset: u64,
    pub previous_log_file_end: u32,
}

/// A log file that another program removed before a frame was committed to it.
#[derive(Clone, Copy)]
pub struct UnlinkedLogFile {
    pub id: u64,
    /// The last batch before that frame. No later one is reported as durable.
    pub last_confirmed_sequence: Sequence,
}

impl UnlinkedLogFile {
    pub fn to_error(self) -> StoreError {
        StoreError::Io(format!(
            "{} was removed or renamed while it was being written",
            FileId::LogFile(self.id)
        ))
    }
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
    /// Once this is set, maintenance saves the memtable and then fails the store.
    pub unlinked_log_file: Option<UnlinkedLogFile>,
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
            || self.tail.offset >= self.options.log_file_bytes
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

    /// Starts a new log file if the current one has at least `min_bytes`.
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
    /// The bytes from the start of the page of `tail` up to it.
    tail_page: Vec<u8>,
}

impl LogWriter {
    /// Opens the log file of `tail`, whose earlier bytes are intact.
    pub fn open(
        files: &Files,
        salt: u64,
        options: StoreOptions,
        tail: LogTail,
    ) -> Result<LogWriter> {
        let id = FileId::LogFile(tail.log_file_id);
        let length = tail.offset % PAGE_BYTES as u64;
        let tail_page = files.read_range(id, tail.offset - length, length)?;
        Ok(LogWriter { salt, options, file: files.open_file(id)?, file_bytes: 0, tail, tail_page })
    }

    /// Returns true if the current log file has been removed, replaced or renamed.
    pub fn is_file_unlinked(&self, files: &Files) -> Result<bool> {
        let id = FileId::LogFile(self.tail.log_file_id);
        Ok(self.file.is_unlinked().add_context("read the link count of", id)?
            || !files.file_system.has_file(&id.to_string()).add_context("look up", id)?)
    }

    /// Makes `frame` durable. Returns true if only a durable mark would reveal its corruption.
    pub fn commit_frame(&mut self, files: &Files, frame: &Frame) -> Result<bool> {
        let id = FileId::LogFile(frame.log_file_id);
        if frame.log_file_id != self.tail.log_file_id {
            // The trim only frees space, and a damaged log file must not prevent its successor.
            drop(self.trim_log_file());
            self.tail_page.clear();
            (self.file, self.file_bytes) = (files.create_file(id)?, 0);
            files.sync_directory()?;
        }
        let end = frame.offset + frame.get_length();
        let page_bytes = files.file_system.get_atomic_write_bytes();
        let extends_file = end + HEADER_BYTES > self.file_bytes;
        let mut contents = if end > frame.offset { frame.encode(self.salt) } else { Vec::new() };
        let is_evident = is_damage_evident(&self.tail_page, frame.offset, &contents, page_bytes);
        if end > frame.offset {
            if extends_file {
                // A sync that changes no file metadata is faster, so filler is written ahead,
                // unless frames are so large that few would benefit.
                let preallocation_bytes = self.options.get_preallocation_bytes();
                let should_preallocate = frame.get_length() < preallocation_bytes / 4
                    && !self.options.is_disk_nearly_full(files.get_available_bytes()?);
                let min_bytes = end + HEADER_BYTES;
                self.file_bytes =
                    min_bytes + if should_preallocate { preallocation_bytes } else { 0 };
                // No frame within one page then extends a preallocated file.
                let has_atomic_pages = page_bytes > HEADER_BYTES;
                if has_atomic_pages {
                    self.file_bytes = min_bytes.max(self.file_bytes - self.file_bytes % page_bytes);
                }
                let filler = if has_atomic_pages { FILLER_BYTE } else { 0 };
                contents.resize((self.file_bytes - frame.offset) as usize, filler);
            }
            self.write_at_tail(frame.offset, &contents).add_context("write", id)?;
            files.sync_file(id, &*self.file)?;
            let page_start = end - end % PAGE_BYTES as u64;
            self.tail_page.truncate(frame.offset.saturating_sub(page_start) as usize);
            let skipped_bytes = page_start.saturating_sub(frame.offset) as usize;
            self.tail_page.extend(&contents[skipped_bytes..frame.get_length() as usize]);
        }
        let Frame { log_file_id, previous_log_file_end, .. } = *frame;
        self.tail = LogTail { log_file_id, offset: end, previous_log_file_end };
        // The preallocation may have taken its space from the reserve.
        if files.reserve.is_disk_exhausted.load(Relaxed) && self.file_bytes > end + HEADER_BYTES {
            self.trim_log_file()?;
        }
        self.write_end_marker()?;
        Ok(extends_file || !is_evident)
    }

    /// Writes `data` at `offset`, where `tail_page` ends. To change a part of a page that is not cached,
    /// the kernel reads it, which fails in a bad sector. A write of whole pages replaces that sector.
    fn write_at_tail(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        match self.file.write_at(offset, data) {
            Err(error) if is_device_error(&error) => {
                let mut pages = [&self.tail_page, data].concat();
                pages.resize((pages.len() + HEADER_BYTES as usize).next_multiple_of(PAGE_BYTES), 0);
                self.file.write_at(offset - self.tail_page.len() as u64, &pages)
            }
            result => result,
        }
    }

    /// Requires everything below the tail to be durable. Recovery does not depend on the marker, so
    /// it needs no sync, and a full disk may prevent it.
    pub fn write_end_marker(&self) -> Result<()> {
        let LogTail { log_file_id, offset, previous_log_file_end } = self.tail;
        let marker = Header { previous_log_file_end, ..Header::default() };
        let marker = marker.encode(compute_tag(self.salt, log_file_id, offset));
        match self.write_at_tail(offset, &marker) {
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
