//! Keeps archives as durable as a range is, although no descriptor lists their peers.
//!
//! A peer that leaves copies each of its archives to another peer. The others look for each other now and then.
//! When that set changes, the one with the lowest id counts the fragments of each last write, and gives a further
//! peer an archive for each index that is missing. [`super::archive_records`] repairs the archives without rows.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use dorado_core::{
    Contact, Descriptor, Direction, Key, PeerId, Rectangle, SlotSet, ValueHash,
    archive::{Archive, ArchivedKey},
    erasure::{Decoder, encode_value},
    packing,
    quorum::{DATA_FRAGMENT_COUNT, SLOT_COUNT},
    recovery::Force,
};
use dorado_net::TrafficClass;
use serde::Serialize;

use super::{
    Recovery,
    archive_inventory::{ArchiveInventory, ArchiveSources},
    archive_registry::run_archive_registration,
};
use crate::{
    RequestError,
    coordinator::Coordinator,
    holder::Holder,
    ring::Ring,
    rpc::messages::{ArchivePage, ArchiveState, ArchivedRow, StoreArchive},
};

/// The surveys after which one is repeated for an archive without fragments, unless one of its peers is suspected.
const IDLE_SURVEY_COUNT: u32 = 20;
/// The peers that are asked to take one archive, until one has space.
pub(super) const MAX_TARGET_COUNT: usize = 8;

/// The peers that had archives when a rectangle of a generation was last inspected.
struct Inspection {
    peers: BTreeSet<PeerId>,
    /// The surveys to omit before the next one.
    idle_count: u32,
}

/// What the archives of one generation lack.
#[derive(Default)]
struct Shortage {
    /// The indexes that some decodable write lacks.
    absent_indexes: SlotSet,
    /// Those that it has only on a peer that has another.
    shared_indexes: SlotSet,
    /// The further peers that some tombstone needs.
    tombstone_copy_count: usize,
}

pub(super) fn compute_copy_id(name: &impl Serialize) -> Option<u64> {
    Some(u64::from_le_bytes(ValueHash::from_value(&packing::encode(name)).0.as_chunks().0[0]))
}

/// Registers, hands off and repairs this peer's archives.
pub async fn run_archive_maintenance(
    ring: Arc<Ring>,
    coordinator: Arc<Coordinator>,
    holder: Arc<Holder>,
) {
    let registration =
        run_archive_registration(ring.clone(), coordinator.clone(), holder.regions.clone());
    let recovery =
        Recovery::new(ring.clone(), coordinator, Force::None, ring.timing.failure_timeout);
    futures::future::join3(
        registration,
        recovery.run_handoffs(&holder),
        recovery.run_repairs(&holder),
    )
    .await;
}

impl Recovery {
    /// Gives the holders of `descriptor` an empty archive of each known generation that it supersedes. Otherwise a
    /// merge could take the writes of an earlier one for the last, while all peers of that generation are absent.
    pub(super) async fn record_superseded_generations(&self, descriptor: &Descriptor) {
        let gaps = self.ring.get_directory().list_gaps(&descriptor.get_rectangle());
        let mut parts = descriptor.get_rectangle().subtract_all(&gaps);
        while let Some(part) = parts.pop() {
            let Some(route) = self.ring.get_directory().find_route(&part, Direction::Forward)
            else {
                continue;
            };
            parts.extend(part.subtract(&route.rectangle));
            self.record_generation(descriptor, route.descriptor.get_generation(), route.rectangle)
                .await;
        }
    }

    /// Gives the holders of `descriptor` an empty archive of `generation` and `rectangle`, if it supersedes those.
    pub(super) async fn record_generation(
        &self,
        descriptor: &Descriptor,
        generation: u32,
        rectangle: Rectangle,
    ) {
        if (1..descriptor.get_generation()).contains(&generation) {
            let copy_id = compute_copy_id(&(generation, &rectangle));
            let archive = Archive { generation, rectangle, copy_id, ..Archive::default() };
            let page = ArchivePage { archive, rows: Vec::new() }.into();
            let holders = descriptor.slots.map(|slot| slot.contact);
            let request = StoreArchive { page, is_handoff: true };
            self.call_peers(&holders, request, TrafficClass::Foreground).await;
        }
    }

