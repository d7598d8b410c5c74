//! Every request between peers, with its response.
//!
//! `docs/design/wire-compatibility.md` has the rules for changing one. The module is public for
//! tests and tools that speak the protocol, and is not a stable interface.

#![expect(
    missing_docs,
    reason = "a field has a comment only where its name and type do not suffice"
)]

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use dorado_core::{
    Contact, Descriptor, Direction, Entry, Epoch, Incarnation, Key, KeyInterval, PeerId, RangeId,
    Rectangle, SlotSet, WriteId,
    admission::Admission,
    census::{Census, IdInterval},
    gossip::{TableReply, TableRequest},
    hotspot::PeerTraffic,
    load::LoadLevel,
    loss::ClosedLoss,
    overload::Priority,
    packing::Rows,
    page::{Digest, Page, PageContent, PageQuery},
    paxos::{Ballot, Promise, Proposal},
    peer_state::PeerState,
    placement::PeerLoad,
    referral::{PageShares, Reader, Referral},
    region::Role,
    register::KeyPromise,
    restore::{UnlistedReplica, Voters},
    retention::Cutoffs,
    ring::RingPoint,
    routing_table::PeerRecord,
    row::RegionSummary,
    spares::{SpareChange, SpareTotals},
    survey::{HolderReport, RangeHealth},
    wire,
};
use dorado_net::{AuthorityProof, BucketDigests, KeyId, PolicyRank, Revocation, SignedPolicy};
use dorado_storage::LogPosition;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// Descriptors in one redirect.
pub const MAX_REDIRECT_COUNT: usize = 16;

/// Why a peer did not serve a request.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the range has a newer descriptor")]
    Superseded(Vec<Arc<Descriptor>>),
    #[error("the range has a newer descriptor, which another holder sends")]
    Fenced,
    #[error("the peer does not know the descriptor")]
    UnknownRange,
    #[error("the holder is not synced")]
    NotSynced,
    #[error("the holder's disk was restored, and it has not caught up")]
    Restored,
    #[error("the holder may stand in once it has looked for a newer descriptor")]
    CatchingUp,
    #[error("the holder is still filling its slot")]
    Filling,
    #[error("the holder's storage is full")]
    Full,
    #[error("the holder's storage failed: {0}")]
    StorageFailed(String),
    #[error("the request is malformed: {0}")]
    Malformed(String),
    #[error("{0}")]
    Forbidden(String),
    #[error("the peer runs an older release, which does not know the request")]
    Unsupported,
    #[error("the holder is overloaded")]
    Overloaded,
}

/// A request whose response is an encoded `Result<Self::Response, Refusal>`.
pub trait Message {
    const NAME: &str;
    type Response: Serialize + DeserializeOwned + Send + 'static;
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// A request that does not depend on an epoch.
    Peer(PeerRequest),
    /// A request that a holder serves only while `RangeId` names its current descriptor.
    Range(RangeId, RangeRequest),
}

/// The start of an encoded [`Request`]: the index of its variant, which this release may lack.
#[derive(Deserialize)]
enum RequestKind {
    Peer(u32),
    Range(#[expect(dead_code, reason = "it precedes the index")] RangeId, u32),
}

impl Request {
    /// Returns the name of the request's type.
    pub fn get_name(&self) -> &'static str {
        match self {
            Request::Peer(request) => request.get_name(),
            Request::Range(_, request) => request.get_name(),
        }
    }

    /// Decodes a request, or returns the refusal that answers it.
    pub fn decode(message: &Bytes) -> Result<Request, Refusal> {
        wire::decode(message).map_err(|error| match wire::decode_prefix(message) {
            Ok(RequestKind::Peer(PeerRequest::VARIANT_COUNT..))
            | Ok(RequestKind::Range(_, RangeRequest::VARIANT_COUNT..)) => Refusal::Unsupported,
            _ => Refusal::Malformed(error.to_string()),
        })
    }
}

/// Lets a test visit the type of every variant of a request.
#[cfg(test)]
pub(super) trait ListMessages {
    fn visit_messages(visitor: &mut impl MessageVisitor);
}

#[cfg(test)]
pub(super) trait MessageVisitor {
    fn visit_message<M: Message + Serialize + DeserializeOwned>(&mut self, name: &str);
}

