//! The log file of the spool.
//!
//! Each record is a line break, a checksum and a JSON object, so a torn or corrupt record hides no
//! other. The file is appended to, or replaced atomically. It has credentials, so its mode is 0600.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, BufWriter, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::Path,
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::{key_selection::Attempt, writer::Upload};

pub const FORMAT_VERSION: u32 = 1;
const CHECKSUM_DIGIT_COUNT: usize = 16;

/// How far a spool has come. The peer's store has a copy, which a file from a backup has not reached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SpoolPosition {
    /// It changes when an unreadable file is renamed, and goes on as a spool of its own.
    #[serde(rename = "id")]
    pub spool_id: u64,
    #[serde(rename = "count")]
    pub attempt_count: u64,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    FormatVersion(u32),
    Added {
        id: u64,
        upload: Arc<Upload>,
        /// [`dorado_node::Node::get_restore_rank`] at the arrival.
        #[serde(skip_serializing_if = "Option::is_none")]
        restore_rank: Option<u64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        position: Option<SpoolPosition>,
    },
    Attempted {
        id: u64,
        attempt: Attempt,
        #[serde(skip_serializing_if = "Option::is_none")]
        position: Option<SpoolPosition>,
    },
    Acknowledged {
        id: u64,
    },
    Removed {
        id: u64,
    },
}

impl Record {
    /// Returns true if attempts lie between `previous` and the position of this record.
    pub fn skips_attempts(&self, previous: SpoolPosition) -> bool {
        let next =
            SpoolPosition { attempt_count: previous.attempt_count.saturating_add(1), ..previous };
        match self {
            Record::Added { position, .. } => *position > Some(previous),
            Record::Attempted { position, .. } => *position > Some(next),
            _ => false,
        }
    }
}

pub fn encode_record(record: &Record) -> String {
    let json = serde_json::to_string(record).expect("a record serializes");
    format!("\n{}{json}", &blake3::hash(json.as_bytes()).to_hex()[..CHECKSUM_DIGIT_COUNT])
}

fn decode_record(line: &[u8]) -> Option<Record> {
    let (checksum, json) = line.split_at_checked(CHECKSUM_DIGIT_COUNT)?;
    let is_intact = blake3::hash(json).to_hex().as_bytes().starts_with(checksum);
    serde_json::from_slice(json).ok().filter(|_| is_intact)
}

/// Returns the output of `consume` for the intact records, which it gets one at a time. An absent file has none.
pub fn read_records<T>(
    path: &Path,
    consume: impl FnOnce(&mut dyn Iterator<Item = Record>) -> T,
) -> io::Result<T> {
    let file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        result => Some(result?),
    };
    let parse_line = |line: Vec<u8>| match decode_record(&line) {
        Some(Record::FormatVersion(version)) if version != FORMAT_VERSION => {
            let cause = format!("spool has format version {version}, expected {FORMAT_VERSION}");
            Err(io::Error::other(cause))
        }
        None if !line.is_empty() => {
            tracing::warn!("skipped a damaged record of {}", path.display());
            Ok(None)
        }
        record => Ok(record),
    };
    let lines = file.into_iter().flat_map(|file| BufReader::new(file).split(b'\n'));
    let mut result = Ok(());
    let records =
        lines.map_while(|line| line.and_then(parse_line).map_err(|error| result = Err(error)).ok());
    let output = consume(&mut records.flatten());
    result.map(|()| output)
}

/// The inode, length and modification time of a file. They change when another process writes it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FileFingerprint(u64, u64, i64, i64);

impl From<fs::Metadata> for FileFingerprint {
    fn from(metadata: fs::Metadata) -> Self {
        FileFingerprint(metadata.ino(), metadata.len(), metadata.mtime(), metadata.mtime_nsec())
    }
}

/// Appends encoded `records` to the existing file durably. Fails if another process has changed its inode or
/// its length since it had the fingerprint `expected`.
pub fn append_records(
    path: &Path,
    records: &str,
    expected: Option<FileFingerprint>,
) -> io::Result<FileFingerprint> {
    let mut file = File::options().append(true).open(path)?;
    file.write_all(records.as_bytes())?;
    let fingerprint @ FileFingerprint(inode, length, ..) = file.metadata()?.into();
    if expected.is_none_or(|old| (old.0, old.1 + records.len() as u64) != (inode, length)) {
        return Err(io::Error::other("another process has written the spool"));
    }
    file.sync_data().map(|()| fingerprint)
}

/// Replaces or creates the file durably, with `records`.
pub fn replace_records(path: &Path, records: &[Record]) -> io::Result<FileFingerprint> {
    let new_path = path.with_extension("new");
    let file =
        File::options().create(true).write(true).truncate(true).mode(0o600).open(&new_path)?;
    let mut writer = BufWriter::new(&file);
    let result =
        records.iter().try_for_each(|record| writer.write_all(encode_record(record).as_bytes()));
    if let Err(error) = result.and_then(|()| writer.flush()).and_then(|()| file.sync_all()) {
        fs::remove_file(new_path)?;
        return Err(error);
    }
    let fingerprint = file.metadata()?.into();
    fs::rename(new_path, path)?;
    File::open(path.parent().expect("the path of a file has a parent"))?.sync_all()?;
    Ok(fingerprint)
}

#[cfg(test)]
mod tests {
    use super::*;

    const VERSION_1: &str = include_str!("../../tests/formats/spool-1.txt");

    fn reencode_file(contents: &str) -> io::Result<String> {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("spool");
        fs::write(&path, contents).unwrap();
        replace_records(&path, &read_records(&path, |records| Vec::from_iter(records))?)?;
        fs::read_to_string(path)
    }

    #[test]
    fn format_version_1_is_pinned() {
        assert_eq!(reencode_file(VERSION_1).unwrap(), VERSION_1.trim_end());
        let extended = include_str!("../../tests/formats/spool-1-counters.txt");
        assert_eq!(reencode_file(extended).unwrap(), extended.trim_end());
        let positioned = include_str!("../../tests/formats/spool-1-positions.txt");
        assert_eq!(reencode_file(positioned).unwrap(), positioned.trim_end());
    }

    #[test]
    fn unknown_format_version_is_refused() {
        let error = reencode_file(&encode_record(&Record::FormatVersion(2))).unwrap_err();
        assert_eq!(error.to_string(), "spool has format version 2, expected 1");
    }

    #[test]
    fn torn_or_corrupt_record_hides_no_other() {
        let [first, torn, corrupt, last] =
            [0, 1, 2, 3].map(|id| encode_record(&Record::Removed { id }));
        let parts = [&first, &torn[..torn.len() - 1], &corrupt.replace(":2}", ":7}"), &last];
        assert_eq!(reencode_file(&parts.concat()).unwrap(), first + &last);
    }
}
