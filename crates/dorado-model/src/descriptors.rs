//! Descriptors for the models. A model with fewer than 14 slots ignores the others.

use std::net::SocketAddr;

use dorado_core::{Contact, Descriptor, Incarnation, PeerId, Rectangle};

/// Slots from this index on name peers that do not exist, so the next peer ids are free.
pub const MAX_SLOT_COUNT: usize = 4;

pub fn create_contact(peer_index: usize) -> Contact {
    Contact { id: PeerId([peer_index as u8; 16]), address: SocketAddr::from(([127, 0, 0, 1], 0)) }
}

pub fn get_peer_index(descriptor: &Descriptor, slot_index: usize) -> usize {
    descriptor.slots[slot_index].contact.id.0[0].into()
}

/// Returns the first descriptor of `generation`, in which peer `i` holds slot `i`.
pub fn create_descriptor(rectangle: Rectangle, generation: u32) -> Descriptor {
    let create_holder = |index| {
        let peer_index = if index < MAX_SLOT_COUNT { index } else { 100 + index };
        (create_contact(peer_index), Incarnation::default())
    };
    Descriptor::start_generation(rectangle, generation, std::array::from_fn(create_holder))
}

pub fn describe_descriptor(descriptor: &Descriptor) -> String {
    format!(
        "{:?}@{}.{}",
        descriptor.get_rectangle(),
        descriptor.get_generation(),
        descriptor.epoch as u32
    )
}
