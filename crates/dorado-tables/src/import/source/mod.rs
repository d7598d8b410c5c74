//! Opens a file, recognizes its format by its first bytes, and reads its rows as cells.

mod csv;
mod json;
mod parquet;

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::{bail, ensure};
use dorado_readings::Value;
use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::read::MultiGzDecoder;

use super::ImportOptions;

/// The maximum length of a row, and of the reading that it becomes.
pub const MAX_ROW_BYTES: usize = 1 << 20;
/// The start of a text file, in which its format and its header must be found.
const SAMPLE_BYTES: u64 = 256 << 10;

/// One column of one row.
#[derive(Clone)]
pub enum Cell<'a> {
    Missing,
    /// The text of a CSV cell.
    Untyped(&'a str),
    Typed(Value<'a>),
}

impl Cell<'_> {
    /// Returns the contents without surrounding whitespace.
    pub fn get_text(&self) -> &str {
        match self {
            Cell::Missing => "",
            Cell::Untyped(text) => text.trim(),
            Cell::Typed(value) => value.as_str().trim(),
        }
    }
}

/// Receives the rows of a file.
pub trait RowSink {
    fn set_separator(&mut self, _separator: u8) {}

    /// Called before the first row, and again whenever columns are added.
    fn set_headers(&mut self, headers: &[String]) -> anyhow::Result<()>;

    /// `cells` has one element for each header.
    fn accept_row(&mut self, number: u64, cells: &[Cell]) -> anyhow::Result<()>;

    fn reject_row(&mut self, number: u64, reason: String) -> anyhow::Result<()>;

    /// Returns true if it needs no more rows.
    fn is_finished(&self) -> bool {
        false
    }
}

pub fn read_rows(
    path: &Path,
    options: &ImportOptions,
    progress: Arc<AtomicU64>,
    sink: &mut dyn RowSink,
) -> anyhow::Result<()> {
    ensure!(path.metadata()?.is_file(), "not a regular file; an import may read its input twice");
    let mut file =
        BufReader::new(CountingReader { file: File::open(path)?, progress: progress.clone() });
    let bytes: Box<dyn Read> = match file.fill_buf()? {
        [b'P', b'A', b'R', b'1', ..] => {
            return parquet::read_rows(file.into_inner().file, options, &progress, sink);
        }
        [0x1f, 0x8b, ..] => Box::new(MultiGzDecoder::new(file)),
        [b'P', b'K', 3, 4, ..] | [0xd0, 0xcf, 0x11, 0xe0, ..] => {
            bail!("file is a spreadsheet or a ZIP archive: save it as CSV, or extract it")
        }
        _ => Box::new(file),
    };
    let text = (DecodeReaderBytesBuilder::new().encoding(options.encoding))
        .bom_override(true)
        .utf8_passthru(true)
        .strip_bom(true)
        .build(bytes);
    let mut text = LineFeedReader { text: text.chain(&b"\n"[..]), follows_return: false };
    let mut sample = Vec::new();
    (&mut text).take(SAMPLE_BYTES).read_to_end(&mut sample)?;
    ensure!(
        !sample.iter().take_while(|byte| **byte != b'\n').any(|byte| *byte == 0),
        "file is not CSV, JSON Lines or Parquet; for UTF-16 without a byte order mark, set --encoding"
    );
    let text = sample.as_slice().chain(text);
    match sample.trim_ascii_start() {
        [] => bail!("file is empty"),
        [b'{', ..] => json::read_rows(text, sink),
        [b'[', rest @ ..] if rest.trim_ascii_start().starts_with(b"{") => {
            bail!("file is a JSON array, expected one object on each line, as `jq -c '.[]'` writes")
        }
        _ => csv::read_rows(&sample, text, options, sink),
    }
}

fn create_encoding_error(line: u64) -> anyhow::Error {
    anyhow::anyhow!("line {line} is not UTF-8: set --encoding, such as windows-1252")
}

/// Ends every line with LF, so that lines are counted alike in every file.
struct LineFeedReader<R> {
    text: R,
    follows_return: bool,
}

impl<R: Read> Read for LineFeedReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let (length, mut kept_length) = (self.text.read(buffer)?, 0);
            if !self.follows_return && !buffer[..length].contains(&b'\r') {
                return Ok(length);
            }
            for index in 0..length {
                let byte = buffer[index];
                buffer[kept_length] = if byte == b'\r' { b'\n' } else { byte };
                kept_length += usize::from(!(self.follows_return && byte == b'\n'));
                self.follows_return = byte == b'\r';
            }
            if kept_length > 0 || length == 0 {
                return Ok(kept_length);
            }
        }
    }
}

struct CountingReader {
    file: File,
    progress: Arc<AtomicU64>,
}

impl Read for CountingReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file
            .read(buffer)
            .inspect(|length| _ = self.progress.fetch_add(*length as u64, Relaxed))
    }
}
