//! A peer's durable state and its request handlers, each one atomic step as under the holder's lock.

use std::sync::Arc;

use dorado_core::{
    Descriptor, Entry, Epoch, Incarnation, PeerId, Rectangle, Version, WriteId,
    region::{Region, Role, SyncedMark},
    row::{RowState, is_referenced},
};

use super::{Configuration, KEYS, Mutation};
use crate::{
    descriptors::create_contact,
    holder::Disk,
    interner::{Id, Interner},
};

/// An entry for each key.
pub type Entries = [Option<Entry>; KEYS.len()];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fragment {
    pub key: u8,
    pub write_id: u8,
    pub index: u8,
}

/// A request at one descriptor. Entries are interned. Those from `BeginSync` on are local steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Request {
    /// A delete has no `write_id`, because it stores no fragment.
    Store {
        key: u8,
        write_id: Option<u8>,
    },
    Commit(Id),
    Release(Id),
    Read(Role),
    ReadPredecessor,
    Survey,
    MarkSettled,
    Put(Fragment),
    BeginSync,
    /// The part of `FinishSync` that precedes the mark.
    CopyEntries(Id),
    FinishSync(Id),
    RemovePending(Fragment),
    DropTombstones,
    DeleteFragment(Fragment),
    Leave,
    /// The holder's entries, and whether it has their fragments.
    Mirror(Id, bool),
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Peer {
    pub id: PeerId,
    pub incarnation: Incarnation,
    pub disk: Disk,
    pub rows: [RowState; KEYS.len()],
    /// Volatile: the highest epoch of a region that this process has removed.
    pub highest_removed_epoch: Epoch,
}

pub fn list_keys(rectangle: Rectangle) -> impl DoubleEndedIterator<Item = usize> {
    (0..KEYS.len()).filter(move |key| rectangle.contains_key(KEYS[*key].as_bytes()))
}

/// Every key counts as a reading of the Unix time 0.
pub fn is_expired(descriptor: &Descriptor, key: usize) -> bool {
    descriptor.cutoffs.get_cutoff_s(KEYS[key].as_bytes()) > 0
}

pub fn create_entry(counter: u64, write_id: u8, is_tombstone: bool) -> Entry {
    let version = Version { counter, write_id: WriteId(write_id.into()) };
    Entry::new(version, (!is_tombstone).then_some(&[]))
}

impl Peer {
    pub fn new(peer_index: usize) -> Peer {
        Peer {
            id: create_contact(peer_index).id,
            incarnation: Incarnation::default(),
            disk: Disk::default(),
            rows: Default::default(),
            highest_removed_epoch: 0,
        }
    }

    pub fn list_fragments(&self) -> impl Iterator<Item = Fragment> {
        (0..).zip(&self.rows).flat_map(|(key, row)| {
            let infos = row.fragments.iter();
            infos.map(move |info| Fragment {
                key,
                write_id: info.write_id.0 as u8,
                index: info.index,
            })
        })
    }

    /// Adopts `descriptor`, and returns its region unless the fence refuses it.
    pub fn open_region(
        &mut self,
        descriptor: &Arc<Descriptor>,
        configuration: &Configuration,
    ) -> Option<Region> {
        let rectangle = &descriptor.get_rectangle();
        let first_mark =
            self.disk.find_overlapping(rectangle).next().map(|first| first.synced_mark);
        let find_spare = |region: &Region| region.descriptor.find_spare(self.id);
        let keeps_spare_index = descriptor.find_spare(self.id).is_none_or(|index| {
            self.disk.find_overlapping(rectangle).all(|region| find_spare(region) == Some(index))
        });
        if first_mark.is_some() || descriptor.list_members().any(|member| member.id == self.id) {
            self.disk.adopt_descriptor(descriptor);
        }
        if let Some(region) = self.disk.find_region(descriptor) {
            region.has_only_copies &= descriptor.find_slot(self.id).is_none() && keeps_spare_index;
            if configuration.has_mutation(Mutation::MergeKeepsFirstMark) {
                region.discard_marks();
                region.synced_mark = first_mark.flatten();
            }
            return Some(region.clone());
        }
        let is_served = |region: &&mut Region| match configuration.mutation {
            Some(Mutation::NoFence) => true,
            Some(Mutation::PartialRegionServes) => region.descriptor == *descriptor,
            _ => false,
        };
        let region = self.disk.find_overlapping(rectangle).find(is_served)?;
        Some(Region { descriptor: descriptor.clone(), ..region.clone() })
    }

