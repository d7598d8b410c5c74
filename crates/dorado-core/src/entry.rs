//! Versions, entries and fragment metadata.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Epoch, erasure, register::Ballot};

/// Maximum length of a value.
pub const MAX_VALUE_BYTES: usize = 16 << 20;

/// Names one write among the writes of its key. It is drawn at random.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct WriteId(#[serde(with = "postcard::fixint::le")] pub u64);

impl WriteId {
    /// The low bits must stay random, because they select page segments and the shares of a repair.
    const UPLOAD_BIT_INDEX: u32 = 32;

    /// Orders each delete above every put with its counter.
    const DELETE_BIT_INDEX: u32 = 63;

    fn with_bit(self, bit_index: u32, is_set: bool) -> WriteId {
        WriteId(self.0 & !(1 << bit_index) | u64::from(is_set) << bit_index)
    }

    /// Sets or clears the bit that is 1 for a delete. No put can then follow a tombstone at its counter.
    pub fn with_delete_mark(self, is_delete: bool) -> WriteId {
        self.with_bit(Self::DELETE_BIT_INDEX, is_delete)
    }

    /// Returns the bit of [`WriteId::with_delete_mark`].
    pub fn has_delete_mark(self) -> bool {
        self.0 >> Self::DELETE_BIT_INDEX == 1
    }

    /// Sets or clears the bit that is 1 for a conditional write only if it is an upload.
    pub fn with_upload_mark(self, is_upload: bool) -> WriteId {
        self.with_bit(Self::UPLOAD_BIT_INDEX, is_upload)
    }

    /// Returns the bit of [`WriteId::with_upload_mark`].
    pub fn has_upload_mark(self) -> bool {
        self.0 >> Self::UPLOAD_BIT_INDEX & 1 == 1
    }
}

/// Orders the writes of one key. No clock is involved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    /// At least 1. A write takes one more than the highest counter that it saw.
    pub counter: u64,
    /// Orders concurrent writes that chose the same counter.
    pub write_id: WriteId,
}

/// Formats 32 hexadecimal digits, which sort in version order.
impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:016x}{:016x}", self.counter, self.write_id.0)
    }
}

impl Version {
    /// Returns the next version with this counter. The tombstone that clears an unavailable value has it.
    pub fn get_successor(self) -> Option<Version> {
        Some(Version { write_id: WriteId(self.write_id.0.checked_add(1)?), ..self })
    }

    /// Parses the 32 hexadecimal digits of a formatted version.
    pub fn parse_digits(text: &str) -> Option<Version> {
        let is_valid = text.len() == 32 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let number = u128::from_str_radix(text, 16).ok().filter(|_| is_valid)?;
        Some(Version { counter: (number >> 64) as u64, write_id: WriteId(number as u64) })
    }
}

/// The first 16 bytes of a value's BLAKE3 hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ValueHash(pub [u8; 16]);

impl ValueHash {
    /// Hashes `value`.
    pub fn from_value(value: &[u8]) -> ValueHash {
        ValueHash(blake3::hash(value).as_bytes().as_chunks().0[0])
    }
}

/// The commit record of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// The version of the write.
    pub version: Version,
    /// True for a delete. A tombstone has no fragments, and its length and hash are zero.
    pub is_tombstone: bool,
    /// Length of the value in bytes.
    pub value_length: u32,
    /// Hash of the value.
    pub value_hash: ValueHash,
    /// The ballot at which it was proposed.
    pub ballot: Ballot,
    /// No conditional write among this one and its ancestors has a higher counter.
    pub conditional_counter: u64,
    /// True if Sync has copied it without knowing that it is chosen. Its holder has not accepted it.
    pub is_copy: bool,
}

impl Entry {
    /// Returns the entry of a write of `value`, or of a delete if it is `None`.
    pub fn new(version: Version, value: Option<&[u8]>) -> Entry {
        Entry {
            version,
            is_tombstone: value.is_none(),
            value_length: value.map_or(0, |value| value.len() as u32),
            value_hash: value.map(ValueHash::from_value).unwrap_or_default(),
            ballot: Ballot::default(),
            conditional_counter: 0,
            is_copy: false,
        }
    }

    /// Returns the key by which a holder keeps the highest of the entries that it is given.
    #[inline]
    pub fn get_rank(&self) -> (Ballot, Version, bool) {
        (self.ballot, self.version, !self.is_copy)
    }

    /// Returns this write as it is accepted at `ballot`.
    pub fn with_ballot(self, ballot: Ballot) -> Entry {
        Entry { ballot, is_copy: false, ..self }
    }

    /// Returns what Sync stores for this entry, which is chosen if a commit quorum of its sources has it.
    pub fn to_synced(self, has_quorum: bool) -> Entry {
        Entry { is_copy: self.is_copy || !has_quorum, ..self }
    }

    /// Returns the version, unless this is a tombstone.
    pub fn get_value_version(&self) -> Option<Version> {
        (!self.is_tombstone).then_some(self.version)
    }

    /// Returns true if the write had a condition.
    pub fn is_conditional(&self) -> bool {
        self.conditional_counter == self.version.counter
    }

    /// Returns true if an upload has written this value.
    pub fn is_upload(&self) -> bool {
        !self.is_tombstone && self.is_conditional() && self.version.write_id.has_upload_mark()
    }

    /// Returns true if a conditional write with at least `counter` may be an ancestor of this entry.
    pub fn may_follow_conditional_write(&self, counter: u64) -> bool {
        self.version.counter > counter && self.conditional_counter >= counter
    }

    /// Returns true if the unconditional write of `version` counts as overwritten once this entry is
    /// chosen, whether or not it is an ancestor: no write above `version` has depended on the key's state.
    pub fn supersedes(&self, version: Version) -> bool {
        self.version > version && self.conditional_counter < version.counter
    }

    /// Returns the length of the value, which is 0 for any tombstone.
    #[inline]
    pub fn get_value_bytes(&self) -> usize {
        if self.is_tombstone { 0 } else { self.value_length as usize }
    }

    /// Returns the length of each of the value's fragments.
    pub fn get_fragment_length(&self) -> usize {
        erasure::get_fragment_length(self.value_length as usize)
    }
}

/// What a holder records about one fragment that it stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FragmentInfo {
    /// The write that the fragment belongs to.
    pub write_id: WriteId,
    /// The fragment's index in the code, 0 to 13.
    pub index: u8,
    /// The counter of the write's version, or 0 while the fragment is pending.
    pub counter: u64,
    /// The last epoch at which a writer stored this pending fragment, or else 0.
    pub stored_epoch: Epoch,
    /// Length of the fragment in bytes.
    pub length: u32,
}

impl FragmentInfo {
    /// Returns the version of the fragment's write, unless the fragment is pending.
    pub fn get_version(&self) -> Option<Version> {
        (self.counter > 0).then_some(Version { counter: self.counter, write_id: self.write_id })
    }
}
