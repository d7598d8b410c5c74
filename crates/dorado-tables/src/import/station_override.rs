//! Applies `--station` to exports, whose rows have a station of their own.

use anyhow::ensure;
use dorado_readings::split_reading_key;

use super::{ReadingSink, quote_text};

/// Replaces the station of each reading's key with `station`. Fails for a second original station.
pub struct StationOverride<'a> {
    pub station: &'a str,
    pub original_station: &'a mut Option<String>,
    pub sink: &'a mut dyn ReadingSink,
}

impl ReadingSink for StationOverride<'_> {
    fn accept_reading(&mut self, number: u64, key: &str, value: &[u8]) -> anyhow::Result<()> {
        let Some((row_station, _)) = split_reading_key(key) else {
            return self.sink.accept_reading(number, key, value);
        };
        let original_station = self.original_station.get_or_insert_with(|| row_station.to_owned());
        ensure!(
            original_station == row_station,
            "row {number}: --station would merge the exported stations {} and {}, as it renames and \
             does not filter: omit --station to restore each under its own name, or add \
             --ignore-column station to merge them",
            quote_text(original_station),
            quote_text(row_station)
        );
        let key = format!("{}{}", self.station, &key[row_station.len()..]);
        self.sink.accept_reading(number, &key, value)
    }

    fn reject_row(&mut self, number: u64, reason: String) -> anyhow::Result<()> {
        self.sink.reject_row(number, reason)
    }
}
