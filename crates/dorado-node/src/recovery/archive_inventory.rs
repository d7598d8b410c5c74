//! Finds the peers that have archives of an interval, and reads their rows.

use std::collections::BTreeSet;

use bytes::Bytes;
use dorado_core::{
    Contact, Entry, Key, KeyInterval,
    archive::ArchivedReplica,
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
            ArchiveDeletes, ArchivePage, ArchivedRow, ArchivedWriteName, DiscardArchivedRows,
            FindArchives, Message, PeerRequest, ReadArchives, Refusal,
        },
    },
};

/// The ranges with a superseded generation after which a search ends.
const MAX_SEARCHED_RANGE_COUNT: usize = 16;

/// The peers that have archives of the first part of an interval.
pub(super) struct ArchiveSources {
    peers: Vec<Contact>,
    /// The end of that part.
    end: Option<Key>,
    /// The same, unless the part is the whole interval.
    pub next_key: Option<Key>,
}

/// The first archived rows of an interval.
pub(super) struct ArchiveInventory {
    pages: Vec<ArchivePage>,
    /// The key from which `pages` are incomplete.
    pub next_key: Option<Key>,
}

fn create_peer_error(peer: Contact, error: Option<RpcError>) -> RequestError {
    let cause = error.map_or("no answer".into(), |error| error.to_string());
    RequestError::Unavailable(format!(
        "the archives of peer {} at {} are unavailable ({cause}): try again",
        peer.id, peer.address
    ))
}

impl Recovery {
    async fn call_peers<M: Message + Into<PeerRequest> + 'static>(
        &self,
        peers: &[Contact],
        request: M,
    ) -> Vec<(Contact, Option<Result<M::Response, RpcError>>)> {
        let (request, class) = (Encoded::for_peer(request), TrafficClass::Foreground);
        let call_peer = |&peer: &Contact| (peer, self.ring.call_peer(peer, &request, class, None));
        let outcomes =
            self.ring.collect_outcomes(peers.iter().map(call_peer).collect(), self.timeout);
        peers.iter().copied().zip(outcomes.await).collect()
    }

    /// Sends `request` to `peers`, and again to each one that is still moving its rows to an archive. A full
    /// peer takes one step of that for each request.
    pub(super) async fn wait_for_archives(
        &self,
        peers: &[Contact],
        request: FindArchives,
    ) -> Vec<(Contact, Option<Result<<FindArchives as Message>::Response, RpcError>>)> {
        let (runtime, timing) = (&self.ring.runtime, &self.ring.timing);
        let deadline = runtime.now() + timing.recovery_space_timeout;
        let mut outcomes = self.call_peers(peers, request.clone()).await;
        while runtime.now() < deadline {
            let full = outcomes.extract_if(.., |(_, outcome)| {
                matches!(outcome, Some(Err(RpcError::Refused(Refusal::Full))))
            });
            let full_peers = Vec::from_iter(full.map(|(peer, _)| peer));
            if full_peers.is_empty() {
                break;
            }
            runtime.sleep(timing.closure_poll_interval).await;
            outcomes.extend(self.call_peers(&full_peers, request.clone()).await);
        }
        outcomes
    }

    /// Asks the holders of the first ranges of `interval`, every known peer, and then the peers that have
    /// registered with any of those. A holder that has only just returned may still be reported dead, and
    /// creates its archive only when it is shown the current descriptors.
    pub(super) async fn find_archive_sources(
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
        let mut sources = ArchiveSources { peers: Vec::new(), end, next_key };
        if page.ranges.is_empty() {
            return Ok(sources);
        }
        let descriptors = Vec::from_iter(page.ranges.into_iter().map(|range| range.descriptor));
        let known =
            Vec::from_iter(self.ring.get_table().list_others().map(|record| record.contact));
        let holders = descriptors.iter().flat_map(|descriptor| descriptor.list_members());
        let mut unasked = Vec::from_iter(holders.chain(known).chain([self.ring.get_contact()]));
        let (mut asked, mut registered) = (BTreeSet::new(), BTreeSet::new());
        let mut absent = AbsentPeers::default();
        while !unasked.is_empty() {
            unasked.retain(|peer| asked.insert(peer.id));
            let (interval, descriptors) = (interval.clone(), descriptors.clone());
            let outcomes =
                self.wait_for_archives(&unasked, FindArchives { interval, descriptors }).await;
            unasked.clear();
            for (peer, outcome) in outcomes {
                match outcome {
                    Some(Ok((has_archive, others))) => {
                        sources.peers.extend(has_archive.then_some(peer));
                        unasked.extend(others.into_iter().filter(|x| registered.insert(x.id)));
                    }
                    _ => _ = absent.take_response(peer, outcome),
                }
            }
        }
        // Any other absent peer is unlikely to have an archive, and its writes would stay exportable.
        absent.peers.retain(|id, _| registered.contains(id) || !self.ring.is_suspected(*id));
        let subject = format!("the archive of {interval:?}");
        self.check_obstacle(Obstacle { peers: absent, minimum_count: 1 }, subject).await?;
        Ok(sources)
    }

    /// Returns the answers of all `sources` to `request`.
    async fn call_sources<M: Message + Into<PeerRequest> + 'static>(
        &self,
        sources: &ArchiveSources,
        request: M,
    ) -> Result<Vec<M::Response>, RequestError> {
        let get_response = |(peer, outcome): (Contact, Option<Result<_, _>>)| match outcome {
            Some(Ok(response)) => Ok(response),
            _ => Err(create_peer_error(peer, outcome.and_then(Result::err))),
        };
        self.call_peers(&sources.peers, request).await.into_iter().map(get_response).collect()
    }

    pub(super) async fn read_archives(
        &self,
        sources: &ArchiveSources,
        start: Key,
    ) -> Result<ArchiveInventory, RequestError> {
        let request = ReadArchives(KeyInterval { start, end: sources.end.clone() });
        let mut inventory = ArchiveInventory { pages: vec![], next_key: sources.next_key.clone() };
        for (pages, next_key) in self.call_sources(sources, request).await? {
            inventory.pages.extend(pages);
            inventory.next_key = inventory.next_key.into_iter().chain(next_key).min();
        }
        Ok(inventory)
    }

    /// A full peer may refuse `deletes`, because the merge must go on to free its space.
    pub(super) async fn archive_deletes(
        &self,
        sources: &ArchiveSources,
        deletes: Vec<(Key, u32, Entry)>,
    ) -> Result<(), RequestError> {
        if deletes.is_empty() {
            return Ok(());
        }
        for (peer, outcome) in self.call_peers(&sources.peers, ArchiveDeletes(deletes)).await {
            if !matches!(outcome, Some(Ok(()) | Err(RpcError::Refused(Refusal::Full)))) {
                return Err(create_peer_error(peer, outcome.and_then(Result::err)));
            }
        }
        Ok(())
    }

    pub(super) async fn delete_archived_writes(
        &self,
        sources: &ArchiveSources,
        names: Vec<ArchivedWriteName>,
    ) -> Result<(), RequestError> {
        if names.is_empty() {
            return Ok(());
        }
        self.call_sources(sources, DiscardArchivedRows(names)).await.map(drop)
    }
}

