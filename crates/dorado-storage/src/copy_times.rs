//! Recognizes the file times of a copy that did not preserve them, for a store without a mark file.
//!
//! `cp -r`, `scp` and `rsync -r` write one file after another, without pauses. A store appends to its log
//! after it has created later files, and keeps files from long before its last flush.

use crate::FileStamp;

/// The longest time between the last write of one file and the creation of the next.
const MAX_PAUSE_NS: i64 = 1_000_000_000;
/// The longest time for copying an empty file.
const MAX_FILE_NS: i64 = 50_000_000;
/// What each byte adds to that, at 20 MB/s.
const MAX_BYTE_NS: i64 = 50;

/// Returns true if files with these stamps and lengths were written in one pass, one at a time.
pub fn is_sequential_copy(files: &[(FileStamp, u64)]) -> bool {
    let get_times = |(stamp, length): &(FileStamp, u64)| {
        Some((stamp.birth_time_ns?, stamp.modification_time_ns, *length as i64))
    };
    let Some(mut times) = files.iter().map(get_times).collect::<Option<Vec<_>>>() else {
        return false;
    };
    times.sort_unstable();
    // No later file shows that the last one stayed in use, so its duration has to.
    times.last().is_some_and(|(start, end, length)| {
        end.saturating_sub(*start) <= MAX_FILE_NS + length * MAX_BYTE_NS
    }) && times.is_sorted_by(|(_, previous_end, _), (start, ..)| {
        (0..=MAX_PAUSE_NS).contains(&start.saturating_sub(*previous_end))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes the birth and modification times of files of 128 KiB, in milliseconds.
    fn is_copy(times: &[(i64, i64)]) -> bool {
        let create_file = |(birth_ms, modification_ms): &(i64, i64)| {
            let birth_time_ns = Some(birth_ms * 1_000_000);
            let modification_time_ns = modification_ms * 1_000_000;
            (FileStamp { birth_time_ns, modification_time_ns, ..FileStamp::default() }, 128 << 10)
        };
        is_sequential_copy(&times.iter().map(create_file).collect::<Vec<_>>())
    }

    #[test]
    fn only_files_that_were_written_in_one_pass_are_a_copy() {
        assert!(is_copy(&[(0, 0), (0, 0), (0, 4)]));
        assert!(is_copy(&[(9000, 9004), (0, 8000), (8100, 9000)]));
        assert!(!is_copy(&[(0, 0), (0, 129), (12, 12)]), "the log outlasts a later file");
        assert!(!is_copy(&[(0, 0), (0, 129), (0, 0)]), "the same within one tick");
        assert!(!is_copy(&[(0, 0), (1390, 1390), (1394, 1398)]), "a flush was the last write");
    }

    /// The log and then the manifest are created, and the only commit follows within a tick of the clock.
    #[test]
    #[should_panic(expected = "the original is taken for a copy")]
    fn store_that_was_created_and_last_written_within_a_tick_is_no_copy() {
        assert!(!is_copy(&[(0, 0), (0, 0), (0, 0)]), "the original is taken for a copy");
    }
}