macro_rules! define_requests {
    ($name:ident { $($request:ident -> $response:ty,)* }) => {
        #[derive(Debug, Serialize, Deserialize)]
        pub enum $name { $($request($request),)* }
        impl $name {
            /// The number of requests that this release knows. A new one is appended.
            pub const VARIANT_COUNT: u32 = [$(stringify!($request)),*].len() as u32;

            fn get_name(&self) -> &'static str {
                match self { $($name::$request(_) => $request::NAME,)* }
            }
        }
        #[cfg(test)]
        impl ListMessages for $name {
            fn visit_messages(visitor: &mut impl MessageVisitor) {
                $(visitor.visit_message::<$request>(stringify!($request));)*
            }
        }
        $(
            impl Message for $request {
                const NAME: &str = stringify!($request);
                type Response = $response;
            }
            impl From<$request> for $name {
                fn from(request: $request) -> $name { $name::$request(request) }
            }
        )*
    };
}

define_requests!(PeerRequest {
    Gossip -> GossipReply,
    Probe -> ProbeReply,
    ProbeTraffic -> TrafficReply,
    Lookup -> LookupReply,
    Publish -> Vec<Arc<Descriptor>>,
    FetchFragments -> Vec<FetchedFragment>,
    FetchInterval -> Option<IntervalFragments>,
    FetchShares -> Vec<Bytes>,
    ListFragments -> Vec<SlotSet>,
    FetchSegments -> Vec<CachedSegment>,
    ExchangeRevocations -> ExchangeRevocations,
    ReadClock -> Duration,
    ConfirmCaching -> (),
    FetchCachedFragments -> Vec<FetchedFragment>,
    ListPageEnds -> Vec<Key>,
    ReadVote -> Option<HolderVote>,
    AnnounceStart -> (),
    RecallPosition -> RecalledPositions,
    CheckPeers -> Vec<PeerState>,
    ListHeldIntervals -> HeldIntervals,
    FindUnlistedReplicas -> Vec<Vec<(Rectangle, UnlistedReplica)>>,
    ListFormerHolders -> FormerHolders,
    ListAbsentWitnesses -> Vec<Contact>,
    ListAbsentAddresses -> Vec<std::net::SocketAddr>,
    ExchangePolicy -> PolicyReply,
    ReadCutoffs -> Cutoffs,
    ReadCensus -> (Census, Duration),
    CollectCensus -> Census,
    FindArchives -> (Vec<ArchiveState>, Vec<Contact>),
    ReadArchives -> (Vec<ArchivePage>, Option<Key>),
    DiscardArchivedRows -> (),
    RegisterArchive -> (),
    OfferGeneration -> bool,
    CheckOffer -> bool,
    CollectRoster -> Roster,
    FetchBlock -> BlockFragments,
    ArchiveRows -> (),
    StoreArchive -> (),
    MeasureSync -> Duration,
    FindPublicKey -> Option<[u8; 32]>,
    ForwardCall -> Option<AuthenticatedMessage>,
    DeliverCall -> Option<AuthenticatedMessage>,
    CheckIntactEntries -> bool,
    CheckSubstitute -> bool,
});

define_requests!(RangeRequest {
    StoreFragments -> StoreReply,
    CommitEntries -> Vec<u32>,
    ReleaseVersions -> (),
    ReadPage -> PageReply,
    InspectRows -> (Role, Vec<InspectedRow>),
    InspectEntries -> Vec<Option<Entry>>,
    Survey -> (HolderReport, ShownPosition),
    RequestCheck -> (),
    RequestMerge -> MergeAnswer,
    MarkSettled -> (),
    Prepare -> Result<Promise, Ballot>,
    Accept -> Result<(), Ballot>,
    ListUnreferencedFragments -> UnreferencedFragments,
    OfferFragments -> Vec<u32>,
    PutFragments -> (),
    RequestClosure -> (),
    DiscardFragments -> (),
    PrepareKeys -> Vec<KeyPromise>,
    ReleaseWrites -> (),
    UpdateSpare -> bool,
    CompareSpare -> Vec<bool>,
    RequestSpareChange -> (),
    RequestAdmission -> Admission,
    ReserveQuota -> QuotaUsage,
});

