//! The limits of a reading, and of the columns of a table.
//!
//! The store accepts any value of up to 16 MiB. One beyond these limits is not a reading, so nothing
//! parses it, and tables have it in `$text`. An upload has at most 512 fields and 16 KiB.

use std::{
    collections::HashSet,
    hash::{BuildHasher, RandomState},
    mem::discriminant,
};

use crate::{Field, Reading};

/// The maximum length of the stored form.
pub const MAX_READING_BYTES: usize = 1 << 20;
/// The maximum number of fields of a reading, and of the columns that one station adds to a table.
pub const MAX_FIELD_COUNT: usize = 2048;
/// The maximum length of a field's name together with its unit.
pub const MAX_LABEL_BYTES: usize = 512;
/// The maximum number of columns of a table.
pub const MAX_COLUMN_COUNT: usize = 4096;
/// `station`, `time`, `$key`, `$text` and `$base64`.
const RESERVED_COLUMN_COUNT: usize = 5;

/// The limit that a value exceeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExceededLimit {
    /// The stored form has this many bytes.
    #[error("reading has {0} bytes, the limit is {MAX_READING_BYTES}")]
    Bytes(usize),
    /// It has too many fields.
    #[error("reading has more than the limit of {MAX_FIELD_COUNT} fields")]
    Fields,
    /// One of its labels has this many bytes.
    #[error("reading has a label of {0} bytes, the limit is {MAX_LABEL_BYTES}")]
    LabelBytes(usize),
}

/// Checks the size of a reading whose stored form has `byte_count` bytes.
pub fn check_size(byte_count: usize, field_count: usize) -> Result<(), ExceededLimit> {
    match (byte_count, field_count) {
        (..=MAX_READING_BYTES, ..=MAX_FIELD_COUNT) => Ok(()),
        (..=MAX_READING_BYTES, _) => Err(ExceededLimit::Fields),
        _ => Err(ExceededLimit::Bytes(byte_count)),
    }
}

impl Reading<'_> {
    /// Checks that a decoder accepts this reading, whose stored form has `byte_count` bytes.
    pub fn check_limits(&self, byte_count: usize) -> Result<(), ExceededLimit> {
        check_size(byte_count, self.fields.len())?;
        match self.fields.iter().map(|field| field.label.as_str().len()).max().unwrap_or(0) {
            ..=MAX_LABEL_BYTES => Ok(()),
            label_bytes => Err(ExceededLimit::LabelBytes(label_bytes)),
        }
    }
}

/// The table has no room for the new fields of a reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a table has at most {MAX_COLUMN_COUNT} columns, and one station adds at most {MAX_FIELD_COUNT}"
)]
pub struct TooManyColumns;

/// Decides which readings of a table get columns, so that one station cannot take all of them. A
/// field has one column for each type of its values.
#[derive(Default)]
pub struct ColumnQuota {
    hasher: RandomState,
    /// The hashes of the columns, whose memory does not depend on the labels.
    columns: HashSet<u64>,
    station: String,
    station_column_count: usize,
}

impl ColumnQuota {
    fn hash_column(&self, field: &Field) -> u64 {
        self.hasher.hash_one((&field.label, discriminant(&field.value)))
    }

    /// Returns true if the table has the column of `field`.
    pub fn has_column(&self, field: &Field) -> bool {
        self.columns.contains(&self.hash_column(field))
    }

    /// Adds all columns of `reading`, or none. The readings of one station must be consecutive.
    pub fn add_columns(&mut self, station: &str, reading: &Reading) -> Result<(), TooManyColumns> {
        if self.station != station {
            (self.station, self.station_column_count) = (station.to_owned(), 0);
        }
        let hashes = reading.fields.iter().map(|field| self.hash_column(field));
        let new_columns: Vec<_> = hashes.filter(|hash| !self.columns.contains(hash)).collect();
        if self.station_column_count + new_columns.len() > MAX_FIELD_COUNT
            || RESERVED_COLUMN_COUNT + self.columns.len() + new_columns.len() > MAX_COLUMN_COUNT
        {
            return Err(TooManyColumns);
        }
        self.station_column_count += new_columns.len();
        self.columns.extend(new_columns);
        Ok(())
    }
}