    async fn run_handoffs(&self, holder: &Holder) {
        loop {
            self.ring.runtime.sleep(self.timeout).await;
            if !holder.is_leaving() {
                holder.regions.clear_archive_handoffs();
            // A peer with a region may still add rows to its archives.
            } else if holder.regions.get_totals().region_count == 0 {
                for archive in holder.regions.list_archives_to_hand_off().unwrap_or_default() {
                    match self.hand_off_archive(holder, &archive).await {
                        // The copy lacks the fragments whose reads have failed, and those may return.
                        Ok(())
                            if holder.regions.may_have_unreadable_fragments()
                                && holder.regions.get_archived_bytes() > 0 =>
                        {
                            tracing::warn!(
                                "cannot hand off an archive while the disk has read errors"
                            );
                            self.ring
                                .runtime
                                .sleep(self.ring.timing.archive_registration_interval)
                                .await;
                        }
                        Ok(()) => holder.regions.record_archive_handoff(archive),
                        Err(error) => tracing::warn!("cannot hand off an archive: {error}"),
                    }
                }
            }
        }
    }

    /// Returns the other peers with the number of their archives that have rows of `archive`, fewest first.
    pub(super) fn list_targets(
        &self,
        sources: &ArchiveSources,
        archive: &Archive,
    ) -> Vec<(usize, Contact)> {
        let known =
            Vec::from_iter(self.ring.get_table().list_others().map(|record| record.contact));
        let holders = sources.descriptors.iter().flat_map(|x| x.slots.map(|slot| slot.contact));
        let mut listed = BTreeSet::from([self.ring.get_id()]);
        let peers =
            holders.chain(known).filter(|x| listed.insert(x.id) && !self.ring.is_suspected(x.id));
        let count_archives = |peer: &Contact| {
            let archives = sources.list_archives(archive.generation, &archive.rectangle);
            archives.filter(|(id, state)| *id == peer.id && state.has_rows).count()
        };
        let mut targets = Vec::from_iter(peers.map(|peer| (count_archives(&peer), peer)));
        targets.sort_by_key(|(archive_count, _)| *archive_count);
        targets
    }

    async fn hand_off_archive(
        &self,
        holder: &Holder,
        archive: &Archive,
    ) -> Result<(), RequestError> {
        // An archive is handed off even while its range is lost.
        let sources = self.survey_archives(&archive.rectangle.interval).await.unwrap_or_default();
        let mut result = Err(RequestError::Unavailable("no other peer is known".into()));
        for (_, target) in self.list_targets(&sources, archive).into_iter().take(MAX_TARGET_COUNT) {
            result = self.send_archive(holder, archive, target).await;
            if result.is_ok() {
                break;
            }
        }
        result
    }

    async fn send_archive(
        &self,
        holder: &Holder,
        archive: &Archive,
        target: Contact,
    ) -> Result<(), RequestError> {
        let Archive { generation, rectangle, copy_id, .. } = archive;
        let copy_id = compute_copy_id(&(self.ring.get_id(), generation, rectangle, copy_id));
        let mut next_key = Some(rectangle.interval.start.clone());
        while let Some(start) = next_key {
            let page;
            (page, next_key) = (holder.regions.read_archive_page(archive, start))
                .map_err(|error| RequestError::Unavailable(error.to_string()))?
                .ok_or_else(|| {
                    RequestError::Unavailable("a merge has changed the archive".into())
                })?;
            let archive = Archive { copy_id, ..archive.clone() };
            self.store_archive_page(
                target,
                ArchivePage { archive, ..page },
                next_key.is_none(),
                true,
            )
            .await?;
        }
        Ok(())
    }

    /// The record of `page` shows nothing of absent keys until `is_last`.
    pub(super) async fn store_archive_page(
        &self,
        target: Contact,
        mut page: ArchivePage,
        is_last: bool,
        is_handoff: bool,
    ) -> Result<(), RequestError> {
        if !is_last {
            page.archive = page.archive.to_incomplete();
        }
        let request = StoreArchive { page: page.into(), is_handoff };
        self.call_all_peers(&[target], request, TrafficClass::Rebalance).await.map(drop)
    }

