//! The totals of a whole network, and the two trees along which peers collect and share them.
//!
//! **Collection** halves the space of peer ids. A peer keeps the half that has its own id, and asks a
//! peer in the other half for that one's totals. A routing table has every peer whose id is near its
//! own, so each peer is found, and is asked once.
//!
//! **Sharing** keeps the number of collections independent of the number of readers. A peer without
//! recent totals asks one whose id is about half of its own, and only the peer with the lowest id collects.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Contact, KeyInterval, PeerId,
    data_sample::DataSample,
    horizon::{MAX_ID_DISTANCE, compute_id_distance},
    routing_table::{PeerRecord, RoutingTable},
};

/// The releases that a census lists.
const MAX_RELEASE_COUNT: usize = 8;
/// The intervals that a [`RangeSample`] lists.
pub const MAX_INTERVAL_COUNT: usize = 8;

/// A number of ranges, and the keys of the first few.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeSample {
    /// The ranges that their first live holders have counted.
    pub counted: u64,
    /// The lowest intervals that any peer has named.
    pub intervals: Vec<KeyInterval>,
}

impl RangeSample {
    /// Names a range. Every holder may do that, and exactly one sets `is_counted`.
    pub fn add_range(&mut self, interval: &KeyInterval, is_counted: bool) {
        self.counted += u64::from(is_counted);
        let index = self.intervals.partition_point(|other| other.start < interval.start);
        if self.intervals.get(index).is_none_or(|other| other.start != interval.start) {
            self.intervals.insert(index, interval.clone());
            self.intervals.truncate(MAX_INTERVAL_COUNT);
        }
    }

    /// Returns the number of ranges. A holder that has yet to notice a death may not have counted one.
    pub fn get_count(&self) -> u64 {
        self.counted.max(self.intervals.len() as u64)
    }

    fn merge(&mut self, other: RangeSample) {
        self.counted = self.counted.saturating_add(other.counted);
        other.intervals.iter().for_each(|interval| self.add_range(interval, false));
    }
}

/// The totals of some peers. Its size does not depend on their number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    /// True if some peers or keys could not be examined in time, so that the totals may be too low.
    pub is_partial: bool,
    /// The peers that answered.
    pub live_peer_count: u64,
    /// The peers that others remember, and that have left or do not answer.
    pub dead_peer_count: u64,
    /// The live peers whose store has failed, or whose disk is unusable.
    pub failed_store_count: u64,
    /// The live peers by release, for the most common releases.
    pub releases: BTreeMap<String, u64>,
    /// The bytes of the stores' files.
    pub used_bytes: u64,
    /// The bytes of the fragments in slots.
    pub stored_bytes: u64,
    /// The part of `stored_bytes` that a live spare has confirmed.
    pub spared_bytes: u64,
    /// The bytes that clients may still add to slots.
    pub free_bytes: u64,
    /// The recent net growth of the slots by writes, deletes and expiry.
    pub growth_bytes_per_hour: i64,
    /// All ranges.
    pub range_count: u64,
    /// Those with a holder that is not known to be reachable, synced and complete.
    pub degraded_range_count: u64,
    /// Those of them in which fewer than 10 holders can return every key.
    pub unreadable_ranges: RangeSample,
    /// Those with a declared loss that has not been closed.
    pub lost_ranges: RangeSample,
    /// Those that refuse puts, because too many of their holders are full.
    pub full_ranges: RangeSample,
    /// Some of the ranges that have a live holder, with their sizes.
    pub data_sample: DataSample,
}

impl Census {
    /// Returns the totals of peers that could not be reached.
    pub fn create_partial() -> Census {
        Census { is_partial: true, ..Census::default() }
    }

    /// Returns the time until the growth has used the free bytes. It is zero while a range refuses
    /// puts, and `None` without growth.
    pub fn estimate_time_until_full(&self) -> Option<Duration> {
        if self.full_ranges.get_count() > 0 {
            return Some(Duration::ZERO);
        }
        let growth_bytes = u64::try_from(self.growth_bytes_per_hour).ok()?;
        let seconds = (u128::from(self.free_bytes) * 3600).checked_div(growth_bytes.into())?;
        Some(Duration::from_secs(seconds.try_into().unwrap_or(u64::MAX)))
    }

