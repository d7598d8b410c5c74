//! Sends and receives copies of archives, for a handoff or a repair.
//!
//! A copy is an archive of its own. Uniting it with the receiver's rows would lose what an absent key shows.

use dorado_core::{FragmentInfo, Key, KeyInterval, archive::Archive, quorum::SLOT_COUNT};
use dorado_storage::{Fragment, Row, SpaceClass, StoreError, WriteBatch};

use super::{
    RegionStore,
    archive::{create_page, encode_key, list_archives, save_archive, sum_fragment_bytes},
};
use crate::rpc::{
    Outcome, Reply,
    messages::{ArchivePage, ArchivedRow, Refusal, StoreArchive},
};

impl RegionStore {
    /// Returns the archives of which no other peer has received the present state.
    pub fn list_archives_to_hand_off(&self) -> Result<Vec<Archive>, StoreError> {
        let mut archives = list_archives(&self.store)?;
        let handed_off = self.handed_off_archives.lock();
        archives.retain(|archive| !handed_off.contains(archive));
        Ok(archives)
    }

    /// Records that another peer has `archive` on disk. The rows stay, in case the leave is cancelled.
    pub fn record_archive_handoff(&self, archive: Archive) {
        self.handed_off_archives.lock().push(archive);
    }

    pub fn clear_archive_handoffs(&self) {
        self.handed_off_archives.lock().clear();
    }

    /// Returns the rows of `archive` from `start` and the start of the next page, unless its record has changed.
    pub fn read_archive_page(
        &self,
        archive: &Archive,
        start: Key,
    ) -> Result<Option<(ArchivePage, Option<Key>)>, StoreError> {
        let _state = self.state.read();
        let interval = KeyInterval { start, end: archive.rectangle.interval.end.clone() };
        let (rows, next_key) = self.read_archived_rows(archive, &interval)?;
        let is_unchanged = list_archives(&self.store)?.contains(archive);
        Ok(is_unchanged.then(|| (create_page(archive.clone(), rows, true), next_key)))
    }

    pub fn handle_store_archive(&self, request: StoreArchive) -> Outcome<()> {
        let (ArchivePage { mut archive, rows }, is_handoff) = (*request.page, request.is_handoff);
        let is_valid = |row: &ArchivedRow| {
            row.key.validate().is_ok()
                && archive.rectangle.contains_key(&row.key)
                && row.fragments.iter().all(|(_, index, _)| usize::from(*index) < SLOT_COUNT)
        };
        let is_sorted = rows.is_sorted_by(|first, second| first.key < second.key);
        if archive.copy_id.is_none() || !is_sorted || !rows.iter().all(is_valid) {
            return Err(Refusal::Malformed("an archive has no copy_id, or an invalid row".into()));
        }
        let _state = self.state.write();
        // A merge may have released rows that an earlier request has sent.
        let previous =
            list_archives(&self.store)?.into_iter().find(|x| x.copy_id == archive.copy_id);
        if let Some(Archive { released, purged_span, .. }) = previous {
            released
                .iter()
                .for_each(|(span, generation)| archive.record_release(span, *generation));
            purged_span.iter().for_each(|span| archive.record_purge(span));
        }
        let (mut batch, mut added_bytes) = (WriteBatch::default(), 0);
        batch.set_space_class(if is_handoff { SpaceClass::Repair } else { SpaceClass::Client });
        for ArchivedRow { key, entry, fragments } in rows {
            let mut row = Row { entry, fragments: Vec::new() };
            for (write_id, index, data) in fragments {
                let version = entry.map(|x| x.version).filter(|x| x.write_id == write_id);
                let (counter, length) = (version.map_or(0, |x| x.counter), data.len() as u32);
                let info = FragmentInfo { write_id, index, counter, stored_epoch: 0, length };
                row.fragments.retain(|x| (x.info.write_id, x.info.index) != (write_id, index));
                row.fragments.push(Fragment { info, data: Some(data) });
            }
            let key = encode_key(&archive, &key);
            let replaced = self.store.read_row(&key, |row| row.to_row())?.unwrap_or_default();
            added_bytes += sum_fragment_bytes(&row) - sum_fragment_bytes(&replaced);
            batch.put_row(key, row);
        }
        save_archive(&mut batch, &archive);
        self.write_archive_batch(batch, added_bytes)?;
        Ok(Reply { value: (), sequence: self.store.get_last_sequence() })
    }
}