    async fn run_repairs(&self, holder: &Holder) {
        let mut inspections = Vec::<((u32, Rectangle, bool), Inspection)>::new();
        loop {
            self.ring.runtime.sleep(self.ring.timing.archive_survey_interval).await;
            let mut previous = std::mem::take(&mut inspections);
            let states =
                holder.regions.list_archive_states(&Default::default()).unwrap_or_default();
            for ArchiveState { archive: Archive { generation, rectangle, .. }, has_rows } in states
            {
                let name = (generation, rectangle, has_rows);
                if inspections.iter().any(|(other, _)| *other == name) {
                    continue;
                }
                let mut inspection = (previous.extract_if(.., |(other, _)| *other == name).next())
                    .map_or(Inspection { peers: BTreeSet::new(), idle_count: 0 }, |known| known.1);
                let has_failed_peer = inspection.peers.iter().any(|id| self.ring.is_suspected(*id));
                if inspection.idle_count > 0 && !has_failed_peer {
                    inspection.idle_count -= 1;
                } else {
                    let previous_peers = inspection.peers.clone();
                    inspection.idle_count = 0;
                    let result = match has_rows {
                        true => self.repair_archives(generation, &name.1, &mut inspection).await,
                        false => {
                            self.repair_records(generation, &name.1, &mut inspection.peers).await
                        }
                    };
                    if let Err(error) = result {
                        tracing::debug!("cannot repair the archives of {name:?}: {error}");
                    // The survey after a change finds the peers that its repair has added.
                    } else if inspection.peers == previous_peers
                        && (!has_rows || holder.regions.get_archived_bytes() == 0)
                    {
                        inspection.idle_count = IDLE_SURVEY_COUNT;
                    }
                }
                inspections.push((name, inspection));
            }
        }
    }

    /// Repairs the parts of `rectangle` of which no peer with a lower id has an archive.
    async fn repair_archives(
        &self,
        generation: u32,
        rectangle: &Rectangle,
        inspection: &mut Inspection,
    ) -> Result<(), RequestError> {
        let sources = self.survey_archives(&rectangle.interval).await?;
        let list_archives =
            || sources.list_archives(generation, rectangle).filter(|x| x.1.has_rows);
        let peers = BTreeSet::from_iter(list_archives().map(|(id, _)| id));
        if peers == inspection.peers {
            return Ok(());
        }
        let preceding = list_archives().filter(|(id, _)| *id < self.ring.get_id());
        for rectangle in
            rectangle.subtract_all(preceding.map(|(_, state)| &state.archive.rectangle))
        {
            let archive = Archive { generation, rectangle, ..Archive::default() };
            let result = self.repair_part(&sources, archive).await;
            if result.is_err() {
                (inspection.peers, inspection.idle_count) = (BTreeSet::new(), 2);
            }
            result?;
        }
        inspection.peers = peers;
        Ok(())
    }

    /// Returns the first rows of `archive` from `start` in all `sources`, and the start of the next ones.
    async fn read_part(
        &self,
        sources: &ArchiveSources,
        archive: &Archive,
        start: Key,
        has_data: bool,
    ) -> Result<(ArchiveInventory, Vec<ArchivedRow>, Option<Key>), RequestError> {
        let interval =
            dorado_core::KeyInterval { start, end: archive.rectangle.interval.end.clone() };
        let inventory =
            self.read_inventory(sources, interval, has_data, TrafficClass::Rebalance).await?;
        let create_row = |key: Key| {
            let (replicas, descriptor) =
                (inventory.list_replicas(&key), sources.find_descriptor(&key)?);
            let archived = ArchivedKey {
                replicas: &replicas,
                current: None,
                descriptor,
                accepts_unconfirmed: false,
            };
            let is_stored =
                replicas.iter().any(|x| x.generation == archive.generation && x.entry.is_some());
            let entry = archived.find_last_write(archive.generation).filter(|_| is_stored)?;
            Some(ArchivedRow { key, entry: Some(entry), fragments: Vec::new() })
        };
        let keys =
            inventory.list_keys().into_iter().filter(|key| archive.rectangle.contains_key(key));
        let (rows, next_key) = (keys.filter_map(create_row).collect(), inventory.next_key.clone());
        Ok((inventory, rows, next_key))
    }

