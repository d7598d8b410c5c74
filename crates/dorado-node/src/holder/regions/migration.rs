//! Reads the metadata of earlier releases. [`super::metadata`] rewrites it when a store opens.
//!
//! Each released version has one type, and one migration to the next. To change the encoding of a
//! region after a release, raise [`METADATA_VERSION`], copy the released type here, give it an arm in
//! [`decode_region`], and pin the new encoding in `stored_records.rs`.

use std::sync::Arc;

use dorado_core::{
    Descriptor, Rectangle,
    archive::Archive,
    descriptor_versions::{DescriptorV2, DescriptorV3},
    paxos::{Acceptor, Ballot, Decree, Proposal, handle_accept, handle_prepare},
    region::{Region, SyncedMark},
};
use dorado_storage::StoreError;
use serde::Deserialize;

use crate::metadata_record::decode_record;

/// The version of every metadata record that the peer keeps in its store.
pub const METADATA_VERSION: u32 = 4;
/// The version of the first release.
const FIRST_METADATA_VERSION: u32 = 2;

#[derive(Deserialize)]
struct RegionV2 {
    rectangle: Rectangle,
    descriptor: DescriptorV2,
    synced_mark: Option<SyncedMark>,
    promised: Ballot,
    accepted: Option<StoredProposal<DescriptorV2>>,
}

#[derive(Deserialize)]
struct RegionV3 {
    rectangle: Rectangle,
    descriptor: DescriptorV3,
    synced_mark: Option<SyncedMark>,
    promised: Ballot,
    accepted: Option<StoredProposal<DescriptorV3>>,
    is_restored: bool,
    /// It follows the other fields only if it is not empty.
    #[serde(skip)]
    partial_marks: Vec<(Rectangle, SyncedMark)>,
}

/// An accepted proposal whose descriptors have the type `D`.
#[derive(Deserialize)]
struct StoredProposal<D> {
    ballot: Ballot,
    successors: Vec<D>,
    merged: Option<[D; 2]>,
}

impl<D> StoredProposal<D> {
    fn map_descriptors<E>(self, convert: impl Fn(D) -> E) -> StoredProposal<E> {
        StoredProposal {
            ballot: self.ballot,
            successors: self.successors.into_iter().map(&convert).collect(),
            merged: self.merged.map(|parents| parents.map(convert)),
        }
    }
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
        2 => decode_record(name, record).map(migrate_v2).map(migrate_v3),
        3 => decode_v3(name, record).map(migrate_v3),
        _ => decode_record(name, record),
    }
}

/// Decodes the archive record `name`. One of d77054e3 is a prefix of the present encoding, and has no evidence.
pub fn decode_archive(name: &[u8], record: &[u8]) -> Result<Archive, StoreError> {
    decode_record(name, record).or_else(|_| {
        let (generation, rectangle, settled_counter, released) = decode_record(name, record)?;
        Ok(Archive { generation, rectangle, settled_counter, released, ..Archive::default() })
    })
}

fn decode_v3(name: &[u8], record: &[u8]) -> Result<RegionV3, StoreError> {
    decode_record(name, record).or_else(|error| {
        let (region, partial_marks) = decode_record(name, record)?;
        let region = RegionV3 { partial_marks, ..region };
        // No release wrote an empty list, so that byte is an unknown field.
        if region.partial_marks.is_empty() { Err(error) } else { Ok(region) }
    })
}

fn migrate_v2(old: RegionV2) -> RegionV3 {
    RegionV3 {
        rectangle: old.rectangle,
        descriptor: old.descriptor.into(),
        synced_mark: old.synced_mark,
        promised: old.promised,
        accepted: old.accepted.map(|proposal| proposal.map_descriptors(Into::into)),
        // Version 2 has no evidence of a restore, so its disk is trusted once.
        is_restored: false,
        partial_marks: Vec::new(),
    }
}

fn migrate_v3(old: RegionV3) -> (Rectangle, Region) {
    let convert = |descriptor| Arc::new(Descriptor::from(descriptor));
    // An acceptor's promise is never below its accepted ballot, so replaying both restores it.
    let mut acceptors = [Acceptor::default()];
    if let Some(accepted) = old.accepted {
        let StoredProposal { ballot, successors, merged } = accepted.map_descriptors(convert);
        let decree = Decree { successors, merged };
        _ = handle_accept(&mut acceptors, &Proposal { ballot, decree });
    }
    _ = handle_prepare(&mut acceptors, old.promised);
    let [acceptor] = acceptors;
    let region = Region {
        descriptor: convert(old.descriptor),
        synced_mark: old.synced_mark,
        acceptor,
        is_restored: old.is_restored,
        partial_marks: old.partial_marks,
        complete_epoch: 0,
        has_only_copies: false,
    };
    (old.rectangle, region)
}
