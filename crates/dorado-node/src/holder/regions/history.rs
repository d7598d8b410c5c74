//! Which process wrote which part of this disk's log.
//!
//! A position that a process has shown to another peer, and that is not in this history, proves that
//! the disk lacks state which was durable. Comparing positions alone would miss a disk that has
//! written past the lost position since its rollback.

use dorado_core::Incarnation;
use dorado_storage::LogPosition;
use serde::{Deserialize, Serialize};

pub(super) const HISTORY_RECORD_NAME: &[u8] = b"history";
const MAX_SEGMENT_COUNT: usize = 16;

/// The part of the log that one process wrote in one lineage. It ends where the next one starts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Segment {
    rank: u64,
    start: LogPosition,
    incarnation: Incarnation,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    segments: Vec<Segment>,
    /// The regions were flagged after every lineage of a lower rank, so its loss needs no new flags.
    pub flagged_rank: u64,
    /// The value of `flagged_rank` before the current flags. A confirmed move returns to it.
    pub unflagged_rank: u64,
    /// The process whose position this disk has last been found to lack.
    pub refuted_by: Option<Incarnation>,
}

impl History {
    /// Returns the rank of the current lineage. A later lineage of the peer has a higher one.
    pub fn get_rank(&self) -> u64 {
        self.segments.last().map_or(0, |segment| segment.rank)
    }

    pub fn start_segment(&mut self, rank: u64, start: LogPosition, incarnation: Incarnation) {
        if self.segments.len() >= MAX_SEGMENT_COUNT {
            self.segments.remove(0);
        }
        self.segments.push(Segment { rank, start, incarnation });
    }

    /// Returns true if a log that ends at `end` lacks the `position` that `incarnation` reached in the
    /// lineage of `rank`. Returns false for a position before the first segment.
    pub fn lacks_position(
        &self,
        rank: u64,
        position: LogPosition,
        incarnation: Incarnation,
        end: LogPosition,
    ) -> bool {
        let ends = self.segments.iter().skip(1).map(|segment| segment.start).chain([end]);
        let mut segments = self.segments.iter().zip(ends);
        self.segments.first().is_some_and(|first| (rank, position) > (first.rank, first.start))
            && !segments.any(|(segment, end)| segment.incarnation == incarnation && position <= end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn position_is_lacking_unless_its_process_wrote_it_to_this_disk() {
        let to_position = |offset| LogPosition { log_file_id: 1, offset };
        let mut history = History::default();
        history.start_segment(5, to_position(100), Incarnation(1));
        history.start_segment(5, to_position(200), Incarnation(2));
        for (rank, offset, incarnation, expected) in [
            (4, 900, 9, false),
            (5, 100, 9, false),
            (5, 200, 1, false),
            (5, 201, 1, true),
            (5, 150, 9, true),
            (5, 300, 2, false),
            (5, 301, 2, true),
            (6, 0, 9, true),
        ] {
            let (position, end) = (to_position(offset), to_position(300));
            let is_lacking = history.lacks_position(rank, position, Incarnation(incarnation), end);
            assert_eq!(is_lacking, expected, "{rank}, {offset}, {incarnation}");
        }
    }
}