/// Asks a proxy for the public key of a destination, to which it connects if necessary.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindPublicKey(pub Contact);

/// What the tags of a forwarded request and of its response cover, besides the caller and the payload.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CallHeader {
    /// By the caller's clock.
    pub unix_time_ms: u64,
    pub nonce: u64,
    /// That of the caller, which the proxy and the destination must have too.
    pub revocation_digest: u64,
}

/// An encoded request or response, with its keyed BLAKE3 hash under the key of the two ends.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AuthenticatedMessage {
    pub tag: [u8; 32],
    #[serde(deserialize_with = "dorado_core::packing::deserialize_shared")]
    pub payload: Bytes,
}

/// Asks a proxy to pass the sender's `request` to `destination`, and to return the response.
#[derive(Debug, Serialize, Deserialize)]
pub struct ForwardCall {
    pub destination: Contact,
    pub header: CallHeader,
    pub request: AuthenticatedMessage,
}

/// Passes on the request of `caller`, which is connected to the sender.
#[derive(Debug, Serialize, Deserialize)]
pub struct DeliverCall {
    pub caller: PeerId,
    pub public_key: [u8; 32],
    pub header: CallHeader,
    pub request: AuthenticatedMessage,
}

/// Peers that have held slots.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FormerHolders {
    /// Each peer with an interval that includes its former ranges, oldest first.
    pub holders: Vec<(Contact, KeyInterval)>,
    /// Includes the intervals of the peers that were evicted from `holders` while they were not live.
    pub evicted_interval: Option<KeyInterval>,
}

/// How far one process has made its log durable.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ShownPosition {
    pub lineage_id: u64,
    pub incarnation: Incarnation,
    /// The default until the process has counted in a quorum.
    pub position: LogPosition,
    /// Only [`RecallPosition`] and its response have it.
    pub origin: Option<PositionOrigin>,
}

impl ShownPosition {
    /// Returns the key that orders all positions of one peer.
    pub fn get_sort_key(&self) -> (u64, LogPosition) {
        (self.origin.map_or(0, |origin| origin.lineage_rank), self.position)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PositionOrigin {
    pub peer_id: PeerId,
    /// A later lineage of the peer has a higher rank.
    pub lineage_rank: u64,
    /// The process whose position the disk has last been found to lack.
    pub refuted_by: Option<Incarnation>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RecalledPositions {
    /// The highest position of another process in the lineage of the request.
    pub of_lineage: Option<ShownPosition>,
    /// The highest positions of the asking peer in any lineage, except what the request supersedes.
    pub of_peer: Vec<ShownPosition>,
    /// True if the answering process has itself received a position of another process of the asking
    /// peer, and is not waiting for its own witnesses.
    pub is_current: bool,
}

/// Shows the position of the sender, and asks which ones its processes have shown before.
#[derive(Debug, Serialize, Deserialize)]
pub struct RecallPosition(pub ShownPosition);

/// Asks what a holder has accepted for a range of which it may only have a remainder, and in which role.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadVote(pub RangeId);

#[derive(Debug, Serialize, Deserialize)]
pub struct HolderVote {
    pub role: Role,
    pub accepted: Option<Proposal>,
    /// The missing witnesses of a holder that stands in although it lacks them.
    pub missing_witnesses: Option<Vec<Contact>>,
}

/// Asks the peer at the address of this missing witness whether it is new, and was never its relay.
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckSubstitute(pub PeerId);

/// Asks a peer for which parts of each of these lost ranges it has a backup or a remainder.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindUnlistedReplicas(pub Vec<Rectangle>);

/// Asks a holder whose store awaits a salvage whether it would stand in for this range afterwards.
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckIntactEntries(pub Arc<Descriptor>);

/// Asks the peer with this id for which keys it has data, or another peer how to reach that one.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListHeldIntervals(pub PeerId);

#[derive(Debug, Serialize, Deserialize)]
pub enum HeldIntervals {
    /// The intervals of the sender's regions, as a present or former holder or spare.
    Listed(Vec<KeyInterval>),
    /// The sender is another peer. It knows none with ids nearer to the requested one than these.
    NearestPeers(Vec<Contact>),
}

/// Offers a signed descriptor to one of its holders, which answers whether it has an open offer of it.
#[derive(Debug, Serialize, Deserialize)]
pub struct OfferGeneration {
    pub descriptor: Arc<Descriptor>,
    pub sender: Contact,
}

/// Asks the sender of an [`OfferGeneration`] whether its offer is still open.
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckOffer(pub RangeId);

/// Tells a holder that `contact` has an archive of `interval`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RegisterArchive {
    pub contact: Contact,
    pub interval: KeyInterval,
}

/// Asks for a peer's archives that overlap `interval`, once it has adopted `descriptors`, and
/// which other peers have registered one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindArchives {
    pub interval: KeyInterval,
    pub descriptors: Vec<Arc<Descriptor>>,
}

/// One archive of a peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveState {
    pub archive: dorado_core::archive::Archive,
    pub has_rows: bool,
}

