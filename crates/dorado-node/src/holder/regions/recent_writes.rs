//! Tells which rows changed in the last second or two, without a timestamp per row, and which keys
//! have a first entry that is not durable yet.

use std::{collections::VecDeque, time::Duration};

use dorado_core::Key;
use dorado_runtime::Instant;
use dorado_storage::Sequence;

const WINDOW: Duration = Duration::from_secs(1);
/// The limit on the remembered insertions, and on the length of their keys. A read waits for any other.
const MAX_INSERTION_COUNT: usize = 256;
const MAX_INSERTED_KEY_BYTES: usize = 256;

#[derive(Default)]
pub struct RecentWrites {
    /// The start time and first sequence number of the last two windows that had a write.
    windows: [Option<(Instant, Sequence)>; 2],
    /// The last keys that got an entry while they had none, oldest first.
    insertions: VecDeque<(Sequence, Key)>,
}

impl RecentWrites {
    pub fn record_write(&mut self, now: Instant, sequence: Sequence) {
        if self.windows[1].is_none_or(|(start, _)| now >= start + WINDOW) {
            self.windows = [self.windows[1], Some((now, sequence))];
        }
    }

    /// Records that the batch `sequence` has given `keys` their first entries.
    pub fn record_insertions(&mut self, sequence: Sequence, keys: &[Key]) {
        let short_keys = keys.iter().filter(|key| key.len() <= MAX_INSERTED_KEY_BYTES);
        for key in short_keys.take(MAX_INSERTION_COUNT) {
            if self.insertions.len() == MAX_INSERTION_COUNT {
                self.insertions.pop_front();
            }
            // A copy, because the key is a slice of the whole request.
            self.insertions.push_back((sequence, Key::from(&key[..])));
        }
    }

    /// Returns keys that had no entry at some time after the batch `sequence`.
    pub fn list_keys_inserted_after(&self, sequence: Sequence) -> Vec<Key> {
        let newer = self.insertions.iter().rev().take_while(|(other, _)| *other > sequence);
        newer.map(|(_, key)| key.clone()).collect()
    }

    /// Returns a sequence number that no write of the last [`WINDOW`] is below.
    pub fn get_first_sequence(&self, now: Instant) -> Sequence {
        let recent = self.windows.iter().flatten().find(|(start, _)| now < *start + 2 * WINDOW);
        recent.map_or(Sequence::MAX, |(_, sequence)| *sequence)
    }
}
