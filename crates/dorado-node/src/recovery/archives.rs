//! Lists, merges and discards the archived writes of superseded generations, a page at a time.
//! [`dorado_core::archive`] has the rules.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use dorado_core::{
    Descriptor, Direction, Entry, Key, KeyInterval, Rectangle, Version,
    archive::{ArchiveStatus, ArchivedKey, ArchivedReplica},
    erasure::Decoder,
};
use dorado_net::TrafficClass;
use futures::{StreamExt, stream};

use super::{
    Recovery,
    archive_inventory::{ArchiveInventory, ArchiveSources},
    merge_writer::MergeWriter,
};
use crate::{
    ArchiveMergeReport, ArchivedWrite, ArchivedWritePage, MergeClosure, RequestError, Write,
    coordinator::{Authority, CONCURRENT_SURVEY_COUNT, KeyContent},
    rpc::{Operation, messages::ArchivedWriteName},
};

/// The pages that one request merges. It searches for archives once.
const MAX_MERGED_PAGE_COUNT: usize = 16;

/// What the archives and the range have for one key.
struct KeyState {
    key: Key,
    replicas: Vec<ArchivedReplica>,
    current: Option<Entry>,
    descriptor: Arc<Descriptor>,
}

impl KeyState {
    fn as_archived_key(&self) -> ArchivedKey<'_> {
        let KeyState { replicas, current, descriptor, .. } = self;
        ArchivedKey { replicas, current: *current, descriptor }
    }

    /// Returns true for a reading below its retention cutoff, which is neither merged nor exported.
    fn is_expired(&self) -> bool {
        self.descriptor.cutoffs.is_expired(&self.key)
    }

    /// Returns the archived writes, without the stored deletes of the range's own generation.
    fn list_superseded_writes(&self) -> Vec<(u32, Entry, ArchiveStatus)> {
        let mut writes = self.as_archived_key().classify_writes();
        writes.retain(|(generation, ..)| *generation != self.descriptor.get_generation());
        writes
    }

    fn name_write(&self, generation: u32, version: Version) -> ArchivedWriteName {
        let closed_generation = self.descriptor.get_generation();
        ArchivedWriteName { key: self.key.clone(), generation, version, closed_generation }
    }
}

/// Returns the writes that merge `states`, in key order.
fn plan_writes(inventory: &ArchiveInventory, states: &[KeyState]) -> Vec<(Write, Version)> {
    let (mut decoder, mut writes) = (Decoder::default(), Vec::new());
    for state in states.iter().filter(|state| !state.is_expired()) {
        let mut value = None;
        let planned = state.as_archived_key().plan_merge(|entry| {
            value = inventory.decode_value(&mut decoder, &state.key, entry);
            value.is_some()
        });
        let write = Write { key: state.key.clone(), value };
        writes.extend(planned.map(|entry| (write, entry.version)));
    }
    writes
}

/// Returns each delete of `states` that the archives must store, with its key and generation.
fn list_conflicting_deletes(
    inventory: &ArchiveInventory,
    states: &[KeyState],
) -> Vec<(Key, u32, Entry)> {
    let mut decoder = Decoder::default();
    let find_delete = |state: &KeyState| {
        let tombstone = state.as_archived_key().find_conflicting_delete(|entry| {
            inventory.decode_value(&mut decoder, &state.key, entry).is_some()
        })?;
        Some((state.key.clone(), state.descriptor.get_generation(), tombstone))
    };
    states.iter().filter_map(find_delete).collect()
}

impl Recovery {
    async fn read_key_states(
        &self,
        inventory: &ArchiveInventory,
        keys: BTreeSet<Key>,
    ) -> Result<Vec<KeyState>, RequestError> {
        let keys = Vec::from_iter(keys);
        let bases = self.coordinator.read_bases(&keys, self.timeout).await?;
        let operation = Operation::new(&self.ring.rpc, TrafficClass::Foreground, self.timeout);
        let mut states = Vec::new();
        for (key, base) in keys.into_iter().zip(bases) {
            let rectangle = Rectangle::from_key(&key);
            let lookup = self.ring.find_route(&rectangle, Direction::Forward, &operation);
            let route = (operation.run(lookup).await)
                .map_err(|reason| RequestError::Unavailable(reason.to_string()))?;
            let (replicas, descriptor) = (inventory.list_replicas(&key), route.descriptor);
            states.push(KeyState { key, replicas, current: base.entry, descriptor });
        }
        Ok(states)
    }

    pub async fn list_archived_writes(
        &self,
        interval: KeyInterval,
    ) -> Result<ArchivedWritePage, RequestError> {
        let sources = self.find_archive_sources(&interval).await?;
        let inventory = self.read_archives(&sources, interval.start).await?;
        let (mut decoder, mut writes) = (Decoder::default(), Vec::new());
        let states = self.read_key_states(&inventory, inventory.list_keys()).await?;
        for state in states.iter().filter(|state| !state.is_expired()) {
            for (generation, entry, status) in state.list_superseded_writes() {
                let value = inventory.decode_value(&mut decoder, &state.key, &entry);
                let key = state.key.clone();
                writes.push(ArchivedWrite { key, generation, entry, status, value });
            }
        }
        Ok(ArchivedWritePage { writes, next_key: inventory.next_key })
    }

