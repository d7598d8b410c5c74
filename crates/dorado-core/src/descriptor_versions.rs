//! The encodings that earlier releases gave a descriptor, named by their metadata version.
//!
//! They are in stored regions, and under signatures in network directories. A release that adds a
//! field appends it, and adds the encoding of the release before it here.

use serde::Deserialize;

use crate::{
    Activity, Descriptor, Epoch, HashInterval, KeyInterval, Slot,
    descriptor::{EarlierHolder, GENERATION_EPOCH_BITS},
    loss::ClosedLoss,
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

/// A descriptor that lists each spare as two equal earlier holders.
#[derive(Deserialize)]
pub struct DescriptorV3 {
    v2: DescriptorV2,
    has_open_loss: bool,
    closed_losses: Vec<ClosedLossV3>,
}

#[derive(Deserialize)]
struct ClosedLossV3 {
    interval: KeyInterval,
    unix_time_s: u32,
}

impl From<DescriptorV2> for DescriptorV3 {
    fn from(v2: DescriptorV2) -> DescriptorV3 {
        let has_open_loss = v2.epoch >> GENERATION_EPOCH_BITS > 0;
        DescriptorV3 { v2, has_open_loss, closed_losses: Vec::new() }
    }
}

impl From<DescriptorV3> for Descriptor {
    fn from(DescriptorV3 { v2, has_open_loss, closed_losses }: DescriptorV3) -> Descriptor {
        let closed_losses = (closed_losses.into_iter())
            .map(|ClosedLossV3 { interval, unix_time_s }| ClosedLoss { interval, unix_time_s });
        let mut descriptor = Descriptor {
            interval: v2.interval,
            hashes: v2.hashes,
            epoch: v2.epoch,
            slots: v2.slots,
            earlier_holders: Vec::new(),
            counters: v2.counters,
            floor_epoch: v2.floor_epoch,
            is_merging: v2.is_merging,
            activity: v2.activity,
            has_open_loss,
            closed_losses: closed_losses.collect(),
            spares: Vec::new(),
            cutoffs: Default::default(),
        };
        for equal_entries in v2.earlier_holders.chunk_by(PartialEq::eq) {
            let source = equal_entries[0];
            let is_spare = equal_entries.len() > 1 && descriptor.can_add_spare(&source);
            if is_spare {
                descriptor.spares.push(source);
            }
            if !is_spare || equal_entries.len() > 2 {
                descriptor.earlier_holders.retain(|earlier| *earlier != source);
                descriptor.earlier_holders.push(source);
            }
        }
        descriptor
    }
}

/// Decodes a descriptor that the root key signed in any release. Those bytes name no version, but each
/// encoding is a proper prefix of the next, so only one of them fills `bytes` exactly.
pub fn decode_signed_descriptor(bytes: &[u8]) -> Result<Descriptor, DecodeError> {
    let decode_v2 = |_| packing::decode::<DescriptorV2>(bytes).map(DescriptorV3::from);
    packing::decode(bytes).or_else(|_| packing::decode(bytes).or_else(decode_v2).map(Into::into))
}
