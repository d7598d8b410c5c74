//! The encoding of keys with their entries that pages and table blocks share.
//!
//! A key is its difference from the previous key: the length of the shared prefix, and the bytes
//! that follow. If both keys have the same length, the shared suffix is omitted too, so consecutive
//! timestamps cost a few bytes.

use bytes::Bytes;

use crate::{
    Entry, Key, MAX_KEY_BYTES, ValueHash, Version, WriteId,
    key::count_shared_prefix,
    packing::{DecodeError, MAX_ROW_COUNT},
    register::Ballot,
    varint::{Reader, write_slice, write_varint},
};

/// Keys up to this length are copied with a fixed-size move instead of a `memmove` call.
const SHORT_KEY_BYTES: usize = 48;

/// Appends `key` as its difference from `previous_key`, which is empty for the first key.
#[inline(always)]
pub fn pack_key(previous_key: &[u8], key: &[u8], output: &mut Vec<u8>) {
    let prefix_length = count_shared_prefix(previous_key, key);
    let has_same_length = previous_key.len() == key.len();
    let mut end = key.len();
    while has_same_length && end > prefix_length && key[end - 1] == previous_key[end - 1] {
        end -= 1;
    }
    write_varint(output, (prefix_length as u64) << 1 | u64::from(has_same_length));
    write_slice(output, &key[prefix_length..end]);
}

/// Reads a key that was packed without a previous key.
#[inline(always)]
pub fn read_first_key<'a>(reader: &mut Reader<'a>) -> Option<&'a [u8]> {
    (reader.read_varint()? < 2).then(|| reader.read_slice())?
}

/// Restores consecutive keys into one buffer.
#[derive(Default)]
pub struct KeyBuffer {
    /// The keys, and unused bytes from `end` on.
    bytes: Vec<u8>,
    previous_start: usize,
    end: usize,
}

impl KeyBuffer {
    /// Removes all keys, and keeps the memory.
    pub fn clear(&mut self) {
        (self.previous_start, self.end) = (0, 0);
    }

    /// Returns the concatenated keys.
    #[inline(always)]
    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes[..self.end]
    }

    /// Makes room for `length` further bytes of keys.
    #[inline(always)]
    pub fn reserve_bytes(&mut self, length: usize) {
        if self.bytes.len() < self.end + length {
            self.bytes.resize(2 * self.end + length + SHORT_KEY_BYTES, 0);
        }
    }

    /// Appends `key`, and returns its offset.
    pub fn push_key(&mut self, key: &[u8]) -> usize {
        self.reserve_bytes(key.len());
        self.bytes[self.end..][..key.len()].copy_from_slice(key);
        (self.previous_start, self.end) = (self.end, self.end + key.len());
        self.previous_start
    }

    /// Appends the key that [`pack_key`] wrote, and returns its offset, or `None` if it is malformed.
    #[inline(always)]
    pub fn unpack_key(&mut self, reader: &mut Reader) -> Option<usize> {
        let header = reader.read_varint()? as usize;
        let prefix_length = header >> 1;
        let difference = reader.read_slice()?;
        let previous_start = self.previous_start;
        let start = self.end;
        let previous_length = start - previous_start;
        let difference_end = prefix_length + difference.len();
        let length = if header & 1 == 1 { previous_length } else { difference_end };
        if prefix_length > previous_length || difference_end > length {
            return None;
        }
        self.reserve_bytes(length.max(previous_length).max(SHORT_KEY_BYTES));
        if previous_length <= SHORT_KEY_BYTES {
            self.bytes.copy_within(previous_start..previous_start + SHORT_KEY_BYTES, start);
        } else {
            self.bytes.copy_within(previous_start..start, start);
        }
        match difference {
            [byte] => self.bytes[start + prefix_length] = *byte,
            _ => self.bytes[start..][prefix_length..difference_end].copy_from_slice(difference),
        }
        (self.previous_start, self.end) = (start, start + length);
        Some(start)
    }
}

/// Appends one row to `output`, for [`unpack_rows`]. `previous_key` is empty for the first row.
#[inline(always)]
pub fn pack_row(previous_key: &[u8], key: &[u8], entry: &Entry, output: &mut Vec<u8>) {
    pack_key(previous_key, key, output);
    pack_entry(entry, output);
}

