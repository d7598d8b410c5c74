//! Varints and length-prefixed slices, for the encodings that are too hot for serde.

/// Appends `value` in LEB128.
#[inline(always)]
pub fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Appends the length of `data`, then `data`.
#[inline(always)]
pub fn write_slice(output: &mut Vec<u8>, data: &[u8]) {
    write_varint(output, data.len() as u64);
    output.extend_from_slice(data);
}

/// The unread part of a buffer. Every method returns `None` if the buffer is too short.
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    /// Reads one byte.
    #[inline(always)]
    pub fn read_byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    /// Reads `length` bytes.
    #[inline(always)]
    pub fn read_bytes(&mut self, length: usize) -> Option<&'a [u8]> {
        self.0.split_off(..length)
    }

    /// Reads `LENGTH` bytes.
    #[inline(always)]
    pub fn read_array<const LENGTH: usize>(&mut self) -> Option<[u8; LENGTH]> {
        self.read_bytes(LENGTH)?.try_into().ok()
    }

    /// Reads what [`write_varint`] wrote.
    #[inline(always)]
    pub fn read_varint(&mut self) -> Option<u64> {
        let first_byte = self.read_byte()?;
        if first_byte < 0x80 {
            return Some(first_byte.into());
        }
        let mut value = u64::from(first_byte & 0x7f);
        for index in 1..10 {
            let byte = self.read_byte()?;
            value |= u64::from(byte & 0x7f) << (7 * index);
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    /// Reads what [`write_slice`] wrote.
    #[inline(always)]
    pub fn read_slice(&mut self) -> Option<&'a [u8]> {
        let length = self.read_varint()?;
        self.read_bytes(length as usize)
    }
}
