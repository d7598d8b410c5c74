//! Finds peers for a range's slots, and replaces failed holders.

use std::{collections::BTreeMap, sync::Arc};

use dorado_core::{
    Contact, Descriptor, SlotSet,
    placement::{
        Candidate, MAX_ZONE_SLOTS, PeerLoad, REPLACEMENT_CANDIDATE_COUNT, SizeFilter,
        count_zone_members, estimate_slot_bytes, take_replacement,
    },
    quorum::DATA_FRAGMENT_COUNT,
    reconfiguration::Successor,
    row::RegionSummary,
    survey::Reports,
};

use super::Maintenance;

const MAX_ZONE_RETRIES: u32 = 3;
/// How far ahead the growth of a slot counts against a small peer.
const GROWTH_SECONDS: u64 = 900;

impl Maintenance {
    /// Gives the `replaced` slots to other peers, as far as it finds some.
    ///
    /// If only a peer that is slow to answer fits within the zone limit, nothing is replaced in the
    /// first few attempts, which `zone_retry_count` counts.
    pub(super) async fn replace_holders(
        self: &Arc<Self>,
        current: &Descriptor,
        replaced: SlotSet,
        reports: &Reports,
        summary: &RegionSummary,
        successor: &mut Successor,
        zone_retry_count: &mut u32,
    ) {
        let mut loads = self.list_staying_loads(current, reports, replaced);
        let mut contacts =
            self.choose_contacts(current, &loads, replaced.len(), REPLACEMENT_CANDIDATE_COUNT);
        // A spare or an earlier holder of a failed slot may have its fragments.
        let earlier = current
            .earlier_holders
            .iter()
            .chain(&current.spares)
            .filter(|holder| replaced.contains(holder.slot_index.into()));
        for holder in earlier.filter(|holder| self.is_outsider(current, &holder.contact)) {
            contacts.retain(|contact| contact.id != holder.contact.id);
            contacts.push(holder.contact);
        }
        let mut candidates = self.ring.probe_for_range(contacts.clone(), Some(current)).await;
        contacts.retain(|contact| {
            self.is_outsider(current, contact)
                && candidates.iter().all(|(answered, _)| answered.id != contact.id)
        });
        let slow_zones: Vec<_> = contacts.iter().map(|contact| self.get_zone(contact)).collect();
        let mut entering = Vec::new();
        let mut others = Some(self.list_other_outsiders(current, &candidates));
        let slot_bytes = estimate_slot_bytes(summary);
        let size_filter = self.build_size_filter(current, reports, summary);
        let mut unassigned = replaced;
        // The spares choose first, so that no other slot takes one of them. A spare that has just
        // failed as the holder is only a candidate like any earlier holder.
        for spare in current.spares.iter().filter(|spare| !current.earlier_holders.contains(spare))
        {
            let index = usize::from(spare.slot_index);
            let is_usable = |(contact, load): &Candidate| {
                contact.id == spare.contact.id
                    && count_zone_members(&load.zone, &loads) < MAX_ZONE_SLOTS
                    && load.has_repair_capacity(slot_bytes)
            };
            if unassigned.contains(index)
                && let Some(position) = candidates.iter().position(is_usable)
            {
                let (contact, load) = candidates.swap_remove(position);
                unassigned.remove(index);
                entering.push((index, contact, load.incarnation));
                loads.push(load);
            }
        }
        for index in unassigned {
            let fits_zone = |zone: &str| count_zone_members(zone, &loads) < MAX_ZONE_SLOTS;
            // A suspicion may be out of date, so it does not justify exceeding the zone limit.
            if !candidates.is_empty()
                && !candidates.iter().any(|(_, load)| fits_zone(&load.zone))
                && let Some(mut others) = others.take()
            {
                others.retain(|contact| fits_zone(&self.get_zone(contact)));
                let others = self.runtime.sample_items(others, REPLACEMENT_CANDIDATE_COUNT);
                candidates.extend(self.ring.probe_for_range(others, Some(current)).await);
            }
            let earlier = current.earlier_holders.iter();
            let earlier = earlier.filter(|holder| usize::from(holder.slot_index) == index);
            let earlier: Vec<_> = earlier.map(|holder| holder.contact.id).collect();
            // The spare of another slot would lose its copy.
            let is_preferred = |(contact, load): &Candidate| {
                current.find_spare(contact.id).is_none()
                    && fits_zone(&load.zone)
                    && load.has_capacity(slot_bytes)
                    && !earlier.contains(&contact.id)
            };
            let mut eligible = candidates.clone();
            if candidates.iter().any(is_preferred) {
                eligible.retain(|(contact, _)| {
                    current.find_spare(contact.id).is_none_or(|spared_index| spared_index == index)
                });
            }
            if candidates
                .iter()
                .any(|other| is_preferred(other) && size_filter.accepts_peer(&other.1))
            {
                eligible.retain(|(contact, load)| {
                    size_filter.accepts_peer(load) || earlier.contains(&contact.id)
                });
            }
            let Some((contact, load)) =
                take_replacement(&mut eligible, &loads, &earlier, slot_bytes)
            else {
                break;
            };
            candidates.retain(|(other, _)| other.id != contact.id);
            // A holder that answers is replaced because it cannot Sync, as on a full disk. Another full
            // peer would only repeat its transfers.
            if reports.0[index].is_some() && !load.has_repair_capacity(slot_bytes) {
                continue;
            }
            if !fits_zone(&load.zone)
                && slow_zones.iter().any(|zone| fits_zone(zone))
                && *zone_retry_count < MAX_ZONE_RETRIES
            {
                *zone_retry_count += 1;
                return;
            }
            entering.push((index, contact, load.incarnation));
            loads.push(load);
        }
        for (index, contact, incarnation) in entering {
            successor.replace_holder(index, contact, incarnation);
        }
    }

