//! The spares in a range's next descriptor.

use dorado_core::{
    Descriptor, Incarnation, descriptor::EarlierHolder, packing, reconfiguration::Successor,
    spares::SpareChange,
};

use crate::fixture::{create_contact, create_descriptor};

fn create_spare(peer_index: usize, slot_index: u8) -> EarlierHolder {
    EarlierHolder { contact: create_contact(peer_index), slot_index }
}

#[test]
fn predecessor_becomes_a_spare_only_of_its_own_slot() {
    let mut successor = Successor::new(&create_descriptor());
    successor.replace_holder(3, create_contact(20), Incarnation(1));
    successor.change_spares(SpareChange::Add(create_spare(3, 4)));
    assert_eq!(successor.get_descriptor().spares, []);
    successor.change_spares(SpareChange::Add(create_spare(3, 3)));
    assert_eq!(successor.get_descriptor().spares, [create_spare(3, 3)]);
}

#[test]
fn encoding_separates_spares_from_earlier_holders() {
    let mut successor = Successor::new(&create_descriptor());
    let assert_round_trip = |successor: &Successor| {
        let encoded = packing::encode(successor.get_descriptor());
        let decoded: Descriptor = packing::decode(&encoded).unwrap();
        assert_eq!(decoded, *successor.get_descriptor());
    };
    for (peer_index, slot_index) in [(20, 3), (21, 4), (22, 4)] {
        successor.change_spares(SpareChange::Add(create_spare(peer_index, slot_index)));
        assert_round_trip(&successor);
    }
    // The outgoing holder is then the last spare and the first earlier holder.
    for (peer_index, slot_index) in [(20, 3), (21, 4), (3, 3), (22, 5)] {
        successor.replace_holder(slot_index, create_contact(peer_index), Incarnation(1));
        assert_round_trip(&successor);
    }
}