    fn get_role(&self, mut region: Region, configuration: &Configuration) -> Role {
        let slot = region.descriptor.find_slot(self.id).map(|index| region.descriptor.slots[index]);
        match (configuration.mutation, &mut region.synced_mark, slot) {
            (Some(Mutation::MarkIgnoresEntryEpoch), Some(mark), Some(slot)) => {
                mark.entry_epoch = slot.entry_epoch;
            }
            (Some(Mutation::NoSettledCounter | Mutation::PurgeWithoutSettling), Some(mark), _) => {
                mark.settled_counter = u64::MAX;
            }
            (Some(Mutation::IgnoreRestoreFlag), ..) => region.is_restored = false,
            _ => {}
        }
        region.get_role(self.id, self.incarnation)
    }

    /// Returns the reply, or `None` for a refusal.
    pub fn handle_request(
        &mut self,
        descriptor: &Arc<Descriptor>,
        request: Request,
        entries: &Interner<Entries>,
        configuration: &Configuration,
    ) -> Option<Entries> {
        let has_mutation = |mutation| configuration.has_mutation(mutation);
        if let Request::DeleteFragment(fragment) = request
            && has_mutation(Mutation::DeleteWithoutFence)
        {
            self.delete_fragment(fragment);
            return Some(Entries::default());
        }
        let region = self.open_region(descriptor, configuration)?;
        if request == Request::ReadPredecessor {
            region.get_predecessor_slots(self.id).first()?;
        }
        let role = self.get_role(region, configuration);
        let minimum_role = match request {
            Request::Survey | Request::BeginSync | Request::FinishSync(_) => Role::Unsynced,
            Request::DeleteFragment(_) | Request::Leave | Request::Mirror(..) => Role::Unsynced,
            Request::ReadPredecessor | Request::CopyEntries(_) => Role::Unsynced,
            _ if has_mutation(Mutation::StandInServesClients) => Role::StandIn,
            Request::Read(minimum_role) => minimum_role,
            _ => Role::Synced,
        };
        (role >= minimum_role).then_some(())?;
        let (counters, keys) = (descriptor.counters, list_keys(descriptor.get_rectangle()));
        let slot_index = descriptor.find_slot(self.id);
        let is_outdated =
            role < Role::StandIn || slot_index.is_some_and(|index| descriptor.is_demoted(index));
        let mut reply = Entries::default();
        let expired_keys =
            list_keys(descriptor.get_rectangle()).filter(|key| is_expired(descriptor, *key));
        let expired_rows = Vec::from_iter(expired_keys.map(|key| (key, self.rows[key].clone())));
        let writes_key = |expired: usize| match request {
            Request::Store { key, .. } => usize::from(key) == expired,
            Request::Commit(id) => entries[id][expired].is_some(),
            _ => false,
        };
        if expired_rows.iter().any(|(key, _)| writes_key(*key))
            && !has_mutation(Mutation::WriteBelowCutoff)
        {
            return None;
        }
        match request {
            Request::Store { key, write_id } => {
                let row = &mut self.rows[usize::from(key)];
                let counter = row.get_version().map_or(0, |version| version.counter);
                reply[usize::from(key)] = Some(create_entry(counter, 0, false));
                if let Some(id) = write_id {
                    row.add_fragment(WriteId(id.into()), slot_index? as u8, 0, descriptor.epoch);
                    if has_mutation(Mutation::OneRoundWrite) {
                        row.commit_entry(create_entry(counter + 1, id, false));
                    }
                }
            }
            Request::Commit(id) => self.edit_rows(&entries[id], RowState::commit_entry),
            Request::Release(id) => self.edit_rows(&entries[id], |row, entry| {
                let had_entry = row.get_version() >= Some(entry.version);
                row.release_older_versions(entry);
                row.entry.take_if(|_| !had_entry && has_mutation(Mutation::ReleaseWithoutEntry));
            }),
            Request::Read(_) | Request::ReadPredecessor => {
                let is_hidden = |entry: &Entry| {
                    counters.is_purged(entry)
                        || entry.is_tombstone && has_mutation(Mutation::OmitTombstones)
                };
                let shows_expired = has_mutation(Mutation::ExpiredRowsVisible);
                keys.filter(|key| shows_expired || !is_expired(descriptor, *key))
                    .for_each(|key| reply[key] = self.rows[key].entry.filter(|e| !is_hidden(e)));
            }
            Request::Survey => {}
            Request::MarkSettled => {
                let mark = self.disk.find_region(descriptor)?.synced_mark.as_mut()?;
                mark.settled_counter = counters.sealed;
            }
            Request::Put(Fragment { key, write_id, index }) => {
                self.rows[usize::from(key)].add_fragment(WriteId(write_id.into()), index, 0, 0);
            }
            Request::BeginSync => self.begin_sync(descriptor, role, configuration)?,
            Request::CopyEntries(id) => {
                self.copy_entries(keys, &entries[id], is_outdated, configuration)
            }
            Request::FinishSync(id) => {
                self.copy_entries(keys, &entries[id], is_outdated, configuration);
                let mark = SyncedMark::new(descriptor, slot_index?);
                let is_global = has_mutation(Mutation::SyncMarksAllRegions);
                let marked =
                    if is_global { &Rectangle::default() } else { &descriptor.get_rectangle() };
                self.disk.find_overlapping(marked).for_each(|region| region.finish_sync(mark));
            }
            Request::RemovePending(Fragment { key, write_id, .. }) => {
                let epoch =
                    descriptor.epoch + u64::from(has_mutation(Mutation::RemoveWithoutEpochCheck));
                let row = &mut self.rows[usize::from(key)];
                row.remove_pending_fragments(|id| id == WriteId(write_id.into()), epoch);
            }
            Request::DropTombstones => {
                keys.for_each(|key| self.rows[key].purge_tombstone(&counters))
            }
            Request::DeleteFragment(fragment) => self.delete_fragment(fragment),
            Request::Mirror(id, is_complete) => {
                self.mirror_rows(descriptor, &entries[id], is_complete, configuration)?
            }
            Request::Leave => {
                for key in keys {
                    self.rows[key].fragments.is_empty().then(|| self.rows[key].entry = None)?;
                }
                if has_mutation(Mutation::LeaveDeletesRemainder) {
                    self.rows = Default::default();
                }
                self.disk.remove_region(&descriptor.get_rectangle());
                self.highest_removed_epoch = self.highest_removed_epoch.max(descriptor.epoch);
            }
        }
        for (key, previous_row) in expired_rows {
            if request == Request::DropTombstones || self.rows[key] != previous_row {
                self.rows[key] = RowState::default();
            }
        }
        for row in &mut self.rows {
            row.fragments.sort_by_key(|info| (info.write_id, info.index));
        }
        Some(reply)
    }

