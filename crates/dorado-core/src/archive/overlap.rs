//! Orders merges that overlap, through the register of each key.
//!
//! A merge outside an open loss reads the key's base, then searches the archives, and then writes on that base. Further
//! archives may appear before that write. A merge that finds them changes the base, even if the key already has
//! their last write, and only then releases rows. So the outdated write either fails, or is replaced. An
//! acceptance first archives its entries on the range's holders, so that the other merge finds them.

use super::{ArchivedKey, Origin, merge::get_value_hash};
use crate::{Entry, WriteId};

impl ArchivedKey<'_> {
    /// Returns true if the key's last write is the tombstone of a merge in an open loss. A later merge must
    /// replace that with an ordinary tombstone, and search again, before it writes a value. So a loss whose
    /// holders return in time needs no rewrite.
    pub fn has_retraction(&self) -> bool {
        self.find_current_write().is_some_and(|x| x.version.write_id == WriteId::RETRACTION)
    }

    /// Returns the unconfirmed value that an acceptance may write outside an open loss, with its generation. Its
    /// peers may stop before another merge searches, so the range's holders must archive its entry before that write.
    pub fn find_accepted_value(&self) -> Option<(u32, Entry)> {
        self.find_pending_write().filter(|(generation, entry)| {
            self.accepts_unconfirmed
                && !self.descriptor.has_open_loss
                && !entry.is_tombstone
                && !self.is_confirmed(*generation)
        })
    }

    /// Returns the archived write that a merge copies although the key has its value, because a merge that has
    /// found fewer archives may be about to write another.
    pub fn plan_rewrite(&self) -> Option<Entry> {
        let (generation, newest) = self.find_pending_write()?;
        let current_hash = self.current.and_then(get_value_hash);
        let is_final = self.is_confirmed(generation)
            || self.current.is_some_and(|entry| entry.get_origin() == Origin::Client);
        let mut writes = (self.replicas.iter())
            .filter(|replica| replica.generation < self.descriptor.get_generation())
            .filter_map(|replica| {
                let replicas = std::slice::from_ref(replica);
                ArchivedKey { replicas, ..*self }.find_last_write(replica.generation)
            });
        let is_contested = writes.any(|entry| get_value_hash(entry) != current_hash);
        let is_rewritten = !self.descriptor.has_open_loss
            && get_value_hash(newest) == current_hash
            && is_final
            && is_contested
            && !self.has_retraction();
        is_rewritten.then_some(newest)
    }
}