    /// Adds the totals of other peers.
    pub fn merge(&mut self, other: Census) {
        self.is_partial |= other.is_partial;
        for (total, added) in [
            (&mut self.live_peer_count, other.live_peer_count),
            (&mut self.dead_peer_count, other.dead_peer_count),
            (&mut self.failed_store_count, other.failed_store_count),
            (&mut self.used_bytes, other.used_bytes),
            (&mut self.stored_bytes, other.stored_bytes),
            (&mut self.spared_bytes, other.spared_bytes),
            (&mut self.free_bytes, other.free_bytes),
            (&mut self.range_count, other.range_count),
            (&mut self.degraded_range_count, other.degraded_range_count),
        ] {
            *total = total.saturating_add(added);
        }
        self.growth_bytes_per_hour =
            self.growth_bytes_per_hour.saturating_add(other.growth_bytes_per_hour);
        self.unreadable_ranges.merge(other.unreadable_ranges);
        self.lost_ranges.merge(other.lost_ranges);
        self.full_ranges.merge(other.full_ranges);
        self.data_sample.merge(other.data_sample);
        for (release, count) in other.releases {
            let total = self.releases.entry(release).or_default();
            *total = total.saturating_add(count);
        }
        let mut releases: Vec<_> = std::mem::take(&mut self.releases).into_iter().collect();
        releases.sort_by_key(|(_, count)| Reverse(*count));
        self.releases = releases.into_iter().take(MAX_RELEASE_COUNT).collect();
    }
}

/// Consecutive peer ids, with both bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdInterval {
    first: u128,
    last: u128,
}

fn convert_id(id: PeerId) -> u128 {
    u128::from_be_bytes(id.0)
}

impl IdInterval {
    /// Every id.
    pub const ALL: IdInterval = IdInterval { first: 0, last: u128::MAX };

    /// Returns one of `page_count` equal intervals, which begins at `start`, and the id after it.
    pub fn create_page(start: PeerId, page_count: usize) -> (IdInterval, Option<PeerId>) {
        let first = convert_id(start);
        let last = first.saturating_add(u128::MAX / page_count.max(1) as u128);
        (IdInterval { first, last }, last.checked_add(1).map(|id| PeerId(id.to_be_bytes())))
    }

    /// Returns true if `id` is one of these.
    pub fn contains_id(self, id: PeerId) -> bool {
        (self.first..=self.last).contains(&convert_id(id))
    }

    fn get_middle(self) -> u128 {
        self.first.midpoint(self.last)
    }

    /// Returns 0 for an id within the interval.
    fn measure_distance(self, id: PeerId) -> u128 {
        let id = convert_id(id);
        self.first.saturating_sub(id).max(id.saturating_sub(self.last))
    }
}

impl RoutingTable {
    /// Returns true if this table has every live peer of `ids`.
    pub fn covers_ids(&self, ids: IdInterval) -> bool {
        self.get_horizon().is_none_or(|horizon| {
            let opposite =
                PeerId(convert_id(horizon.own_id).wrapping_add(MAX_ID_DISTANCE).to_be_bytes());
            let is_near = |id: u128| {
                compute_id_distance(horizon.own_id, PeerId(id.to_be_bytes())) <= horizon.id_radius
            };
            is_near(ids.first) && is_near(ids.last) && !ids.contains_id(opposite)
        })
    }

    /// Divides `ids`, which has this peer. Returns a part without another live peer, and the others.
    pub fn divide_ids(&self, mut ids: IdInterval) -> (IdInterval, Vec<IdInterval>) {
        let own_id = self.get_own_record().contact.id;
        let mut others = Vec::new();
        while !self.covers_ids(ids) || self.walk_ids().any(|contact| ids.contains_id(contact.id)) {
            let lower = IdInterval { last: ids.get_middle(), ..ids };
            let upper = IdInterval { first: ids.get_middle() + 1, ..ids };
            let is_lower = lower.contains_id(own_id);
            others.push(if is_lower { upper } else { lower });
            ids = if is_lower { lower } else { upper };
        }
        (ids, others)
    }

