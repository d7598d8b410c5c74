//! The choice of a move in a network whose repair reserve is nearly used up.

use dorado_core::{
    Contact, PeerId, SlotSet,
    placement::PeerLoad,
    quorum::SLOT_COUNT,
    rebalancing::{MoveContext, choose_move},
};

#[test]
#[should_panic(expected = "the incomplete slot does not move")]
fn stalled_repair_moves_to_a_peer_with_less_than_twice_the_slot() {
    let create_load = |repair_reserve_bytes, backlog_bytes| PeerLoad {
        free_bytes: Some(0),
        repair_reserve_bytes,
        backlog_bytes,
        ..PeerLoad::default()
    };
    let mut holders = vec![create_load(30_000, 0); SLOT_COUNT];
    holders[2] = create_load(6_000, 16_000);
    let contact = Contact { id: PeerId([1; 16]), address: ([127, 0, 0, 1], 1).into() };
    let context = MoveContext {
        slot_bytes: 20_000,
        incomplete_slots: SlotSet::from_predicate(|index| index == 2),
        ..MoveContext::default()
    };
    let chosen = choose_move(&holders, &[(contact, create_load(31_000, 0))], &context);
    assert_eq!(chosen, Some((2, 0)), "the incomplete slot does not move");
}
