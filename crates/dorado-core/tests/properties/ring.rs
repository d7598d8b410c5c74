//! Ring walks and windows against a sorted vector.

use dorado_core::{
    Contact, Key,
    ring::{Ring, RingPoint},
};
use proptest::{collection::vec, prelude::*};

use crate::strategies::*;

fn build_ring(positions: Vec<Key>) -> (Ring, Vec<(Key, Contact)>) {
    let mut peers: Vec<_> = positions.into_iter().zip((0..).map(build_contact)).collect();
    let mut ring = Ring::default();
    peers.iter().for_each(|(position, contact)| ring.insert(position.clone(), *contact));
    peers.sort();
    (ring, peers)
}

/// Returns the last peer, the first, the last but one, the second, and so on.
fn interleave_ends(peers: &[(Key, Contact)]) -> Vec<Contact> {
    let get_index = |step: usize| [peers.len() - 1 - step / 2, step / 2][step % 2];
    (0..peers.len()).map(|step| peers[get_index(step)].1).collect()
}

proptest! {
    #![proptest_config(build_config(1_000))]

    #[test]
    fn walks_visit_every_peer_once_in_order(
        positions in vec(generate_key(), 0..20),
        key in generate_key(),
        peer_index in prop::option::of(0..20usize),
    ) {
        let (ring, mut peers) = build_ring(positions);
        let peer = peer_index.map(|index| build_contact(index).id);
        let point = peer.map_or(RingPoint::from_key(&key), |peer| RingPoint::from_peer(&key, peer));
        let preceding_count = peers.partition_point(|(position, contact)| {
            (position, contact.id) <= (&key, peer.unwrap_or(contact.id))
        });
        peers.rotate_left(preceding_count);
        let walk = ring.walk_from(&point).map(|(position, contact)| (position.clone(), contact));
        prop_assert_eq!(&Vec::from_iter(walk), &peers);
        let outward = ring.walk_outward(&point).map(|(_, contact)| contact);
        prop_assert_eq!(Vec::from_iter(outward), interleave_ends(&peers));
    }

    #[test]
    fn an_unbounded_end_follows_every_position(positions in vec(generate_text(2), 1..10)) {
        let (ring, peers) = build_ring(positions.into_iter().map(Key::from).collect());
        let predecessor = ring.walk_from(&RingPoint::from_end(None)).next_back().unwrap();
        prop_assert_eq!(predecessor.1, peers[peers.len() - 1].1);
    }

    #[test]
    fn window_has_the_peers_inside_then_the_nearest(
        positions in vec(generate_key(), 0..20),
        interval in generate_nonempty_interval(),
    ) {
        let (ring, mut peers) = build_ring(positions);
        let preceding_count = peers.partition_point(|(position, _)| *position < interval.start);
        peers.rotate_left(preceding_count);
        let (inside, outside): (Vec<_>, Vec<_>) =
            peers.into_iter().partition(|(position, _)| interval.contains_key(position));
        let mut expected: Vec<_> = inside.iter().map(|(_, contact)| *contact).collect();
        expected.extend(interleave_ends(&outside));
        let walk: Vec<_> = ring.walk_around(&interval).map(|(_, contact)| contact).collect();
        prop_assert_eq!(walk, expected);
    }
}
