//! Converts between readings and the files that researchers have: CSV, JSON Lines and Parquet.
//!
//! Nothing here reaches the network, and memory does not grow with the length of a file.

mod attributes;
mod checksum;
pub mod export;
mod formula;
pub mod import;
mod spelling;
mod stored_forms;

use dorado_readings::limits::MAX_COLUMN_COUNT;

pub use formula::needs_apostrophe;
