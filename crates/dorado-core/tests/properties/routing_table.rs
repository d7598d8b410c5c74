//! Bounds, refutation and convergence of routing tables.

use std::collections::BTreeMap;

use dorado_core::{
    PeerId,
    routing_table::{PeerRecord, RoutingTable},
};
use proptest::{collection::vec, prelude::*};

use crate::strategies::*;

/// The position depends on `version`, because a peer announces one position per version.
fn build_record(index: usize, version: u64, is_dead: bool) -> PeerRecord {
    let position = format!("{:03}", (index * 37 + version as usize * 11) % 211).into();
    let (zone, contact) = (String::new(), build_hashed_contact(index));
    PeerRecord {
        zone,
        contact,
        position,
        source_ip: Default::default(),
        capacity_bytes: None,
        uplink_bytes_per_second: None,
        version,
        is_dead,
    }
}

fn list_live_peers(table: &RoutingTable) -> Vec<PeerId> {
    table.get_ring().walk_from(&table.get_own_point()).map(|(_, contact)| contact.id).collect()
}

fn exchange_records(tables: &mut [RoutingTable], sender: usize, receiver: usize) {
    let records: Vec<_> = tables[sender].list_changes(0).cloned().collect();
    let corrections = tables[receiver].merge_records(&records);
    tables[sender].merge_records(&corrections);
}

#[test]
fn clients_of_one_relay_get_the_zones_of_their_own_addresses() {
    let create_table = |index: usize| {
        let mut record = build_record(index, 1, false);
        record.contact.address = ([203, 0, 113, 1], 7400).into();
        RoutingTable::new(record, 64)
    };
    let mut tables = Vec::from_iter((0..14).map(create_table));
    for _ in 0..2 {
        for index in 0..tables.len() {
            let own_ip =
                if index < 2 { [198, 51, 100, index as u8] } else { [10, index as u8, 0, 1] };
            tables[index].update_default_zone(own_ip.into());
            (0..tables.len()).for_each(|other| exchange_records(&mut tables, index, other));
        }
    }
    let zones = Vec::from_iter(tables.iter().map(|table| &table.get_own_record().zone[..]));
    assert_eq!(zones[..3], ["198.51.0.0/16", "198.51.0.0/16", ""]);
}

proptest! {
    #![proptest_config(build_config(100))]

    #[test]
    fn table_stays_bounded_and_consistent_under_any_gossip(
        batches in vec(vec((0..60usize, 1..4u64, any::<bool>()), 0..30), 0..20),
        capacity in 8..30usize,
    ) {
        let mut table = RoutingTable::new(build_record(0, 1, false), capacity);
        let index_records = |table: &RoutingTable| -> BTreeMap<_, _> {
            let records = table.list_others().chain([table.get_own_record()]);
            records.map(|record| (record.contact.id, record.clone())).collect()
        };
        for batch in batches {
            let (before, cursor) = (index_records(&table), table.get_change_count());
            let batch =
                batch.into_iter().map(|(i, version, is_dead)| build_record(i, version, is_dead));
            table.merge_records(&Vec::from_iter(batch));
            table.adjust_horizon();

            let after = index_records(&table);
            let is_retired = |record: &&PeerRecord| table.find_live(record.contact.id).is_none();
            let (retired, live): (Vec<_>, Vec<_>) = after.values().partition(is_retired);
            prop_assert!(live.len() <= capacity && retired.len() <= capacity.div_ceil(2));
            prop_assert!(!table.get_own_record().is_dead);
            let mut ring_peers = list_live_peers(&table);
            ring_peers.sort();
            prop_assert_eq!(
                ring_peers,
                Vec::from_iter(live.iter().map(|record| record.contact.id))
            );
            let mut changes: Vec<_> = table.list_changes(cursor).collect();
            changes.sort_by_key(|record| record.contact.id);
            let changed = after.values().filter(|new| before.get(&new.contact.id) != Some(new));
            prop_assert_eq!(changes, Vec::from_iter(changed));
        }
    }

    /// A table of 40 is trimmed to 37: this peer, 9 neighbours on each side, and 18 of the sample.
    #[test]
    fn eviction_keeps_exactly_the_neighbours_and_the_sample(
        order in Just(Vec::from_iter(1..200)).prop_shuffle(),
    ) {
        let [bounded, complete] = [40, 200].map(|capacity| {
            let mut table = RoutingTable::new(build_record(0, 1, false), capacity);
            for &index in &order {
                table.merge_records(&[build_record(index, 1, false)]);
            }
            table
        });
        let (kept, all) = (list_live_peers(&bounded), list_live_peers(&complete));
        prop_assert!(kept.len() <= 40 && all.len() == 200);
        let horizon = bounded.get_horizon().unwrap();
        let is_within = |peer: &&PeerId| {
            horizon.contains_peer(&complete.get_record(**peer).unwrap().position, **peer)
        };
        prop_assert_eq!(&kept, &Vec::from_iter(all.iter().filter(is_within).copied()));
        prop_assert_eq!(&kept[..9], &all[..9]);
        prop_assert_eq!(&kept[kept.len() - 10..], &all[190..]);
        prop_assert!(kept.iter().filter(|peer| horizon.is_sampled(**peer)).count() >= 19);
    }

    #[test]
    fn a_peer_refutes_its_death_and_stale_records(version in 5..20u64, is_dead: bool) {
        let own_record = build_record(0, 5, false);
        let rumor = PeerRecord { position: "stale".into(), ..build_record(0, version, is_dead) };
        let mut table = RoutingTable::new(own_record.clone(), 8);
        let expected = PeerRecord { version: version + 1, ..own_record };
        prop_assert_eq!(table.merge_records(&[rumor]), std::slice::from_ref(&expected));
        prop_assert_eq!(table.get_own_record(), &expected);
    }

    #[test]
    fn tables_converge_after_moves_and_false_deaths(
        events in vec((0..3u8, 0..8usize, 0..8usize), 0..60),
    ) {
        let mut tables: Vec<_> =
            (0..8).map(|index| RoutingTable::new(build_record(index, 1, false), 16)).collect();
        for (kind, first, second) in events {
            match (kind, tables[first].get_record(build_hashed_contact(second).id).cloned()) {
                (0, _) => {
                    tables[first].update_own_record(|own| own.position = format!("{second}").into())
                }
                (1, Some(record)) => {
                    tables[first].merge_records(&[PeerRecord { is_dead: true, ..record }]);
                }
                _ => exchange_records(&mut tables, first, second),
            }
        }
        // A table ignores the death of a peer that it does not know, so a false death may reach its
        // subject only through corrections, one hop per round.
        for step in 0..8 * 8 {
            exchange_records(&mut tables, step % 8, (step + 1) % 8);
        }
        for expected in tables.iter().map(RoutingTable::get_own_record) {
            prop_assert!(!expected.is_dead);
            for table in &tables {
                prop_assert_eq!(table.get_record(expected.contact.id), Some(expected));
            }
        }
    }
}

