//! Finds the peers that have archives of an interval, and reads their rows.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use dorado_core::{
    Contact, Direction, Entry, Key, KeyInterval, archive::ArchivedReplica, erasure::Decoder,
    quorum::SLOT_COUNT,
};
use dorado_net::TrafficClass;

use crate::{
    RequestError,
    ring::Ring,
    rpc::{
        Encoded,
        messages::{
            ArchivePage, ArchivedRow, ArchivedWriteName, DiscardArchivedRows, FindArchives,
            Message, PeerRequest, ReadArchives,
        },
    },
};

/// The ranges of the interval whose descriptors a search shows to each peer.
const MAX_SHOWN_RANGE_COUNT: usize = 16;

/// The peers that have archives of an interval.
pub(super) struct ArchiveSources {
    ring: Arc<Ring>,
    timeout: Duration,
    peers: Vec<Contact>,
}

/// The first archived rows of an interval.
#[derive(Default)]
pub(super) struct ArchiveInventory {
    pages: Vec<ArchivePage>,
    /// The key from which `pages` are incomplete.
    pub next_key: Option<Key>,
}

impl ArchiveSources {
    /// Asks every peer that this one knows. A holder that has only just returned may still be reported dead,
    /// and creates its archive only when it is shown the current descriptors.
    pub async fn find(
        ring: &Arc<Ring>,
        interval: &KeyInterval,
        timeout: Duration,
    ) -> Result<ArchiveSources, RequestError> {
        let mut peers = Vec::from_iter(ring.get_table().list_others().map(|record| record.contact));
        peers.push(ring.get_contact());
        let mut sources = ArchiveSources { ring: ring.clone(), timeout, peers };
        let mut descriptors = (ring.get_directory()).list_descriptors(
            &interval.clone().into(),
            Direction::Forward,
            MAX_SHOWN_RANGE_COUNT,
        );
        descriptors.retain(|descriptor| descriptor.has_open_loss);
        let request = FindArchives { interval: interval.clone(), descriptors };
        let answers = sources.call_peers(request, |peer| ring.is_suspected(peer.id)).await?;
        sources.peers = answers.into_iter().filter_map(|(peer, has)| has.then_some(peer)).collect();
        Ok(sources)
    }

    /// Returns the answers to `request`. Fails if a peer gives none, unless it `is_optional`.
    async fn call_peers<M: Message + Into<PeerRequest> + 'static>(
        &self,
        request: M,
        is_optional: impl Fn(Contact) -> bool,
    ) -> Result<Vec<(Contact, M::Response)>, RequestError> {
        let (request, class) = (Encoded::for_peer(request), TrafficClass::Foreground);
        let call_peer = |&peer: &Contact| (peer, self.ring.call_peer(peer, &request, class, None));
        let calls = self.peers.iter().map(call_peer).collect();
        let outcomes = self.ring.collect_outcomes(calls, self.timeout).await;
        let mut answers = Vec::new();
        for (&peer, outcome) in self.peers.iter().zip(outcomes) {
            let cause = match outcome {
                Some(Ok(response)) => {
                    answers.push((peer, response));
                    continue;
                }
                _ if is_optional(peer) => continue,
                Some(Err(error)) => error.to_string(),
                None => "no answer".into(),
            };
            return Err(RequestError::Unavailable(format!(
                "the archives of peer {} at {} are unavailable ({cause}): try again",
                peer.id, peer.address
            )));
        }
        Ok(answers)
    }

    pub async fn read_page(&self, interval: KeyInterval) -> Result<ArchiveInventory, RequestError> {
        let mut inventory = ArchiveInventory::default();
        for (_, (pages, next_key)) in self.call_peers(ReadArchives(interval), |_| false).await? {
            inventory.pages.extend(pages);
            inventory.next_key = inventory.next_key.into_iter().chain(next_key).min();
        }
        Ok(inventory)
    }

    pub async fn delete_writes(&self, names: Vec<ArchivedWriteName>) -> Result<(), RequestError> {
        if names.is_empty() {
            return Ok(());
        }
        self.call_peers(DiscardArchivedRows(names), |_| false).await.map(drop)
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
