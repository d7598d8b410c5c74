//! The encoding of metadata and of the values of [messages](crate::wire): postcard, with shared key prefixes in lists of rows.

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::DeserializeOwned};

use crate::{Key, MAX_KEY_BYTES, key::count_shared_prefix};

/// Maximum rows in one list. It bounds the memory into which shared prefixes can expand.
pub const MAX_ROW_COUNT: usize = 16_384;

/// Bytes that are not a valid encoding.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed encoding: {0}")]
pub struct DecodeError(String);

impl DecodeError {
    pub(crate) fn new(cause: impl ToString) -> DecodeError {
        DecodeError(cause.to_string())
    }
}

/// Encodes `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    // Measuring first costs less than growing the buffer, which copies the fragments in it.
    encode_with_length(value, measure_length(value))
}

pub(crate) fn measure_length<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialized_size(value)
        .expect("every sequence has a known length, and a stored record has no added field")
}

pub(crate) fn encode_with_length<T: Serialize + ?Sized>(value: &T, length: usize) -> Bytes {
    let output = postcard::serialize_with_flavor(value, Vec::with_capacity(length));
    output.expect("the value was measured").into()
}

thread_local! {
    /// The message that [`decode_shared`] is decoding. Serde passes no context to a field.
    static SHARED_SOURCE: RefCell<Option<Bytes>> = const { RefCell::new(None) };
}

/// Decodes like [`decode`], but each field that uses [`deserialize_shared`] is a slice of `bytes`.
pub fn decode_shared<T: DeserializeOwned>(bytes: &Bytes) -> Result<T, DecodeError> {
    let outer_source = SHARED_SOURCE.replace(Some(bytes.clone()));
    let result = decode(bytes);
    SHARED_SOURCE.set(outer_source);
    result
}

/// Deserializes a field without a copy if [`decode_shared`] is running. The field then keeps the
/// whole message in memory, so this suits only fields that are short-lived or most of the message.
pub fn deserialize_shared<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let field = <&[u8]>::deserialize(deserializer)?;
    Ok(SHARED_SOURCE.with_borrow(|source| match source {
        Some(source) if source.as_ptr_range().contains(&field.as_ptr()) => source.slice_ref(field),
        _ => Bytes::copy_from_slice(field),
    }))
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes).map_err(DecodeError::new)
}

#[derive(Serialize, Deserialize)]
struct PackedRow<'a, T> {
    shared_length: usize,
    #[serde(with = "serde_bytes")]
    suffix: &'a [u8],
    value: T,
}

impl<'a, T> PackedRow<'a, T> {
    fn new(previous_key: &[u8], key: &'a [u8], value: T) -> Self {
        let shared_length = count_shared_prefix(previous_key, key);
        PackedRow { shared_length, suffix: &key[shared_length..], value }
    }
}

/// Restores the keys, all in one allocation.
fn expand_keys<T>(rows: Vec<PackedRow<T>>) -> Result<Vec<(Key, T)>, DecodeError> {
    if rows.len() > MAX_ROW_COUNT {
        return Err(DecodeError(format!("{} rows, the limit is {MAX_ROW_COUNT}", rows.len())));
    }
    let mut arena = Vec::with_capacity(rows.len() * 32);
    let mut previous = 0..0;
    for row in &rows {
        if row.shared_length > previous.len()
            || row.shared_length + row.suffix.len() > MAX_KEY_BYTES
        {
            return Err(DecodeError::new("a key's shared prefix or length is out of bounds"));
        }
        let offset = arena.len();
        arena.extend_from_within(previous.start..previous.start + row.shared_length);
        arena.extend_from_slice(row.suffix);
        previous = offset..arena.len();
    }
    let mut arena = Bytes::from(arena);
    let expand_row = |row: PackedRow<T>| {
        (Key::from(arena.split_to(row.shared_length + row.suffix.len())), row.value)
    };
    Ok(rows.into_iter().map(expand_row).collect())
}

/// Appends `data`. For 16 to 64 bytes it uses two overlapping moves, which cost a third of a call of
/// `memcpy`. A scan of small readings makes 40 such copies for each.
#[inline(always)]
pub fn append_short(output: &mut Vec<u8>, data: &[u8]) {
    #[inline(always)]
    fn append_overlapping<const LENGTH: usize>(output: &mut Vec<u8>, data: &[u8]) {
        let last_offset = output.len() + data.len() - LENGTH;
        output.extend_from_slice(&data[..LENGTH]);
        output.truncate(last_offset);
        output.extend_from_slice(&data[data.len() - LENGTH..][..LENGTH]);
    }
    match data.len() {
        16..=32 => append_overlapping::<16>(output, data),
        33..=64 => append_overlapping::<32>(output, data),
        _ => output.extend_from_slice(data),
    }
}

/// A list of keys with a value each. A key is encoded as its difference from the one before.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rows<T>(pub Vec<(Key, T)>);

impl<T> Default for Rows<T> {
    fn default() -> Self {
        Rows(Vec::new())
    }
}

impl<T> FromIterator<(Key, T)> for Rows<T> {
    fn from_iter<I: IntoIterator<Item = (Key, T)>>(rows: I) -> Self {
        Rows(rows.into_iter().collect())
    }
}

impl<T: Serialize> Serialize for Rows<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut previous_key: &[u8] = &[];
        serializer.collect_seq(self.0.iter().map(|(key, value)| {
            PackedRow::new(std::mem::replace(&mut previous_key, key), key, value)
        }))
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Rows<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        expand_keys(Vec::deserialize(deserializer)?).map(Rows).map_err(serde::de::Error::custom)
    }
}
