//! The manifest: the state of the store as of the last flush.
//!
//! It is replaced atomically, and only after the files that it names are durable. The envelope
//! (magic, format version, payload, checksum) is the same in every format version, so that a
//! corrupt version number is not mistaken for a newer format.

use std::{collections::BTreeSet, fs, io, path::Path};

use dorado_core::Key;
use serde::{Deserialize, Serialize};

use crate::{
    StoreError,
    codec::{append_checksum, verify_checksum},
    error::{IoContext, Result},
    quarantine::is_log_file_quarantined,
    state::{LiveBytes, Metadata},
    table::{Run, TableInfo},
};

pub const MANIFEST_NAME: &str = "store.manifest";
const MAGIC: &[u8; 8] = b"DORADOST";
const FORMAT_VERSION: u32 = 2;
/// No store reaches this id or byte count, and arithmetic below it cannot overflow.
const MAX_NUMBER: u64 = 1 << 56;

/// Checks the checksum and the format version of the manifest in `directory`, if it has one. It
/// takes no lock and changes nothing.
pub fn verify_manifest(directory: &Path) -> Result<()> {
    match fs::read(directory.join(MANIFEST_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        contents => Manifest::decode(&contents.add_context("read", MANIFEST_NAME)?).map(drop),
    }
}

/// The state that results from all log files before `first_log_file_id`, except for the rows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Replay starts at this log file, which exists.
    pub first_log_file_id: u64,
    pub live: LiveBytes,
    pub metadata: Metadata,
}

impl Checkpoint {
    /// Returns true if neither replay, a row nor the quarantine can need the log file.
    pub fn is_log_file_obsolete(&self, log_file_id: u64) -> bool {
        log_file_id < self.first_log_file_id
            && !self.live.log_file_bytes.contains_key(&log_file_id)
            && !is_log_file_quarantined(&self.metadata, log_file_id)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub salt: u64,
    pub next_table_id: u64,
    pub checkpoint: Checkpoint,
    /// The start key and tables of each run, oldest first.
    pub runs: Vec<(Key, Vec<TableInfo>)>,
}

impl Manifest {
    pub fn new(salt: u64, next_table_id: u64, checkpoint: Checkpoint, runs: &[Run]) -> Manifest {
        let describe_run =
            |run: &Run| (run.start.clone(), run.tables.iter().map(|table| table.info).collect());
        let runs = runs.iter().filter(|run| !run.tables.is_empty()).map(describe_run).collect();
        Manifest { salt, next_table_id, checkpoint, runs }
    }

    pub fn get_tables(&self) -> impl Iterator<Item = &TableInfo> {
        self.runs.iter().flat_map(|(_, tables)| tables)
    }

    pub fn has_table(&self, table_id: u64) -> bool {
        self.get_tables().any(|table| table.id == table_id)
    }

    fn validate_numbers(self) -> Result<Manifest> {
        let Checkpoint { first_log_file_id, live, .. } = &self.checkpoint;
        let row_bytes = self.get_tables().map(|table| table.row_bytes).fold(0, u64::saturating_add);
        let numbers = [*first_log_file_id, self.next_table_id, live.row_bytes, row_bytes];
        let mut numbers = numbers.iter().chain(live.log_file_bytes.values());
        if let Some(number) = numbers.find(|number| **number > MAX_NUMBER) {
            return Err(StoreError::UnknownFormat(format!(
                "{MANIFEST_NAME} has the id or byte count {number}, the limit is {MAX_NUMBER}"
            )));
        }
        let mut ids = BTreeSet::new();
        let is_invalid = |id: &u64| *id >= self.next_table_id || !ids.insert(*id);
        let invalid_id = self.get_tables().map(|table| table.id).find(is_invalid);
        match invalid_id {
            Some(id) => Err(StoreError::UnknownFormat(format!(
                "{MANIFEST_NAME} has a duplicate or unassigned table id {id}"
            ))),
            None => Ok(self),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let payload = postcard::to_vec(self).expect("a manifest is serializable");
        let mut output = [&MAGIC[..], &FORMAT_VERSION.to_le_bytes(), &payload].concat();
        append_checksum(&mut output);
        output
    }

    pub fn decode(data: &[u8]) -> Result<Manifest> {
        let (version, payload) = verify_checksum(data)
            .and_then(|data| data.strip_prefix(MAGIC)?.split_first_chunk())
            .ok_or_else(|| StoreError::Damaged(format!("{MANIFEST_NAME} fails its checksum")))?;
        match u32::from_le_bytes(*version) {
            FORMAT_VERSION => postcard::from_bytes_exact::<Manifest>(payload)
                .map_err(|error| StoreError::UnknownFormat(format!("{MANIFEST_NAME}: {error}")))?
                .validate_numbers(),
            version => Err(StoreError::UnknownFormat(format!(
                "{MANIFEST_NAME} has format version {version}, this build reads version \
                 {FORMAT_VERSION}"
            ))),
        }
    }
}
