//! A range of 14 healthy holders.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use dorado_core::{
    Contact, Descriptor, Incarnation, PeerId, SlotSet,
    placement::PeerLoad,
    quorum::SLOT_COUNT,
    reconfiguration::Successor,
    region::Role,
    survey::{FillState, HolderReport, Reports},
    timing::Timing,
};

pub const FAILURE_TIMEOUT: Duration = Duration::from_secs(3);

pub fn create_timing() -> Arc<Timing> {
    Arc::new(Timing::new(FAILURE_TIMEOUT))
}

pub fn create_contact(index: usize) -> Contact {
    Contact {
        id: PeerId([index as u8; 16]),
        address: SocketAddr::from(([192, 0, 2, index as u8], 1)),
    }
}

pub fn create_slot_set(indexes: &[usize]) -> SlotSet {
    SlotSet::from_predicate(|index| indexes.contains(&index))
}

/// Returns a descriptor that records every holder as synced.
pub fn create_descriptor() -> Arc<Descriptor> {
    let first =
        Descriptor::new_first(std::array::from_fn(|index| (create_contact(index), Incarnation(1))));
    let mut successor = Successor::new(&first);
    (0..SLOT_COUNT).for_each(|index| successor.record_holder(index, true, Incarnation(1)));
    successor.finish(&[]).successors.remove(0)
}

/// Returns the reports of the holders of [`create_descriptor`], except the `silent` ones.
pub fn create_reports(silent: &[usize]) -> Reports {
    let create_report = |index| HolderReport {
        address: create_contact(index).address,
        load: PeerLoad { incarnation: Incarnation(1), ..PeerLoad::default() },
        traffic: Default::default(),
        range_load: 0,
        role: Role::Synced,
        is_named_synced: true,
        summary: Default::default(),
        fill_state: FillState::Complete,
        synced_mark: None,
        needs_new_epoch: false,
        digest_changes: Default::default(),
        missing_witnesses: Default::default(),
    };
    Reports(
        (0..SLOT_COUNT)
            .map(|index| (!silent.contains(&index)).then(|| create_report(index)))
            .collect(),
    )
}
