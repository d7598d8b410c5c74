//! The form in which a page reaches its reader outside the response to a call.
//!
//! A holder **delivers** its answer if the read was forwarded to it, and has a mirror deliver it if its
//! own uplink is busy. The reader names a random nonce, which no peer knows before the read begins. An
//! answer that arrives with it was therefore produced after that, like the response to a call.
//!
//! The encoded answer travels in parts, so that the reader sees a slow one advance. Its checksum comes
//! from the holder, so a mirror with a wrong piece cannot change it.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Contact, Descriptor,
    admission::Priority,
    packing::measure_length,
    page::{Digest, PageQuery},
    quorum::SLOT_COUNT,
    read_quorum::PageAnswer,
    wire,
};

/// The length of a part. A home uplink sends one in 13 ms.
const PART_BYTES: usize = 32 << 10;
/// A full page of keys, followed by a fragment of the longest value.
const MAX_PAYLOAD_BYTES: usize = 8 << 20;
/// The bytes of incomplete pages that one read accepts.
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// What a part counts for in that limit beside its data.
const PART_OVERHEAD_BYTES: usize = 1 << 10;

/// Where the answers to one get or scan are delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipient {
    /// The reader.
    pub contact: Contact,
    /// Drawn when the read began.
    #[serde(with = "postcard::fixint::le")]
    pub nonce: u64,
}

impl Recipient {
    /// Returns the priority of the read at its holders.
    pub fn get_priority(&self) -> Priority {
        Priority::from_seed(self.nonce)
    }
}

/// One holder's answer, with what a response would have implied.
#[derive(Debug, Serialize, Deserialize)]
pub struct DeliveredPage {
    /// The descriptor at whose epoch the holder answered.
    pub descriptor: Arc<Descriptor>,
    /// The holder's slot.
    pub slot_index: u8,
    /// The query that it answered.
    pub query: PageQuery,
    /// The rest of the forwarded query, if the range has ended and the next one's holders get that.
    pub continuation: Option<PageQuery>,
    /// The answer. It is the last field, and so ends the encoding.
    pub answer: PageAnswer,
}

/// An encoded [`DeliveredPage`].
#[derive(Clone, Debug)]
pub struct Payload {
    /// The checksum of the whole encoding.
    pub checksum: Digest,
    /// Its pieces, each with its hash.
    pub pieces: Vec<(u64, Bytes)>,
}

/// A piece of a [`Payload`], as it is sent to a mirror.
#[derive(Debug, Serialize, Deserialize)]
pub enum Piece {
    /// Its bytes.
    Data(Bytes),
    /// Its hash, because the mirror was sent the bytes before.
    Hash(#[serde(with = "postcard::fixint::le")] u64),
}

/// A part of a [`Payload`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    /// The checksum of the payload.
    pub checksum: Digest,
    /// The index of this part.
    pub index: u16,
    /// The parts of the payload.
    pub count: u16,
    /// The bytes.
    #[serde(deserialize_with = "crate::packing::deserialize_shared")]
    pub data: Bytes,
}

/// Returns the hash by which a mirror knows `piece`.
pub fn hash_piece(piece: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(piece)
}

impl DeliveredPage {
    /// Returns true if this is the answer of a slot of `descriptor`, at its epoch.
    pub fn is_answer_at(&self, descriptor: &Descriptor) -> bool {
        self.descriptor.get_id() == descriptor.get_id() && usize::from(self.slot_index) < SLOT_COUNT
    }
}

impl Payload {
    /// Encodes `page`.
    pub fn new(page: &DeliveredPage) -> Payload {
        let mut encoding = wire::encode(page);
        let checksum = Digest::from_packed(&encoding);
        // The descriptor is the same for all readers, and their queries are not.
        let mut pieces = vec![encoding.split_to(measure_length(&page.descriptor))];
        match &page.answer.page {
            Some(page) => pieces.extend(page.cut_encoding(encoding)),
            None => pieces.push(encoding),
        }
        let add_hash = |piece: Bytes| (hash_piece(&piece), piece);
        Payload { checksum, pieces: pieces.into_iter().map(add_hash).collect() }
    }

    /// Returns the payload that a mirror has joined, unless it is longer than any page.
    pub fn from_pieces(checksum: Digest, pieces: Vec<(u64, Bytes)>) -> Option<Payload> {
        Some(Payload { checksum, pieces })
            .filter(|payload| payload.count_bytes() <= MAX_PAYLOAD_BYTES)
    }

    /// Returns the length of the encoding.
    pub fn count_bytes(&self) -> usize {
        self.pieces.iter().map(|(_, piece)| piece.len()).sum()
    }

    /// Returns the parts that are sent to a reader.
    pub fn cut_parts(&self) -> Vec<Part> {
        let pieces: Vec<_> = self.pieces.iter().map(|(_, piece)| &piece[..]).collect();
        let encoding = Bytes::from(pieces.concat());
        let count = encoding.len().div_ceil(PART_BYTES) as u16;
        let create_part = |(data, index)| Part {
            checksum: self.checksum,
            index,
            count,
            data: encoding.slice_ref(data),
        };
        encoding.chunks(PART_BYTES).zip(0..count).map(create_part).collect()
    }
}

/// Joins the parts that arrive for one read, in any order and any number of times.
#[derive(Default)]
pub struct Assembler {
    /// The parts of each payload by their index, or `None` once it is complete.
    payloads: BTreeMap<Digest, Option<BTreeMap<u16, Bytes>>>,
    buffered_bytes: usize,
}

impl Assembler {
    /// Adds `part`. Returns its page if that is now complete and intact, once.
    pub fn insert_part(&mut self, part: Part) -> Option<DeliveredPage> {
        let byte_count = part.data.len() + PART_OVERHEAD_BYTES;
        (self.buffered_bytes + byte_count <= MAX_BUFFERED_BYTES).then_some(())?;
        let payload = self.payloads.entry(part.checksum).or_insert_with(|| Some(BTreeMap::new()));
        let parts = payload.as_mut().filter(|parts| !parts.contains_key(&part.index))?;
        parts.insert(part.index, part.data);
        self.buffered_bytes += byte_count;
        let parts = payload.take_if(|parts| parts.len() >= part.count.into())?;
        let parts: Vec<_> = parts.values().map(|data| &data[..]).collect();
        let encoding = Bytes::from(parts.concat());
        self.buffered_bytes -= encoding.len() + parts.len() * PART_OVERHEAD_BYTES;
        (Digest::from_packed(&encoding) == part.checksum).then_some(())?;
        wire::decode(&encoding).ok()
    }
}
