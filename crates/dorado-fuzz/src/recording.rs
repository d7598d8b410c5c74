//! Records the calls of a simulated cluster, as seeds that follow the wire format when it changes.

use std::{
    num::NonZeroU64,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::Bytes;
use dorado_core::{
    Contact, Direction, HashInterval, KeyInterval, PeerId, RangeId, Rectangle, WriteId,
    archive::Archive,
    erasure::is_clay_coded,
    loss::ClosedLoss,
    overload::Priority,
    packing,
    packing::Rows,
    page::{Digest, PageQuery},
    quorum::DATA_FRAGMENT_COUNT,
    station_limits::WriteRate,
    wire,
};
use dorado_net::Subject;
use dorado_node::messages::{
    ArchivePage, ArchiveRows, CheckIntactEntries, CheckOffer, CheckPeers, CheckSubstitute,
    ConfirmCaching, DeliverCall, DiscardArchivedRows, DiscardFragments, FetchBlock,
    FetchCachedFragments, FetchInterval, FetchSegments, FindArchives, FindPublicKey,
    FindUnlistedReplicas, ForwardCall, InspectEntries, ListAbsentAddresses, ListAbsentWitnesses,
    ListFormerHolders, ListFragments, ListHeldIntervals, ListPageEnds, MeasureSync,
    OfferGeneration, PeerRequest, PrepareKeys, ProbeTraffic, QuotaAccount, ReadArchives,
    ReadCutoffs, ReadVote, RecallPosition, RegisterArchive, ReleaseWrites, Request,
    RequestAdmission, RequestClosure, ReserveQuota, ShownPosition, StoreArchive,
};
use dorado_node::{Node, ScanRequest, Write};
use dorado_storage::MemoryFileSystem;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

use crate::{
    rows::build_row,
    simulation::{FakeTransport, REQUEST_TIMEOUT, Responder, Simulation, build_root_key},
};

/// A recorded message starts with its empty list of added fields, and the index of its variant.
const PEER_REQUEST_PREFIX: [u8; 2] = [0, 0];
pub const RANGE_REQUEST_PREFIX: [u8; 2] = [0, 1];
const SERVED_PREFIX: [u8; 2] = [0, 0];
/// Distinguishes the kind of a range request from that of a peer request.
pub const RANGE_KIND_BIT: u8 = 0x80;

/// A request, and the response of the peer with `peer_index`.
#[derive(Clone)]
pub struct Call {
    pub peer_index: usize,
    pub request: Bytes,
    pub response: Bytes,
}

pub struct Recording {
    /// The first descriptor. Peer 0 is among its holders.
    pub descriptor: Vec<u8>,
    pub signature: Vec<u8>,
    /// The calls of the first writes.
    pub write_calls: Vec<Call>,
    /// All calls: joins, writes, reads, repairs, splits, rebalancing, deletes and merges.
    pub calls: Vec<Call>,
    /// The disk of peer 0, after the splits and the repairs.
    pub first_disk: MemoryFileSystem,
}

pub static RECORDING: LazyLock<Recording> = LazyLock::new(record_cluster);

/// Returns what follows the range id, if `request` is addressed to a range.
pub fn split_range_request(request: &[u8]) -> Option<&[u8]> {
    Some(postcard::take_from_bytes::<RangeId>(request.strip_prefix(&RANGE_REQUEST_PREFIX)?).ok()?.1)
}

/// Returns `message` with an empty list of added fields.
fn remove_added_fields(message: &[u8]) -> Option<Vec<u8>> {
    let (_, value) = postcard::take_from_bytes::<Vec<((u32, u32), &[u8])>>(message).ok()?;
    Some([&[0], value].concat())
}

/// Returns a number that identifies the message type of `request`.
pub fn parse_request_kind(request: &[u8]) -> Option<u8> {
    let request = remove_added_fields(request)?;
    match split_range_request(&request) {
        Some(body) => Some(body.first()? | RANGE_KIND_BIT),
        None => request.get(PEER_REQUEST_PREFIX.len()).copied(),
    }
}

/// Returns true if `response` is an encoded `Ok`.
pub fn is_served(response: &[u8]) -> bool {
    remove_added_fields(response).is_some_and(|response| response.starts_with(&SERVED_PREFIX))
}

/// Writes the rows with these indexes. Returns true if all were acknowledged.
pub async fn write_rows(node: &Node, indexes: std::ops::Range<u64>) -> bool {
    let rows = indexes.map(build_row);
    let writes = rows.map(|(key, _, value)| Write { key, value: value.map(Bytes::from) });
    node.write_batch(writes.collect(), REQUEST_TIMEOUT).await.iter().all(Result::is_ok)
}

/// Writes the shortest value whose lost fragments are rebuilt from shares.
async fn write_large_row(node: &Node) -> bool {
    let fragment_length = (1..).find(|length| is_clay_coded(*length)).expect("a length qualifies");
    let value = Some(vec![1; DATA_FRAGMENT_COUNT * fragment_length].into());
    let writes = vec![Write { key: "large".into(), value }];
    node.write_batch(writes, REQUEST_TIMEOUT).await.iter().all(Result::is_ok)
}

/// Gets, locates and scans the first rows.
pub async fn read_rows(node: &Node) {
    let (key, ..) = build_row(1);
    drop(node.get(key.clone(), REQUEST_TIMEOUT).await);
    drop(node.locate(key, REQUEST_TIMEOUT).await);
    for (direction, keys_only) in [(Direction::Forward, false), (Direction::Reverse, true)] {
        let (interval, timeout) = (KeyInterval::default(), REQUEST_TIMEOUT);
        node.scan(ScanRequest { interval, direction, limit: None, keys_only, timeout })
            .count()
            .await;
    }
}

/// Returns the requests that peers send only under more load or data than the recording has.
fn build_heavy_load_requests() -> [PeerRequest; 31] {
    let holder = Contact { id: PeerId::default(), address: ([127, 0, 0, 1], 1).into() };
    let writes = Rows(vec![("key".into(), WriteId(1))]);
    let query = PageQuery {
        interval: KeyInterval::default(),
        hashes: HashInterval::ALL,
        direction: Direction::Forward,
        entry_limit: 2,
        value_limit: u32::MAX,
        byte_limit: 4096,
        reads_values: true,
    };
    let first = Arc::new(dorado_core::Descriptor::new_first([(holder, Default::default()); _]));
    let header = Default::default();
    let archive = Archive { copy_id: Some(1), ..Default::default() };
    [
        ProbeTraffic { reservation: Some((Rectangle::default(), 1)) }.into(),
        FetchBlock {
            rectangle: Default::default(),
            fragment_index: 0,
            checksum: [0; 4],
            byte_limit: 4096,
        }
        .into(),
        FetchInterval { interval: KeyInterval::default(), byte_limit: 4096 }.into(),
        FetchSegments(vec![Digest(1)], Priority::HIGHEST).into(),
        ConfirmCaching { reader: PeerId::default(), keys: Rectangle::default() }.into(),
        ListFragments(writes.clone(), dorado_core::wire::Added(Some(true))).into(),
        FetchCachedFragments {
            writes,
            fragment_index: 0,
            byte_count: 1,
            upstreams: vec![holder],
            priority: Priority::HIGHEST,
        }
        .into(),
        CheckPeers { contacts: vec![holder], timeout: std::time::Duration::from_millis(100) }
            .into(),
        ListPageEnds(query).into(),
        ListFormerHolders(KeyInterval::default()).into(),
        ListHeldIntervals(holder.id).into(),
        FindArchives { interval: KeyInterval::default(), descriptors: Vec::new() }.into(),
        RegisterArchive { contact: holder, interval: KeyInterval::default() }.into(),
        OfferGeneration { descriptor: first.clone(), sender: holder }.into(),
        CheckOffer(first.get_id()).into(),
        CheckIntactEntries(first.clone()).into(),
        ReadArchives { interval: KeyInterval::default(), has_data: true }.into(),
        DiscardArchivedRows(Vec::new()).into(),
        ArchiveRows(Vec::new()).into(),
        StoreArchive { page: ArchivePage { archive, rows: Vec::new() }.into(), is_handoff: false }
            .into(),
        ListAbsentWitnesses.into(),
        CheckSubstitute(holder.id).into(),
        ListAbsentAddresses.into(),
        MeasureSync.into(),
        FindPublicKey(holder).into(),
        ForwardCall { destination: holder, header, request: Default::default() }.into(),
        DeliverCall { caller: holder.id, public_key: [0; 32], header, request: Default::default() }
            .into(),
        ReadCutoffs(Rectangle::default()).into(),
        FindUnlistedReplicas(vec![Rectangle::default()]).into(),
        ReadVote(dorado_core::RangeId { rectangle: Rectangle::default(), epoch: 1 }).into(),
        RecallPosition(ShownPosition { lineage_id: 1, ..Default::default() }).into(),
    ]
}

fn record_cluster() -> Recording {
    let simulation = Simulation::new();
    let transports = Arc::new(Mutex::new(Vec::<Arc<FakeTransport>>::new()));
    let calls = Arc::new(Mutex::new(Vec::new()));
    let responder: Responder = Arc::new({
        let (transports, calls) = (transports.clone(), calls.clone());
        move |peer_index, request| {
            let (transport, calls) = (transports.lock()[peer_index].clone(), calls.clone());
            async move {
                let response = transport.deliver_request(request.clone()).await?;
                calls.lock().push(Call { peer_index, request, response: response.clone() });
                Some(response)
            }
            .boxed()
        }
    });
    let start_peer = |index| {
        let peer = simulation.start_peer(index, responder.clone());
        transports.lock().push(peer.transport.clone());
        peer
    };

    let mut peers: Vec<_> = (0..14).map(start_peer).collect();
    simulation.advance_time(Duration::from_secs(10));
    let node = peers[1].node.clone();
    let (descriptor, signature) = simulation.initialize_network(&node);

    // Peers send these only for unreferenced fragments, which the recording has by chance, after a loss,
    // and in a bulk load.
    let range = RangeId { rectangle: Rectangle::default(), epoch: 1 };
    let inspection = InspectEntries(Rows(vec![("key".into(), ())])).into();
    let closure =
        RequestClosure(ClosedLoss { interval: KeyInterval::default(), unix_time_s: 1 }).into();
    let discard = DiscardFragments(Rows(vec![("key".into(), Default::default())])).into();
    let prepare = PrepareKeys { minimum_round: 1, keys: Rows(vec![("key".into(), ())]) }.into();
    let release = ReleaseWrites(Rows(vec![("key".into(), Default::default())])).into();
    let admission = RequestAdmission { required_bytes: 1, is_batch: true }.into();
    let rate = WriteRate { byte_count: NonZeroU64::MIN, period_s: NonZeroU64::MIN };
    let account = QuotaAccount { station_hash: 1, rate };
    let quota = ReserveQuota { account, id: 1, byte_count: 1, settlement: None }.into();
    for request in [inspection, closure, discard, prepare, release, admission, quota] {
        let response = responder(0, wire::encode(&Request::Range(range.clone(), request)));
        simulation.run_future(response).expect("peer 0 is running");
    }

    let call_count = calls.lock().len();
    assert!(simulation.run_future(write_rows(&node, 0..6)));
    assert!(simulation.run_future(write_large_row(&node)));
    simulation.advance_time(Duration::from_millis(100));
    let write_calls = calls.lock()[call_count..].to_vec();
    assert!(simulation.run_future(write_rows(&node, 1..4)));
    simulation.run_future(read_rows(&node));

    simulation.run_future(node.diagnose(REQUEST_TIMEOUT));
    for request in build_heavy_load_requests() {
        let response = responder(0, wire::encode(&Request::Peer(request)));
        simulation.run_future(response).expect("peer 0 is running");
    }

    let revocation = build_root_key().sign_revocation(Subject::Peer(PeerId::default()));
    let revocation = packing::encode(&revocation);
    let installation = node.install_revocation(&revocation, REQUEST_TIMEOUT);
    simulation.run_future(installation).expect("the root key has signed it");
    let policy = packing::encode(&build_root_key().sign_policy(Default::default()));
    let installation = node.install_retention_policy(&policy, REQUEST_TIMEOUT);
    simulation.run_future(installation).expect("the root key has signed it");
    for peer in &peers[..2] {
        simulation.run_future(peer.node.read_census()).expect("the network is initialized");
    }

    simulation.run_future(node.list_peers(Default::default(), 100));
    peers.pop();
    peers.extend((14..20).map(start_peer));
    simulation.advance_time(Duration::from_secs(20));
    assert!(simulation.run_future(write_rows(&node, 6..200)));
    simulation.advance_time(Duration::from_secs(60));

    // A new peer has to look ranges up. Of two new holders, one rebuilds the fragments of both.
    peers.push(start_peer(20));
    simulation.advance_time(Duration::from_millis(200));
    simulation.run_future(read_rows(&peers[peers.len() - 1].node));
    peers.drain(2..5);
    simulation.advance_time(Duration::from_secs(20));
    let first_disk = peers[0].file_system.snapshot();
    // Once the tombstones are purged, the empty ranges merge.
    let deletes = (0..200).map(|index| Write { key: build_row(index).0, value: None });
    simulation.run_future(node.write_batch(deletes.collect(), REQUEST_TIMEOUT));
    simulation.advance_time(Duration::from_secs(120));
    transports.lock().clear();
    Recording {
        descriptor,
        signature,
        write_calls,
        first_disk,
        calls: std::mem::take(&mut calls.lock()),
    }
}