    /// Refuses unless the descriptor names this incarnation, and it is not synced yet.
    fn begin_sync(
        &mut self,
        descriptor: &Descriptor,
        role: Role,
        configuration: &Configuration,
    ) -> Option<()> {
        let slot_index = descriptor.find_slot(self.id)?;
        let is_named = descriptor.slots[slot_index].incarnation == self.incarnation;
        let region =
            self.disk.find_region(descriptor).filter(|_| is_named && role < Role::Synced)?;
        let has_left = self.highest_removed_epoch >= descriptor.epoch
            && !configuration.has_mutation(Mutation::IgnoreRemovedEpoch);
        let is_empty = descriptor.starts_empty() && !has_left;
        if role < Role::StandIn
            && (is_empty || configuration.has_mutation(Mutation::SyncDiscardsFirst))
        {
            region.discard_marks();
            if !configuration.has_mutation(Mutation::SyncKeepsEntries) {
                list_keys(descriptor.get_rectangle())
                    .for_each(|key| self.rows[key].discard_entries());
            }
        }
        if is_empty {
            region.finish_sync(SyncedMark::new(descriptor, slot_index));
        }
        Some(())
    }

    fn copy_entries(
        &mut self,
        keys: impl Iterator<Item = usize>,
        entries: &Entries,
        is_outdated: bool,
        configuration: &Configuration,
    ) {
        if is_outdated && !configuration.has_mutation(Mutation::SyncKeepsEntries) {
            keys.for_each(|key| self.rows[key].replace_entry(entries[key]));
        }
        self.edit_rows(entries, RowState::commit_entry);
    }

    fn mirror_rows(
        &mut self,
        descriptor: &Descriptor,
        entries: &Entries,
        is_holder_complete: bool,
        configuration: &Configuration,
    ) -> Option<()> {
        let slot_index = descriptor.find_spare(self.id)? as u8;
        let region = self.disk.find_region(descriptor)?;
        region.synced_mark = None;
        let drops_fragments = region.has_only_copies
            || configuration.has_mutation(Mutation::SpareDropsFormerFragments);
        let mut has_surplus = false;
        for key in list_keys(descriptor.get_rectangle()) {
            let row = &mut self.rows[key];
            row.mirror_entry(entries[key], slot_index, drops_fragments);
            let value = entries[key].filter(|entry| !entry.is_tombstone);
            if let Some(entry) =
                value.filter(|_| is_holder_complete && configuration.tracks_fragments)
            {
                row.add_fragment(entry.version.write_id, slot_index, 0, 0);
            }
            has_surplus |=
                row.fragments.iter().any(|info| !is_referenced(row.entry.as_ref(), info));
        }
        region.has_only_copies |= !has_surplus
            && (is_holder_complete || configuration.has_mutation(Mutation::CopiesWithoutHolder));
        Some(())
    }

    fn edit_rows(&mut self, entries: &Entries, edit: impl Fn(&mut RowState, Entry)) {
        for (row, entry) in self.rows.iter_mut().zip(entries) {
            entry.iter().for_each(|entry| edit(row, *entry));
        }
    }

    fn delete_fragment(&mut self, Fragment { key, write_id, index }: Fragment) {
        self.rows[usize::from(key)].remove_fragment(WriteId(write_id.into()), index);
    }
}