#[test]
fn a_death_outranks_only_records_up_to_its_version() {
    let mut table = RoutingTable::new(build_record(0, 1, false), 8);
    let death = build_record(1, 2, true);
    table.merge_records(std::slice::from_ref(&death));
    assert_eq!(table.get_record(death.contact.id), None);
    table.merge_records(&[build_record(1, 1, false), death.clone()]);
    assert_eq!(table.merge_records(&[build_record(1, 2, false)]), [death]);
    assert_eq!(table.get_ring().len(), 1);
    table.merge_records(&[build_record(1, 3, false)]);
    assert_eq!(table.get_ring().len(), 2);
}

/// The clients of one relay all advertise its address.
#[test]
fn copies_with_the_same_address_count_conflicts() {
    let original = build_record(0, 1, false);
    let copy = PeerRecord { version: 2, ..original.clone() };
    let mut tables =
        [original, copy, build_record(1, 1, false)].map(|record| RoutingTable::new(record, 8));
    for sender in [1, 0].repeat(20) {
        exchange_records(&mut tables, sender, 2);
    }
    let counts = tables.each_ref().map(RoutingTable::get_conflict_count);
    assert!(counts[0].min(counts[1]) >= 4 && counts[2] == 0, "{counts:?}");
}

/// Returns the tables of two processes that start from the same directory at the same address.
fn build_copied_tables() -> [RoutingTable; 2] {
    [10, 12].map(|incarnation| {
        let mut table = RoutingTable::new(build_record(0, 1, false), 8);
        table.set_version_tag(dorado_core::Incarnation(incarnation));
        table
    })
}

#[test]
fn copies_that_start_with_the_same_record_count_conflicts() {
    let [original, copy] = build_copied_tables();
    let mut tables = [original, copy, RoutingTable::new(build_record(1, 1, false), 8)];
    for sender in [1, 0].repeat(20) {
        exchange_records(&mut tables, sender, 2);
    }
    let counts = tables.each_ref().map(RoutingTable::get_conflict_count);
    assert!(counts[0].min(counts[1]) >= 4 && counts[2] == 0, "{counts:?}");
}

#[test]
fn relayed_copies_refute_a_death_with_different_records() {
    for version in [12, 13, (1 << 20) + 10, (1 << 20) + 11] {
        let death = build_record(0, version, true);
        let refutations = build_copied_tables()
            .map(|mut table| table.merge_records(std::slice::from_ref(&death)).remove(0));
        assert!(refutations.iter().all(|record| record.version > version && !record.is_dead));
        assert_ne!(refutations[0], refutations[1]);
    }
}

#[test]
fn false_death_and_own_earlier_record_are_no_conflicts() {
    let record = build_record(0, 1, false);
    let mut table = RoutingTable::new(record.clone(), 8);
    table.merge_records(&[record.clone(), build_record(0, 1, true), record]);
    assert_eq!((table.get_own_record().version, table.get_conflict_count()), (2, 0));
}

/// Ids are denser above the table's own id, so the sample stays large without its lower side.
#[test]
fn sample_widens_after_the_deaths_of_all_its_lower_ids() {
    let build_record_at = |id_offset: i128, position: i128| {
        let mut record = build_record(0, 1, false);
        record.contact.id = PeerId(((1 << 120) + (id_offset << 100)).to_be_bytes());
        PeerRecord { position: format!("{position:03}").into(), ..record }
    };
    let mut table = RoutingTable::new(build_record_at(0, 0), 40);
    // The neighbours by position have distant ids.
    let [mut lower, higher] = [-6, 2].map(|id_step| {
        Vec::from_iter((1..100).map(|index| build_record_at(index * id_step, (index + 50) % 100)))
    });
    let find_next_lower_id = |table: &mut RoutingTable, lower: &[PeerRecord]| {
        for _ in 0..10 {
            table.adjust_horizon();
            table.merge_records(&[lower, &higher].concat());
        }
        table.walk_ids().next_back().unwrap().id
    };
    assert_eq!(find_next_lower_id(&mut table, &lower), lower[0].contact.id);
    for record in &mut lower {
        record.is_dead = table.get_horizon().unwrap().is_sampled(record.contact.id);
    }
    let expected = lower.iter().find(|record| !record.is_dead).unwrap().contact.id;
    assert_eq!(
        find_next_lower_id(&mut table, &lower),
        expected,
        "the sample lacks the next lower id"
    );
}
