//! Imports a text file of which only some rows have an export's form, or that lacks its marks.
//!
//! It is either an edited or earlier export, or another program's file. So it is read as both, and
//! refused if one of those rows gives two different results.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    num::NonZeroU64,
    path::Path,
    sync::{Arc, atomic::AtomicU64},
};

use anyhow::{anyhow, bail};

use super::{
    FileKind, FileSummary, ImportOptions, PreviousTimes, ReadingSink, read_file_of_kind, restore,
};

pub fn read_file(
    path: &Path,
    options: &ImportOptions,
    progress: Arc<AtomicU64>,
    previous_times: &mut PreviousTimes,
    sink: &mut dyn ReadingSink,
) -> anyhow::Result<FileSummary> {
    let mut hashes = RowHashes::default();
    restore::visit_text_records(path, options, |number, key, value| {
        hashes.0.resize(number as usize, None);
        hashes.0.push(hash_record(key, value));
    })?;
    if restore::has_conversion_flag(options) {
        let times = &mut PreviousTimes::default();
        read_file_of_kind(path, FileKind::Export, options, Arc::default(), times, &mut hashes)?;
    }
    let mut comparison = ComparingSink { unmatched: hashes, sink };
    let summary = read_file_of_kind(
        path,
        FileKind::Other,
        options,
        progress,
        previous_times,
        &mut comparison,
    )
    .map_err(|error| anyhow!("{error:#} (if the file is an export, set --file-kind export)"))?;
    match comparison.unmatched.0.iter().position(Option::is_some) {
        Some(number) => bail!(
            "line {number} has another meaning in an export than in other files, and the file may \
             be either: set --file-kind export to restore it as `dorado scan` wrote it, or \
             --file-kind other to convert its units, numbers and missing values"
        ),
        None => Ok(summary),
    }
}

fn hash_record(key: &str, value: &[u8]) -> Option<NonZeroU64> {
    NonZeroU64::new(BuildHasherDefault::<DefaultHasher>::new().hash_one((key, value)) | 1)
}

/// By line number, the hash of the record that each row in an export's form gives in an export.
#[derive(Default)]
struct RowHashes(Vec<Option<NonZeroU64>>);

/// Replaces the hashes that are present.
impl ReadingSink for RowHashes {
    fn accept_reading(&mut self, number: u64, key: &str, value: &[u8]) -> anyhow::Result<()> {
        if let Some(hash @ Some(_)) = self.0.get_mut(number as usize) {
            *hash = hash_record(key, value);
        }
        Ok(())
    }

    fn reject_row(&mut self, _number: u64, _reason: String) -> anyhow::Result<()> {
        Ok(())
    }
}

/// Passes each row to `sink`, and removes its hash from `unmatched` if the record is the same.
struct ComparingSink<'a> {
    unmatched: RowHashes,
    sink: &'a mut dyn ReadingSink,
}

impl ReadingSink for ComparingSink<'_> {
    fn accept_reading(&mut self, number: u64, key: &str, value: &[u8]) -> anyhow::Result<()> {
        if let Some(hash) = self.unmatched.0.get_mut(number as usize) {
            hash.take_if(|hash| Some(*hash) == hash_record(key, value));
        }
        self.sink.accept_reading(number, key, value)
    }

    fn reject_row(&mut self, number: u64, reason: String) -> anyhow::Result<()> {
        self.sink.reject_row(number, reason)
    }
}
