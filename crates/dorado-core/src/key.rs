//! Keys, and half-open intervals of keys.

use std::{
    borrow::Borrow,
    cmp::Ordering,
    fmt,
    hash::{Hash, Hasher},
    ops::Deref,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Maximum length of a stored key.
pub const MAX_KEY_BYTES: usize = 1024;

/// A stored key or an interval bound: UTF-8 text, ordered by its bytes.
///
/// A bound may be empty or longer than [`MAX_KEY_BYTES`]. [`Key::validate`] checks a stored key.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Key(Bytes);

/// Why a key cannot be stored.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// The key has no bytes.
    #[error("key is empty, expected 1 to {MAX_KEY_BYTES} bytes")]
    Empty,
    /// The key has this many bytes, which is over the limit.
    #[error("key has {0} bytes, the limit is {MAX_KEY_BYTES}")]
    TooLong(usize),
    /// The key is not UTF-8.
    #[error("key is not valid UTF-8")]
    NotUtf8,
}

impl Key {
    /// Checks that this key may be stored.
    pub fn validate(&self) -> Result<(), KeyError> {
        match self.len() {
            0 => Err(KeyError::Empty),
            length if length > MAX_KEY_BYTES => Err(KeyError::TooLong(length)),
            _ => str::from_utf8(self).map(drop).map_err(|_| KeyError::NotUtf8),
        }
    }

    /// Returns the smallest bound above this key.
    pub fn get_successor(&self) -> Key {
        Key([&self[..], &[0]].concat().into())
    }

    /// Returns the shortest prefix of `upper` that is above `lower` and ends at a character
    /// boundary. Requires `lower < upper`.
    pub fn find_separator(lower: &[u8], upper: &[u8]) -> Key {
        let is_continuation_byte = |byte: &&u8| **byte & 0xc0 == 0x80;
        let length = (count_shared_prefix(lower, upper) + 1).min(upper.len());
        let continuation_count = upper[length..].iter().take_while(is_continuation_byte).count();
        Key::from(&upper[..length + continuation_count])
    }
}

/// Returns the length of the longest common prefix.
#[inline]
pub fn count_shared_prefix(first: &[u8], second: &[u8]) -> usize {
    let word_pairs = first.as_chunks::<8>().0.iter().zip(second.as_chunks::<8>().0);
    let mut offset = 0;
    for (a, b) in word_pairs {
        match u64::from_le_bytes(*a) ^ u64::from_le_bytes(*b) {
            0 => offset += 8,
            difference => return offset + difference.trailing_zeros() as usize / 8,
        }
    }
    offset + first[offset..].iter().zip(&second[offset..]).take_while(|(a, b)| a == b).count()
}

impl Deref for Key {
    type Target = [u8];
    #[inline]
    fn deref(&self) -> &[u8] {
        // An empty `Bytes` points to unmapped memory, where the masked load of glibc's AVX-512
        // `memcmp` takes a slow path. The first range's start is empty, and is compared constantly.
        static MAPPED: [u8; 1] = [0];
        if self.0.is_empty() { &MAPPED[..0] } else { &self.0 }
    }
}

impl Borrow<[u8]> for Key {
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl PartialEq for Key {
    #[inline]
    fn eq(&self, other: &Key) -> bool {
        **self == **other
    }
}

impl Eq for Key {}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Key) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Key) -> Ordering {
        (**self).cmp(other)
    }
}

impl Hash for Key {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (**self).hash(state);
    }
}

impl From<&[u8]> for Key {
    fn from(bytes: &[u8]) -> Key {
        Key(Bytes::copy_from_slice(bytes))
    }
}

impl From<Bytes> for Key {
    fn from(bytes: Bytes) -> Key {
        Key(bytes)
    }
}

impl From<&str> for Key {
    fn from(text: &str) -> Key {
        text.as_bytes().into()
    }
}

impl From<String> for Key {
    fn from(text: String) -> Key {
        Key(text.into())
    }
}

impl fmt::Display for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&String::from_utf8_lossy(self), formatter)
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(&String::from_utf8_lossy(self), formatter)
    }
}

/// The order in which a scan visits keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Direction {
    /// Ascending keys.
    #[default]
    Forward,
    /// Descending keys.
    Reverse,
}

impl Direction {
    /// Returns the opposite order.
    pub fn reverse(self) -> Direction {
        match self {
            Direction::Forward => Direction::Reverse,
            Direction::Reverse => Direction::Forward,
        }
    }

    /// Returns the bound that continues a scan after `key`: its next start, or its next end.
    pub fn get_bound_after(self, key: &Key) -> Key {
        match self {
            Direction::Forward => key.get_successor(),
            Direction::Reverse => key.clone(),
        }
    }

