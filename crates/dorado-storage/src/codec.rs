//! Primitives of the file formats: varints, length-prefixed slices and checksummed buffers.

pub use dorado_core::varint::{Reader, write_slice, write_varint};

/// Returns the CRC-32C of `data`.
pub fn compute_checksum(data: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(data)
}

/// Appends the checksum of `output` to it.
pub fn append_checksum(output: &mut Vec<u8>) {
    output.extend(compute_checksum(output).to_le_bytes());
}

/// Returns each length at which a prefix of `data` ends in its own checksum, in ascending order.
pub fn find_checksummed_prefixes(data: &[u8]) -> impl Iterator<Item = usize> {
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
    let candidates = data.array_windows::<5>().enumerate();
    candidates.filter_map(move |(offset, [byte, checksum @ ..])| {
        digest.update(&[*byte]);
        let is_match = digest.finalize() == u64::from(u32::from_le_bytes(*checksum));
        is_match.then_some(offset + 1 + checksum.len())
    })
}

/// Returns `data` without its trailing checksum, if that checksum matches.
pub fn verify_checksum(data: &[u8]) -> Option<&[u8]> {
    let (contents, checksum) = data.split_last_chunk()?;
    (compute_checksum(contents) == u32::from_le_bytes(*checksum)).then_some(contents)
}
