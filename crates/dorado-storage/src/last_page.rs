//! Lets a small commit take one sync, and still tells its corruption from a torn write.
//!
//! A durable position in the mark file proves that the frames below it were complete. A frame that lies within
//! one existing page of the log needs no such proof. A disk writes that page entirely or not at all, so an invalid
//! frame there counts as corrupt. If a disk does tear a page, its peer needlessly counts as restored.
//!
//! The mark is synced for every other frame. So the durable position is always in the last page of the log, and
//! reveals the loss of a whole page. See `journal/one-sync-per-commit.md`.

use crate::frame::{HEADER_BYTES, Header};

/// The smallest unit that a disk can lose.
const SECTOR_BYTES: u64 = 512;

/// Returns true if [`is_frame_damaged`] alone reveals damage to the frame from `offset` to `end`.
/// `preceding` are the bytes of its page before it.
pub fn is_damage_evident(preceding: &[u8], offset: u64, end: u64, page_bytes: u64) -> bool {
    // A zeroed sector looks like the end of the log, unless it damages the previous frame too.
    let mut sector_start = preceding.iter().rev().take((offset % SECTOR_BYTES) as usize);
    // So does a zeroed next sector, if the part of the header before it happens to be zeros.
    end <= offset.next_multiple_of(page_bytes)
        && offset % SECTOR_BYTES + HEADER_BYTES <= SECTOR_BYTES
        && sector_start.any(|byte| *byte != 0)
}

/// Returns true if `rest`, which follows the last intact frame of a log file at `offset`, is neither the end
/// of the log nor a torn write. `tag` is that of a header at `offset`.
pub fn is_frame_damaged(rest: &[u8], offset: u64, tag: [u8; 8], page_bytes: u64) -> bool {
    if offset + HEADER_BYTES >= offset.next_multiple_of(page_bytes) {
        return false;
    }
    let page_remainder = (offset.next_multiple_of(page_bytes) - offset) as usize;
    match Header::decode(rest, tag) {
        Some(header) if header.is_end_marker() => false,
        // A power loss can keep a frame, but not the length to which it has extended a trimmed file.
        Some(header) => {
            header.get_frame_bytes() as usize <= page_remainder && rest.len() as u64 != HEADER_BYTES
        }
        // Each frame is synced with room for a header after it.
        None if (rest.len() as u64) < HEADER_BYTES => true,
        None => rest.iter().take(page_remainder).any(|byte| *byte != 0),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zeroed_sector_is_detected_in_every_frame_that_takes_one_sync() {
        let (page_bytes, frame_bytes) = (4096, 100);
        // This tag has only one byte that is not zero.
        let tag = (1u64 << 56).to_le_bytes();
        let mut evident_count = 0;
        for offset in 1..SECTOR_BYTES {
            if is_damage_evident(
                &vec![1; offset as usize],
                offset,
                offset + frame_bytes,
                page_bytes,
            ) {
                let mut rest = vec![0; (page_bytes - offset) as usize];
                rest[..tag.len()].copy_from_slice(&tag);
                rest[(SECTOR_BYTES - offset) as usize..].fill(0);
                assert!(is_frame_damaged(&rest, offset, tag, page_bytes), "offset {offset}");
                evident_count += 1;
            }
        }
        assert!(evident_count > 400, "{evident_count}");
    }
}
