//! Reads the state of keys that have archived writes, and applies [`MergeStep`]s outside an open loss.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use dorado_core::{
    Descriptor, Direction, Entry, Key, KeyInterval, Rectangle, Version,
    archive::{Archive, ArchivedKey, ArchivedReplica, MergeStep, Origin},
    quorum::COMMIT_QUORUM,
};
use dorado_net::TrafficClass;

use super::{
    Recovery,
    archive_inventory::{ArchiveInventory, ArchiveSources},
    archive_maintenance::compute_copy_id,
    unavailable::find_key_span,
};
use crate::{
    Condition, RequestError, Write, WriteRequest,
    coordinator::Authority,
    rpc::{
        Operation,
        messages::{ArchivePage, ArchiveRows, ArchivedRow, ArchivedWriteName, StoreArchive},
    },
};

/// The writes of one batch. A holder refuses a batch as a whole, so a nearly full one needs small ones.
const MAX_BATCH_WRITE_COUNT: usize = 256;

/// What the archives and the range have for one key.
pub(super) struct KeyState {
    pub key: Key,
    pub replicas: Vec<ArchivedReplica>,
    pub current: Option<Entry>,
    base: Version,
    pub descriptor: Arc<Descriptor>,
    pub accepts_unconfirmed: bool,
}

impl KeyState {
    pub fn as_archived_key(&self) -> ArchivedKey<'_> {
        let KeyState { replicas, current, descriptor, accepts_unconfirmed, .. } = self;
        ArchivedKey {
            replicas,
            current: *current,
            descriptor,
            accepts_unconfirmed: *accepts_unconfirmed,
        }
    }

    /// Returns true for a reading below its retention cutoff, which is neither merged nor exported.
    pub fn is_expired(&self) -> bool {
        self.descriptor.cutoffs.is_expired(&self.key)
    }

    pub fn name_write(&self, generation: u32, version: Version) -> ArchivedWriteName {
        let closed_generation = self.descriptor.get_generation();
        ArchivedWriteName { key: self.key.clone(), generation, version, closed_generation }
    }

    /// Returns the step of a merge, with the value that it writes.
    pub fn plan_merge(
        &self,
        decode_value: impl FnOnce(&Entry) -> Option<Bytes>,
    ) -> Option<(MergeStep, Option<Bytes>)> {
        let mut value = None;
        let step = self.as_archived_key().plan_merge(|entry| {
            value = decode_value(entry);
            value.is_some()
        });
        step.filter(|_| !self.is_expired()).map(|step| (step, value))
    }

    /// Fails if the loss is open, because its merge needs every archived write.
    pub fn require_closed_loss(&self) -> Result<(), RequestError> {
        match self.descriptor.has_open_loss {
            true => Err(RequestError::Rejected(format!(
                "the loss of key {:?} is open, and its merge needs every archived write: run `dorado \
                 network close-loss` first",
                self.key
            ))),
            false => Ok(()),
        }
    }
}

/// A step for a key whose range has no open loss.
pub(super) type LateWrite<'a> = (&'a KeyState, MergeStep, Option<Bytes>);

