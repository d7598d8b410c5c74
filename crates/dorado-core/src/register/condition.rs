//! The conditions of writes.

use crate::{Entry, Version, WriteId, purge::PurgeCounters};

/// The state that a key must have for a write to take effect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Condition {
    /// Any state.
    #[default]
    Always,
    /// The key has no value.
    IsAbsent,
    /// The key has a value.
    IsPresent,
    /// The key has a value with this version.
    HasVersion(Version),
    /// The key has this [base](get_base). A put also succeeds if the key already has its value.
    HasBase(Version),
    /// The key has no entry above this version. The write takes exactly this version.
    IsBelow(Version),
    /// The key has no value. A put also succeeds if the key already has its value.
    IsAbsentOrEqual,
    /// The key has neither a value nor a tombstone. A put also succeeds if the key already has its value.
    IsUnwrittenOrEqual,
}

impl Condition {
    /// Returns true if a write may replace `current`, which is not a purged tombstone.
    pub fn is_met(self, current: Option<&Entry>, counters: &PurgeCounters) -> bool {
        let value_version = current.and_then(Entry::get_value_version);
        match self {
            Condition::Always => true,
            Condition::IsAbsent | Condition::IsAbsentOrEqual => value_version.is_none(),
            Condition::IsPresent => value_version.is_some(),
            Condition::HasVersion(version) => value_version == Some(version),
            Condition::HasBase(base) => get_base(current, counters) == base,
            Condition::IsBelow(version) => current.is_none_or(|entry| entry.version < version),
            Condition::IsUnwrittenOrEqual => current.is_none(),
        }
    }

    /// Returns true if a put that finds its value at the key is acknowledged with that version.
    pub(super) fn allows_equal_value(self) -> bool {
        matches!(
            self,
            Condition::HasBase(_) | Condition::IsAbsentOrEqual | Condition::IsUnwrittenOrEqual
        )
    }
}

/// Returns the version that names the state of a key with the entry `current`. That of a key without an
/// entry changes with each purge, because the key may have been written and deleted.
pub fn get_base(current: Option<&Entry>, counters: &PurgeCounters) -> Version {
    let absent = Version { counter: counters.purged, write_id: WriteId(u64::MAX) };
    current.map_or(absent, |entry| entry.version)
}
