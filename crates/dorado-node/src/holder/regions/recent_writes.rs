//! Tells which rows changed in the last second or two, without a timestamp per row.

use std::time::Duration;

use dorado_runtime::Instant;
use dorado_storage::Sequence;

const WINDOW: Duration = Duration::from_secs(1);

/// The start time and first sequence number of the last two windows that had a write.
#[derive(Default)]
pub struct RecentWrites {
    windows: [Option<(Instant, Sequence)>; 2],
}

impl RecentWrites {
    pub fn record_write(&mut self, now: Instant, sequence: Sequence) {
        if self.windows[1].is_none_or(|(start, _)| now >= start + WINDOW) {
            self.windows = [self.windows[1], Some((now, sequence))];
        }
    }

    /// Returns a sequence number that no write of the last [`WINDOW`] is below.
    pub fn get_first_sequence(&self, now: Instant) -> Sequence {
        let recent = self.windows.iter().flatten().find(|(start, _)| now < *start + 2 * WINDOW);
        recent.map_or(Sequence::MAX, |(_, sequence)| *sequence)
    }
}
