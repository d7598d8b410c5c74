//! Opens a file, recognizes its format by its first bytes, and reads its rows as cells.

mod csv;
pub mod json;
mod parquet;
mod text;
mod weewx;

use std::{
    borrow::Cow,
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

pub use self::parquet::{is_parquet_export, open_stored_forms};
use super::ImportOptions;

/// The maximum length of a row, and of the reading that it becomes.
pub const MAX_ROW_BYTES: usize = 1 << 20;
/// The start of a text file, in which its format and its header must be found.
const SAMPLE_BYTES: u64 = 256 << 10;
/// The header is among this many rows.
pub const MAX_PREAMBLE_ROW_COUNT: usize = 200;
const COMMENT_PREFIXES: [&str; 8] = ["```", "#", "//", "/*", "%", "-- ", "; ", "! "];
pub const NUL_REASON: &str = "row has NUL bytes, so a part of it was never written";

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

    /// Does the same, but writes a number without an exponent, as a station and a time need it.
    pub fn get_digits(&self) -> Cow<'_, str> {
        match self {
            Cell::Typed(Value::Number(number)) if self.get_text().contains('e') => {
                number.to_f64().to_string().into()
            }
            _ => self.get_text().into(),
        }
    }
}

/// Receives the rows of a file.
pub trait RowSink {
    fn set_separator(&mut self, _separator: u8) {}

    /// Takes a row above the header.
    fn add_preamble_row(&mut self, _cells: Vec<String>) {}

    /// Takes a comment or a note below the header.
    fn add_comment_row(&mut self, _cells: Vec<String>) {}

    /// Called before the first row, and again whenever columns are added.
    fn set_headers(&mut self, headers: &[String]) -> anyhow::Result<()>;

    /// `cells` has one element for each header.
    fn accept_row(&mut self, number: u64, cells: &[Cell]) -> anyhow::Result<()>;

    fn reject_row(&mut self, number: u64, reason: String) -> anyhow::Result<()>;

    /// Takes a line of prose, of which `quoted_text` is the start.
    fn skip_note(&mut self, _number: u64, _quoted_text: String) {}

    /// Takes a comment that has the cells of a row.
    fn skip_commented_row(&mut self, _number: u64) {}
}

pub enum OpenFile {
    Parquet(File),
    Sqlite,
    /// The bytes after decompression.
    Text(Box<dyn Read>),
}

pub fn open_file(path: &Path, progress: Arc<AtomicU64>) -> anyhow::Result<OpenFile> {
    ensure!(path.metadata()?.is_file(), "not a regular file; an import may read its input twice");
    let mut file = BufReader::new(CountingReader { file: File::open(path)?, progress });
    if file.fill_buf()?.starts_with(b"SQLite format 3\0") {
        return Ok(OpenFile::Sqlite);
    }
    Ok(match file.fill_buf()?.starts_with(b"PAR1") {
        true => OpenFile::Parquet(file.into_inner().file),
        false => OpenFile::Text(text::decompress_file(file)?),
    })
}

/// Returns true for a text export without rows: no bytes in JSON Lines, and only the header in CSV.
pub fn is_empty_file(path: &Path) -> anyhow::Result<bool> {
    Ok(match open_file(path, Arc::default())? {
        OpenFile::Parquet(_) | OpenFile::Sqlite => false,
        OpenFile::Text(bytes) => {
            let mut start = Vec::new();
            bytes.take(16).read_to_end(&mut start)?;
            match &start[..] {
                // A compressed stream has a header, so a `.jsonl.gz` of 0 bytes is truncated.
                b"" => {
                    has_json_lines_extension(path)
                        || path.metadata()?.len() > 0
                            && has_json_lines_extension(&path.with_extension(""))
                }
                header => matches!(header, b"station,time\n" | b"station,time\r\n"),
            }
        }
    })
}

fn has_json_lines_extension(path: &Path) -> bool {
    let extension = path.extension().unwrap_or_default();
    ["jsonl", "ndjson"].iter().any(|name| extension.eq_ignore_ascii_case(name))
}

pub fn read_rows(
    path: &Path,
    options: &ImportOptions,
    progress: Arc<AtomicU64>,
    sink: &mut dyn RowSink,
) -> anyhow::Result<()> {
    let mut text = match open_file(path, progress.clone())? {
        OpenFile::Parquet(file) => return parquet::read_rows(file, options, &progress, sink),
        OpenFile::Sqlite => return weewx::read_rows(path, sink),
        OpenFile::Text(bytes) => text::open_text(bytes, options.encoding),
    };
    let mut sample = Vec::new();
    (&mut text).take(SAMPLE_BYTES).read_to_end(&mut sample)?;
    // A power cut leaves one run of NUL bytes in a line, which is one byte here.
    let first_line = sample.split(|byte| *byte == b'\n').next().unwrap_or_default();
    ensure!(
        first_line.iter().filter(|byte| **byte == 0).count() <= 1,
        "file is not CSV, JSON Lines or Parquet; for UTF-16 without a byte order mark, set --encoding"
    );
    let text = sample.as_slice().chain(text);
    let mut start = sample.trim_ascii_start();
    while let Some(length) = start.iter().position(|byte| *byte == b'\n')
        && json::is_comment_line(&String::from_utf8_lossy(&start[..length]))
        && length + 1 < start.len()
    {
        start = start[length..].trim_ascii_start();
    }
    match start {
        [] if sample.trim_ascii().is_empty() => bail!("file is empty"),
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

/// Returns true if `text` starts with a comment marker.
pub fn is_comment(text: &str) -> bool {
    let text = text.trim_start();
    !text.starts_with(char::is_alphanumeric)
        && COMMENT_PREFIXES.iter().any(|prefix| text.starts_with(prefix))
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

/// Returns the start of a text file, and the empty string for another format.
pub fn read_text_start(path: &Path, options: &ImportOptions) -> anyhow::Result<String> {
    let mut sample = Vec::new();
    if let OpenFile::Text(bytes) = open_file(path, Arc::default())? {
        text::open_text(bytes, options.encoding).take(SAMPLE_BYTES).read_to_end(&mut sample)?;
    }
    Ok(String::from_utf8_lossy(&sample).into())
}
