//! Chooses the key of an upload, and decides whether an earlier write of it may have been deleted.

use dorado_core::ValueHash;
use dorado_node::WriteBase;
use serde::{Deserialize, Serialize};

use super::writer::UploadError;

/// The lowest counter of any version.
pub const MIN_COUNTER: u64 = 1;

/// A write that may have been proposed, and so may have taken effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// The milliseconds from the upload's time to that of the key.
    pub key_index: usize,
    /// The formatted version of the tombstone that the key had before the write. Any other tombstone
    /// is from a later delete.
    pub tombstone: Option<String>,
    /// No write of the upload at this key has a lower counter. `None` stands for `MIN_COUNTER`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_counter: Option<u64>,
}

/// What the spool knows about the earlier writes of an upload.
#[derive(Default)]
pub struct UploadHistory {
    pub last_attempt: Option<Attempt>,
    /// True if the spool is from a backup, so that it may lack an attempt at any key.
    pub is_restored: bool,
    /// True if an earlier process added the upload. Its spool may be from an unrecognized backup.
    pub is_loaded: bool,
}

impl UploadHistory {
    /// Returns the record of a write at a key with `base`, whose new version has at least `min_counter`.
    pub fn create_attempt(&self, key_index: usize, base: &WriteBase, min_counter: u64) -> Attempt {
        let counter = match base.entry {
            Some(entry) if entry.is_tombstone => min_counter.max(entry.version.counter + 1),
            // The key has the upload's value.
            Some(entry) => entry.version.counter,
            None => min_counter,
        };
        let min_counter = Some(counter.min(self.find_min_counter(key_index).unwrap_or(counter)));
        Attempt { key_index, tombstone: format_tombstone(base), min_counter }
    }

    /// Returns the lowest counter with which the upload may have been written at a key.
    fn find_min_counter(&self, key_index: usize) -> Option<u64> {
        match &self.last_attempt {
            Some(attempt) if attempt.key_index == key_index => {
                Some(attempt.min_counter.unwrap_or(MIN_COUNTER))
            }
            _ => self.is_restored.then_some(MIN_COUNTER),
        }
    }

    /// Returns true if the upload may have been stored at a key with `base`, and then deleted or replaced.
    fn may_be_removed(&self, key_index: usize, base: &WriteBase) -> bool {
        let min_counter = self.find_min_counter(key_index);
        // A mere restart must not count for an absent key or another upload, which are ordinary.
        match base.entry {
            Some(entry) => (min_counter
                .or((self.is_loaded && !entry.is_upload()).then_some(MIN_COUNTER)))
            .is_some_and(|counter| entry.may_follow_conditional_write(counter)),
            None => min_counter.is_some_and(|counter| base.purged_counter > counter),
        }
    }
}

fn format_tombstone(base: &WriteBase) -> Option<String> {
    base.entry.filter(|entry| entry.is_tombstone).map(|entry| entry.version.to_string())
}

/// Returns the hash of the value of a key with `base`, if it has one.
pub fn get_value_hash(base: &WriteBase) -> Option<ValueHash> {
    base.entry.filter(|entry| !entry.is_tombstone).map(|entry| entry.value_hash)
}

/// Returns the index of the key to write, among those with `bases`.
pub fn select_key_index(
    bases: &[WriteBase],
    value_hash: ValueHash,
    history: &UploadHistory,
) -> Result<usize, UploadError> {
    let last_attempt = history.last_attempt.as_ref();
    let get_hash = |index: usize| get_value_hash(&bases[index]);
    // Beside a copy of the reading, a tombstone may be that of a duplicate.
    if let Some(attempt) = last_attempt
        && !(0..bases.len()).any(|index| get_hash(index) == Some(value_hash))
        && let Some(tombstone) = bases.get(attempt.key_index).and_then(format_tombstone)
        && Some(tombstone) != attempt.tombstone
    {
        // The attempt may have lost to another upload, which was deleted instead.
        return Err(UploadError::Undecided(attempt.key_index));
    }
    // A delete may have freed an earlier key than the one that has this reading, or at which
    // `last_attempt` can still take effect.
    let attempted_index = last_attempt.map(|attempt| attempt.key_index);
    let key_index = (0..bases.len())
        .filter(|index| get_hash(*index).is_none_or(|hash| hash == value_hash))
        .min_by_key(|index| (get_hash(*index).is_none(), Some(*index) != attempted_index))
        .ok_or(UploadError::NoFreeKey)?;
    let may_be_removed = |(index, base)| history.may_be_removed(index, base);
    if get_hash(key_index).is_none() && bases.iter().enumerate().any(may_be_removed) {
        return Err(UploadError::Undecided(key_index));
    }
    Ok(key_index)
}