    /// Compares two keys in visiting order.
    pub fn compare_keys(self, first: &[u8], second: &[u8]) -> Ordering {
        match self {
            Direction::Forward => first.cmp(second),
            Direction::Reverse => second.cmp(first),
        }
    }
}

/// The keys from `start`, inclusive, to `end`, exclusive. The default is the whole key space.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyInterval {
    /// Inclusive lower bound. The empty bound is below every key.
    pub start: Key,
    /// Exclusive upper bound, or `None` for no bound.
    pub end: Option<Key>,
}

impl KeyInterval {
    /// Returns the interval that contains only `key`.
    pub fn from_key(key: &Key) -> KeyInterval {
        KeyInterval { start: key.clone(), end: Some(key.get_successor()) }
    }

    /// Returns the interval of the keys that start with `prefix`.
    pub fn from_prefix(prefix: &str) -> KeyInterval {
        // UTF-8 byte order equals code point order, so the bound increments the last code point.
        let mut end = prefix.trim_end_matches(char::MAX).to_owned();
        let next_character = end.pop().and_then(|last| (last..=char::MAX).nth(1));
        let end = next_character.map(|character| Key::from(format!("{end}{character}")));
        KeyInterval { start: prefix.into(), end }
    }

    /// Returns the bound at which a scan in `direction` begins, unless there is none.
    pub fn get_first_bound(&self, direction: Direction) -> Option<&Key> {
        match direction {
            Direction::Forward => Some(&self.start),
            Direction::Reverse => self.end.as_ref(),
        }
    }

    /// Returns true if no key is in the interval.
    pub fn is_empty(&self) -> bool {
        !self.ends_after(&self.start)
    }

    /// Returns true if `key` is below the upper bound.
    pub fn ends_after(&self, key: &[u8]) -> bool {
        self.end.as_deref().is_none_or(|end| key < end)
    }

    /// Returns true if `key` is in the interval.
    pub fn contains_key(&self, key: &[u8]) -> bool {
        (self.start.is_empty() || *self.start <= *key) && self.ends_after(key)
    }

    /// Returns true if the interval has keys below `key` and from it on.
    pub fn is_split_key(&self, key: &[u8]) -> bool {
        *self.start < *key && self.ends_after(key)
    }

    /// Returns true if the bounds of `other` are within those of this interval.
    pub fn contains_interval(&self, other: &KeyInterval) -> bool {
        let contains_end = |end: &Key| other.end.as_ref().is_some_and(|other| other <= end);
        self.start <= other.start && self.end.as_ref().is_none_or(contains_end)
    }

    /// Returns true if a key is in both intervals.
    pub fn overlaps(&self, other: &KeyInterval) -> bool {
        let start = (&self.start).max(&other.start);
        self.ends_after(start) && other.ends_after(start)
    }

    /// Returns the keys that are in both intervals.
    pub fn intersect(&self, other: &KeyInterval) -> KeyInterval {
        KeyInterval {
            start: (&self.start).max(&other.start).clone(),
            end: self.end.iter().chain(&other.end).min().cloned(),
        }
    }

    /// Returns the smallest interval that contains both.
    pub fn extend(&self, other: &KeyInterval) -> KeyInterval {
        KeyInterval {
            start: (&self.start).min(&other.start).clone(),
            end: self
                .end
                .as_ref()
                .zip(other.end.as_ref())
                .map(|(own, other)| own.max(other).clone()),
        }
    }

    /// Returns the part that a scan in `direction` has visited once it has visited `key`.
    pub fn truncate_after(&self, key: &Key, direction: Direction) -> KeyInterval {
        match direction {
            Direction::Forward => {
                KeyInterval { start: self.start.clone(), end: Some(key.get_successor()) }
            }
            Direction::Reverse => KeyInterval { start: key.clone(), end: self.end.clone() },
        }
    }

    /// Returns the part that a scan in `direction` visits after `visited`, unless it is empty.
    pub fn get_remainder(&self, visited: &KeyInterval, direction: Direction) -> Option<Self> {
        let beyond = match direction {
            Direction::Forward => KeyInterval { start: visited.end.clone()?, end: None },
            Direction::Reverse => {
                KeyInterval { start: Key::default(), end: Some(visited.start.clone()) }
            }
        };
        Some(self.intersect(&beyond)).filter(|remainder| !remainder.is_empty())
    }
}

impl fmt::Debug for KeyInterval {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match &self.end {
            Some(end) => write!(formatter, "[{:?}, {end:?})", self.start),
            None => write!(formatter, "[{:?}, unbounded)", self.start),
        }
    }
}
