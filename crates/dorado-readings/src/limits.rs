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
/// The maximum number of fields of a reading.
pub const MAX_FIELD_COUNT: usize = 2048;
/// The maximum length of a field's name together with its unit.
pub const MAX_LABEL_BYTES: usize = 512;
/// The maximum number of columns of a table of readings.
pub const MAX_COLUMN_COUNT: usize = 4096;
/// `station`, `time`, `$key`, `$text` and `$base64`.
const RESERVED_COLUMN_COUNT: usize = 5;

/// The limits of one kind of row in the stored form. The default is [`RowLimits::READINGS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowLimits {
    byte_count: usize,
    field_count: usize,
    label_bytes: usize,
    /// The columns of a table, of which one station adds at most half.
    pub column_count: usize,
}

impl Default for RowLimits {
    fn default() -> RowLimits {
        RowLimits::READINGS
    }
}

/// The limit that a value exceeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExceededLimit {
    /// The length of the stored form, and its limit.
    #[error("reading has {0} bytes, the limit is {1}")]
    Bytes(usize, usize),
    /// It has more than this many fields.
    #[error("reading has more than the limit of {0} fields")]
    Fields(usize),
    /// The length of one of its labels, and its limit.
    #[error("reading has a label of {0} bytes, the limit is {1}")]
    LabelBytes(usize, usize),
}

impl RowLimits {
    /// For the values of the store.
    pub const READINGS: RowLimits = RowLimits {
        byte_count: MAX_READING_BYTES,
        field_count: MAX_FIELD_COUNT,
        label_bytes: MAX_LABEL_BYTES,
        column_count: MAX_COLUMN_COUNT,
    };

    /// For the rows that a peer computes from those: two counts, and three statistics of each field,
    /// whose label may have got a common name, a unit and a suffix.
    pub const STATISTICS: RowLimits = RowLimits {
        byte_count: 4 * MAX_READING_BYTES,
        field_count: 2 + 3 * MAX_FIELD_COUNT,
        label_bytes: MAX_LABEL_BYTES + 64,
        column_count: 2 * MAX_COLUMN_COUNT,
    };

    /// Returns the limits of the rows of a question.
    pub fn for_question(has_statistics: bool) -> RowLimits {
        if has_statistics { RowLimits::STATISTICS } else { RowLimits::READINGS }
    }

    /// Checks the size of a row whose stored form has `byte_count` bytes.
    pub fn check_size(self, byte_count: usize, field_count: usize) -> Result<(), ExceededLimit> {
        if byte_count > self.byte_count {
            return Err(ExceededLimit::Bytes(byte_count, self.byte_count));
        }
        if field_count > self.field_count {
            return Err(ExceededLimit::Fields(self.field_count));
        }
        Ok(())
    }

    /// Does the same, and checks the labels of `reading`.
    pub fn check_row(self, reading: &Reading, byte_count: usize) -> Result<(), ExceededLimit> {
        self.check_size(byte_count, reading.fields.len())?;
        let mut lengths = reading.fields.iter().map(|field| field.label.as_str().len());
        let excess = lengths.find(|length| *length > self.label_bytes);
        excess.map_or(Ok(()), |length| Err(ExceededLimit::LabelBytes(length, self.label_bytes)))
    }
}

impl Reading<'_> {
    /// Checks that [`Reading::decode`] accepts this reading, whose stored form has `byte_count` bytes.
    pub fn check_limits(&self, byte_count: usize) -> Result<(), ExceededLimit> {
        RowLimits::READINGS.check_row(self, byte_count)
    }
}

/// The table has no room for the new fields of a reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("its station has half of the columns that a table can have, or the table has all")]
pub struct TooManyColumns;

/// Decides which readings of a table get columns, so that one station cannot take all of them. A
/// field has one column for each type of its values.
#[derive(Default)]
pub struct ColumnQuota {
    limits: RowLimits,
    hasher: RandomState,
    /// The hashes of the columns, whose memory does not depend on the labels.
    columns: HashSet<u64>,
    station: String,
    station_column_count: usize,
}

impl ColumnQuota {
    /// Returns the quota of an empty table.
    pub fn new(limits: RowLimits) -> ColumnQuota {
        ColumnQuota { limits, ..ColumnQuota::default() }
    }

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
        if self.station_column_count + new_columns.len() > self.limits.column_count / 2
            || RESERVED_COLUMN_COUNT + self.columns.len() + new_columns.len()
                > self.limits.column_count
        {
            return Err(TooManyColumns);
        }
        self.station_column_count += new_columns.len();
        self.columns.extend(new_columns);
        Ok(())
    }
}
