//! The conditions of writes.

use crate::{Entry, Version, WriteId, archive::Origin, purge::PurgeCounters};

/// The write id of the base of a key without a value.
const ABSENT_WRITE_ID: WriteId = WriteId(u64::MAX);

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
    /// The key has not changed since it had this [base](get_base). A put also succeeds if the key already has its value.
    HasBase(Version),
    /// The key has no entry above this version. The write takes exactly this version.
    IsBelow(Version),
    /// The key has no value. A put also succeeds if the key already has its value.
    IsAbsentOrEqual,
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
            Condition::HasBase(base) if base.write_id == ABSENT_WRITE_ID => {
                let counter = current.map_or(counters.purged, |entry| entry.version.counter);
                value_version.is_none() && counter <= base.counter
            }
            Condition::HasBase(base) => current.is_some_and(|entry| entry.version == base),
            Condition::IsBelow(version) => current.is_none_or(|entry| entry.version < version),
        }
    }

    /// Returns the condition of a write for which every holder has had `current`. No earlier write up to
    /// `sealed` can then still be chosen, so the end of that purge hides no value.
    pub(super) fn advance_base(
        self,
        current: Option<&Entry>,
        counters: &PurgeCounters,
    ) -> Condition {
        match self {
            Condition::HasBase(base)
                if base.write_id == ABSENT_WRITE_ID && self.is_met(current, counters) =>
            {
                Condition::HasBase(Version { counter: base.counter.max(counters.sealed), ..base })
            }
            _ => self,
        }
    }

    /// Returns true if a put that finds its value at the key is acknowledged with that version.
    pub(super) fn allows_equal_value(self) -> bool {
        matches!(self, Condition::HasBase(_) | Condition::IsAbsentOrEqual)
    }
}

/// Returns the version that names the state of a key with the entry `current`.
///
/// For a key without a value it has a counter that the tombstone of any later value exceeds. That base holds
/// until a higher counter is purged, because the key may then have been written and deleted.
pub fn get_base(current: Option<&Entry>, counters: &PurgeCounters) -> Version {
    let absent = |counter| Version { counter, write_id: ABSENT_WRITE_ID };
    match current {
        Some(entry) if !entry.is_tombstone => entry.version,
        // A put can follow an unmarked tombstone at its counter, so only its version names that state. The
        // version of a closure's tombstone also shows an import that no client has deleted the key.
        Some(Entry { version, .. }) if version.counter > counters.floor => {
            let is_delete = version.write_id.has_delete_mark()
                && version.write_id.get_origin() != Origin::Closure;
            if is_delete { absent(version.counter) } else { *version }
        }
        _ => absent(counters.floor),
    }
}
