//! Finds the peers that have archives of an interval, and reads their rows.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use dorado_core::{
    Contact, Descriptor, Entry, Key, KeyInterval, PeerId, Rectangle,
    archive::{Archive, ArchivedReplica},
    erasure::Decoder,
    quorum::SLOT_COUNT,
    recovery::{AbsentPeers, Obstacle},
};
use dorado_net::TrafficClass;

use super::{Recovery, peer_checks::CallOutcomes};
use crate::{
    RequestError,
    rpc::{
        Encoded, RpcError,
        messages::{
            ArchivePage, ArchiveState, ArchivedRow, ArchivedWriteName, DiscardArchivedRows,
            FindArchives, Message, PeerRequest, ReadArchives, Refusal,
        },
    },
};

/// The ranges with a superseded generation after which a search ends.
const MAX_SEARCHED_RANGE_COUNT: usize = 16;

/// The peers that have archives of the first part of an interval.
#[derive(Default)]
pub(super) struct ArchiveSources {
    peers: Vec<Contact>,
    archives: Vec<(PeerId, ArchiveState)>,
    /// The ranges of that part that have a superseded generation, before the search.
    pub descriptors: Vec<Arc<Descriptor>>,
    /// The end of that part.
    end: Option<Key>,
    /// The same, unless the part is the whole interval.
    pub next_key: Option<Key>,
}

impl ArchiveSources {
    pub fn find_descriptor(&self, key: &Key) -> Option<&Descriptor> {
        self.descriptors.iter().map(Arc::as_ref).find(|descriptor| descriptor.contains_key(key))
    }

    /// Iterates over the archives of `generation` that overlap `rectangle`, each with its peer.
    pub fn list_archives(
        &self,
        generation: u32,
        rectangle: &Rectangle,
    ) -> impl Iterator<Item = (PeerId, &ArchiveState)> {
        let archives = self.archives.iter().map(|(peer, state)| (*peer, state));
        archives.filter(move |(_, x)| {
            x.archive.generation == generation && x.archive.rectangle.overlaps(rectangle)
        })
    }
}

/// The first archived rows of an interval.
pub(super) struct ArchiveInventory {
    pages: Vec<(PeerId, ArchivePage)>,
    /// The key from which `pages` are incomplete.
    pub next_key: Option<Key>,
}

fn require_response<T>(
    (peer, outcome): (Contact, Option<Result<T, RpcError>>),
) -> Result<T, RequestError> {
    let cause = match outcome {
        Some(Ok(response)) => return Ok(response),
        Some(Err(error)) => error.to_string(),
        None => "no answer".into(),
    };
    Err(RequestError::Unavailable(format!(
        "the archives of peer {} at {} are unavailable ({cause}): try again",
        peer.id, peer.address
    )))
}

