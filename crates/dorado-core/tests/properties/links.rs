//! The hops that a read takes along the routing links.

use dorado_core::{
    Key,
    ring::RingPoint,
    routing_table::{PeerRecord, RoutingTable},
};

use crate::strategies::*;

fn format_position(index: usize) -> Key {
    format!("{index:06}").into()
}

fn build_records(peer_count: usize) -> Vec<PeerRecord> {
    let build_record = |index| PeerRecord {
        contact: build_hashed_contact(index),
        position: format_position(index),
        zone: String::new(),
        capacity_bytes: None,
        version: 1,
        is_dead: false,
    };
    (0..peer_count).map(build_record).collect()
}

fn build_table(records: &[PeerRecord], index: usize) -> RoutingTable {
    let mut table = RoutingTable::new(records[index].clone(), 1024);
    table.merge_records(records);
    table
}

/// Returns the hops from the peer `source` to the peer `target`, and the most links of a peer on the way.
fn follow_links(records: &[PeerRecord], mut source: usize, target: usize) -> (usize, usize) {
    let point = RingPoint::from_key(&format_position(target));
    let mut hop_count = 0;
    let mut max_link_count = 0;
    while source != target {
        let table = build_table(records, source);
        let links = table.choose_links(|_| false);
        let hop = table.list_nearer_peers(&point).find(|hop| links.contains(&hop.contact)).unwrap();
        source = records.iter().position(|record| record.contact == hop.contact).unwrap();
        hop_count += 1;
        max_link_count = max_link_count.max(links.len());
        assert!(hop_count < 8);
    }
    (hop_count, max_link_count)
}

#[test]
fn read_takes_two_hops_among_1000_peers_and_about_three_among_20000() {
    for (peer_count, max_mean_hops, max_link_count) in [(1000, 2.0, 70), (20_000, 3.3, 90)] {
        let records = build_records(peer_count);
        let targets = (1..=10).map(|index| index * 7919 % peer_count);
        let routes: Vec<_> = targets.map(|target| follow_links(&records, 0, target)).collect();
        let mean_hops = routes.iter().map(|(hop_count, _)| *hop_count as f64).sum::<f64>() / 10.0;
        assert!(mean_hops <= max_mean_hops, "{routes:?}");
        assert!(routes.iter().all(|(_, link_count)| *link_count <= max_link_count), "{routes:?}");
    }
}

#[test]
fn links_mostly_stay_when_peers_leave() {
    let mut records = build_records(1000);
    let links = build_table(&records, 0).choose_links(|_| false);
    let mut departed = 0..30;
    records.retain(|record| {
        let is_near_start = record.position > format_position(30);
        !is_near_start || links.contains(&record.contact) || departed.next().is_none()
    });
    let later = build_table(&records, 0).choose_links(|id| links.iter().any(|link| link.id == id));
    assert!(later.iter().filter(|link| !links.contains(link)).count() <= 3);
}
