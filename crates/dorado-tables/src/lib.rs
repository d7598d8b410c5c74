//! Converts between readings and the files that researchers have: CSV, JSON Lines and Parquet.
//!
//! Nothing here reaches the network, and memory does not grow with the length of a file.

pub mod export;
mod formula;
pub mod import;

/// The key of the Parquet metadata from which pandas restores `DataFrame.attrs`.
const ATTRIBUTES_KEY: &str = "PANDAS_ATTRS";
/// The maximum number of columns of a table.
const MAX_COLUMN_COUNT: usize = 4096;