fn find_row<'a>(page: &'a ArchivePage, key: &Key) -> Option<&'a ArchivedRow> {
    page.rows.binary_search_by(|row| row.key.cmp(key)).ok().map(|index| &page.rows[index])
}

impl ArchiveInventory {
    /// Returns the keys that have an archived entry.
    pub fn list_keys(&self) -> BTreeSet<Key> {
        let rows = self.pages.iter().flat_map(|page| &page.rows).filter(|row| {
            row.entry.is_some() && self.next_key.as_ref().is_none_or(|end| row.key < *end)
        });
        rows.map(|row| row.key.clone()).collect()
    }

    pub fn has_settled_archive(&self) -> bool {
        self.pages.iter().any(|page| page.archive.settled_counter > 0)
    }

    pub fn list_replicas(&self, key: &Key) -> Vec<ArchivedReplica> {
        let pages = self.pages.iter().filter(|page| page.archive.rectangle.contains_key(key));
        let get_entry = |page| find_row(page, key).and_then(|row| row.entry);
        pages.map(|page| page.archive.create_replica(key, get_entry(page))).collect()
    }

    /// Returns `None` for a tombstone, or if the archives have too few fragments.
    pub fn decode_value(&self, decoder: &mut Decoder, key: &Key, entry: &Entry) -> Option<Bytes> {
        let mut fragments = [None; SLOT_COUNT];
        let rows = self.pages.iter().filter_map(|page| find_row(page, key));
        for (write_id, index, data) in rows.flat_map(|row| &row.fragments) {
            if *write_id == entry.version.write_id {
                fragments[usize::from(*index) % SLOT_COUNT] = Some(&data[..]);
            }
        }
        let mut value = Vec::new();
        (!entry.is_tombstone && decoder.decode_value(entry, &fragments, &mut value))
            .then(|| value.into())
    }
}
