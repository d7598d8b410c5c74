//! Passes text to the CSV parser a line at a time, so that an open quote ends with its comment, and
//! is noticed at the end of the file.

use std::io::{self, BufRead, Read};

use crate::import::source::{MAX_ROW_BYTES, is_comment};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct LineSource<R> {
    text: R,
    line: io::Cursor<Vec<u8>>,
    line_count: u64,
    pub record: RecordState,
}

/// What has been passed to the parser for its current record.
#[derive(Default)]
pub struct RecordState {
    pub first_line: u64,
    pub byte_count: usize,
    /// True if the file has ended inside a quoted cell.
    pub is_truncated: bool,
    /// True if its first line starts with a comment marker.
    pub is_comment: bool,
}

impl<R: BufRead> LineSource<R> {
    pub fn new(text: R) -> Self {
        LineSource { text, line: Default::default(), line_count: 0, record: RecordState::default() }
    }

    fn load_line(&mut self) -> io::Result<()> {
        self.line.set_position(0);
        let (line, record) = (self.line.get_mut(), &mut self.record);
        line.clear();
        // The parser asks for a second line of a record only inside quotes.
        if record.is_comment {
            line.extend(b"\"\n");
            return Ok(());
        }
        let limit = MAX_ROW_BYTES + 1 - record.byte_count;
        (&mut self.text).take(limit as u64).read_until(b'\n', line)?;
        self.line_count += 1;
        if record.byte_count == 0 {
            remove_byte_order_mark(line);
            if line == b"\n" {
                return Ok(());
            }
            record.first_line = self.line_count;
            record.is_comment = line.first().is_some_and(|byte| !byte.is_ascii_alphanumeric())
                && is_comment(&String::from_utf8_lossy(line));
        }
        record.byte_count += line.len();
        record.is_truncated = line.is_empty();
        Ok(())
    }
}

/// Removes the mark with which each part of a concatenated file may start.
pub fn remove_byte_order_mark(line: &mut Vec<u8>) {
    if line.starts_with(BYTE_ORDER_MARK) {
        line.drain(..BYTE_ORDER_MARK.len());
    }
}

impl<R: BufRead> Read for LineSource<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.line.fill_buf()?.is_empty() {
            self.load_line()?;
        }
        self.line.read(buffer)
    }
}
