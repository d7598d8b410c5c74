//! Lets a small commit take one sync, and still tells its corruption from a torn write.
//!
//! A durable position in the mark file proves that the frames below it were complete. A frame that lies within
//! one preallocated page of the log needs no such proof. A disk writes each sector entirely or not at all, so a
//! torn frame there has a sector that still has only [`FILLER_BYTE`]s. Any other invalid frame counts as corrupt.
//!
//! The mark is synced for every other frame. So the durable position is always in the last page of the log, and
//! reveals the loss of a whole page. See `journal/one-sync-per-commit.md`.

use crate::frame::{HEADER_BYTES, Header};

/// The smallest unit that a disk can lose.
const SECTOR_BYTES: u64 = 512;

/// What the log is preallocated with. Failing media return zeros or 0xff instead.
pub const FILLER_BYTE: u8 = 0xa5;

fn is_filler(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| *byte == FILLER_BYTE)
}

/// Returns the part of `frame`, which starts at `offset`, in its first sector, and that in each further one.
fn split_at_sectors(frame: &[u8], offset: u64) -> (&[u8], impl Iterator<Item = &[u8]>) {
    let first_length = (SECTOR_BYTES - offset % SECTOR_BYTES) as usize;
    let (first, rest) = frame.split_at(first_length.min(frame.len()));
    (first, rest.chunks(SECTOR_BYTES as usize))
}

/// A header that crosses a sector can be torn into any mixture of itself and the end marker.
fn is_header_within_sector(offset: u64) -> bool {
    offset % SECTOR_BYTES + HEADER_BYTES <= SECTOR_BYTES
}

/// Returns true if [`is_frame_damaged`] alone reveals damage to `frame`, which starts at `offset`.
/// `preceding` are the bytes of its page before it.
pub fn is_damage_evident(preceding: &[u8], offset: u64, frame: &[u8], page_bytes: u64) -> bool {
    // A zeroed sector looks like the end of the log, unless it damages the previous frame too.
    let mut sector_start = preceding.iter().rev().take((offset % SECTOR_BYTES) as usize);
    offset + frame.len() as u64 <= offset.next_multiple_of(page_bytes)
        && is_header_within_sector(offset)
        && sector_start.any(|byte| *byte != 0)
        && !split_at_sectors(frame, offset).1.any(is_filler)
}

/// Returns true if `rest`, which follows the last intact frame of a log file at `offset`, is neither the end
/// of the log nor a torn write. `tag` is that of a header at `offset`.
pub fn is_frame_damaged(rest: &[u8], offset: u64, tag: [u8; 8], page_bytes: u64) -> bool {
    let page_remainder = (offset.next_multiple_of(page_bytes) - offset) as usize;
    if HEADER_BYTES as usize >= page_remainder || !is_header_within_sector(offset) {
        return false;
    }
    let page = &rest[..page_remainder.min(rest.len())];
    let (first_sector, further_sectors) = split_at_sectors(page, offset);
    match Header::decode(rest, tag) {
        Some(header) if header.is_end_marker() => false,
        Some(header) => {
            let frame_bytes = header.get_frame_bytes() as usize;
            let sector_count =
                frame_bytes.saturating_sub(first_sector.len()).div_ceil(SECTOR_BYTES as usize);
            // A power loss can keep a frame, but not the length to which it has extended a trimmed file.
            frame_bytes <= page_remainder
                && rest.len() as u64 != HEADER_BYTES
                && !further_sectors.take(sector_count).any(is_filler)
        }
        // Each frame is synced with room for a header after it.
        None if (rest.len() as u64) < HEADER_BYTES => true,
        None => {
            !is_filler(first_sector) && page.iter().any(|byte| ![0, FILLER_BYTE].contains(byte))
        }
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
                &vec![1; frame_bytes],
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