impl Recovery {
    pub(super) async fn call_peers<M: Message + Into<PeerRequest> + 'static>(
        &self,
        peers: &[Contact],
        request: M,
        class: TrafficClass,
    ) -> Vec<(Contact, Option<Result<M::Response, RpcError>>)> {
        let request = Encoded::for_peer(request);
        let call_peer = |&peer: &Contact| (peer, self.ring.call_peer(peer, &request, class, None));
        let timeout = match class {
            TrafficClass::Foreground => self.timeout,
            _ => self.ring.timing.recovery_space_timeout,
        };
        let outcomes = self.ring.collect_outcomes(peers.iter().map(call_peer).collect(), timeout);
        peers.iter().copied().zip(outcomes.await).collect()
    }

    /// Sends each peer its request, and again while the peer is full. A full peer does a part of the work each time.
    async fn call_full_peers<M: Message + Into<PeerRequest> + 'static>(
        &self,
        mut requests: Vec<(Contact, &Encoded<M>)>,
    ) -> Vec<(Contact, Option<Result<M::Response, RpcError>>)> {
        let (ring, class) = (&self.ring, TrafficClass::Foreground);
        let deadline = ring.runtime.now() + ring.timing.recovery_space_timeout;
        let mut outcomes = Vec::new();
        loop {
            let calls =
                requests.iter().map(|&(x, request)| (x, ring.call_peer(x, request, class, None)));
            let results = ring.collect_outcomes(calls.collect(), self.timeout).await;
            for ((peer, request), outcome) in std::mem::take(&mut requests).into_iter().zip(results)
            {
                match outcome {
                    Some(Err(RpcError::Refused(Refusal::Full)))
                        if ring.runtime.now() < deadline =>
                    {
                        requests.push((peer, request));
                    }
                    outcome => outcomes.push((peer, outcome)),
                }
            }
            if requests.is_empty() {
                return outcomes;
            }
            ring.runtime.sleep(ring.timing.closure_poll_interval).await;
        }
    }

    /// Sends `request` to `peers`, and again to each one that is still moving its rows to an archive.
    pub(super) async fn wait_for_archives(
        &self,
        peers: &[Contact],
        request: FindArchives,
    ) -> Vec<(Contact, Option<Result<<FindArchives as Message>::Response, RpcError>>)> {
        let request = Encoded::for_peer(request);
        self.call_full_peers(peers.iter().map(|&peer| (peer, &request)).collect()).await
    }

    /// Returns the ranges of the first part of `interval`, without any archive.
    async fn list_replaced_ranges(
        &self,
        interval: &KeyInterval,
    ) -> Result<ArchiveSources, RequestError> {
        let mut page = self.coordinator.list_ranges(interval.clone(), self.timeout).await?;
        if let Some(gap) = page.unknown.pop() {
            return Err(RequestError::Unavailable(gap.reason));
        }
        page.ranges.retain(|range| range.descriptor.get_generation() > 0);
        let starts = page.ranges.iter().map(|range| &range.rectangle.interval.start);
        let limit = starts.skip(MAX_SEARCHED_RANGE_COUNT).find(|start| **start > interval.start);
        let next_key = limit.cloned().or(page.next_key);
        let end = next_key.clone().or(interval.end.clone());
        let interval = KeyInterval { start: interval.start.clone(), end: end.clone() };
        page.ranges.retain(|range| range.rectangle.interval.overlaps(&interval));
        let descriptors = page.ranges.into_iter().map(|range| range.descriptor).collect();
        Ok(ArchiveSources { descriptors, end, next_key, ..Default::default() })
    }

    /// Adds to `sources` the archives from `start` of its holders, of `known`, and of the peers that have registered
    /// with any of those. Returns the absent peers that may have some. Each peer first adopts `descriptors`.
    async fn collect_archives(
        &self,
        sources: &mut ArchiveSources,
        start: &Key,
        known: Vec<Contact>,
        descriptors: Vec<Arc<Descriptor>>,
    ) -> AbsentPeers {
        let interval = KeyInterval { start: start.clone(), end: sources.end.clone() };
        let holders = sources.descriptors.iter().flat_map(|descriptor| descriptor.list_members());
        let mut unasked = Vec::from_iter(holders.chain(known).chain([self.ring.get_contact()]));
        let (mut asked, mut registered) = (BTreeSet::new(), BTreeSet::new());
        let mut absent = AbsentPeers::default();
        while !unasked.is_empty() && !sources.descriptors.is_empty() {
            unasked.retain(|peer| asked.insert(peer.id));
            let (interval, descriptors) = (interval.clone(), descriptors.clone());
            let request = FindArchives { interval, descriptors };
            let outcomes = self.wait_for_archives(&unasked, request).await;
            unasked.clear();
            for (peer, outcome) in outcomes {
                match outcome {
                    Some(Ok((archives, others))) => {
                        sources.peers.extend((!archives.is_empty()).then_some(peer));
                        sources.archives.extend(archives.into_iter().map(|state| (peer.id, state)));
                        unasked.extend(others.into_iter().filter(|x| registered.insert(x.id)));
                    }
                    _ => _ = absent.take_response(peer, outcome),
                }
            }
        }
        // Any other absent peer is unlikely to have an archive, and a later merge would find its writes.
        absent.peers.retain(|id, _| registered.contains(id) || !self.ring.is_suspected(*id));
        absent
    }

    /// Finds the archives of the first ranges of `interval`, and asks every known peer. A holder that has only just
    /// returned may still be reported dead, and creates its archive only when it is shown the current descriptors.
    pub(super) async fn find_archive_sources(
        &self,
        interval: &KeyInterval,
    ) -> Result<ArchiveSources, RequestError> {
        let mut sources = self.list_replaced_ranges(interval).await?;
        let known =
            Vec::from_iter(self.ring.get_table().list_others().map(|record| record.contact));
        let descriptors = sources.descriptors.clone();
        let absent = self.collect_archives(&mut sources, &interval.start, known, descriptors).await;
        let subject = format!("the archive of {interval:?}");
        self.check_obstacle(Obstacle { peers: absent, minimum_count: 1 }, subject).await?;
        Ok(sources)
    }

    /// Finds the registered archives of all of `interval` whose peers answer. Every peer with an archive repeats that
    /// for ever, so it sends no descriptors, which would take most of a slow uplink.
    pub(super) async fn survey_archives(
        &self,
        interval: &KeyInterval,
    ) -> Result<ArchiveSources, RequestError> {
        let mut sources = self.list_replaced_ranges(interval).await?;
        while let Some(start) = sources.next_key.take() {
            let next = self
                .list_replaced_ranges(&KeyInterval { start, end: interval.end.clone() })
                .await?;
            sources.descriptors.extend(next.descriptors);
            (sources.end, sources.next_key) = (next.end, next.next_key);
        }
        self.collect_archives(&mut sources, &interval.start, Vec::new(), Vec::new()).await;
        Ok(sources)
    }

    /// Returns the answers of all `peers` to `request`.
    pub(super) async fn call_all_peers<M: Message + Into<PeerRequest> + 'static>(
        &self,
        peers: &[Contact],
        request: M,
        class: TrafficClass,
    ) -> Result<Vec<M::Response>, RequestError> {
        self.call_peers(peers, request, class).await.into_iter().map(require_response).collect()
    }

    pub(super) async fn read_archives(
        &self,
        sources: &ArchiveSources,
        start: Key,
    ) -> Result<ArchiveInventory, RequestError> {
        let interval = KeyInterval { start, end: sources.end.clone() };
        self.read_inventory(sources, interval, true, TrafficClass::Foreground).await
    }

    pub(super) async fn read_inventory(
        &self,
        sources: &ArchiveSources,
        interval: KeyInterval,
        has_data: bool,
        class: TrafficClass,
    ) -> Result<ArchiveInventory, RequestError> {
        let mut inventory = ArchiveInventory { pages: vec![], next_key: sources.next_key.clone() };
        let responses =
            self.call_all_peers(&sources.peers, ReadArchives { interval, has_data }, class).await?;
        for (peer, (pages, next_key)) in sources.peers.iter().zip(responses) {
            inventory.pages.extend(pages.into_iter().map(|page| (peer.id, page)));
            inventory.next_key = inventory.next_key.into_iter().chain(next_key).min();
        }
        Ok(inventory)
    }

    pub(super) async fn delete_archived_writes(
        &self,
        sources: &ArchiveSources,
        names: Vec<ArchivedWriteName>,
    ) -> Result<(), RequestError> {
        let copy_name =
            |name: &ArchivedWriteName| ArchivedWriteName { key: name.key.clone(), ..*name };
        let create_request = |&peer: &Contact| {
            let archives = Vec::from_iter(sources.archives.iter().filter(|(id, _)| *id == peer.id));
            let is_covered = |name: &&ArchivedWriteName| {
                archives.iter().any(|(_, ArchiveState { archive, .. })| {
                    archive.generation == name.generation
                        && archive.rectangle.contains_key(&name.key)
                })
            };
            let own_names = Vec::from_iter(names.iter().filter(is_covered).map(copy_name));
            (!own_names.is_empty())
                .then(|| (peer, Encoded::for_peer(DiscardArchivedRows(own_names))))
        };
        let requests = Vec::from_iter(sources.peers.iter().filter_map(create_request));
        let requests = requests.iter().map(|(peer, request)| (*peer, request)).collect();
        self.call_full_peers(requests).await.into_iter().try_for_each(require_response)
    }
}