    /// Returns the peers to ask for `ids`, which does not have this peer, best first. If the table may
    /// lack some peers of it, any that is nearer to it can pass the request on.
    pub fn list_collectors(&self, ids: IdInterval) -> Vec<Contact> {
        let own_distance = ids.measure_distance(self.get_own_record().contact.id);
        let distance_limit = if self.covers_ids(ids) { 1 } else { own_distance };
        let is_nearer = |contact: &Contact| ids.measure_distance(contact.id) < distance_limit;
        let mut contacts: Vec<_> = self.walk_ids().filter(is_nearer).collect();
        contacts.sort_by_key(|contact| convert_id(contact.id).abs_diff(ids.get_middle()));
        contacts
    }

    /// Counts the dead peers of `ids` that this table remembers.
    pub fn count_dead_peers(&self, ids: IdInterval) -> u64 {
        let is_counted =
            |record: &&PeerRecord| record.is_dead && ids.contains_id(record.contact.id);
        self.list_others().filter(is_counted).count() as u64
    }

    /// Returns the peers to ask for the network's totals, best first. The lowest id has none.
    pub fn list_census_sources(&self) -> Vec<Contact> {
        let own_id = convert_id(self.get_own_record().contact.id);
        let mut contacts: Vec<_> =
            self.walk_ids().filter(|contact| convert_id(contact.id) < own_id).collect();
        contacts.sort_by_key(|contact| convert_id(contact.id).abs_diff(own_id / 2));
        contacts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_record(index: u64) -> PeerRecord {
        let id = PeerId(xxhash_rust::xxh3::xxh3_128(&index.to_le_bytes()).to_be_bytes());
        PeerRecord {
            contact: Contact { id, address: ([192, 0, 2, 1], 7400).into() },
            position: format!("{index:05}").into(),
            zone: String::new(),
            source_ip: Default::default(),
            capacity_bytes: None,
            uplink_bytes_per_second: None,
            version: 1,
            is_dead: false,
        }
    }

    #[test]
    fn time_until_full_needs_growth_or_a_full_range() {
        let estimate_seconds = |growth_bytes_per_hour, full_ranges| {
            let free_bytes = 10u64.pow(16);
            let census =
                Census { free_bytes, growth_bytes_per_hour, full_ranges, ..Census::default() };
            census.estimate_time_until_full().map(|time| time.as_secs())
        };
        assert_eq!(estimate_seconds(5 * 10i64.pow(15), RangeSample::default()), Some(7200));
        assert_eq!(estimate_seconds(0, RangeSample::default()), None);
        assert_eq!(estimate_seconds(-1, RangeSample::default()), None);
        assert_eq!(estimate_seconds(0, RangeSample { counted: 1, intervals: Vec::new() }), Some(0));
    }

    #[test]
    fn collection_visits_each_peer_once_with_a_constant_number_of_requests() {
        for peer_count in [1, 20, 600] {
            let records: Vec<_> = (0..peer_count).map(create_record).collect();
            let create_table = |own: &PeerRecord| {
                let mut table = RoutingTable::new(own.clone(), 32);
                table.merge_records(&records);
                (own.contact.id, table)
            };
            let tables: BTreeMap<_, _> = records.iter().map(create_table).collect();
            let mut requests = vec![(records[0].contact.id, IdInterval::ALL)];
            let mut request_count = 0;
            let mut visited = Vec::new();
            while let Some((peer, ids)) = requests.pop() {
                request_count += 1;
                let table = &tables[&peer];
                let parts = if ids.contains_id(peer) { table.divide_ids(ids).1 } else { vec![ids] };
                visited.extend(ids.contains_id(peer).then_some(peer));
                let find_collector = |part| Some((table.list_collectors(part).first()?.id, part));
                requests.extend(parts.into_iter().filter_map(find_collector));
            }
            visited.sort();
            assert!(visited.iter().eq(tables.keys()), "{} of {peer_count} visits", visited.len());
            assert!(request_count <= 2 * peer_count, "{request_count} requests");
            let roots = tables.values().filter(|table| table.list_census_sources().is_empty());
            assert_eq!(roots.count(), 1);
        }
    }
}