impl Recovery {
    pub(super) async fn read_key_states(
        &self,
        inventory: &ArchiveInventory,
        keys: BTreeSet<Key>,
        accepts_unconfirmed: bool,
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
            states.push(KeyState {
                replicas: inventory.list_replicas(&key),
                key,
                current: base.entry,
                base: base.version,
                descriptor: route.descriptor,
                accepts_unconfirmed,
            });
        }
        Ok(states)
    }

    /// Returns the archives from the first of the keys of `named`, and the states of those keys that they cover.
    pub(super) async fn read_named_keys<T>(
        &self,
        named: &BTreeMap<Key, T>,
    ) -> Result<(ArchiveSources, ArchiveInventory, Vec<KeyState>), RequestError> {
        let interval = find_key_span(named).unwrap_or_default();
        let sources = self.find_archive_sources(&interval).await?;
        let inventory = self.read_archives(&sources, interval.start.clone()).await?;
        let covered = KeyInterval { end: inventory.next_key.clone(), ..interval };
        let keys = named.keys().take_while(|key| covered.contains_key(key)).cloned().collect();
        let states = self.read_key_states(&inventory, keys, false).await?;
        Ok((sources, inventory, states))
    }

    /// Returns those of `keys` whose value has too few fragments, or whose range cannot be read.
    pub(super) async fn select_unreadable_keys(
        &self,
        mut keys: BTreeSet<Key>,
    ) -> Result<BTreeSet<Key>, RequestError> {
        let mut unreadable = BTreeSet::new();
        while let Some((first, last)) = keys.first().zip(keys.last()) {
            let span = KeyInterval { start: first.clone(), end: Some(last.get_successor()) };
            let page = self.list_unavailable_keys(span, None).await?;
            let unread = page.next_key.map(|key| keys.split_off(&key)).unwrap_or_default();
            let read = std::mem::replace(&mut keys, unread).into_iter();
            unreadable.extend(
                read.filter(|key| page.unreadable.is_some() || page.entries.contains_key(key)),
            );
        }
        Ok(unreadable)
    }

    /// Has the peers of each key archive its row, if it has that version and an earlier generation wrote it.
    /// Their fragments and those of peers that return later may together be enough.
    pub(super) async fn archive_values(&self, values: Vec<(Key, Version)>) {
        let mut requests = BTreeMap::<_, (_, Vec<_>)>::new();
        for (key, version) in values {
            let route = self
                .ring
                .get_directory()
                .find_route(&Rectangle::from_key(&key), Direction::Forward);
            if let Some(route) = route.filter(|route| route.descriptor.is_inherited(version)) {
                let corner = route.descriptor.get_rectangle().get_corner();
                requests
                    .entry(corner)
                    .or_insert((route.descriptor, Vec::new()))
                    .1
                    .push((key, version));
            }
        }
        for (descriptor, rows) in requests.into_values() {
            let earlier = descriptor.earlier_holders.iter().map(|holder| holder.contact);
            let peers = Vec::from_iter(descriptor.list_members().chain(earlier));
            // A full or absent peer must not keep a loss open.
            self.call_peers(&peers, ArchiveRows(rows), TrafficClass::Foreground).await;
        }
    }

    /// Has the holders of each key archive the entry of the unconfirmed value that `writes` copy, without fragments.
    async fn archive_accepted_entries(&self, writes: &[LateWrite<'_>]) -> Result<(), RequestError> {
        let mut pages = BTreeMap::<_, (_, ArchivePage)>::new();
        for (state, ..) in writes.iter().filter(|(_, _, value)| value.is_some()) {
            let Some((generation, entry)) = state.as_archived_key().find_accepted_value() else {
                continue;
            };
            let rectangle = state.descriptor.get_rectangle();
            let next_generation = state.descriptor.get_generation();
            let archive = Archive { generation, rectangle, next_generation, ..Archive::default() };
            let copy_id = compute_copy_id(&archive);
            let archive = Archive { copy_id, ..archive };
            let page = ArchivePage { archive, rows: Vec::new() };
            let (_, page) = pages.entry(copy_id).or_insert((&state.descriptor, page));
            let (key, entry) = (state.key.clone(), Some(entry));
            page.rows.push(ArchivedRow { key, entry, fragments: Vec::new() });
        }
        for (descriptor, page) in pages.into_values() {
            let holders = descriptor.slots.map(|slot| slot.contact);
            let request = StoreArchive { page: page.into(), is_handoff: false };
            let outcomes = self.call_peers(&holders, request, TrafficClass::Foreground).await;
            let stored_count = outcomes.iter().filter(|x| matches!(x.1, Some(Ok(())))).count();
            if stored_count < COMMIT_QUORUM {
                return Err(RequestError::Unavailable(format!(
                    "{stored_count} holders of range {:?} have recorded the acceptance, {COMMIT_QUORUM} \
                     required: free space on full ones, or try again",
                    descriptor.get_rectangle()
                )));
            }
        }
        Ok(())
    }

    /// Searches the archives again. Returns the indexes of those `writes`, which are in key order, for whose
    /// keys it finds nothing that `inventory` lacks.
    async fn select_current_writes(
        &self,
        inventory: &ArchiveInventory,
        writes: &[LateWrite<'_>],
    ) -> Result<Vec<usize>, RequestError> {
        let Some((last, ..)) = writes.last() else { return Ok(Vec::new()) };
        let start = writes[0].0.key.clone();
        let mut interval = KeyInterval { start, end: Some(last.key.get_successor()) };
        let sources = self.find_archive_sources(&interval).await?;
        interval.end = sources.next_key.clone().or(interval.end);
        let (mut remaining, mut indexes) = (writes.iter().enumerate().peekable(), Vec::new());
        while let Some((_, (first, ..))) =
            remaining.peek().filter(|(_, write)| interval.contains_key(&write.0.key))
        {
            interval.start = first.key.clone();
            let page = self
                .read_inventory(&sources, interval.clone(), false, TrafficClass::Foreground)
                .await?;
            while let Some((index, (state, ..))) = remaining
                .next_if(|(_, write)| page.next_key.as_ref().is_none_or(|end| write.0.key < *end))
            {
                let known = inventory.list_replicas(&state.key);
                let is_current = page.list_replicas(&state.key).iter().all(|x| known.contains(x));
                indexes.extend(is_current.then_some(index));
            }
        }
        Ok(indexes)
    }

    /// Applies each of `writes`, which are in key order, unless its key has changed, or the archives have changed
    /// since the read of `inventory`. Returns for each whether it has taken effect.
    pub(super) async fn apply_late_writes(
        &self,
        inventory: &ArchiveInventory,
        writes: &[LateWrite<'_>],
        authority: &Authority,
    ) -> Result<Vec<bool>, RequestError> {
        self.archive_accepted_entries(writes).await?;
        let indexes = self.select_current_writes(inventory, writes).await?;
        let lost = (indexes.iter().map(|&index| &writes[index]))
            .filter(|(state, step, _)| state.as_archived_key().is_loss(*step));
        let lost = Vec::from_iter(lost);
        let retracted = Vec::from_iter(
            (lost.iter().filter(|write| write.1 == MergeStep::Retract))
                .filter_map(|(state, ..)| Some((state.key.clone(), state.current?.version))),
        );
        // Without a new closed loss, a mirror would take a retraction for a client's delete.
        let lost_keys = Vec::from_iter(lost.iter().map(|(state, ..)| state.key.clone()));
        self.record_lost_keys(lost_keys.clone()).await?;
        self.archive_values(retracted).await;
        let mut outcomes = vec![false; writes.len()];
        let is_deferred = |index: usize| writes[index].0.as_archived_key().has_retraction();
        for batch in indexes.chunks(MAX_BATCH_WRITE_COUNT) {
            let create_request = |&index: &usize| {
                let (state, step, value) = &writes[index];
                let write = Write {
                    key: state.key.clone(),
                    value: value.clone().filter(|_| !is_deferred(index)),
                };
                let origin =
                    if *step == MergeStep::Retract { Origin::Closure } else { Origin::Archive };
                (WriteRequest { write, condition: Condition::HasBase(state.base) }, origin)
            };
            let requests = batch.iter().map(create_request).collect();
            let results =
                self.coordinator.write_with_origins(requests, authority, self.timeout).await;
            for (&index, result) in batch.iter().zip(results) {
                match result {
                    Ok(_) => outcomes[index] = !is_deferred(index),
                    Err(RequestError::ConditionFailed { .. }) => {}
                    Err(_) if self.is_key_expired(&writes[index].0.key) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        // A mirror may have seen the first record while the values were still readable.
        self.record_lost_keys(lost_keys).await.map(|()| outcomes)
    }

    /// Returns true if the newest known descriptor has expired `key`.
    pub(super) fn is_key_expired(&self, key: &Key) -> bool {
        let route =
            self.ring.get_directory().find_route(&Rectangle::from_key(key), Direction::Forward);
        route.is_some_and(|route| route.descriptor.cutoffs.is_expired(key))
    }
}