#[cfg(test)]
mod tests {
    use dorado_core::{Entry, Version, WriteId};

    use super::*;

    /// Returns the base of a key with a value, or with a tombstone for `x`.
    fn create_base(value: &str, counter: u64, conditional_counter: u64) -> WriteBase {
        let version = Version { counter, write_id: WriteId(7).with_upload_mark(true) };
        let entry = Entry::new(version, Some(value.as_bytes()).filter(|_| value != "x"));
        WriteBase {
            version,
            entry: Some(Entry { conditional_counter, ..entry }),
            purged_counter: 0,
        }
    }

    fn create_absent_base(purged_counter: u64) -> WriteBase {
        WriteBase { entry: None, purged_counter, ..create_base("x", purged_counter, 0) }
    }

    fn create_history(key_index: usize, base: WriteBase, min_counter: u64) -> UploadHistory {
        let attempt = UploadHistory::default().create_attempt(key_index, &base, min_counter);
        UploadHistory { last_attempt: Some(attempt), ..UploadHistory::default() }
    }

    /// Selects a key for the value `a`, among those with `bases` and a free one.
    fn format_selection(bases: &[WriteBase], history: &UploadHistory) -> String {
        let bases = [bases, &[create_absent_base(0)]].concat();
        format!("{:?}", select_key_index(&bases, ValueHash::from_value(b"a"), history))
    }

    #[test]
    fn key_with_the_value_comes_first_and_then_that_of_the_last_attempt() {
        let bases = [create_base("x", 2, 1), create_base("b", 1, 1), create_absent_base(0)];
        let history = create_history(2, bases[2], 1);
        assert_eq!(format_selection(&bases, &UploadHistory::default()), "Ok(0)");
        assert_eq!(format_selection(&bases, &history), "Ok(2)");
        let bases = [&bases[..], &[create_base("a", 1, 1)]].concat();
        assert_eq!(format_selection(&bases, &history), "Ok(3)");
    }

    #[test]
    fn only_a_tombstone_from_before_the_last_attempt_is_replaced() {
        let tombstone = create_base("x", 4, 3);
        for (base, expected) in [
            (tombstone, "Ok(0)"),
            (create_base("x", 2, 1), "Err(Undecided(0))"),
            (create_absent_base(0), "Err(Undecided(0))"),
        ] {
            assert_eq!(format_selection(&[tombstone], &create_history(0, base, 1)), expected);
        }
    }

    #[test]
    fn upload_is_set_aside_only_if_its_attempt_may_have_been_removed() {
        let history = create_history(0, create_absent_base(4), 5);
        for (base, expected) in [
            // A delete of the attempt has counter 6 or more.
            (create_absent_base(5), "Ok(0)"),
            (create_absent_base(6), "Err(Undecided(0))"),
            // A competing upload, puts that follow no upload, and a put that follows one.
            (create_base("b", 5, 5), "Ok(1)"),
            (create_base("b", 7, 4), "Ok(1)"),
            (create_base("b", 7, 5), "Err(Undecided(1))"),
            (create_base("a", 7, 5), "Ok(0)"),
        ] {
            assert_eq!(format_selection(&[base], &history), expected, "{base:?}");
        }
        assert_eq!(history.create_attempt(0, &create_absent_base(5), 9).min_counter, Some(5));
    }

    #[test]
    fn upload_of_an_earlier_process_is_set_aside_only_for_the_entry_of_a_removed_upload() {
        let history = UploadHistory { is_loaded: true, ..UploadHistory::default() };
        for (base, expected) in [
            (create_absent_base(9), "Ok(0)"),
            (create_base("x", 2, 0), "Ok(0)"),
            (create_base("x", 2, 1), "Err(Undecided(0))"),
            (create_base("b", 3, 3), "Ok(1)"),
            (create_base("b", 3, 1), "Err(Undecided(1))"),
        ] {
            assert_eq!(format_selection(&[base], &history), expected, "{base:?}");
        }
    }

    #[test]
    fn restored_upload_is_set_aside_only_if_it_may_have_been_removed_from_some_key() {
        let history = UploadHistory { last_attempt: None, is_restored: true, is_loaded: true };
        for (base, expected) in [
            (create_absent_base(1), "Ok(1)"),
            (create_absent_base(2), "Err(Undecided(1))"),
            (create_base("x", 2, 0), "Ok(1)"),
            (create_base("x", 2, 1), "Err(Undecided(1))"),
            (create_base("a", 1, 1), "Ok(1)"),
        ] {
            let bases = [create_base("b", 1, 1), base];
            assert_eq!(format_selection(&bases, &history), expected, "{base:?}");
        }
    }
}
