//! The file of the readings that may have been stored and deleted. It has rows that `dorado import` reads.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use dorado_client::Timestamp;
use serde_json::json;

use super::writer::Upload;

/// Returns the file of the readings that the spool at `spool_path` has set aside.
pub fn get_undecided_path(spool_path: &Path) -> PathBuf {
    spool_path.with_extension("undecided.jsonl")
}

/// Returns the number of readings that the spool at `spool_path` has set aside.
pub fn count_undecided_uploads(spool_path: &Path) -> io::Result<usize> {
    Ok(list_rows(&read_file(&get_undecided_path(spool_path))?).count())
}

/// Appends rows, and gives no two different ones the same key.
pub struct UndecidedFile {
    path: PathBuf,
    /// The hash of each row by that of its station and time. `None` until the first append has read the file.
    row_hashes: Option<HashMap<blake3::Hash, blake3::Hash>>,
}

impl UndecidedFile {
    pub fn new(spool_path: &Path) -> UndecidedFile {
        UndecidedFile { path: get_undecided_path(spool_path), row_hashes: None }
    }

    /// Appends `upload` durably, as the row of an export. Its time is later than the upload's by the first of
    /// `offsets_ms` that no other row has.
    pub fn append_upload(
        &mut self,
        upload: &Upload,
        offsets_ms: impl Iterator<Item = usize>,
    ) -> io::Result<()> {
        let row_hashes = match &mut self.row_hashes {
            Some(row_hashes) => row_hashes,
            absent => absent.insert(list_rows(&read_file(&self.path)?).map(hash_row).collect()),
        };
        for offset_ms in offsets_ms {
            let row = format_row(upload, offset_ms)?;
            let (key_hash, row_hash) = hash_row(row.as_bytes());
            if *row_hashes.entry(key_hash).or_insert(row_hash) == row_hash {
                return append_row(&self.path, row + "\n");
            }
        }
        Err(io::Error::other("other rows have each time"))
    }
}

fn read_file(path: &Path) -> io::Result<Vec<u8>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        result => result,
    }
}

fn list_rows(contents: &[u8]) -> impl Iterator<Item = &[u8]> {
    contents.split(|byte| *byte == b'\n').filter(|line| !line.is_empty())
}

/// Returns the hash of the station and the time of `row`, and that of all of it.
fn hash_row(row: &[u8]) -> (blake3::Hash, blake3::Hash) {
    let object: serde_json::Value = serde_json::from_slice(row).unwrap_or_default();
    let key = json!([object["station"], object["time"]]).to_string();
    (blake3::hash(key.as_bytes()), blake3::hash(row))
}

fn format_row(upload: &Upload, offset_ms: usize) -> io::Result<String> {
    let time = Timestamp::from_millisecond(upload.unix_time_ms + offset_ms as i64);
    let (station, time) = (json!(upload.station), time.map_err(io::Error::other)?);
    // The first member of a stored reading is its format version.
    let members = upload.value.find(',').map_or("}", |index| &upload.value[index..]);
    // The trailing space marks each text as literal.
    Ok(format!("{{\"station\":{station},\"time\":\"{time:.3}\"{members} "))
}

fn append_row(path: &Path, mut row: String) -> io::Result<()> {
    let mut file = File::options().create(true).read(true).append(true).mode(0o600).open(path)?;
    let (length, mut last_byte) = (file.metadata()?.len(), [b'\n']);
    file.read_at(&mut last_byte, length.saturating_sub(1))?;
    if last_byte != [b'\n'] {
        // A crash has torn the last row.
        row.insert(0, '\n');
    }
    if let Err(error) = file.write_all(row.as_bytes()).and_then(|()| file.sync_all()) {
        return file.set_len(length).and(Err(error));
    }
    File::open(path.parent().expect("the path of a file has a parent"))?.sync_all()
}