fn find_row<'a>(page: &'a ArchivePage, key: &Key) -> Option<&'a ArchivedRow> {
    page.rows.binary_search_by(|row| row.key.cmp(key)).ok().map(|index| &page.rows[index])
}

impl ArchiveInventory {
    fn list_pages(&self) -> impl Iterator<Item = &ArchivePage> {
        self.pages.iter().map(|(_, page)| page)
    }

    fn select_keys(&self, is_selected: impl Fn(&Archive, &Key) -> bool) -> BTreeSet<Key> {
        let rows = self.list_pages().flat_map(|page| page.rows.iter().map(move |row| (page, row)));
        let rows = rows.filter(|(page, row)| {
            row.entry.is_some()
                && self.next_key.as_ref().is_none_or(|end| row.key < *end)
                && is_selected(&page.archive, &row.key)
        });
        rows.map(|(_, row)| row.key.clone()).collect()
    }

    /// Returns the keys that have an archived entry.
    pub fn list_keys(&self) -> BTreeSet<Key> {
        self.select_keys(|_, _| true)
    }

    /// Does the same without the purged tombstones of the present generations.
    pub fn list_superseded_keys(&self, sources: &ArchiveSources) -> BTreeSet<Key> {
        self.select_keys(|archive, key| {
            sources
                .find_descriptor(key)
                .is_some_and(|range| range.get_generation() != archive.generation)
        })
    }