/// Asks for the first archived rows in `interval`, and for the key from which they are incomplete.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadArchives {
    pub interval: KeyInterval,
    /// False to leave the data of the fragments empty.
    pub has_data: bool,
}

/// Rows of one peer's archive, in key order.
#[derive(Debug, Serialize, Deserialize)]
pub struct ArchivePage {
    pub archive: dorado_core::archive::Archive,
    pub rows: Vec<ArchivedRow>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ArchivedRow {
    pub key: Key,
    pub entry: Option<Entry>,
    /// The write id, index and data of each fragment.
    pub fragments: Vec<(WriteId, u8, Bytes)>,
}

/// Copies each key's row to an archive if its entry has that version, before recovery deletes the key.
#[derive(Debug, Serialize, Deserialize)]
pub struct ArchiveRows(pub Vec<(Key, dorado_core::Version)>);

/// Adds rows to an archive that has a `copy_id`, and replaces its record.
#[derive(Debug, Serialize, Deserialize)]
pub struct StoreArchive {
    pub page: Box<ArchivePage>,
    /// True for the archive of a peer that leaves, which may use the space for repair.
    pub is_handoff: bool,
}

/// Deletes the entries and fragments of archived writes.
#[derive(Debug, Serialize, Deserialize)]
pub struct DiscardArchivedRows(pub Vec<ArchivedWriteName>);

#[derive(Debug, Serialize, Deserialize)]
pub struct ArchivedWriteName {
    pub key: Key,
    pub generation: u32,
    pub version: dorado_core::Version,
    /// The generation of the key's range, which has no open loss.
    pub closed_generation: u32,
}

/// Asks which peers have held ranges that overlap this interval.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListFormerHolders(pub KeyInterval);

/// Asks for the present and former witnesses that are not live in the receiver's routing table.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListAbsentWitnesses;

/// Asks for the remembered addresses at which the receiver's routing table has no live peer.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListAbsentAddresses;

/// Exchanges peer records. It doubles as the failure detector's ping.
#[derive(Debug, Serialize, Deserialize)]
pub struct Gossip {
    pub table: TableRequest,
    /// Asks for the descriptors of the keys for which the sender answers lookups.
    pub arc: Option<ArcQuery>,
    pub is_initialized: bool,
    pub log_position: ShownPosition,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GossipReply {
    pub table: TableReply,
    /// The sender's estimate.
    pub mean_load: LoadLevel,
    pub descriptors: Vec<Arc<Descriptor>>,
    pub is_initialized: bool,
    pub revocation_digest: u64,
    pub policy_rank: Option<PolicyRank>,
    pub log_position: ShownPosition,
}

/// States that the sender has started, so that it may have lost what its earlier process held.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AnnounceStart {
    pub contact: Contact,
    pub incarnation: Incarnation,
}

/// Asks a peer to call each of `contacts`, and to report the outcomes after at most `timeout`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckPeers {
    pub contacts: Vec<Contact>,
    pub timeout: Duration,
}

/// Asks a peer for its Unix time, only for diagnosis.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadClock;

/// Asks for recent totals of the network, and their age.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadCensus;

/// Asks for the totals of the peers with `ids`, or what is known of them after `timeout`.
#[derive(Debug, Serialize, Deserialize)]
pub struct CollectCensus {
    pub ids: IdInterval,
    pub timeout: Duration,
}

/// Asks for the highest cutoffs of these keys in any of a peer's regions, whatever their epochs.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadCutoffs(pub Rectangle);