    async fn measure_shortage(
        &self,
        sources: &ArchiveSources,
        archive: &Archive,
    ) -> Result<Shortage, RequestError> {
        let (mut shortage, mut next_key) =
            (Shortage::default(), Some(archive.rectangle.interval.start.clone()));
        while let Some(start) = next_key {
            let (inventory, rows);
            (inventory, rows, next_key) = self.read_part(sources, archive, start, false).await?;
            for (key, entry) in rows.iter().filter_map(|row| Some((&row.key, row.entry?))) {
                let (mut entry_peers, mut indexes) =
                    (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
                for (peer, row) in inventory.list_rows(key) {
                    entry_peers
                        .extend(row.entry.filter(|x| x.version == entry.version).map(|_| peer));
                    let own = row.fragments.iter().filter(|x| x.0 == entry.version.write_id);
                    indexes.entry(peer).or_default().extend(own.map(|x| usize::from(x.1)));
                }
                let present = BTreeSet::from_iter(indexes.values().flatten().copied());
                if entry.is_tombstone && !entry_peers.is_empty() {
                    let copy_count = DATA_FRAGMENT_COUNT.saturating_sub(entry_peers.len());
                    shortage.tombstone_copy_count = shortage.tombstone_copy_count.max(copy_count);
                } else if present.len() >= DATA_FRAGMENT_COUNT {
                    let mut assigned = BTreeSet::new();
                    indexes
                        .values()
                        .for_each(|own| _ = own.iter().any(|index| assigned.insert(*index)));
                    let Shortage { absent_indexes: absent, shared_indexes: shared, .. } = shortage;
                    shortage.absent_indexes =
                        SlotSet::from_predicate(|x| absent.contains(x) || !present.contains(&x));
                    shortage.shared_indexes =
                        SlotSet::from_predicate(|x| shared.contains(x) || !assigned.contains(&x));
                }
            }
        }
        Ok(shortage)
    }

    /// Gives further peers the last writes of the generation and the rectangle of `archive`.
    async fn repair_part(
        &self,
        sources: &ArchiveSources,
        archive: Archive,
    ) -> Result<(), RequestError> {
        let shortage = self.measure_shortage(sources, &archive).await?;
        let mut peers = self.list_targets(sources, &archive).into_iter().peekable();
        let mut targets = Vec::new();
        for index in (0..SLOT_COUNT).filter(|index| shortage.absent_indexes.contains(*index)) {
            targets.extend(peers.next().map(|(_, peer)| (peer, Some(index))));
        }
        let shared = (0..SLOT_COUNT).filter(|x| {
            shortage.shared_indexes.contains(*x) && !shortage.absent_indexes.contains(*x)
        });
        let tombstone_copies = (targets.len()..shortage.tombstone_copy_count).map(|_| None);
        for index in shared.map(Some).chain(tombstone_copies) {
            targets.extend(peers.next_if(|(count, _)| *count == 0).map(|(_, peer)| (peer, index)));
        }
        // Unlike those of a page, these records precede every row that is read.
        let states = sources.list_archives(archive.generation, &archive.rectangle);
        let archive = archive.unite_sources(&Vec::from_iter(states.map(|(_, x)| &x.archive)));
        let (mut next_key, mut result) = (Some(archive.rectangle.interval.start.clone()), Ok(()));
        let mut copy = archive.clone();
        while let Some(start) = next_key.filter(|_| !targets.is_empty()) {
            let (inventory, rows);
            (inventory, rows, next_key) = self.read_part(sources, &archive, start, true).await?;
            if !inventory.has_known_spans(sources, &archive) {
                return Err(RequestError::Unavailable("a merge has changed the archive".into()));
            }
            for row in &rows {
                copy.remove_released_holders(&inventory.list_replicas(&row.key));
            }
            let mut decoder = Decoder::default();
            let encode_row = |row: &ArchivedRow| {
                inventory
                    .decode_value(&mut decoder, &row.key, &row.entry?)
                    .map(|value| encode_value(&value))
            };
            let encoded = Vec::from_iter(rows.iter().map(encode_row));
            for (target, index) in std::mem::take(&mut targets) {
                let create_row =
                    |(row, encoded): (&ArchivedRow, &Option<[bytes::Bytes; SLOT_COUNT]>)| {
                        let fragment = row.entry.zip(index).zip(encoded.as_ref()).map(
                            |((entry, index), encoded)| {
                                (entry.version.write_id, index as u8, encoded[index].clone())
                            },
                        );
                        ArchivedRow {
                            key: row.key.clone(),
                            entry: row.entry,
                            fragments: Vec::from_iter(fragment),
                        }
                    };
                // The target keeps the released span of a copy that this one replaces.
                let Archive { generation, rectangle, evidence, .. } = &archive;
                let copy_id = compute_copy_id(&(generation, rectangle, evidence, index));
                let page = ArchivePage {
                    archive: Archive { copy_id, ..copy.clone() },
                    rows: rows.iter().zip(&encoded).map(create_row).collect(),
                };
                match self.store_archive_page(target, page, next_key.is_none(), false).await {
                    Ok(()) => targets.push((target, index)),
                    Err(error) => result = Err(error),
                }
            }
        }
        result
    }
}
