//! Merges the archived writes of superseded generations, a page at a time. [`dorado_core::archive`] has the rules.

use std::collections::BTreeSet;

use dorado_core::{
    Key, KeyInterval,
    archive::{MergeStep, Origin},
    erasure::Decoder,
};

use super::{
    Recovery,
    archive_inventory::{ArchiveInventory, ArchiveSources},
    archived_keys::KeyState,
    merge_writer::MergeWriter,
};
use crate::{ArchiveMergeReport, MergeClosure, RequestError, Write, coordinator::Authority};

/// The pages that one request merges. It searches for archives once.
const MAX_MERGED_PAGE_COUNT: usize = 16;

impl Recovery {
    pub async fn merge_archived_writes(
        &self,
        mut interval: KeyInterval,
        closure: Option<&MergeClosure>,
        accepts_unconfirmed: bool,
        authority: &Authority,
    ) -> Result<ArchiveMergeReport, RequestError> {
        let sources = self.find_archive_sources(&interval).await?;
        let (mut report, start_time) = (ArchiveMergeReport::default(), self.ring.runtime.now());
        let mut writer = MergeWriter::new(self, closure, authority);
        for _ in 0..MAX_MERGED_PAGE_COUNT {
            let inventory = self.read_archives(&sources, interval.start.clone()).await?;
            let archives = (&sources, &inventory);
            let end = inventory.next_key.clone().or(interval.end.clone());
            let mut keys = inventory.list_superseded_keys(&sources);
            let visited = KeyInterval { start: interval.start.clone(), end };
            keys.extend(self.list_implied_deletes(&inventory, visited).await?);
            let mut states =
                self.read_key_states(&inventory, keys.clone(), accepts_unconfirmed).await?;

            let (mut decoder, mut provisional, mut late) =
                (Decoder::default(), Vec::new(), Vec::new());
            let (mut rewritten_keys, mut kept_keys) = (BTreeSet::new(), BTreeSet::new());
            for state in &states {
                match state
                    .plan_merge(|entry| inventory.decode_value(&mut decoder, &state.key, entry))
                {
                    Some((step, value)) if state.descriptor.has_open_loss => {
                        let version = match step {
                            MergeStep::Copy(entry) if !entry.is_tombstone => entry.version,
                            _ => state.descriptor.get_retraction_version(),
                        };
                        if step == MergeStep::Retract {
                            // After an acceptance, no archive may have the value.
                            let values =
                                state.current.map(|entry| (state.key.clone(), entry.version));
                            self.archive_values(Vec::from_iter(values)).await;
                        }
                        provisional.push((Write { key: state.key.clone(), value }, version));
                    }
                    Some((step, value)) => late.push((state, step, value)),
                    None => {
                        let entry = state.as_archived_key().plan_rewrite();
                        let Some(entry) = entry.filter(|_| !state.is_expired()) else { continue };
                        let value = inventory.decode_value(&mut decoder, &state.key, &entry);
                        if entry.is_tombstone || value.is_some() {
                            rewritten_keys.insert(state.key.clone());
                            late.push((state, MergeStep::Copy(entry), value));
                        } else {
                            kept_keys.insert(state.key.clone());
                        }
                    }
                }
            }
            // A release ends the evidence of the deletes that an archive implies, so these writes precede it.
            if !late.is_empty() {
                let outcomes = self.apply_late_writes(&inventory, &late, authority).await?;
                let applied = late.iter().zip(&outcomes).filter(|(_, is_applied)| **is_applied);
                let retracted =
                    applied.clone().filter(|(write, _)| write.0.as_archived_key().is_loss(write.1));
                report.retracted_count += retracted.count();
                let merged = applied.filter(|(write, _)| !rewritten_keys.contains(&write.0.key));
                report.merged_count += merged.filter(|(write, _)| write.2.is_some()).count();
                if outcomes.contains(&false) {
                    return Ok(ArchiveMergeReport { next_key: Some(interval.start), ..report });
                }
                states = self.read_key_states(&inventory, keys, accepts_unconfirmed).await?;
            }
            // The writes may need the space that this frees.
            report.remaining_count += self.release_keys(&sources, &states, &kept_keys).await?;
            // A move waits for the last closure, because its destination may not be merged yet.
            for state in states.iter().filter(|state| closure.is_none() && !state.is_expired()) {
                let archived = state.as_archived_key();
                report.remaining_count -=
                    self.move_displaced_readings(archives, &state.key, archived, authority).await?;
            }
            let closed_key = writer.write_page(provisional).await?;
            report.merged_count += std::mem::take(&mut writer.merged_count);
            if closed_key.is_some() {
                // The next request deletes the archived rows of the closed keys, and then goes on merging.
                return Ok(ArchiveMergeReport { next_key: closed_key, ..report });
            }
            report.next_key.clone_from(&inventory.next_key);
            match inventory.next_key.filter(|key| Some(key) != sources.next_key.as_ref()) {
                Some(start) if self.ring.runtime.now() < start_time + self.timeout / 2 => {
                    interval.start = start
                }
                _ => break,
            }
        }
        Ok(report)
    }

    /// Returns the keys of `interval` that have a value in their range, and that an archive may show as deleted
    /// by their absence.
    async fn list_implied_deletes(
        &self,
        inventory: &ArchiveInventory,
        interval: KeyInterval,
    ) -> Result<Vec<Key>, RequestError> {
        let Some(settled_counter) = inventory.find_settled_counter() else { return Ok(Vec::new()) };
        let is_selected = |key: &Key, version: dorado_core::Version| {
            (version.counter <= settled_counter || version.write_id.get_origin() == Origin::Archive)
                && inventory
                    .list_replicas(key)
                    .iter()
                    .any(|x| x.settled_counter > 0 && x.closed_generation.is_none())
        };
        self.list_recovered_keys(interval, is_selected).await
    }

    /// Deletes the archived writes that a closed range has, except those of `kept_keys`. Returns how many remain.
    async fn release_keys(
        &self,
        sources: &ArchiveSources,
        states: &[KeyState],
        kept_keys: &BTreeSet<Key>,
    ) -> Result<usize, RequestError> {
        let (mut names, mut remaining_count) = (Vec::new(), 0);
        for state in states.iter().filter(|state| !state.descriptor.has_open_loss) {
            let key = state.as_archived_key();
            let writes = key.classify_writes().into_iter().map(|write| (write.0, write.1.version));
            remaining_count += writes.len();
            let redundant = match state.is_expired() {
                true => writes.collect(),
                false if kept_keys.contains(&state.key) => Vec::new(),
                false => key.list_redundant_writes(),
            };
            remaining_count -= redundant.len();
            names.extend(redundant.iter().map(|name| state.name_write(name.0, name.1)));
        }
        // The archives may have the only fragments of a value whose entry the range has.
        let keys = names.iter().map(|name| name.key.clone()).collect();
        let unreadable = self.select_unreadable_keys(keys).await?;
        names.retain(|name| !unreadable.contains(&name.key));
        self.delete_archived_writes(sources, names).await.map(|()| remaining_count)
    }
}