    pub async fn merge_archived_writes(
        &self,
        mut interval: KeyInterval,
        closure: Option<&MergeClosure>,
        authority: &Authority,
    ) -> Result<ArchiveMergeReport, RequestError> {
        let sources = self.find_archive_sources(&interval).await?;
        let (mut report, start_time) = (ArchiveMergeReport::default(), self.ring.runtime.now());
        let mut writer = MergeWriter::new(self, closure, authority);
        for _ in 0..MAX_MERGED_PAGE_COUNT {
            let inventory = self.read_archives(&sources, interval.start.clone()).await?;
            let end = inventory.next_key.clone().or(interval.end.clone());
            let mut keys = inventory.list_keys();
            if inventory.has_settled_archive() {
                // Such an archive records a delete by the absence of its key.
                let visited = KeyInterval { start: interval.start, end };
                keys.extend(self.list_provisional_keys(visited).await?);
            }
            let states = self.read_key_states(&inventory, keys).await?;
            self.archive_deletes(&sources, list_conflicting_deletes(&inventory, &states)).await?;
            // The writes may need the space that this frees.
            report.remaining_count += self.release_keys(&sources, &states).await?;
            // A move waits for the last closure, because its destination may not be merged yet.
            for state in states.iter().filter(|state| closure.is_none() && !state.is_expired()) {
                let (archives, archived) = ((&sources, &inventory), state.as_archived_key());
                report.remaining_count -=
                    self.move_displaced_readings(archives, &state.key, archived, authority).await?;
            }
            let closed_key = writer.write_page(plan_writes(&inventory, &states)).await?;
            report.merged_count = writer.merged_count;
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

    /// Deletes the archived writes that a closed range has. Returns how many others it lacks.
    async fn release_keys(
        &self,
        sources: &ArchiveSources,
        states: &[KeyState],
    ) -> Result<usize, RequestError> {
        let (mut checks, mut remaining_count) = (Vec::new(), 0);
        for state in states.iter().filter(|state| !state.descriptor.has_open_loss) {
            let key = state.as_archived_key();
            let writes = key.classify_writes().into_iter().map(|write| (write.0, write.1.version));
            let mut redundant = match state.is_expired() {
                true => writes.collect(),
                false => key.list_redundant_writes(),
            };
            remaining_count += (state.list_superseded_writes().iter())
                .filter(|(generation, entry, _)| !redundant.contains(&(*generation, entry.version)))
                .count();
            checks.extend((!redundant.is_empty()).then_some(async move {
                // The archives may have the only fragments of a value whose entry the range has.
                let page = self
                    .coordinator
                    .read_key(&state.key, KeyContent::StoredValue, self.timeout)
                    .await;
                redundant.retain(|_| page.as_ref().is_ok_and(|page| page.missing.is_empty()));
                Vec::from_iter(redundant.iter().map(|name| state.name_write(name.0, name.1)))
            }));
        }
        let names = stream::iter(checks).buffered(CONCURRENT_SURVEY_COUNT).concat().await;
        self.delete_archived_writes(sources, names).await.map(|()| remaining_count)
    }

    pub async fn discard_archived_writes(
        &self,
        versions: &BTreeMap<Key, Vec<Version>>,
    ) -> Result<usize, RequestError> {
        let Some(span) = super::unavailable::find_key_span(versions) else { return Ok(0) };
        let (mut next_key, mut discarded_count) = (Some(span.start), 0);
        while let Some(start) = next_key {
            let interval = KeyInterval { start, end: span.end.clone() };
            let sources = self.find_archive_sources(&interval).await?;
            let inventory = self.read_archives(&sources, interval.start).await?;
            let mut keys = inventory.list_keys();
            keys.retain(|key| versions.contains_key(key));
            let mut names = Vec::new();
            for state in self.read_key_states(&inventory, keys).await? {
                if state.descriptor.has_open_loss {
                    return Err(RequestError::Rejected(format!(
                        "the loss of key {:?} is open, and its merge needs every archived write: \
                         run `dorado network close-loss` first",
                        state.key
                    )));
                }
                let is_named = |(_, entry, _): &(u32, Entry, ArchiveStatus)| {
                    versions[&state.key].contains(&entry.version)
                };
                let mut writes = state.list_superseded_writes();
                let is_whole_key = writes.iter().all(is_named);
                writes.retain(is_named);
                discarded_count += writes.len();
                if is_whole_key {
                    writes = state.as_archived_key().classify_writes();
                }
                names.extend(writes.iter().map(|write| state.name_write(write.0, write.1.version)));
            }
            self.delete_archived_writes(&sources, names).await?;
            next_key = (inventory.next_key)
                .and_then(|start| Some(versions.range(start..).next()?.0.clone()));
        }
        Ok(discarded_count)
    }
}