/// Sends the sender's retention policy, and asks for any newer one.
#[derive(Debug, Serialize, Deserialize)]
pub struct ExchangePolicy(pub Option<Arc<SignedPolicy>>);

#[derive(Debug, Serialize, Deserialize)]
pub struct PolicyReply {
    pub newer_policy: Option<Arc<SignedPolicy>>,
    pub unix_time: Duration,
}

/// Sends revocations that the receiver may lack. The response does the same for the sender.
#[derive(Debug, Serialize, Deserialize)]
pub struct ExchangeRevocations {
    pub revocations: Vec<Revocation>,
    pub bucket_digests: BucketDigests,
}

/// Asks for the descriptors in `arc` that the sender lacks.
#[derive(Debug, Serialize, Deserialize)]
pub struct ArcQuery {
    pub arc: KeyInterval,
    pub fingerprints: Vec<[u8; 4]>,
}

/// A position that a loaded peer proposes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Site {
    pub position: Key,
    /// Random peers of the window there.
    pub window_sample: Vec<Contact>,
}

/// Asks a peer for its load.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Probe {
    /// Asks for a position at which the peer has load.
    pub includes_site: bool,
    /// The range for which the peer is a candidate.
    pub rectangle: Option<Rectangle>,
    /// The size of a slot of `rectangle` that is about to move, or 0. It replaces the earlier reservation
    /// of that range.
    pub reserved_bytes: u64,
    /// True if the slot moves away from this peer, and false if it moves here.
    pub is_departure: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ProbeReply {
    pub load: PeerLoad,
    pub site: Option<Site>,
}

/// Asks a peer for its client traffic.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ProbeTraffic {
    /// A hot range that is about to give the peer a slot, if it has at most this many hot ones.
    pub reservation: Option<(Rectangle, u32)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct TrafficReply {
    pub load: PeerLoad,
    pub traffic: PeerTraffic,
}

/// Asks for the first descriptors that a scan meets, and for the peers nearest to `target`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lookup {
    pub rectangle: Rectangle,
    pub direction: Direction,
    pub target: RingPoint,
    /// Leaves out the descriptors up to this epoch, which the sender knows.
    pub known_epoch: Epoch,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LookupReply {
    pub descriptors: Vec<Arc<Descriptor>>,
    pub nearest_peers: Vec<PeerRecord>,
}

/// Shows decided descriptors to a holder, or to a peer that answers lookups for them. Returns any
/// newer ones that it knows.
#[derive(Debug, Serialize, Deserialize)]
pub struct Publish(pub Vec<Arc<Descriptor>>);

/// Asks for stored fragments of any index. A fragment never changes, so any peer may send it.
#[derive(Debug, Serialize, Deserialize)]
pub struct FetchFragments(
    pub Rows<WriteId>,
    /// True unless the request is background traffic.
    pub bool,
);

#[derive(Debug, Serialize, Deserialize)]
pub struct FetchedFragment {
    /// The index of its row in the request.
    pub row_index: u32,
    pub fragment_index: u8,
    pub data: Bytes,
}

/// Asks for all stored fragments in `interval`, unless they have more than `byte_limit` bytes.
#[derive(Debug, Serialize, Deserialize)]
pub struct FetchInterval {
    pub interval: KeyInterval,
    pub byte_limit: usize,
}

