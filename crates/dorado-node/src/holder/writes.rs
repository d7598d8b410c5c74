//! A holder's side of writes and of fragment transfers.

use std::{cell::RefCell, collections::BTreeSet, sync::atomic::Ordering};

use dorado_core::{
    Epoch, Key, PeerId, RangeId,
    packing::Rows,
    region::Role,
    register::{Ballot, KeyPromise, may_accept},
};
use dorado_net::Scope;

use super::{Holder, regions::Transaction};
use crate::rpc::{
    Outcome, Reply,
    messages::{
        CommitEntries, DiscardFragments, EntryStatus, PrepareKeys, PutFragments, Refusal,
        ReleaseVersions, ReleaseWrites, StoreFragments, StoredFragment,
    },
};

/// The fragments of a row above which a refused write's is removed at once. Each change rewrites the
/// whole row, and garbage collection, which removes many at a time, waits for all 14 holders.
const MAX_RETAINED_FRAGMENTS: usize = 8;

/// Stores `rows` for a writer. Returns false without any change if a fragment that was sent earlier is not intact.
fn store_rows(
    transaction: &mut Transaction,
    rows: &[(Key, StoredFragment)],
) -> Result<bool, Refusal> {
    transaction.load_rows(rows)?;
    let sent_earlier = rows.iter().filter_map(|(key, fragment)| match fragment {
        StoredFragment::SentEarlier(write_id) => Some((key.clone(), *write_id)),
        _ => None,
    });
    if !transaction.find_lacking_fragments(&sent_earlier.collect::<Vec<_>>())?.is_empty() {
        return Ok(false);
    }
    let epoch = transaction.region.descriptor.epoch;
    for (key, fragment) in rows {
        match fragment {
            StoredFragment::Tombstone => {}
            StoredFragment::Data(write_id, data) => {
                transaction.add_fragment(key.clone(), *write_id, data.clone(), epoch)?;
            }
            StoredFragment::SentEarlier(write_id) => {
                transaction.renew_fragment(key.clone(), *write_id, epoch)?;
            }
        }
    }
    Ok(true)
}

impl Holder {
    pub fn handle_store(
        &self,
        sender: PeerId,
        range: &RangeId,
        request: StoreFragments,
    ) -> Outcome<Option<Vec<KeyPromise>>> {
        self.record_writes(&request, self.is_writing_batch(sender, &range.rectangle));
        let rows = &request.rows.0;
        let Some(scope) = self.check_claim(sender, &request)? else {
            return Ok(Reply { value: None, sequence: 0 });
        };
        if request.is_merge && scope != Scope::Operator {
            return Err(Refusal::Forbidden(
                "only an operator credential may merge archives".into(),
            ));
        }
        let minimum = Ballot { epoch: range.epoch, round: request.minimum_round };
        let (may_decline, now) = (request.may_be_declined.0 == Some(true), self.runtime.now());
        let outcome = self.regions.edit_region(range, Role::Synced, |transaction| {
            if !store_rows(transaction, rows)? {
                return Ok(None);
            }
            if request.is_merge {
                transaction.allow_repair_space();
            }
            let mut promises = self.promises.lock();
            let prepare_row = |(key, fragment): &(Key, StoredFragment)| {
                let entry = transaction.read_entry(key)?;
                // The accept has overtaken this request, and nothing would release a further promise.
                let is_late = matches!((fragment, entry), (StoredFragment::Data(write_id, _), Some(entry))
                    if entry.version.write_id == *write_id && entry.ballot >= minimum);
                Ok(match is_late {
                    true => KeyPromise { round: 0, entry },
                    false => promises.handle_prepare(key, entry, minimum, may_decline, now),
                })
            };
            rows.iter().map(prepare_row).collect::<Result<_, _>>().map(Some)
        });
        if matches!(outcome, Err(Refusal::Superseded(_))) {
            self.keep_late_fragments(range, &request);
        }
        let lengths = rows.iter().filter_map(|(_, row)| match row {
            StoredFragment::Data(_, data) => Some(data.len() as u64),
            _ => None,
        });
        if matches!(outcome, Err(Refusal::Full)) {
            self.record_space_refusal(lengths.clone().sum());
            if request.is_merge {
                self.record_merge_refusal();
            }
        }
        let fragment_count = lengths.count() as u64;
        outcome.inspect(|_| {
            self.written_fragment_count.fetch_add(fragment_count, Ordering::Relaxed);
        })
    }