/// Appends `entry`. One with the fields of a register has them after a 0, which is not a valid counter.
#[inline(always)]
pub fn pack_entry(entry: &Entry, output: &mut Vec<u8>) {
    output.extend_from_slice(&entry.version.write_id.0.to_le_bytes());
    output.extend_from_slice(&entry.value_hash.0);
    let Entry { ballot, conditional_counter, is_copy, version, .. } = *entry;
    if ballot != Ballot::default() || conditional_counter > 0 || is_copy || version.counter == 0 {
        output.push(0);
        write_varint(output, ballot.epoch);
        write_varint(output, u64::from(ballot.round) << 1 | u64::from(is_copy));
        write_varint(output, version.counter.wrapping_sub(conditional_counter));
    }
    write_varint(output, version.counter);
    write_varint(output, u64::from(entry.value_length) << 1 | u64::from(entry.is_tombstone));
}

/// Reads what [`pack_entry`] wrote.
#[inline(always)]
pub fn unpack_entry(reader: &mut Reader) -> Option<Entry> {
    let write_id = WriteId(u64::from_le_bytes(reader.read_array()?));
    let value_hash = ValueHash(reader.read_array()?);
    let (mut ballot, mut conditional_counter, mut is_copy) = Default::default();
    let mut counter = reader.read_varint()?;
    if counter == 0 {
        let (epoch, round_and_flag) = (reader.read_varint()?, reader.read_varint()?);
        ballot = Ballot { epoch, round: u32::try_from(round_and_flag >> 1).ok()? };
        is_copy = round_and_flag & 1 == 1;
        let counter_difference = reader.read_varint()?;
        counter = reader.read_varint()?;
        conditional_counter = counter.wrapping_sub(counter_difference);
    }
    let length_and_flag = reader.read_varint()?;
    let value_length = u32::try_from(length_and_flag >> 1).ok()?;
    Some(Entry {
        version: Version { counter, write_id },
        is_tombstone: length_and_flag & 1 == 1,
        value_length,
        value_hash,
        ballot,
        conditional_counter,
        is_copy,
    })
}

/// Decodes the rows that [`pack_row`] appended. Their keys share one allocation.
pub fn unpack_rows(bytes: &[u8]) -> Result<Vec<(Key, Entry)>, DecodeError> {
    let mut reader = Reader(bytes);
    let mut keys = KeyBuffer::default();
    let mut rows = Vec::with_capacity((bytes.len() / 32).min(MAX_ROW_COUNT) + 1);
    let mut key_lengths = Vec::with_capacity(rows.capacity());
    keys.reserve_bytes(bytes.len());
    while !reader.0.is_empty() {
        let row = keys.unpack_key(&mut reader).zip(unpack_entry(&mut reader));
        let (start, entry) = row.ok_or_else(|| DecodeError::new("a packed row is malformed"))?;
        if keys.end - start > MAX_KEY_BYTES || rows.len() == MAX_ROW_COUNT {
            return Err(DecodeError::new(format!(
                "the limits are {MAX_ROW_COUNT} rows and {MAX_KEY_BYTES} bytes per key"
            )));
        }
        key_lengths.push((keys.end - start) as u16);
        rows.push((Key::default(), entry));
    }
    let mut keys = Bytes::from(keys.bytes);
    for ((key, _), length) in rows.iter_mut().zip(key_lengths) {
        *key = keys.split_to(length.into()).into();
    }
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stores have these bytes, so they must never change.
    #[test]
    fn entries_with_and_without_a_ballot_keep_their_encodings() {
        let released = Entry {
            value_hash: ValueHash([9; 16]),
            ..Entry::new(Version { counter: 5, write_id: WriteId(7) }, Some(b"abc"))
        };
        let ballot = Ballot { epoch: 300, round: 2 };
        let copy = Entry { ballot, conditional_counter: 4, is_copy: true, ..released };
        for (entry, suffix) in [(released, &[5, 6][..]), (copy, &[0, 0xac, 2, 5, 1, 5, 6])] {
            let mut bytes = Vec::new();
            pack_entry(&entry, &mut bytes);
            assert_eq!(bytes, [&7_u64.to_le_bytes()[..], &[9; 16], suffix].concat());
            assert_eq!(unpack_entry(&mut Reader(&bytes)), Some(entry));
        }
    }
}
