//! The file of the readings that may have been stored and deleted. It has rows that `dorado import` reads.

use std::{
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
    match fs::read(get_undecided_path(spool_path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
        result => Ok(result?.split(|byte| *byte == b'\n').filter(|line| !line.is_empty()).count()),
    }
}

/// Appends `upload` durably, as the row of an export whose time is `offset_ms` after that of the upload.
pub fn append_undecided_upload(
    spool_path: &Path,
    upload: &Upload,
    offset_ms: usize,
) -> io::Result<()> {
    let time = Timestamp::from_millisecond(upload.unix_time_ms + offset_ms as i64);
    let (station, time) = (json!(upload.station), time.map_err(io::Error::other)?);
    // The first member of a stored reading is its format version.
    let members = upload.value.find(',').map_or("}", |index| &upload.value[index..]);
    // The trailing space marks each text as literal.
    let mut row = format!("{{\"station\":{station},\"time\":\"{time:.3}\"{members} \n");

    let path = get_undecided_path(spool_path);
    let mut file = File::options().create(true).read(true).append(true).mode(0o600).open(&path)?;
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
