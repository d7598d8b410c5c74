//! Reads the metadata of earlier releases. [`super::metadata`] rewrites it when a store opens.
//!
//! Each version is decoded straight into today's types. To change the encoding of a region after a
//! release, raise [`METADATA_VERSION`], give the released encoding an arm in [`decode_region`], and
//! pin the new one in `stored_records.rs`. The other records have had only one encoding.

use std::sync::Arc;

use dorado_core::{
    Descriptor, Rectangle,
    descriptor_versions::DescriptorV2,
    paxos::{Acceptor, Ballot, Decree, Proposal, handle_accept, handle_prepare},
    region::{Region, SyncedMark},
};
use dorado_storage::StoreError;
use serde::{Deserialize, de::DeserializeOwned};

use crate::metadata_record::decode_record;

/// The version of every metadata record that the peer keeps in its store.
pub const METADATA_VERSION: u32 = 3;
/// The version of the first release.
const FIRST_METADATA_VERSION: u32 = 2;

/// The record of a region whose descriptors have the earlier encoding `D`.
#[derive(Deserialize)]
struct EarlierRegion<D> {
    rectangle: Rectangle,
    descriptor: D,
    synced_mark: Option<SyncedMark>,
    promised: Ballot,
    accepted: Option<EarlierProposal<D>>,
}

#[derive(Deserialize)]
struct EarlierProposal<D> {
    ballot: Ballot,
    successors: Vec<D>,
    merged: Option<[D; 2]>,
}

/// Fails unless this release can read metadata of `version`.
pub fn check_version(version: u32) -> Result<(), StoreError> {
    match version {
        FIRST_METADATA_VERSION..=METADATA_VERSION => Ok(()),
        _ => Err(StoreError::UnknownFormat(format!(
            "peer metadata has version {version}, this release reads versions \
             {FIRST_METADATA_VERSION} to {METADATA_VERSION}"
        ))),
    }
}

/// Decodes the region record `name` of a store with metadata of `version`.
pub fn decode_region(
    version: u32,
    name: &[u8],
    record: &[u8],
) -> Result<(Rectangle, Region), StoreError> {
    match version {
        2 => decode_earlier_region::<DescriptorV2>(name, record),
        _ => decode_record(name, record).or_else(|error| {
            let (rectangle, region, partial_marks) = decode_record(name, record)?;
            let region = Region { partial_marks, ..region };
            // No release writes an empty list, so that byte is an unknown field.
            if region.partial_marks.is_empty() { Err(error) } else { Ok((rectangle, region)) }
        }),
    }
}

fn decode_earlier_region<D: DeserializeOwned + Into<Descriptor>>(
    name: &[u8],
    record: &[u8],
) -> Result<(Rectangle, Region), StoreError> {
    let EarlierRegion { rectangle, descriptor, synced_mark, promised, accepted } =
        decode_record(name, record)?;
    let convert = |descriptor: D| Arc::new(descriptor.into());
    // An acceptor's promise is never below its accepted ballot, so replaying both restores it.
    let mut acceptors = [Acceptor::default()];
    if let Some(EarlierProposal { ballot, successors, merged }) = accepted {
        let decree = Decree {
            successors: successors.into_iter().map(convert).collect(),
            merged: merged.map(|parents| parents.map(convert)),
        };
        _ = handle_accept(&mut acceptors, &Proposal { ballot, decree });
    }
    _ = handle_prepare(&mut acceptors, promised);
    let [acceptor] = acceptors;
    // That release kept no evidence of a restore, so its disk is trusted once.
    Ok((
        rectangle,
        Region {
            descriptor: convert(descriptor),
            synced_mark,
            acceptor,
            is_restored: false,
            partial_marks: Vec::new(),
            has_only_copies: false,
        },
    ))
}
