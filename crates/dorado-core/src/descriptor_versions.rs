//! The encodings that earlier releases gave a descriptor, named by their metadata version.
//!
//! They are in stored regions, and under signatures in network directories. A release that adds a
//! field appends it, and adds the encoding of the release before it here.

use serde::Deserialize;

use crate::{
    Activity, Descriptor, Epoch, HashInterval, KeyInterval, Slot,
    descriptor::EarlierHolder,
    packing::{self, DecodeError},
    purge::PurgeCounters,
    quorum::SLOT_COUNT,
};

/// A descriptor from before a loss could be closed.
#[derive(Deserialize)]
pub struct DescriptorV2 {
    interval: KeyInterval,
    hashes: HashInterval,
    epoch: Epoch,
    slots: [Slot; SLOT_COUNT],
    earlier_holders: Vec<EarlierHolder>,
    counters: PurgeCounters,
    floor_epoch: Epoch,
    is_merging: bool,
    activity: Activity,
}

impl From<DescriptorV2> for Descriptor {
    fn from(old: DescriptorV2) -> Descriptor {
        let mut descriptor = Descriptor {
            interval: old.interval,
            hashes: old.hashes,
            epoch: old.epoch,
            slots: old.slots,
            earlier_holders: old.earlier_holders,
            counters: old.counters,
            floor_epoch: old.floor_epoch,
            is_merging: old.is_merging,
            activity: old.activity,
            has_open_loss: false,
            closed_losses: Vec::new(),
            spares: Vec::new(),
        };
        descriptor.has_open_loss = descriptor.get_generation() > 0;
        descriptor
    }
}

/// Decodes a descriptor that the root key signed in any release. Those bytes name no version, but each
/// encoding is a proper prefix of the next, so only one of them fills `bytes` exactly.
pub fn decode_signed_descriptor(bytes: &[u8]) -> Result<Descriptor, DecodeError> {
    packing::decode(bytes).or_else(|_| packing::decode::<DescriptorV2>(bytes).map(Into::into))
}
