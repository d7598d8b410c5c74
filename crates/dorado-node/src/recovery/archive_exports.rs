//! Lists archived writes, and restores or discards those that an operator names.

use std::{collections::BTreeMap, sync::Arc};

use dorado_core::{
    Epoch, Key, KeyInterval, Version,
    archive::{ArchiveStatus, ArchivedReplica, HolderEvidence, MergeStep},
    erasure::Decoder,
};

use super::{Recovery, archived_keys::KeyState};
use crate::{
    ArchiveRestoreReport, ArchivedWrite, ArchivedWritePage, RequestError, coordinator::Authority,
};

/// How often a restore reads a key again that has changed during its write.
const MAX_CONFLICT_COUNT: usize = 16;

/// Lets `state` have the writes that were confirmed at their export, even if they have been discarded since.
fn add_exported_writes(state: &mut KeyState, writes: &[ArchivedWrite]) {
    let is_confirmed = |write: &&ArchivedWrite| {
        matches!(write.status, ArchiveStatus::Mergeable | ArchiveStatus::Late)
    };
    for &ArchivedWrite { generation, entry, .. } in writes.iter().filter(is_confirmed) {
        // The file is from another network, so only its versions order its writes.
        if generation >= state.descriptor.get_generation() {
            Arc::make_mut(&mut state.descriptor).epoch = Epoch::MAX;
        }
        // A line has no ballot, which would rank it among the entries of its generation.
        state.replicas.retain(|x| {
            x.generation != generation || x.entry.is_some_and(|x| x.version > entry.version)
        });
        let (entry, evidence) = (Some(entry), HolderEvidence::COMPLETE);
        state.replicas.push(ArchivedReplica { generation, evidence, entry, ..Default::default() });
    }
}

impl Recovery {
    pub async fn list_archived_writes(
        &self,
        interval: KeyInterval,
    ) -> Result<ArchivedWritePage, RequestError> {
        let sources = self.find_archive_sources(&interval).await?;
        let inventory = self.read_archives(&sources, interval.start).await?;
        let (mut decoder, mut writes) = (Decoder::default(), Vec::new());
        let keys = inventory.list_superseded_keys(&sources);
        let states = self.read_key_states(&inventory, keys, false).await?;
        for state in states.iter().filter(|state| !state.is_expired()) {
            for (generation, entry, status) in state.as_archived_key().classify_writes() {
                let value = inventory.decode_value(&mut decoder, &state.key, &entry);
                let key = state.key.clone();
                writes.push(ArchivedWrite { key, generation, entry, status, value });
            }
        }
        Ok(ArchivedWritePage { writes, next_key: inventory.next_key })
    }

    /// Applies those of `exported` that a merge would write now, whatever status they had.
    pub async fn restore_archived_writes(
        &self,
        exported: Vec<ArchivedWrite>,
        authority: &Authority,
    ) -> Result<ArchiveRestoreReport, RequestError> {
        let mut remaining = BTreeMap::<_, Vec<_>>::new();
        exported
            .into_iter()
            .for_each(|write| remaining.entry(write.key.clone()).or_default().push(write));
        let (mut report, mut conflict_count) = (ArchiveRestoreReport::default(), 0);
        while !remaining.is_empty() {
            let (_, inventory, mut states) = self.read_named_keys(&remaining).await?;
            states.iter_mut().for_each(|state| add_exported_writes(state, &remaining[&state.key]));
            let mut writes = Vec::new();
            for state in &states {
                state.require_closed_loss()?;
                let find_line =
                    |version| remaining[&state.key].iter().find(|x| x.entry.version == version);
                match state.plan_merge(|entry| find_line(entry.version)?.value.clone()) {
                    Some((step @ MergeStep::Copy(entry), value))
                        if find_line(entry.version).is_some() =>
                    {
                        writes.push((state, step, value));
                        continue;
                    }
                    _ if state.is_expired() => report.expired_count += 1,
                    _ => report.skipped_count += 1,
                }
                remaining.remove(&state.key);
            }
            let outcomes = self.apply_late_writes(&inventory, &writes, authority).await?;
            for ((state, ..), _) in
                writes.iter().zip(&outcomes).filter(|(_, is_written)| **is_written)
            {
                report.restored_count += 1;
                remaining.remove(&state.key);
            }
            let has_progress = outcomes.is_empty() || outcomes.contains(&true);
            conflict_count = if has_progress { 0 } else { conflict_count + 1 };
            if conflict_count == MAX_CONFLICT_COUNT {
                let reason = format!(
                    "keys have changed during each of {MAX_CONFLICT_COUNT} attempts to restore them"
                );
                return Err(RequestError::Unavailable(reason));
            }
        }
        Ok(report)
    }

    pub async fn discard_archived_writes(
        &self,
        versions: &BTreeMap<Key, Vec<Version>>,
    ) -> Result<usize, RequestError> {
        let (mut remaining, mut discarded_count) = (versions.clone(), 0);
        while !remaining.is_empty() {
            let (sources, _, states) = self.read_named_keys(&remaining).await?;
            let (mut names, mut applied) = (Vec::new(), Vec::new());
            for state in states {
                let versions = remaining.remove(&state.key).unwrap_or_default();
                let mut writes = state.as_archived_key().classify_writes();
                writes.retain(|(_, entry, _)| versions.contains(&entry.version));
                if !writes.is_empty() {
                    state.require_closed_loss()?;
                }
                for (generation, entry, status) in writes {
                    let names =
                        if status == ArchiveStatus::Applied { &mut applied } else { &mut names };
                    names.push(state.name_write(generation, entry.version));
                }
            }
            // The archives may have the only fragments of a value whose entry the range has.
            let keys = applied.iter().map(|name| name.key.clone()).collect();
            let unreadable = self.select_unreadable_keys(keys).await?;
            names.extend(applied.into_iter().filter(|name| !unreadable.contains(&name.key)));
            discarded_count += names.len();
            self.delete_archived_writes(&sources, names).await?;
        }
        Ok(discarded_count)
    }
}