    /// Keeps the fragments of a fenced write wherever this peer still has their slot. They
    /// count for the write only once it stores them at the current epoch.
    fn keep_late_fragments(&self, range: &RangeId, request: &StoreFragments) {
        for piece in self.regions.list_regions(&range.rectangle) {
            let rows = request.rows.0.iter().filter_map(|(key, fragment)| match fragment {
                StoredFragment::Data(write_id, data) if piece.rectangle.contains_key(key) => {
                    Some((key.clone(), (*write_id, data.clone())))
                }
                _ => None,
            });
            if piece.value.slot_index == Some(request.fragment_index) {
                let current = piece.value.region.descriptor.get_id();
                let rows: Rows<_> = rows.collect();
                let fragment_count = rows.0.len() as u64;
                // The writer sends again whatever is refused here.
                if self.regions.put_fragments(&current, PutFragments(rows), range.epoch).is_ok() {
                    self.written_fragment_count.fetch_add(fragment_count, Ordering::Relaxed);
                }
            }
        }
    }

    pub fn handle_prepare_keys(
        &self,
        range: &RangeId,
        request: PrepareKeys,
    ) -> Outcome<Vec<KeyPromise>> {
        let ballot = Ballot { epoch: range.epoch, round: request.minimum_round };
        let now = self.runtime.now();
        self.regions.edit_region(range, Role::Synced, |transaction| {
            transaction.load_rows(&request.keys.0)?;
            let mut promises = self.promises.lock();
            let prepare_row = |(key, ()): &(Key, ())| {
                Ok(promises.handle_exact_prepare(key, transaction.read_entry(key)?, ballot, now))
            };
            request.keys.0.iter().map(prepare_row).collect()
        })
    }

    pub fn handle_commit(&self, range: &RangeId, request: CommitEntries) -> Outcome<Vec<u32>> {
        let CommitEntries(Rows(entries), status) = request;
        self.regions.record_commit(&range.rectangle.interval, &entries);
        let rows =
            Vec::from_iter((0..).zip(entries).map(|(index, (key, entry))| (key, (index, entry))));
        let refused_indexes = RefCell::new(BTreeSet::new());
        let Reply { sequence, .. } = self.regions.edit_rows(
            range,
            Role::Synced,
            &rows,
            &|transaction, key, (index, entry)| {
                let promised = self.promises.lock().get_promise(&key, range.epoch);
                let row = transaction.edit_row(key)?;
                if status == EntryStatus::Chosen || may_accept(promised, row.entry.as_ref(), entry)
                {
                    row.commit_entry(*entry);
                } else {
                    refused_indexes.borrow_mut().insert(*index);
                }
                Ok(())
            },
        )?;
        let (refused_indexes, mut promises) = (refused_indexes.into_inner(), self.promises.lock());
        for (key, (index, entry)) in &rows {
            if !refused_indexes.contains(index) {
                promises.release_promise(key, entry.ballot);
            }
        }
        Ok(Reply { value: refused_indexes.into_iter().collect(), sequence })
    }

    /// Stores fragments that were rebuilt or copied. A holder that is still running Sync takes them too.
    pub fn store_repaired_fragments(&self, range: &RangeId, request: PutFragments) -> Outcome<()> {
        let fragment_count = request.0.0.len();
        let reply = self.regions.put_fragments(range, request, 0)?;
        self.repaired_fragment_count.fetch_add(fragment_count as u64, Ordering::Relaxed);
        Ok(reply)
    }

    pub fn handle_release(&self, range: &RangeId, request: ReleaseVersions) -> Outcome<()> {
        self.regions.edit_rows(range, Role::Synced, &request.0.0, &|transaction, key, entry| {
            transaction.edit_row(key).map(|row| row.release_older_versions(*entry))
        })
    }

    pub fn handle_release_writes(&self, range: &RangeId, request: ReleaseWrites) -> Outcome<()> {
        self.regions.edit_rows(range, Role::Synced, &request.0.0, &|transaction, key, write_id| {
            self.promises.lock().end_reservation(&key);
            transaction.edit_row(key)?.remove_pending_fragments(|id| id == *write_id, Epoch::MAX);
            Ok(())
        })
    }

    pub fn handle_discard(&self, range: &RangeId, request: DiscardFragments) -> Outcome<()> {
        self.regions.edit_rows(range, Role::Synced, &request.0.0, &|transaction, key, write_id| {
            let row = transaction.edit_row(key)?;
            if row.fragments.len() > MAX_RETAINED_FRAGMENTS {
                row.remove_pending_fragments(|id| id == *write_id, Epoch::MAX);
            }
            Ok(())
        })
    }

    /// Records that anti-entropy has reached all 14 holders at this epoch.
    pub fn handle_mark_settled(&self, range: &RangeId) -> Outcome<()> {
        self.regions.archive_sealed_tombstones(range)?;
        self.regions.edit_region(range, Role::Synced, |transaction| {
            let sealed = transaction.region.descriptor.counters.sealed;
            transaction
                .region
                .synced_mark
                .iter_mut()
                .for_each(|mark| mark.settled_counter = sealed);
            Ok(())
        })
    }
}