/// Asks for the fragments of consecutive values. The request is much shorter than their names.
#[derive(Debug, Serialize, Deserialize)]
pub struct FetchBlock {
    pub rectangle: Rectangle,
    pub fragment_index: u8,
    /// The [checksum](dorado_core::page::compute_write_checksum) of the values, in key order.
    pub checksum: [u8; 4],
    /// The limit of [`FetchInterval`].
    pub byte_limit: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum BlockFragments {
    /// The peer has exactly these values. It sends their fragments in key order.
    Concatenated(#[serde(deserialize_with = "dorado_core::packing::deserialize_shared")] Bytes),
    /// It has others, and answers as to [`FetchInterval`].
    Listed(Option<IntervalFragments>),
}

/// The write id, index and data of each fragment.
pub type IntervalFragments = Rows<(WriteId, u8, Bytes)>;

/// Tells a holder that `reader` has cached the page with `keys`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ConfirmCaching {
    pub reader: PeerId,
    pub keys: Rectangle,
}

/// Asks a peer to which a holder has referred the sender for the fragments of that holder's slot.
#[derive(Debug, Serialize, Deserialize)]
pub struct FetchCachedFragments {
    pub writes: Rows<WriteId>,
    pub fragment_index: u8,
    /// The length of one fragment of each of `writes`, in all.
    pub byte_count: usize,
    /// The peers through which a forwarder fetches what it lacks. The last is the holder.
    pub upstreams: Vec<Contact>,
    pub priority: Priority,
}

/// Asks an earlier reader for the segments with these digests.
#[derive(Debug, Serialize, Deserialize)]
pub struct FetchSegments(pub Vec<Digest>, pub Priority);

/// The entries of a segment, each with its value.
pub type CachedSegment = Rows<(Entry, Bytes)>;

/// Asks for the indexes of the intact fragments that a peer has of each write. With `true`, the answer
/// is evidence of a loss, so a peer refuses if a fragment that it lacks may be in a file with read errors.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListFragments(pub Rows<WriteId>, pub dorado_core::wire::Added<40, bool>);

/// Asks for the parts of fragments that rebuild another one. A share is empty if it is missing.
#[derive(Debug, Serialize, Deserialize)]
pub struct FetchShares {
    pub writes: Rows<WriteId>,
    pub helper_index: u8,
    pub lost_index: u8,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct StoreReply {
    /// A promise for each key, or `None` if the holder lacks a fragment or a proof that was left out.
    pub promises: Option<Vec<KeyPromise>>,
    /// True if fragments reach the holder faster than its uplink can copy them to spares, or its backlog
    /// is far beyond its limit.
    pub is_overrun: bool,
    /// True if its disk is slow. The writer then counts the commits of this write as progress.
    pub has_slow_disk: bool,
}

/// A write's first round.
#[derive(Debug, Serialize, Deserialize)]
pub struct StoreFragments {
    pub claim: AuthorityClaim,
    pub fragment_index: u8,
    /// The lowest round that the holder may promise.
    pub minimum_round: u32,
    pub priority: Priority,
    pub rows: Rows<StoredFragment>,
    /// True for the merge of an archive, which may use the space for repair.
    pub is_merge: bool,
    /// True if the writer continues with [`PrepareKeys`] where another writer has reserved a key.
    pub may_be_declined: dorado_core::wire::Added<10, bool>,
}

/// The credential with which a coordinator writes.
#[derive(Debug, Serialize, Deserialize)]
pub enum AuthorityClaim {
    /// A credential whose proof the holder was sent before.
    Id(KeyId),
    Proof(Box<AuthorityProof>),
}

/// What a write stores for one key.
#[derive(Debug, Serialize, Deserialize)]
pub enum StoredFragment {
    /// A delete has no fragment.
    Tombstone,
    Data(WriteId, #[serde(deserialize_with = "dorado_core::packing::deserialize_shared")] Bytes),
    /// The fragment was sent to this holder by an earlier attempt.
    SentEarlier(WriteId),
}

/// Asks for a promise for each key. Unlike [`StoreFragments`], it gets `minimum_round` or none: an answer
/// with another round is no promise to the sender. So round 0 only reads the entries and the promises.
#[derive(Debug, Serialize, Deserialize)]
pub struct PrepareKeys {
    pub minimum_round: u32,
    pub keys: Rows<()>,
}

/// A write's second round, also used to spread entries. Returns the indexes of the refused proposals.
#[derive(Debug, Serialize, Deserialize)]
pub struct CommitEntries(pub Rows<Entry>, pub EntryStatus);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryStatus {
    /// The holder accepts the entries that its promises allow.
    Proposed,
    /// A commit quorum has accepted the entries.
    Chosen,
}

/// States that these writes can no longer be chosen, so that their pending fragments may be dropped.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReleaseWrites(pub Rows<WriteId>);

/// States that a commit quorum has these entries, so lower versions may be dropped.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReleaseVersions(pub Rows<Entry>);

/// States that these writes have ended without a version, so that nobody can commit them.
#[derive(Debug, Serialize, Deserialize)]
pub struct DiscardFragments(pub Rows<WriteId>);

/// Asks for a page of entries and fragments.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadPage {
    pub query: PageQuery,
    pub content: PageContent,
    /// Writes whose values the sender has, so that their fragments are left out.
    pub cached_writes: Vec<WriteId>,
    /// The lowest role that may answer. Only Sync accepts a stand-in. It asks a predecessor with `Unsynced`.
    pub minimum_role: Role,
    /// The sender, for later readers of the same keys, or `None` if it takes no referral.
    pub reader: Option<Reader>,
    /// The digest of a page of entries that the sender has.
    pub known_page: Option<Digest>,
    pub priority: Priority,
    /// The fragment bytes above which the answer has none, because the sender then fetches blocks.
    pub fragment_limit: Option<usize>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PageReply {
    pub role: Role,
    /// The holder's [`Region::complete_epoch`](dorado_core::region::Region::complete_epoch), or 0 unless Sync asks.
    pub complete_epoch: dorado_core::Epoch,
    /// `None` if it has the digest `known_page`.
    pub page: Option<Page>,
    /// True if the holder is busy, and may refer later readers to the sender.
    pub requests_caching: bool,
    /// True if it does so only after a [`ConfirmCaching`].
    pub requests_confirmation: bool,
    pub referral: Option<Referral>,
    /// `None` unless the request has a `fragment_limit`.
    pub report: Option<SourceReport>,
}

/// What a reader needs in order to choose the sources of a page's fragments. It is only a hint.
#[derive(Debug, Serialize, Deserialize)]
pub struct SourceReport {
    /// True if the fragments exceed the request's limit.
    pub omits_fragments: bool,
    /// The part of the holder's uplink that clients' requests leave, if it is known.
    pub free_bytes_per_second: Option<u64>,
    /// True if they use most of it.
    pub is_uplink_busy: bool,
    /// Set while its readers ask for more than it can send.
    pub shares: Option<PageShares>,
    /// Includes the keys of the page whose fragments the holder lacks.
    pub lacking_keys: Option<KeyInterval>,
    /// Includes the keys of the query that the holder has not sent to its spares yet.
    pub unspared_keys: Option<KeyInterval>,
}

/// Asks at which keys the successive pages of a query would end. The answer is only a hint.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListPageEnds(pub PageQuery);

/// Asks what a holder, synced or not, has for single keys.
#[derive(Debug, Serialize, Deserialize)]
pub struct InspectRows(pub Rows<()>);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct InspectedRow {
    pub entry: Option<Entry>,
    /// The writes for which the holder has an intact fragment of its slot.
    pub intact_writes: Vec<WriteId>,
}

/// Asks a synced holder for the entry of each key. Unlike [`InspectRows`] it reads no fragment.
#[derive(Debug, Serialize, Deserialize)]
pub struct InspectEntries(pub Rows<()>);

/// Asks a holder for its state.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    /// If the sender is leading the range, the longest time until its next survey.
    pub leader_interval: Option<Duration>,
    /// What the sender's last survey found.
    pub health: RangeHealth,
    pub log_position: Option<ShownPosition>,
}

/// Asks a peer to commit an empty batch, and to return how long each sync took.
#[derive(Debug, Serialize, Deserialize)]
pub struct MeasureSync;

/// Asks the range's leader to survey it soon.
#[derive(Debug, Serialize, Deserialize)]
pub struct RequestCheck;

/// Asks whichever holder leads the range to propose a descriptor with this closed loss. If the loss ends
/// inside a range with an open loss, it asks for a split at that key instead.
#[derive(Debug, Serialize, Deserialize)]
pub struct RequestClosure(pub ClosedLoss);

/// Asks a range's leader to take in the range after it, or its sibling partition.
#[derive(Debug, Serialize, Deserialize)]
pub struct RequestMerge {
    pub rectangle: Rectangle,
    pub summary: RegionSummary,
    pub floor: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MergeAnswer {
    /// The range keeps its holders for a while.
    Granted,
    /// It may agree soon.
    Busy,
    /// It is too large or hot, or has been declared lost.
    Declined,
}

/// States that all 14 holders have the newest entry of every key up to the sealed counter.
#[derive(Debug, Serialize, Deserialize)]
pub struct MarkSettled;

/// Paxos phase 1. A refusal to promise returns the higher ballot.
#[derive(Debug, Serialize, Deserialize)]
pub struct Prepare {
    pub ballot: Ballot,
    /// The other range of a merge, whose instance is prepared too.
    pub partner: Option<Arc<Descriptor>>,
    pub voters: Voters,
    /// The cutoffs of the proposer's own decree, valid for all keys, if it raises one.
    pub cutoffs: dorado_core::wire::Added<61, Cutoffs>,
}

/// Paxos phase 2.
#[derive(Debug, Serialize, Deserialize)]
pub struct Accept {
    pub proposal: Proposal,
    pub voters: Voters,
}

/// Asks for the fragments in an interval that do not belong to their row's entry.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListUnreferencedFragments(pub KeyInterval);

#[derive(Debug, Serialize, Deserialize)]
pub struct UnreferencedFragments {
    /// The part of the interval that is left for a further request.
    pub remainder: Option<KeyInterval>,
    /// The write and the length of each fragment.
    pub fragments: Rows<(WriteId, u32)>,
}

/// Offers fragments of the holder's slot. Returns the indexes of those that it does not have.
#[derive(Debug, Serialize, Deserialize)]
pub struct OfferFragments {
    pub fragments: Rows<WriteId>,
    /// True if the sender has them stored, and false if it is about to rebuild them.
    pub is_handoff: bool,
}

/// Replaces rows of a spare with those of its holder. Returns true if it then includes `totals`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct UpdateSpare {
    /// The entry of each key, with its fragment if the holder has it.
    pub rows: Rows<Option<(Entry, Option<Bytes>)>>,
    /// Keys of which `rows` has every one with an entry.
    pub interval: Option<KeyInterval>,
    /// The holder's totals, unless it has further changes to send.
    pub totals: Option<SpareTotals>,
}

/// Asks a spare whether it includes the holder's totals, for each of some adjacent intervals.
#[derive(Debug, Serialize, Deserialize)]
pub struct CompareSpare(pub Vec<(KeyInterval, SpareTotals)>);

/// Asks whichever holder leads the range to change its spares.
#[derive(Debug, Serialize, Deserialize)]
pub struct RequestSpareChange(pub SpareChange);

/// Asks a holder how many bytes a writer may add to its slot.
#[derive(Debug, Serialize, Deserialize)]
pub struct RequestAdmission {
    /// What the writer's first value adds.
    pub required_bytes: u64,
    /// True if further values of its batch follow. Small grants make a batch arrive as single writes.
    pub is_batch: bool,
}

/// Asks for the peers with `ids`, which are a part of `page`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CollectRoster {
    pub page: IdInterval,
    pub ids: IdInterval,
    pub timeout: Duration,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Roster {
    /// True if some ids could not be examined in time.
    pub is_partial: bool,
    pub peers: std::collections::BTreeMap<PeerId, RosterEntry>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RosterEntry {
    pub address: std::net::SocketAddr,
    pub invitation: Option<KeyId>,
    /// A Unix time.
    pub last_contact_s: Option<u64>,
    /// `None` for an absent peer.
    pub details: Option<PeerDetails>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct PeerDetails {
    pub release: String,
    pub has_store_failed: bool,
    pub is_leaving: bool,
    pub used_bytes: u64,
    pub free_bytes: u64,
    pub upload_bytes_per_second: Option<u64>,
}

/// The credentials of one station that have one rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct QuotaAccount {
    pub station_hash: u64,
    pub rate: dorado_core::station_limits::WriteRate,
}

/// Sets the bytes of the reservation `id`, and asks for the usage of the account.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReserveQuota {
    pub account: QuotaAccount,
    pub id: u64,
    pub byte_count: u64,
    /// If `byte_count` is final, the [`QuotaUsage::settled_bytes`] that the holders have reported.
    pub settlement: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct QuotaUsage {
    /// The bytes by which the account is overdrawn, with the reservations that are not settled.
    pub overdraft_bytes: u64,
    /// The bytes of settled reservations that the station has not earned back.
    pub settled_bytes: u64,
}

/// Hands fragments of its slot to a holder.
#[derive(Debug, Serialize, Deserialize)]
pub struct PutFragments(pub Rows<(WriteId, Bytes)>);