    /// Returns the highest settled counter, if an archive has one.
    pub fn find_settled_counter(&self) -> Option<u64> {
        self.list_pages()
            .map(|page| page.archive.settled_counter)
            .max()
            .filter(|counter| *counter > 0)
    }

    /// Returns true if no rows of `archive` have been released or purged since the search of `sources`.
    pub fn has_known_spans(&self, sources: &ArchiveSources, archive: &Archive) -> bool {
        let get_spans = |x: &Archive| (x.released.clone(), x.purged_span.clone());
        self.pages.iter().all(|(peer, ArchivePage { archive: other, .. })| {
            let mut known = sources.list_archives(archive.generation, &archive.rectangle);
            other.generation != archive.generation
                || !other.rectangle.overlaps(&archive.rectangle)
                || get_spans(other) == get_spans(archive)
                || known.any(|(id, x)| id == *peer && get_spans(&x.archive) == get_spans(other))
        })
    }

    pub fn list_replicas(&self, key: &Key) -> Vec<ArchivedReplica> {
        let pages = self.list_pages().filter(|page| page.archive.rectangle.contains_key(key));
        let get_entry = |page| find_row(page, key).and_then(|row| row.entry);
        pages.map(|page| page.archive.create_replica(key, get_entry(page))).collect()
    }

    /// Iterates over the rows of `key`, each with its peer.
    pub fn list_rows(&self, key: &Key) -> impl Iterator<Item = (PeerId, &ArchivedRow)> {
        self.pages.iter().filter_map(move |(peer, page)| Some((*peer, find_row(page, key)?)))
    }

    /// Returns `None` for a tombstone, or if the archives have too few fragments of each write of that value. A
    /// merge gives a value another write id, and releases the fragments of the first.
    pub fn decode_value(&self, decoder: &mut Decoder, key: &Key, entry: &Entry) -> Option<Bytes> {
        let copies = self.list_rows(key).filter_map(|(_, row)| row.entry);
        let copies = copies.filter(|x| !entry.is_tombstone && x.value_hash == entry.value_hash);
        let mut write_ids = BTreeSet::new();
        (std::iter::once(*entry).chain(copies))
            .filter(|copy| write_ids.insert(copy.version.write_id))
            .find_map(|copy| self.decode_write(decoder, key, &copy))
    }

    fn decode_write(&self, decoder: &mut Decoder, key: &Key, entry: &Entry) -> Option<Bytes> {
        let mut fragments = [None; SLOT_COUNT];
        for (write_id, index, data) in self.list_rows(key).flat_map(|(_, row)| &row.fragments) {
            if *write_id == entry.version.write_id {
                fragments[usize::from(*index) % SLOT_COUNT] = Some(&data[..]);
            }
        }
        let mut value = Vec::new();
        (!entry.is_tombstone && decoder.decode_value(entry, &fragments, &mut value))
            .then(|| value.into())
    }
}

#[cfg(test)]
mod tests {
    use dorado_core::{Version, WriteId, erasure::encode_value};

    use super::*;

    #[test]
    fn value_is_decoded_from_the_fragments_of_its_copy() {
        let (key, value) = (Key::from("key"), Bytes::from(vec![7; 500]));
        let create_entry =
            |id| Entry::new(Version { counter: id, write_id: WriteId(id) }, Some(&value));
        let create_page = |id, fragment_count| {
            let fragments = (0..fragment_count).zip(encode_value(&value));
            let fragments = fragments.map(|(index, data)| (WriteId(id), index, data)).collect();
            let rows =
                vec![ArchivedRow { key: key.clone(), entry: Some(create_entry(id)), fragments }];
            (PeerId([0; 16]), ArchivePage { archive: Archive::default(), rows })
        };
        let inventory =
            ArchiveInventory { pages: vec![create_page(5, 6), create_page(6, 10)], next_key: None };
        let decoded = inventory.decode_value(&mut Decoder::default(), &key, &create_entry(5));
        assert_eq!(decoded, Some(value.clone()));
    }
}