    /// Returns the peers of the routing table, suspected or not, that are neither holders nor
    /// `candidates`.
    fn list_other_outsiders(&self, current: &Descriptor, candidates: &[Candidate]) -> Vec<Contact> {
        let mut contacts: Vec<_> =
            self.ring.get_table().list_others().map(|record| record.contact).collect();
        contacts.retain(|contact| {
            current.find_slot(contact.id).is_none()
                && candidates.iter().all(|(candidate, _)| candidate.id != contact.id)
        });
        contacts
    }

    /// Returns the loads of the holders outside `replaced`. A silent one may return with its
    /// fragments, so it still counts in its zone.
    pub(super) fn list_staying_loads(
        &self,
        current: &Descriptor,
        reports: &Reports,
        replaced: SlotSet,
    ) -> Vec<PeerLoad> {
        let get_load = |index: usize| match &reports.0[index] {
            Some(report) => report.load.clone(),
            None => PeerLoad {
                zone: self.get_zone(&current.slots[index].contact),
                ..Default::default()
            },
        };
        (SlotSet::ALL - replaced).into_iter().map(get_load).collect()
    }

    /// Returns the zone of `contact` in the routing table, or an empty one if it is not listed.
    pub(super) fn get_zone(&self, contact: &Contact) -> String {
        let table = &self.ring.get_table();
        table.get_record(contact.id).map(|record| record.zone.clone()).unwrap_or_default()
    }

    pub(super) fn build_size_filter(
        &self,
        current: &Descriptor,
        reports: &Reports,
        summary: &RegionSummary,
    ) -> SizeFilter {
        let slot_bytes = estimate_slot_bytes(summary);
        let growth_bytes = self.regions.compute_write_rate(&current.interval) * GROWTH_SECONDS;
        let max_bytes = slot_bytes.max(self.config.range_size_bytes / DATA_FRAGMENT_COUNT as u64);
        let expected_bytes = max_bytes.min(slot_bytes + growth_bytes);
        SizeFilter::new(expected_bytes, self.ring.get_mean_load(), &reports.list_loads())
    }

    /// Draws `count` peers for slots beside `holders`, from the least used zones first.
    ///
    /// They come from the range's window. Redundancy matters more than key order, so if fewer than
    /// `required_count` of them fit within the zone limit, they come from the whole routing table.
    pub(super) fn choose_contacts(
        &self,
        descriptor: &Descriptor,
        holders: &[PeerLoad],
        required_count: usize,
        count: usize,
    ) -> Vec<Contact> {
        let rank_contacts = |mut contacts: Vec<Contact>| {
            contacts.retain(|contact| self.is_outsider(descriptor, contact));
            let table = &self.ring.get_table();
            let mut drawn_counts = BTreeMap::new();
            let rank_contact = |contact: Contact| {
                let zone = table.get_record(contact.id).map_or("", |record| &record.zone);
                let drawn_count =
                    drawn_counts.entry(zone).and_modify(|count| *count += 1).or_insert(0);
                (
                    if zone.is_empty() {
                        0
                    } else {
                        count_zone_members(zone, holders) + *drawn_count
                    },
                    contact,
                )
            };
            let mut ranked: Vec<_> = self
                .runtime
                .sample_items(contacts, usize::MAX)
                .into_iter()
                .map(rank_contact)
                .collect();
            ranked.sort_by_key(|(zone_count, _)| *zone_count);
            ranked
        };
        let count_fitting = |ranked: &[(usize, Contact)]| {
            ranked.iter().filter(|(zone_count, _)| *zone_count < MAX_ZONE_SLOTS).count()
        };
        let mut ranked = rank_contacts(self.find_window(descriptor));
        if count_fitting(&ranked) < required_count {
            let anywhere = rank_contacts(self.ring.sample_peers(usize::MAX));
            if count_fitting(&anywhere) > count_fitting(&ranked) || ranked.len() < required_count {
                ranked = anywhere;
            }
        }
        ranked.into_iter().take(count).map(|(_, contact)| contact).collect()
    }

    pub(super) fn find_window(&self, descriptor: &Descriptor) -> Vec<Contact> {
        let table = &self.ring.get_table();
        // One window cannot carry the writes of the whole network.
        match descriptor.is_partition() {
            true => {
                table.get_ring().walk_around(&descriptor.interval).map(|(_, peer)| peer).collect()
            }
            false => {
                let mut window = table.find_window(&descriptor.interval);
                // A peer without a position takes one in the range that gives it a slot.
                window.extend(table.list_unpositioned_peers());
                window.sort_unstable();
                window.dedup();
                window
            }
        }
    }

    pub(super) fn is_outsider(&self, descriptor: &Descriptor, contact: &Contact) -> bool {
        descriptor.find_slot(contact.id).is_none() && !self.ring.is_suspected(contact.id)
    }
}
