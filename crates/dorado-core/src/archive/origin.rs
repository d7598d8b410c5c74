//! Records in its write id that an entry only stands for an earlier write, although its version is new.

use crate::{Descriptor, Entry, Version, WriteId, descriptor::compute_first_counter};

/// The bits of a write id below its tag. They include the mark of an upload. That of a delete is above it.
const RANDOM_BIT_COUNT: u32 = 40;
const ARCHIVE_TAG: u64 = 0x25_C317;
const BACKUP_TAG: u64 = 0x35_C317;
const CLOSURE_TAG: u64 = 0x45_C317;

/// Where a write came from. Only a client's write is later than the archived writes of its key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Origin {
    /// A client.
    #[default]
    Client,
    /// A merge has copied it from an archive.
    Archive,
    /// The operator has imported it from a backup.
    Backup,
    /// It is the tombstone of a key whose value was given up.
    Closure,
}

impl WriteId {
    /// That of a tombstone with which a merge deletes a key in an open loss. No id is lower.
    pub(super) const RETRACTION: WriteId = WriteId(0);
    /// That of the tombstone for an unavailable value of an earlier generation.
    pub const CLOSURE: WriteId = WriteId(1);

    /// Returns the origin that this id records.
    pub fn get_origin(self) -> Origin {
        match (self, self.with_delete_mark(false).0 >> RANDOM_BIT_COUNT) {
            (WriteId::RETRACTION, _) | (_, ARCHIVE_TAG) => Origin::Archive,
            (WriteId::CLOSURE, _) | (_, CLOSURE_TAG) => Origin::Closure,
            (_, BACKUP_TAG) => Origin::Backup,
            _ => Origin::Client,
        }
    }

    /// Makes this random id record `origin`.
    pub fn with_origin(self, origin: Origin) -> WriteId {
        let tag = match origin {
            _ if self.get_origin() == origin => return self,
            Origin::Client => 1,
            Origin::Archive => ARCHIVE_TAG,
            Origin::Backup => BACKUP_TAG,
            Origin::Closure => CLOSURE_TAG,
        };
        WriteId(tag << RANDOM_BIT_COUNT | self.0 & ((1 << RANDOM_BIT_COUNT) - 1))
            .with_delete_mark(self.has_delete_mark())
    }
}

impl Entry {
    /// Returns where this write came from.
    pub fn get_origin(&self) -> Origin {
        self.version.write_id.get_origin()
    }
}

impl Descriptor {
    /// Returns the version with which a merge deletes a key in an open loss.
    pub fn get_retraction_version(&self) -> Version {
        Version { counter: self.counters.sealed.saturating_add(1), write_id: WriteId::RETRACTION }
    }

    /// Returns true if an earlier generation has written `version`.
    pub fn is_inherited(&self, version: Version) -> bool {
        version.counter <= compute_first_counter(self.get_generation())
    }

    /// Returns true if the range may have purged a tombstone in any generation but the first. A cancellation keeps
    /// the purged counter of the generation before it, and an acceptance its closed losses.
    pub fn may_have_purged_since_first_generation(&self) -> bool {
        let (first_counter, counters) =
            (compute_first_counter(self.get_generation()), self.counters);
        let losses = &self.closed_losses;
        self.get_generation() > 0
            && (counters.sealed > first_counter
                || (compute_first_counter(1) + 1..first_counter).contains(&counters.purged)
                || losses.iter().any(|loss| loss.unix_time_s != losses[0].unix_time_s))
    }

    /// Returns true if only a merge can have written `version`, and a later archive may supersede it.
    pub fn is_provisional(&self, version: Version) -> bool {
        self.has_open_loss
            && (version.counter <= self.counters.purged || version == self.get_retraction_version())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_id_takes_every_origin_and_keeps_its_marks() {
        let origins = [Origin::Client, Origin::Archive, Origin::Backup, Origin::Closure];
        for id in [0, 1, 1 << 32, u64::MAX, BACKUP_TAG << RANDOM_BIT_COUNT].map(WriteId) {
            for origin in origins {
                assert_eq!(id.with_origin(origin).get_origin(), origin);
                assert_eq!(id.with_origin(origin).has_delete_mark(), id.has_delete_mark());
                assert_eq!(id.with_origin(origin).has_upload_mark(), id.has_upload_mark());
            }
        }
    }
}
