//! The file in which the uploads of one credential wait.
//!
//! It is only appended to, and is deleted as a whole. Each record is a line break, a checksum and a
//! JSON object, so a record that a power cut has torn hides no other. The first one has the credential.

use std::{
    fs::{DirBuilder, File, OpenOptions},
    io::{self, BufRead, BufReader, Seek, SeekFrom, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::Path,
};

use dorado_client::Timestamp;
use dorado_net::StationToken;
use serde::{Deserialize, Serialize};

use super::writer::Upload;

const CHECKSUM_DIGIT_COUNT: usize = 16;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Record {
    Credential { station: String, token: String },
    Upload { unix_time_ms: i64, is_arrival_time: bool, value: String },
}

fn encode_record(record: &Record) -> String {
    let json = serde_json::to_string(record).expect("a record serializes");
    format!("\n{}{json}", &blake3::hash(json.as_bytes()).to_hex()[..CHECKSUM_DIGIT_COUNT])
}

fn decode_record(line: &[u8]) -> Option<Record> {
    let (checksum, json) = line.split_at_checked(CHECKSUM_DIGIT_COUNT)?;
    let is_intact = blake3::hash(json).to_hex().as_bytes().starts_with(checksum);
    serde_json::from_slice(json).ok().filter(|_| is_intact)
}

pub fn encode_credential(StationToken { station, token }: &StationToken) -> String {
    encode_record(&Record::Credential { station: station.clone(), token: token.clone() })
}

pub fn encode_upload(upload: &Upload) -> String {
    encode_record(&Record::Upload {
        unix_time_ms: upload.time.as_millisecond(),
        is_arrival_time: upload.is_arrival_time,
        value: String::from_utf8_lossy(&upload.value).into(),
    })
}

/// Appends `records` durably. The file has a secret, so only its owner may read it.
pub fn append_records(path: &Path, records: &str) -> io::Result<()> {
    let directory = path.parent().expect("the file is in the spool's directory");
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    let mut file = OpenOptions::new().create(true).append(true).mode(0o600).open(path)?;
    let is_new = file.metadata()?.len() == 0;
    file.write_all(records.as_bytes())?;
    file.sync_data()?;
    if is_new {
        directory.ancestors().take(2).try_for_each(|path| File::open(path)?.sync_all())?;
    }
    Ok(())
}

/// Consecutive records of a file.
#[derive(Default)]
pub struct Page {
    pub credential: Option<StationToken>,
    pub uploads: Vec<Upload>,
    /// The offset of the next page.
    pub end_offset: u64,
}

/// Reads up to `upload_count` uploads from `offset`. It skips damaged records.
pub fn read_page(path: &Path, offset: u64, upload_count: usize) -> io::Result<Page> {
    let mut reader = BufReader::new(File::open(path)?);
    reader.seek(SeekFrom::Start(offset))?;
    let mut page = Page::default();
    let mut line = Vec::new();
    while page.uploads.len() < upload_count && reader.read_until(b'\n', &mut line)? > 0 {
        match decode_record(line.trim_ascii_end()) {
            Some(Record::Credential { station, token }) => {
                page.credential = Some(StationToken { station, token });
            }
            Some(Record::Upload { unix_time_ms, is_arrival_time, value }) => {
                let time = Timestamp::from_millisecond(unix_time_ms).map_err(io::Error::other)?;
                page.uploads.push(Upload { time, is_arrival_time, value: value.into() });
            }
            None if line == b"\n" => {}
            None => tracing::warn!("skipped a damaged record of {}", path.display()),
        }
        line.clear();
    }
    page.end_offset = reader.stream_position()?;
    Ok(page)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_upload(index: i64) -> Upload {
        let time = Timestamp::from_millisecond(index).unwrap();
        Upload {
            time,
            is_arrival_time: index == 1,
            value: format!(r#"{{"$v":1,"a":{index}}}"#).into(),
        }
    }

    #[test]
    fn stored_form_is_pinned() {
        let expected = r#"f26887078881dbea{"upload":{"unix_time_ms":1,"is_arrival_time":true,"value":"{\"$v\":1,\"a\":1}"}}"#;
        assert_eq!(encode_upload(&create_upload(1)), format!("\n{expected}"));
    }

    #[test]
    fn torn_or_corrupt_record_hides_no_other() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("spool/file");
        let [first, torn, corrupt, last] =
            [0, 1, 2, 3].map(|index| encode_upload(&create_upload(index)));
        for records in [&first, &torn[..torn.len() - 1], &corrupt.replace(":2}", ":7}"), &last] {
            append_records(&path, records).unwrap();
        }
        let page = read_page(&path, 0, 1).unwrap();
        assert_eq!(page.uploads, [create_upload(0)]);
        let page = read_page(&path, page.end_offset, 10).unwrap();
        assert_eq!(page.uploads, [create_upload(3)]);
        assert_eq!(page.end_offset, std::fs::metadata(&path).unwrap().len());
    }
}
